//! A range's size and load over time, carried across splits, merges and lease transfers.
//!
//! Each change that placement makes costs something, so it should follow the load and not its noise. A short
//! average follows both, and a long one neither. So the average lengthens for as long as a short one
//! stays near it, and starts again from the short one when they part.

use std::time::Duration;

use tally_types::RangeStatus;

/// The least and the most time over which load is averaged for balancing.
const MIN_AVERAGE_SPAN: Duration = Duration::from_secs(3);
const MAX_AVERAGE_SPAN: Duration = Duration::from_secs(60);
/// The load has changed if its shortest average has moved by this fraction, and by this many times its jitter.
const MIN_CHANGE: f64 = 0.15;
const JITTERS_PER_CHANGE: f64 = 2.5;
/// The jitter is an average over about this many measurements.
const JITTER_MEASUREMENTS: f64 = 10.0;

/// A leaseholder measures once a second, so a report that comes sooner than this may be a repeat.
const MIN_MEASUREMENT_GAP: Duration = Duration::from_millis(700);

/// The last measurements of a range or, just after its bounds have changed, an estimate from the
/// old bounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The range's size.
    pub bytes: u64,
    /// The load in the last report.
    pub latest: f64,
    /// A moving average of the load, which is the longer the longer ago the load last changed.
    pub smooth: f64,
    /// The time since that change.
    unchanged_for: Duration,
    /// The shortest average.
    recent: f64,
    /// By how much one measurement usually differs from the next.
    jitter: f64,
    /// The highest load, decaying slowly.
    pub peak: f64,
    /// The two measurements before the latest, newest first.
    earlier: [f64; 2],
    /// The time since `earlier` last changed.
    since: Duration,
    measured: bool,
}

/// The parts of the shortest average and of the peak that survive some span of time.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Decay {
    elapsed: Duration,
    recent: f64,
    peak: f64,
}

impl Usage {
    /// The load that the range has kept up through its last three measurements.
    pub fn steady(&self) -> f64 {
        self.earlier.into_iter().fold(self.latest.min(self.smooth), f64::min)
    }

    pub(crate) fn is_measured(&self) -> bool {
        self.measured
    }

    pub(crate) fn measure(&mut self, status: &RangeStatus) {
        if let Some(size) = &status.size {
            self.bytes = size.bytes;
        }
        if let Some(load) = status.load.as_ref().filter(|load| load.rate.is_finite()) {
            if self.since >= MIN_MEASUREMENT_GAP {
                // A lasting change makes one large difference, where noise makes two in a row.
                let [rise, last_rise] = [load.rate - self.latest, self.latest - self.earlier[0]];
                self.jitter +=
                    (rise.abs().min(last_rise.abs()) - self.jitter) / JITTER_MEASUREMENTS;
                (self.earlier, self.since) = ([self.latest, self.earlier[0]], Duration::ZERO);
            }
            self.latest = load.rate.max(0.0);
            self.peak = self.peak.max(self.latest);
            if !std::mem::replace(&mut self.measured, true) {
                self.restart_at(self.latest);
            }
        }
    }

    /// Notes that the range has new bounds, so that the next measurement replaces the average.
    pub(crate) fn forget(&mut self) {
        self.measured = false;
    }

    /// Splits off half of the bytes, and this part of the load.
    pub(crate) fn split_off(&mut self, part: f64) -> Self {
        let scaled = |part: f64| Self {
            bytes: self.bytes / 2,
            latest: self.latest * part,
            smooth: self.smooth * part,
            unchanged_for: Duration::ZERO,
            recent: self.recent * part,
            jitter: self.jitter * part,
            peak: self.peak * part,
            // Load that was worth one split need not prove itself again for the next.
            earlier: [self.latest; 2],
            since: Duration::ZERO,
            measured: false,
        };
        let right = scaled(part);
        *self = scaled(1.0 - part);
        right
    }

    /// Takes a rise in load to be lasting, without waiting for the average to show it.
    pub(crate) fn catch_up(&mut self) {
        self.restart_at(self.smooth.max(self.latest));
    }

    fn restart_at(&mut self, load: f64) {
        (self.smooth, self.recent, self.unchanged_for) = (load, load, Duration::ZERO);
    }

    pub(crate) fn absorb(&mut self, other: &Self) {
        self.bytes += other.bytes;
        self.latest += other.latest;
        self.smooth += other.smooth;
        self.recent += other.recent;
        self.peak += other.peak;
    }

    /// A peak falls to a few percent within `memory`.
    pub(crate) fn decay(elapsed: Duration, memory: Duration) -> Decay {
        Decay { elapsed, recent: kept(MIN_AVERAGE_SPAN, elapsed), peak: kept(memory / 4, elapsed) }
    }

    pub(crate) fn age(&mut self, decay: Decay) {
        let span = (self.unchanged_for / 2).clamp(MIN_AVERAGE_SPAN, MAX_AVERAGE_SPAN);
        self.smooth = self.latest + (self.smooth - self.latest) * kept(span, decay.elapsed);
        self.recent = self.latest + (self.recent - self.latest) * decay.recent;
        self.unchanged_for += decay.elapsed;
        let noise = (self.smooth * MIN_CHANGE).max(self.jitter * JITTERS_PER_CHANGE);
        if (self.recent - self.smooth).abs() > noise {
            self.restart_at(self.recent);
        }
        self.peak = self.latest.max(self.peak * decay.peak);
        self.since += decay.elapsed;
    }
}

/// What is left after `elapsed` of a value that is averaged over `span`.
fn kept(span: Duration, elapsed: Duration) -> f64 {
    // Not `exp`, whose last digit differs between machines: simulations must replay.
    span.as_secs_f64() / (span + elapsed).as_secs_f64().max(1e-9)
}
