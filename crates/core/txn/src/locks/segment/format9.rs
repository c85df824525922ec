//! Reading the segments that format 9 wrote.
//!
//! ```text
//! removal          age * 2 + 1
//! intent           flags | transaction | key | delay, if DELAYED | action
//! staging record   flags | transaction | memo | count | keys
//!
//! transaction      nothing, if SAME_TRANSACTION; otherwise
//!                  key | change in timestamp | incarnation, unless SAME_INCARNATION
//! key              length of the rest * 16 + length of the prefix shared with the last key | the rest
//! ```

use tally_types::{
    Attempt, Key, Timestamp,
    wire::{self, Malformed},
};

use super::{Intent, LockChange, StagingRecord, decoder::spelled_key};

const REMOVAL: u64 = 1;
const STAGING_RECORD: u64 = 1 << 1;
const SAME_TRANSACTION: u64 = 1 << 2;
const SAME_INCARNATION: u64 = 1 << 3;
const DELAYED: u64 = 1 << 4;

/// Gives `take` each change of a segment, and how many bytes it takes.
pub fn decode(segment: &[u8], mut take: impl FnMut(LockChange, usize)) -> Result<(), Malformed> {
    let mut decoder =
        Decoder { rest: segment, id: Key::default(), attempt: Attempt::OLDEST, rank: 0 };
    while let before @ 1.. = decoder.rest.len() {
        take(decoder.change()?, before - decoder.rest.len());
    }
    Ok(())
}

struct Decoder<'a> {
    rest: &'a [u8],
    /// The last transaction.
    id: Key,
    attempt: Attempt,
    /// The rank of the last key, whether of a row or an id.
    rank: u128,
}

impl Decoder<'_> {
    fn change(&mut self) -> Result<LockChange, Malformed> {
        let flags: u64 = wire::take(&mut self.rest)?;
        if flags & REMOVAL != 0 {
            return Ok(LockChange::Remove { age: flags >> 1 });
        }
        if flags & SAME_TRANSACTION == 0 {
            self.id = self.key()?;
            let Attempt { began, incarnation } = &mut self.attempt;
            began.0 = began.0.wrapping_add_signed(wire::take(&mut self.rest)?);
            if flags & SAME_INCARNATION == 0 {
                *incarnation = u32::from_le_bytes(wire::take(&mut self.rest)?);
            }
        }
        let (id, attempt) = (self.id.clone(), self.attempt);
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

    fn key(&mut self) -> Result<Key, Malformed> {
        let key = spelled_key(self.rank, wire::take(&mut self.rest)?, &mut self.rest)?;
        self.rank = key.rank();
        Ok(key)
    }
}
