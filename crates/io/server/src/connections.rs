//! Counts the memory that clients' connections and open requests take, even when they are idle.
//!
//! A connection belongs to the first token that it shows. The connection and its requests are then
//! charged to that token's share of one budget, as [`Slots`] shares it. Beyond its share a token is
//! refused. A request counts for as long as its response lasts, so a session or a stream does too. A
//! connection always has room for one request at a time, which is all that HTTP/1.1 needs.
//!
//! Until it shows a token, a connection is a *stranger*. Only so many strangers are kept, and the
//! oldest is closed to make room for a new one. So strangers cannot keep clients out by staying.
//! An idle connection whose token has ended becomes a stranger again.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::extract::Request;
use parking_lot::Mutex;
use tally_security::TokenHash;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

use crate::{
    budget::Budget,
    session_threads::ConnectionRuntime,
    slots::{Owner, Slot, Slots},
    unsent::{AnswerBudget, Reader},
};

/// About what an idle connection takes, with TLS and HTTP/2.
const CONNECTION_BYTES: usize = 64 << 10;
/// About what an idle session takes, or a request with a small body.
const REQUEST_BYTES: usize = 32 << 10;
/// A request's head is kept in up to this many copies.
const HEAD_COPIES: usize = 2;
/// For strangers' requests, beyond the first of each connection.
const STRANGERS_REQUEST_BYTES: usize = 8 << 20;
/// A stranger has this long to show a token, however many others wait.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(2);
const EVICTION_INTERVAL: Duration = Duration::from_millis(50);

/// All the connections of the ports for clients.
pub struct Connections {
    answers: Arc<AnswerBudget>,
    /// In bytes.
    budget: Arc<Slots>,
    strangers_budget: Arc<Slots>,
    room_for_strangers: Arc<Semaphore>,
    /// By number, and so the oldest first.
    strangers: Mutex<BTreeMap<u64, (Instant, Arc<Reader>)>>,
    next_number: AtomicU64,
}

/// One connection. Each of its requests has this among its extensions.
pub struct Connection {
    pub number: u64,
    pub reader: Arc<Reader>,
    pub runtime: ConnectionRuntime,
    all: Arc<Connections>,
    standing: Mutex<AdoptionStage>,
    /// Whether a request has the room that comes with the connection.
    is_busy: AtomicBool,
    open_requests: AtomicUsize,
    /// The operators' tasks that have been logged, each with its token.
    logged_tasks: Mutex<BTreeSet<(Owner, &'static str)>>,
}

enum AdoptionStage {
    Stranger { _permit: OwnedSemaphorePermit },
    Known { owner: Owner, token: Option<TokenHash>, _slot: Slot },
}

/// The room that one request takes, until this is dropped.
pub struct OpenRequest {
    connection: Arc<Connection>,
    /// None for the request that has its connection's room.
    slot: Option<Slot>,
}

impl Connections {
    /// `budget` is for the connections that have shown a token. Strangers get half as much again.
    pub fn new(budget: Arc<Budget>, answers: Arc<AnswerBudget>) -> Arc<Self> {
        let max_strangers = budget.limit() / 2 / CONNECTION_BYTES;
        Arc::new(Self {
            answers,
            budget: Slots::of(budget),
            strangers_budget: Slots::new(STRANGERS_REQUEST_BYTES),
            room_for_strangers: Arc::new(Semaphore::new(max_strangers)),
            strangers: Mutex::default(),
            next_number: 0.into(),
        })
    }

    /// Waits until there is room for another stranger.
    pub async fn add(self: &Arc<Self>) -> Arc<Connection> {
        let mut acquiring = std::pin::pin!(self.room_for_strangers.clone().acquire_owned());
        let permit = loop {
            if self.room_for_strangers.available_permits() == 0 {
                self.evict_oldest_stranger();
            }
            if let Ok(permit) = timeout(EVICTION_INTERVAL, &mut acquiring).await {
                break permit.expect("never closed");
            }
        };
        let (number, reader) = (self.next_number.fetch_add(1, Relaxed), self.answers.reader());
        self.strangers.lock().insert(number, (Instant::now(), reader.clone()));
        let standing = Mutex::new(AdoptionStage::Stranger { _permit: permit });
        Arc::new(Connection {
            number,
            reader,
            runtime: ConnectionRuntime::default(),
            all: self.clone(),
            standing,
            is_busy: false.into(),
            open_requests: 0.into(),
            logged_tasks: Mutex::default(),
        })
    }

    fn evict_oldest_stranger(&self) {
        if let Some(oldest) = self.strangers.lock().first_entry()
            && oldest.get().0.elapsed() >= STRANGER_TIMEOUT
        {
            oldest.remove().1.evict();
        }
    }
}

impl Connection {
    /// Notes that the connection has shown a token, or needs none. Returns false if that token has
    /// no room for another connection, and this one is still a stranger.
    pub fn identify(&self, owner: Owner, token: Option<TokenHash>) -> bool {
        let mut standing = self.standing.lock();
        if matches!(*standing, AdoptionStage::Stranger { .. }) {
            let Some(slot) = self.all.budget.take_many(owner.clone(), CONNECTION_BYTES) else {
                return false;
            };
            self.all.strangers.lock().remove(&self.number);
            *standing = AdoptionStage::Known { owner, token, _slot: slot };
            self.reader.know();
        }
        true
    }

    /// Makes it a stranger again if its token `has_ended`, or closes it if there is no room for one. That waits
    /// until no request is open, since a proxy's connection carries other tokens' requests too.
    pub fn review(&self, has_ended: impl FnOnce(TokenHash) -> bool) {
        let mut standing = self.standing.lock();
        let AdoptionStage::Known { token: Some(token), .. } = *standing else { return };
        if self.open_requests.load(Relaxed) > 0 || !has_ended(token) {
            return;
        }
        let Ok(permit) = self.all.room_for_strangers.clone().try_acquire_owned() else {
            return self.reader.evict();
        };
        *standing = AdoptionStage::Stranger { _permit: permit };
        self.reader.forget();
        self.all.strangers.lock().insert(self.number, (Instant::now(), self.reader.clone()));
    }

    /// Whether `owner` has not been seen at this task before, on this connection.
    pub fn begins_task(&self, owner: &Owner, task: &'static str) -> bool {
        self.logged_tasks.lock().insert((owner.clone(), task))
    }

    /// Takes the room for `request`, if there is any.
    pub fn open(self: &Arc<Self>, request: &Request) -> Option<OpenRequest> {
        let mut slot = None;
        if self.is_busy.swap(true, Relaxed) {
            let bytes = REQUEST_BYTES + HEAD_COPIES * head_bytes(request);
            slot = Some(match &*self.standing.lock() {
                AdoptionStage::Stranger { .. } => {
                    self.all.strangers_budget.take_many(None, bytes)?
                }
                AdoptionStage::Known { owner, .. } => {
                    self.all.budget.take_many(owner.clone(), bytes)?
                }
            });
        }
        self.open_requests.fetch_add(1, Relaxed);
        Some(OpenRequest { connection: self.clone(), slot })
    }
}

fn head_bytes(request: &Request) -> usize {
    /// What HTTP/2 adds for each field, when it counts the size of a head.
    const FIELD_BYTES: usize = 32;
    let fields = request.headers().iter();
    let fields = fields.map(|(name, value)| FIELD_BYTES + name.as_str().len() + value.len());
    fields.sum::<usize>() + request.uri().path_and_query().map_or(0, |it| it.as_str().len())
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.all.strangers.lock().remove(&self.number);
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        self.connection.open_requests.fetch_sub(1, Relaxed);
        if self.slot.is_none() {
            self.connection.is_busy.store(false, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use futures::FutureExt;

    use super::*;

    const CONNECTIONS: usize = 64;

    fn connections() -> Arc<Connections> {
        let answers = AnswerBudget::new(Budget::new(1 << 20), Duration::MAX);
        Connections::new(Budget::new(CONNECTIONS * CONNECTION_BYTES), answers)
    }

    async fn known(all: &Arc<Connections>, token: &str) -> Option<Arc<Connection>> {
        let connection = all.add().await;
        connection.identify(Some(token.into()), Some(TokenHash::of(token))).then_some(connection)
    }

    fn fill(connection: &Arc<Connection>, request: &Request) -> Vec<OpenRequest> {
        iter::from_fn(|| connection.open(request)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_tokens_connections_and_requests_leave_room_for_other_tokens() {
        let (all, request) = (connections(), Request::default());
        let mut held = Vec::new();
        while let Some(connection) = known(&all, "greedy").await {
            held.push(connection);
        }
        assert_eq!(held.len(), CONNECTIONS / 4 * 3);
        assert_eq!(fill(&held[0], &request).len(), 1, "a connection always has room for one");
        assert_eq!(fill(&known(&all, "other").await.unwrap(), &request).len(), 23);

        held.truncate(1);
        assert_eq!(fill(&held[0], &request).len(), 95);
        let large = Request::builder().header("x", "x".repeat(REQUEST_BYTES)).body(().into());
        assert_eq!(fill(&held[0], &large.unwrap()).len(), 33);
        drop(held);
        assert_eq!(all.budget.taken(), 0);
    }

    /// Bug 1153.
    #[tokio::test(start_paused = true)]
    async fn the_idle_connections_of_a_token_that_has_ended_give_their_room_back() {
        let (all, mut held) = (connections(), Vec::new());
        while let Some(connection) = known(&all, "leaked").await {
            held.push(connection);
        }
        let (full, request) = (all.budget.taken(), held[0].open(&Request::default()));
        held.iter().for_each(|it| it.review(|_| false));
        assert_eq!(all.budget.taken(), full);

        held.iter().for_each(|it| it.review(|token| token == TokenHash::of("leaked")));
        assert!(held[0].reader.is_known() && !held[1].reader.is_known());
        assert!(held[1].identify(Some("another".into()), None));
        held.retain(|it| it.reader.evicted().now_or_never().is_none());
        assert_eq!((held.len(), all.budget.taken()), (1 + CONNECTIONS / 2, 2 * CONNECTION_BYTES));
        drop(request);
        held[0].review(|_| true);
        assert_eq!(all.budget.taken(), CONNECTION_BYTES);
    }

    #[tokio::test(start_paused = true)]
    async fn the_oldest_stranger_makes_room_for_a_new_connection() {
        let all = connections();
        let client = known(&all, "client").await.unwrap();
        let mut strangers = Vec::new();
        while let Some(stranger) = all.add().now_or_never() {
            strangers.push(stranger);
        }
        assert_eq!(strangers.len(), CONNECTIONS / 2);
        assert!(fill(&strangers[0], &Request::default()).len() <= 256);

        let (began, oldest) = (Instant::now(), strangers.remove(0));
        let close = async move { oldest.reader.evicted().await };
        tokio::join!(all.add(), close);
        assert_eq!(began.elapsed(), STRANGER_TIMEOUT);
        let is_evicted = |it: &Arc<Connection>| it.reader.evicted().now_or_never().is_some();
        assert!(!is_evicted(&client) && !strangers.iter().any(is_evicted));
    }
}
