//! The records that the engine may not have yet, in the order of the log.

use std::collections::VecDeque;

use tally_types::{
    Attempt, HashIndex, Key, Outcome, Record, ShortHash, Timestamp, Value, prefetch, prefetch_after,
};

/// Forgetting a record needs its place in the index, which is prefetched this many records ahead.
const PREFETCH_DISTANCE: usize = 2;

/// A [`Record`], in less room.
#[derive(Debug)]
struct Kept {
    id: Key,
    hash: ShortHash,
    logged_in: u64,
    timestamp: Timestamp,
    attempt: Attempt,
    refusal: Option<Box<Outcome>>,
    memo: Value,
}

#[derive(Debug, Default)]
pub(super) struct RecentRecords {
    records: VecDeque<Kept>,
    /// The index's number for the first record. Numbers wrap round.
    first: u32,
    index: HashIndex,
    /// How many have been added since the last [`Self::sweep`].
    added: usize,
}

impl RecentRecords {
    /// The id's record, and the log entry that has it.
    #[inline]
    pub fn find(&self, hash: ShortHash, id: &Key) -> Option<(Record, u64)> {
        let kept = |number: u32| &self.records[number.wrapping_sub(self.first) as usize];
        let Kept { logged_in, timestamp, attempt, refusal, memo, .. } =
            kept(self.index.find(hash, |number| kept(number).id == *id)?);
        let outcome = refusal.as_deref().cloned().unwrap_or(Outcome::Committed);
        let (timestamp, attempt, memo) = (*timestamp, *attempt, memo.clone());
        Some((Record { timestamp, attempt, outcome, memo }, *logged_in))
    }

    /// Prefetches what finding or adding an id with this hash needs.
    #[inline]
    pub fn prefetch(&self, hash: ShortHash) {
        self.index.prefetch(hash);
    }

    pub fn prefetch_ends(&self) {
        self.records.front().into_iter().for_each(prefetch);
        prefetch_after(self.records.back());
    }

    /// Adds the record of an id that has none, which is `logged_in` the newest entry. Forgets the oldest record if the
    /// engine has that, since it has the log up to `written`.
    #[inline]
    pub fn add(
        &mut self,
        (hash, id): (ShortHash, Key),
        record: Record,
        logged_in: u64,
        written: u64,
    ) {
        self.forget_oldest(written);
        let Record { timestamp, attempt, outcome, memo } = record;
        let refusal = (outcome != Outcome::Committed).then(|| Box::new(outcome));
        self.index.insert(hash, self.first.wrapping_add(self.records.len() as u32));
        self.records.push_back(Kept { id, hash, logged_in, timestamp, attempt, refusal, memo });
        self.added += 1;
    }

    /// Forgets the records that the engine has, but for as many as new ones will soon replace.
    pub fn sweep(&mut self, written: u64) {
        let dispensable = self.records.partition_point(|kept| kept.logged_in <= written);
        (std::mem::take(&mut self.added)..dispensable).for_each(|_| self.forget_oldest(written));
        self.records.shrink_to(self.records.len() * 4);
        self.index.shrink();
    }

    #[inline]
    fn forget_oldest(&mut self, written: u64) {
        let Some(oldest) = self.records.front().filter(|it| it.logged_in <= written) else {
            return;
        };
        self.index.remove(oldest.hash, self.first);
        self.records.pop_front();
        self.first = self.first.wrapping_add(1);
        if let Some(later) = self.records.get(2 * PREFETCH_DISTANCE) {
            prefetch(later);
            self.index.prefetch(self.records[PREFETCH_DISTANCE].hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_types::Refusal;

    use super::*;

    #[test]
    fn a_record_is_found_until_the_engine_has_it_though_the_numbers_wrap_round() {
        let mut recent = RecentRecords { first: u32::MAX - 20, ..RecentRecords::default() };
        let id = |entry: u64| Key::new(&entry.to_be_bytes());
        let record = |entry: u64| Record {
            timestamp: Timestamp(entry),
            attempt: Attempt::OLDEST,
            outcome: match entry % 2 {
                0 => Outcome::Committed,
                _ => Outcome::Refused { op: 1, why: Refusal::Absent },
            },
            memo: Value::new(&id(entry)),
        };
        let find =
            |recent: &RecentRecords, entry| recent.find(ShortHash::of(&id(entry)), &id(entry));
        for entry in 10..100 {
            recent.add((ShortHash::of(&id(entry)), id(entry)), record(entry), entry, entry - 10);
            for kept in (entry - 9).max(10)..=entry {
                assert_eq!(find(&recent, kept), Some((record(kept), kept)));
            }
            assert_eq!([entry - 10, entry + 1].map(|entry| find(&recent, entry)), [None, None]);
        }
        [98, 98].into_iter().for_each(|written| recent.sweep(written));
        assert!(find(&recent, 98).is_none() && find(&recent, 99).is_some());
    }
}
