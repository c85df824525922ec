//! A record's *memo*: the bytes that say which write the record is of. Only this module knows their layout.
//!
//! A memo is read into a [`Memo`], which has one variant for each kind of write, whichever format stored it. That is
//! only syntax. [`Write`](crate::write::Write) checks what a memo says, and gives it its meaning.
//!
//! The memo of [a transfer](transfer) is packed by hand. Any other starts with a zero, and goes on as a [`Special`].

mod extras;
mod fields;
pub(crate) mod general;
mod transfer;

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tally_types::{Days, Timestamp, Value, wire};

pub use self::fields::{CaptureOptions, Change, ImportedLife, OpeningTerms};
pub(crate) use self::{
    extras::{Extras, Membership, Options, Reversal, Sweep},
    fields::{Adjusted, AdjustmentMemo, EndingMemo, HoldMemo, OpeningMemo},
    transfer::{Mark, TransferMemo, TransferParts, encode_excerpt, encode_plain, encode_transfer},
};
use crate::{AccountId, Day, Invalid};

/// Never a byte of text. What follows it in a memo is not the ledger's, but belongs to the general
/// transaction that held the transfer.
pub const END_OF_METADATA: u8 = 0xfe;

/// More than the memo of any request.
pub(crate) const MAX_MEMO_BYTES: usize = 384 << 10;

const IS_SPECIAL: u8 = 0;

/// What a memo says.
#[derive(Debug)]
pub(crate) enum Memo<'a> {
    Transfer(TransferMemo<'a>),
    Hold(HoldMemo),
    /// A capture or a void, and the terms that its hold was last adjusted to.
    Ending(EndingMemo, Option<Adjusted>, CaptureOptions),
    Adjustment(AdjustmentMemo, Option<ImportedLife>),
    Change {
        currency: String,
        change: Change,
        /// When the account's days end, if the change gives it a daily limit.
        days: Option<Arc<Days>>,
    },
    Opening(OpeningMemo),
    Period(Day),
    /// A [pointer](crate::pointer) to the account under which its id has its record.
    Pointer {
        payer: AccountId,
        is_backfilled: bool,
    },
}

/// How all but transfers are stored. A kind that has gained fields since format 9 has a second variant.
#[derive(Debug, Serialize, Deserialize)]
enum Special {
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
    EndingOn(EndingMemo, Option<Adjusted>, CaptureOptions, Day),
    ChangeWithDays { currency: String, change: Change, days: Arc<Days> },
}

impl<'a> Memo<'a> {
    /// Reads a memo. For a transfer, that takes only a look at the first byte.
    #[inline]
    pub fn parse(memo: &'a [u8]) -> Result<Self, Invalid> {
        match TransferMemo::of(memo) {
            Some(transfer) => Ok(Self::Transfer(transfer)),
            None => Self::parse_special(&memo[1..]),
        }
    }

    fn parse_special(bytes: &[u8]) -> Result<Self, Invalid> {
        Ok(match wire::decode(bytes).map_err(|_| malformed())? {
            Special::Hold { lasts, transfer } => {
                Self::Hold(HoldMemo { lasts, transfer, first_expiry: None })
            }
            Special::ImportedHold { lasts, transfer, first_expiry } => {
                Self::Hold(HoldMemo { lasts, transfer, first_expiry: Some(first_expiry) })
            }
            Special::Ending(memo) => Self::Ending(memo, None, CaptureOptions::default()),
            Special::EndingWith(memo, adjusted, options) => Self::Ending(memo, adjusted, options),
            Special::EndingOn(memo, adjusted, options, day) => {
                Self::Ending(memo, adjusted, CaptureOptions { effective_day: Some(day), ..options })
            }
            Special::Adjustment(memo) => Self::Adjustment(memo, None),
            Special::ImportedAdjustment { memo, life } => Self::Adjustment(memo, Some(life)),
            Special::Change { currency, change } => Self::Change { currency, change, days: None },
            Special::ChangeWithDays { currency, change, days } => {
                Self::Change { currency, change, days: Some(days) }
            }
            Special::Opening(memo) => Self::Opening(memo),
            Special::Period(through) => Self::Period(through),
            Special::Pointer { payer, is_backfilled } => {
                Self::Pointer { payer: AccountId(payer), is_backfilled }
            }
        })
    }

    /// Its bytes, in the oldest form that can say it.
    pub fn encode(self) -> Value {
        let special = match self {
            Self::Transfer(transfer) => return transfer.to_value(),
            Self::Hold(HoldMemo { lasts, transfer, first_expiry: None }) => {
                Special::Hold { lasts, transfer }
            }
            Self::Hold(HoldMemo { lasts, transfer, first_expiry: Some(first_expiry) }) => {
                Special::ImportedHold { lasts, transfer, first_expiry }
            }
            Self::Ending(memo, None, options) if options == CaptureOptions::default() => {
                Special::Ending(memo)
            }
            Self::Ending(memo, adjusted, options) => match options.effective_day {
                None => Special::EndingWith(memo, adjusted, options),
                Some(day) => Special::EndingOn(memo, adjusted, options, day),
            },
            Self::Adjustment(memo, None) => Special::Adjustment(memo),
            Self::Adjustment(memo, Some(life)) => Special::ImportedAdjustment { memo, life },
            Self::Change { currency, change, days: None } => Special::Change { currency, change },
            Self::Change { currency, change, days: Some(days) } => {
                Special::ChangeWithDays { currency, change, days }
            }
            Self::Opening(memo) => Special::Opening(memo),
            Self::Period(through) => Special::Period(through),
            Self::Pointer { payer, is_backfilled } => {
                Special::Pointer { payer: payer.0, is_backfilled }
            }
        };
        Value::concat(&[&[IS_SPECIAL], &wire::encode(&special)])
    }
}

/// Tells a retry from another request under the same id. Clients choose what is hashed, so the hash
/// must be a cryptographic one.
pub(crate) fn digest(request: &[u8]) -> [u8; 16] {
    *Sha256::digest(request).first_chunk().expect("it has 32 bytes")
}

pub(crate) fn malformed() -> Invalid {
    Invalid::new("memo", "is malformed")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Special>("special-memo");
        tally_specimens::stored::<Extras>("transfer-extras");
        tally_specimens::newly_stored::<Options>("transfer-options");
    }
}
