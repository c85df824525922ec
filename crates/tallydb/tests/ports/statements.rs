//! Statements that can be sent to a customer.

use serde_json::{Value, json};

use crate::{Cluster, cards::with, transfer};

impl Cluster {
    /// A period as `opening, id balance, ..., closing`. Every page size and both orders must give the same.
    #[track_caller]
    fn period(&self, account: u64, query: &str) -> String {
        let ways = ["limit=1", "limit=9", "limit=1&order=oldest", "limit=9&order=oldest"];
        let [first, others @ ..] = ways.map(|way| {
            let (mut lines, mut ends, mut cursor) = (Vec::new(), Vec::new(), Some(String::new()));
            while let Some(next) = cursor {
                let path = format!("/v1/accounts/{account}/entries?{way}&{query}&cursor={next}");
                let page = self.get(&path).ok();
                assert_eq!(page["currency"], "USD");
                let entries = page["entries"].as_array().unwrap().iter();
                lines.extend(
                    entries.map(|it| format!("{} {}", text(&it["id"]), text(&it["balance"]))),
                );
                ends.push(["opening", "closing"].map(|field| text(&page[field])));
                cursor = page["next"].as_str().map(Into::into);
            }
            if !way.contains("oldest") {
                lines.reverse();
            }
            ends.dedup();
            let [[opening, closing]] = &ends[..] else { panic!("{way}: {ends:?}") };
            [vec![opening.clone()], lines, vec![closing.clone()]].concat().join(", ")
        });
        assert!(others.iter().all(|other| *other == first), "{first} {others:?}");
        first
    }

    fn paid(&self, body: Value) -> String {
        text(&self.post("/v1/transfers", body).ok()["timestamp"])
    }
}

fn text(value: &Value) -> String {
    value.as_str().unwrap().into()
}

#[test]
fn a_period_has_its_balances_even_if_it_is_empty_or_the_account_is_newer() {
    let cluster = Cluster::start(1);
    let [a, b, c] = [("a", 1), ("b", 20), ("c", 300)]
        .map(|(id, amount)| cluster.paid(transfer(id, 2, 300, amount)));
    assert_eq!(cluster.period(2, ""), "0, funding 1000, a 999, b 979, c 679, 679");
    assert_eq!(cluster.period(2, &format!("after={a}")), "999, b 979, c 679, 679");
    assert_eq!(cluster.period(2, &format!("after={a}&through={b}")), "999, b 979, 979");
    assert_eq!(cluster.period(2, &format!("after={b}&through={b}")), "979, 979");
    assert_eq!(cluster.period(2, "after=2200-01-01T00:00:00Z"), "679, 679");

    cluster.post("/v1/accounts", json!({"id": 7})).ok();
    cluster.paid(transfer("first", 2, 7, 5));
    assert_eq!(cluster.period(7, &format!("after={a}")), "0, first 5, 5");
    assert_eq!(cluster.period(7, &format!("after={a}&through={c}")), "0, 0");
    assert_eq!(cluster.period(7, &format!("through={c}&effective_after=2020-01-01")), "0, 0");
    cluster.get(&format!("/v1/accounts/8/entries?through={c}")).problem(404, "not_found");

    // What commits while the pages are read is in none of them.
    let first = cluster.get("/v1/accounts/2/entries?limit=1").ok();
    cluster.paid(transfer("later", 2, 7, 4));
    let second =
        cluster.get(&format!("/v1/accounts/2/entries?cursor={}", text(&first["next"]))).ok();
    assert_eq!([&first["closing"], &second["closing"]], ["674", "674"]);
}

#[test]
fn a_business_month_opens_with_all_that_is_dated_before_it() {
    let cluster = Cluster::start(1);
    let pay = |id, amount, date: &str| {
        cluster.paid(with(transfer(id, 1, 300, amount), json!({"effective_at": date})))
    };
    let march = pay("march", 1, "2024-03-31");
    pay("future", 20, "2200-01-01");
    cluster.paid(transfer("today", 1, 300, 300));
    pay("february", 4000, "2024-02-29");
    pay("late", 50_000, "2024-03-01");
    let days = |after, through| format!("effective_after={after}&effective_through={through}");
    let month = days("2024-02-29", "2024-03-31");
    for (query, expected) in [
        (month.clone(), "4000, march 4001, late 54001, 54001"),
        (format!("{month}&after={march}"), "4001, late 54001, 54001"),
        (format!("{month}&through={march}"), "0, march 1, 1"),
        (days("2024-03-31", "2024-04-30"), "54001, 54001"),
        (days("2024-03-31", "2199-12-31"), "54001, today 54301, 54301"),
        (days("2199-12-31", "2200-01-01"), "54301, future 54321, 54321"),
        ("effective_after=2024-03-31".into(), "54001, future 54021, today 54321, 54321"),
        ("effective_through=2024-03-01".into(), "0, february 4000, late 54000, 54000"),
    ] {
        assert_eq!(cluster.period(300, &query), expected, "{query}");
    }
    for (query, field) in [
        (days("2024-03-31", "2024-03-30"), "effective_through"),
        (days("2024-3-1", "2024-03-30"), "effective_after"),
    ] {
        let answer = cluster.get(&format!("/v1/accounts/300/entries?{query}"));
        assert_eq!(answer.problem(400, "invalid"), field);
    }
    let printed =
        cluster.run("statement 300 --effective-after 2024-02-29 --effective-through 2024-03-31");
    assert_eq!(printed.unwrap(), cluster.get(&format!("/v1/accounts/300/entries?{month}")).ok());
}

#[test]
fn details_have_the_other_legs_and_what_an_entry_refunds_or_captures() {
    let cluster = Cluster::start(1);
    let terms = json!({"expires_in_ms": 3_600_000, "tags": ["lunch"]});
    cluster.post("/v1/holds", with(transfer("meal", 2, 300, 100), terms)).ok();
    cluster.post("/v1/accounts/2/holds/meal/capture", json!({"id": "bill", "amount": 70})).ok();
    let original = json!({"payer": "2", "id": "bill"});
    cluster.paid(with(transfer("sorry", 300, 2, 5), json!({"reverses": original})));

    let entries = cluster.get("/v1/accounts/2/entries?details=true").ok()["entries"].take();
    let leg = |account, amount| json!({"account": account, "amount": amount, "currency": "USD"});
    assert_eq!(entries[0]["legs"], json!([leg("300", "-5"), leg("2", "5")]));
    assert_eq!([&entries[0]["reverses"], &entries[0]["hold"]], [&original, &Value::Null]);
    assert_eq!(entries[1]["legs"], json!([leg("2", "-70"), leg("300", "70")]));
    assert_eq!([&entries[1]["hold"], &entries[1]["tags"]], [&json!("meal"), &json!(["lunch"])]);
    let plain = cluster.get("/v1/accounts/2/entries").ok();
    assert_eq!(plain["entries"][1].as_object().unwrap().len(), 5);
}
