//! The races of an id that is taken under several debited accounts. All times here are simulated.

use std::time::Duration;

use futures::future::RemoteHandle;
use tally_client::{
    AccountId, Error, Hold, Leg, Reason, Receipt, Status, Timestamp, Transfer, TransferId, When,
};
use tally_sim::{Layout, Scene, ms};
use tally_types::{DataRequest, NodeId, testhooks};
use tally_workload::recorder::{AccountOp, PaymentOp};

const POOLS: [u64; 2] = [10, 20];
const CUSTOMER: u64 = 30;
const SHOP: u64 = 40;
const ALL: i64 = Scene::FUNDS;

/// Nodes 2 and 3 serve the pools, node 4 the customer, and node 5 the shop.
fn scene() -> Scene {
    let accounts = [(POOLS[0], 2), (POOLS[1], 3), (CUSTOMER, 4), (SHOP, 5)];
    Scene::new(&Layout { latency: ms(1), ..Layout::plain(5) }, &accounts)
}

fn through(pool: u64, id: &str, amount: i64) -> Transfer {
    let legs = [(pool, -1), (CUSTOMER, -amount), (SHOP, amount + 1)];
    let legs = legs.map(|(account, amount)| Leg::new(AccountId(account), amount));
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

/// Sends a request after `delay`, and again until it has an outcome or a conflict.
fn begin(scene: &Scene, delay: Duration, op: PaymentOp) -> RemoteHandle<Option<Receipt>> {
    let (client, op) = (scene.client.clone(), AccountOp::Payment(op));
    scene.client.runtime().spawn(async move {
        client.runtime().sleep(delay).await;
        loop {
            match client.run_account_op(&op).await {
                Err(error) if error.is_passing() => client.runtime().sleep(ms(20)).await,
                Err(Error::IdConflict(_)) => return None,
                result => return result.unwrap(),
            }
        }
    })
}

/// Sends one id through both pools, the second `gap` after the first. Exactly one must get an outcome,
/// which is then found under the customer. `meanwhile` runs once both have been started.
fn race(
    scene: &mut Scene,
    amount: i64,
    gap: Duration,
    meanwhile: impl FnOnce(&mut Scene),
) -> Receipt {
    let rivals = POOLS.map(|pool| through(pool, "a", amount));
    let send =
        |place: usize, delay| begin(scene, delay, PaymentOp::Send(rivals[place].clone().into()));
    let sent = [send(0, ms(2)), send(1, gap)];
    meanwhile(scene);
    let outcomes = Vec::from_iter(sent.into_iter().filter_map(|sent| scene.finish(sent)));
    let [receipt] = outcomes[..] else { panic!("the outcomes are {outcomes:?}") };
    assert_eq!(receipt.status == Status::Committed, amount <= ALL);
    assert_eq!(scene.balance(CUSTOMER), if amount <= ALL { ALL - amount } else { ALL });
    let id = rivals[0].id().clone();
    let found =
        scene.ask(async move |client| client.raw.find_transfer(AccountId(CUSTOMER), &id).await);
    assert_eq!(found.unwrap().1, receipt);
    receipt
}

#[test]
fn of_two_transfers_that_share_only_a_second_debited_account_one_has_an_outcome() {
    for amount in [5, ALL + 1] {
        let mut winners = Vec::new();
        for half_ms in 0..10 {
            let mut scene = scene();
            winners.push(race(&mut scene, amount, ms(half_ms) / 2, |_| {}).payer.0);
            scene.verify();
        }
        assert!(POOLS.iter().all(|pool| winners.contains(pool)), "{winners:?}");
    }
}

#[test]
fn an_id_is_taken_under_all_its_accounts_or_none_whichever_node_dies_and_whenever() {
    for (node, half_ms, amount) in [2, 4].into_iter().flat_map(|node| {
        (4..22).flat_map(move |half_ms| [5, ALL + 1].map(|amount| (NodeId(node), half_ms, amount)))
    }) {
        let mut scene = scene();
        race(&mut scene, amount, ms(4), |scene| {
            scene.run_for(ms(half_ms) / 2);
            scene.cut_power(node);
        });
        scene.start(node);
        scene.verify();
    }
    assert!(
        testhooks::was_reached("claim inherited") && testhooks::was_reached("recovery committed")
    );
}

#[test]
fn an_id_is_taken_once_while_its_range_splits() {
    for half_ms in 0..16 {
        let mut scene = scene();
        race(&mut scene, 5, ms(3), |scene| {
            scene.run_for(ms(half_ms) / 2);
            scene.ask(async |client| client.raw.split(AccountId(CUSTOMER + 1)).await);
        });
        scene.verify();
    }
}

/// A look-up that finds nothing keeps a later claim above its own timestamp. That alone must not carry a
/// capture past its hold's expiry, although every row was prepared in time.
#[test]
fn a_capture_does_not_commit_after_its_hold_has_expired_for_the_sake_of_a_claim() {
    let mut endings = Vec::new();
    for lead in 0..24 {
        let mut scene = scene();
        let (held, id) = (through(POOLS[0], "hold", 5), TransferId::new("capture").unwrap());
        let hold = Hold::new(held.clone(), ms(200)).unwrap();
        let placed = begin(&scene, ms(0), PaymentOp::Hold(hold));
        let expires: Timestamp = scene.finish(placed).unwrap().timestamp + ms(200);
        // Keep the customer's row in memory, so that it need not be loaded.
        scene.ask(async |client| client.read(&[AccountId(CUSTOMER)], When::Now).await);
        let wait = expires - scene.time() - ms(lead) - ms(4);
        scene.run_for(wait);
        let capture = begin(&scene, ms(0), PaymentOp::CaptureRest(held, id.clone(), true));
        let key = tally_ledger::keys::transfer(AccountId(CUSTOMER), &id);
        for quarter_ms in 0..80 {
            let (client, find) = (scene.client.runtime().clone(), DataRequest::Find(key.clone()));
            scene.client.runtime().detach(async move {
                client.sleep(ms(quarter_ms) / 4).await;
                let _ = tally_client::Cluster::call(&client, find.into(), tally_client::Via::Route)
                    .await;
            });
        }
        let receipt = scene.finish(capture).unwrap();
        match receipt.status {
            Status::Committed => assert!(receipt.timestamp < expires),
            Status::Declined { reason, .. } => assert_eq!(reason, Reason::HoldExpired),
        }
        endings.push(receipt.status == Status::Committed);
        scene.verify();
    }
    assert!(endings.contains(&true) && endings.contains(&false));
    assert!(testhooks::was_reached("claim passed a deadline"));
}
