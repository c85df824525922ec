//! A round of placement, packed up so that any thread can run it.
//!
//! Placement reads every range, which in a large cluster takes far too long for the node's thread. So
//! would copying the range table for it. Placement therefore has a range table of its own, which goes out
//! with each round and comes back with the result, and the directory leader only notes what it hears
//! meanwhile.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{RangeId, RangeStatus, Route, Uptime};

use crate::{
    Policy, RegionLimits,
    change_queue::Proposal,
    node_table::REPORT_TTL,
    placement::{self, ChangeKind, Freedom, NodeView, RangeView, Spread, View},
    range_table::{RangeEntry, RangeTable},
};

/// Something that the directory leader has heard of a range.
#[derive(Debug)]
pub enum News {
    Route(Route),
    Status(RangeStatus),
}

/// All that placement needs to plan once. [`Self::run`] depends on nothing else.
#[derive(Debug)]
pub struct PlacementRound {
    /// When the directory leader began, so that no successor takes the result for its own.
    pub(crate) directory_leader: Uptime,
    pub(crate) policy: Policy,
    pub(crate) now: Uptime,
    /// The time since the last round.
    pub(crate) elapsed: Duration,
    /// The ranges as of the last round.
    pub(crate) ranges: RangeTable,
    /// What has been heard since, and when.
    pub(crate) news: Vec<(Uptime, News)>,
    /// `None` while the directory leader warms up. The round then only takes in the news.
    pub(crate) nodes: Option<Vec<NodeView>>,
    pub(crate) regions: RegionLimits,
    pub(crate) anchor_zone: Option<u16>,
    pub(crate) is_redealing: bool,
    /// The changes under way.
    pub(crate) pending: BTreeMap<RangeId, ChangeKind>,
    /// The ranges that an operator has placed, or whose last change has failed.
    pub(crate) restricted: BTreeMap<RangeId, Freedom>,
}

/// The result of a [`PlacementRound`].
#[derive(Debug)]
pub struct Placed {
    pub(crate) directory_leader: Uptime,
    pub(crate) ranges: RangeTable,
    pub(crate) anchor_zone: Option<u16>,
    pub(crate) spread: Spread,
    /// The most urgent first.
    pub(crate) proposals: Vec<Proposal>,
}

impl PlacementRound {
    /// Plans. That takes a few microseconds for each range.
    pub fn run(mut self) -> Placed {
        for (at, news) in std::mem::take(&mut self.news) {
            match news {
                News::Route(route) => self.ranges.learn(at, &route),
                News::Status(status) => self.ranges.record_status(at, 0, status),
            }
        }
        // Only the directory leader's own table is stored.
        self.ranges.take_changed(usize::MAX);
        self.ranges.age(self.elapsed, self.policy.merge_after);
        self.ranges.forget_displaced(self.now, self.policy.hold);
        let (mut anchor_zone, mut spread, mut proposals) = (None, Spread::Done, Vec::new());
        if let Some(nodes) = self.nodes.take() {
            let ranges = self.ranges.iter().map(|entry| self.view_of(entry)).collect();
            let view = View {
                nodes,
                ranges,
                regions: self.regions.clone(),
                anchor_zone: self.anchor_zone,
                is_redealing: self.is_redealing,
            };
            let plan = placement::plan(&self.policy, &view);
            (anchor_zone, spread) = (plan.anchor_zone, plan.spread);
            proposals.extend(plan.changes.into_iter().map(|(change, cause)| {
                if let ChangeKind::Lease(to) = change.kind {
                    self.ranges.note_lease_asked(change.range, to);
                }
                let entry = self.ranges.get(change.range).expect("it was in the view");
                let is_manual = self.restricted.contains_key(&change.range);
                Proposal::new(change, cause, &entry.status.route, is_manual)
            }));
        }
        Placed {
            directory_leader: self.directory_leader,
            ranges: self.ranges,
            anchor_zone,
            spread,
            proposals,
        }
    }

    fn view_of<'a>(&'a self, entry: &'a RangeEntry) -> RangeView<'a> {
        RangeView {
            status: &entry.status,
            usage: entry.usage,
            hot_key: entry.hot_key.as_ref().map(|(key, _)| key),
            pending: self.pending.get(&entry.descriptor().id),
            freedom: self.freedom(entry),
            age: self.now - entry.split_at,
            lease_age: entry.lease_moved_at.map_or(Duration::MAX, |at| self.now - at),
            displaced: entry.displaced,
        }
    }

    fn freedom(&self, entry: &RangeEntry) -> Freedom {
        let is_recent = |at: Option<Uptime>| at.is_some_and(|at| self.now < at + self.policy.rest);
        if entry.reported.is_none_or(|at| self.now - at > REPORT_TTL) {
            Freedom::Stuck
        } else if let Some(freedom) = self.restricted.get(&entry.descriptor().id) {
            *freedom
        } else if is_recent(entry.moved_at) {
            Freedom::JustMoved
        } else if is_recent(entry.lease_moved_at) {
            Freedom::LeaseJustMoved
        } else {
            Freedom::Free
        }
    }
}
