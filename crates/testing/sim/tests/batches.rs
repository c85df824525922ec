//! The races of atomic batches, one at a time, and of other claims in `shared_ids`. All times here are simulated.

mod sequences;
mod shared_ids;

use std::time::Duration;

use futures::future::RemoteHandle;
use tally_client::{
    AccountId, AtomicBatch, Error, Leg, NewAccount, Reason, Reference, Status, Transfer, TransferId,
};
use tally_sim::{Layout, Scene, ms};
use tally_types::{NodeId, testhooks};
use tally_workload::recorder::{AccountOp, PaymentOp};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 30;
const ALL: i64 = Scene::FUNDS;

/// Nodes 2, 3 and 4 serve Alice, Bob and Carol. Each hop takes `latency`.
fn scene(latency: Duration) -> Scene {
    Scene::new(&Layout { latency, ..Layout::plain(5) }, &[(ALICE, 2), (BOB, 3), (CAROL, 4)])
}

fn pay(id: &str, from: u64, to: u64, amount: i64) -> Transfer {
    let legs = [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

fn atomic(transfers: &[&Transfer]) -> PaymentOp {
    PaymentOp::Atomic(transfers.iter().map(|it| (*it).clone().into()).collect(), true)
}

/// Sends a request after `delay`, and again until it has an answer. Returns whether that was an outcome,
/// and not a conflict.
fn begin(scene: &Scene, delay: Duration, op: PaymentOp) -> RemoteHandle<bool> {
    let (client, op) = (scene.client.clone(), AccountOp::Payment(op));
    scene.client.runtime().spawn(async move {
        client.runtime().sleep(delay).await;
        loop {
            match client.run_account_op(&op).await {
                Err(error) if error.is_passing() => client.runtime().sleep(ms(20)).await,
                Err(Error::IdConflict(_)) => return false,
                result => return result.map(|_| true).unwrap(),
            }
        }
    })
}

fn status(scene: &mut Scene, transfer: &Transfer) -> Option<Status> {
    let (payer, id) = (transfer.payer(), transfer.id().clone());
    let found = scene.ask(async move |client| client.raw.find_transfer(payer, &id).await);
    found.map(|(_, receipt)| receipt.status)
}

#[test]
fn a_batch_ends_whole_whichever_node_dies_and_whenever() {
    for (node, half_ms, amount) in (2..=4).flat_map(|node| {
        (1..16).flat_map(move |half_ms| [ALL + 5, ALL + 6].map(|amount| (node, half_ms, amount)))
    }) {
        let mut scene = scene(ms(1));
        let (fund, spend) = (pay("fund", ALICE, BOB, 5), pay("spend", BOB, CAROL, amount));
        let sent = begin(&scene, ms(0), atomic(&[&fund, &spend]));
        scene.run_for(ms(half_ms) / 2);
        scene.cut_power(NodeId(node));
        assert!(scene.finish(sent));
        let balances = [ALICE, BOB].map(|account| scene.balance(account));
        assert_eq!(balances, if amount == ALL + 5 { [ALL - 5, 0] } else { [ALL, ALL] });
        scene.start(NodeId(node));
        scene.verify();
    }
    assert!(
        testhooks::was_reached("claim inherited") && testhooks::was_reached("recovery committed")
    );
}

#[test]
fn a_transfer_that_races_its_batch_is_paid_once() {
    let mut endings = Vec::new();
    for half_ms in 0..12 {
        let mut scene = scene(ms(1));
        let (first, second) = (pay("first", ALICE, CAROL, 5), pay("second", BOB, CAROL, 7));
        let batch = begin(&scene, ms(2), atomic(&[&first, &second]));
        let alone = begin(&scene, ms(half_ms) / 2, PaymentOp::Send(second.into()));
        let is_done = scene.finish(batch);
        assert!(scene.finish(alone));
        assert_eq!(scene.balance(CAROL), ALL + 7 + if is_done { 5 } else { 0 });
        assert_eq!(status(&mut scene, &first), is_done.then_some(Status::Committed));
        endings.push(is_done);
        scene.verify();
    }
    assert!(endings.contains(&true) && endings.contains(&false));
}

#[test]
fn of_two_batches_that_claim_each_others_ids_one_commits() {
    for half_ms in 0..6 {
        let mut scene = scene(ms(1));
        let (first, second) = (pay("first", ALICE, CAROL, 5), pay("second", BOB, CAROL, 7));
        let one = begin(&scene, ms(0), atomic(&[&first, &second]));
        let other = begin(&scene, ms(half_ms) / 2, atomic(&[&second, &first]));
        assert_ne!(scene.finish(one), scene.finish(other));
        assert_eq!(scene.balance(CAROL), ALL + 12);
        scene.verify();
    }
}

/// The claim comes after a look-up has found nothing, and so is stamped above the first refusal.
#[test]
fn a_decline_that_a_claim_is_too_late_for_has_one_timestamp_and_a_true_reason() {
    let mut scene = scene(ms(10));
    let (first, second) = (pay("first", BOB, CAROL, 1), pay("second", ALICE, BOB, 1));
    let dear = pay("dear", CAROL, ALICE, ALL + 2);
    let sent = begin(&scene, ms(0), atomic(&[&first, &second, &dear]));
    let lookups: Vec<_> =
        (0..20).map(|n| begin(&scene, ms(n), PaymentOp::Find(dear.key()))).collect();
    assert!(scene.finish(sent));
    lookups.into_iter().for_each(|lookup| assert!(scene.finish(lookup)));
    assert_eq!(at_fault(&mut scene, vec![first, second, dear]), (2, Reason::InsufficientFunds));
    assert!(testhooks::was_reached("refusal confirmed"));
    scene.verify();
}

/// As above, but the money may arrive between the refusal and the claim.
#[test]
fn a_batch_whose_reason_has_passed_is_tried_again() {
    for delay in (0..40).step_by(4) {
        let mut scene = scene(ms(10));
        // The lender is in Alice's range, so its payment needs no round trip.
        let lender = NewAccount { allow_negative: true, ..NewAccount::new(AccountId(ALICE + 1)) };
        scene.ask(async move |client| client.open(lender).await);
        let (dear, other) = (pay("dear", ALICE, BOB, ALL + 1), pay("other", CAROL, BOB, 1));
        let sent = begin(&scene, ms(0), atomic(&[&dear, &other]));
        let fund =
            begin(&scene, ms(delay), PaymentOp::Send(pay("fund", ALICE + 1, ALICE, 1).into()));
        let lookups: Vec<_> =
            (0..20).map(|n| begin(&scene, ms(n), PaymentOp::Find(other.key()))).collect();
        lookups.into_iter().chain([sent, fund]).for_each(|it| assert!(scene.finish(it)));
        scene.verify();
    }
    assert!(testhooks::was_reached("refusal no longer true"));
}

/// Sends a batch that must be declined, at one timestamp. Returns the place of the one transfer that
/// has a reason, and that reason.
fn at_fault(scene: &mut Scene, transfers: Vec<Transfer>) -> (usize, Reason) {
    let batch = AtomicBatch::new(transfers).unwrap();
    let receipts = scene.ask(async move |client| client.raw.transfer_atomically(&batch).await);
    assert!(receipts.iter().all(|it| it.timestamp == receipts[0].timestamp), "{receipts:?}");
    let reasons = receipts.iter().enumerate().filter_map(|(place, receipt)| match receipt.status {
        Status::Committed => panic!("{receipts:?}"),
        Status::Declined { reason: Reason::BatchDeclined, .. } => None,
        Status::Declined { reason, .. } => Some((place, reason)),
    });
    let [culprit] = reasons.collect::<Vec<_>>()[..] else { panic!("{receipts:?}") };
    culprit
}

fn commit(scene: &mut Scene, transfer: Transfer) {
    let receipt = scene.ask(async move |client| client.raw.transfer(&transfer).await);
    assert_eq!(receipt.status, Status::Committed);
}

#[test]
fn the_first_transfer_that_lacks_the_money_is_at_fault() {
    let mut scene = scene(ms(1));
    let payroll = vec![pay("a", ALICE, BOB, 1), pay("b", ALICE, BOB, ALL), pay("c", ALICE, BOB, 1)];
    assert_eq!(at_fault(&mut scene, payroll), (1, Reason::InsufficientFunds));
    // Alice's row refuses first, but for a later transfer than Carol's.
    let two_payers =
        vec![pay("d", ALICE, BOB, 1), pay("e", CAROL, BOB, ALL + 1), pay("f", ALICE, BOB, ALL)];
    assert_eq!(at_fault(&mut scene, two_payers), (1, Reason::InsufficientFunds));
}

#[test]
fn the_first_refund_that_exceeds_its_original_is_at_fault() {
    let (mut scene, sale) = (scene(ms(1)), pay("sale", ALICE, BOB, 100));
    commit(&mut scene, sale.clone());
    let refund = |id, amount| pay(id, BOB, ALICE, amount).reversing(&sale).unwrap();
    let refunds = vec![refund("a", 60), refund("b", 60), refund("c", 1)];
    assert_eq!(at_fault(&mut scene, refunds), (1, Reason::ExceedsOriginal));
}

#[test]
fn the_credit_that_overflows_is_at_fault() {
    let mut scene = scene(ms(1));
    let fill = |id, from, amount| pay(id, from, ALICE, amount);
    commit(&mut scene, fill("most", 1, i64::MAX - 3 * ALL));
    commit(&mut scene, fill("more", BOB, ALL));
    commit(&mut scene, fill("rest", CAROL, ALL - 1));
    let batch =
        vec![pay("in", CAROL, ALICE, 1), pay("over", 1, ALICE, 1), pay("out", ALICE, BOB, 1)];
    assert_eq!(at_fault(&mut scene, batch), (1, Reason::Overflow));
}

#[test]
fn a_taken_reference_is_the_reason_wherever_it_is_in_the_batch() {
    let (mut scene, order) = (scene(ms(1)), Reference::new("order").unwrap());
    commit(&mut scene, pay("paid", ALICE, BOB, ALL - 1).with_reference(order.clone()));
    let again = pay("again", ALICE, BOB, ALL - 1).with_reference(order);
    let batch = vec![pay("fee", ALICE, CAROL, 1), again];
    assert_eq!(at_fault(&mut scene, batch), (1, Reason::ReferenceTaken));
}
