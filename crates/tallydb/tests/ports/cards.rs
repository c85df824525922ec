//! A card's whole life, and sweeps, by every way into a node.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use serde_json::{Value, json};
use tally_client::{AccountId, Denial, Error, Leg, Transfer, TransferId};
use tally_lab::Options;
use tally_security::Role;
use tally_server::proto::{self, stream_request::Call};

use crate::{
    Cluster, eventually,
    grpc::pay,
    security::Secure,
    stream::{Exchange, gist},
    transfer,
};

const HOUR: u64 = 3_600_000;

/// `request`, with `more` fields.
pub fn with(mut request: Value, more: Value) -> Value {
    request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    request
}

pub fn moving(id: &str, legs: &[(u64, i64)]) -> Value {
    let legs = legs.iter().map(|(account, amount)| json!({"account": account, "amount": amount}));
    json!({"id": id, "legs": Vec::from_iter(legs)})
}

/// These fields of each item, as a line of words.
pub fn lines(items: &Value, fields: &[&str]) -> Vec<String> {
    let word = |value: &Value| value.as_str().map_or_else(|| value.to_string(), String::from);
    let line = |item: &Value| {
        Vec::from_iter(fields.iter().filter_map(|field| item.pointer(field).map(word))).join(" ")
    };
    items.as_array().unwrap().iter().map(line).collect()
}

impl Cluster {
    fn hold(&self, request: Value) -> Value {
        self.post("/v1/holds", with(request, json!({"expires_in_ms": HOUR}))).ok()
    }

    /// The reason for a write's decline, or else its status.
    #[track_caller]
    pub(crate) fn outcome(&self, path: &str, body: Value) -> Value {
        let mut answer = self.post(&format!("/v1/{path}"), body);
        assert!([200, 422].contains(&answer.status), "{}", answer.text);
        answer.json[if answer.status == 200 { "status" } else { "reason" }].take()
    }

    /// The field that a write is refused for.
    #[track_caller]
    pub(crate) fn invalid_field(&self, path: &str, body: Value) -> Value {
        self.post(&format!("/v1/{path}"), body).problem(400, "invalid")
    }

    fn available(&self, account: u64) -> Value {
        self.get(&format!("/v1/accounts/{account}")).ok()["available"].take()
    }

    /// The last `count` changes in the feed.
    pub(crate) fn last_changes(&self, count: usize, fields: &[&str]) -> Vec<String> {
        let mut all = lines(&self.get("/v1/changes?limit=10000").ok()["changes"], fields);
        all.split_off(all.len() - count)
    }

    /// Another cluster, restored from a backup of this one.
    pub(crate) fn restored(&self) -> Self {
        let (target, dir) = (Self::empty(1, Options::default()), tempfile::tempdir().unwrap());
        self.run(&format!("backup --to {}", dir.path().display())).unwrap();
        target.run(&format!("restore --from {}", dir.path().display())).unwrap();
        target
    }
}

#[test]
fn a_hold_is_raised_lowered_and_extended() {
    let (cluster, adjust) = (Cluster::start(1), "accounts/2/holds/hotel/adjust");
    let held = cluster.hold(transfer("hotel", 2, 300, 600));
    assert_eq!(cluster.outcome(adjust, transfer("a", 2, 300, 1001)), "insufficient_funds");
    assert_eq!(cluster.available(2), "400");
    let raised = cluster.post(&format!("/v1/{adjust}"), transfer("b", 2, 300, 900)).ok();
    assert_eq!(
        (&raised["status"], &raised["expires_at"]),
        (&json!("adjusted"), &held["expires_at"])
    );
    let part = json!({"id": "night", "amount": 700, "final": false});
    assert_eq!(cluster.outcome("accounts/2/holds/hotel/capture", part), "captured");
    assert_eq!(cluster.outcome(adjust, transfer("c", 2, 300, 699)), "exceeds_hold");
    let longer = with(transfer("d", 2, 300, 750), json!({"expires_in_ms": 2 * HOUR}));
    let lowered = cluster.post(&format!("/v1/{adjust}"), longer).ok();

    assert_eq!(cluster.post(&format!("/v1/{adjust}"), transfer("b", 2, 300, 900)).ok(), raised);
    cluster.post(&format!("/v1/{adjust}"), transfer("b", 2, 300, 901)).problem(409, "id_conflict");
    assert_eq!(cluster.available(2), "250");
    assert_eq!(
        cluster.invalid_field("accounts/2/holds/hotel/capture", json!({"amount": 751})),
        "amount"
    );
    assert_eq!(cluster.invalid_field(adjust, json!({"id": "e"})), "legs");
    assert_eq!(
        cluster.invalid_field(adjust, json!({"id": "e", "expires_in_ms": 0})),
        "expires_in_ms"
    );
    assert_eq!(cluster.invalid_field(adjust, transfer("e", 2, 1, 5)), "legs[1]");
    assert_eq!(cluster.invalid_field(adjust, transfer("e", 300, 2, 5)), "legs[0].amount");
    assert_eq!(
        cluster.outcome("accounts/2/holds/none/adjust", transfer("e", 2, 300, 5)),
        "unknown_hold"
    );

    let fields = ["/kind", "/id", "/hold", "/legs/1/amount"];
    let fed =
        ["hold_adjusted b hotel 900", "transfer night hotel 700", "hold_adjusted d hotel 750"];
    assert_eq!(cluster.last_changes(3, &fields), fed);
    let then = cluster
        .get(&format!("/v1/accounts/2/holds/hotel?at={}", raised["timestamp"].as_str().unwrap()))
        .ok();
    assert_eq!(then["legs"][1]["amount"], "900");
    #[cfg(feature = "sql")]
    {
        let hours = "round(extract(epoch FROM expires - adjusted) / 3600)";
        assert_eq!(
            cluster.sql(&format!("SELECT status, amount, captured, {hours} FROM holds")),
            "held|750|700|2"
        );
        assert_eq!(cluster.sql("SELECT amount FROM hold_legs WHERE account = 2"), "-750");
    }

    let cluster = cluster.restored();
    let open = cluster.get("/v1/accounts/2/holds").ok()["holds"][0].take();
    assert_eq!(
        (&open["expires_at"], &open["adjusted_at"]),
        (&lowered["expires_at"], &lowered["timestamp"])
    );
    assert_eq!(cluster.outcome("accounts/2/holds/hotel/capture", json!({})), "captured");
    assert_eq!(cluster.balance(300), "750");
    assert_eq!(cluster.outcome(adjust, transfer("f", 2, 300, 800)), "hold_captured");

    // Another hold has ids of its own.
    cluster.hold(transfer("car", 2, 300, 100));
    assert_eq!(
        cluster.run("hold adjust 2 car --id b --expires-in 1ms").unwrap()["status"],
        "adjusted"
    );
    eventually(|| (cluster.available(2) == "250").then_some(()));
    assert_eq!(cluster.outcome("accounts/2/holds/car/void", json!({})), "hold_expired");
}

#[test]
fn a_capture_takes_a_tip_and_has_its_own_date_and_metadata() {
    let (cluster, capture) = (Cluster::start(1), "accounts/2/holds/meal/capture");
    cluster.hold(with(transfer("meal", 2, 300, 500), json!({"metadata": "table"})));
    assert_eq!(cluster.invalid_field(capture, json!({"over": true})), "over");
    assert_eq!(
        cluster
            .invalid_field(capture, json!({"id": "a", "amount": 5, "over": true, "final": false})),
        "over"
    );
    assert_eq!(cluster.invalid_field(capture, json!({"effective_at": "20261231"})), "effective_at");
    assert_eq!(
        cluster.outcome(capture, json!({"id": "a", "amount": 1001, "over": true})),
        "insufficient_funds"
    );
    let tip =
        json!({"amount": 1000, "over": true, "metadata": "tip", "effective_at": "2026-12-31"});
    assert_eq!(cluster.outcome(capture, tip), "captured");
    let entries = cluster.get("/v1/accounts/300/entries?details=true").ok();
    assert_eq!(
        lines(&entries["entries"], &["/amount", "/metadata", "/effective_at"]),
        ["1000 tip 1798675200000000000"]
    );
}

#[test]
fn a_leg_may_be_zero_and_an_account_may_be_in_two() {
    let cluster = Cluster::start(1);
    let sale = moving("sale", &[(2, -1000), (300, -30), (300, 1000), (1, 30), (1, 0)]);
    assert_eq!(cluster.outcome("transfers", sale), "committed");
    let entries = cluster.get("/v1/accounts/300/entries").ok();
    assert_eq!(lines(&entries["entries"], &["/amount", "/balance"]), ["-30 970", "1000 1000"]);
    let back = |id, legs| with(moving(id, legs), json!({"reverses": {"payer": 300, "id": "sale"}}));
    assert_eq!(cluster.outcome("transfers", back("a", &[(300, 31), (1, -31)])), "exceeds_original");
    assert_eq!(cluster.outcome("transfers", back("b", &[(300, 30), (1, -30)])), "committed");
    assert_eq!(cluster.outcome("transfers", back("c", &[(300, -1000), (2, 1000)])), "committed");
    assert_eq!(cluster.invalid_field("transfers", transfer("d", 2, 2, 5)), "legs[1].account");

    cluster.hold(transfer("check", 300, 2, 0));
    assert_eq!(cluster.outcome("accounts/300/holds/check/void", json!({})), "voided");
    cluster.hold(moving("net", &[(2, -100), (300, -3), (300, 100), (1, 3)]));
    assert_eq!(
        lines(&cluster.get("/v1/accounts/2/holds/net").ok()["legs"], &["/amount"]),
        ["-100", "3", "97"]
    );
    cluster.post("/v1/accounts/300/freeze", json!({"id": "f"})).ok();
    assert_eq!(cluster.outcome("transfers", transfer("e", 300, 2, 0)), "account_frozen");
    assert_eq!(cluster.restored().available(2), "900");
}

#[test]
fn a_dispute_keeps_room_for_itself_in_its_original() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/transfers", transfer("float", 1, 300, 5000)).ok();
    cluster.post("/v1/transfers", transfer("sale", 2, 300, 900)).ok();
    let back = |id, amount| {
        with(transfer(id, 300, 2, amount), json!({"reverses": {"payer": 2, "id": "sale"}}))
    };
    cluster.hold(back("lost", 900));
    assert_eq!(cluster.outcome("transfers", back("a", 1)), "exceeds_original");
    assert_eq!(cluster.outcome("accounts/300/holds/lost/void", json!({})), "voided");
    cluster.hold(transfer("most", 300, 1, 5800));
    let sweep = with(back("b", 5000), json!({"up_to": true}));
    assert_eq!(cluster.post("/v1/transfers", sweep).ok()["amount"], "100");
    assert_eq!(cluster.outcome("accounts/300/holds/most/void", json!({})), "voided");
    cluster.hold(back("won", 700));

    let cluster = cluster.restored();
    assert_eq!(
        cluster.outcome("accounts/300/holds/won/adjust", transfer("c", 300, 2, 801)),
        "exceeds_original"
    );
    let capture = |id, amount| {
        cluster.outcome(
            "accounts/300/holds/won/capture",
            json!({"id": id, "amount": amount, "over": true}),
        )
    };
    assert_eq!([capture("d", 801), capture("e", 800)], ["exceeds_original", "captured"]);
    assert_eq!(cluster.get("/v1/accounts/300/transfers/e").ok()["reverses"]["id"], "sale");
    assert_eq!(cluster.outcome("transfers", back("f", 1)), "exceeds_original");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_treasurer_forces_a_posting_and_that_is_logged() {
    let secure = Secure::start(1);
    let [treasurer, app] = [secure.create("bank", Role::Treasurer), secure.token(Role::App)];
    let post =
        |token: &str, path: &str, body| secure.ask(1, token, &format!("POST /v1/{path}"), body);
    for id in [7, 8, 9] {
        post(&app, "accounts", json!({"id": id})).ok();
    }
    let forced = |id| with(moving(id, &[(7, -5), (8, -1), (9, 6)]), json!({"force": true}));
    post(&app, "transfers", forced("a")).problem(403, "forbidden");
    for mode in ["independent", "ordered"] {
        let results = post(
            &app,
            "transfers/batch",
            json!({"mode": mode, "transfers": [forced("a"), forced("b")]}),
        )
        .ok();
        assert_eq!(lines(&results["results"], &["/code"]), ["forbidden"; 2]);
    }
    post(&app, "transfers/batch", json!({"mode": "atomic", "transfers": [forced("a")]}))
        .problem(403, "forbidden");
    let atomic = json!({"mode": "atomic", "transfers": [forced("a"), forced("b")]});
    assert_eq!(
        post(&treasurer, "transfers/batch", atomic).problem(400, "invalid"),
        "transfers[0].force"
    );
    let mut stream = Exchange::open(&secure.0.node(1), Some(&secure.credentials(&app))).await;
    let call = Call::CreateTransfer(proto::Transfer { force: Some(true), ..pay("a", 5, 5) });
    assert_eq!(gist(&stream.ask(call).await.unwrap()), "forbidden");
    let own = Transfer::new(
        TransferId::new("a").unwrap(),
        [Leg::new(AccountId(7), -5), Leg::new(AccountId(9), 5)],
    );
    let sent = secure.connect(&app).await.unwrap().transfer(&own.unwrap().forced().unwrap()).await;
    assert_eq!(sent, Err(Error::Denied(Denial::Forbidden)));

    post(&treasurer, "transfers", forced("a")).ok();
    post(&treasurer, "transfers", with(forced("a"), json!({"force": false})))
        .problem(409, "id_conflict");
    post(&app, "holds", with(transfer("fuel", 9, 7, 1), json!({"expires_in_ms": HOUR}))).ok();
    let longer = proto::AdjustHoldRequest {
        payer: 9,
        id: "fuel".into(),
        adjustment_id: "a".into(),
        legs: Vec::new(),
        expires_in_ms: Some(HOUR),
    };
    assert_eq!(gist(&stream.ask(Call::AdjustHold(longer)).await.unwrap()), "adjusted");
    post(&app, "accounts/9/freeze", json!({"id": "stolen"})).ok();
    let clearing = json!({"amount": 50, "over": true, "force": true});
    post(&app, "accounts/9/holds/fuel/capture", clearing.clone()).problem(403, "forbidden");
    post(&treasurer, "accounts/9/holds/fuel/capture", clearing).ok();
    assert_eq!(secure.ask(1, &app, "GET /v1/accounts/9", json!({})).ok()["balance"], "-44");
    post(&app, "accounts/7/close", json!({"id": "z", "sweep_to": 8})).ok();
    assert_eq!(post(&treasurer, "transfers", forced("b")).expect(422)["reason"], "account_closed");

    let log = secure.ask(1, &secure.token(Role::Auditor), "GET /v1/actions", json!({})).ok();
    let log = lines(&log["actions"], &["/caller", "/action", "/account", "/details"]);
    assert_eq!(
        log[log.len() - 4..],
        [
            "bank force 7 id a",
            "app freeze 9 id stolen",
            "bank force 9 id fuel",
            "app close 7 sweeping to 8, id z"
        ]
    );
}

#[test]
fn a_sweep_moves_what_is_available_and_every_retry_says_how_much() {
    let cluster = Cluster::start(1);
    let sweep = |id, most| with(transfer(id, 2, 300, most), json!({"up_to": true}));
    let swept = |id, most| cluster.post("/v1/transfers", sweep(id, most)).ok()["amount"].take();
    cluster.post("/v1/accounts/2/credit_limit", json!({"id": "line", "credit_limit": 50})).ok();
    cluster.hold(transfer("held", 2, 300, 100));
    assert_eq!(
        [swept("a", 200), swept("b", 5000), swept("c", 5000), swept("b", 5000)],
        ["200", "700", "0", "700"]
    );
    cluster.post("/v1/transfers", transfer("a", 2, 300, 200)).problem(409, "id_conflict");
    cluster.post("/v1/transfers", sweep("b", 700)).problem(409, "id_conflict");
    assert_eq!(cluster.invalid_field("transfers", sweep("d", 0)), "up_to");

    let close = |id, to| json!({"id": id, "sweep_to": to});
    assert_eq!(cluster.outcome("accounts/2/close", close("x", 300)), "account_not_empty");
    assert_eq!(
        cluster.outcome("accounts/2/holds/held/adjust", transfer("less", 2, 300, 60)),
        "adjusted"
    );
    assert_eq!(cluster.outcome("accounts/2/holds/held/void", json!({})), "voided");
    assert_eq!(cluster.outcome("accounts/2/close", close("y", 404)), "unknown_account");
    assert_eq!(cluster.invalid_field("accounts/2/close", close("z", 2)), "sweep_to");
    cluster.post("/v1/accounts/2/close", close("line", 300)).problem(409, "id_conflict");
    let closed = cluster.post("/v1/accounts/2/close", close("z", 300)).ok();
    assert_eq!(closed["amount"], "100");
    #[cfg(feature = "sql")]
    assert_eq!(
        cluster.sql("SELECT sum(amount) FROM transfers WHERE up_to AND status = 'committed'"),
        "1000"
    );

    let cluster = cluster.restored();
    assert_eq!(cluster.post("/v1/accounts/2/close", close("z", 300)).ok(), closed);
    assert_eq!(cluster.get("/v1/accounts/2/transfers/b").ok()["amount"], "700");
    let fed = [
        "transfer c 0 true",
        "hold_adjusted less 60",
        "void held 60",
        "transfer z 100 true",
        "account_closed z",
    ];
    assert_eq!(cluster.last_changes(5, &["/kind", "/id", "/legs/1/amount", "/up_to"]), fed);
}

#[test]
fn an_account_that_is_credited_all_the_time_is_closed_at_the_first_try() {
    let (cluster, stop) = (Cluster::start(1), AtomicBool::new(false));
    cluster.post("/v1/admin/split", json!({"account": 200})).ok();
    let credit = |id: String| cluster.outcome("transfers", transfer(&id, 1, 300, 1)) == "committed";
    let (credit, stop) = (&credit, &stop);
    thread::scope(|scope| {
        let keep_paying = |payer| {
            move || {
                (0..)
                    .take_while(|number| !stop.load(SeqCst) && credit(format!("{payer}-{number}")))
                    .count()
            }
        };
        let payers = Vec::from_iter((0..16).map(|payer| scope.spawn(keep_paying(payer))));
        eventually(|| (cluster.balance(300).as_str().unwrap().len() > 2).then_some(()));
        let closed = cluster.post("/v1/accounts/300/close", json!({"id": "z", "sweep_to": 2}));
        stop.store(true, SeqCst);
        let paid: usize = payers.into_iter().map(|payer| payer.join().unwrap()).sum();
        assert_eq!(closed.ok()["amount"], paid.to_string());
    });
    assert_eq!(cluster.balance(300), "0");
}
