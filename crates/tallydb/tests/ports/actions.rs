//! The action log, and the right to grant credit, by every way into a node.

use std::{collections::BTreeSet, time::Instant};

use serde_json::{Value, json};
use tally_client::{
    AccountId, Change, Client, Cluster as _, Denial, Error, NewAccount, NodeId, TransferId, Via,
    When, grpc,
};
use tally_lab::Options;
use tally_ledger::{
    Amendment,
    actions::{Actor, Operation},
    keys,
};
use tally_security::Role;
use tally_server::proto::{
    self, ChangeStateRequest, ListActionsRequest, actions_client::ActionsClient,
    ledger_client::LedgerClient, stream_request::Call,
};
use tally_types::{
    CallId, Contents, DataRequest, DirectoryRequest, Duty, Failure, Order, RangeRequest, Request,
    Restore, Timestamp,
};

use crate::{
    Cluster, eventually,
    security::Secure,
    send_once,
    slow_clients::Connection,
    stream::{Exchange, gist},
};

fn id(id: &str) -> TransferId {
    TransferId::new(id).unwrap()
}

/// A page's actions as lines, without what differs from run to run.
fn lines(page: &Value) -> Vec<String> {
    let line = |action: &Value| {
        assert!(action["address"].as_str().unwrap().starts_with("127.0.0.1:"), "{action}");
        let fields = ["caller", "action", "account", "details", "status"];
        let words = fields.iter().filter_map(|field| action[field].as_str());
        words.filter(|word| !word.is_empty()).collect::<Vec<_>>().join(" | ")
    };
    page["actions"].as_array().unwrap().iter().map(line).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_action_is_logged_with_its_caller_and_outlives_a_blackout() {
    let secure = Secure::start(3);
    let [alice, auditor] = [secure.create("alice", Role::Admin), secure.token(Role::Auditor)];
    let list =
        |query: &str| secure.ask(2, &auditor, &format!("GET /v1/actions?{query}"), json!({}));
    let start = list("").ok()["cursor"].as_str().unwrap().to_owned();
    let post = |token: &str, path: &str, body| secure.ask(1, token, &format!("POST {path}"), body);

    let created = post(&alice, "/v1/admin/tokens", json!({"name": "till", "role": "app"})).ok();
    let till = created["token"].as_str().unwrap();
    for _ in 0..2 {
        post(&alice, "/v1/accounts", json!({"id": 1, "allow_negative": true})).ok();
    }
    post(till, "/v1/accounts", json!({"id": 2})).ok();
    let frozen = post(till, "/v1/accounts/2/freeze", json!({"id": "a"})).ok();
    // Neither a retry by somebody else, nor a change that is declined, is an action.
    post(&alice, "/v1/accounts/2/freeze", json!({"id": "a"})).ok();
    post(till, "/v1/accounts/2/close", json!({"id": "b"})).expect(422);

    let address = secure.0.node(3).grpc.to_string();
    let channel = async |token| grpc::channel(&address, Some(&secure.credentials(token))).await;
    let unfreeze = ChangeStateRequest { account: 2, id: Some("c".into()), sweep_to: None };
    LedgerClient::new(channel(till).await.unwrap()).unfreeze_account(unfreeze).await.unwrap();

    let routing = secure.connect(&alice).await.unwrap();
    routing.change_account(AccountId(2), &id("d"), Change::CreditLimit(500)).await.unwrap();
    routing.split(AccountId(2)).await.unwrap();
    routing.begin_backup().await.unwrap();
    post(&alice, "/v1/admin/recommission", json!({"node": 2})).ok();
    post(&alice, "/v1/admin/tokens/revoke", json!({"name": "till"})).ok();
    post(&alice, "/v1/admin/tokens/revoke", json!({"name": "nobody"})).expect(404);
    post(&alice, "/v1/admin/drain", json!({})).ok();

    let nodes = [1, 2, 3].map(NodeId);
    nodes.iter().for_each(|node| secure.0.lab.kill(*node).unwrap());
    nodes.iter().for_each(|node| secure.0.lab.start(*node).unwrap());
    let expected = [
        "alice | create_token | till, as app | requested",
        "alice | open_account | 1 | with allow_negative | requested",
        "till | freeze | 2 | id a | done",
        "till | unfreeze | 2 | id c | done",
        "alice | set_credit_limit | 2 | to 500, id d | done",
        "alice | split | at account 2 | requested",
        "alice | backup | requested",
        "alice | recommission | node 2 | requested",
        "alice | revoke_token | till | requested",
        "alice | drain | node 1 | requested",
    ];
    let all = list(&format!("cursor={start}")).ok();
    assert_eq!(lines(&all), expected);
    assert_eq!(all["actions"][2]["timestamp"], frozen["timestamp"]);
    assert_eq!(lines(&list("account=2").ok()), expected[2..5]);

    let (mut paged, mut cursor) = (Vec::new(), start.clone());
    for has_more in [true, true, true, false] {
        let page = list(&format!("cursor={cursor}&limit=3")).ok();
        assert_eq!(page["has_more"], has_more);
        paged.extend(lines(&page));
        cursor = page["cursor"].as_str().unwrap().into();
    }
    assert_eq!(paged, expected);

    let request = ListActionsRequest { cursor: Some(start.clone()), ..Default::default() };
    let page = ActionsClient::new(channel(&auditor).await.unwrap()).list_actions(request).await;
    assert_eq!(lines(&json!(page.unwrap().into_inner())), expected);
    let mut command = secure.command(&format!("actions --cursor {start} --json --timeout 60s"));
    let printed = command.env("TALLYDB_TOKEN", &auditor).output().unwrap();
    assert_eq!(lines(&serde_json::from_slice(&printed.stdout).unwrap()), expected);

    let app = secure.token(Role::App);
    secure.ask(1, &app, "GET /v1/actions", json!({})).problem(403, "forbidden");
    let refusal = secure.connect(&app).await.unwrap().actions(None, None, 10).await;
    assert_eq!(refusal, Err(Denial::Forbidden.into()));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_treasurer_or_an_admin_lets_an_account_go_below_zero() {
    const FORBIDDEN: Option<Error> = Some(Error::Denied(Denial::Forbidden));
    let secure = Secure::start(1);
    let [app, treasurer] = [Role::App, Role::Treasurer].map(|role| secure.token(role));
    let post = |token: &str, path: &str, body| secure.ask(1, token, &format!("POST {path}"), body);
    let bank = json!({"id": 1, "allow_negative": true});
    let limit = |limit: i64| json!({"id": limit.to_string(), "credit_limit": limit});

    post(&app, "/v1/accounts", bank.clone()).problem(403, "forbidden");
    let batch = post(&app, "/v1/accounts/batch", json!({"accounts": [bank, {"id": 2}]})).ok();
    assert_eq!(batch["results"][0]["code"], "forbidden");
    assert_eq!(batch["results"][1]["status"], "created");
    post(&app, "/v1/accounts/2/credit_limit", limit(1)).problem(403, "forbidden");

    let mut stream = Exchange::open(&secure.0.node(1), Some(&secure.credentials(&app))).await;
    let opening =
        proto::NewAccount { id: Some(1), allow_negative: Some(true), ..Default::default() };
    assert_eq!(gist(&stream.ask(Call::OpenAccount(opening)).await.unwrap()), "forbidden");

    let routing = secure.connect(&app).await.unwrap();
    let opening = NewAccount { allow_negative: true, ..NewAccount::new(AccountId(1)) };
    assert_eq!(routing.open_account(opening).await.err(), FORBIDDEN);
    let changed = routing.change_account(AccountId(2), &id("a"), Change::CreditLimit(1)).await;
    assert_eq!(changed.err(), FORBIDDEN);
    secure.ask(1, &app, "GET /v1/accounts/1", json!({})).expect(404);

    post(&treasurer, "/v1/accounts", bank).ok();
    post(&treasurer, "/v1/accounts/2/credit_limit", limit(500)).ok();
    post(&treasurer, "/v1/audits", json!({})).problem(403, "forbidden");
    post(&treasurer, "/v1/admin/split", json!({"account": 2})).problem(403, "forbidden");
    // Taking credit away creates nothing.
    post(&app, "/v1/accounts/2/credit_limit", limit(0)).ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_cannot_write_to_the_log_itself() {
    let cluster = Cluster::start(1);
    let client = tally_client::Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let account = client.balance(AccountId(2), When::Now).await.unwrap().value.unwrap();
    let actor = Actor { name: Some("mallory".into()), address: "10.0.0.1:1".into() };
    let honest = Amendment::new(&account, id("a"), Change::Freeze).unwrap().request();
    let Request::Data(DataRequest::Commit(transaction)) = &honest else { panic!() };
    let mut signed = (**transaction).clone();
    signed.ops.push(Operation::of(&honest).unwrap().logging(&actor, 0));
    let lone = Operation::Backup.logging(&actor, 0);
    for forged in [DataRequest::Commit(signed.into()), DataRequest::Write(lone.into())] {
        let result = client.cluster().call(forged.into(), Via::Route).await;
        assert!(matches!(result, Err(Failure::Invalid(_))), "{result:?}");
    }
}

#[test]
fn the_log_has_exactly_the_changes_that_were_made_while_nodes_were_killed() {
    let cluster = Cluster::start(3);
    // The log's rows now lie in another range than the account's.
    cluster.post("/v1/admin/split", json!({"account": 300})).ok();
    let path = "/v1/accounts/2/credit_limit";
    let change = |number: u32| json!({"id": number.to_string(), "credit_limit": number});
    let first_node = cluster.node(1);
    std::thread::scope(|scope| {
        let killer = scope.spawn(|| {
            for node in [2, 3].map(NodeId) {
                for account in [2, 300] {
                    let found = cluster.get(&format!("/v1/ranges?account={account}")).ok();
                    let lease = json!({"range": found["ranges"][0]["id"], "to": node});
                    cluster.post("/v1/admin/lease", lease).ok();
                }
                cluster.lab.kill(node).unwrap();
                cluster.lab.start(node).unwrap();
                let is_ready =
                    || send_once(&cluster.node(node.0), "GET", "/readyz", "").status == 200;
                eventually(|| is_ready().then_some(()));
            }
        });
        // No change is sent twice, so some may be left in doubt.
        let mut sent = 0;
        while !killer.is_finished() && sent < 900 {
            sent += 1;
            send_once(&first_node, "POST", path, &change(sent).to_string());
        }
    });

    // Each logged change is in the account's history, at its own timestamp, and no other is.
    let page = cluster.get("/v1/actions?account=2&limit=1000").ok();
    let limit_at =
        |at: u64| cluster.get(&format!("/v1/accounts/2?at={at}")).ok()["credit_limit"].take();
    let (mut previous, mut seen) = (json!("0"), BTreeSet::new());
    for action in page["actions"].as_array().unwrap() {
        let at: u64 = action["timestamp"].as_str().unwrap().parse().unwrap();
        assert_eq!(limit_at(at - 1), previous, "a change before {action} is not in the log");
        previous = limit_at(at);
        let limit = previous.as_str().unwrap();
        assert_eq!(action["details"], format!("to {limit}, id {limit}"));
        assert!(seen.insert(limit.to_owned()));
    }
    assert!(!seen.is_empty());
    assert_eq!(limit_at(page["through"].as_str().unwrap().parse().unwrap()), previous);
}

#[test]
fn a_restore_is_logged_once_and_brings_only_the_actions_on_accounts() {
    let (old, new) = (Cluster::start(1), Cluster::empty(1, Options::default()));
    old.post("/v1/accounts/2/freeze", json!({"id": "a"})).ok();
    old.post("/v1/admin/split", json!({"account": 2})).ok();
    let archive = old.dir.path().join("backups");
    let taken = old.run(&format!("backup --to {}", archive.display())).unwrap();
    new.run(&format!("restore --from {}", archive.display())).unwrap();
    let restore = format!("restore | backup {} | requested", taken["timestamp"].as_str().unwrap());
    let opening = "open_account | 1 | with allow_negative | requested";
    let expected = [opening, "freeze | 2 | id a | done", &restore];
    assert_eq!(lines(&new.get("/v1/actions").ok()), expected);
}

#[test]
fn a_cursor_of_one_side_of_a_restore_skips_none_of_the_other_sides_own_actions() {
    let (old, new) = (Cluster::start(1), Cluster::empty(1, Options::default()));
    let cursor_of = |cluster: &Cluster| cluster.get("/v1/actions").ok()["cursor"].take();
    let query = |cursor: &Value| format!("/v1/actions?cursor={}", cursor.as_str().unwrap());
    for cluster in [&old, &new] {
        cluster.post("/v1/admin/split", json!({"account": 2})).ok();
    }
    old.post("/v1/accounts/2/freeze", json!({"id": "a"})).ok();
    let (before, archive) = (cursor_of(&old), old.dir.path().join("backups"));
    old.run(&format!("backup --to {}", archive.display())).unwrap();
    new.run(&format!("restore --from {}", archive.display())).unwrap();

    for (cluster, cursor) in [(&new, &before), (&new, &cursor_of(&old)), (&old, &cursor_of(&new))] {
        let refusal = cluster.get(&query(cursor)).expect(410);
        let offered = refusal["detail"].as_str().unwrap().rsplit(' ').next().unwrap();
        let rest = lines(&cluster.get(&query(&offered.into())).ok());
        assert!(rest[0].starts_with("split"), "{rest:?}");
        assert_eq!(rest, lines(&cluster.get("/v1/actions").ok())[1..]);
    }
    let of_account = new.get(&format!("{}&account=2", query(&before))).ok();
    assert_eq!(of_account["actions"], json!([]));
}

#[test]
fn an_action_that_cannot_be_logged_is_not_done() {
    let cluster = Cluster::start(3);
    let others = [2, 3].map(NodeId);
    others.iter().for_each(|node| cluster.lab.kill(*node).unwrap());
    send_once(&cluster.node(1), "POST", "/v1/admin/drain", "{}").problem(503, "unavailable");
    others.iter().for_each(|node| cluster.lab.start(*node).unwrap());
    // A node that has been drained is never ready again.
    cluster.get("/readyz").ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn asking_for_backups_does_not_fill_the_log() {
    let cluster = Cluster::empty(1, Options::default());
    let client = tally_client::Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let began = Instant::now();
    for _ in 0..20 {
        client.begin_backup().await.unwrap();
    }
    let minutes_touched = began.elapsed().as_secs() as usize / 60 + 2;
    let logged = client.actions(None, None, 100).await.unwrap().actions.len();
    assert!((1..=minutes_touched).contains(&logged), "{logged}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_cannot_hide_behind_an_old_entry_by_the_id_of_its_call() {
    let secure = Secure::start(1);
    let admin = secure.token(Role::Admin);
    let connection = Connection::open(&secure, &admin).await;
    let id = Some(tally_types::OrderId::Given("a".into()));
    let order = Request::Directory(
        DirectoryRequest::Order(Order::Assign(NodeId(1), Duty::Serve), id).into(),
    );
    let orders = || {
        let page = secure.ask(1, &admin, "GET /v1/actions", json!({})).ok();
        lines(&page).iter().filter(|line| line.contains("recommission")).count()
    };
    for (copy, is_after_another_action) in [(1, false), (1, false), (2, true)] {
        if is_after_another_action {
            secure.ask(1, &admin, "POST /v1/admin/split", json!({"account": 7})).ok();
        }
        let (before, call) =
            (orders(), tally_types::Call::new(CallId(1 << 8 | copy), order.clone()));
        connection.session(vec![call]).await.unwrap().message().await.unwrap();
        assert_eq!(orders(), before + 1, "copy {copy}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blank_range_of_a_live_cluster_takes_no_backup_and_the_attempt_is_logged() {
    let cluster = Cluster::start(1);
    for account in [1000, 2000] {
        cluster.post("/v1/admin/split", json!({"account": account})).ok();
    }
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let advance = async |next| {
        let step = Restore::Advance(keys::start_of(AccountId(1000)), next);
        let request = RangeRequest::Restore(step.into()).into();
        client.cluster().call(request, Via::RouteWithRetries).await
    };
    let is_refused = async |next| matches!(advance(next).await, Err(Failure::Invalid(_)));
    let backup = client.clock().await.unwrap().earliest;
    let loading = |layer, backup| Contents::Loading { layer, backup, chain: 1 };

    assert!(is_refused(loading(0, Timestamp::MAX.previous())).await, "it is from the future");
    advance(loading(0, backup)).await.unwrap();
    let logged = lines(&cluster.get("/v1/actions").ok());
    assert!(logged.contains(&format!("restore | backup {backup} | requested")), "{logged:?}");
    assert!(is_refused(loading(1, backup)).await);
    assert!(is_refused(Contents::Restored { backup, began: backup }).await);
    advance(Contents::Written).await.unwrap();
    let logged = lines(&cluster.get("/v1/actions").ok());
    assert_eq!(logged.last().unwrap(), "call_off_restore | requested");
}
