//! What is known of a range's log besides its entries: Raft's hard state, the bounds, and the
//! terms.

use serde::{Deserialize, Serialize};
use tally_types::{RangeId, wire};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{HardState, LogPoint, LogWrite, StoredLog};

/// Saved whole with every change to a range's log, so that no batch depends on an earlier one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    term: u64,
    vote: u64,
    commit: u64,
    pub(super) base: LogPoint,
    terms: Vec<LogPoint>,
    pub(super) last_index: u64,
}

impl Outline {
    pub(super) fn apply(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Append(entries) => {
                for entry in entries {
                    self.append(LogPoint { index: entry.index, term: entry.term });
                }
            }
            LogWrite::Push { point, commit, .. } => {
                self.append(*point);
                self.commit = *commit;
            }
            LogWrite::HardState(state) => {
                (self.term, self.vote, self.commit) = (state.term, state.vote, state.commit);
            }
            LogWrite::Truncate(base) if base.index < self.last_index => {
                assert!(base.index >= self.base.index, "{base:?} is below {self:?}");
                let first = base.index + 1;
                self.terms.drain(..self.terms.partition_point(|start| start.index <= first) - 1);
                self.terms[0].index = first;
                self.base = *base;
            }
            LogWrite::Truncate(base) | LogWrite::Reset(base) => {
                self.terms.clear();
                (self.base, self.last_index) = (*base, base.index);
            }
        }
    }

    fn append(&mut self, entry: LogPoint) {
        let fits = self.base.index < entry.index && entry.index <= self.last_index + 1;
        assert!(fits, "{entry:?} does not join on to {self:?}");
        while self.terms.pop_if(|start| start.index >= entry.index).is_some() {}
        if self.terms.last().is_none_or(|start| start.term != entry.term) {
            self.terms.push(entry);
        }
        self.last_index = entry.index;
    }

    pub(super) fn prefetch(&self) {
        self.terms.last().into_iter().for_each(tally_types::prefetch);
    }

    /// Whether the log has an entry with this index.
    pub fn has(&self, index: u64) -> bool {
        self.base.index < index && index <= self.last_index
    }

    /// The term of the entry with this index, if the log has one.
    pub fn term_at(&self, index: u64) -> Option<u64> {
        let start = self.terms.iter().rfind(|start| start.index <= index);
        start.filter(|_| self.has(index)).map(|start| start.term)
    }

    /// Appends its encoding to `out`, and returns its share of a log's digest.
    pub fn encode(&self, range: RangeId, out: &mut Vec<u8>) -> u64 {
        let start = out.len();
        wire::append(self, out);
        xxh3_64_with_seed(&out[start..], range.0)
    }

    /// The same, in the form that Raft takes.
    pub fn describe(self) -> StoredLog {
        let Self { term, vote, commit, base, terms, last_index } = self;
        let hard_state = HardState { term, vote, commit, ..HardState::default() };
        StoredLog { hard_state, base, terms, last_index }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Outline>("log-metadata");
    }
}
