//! The streaming call. `bench.rs` checks its answers under load, and with a node killed.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
    time::Duration,
};

use futures::{StreamExt, channel::mpsc, stream};
use serde_json::json;
use tally_client::{Credentials, grpc};
use tally_lab::Node;
use tally_server::proto::{
    ledger_stream_client::LedgerStreamClient, stream_answer::Reply, stream_request::Call, *,
};
use tally_types::NodeId;
use tokio::time::sleep;
use tonic::{Code, Status, Streaming, transport::Endpoint};

use crate::{Cluster, grpc::pay};

/// An open stream.
pub struct Exchange {
    sender: mpsc::UnboundedSender<StreamRequests>,
    answers: Streaming<StreamAnswers>,
}

impl Exchange {
    pub async fn open(node: &Node, credentials: Option<&Credentials>) -> Self {
        let (sender, requests) = mpsc::unbounded();
        Self { sender, answers: exchange(node, credentials, requests).await }
    }

    /// Sends one message, whose tags count from `first`.
    pub fn send(&self, first: u64, calls: impl IntoIterator<Item = Call>) {
        // If the stream has ended, its answers say why.
        let _ = self.sender.unbounded_send(message(first, calls));
    }

    /// Sends one request, and again while the answer says to, as it may on a busy machine.
    pub async fn ask(&mut self, call: Call) -> Result<Reply, Status> {
        loop {
            self.send(7, [call.clone()]);
            let answers = self.answers.message().await?.unwrap().answers;
            let [StreamAnswer { tag: 7, reply }] = &answers[..] else { panic!("{answers:?}") };
            match reply.clone().unwrap() {
                Reply::Problem(problem) if [429, 503, 504].contains(&problem.status) => {}
                reply => return Ok(reply),
            }
        }
    }

    /// Sends no more, and returns the replies by tag.
    pub async fn hang_up(mut self) -> BTreeMap<u64, Reply> {
        self.sender.close_channel();
        self.finish().await.0
    }

    /// Reads to the end: the replies by tag, and the last status.
    async fn finish(&mut self) -> (BTreeMap<u64, Reply>, Code) {
        let mut replies = BTreeMap::new();
        loop {
            let answers = match self.answers.message().await {
                Ok(Some(message)) => message.answers,
                Ok(None) => return (replies, Code::Ok),
                Err(status) => {
                    assert!(!status.metadata().contains_key("tallydb-code"), "{status:?}");
                    return (replies, status.code());
                }
            };
            for StreamAnswer { tag, reply } in answers {
                assert!(replies.insert(tag, reply.unwrap()).is_none(), "{tag} was answered twice");
            }
        }
    }
}

async fn exchange(
    node: &Node,
    credentials: Option<&Credentials>,
    requests: impl futures::Stream<Item = StreamRequests> + Send + 'static,
) -> Streaming<StreamAnswers> {
    let channel = grpc::channel(&node.grpc.to_string(), credentials).await.unwrap();
    LedgerStreamClient::new(channel).exchange(requests).await.unwrap().into_inner()
}

fn message(first: u64, calls: impl IntoIterator<Item = Call>) -> StreamRequests {
    let requests = (first..).zip(calls).map(|(tag, call)| StreamRequest { tag, call: Some(call) });
    StreamRequests { requests: requests.collect() }
}

pub fn read(id: u64) -> Call {
    Call::GetAccount(GetAccountRequest { id, ..Default::default() })
}

/// A reply in one word.
pub fn gist(reply: &Reply) -> String {
    match reply.clone() {
        Reply::Problem(it) => it.code,
        Reply::Receipt(it) => it.reason.unwrap_or(it.status),
        Reply::Account(it) => it.available.to_string(),
        Reply::Accounts(it) => it.accounts.iter().map(Account::name).collect(),
        Reply::Transfers(it) => it.transfers.into_iter().map(|transfer| transfer.id).collect(),
        Reply::Balances(it) => it.balances[0].balance().to_string(),
        Reply::Transfer(it) => it.status,
        Reply::Statement(it) => it.entries[0].id.clone(),
        Reply::Opened(it) => it.id.to_string(),
        Reply::HoldReceipt(it) => it.status,
        Reply::Holds(it) => it.holds.into_iter().map(|hold| hold.id).collect(),
        Reply::Hold(it) => it.status,
        Reply::Results(it) => {
            let gists = it.results.into_iter().map(|result| match result.outcome.unwrap() {
                transfer_result::Outcome::Receipt(it) => gist(&Reply::Receipt(it)),
                transfer_result::Outcome::Problem(it) => it.code,
            });
            gists.collect::<Vec<_>>().join(" ")
        }
    }
}

#[tokio::test]
async fn every_call_works_on_a_stream_and_a_bad_one_fails_alone() {
    let cluster = Cluster::start(1);
    let mut stream = Exchange::open(&cluster.node(1), None).await;
    let hold = |id: &str| {
        let Transfer { id, legs, metadata, .. } = pay(id, 100, 100);
        Call::PlaceHold(Hold {
            tags: Vec::new(),
            id,
            legs,
            metadata,
            expires_in_ms: 3_600_000,
            reference: None,
            reverses: None,
        })
    };
    let (payer, id) = (2, String::from);
    for (call, expected) in [
        (Call::CreateTransfer(pay("lunch", 300, 300)), "committed"),
        (Call::CreateTransfer(pay("lunch", 1, 1)), "id_conflict"),
        (Call::CreateTransfer(pay("odd", 2, 1)), "invalid"),
        (Call::CreateTransfer(pay("yacht", 701, 701)), "insufficient_funds"),
        (read(300), "300"),
        (read(404), "not_found"),
        (
            Call::GetAccount(GetAccountRequest { id: 2, at: Some(1), ..Default::default() }),
            "invalid",
        ),
        (Call::GetBalances(GetBalancesRequest { accounts: vec![2], ..Default::default() }), "700"),
        (Call::GetTransfer(GetTransferRequest { payer, id: id("yacht") }), "declined"),
        (Call::ListEntries(ListEntriesRequest { account: 2, ..Default::default() }), "lunch"),
        (Call::OpenAccount(NewAccount { id: Some(9), ..Default::default() }), "9"),
        (hold("room"), "held"),
        (hold("car"), "held"),
        (read(2), "500"),
        (
            Call::ListHolds(ListHoldsRequest { account: 2, limit: Some(1), ..Default::default() }),
            "car",
        ),
        (
            Call::CaptureHold(CaptureHoldRequest { payer, id: id("room"), ..Default::default() }),
            "captured",
        ),
        (Call::VoidHold(VoidHoldRequest { payer, id: id("car") }), "voided"),
        (Call::GetHold(GetHoldRequest { payer, id: id("car"), at: None }), "voided"),
    ] {
        assert_eq!(gist(&stream.ask(call.clone()).await.unwrap()), expected, "{call:?}");
    }

    let requests = vec![StreamRequest { tag: 1, call: None }];
    stream.sender.unbounded_send(StreamRequests { requests }).unwrap();
    stream.sender.close_channel();
    let (replies, ending) = stream.finish().await;
    assert_eq!((gist(&replies[&1]), replies.len(), ending), ("invalid".into(), 1, Code::Ok));
}

#[tokio::test]
async fn a_slow_request_holds_up_no_other() {
    let cluster = Cluster::start(1);
    let mut stream = Exchange::open(&cluster.node(1), None).await;
    let now: u64 = cluster.get("/v1/clock").ok()["latest"].as_str().unwrap().parse().unwrap();
    // This read waits until its moment has come.
    let slow = Call::GetAccount(GetAccountRequest {
        id: 2,
        at: Some(now + 900_000_000),
        ..Default::default()
    });
    stream.send(0, [slow, Call::CreateTransfer(pay("odd", 2, 1))]);
    stream.sender.close_channel();
    let first = stream.answers.message().await.unwrap().unwrap().answers;
    assert_eq!(Vec::from_iter(first.iter().map(|answer| answer.tag)), [1]);
    let (replies, ending) = stream.finish().await;
    assert_eq!((gist(&replies[&0]), ending), ("1000".into(), Code::Ok));
}

#[tokio::test]
async fn a_message_that_is_too_large_ends_the_stream_after_the_answers_that_are_owed() {
    let cluster = Cluster::start(1);
    let mut stream = Exchange::open(&cluster.node(1), None).await;
    stream.send(0, [Call::CreateTransfer(pay("before", 1, 1))]);
    stream.send(1, vec![read(2); 200_000]);
    let (replies, ending) = stream.finish().await;
    assert_eq!((Vec::from_iter(replies.into_keys()), ending), (vec![0], Code::OutOfRange));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_does_not_read_is_held_back_and_loses_nothing() {
    const MESSAGE: u64 = 1000;
    /// Far more than the node's window and both ends' HTTP/2 windows hold.
    const TOTAL: u64 = 3_000_000;
    let cluster = Cluster::start(1);
    let taken = Arc::new(AtomicU64::new(0));
    let requests = stream::iter(0..TOTAL / MESSAGE).map({
        let taken = taken.clone();
        // These fail without troubling a range, so only the stream's own limit holds them back.
        let calls = vec![Call::CreateTransfer(pay("odd", 2, 1)); MESSAGE as usize];
        move |_| message(taken.fetch_add(MESSAGE, SeqCst), calls.clone())
    });
    let mut answers = exchange(&cluster.node(1), None, requests).await;
    let mut before = 0;
    while before == 0 || before != taken.load(SeqCst) {
        before = taken.load(SeqCst);
        sleep(Duration::from_secs(2)).await;
    }
    assert!(before < TOTAL / 2, "the node took {before} requests");
    assert_eq!(cluster.balance(2), "1000", "others are still served");

    let mut is_answered = vec![false; TOTAL as usize];
    while let Some(message) = answers.message().await.unwrap() {
        for answer in message.answers {
            assert!(!std::mem::replace(&mut is_answered[answer.tag as usize], true));
        }
    }
    assert!(!is_answered.contains(&false));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_told_to_stop_answers_every_transfer_that_it_started() {
    let cluster = Cluster::start(3);
    cluster.post("/v1/transfers", crate::transfer("plenty", 1, 2, 1 << 40)).ok();
    let mut stream = Exchange::open(&cluster.node(3), None).await;
    stream.ask(read(2)).await.unwrap();
    let sender = stream.sender.clone();
    tokio::spawn(async move {
        let one = |tag: u64| message(tag, [Call::CreateTransfer(pay(&tag.to_string(), 1, 1))]);
        for tag in 0.. {
            let Ok(()) = sender.unbounded_send(one(tag)) else { return };
            sleep(Duration::from_millis(1)).await;
        }
    });
    let finish = tokio::spawn(async move { stream.finish().await });
    cluster.lab.stop(NodeId(3)).unwrap();
    let (replies, ending) = finish.await.unwrap();
    assert_eq!(ending, Code::Unavailable);

    let count = |word| replies.values().filter(|reply| gist(reply) == word).count();
    let (committed, unknown) = (count("committed"), count("outcome_unknown"));
    let paid: usize = cluster.balance(300).as_str().unwrap().parse().unwrap();
    assert!(
        committed > 0 && (committed..=committed + unknown).contains(&paid),
        "{paid} {committed}"
    );
    assert_eq!(cluster.post("/v1/audits", json!({})).ok()["balanced"], true);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_stream_opens_on_a_node_that_cannot_learn_its_history() {
    let cluster = Cluster::empty(3, Default::default());
    for node in [2, 3] {
        cluster.lab.kill(NodeId(node)).unwrap();
    }
    let channel = grpc::channel(&cluster.node(1).grpc.to_string(), None).await.unwrap();
    let mut client = LedgerStreamClient::new(channel);
    // Only a leaseholder can say that a cluster is blank, and the last lease soon ends.
    let refusal = tokio::time::timeout(Duration::from_secs(120), async {
        loop {
            let opened = match client.exchange(stream::empty()).await {
                Ok(opened) => opened,
                Err(refusal) => return refusal,
            };
            let history = opened.metadata().get("tallydb-history").unwrap();
            assert!(!history.to_str().unwrap().ends_with('@'), "the stream has no history");
            sleep(Duration::from_millis(100)).await;
        }
    });
    assert_eq!(refusal.await.unwrap().metadata().get("tallydb-code").unwrap(), "unavailable");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_a_stream_too_many_until_another_ends() {
    let cluster = Cluster::start(1);
    let channel = grpc::channel(&cluster.node(1).grpc.to_string(), None).await.unwrap();
    let mut client = LedgerStreamClient::new(channel);
    let mut open = Vec::new();
    for _ in 0..128 {
        let (sender, requests) = mpsc::unbounded();
        let answers = client.exchange(requests).await.unwrap().into_inner();
        open.push(Exchange { sender, answers });
    }
    let refusal = client.exchange(stream::pending()).await.expect_err("one too many");
    assert_eq!(refusal.metadata().get("tallydb-code").unwrap(), "overloaded");

    open[0].sender.close_channel();
    assert_eq!(open[0].finish().await.1, Code::Ok);
    let mut stream = Exchange::open(&cluster.node(1), None).await;
    assert_eq!(gist(&stream.ask(read(2)).await.unwrap()), "1000");
}

#[tokio::test(flavor = "multi_thread")]
async fn streams_that_are_not_read_take_little_memory_and_stop_no_other() {
    const STREAMS: u64 = 32;
    let cluster = Cluster::start(1);
    let resident_mib = || {
        let pid = cluster.node(1).process.pid.unwrap();
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
        kib.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    };
    let before = resident_mib();
    let mut unread = Vec::new();
    for _ in 0..STREAMS {
        // An empty request takes two bytes, so this is just under the largest message.
        let requests = vec![StreamRequest::default(); 500_000];
        let mut stream = Exchange::open(&cluster.node(1), None).await;
        stream.sender.unbounded_send(StreamRequests { requests }).unwrap();
        stream.answers.message().await.unwrap().unwrap();
        unread.push(stream);
    }
    let mut stream = Exchange::open(&cluster.node(1), None).await;
    assert_eq!(gist(&stream.ask(read(2)).await.unwrap()), "1000");
    let growth = resident_mib().saturating_sub(before);
    assert!(growth < STREAMS * 20, "the node grew by {growth} MiB");
}

#[tokio::test]
async fn a_stream_that_asks_for_heartbeats_gets_them_while_an_answer_is_slow() {
    let cluster = Cluster::start(1);
    let (sender, requests) = mpsc::unbounded();
    let mut request = tonic::Request::new(requests);
    request.metadata_mut().insert("tallydb-heartbeat-ms", 20.into());
    let channel = grpc::channel(&cluster.node(1).grpc.to_string(), None).await.unwrap();
    let answers = LedgerStreamClient::new(channel).exchange(request).await.unwrap().into_inner();
    let mut exchange = Exchange { sender, answers };
    // A read of the near future waits for it, unless a busy machine has used that time up.
    for _ in 0..20 {
        let now = cluster.get("/v1/accounts/2").ok()["timestamp"].take();
        let at = Some(now.as_str().unwrap().parse::<u64>().unwrap() + 1_000_000_000);
        exchange.send(1, [Call::GetAccount(GetAccountRequest { id: 2, at, ..Default::default() })]);
        if exchange.answers.message().await.unwrap().unwrap().answers.is_empty() {
            return;
        }
    }
    panic!("no heartbeat came");
}

/// Looks a hold of 1,000 payees up twelve times, and reads nothing until all are answered. Returns the sizes of each message's answers.
async fn sizes_of_gathered_answers(captures: usize) -> Vec<Vec<usize>> {
    let cluster = Cluster::start(1);
    let payees = 1000..2000;
    let accounts = Vec::from_iter(payees.clone().map(|id| json!({"id": id})));
    let legs = |each: i64| {
        let credits = payees.clone().map(|account| json!({"account": account, "amount": each}));
        Vec::from_iter([json!({"account": 1, "amount": -1000 * each})].into_iter().chain(credits))
    };
    crate::eventually(|| {
        let opened = cluster.post("/v1/accounts/batch", json!({"accounts": accounts})).ok();
        (!opened.to_string().contains(r#""code""#)).then_some(())
    });
    cluster
        .post("/v1/holds", json!({"id": "large", "legs": legs(60), "expires_in_ms": 3_600_000}))
        .ok();
    for id in 0..captures {
        let capture = json!({"id": id.to_string(), "legs": legs(1), "final": false});
        cluster.post("/v1/accounts/1/holds/large/capture", capture).ok();
    }
    let find = GetHoldRequest { payer: 1, id: "large".into(), at: None };
    let (node, mut left, mut messages) = (cluster.node(1), 12, Vec::new());
    let endpoint = Endpoint::from_shared(format!("http://{}", node.grpc)).unwrap();
    let channel = endpoint.initial_stream_window_size(64 << 10).connect().await.unwrap();
    let (sender, requests) = mpsc::unbounded();
    let answers = LedgerStreamClient::new(channel).exchange(requests).await.unwrap().into_inner();
    let mut exchange = Exchange { sender, answers };
    exchange.send(0, vec![Call::GetHold(find); left]);
    // Answers gather while none is read, since they are more than the transport takes.
    let answered = r#"tallydb_request_seconds_count{operation="get_hold"}"#;
    let gathered = async {
        while node.metric(answered).unwrap_or(0.0) < left as f64 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(100), gathered).await.unwrap();
    while left > 0 {
        let answers = exchange.answers.message().await.unwrap().unwrap().answers;
        left -= answers.len();
        let found = answers.iter().filter(|it| !matches!(it.reply, Some(Reply::Problem(_))));
        messages.push(found.map(prost::Message::encoded_len).collect());
    }
    messages
}

/// One answer may take nearly all of the 4 MiB that a client accepts, so it must never be added to a full message.
#[tokio::test]
async fn a_message_ends_before_an_answer_that_does_not_fit() {
    for sizes in sizes_of_gathered_answers(55).await {
        assert!(
            sizes.len() <= 1 && sizes.iter().all(|size| (1 << 19..1 << 20).contains(size)),
            "{sizes:?}"
        );
    }
}

#[tokio::test]
async fn smaller_answers_come_in_messages_of_at_most_a_mebibyte() {
    for sizes in sizes_of_gathered_answers(20).await {
        assert!(sizes.iter().sum::<usize>() <= 1 << 20, "{sizes:?}");
    }
}
