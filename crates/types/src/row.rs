//! Rows and their versions.

use serde::{Deserialize, Serialize};

use crate::{Key, SmallBytes, Timestamp};

/// Bytes that mean something only to the schema that wrote them.
pub type Value = SmallBytes<16>;

/// A value and a bounded counter. Adding to the counter commutes; replacing the value does not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// What conditions test, and what sums are grouped by.
    pub value: Value,
    /// The counter.
    pub total: i64,
    /// No subtraction may take the counter below this.
    pub minimum: i64,
}

/// A row as of some timestamp.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// When the row last changed; zero if it never existed.
    pub written: Timestamp,
    /// `None` if the row never existed, or was deleted.
    pub row: Option<Row>,
}

/// One step in a row's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    /// The row after the step. No two versions of a row share a timestamp.
    pub head: Head,
    /// What the step added to the counter.
    pub delta: i64,
    /// The id of the transaction that made the step; `None` for a lone write.
    pub cause: Option<Key>,
}
