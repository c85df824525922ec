//! An import keeps what a line says, or refuses it.

use super::*;

pub const DAY_MS: u64 = 24 * 3_600_000;

impl Cluster {
    pub fn import(&self, lines: &[Value]) -> (i32, String) {
        let text = String::from_iter(lines.iter().map(|line| format!("{line}\n")));
        self.run_on(&["import"], text.as_bytes())
    }

    /// Checks that the last of `lines` is blamed for this `cause`, and that nothing is written.
    #[track_caller]
    pub fn refuses_file(&self, lines: &[Value], cause: &str) {
        let (code, printed) = self.import(&[&[opening(99)], lines].concat());
        let blame = format!("line {}: {cause}", lines.len() + 1);
        assert!(code == 2 && printed.contains(&blame), "{blame}, but {printed}");
        self.get("/v1/accounts/99").problem(404, "not_found");
    }

    pub fn in_days(&self, days: u64) -> u64 {
        nanos(&self.get("/v1/clock").ok()["latest"]) + days * DAY_MS * 1_000_000
    }

    /// A line that places the hold "h", of 5 from account 1 to account 2.
    fn placing(&self) -> Value {
        with(&payment("h"), json!({"kind": "hold", "payer": 1, "expires_at": self.in_days(7)}))
    }

    pub fn expiry(&self, id: &str) -> u64 {
        nanos(&self.get(&format!("/v1/accounts/1/holds/{id}")).ok()["expires_at"])
    }
}

fn nanos(timestamp: &Value) -> u64 {
    timestamp.as_str().unwrap().parse().unwrap()
}

pub fn with(base: &Value, more: Value) -> Value {
    let mut all = base.as_object().unwrap().clone();
    all.extend(more.as_object().unwrap().clone());
    all.into()
}

fn opening(account: u64) -> Value {
    json!({"kind": "account_opened", "account": account})
}

fn payment(id: &str) -> Value {
    with(&transfer(id, 1, 2, 5), json!({"kind": "transfer"}))
}

fn capture() -> Value {
    with(&payment("h"), json!({"payer": 1, "hold": "h"}))
}

fn change(kind: &str, id: &str) -> Value {
    json!({"kind": kind, "account": 2, "id": id})
}

pub fn legs(legs: &[(u64, i64)]) -> Value {
    json!({"legs": hold("", legs, 0)["legs"]})
}

#[test]
fn a_field_that_would_be_dropped_refuses_the_file() {
    let cluster = Cluster::start(1);
    let (placing, void) = (cluster.placing(), json!({"kind": "void", "payer": 1, "id": "h"}));
    let adjusting = with(&placing, json!({"kind": "hold_adjusted", "hold": "h"}));
    for (line, field, value) in [
        (payment("t"), "currency", json!("EUR")),
        (payment("t"), "payer", json!(2)),
        (payment("t"), "final", json!(false)),
        (capture(), "reverses", json!({"payer": 1, "id": "funding"})),
        (capture(), "reference", json!("order")),
        (capture(), "tags", json!(["late"])),
        (void.clone(), "metadata", json!({"why": "fraud"})),
        (void, "legs", transfer("", 1, 2, 3)["legs"].take()),
        (adjusting, "metadata", json!({})),
        (with(&placing, json!({"id": "other"})), "effective_at", json!("2026-03-01")),
        (opening(7), "legs", payment("")["legs"].take()),
        (change("account_frozen", "f"), "credit_limit", json!(0)),
    ] {
        cluster.refuses_file(&[placing.clone(), with(&line, json!({field: value}))], field);
    }
}

#[test]
fn two_lines_that_would_take_the_same_id_refuse_the_file() {
    let cluster = Cluster::start(1);
    let (placing, freeze) = (cluster.placing(), change("account_frozen", "f"));
    let adjusting = with(&placing, json!({"kind": "hold_adjusted", "hold": "h"}));
    let period = json!({"kind": "period_closed", "id": "p", "through": "2020-01-31"});
    let through = |pool| with(&payment("t"), legs(&[(pool, -1), (300, -1), (400, 2)]));
    let order = |id| with(&payment(id), json!({"reference": "order"}));
    let named = |account| with(&opening(account), json!({"name": "alice"}));
    for (first, second, cause) in [
        (payment("t"), payment("t"), "id: is that of line 3"),
        (through(1), through(2), "id: is that of line 3, which debits account 300"),
        (freeze.clone(), freeze, "id"),
        (adjusting.clone(), adjusting, "id"),
        (period.clone(), period, "id"),
        (capture(), capture(), "hold"),
        (opening(7), opening(7), "account"),
        (order("a"), order("b"), "reference"),
        (named(7), named(8), "name"),
    ] {
        cluster.refuses_file(&[placing.clone(), first, second], cause);
    }
}

#[test]
fn a_line_is_not_done_if_its_id_has_another_files_record() {
    let cluster = Cluster::start(1);
    let first = json!({"metadata": {"month": 3}});
    let refund = json!({"kind": "transfer", "reverses": {"payer": 1, "id": "funding"}});
    let refund = with(&transfer("r", 2, 1, 5), refund);
    let placing = with(&cluster.placing(), with(&first, json!({"id": "k"})));
    let captured = with(&capture(), json!({"id": "k", "hold": "k"}));
    let (alone, after_hold) = (|line| (None, line), (Some(placing), captured));
    let files = [payment("t"), refund, cluster.placing(), opening(7)].map(alone);
    for (above, line) in files.into_iter().chain([after_hold]) {
        let import =
            |line| cluster.import(&Vec::from_iter(above.clone().into_iter().chain([line])));
        let line = with(&line, first.clone());
        for _ in 0..2 {
            assert_eq!(import(line.clone()).0, 0, "{line}");
        }
        let mut others = vec![json!({"metadata": {"month": 4}})];
        others.extend((line["kind"] == "transfer").then(|| json!({"effective_at": "2026-04-01"})));
        for other in others {
            let (code, printed) = import(with(&line, other));
            assert!(code == 2 && printed.contains("already"), "{line}: {printed}");
        }
    }
}

#[test]
fn an_expiry_that_cannot_be_kept_refuses_the_file() {
    let cluster = Cluster::start(1);
    let (placing, next_week) = (cluster.placing(), cluster.in_days(7));
    let in_other_units = [1_000, 1_000_000, 1_000_000_000].map(|unit| next_week / unit);
    for expires_at in in_other_units.into_iter().chain([0, cluster.in_days(700)]) {
        cluster.refuses_file(&[with(&placing, json!({"expires_at": expires_at}))], "expires_at");
    }
    let lapsed = with(&placing, json!({"expires_at": "2020-01-01T00:00:00Z"}));
    assert_eq!(cluster.import(&[lapsed]).0, 0);
    assert_eq!(cluster.get("/v1/accounts/1/holds/h").ok()["status"], "expired");
}

#[test]
fn prose_is_imported_as_it_was_sent() {
    let cluster = Cluster::start(1);
    let prose = "a \"b\"\n".repeat(2500);
    let (code, printed) = cluster.import(&[with(&payment("t"), json!({"metadata": prose}))]);
    assert_eq!(code, 0, "{printed}");
    assert_eq!(stored_metadata(&cluster, "t"), prose);
}

/// The text that a transfer of account 1 has, which HTTP would show as JSON.
pub fn stored_metadata(cluster: &Cluster, id: &str) -> String {
    use tally_client::{AccountId, Client, TransferId, with_retries};
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
        let id = TransferId::new(id).unwrap();
        let found = with_retries(|| client.find_transfer(AccountId(1), &id)).await;
        found.unwrap().unwrap().0.metadata().into()
    })
}

#[test]
fn a_refund_is_imported_after_the_void_of_a_dispute() {
    let old = Cluster::start(1);
    let order = json!({"reverses": {"payer": 1, "id": "order"}});
    old.post("/v1/accounts", json!({"id": 400})).ok();
    let shares = legs(&[(1, -50), (2, -50), (300, 50), (400, 50)]);
    old.post("/v1/transfers", with(&shares, json!({"id": "order"}))).ok();
    old.post("/v1/holds", with(&order, hold("dispute", &[(300, -50), (1, 50)], DAY_MS))).ok();
    old.post("/v1/accounts/300/metadata", json!({"id": "note", "metadata": {}})).ok();
    old.post("/v1/accounts/300/holds/dispute/void", json!({})).ok();
    old.post("/v1/transfers", with(&order, transfer("refund", 400, 1, 50))).ok();
    assert_eq!(old.moved().balance(1), old.balance(1));
}

#[test]
fn a_hold_with_long_metadata_is_imported_with_all_its_captures() {
    let cluster = Cluster::start(1);
    let metadata = json!({"metadata": {"basket": "x".repeat(16_000)}});
    let parcel = |id: u32| with(&capture(), json!({"id": id.to_string(), "final": false}));
    let placing = with(&cluster.placing(), transfer("h", 1, 2, 1000));
    let lines = [placing].into_iter().chain((0..140).map(parcel));
    let (code, printed) = cluster.import(&Vec::from_iter(lines.map(|it| with(&metadata, it))));
    assert_eq!((code, cluster.balance(2)), (0, json!("1700")), "{printed}");
}

#[test]
fn a_transfer_that_no_sequence_takes_leaves_its_id_free_too() {
    let cluster = Cluster::start(1);
    let with_fee =
        |id, payer, fees| with(&payment(id), legs(&[(payer, -100), (2, 100), (2, -3), (fees, 3)]));
    let forced = with(&transfer("forced", 300, 8, 5), json!({"kind": "transfer", "force": true}));
    for (line, reason, mend) in [
        (with_fee("a", 1, 7), "unknown_account", opening(7)),
        (
            with_fee("b", 300, 7),
            "insufficient_funds",
            with(&payment(""), transfer("c", 1, 300, 100)),
        ),
        (forced, "unknown_account", opening(8)),
    ] {
        let (code, printed) = cluster.import(std::slice::from_ref(&line));
        assert!(code == 2 && printed.contains(reason), "{printed}");
        let (code, printed) = cluster.import(&[mend, line]);
        assert_eq!(code, 0, "{printed}");
    }
}

#[test]
fn a_malformed_line_of_any_kind_is_noticed_before_anything_is_written() {
    let cluster = Cluster::start(1);
    let placing = cluster.placing();
    for (line, field, value) in [
        (capture(), "effective_at", json!(20_261_231)),
        (capture(), "legs", transfer("", 1, 300, 5)["legs"].take()),
        (capture(), "metadata", json!("a\0")),
        (opening(7), "credit_limit", json!(-5)),
        (opening(7), "metadata", json!("x".repeat(20_000))),
        (change("credit_limit_set", "l"), "credit_limit", json!(-5)),
        (change("metadata_set", "m"), "metadata", json!("a\0")),
        (with(&placing, json!({"id": "f"})), "force", json!(true)),
        (json!({"kind": "period_closed", "id": "p"}), "through", json!("2200-01-01")),
    ] {
        cluster.refuses_file(&[placing.clone(), with(&line, json!({field: value}))], field);
    }
}

#[test]
fn a_capture_with_no_legs_moves_nothing() {
    let cluster = Cluster::start(1);
    let (placing, nothing) = (cluster.placing(), with(&capture(), json!({"legs": []})));
    cluster.refuses_file(&[placing.clone(), nothing.clone()], "legs");
    let lines = [placing, with(&capture(), json!({"id": "all", "final": false})), nothing];
    assert_eq!([(); 2].map(|()| cluster.import(&lines).0), [0; 2]);
    assert_eq!(cluster.balance(2), "1005");
}

#[test]
fn an_opening_with_no_limit_is_not_done_by_one_that_has_a_limit() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.import(&[with(&opening(7), json!({"credit_limit": 500}))]).0, 0);
    assert_eq!(cluster.import(&[opening(7)]).0, 2);
}

#[test]
fn an_expiry_can_be_mended_back_unless_the_hold_has_ended() {
    let cluster = Cluster::start(1);
    let (placing, [long, short]) = (cluster.placing(), [14, 2].map(|it| cluster.in_days(it)));
    let import = |expiry: u64| cluster.import(&[with(&placing, json!({"expires_at": expiry}))]);
    for expiry in [long, short, long, short, long] {
        assert_eq!(import(expiry).0, 0);
        assert!(cluster.expiry("h").abs_diff(expiry) < (long - short) / 100);
    }
    assert_eq!(import(short - (long - short)).0, 0);
    let (code, printed) = import(long);
    assert!(code == 2 && printed.contains("expires_at: cannot be set"), "{printed}");
}

#[test]
fn a_capture_of_more_than_is_left_refuses_the_file() {
    let cluster = Cluster::start(1);
    let part =
        |id, amount| with(&with(&capture(), transfer(id, 1, 2, amount)), json!({"final": false}));
    let (placing, cause) = (cluster.placing(), "legs: exceed what is left");
    cluster.refuses_file(&[placing.clone(), part("a", 6)], cause);
    cluster.refuses_file(&[placing.clone(), part("a", 3), part("b", 3)], cause);
    assert_eq!(cluster.import(&[placing, part("a", 3), part("b", 2)]).0, 0);
}

#[test]
fn a_capture_of_nothing_that_passed_a_freeze_in_the_old_books_is_imported() {
    let cluster = Cluster::start(1);
    let (code, printed) = cluster.import(&[
        cluster.placing(),
        with(&capture(), json!({"id": "all", "final": false})),
        with(&change("account_frozen", "f"), json!({"account": 1})),
        with(&capture(), json!({"legs": []})),
    ]);
    assert_eq!(code, 0, "{printed}");
    assert_eq!(cluster.get("/v1/accounts/1/holds/h").ok()["status"], "captured");
}

#[test]
fn metadata_is_the_same_however_it_is_spaced_but_not_if_a_last_digit_differs() {
    let cluster = Cluster::start(1);
    let line = with(&payment("t"), json!({"metadata": null})).to_string();
    for (metadata, code) in [
        (r#"{"card":[123456789012345678901234],"by":"A"}"#, 0),
        (r#"{ "by": "\u0041", "card": [ 123456789012345678901234 ] }"#, 0),
        (r#"{"card":[123456789012345678901235],"by":"A"}"#, 2),
    ] {
        let (got, printed) = cluster.run_on(&["import"], line.replace("null", metadata).as_bytes());
        assert_eq!(got, code, "{metadata}: {printed}");
    }
}

#[test]
fn a_change_to_an_account_is_not_done_by_another_kind_under_its_id() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.import(&[change("account_unfrozen", "x")]).0, 0);
    let (code, printed) = cluster.import(&[change("account_frozen", "x")]);
    assert!(code != 0 && printed.contains("line 1"), "{printed}");
}

#[test]
fn a_sweep_draws_on_no_credit() {
    let cluster = Cluster::start(1);
    let line = |id, from, to, amount| with(&payment(id), transfer(id, from, to, amount));
    let import = |amount| {
        cluster.import(&[
            with(&opening(7), json!({"credit_limit": 500})),
            line("wage", 1, 7, 30),
            with(&line("sweep", 7, 2, amount), json!({"up_to": true})),
        ])
    };
    let (code, printed) = import(100);
    assert!(code == 2 && printed.contains("line 3") && printed.contains("up_to"), "{printed}");
    assert_eq!([30, 30].map(|amount| import(amount).0), [0, 0]);
    assert_eq!(cluster.balance(7), "0");
}

#[test]
fn a_line_whose_hold_has_run_out_since_an_earlier_import_refuses_the_file() {
    let cluster = Cluster::start(1);
    let placing = with(&cluster.placing(), json!({"expires_at": "2020-01-01T00:00:00Z"}));
    let adjusting = |id| with(&placing, json!({"kind": "hold_adjusted", "hold": "h", "id": id}));
    let part = with(&with(&capture(), transfer("part", 1, 2, 1)), json!({"final": false}));
    let earlier = [placing.clone(), adjusting("first"), part];
    assert_eq!([(); 2].map(|()| cluster.import(&earlier).0), [0, 0]);
    for late in [capture(), adjusting("second"), json!({"kind": "void", "payer": 1, "id": "h"})] {
        cluster.refuses_file(&[&earlier[..], &[late]].concat(), "hold_expired");
    }
}

#[test]
fn of_two_lines_that_do_not_both_fit_the_later_is_declined() {
    let cluster = Cluster::start(1);
    let holding = |id: &str, from: u64, to: u64, amount| {
        let terms = json!({"kind": "hold", "payer": from, "expires_at": cluster.in_days(7)});
        with(&transfer(id, from, to, amount), terms)
    };
    let stops_at_the_last = |lines: &[Value], cause| {
        let (code, printed) = cluster.import(lines);
        let blame = format!("stopped at line {}", lines.len());
        assert!(code == 2 && printed.contains(&blame) && printed.contains(cause), "{printed}");
    };
    // Account 2 has 1,000. A reference makes the first hold the slower one.
    let first = with(&holding("fits", 2, 300, 600), json!({"reference": "order"}));
    stops_at_the_last(&[first, holding("too-much", 2, 300, 700)], "insufficient_funds");
    assert_eq!(cluster.get("/v1/accounts/2/holds/fits").ok()["status"], "held");
    // This one waits for its payee's opening.
    let lines = [opening(301), holding("waits", 2, 301, 300), holding("overtakes", 2, 300, 350)];
    stops_at_the_last(&lines, "insufficient_funds");

    cluster.post("/v1/accounts/300/limits", json!({"id": "cap", "max_balance": 100})).ok();
    let capturing = |hold: &str, from: u64, amount| {
        let terms = json!({"kind": "transfer", "payer": from, "hold": hold, "final": true});
        with(&transfer(&format!("{hold}-paid"), from, 300, amount), terms)
    };
    let dated = with(&capturing("a", 1, 60), json!({"effective_at": "2026-01-01"}));
    let lines = [holding("a", 1, 300, 60), holding("b", 2, 300, 70), dated, capturing("b", 2, 70)];
    stops_at_the_last(&lines, "limit_exceeded");
    assert_eq!(cluster.balance(300), "60");
}
