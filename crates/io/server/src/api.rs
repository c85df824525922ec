//! The operations that HTTP and gRPC both offer, on the messages that both use.

mod accounts;
mod actions;
mod batch;
mod changes;
mod cluster;
mod convert;
pub mod cursors;
pub mod digest;
pub mod gates;
mod holds;
mod keys;
mod ledger;
mod metered;
mod ordered;
mod periods;
mod problem;
mod stream;
mod tags;
mod tokens;
mod windows;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tally_client::{Client, Error, GatePass, Mediator};
use tally_types::Overload;
use tokio_util::sync::CancellationToken;

pub use self::{
    ledger::MAX_BATCH,
    stream::{Window, take_plain_read},
};
use self::{
    metered::{Metered, ReadBudget},
    windows::Windows,
};
use crate::{
    Config,
    access::{Authorizer, Caller},
    config::Budgets,
    health::Health,
    history::{self, KnownHistory},
    metrics::Metrics,
    proto::Problem,
    request_context::within_clients,
    slots::{Slot, Slots},
    slow_log::{self, SlowRequests},
};

/// Audits and operators' orders get this many times the usual timeout.
const LONG_TIMEOUT_FACTOR: u32 = 5;
/// The scans that requests may have under way. They share one queue at each node, so this bounds how
/// long one token can keep another waiting there.
const MAX_SCANS: usize = 256;
const DEFAULT_PAGE: u32 = 100;

type Result<T> = std::result::Result<T, Problem>;

pub struct Api {
    pub authorizer: Authorizer,
    pub health: Health,
    pub metrics: Metrics,
    pub history: Arc<KnownHistory>,
    gateway: Client,
    feeds: changes::Feeds,
    batches: Windows,
    streams: Windows,
    reads: Arc<ReadBudget>,
    scans: Arc<Slots>,
    slow: Arc<SlowRequests>,
    timeout: Duration,
    stop: CancellationToken,
}

impl Api {
    /// Batches, and those that wait for changes, end at `stop`.
    pub fn new(
        gateway: &Client,
        for_feeds: &Client,
        (config, budgets): (&Config, &Budgets),
        authorizer: Authorizer,
        health: Health,
        metrics: Metrics,
        stop: CancellationToken,
    ) -> Self {
        tokio::spawn(slow_log::log_commits(health.inbox.clone(), config.slow_commit));
        let timeout = config.request_timeout;
        let gateway = gateway.with_timeout(timeout);
        let (peers, for_log) = (health.peers.clone(), for_feeds.with_timeout(timeout));
        tokio::spawn(async move { peers.late_entries.write(&for_log).await });
        let (cached, fresh) = (authorizer.clone(), authorizer.clone());
        let mediator = Mediator::new(move || cached.tenants());
        gateway.mediate_by(mediator.reading_holders(move || fresh.clone().read_tenants()));
        tokio::spawn(take_census(gateway.clone().with_pass(GatePass::Read)));
        if authorizer.is_secure() {
            tokio::spawn(record_tenants(gateway.clone()));
        } else {
            tokio::spawn(look_for_tenants(gateway.clone()));
        }
        let feeds = changes::Feeds::new(for_feeds.with_timeout(timeout), config.feed_bytes());
        let batches = batch::windows(config.weight_under_way());
        let streams = stream::windows(config.weight_under_way());
        let reads = ReadBudget::new(budgets.gathered.clone(), config.stage_bytes());
        Self {
            authorizer,
            health,
            metrics,
            history: KnownHistory::start(for_feeds, config),
            gateway,
            feeds,
            batches,
            streams,
            reads,
            scans: Slots::new(MAX_SCANS),
            slow: SlowRequests::over(config.slow_commit).into(),
            timeout,
            stop,
        }
    }

    /// The gateway, for one request. The deadline is the router's to keep, since only it knows
    /// whether a request that ran out of time can still take effect.
    fn client(&self) -> Client {
        self.client_until(Instant::now() + self.timeout)
    }

    /// The gateway, which gives up at `deadline` or when the request's client does.
    fn client_until(&self, deadline: Instant) -> Client {
        let gateway = self.gateway.with_deadline(within_clients(deadline));
        gateway.confined_to(self.authorizer.tenant()).expecting(history::expected())
    }

    /// The same, for a request that reads many rows and changes nothing.
    fn reader(&self) -> Client<Metered> {
        self.reads.meter(self.client(), 0)
    }

    /// Takes room for a request that counts as this many scans, out of its token's share.
    fn admit_scans(&self, caller: &Caller, count: usize) -> Result<Slot> {
        let slot = self.scans.take_many(caller.name.clone(), count);
        slot.ok_or_else(|| Problem::overloaded(Overload::GatewayScans))
    }

    /// Whether another item of a batch may start. A batch can outlast both its caller's token and
    /// the time that a node takes to stop.
    fn may_go_on(&self, caller: &Caller) -> std::result::Result<(), Error> {
        if self.stop.is_cancelled() { Err(Error::Unavailable) } else { caller.confirm() }
    }

    /// The gateway, for an audit or an operator's order.
    fn long_running_client(&self) -> Client {
        let timeout = LONG_TIMEOUT_FACTOR * self.timeout;
        self.client_until(Instant::now() + timeout).with_timeout(timeout)
    }
}

/// Tenants may have given names and references under a release that kept no list of their spans.
async fn record_tenants(gateway: Client) {
    const INTERVAL: Duration = Duration::from_millis(100);
    loop {
        if let Err(error) = gateway.record_tenants().await {
            tracing::debug!(%error, "cannot record the tenants' spans yet");
        }
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Such tenants may have no token any more.
async fn take_census(gateway: Client) {
    const INTERVAL: Duration = Duration::from_millis(250);
    while let Err(error) = gateway.take_census().await {
        tracing::debug!(%error, "the scan for tenants' namespaces has failed, and goes on");
        tokio::time::sleep(INTERVAL).await;
    }
}

/// The books may come from a cluster that had tokens.
async fn look_for_tenants(gateway: Client) {
    const INTERVAL: Duration = Duration::from_millis(250);
    while !matches!(gateway.look_for_tenants().await, Ok(true)) {
        tokio::time::sleep(INTERVAL).await;
    }
}
