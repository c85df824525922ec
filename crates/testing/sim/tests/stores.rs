//! Disks and machines are replaced, and each range admits the new store for itself. See
//! `journal/store-identities.md`.

use tally_range::Replica;
use tally_sim::{Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId};

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);

fn is_ready(world: &World, node: NodeId) -> bool {
    world.status(node).is_some_and(|status| status.ready)
}

fn black_out(scene: &mut Scene) {
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
}

#[test]
fn a_range_with_no_leader_keeps_no_other_ranges_node_from_being_ready() {
    let mut scene = Scene::new(&Layout { spares: 3, ..Layout::plain(3) }, &[(ALICE, 1), (BOB, 1)]);
    let range = scene.range_of(BOB);
    for (from, to) in [(N2, N5), (N3, N6)] {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    [N5, N6].into_iter().for_each(|node| scene.kill(node));
    scene.run_for(ms(3000));
    assert_eq!(scene.leaseholder(BOB), None);

    // Node 2 has replicas to get back, and node 4 is as good as new.
    for node in [N2, N4] {
        scene.swap_disk(node, Disk::default());
        scene.start(node);
        assert!(scene.run_until(ms(100), ms(5000), |world| is_ready(world, node)));
    }
    let range = scene.range_of(ALICE);
    scene.ask(async move |client| client.raw.move_replica(range, N3, N4).await);
    [N5, N6].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_second_disk_lost_before_the_first_node_was_ready_stops_no_range_that_had_caught_up() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1), (BOB, 1)]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    let ranges =
        [RangeId::DIRECTORY, RangeId::FIRST_DATA, scene.range_of(ALICE), scene.range_of(BOB)];
    scene.swap_disk(N2, Disk::default());
    scene.start(N2);
    let has_caught_up = |world: &mut World| {
        ranges.iter().all(|range| world.replica(N2, *range).is_some_and(Replica::is_confirmed))
    };
    assert!(scene.run_until(ms(1) / 10, ms(5000), has_caught_up));
    assert!(!is_ready(&scene, N2));

    scene.swap_disk(N3, Disk::default());
    black_out(&mut scene);
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

#[test]
fn a_cluster_whose_every_disk_is_a_copy_serves_and_then_needs_no_more_than_usual() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 2)]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.nodes().into_iter().for_each(|node| scene.kill(node));
    for node in scene.nodes() {
        let mut copy = scene.copy_disk(node);
        copy.is_known_copy = true;
        scene.swap_disk(node, copy);
    }
    [N1, N2, N3, N4].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    assert_eq!(scene.leaseholder(ALICE), None);

    // A restart does not make a node forget that its disk is a copy.
    for node in [N1, N2, N3, N4] {
        scene.kill(node);
        scene.start(node);
    }
    scene.run_for(ms(10_000));
    assert_eq!(scene.leaseholder(ALICE), None);
    scene.start(N5);
    scene.settle();

    black_out(&mut scene);
    scene.kill(N5);
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    scene.start(N5);
    scene.verify();
}

#[test]
fn two_ids_are_enough_to_replace_a_machine_again_and_again() {
    let mut layout = Layout { spares: 1, ..Layout::plain(3) };
    layout.policy.automatic = true;
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3)]);
    // Nodes 1 and 4 are in the same zone.
    for (old, new) in [(N1, N4), (N4, N1)].repeat(3) {
        scene.ask(async move |client| client.raw.recommission(new).await);
        scene.ask(async move |client| client.raw.decommission(old).await);
        let has_left = |world: &mut World| world.status(old).unwrap().replicas == 0;
        assert!(scene.run_until(ms(100), ms(120_000), has_left));
        // The next machine takes the id that has just become free.
        scene.swap_disk(old, Disk::default());
        scene.pay(ALICE, BOB, 1).result.unwrap();
        scene.start(old);
        scene.settle();
    }
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 6);
    scene.verify();
}

#[test]
fn a_blackout_costs_one_longest_lease_and_no_more() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 2)]);
    black_out(&mut scene);
    let serves = |scene: &Scene| [ALICE, BOB].iter().all(|it| scene.leaseholder(*it).is_some());
    scene.run_for(ms(1400));
    assert!(scene.leaseholder(ALICE).is_none(), "a lease from before may still be running");
    scene.run_for(ms(300));
    assert!(serves(&scene));
    scene.verify();
}
