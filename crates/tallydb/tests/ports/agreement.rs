//! HTTP, SQL, the feed, the archive's files and gRPC agree on every field of every kind of write.

use std::{process::Command, time::Duration};

use serde::Serialize;
use serde_json::Value;
use tally_lab::Options;
use tally_server::proto::{changes_client::ChangesClient, ledger_client::LedgerClient, *};

use crate::{
    Cluster,
    grpc::{connect, settle},
};

#[tokio::test(flavor = "multi_thread")]
async fn every_interface_tells_the_same_of_random_writes() {
    let archive_after = Some(Duration::from_secs(1));
    let cluster = Cluster::empty(1, Options { archive_after, ..Options::default() });
    let (node, name) = (cluster.node(1), cluster.lab.manifest().unwrap().cluster);
    let script = r#". scripts/toolchain.sh && needs "$0/sql/requirements.txt" &&
        "$venv/bin/python" -B "$0/agreement/compare.py" "$@""#;
    let output = Command::new("bash")
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
        .args(["-c", script, "crates/tallydb/tests/ports"])
        .args([node.http.to_string(), node.pg.to_string()])
        .arg(cluster.dir.path().join("archive").join(name).join("history"))
        .output()
        .unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_grpc_agrees(&cluster).await;
}

async fn assert_grpc_agrees(cluster: &Cluster) {
    let mut ledger = LedgerClient::new(connect(cluster).await);
    let keys = |table: &str| {
        let rows = cluster.sql(&format!("SELECT payer, id FROM {table}"));
        let rows = rows.lines().map(|row| row.split_once('|').unwrap());
        Vec::from_iter(rows.map(|(payer, id)| (payer.parse().unwrap(), id.to_owned())))
    };
    for (payer, id) in keys("transfers") {
        let path = format!("accounts/{payer}/transfers/{id}");
        let request = GetTransferRequest { payer, id };
        let found = settle(async || ledger.get_transfer(request.clone()).await).await;
        assert_same(cluster, &path, found.unwrap());
    }
    for (payer, id) in keys("holds") {
        let request = GetHoldRequest { payer, id: id.clone(), at: None };
        let found = settle(async || ledger.get_hold(request.clone()).await).await.unwrap();
        assert_same(cluster, &format!("accounts/{payer}/holds/{id}?at={}", found.as_of), found);
    }
    let (details, limit) = (Some(true), Some(1000));
    for id in cluster.sql("SELECT id FROM accounts").lines().map(|id| id.parse().unwrap()) {
        let request = GetAccountRequest { id, details, ..Default::default() };
        let found = settle(async || ledger.get_account(request.clone()).await).await.unwrap();
        assert_same(cluster, &format!("accounts/{id}?details=true&at={}", found.timestamp), found);
        let request = ListEntriesRequest { account: id, details, limit, ..Default::default() };
        let page = settle(async || ledger.list_entries(request.clone()).await).await.unwrap();
        assert_same(cluster, &format!("accounts/{id}/entries?details=true&limit=1000"), page);
    }
    let mut feed = ChangesClient::new(connect(cluster).await);
    let request = ListChangesRequest { limit: Some(10_000), ..Default::default() };
    let page = settle(async || feed.list_changes(request.clone()).await).await.unwrap();
    assert_eq!(as_json(page.changes), cluster.get("/v1/changes?limit=10000").ok()["changes"]);
}

#[track_caller]
fn assert_same(cluster: &Cluster, path: &str, message: impl Serialize) {
    assert_eq!(cluster.get(&format!("/v1/{path}")).ok(), as_json(message), "{path}");
}

fn as_json(message: impl Serialize) -> Value {
    serde_json::to_value(message).unwrap()
}
