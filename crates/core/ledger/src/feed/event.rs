//! What a commit means in the ledger's terms.

use tally_types::{Committed, CommittedBody, Timestamp};

use crate::{
    Account, AccountId, Adjustment, Amendment, Error, Hold, Invalid, MAX_ID_BYTES, NewAccount,
    Opening, PeriodClosing, Transfer, keys, memo, write::Write,
};

/// One change in the feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    /// When it committed.
    pub timestamp: Timestamp,
    /// What committed.
    pub kind: Kind,
}

/// What can commit. A decline changes nothing, and neither does a change to an account that found
/// the account in the wanted state. A hold's expiry is not a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Money moved.
    Transfer(Transfer),
    /// Money was set aside.
    Hold(Hold),
    /// Money that a hold had set aside moved.
    Capture {
        /// What moved. It [names](Transfer::hold) the hold.
        transfer: Transfer,
        /// Whether this ended the hold, and gave back what was left of it.
        is_final: bool,
    },
    /// A hold was raised, lowered, extended or shortened.
    Adjustment(Box<Adjustment>),
    /// What was left of this hold was given back. Its legs are as last adjusted.
    Void(Hold),
    /// An account was opened.
    Opening(Opening),
    /// An account was changed.
    Amendment(Amendment),
    /// A period was closed.
    Period(PeriodClosing),
}

impl Event {
    /// Whether this is an event. A pointer is no commit of its own.
    pub fn comes_of(committed: &Committed) -> bool {
        !matches!(&committed.body, CommittedBody::Memo(memo) if crate::pointer::target(memo).is_some())
    }

    /// Reads something that a scan of the ledger found. What it cannot read is an error, since the
    /// feed must never skip a commit.
    pub fn decode(committed: &Committed) -> Result<Self, Error> {
        let Committed { timestamp, key, body } = committed;
        let kind = match body {
            CommittedBody::Memo(memo) => {
                Kind::of_record(key, memo).or(Err(Error::Unintelligible))?
            }
            CommittedBody::Outside { id, memo } => {
                Kind::of_record(id, memo).or(Err(Error::Unintelligible))?
            }
            CommittedBody::Write(row) => {
                let (id, row) =
                    keys::parse_account(key).zip(row.as_ref()).ok_or(Error::Unintelligible)?;
                let Account { currency, allow_negative, .. } =
                    Account::from_row(id, row, *timestamp)?;
                Kind::Opening(NewAccount { id, currency, allow_negative }.into())
            }
        };
        Ok(Self { timestamp: *timestamp, kind })
    }

    /// The one account whose span of the feed has this event: the payer, or the account that was
    /// opened or changed. A tenant's feed also has [excerpts](crate::excerpt), whose payers may be outside its span.
    pub fn account(&self) -> AccountId {
        match &self.kind {
            Kind::Opening(account) => account.id,
            Kind::Amendment(amendment) => amendment.account(),
            Kind::Period(_) => PeriodClosing::ACCOUNT,
            Kind::Transfer(transfer) | Kind::Capture { transfer, .. } => transfer.payer(),
            Kind::Hold(hold) | Kind::Void(hold) => hold.transfer().payer(),
            Kind::Adjustment(adjustment) => adjustment.before().hold().transfer().payer(),
        }
    }

    /// Its place among the events with its timestamp. A closing comes after its sweep.
    pub(super) fn place_in_batch(&self) -> Option<u32> {
        match &self.kind {
            Kind::Transfer(transfer) => transfer.place_in_batch(),
            Kind::Amendment(_) => Some(u32::MAX),
            Kind::Hold(_)
            | Kind::Capture { .. }
            | Kind::Adjustment(_)
            | Kind::Void(_)
            | Kind::Opening(_)
            | Kind::Period(_) => None,
        }
    }

    /// A little more than it takes in a gRPC message. Pages are bounded by this.
    pub fn bytes(&self) -> usize {
        const NAMES_AND_NUMBERS: usize = 64;
        const LEG: usize = 32;
        let of = |transfer: &Transfer| {
            let id = transfer.id().as_bytes().len();
            let extras = if transfer.extras.is_some() { 3 * MAX_ID_BYTES } else { 0 };
            let tags: usize = transfer.tags().iter().map(|tag| 4 + tag.as_str().len()).sum();
            id + extras + tags + LEG * transfer.legs().len() + transfer.metadata().len()
        };
        NAMES_AND_NUMBERS
            + match &self.kind {
                Kind::Transfer(transfer) | Kind::Capture { transfer, .. } => of(transfer),
                Kind::Hold(hold) | Kind::Void(hold) => of(hold.transfer()),
                Kind::Period(_) => MAX_ID_BYTES,
                Kind::Adjustment(it) => MAX_ID_BYTES + of(it.before().hold().transfer()),
                Kind::Opening(opening) => {
                    opening.name.as_ref().map_or(0, |name| name.as_str().len())
                        + opening.metadata.len()
                }
                Kind::Amendment(it) => it.id().as_bytes().len() + it.new_metadata().len(),
            }
    }
}

impl Kind {
    /// The transfer or the hold whose reference this gives, if it has one.
    pub(crate) fn referenced(&self) -> Option<&Transfer> {
        match self {
            Self::Transfer(transfer) => Some(transfer),
            Self::Hold(hold) => Some(hold.transfer()),
            Self::Capture { .. }
            | Self::Adjustment(_)
            | Self::Void(_)
            | Self::Opening(_)
            | Self::Amendment(_)
            | Self::Period(_) => None,
        }
    }

    pub(crate) fn of_record(key: &[u8], memo: &[u8]) -> Result<Self, Invalid> {
        Ok(match Write::of(key, memo)? {
            Write::Transfer(transfer) => Self::Transfer(transfer),
            Write::Hold(hold) => Self::Hold(hold),
            Write::Ending(ending) => match ending.transfer() {
                Some(transfer) => Self::Capture { transfer, is_final: ending.is_final() },
                None => Self::Void(ending.terms().as_adjusted()),
            },
            Write::Adjustment(adjustment) => Self::Adjustment(adjustment.into()),
            Write::Amendment(amendment) => Self::Amendment(amendment),
            Write::Opening { opening, .. } => Self::Opening(opening),
            Write::Period(closing) => Self::Period(closing),
            // A window drops these.
            Write::Pointer(_) | Write::Claimed => return Err(memo::malformed()),
        })
    }
}
