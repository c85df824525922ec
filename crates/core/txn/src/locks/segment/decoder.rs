//! Reading a segment. Only a new tenure, a split and a merge do that.

use tally_storage::IdCodec;
use tally_types::{
    Action, Attempt, Key, Timestamp, Value,
    wire::{self, Malformed},
};

use super::{
    ADDS, COUNT_SHIFT, CUT_PLACES, Context, DELAYED, IN_MEMO, Intent, LockChange, MARK, NEAR,
    NEW_SOURCE, OWN_ROW, PREFIX_LIMIT, REMOVAL, ROW_FORMS, SAME_TRANSACTION, SLOT, SOURCE_SHIFT,
    STAGING_RECORD, StagingRecord, UNCUT, format9, owner,
};

/// Gives `take` each change of a segment, and how many bytes it takes.
pub fn decode(segment: &[u8], mut take: impl FnMut(LockChange, usize)) -> Result<(), Malformed> {
    let [MARK, rest @ ..] = segment else { return format9::decode(segment, take) };
    let mut decoder = Decoder { rest, context: Context::default(), ids: IdCodec::default() };
    let mut left = segment.len();
    while left > 0 {
        take(decoder.change()?, left - decoder.rest.len());
        left = decoder.rest.len();
    }
    Ok(())
}

struct Decoder<'a> {
    rest: &'a [u8],
    context: Context,
    ids: IdCodec,
}

/// The inverse of [`super::zigzag`].
fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

impl Decoder<'_> {
    fn number(&mut self) -> Result<u64, Malformed> {
        wire::take(&mut self.rest)
    }

    fn change(&mut self) -> Result<LockChange, Malformed> {
        if self.rest.first().is_some_and(|first| first & REMOVAL != 0) {
            let age = self.context.removed_age.wrapping_add(unzigzag(self.number()? >> 1));
            self.context.removed_age = age;
            return Ok(LockChange::Remove { age });
        }
        self.context.removed_age += 1;
        let flags: u8 = wire::take(&mut self.rest)?;
        let (id, attempt) = self.transaction(flags >> SOURCE_SHIFT & 0b111)?;
        let mut is_own_row = flags & OWN_ROW != 0;
        if flags & STAGING_RECORD != 0 {
            let memo = self.memo(owner(&id))?;
            let count = if flags >> COUNT_SHIFT == 0 {
                self.number()?
            } else {
                (flags >> COUNT_SHIFT).into()
            };
            let rows = (0..count).map(|_| self.row(std::mem::take(&mut is_own_row), &memo));
            let rows = rows.collect::<Result<_, _>>()?;
            return Ok(LockChange::Stage(id, StagingRecord { attempt, memo, rows }));
        }
        let key = self.row(is_own_row, &[])?;
        self.context.near = owner(&key);
        let delay = if flags & DELAYED != 0 { self.number()? } else { 0 };
        let prepared = Timestamp(attempt.began.0.wrapping_add(delay));
        let action = match flags & ADDS {
            0 => wire::take(&mut self.rest)?,
            _ => Action::Add(unzigzag(self.number()?).cast_signed()),
        };
        Ok(LockChange::AddIntent(attempt, key, Intent { id, prepared, action }))
    }

    fn transaction(&mut self, source: u8) -> Result<(Key, Attempt), Malformed> {
        if source == SAME_TRANSACTION {
            return Ok((self.context.id.clone(), self.context.attempt.ok_or(Malformed::Id)?));
        }
        let id = self.ids.read(&mut self.rest).ok_or(Malformed::Id)?;
        let (source, change) =
            ((source != NEW_SOURCE).then_some(source.into()), unzigzag(self.number()?));
        let (began, incarnation) = match source {
            Some(source) => {
                let last: Option<Attempt> = self.context.sources[source];
                let Attempt { began, incarnation } = last.ok_or(Malformed::Id)?;
                (began.0.wrapping_add(change.wrapping_mul(SLOT.cast_unsigned())), incarnation)
            }
            None => {
                let incarnation = u32::from_le_bytes(wire::take(&mut self.rest)?);
                (self.context.last_began().wrapping_add(change), incarnation)
            }
        };
        let attempt = Attempt { began: Timestamp(began), incarnation };
        self.context.note_transaction(id.clone(), attempt, source);
        Ok((id, attempt))
    }

    fn row(&mut self, is_own: bool, mut memo: &[u8]) -> Result<Key, Malformed> {
        if is_own {
            return self.last_row_with(owner(&self.context.id));
        }
        let number = self.number()?;
        match (number % ROW_FORMS, number / ROW_FORMS) {
            (NEAR, change) => self.last_row_with(self.context.near.wrapping_add(unzigzag(change))),
            (IN_MEMO, place) => {
                wire::take_bytes(&mut memo, place as usize)?;
                self.last_row_with(wire::take(&mut memo)?)
            }
            (_, lengths) => {
                let row = spelled_key(self.context.row_rank, lengths as usize, &mut self.rest)?;
                self.context.note_row(&row);
                Ok(row)
            }
        }
    }

    fn last_row_with(&self, owner: u64) -> Result<Key, Malformed> {
        let bytes = self.context.rank_with(owner).to_be_bytes();
        wire::take_bytes(&mut &bytes[..], self.context.row_length).map(Key::new)
    }

    fn memo(&mut self, owner: u64) -> Result<Value, Malformed> {
        let number = self.number()? as usize;
        let mut rest = wire::take_bytes(&mut self.rest, number / CUT_PLACES)?;
        match number % CUT_PLACES {
            UNCUT => Ok(Value::new(rest)),
            place => Ok(Value::concat(&[
                wire::take_bytes(&mut rest, place)?,
                &wire::encode(&owner),
                rest,
            ])),
        }
    }
}

/// Reads the rest of a key that begins as the one of this rank does.
pub(super) fn spelled_key(rank: u128, lengths: usize, bytes: &mut &[u8]) -> Result<Key, Malformed> {
    let shared = &rank.to_be_bytes()[..lengths % PREFIX_LIMIT];
    Ok(Key::concat(&[shared, wire::take_bytes(bytes, lengths / PREFIX_LIMIT)?]))
}
