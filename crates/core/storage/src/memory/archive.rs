//! An archive in memory, which can be made to fail.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_types::{ArchiveFault, Key, Position, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    Archive, ArchiveFile, ArchiveResult, Change, Changes, Digest, FileWriter, Frontier, ListedFile,
    paged::page::Entry,
};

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
    /// All that the ancestors had published, and the history of it that is inherited.
    ancestors: Files,
    inherited: Vec<Change>,
    /// The published files that cannot be read, until they are replaced.
    damaged: BTreeSet<u64>,
    /// The files that an engine has found whole, and so may have evicted for.
    verified: BTreeSet<u64>,
    pages_read: u64,
}

impl State {
    fn find(&self, file: &ArchiveFile) -> Option<&Vec<Bytes>> {
        self.published.get(&file.id).or(self.ancestors.get(&file.id)).map(|(_, pages)| pages)
    }

    fn whole(&self, file: &ArchiveFile) -> Option<&Vec<Bytes>> {
        self.find(file).filter(|_| !self.damaged.contains(&file.id))
    }

    /// Fails as a call does whose writes, if it has any, are done.
    fn answer<T>(&self, answer: Option<T>) -> ArchiveResult<T> {
        match self.health {
            ArchiveHealth::Down | ArchiveHealth::Mute => Err(ArchiveFault::Unreachable),
            _ => answer.ok_or(ArchiveFault::Damaged),
        }
    }
}

impl MemoryArchive {
    /// The archive of a cluster that is recovered from this one's, with survivors that had archived up
    /// to `frontier`.
    pub fn heir(&self, frontier: &Frontier) -> Self {
        let mut inherited = self.history();
        inherited.retain(|change| {
            let (key, entry) = Entry::of(change);
            entry.time() <= frontier.at(key, entry.at())
        });
        let State { published, ancestors, .. } = &*self.0.lock();
        let ancestors = published.clone().into_iter().chain(ancestors.clone()).collect();
        Self(Mutex::new(State { ancestors, inherited, ..State::default() }))
    }

    /// Changes how it behaves from now on.
    pub fn set_health(&self, health: ArchiveHealth) {
        self.0.lock().health = health;
    }

    /// The published files, in order of time.
    pub fn files(&self) -> Vec<ArchiveFile> {
        let mut files = Vec::from_iter(self.0.lock().published.values().map(|it| it.0.clone()));
        files.sort_by_key(|file| file.slice.through);
        files
    }

    /// Whether an engine has ever found this file whole, in [`Archive::verify`].
    pub fn was_verified(&self, file: &ArchiveFile) -> bool {
        self.0.lock().verified.contains(&file.id)
    }

    /// How many pages have been asked for, since this was last called.
    pub fn take_pages_read(&self) -> u64 {
        std::mem::take(&mut self.0.lock().pages_read)
    }

    /// Leaves a published file its name, and none of its contents.
    pub fn damage(&self, file: &ArchiveFile) {
        self.0.lock().damaged.insert(file.id);
    }

    /// Deletes a published file.
    pub fn delete(&self, file: &ArchiveFile) {
        self.0.lock().published.remove(&file.id);
    }

    /// Puts the damaged files back, as from the store's own versions, and returns their history.
    pub fn undo_damage(&self) -> Vec<Change> {
        let lost = self.history_in(true);
        self.0.lock().damaged.clear();
        lost
    }

    /// The history in all published and inherited files, as someone sees it who reads them without an
    /// engine.
    pub fn history(&self) -> Vec<Change> {
        let inherited = self.0.lock().inherited.clone();
        [inherited, self.history_in(false)].concat()
    }

    fn history_in(&self, damaged: bool) -> Vec<Change> {
        let state = self.0.lock();
        let files = state.published.values();
        history_of(files.filter(|(file, _)| state.damaged.contains(&file.id) == damaged))
    }
}

fn history_of<'a>(files: impl Iterator<Item = &'a (ArchiveFile, Vec<Bytes>)>) -> Vec<Change> {
    let pages = files.flat_map(|(file, pages)| &pages[..file.history_pages as usize]);
    pages.flat_map(decode).collect()
}

fn decode(page: &Bytes) -> Vec<Change> {
    Change::decode_all(page.clone()).expect("an engine encoded it")
}

fn digest(pages: &[Bytes]) -> Digest {
    let bytes = pages.iter().map(|page| page.len() as u64).sum();
    let checksum = pages.iter().fold(0, |sum, page| xxh3_64_with_seed(page, sum));
    Digest { bytes, checksum, ..Digest::default() }
}

struct Writer<'a> {
    archive: &'a MemoryArchive,
    file: &'a ArchiveFile,
    pages: Vec<Bytes>,
}

impl FileWriter for Writer<'_> {
    fn add(&mut self, page: Bytes) {
        self.pages.push(page);
    }

    fn stage(self: Box<Self>) -> ArchiveResult<Digest> {
        let Self { archive, file, mut pages } = *self;
        let (mut state, digest) = (archive.0.lock(), digest(&pages));
        assert_eq!(pages.len() as u32, file.history_pages + file.checkpoint_pages);
        if state.health == ArchiveHealth::Corrupting {
            let mut changes = decode(&pages[0]);
            changes.truncate(changes.len().max(2) - 1);
            pages[0] = Changes::encode(changes);
        }
        if state.health != ArchiveHealth::Down {
            state.staged.insert(file.id, (ArchiveFile { digest, ..file.clone() }, pages));
        }
        state.answer(Some(digest))
    }

    fn replace(self: Box<Self>) -> ArchiveResult<()> {
        let Self { archive, file, pages } = *self;
        let (mut state, is_same) = (archive.0.lock(), digest(&pages) == file.digest);
        let is_same = is_same && !state.ancestors.contains_key(&file.id);
        if is_same && state.health != ArchiveHealth::Down {
            state.published.insert(file.id, (file.clone(), pages));
            state.damaged.remove(&file.id);
        }
        state.answer(is_same.then_some(()))
    }
}

impl Archive for MemoryArchive {
    fn create<'a>(&'a self, file: &'a ArchiveFile) -> Box<dyn FileWriter + 'a> {
        Box::new(Writer { archive: self, file, pages: Vec::new() })
    }

    fn read_staged(&self, file: &ArchiveFile, take: &mut dyn FnMut(Bytes)) -> ArchiveResult<()> {
        let state = self.0.lock();
        let (_, pages) = state.answer(state.staged.get(&file.id))?;
        pages.iter().cloned().for_each(take);
        Ok(())
    }

    fn publish(&self, file: &ArchiveFile) -> ArchiveResult<bool> {
        let mut state = self.0.lock();
        if state.health != ArchiveHealth::Down
            && let Some(staged) = state.staged.remove(&file.id)
            && state.health != ArchiveHealth::Losing
        {
            state.published.insert(file.id, staged);
        }
        let is_whole = !state.damaged.contains(&file.id);
        state.answer(is_whole.then(|| state.find(file).is_some()))
    }

    fn check_exists(&self, file: &ArchiveFile) -> ArchiveResult<()> {
        let state = self.0.lock();
        let found = state.find(file).map(drop);
        // Or no write would ever get as far as losing its answer.
        if state.health == ArchiveHealth::Mute { Ok(()) } else { state.answer(found) }
    }

    fn verify(&self, file: &ArchiveFile) -> ArchiveResult<()> {
        let mut state = self.0.lock();
        state.answer(state.whole(file))?;
        state.verified.insert(file.id);
        Ok(())
    }

    fn list(&self, after: Timestamp) -> ArchiveResult<Vec<ListedFile>> {
        let state = self.0.lock();
        let files = state.published.values().map(|(file, _)| file);
        let later = files.filter(|it| it.slice.through > after && !state.damaged.contains(&it.id));
        state.answer(Some(
            later.map(|it| ListedFile { id: it.id, slice: it.slice.clone() }).collect(),
        ))
    }

    fn page_starts(&self, file: &ArchiveFile) -> ArchiveResult<Arc<[Position]>> {
        let start = |page: &Bytes| {
            let changes = decode(page);
            let (key, entry) = Entry::of(changes.first()?);
            Some(Position { key: key.clone(), at: entry.at() })
        };
        let state = self.0.lock();
        state.answer(state.whole(file).and_then(|pages| pages.iter().map(start).collect()))
    }

    fn page(&self, file: &ArchiveFile, page: u32, only: Option<&Key>) -> ArchiveResult<Bytes> {
        let mut state = self.0.lock();
        state.pages_read += 1;
        let page = state.answer(state.whole(file).map(|pages| pages[page as usize].clone()))?;
        let Some(only) = only else { return Ok(page) };
        Ok(Changes::encode(decode(&page).into_iter().filter(|it| Entry::of(it).0 == only)))
    }
}
