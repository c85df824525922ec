//! What the memos of holds, and of changes to accounts, are made of.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tally_types::{Timestamp, Value};

use crate::{AccountId, AccountName, Day, TransferId};

/// The memo of a hold.
#[derive(Debug)]
pub(crate) struct HoldMemo {
    pub lasts: Duration,
    /// The memo of the transfer that is held. So it is in the memos of the hold's other records.
    pub transfer: Value,
    /// Only a hold that was imported has this.
    pub first_expiry: Option<Timestamp>,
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

/// What a capture may have besides its amounts. A retry must have the same `over` and `force`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CaptureOptions {
    /// Lets a final capture move more than is left of the hold. The excess is judged as a debit.
    pub over: bool,
    /// As for a [forced transfer](crate::Transfer::forced). The hold must still be in force.
    pub force: bool,
    /// In place of the hold's.
    pub metadata: Option<String>,
    /// Its business date.
    pub effective_at: Option<Timestamp>,
    /// Its business date as a plain day, in place of `effective_at`. Once a [calendar](crate::Calendar) has placed the date, this
    /// is the day of `effective_at`, unless that is its day in UTC.
    #[serde(skip)]
    pub effective_day: Option<Day>,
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

/// What the last adjustment made of a hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Adjusted {
    pub at: Timestamp,
    /// One for each of the hold's legs.
    pub amounts: Vec<i64>,
    pub expires: Timestamp,
}

/// What an imported hold or adjustment does about the hold's expiry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportedLife {
    /// How long the hold lasts in these books, from this write on.
    pub lasts: Duration,
    /// The expiry that it had in the other books at this point, which is what a retry is told.
    pub first_expiry: Timestamp,
}

/// What to do to an account. Nothing can be done to a closed account.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Have every transfer, hold and capture that touches it declined. Its holds can still be
    /// voided, and still expire.
    Freeze,
    /// Undo a freeze.
    Unfreeze,
    /// Close it for good, if it is not frozen, its balance is zero, and it has nothing held.
    Close,
    /// Let what is available fall this far below zero. A limit may be set below what is owed
    /// already: the account then pays nothing new, but its holds can still be captured.
    CreditLimit(i64),
    /// Replace its metadata.
    Metadata(String),
    /// Move its balance to this account and close it, as one. It must not be frozen, below zero, or have
    /// anything held. The money moves in a [sweep](crate::Transfer::up_to) that has the change's id.
    CloseInto(AccountId),
    /// Replace its limits. Loosening one takes a caller who is as high as any that set or repeated it, and so does
    /// lifting a freeze.
    Limits(tally_types::Limits),
}

/// The memo of an opening. The account is in the record's key.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct OpeningMemo {
    pub currency: String,
    pub allow_negative: bool,
    pub terms: OpeningTerms,
    pub metadata: String,
}

/// What an account was opened with, and its own row does not keep. This never changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpeningTerms {
    /// Its name.
    pub name: Option<AccountName>,
    /// The [namespace](crate::keys::name) of its name.
    pub namespace: Option<AccountId>,
    /// Its first credit limit.
    pub credit_limit: i64,
}
