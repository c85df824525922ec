//! How many intents a range takes.
//!
//! No intent settles behind one that is undecided, so while a coordinator stalls, a busy account's credits pile up. A
//! stall soon ends, by a failover if not otherwise, and the pile may grow for that long as far as the node has memory. A
//! row that is *in doubt*, because it has waited longer, gets only a fixed number, unless it is still settling, as it does
//! behind a coordinator that is merely starved. In every case some room is kept for the range's other rows.

use tally_types::{
    Key, Map, Timestamp, Uptime,
    limits::MAX_LOCK_BYTES,
    testhooks::{Limit, limit},
};

use super::{INTENT_WAIT_TIMEOUT, Rows, cache::RowId};

/// So many intents can pile up in a range, unless they are on rows in doubt and the node has no memory left.
const PILED_UP_INTENTS: usize = 180_000;
/// So many more are kept for rows that are neither crowded nor in doubt.
const KEPT_INTENTS: usize = 20_000;
/// So are the bytes of locks above this, since one intent can carry a whole batch of credits.
const MAX_PILED_UP_BYTES: usize = MAX_LOCK_BYTES / 8 * 7;
/// A row with this many intents counts as crowded. It may be in doubt, and not yet known to be.
const CROWDED_INTENTS: u32 = 64;

/// What the node's memory allows a range.
#[derive(Debug, Default)]
pub(super) struct Room {
    /// How many intents the range may have in all.
    granted: usize,
    is_node_full: bool,
    /// The crowded rows that were held up at the last sweep.
    held_up: Map<Key, Progress>,
}

/// How far a row that is held up has settled.
#[derive(Clone, Copy, Debug)]
struct Progress {
    written: Timestamp,
    /// Until when it counts as settling, if a sweep has lately seen it move on.
    settling_until: Option<Uptime>,
}

impl Room {
    /// The room of a tenure that inherits these intents, until its node says otherwise.
    pub fn holding(intents: usize) -> Self {
        Self { granted: intents, ..Self::default() }
    }
}

impl Rows {
    /// See [`Tenure::set_spare_intents`](crate::Tenure::set_spare_intents).
    pub fn set_spare_intents(&mut self, spare: usize) {
        let (intents, is_node_full) = (self.intents.len(), spare == 0);
        // On a full node, the intents that took the kept room must not count as granted.
        let granted = if is_node_full { intents.min(self.room.granted) } else { intents + spare };
        (self.room.granted, self.room.is_node_full) = (granted, is_node_full);
    }

    /// Takes the rows that a sweep has found to be `held_up` by overdue intents.
    pub(super) fn note_progress(&mut self, now: Uptime, held_up: impl Iterator<Item = RowId>) {
        let rows = held_up.map(|row| &self.cache[row]);
        let crowded = rows.filter(|row| row.escrow().intents >= CROWDED_INTENTS);
        let progress = crowded.filter_map(|row| {
            let written = row.head.as_ref()?.written;
            let settling_until = match self.room.held_up.get(&row.key) {
                Some(last) if written > last.written => Some(now + INTENT_WAIT_TIMEOUT),
                Some(last) => last.settling_until.filter(|until| now < *until),
                None => None,
            };
            Some((row.key.clone(), Progress { written, settling_until }))
        });
        self.room.held_up = progress.collect();
    }

    #[inline]
    pub(super) fn has_room_for_intent(&mut self, key: &Key, lock_bytes: usize) -> bool {
        let (fixed, intents) = (limit(Limit::PiledUpIntents, PILED_UP_INTENTS), self.intents.len());
        let has_bytes = lock_bytes < MAX_PILED_UP_BYTES;
        let is_settling = |it: &Progress| it.settling_until.is_some();
        if self.in_doubt.contains(key) && !self.room.held_up.get(key).is_some_and(is_settling) {
            return has_bytes && intents < fixed && !self.room.is_node_full;
        }
        let most = fixed.max(self.room.granted);
        if has_bytes && intents < most {
            return true;
        }
        intents < most + KEPT_INTENTS
            && self.cache.get(key).is_none_or(|row| row.escrow().intents < CROWDED_INTENTS)
    }
}
