//! Files that a cluster has not published itself: its ancestors', and those of another history.

use tally_client::{NewAccount, Verification};
use tally_recovery::Orders;
use tally_sim::Disk;

use super::*;

/// How many of these changes are records of the transfer that was committed at a timestamp.
fn records_at(changes: Vec<Change>, paid: Timestamp) -> usize {
    changes.iter().filter(|it| matches!(it, Change::Record(_, it) if it.timestamp == paid)).count()
}

fn books(nodes: u16, archive_after: Duration) -> Scene {
    let layout = Layout { archive_after: Some(archive_after), ..Layout::plain(nodes) };
    Scene::new(&layout, &[(2, 1), (3, 1), (4, 1), (5, 1)])
}

fn copy_disks(scene: &mut Scene) -> Vec<(NodeId, Disk)> {
    Vec::from_iter(scene.nodes().into_iter().map(|node| (node, scene.copy_disk(node))))
}

fn recover(scene: &mut Scene, lost: &[u16]) {
    let (_, verification) = scene.recover(lost).unwrap();
    assert!(matches!(verification, Verification::Open(..)), "{verification:?}");
    scene.settle();
}

/// A transfer is made, and then all disks are copied. After `between` and a minute in which all is
/// archived, a new cluster is made of those copies. Returns the old cluster's archive too.
fn go_back<T>(nodes: u16, between: impl FnOnce(&mut Scene) -> T) -> (Scene, Arc<MemoryArchive>, T) {
    let mut scene = books(nodes, ms(30_000));
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(1000));
    let disks = copy_disks(&mut scene);
    let result = between(&mut scene);
    scene.run_for(ms(60_000));
    assert_eq!(records_at(scene.archive.history(), paid), 1);

    disks.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    let (parent, files) = (scene.archive.clone(), scene.archive.files());
    recover(&mut scene, &[]);
    for _ in 0..600 {
        scene.run_for(ms(100));
        let copies = records_at(scene.archive.history(), paid);
        assert!(copies <= 1, "other programs count a transfer twice");
    }
    assert!(scene.ask(async |client| client.raw.archived_through().await) >= paid);
    assert_eq!(records_at(scene.archive.history(), paid), 1);
    assert!(parent.files() == files, "the old cluster's files are not as they were");
    (scene, parent, result)
}

#[test]
fn a_slice_is_in_the_archive_once_after_a_recovery_from_older_disks() {
    go_back(1, |_| ());
}

#[test]
fn a_slice_is_in_the_archive_once_after_a_recovery_from_before_a_merge() {
    go_back(3, |scene| {
        let range = scene.range_of(3);
        scene.ask(async move |client| client.raw.merge(range).await);
    });
}

#[test]
fn a_transfer_that_a_recovery_lost_is_not_inherited_and_is_kept() {
    let (scene, parent, lost) = go_back(3, |scene| {
        scene.run_for(ms(20_000));
        scene.pay(4, 5, 1).result.unwrap().timestamp
    });
    assert_eq!(records_at(scene.archive.history(), lost), 0);
    assert_eq!(records_at(parent.history(), lost), 1);
}

/// The cluster goes back further than it had to, and is then recovered from newer disks after all.
#[test]
fn a_second_recovery_from_newer_disks_has_all_their_files_even_across_a_split() {
    let mut scene = books(3, ms(30_000));
    let name = scene.machine(NodeId(1)).config.cluster.clone();
    let first = scene.pay(2, 5, 1).result.unwrap().timestamp;
    scene.run_for(ms(1000));
    let older = copy_disks(&mut scene);
    let second = scene.pay(2, 5, 1).result.unwrap().timestamp;
    scene.run_for(ms(60_000));
    split_at(&mut scene, keys::account(AccountId(6)));
    scene.run_for(ms(60_000));
    let (newer, parent) = (copy_disks(&mut scene), scene.archive.clone());
    let published = parent.files();

    for (disks, expected) in [(older, [1, 0]), (newer, [1, 1])] {
        for (node, disk) in disks {
            scene.swap_disk(node, disk);
            scene.rename(node, &name);
        }
        scene.archive = parent.clone();
        recover(&mut scene, &[]);
        scene.run_for(ms(60_000));
        let copies = [first, second].map(|paid| records_at(scene.archive.history(), paid));
        assert_eq!(copies, expected, "other programs miscount the transfers");
    }
    assert!(parent.files() == published, "the old cluster's files are not as they were");
}

#[test]
fn evicted_history_is_read_from_the_files_of_two_ancestors() {
    let (mut scene, records) = with_history(0);
    await_archive(&mut scene);
    assert!(compact_until(&mut scene, |scene| has_evicted_any(scene, 1, &records)));
    for lost in [[2, 3], [1, 2]] {
        recover(&mut scene, &lost);
        scene.pay(2, 3, 1).result.unwrap();
        await_archive(&mut scene);
        scene.run_for(ms(3000));
    }
    assert!(has_evicted_any(&scene, 3, &records));
    scene.verify();
}

/// Node 3 misses a file, and then the split of that file's range. Only it survives of the left half. The
/// right half has left its cell, and names the file.
fn inherit_half_of_a_file(before_the_file: impl FnOnce(&mut Scene)) -> Scene {
    let layout = Layout { spares: 3, archive_after: Some(ms(10_000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 1)]);
    for account in [3, 4] {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
    }
    scene.pay(2, 4, 1).result.unwrap();
    scene.run_for(ms(1000));
    scene.kill(NodeId(3));
    before_the_file(&mut scene);
    await_archive(&mut scene);

    scene.ask(async |client| client.raw.split(AccountId(4)).await);
    let right = scene.range_of(4);
    for (from, to) in [(3, 6), (1, 4), (2, 5)].map(|(from, to)| (NodeId(from), NodeId(to))) {
        scene.ask(async move |client| client.raw.move_replica(right, from, to).await);
    }
    scene.run_for(ms(3000));
    recover(&mut scene, &[1, 2]);
    await_archive(&mut scene);
    scene
}

/// Asks the halves to merge, and has new replicas evict what they can. Returns whether they merged.
fn merge_and_evict(scene: &mut Scene) -> bool {
    let right = scene.range_of(4);
    let has_merged = scene.ask(async move |client| Ok(client.raw.merge(right).await.is_ok()));
    scene.settle();
    for node in scene.serving(2).unwrap().1.descriptor().voters.clone() {
        scene.swap_disk(node, Disk::default());
        scene.start(node);
        scene.settle();
    }
    scene.pay(2, 3, 1).result.unwrap();
    await_archive(scene);
    let first_payment = record(2, "1");
    let node = scene.leaseholder(2).unwrap();
    assert!(compact_until(scene, |scene| scene.has_evicted(node, &first_payment)));
    has_merged
}

/// `verify` compares the files' history with the books.
#[test]
fn a_file_that_only_one_half_of_a_split_names_is_counted_once() {
    inherit_half_of_a_file(|_| ()).verify();
}

#[test]
fn a_payment_that_one_half_has_lost_does_not_come_back_from_the_file_of_the_other() {
    let legs = [Leg::new(AccountId(2), -7), Leg::new(AccountId(3), 7)];
    let lost = Transfer::new(TransferId::new("lost").unwrap(), legs).unwrap();
    let mut scene = inherit_half_of_a_file(|scene| {
        scene.ask(async move |client| client.raw.transfer(&lost).await);
    });
    let has_merged = merge_and_evict(&mut scene);
    scene.verify();
    assert!(!has_merged);
}

/// One half publishes a file while the other's archive is down, so both have all that is in it.
#[test]
fn halves_merge_again_though_one_has_archived_a_slice_that_the_other_inherits() {
    let layout = Layout { archive_after: Some(ms(10_000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 1)]);
    for account in [3, 4] {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
    }
    scene.pay(2, 4, 1).result.unwrap();
    scene.run_for(ms(3000));
    [2, 3].into_iter().for_each(|node| scene.machine(NodeId(node)).archive = unreachable_archive());
    scene.run_for(ms(30_000));
    scene.ask(async |client| client.raw.split(AccountId(4)).await);
    scene.hand_lease(4, NodeId(2));
    scene.machine(NodeId(3)).archive = scene.archive.clone();
    scene.run_for(ms(30_000));
    let frontiers =
        [2, 4].map(|it| scene.serving(it).unwrap().1.state().archive.frontier.highest());
    assert!(frontiers[0] > frontiers[1]);

    recover(&mut scene, &[]);
    await_archive(&mut scene);
    assert!(merge_and_evict(&mut scene));
    scene.verify();
}

/// Node 1's listing takes so long that it shows the files of node 2, which has the lease by then.
#[test]
fn a_slow_survey_takes_no_file_of_the_next_leaseholders_for_another_historys() {
    let mut scene = books(3, ms(1000));
    scene.run_for(ms(5000));
    scene.machine(NodeId(1)).archive_delay = ms(10_000);
    let range = scene.range_of(2);
    for node in [2, 1, 2].map(NodeId) {
        scene.ask(async move |client| client.raw.move_lease(range, node).await);
        scene.run_for(ms(1000));
    }
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(60_000));
    assert_eq!(records_at(scene.archive.history(), paid), 1);
    assert!(!testhooks::was_reached("file that no log names"));
}

/// Every volume goes back at once, which looks like a blackout.
#[test]
fn a_cluster_that_finds_files_which_its_log_does_not_name_archives_nothing_until_they_are_gone() {
    let mut scene = books(3, ms(30_000));
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(1000));
    let disks = copy_disks(&mut scene);
    scene.run_for(ms(60_000));
    let files = scene.archive.files();
    disks.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    // A frame that is still on its way would show the rollback.
    scene.run_for(ms(1000));
    scene.forget_logs();
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(60_000));
    let unnamed = |scene: &Scene| -> usize {
        scene.nodes().into_iter().map(|node| scene.status(node).unwrap().unnamed_files).sum()
    };
    assert_eq!(scene.archive.files(), files);
    assert!(unnamed(&scene) > 0, "{}", scene.unsettled());
    assert!(scene.ask(async |client| client.raw.archived_through().await) < paid);

    files.iter().for_each(|file| scene.archive.delete(file));
    await_archive(&mut scene);
    assert_eq!((records_at(scene.archive.history(), paid), unnamed(&scene)), (1, 0));
}

/// Release 0.1.0 let two clusters have one name. The first has published nothing since the second began.
#[test]
fn a_cluster_leaves_the_archive_of_another_alone() {
    let mut first = books(3, ms(1000));
    let paid = first.pay(2, 3, 1).result.unwrap().timestamp;
    first.run_for(ms(5000));
    let files = first.archive.files();
    assert_eq!(records_at(first.archive.history(), paid), 1);

    let mut second = Scene::new(&Layout::plain(1), &[(2, 1), (3, 1)]);
    second.kill(NodeId(1));
    second.machine(NodeId(1)).archive = first.archive.clone();
    second.machine(NodeId(1)).config.archive_after = Some(ms(1000));
    second.start(NodeId(1));
    second.pay(2, 3, 1).result.unwrap();
    second.run_for(ms(30_000));
    assert!(first.archive.files() == files, "the first cluster's files are not as they were");
    let status = second.status(NodeId(1)).unwrap();
    assert!(status.counters.failed_uploads > 0 && status.unnamed_files > 0);
}

/// The copy is started as it is, and then recovered, while the original runs on.
#[test]
fn a_cluster_on_copied_disks_leaves_the_archive_of_its_original_alone() {
    let mut original = books(1, ms(1000));
    original.run_for(ms(5000));
    let disk = original.copy_disk(NodeId(1));
    let paid = original.pay(2, 3, 1).result.unwrap().timestamp;
    original.run_for(ms(5000));
    assert_eq!(records_at(original.archive.history(), paid), 1);

    let mut copy = books(1, ms(1000));
    copy.run_for(ms(30_000));
    copy.swap_disk(NodeId(1), disk);
    copy.ignore_invariants();
    let name = original.machine(NodeId(1)).config.cluster.clone();
    copy.rename(NodeId(1), &name);
    copy.archive = original.archive.clone();
    copy.machine(NodeId(1)).archive = original.archive.clone();
    let mut run_both = |copy: &mut Scene| {
        copy.start(NodeId(1));
        for _ in 0..60 {
            original.run_for(ms(1000));
            copy.run_for(ms(1000));
            let is_whole = records_at(original.archive.history(), paid) == 1;
            assert!(is_whole, "the copy has moved its original's files");
        }
    };
    run_both(&mut copy);
    let plan = copy.plan_recovery(&Orders::default()).unwrap();
    copy.apply_plan(&plan);
    copy.start(NodeId(1));
    copy.verify_recovery();
    run_both(&mut copy);
    assert_eq!(records_at(copy.archive.history(), paid), 0);
    original.verify();
}
