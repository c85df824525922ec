//! Payments and holds whose payer is a tenant's, and that have legs outside its span (bug 1220).

use tally_client::{Hold, TransferKey};
use tally_types::{Outcome, Refusal, Scanned, Timestamp};

use super::{
    excerpts::{hidden, legs, plain},
    *,
};

const HOUR: u64 = 3_600_000;

/// Both tenants pay, and both the house and the first tenant are paid.
fn shared(id: &str, times: i64) -> Value {
    let all = [(1000, -2), (2000, -1), (1, 1), (1001, 2)].map(|it| (it.0, it.1 * times));
    json!({"id": id, "legs": legs(&all)})
}

fn with(mut body: Value, more: Value) -> Value {
    body.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    body
}

impl Platform {
    /// Adds such a write of each kind.
    fn sharing() -> Self {
        let it = Self::start();
        let post = |path: &str, body| it.post(&it.admin, path, body).ok();
        post(
            "transfers",
            json!({"id": "more", "legs": legs(&[(1, -200), (1000, 100), (2000, 100)])}),
        );
        post("transfers", with(transfer("swept", 1001, 1, 99), json!({"up_to": true})));
        post("transfers", with(shared("paid", 2), json!({"reference": "paid", "tags": ["s"]})));
        post("transfers", transfer("fee", 1000, 1, 1));
        let transfers = [shared("b", 1), transfer("a", 1000, 2001, 1)];
        post("transfers/batch", json!({"mode": "atomic", "transfers": transfers}));
        for id in ["held", "voided"] {
            post("holds", with(shared(id, 4), json!({"expires_in_ms": HOUR, "tags": ["s"]})));
        }
        post("accounts/1000/holds/held/adjust", shared("raise", 5));
        for part in
            [shared("part", 1), transfer("own", 1000, 1001, 2), transfer("theirs", 2000, 1, 1)]
        {
            post("accounts/1000/holds/held/capture", with(part, json!({"final": false})));
        }
        post("accounts/1000/holds/voided/void", json!({}));
        it
    }

    /// What the first tenant's auditor finds in a scan of all its records.
    async fn scanned(&self) -> Vec<(tally_types::Key, tally_types::Record)> {
        let client = self.lab.connect(&self.token("auditor", "1000-1999")).await.unwrap();
        let at = client.balance(AccountId(1000), When::Now).await.unwrap().timestamp;
        let span = keys::span_of(AccountId(1000), AccountId(1999)).into();
        let scan = DataRequest::Scan { span, at, kind: ScanKind::Records(Timestamp::ZERO) };
        match client.cluster().call(scan.into(), Via::Route).await {
            Ok(Response::Scanned { result: Scanned::Records(all), next: None }) => all,
            other => panic!("{other:?}"),
        }
    }
}

fn between(id: &str, from: u64, to: u64, amount: i64) -> Transfer {
    let legs = [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

#[test]
fn a_tenant_that_is_the_payer_sees_all_but_the_outsiders_legs() {
    let it = Platform::sharing();
    let since = it.get(&it.admin, "accounts/1/transfers/more").ok()["timestamp"].take();
    for path in [
        "accounts/1000/transfers/paid",
        "accounts/1000/transfers/fee",
        "accounts/1001/transfers/swept",
        "accounts/1000/transfers/b",
        "accounts/1000/transfers/part",
        "accounts/1000/transfers/own",
        "accounts/1000/transfers/theirs",
        "accounts/1000/holds",
        "accounts/1000/holds/held",
        "accounts/1000/holds/voided",
        "holds?tag=s",
        "transfers?tag=s",
        "transfers?reference=paid",
    ] {
        let mut whole = it.get(&it.admin, path).ok();
        hidden(&mut whole);
        assert_eq!(plain(&it.get(&it.apps[0], path).ok()), plain(&whole), "{path}");
    }
    let path = format!("changes?since={}", since.as_str().unwrap());
    let feed = |token: &str| it.get(token, &path).ok()["changes"].take();
    let mut whole = feed(&it.admin);
    hidden(&mut whole);
    assert_eq!(plain(&feed(&it.apps[0])), plain(&whole));

    #[cfg(feature = "sql")]
    {
        let auditor = it.token("auditor", "1000-1999");
        let dsn = format!("{} password={auditor}", sql::dsn(&it.lab.0.node(1)));
        let query = "SELECT account, amount FROM hold_legs WHERE id = 'held' ORDER BY 1";
        assert_eq!(sql::psql(&dsn, query).unwrap(), "1000|-10\n1001|10");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_routing_tenant_gets_no_outsiders_leg_in_a_record_or_an_allowance() {
    let it = Platform::sharing();
    let client = it.lab.connect(&it.apps[0]).await.unwrap();
    let is_own = |it: &Transfer| it.legs().iter().all(|leg| (1000..2000).contains(&leg.account.0));
    // Its own legs of that payment sum to zero, but are no retry of it.
    let again = between("paid", 1000, 1001, 4).with_reference(Reference::new("paid").unwrap());
    let hold = Hold::new(between("held", 1000, 1001, 8), Duration::from_secs(1)).unwrap();
    for request in [again.request(), Transfer::find_request(AccountId(1000), again.id())] {
        let answer = client.cluster().call(request, Via::Route).await.unwrap();
        assert!(is_own(&Transfer::found(again.id(), answer).unwrap().unwrap().0));
    }
    for transfer in [again, between("b", 1000, 1001, 2), between("fee", 1000, 1001, 1)] {
        assert!(matches!(client.transfer(&transfer).await, Err(Error::IdConflict(_))));
    }
    assert!(matches!(client.hold(&hold).await, Err(Error::IdConflict(_))));
    let held = client.find_hold_now(AccountId(1000), hold.transfer().id()).await.unwrap();
    assert!(held.unwrap().value.terms.legs().iter().map(|leg| leg.amount).eq([-10, 10]));
    let records = it.scanned().await;
    let transfers = records.iter().filter_map(|(key, it)| Transfer::from_record(key, it).unwrap());
    assert_eq!(transfers.inspect(|it| assert!(is_own(&it.0), "{it:?}")).count(), 9);

    let under = [&[keys::ALLOWANCE_PREFIX][..], &1000u64.to_be_bytes()].concat();
    let captured = tally_types::Key::concat(&[&under, b"\x01held\xff", &1u64.to_be_bytes()]);
    let read = DataRequest::Read { key: captured, when: When::Now };
    let answer = client.cluster().call(read.into(), Via::Route).await;
    assert_eq!(answer, Err(Failure::Denied(Denial::Forbidden)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_sees_a_shared_decline_only_if_it_is_about_its_own_account() {
    let it = Platform::sharing();
    let post = |path: &str, body| it.post(&it.admin, path, body);
    let found = |path: &str| it.get(&it.apps[0], &format!("accounts/1000/{path}"));
    let paying = |id: &str, own: i64, other: i64| json!({"id": id, "legs": legs(&[(1000, -1), (1001, -own), (2000, -other), (1, 1 + own + other)])});
    for (id, own, other) in [("mine", 999, 1), ("yours", 1, 999)] {
        post("transfers", paying(id, own, other)).expect(422);
        let hold = paying(&format!("{id}-hold"), own, other);
        post("holds", with(hold, json!({"expires_in_ms": HOUR}))).expect(422);
    }
    let over = |id: &str, from| with(transfer(id, from, 1001, 9), json!({"final": false}));
    post("accounts/1000/holds/held/capture", over("my-part", 1000)).expect(422);
    post("accounts/1000/holds/held/capture", over("your-part", 2000)).expect(422);
    post(
        "transfers/batch",
        json!({"mode": "atomic", "transfers": [paying("first", 1, 1), paying("last", 999, 1)]}),
    );
    post("transfers", payment("taken", 1000, 1, "fund-2000-0")).expect(422);
    post("accounts/2001/freeze", json!({"id": "f"})).ok();
    post("transfers", transfer("frozen", 1000, 2001, 1)).expect(422);
    post("transfers", json!({"id": "low", "legs": legs(&[(1, -1), (1000, -1), (2001, 2)])}))
        .expect(422);
    let transfers = [transfer("inside", 1000, 1001, 1), transfer("outside", 1, 2001, 1)];
    post("transfers/batch", json!({"mode": "atomic", "transfers": transfers}));

    for path in ["holds/mine-hold".into()].into_iter().chain(
        ["mine", "my-part", "first", "last", "taken", "inside"].map(|id| format!("transfers/{id}")),
    ) {
        let mut whole = it.get(&it.admin, &format!("accounts/1000/{path}")).ok();
        assert_eq!(whole["status"], "declined", "{path}");
        hidden(&mut whole);
        assert_eq!(plain(&found(&path).ok()), plain(&whole), "{path}");
    }
    for path in ["transfers/yours", "holds/yours-hold", "transfers/your-part", "transfers/frozen"] {
        found(path).problem(404, "not_found");
    }
    it.get(&it.apps[0], "accounts/1001/transfers/yours").problem(404, "not_found");
    it.post(&it.apps[0], "transfers", transfer("yours", 1000, 1001, 1)).problem(409, "id_conflict");
    // Only a mismatch has a row's value, and none of the tenant's own rows gave one.
    for (key, record) in it.scanned().await {
        if let Outcome::Refused { why, .. } = &record.outcome {
            assert!(!matches!(why.step().1, Refusal::Mismatch { .. }), "{key:?}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_reverses_its_own_part_of_a_shared_payment() {
    let it = Platform::sharing();
    let client = it.lab.connect(&it.apps[0]).await.unwrap();
    // The capture `own` has only the tenant's legs, though its hold has others.
    for (id, moved) in [("paid", 4), ("part", 2), ("own", 2)] {
        let original = TransferKey { payer: AccountId(1000), id: TransferId::new(id).unwrap() };
        let refund = between(&format!("routed-{id}"), 1001, 1000, moved - 1);
        let refund = client.reversal(refund, &original).await.unwrap();
        assert_eq!(client.transfer(&refund).await.unwrap().status, Status::Committed);
        let reverses = json!({"reverses": {"payer": 1000, "id": id}});
        let refund =
            |step: &str| with(transfer(&format!("{step}-{id}"), 1001, 1000, 1), reverses.clone());
        it.post(&it.apps[0], "holds", with(refund("hold"), json!({"expires_in_ms": HOUR}))).ok();
        it.post(&it.apps[0], &format!("accounts/1001/holds/hold-{id}/capture"), json!({})).ok();
        let more = it.post(&it.apps[0], "transfers", refund("more"));
        assert_eq!(more.expect(422)["reason"], "exceeds_original");
    }
    it.post(&it.apps[0], "accounts/1000/holds/held/void", json!({})).problem(403, "forbidden");
    it.lab.0.run("range verify --transactions").unwrap();
}
