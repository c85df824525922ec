//! An account's limits, and who may lift them or a freeze.

use std::thread;

use serde_json::{Value, json};
use tally_client::{AccountId, Change, Cluster as _, Denial, Error, TransferId, Via};
use tally_lab::Options;
use tally_security::Role;
use tally_server::calendar_of;

use crate::{
    Cluster,
    cards::{lines, moving, with},
    security::Secure,
    transfer,
};

const EXCEEDED: &str = "limit_exceeded";

impl Cluster {
    /// As [`Cluster::start`], in a zone where it is about noon, so that no day ends during a test.
    fn at_noon() -> Self {
        let hour = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 % 24;
        let day_zone = Some(calendar_of(&format!("Etc/GMT{:+}", hour as i64 - 12)).unwrap());
        let cluster = Self::empty(1, Options { day_zone, ..Options::default() });
        for id in [1, 2, 300] {
            cluster.post("/v1/accounts", json!({"id": id, "allow_negative": id == 1})).ok();
        }
        cluster.post("/v1/transfers", transfer("funding", 1, 2, 1000)).ok();
        cluster
    }

    fn limit(&self, account: u64, id: &str, limits: Value) {
        self.post(&format!("/v1/accounts/{account}/limits"), with(limits, json!({"id": id}))).ok();
    }

    #[track_caller]
    fn pays(&self, id: &str, from: u64, to: u64, amount: i64) -> Value {
        self.outcome("transfers", transfer(id, from, to, amount))
    }

    #[track_caller]
    fn holds(&self, id: &str, amount: i64) -> Value {
        self.outcome(
            "holds",
            with(transfer(id, 2, 300, amount), json!({"expires_in_ms": 3_600_000})),
        )
    }

    /// An account, but for the moment of the read.
    fn terms(&self, account: u64) -> Value {
        with(self.get(&format!("/v1/accounts/{account}")).ok(), json!({"timestamp": null}))
    }
}

#[test]
fn a_balance_stays_between_its_least_and_its_greatest() {
    let cluster = Cluster::at_noon();
    cluster.post("/v1/accounts/2/credit_limit", json!({"id": "trust", "credit_limit": 50})).ok();
    cluster.limit(2, "least", json!({"min_balance": 900}));
    cluster.limit(300, "greatest", json!({"max_balance": "60"}));
    assert_eq!([cluster.holds("a", 101), cluster.holds("b", 70)], [EXCEEDED, "held"]);
    assert_eq!([cluster.pays("c", 2, 1, 31), cluster.pays("d", 2, 1, 10)], [EXCEEDED, "committed"]);
    assert_eq!(cluster.pays("e", 2, 1, 2000), "insufficient_funds");
    let sweep = with(transfer("f", 2, 1, 500), json!({"up_to": true}));
    assert_eq!(cluster.post("/v1/transfers", sweep).ok()["amount"], "20");

    let capture = |id, amount| json!({"id": id, "amount": amount});
    let declined = cluster.post("/v1/accounts/2/holds/b/capture", capture("g", 61)).expect(422);
    assert_eq!([&declined["reason"], &declined["account"]], [EXCEEDED, "300"]);
    assert_eq!(cluster.outcome("accounts/2/holds/b/capture", capture("h", 60)), "captured");
    let through = moving("i", &[(1, -1), (300, 1), (300, -1), (2, 1)]);
    assert_eq!(cluster.outcome("transfers", through), EXCEEDED);
    let closing = json!({"id": "j", "sweep_to": 1});
    assert_eq!(cluster.outcome("accounts/2/close", closing), EXCEEDED);
    let forced = with(transfer("k", 2, 300, 900), json!({"force": true}));
    assert_eq!(cluster.outcome("transfers", forced), "committed");

    cluster.limit(2, "none", json!({}));
    assert_eq!(
        [&cluster.terms(2)["credit_limit"], &cluster.terms(2)["min_balance"]],
        [&json!("50"), &Value::Null]
    );
    assert_eq!(cluster.pays("l", 2, 1, 60), "committed");
}

#[test]
fn a_block_declines_debits_and_captures_but_no_credit_or_void() {
    let cluster = Cluster::at_noon();
    cluster.holds("a", 10);
    cluster.run("account set-limits 2 --block-debits").unwrap();
    assert_eq!(cluster.run("account show 2").unwrap()["block_debits"], true);
    assert_eq!([cluster.pays("b", 2, 1, 1), cluster.holds("c", 1)], [EXCEEDED; 2]);
    for (step, body) in [("capture", json!({"id": "d"})), ("adjust", transfer("e", 2, 300, 11))] {
        assert_eq!(cluster.outcome(&format!("accounts/2/holds/a/{step}"), body), EXCEEDED);
    }
    let refund = with(transfer("f", 2, 1, 1), json!({"reverses": {"payer": 1, "id": "funding"}}));
    assert_eq!(cluster.outcome("transfers", refund), EXCEEDED);
    assert_eq!(cluster.pays("g", 1, 2, 1), "committed");
    assert_eq!(cluster.outcome("accounts/2/holds/a/void", json!({})), "voided");
}

#[test]
fn a_days_debits_and_holds_never_exceed_the_daily_limit() {
    let cluster = Cluster::at_noon();
    cluster.limit(2, "daily", json!({"daily_debits": 100}));
    cluster.holds("held", 30);
    let backdated = |id: &str| with(transfer(id, 2, 300, 7), json!({"effective_at": "2024-03-05"}));
    let outcomes = thread::scope(|scope| {
        let (cluster, ids) = (&cluster, (0..24).map(|number| format!("racer-{number}")));
        let racers =
            ids.map(|id| scope.spawn(move || cluster.outcome("transfers", backdated(&id))));
        Vec::from_iter(Vec::from_iter(racers).into_iter().map(|racer| racer.join().unwrap()))
    });
    let count = |outcome| outcomes.iter().filter(|it| **it == outcome).count();
    assert_eq!([count("committed"), count(EXCEEDED)], [10, 14]);
    assert_eq!(cluster.outcome("accounts/2/holds/held/capture", json!({"amount": 20})), "captured");
    assert_eq!(cluster.terms(2)["debited_today"], "90");

    // A credit makes no room, in a batch or otherwise.
    for (mode, expected) in [
        ("atomic", ["batch_declined", "batch_declined", EXCEEDED]),
        ("ordered", ["", "", EXCEEDED]),
    ] {
        let transfers = [(2, 300, 6), (1, 2, 50), (2, 300, 5)]
            .map(|(from, to, amount)| transfer(&format!("{mode}-{amount}"), from, to, amount));
        let batch =
            cluster.post("/v1/transfers/batch", json!({"mode": mode, "transfers": transfers}));
        assert_eq!(lines(&batch.ok()["results"], &["/reason"]), expected);
    }
    cluster.limit(2, "higher", json!({"daily_debits": 101}));
    assert_eq!([cluster.pays("a", 2, 1, 6), cluster.pays("b", 2, 1, 5)], [EXCEEDED, "committed"]);
}

#[test]
fn limits_are_checked_shown_and_set_once() {
    let cluster = Cluster::at_noon();
    for (limits, field) in [
        (json!({"id": "a", "min_balance": -1}), "min_balance"),
        (json!({"id": "a", "daily_debits": "-1"}), "daily_debits"),
        (json!({"id": "a", "min_balance": 5, "max_balance": 4}), "max_balance"),
        (json!({"id": "a", "block_debits": "yes"}), "block_debits"),
        (json!({"id": "a", "daily_debit": 5}), "daily_debit"),
        (json!({"min_balance": 5}), "id"),
    ] {
        assert_eq!(cluster.invalid_field("accounts/2/limits", limits), field);
    }
    cluster.post("/v1/accounts/9/limits", json!({"id": "a"})).problem(404, "not_found");
    let first =
        json!({"min_balance": 1, "max_balance": 2, "block_debits": true, "daily_debits": 3});
    cluster.limit(2, "a", first.clone());
    cluster.limit(2, "b", json!({}));
    cluster.limit(2, "a", first);
    cluster.post("/v1/accounts/2/limits", json!({"id": "a"})).problem(409, "id_conflict");
    assert_eq!(cluster.pays("free", 2, 1, 1000), "committed");
    let fields = ["/kind", "/id", "/min_balance", "/max_balance", "/block_debits", "/daily_debits"];
    assert_eq!(
        cluster.last_changes(3, &fields),
        ["limits_set a 1 2 true 3", "limits_set b", "transfer free"]
    );
    let actions = cluster.get("/v1/actions?account=2").ok();
    assert_eq!(lines(&actions["actions"], &["/action", "/details"])[1], "set_limits none, id b");
}

#[test]
fn limits_and_the_days_count_survive_a_backup_and_an_export() {
    let old = Cluster::at_noon();
    old.post("/v1/accounts", json!({"id": 7})).ok();
    old.limit(7, "short-lived", json!({"block_debits": true}));
    old.post("/v1/accounts/7/close", json!({"id": "gone"})).ok();
    old.pays("before", 2, 300, 500);
    old.limit(2, "daily", json!({"daily_debits": 100, "min_balance": 5}));
    assert_eq!([old.pays("a", 2, 300, 70), old.pays("b", 2, 300, 31)], ["committed", EXCEEDED]);
    let moved = old.moved();
    for new in [old.restored(), moved.moved(), moved] {
        assert_eq!([2, 7].map(|it| new.terms(it)), [2, 7].map(|it| old.terms(it)));
        assert_eq!([new.pays("b", 2, 300, 31), new.pays("c", 2, 300, 31)], [EXCEEDED; 2]);
        assert_eq!(new.pays("d", 2, 300, 30), "committed");
        new.limit(2, "daily", json!({"daily_debits": 100, "min_balance": 5}));
    }
}

#[test]
fn a_line_that_would_break_a_limit_leaves_its_id_free() {
    let cluster = Cluster::at_noon();
    let limits = json!({"kind": "limits_set", "account": "2", "id": "a", "daily_debits": "10"});
    let line = |legs: &[(u64, i64)]| with(moving("b", legs), json!({"kind": "transfer"}));
    for legs in [&[(2, -11), (300, 11)][..], &[(2, -6), (2, -5), (300, 11)]] {
        let (code, printed) = cluster.import(&[limits.clone(), line(legs)]);
        assert!(code == 2 && printed.contains(EXCEEDED), "{printed}");
    }
    assert_eq!(cluster.import(&[limits, line(&[(2, -10), (300, 10)])]).0, 0);
}

/// The callers of a secure lab, from the lowest to the highest, and then a confined treasurer.
fn callers(secure: &Secure) -> [String; 5] {
    let confined = |role| {
        let made = secure.0.run(&format!("token create own-{role} --role {role} --accounts 1-99"));
        made.unwrap()["token"].as_str().unwrap().to_owned()
    };
    let (app, admin) = (secure.token(Role::App), secure.token(Role::Admin));
    [confined("app"), app, secure.create("cfo", Role::Treasurer), admin, confined("treasurer")]
}

impl Secure {
    fn change(&self, token: &str, path: &str, id: &str, terms: Value) -> u16 {
        self.ask(1, token, &format!("POST /v1/accounts/{path}"), with(terms, json!({"id": id})))
            .status
    }
}

#[test]
fn only_a_caller_as_high_as_all_who_set_a_restraint_lifts_it() {
    let old = Secure::start(1);
    let [own_app, app, treasurer, admin, own_treasurer] = &callers(&old);
    let none = || json!({});
    for id in [1, 2, 3, 4] {
        old.ask(1, app, "POST /v1/accounts", json!({"id": id})).ok();
    }
    for (number, (freezer, account)) in
        [(app, 1), (admin, 1), (app, 1), (app, 2), (own_treasurer, 3)].iter().enumerate()
    {
        assert_eq!(
            old.change(freezer, &format!("{account}/freeze"), &number.to_string(), none()),
            200
        );
    }
    assert_eq!(old.change(treasurer, "4/limits", "a", json!({"daily_debits": 9})), 200);
    assert_eq!(old.change(app, "4/limits", "b", json!({"daily_debits": 8, "max_balance": 5})), 200);

    let new = Secure::start(1);
    assert_eq!(new.0.run_on(&["import"], old.0.printed(&["export"]).as_bytes()).0, 0);
    let same_callers = [own_app, app, treasurer, admin, own_treasurer].map(String::clone);
    for (lab, callers) in [(&old, same_callers), (&new, callers(&new))] {
        let [own_app, app, treasurer, admin, own_treasurer] = &callers;
        // A refusal leaves the id free.
        for (path, terms, too_low, high_enough) in [
            ("1/unfreeze", none(), treasurer, admin),
            ("2/unfreeze", none(), own_treasurer, app),
            ("3/unfreeze", none(), app, own_treasurer),
            ("4/limits", json!({"daily_debits": 8}), own_app, app),
            ("4/limits", json!({"daily_debits": 9}), app, treasurer),
        ] {
            let id = format!("lift {terms}");
            let statuses =
                [too_low, high_enough].map(|it| lab.change(it, path, &id, terms.clone()));
            assert_eq!(statuses, [403, 200], "{path} {terms}");
        }
        // The lifted freeze has left no guard.
        let statuses =
            ["freeze", "unfreeze"].map(|it| lab.change(own_app, &format!("1/{it}"), it, none()));
        assert_eq!(statuses, [200; 2]);
    }
}

#[tokio::test]
async fn a_routing_client_cannot_choose_its_own_authority() {
    let secure = Secure::start(1);
    let (admin, app) = (secure.token(Role::Admin), secure.token(Role::App));
    secure.ask(1, &admin, "POST /v1/accounts", json!({"id": 1})).ok();
    assert_eq!(secure.change(&admin, "1/freeze", "fraud", json!({})), 200);
    let (client, id) = (secure.connect(&app).await.unwrap(), TransferId::new("thaw").unwrap());
    let refusal = client.change_account(AccountId(1), &id, Change::Unfreeze).await;
    assert_eq!(refusal, Err(Error::Denied(Denial::Forbidden)));

    let honest = client.amendment(AccountId(1), &id, Change::Unfreeze).await.unwrap().unwrap();
    let mut claimed = honest.transaction();
    tally_ledger::authorize(&mut claimed, tally_types::Authority { rank: 2, is_unconfined: true });
    let claimed = tally_types::DataRequest::Commit(claimed.into()).into();
    for forged in [claimed, tally_ledger::imported::restriction(&honest, Default::default())] {
        assert!(client.cluster().call(forged, Via::Route).await.is_err());
    }
    assert_eq!(secure.ask(1, &app, "GET /v1/accounts/1", Value::Null).ok()["state"], "frozen");
}
