//! Decides when a restarted node has every replica that it should, and so may report ready.
//!
//! An operator goes by this to take the next node down. No vote rests on it: each range decides for
//! itself what this node's store is worth.

use std::{collections::BTreeSet, time::Duration};

use tally_types::{RangeId, Uptime};

use crate::rejoin::directory_membership::DirectoryMembership;

/// Leaders send a heartbeat to every voter. If none has named a missing replica for this long, no
/// replica is missing.
const NONE_MISSING_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Recovery {
    /// The ranges that count on the node, and that it has yet to catch up in. `None` until the
    /// directory has listed them.
    lacking: Option<BTreeSet<RangeId>>,
    /// When a heartbeat last came for a voting replica that the node does not have.
    missed: Uptime,
    pub directory_membership: DirectoryMembership,
}

impl Recovery {
    pub fn new(now: Uptime) -> Self {
        Self { lacking: None, missed: now, directory_membership: DirectoryMembership::Unknown }
    }

    /// Whether the directory has listed the node's ranges. A range with no leader sends no
    /// heartbeats, so only the directory can say that the node lacks none.
    pub fn has_list(&self) -> bool {
        self.lacking.is_some()
    }

    /// Whether the node is known to have ranges still to catch up in.
    pub fn lacks_ranges(&self) -> bool {
        self.lacking.as_ref().is_some_and(|lacking| !lacking.is_empty())
    }

    /// Takes the directory's list of the node's ranges. A range that an earlier list left out is
    /// new to the node, and is not waited for, or a stream of moves could keep the node from being
    /// ready.
    pub fn expect(&mut self, mut ranges: Vec<RangeId>) {
        ranges.retain(|range| self.lacking.as_ref().is_none_or(|all| all.contains(range)));
        self.lacking = Some(BTreeSet::from_iter(ranges));
    }

    /// Stops waiting for the ranges that the node has caught up in.
    pub fn review(&mut self, is_caught_up: impl Fn(RangeId) -> bool) {
        if let Some(lacking) = &mut self.lacking {
            lacking.retain(|range| !is_caught_up(*range));
        }
    }

    /// Notes a heartbeat for a voting replica that the node does not have.
    pub fn missed(&mut self, now: Uptime) {
        self.missed = now;
    }

    /// Whether, as far as the node can tell, it has a replica of every range that it votes in, and
    /// knows whether it is a member of the directory's range.
    pub fn is_complete(&self, now: Uptime) -> bool {
        self.has_list()
            && !self.lacks_ranges()
            && now - self.missed > NONE_MISSING_AFTER
            && self.directory_membership == DirectoryMembership::Known
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_node_waits_for_the_ranges_that_are_on_every_list() {
        let [kept, confirmed, left, new] = [1, 2, 3, 4].map(RangeId);
        let mut recovery = Recovery::new(Uptime::ZERO);
        assert!(!recovery.has_list());
        recovery.expect(vec![kept, confirmed, left]);
        recovery.review(|range| range == confirmed);
        recovery.expect(vec![kept, confirmed, new]);
        assert!(recovery.lacks_ranges());
        recovery.review(|range| range == kept);
        assert!(!recovery.lacks_ranges());
    }
}
