//! A hold's lines come over in several imports.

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
fn a_file_that_is_refused_for_an_expired_hold_extends_no_other() {
    let cluster = Cluster::start(1);
    let holds = [placing("open", cluster.in_days(2)), placing("lapsed", "2020-01-01T00:00:00Z")];
    assert_eq!(cluster.import(&holds).0, 0);
    let feed = || String::from_utf8(cluster.output_of(&["export"]).stdout).unwrap();
    let before = feed();
    let (code, printed) = cluster.import(&[part_of("open"), part_of("lapsed")]);
    assert!(code == 2 && printed.contains("line 2: hold_expired"), "{printed}");
    assert_eq!(feed(), before);
}

#[test]
fn a_file_that_only_captures_leaves_the_expiry_of_an_earlier_one_even_if_it_is_resumed() {
    let cluster = Cluster::start(1);
    let wanted = cluster.in_days(16);
    assert_eq!(cluster.import(&[placing("h", wanted)]).0, 0);
    let fee = |amount| with(&transfer("fee", 2, 1, amount), json!({"kind": "transfer"}));
    assert_eq!(cluster.import(&[fee(5000), part_of("h")]).0, 2);
    assert!(cluster.expiry("h") > cluster.in_days(29));
    for _ in 0..2 {
        let (code, printed) = cluster.import(&[fee(1), part_of("h")]);
        assert_eq!((code, cluster.balance(2)), (0, json!("1004")), "{printed}");
        assert!(cluster.expiry("h").abs_diff(wanted) < 150_000_000_000);
    }
}

#[test]
fn a_later_file_gets_the_money_of_a_hold_that_expires_some_seconds_late() {
    let cluster = Cluster::start(1);
    let late = cluster.post("/v1/holds", hold("late", &[(2, -1000), (1, 1000)], 8000)).ok();
    // In the old books, that hold had run out by this timestamp.
    let rest = json!({"payer": 2, "timestamp": late["timestamp"]});
    let next = with(&placing("next", cluster.in_days(2)), transfer("next", 2, 1, 1000));
    let (code, printed) = cluster.import(&[with(&next, rest)]);
    assert_eq!(code, 0, "{printed}");
}

#[test]
fn a_line_with_no_timestamp_gets_the_money_of_such_a_hold_too() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/holds", hold("late", &[(2, -1000), (1, 1000)], 8000)).ok();
    let next = with(&placing("next", cluster.in_days(2)), transfer("next", 2, 1, 1000));
    let (code, printed) = cluster.import(&[with(&next, json!({"payer": 2}))]);
    assert_eq!(code, 0, "{printed}");
}
