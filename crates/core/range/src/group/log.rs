//! One range's part of the node's shared Raft log, as raft-rs's `Storage`: the log's bounds and
//! terms, and a cache of its newest entries.

use std::{cell::Cell, collections::VecDeque, mem, ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use raft::{
    GetEntriesContext, RaftState, StorageError,
    eraftpb::{ConfState, EntryType, Snapshot},
};
use tally_storage::{Entry, Error, HardState, Log, LogPoint, LogWrite, StoredLog};
use tally_types::{RangeId, prefetch, prefetch_for_writing, testhooks::reached};

use super::fetch::{Fetch, Fetches};
use crate::{Host, RangeState};

/// What an entry costs beyond its data: headers on disk, and an index in memory.
const ENTRY_OVERHEAD: u64 = 256;
/// The size of a stored log is judged by one entry in this many.
const ENTRIES_PER_SAMPLE: u64 = 16;
const MAX_SAMPLES: u64 = 128;
/// So much is prefetched of so many entries. The processor follows a longer read by itself.
const PREFETCHED_BYTES: usize = 256;
const PREFETCHED_ENTRIES: usize = 20;

pub(crate) struct RangeLog {
    range: RangeId,
    stored: StoredLog,
    members: ConfState,
    /// A suffix of the log, with at least every entry that has not been handed out to be applied, and was not found
    /// on disk at the start.
    recent: VecDeque<Entry>,
    cached_bytes: u64,
    disk: Arc<dyn Log>,
    pub(super) fetches: Fetches,
    bytes: u64,
    /// Entries that are still to be applied cannot be read. Raft has been given blanks for them.
    is_unreadable: Cell<bool>,
    /// Some entry up to this index could not be read for a follower.
    unsendable: Cell<u64>,
    /// The entry that was last found to be damaged, unless it has been replaced since.
    damaged: Cell<Option<u64>>,
}

impl RangeLog {
    /// Joins a stored log to the state applied from it. A log that lacks the state's last entry is
    /// from before a snapshot, or from another copy of the disk, so it is reset.
    pub fn open(state: &RangeState, mut stored: StoredLog, host: &mut Host) -> Self {
        let (range, applied) = (state.descriptor.id, state.applied);
        let on_disk = stored.hard_state.clone();
        if stored.term_at(applied.index) != Some(applied.term) {
            host.out.log.writes.push((range, LogWrite::Reset(applied)));
            let hard_state = HardState { commit: 0, ..stored.hard_state };
            stored =
                StoredLog { hard_state, base: applied, terms: vec![], last_index: applied.index };
        }
        let last_term = stored.last().term;
        let hard = &mut stored.hard_state;
        hard.commit = hard.commit.clamp(applied.index, stored.last_index);
        if hard.term < last_term {
            (hard.term, hard.vote) = (last_term, raft::INVALID_ID);
        }
        // A log that loses its engine must still know that its base is committed, since it refuses
        // older snapshots. It tells the candidates so (see `RaftMessage::farewell`).
        if *hard != on_disk {
            host.out.log.writes.push((range, LogWrite::HardState(hard.clone())));
        }
        let (members, disk) = (state.members(), host.stores.log.clone());
        let bytes = estimate_bytes(range, &stored, &*disk);
        Self {
            range,
            stored,
            members,
            recent: VecDeque::new(),
            cached_bytes: 0,
            disk,
            fetches: Fetches::default(),
            bytes,
            is_unreadable: Cell::default(),
            unsendable: Cell::default(),
            damaged: Cell::default(),
        }
    }

    pub fn base(&self) -> u64 {
        self.stored.base.index
    }

    /// About how much disk space the log takes.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The size of the entries that are in memory.
    pub fn cached_bytes(&self) -> u64 {
        self.cached_bytes
    }

    /// Whether entries that are still to be applied are damaged. The replica can then apply nothing
    /// more, and must not lead. It still knows each entry's term, and so can vote.
    pub fn is_unreadable(&self) -> bool {
        self.is_unreadable.get()
    }

    /// The index up to which the log is of no use to followers, because some entry is damaged.
    pub fn unsendable(&self) -> u64 {
        self.unsendable.get()
    }

    /// The entry before a damaged one, if that lies after `committed`.
    pub fn before_damage(&self, committed: u64) -> Option<LogPoint> {
        let index = self.damaged.get().filter(|damaged| *damaged > committed)? - 1;
        Some(LogPoint { index, term: self.stored.term_at(index)? })
    }

    pub fn set_hard_state(&mut self, hard_state: HardState, host: &mut Host) {
        self.stored.hard_state = hard_state.clone();
        host.out.log.writes.push((self.range, LogWrite::HardState(hard_state)));
    }

    pub fn stored(&self) -> &StoredLog {
        &self.stored
    }

    /// Takes `entries` out of their list, in place of any at or after the first.
    pub fn append(&mut self, entries: &mut Vec<Entry>, host: &mut Host) {
        let Some(first) = entries.first().map(|entry| entry.index) else { return };
        assert!(self.base() < first && first <= self.stored.last_index + 1);
        if first <= self.stored.last_index {
            self.damaged.get_mut().take_if(|damaged| *damaged >= first);
            while self.uncache(|recent| recent.pop_back_if(|entry| entry.index >= first)) {}
            while self.stored.terms.pop_if(|start| start.index >= first).is_some() {}
            self.stored.last_index = first - 1;
        }
        match &entries[..] {
            [one] if one.entry_type == EntryType::EntryNormal && one.context.is_empty() => {
                let Entry { term, data, .. } = entries.pop().expect("there is one");
                self.push(term, data, self.stored.hard_state.commit, host);
            }
            _ => {
                entries.iter().for_each(|entry| self.note(entry.clone()));
                host.out.log.writes.push((self.range, LogWrite::Append(mem::take(entries))));
            }
        }
    }

    /// Adds a normal entry at the end, and notes the commit index.
    #[inline]
    pub fn push(&mut self, term: u64, data: Bytes, commit: u64, host: &mut Host) {
        let point @ LogPoint { index, .. } = LogPoint { index: self.stored.last_index + 1, term };
        self.note(Entry { index, term, data: data.clone(), ..Entry::default() });
        self.stored.hard_state.commit = commit;
        host.out.log.writes.push((self.range, LogWrite::Push { point, data, commit }));
    }

    #[inline]
    fn note(&mut self, entry: Entry) {
        if self.stored.terms.last().is_none_or(|start| start.term != entry.term) {
            self.stored.terms.push(LogPoint { index: entry.index, term: entry.term });
        }
        self.stored.last_index = entry.index;
        self.bytes += entry.data.len() as u64 + ENTRY_OVERHEAD;
        self.cached_bytes += entry.data.len() as u64;
        self.recent.push_back(entry);
    }

    /// Takes the entry that `pop` removes from memory off the count, and returns whether there was one.
    #[inline]
    fn uncache(&mut self, pop: impl FnOnce(&mut VecDeque<Entry>) -> Option<Entry>) -> bool {
        pop(&mut self.recent).map(|entry| self.cached_bytes -= entry.data.len() as u64).is_some()
    }

    /// Reads entries that have left memory. Returns `None` if Raft can wait for a background fetch,
    /// and that fetch has not finished or has met damage.
    fn read(&self, fetch: Fetch, context: GetEntriesContext) -> Option<Vec<Entry>> {
        let Fetch { range, from, to, .. } = fetch;
        let is_for_follower = context.can_async();
        if self.is_unreadable() {
            return (!is_for_follower).then(|| self.blanks(from, to));
        }
        let fetched = if is_for_follower { self.fetches.get(fetch, context)? } else { &[] };
        reached("entries read from disk");
        // The log may have been rewritten since the fetch began. An entry with the same index and
        // term is the same entry.
        let holds = |entry: &&Entry| {
            entry.index < to && self.stored.term_at(entry.index) == Some(entry.term)
        };
        let entries: Vec<_> = fetched.iter().take_while(holds).cloned().collect();
        if !entries.is_empty() {
            return Some(entries);
        }
        // These entries should be there, so now a failure does mean damage.
        match self.read_up_to_damage(fetch) {
            Ok(entries) => Some(entries),
            Err(Error::Unreadable(_)) if is_for_follower => {
                reached("entries could not be sent");
                self.damaged.set(Some(from));
                self.unsendable.set(self.unsendable().max(to - 1));
                None
            }
            Err(Error::Unreadable(_)) => {
                reached("entries could not be applied");
                self.is_unreadable.set(true);
                Some(self.blanks(from, to))
            }
            Err(error) => panic!("range {range}: {error}"),
        }
    }

    /// Fails only if the first entry cannot be read.
    fn read_up_to_damage(&self, fetch: Fetch) -> tally_storage::Result<Vec<Entry>> {
        let Fetch { range, from, to, max_bytes } = fetch;
        match self.disk.read(range, from, to, max_bytes) {
            Err(Error::Unreadable(_)) if to > from + 1 => {
                self.read_up_to_damage(Fetch { to: from.midpoint(to), ..fetch })
            }
            result => result,
        }
    }

    /// Raft panics unless it gets the entries that it is to hand over for applying. These stand in
    /// for some, and are never applied or sent.
    fn blanks(&self, from: u64, to: u64) -> Vec<Entry> {
        let term = |index| self.stored.term_at(index).expect("the log has it");
        let blank = |index| Entry { index, term: term(index), ..Entry::default() };
        (from..to).take(4096).map(blank).collect()
    }

    /// Prefetches what the next append will touch.
    pub fn prefetch_end(&self) {
        self.stored.terms.last().into_iter().for_each(prefetch);
        if let Some(last) = self.recent.back() {
            prefetch_for_writing(
                std::ptr::from_ref(last).addr() + size_of::<Entry>(),
                size_of::<Entry>(),
            );
        }
    }

    /// Prefetches the first entries after `index` that are in memory, with their data.
    pub fn prefetch_after(&self, index: u64) {
        let after = (self.stored.last_index.saturating_sub(index) as usize).min(self.recent.len());
        for Entry { data, .. } in
            self.recent.range(self.recent.len() - after..).take(PREFETCHED_ENTRIES)
        {
            prefetch(&data[..data.len().min(PREFETCHED_BYTES)]);
        }
    }

    /// Takes these entries out of memory, if they are the first there, and memory has no more than `max_bytes`.
    pub fn take_first(
        &mut self,
        indexes: RangeInclusive<u64>,
        max_bytes: u64,
    ) -> Option<Vec<Entry>> {
        if self.recent.front()?.index != *indexes.start() || self.cached_bytes > max_bytes {
            return None;
        }
        let entries = Vec::from_iter(self.recent.drain(..indexes.count()));
        self.cached_bytes -= entries.iter().map(|entry| entry.data.len() as u64).sum::<u64>();
        Some(entries)
    }

    /// Drops applied entries up to `index` from memory.
    pub fn evict(&mut self, index: u64) {
        while self.uncache(|recent| recent.pop_front_if(|entry| entry.index <= index)) {}
    }

    /// Log compaction: drops the entries up to `index` from memory and from disk. The engine must
    /// have flushed their changes.
    pub fn truncate(&mut self, index: u64, host: &mut Host) {
        let Some(dropped) = index.checked_sub(self.base()).filter(|count| *count > 0) else {
            return;
        };
        reached("log truncated");
        let base = LogPoint { index, term: self.stored.term_at(index).expect("it was applied") };
        self.bytes -= self.bytes / (self.stored.last_index - self.base()) * dropped;
        self.evict(index);
        // The term of the new base may have later entries too, so its start is kept.
        let terms_started = self.stored.terms.partition_point(|start| start.index <= index);
        self.stored.terms.drain(..terms_started.saturating_sub(1));
        self.stored.base = base;
        host.out.log.writes.push((self.range, LogWrite::Truncate(base)));
    }
}

/// About how much disk space a stored log takes. An entry has from a few bytes to 256 KiB, so their
/// number alone says little.
fn estimate_bytes(range: RangeId, stored: &StoredLog, disk: &dyn Log) -> u64 {
    let count = stored.last_index - stored.base.index;
    let samples = count.div_ceil(ENTRIES_PER_SAMPLE).min(MAX_SAMPLES);
    // Multiples of the golden ratio spread evenly, and keep step with no pattern in the log.
    let offset = |sample: u64| ((sample as f64 * 0.618_033_988_75).fract() * count as f64) as u64;
    let indexes = (1..=samples).map(|sample| stored.base.index + 1 + offset(sample));
    // Damage is dealt with when an entry is needed.
    let entries =
        indexes.flat_map(|index| disk.read(range, index, index + 1, 0).unwrap_or_default());
    let sampled: u64 = entries.map(|entry| entry.data.len() as u64).sum();
    count * (sampled / samples.max(1) + ENTRY_OVERHEAD)
}

impl raft::Storage for RangeLog {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.stored.hard_state.clone(), self.members.clone()))
    }

    fn entries(
        &self,
        from: u64,
        to: u64,
        max_bytes: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if from <= self.base() {
            return Err(StorageError::Compacted.into());
        }
        let mut room = usize::try_from(max_bytes.into().unwrap_or(u64::MAX)).unwrap_or(usize::MAX);
        let in_memory = self.recent.front().map_or(u64::MAX, |entry| entry.index);
        let mut entries = Vec::new();
        if from < in_memory.min(to) {
            let fetch = Fetch { range: self.range, from, to: in_memory.min(to), max_bytes: room };
            entries = self.read(fetch, context).ok_or(StorageError::LogTemporarilyUnavailable)?;
            room = room.saturating_sub(entries.iter().map(|entry| entry.data.len()).sum());
        }
        if let Some(skip) = (from + entries.len() as u64).checked_sub(in_memory) {
            for entry in self.recent.range(skip as usize..).take_while(|entry| entry.index < to) {
                if entry.data.len() > room && !entries.is_empty() {
                    break;
                }
                room = room.saturating_sub(entry.data.len());
                entries.push(entry.clone());
            }
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        let lacking =
            if index < self.base() { StorageError::Compacted } else { StorageError::Unavailable };
        Ok(self.stored.term_at(index).ok_or(lacking)?)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base() + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.stored.last_index)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
