//! No two commits share a timestamp, though a node restarts on a clock that was set back.
//!
//! Alice's and Bob's ranges have the same newest commit. A node whose clock is behind that stamps a
//! payment just above it in one range, restarts, and then pays in the other.

use tally_client::{AccountId, NewAccount};
use tally_sim::{Disk, Layout, Scene, ms};
use tally_types::{
    NodeId, RangeId,
    testhooks::{self, Bug},
};

const ALICE: u64 = 10;
const CAROL: u64 = 11;
const BOB: u64 = 20;
const DAVE: u64 = 21;

const STAMPER: NodeId = NodeId(2);

fn books(layout: &Layout) -> Scene {
    let mut scene = Scene::new(layout, &[(ALICE, 1), (BOB, 1)]);
    for account in [CAROL, DAVE] {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
    }
    scene
}

/// The newest commit is stamped by a clock that is ten minutes fast, on every node. The stamper is
/// down meanwhile, and the others then restart on the true time.
fn books_with_a_commit_in_the_future() -> Scene {
    commit_in_the_future(books(&Layout::plain(5)))
}

fn commit_in_the_future(mut scene: Scene) -> Scene {
    scene.kill(STAMPER);
    let others = Vec::from_iter(scene.nodes().into_iter().filter(|node| *node != STAMPER));
    restart(&mut scene, &others, 600_000_000_000);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.run_for(ms(500));
    let all = scene.nodes();
    restart(&mut scene, &all, 0);
    scene
}

fn restart(scene: &mut Scene, nodes: &[NodeId], lie: i64) {
    for node in nodes {
        scene.kill(*node);
        scene.falsify_clock(*node, lie);
        scene.start(*node);
    }
    scene.run_for(ms(5000));
}

/// Has the stamper take a payment, if it will take the lease. No reply comes while the clocks are behind.
fn pay_at_the_stamper(scene: &mut Scene, from: u64, to: u64) {
    if scene.status(STAMPER).unwrap().fit {
        scene.hand_lease(from, STAMPER);
    }
    scene.begin_paying(from, to, 1).forget();
    scene.run_for(ms(1000));
}

fn pay_dave_with_no_other_leader(scene: &mut Scene) {
    // No other node has a clock that is certain enough to lead with.
    for peer in scene.nodes().into_iter().filter(|node| *node != STAMPER) {
        scene.machine(peer).clock.epsilon = Some(ms(600));
    }
    scene.run_for(ms(3000));
    scene.begin_paying(BOB, DAVE, 1).forget();
    scene.run_for(ms(1000));
    scene.nodes().into_iter().for_each(|node| scene.machine(node).clock.epsilon = Some(ms(4)));
}

/// `verify` compares the timestamps.
fn assert_both_paid_at_different_timestamps(mut scene: Scene) {
    scene.heal_clocks();
    scene.verify();
    assert_eq!([CAROL, DAVE].map(|account| scene.balance(account)), [1, 1]);
}

#[test]
fn a_lone_node_that_restarts_on_a_slow_clock_repeats_no_timestamp() {
    let mut scene = books(&Layout::plain(1));
    scene.run_for(ms(5000));
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.run_for(ms(500));
    for (from, to) in [(ALICE, CAROL), (BOB, DAVE)] {
        restart(&mut scene, &[NodeId(1)], -60_000_000_000);
        scene.begin_paying(from, to, 1).forget();
        scene.run_for(ms(1000));
    }
    assert_both_paid_at_different_timestamps(scene);
}

#[test]
fn a_node_whose_own_clock_was_always_right_repeats_no_timestamp() {
    let mut scene = books_with_a_commit_in_the_future();
    pay_at_the_stamper(&mut scene, ALICE, CAROL);
    restart(&mut scene, &[STAMPER], 0);
    pay_at_the_stamper(&mut scene, BOB, DAVE);
    assert_both_paid_at_different_timestamps(scene);
}

/// The followers alone could commit the payment, while the stamper's block is not on its disk.
#[test]
fn a_timestamp_does_not_commit_before_its_block_is_synced() {
    let mut scene = books_with_a_commit_in_the_future();
    scene.hand_lease(ALICE, STAMPER);
    scene.run_for(ms(500));
    scene.machine(STAMPER).disk_latency.log = ms(300);
    scene.begin_paying(ALICE, CAROL, 1).forget();
    scene.run_for(ms(50));
    scene.cut_power(STAMPER);
    scene.machine(STAMPER).disk_latency.log = ms(1);
    scene.start(STAMPER);
    scene.run_for(ms(5000));
    pay_at_the_stamper(&mut scene, BOB, DAVE);
    assert!(testhooks::take_reached().contains_key("entries wait for a block of timestamps"));
    assert_both_paid_at_different_timestamps(scene);
}

/// The directory waits for its own last write to pass, so no roll call ends meanwhile. A grant needs none.
#[test]
fn a_node_that_lost_its_disk_repeats_no_timestamp() {
    let mut scene = books_with_a_commit_in_the_future();
    pay_at_the_stamper(&mut scene, ALICE, CAROL);
    scene.swap_disk(STAMPER, Disk::default());
    restart(&mut scene, &[STAMPER], 0);
    pay_dave_with_no_other_leader(&mut scene);
    scene.heal_clocks();
    scene.verify();
    assert_eq!(scene.balance(CAROL), 1);
}

/// The stamper can have no lane but the one that it had before, and the bound on that is in the future.
fn pay_on_a_new_disk_with_no_lane_spare(bug: Option<Bug>) {
    let mut layout = Layout::plain(5);
    layout.limits.timestamp_lanes = 5;
    let mut scene = commit_in_the_future(books(&layout));
    pay_at_the_stamper(&mut scene, ALICE, CAROL);
    bug.into_iter().for_each(|bug| scene.plant(bug));
    scene.swap_disk(STAMPER, Disk::default());
    restart(&mut scene, &[STAMPER], 0);
    pay_dave_with_no_other_leader(&mut scene);
    scene.heal_clocks();
    scene.verify();
    assert_eq!(scene.balance(CAROL), 1);
}

#[test]
fn a_node_that_gets_its_old_lane_again_repeats_no_timestamp() {
    pay_on_a_new_disk_with_no_lane_spare(None);
}

#[test]
#[should_panic(expected = "two commits share a timestamp")]
fn a_lane_that_is_freed_with_no_bound_is_caught() {
    pay_on_a_new_disk_with_no_lane_spare(Some(Bug::LaneFreedWithNoBound));
}

/// The stamper pays, and then goes back to a copy of its disk. No roll call
/// ends, as above.
fn books_with_a_copy() -> Scene {
    let mut scene = books(&Layout::plain(5));
    let old = scene.copy_disk(STAMPER);
    let mut scene = commit_in_the_future(scene);
    pay_at_the_stamper(&mut scene, ALICE, CAROL);
    scene.swap_disk(STAMPER, old);
    scene.machine(STAMPER).config.is_copy = true;
    scene
}

fn pay_again_and_compare(mut scene: Scene) {
    scene.run_for(ms(8000));
    pay_dave_with_no_other_leader(&mut scene);
    scene.machine(STAMPER).config.is_copy = false;
    scene.heal_clocks();
    scene.verify();
    assert_eq!(scene.balance(CAROL), 1);
}

#[test]
fn a_node_on_a_copy_repeats_no_timestamp() {
    let mut scene = books_with_a_copy();
    scene.start(STAMPER);
    pay_again_and_compare(scene);
}

/// No wait is long enough to show that its own replicas have all its timestamps.
#[test]
fn a_copy_that_starts_cut_off_repeats_no_timestamp() {
    let mut scene = books_with_a_copy();
    scene.network.cut(&[STAMPER], &[1, 3, 4, 5].map(NodeId));
    scene.start(STAMPER);
    scene.run_for(ms(8000));
    scene.network.heal();
    pay_again_and_compare(scene);
}

/// The stamper is given Alice's range, whose other voters are in the second cell, and pays in it. It
/// then goes back to a snapshot of its volume from before that, and is cut off from that cell. The first cell
/// has not heard from it since the snapshot, and cannot tell all this from a plain restart.
fn books_with_an_unnoticed_rollback() -> Scene {
    let mut scene = books(&Layout { spares: 5, ..Layout::plain(5) });
    let range = scene.range_of(ALICE);
    let move_replica = |scene: &mut Scene, range, from, to| {
        scene
            .ask(async move |client| client.raw.move_replica(range, NodeId(from), NodeId(to)).await)
    };
    for range in [range, RangeId::DIRECTORY] {
        (1..=5).for_each(|from| move_replica(&mut scene, range, from, from + 5));
    }
    let [near, far] = [[1, 3, 4, 5].as_slice(), &[6, 7, 8, 9, 10]]
        .map(|ids| Vec::from_iter(ids.iter().copied().map(NodeId)));
    scene.network.cut(&[STAMPER], &near);
    scene.run_for(ms(1000));
    let old = scene.copy_disk(STAMPER);
    move_replica(&mut scene, range, 7, 2);
    let mut scene = commit_in_the_future(scene);
    pay_at_the_stamper(&mut scene, ALICE, CAROL);
    scene.swap_disk(STAMPER, old);
    scene.network.heal();
    scene.network.cut(&[STAMPER], &far);
    scene.start(STAMPER);
    scene.run_for(ms(5000));
    scene
}

/// It has caught up by then, so it keeps its store's id.
#[test]
fn a_node_that_is_shown_its_rollback_late_repeats_no_timestamp() {
    let mut scene = books_with_an_unnoticed_rollback();
    scene.network.heal();
    scene.run_for(ms(5000));
    pay_at_the_stamper(&mut scene, BOB, DAVE);
    assert_both_paid_at_different_timestamps(scene);
}

/// A peer that takes the node's new mark has nothing left to show after the power cut.
#[test]
fn a_node_that_loses_power_as_it_is_shown_its_rollback_repeats_no_timestamp() {
    let mut scene = books_with_an_unnoticed_rollback();
    scene.hang_disk(STAMPER);
    scene.network.heal();
    scene.run_for(ms(3000));
    assert!(testhooks::take_reached().contains_key("store not proved"));
    scene.cut_power(STAMPER);
    scene.free_disk(STAMPER);
    scene.start(STAMPER);
    scene.run_for(ms(5000));
    pay_at_the_stamper(&mut scene, BOB, DAVE);
    assert_both_paid_at_different_timestamps(scene);
}

#[test]
fn a_rollback_that_no_peer_can_show_repeats_no_timestamp() {
    let mut scene = books_with_an_unnoticed_rollback();
    pay_at_the_stamper(&mut scene, BOB, DAVE);
    scene.network.heal();
    assert_both_paid_at_different_timestamps(scene);
}

/// This rules out a roll call after every reboot, in place of a new lane.
#[test]
fn a_range_takes_writes_after_a_blackout_though_another_has_no_majority() {
    let mut scene = books(&Layout { spares: 5, ..Layout::plain(5) });
    let range = scene.range_of(ALICE);
    for (from, to) in [(1, 6), (2, 7), (3, 8)].map(|(from, to)| (NodeId(from), NodeId(to))) {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    (1..=5).for_each(|node| scene.start(NodeId(node)));
    scene.run_for(ms(10_000));
    scene.pay(BOB, DAVE, 1).result.unwrap();
}
