//! The rows that a tenure has in memory. With their floors, they are also its timestamp cache.

use std::ops::{Index, IndexMut};

use tally_types::{
    HashIndex, Head, Key, Op, Row, Set, ShortHash, Timestamp, is_collected, prefetch,
    testhooks::reached,
};

use super::{Waiter, indexes::Indexes, last_change::LastChange, recent::Link};
use crate::{
    escrow::Escrow,
    outbox::{Effect, Outbox},
    row::{Judgement, judge},
    timeline::{ALWAYS, Timeline},
};

/// One row, as it will be once the redo under construction is applied. It fills two of the processor's cache lines.
#[derive(Debug, Default)]
#[repr(align(64))]
pub(super) struct Cached {
    pub key: Key,
    /// `None` until the engine answers. Nothing settles before then, so the answer is current.
    pub head: Option<Head>,
    /// The row's previous head, if that is still in memory.
    pub before: Link,
    /// The highest timestamp at which the row was read, refused, or committed to.
    pub floor: Timestamp,
    pub last_change: LastChange,
    /// Only a busy row has one.
    pub timeline: Option<Box<Timeline<Waiter>>>,
}

const _: () = assert!(size_of::<Cached>() <= 128);

impl Cached {
    #[inline]
    pub fn timeline(&mut self) -> &mut Timeline<Waiter> {
        self.timeline.get_or_insert_default()
    }

    /// As [`Self::timeline`], but a row that has none takes one of the `spare` timelines.
    #[allow(clippy::vec_box, reason = "the boxes are what is kept")]
    #[inline]
    pub fn timeline_from(
        &mut self,
        spare: &mut Vec<Box<Timeline<Waiter>>>,
    ) -> &mut Timeline<Waiter> {
        self.timeline.get_or_insert_with(|| {
            let timeline = spare.pop().unwrap_or_default();
            // The last row to take one prefetched the next, whose rings can therefore be found by now.
            if let [.., later, next] = &spare[..] {
                next.prefetch_slots();
                prefetch(&**later);
            }
            timeline
        })
    }

    /// The size of the row's value and reservations.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.head.as_ref().and_then(|head| head.row.as_ref()).map_or(0, Row::bytes)
    }

    /// Whether so many requests wait at the row that it must leave room for the range's others.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.timeline.as_ref().is_some_and(|it| it.waiters() >= super::MAX_WAITERS_ON_ONE_ROW)
    }

    #[inline]
    pub fn escrow(&self) -> &Escrow {
        self.timeline.as_ref().map_or(const { &Escrow::NONE }, |timeline| &timeline.escrow)
    }

    /// Judges an operation against the row's head, which must be loaded, and its intents.
    #[inline]
    pub fn judge(
        &self,
        op: &Op,
        at: Timestamp,
        horizon: Timestamp,
        indexes: &Indexes,
    ) -> Judgement {
        let head = self.head.as_ref().expect("the row is loaded");
        judge(op, at, head, horizon, indexes.known(&op.key, head), self.escrow())
    }

    /// Whether the engine has its head by the entry `written`, and the range's `floor` covers its own.
    fn is_idle(&self, floor: Timestamp, written: u64) -> bool {
        self.head.is_some()
            && self.timeline.is_none()
            && self.floor <= floor
            && self.last_change.logged_in() <= written
    }
}

/// Names a row for as long as it is in memory. A row with an intent or a waiter stays there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct RowId(u32);

/// A row with more than this is bulky.
const MAX_SMALL_ROW_BYTES: usize = 128;

pub(super) fn is_small(head: &Head) -> bool {
    head.row.as_ref().is_none_or(|row| row.bytes() <= MAX_SMALL_ROW_BYTES)
}

/// An index or a list that doubled in one go would stall the node, and fresh memory is slow to touch.
const SHARDS: usize = 8;
const ROWS_IN_CHUNK: usize = 4096;

/// Rows by key. They never move, and lie in the order in which they were first needed, so the popular ones share pages.
#[derive(Debug, Default)]
pub(super) struct Cache {
    chunks: Vec<Vec<Cached>>,
    /// The places of evicted rows. Each has a row with no head.
    vacant: Vec<RowId>,
    len: usize,
    shards: [HashIndex; SHARDS],
    /// Where the next search for rows to evict begins.
    hand: usize,
    /// Users' keys, and the other rows that are or have been large. They are evicted as soon as they
    /// are idle, since the limit on the rest goes by their number.
    bulky: Set<Key>,
}

impl Index<RowId> for Cache {
    type Output = Cached;

    #[inline]
    fn index(&self, RowId(id): RowId) -> &Cached {
        &self.chunks[id as usize / ROWS_IN_CHUNK][id as usize % ROWS_IN_CHUNK]
    }
}

impl IndexMut<RowId> for Cache {
    #[inline]
    fn index_mut(&mut self, RowId(id): RowId) -> &mut Cached {
        &mut self.chunks[id as usize / ROWS_IN_CHUNK][id as usize % ROWS_IN_CHUNK]
    }
}

impl Cache {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn find(&self, key: &Key) -> Option<RowId> {
        let hash = ShortHash::of(key);
        self.shards[hash.shard(SHARDS)].find(hash, |id| self[RowId(id)].key == *key).map(RowId)
    }

    pub fn get(&mut self, key: &Key) -> Option<&mut Cached> {
        let id = self.find(key)?;
        Some(&mut self[id])
    }

    /// The row, which starts loading if it is new here.
    #[inline]
    pub fn fetch(&mut self, key: &Key, out: &mut Outbox) -> &mut Cached {
        let id = self.find(key).unwrap_or_else(|| self.start_loading(key, out));
        &mut self[id]
    }

    /// Adds a row that is not here.
    pub fn start_loading(&mut self, key: &Key, out: &mut Outbox) -> RowId {
        out.at_once(Effect::LoadRow(key.clone()));
        if is_collected(key) {
            self.bulky.insert(key.clone());
        }
        self.add(Cached { key: key.clone(), ..Cached::default() })
    }

    /// Adds a row whose head is known, unless the row is loading already.
    pub fn add_head(&mut self, key: Key, head: Head) {
        if self.find(&key).is_none() {
            self.add(Cached { key, head: Some(head), ..Cached::default() });
        }
    }

    fn add(&mut self, row: Cached) -> RowId {
        let id = self.vacant.pop().unwrap_or_else(|| {
            if self.len.is_multiple_of(ROWS_IN_CHUNK) {
                // Most ranges of a small cluster never fill their first.
                self.chunks.push(Vec::with_capacity(self.len.min(ROWS_IN_CHUNK)));
            }
            self.chunks[self.len / ROWS_IN_CHUNK].push(Cached::default());
            RowId(self.len.try_into().expect("memory bounds it"))
        });
        let hash = ShortHash::of(&row.key);
        self.shards[hash.shard(SHARDS)].insert(hash, id.0);
        (self[id], self.len) = (row, self.len + 1);
        id
    }

    fn remove(&mut self, id: RowId) {
        let hash = ShortHash::of(&std::mem::take(&mut self[id]).key);
        self.shards[hash.shard(SHARDS)].remove(hash, id.0);
        self.vacant.push(id);
        self.len -= 1;
    }

    /// Prefetches the part of the index that a key with this hash needs.
    #[inline]
    pub fn prefetch_index(&self, hash: ShortHash) {
        self.shards[hash.shard(SHARDS)].prefetch(hash);
    }

    /// Prefetches the row that most likely has this hash, without waiting to compare its key.
    #[inline]
    pub fn prefetch_row(&self, hash: ShortHash) -> Option<(RowId, &Cached)> {
        let id = RowId(self.shards[hash.shard(SHARDS)].find(hash, |_| true)?);
        let row = &self[id];
        prefetch(row);
        Some((id, row))
    }

    /// The heads of the rows that are not bulky, and whose floors are above `since`.
    pub fn small_heads(&self, since: Timestamp) -> impl Iterator<Item = (&Key, &Head)> {
        let rows = self.chunks.iter().flatten();
        let used = rows.filter(move |row| row.floor > since && !self.bulky.contains(&row.key));
        used.filter_map(|row| Some((&row.key, row.head.as_ref()?)))
    }

    /// Notes the size of a row that has been loaded or written.
    #[inline]
    pub fn weigh(&mut self, id: RowId) {
        let row = &self[id];
        if row.bytes() > MAX_SMALL_ROW_BYTES && !self.bulky.contains(&row.key) {
            self.bulky.insert(row.key.clone());
        }
    }

    /// Evicts the [idle](Cached::is_idle) bulky rows, and up to `count` other idle rows. The range's floor trails the
    /// clock, so rows in use stay. Returns whether it evicted any but users' keys.
    pub fn evict(&mut self, mut count: usize, floor: Timestamp, written: u64) -> bool {
        let (mut bulky, mut has_evicted) = (std::mem::take(&mut self.bulky), false);
        bulky.retain(|key| {
            let Some(id) = self.find(key) else { return false };
            let is_idle = self[id].is_idle(floor, written);
            if is_idle {
                self.remove(id);
                has_evicted |= !is_collected(key);
            }
            !is_idle
        });
        self.bulky = bulky;
        let places = self.len + self.vacant.len();
        for _ in 0..places {
            if count == 0 || self.len == 0 {
                break;
            }
            let id = RowId(self.hand as u32);
            self.hand = (self.hand + 1) % places;
            if self[id].is_idle(floor, written) {
                reached("row evicted");
                self.remove(id);
                (count, has_evicted) = (count - 1, true);
            }
        }
        has_evicted
    }

    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        let timelines = self.chunks.into_iter().flatten().filter_map(|row| row.timeline);
        timelines.flat_map(|mut timeline| timeline.withdraw(ALWAYS, |_| true))
    }
}
