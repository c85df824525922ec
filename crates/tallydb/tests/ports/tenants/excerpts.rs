//! Payments and holds that debit a tenant's accounts, and whose payer is the house.

use tally_client::Hold;

use super::*;

/// The house pays 7 of every 10, and is paid 2 of them back.
fn subsidised(id: &str, times: i64) -> Value {
    let legs = [(1, -7), (1000, -2), (1001, -1), (2, 2), (1002, 8)];
    let legs = legs.map(|(account, amount)| json!({"account": account, "amount": amount * times}));
    json!({"id": id, "legs": legs})
}

fn labelled(id: &str, more: Value) -> Value {
    let mut body = subsidised(id, 2);
    (body["reference"], body["tags"], body["metadata"]) =
        (id.into(), json!(["s"]), json!({"a": 1}));
    body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    body
}

impl Platform {
    /// Adds a subsidised write of each kind.
    fn subsidising() -> Self {
        let it = Self::start();
        let post = |path: &str, body| it.post(&it.admin, path, body).ok();
        post("accounts/batch", json!({"accounts": [{"id": 2}, {"id": 1002}]}));
        post("transfers", transfer("more", 1, 1001, 100));
        post("admin/split", json!({"account": 1001}));
        post("transfers", labelled("paid", json!({"effective_at": "2026-01-01", "force": true})));
        let transfers = ["b", "a"].map(|id| labelled(id, json!({})));
        post("transfers/batch", json!({"mode": "atomic", "transfers": transfers}));
        for id in ["held", "voided", "captured", "given"] {
            post("holds", labelled(id, json!({"expires_in_ms": 3_600_000})));
        }
        post("accounts/1/holds/held/adjust", subsidised("raise", 3));
        let mut part = subsidised("part", 1);
        part["final"] = false.into();
        post("accounts/1/holds/held/capture", part);
        post("accounts/1/holds/voided/void", json!({}));
        post("accounts/1/holds/captured/capture", json!({}));
        post(
            "accounts/1/holds/given/capture",
            json!({"legs": transfer("", 1, 2, 99)["legs"], "over": true}),
        );
        it
    }
}

/// Takes the outsiders' legs out of an unconfined token's answer.
pub(super) fn hidden(value: &mut Value) {
    match value {
        Value::Array(items) => {
            items.retain(|it| {
                it["amount"].is_null()
                    || !["1", "2", "2000", "2001"].iter().any(|id| it["account"] == *id)
            });
            items.iter_mut().for_each(hidden);
        }
        Value::Object(fields) => fields.values_mut().for_each(hidden),
        _ => {}
    }
}

/// Leaves out the moment of the read, and empty lists, as the feed does.
pub(super) fn plain(value: &Value) -> Value {
    match value {
        Value::Array(items) => items.iter().map(plain).collect(),
        Value::Object(fields) => {
            let kept = fields.iter().filter(|(name, it)| *name != "as_of" && **it != json!([]));
            kept.map(|(name, it)| (name.clone(), plain(it))).collect()
        }
        other => other.clone(),
    }
}

#[test]
fn a_tenant_finds_all_that_debits_its_accounts_and_no_outsiders_leg() {
    let it = Platform::subsidising();
    let [app, stranger] = &it.apps;
    for path in [
        "accounts/1001/holds",
        "holds?tag=s",
        "transfers?tag=s",
        "transfers?reference=paid",
        "transfers?reference=captured",
        "holds?reference=held",
        "accounts/1001/transfers/part",
        "accounts/1000/holds/voided",
        "accounts/1002/entries?details=true",
    ] {
        let mut whole = it.get(&it.admin, path).ok();
        hidden(&mut whole);
        assert_eq!(plain(&it.get(app, path).ok()), plain(&whole), "{path}");
        let answer = it.get(stranger, path);
        assert!(answer.status < 500 && !answer.text.contains("amount"), "{}", answer.text);
    }

    let after = it.get(&it.admin, "accounts/1/transfers/more").ok()["timestamp"].take();
    let feed = |token: &str, span: &str| {
        it.get(token, &format!("changes?since={}{span}", after.as_str().unwrap())).ok()["changes"]
            .take()
    };
    let mut whole = feed(&it.admin, "");
    hidden(&mut whole);
    assert_eq!(plain(&feed(app, "")), plain(&whole));
    assert_eq!(feed(app, "&last_account=1000"), feed(app, ""));
    assert_eq!(feed(app, "&first_account=1001"), json!([]));
    assert_eq!(feed(&it.admin, "&first_account=1000&last_account=1999"), json!([]));
    assert_eq!(feed(stranger, ""), json!([]));

    let again = it.post(app, "transfers", payment("again", 1001, 1002, "paid"));
    assert_eq!(again.expect(422)["reason"], "reference_taken");
    it.post(stranger, "transfers", payment("again", 2000, 2001, "paid")).ok();
    for (step, body) in
        [("void", json!({})), ("capture", json!({})), ("adjust", subsidised("x", 1))]
    {
        it.post(app, &format!("accounts/1000/holds/held/{step}"), body).problem(403, "forbidden");
    }

    #[cfg(feature = "sql")]
    {
        let auditor = it.token("auditor", "1000-1999");
        let dsn = format!("{} password={auditor}", sql::dsn(&it.lab.0.node(1)));
        for (query, rows) in [
            (
                "id, amount FROM transfers WHERE payer = 1 ORDER BY timestamp, position",
                "paid|4 b|4 a|4 part|2 captured|4 given|0",
            ),
            ("id FROM transfers WHERE reference = 'paid' AND status = 'committed'", "paid"),
            ("count(*) FROM tagged_transfers WHERE tag = 's'", "6"),
            (
                "id, status, amount FROM holds ORDER BY id",
                "captured|captured|4 given|captured|4 held|held|6 voided|voided|4",
            ),
            (
                "account, amount FROM hold_legs WHERE id = 'held' ORDER BY 1",
                "1000|-6 1001|-3 1002|24",
            ),
        ] {
            assert_eq!(
                sql::psql(&dsn, &format!("SELECT {query}")).unwrap().replace('\n', " "),
                rows
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_routing_tenant_reads_excerpts_on_many_pages_and_nobody_can_store_one() {
    let it = Platform::subsidising();
    let (client, id) = (it.lab.connect(&it.apps[0]).await.unwrap(), TransferId::new("a").unwrap());
    let (excerpt, _) = client.find_transfer(AccountId(1001), &id).await.unwrap().unwrap();
    assert!(excerpt.legs().iter().map(|leg| leg.account.0).eq([1000, 1001, 1002]));
    let find = Transfer::find_request(AccountId(1), &id);
    let Ok(Response::Record(Some(record))) = client.cluster().call(find, Via::Route).await else {
        panic!("it has an excerpt")
    };
    let forged = tally_types::Transaction { memo: record.memo, ..excerpt.transaction() };
    let held = Hold::new(excerpt.clone(), Duration::from_secs(1)).unwrap();
    for transaction in [forged, excerpt.transaction(), held.transaction()] {
        assert!(tally_ledger::admit(&DataRequest::Commit(transaction.into()).into()).is_err());
    }

    let after = client.balance(AccountId(1000), When::Now).await.unwrap().timestamp;
    let ids = Vec::from_iter((0..150).map(|number| format!("large-{number}")));
    for id in &ids {
        let mut large = subsidised(id, 1);
        (large["force"], large["metadata"]) = (true.into(), "m".repeat(16_000).into());
        it.post(&it.admin, "transfers", large).ok();
    }
    let (mut feed, mut fed) =
        (client.feed(ALL_ACCOUNTS, Some(tally_client::Start::Since(after))).unwrap(), Vec::new());
    loop {
        match feed.next(100, Duration::ZERO).await.unwrap().events {
            events if events.is_empty() => break,
            events => fed
                .extend(events.iter().map(|it| tally_server::proto::Change::from(it).id.unwrap())),
        }
    }
    assert_eq!(fed, ids);
}

pub(super) fn legs(amounts: &[(u64, i64)]) -> Value {
    amounts.iter().map(|(account, amount)| json!({"account": account, "amount": amount})).collect()
}

/// Bug 419.
#[test]
fn a_tenants_scans_have_each_capture_of_a_hold_that_debits_it() {
    let it = Platform::subsidising();
    let app = &it.apps[0];
    let after = it.get(&it.admin, "accounts/1").ok()["timestamp"].take();
    let captures = [
        ("pays-it", legs(&[(1, -2), (1002, 2)])),
        ("passes-it-by", legs(&[(1, -1), (2, 1)])),
        ("second-account", legs(&[(1001, -1), (1002, 1)])),
    ];
    for (id, legs) in &captures {
        let capture = json!({"id": id, "final": false, "legs": legs});
        it.post(&it.admin, "accounts/1/holds/held/capture", capture).ok();
        it.get(app, &format!("accounts/1001/transfers/{id}")).ok();
    }
    let feed = |token: &str| {
        it.get(token, &format!("changes?since={}", after.as_str().unwrap())).ok()["changes"].take()
    };
    let mut whole = feed(&it.admin);
    assert_eq!(ids(&whole), captures.map(|it| it.0));
    hidden(&mut whole);
    assert_eq!(plain(&feed(app)), plain(&whole));
    assert_eq!(feed(&it.apps[1]), json!([]));

    #[cfg(feature = "sql")]
    {
        let auditor = it.token("auditor", "1000-1999");
        let dsn = format!("{} password={auditor}", sql::dsn(&it.lab.0.node(1)));
        let query = "SELECT id FROM transfers WHERE hold = 'held' ORDER BY timestamp";
        assert_eq!(sql::psql(&dsn, query).unwrap(), "part\npays-it\npasses-it-by\nsecond-account");
    }
}

#[test]
fn a_tenant_finds_no_outsiders_decline_under_its_own_account() {
    let it = Platform::subsidising();
    let mut large = subsidised("transfer", 1000);
    it.post(&it.admin, "transfers", large.clone()).expect(422);
    (large["id"], large["expires_in_ms"]) = ("hold".into(), 60_000.into());
    it.post(&it.admin, "holds", large).expect(422);
    for path in ["accounts/1001/transfers/transfer", "accounts/1001/holds/hold"] {
        it.get(&it.admin, path).ok();
        it.get(&it.apps[0], path).problem(404, "not_found");
    }
}

#[test]
fn a_tenants_reversal_with_a_leg_outside_is_forbidden() {
    let it = Platform::subsidising();
    for (payer, id, from, to) in [(1000, "paid", 1002, 1), (1000, "sale-1000", 1001, 2000)] {
        let mut refund = transfer("refund", from, to, 1);
        refund["reverses"] = json!({"payer": payer, "id": id});
        it.post(&it.apps[0], "transfers", refund).problem(403, "forbidden");
    }
}

#[test]
fn a_tenant_may_only_void_its_hold_that_reverses_an_outsiders_payment() {
    let it = Platform::subsidising();
    let mut dispute = transfer("dispute", 1002, 1000, 4);
    (dispute["reverses"], dispute["expires_in_ms"]) =
        (json!({"payer": 1, "id": "paid"}), 3_600_000.into());
    it.post(&it.admin, "holds", dispute.clone()).ok();
    let step =
        |step, body| it.post(&it.apps[0], &format!("accounts/1002/holds/dispute/{step}"), body);
    step("capture", json!({})).problem(403, "forbidden");
    step("adjust", json!({"id": "a", "expires_in_ms": 1})).problem(403, "forbidden");
    assert_eq!(step("void", json!({})).ok()["status"], "voided");
    dispute["id"] = "again".into();
    it.post(&it.apps[0], "holds", dispute.clone()).problem(403, "forbidden");
    it.post(&it.admin, "holds", dispute).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_amount_of_a_captures_excerpt_is_that_of_the_first_account_that_it_debits() {
    let it = Platform::subsidising();
    let capture = json!({"id": "c", "final": false, "legs": legs(&[(1001, -2), (1002, 2)])});
    it.post(&it.admin, "accounts/1/holds/held/capture", capture).ok();
    for (token, amount) in [(&it.apps[0], 2), (&it.admin, 0)] {
        let (client, id) = (it.lab.connect(token).await.unwrap(), TransferId::new("c").unwrap());
        let (capture, _) = client.find_transfer(AccountId(1001), &id).await.unwrap().unwrap();
        assert_eq!(capture.payers_debit(), amount);
    }
}
