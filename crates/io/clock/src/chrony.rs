//! The production source: the error bound that chrony keeps for this machine.

use std::{io, process::Command, time::Duration};

use tally_types::{Interval, Timestamp, Uptime};

use crate::{Clock, Drift, Reference, Sample, uptime};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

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
        let corrected = |wall: Reference| {
            let time = wall.boot + (sent - Uptime::ZERO);
            Timestamp(time.0.saturating_add_signed(tracking.correction_ns))
        };
        let interval = Interval {
            earliest: corrected(before.min(after)) - tracking.error,
            latest: corrected(before.max(after)) + tracking.error,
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

/// True time is the wall clock plus `correction_ns`, give or take `error`.
#[derive(Debug, PartialEq)]
struct Tracking {
    correction_ns: i64,
    error: Duration,
}

impl Tracking {
    fn parse(line: &str) -> io::Result<Self> {
        let unreadable = || io::Error::other(format!("cannot read chrony's report: {line}"));
        let fields: Vec<_> = line.split(',').collect();
        let [_, _, _, _, correction, _, _, _, _, _, delay, dispersion, _, leap] = fields[..] else {
            return Err(unreadable());
        };
        // An unsmeared leap second is a step that no drift bound covers.
        if leap != "Normal" {
            return Err(io::Error::other(format!("chrony's status is \"{leap}\"")));
        }
        let seconds = |field: &str| field.parse::<f64>().map_err(|_| unreadable());
        let error = seconds(dispersion)? + seconds(delay)? / 2.0;
        Ok(Self {
            correction_ns: (seconds(correction)? * 1e9) as i64,
            error: Duration::try_from_secs_f64(error).map_err(|_| unreadable())?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn report(leap: &str) -> String {
        format!("7F000001,127.0.0.1,2,1799.5,-0.25,0.0,0.0,1.5,0.0,0.1,0.5,0.125,64.0,{leap}")
    }

    #[test]
    fn the_error_is_the_dispersion_and_half_the_delay() {
        let expected = Tracking { correction_ns: -250_000_000, error: Duration::from_millis(375) };
        assert_eq!(Tracking::parse(&report("Normal")).unwrap(), expected);
    }

    #[test]
    fn only_a_synchronised_chrony_gives_a_bound() {
        for line in [&report("Not synchronised"), &report("Insert second"), "506 Cannot talk"] {
            assert!(Tracking::parse(line).is_err(), "{line}");
        }
    }
}
