//! Writes that no memo lists, and that a revived range may have lost: users' keys, and the action log.
//!
//! A resumed range's descriptor has the highest timestamp that its log had kept. A general transaction
//! above that is *in doubt*, until a write at or after its timestamp shows that users' keys got that far.
//!
//! ```text
//!   kept ──────┤ high      in doubt      ┊ not yet resumed      in doubt, until the next write
//! ```
//!
//! Left out: nothing says when a range resumed. Its generation gives only a moment at which it had
//! not, so a write after the recovery ends the doubt about all that came after that moment. A later split,
//! merge or move raises `high`. And all users' keys are judged together, since a range that was idle looks
//! like one that was behind. `journal/bug-157-torn-by-survivors.md` has the cases.

use std::time::Duration;

use tally_types::{Descriptor, Span, Timestamp};

use crate::{actions, user_keys};

/// A log is not in the order of timestamps, so a lost write may be stamped below one that was kept.
/// A leaseholder's floor follows its clock much more closely than this.
const DISORDER: Duration = Duration::from_secs(1);

/// General transactions that may have lost users' keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Doubt {
    /// How many.
    pub count: u64,
    /// The timestamp of the earliest.
    pub first: Timestamp,
}

/// What was found with one timestamp.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traces {
    pub is_general: bool,
    /// A user's key, or anything else in a revived range that has users' keys.
    pub is_beside_keys: bool,
    pub is_change: bool,
    pub is_in_action_log: bool,
}

/// Judges timestamps, in order.
#[derive(Debug, Default)]
pub(super) struct Unlisted {
    /// The revived ranges that have users' keys.
    spans: Vec<Span>,
    /// The lowest and the highest `high` of those.
    highs: Option<(Timestamp, Timestamp)>,
    /// No user's key was written between the loss and this moment.
    closed_until: Timestamp,
    /// Up to `closed_until`, and after it.
    doubts: [Option<Doubt>; 2],
    first_at_risk: Option<Timestamp>,
    /// If a part of the action log was revived, a moment after which every change should be in it.
    logged_after: Option<Timestamp>,
}

impl Unlisted {
    pub fn new(ranges: &[&Descriptor]) -> Self {
        let holding = |span: Span| ranges.iter().filter(move |it| it.span.overlaps(&span));
        let revived = |span| holding(span).filter(|it| it.revivals() > 0);
        let keys = user_keys::keys::span;
        let highs = || revived(keys()).map(|it| it.ancestry.high);
        Self {
            spans: revived(keys()).map(|it| it.span.clone()).collect(),
            highs: highs().min().zip(highs().max()),
            closed_until: holding(keys()).map(|it| it.resumed_after()).min().unwrap_or_default(),
            logged_after: revived(actions::span_of_accounts()).map(|it| it.ancestry.high).min(),
            ..Self::default()
        }
    }

    pub fn is_beside_keys(&self, key: &[u8], at: Timestamp) -> bool {
        self.spans.iter().any(|span| span.contains_at(key, at))
    }

    /// Returns whether it is a change that has lost its row in the action log.
    pub fn judge(&mut self, at: Timestamp, traces: Traces) -> bool {
        if let Some((lowest, highest)) = self.highs {
            if traces.is_general && at + DISORDER > lowest {
                self.first_at_risk.get_or_insert(at);
            }
            let doubt = &mut self.doubts[usize::from(at > self.closed_until)];
            if traces.is_beside_keys {
                *doubt = None;
            } else if traces.is_general && at > highest {
                doubt.get_or_insert(Doubt { count: 0, first: at }).count += 1;
            }
        }
        let Some(after) = self.logged_after.as_mut().filter(|_| traces.is_change) else {
            return false;
        };
        // Books may be older than the action log, but no change after its first row lacks one.
        if traces.is_in_action_log {
            *after = at.min(*after);
        }
        at > *after && !traces.is_in_action_log
    }

    pub fn doubt(&self) -> Option<Doubt> {
        let join = |early: Doubt, late: Doubt| Doubt { count: early.count + late.count, ..early };
        self.doubts.into_iter().flatten().reduce(join)
    }

    pub fn first_at_risk(&self) -> Option<Timestamp> {
        self.first_at_risk
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_needs_its_row_unless_it_may_be_older_than_the_action_log() {
        let mut unlisted = Unlisted { logged_after: Some(Timestamp(10)), ..Unlisted::default() };
        let mut lacks_row = |at, is_in_action_log| {
            let traces = Traces { is_change: true, is_in_action_log, ..Traces::default() };
            unlisted.judge(Timestamp(at), traces)
        };
        let found = [(1, false), (2, true), (3, false), (11, true), (12, false)];
        assert_eq!(found.map(|(at, row)| lacks_row(at, row)), [false, false, true, false, true]);
    }

    #[test]
    fn the_way_back_leads_below_the_range_that_kept_least() {
        let second = |seconds| Timestamp::ZERO + Duration::from_secs(seconds);
        let mut unlisted = Unlisted { highs: Some((second(5), second(9))), ..Unlisted::default() };
        for at in [second(3), second(5).previous(), second(9), second(10)] {
            unlisted.judge(at, Traces { is_general: true, ..Traces::default() });
        }
        assert_eq!(unlisted.doubt(), Some(Doubt { count: 1, first: second(10) }));
        assert_eq!(unlisted.first_at_risk(), Some(second(5).previous()));
    }
}
