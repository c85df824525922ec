//! The log's files, of which the next is preallocated.
//!
//! Appending to a new file allocates disk blocks and cache pages, which made a sync three times as
//! slow, and at times took most of a second. raft-engine reuses old files, but only once it has
//! enough of them. Until then another thread fills each new file and its mirror first.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Error, Result, Write},
    mem,
    path::{Path, PathBuf},
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Permission};

use super::{
    file::{Disk, LogFile, Place, WRITE_BYTES},
    mirror::{self, Mirror},
    space::{self, Marks, SECTOR, SectorHash},
    tail::Tail,
};

const SPARE: &str = "SPARE";
/// So that the log's own syncs never wait for much of the spare.
const WRITES_PER_SYNC: u64 = 32;

pub struct Files {
    pub disk: Arc<Disk>,
    pub tail: Arc<Mutex<Tail>>,
    /// The hashes of the sectors of the file that is about to be opened for reuse.
    reused: Mutex<Vec<SectorHash>>,
    /// The files that were there at the start, and that recovery has yet to open.
    unopened: Mutex<BTreeSet<PathBuf>>,
    spare: PathBuf,
    file_bytes: u64,
    filling: Mutex<Option<JoinHandle<Result<Vec<SectorHash>>>>>,
}

impl Files {
    pub fn new(dir: &Path, file_bytes: u64, disk: Disk, tail: Tail) -> Result<Self> {
        let found = [numbered(dir, ".raftlog")?, numbered(dir, ".rewrite")?].concat();
        let unopened = Mutex::new(found.into_iter().map(|(_, path)| path).collect());
        let (disk, spare) = (Arc::new(disk), dir.join(SPARE));
        let (tail, (reused, filling)) = (Arc::new(Mutex::new(tail)), Default::default());
        Ok(Self { disk, tail, reused, unopened, spare, file_bytes, filling })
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
            let work = move || fill(&path, bytes).inspect_err(|_| delete_spare(&path));
            *filling = thread::Builder::new().name("log-spare".into()).spawn(work).ok();
        }
    }

    /// The hashes of the spare's sectors, if it is ready.
    fn take_spare(&self) -> Option<Vec<SectorHash>> {
        self.filling.lock().take_if(|filling| filling.is_finished())?.join().ok()?.ok()
    }

    /// Takes the hashes of an old file's sectors, if they are known.
    fn forget(&self, path: &Path) -> Vec<SectorHash> {
        number(path, ".raftlog").map_or(Vec::new(), |number| self.tail.lock().forget_file(number))
    }

    fn reuse_as(&self, from: &Path, to: &Path, hashes: Vec<SectorHash>) -> Result<()> {
        mirror::rename(from, to)?;
        fs::rename(from, to)?;
        *self.reused.lock() = hashes;
        Ok(())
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

/// Makes a spare and its mirror, and returns the hashes of its sectors.
fn fill(spare: &Path, bytes: u64) -> Result<Vec<SectorHash>> {
    // Not zeros, which damage could leave too.
    let mut filler = Vec::new();
    Marks::random(0).put_filler(0, WRITE_BYTES, &mut filler);
    // After a crash the name may still be a link to a file of the log, which must not be emptied.
    delete_spare(spare);
    for path in [spare, &mirror::path_of(spare)] {
        let mut file = File::create_new(path)?;
        for count in 1..=bytes.div_ceil(WRITE_BYTES as u64) {
            file.write_all(&filler)?;
            if count % WRITES_PER_SYNC == 0 {
                file.sync_data()?;
            }
        }
        file.sync_all()?;
    }
    Ok(vec![space::hash(&filler[..SECTOR]); bytes as usize / SECTOR])
}

fn delete_spare(spare: &Path) {
    drop((fs::remove_file(spare), mirror::delete(spare)));
}

impl Drop for Files {
    fn drop(&mut self) {
        // Left running, it could write into a file that a successor has put to use.
        drop(self.filling.get_mut().take().map(JoinHandle::join));
        delete_spare(&self.spare);
    }
}

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Place;
    type Writer = Place;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<Self::Handle> {
        self.check_all_opened()?;
        let is_appended = path.as_ref().extension().is_some_and(|kind| kind == "raftlog");
        if is_appended && let Some(hashes) = self.take_spare() {
            self.reuse_as(&self.spare, path.as_ref(), hashes)?;
        }
        File::options().write(true).create(true).truncate(false).open(&path)?;
        self.open(path, Permission::ReadWrite)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> Result<Self::Handle> {
        let path = path.as_ref();
        let (appended, old) = (number(path, ".raftlog"), mem::take(&mut *self.reused.lock()));
        let number = appended.or_else(|| number(path, ".rewrite"));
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
            if let Some(number) = appended {
                self.tail.lock().begin_file(number, old);
                file.tail = Some(Arc::clone(&self.tail));
            }
        }
        Ok(file)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> Result<()> {
        self.forget(path.as_ref());
        mirror::delete(path.as_ref())?;
        fs::remove_file(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> Result<()> {
        self.reuse_as(from.as_ref(), to.as_ref(), self.forget(from.as_ref()))
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> Result<Self::Reader> {
        self.check_all_opened().map(|()| Place::start_of(handle))
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> Result<Self::Writer> {
        Ok(Place::start_of(handle))
    }
}
