//! Decides when a restarted node has every replica that it should, and so may report ready.
//!
//! No vote rests on this: each range decides for itself what the node's store is worth. But an
//! operator goes by it to take the next disk away, and a store that a range has not admitted is no
//! witness against a volume that is rolled back. So a node on a new store must know *all* the ranges
//! that count on it. The directory lists them after a [roll call](tally_types::RollCall) of the
//! leaseholders, or at once for a node that it has never heard of.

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
    /// Whether this incarnation has been ready. It says that it is only once this is set.
    pub has_been_ready: bool,
}

impl Recovery {
    pub fn new(was_ready: bool, now: Uptime) -> Self {
        Self {
            lacking: was_ready.then(BTreeSet::new),
            missed: now,
            directory_membership: DirectoryMembership::Unknown,
            has_been_ready: false,
        }
    }

    /// Whether the node may have ranges still to get back. A range with no leader sends no
    /// heartbeats, so only the directory can say that there are none.
    pub fn lacks_ranges(&self) -> bool {
        self.lacking.as_ref().is_none_or(|lacking| !lacking.is_empty())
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
        !self.lacks_ranges()
            && now - self.missed > NONE_MISSING_AFTER
            && self.directory_membership == DirectoryMembership::Known
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_disk_waits_for_the_ranges_that_are_on_every_list() {
        let [kept, confirmed, left, new] = [1, 2, 3, 4].map(RangeId);
        let mut recovery = Recovery::new(false, Uptime::ZERO);
        assert!(recovery.lacks_ranges());
        recovery.expect(vec![kept, confirmed, left]);
        recovery.review(|range| range == confirmed);
        recovery.expect(vec![kept, confirmed, new]);
        assert!(recovery.lacks_ranges());
        recovery.review(|range| range == kept);
        assert!(!recovery.lacks_ranges());
    }
}
