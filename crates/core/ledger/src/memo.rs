//! The encoding of a record's *memo*: the bytes, opaque to the core, that keep a transfer's legs
//! and metadata.
//!
//! Every replica stores a memo for each transfer for good, so the memo is small: a header, which is
//! twice the number of legs plus one if they name their currencies; the legs, as variable-length
//! integers; and then the metadata, to the end or to [`END_OF_METADATA`]. If the legs name no
//! currencies, the last leg has no amount, since they sum to zero. A transfer that has [`Extras`]
//! has a one and those in front, or a two if their [options](Extras::options) follow them. Any other
//! record starts with a zero, and is [`Special`]. An [excerpt](crate::excerpt) starts with a three.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;
use tally_types::{Timestamp, Value, wire};

use crate::{
    AccountId, CaptureOptions, Change, Currency, Day, Invalid, Leg, Legs, MAX_LEGS, TransferId,
    extras::{Extras, Options},
    hold::Adjusted,
    imported::ImportedLife,
    opening::OpeningMemo,
};

/// Never a byte of text. What follows it in a memo is not the ledger's, but belongs to the general
/// transaction that held the transfer.
pub const END_OF_METADATA: u8 = 0xfe;

/// Tells a retry from another request under the same id. Clients choose what is hashed, so the hash
/// must be a cryptographic one.
pub(crate) fn digest(request: &[u8]) -> [u8; 16] {
    *Sha256::digest(request).first_chunk().expect("it has 32 bytes")
}

pub(crate) fn encode(legs: &[Leg], metadata: &str) -> Value {
    const INFALLIBLE: &str = "writing to memory cannot fail";
    let named = legs.iter().any(|leg| leg.currency != Currency::USD);
    let header = legs.len() * 2 + usize::from(named);
    let mut bytes = postcard::to_extend(&header, SmallVec::<[u8; 32]>::new()).expect(INFALLIBLE);
    for (index, leg) in legs.iter().enumerate() {
        bytes = postcard::to_extend(&leg.account.0, bytes).expect(INFALLIBLE);
        if named || index + 1 < legs.len() {
            bytes = postcard::to_extend(&leg.amount, bytes).expect(INFALLIBLE);
        }
        if named {
            encode_currency(leg.currency, &mut bytes);
        }
    }
    Value::concat(&[&bytes, metadata.as_bytes()])
}

pub(crate) fn decode(mut bytes: &[u8]) -> Option<(Legs, &str)> {
    let header: usize = wire::take(&mut bytes).ok()?;
    let (count, named) = (header / 2, header % 2 == 1);
    if count > MAX_LEGS {
        return None;
    }
    let mut legs = Legs::new();
    for index in 0..count {
        let account = wire::take(&mut bytes).ok()?;
        let amount = if named || index + 1 < count {
            wire::take(&mut bytes).ok()?
        } else {
            (-legs.iter().map(|leg| i128::from(leg.amount)).sum::<i128>()).try_into().ok()?
        };
        let currency = if named { decode_currency(&mut bytes)? } else { Currency::USD };
        legs.push(Leg { account: AccountId(account), amount, currency });
    }
    let metadata = bytes.split(|byte| *byte == END_OF_METADATA).next()?;
    Some((legs, str::from_utf8(metadata).ok()?))
}

/// From a currency's third byte on, this bit says that another follows.
const MORE: u8 = 0x80;

fn encode_currency(currency: Currency, bytes: &mut SmallVec<[u8; 32]>) {
    let code = currency.as_bytes();
    let has_more = |place| (2..code.len() - 1).contains(&place);
    let marked = code.iter().enumerate();
    bytes.extend(marked.map(|(place, byte)| if has_more(place) { byte | MORE } else { *byte }));
}

fn decode_currency(bytes: &mut &[u8]) -> Option<Currency> {
    let length = 3 + bytes.get(2..)?.iter().position(|byte| byte & MORE == 0)?;
    let code: SmallVec<[u8; 8]> = bytes.split_off(..length)?.iter().map(|it| it & !MORE).collect();
    Currency::from_bytes(&code)
}

const HAS_EXTRAS: u8 = 1;
const HAS_OPTIONS: u8 = 2;
pub(crate) const IS_EXCERPT: u8 = 3;

/// Puts `extras` in front of the memo of a plain transfer.
pub(crate) fn extend(extras: &Extras, plain: &[u8]) -> Value {
    if extras.options == Options::default() {
        return Value::concat(&[&[HAS_EXTRAS], &wire::encode(extras), plain]);
    }
    Value::concat(&[&[HAS_OPTIONS], &wire::encode(&(extras, &extras.options)), plain])
}

/// Takes the extras off the front of a transfer's memo, if it has any.
pub(crate) fn take_extras(memo: &mut &[u8]) -> Result<Option<Box<Extras>>, Invalid> {
    if !has_extras(memo) {
        return Ok(None);
    }
    let has_options = memo.split_off_first() == Some(&HAS_OPTIONS);
    let mut extras: Box<Extras> = wire::take(memo).map_err(|_| malformed())?;
    if has_options && extras.reversal.is_some() {
        extras.options = wire::take(memo).map_err(|_| malformed())?;
    } else if has_options {
        let (tags, is_forced, is_tallied, sweep, two_sided) =
            wire::take(memo).map_err(|_| malformed())?;
        extras.options = Options { tags, is_forced, is_tallied, sweep, two_sided: Vec::new() };
        // Format 10 stored any such list that a client sent. It means nothing, and a capture must not copy it.
        if two_sided > 0 {
            skip_varints(memo, two_sided).ok_or_else(malformed)?;
            return Ok(Some(extras).filter(|rest| **rest != Extras::default()));
        }
    }
    Ok(Some(extras))
}

fn skip_varints(bytes: &mut &[u8], mut count: usize) -> Option<()> {
    while count > 0 {
        let skipped = bytes.split_off(..count)?;
        // Each byte ends one of them, unless its high bit is set.
        count = if skipped.is_ascii() {
            0
        } else {
            skipped.iter().filter(|byte| !byte.is_ascii()).count()
        };
    }
    Some(())
}

/// What follows the extras in a transfer's memo.
pub(crate) fn after_extras(mut memo: &[u8]) -> Option<&[u8]> {
    take_extras(&mut memo).ok().map(|_| memo)
}

/// Takes the amount that moved off the end of a sweep's memo.
pub(crate) fn take_swept(memo: &mut &[u8]) -> Result<i64, Invalid> {
    let (rest, amount) = memo.split_last_chunk().ok_or_else(malformed)?;
    *memo = rest;
    Ok(i64::from_le_bytes(*amount))
}

pub(crate) fn has_options(memo: &[u8]) -> bool {
    memo.first() == Some(&HAS_OPTIONS)
}

pub(crate) fn has_extras(memo: &[u8]) -> bool {
    matches!(memo.first(), Some(&(HAS_EXTRAS | HAS_OPTIONS)))
}

/// The memo of anything but a transfer. Each `transfer` is the memo of the transfer that is held. A
/// [pointer](crate::pointer) names the account under which its id has its record.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Special {
    Hold { lasts: Duration, transfer: Value },
    Ending(EndingMemo),
    Change { currency: String, change: Change },
    Pointer { payer: u64, is_backfilled: bool },
    Opening(OpeningMemo),
    EndingWith(EndingMemo, Option<Adjusted>, CaptureOptions),
    Adjustment(AdjustmentMemo),
    Period(Day),
    ImportedHold { lasts: Duration, transfer: Value, first_expiry: Timestamp },
    ImportedAdjustment { memo: AdjustmentMemo, life: ImportedLife },
}

/// The memo of an adjustment. It begins with the hold, and the terms that it replaces.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AdjustmentMemo {
    pub hold: TransferId,
    pub since: Timestamp,
    pub lasts: Duration,
    pub transfer: Value,
    pub adjusted: Option<Adjusted>,
    pub id: TransferId,
    pub amounts: Option<Vec<i64>>,
    pub now_lasts: Option<Duration>,
    pub captured: Vec<u64>,
}

/// The memo of a capture or a void, as far as format 9 had it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct EndingMemo {
    /// The hold's id, if the record lies under the capture's own.
    pub hold: Option<TransferId>,
    pub since: Timestamp,
    pub lasts: Duration,
    pub transfer: Value,
    pub amounts: Vec<i64>,
    pub is_final: bool,
    pub is_rest: bool,
}

impl Special {
    pub fn encode(&self) -> Value {
        Value::concat(&[&[0], &wire::encode(self)])
    }

    pub fn decode(memo: &[u8]) -> Option<Self> {
        wire::decode(memo.strip_prefix(&[0])?).ok()
    }
}

pub(crate) fn is_special(memo: &[u8]) -> bool {
    memo.first() == Some(&0)
}

pub(crate) fn malformed() -> Invalid {
    Invalid::new("memo", "is malformed")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_are_skipped_exactly() {
        let numbers = Vec::from_iter((0..64).flat_map(|bits| wire::encode(&AccountId(1 << bits))));
        let mut bytes = &[&numbers[..], &[0x80, 7]].concat()[..];
        assert_eq!((skip_varints(&mut bytes, 64), bytes), (Some(()), &[0x80, 7][..]));
        assert_eq!(skip_varints(&mut &numbers[..numbers.len() - 1], 64), None);
    }

    #[test]
    fn specimens() {
        tally_specimens::stored::<Special>("special-memo");
        tally_specimens::stored::<Extras>("transfer-extras");
        tally_specimens::newly_stored::<Options>("transfer-options");
    }
}
