//! Logs that have outlived their replicas, as on a store that has lost its engine.
//!
//! Such a log may have the only copy of some commits. By Raft's Log Matching Property it continues any
//! replica of its range whose last entry it has. So it travels in the inspection and in the plan, to the
//! stores that have such a replica.

use bytes::Bytes;
use raft::eraftpb::EntryType;
use serde::{Deserialize, Serialize};
use tally_range::{Replayed, read_up_to_damage, replay};
use tally_storage::{Entry, HardState, Log, LogWrite, MemoryLog, Result, StoredLog, Write};
use tally_types::{LogPoint, RangeId};

/// A log that has no replica on its own store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrphanLog {
    /// Its range.
    pub range: RangeId,
    /// The entry before its first.
    pub base: LogPoint,
    /// The last index that it knows to have committed.
    pub commit: u64,
    /// Its entries, in order, as far as they can be read.
    pub entries: Vec<OrphanEntry>,
}

/// One entry of an [`OrphanLog`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrphanEntry {
    term: u64,
    is_member_change: bool,
    data: Bytes,
    context: Bytes,
}

impl OrphanLog {
    pub(crate) fn read(log: &dyn Log, range: RangeId, stored: &StoredLog) -> Result<Self> {
        let (base, commit) = (stored.base, stored.hard_state.commit);
        let mut orphan = Self { range, base, commit, entries: Vec::new() };
        while orphan.last().index < stored.last_index
            && let Some(entries) =
                read_up_to_damage(log, range, orphan.last().index + 1, stored.last_index + 1)?
        {
            orphan.entries.extend(entries.into_iter().map(|entry| OrphanEntry {
                term: entry.term,
                is_member_change: entry.entry_type == EntryType::EntryConfChangeV2,
                data: entry.data,
                context: entry.context,
            }));
        }
        Ok(orphan)
    }

    /// Its last entry, or its base if it has none.
    pub fn last(&self) -> LogPoint {
        let term = self.entries.last().map_or(self.base.term, |entry| entry.term);
        LogPoint { index: self.base.index + self.entries.len() as u64, term }
    }

    fn writes(&self) -> [(RangeId, LogWrite); 3] {
        let entries = self.entries.iter().zip(self.base.index + 1..).map(|(entry, index)| Entry {
            index,
            term: entry.term,
            entry_type: match entry.is_member_change {
                true => EntryType::EntryConfChangeV2,
                false => EntryType::EntryNormal,
            },
            data: entry.data.clone(),
            context: entry.context.clone(),
            ..Entry::default()
        });
        let hard_state = HardState { commit: self.commit, ..HardState::default() };
        [
            LogWrite::Reset(self.base),
            LogWrite::Append(entries.collect()),
            LogWrite::HardState(hard_state),
        ]
        .map(|write| (self.range, write))
    }
}

/// Replays `orphans`, one for each range at most, on whichever of one store's `replicas` they continue.
pub(crate) fn extend(
    replicas: Vec<Replayed>,
    orphans: &[OrphanLog],
    emit: &mut dyn FnMut(Write),
) -> Result<Vec<Replayed>> {
    let log = MemoryLog::default();
    log.write(&Vec::from_iter(orphans.iter().flat_map(OrphanLog::writes)), true)?;
    replay(replicas, &mut log.recover()?.into_iter().collect(), &log, emit)
}
