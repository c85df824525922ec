//! A consumer of the whole change feed, beside the load. It records every page for the checker.
//!
//! During the load it measures how long each change took from its timestamp to the consumer. It then
//! reads the same stretch of the feed again, as fast as it can, which measures a consumer's rate.

mod grpc;

use std::{
    fmt,
    sync::OnceLock,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use serde::Serialize;
use tally_checker::{Change, Event, FeedPage, Op, Recorder};
use tally_client::{
    Client, Start, Timestamp,
    feed::{ALL_ACCOUNTS, Feed, MAX_CHANGES},
    with_retries,
};
use tally_workload::recorder as record;

use crate::{Args, WAIT_TIMEOUT, meter::Latencies, workload::Scope};

const POLL_WAIT: Duration = Duration::from_millis(500);

/// How the consumer reads the feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum FeedVia {
    /// The gRPC stream, from one node after another if they fail
    Grpc,
    /// The Rust client, which scans the ranges itself
    Rust,
}

/// What the consumer measured.
#[derive(Clone, Copy, Debug, Serialize)]
#[allow(missing_docs, reason = "the fields that need a comment have one")]
pub struct FeedFigures {
    pub via: FeedVia,
    /// Those with timestamps after the warm-up.
    pub changes: u64,
    /// From a change's timestamp until the consumer had it, to within the clock's uncertainty.
    pub lag_p50_ms: f64,
    pub lag_p99_ms: f64,
    pub lag_max_ms: f64,
    /// Changes a second, when the consumer read the whole run again afterwards.
    pub catch_up_per_second: f64,
}

impl fmt::Display for FeedFigures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { changes, lag_p50_ms: p50, lag_p99_ms: p99, lag_max_ms: max, .. } = self;
        write!(
            f,
            "{changes} changes, behind by p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms"
        )?;
        write!(f, "; read again at {:.0}/s", self.catch_up_per_second)
    }
}

/// A page's changes with their timestamps, and its resolved timestamp.
type Page = (Vec<(u64, Change)>, Timestamp);

enum Source {
    Grpc(Box<grpc::Follower>),
    Rust(Box<Feed>),
}

impl Source {
    async fn open(via: FeedVia, client: &Client, after: Timestamp) -> anyhow::Result<Self> {
        Ok(match via {
            FeedVia::Grpc => Self::Grpc(Box::new(grpc::Follower::new(client, after).await?)),
            FeedVia::Rust => {
                Self::Rust(Box::new(client.feed(ALL_ACCOUNTS, Some(Start::Since(after)))?))
            }
        })
    }

    /// The next page, however many failures come first.
    async fn next(&mut self) -> anyhow::Result<Page> {
        let feed = match self {
            Self::Grpc(follower) => return follower.next().await,
            Self::Rust(feed) => feed,
        };
        loop {
            match feed.next(MAX_CHANGES, POLL_WAIT).await {
                Ok(page) => {
                    return Ok((page.events.iter().map(record::change).collect(), page.through));
                }
                Err(error) => ensure!(error.is_passing(), error),
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
}

pub struct Consumer<'a> {
    pub args: &'a Args,
    pub via: FeedVia,
    pub scope: &'a Scope,
    /// The timestamp of the history's baseline, which is where the consumer starts.
    pub baseline: Timestamp,
    /// The zero of the history's clock, when the load begins.
    pub origin: Instant,
    /// Set once every write of the run has ended.
    pub end: &'a OnceLock<Timestamp>,
    pub recorder: Recorder,
}

impl Consumer<'_> {
    /// Blocks the thread until the feed has been read to the end twice.
    pub fn run(mut self) -> anyhow::Result<FeedFigures> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(self.measure()).context("cannot read the change feed")
    }

    async fn measure(&mut self) -> anyhow::Result<FeedFigures> {
        let client = self.args.cluster.connect().await?;
        let (clock, read) = (with_retries(|| client.clock()).await?, Instant::now());
        let time = |now: Instant| clock.middle() + (now - read);
        let counted_from = time(self.origin.max(read) + self.args.warmup());
        let mut lags = Latencies::new(3);
        self.read_to_the_end(&client, |at, received| {
            if at >= counted_from {
                lags.record(time(received) - at);
            }
        })
        .await?;

        let (began, mut count) = (Instant::now(), 0.0);
        let mut last = began;
        self.read_to_the_end(&client, |_, received| (count, last) = (count + 1.0, received))
            .await?;
        let [lag_p50_ms, lag_p99_ms, lag_max_ms] = [0.5, 0.99, 1.0].map(|rank| lags.ms(rank));
        let catch_up_per_second = count / (last - began).as_secs_f64().max(1e-3);
        let (via, changes) = (self.via, lags.count());
        Ok(FeedFigures { via, changes, lag_p50_ms, lag_p99_ms, lag_max_ms, catch_up_per_second })
    }

    /// Tells `note` each change's timestamp, and when it came.
    async fn read_to_the_end(
        &mut self,
        client: &Client,
        mut note: impl FnMut(Timestamp, Instant),
    ) -> anyhow::Result<()> {
        let mut after = self.baseline;
        let mut source = Source::open(self.via, client, after).await?;
        while self.end.get().is_none_or(|end| after < *end) {
            let page = tokio::time::timeout(WAIT_TIMEOUT, source.next()).await;
            let ((mut changes, through), received) =
                (page.context("it stands still")??, Instant::now());
            // Other programs may use other accounts.
            changes.retain(|(_, change)| self.scope.contains(change.account()));
            changes.iter().for_each(|(at, _)| note(Timestamp(*at), received));
            let (accounts, is_strong) = ((0, u64::MAX), false);
            let page =
                FeedPage { after: after.0, through: through.0, accounts, is_strong, changes };
            let end = received.saturating_duration_since(self.origin).as_nanos() as u64;
            self.recorder.record(Event { start: 0, end, op: Op::Feed(Box::new(page)) });
            after = through;
        }
        Ok(())
    }
}
