//! Stores that are not the ones that their ranges count on: old, torn, replaced, or another
//! cluster's. See `docs/contributors/lost-disks.md`.

use tally_node::Halt;
use tally_range::ReplicaTrust;
use tally_sim::{BANK, Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId};

use crate::outages::assert_nobody_serves;

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);

fn five_nodes() -> Scene {
    Scene::new(&Layout::plain(5), &[(ALICE, 3), (BOB, 3)])
}

fn known_copy(scene: &mut Scene, node: NodeId) -> Disk {
    let mut copy = scene.copy_disk(node);
    copy.is_known_copy = true;
    copy
}

fn pay_without_4_and_5(scene: &mut Scene) {
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
}

/// Nodes 1, 2 and 3 commit. Then every node stops, and all but node 3 come back, 1 and 2 on the disks
/// that `spoil` gives them. They must wait for node 3. Any four would after a blackout, so only their
/// refusal beside an empty node 3 shows that the two disks have been found out.
fn assert_waits_for_node_3(scene: &mut Scene, mut spoil: impl FnMut(&mut Scene, NodeId) -> Disk) {
    pay_without_4_and_5(scene);
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    for node in [N1, N2] {
        let disk = spoil(scene, node);
        scene.swap_disk(node, disk);
    }
    scene.network.heal();
    [N1, N2, N4, N5].into_iter().for_each(|node| scene.start(node));
    assert_nobody_serves(scene);
    let own = scene.copy_disk(N3);
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    assert_nobody_serves(scene);
    scene.swap_disk(N3, own);
    scene.start(N3);
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

/// Images of the volumes of nodes 1 and 2, to be popped in that order.
fn snapshots(scene: &mut Scene) -> Vec<Disk> {
    Vec::from([N2, N1].map(|node| scene.copy_disk(node)))
}

#[test]
fn a_replaced_process_that_comes_back_elects_nobody_and_halts() {
    let mut scene = five_nodes();
    scene.replace_machine(N1);
    scene.settle();
    pay_without_4_and_5(&mut scene);
    scene.run_for(ms(2000));
    scene.network.heal();
    [N2, N3].into_iter().for_each(|node| scene.cut_power(node));
    scene.bring_back_machine(N1);
    let is_elected =
        |world: &mut World| [N4, N5].iter().any(|it| world.status(*it).unwrap().leases > 0);
    assert!(!scene.run_until(ms(1) / 10, ms(2000), is_elected));
    assert_nobody_serves(&mut scene);
    assert_eq!(scene.halts, [(N1, Halt::Replaced)]);
    [N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn two_disks_that_are_moved_back_make_no_majority() {
    let mut scene = five_nodes();
    let mut old = snapshots(&mut scene);
    for node in [N1, N2] {
        scene.swap_disk(node, Disk::default());
        scene.start(node);
        scene.settle();
    }
    assert_waits_for_node_3(&mut scene, |_, _| old.pop().unwrap());
}

#[test]
fn two_disks_that_were_admitted_but_never_ready_are_told_that_they_were_moved_back() {
    let mut scene = five_nodes();
    let mut old = Vec::from([N2, N1].map(|node| {
        let ranges = scene.status(node).unwrap().replicas;
        scene.swap_disk(node, Disk::default());
        scene.start(node);
        let is_admitted = |world: &mut World| {
            let replicas = world.machine(node).node().unwrap().replicas();
            replicas.filter(|it| it.is_caught_up()).count() == ranges
        };
        assert!(scene.run_until(ms(1), ms(10_000), is_admitted));
        assert!(!scene.status(node).unwrap().ready);
        let disk = scene.copy_disk(node);
        scene.settle();
        disk
    }));
    for node in [N1, N2] {
        scene.swap_disk(node, Disk::default());
        scene.start(node);
        scene.settle();
    }
    // With no leader, only the peers' marks can tell them.
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    [N1, N2].into_iter().for_each(|node| scene.swap_disk(node, old.pop().unwrap()));
    [N1, N2, N4, N5].into_iter().for_each(|node| scene.start(node));
    assert_nobody_serves(&mut scene);
    assert_eq!(scene.halts.len(), 2);
    scene.start(N3);
    scene.verify();
}

#[test]
fn two_stores_that_have_lost_their_logs_make_no_majority() {
    assert_waits_for_node_3(&mut five_nodes(), |scene, node| {
        scene.copy_disk(node).with_log_of(Disk::default())
    });
}

#[test]
fn a_lone_node_whose_log_or_engine_is_missing_or_old_refuses() {
    let tears: [fn(Disk, Disk) -> Disk; 3] = [
        |_, new| new.with_log_of(Disk::default()),
        |old, new| new.with_log_of(old),
        |old, new| old.with_log_of(new),
    ];
    for tear in tears {
        let mut scene = Scene::new(&Layout::plain(1), &[(ALICE, 1), (BOB, 1)]);
        let old = scene.copy_disk(N1);
        scene.pay(ALICE, BOB, 5).result.unwrap();
        scene.run_for(ms(70_000));
        let new = scene.copy_disk(N1);
        scene.swap_disk(N1, tear(old, new));
        scene.start(N1);
        assert_nobody_serves(&mut scene);
        assert!(scene.status(N1).unwrap().unadmitted > 0);
    }
}

#[test]
fn a_log_that_is_behind_the_copy_guard_is_an_old_one() {
    let mut scene = Scene::new(&Layout::plain(1), &[(ALICE, 1), (BOB, 1)]);
    scene.run_for(ms(3000));
    let old = scene.copy_disk(N1);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.run_for(ms(1000));
    let machine = scene.machine(N1);
    machine.config.sealed = machine.node().unwrap().synced_count();
    scene.swap_disk(N1, old);
    scene.start(N1);
    assert_nobody_serves(&mut scene);
}

#[test]
fn three_copies_make_no_majority_until_one_node_has_its_latest_disk_back() {
    let mut scene = five_nodes();
    let copies = [N1, N2, N3].map(|node| (node, known_copy(&mut scene, node)));
    pay_without_4_and_5(&mut scene);
    let latest = scene.copy_disk(N3);
    copies.into_iter().for_each(|(node, copy)| scene.swap_disk(node, copy));
    scene.network.heal();
    [N1, N2, N3].into_iter().for_each(|node| scene.start(node));
    assert_nobody_serves(&mut scene);
    scene.swap_disk(N3, latest);
    scene.start(N3);
    scene.verify();
}

/// They have the licence of a new cluster's ranges.
#[test]
fn two_disks_that_are_as_init_left_the_founders_make_no_majority() {
    assert_waits_for_node_3(&mut five_nodes(), |scene, _| scene.founders_disk(Layout::CLUSTER));
}

#[test]
fn two_volumes_that_are_rolled_back_make_no_majority_if_their_peers_have_heard_from_them_since() {
    let mut scene = five_nodes();
    scene.run_for(ms(3000));
    let mut old = snapshots(&mut scene);
    scene.run_for(ms(1500));
    assert_waits_for_node_3(&mut scene, |_, _| old.pop().unwrap());
}

#[test]
fn a_rolled_back_volume_is_found_out_though_it_has_since_run_and_restarted_alone() {
    let mut scene = five_nodes();
    let old = scene.copy_disk(N1);
    scene.run_for(ms(1500));
    scene.swap_disk(N1, old);
    scene.network.cut(&[N1], &[N2, N3, N4, N5]);
    for _ in 0..3 {
        scene.kill(N1);
        scene.start(N1);
        scene.run_for(ms(3000));
    }
    scene.network.heal();
    scene.verify();
    assert_eq!(scene.halts, [(N1, Halt::Forgotten)]);
}

/// With two other disks lost by then, a third new store would stop the range for good.
#[test]
fn a_rolled_back_volume_that_has_caught_up_keeps_its_id_when_a_witness_comes_back() {
    let mut scene = five_nodes();
    scene.network.cut(&[N1, N2], &[N3, N4, N5]);
    scene.run_for(ms(1000));
    let old = scene.copy_disk(N1);
    scene.run_for(ms(1500));
    scene.cut_power(N2);
    scene.swap_disk(N1, old);
    scene.network.heal();
    scene.start(N1);
    assert!(scene.run_until(ms(100), ms(10_000), |world| world.status(N1).unwrap().ready));

    [N4, N5].into_iter().for_each(|node| scene.swap_disk(node, Disk::default()));
    [N2, N4, N5].into_iter().for_each(|node| scene.start(node));
    scene.verify();
    assert_eq!(scene.halts, []);
}

#[test]
fn a_rolled_back_volume_is_found_out_after_a_long_crash_loop() {
    let mut scene = five_nodes();
    let old = scene.copy_disk(N1);
    scene.run_for(ms(1500));
    scene.swap_disk(N1, old);
    scene.network.cut(&[N1], &[N2, N3, N4, N5]);
    crash_loop(&mut scene, N1);
    scene.network.heal();
    scene.verify();
    assert_eq!(scene.halts, [(N1, Halt::Forgotten)]);
}

#[test]
fn a_long_crash_loop_makes_no_node_doubt_its_own_disk() {
    let mut scene = five_nodes();
    // Each of these runs ends at another moment of being vouched for.
    for uptime in (100..400).step_by(25) {
        scene.cut_power(N1);
        scene.network.heal();
        scene.start(N1);
        scene.run_for(ms(uptime));
        scene.network.cut(&[N1], &[N2, N3, N4, N5]);
        crash_loop(&mut scene, N1);
    }
    scene.network.heal();
    scene.verify();
    assert_eq!(scene.halts, []);
}

fn crash_loop(scene: &mut Scene, node: NodeId) {
    for _ in 0..100 {
        scene.cut_power(node);
        scene.start(node);
        scene.run_for(ms(20));
    }
}

/// Two volumes run on alone, and so count past the marks that their snapshots will make.
#[test]
fn two_volumes_that_come_back_after_their_snapshots_have_served_make_no_majority() {
    let mut scene = five_nodes();
    scene.network.cut(&[N1, N2], &[N3, N4, N5]);
    scene.run_for(ms(1000));
    let mut images = snapshots(&mut scene);
    scene.run_for(ms(60_000));
    let mut originals = snapshots(&mut scene);
    [N1, N2].into_iter().for_each(|node| scene.swap_disk(node, images.pop().unwrap()));
    // Their last frames to each other would show the rollback.
    scene.run_for(ms(100));
    scene.network.heal();
    [N1, N2].into_iter().for_each(|node| scene.start(node));
    scene.settle();
    scene.run_for(ms(1500));
    assert_eq!(scene.halts, []);
    assert_waits_for_node_3(&mut scene, |_, _| originals.pop().unwrap());
}

/// Nodes 4 and 5 are cut off the moment that node 1's replacement is vouched for.
#[test]
fn a_replaced_process_elects_nobody_though_its_side_never_heard_from_its_replacement() {
    let mut scene = five_nodes();
    let range = scene.range_of(ALICE);
    scene.replace_machine(N1);
    let is_vouched = |world: &mut World| {
        world.machine(N1).node().unwrap().replicas().any(|it| it.trust() != ReplicaTrust::Doubted)
    };
    assert!(scene.run_until(ms(1) / 20, ms(10_000), is_vouched));
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    assert!(scene.replica(N1, range).is_some());
    scene.run_for(ms(2000));
    scene.network.heal();
    [N2, N3].into_iter().for_each(|node| scene.cut_power(node));
    scene.bring_back_machine(N1);
    assert_nobody_serves(&mut scene);
    [N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

/// Nodes 4 and 5 hear of the replacements only from the leader, and then restart.
#[test]
fn two_replaced_processes_elect_nobody_though_their_side_has_restarted() {
    let mut scene = five_nodes();
    for range in [RangeId::DIRECTORY, RangeId::FIRST_DATA, scene.range_of(BANK.0)] {
        scene.ask(async move |client| client.raw.move_lease(range, N3).await);
    }
    scene.settle();
    [N1, N2].into_iter().for_each(|node| scene.replace_machine(node));
    let is_vouched = |world: &mut World, node| {
        world.machine(node).node().unwrap().replicas().any(|it| it.trust() != ReplicaTrust::Doubted)
    };
    assert!(scene.run_until(ms(1) / 20, ms(10_000), |it| is_vouched(it, N1) && is_vouched(it, N2)));
    pay_without_4_and_5(&mut scene);
    scene.run_for(ms(2000));
    [N3, N4, N5].into_iter().for_each(|node| scene.cut_power(node));
    [N1, N2].into_iter().for_each(|node| scene.bring_back_machine(node));
    scene.run_for(ms(100));
    scene.network.heal();
    [N4, N5].into_iter().for_each(|node| scene.start(node));
    assert_nobody_serves(&mut scene);
    scene.start(N3);
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

/// Node 2's image, which is the later, gives node 1's away. Nothing that is up gives node 2's away.
#[test]
fn two_volumes_that_are_rolled_back_make_no_majority_if_only_one_is_found_out() {
    let mut scene = five_nodes();
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    let images = [N1, N2].map(|node| {
        scene.run_for(ms(2000));
        (node, scene.copy_disk(node))
    });
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.cut_power(N3);
    images.into_iter().for_each(|(node, image)| scene.swap_disk(node, image));
    scene.run_for(ms(100));
    scene.network.heal();
    [N1, N2].into_iter().for_each(|node| scene.start(node));
    assert_nobody_serves(&mut scene);
    assert_eq!(scene.halts, [(N1, Halt::Forgotten)]);
    scene.start(N3);
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

/// Bug 8. To nodes 4 and 5 this is a blackout that node 3 has not come back from.
#[test]
fn two_volumes_that_no_peer_can_contradict_make_no_majority() {
    let mut scene = five_nodes();
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.run_for(ms(2000));
    let mut old = snapshots(&mut scene);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.cut_power(N3);
    [N1, N2].into_iter().for_each(|node| scene.swap_disk(node, old.pop().unwrap()));
    scene.network.heal();
    [N1, N2].into_iter().for_each(|node| scene.start(node));
    assert_nobody_serves(&mut scene);
    scene.start(N3);
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}
