//! The time by which tokens end, which is the directory's and not the node's own.
//!
//! A node whose time sources are wrong still serves as a gateway, and may not even know of its fault. The
//! directory's leaseholder tells the time only while a quorum agrees with its clock. So a node asks for the
//! time with each read of the tokens, and carries the answer forward on its own oscillator.

use tally_clock::Drift;
use tally_types::{Interval, Now, Timestamp, Uptime};

/// Bounds on true time at one moment of the machine's uptime.
#[derive(Clone, Copy, Debug)]
pub(super) struct DirectoryTime {
    interval: Interval,
    at: Uptime,
    drift: Drift,
}

impl DirectoryTime {
    /// From the `answer` to a question that was asked and answered at these moments.
    pub fn new(answer: Interval, (asked, answered): (Uptime, Uptime), drift: Drift) -> Self {
        let latest = drift.advance(answer, answered - asked).latest;
        Self { interval: Interval { latest, ..answer }, at: answered, drift }
    }

    /// The same, narrowed by an `older` answer unless the two disagree. One slow answer then ends no token early.
    pub fn narrowed(self, older: Option<Self>) -> Self {
        let Some(older) = older.map(|it| it.read(self.at)) else { return self };
        let earliest = self.interval.earliest.max(older.earliest);
        let latest = self.interval.latest.min(older.latest);
        if earliest > latest {
            return self;
        }
        Self { interval: Interval { earliest, latest }, ..self }
    }

    /// The latest that it may be. The node's own clock is more exact, and counts if it is within the bounds.
    pub fn latest(&self, now: Now) -> Timestamp {
        let Interval { earliest, latest } = self.read(now.uptime);
        let own = now.interval.map(|own| own.latest);
        own.filter(|own| (earliest..=latest).contains(own)).unwrap_or(latest)
    }

    fn read(&self, now: Uptime) -> Interval {
        self.drift.advance(self.interval, now - self.at)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const EXACT: Drift = Drift { max_ppm: 0, silence_ppm: 0 };
    const START: u64 = 1_000_000_000;

    fn up(millis: u64) -> Uptime {
        Uptime::ZERO + Duration::from_millis(millis)
    }

    fn time(millis: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_millis(millis)
    }

    fn around(millis: u64) -> Interval {
        Interval::around(time(millis), Duration::from_millis(5))
    }

    #[test]
    fn the_nodes_own_clock_counts_only_within_the_directorys_bounds() {
        let told = DirectoryTime::new(around(START + 10), (up(0), up(20)), EXACT);
        let latest =
            |own: Option<u64>| told.latest(Now { uptime: up(1000), interval: own.map(around) });
        assert_eq!(latest(Some(START + 1000)), time(START + 1005));
        for own in [None, Some(START - 86_400_000), Some(START + 86_400_000)] {
            assert_eq!(latest(own), time(START + 1015));
        }
    }

    #[test]
    fn a_slow_answer_is_narrowed_by_an_older_one_and_a_step_replaces_it() {
        let first = DirectoryTime::new(around(START), (up(0), up(0)), EXACT);
        let latest = |answer| {
            let told = DirectoryTime::new(around(answer), (up(1000), up(5000)), EXACT);
            told.narrowed(Some(first)).latest(Now { uptime: up(5000), interval: None })
        };
        assert_eq!(latest(START + 5000), time(START + 5005));
        assert_eq!(latest(START + 60_000), time(START + 64_005));
    }
}
