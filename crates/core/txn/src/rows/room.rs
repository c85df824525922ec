//! How many intents a range takes.
//!
//! No intent settles behind one that is undecided, so while a coordinator stalls, a busy account's credits pile up. A
//! stall soon ends, by a failover if not otherwise, and the pile may grow for that long as far as the node has memory. A
//! row that is *in doubt*, because it has waited longer, gets only a fixed number. In both cases some room is kept for the
//! range's other rows.

use tally_types::{
    Key,
    limits::MAX_LOCK_BYTES,
    testhooks::{Limit, limit},
};

use super::Rows;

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
}

impl Room {
    /// The room of a tenure that inherits these intents, until its node says otherwise.
    pub fn holding(intents: usize) -> Self {
        Self { granted: intents, is_node_full: false }
    }
}

impl Rows {
    /// See [`Tenure::set_spare_intents`](crate::Tenure::set_spare_intents).
    pub fn set_spare_intents(&mut self, spare: usize) {
        let (intents, is_node_full) = (self.intents.len(), spare == 0);
        // On a full node, the intents that took the kept room must not count as granted.
        let granted = if is_node_full { intents.min(self.room.granted) } else { intents + spare };
        self.room = Room { granted, is_node_full };
    }

    #[inline]
    pub(super) fn has_room_for_intent(&mut self, key: &Key, lock_bytes: usize) -> bool {
        let (fixed, intents) = (limit(Limit::PiledUpIntents, PILED_UP_INTENTS), self.intents.len());
        let has_bytes = lock_bytes < MAX_PILED_UP_BYTES;
        if self.in_doubt.contains(key) {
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
