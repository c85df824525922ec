//! What the memo of a transfer may have besides its legs and metadata.

use serde::{Deserialize, Serialize};
use tally_types::Timestamp;

use super::Mark;
use crate::{AccountId, Day, Leg, Reference, Tag, TransferId, TransferKey};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Extras {
    pub reference: Option<Reference>,
    pub reversal: Option<Reversal>,
    pub effective_at: Option<Timestamp>,
    /// Only a transfer that was read from a record or a batch's transaction has this.
    pub batch: Option<Membership>,
    /// The hold that the transfer was captured from, and what it took from that hold's payer. Both are in
    /// the capture's own memo.
    #[serde(skip)]
    pub hold: Option<(TransferId, Leg)>,
    /// The payer, if the transfer is an [excerpt](crate::excerpt).
    #[serde(skip)]
    pub excerpt_payer: Option<AccountId>,
    /// What else it says of the whole, if it is one.
    #[serde(skip)]
    pub excerpt_mark: Option<Mark>,
    /// Whether its date is a plain day that no calendar has placed yet. `effective_at` is then that day's start in UTC.
    #[serde(skip)]
    pub is_plain_day: bool,
    /// Format 9 has fixed the encoding of the rest, so a memo has these apart.
    #[serde(skip)]
    pub options: Options,
}

/// The extras that format 9 did not have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Options {
    pub tags: Vec<Tag>,
    pub is_forced: bool,
    /// Whether its date has [tallies](crate::dates), as every new one does.
    pub is_tallied: bool,
    pub sweep: Option<Sweep>,
    /// The accounts that a reversal credits, and that its original credited too. Their debits have
    /// allowances of their own.
    pub two_sided: Vec<AccountId>,
    /// The day of its date in the ledger's calendar, unless that is its day in UTC. A memo has this apart.
    #[serde(skip)]
    pub local_day: Option<Day>,
}

/// What a reversal quotes of its original.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reversal {
    pub original: TransferKey,
    /// What the original moved against each of the reversal's legs. If both have two legs, those
    /// amounts are equal, and only the first is listed.
    pub allowances: Vec<u64>,
}

/// What a transfer's record says of its batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// Of the identities of all its transfers, in order. This tells a retry from another batch.
    pub digest: [u8; 16],
    pub place: u32,
    /// Where each of the transfer's own operations went: into which of the batch's, and as which step.
    pub steps: Vec<(u32, u32)>,
}

/// What makes a transfer a sweep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sweep {
    /// The amount of the legs that were asked for. A memo has those legs, and ends with the amount that moved.
    #[serde(skip)]
    pub most: i64,
    pub closes: bool,
}
