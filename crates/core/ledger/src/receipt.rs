//! Outcomes: of transfers, of the steps of a hold, and of changes to accounts.

use std::fmt;

use tally_types::{Outcome, Record, Refusal, Response, Timestamp};

use crate::{AccountId, Error, Invalid, State, parse_row_value};

/// The first and only outcome of a transfer, or of some other write with an id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The account that its id belongs to: the payer, or the account that a change is to.
    pub payer: AccountId,
    /// When it committed, or when its decline was true of the books.
    pub timestamp: Timestamp,
    /// Whether the write committed or was declined.
    pub status: Status,
    /// How much it moved, if it is a sweep that committed.
    pub swept: Option<i64>,
}

/// How a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// The write took effect.
    Committed,
    /// The write did not take effect, and never will under this id.
    Declined {
        /// The account that caused the decline, or one of them if several would have.
        account: AccountId,
        /// What is true of that account.
        reason: Reason,
    },
}

/// Why a write was declined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Reason {
    /// The debit would overdraw the account.
    InsufficientFunds,
    /// The account does not exist.
    UnknownAccount,
    /// The account is frozen.
    AccountFrozen,
    /// The account is closed.
    AccountClosed,
    /// The account is in another currency.
    CurrencyMismatch,
    /// The balance would not fit in 64 bits.
    Overflow,
    /// The account has as many holds in force as it can.
    TooManyHolds,
    /// There is no such hold, or it was declined.
    UnknownHold,
    /// The hold has been captured.
    HoldCaptured,
    /// The hold has been voided.
    HoldVoided,
    /// The hold has expired.
    HoldExpired,
    /// The account has a balance, or a hold in force, and so cannot be closed.
    AccountNotEmpty,
    /// Another transfer or hold has committed with this reference. The account is the payer.
    ReferenceTaken,
    /// With the earlier reversals, this one would undo more than the original did to the account.
    ExceedsOriginal,
    /// With the earlier captures, this one would move more than is held for the account. Or an
    /// adjustment would hold less than they have moved.
    ExceedsHold,
    /// The hold has had as many captures as it can. The account is the payer.
    TooManyCaptures,
    /// The transfer's atomic batch was declined. The account is the payer.
    BatchDeclined,
    /// It is dated on a day that has been closed. The account is the payer.
    PeriodClosed,
    /// It would break one of the account's [limits](tally_types::Limits).
    LimitExceeded,
}

/// What the refusal of one operation says about the books.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Blame {
    pub account: AccountId,
    /// The reason, if the operation asked for more than its row had left.
    pub shortfall: Reason,
}

impl From<AccountId> for Blame {
    /// That of an operation on the account's own row.
    fn from(account: AccountId) -> Self {
        Self { account, shortfall: Reason::InsufficientFunds }
    }
}

impl Blame {
    pub fn decline(self, refusal: &Refusal) -> Result<Status, Error> {
        let (_, refusal) = refusal.step();
        let reason = match (refusal, self.shortfall) {
            (Refusal::Overflow, reason @ Reason::ExceedsOriginal) => reason,
            (Refusal::BelowMinimum, reason)
            | (_, reason @ (Reason::ReferenceTaken | Reason::PeriodClosed)) => reason,
            _ => Reason::of(refusal)?,
        };
        Ok(Status::Declined { account: self.account, reason })
    }
}

impl Status {
    /// Makes an error of a decline, for a caller that cannot go on after one.
    pub fn require_commit(self) -> Result<(), Invalid> {
        match self {
            Self::Committed => Ok(()),
            Self::Declined { account, reason } => {
                Err(Invalid::new(format!("account {account}"), reason.as_str()))
            }
        }
    }
}

impl Receipt {
    /// `blames` are those of the transaction's operations, in order.
    pub(crate) fn from_record(
        record: &Record,
        payer: AccountId,
        mut blames: impl Iterator<Item = Blame>,
    ) -> Result<Self, Error> {
        let status = match &record.outcome {
            Outcome::Committed => Status::Committed,
            Outcome::Refused { op, why } => {
                blames.nth(*op as usize).ok_or(Error::Unintelligible)?.decline(why)?
            }
        };
        Ok(Self::new(payer, record.timestamp, status))
    }

    /// That of anything but a sweep that committed.
    pub fn new(payer: AccountId, timestamp: Timestamp, status: Status) -> Self {
        Self { payer, timestamp, status, swept: None }
    }

    /// A forced write passes a freeze, so a frozen account can only have declined it for its currency.
    pub(crate) fn forced_if(mut self, is_forced: bool) -> Self {
        if is_forced
            && let Status::Declined { reason: reason @ Reason::AccountFrozen, .. } =
                &mut self.status
        {
            *reason = Reason::CurrencyMismatch;
        }
        self
    }
}

impl Reason {
    fn of(refusal: &Refusal) -> Result<Self, Error> {
        Ok(match refusal {
            Refusal::Absent => Self::UnknownAccount,
            Refusal::BelowMinimum => Self::InsufficientFunds,
            Refusal::Overflow => Self::Overflow,
            Refusal::TooLate | Refusal::NotReserved => Self::HoldExpired,
            Refusal::TooManyReservations => Self::TooManyHolds,
            Refusal::Changed | Refusal::AtStep(..) => return Err(Error::Unintelligible),
            Refusal::OverLimit => Self::LimitExceeded,
            Refusal::NotEmpty => Self::AccountNotEmpty,
            Refusal::Mismatch { value, .. } => match parse_row_value(value)?.1 {
                State::Open => Self::CurrencyMismatch,
                State::Frozen => Self::AccountFrozen,
                State::Closed => Self::AccountClosed,
            },
        })
    }

    /// The name that the HTTP and gRPC interfaces give it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::InsufficientFunds => "insufficient_funds",
            Self::UnknownAccount => "unknown_account",
            Self::AccountFrozen => "account_frozen",
            Self::AccountClosed => "account_closed",
            Self::CurrencyMismatch => "currency_mismatch",
            Self::Overflow => "overflow",
            Self::TooManyHolds => "too_many_holds",
            Self::UnknownHold => "unknown_hold",
            Self::HoldCaptured => "hold_captured",
            Self::HoldVoided => "hold_voided",
            Self::HoldExpired => "hold_expired",
            Self::AccountNotEmpty => "account_not_empty",
            Self::ReferenceTaken => "reference_taken",
            Self::ExceedsOriginal => "exceeds_original",
            Self::ExceedsHold => "exceeds_hold",
            Self::TooManyCaptures => "too_many_captures",
            Self::BatchDeclined => "batch_declined",
            Self::PeriodClosed => "period_closed",
            Self::LimitExceeded => "limit_exceeded",
        }
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}

/// Reads the answer to a commit or to a look-up.
pub(crate) fn record(response: Response) -> Result<Option<Record>, Error> {
    match response {
        Response::Record(record) => Ok(record),
        _ => Err(Error::Unintelligible),
    }
}
