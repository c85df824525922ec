//! What clients did, and what they were told.

use tally_client::{Error, KeyRange, Receipt, Timestamp, Transfer};

/// One run of a transaction. Times are nanoseconds on a clock that all clients share.
#[derive(Clone, Debug, Default)]
pub struct Run {
    /// When it began.
    pub start: u64,
    /// When its outcome was known.
    pub end: u64,
    /// The timestamp that it read at, if it read.
    pub snapshot: Option<Timestamp>,
    /// For a historical read, a time before the timestamp that was asked for.
    pub historical: Option<u64>,
    /// In order.
    pub steps: Vec<Step>,
    /// How it ended.
    pub outcome: RunOutcome,
}

/// Something that a run did. Keys and values are text.
#[derive(Clone, Debug)]
pub enum Step {
    /// Got a key, and this value.
    Get(String, Option<String>),
    /// Scanned a range for up to this many keys, and got these.
    Scan(KeyRange, usize, Vec<(String, String)>),
    /// Put a value, or deleted a key.
    Write(String, Option<String>),
    /// For the cycle checker: the steps just before found these numbers in a list.
    Listed(String, Vec<u64>),
    /// For the cycle checker: the steps just before appended this number to a list.
    Appended(String, u64),
}

/// How a run ended.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum RunOutcome {
    /// Its writes took effect at this timestamp.
    Committed(Timestamp),
    /// Its transfer was declined at this timestamp, in this run or in another.
    Declined(Timestamp),
    /// It wrote nothing.
    Read,
    /// It was told that it had no effect.
    #[default]
    Failed,
    /// It was told that its snapshot was too old.
    Expired,
    /// It was told that its snapshot was too far in the future, which only a lying clock excuses.
    TooFarAhead,
    /// The run got an answer that a correct database never gives, or never got an answer.
    Anomalous(String),
}

/// A transfer that was part of a run.
#[derive(Clone, Debug)]
pub struct Payment {
    /// As for the run.
    pub start: u64,
    /// As for the run.
    pub end: u64,
    /// The transfer.
    pub transfer: Transfer,
    /// What the run learned of it.
    pub answer: Result<Receipt, Error>,
}
