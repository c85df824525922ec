//! The encoding of one redo's changes to locks.
//!
//! Locks would be most of the log if each change spelled out its keys and timestamps. So a removal
//! names its lock by age, and an addition says only how it differs from the one before it: by delta
//! encoding for timestamps, and by prefix compression for keys. No segment needs another's bytes.
//!
//! ```text
//! removal          age * 2 + 1
//! intent           flags | transaction | key | delay, if DELAYED | action
//! staging record   flags | transaction | memo | count | keys
//!
//! transaction      nothing, if SAME_TRANSACTION; otherwise
//!                  id | change in timestamp | incarnation, unless SAME_INCARNATION
//! id               as the engine's pages pack it, if PACKED_ID; otherwise a key
//! key              length of the rest * 16 + length of the shared prefix | the rest
//! ```
//!
//! Numbers are varints. A transfer's staging record follows the payer's intent, and so names
//! neither the id nor the attempt again.

use tally_storage::IdCodec;
use tally_types::{
    Attempt, Key, Timestamp, Value,
    wire::{self, Malformed},
};

use super::{Intent, StagingRecord};

const REMOVAL: u64 = 1;
const STAGING_RECORD: u64 = 1 << 1;
const SAME_TRANSACTION: u64 = 1 << 2;
const SAME_INCARNATION: u64 = 1 << 3;
/// The intent was prepared above its attempt's timestamp.
const DELAYED: u64 = 1 << 4;
/// Every id is packed, except in what format 9 wrote.
const PACKED_ID: u64 = 1 << 5;

/// A key shares fewer bytes than this with the key before it.
const PREFIX_LIMIT: usize = 16;

#[derive(Debug)]
pub(super) enum LockChange {
    AddIntent(Attempt, Key, Intent),
    Stage(Key, StagingRecord),
    /// The lock that was added last has the age 1.
    Remove {
        age: u64,
    },
}

/// What the next addition is compared with.
#[derive(Debug)]
struct Previous {
    id: Key,
    attempt: Attempt,
    /// The [rank](Key::rank) of the last key, whether of a row or an id: its first bytes.
    rank: u128,
}

impl Default for Previous {
    fn default() -> Self {
        Self { id: Key::default(), attempt: Attempt::OLDEST, rank: 0 }
    }
}

#[derive(Debug, Default)]
pub(super) struct Encoder {
    bytes: Vec<u8>,
    previous: Previous,
    ids: IdCodec,
}

impl Encoder {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Begins another segment, in a buffer of at most this capacity.
    pub fn clear(&mut self, capacity: usize) {
        self.bytes.clear();
        self.bytes.shrink_to(capacity);
        self.previous = Previous::default();
        self.ids.reset();
    }

    pub fn remove(&mut self, age: u64) {
        wire::append_varint(age << 1 | REMOVAL, &mut self.bytes);
    }

    pub fn add_intent(&mut self, attempt: Attempt, key: &Key, intent: &Intent) {
        let delay = intent.prepared.0.wrapping_sub(attempt.began.0);
        self.transaction(if delay == 0 { 0 } else { DELAYED }, &intent.id, attempt);
        self.key(key);
        if delay != 0 {
            wire::append_varint(delay, &mut self.bytes);
        }
        wire::append(&intent.action, &mut self.bytes);
    }

    pub fn stage<'a>(
        &mut self,
        id: &Key,
        attempt: Attempt,
        memo: &Value,
        rows: impl ExactSizeIterator<Item = &'a Key>,
    ) {
        self.transaction(STAGING_RECORD, id, attempt);
        wire::append(&(memo, rows.len()), &mut self.bytes);
        rows.for_each(|row| self.key(row));
    }

    /// Begins an addition.
    fn transaction(&mut self, flags: u64, id: &Key, attempt: Attempt) {
        let before = self.previous.attempt;
        if attempt == before && *id == self.previous.id {
            return wire::append_varint(flags | SAME_TRANSACTION, &mut self.bytes);
        }
        let is_same_incarnation = attempt.incarnation == before.incarnation;
        let flags = if is_same_incarnation { flags | SAME_INCARNATION } else { flags };
        wire::append_varint(flags | PACKED_ID, &mut self.bytes);
        self.ids.write(id, &mut self.bytes);
        self.previous.rank = id.rank();
        wire::append(&attempt.began.0.wrapping_sub(before.began.0).cast_signed(), &mut self.bytes);
        if !is_same_incarnation {
            self.bytes.extend_from_slice(&attempt.incarnation.to_le_bytes());
        }
        (self.previous.id, self.previous.attempt) = (id.clone(), attempt);
    }

    fn key(&mut self, key: &Key) {
        let alike = (key.rank() ^ self.previous.rank).leading_zeros() as usize / 8;
        let (shared, rest) = key.split_at(alike.min(key.len()).min(PREFIX_LIMIT - 1));
        wire::append_varint((rest.len() * PREFIX_LIMIT + shared.len()) as u64, &mut self.bytes);
        self.bytes.extend_from_slice(rest);
        self.previous.rank = key.rank();
    }
}

pub(super) struct Decoder<'a> {
    rest: &'a [u8],
    previous: Previous,
    ids: IdCodec,
}

impl<'a> Decoder<'a> {
    pub fn new(segment: &'a [u8]) -> Self {
        Self { rest: segment, previous: Previous::default(), ids: IdCodec::default() }
    }

    fn change(&mut self) -> Result<LockChange, Malformed> {
        let flags: u64 = wire::take(&mut self.rest)?;
        if flags & REMOVAL != 0 {
            return Ok(LockChange::Remove { age: flags >> 1 });
        }
        let (id, attempt) = self.transaction(flags)?;
        if flags & STAGING_RECORD != 0 {
            let (memo, count): (_, usize) = wire::take(&mut self.rest)?;
            let rows = (0..count).map(|_| self.key()).collect::<Result<_, _>>()?;
            return Ok(LockChange::Stage(id, StagingRecord { attempt, memo, rows }));
        }
        let key = self.key()?;
        let delay = if flags & DELAYED != 0 { wire::take(&mut self.rest)? } else { 0 };
        let prepared = Timestamp(attempt.began.0.wrapping_add(delay));
        let action = wire::take(&mut self.rest)?;
        Ok(LockChange::AddIntent(attempt, key, Intent { id, prepared, action }))
    }

    fn transaction(&mut self, flags: u64) -> Result<(Key, Attempt), Malformed> {
        if flags & SAME_TRANSACTION == 0 {
            self.previous.id = if flags & PACKED_ID == 0 { self.key()? } else { self.id()? };
            let Attempt { began, incarnation } = &mut self.previous.attempt;
            began.0 = began.0.wrapping_add_signed(wire::take(&mut self.rest)?);
            if flags & SAME_INCARNATION == 0 {
                *incarnation = u32::from_le_bytes(wire::take(&mut self.rest)?);
            }
        }
        Ok((self.previous.id.clone(), self.previous.attempt))
    }

    fn id(&mut self) -> Result<Key, Malformed> {
        let id = self.ids.read(&mut self.rest).ok_or(Malformed::Id)?;
        self.previous.rank = id.rank();
        Ok(id)
    }

    fn key(&mut self) -> Result<Key, Malformed> {
        let lengths: usize = wire::take(&mut self.rest)?;
        let shared = &self.previous.rank.to_be_bytes()[..lengths % PREFIX_LIMIT];
        let key = Key::concat(&[shared, wire::take_bytes(&mut self.rest, lengths / PREFIX_LIMIT)?]);
        self.previous.rank = key.rank();
        Ok(key)
    }
}

impl Iterator for Decoder<'_> {
    /// Each change, and how many bytes it takes.
    type Item = Result<(LockChange, usize), Malformed>;

    fn next(&mut self) -> Option<Self::Item> {
        let before = self.rest.len();
        (before > 0).then(|| Ok((self.change()?, before - self.rest.len())))
    }
}
