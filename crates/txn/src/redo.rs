//! A tenure's work, in the form that goes into the log.

use std::{borrow::Cow, mem};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_storage::Change;
use tally_types::{
    Attempt, Key, Timestamp,
    wire::{self, Malformed},
};

use crate::locks::{Claim, Intent, LockChange, Locks};

/// What a tenure did between two log entries. Applying it takes no reads and no decisions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Redo {
    /// The highest timestamp involved. Later tenures stamp above it.
    pub high: Timestamp,
    locks: Bytes,
    /// Encoded [`Change`]s, for the engine's own thread to decode.
    pub changes: Bytes,
}

impl Redo {
    /// Brings `locks` up to date.
    pub fn apply_to(&self, locks: &mut Locks) -> Result<(), Malformed> {
        let mut rest = &self.locks[..];
        while !rest.is_empty() {
            locks.apply(wire::take(&mut rest)?);
        }
        Ok(())
    }
}

/// The [`Redo`] being written.
#[derive(Debug)]
pub(crate) struct Draft {
    /// The log index that it will get.
    index: u64,
    high: Timestamp,
    locks: Vec<u8>,
    changes: Vec<u8>,
}

impl Draft {
    pub fn new(index: u64) -> Self {
        Self { index, high: Timestamp::ZERO, locks: Vec::new(), changes: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.high == Timestamp::ZERO && self.bytes() == 0
    }

    pub fn bytes(&self) -> usize {
        self.locks.len() + self.changes.len()
    }

    /// The index whose commit makes everything done so far durable.
    pub fn so_far(&self) -> u64 {
        self.index - u64::from(self.is_empty())
    }

    /// Has later tenures stamp above `timestamp`, even if it lies beyond this one's lease.
    pub fn witness(&mut self, timestamp: Timestamp) {
        self.high = self.high.max(timestamp);
    }

    pub fn hold(&mut self, attempt: Attempt, key: &Key, intent: &Intent) {
        self.lock(LockChange::Hold(attempt, Cow::Borrowed(key), Cow::Borrowed(intent)));
    }

    pub fn release(&mut self, attempt: Attempt, key: &Key) {
        self.lock(LockChange::Release(attempt, Cow::Borrowed(key)));
    }

    pub fn claim(&mut self, id: &Key, claim: &Claim) {
        self.lock(LockChange::Claim(Cow::Borrowed(id), Cow::Borrowed(claim)));
    }

    pub fn unclaim(&mut self, id: &Key) {
        self.lock(LockChange::Unclaim(Cow::Borrowed(id)));
    }

    pub fn write(&mut self, change: &Change) {
        change.append_to(&mut self.changes);
    }

    fn lock(&mut self, change: LockChange) {
        wire::append(&change, &mut self.locks);
    }

    /// Takes the work so far, which must become the log's entry number `index`.
    pub fn take(&mut self, index: u64) -> Option<Redo> {
        if self.is_empty() {
            return None;
        }
        assert_eq!(self.index, index, "effects wait for the wrong entry");
        self.index += 1;
        let take = |buffer: &mut Vec<u8>| {
            let room = Vec::with_capacity(buffer.len() * 2);
            Bytes::from(mem::replace(buffer, room))
        };
        let high = mem::take(&mut self.high);
        Some(Redo { high, locks: take(&mut self.locks), changes: take(&mut self.changes) })
    }

    /// Makes room for an entry that the range logs by itself.
    pub fn skip_to(&mut self, index: u64) {
        assert!(self.is_empty() && index >= self.index);
        self.index = index;
    }
}
