//! Locks that pile up, or stay in doubt, cost only the accounts that depend on them. All times here are
//! simulated.

use futures::future::join_all;
use tally_client::{AccountId, AtomicBatch, Leg, NewAccount, Status, Transfer, TransferId};
use tally_sim::{Layout, Scene, ms};
use tally_types::NodeId;

const ALICE: u64 = 10;
/// Ann and Amy are in Alice's range.
const ANN: u64 = 11;
const AMY: u64 = 12;
const BOB: u64 = 20;

fn pay(id: &str, from: u64, to: u64, amount: i64, metadata_bytes: usize) -> Transfer {
    let legs = [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)];
    let transfer = Transfer::new(TransferId::new(id).unwrap(), legs).unwrap();
    transfer.with_metadata("m".repeat(metadata_bytes)).unwrap()
}

#[test]
fn declined_batches_whose_claims_pass_the_limit_on_locks_still_end() {
    let mut layout = Layout { latency: ms(30), ..Layout::plain(3) };
    layout.limits.lock_bytes = 10_000;
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3)]);
    let batches = (0..20).map(|batch| {
        let dear = |line| pay(&format!("{batch}/{line}"), ALICE, BOB, Scene::FUNDS + 1, 4000);
        let (batch, client) = (AtomicBatch::new((0..4).map(dear).collect()), scene.client.clone());
        async move { client.raw.transfer_atomically(&batch.unwrap()).await }
    });
    let batches = join_all(batches.collect::<Vec<_>>());
    scene.finish(batches);
    scene.run_for(ms(5000));
    assert_eq!(scene.serving(ALICE).unwrap().1.state().locks.count(), 0);
    assert_eq!(scene.pay(ALICE, BOB, 1).result.unwrap().status, Status::Committed);
}

/// Each range has one replica: Alice's on node 1, and Bob's on node 2.
fn two_cells(lock_bytes: usize) -> Scene {
    let mut layout = Layout { spares: 1, latency: ms(10), ..Layout::plain(1) };
    layout.limits.lock_bytes = lock_bytes;
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 1)]);
    for account in [ANN, AMY] {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
        scene.pay(ALICE, account, 1000).result.unwrap();
    }
    let range = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.move_replica(range, NodeId(1), NodeId(2)).await);
    scene.settle();
    scene.balance(BOB);
    scene
}

/// Ends Bob's range while a credit from him to Amy is undecided.
fn leave_a_credit_in_doubt(scene: &mut Scene) {
    scene.run_for(ms(1000));
    scene.begin_paying(BOB, AMY, 1).forget();
    while scene.serving(AMY).unwrap().1.state().locks.count() == 0 {
        scene.run_for(ms(1));
    }
    scene.cut_power(NodeId(2));
}

fn begin_paying_bob(scene: &Scene, number: u32) {
    let (client, transfer) =
        (scene.client.clone(), pay(&format!("to-{number}"), ALICE, BOB, 1, 1000));
    scene.client.runtime().spawn(async move { client.raw.transfer(&transfer).await }).forget();
}

/// Followers keep the checkpoint that has the one lock, and with it the bytes of many that are gone.
#[test]
fn one_lock_in_doubt_does_not_keep_its_range_shut() {
    for lock_bytes in [20_000, 24_000, 28_000] {
        let mut scene = two_cells(lock_bytes);
        leave_a_credit_in_doubt(&mut scene);
        for number in 0..40 {
            begin_paying_bob(&scene, number);
            scene.run_for(ms(20));
        }
        scene.run_for(ms(30_000));
        let paid = scene.pay(ANN, ALICE, 1).result;
        assert_eq!(paid.map(|it| it.status), Ok(Status::Committed), "with {lock_bytes} bytes");
    }
}

#[test]
fn a_range_whose_locks_are_over_the_limit_still_serves_reads() {
    let mut scene = two_cells(10);
    leave_a_credit_in_doubt(&mut scene);
    scene.run_for(ms(1000));
    assert_eq!(scene.balance(ANN), 1000);
}
