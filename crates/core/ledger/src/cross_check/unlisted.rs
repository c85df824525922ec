//! Writes whose keys no memo lists: users' keys, and the action log.
//!
//! A general transaction's memo says how many users' keys it wrote, and as many versions must have its
//! timestamp. But old versions and deletions are garbage-collected. So that count is checked only for
//! recent history, which must reach back as far as any recovered range may have lost a write.
//!
//! ```text
//!   nothing was lost ───────────────┤ lost_after           something may be lost
//!   present values need records ─┤ counted_after     every version is counted
//! ```
//!
//! If it does not reach that far, nothing can show that the transactions are whole, and they are *in doubt*.
//! So is one that read a key without writing it, while a range with users' keys may have lost writes.

use std::sync::Arc;

use tally_types::{Descriptor, Span, Timestamp};

use crate::{actions, keys, user_keys};

/// What the ranges of a recovered cluster may have lost, of the writes that no memo lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exposure {
    /// A general transaction after this moment may have lost its record, or some of its keys.
    pub keys_after: Option<Timestamp>,
    /// A change to an account after this moment may have lost its row in the action log.
    actions_after: Option<Timestamp>,
    /// What was read of users' keys after this moment may have been lost since.
    reads_after: Option<Timestamp>,
}

impl Exposure {
    /// `ranges` are all the cluster's. Its own history began at `began`: any before that was restored,
    /// and so has no old versions of users' keys, and may be older than the action log.
    pub fn new(ranges: &[Arc<Descriptor>], began: Timestamp) -> Self {
        let lost_after = |span: Span| {
            let holders = ranges.iter().filter(|it| it.span.overlaps(&span));
            holders.filter_map(|it| it.lost_after).min().map(|after| after.max(began))
        };
        let records = Span::of_prefix(user_keys::keys::RECORD_PREFIX);
        let of_general = [keys::span(), user_keys::keys::span(), records];
        Self {
            keys_after: of_general.into_iter().filter_map(lost_after).min(),
            actions_after: lost_after(actions::span_of_accounts()),
            reads_after: lost_after(user_keys::keys::span()),
        }
    }

    /// Whether the transaction at `at` has lost such a write. Versions of users' keys were counted
    /// after `counted_after`.
    pub(super) fn is_torn(&self, at: Timestamp, traces: Traces, counted_after: Timestamp) -> bool {
        let needs_action = traces.is_change && self.actions_after.is_some_and(|after| at > after);
        let is_counted = at > counted_after;
        (needs_action && !traces.is_in_action_log) || (is_counted && traces.missing_keys != 0)
    }

    /// If what was found at `at` casts doubt on general transactions, the last moment that it leaves certain.
    pub(super) fn certain_through(
        &self,
        at: Timestamp,
        traces: Traces,
        counted_after: Timestamp,
    ) -> Option<Timestamp> {
        let may_rest_on_loss =
            traces.read_other_keys && self.reads_after.is_some_and(|after| after < at);
        // A deletion that lost its record leaves no trace. Any use of users' keys makes one possible.
        let uncounted = self.keys_after.filter(|after| traces.is_general && *after < counted_after);
        uncounted.or(may_rest_on_loss.then(|| at.previous()))
    }
}

/// What was found with one timestamp.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Traces {
    /// The record of a general transaction, or a user's key.
    pub is_general: bool,
    /// How many users' keys the records say were written, less the versions that were found.
    pub missing_keys: i64,
    /// It read users' keys that it did not write.
    pub read_other_keys: bool,
    pub is_change: bool,
    pub is_in_action_log: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    const AFTER_10: Exposure = Exposure {
        keys_after: Some(Timestamp(10)),
        actions_after: Some(Timestamp(10)),
        reads_after: None,
    };

    #[test]
    fn a_change_needs_its_row_unless_it_may_be_older_than_the_action_log() {
        let lacks_row = |(at, is_in_action_log)| {
            let traces = Traces { is_change: true, is_in_action_log, ..Traces::default() };
            AFTER_10.is_torn(Timestamp(at), traces, Timestamp::MAX)
        };
        assert_eq!([(10, false), (11, false), (12, true)].map(lacks_row), [false, true, false]);
    }
}
