//! What a check finds.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Act, Change, Currency, Entry, Fact, IndexOp, Outcome, Reason, TransferId};

/// One bug breaks many answers, and the first few say the most.
const KEPT_VIOLATIONS: usize = 20;

/// The five things that TallyDB promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "`Display` spells each one out")]
pub enum Promise {
    Durability,
    Order,
    Snapshots,
    Keys,
    NoGuessing,
}

impl Promise {
    /// All five, in their usual order.
    pub const ALL: [Self; 5] =
        [Self::Durability, Self::Order, Self::Snapshots, Self::Keys, Self::NoGuessing];
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(match self {
            Self::Durability => "acknowledged commits survive",
            Self::Order => "timestamps follow real time",
            Self::Snapshots => "a snapshot is exact, and balances",
            Self::Keys => "no key is lost, duplicated or misrouted",
            Self::NoGuessing => "the system refuses rather than guesses",
        })
    }
}

/// The operation that started last among those at or below some timestamp. Real-time order is
/// broken if a write at that timestamp was already known when this operation started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatestStart {
    /// When it started, on the recorder's clock.
    pub start: u64,
    /// Its timestamp.
    pub timestamp: u64,
    /// The first account that it named; zero for an audit.
    pub account: u64,
}

/// An answer that cannot be right. `at` is a timestamp; other times are the recorder's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message covers its fields")]
pub enum Violation {
    #[error("transfer {id} has two outcomes: {first:?} and {second:?}")]
    TwoOutcomes { id: TransferId, first: Outcome, second: Outcome },
    #[error("transfer {id} was answered with one outcome for two different sets of legs")]
    TwoBodies { id: TransferId },
    #[error("transfer {id} has an outcome, though {owner} debits account {account} under that id")]
    IdReused { id: TransferId, account: u64, owner: TransferId },
    #[error("transfer {id} was told of a conflict, but no other legs took its identity")]
    FalseConflict { id: TransferId },
    #[error("capture {id} was refused as invalid, where it had to commit or be declined")]
    WronglyInvalid { id: TransferId },
    #[error("transfer {id} was acknowledged at {acknowledged}, but not found at {asked}")]
    Forgotten { id: TransferId, acknowledged: u64, asked: u64 },
    #[error("transfer {id} has the outcome {outcome:?}, though every request for it was refused")]
    RefusedButDone { id: TransferId, outcome: Outcome },
    #[error("transfer {id} has the outcome {outcome:?}, though nobody sent it")]
    NeverSent { id: TransferId, outcome: Outcome },
    #[error(
        "the write to account {account} at timestamp {at} was known by {known}, \
         yet an operation that started later has no greater timestamp: {later:?}"
    )]
    OutOfOrder { account: u64, at: u64, known: u64, later: LatestStart },
    #[error("a read asked for timestamp {asked}, and was answered as of {at}")]
    WrongMoment { asked: u64, at: u64 },
    #[error("transfer {id} committed at {at}, but account {account} forbids it: {reason:?}")]
    WrongCommit { id: TransferId, at: u64, account: u64, reason: Reason },
    #[error(
        "transfer {id} was declined for {reason:?}, which was not true of the account that it named at {at}"
    )]
    WrongDecline { id: TransferId, at: u64, reason: Reason },
    #[error("account {account} read {found} at {at}, not {expected}; its newest entry: {newest:?}")]
    WrongBalance { account: u64, at: u64, found: i64, expected: i64, newest: Option<Entry> },
    #[error("account {account} ended with {found}, not {expected}; its newest entry: {newest:?}")]
    Lost { account: u64, found: i64, expected: i64, newest: Option<Entry> },
    #[error("a statement has {found:?} as account {account}'s newest at {at}, not {expected:?}")]
    WrongEntry { account: u64, at: u64, found: Option<Entry>, expected: Option<Entry> },
    #[error("account {account} was open at {at}, but not found")]
    MissingAccount { account: u64, at: u64 },
    #[error("account {account} was found at {at}, but had not been opened on those terms")]
    PhantomAccount { account: u64, at: u64 },
    #[error("account {account} was created at {at}, but existed before")]
    OpenedTwice { account: u64, at: u64 },
    #[error("the audit at {at} summed {currency:?} to {total}")]
    Unbalanced { at: u64, currency: Currency, total: i128 },
    #[error("the audit at {at} counted {found} accounts, not {least} to {most}")]
    WrongCount { at: u64, found: u64, least: u64, most: u64 },
    #[error("hold {id} was ended at {at} by {act:?}, though it was not in force: {reason:?}")]
    WrongEnding { id: TransferId, at: u64, act: Act, reason: Reason },
    #[error("the capture of hold {id} at {at} went beyond what it held on account {account}")]
    Overcaptured { id: TransferId, at: u64, account: u64 },
    #[error("a read at {at} saw {found:?}, not {expected:?}")]
    WrongFact { at: u64, found: Fact, expected: Fact },
    #[error("transfer {id} committed at {at} with the reference that {owner} had")]
    ReferenceReused { id: TransferId, at: u64, owner: TransferId },
    #[error("the reversal {id} at {at} went beyond what its original did to account {account}")]
    Overreversed { id: TransferId, at: u64, account: u64 },
    #[error("the atomic batch that begins with {id} has the outcomes {outcomes:?}")]
    TornBatch { id: TransferId, outcomes: Vec<Outcome> },
    #[error("transfer {id} has no greater timestamp than {earlier}, before it in an ordered batch")]
    OutOfSequence { id: TransferId, earlier: TransferId },
    #[error("the feed's page from {after} to {through} is out of order, or out of those bounds")]
    DisorderlyFeed { after: u64, through: u64 },
    #[error("the feed's page through {through} lacks {change:?}, which took effect at {at}")]
    NotFed { at: u64, through: u64, change: Change },
    #[error("the feed has {change:?} at {at}, which did not take effect then, or has it twice")]
    WronglyFed { at: u64, change: Change },
    #[error("an index disagrees with the commits: {0:?}")]
    WrongIndex(Box<IndexOp>),
}

impl Violation {
    /// The promise that it breaks most directly. One bug often breaks several.
    pub fn promise(&self) -> Promise {
        use Violation::*;
        match self {
            TwoOutcomes { .. }
            | TwoBodies { .. }
            | IdReused { .. }
            | Forgotten { .. }
            | Lost { .. } => Promise::Durability,
            OutOfOrder { .. } | OutOfSequence { .. } => Promise::Order,
            ReferenceReused { .. } | Overreversed { .. } | TornBatch { .. } => Promise::Snapshots,
            WrongMoment { .. } | WrongCommit { .. } | WrongDecline { .. } => Promise::Snapshots,
            WrongBalance { .. } | WrongEntry { .. } | Unbalanced { .. } => Promise::Snapshots,
            WrongEnding { .. } | Overcaptured { .. } | WrongFact { .. } => Promise::Snapshots,
            DisorderlyFeed { .. } | NotFed { .. } | WronglyFed { .. } => Promise::Snapshots,
            MissingAccount { .. } | PhantomAccount { .. } | OpenedTwice { .. } => Promise::Keys,
            WrongCount { .. } | NeverSent { .. } | FalseConflict { .. } => Promise::Keys,
            WrongIndex(_) | WronglyInvalid { .. } => Promise::Keys,
            RefusedButDone { .. } => Promise::NoGuessing,
        }
    }

    /// When a shard's replay comes to it. What the earlier stages find goes first.
    fn moment(&self) -> u64 {
        use Violation::*;
        match *self {
            OutOfOrder { at, .. } | WrongCommit { at, .. } | WrongDecline { at, .. } => at,
            WrongBalance { at, .. } | WrongEntry { at, .. } | OpenedTwice { at, .. } => at,
            MissingAccount { at, .. } | PhantomAccount { at, .. } => at,
            Lost { .. } => u64::MAX,
            _ => 0,
        }
    }
}

/// How much was checked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts {
    /// Events in the history.
    pub events: u64,
    /// Distinct transfers that committed.
    pub committed: u64,
    /// Distinct transfers that were declined.
    pub declined: u64,
    /// Balances compared.
    pub balances: u64,
    /// Lines of statements compared.
    pub entries: u64,
    /// Audits compared.
    pub audits: u64,
    /// Distinct holds, endings and changes to accounts that took effect or were declined.
    pub acts: u64,
    /// Reads of holds, metadata and what is available, compared.
    pub facts: u64,
    /// Changes in the feed's pages, compared.
    pub changes: u64,
    /// Transfers whose outcome the recorder never learned. Their accounts cannot be checked.
    pub unsettled: u64,
}

/// The verdict on a history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// How much was checked.
    pub counts: Counts,
    /// The first few violations.
    pub violations: Vec<Violation>,
    broken: [u64; Promise::ALL.len()],
}

impl Report {
    /// Whether every answer could be checked, and was right.
    pub fn passed(&self) -> bool {
        self.violations.is_empty() && self.counts.unsettled == 0
    }

    /// How many violations break `promise`, including those that were not kept.
    pub fn broken(&self, promise: Promise) -> u64 {
        self.broken[promise as usize]
    }

    #[cold]
    pub(crate) fn add(&mut self, violation: Violation) {
        self.broken[violation.promise() as usize] += 1;
        if self.violations.len() < KEPT_VIOLATIONS {
            self.violations.push(violation);
        }
    }

    /// Adds the findings of another stage or shard.
    pub(crate) fn absorb(&mut self, other: Report) {
        let (sum, more) = (self.counts, other.counts);
        self.counts = Counts {
            events: sum.events + more.events,
            committed: sum.committed + more.committed,
            declined: sum.declined + more.declined,
            balances: sum.balances + more.balances,
            entries: sum.entries + more.entries,
            audits: sum.audits + more.audits,
            acts: sum.acts + more.acts,
            facts: sum.facts + more.facts,
            changes: sum.changes + more.changes,
            unsettled: sum.unsettled + more.unsettled,
        };
        self.broken.iter_mut().zip(other.broken).for_each(|(sum, more)| *sum += more);
        self.violations.extend(other.violations);
        self.violations.sort_by_key(Violation::moment);
        self.violations.truncate(KEPT_VIOLATIONS);
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Counts { events, committed, declined, balances, entries, audits, .. } = self.counts;
        let Counts { acts, facts, changes, unsettled, .. } = self.counts;
        write!(
            f,
            "checked {events} events: {committed} commits, {declined} declines, \
             {balances} balances, {entries} entries, {audits} audits"
        )?;
        if acts + facts > 0 {
            write!(f, ", {acts} steps of holds and changes to accounts, {facts} reads of them")?;
        }
        if changes > 0 {
            write!(f, ", {changes} changes in the feed")?;
        }
        for promise in Promise::ALL {
            match self.broken(promise) {
                0 => write!(f, "\n  kept    {promise}")?,
                times => write!(f, "\n  BROKEN  {promise} ({times} times)")?,
            }
        }
        if unsettled > 0 {
            write!(f, "\nINCOMPLETE: the outcome of {unsettled} transfers was never learned")?;
        }
        self.violations.iter().try_for_each(|violation| write!(f, "\n- {violation}"))
    }
}
