//! The rows that a tenure has in memory. With their floors, they are also its timestamp cache.

use std::hint::black_box;

use tally_types::{Head, Key, Map, Op, Refusal, Timestamp, is_collected, testhooks::reached};

use super::{Waiter, recent::Link};
use crate::{
    escrow::Escrow,
    outbox::{Effect, Outbox},
    row::{Judgement, is_crowded, is_stale, judge},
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

    /// Whether so much has piled up on the row that it must leave room for the range's others.
    pub fn is_full(&self) -> bool {
        self.timeline.as_ref().is_some_and(|timeline| timeline.len() >= super::MAX_ON_ONE_ROW)
    }

    pub fn escrow(&self) -> &Escrow {
        self.timeline.as_ref().map_or(const { &Escrow::NONE }, |timeline| &timeline.escrow)
    }

    /// Judges an operation against the row's head, which must be loaded, and its intents.
    pub fn judge(&self, op: &Op, at: Timestamp, horizon: Timestamp) -> Judgement {
        let (head, escrow) = (self.head.as_ref().expect("the row is loaded"), self.escrow());
        match judge(op, at, head.row.as_ref(), escrow) {
            _ if is_stale(op, head, horizon) => Judgement::Refuse(Refusal::Changed),
            Judgement::Admit if is_crowded(at, head.row.as_ref(), escrow) => Judgement::Wait,
            judgement => judgement,
        }
    }
}

/// A map that doubles in one go would stall the node, and fresh memory is slow to touch.
const SHARDS: usize = 64;

/// Rows by key, in shards that grow, and are swept, one at a time.
#[derive(Debug)]
pub(super) struct Cache {
    shards: [Map<Key, Cached>; SHARDS],
    /// The shard that was last searched for rows to evict.
    hand: usize,
    /// The rows whose values may be large. They are evicted as soon as they are idle.
    bulky: Vec<Key>,
}

fn shard(key: &Key) -> usize {
    // Cheaper than a second hash. Keys that begin alike share a shard, which only makes that shard
    // larger.
    let rank = key.rank();
    let folded = (rank >> 64) as u64 ^ rank as u64;
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SHARDS.ilog2())) as usize
}

impl Default for Cache {
    fn default() -> Self {
        Self { shards: std::array::from_fn(|_| Map::default()), hand: 0, bulky: Vec::new() }
    }
}

impl Cache {
    pub fn len(&self) -> usize {
        self.shards.iter().map(Map::len).sum()
    }

    pub fn get(&mut self, key: &Key) -> Option<&mut Cached> {
        self.shards[shard(key)].get_mut(key)
    }

    /// Returns a step that brings the row into the processor's cache, and does nothing else.
    pub fn warmer<'a>(&'a self, key: &'a Key) -> impl Fn() + 'a {
        let shard = &self.shards[shard(key)];
        move || _ = black_box(shard.get(key).map(|row| (row.floor, row.head.is_some())))
    }

    /// The row, which starts loading if it is new here.
    pub fn fetch(&mut self, key: &Key, out: &mut Outbox) -> &mut Cached {
        self.shards[shard(key)].entry(key.clone()).or_insert_with(|| {
            out.at_once(Effect::LoadRow(key.clone()));
            if is_collected(key) {
                self.bulky.push(key.clone());
            }
            Cached::default()
        })
    }

    /// Evicts the idle bulky rows, and up to `count` other idle rows. A row is idle if the engine
    /// has its head, and the range's `floor` covers its own. The range's floor trails the clock, so
    /// rows in use stay.
    pub fn evict(&mut self, mut count: usize, floor: Timestamp, written: u64) {
        let is_idle = |_: &Key, row: &mut Cached| {
            row.head.is_some()
                && row.timeline.is_none()
                && row.floor <= floor
                && row.changed_in <= written
        };
        self.bulky.retain(|key| {
            let rows = &mut self.shards[shard(key)];
            let stays = rows.get_mut(key).is_some_and(|row| !is_idle(key, row));
            if !stays {
                rows.remove(key);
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
                count -= 1;
            }
        }
    }

    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        let rows = self.shards.into_iter().flat_map(Map::into_values);
        rows.filter_map(|row| row.timeline)
            .flat_map(|mut timeline| timeline.withdraw(ALWAYS, |_| true))
    }
}
