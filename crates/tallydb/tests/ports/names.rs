//! Accounts' own names.

use super::*;

fn by_name(id: &str, from: &str, to: &str, amount: i64) -> Value {
    json!({"id": id, "legs": [{"name": from, "amount": -amount}, {"name": to, "amount": amount}]})
}

fn names(page: &Value) -> Vec<&str> {
    page["accounts"].as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
}

#[test]
fn an_account_opens_whole_in_one_call_and_is_used_by_its_name() {
    let cluster = Cluster::start(1);
    let alice = json!({"name": "c/alice", "credit_limit": 50, "metadata": {"tier": 2}});
    let opened = cluster.post("/v1/accounts", alice.clone()).ok();
    let id = opened["id"].as_str().unwrap();
    assert!((1 << 52..1 << 53).contains(&id.parse::<u64>().unwrap()));
    let again = cluster.post("/v1/accounts", alice).ok();
    assert_eq!((&again["id"], &again["status"]), (&opened["id"], &json!("exists")));
    cluster.post("/v1/accounts", json!({"name": "shop é", "id": 0})).ok();

    let paid = cluster.post("/v1/transfers", by_name("t", "c/alice", "shop é", 30)).ok();
    let by_number = transfer("t", id.parse().unwrap(), 0, 30);
    assert_eq!(cluster.post("/v1/transfers", by_number).ok(), paid);
    let mut hold = by_name("h", "c/alice", "shop é", 20);
    hold["expires_in_ms"] = 600_000.into();
    cluster.post("/v1/holds", hold).ok();
    cluster.post("/v1/transfers", by_name("over", "c/alice", "shop é", 1)).expect(422);
    cluster
        .post(&format!("/v1/accounts/{id}/holds/h/capture"), by_name("c", "c/alice", "shop é", 5))
        .ok();

    for path in ["?name=c/alice".into(), format!("/{id}?details=true")] {
        let found = cluster.get(&format!("/v1/accounts{path}")).ok();
        let shown = ["id", "name", "balance", "credit_limit", "metadata"].map(|it| &found[it]);
        assert_eq!(json!(shown), json!([id, "c/alice", "-35", "50", {"tier": 2}]));
    }
    let before = opened["timestamp"].as_str().unwrap().parse::<u64>().unwrap() - 1;
    cluster.get(&format!("/v1/accounts?name=c/alice&at={before}")).problem(404, "not_found");
    let statement = cluster.get(&format!("/v1/accounts/{id}/entries?limit=2")).ok();
    assert_eq!(
        (statement["entries"].as_array().unwrap().len(), &statement["next"]),
        (2, &Value::Null)
    );

    let fed = cluster.get(&format!("/v1/changes?since={before}&limit=1")).ok();
    let wanted = json!({
        "kind": "account_opened", "timestamp": opened["timestamp"], "account": id, "currency": "USD",
        "allow_negative": false, "name": "c/alice", "credit_limit": "50", "metadata": {"tier": 2},
    });
    assert_eq!(fed["changes"], json!([wanted]));
    let logged = cluster.get(&format!("/v1/actions?account={id}")).ok();
    assert_eq!(logged["actions"][0]["details"], "with a credit limit of 50");
}

#[test]
fn an_opening_that_differs_is_a_conflict_and_bad_input_names_its_field() {
    let cluster = Cluster::start(1);
    let picked =
        cluster.post("/v1/accounts", json!({"name": "a", "credit_limit": 5})).ok()["id"].take();
    let path = format!("/v1/accounts/{}/credit_limit", picked.as_str().unwrap());
    cluster.post(&path, json!({"id": "raise", "credit_limit": 9})).ok();
    for same in [json!({"name": "a"}), json!({"name": "a", "id": picked, "credit_limit": 5})] {
        assert_eq!(cluster.post("/v1/accounts", same).ok()["status"], "exists");
    }
    for other in [
        json!({"name": "a", "id": 77}),
        json!({"name": "a", "currency": "EUR"}),
        json!({"name": "a", "credit_limit": 9}),
        json!({"name": "b", "id": picked}),
        json!({"name": "b", "id": 2}),
        json!({"id": picked}),
    ] {
        cluster.post("/v1/accounts", other).problem(409, "id_conflict");
    }
    for (bad, field) in [
        (json!({}), "id"),
        (json!({"name": ""}), "name"),
        (json!({"name": "n".repeat(129)}), "name"),
        (json!({"name": "a\u{0}b"}), "name"),
        (json!({"name": "b", "credit_limit": -1}), "credit_limit"),
        (json!({"name": "b", "credit_limit": 1, "allow_negative": true}), "credit_limit"),
        (json!({"name": "b", "metadata": "m".repeat(16 << 10)}), "metadata"),
    ] {
        assert_eq!(cluster.post("/v1/accounts", bad).problem(400, "invalid"), field);
    }
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["accounts"], 4);

    let unknown = cluster.post("/v1/transfers", by_name("t", "a", "b", 1));
    assert_eq!(unknown.problem(400, "invalid"), "legs[1].name");
    cluster.post("/v1/accounts", json!({"name": "b"})).ok();
    let mut both = by_name("t", "a", "b", 1);
    cluster.post("/v1/transfers", both.clone()).ok();
    both["legs"][0]["account"] = 0.into();
    assert_eq!(cluster.post("/v1/transfers", both).problem(400, "invalid"), "legs[0]");
    for (query, field) in [
        ("name=", "name"),
        ("name=a&limit=1", "limit"),
        ("limit=1001", "limit"),
        ("cursor=a", "cursor"),
    ] {
        assert_eq!(cluster.get(&format!("/v1/accounts?{query}")).problem(400, "invalid"), field);
    }
}

#[test]
fn racing_openings_make_one_account_and_a_prefix_lists_each_once() {
    let cluster = Cluster::start(3);
    let all = ["c", "c/1", "c/10", "c/2", "c/é", "c0"];
    let accounts: Vec<_> = all.repeat(20).iter().map(|name| json!({"name": name})).collect();
    let results = cluster.post("/v1/accounts/batch", json!({"accounts": accounts})).ok();
    for name in all {
        let id = cluster.post("/v1/accounts", json!({"name": name})).ok()["id"].take();
        let own = results["results"].as_array().unwrap().iter().filter(|it| it["name"] == name);
        assert!(own.clone().all(|it| it["id"] == id));
        assert!(own.filter(|it| it["status"] == "created").count() <= 1);
    }
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["accounts"], 3 + all.len());
    assert_eq!(names(&cluster.get("/v1/accounts").ok()), all);

    let first = cluster.get("/v1/accounts?prefix=c/&limit=2").ok();
    let cursor = first["next"].as_str().unwrap();
    let last = cluster.get(&format!("/v1/accounts?prefix=c/&limit=2&cursor={cursor}")).ok();
    assert_eq!([names(&first), names(&last)].concat(), all[1..5]);
    assert_eq!(last.get("next"), Some(&Value::Null));
}
