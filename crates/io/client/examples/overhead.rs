//! Measures what the client itself costs per read, against nodes that cost almost nothing.
//!
//! `cargo run --release -p tally-client --example overhead`

use std::time::Instant;

use futures::future::join_all;
use tally_client::{AccountId, Client, Inbox, NodeId, RangeId, Settings, Transport, When};
use tally_ledger::keys;
use tally_types::{
    AdoptionStage, Call, Descriptor, Head, PackedCalls, Position, RangeRequest, Rejection, Reply,
    Request, Response, Route, Span, Timestamp,
};
use tokio::sync::mpsc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RANGES: u64 = 64;
const ACCOUNTS: u64 = 5_000_000;
const IN_FLIGHT: u64 = 5000;
const ROUNDS: u64 = 400;

/// Tells whoever probes all the routes, and answers every read at once.
struct Mirror(Inbox);

impl Transport for Mirror {
    fn send(&mut self, node: NodeId, calls: PackedCalls) {
        let calls = calls.unpack().unwrap();
        let reply = |Call { id, request, .. }| match request {
            Request::Range(RangeRequest::Describe(_)) => {
                Reply { id, result: Err(Rejection::Redirect((0..RANGES).map(route).collect())) }
            }
            _ => {
                Reply { id, result: Ok(Response::Row { at: Timestamp(1), head: Head::default() }) }
            }
        };
        self.0.replies(node, calls.into_iter().map(reply).collect());
    }
}

fn route(index: u64) -> Route {
    let bound = |index| -> Position { keys::start_of(AccountId(index * ACCOUNTS / RANGES)) };
    let descriptor = Descriptor {
        id: RangeId(2 + index),
        generation: 1,
        span: Span { start: bound(index), end: bound(index + 1) },
        voters: (1..=5).map(NodeId).collect(),
        outgoing: Vec::new(),
        learners: Vec::new(),
        pinned: false,
        retired: RangeId::FIRST_DATA,
        standing: AdoptionStage::Adopted,
        gaps: Vec::new(),
        lost_after: None,
    };
    Route { descriptor: descriptor.into(), term: 1, leader: Some(NodeId(1 + index as u16 % 5)) }
}

fn reads(clients: &[Client]) -> impl Iterator<Item = (&Client, AccountId)> {
    let account = |client| (client, AccountId(rand::random_range(0..ACCOUNTS)));
    clients.iter().cycle().take(IN_FLIGHT as usize).map(account)
}

async fn with_callbacks(clients: &[Client]) {
    let (sender, mut done) = mpsc::channel::<()>(1);
    for (client, account) in reads(clients) {
        let sender = sender.clone();
        client.submit_balance(account, When::Now, move |read| drop((read.unwrap(), sender)));
    }
    drop(sender);
    done.recv().await;
}

async fn with_futures(clients: &[Client]) {
    let reads = reads(clients).map(|(client, account)| client.balance(account, When::Now));
    assert!(join_all(reads).await.iter().all(Result::is_ok));
}

async fn measure(what: &str, clients: &[Client], round: impl AsyncFn(&[Client])) {
    round(clients).await;
    let start = Instant::now();
    for _ in 0..ROUNDS {
        round(clients).await;
    }
    let each = start.elapsed() / (ROUNDS * IN_FLIGHT) as u32;
    println!("{what}, {} route caches: {each:?} per read", clients.len());
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let first = Client::start(Settings { seeds: vec![NodeId(1)], ..Settings::default() }, Mirror);
    for count in [1, 5000] {
        let clients: Vec<_> = (0..count).map(|_| first.sibling()).collect();
        measure("callbacks", &clients, with_callbacks).await;
        measure("futures", &clients, with_futures).await;
    }
}
