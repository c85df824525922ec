//! The threads for the libraries' streams.
//!
//! A stream's requests pass through its connection, the gateway's router and a link to each node, and their answers
//! come back the same way. On the pool each of those steps may wake another thread, whose cache has none of the work. So
//! a connection that opens a stream moves to a runtime with a single thread, on which the gateway has a router and links of
//! its own. Requests that need a task still run on the pool.

use std::{io, sync::Arc};

use tally_client::Client;
use tokio::runtime::{Handle, Runtime};

use crate::{process, session_threads::ConnectionRuntime};

/// Each further thread adds a connection to every node that the gateway calls.
const MAX_THREADS: usize = 8;

/// Starts as many threads as the pool has, up to a limit. They must not be dropped on a runtime.
pub fn start(cores: usize) -> io::Result<Vec<Runtime>> {
    (0..(cores / 2).clamp(1, MAX_THREADS)).map(|_| process::runtime("streams", 1)).collect()
}

/// One of the threads. Each stream that is open on it has a share of this.
pub struct StreamThread {
    runtime: Handle,
    pub gateway: Client,
    /// For requests that need a task.
    pub pool: Handle,
}

#[derive(Clone)]
pub struct StreamThreads(Arc<[Arc<StreamThread>]>);

impl StreamThreads {
    /// Call it on the pool. `start_gateway` is called on each of the `runtimes`.
    pub fn new(runtimes: Vec<Handle>, start_gateway: impl Fn() -> Client) -> Self {
        let thread = |runtime: Handle| {
            let (pool, on) = (Handle::current(), runtime.enter());
            let gateway = start_gateway();
            drop(on);
            Arc::new(StreamThread { runtime, gateway, pool })
        };
        Self(runtimes.into_iter().map(thread).collect())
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
    use tally_types::{NodeId, PackedCalls};

    use super::*;

    struct Nowhere;

    impl Transport for Nowhere {
        fn send(&mut self, _: NodeId, _: PackedCalls) {}
    }

    #[test]
    fn a_new_connection_goes_where_streams_are_fewest_and_its_later_streams_follow() {
        let (pool, runtimes) = (process::runtime("pool", 1).unwrap(), start(4).unwrap());
        let _on = pool.enter();
        let handles = runtimes.iter().map(|it| it.handle().clone()).collect();
        let threads =
            StreamThreads::new(handles, || Client::start(Settings::default(), |_| Nowhere));
        let [one, two, three] = [(); 3].map(|()| ConnectionRuntime::default());
        let [first, second, again] = [&one, &two, &two].map(|it| threads.adopt(it));
        assert!(!Arc::ptr_eq(&first, &second) && Arc::ptr_eq(&second, &again));

        let emptied = second.runtime.id();
        drop((second, again));
        assert_eq!(threads.adopt(&three).runtime.id(), emptied);
    }
}
