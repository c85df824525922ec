//! Timestamps that no other transaction has.

mod blocks;

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tally_types::{Attempt, LaneGrant, Lead, Timestamp, TimestampLane};

pub use self::blocks::TimestampBlocks;

const SLOT: u64 = TimestampLane::COUNT as u64;
/// How far a block reaches beyond the timestamp that it is claimed for. With the default limit on ε,
/// a restarted node waits this long anyway.
pub const BLOCK_LENGTH: Duration = Duration::from_millis(1100);

/// Hands out one store's timestamps. Their low bits name the store's lane, so stores never collide. The
/// remaining bits are called a *slot*.
///
/// The timestamps are unique but not increasing. A row whose floor lies in the future gets a
/// timestamp above that floor, without lengthening the commit wait of every other row.
///
/// Clones share what has been given out, so tenures that run at once on several threads never get
/// the same timestamp.
///
/// Every timestamp lies in a block that the allocator has *claimed*. The node must sync those blocks
/// before the timestamp can commit, and give them to the allocator of its next incarnation.
#[derive(Clone, Debug)]
pub struct TimestampAllocator {
    lane: Option<TimestampLane>,
    incarnation: u32,
    slots: Arc<Mutex<Slots>>,
}

#[derive(Debug, Default)]
struct Slots {
    /// No slot below this is given out again.
    lowest: u64,
    /// Intervals of slots given out at or above `lowest`, from the first to one past the last.
    taken: BTreeMap<u64, u64>,
    is_unused: bool,
    /// The blocks of earlier incarnations, and all that the lane's earlier holders may have given out.
    earlier: TimestampBlocks,
    /// The blocks of this incarnation and earlier ones.
    claimed: TimestampBlocks,
    /// Those of `claimed` that would survive a crash.
    synced: TimestampBlocks,
    /// A timestamp has been given out that is not in `synced`.
    is_overdrawn: bool,
}

impl TimestampAllocator {
    /// An allocator that stays above `used`. Attempts also carry the random `incarnation`, since one
    /// that never reached a log may have a timestamp whose block was never synced.
    pub fn new(lane: Option<TimestampLane>, incarnation: u32, used: Timestamp) -> Self {
        let slots = Slots { lowest: used.0 / SLOT + 1, is_unused: true, ..Slots::default() };
        Self { lane, incarnation, slots: Arc::new(Mutex::new(slots)) }
    }

    /// Takes the blocks of earlier incarnations, in which it will stamp nothing.
    pub fn inherit(&mut self, earlier: &TimestampBlocks) {
        let mut slots = self.slots.lock();
        slots.earlier = earlier.clone();
        slots.claimed = earlier.clone();
        slots.synced = earlier.clone();
    }

    /// Stays above `used` in place of the bound that it was made with. It must be unused.
    pub fn correct_start(&mut self, used: Timestamp) {
        let mut slots = self.slots.lock();
        assert!(slots.is_unused, "a lower start could repeat a timestamp");
        slots.lowest = used.0 / SLOT + 1;
    }

    /// Stamps in a granted lane from now on. Clones that were made before do not.
    pub fn enter(&mut self, grant: LaneGrant) {
        self.lane = Some(grant.lane);
        self.slots.lock().earlier.add(Timestamp::ZERO, grant.above);
    }

    /// Whether an earlier incarnation, or an earlier holder of the lane, may have given out `timestamp`.
    pub fn was_claimed_earlier(&self, timestamp: Timestamp) -> bool {
        self.slots.lock().earlier.contains(timestamp)
    }

    /// Claims a block before it is needed.
    pub fn claim(&mut self, first: Timestamp, last: Timestamp) {
        self.slots.lock().claimed.add(first, last);
    }

    /// The blocks that the node must keep.
    pub fn claimed(&self) -> TimestampBlocks {
        self.slots.lock().claimed.clone()
    }

    /// Notes that the node has synced these blocks.
    pub fn set_synced(&mut self, blocks: TimestampBlocks) {
        self.slots.lock().synced = blocks;
    }

    /// Whether it has given out a timestamp from an unsynced block since the last call.
    pub fn take_overdrawn(&mut self) -> bool {
        mem::take(&mut self.slots.lock().is_overdrawn)
    }

    /// The name of the attempt that begins at `stamp`, which this allocator gave out.
    pub(crate) fn attempt(&self, stamp: Timestamp) -> Attempt {
        Attempt { began: stamp, incarnation: self.incarnation }
    }

    /// The lowest unused timestamp above both the clock's `latest` and `floor`.
    pub fn stamp(&mut self, latest: Timestamp, floor: Timestamp) -> Timestamp {
        self.stamp_sequence(latest, floor, Lead(0))
    }

    /// The same for a sequence whose first member has this lead. It takes a timestamp for each member, with
    /// no other between them, and returns the last.
    #[inline]
    pub fn stamp_sequence(
        &mut self,
        latest: Timestamp,
        mut floor: Timestamp,
        lead: Lead,
    ) -> Timestamp {
        let lane = u64::from(self.lane.expect("a node with no lane takes no writes").0);
        let slot_above = |timestamp: Timestamp| (timestamp.0 + SLOT - lane) / SLOT;
        let mut slots = self.slots.lock();
        let (first, last) = loop {
            let slot = slots.take(slot_above(latest), slot_above(floor), u64::from(lead.0) + 1);
            let last = Timestamp(slot * SLOT + lane);
            match slots.earlier.last_that_meets(lead.before(last), last) {
                Some((_, end)) => floor = end,
                None => break (lead.before(last), last),
            }
        };
        if !slots.synced.covers(first, last) {
            slots.is_overdrawn = true;
            if !slots.claimed.covers(first, last) {
                slots.claimed.add(first, last + BLOCK_LENGTH);
            }
        }
        last
    }

    /// Whether it has given out no timestamp yet.
    pub fn is_unused(&self) -> bool {
        self.slots.lock().is_unused
    }
}

impl Slots {
    /// Takes the lowest `count` free slots in a row that are at least `present` and `wanted`. Returns the last.
    #[inline]
    fn take(&mut self, present: u64, wanted: u64, count: u64) -> u64 {
        self.is_unused = false;
        self.lowest = self.lowest.max(present);
        while let Some(run) = self.taken.first_entry().filter(|run| *run.key() <= self.lowest) {
            self.lowest = self.lowest.max(run.remove());
        }

        if wanted <= self.lowest && count == 1 {
            self.lowest += 1;
            return self.lowest - 1;
        }
        // `first` is the start of the interval that the new slots extend.
        let (mut first, mut start) = (wanted.max(self.lowest), wanted.max(self.lowest));
        while let Some((&before, &end)) = self.taken.range(..start + count).next_back()
            && end >= start
        {
            first = before;
            if mem::replace(&mut start, end) == end {
                break;
            }
        }
        let end = self.taken.remove(&(start + count)).unwrap_or(start + count);
        self.taken.insert(first, end);
        start + count - 1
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
                [1, 1023].map(|lane| TimestampAllocator::new(Some(TimestampLane(lane)), 0, Timestamp::ZERO));
            let mut seen = Set::default();
            for (latest, floor) in asks {
                for timestamps in &mut allocators {
                    let stamp = timestamps.stamp(Timestamp(latest), Timestamp(floor));
                    prop_assert!(stamp.0 > latest.max(floor));
                    prop_assert!(seen.insert(stamp));
                }
            }
        }

        #[test]
        fn so_are_those_of_sequences_and_none_lies_in_an_earlier_block(
            asks in prop::collection::vec((0..9000u64, 0..300_000u64, 0..9u16), 1..99),
        ) {
            let (mut earlier, mut seen) = (TimestampBlocks::default(), Set::default());
            earlier.add(Timestamp(100_000), Timestamp(103_000));
            let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, Timestamp::ZERO);
            timestamps.inherit(&earlier);
            for (latest, floor, lead) in asks {
                let last = timestamps.stamp_sequence(Timestamp(latest), Timestamp(floor), Lead(lead));
                for stamp in (0..=lead).map(|lead| Lead(lead).before(last)) {
                    prop_assert!(stamp.0 > latest.max(floor) && seen.insert(stamp));
                    prop_assert!(timestamps.claimed().contains(stamp) && !earlier.contains(stamp));
                }
            }
        }
    }

    #[test]
    fn clones_never_give_the_same_stamp() {
        let mut first = TimestampAllocator::new(Some(TimestampLane(1)), 0, Timestamp::ZERO);
        let mut second = first.clone();
        for floor in [Timestamp::ZERO, Timestamp(1_000_000)] {
            assert_ne!(first.stamp(Timestamp(5000), floor), second.stamp(Timestamp(5000), floor));
        }
    }

    #[test]
    fn a_high_floor_does_not_push_other_rows() {
        let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, Timestamp::ZERO);
        timestamps.stamp(Timestamp(5000), Timestamp(1_000_000));
        assert!(timestamps.stamp(Timestamp(5000), Timestamp::ZERO) < Timestamp(7000));
    }
}
