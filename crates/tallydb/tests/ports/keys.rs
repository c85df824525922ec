//! General transactions, on real processes.

use std::time::Duration;

use tally_client::{Client, Error, Unfinished, When};
use tally_lab::Options;
use tally_server::proto::{keys_client::KeysClient, *};
use tonic::Code;

use crate::{
    Cluster,
    grpc::{connect, pay, settle},
};

fn put(key: &str, value: &str) -> KeyValue {
    KeyValue { key: key.into(), value: Some(value.into()) }
}

#[tokio::test]
async fn a_transaction_over_grpc_is_reads_and_then_one_commit() {
    let cluster = Cluster::start(1);
    let keys = KeysClient::new(connect(&cluster).await);
    let commit =
        async |it: &CommitRequest| settle(async || keys.clone().commit(it.clone()).await).await;
    let scan = async |it: ScanKeysRequest| {
        settle(async || keys.clone().scan(it.clone()).await).await.unwrap()
    };
    let get = async |it: GetKeysRequest| settle(async || keys.clone().get(it.clone()).await).await;

    let writes = vec![put("order/1", "open"), put("order/3", "")];
    let opening = CommitRequest { id: Some("opening".into()), writes, ..Default::default() };
    let opened = commit(&opening).await.unwrap();
    assert_eq!((&*opened.status, &commit(&opening).await.unwrap()), ("committed", &opened));
    let first = scan(ScanKeysRequest { limit: Some(1), ..Default::default() }).await;
    let at = Some(first.timestamp);
    let second = scan(ScanKeysRequest { range: first.rest, at, limit: None }).await;
    assert_eq!(([first.items, second.items].concat(), second.rest), (opening.writes, None));

    let mut paying = CommitRequest {
        snapshot: at,
        scans: [first.scanned, second.scanned].into_iter().flatten().collect(),
        writes: vec![put("order/1", "paid"), KeyValue { key: "order/3".into(), value: None }],
        transfer: Some(pay("order-1", 300, 300)),
        ..Default::default()
    };
    let phantom = CommitRequest {
        id: Some("phantom".into()),
        writes: vec![put("order/2", "")],
        ..Default::default()
    };
    commit(&phantom).await.unwrap();
    let conflict = commit(&paying).await.unwrap_err();
    assert_eq!(conflict.code(), Code::Aborted);
    assert_eq!(conflict.metadata().get("tallydb-code").unwrap(), "conflict");
    assert_eq!(cluster.balance(300), "0");

    paying.snapshot = Some(scan(ScanKeysRequest::default()).await.timestamp);
    assert_eq!(commit(&paying).await.unwrap().status, "committed");
    assert_eq!(cluster.balance(300), "300");
    cluster.get("/v1/accounts/2/transfers/order-1").ok();
    let both = GetKeysRequest { keys: vec!["order/1".into(), "order/3".into()], at: None };
    assert_eq!(get(both.clone()).await.unwrap().items, paying.writes);
    assert_eq!(
        get(GetKeysRequest { at, ..both.clone() }).await.unwrap().items[0],
        put("order/1", "open")
    );

    paying.writes.pop();
    assert_eq!(commit(&paying).await.unwrap().status, "duplicate");
    let bare = CommitRequest { transfer: paying.transfer.clone(), ..Default::default() };
    assert_eq!(commit(&bare).await.unwrap().status, "duplicate");
    let ancient = get(GetKeysRequest { at: Some(1), ..both }).await.unwrap_err();
    assert_eq!(ancient.code(), Code::InvalidArgument);
    assert_eq!(ancient.metadata().get("tallydb-field").unwrap(), "at");
}

/// Runs as a task, which also shows that a transaction can move between threads.
async fn increment(client: Client) {
    let add_one = async |txn: tally_client::Transaction| {
        let count = txn.get("count").await?.unwrap_or_default();
        txn.scan(tally_client::KeyRange::prefix("count/"), 1).await?;
        txn.put("count", [&count[..], b"|"].concat())
    };
    // A busy machine may outlast a timeout.
    loop {
        match client.transact(add_one).await {
            Ok(_) => return,
            Err(Unfinished::InDoubt(commit)) => loop {
                match client.commit(&commit).await {
                    Ok(tally_client::Ending::Conflict) => break,
                    Ok(_) => return,
                    Err(_) => {}
                }
            },
            Err(
                Unfinished::Abandoned(Error::Unavailable) | Unfinished::Failed(Error::Unavailable),
            ) => {}
            Err(other) => panic!("{other}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn old_versions_stay_gone_when_the_window_is_widened() {
    let cluster = Cluster::start(1);
    let connect = async || Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let restart = |seconds| {
        cluster.lab.down().unwrap();
        let retention = Some(Duration::from_secs(seconds));
        cluster.lab.up(Options { retention, ..Options::default() }).unwrap();
    };
    let client = connect().await;
    let before = client.get(b"count", When::Now).await.unwrap().timestamp;
    let tasks = (0..8).map(|_| tokio::spawn(increment(client.clone())));
    futures::future::try_join_all(tasks).await.unwrap();

    loop {
        restart(1);
        tokio::time::sleep(Duration::from_secs(2)).await;
        restart(3600);
        let client = connect().await;
        assert_eq!(client.get(b"count", When::Now).await.unwrap().value.unwrap(), b"||||||||");
        match client.get(b"count", When::At(before)).await {
            Ok(read) => assert_eq!(read.value, None),
            Err(error) => return assert!(error.to_string().starts_with("at: is older"), "{error}"),
        }
        assert!(client.clock().await.unwrap().latest - before < Duration::from_secs(120));
    }
}
