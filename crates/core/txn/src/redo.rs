//! A tenure's work, in the form that goes into the log: a physical redo record, which followers
//! apply without executing anything. Fencing lives here too, since each redo carries the highest
//! timestamp that later tenures must stay above.

use std::mem;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_storage::{Change, Changes, Garbage};
use tally_types::{Key, Record, Timestamp, format9};

use crate::locks::{LockLog, LockTable, Locks};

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
    /// Locks and then changes. The body ends the log entry, and the changes are used from there
    /// without being copied.
    #[serde(skip)]
    pub body: Bytes,
}

impl Redo {
    /// Brings `locks` up to date, and returns encoded [`Change`]s for the engine.
    pub fn apply_to(mut self, locks: &mut Locks) -> Bytes {
        // A copy, or a lock that lasts would keep its whole entry in memory.
        let segment = self.body.split_to(self.lock_bytes.min(self.body.len()));
        locks.extend(self.kept_segments, Bytes::copy_from_slice(&segment));
        // So would the changes, while they wait for the engine.
        if segment.len() > self.body.len().max(KEPT_CAPACITY) {
            return Bytes::copy_from_slice(&self.body);
        }
        self.body
    }

    /// How many bytes the redo gives the engine.
    pub fn stored_bytes(&self) -> usize {
        self.body.len() - self.lock_bytes
    }
}

impl From<format9::Redo> for Redo {
    fn from(format9::Redo { high, horizon, lock_bytes, kept_segments }: format9::Redo) -> Self {
        Self { high, horizon, lock_bytes, kept_segments, body: Bytes::new() }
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
    pub fn new(index: u64, locks: &LockTable) -> Self {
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
        self.locks.segment().len() + self.changes.encoded().len() >= MAX_BYTES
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

    /// Writes an id's record, and logs its timestamp, which no row of this range need have seen.
    pub fn record(&mut self, id: Key, record: Record) -> (Key, Record) {
        self.log_timestamp(record.timestamp);
        let change = Change::Record(id, record);
        self.write(&change);
        let Change::Record(id, record) = change else { unreachable!() };
        (id, record)
    }

    /// Removes a version that no read at or above `horizon` needs.
    pub fn forget(&mut self, garbage: Garbage, horizon: Timestamp) {
        self.horizon = self.horizon.max(horizon);
        self.write(&garbage.into());
    }

    /// Takes the work so far, which must become the log's entry number `index`. `checkpoint` is for
    /// [`LockLog::close_segment`].
    pub fn take(&mut self, index: u64, checkpoint: impl FnOnce(&mut LockLog)) -> Option<Redo> {
        if self.is_empty() {
            return None;
        }
        assert_eq!(self.index, index, "effects wait for the wrong entry");
        self.index += 1;
        let kept_segments = self.locks.close_segment(checkpoint);
        let lock_bytes = self.locks.segment().len();
        let body = [self.locks.segment(), self.changes.encoded()].concat();
        self.locks.open_segment(KEPT_CAPACITY);
        self.changes.clear();
        self.logged = self.logged.max(self.high);
        let (high, horizon) = (mem::take(&mut self.high), mem::take(&mut self.horizon));
        Some(Redo { high, horizon, lock_bytes, kept_segments, body: body.into() })
    }

    /// Makes room for further entries: the rest of a large redo, or what the range logs by itself.
    pub fn skip_to(&mut self, index: u64) {
        assert!(self.is_empty() && index >= self.index);
        self.index = index;
    }
}
