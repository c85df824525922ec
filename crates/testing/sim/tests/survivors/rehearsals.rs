//! A recovery is rehearsed on copies of the disks, and one of those then joins the real cluster.

use tally_sim::{BANK, Disk, Scene, ms};
use tally_types::{NodeId, RangeId};

use super::{ALICE, BOB, CAROL, cluster, go_on_without, move_over, nodes, reasons, split};

/// Rehearses a recovery on copies of the disks, and then starts the real cluster again. Returns the
/// disk that the rehearsal left of `node`.
fn rehearse(scene: &mut Scene, node: u16, afterwards: impl FnOnce(&mut Scene)) -> (NodeId, Disk) {
    scene.run_for(ms(3000));
    nodes(1..=10).for_each(|node| scene.kill(node));
    let real = Vec::from_iter(nodes(1..=10).map(|node| (node, scene.copy_disk_and_token(node))));
    nodes(6..=10).for_each(|node| scene.start(node));
    go_on_without(scene, [1, 2, 3]);
    afterwards(scene);
    scene.run_for(ms(3000));
    let leftover = (NodeId(node), scene.copy_disk_and_token(NodeId(node)));
    real.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    scene.run_for(ms(5000));
    scene.forget_logs();
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    scene.client = scene.client(None);
    leftover
}

fn start_on(scene: &mut Scene, (node, leftover): (NodeId, Disk)) {
    scene.swap_disk(node, leftover);
    scene.start(node);
    scene.run_for(ms(40_000));
}

/// Both histories split at Bob. The two right halves have other ids, and the rehearsal's looks newer.
#[test]
fn a_range_that_a_rehearsal_split_off_never_replaces_the_real_one() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let leftover = rehearse(&mut scene, 1, |scene| _ = split(scene, BOB));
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

/// The range lost no disk in the rehearsal, so its halves were never revived.
#[test]
fn a_range_that_split_beside_a_rehearsal_never_replaces_the_real_one() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let leftover = rehearse(&mut scene, 6, |scene| _ = [BOB, CAROL + 1].map(|it| split(scene, it)));
    let right = split(&mut scene, BOB);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    start_on(&mut scene, leftover);
    let has_it = |node| scene.replica(node, right).is_some();
    assert!(nodes(7..=10).all(has_it), "the real history is gone");
}

#[test]
fn a_directory_that_a_rehearsal_moved_is_copied_to_no_node() {
    let mut scene = cluster();
    let leftover = rehearse(&mut scene, 1, |scene| move_over(scene, RangeId::DIRECTORY, 2..=5));
    start_on(&mut scene, leftover);
    let has_it = |node| scene.replica(node, RangeId::DIRECTORY).is_some();
    assert!(!nodes(6..=10).any(has_it), "the rehearsal's directory has spread");
}

/// The real cluster leaves the first cell, and later has no directory leader for a while.
#[test]
fn a_disk_from_a_rehearsed_recovery_raises_no_directory_on_its_former_members() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let leftover = rehearse(&mut scene, 1, |_| {});
    [RangeId::DIRECTORY, range].into_iter().for_each(|it| move_over(&mut scene, it, 1..=5));
    scene.pay(BOB, CAROL, 5).result.unwrap();
    scene.run_for(ms(10_000));
    start_on(&mut scene, leftover);
    nodes(8..=10).for_each(|node| scene.kill(node));
    scene.run_for(ms(20_000));
    let has_it = |node| scene.replica(node, RangeId::DIRECTORY).is_some();
    assert!(!nodes(2..=5).any(has_it), "the rehearsal's directory has spread");
    nodes(8..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(20_000));
    assert_eq!(scene.balance(CAROL), 5);
}

/// The leftover has only a half that the rehearsal split off. No real leader compares that, and it looks newer.
#[test]
fn a_leftover_that_keeps_a_snapshot_out_says_what_to_do() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let leftover = rehearse(&mut scene, 6, |scene| {
        let right = split(scene, BOB);
        let left = scene.range_of(ALICE);
        assert_ne!(left, right);
        scene.ask(async move |client| client.raw.move_replica(left, NodeId(6), NodeId(1)).await);
    });
    scene.ignore_invariants();
    start_on(&mut scene, leftover);
    let status = scene.status(NodeId(6)).unwrap();
    assert!(status.has_diverged && !status.ready, "{status:?}");
    assert!(reasons(&mut scene).contains("If node 6's disk is left from a rehearsal"));
}

/// Passes the lease of Bob's range between nodes 7 and 8, which takes one term each time.
fn reach_term(scene: &mut Scene, term: u64) {
    while scene.serving(BOB).unwrap().1.state().applied.term < term {
        let next = if scene.leaseholder(BOB) == Some(NodeId(7)) { 8 } else { 7 };
        scene.hand_lease(BOB, NodeId(next));
    }
}

/// The range lost no disk in the rehearsal, so it stayed on its branch. The two histories then have
/// different entries under the same term and index.
#[test]
fn a_replica_that_served_beside_a_rehearsal_gives_no_wrong_balance() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let leftover = rehearse(&mut scene, 6, |scene| {
        reach_term(scene, 15);
        (0..15).for_each(|_| _ = scene.pay(ALICE, BOB, 1).result.unwrap());
    });
    reach_term(&mut scene, 15);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    (0..40).for_each(|_| _ = scene.pay(BANK.0, ALICE, 1).result.unwrap());
    scene.ignore_invariants();
    start_on(&mut scene, leftover);
    let client = scene.client.raw.clone();
    let moved = scene.finish(async move { client.move_lease(range, NodeId(6)).await });
    assert!(moved.is_err(), "the leftover has the lease");
    assert_eq!([BOB, CAROL].map(|it| scene.balance(it)), [0, 5]);

    start_on(&mut scene, (NodeId(6), Disk::default()));
    scene.hand_lease(BOB, NodeId(6));
    assert_eq!(
        [BOB, CAROL].map(|it| scene.balance(it)),
        [0, 5],
        "a replica has mixed two histories"
    );
}

#[test]
#[should_panic(expected = "one disk has stopped the range")]
fn known_issue_144_a_disk_from_a_rehearsed_recovery_stops_no_range() {
    let mut scene = cluster();
    let leftover = rehearse(&mut scene, 1, |_| {});
    start_on(&mut scene, leftover);
    assert!(scene.leaseholder(BOB).is_some(), "one disk has stopped the range");
}

/// The same steps, but the recovery was real, and then every volume was rolled back by mistake.
#[test]
fn a_disk_from_a_real_recovery_stops_the_volumes_from_before_it() {
    let mut scene = cluster();
    let latest = rehearse(&mut scene, 1, |scene| _ = scene.pay(BOB, CAROL, 5).result.unwrap());
    start_on(&mut scene, latest);
    assert_eq!(scene.leaseholder(BOB), None, "Bob can spend his money again");
}

#[test]
fn an_empty_disk_takes_no_range_from_a_rehearsed_recovery() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let range = scene.range_of(BOB);
    let leftover = rehearse(&mut scene, 1, |_| {});
    start_on(&mut scene, leftover);
    // Node 2 takes the first snapshot that it is offered.
    scene.network.cut(&[NodeId(2)], &Vec::from_iter(nodes(3..=5)));
    scene.swap_disk(NodeId(2), Disk::default());
    scene.start(NodeId(2));
    scene.run_for(ms(20_000));
    let branch = scene.replica(NodeId(2), range).map(|it| it.branch());
    assert!(branch.is_none_or(|it| it == 0), "the rehearsal's range has spread");
    assert!(reasons(&mut scene).contains("If that was a rehearsal, empty node 1."));
}

/// No directory answers, so nothing tells the leftover that its revival is unknown.
#[test]
#[should_panic(expected = "the rehearsal's directory has spread")]
fn known_issue_144_an_empty_disk_takes_no_directory_from_a_rehearsed_recovery() {
    let mut scene = cluster();
    let leftover = rehearse(&mut scene, 1, |_| {});
    start_on(&mut scene, leftover);
    scene.network.cut(&[NodeId(2)], &Vec::from_iter(nodes(3..=5)));
    scene.swap_disk(NodeId(2), Disk::default());
    scene.start(NodeId(2));
    scene.run_for(ms(20_000));
    let branch = scene.replica(NodeId(2), RangeId::DIRECTORY).map(|it| it.branch());
    assert!(branch.is_none_or(|it| it == 0), "the rehearsal's directory has spread");
}

/// The real cluster has left the first cell, and that whole cell comes back as the rehearsal left it.
#[test]
fn a_quorum_of_disks_from_a_rehearsed_recovery_drops_no_real_replica() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    let mut leftovers = Vec::new();
    rehearse(&mut scene, 1, |scene| {
        leftovers.extend(nodes(1..=5).map(|node| (node, scene.copy_disk_and_token(node))));
    });
    [RangeId::DIRECTORY, range].into_iter().for_each(|it| move_over(&mut scene, it, 1..=5));
    scene.pay(BOB, CAROL, 5).result.unwrap();
    scene.ignore_invariants();
    nodes(1..=10).for_each(|node| scene.kill(node));
    leftovers.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    nodes(1..=7).for_each(|node| scene.start(node));
    scene.run_for(ms(40_000));
    let has_it = |node| scene.replica(node, range).is_some();
    assert!(nodes(6..=7).all(has_it), "the real history is gone");
    assert!(nodes(6..=7).all(|node| scene.replica(node, RangeId::DIRECTORY).is_some()));
    assert!(nodes(6..=7).all(|node| !scene.status(node).unwrap().ready));
    scene.client = scene.client(Some(NodeId(1)));
    assert!(reasons(&mut scene).contains("Node 6 keeps a replica"));

    // The runbook's way out.
    nodes(1..=5).for_each(|node| scene.swap_disk(node, Disk::default()));
    nodes(6..=10).for_each(|node| scene.kill(node));
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(20_000));
    scene.client = scene.client(None);
    assert_eq!(scene.balance(CAROL), 5);
}

/// With no leader, the real right half looks like a replica that has missed a merge.
#[test]
fn a_range_that_split_beside_a_rehearsal_replaces_no_leaderless_replica() {
    let mut scene = cluster();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, 1..=5);
    let leftover = rehearse(&mut scene, 6, |scene| _ = [BOB, CAROL + 1].map(|it| split(scene, it)));
    let right = split(&mut scene, BOB);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    nodes(9..=10).for_each(|node| scene.kill(node));
    scene.ignore_invariants();
    start_on(&mut scene, leftover);
    let has_it = |node| scene.replica(node, right).is_some();
    assert!(nodes(7..=8).all(has_it), "the real history is gone");
}
