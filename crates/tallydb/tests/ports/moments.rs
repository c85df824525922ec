//! Moments in the wrong unit, and misspelt query parameters, get an error and not an answer.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use tally_lab::Options;
use tally_server::proto::{keys_client::KeysClient, ledger_client::LedgerClient, *};

use crate::{
    Answer, Cluster,
    grpc::{connect, settle},
};

const INVALID: i32 = 2;

fn nanos(text: &Value) -> u64 {
    text.as_str().unwrap().parse().unwrap()
}

fn rfc3339(nanos: u64) -> String {
    humantime::format_rfc3339_nanos(SystemTime::UNIX_EPOCH + Duration::from_nanos(nanos))
        .to_string()
}

fn funded_at(cluster: &Cluster) -> u64 {
    nanos(&cluster.get("/v1/accounts/1/transfers/funding").ok()["timestamp"])
}

/// Gives a moment to every route that takes one. Returns each field's name, and the answer.
fn ask_everywhere(cluster: &Cluster, moment: &str) -> Vec<(&'static str, Answer)> {
    let mut answers = vec![
        ("at", cluster.post("/v1/audits", json!({"at": moment}))),
        ("at", cluster.post("/v1/balances", json!({"accounts": [2], "at": moment}))),
    ];
    for (path, field) in [
        ("", "at"),
        ("/metadata", "at"),
        ("/holds/hotel", "at"),
        ("/entries", "after"),
        ("/entries", "through"),
    ] {
        let moment = moment.replace('+', "%2B");
        answers.push((field, cluster.get(&format!("/v1/accounts/2{path}?{field}={moment}"))));
    }
    answers
}

#[test]
fn a_moment_may_be_an_rfc_3339_time() {
    let cluster = Cluster::start(1);
    let mut hold = crate::transfer("hotel", 2, 300, 1);
    hold["expires_in_ms"] = 3_600_000.into();
    let at = nanos(&cluster.post("/v1/holds", hold).ok()["timestamp"]);
    let ask = |moment: &str| {
        Vec::from_iter(ask_everywhere(&cluster, moment).into_iter().map(|(_, answer)| answer.ok()))
    };
    let an_hour_east = rfc3339(at + 3_600_000_000_000).replace('Z', "+01:00");
    assert_eq!(ask(&rfc3339(at)), ask(&at.to_string()));
    assert_eq!(ask(&an_hour_east), ask(&at.to_string()));
    assert_eq!(
        nanos(&cluster.run(&format!("audit --at {an_hour_east}")).unwrap()["timestamp"]),
        at
    );
}

#[test]
fn a_moment_before_the_books_began_is_invalid() {
    let before_founding = SystemTime::UNIX_EPOCH.elapsed().unwrap() - Duration::from_secs(1);
    let cluster = Cluster::start(1);
    let at = funded_at(&cluster);
    for (moment, hint) in [
        ((at / 1_000_000_000).to_string(), "like seconds"),
        ((at / 1_000_000).to_string(), "like milliseconds"),
        ((at / 1_000).to_string(), "like microseconds"),
        (before_founding.as_nanos().to_string(), "before the books began"),
        ("1969-07-20T20:17:00Z".into(), "before the books began"),
    ] {
        for (field, answer) in ask_everywhere(&cluster, &moment) {
            assert!(answer.text.contains(hint), "{moment}: {}", answer.text);
            assert_eq!(answer.problem(400, "invalid"), field);
        }
        for command in [
            "audit --at",
            "balance 2 --at",
            "statement 2 --after",
            "account list --at",
            "feed --through",
            "feed --once --since",
            "actions --since",
        ] {
            let (code, complaint) = cluster.run(&format!("{command} {moment}")).unwrap_err();
            assert!(code == INVALID && complaint.contains(hint), "{command}: {code}: {complaint}");
        }
    }
}

#[tokio::test]
async fn a_moment_before_the_books_began_is_invalid_over_grpc_too() {
    let cluster = Cluster::start(1);
    let (at, channel) = (Some(funded_at(&cluster) / 1_000_000), connect(&cluster).await);
    let (ledger, keys) = (LedgerClient::new(channel.clone()), KeysClient::new(channel));
    let (get, scan) = (
        GetKeysRequest { keys: vec![b"a".into()], at },
        ScanKeysRequest { at, ..Default::default() },
    );
    for status in [
        settle(async || ledger.clone().run_audit(AuditRequest { at, ..Default::default() }).await)
            .await
            .unwrap_err(),
        settle(async || keys.clone().get(get.clone()).await).await.unwrap_err(),
        settle(async || keys.clone().scan(scan.clone()).await).await.unwrap_err(),
    ] {
        assert_eq!(status.metadata().get("tallydb-field").unwrap(), "at");
        assert!(status.message().contains("milliseconds"), "{status}");
    }
}

#[test]
fn the_books_begin_with_the_founding_and_keep_their_age_through_restarts_and_a_restore() {
    let source = Cluster::empty(1, Options::default());
    let empty_at = nanos(&source.get("/v1/clock").ok()["latest"]);
    let audit = |cluster: &Cluster, at: u64| cluster.post("/v1/audits", json!({"at": at}));
    assert_eq!(audit(&source, empty_at).ok()["accounts"], 0);
    source.post("/v1/accounts", json!({"id": 7})).ok();
    let refusal = audit(&source, 1).expect(400);
    source.post("/v1/admin/split", json!({"account": 0})).ok();
    source.lab.down().unwrap();
    source.lab.up(Options::default()).unwrap();
    let archive = tempfile::tempdir().unwrap();
    let archive = archive.path().display();
    let saved = source.run(&format!("backup --to {archive}")).unwrap();

    // Its gateway learns of its own founding first, and must not hold on to that.
    let target = Cluster::empty(1, Options::default());
    audit(&target, empty_at).problem(400, "invalid");
    let millis = nanos(&saved["timestamp"]) / 1_000_000;
    let (code, complaint) =
        target.run(&format!("restore --from {archive} --at {millis}")).unwrap_err();
    assert!(code == INVALID && complaint.contains("milliseconds"), "{code}: {complaint}");
    target.run(&format!("restore --from {archive}")).unwrap();
    for cluster in [&source, &target] {
        assert_eq!(audit(cluster, empty_at).ok()["accounts"], 0);
        cluster.get(&format!("/v1/accounts/7?at={empty_at}")).problem(404, "not_found");
        assert_eq!(audit(cluster, 1).expect(400), refusal);
    }
}

#[test]
fn an_empty_or_unreadable_query_parameter_is_never_taken_for_another() {
    let cluster = Cluster::start(1);
    let document = cluster.get("/openapi.json").ok();
    let mut may_be_empty = Vec::new();
    for (route, methods) in document["paths"].as_object().unwrap() {
        let path = route.replace("{id}", "2").replace("{payer}", "2").replace("{account}", "2");
        let parameters = methods["get"]["parameters"].as_array().into_iter().flatten();
        for parameter in parameters.filter(|it| it["in"] == "query") {
            let name = parameter["name"].as_str().unwrap();
            let latin = cluster.get(&format!("{path}?{name}=caf%E9"));
            assert_eq!(latin.problem(400, "invalid"), name, "{route}");
            if !["cursor", "limit"].contains(&name) {
                match cluster.get(&format!("{path}?{name}=")) {
                    Answer { status: 200, .. } => may_be_empty.push(format!("{route}?{name}")),
                    refusal => assert_eq!(refusal.problem(400, "invalid"), name, "{route}"),
                }
            }
        }
    }
    may_be_empty.sort();
    assert_eq!(may_be_empty, ["/v1/accounts?prefix", "/v1/changes?wait_ms", "/v1/ranges?account"]);
    assert_eq!(cluster.get("/v1/accounts/2?at").problem(400, "invalid"), "at");
    cluster.post("/v1/accounts", json!({"name": "caf\u{fffd}"})).ok();
    cluster.get("/v1/accounts?name=caf%EF%BF%BD&").ok();
}

#[test]
fn an_unknown_or_repeated_query_parameter_is_invalid_on_every_route() {
    let cluster = Cluster::start(1);
    let document = cluster.get("/openapi.json").ok();
    let undocumented = ["/", "/openapi.json", "/console/overview", "/console/files/main.js"];
    let mut routes = Vec::from(undocumented.map(|path| ("GET".to_owned(), path.to_owned())));
    for (path, methods) in document["paths"].as_object().unwrap() {
        let path = path.replace("{id}", "2").replace("{payer}", "2").replace("{account}", "2");
        let methods = methods.as_object().unwrap().keys();
        routes.extend(methods.map(|method| (method.to_uppercase(), path.clone())));
    }
    for (method, path) in routes {
        let answer = cluster.send(&method, &format!("{path}?as_of=1"), "");
        assert_eq!(answer.problem(400, "invalid"), "as_of", "{method} {path}");
    }
    // A route does not take another's parameters, or those of its own path or body.
    assert_eq!(cluster.get("/v1/accounts/2?limit=1").problem(400, "invalid"), "limit");
    assert_eq!(cluster.get("/v1/accounts/2?id=2").problem(400, "invalid"), "id");
    assert_eq!(cluster.post("/v1/audits?at=1", json!({})).problem(400, "invalid"), "at");
    assert_eq!(
        cluster.get("/v1/accounts/2/entries?limit=&limit=1").problem(400, "invalid"),
        "limit"
    );
    cluster.get("/v1/accounts/2/entries?limit=1&cursor=").ok();
    cluster.get("/v1/nothing?a=1").problem(404, "not_found");
    cluster.send("DELETE", "/v1/accounts/2?at=1", "").problem(405, "method_not_allowed");
}

#[test]
fn a_business_date_is_read_as_it_was_meant_or_refused_with_the_cause() {
    let cluster = Cluster::start(1);
    let send = |id: &str, date: &Value| {
        let mut transfer = crate::transfer(id, 2, 300, 1);
        transfer["effective_at"] = date.clone();
        cluster.post("/v1/transfers", transfer)
    };
    for (date, cause) in [
        (json!("20261231"), "without its hyphens"),
        (json!(20261231), "without its hyphens"),
        (json!("20261231093000"), "without its hyphens"),
        (json!(1798675200), "like seconds"),
        (json!(1798675200000_u64), "like milliseconds"),
        (json!("1798675200000000"), "like microseconds"),
        (json!(46387), "before 1971"),
        (json!("1970-01-21T19:37:55Z"), "before 1971"),
        (json!("1969-12-31"), "before 1971"),
        (json!("2263-01-01"), "to 2262"),
        (json!("2026-12-31T23:30:00"), "no time zone"),
        (json!("31/12/2026"), "a day such as"),
        (json!("2026-02-30"), "a day such as"),
        (json!(1798675200.5), "whole number"),
    ] {
        let answer = send("refused", &date);
        assert!(answer.text.contains(cause), "{date}: {}", answer.text);
        assert_eq!(answer.problem(400, "invalid"), "effective_at");
        let date = date.as_str().map_or(date.to_string(), String::from);
        let (code, _) =
            cluster.run(&format!("transfer send 2=-1 300=1 --effective-at {date}")).unwrap_err();
        assert_eq!(code, INVALID, "{date}");
    }
    for (date, meant) in [
        ("2026-12-31", "2026-12-31T00:00:00.000000000Z"),
        ("1971-01-01", "1971-01-01T00:00:00.000000000Z"),
        ("1798675200000000000", "2026-12-31T00:00:00.000000000Z"),
        ("2026-12-31T01:00:00+01:00", "2026-12-31T00:00:00.000000000Z"),
        ("2016-12-31T23:59:60Z", "2016-12-31T23:59:59.999999999Z"),
    ] {
        let id = date.replace([':', '+'], "");
        send(&id, &json!(date)).ok();
        let found = cluster.get(&format!("/v1/accounts/2/transfers/{id}")).ok();
        assert_eq!(rfc3339(nanos(&found["effective_at"])), meant);
    }
    // Release 0.1.0 took such a date, so it may come in a retry.
    assert_eq!(send("2026-12-31", &json!("20261231")).ok()["status"], "committed");
    let in_batch = |date: &str| {
        let mut transfer = crate::transfer("in-batch", 2, 300, 1);
        transfer["effective_at"] = json!(date);
        cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": [transfer]}))
    };
    assert_eq!(in_batch("20261231").problem(400, "invalid"), "transfers[0].effective_at");
    assert_eq!(in_batch("2026-12-31").ok(), in_batch("20261231").ok());
    for (moment, cause) in [("2026-12-31", "whole day"), ("2026-12-31T23:30:00", "no time zone")] {
        for (field, answer) in ask_everywhere(&cluster, moment) {
            assert!(answer.text.contains(cause), "{moment}: {}", answer.text);
            assert_eq!(answer.problem(400, "invalid"), field);
        }
    }
}
