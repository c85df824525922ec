//! Warming a new tenure's cache of rows, in two ways.
//!
//! A range splits when it is busiest. If both halves began with empty caches, all the calls that had
//! waited for the split would go on to wait for the engine. So a tenure passes some rows on.
//!
//! Any tenure that keeps missing rows also *preloads* its span, a page at a time, since a scan costs far less
//! for each row than a look-up does. Each miss pays for a few rows, so an idle range loads none.
//!
//! A page is read inside the tenure, when the engine has all that earlier tenures wrote. A row that this tenure writes
//! stays in memory until the engine has it too. So a head on the page is current if its row is not in memory, unless the
//! row was evicted after the page was asked for. A page is therefore dropped if any row was.

use std::time::Duration;

use tally_types::{
    Head, Key, Position, Span, is_collected,
    testhooks::{Limit, limit, reached},
};

use super::{Rows, cache::is_small};
use crate::outbox::{Effect, Outbox};

/// Each row that had to be looked up pays for preloading this many.
const ROWS_PER_MISS: usize = 16;
/// A smaller page would not pay for its seeks, and a larger one would hold up the tenure.
const MIN_PAGE_ROWS: usize = 1024;
const MAX_PAGE_ROWS: usize = 8192;

/// A row is passed on if it was used this lately.
const USED_WITHIN: Duration = Duration::from_secs(2);
/// More rows than this would hold up the node's thread for several milliseconds.
const MAX_ROWS: usize = 1 << 14;

/// The heads of some rows that were lately in use. They stay true only until some tenure, on any node,
/// next writes those rows.
#[derive(Debug, Default)]
pub struct WarmRows(Vec<(Key, Head)>);

impl WarmRows {
    /// Takes out those that lie in `span`.
    pub fn split_off(&mut self, span: &Span) -> Self {
        Self(self.0.extract_if(.., |(key, _)| span.contains_key(key)).collect())
    }
}

/// How far a tenure has got with preloading its span.
#[derive(Debug, Default)]
pub(super) struct Preload {
    /// How many rows the misses have paid for.
    earned: usize,
    /// Where the next page starts, if not at the start of the span.
    next: Option<Position>,
    /// The size of the page that the engine is reading, or zero.
    asked: usize,
    /// Whether a row has been evicted since that page was asked for.
    is_outdated: bool,
}

impl Preload {
    pub fn note_miss(&mut self) {
        self.earned += ROWS_PER_MISS;
    }

    pub fn note_eviction(&mut self) {
        self.is_outdated = true;
    }
}

impl Rows {
    /// Asks for the next page of `span`, of at most `room` rows, if one is due. Returns how many rows are on their way.
    pub fn preload(&mut self, span: &Span, room: usize, out: &mut Outbox) -> usize {
        let preload = &mut self.preload;
        let start = preload.next.as_ref().unwrap_or(&span.start);
        let rows = preload.earned.min(room).min(MAX_PAGE_ROWS);
        let is_due = rows >= limit(Limit::PreloadedRows, MIN_PAGE_ROWS) && *start < span.end;
        if preload.asked == 0 && is_due {
            let rest = Box::new(Span { start: start.clone(), end: span.end.clone() });
            out.at_once(Effect::LoadRows(rest, rows as u32));
            (preload.asked, preload.is_outdated) = (rows, false);
            preload.earned -= rows;
        }
        preload.asked
    }

    /// Takes the page that was asked for, and where the one after it starts.
    pub fn preloaded(&mut self, span: &Span, page: Vec<(Key, Head)>, next: Option<Position>) {
        self.preload.asked = 0;
        if self.preload.is_outdated {
            return reached("preloaded page outdated");
        }
        self.preload.next = Some(next.unwrap_or_else(|| span.end.clone()));
        for (key, head) in page {
            // The span may begin inside a row's history, and then has no head of that row.
            if span.contains_key(&key) && !is_collected(&key) && is_small(&head) {
                reached("row preloaded");
                self.cache.add_head(key, head);
            }
        }
    }

    /// Gives up on the page that was asked for. Further misses pay for another try.
    pub fn preload_failed(&mut self) {
        self.preload.asked = 0;
    }

    pub fn warm_rows(&self) -> WarmRows {
        let heads = self.cache.small_heads(self.floor - USED_WITHIN).take(MAX_ROWS);
        WarmRows(heads.map(|(key, head)| (key.clone(), head.clone())).collect())
    }

    pub fn warm_up(&mut self, rows: WarmRows) {
        for (key, head) in rows.0 {
            reached("row kept across a split");
            self.cache.add_head(key, head);
        }
    }
}
