//! What the log keeps in memory: each range's outline, where its entries are, and how much of each
//! segment is live.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Range,
};

use tally_types::{Map, RangeId, prefetch, wire};

use super::{
    batch::{self, Outgoing},
    manifest::Segment,
    outline::Outline,
};
use crate::LogWrite;

/// Where an entry is. The default is that of one which is lost, or yet to be written.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Place {
    pub file: u32,
    offset: u32,
    length: u32,
}

impl Place {
    pub fn new(file: u32, offsets: Range<usize>) -> Self {
        let end = u32::try_from(offsets.end).expect("a file is shorter than 4 GiB");
        Self { file, offset: offsets.start as u32, length: end - offsets.start as u32 }
    }

    pub fn offsets(self) -> Range<usize> {
        self.offset as usize..(self.offset + self.length) as usize
    }

    pub fn is_lost(self) -> bool {
        self.length == 0
    }
}

/// All that is needed to read an entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Location {
    pub index: u64,
    pub term: u64,
    pub place: Place,
    pub sequence: u64,
}

/// A segment that is in use.
pub struct Usage {
    pub segment: Segment,
    /// The size of the entries that are read from it.
    pub live_bytes: usize,
    /// Whether some copy has a bad sector, so that its file must be replaced.
    pub is_damaged: bool,
}

#[derive(Default)]
struct RangeLog {
    outline: Outline,
    /// Its share of the digest, as last written.
    hash: u64,
    /// One for each entry.
    places: VecDeque<Place>,
    is_changed: bool,
}

#[derive(Default)]
pub struct Index {
    ranges: Map<RangeId, RangeLog>,
    /// By the numbers of their files.
    pub segments: BTreeMap<u32, Usage>,
    /// The ranges whose outlines the next batch must have.
    changed: Vec<RangeId>,
    pub digest: u64,
    /// Whether a segment may have lost its last live entry, or been found damaged, since this was reset.
    pub may_reclaim: bool,
}

impl Index {
    pub fn add_segment(&mut self, segment: Segment) {
        let usage = Usage { segment, live_bytes: 0, is_damaged: false };
        assert!(self.segments.insert(segment.file.number, usage).is_none());
    }

    /// The segments, oldest first.
    pub fn listing(&self) -> Vec<Segment> {
        let mut segments = Vec::from_iter(self.segments.values().map(|usage| usage.segment));
        segments.sort_unstable_by_key(|segment| segment.sequence);
        segments
    }

    /// Every range's outline, in order.
    pub fn outlines(&self) -> Vec<(RangeId, Outline)> {
        self.ranges().into_iter().map(|id| (id, self.ranges[&id].outline.clone())).collect()
    }

    /// Every range, in order.
    pub fn ranges(&self) -> Vec<RangeId> {
        let mut ranges = Vec::from_iter(self.ranges.keys().copied());
        ranges.sort_unstable();
        ranges
    }

    pub fn outline(&self, range: RangeId) -> Option<&Outline> {
        self.ranges.get(&range).map(|log| &log.outline)
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn lost_entries(&self) -> usize {
        self.ranges.values().flat_map(|log| &log.places).filter(|place| place.is_lost()).count()
    }

    /// Prefetches what changes to these ranges will touch.
    pub fn prefetch(&self, ranges: impl Iterator<Item = RangeId> + Clone) {
        let logs = ranges.filter_map(|range| self.ranges.get(&range));
        logs.clone().for_each(prefetch);
        for log in logs {
            log.outline.prefetch();
            log.places.back().into_iter().for_each(prefetch);
        }
    }

    pub fn apply(&mut self, range: RangeId, write: &LogWrite) {
        self.change(range, |outline| outline.apply(write));
    }

    /// Changes a range's outline, and forgets the entries that it no longer has.
    pub fn change(&mut self, range: RangeId, change: impl FnOnce(&mut Outline)) {
        let log = self.ranges.entry(range).or_default();
        if !mem::replace(&mut log.is_changed, true) {
            self.changed.push(range);
        }
        let old_base = log.outline.base.index;
        change(&mut log.outline);
        let (base, places) = (log.outline.base.index, &mut log.places);
        let count = (log.outline.last_index - base) as usize;
        let mut forget = |place| self.may_reclaim |= forget(&mut self.segments, place);
        if base > old_base {
            places.drain(..places.len().min((base - old_base) as usize)).for_each(&mut forget);
            // The log may have been far longer, for a replica that lagged.
            if places.capacity() > 8 * count.max(1024) {
                places.shrink_to(2 * count);
            }
        }
        // A reset can lower the base.
        (base..old_base).take(count).for_each(|_| places.push_front(Place::default()));
        if places.len() > count {
            places.drain(count..).for_each(&mut forget);
        }
        while places.len() < count {
            places.push_back(Place::default());
        }
    }

    /// Says where an entry is from now on.
    pub fn place(&mut self, range: RangeId, index: u64, place: Place) {
        let log = self.ranges.get_mut(&range).expect("it has an outline");
        let slot = &mut log.places[(index - log.outline.base.index - 1) as usize];
        if !place.is_lost() {
            let usage = self.segments.get_mut(&place.file).expect("it is in use");
            usage.live_bytes += place.length as usize;
        }
        self.may_reclaim |= forget(&mut self.segments, mem::replace(slot, place));
    }

    /// Where an entry is, unless it is lost, or the log has none with this index.
    pub fn locate(&self, range: RangeId, index: u64) -> Option<Location> {
        let log = self.ranges.get(&range)?;
        let term = log.outline.term_at(index)?;
        let place = log.places[(index - log.outline.base.index - 1) as usize];
        let usage = self.segments.get(&place.file).filter(|_| !place.is_lost())?;
        Some(Location { index, term, place, sequence: usage.segment.sequence })
    }

    /// The indexes of a range's entries that are in one file.
    pub fn entries_in(&self, range: RangeId, file: u32) -> Vec<u64> {
        let log = &self.ranges[&range];
        let places = (log.outline.base.index + 1..).zip(&log.places);
        places.filter(|(_, it)| it.file == file && !it.is_lost()).map(|(index, _)| index).collect()
    }

    /// Has the next batch list every range.
    pub fn change_all(&mut self) {
        self.changed = self.ranges.keys().copied().collect();
    }

    /// Encodes the changes of the next batch, and brings the digest up to date. It puts `entries` in the
    /// batch's order, without those that later changes have dropped.
    pub fn take_changes(&mut self, entries: &mut Vec<Outgoing>, out: &mut Vec<u8>) {
        entries.sort_by_cached_key(|entry| entry.range);
        self.changed.sort_unstable();
        let (mut next, mut kept) = (0, 0);
        for range in self.changed.drain(..) {
            let (log, first) = (self.ranges.get_mut(&range).expect("it has an outline"), kept);
            while let Some(&entry) = entries.get(next).filter(|it| it.range == range) {
                entries[kept] = entry;
                (next, kept) = (next + 1, kept + usize::from(log.outline.has(entry.index)));
            }
            wire::append_varint(range.0, out);
            let hash = log.outline.encode(range, out);
            self.digest ^= mem::replace(&mut log.hash, hash) ^ hash;
            log.is_changed = false;
            batch::list_entries(&log.outline, &entries[first..kept], out);
        }
        assert_eq!(next, entries.len(), "an entry's range has not changed");
        entries.truncate(kept);
    }
}

/// Returns whether that was the last live entry of its segment.
fn forget(segments: &mut BTreeMap<u32, Usage>, place: Place) -> bool {
    if place.is_lost() {
        return false;
    }
    let usage = segments.get_mut(&place.file).expect("a segment outlives its live entries");
    usage.live_bytes -= place.length as usize;
    usage.live_bytes == 0 && usage.segment.end.is_some()
}
