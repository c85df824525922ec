//! Decides when a restarted node has every replica that it should, and so may report ready.
//!
//! No vote rests on this: each range decides for itself what the node's store is worth. But an
//! operator goes by it to take the next disk away, and a store that a range has not admitted is no
//! witness against a volume that is rolled back. So a node on a new store must know *all* the ranges
//! that count on it. The directory lists them after a [roll call](tally_types::RollCall) of the
//! leaseholders, or at once for a node that it has never heard of.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{Map, NodeId, RangeId, Uptime};

use crate::rejoin::{directory_membership::DirectoryMembership, lacking::LackingRanges};

/// Leaders send a heartbeat to every voter. If none has named a missing replica for this long, no
/// replica is missing.
const NONE_MISSING_AFTER: Duration = Duration::from_millis(500);
/// The members of a range trade heartbeats even with no leader, ten times a second.
const SILENT_AFTER: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(crate) struct Recovery {
    pub lacking: LackingRanges,
    began: Uptime,
    /// When a heartbeat last came for each voting replica that the node did not have.
    missed: BTreeMap<RangeId, Uptime>,
    /// When each peer last answered a heartbeat.
    heard: Map<NodeId, Uptime>,
    pub directory_membership: DirectoryMembership,
    /// Whether this incarnation has been ready. It says that it is only once this is set.
    pub has_been_ready: bool,
}

impl Recovery {
    pub fn new(was_ready: bool, now: Uptime) -> Self {
        Self {
            lacking: if was_ready { LackingRanges::NONE } else { LackingRanges::default() },
            began: now,
            missed: BTreeMap::new(),
            heard: Map::default(),
            directory_membership: DirectoryMembership::Unknown,
            has_been_ready: false,
        }
    }

    /// Whether the node may have ranges still to get back.
    pub fn lacks_ranges(&self) -> bool {
        self.lacking.any()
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

    pub fn hear(&mut self, peer: NodeId, now: Uptime) {
        self.heard.insert(peer, now);
    }

    /// Whether a range that needs `peer` would be waiting for it.
    pub fn is_silent(&self, peer: NodeId, now: Uptime) -> bool {
        self.heard.get(&peer).is_none_or(|last| now - *last > SILENT_AFTER)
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
