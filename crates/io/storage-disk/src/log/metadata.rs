//! What is known of a range's log besides its entries: Raft's hard state, the bounds, and the
//! terms.

use serde::{Deserialize, Serialize};
use tally_storage::{HardState, LogPoint, LogWrite, StoredLog};
use tally_types::wire;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Saved whole with every change to a range's log, so that a restart reads no entries.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogMetadata {
    term: u64,
    vote: u64,
    commit: u64,
    pub base: LogPoint,
    terms: Vec<LogPoint>,
    pub last_index: u64,
}

impl LogMetadata {
    pub fn apply(&mut self, write: &LogWrite) {
        match write {
            LogWrite::Append(entries) => {
                for entry in entries {
                    self.append(LogPoint { index: entry.index, term: entry.term });
                }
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

    /// The bytes to save, and their hash for the [`BatchTrailer`](super::BatchTrailer).
    pub fn encode(&self, group: u64) -> (Vec<u8>, u64) {
        let bytes = wire::encode(self);
        let hash = xxh3_64_with_seed(&bytes, group);
        (bytes, hash)
    }

    /// Of two copies of one range's metadata, the later nearly always has the higher rank.
    pub fn rank(&self) -> impl Ord + use<> {
        let last_term = self.terms.last().unwrap_or(&self.base).term;
        (self.term, self.base.index, self.commit, last_term, self.last_index, self.vote)
    }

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
        tally_specimens::stored::<LogMetadata>("log-metadata");
        tally_specimens::stored::<super::super::BatchTrailer>("log-batch-trailer");
    }
}
