//! A routing client builds its own writes, and so can lie in them about what is on the books.

use std::time::Duration;

use tally_client::{Client, Cluster as _, Via};
use tally_ledger::*;
use tally_types::{Failure, Request, When};

use crate::Cluster;

fn id(id: &str) -> TransferId {
    TransferId::new(id).unwrap()
}

fn hold(name: &str, payee: u64) -> Hold {
    let legs = [Leg::new(AccountId(2), -600), Leg::new(AccountId(payee), 600)];
    Hold::new(Transfer::new(id(name), legs).unwrap(), Duration::from_secs(3600)).unwrap()
}

async fn assert_refused(client: &Client, forged: Request) {
    let result = client.cluster().call(forged, Via::Route).await;
    assert!(matches!(result, Err(Failure::Invalid(_))), "{result:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_ending_that_misquotes_its_hold_neither_moves_money_nor_spends_the_id() {
    let cluster = Cluster::start(1);
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let placed = client.hold(&hold("hotel", 300)).await.unwrap();
    let declined = client.hold(&hold("car", 300)).await.unwrap();
    let later = Receipt { timestamp: declined.receipt.timestamp, ..placed.receipt };

    let lies = [
        Placed { hold: hold("hotel", 1), ..placed.clone() },
        Placed { hold: hold("other", 300), ..placed.clone() },
        Placed { hold: hold("funding", 300), ..placed.clone() },
        Placed { receipt: later, ..placed.clone() },
        declined,
    ];
    for lie in lies {
        assert_refused(&client, lie.capture(&Portion::Whole).unwrap().request()).await;
        assert_refused(&client, lie.void().request()).await;
    }
    let captured = client.end_hold(&placed.capture(&Portion::Whole).unwrap()).await.unwrap();
    assert_eq!(captured.status, Status::Committed);
    assert_eq!([cluster.balance(2), cluster.balance(300)], ["400", "600"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_misquotes_its_account_is_refused() {
    let cluster = Cluster::start(1);
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let read = async |id| client.balance(AccountId(id), When::Now).await.unwrap().value.unwrap();
    client.change_account(AccountId(300), &id("close"), Change::Close).await.unwrap();
    let before = [read(1).await, read(300).await];

    // The first would limit the account that money enters by, and the second one that is closed.
    let lies = [
        Account { allow_negative: false, ..before[0] },
        Account { currency: "EUR".parse().unwrap(), ..before[1] },
    ];
    for lie in lies {
        let forged = Amendment::new(&lie, id("limit"), Change::CreditLimit(5)).unwrap();
        assert_refused(&client, forged.request()).await;
    }
    assert_eq!([read(1).await, read(300).await], before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reversal_that_misquotes_its_original_is_refused() {
    let cluster = Cluster::start(1);
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let pay = |name, from, to, amount: i64| {
        let legs = [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)];
        Transfer::new(id(name), legs).unwrap()
    };
    client.transfer(&pay("sale", 2, 300, 10)).await.unwrap();
    client.transfer(&pay("declined", 2, 300, 5000)).await.unwrap();
    let placed = client.hold(&hold("hotel", 300)).await.unwrap();
    let refund = |original: &Transfer| pay("refund", 300, 2, 20).reversing(original).unwrap();

    let lies = [pay("sale", 2, 300, 20), pay("declined", 2, 300, 5000), pay("none", 2, 300, 20)];
    for lie in lies.iter().chain([placed.hold.transfer()]) {
        assert_refused(&client, refund(lie).request()).await;
    }
    client.end_hold(&placed.capture(&Portion::Whole).unwrap()).await.unwrap();
    let honest = client.transfer(&refund(placed.hold.transfer())).await.unwrap();
    assert_eq!(honest.status, Status::Committed);
}
