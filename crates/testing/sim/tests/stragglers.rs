//! A merchant's strong reads, while one of the nodes that pay it stalls. All times here are simulated.

use std::time::Duration;

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, Leg, Status, Transfer, TransferId, When};
use tally_sim::{Layout, Scene, ms};
use tally_types::{
    NodeId,
    testhooks::{self, Limit, was_reached},
};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const MERCHANT: u64 = 30;
const FEES: u64 = 40;

/// Nodes 2 to 5 serve the four accounts, and each takes the others for nodes of another cell.
fn scene(latency: Duration) -> Scene {
    testhooks::set_limits(&[(Limit::CellVoters, 0)]);
    let layout = Layout { latency, ..Layout::plain(5) };
    Scene::new(&layout, &[(ALICE, 2), (BOB, 3), (MERCHANT, 4), (FEES, 5)])
}

/// Sends these legs every millisecond for two seconds. Each transfer must commit.
fn keep_sending(scene: &Scene, legs: &[(u64, i64)]) -> RemoteHandle<Vec<()>> {
    let legs = Vec::from_iter(legs.iter().map(|&(id, amount)| Leg::new(AccountId(id), amount)));
    let transfers = (0..2000).map(|number| {
        let id = TransferId::new(&format!("sale {number}")).unwrap();
        let (client, transfer) = (scene.client.clone(), Transfer::new(id, legs.clone()).unwrap());
        async move {
            client.runtime().sleep(ms(number)).await;
            assert_eq!(client.transfer(&transfer).await.unwrap().status, Status::Committed);
        }
    });
    scene.client.runtime().spawn(join_all(transfers))
}

/// Reads an account every 4 ms for two seconds, and gives the time of the slowest read.
fn keep_reading(scene: &Scene, account: u64) -> RemoteHandle<Duration> {
    let reads = join_all((0..500).map(|number| {
        let client = scene.client.clone();
        async move {
            client.runtime().sleep(ms(4 * number)).await;
            let began = client.runtime().time();
            client.read(&[AccountId(account)], When::Now).await.unwrap();
            client.runtime().time() - began
        }
    }));
    scene.client.runtime().spawn(async { reads.await.into_iter().max().unwrap() })
}

#[test]
fn a_merchants_reads_pass_the_credits_of_a_paused_node() {
    let mut scene = scene(ms(1));
    let sales = [ALICE, BOB].map(|payer| keep_sending(&scene, &[(payer, -1), (MERCHANT, 1)]));
    let reads = keep_reading(&scene, MERCHANT);
    scene.run_for(ms(500));
    scene.pause(NodeId(2));
    scene.run_for(ms(1000));
    scene.resume(NodeId(2));

    let slowest = scene.finish(reads);
    assert!(slowest < ms(80), "{slowest:?}");
    assert!(was_reached("vote revoked"));
    scene.finish(join_all(sales));
    assert_eq!(scene.balance(MERCHANT), Scene::FUNDS + 4000);
    scene.verify();
}

#[test]
fn what_reads_have_passed_stays_true_if_the_merchants_node_then_dies() {
    let mut scene = scene(ms(1));
    let sales = [
        keep_sending(&scene, &[(ALICE, -10), (MERCHANT, 9), (FEES, 1)]),
        keep_sending(&scene, &[(BOB, -1), (MERCHANT, 1)]),
    ];
    let reads = [MERCHANT, FEES].map(|account| keep_reading(&scene, account));
    scene.run_for(ms(500));
    scene.pause(NodeId(2));
    scene.run_for(ms(100));
    assert!(was_reached("read passed a straggler") && was_reached("vote pinned"));
    scene.kill(NodeId(4));
    scene.run_for(ms(20));
    scene.resume(NodeId(2));

    scene.finish(join_all(reads));
    scene.finish(join_all(sales));
    assert_eq!([MERCHANT, FEES].map(|it| scene.balance(it) - Scene::FUNDS), [20_000, 2000]);
    scene.start(NodeId(4));
    scene.verify();
}

#[test]
fn a_merchant_learns_to_wait_for_payers_that_are_far_away() {
    let mut scene = scene(ms(25));
    let sales = keep_sending(&scene, &[(ALICE, -1), (MERCHANT, 1)]);
    let reads = keep_reading(&scene, MERCHANT);
    scene.run_for(ms(1000));
    testhooks::take_reached();
    scene.finish(reads);
    scene.finish(sales);
    assert!(was_reached("vote confirmed") && !was_reached("vote revoked"));
    scene.verify();
}
