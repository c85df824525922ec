//! Messages that cost their sender little, and could cost a node much.

use std::{io::Read, net::TcpStream, sync::Arc, time::Duration};

use futures::{StreamExt, stream, stream::FuturesUnordered};
use serde_json::json;
use tally_client::{Cluster as _, Via};
use tally_ledger::keys;
use tally_security::Role;
use tally_server::proto::{
    CreateTransfersRequest, ScanKeysRequest, ScanKeysResponse, Transfer,
    ledger_client::LedgerClient, stream_request,
};
use tally_types::*;
use tonic::Code;

use crate::{
    Cluster, eventually,
    security::Secure,
    slow_clients::{Connection, numbered},
    stream::{Exchange, gist},
};

fn peak_mib(cluster: &Cluster) -> u64 {
    let pid = cluster.node(1).process.pid.unwrap();
    let status = procfs::process::Process::new(pid as i32).unwrap().status().unwrap();
    status.vmhwm.unwrap() >> 10
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_cannot_queue_any_number_of_scans() {
    const SCANS: usize = 20_000;
    let secure = Secure::start(1);
    let client = secure.connect(&secure.token(Role::Auditor)).await.unwrap();
    let (span, at) = (Box::new(keys::span()), client.clock().await.unwrap().latest);
    let scan = Request::from(DataRequest::Scan { span, at, kind: ScanKind::Checksum });
    client.cluster().call(scan.clone(), Via::RouteWithRetries).await.unwrap();

    let connection = Connection::open(&secure, &secure.token(Role::Auditor)).await;
    let mut batches = connection.session(numbered(vec![scan; SCANS])).await.unwrap();
    let mut results = Vec::new();
    while results.len() < SCANS {
        let batch = batches.message().await.unwrap().unwrap();
        let replies: Vec<Reply> = wire::decode(&batch.payload).unwrap();
        results.extend(replies.into_iter().map(|reply| reply.result));
    }
    assert!(results.iter().any(Result::is_ok));
    assert!(results.contains(&Err(Rejection::Overloaded(Overload::EngineReads))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_with_too_many_items_is_refused_before_it_is_decoded() {
    let cluster = Cluster::start(1);
    let before = peak_mib(&cluster);
    let batch =
        |items| CreateTransfersRequest { transfers: vec![Transfer::default(); items], mode: None };
    let channel = tally_client::grpc::channel(&cluster.node(1).grpc.to_string(), None).await;
    // Decoded, this is over 400 MiB.
    let refusal = LedgerClient::new(channel.unwrap()).create_transfers(batch(3 << 20)).await;
    assert_eq!(refusal.unwrap_err().code(), Code::OutOfRange);
    let mut stream = Exchange::open(&cluster.node(1), None).await;
    let refusal = stream.ask(stream_request::Call::CreateTransfers(batch(500_000))).await;
    assert_eq!(gist(&refusal.unwrap()), "too_large");
    let growth = peak_mib(&cluster) - before;
    assert!(growth < 200, "the node grew by {growth} MiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_with_too_many_operations_is_not_decoded() {
    let secure = Secure::start(1);
    let op = Op { key: Key::default(), expect: Expect::Anything, action: Action::Check };
    let (id, memo) = Default::default();
    let transaction = Transaction { id, memo, ops: vec![op; 100_000], scanned: None };
    let commit = DataRequest::Commit(Arc::new(transaction)).into();
    let connection = Connection::open(&secure, &secure.token(Role::Auditor)).await;
    let mut batches = connection.session(numbered([commit])).await.unwrap();
    assert_eq!(batches.message().await.err().map(|it| it.code()), Some(Code::InvalidArgument));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_cannot_open_any_number_of_sessions_and_leaves_room_for_others() {
    /// Of a node of 256 MiB, three quarters of a quarter, at 32 KiB each.
    const MAX_SESSIONS: usize = 1536;
    let secure = Secure::start(1);
    let greedy = Connection::open(&secure, &secure.token(Role::Auditor)).await;
    let mut idle = Vec::new();
    let refusal = loop {
        match greedy.session(Vec::new()).await {
            Ok(session) => idle.push(session),
            Err(refusal) => break refusal,
        }
        assert!(idle.len() <= MAX_SESSIONS, "idle sessions are not limited");
    };
    assert_eq!(refusal.code(), Code::ResourceExhausted);
    assert!(idle.len() > MAX_SESSIONS / 2, "only {} were opened", idle.len());

    let other = Connection::open(&secure, &secure.token(Role::App)).await;
    for _ in 0..100 {
        idle.push(other.session(Vec::new()).await.unwrap());
    }
}

#[test]
fn a_stranger_that_never_begins_its_handshake_makes_room_for_new_connections() {
    /// The node has room for 256, and would by itself wait for their handshakes for ten minutes.
    const STRANGERS: usize = 260;
    let flags = "--secure --nodes 1 -- --memory-mib 128 --client-timeout 10min";
    let secure = Secure::up(flags, "info");
    let address = secure.0.node(1).http;
    let mut silent = [(); STRANGERS].map(|()| TcpStream::connect(address).unwrap());
    silent[0].set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    assert_eq!(silent[0].read(&mut [0]).ok(), Some(0), "the oldest stranger was not closed");
}

/// With no majority no scan ends, so only a limit on those under way can answer one.
#[tokio::test(flavor = "multi_thread")]
async fn a_token_cannot_have_any_number_of_scans_under_way_at_a_gateway() {
    let flags = "--secure --nodes 3 -- --request-timeout 2min --token-grace 10min";
    let secure = Secure::up(flags, "info");
    let connection = Connection::open(&secure, &secure.token(Role::Auditor)).await;
    let scan = || {
        let request = stream::iter([ScanKeysRequest::default()]);
        connection.begin::<_, ScanKeysResponse>("/tallydb.v1.Keys/Scan", request)
    };
    while scan().await.is_err_and(|it| it.code() == Code::ResourceExhausted) {}
    [2, 3].into_iter().for_each(|node| secure.0.lab.kill(NodeId(node)).unwrap());
    // For as long as its lease lasts, the node can still answer some.
    let mut scans = FuturesUnordered::from_iter((0..300).map(|_| scan()));
    let refusal = loop {
        match scans.next().await.unwrap() {
            Ok(_) => scans.push(scan()),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal.code(), Code::ResourceExhausted);
}

/// A range that is shut for a restore keeps scans at the gateway until their deadline. Neither
/// that nor the tokens' grace ends before the test gives up.
#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_reaches_a_node_whose_gateway_is_full() {
    let flags = "--secure --nodes 3 -- --request-timeout 10min --token-grace 10min";
    let secure = Secure::up(flags, "info");
    let (admin, doomed) = (secure.token(Role::Admin), secure.create("doomed", Role::Auditor));
    assert_eq!(secure.ask(1, &doomed, "GET /v1/nodes", json!({})).status, 200);
    let shut = Contents::Loading { layer: 0, backup: Timestamp(1), chain: 0 };
    assert_eq!(secure.connect(&admin).await.unwrap().advance_restore(shut).await, Ok(None));

    // The gateway takes 66 of these, and a token may have 192 scans.
    let connection = Connection::open(&secure, &admin).await;
    let mut scans = FuturesUnordered::from_iter((0..100).map(|_| {
        let request = ScanKeysRequest { limit: Some(10_000), ..ScanKeysRequest::default() };
        connection.begin::<_, ScanKeysResponse>("/tallydb.v1.Keys/Scan", stream::iter([request]))
    }));
    let refusal = scans.next().await.unwrap().unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");

    let revoked = secure.ask(2, &admin, "POST /v1/admin/tokens/revoke", json!({"name": "doomed"}));
    assert_eq!(revoked.status, 200);
    eventually(|| {
        (secure.ask_once(1, &doomed, "GET /v1/nodes", &json!({})).status == 401).then_some(())
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sessions_of_one_connection_log_a_task_once() {
    let secure = Secure::start(1);
    let client = secure.connect(&secure.token(Role::Auditor)).await.unwrap();
    let (span, at) = (Box::new(keys::span()), client.clock().await.unwrap().earliest);
    let scan = Request::from(DataRequest::Scan { span, at, kind: ScanKind::Checksum });
    let connection = Connection::open(&secure, &secure.token(Role::Auditor)).await;
    for _ in 0..20 {
        connection.session(numbered([scan.clone()])).await.unwrap().message().await.unwrap();
    }
    let logged = || secure.0.logs().matches("computes checksums").count();
    assert_eq!(eventually(|| Some(logged()).filter(|count| *count > 0)), 1);
}
