//! The Raft log that all of a node's ranges share.

use std::borrow::Cow;

use bytes::Bytes;
pub use raft::eraftpb::{Entry, HardState};
pub use tally_types::LogPoint;
use tally_types::RangeId;

use crate::Result;

/// One change to one range's log.
#[derive(Clone, Debug, PartialEq)]
pub enum LogWrite {
    /// Adds consecutive entries, in place of any at or after the first one's index.
    Append(Vec<Entry>),
    /// Adds one normal entry with no context, as `Append` would, and replaces the commit index. Nearly every change is
    /// such a one, and it needs no allocation.
    Push {
        /// The entry's index and term.
        point: LogPoint,
        /// Its contents.
        data: Bytes,
        /// The commit index.
        commit: u64,
    },
    /// Replaces the term, vote and commit index.
    HardState(HardState),
    /// Drops the entries up to and including this one, which becomes the base.
    Truncate(LogPoint),
    /// Drops every entry, and makes this the base. The hard state stays.
    Reset(LogPoint),
}

impl LogWrite {
    /// The entries that it adds.
    pub fn entries(&self) -> Cow<'_, [Entry]> {
        match self {
            Self::Append(entries) => entries.into(),
            Self::Push { point: LogPoint { index, term }, data, .. } => {
                let (index, term, data) = (*index, *term, data.clone());
                vec![Entry { index, term, data, ..Entry::default() }].into()
            }
            _ => Cow::Borrowed(&[]),
        }
    }

    /// The size of those entries' data, unless it is another kind of change.
    pub fn appended_bytes(&self) -> Option<usize> {
        match self {
            Self::Append(entries) => Some(entries.iter().map(|entry| entry.data.len()).sum()),
            Self::Push { data, .. } => Some(data.len()),
            _ => None,
        }
    }
}

/// One range's log, as found after a restart.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct StoredLog {
    /// The last hard state written.
    pub hard_state: HardState,
    /// The entry just before the first one kept.
    pub base: LogPoint,
    /// The first kept entry of each term, in order.
    pub terms: Vec<LogPoint>,
    /// The index of the last entry, or of the base if there is none.
    pub last_index: u64,
}

impl StoredLog {
    /// The same log with every entry dropped.
    pub fn emptied(&self) -> Self {
        let (hard_state, base) = (self.hard_state.clone(), self.last());
        Self { hard_state, base, terms: Vec::new(), last_index: base.index }
    }

    /// Its last entry, or its base if there is none.
    pub fn last(&self) -> LogPoint {
        LogPoint { index: self.last_index, term: self.terms.last().unwrap_or(&self.base).term }
    }

    /// The term of an entry that it has, or of its base.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        let start = self.terms.iter().rfind(|start| start.index <= index).unwrap_or(&self.base);
        (self.base.index..=self.last_index).contains(&index).then_some(start.term)
    }
}

/// The log. One thread writes, while another may read.
pub trait Log: Send + Sync {
    /// Makes the changes, in order. After a crash the log holds a prefix of all the changes ever
    /// made, which includes every call that returned with `sync` set.
    fn write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()>;

    /// Reads entries from `from` up to but not including `to`, and fails if any is missing. Stops
    /// early once it has `max_bytes`, but returns at least one.
    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>>;

    /// Describes every range's log.
    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>>;
}
