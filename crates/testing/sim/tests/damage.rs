//! Blocks of the engine, and entries of the log, that cannot be read.

use std::{sync::Arc, thread, time::Duration};

use tally_client::{AccountId, TransferId};
use tally_ledger::keys;
use tally_sim::{BANK, DiskPart, Fault, Layout, Plan, Scene, World, ms};
use tally_storage::{MemoryArchive, Query};
use tally_types::{Key, NodeId, ScanKind, Timestamp, testhooks};

const ALICE: u64 = 10;
const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);

fn row(account: u64) -> Query {
    Query::Head(keys::account(AccountId(account)))
}

fn history(account: u64) -> Query {
    let span = keys::span_of(AccountId(account), AccountId(account));
    Query::Scan { span, at: Timestamp::MAX, kind: ScanKind::Checksum }
}

/// Nodes that keep no row in memory, so that every use of a row reads the engine.
fn scene(voters: u16, accounts: &[(u64, u16)]) -> Scene {
    let mut layout = Layout::plain(voters);
    layout.limits.cached_rows = 0;
    let mut scene = Scene::new(&layout, accounts);
    for (account, _) in accounts {
        scene.keep_paying(*account, BANK.0, 20, ms(1));
    }
    scene.run_for(ms(3000));
    scene
}

fn damaged_replicas(scene: &Scene) -> usize {
    scene.nodes().into_iter().filter_map(|node| scene.status(node)).map(|it| it.damaged).sum()
}

/// Has every replica read all that it holds.
fn read_everything(scene: &mut Scene) {
    scene.ask(async |client| client.raw.compare_replicas().await);
}

#[test]
fn a_bad_block_on_every_node_costs_each_a_replica_and_nobody_a_payment() {
    let accounts = [(10, 2), (20, 3), (30, 4), (40, 5), (50, 1)];
    let mut scene = scene(5, &accounts);
    for (node, (account, _)) in scene.nodes().into_iter().zip(accounts) {
        assert!(scene.damage_block(node, &history(account)));
    }
    read_everything(&mut scene);
    for (account, _) in accounts {
        let paid = scene.keep_paying(account, BANK.0, 50, ms(20));
        assert!(paid.iter().all(|paid| paid.result.is_ok()));
    }
    assert!(testhooks::was_reached("snapshot repaired a replica"));
    scene.verify();
}

#[test]
fn a_leaseholder_that_cannot_read_a_row_hands_over_and_is_repaired() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    assert!(scene.damage_block(N2, &row(ALICE)));
    let paid = scene.pay(ALICE, BANK.0, 5);
    assert!(paid.result.is_ok() && paid.took < ms(500), "{paid:?}");
    assert_ne!(scene.leaseholder(ALICE), Some(N2));
    scene.verify();
    assert!(scene.can_answer(N2, &history(ALICE)));
}

#[test]
fn one_sound_replica_repairs_the_other_four_while_the_range_commits() {
    let mut scene = scene(5, &[(ALICE, 2)]);
    for node in &scene.nodes()[..4] {
        assert!(scene.damage_block(*node, &history(ALICE)));
        assert!(!scene.can_answer(*node, &history(ALICE)));
    }
    let paid = scene.keep_paying(ALICE, BANK.0, 300, ms(10));
    assert!(paid.iter().all(|paid| paid.result.is_ok()));
    scene.verify();
}

#[test]
fn a_damaged_replica_goes_on_voting_and_keeps_what_only_it_has_acknowledged() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    scene.pause(N1);
    scene.pay(ALICE, BANK.0, 5).result.unwrap();
    scene.run_for(ms(500));
    scene.cut_power(N2);
    assert!(scene.damage_block(N3, &history(ALICE)));
    assert!(!scene.can_answer(N3, &history(ALICE)));
    scene.resume(N1);
    scene.run_for(ms(10_000));
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 25);
    assert!(scene.can_answer(N3, &history(ALICE)));
    scene.start(N2);
    scene.verify();
}

#[test]
fn a_repaired_replica_waits_for_its_log_to_be_written() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    assert!(scene.damage_block(N3, &history(ALICE)));
    assert!(!scene.can_answer(N3, &history(ALICE)));
    // The snapshot comes, and waits to be staged while entries commit that node 3 has yet to write.
    scene.hang_part_of_disk(N3, DiskPart::Queries);
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    let is_damaged = |world: &mut World| world.replica(N3, range).unwrap().is_damaged();
    assert!(scene.run_until(ms(1), ms(1000), is_damaged));
    scene.run_for(ms(300));
    scene.machine(N3).disk_latency.log = ms(1000);
    scene.keep_paying(ALICE, BANK.0, 10, ms(5));
    assert!(!testhooks::was_reached("snapshot repaired a replica"));
    scene.free_disk(N3);
    scene.run_for(ms(100));
    assert!(testhooks::was_reached("snapshot repaired a replica"));
    scene.machine(N3).disk_latency.log = ms(1);
    scene.verify();
}

/// The leader may stop sending entries to so slow a log, and the snapshot is then from beyond its end.
#[test]
fn a_replica_whose_log_is_slow_is_repaired_under_load() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    scene.machine(N3).disk_latency.log = ms(300);
    assert!(scene.damage_block(N3, &history(ALICE)));
    assert!(!scene.can_answer(N3, &history(ALICE)));
    scene.keep_paying(ALICE, BANK.0, 1000, ms(2));
    assert!(testhooks::was_reached("snapshot replaced a replica"));
    assert!(scene.can_answer(N3, &history(ALICE)));
    scene.machine(N3).disk_latency.log = ms(1);
    scene.verify();
}

#[test]
fn a_range_whose_replicas_are_all_damaged_keeps_them_and_says_so() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    for node in scene.nodes() {
        assert!(damage_page(&mut scene, node, &record(10)));
    }
    read_everything(&mut scene);
    scene.run_for(ms(10_000));
    for node in scene.nodes() {
        assert!(scene.replica(node, range).unwrap().is_damaged());
    }
    // One disk reads its block after all, and that is enough.
    let follower = if scene.leaseholder(ALICE) == Some(N2) { N3 } else { N2 };
    scene.mend_blocks(follower);
    scene.run_for(ms(30_000));
    scene.verify();
    assert_eq!(damaged_replicas(&scene), 0);
}

#[test]
fn three_of_five_replicas_that_cannot_apply_an_entry_still_vote_and_are_repaired() {
    let mut scene = scene(5, &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    for node in [N1, N2, N3] {
        scene.hang_part_of_disk(node, DiskPart::Writes);
    }
    for node in [N1, N2, N3] {
        scene.pay(ALICE, BANK.0, 1).result.unwrap();
        let index = scene.serving(ALICE).unwrap().1.state().applied.index;
        scene.damage_entry(node, range, index);
    }
    scene.run_for(ms(200));
    for node in [N1, N2, N3] {
        scene.cut_power(node);
        scene.start(node);
    }
    scene.verify();
    assert!(testhooks::was_reached("entries could not be applied"));
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 23);
}

/// After a restart of all three, an election needs every vote, and node 2 gives its own to no
/// shorter log. So it must be repaired while the range has no leader.
#[test]
fn the_longest_log_is_repaired_without_a_leader_if_it_has_a_damaged_entry() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    scene.hang_part_of_disk(N2, DiskPart::Writes);
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    let index = scene.serving(ALICE).unwrap().1.state().applied.index;
    scene.damage_entry(N2, range, index);
    scene.run_for(ms(200));
    scene.cut_power(N1);
    scene.cut_power(N3);
    let _uncommitted = scene.begin_paying(ALICE, BANK.0, 1);
    scene.run_for(ms(50));
    scene.cut_power(N2);
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.verify();
    assert!(testhooks::was_reached("entries could not be applied"));
}

#[test]
fn a_leader_that_cannot_read_an_entry_for_a_follower_sends_a_snapshot() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    scene.kill(N3);
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    let index = scene.serving(ALICE).unwrap().1.state().applied.index;
    scene.keep_paying(ALICE, BANK.0, 400, ms(10));
    scene.damage_entry(N2, range, index);
    scene.start(N3);
    // The leader drops those entries once its engine is next flushed.
    scene.run_for(ms(65_000));
    assert!(testhooks::was_reached("entries could not be sent"));
    scene.verify();
}

#[test]
fn a_power_cut_at_any_moment_of_a_repair_loses_nothing() {
    for moment in (0..600).step_by(25) {
        let mut scene = scene(3, &[(ALICE, 2)]);
        scene.machine(N3).disk_latency.log = ms(20);
        assert!(scene.damage_block(N3, &history(ALICE)));
        assert!(!scene.can_answer(N3, &history(ALICE)));
        // The next payment rests on the damaged replica's log.
        scene.kill(N1);
        scene.pay(ALICE, BANK.0, 1).result.unwrap();
        scene.run_for(ms(moment));
        scene.cut_power(N3);
        scene.start(N3);
        scene.start(N1);
        scene.pay(ALICE, BANK.0, 1).result.unwrap();
        read_everything(&mut scene);
        scene.verify();
        assert_eq!(scene.balance(ALICE), Scene::FUNDS - 22);
    }
}

fn record_key(number: usize) -> Key {
    keys::transfer(AccountId(ALICE), &TransferId::new(&number.to_string()).unwrap())
}

fn record(number: usize) -> Query {
    Query::Record(record_key(number))
}

/// Compacts first, so that no compaction which has already read the page takes its place.
fn damage_page(scene: &mut Scene, node: NodeId, query: &Query) -> bool {
    scene.compact(node);
    scene.damage_block(node, query)
}

/// Damages a page on each of three nodes, such that every record can still be read on some node.
fn damage_different_pages(scene: &mut Scene) {
    scene.keep_paying(ALICE, BANK.0, 200, ms(1));
    scene.run_for(ms(1000));
    let pages = [(N1, record(100)), (N2, record(150)), (N3, record(99))];
    for (node, query) in &pages {
        assert!(damage_page(scene, *node, query));
        assert!(!scene.can_answer(*node, query));
    }
    for (_, query) in &pages {
        assert!(scene.nodes().into_iter().any(|node| scene.can_answer(node, query)));
    }
}

#[test]
fn replicas_that_are_damaged_in_different_pages_repair_each_other() {
    for payments in [0, 2000] {
        let mut scene = scene(3, &[(ALICE, 2)]);
        damage_different_pages(&mut scene);
        scene.keep_paying(ALICE, BANK.0, payments, ms(2));
        assert!(payments == 0 || damaged_replicas(&scene) == 0, "no repair under load");
        scene.run_for(ms(60_000));
        assert!(damaged_replicas(&scene) == 0, "the replicas are still damaged");
        scene.verify();
    }
}

#[test]
fn damaged_replicas_with_archived_history_repair_each_other() {
    let mut layout = Layout::plain(3);
    layout.archive_after = Some(ms(20_000));
    let mut scene = Scene::new(&layout, &[(ALICE, 2)]);
    scene.keep_paying(ALICE, BANK.0, 20, ms(1));
    scene.run_for(ms(60_000));
    damage_different_pages(&mut scene);
    scene.run_for(ms(60_000));
    assert!(damaged_replicas(&scene) == 0, "the replicas are still damaged");
    scene.verify();
}

/// The records of 200 of Alice's transfers have been archived. Only `laggard` cannot evict any.
fn scene_with_evicted_records(laggard: Option<NodeId>) -> Scene {
    let layout = Layout { archive_after: Some(ms(20_000)), ..Layout::plain(3) };
    let leaseholder = if laggard == Some(N2) { 1 } else { 2 };
    let mut scene = Scene::new(&layout, &[(ALICE, leaseholder)]);
    if let Some(laggard) = laggard {
        scene.machine(laggard).archive = Arc::new(MemoryArchive::default());
    }
    scene.keep_paying(ALICE, BANK.0, 200, ms(1));
    for _ in 0..60 {
        scene.run_for(ms(1000));
        scene.flush_engines();
    }
    for node in scene.nodes() {
        assert_eq!(scene.has_evicted(node, &record_key(50)), Some(node) != laggard);
    }
    scene
}

/// All replicas are repaired, and each still knows all of those ids.
fn await_repair(mut scene: Scene, laggard: Option<NodeId>) {
    scene.run_for(ms(60_000));
    assert!(damaged_replicas(&scene) == 0, "the replicas are still damaged");
    for node in scene.nodes() {
        let is_known = |id| !scene.would_take_for_new(node, &record_key(id));
        assert!((2..200).all(is_known), "node {node} has forgotten an id");
    }
    laggard.into_iter().for_each(|node| scene.machine(node).archive = scene.archive.clone());
    scene.verify();
}

/// Node 3 is lost, so the laggard either sends the snapshot or fills its gaps.
#[test]
fn damaged_replicas_that_have_evicted_unequally_forget_no_id_in_their_repair() {
    for leader in [N1, N2] {
        let mut scene = scene_with_evicted_records(Some(N1));
        scene.hand_lease(ALICE, leader);
        scene.kill(N3);
        assert!(scene.damage_block(N1, &record(50)) && scene.damage_block(N2, &row(ALICE)));
        assert!(!scene.can_answer(N1, &record(50)) && !scene.can_answer(N2, &row(ALICE)));
        scene.run_for(ms(60_000));
        scene.start(N3);
        await_repair(scene, Some(N1));
    }
}

#[test]
fn replicas_whose_indexes_of_ids_are_all_damaged_are_repaired_from_the_archive() {
    let mut scene = scene_with_evicted_records(None);
    for node in scene.nodes() {
        assert!(scene.damage_block(node, &record(50)));
        assert!(!scene.can_answer(node, &record(50)));
    }
    await_repair(scene, None);
}

/// After a restart of all three, an election needs the vote of node 2, whose log is the longest.
#[test]
fn a_range_outlives_damage_to_the_only_copy_of_an_uncommitted_entry() {
    let mut scene = scene(3, &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    let applied = scene.serving(ALICE).unwrap().1.state().applied.index;
    scene.cut_power(N1);
    scene.cut_power(N3);
    let uncommitted = scene.begin_paying(ALICE, BANK.0, 1);
    scene.run_for(ms(50));
    scene.cut_power(N2);
    scene.damage_entry(N2, range, applied + 1);
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.finish(uncommitted);
    scene.run_for(ms(30_000));
    assert!(scene.pay(ALICE, BANK.0, 1).result.is_ok(), "the range has stalled");
    scene.verify();
}

/// Only node 3 knows that the entry was committed, and only it can still read it.
#[test]
fn a_damaged_entry_is_not_given_up_while_a_voter_that_may_have_it_is_away() {
    let mut scene = scene(5, &[(ALICE, 3)]);
    let range = scene.range_of(ALICE);
    let applied = scene.serving(ALICE).unwrap().1.state().applied.index;
    [NodeId(4), NodeId(5)].into_iter().for_each(|node| scene.cut_power(node));
    let payment = scene.begin_paying(ALICE, BANK.0, 1);
    while scene.serving(ALICE).unwrap().1.state().applied.index == applied {
        scene.run_for(Duration::from_micros(50));
    }
    [N1, N2, N3].into_iter().for_each(|node| scene.cut_power(node));
    for node in [N1, N2] {
        scene.damage_entry(node, range, applied + 1);
    }
    [N1, N2, NodeId(4), NodeId(5)].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(60_000));
    assert_eq!(scene.leaseholder(ALICE), None);
    scene.start(N3);
    scene.finish(payment);
    scene.verify();
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 21);
}

/// Node 1 is down as if it could not open its store. Node 3 has missed a payment, and node 2 may not be able to read it.
#[test]
fn a_store_is_not_given_up_for_a_replica_with_a_damaged_entry() {
    // Node 2 reads the entry by itself only if a later one has told its disk of the commit.
    for (is_damaged, later_payments) in [(false, 0), (false, 3), (true, 3), (true, 0)] {
        let mut scene = scene(3, &[(ALICE, 1)]);
        let range = scene.range_of(ALICE);
        scene.hang_part_of_disk(N2, DiskPart::Writes);
        scene.cut_power(N3);
        let applied = |scene: &Scene| scene.serving(ALICE).unwrap().1.state().applied.index;
        let (index, _payment) = (applied(&scene) + 1, scene.begin_paying(ALICE, BANK.0, 1));
        while applied(&scene) < index {
            scene.run_for(Duration::from_micros(50));
        }
        if later_payments > 0 {
            scene.keep_paying(ALICE, BANK.0, later_payments, ms(300));
        }
        [N1, N2].into_iter().for_each(|node| scene.cut_power(node));
        if is_damaged {
            scene.damage_entry(N2, range, index);
        }
        [N2, N3].into_iter().for_each(|node| scene.start(node));
        let ask = |_| {
            let census = [N2, N3].map(|node| (node, scene.status(node).unwrap().known_replicas));
            scene.run_for(ms(1));
            tally_node::may_stand_in(N1, &census.into())
        };
        let answers = Vec::from_iter((0..=3000).map(ask));
        let (at_any_time, at_last) = (answers.contains(&true), answers[3000]);
        assert_eq!([at_any_time, at_last], [!is_damaged; 2], "with {later_payments} later ones");
    }
}

/// No one of them can apply all its log, and the other two nodes have none of it.
#[test]
fn payments_that_only_three_nodes_hold_outlive_damage_to_a_different_entry_on_each() {
    let mut scene = scene(5, &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    [N1, N2, N3].into_iter().for_each(|node| scene.hang_part_of_disk(node, DiskPart::Writes));
    [NodeId(4), NodeId(5)].into_iter().for_each(|node| scene.cut_power(node));
    for node in [N1, N2, N3] {
        scene.pay(ALICE, BANK.0, 1).result.unwrap();
        let index = scene.serving(ALICE).unwrap().1.state().applied.index;
        scene.damage_entry(node, range, index);
    }
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    scene.run_for(ms(200));
    [N1, N2, N3].into_iter().for_each(|node| scene.cut_power(node));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(120_000));
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 24);
    scene.verify();
}

#[test]
fn seeds_with_bad_blocks_pass() {
    let run = |seed| {
        let mut plan = Plan::new(seed);
        plan.faults.extend([Fault::BadBlock].repeat(plan.faults.len().div_ceil(3)));
        plan.faults.push(Fault::BadEntry);
        let outcome = plan.run();
        outcome.verdict.unwrap_or_else(|problem| panic!("seed {seed}: {problem}"));
        outcome.reached.contains_key("snapshot repaired a replica")
    };
    let repaired: usize = thread::scope(|scope| {
        let share = |first| scope.spawn(move || (first..first + 8).filter(|it| run(*it)).count());
        [0, 8, 16, 24].map(share).into_iter().map(|thread| thread.join().unwrap()).sum()
    });
    assert!(repaired > 0);
}
