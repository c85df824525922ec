//! Getting a lane of timestamps for a new store, and freeing the lanes of the node's earlier stores.
//!
//! A store that may have forgotten cannot know which timestamps its node gave out. So it takes no
//! writes until the directory has granted it a lane that no other store holds
//! ([`LaneTable`](tally_range::LaneTable)). That needs the directory's range, and no other. The request
//! and the grant ride on reports, so a lost reply is made good by the next.
//!
//! The log of some range bounds every timestamp that has committed. So the store asks for a roll call,
//! which tells it the highest such bound, and catches up in all its ranges. Those have then admitted it,
//! and a store that it replaced can commit nothing more. Only then does it free the earlier lanes.
//!
//! A store asks for neither until a leader has vouched for it. Before that its generation can rise, and
//! nothing would stop a process that it replaced.

use std::time::Duration;

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};
use tally_range::Host;
use tally_txn::{TimestampAllocator, TimestampBlocks};
use tally_types::{
    LaneGrant, LaneRequest, LaneResponse, RangeId, Span, Timestamp, Uptime,
    testhooks::{Bug, planted},
};

use super::StoreGuard;
use crate::{rejoin::lacking::LackingRanges, replicas::table::ReplicaTable};

/// The operator is told of a store that has asked for a lane for this long.
const GRANT_WARNING: Duration = Duration::from_secs(3);

/// What the log records about the timestamps of one store.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TimestampRecord {
    /// See [`LaneRequest::ticket`].
    ticket: u64,
    pub(super) grant: Option<LaneGrant>,
    /// The timestamps that the store may have given out. See `timestamps.rs`.
    pub(super) blocks: TimestampBlocks,
}

impl TimestampRecord {
    /// For a new store, which has no lane.
    pub fn new(rng: &mut impl Rng) -> Self {
        Self { ticket: rng.random(), grant: None, blocks: TimestampBlocks::default() }
    }

    /// Has a new incarnation's allocator go on from the earlier ones.
    pub(super) fn bequeath(&self, allocator: &mut TimestampAllocator) {
        allocator.inherit(&self.blocks);
        if let Some(grant) = self.grant {
            allocator.enter(grant);
        }
    }
}

/// One incarnation's dealings with the directory over lanes.
#[derive(Debug, Default)]
pub(crate) struct LaneKeeper {
    /// When a report first had a request.
    asked_at: Option<Uptime>,
    /// The directory's last word.
    response: LaneResponse,
    /// The ranges in which an earlier store might still commit.
    lacking: LackingRanges,
    /// The highest timestamp in any range's log, as far as roll calls have said.
    heard_of: Timestamp,
    /// See [`LaneRequest::earlier_stores_reached`].
    earlier_stores_reached: Option<Timestamp>,
}

impl LaneKeeper {
    /// How many lanes have no holder, if the directory has said.
    pub fn free(&self) -> Option<u16> {
        self.response.free
    }

    pub fn wants_roll_call(&self) -> bool {
        self.response.has_lanes_to_free && self.earlier_stores_reached.is_none()
    }

    /// Takes the result of a roll call: the node's ranges, and the highest timestamp in any range's log.
    pub fn hear_roll_call(&mut self, ranges: Vec<(RangeId, Span)>, highest_logged: Timestamp) {
        self.lacking.expect(ranges);
        self.heard_of = self.heard_of.max(highest_logged);
    }
}

impl StoreGuard {
    /// The store's lane, once it has one.
    pub fn lane(&self) -> Option<LaneGrant> {
        self.identity.timestamps().grant
    }

    /// Whether the node has a replica, and no lane to lead it with.
    pub fn lacks_lane(&self, replicas: &ReplicaTable) -> bool {
        self.lane().is_none() && replicas.len() > 0
    }

    /// Whether the node's first request for a lane is due.
    pub fn should_ask_for_lane(&self, replicas: &ReplicaTable) -> bool {
        self.lanes.asked_at.is_none() && self.lacks_lane(replicas) && self.identity.is_vouched()
    }

    /// Whether the node has waited for its lane for longer than a grant takes.
    pub fn is_denied_lane(&self, replicas: &ReplicaTable, now: Uptime) -> bool {
        self.lacks_lane(replicas) && self.lanes.asked_at.is_some_and(|at| now - at > GRANT_WARNING)
    }

    /// The request for the next report.
    pub fn take_lane_request(&mut self, now: Uptime) -> Option<LaneRequest> {
        let unbounded = planted(Bug::LaneFreedWithNoBound).then_some(Timestamp::ZERO);
        if !self.identity.is_vouched() {
            return None;
        }
        self.lanes.asked_at.get_or_insert(now);
        Some(LaneRequest {
            ticket: self.identity.timestamps().ticket,
            generation: self.identity.mark().generation,
            earlier_stores_reached: unbounded.or(self.lanes.earlier_stores_reached),
        })
    }

    /// Takes the directory's word, and returns the grant that the store must enter, if there is a new one.
    /// A grant has committed, so even a deposed directory leader's word for it is good.
    pub fn hear_of_lanes(&mut self, response: LaneResponse) -> Option<LaneGrant> {
        self.lanes.response = response;
        let record = self.identity.timestamps();
        response.grant.filter(|it| it.ticket == record.ticket && Some(*it) != record.grant)
    }

    /// No tenure may be lent, or it would go on stamping in the old lane.
    pub fn enter_lane(&mut self, grant: LaneGrant, host: &mut Host) {
        self.identity.timestamps_mut().grant = Some(grant);
        host.timestamps.enter(grant);
        self.identity.save_in_log(&mut host.out.log);
    }

    /// Bounds the timestamps of the node's earlier stores, once this one has caught up in all its ranges.
    pub fn review_earlier_lanes(&mut self, replicas: &ReplicaTable) {
        self.lanes.lacking.review(|range| replicas.caught_up_span(range));
        if self.lanes.earlier_stores_reached.is_none() && !self.lanes.lacking.any() {
            self.lanes.earlier_stores_reached =
                Some(self.lanes.heard_of.max(replicas.highest_logged()));
        }
    }
}
