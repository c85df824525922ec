//! An archive in memory, which can be made to fail.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_types::{ArchiveFault, Position};

use crate::{Archive, ArchiveFile, ArchiveResult, Change, Changes, Digest, paged::page::Entry};

/// How a [`MemoryArchive`] behaves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ArchiveHealth {
    /// All is well.
    #[default]
    Healthy,
    /// Every call fails, and does nothing.
    Down,
    /// Every call fails, but writes take effect first.
    Mute,
    /// Each file that is staged silently loses an entry.
    Corrupting,
    /// Each file that is staged vanishes when it is to be published.
    Losing,
}

type Files = BTreeMap<u64, (ArchiveFile, Vec<Bytes>)>;

/// An [`Archive`] in memory.
#[derive(Debug, Default)]
pub struct MemoryArchive(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    health: ArchiveHealth,
    staged: Files,
    published: Files,
}

impl State {
    /// Fails as a call does whose writes, if it has any, are done.
    fn answer<T>(&self, answer: Option<T>) -> ArchiveResult<T> {
        match self.health {
            ArchiveHealth::Down | ArchiveHealth::Mute => Err(ArchiveFault::Unreachable),
            _ => answer.ok_or(ArchiveFault::Damaged),
        }
    }
}

impl MemoryArchive {
    /// Changes how it behaves from now on.
    pub fn set_health(&self, health: ArchiveHealth) {
        self.0.lock().health = health;
    }

    /// The history in all published files, as someone sees it who reads them without an engine.
    pub fn history(&self) -> Vec<Change> {
        let state = self.0.lock();
        let files = state.published.values();
        let pages = files.flat_map(|(file, pages)| &pages[..file.history_pages as usize]);
        pages.flat_map(decode).collect()
    }
}

fn decode(page: &Bytes) -> Vec<Change> {
    Change::decode_all(page.clone()).expect("an engine encoded it")
}

impl Archive for MemoryArchive {
    fn stage(&self, file: &ArchiveFile, pages: &[Bytes]) -> ArchiveResult<Digest> {
        let (mut state, mut pages) = (self.0.lock(), pages.to_vec());
        let bytes = pages.iter().map(|page| page.len() as u64).sum();
        if state.health == ArchiveHealth::Corrupting {
            let mut changes = decode(&pages[0]);
            changes.truncate(changes.len().max(2) - 1);
            pages[0] = Changes::encode(changes);
        }
        if state.health != ArchiveHealth::Down {
            state.staged.insert(file.id, (file.clone(), pages));
        }
        state.answer(Some(Digest { bytes, ..Digest::default() }))
    }

    fn read_staged(&self, file: &ArchiveFile) -> ArchiveResult<Vec<Bytes>> {
        let state = self.0.lock();
        state.answer(state.staged.get(&file.id).map(|(_, pages)| pages.clone()))
    }

    fn publish(&self, file: &ArchiveFile) -> ArchiveResult<bool> {
        let mut state = self.0.lock();
        if state.health != ArchiveHealth::Down
            && let Some(staged) = state.staged.remove(&file.id)
            && state.health != ArchiveHealth::Losing
        {
            state.published.insert(file.id, staged);
        }
        state.answer(Some(state.published.contains_key(&file.id)))
    }

    fn check_exists(&self, file: &ArchiveFile) -> ArchiveResult<()> {
        let state = self.0.lock();
        let found = state.published.get(&file.id).map(drop);
        // Or no write would ever get as far as losing its answer.
        if state.health == ArchiveHealth::Mute { Ok(()) } else { state.answer(found) }
    }

    fn page_starts(&self, file: &ArchiveFile) -> ArchiveResult<Arc<[Position]>> {
        let start = |page: &Bytes| {
            let changes = decode(page);
            let (key, entry) = Entry::of(changes.first()?);
            Some(Position { key: key.clone(), at: entry.at() })
        };
        let state = self.0.lock();
        state.answer(state.published.get(&file.id).and_then(|it| it.1.iter().map(start).collect()))
    }

    fn page(&self, file: &ArchiveFile, page: u32) -> ArchiveResult<Bytes> {
        let state = self.0.lock();
        state.answer(state.published.get(&file.id).map(|(_, pages)| pages[page as usize].clone()))
    }
}
