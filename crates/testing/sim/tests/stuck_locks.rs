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

#[test]
fn declined_batches_end_although_the_power_is_cut_while_their_claims_pass_the_limit() {
    for (delay, nodes) in [(70, 2..=2), (130, 2..=3), (190, 1..=3), (250, 1..=3), (400, 2..=2)] {
        let mut layout = Layout { latency: ms(30), ..Layout::plain(3) };
        layout.limits.lock_bytes = 10_000;
        let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3)]);
        for batch in 0..20 {
            let (from, to) = if batch % 2 == 0 { (ALICE, BOB) } else { (BOB, ALICE) };
            let dear = |line| pay(&format!("{batch}/{line}"), from, to, Scene::FUNDS + 1, 4000);
            let batch = AtomicBatch::new((0..4).map(dear).collect()).unwrap();
            let client = scene.client.clone();
            let sent = async move { client.raw.transfer_atomically(&batch).await };
            scene.client.runtime().spawn(sent).forget();
        }
        scene.run_for(ms(delay));
        nodes.clone().for_each(|node| scene.cut_power(NodeId(node)));
        nodes.for_each(|node| scene.start(NodeId(node)));
        scene.run_for(ms(60_000));
        for account in [ALICE, BOB] {
            assert_eq!(scene.serving(account).unwrap().1.state().locks.count(), 0, "{delay} ms");
            assert_eq!(scene.balance(account), Scene::FUNDS);
        }
        assert_eq!(scene.pay(ALICE, BOB, 1).result.unwrap().status, Status::Committed);
    }
}

const ALICES_CELL: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const BOBS_CELL: [NodeId; 3] = [NodeId(4), NodeId(5), NodeId(6)];

/// Alice's range and Bob's share no node.
fn two_cells(lock_bytes: usize) -> Scene {
    let layout = Layout { spares: 3, latency: ms(10), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 1)]);
    for account in [ANN, AMY] {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
        scene.pay(ALICE, account, 1000).result.unwrap();
    }
    let range = scene.range_of(BOB);
    for (from, to) in ALICES_CELL.into_iter().zip(BOBS_CELL) {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    // Under the lowest limits, each step so far would have had to wait for the locks of the last.
    for node in scene.nodes() {
        scene.kill(node);
        scene.machine(node).config.limits.lock_bytes = lock_bytes;
        scene.start(node);
    }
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
    BOBS_CELL.into_iter().for_each(|node| scene.cut_power(node));
}

fn restart_alices_cell(scene: &mut Scene) {
    ALICES_CELL.into_iter().for_each(|node| scene.cut_power(node));
    ALICES_CELL.into_iter().for_each(|node| scene.start(node));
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

/// The new tenure inherits the locks, and must count them down as they end.
#[test]
fn one_lock_in_doubt_does_not_keep_its_range_shut_after_a_restart() {
    for restart_after in [5, 20] {
        let mut scene = two_cells(24_000);
        leave_a_credit_in_doubt(&mut scene);
        for number in 0..40 {
            begin_paying_bob(&scene, number);
            scene.run_for(ms(20));
            if number == restart_after {
                restart_alices_cell(&mut scene);
            }
        }
        scene.run_for(ms(30_000));
        assert_eq!(scene.balance(ANN), 1000);
        assert_eq!(scene.pay(ANN, ALICE, 1).result.unwrap().status, Status::Committed);
        BOBS_CELL.into_iter().for_each(|node| scene.start(node));
        scene.run_for(ms(30_000));
        assert_eq!(scene.serving(ANN).unwrap().1.state().locks.count(), 0);
    }
}

#[test]
fn payrolls_in_doubt_stop_no_other_write_after_a_restart_although_they_are_sent_again() {
    let mut scene = two_cells(32 << 20);
    BOBS_CELL.into_iter().for_each(|node| scene.cut_power(node));
    let send_payrolls = |scene: &Scene| {
        for number in 0..40 {
            let payees = (0..4000).map(|payee| Leg::new(AccountId(BOB + payee), 1));
            let legs = payees.chain([Leg::new(AccountId(ALICE), -4000)]);
            let payroll = Transfer::new(TransferId::new(&format!("{number}")).unwrap(), legs);
            let client = scene.client.clone();
            let sent = async move { client.raw.transfer(&payroll.unwrap()).await };
            scene.client.runtime().spawn(sent).forget();
        }
    };
    send_payrolls(&scene);
    scene.run_for(ms(500));
    restart_alices_cell(&mut scene);
    for _ in 0..2 {
        scene.run_for(ms(30_000));
        assert!(scene.serving(ANN).unwrap().1.state().locks.count() > 0);
        assert_eq!(scene.pay(ANN, AMY, 1).result.unwrap().status, Status::Committed);
        send_payrolls(&scene);
    }
}

#[test]
fn credits_pile_up_behind_a_doubt_only_as_far_as_their_node_has_memory() {
    let mut scene = two_cells(usize::MAX);
    for node in ALICES_CELL {
        scene.machine(node).config.limits.piled_up_bytes = 5000;
    }
    restart_alices_cell(&mut scene);
    scene.settle();
    leave_a_credit_in_doubt(&mut scene);
    scene.run_for(ms(2000));
    let credits = scene.keep_paying(ALICE, AMY, 500, ms(20));
    let committed = credits.iter().filter(|paid| paid.result.is_ok()).count();
    assert!(credits[..10].iter().all(|paid| paid.result.is_ok()));
    assert!(committed < 350, "{committed} credits committed");
    assert_eq!(scene.pay(ANN, ALICE, 1).result.unwrap().status, Status::Committed);
}
