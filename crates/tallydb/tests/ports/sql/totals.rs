//! A total in SQL is the API's, whatever the session's isolation level and zone, and however accounts are numbered.

use serde_json::Value;

use super::*;

#[test]
fn every_way_of_asking_for_an_isolation_level_is_obeyed() {
    let cluster = Cluster::start(1);
    let node = cluster.node(1);
    let arguments = [format!("{HERE}/isolation.py"), dsn(&node), node.http.to_string()];
    run(Command::new("/usr/bin/python3").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_business_date_is_a_day_of_the_ledgers_zone() {
    // At any moment, one of these has another date than UTC.
    for zone in ["Pacific/Kiritimati", "Etc/GMT+12"] {
        let cluster = Cluster::in_zone(zone);
        for (id, date) in
            [("day", Some("2026-01-01")), ("noon", Some("2026-01-01T11:00:00Z")), ("now", None)]
        {
            let sent = crate::cards::with(transfer(id, 1, 2, 1), json!({"effective_at": date}));
            let committed = cluster.post("/v1/transfers", sent).ok()["timestamp"].take();
            let wanted =
                match tally_client::parse_date(date.or(committed.as_str()).unwrap()).unwrap() {
                    tally_client::BusinessDate::Day(day) => day,
                    tally_client::BusinessDate::At(at) => {
                        tally_server::calendar_of(zone).unwrap().day_of(at)
                    }
                };
            for table in ["entries", "transfers"] {
                let query = format!("SELECT DISTINCT business_date FROM {table} WHERE id = '{id}'");
                assert_eq!(cluster.sql(&query), wanted.to_string(), "{query}, in {zone}");
            }
        }
    }
}

#[test]
fn totals_by_business_date_are_those_of_the_api_in_every_zone() {
    let cluster = Cluster::start(1);
    let dates = ["2025-12-15", "2025-12-31T23:59:59.999999999Z", "2026-01-01", "2200-01-01"];
    let dated = |(power, date)| {
        let mut dated = transfer(date, 1, 300, 10i64.pow(power));
        dated["effective_at"] = date.into();
        dated
    };
    let mut batch = Vec::from_iter((1..).zip(dates).map(dated));
    batch.push(transfer("undated", 1, 300, 1));
    cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": batch})).ok();

    for day in ["2025-12-30", "2025-12-31", "2026-01-01", "2199-12-31", "2200-01-01"] {
        let account = cluster.get(&format!("/v1/accounts/300?effective_through={day}")).ok();
        for zone in ["UTC", "America/New_York", "Asia/Tokyo"] {
            for rows in ["entries WHERE account = 300", "transfers WHERE id <> 'funding'"] {
                let query = format!("SELECT sum(amount) FROM {rows} AND business_date <= '{day}'");
                let total = cluster.sql(&format!("SET timezone = '{zone}'; {query}"));
                assert_eq!(total, account["balance"], "{query}, in {zone}");
            }
        }
    }
    assert!(cluster.sql(r"\d entries").contains("business_date|date"));
}

#[test]
fn a_conversion_has_no_one_currency_or_amount_however_its_accounts_are_numbered() {
    let cluster = Cluster::empty(1, Options::default());
    let legs = |from: u64, amount: i64, currency: &str| {
        [(from, -amount), (from + 1, amount)].map(
            |(account, amount)| json!({"account": account, "amount": amount, "currency": currency}),
        )
    };
    for (dollars, yen) in [(10, 20), (40, 30)] {
        for (first, currency) in [(dollars, "USD"), (yen, "JPY")] {
            for id in [first, first + 1] {
                let account = json!({"id": id, "currency": currency, "allow_negative": true});
                cluster.post("/v1/accounts", account).ok();
            }
        }
        let both = [legs(dollars, 10, "USD"), legs(yen, 1500, "JPY")].concat();
        let post = |path: &str, body: Value| cluster.post(&format!("/v1/{path}"), body).ok();
        post("transfers", json!({"id": "convert", "legs": both, "tags": ["fx"]}));
        for id in ["open", "taken"] {
            post("holds", json!({"id": id, "legs": both, "expires_in_ms": 600_000}));
        }
        let capture = format!("accounts/{}/holds/taken/capture", dollars.min(yen));
        post(&capture, json!({"id": "dollars", "final": false, "legs": legs(dollars, 4, "USD")}));
        post(&capture, json!({"id": "rest"}));
    }
    for (columns, rows, expected) in [
        ("amount", "transfers", "convert||\ndollars|USD|4\nrest||"),
        ("amount", "tagged_transfers", "convert||"),
        ("amount", "tagged_transfers WHERE tag = 'fx'", "convert||"),
        ("amount, captured", "holds", "open|||\ntaken|||"),
    ] {
        let query = format!("SELECT DISTINCT id, currency, {columns} FROM {rows} ORDER BY id");
        assert_eq!(cluster.sql(&query), expected, "{query}");
    }
}

#[test]
fn accounts_have_their_limits() {
    let cluster = Cluster::start(1);
    let limits = json!({"id": "a", "min_balance": 1, "block_debits": true, "daily_debits": 3});
    cluster.post("/v1/accounts/2/limits", limits).ok();
    let query = "SELECT id, min_balance, max_balance, block_debits, daily_debits, debited_today \
                 FROM accounts WHERE id > 1 ORDER BY id";
    assert_eq!(cluster.sql(query), "2|1||t|3|0\n300|||f||");
}
