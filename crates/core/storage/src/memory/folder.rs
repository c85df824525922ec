//! A log's folder in memory, whose power can be cut and whose calls can fail.

use std::{collections::BTreeMap, fmt, ops::Range, sync::Arc};

use parking_lot::Mutex;

use crate::{Error, File, FileAccess, FileName, Folder, Result, SECTOR};

/// Each file's contents.
pub type Files = BTreeMap<FileName, Vec<u8>>;

/// A [`Folder`] in memory. Clones share it.
///
/// It remembers each *step* since it was last [settled](Self::settle), so that a power cut can be put
/// in the midst of any of them afterwards.
#[derive(Clone, Default)]
pub struct MemoryFolder(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    files: Files,
    steps: Vec<Step>,
    fault: Option<Box<dyn FnMut(FileCall) -> bool + Send>>,
    written_bytes: usize,
    is_full: bool,
}

/// A change, with what it has replaced.
enum Step {
    Create(FileName, Option<Vec<u8>>),
    Remove(FileName, Vec<u8>),
    /// The offset and the length, and then each file's old length and old bytes there.
    Write(usize, usize, Vec<(FileName, usize, Vec<u8>)>),
}

/// What a [`MemoryFolder`] is about to do.
#[derive(Clone, Debug)]
pub enum FileCall {
    /// Lists, opens, makes, measures or removes a file.
    Other,
    /// Reads these bytes of a file.
    Read(FileName, Range<usize>),
    /// Writes these bytes of some files. If that fails, they can be read all the same.
    Write(Vec<FileName>, Range<usize>),
}

/// An open file of a [`MemoryFolder`].
pub struct MemoryFile(MemoryFolder, FileName);

impl MemoryFolder {
    /// A folder with these files.
    pub fn with(files: Files) -> Self {
        Self(Arc::new(Mutex::new(State { files, ..State::default() })))
    }

    /// A copy of its files.
    pub fn files(&self) -> Files {
        self.0.lock().files.clone()
    }

    /// Changes its files behind the log's back.
    pub fn tamper<T>(&self, change: impl FnOnce(&mut Files) -> T) -> T {
        change(&mut self.0.lock().files)
    }

    /// From now on, fails each call for which `fails` says so.
    pub fn fail_when(&self, fails: impl FnMut(FileCall) -> bool + Send + 'static) {
        self.0.lock().fault = Some(Box::new(fails));
    }

    /// From now on it has no [room](Folder::room) to spare, though no call fails for that.
    pub fn fill(&self) {
        self.0.lock().is_full = true;
    }

    /// How much has been written to it, in all copies.
    pub fn written_bytes(&self) -> usize {
        self.0.lock().written_bytes
    }

    /// How many steps it remembers.
    pub fn steps(&self) -> usize {
        self.0.lock().steps.len()
    }

    /// Forgets its steps, so that no power cut can undo them.
    pub fn settle(&self) {
        self.0.lock().steps.clear();
    }

    /// The files that a power cut leaves, once `done` steps have ended. `keeps` decides on each sector and
    /// each length that the next step was changing, and on each removal before that.
    pub fn after_power_cut(&self, done: usize, mut keeps: impl FnMut() -> bool) -> Files {
        let state = self.0.lock();
        let mut files = state.files.clone();
        for (number, step) in state.steps.iter().enumerate().rev() {
            let mut is_undone = || number > done || !keeps();
            match step {
                Step::Remove(name, old) if !files.contains_key(name) && is_undone() => {
                    files.insert(*name, old.clone());
                }
                Step::Create(name, old) if number >= done && is_undone() => {
                    files.remove(name);
                    files.extend(old.clone().map(|old| (*name, old)));
                }
                Step::Write(offset, length, replaced) if number >= done => {
                    for (name, old_length, old) in replaced {
                        let Some(file) = files.get_mut(name) else { continue };
                        let sectors = file[*offset..][..*length].chunks_mut(SECTOR);
                        for (sector, old) in sectors.zip(old.chunks(SECTOR)) {
                            if is_undone() {
                                sector.copy_from_slice(old);
                            }
                        }
                        if *old_length < file.len() && is_undone() {
                            file.truncate(*old_length);
                        }
                    }
                }
                _ => {}
            }
        }
        files
    }

    fn call<T>(&self, call: FileCall, make: impl FnOnce(&mut State) -> T) -> Result<T> {
        let state = &mut *self.0.lock();
        let fails = state.fault.as_mut().is_some_and(|fails| fails(call.clone()));
        let made = (!fails || matches!(call, FileCall::Write(..))).then(|| make(state));
        made.filter(|_| !fails).ok_or_else(|| Error::Io(format!("{call:?} has failed")))
    }
}

impl Folder for MemoryFolder {
    type File = MemoryFile;

    fn list(&self) -> Result<Vec<FileName>> {
        self.call(FileCall::Other, |state| state.files.keys().copied().collect())
    }

    fn open(&self, name: FileName, _: FileAccess) -> Result<Option<MemoryFile>> {
        let is_there = self.call(FileCall::Other, |state| state.files.contains_key(&name))?;
        Ok(is_there.then(|| MemoryFile(self.clone(), name)))
    }

    fn create(&self, name: FileName, bytes: u64) -> Result<MemoryFile> {
        self.call(FileCall::Other, |state| {
            let old = state.files.insert(name, vec![0; bytes as usize]);
            state.steps.push(Step::Create(name, old));
            MemoryFile(self.clone(), name)
        })
    }

    fn remove(&self, name: FileName) -> Result<()> {
        self.call(FileCall::Other, |state| {
            let old = state.files.remove(&name);
            state.steps.extend(old.map(|old| Step::Remove(name, old)));
        })
    }

    fn write(&self, files: &[MemoryFile], bytes: &[u8], offset: u64) -> Result<()> {
        let (offset, length) = (offset as usize, bytes.len());
        assert!(offset.is_multiple_of(SECTOR) && length.is_multiple_of(SECTOR));
        let names = files.iter().map(|file| file.1).collect();
        self.call(FileCall::Write(names, offset..offset + length), |state| {
            let mut replaced = Vec::new();
            for MemoryFile(_, name) in files {
                // One that was removed while it was open takes writes, and keeps none.
                let Some(file) = state.files.get_mut(name) else { continue };
                let (old_length, mut old) = (file.len(), bytes.to_vec());
                file.resize(old_length.max(offset + length), 0);
                file[offset..][..length].swap_with_slice(&mut old);
                replaced.push((*name, old_length, old));
                state.written_bytes += length;
            }
            state.steps.push(Step::Write(offset, length, replaced));
        })
    }

    fn room(&self) -> u64 {
        if self.0.lock().is_full { 0 } else { u64::MAX }
    }
}

impl File for MemoryFile {
    fn bytes(&self) -> Result<u64> {
        self.0.call(FileCall::Other, |state| state.files.get(&self.1).map_or(0, Vec::len) as u64)
    }

    fn read(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let offset = offset as usize;
        self.0.call(FileCall::Read(self.1, offset..offset + buffer.len()), |state| {
            let rest = state.files.get(&self.1).and_then(|file| file.get(offset..));
            let (rest, wanted) = (rest.unwrap_or_default(), buffer.len());
            let found = &rest[..rest.len().min(wanted)];
            buffer[..found.len()].copy_from_slice(found);
            found.len()
        })
    }

    fn prefetch(&self, _: u64, _: u64) {}
}

impl fmt::Debug for MemoryFolder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_list().entries(self.0.lock().files.keys()).finish()
    }
}
