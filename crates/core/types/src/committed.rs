//! What the change feed needs of each write: that it took effect, when, and what it was.

use serde::{Deserialize, Serialize};

use crate::{Key, Outcome, Position, Record, Row, Timestamp, Value, Version};

/// A transaction that committed, or a lone write that was done. Each is stored at exactly one
/// position, however many rows it changed, so scans of disjoint spans find it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Committed {
    /// When it took effect.
    pub timestamp: Timestamp,
    /// The transaction's id, or else the row that was written.
    pub key: Key,
    /// What it was.
    pub body: CommittedBody,
}

/// What a schema can know of something that is [`Committed`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommittedBody {
    /// The row as a lone write left it; `None` if the write deleted it.
    Write(Option<Box<Row>>),
    /// A transaction's memo.
    Memo(Value),
    /// A transaction whose record lies outside the span, and which wrote this row, or claimed this id. Only a gateway makes these.
    Outside {
        /// The transaction's id.
        id: Box<Key>,
        /// What may be shown of its memo.
        memo: Box<Value>,
    },
}

impl Committed {
    /// The transaction whose record this is, unless it was refused.
    pub fn of_record(key: Key, record: Record) -> Option<Self> {
        let Record { timestamp, outcome, memo, .. } = record;
        let body = CommittedBody::Memo(memo);
        (outcome == Outcome::Committed).then_some(Self { timestamp, key, body })
    }

    /// The lone write that made this version, if one did.
    pub fn of_version(key: Key, version: Version) -> Option<Self> {
        if version.writes().all(|(_, cause)| cause.is_some()) {
            return None;
        }
        let body = CommittedBody::Write(version.head.row.map(Box::new));
        Some(Self { timestamp: version.head.written, key, body })
    }

    /// Where it is stored.
    pub fn position(&self) -> Position {
        match self.body {
            CommittedBody::Write(_) | CommittedBody::Outside { .. } => {
                Position { key: self.key.clone(), at: self.timestamp }
            }
            CommittedBody::Memo(_) => Position::of(self.key.clone()),
        }
    }

    /// The id of its transaction, unless it is a lone write.
    pub fn id(&self) -> Option<&Key> {
        match &self.body {
            CommittedBody::Write(_) => None,
            CommittedBody::Memo(_) => Some(&self.key),
            CommittedBody::Outside { id, .. } => Some(id),
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let body = match &self.body {
            CommittedBody::Write(row) => row.as_ref().map_or(0, |it| size_of::<Row>() + it.bytes()),
            CommittedBody::Memo(memo) => memo.len(),
            CommittedBody::Outside { id, memo } => {
                size_of::<(Key, Value)>() + id.len() + memo.len()
            }
        };
        size_of::<Self>() + self.key.len() + body
    }
}
