//! The rows that a tenure has in memory. With their floors, they are also its timestamp cache.

use std::hash::BuildHasher;

use hashbrown::HashTable;
use tally_types::{
    FixedState, Head, Key, Op, Row, Set, Timestamp, is_collected, prefetch, testhooks::reached,
};

use super::{Waiter, indexes::Indexes, recent::Link};
use crate::{
    escrow::Escrow,
    outbox::{Effect, Outbox},
    row::{Judgement, judge},
    timeline::{ALWAYS, Timeline},
};

/// One row, as it will be once the redo under construction is applied.
#[derive(Debug, Default)]
pub(super) struct Cached {
    /// `None` until the engine answers. Nothing settles before then, so the answer is current.
    pub head: Option<Head>,
    /// The row's previous head, if that is still in memory.
    pub before: Link,
    /// The highest timestamp at which the row was read, refused, or committed to.
    pub floor: Timestamp,
    /// The log entry that last changed what a reader would see.
    pub changed_in: u64,
    /// Only a busy row has one.
    pub timeline: Option<Box<Timeline<Waiter>>>,
}

impl Cached {
    pub fn timeline(&mut self) -> &mut Timeline<Waiter> {
        self.timeline.get_or_insert_default()
    }

    /// As [`Self::timeline`], but a row that has none takes one of the `spare` timelines.
    #[allow(clippy::vec_box, reason = "the boxes are what is kept")]
    pub fn timeline_from(
        &mut self,
        spare: &mut Vec<Box<Timeline<Waiter>>>,
    ) -> &mut Timeline<Waiter> {
        self.timeline.get_or_insert_with(|| spare.pop().unwrap_or_default())
    }

    /// The size of the row's value and reservations.
    pub fn bytes(&self) -> usize {
        self.head.as_ref().and_then(|head| head.row.as_ref()).map_or(0, Row::bytes)
    }

    /// Whether so many requests wait at the row that it must leave room for the range's others.
    pub fn is_full(&self) -> bool {
        self.timeline.as_ref().is_some_and(|it| it.waiters() >= super::MAX_WAITERS_ON_ONE_ROW)
    }

    pub fn escrow(&self) -> &Escrow {
        self.timeline.as_ref().map_or(const { &Escrow::NONE }, |timeline| &timeline.escrow)
    }

    /// Judges an operation against the row's head, which must be loaded, and its intents.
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
}

/// A row and its key, in two of the processor's cache lines.
#[derive(Debug)]
#[repr(align(64))]
pub(crate) struct Entry {
    key: Key,
    row: Cached,
}

const _: () = assert!(size_of::<Entry>() <= 128);

impl Entry {
    pub fn timeline(&self) -> Option<&Timeline<Waiter>> {
        self.row.timeline.as_deref()
    }
}

/// A look-up of a row that has yet to touch the table's memory.
pub(crate) struct RowLookup<'a> {
    shard: &'a HashTable<Entry>,
    hash: u64,
}

impl<'a> RowLookup<'a> {
    /// Prefetches the entry that is most likely the row's, without waiting to compare its key.
    pub fn prefetch(&self) -> Option<&'a Entry> {
        self.shard.iter_hash(self.hash).next().inspect(|entry| prefetch(*entry))
    }
}

/// A row with more than this is bulky.
const MAX_SMALL_ROW_BYTES: usize = 128;

pub(super) fn is_small(head: &Head) -> bool {
    head.row.as_ref().is_none_or(|row| row.bytes() <= MAX_SMALL_ROW_BYTES)
}

/// A map that doubles in one go would stall the node, and fresh memory is slow to touch.
const SHARDS: usize = 64;

/// Rows by key, in shards that grow, and are swept, one at a time.
#[derive(Debug)]
pub(super) struct Cache {
    shards: [HashTable<Entry>; SHARDS],
    /// The shard that was last searched for rows to evict.
    hand: usize,
    /// Users' keys, and the other rows that are or have been large. They are evicted as soon as they
    /// are idle, since the limit on the rest goes by their number.
    bulky: Set<Key>,
}

fn hash(key: &Key) -> u64 {
    FixedState::default().hash_one(key)
}

/// A table uses both ends of a hash, so the shard is chosen by the middle.
fn shard(hash: u64) -> usize {
    (hash >> 32) as usize % SHARDS
}

impl Default for Cache {
    fn default() -> Self {
        Self { shards: std::array::from_fn(|_| HashTable::new()), hand: 0, bulky: Set::default() }
    }
}

impl Cache {
    pub fn len(&self) -> usize {
        self.shards.iter().map(HashTable::len).sum()
    }

    pub fn get(&mut self, key: &Key) -> Option<&mut Cached> {
        let hash = hash(key);
        self.shards[shard(hash)].find_mut(hash, |it| it.key == *key).map(|it| &mut it.row)
    }

    pub fn begin_lookup(&self, key: &Key) -> RowLookup<'_> {
        let hash = hash(key);
        RowLookup { shard: &self.shards[shard(hash)], hash }
    }

    /// The row, which starts loading if it is new here.
    pub fn fetch(&mut self, key: &Key, out: &mut Outbox) -> &mut Cached {
        let hashed = hash(key);
        let entry = match self.shards[shard(hashed)].find_entry(hashed, |it| it.key == *key) {
            Ok(entry) => entry,
            Err(absent) => {
                out.at_once(Effect::LoadRow(key.clone()));
                if is_collected(key) {
                    self.bulky.insert(key.clone());
                }
                let new = Entry { key: key.clone(), row: Cached::default() };
                absent.into_table().insert_unique(hashed, new, |it| hash(&it.key))
            }
        };
        &mut entry.into_mut().row
    }

    /// The heads of the rows that are not bulky, and whose floors are above `since`.
    pub fn small_heads(&self, since: Timestamp) -> impl Iterator<Item = (&Key, &Head)> {
        let entries = self.shards.iter().flatten();
        let used = entries.filter(move |it| it.row.floor > since && !self.bulky.contains(&it.key));
        used.filter_map(|it| Some((&it.key, it.row.head.as_ref()?)))
    }

    /// Adds a row whose head is known, unless the row is loading already.
    pub fn add_head(&mut self, key: Key, head: Head) {
        let (hashed, row) = (hash(&key), Cached { head: Some(head), ..Cached::default() });
        let entry =
            self.shards[shard(hashed)].entry(hashed, |it| it.key == key, |it| hash(&it.key));
        entry.or_insert(Entry { key, row });
    }

    /// Notes the size of a row that has been loaded or written.
    pub fn weigh(&mut self, key: &Key, bytes: usize) {
        if bytes > MAX_SMALL_ROW_BYTES && !self.bulky.contains(key) {
            self.bulky.insert(key.clone());
        }
    }

    /// Evicts the idle bulky rows, and up to `count` other idle rows. A row is idle if the engine
    /// has its head, and the range's `floor` covers its own. The range's floor trails the clock, so
    /// rows in use stay. Returns whether it evicted any but users' keys.
    pub fn evict(&mut self, mut count: usize, floor: Timestamp, written: u64) -> bool {
        let mut has_evicted = false;
        let is_idle = |Entry { row, .. }: &mut Entry| {
            row.head.is_some()
                && row.timeline.is_none()
                && row.floor <= floor
                && row.changed_in <= written
        };
        self.bulky.retain(|key| {
            let hash = hash(key);
            let found = self.shards[shard(hash)].find_entry(hash, |it| it.key == *key);
            let Ok(mut entry) = found else { return false };
            let stays = !is_idle(entry.get_mut());
            if !stays {
                entry.remove();
                has_evicted |= !is_collected(key);
            }
            stays
        });
        for _ in 0..SHARDS {
            if count == 0 {
                break;
            }
            self.hand = (self.hand + 1) % SHARDS;
            for _ in self.shards[self.hand].extract_if(is_idle).take(count) {
                reached("row evicted");
                (count, has_evicted) = (count - 1, true);
            }
        }
        has_evicted
    }

    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        let rows = self.shards.into_iter().flatten();
        rows.filter_map(|entry| entry.row.timeline)
            .flat_map(|mut timeline| timeline.withdraw(ALWAYS, |_| true))
    }
}
