//! One-shot transactions, their outcomes, and the messages that commit them.

use serde::{Deserialize, Serialize};

use crate::{Key, Timestamp, Value};

/// Operations that take effect together at one timestamp, or not at all, and at most once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Where its [`Record`] goes. The range that holds this key coordinates the commit.
    pub id: Key,
    /// Kept in the record, so that a schema can tell a retry from a reused id.
    pub memo: Value,
    /// At least one, on distinct keys.
    pub ops: Vec<Op>,
}

/// A condition on one row, and what to do if it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Op {
    /// The row.
    pub key: Key,
    /// The condition.
    pub expect: Expect,
    /// The change.
    pub action: Action,
}

/// A condition on a row's value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    /// Always holds.
    Anything,
    /// The row does not exist.
    Absent,
    /// The row exists and has this value.
    Value(Value),
}

/// A change to a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Changes nothing: only the condition matters.
    Check,
    /// Adds to the counter of a row that exists, within its bounds.
    Add(i64),
    /// Sets the value and the minimum. A new row's counter is zero; an old row's is kept.
    Put {
        /// The new value.
        value: Value,
        /// The new lower bound.
        minimum: i64,
    },
    /// Removes the row.
    Delete,
}

impl Action {
    /// Whether it must have the row to itself. Checks and additions share.
    pub fn is_exclusive(&self) -> bool {
        matches!(self, Self::Put { .. } | Self::Delete)
    }
}

/// Why an operation could not be done. It is true of the row at the timestamp that comes with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The row does not exist.
    Absent,
    /// The row has this value, which is not the one expected.
    Mismatch {
        /// The value found.
        value: Value,
        /// The minimum found.
        minimum: i64,
    },
    /// The counter would fall below its minimum.
    BelowMinimum,
    /// The counter would not fit in 64 bits.
    Overflow,
}

/// How a transaction ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Every operation took effect.
    Committed,
    /// None did.
    Refused {
        /// The index of an operation that could not be done.
        op: u32,
        /// Why not.
        why: Refusal,
    },
}

/// The first and only outcome of a transaction id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// When it committed, or when its refusal was true.
    pub timestamp: Timestamp,
    /// The attempt that reached this outcome. Every other attempt at the same id is aborted.
    pub attempt: Attempt,
    /// The outcome.
    pub outcome: Outcome,
    /// The memo of the transaction that got there first.
    pub memo: Value,
}

/// One try at committing a transaction, named by the unique timestamp at which it began.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Attempt(pub Timestamp);

/// A row's answer to a prepare.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Vote {
    /// The operation is durably reserved, and can commit at this timestamp or any later one.
    Prepared(Timestamp),
    /// The operation cannot be done at this timestamp.
    Refused(Timestamp, Refusal),
    /// Nothing is reserved, and that says nothing about the row. Abort, and try again.
    Unprepared,
}

/// The durable fate of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// It committed at this timestamp.
    Commit(Timestamp),
    /// It never will.
    Abort,
}
