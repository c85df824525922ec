//! A restored cluster refuses what may be of the old one: a moment in its gap, a cursor from beyond the
//! restored moment, and a caller that expects the old history.

use std::{path::Path, process::Command};

use serde_json::{Value, json};
use tally_client::{AccountId, Error, Expected, Start, Timestamp, When, feed::ALL_ACCOUNTS, grpc};
use tally_lab::Options;
use tally_server::proto::{
    CommitRequest, FollowRequest, GetBalancesRequest, GetKeysRequest, KeyValue,
    changes_client::ChangesClient, keys_client::KeysClient, stream_request::Call,
};
use tempfile::TempDir;

use super::{Blocking, NO, timestamp};
use crate::{
    Cluster,
    grpc::pay,
    stream::{Exchange, gist, read},
    transfer,
};

/// `new` was restored from a backup of `old`, which then committed one more transfer, and runs on.
struct Restored {
    old: Cluster,
    new: Cluster,
    backup: Timestamp,
    lost: Timestamp,
    _place: TempDir,
}

fn restored() -> Restored {
    let (old, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let backup = old.back_up(&[], place.path());
    let lost = timestamp(&old.post("/v1/transfers", transfer("lost", 2, 300, 7)).ok());
    Restored { new: restore(place.path(), ""), old, backup, lost, _place: place }
}

fn restore(place: &Path, flags: &str) -> Cluster {
    let new = Cluster::empty(1, Options::default());
    new.run(&format!("restore {flags}--from {}", place.display())).unwrap();
    new
}

impl Cluster {
    /// The status of a read with this header, the history that the reply names, and its body.
    fn get_with(&self, path: &str, header: Option<(&str, &str)>) -> (u16, String, Value) {
        let agent = tally_lab::http_client(None).http_status_as_error(false).build().new_agent();
        let mut request = agent.get(self.node(1).url(path));
        if let Some((name, value)) = header {
            request = request.header(name, value);
        }
        let mut reply = request.call().unwrap();
        let history = reply.headers()["tallydb-history"].to_str().unwrap().to_owned();
        let body = serde_json::from_str(&reply.body_mut().read_to_string().unwrap()).unwrap();
        (reply.status().as_u16(), history, body)
    }

    fn history(&self) -> String {
        self.get("/v1/clock").ok();
        self.get_with("/v1/clock", None).1
    }

    /// Follows the feed one change at a time until a page is empty. Gives the transfers, and the cursor.
    fn follow(&self, mut cursor: String) -> (Vec<String>, String) {
        let mut ids = Vec::new();
        loop {
            let page = self.get(&format!("/v1/changes?limit=1&cursor={cursor}")).ok();
            cursor = page["cursor"].as_str().unwrap().into();
            match &page["changes"].as_array().unwrap()[..] {
                [] => return (ids, cursor),
                [change] => ids.extend(change["id"].as_str().map(String::from)),
                _ => panic!("the page is over its limit: {page}"),
            }
        }
    }

    /// Gives the refusal's words.
    #[track_caller]
    fn refuses_cursor(&self, cursor: &str) -> String {
        let page = self.get(&format!("/v1/changes?cursor={cursor}"));
        let text = page.text.clone();
        assert_eq!(page.problem(410, "history_changed"), "cursor");
        text
    }

    /// The cursor of a page that ends with the last change so far.
    fn cursor_of_last_change(&self) -> String {
        let count = self.get("/v1/changes").ok()["changes"].as_array().unwrap().len();
        self.get(&format!("/v1/changes?limit={count}")).ok()["cursor"].as_str().unwrap().into()
    }
}

#[test]
fn a_cursor_from_beyond_the_restored_moment_is_refused_through_every_interface() {
    let Restored { old, new, backup, lost, .. } = &restored();
    new.post("/v1/transfers", transfer("new", 2, 300, 1)).ok();
    let in_gap = old.cursor_of_last_change();
    // These are later than the new cluster's opening.
    old.post("/v1/transfers", transfer("late", 2, 300, 1)).ok();
    let (full, (seen, caught_up)) = (old.cursor_of_last_change(), old.follow(String::new()));
    assert_eq!(seen, ["funding", "lost", "late"]);
    // A feed that has passed those cursors is parked meanwhile.
    new.get("/v1/changes?limit=1").ok();

    let Blocking { client, runtime } = new.connect();
    let channel = runtime.block_on(grpc::channel(&new.node(1).grpc.to_string(), None)).unwrap();
    let history = new.history();
    for cursor in [in_gap, full, caught_up] {
        let refusal = new.refuses_cursor(&cursor);
        let advice = format!("later than {backup}, and go on from the cursor ");
        let offered = refusal.split_once(&advice).unwrap().1.split('"').next().unwrap();
        assert_eq!(new.follow(offered.into()).0, ["new"]);
        let path = format!("/v1/changes?cursor={cursor}");
        assert_eq!(new.get_with(&path, Some(("tallydb-history", &history))).0, 410);

        let request = FollowRequest { cursor: Some(cursor.clone()), ..FollowRequest::default() };
        let mut changes = ChangesClient::new(channel.clone());
        let page = async { changes.follow(request).await?.into_inner().message().await };
        let status = runtime.block_on(page).unwrap_err();
        assert_eq!(status.code(), tonic::Code::FailedPrecondition);
        assert_eq!(status.metadata().get("tallydb-code").unwrap(), "history_changed");

        let start = Start::Cursor(cursor.parse().unwrap());
        let mut feed = client.feed(ALL_ACCOUNTS, Some(start)).unwrap();
        let page = runtime.block_on(feed.next(1, Default::default()));
        assert!(matches!(page, Err(Error::HistoryChanged(_))), "{page:?}");

        let (code, complaint) = new.run(&format!("feed --once --cursor {cursor}")).unwrap_err();
        assert!(code == NO && complaint.contains(&backup.to_string()), "{code}: {complaint}");
    }

    assert_eq!(new.follow(String::new()).0, ["funding", "new"]);
    assert_eq!(new.get(&format!("/v1/changes?since={backup}")).ok()["changes"][0]["id"], "new");
    new.get(&format!("/v1/changes?since={}", backup.next())).problem(410, "history_changed");
    let path = format!("/v1/changes?since={lost}");
    assert_eq!(new.get_with(&path, Some(("tallydb-history-seen", &history))).0, 410);
    assert_eq!(
        new.get_with(&path, Some(("tallydb-history", &history))).2["changes"][0]["id"],
        "new"
    );
}

#[test]
fn every_list_refuses_a_cursor_of_the_parent_that_ran_on_and_takes_its_own() {
    let Restored { old, new, .. } = &restored();
    for cluster in [old, new] {
        for id in ["a", "b", "c"] {
            let mut sale = transfer(id, 2, 300, 1);
            sale["tags"] = json!(["sale"]);
            cluster.post("/v1/transfers", sale.clone()).ok();
            (sale["id"], sale["expires_in_ms"]) = (format!("hold-{id}").into(), 3_600_000.into());
            cluster.post("/v1/holds", sale).ok();
            cluster
                .post(
                    "/v1/accounts/2/credit_limit",
                    json!({"id": id, "credit_limit": id.as_bytes()[0]}),
                )
                .ok();
        }
    }
    for (path, field) in [
        ("actions?account=2&limit=1", "cursor"),
        ("actions?limit=1000", "cursor"),
        ("accounts/2/entries?limit=1", "next"),
        ("accounts/2/entries?limit=3&order=oldest&details=true", "next"),
        ("accounts/2/holds?limit=1", "next"),
        ("transfers?tag=sale&limit=1", "next"),
        ("holds?tag=sale&limit=1", "next"),
    ] {
        let next_page = |from: &Cluster| {
            let cursor = from.get(&format!("/v1/{path}")).ok()[field].take();
            format!("/v1/{path}&cursor={}", cursor.as_str().unwrap())
        };
        for (one, other) in [(old, new), (new, old)] {
            one.get(&next_page(one)).ok();
            assert_eq!(
                other.get(&next_page(one)).problem(410, "history_changed"),
                "cursor",
                "{path}"
            );
        }
    }
}

/// Bug 394: some of the ten low bits once marked a cursor of the parent's.
#[test]
fn outside_a_gap_the_feed_starts_at_any_nanosecond() {
    let Restored { new, .. } = &restored();
    let opened = timestamp(&new.post("/v1/transfers", transfer("opened", 2, 300, 1)).ok());
    new.post("/v1/transfers", transfer("later", 2, 300, 1)).ok();
    let Blocking { client, runtime } = new.connect();
    for moment in opened.0..opened.0 + 1024 {
        let mut feed = client.feed(ALL_ACCOUNTS, Some(Start::Since(Timestamp(moment)))).unwrap();
        runtime.block_on(feed.open()).unwrap();
    }
    let marked = (opened.0 + 1024) / 1024 * 1024 + 1020;
    assert_eq!(new.get(&format!("/v1/changes?since={marked}")).ok()["changes"][0]["id"], "later");
}

#[test]
fn a_full_pages_cursor_is_taken_only_if_the_restored_books_have_all_of_the_page() {
    let (old, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let page_after = |cluster: &Cluster, page: &Value| {
        cluster.get(&format!("/v1/changes?limit=1&cursor={}", page["cursor"].as_str().unwrap()))
    };
    let first = old.get("/v1/changes?limit=1").ok();
    let kept = old.get("/v1/changes?limit=3").ok();
    old.back_up(&[], place.path());
    let last_change = timestamp(kept["changes"].as_array().unwrap().last().unwrap());
    let new = restore(place.path(), &format!("--at {last_change} "));
    let restored = new.get("/v1/changes?limit=1").ok();
    assert_eq!(
        [&restored["changes"], &restored["through"]],
        [&first["changes"], &first["through"]]
    );
    assert_eq!(page_after(&new, &kept).ok()["changes"], json!([]));

    // These are later than the new cluster's opening, and as close together as one node's changes can be.
    let transfers = Vec::from_iter((0..200).map(|it| transfer(&format!("lost-{it}"), 1, 2, 1)));
    old.post("/v1/transfers/batch", json!({"mode": "ordered", "transfers": transfers})).ok();
    let mut page = kept;
    // The funding comes first.
    for number in 0..=201 {
        page = page_after(&old, &page).ok();
        assert_eq!(page["changes"].as_array().unwrap().len(), usize::from(number <= 200));
        assert_eq!(page_after(&new, &page).problem(410, "history_changed"), "cursor");
    }
}

#[test]
fn a_read_in_the_gap_must_name_its_history() {
    let Restored { old, new, backup, lost, .. } = &restored();
    let (parent, history) = (old.history(), new.history());
    let opened = timestamp(&new.get("/v1/accounts/2").ok());
    for (path, field) in [
        ("accounts/2?at=", "at"),
        ("accounts/2/metadata?at=", "at"),
        ("accounts/2/entries?after=", "after"),
        ("accounts/2/entries?through=", "through"),
        ("changes?since=", "since"),
        ("actions?since=", "since"),
    ] {
        let at = |moment| format!("/v1/{path}{moment}");
        assert_eq!(new.get(&at(lost)).problem(410, "history_changed"), field, "{path}");
        assert_eq!(new.get_with(&at(lost), Some(("tallydb-history", &history))).0, 200, "{path}");
        assert_eq!([backup, &opened].map(|moment| new.get(&at(moment)).status), [200; 2], "{path}");
    }
    new.get(&format!("/v1/accounts/2/holds/a?at={lost}")).problem(410, "history_changed");
    for missing in [
        "accounts?name=lost&at=",
        "accounts?prefix=lost&at=",
        "accounts/9?at=",
        "accounts/9/metadata?at=",
        "accounts/9/entries?through=",
    ] {
        new.get(&format!("/v1/{missing}{lost}")).problem(410, "history_changed");
    }
    let (_, complaint) = new.run(&format!("account show --name lost --at {lost}")).unwrap_err();
    assert!(complaint.contains(&history), "{complaint}");
    new.post("/v1/audits", json!({"at": lost.0})).problem(410, "history_changed");
    let balances = json!({"accounts": [2, 300], "at": lost.0});
    new.post("/v1/balances", balances).problem(410, "history_changed");
    for header in ["tallydb-history", "tallydb-history-seen"] {
        let (status, named, problem) = new.get_with("/v1/accounts/2", Some((header, &parent)));
        assert_eq!((status, &named, &problem["field"]), (410, &history, &json!("history")));
    }

    // The restore's own entries lie in the gap, and pages end with them.
    let (mut cursor, mut actions) = (String::new(), 0);
    loop {
        let page = new.get(&format!("/v1/actions?limit=1&cursor={cursor}")).ok();
        if page["actions"] == json!([]) {
            break;
        }
        (cursor, actions) = (page["cursor"].as_str().unwrap().into(), actions + 1);
    }
    assert_eq!(actions, new.get("/v1/actions").ok()["actions"].as_array().unwrap().len());

    let Blocking { client, runtime } = new.connect();
    let channel = runtime.block_on(grpc::channel(&new.node(1).grpc.to_string(), None)).unwrap();
    let (mut keys, key, at) = (KeysClient::new(channel), b"k".to_vec(), Some(lost.0));
    let read = runtime.block_on(keys.get(GetKeysRequest { keys: vec![key.clone()], at }));
    assert_eq!(read.unwrap_err().code(), tonic::Code::FailedPrecondition);
    let writes = vec![KeyValue { key: key.clone(), value: Some(key.clone()) }];
    let (id, reads) = (Some("a".into()), vec![key]);
    let commit = CommitRequest { id, snapshot: at, reads, writes, ..CommitRequest::default() };
    let refusal = runtime.block_on(keys.commit(commit)).unwrap_err();
    assert_eq!(refusal.metadata().get("tallydb-field").unwrap(), "snapshot");

    // A new client asks for the history at its key, which may be of the longest.
    assert_eq!(runtime.block_on(client.get(&[b'k'; 256], When::At(opened))).unwrap().value, None);
    let read = runtime.block_on(client.balance(AccountId(300), When::At(*lost)));
    assert!(matches!(read, Err(Error::HistoryChanged(_))), "{read:?}");
    let naming = client.expecting(Some(Expected::Named(history.as_str().into())));
    let read = runtime.block_on(naming.balance(AccountId(300), When::At(*lost)));
    assert_eq!(read.unwrap().value.unwrap().balance, 0);

    assert_eq!(new.run(&format!("audit --at {lost}")).unwrap_err().0, NO);
    new.run(&format!("audit --at {lost} --history-id {history}")).unwrap();
    assert_eq!(new.run(&format!("account open 9 --history-id {parent}")).unwrap_err().0, NO);
    new.get("/v1/accounts/9").expect(404);
}

#[test]
fn gaps_last_through_restarts_splits_and_further_restores() {
    let Restored { old, new, backup, lost, .. } = &restored();
    let (_, of_first) = old.follow(String::new());
    new.post("/v1/transfers", transfer("second", 2, 300, 1)).ok();
    let (_, of_second) = new.follow(String::new());
    let place = tempfile::tempdir().unwrap();
    new.back_up(&[], place.path());
    let lost_again = timestamp(&new.post("/v1/transfers", transfer("lost", 2, 300, 1)).ok());

    let third = restore(place.path(), "");
    let history = third.history();
    third.post("/v1/admin/split", json!({"account": 100})).ok();
    third.lab.down().unwrap();
    third.lab.up(Options::default()).unwrap();
    assert_eq!(third.history(), history);
    for moment in [lost, &lost_again] {
        third.get(&format!("/v1/changes?since={moment}")).problem(410, "history_changed");
        third.get(&format!("/v1/accounts/300?at={moment}")).problem(410, "history_changed");
    }
    third.refuses_cursor(&of_first);
    assert_eq!(third.follow(of_second.clone()).0, [""; 0]);
    assert_eq!(third.follow(String::new()).0, ["funding", "second"]);

    // This goes back to before the first gap, and so shares less with both.
    let earlier = restore(place.path(), &format!("--at {} ", backup.previous()));
    earlier.get(&format!("/v1/changes?since={backup}")).problem(410, "history_changed");
    earlier.refuses_cursor(&of_second);
    assert_eq!(earlier.follow(String::new()).0, ["funding"]);
}

#[test]
fn a_request_that_names_a_blank_clusters_history_reaches_the_directory() {
    let blank = Cluster::empty(1, Options::default());
    let history = crate::eventually(|| Some(blank.history()).filter(|id| !id.ends_with('@')));
    let named = Some(("tallydb-history", history.as_str()));
    crate::eventually(|| (blank.get_with("/v1/actions", named).0 == 200).then_some(()));
}

/// The backup is taken after these readers began, so their timestamps lie in no gap.
#[test]
fn once_a_blank_cluster_is_restored_its_cursors_mean_the_beginning_and_its_other_readers_are_refused()
 {
    let (old, place) = (Cluster::start(1), tempfile::tempdir().unwrap());
    let early = timestamp(&old.get("/v1/accounts/2").ok());
    let new = Cluster::empty(1, Options::default());
    new.get(&format!("/v1/accounts/2?at={early}")).problem(400, "invalid");
    let (blank, (_, cursor)) = (new.history(), new.follow(String::new()));
    let of_actions = new.get("/v1/actions").ok()["cursor"].take();
    let Blocking { client, runtime } = new.connect();
    let mut feed = client.feed(ALL_ACCOUNTS, None).unwrap();
    runtime.block_on(feed.next(1, Default::default())).unwrap();
    let mut stream = runtime.block_on(Exchange::open(&new.node(1), None));
    assert_eq!(gist(&runtime.block_on(stream.ask(read(2))).unwrap()), "not_found");

    let (binary, place) = (env!("CARGO_BIN_EXE_tallydb"), place.path().display());
    let (from, to) = (old.dir.path().display(), new.dir.path().display());
    let restore = format!(
        "{binary} backup --dir {from} --to {place} && {binary} restore --dir {to} --from {place}"
    );
    if cfg!(feature = "sql") {
        let count = "SELECT count(*) FROM accounts";
        let steps = ["BEGIN", count, &format!(r"\! ({restore}) >/dev/null 2>&1"), count];
        let (rows, errors) = psql(&new, &steps);
        assert!(rows == "0" && errors.contains("72000"), "{rows} {errors}");
    } else {
        assert!(Command::new("sh").args(["-c", &restore]).output().unwrap().status.success());
    }

    assert_eq!(new.balance(2), "1000");
    let all = new.get("/v1/changes").ok()["changes"].take();
    assert_eq!(new.get(&format!("/v1/changes?cursor={cursor}")).ok()["changes"], all);
    let actions = new.get(&format!("/v1/actions?cursor={}", of_actions.as_str().unwrap())).ok();
    assert_eq!(actions["actions"], new.get("/v1/actions").ok()["actions"]);
    let balances = GetBalancesRequest { accounts: vec![1, 2], ..Default::default() };
    for call in [read(2), Call::CreateTransfer(pay("late", 5, 5)), Call::GetBalances(balances)] {
        assert_eq!(gist(&runtime.block_on(stream.ask(call)).unwrap()), "history_changed");
    }
    // Like the gateway of a node that has just started, this client knows no history yet.
    let fresh = new.connect();
    let naming = fresh.client.expecting(Some(Expected::Named(blank.as_str().into())));
    let paid = fresh.runtime.block_on(naming.transfer(&pay("late", 5, 5).try_into().unwrap()));
    assert!(matches!(paid, Err(Error::HistoryChanged(_))), "{paid:?}");
    assert_eq!(new.balance(2), "1000");
    assert_eq!(new.get_with("/v1/accounts/2", Some(("tallydb-history-seen", &blank))).0, 410);
    let page = runtime.block_on(feed.next(100, Default::default())).unwrap();
    assert_eq!(page.events.len(), all.as_array().unwrap().len());
}

/// What one session prints for these statements, and its errors.
fn psql(cluster: &Cluster, statements: &[&str]) -> (String, String) {
    let mut psql = Command::new("psql");
    let url = format!("postgresql://auditor@{}/tallydb", cluster.node(1).pg);
    psql.args(["-XAtqw", "--set=VERBOSITY=verbose", &url]);
    let output = psql.args(statements.iter().flat_map(|it| ["-c", it])).output().unwrap();
    let text = |bytes| String::from_utf8_lossy(bytes).trim_end().to_owned();
    (text(&output.stdout), text(&output.stderr))
}

#[cfg(feature = "sql")]
#[test]
fn sql_reads_in_the_gap_only_once_the_history_is_named() {
    let Restored { old, new, lost, .. } = &restored();
    let (as_of, read) = (format!("SET tallydb.as_of = {lost}"), "SELECT count(*) FROM transfers");
    assert_eq!(psql(old, &[&as_of, read]).0, "2");
    let (history, errors) = psql(new, &["SHOW tallydb.history", &as_of, read]);
    assert!(history == new.history() && errors.contains("72000"), "{history} {errors}");
    let name = |history| format!("SET tallydb.history = '{history}'");
    assert_eq!(psql(new, &[&name(history), &as_of, read]), ("1".into(), String::new()));
    let (rows, errors) = psql(new, &[&name(old.history()), read]);
    assert!(rows.is_empty() && errors.contains("72000"), "{rows} {errors}");
}
