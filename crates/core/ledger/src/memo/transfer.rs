//! The memo of a transfer.
//!
//! Every replica stores one for each transfer for good, so it is small: a header, which is
//! twice the number of legs plus one if they name their currencies; the legs, as variable-length
//! integers; and then the metadata, to the end or to [`END_OF_METADATA`]. If the legs name no
//! currencies, the last leg has no amount, since they sum to zero. A transfer that has [`Extras`]
//! has a one and those in front, or a two if their [options](Extras::options) follow them. A second two, and the day, come before the extras
//! of one that has a [local day](Options::local_day). That of a sweep ends
//! with the amount that moved, in eight bytes. An [excerpt](crate::excerpt) starts with a three.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tally_types::{Value, wire};

use super::{END_OF_METADATA, Extras, IS_SPECIAL, Options, Sweep, malformed};
use crate::{AccountId, Currency, Invalid, Leg, MAX_LEGS, Tag, leg::Legs};

const HAS_EXTRAS: u8 = 1;
const HAS_OPTIONS: u8 = 2;
const IS_EXCERPT: u8 = 3;
/// Extras begin with a zero or a one.
const HAS_LOCAL_DAY: u8 = 2;

/// The memo of a transfer, not yet decoded. Most readers need only know that a transfer is plain.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TransferMemo<'a>(&'a [u8]);

/// All that the memo of a transfer says. Nothing has checked that it makes sense.
pub(crate) enum TransferParts<'a> {
    Whole {
        /// As they were asked for.
        legs: Legs,
        metadata: &'a str,
        extras: Option<Box<Extras>>,
        /// What moved, if it is a sweep.
        swept: Option<i64>,
    },
    Excerpt {
        legs: Legs,
        metadata: String,
        extras: Box<Extras>,
    },
}

/// The memo of a transfer's excerpt, after its first byte.
#[derive(Debug, Serialize, Deserialize)]
struct ExcerptMemo {
    payer: AccountId,
    legs: Vec<(AccountId, i64, String)>,
    metadata: String,
    extras: Extras,
    tags: Vec<Tag>,
    is_forced: bool,
    is_tallied: bool,
    /// Always `None`, since a sweep's legs are cut too.
    sweep: Option<Sweep>,
    /// A client of format 13 reads these as [`Options::two_sided`], of which it makes no use here.
    marks: Vec<Mark>,
}

/// What an excerpt says of its whole, which its own legs cannot show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Mark {
    /// It is of the hold that a capture quotes, and has the payer and every leg that the capture moves.
    WholeCapture,
    /// It is of a sweep.
    Sweep,
}

impl<'a> TransferMemo<'a> {
    /// `None` if `memo` is that of another kind of record.
    #[inline]
    pub fn of(memo: &'a [u8]) -> Option<Self> {
        (memo.first() != Some(&IS_SPECIAL)).then_some(Self(memo))
    }

    pub(super) fn to_value(self) -> Value {
        Value::new(self.0)
    }

    /// Whether it has anything besides legs and metadata.
    #[inline]
    pub fn has_extras(self) -> bool {
        matches!(self.0.first(), Some(&(HAS_EXTRAS | HAS_OPTIONS)))
    }

    /// Whether it is an [excerpt](crate::excerpt).
    #[inline]
    pub fn is_excerpt(self) -> bool {
        self.0.first() == Some(&IS_EXCERPT)
    }

    /// Whether its extras have [`Options`].
    #[inline]
    pub fn has_options(self) -> bool {
        self.0.first() == Some(&HAS_OPTIONS)
    }

    /// Its legs, if it has no extras and can be read.
    #[inline]
    pub fn plain_legs(self) -> Option<Legs> {
        if self.has_extras() { None } else { Some(decode_legs(self.0)?.0) }
    }

    /// Its extras, and the bytes that follow them.
    pub fn split_extras(self) -> Result<(Option<Box<Extras>>, &'a [u8]), Invalid> {
        let mut rest = self.0;
        if !self.has_extras() {
            return Ok((None, rest));
        }
        Ok((take_extras(&mut rest).ok_or_else(malformed)?, rest))
    }

    /// Decodes all of it.
    #[inline]
    pub fn parts(self) -> Result<TransferParts<'a>, Invalid> {
        if let Some(excerpt) = self.0.strip_prefix(&[IS_EXCERPT]) {
            return decode_excerpt(excerpt);
        }
        let (extras, mut rest) = self.split_extras()?;
        let mut swept = None;
        if extras.as_ref().is_some_and(|extras| extras.options.sweep.is_some()) {
            let (before, amount) = rest.split_last_chunk().ok_or_else(malformed)?;
            (rest, swept) = (before, Some(i64::from_le_bytes(*amount)));
        }
        let (legs, metadata) = decode_legs(rest).ok_or_else(malformed)?;
        Ok(TransferParts::Whole { legs, metadata, extras, swept })
    }
}

/// The memo of a transfer that has no extras.
pub(crate) fn encode_plain(legs: &[Leg], metadata: &str) -> Value {
    let named = legs.iter().any(|leg| leg.currency != Currency::USD);
    let mut bytes = SmallVec::new();
    encode_number(legs.len() as u64 * 2 + u64::from(named), &mut bytes);
    for (index, leg) in legs.iter().enumerate() {
        encode_number(leg.account.0, &mut bytes);
        if named || index + 1 < legs.len() {
            encode_number((leg.amount << 1 ^ leg.amount >> 63) as u64, &mut bytes);
        }
        if named {
            encode_currency(leg.currency, &mut bytes);
        }
    }
    Value::concat(&[&bytes, metadata.as_bytes()])
}

/// As [`wire::append`].
#[inline]
fn encode_number(mut number: u64, bytes: &mut SmallVec<[u8; 32]>) {
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
}

/// The memo of any transfer. `swept` is what it moved, if it is a sweep.
pub(crate) fn encode_transfer(
    legs: &[Leg],
    metadata: &str,
    extras: &Extras,
    swept: Option<i64>,
) -> Value {
    let front = if *extras == Extras::default() {
        Vec::new()
    } else if extras.options == Options::default() {
        wire::encode(&(HAS_EXTRAS, extras))
    } else if let Some(day) = extras.options.local_day {
        wire::encode(&(HAS_OPTIONS, HAS_LOCAL_DAY, day, extras, &extras.options))
    } else {
        wire::encode(&(HAS_OPTIONS, extras, &extras.options))
    };
    let swept = swept.map(i64::to_le_bytes);
    Value::concat(&[&front, &encode_plain(legs, metadata), swept.as_slice().as_flattened()])
}

/// The memo of an excerpt, which has only these `legs` of a transfer that `payer` paid.
pub(crate) fn encode_excerpt<'a>(
    payer: AccountId,
    legs: impl Iterator<Item = &'a Leg>,
    metadata: &str,
    extras: Extras,
) -> Value {
    let legs = legs.map(|leg| (leg.account, leg.amount, leg.currency.to_string())).collect();
    let Options { tags, is_forced, is_tallied, .. } = extras.options.clone();
    let (metadata, sweep, marks) = (metadata.into(), None, Vec::from_iter(extras.excerpt_mark));
    let memo =
        ExcerptMemo { payer, legs, metadata, extras, tags, is_forced, is_tallied, sweep, marks };
    Value::new(&wire::encode(&(IS_EXCERPT, memo)))
}

fn decode_excerpt(memo: &[u8]) -> Result<TransferParts<'static>, Invalid> {
    let ExcerptMemo { payer, legs, metadata, extras, tags, is_forced, is_tallied, sweep, marks } =
        wire::decode(memo).map_err(|_| malformed())?;
    let legs = legs.into_iter().map(|(account, amount, code)| {
        Ok(Leg { account, amount, currency: code.parse::<Currency>()? })
    });
    let legs = legs.collect::<Result<Legs, Invalid>>()?;
    if legs.is_empty() || sweep.is_some() {
        return Err(malformed());
    }
    let options = Options { tags, is_forced, is_tallied, ..Options::default() };
    let excerpt_mark = marks.first().copied();
    let extras = Extras { excerpt_payer: Some(payer), excerpt_mark, options, ..extras }.into();
    Ok(TransferParts::Excerpt { legs, metadata, extras })
}

fn decode_legs(mut bytes: &[u8]) -> Option<(Legs, &str)> {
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

/// Takes the extras off the front of a memo that has some. They may turn out to be only padding.
fn take_extras(memo: &mut &[u8]) -> Option<Option<Box<Extras>>> {
    let has_options = memo.split_off_first() == Some(&HAS_OPTIONS);
    let mut local_day = None;
    if has_options && let Some(rest) = memo.strip_prefix(&[HAS_LOCAL_DAY]) {
        *memo = rest;
        local_day = Some(wire::take(memo).ok()?);
    }
    let mut extras: Box<Extras> = wire::take(memo).ok()?;
    if has_options && extras.reversal.is_some() {
        extras.options = Options { local_day, ..wire::take(memo).ok()? };
    } else if has_options {
        let (tags, is_forced, is_tallied, sweep, two_sided) = wire::take(memo).ok()?;
        extras.options =
            Options { tags, is_forced, is_tallied, sweep, two_sided: Vec::new(), local_day };
        // Format 10 stored any such list that a client sent. It means nothing, and a capture must not copy it.
        if two_sided > 0 {
            skip_varints(memo, two_sided)?;
            return Some(Some(extras).filter(|rest| **rest != Extras::default()));
        }
    }
    Some(Some(extras))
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

#[test]
fn numbers_of_every_length_are_skipped_exactly() {
    let numbers = Vec::from_iter((0..64).flat_map(|bits| wire::encode(&AccountId(1 << bits))));
    let mut bytes = &[&numbers[..], &[0x80, 7]].concat()[..];
    assert_eq!((skip_varints(&mut bytes, 64), bytes), (Some(()), &[0x80, 7][..]));
    assert_eq!(skip_varints(&mut &numbers[..numbers.len() - 1], 64), None);
}
