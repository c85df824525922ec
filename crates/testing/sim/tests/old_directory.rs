//! Node 3 leaves the directory's range and forgets that it did. Replicas that missed the move must
//! never get its help to raise the old group. See `journal/lost-disks.md`.

use tally_client::{Cluster, Via};
use tally_range::Replica;
use tally_sim::{Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId, Request, Reshape};

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);

/// A cluster just after the move, with the disks that nodes 2 and 3 had just before it.
struct Moved {
    scene: Scene,
    informed: Vec<NodeId>,
    old_2: Disk,
    old_3: Disk,
}

fn cluster(voters: u16) -> Scene {
    Scene::new(&Layout { spares: 1, ..Layout::plain(voters) }, &[])
}

/// The `stale` nodes never hear that the spare has taken the place of node 3.
fn leave(mut scene: Scene, stale: &[NodeId]) -> Moved {
    scene.run_for(ms(3000));
    let [old_2, old_3] = [N2, N3].map(|node| scene.copy_disk(node));
    let informed: Vec<_> = scene.nodes().into_iter().filter(|node| !stale.contains(node)).collect();
    scene.network.cut(&informed, stale);
    let to = informed.last().copied();
    for (range, from) in [(RangeId::FIRST_DATA, stale[0]), (RangeId::DIRECTORY, N3)] {
        let change = Box::new(Reshape::Move { range, from: Some(from), to });
        let position = scene.replica(N2, range).unwrap().descriptor().span.start.clone();
        let request = Request::Reshape { position, change };
        scene.ask(async |client| Ok(client.runtime().call(request, Via::Route).await)).unwrap();
    }
    Moved { scene, informed, old_2, old_3 }
}

/// Node 3 recovers in full from `disk_3`. Only then does node 2 get `disk_2`, while the others who
/// know are down.
fn assert_old_group_stays_dead(mut scene: Scene, informed: &[NodeId], disk_3: Disk, disk_2: Disk) {
    scene.swap_disk(N3, disk_3);
    scene.start(N3);
    scene.run_for(ms(10_000));
    assert!(scene.status(N3).unwrap().ready && scene.replica(N3, RangeId::DIRECTORY).is_none());

    informed.iter().for_each(|node| scene.kill(*node));
    scene.swap_disk(N2, disk_2);
    scene.network.heal();
    [N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(20_000));
    let leads = |node| scene.replica(node, RangeId::DIRECTORY).is_some_and(Replica::leads);
    assert!(!scene.nodes().into_iter().any(leads), "the old directory has a leader");
    informed.iter().for_each(|node| scene.start(*node));
    scene.verify();
}

fn restored(mut disk: Disk) -> Disk {
    disk.is_known_copy = true;
    disk
}

#[test]
fn a_node_that_left_and_was_emptied_does_not_raise_the_old_directory() {
    let Moved { scene, informed, .. } = leave(cluster(5), &[N4, N5]);
    assert_old_group_stays_dead(scene, &informed, Disk::default(), Disk::default());
}

#[test]
fn a_node_that_left_and_was_emptied_does_not_help_an_old_disk_raise_the_old_directory() {
    let Moved { scene, informed, old_2, .. } = leave(cluster(5), &[N4, N5]);
    assert_old_group_stays_dead(scene, &informed, Disk::default(), old_2);
}

#[test]
fn the_old_directory_stays_dead_even_when_all_its_voters_are_there() {
    let Moved { scene, informed, old_2, .. } = leave(cluster(3), &[N1]);
    assert_old_group_stays_dead(scene, &informed, Disk::default(), old_2);
}

#[test]
fn a_node_that_left_and_was_rolled_back_does_not_raise_the_old_directory() {
    let Moved { scene, informed, old_3, .. } = leave(cluster(5), &[N4, N5]);
    assert_old_group_stays_dead(scene, &informed, old_3, Disk::default());
}

#[test]
fn a_node_that_left_and_was_restored_does_not_raise_the_old_directory() {
    let Moved { scene, informed, old_3, .. } = leave(cluster(5), &[N4, N5]);
    assert_old_group_stays_dead(scene, &informed, restored(old_3), Disk::default());
}

#[test]
fn a_disk_from_before_it_joined_and_left_does_not_raise_the_old_directory() {
    let mut scene = cluster(5);
    scene.ask(async |client| client.raw.move_replica(RangeId::DIRECTORY, N3, N6).await);
    scene.run_for(ms(3000));
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    scene.settle();
    let before_it_joined = scene.copy_disk(N3);
    scene.ask(async |client| client.raw.move_replica(RangeId::DIRECTORY, N6, N3).await);
    let Moved { scene, informed, .. } = leave(scene, &[N4, N5]);
    assert_old_group_stays_dead(scene, &informed, before_it_joined, Disk::default());
}

#[test]
fn a_restart_before_it_is_ready_does_not_raise_the_old_directory() {
    let Moved { mut scene, informed, .. } = leave(cluster(5), &[N4, N5]);
    let is_back = |world: &mut World| {
        world.replica(N3, RangeId::FIRST_DATA).is_some_and(Replica::is_confirmed)
    };
    // A node can become ready at the very moment that its replica is back. It is then emptied again.
    let is_caught_between = |_| {
        scene.swap_disk(N3, Disk::default());
        scene.start(N3);
        assert!(scene.run_until(ms(10), ms(5000), is_back));
        !scene.status(N3).unwrap().ready
    };
    assert!((0..10).any(is_caught_between));
    let admitted = scene.copy_disk(N3);
    assert_old_group_stays_dead(scene, &informed, admitted, Disk::default());
}

#[test]
fn an_emptied_node_becomes_ready_though_strays_keep_offering_the_old_directory() {
    let Moved { mut scene, .. } = leave(cluster(5), &[N4, N5]);
    scene.run_for(ms(5000));
    scene.network.heal();
    scene.network.cut(&[N1, N2, N6], &[N4, N5]);
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    assert!(scene.run_until(ms(100), ms(120_000), |world| world.status(N3).unwrap().ready));
}

#[test]
fn a_directory_leader_that_was_deposed_unawares_does_not_tell_a_voter_that_it_is_outside() {
    let mut scene = cluster(5);
    scene.ask(async |client| client.raw.move_replica(RangeId::FIRST_DATA, N1, N6).await);
    scene.run_for(ms(3000));
    let before_it_joined = scene.copy_disk(N6);
    scene.pause(N5);
    scene.run_for(ms(200));
    scene.pause(N1);
    scene.network.cut(&[N1, N5], &[N2, N3, N4, N6]);
    scene.ask(async |client| client.raw.move_replica(RangeId::DIRECTORY, N3, N6).await);
    for (range, to) in [(RangeId::DIRECTORY, N2), (RangeId::FIRST_DATA, N4)] {
        scene.ask(async move |client| client.raw.move_lease(range, to).await);
    }

    // Node 6 is rolled back. Node 5 wakes to old heartbeats, and so points it to the old directory
    // leader.
    scene.swap_disk(N6, before_it_joined);
    scene.network.heal();
    scene.network.cut(&[N1, N5, N6], &[N2, N3, N4]);
    scene.machine(N6).config.seeds = vec![N5];
    scene.start(N6);
    for node in [N5, N1] {
        scene.resume(node);
        scene.run_for(ms(100));
    }

    // It catches up in its other range, but the true directory leader cannot reach it.
    scene.network.heal();
    scene.network.cut(&[N2], &[N6]);
    scene.run_for(ms(5000));
    assert!(!scene.status(N6).unwrap().ready, "it believed the old directory leader");
    scene.network.heal();
    scene.verify();
}
