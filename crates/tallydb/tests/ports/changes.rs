//! The change feed, over HTTP and gRPC, and on the command line.

use std::{process::Command, thread};

use serde_json::{Value, json};
use tally_client::Cursor;
use tally_lab::Options;
use tally_security::Role;
use tally_server::proto::{
    FollowRequest, ListActionsRequest, ListChangesRequest, ListEntriesRequest,
    actions_client::ActionsClient, changes_client::ChangesClient, ledger_client::LedgerClient,
};
use tally_types::NodeId;

use crate::{Cluster, eventually, send_once, transfer};

impl Cluster {
    /// The changes and the cursor of one page.
    fn changes(&self, query: &str) -> (Vec<Value>, String) {
        let page = self.get(&format!("/v1/changes?{query}")).ok();
        (page["changes"].as_array().unwrap().clone(), page["cursor"].as_str().unwrap().into())
    }

    /// Every change so far, asked for a few at a time from each node in turn.
    fn paged_changes(&self, nodes: u16, query: &str) -> Vec<Value> {
        let (mut all, mut cursor) = (Vec::new(), String::new());
        for node in (1..=nodes).cycle() {
            let path = format!("/v1/changes?limit=3&cursor={cursor}&{query}");
            let ask = || Some(send_once(&self.node(node), "GET", &path, ""));
            let page = eventually(|| ask().filter(|answer| answer.status != 503)).ok();
            match page["changes"].as_array().unwrap().as_slice() {
                [] => break,
                changes => all.extend_from_slice(changes),
            }
            cursor = page["cursor"].as_str().unwrap().into();
        }
        all
    }
}

fn legs(from: u64, to: u64, amount: i64) -> Value {
    let leg = |account: u64, amount: i64| json!({"account": account.to_string(), "amount": amount.to_string(), "currency": "USD"});
    json!([leg(from, -amount), leg(to, amount)])
}

#[test]
fn a_capture_of_nothing_has_an_empty_list_of_legs() {
    let cluster = Cluster::start(1);
    cluster.sell();
    let capture = |body| cluster.post("/v1/accounts/2/holds/order/capture", body).ok();
    let last = capture(json!({"id": "last", "final": false}));
    let mut nothing = capture(json!({"id": "nothing"}));
    let wanted = json!({
        "kind": "transfer", "timestamp": nothing["timestamp"].take(), "payer": "2", "id": "nothing",
        "legs": [], "metadata": {"n": 9}, "hold": "order", "final": true,
    });
    let since = last["timestamp"].as_str().unwrap();
    assert_eq!(cluster.changes(&format!("since={since}")).0, [wanted]);
    assert_eq!(cluster.get("/v1/accounts/2/transfers/nothing").ok()["legs"], json!([]));
}

#[test]
fn the_feed_tells_of_every_kind_of_commit_and_of_no_decline() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/admin/split", json!({"account": "200"})).ok();
    let (start, cursor) = cluster.changes("");
    let kinds: Vec<_> = start.iter().map(|change| &change["kind"]).collect();
    assert_eq!(kinds, ["account_opened", "account_opened", "account_opened", "transfer"]);

    let mut wanted = Vec::new();
    let mut expect = |path: &str, body: Value, mut change: Value| {
        let mut receipt = cluster.post(path, body).ok();
        change["timestamp"] = receipt["timestamp"].take();
        if change["kind"] == "hold" {
            change["expires_at"] = receipt["expires_at"].take();
        }
        wanted.push(change);
    };
    let paid = |kind: &str, id: &str, amount| json!({"kind": kind, "payer": "2", "id": id, "legs": legs(2, 300, amount)});
    let with = |mut value: Value, field: &str, more: Value| {
        value[field] = more;
        value
    };
    let hold = |id| with(transfer(id, 2, 300, 50), "expires_in_ms", json!(3_600_000));
    let noted = |value| with(value, "metadata", json!({"order": 7}));
    expect("/v1/transfers", noted(transfer("a", 2, 300, 5)), noted(paid("transfer", "a", 5)));
    cluster.post("/v1/transfers", transfer("too much", 2, 300, 5000)).expect(422);
    expect("/v1/holds", hold("b"), paid("hold", "b", 50));
    for (id, capture, is_final) in [
        ("b1", json!({"id": "b1", "amount": 20, "final": false}), false),
        ("b", json!({"amount": 20}), true),
    ] {
        let captured = with(paid("transfer", id, 20), "hold", json!("b"));
        expect("/v1/accounts/2/holds/b/capture", capture, with(captured, "final", is_final.into()));
    }
    let refund = |mut refund: Value| {
        refund["reference"] = "credit note 1".into();
        refund["reverses"] = json!({"payer": "2", "id": "a"});
        with(refund, "effective_at", json!("1798761600000000000"))
    };
    let refunded = json!({"kind": "transfer", "payer": "300", "id": "r", "legs": legs(300, 2, 5)});
    expect("/v1/transfers", refund(transfer("r", 300, 2, 5)), refund(refunded));
    expect("/v1/holds", hold("c"), paid("hold", "c", 50));
    expect("/v1/accounts/2/holds/c/void", json!({}), paid("void", "c", 50));
    let opened = json!({"kind": "account_opened", "account": "400", "currency": "EUR", "allow_negative": false});
    expect("/v1/accounts", json!({"id": 400, "currency": "EUR"}), opened);
    for (path, kind, mut fields) in [
        ("freeze", "account_frozen", json!({})),
        ("unfreeze", "account_unfrozen", json!({})),
        ("credit_limit", "credit_limit_set", json!({"credit_limit": "9"})),
        ("metadata", "metadata_set", json!({"metadata": ["x"]})),
        ("close", "account_closed", json!({})),
    ] {
        fields["id"] = path.into();
        let change = with(with(fields.clone(), "kind", kind.into()), "account", json!("400"));
        expect(&format!("/v1/accounts/400/{path}"), fields, change);
    }
    cluster.post("/v1/accounts/400/close", json!({"id": "again"})).ok();
    assert_eq!(cluster.changes(&format!("cursor={cursor}")).0, wanted);

    let all = [start, wanted].concat();
    assert_eq!(cluster.paged_changes(1, ""), all);
    let is_low = |change: &Value| {
        ["1", "2"].iter().any(|it| change["payer"] == *it || change["account"] == *it)
    };
    let (low, high): (Vec<_>, Vec<_>) = all.iter().cloned().partition(is_low);
    assert_eq!(cluster.paged_changes(1, "last_account=2"), low);
    assert_eq!(cluster.paged_changes(1, "first_account=3"), high);

    let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
    let output =
        command.args(["feed", "--once", "--dir"]).arg(cluster.dir.path()).output().unwrap();
    let lines = String::from_utf8(output.stdout).unwrap();
    let printed: Vec<Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
    assert_eq!(printed, all);
}

#[test]
fn a_poll_waits_for_a_change_and_mistakes_are_named() {
    let cluster = Cluster::start(1);
    let (_, cursor) = cluster.changes("");
    let (none, later) = cluster.changes(&format!("cursor={cursor}&wait_ms=300"));
    let moment = |cursor: &str| cursor.parse::<Cursor>().unwrap().moment();
    assert!(none.is_empty() && moment(&later) > moment(&cursor));
    thread::scope(|scope| {
        let poll = scope.spawn(|| cluster.changes(&format!("cursor={later}&wait_ms=60000")).0);
        thread::sleep(std::time::Duration::from_secs(1));
        cluster.post("/v1/transfers", transfer("awaited", 2, 300, 1)).ok();
        assert_eq!(poll.join().unwrap()[0]["id"], "awaited");
    });
    for (query, field) in [
        ("since=1799000000000", "since"),
        ("since=2200-01-01T00:00:00Z", "since"),
        ("limit=0", "limit"),
        ("limit=10001", "limit"),
        ("wait_ms=60001", "wait_ms"),
        ("first_account=3&last_account=2", "last_account"),
        ("cursor=1", "cursor"),
    ] {
        assert_eq!(cluster.get(&format!("/v1/changes?{query}")).problem(400, "invalid"), field);
    }
}

#[test]
fn a_timestamp_in_place_of_a_cursor_is_refused_with_what_to_do() {
    let cluster = Cluster::start(1);
    let page = cluster.get("/v1/changes?limit=1").ok();
    let [through, cursor] = ["through", "cursor"].map(|field| page[field].as_str().unwrap());
    let step = "once as `since`";
    for (path, command) in [("changes", "feed --once"), ("actions", "actions")] {
        for after in [through, ""] {
            let answer = cluster.get(&format!("/v1/{path}?after={after}"));
            assert!(answer.text.contains(step), "{}", answer.text);
            assert_eq!(answer.problem(400, "invalid"), "after");
        }
        assert!(cluster.run(&format!("{command} --after {through}")).unwrap_err().1.contains(step));
        cluster.get(&format!("/v1/{path}?cursor=&since={through}")).ok();
    }
    cluster.get(&format!("/v1/changes?cursor={cursor}&since={through}")).problem(400, "invalid");
    for path in
        ["actions?", "accounts/2/entries?", "accounts/2/holds?", "transfers?tag=a&", "holds?tag=a&"]
    {
        for wrong in [through, cursor] {
            let answer = cluster.get(&format!("/v1/{path}cursor={wrong}"));
            assert_eq!(answer.problem(400, "invalid"), "cursor", "{path}");
        }
    }

    cluster.post("/v1/transfers", transfer("second", 2, 300, 1)).ok();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let channel = tally_client::grpc::channel(&cluster.node(1).grpc.to_string(), None).await;
        let (channel, after) = (channel.unwrap(), through.parse().ok());
        let (mut changes, mut actions) =
            (ChangesClient::new(channel.clone()), ActionsClient::new(channel.clone()));
        for refusal in [
            changes.list_changes(ListChangesRequest { after, ..Default::default() }).await.err(),
            changes.follow(FollowRequest { after, ..Default::default() }).await.err(),
            actions.list_actions(ListActionsRequest { after, ..Default::default() }).await.err(),
        ] {
            assert!(refusal.unwrap().message().contains(step));
        }
        // Code that was generated for numeric cursors finds one in field 2, and sends it back in field 3.
        let mut ledger = LedgerClient::new(channel);
        let first = ListEntriesRequest { account: 2, limit: Some(1), ..Default::default() };
        let page = ledger.list_entries(first.clone()).await.unwrap().into_inner();
        let numeric_cursor = Some(page.continues.unwrap().into());
        let refusal = ledger.list_entries(ListEntriesRequest { numeric_cursor, ..first }).await;
        assert_eq!(refusal.unwrap_err().code(), tonic::Code::InvalidArgument);
    });
}

#[test]
fn the_command_goes_on_from_the_cursor_that_it_printed_last() {
    let cluster = Cluster::start(1);
    let pay = |id| cluster.post("/v1/transfers", transfer(id, 2, 300, 1)).ok()["timestamp"].take();
    let [first, _] = ["first", "second"].map(pay);
    let feed = |flags: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tallydb"));
        let output = command.arg("feed").args(flags).arg("--dir").arg(cluster.dir.path()).output();
        let lines = String::from_utf8(output.unwrap().stdout).unwrap();
        Vec::from_iter(lines.lines().map(|line| line.parse::<Value>().unwrap()))
    };
    let last = feed(&["--print-cursors", "--through", first.as_str().unwrap()]).pop().unwrap();
    assert!(last["kind"] == "cursor" && last["through"].as_str() >= first.as_str(), "{last}");
    for start in
        [["--cursor", last["cursor"].as_str().unwrap()], ["--since", first.as_str().unwrap()]]
    {
        let rest = feed(&[&start[..], &["--once"]].concat());
        assert_eq!(Vec::from_iter(rest.iter().map(|change| &change["id"])), ["second"]);
    }
}

#[test]
fn a_stream_and_a_cursor_outlast_splits_and_the_death_of_each_other_node() {
    let cluster = Cluster::start(3);
    let (_, cursor) = cluster.changes("");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut pages = runtime.block_on(async {
        let address = format!("http://{}", cluster.node(1).grpc);
        let request = FollowRequest { cursor: Some(cursor.clone()), ..FollowRequest::default() };
        ChangesClient::connect(address).await.unwrap().follow(request).await.unwrap().into_inner()
    });
    let mut paid = Vec::new();
    for (victim, cut) in [(2, "2"), (3, "200")] {
        cluster.post("/v1/admin/split", json!({"account": cut})).ok();
        for step in 0..10 {
            if step == 5 {
                cluster.lab.kill(NodeId(victim)).unwrap();
            }
            let (id, (from, to)) = (format!("{victim}-{step}"), [(1, 300), (300, 2)][step % 2]);
            let receipt = cluster.post("/v1/transfers", transfer(&id, from, to, 1)).ok();
            paid.push((id, receipt["timestamp"].as_str().unwrap().to_owned()));
        }
        cluster.lab.start(NodeId(victim)).unwrap();
        eventually(|| {
            Some(())
                .filter(|()| send_once(&cluster.node(victim), "GET", "/readyz", "").status == 200)
        });
    }
    let (mut streamed, last) = (Vec::new(), paid.last().unwrap().1.parse().unwrap());
    loop {
        let page = runtime.block_on(pages.message()).unwrap().unwrap();
        streamed
            .extend(page.changes.into_iter().map(|it| (it.id.unwrap(), it.timestamp.to_string())));
        if page.through >= last {
            break;
        }
    }
    assert_eq!(streamed, paid);
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let polled = cluster.paged_changes(3, "");
    let polled = polled[4..].iter().map(|it| (text(&it["id"]), text(&it["timestamp"])));
    assert_eq!(polled.collect::<Vec<_>>(), paid);
}

#[test]
fn an_app_and_an_auditor_may_read_the_feed() {
    let cluster = Cluster::empty(1, Options { secure: true, ..Options::default() });
    cluster.run("account open 7").unwrap();
    let manifest = cluster.lab.manifest().unwrap();
    for role in [Role::App, Role::Auditor] {
        let token = &manifest.security.as_ref().unwrap().tokens[&role];
        let change = cluster.run(&format!("feed --once --token {}", token.reveal())).unwrap();
        assert_eq!(change["account"], "7");
    }
}

#[test]
fn a_consumer_that_stops_reading_holds_nothing_up_and_loses_nothing() {
    let cluster = Cluster::start(1);
    let (_, cursor) = cluster.changes("");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut stalled = runtime.block_on(async {
        let address = format!("http://{}", cluster.node(1).grpc);
        let request = FollowRequest { cursor: Some(cursor.clone()), ..FollowRequest::default() };
        ChangesClient::connect(address).await.unwrap().follow(request).await.unwrap().into_inner()
    });
    // This is several times what the stream's buffers and flow control let through.
    let large = |number: u32| {
        let mut transfer = transfer(&number.to_string(), 1, 300, 1);
        transfer["metadata"] = "x".repeat(16_000).into();
        transfer
    };
    for batch in 0..15 {
        let transfers: Vec<_> = (batch * 100..batch * 100 + 100).map(large).collect();
        let is_done = |result: &Value| result["status"] == "committed";
        eventually(|| {
            let answer = cluster.post("/v1/transfers/batch", json!({"transfers": transfers})).ok();
            answer["results"].as_array().unwrap().iter().all(is_done).then_some(())
        });
    }
    let (mut polled, mut cursor) = (Vec::new(), cursor);
    while polled.len() < 1500 {
        let (changes, next) = cluster.changes(&format!("cursor={cursor}"));
        assert!((1..150).contains(&changes.len()), "a page has {} changes", changes.len());
        polled.extend(changes.iter().map(|change| change["id"].as_str().unwrap().to_owned()));
        cursor = next;
    }
    let mut streamed = Vec::new();
    while streamed.len() < 1500 {
        let page = runtime.block_on(stalled.message()).unwrap().unwrap();
        streamed.extend(page.changes.into_iter().map(|change| change.id.unwrap()));
    }
    assert_eq!(streamed, polled);
}

#[test]
fn a_stream_ends_when_its_token_is_revoked() {
    let cluster = Cluster::empty(1, Options { secure: true, ..Options::default() });
    let made = cluster.run("token create follower --role app").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut pages = runtime.block_on(async {
        let mut credentials = cluster.lab.manifest().unwrap().credentials_of(Role::App).unwrap();
        credentials.token = made["token"].as_str().unwrap().parse().unwrap();
        let address = cluster.node(1).grpc.to_string();
        let channel = tally_client::grpc::channel(&address, Some(&credentials)).await.unwrap();
        ChangesClient::new(channel).follow(FollowRequest::default()).await.unwrap().into_inner()
    });
    assert!(runtime.block_on(pages.message()).unwrap().is_some());
    cluster.run("token revoke follower").unwrap();
    let status = eventually(|| runtime.block_on(pages.message()).err());
    assert_eq!(status.code(), tonic::Code::Unauthenticated);
}
