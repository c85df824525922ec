//! The encoding of a record's *memo*: the bytes, opaque to the core, that keep a transfer's legs
//! and metadata.
//!
//! Every replica stores a memo for each transfer for good, so the memo is small: a header, which is
//! twice the number of legs plus one if they name their currencies; the legs, as variable-length
//! integers; and then the metadata, to the end or to [`END_OF_METADATA`]. If the legs name no
//! currencies, the last leg has no amount, since they sum to zero. Any other record starts with a
//! zero, and is [`Special`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tally_types::{Timestamp, Value, wire};

use crate::{AccountId, Change, Currency, Invalid, Leg, Legs, MAX_LEGS};

/// Never a byte of text. What follows it in a memo is not the ledger's, but belongs to the general
/// transaction that held the transfer.
pub const END_OF_METADATA: u8 = 0xff;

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
            bytes.extend_from_slice(&leg.currency.0);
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
        let currency =
            if named { Currency::from_bytes(bytes.split_off(..3)?)? } else { Currency::USD };
        legs.push(Leg { account: AccountId(account), amount, currency });
    }
    let metadata = bytes.split(|byte| *byte == END_OF_METADATA).next()?;
    Some((legs, str::from_utf8(metadata).ok()?))
}

/// The memo of anything but a transfer. Each `transfer` is the memo of the transfer that is held.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Special {
    Hold { lasts: Duration, transfer: Value },
    Ending { since: Timestamp, lasts: Duration, transfer: Value, amounts: Vec<i64> },
    Change { currency: [u8; 3], change: Change },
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
