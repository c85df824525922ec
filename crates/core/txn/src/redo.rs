//! A tenure's work, in the form that goes into the log: a physical redo record, which followers
//! apply without executing anything. Fencing lives here too, since each redo carries the highest
//! timestamp that later tenures must stay above.

use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_storage::{Change, Changes, Garbage};
use tally_types::{Key, Outcome, Record, Timestamp, Version, format9};

use crate::locks::{
    ClosedLocks, ImpliedChanges, LockList, LockLog, LockNumber, Locks, OutcomeLayout,
};

/// A small intent can settle into a large version, so admission control does not bound a redo. This
/// limit bounds the settling, and the time to apply it. A larger redo can still be logged.
const MAX_BYTES: usize = 16 << 20;
/// The builder's buffers keep this capacity from one entry to the next.
const KEPT_CAPACITY: usize = 64 << 10;

/// What a tenure did between two log entries. Applying it takes no reads and no decisions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redo {
    /// The highest timestamp involved. Later tenures stamp above it.
    pub high: Timestamp,
    /// If the redo removes old versions, the lowest timestamp that can still be read; otherwise
    /// zero.
    pub horizon: Timestamp,
    /// How much of `body` is the segment of changes to locks.
    lock_bytes: usize,
    /// How many of the segments before that one are still needed.
    kept_segments: usize,
    outcomes: Option<OutcomeLayout>,
    /// That segment, then any spent segment and the outcomes, and then the changes that are spelled out. The body ends the log entry, and the changes are used from there
    /// without being copied.
    #[serde(skip)]
    pub body: Bytes,
}

impl Redo {
    /// Brings `locks` up to date, adds to `implied`, and returns the other [`Change`]s for the engine, encoded.
    pub fn apply_to(self, locks: &mut Locks, implied: &mut ImpliedChanges) -> Bytes {
        let mut rest = &self.body[..];
        let segment = take(&mut rest, self.lock_bytes);
        match self.outcomes {
            Some(layout) => {
                let spent = take(&mut rest, layout.spent_bytes);
                implied.add(locks, [segment, spent, take(&mut rest, layout.bytes)], layout);
            }
            None => implied.pass(segment),
        }
        locks.extend(self.kept_segments, segment);
        // Or the changes would keep the locks in memory, while they wait for the engine.
        if segment.len() > rest.len().max(KEPT_CAPACITY) {
            return Bytes::copy_from_slice(rest);
        }
        self.body.slice_ref(rest)
    }

    /// As [`Self::apply_to`], but spells out all the changes at once.
    pub fn changes(self, locks: &mut Locks) -> tally_storage::Result<Vec<Change>> {
        let mut implied = ImpliedChanges::default();
        let spelled = Change::decode_all(self.apply_to(locks, &mut implied))?;
        Ok([spelled, Change::all_from(&implied)?].concat())
    }

    /// About how many bytes the redo gives the engine.
    pub fn stored_bytes(&self) -> usize {
        let outcomes = self.outcomes.unwrap_or_default();
        let spelled = self.body.len() - self.lock_bytes - outcomes.spent_bytes - outcomes.bytes;
        spelled + outcomes.implied_bytes
    }
}

fn take<'a>(body: &mut &'a [u8], bytes: usize) -> &'a [u8] {
    body.split_off(..bytes.min(body.len())).expect("it has so many")
}

impl From<format9::Redo> for Redo {
    fn from(format9::Redo { high, horizon, lock_bytes, kept_segments }: format9::Redo) -> Self {
        Self { high, horizon, lock_bytes, kept_segments, outcomes: None, body: Bytes::new() }
    }
}

/// The [`Redo`] being written.
#[derive(Debug)]
pub(crate) struct RedoBuilder {
    /// The log index that the redo will get, or the first index if it fills several entries. A redo
    /// is applied whole or not at all.
    index: u64,
    high: Timestamp,
    /// The highest `high` of the tenure's earlier entries.
    logged: Timestamp,
    horizon: Timestamp,
    pub locks: LockLog,
    changes: Changes,
}

impl RedoBuilder {
    pub fn new(index: u64, locks: &LockList) -> Self {
        let (high, logged, horizon, changes) = Default::default();
        Self { index, high, logged, horizon, locks: LockLog::new(locks), changes }
    }

    pub fn is_empty(&self) -> bool {
        self.high == Timestamp::ZERO
            && self.locks.segment().is_empty()
            && self.changes.encoded().is_empty()
    }

    /// Whether the tenure must take no new work, and settle no more intents, until this redo is
    /// taken.
    pub fn is_full(&self) -> bool {
        self.locks.open_bytes() + self.changes.encoded().len() >= MAX_BYTES
    }

    /// The index whose commit makes everything done so far durable.
    pub fn index_so_far(&self) -> u64 {
        self.index - u64::from(self.is_empty())
    }

    /// Puts `timestamp` in the log, so that later tenures stamp above it even if it lies beyond
    /// this tenure's lease. This always makes a new entry.
    pub fn log_timestamp(&mut self, timestamp: Timestamp) {
        self.high = self.high.max(timestamp);
    }

    /// As [`Self::log_timestamp`], but with no new entry if an earlier entry covers `timestamp`.
    /// Returns an index whose commit keeps later tenures above it, whatever any clock says.
    pub fn fence(&mut self, timestamp: Timestamp) -> u64 {
        if timestamp > self.logged {
            self.log_timestamp(timestamp);
        }
        self.index_so_far()
    }

    pub fn write(&mut self, change: &Change) {
        self.changes.add(change);
    }

    /// Writes a row's version. If that is the work of one [`Action::Add`](tally_types::Action::Add) alone, it takes
    /// the place of that `intent`, which is given by its lock and its prepare timestamp.
    #[inline]
    pub fn version(
        &mut self,
        key: &Key,
        version: Version,
        intent: Option<(LockNumber, Timestamp)>,
    ) {
        if let Some((lock, prepared)) = intent {
            let row = version.head.row.as_ref().expect("an addition leaves a row");
            let (addition, head) = ((key, prepared, version.delta), (version.head.written, row));
            if self.locks.remove_as_version(lock, addition, head) {
                return;
            }
        }
        self.write(&Change::Version(key.clone(), version));
    }

    /// Writes an id's record, in place of its attempt's staging record if that is `staged`. Logs its timestamp too,
    /// which no row of this range need have seen.
    pub fn record(&mut self, id: &Key, record: &Record, staged: Option<LockNumber>) {
        self.log_timestamp(record.timestamp);
        if let Some(lock) = staged {
            if record.outcome != Outcome::Committed {
                self.locks.remove(lock);
            } else if self.locks.remove_as_record(lock, record.attempt.began, record.timestamp) {
                return;
            }
        }
        self.write(&Change::Record(id.clone(), record.clone()));
    }

    /// Removes a version that no read at or above `horizon` needs.
    pub fn forget(&mut self, garbage: Garbage, horizon: Timestamp) {
        self.horizon = self.horizon.max(horizon);
        self.write(&garbage.into());
    }

    /// Takes the work so far, which must become the log's entry number `index`. `checkpoint` is for
    /// [`LockLog::close`].
    pub fn take(&mut self, index: u64, checkpoint: impl FnOnce(&mut LockLog)) -> Option<Redo> {
        if self.is_empty() {
            return None;
        }
        assert_eq!(self.index, index, "effects wait for the wrong entry");
        self.index += 1;
        let mut closed = self.locks.close(checkpoint, self.changes.encoded().len(), KEPT_CAPACITY);
        closed.body.extend_from_slice(self.changes.encoded());
        self.changes.clear();
        self.logged = self.logged.max(self.high);
        let (high, horizon) = (mem::take(&mut self.high), mem::take(&mut self.horizon));
        let ClosedLocks { body, lock_bytes, kept_segments, outcomes } = closed;
        Some(Redo { high, horizon, lock_bytes, kept_segments, outcomes, body: body.into() })
    }

    /// Makes room for further entries: the rest of a large redo, or what the range logs by itself.
    pub fn skip_to(&mut self, index: u64) {
        assert!(self.is_empty() && index >= self.index);
        self.index = index;
    }
}
