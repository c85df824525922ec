//! All of a hold's lines must be in one file.

use super::{lines::with, *};

fn line(kind: &str, id: &str, rest: Value) -> Value {
    with(&with(&transfer(id, 1, 2, 5), json!({"kind": kind, "payer": 1})), rest)
}

fn placing(id: &str, expires_at: impl Into<Value>) -> Value {
    line("hold", id, json!({"expires_at": expires_at.into()}))
}

fn part_of(hold: &str) -> Value {
    line("transfer", &format!("of-{hold}"), json!({"hold": hold, "final": false}))
}

#[test]
fn a_file_that_goes_on_with_an_earlier_files_hold_is_refused_whether_or_not_that_has_run_out() {
    let cluster = Cluster::start(1);
    let holds = [placing("open", cluster.in_days(2)), placing("lapsed", "2020-01-01T00:00:00Z")];
    assert_eq!(cluster.import(&holds).0, 0);
    let before = cluster.export();
    for (hold, cause) in holds.into_iter().zip(["hold: has its last expiry", "hold_expired"]) {
        let capture = part_of(hold["id"].as_str().unwrap());
        cluster.refuses_file(std::slice::from_ref(&capture), "unknown_hold");
        cluster.refuses_file(&[hold, capture], cause);
    }
    assert_eq!(cluster.export(), before);
}

#[test]
fn a_hold_waits_for_the_rest_of_its_file_and_then_gets_its_expiry() {
    let cluster = Cluster::start(1);
    let wanted = cluster.in_days(16);
    let fee = |amount| with(&transfer("fee", 2, 1, amount), json!({"kind": "transfer"}));
    let import = |amount| cluster.import(&[placing("h", wanted), fee(amount), part_of("h")]);
    assert_eq!(import(5000).0, 2);
    assert!(cluster.expiry("h") > cluster.in_days(29));
    for _ in 0..2 {
        let (code, printed) = import(1);
        assert_eq!((code, cluster.balance(2)), (0, json!("1004")), "{printed}");
        assert!(cluster.expiry("h").abs_diff(wanted) < 150_000_000_000);
    }
}

#[test]
fn a_later_file_gets_the_money_of_a_hold_that_expires_some_seconds_late() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/holds", hold("late", &[(2, -1000), (1, 1000)], 8000)).ok();
    let next = with(&placing("next", cluster.in_days(2)), transfer("next", 2, 1, 1000));
    let (code, printed) = cluster.import(&[with(&next, json!({"payer": 2}))]);
    assert_eq!(code, 0, "{printed}");
}
