//! Books whose days are those of a time zone.

use serde_json::{Value, json};
use tally_client::{
    AccountId, AtomicBatch, BusinessDate, Client, Cluster as _, Leg, TransactionBuilder, Transfer,
    TransferId, Via, parse_date, with_retries,
};
use tally_lab::Options;
use tally_server::{
    calendar_of,
    proto::{self, stream_request::Call},
};
use tally_types::Failure;

use crate::{
    Cluster,
    cards::{lines, with},
    stream::Exchange,
    transfer,
};

impl Cluster {
    pub(crate) fn founded_in(zone: &str) -> Self {
        Self::empty(1, Options { day_zone: Some(calendar_of(zone).unwrap()), ..Options::default() })
    }

    /// It has accounts 1 and 2, and no transfer.
    pub(crate) fn in_zone(zone: &str) -> Self {
        let cluster = Self::founded_in(zone);
        for id in [1, 2] {
            cluster.post("/v1/accounts", json!({"id": id, "allow_negative": true})).ok();
        }
        cluster
    }

    /// The balance of account 2 through each of these days.
    fn balances_through<const N: usize>(&self, days: [&str; N]) -> [i64; N] {
        days.map(|day| {
            let balance =
                self.get(&format!("/v1/accounts/2?effective_through={day}")).ok()["balance"].take();
            balance.as_str().unwrap().parse().unwrap()
        })
    }
}

fn dated(id: &str, amount: i64, date: &str) -> Value {
    with(transfer(id, 1, 2, amount), json!({"effective_at": date}))
}

fn nanos(time: &str) -> Value {
    json!(tally_client::parse_moment(time).unwrap().0.to_string())
}

#[test]
fn new_yorks_year_ends_at_its_own_midnight_also_after_a_restore_and_an_import() {
    let cluster = Cluster::in_zone("America/New_York");
    cluster.post("/v1/transfers", dated("eve", 1, "2024-12-31T20:00:00-05:00")).ok();
    cluster.post("/v1/transfers", dated("plain", 20, "2025-01-01")).ok();
    let batch = [dated("summer", 300, "2024-07-01T03:59:59Z"), dated("july", 4000, "2024-07-01")];
    cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": batch})).ok();
    let ordered =
        Vec::from_iter((0..10).map(|it| dated(&it.to_string(), 5000, "2025-01-01T04:59:59Z")));
    cluster.post("/v1/transfers/batch", json!({"mode": "ordered", "transfers": ordered})).ok();
    cluster
        .post(
            "/v1/holds",
            with(transfer("held", 1, 2, 9_000_000), json!({"expires_in_ms": 3_600_000})),
        )
        .ok();
    for (id, amount, date) in
        [("a", 600_000, "2025-01-01T01:00:00Z"), ("b", 7_000_000, "2025-01-01")]
    {
        let capture = json!({"id": id, "amount": amount, "final": false, "effective_at": date});
        assert_eq!(cluster.outcome("accounts/1/holds/held/capture", capture), "captured");
    }
    cluster.post("/v1/periods/close", json!({"id": "2024", "through": "2024-12-31"})).ok();
    assert_eq!(
        cluster.outcome("transfers", dated("late", 1, "2025-01-01T01:00:00Z")),
        "period_closed"
    );

    let (export, imported) = (cluster.printed(&["export"]), Cluster::empty(1, Options::default()));
    let (code, printed) = imported.run_on(&["import"], export.as_bytes());
    assert_eq!(code, 0, "{printed}");
    for books in [&cluster.restored(), &imported, &cluster] {
        assert_eq!(books.get("/v1/periods").ok()["day_zone"], "America/New_York");
        let days = ["2024-06-29", "2024-06-30", "2024-12-30", "2024-12-31", "2025-01-01"];
        assert_eq!(books.balances_through(days), [0, 300, 4300, 654_301, 7_654_321]);
        let found =
            |id| books.get(&format!("/v1/accounts/1/transfers/{id}")).ok()["effective_at"].take();
        assert_eq!(
            [found("plain"), found("july")],
            ["2025-01-01T05:00:00Z", "2024-07-01T04:00:00Z"].map(nanos)
        );
        assert_eq!(books.outcome("transfers", dated("late", 1, "2025-02-01")), "period_closed");
        assert_eq!(
            books.outcome("transfers", dated("later", 1, "2024-12-31T23:59:59-05:00")),
            "period_closed"
        );
        assert_eq!(books.outcome("transfers", dated("open", 0, "2025-01-01")), "committed");
    }

    let (code, printed) = Cluster::founded_in("Asia/Tokyo").run_on(&["import"], export.as_bytes());
    assert!(
        code == 2 && printed.contains("America/New_York, and the cluster's in Asia/Tokyo"),
        "{printed}"
    );
}

#[test]
fn every_way_in_places_a_plain_day_in_the_zone() {
    // The stream comes first, so that it meets a node which has yet to read the calendar.
    let cluster = Cluster::in_zone("Asia/Tokyo");
    let legs = [(1, -1), (2, 1)].map(|(account, amount)| proto::Leg {
        account,
        amount,
        ..Default::default()
    });
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut stream = Exchange::open(&cluster.node(1), None).await;
        for id in ["first", "second"] {
            let effective_day = Some("2025-01-01".into());
            let sent = proto::Transfer {
                id: id.into(),
                legs: legs.to_vec(),
                effective_day,
                ..Default::default()
            };
            stream.ask(Call::CreateTransfer(sent)).await.unwrap();
        }
        let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
        let pay = |id: &str, date| {
            let legs = [Leg::new(AccountId(1), -1), Leg::new(AccountId(2), 1)];
            Transfer::new(TransferId::new(id).unwrap(), legs).unwrap().with_date(date).unwrap()
        };
        let day = parse_date("2025-01-01").unwrap();
        let batch = AtomicBatch::new(vec![pay("x", day), pay("y", day)]).unwrap();
        with_retries(|| client.transfer_atomically(&batch)).await.unwrap();
        let mut builder = TransactionBuilder::default();
        builder.write(b"key", Some(b"value")).unwrap();
        builder.transfer = Some(pay("z", day));
        let commit = builder.finish(b"").unwrap().unwrap();
        with_retries(|| client.commit(&commit)).await.unwrap();

        // A client that counts its days in UTC is refused, alone or amid a sequence.
        let moment = BusinessDate::At(tally_client::parse_moment("2025-01-01T20:00:00Z").unwrap());
        let (wrong, legs) =
            (pay("wrong", moment), [Leg::new(AccountId(1), -1), Leg::new(AccountId(2), 1)]);
        let plain = Transfer::new(TransferId::new("plain").unwrap(), legs).unwrap();
        for request in
            [wrong.request(), tally_ledger::Sequence::longest([&wrong, &plain]).unwrap().request()]
        {
            let answer = client.cluster().call(request, Via::RouteWithRetries).await;
            assert!(
                matches!(&answer, Err(Failure::Invalid(why)) if why.contains("calendar")),
                "{answer:?}"
            );
        }
    });
    cluster.run("transfer send 1=-1 2=1 --effective-at 2025-01-01").unwrap();
    let line = with(dated("written", 1, "2025-01-01"), json!({"kind": "transfer"})).to_string();
    assert_eq!(cluster.run_on(&["import"], line.as_bytes()).0, 0);
    let entries = cluster.get("/v1/accounts/2/entries?details=true").ok()["entries"].take();
    let start = nanos("2025-01-01T00:00:00+09:00");
    assert_eq!(lines(&entries, &["/effective_at"]), [start.as_str().unwrap(); 7]);
    assert_eq!(cluster.balances_through(["2024-12-31", "2025-01-01"]), [0, 7]);
}

#[test]
fn what_has_no_date_counts_on_the_local_day_and_only_a_day_that_has_ended_there_can_be_closed() {
    // At any moment, one of these has another date than UTC.
    for zone in ["Pacific/Kiritimati", "Etc/GMT+12"] {
        let (cluster, calendar) = (Cluster::in_zone(zone), calendar_of(zone).unwrap());
        let at = cluster.post("/v1/transfers", transfer("now", 1, 2, 5)).ok()["timestamp"].take();
        let today = calendar.day_of(tally_client::parse_moment(at.as_str().unwrap()).unwrap());
        let [yesterday, tomorrow] =
            [calendar.start_of(today).previous(), calendar.end_of(today).next()]
                .map(|it| calendar.day_of(it).to_string());
        assert_eq!(cluster.balances_through([&yesterday, &today.to_string()]), [0, 5]);
        for (day, total) in [(&yesterday, "0"), (&today.to_string(), "5")] {
            let entries = cluster
                .get(&format!("/v1/accounts/2/entries?effective_through={day}"))
                .ok()["entries"]
                .take();
            assert_eq!(lines(&entries, &["/amount"]).pop().unwrap_or("0".into()), total);
        }
        assert_eq!(
            cluster.invalid_field("periods/close", json!({"id": "a", "through": tomorrow})),
            "through"
        );
        cluster.post("/v1/periods/close", json!({"id": "b", "through": yesterday})).ok();
    }
}

#[test]
fn a_zone_is_for_good_and_bad_days_are_refused() {
    let cluster = Cluster::in_zone("Pacific/Apia");
    assert_eq!(
        cluster.invalid_field("transfers", dated("skipped", 1, "2011-12-30")),
        "effective_at"
    );
    for fields in [
        json!({"effective_day": "2025-1-1"}),
        json!({"effective_day": "9999-12-31"}),
        json!({"effective_day": "2025-01-01", "effective_at": "2025-01-02"}),
    ] {
        assert_eq!(
            cluster.invalid_field("transfers", with(transfer("bad", 1, 2, 1), fields)),
            "effective_day"
        );
    }
    let other = Options { day_zone: Some(calendar_of("UTC").unwrap()), ..Options::default() };
    assert!(cluster.lab.up(other).unwrap_err().to_string().contains("Pacific/Apia"));

    let backup = tempfile::tempdir().unwrap();
    let in_utc = Cluster::start(1);
    assert_eq!(in_utc.get("/v1/periods").ok()["day_zone"], "UTC");
    in_utc.run(&format!("backup --to {}", backup.path().display())).unwrap();
    let refusal = Cluster::founded_in("Asia/Tokyo")
        .run(&format!("restore --from {}", backup.path().display()));
    assert!(refusal.unwrap_err().1.contains("--day-zone"));
}
