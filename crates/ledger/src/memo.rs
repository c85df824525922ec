//! How a transfer's legs and metadata are kept in its record.
//!
//! Every replica stores one of these per transfer for good, so it is small: a header, which is
//! twice the number of legs plus one if they name their currencies; the legs, as variable-length
//! integers; and then the metadata, to the end or to [`END_OF_METADATA`].

use smallvec::SmallVec;
use tally_types::{Value, wire};

use crate::{AccountId, Currency, Leg, Legs, MAX_LEGS};

/// Never a byte of text. What follows it in a memo is not the ledger's, but belongs to the general
/// transaction that held the transfer.
pub const END_OF_METADATA: u8 = 0xff;

pub(crate) fn encode(legs: &[Leg], metadata: &str) -> Value {
    const INFALLIBLE: &str = "writing to memory cannot fail";
    let named = legs.iter().any(|leg| leg.currency != Currency::USD);
    let header = legs.len() * 2 + usize::from(named);
    let mut bytes = postcard::to_extend(&header, SmallVec::<[u8; 32]>::new()).expect(INFALLIBLE);
    for leg in legs {
        bytes = postcard::to_extend(&(leg.account.0, leg.amount), bytes).expect(INFALLIBLE);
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
    for _ in 0..count {
        let (account, amount) = wire::take(&mut bytes).ok()?;
        let currency =
            if named { Currency::from_bytes(bytes.split_off(..3)?)? } else { Currency::USD };
        legs.push(Leg { account: AccountId(account), amount, currency });
    }
    let metadata = bytes.split(|byte| *byte == END_OF_METADATA).next()?;
    Some((legs, str::from_utf8(metadata).ok()?))
}
