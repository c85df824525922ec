//! Tokens that are confined to a span of accounts, and the role `monitor`.

mod excerpts;
mod own_payer;
mod routes;
mod sending_again;
mod transactions;

use tally_client::{
    AccountId, AccountSpec, Cluster as _, Denial, Error, KeyRange, Leg, Reason, Reference, Status,
    Transfer, TransferId, Via, When, feed::ALL_ACCOUNTS,
};
use tally_ledger::{Tag, Tagged, keys};
use tally_security::Role;
use tally_server::proto::{GetBalancesRequest, stream_request::Call};
use tally_types::{DataRequest, Failure, Head, RangeRequest, Request, Response, ScanKind, Span};

use super::*;
use crate::{
    security::Secure,
    stream::{Exchange, gist},
    tags::{ids, tagged},
};

/// The house, which is account 1, and two tenants. Each of those has an account `given` that the house
/// opened and funded, and has paid from that to one that it named `till`, with the reference `r` and the tag `t`.
struct Platform {
    lab: Secure,
    admin: String,
    /// Of the accounts from 1000, and from 2000.
    apps: [String; 2],
}

impl Platform {
    fn start() -> Self {
        let lab = Secure::start(1);
        let mut it = Self { admin: lab.token(Role::Admin), lab, apps: Default::default() };
        it.apps = [it.token("app", "1000-1999"), it.token("app", "2000-2999")];
        it.post(&it.admin, "accounts", json!({"id": 1, "name": "house", "allow_negative": true}))
            .ok();
        for (app, first) in it.apps.iter().zip([1000, 2000]) {
            it.post(&it.admin, "accounts", json!({"id": first, "name": format!("given/{first}")}))
                .ok();
            it.post(app, "accounts", json!({"id": first + 1, "name": "till"})).ok();
            for number in 0..5 {
                let id = format!("fund-{first}-{number}");
                it.post(&it.admin, "transfers", payment(&id, 1, first, &id)).ok();
            }
            it.post(app, "transfers", payment(&format!("sale-{first}"), first, first + 1, "r"))
                .ok();
        }
        it
    }

    fn token(&self, role: &str, accounts: &str) -> String {
        let made = self
            .lab
            .0
            .run(&format!("token create {role}-{accounts} --role {role} --accounts {accounts}"));
        made.unwrap()["token"].as_str().unwrap().into()
    }

    fn get(&self, token: &str, path: &str) -> Answer {
        self.lab.ask(1, token, &format!("GET /v1/{path}"), Value::Null)
    }

    fn post(&self, token: &str, path: &str, body: Value) -> Answer {
        self.lab.ask(1, token, &format!("POST /v1/{path}"), body)
    }
}

fn payment(id: &str, from: u64, to: u64, reference: &str) -> Value {
    let mut sent = tagged(id, from, to, &["t"]);
    sent["reference"] = reference.into();
    sent
}

#[cfg(feature = "sql")]
#[test]
fn a_tenants_entries_have_the_business_date_of_a_deposit_from_outside() {
    let it = Platform::start();
    let mut deposit = transfer("deposit", 1, 1000, 7);
    deposit["effective_at"] = "2025-12-31".into();
    it.post(&it.admin, "transfers", deposit).ok();
    let dsn =
        format!("{} password={}", sql::dsn(&it.lab.0.node(1)), it.token("auditor", "1000-1999"));
    let query = "SELECT id, business_date FROM entries WHERE business_date < '2026-01-01'";
    assert_eq!(sql::psql(&dsn, query).unwrap(), "deposit|2025-12-31");
}

#[test]
fn a_tenant_cannot_pass_its_feed_off_as_an_export() {
    let it = Platform::start();
    let auditor = it.token("auditor", "1000-1999");
    let output = it.lab.command(&format!("export --token {auditor}")).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && complaint.contains("cannot be confined"), "{complaint}");
    assert_eq!(output.stdout, b"");
}

#[test]
fn a_tenant_reaches_no_account_outside_its_span() {
    let it = Platform::start();
    let (app, treasurer) = (&it.apps[0], &it.token("treasurer", "1000-1999"));
    let mut deposit = transfer("deposit", 1000, 1, 5);
    deposit["expires_in_ms"] = 600_000.into();
    it.post(&it.admin, "holds", deposit.clone()).ok();
    let before = it.get(&it.admin, "changes").ok()["changes"].take();
    for (path, body) in [
        ("transfers", transfer("steal", 1, 1000, 1)),
        ("transfers", transfer("give", 1000, 2000, 1)),
        (
            "transfers/batch",
            json!({"mode": "atomic", "transfers": [transfer("a", 1000, 1001, 1), transfer("b", 1, 1000, 1)]}),
        ),
        ("holds", deposit),
        ("accounts/1000/holds/deposit/void", json!({})),
        ("accounts/1000/holds/deposit/adjust", json!({"id": "a", "expires_in_ms": 1})),
        ("accounts", json!({"id": 999})),
        ("accounts", json!({"id": 2002, "allow_negative": true})),
        ("accounts", json!({"id": 2002, "name": "n"})),
        ("accounts/2000/freeze", json!({"id": "f"})),
        ("accounts/1001/close", json!({"id": "c", "sweep_to": 1})),
        ("balances", json!({"accounts": [1000, 2000]})),
    ] {
        assert_eq!(
            it.post(treasurer, path, body.clone()).json["code"],
            "forbidden",
            "{path} {body}"
        );
    }
    for mode in ["independent", "ordered"] {
        let transfers = [transfer("a", 1, 1000, 1), transfer("b", 1, 1000, 1)];
        let answer =
            it.post(app, "transfers/batch", json!({"mode": mode, "transfers": transfers})).ok();
        assert_eq!(answer["results"][0]["code"], "forbidden");
    }
    for rest in [
        "",
        "?details=true",
        "/entries",
        "/holds",
        "/metadata",
        "/transfers/fund-1000-0",
        "/transfers/none",
    ] {
        it.get(app, &format!("accounts/1{rest}")).problem(403, "forbidden");
    }
    // With no body, this read takes a shortcut round the router.
    let client = tally_lab::http_client(Some(&it.lab.credentials(app)));
    exchange(client, "GET", &it.lab.0.node(1).url("/v1/accounts/1"), "").problem(403, "forbidden");
    it.get(app, "changes?first_account=0").problem(403, "forbidden");
    assert_eq!(it.get(&it.admin, "changes").ok()["changes"], before);
    assert_eq!(it.get(&it.admin, "actions?account=2002").ok()["actions"], json!([]));

    let fed = it.get(app, "changes").ok()["changes"].take();
    let kinds: Vec<_> = fed.as_array().unwrap().iter().map(|change| &change["kind"]).collect();
    assert_eq!(kinds, ["account_opened", "account_opened", "transfer", "hold"]);
    let entries = it.get(app, "accounts/1000/entries?details=true").ok()["entries"].take();
    assert_eq!((&entries[0]["reference"], &entries[1]["reference"]), (&json!("r"), &Value::Null));
}

#[test]
fn a_tenants_statement_has_no_outsiders_legs() {
    let it = Platform::start();
    it.post(&it.admin, "transfers", payment("fee", 1000, 2000, "fee")).ok();
    let page = it.get(&it.apps[0], "accounts/1000/entries?details=true&limit=3").ok();
    let accounts = page["entries"].as_array().unwrap().iter().map(|entry| {
        Value::from_iter(entry["legs"].as_array().unwrap().iter().map(|leg| leg["account"].clone()))
    });
    assert_eq!(Value::from_iter(accounts), json!([["1000"], ["1000", "1001"], ["1000"]]));
}

#[test]
fn each_tenant_has_its_own_names_references_and_tags() {
    let it = Platform::start();
    for (app, first) in it.apps.iter().zip([1000, 2000]) {
        let sale = format!("sale-{first}");
        assert_eq!(it.get(app, "accounts?name=till").ok()["id"], (first + 1).to_string());
        assert_eq!(it.get(app, &format!("accounts?name=given/{first}")).ok()["balance"], "40");
        assert_eq!(it.get(app, "transfers?reference=r").ok()["id"], sale);
        let page = it.get(app, "transfers?tag=t&limit=1").ok();
        assert_eq!((ids(&page["transfers"]), &page["next"]), (vec![sale], &Value::Null));
        let page = it.get(app, "accounts?limit=2").ok();
        assert_eq!((ids(&page["accounts"]).len(), &page["next"]), (2, &Value::Null));
        it.get(app, "accounts?name=house").problem(404, "not_found");
        it.get(app, "transfers?reference=fund-1000-0").problem(404, "not_found");
        it.post(app, "transfers", payment("free", first, first + 1, "fund-1000-0")).ok();
    }
    let app = &it.apps[0];
    it.post(&it.admin, "transfers", payment("old", 1000, 1001, "before")).ok();
    for taken in ["r", "before"] {
        assert_eq!(
            it.post(app, "transfers", payment(taken, 1000, 1001, taken)).expect(422)["reason"],
            "reference_taken"
        );
    }
    assert_eq!(it.post(app, "accounts", json!({"name": "given/1000"})).ok()["status"], "exists");
    assert_eq!(ids(&it.get(&it.admin, "accounts?prefix=till").ok()["accounts"]), ["1001", "2001"]);

    let small = it.token("app", "7-9");
    let open = |name: &str| it.post(&small, "accounts", json!({"name": name}));
    let mut picked = ids(&["house", "a", "b"].map(|name| open(name).ok()).into());
    picked.sort();
    assert_eq!(picked, ["7", "8", "9"]);
    assert_eq!(open("c").problem(400, "invalid"), "id");
    it.lab.0.run("range verify --transactions").unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenants_name_and_reference_bind_an_unconfined_token_in_its_span_for_good() {
    let it = Platform::start();
    it.lab.revoke("app-1000-1999");
    let again = it.post(&it.admin, "transfers", payment("http", 1001, 1, "r"));
    assert_eq!(again.expect(422)["reason"], "reference_taken");
    it.post(&it.admin, "accounts", json!({"id": 1005, "name": "till"})).problem(409, "id_conflict");

    let mut open = Exchange::open(&it.lab.0.node(1), Some(&it.lab.credentials(&it.admin))).await;
    let sent = serde_json::from_str(&payment("stream", 1001, 1, "r").to_string()).unwrap();
    open.ask(Call::CreateTransfer(sent)).await.unwrap();
    assert_eq!(
        it.get(&it.admin, "accounts/1001/transfers/stream").ok()["reason"],
        "reference_taken"
    );

    let client = it.lab.connect(&it.admin).await.unwrap();
    let legs = [(1, -1), (1000, -1), (2000, 2)].map(|leg| Leg::new(AccountId(leg.0), leg.1));
    let shared = Transfer::new(TransferId::new("routed").unwrap(), legs).unwrap();
    let receipt = client.transfer(&shared.with_reference(Reference::new("r").unwrap())).await;
    let taken = Status::Declined { account: AccountId(1), reason: Reason::ReferenceTaken };
    assert_eq!(receipt.unwrap().status, taken);
    let squat =
        AccountSpec::named("new".parse().unwrap()).opening(AccountId(5), Some(AccountId(1000)));
    let answer = client.cluster().call(squat.request(1), Via::Route).await;
    assert_eq!(answer, Err(Failure::Denied(Denial::Forbidden)));

    it.post(&it.admin, "transfers", payment("deposit", 1, 1000, "r")).ok();
    it.post(&it.admin, "accounts", json!({"id": 5, "name": "till"})).ok();
    it.lab.0.run("range verify --transactions").unwrap();
}

/// Bug 1224.
#[test]
fn a_token_with_a_shorter_span_cannot_give_what_its_tenants_wider_span_has() {
    let it = Platform::start();
    let short = it.token("app", "1000-1499");
    it.post(&it.admin, "accounts", json!({"id": 1700, "name": "fees", "allow_negative": true}))
        .ok();
    it.post(&it.admin, "transfers", payment("far", 1700, 1, "far")).ok();
    it.post(&it.apps[0], "accounts", json!({"id": 1701, "name": "own"})).ok();
    for name in ["fees", "own"] {
        it.post(&short, "accounts", json!({"name": name})).problem(409, "id_conflict");
    }
    let again = it.post(&short, "transfers", payment("near", 1000, 1001, "far"));
    assert_eq!(again.expect(422)["reason"], "reference_taken");
    it.post(&short, "accounts", json!({"name": "house"})).ok();
}

/// Bug 1321. The node has remembered the name for the wider token.
#[test]
fn a_span_whose_tokens_are_revoked_binds_its_tenant_no_longer() {
    let it = Platform::start();
    let short = it.token("app", "1000-1499");
    it.post(&it.admin, "accounts", json!({"id": 1700, "name": "fees", "allow_negative": true}))
        .ok();
    it.post(&it.admin, "transfers", payment("far", 1700, 1, "far")).ok();
    let payee = |token: &str, id: &str| {
        let legs = json!([{"account": 1000, "amount": -1}, {"name": "fees", "amount": 1}]);
        it.post(token, "transfers", json!({"id": id, "legs": legs})).ok();
        it.get(&it.admin, &format!("accounts/1000/transfers/{id}")).ok()["legs"][1]["account"]
            .clone()
    };
    assert_eq!(payee(&it.apps[0], "before"), "1700");
    it.lab.0.run("token revoke app-1000-1999").unwrap();
    it.post(&short, "transfers", payment("near", 1000, 1001, "far")).ok();
    it.post(&short, "accounts", json!({"id": 1002, "name": "fees"})).ok();
    assert_eq!(payee(&short, "after"), "1002");
    assert_eq!(payee(&it.token("app", "1000-1799"), "widened"), "1002");
}

/// Bug 1322. No node has been shown the wider token.
#[test]
fn a_wider_span_binds_its_tenant_as_soon_as_its_token_is_made() {
    let it = Platform::start();
    for first in [3000, 4000, 5000] {
        let short = it.token("app", &format!("{first}-{}", first + 499));
        for id in [first, first + 1, first + 600] {
            it.post(&it.admin, "accounts", json!({"id": id, "allow_negative": true})).ok();
        }
        let reference = format!("invoice-{first}");
        it.post(&short, "transfers", payment("warm", first, first + 1, "warm")).ok();
        it.post(&it.admin, "transfers", payment("one", first + 600, 1, &reference)).ok();
        it.token("app", &format!("{first}-{}", first + 999));
        let again = it.post(&short, "transfers", payment("two", first, first + 1, &reference));
        assert_eq!(again.expect(422)["reason"], "reference_taken");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_is_confined_on_a_session_and_on_a_stream() {
    let it = Platform::start();
    let client = it.lab.connect(&it.apps[0]).await.unwrap();
    let pay = |from, to| {
        let legs = [Leg::new(AccountId(from), -1), Leg::new(AccountId(to), 1)];
        Transfer::new(TransferId::new("own").unwrap(), legs).unwrap()
    };
    let (at, when) = (client.clock().await.unwrap().latest, When::Now);
    let scan = |span: Span, kind| DataRequest::Scan { span: span.into(), at, kind }.into();
    let squatter = AccountSpec::named("squat".parse().unwrap());
    let auditor = it.lab.connect(&it.token("auditor", "1000-1999")).await.unwrap();
    let forged: [Request; _] = [
        pay(1, 1000).request(),
        squatter.opening(AccountId(1005), None).request(1),
        squatter.opening(AccountId(1005), Some(AccountId(2000))).request(1),
        DataRequest::Read { key: keys::terms(AccountId(1)), when }.into(),
        DataRequest::Read { key: "t".parse::<Tag>().unwrap().key(Tagged::Transfers), when }.into(),
        DataRequest::History { key: keys::name("house", None), when, limit: 1 }.into(),
        Request::Salvage(DataRequest::Read { key: keys::account(AccountId(1)), when }.into()),
        scan(
            keys::span_of(AccountId(1000), AccountId(2000)),
            ScanKind::Commits(Default::default()),
        ),
        scan(keys::names_starting(""), ScanKind::Versions(Default::default())),
        RangeRequest::Backup(keys::span().start).into(),
    ];
    for (request, sender) in forged.iter().flat_map(|it| [(it, &client), (it, &auditor)]) {
        let answer = sender.cluster().call(request.clone(), Via::Route).await;
        assert_eq!(answer, Err(Failure::Denied(Denial::Forbidden)), "{request:?}");
    }
    let peek = DataRequest::Read { key: keys::name("house", None), when }.into();
    let peeked = client.cluster().call(peek, Via::Route).await;
    assert!(matches!(peeked, Ok(Response::Row { head, .. }) if head == Head::default()));

    let referring = pay(1000, 1001).with_reference(Reference::new("fund-2000-0").unwrap());
    assert_eq!(client.transfer(&referring).await.unwrap().status, Status::Committed);
    for reference in ["r", "fund-2000-0"] {
        let legs = [Leg::new(AccountId(1000), -1), Leg::new(AccountId(1001), 1)];
        let second = Transfer::new(TransferId::new("second").unwrap(), legs).unwrap();
        let second = second.with_reference(Reference::new(reference).unwrap());
        let (_, error) = client.commit_in_order(&[second]).await.unwrap_err();
        assert!(error.to_string().contains("reference_taken"), "{error}");
    }
    assert!((1002..2000).contains(&client.open(&squatter).await.unwrap().0.0));
    let listed = client.accounts_by_prefix("", None, 10, None).await.unwrap().value.accounts;
    assert!(listed.iter().map(|it| it.0.as_str()).eq(["given/1000", "squat", "till"]));
    let page = client.feed(ALL_ACCOUNTS, None).unwrap().next(100, Duration::ZERO).await.unwrap();
    assert_eq!(page.events.len(), 5);

    let admin = it.lab.connect(&it.admin).await.unwrap();
    for (writer, key, may) in [
        (&admin, "secret", true),
        (&client, "tenant/1000/k", true),
        (&client, "tenant/2000/k", false),
    ] {
        let written = writer.transact(async |txn| Ok::<_, Error>(txn.put(key, "v")?)).await;
        assert_eq!(written.is_ok(), may, "{key}: {written:?}");
    }
    assert_eq!(client.get(b"secret", when).await, Err(Denial::Forbidden.into()));
    let (all, now) = (KeyRange::default(), client.clock().await.unwrap().latest);
    assert_eq!(
        client.page(&all, now, 10).await.unwrap().items,
        [(b"tenant/1000/k".into(), b"v".into())]
    );

    let mut open = Exchange::open(&it.lab.0.node(1), Some(&it.lab.credentials(&it.apps[1]))).await;
    let balances =
        |id| Call::GetBalances(GetBalancesRequest { accounts: vec![id], ..Default::default() });
    for (call, answer) in [
        (stream::read(2000), "40"),
        (balances(2000), "40"),
        (stream::read(1), "forbidden"),
        (balances(1), "forbidden"),
        (
            Call::CreateTransfer(
                serde_json::from_str(&transfer("s", 1, 2000, 1).to_string()).unwrap(),
            ),
            "forbidden",
        ),
    ] {
        assert_eq!(gist(&open.ask(call).await.unwrap()), answer);
    }
}

#[test]
fn a_tenants_auditor_sees_its_span_and_a_monitor_sees_no_money() {
    let it = Platform::start();
    let auditor = it.token("auditor", "2000-2999");
    assert_eq!(it.post(&auditor, "audits", json!({})).ok()["totals"]["USD"], "50");
    assert_eq!(it.post(&auditor, "audits", json!({"prefix": "till"})).ok()["totals"]["USD"], "10");
    it.post(&auditor, "audits", json!({"digest": true})).problem(403, "forbidden");
    assert_eq!(it.get(&auditor, "actions").ok()["actions"], json!([]));
    let audit = it.lab.command("audit").env("TALLYDB_TOKEN", &auditor).output().unwrap();
    let text = String::from_utf8_lossy(&audit.stdout);
    assert!(audit.status.success() && text.contains("came into accounts 2000-2999"), "{audit:?}");
    assert_eq!(it.lab.ask(1, &auditor, "GET /console/tenant", Value::Null).ok(), "2000-2999");
    #[cfg(feature = "sql")]
    for (query, rows) in [
        ("name FROM accounts ORDER BY id", "given/2000\ntill"),
        ("id FROM accounts WHERE name IN ('till', 'house')", "2001"),
        ("id FROM transfers", "sale-2000"),
        ("id FROM transfers WHERE reference = 'r' AND status = 'committed'", "sale-2000"),
        ("id FROM tagged_transfers WHERE tag = 't'", "sale-2000"),
        ("count(*) FROM entries WHERE account < 2000", "0"),
        ("count(*) FROM actions", "0"),
    ] {
        let dsn = format!("{} password={auditor}", sql::dsn(&it.lab.0.node(1)));
        assert_eq!(sql::psql(&dsn, &format!("SELECT {query}")).as_deref(), Ok(rows), "{query}");
    }

    let monitor = it.lab.create("watch", Role::Monitor);
    it.lab.ask(1, &monitor, "GET /metrics", Value::Null).ok();
    for path in ["accounts/1", "accounts?prefix=", "changes", "transfers?tag=t", "actions"] {
        it.get(&monitor, path).problem(403, "forbidden");
    }
    it.post(&monitor, "transfers", transfer("m", 1, 1000, 1)).problem(403, "forbidden");
    for (role, accounts) in [("admin", "1-2"), ("monitor", "1-2"), ("app", "2-1"), ("app", "")] {
        let asked = json!({"name": "n", "role": role, "accounts": accounts});
        assert_eq!(it.post(&it.admin, "admin/tokens", asked).problem(400, "invalid"), "accounts");
    }
}

#[test]
fn the_tenant_that_has_account_zero_is_not_shown_the_closings_of_periods() {
    let it = Platform::start();
    it.post(&it.admin, "periods/close", json!({"id": "year", "through": "2020-12-31"})).ok();
    it.post(&it.admin, "accounts", json!({"id": 0})).ok();
    it.post(&it.admin, "accounts/0/freeze", json!({"id": "f"})).ok();
    let auditor = it.token("auditor", "0-1");
    let list = |path: &str, field: &str| -> Value {
        it.get(&auditor, path).ok()[path]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it[field].clone())
            .collect()
    };
    assert_eq!(list("actions", "action"), json!(["open_account", "freeze"]));
    let kinds = list("changes", "kind").to_string();
    assert!(kinds.contains("account_frozen") && !kinds.contains("period_closed"), "{kinds}");
}
