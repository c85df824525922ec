//! Every kind of write that leaves a record in the ledger, as one type.
//!
//! Whatever must treat all kinds reads a record into a [`Write`], and matches on that with no wildcard: validation,
//! premises, the feed, the action log, tenants and the cross-check. So the compiler asks each of them about a new kind.

mod lookup;

use tally_types::{Op, Transaction};

use crate::{
    AccountId, Adjustment, Amendment, Change, Hold, HoldEnding, HoldTerms, Invalid, Opening,
    PeriodClosing, Transfer, TransferId, keys, memo::Memo, pointer::Pointer,
};

/// What a transaction or a record stands for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Write {
    Transfer(Transfer),
    Hold(Hold),
    /// A capture or a void.
    Ending(HoldEnding),
    Adjustment(Adjustment),
    Amendment(Amendment),
    Opening {
        opening: Opening,
        nonce: TransferId,
    },
    Period(PeriodClosing),
    /// A pointer that was written by itself, after the record that it leads to.
    Pointer(Pointer),
    /// A pointer that was claimed by the transaction of the record that it leads to.
    Claimed,
}

impl Write {
    /// Reads the record with this key and memo, and checks the rules that every release has kept.
    pub fn of(key: &[u8], memo: &[u8]) -> Result<Self, Invalid> {
        let (account, id, _) =
            keys::parse_record(key).ok_or_else(|| Invalid::new("id", "does not name a record"))?;
        Self::under(account, id, memo)
    }

    /// The same, given the parts of the key.
    pub fn under(account: AccountId, id: TransferId, memo: &[u8]) -> Result<Self, Invalid> {
        Ok(match Memo::parse(memo)? {
            Memo::Transfer(memo) => Self::Transfer(Transfer::read(id, memo)?),
            Memo::Hold(memo) => Self::Hold(Hold::read(id, memo)?),
            Memo::Ending(memo, adjusted, options) => {
                Self::Ending(HoldEnding::read(id, memo, adjusted, options)?)
            }
            Memo::Adjustment(memo, life) => Self::Adjustment(Adjustment::read(memo, life)?),
            Memo::Change { currency, change, days } => {
                Self::Amendment(Amendment::read(account, id, &currency, change, days)?)
            }
            Memo::Opening(memo) => {
                Self::Opening { opening: Opening::read(account, memo)?, nonce: id }
            }
            Memo::Period(through) => Self::Period(PeriodClosing { id, through }),
            Memo::Pointer { payer, is_backfilled: true } => {
                Self::Pointer(Pointer { account, payer, id })
            }
            Memo::Pointer { is_backfilled: false, .. } => Self::Claimed,
        })
    }

    /// Checks that it is no [excerpt](crate::excerpt), whose legs nothing has checked.
    pub fn check_whole(&self) -> Result<(), Invalid> {
        match self {
            Self::Transfer(transfer) => transfer.check_whole(),
            Self::Hold(hold) => hold.transfer().check_whole(),
            Self::Ending(ending) => ending.hold().transfer().check_whole(),
            Self::Adjustment(adjustment) => adjustment.before().hold().transfer().check_whole(),
            Self::Amendment(_)
            | Self::Opening { .. }
            | Self::Period(_)
            | Self::Pointer(_)
            | Self::Claimed => Ok(()),
        }
    }

    /// The transaction that it stands for. A claimed pointer has none of its own, and nor has an excerpt.
    pub fn transaction(&self) -> Option<Transaction> {
        self.check_whole().ok()?;
        Some(match self {
            Self::Transfer(transfer) => transfer.transaction(),
            Self::Hold(hold) => hold.transaction(),
            Self::Ending(ending) => ending.transaction(),
            Self::Adjustment(adjustment) => adjustment.transaction(),
            Self::Amendment(amendment) => amendment.transaction(),
            Self::Opening { opening, nonce } => opening.transaction(nonce),
            Self::Period(closing) => closing.transaction(),
            Self::Pointer(pointer) => pointer.transaction(),
            Self::Claimed => return None,
        })
    }

    /// The operations of that transaction.
    pub fn ops(&self) -> Vec<Op> {
        self.transaction().map(|transaction| transaction.ops).unwrap_or_default()
    }

    /// The terms that it quotes, if it acts on a hold that was placed earlier.
    pub fn quoted_terms(&self) -> Option<&HoldTerms> {
        match self {
            Self::Ending(ending) => Some(ending.terms()),
            Self::Adjustment(adjustment) => Some(adjustment.before()),
            Self::Transfer(_)
            | Self::Hold(_)
            | Self::Amendment(_)
            | Self::Opening { .. }
            | Self::Period(_)
            | Self::Pointer(_)
            | Self::Claimed => None,
        }
    }

    /// Its transfer, if it is one of an atomic batch.
    pub fn into_batched(self) -> Option<Transfer> {
        let Self::Transfer(transfer) = self else { return None };
        transfer.place_in_batch().map(|_| transfer)
    }

    /// Whether a record with this memo only stands for an id that the transaction of another record has taken.
    pub fn is_companion(memo: &[u8]) -> bool {
        match Memo::parse(memo) {
            Ok(Memo::Pointer { .. }) => true,
            Ok(Memo::Change { change, .. }) => matches!(change, Change::CloseInto(_)),
            Ok(
                Memo::Transfer(_)
                | Memo::Hold(_)
                | Memo::Ending(..)
                | Memo::Adjustment(..)
                | Memo::Opening(_)
                | Memo::Period(_),
            )
            | Err(_) => false,
        }
    }
}
