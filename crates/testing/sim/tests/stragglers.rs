//! A merchant's strong reads and its other credits, while one of the nodes that pay it stalls. All times here are simulated.

use std::time::Duration;

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, Leg, Status, Transfer, TransferId, Verification, When};
use tally_sim::{Layout, Scene, World, ms};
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
    assert!(was_reached("vote revoked") && was_reached("vote pinned"));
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

/// Freezes Alice's node for a second, while she and Bob each pay the merchant a thousand times a second. Returns the
/// locks that the merchant's range had just before a failover could end that.
fn freeze_a_payer(scene: &mut Scene, freeze: fn(&mut World, NodeId)) -> usize {
    let sales = [ALICE, BOB].map(|payer| keep_sending(scene, &[(payer, -1), (MERCHANT, 1)]));
    scene.run_for(ms(500));
    freeze(scene, NodeId(2));
    scene.run_for(ms(280));
    let locks = scene.serving(MERCHANT).unwrap().1.state().locks.count();
    scene.run_for(ms(720));
    scene.resume(NodeId(2));
    scene.finish(join_all(sales));
    assert_eq!(scene.balance(MERCHANT), Scene::FUNDS + 4000);
    locks
}

/// The fixed limit is a tenth of a second of Bob's credits here, so only the node's memory can make room for them.
#[test]
fn a_frozen_payer_gets_no_other_credit_to_the_merchant_refused() {
    for freeze in [World::pause, World::stall] {
        let mut scene = scene(ms(1));
        testhooks::set_limits(&[(Limit::PiledUpIntents, 100)]);
        let locks = freeze_a_payer(&mut scene, freeze);
        assert!(locks > 250 && !was_reached("no room for a credit"), "{locks} locks");
        scene.verify();
    }
}

#[test]
fn credits_to_a_merchant_that_is_read_settle_past_a_frozen_payer() {
    for freeze in [World::pause, World::stall] {
        let mut scene = scene(ms(1));
        let reads = keep_reading(&scene, MERCHANT);
        let locks = freeze_a_payer(&mut scene, freeze);
        assert!(locks < 50, "{locks} locks");
        assert!(was_reached("straggler settled before its record"));
        scene.finish(reads);
        scene.verify();
    }
}

#[test]
fn a_credit_that_settled_before_its_record_is_not_paid_again_by_the_next_leaseholder() {
    let mut scene = scene(ms(1));
    let (sales, reads) = settle_before_the_record(&mut scene);
    scene.hand_lease(MERCHANT, NodeId(5));
    scene.kill(NodeId(2));

    scene.finish(reads);
    scene.finish(join_all(sales));
    assert!(was_reached("inherited intent had settled"));
    assert_eq!(scene.balance(MERCHANT), Scene::FUNDS + 4000);
    scene.start(NodeId(2));
    scene.verify();
}

/// Stalls Alice's node until the merchant has settled a credit of hers that has no record yet.
fn settle_before_the_record(
    scene: &mut Scene,
) -> ([RemoteHandle<Vec<()>>; 2], RemoteHandle<Duration>) {
    let sales = [ALICE, BOB].map(|payer| keep_sending(scene, &[(payer, -1), (MERCHANT, 1)]));
    let reads = keep_reading(scene, MERCHANT);
    scene.run_for(ms(500));
    scene.stall(NodeId(2));
    scene.run_for(ms(100));
    assert!(was_reached("straggler settled before its record"));
    (sales, reads)
}

#[test]
fn such_a_credit_is_paid_once_after_a_split_and_a_power_cut() {
    let mut scene = scene(ms(1));
    let (sales, reads) = settle_before_the_record(&mut scene);
    scene.ask(async |client| client.raw.split(AccountId(MERCHANT + 1)).await);
    scene.kill(NodeId(2));
    scene.cut_power(NodeId(4));

    scene.finish(reads);
    scene.finish(join_all(sales));
    assert!(was_reached("inherited intent had settled"));
    assert_eq!(scene.balance(MERCHANT), Scene::FUNDS + 4000);
    [2, 4].into_iter().for_each(|node| scene.start(NodeId(node)));
    scene.verify();
}

#[test]
fn such_a_credit_is_paid_once_by_a_recovered_cluster() {
    for lost in [&[][..], &[2], &[2, 4], &[1, 3, 5]] {
        let mut scene = scene(ms(1));
        drop(settle_before_the_record(&mut scene));
        let (_, verification) = scene.recover(lost).unwrap();
        assert!(matches!(verification, Verification::Open(..)), "{lost:?}: {verification:?}");
        assert!(was_reached("inherited intent had settled"));
        testhooks::take_reached();
        let findings = scene.ask(async |client| client.raw.cross_check(1 << 20).await);
        assert_eq!(findings.torn, 0, "{lost:?}");
        let sales = [ALICE, BOB].map(|payer| keep_sending(&scene, &[(payer, -1), (MERCHANT, 1)]));
        scene.finish(join_all(sales));
        assert_eq!(scene.balance(MERCHANT), Scene::FUNDS + 4000, "{lost:?}");
    }
}
