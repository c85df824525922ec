//! A log in memory.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tally_types::RangeId;

use crate::{Entry, Error, HardState, Log, LogPoint, LogWrite, Result, StoredLog};

/// A [`Log`] that stores nothing. It panics when its caller breaks the contract.
#[derive(Debug, Default)]
pub struct MemoryLog(Mutex<BTreeMap<RangeId, RangeLog>>);

impl Log for MemoryLog {
    fn write(&self, writes: &[(RangeId, LogWrite)], _: bool) -> Result<()> {
        let mut logs = self.0.lock();
        writes.iter().for_each(|(range, write)| logs.entry(*range).or_default().apply(write));
        Ok(())
    }

    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let logs = self.0.lock();
        let held = |log: &&RangeLog| {
            log.base.index < from && to <= log.base.index + 1 + log.entries.len() as u64
        };
        let missing =
            || Error::Corrupt(format!("range {range} lacks some of entries {from}..{to}"));
        let log = logs.get(&range).filter(held).ok_or_else(missing)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in log.entries.range(log.offset(from)..log.offset(to)) {
            entries.push(entry.clone());
            bytes += entry.data.len();
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>> {
        Ok(self.0.lock().iter().map(|(range, log)| (*range, log.describe())).collect())
    }
}

#[derive(Debug, Default)]
struct RangeLog {
    hard_state: HardState,
    base: LogPoint,
    entries: VecDeque<Entry>,
}

impl RangeLog {
    fn last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    /// Where in `entries` the entry `index` is, or would go next.
    fn offset(&self, index: u64) -> usize {
        let (first, next) = (self.base.index + 1, self.last_index() + 1);
        assert!((first..=next).contains(&index), "entry {index} is outside {first}..={next}");
        (index - first) as usize
    }

    fn apply(&mut self, write: &LogWrite) {
        for entry in write.entries().iter() {
            self.entries.truncate(self.offset(entry.index));
            self.entries.push_back(entry.clone());
        }
        match write {
            LogWrite::Append(_) => {}
            LogWrite::Push { commit, .. } => self.hard_state.commit = *commit,
            LogWrite::HardState(hard_state) => self.hard_state = hard_state.clone(),
            LogWrite::Truncate(base) => {
                self.entries.drain(..self.offset(base.index + 1));
                self.base = *base;
            }
            LogWrite::Reset(base) => {
                self.entries.clear();
                self.base = *base;
            }
        }
    }

    fn describe(&self) -> StoredLog {
        let points =
            self.entries.iter().map(|entry| LogPoint { index: entry.index, term: entry.term });
        let mut terms: Vec<_> = points.collect();
        terms.dedup_by_key(|point| point.term);
        let hard_state = self.hard_state.clone();
        StoredLog { hard_state, base: self.base, terms, last_index: self.last_index() }
    }
}
