//! The blocks of timestamps that a node has claimed, and so may have given out.

use serde::{Deserialize, Serialize};
use tally_types::Timestamp;

/// Beyond this many blocks, the two oldest are joined.
const MAX_BLOCKS: usize = 16;

/// A set of timestamps that only grows. One high-water mark would do for safety. But a single
/// timestamp from a fast clock would then keep its node from stamping until that time had come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimestampBlocks {
    /// The first and last timestamp of each block, in order. No two overlap.
    blocks: Vec<(Timestamp, Timestamp)>,
}

impl TimestampBlocks {
    /// Adds the timestamps from `first` to `last`, and perhaps some older ones.
    pub fn add(&mut self, mut first: Timestamp, mut last: Timestamp) {
        let start = self.blocks.partition_point(|block| block.1 < first);
        let end = self.blocks.partition_point(|block| block.0 <= last);
        for overlapping in self.blocks.drain(start..end) {
            (first, last) = (first.min(overlapping.0), last.max(overlapping.1));
        }
        self.blocks.insert(start, (first, last));
        if self.blocks.len() > MAX_BLOCKS {
            let (oldest, _) = self.blocks.remove(0);
            self.blocks[0].0 = oldest;
        }
    }

    /// The end of the block that has `timestamp`, if one does.
    pub fn end_of(&self, timestamp: Timestamp) -> Option<Timestamp> {
        Some(self.last_that_meets(timestamp, timestamp)?.1)
    }

    /// The last block that has any timestamp from `first` to `last`.
    pub fn last_that_meets(
        &self,
        first: Timestamp,
        last: Timestamp,
    ) -> Option<(Timestamp, Timestamp)> {
        self.blocks.iter().rfind(|block| block.0 <= last).filter(|block| first <= block.1).copied()
    }

    /// Whether one block has every timestamp from `first` to `last`.
    pub fn covers(&self, first: Timestamp, last: Timestamp) -> bool {
        self.end_of(first).is_some_and(|end| last <= end)
    }

    /// Whether some block has `timestamp`.
    pub fn contains(&self, timestamp: Timestamp) -> bool {
        self.end_of(timestamp).is_some()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn nothing_that_was_added_is_lost(
            added in prop::collection::vec((0..2000u64, 0..30u64), 1..60),
        ) {
            let mut blocks = TimestampBlocks::default();
            for (first, length) in &added {
                blocks.add(Timestamp(*first), Timestamp(first + length));
            }
            for time in 0..2030 {
                let was_added = added.iter().any(|(first, it)| (*first..=first + it).contains(&time));
                let is_there = blocks.contains(Timestamp(time));
                prop_assert!(is_there == was_added || (is_there && added.len() > MAX_BLOCKS));
            }
        }
    }
}
