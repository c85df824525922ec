//! The rows that a tenure passes on when its range splits.
//!
//! A range splits when it is busiest. If both halves began with empty caches, all the calls that had
//! waited for the split would go on to wait for the engine.

use std::time::Duration;

use tally_types::{Head, Key, Span, testhooks::reached};

use super::Rows;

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

impl Rows {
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
