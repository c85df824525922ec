//! Counts and latencies. Each thread keeps its own, and shares them once a second.

use std::{borrow::Cow, collections::BTreeMap, mem, sync::Arc, time::Duration};

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::HistoryKind;

/// How a request ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Committed,
    Declined,
    /// A transfer had no outcome. This is the error's code.
    Failed(&'static str),
    /// Other legs got to the transfer's identity first.
    IdConflict,
    Read,
    ReadFailed,
    Audited,
    AuditFailed,
    History(HistoryKind),
    HistoryFailed(HistoryKind),
    /// An open, or a transfer that had been sent before. These are checked, but not timed.
    Other,
    /// A transfer that had been sent before got no outcome this time.
    RepeatFailed,
}

impl Ending {
    /// The same ending, for a request that is timed with others of its `kind`, if it has one.
    pub fn of_kind(self, kind: Option<HistoryKind>) -> Self {
        match (kind, self) {
            (None, _) => self,
            (
                Some(kind),
                Self::Failed(_) | Self::RepeatFailed | Self::ReadFailed | Self::AuditFailed,
            ) => Self::HistoryFailed(kind),
            (Some(kind), _) => Self::History(kind),
        }
    }
}

/// Latencies, kept in microseconds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "Buckets", try_from = "Buckets")]
pub struct Latencies(Histogram<u64>);

/// A histogram's significant digits, and each value that it holds with its count.
#[derive(Serialize, Deserialize)]
struct Buckets(u8, Vec<(u64, u64)>);

impl From<Latencies> for Buckets {
    fn from(Latencies(all): Latencies) -> Self {
        let counts = all.iter_recorded().map(|it| (it.value_iterated_to(), it.count_at_value()));
        Self(all.sigfig(), counts.collect())
    }
}

impl TryFrom<Buckets> for Latencies {
    type Error = anyhow::Error;

    fn try_from(Buckets(digits, counts): Buckets) -> anyhow::Result<Self> {
        let mut all = Histogram::new(digits)?;
        counts.into_iter().try_for_each(|(value, count)| all.record_n(value, count))?;
        Ok(Self(all))
    }
}

impl Latencies {
    pub fn new(significant_digits: u8) -> Self {
        Self(Histogram::new(significant_digits).expect("at most five digits"))
    }

    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn ms(&self, quantile: f64) -> f64 {
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }

    pub fn min_ms(&self) -> f64 {
        self.0.min() as f64 / 1000.0
    }

    fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows to fit");
    }

    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows to fit");
    }
}

/// What became of some requests.
#[derive(Clone, Serialize, Deserialize)]
pub struct Tally {
    pub committed: u64,
    pub declined: u64,
    pub conflicts: u64,
    pub failures: BTreeMap<Cow<'static, str>, u64>,
    pub reads_failed: u64,
    pub audits_failed: u64,
    pub extra_calls: u64,
    /// Of commits and declines.
    pub commits: Latencies,
    pub reads: Latencies,
    pub audits: Latencies,
    /// For each kind, the latencies of those that were answered, and how many failed.
    pub history: BTreeMap<HistoryKind, (Latencies, u64)>,
}

impl Tally {
    fn new(significant_digits: u8) -> Self {
        let empty = Latencies::new(significant_digits);
        Self {
            committed: 0,
            declined: 0,
            conflicts: 0,
            failures: BTreeMap::new(),
            reads_failed: 0,
            audits_failed: 0,
            extra_calls: 0,
            commits: empty.clone(),
            reads: empty.clone(),
            audits: empty,
            history: BTreeMap::new(),
        }
    }

    pub fn failed(&self) -> u64 {
        self.failures.values().sum()
    }

    fn count(&mut self, ending: Ending, latency: Duration) {
        match ending {
            Ending::Committed | Ending::Declined => {
                self.committed += u64::from(ending == Ending::Committed);
                self.declined += u64::from(ending == Ending::Declined);
                self.commits.record(latency);
            }
            Ending::Failed(code) => *self.failures.entry(code.into()).or_default() += 1,
            Ending::IdConflict => self.conflicts += 1,
            Ending::Read => self.reads.record(latency),
            Ending::ReadFailed => self.reads_failed += 1,
            Ending::Audited => self.audits.record(latency),
            Ending::AuditFailed => self.audits_failed += 1,
            Ending::History(kind) => self.of_kind(kind).0.record(latency),
            Ending::HistoryFailed(kind) => self.of_kind(kind).1 += 1,
            Ending::Other | Ending::RepeatFailed => {}
        }
    }

    fn of_kind(&mut self, kind: HistoryKind) -> &mut (Latencies, u64) {
        self.history.entry(kind).or_insert_with(|| (Latencies::new(self.reads.0.sigfig()), 0))
    }

    fn add(&mut self, other: &Self) {
        self.committed += other.committed;
        self.declined += other.declined;
        self.conflicts += other.conflicts;
        self.reads_failed += other.reads_failed;
        self.audits_failed += other.audits_failed;
        self.extra_calls += other.extra_calls;
        for (code, count) in &other.failures {
            *self.failures.entry(code.clone()).or_default() += count;
        }
        self.commits.add(&other.commits);
        self.reads.add(&other.reads);
        self.audits.add(&other.audits);
        for (kind, (latencies, failed)) in &other.history {
            let sum = self.of_kind(*kind);
            sum.0.add(latencies);
            sum.1 += failed;
        }
    }
}

/// The requests that *ended* in one second of a run.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "as in `Summary`")]
pub struct Second {
    /// Counted from the start of the load, with the warm-up.
    pub second: usize,
    pub warmup: bool,
    pub committed: u64,
    pub declined: u64,
    pub failed: u64,
    pub reads: u64,
    pub reads_failed: u64,
    pub commit_p50_ms: f64,
    pub commit_p99_ms: f64,
    pub commit_max_ms: f64,
    pub read_p99_ms: f64,
    /// The probes, look-ups, resends and pings that clients sent in that second.
    pub extra_calls: u64,
    /// The widest clock uncertainty that any node reported; absent if none did.
    pub epsilon_ms: Option<f64>,
}

/// What all threads have measured.
#[derive(Clone, Serialize, Deserialize)]
pub struct Measurements {
    warmup: Duration,
    /// The requests that were *due* after the warm-up.
    pub total: Tally,
    /// When the last transfer among them got its outcome.
    pub last_outcome: Duration,
    seconds: Vec<(Tally, Option<Duration>)>,
}

impl Measurements {
    pub fn new(warmup: Duration) -> Arc<Mutex<Self>> {
        let (total, last_outcome) = (Tally::new(3), Duration::ZERO);
        Arc::new(Mutex::new(Self { warmup, total, last_outcome, seconds: Vec::new() }))
    }

    fn entry(&mut self, second: u64) -> &mut (Tally, Option<Duration>) {
        let length = self.seconds.len().max(second as usize + 1);
        self.seconds.resize_with(length, || (Tally::new(2), None));
        &mut self.seconds[second as usize]
    }

    /// Adds another machine's measurements of the same run.
    pub fn add(&mut self, other: &Self) {
        self.total.add(&other.total);
        self.last_outcome = self.last_outcome.max(other.last_outcome);
        for (second, (tally, epsilon)) in (0..).zip(&other.seconds) {
            let entry = self.entry(second);
            entry.0.add(tally);
            entry.1 = entry.1.max(*epsilon);
        }
    }

    pub fn note_epsilon(&mut self, now: Duration, epsilon: Duration) {
        let widest = &mut self.entry(now.as_secs()).1;
        *widest = Some(epsilon).max(*widest);
    }

    pub fn note_extra_calls(&mut self, second: u64, count: u64) {
        self.entry(second).0.extra_calls += count;
    }

    pub fn second(&self, second: usize) -> Option<Second> {
        let (tally, epsilon) = self.seconds.get(second)?;
        Some(Second {
            second,
            warmup: Duration::from_secs(second as u64) < self.warmup,
            committed: tally.committed,
            declined: tally.declined,
            failed: tally.failed(),
            reads: tally.reads.count(),
            reads_failed: tally.reads_failed,
            commit_p50_ms: tally.commits.ms(0.5),
            commit_p99_ms: tally.commits.ms(0.99),
            commit_max_ms: tally.commits.ms(1.0),
            read_p99_ms: tally.reads.ms(0.99),
            extra_calls: tally.extra_calls,
            epsilon_ms: epsilon.map(|epsilon| epsilon.as_micros() as f64 / 1000.0),
        })
    }

    pub fn timeline(&self) -> Vec<Second> {
        (0..).map_while(|second| self.second(second)).collect()
    }
}

/// One thread's measurements. The last of them are added to the shared [`Measurements`] when the
/// meter is dropped.
pub struct Meter {
    measurements: Arc<Mutex<Measurements>>,
    warmup: Duration,
    last_outcome: Duration,
    second: u64,
    /// What has ended in that second: of the requests that were due in the warm-up, and of the others.
    unmeasured: Tally,
    measured: Tally,
}

impl Meter {
    pub fn new(measurements: Arc<Mutex<Measurements>>) -> Self {
        let warmup = measurements.lock().warmup;
        let (unmeasured, measured) = (Tally::new(2), Tally::new(3));
        Self { measurements, warmup, last_outcome: Duration::ZERO, second: 0, unmeasured, measured }
    }

    /// Latency runs from when the request was due, so time spent unable to send it counts.
    pub fn count(&mut self, ending: Ending, due: Duration, now: Duration) {
        if now.as_secs() != self.second {
            self.share_second();
            self.second = now.as_secs();
        }
        let latency = now.saturating_sub(due);
        if due < self.warmup {
            return self.unmeasured.count(ending, latency);
        }
        self.measured.count(ending, latency);
        if matches!(ending, Ending::Committed | Ending::Declined) {
            self.last_outcome = now;
        }
    }

    fn share_second(&mut self) {
        let mut ended = mem::replace(&mut self.unmeasured, Tally::new(2));
        let measured = mem::replace(&mut self.measured, Tally::new(3));
        ended.add(&measured);
        let mut measurements = self.measurements.lock();
        measurements.entry(self.second).0.add(&ended);
        measurements.total.add(&measured);
        measurements.last_outcome = measurements.last_outcome.max(self.last_outcome);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.share_second();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_warm_up_is_in_the_timeline_but_not_in_the_totals() {
        let ms = Duration::from_millis;
        let measurements = Measurements::new(ms(1000));
        let mut meters = [Meter::new(measurements.clone()), Meter::new(measurements.clone())];
        meters[0].count(Ending::Committed, ms(500), ms(1400));
        meters[1].count(Ending::Committed, ms(1000), ms(1002));
        meters[1].count(Ending::Failed("overloaded"), ms(1001), ms(3000));
        drop(meters);

        let measurements = measurements.lock();
        assert_eq!((measurements.total.committed, measurements.total.failed()), (1, 1));
        assert_eq!(measurements.total.commits.ms(1.0), 2.0);
        let timeline =
            measurements.timeline().into_iter().map(|it| (it.warmup, it.committed, it.failed));
        assert!(timeline.eq([(true, 0, 0), (false, 2, 0), (false, 0, 0), (false, 0, 1)]));
    }
}
