//! The ledger over HTTP, and its errors.

use std::{
    io::{Read, Write},
    net::TcpStream,
    thread,
    time::Duration,
};

use serde_json::{Value, json};
use tally_lab::{ClockChange, Options, Partition, Target};
use tally_server::DiskFaults;
use tally_types::NodeId;

use crate::{Cluster, eventually, send_once, transfer};

fn number(decimal: &Value) -> u64 {
    decimal.as_str().unwrap().parse().unwrap()
}

#[test]
fn the_books_are_kept_across_ranges() {
    let cluster = Cluster::start(3);
    cluster.post("/v1/admin/split", json!({"account": "200"})).ok();
    let range = &cluster.get("/v1/ranges?account=300").ok()["ranges"][0];
    assert_eq!((&range["start"], &range["replicas"]), (&json!("200"), &json!([1, 2, 3])));

    let mut lunch = transfer("lunch/1 ü", 2, 300, 300);
    lunch["metadata"] = json!({"table": 7});
    let paid = cluster.post("/v1/transfers", lunch.clone()).ok();
    assert_eq!(paid["status"], "committed");
    assert!(number(&cluster.get("/v1/clock").ok()["latest"]) > number(&paid["timestamp"]));
    assert_eq!(cluster.post("/v1/transfers", lunch).ok(), paid);
    cluster.post("/v1/transfers", transfer("lunch/1 ü", 2, 300, 301)).problem(409, "id_conflict");
    let found = cluster.get("/v1/accounts/2/transfers/lunch%2F1%20%C3%BC").ok();
    assert_eq!((&found["timestamp"], &found["metadata"]["table"]), (&paid["timestamp"], &json!(7)));
    assert_eq!(found["legs"][0], json!({"account": "2", "amount": "-300", "currency": "USD"}));
    cluster.get("/v1/accounts/2/transfers/dinner").problem(404, "not_found");

    let declined = cluster.post("/v1/transfers", transfer("yacht", 2, 300, 701)).expect(422);
    assert_eq!([&declined["status"], &declined["reason"]], ["declined", "insufficient_funds"]);
    assert_eq!(cluster.get("/v1/accounts/2/transfers/yacht").ok()["status"], "declined");

    let before = number(&paid["timestamp"]) - 1;
    assert_eq!(cluster.get(&format!("/v1/accounts/2?at={before}")).ok()["balance"], "1000");
    assert_eq!(cluster.get("/v1/accounts/2").ok()["available"], "700");
    cluster.get("/v1/accounts/404").problem(404, "not_found");
    assert_eq!(
        cluster.post("/v1/balances", json!({"accounts": [300, "404"]})).ok()["balances"],
        json!([{"account": "300", "balance": "300"}, {"account": "404", "balance": null}])
    );

    let page = cluster.get("/v1/accounts/2/entries?limit=1&cursor=").ok();
    assert_eq!([&page["entries"][0]["amount"], &page["entries"][0]["balance"]], ["-300", "700"]);
    let page = cluster
        .get(&format!("/v1/accounts/2/entries?cursor={}", page["next"].as_str().unwrap()))
        .ok();
    assert_eq!((&page["entries"][0]["id"], &page["next"]), (&json!("funding"), &Value::Null));

    let audit = cluster.send("POST", "/v1/audits", "").ok();
    assert_eq!((&audit["accounts"], &audit["totals"]), (&json!(3), &json!({"USD": "0"})));
    assert_eq!(cluster.post("/v1/admin/checksums", json!({})).ok()["agree"], true);
    assert!(
        cluster.get("/metrics").text.contains(r#"code="id_conflict",operation="create_transfer""#)
    );
}

#[test]
fn the_items_of_a_batch_succeed_and_fail_by_themselves() {
    let cluster = Cluster::start(1);
    let outcomes = |path, batch: Value| {
        eventually(|| {
            let results = cluster.post(path, batch.clone()).ok()["results"].take();
            let results = results.as_array().unwrap();
            let settled = results.iter().all(|it| it["status"].as_u64().is_none_or(|n| n < 429));
            let outcome = |it: &Value| it.get("code").unwrap_or(&it["status"]).clone();
            settled.then(|| results.iter().map(outcome).collect::<Vec<_>>())
        })
    };
    let accounts = json!([{"id": 2}, {"id": "x"}, {"id": 2, "currency": "EUR"}, 7]);
    assert_eq!(
        outcomes("/v1/accounts/batch", json!({"accounts": accounts})),
        ["exists", "invalid", "id_conflict", "invalid"]
    );

    let mut transfers = vec![transfer("a", 2, 2, 1), transfer("b", 2, 404, 1), json!({"id": "c"})];
    transfers.extend((0..5000).map(|n| transfer(&n.to_string(), 1, 300, 1)));
    let outcomes = outcomes("/v1/transfers/batch", json!({"transfers": transfers}));
    assert_eq!(outcomes[..3], ["invalid", "declined", "invalid"]);
    assert_eq!(outcomes[3..], ["committed"; 5000]);
    assert_eq!(cluster.balance(300), "5000");
}

#[test]
fn bad_input_is_named_and_changes_nothing() {
    let cluster = Cluster::start(1);
    let legs = |legs: &[(u64, i64)]| {
        let legs =
            legs.iter().map(|(account, amount)| json!({"account": account, "amount": amount}));
        json!({"id": "bad", "legs": Value::from_iter(legs)})
    };
    let wide: Vec<_> = [(1, -4096)].into_iter().chain((2..4098).map(|to| (to, 1))).collect();
    for (path, body, field) in [
        ("transfers", legs(&[(2, -5), (300, 4)]), "legs"),
        ("transfers", legs(&[(2, -5)]), "legs"),
        ("transfers", legs(&wide), "legs"),
        ("transfers", legs(&[(1, i64::MIN), (2, i64::MIN)]), "legs"),
        ("transfers", legs(&[(300, 5), (2, 5)]), "legs"),
        ("transfers", legs(&[(2, i64::MAX), (2, 1), (300, i64::MIN)]), "legs[1].account"),
        ("transfers", legs(&[(2, -5), (2, 5)]), "legs[1].account"),
        ("transfers", transfer("", 2, 300, 5), "id"),
        ("transfers", transfer(&"x".repeat(129), 2, 300, 5), "id"),
        ("transfers", json!([]), "body"),
        ("transfers/batch", json!({"transfers": 1}), "transfers"),
        ("accounts", json!({}), "id"),
        ("accounts", json!({"id": -1}), "id"),
        ("accounts", json!({"id": 5, "currency": "dollars"}), "currency"),
        ("accounts", json!({"id": 5, "allow_negative": "yes"}), "allow_negative"),
        ("balances", json!({"accounts": []}), "accounts"),
        ("balances", json!({"accounts": [2], "at": u64::MAX - 1}), "at"),
        ("balances", json!({"accounts": [2], "at": u64::MAX}), "at"),
        ("audits", json!({"at": u64::MAX}), "at"),
        ("admin/lease", json!({"range": 2, "to": 70_000}), "to"),
    ] {
        let blamed = cluster.post(&format!("/v1/{path}"), body).problem(400, "invalid");
        assert_eq!(blamed, field, "{path}");
    }
    for (path, field) in [
        ("accounts/two", "id"),
        ("accounts/18446744073709551616", "id"),
        ("accounts/2?at=-1", "at"),
        ("accounts/2/entries?limit=0", "limit"),
        ("accounts/2/entries?cursor=x", "cursor"),
        ("accounts/2/transfers/%FF", "path"),
        ("ranges?account=1&account=2", "account"),
    ] {
        assert_eq!(cluster.get(&format!("/v1/{path}")).problem(400, "invalid"), field, "{path}");
    }
    let deep = format!(r#"{{"id": "a", "legs": {}"#, "[".repeat(1 << 20));
    cluster.send("POST", "/v1/transfers", &deep).problem(400, "invalid");
    cluster.send("POST", "/v1/transfers", &" ".repeat(20 << 20)).problem(413, "too_large");
    cluster.post("/v1/balances", json!({"accounts": vec![2; 70_000]})).problem(413, "too_large");
    cluster
        .post("/v1/admin/move", json!({"range": 99, "from": 1, "to": 9}))
        .problem(400, "invalid");
    cluster.get("/v1/balances").problem(405, "method_not_allowed");
    cluster.get("/v2/anything").problem(404, "not_found");
    cluster.post("/v1/balances", json!({"accounts": [2], "max_staleness_ms": u64::MAX})).ok();

    assert_eq!([cluster.balance(2), cluster.balance(300)], ["1000", "0"]);
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["accounts"], 3);
    cluster.post("/v1/transfers", transfer("bad", 2, 300, 5)).ok();
}

#[test]
fn a_body_that_nobody_wanted_does_not_cost_the_connection() {
    let cluster = Cluster::empty(1, Options::default());
    let exchange = |route: &str, rest: &str| {
        let mut socket = TcpStream::connect(cluster.node(1).http).unwrap();
        write!(socket, "{route} HTTP/1.1\r\nContent-Length: 2\r\n\r\n").unwrap();
        thread::sleep(Duration::from_millis(100));
        socket.write_all(rest.as_bytes()).unwrap();
        let mut answers = String::new();
        socket.read_to_string(&mut answers).unwrap();
        answers
    };
    for (route, status) in [
        ("POST /nowhere", 404),
        ("POST /v1/clock", 405),
        ("POST /v1/accounts/%FF/holds/a/void", 400),
    ] {
        let answers = exchange(route, "{}GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n");
        assert!(answers.starts_with(&format!("HTTP/1.1 {status}")), "{answers}");
        assert!(answers.ends_with("alive\n"), "{answers}");
    }
    let answer = exchange("POST /nowhere", "");
    assert!(answer.contains("connection: close"), "a body that never comes: {answer}");
}

#[test]
fn the_openapi_document_describes_what_is_served() {
    let cluster = Cluster::start(1);
    let document = cluster.get("/openapi.json");
    for reference in document.text.split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document.json["components"]["schemas"].get(name).is_some(), "{name}");
    }
    let document = document.ok();
    assert_eq!(document["components"]["schemas"]["Leg"]["properties"]["amount"]["type"], "string");
    assert_eq!(document["paths"].as_object().unwrap().len(), 43);
    assert!(cluster.get("/").text.contains("<title>TallyDB"));
    cluster.get("/healthz").ok();
    cluster.get("/readyz").ok();
}

#[test]
fn a_transfer_refused_with_503_never_takes_effect() {
    let cluster = Cluster::start(3);
    let sides = (1..=3).map(|id| vec![NodeId(id)]).collect();
    cluster.lab.partition(Partition { sides, one_way: false }).unwrap();
    let mut refused = Vec::new();
    for (attempt, node) in [1, 2, 3, 1].into_iter().enumerate() {
        let body = transfer(&attempt.to_string(), 2, 300, 1).to_string();
        let answer = send_once(&cluster.node(node), "POST", "/v1/transfers", &body);
        if answer.status == 503 {
            answer.problem(503, "unavailable");
            refused.push(attempt);
        } else {
            answer.problem(504, "outcome_unknown");
        }
    }
    send_once(&cluster.node(1), "GET", "/v1/accounts/2", "").problem(503, "unavailable");
    assert!(!refused.is_empty(), "a cluster with no leases should come to say so");

    cluster.lab.heal().unwrap();
    cluster.post("/v1/transfers", transfer("healed", 2, 300, 1)).ok();
    for id in refused {
        cluster.get(&format!("/v1/accounts/2/transfers/{id}")).problem(404, "not_found");
    }
}

#[test]
fn a_flood_is_refused_as_overloaded_and_what_is_refused_never_takes_effect() {
    let cluster = Cluster::start(3);
    cluster.post("/v1/admin/split", json!({"account": 200})).ok();
    for (account, to) in [(1, 1), (300, 2)] {
        let range = &cluster.get(&format!("/v1/ranges?account={account}")).ok()["ranges"][0];
        cluster.post("/v1/admin/lease", json!({"range": range["id"], "to": to})).ok();
    }
    let slow_disks = |delay| {
        let faults = DiskFaults { delay: Duration::from_millis(delay), full: false };
        (1..=3).for_each(|id| cluster.lab.disk(NodeId(id), faults).unwrap());
    };
    // Sends a batch, and returns how many of it were refused, and those that are in doubt.
    let send = |node, transfers: Vec<Value>| {
        let body = json!({"transfers": transfers}).to_string();
        let answer = send_once(&cluster.node(node), "POST", "/v1/transfers/batch", &body).ok();
        let results = answer["results"].as_array().unwrap();
        let refused = results.iter().filter(|it| it["code"] == "overloaded").count();
        let open = transfers.into_iter().zip(results);
        let open = open.filter(|(_, it)| it["status"] != "committed" && it["code"] != "overloaded");
        (refused, open.map(|(transfer, _)| transfer).collect::<Vec<_>>())
    };

    // Several seconds' work on such disks, and too little to meet any bound on memory.
    let (batches, size) = (10, 4000);
    slow_disks(200);
    let floods: Vec<_> = thread::scope(|scope| {
        let batch = |b| (0..size).map(|i| transfer(&format!("{b}-{i}"), 1, 300, 1)).collect();
        let senders = (0..batches).map(|b| scope.spawn(move || send(1 + b as u16 % 3, batch(b))));
        senders.collect::<Vec<_>>().into_iter().map(|sender| sender.join().unwrap()).collect()
    });
    slow_disks(0);
    let refused: usize = floods.iter().map(|(refused, _)| refused).sum();
    assert!(refused > 0);
    assert!(cluster.overloads("") >= refused, "{} of {refused}", cluster.overloads(""));
    let in_doubt: usize = floods.iter().map(|(_, in_doubt)| in_doubt.len()).sum();
    assert!(in_doubt * 1000 < batches * size, "{in_doubt} are in doubt");

    for some in floods.iter().flat_map(|(_, in_doubt)| in_doubt.chunks(500)) {
        eventually(|| (send(1, some.to_vec()) == (0, Vec::new())).then_some(()));
    }
    assert_eq!(number(&cluster.balance(300)) as usize, batches * size - refused);
}

#[test]
fn a_clock_beyond_its_limit_is_given_as_the_reason() {
    let cluster = Cluster::start(3);
    let uncertainty = Some(Duration::from_millis(600));
    cluster.lab.clock(Target::All, ClockChange { uncertainty, ..Default::default() }).unwrap();
    let (node, body) = (cluster.node(2), transfer("unsure", 2, 300, 1).to_string());
    send_once(&node, "POST", "/v1/transfers", &body).problem(503, "clock_uncertain");
    send_once(&node, "GET", "/v1/accounts/2", "").problem(503, "clock_uncertain");
    send_once(&node, "GET", "/readyz", "").problem(503, "clock_uncertain");
    send_once(&node, "GET", "/v1/clock", "").ok();
}
