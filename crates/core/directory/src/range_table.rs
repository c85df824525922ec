//! The range table: the newest known route to each range, and what its leaseholder has measured.
//!
//! Unlike a client's route cache, the table keeps a range whose *end* is known to be out of date. A
//! range's start never changes, so the entry is still the best route to that start. The entry's
//! history of load is also the first estimate for the new range on its right.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tally_types::{
    Descriptor, Key, Map, NodeId, Position, RangeId, RangeStatus, Route, Span, Timestamp, Uptime,
};

use crate::{
    holdings::{Holding, Holdings},
    placement::Usage,
};

/// What is known of one range.
#[derive(Debug)]
pub struct RangeEntry {
    /// The newest route, and the rest of the last report.
    pub status: RangeStatus,
    /// When the leaseholder last reported, if it has since the route last changed.
    pub reported: Option<Uptime>,
    /// When any leaseholder last reported the range to this directory leader.
    pub heard: Option<Uptime>,
    /// The descriptor was the range's newest at some time after the roll call with this number
    /// began.
    pub roll_call: u64,
    pub usage: Usage,
    /// A key with most of the load, and its share. It outlasts the report that named it, so that
    /// the second split around the key need not wait for a measurement after the first.
    pub hot_key: Option<(Key, f64)>,
    /// When the range last split, or else when this directory leader first heard of it.
    pub split_at: Uptime,
    /// When the range's voters last changed.
    pub moved_at: Option<Uptime>,
    /// When the range's leaseholder last changed.
    pub lease_moved_at: Option<Uptime>,
    /// The node that placement last wanted to have the lease.
    asked_leader: Option<NodeId>,
    /// The node that had the lease before it moved unasked.
    pub displaced: Option<NodeId>,
}

impl RangeEntry {
    pub fn descriptor(&self) -> &Arc<Descriptor> {
        &self.status.route.descriptor
    }

    fn set_descriptor(&mut self, now: Uptime, new: Arc<Descriptor>) {
        let old = std::mem::replace(&mut self.status.route.descriptor, new.clone());
        (self.reported, self.roll_call) = (None, 0);
        if new.voters != old.voters {
            (self.moved_at, self.displaced) = (Some(now), None);
        }
        if new.span != old.span {
            (self.status.size, self.status.load) = (None, None);
            self.usage.forget();
        }
        if new.span.end < old.span.end {
            self.split_at = now;
        }
    }

    /// Gives `right`, which has just split off, its estimated share of the load, and the hot key if
    /// the key is now in `right`.
    fn split_usage(&mut self, right: &Descriptor) -> (Usage, Option<(Key, f64)>) {
        let Some((key, share)) = self.hot_key.take() else {
            return (self.usage.split_off(0.5), None);
        };
        self.usage.catch_up();
        let (with, without) = ((1.0 + share) / 2.0, (1.0 - share) / 2.0);
        if right.span.contains_key(&key) {
            return (self.usage.split_off(with), Some((key, share / with)));
        }
        self.hot_key = Some((key, share / with));
        (self.usage.split_off(without), None)
    }

    fn has_older_leader_than(&self, new: &Route) -> bool {
        let old = &self.status.route;
        (old.term, old.leader.is_some()) < (new.term, new.leader.is_some())
    }

    fn set_leader(&mut self, now: Uptime, new: &Route) {
        let old = &mut self.status.route;
        if old.leader.is_some() && old.leader != new.leader {
            self.lease_moved_at = Some(now);
            let is_voter = |node: &NodeId| old.descriptor.voters.contains(node);
            self.displaced = self.displaced.or(old.leader.filter(is_voter));
        }
        if new.leader.is_some() && [self.asked_leader, self.displaced].contains(&new.leader) {
            // A lease that is back where it was has not moved, and is no reason to go on balancing.
            self.lease_moved_at.take_if(|_| self.displaced == new.leader);
            (self.asked_leader, self.displaced) = (None, None);
        }
        (old.term, old.leader) = (new.term, new.leader);
        self.reported = None;
    }
}

/// For each position, how many more ranges start than end there, unless that is none.
#[derive(Debug, Default)]
struct UnmatchedBounds(BTreeMap<Position, i32>);

impl UnmatchedBounds {
    /// Counts a span once more, or with -1 once less.
    fn count(&mut self, span: &Span, times: i32) {
        for (bound, change) in [(&span.start, times), (&span.end, -times)] {
            let excess = self.0.remove(bound).unwrap_or(0) + change;
            if excess != 0 {
                self.0.insert(bound.clone(), excess);
            }
        }
    }
}

/// Every range, in key order.
#[derive(Debug, Default)]
pub struct RangeTable {
    entries: BTreeMap<Position, RangeEntry>,
    starts: Map<RangeId, Position>,
    /// The ranges whose descriptor has changed, or that are gone, until `take_changed` takes
    /// them.
    changed: BTreeSet<RangeId>,
    /// The highest id that any route has had.
    highest_id: u64,
    holdings: Holdings,
    bounds: UnmatchedBounds,
}

impl RangeTable {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn highest_id(&self) -> RangeId {
        RangeId(self.highest_id)
    }

    pub fn holding(&self, node: NodeId) -> Holding {
        self.holdings.of(node)
    }

    pub fn iter(&self) -> impl Iterator<Item = &RangeEntry> {
        self.entries.values()
    }

    pub fn get(&self, id: RangeId) -> Option<&RangeEntry> {
        self.entries.get(self.starts.get(&id)?)
    }

    /// The range that holds `position`, as far as is known.
    pub fn find(&self, position: &Position) -> Option<&RangeEntry> {
        let (_, entry) = self.entries.range(..=position).next_back()?;
        entry.descriptor().span.contains(position).then_some(entry)
    }

    /// The range that ends at `position`, as far as is known.
    pub fn ending_at(&self, position: &Position) -> Option<&RangeEntry> {
        let (_, entry) = self.entries.range(..position).next_back()?;
        (entry.descriptor().span.end == *position).then_some(entry)
    }

    /// Up to `limit` routes, from the one that holds `position` on.
    pub fn routes(&self, position: &Position, limit: usize) -> Option<Vec<Route>> {
        self.find(position)?;
        Some(self.iter_from(position).take(limit).map(|entry| entry.status.route.clone()).collect())
    }

    /// The ranges from the one that holds `position` on, or from the next if none is known to.
    pub fn iter_from(&self, position: &Position) -> impl Iterator<Item = &RangeEntry> {
        let start = self.find(position).map_or(position, |entry| &entry.descriptor().span.start);
        self.entries.range(start..).map(|(_, entry)| entry)
    }

    /// Whether the ranges cover the key space, with no gap and no overlap.
    pub fn is_whole(&self) -> bool {
        self.bounds.0.iter().eq([(&Position::first(), &1), (&Position::last(), &-1)])
    }

    /// The same for the key space from `position` on, as far as `limit` ranges reach.
    pub fn is_whole_from(&self, position: &Position, limit: usize) -> bool {
        let Some(first) = self.find(position) else { return false };
        let (mut end, mut count) = (&first.descriptor().span.start, 0);
        for entry in self.iter_from(position).take(limit) {
            if entry.descriptor().span.start != *end {
                return false;
            }
            (end, count) = (&entry.descriptor().span.end, count + 1);
        }
        count == limit || *end == Position::last()
    }

    /// Whether every key's descriptor was the newest at some time after this roll call began.
    pub fn is_current(&self, roll_call: u64) -> bool {
        self.iter().all(|entry| entry.roll_call >= roll_call) && self.is_whole()
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    /// Takes up to `limit` of the ranges that have changed.
    pub fn take_changed(&mut self, limit: usize) -> Vec<RangeId> {
        std::iter::from_fn(|| self.changed.pop_first()).take(limit).collect()
    }

    /// Takes whatever is new in a route.
    pub fn learn(&mut self, now: Uptime, route: &Route) {
        let Descriptor { id, generation, span, .. } = &*route.descriptor;
        self.highest_id = self.highest_id.max(id.0);
        let is_known = |entry: &RangeEntry| entry.descriptor().generation >= *generation;
        if span.start < span.end && !self.entries.get(&span.start).is_some_and(is_known) {
            let mut overlapping =
                self.entries.range(&span.start..&span.end).map(|(_, entry)| entry);
            if !overlapping.any(is_known) && !self.find(&span.start).is_some_and(is_known) {
                self.insert(now, &route.descriptor);
            }
        }
        let entry = self.entries.get_mut(&span.start);
        if let Some(entry) =
            entry.filter(|entry| entry.descriptor().id == *id && entry.has_older_leader_than(route))
        {
            self.holdings.remove(entry);
            entry.set_leader(now, route);
            self.holdings.add(entry);
        }
    }

    /// Takes a leaseholder's report, which answers `roll_call`, unless a newer route is known.
    pub fn record_status(&mut self, now: Uptime, roll_call: u64, status: RangeStatus) {
        self.learn(now, &status.route);
        let Some(entry) = self.entries.get_mut(&status.route.descriptor.span.start) else { return };
        if entry.status.route == status.route {
            self.holdings.remove(entry);
            entry.usage.measure(&status);
            if let Some(load) = &status.load {
                entry.hot_key = load.hottest.as_ref().filter(|(_, share)| *share >= 0.5).cloned();
            }
            (entry.reported, entry.heard) = (Some(now), Some(now));
            entry.roll_call = entry.roll_call.max(roll_call);
            let lease_expires = status.lease_expires.max(entry.status.lease_expires);
            entry.status = RangeStatus { lease_expires, ..status };
            self.holdings.add(entry);
        }
    }

    /// Notes that placement wants a range's lease to go to `node`.
    pub fn note_lease_asked(&mut self, id: RangeId, node: NodeId) {
        if let Some(entry) = self.starts.get(&id).and_then(|start| self.entries.get_mut(start)) {
            entry.asked_leader = Some(node);
        }
    }

    /// Forgets who had the leases that have not moved for `memory`.
    pub fn forget_displaced(&mut self, now: Uptime, memory: Duration) {
        let entries = self.entries.values_mut();
        let old = entries.filter(|entry| entry.lease_moved_at.is_some_and(|at| now - at >= memory));
        old.for_each(|entry| entry.displaced = None);
    }

    /// Moves every range's averages towards its last measurement, as `elapsed` time passes.
    pub fn age(&mut self, elapsed: Duration, memory: Duration) {
        let decay = Usage::decay(elapsed, memory);
        self.entries.values_mut().for_each(|entry| entry.usage.age(decay));
    }

    /// Inserts a descriptor that is newer than every entry that it overlaps.
    fn insert(&mut self, now: Uptime, descriptor: &Arc<Descriptor>) {
        let Descriptor { id, span, .. } = &**descriptor;
        let mut kept = None;
        let mut absorbed = Usage::default();
        for (_, entry) in self.entries.extract_if(&span.start..&span.end, |_, _| true) {
            self.holdings.remove(&entry);
            self.bounds.count(&entry.descriptor().span, -1);
            let old = entry.descriptor().id;
            if old == *id {
                kept = Some(entry);
            } else {
                absorbed.absorb(&entry.usage);
                self.starts.remove(&old);
                self.changed.insert(old);
            }
        }
        let mut entry = kept.unwrap_or_else(|| self.new_entry(now, descriptor));
        entry.set_descriptor(now, descriptor.clone());
        entry.usage.absorb(&absorbed);
        self.holdings.add(&entry);
        self.bounds.count(span, 1);
        self.entries.insert(span.start.clone(), entry);
        self.starts.insert(*id, span.start.clone());
        self.changed.insert(*id);
    }

    /// An entry for a new range, which is assumed to have split from the range on its left.
    fn new_entry(&mut self, now: Uptime, descriptor: &Arc<Descriptor>) -> RangeEntry {
        let left = self.entries.range_mut(..&descriptor.span.start).next_back();
        let parent = left.map(|(_, left)| left).filter(|left| {
            let has_just_split = left.split_at == now && !left.usage.is_measured();
            has_just_split || left.descriptor().span.contains(&descriptor.span.start)
        });
        let share = parent.map(|parent| {
            self.holdings.remove(parent);
            let share = parent.split_usage(descriptor);
            self.holdings.add(parent);
            share
        });
        let (usage, hot_key) = share.unwrap_or_default();
        let route = Route { descriptor: descriptor.clone(), term: 0, leader: None };
        let status = RangeStatus {
            route,
            lease_expires: Timestamp::ZERO,
            size: None,
            load: None,
            is_shut: false,
            fence: None,
        };
        RangeEntry {
            status,
            reported: None,
            heard: None,
            roll_call: 0,
            usage,
            hot_key,
            split_at: now,
            moved_at: None,
            lease_moved_at: None,
            asked_leader: None,
            displaced: None,
        }
    }
}
