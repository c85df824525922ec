//! Disks and machines are replaced, and each range admits the new store for itself. See
//! `journal/store-identities.md`.

use tally_client::{AccountId, Cluster, NewAccount, Via};
use tally_ledger::keys;
use tally_range::Replica;
use tally_sim::{Disk, DiskLatency, Layout, Scene, World, ms};
use tally_types::{Duty, NodeId, RangeId, Request, Reshape};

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
fn a_range_with_no_leader_keeps_no_new_node_from_being_ready() {
    let mut scene =
        Scene::without(&Layout { spares: 3, ..Layout::plain(3) }, &[(ALICE, 1), (BOB, 1)], &[N4]);
    let range = scene.range_of(BOB);
    for (from, to) in [(N2, N5), (N3, N6)] {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    [N5, N6].into_iter().for_each(|node| scene.kill(node));
    scene.run_for(ms(3000));
    assert_eq!(scene.leaseholder(BOB), None);

    scene.start(N4);
    assert!(scene.run_until(ms(100), ms(5000), |world| is_ready(world, N4)));
    let range = scene.range_of(ALICE);
    scene.ask(async move |client| client.raw.move_replica(range, N3, N4).await);
    [N5, N6].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

/// An operator who saw it ready could roll another volume back, and it would be the fourth vote.
#[test]
fn an_emptied_node_is_not_ready_while_a_range_may_have_moved_to_it_unreported() {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(5) }, &[(ALICE, 2), (BOB, 1)]);
    let range = scene.range_of(ALICE);
    scene.run_for(ms(3000));
    scene.network.cut(&[N2], &[N1]);
    let change = Box::new(Reshape::Move { range, from: Some(N1), to: Some(N6) });
    let request = Request::Reshape { position: keys::start_of(AccountId(ALICE)), change };
    scene.ask(async |client| Ok(client.runtime().call(request, Via::Route).await)).unwrap();
    scene.run_for(ms(20));
    scene.network.cut(&[N2, N3, N6], &[N4, N5]);
    scene.kill(N2);
    scene.swap_disk(N6, Disk::default());

    // A restart does not make it forget that it has yet to catch up.
    for _ in 0..2 {
        scene.kill(N6);
        scene.start(N6);
        assert!(!scene.run_until(ms(10), ms(10_000), |world| is_ready(world, N6)));
    }
    scene.network.heal();
    scene.start(N2);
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
fn a_cluster_whose_every_machine_has_rebooted_needs_all_five_and_then_no_more_than_usual() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 2)]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    [N1, N2, N3, N4].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    assert_eq!(scene.leaseholder(ALICE), None);

    // A restart has a boot token, but that proves only a store which no range has admitted.
    for node in [N1, N2, N3, N4] {
        scene.kill(node);
        scene.start(node);
    }
    scene.run_for(ms(10_000));
    assert_eq!(scene.leaseholder(ALICE), None);
    scene.start(N5);
    scene.settle();

    scene.nodes().into_iter().for_each(|node| scene.kill(node));
    [N1, N2, N3].into_iter().for_each(|node| scene.start(node));
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    [N4, N5].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn two_ids_are_enough_to_replace_a_machine_again_and_again() {
    let mut layout = Layout { spares: 1, ..Layout::plain(3) };
    layout.policy.automatic = true;
    // Placement would otherwise move replicas to the spare while the scene is being set.
    let mut scene = Scene::without(&layout, &[(ALICE, 2), (BOB, 3)], &[N4]);
    scene.start(N4);
    scene.settle();
    // Nodes 1 and 4 are in the same zone.
    for (round, (old, new)) in [(N1, N4), (N4, N1)].repeat(3).into_iter().enumerate() {
        for (node, duty) in [(new, Duty::Serve), (old, Duty::Decommission)] {
            let id = Some(round.to_string());
            scene.ask(async move |client| client.raw.assign(node, duty, id).await);
        }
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
fn a_leaver_that_misses_its_removal_drops_its_replicas_before_it_is_refused() {
    let mut layout = Layout { spares: 1, ..Layout::plain(3) };
    layout.policy.automatic = true;
    let mut scene = Scene::without(&layout, &[(ALICE, 2), (BOB, 3)], &[N4]);
    for range in [RangeId::DIRECTORY, RangeId::FIRST_DATA] {
        scene.ask(async move |client| client.raw.move_lease(range, N2).await);
    }
    scene.start(N4);
    scene.run_for(ms(3000));
    scene.ask(async move |client| client.raw.assign(N1, Duty::Decommission, None).await);
    scene.network.cut(&[N1], &[N2, N3, N4]);
    let ranges =
        [RangeId::DIRECTORY, RangeId::FIRST_DATA, scene.range_of(ALICE), scene.range_of(BOB)];
    let is_removed = |world: &mut World| {
        let has_it =
            |range| world.replica(N2, range).unwrap().descriptor().members().any(|it| it == N1);
        !ranges.into_iter().any(has_it)
    };
    assert!(scene.run_until(ms(10), ms(1900), is_removed));
    scene.run_for(ms(300));
    scene.network.heal();
    assert!(scene.status(N1).unwrap().replicas > 0);
    assert!(scene.run_until(ms(100), ms(10_000), |world| world.status(N1).unwrap().replicas == 0));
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

/// Node 4 votes in the right half of a split that it never saw, and has no other range.
#[test]
fn a_store_that_restarts_with_no_range_is_not_taken_for_a_second_lost_disk() {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(3) }, &[(ALICE, 1)]);
    let left = scene.range_of(ALICE);
    scene.ask(async move |client| client.raw.move_replica(left, N3, N4).await);
    scene.settle();
    scene.network.cut(&[N4], &[N1, N2, N3]);
    scene.ask(async |client| client.raw.split(AccountId(BOB)).await);
    scene.ask(async move |client| client.raw.move_replica(left, N4, N3).await);
    scene.run_for(ms(1000));

    // The right half's leader loses its disk, and node 4 hears only that it has left the left half.
    scene.ask(async move |client| client.raw.move_lease(left, N3).await);
    scene.swap_disk(N1, Disk::default());
    scene.network.heal();
    scene.network.cut(&[N4], &[N2]);
    let is_empty = |world: &mut World| world.status(N4).unwrap().replicas == 0;
    assert!(scene.run_until(ms(10), ms(30_000), is_empty));
    scene.run_for(ms(3000));
    scene.network.heal();
    black_out(&mut scene);
    scene.verify();
}

/// Node 3 is the only one to remember that the last entry was committed, and its log begins there.
#[test]
fn a_log_without_its_engine_tells_the_others_that_its_snapshot_was_committed() {
    let mut layout = Layout::plain(3);
    (layout.limits.log_bytes, layout.limits.flush_bytes) = (1, 1);
    let mut scene = Scene::new(&layout, &[(ALICE, 1)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(BOB))).await);
    let range = scene.range_of(BOB);
    let applied = |world: &World, node| world.replica(node, range).map(|it| it.state().applied);
    scene.kill(N3);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.run_for(ms(3000));

    // The other two get no further on their disks than to store the entry.
    let before = applied(&scene, N1);
    let _payment = scene.begin_paying(ALICE, BOB, 5);
    let mut disks = Vec::new();
    while applied(&scene, N1) == before {
        disks = Vec::from([N1, N2].map(|node| (node, scene.copy_disk(node))));
        scene.run_for(ms(1) / 100);
    }
    [N1, N2].into_iter().for_each(|node| scene.machine(node).disk_latency.log = ms(2000));
    scene.start(N3);
    let snapshot = applied(&scene, N1);
    assert!(scene.run_until(ms(1), ms(1500), |world| applied(world, N3) == snapshot));
    scene.run_for(ms(200));

    scene.kill(N3);
    let log = scene.copy_disk(N3);
    scene.swap_disk(N3, Disk::default().with_log_of(log));
    for (node, disk) in disks {
        scene.swap_disk(node, disk);
        scene.machine(node).disk_latency = DiskLatency::HEALTHY;
        scene.start(node);
    }
    scene.run_for(ms(3000));
    assert!([N1, N2].iter().all(|node| applied(&scene, *node) != snapshot), "it is not staged");
    scene.start(N3);
    scene.run_for(ms(10_000));
    assert!(scene.leaseholder(BOB).is_some(), "the range has no leader");
    scene.verify();
}
