//! Random runs in which history moves to an archive that fails, and proof that they can fail.

mod cross_check;
mod inheritance;
mod large_payer;

use std::{sync::Arc, thread, time::Duration};

use futures::future::{Either, join_all, select};
use tally_client::{AccountId, Cluster, Leg, Start, Transfer, TransferId, Via, feed::ALL_ACCOUNTS};
use tally_ledger::keys;
use tally_sim::{Fault, Layout, Plan, Scene, ms};
use tally_storage::{ArchiveHealth, Change, MemoryArchive, Query};
use tally_types::{
    Key, NodeId, Position, RangeId, Request, Reshape, Timestamp,
    testhooks::{self, Bug},
};

#[test]
fn a_slice_of_seeds_passes_with_an_archive() {
    let run = |seed: u64| {
        let outcome = Plan::new(seed).with_archive().run();
        outcome.verdict.unwrap_or_else(|problem| panic!("seed {seed}: {problem}"));
        outcome.reached.into_keys()
    };
    let reached: Vec<_> = thread::scope(|scope| {
        let share = |first| scope.spawn(move || Vec::from_iter((first..first + 15).flat_map(run)));
        [0, 15, 30, 45].map(share).into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    for path in [
        "record found in the archive",
        "record out of reach",
        "versions read from the archive",
        "scan from an archived checkpoint",
        "scan cut into periods",
        "catalog imported",
        "range split with a staged file",
        "ranges merged with unequal frontiers",
        "staged file withdrawn",
        "upload read back wrong",
        "ids set aside",
        "archived file repaired",
        "voters disagreed about a file",
    ] {
        assert!(reached.contains(&path), "no run took the path: {path}");
    }
}

/// The key of the record of a payer's transfer.
fn record(payer: u64, id: &str) -> Key {
    keys::join_record(AccountId(payer), id.as_bytes(), None)
}

/// Gives the engines many chances to evict, until `is_done`. Returns whether that came about.
fn compact_until(scene: &mut Scene, is_done: impl Fn(&Scene) -> bool) -> bool {
    (0..60).any(|_| {
        scene.run_for(ms(600));
        scene.flush_engines();
        is_done(scene)
    })
}

/// Sends 200 transfers from account 3 to 4, one by one, and returns their records' keys.
fn make_history(scene: &mut Scene) -> Vec<Key> {
    let pay = |number| {
        let id = format!("old-{number}");
        let legs = [Leg::new(AccountId(3), -1), Leg::new(AccountId(4), 1)];
        let transfer = Transfer::new(TransferId::new(&id).unwrap(), legs).unwrap();
        scene.ask(async move |client| client.transfer(&transfer).await);
        record(3, &id)
    };
    (0..200).map(pay).collect()
}

fn has_evicted_any(scene: &Scene, node: u16, records: &[Key]) -> bool {
    records.iter().any(|record| scene.has_evicted(NodeId(node), record))
}

fn repaired_files(scene: &Scene) -> u64 {
    let statuses = scene.nodes().into_iter().filter_map(|node| scene.status(node));
    statuses.map(|status| status.counters.repaired_files).sum()
}

/// Node 1 leads every range, and writes the first files to a place of its own.
fn history_in_a_private_archive(spares: u16) -> (Scene, Vec<Key>) {
    let layout = Layout { archive_after: Some(ms(30_000)), spares, ..Layout::plain(3) };
    let (mut scene, own) =
        (Scene::new(&layout, &[(2, 1), (3, 1), (4, 1)]), MemoryArchive::default());
    let own = Arc::new(own);
    scene.machine(NodeId(1)).archive = own.clone();
    let records = make_history(&mut scene);
    scene.run_for(ms(50_000));
    compact_until(&mut scene, |scene| has_evicted_any(scene, 1, &records));
    assert!(!own.files().is_empty() && scene.archive.files().is_empty());
    (scene, records)
}

/// The others must still have all history, and archive it once node 1's own place has gone.
fn lose_the_private_archive(mut scene: Scene, records: &[Key]) {
    for node in scene.nodes().into_iter().skip(1) {
        assert!(!has_evicted_any(&scene, node.0, records), "node {node} relies on node 1's file");
    }
    assert!(scene.status(NodeId(1)).unwrap().counters.failed_uploads > 0);
    scene.machine(NodeId(1)).archive = scene.archive.clone();
    scene.verify();
}

#[test]
fn a_merge_takes_no_history_whose_only_file_is_in_a_private_archive() {
    let (mut scene, records) = history_in_a_private_archive(0);
    let range = scene.range_of(3);
    scene.ask(async move |client| client.raw.merge(range).await);
    scene.settle();
    assert_eq!(scene.range_of(2), scene.range_of(3));
    lose_the_private_archive(scene, &records);
}

#[test]
fn a_snapshot_lacks_no_history_whose_only_file_is_in_a_private_archive() {
    let (mut scene, records) = history_in_a_private_archive(1);
    let range = scene.range_of(3);
    scene.ask(async move |client| client.raw.move_replica(range, NodeId(2), NodeId(4)).await);
    scene.settle();
    assert!(scene.replica(NodeId(4), range).is_some());
    lose_the_private_archive(scene, &records);
}

#[test]
fn files_that_are_damaged_before_the_eviction_are_uploaded_again() {
    let layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(3, 1), (4, 2)]);
    let records = make_history(&mut scene);
    // Each file is damaged after the log has named it, and before any engine has been flushed.
    await_archive(&mut scene);
    let mut damaged = Vec::new();
    for file in scene.archive.files() {
        if !scene.archive.was_verified(&file) {
            scene.archive.damage(&file);
            damaged.push(file);
        }
    }
    assert!(!damaged.is_empty());

    let all_evict = |scene: &Scene| (1..=3).all(|node| has_evicted_any(scene, node, &records));
    assert!(compact_until(&mut scene, all_evict));
    scene.restore_damaged_files();
    assert!(repaired_files(&scene) > 0);
    scene.verify();
}

fn await_archive(scene: &mut Scene) {
    let written = scene.time();
    while scene.ask(async |client| client.raw.archived_through().await) < written {
        assert!(scene.time() < written + ms(100_000), "the archive never caught up");
        scene.run_for(ms(1));
    }
}

fn unreachable_archive() -> Arc<MemoryArchive> {
    let archive = MemoryArchive::default();
    archive.set_health(ArchiveHealth::Down);
    Arc::new(archive)
}

/// Node 1, which leads, evicts while the others cannot reach the archive. Then all files are damaged.
fn damage_files_that_node_1_relies_on(scene: &mut Scene, records: &[Key]) {
    await_archive(scene);
    for node in scene.nodes().into_iter().skip(1) {
        scene.machine(node).archive = unreachable_archive();
    }
    assert!(compact_until(scene, |scene| has_evicted_any(scene, 1, records)));
    assert!(!has_evicted_any(scene, 2, records) && !has_evicted_any(scene, 3, records));
    scene.archive.files().iter().for_each(|file| scene.archive.damage(file));
}

/// Once they reach the archive, the nodes that have lost the history must still repair the files.
fn repair_files(mut scene: Scene, records: &[Key]) -> Scene {
    scene.flush_engines();
    for node in scene.nodes().into_iter().skip(1) {
        scene.kill(node);
        scene.machine(node).archive = scene.archive.clone();
        scene.start(node);
    }
    scene.run_for(ms(5000));
    let is_paid = |it: &Change| matches!(it, Change::Record(key, _) if records.contains(key));
    let archived = scene.archive.history().into_iter().filter(is_paid).count();
    assert_eq!(archived, records.len(), "the only good copies have gone");
    scene.archive.undo_damage();
    scene
}

fn with_history(spares: u16) -> (Scene, Vec<Key>) {
    let mut layout = Layout { archive_after: Some(ms(30_000)), spares, ..Layout::plain(3) };
    layout.limits.log_bytes = 10_000;
    let mut scene = Scene::new(&layout, &[(2, 1), (3, 1), (4, 1)]);
    let records = make_history(&mut scene);
    (scene, records)
}

#[test]
fn a_merge_destroys_no_history_whose_file_was_damaged_after_one_replica_evicted_it() {
    let (mut scene, records) = with_history(0);
    damage_files_that_node_1_relies_on(&mut scene, &records);
    let range = scene.range_of(3);
    scene.ask(async move |client| client.raw.merge(range).await);
    scene.settle();
    assert!((1..=3).all(|node| has_evicted_any(&scene, node, &records)));
    repair_files(scene, &records).verify();
}

#[test]
fn a_move_destroys_no_history_whose_file_was_damaged_after_one_replica_evicted_it() {
    let (mut scene, records) = with_history(2);
    damage_files_that_node_1_relies_on(&mut scene, &records);
    let range = scene.range_of(3);
    for (from, to) in [(2, 4), (3, 5)].map(|(from, to)| (NodeId(from), NodeId(to))) {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
        scene.settle();
        assert!(has_evicted_any(&scene, to.0, &records));
    }
    repair_files(scene, &records).verify();
}

/// Node 3 is down from before the files are written, so it hears of them only from its snapshot.
#[test]
fn a_snapshot_destroys_no_history_whose_file_was_damaged_while_its_receiver_was_down() {
    for is_merged_meanwhile in [false, true] {
        let (mut scene, records) = with_history(0);
        scene.run_for(ms(2000));
        scene.flush_engines();
        if is_merged_meanwhile {
            let (client, range) = (scene.client.clone(), scene.range_of(3));
            let _merging =
                scene.client.runtime().spawn(async move { client.raw.merge(range).await });
            assert!((0..10_000).any(|_| {
                scene.run_for(Duration::from_micros(100));
                scene.replica(NodeId(1), range).unwrap().state().subsumed
            }));
        }
        scene.kill(NodeId(3));
        await_archive(&mut scene);
        let both_evict = |it: &Scene| (1..=2).all(|node| has_evicted_any(it, node, &records));
        assert!(compact_until(&mut scene, both_evict));
        scene.keep_paying(3, 4, 300, ms(10));
        scene.run_for(ms(60_000));
        for file in scene.archive.files().iter().filter(|it| scene.archive.was_verified(it)) {
            scene.archive.damage(file);
        }

        testhooks::take_reached();
        scene.machine(NodeId(3)).archive = unreachable_archive();
        scene.start(NodeId(3));
        scene.settle();
        assert!(has_evicted_any(&scene, 3, &records), "no snapshot has replaced the history");
        let absorbed = testhooks::was_reached("snapshot replaced an absorbed range");
        assert_eq!(absorbed, is_merged_meanwhile);
        repair_files(scene, &records).verify();
    }
}

#[test]
fn the_repair_of_a_replica_destroys_no_history_whose_file_was_damaged() {
    let (mut scene, records) = with_history(0);
    damage_files_that_node_1_relies_on(&mut scene, &records);
    scene.pay(3, 4, 1).result.unwrap();
    scene.run_for(ms(500));
    scene.flush_engines();
    let row = Query::Head(keys::account(AccountId(3)));
    for node in [2, 3].map(NodeId) {
        assert!(scene.damage_block(node, &row) && !scene.can_answer(node, &row));
    }
    scene.run_for(ms(1000));
    scene.settle();
    assert!((1..=3).all(|node| has_evicted_any(&scene, node, &records)));
    let mut scene = repair_files(scene, &records);
    // A neighbouring range may share the block, and finds that out only when it reads it.
    scene.ask(async |client| client.raw.compare_replicas().await);
    scene.verify();
}

#[test]
fn damaged_and_deleted_files_are_uploaded_again_after_a_power_cut_a_split_and_a_merge() {
    let (mut scene, records) = with_history(0);
    await_archive(&mut scene);
    let files = scene.archive.files();
    let (last, others) = files.split_last().unwrap();
    others.iter().for_each(|file| scene.archive.damage(file));
    scene.archive.delete(last);
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.settle();
    let range = scene.range_of(3);
    scene.ask(async move |client| client.raw.merge(range).await);
    scene.ask(async move |client| client.raw.split(AccountId(3)).await);

    let all_evict = |scene: &Scene| (1..=3).all(|node| has_evicted_any(scene, node, &records));
    assert!(compact_until(&mut scene, all_evict));
    repair_files(scene, &records).verify();
}

/// Node 3 is down from before the files are written, and `change` takes account 3 from it meanwhile.
/// The others evict, and then the files are damaged.
fn lose_history_unheard(change: impl FnOnce(&mut Scene)) {
    let (mut scene, records) = with_history(1);
    scene.run_for(ms(2000));
    scene.flush_engines();
    scene.kill(NodeId(3));
    change(&mut scene);
    await_archive(&mut scene);
    let all_evict = |it: &Scene| [1, 2, 4].iter().all(|node| has_evicted_any(it, *node, &records));
    assert!(compact_until(&mut scene, all_evict));
    for file in scene.archive.files().iter().filter(|it| scene.archive.was_verified(it)) {
        scene.archive.damage(file);
    }

    scene.start(NodeId(3));
    scene.run_for(ms(60_000));
    let range = scene.range_of(3);
    assert!(scene.replica(NodeId(3), range).is_none());
    repair_files(scene, &records).verify();
}

fn move_from_node_3(scene: &mut Scene) {
    let range = scene.range_of(3);
    scene.ask(async move |client| client.raw.move_replica(range, NodeId(3), NodeId(4)).await);
}

#[test]
fn a_replica_that_is_removed_keeps_history_whose_file_it_has_not_heard_of() {
    lose_history_unheard(move_from_node_3);
}

/// Two ranges have to say which files they have.
#[test]
fn a_removed_replica_keeps_such_history_although_its_range_has_been_split_since() {
    lose_history_unheard(|scene| {
        move_from_node_3(scene);
        split_at(scene, record(3, "old-150"));
    });
}

/// Node 3 gets a snapshot of the left half only.
#[test]
fn a_replica_that_missed_a_split_keeps_the_history_of_the_half_that_has_moved_away() {
    lose_history_unheard(|scene| {
        split_at(scene, record(3, "old-"));
        move_from_node_3(scene);
        // The left half's log is cut short, in a later slice.
        await_archive(scene);
        for number in 0..300 {
            let legs = [Leg::new(AccountId(3), -1), Leg::new(AccountId(4), 1)];
            let id = TransferId::new(&format!("new-{number}")).unwrap();
            let transfer = Transfer::new(id, legs).unwrap();
            scene.ask(async move |client| client.transfer(&transfer).await);
        }
        scene.run_for(ms(60_000));
    });
}

fn split_at(scene: &mut Scene, key: Key) {
    split_off(scene, key, RangeId(1 << 30));
}

fn split_off(scene: &mut Scene, key: Key, id: RangeId) {
    let change = Box::new(Reshape::Split { id, pinned: true });
    let split = Request::Reshape { position: Position::of(key), change };
    let runtime = scene.client.runtime().clone();
    scene.finish(async move { runtime.call(split, Via::RouteWithRetries).await }).unwrap();
    scene.run_for(ms(1000));
}

/// More look-ups wait for the archive than may ever wait for the engine.
#[test]
fn retries_that_wait_for_a_slow_archive_hold_up_no_new_transfer() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 2), (3, 2), (4, 2), (5, 2), (6, 2), (7, 2)]);
    let transfer = |number: u64| {
        let (id, from) = (TransferId::new(&format!("old-{number}")).unwrap(), 2 + number % 2 * 2);
        Transfer::new(id, [Leg::new(AccountId(from), -1), Leg::new(AccountId(from + 1), 1)])
            .unwrap()
    };
    let send_all = |scene: &Scene| {
        let client = scene.client.with_timeout(ms(10_000));
        scene.client.runtime().spawn(async move {
            let transfers = Vec::from_iter((0..3000).map(transfer));
            join_all(transfers.iter().map(|it| client.transfer(it))).await
        })
    };
    let sent = send_all(&scene);
    let first = scene.finish(sent);
    let is_evicted = |scene: &Scene, number: u64| {
        scene.has_evicted(NodeId(2), &record(2 + number % 2 * 2, &format!("old-{number}")))
    };
    let is_staged = |scene: &Scene| (0..3000).all(|number| is_evicted(scene, number));
    // An engine evicts from a run only once half of it is archived, which later traffic ensures.
    assert!((0..20).any(|_| {
        scene.keep_paying(6, 7, 400, ms(100));
        compact_until(&mut scene, is_staged)
    }));
    assert_eq!([2, 4, 6].map(|account| scene.leaseholder(account)), [Some(NodeId(2)); 3]);

    testhooks::take_reached();
    scene.machine(NodeId(2)).archive_delay = ms(3000);
    let retries = send_all(&scene);
    scene.run_for(ms(1000));
    let paid = scene.pay(6, 7, 1);
    assert!(paid.result.is_ok() && paid.took < ms(100), "{paid:?}");
    assert!(scene.finish(retries) == first && first.iter().all(Result::is_ok));
    assert!(testhooks::take_reached()["record found in the archive"] > 2500);
}

/// A gateway drops a poll that takes too long, and the consumer's next poll finds the same feed.
#[test]
fn a_feed_gets_through_a_slow_archive_although_each_poll_is_given_up() {
    let layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(3, 1), (4, 1)]);
    let (start, records) = (scene.time(), make_history(&mut scene));
    scene.run_for(ms(50_000));
    assert!(compact_until(&mut scene, |it| (1..=3).all(|node| has_evicted_any(it, node, &records))));
    (1..=3).for_each(|node| scene.machine(NodeId(node)).archive_delay = ms(1000));

    let client = scene.client.clone();
    let given_up = scene.finish(async move {
        let mut feed = client.raw.feed(ALL_ACCOUNTS, Some(Start::Since(start))).unwrap();
        for given_up in 0..100 {
            let (page, timeout) = (feed.next(1, ms(0)), client.runtime().sleep(ms(2000)));
            if let Either::Left((page, _)) = select(Box::pin(page), Box::pin(timeout)).await {
                assert_eq!(page.unwrap().events.len(), 1);
                return Some(given_up);
            }
            let mut next_poll = client.raw.feed(ALL_ACCOUNTS, Some(Start::Since(start))).unwrap();
            next_poll.open().await.unwrap();
            assert!(feed.stand_in_for(&next_poll), "the next poll would not find the feed");
        }
        None
    });
    assert!(given_up > Some(0), "{given_up:?}");
}

/// The replicas have evicted unequally far, and the history lies in dozens of slices.
#[test]
fn the_feed_the_action_log_and_a_comparison_of_replicas_go_through_many_slices() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(3, 1), (4, 1)]);
    scene.machine(NodeId(3)).archive = unreachable_archive();
    let (start, mut paid) = (scene.time(), Vec::new());
    for _ in 0..60 {
        paid.push(scene.pay(3, 4, 1).result.unwrap().timestamp);
        scene.run_for(ms(600));
        scene.flush_engines();
    }
    let was_cut = || testhooks::take_reached().contains_key("scan cut into periods");
    was_cut();
    let comparisons = scene.ask(async |client| client.raw.compare_replicas().await);
    assert!(comparisons.iter().all(|it| it.agree()) && was_cut(), "{comparisons:?}");
    scene.ask(async |client| client.raw.actions(None, None, 100).await);
    scene.ask(async |client| client.raw.latest_cluster_action(ms(60_000)).await);
    was_cut();

    let (client, last) = (scene.client.clone(), paid[59]);
    let events = scene.finish(async move {
        let (mut feed, mut events) =
            (client.raw.feed(ALL_ACCOUNTS, Some(Start::Since(start))).unwrap(), 0);
        loop {
            let page = feed.next(1000, ms(0)).await.unwrap();
            events += page.events.len();
            if page.through >= last {
                return events;
            }
        }
    });
    assert!(events == paid.len() && was_cut(), "{events}");
}

#[test]
fn a_recent_statement_and_the_action_log_need_no_archive() {
    let layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(3, 1), (4, 1)]);
    let records = make_history(&mut scene);
    let after = scene.pay(3, 4, 1).result.unwrap().timestamp;
    scene.run_for(ms(50_000));
    assert!(compact_until(&mut scene, |it| (1..=3).all(|node| has_evicted_any(it, node, &records))));
    scene.archive.set_health(ArchiveHealth::Down);

    for expected in 0..3 {
        let (id, period) = (AccountId(4), (Some(after), None));
        let pages = scene.ask(async move |client| {
            let newest_first = client.raw.statement_between(id, period, 100, None).await?;
            Ok([newest_first, client.raw.statement_from_oldest(id, period, 100, None).await?])
        });
        assert_eq!(pages.map(|page| page.unwrap().entries.len()), [expected; 2]);
        scene.pay(3, 4, 1).result.unwrap();
    }
    scene.ask(async |client| client.raw.actions(None, None, 100).await);
}

/// Most voters of two ranges have the wrong archive. Those ranges always have the oldest history.
#[test]
fn ranges_that_cannot_be_archived_hold_up_no_others() {
    let layout = Layout { archive_after: Some(ms(30_000)), spares: 2, ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 1), (3, 1), (4, 1), (5, 1)]);
    for (from, to) in [(2, 4), (3, 5)].map(|(from, to)| (NodeId(from), NodeId(to))) {
        scene.machine(to).archive = Arc::new(MemoryArchive::default());
        for range in [2, 3].map(|account| scene.range_of(account)) {
            scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
        }
    }
    // Both of a node's tasks are then under way before either fails.
    scene.machine(NodeId(1)).archive_delay = ms(200);
    scene.run_for(ms(60_000));
    let paid = scene.pay(4, 5, 1).result.unwrap().timestamp;
    scene.run_for(ms(120_000));

    assert!(scene.ask(async |client| client.raw.archived_through().await) < paid);
    let is_record = |it: &Change| matches!(it, Change::Record(_, it) if it.timestamp == paid);
    assert!(scene.archive.history().iter().any(is_record));
}

/// A busy payer's records split off from its row. A backup takes the range's word for what is archived.
#[test]
fn a_range_that_has_only_records_is_archived_when_it_says_so() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 2), (3, 3)]);
    split_at(&mut scene, keys::account(AccountId(2)));
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(5000));

    assert!(scene.ask(async |client| client.raw.archived_through().await) >= paid);
    let is_record = |it: &Change| matches!(it, Change::Record(_, it) if it.timestamp == paid);
    assert!(scene.archive.history().iter().any(is_record));
}

/// Runs seeds until a check says `finding`. The same run must pass without the bug.
#[track_caller]
fn assert_caught(bug: Bug, finding: &str) {
    assert_caught_under(Fault::FailingArchive, bug, finding);
}

#[track_caller]
fn assert_caught_under(fault: Fault, bug: Bug, finding: &str) {
    for mut plan in (0..50).map(|seed| Plan::new(seed).with_archive()) {
        (plan.faults, plan.bug) = (vec![fault, Fault::LeaseTransfer], Some(bug));
        if plan.run().verdict.is_err_and(|problem| problem.contains(finding)) {
            plan.bug = None;
            plan.run().verdict.unwrap();
            return;
        }
    }
    panic!("{bug:?} went unnoticed");
}

#[test]
fn an_eviction_that_forgets_ids_is_caught() {
    assert_caught(Bug::EvictionForgetsIds, "the history is wrong");
}

#[test]
fn dropping_history_whose_copy_was_not_read_back_is_caught() {
    assert_caught(Bug::UnverifiedUpload, "the history is wrong");
}

#[test]
fn evicting_for_a_damaged_file_is_caught() {
    assert_caught_under(Fault::DamagedArchive, Bug::UnverifiedEviction, "file was damaged");
}

#[test]
#[should_panic(expected = "relies on node 1's file")]
fn publishing_on_the_leaseholders_word_is_caught() {
    testhooks::plant(Some(Bug::PublishWithoutQuorum));
    a_merge_takes_no_history_whose_only_file_is_in_a_private_archive();
}

/// The range has a tenth of its payer's ids, and all of them together are more than a merge takes.
#[test]
fn a_range_that_cuts_through_a_large_payers_archived_ids_merges_and_forgets_none() {
    let mut layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(3) };
    layout.limits.merge_data_bytes = 5000;
    let mut scene = Scene::new(&layout, &[(3, 1), (4, 1)]);
    scene.keep_paying(3, 4, 1000, ms(1));
    let records = Vec::from_iter((10..1000).map(|id| record(3, &id.to_string())));
    scene.run_for(ms(50_000));
    let all_evicted = |scene: &Scene| {
        scene.nodes().into_iter().all(|node| records.iter().all(|it| scene.has_evicted(node, it)))
    };
    assert!(compact_until(&mut scene, all_evicted));
    let [start, end] = ["5", "6"].map(|id| record(3, id));
    split_at(&mut scene, start);
    split_off(&mut scene, end, RangeId(1 << 31));

    // The archive is so slow that the first try is undone.
    scene.machine(NodeId(1)).archive_delay = ms(5000);
    let client = scene.client.clone();
    assert!(scene.finish(async move { client.raw.merge(RangeId(1 << 30)).await }).is_err());
    scene.run_for(ms(20_000));
    scene.ask(async |client| client.raw.merge(RangeId(1 << 30)).await);
    scene.machine(NodeId(1)).archive_delay = ms(0);
    scene.settle();
    assert!(all_evicted(&scene), "an id has been forgotten");
    scene.verify();
}
