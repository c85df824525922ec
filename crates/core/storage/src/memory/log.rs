//! A log in memory.

use std::collections::{BTreeMap, VecDeque};

use parking_lot::Mutex;
use tally_types::RangeId;

use crate::{Entry, Error, HardState, Log, LogPoint, LogWrite, Result, StoredLog};

/// A [`Log`] in memory. It panics when its caller breaks the contract.
#[derive(Debug, Default)]
pub struct MemoryLog(Mutex<State>);

#[derive(Clone, Debug, Default)]
struct State {
    visible: BTreeMap<RangeId, RangeLog>,
    synced: BTreeMap<RangeId, RangeLog>,
    /// What leads from `synced` to `visible`.
    unsynced: Vec<(RangeId, LogWrite)>,
    /// The entries that cannot be read.
    damaged: Vec<(RangeId, u64)>,
}

impl MemoryLog {
    /// Loses power. `keep` is told how many changes are unsynced, and says how many survive.
    pub fn crash(&self, keep: impl FnOnce(usize) -> usize) {
        let mut state = self.0.lock();
        let kept = keep(state.unsynced.len());
        state.unsynced.truncate(kept);
        state.sync();
        state.visible = state.synced.clone();
    }

    /// Makes one entry unreadable.
    pub fn damage_entry(&self, range: RangeId, index: u64) {
        self.0.lock().damaged.push((range, index));
    }

    /// Makes every entry readable again.
    pub fn mend_entries(&self) {
        self.0.lock().damaged.clear();
    }
}

impl Clone for MemoryLog {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

impl State {
    fn sync(&mut self) {
        for (range, write) in self.unsynced.drain(..) {
            self.synced.entry(range).or_default().apply(&write);
        }
    }
}

impl Log for MemoryLog {
    fn write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()> {
        let mut state = self.0.lock();
        for (range, write) in writes {
            let log = state.visible.entry(*range).or_default();
            let replaced = match write {
                LogWrite::Append(entries) if let [first, ..] = &entries[..] => first.index,
                _ => u64::MAX,
            };
            let replaced = replaced..=log.last_index();
            log.apply(write);
            state.damaged.retain(|(other, index)| other != range || !replaced.contains(index));
        }
        state.unsynced.extend_from_slice(writes);
        if sync {
            state.sync();
        }
        Ok(())
    }

    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let state = self.0.lock();
        let held = |log: &&RangeLog| {
            log.base.index < from && to <= log.base.index + 1 + log.entries.len() as u64
        };
        let missing =
            || Error::Corrupt(format!("range {range} lacks some of entries {from}..{to}"));
        let log = state.visible.get(&range).filter(held).ok_or_else(missing)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for entry in log.entries.range(log.offset(from)..log.offset(to)) {
            if state.damaged.contains(&(range, entry.index)) {
                return Err(Error::Unreadable(format!("entry {} of range {range}", entry.index)));
            }
            entries.push(entry.clone());
            bytes += entry.data.len();
            if bytes >= max_bytes {
                break;
            }
        }
        Ok(entries)
    }

    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>> {
        Ok(self.0.lock().visible.iter().map(|(range, log)| (*range, log.describe())).collect())
    }
}

#[derive(Clone, Debug, Default)]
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
        match write {
            LogWrite::Append(entries) => {
                for entry in entries {
                    self.entries.truncate(self.offset(entry.index));
                    self.entries.push_back(entry.clone());
                }
            }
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
