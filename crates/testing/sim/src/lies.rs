//! What is still promised once a clock has lied, as a change to the history that gets checked.
//!
//! The checkers stay as strict as ever. They are only not told when the requests of that time
//! began, so they cannot hold them to real-time order. Every outcome, decline, audit and scan must
//! still agree with one order of timestamps.

use std::time::Duration;

use tally_checker::{Act, Event, Failure, Legs, Op, TransferId};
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
    /// The events as they must be judged.
    pub fn excuse_all(&self, events: &[Event]) -> Vec<Event> {
        events.iter().filter_map(|event| self.excuse(event, events)).collect()
    }

    /// The event as it must be judged; `None` if nothing is promised of it.
    fn excuse(&self, event: &Event, events: &[Event]) -> Option<Event> {
        if event.start > self.until.0 {
            let mut event = event.clone();
            // An ordered batch that is sent again repeats the timestamps that it got the first time.
            if let Op::Sequence { timestamps } = &mut event.op {
                timestamps.retain(|(id, _)| !self.may_have_stamped(*id, events));
            }
            return Some(event);
        }
        let rests_on_lease =
            matches!(event.op, Op::Read { .. } | Op::Statement { .. } | Op::Seen { .. });
        let rests_on_clocks = matches!(event.op, Op::Sequence { .. }) && event.end >= self.since.0;
        if rests_on_lease && self.met_restart || rests_on_clocks {
            return None;
        }
        let ended_before_the_lies = event.end < self.since.0 && !self.is_under_way(event, events);
        Some(Event { start: if ended_before_the_lies { event.start } else { 0 }, ..event.clone() })
    }

    /// Whether a request that may have given `id` its outcome was under way while clocks lied.
    fn may_have_stamped(&self, id: TransferId, events: &[Event]) -> bool {
        let is_it = |(write, answer): &(Write, _)| {
            matches!(write, Write::Act(sent, ..) if *sent == id) && *answer != Err(Failure::Refused)
        };
        events.iter().any(|event| {
            event.start <= self.until.0
                && writes_of(&event.op).iter().any(is_it)
                && (event.end >= self.since.0 || self.is_under_way(event, events))
        })
    }

    /// Whether `event` is a write whose client gave up, and whose outcome nobody had learnt by the
    /// first lie. A lying clock may then have stamped it.
    fn is_under_way(&self, event: &Event, events: &[Event]) -> bool {
        let before = events.iter().filter(|other| other.end < self.since.0);
        let learnt = |write| before.clone().any(|it| writes_of(&it.op).contains(&(write, Ok(()))));
        let mut writes = writes_of(&event.op).into_iter();
        writes.any(|(write, answer)| answer == Err(Failure::Unknown) && !learnt(write))
    }
}

/// What tells one write from another.
#[derive(Clone, Copy, PartialEq)]
enum Write<'a> {
    Open(u64),
    Act(TransferId, Act, &'a Legs),
}

/// The writes that an operation makes or finds, and whether it learnt their outcomes.
fn writes_of(op: &Op) -> Vec<(Write<'_>, Result<(), Failure>)> {
    vec![match op {
        Op::Open { account, answer, .. } => (Write::Open(*account), answer.map(drop)),
        Op::Transfer { id, legs, answer } => (Write::Act(*id, Act::Pay, legs), answer.map(drop)),
        Op::Lookup { id, legs, answer: Some(_) } => (Write::Act(*id, Act::Pay, legs), Ok(())),
        Op::Act { id, act, legs, answer } => (Write::Act(*id, *act, legs), answer.map(drop)),
        Op::Send { requests, answer } => {
            let answer = answer.as_ref().map(drop).map_err(|failure| *failure);
            return requests
                .iter()
                .map(|it| (Write::Act(it.id, it.act, &it.legs), answer))
                .collect();
        }
        _ => return Vec::new(),
    }]
}

#[cfg(test)]
mod tests {
    use tally_checker::Outcome;

    use super::*;

    #[test]
    fn a_write_in_doubt_is_excused_only_if_it_was_not_settled_before_the_first_lie() {
        let lies = Lies { since: Timestamp(100), until: Timestamp(200), ..Lies::default() };
        let try_ending = |end, answer| {
            let op =
                Op::Transfer { id: TransferId { payer: 1, id: 7 }, legs: Legs::default(), answer };
            Event { start: end - 5, end, op }
        };
        let first_start = |retry_ends| {
            let outcome = Outcome { timestamp: 1, declined: None, blamed: None };
            let tries =
                [try_ending(20, Err(Failure::Unknown)), try_ending(retry_ends, Ok(outcome))];
            lies.excuse_all(&tries)[0].start
        };
        assert_eq!([first_start(99), first_start(101)], [15, 0]);
    }

    #[test]
    fn a_later_batch_keeps_its_order_except_for_what_a_lying_clock_may_have_stamped() {
        let lies = Lies { since: Timestamp(10), until: Timestamp(20), ..Lies::default() };
        let id = |id| TransferId { payer: 1, id };
        let failed = |number, start, failure| {
            let op = Op::Transfer { id: id(number), legs: Legs::new(), answer: Err(failure) };
            Event { start, end: start + 1, op }
        };
        let sequence = |numbers: &[u64]| {
            let timestamps = numbers.iter().map(|number| (id(*number), 0)).collect();
            Event { start: 30, end: 31, op: Op::Sequence { timestamps } }
        };
        let events = [
            failed(1, 5, Failure::Unknown),
            failed(2, 15, Failure::Unknown),
            failed(3, 15, Failure::Refused),
            failed(4, 25, Failure::Unknown),
            sequence(&[1, 2, 3, 4]),
        ];
        assert_eq!(lies.excuse_all(&events).pop(), Some(sequence(&[3, 4])));
    }
}
