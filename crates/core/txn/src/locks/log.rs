//! The leader's side of the locks in the log: it numbers them, writes the next segment, and works
//! out which segments its followers can drop.

use std::{collections::VecDeque, mem};

use serde::{Deserialize, Serialize};
use tally_types::{Attempt, Key, Row, Timestamp, Value, prefetch, testhooks::reached};

use super::{
    Intent, LockList, outcomes,
    segment::{Encoder, MAX_SHORT_ROW_BYTES},
};

/// Followers may keep this many bytes for each current lock, which is over ten times the size of
/// a lock, before a checkpoint is due.
const KEPT_BYTES_PER_LOCK: usize = 240;
/// Only a lock in so many of the last segments, and in so many of their bytes, implies a change. That bounds what
/// replicas read again for one redo. An older lock's version or record is spelled out.
pub(super) const MAX_REACH: usize = 64;
pub(super) const MAX_REACH_BYTES: usize = 4 << 20;
/// An implied change takes about this many more bytes in the engine than its lock does in the log.
const IMPLIED_EXTRA_BYTES: usize = 5;

/// Says how to read the outcomes of a redo that has any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OutcomeLayout {
    /// The size of the segment that they belong to, if that is not the one that followers keep.
    pub spent_bytes: usize,
    /// Their own size.
    pub bytes: usize,
    /// How many of the segments before theirs have the locks that they refer to.
    pub reach: usize,
    /// About how much they give the engine.
    pub implied_bytes: usize,
}

/// A redo's part that is about locks, once it is closed.
pub(crate) struct ClosedLocks {
    /// The segment to keep, then any spent one, and then any outcomes.
    pub body: Vec<u8>,
    pub lock_bytes: usize,
    /// How many earlier segments must be kept.
    pub kept_segments: usize,
    pub outcomes: Option<OutcomeLayout>,
}

/// Names a lock within one tenure. Locks are numbered in the order of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct LockNumber {
    pub(super) number: u64,
    /// How much of its segment the lock takes.
    pub(super) bytes: usize,
}

/// What the leader remembers of a segment.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct SegmentSummary {
    /// The number of the first lock that it adds, or else that a later segment adds.
    pub first: u64,
    /// How many of the locks that it adds are current.
    pub current: usize,
    pub bytes: usize,
}

#[derive(Debug, Default)]
pub(crate) struct LockLog {
    /// The segments that followers have, oldest first, and their total size.
    kept: VecDeque<SegmentSummary>,
    kept_bytes: usize,
    /// The segment being written.
    open: SegmentSummary,
    encoder: Encoder,
    next: u64,
    /// How many locks there are, and their total size.
    current: usize,
    current_bytes: usize,
    /// The outcomes of the open segment's removals.
    outcomes: outcomes::Encoder,
    /// The lowest number of a lock that may imply a change. An inherited one may be of format 9, and so may not.
    reachable: u64,
    /// The lowest number of those that have in the open segment, and the size of their changes.
    oldest_implying: Option<u64>,
    implied_bytes: usize,
}

impl LockLog {
    /// Carries on from the segments that `list` was decoded from.
    pub fn new(list: &LockList) -> Self {
        let next = list.places.len() as u64;
        let mut log = Self {
            kept: list.segments.iter().copied().collect(),
            kept_bytes: list.segments.iter().map(|segment| segment.bytes).sum(),
            open: SegmentSummary { first: next, ..SegmentSummary::default() },
            next,
            reachable: next,
            ..Self::default()
        };
        for number in list.numbers() {
            log.segment_of(number).current += 1;
            log.current += 1;
            log.current_bytes += number.bytes;
        }
        log
    }

    /// The size of the current locks. Followers keep more, until a checkpoint is due.
    pub fn current_bytes(&self) -> usize {
        self.current_bytes
    }

    /// Prefetches what the next changes will touch.
    pub fn prefetch_ends(&mut self) {
        self.kept.back().into_iter().for_each(prefetch);
        self.encoder.prefetch_end();
        self.outcomes.prefetch_end();
    }

    /// The segment being written.
    pub fn segment(&self) -> &[u8] {
        self.encoder.bytes()
    }

    /// The size of the open segment, and of the changes that it implies.
    pub fn open_bytes(&self) -> usize {
        self.segment().len() + self.implied_bytes
    }

    pub fn add_intent(&mut self, attempt: Attempt, key: &Key, intent: &Intent) -> LockNumber {
        self.add(|encoder| encoder.add_intent(attempt, key, intent))
    }

    /// Adds a [staging record](super::StagingRecord).
    pub fn stage<'a>(
        &mut self,
        id: &Key,
        attempt: Attempt,
        memo: &Value,
        rows: impl ExactSizeIterator<Item = &'a Key>,
    ) -> LockNumber {
        self.add(|encoder| encoder.stage(id, attempt, memo, rows))
    }

    fn add(&mut self, encode: impl FnOnce(&mut Encoder)) -> LockNumber {
        let before = self.segment().len();
        encode(&mut self.encoder);
        let lock = LockNumber { number: self.next, bytes: self.segment().len() - before };
        self.open.current += 1;
        self.current += 1;
        self.current_bytes += lock.bytes;
        self.next += 1;
        lock
    }

    /// Removes a lock that implies no change.
    pub fn remove(&mut self, lock: LockNumber) {
        self.outcomes.nothing();
        self.log_removal(lock);
    }

    /// Removes the staging record of an attempt that `began`, and has committed `at`. Returns whether that implies
    /// the record.
    pub fn remove_as_record(&mut self, lock: LockNumber, began: Timestamp, at: Timestamp) -> bool {
        let implies = lock.number >= self.reachable;
        if implies {
            self.outcomes.record(began, at);
        }
        self.end(lock, implies)
    }

    /// Removes an intent on `key` that was `prepared` to add `delta`, and that has alone made `row` of it `at`.
    /// Returns whether that implies the version.
    #[inline]
    pub fn remove_as_version(
        &mut self,
        lock: LockNumber,
        (key, prepared, delta): (&Key, Timestamp, i64),
        (at, row): (Timestamp, &Row),
    ) -> bool {
        let implies = lock.number >= self.reachable
            && key.len() <= MAX_SHORT_ROW_BYTES
            && self.outcomes.version(prepared, delta, at, row);
        self.end(lock, implies)
    }

    /// Removes a lock, whose outcome has been written if it `implies` a change.
    #[inline]
    fn end(&mut self, lock: LockNumber, implies: bool) -> bool {
        if implies {
            let oldest = self.oldest_implying.get_or_insert(lock.number);
            *oldest = lock.number.min(*oldest);
            self.implied_bytes += lock.bytes + IMPLIED_EXTRA_BYTES;
            self.log_removal(lock);
        } else {
            reached("change spelled out beside its lock");
            self.remove(lock);
        }
        implies
    }

    fn log_removal(&mut self, lock: LockNumber) {
        self.encoder.remove(self.next - lock.number);
        let segment = self.segment_of(lock);
        segment.current = segment.current.checked_sub(1).expect("a lock was removed twice");
        self.current -= 1;
        self.current_bytes -= lock.bytes;
    }

    fn segment_of(&mut self, lock: LockNumber) -> &mut SegmentSummary {
        if lock.number >= self.open.first {
            return &mut self.open;
        }
        let after = self.kept.partition_point(|segment| segment.first <= lock.number);
        &mut self.kept[after.checked_sub(1).expect("a current lock's segment is kept")]
    }

    /// Completes the segment, and begins the next, in buffers of at most this `capacity`. The body has `room` for more.
    /// `checkpoint` must add every current lock again, and use the new numbers from then on.
    pub fn close(
        &mut self,
        checkpoint: impl FnOnce(&mut Self),
        room: usize,
        capacity: usize,
    ) -> ClosedLocks {
        let mut encoder = mem::take(&mut self.outcomes);
        let mut outcomes = self.oldest_implying.take().map(|oldest| OutcomeLayout {
            spent_bytes: 0,
            bytes: encoder.bytes().len(),
            reach: self.reach_of(oldest),
            implied_bytes: mem::take(&mut self.implied_bytes),
        });
        let spent = self.drop_spent_segments(checkpoint);
        let (spent, written) = match &mut outcomes {
            Some(layout) => {
                layout.spent_bytes = spent.len();
                (&spent[..], encoder.bytes())
            }
            None => Default::default(),
        };
        let (lock_bytes, kept_segments) = (self.segment().len(), self.kept.len());
        let mut body = Vec::with_capacity(lock_bytes + spent.len() + written.len() + room);
        [self.segment(), spent, written].iter().for_each(|part| body.extend_from_slice(part));
        encoder.clear(capacity);
        self.outcomes = encoder;
        self.open_segment(capacity);
        ClosedLocks { body, lock_bytes, kept_segments, outcomes }
    }

    /// How many segments before the open one the lock with this number was added.
    fn reach_of(&self, number: u64) -> usize {
        if number >= self.open.first {
            return 0;
        }
        self.kept.len() + 1 - self.kept.partition_point(|segment| segment.first <= number)
    }

    /// Returns the open segment if that is spent too, because no lock is left or a checkpoint has taken its place.
    fn drop_spent_segments(&mut self, checkpoint: impl FnOnce(&mut Self)) -> Vec<u8> {
        while let Some(spent) = self.kept.pop_front_if(|oldest| oldest.current == 0) {
            self.kept_bytes -= spent.bytes;
        }
        if self.current > 0 && !self.is_checkpoint_due() {
            return Vec::new();
        }
        let (spent, current) = (self.segment().to_vec(), self.current);
        self.encoder.clear(usize::MAX);
        if current > 0 {
            reached("locks checkpointed");
            *self = Self::default();
            checkpoint(self);
            assert_eq!(self.current, current, "a checkpoint must have every lock");
        }
        spent
    }

    /// The oldest segment may itself be a large checkpoint. Waiting until as much again has been
    /// logged bounds the leader's work, whatever the size of the locks.
    fn is_checkpoint_due(&self) -> bool {
        let bytes = self.kept_bytes + self.segment().len();
        let oldest = self.kept.front().map_or(0, |oldest| oldest.bytes);
        bytes > (oldest * 2).max(self.current * KEPT_BYTES_PER_LOCK)
    }

    fn open_segment(&mut self, capacity: usize) {
        let bytes = self.segment().len();
        if bytes > 0 {
            self.kept.push_back(SegmentSummary { bytes, ..self.open });
            self.kept_bytes += bytes;
        }
        self.open = SegmentSummary { first: self.next, ..SegmentSummary::default() };
        self.encoder.clear(capacity);
        let mut bytes = 0;
        let near = self.kept.iter().rev().take(MAX_REACH).take_while(|segment| {
            bytes += segment.bytes;
            bytes <= MAX_REACH_BYTES
        });
        self.reachable = self.reachable.max(near.last().map_or(self.next, |oldest| oldest.first));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tally_types::{Action, Timestamp, wire};

    use super::*;
    use crate::locks::{LockTable, Locks, StagingRecord};

    /// A leader whose locks are a [`LockTable`], and one of its followers.
    #[derive(Default)]
    struct Pair {
        log: LockLog,
        table: LockTable,
        follower: Locks,
    }

    impl Pair {
        fn add_intent(&mut self, attempt: Attempt, key: Key, intent: Intent) {
            let entry = self.table.intents.entry((attempt, key.clone()));
            entry.or_insert_with(|| (self.log.add_intent(attempt, &key, &intent), intent));
        }

        fn stage(&mut self, id: Key, it: StagingRecord) {
            let entry = self.table.staging_records.entry(id.clone());
            entry
                .or_insert_with(|| (self.log.stage(&id, it.attempt, &it.memo, it.rows.iter()), it));
        }

        fn remove(&mut self, which: usize) {
            let chosen = self.table.numbers().nth(which);
            let Some(chosen) = chosen else { return };
            self.table.intents.retain(|_, (number, _)| *number != chosen);
            self.table.staging_records.retain(|_, (number, _)| *number != chosen);
            self.log.remove(chosen);
        }

        fn replicate(&mut self) {
            let closed = self.log.close(|log| self.table.checkpoint(log), 0, 0);
            self.follower.extend(closed.kept_segments, &closed.body);
            assert_same(&self.follower.decode(), &self.table);
            assert_eq!(LockLog::new(&self.follower.list()).current_bytes, self.log.current_bytes);
        }

        fn take_over(&mut self) {
            self.table = self.follower.decode();
            self.log = LockLog::new(&self.follower.list());
        }
    }

    fn assert_same(a: &LockTable, b: &LockTable) {
        fn unnumbered<'a, K, V>((key, (_, lock)): (&'a K, &'a (LockNumber, V))) -> (&'a K, &'a V) {
            (key, lock)
        }
        assert!(a.intents.iter().map(unnumbered).eq(b.intents.iter().map(unnumbered)));
        let [a, b] = [a, b].map(|table| table.staging_records.iter().map(unnumbered));
        assert!(a.eq(b));
    }

    /// Keys of all lengths, many of which begin alike or end in zeros.
    fn keys() -> impl Strategy<Value = Key> {
        let byte = prop_oneof![12 => Just(0), 1 => any::<u8>()];
        prop::collection::vec(byte, 0..45).prop_map(|bytes| Key::new(&bytes))
    }

    fn timestamps() -> impl Strategy<Value = Timestamp> {
        prop_oneof![0..2u64, any::<u64>()].prop_map(Timestamp)
    }

    proptest! {
        #[test]
        fn a_follower_has_its_leaders_locks(
            steps in prop::collection::vec(
                (0..16u8, keys(), keys(), timestamps(), timestamps(), 0..2u32, 0..4usize),
                1..200,
            ),
        ) {
            let mut pair = Pair::default();
            for (step, id, key, began, prepared, incarnation, which) in steps {
                let attempt = Attempt { began, incarnation };
                if matches!(step, 0..4) {
                    let intent = Intent { id: id.clone(), prepared, action: Action::Add(-5) };
                    pair.add_intent(attempt, key.clone(), intent);
                }
                if matches!(step, 3..5) {
                    let (memo, rows) = (Value::new(&key), vec![key; which]);
                    pair.stage(id, StagingRecord { attempt, memo, rows });
                }
                match step {
                    5..12 => pair.remove(which),
                    12..15 => pair.replicate(),
                    15 => pair.take_over(),
                    _ => {}
                }
            }
            pair.replicate();
        }
    }

    /// Mostly like the ledger's, which have short forms.
    fn owned_keys() -> impl Strategy<Value = (u64, Key)> {
        let owners = prop_oneof![0..3u64, 126..130u64, u64::MAX - 1.., any::<u64>()];
        let ends = prop_oneof![5 => Just(vec![1]), 1 => prop::collection::vec(0..2u8, 0..10)];
        (owners, ends)
            .prop_map(|(owner, end)| (owner, Key::concat(&[&[1], &owner.to_be_bytes(), &end])))
    }

    proptest! {
        #[test]
        fn a_follower_has_locks_of_every_short_form(
            steps in prop::collection::vec(
                (
                    0..8usize,
                    prop::collection::vec((owned_keys(), prop::collection::vec(prop_oneof![Just(0x80), 0..2u8], 0..4)), 1..7),
                    (0..9u32, -99..99i64, 0..2u64),
                    prop_oneof![any::<i64>().prop_map(Action::Add), Just(Action::Add(i64::MIN)), Just(Action::Delete)],
                ),
                1..100,
            ),
        ) {
            let mut pair = Pair::default();
            for (which, keys, (incarnation, slot, lane), action) in steps {
                let attempt = Attempt { began: Timestamp((slot << 10).cast_unsigned() + lane), incarnation };
                let memo = keys.iter().flat_map(|((owner, _), before)| [before.clone(), wire::encode(owner)]);
                let memo = Value::new(&Vec::from_iter(memo.flatten()));
                let mut rows = Vec::from_iter(keys.into_iter().map(|((_, key), _)| key));
                let (id, row) = (rows[0].clone(), rows[which % rows.len()].clone());
                pair.add_intent(attempt, row, Intent { id: id.clone(), prepared: attempt.began, action });
                pair.stage(id, StagingRecord { attempt, memo, rows: rows.split_off(which % 2) });
                pair.remove(which * 3);
            }
            pair.replicate();
        }
    }

    #[test]
    fn a_leader_carries_on_from_segments_of_format_9() {
        // An intent of the id `a` on the row `b`, its staging record, and one on `c` that is removed.
        let segment =
            [0, 16, b'a', 14, 9, 0, 0, 0, 16, b'b', 1, 10, 6, 1, b'm', 1, 1, 20, 16, b'c', 2, 0, 3];
        let mut pair = Pair::default();
        pair.follower.extend(0, &segment);
        pair.take_over();
        credit(&mut pair, 8);
        pair.replicate();

        let (mut expected, [id, row]) = (Pair::default(), [b"a", b"b"].map(|key| Key::new(key)));
        let attempt = Attempt { began: Timestamp(7), incarnation: 9 };
        let intent = Intent { id: id.clone(), prepared: attempt.began, action: Action::Add(5) };
        expected.add_intent(attempt, row.clone(), intent);
        expected.stage(id, StagingRecord { attempt, memo: Value::new(b"m"), rows: vec![row] });
        credit(&mut expected, 8);
        assert_same(&pair.follower.decode(), &expected.table);
        pair.remove(0);
        pair.replicate();
    }

    fn credit(pair: &mut Pair, began: u64) {
        let (began, key) = (Timestamp(began), Key::new(b"row"));
        let intent = Intent { id: Key::new(b"id"), prepared: began, action: Action::Add(1) };
        pair.add_intent(Attempt { began, incarnation: 1 }, key, intent);
    }

    #[test]
    fn a_lock_that_lasts_does_not_make_followers_keep_the_log() {
        let mut pair = Pair::default();
        credit(&mut pair, 0);
        for began in 1..1000 {
            credit(&mut pair, began);
            pair.remove(1);
            pair.replicate();
            assert!(pair.follower.bytes() <= KEPT_BYTES_PER_LOCK);
        }
        pair.remove(0);
        pair.replicate();
        assert_eq!(pair.follower, Locks::default());
    }

    #[test]
    fn a_neighbours_removals_of_dropped_locks_remove_nothing_after_a_merge() {
        let [mut left, mut right] = [(); 2].map(|()| Pair::default());
        credit(&mut left, 1);
        left.replicate();
        credit(&mut right, 2);
        right.replicate();
        right.remove(0);
        credit(&mut right, 3);
        right.replicate();

        left.follower.absorb(right.follower);
        let intents = left.follower.decode().intents;
        assert!(intents.keys().map(|(attempt, _)| attempt.began.0).eq([1, 3]));
    }
}
