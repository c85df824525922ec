//! The races of atomic batches, one at a time. All times here are simulated.

use std::time::Duration;

use futures::future::RemoteHandle;
use tally_client::{AccountId, Error, Leg, Reason, Status, Transfer, TransferId};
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

/// The claim comes after a look-up has found nothing, and so is stamped above the refusal.
#[test]
fn a_decline_that_a_claim_is_too_late_for_gives_no_reason_that_may_have_passed() {
    let mut scene = scene(ms(10));
    let (first, second) = (pay("first", BOB, CAROL, 1), pay("second", ALICE, BOB, 1));
    let dear = pay("dear", CAROL, ALICE, ALL + 2);
    let sent = begin(&scene, ms(0), atomic(&[&first, &second, &dear]));
    let lookups: Vec<_> =
        (0..20).map(|n| begin(&scene, ms(n), PaymentOp::Find(dear.key()))).collect();
    assert!(scene.finish(sent));
    lookups.into_iter().for_each(|lookup| assert!(scene.finish(lookup)));
    let declined = Status::Declined { account: AccountId(CAROL), reason: Reason::BatchDeclined };
    assert_eq!(status(&mut scene, &dear), Some(declined));
    scene.verify();
}
