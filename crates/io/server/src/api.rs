//! The operations that HTTP and gRPC both offer, on the messages that both use.

mod actions;
mod batch;
mod changes;
mod cluster;
mod convert;
mod holds;
mod keys;
mod ledger;
mod problem;
mod stream;
mod tokens;
mod windows;

use std::time::{Duration, Instant};

use tally_client::{Client, Error};
use tokio_util::sync::CancellationToken;

use self::windows::Windows;
pub use self::{ledger::MAX_BATCH, stream::Window};
use crate::{
    Config,
    access::{Authorizer, Caller},
    health::Health,
    metrics::Metrics,
    proto::Problem,
};

/// Audits and operators' orders get this many times the usual timeout.
const LONG_TIMEOUT_FACTOR: u32 = 5;
const DEFAULT_PAGE: u32 = 100;

type Result<T> = std::result::Result<T, Problem>;

pub struct Api {
    pub authorizer: Authorizer,
    pub health: Health,
    pub metrics: Metrics,
    gateway: Client,
    feeds: changes::Feeds,
    batches: Windows,
    streams: Windows,
    timeout: Duration,
    stop: CancellationToken,
}

impl Api {
    /// Batches, and those that wait for changes, end at `stop`.
    pub fn new(
        gateway: &Client,
        config: &Config,
        authorizer: Authorizer,
        health: Health,
        metrics: Metrics,
        stop: CancellationToken,
    ) -> Self {
        let timeout = config.request_timeout;
        let gateway = gateway.with_timeout(timeout);
        let feeds = changes::Feeds::new(config.feed_bytes());
        let batches = batch::windows(config.weight_under_way());
        let streams = stream::windows(config.weight_under_way());
        Self { authorizer, health, metrics, gateway, feeds, batches, streams, timeout, stop }
    }

    /// The gateway, for one request. The deadline is the router's to keep, since only it knows
    /// whether a request that ran out of time can still take effect.
    fn client(&self) -> Client {
        self.gateway.with_deadline(Instant::now() + self.timeout)
    }

    /// Whether another item of a batch may start. A batch can outlast both its caller's token and
    /// the time that a node takes to stop.
    fn may_go_on(&self, caller: &Caller) -> std::result::Result<(), Error> {
        if self.stop.is_cancelled() { Err(Error::Unavailable) } else { caller.confirm() }
    }

    /// The gateway, for an audit or an operator's order.
    fn long_running_client(&self) -> Client {
        let timeout = LONG_TIMEOUT_FACTOR * self.timeout;
        self.gateway.with_timeout(timeout).with_deadline(Instant::now() + timeout)
    }
}
