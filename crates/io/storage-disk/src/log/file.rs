//! One of the log's files, as raft-engine reads and writes it.
//!
//! Recovery takes any error in the newest file for a torn write, and cuts the file off there. But a
//! failed read says nothing about what is on the disk. So the files of a log share a [`Disk`], which
//! remembers the first call that failed, and from then on recovery can cut none of them.

use std::{
    fs::File,
    io::{Error, ErrorKind, Read, Result, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use raft_engine::env::{Handle, Permission, WriteExt};
use rustix::fs::{FallocateFlags, fallocate};

use super::{mirror::Mirror, tail::Tail};
use crate::syncs;

/// Larger writes get larger cache pages, which every later sync would have to go over.
pub const WRITE_BYTES: usize = 16 << 10;

/// What a file is about to ask of the disk.
#[cfg_attr(not(test), allow(dead_code, reason = "only tests look at the bytes"))]
pub enum Call {
    Read,
    Write(Range<u64>),
    Sync,
}

/// Sees each call first, and may fail it.
type Intercept = Box<dyn Fn(&Path, Call) -> Result<()> + Send + Sync>;

/// What the files of one log share.
#[derive(Default)]
pub struct Disk {
    failure: OnceLock<String>,
    /// For tests.
    intercept: Option<Intercept>,
}

impl Disk {
    #[cfg(test)]
    pub fn with(intercept: impl Fn(&Path, Call) -> Result<()> + Send + Sync + 'static) -> Self {
        Self { intercept: Some(Box::new(intercept)), ..Self::default() }
    }

    /// Fails if any read, write or sync ever has.
    pub fn check(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |failure| Err(Error::other(failure.clone())))
    }
}

pub struct LogFile {
    file: File,
    path: PathBuf,
    disk: Arc<Disk>,
    /// Only a file that batches may be added to has one open.
    pub mirror: Option<Mirror>,
    /// Only a file that new batches may be appended to has this.
    pub tail: Option<Arc<Mutex<Tail>>>,
}

impl LogFile {
    pub fn open(path: &Path, permission: Permission, disk: &Arc<Disk>) -> Result<Self> {
        let file = File::options().read(true).write(permission == Permission::ReadWrite).open(path);
        Ok(Self {
            file: file?,
            path: path.into(),
            disk: Arc::clone(disk),
            mirror: None,
            tail: None,
        })
    }

    fn call<T>(&self, call: Call, make: impl FnOnce(&File) -> Result<T>) -> Result<T> {
        let allowed = self.disk.intercept.as_ref().map_or(Ok(()), |it| it(&self.path, call));
        allowed.and_then(|()| make(&self.file)).map_err(|error| {
            let failure = format!("{}: {error}", self.path.display());
            if error.kind() != ErrorKind::Interrupted {
                self.disk.failure.get_or_init(|| failure.clone());
            }
            Error::new(error.kind(), failure)
        })
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> Result<()> {
        let written = offset..offset + bytes.len() as u64;
        self.call(Call::Write(written), |file| file.write_all_at(bytes, offset))
    }

    /// Writes a batch or a header to the file and its mirror.
    fn append(&self, bytes: &[u8], offset: usize) -> Result<()> {
        let mut is_mirrored = true;
        let mut write = |bytes: &[u8], offset: usize| {
            self.write_at(bytes, offset as u64)?;
            is_mirrored &= self.mirror.iter().all(|it| it.write_at(bytes, offset as u64).is_ok());
            Ok(())
        };
        let written = match &self.tail {
            Some(tail) => tail.lock().append(bytes, offset, write),
            None => write(bytes, offset),
        };
        self.note_mirrored(is_mirrored);
        written
    }

    fn note_mirrored(&self, is_mirrored: bool) {
        if let Some(tail) = self.tail.as_ref().filter(|_| !is_mirrored) {
            tail.lock().note_mirror_failure();
        }
    }

    fn cut(&self, length: usize) -> Result<()> {
        if let Some(tail) = &self.tail {
            tail.lock().give_up_space()?;
        }
        self.file.set_len(length as u64)
    }

    /// Makes sure that the disk has what a read of the file gives.
    ///
    /// A sync is not enough. When one fails, Linux marks the pages clean and keeps them in its
    /// cache, where the next process finds them, and no later sync writes them (Rebello and others,
    /// "Can Applications Recover from fsync Failures?", 2020).
    pub fn write_again(&self) -> Result<()> {
        let (length, mut buffer) = (self.file_size()?, [0; WRITE_BYTES]);
        for offset in (0..length).step_by(WRITE_BYTES) {
            let bytes = &mut buffer[..WRITE_BYTES.min(length - offset)];
            self.call(Call::Read, |file| file.read_exact_at(bytes, offset as u64))?;
            self.write_at(bytes, offset as u64)?;
        }
        self.sync()
    }
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> Result<()> {
        self.disk.check()?;
        self.cut(offset)
    }

    fn file_size(&self) -> Result<usize> {
        self.call(Call::Read, |mut file| file.seek(SeekFrom::End(0))).map(|end| end as usize)
    }

    fn sync(&self) -> Result<()> {
        let sync = || self.call(Call::Sync, syncs::sync);
        let Some(mirror) = &self.mirror else { return sync() };
        let (mirrored, synced) = mirror.sync_during(sync);
        self.note_mirrored(mirrored.is_ok());
        synced
    }
}

/// A place in a file, at which to read or write.
pub struct Place {
    file: Arc<LogFile>,
    offset: u64,
}

impl Place {
    pub fn start_of(file: Arc<LogFile>) -> Self {
        Self { file, offset: 0 }
    }
}

/// Where a file's header gives its version. A file whose header was torn starts again in version 1.
const VERSION: Range<usize> = 53..61;
/// Where a header of version 2 says how the file's batches are aligned. Ours never are.
const ALIGNMENT: Range<usize> = 61..69;

impl Read for Place {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        let count = self.file.call(Call::Read, |file| file.read_at(buffer, self.offset))?;
        // The header has no checksum, and recovery would allocate whatever a damaged field said.
        if self.offset == 0 && count >= ALIGNMENT.end && buffer[VERSION] == 2u64.to_be_bytes() {
            buffer[ALIGNMENT].fill(0);
        }
        self.offset += count as u64;
        Ok(count)
    }
}

impl Write for Place {
    fn write(&mut self, bytes: &[u8]) -> Result<usize> {
        self.file.append(bytes, self.offset as usize)?;
        self.offset += bytes.len() as u64;
        // Recovery checks the entries of the last batch only, and a purge would write many before
        // it synced. A torn copy could then take the place of sound entries.
        if self.file.path.extension().is_some_and(|kind| kind == "rewrite") {
            self.file.sync()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> Result<()> {
        Ok(())
    }
}

impl Seek for Place {
    fn seek(&mut self, to: SeekFrom) -> Result<u64> {
        let SeekFrom::Start(offset) = to else { return Err(ErrorKind::Unsupported.into()) };
        self.offset = offset;
        Ok(offset)
    }
}

impl WriteExt for Place {
    fn truncate(&mut self, offset: usize) -> Result<()> {
        self.file.cut(offset)?;
        self.offset = offset as u64;
        Ok(())
    }

    fn allocate(&mut self, offset: usize, size: usize) -> Result<()> {
        match fallocate(&self.file.file, FallocateFlags::empty(), offset as u64, size as u64) {
            Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
            result => Ok(result?),
        }
    }
}
