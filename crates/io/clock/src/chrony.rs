//! The production source: chrony's estimate of true time, and a bound on its error.
//!
//! Chrony's own bound is its root dispersion plus half its root delay. That holds when chrony has
//! just heard a source, and only then. It grows by as little as 1 ppm afterwards (`maxclockerror`),
//! and chrony goes on calling itself synchronised however long its sources are silent. So the bound
//! is widened here by [`Drift::USUAL`] for the time since chrony's last measurement.

use std::{io, process::Command, time::Duration};

use tally_types::{Interval, Timestamp, Uptime};

use crate::{Clock, Drift, Reference, Sample, tracker::share, uptime};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The reference id of chrony's `local` directive, under which it claims to be synchronised, with
/// no error at all, though it has no source.
const LOCAL_REFERENCE: &str = "7F7F0101";

const DAY: Duration = Duration::from_secs(24 * 3600);
/// A leap second that is not smeared is a step, which no bound covers. So on the day of one there is no bound from this long before
/// midnight, UTC. Every interval has then widened by over a second, and its node has stopped serving, even one that hears no server.
const SILENCE_BEFORE_LEAP: Duration = Duration::from_secs(90 * 60);
/// Chrony may still announce a leap second just after it.
const SILENCE_AFTER_LEAP: Duration = Duration::from_secs(60);

/// A `chronyd` on this machine, asked through `chronyc`.
#[derive(Clone, Debug, Default)]
pub struct Chrony {
    /// Its command socket's path, or its address; `None` for the usual one.
    pub host: Option<String>,
}

impl Chrony {
    /// Starts a clock that follows chrony. It has no interval until chrony is synchronised.
    pub fn follow(self) -> io::Result<Clock> {
        let clock = Clock::unfed(1, Drift::USUAL);
        clock.feed(0, "chrony".into(), POLL_INTERVAL, move || self.ask())?;
        Ok(clock)
    }

    fn ask(&self) -> io::Result<Sample> {
        let (sent, before) = (uptime(), Reference::from_wall_clock());
        let tracking = Tracking::parse(&self.report()?)?;
        let (after, at) = (Reference::from_wall_clock(), uptime());
        // Chrony speaks of the wall clock, which may have stepped on either side of its answer.
        let bound = |wall: Reference| tracking.interval(wall.boot + (sent - Uptime::ZERO));
        let interval = Interval {
            earliest: bound(before.min(after))?.earliest,
            latest: bound(before.max(after))?.latest,
        };
        Ok(Sample { sent: at, received: at, interval: Drift::USUAL.advance(interval, at - sent) })
    }

    fn report(&self) -> io::Result<String> {
        let mut command = Command::new("chronyc");
        command.args(self.host.iter().flat_map(|host| ["-h", host]));
        let output = command.args(["-c", "-n", "tracking"]).output().map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot run `chronyc`, which must be on the PATH: {error}"),
            )
        })?;
        let text = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        if !output.status.success() {
            let (stdout, stderr) = (text(&output.stdout), text(&output.stderr));
            return Err(io::Error::other(format!("chronyc failed: {stdout}{stderr}")));
        }
        Ok(text(&output.stdout))
    }
}

/// What `chronyc tracking` says: true time is the wall clock plus `correction_ns`, and was known to
/// within `error` at `measured_at`.
#[derive(Debug)]
struct Tracking {
    correction_ns: i64,
    error: Duration,
    measured_at: Timestamp,
    /// This day ends with a leap second.
    has_leap: bool,
}

impl Tracking {
    fn parse(line: &str) -> io::Result<Self> {
        let unreadable = || io::Error::other(format!("cannot read chrony's report: {line}"));
        let fields: Vec<_> = line.split(',').collect();
        let [reference, _, _, measured_at, correction, _, _, _, _, _, delay, dispersion, _, leap] =
            fields[..]
        else {
            return Err(unreadable());
        };
        let has_leap = matches!(leap, "Insert second" | "Delete second");
        if leap != "Normal" && !has_leap {
            return Err(io::Error::other(format!("chrony's status is \"{leap}\"")));
        }
        if reference == LOCAL_REFERENCE {
            return Err(io::Error::other(
                "chrony has no source, and only repeats this machine's clock (`local`)",
            ));
        }
        let seconds = |field: &str| field.parse::<f64>().map_err(|_| unreadable());
        let span = |field| Duration::try_from_secs_f64(seconds(field)?).map_err(|_| unreadable());
        Ok(Self {
            correction_ns: (seconds(correction)? * 1e9) as i64,
            error: span(dispersion)? + span(delay)? / 2,
            measured_at: Timestamp::ZERO + span(measured_at)?,
            has_leap,
        })
    }

    /// Where true time lies when the wall clock reads `wall`.
    fn interval(&self, wall: Timestamp) -> io::Result<Interval> {
        let time = Timestamp(wall.0.saturating_add_signed(self.correction_ns));
        let of_day = Duration::from_nanos(time.0 % DAY.as_nanos() as u64);
        if self.has_leap && !(SILENCE_AFTER_LEAP..DAY - SILENCE_BEFORE_LEAP).contains(&of_day) {
            return Err(io::Error::other(
                "chrony announces a leap second at midnight, UTC; use sources that smear it",
            ));
        }
        let age = Duration::from_nanos(time.0.abs_diff(self.measured_at.0));
        Ok(Interval::around(time, self.error + share(age, Drift::USUAL.max_ppm)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The wall clock is 250 ms fast, and chrony last heard its source at second 1,000.
    fn report(reference: &str, leap: &str) -> String {
        format!("{reference},127.0.0.1,2,1000.0,-0.25,0.0,0.0,1.5,0.0,0.1,0.5,0.125,64.0,{leap}")
    }

    fn interval_at(wall_ms: u64) -> Interval {
        Tracking::parse(&report("7F000001", "Normal")).unwrap().interval(at_ms(wall_ms)).unwrap()
    }

    fn at_ms(ms: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_millis(ms)
    }

    #[test]
    fn the_error_is_the_dispersion_and_half_the_delay() {
        let expected = Interval::around(at_ms(1_000_000), Duration::from_millis(375));
        assert_eq!(interval_at(1_000_250), expected);
    }

    #[test]
    fn the_error_grows_by_200_ppm_while_chrony_hears_no_source() {
        let expected = Interval::around(at_ms(1_100_000), Duration::from_millis(375 + 20));
        assert_eq!(interval_at(1_100_250), expected);
    }

    /// Bug 467.
    #[test]
    fn a_leap_second_takes_the_bound_away_only_around_its_midnight() {
        assert!(share(SILENCE_BEFORE_LEAP, Drift::USUAL.max_ppm) > Duration::from_secs(1));
        let (hour, day) = (3600, 86_400);
        for (second, is_near) in [
            (0, true),
            (60, false),
            (12 * hour, false),
            (22 * hour + 1799, false),
            (22 * hour + 1800, true),
            (day - 1, true),
        ] {
            let wall = at_ms((20_999 * day + second) * 1000 + 250);
            let bound =
                |leap| Tracking::parse(&report("7F000001", leap)).unwrap().interval(wall).ok();
            let usual = bound("Normal").unwrap();
            for leap in ["Insert second", "Delete second"] {
                assert_eq!(bound(leap), (!is_near).then_some(usual), "{leap} at {second}");
            }
        }
    }

    #[test]
    fn only_a_synchronised_chrony_gives_a_bound() {
        for line in [
            report("7F000001", "Not synchronised"),
            report("7F7F0101", "Normal"),
            "506 Cannot talk".into(),
        ] {
            assert!(Tracking::parse(&line).is_err(), "{line}");
        }
    }
}
