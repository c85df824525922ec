//! The threads for the libraries' streams.
//!
//! A stream's requests pass through its connection, the gateway's router and a link to each node, and their answers
//! come back the same way. On the pool each of those steps may wake another thread, whose cache has none of the work. So
//! a connection that opens a stream moves to a runtime with a single thread, on which the gateway has a router and links of
//! its own. Requests that need a task still run on the pool.
//!
//! Each node's replies, and each message of requests, would still wake that thread, and have it write a message that carries
//! little. So a busy thread lets them gather, as a network card coalesces its interrupts: it sleeps for a moment before it next
//! looks at its sockets. See journal/stream-threads.md.

use std::{
    cell::Cell,
    future, io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use tally_client::Client;
use tokio::runtime::{Builder, Handle};

use crate::{process, session_threads::ConnectionRuntime};

/// Each further thread adds a connection to every node that the gateway calls.
const MAX_THREADS: usize = 8;

/// A thread looks at its sockets this much later for each request that is under way on it. That is a little less than
/// a request's work, so a client that waits for answers before it sends more is not slowed by much.
const GATHERING_PER_REQUEST: Duration = Duration::from_micros(2);
/// A shorter sleep would cost as much as it saved, so a few requests wait for nothing.
const MIN_GATHERING: Duration = Duration::from_micros(100);
/// This is a node's time slot. A millisecond saved less, and was no quicker.
const MAX_GATHERING: Duration = Duration::from_micros(1500);

thread_local! {
    /// When this thread last looked at its sockets, if it is one of these threads.
    static LOOKED: Cell<Option<Instant>> = const { Cell::new(None) };
    static IS_GATHERING: Cell<bool> = const { Cell::new(false) };
}

/// Whether the calling thread is slow to take up new tasks, because it lets work gather.
pub fn is_gathering() -> bool {
    IS_GATHERING.get()
}

/// The time from one look at a thread's sockets to the next, at least, while so many `requests` are under way on it.
fn gathering_time(requests: usize) -> Option<Duration> {
    let time = GATHERING_PER_REQUEST.saturating_mul(requests.try_into().unwrap_or(u32::MAX));
    (time >= MIN_GATHERING).then_some(time.min(MAX_GATHERING))
}

/// A thread that has no gateway yet.
pub struct Started {
    runtime: Handle,
    requests: Arc<AtomicUsize>,
}

/// Starts as many threads as the pool has, up to a limit. They run until the process ends.
pub fn start(cores: usize) -> io::Result<Vec<Started>> {
    (0..(cores / 2).clamp(1, MAX_THREADS)).map(|_| start_one()).collect()
}

fn start_one() -> io::Result<Started> {
    let requests = Arc::<AtomicUsize>::default();
    let under_way = requests.clone();
    // A worker of tokio's other scheduler skips its look at the sockets if another thread has woken a task meanwhile.
    let runtime = Builder::new_current_thread()
        .enable_all()
        .on_thread_unpark(|| LOOKED.set(Some(Instant::now())))
        .on_thread_park(move || {
            let time = gathering_time(under_way.load(Relaxed));
            IS_GATHERING.set(time.is_some());
            if let Some((time, looked)) = time.zip(LOOKED.get()) {
                thread::sleep(time.saturating_sub(looked.elapsed()));
            }
        })
        .build()?;
    let started = Started { runtime: runtime.handle().clone(), requests };
    process::spawn("streams", move || runtime.block_on(future::pending()));
    Ok(started)
}

/// One of the threads. Each stream that is open on it has a share of this.
pub struct StreamThread {
    runtime: Handle,
    pub gateway: Client,
    /// For requests that need a task.
    pub pool: Handle,
    /// How many requests its streams have started, and not yet answered.
    pub requests: Arc<AtomicUsize>,
}

#[derive(Clone)]
pub struct StreamThreads(Arc<[Arc<StreamThread>]>);

impl StreamThreads {
    /// Call it on the pool. `start_gateway` is called on each of the `threads`.
    pub fn new(threads: Vec<Started>, start_gateway: impl Fn() -> Client) -> Self {
        let thread = |Started { runtime, requests }| {
            let (pool, on) = (Handle::current(), runtime.enter());
            let gateway = start_gateway();
            drop(on);
            Arc::new(StreamThread { runtime, gateway, pool, requests })
        };
        Self(threads.into_iter().map(thread).collect())
    }

    /// Moves a connection to the thread that has the fewest streams, unless it has moved already. Returns the thread whose gateway
    /// its next stream is to use.
    pub fn adopt(&self, connection: &ConnectionRuntime) -> Arc<StreamThread> {
        let idlest = self.0.iter().min_by_key(|it| Arc::strong_count(it)).expect("there is one");
        let runtime = connection.move_to(|| &idlest.runtime);
        self.0.iter().find(|it| it.runtime.id() == runtime.id()).unwrap_or(idlest).clone()
    }
}

#[cfg(test)]
mod tests {
    use tally_client::{Settings, Transport};
    use tally_node::ClientId;
    use tally_types::{Call, CallId, NodeId, PackedCalls, Request};

    use super::*;
    use crate::inbox::{Batch, Inbox};

    struct Nowhere;

    impl Transport for Nowhere {
        fn send(&mut self, _: NodeId, _: PackedCalls) {}
    }

    #[test]
    fn few_requests_wait_for_nothing_and_many_for_a_bounded_time() {
        let micros = |requests| gathering_time(requests).map(|time| time.as_micros());
        assert_eq!([0, 49, 300, usize::MAX].map(micros), [None, None, Some(600), Some(1500)]);
    }

    #[tokio::test]
    async fn a_thread_that_gathers_is_not_given_other_sessions_replies_to_deliver() {
        let (Started { runtime, requests }, inbox) = (start_one().unwrap(), Arc::new(Inbox::new()));
        let mut batch = Batch::default();
        for (under_way, delivers) in [(0, true), (1000, false), (0, true)] {
            requests.store(under_way, Relaxed);
            let shared = inbox.clone();
            let post = async move {
                // The thread goes by the count from when it is next idle.
                while is_gathering() == delivers {
                    tokio::time::sleep(MIN_GATHERING).await;
                }
                shared.post_calls(ClientId(1), vec![Call::new(CallId(0), Request::Ping)]).await;
            };
            runtime.spawn(post).await.unwrap();
            inbox.take(&mut batch, Duration::ZERO);
            batch.inputs.clear();
            let chosen = batch.callers_runtime.as_ref().map(Handle::id);
            assert_eq!(chosen, delivers.then(|| runtime.id()));
        }
    }

    #[test]
    fn a_new_connection_goes_where_streams_are_fewest_and_its_later_streams_follow() {
        let (pool, started) = (process::runtime("pool", 1).unwrap(), start(4).unwrap());
        let _on = pool.enter();
        let threads =
            StreamThreads::new(started, || Client::start(Settings::default(), |_| Nowhere));
        let [one, two, three] = [(); 3].map(|()| ConnectionRuntime::default());
        let [first, second, again] = [&one, &two, &two].map(|it| threads.adopt(it));
        assert!(!Arc::ptr_eq(&first, &second) && Arc::ptr_eq(&second, &again));

        let emptied = second.runtime.id();
        drop((second, again));
        assert_eq!(threads.adopt(&three).runtime.id(), emptied);
    }
}
