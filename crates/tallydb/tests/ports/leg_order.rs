//! The order of a transfer's legs never matters, and every answer names the payer.

use std::sync::Arc;

use serde_json::{Value, json};
use tally_client::{
    AccountId, Client, Cluster as _, TransactionBuilder, Transfer, TransferId, Via,
};
use tally_server::proto::{self, keys_client::KeysClient, ledger_client::LedgerClient};
use tally_types::{DataRequest, Failure, Request};

use crate::{
    Cluster,
    grpc::{connect, settle},
};

type Legs = [(u64, i64); 4];

/// Two debits and two credits. The lowest account of all is not the payer.
const LEGS: Legs = [(300, 20), (5, -10), (1, 20), (2, -30)];

fn start() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.post("/v1/accounts", json!({"id": 5})).ok();
    cluster.post("/v1/transfers", crate::transfer("more", 1, 5, 100)).ok();
    cluster.post("/v1/admin/split", json!({"account": 5})).ok();
    cluster
}

/// All 24 of them.
fn orders(legs: Legs) -> impl Iterator<Item = Legs> {
    (0..24).map(move |number| {
        let mut left = legs.to_vec();
        [number / 6, number / 2 % 3, number % 2, 0].map(|place| left.remove(place))
    })
}

fn as_json(legs: Legs) -> Value {
    legs.map(|(account, amount)| json!({"account": account, "amount": amount})).into()
}

fn as_message(id: &str, legs: Legs) -> proto::Transfer {
    let legs = legs.map(|(account, amount)| proto::Leg { account, amount, ..Default::default() });
    proto::Transfer { id: id.into(), legs: legs.into(), ..Default::default() }
}

/// Sends the legs in every order, and returns the answer, which must always be the same.
#[track_caller]
fn post_all(cluster: &Cluster, path: &str, mut body: Value, legs: Legs, status: u16) -> Value {
    let mut answers = Vec::new();
    for legs in orders(legs) {
        body["legs"] = as_json(legs);
        answers.push(cluster.post(path, body.clone()).expect(status));
    }
    answers.dedup();
    assert_eq!(answers.len(), 1, "{answers:?}");
    answers.remove(0)
}

#[test]
fn a_retry_with_its_legs_in_another_order_is_the_same_transfer() {
    let cluster = start();
    let paid = post_all(&cluster, "/v1/transfers", json!({"id": "a"}), LEGS, 200);
    assert_eq!((&paid["payer"], paid.get("account")), (&json!("2"), None));
    let batch: Vec<_> =
        orders(LEGS).map(|legs| json!({"id": "a", "legs": as_json(legs)})).collect();
    let answer = cluster.post("/v1/transfers/batch", json!({"transfers": batch})).ok();
    assert_eq!(answer["results"], json!(vec![&paid; 24]));
    let printed = cluster.run("transfer send 300=20 5=-10 1=20 2=-30 --id a").unwrap();
    assert_eq!([&printed["payer"], &printed["timestamp"]], [&paid["payer"], &paid["timestamp"]]);
    assert_eq!([cluster.balance(2), cluster.balance(5), cluster.balance(300)], ["970", "90", "20"]);

    assert_eq!(cluster.get("/v1/accounts/2/transfers/a").ok()["payer"], "2");
    assert_eq!(cluster.get("/v1/accounts/5/transfers/a").ok()["payer"], "2");
    cluster.get("/v1/accounts/1/transfers/a").problem(404, "not_found");

    let too_much = [(300, 500), (5, -500), (1, 30), (2, -30)];
    let declined = post_all(&cluster, "/v1/transfers", json!({"id": "b"}), too_much, 422);
    for answer in [declined, cluster.get("/v1/accounts/2/transfers/b").ok()] {
        assert_eq!([&answer["payer"], &answer["account"]], ["2", "5"]);
    }
}

#[test]
fn the_order_of_legs_does_not_matter_to_a_hold_or_its_capture() {
    let cluster = start();
    let hold = |id| json!({"id": id, "expires_in_ms": 3_600_000});
    assert_eq!(post_all(&cluster, "/v1/holds", hold("a"), LEGS, 200)["payer"], "2");
    assert_eq!(cluster.get("/v1/accounts/5").ok()["available"], "90");
    let half = LEGS.map(|(account, amount)| (account, amount / 2));
    let captured = post_all(&cluster, "/v1/accounts/2/holds/a/capture", json!({}), half, 200);
    assert_eq!(captured["payer"], "2");
    assert_eq!([cluster.balance(2), cluster.balance(5), cluster.balance(300)], ["985", "95", "10"]);

    // A capture has no operation for a credit that it leaves out, so 300 is not in its usual place.
    post_all(&cluster, "/v1/holds", hold("b"), LEGS, 200);
    cluster.post("/v1/accounts/300/freeze", json!({"id": "frozen"})).ok();
    let legs = json!([{"account": 300, "amount": 1}, {"account": 2, "amount": -1}]);
    let declined =
        cluster.post("/v1/accounts/2/holds/b/capture", json!({"legs": legs})).expect(422);
    assert_eq!([&declined["reason"], &declined["account"]], ["account_frozen", "300"]);
    let declined = post_all(&cluster, "/v1/holds", hold("c"), LEGS, 422);
    for answer in [declined, cluster.get("/v1/accounts/2/holds/c").ok()] {
        assert_eq!([&answer["payer"], &answer["account"]], ["2", "300"]);
    }
}

#[tokio::test]
async fn the_order_of_legs_does_not_matter_over_grpc_or_in_a_transaction() {
    let cluster = start();
    let channel = connect(&cluster).await;
    let (ledger, keys) = (LedgerClient::new(channel.clone()), KeysClient::new(channel));
    let mut answers = Vec::new();
    for legs in orders(LEGS) {
        let alone = settle(async || ledger.clone().create_transfer(as_message("a", legs)).await);
        let request = proto::CommitRequest {
            writes: vec![proto::KeyValue { key: b"order".into(), value: Some(b"paid".into()) }],
            transfer: Some(as_message("b", legs)),
            ..Default::default()
        };
        let within = settle(async || keys.clone().commit(request.clone()).await);
        answers.push((alone.await.unwrap(), within.await.unwrap()));
    }
    answers.dedup();
    let [(alone, within)] = &answers[..] else { panic!("{answers:?}") };
    assert_eq!((alone.payer, within.payer, &*within.status), (Some(2), Some(2), "committed"));
    assert_eq!(cluster.balance(300), "40");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_routing_client_cannot_send_legs_in_another_order() {
    let cluster = start();
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let id = TransferId::new("a").unwrap();
    let legs = [(2, -1), (5, -1), (1, 2)];
    let legs = legs.map(|(account, amount)| tally_client::Leg::new(AccountId(account), amount));
    let transfer = Transfer::new(id.clone(), legs).unwrap();
    let mut builder = TransactionBuilder::default();
    builder.transfer = Some(transfer.clone());
    builder.write(b"order", Some(b"paid")).unwrap();

    for honest in [transfer.request(), builder.finish(b"").unwrap().unwrap().request()] {
        let Request::Data(DataRequest::Commit(honest)) = honest else { panic!("not a commit") };
        // The two debits change places in the id, the operations and the memo alike.
        let mut forged = Arc::unwrap_or_clone(honest);
        let mut memo = forged.memo.to_vec();
        assert_eq!([memo[1], memo[3]], [2, 5]);
        memo.swap(1, 3);
        forged.memo = tally_types::Value::new(&memo);
        forged.ops.swap(0, 1);
        forged.id = tally_ledger::keys::transfer(AccountId(5), &id);
        let result = client.cluster().call(DataRequest::Commit(forged.into()).into(), Via::Route);
        let result = result.await;
        assert!(
            matches!(&result, Err(Failure::Invalid(why)) if why.starts_with("legs")),
            "{result:?}"
        );
    }
    assert_eq!(client.transfer(&transfer).await.unwrap().payer, AccountId(2));
}
