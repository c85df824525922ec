//! Combines time servers' answers into a bound on true time, with a variant of Marzullo's
//! algorithm. No I/O.

use std::time::Duration;

use tally_types::{Interval, Uptime};

/// Sources count as silent once a majority has not answered for this long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);

/// How fast an interval widens between answers, in parts per million (microseconds a second).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Drift {
    /// The most that uptime can gain or lose against true time. Safety rests on this.
    pub max_ppm: u32,
    /// Added after a second of silence. Safety does not need it: it brings a stall's effects
    /// forward, so that a lab shows them in seconds.
    pub silence_ppm: u32,
}

impl Drift {
    /// Spanner's allowance for an oscillator, and nothing extra for silence.
    pub const USUAL: Self = Self { max_ppm: 200, silence_ppm: 0 };

    /// Carries an interval forward by `elapsed` on the local oscillator.
    pub fn advance(self, interval: Interval, elapsed: Duration) -> Interval {
        let slack = share(elapsed, self.max_ppm);
        Interval {
            earliest: interval.earliest + elapsed - slack,
            latest: interval.latest + elapsed + slack,
        }
    }
}

/// `ppm` millionths of `span`, rounded up.
pub(crate) fn share(span: Duration, ppm: u32) -> Duration {
    Duration::from_nanos((span.as_nanos() * u128::from(ppm)).div_ceil(1_000_000) as u64)
}

/// One exchange with one time server.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    /// Read before the request left.
    pub sent: Uptime,
    /// Read after the response came.
    pub received: Uptime,
    /// What the server's clock read, at some moment between the two.
    pub interval: Interval,
}

/// What one source's answers say of true time at the uptime `at`.
#[derive(Clone, Copy, Debug)]
struct Estimate {
    at: Uptime,
    interval: Interval,
}

impl Estimate {
    fn read(self, now: Uptime, drift: Drift) -> Interval {
        drift.advance(self.interval, now - self.at)
    }

    /// The server read its interval between zero and a whole round trip ago, so the interval is
    /// widened to cover both. Earlier answers may narrow that widening, so that one slow exchange
    /// costs nothing. They never narrow the server's own interval, so that a new error bound counts
    /// at once.
    fn new(sample: Sample, before: Option<Self>, drift: Drift) -> Self {
        let reported = sample.interval;
        let delayed = drift.advance(reported, sample.received - sample.sent);
        let alone = Interval { earliest: reported.earliest, latest: delayed.latest };
        let known = before.map(|before| before.read(sample.received, drift));
        let interval = match known.filter(|known| overlap(*known, alone)) {
            None => alone,
            Some(known) => {
                let earliest = known.earliest.min(delayed.earliest).max(reported.earliest);
                let narrowest = earliest + (reported.latest - reported.earliest);
                Interval { earliest, latest: known.latest.min(alone.latest).max(narrowest) }
            }
        };
        Self { at: sample.received, interval }
    }
}

fn overlap(a: Interval, b: Interval) -> bool {
    a.earliest <= b.latest && b.earliest <= a.latest
}

/// Combines the answers of a fixed set of sources.
#[derive(Clone, Debug)]
pub struct Tracker {
    drift: Drift,
    sources: Vec<Option<Estimate>>,
    bound: Option<Bound>,
    /// The last reading of a bound that was replaced.
    last: Option<Interval>,
    /// The intersection of every bound since the last step, each carried forward. Honest sources
    /// keep true time inside it. The last bound alone would miss a step made by way of a wide one.
    tightest: Option<Estimate>,
    steps: u64,
}

/// The sources have contradicted what they said before, so either then or now they were wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// Where their earlier answers put true time.
    pub expected: Interval,
    /// Where they put it now.
    pub found: Interval,
}

impl Tracker {
    /// A tracker that has heard from none of its `sources`.
    pub fn new(sources: usize, drift: Drift) -> Self {
        Self {
            drift,
            sources: vec![None; sources],
            bound: None,
            last: None,
            tightest: None,
            steps: 0,
        }
    }

    /// How often the sources have stepped. Intervals from either side of a step cannot both be
    /// true.
    pub fn steps(&self) -> u64 {
        self.steps
    }

    /// The interval at `now`; `None` unless a majority of the sources agree.
    pub fn interval(&self, now: Uptime) -> Option<Interval> {
        self.bound.map(|bound| bound.read(now))
    }

    /// Takes an answer from the source with this index. `now` is no earlier than any reading so
    /// far.
    pub fn record(&mut self, source: usize, sample: Sample, now: Uptime) -> Option<Step> {
        if sample.interval.earliest > sample.interval.latest {
            return None;
        }
        self.last = self.interval(now).or(self.last);
        self.sources[source] = Some(Estimate::new(sample, self.sources[source], self.drift));
        self.bound = self.combine(now);
        self.detect_step(self.bound?.estimate)
    }

    /// Compares the sources' new estimate with all that they have said since the last step.
    fn detect_step(&mut self, new: Estimate) -> Option<Step> {
        let found = new.interval;
        let expected = self.tightest.map_or(found, |tightest| tightest.read(new.at, self.drift));
        if !overlap(expected, found) {
            self.tightest = Some(new);
            self.steps += 1;
            return Some(Step { expected, found });
        }
        let interval = Interval {
            earliest: expected.earliest.max(found.earliest),
            latest: expected.latest.min(found.latest),
        };
        self.tightest = Some(Estimate { interval, ..new });
        None
    }

    /// The variant of Marzullo's algorithm. There is no bound unless some point lies in a majority
    /// of the sources' intervals. Each end of the bound is then the tightest that a majority of the
    /// sources confirm, so at least one honest source confirms it.
    fn combine(&self, now: Uptime) -> Option<Bound> {
        let majority = self.sources.len() / 2 + 1;
        let heard = || self.sources.iter().flatten();
        let intervals: Vec<_> = heard().map(|source| source.read(now, self.drift)).collect();
        let intervals_containing = |point| {
            intervals.iter().filter(|it| (it.earliest..=it.latest).contains(&point)).count()
        };
        if intervals.iter().all(|it| intervals_containing(it.earliest) < majority) {
            return None;
        }
        let from_top = intervals.len() - majority;
        let interval = Interval {
            earliest: nth_lowest(intervals.iter().map(|it| it.earliest), from_top),
            latest: nth_lowest(intervals.iter().map(|it| it.latest), majority - 1),
        };
        // If the sources now deny a time that they once said had passed, they lied. Holding on to
        // the lie would keep the node out of service until it came true.
        let last = self.last.filter(|last| last.earliest <= interval.latest).unwrap_or(interval);
        let width = (last.latest - last.earliest).min(interval.latest - interval.earliest);
        let lower_limit = Interval { earliest: last.earliest, latest: last.earliest + width };
        let silent_from = nth_lowest(heard().map(|source| source.at), from_top) + SILENCE_TIMEOUT;
        Some(Bound {
            estimate: Estimate { at: now, interval },
            drift: self.drift,
            lower_limit,
            silent_from,
        })
    }
}

fn nth_lowest<T: Ord + Copy>(values: impl Iterator<Item = T>, index: usize) -> T {
    *values.collect::<Vec<_>>().select_nth_unstable(index).1
}

/// A bound on true time that holds from the moment it was made.
#[derive(Clone, Copy, Debug)]
struct Bound {
    estimate: Estimate,
    drift: Drift,
    /// Keeps `earliest` from going backwards, and ε from shrinking while it stands still.
    lower_limit: Interval,
    silent_from: Uptime,
}

impl Bound {
    fn read(&self, now: Uptime) -> Interval {
        let Interval { earliest, latest } = self.estimate.read(now, self.drift);
        let extra = share(now - self.silent_from, self.drift.silence_ppm);
        Interval {
            earliest: (earliest - extra).max(self.lower_limit.earliest),
            latest: (latest + extra).max(self.lower_limit.latest),
        }
    }
}
