//! What is still promised once a clock has lied, as a change to the history that gets checked.
//!
//! The checkers stay as strict as ever. They are only not told when the requests of that time
//! began, so they cannot hold them to real-time order. Every outcome, decline, audit and scan must
//! still agree with one order of timestamps.

use std::time::Duration;

use tally_checker::{Event, Failure, Op};
use tally_types::Timestamp;

/// How clocks have lied in one run.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lies {
    /// The most that any clock was fast by.
    pub furthest_ahead: Duration,
    /// Until this true time, every clock was honest.
    pub since: Timestamp,
    /// From this true time on, the clocks are honest and all that they stamped has passed.
    pub until: Timestamp,
    /// Whether a node restarted with its clock behind one that had served. It may then have
    /// forgotten a lease that it had promised.
    pub met_restart: bool,
}

impl Lies {
    /// The event as it must be judged; `None` if nothing is promised of it.
    pub fn excuse(&self, event: Event) -> Option<Event> {
        if event.start > self.until.0 {
            return Some(event);
        }
        let rests_on_lease =
            matches!(event.op, Op::Read { .. } | Op::Statement { .. } | Op::Seen { .. });
        if rests_on_lease && self.met_restart {
            return None;
        }
        // A write whose client gave up is still under way, and a lying clock may yet stamp it.
        let is_in_doubt = matches!(
            event.op,
            Op::Open { answer: Err(Failure::Unknown), .. }
                | Op::Transfer { answer: Err(Failure::Unknown), .. }
                | Op::Act { answer: Err(Failure::Unknown), .. }
        );
        let ended_before_the_lies = event.end < self.since.0 && !is_in_doubt;
        Some(if ended_before_the_lies { event } else { Event { start: 0, ..event } })
    }
}
