//! Whatever is within the stated limits fits through every port, and what is beyond them is refused.

use std::{
    io::{Read, Write},
    net::TcpStream,
    time::{Duration, Instant},
};

use tally_client::{
    AccountId, AtomicBatch, Client, Cluster as _, Error, Leg, NewAccount, Reference, Status,
    Timestamp, Transfer, TransferId, Via, When,
};
use tally_lab::Options;
use tally_ledger::{
    MAX_BATCH_METADATA_BYTES, MAX_BATCH_TRANSACTION_BYTES, MAX_BATCH_TRANSFERS, MAX_ID_BYTES,
    MAX_LEGS,
    user_keys::{MAX_KEY_BYTES, MAX_VALUE_BYTES},
};
use tally_server::proto::{CommitRequest, GetKeysRequest, KeyValue, keys_client::KeysClient};
use tally_types::{
    DataRequest, Failure, Transaction, Value,
    limits::{MAX_CALLS_BYTES, MAX_LIST_ITEMS},
    wire,
};

use crate::{
    Cluster,
    grpc::{connect, settle},
};

/// Tries again while the error says to, as it may on a busy machine.
async fn insist<T>(attempt: impl AsyncFn() -> Result<T, Error>) -> T {
    let deadline = Instant::now() + Duration::from_secs(180);
    loop {
        match attempt().await {
            Err(Error::Overloaded | Error::Unavailable | Error::OutcomeUnknown)
                if Instant::now() < deadline => {}
            result => return result.unwrap(),
        }
    }
}

/// Payments with all the legs that a batch may have, and the largest batch, which reverses them.
fn largest_batch() -> [AtomicBatch; 2] {
    let long = |text: String| format!("{text:x<MAX_ID_BYTES$}");
    let (currency, amount) = ("LONGCODE".parse().unwrap(), 1 << 60);
    let pair = |place: usize| {
        let count = (MAX_LEGS + place) / MAX_BATCH_TRANSFERS;
        let transfer = |sign: i64| {
            let leg = |leg: usize| Leg {
                account: AccountId((1 << 60) + (place * 8 + leg) as u64),
                amount: sign * amount * if leg == 0 { 1 - count as i64 } else { 1 },
                currency,
            };
            let id = TransferId::new(&long(format!("{sign}/{place}"))).unwrap();
            Transfer::new(id, (0..count).map(leg)).unwrap()
        };
        let tags = (0..count).map(|tag| long(format!("{place}/{tag}")).try_into().unwrap());
        let reversal = (transfer(-1).reversing(&transfer(1)))
            .and_then(|it| it.with_tags(tags.collect()))
            .and_then(|it| it.with_effective_at(Timestamp(1_700_000_000_000_000_000)))
            .and_then(|it| {
                it.with_metadata("m".repeat(MAX_BATCH_METADATA_BYTES / MAX_BATCH_TRANSFERS))
            });
        let reference = Reference::new(&long(place.to_string())).unwrap();
        (transfer(1), reversal.unwrap().with_reference(reference))
    };
    let (payments, reversals) = (0..MAX_BATCH_TRANSFERS).map(pair).unzip();
    [payments, reversals].map(|transfers| AtomicBatch::new(transfers).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_atomic_batch_commits_through_the_routing_port() {
    let (cluster, batches) = (Cluster::start(1), largest_batch());
    let bytes = wire::size(&batches[1].request());
    assert!(
        (MAX_BATCH_TRANSACTION_BYTES * 3 / 4..=MAX_BATCH_TRANSACTION_BYTES).contains(&bytes),
        "{bytes}"
    );
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let client = client.with_timeout(Duration::from_secs(60));
    let legs = batches[0].transfers().iter().flat_map(Transfer::legs);
    let accounts = Vec::from_iter(legs.map(|leg| NewAccount {
        allow_negative: true,
        currency: leg.currency,
        ..NewAccount::new(leg.account)
    }));
    insist(async || {
        client.open_accounts(&accounts).await.into_iter().try_for_each(|it| it.map(drop))
    })
    .await;
    for batch in &batches {
        let receipts = insist(async || client.transfer_atomically(batch).await).await;
        assert!(receipts.iter().all(|receipt| receipt.status == Status::Committed));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_refuses_a_transaction_that_no_node_would_read() {
    let cluster = Cluster::start(1);
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let legs = [Leg::new(AccountId(1), -1), Leg::new(AccountId(2), 1)];
    let plain = Transfer::new(TransferId::new("large").unwrap(), legs).unwrap().transaction();
    for transaction in [
        Transaction { memo: Value::new(&vec![0; MAX_CALLS_BYTES]), ..plain.clone() },
        Transaction { ops: vec![plain.ops[0].clone(); MAX_LIST_ITEMS + 1], ..plain.clone() },
    ] {
        let request = DataRequest::Commit(transaction.into()).into();
        let answer = client.cluster().call(request, Via::Route).await;
        assert!(matches!(answer, Err(Failure::Invalid(_))), "{answer:?}");
    }
    insist(async || client.balance(AccountId(2), When::Now).await).await;
}

#[tokio::test]
async fn the_largest_get_is_answered_and_a_commit_may_be_as_large_as_any_message() {
    let cluster = Cluster::start(1);
    let keys = KeysClient::new(connect(&cluster).await).max_decoding_message_size(17 << 20);
    let item = KeyValue { key: vec![1; MAX_KEY_BYTES], value: Some(vec![2; MAX_VALUE_BYTES]) };
    // Only the last write of a key counts towards a transaction's limit.
    let writes = vec![item.clone(); 100];
    let commit = CommitRequest { id: Some("large".into()), writes, ..Default::default() };
    settle(async || keys.clone().commit(commit.clone()).await).await.unwrap();
    let get = GetKeysRequest { keys: vec![item.key.clone(); 256], at: None };
    let answer = settle(async || keys.clone().get(get.clone()).await).await.unwrap();
    assert!(answer.items == vec![item; 256]);
}

#[test]
fn a_head_may_have_64_kib_and_not_a_byte_more() {
    let cluster = Cluster::start(1);
    let status = |bytes: usize| {
        let start = "GET /healthz HTTP/1.1\r\nhost: localhost\r\nx-padding: ";
        let head = format!("{start}{}\r\n\r\n", "x".repeat(bytes - start.len() - 4));
        let mut socket = TcpStream::connect(cluster.node(1).http).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket.write_all(head.as_bytes()).unwrap();
        let mut answer = [0; 12];
        socket
            .read_exact(&mut answer)
            .ok()
            .map(|()| String::from_utf8_lossy(&answer[9..]).into_owned())
    };
    assert_eq!(status(64 << 10).as_deref(), Some("200"));
    for _ in 0..20 {
        // A node that leaves some of the head unread resets the connection.
        assert!(status((64 << 10) + 1).is_none_or(|status| status == "431"));
    }
}

/// The allocator keeps some megabytes for each thread that has read the archive.
#[test]
fn a_small_node_has_few_threads_for_its_archive() {
    let archive_after = Some(Duration::from_secs(3600));
    let cluster = Cluster::empty(1, Options { archive_after, ..Options::default() });
    let process =
        procfs::process::Process::new(cluster.node(1).process.pid.unwrap() as i32).unwrap();
    let threads = process.tasks().unwrap().flat_map(|task| task?.stat());
    let count = threads.filter(|thread| thread.comm == "tally-archive").count();
    assert!((1..=16).contains(&count), "{count} threads");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_smallest_node_answers_a_routing_clients_read_of_many_of_the_largest_values() {
    let flags = vec!["--memory-mib=128".into()];
    let cluster = Cluster::empty(1, Options { flags, ..Options::default() });
    let keys = KeysClient::new(connect(&cluster).await);
    let item = KeyValue { key: vec![1], value: Some(vec![2; MAX_VALUE_BYTES]) };
    let commit = CommitRequest {
        id: Some("large".into()),
        writes: vec![item.clone()],
        ..Default::default()
    };
    settle(async || keys.clone().commit(commit.clone()).await).await.unwrap();
    let client = Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    let all = vec![item.key; 1024];
    let read = insist(async || client.get_many(&all, When::Now).await).await;
    assert!(read.value == vec![item.value; 1024]);
}
