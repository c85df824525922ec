//! Tokens that expire, and their rotation.

use serde_json::{Value, json};
use tally_security::Role;
use tally_types::NodeId;

use crate::{
    eventually,
    security::Secure,
    stream::{Exchange, read},
};

const ROTATE: &str = "POST /v1/admin/tokens/rotate";
const DAY_NANOS: u64 = 86_400_000_000_000;

fn number(value: &Value) -> u64 {
    value.as_str().unwrap().parse().unwrap()
}

impl Secure {
    /// The node's clock, unless it refuses the token that was `made`.
    fn clock_with(&self, node: u16, made: &Value) -> Option<Value> {
        let answer = self.ask(node, made["token"].as_str().unwrap(), "GET /v1/clock", Value::Null);
        (answer.status != 401).then(|| answer.ok())
    }

    /// Waits until every node refuses the token that was `made`, and checks that none does so before `end`.
    fn sees_end(&self, made: &Value, end: &Value) {
        let admin = json!({"token": self.token(Role::Admin)});
        for node in 1..=3 {
            eventually(|| self.clock_with(node, made).is_none().then_some(()));
            assert!(number(&self.clock_with(node, &admin).unwrap()["latest"]) >= number(end));
        }
    }

    fn listed(&self, name: &str) -> Value {
        let list = self.0.run("token list").unwrap();
        list["tokens"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap().clone()
    }
}

#[test]
fn a_token_ends_on_time_on_every_node_and_a_rotation_gives_its_name_a_new_one() {
    let secure = Secure::start(3);
    let made = secure.0.run("token create till --role app --expires 5s").unwrap();
    let admin = json!({"token": secure.token(Role::Admin)});
    // Whatever it is asked for after this moment must be refused at once.
    eventually(|| {
        let now = secure.clock_with(2, &admin).unwrap();
        (number(&now["earliest"]) > number(&made["expires_at"])).then_some(())
    });
    assert_eq!(secure.clock_with(2, &made), None);
    secure.sees_end(&made, &made["expires_at"]);
    assert_eq!(secure.listed("till")["expires_at"], made["expires_at"]);

    let renewed = secure.0.run("token rotate till --overlap 1day --expires 30days").unwrap();
    assert!(secure.clock_with(3, &renewed).is_some() && secure.clock_with(3, &made).is_none());
    let again = secure.0.run("token rotate till --overlap 1day").unwrap();
    assert_eq!(number(&again["expires_at"]) - number(&again["overlap_ends_at"]), 29 * DAY_NANOS);
    eventually(|| {
        let page = secure.ask(1, &secure.token(Role::Admin), "GET /metrics", Value::Null).text;
        let left = page.lines().find_map(|line| line.strip_prefix("tallydb_token_left_seconds "));
        (29.0..=30.0).contains(&(left.unwrap().parse::<f64>().unwrap() / 86_400.0)).then_some(())
    });
    let actions = secure.0.run("actions").map(|it| it.to_string()).unwrap();
    assert!(
        actions.contains("till, as app for 5s") && actions.contains("rotate_token"),
        "{actions}"
    );
}

#[test]
fn both_tokens_work_through_an_overlap_and_a_restart_and_then_only_the_new_one() {
    let secure = Secure::start(3);
    let first = secure.0.run("token create till --role app --accounts 1-9").unwrap();
    let second = secure.0.run("token rotate till --overlap 1day --id monthly").unwrap();
    assert!(second["accounts"] == "1-9" && second.get("expires_at").is_none(), "{second}");
    assert_eq!(secure.0.run("token rotate till --overlap 1day --id monthly").unwrap_err().0, 2);
    secure.0.lab.kill(NodeId(2)).unwrap();
    secure.0.lab.start(NodeId(2)).unwrap();
    for node in 1..=3 {
        assert!([&first, &second].iter().all(|made| secure.clock_with(node, made).is_some()));
    }

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let credentials = secure.credentials(first["token"].as_str().unwrap());
    let mut stream = runtime.block_on(Exchange::open(&secure.0.node(3), Some(&credentials)));
    runtime.block_on(stream.ask(read(1))).unwrap();
    let third = secure.0.run("token rotate till --overlap 2s").unwrap();
    for made in [&first, &second] {
        secure.sees_end(made, &third["overlap_ends_at"]);
    }
    let ending = eventually(|| runtime.block_on(stream.ask(read(1))).err());
    assert_eq!(ending.code(), tonic::Code::Unauthenticated);
    assert!(secure.clock_with(2, &third).is_some());

    let fourth = secure.0.run("token rotate till --overlap 1day").unwrap();
    secure.revoke("till");
    assert_eq!([&third, &fourth].map(|made| secure.clock_with(1, made)), [None, None]);
}

#[test]
fn a_rotation_or_an_expiry_that_makes_no_sense_is_refused() {
    let secure = Secure::start(1);
    let ask = |route, body| secure.ask(1, &secure.token(Role::Admin), route, body);
    let token = json!({"token": secure.create("till", Role::App)});
    for (body, field) in [
        (json!({"name": "till", "id": "a"}), "overlap_ms"),
        (json!({"name": "till", "id": "", "overlap_ms": 0}), "id"),
        (json!({"name": "till", "id": "a", "overlap_ms": u64::MAX}), "overlap_ms"),
        (json!({"name": "till", "id": "a", "overlap_ms": 0, "expires_in_ms": 0}), "expires_in_ms"),
    ] {
        assert_eq!(ask(ROTATE, body).problem(400, "invalid"), field);
    }
    ask(ROTATE, json!({"name": "nobody", "id": "a", "overlap_ms": 0})).problem(404, "not_found");
    let endless = json!({"name": "other", "role": "app", "expires_in_ms": u64::MAX});
    assert_eq!(ask("POST /v1/admin/tokens", endless).problem(400, "invalid"), "expires_in_ms");
    assert!(secure.clock_with(1, &token).is_some());

    ask(ROTATE, json!({"name": "till", "id": "leak", "overlap_ms": 0})).ok();
    assert_eq!(secure.clock_with(1, &token), None);
}
