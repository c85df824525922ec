//! A recovery is rehearsed on copies of the disks, and one of those then joins the real cluster.

use tally_sim::{Disk, Scene, ms};
use tally_types::{NodeId, RangeId};

use super::{BOB, CAROL, cluster, go_on_without, move_over, nodes, split};

/// Rehearses a recovery on copies of the disks, and then starts the real cluster again. Returns the
/// disk that the rehearsal left of node 1.
fn rehearse(scene: &mut Scene, afterwards: impl FnOnce(&mut Scene)) -> Disk {
    scene.run_for(ms(3000));
    nodes(1..=10).for_each(|node| scene.kill(node));
    let real = Vec::from_iter(nodes(1..=10).map(|node| (node, scene.copy_disk(node))));
    nodes(6..=10).for_each(|node| scene.start(node));
    go_on_without(scene, [1, 2, 3]);
    afterwards(scene);
    scene.run_for(ms(3000));
    let leftover = scene.copy_disk(NodeId(1));
    real.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    scene.run_for(ms(5000));
    scene.forget_logs();
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    scene.client = scene.client(None);
    leftover
}

fn start_on(scene: &mut Scene, leftover: Disk) {
    scene.swap_disk(NodeId(1), leftover);
    scene.start(NodeId(1));
    scene.run_for(ms(40_000));
}

/// Both histories split at Bob. The two right halves have other ids, and the rehearsal's looks newer.
#[test]
fn a_range_that_a_rehearsal_split_off_never_replaces_the_real_one() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let leftover = rehearse(&mut scene, |scene| _ = split(scene, BOB));
    let right = split(&mut scene, BOB);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    start_on(&mut scene, leftover);
    let has_it = |node| scene.replica(node, right).is_some();
    assert!(nodes(2..=5).all(has_it), "the real history is gone");

    // The runbook's way out.
    scene.swap_disk(NodeId(1), Disk::default());
    nodes(2..=10).for_each(|node| scene.kill(node));
    nodes(2..=10).for_each(|node| scene.machine(node).config.trust_disk = true);
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(40_000));
    assert_eq!(scene.balance(CAROL), 5);
}

#[test]
#[should_panic(expected = "one disk has stopped the range")]
fn known_issue_144_a_disk_from_a_rehearsed_recovery_stops_no_range() {
    let mut scene = cluster();
    let leftover = rehearse(&mut scene, |_| {});
    start_on(&mut scene, leftover);
    assert!(scene.leaseholder(BOB).is_some(), "one disk has stopped the range");
}

#[test]
#[should_panic(expected = "the rehearsal's directory has spread")]
fn known_issue_144_a_directory_that_a_rehearsal_moved_is_copied_to_no_node() {
    let mut scene = cluster();
    let leftover = rehearse(&mut scene, |scene| move_over(scene, RangeId::DIRECTORY, 2..=5));
    start_on(&mut scene, leftover);
    let has_it = |node| scene.replica(node, RangeId::DIRECTORY).is_some();
    assert!(!nodes(6..=10).any(has_it), "the rehearsal's directory has spread");
}

#[test]
#[should_panic(expected = "the rehearsal's range has spread")]
fn known_issue_144_an_empty_disk_takes_no_range_from_a_rehearsed_recovery() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let range = scene.range_of(BOB);
    let leftover = rehearse(&mut scene, |_| {});
    start_on(&mut scene, leftover);
    // Node 2 takes the first snapshot that it is offered.
    scene.network.cut(&[NodeId(2)], &Vec::from_iter(nodes(3..=5)));
    scene.swap_disk(NodeId(2), Disk::default());
    scene.start(NodeId(2));
    scene.run_for(ms(20_000));
    let branch = scene.replica(NodeId(2), range).map(|it| it.branch());
    assert!(branch.is_none_or(|it| it == 0), "the rehearsal's range has spread");
}
