//! An id is used once for each account that it debits, and is found under each.

use serde_json::{Value, json};
use tally_client::Client;
use tally_lab::Options;
use tally_server::proto::{self, keys_client::KeysClient};

use crate::{
    Cluster,
    grpc::{connect, settle},
    transfer,
};

/// The customer, who has 1000, and two pools of euros. Their numbers are lower, so they are the payers.
const CUSTOMER: u64 = 100;
const POOLS: [u64; 2] = [3, 4];

fn exchange() -> Cluster {
    let cluster = Cluster::start(1);
    let euros = |id| json!({"id": id, "currency": "EUR", "allow_negative": POOLS.contains(&id)});
    let accounts = [json!({"id": CUSTOMER}), euros(3), euros(4), euros(101)];
    cluster.post("/v1/accounts/batch", json!({"accounts": accounts})).ok();
    cluster.post("/v1/admin/split", json!({"account": CUSTOMER})).ok();
    cluster.post("/v1/transfers", transfer("wages", 1, CUSTOMER, 1000)).ok();
    cluster
}

fn conversion(id: &str, pool: u64, amount: i64) -> Value {
    let mut conversion = transfer(id, CUSTOMER, 300, amount);
    let euros = [(pool, -amount), (101, amount)];
    let euros =
        euros.map(|(id, amount)| json!({"account": id, "amount": amount, "currency": "EUR"}));
    conversion["legs"].as_array_mut().unwrap().extend(euros);
    conversion
}

fn with(mut request: Value, field: &str, value: Value) -> Value {
    request[field] = value;
    request
}

fn held(transfer: Value) -> Value {
    with(transfer, "expires_in_ms", 3_600_000.into())
}

impl Cluster {
    #[track_caller]
    fn conflicts(&self, path: &str, body: Value) {
        self.post(path, body).problem(409, "id_conflict");
    }

    /// Returns how many transactions there are, which must all be whole.
    async fn cross_check(&self) -> u64 {
        let client = Client::connect([self.node(1).grpc.to_string()]).await.unwrap();
        let findings = client.cross_check(1 << 20).await.unwrap();
        assert_eq!(findings.earliest, []);
        findings.checked
    }

    fn found_under(&self, account: u64, id: &str) -> Option<Value> {
        let answer = self.get(&format!("/v1/accounts/{account}/transfers/{id}"));
        (answer.status != 404).then(|| answer.ok())
    }

    fn open_holds(&self, account: u64, query: &str) -> (Vec<String>, Value) {
        let mut page = self.get(&format!("/v1/accounts/{account}/holds?{query}")).ok();
        let ids = page["holds"].as_array().unwrap().iter();
        (ids.map(|hold| hold["id"].as_str().unwrap().into()).collect(), page["next"].take())
    }
}

#[test]
fn a_conversion_through_another_pool_does_not_charge_twice() {
    let cluster = exchange();
    let first = cluster.post("/v1/transfers", conversion("a", 3, 100)).ok();
    assert_eq!(first["payer"], "3");
    let refused = cluster.post("/v1/transfers", conversion("a", 4, 100));
    assert!(refused.text.contains("debits account 100"), "{}", refused.text);
    refused.problem(409, "id_conflict");
    cluster.conflicts("/v1/transfers", transfer("a", CUSTOMER, 300, 100));
    cluster.conflicts("/v1/holds", held(conversion("a", 4, 100)));
    assert_eq!(cluster.post("/v1/transfers", conversion("a", 3, 100)).ok(), first);
    assert_eq!(cluster.balance(CUSTOMER), "900");

    let found = cluster.found_under(3, "a").unwrap();
    assert_eq!(cluster.found_under(CUSTOMER, "a").unwrap(), found);
    assert_eq!(cluster.run("transfer show 100 a").unwrap()["payer"], "3");
    assert_eq!([4, 101, 300].map(|account| cluster.found_under(account, "a")), [None, None, None]);

    // A conflict leaves the id free under its other accounts, and a decline takes it under all.
    let unrelated = json!([{"account": 4, "amount": -1, "currency": "EUR"}, {"account": 101, "amount": 1, "currency": "EUR"}]);
    cluster.post("/v1/transfers", json!({"id": "a", "legs": unrelated})).ok();
    cluster.post("/v1/transfers", conversion("b", 3, 901)).expect(422);
    assert_eq!(cluster.found_under(CUSTOMER, "b").unwrap()["reason"], "insufficient_funds");
    cluster.conflicts("/v1/transfers", conversion("b", 4, 1));
    cluster.post("/v1/transfers", transfer("c", CUSTOMER, 300, 1)).ok();
    cluster.conflicts("/v1/transfers", conversion("c", 3, 1_000_000));
    assert_eq!(cluster.found_under(3, "c"), None);
}

#[tokio::test]
async fn a_transfer_is_counted_and_refunded_once_whichever_account_names_it() {
    let cluster = exchange();
    cluster.post("/v1/transfers", conversion("a", 3, 100)).ok();
    cluster.post("/v1/transfers", conversion("declined", 3, 901)).expect(422);
    let refund = |id, payer: u64, amount| {
        with(transfer(id, 300, CUSTOMER, amount), "reverses", json!({"payer": payer, "id": "a"}))
    };
    let first = cluster.post("/v1/transfers", refund("r", CUSTOMER, 60)).ok();
    assert_eq!(cluster.post("/v1/transfers", refund("r", 3, 60)).ok(), first);
    assert_eq!(cluster.found_under(300, "r").unwrap()["reverses"]["payer"], "3");
    let second = cluster.post("/v1/transfers", refund("s", 3, 41)).expect(422);
    assert_eq!(second["reason"], "exceeds_original");

    let backups = tempfile::tempdir().unwrap();
    cluster.run(&format!("backup --to {}", backups.path().display())).unwrap();
    let restored = Cluster::empty(1, Options::default());
    restored.run(&format!("restore --from {}", backups.path().display())).unwrap();
    for cluster in [&cluster, &restored] {
        let feed = cluster.get("/v1/changes").ok();
        let changes = feed["changes"].as_array().unwrap().iter();
        assert_eq!(changes.filter(|change| change["id"] == "a").count(), 1, "{feed}");
        cluster.conflicts("/v1/transfers", conversion("a", 4, 100));
        assert_eq!(cluster.found_under(CUSTOMER, "a").unwrap()["payer"], "3");
        assert_eq!(cluster.cross_check().await, 4, "funding, wages, the conversion and a refund");
    }
}

#[test]
fn batches_take_their_ids_under_every_debited_account() {
    let cluster = exchange();
    let batch = |mode, transfers: &[Value]| json!({"mode": mode, "transfers": transfers});
    let path = "/v1/transfers/batch";
    let both = [conversion("a", 3, 10), conversion("a", 4, 10)];
    assert_eq!(
        cluster.post(path, batch("atomic", &both)).problem(400, "invalid"),
        "transfers[1].id"
    );
    let ordered = cluster.post(path, batch("ordered", &both)).ok();
    assert_eq!(
        [&ordered["results"][0]["status"], &ordered["results"][1]["code"]],
        ["committed", "id_conflict"]
    );
    cluster.conflicts(path, batch("atomic", &[conversion("b", 3, 10), conversion("a", 4, 10)]));

    let fresh = batch("atomic", &[conversion("b", 3, 10), conversion("c", 4, 10)]);
    let done = cluster.post(path, fresh.clone()).ok();
    assert_eq!(cluster.post(path, fresh).ok(), done);
    assert_eq!(
        ["b", "c"].map(|id| cluster.found_under(CUSTOMER, id).unwrap()["payer"].take()),
        ["3", "4"]
    );
    cluster.conflicts("/v1/transfers", conversion("c", 3, 10));

    let racing =
        (0..200).map(|number| conversion(&format!("race-{}", number / 2), POOLS[number % 2], 1));
    let mut racing = Vec::from_iter(racing);
    while !racing.is_empty() {
        let answer = cluster.post(path, batch("independent", &racing)).ok();
        let mut results = answer["results"].as_array().unwrap().iter();
        racing.retain(|_| {
            results.next().unwrap()["status"].as_u64().is_some_and(|status| status != 409)
        });
    }
    assert_eq!(cluster.balance(CUSTOMER), "870");
}

#[test]
fn the_widest_transfer_takes_its_id_under_all_its_debits() {
    let cluster = Cluster::start(1);
    let (id, debited) = ("x".repeat(128), 1000..1000 + 4095);
    let accounts = debited.clone().map(|id| json!({"id": id, "allow_negative": true}));
    cluster.post("/v1/accounts/batch", json!({"accounts": Vec::from_iter(accounts)})).ok();
    cluster.post("/v1/admin/split", json!({"account": 3000})).ok();
    let legs = debited.map(|id| json!({"account": id, "amount": -1}));
    let legs = Vec::from_iter(legs.chain([json!({"account": 300, "amount": 4095})]));
    cluster.post("/v1/transfers", json!({"id": id, "legs": legs})).ok();
    assert_eq!(cluster.found_under(5094, &id).unwrap()["payer"], "1000");
}

#[tokio::test]
async fn a_hold_is_listed_found_and_ended_under_each_account_that_it_debits() {
    let cluster = exchange();
    for hold in [conversion("a", 3, 100), transfer("b", CUSTOMER, 300, 10), conversion("c", 4, 50)]
    {
        cluster.post("/v1/holds", held(hold)).ok();
    }
    cluster.conflicts("/v1/holds", held(conversion("a", 4, 100)));
    let (first, next) = cluster.open_holds(CUSTOMER, "limit=2");
    let (rest, end) = cluster.open_holds(CUSTOMER, &format!("cursor={}", next.as_str().unwrap()));
    assert_eq!((first, rest, end), (vec!["c".into(), "b".into()], vec!["a".into()], Value::Null));
    assert_eq!([3, 300].map(|account| cluster.open_holds(account, "").0.len()), [1, 0]);
    cluster.get("/v1/accounts/404/holds").problem(404, "not_found");
    assert_eq!(cluster.get("/v1/accounts/3/holds?limit=0").problem(400, "invalid"), "limit");
    assert_eq!(cluster.run("hold list 100").unwrap()["holds"][2]["payer"], "3");
    assert_eq!(cluster.get("/v1/accounts/100/holds/a").ok()["payer"], "3");

    let capture = |account: u64, hold: &str| format!("/v1/accounts/{account}/holds/{hold}/capture");
    let part = |id| json!({"id": id, "final": false, "legs": conversion("", 3, 30)["legs"]});
    let parcel = cluster.post(&capture(CUSTOMER, "a"), part("parcel")).ok();
    assert_eq!(cluster.post(&capture(3, "a"), part("parcel")).ok(), parcel);
    assert_eq!(cluster.found_under(CUSTOMER, "parcel").unwrap()["hold"], "a");
    cluster.conflicts(&capture(4, "c"), json!({"id": "parcel"}));
    cluster.conflicts(&capture(3, "a"), json!({"id": "b"}));
    assert_eq!(cluster.post(&capture(300, "a"), json!({})).expect(422)["reason"], "unknown_hold");
    assert_eq!(cluster.post(&capture(CUSTOMER, "a"), json!({})).ok()["payer"], "3");
    assert_eq!(cluster.found_under(CUSTOMER, "a").unwrap()["hold"], "a");
    assert_eq!(cluster.post("/v1/accounts/100/holds/c/void", json!({})).ok()["payer"], "4");
    let late = cluster.post(&capture(CUSTOMER, "c"), json!({"id": "late"})).expect(422);
    assert_eq!(
        [&late["reason"], &cluster.found_under(CUSTOMER, "late").unwrap()["reason"]],
        ["hold_voided"; 2]
    );
    assert_eq!(cluster.open_holds(CUSTOMER, "").0, ["b"]);
    assert_eq!(cluster.balance(CUSTOMER), "900");
    cluster.cross_check().await;
}

#[tokio::test]
async fn a_transfer_inside_a_general_transaction_takes_its_id_under_each_account() {
    let cluster = exchange();
    let keys = KeysClient::new(connect(&cluster).await);
    let commit = async |pool| {
        let request = proto::CommitRequest {
            transfer: Some(serde_json::from_value(conversion("a", pool, 100)).unwrap()),
            writes: vec![proto::KeyValue { key: b"order".into(), value: Some(vec![pool as u8]) }],
            ..Default::default()
        };
        settle(async || keys.clone().commit(request.clone()).await).await
    };
    assert_eq!(commit(3).await.unwrap().status, "committed");
    assert_eq!(commit(3).await.unwrap().status, "committed");
    assert_eq!(commit(4).await.unwrap_err().metadata().get("tallydb-code").unwrap(), "id_conflict");
    assert_eq!(cluster.balance(CUSTOMER), "900");
    cluster.cross_check().await;
}
