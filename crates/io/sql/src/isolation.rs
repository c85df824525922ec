//! PostgreSQL's isolation levels. Nothing is written, so a level decides only how long a snapshot lasts.

use datafusion::sql::sqlparser::ast::{TransactionIsolationLevel, TransactionMode};

use crate::error::{Error, Result};

/// The setting with the level of the present transaction.
pub const ISOLATION: &str = "transaction_isolation";
/// The setting with the level of the transactions that ask for none.
pub const DEFAULT_ISOLATION: &str = "default_transaction_isolation";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    ReadUncommitted,
    ReadCommitted,
    RepeatableRead,
    #[default]
    Serializable,
}

impl Isolation {
    /// Reads the value of the setting `name`.
    pub fn parse(name: &str, value: &str) -> Result<Self> {
        let all =
            [Self::ReadUncommitted, Self::ReadCommitted, Self::RepeatableRead, Self::Serializable];
        let problem = "expected read uncommitted, read committed, repeatable read or serializable";
        let found = all.into_iter().find(|it| it.as_str().eq_ignore_ascii_case(value));
        found.ok_or_else(|| Error::Setting { name: name.into(), problem })
    }

    /// The level that these modes ask for. Of several, the last counts.
    pub fn among(modes: &[TransactionMode]) -> Option<Self> {
        use TransactionIsolationLevel as Level;
        modes.iter().rev().find_map(|mode| match mode {
            TransactionMode::AccessMode(_) => None,
            TransactionMode::IsolationLevel(level) => Some(match level {
                Level::ReadUncommitted => Self::ReadUncommitted,
                Level::ReadCommitted => Self::ReadCommitted,
                Level::RepeatableRead | Level::Snapshot => Self::RepeatableRead,
                Level::Serializable => Self::Serializable,
            }),
        })
    }

    pub fn as_str(self) -> &'static str {
        match self {
            Self::ReadUncommitted => "read uncommitted",
            Self::ReadCommitted => "read committed",
            Self::RepeatableRead => "repeatable read",
            Self::Serializable => "serializable",
        }
    }

    /// Whether all of a transaction's statements see one snapshot. Otherwise each takes its own.
    pub fn keeps_snapshot(self) -> bool {
        matches!(self, Self::RepeatableRead | Self::Serializable)
    }
}
