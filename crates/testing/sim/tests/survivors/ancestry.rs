//! Which replicas a newer range may take the place of, when copies of the disks have gone their own way.

use std::ops::RangeInclusive;

use tally_sim::{BANK, Disk, Scene, ms};
use tally_types::{NodeId, RangeId};

use super::{ALICE, BOB, CAROL, cluster, go_on_without, move_over, nodes, split};

type Disks = Vec<(NodeId, Disk)>;

/// Stops every node, and copies its disk.
fn stop(scene: &mut Scene) -> Disks {
    scene.run_for(ms(3000));
    nodes(1..=10).for_each(|node| scene.kill(node));
    scene.ignore_invariants();
    nodes(1..=10).map(|node| (node, scene.copy_disk_and_token(node))).collect()
}

fn put_in(scene: &mut Scene, disks: Disks, ids: RangeInclusive<u16>) {
    let chosen = disks.into_iter().filter(|(node, _)| ids.contains(&node.0));
    chosen.for_each(|(node, disk)| scene.swap_disk(node, disk));
}

fn start(scene: &mut Scene, ids: RangeInclusive<u16>) {
    scene.run_for(ms(5000));
    nodes(ids).for_each(|node| scene.start(node));
    scene.run_for(ms(20_000));
    scene.client = scene.client(None);
}

fn recover(scene: &mut Scene) {
    start(scene, 6..=10);
    go_on_without(scene, [1, 2, 3]);
}

/// Runs two histories from the same disks, one after the other. The second's disks stay in the nodes,
/// and the first's are returned.
fn fork(
    scene: &mut Scene,
    first: impl FnOnce(&mut Scene),
    second: impl FnOnce(&mut Scene),
) -> Disks {
    let common = stop(scene);
    first(scene);
    let disks = stop(scene);
    put_in(scene, common, 1..=10);
    second(scene);
    stop(scene);
    disks
}

fn serve_on_second_cell(scene: &mut Scene, range: RangeId) {
    start(scene, 1..=10);
    [RangeId::DIRECTORY, range].into_iter().for_each(|it| move_over(scene, it, 1..=5));
    scene.pay(BOB, CAROL, 5).result.unwrap();
}

fn move_back(scene: &mut Scene, range: RangeId) {
    for (from, to) in nodes(6..=10).zip(nodes(1..=5)) {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
}

#[track_caller]
fn assert_kept(scene: &Scene, range: RangeId, ids: RangeInclusive<u16>) {
    let has_it = |node| scene.replica(node, range).is_some_and(|it| it.branch() == 0);
    assert!(nodes(ids).all(has_it), "the real history is gone");
}

/// The rehearsal's descriptors have later timestamps than any that the real range has logged.
#[test]
fn a_range_that_a_later_rehearsal_revived_drops_no_real_replica() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let rehearsal = |scene: &mut Scene| {
        recover(scene);
        scene.pay(BANK.0, ALICE, 1).result.unwrap();
        split(scene, BOB);
    };
    let real = fork(&mut scene, |scene| serve_on_second_cell(scene, range), rehearsal);
    put_in(&mut scene, real, 6..=10);
    start(&mut scene, 1..=7);
    assert_kept(&scene, range, 6..=7);
}

/// The real replica has a leader, and so is no stray.
#[test]
fn a_rehearsals_range_does_not_move_onto_a_real_replica() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let leftovers = fork(&mut scene, recover, |scene| serve_on_second_cell(scene, range));
    put_in(&mut scene, leftovers, 1..=5);
    start(&mut scene, 1..=10);
    let client = scene.client(Some(NodeId(1))).raw;
    _ = scene.finish(async move { client.move_replica(range, NodeId(1), NodeId(6)).await });
    let learners = scene.replica(NodeId(2), range).unwrap().descriptor().learners.clone();
    assert_kept(&scene, range, 6..=10);
    assert_eq!(learners, [NodeId(6)], "the move never began");
}

/// The range loses no disk in the rehearsal, which moves it off the nodes that the real one is on.
fn move_away_in_a_rehearsal(is_rehearsal_later: bool) {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let rehearsal = |scene: &mut Scene| {
        recover(scene);
        move_back(scene, range);
    };
    let real = |scene: &mut Scene| {
        start(scene, 1..=10);
        scene.pay(BOB, CAROL, 5).result.unwrap();
    };
    if is_rehearsal_later {
        let real = fork(&mut scene, real, |scene| {
            rehearsal(scene);
            scene.pay(BANK.0, ALICE, 1).result.unwrap();
            split(scene, BOB);
        });
        put_in(&mut scene, real, 6..=10);
    } else {
        let leftovers = fork(&mut scene, rehearsal, real);
        put_in(&mut scene, leftovers, 1..=5);
    }
    start(&mut scene, 1..=7);
    assert_kept(&scene, range, 6..=7);
}

#[test]
fn a_range_that_moved_beside_a_rehearsal_drops_no_replica_that_has_served_since() {
    move_away_in_a_rehearsal(false);
}

#[test]
fn a_range_that_moved_beside_a_later_rehearsal_drops_no_real_replica() {
    move_away_in_a_rehearsal(true);
}

fn pay_carol(scene: &mut Scene) {
    start(scene, 1..=10);
    scene.pay(BOB, CAROL, 5).result.unwrap();
}

/// Nothing moves or merges, and the real range has the later write. Node 5 starts after the election.
#[test]
fn a_leader_that_leftovers_elected_replaces_no_real_voter() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let leftovers = fork(&mut scene, recover, pay_carol);
    put_in(&mut scene, leftovers, 1..=4);
    start(&mut scene, 1..=4);
    start(&mut scene, 5..=10);
    assert_kept(&scene, range, 5..=5);
    assert!(!scene.status(NodeId(5)).unwrap().ready);
    let reasons = super::reasons(&mut scene);
    assert!(reasons.contains("Node 5 keeps a replica"), "{reasons}");
}

#[test]
fn a_leader_from_a_later_rehearsal_replaces_no_real_voter() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let real = fork(&mut scene, pay_carol, recover);
    put_in(&mut scene, real, 5..=10);
    start(&mut scene, 1..=4);
    start(&mut scene, 5..=10);
    assert_kept(&scene, range, 5..=5);
}

#[test]
fn leftovers_that_have_served_and_split_replace_no_real_voter() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let leftovers = fork(&mut scene, recover, pay_carol);
    put_in(&mut scene, leftovers, 1..=4);
    start(&mut scene, 1..=4);
    scene.client = scene.client(Some(NodeId(1)));
    scene.pay(BANK.0, ALICE, 1).result.unwrap();
    split(&mut scene, BOB);
    start(&mut scene, 5..=10);
    assert_kept(&scene, range, 5..=5);
}

#[test]
fn a_later_rehearsal_that_has_served_and_split_replaces_no_real_voter() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let real = fork(&mut scene, pay_carol, |scene| {
        recover(scene);
        scene.pay(BANK.0, ALICE, 1).result.unwrap();
        split(scene, BOB);
    });
    put_in(&mut scene, real, 5..=10);
    start(&mut scene, 1..=4);
    start(&mut scene, 5..=10);
    assert_kept(&scene, range, 5..=5);
}

/// The rehearsal's range still waits for the second cell, so its descriptor is the one that was copied.
#[test]
fn a_rehearsal_that_never_resumed_replaces_no_real_voter() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let real = fork(&mut scene, pay_carol, |scene| go_on_without(scene, [1, 2, 3]));
    put_in(&mut scene, real, 5..=10);
    nodes(1..=4).for_each(|node| scene.machine(node).config.trust_disk = true);
    start(&mut scene, 1..=4);
    assert!(scene.replica(NodeId(4), range).unwrap().is_revived());
    start(&mut scene, 5..=5);
    assert_kept(&scene, range, 5..=5);
}

/// Moves the range away in a rehearsal that goes through some `upheaval` and a write, again and again.
fn move_away_after_many(upheaval: fn(&mut Scene, NodeId)) {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let real = fork(&mut scene, pay_carol, |scene| {
        recover(scene);
        for node in [NodeId(6), NodeId(7)].repeat(20) {
            upheaval(scene, node);
            scene.pay(BANK.0, ALICE, 1).result.unwrap();
        }
        move_back(scene, range);
    });
    put_in(&mut scene, real, 6..=10);
    start(&mut scene, 1..=7);
    assert_kept(&scene, range, 6..=7);
}

#[test]
fn a_rehearsal_of_many_eras_drops_no_real_replica() {
    move_away_after_many(|scene, node| {
        scene.kill(node);
        scene.start(node);
        scene.run_for(ms(3000));
        scene.hand_lease(BOB, node);
    });
}

#[test]
#[should_panic(expected = "the real history is gone")]
fn known_issue_144_a_rehearsal_of_many_cold_starts_drops_no_real_replica() {
    move_away_after_many(|scene, _| {
        nodes(6..=10).for_each(|node| scene.kill(node));
        nodes(6..=10).for_each(|node| scene.start(node));
        scene.run_for(ms(3000));
    });
}

/// The copy is no recovery, so its ranges stay on their branch.
#[test]
fn a_leader_from_a_copy_replaces_no_real_voter() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let copy = |scene: &mut Scene| {
        start(scene, 1..=10);
        scene.pay(BANK.0, ALICE, 1).result.unwrap();
    };
    let real = fork(&mut scene, pay_carol, copy);
    put_in(&mut scene, real, 5..=5);
    start(&mut scene, 1..=4);
    start(&mut scene, 5..=10);
    let writes = |node| &scene.replica(NodeId(node), range).unwrap().state().writes;
    assert!(!writes(1).includes(writes(5)), "the real history is gone");
    assert!(!scene.status(NodeId(5)).unwrap().ready);
    assert!(super::reasons(&mut scene).contains("with another history than its leader's"));
}

/// The real left half has been idle, so it follows the copy's log, which absorbs the right half.
#[test]
fn a_merge_in_a_copy_overwrites_no_real_replica() {
    let mut scene = cluster();
    let right = split(&mut scene, BOB);
    [ALICE, BOB].into_iter().for_each(|account| scene.hand_lease(account, NodeId(1)));
    scene.run_for(ms(3000));
    let copies = Vec::from_iter(nodes(1..=4).map(|node| (node, scene.copy_disk_and_token(node))));
    scene.pay(BOB, CAROL, 5).result.unwrap();
    stop(&mut scene);
    put_in(&mut scene, copies, 1..=4);
    nodes(1..=4).for_each(|node| scene.machine(node).config.trust_disk = true);
    scene.start(NodeId(10));
    start(&mut scene, 1..=4);
    move_over(&mut scene, right, [5]);
    scene.ask(async move |client| client.raw.merge(right).await);
    start(&mut scene, 5..=5);
    assert_kept(&scene, right, 5..=5);
}

/// Node 1 misses a real recovery. The revival has the time at which the directory's leader began,
/// which is before the last write.
#[test]
fn a_voter_that_has_nothing_that_a_revival_lost_follows_it() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    scene.run_for(ms(5000));
    scene.pay(BOB, CAROL, 5).result.unwrap();
    scene.run_for(ms(3000));
    nodes(1..=5).for_each(|node| scene.kill(node));
    nodes(2..=3).for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.forget_logs();
    scene.network.cut(&[NodeId(1)], &Vec::from_iter(nodes(2..=5)));
    start(&mut scene, 1..=5);
    (0..2).for_each(|_| super::trust(&mut scene, NodeId(3)));
    assert!(scene.replica(NodeId(4), range).unwrap().descriptor().revivals() > 0);
    assert_kept(&scene, range, 1..=1);
    scene.network.heal();
    scene.run_for(ms(20_000));
    assert!(scene.replica(NodeId(1), range).unwrap().branch() > 0);
}

#[test]
fn a_range_that_merged_in_a_later_rehearsal_drops_no_real_replica() {
    let mut scene = cluster();
    let right = split(&mut scene, BOB);
    move_over(&mut scene, right, 1..=5);
    let real = |scene: &mut Scene| {
        start(scene, 1..=10);
        scene.pay(BOB, CAROL, 5).result.unwrap();
    };
    let real = fork(&mut scene, real, |scene| {
        recover(scene);
        scene.pay(BANK.0, ALICE, 1).result.unwrap();
        scene.ask(async move |client| client.raw.merge(right).await);
    });
    put_in(&mut scene, real, 6..=10);
    start(&mut scene, 1..=7);
    assert_kept(&scene, right, 6..=7);
}

/// The move comes before the real replica is taken for a stray.
#[test]
fn a_range_that_moved_beside_a_later_rehearsal_moves_onto_no_real_replica() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let real = |scene: &mut Scene| {
        start(scene, 1..=10);
        scene.pay(BOB, CAROL, 5).result.unwrap();
    };
    let real = fork(&mut scene, real, |scene| {
        recover(scene);
        move_back(scene, range);
    });
    put_in(&mut scene, real, 6..=10);
    start(&mut scene, 1..=5);
    scene.start(NodeId(6));
    scene.run_for(ms(1000));
    let is_real = |scene: &Scene| {
        let replica = scene.replica(NodeId(6), range);
        replica.is_some_and(|it| it.descriptor().voters.contains(&NodeId(7)))
    };
    assert!(is_real(&scene), "it was dropped before the move");
    let client = scene.client(Some(NodeId(1))).raw;
    _ = scene.finish(async move { client.move_replica(range, NodeId(1), NodeId(6)).await });
    assert!(is_real(&scene), "the real history is gone");
}

/// The range lost no disk in the rehearsal, so the directory sees nothing wrong with the leftover.
#[test]
#[should_panic(expected = "the rehearsal's range has spread")]
fn known_issue_144_an_empty_disk_takes_no_range_that_served_beside_a_rehearsal() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let rehearsal = |scene: &mut Scene| {
        recover(scene);
        split(scene, BOB);
    };
    let leftovers = fork(&mut scene, rehearsal, |scene| start(scene, 1..=10));
    put_in(&mut scene, leftovers, 6..=6);
    scene.swap_disk(NodeId(7), Disk::default());
    start(&mut scene, 1..=7);
    start(&mut scene, 8..=8);
    let span = |node| scene.replica(NodeId(node), range).map(|it| it.descriptor().span.clone());
    let real = span(8).unwrap();
    assert!(span(7).is_none_or(|it| it == real), "the rehearsal's range has spread");
}

/// No timestamp shows that the real half is of another history, but the rehearsal never absorbed it.
#[test]
fn a_range_that_moved_beside_a_later_rehearsal_drops_no_half_that_it_never_had() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let mut right = range;
    let real = |scene: &mut Scene| {
        start(scene, 1..=10);
        right = split(scene, BOB);
    };
    let real = fork(&mut scene, real, |scene| {
        recover(scene);
        scene.pay(BANK.0, ALICE, 1).result.unwrap();
        move_back(scene, range);
    });
    put_in(&mut scene, real, 6..=10);
    start(&mut scene, 1..=7);
    assert_kept(&scene, right, 6..=7);
}

#[test]
fn a_rehearsals_directory_drops_no_directory_that_has_served_since() {
    let mut scene = cluster();
    let leftovers = fork(&mut scene, recover, |scene| {
        start(scene, 1..=10);
        move_over(scene, RangeId::DIRECTORY, 1..=5);
    });
    put_in(&mut scene, leftovers, 1..=5);
    start(&mut scene, 1..=7);
    assert_kept(&scene, RangeId::DIRECTORY, 6..=7);
}

/// The rehearsal has absorbed a range with a higher id than the real half's, and has the later timestamps.
#[test]
fn a_store_with_another_past_replaces_no_replica_by_a_rescue() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let mut right = range;
    let real = |scene: &mut Scene| {
        start(scene, 1..=10);
        right = split(scene, BOB);
        scene.pay(BOB, CAROL, 5).result.unwrap();
    };
    let mut leftover = Disk::default();
    let real = fork(&mut scene, real, |scene| {
        recover(scene);
        scene.pay(BANK.0, ALICE, 1).result.unwrap();
        let absorbed = split(scene, BOB);
        scene.ask(async move |client| client.raw.merge(absorbed).await);
        split(scene, BOB);
        scene.run_for(ms(3000));
        leftover = scene.copy_disk_and_token(NodeId(6));
    });
    put_in(&mut scene, real, 1..=10);
    scene.swap_disk(NodeId(6), leftover);
    start(&mut scene, 1..=8);
    assert_kept(&scene, right, 7..=8);
}

/// The merged range's generation is a revived one, but the right half's keys lost nothing.
#[test]
fn a_replica_that_missed_a_merge_with_a_revived_range_is_dropped() {
    let mut scene = cluster();
    let right = split(&mut scene, BOB);
    move_over(&mut scene, right, 1..=5);
    super::fall_behind(&mut scene);
    go_on_without(&mut scene, [1, 2, 3]);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    scene.kill(NodeId(10));
    scene.ask(async move |client| client.raw.merge(right).await);
    scene.start(NodeId(10));
    scene.verify();
    assert!(scene.replica(NodeId(10), right).is_none());
}

/// The recovery waits for node 6, and resumes the range before that node's replica is a stray.
#[test]
fn a_replica_that_was_removed_before_a_recovery_is_dropped() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, [1]);
    scene.run_for(ms(3000));
    scene.kill(NodeId(6));
    scene.ask(async move |client| client.raw.move_replica(range, NodeId(6), NodeId(1)).await);
    go_on_without(&mut scene, [1, 2, 3]);
    scene.start(NodeId(6));
    scene.run_for(ms(20_000));
    assert_eq!(scene.balance(BOB), 5);
    assert!(scene.replica(NodeId(6), range).is_none(), "the removed replica is kept");
    scene.verify();
}

/// The runbook's way on from the one real voter, once the four leftovers are emptied.
fn go_on_from_a_kept_replica(is_rehearsal_later: bool) {
    let mut scene = cluster();
    if is_rehearsal_later {
        let real = fork(&mut scene, pay_carol, recover);
        put_in(&mut scene, real, 5..=10);
    } else {
        let leftovers = fork(&mut scene, recover, pay_carol);
        put_in(&mut scene, leftovers, 1..=4);
    }
    start(&mut scene, 1..=4);
    start(&mut scene, 5..=10);
    nodes(1..=10).for_each(|node| scene.kill(node));
    nodes(1..=4).for_each(|node| scene.swap_disk(node, Disk::default()));
    nodes(1..=5).for_each(|node| scene.machine(node).config.trust_disk = true);
    start(&mut scene, 1..=10);
    assert_eq!(scene.leaseholder(CAROL), None, "the flag means nothing on an empty store");
    // The first round brings the directory back, and only then are the other ranges copied.
    for node in [NodeId(1), NodeId(2)].repeat(2) {
        super::trust(&mut scene, node);
    }
    assert!(scene.leaseholder(CAROL).is_some(), "the kept replica does not serve");
    assert_eq!(scene.balance(CAROL), 5);
}

#[test]
fn a_cluster_goes_on_from_one_kept_replica() {
    go_on_from_a_kept_replica(false);
}

/// Node 5 has taken the rehearsal's directory, whose route says that the kept replica is obsolete.
#[test]
#[should_panic(expected = "the kept replica does not serve")]
fn known_issue_144_a_cluster_goes_on_from_one_replica_kept_beside_a_later_rehearsal() {
    go_on_from_a_kept_replica(true);
}
