//! A node comes back with an old or empty disk while clocks lie, or while a machine is suspended
//! with its monotonic clock. It must not be trusted too soon. See
//! `journal/rejoin-without-clocks.md`.

use std::time::Duration;

use tally_client::{AccountId, Cluster, Leg, NewAccount, Transfer, TransferId, Via};
use tally_ledger::keys;
use tally_range::{Replica, timing};
use tally_sim::{Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId, Request, Reshape, Response};

const ALICE: u64 = 10;
/// Her account is in Alice's range, and starts empty.
const CAROL: u64 = 11;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);

/// Five voters and a spare. Node 2 serves Alice's range, which is returned, and node 1 the others.
fn cluster() -> (Scene, RangeId) {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(5) }, &[(ALICE, 2), (BOB, 1)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(CAROL))).await);
    scene.run_for(ms(3000));
    let range = scene.range_of(ALICE);
    (scene, range)
}

fn set_clock_back(scene: &mut Scene, node: NodeId, by: Duration) {
    scene.falsify_clock(node, -(by.as_nanos() as i64));
}

fn heal_and_verify(scene: &mut Scene) {
    scene.network.heal();
    scene.heal_clocks();
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

/// Moves a replica of Alice's range without asking the directory.
fn move_replica(scene: &mut Scene, range: RangeId, from: NodeId, to: NodeId) {
    let change = Box::new(Reshape::Move { range, from: Some(from), to: Some(to) });
    let request = Request::Reshape { position: keys::start_of(AccountId(ALICE)), change };
    scene.ask(async |client| Ok(client.runtime().call(request, Via::Route).await)).unwrap();
}

fn await_ready(scene: &mut Scene, node: NodeId) {
    assert!(scene.run_until(ms(100), ms(20_000), |world| world.status(node).unwrap().ready));
}

#[test]
fn an_old_disk_with_a_slow_clock_does_not_help_a_deposed_leader_commit() {
    let (mut scene, _) = cluster();
    let old_disk = scene.copy_disk(N4);
    scene.suspend(N2);
    scene.network.cut(&[N1, N2], &[N3, N4, N5, N6]);
    scene.run_for(ms(2500));
    scene.pay(ALICE, CAROL, Scene::FUNDS).result.unwrap();

    // Node 4 forgets the new term. By its clock, it starts long before node 2 last had a quorum.
    scene.swap_disk(N4, old_disk);
    scene.network.heal();
    scene.network.cut(&[N1, N2, N4], &[N3, N5, N6]);
    set_clock_back(&mut scene, N4, ms(60_000));
    scene.start(N4);
    set_clock_back(&mut scene, N4, Duration::ZERO);
    scene.resume(N2);

    let legs = [(ALICE, -Scene::FUNDS), (CAROL, Scene::FUNDS)];
    let legs = legs.map(|(account, amount)| Leg::new(AccountId(account), amount));
    let again = Transfer::new(TransferId::new("again").unwrap(), legs).unwrap().request();
    let runtime = scene.client.runtime().with_timeout(ms(3000));
    let answer = scene.finish(async move { runtime.call(again, Via::Node(N2)).await });
    assert!(!matches!(answer, Ok(Response::Record(Some(_)))), "Alice spent her money twice");
    heal_and_verify(&mut scene);
}

#[test]
fn a_suspended_candidate_does_not_count_a_vote_that_was_forgotten_meanwhile() {
    let (mut scene, range) = cluster();
    let old_disk = scene.copy_disk(N4);
    let term = |world: &World, node| world.replica(node, range).unwrap().route().term;
    let old_term = term(&scene, N2);

    // Node 3 campaigns when nodes 4 and 5 are ready to listen, and before node 2 steps down.
    scene.network.cut(&[N3], &[N1, N2]);
    let election_timeout = timing::election_timeout(timing::MIN_LEASE_DURATION);
    scene.run_for(election_timeout * 2);
    scene.pause(N3);
    scene.run_for(ms(1000));
    let lease_end = |world: &World| world.replica(N2, range).unwrap().lease_end();
    let before = lease_end(&scene);
    assert!(scene.run_until(ms(1), ms(200), |world| lease_end(world) > before));
    scene.network.cut(&[N2], &[N4, N5]);
    scene.run_for(timing::leader_stickiness(election_timeout) + ms(1));
    scene.resume(N3);
    assert!(scene.run_until(ms(1) / 100, ms(50), |world| term(world, N3) > old_term));

    // It gets the vote of node 4, and is suspended while its request to node 5 is on the way.
    scene.network.delay_one_way(N3, N5, ms(5000));
    scene.network.heal();
    scene.network.cut(&[N3, N4], &[N1, N2]);
    scene.run_for(ms(20));
    assert_eq!([N2, N4, N5].map(|node| term(&scene, node) - old_term), [0, 1, 0]);
    scene.suspend(N3);

    // Node 4 forgets its vote, is caught up by the old leader, and helps it commit.
    scene.swap_disk(N4, old_disk);
    scene.network.heal();
    scene.network.cut(&[N3], &[N1, N2, N4]);
    scene.start(N4);
    scene.run_for(ms(3000));
    scene.network.cut(&[N5], &[N1, N2, N4]);
    scene.pay(ALICE, CAROL, 5).result.unwrap();

    scene.run_for(ms(2500));
    assert_eq!(term(&scene, N5), old_term + 1);
    scene.network.delay_one_way(N3, N5, Duration::ZERO);
    scene.resume(N3);
    let leads = |world: &mut World| world.replica(N3, range).is_some_and(Replica::leads);
    assert!(!scene.run_until(ms(1), ms(2000), leads), "elected without an acknowledged commit");
    heal_and_verify(&mut scene);
    assert_eq!(scene.balance(CAROL), 5);
}

#[test]
fn an_emptied_node_with_a_slow_clock_does_not_take_old_news_of_its_ranges_for_new() {
    let (mut scene, range) = cluster();
    let other = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.move_replica(other, N2, N6).await);

    // Node 6 becomes a voter of Alice's range, whose leaseholder cannot tell the directory.
    scene.network.cut(&[N2], &[N1]);
    move_replica(&mut scene, range, N1, N6);
    scene.network.cut(&[N2, N3, N6], &[N4, N5]);
    scene.pay(ALICE, CAROL, 5).result.unwrap();
    scene.kill(N2);
    [N3, N6].into_iter().for_each(|node| scene.swap_disk(node, Disk::default()));

    // Its clock is right only at times, which is enough for it to catch up in its other range.
    set_clock_back(&mut scene, N6, ms(60_000));
    scene.start(N6);
    for lag in [0, 60_000, 0] {
        set_clock_back(&mut scene, N6, ms(lag));
        scene.run_for(ms(4000));
    }
    assert!(scene.replica(N6, other).unwrap().is_confirmed());
    assert!(!scene.status(N6).unwrap().ready, "it went by old news of its ranges");

    // If it took a stale snapshot for its own past, four nodes would go on without the commit.
    scene.kill(N6);
    scene.network.heal();
    [N3, N6].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(20_000));
    assert!(scene.replica(N6, range).is_none_or(|it| it.disk() == tally_range::Disk::Blank));
    assert_eq!(scene.leaseholder(ALICE), None);
    heal_and_verify(&mut scene);
    assert_eq!(scene.balance(CAROL), 5);
}

#[test]
fn a_suspended_directory_leader_does_not_tell_a_voter_that_it_is_outside() {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(5) }, &[]);
    scene.ask(async |client| client.raw.move_replica(RangeId::FIRST_DATA, N1, N6).await);
    scene.run_for(ms(3000));
    let before_it_joined = scene.copy_disk(N6);
    [N1, N5].into_iter().for_each(|node| scene.suspend(node));
    scene.network.cut(&[N1, N5], &[N2, N3, N4, N6]);
    scene.ask(async |client| client.raw.move_replica(RangeId::DIRECTORY, N3, N6).await);
    for (range, to) in [(RangeId::DIRECTORY, N2), (RangeId::FIRST_DATA, N4)] {
        scene.ask(async move |client| client.raw.move_lease(range, to).await);
    }

    // Node 6 is rolled back, and reports to the old directory leader.
    scene.swap_disk(N6, before_it_joined);
    scene.network.heal();
    scene.network.cut(&[N1, N5, N6], &[N2, N3, N4]);
    scene.machine(N6).config.seeds = vec![N1];
    scene.start(N6);
    [N1, N5].into_iter().for_each(|node| scene.resume(node));
    scene.run_for(ms(200));

    // It catches up in its other range, but the true directory leader cannot reach it.
    for node in [N1, N5] {
        set_clock_back(&mut scene, node, Duration::ZERO);
    }
    scene.network.heal();
    scene.network.cut(&[N2], &[N6]);
    scene.run_for(ms(5000));
    assert!(!scene.status(N6).unwrap().ready, "it believed the old directory leader");
    heal_and_verify(&mut scene);
}

/// Node 3 has left Alice's range, and has since become ready on an emptied disk. Only `stale` nodes
/// can reach it. A snapshot from them could raise the old group.
fn assert_no_stale_snapshot(mut scene: Scene, range: RangeId, suspended: NodeId, stale: &[NodeId]) {
    await_ready(&mut scene, N3);
    let mut informed = scene.nodes();
    informed.retain(|node| !stale.contains(node));
    scene.network.heal();
    scene
        .network
        .cut(&informed.iter().copied().filter(|node| *node != N3).collect::<Vec<_>>(), stale);
    scene.resume(suspended);
    let has_snapshot = |world: &mut World| world.replica(N3, range).is_some();
    assert!(!scene.run_until(ms(10), ms(5000), has_snapshot), "it took a stale snapshot");
    heal_and_verify(&mut scene);
}

#[test]
fn a_suspended_leader_gives_no_snapshot_to_a_node_that_has_left_and_been_emptied() {
    let (mut scene, range) = cluster();
    scene.suspend(N2);
    scene.network.cut(&[N2], &[N1, N3, N4, N5, N6]);
    move_replica(&mut scene, range, N3, N6);
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    assert_no_stale_snapshot(scene, range, N2, &[N2]);
}

#[test]
fn a_suspended_leader_gives_no_snapshot_to_a_node_that_has_been_emptied_and_left() {
    let (mut scene, range) = cluster();
    // Node 2 hears of the new incarnation while it still has a quorum, but cannot reach it.
    scene.network.cut_one_way(&[N2], &[N3]);
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    scene.run_for(ms(1000));
    scene.suspend(N2);
    scene.network.cut(&[N2], &[N1, N3, N4, N5, N6]);
    // Node 3 leaves without ever having got a replica back, so it keeps no log that says so.
    scene.network.cut(&[N3], &[N1, N4, N5]);
    scene.run_for(ms(2500));
    move_replica(&mut scene, range, N3, N6);
    scene.network.heal();
    scene.network.cut(&[N2], &[N1, N3, N4, N5, N6]);
    assert_no_stale_snapshot(scene, range, N2, &[N2]);
}

#[test]
fn a_snapshot_that_was_on_its_way_when_a_node_left_and_became_ready_is_not_installed() {
    let (mut scene, range) = cluster();
    // This makes the range's snapshot a large frame, and the others' small.
    scene.keep_paying(ALICE, CAROL, 600, ms(1));
    scene.network.large_frame_delays.insert(N2, ms(2900));
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    let is_sent = |world: &mut World| world.status(N2).unwrap().counters.snapshot_bytes > 0;
    assert!(scene.run_until(ms(1), ms(5000), is_sent));
    scene.run_for(ms(10));
    scene.network.large_frame_delays.clear();

    move_replica(&mut scene, range, N3, N6);
    await_ready(&mut scene, N3);
    let has_snapshot = |world: &mut World| world.replica(N3, range).is_some();
    assert!(!scene.run_until(ms(1), ms(5000), has_snapshot), "it took a stale snapshot");
    heal_and_verify(&mut scene);
}

#[test]
fn a_suspended_directory_leader_does_not_send_a_stray_to_a_node_that_has_left_and_been_emptied() {
    let (mut scene, range) = cluster();
    scene.suspend(N1);
    scene.network.cut(&[N1, N5], &[N2, N3, N4, N6]);
    move_replica(&mut scene, range, N3, N6);
    // Node 6 takes the place of node 1 elsewhere, so that those ranges can do without node 3.
    for other in [RangeId::DIRECTORY, RangeId::FIRST_DATA, scene.range_of(BOB)] {
        scene.ask(async move |client| client.raw.move_replica(other, N1, N6).await);
    }
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    await_ready(&mut scene, N3);

    // Node 5, whose replica is a stray, hears of the new incarnation of node 3 but cannot ask it
    // for routes.
    scene.network.heal();
    scene.network.cut(&[N1, N5], &[N2, N4, N6]);
    scene.network.cut_one_way(&[N5], &[N3]);
    scene.run_for(ms(300));
    assert_no_stale_snapshot(scene, range, N1, &[N1, N5]);
}

#[test]
fn leases_are_still_renewed_after_every_clock_has_stepped_back() {
    let (mut scene, range) = cluster();
    let term = |scene: &Scene| scene.replica(N2, range).unwrap().route().term;
    // A step between a heartbeat and its responses would show, and rightly quarantine the clock.
    let lease_end = |world: &World| world.replica(N2, range).unwrap().lease_end();
    let first = lease_end(&scene);
    assert!(scene.run_until(ms(1), ms(200), |world| lease_end(world) > first));
    scene.run_for(timing::HEARTBEAT_INTERVAL / 2);
    let before = term(&scene);
    for node in scene.nodes() {
        set_clock_back(&mut scene, node, ms(2000));
    }
    scene.run_for(ms(5000));
    assert_eq!(term(&scene), before);
    assert!(scene.replica(N2, range).unwrap().tenure().is_some());
}
