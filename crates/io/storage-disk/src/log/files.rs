//! The log's files, as raft-engine makes, opens, reuses and deletes them.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{Error, Result},
    mem,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use raft_engine::env::{FileSystem, Permission};

use super::{
    file::{Disk, LogFile, Place},
    mirror::{self, Mirror},
    space::SectorHash,
    spare::Spare,
    tail::Tail,
};

pub struct Files {
    pub disk: Arc<Disk>,
    pub tail: Arc<Mutex<Tail>>,
    /// The hashes of the sectors of the file that is about to be opened for reuse.
    reused: Mutex<Vec<SectorHash>>,
    /// The files that were there at the start, and that recovery has yet to open.
    unopened: Mutex<BTreeSet<PathBuf>>,
    pub spare: Mutex<Spare>,
}

impl Files {
    pub fn new(dir: &Path, file_bytes: u64, disk: Disk, tail: Tail) -> Result<Self> {
        let found = [numbered(dir, ".raftlog")?, numbered(dir, ".rewrite")?].concat();
        let unopened = Mutex::new(found.into_iter().map(|(_, path)| path).collect());
        let (disk, tail) = (Arc::new(disk), Arc::new(Mutex::new(tail)));
        let spare = Mutex::new(Spare::new(dir, file_bytes));
        Ok(Self { disk, tail, reused: Mutex::default(), unopened, spare })
    }

    /// Recovery passes over a file whose `stat` fails, as if the log ended before it.
    fn check_all_opened(&self) -> Result<()> {
        let overlooked = |path| Err(Error::other(format!("cannot look at {path:?}")));
        self.unopened.lock().first().map_or(Ok(()), overlooked)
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

impl FileSystem for Files {
    type Handle = LogFile;
    type Reader = Place;
    type Writer = Place;

    fn create<P: AsRef<Path>>(&self, path: P) -> Result<Self::Handle> {
        self.check_all_opened()?;
        let is_appended = path.as_ref().extension().is_some_and(|kind| kind == "raftlog");
        if is_appended && let Some((spare, hashes)) = self.spare.lock().take() {
            self.reuse_as(&spare, path.as_ref(), hashes)?;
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
