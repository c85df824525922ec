//! References, reversals, several captures, batches and statements with details.

use serde_json::{Value, json};
use tally_lab::Options;
use tally_server::proto::{
    CreateTransfersRequest, FindRequest, Transfer, TransferKey, stream_request::Call,
};

use crate::{
    Cluster,
    grpc::pay,
    stream::{Exchange, gist},
    transfer,
};

/// `base`, with the fields of `more`.
fn with(mut base: Value, more: Value) -> Value {
    base.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    base
}

fn legs(legs: &[(u64, i64)]) -> Value {
    legs.iter().map(|(account, amount)| json!({"account": account, "amount": amount})).collect()
}

fn refund(id: &str, amount: i64, original: &str) -> Value {
    with(transfer(id, 300, 2, amount), json!({"reverses": {"payer": 2, "id": original}}))
}

/// One field of each item.
fn column(items: &Value, field: &str) -> Vec<Value> {
    items.as_array().unwrap().iter().map(|item| item[field].clone()).collect()
}

impl Cluster {
    /// As [`Self::start`], with an account 400, and three ranges for the accounts.
    pub fn split() -> Self {
        let cluster = Self::start(1);
        cluster.post("/v1/accounts", json!({"id": 400})).ok();
        for account in [200, 350] {
            cluster.post("/v1/admin/split", json!({"account": account})).ok();
        }
        cluster
    }

    /// The reason of a decline, and its account.
    #[track_caller]
    fn blamed(&self, path: &str, body: Value) -> [Value; 2] {
        let mut receipt = self.post(path, body).expect(422);
        [receipt["reason"].take(), receipt["account"].take()]
    }

    #[track_caller]
    fn batch(&self, mode: &str, transfers: &[Value]) -> Value {
        let batch = json!({"mode": mode, "transfers": transfers});
        self.post("/v1/transfers/batch", batch).ok()["results"].take()
    }

    /// An order of 600 that is captured in two parcels of 200, of which the first is partly refunded.
    pub fn sell(&self) {
        let terms =
            json!({"reference": "order-9", "expires_in_ms": 3_600_000, "metadata": {"n": 9}});
        self.post("/v1/holds", with(transfer("order", 2, 300, 600), terms)).ok();
        for id in ["parcel-1", "parcel-2"] {
            let capture = json!({"id": id, "amount": 200, "final": false});
            self.post("/v1/accounts/2/holds/order/capture", capture).ok();
        }
        let extras = json!({"reference": "return-9", "effective_at": "2026-12-31"});
        self.post("/v1/transfers", with(refund("refund", 150, "parcel-1"), extras)).ok();
    }
}

#[test]
fn a_reference_finds_the_one_transfer_that_committed_with_it() {
    let cluster = Cluster::split();
    let order =
        |id, from, amount| with(transfer(id, from, 300, amount), json!({"reference": "a/b 1"}));
    let find = || cluster.get("/v1/transfers?reference=a%2Fb+1");
    assert_eq!(
        cluster.blamed("/v1/transfers", order("dear", 2, 1001)),
        ["insufficient_funds", "2"]
    );
    find().problem(404, "not_found");

    let paid = cluster.post("/v1/transfers", order("first", 2, 1000)).ok();
    assert_eq!(cluster.post("/v1/transfers", order("first", 2, 1000)).ok(), paid);
    let found = find().ok();
    assert_eq!([&found["payer"], &found["id"], &found["reference"]], ["2", "first", "a/b 1"]);
    assert_eq!(found["timestamp"], paid["timestamp"]);

    // The payer has no money left either, but that is not what it needs to hear.
    assert_eq!(cluster.blamed("/v1/transfers", order("again", 2, 1000)), ["reference_taken", "2"]);
    assert_eq!(cluster.blamed("/v1/transfers", order("other", 1, 5)), ["reference_taken", "1"]);
    let hold = with(order("hold", 1, 5), json!({"expires_in_ms": 1000}));
    assert_eq!(cluster.blamed("/v1/holds", hold), ["reference_taken", "1"]);
    cluster.post("/v1/transfers", transfer("first", 2, 300, 1000)).problem(409, "id_conflict");
    assert_eq!(cluster.get("/v1/transfers").problem(400, "invalid"), "reference");
    assert_eq!(cluster.balance(300), "1000");
}

#[test]
fn reversals_never_exceed_any_leg_of_their_original() {
    let cluster = Cluster::split();
    let sale = json!({"id": "sale", "legs": legs(&[(2, -1000), (300, 970), (400, 30)])});
    cluster.post("/v1/transfers", sale).ok();
    let first = cluster.post("/v1/transfers", refund("r1", 600, "sale")).ok();
    assert_eq!(cluster.post("/v1/transfers", refund("r1", 600, "sale")).ok(), first);
    assert_eq!(
        cluster.blamed("/v1/transfers", refund("r2", 371, "sale")),
        ["exceeds_original", "300"]
    );
    cluster.post("/v1/transfers", transfer("r1", 300, 2, 600)).problem(409, "id_conflict");

    let rest = json!({"legs": legs(&[(2, 400), (300, -370), (400, -30)])});
    cluster.post("/v1/transfers", with(refund("r3", 1, "sale"), rest)).ok();
    cluster.post("/v1/transfers", transfer("top-up", 1, 300, 50)).ok();
    assert_eq!(cluster.blamed("/v1/transfers", refund("r4", 1, "sale"))[0], "exceeds_original");
    assert_eq!(cluster.balance(2), "1000");
    let reverses = cluster.get("/v1/accounts/300/transfers/r1").ok()["reverses"].take();
    assert_eq!(reverses, json!({"payer": "2", "id": "sale"}));

    cluster.post("/v1/transfers", transfer("declined", 2, 300, 5000)).expect(422);
    let along = json!({"legs": legs(&[(2, -1), (300, 1)])});
    for (wrong, field) in [
        (refund("r5", 1, "unknown"), "reverses"),
        (refund("r5", 1, "declined"), "reverses"),
        (with(refund("r5", 1, "sale"), along), "legs"),
    ] {
        assert_eq!(cluster.post("/v1/transfers", wrong).problem(400, "invalid"), field);
    }
}

#[test]
fn a_hold_is_captured_in_parcels_that_are_transfers() {
    let cluster = Cluster::split();
    cluster.sell();
    let capture = "/v1/accounts/2/holds/order/capture";
    let parcel = |id, amount| json!({"id": id, "amount": amount, "final": false});
    let first = cluster.post(capture, parcel("parcel-1", 200)).ok();
    cluster.post(capture, parcel("parcel-1", 199)).problem(409, "id_conflict");
    cluster.post(capture, parcel("order", 1)).problem(400, "invalid");
    assert_eq!(cluster.post(capture, json!({"final": false})).problem(400, "invalid"), "id");
    assert_eq!(cluster.blamed(capture, parcel("parcel-3", 201)), ["exceeds_hold", "2"]);
    let account = cluster.get("/v1/accounts/2").ok();
    assert_eq!([&account["balance"], &account["available"]], ["750", "550"]);

    let open = cluster.get("/v1/holds?reference=order-9").ok();
    assert_eq!(
        [&open["id"], &open["status"], &open["captured"][1]["amount"]],
        ["order", "held", "400"]
    );
    assert_eq!(column(&open["captures"], "id"), ["parcel-1", "parcel-2"]);
    let at = first["timestamp"].as_str().unwrap();
    let then = cluster.get(&format!("/v1/accounts/2/holds/order?at={at}")).ok();
    assert_eq!(column(&then["captures"], "id"), ["parcel-1"]);
    let made = cluster.get("/v1/accounts/2/transfers/parcel-1").ok();
    assert_eq!([&made["hold"], &made["timestamp"]], ["order", at]);
    assert_eq!(
        cluster.blamed("/v1/transfers", refund("more", 51, "parcel-1"))[0],
        "exceeds_original"
    );

    // With no amount it takes the rest, and its retry does not ask for the rest of that.
    let last = cluster.post(capture, json!({"id": "last"})).ok();
    assert_eq!(cluster.post(capture, json!({"id": "last"})).ok(), last);
    assert_eq!(cluster.blamed(capture, parcel("late", 1))[0], "hold_captured");
    assert_eq!(cluster.get("/v1/accounts/2/holds/order").ok()["ended_at"], last["timestamp"]);
    assert_eq!([cluster.balance(2), cluster.balance(300)], ["550", "450"]);

    let changes = cluster.get("/v1/changes").ok()["changes"].take();
    let sale = &changes.as_array().unwrap().last_chunk::<5>().unwrap().to_vec().into();
    assert_eq!(column(sale, "id"), ["order", "parcel-1", "parcel-2", "refund", "last"]);
    assert_eq!([&sale[0]["reference"], &sale[1]["hold"]], ["order-9", "order"]);
    assert_eq!(
        [&sale[3]["reverses"]["id"], &sale[3]["effective_at"]],
        ["parcel-1", "1798675200000000000"]
    );
}

#[test]
fn a_capture_of_the_rest_takes_what_a_rival_leaves() {
    let cluster = Cluster::split();
    let held = legs(&[(2, -20), (300, 18), (400, 2)]);
    for round in 0..40 {
        let hold = json!({"id": format!("h{round}"), "legs": held, "expires_in_ms": 3_600_000});
        cluster.post("/v1/holds", hold).ok();
        let capture = format!("/v1/accounts/2/holds/h{round}/capture");
        let fee = json!({"id": format!("fee{round}"), "legs": legs(&[(2, -1), (400, 1)]), "final": false});
        std::thread::scope(|scope| {
            scope.spawn(|| cluster.post(&capture, fee));
            cluster.post(&capture, json!({})).ok();
        });
    }
    assert_eq!([2, 300, 400].map(|account| cluster.balance(account)), ["200", "720", "80"]);
}

#[test]
fn a_named_capture_that_was_declined_is_found_with_its_reason() {
    let cluster = Cluster::split();
    let held = legs(&[(2, -100), (300, 100)]);
    cluster.post("/v1/holds", json!({"id": "h", "legs": held, "expires_in_ms": 3_600_000})).ok();
    cluster.post("/v1/accounts/2/holds/h/void", json!({})).ok();
    let late = json!({"id": "late", "amount": 5, "final": false});
    assert_eq!(cluster.blamed("/v1/accounts/2/holds/h/capture", late)[0], "hold_voided");
    let found = cluster.get("/v1/accounts/2/transfers/late").ok();
    assert_eq!(
        [&found["status"], &found["reason"], &found["hold"]],
        ["declined", "hold_voided", "h"]
    );
}

#[test]
fn captures_never_exceed_any_credit_of_their_hold() {
    let cluster = Cluster::split();
    let held = legs(&[(2, -100), (300, 90), (400, 10)]);
    cluster.post("/v1/holds", json!({"id": "h", "legs": held, "expires_in_ms": 3_600_000})).ok();
    let capture = "/v1/accounts/2/holds/h/capture";
    let fee =
        |id: Value| json!({"final": id.is_null(), "id": id, "legs": legs(&[(2, -6), (400, 6)])});
    cluster.post(capture, fee("fee".into())).ok();
    assert_eq!(cluster.blamed(capture, fee("again".into())), ["exceeds_hold", "400"]);
    assert_eq!(cluster.blamed(capture, fee(Value::Null)), ["exceeds_hold", "400"]);
    cluster.post("/v1/accounts/2/holds/h/void", json!({})).ok();
    assert_eq!(cluster.get("/v1/accounts/2").ok()["available"], "994");
    let voided = cluster.get("/v1/accounts/2/holds/h").ok();
    assert_eq!([&voided["status"], &voided["captured"][0]["amount"]], ["voided", "-6"]);
}

#[test]
fn an_ordered_batch_spends_what_it_has_just_been_paid() {
    let cluster = Cluster::split();
    let mut transfers = Vec::new();
    for round in 0..20 {
        transfers.push(transfer(&format!("in-{round}"), 1, 400, 7));
        transfers.push(transfer(&format!("out-{round}"), 400, 300, 7));
    }
    transfers.extend([
        transfer("", 2, 300, 1),
        transfer("sale", 2, 300, 9),
        refund("back", 9, "sale"),
    ]);
    let results = cluster.batch("ordered", &transfers);
    let mut statuses = column(&results, "status");
    assert_eq!(statuses.remove(40), 400);
    assert_eq!(statuses, ["committed"; 42]);
    assert_eq!(cluster.batch("ordered", &transfers), results);
    let misspelt = json!({"mode": "linked", "transfers": []});
    assert_eq!(cluster.post("/v1/transfers/batch", misspelt).problem(400, "invalid"), "mode");
}

#[test]
fn the_retry_of_many_ordered_refunds_goes_on_from_their_first_outcomes() {
    let cluster = Cluster::split();
    cluster.post("/v1/transfers", transfer("sale", 2, 300, 15)).ok();
    let mut refunds = Vec::from_iter((0..20).map(|it| refund(&format!("back-{it}"), 1, "sale")));
    (refunds[2], refunds[3]) = (json!({"id": 7}), transfer("funding", 1, 2, 1));
    refunds[4] = refund("too-much", 15, "sale");
    let (first, all) =
        (cluster.batch("ordered", &refunds[..12]), cluster.batch("ordered", &refunds));
    assert_eq!(all.as_array().unwrap()[..12], first.as_array().unwrap()[..]);
    assert_eq!(cluster.batch("ordered", &refunds), all);
    assert_eq!(cluster.balance(300), "0");
}

#[test]
fn an_ordered_batch_stops_at_a_name_or_an_original_that_may_yet_come() {
    let cluster = Cluster::split();
    let settled = |transfers: &[Value]| {
        crate::eventually(|| {
            let results = cluster.batch("ordered", transfers);
            let is_settled = |it: &Value| it["code"].is_null() || it["field"].is_string();
            results.as_array().unwrap().iter().all(is_settled).then_some(results)
        })
    };
    let by_name = json!([{"account": 2, "amount": -5}, {"name": "late", "amount": 5}]);
    for (early, path, awaited) in [
        (json!({"id": "wage", "legs": by_name}), "/v1/accounts", json!({"name": "late"})),
        (refund("back", 5, "sale"), "/v1/transfers", transfer("sale", 2, 300, 5)),
    ] {
        let mut transfers =
            Vec::from_iter((0..12).map(|n| transfer(&format!("{path}{n}"), 1, 2, 1)));
        transfers[1] = early;
        let results = settled(&transfers);
        assert_eq!(column(&results, "code")[..2], [Value::Null, json!("invalid")]);
        assert_eq!(column(&results, "code")[2..], ["unavailable"; 10]);
        assert_eq!(column(&results, "field")[2..], ["transfers[1]"; 10]);

        cluster.post(path, awaited).ok();
        let results = settled(&transfers);
        assert_eq!(column(&results, "status"), ["committed"; 12]);
        assert!(column(&results, "timestamp").is_sorted_by_key(|it| it.as_str().unwrap()));
    }

    let hold = with(transfer("room", 2, 300, 5), json!({"expires_in_ms": 3_600_000}));
    cluster.post("/v1/holds", hold).ok();
    let transfers = [refund("unused", 5, "room"), transfer("after", 1, 2, 1)];
    assert_eq!(column(&settled(&transfers), "status"), [400, 503]);
    cluster.post("/v1/accounts/2/holds/room/void", json!({})).ok();
    assert_eq!(column(&settled(&transfers), "status"), [json!(400), json!("committed")]);

    // An original that was declined can never commit.
    cluster.post("/v1/transfers", transfer("dear", 2, 300, 1_000_000)).expect(422);
    let results = settled(&[refund("never", 5, "dear"), transfer("next", 1, 2, 1)]);
    assert_eq!(column(&results, "status"), [json!(400), json!("committed")]);
}

#[test]
fn an_ordered_batch_that_stops_still_gives_the_receipts_that_the_rest_have() {
    let cluster = Cluster::start(1);
    let paid = cluster.post("/v1/transfers", transfer("paid", 1, 2, 1)).ok();
    let transfers =
        [refund("early", 5, "sale"), transfer("new", 1, 2, 1), transfer("paid", 1, 2, 1)];
    let results = crate::eventually(|| {
        Some(cluster.batch("ordered", &transfers)).filter(|it| it[2]["code"].is_null())
    });
    assert_eq!(column(&results, "status"), [json!(400), json!(503), json!("committed")]);
    assert_eq!(results[2]["timestamp"], paid["timestamp"]);
    cluster.get("/v1/accounts/1/transfers/new").expect(404);
}

#[test]
fn an_ordered_batch_goes_on_after_the_reversal_of_an_id_that_no_transfer_can_get() {
    let cluster = Cluster::start(1);
    cluster
        .post("/v1/holds", with(transfer("room", 2, 1, 5), json!({"expires_in_ms": 3_600_000})))
        .ok();
    cluster
        .post("/v1/accounts/2/holds/room/capture", json!({"amount": 5000, "over": true}))
        .expect(422);
    for id in ["goodbye", "again"] {
        cluster.post("/v1/accounts/300/close", json!({"id": id, "sweep_to": 1})).ok();
    }
    for (payer, id) in [(2, "room"), (300, "again")] {
        let refund =
            with(transfer("refund", 1, payer, 1), json!({"reverses": {"payer": payer, "id": id}}));
        let results = crate::eventually(|| {
            let results = cluster.batch("ordered", &[refund.clone(), transfer(id, 1, 2, 1)]);
            let is_settled = |it: &Value| it["code"].is_null() || it["field"].is_string();
            results.as_array().unwrap().iter().all(is_settled).then_some(results)
        });
        assert_eq!(column(&results, "status"), [json!(400), json!("committed")], "{id}");
    }
}

#[test]
fn an_atomic_batch_commits_whole_and_each_transfer_keeps_its_identity() {
    let cluster = Cluster::split();
    let out = with(transfer("out", 400, 300, 70), json!({"reference": "out"}));
    let transfers = [transfer("in", 2, 400, 100), out.clone(), transfer("change", 400, 2, 30)];
    let results = cluster.batch("atomic", &transfers);
    assert_eq!(column(&results, "status"), ["committed"; 3]);
    assert_eq!(column(&results, "timestamp"), vec![results[0]["timestamp"].clone(); 3]);
    assert_eq!(cluster.batch("atomic", &transfers), results);
    assert_eq!(cluster.post("/v1/transfers", out.clone()).ok(), results[1]);
    assert_eq!(cluster.get("/v1/transfers?reference=out").ok()["id"], "out");

    let entries =
        cluster.get("/v1/accounts/400/entries?order=oldest&limit=1").ok()["entries"].take();
    assert_eq!(column(&entries, "id"), ["in", "out", "change"]);
    assert_eq!(column(&entries, "balance"), ["100", "30", "0"]);
    let changes = column(&cluster.get("/v1/changes").ok()["changes"], "id");
    assert_eq!(changes[changes.len() - 3..], ["in", "out", "change"]);

    // An id that has been used fails the batch, and leaves its other ids free.
    let atomic = |transfers: &[Value]| {
        cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": transfers}))
    };
    let fresh = transfer("fresh", 2, 300, 1);
    atomic(&[fresh.clone(), out]).problem(409, "id_conflict");
    atomic(&transfers[..2]).problem(409, "id_conflict");
    for (wrong, field) in
        [(fresh.clone(), "transfers[1].id"), (refund("r", 1, "none"), "transfers[1].reverses")]
    {
        assert_eq!(atomic(&[fresh.clone(), wrong]).problem(400, "invalid"), field);
    }
    cluster.post("/v1/transfers", fresh).ok();
    assert_eq!([2, 300, 400].map(|account| cluster.balance(account)), ["929", "71", "0"]);
}

#[test]
fn an_atomic_batch_is_declined_whole_and_for_good() {
    let cluster = Cluster::split();
    // Nothing would be overdrawn in the end, but the order counts.
    let transfers =
        [transfer("a", 2, 300, 5), transfer("b", 400, 300, 9), transfer("c", 2, 400, 9)];
    let results = cluster.batch("atomic", &transfers);
    assert_eq!(column(&results, "status"), ["declined"; 3]);
    assert_eq!([&results[0]["reason"], &results[2]["reason"]], ["batch_declined"; 2]);
    assert_eq!([&results[1]["reason"], &results[1]["account"]], ["insufficient_funds", "400"]);

    cluster.post("/v1/transfers", transfer("top-up", 1, 400, 100)).ok();
    assert_eq!(cluster.batch("atomic", &transfers), results);
    for (place, transfer) in transfers.into_iter().enumerate() {
        assert_eq!(cluster.post("/v1/transfers", transfer).expect(422), results[place]);
    }
    assert_eq!(cluster.balance(300), "0");
    assert_eq!(cluster.run("transfer batch d,300=-1,2=1 e,2=-1,300=1 --atomic").unwrap_err().0, 3);
    cluster.run("transfer batch f,2=-1,300=1 g,300=-1,2=1 --atomic").unwrap();
    cluster.run("transfer batch h,2=-1,300=1 i,300=-1,2=1").unwrap();
}

/// Bug 286.
#[test]
fn an_atomic_batch_of_one_takes_neither_force_nor_a_sweep() {
    let cluster = Cluster::split();
    for field in ["force", "up_to"] {
        let only = [with(transfer(field, 2, 300, 5), json!({field: true}))];
        let new = cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": only}));
        assert_eq!(new.problem(400, "invalid"), format!("transfers[0].{field}"));
        // Such a batch may be the retry of one that an earlier release committed.
        let stored = cluster.post("/v1/transfers", only[0].clone()).ok();
        assert_eq!(cluster.batch("atomic", &only)[0], stored);
    }
}

#[test]
fn the_largest_atomic_batch_commits() {
    let cluster = Cluster::split();
    let hop = |n: usize| {
        let (from, to) = [(2, 300), (300, 400), (400, 2)][n % 3];
        let extras = json!({"reference": format!("{n:0128}"), "metadata": "m".repeat(500)});
        with(transfer(&format!("{n:0128}"), from, to, 1000), extras)
    };
    let results = cluster.batch("atomic", &(0..1000).map(hop).collect::<Vec<_>>());
    assert_eq!(column(&results, "status"), ["committed"; 1000]);
    let entries = cluster.get("/v1/accounts/300/entries?details=true").ok()["entries"].take();
    assert_eq!((entries.as_array().unwrap().len(), cluster.balance(300)), (667, "1000".into()));
}

#[test]
fn a_statement_reads_the_same_from_either_end_and_can_have_details() {
    let cluster = Cluster::split();
    let sales: Vec<_> = (0..150).map(|n| transfer(&format!("sale-{n}"), 1, 300, 1)).collect();
    cluster.batch("independent", &sales);
    cluster.sell();
    let read = |query: &str| {
        let (mut entries, mut cursor) = (Vec::new(), String::new());
        loop {
            let page =
                cluster.get(&format!("/v1/accounts/300/entries?{query}&cursor={cursor}")).ok();
            entries.extend(page["entries"].as_array().unwrap().clone());
            let Some(next) = page["next"].as_str() else { return entries };
            cursor = next.into();
        }
    };
    let mut all = read("limit=1000");
    all.reverse();
    assert_eq!(all.len(), 153);
    for limit in [1, 7, 1000] {
        assert_eq!(read(&format!("order=oldest&limit={limit}")), all);
    }
    let [after, through] = [20, 90].map(|place| all[place]["timestamp"].as_str().unwrap());
    assert_eq!(
        read(&format!("order=oldest&limit=9&after={after}&through={through}")),
        all[21..=90]
    );

    let mut detailed = read("details=true");
    for entry in detailed.iter_mut().take(2).map(|it| it.as_object_mut().unwrap()) {
        let [payer, id] = ["payer", "id"].map(|field| entry[field].as_str().unwrap());
        let transfer = cluster.get(&format!("/v1/accounts/{payer}/transfers/{id}")).ok();
        for field in ["legs", "reverses", "hold"] {
            assert_eq!(entry.remove(field).unwrap_or_default(), transfer[field]);
        }
    }
    let extras = json!({"reference": "return-9", "effective_at": "1798675200000000000"});
    assert_eq!(detailed[0], with(all[152].clone(), extras));
    assert_eq!(detailed[1], with(all[151].clone(), json!({"metadata": {"n": 9}})));
    assert_eq!(cluster.get("/v1/accounts/300/entries?order=asc").problem(400, "invalid"), "order");
    cluster.get("/v1/accounts/9/entries?order=oldest").problem(404, "not_found");

    let bulky =
        |n| with(transfer(&format!("b{n}"), 1, 300, 1), json!({"metadata": "m".repeat(16_000)}));
    cluster.batch("independent", &(0..100).map(bulky).collect::<Vec<_>>());
    let page = cluster.get("/v1/accounts/300/entries?details=true&limit=1000").ok();
    assert!(page["entries"].as_array().unwrap().len() < 100);
    assert_eq!(read("details=true&order=oldest&limit=1000").len(), 253);
}

#[test]
fn a_currency_may_have_a_longer_code() {
    let cluster = Cluster::start(1);
    for (id, currency) in [(10, "USDC"), (11, "USDC"), (12, "USD")] {
        let account = json!({"id": id, "currency": currency, "allow_negative": true});
        cluster.post("/v1/accounts", account).ok();
    }
    let coins = |id, to: u64| {
        let leg =
            |account, amount| json!({"account": account, "amount": amount, "currency": "USDC"});
        json!({"id": id, "legs": [leg(10, -5), leg(to, 5)]})
    };
    cluster.post("/v1/transfers", coins("mint", 11)).ok();
    assert_eq!(cluster.blamed("/v1/transfers", coins("mix", 12)), ["currency_mismatch", "12"]);
    assert_eq!(cluster.get("/v1/accounts/10/transfers/mint").ok()["legs"][1]["currency"], "USDC");
    assert_eq!(
        cluster.post("/v1/audits", json!({})).ok()["totals"],
        json!({"USD": "0", "USDC": "0"})
    );
    cluster.post("/v1/accounts/11/freeze", json!({"id": "frozen"})).ok();
}

#[tokio::test]
async fn a_stream_takes_reversals_batches_and_references() {
    let cluster = Cluster::start(1);
    cluster.sell();
    let mut exchange = Exchange::open(&cluster.node(1), None).await;
    let reverses = Some(TransferKey { payer: 2, id: "parcel-1".into() });
    let transfers = vec![pay("a", 1, 1), pay("b", 2000, 2000)];
    let find = |reference: &str| FindRequest { reference: reference.into() };
    for (call, expected) in [
        (Call::CreateTransfer(Transfer { reverses, ..pay("r", -51, -51) }), "exceeds_original"),
        (Call::FindTransfer(find("return-9")), "committed"),
        (Call::FindTransfer(find("order-9")), "not_found"),
        (Call::FindHold(find("order-9")), "held"),
        (
            Call::CreateTransfers(CreateTransfersRequest {
                transfers,
                mode: Some("ordered".into()),
            }),
            "committed insufficient_funds",
        ),
    ] {
        assert_eq!(gist(&exchange.ask(call).await.unwrap()), expected);
    }
}

#[test]
fn the_command_line_goes_on_with_an_order_after_a_restore() {
    let (old, archive) = (Cluster::start(1), tempfile::tempdir().unwrap());
    old.sell();
    old.run(&format!("backup --to {}", archive.path().display())).unwrap();
    let new = Cluster::empty(1, Options::default());
    new.run(&format!("restore --from {}", archive.path().display())).unwrap();

    let declined = |line: &str| new.run(line).unwrap_err().0 == 3;
    assert_eq!(new.run("transfer find return-9").unwrap()["effective_at"], "1798675200000000000");
    assert!(declined("transfer send 1=-1 2=1 --reference order-9"));
    assert!(declined("transfer send 300=-51 2=51 --reverses 2/parcel-1"));
    new.run("transfer send 300=-50 2=50 --reverses 2/parcel-1 --effective-at 2027-01-01").unwrap();
    assert!(declined("hold capture 2 order --amount 201 --capture-id p3 --keep-rest"));
    new.run("hold capture 2 order --amount 200 --capture-id p4 --keep-rest").unwrap();
    let captures = new.run("hold find order-9").unwrap()["captures"].take();
    assert_eq!(column(&captures, "id"), ["parcel-1", "parcel-2", "p4"]);
    let entries = new.run("statement 300 --oldest-first --details").unwrap()["entries"].take();
    assert_eq!([&entries[0]["id"], &entries[2]["reference"]], ["parcel-1", "return-9"]);
}
