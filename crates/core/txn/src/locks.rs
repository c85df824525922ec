//! The replicated state of unfinished transactions: intents and staging records, together called
//! *locks*. They are all that a new tenure inherits.
//!
//! Most locks last a few milliseconds, and a follower needs a table of them only if it takes over. So
//! it keeps them encoded. Each redo has one *segment* of encoded changes to the locks
//! (`segment`), and says how many earlier segments still add a lock that is current. The follower
//! keeps just those:
//!
//! ```text
//! segment     7            8            9             10
//!             add a, b     add c        add d         remove c
//!                          remove a     remove b
//! keep        7            7, 8         8, 9          9, 10
//! ```
//!
//! A lock that lasts would make followers keep every segment after its own. The leader then logs a
//! *checkpoint*: a segment that adds all current locks again, and needs none before it.
//!
//! Most removals also have an *outcome*, a few bytes that turn the lock into a version or a record (`outcomes`).

mod implied;
mod log;
mod outcomes;
mod segment;
mod segments;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tally_types::{Action, Attempt, Key, Span, Timestamp, Value};

pub use self::implied::ImpliedChanges;
pub(crate) use self::log::{ClosedLocks, LockLog, LockNumber, OutcomeLayout};
use self::{log::SegmentSummary, segment::LockChange, segments::Segments};

/// A prepared operation on one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Intent {
    /// The transaction's id, which is where to ask for the decision.
    pub id: Key,
    /// The intent commits at this timestamp or a later one.
    pub prepared: Timestamp,
    pub action: Action,
}

/// Says that an attempt is committed if all of these rows have its intent. It has all that a
/// successor needs to write the record. An id has at most one staging record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct StagingRecord {
    pub attempt: Attempt,
    pub memo: Value,
    pub rows: Vec<Key>,
}

/// Locks, decoded, and numbered from the start of the first segment.
#[derive(Debug, Default)]
pub(crate) struct LockTable {
    pub intents: BTreeMap<(Attempt, Key), (LockNumber, Intent)>,
    pub staging_records: BTreeMap<Key, (LockNumber, StagingRecord)>,
    segments: Vec<SegmentSummary>,
    /// The name of each lock that the segments add, by number, until it is removed.
    names: Vec<Option<LockName>>,
}

#[derive(Debug)]
enum LockName {
    Intent(Attempt, Key),
    StagingRecord(Key),
}

impl LockTable {
    fn apply(&mut self, change: LockChange, bytes: usize) {
        let number = LockNumber { number: self.names.len() as u64, bytes };
        match change {
            LockChange::AddIntent(attempt, key, intent) => {
                self.names.push(Some(LockName::Intent(attempt, key.clone())));
                let old = self.intents.insert((attempt, key), (number, intent));
                assert!(old.is_none(), "{attempt:?} prepared a row twice");
            }
            LockChange::Stage(id, staging) => {
                self.names.push(Some(LockName::StagingRecord(id.clone())));
                let old = self.staging_records.insert(id, (number, staging));
                assert!(old.is_none(), "an id was staged twice: {old:?}");
            }
            LockChange::Remove { age } => {
                // A lock that is older than the first segment went with its own segment.
                let Some(number) = number.number.checked_sub(age) else { return };
                match self.names[number as usize].take().expect("a lock was removed twice") {
                    LockName::Intent(attempt, key) => _ = self.intents.remove(&(attempt, key)),
                    LockName::StagingRecord(id) => _ = self.staging_records.remove(&id),
                }
            }
        }
    }

    /// The numbers of the current locks.
    fn numbers(&self) -> impl Iterator<Item = LockNumber> {
        let intents = self.intents.values().map(|(number, _)| *number);
        intents.chain(self.staging_records.values().map(|(number, _)| *number))
    }

    /// Adds every lock to `log` again, as a tenure would.
    #[cfg(test)]
    fn checkpoint(&mut self, log: &mut LockLog) {
        for ((attempt, key), (number, intent)) in &mut self.intents {
            *number = log.add_intent(*attempt, key, intent);
        }
        for (id, (number, it)) in &mut self.staging_records {
            *number = log.stage(id, it.attempt, &it.memo, it.rows.iter());
        }
    }

    fn encode(&self, wanted: impl Fn(&Key) -> bool) -> Locks {
        let mut segment = segment::Encoder::default();
        for ((attempt, key), (_, intent)) in &self.intents {
            if wanted(key) {
                segment.add_intent(*attempt, key, intent);
            }
        }
        for (id, (_, StagingRecord { attempt, memo, rows })) in &self.staging_records {
            if wanted(id) {
                segment.stage(id, *attempt, memo, rows.iter());
            }
        }
        let mut locks = Locks::default();
        locks.extend(0, segment.bytes());
        locks
    }
}

/// A range's intents and staging records, encoded. Each belongs to one key, and follows that key
/// through splits and merges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Locks(Segments);

impl Locks {
    /// Prefetches what the next redo will touch.
    pub fn prefetch(&self) {
        self.0.prefetch();
    }

    /// Keeps only the last `kept` segments, and adds `segment` unless it is empty.
    #[inline]
    pub(crate) fn extend(&mut self, kept: usize, segment: &[u8]) {
        self.0.keep_last(kept);
        self.0.push(segment);
    }

    pub(crate) fn decode(&self) -> LockTable {
        let mut table = LockTable::default();
        for segment in self.0.iter() {
            let first = table.names.len() as u64;
            table.segments.push(SegmentSummary { first, current: 0, bytes: segment.len() });
            segment::decode(segment, |change, bytes| table.apply(change, bytes))
                .expect(tally_types::wire::ANOTHER_FORMAT);
        }
        table
    }

    /// Takes out the locks on keys in `span`.
    pub fn split_off(&mut self, span: &Span) -> Self {
        let table = self.decode();
        *self = table.encode(|key| !span.contains_key(key));
        table.encode(|key| span.contains_key(key))
    }

    /// Takes in a neighbour's locks.
    pub fn absorb(&mut self, other: Self) {
        // Encoded afresh, they have no removals, which could be taken to mean this range's locks.
        other.decode().encode(|_| true).0.iter().for_each(|segment| self.0.push(segment));
    }

    /// The size of the encoded locks.
    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// How many intents and staging records there are. This decodes them all.
    pub fn count(&self) -> usize {
        self.decode().numbers().count()
    }
}
