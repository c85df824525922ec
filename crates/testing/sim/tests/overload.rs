//! When a node makes new calls wait for other nodes, and when it must not.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use tally_client::{AccountId, Leg, Transfer, TransferId};
use tally_node::Limits;
use tally_sim::{BANK, Layout, Scene, ms};
use tally_types::NodeId;

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 30;
const WINDOW: usize = 8;
/// It leads Alice's range, so it coordinates what she pays.
const COORDINATOR: NodeId = NodeId(3);

fn narrow() -> Scene {
    let limits = Limits { queued_prepares: WINDOW, ..Limits::default() };
    Scene::new(&Layout { limits, ..Layout::plain(5) }, &[(ALICE, 3), (BOB, 4), (CAROL, 5)])
}

#[test]
fn calls_wait_while_too_many_prepares_are_queued_elsewhere_and_all_get_their_turn() {
    let mut scene = narrow();
    // As many calls wait as arrive while a prepare is under way. That is now at least a hundred.
    scene.network.delay_one_way(COORDINATOR, NodeId(4), ms(10));
    let (mut payments, mut max_waiting) = (Vec::new(), 0);
    for _ in 0..200 {
        payments.push(scene.begin_paying(ALICE, BOB, 1));
        scene.run_for(Duration::from_micros(100));
        max_waiting = max_waiting.max(scene.status(COORDINATOR).unwrap().waiting);
    }
    assert!(max_waiting > 50, "only {max_waiting} were held back");
    assert!(scene.finish(join_all(payments)).iter().all(|paid| paid.result.is_ok()));
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 200);
    scene.verify();
}

#[test]
fn prepares_that_are_with_a_paused_node_do_not_hold_other_payments_up_until_it_fails_over() {
    let mut scene = narrow();
    scene.pause(NodeId(4));
    let stuck: Vec<_> = (0..4 * WINDOW).map(|_| scene.begin_paying(ALICE, BOB, 1)).collect();
    scene.run_for(ms(200));
    let paid = scene.pay(ALICE, CAROL, 1);
    assert!(paid.result.is_ok() && scene.leaseholder(BOB).is_none_or(|it| it == NodeId(4)));
    assert_eq!(scene.status(COORDINATOR).unwrap().waiting, 0);

    scene.resume(NodeId(4));
    scene.finish(join_all(stuck));
    scene.verify();
}

/// Bob's node answers, so it is not behind, however many prepares wait at his row.
#[test]
fn prepares_that_wait_for_a_row_do_not_hold_other_payments_up() {
    let mut scene = narrow();
    scene.begin_paying(CAROL, BOB, 500).forget();
    scene.run_for(ms(3));
    // A node that was only paused could lose its lease, and so the gift be decided, before the end.
    scene.stall(NodeId(5));
    let needs_the_gift = [(ALICE, -1), (BOB, -Scene::FUNDS - 500), (BANK.0, Scene::FUNDS + 501)];
    let legs = needs_the_gift.map(|(account, amount)| Leg::new(AccountId(account), amount));
    let (mut stuck, mut others) = (Vec::new(), Vec::new());
    for number in 0..4 * WINDOW {
        let id = TransferId::new(&format!("stuck-{number}")).unwrap();
        let (client, transfer) = (scene.client.clone(), Transfer::new(id, legs).unwrap());
        stuck.push(scene.client.runtime().spawn(async move { client.transfer(&transfer).await }));
        scene.run_for(ms(6));
        others.push(scene.begin_paying(ALICE, BOB, 1));
        scene.run_for(ms(6));
        assert_eq!(scene.status(COORDINATOR).unwrap().waiting, 0);
    }
    assert!(stuck.iter_mut().all(|transfer| transfer.now_or_never().is_none()));
    assert!(scene.finish(join_all(others)).iter().all(|paid| paid.result.is_ok()));

    scene.resume(NodeId(5));
    scene.finish(join_all(stuck));
    scene.verify();
}

/// The engine of a node that has come back is far behind, and clients still remember its leases.
#[test]
fn a_node_that_is_catching_up_redirects_payments_and_refuses_none() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 3), (BOB, 1)]);
    let (other, range) = (scene.client(None), scene.range_of(ALICE));
    let raw_client = other.raw.clone();
    scene.finish(async move { raw_client.move_lease(range, NodeId(1)).await }).unwrap();
    scene.machine(COORDINATOR).disk_latency.engine = Duration::from_secs(3600);
    let mut numbers = 0..;
    while scene.status(COORDINATOR).unwrap().engine_backlog < 70 << 20 {
        let payments = numbers.by_ref().take(50).map(|number| {
            let id = TransferId::new(&format!("fat-{number}")).unwrap();
            let legs = [Leg::new(AccountId(BOB), -1), Leg::new(BANK, 1)];
            let fat = Transfer::new(id, legs).unwrap().with_metadata("m".repeat(16_000)).unwrap();
            let client = other.clone();
            async move { client.transfer(&fat).await }
        });
        let payments = join_all(payments);
        scene.finish(payments);
    }
    scene.run_for(ms(500));
    scene.pay(ALICE, BOB, 1).result.unwrap();
}
