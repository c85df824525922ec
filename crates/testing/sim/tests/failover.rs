//! How long a failover keeps clients waiting, and what must not cause one. Times are simulated.

use std::time::Duration;

use futures::future::join_all;
use tally_client::{AccountId, NewAccount};
use tally_sim::{Layout, Scene, ms};
use tally_types::NodeId;

const ALICE: u64 = 10;
/// His account is in Alice's range.
const DAVE: u64 = 11;
const BOB: u64 = 20;
const CAROL: u64 = 30;

/// Serves Alice.
const LEADER: NodeId = NodeId(2);
const OTHERS: [NodeId; 4] = [NodeId(1), NodeId(3), NodeId(4), NodeId(5)];

fn scene(layout: &Layout) -> Scene {
    let mut scene = Scene::new(layout, &[(ALICE, 2), (BOB, 3), (CAROL, 4)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(DAVE))).await);
    scene.run_for(ms(3000));
    scene
}

/// Has Alice pay and be paid every 5 ms for `time`, and calls `act` before each round of payments
/// with the time so far. Returns the longest that a payment took.
#[track_caller]
fn slowest(scene: &mut Scene, time: u64, mut act: impl FnMut(&mut Scene, u64)) -> Duration {
    let mut payments = Vec::new();
    for elapsed in (0..time).step_by(5) {
        act(scene, elapsed);
        for (from, to) in [(ALICE, BOB), (CAROL, ALICE), (ALICE, DAVE)] {
            payments.push(scene.begin_paying(from, to, 1));
        }
        scene.run_for(ms(5));
    }
    let payments = scene.finish(join_all(payments));
    payments.iter().for_each(|paid| assert!(paid.result.is_ok(), "{paid:?}"));
    payments.iter().map(|paid| paid.took).max().unwrap()
}

/// Checks the longest wait after `fault`, wherever between two heartbeats the fault comes, with and
/// without relays.
#[track_caller]
fn fails_over_within(limit: u64, fault: impl Fn(&mut Scene)) {
    let mut waits = Vec::new();
    for relays in [false, true] {
        for phase in (100..200).step_by(10) {
            let mut scene = scene(&Layout { relays, ..Layout::plain(5) });
            let act = |scene: &mut Scene, elapsed| (elapsed == phase).then(|| fault(scene));
            waits.push(
                slowest(&mut scene, 1000, |scene, elapsed| _ = act(scene, elapsed)).as_millis(),
            );
            assert_ne!(scene.leaseholder(ALICE), Some(LEADER));
        }
    }
    println!("the longest waits, in ms: {waits:?}");
    assert!(waits.iter().all(|wait| *wait <= limit.into()), "{waits:?}");
}

fn leases_lost(scene: &Scene) -> u64 {
    scene.nodes().iter().map(|node| scene.status(*node).unwrap().counters.leases_lost).sum()
}

#[test]
fn a_killed_leader_is_soon_replaced() {
    fails_over_within(400, |scene| scene.kill(LEADER));
}

#[test]
fn a_frozen_leader_is_soon_replaced() {
    fails_over_within(500, |scene| scene.pause(LEADER));
}

#[test]
fn a_leader_that_only_clients_can_reach_is_soon_replaced() {
    fails_over_within(500, |scene| scene.network.cut(&[LEADER], &OTHERS));
}

#[test]
fn a_leader_that_can_send_but_not_receive_is_soon_replaced() {
    fails_over_within(500, |scene| scene.network.break_links(&OTHERS, &[LEADER]));
}

#[test]
fn a_leader_that_can_receive_but_not_send_is_soon_replaced() {
    fails_over_within(500, |scene| scene.network.break_links(&[LEADER], &OTHERS));
}

/// The leader's pause makes sure that it hears of a new term before its own timer has run out.
#[test]
fn a_leader_that_cannot_send_gives_its_calls_back_when_it_hears_of_a_successor() {
    for phase in (100..200).step_by(20) {
        let mut scene = scene(&Layout::plain(5));
        let (range, mut is_paused) = (scene.range_of(ALICE), false);
        let took = slowest(&mut scene, 1000, |scene, elapsed| {
            let leads = |node: &NodeId| scene.replica(*node, range).unwrap().leads();
            if is_paused && OTHERS.iter().any(leads) {
                is_paused = false;
                scene.resume(LEADER);
            } else if elapsed == phase {
                scene.network.break_links(&[LEADER], &OTHERS);
            } else if elapsed == phase + 150 {
                is_paused = true;
                scene.pause(LEADER);
            }
        });
        assert!(took <= ms(500), "{took:?}");
    }
}

/// Answers reach the leader late, so its timer runs out well after those of its followers.
#[test]
fn a_leader_that_cannot_receive_does_not_spoil_the_election_with_new_entries() {
    for phase in (200..400).step_by(5) {
        let mut scene = scene(&Layout::plain(5));
        let range = scene.range_of(ALICE);
        let term = scene.replica(LEADER, range).unwrap().route().term;
        OTHERS.into_iter().for_each(|node| scene.network.delay_one_way(node, LEADER, ms(35)));
        slowest(&mut scene, 1000, |scene, elapsed| {
            if elapsed == phase {
                scene.network.break_links(&OTHERS, &[LEADER]);
            } else if elapsed == phase + 400 {
                let route = scene.replica(OTHERS[0], range).unwrap().route();
                assert!(route.term == term + 1 && route.leader.is_some(), "{route:?}");
            }
        });
    }
}

#[test]
fn two_zones_that_lose_power_are_soon_replaced() {
    fails_over_within(500, |scene| {
        [LEADER, NodeId(3)].into_iter().for_each(|it| scene.cut_power(it))
    });
}

/// Holds `nodes` up for `time` by means of `hold`, and returns how many leases that cost.
fn hold_up(scene: &mut Scene, nodes: &[NodeId], time: u64, hold: fn(&mut Scene, NodeId)) -> u64 {
    let lost = leases_lost(scene);
    slowest(scene, time + 1000, |scene, elapsed| match elapsed {
        100 => nodes.iter().for_each(|node| hold(scene, *node)),
        _ if elapsed == 100 + time => nodes.iter().for_each(|node| scene.resume(*node)),
        _ => {}
    });
    leases_lost(scene) - lost
}

#[test]
fn a_busy_leader_or_busy_followers_cost_no_lease() {
    for nodes in [&[LEADER][..], &OTHERS] {
        let mut scene = scene(&Layout::plain(5));
        assert_eq!(hold_up(&mut scene, nodes, 900, |scene, node| scene.stall(node)), 0);
        assert_eq!(scene.leaseholder(ALICE), Some(LEADER));
        scene.verify();
    }
}

#[test]
fn a_leader_that_stays_busy_is_replaced() {
    let mut scene = scene(&Layout::plain(5));
    scene.stall(LEADER);
    assert!(slowest(&mut scene, 2000, |_, _| {}) < ms(1600));
    scene.resume(LEADER);
    scene.verify();
}

#[test]
fn a_pause_of_every_node_at_once_costs_no_lease() {
    let mut scene = scene(&Layout::plain(5));
    let nodes = scene.nodes();
    assert_eq!(hold_up(&mut scene, &nodes, 900, |scene, node| scene.pause(node)), 0);
    scene.verify();
}

#[test]
fn the_lease_grows_with_a_nodes_pauses_and_shrinks_once_they_stop() {
    let mut scene = scene(&Layout::plain(5));
    let shortest = scene.status(LEADER).unwrap().lease_duration;
    for time in [150, 190, 230, 290, 380, 500] {
        let lost = hold_up(&mut scene, &[LEADER], time, |scene, node| scene.pause(node));
        assert_eq!(lost, 0, "in a pause of {time} ms");
    }
    assert!(scene.status(LEADER).unwrap().lease_duration > shortest * 2);
    scene.run_for(ms(15_000));
    assert_eq!(scene.status(LEADER).unwrap().lease_duration, shortest);
    scene.verify();
}

#[test]
fn no_jump_of_uncertainty_within_the_limit_costs_a_lease() {
    for (epsilon, phase) in [250, 490].into_iter().flat_map(|it| [(it, 0), (it, 50), (it, 95)]) {
        let mut scene = scene(&Layout::plain(5));
        let lost = leases_lost(&scene);
        let took = slowest(&mut scene, 1500, |scene, elapsed| {
            for node in scene.nodes().into_iter().filter(|_| elapsed == phase) {
                let clock = &mut scene.machine(node).clock;
                (clock.epsilon, clock.skew_percent) = (Some(ms(epsilon)), 100);
            }
        });
        assert!(took < ms(2 * epsilon + 50), "{took:?}");
        assert_eq!(leases_lost(&scene), lost);
    }
}
