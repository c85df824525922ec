//! Latency histograms, worked out from the clock readings that the node is handed anyway.

use std::{collections::VecDeque, time::Duration};

use tally_txn::{CommitTimes, Reveals};
use tally_types::{Histogram, Interval, Stage, TimedCommit, Uptime};

use crate::commit_wait::CommitWait;

/// How many of each second's commits are kept, for how many seconds.
const SLOWEST_PER_SECOND: usize = 16;
const SECONDS_KEPT: usize = 4;

/// How long things have taken since the node started.
#[derive(Clone, Debug, Default)]
pub struct Timings {
    stages: [Histogram; Stage::ALL.len()],
    /// A sample of commits, from leaving the admission queue to the end of commit wait.
    pub commits: Histogram,
    /// Log batches, from being cut to being reported done.
    pub log: Histogram,
    /// The driver's turns. Their sum is how long the node's thread has worked.
    pub turns: Histogram,
    /// The last few seconds that had commits, oldest first: when each ended, and its slowest.
    pub slowest: VecDeque<(Uptime, Vec<TimedCommit>)>,
}

impl Timings {
    /// One part of those commits' time. [`Stage::Queue`] counts every call, and not a sample.
    pub fn stage(&self, stage: Stage) -> &Histogram {
        &self.stages[stage as usize]
    }
}

/// Times the commits that coordinators sample. It follows them through a [`CommitWait`] of its own,
/// which releases each when the real one does, so that replies need not carry their timings.
#[derive(Debug)]
pub(crate) struct Stopwatch {
    pub timings: Timings,
    /// How far the clock is ahead of the machine's, in nanoseconds. It is only shown.
    pub clock_offset: i64,
    /// The sampled commits, with the moment at which each became durable.
    waiting: CommitWait<(CommitTimes, Uptime)>,
    /// The entry of [`Timings::slowest`] that is being gathered, with the slowest commit first.
    this_second: Option<(Uptime, Vec<TimedCommit>)>,
}

impl Stopwatch {
    pub fn new() -> Self {
        Self {
            timings: Timings::default(),
            clock_offset: 0,
            waiting: CommitWait::new(),
            this_second: None,
        }
    }

    pub fn stage(&mut self, stage: Stage) -> &mut Histogram {
        &mut self.timings.stages[stage as usize]
    }

    pub fn durable(&mut self, times: CommitTimes, now: Uptime, clock: Option<Interval>) {
        let reveals = Reveals::up_to(times.timestamp);
        if let Some((times, durable)) = self.waiting.pass((times, now), reveals, clock) {
            self.finish(times, durable, now);
        }
    }

    pub fn release(&mut self, now: Uptime, clock: Option<Interval>) {
        while let Some((times, durable)) = self.waiting.release(clock) {
            self.finish(times, durable, now);
        }
        if let Some(second) = self.this_second.take_if(|(end, _)| now >= *end) {
            let slowest = &mut self.timings.slowest;
            slowest.push_back(second);
            if slowest.len() > SECONDS_KEPT {
                slowest.pop_front();
            }
        }
    }

    fn finish(&mut self, times: CommitTimes, durable: Uptime, now: Uptime) {
        let commit = TimedCommit {
            id: times.id,
            lookup: times.looked_up - times.arrived,
            locks: times.locked - times.looked_up,
            replication: durable - times.locked,
            commit_wait: now - durable,
        };
        if times.is_sample {
            self.stage(Stage::LookUp).add(commit.lookup, 1);
            self.stage(Stage::Locks).add(commit.locks, 1);
            self.stage(Stage::Replication).add(commit.replication, 1);
            self.stage(Stage::CommitWait).add(commit.commit_wait, 1);
            self.timings.commits.add(commit.total(), 1);
        }
        let (_, slowest) =
            self.this_second.get_or_insert((now + Duration::from_secs(1), Vec::new()));
        let rank = slowest.partition_point(|other| other.total() >= commit.total());
        slowest.insert(rank, commit);
        slowest.truncate(SLOWEST_PER_SECOND);
    }
}
