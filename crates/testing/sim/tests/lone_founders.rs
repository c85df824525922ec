//! A cluster grows from one node, which then goes back to before that. `identities.rs` has more cases.

use tally_range::ReplicaTrust;
use tally_sim::{Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId};

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);

fn lone_founder() -> Scene {
    let mut layout = Layout { spares: 2, ..Layout::plain(1) };
    layout.policy.automatic = true;
    Scene::without(&layout, &[(ALICE, 1), (BOB, 1)], &[N2, N3])
}

fn grow(scene: &mut Scene) {
    [N2, N3].into_iter().for_each(|node| scene.start(node));
    let ranges =
        [RangeId::DIRECTORY, RangeId::FIRST_DATA, scene.range_of(ALICE), scene.range_of(BOB)];
    let has_grown = |world: &mut World| {
        let voters = |range| world.replica(N2, range).map(|it| it.descriptor().voters.len());
        ranges.into_iter().all(|range| voters(range) == Some(3))
    };
    assert!(scene.run_until(ms(100), ms(120_000), has_grown));
    scene.settle();
    scene.pay(ALICE, BOB, 5).result.unwrap();
}

fn assert_founder_leads_nothing(mut scene: Scene, disk: Disk) {
    scene.swap_disk(N1, disk);
    scene.network.cut(&[N1], &[N2, N3]);
    scene.ignore_invariants();
    scene.start(N1);
    let serves = |world: &mut World| world.status(N1).unwrap().leases > 0;
    assert!(!scene.run_until(ms(10), ms(10_000), serves), "the old founder serves");
}

/// Only the snapshot's log shows that other nodes were joining.
#[test]
fn a_lone_founders_volume_that_is_rolled_back_waits_for_members_that_its_engine_had_not_flushed() {
    let mut scene = lone_founder();
    [N2, N3].into_iter().for_each(|node| scene.start(node));
    let is_growing = |world: &mut World| {
        world.machine(N1).node().unwrap().replicas().any(|it| it.descriptor().members().count() > 1)
    };
    assert!(scene.run_until(ms(1), ms(120_000), is_growing));
    scene.run_for(ms(1));
    let image = scene.copy_disk(N1);
    grow(&mut scene);
    scene.machine(N1).config.seeds = vec![N1];
    assert_founder_leads_nothing(scene, image);
}

/// Node 2 had a replica for a moment, before the snapshot, and came back after it.
#[test]
fn a_lone_founders_volume_that_is_rolled_back_waits_for_a_seed_that_once_failed_to_join() {
    let mut scene = lone_founder();
    scene.start(N2);
    let has_met = |world: &mut World| {
        world.machine(N2).node().unwrap().replicas().any(|it| it.trust() != ReplicaTrust::Doubted)
    };
    assert!(scene.run_until(ms(1), ms(120_000), has_met));
    scene.run_for(ms(20));
    scene.cut_power(N2);
    let is_alone = |world: &mut World| {
        world
            .machine(N1)
            .node()
            .unwrap()
            .replicas()
            .all(|it| it.descriptor().members().count() == 1)
    };
    assert!(scene.run_until(ms(100), ms(900_000), is_alone));
    scene.flush_engines();
    scene.run_for(ms(1000));
    let image = scene.copy_disk(N1);
    grow(&mut scene);
    scene.machine(N1).config.seeds = vec![N1, N2];
    assert_founder_leads_nothing(scene, image);
}

/// So nothing may rest on the order of two clusters' ids alone.
#[test]
fn a_second_cluster_that_is_founded_on_a_slow_clock_looks_older_than_the_first() {
    let mut scene = lone_founder();
    grow(&mut scene);
    let disk = scene.founders_disk(N1);
    scene.swap_disk(N1, disk);
    scene.network.cut(&[N1], &[N2, N3]);
    scene.ignore_invariants();
    scene.falsify_clock(N1, -3_600_000_000_000);
    scene.start(N1);
    scene.run_for(ms(10_000));
    let [second, first] = [N1, N2].map(|it| scene.machine(it).node().unwrap().cluster().unwrap());
    assert!(second.0 < first.0);
    assert!(scene.machine(N1).node().unwrap().has_a_leader());
}
