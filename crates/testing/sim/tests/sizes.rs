//! Legal requests that add up to far more than one log entry or one frame holds. The simulator
//! fails any run in which either is over its limit.

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, Error, Leg, NewAccount, Receipt, Status, Transfer, TransferId};
use tally_node::Limits;
use tally_sim::{BANK, Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, testhooks};

const ALICE: u64 = 100;
/// In Alice's range.
const NEAR: u64 = 101;
const BOB: u64 = 200;
const STAFF: u64 = 300;
const ALICES_NODE: NodeId = NodeId(2);
const BOBS_NODE: NodeId = NodeId(3);

fn scene_with(limits: Limits, relays: bool) -> Scene {
    let limits = Limits { sizes: Layout::SMALL, ..limits };
    let layout = Layout { limits, relays, ..Layout::plain(5) };
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3)]);
    open(&mut scene, NEAR..NEAR + 1);
    testhooks::take_reached();
    scene
}

fn scene() -> Scene {
    scene_with(Limits::default(), false)
}

fn open(scene: &mut Scene, accounts: std::ops::Range<u64>) {
    for account in accounts {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
    }
}

fn transfer(id: &str, legs: impl IntoIterator<Item = (u64, i64)>) -> Transfer {
    let legs = legs.into_iter().map(|(account, amount)| Leg::new(AccountId(account), amount));
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

fn fat(number: usize, to: u64, amount: i64) -> Transfer {
    let transfer = transfer(&format!("fat-{number}"), [(ALICE, -amount), (to, amount)]);
    transfer.with_metadata("m".repeat(16_000)).unwrap()
}

/// From Alice to each of the staff, who are in Bob's range.
fn payroll(number: usize) -> Transfer {
    let staff = (BOB + 1..=BOB + STAFF).map(|account| (account, 1));
    transfer(&format!("{number:x<128}"), [(ALICE, -(STAFF as i64))].into_iter().chain(staff))
}

fn begin(scene: &Scene, transfer: Transfer) -> RemoteHandle<Result<Receipt, Error>> {
    let client = scene.client.clone();
    scene.client.runtime().spawn(async move { client.transfer(&transfer).await })
}

fn assert_no_lease_lost(scene: &Scene) {
    let lost = |node| scene.status(node).unwrap().counters.leases_lost;
    assert_eq!(scene.nodes().into_iter().map(lost).sum::<u64>(), 0);
}

#[track_caller]
fn assert_reached(path: &str) {
    assert!(testhooks::take_reached().contains_key(path), "never reached: {path}");
}

#[test]
fn fat_transfers_that_are_declined_in_one_step_do_not_stop_the_range() {
    let mut scene = scene();
    scene.pause(BOBS_NODE);
    let first = scene.begin_paying(ALICE, BOB, Scene::FUNDS);
    scene.run_for(ms(20));
    let waiting = Vec::from_iter((0..60).map(|number| begin(&scene, fat(number, NEAR, 100))));
    scene.run_for(ms(50));
    scene.resume(BOBS_NODE);

    scene.finish(first).result.unwrap();
    for receipt in scene.finish(join_all(waiting)) {
        assert_ne!(receipt.unwrap().status, Status::Committed);
    }
    assert_reached("fragments applied");
    scene.pay(BANK.0, NEAR, 1).result.unwrap();
    assert_no_lease_lost(&scene);
    scene.verify();
}

#[test]
fn a_batch_of_payrolls_commits_and_costs_no_lease() {
    let mut scene = scene();
    open(&mut scene, BOB + 1..BOB + STAFF + 1);
    let payrolls = Vec::from_iter((0..10).map(|number| begin(&scene, payroll(number))));
    for receipt in scene.finish(join_all(payrolls)) {
        assert_eq!(receipt.unwrap().status, Status::Committed);
    }
    assert_reached("frame split");
    assert_eq!(scene.balance(BOB + STAFF), 10);
    assert_no_lease_lost(&scene);
    scene.verify();
}

#[test]
fn payrolls_are_admitted_by_their_legs_and_the_rest_are_refused_for_certain() {
    let mut scene = scene_with(Limits { open_commits: STAFF as usize, ..Limits::default() }, false);
    open(&mut scene, BOB + 1..BOB + STAFF + 1);
    scene.pause(BOBS_NODE);
    let mut payrolls = Vec::new();
    for number in 0..5 {
        payrolls.push(begin(&scene, payroll(number)));
        // The node counts again at each tick.
        scene.run_for(ms(25));
    }
    scene.resume(BOBS_NODE);
    let results = scene.finish(join_all(payrolls));
    assert!(results[..2].iter().all(Result::is_ok), "{results:?}");
    assert!(results[2..].iter().all(|result| *result == Err(Error::Overloaded)), "{results:?}");
    scene.verify();
}

#[test]
fn relayed_look_ups_of_a_fat_record_are_all_answered_and_cost_no_lease() {
    let mut scene = scene_with(Limits::default(), true);
    // The client is in the zone of Alice's node, so it reaches Bob's through a relay.
    let sought = transfer("fat", [(BOB, -1), (NEAR, 1)]).with_metadata("m".repeat(16_000)).unwrap();
    let payment = begin(&scene, sought.clone());
    let receipt = scene.finish(payment).unwrap();
    let client = scene.client.clone();
    testhooks::take_reached();
    let look_ups = (0..300).map(|_| {
        let (client, sought) = (client.clone(), sought.clone());
        async move { client.find(&sought).await }
    });
    let look_ups = join_all(look_ups);
    assert!(scene.finish(look_ups).iter().all(|found| *found == Ok(Some(receipt))));
    let reached = testhooks::take_reached();
    assert!(reached["frame fragmented"] > 0 && reached["reply shed"] > 0, "{reached:?}");
    assert_no_lease_lost(&scene);
    scene.verify();
}

/// Frames are lost just as the leader dies, so its successor inherits only some of the fragments.
#[test]
fn a_command_that_a_change_of_leader_cuts_short_is_dropped_whole() {
    let mut dropped = 0;
    for phase in 0..16 {
        let mut scene = scene();
        let payments = Vec::from_iter((0..3).map(|number| begin(&scene, fat(number, BOB, 1))));
        scene.network.faults.loss = 0.1;
        scene.run_for(ms(1) + ms(1) / 2 * phase);
        scene.cut_power(ALICES_NODE);
        scene.network.faults.loss = 0.0;
        assert!(scene.finish(join_all(payments)).iter().all(Result::is_ok));
        assert_eq!(scene.balance(BOB), Scene::FUNDS + 3);
        scene.start(ALICES_NODE);
        scene.verify();
        dropped += usize::from(testhooks::take_reached().contains_key("fragments dropped"));
    }
    assert!(dropped > 0, "no phase cut a command short");
}

#[test]
fn a_successor_recovers_payrolls_whose_intent_queries_fill_many_frames() {
    let mut scene = scene();
    open(&mut scene, BOB + 1..BOB + STAFF + 1);
    scene.pause(BOBS_NODE);
    let payrolls = Vec::from_iter((0..5).map(|number| begin(&scene, payroll(number))));
    scene.run_for(ms(50));
    scene.kill(ALICES_NODE);
    scene.resume(BOBS_NODE);
    assert!(scene.finish(join_all(payrolls)).iter().all(Result::is_ok));
    assert_reached("recovery committed");
    assert_eq!(scene.balance(BOB + STAFF), 5);
    scene.start(ALICES_NODE);
    scene.verify();
}

#[test]
fn a_snapshot_arrives_though_its_chunk_is_larger_than_a_frame() {
    let mut scene = scene();
    let payments = Vec::from_iter((0..10).map(|number| begin(&scene, fat(number, NEAR, 1))));
    assert!(scene.finish(join_all(payments)).iter().all(Result::is_ok));
    scene.swap_disk(NodeId(5), Disk::default());
    scene.start(NodeId(5));
    testhooks::take_reached();
    scene.settle();
    assert_reached("frame fragmented");
    scene.verify();
}

/// The follower lacks 4,000 appends, which at two for each round trip would take 80 s.
#[test]
fn a_distant_follower_catches_up_at_more_than_two_appends_a_round_trip() {
    let limits = Limits { sizes: Layout::TINY, ..Limits::default() };
    let layout = Layout { limits, latency: ms(20), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(ALICE, 2)]);
    open(&mut scene, NEAR..NEAR + 1);
    let (range, follower) = (scene.range_of(ALICE), NodeId(3));
    let applied = |world: &World, node| world.replica(node, range).unwrap().state().applied.index;
    scene.kill(follower);
    let goal = applied(&scene, ALICES_NODE) + 4000;
    for number in 0.. {
        let payment = begin(&scene, fat(number, NEAR, 1));
        scene.finish(payment).unwrap();
        if applied(&scene, ALICES_NODE) >= goal {
            break;
        }
    }
    scene.start(follower);
    assert!(scene.run_until(ms(100), ms(20_000), |world| applied(world, follower) >= goal));
    scene.verify();
}

/// One of the three voters of Alice's range is down, and the others commit `payments` while a learner is cut off. Once the
/// learner has been promoted, the next commit needs it.
fn assert_promotion_stops_no_payment(layout: Layout, payments: usize, bandwidth: Option<u32>) {
    let mut scene = Scene::new(&Layout { spares: 1, latency: ms(10), ..layout }, &[(ALICE, 1)]);
    open(&mut scene, NEAR..NEAR + 1);
    let (range, voter, learner) = (scene.range_of(ALICE), NodeId(1), NodeId(4));
    scene.kill(NodeId(2));
    let start_move = |scene: &Scene| {
        let client = scene.client.raw.clone();
        let order = async move { client.move_replica(range, NodeId(3), learner).await };
        scene.client.runtime().detach(order);
    };
    start_move(&scene);
    assert!(scene.run_until(ms(1), ms(5000), |world| {
        world.replica(learner, range).is_some_and(|it| it.is_confirmed())
    }));
    scene.network.cut(&[voter], &[learner]);
    pay_fat(&mut scene, payments);
    scene.network.heal();
    if let Some(bandwidth) = bandwidth {
        scene.network.splits_off_heartbeats = true;
        scene.network.limit_bandwidth(voter, learner, bandwidth);
    }
    start_move(&scene);
    assert!(scene.run_until(ms(1), ms(20_000), |world| {
        world.replica(voter, range).unwrap().descriptor().is_joint()
    }));
    let paid = scene.pay(ALICE, NEAR, 1);
    paid.result.unwrap();
    assert!(paid.took < ms(1000), "the payment took {:?}", paid.took);
    scene.start(NodeId(2));
    scene.verify();
}

fn pay_fat(scene: &mut Scene, payments: usize) {
    for number in 0..payments {
        let payment = begin(scene, fat(number, NEAR, 1));
        scene.finish(payment).unwrap();
    }
}

#[test]
fn an_empty_node_catches_up_though_one_chunk_takes_many_seconds_to_reach_it() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1)]);
    open(&mut scene, NEAR..NEAR + 1);
    pay_fat(&mut scene, 300);
    let empty = NodeId(3);
    scene.swap_disk(empty, tally_sim::Disk::default());
    scene.nodes().into_iter().for_each(|node| scene.network.limit_bandwidth(node, empty, 100_000));
    scene.start(empty);
    let is_ready =
        scene.run_until(ms(100), ms(200_000), |world| world.status(empty).unwrap().ready);
    assert!(is_ready, "the node never caught up");
    scene.verify();
}

/// Bug 392. Node 3 is emptied, and reaches Alice's leaseholder only through node 1. These links are slow.
fn assert_snapshot_takes_detour(voters: u16, slow: &[(u16, u16)]) {
    let mut scene = Scene::new(&Layout::plain(voters), &[(ALICE, 2), (BOB, 1)]);
    open(&mut scene, NEAR..NEAR + 1);
    pay_fat(&mut scene, 300);
    let (empty, range) = (NodeId(3), scene.range_of(ALICE));
    scene.swap_disk(empty, Disk::default());
    let others = [2, 4, 5].map(NodeId);
    scene.network.break_links(&others, &[empty]);
    scene.network.break_links(&[empty], &others);
    for (from, to) in slow {
        scene.network.limit_bandwidth(NodeId(*from), NodeId(*to), 100_000);
    }
    scene.start(empty);
    let has_arrived =
        scene.run_until(ms(100), ms(200_000), |world| world.replica(empty, range).is_some());
    assert!(has_arrived, "the snapshot never arrived");
    scene.network.heal();
    scene.verify();
}

#[test]
fn a_snapshot_takes_a_detour_whose_last_link_is_slow() {
    assert_snapshot_takes_detour(3, &[(1, 3)]);
    assert_snapshot_takes_detour(5, &[(1, 3)]);
}

#[test]
fn a_snapshot_takes_a_detour_whose_first_link_is_slow() {
    assert_snapshot_takes_detour(3, &[(2, 1)]);
    assert_snapshot_takes_detour(5, &[(2, 1), (4, 1), (5, 1)]);
}

#[test]
fn a_promotion_stops_no_payment_though_appends_overtake_each_other() {
    let limits = Limits { sizes: Layout::TINY, ..Limits::default() };
    let layout = Layout { limits, jitter: ms(3), ..Layout::plain(3) };
    assert_promotion_stops_no_payment(layout, 20, None);
}

#[test]
fn a_promotion_stops_no_payment_though_the_last_entries_are_large_and_the_link_is_slow() {
    assert_promotion_stops_no_payment(Layout::plain(3), 300, Some(1_000_000));
}

#[test]
fn a_follower_catches_up_to_the_end_though_appends_overtake_each_other() {
    let limits = Limits { sizes: Layout::TINY, ..Limits::default() };
    let layout = Layout { limits, latency: ms(10), jitter: ms(3), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(ALICE, 2)]);
    open(&mut scene, NEAR..NEAR + 1);
    let (range, follower) = (scene.range_of(ALICE), NodeId(3));
    let applied = |world: &World, node| world.replica(node, range).unwrap().state().applied.index;
    scene.kill(follower);
    pay_fat(&mut scene, 8);
    let goal = applied(&scene, ALICES_NODE);
    scene.start(follower);
    assert!(scene.run_until(ms(10), ms(20_000), |world| applied(world, follower) + 200 >= goal));
    assert!(scene.run_until(ms(10), ms(1000), |world| applied(world, follower) >= goal));
    scene.verify();
}
