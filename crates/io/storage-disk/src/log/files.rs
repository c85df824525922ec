//! The log's files, of which the next is preallocated.
//!
//! Appending to a new file allocates disk blocks and cache pages, which made a sync three times as
//! slow, and at times took most of a second. raft-engine reuses old files, but only once it has
//! enough of them. Until then another thread fills each new file with zeros first.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Error, Result, Write},
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Permission};

use super::{
    file::{Disk, LogFile, Place, WRITE_BYTES},
    mirror::{self, Mirror},
};

const SPARE: &str = "SPARE";
const ZEROS: [u8; WRITE_BYTES] = [0; _];
/// So that the log's own syncs never wait for much of the spare.
const WRITES_PER_SYNC: u64 = 32;

pub struct Files {
    pub disk: Arc<Disk>,
    /// The files that were there at the start, and that recovery has yet to open.
    unopened: Mutex<BTreeSet<PathBuf>>,
    spare: PathBuf,
    file_bytes: u64,
    filling: Mutex<Option<JoinHandle<Result<()>>>>,
}

impl Files {
    pub fn new(dir: &Path, file_bytes: u64, disk: Disk) -> Result<Self> {
        let found = [numbered(dir, ".raftlog")?, numbered(dir, ".rewrite")?].concat();
        let unopened = Mutex::new(found.into_iter().map(|(_, path)| path).collect());
        let (disk, spare) = (Arc::new(disk), dir.join(SPARE));
        Ok(Self { disk, unopened, spare, file_bytes, filling: Mutex::default() })
    }

    /// Recovery passes over a file whose `stat` fails, as if the log ended before it.
    fn check_all_opened(&self) -> Result<()> {
        let overlooked = |path| Err(Error::other(format!("cannot look at {path:?}")));
        self.unopened.lock().first().map_or(Ok(()), overlooked)
    }

    /// Starts on a spare file, unless there is one.
    pub fn keep_a_spare(&self) {
        let mut filling = self.filling.lock();
        if filling.is_none() {
            let (path, bytes) = (self.spare.clone(), self.file_bytes);
            let work = move || fill(&path, bytes).inspect_err(|_| drop(fs::remove_file(&path)));
            *filling = thread::Builder::new().name("log-spare".into()).spawn(work).ok();
        }
    }

    fn take_spare(&self) -> bool {
        let finished = self.filling.lock().take_if(|filling| filling.is_finished());
        finished.is_some_and(|filling| matches!(filling.join(), Ok(Ok(()))))
    }
}

/// The files whose names are a number of 16 digits and `suffix`.
pub fn numbered(dir: &Path, suffix: &str) -> Result<Vec<(u64, PathBuf)>> {
    let mut found = Vec::new();
    for file in fs::read_dir(dir)? {
        let path = file?.path();
        found.extend(number(&path, suffix).map(|number| (number, path)));
    }
    Ok(found)
}

pub fn number(path: &Path, suffix: &str) -> Option<u64> {
    path.file_name()?.to_str()?.strip_suffix(suffix).filter(|it| it.len() == 16)?.parse().ok()
}

/// See [`mirror::reset`].
pub fn reset_mirrors(dir: &Path) -> Result<()> {
    let queues = [numbered(dir, ".raftlog")?, numbered(dir, ".rewrite")?];
    let newest = queues.into_iter().filter_map(|files| files.into_iter().max());
    mirror::reset(dir, newest.map(|(_, path)| path))
}

/// Deletes the appended files that lie before a gap in their numbers. raft-engine was keeping them
/// for reuse, and forgets them when it starts.
pub fn delete_forgotten(dir: &Path) -> Result<()> {
    let mut files = numbered(dir, ".raftlog")?;
    files.sort_unstable();
    let mut forgotten = files.chunk_by(|a, b| a.0 + 1 == b.0).rev().skip(1).flatten();
    forgotten.try_for_each(|(_, path)| fs::remove_file(path))
}

fn fill(path: &Path, bytes: u64) -> Result<()> {
    // After a crash the name may still be a link to a file of the log, which must not be emptied.
    drop(fs::remove_file(path));
    let mut file = File::create_new(path)?;
    for count in 1..=bytes.div_ceil(ZEROS.len() as u64) {
        file.write_all(&ZEROS)?;
        if count % WRITES_PER_SYNC == 0 {
            file.sync_data()?;
        }
    }
    file.sync_all()
}

impl Drop for Files {
    fn drop(&mut self) {
        // Left running, it could write zeros into a file that a successor has put to use.
        drop(self.filling.get_mut().take().map(JoinHandle::join));
        drop(fs::remove_file(&self.spare));
    }
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Place;
    type Writer = Place;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<Self::Handle> {
        self.check_all_opened()?;
        let is_appended = path.as_ref().extension().is_some_and(|kind| kind == "raftlog");
        if is_appended && self.take_spare() {
            fs::rename(&self.spare, &path)?;
        }
        File::options().write(true).create(true).truncate(false).open(&path)?;
        self.open(path, Permission::ReadWrite)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> Result<Self::Handle> {
        let path = path.as_ref();
        let number = number(path, ".raftlog").or_else(|| number(path, ".rewrite"));
        let is_recovered = self.unopened.lock().remove(path);
        if let Some(number) = number.filter(|_| is_recovered) {
            mirror::repair(path, number)?;
        }
        let mut file = LogFile::open(path, permission, &self.disk)?;
        // Recovery opens only each queue's newest file for writing. Any other was synced before
        // the next was begun.
        if number.is_some() && permission == Permission::ReadWrite {
            if is_recovered {
                file.write_again()?;
            }
            file.mirror = Some(Mirror::open(path)?);
            mirror::sync_name(path);
        }
        Ok(file)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> Result<()> {
        mirror::delete(path.as_ref())?;
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> Result<()> {
        mirror::delete(from.as_ref())?;
        fs::rename(from, to)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> Result<Self::Reader> {
        self.check_all_opened().map(|()| Place::start_of(handle))
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> Result<Self::Writer> {
        Ok(Place::start_of(handle))
    }
}
