//! Decides when a restarted node has every replica that it should, and so may report ready.
//!
//! No vote rests on this: each range decides for itself what the node's store is worth. But an
//! operator goes by it to take the next disk away, and a store that a range has not admitted is no
//! witness against a volume that is rolled back. So a node on a new store must know *all* the ranges
//! that count on it. The directory lists them after a [roll call](tally_types::RollCall) of the
//! leaseholders, or at once for a node that it has never heard of.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{RangeId, Span, Uptime};

use crate::rejoin::directory_membership::DirectoryMembership;

/// Leaders send a heartbeat to every voter. If none has named a missing replica for this long, no
/// replica is missing.
const NONE_MISSING_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub(crate) struct Recovery {
    /// The ranges that count on the node, and that it has yet to catch up in. `None` until the
    /// directory has listed them.
    lacking: Option<Vec<(RangeId, Span)>>,
    began: Uptime,
    /// When a heartbeat last came for each voting replica that the node did not have.
    missed: BTreeMap<RangeId, Uptime>,
    pub directory_membership: DirectoryMembership,
    /// Whether this incarnation has been ready. It says that it is only once this is set.
    pub has_been_ready: bool,
}

impl Recovery {
    pub fn new(was_ready: bool, now: Uptime) -> Self {
        Self {
            lacking: was_ready.then(Vec::new),
            began: now,
            missed: BTreeMap::new(),
            directory_membership: DirectoryMembership::Unknown,
            has_been_ready: false,
        }
    }

    /// Whether the node may have ranges still to get back. A range with no leader sends no
    /// heartbeats, so only the directory can say that there are none.
    pub fn lacks_ranges(&self) -> bool {
        self.lacking.as_ref().is_none_or(|lacking| !lacking.is_empty())
    }

    /// Has the node ask the directory for its ranges, as a new store does.
    pub fn forget_ranges(&mut self) {
        self.lacking = None;
    }

    /// Takes the directory's list of the node's ranges. Keys that an earlier list left out are new to
    /// the node, and are not waited for, or a stream of moves could keep the node from being ready.
    /// A range that has split off is waited for, since it may have left before the store's admission.
    pub fn expect(&mut self, mut ranges: Vec<(RangeId, Span)>) {
        if let Some(lacking) = &self.lacking {
            ranges.retain(|(_, span)| lacking.iter().any(|(_, earlier)| earlier.overlaps(span)));
        }
        self.lacking = Some(ranges);
    }

    /// Stops waiting for the ranges that the node has caught up in, unless they have lost keys since
    /// they were listed. `caught_up` gives the span of such a range.
    pub fn review<'a>(&mut self, caught_up: impl Fn(RangeId) -> Option<&'a Span>) {
        if let Some(lacking) = &mut self.lacking {
            lacking.retain(|(range, span)| caught_up(*range).is_none_or(|now| now.end < span.end));
        }
    }

    /// Notes a heartbeat for a voting replica that the node does not have.
    pub fn missed(&mut self, range: RangeId, now: Uptime) {
        self.missed.insert(range, now);
    }

    /// Notes that the node has applied the split that made `range`. That range's first heartbeat
    /// often comes a moment earlier, and is no sign that any other replica is missing.
    pub fn split_off(&mut self, range: RangeId) {
        if self.has_been_ready {
            self.missed.remove(&range);
        }
    }

    /// Forgets the heartbeats that no longer count.
    pub fn expire(&mut self, now: Uptime) {
        self.missed.retain(|_, last| now - *last <= NONE_MISSING_AFTER);
    }

    /// Whether, as far as the node can tell, it has a replica of every range that it votes in, and
    /// knows whether it is a member of the directory's range.
    pub fn is_complete(&self, now: Uptime) -> bool {
        !self.lacks_ranges()
            && self.missed.values().chain([&self.began]).all(|it| now - *it > NONE_MISSING_AFTER)
            && self.directory_membership == DirectoryMembership::Known
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Key, Position};

    use super::*;

    fn listed(range: u8, end: u8) -> (RangeId, Span) {
        let [start, end] = [range, end].map(|byte| Position::of(Key::new(&[byte])));
        (RangeId(range.into()), Span { start, end })
    }

    fn catch_up(recovery: &mut Recovery, (range, span): &(RangeId, Span)) {
        recovery.review(|asked| (asked == *range).then_some(span));
    }

    #[test]
    fn a_lost_disk_waits_for_the_ranges_that_are_on_every_list() {
        let [kept, confirmed, left, new] = [1, 2, 3, 4].map(|range| listed(range, range + 1));
        let mut recovery = Recovery::new(false, Uptime::ZERO);
        assert!(recovery.lacks_ranges());
        recovery.expect(vec![kept.clone(), confirmed.clone(), left]);
        catch_up(&mut recovery, &confirmed);
        recovery.expect(vec![kept.clone(), confirmed, new]);
        assert!(recovery.lacks_ranges());
        catch_up(&mut recovery, &kept);
        assert!(!recovery.lacks_ranges());
    }

    #[test]
    fn a_lost_disk_waits_for_both_halves_of_a_range_that_splits_meanwhile() {
        let (whole, left, right) = (listed(1, 3), listed(1, 2), listed(2, 3));
        let mut recovery = Recovery::new(false, Uptime::ZERO);
        recovery.expect(vec![whole]);
        catch_up(&mut recovery, &left);
        assert!(recovery.lacks_ranges());
        recovery.expect(vec![left.clone(), right.clone()]);
        catch_up(&mut recovery, &left);
        assert!(recovery.lacks_ranges());
        catch_up(&mut recovery, &right);
        assert!(!recovery.lacks_ranges());
    }
}
