//! Timestamps that no other transaction has.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tally_types::{Attempt, NodeId, Timestamp};

const SLOT: u64 = NodeId::LIMIT as u64;

/// Hands out one node's timestamps. Their low bits are the node's id, so nodes never collide. The
/// remaining bits are called a *slot*.
///
/// The timestamps are unique but not increasing. A row whose floor lies in the future gets a
/// timestamp above that floor, without lengthening the commit wait of every other row.
///
/// Clones share what has been given out, so tenures that run at once on several threads never get
/// the same timestamp.
#[derive(Clone, Debug)]
pub struct TimestampAllocator {
    node: u64,
    incarnation: u32,
    slots: Arc<Mutex<Slots>>,
}

#[derive(Debug)]
struct Slots {
    /// No slot below this is given out again.
    lowest: u64,
    /// Intervals of slots given out at or above `lowest`, from the first to one past the last.
    taken: BTreeMap<u64, u64>,
    is_unused: bool,
}

impl TimestampAllocator {
    /// An allocator that stays above `used`, which bounds what the node gave out before it
    /// restarted. That bound comes from a clock, so attempts also carry the random `incarnation`.
    pub fn new(node: NodeId, incarnation: u32, used: Timestamp) -> Self {
        assert!(node.0 < NodeId::LIMIT);
        let slots = Slots { lowest: used.0 / SLOT + 1, taken: BTreeMap::new(), is_unused: true };
        Self { node: node.0.into(), incarnation, slots: Arc::new(Mutex::new(slots)) }
    }

    /// The name of the attempt that begins at `stamp`, which this allocator gave out.
    pub(crate) fn attempt(&self, stamp: Timestamp) -> Attempt {
        Attempt { began: stamp, incarnation: self.incarnation }
    }

    /// The lowest unused timestamp above both the clock's `latest` and `floor`.
    pub fn stamp(&mut self, latest: Timestamp, floor: Timestamp) -> Timestamp {
        let slot = self.slots.lock().take(self.slot_above(latest), self.slot_above(floor));
        Timestamp(slot * SLOT + self.node)
    }

    /// Whether it has given out no timestamp yet.
    pub fn is_unused(&self) -> bool {
        self.slots.lock().is_unused
    }

    fn slot_above(&self, timestamp: Timestamp) -> u64 {
        (timestamp.0 + SLOT - self.node) / SLOT
    }
}

impl Slots {
    /// Takes the lowest free slot that is at least `present` and `wanted`.
    fn take(&mut self, present: u64, wanted: u64) -> u64 {
        self.is_unused = false;
        self.lowest = self.lowest.max(present);
        while let Some(run) = self.taken.first_entry().filter(|run| *run.key() <= self.lowest) {
            self.lowest = self.lowest.max(run.remove());
        }

        if wanted <= self.lowest {
            self.lowest += 1;
            return self.lowest - 1;
        }
        let (first, slot) = match self.taken.range(..=wanted).next_back() {
            Some((&first, &end)) if end >= wanted => (first, end),
            _ => (wanted, wanted),
        };
        let end = self.taken.remove(&(slot + 1)).unwrap_or(slot + 1);
        self.taken.insert(first, end);
        slot
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tally_types::Set;

    use super::*;

    proptest! {
        #[test]
        fn stamps_are_unique_and_high_enough(
            asks in prop::collection::vec((0..9000u64, 0..30_000u64), 1..99),
        ) {
            let mut allocators =
                [1, 1023].map(|node| TimestampAllocator::new(NodeId(node), 0, Timestamp::ZERO));
            let mut seen = Set::default();
            for (latest, floor) in asks {
                for timestamps in &mut allocators {
                    let stamp = timestamps.stamp(Timestamp(latest), Timestamp(floor));
                    prop_assert!(stamp.0 > latest.max(floor));
                    prop_assert!(seen.insert(stamp));
                }
            }
        }
    }

    #[test]
    fn clones_never_give_the_same_stamp() {
        let mut first = TimestampAllocator::new(NodeId(1), 0, Timestamp::ZERO);
        let mut second = first.clone();
        for floor in [Timestamp::ZERO, Timestamp(1_000_000)] {
            assert_ne!(first.stamp(Timestamp(5000), floor), second.stamp(Timestamp(5000), floor));
        }
    }

    #[test]
    fn a_high_floor_does_not_push_other_rows() {
        let mut timestamps = TimestampAllocator::new(NodeId(1), 0, Timestamp::ZERO);
        timestamps.stamp(Timestamp(5000), Timestamp(1_000_000));
        assert!(timestamps.stamp(Timestamp(5000), Timestamp::ZERO) < Timestamp(7000));
    }
}
