//! The rows' part of group prefetching, which `tenure/prefetch.rs` describes.
//!
//! ```text
//! a key's hash ─▶ the rows' index ─┬─▶ the row ─────────────▶ its timeline ─▶ the timeline's ends
//!                                  └─▶ the intents' index ──▶ the intent
//! ```

use smallvec::SmallVec;
use tally_types::{Attempt, Key, ShortHash, prefetch};

use super::Rows;
use crate::PREFETCH_GROUP;

type Group<T> = SmallVec<[T; 2 * PREFETCH_GROUP]>;

impl Rows {
    /// Prefetches what the next intent will take, and where the next replaced head goes.
    pub fn prefetch_ends(&self) {
        self.intents.prefetch_vacant();
        self.spare.last().into_iter().for_each(|timeline| prefetch(&**timeline));
        self.recent.prefetch_end();
    }
}

/// The rows that a group of inputs will need.
pub(crate) struct RowPrefetch<'a> {
    rows: &'a Rows,
    /// Each one's hash, and the attempt whose intent on it is needed too.
    wanted: Group<(ShortHash, Option<&'a Attempt>)>,
}

impl<'a> RowPrefetch<'a> {
    #[inline(always)]
    pub fn new(rows: &'a Rows) -> Self {
        Self { rows, wanted: Group::new() }
    }

    /// Adds a row, and the intent that `attempt` may have on it.
    #[inline]
    pub fn add(&mut self, key: &Key, attempt: Option<&'a Attempt>) {
        let hash = ShortHash::of(key);
        self.rows.cache.prefetch_index(hash);
        self.wanted.push((hash, attempt));
    }

    pub fn finish(&self) {
        let Rows { cache, intents, .. } = self.rows;
        let (mut rows, mut intent_hashes, mut last) = (Group::new(), Group::new(), None);
        for (hash, attempt) in &self.wanted {
            let Some((id, row)) = cache.prefetch_row(*hash) else { continue };
            // Most inputs of a hot row's tenure are for that row.
            if last.replace(id) != Some(id) {
                rows.push(row);
            }
            if let Some(attempt) = attempt {
                let hash = ShortHash::of(&(**attempt, id));
                intents.prefetch_index(hash);
                intent_hashes.push(hash);
            }
        }
        let mut timelines = Group::new();
        for timeline in rows.iter().filter_map(|row| row.timeline.as_deref()) {
            prefetch(timeline);
            timelines.push(timeline);
        }
        intent_hashes.iter().for_each(|hash| intents.prefetch_entry(*hash));
        timelines.iter().for_each(|timeline| timeline.prefetch_slots());
        if !intent_hashes.is_empty() {
            // Settling begins by asking whether a row's first intent has committed.
            let busy = timelines.iter().filter(|timeline| timeline.escrow.intents > 1);
            busy.filter_map(|timeline| timeline.intents().next())
                .for_each(|it| intents.prefetch(it));
        }
    }
}
