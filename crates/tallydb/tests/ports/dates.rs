//! Books by business date, and closing a period.

use serde_json::{Value, json};
use tally_client::{Cluster as _, PeriodClosing, TransferId, Via};
use tally_security::Role;
use tally_server::proto::{ClosePeriodRequest, GetAccountRequest, stream_request::Call};
use tally_types::Failure;

use crate::{
    Cluster,
    cards::{lines, moving, with},
    security::Secure,
    stream::{Exchange, gist},
    transfer,
};

fn dated(id: &str, amount: i64, date: &str) -> Value {
    with(transfer(id, 1, 2, amount), json!({"effective_at": date}))
}

impl Cluster {
    fn through(&self, query: &str) -> Value {
        self.get(&format!("/v1/accounts/2?effective_through={query}")).ok()["balance"].take()
    }
}

#[test]
fn the_books_are_read_through_a_day_and_a_closed_day_never_changes() {
    let cluster = Cluster::start(1);
    let first = cluster.post("/v1/transfers", dated("march", 700, "2024-03-05")).ok();
    let batch = [
        dated("april", 40, "2024-04-01"),
        dated("late", 2, "2024-03-31T23:59:59Z"),
        dated("future", 9000, "2200-01-01"),
    ];
    cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": batch})).ok();
    cluster
        .post("/v1/holds", with(transfer("meal", 2, 300, 100), json!({"expires_in_ms": 3_600_000})))
        .ok();
    let capture = |id, date| json!({"id": id, "amount": 30, "final": false, "effective_at": date});
    assert_eq!(
        cluster.outcome("accounts/2/holds/meal/capture", capture("starter", "2024-03-06")),
        "captured"
    );

    let close = |id, through| json!({"id": id, "through": through});
    assert_eq!(cluster.invalid_field("periods/close", close("q1", "2200-01-01")), "through");
    assert_eq!(cluster.invalid_field("periods/close", close("q1", "20240331")), "through");
    let closed = cluster.post("/v1/periods/close", close("q1", "2024-03-31")).ok();
    cluster.post("/v1/periods/close", close("january", "2024-01-31")).ok();
    assert_eq!(
        cluster.last_changes(1, &["/kind", "/id", "/through"]),
        ["period_closed q1 2024-03-31"]
    );

    let cluster = cluster.restored();
    assert_eq!(cluster.post("/v1/periods/close", close("q1", "2024-03-31")).ok(), closed);
    cluster.post("/v1/periods/close", close("q1", "2024-04-30")).problem(409, "id_conflict");
    assert_eq!(cluster.get("/v1/periods").ok()["closed_through"], "2024-03-31");
    assert_eq!(cluster.post("/v1/transfers", dated("march", 700, "2024-03-05")).ok(), first);
    assert_eq!(
        cluster.outcome("transfers", with(dated("a", 1, "2024-03-31"), json!({"force": true}))),
        "period_closed"
    );
    assert_eq!(
        cluster.outcome("accounts/2/holds/meal/capture", capture("main", "2024-03-06")),
        "period_closed"
    );
    let batch = json!({"mode": "atomic", "transfers": [dated("b", 1, "2024-04-01"), with(dated("c", 1, "2024-03-01"), moving("c", &[(1, -1), (1, -1), (2, 2)]))]});
    assert_eq!(
        lines(&cluster.post("/v1/transfers/batch", batch).ok()["results"], &["/reason"]),
        ["batch_declined", "period_closed"]
    );

    let days = ["2024-03-04", "2024-03-31", "2024-04-01", "2199-12-31", "9999-12-31"];
    assert_eq!(days.map(|day| cluster.through(day)), ["0", "672", "712", "1712", "10712"]);
    assert_eq!(
        cluster.through(&format!("2024-03-31&at={}", first["timestamp"].as_str().unwrap())),
        "700"
    );
    let both = cluster
        .post("/v1/balances", json!({"accounts": [300, 404, 1], "effective_through": "2024-03-31"}))
        .ok();
    assert_eq!(lines(&both["balances"], &["/balance"]), ["30", "null", "-702"]);
    let statement = |query: &str| {
        lines(
            &cluster.get(&format!("/v1/accounts/2/entries?effective_through={query}")).ok()["entries"],
            &["/id", "/balance"],
        )
    };
    assert_eq!(statement("2024-03-31"), ["starter 672", "late 702", "march 700"]);
    assert_eq!(
        statement("2199-12-31&order=oldest"),
        ["funding 1000", "march 1700", "april 1740", "late 1742", "starter 1712"]
    );
    assert!(statement("2020-01-01").is_empty());
    let audit = cluster.post("/v1/audits", json!({"effective_through": "2024-03-31"})).ok();
    assert_eq!((&audit["totals"], &audit["balanced"]), (&json!({"USD": "0"}), &json!(true)));
    assert_eq!(
        cluster.get("/v1/accounts/2?effective_through=2024-03-32").problem(400, "invalid"),
        "effective_through"
    );
}

#[test]
fn dated_transfers_go_in_one_ordered_batch_and_each_meets_the_closing() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/periods/close", json!({"id": "first", "through": "2024-03-10"})).ok();
    let day = |number: u64| if number % 50 == 49 { 10 } else { 11 + number % 7 };
    let transfers = Vec::from_iter(
        (0..200).map(|number| dated(&number.to_string(), 1, &format!("2024-03-{}", day(number)))),
    );
    let results = cluster
        .post("/v1/transfers/batch", json!({"mode": "ordered", "transfers": transfers}))
        .ok();
    let wanted = (0..200)
        .map(|number| if day(number) == 10 { "declined period_closed" } else { "committed" });
    assert_eq!(lines(&results["results"], &["/status", "/reason"]), Vec::from_iter(wanted));
    assert_eq!(
        cluster.through("2024-03-11"),
        (0..200).filter(|number| day(*number) == 11).count().to_string()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_treasurer_closes_a_period_and_only_one_that_has_ended() {
    let secure = Secure::start(1);
    let [treasurer, app] = [secure.create("bank", Role::Treasurer), secure.token(Role::App)];
    secure
        .ask(
            1,
            &treasurer,
            "POST /v1/accounts/batch",
            json!({"accounts": [{"id": 1, "allow_negative": true}, {"id": 2}]}),
        )
        .ok();
    secure.ask(1, &app, "POST /v1/transfers", dated("a", 5, "2024-04-01")).ok();
    let closing =
        Call::ClosePeriod(ClosePeriodRequest { id: "q1".into(), through: "2024-03-31".into() });
    let read = Call::GetAccount(GetAccountRequest {
        id: 2,
        effective_through: Some("2024-03-31".into()),
        ..Default::default()
    });
    for (token, call, wanted) in
        [(&app, &closing, "forbidden"), (&treasurer, &closing, "committed"), (&app, &read, "0")]
    {
        let mut stream = Exchange::open(&secure.0.node(1), Some(&secure.credentials(token))).await;
        assert_eq!(gist(&stream.ask(call.clone()).await.unwrap()), wanted);
    }
    let log = secure.ask(1, &secure.token(Role::Auditor), "GET /v1/actions", json!({})).ok();
    assert_eq!(
        lines(&log["actions"], &["/caller", "/action", "/details"]).last().unwrap(),
        "bank close_period through 2024-03-31, id q1"
    );

    // A routing client reads the tallies for itself, and could skip the look at the clock.
    let book = tally_client::Book {
        account: tally_client::AccountId(2),
        effective_after: None,
        effective_through: "2024-04-01".parse().ok(),
    };
    let page =
        secure.connect(&app).await.unwrap().statement_between(book, (None, None), 10, None).await;
    assert_eq!(page.unwrap().unwrap().entries[0].balance, 5);
    let early = PeriodClosing {
        id: TransferId::new("early").unwrap(),
        through: "2200-01-01".parse().unwrap(),
    };
    let sent =
        secure.connect(&treasurer).await.unwrap().cluster().call(early.request(), Via::Route).await;
    assert!(matches!(sent, Err(Failure::Invalid(_))), "{sent:?}");
}
