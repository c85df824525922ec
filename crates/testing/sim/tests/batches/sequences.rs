//! Long ordered batches, which go as sequences.

use std::cell::Cell;

use futures::future::join_all;
use tally_client::{Client, Cluster, Via};
use tally_node::Limits;
use tally_sim::SimClient;
use tally_types::{Failure, Request, Response};

use super::*;

fn ordered(transfers: &[Transfer]) -> PaymentOp {
    PaymentOp::Ordered(transfers.iter().cloned().map(Into::into).collect())
}

/// All the money goes round and round, so each transfer needs the one before.
fn relay(count: usize) -> Vec<Transfer> {
    let ring = [ALICE, BOB, CAROL];
    let amount = |place: usize| ALL * (place as i64 + 1).min(3);
    (0..count)
        .map(|i| pay(&format!("relay-{i}"), ring[i % 3], ring[(i + 1) % 3], amount(i)))
        .collect()
}

fn send(scene: &mut Scene, transfers: &[Transfer]) -> Vec<Result<tally_client::Receipt, Error>> {
    let transfers = transfers.to_vec();
    scene.ask(async move |client| Ok(client.raw.transfers_in_order(&transfers).await))
}

#[test]
fn a_thousand_dependent_transfers_take_as_long_as_a_few_and_a_retry_changes_nothing() {
    let (mut scene, transfers) = (scene(ms(1)), relay(1000));
    let sent = begin(&scene, ms(0), ordered(&transfers));
    scene.run_for(ms(50));
    assert_eq!(futures::FutureExt::now_or_never(sent), Some(true));
    let receipts: Vec<_> = send(&mut scene, &transfers).into_iter().map(Result::unwrap).collect();
    assert!(receipts.iter().all(|it| it.status == Status::Committed));
    assert!(receipts.is_sorted_by(|a, b| a.timestamp < b.timestamp));
    assert_eq!(scene.balance(BOB), 3 * ALL);
    scene.verify();
}

#[test]
fn declines_and_ids_in_use_end_as_they_would_one_by_one() {
    let (mut scene, mut transfers) = (scene(ms(1)), relay(60));
    let taken = Reference::new("order").unwrap();
    transfers[3] = transfers[3].clone().with_reference(taken.clone());
    transfers.insert(42, pay("same order", ALICE, BOB, 1).with_reference(taken));
    transfers.insert(30, pay("to nobody", ALICE, 99, 1));
    transfers.insert(9, pay("from nothing", BOB, CAROL, 1));
    for batch in [&transfers[..20], &transfers] {
        let sent = begin(&scene, ms(0), ordered(batch));
        assert!(scene.finish(sent));
    }
    transfers.extend([transfers[5].clone(), pay("relay-0", ALICE, BOB, 1)]);
    let results = send(&mut scene, &transfers);
    let declines =
        results.iter().enumerate().filter_map(|(place, it)| match it.as_ref().ok()?.status {
            Status::Declined { reason, .. } => Some((place, reason)),
            Status::Committed => None,
        });
    let expected = [
        (9, Reason::InsufficientFunds),
        (31, Reason::UnknownAccount),
        (44, Reason::ReferenceTaken),
    ];
    assert_eq!(Vec::from_iter(declines), expected);
    assert_eq!(results[63], results[5]);
    assert!(matches!(results[64], Err(Error::IdConflict(_))));
    scene.verify();
}

/// After `idle`, Alice pays Bob `count` times in one batch, while Carol keeps paying him. The first of `nodes` dies after
/// `delay`, and each other one 20 ms later.
fn pay_wages_through_failures(count: i64, [idle, delay]: [Duration; 2], nodes: &[u16]) {
    let mut scene = scene(ms(1));
    scene.run_for(idle);
    let wages: Vec<_> = (0..count).map(|i| pay(&format!("wage-{i}"), ALICE, BOB, 1)).collect();
    let mut sent = vec![begin(&scene, ms(0), ordered(&wages))];
    for i in 0..100 {
        let other = PaymentOp::Send(pay(&format!("other-{i}"), CAROL, BOB, 1).into());
        sent.push(begin(&scene, ms(i) / 6, other));
    }
    scene.run_for(delay);
    for &node in nodes {
        scene.cut_power(NodeId(node));
        scene.run_for(ms(20));
    }
    assert!(sent.into_iter().all(|it| scene.finish(it)));
    assert_eq!(scene.balance(BOB), ALL + count + 100);
    nodes.iter().for_each(|&node| scene.start(NodeId(node)));
    scene.verify();
}

#[test]
fn a_sequence_among_other_payments_is_paid_once_whichever_node_dies_and_whenever() {
    for node in 2..=4 {
        (1..18).for_each(|delay| pay_wages_through_failures(200, [ms(0), ms(delay)], &[node]));
    }
}

/// Carol's node leaves an intent in doubt between two of the turns, and then Bob's dies.
#[test]
fn a_successor_settles_only_the_turns_that_are_left() {
    let is_staged = || testhooks::was_reached("turn settled before");
    // Jitter decides whether any of these moments stages it, so each round begins at another time.
    for idle in (0..16).take_while(|_| !is_staged()) {
        for half_ms in 10..34 {
            pay_wages_through_failures(1000, [ms(7 * idle), ms(half_ms) / 2], &[4, 3]);
        }
    }
    assert!(is_staged());
}

/// Gives the first answer late, and as from a router that has lost another copy, or not.
struct LateStop(SimClient, Cell<Option<bool>>);

impl Cluster for LateStop {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let mut response = self.0.call(request, via).await?;
        if let (Response::Stopped { has_lost_copy, .. }, Some(is_lost)) =
            (&mut response, self.1.take())
        {
            *has_lost_copy = is_lost;
            self.0.sleep(ms(200)).await;
        }
        Ok(response)
    }
}

/// Bug 240. A sequence is stopped by its first transfer, which then goes alone, and finds its payer crowded.
#[test]
fn a_transfer_that_follows_a_lost_copy_of_its_sequence_outlasts_an_overload() {
    for is_lost in [false, true] {
        let limits = Limits { commits_per_account: 1, queued_writes: 4, ..Limits::default() };
        let layout = Layout { limits, ..Layout::plain(5) };
        let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3), (CAROL, 4)]);
        let client = Client::over(LateStop(scene.client.runtime().clone(), Some(is_lost).into()));
        let batch = [pay("dear", ALICE, BOB, 2 * ALL), pay("cheap", ALICE, BOB, 1)];
        let sent = async move { client.transfers_in_sequences(&batch).await };
        let sent = scene.client.runtime().spawn(sent);
        scene.run_for(ms(50));
        scene.network.delay_one_way(NodeId(2), NodeId(4), ms(400));
        let mut crowd = Vec::new();
        for _ in 0..1000 {
            crowd.push(scene.begin_paying(ALICE, CAROL, 1));
            scene.run_for(ms(2));
        }
        scene.network.delay_one_way(NodeId(2), NodeId(4), ms(0));
        scene.finish(join_all(crowd));
        let errors = Vec::from_iter(scene.finish(sent).into_iter().filter_map(Result::err));
        let refused = vec![Error::Overloaded, Error::Unavailable];
        assert_eq!(errors, if is_lost { Vec::new() } else { refused });
    }
}
