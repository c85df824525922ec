//! The pool's task, on paused time.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use parking_lot::Mutex;
use tally_client::*;
use tally_ledger::keys;
use tally_types::{CallId, DataRequest, Head, PackedCalls, Position, Reply, Response, Row, Value};
use tokio::time::{Instant, sleep};

use crate::nodes::{Nodes, route};

#[derive(Default)]
struct Wire {
    /// The size of each message.
    messages: Vec<usize>,
    cut: bool,
}

struct Direct(Nodes, Inbox, Arc<Mutex<Wire>>);

impl Transport for Direct {
    fn send(&mut self, node: NodeId, calls: PackedCalls) {
        let calls = calls.unpack().unwrap();
        let mut wire = self.2.lock();
        wire.messages.push(calls.len());
        if !wire.cut {
            self.1.replies(node, self.0.answer(node, calls));
        }
    }
}

async fn warm(max_in_flight: usize) -> (Client, Nodes, Arc<Mutex<Wire>>) {
    let (nodes, wire) = (Nodes::new(), Arc::<Mutex<Wire>>::default());
    let settings = Settings { seeds: vec![NodeId(2)], max_in_flight, ..Settings::default() };
    let client = Client::start(settings, |inbox| Direct(nodes.clone(), inbox, wire.clone()));
    assert_eq!(server_of(&client, 1).await, Ok(1));
    wire.lock().messages.clear();
    (client, nodes, wire)
}

pub async fn server_of(client: &Client, account: u64) -> Result<u64, Error> {
    Ok(client.balance(AccountId(account), When::Now).await?.timestamp.0)
}

#[tokio::test(start_paused = true)]
async fn waiting_requests_share_a_message_and_wait_for_no_timer() {
    let (client, _, wire) = warm(1000).await;
    let (start, (sender, mut done)) = (Instant::now(), tokio::sync::mpsc::unbounded_channel());
    for id in (0..500).map(AccountId) {
        let sender = sender.clone();
        client.submit_balance(id, When::Now, move |result| sender.send(result).unwrap());
    }
    for _ in 0..500 {
        assert_eq!(done.recv().await.unwrap().unwrap().value, None);
    }
    assert_eq!((&wire.lock().messages[..], start.elapsed()), (&[500][..], Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn a_full_pool_refuses_at_once_and_a_silent_cluster_by_the_deadline() {
    let (client, _, wire) = warm(2).await;
    wire.lock().cut = true;
    let (start, hasty) = (Instant::now(), client.with_timeout(Duration::from_millis(300)));
    let results = tokio::join!(
        biased;
        hasty.open_account(NewAccount::new(AccountId(1))),
        server_of(&hasty, 1),
        server_of(&hasty, 1),
    );
    assert_eq!(
        results,
        (Err(Error::OutcomeUnknown), Err(Error::Unavailable), Err(Error::Overloaded))
    );
    assert!((300..=320).contains(&start.elapsed().as_millis()));

    wire.lock().cut = false;
    assert_eq!(server_of(&client, 1).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn a_second_task_has_its_own_transport_and_shares_the_pools_limit() {
    let (client, nodes, wire) = warm(1).await;
    let other = client.on_new_task(|inbox| Direct(nodes, inbox, Arc::default()));
    wire.lock().cut = true;
    let results = tokio::join!(biased; server_of(&client, 1), server_of(&other, 1));
    assert_eq!(results, (Err(Error::Unavailable), Err(Error::Overloaded)));
    assert_eq!(server_of(&other, 1).await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn five_thousand_stale_caches_refresh_with_one_redirect_each_and_then_fall_silent() {
    let (first, nodes, wire) = warm(10_000).await;
    let clients: Vec<_> = (0..5000).map(|_| first.sibling()).collect();
    let read = || join_all(clients.iter().map(|client| server_of(client, 700)));
    assert!(read().await.iter().all(|server| *server == Ok(1)));

    let cut = keys::start_of(AccountId(500));
    nodes.0.lock().learn(route(2, 2, Position::first(), cut.clone(), 1));
    nodes.0.lock().learn(route(3, 2, cut, Position::last(), 3));
    for _ in 0..2 {
        assert!(read().await.iter().all(|server| *server == Ok(3)));
    }
    for client in &clients {
        let counters = client.counters().await;
        let Counters { redirects, probes, lookups, resends, .. } = counters;
        assert_eq!([redirects, probes, lookups, resends], [1, 1, 0, 0]);
    }

    wire.lock().messages.clear();
    sleep(Duration::from_secs(60)).await;
    assert!(wire.lock().messages.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_pool_ends_after_its_last_client_and_its_last_request() {
    let (client, _, wire) = warm(10).await;
    wire.lock().cut = true;
    let (sender, done) = tokio::sync::oneshot::channel();
    client.submit_balance(AccountId(1), When::Now, |result| sender.send(result).unwrap());
    drop(client);
    assert_eq!(done.await.unwrap(), Err(Error::Unavailable));
    sleep(Duration::from_millis(1)).await;
    assert_eq!(Arc::strong_count(&wire), 1, "the transport is still alive");
}

/// Compiling is the test.
#[allow(dead_code)]
fn every_operation_can_be_spawned(client: Client, transfer: Transfer) {
    tokio::spawn(async move {
        let id = AccountId(1);
        client.open_accounts(&[NewAccount::new(id)]).await;
        client.transfers(std::slice::from_ref(&transfer)).await;
        client.find_transfer(id, transfer.id()).await?;
        client.balances(&[id], When::Now).await?;
        client.statement(id, 1, None).await?;
        client.accounts(id, client.audit(None).await?.timestamp, 1).await?;
        client.range_of(id).await?;
        client.split(id).await?;
        client.compare_replicas().await
    });
}

/// Nodes on which every row has the largest value.
struct Large(Nodes, Inbox);

const VALUE_BYTES: usize = 64 << 10;

fn large_row() -> Response {
    let (row, at) = (Row::new(Value::new(&[0; VALUE_BYTES]), 0, 0), Timestamp::ZERO);
    Response::Row { at, head: Head { written: at, row: Some(row) } }
}

impl Transport for Large {
    fn send(&mut self, node: NodeId, calls: PackedCalls) {
        let calls = calls.unpack().unwrap();
        let mut replies = self.0.answer(node, calls);
        let rows = replies.iter_mut().filter(|it| matches!(it.result, Ok(Response::Row { .. })));
        rows.for_each(|reply| reply.result = Ok(large_row()));
        self.1.replies(node, replies);
    }
}

#[tokio::test(start_paused = true)]
async fn large_answers_that_nobody_takes_are_held_to_a_budget() {
    let max_untaken_bytes = 16 * VALUE_BYTES;
    let settings = Settings { seeds: vec![NodeId(1)], max_untaken_bytes, ..Settings::default() };
    let client = Client::start(settings, |inbox| Large(Nodes::new(), inbox));
    let read = DataRequest::Read { key: keys::account(AccountId(1)), when: When::Now };
    for _ in 0..2 {
        let reads = [(); 100].map(|()| client.cluster().call(read.clone().into(), Via::Route));
        sleep(Duration::from_secs(1)).await;
        let answers = join_all(reads).await.into_iter().flatten();
        assert_eq!(answers.map(|it| it.bytes_read()).sum::<usize>(), max_untaken_bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transport_waits_while_the_pool_is_behind_with_large_replies() {
    let mut kept = None;
    let _client =
        Client::start(Settings::default(), |inbox| Large(Nodes::new(), kept.insert(inbox).clone()));
    let (inbox, reply) = (kept.unwrap(), Reply { id: CallId(0), result: Ok(large_row()) });
    let mebibyte = || inbox.deliver(NodeId(1), vec![reply.clone(); 16]);
    assert_eq!(std::iter::from_fn(|| mebibyte().now_or_never()).take(10).count(), 4);
    mebibyte().await;
}

#[tokio::test(start_paused = true)]
async fn a_try_that_was_lost_on_a_blank_cluster_keeps_its_call_in_doubt() {
    use tally_types::{BLANK_FOR, History, RangeRequest, Request};

    /// Loses commits until this moment, and then has them conflict.
    struct Blank(Inbox, History, Instant);

    impl Transport for Blank {
        fn send(&mut self, node: NodeId, calls: PackedCalls) {
            let calls = calls.unpack().unwrap();
            for call in calls {
                let result = match call.request {
                    Request::Range(RangeRequest::Beginning(_)) => {
                        Ok(Response::Beginning(self.1.clone().into()))
                    }
                    Request::Data(_) if Instant::now() <= self.2 => continue,
                    Request::Data(_) => Ok(Response::Conflict),
                    _ => Nodes::new().answer(node, vec![call.clone()]).remove(0).result,
                };
                self.0.replies(node, vec![Reply { id: call.id, result }]);
            }
        }
    }

    let history =
        History { cluster: "new".into(), began: Timestamp(1), gaps: Vec::new(), is_blank: true };
    let expected = Expected::Seen(history.id().into());
    let settings = Settings { seeds: vec![NodeId(1)], ..Settings::default() };
    let client = Client::start(settings, |inbox| Blank(inbox, history, Instant::now() + BLANK_FOR));
    let mut builder = TransactionBuilder::default();
    builder.write(b"key", None).unwrap();
    let request = builder.finish(b"id").unwrap().unwrap().request();
    let answer = client.expecting(Some(expected)).cluster().call(request, Via::Route).await;
    assert_eq!(answer, Ok(Response::Stopped { at: None, has_lost_copy: true }));
}
