//! The running replicas on one node, by range id and by position in the key space.

use std::sync::Arc;

use tally_range::Replica;
use tally_types::{
    Descriptor, Map, RangeId, Route, Span, Timestamp, Uptime, count_through, prefetch, rank,
};

/// A replica, and the node's notes on it.
pub(crate) struct Hosted {
    pub replica: Replica,
    /// Distinguishes this replica from an earlier replica of the same range.
    serial: u64,
    /// When its size was last asked for, and how much it had applied then.
    pub measured: (Uptime, u64),
}

/// What a pass over all replicas needs to know of one, without loading any of its memory.
struct Slot {
    hosted: Box<Hosted>,
    touched: bool,
    /// [`Replica::rests_until`] as of its last advance, or zero if it has been touched since.
    rests_until: Uptime,
}

impl Slot {
    fn touch(&mut self, range: RangeId, touched: &mut Vec<RangeId>) {
        self.rests_until = Uptime::ZERO;
        if !std::mem::replace(&mut self.touched, true) {
            touched.push(range);
        }
    }
}

/// Names a replica together with its bounds at some moment. As long as the shape still matches, the
/// engine has the data within those bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shape {
    pub range: RangeId,
    serial: u64,
    generation: u64,
}

#[cfg(test)]
impl Shape {
    pub const ANY: Self = Self { range: RangeId::FIRST_DATA, serial: 0, generation: 0 };
}

impl Hosted {
    pub fn shape(&self) -> Shape {
        let Descriptor { id, generation, .. } = **self.replica.descriptor();
        Shape { range: id, serial: self.serial, generation }
    }
}

/// The spans of a node's replicas at one moment, in order. They never overlap.
#[derive(Debug, Default)]
pub(crate) struct Layout {
    /// Counts the layouts of one incarnation of the node.
    version: u64,
    ranges: Vec<Arc<Descriptor>>,
    /// The rank of each span's end key, which makes the search fast.
    ends: Vec<u128>,
    /// The rank of each span's start key, and its range. Most searches need no descriptor.
    starts: Vec<(u128, RangeId)>,
}

impl Layout {
    #[inline]
    fn index(&self, key: &[u8], at: Timestamp) -> usize {
        count_through(&self.ranges, &self.ends, |range| &range.span.end, key, at)
    }

    pub(crate) fn version(&self) -> u64 {
        self.version
    }

    pub(crate) fn len(&self) -> usize {
        self.ranges.len()
    }

    pub(crate) fn ranges(&self) -> impl Iterator<Item = RangeId> {
        self.starts.iter().map(|(_, range)| *range)
    }

    pub(crate) fn find(&self, key: &[u8], at: Timestamp) -> Option<RangeId> {
        self.locate(key, at).map(|(_, range)| range)
    }

    /// As [`Self::find`], with the range's place in the order.
    #[inline]
    pub(crate) fn locate(&self, key: &[u8], at: Timestamp) -> Option<(usize, RangeId)> {
        let index = self.index(key, at);
        let (start, range) = *self.starts.get(index)?;
        let is_inside = start < rank(key) || self.ranges[index].span.start.cmp_to(key, at).is_le();
        is_inside.then_some((index, range))
    }

    /// The span of the range at this place in the order.
    pub(crate) fn span(&self, place: usize) -> &Span {
        &self.ranges[place].span
    }

    pub(crate) fn overlapping<'a>(
        &'a self,
        other: &'a Descriptor,
    ) -> impl Iterator<Item = &'a Arc<Descriptor>> {
        let first = self.index(&other.span.start.key, other.span.start.at);
        self.ranges[first..].iter().take_while(|range| range.span.overlaps(&other.span))
    }
}

#[derive(Default)]
pub(crate) struct ReplicaTable {
    hosted: Map<RangeId, Slot>,
    layout: Arc<Layout>,
    is_layout_new: bool,
    /// The replicas that may have something to do.
    touched: Vec<RangeId>,
    serials: u64,
}

impl ReplicaTable {
    pub fn len(&self) -> usize {
        self.hosted.len()
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The layout, if it has changed since the last call.
    pub fn take_new_layout(&mut self) -> Option<Arc<Layout>> {
        std::mem::take(&mut self.is_layout_new).then(|| self.layout.clone())
    }

    pub fn ids(&self) -> Vec<RangeId> {
        self.hosted.keys().copied().collect()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.hosted.values().map(|slot| &slot.hosted.replica)
    }

    /// The replicas that lead.
    pub fn leaders(&self) -> impl Iterator<Item = &Replica> {
        let awake = self.hosted.values().filter(|slot| slot.rests_until == Uptime::ZERO);
        awake.map(|slot| &slot.hosted.replica).filter(|replica| replica.leads())
    }

    /// The same, for calls that give a replica nothing further to do.
    pub fn leaders_mut(&mut self) -> impl Iterator<Item = &mut Hosted> {
        let awake = self.hosted.values_mut().filter(|slot| slot.rests_until == Uptime::ZERO);
        awake.map(|slot| &mut *slot.hosted).filter(|hosted| hosted.replica.leads())
    }

    /// The replicas that need a tick at this time.
    pub fn awake(&self, now: Uptime) -> Vec<RangeId> {
        self.hosted.iter().filter(|(_, it)| it.rests_until <= now).map(|(id, _)| *id).collect()
    }

    /// Prefetches these replicas, and then what they point to.
    pub fn prefetch(&self, ranges: impl Iterator<Item = RangeId> + Clone) {
        let replicas = ranges.filter_map(|range| self.replica(range));
        replicas.clone().for_each(prefetch);
        replicas.for_each(Replica::prefetch_parts);
    }

    /// The same, as far as Raft's steady state needs them.
    pub fn prefetch_groups(&self, ranges: impl Iterator<Item = RangeId> + Clone) {
        let replicas = ranges.filter_map(|range| self.replica(range));
        replicas.clone().for_each(Replica::prefetch_group);
        replicas.for_each(Replica::prefetch_group_parts);
    }

    /// For calls that give a replica nothing further to do.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Hosted> {
        self.hosted.values_mut().map(|slot| &mut *slot.hosted)
    }

    /// The same for the `chosen` ranges.
    pub fn chosen_mut(
        &mut self,
        chosen: impl Fn(RangeId) -> bool,
    ) -> impl Iterator<Item = &mut Replica> {
        let slots = self.hosted.iter_mut().filter(move |(range, _)| chosen(**range));
        slots.map(|(_, slot)| &mut slot.hosted.replica)
    }

    pub fn get(&self, range: RangeId) -> Option<&Hosted> {
        self.hosted.get(&range).map(|slot| &*slot.hosted)
    }

    pub fn replica(&self, range: RangeId) -> Option<&Replica> {
        self.get(range).map(|hosted| &hosted.replica)
    }

    /// The keys of a range, if the node has a replica of it that has caught up.
    pub fn caught_up_span(&self, range: RangeId) -> Option<&Span> {
        self.replica(range).filter(|it| it.is_caught_up()).map(|it| &it.descriptor().span)
    }

    pub fn find(&self, key: &[u8], at: Timestamp) -> Option<&Hosted> {
        self.get(self.layout.find(key, at)?)
    }

    /// For the planted bug that skips the bounds check: the last replica that starts at or below
    /// the key, wherever it ends.
    pub fn misplace(&self, key: &[u8], at: Timestamp) -> Option<RangeId> {
        let below =
            self.layout.ranges.iter().rfind(|range| range.span.start.cmp_to(key, at).is_le());
        below.map(|range| range.id)
    }

    /// The replica that had this shape, if its shape is still the same.
    pub fn unchanged(&self, shape: Shape) -> Option<&Replica> {
        self.get(shape.range).filter(|hosted| hosted.shape() == shape).map(|hosted| &hosted.replica)
    }

    /// A replica, which will be advanced before the node next sleeps.
    pub fn touch(&mut self, range: RangeId) -> Option<&mut Replica> {
        let slot = self.hosted.get_mut(&range)?;
        slot.touch(range, &mut self.touched);
        Some(&mut slot.hosted.replica)
    }

    /// Calls a replica, and touches it if that returns true. Returns whether it did.
    pub fn touch_if(&mut self, range: RangeId, call: impl FnOnce(&mut Replica) -> bool) -> bool {
        let Some(slot) = self.hosted.get_mut(&range) else { return false };
        let is_touched = call(&mut slot.hosted.replica);
        if is_touched {
            slot.touch(range, &mut self.touched);
        }
        is_touched
    }

    pub fn any_touched(&self) -> bool {
        !self.touched.is_empty()
    }

    pub fn take_touched(&mut self) -> Vec<RangeId> {
        std::mem::take(&mut self.touched)
    }

    /// Has `advance` advance one of the replicas from [`Self::take_touched`], and returns it, if it is still here.
    /// It stays touched if `advance` returns true.
    pub fn advance(
        &mut self,
        range: RangeId,
        advance: impl FnOnce(&mut Replica, &Layout) -> bool,
    ) -> Option<&mut Replica> {
        let slot = self.hosted.get_mut(&range)?;
        slot.touched = false;
        if advance(&mut slot.hosted.replica, &self.layout) {
            slot.touch(range, &mut self.touched);
        } else {
            slot.rests_until = slot.hosted.replica.rests_until();
        }
        Some(&mut slot.hosted.replica)
    }

    /// Adds a replica. Call [`Self::lay_out`] after this, or after a removal or a change of shape.
    pub fn insert(&mut self, replica: Replica) {
        let range = replica.descriptor().id;
        self.serials += 1;
        let hosted = Hosted { replica, serial: self.serials, measured: Default::default() }.into();
        let slot = Slot { hosted, touched: false, rests_until: Uptime::ZERO };
        assert!(self.hosted.insert(range, slot).is_none(), "two replicas of range {range}");
        self.touch(range);
    }

    pub fn remove(&mut self, range: RangeId) -> Option<Replica> {
        self.hosted.remove(&range).map(|slot| slot.hosted.replica)
    }

    /// Rebuilds the [`Layout`].
    pub fn lay_out(&mut self) {
        let mut ranges: Vec<_> = self.iter().map(|replica| replica.descriptor().clone()).collect();
        ranges.sort_by(|a, b| a.span.start.cmp(&b.span.start));
        for pair in ranges.windows(2) {
            assert!(pair[0].span.end <= pair[1].span.start, "replicas overlap: {pair:?}");
        }
        let ends = ranges.iter().map(|range| range.span.end.key.rank()).collect();
        let starts = ranges.iter().map(|range| (range.span.start.key.rank(), range.id)).collect();
        self.layout = Arc::new(Layout { version: self.layout.version + 1, ranges, ends, starts });
        self.is_layout_new = true;
    }

    /// The routes of a replica and those next to it here, which are what a split or merge made.
    pub fn routes_around(&self, range: RangeId) -> Vec<Route> {
        let Some(hosted) = self.get(range) else { return Vec::new() };
        let span = &hosted.replica.descriptor().span;
        let index = self.layout.index(&span.start.key, span.start.at);
        let near = self.layout.ranges.iter().skip(index.saturating_sub(1)).take(3);
        near.filter(|near| {
            near.id == range || near.span.end == span.start || near.span.start == span.end
        })
        .filter_map(|near| Some(self.get(near.id)?.replica.route()))
        .collect()
    }
}
