//! Each boot of a node gets a lane of timestamps from the directory, and frees those of earlier boots.

use tally_sim::{BANK, Layout, Scene, World, ms};
use tally_types::{LaneGrant, NodeId, RangeId, TimestampLane, testhooks};

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);

fn with_lanes(mut layout: Layout, lanes: u16) -> Scene {
    layout.limits.timestamp_lanes = lanes;
    Scene::new(&layout, &[(ALICE, 1), (BOB, 1)])
}

fn lane(world: &mut World, node: NodeId) -> Option<LaneGrant> {
    world.machine(node).node()?.lane()
}

fn free_lanes(world: &World) -> Option<u16> {
    world.status(N1).unwrap().free_lanes
}

fn black_out(scene: &mut Scene, survivors: u16) {
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    (1..=survivors).for_each(|node| scene.start(NodeId(node)));
    scene.run_for(ms(10_000));
}

#[test]
fn a_restarted_process_keeps_its_lane_and_a_rebooted_machine_gets_another() {
    let mut scene = with_lanes(Layout::plain(3), 100);
    let first = lane(&mut scene, N2).unwrap();
    scene.kill(N2);
    scene.start(N2);
    assert_eq!(lane(&mut scene, N2), Some(first));

    scene.cut_power(N2);
    scene.start(N2);
    scene.settle();
    let second = lane(&mut scene, N2).unwrap();
    assert_ne!(second.lane, first.lane);
    scene.hand_lease(ALICE, N2);
    scene.hand_lease(BOB, N2);
    let paid = scene.pay(ALICE, BOB, 1).result.unwrap();
    assert_eq!(TimestampLane::of(paid.timestamp), second.lane);
    assert!(scene.run_until(ms(100), ms(10_000), |world| free_lanes(world) == Some(97)));
    scene.verify();
}

#[test]
fn blackouts_can_repeat_without_end_though_no_lane_is_spare() {
    for voters in [1, 3] {
        let mut scene = with_lanes(Layout::plain(voters), voters);
        for _ in 0..5 {
            black_out(&mut scene, voters);
            scene.pay(ALICE, BOB, 1).result.unwrap();
        }
        assert!(testhooks::take_reached().contains_key("lane granted again"));
        scene.verify();
    }
}

#[test]
fn a_grant_whose_reply_is_lost_takes_no_second_lane() {
    let mut scene = with_lanes(Layout::plain(3), 100);
    let free = |world: &World| {
        world.replica(N1, RangeId::DIRECTORY).unwrap().state().lanes.respond(N1, None).free.unwrap()
    };
    scene.cut_power(N2);
    scene.start(N2);
    assert!(scene.run_until(ms(1), ms(10_000), |world| free(world) == 96));
    scene.kill(N2);
    scene.start(N2);
    assert_eq!(lane(&mut scene, N2), None);
    scene.settle();
    assert_eq!(lane(&mut scene, N2).unwrap().lane, TimestampLane(4));
    scene.verify();
}

/// Alice's range has lost its majority, so no roll call ends, and no lane is freed.
#[test]
fn with_no_lane_left_a_node_says_so_and_takes_writes_once_every_range_is_back() {
    let mut scene = with_lanes(Layout { spares: 3, ..Layout::plain(3) }, 9);
    let range = scene.range_of(ALICE);
    for (from, to) in [(1, 4), (2, 5), (3, 6)].map(|(from, to)| (NodeId(from), NodeId(to))) {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.settle();
    black_out(&mut scene, 3);
    scene.pay(BOB, BANK.0, 1).result.unwrap();
    assert_eq!(free_lanes(&scene), Some(0));

    black_out(&mut scene, 3);
    assert!(scene.status(N1).is_some_and(|status| status.lacks_lane && !status.ready));
    assert!(scene.pay(BOB, BANK.0, 1).result.is_err());
    assert_eq!(scene.balance(BOB), Scene::FUNDS - 1);

    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.settle();
    scene.pay(ALICE, BOB, 1).result.unwrap();
    assert!(scene.run_until(ms(100), ms(10_000), |world| free_lanes(world) == Some(3)));
    scene.verify();
}
