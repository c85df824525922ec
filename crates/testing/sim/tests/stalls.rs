//! Ranges whose heartbeats get through while their entries do not.

use futures::future::RemoteHandle;
use tally_client::{AccountId, Error, Leg, Receipt, Transfer, TransferId};
use tally_sim::{BANK, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId, testhooks};

const ALICE: u64 = 10;
const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const STEPPED_DOWN: &str = "leader could not commit";

/// Sends a payment of Alice's that makes a large entry, and sends it again while its outcome is
/// unknown.
fn begin_large_payment(scene: &Scene, id: &str) -> RemoteHandle<Result<Receipt, Error>> {
    let legs = [Leg::new(AccountId(ALICE), -1), Leg::new(BANK, 1)];
    let transfer = Transfer::new(TransferId::new(id).unwrap(), legs).unwrap();
    let transfer = transfer.with_metadata("m".repeat(10_000)).unwrap();
    let client = scene.client.clone();
    scene.client.runtime().spawn(async move {
        loop {
            match client.transfer(&transfer).await {
                Err(Error::OutcomeUnknown) => {}
                result => return result,
            }
        }
    })
}

#[test]
fn a_leader_whose_entries_do_not_get_through_steps_down() {
    for voters in [3, 5] {
        let mut scene = Scene::new(&Layout::plain(voters), &[(ALICE, 2)]);
        let range = scene.range_of(ALICE);
        let term = scene.serving(ALICE).unwrap().1.route().term;
        scene.network.large_frame_delays.insert(N2, ms(3_600_000));
        let payment = begin_large_payment(&scene, "large");
        scene.run_for(ms(2500));
        assert_eq!(scene.leaseholder(ALICE), Some(N2));
        assert_eq!(scene.status(N2).unwrap().stalled, 1);

        scene.run_for(ms(3000));
        let (node, replica) = scene.serving(ALICE).expect("another node has taken over");
        assert_ne!(node, N2);
        assert_eq!((replica.descriptor().id, replica.route().term), (range, term + 1));
        scene.finish(payment).unwrap();
        scene.network.large_frame_delays.clear();
        scene.verify();
        assert_eq!(scene.status(N2).unwrap().stalled, 0);
    }
}

#[test]
fn a_range_that_is_slow_under_every_leader_is_reported_and_commits_in_the_end() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    for node in scene.nodes() {
        scene.network.large_frame_delays.insert(node, ms(5000));
    }
    let payment = begin_large_payment(&scene, "large");
    let is_reported = (0..100).any(|_| {
        scene.run_for(ms(200));
        let nodes = scene.ask(async |client| client.raw.nodes().await);
        nodes.iter().any(|node| node.health.as_ref().is_some_and(|it| it.stalled == Some(range)))
    });
    assert!(is_reported);
    scene.finish(payment).unwrap();
    scene.network.large_frame_delays.clear();
    scene.verify();
}

#[test]
fn slow_disks_everywhere_make_no_leader_step_down() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 2)]);
    let healthy = scene.machine(N2).disk_latency;
    for node in scene.nodes() {
        scene.machine(node).disk_latency.log = ms(480);
    }
    testhooks::take_reached();
    let payments = scene.keep_paying(ALICE, BANK.0, 100, ms(200));
    assert!(payments.iter().all(|payment| payment.result.is_ok()), "{payments:?}");
    assert!(!testhooks::take_reached().contains_key(STEPPED_DOWN));
    for node in scene.nodes() {
        scene.machine(node).disk_latency = healthy;
    }
    scene.verify();
}

const LEARNER: NodeId = NodeId(4);

/// A range whose replica on node 3 has begun to move to node 4. Node 2 is down, so the new voters
/// commit nothing without node 4.
fn replica_moving(log_bytes: u64) -> Scene {
    let mut layout = Layout { spares: 1, latency: ms(10), ..Layout::plain(3) };
    (layout.limits.sizes.entry_bytes, layout.limits.log_bytes) = (200, log_bytes);
    (layout.limits.flush_bytes, layout.limits.snapshot_rate) = (1, 50_000);
    let mut scene = Scene::new(&layout, &[(ALICE, 1)]);
    scene.kill(N2);
    let (range, client) = (scene.range_of(ALICE), scene.client.raw.clone());
    let order = async move { client.move_replica(range, NodeId(3), LEARNER).await };
    scene.client.runtime().spawn(order).forget();
    scene
}

fn is_promoted(world: &mut World, range: RangeId) -> bool {
    let replica = world.machine(N1).node().and_then(|node| node.replica(range));
    replica.is_some_and(|it| it.descriptor().voters.contains(&LEARNER))
}

/// Sends `count` large payments, which are in the leader's log but not committed when it finds that
/// the learner has caught up. If it promotes the learner then, the old voters commit them, and after that
/// nothing commits until the new voter has them. Returns just before they reach the leader.
fn burst_before_a_promotion(log_bytes: u64, count: u32) -> Scene {
    let mut rehearsal = replica_moving(log_bytes);
    let (began, range) = (rehearsal.time(), rehearsal.range_of(ALICE));
    assert!(rehearsal.run_until(ms(1), ms(60_000), |world| is_promoted(world, range)));

    let mut scene = replica_moving(log_bytes);
    scene.run_for(rehearsal.time() - began - ms(18));
    scene.machine(N1).disk_latency.log = ms(40);
    (0..count).for_each(|number| begin_large_payment(&scene, &format!("large{number}")).forget());
    scene.run_for(ms(9));
    scene
}

#[test]
fn a_learner_is_not_promoted_while_it_lacks_a_long_uncommitted_log() {
    let mut scene = burst_before_a_promotion(u64::MAX, 30);
    scene.run_for(ms(2000));
    let sent = scene.time();
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    assert!(scene.time() - sent < ms(500));
    scene.start(N2);
    scene.verify();
}

#[test]
fn a_full_log_keeps_the_entries_that_a_new_voter_needs_before_anything_can_commit() {
    let mut scene = burst_before_a_promotion(10_000, 2);
    let range = scene.range_of(ALICE);
    scene.network.cut_one_way(&[N1], &[LEARNER]);
    scene.run_for(ms(500));
    assert!(is_promoted(&mut scene, range));

    testhooks::take_reached();
    scene.network.heal();
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    scene.run_for(ms(5000));
    assert!(!testhooks::was_reached("snapshot replaced a replica"));
    scene.start(N2);
    scene.verify();
}

#[test]
fn ranges_that_catch_up_over_a_slow_link_leave_room_for_its_calls() {
    let (payee, behind) = (500, NodeId(3));
    let payers = Vec::from_iter((1..=12).map(|number| number * 10));
    let accounts = Vec::from_iter(payers.iter().map(|payer| (*payer, 2)).chain([(payee, 3)]));
    let layout = Layout { jitter: ms(0), ..Layout::plain(5) };
    let mut scene = Scene::new(&layout, &accounts);
    scene.network.splits_off_heartbeats = true;
    scene.network.cut(&[N2], &[behind]);
    for number in 0..2400 {
        let legs = [Leg::new(AccountId(payers[number % 12]), -1), Leg::new(BANK, 1)];
        let transfer = Transfer::new(TransferId::new(&format!("large{number}")).unwrap(), legs);
        let transfer = transfer.unwrap().with_metadata("m".repeat(10_000)).unwrap();
        let client = scene.client.raw.clone();
        scene.finish(async move { client.transfer(&transfer).await }).unwrap();
    }

    scene.network.heal();
    scene.nodes().into_iter().for_each(|it| scene.network.limit_bandwidth(it, behind, 4_000_000));
    scene.run_for(ms(1000));
    let payments = scene.keep_paying(ALICE, payee, 100, ms(40));
    let failed = payments.iter().filter(|paid| paid.result.is_err()).count();
    let slowest = payments.iter().map(|paid| paid.took).max().unwrap();
    assert!(failed == 0 && slowest < ms(250), "{failed} failed, and the slowest took {slowest:?}");

    let applied =
        |world: &World, node, range| world.replica(node, range).unwrap().state().applied.index;
    let ranges = Vec::from_iter(payers.iter().map(|payer| scene.range_of(*payer)));
    let is_caught_up = |world: &mut World| {
        ranges.iter().all(|range| applied(world, behind, *range) == applied(world, N2, *range))
    };
    assert!(!is_caught_up(&mut scene), "the link was never short of entries to carry");
    assert!(scene.run_until(ms(100), ms(15_000), is_caught_up));
}
