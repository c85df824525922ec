//! Holds, changes to accounts and statements, over HTTP.

use serde_json::{Value, json};

use crate::{Cluster, eventually, transfer};

fn hold(id: &str, amount: i64, expires_in_ms: u64) -> Value {
    let mut hold = transfer(id, 2, 300, amount);
    hold["expires_in_ms"] = expires_in_ms.into();
    hold
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

impl Cluster {
    /// Account 2's balance, and what is available.
    fn funds(&self, query: &str) -> [Value; 2] {
        let mut account = self.get(&format!("/v1/accounts/2?{query}")).ok();
        [account["balance"].take(), account["available"].take()]
    }

    #[track_caller]
    fn declined(&self, path: &str, body: Value) -> Value {
        self.post(path, body).expect(422)["reason"].take()
    }
}

#[test]
fn a_hold_is_captured_voided_or_left_to_expire() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/admin/split", json!({"account": "200"})).ok();
    let held = cluster.post("/v1/holds", hold("hotel", 600, 3_600_000)).ok();
    assert_eq!(held["status"], "held");
    assert_eq!(cluster.funds(""), ["1000", "400"]);
    assert_eq!(cluster.declined("/v1/holds", hold("car", 401, 1000)), "insufficient_funds");
    cluster.post("/v1/transfers", transfer("hotel", 2, 300, 600)).problem(409, "id_conflict");
    cluster.post("/v1/holds", hold("hotel", 601, 1000)).problem(409, "id_conflict");
    cluster.get("/v1/accounts/2/transfers/hotel").problem(404, "not_found");

    let capture = "/v1/accounts/2/holds/hotel/capture";
    assert_eq!(cluster.post(capture, json!({"amount": 601})).problem(400, "invalid"), "amount");
    assert_eq!(cluster.post(capture, json!({"legs": []})).problem(400, "invalid"), "legs");
    assert_eq!(cluster.post(capture, json!({"amount": null})).problem(400, "invalid"), "amount");
    let captured = cluster.post(capture, json!({"amount": "450"})).ok();
    assert_eq!(captured["status"], "captured");
    let legs = transfer("", 2, 300, 450)["legs"].take();
    assert_eq!(cluster.post(capture, json!({"legs": legs})).ok(), captured);
    cluster.post(capture, json!({})).problem(409, "id_conflict");
    assert_eq!(cluster.declined("/v1/accounts/2/holds/hotel/void", json!({})), "hold_captured");
    assert_eq!(cluster.post("/v1/holds", hold("hotel", 600, 5)).ok(), held);
    assert_eq!(cluster.funds(""), ["550", "550"]);

    let entry = &cluster.get("/v1/accounts/2/entries").ok()["entries"][0];
    assert_eq!([&entry["id"], &entry["amount"]], ["hotel", "-450"]);
    let made = cluster.get("/v1/accounts/2/transfers/hotel").ok();
    let now = cluster.get("/v1/accounts/2/holds/hotel").ok();
    assert_eq!([&made["timestamp"], &now["ended_at"]], [&captured["timestamp"]; 2]);
    assert_eq!(made["legs"], now["captured"]);
    let then = format!("/v1/accounts/2/holds/hotel?at={}", text(&held["timestamp"]));
    assert_eq!([&now["status"], &cluster.get(&then).ok()["status"]], ["captured", "held"]);

    cluster.post("/v1/holds", hold("taxi", 50, 3_600_000)).ok();
    assert_eq!(cluster.send("POST", "/v1/accounts/2/holds/taxi/void", "").ok()["status"], "voided");
    assert_eq!(cluster.declined("/v1/accounts/2/holds/taxi/capture", json!({})), "hold_voided");
    assert_eq!(cluster.declined("/v1/accounts/2/holds/car/capture", json!({})), "unknown_hold");
    assert_eq!(cluster.declined("/v1/accounts/9/holds/none/void", json!({})), "unknown_hold");

    let brief = cluster.post("/v1/holds", hold("brief", 550, 20)).ok();
    eventually(|| (cluster.funds("")[1] == "550").then_some(()));
    assert_eq!(cluster.funds(&format!("at={}", text(&brief["timestamp"]))), ["550", "0"]);
    assert_eq!(cluster.declined("/v1/accounts/2/holds/brief/capture", json!({})), "hold_expired");
    assert_eq!(cluster.get("/v1/accounts/2/holds/brief").ok()["ended_at"], brief["expires_at"]);
    assert_eq!(cluster.post("/v1/holds", hold("x", 1, 0)).problem(400, "invalid"), "expires_in_ms");
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["balanced"], true);
}

#[test]
fn an_account_is_annotated_lent_to_frozen_and_closed() {
    let cluster = Cluster::start(1);
    let path = |verb: &str| format!("/v1/accounts/300/{verb}");
    let first =
        cluster.post(&path("metadata"), json!({"id": "1", "metadata": {"name": "Bob"}})).ok();
    cluster.post(&path("metadata"), json!({"id": "2", "metadata": null})).ok();
    assert_eq!(cluster.get(&path("metadata")).ok()["metadata"], Value::Null);
    let then = cluster.get(&path(&format!("metadata?at={}", text(&first["timestamp"])))).ok();
    assert_eq!(then["metadata"]["name"], "Bob");

    cluster.post(&path("credit_limit"), json!({"id": "a", "credit_limit": "50"})).ok();
    cluster.post(&path("freeze"), json!({"id": "a"})).problem(409, "id_conflict");
    cluster.post("/v1/accounts", json!({"id": 300})).ok();
    assert_eq!(cluster.declined("/v1/transfers", transfer("1", 300, 2, 51)), "insufficient_funds");
    cluster.post("/v1/transfers", transfer("2", 300, 2, 50)).ok();
    assert_eq!(cluster.declined(&path("close"), json!({"id": "3"})), "account_not_empty");

    for id in ["once", "again"] {
        cluster.post(&path("freeze"), json!({"id": id})).ok();
    }
    let account = cluster.get("/v1/accounts/300").ok();
    assert_eq!([&account["state"], &account["credit_limit"]], ["frozen", "50"]);
    assert_eq!(cluster.declined("/v1/transfers", transfer("3", 2, 300, 50)), "account_frozen");
    cluster.post(&path("unfreeze"), json!({"id": "5"})).ok();
    cluster.post("/v1/transfers", transfer("4", 2, 300, 50)).ok();
    cluster.post(&path("close"), json!({"id": "6"})).ok();
    assert_eq!(cluster.declined("/v1/transfers", transfer("5", 2, 300, 1)), "account_closed");
    assert_eq!(
        cluster.declined(&path("metadata"), json!({"id": "7", "metadata": 1})),
        "account_closed"
    );

    cluster.post("/v1/accounts/404/freeze", json!({"id": "8"})).problem(404, "not_found");
    cluster
        .post("/v1/accounts/1/credit_limit", json!({"id": "9", "credit_limit": 5}))
        .problem(400, "invalid");
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["accounts"], 3);
}

#[test]
fn no_change_to_an_account_is_made_twice() {
    let cluster = Cluster::start(1);
    let path = |verb: &str| format!("/v1/accounts/300/{verb}");
    let seen = || {
        let account = cluster.get("/v1/accounts/300").ok();
        let metadata = cluster.get(&path("metadata")).ok()["metadata"].take();
        json!([account["state"], account["credit_limit"], metadata])
    };
    let earlier = [
        ("unfreeze", json!({})),
        ("credit_limit", json!({"credit_limit": 500})),
        ("metadata", json!({"metadata": "old"})),
    ];
    for (verb, body) in earlier.iter().chain(&[("freeze", json!({})), ("close", json!({}))]) {
        assert_eq!(cluster.post(&path(verb), body.clone()).problem(400, "invalid"), "id");
    }
    let send_earlier = || {
        earlier.clone().map(|(verb, mut body)| {
            body["id"] = verb.into();
            cluster.post(&path(verb), body).ok()
        })
    };
    let receipts = send_earlier();
    cluster.post(&path("credit_limit"), json!({"id": "1", "credit_limit": 0})).ok();
    cluster.post(&path("metadata"), json!({"id": "2", "metadata": "new"})).ok();
    cluster.post(&path("freeze"), json!({"id": "3"})).ok();
    assert_eq!(send_earlier(), receipts);
    assert_eq!(seen(), json!(["frozen", "0", "new"]));
}

#[test]
fn answers_say_what_a_repeated_or_misplaced_request_found() {
    let cluster = Cluster::start(1);
    let mut order = hold("order", 10, 3_600_000);
    order["reference"] = "order-9".into();
    cluster.post("/v1/holds", order).ok();
    cluster.post("/v1/accounts/2/holds/order/capture", json!({"id": "parcel"})).ok();
    let missing = cluster.get("/v1/transfers?reference=order-9");
    assert!(missing.text.contains("is that of the hold"), "{}", missing.text);
    missing.problem(404, "not_found");

    assert_eq!(cluster.post("/v1/accounts", json!({"id": 7})).ok()["state"], "open");
    cluster.post("/v1/accounts/7/close", json!({"id": "goodbye"})).ok();
    assert_eq!(cluster.post("/v1/accounts", json!({"id": 7})).ok()["state"], "closed");
    assert_eq!(cluster.run("account open 7").unwrap()["results"][0]["result"], "closed");
}

#[test]
fn a_statement_of_a_period_is_paged_stably() {
    let cluster = Cluster::start(1);
    let pay = |id: i64| {
        cluster.post("/v1/holds", hold(&format!("hold {id}"), 1, 3_600_000)).ok();
        cluster.post("/v1/transfers", transfer(&id.to_string(), 2, 300, id)).ok()["timestamp"]
            .take()
    };
    let times: Vec<_> = (1..=6).map(pay).collect();
    let mut later = 10..;
    let mut pages = |period: String| {
        let (mut pages, mut cursor) = (Vec::new(), json!(""));
        while let Some(next) = cursor.as_str() {
            let path = format!("/v1/accounts/2/entries?limit=2&{period}&cursor={next}");
            let mut page = cluster.get(&path).ok();
            let ids = page["entries"].as_array().unwrap().iter().map(|entry| text(&entry["id"]));
            pages.push(ids.collect::<Vec<_>>().join(" "));
            cursor = page["next"].take();
            pay(later.next().unwrap());
        }
        pages
    };
    assert_eq!(pages(format!("after={}&through={}", text(&times[2]), u64::MAX)), ["6 5", "4"]);
    let (after, through) = (text(&times[0]), text(&times[4]));
    assert_eq!(pages(format!("after={after}&through={through}")), ["5 4", "3 2"]);
    assert_eq!(pages(format!("after={after}&through={after}")), [""]);
    let backwards = cluster.get(&format!("/v1/accounts/2/entries?after={through}&through={after}"));
    assert_eq!(backwards.problem(400, "invalid"), "through");
}
