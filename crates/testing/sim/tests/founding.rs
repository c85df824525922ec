//! `init` writes a cluster's first ranges to one disk, and the other voters copy them. See
//! `crates/core/range/src/adoption.rs`.

use tally_client::{AccountId, Cluster, NewAccount, Via};
use tally_ledger::keys;
use tally_sim::{BANK, Disk, Layout, Rng, Scene, World, ms};
use tally_types::{AdoptionStage, NodeId, Position, RangeId, Request, Reshape};

use crate::outages::Outage;

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);

fn founding() -> World {
    World::new(&Layout::plain(5), Rng::for_scenario())
}

fn five_nodes() -> Scene {
    Scene::new(&Layout::plain(5), &[(ALICE, 3), (BOB, 3)])
}

fn serves(world: &World, node: NodeId) -> bool {
    let first = [RangeId::DIRECTORY, RangeId::FIRST_DATA].into_iter();
    first.filter_map(|range| world.replica(node, range)).any(|it| it.tenure().is_some())
}

#[track_caller]
fn assert_nobody_serves(world: &mut World) {
    let any_serves = |world: &mut World| world.nodes().into_iter().any(|it| serves(world, it));
    assert!(!world.run_until(ms(10), ms(15_000), any_serves), "a range has a leaseholder");
}

/// Starts the founding anew for each of its moments, until one is after its end.
fn at_each_moment(step: u64, mut check: impl FnMut(World, u64)) {
    for moment in (0..).map(|number| number * step) {
        let mut world = founding();
        world.run_for(ms(moment));
        let is_over = !world.is_founding();
        check(world, moment);
        if is_over {
            return;
        }
    }
}

fn swap_all(world: &mut World, mut disk_of: impl FnMut(&mut World, NodeId) -> Disk) {
    world.nodes().into_iter().for_each(|node| world.cut_power(node));
    for node in world.nodes() {
        let disk = disk_of(world, node);
        world.swap_disk(node, disk);
    }
    world.forget_logs();
    world.run_for(ms(100));
    world.nodes().into_iter().for_each(|node| world.start(node));
}

#[test]
fn a_founding_waits_for_every_voter() {
    let mut world = founding();
    world.cut_power(N5);
    assert_nobody_serves(&mut world);
    assert_eq!(world.status(N1).unwrap().awaited_voters, [N5]);
    world.start(N5);
    world.verify();
    assert_eq!(world.halts, []);
}

#[test]
fn a_founding_goes_on_after_a_blackout_at_any_moment() {
    at_each_moment(30, |mut world, moment| {
        world.nodes().into_iter().for_each(|node| world.cut_power(node));
        world.nodes().into_iter().for_each(|node| world.start(node));
        world.verify();
        assert_eq!(world.halts, [], "dark at {moment} ms");
    });
}

/// The founder goes down at some moment of the founding. Two more disks are lost before it is back.
#[test]
fn a_founder_that_misses_the_founding_does_not_count_as_a_lost_disk() {
    at_each_moment(100, |mut world, moment| {
        world.cut_power(N1);
        world.run_for(ms(5000));
        [N3, N5].into_iter().for_each(|node| world.swap_disk(node, Disk::default()));
        [N1, N3, N5].into_iter().for_each(|node| world.start(node));
        world.verify();
        assert_eq!(world.halts, [], "down at {moment} ms");
    });
}

/// Otherwise one voter could bring the range back, empty, on four new disks.
#[test]
fn no_disk_has_the_licence_once_its_range_has_served() {
    for slow in [N1, N3] {
        let mut world = founding();
        world.machine(slow).disk_latency.engine = ms(300);
        let range = RangeId::FIRST_DATA;
        let has_served = |world: &mut World| {
            let mut replicas = world.nodes().into_iter().filter_map(|it| world.replica(it, range));
            replicas.any(|it| it.tenure().is_some())
        };
        assert!(world.run_until(ms(1), ms(60_000), has_served));
        world.nodes().into_iter().for_each(|node| world.cut_power(node));
        for node in world.nodes() {
            world.start(node);
            let standing = world.replica(node, range).unwrap().descriptor().standing;
            assert_eq!(standing, AdoptionStage::Adopted, "on node {node}");
        }
    }
}

#[test]
fn one_disk_that_has_served_founds_nothing_with_four_empty_ones() {
    for kept in [N1, N4] {
        let mut world = founding();
        assert!(world.run_until(ms(1), ms(10_000), |world| !world.is_founding()));
        swap_all(&mut world, |world, node| match node == kept {
            true => world.copy_disk(node),
            false => Disk::default(),
        });
        assert_nobody_serves(&mut world);
    }
}

#[test]
fn a_copy_of_a_founder_that_has_never_run_founds_nothing() {
    for voters in [1, 5] {
        let mut world = World::new(&Layout::plain(voters), Rng::for_scenario());
        swap_all(&mut world, |world, node| {
            let mut disk =
                if node == N1 { world.founders_disk(Layout::CLUSTER) } else { Disk::default() };
            disk.is_known_copy = true;
            disk
        });
        assert_nobody_serves(&mut world);
        world.kill(N1);
        world.start(N1);
        assert_nobody_serves(&mut world);
    }
}

/// Node 5 has served, so the founder's licence is of no use, whether node 5 is down or up.
#[test]
fn the_founders_first_image_and_three_empty_disks_found_nothing_beside_a_fifth() {
    let mut scene = five_nodes();
    swap_all(&mut scene, |world, node| match node {
        N1 => world.founders_disk(Layout::CLUSTER),
        N5 => world.copy_disk(N5),
        _ => Disk::default(),
    });
    scene.kill(N5);
    assert_nobody_serves(&mut scene);
    scene.start(N5);
    assert_nobody_serves(&mut scene);
}

#[test]
fn the_founders_first_image_leads_nothing_while_it_is_cut_off_and_then_catches_up() {
    let mut scene = five_nodes();
    let image = scene.founders_disk(Layout::CLUSTER);
    scene.swap_disk(N1, image);
    scene.swap_disk(N2, Disk::default());
    scene.network.cut(&[N1, N2], &[N3, N4, N5]);
    [N1, N2].into_iter().for_each(|node| scene.start(node));
    scene.pay(ALICE, BOB, 5).result.unwrap();
    let leads = |world: &mut World| serves(world, N1) || serves(world, N2);
    assert!(!scene.run_until(ms(10), ms(10_000), leads), "the old founder serves");
    scene.network.heal();
    scene.verify();
}

/// The first voters have no replica that could refuse it, and no disk that ever met the founder's.
#[test]
fn the_founders_first_image_raises_no_range_on_nodes_that_the_first_ranges_have_left() {
    for is_cut_off in [false, true] {
        let mut scene = Scene::new(&Layout { spares: 5, ..Layout::plain(5) }, &[]);
        let (first, second) = ([N1, N2, N3, N4, N5], [6, 7, 8, 9, 10].map(NodeId));
        for range in [RangeId::DIRECTORY, RangeId::FIRST_DATA] {
            for (from, to) in first.into_iter().zip(second) {
                scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
            }
        }
        for node in first {
            scene.swap_disk(node, Disk::default());
            scene.start(node);
            scene.settle();
        }
        if is_cut_off {
            scene.network.cut(&first, &second);
        }
        let image = scene.founders_disk(Layout::CLUSTER);
        scene.swap_disk(N1, image);
        scene.start(N1);
        let leads = |world: &mut World| first.into_iter().any(|node| serves(world, node));
        assert!(!scene.run_until(ms(10), ms(20_000), leads), "the first ranges serve twice");
        scene.network.heal();
        scene.verify();
    }
}

/// Bug 7. The second `init` draws another name, and the other nodes' files have the first.
#[test]
fn a_second_init_founds_nothing_though_every_disk_is_empty() {
    let mut scene = five_nodes();
    scene.rename(N1, "second");
    swap_all(&mut scene, |world, node| match node {
        N1 => world.founders_disk("second"),
        _ => Disk::default(),
    });
    assert_nobody_serves(&mut scene);
    assert!([N2, N3, N4, N5].iter().all(|it| scene.status(*it).unwrap().seeks_cluster));
}

/// In format 9 two clusters can have one name, so only their ids keep them apart.
#[test]
fn a_node_of_another_cluster_with_the_same_name_does_no_harm() {
    Outage::BOTH.into_iter().for_each(assert_a_namesake_does_no_harm);
}

/// A disk of a cluster that has served, and has had more terms than a new one.
fn disk_of_another_cluster() -> Disk {
    let mut other = founding();
    other.nodes().into_iter().for_each(|node| other.rename(node, "other"));
    swap_all(&mut other, |world, node| match node {
        N1 => world.founders_disk("other"),
        _ => Disk::default(),
    });
    other.settle();
    for node in other.nodes().repeat(2) {
        let client = other.client(None).raw;
        other.finish(async move { client.move_lease(RangeId::FIRST_DATA, node).await }).unwrap();
    }
    other.copy_disk(N5)
}

fn assert_a_namesake_does_no_harm(outage: Outage) {
    let mut world = founding();
    world.settle();
    world.swap_disk(N5, disk_of_another_cluster());
    let client = world.client(None);
    let bank = NewAccount { allow_negative: true, ..NewAccount::new(BANK) };
    world.finish(async move { client.open(bank).await }).unwrap();
    outage.strike(&mut world, &[N1, N2, N3, N4, N5]);
    // The namesake replays its own entries, under the same ranges' ids.
    world.forget_logs();
    world.start(N5);
    world.run_for(ms(1000));
    world.forget_logs();
    [N4, N3, N2, N1].into_iter().for_each(|node| world.start(node));
    world.run_for(ms(10_000));
    let status = world.status(N5).unwrap();
    assert!(status.leaderless == status.replicas && !status.ready, "{status:?}");
    // The namesake is not the fifth voter that a blackout needs.
    let are_ready = [N1, N2, N3, N4].map(|node| world.status(node).unwrap().ready);
    assert_eq!(are_ready, [outage == Outage::Kill; 4]);

    world.swap_disk(N5, Disk::default());
    world.start(N5);
    world.verify();
}

#[test]
fn a_cluster_of_one_never_grows() {
    let mut layout = Layout { spares: 2, ..Layout::plain(1) };
    layout.policy.automatic = true;
    let mut scene = Scene::without(&layout, &[(ALICE, 1)], &[N2, N3]);
    [N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(120_000));
    let (client, range) = (scene.client.raw.clone(), scene.range_of(ALICE));
    scene.finish(async move { client.move_replica(range, N1, N2).await }).unwrap_err();
    assert!([N2, N3].iter().all(|it| scene.status(*it).unwrap().seeks_cluster));
    let mut replicas = scene.machine(N1).node().unwrap().replicas();
    assert!(replicas.all(|it| it.descriptor().members().eq([N1])));
}

#[test]
fn no_range_falls_below_three_voters() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1)]);
    let (client, range) = (scene.client.clone(), scene.range_of(ALICE));
    let position = Position::of(keys::account(AccountId(ALICE)));
    let change = Box::new(Reshape::Move { range, from: Some(N3), to: None });
    let request = Request::Reshape { position, change };
    let refusal = scene.finish(async move { client.runtime().call(request, Via::Route).await });
    assert!(format!("{refusal:?}").contains("three voters"), "{refusal:?}");
}
