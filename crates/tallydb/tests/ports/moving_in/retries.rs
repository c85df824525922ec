//! A retry that crosses an export and an import gets its first outcome.

use super::{
    lines::{DAY_MS, legs, stored_metadata, with},
    *,
};

/// Requests of every kind. Many are declined or do nothing, and would take effect if they were new at the end.
fn requests() -> Vec<(&'static str, Value)> {
    let id = |id: &str| json!({"id": id});
    let sweep = |id, from, to| with(&transfer(id, from, to, 500), json!({"up_to": true}));
    let atomic = |transfers: [Value; 2]| json!({"mode": "atomic", "transfers": transfers});
    let held =
        |id| ("holds", with(&hold(id, &[(1, -50), (2, 50)], DAY_MS), json!({"metadata": 1})));
    let shared = |name| with(&id(name), legs(&[(2, -5), (300, -5), (1, 10)]));
    let refund = json!({"reverses": {"payer": 1, "id": "some"}});
    vec![
        ("accounts/batch", json!({"accounts": [{"id": 7}, {"id": 8}]})),
        ("transfers", transfer("poor", 300, 2, 5)),
        ("transfers", transfer("stranger", 2, 9, 5)),
        ("transfers", shared("shared")),
        ("transfers", transfer("shared", 300, 1, 5)),
        ("transfers/batch", atomic([transfer("a", 2, 1, 5), shared("b")])),
        ("transfers/batch", atomic([transfer("d", 1, 7, 5), transfer("c", 7, 8, 5)])),
        ("holds", hold("unfunded", &[(300, -5), (2, 5)], DAY_MS)),
        ("transfers", sweep("empty", 300, 2)),
        ("transfers", with(&transfer("some", 1, 300, 30), json!({"metadata": "quoted"}))),
        ("transfers", sweep("partial", 300, 2)),
        ("transfers", with(&sweep("refund", 300, 1), refund)),
        ("accounts/8/close", id("not-empty")),
        ("accounts/8/close", json!({"id": "goodbye", "sweep_to": 1})),
        ("accounts/8/close", json!({"id": "again", "sweep_to": 1})),
        held("part"),
        ("accounts/1/holds/part/capture", json!({"amount": 20})),
        ("accounts/1/holds/part/void", json!({})),
        held("rest"),
        ("accounts/1/holds/rest/adjust", json!({"id": "soon", "expires_in_ms": 3_600_000})),
        ("accounts/1/holds/rest/capture", json!({"id": "one", "amount": 5, "final": false})),
        ("accounts/1/holds/rest/adjust", transfer("too-low", 1, 2, 1)),
        ("accounts/1/holds/rest/capture", id("two")),
        held("open"),
        ("accounts/1/holds/open/adjust", json!({"id": "longer", "expires_in_ms": 9 * DAY_MS})),
        ("accounts/2/freeze", id("fraud")),
        ("accounts/2/freeze", id("fraud-too")),
        ("accounts/1/holds/open/capture", json!({"amount": 20})),
        ("accounts/2/unfreeze", id("cleared")),
        ("accounts/7/unfreeze", id("checked")),
        ("accounts/7/freeze", id("fraud")),
        ("periods/close", json!({"id": "february", "through": "2020-02-29"})),
        ("periods/close", json!({"id": "january", "through": "2020-01-31"})),
        ("accounts", json!({"id": 9})),
        ("transfers", transfer("rich", 1, 300, 900)),
    ]
}

/// An answer without its timestamp.
fn outcome(mut answer: Value) -> Value {
    if let Some(results) = answer["results"].as_array() {
        return results.iter().cloned().map(outcome).collect();
    }
    ["status", "code", "reason", "account", "amount", "expires_at"]
        .map(|field| answer[field].take())
        .into()
}

#[test]
fn every_retry_gets_its_first_outcome_after_an_import_and_changes_nothing() {
    let (old, new) = (Cluster::start(1), Cluster::empty(1, Options::default()));
    let send = |to: &Cluster, (path, body): &(&str, Value)| {
        let answer = to.post(&format!("/v1/{path}"), body.clone());
        assert!([200, 409, 422].contains(&answer.status), "{path} {body}: {}", answer.text);
        outcome(answer.json)
    };
    requests().iter().for_each(|request| drop(send(&old, request)));
    let export = String::from_utf8(old.output_of(&["export"]).stdout).unwrap();
    let feed = |of: &Cluster| String::from_utf8(of.output_of(&["feed", "--once"]).stdout).unwrap();
    let changes = export.lines().filter(|line| line.contains("\"timestamp\""));
    assert!(changes.eq(feed(&old).lines()));

    let import = || {
        let (code, printed) = new.run_on(&["import"], export.as_bytes());
        assert_eq!(code, 0, "{printed}\n{export}");
        feed(&new)
    };
    let imported = import();
    for request in &requests() {
        assert_eq!(send(&new, request), send(&old, request), "{request:?}");
    }
    assert_eq!(import(), imported);
    assert_eq!([1, 2, 300].map(|id| new.balance(id)), [1, 2, 300].map(|id| old.balance(id)));
    assert_eq!(stored_metadata(&new, "some"), "\"quoted\"");

    let third = Cluster::empty(1, Options::default());
    let (code, printed) = third.run_on(&["import"], &new.output_of(&["export"]).stdout);
    assert_eq!(code, 0, "{printed}");
    for request in &requests() {
        assert_eq!(send(&third, request), send(&old, request), "{request:?}");
    }
}

#[test]
fn an_adjustment_with_a_short_life_keeps_its_outcome_and_does_not_end_its_hold() {
    let of_hold =
        |kind, id, amount| with(&transfer(id, 1, 2, amount), json!({"kind": kind, "payer": 1}));
    let expiry = json!({"expires_at": "2020-01-01T00:00:00Z"});
    let lines = [
        with(&of_hold("hold", "h", 5), expiry.clone()),
        json!({"kind": "request", "expires_in": Duration::from_millis(1)}),
        with(&with(&of_hold("hold_adjusted", "brief", 9), expiry), json!({"hold": "h"})),
        with(&of_hold("transfer", "most", 8), json!({"hold": "h", "final": false})),
    ];
    let mut export = String::from_iter(lines.map(|line| format!("{line}\n"))).into_bytes();
    for cluster in [Cluster::start(1), Cluster::empty(1, Options::default())] {
        for _ in 0..2 {
            let (code, printed) = cluster.run_on(&["import"], &export);
            assert_eq!(code, 0, "{printed}");
        }
        let retry = |lasts_ms| {
            cluster
                .post("/v1/accounts/1/holds/h/adjust", hold("brief", &[(1, -9), (2, 9)], lasts_ms))
        };
        assert_eq!(retry(1).ok()["status"], "adjusted");
        assert_eq!(retry(1).ok()["expires_at"], "1577836800000000000");
        retry(2).problem(409, "id_conflict");
        assert_eq!(cluster.balance(2), "1008");
        export = cluster.output_of(&["export"]).stdout;
    }
}

#[test]
fn a_hold_keeps_its_expiry_and_its_answers_whatever_became_of_its_accounts() {
    let mut old = Cluster::start(1);
    let lasting = ("/v1/holds", hold("lasting", &[(1, -9), (300, 9)], DAY_MS / 2));
    let lowering = ("/v1/accounts/1/holds/lasting/adjust", transfer("less", 1, 300, 4));
    let closing = ("/v1/accounts/300/close", json!({"id": "goodbye", "sweep_to": 1}));
    let send = |to: &Cluster, (path, body): &(&str, Value)| to.post(path, body.clone()).ok();
    let expiry = |answer: Value| answer["expires_at"].as_str().unwrap().parse::<u64>().unwrap();
    let [_, _, lowered] = [&lasting, &closing, &lowering].map(|it| send(&old, it));
    let wanted = expiry(lowered);

    let lapsed = |kind, id, amount| {
        let rest = json!({"kind": kind, "payer": 2, "expires_at": "2020-01-01T00:00:00Z"});
        with(&transfer(id, 2, 1, amount), rest)
    };
    let lines = [
        lapsed("hold", "lapsed", 9),
        json!({"kind": "account_frozen", "account": 2, "id": "fraud"}),
        with(&lapsed("hold_adjusted", "less", 4), json!({"hold": "lapsed"})),
    ];
    let text = String::from_iter(lines.map(|line| format!("{line}\n")));
    assert_eq!(old.run_on(&["import"], text.as_bytes()).0, 0);

    // The second export has the first import's own adjustments.
    for _ in 0..2 {
        let new = Cluster::empty(1, Options::default());
        let (code, printed) = new.run_on(&["import"], &old.output_of(&["export"]).stdout);
        assert_eq!(code, 0, "{printed}");
        let found = new.get("/v1/accounts/1/holds/lasting").ok();
        for answer in [found, send(&new, &lasting), send(&new, &lowering)] {
            assert!(expiry(answer).abs_diff(wanted) < 3_600_000_000_000);
        }
        assert_eq!(
            new.post("/v1/accounts/2/holds/lapsed/void", json!({})).json["reason"],
            "hold_expired"
        );
        old = new;
    }
}
