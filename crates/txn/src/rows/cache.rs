//! The rows that a tenure has in memory.

use foldhash::fast::FixedState;
use indexmap::IndexMap;

use tally_types::{Head, Key, Timestamp, probe::reached};

use super::Waiter;
use crate::{
    outbox::{Effect, Outbox},
    timeline::{ALWAYS, Timeline},
};

/// One row, with all that the log will hold once the draft is in it.
#[derive(Debug, Default)]
pub(super) struct Cached {
    /// `None` until the engine answers. Nothing settles before then, so the answer is current.
    pub head: Option<Head>,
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
}

/// Rows by key, with a hand that sweeps over them to evict.
#[derive(Debug, Default)]
pub(super) struct Cache {
    rows: IndexMap<Key, Cached, FixedState>,
    hand: usize,
}

impl Cache {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn get(&mut self, key: &Key) -> Option<&mut Cached> {
        self.rows.get_mut(key)
    }

    /// The row, which starts loading if it is new here.
    pub fn fetch(&mut self, key: &Key, out: &mut Outbox) -> &mut Cached {
        let place = self.rows.get_index_of(key).unwrap_or_else(|| {
            out.at_once(Effect::LoadRow(key.clone()));
            self.rows.insert_full(key.clone(), Cached::default()).0
        });
        &mut self.rows[place]
    }

    /// Evicts up to `count` rows that the engine and the range's own floor can stand in for.
    /// That floor trails the clock, so rows in use stay.
    pub fn evict(&mut self, count: usize, floor: Timestamp, written: u64) {
        let target = self.rows.len().saturating_sub(count);
        for _ in 0..count * 2 {
            if self.rows.len() <= target {
                break;
            }
            self.hand = (self.hand + 1) % self.rows.len();
            let row = &self.rows[self.hand];
            let idle = row.head.is_some() && row.timeline.is_none();
            if idle && row.floor <= floor && row.changed_in <= written {
                reached("row evicted");
                self.rows.swap_remove_index(self.hand);
            }
        }
    }

    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        let timelines = self.rows.into_values().filter_map(|row| row.timeline);
        timelines.flat_map(|mut timeline| timeline.withdraw(ALWAYS, |_| true))
    }
}
