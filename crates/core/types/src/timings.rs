//! Latency measurements. They are plain counters, cheap enough for the node's one thread to update
//! on every pass of its loop.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Key, Timestamp};

/// A part of a commit's time at its leaseholder. Each begins where the one before ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Waiting for the node's thread, in the admission queue.
    Queue,
    /// Asking the engine whether the id already has an outcome.
    LookUp,
    /// Loading this range's rows, and waiting for the intents in the way.
    Locks,
    /// Until the outcome is durable: this range's log, and the votes of the other ranges.
    Replication,
    /// What is then left of commit wait.
    CommitWait,
}

impl Stage {
    /// In order.
    pub const ALL: [Self; 5] =
        [Self::Queue, Self::LookUp, Self::Locks, Self::Replication, Self::CommitWait];

    /// What metrics call it.
    pub fn name(self) -> &'static str {
        ["queue", "lookup", "locks", "replication", "commit_wait"][self as usize]
    }
}

/// How long one commit took at its leaseholder, in each [`Stage`] after the queue.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the stages have the comments")]
pub struct TimedCommit {
    /// The transaction's id.
    pub id: Key,
    pub lookup: Duration,
    pub locks: Duration,
    pub replication: Duration,
    pub commit_wait: Duration,
}

impl TimedCommit {
    /// The sum of its stages.
    pub fn total(&self) -> Duration {
        self.lookup + self.locks + self.replication + self.commit_wait
    }
}

/// The top of each bucket, in microseconds. The bounds are closest together where commit latencies
/// fall, both with a good clock and with a stalled one.
const BOUNDS: [u32; 29] = [
    50, 100, 250, 500, 1_000, 2_000, 3_000, 4_000, 6_000, 8_000, 10_000, 12_500, 15_000, 20_000,
    25_000, 35_000, 50_000, 75_000, 100_000, 150_000, 250_000, 475_000, 525_000, 750_000,
    1_000_000, 1_500_000, 2_500_000, 5_000_000, 10_000_000,
];

/// Durations, counted in fixed buckets so that different nodes' can be added up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// A count for each of [`Self::bounds`], of the durations above the bound before and up to that
    /// bound. The last count is of the durations above all bounds.
    pub buckets: [u64; BOUNDS.len() + 1],
    /// The sum of the durations.
    pub sum: Duration,
}

impl Histogram {
    /// The top of each bucket but the last.
    pub fn bounds() -> impl Iterator<Item = Duration> {
        BOUNDS.into_iter().map(|micros| Duration::from_micros(micros.into()))
    }

    /// Counts the duration `took`, `times` times.
    pub fn add(&mut self, took: Duration, times: u32) {
        let bucket = BOUNDS.partition_point(|top| Duration::from_micros((*top).into()) < took);
        self.buckets[bucket] += u64::from(times);
        self.sum = self.sum.saturating_add(took.saturating_mul(times));
    }

    /// How many it has counted.
    pub fn count(&self) -> u64 {
        self.buckets.iter().sum()
    }
}

/// A node's running totals. Each node sends them to the directory, so that one request shows the
/// whole cluster's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// When the totals were read, by the middle of the node's clock interval; zero if the node had
    /// no interval.
    pub at: Timestamp,
    /// How far the middle of its interval is ahead of its machine's own clock, in nanoseconds.
    pub clock_offset: i64,
    /// Outcomes of transactions that it has given out, but for refusals.
    pub outcomes: u64,
    /// Reads that it has taken.
    pub reads: u64,
    /// Calls that it has sent elsewhere.
    pub redirects: u64,
    /// A sample of its commits, from leaving the admission queue to the end of commit wait.
    pub commits: Histogram,
    /// For each [`Stage`], how many were timed and their total.
    pub stages: [(u64, Duration); Stage::ALL.len()],
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bucket_includes_its_top() {
        let mut histogram = Histogram::default();
        histogram.add(Duration::from_micros(50), 2);
        histogram.add(Duration::from_nanos(50_001), 1);
        assert_eq!(histogram.buckets[..3], [2, 1, 0]);
        assert_eq!(histogram.sum, Duration::from_nanos(150_001));
        histogram.add(Duration::MAX, 3);
        assert_eq!((histogram.buckets.last(), histogram.count()), (Some(&3), 6));
    }
}
