//! The operations that HTTP and gRPC both offer, on the messages that both use.

mod cluster;
mod holds;
mod keys;
mod ledger;
mod problem;
mod tokens;

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use tally_client::{Client, Error};
use tally_clock::Clock;
use tally_node::{Input, Status};

use crate::{
    Config,
    access::Guard,
    driver::Inbox,
    metrics::{Metrics, Reading},
    proto::Problem,
    sessions::Sessions,
};

/// The largest request body or message.
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// Audits and operators' orders get this many times the usual timeout.
const LONG_TIMEOUTS: u32 = 5;

/// Cheap to clone.
#[derive(Clone)]
pub struct Api(Arc<Parts>);

pub struct Parts {
    pub guard: Guard,
    /// How long a request's body may take to arrive.
    pub client_timeout: Duration,
    gateway: Client,
    clock: Clock,
    inbox: Arc<Inbox>,
    sessions: Arc<Sessions>,
    metrics: Metrics,
    timeout: Duration,
    epsilon_limit: Duration,
    draining: AtomicBool,
}

impl Deref for Api {
    type Target = Parts;

    fn deref(&self) -> &Parts {
        &self.0
    }
}

impl Api {
    pub fn new(
        config: &Config,
        metrics: Metrics,
        gateway: Client,
        clock: Clock,
        inbox: Arc<Inbox>,
        sessions: Arc<Sessions>,
    ) -> Self {
        let guard = Guard::new(config);
        tokio::spawn(guard.clone().follow(gateway.clone()));
        Self(Arc::new(Parts {
            guard,
            client_timeout: config.client_timeout,
            gateway: gateway.with_timeout(config.request_timeout),
            clock,
            inbox,
            sessions,
            metrics,
            timeout: config.request_timeout,
            epsilon_limit: config.epsilon_limit,
            draining: AtomicBool::new(false),
        }))
    }

    /// The gateway, for one request. The deadline is the router's to keep, since only it knows
    /// whether a request that ran out of time can still take effect.
    fn client(&self) -> Client {
        self.gateway.with_deadline(Instant::now() + self.timeout)
    }

    fn patient_client(&self) -> Client {
        let timeout = LONG_TIMEOUTS * self.timeout;
        self.gateway.with_timeout(timeout).with_deadline(Instant::now() + timeout)
    }

    /// Whether this node is caught up and serving, or else why not.
    pub async fn readiness(&self) -> Result<(), Problem> {
        if self.clock.now().interval.is_none_or(|now| now.epsilon() > self.epsilon_limit) {
            return Err(Error::ClockUncertain.into());
        }
        let reason = match self.inbox.status().await {
            _ if self.draining.load(Ordering::Relaxed) => "the node is draining",
            Some(Status { ready: true, .. }) if self.guard.is_ready() => return Ok(()),
            Some(Status { ready: true, .. }) => "the node cannot read the list of tokens",
            Some(Status { unconfirmed: 1.., .. }) => "the node is catching up",
            Some(_) => "the node is not in touch with the cluster",
            None => "the node is starting, or stuck",
        };
        Err(Problem::because(Error::Unavailable, reason))
    }

    pub async fn metrics(&self) -> String {
        let status = self.inbox.status().await;
        let (now, sessions) = (self.clock.now(), self.sessions.count());
        self.metrics.render(Reading { status, now, sessions })
    }

    /// Has the node hand its leases away, and waits up to `patience` until it has, and has sent the
    /// replies that were in commit wait. Returns whether it got there.
    pub async fn shed_leases(&self, patience: Duration) -> bool {
        if !self.draining.swap(true, Ordering::Relaxed) {
            self.inbox.post(Input::Drain);
        }
        let shed = async {
            while !matches!(self.inbox.status().await, Some(Status { leases: 0, gated: 0, .. })) {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(patience, shed).await.is_ok()
    }
}
