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
use slab::Slab;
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

/// Locks, decoded, and numbered from the start of the first segment. They are in no useful order.
#[derive(Debug, Default)]
pub(crate) struct LockList {
    intents: Slab<(Attempt, Key, LockNumber, Intent)>,
    staging_records: Slab<(Key, LockNumber, StagingRecord)>,
    segments: Vec<SegmentSummary>,
    /// The place of each lock that the segments add, by number, until it is removed.
    places: Vec<Option<Place>>,
}

#[derive(Clone, Copy, Debug)]
enum Place {
    Intent(u32),
    StagingRecord(u32),
}

impl LockList {
    fn apply(&mut self, change: LockChange, bytes: usize) {
        let number = LockNumber { number: self.places.len() as u64, bytes };
        match change {
            LockChange::AddIntent(attempt, key, intent) => {
                let place = self.intents.insert((attempt, key, number, intent));
                self.places.push(Some(Place::Intent(place as u32)));
            }
            LockChange::Stage(id, staging) => {
                let place = self.staging_records.insert((id, number, staging));
                self.places.push(Some(Place::StagingRecord(place as u32)));
            }
            LockChange::Remove { age } => {
                // A lock that is older than the first segment went with its own segment.
                let Some(number) = number.number.checked_sub(age) else { return };
                match self.places[number as usize].take().expect("a lock was removed twice") {
                    Place::Intent(place) => _ = self.intents.remove(place as usize),
                    Place::StagingRecord(place) => _ = self.staging_records.remove(place as usize),
                }
            }
        }
    }

    pub fn intents(&self) -> impl ExactSizeIterator<Item = &(Attempt, Key, LockNumber, Intent)> {
        self.intents.iter().map(|(_, intent)| intent)
    }

    pub fn staging_records(&self) -> impl Iterator<Item = &(Key, LockNumber, StagingRecord)> {
        self.staging_records.iter().map(|(_, staging)| staging)
    }

    /// The numbers of the current locks.
    fn numbers(&self) -> impl Iterator<Item = LockNumber> {
        let intents = self.intents().map(|(_, _, number, _)| *number);
        intents.chain(self.staging_records().map(|(_, number, _)| *number))
    }
}

/// The same locks in the order of their names, in which they are encoded afresh.
#[derive(Debug, Default)]
struct LockTable {
    intents: BTreeMap<(Attempt, Key), (LockNumber, Intent)>,
    staging_records: BTreeMap<Key, (LockNumber, StagingRecord)>,
}

impl From<LockList> for LockTable {
    fn from(LockList { intents, staging_records, .. }: LockList) -> Self {
        let counts = (intents.len(), staging_records.len());
        let intents =
            intents.into_iter().map(|(_, (it, key, number, intent))| ((it, key), (number, intent)));
        let staged = staging_records.into_iter().map(|(_, (id, number, it))| (id, (number, it)));
        let table = Self { intents: intents.collect(), staging_records: staged.collect() };
        assert_eq!(
            (table.intents.len(), table.staging_records.len()),
            counts,
            "a lock was added twice"
        );
        table
    }
}

impl LockTable {
    /// The numbers of its locks.
    #[cfg(test)]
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

    pub(crate) fn list(&self) -> LockList {
        let mut list = LockList::default();
        for segment in self.0.iter() {
            let first = list.places.len() as u64;
            list.segments.push(SegmentSummary { first, current: 0, bytes: segment.len() });
            segment::decode(segment, |change, bytes| list.apply(change, bytes))
                .expect(tally_types::wire::ANOTHER_FORMAT);
        }
        list
    }

    fn decode(&self) -> LockTable {
        self.list().into()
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
        self.list().numbers().count()
    }
}
