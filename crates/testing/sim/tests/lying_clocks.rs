//! What no clock may do: change an outcome, tear a transfer, or unbalance an audit.
//!
//! Each race is run twice. It must be harmless, and the checks must catch it once the rule that
//! makes it harmless is taken away.

use std::time::Duration;

use tally_client::{AccountId, Cluster, Error, Leg, NewAccount, Status, Transfer, TransferId, Via};
use tally_ledger::Account;
use tally_sim::{BANK, Layout, Rng, Scene, World, ms};
use tally_types::{
    NodeId, Response, When,
    testhooks::{self, Bug},
};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 30;

/// Serves Alice until it is suspended.
const DEPOSED: NodeId = NodeId(2);
/// Serves Bob, and has no replica of Alice's range to tell it who serves her.
const OUTSIDER: NodeId = NodeId(6);
const OTHERS: [NodeId; 4] = [NodeId(1), NodeId(3), NodeId(4), NodeId(5)];

fn six_nodes() -> Scene {
    let layout = Layout { spares: 1, ..Layout::plain(5) };
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3), (CAROL, 4)]);
    let bobs = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.move_replica(bobs, DEPOSED, OUTSIDER).await);
    scene.ask(async move |client| client.raw.move_lease(bobs, OUTSIDER).await);
    scene.settle();
    scene.run_for(ms(3000));
    scene
}

fn transfer(legs: &[(u64, i64)]) -> Transfer {
    let legs = legs.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount));
    Transfer::new(TransferId::new("t").unwrap(), legs).unwrap()
}

/// Suspends Alice's node, cuts it off from her other replicas, and waits for its successor.
fn depose(scene: &mut Scene) {
    scene.suspend(DEPOSED);
    scene.run_for(ms(3));
    scene.network.heal();
    scene.network.cut(&[DEPOSED], &OTHERS);
    scene.run_for(ms(2100));
    assert!(OTHERS.contains(&scene.leaseholder(ALICE).unwrap()));
}

/// Lets the deposed node act on its old lease for a while, and then ends every fault.
fn wake_and_heal(scene: &mut Scene) {
    scene.resume(DEPOSED);
    scene.run_for(ms(500));
    scene.network.heal();
    scene.heal_clocks();
    scene.settle();
}

/// The successor commits a transfer. Bob's row misses the decision, and asks the deposed node.
fn a_deposed_coordinator_is_asked_for_a_decision() {
    let mut scene = six_nodes();
    // The outsider sends a prepare, and so learns whom to ask about Alice's transfers.
    scene.pay(BOB, ALICE, 1).result.unwrap();
    scene.run_for(ms(200));
    depose(&mut scene);
    let (successor, bobs) = (scene.leaseholder(ALICE).unwrap(), scene.range_of(BOB));
    assert_eq!(scene.balance(ALICE), Scene::FUNDS + 1);

    let (client, payment) =
        (scene.client.clone(), transfer(&[(ALICE, -1), (BOB, -9), (CAROL, 10)]));
    let paying = scene.client.runtime().spawn(async move { client.transfer(&payment).await });
    let is_prepared =
        |world: &mut World| world.replica(OUTSIDER, bobs).unwrap().state().locks.count() > 0;
    assert!(scene.run_until(ms(1) / 10, ms(2000), is_prepared));
    scene.network.cut_one_way(&[successor], &[OUTSIDER]);
    assert_eq!(scene.finish(paying).unwrap().status, Status::Committed);
    scene.run_for(ms(30));
    scene.network.heal();
    scene.network.cut(&[DEPOSED], &OTHERS);
    scene.run_for(ms(350));

    wake_and_heal(&mut scene);
    let audit = scene.ask(async |client| client.audit(None).await);
    assert_eq!(audit.totals.values().sum::<i128>(), 0, "money was created");
    scene.verify();
}

#[test]
fn a_deposed_coordinator_cannot_abort_what_its_successor_committed() {
    a_deposed_coordinator_is_asked_for_a_decision();
}

#[test]
#[should_panic(expected = "money was created")]
fn an_abort_that_rests_on_the_lease_is_caught() {
    testhooks::plant(Some(Bug::UnfencedAbort));
    a_deposed_coordinator_is_asked_for_a_decision();
}

/// The staging record is durable and the prepare is lost, so the successor aborts. Then the deposed
/// node finds its connection broken, and sends the prepare again.
fn a_deposed_coordinator_repeats_its_prepare() {
    let mut scene = six_nodes();
    scene.pay(ALICE, BOB, 1).result.unwrap();
    scene.run_for(ms(200));
    scene.network.cut_one_way(&[DEPOSED], &[OUTSIDER]);
    // The client waits for that one node, as the gateway inside it would.
    let runtime = scene.client.runtime().with_timeout(ms(20_000));
    let request = transfer(&[(ALICE, -500), (BOB, 500)]).request();
    let call = async move { runtime.call(request, Via::Node(DEPOSED)).await };
    let paying = scene.client.runtime().spawn(call);
    scene.run_for(ms(10));

    depose(&mut scene);
    scene.break_connections(OUTSIDER);
    wake_and_heal(&mut scene);
    let is_acknowledged = matches!(scene.finish(paying), Ok(Response::Record(Some(_))));
    let is_paid = scene.balance(BOB) == Scene::FUNDS + 501;
    assert!(is_paid || !is_acknowledged, "an acknowledged transfer was aborted");
}

#[test]
fn a_deposed_coordinator_cannot_acknowledge_what_its_successor_aborted() {
    a_deposed_coordinator_repeats_its_prepare();
    assert!(testhooks::take_reached().contains_key("prepare barred"));
}

#[test]
#[should_panic(expected = "an acknowledged transfer was aborted")]
fn a_recovery_that_bars_nothing_is_caught() {
    testhooks::plant(Some(Bug::UnbarredRecovery));
    a_deposed_coordinator_repeats_its_prepare();
}

/// Idle books are audited. Then every node restarts with a clock that is a minute slow, so that
/// none remembers the leases under which that was done, and Alice pays Bob. Her node was down during
/// the audit, so its own blocks of timestamps do not keep it above that.
fn the_whole_cluster_restarts_in_the_past() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    scene.kill(NodeId(5));
    scene.run_for(ms(5000));
    let first = scene.ask(async |client| client.audit(None).await);
    for node in scene.nodes() {
        scene.kill(node);
        scene.falsify_clock(node, -60_000_000_000);
        scene.start(node);
    }
    scene.run_for(ms(5000));
    scene.hand_lease(ALICE, NodeId(5));
    let payment = scene.begin_paying(ALICE, BOB, 5);
    scene.run_for(ms(1000));

    scene.heal_clocks();
    drop(scene.finish(payment));
    scene.settle();
    let (alice, then) = ([AccountId(ALICE)], tally_types::When::At(first.timestamp));
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
    let audited = scene.ask(async move |client| client.read(&alice, then).await);
    assert_eq!(audited, [Some(Scene::FUNDS)], "a transfer was dated before an audit that lacks it");
    scene.verify();
}

#[test]
fn nothing_is_ever_stamped_below_an_audit() {
    the_whole_cluster_restarts_in_the_past();
}

#[test]
#[should_panic(expected = "dated before an audit")]
fn an_audit_that_rests_on_leases_is_caught() {
    testhooks::plant(Some(Bug::UnfencedScan));
    the_whole_cluster_restarts_in_the_past();
}

const DAY: Duration = Duration::from_secs(86_400);
const FAST: NodeId = NodeId(5);

fn statement_through_tomorrow(scene: &mut Scene) -> Result<(), Error> {
    let (raw_client, span) = (scene.client.raw.clone(), (None, Some(scene.time() + DAY)));
    scene.finish(
        async move { raw_client.statement_between(AccountId(ALICE), span, 10, None).await },
    )?;
    Ok(())
}

/// One follower restarts with its clock a month ahead, and ends up in quarantine.
fn one_node_a_month_fast(starts_cut_off: bool) -> Scene {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2)]);
    scene.kill(FAST);
    scene.machine(FAST).clock.lie = (DAY * 30).as_nanos() as i64;
    if starts_cut_off {
        scene.network.cut(&[FAST], &[1, 2, 3, 4].map(NodeId));
    }
    scene.start(FAST);
    scene.run_for(ms(2030));
    scene.network.heal();
    scene.run_for(ms(5000));
    assert!(!scene.status(FAST).unwrap().ready);
    scene
}

#[test]
fn a_quarantined_follower_does_not_break_statements_through_a_future_date() {
    assert_eq!(statement_through_tomorrow(&mut one_node_a_month_fast(false)), Ok(()));
}

#[test]
fn statements_through_a_future_date_work_once_a_fast_clock_is_corrected() {
    let mut scene = one_node_a_month_fast(true);
    scene.machine(FAST).clock.lie = 0;
    scene.run_for(ms(600_000));
    scene.settle();
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    assert_eq!(statement_through_tomorrow(&mut scene), Ok(()));
}

/// Asks one node for a read of the present, in a cluster whose logs hold no timestamp yet.
fn assert_the_present_is_valid(world: &mut World, node: NodeId) {
    let runtime = world.client(None).runtime().clone();
    let request = Account::request(AccountId(ALICE), When::At(world.time()));
    let read = world.finish(async move { runtime.call(request, Via::Node(node)).await });
    let read = read.map_err(Error::from);
    assert!(!matches!(read, Err(Error::Invalid(_))), "{read:?}");
}

#[test]
fn a_node_that_starts_a_day_slow_does_not_call_the_present_the_future() {
    for uptime in (0..300).step_by(20) {
        let (mut world, slow) = (World::new(&Layout::plain(5), Rng::for_scenario()), NodeId(2));
        world.kill(slow);
        world.falsify_clock(slow, -(DAY.as_nanos() as i64));
        world.network.cut(&[slow], &OTHERS);
        world.start(slow);
        world.run_for(ms(uptime));
        assert_the_present_is_valid(&mut world, slow);
    }
}

#[test]
fn a_node_whose_clock_has_just_lost_a_day_does_not_call_the_present_the_future() {
    let (mut world, slow) = (World::new(&Layout::plain(5), Rng::for_scenario()), NodeId(2));
    world.run_for(ms(300));
    world.suspend(slow);
    world.run_for(ms(3000));
    world.falsify_clock(slow, -(DAY.as_nanos() as i64));
    world.resume(slow);
    assert_the_present_is_valid(&mut world, slow);
}

#[test]
fn a_node_that_was_suspended_for_two_hours_does_not_call_the_present_the_future() {
    let (mut world, slow) = (World::new(&Layout::plain(5), Rng::for_scenario()), NodeId(2));
    world.run_for(ms(3000));
    world.suspend(slow);
    // The others are paused only to save simulating two hours of their heartbeats.
    OTHERS.into_iter().for_each(|node| world.pause(node));
    world.run_for(DAY / 12);
    world.resume(slow);
    assert_the_present_is_valid(&mut world, slow);
}

#[test]
fn a_statement_through_a_future_date_does_not_wait_for_the_clocks_to_be_compared() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2)]);
    let start = scene.time();
    assert_eq!(statement_through_tomorrow(&mut scene), Ok(()));
    assert!(scene.time() - start < ms(100));
}

/// These clocks are honest. But a node assumes that it made promises up to its first `latest`.
#[test]
fn nodes_that_start_on_very_uncertain_clocks_serve_as_soon_as_those_recover() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    let set_epsilon = |scene: &mut Scene, epsilon| {
        scene.nodes().into_iter().for_each(|it| scene.machine(it).clock.epsilon = Some(epsilon));
    };
    scene.nodes().into_iter().for_each(|node| scene.kill(node));
    set_epsilon(&mut scene, Duration::from_secs(600));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(2000));
    set_epsilon(&mut scene, ms(4));
    let paid = scene.pay(ALICE, BOB, 1);
    assert!(paid.result.is_ok() && paid.took < ms(3000), "{paid:?}");
    scene.verify();
}

/// The first tenure says when the books began, and the change feed starts there.
#[test]
fn nothing_is_stamped_before_the_beginning_that_fast_clocks_gave_the_books() {
    let mut world = World::new(&Layout::plain(3), Rng::for_scenario());
    let nodes = world.nodes();
    nodes.iter().for_each(|node| world.falsify_clock(*node, 20_000_000_000));
    nodes.iter().for_each(|node| world.start(*node));
    world.settle();
    nodes.iter().for_each(|node| world.kill(*node));
    nodes.iter().for_each(|node| world.falsify_clock(*node, 0));
    nodes.iter().for_each(|node| world.start(*node));

    let client = world.client(None);
    let (opened, began) = world.finish(async move {
        loop {
            let opened = client.open(NewAccount::new(AccountId(ALICE))).await;
            if let (Ok(opened), Ok(began)) = (opened, client.raw.beginning().await) {
                return (opened, began);
            }
        }
    });
    assert!(opened.timestamp >= began, "{opened:?} is before {began}");
    world.heal_clocks();
    world.verify();
}
