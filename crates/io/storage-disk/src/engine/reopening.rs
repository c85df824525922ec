//! Writing to RocksDB on a disk that may be full.
//!
//! RocksDB takes no more writes once one has found no space, though it still reads. So each write first makes sure of
//! its room, from the [reserve](RESERVE) if need be. If another program takes that room first, RocksDB is opened
//! again. It is then as after a crash, and the write is done again from its beginning.
//!
//! A write waits if its share of the reserve is not enough. Reads go on meanwhile, and so does the log. Opening RocksDB
//! writes too, so if that finds no room, it is opened only for reading until a write does.

use std::{
    cell::Cell,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use parking_lot::RwLock;
use rustix::io::Errno;
use tally_storage::{Error, Result};
use tally_system::reserve::{Need, RESERVE, is_no_space, probe};

use crate::io_error;

/// What a write takes besides its data, in RocksDB's own files and their spares.
const OVERHEAD_BYTES: u64 = 32 << 10;
/// What opening takes, for RocksDB's new manifest and its other small files.
const OPENING_BYTES: u64 = 2 << 20;
const WAIT_INTERVAL: Duration = Duration::from_millis(200);

thread_local! {
    static NEED: Cell<Need> = const { Cell::new(Need::Patient) };
}

/// Runs `work`, whose writes fail rather than wait or go deep into the reserve. If it begins before the disk is full it gets
/// none, since the flush that follows a filling needs that, and holds up what would free it again.
pub fn optionally<T>(work: impl FnOnce() -> T) -> T {
    NEED.set(if RESERVE.spare() > 0 { Need::None } else { Need::Optional });
    let done = work();
    NEED.set(Need::Patient);
    done
}

fn may_wait() -> bool {
    NEED.get() == Need::Patient && RESERVE.is_kept()
}

/// What a database is opened for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    Write,
    /// This changes no file.
    Read,
}

type Open<D> = Box<dyn Fn(&Path, Mode) -> Result<D> + Send + Sync>;

/// A database that is opened again when it must be.
pub struct Reopening<D> {
    dir: PathBuf,
    open: Open<D>,
    /// `None` if it could not be opened again.
    db: RwLock<Option<D>>,
    /// It must be opened again before it can write.
    is_read_only: AtomicBool,
}

impl<D> Reopening<D> {
    pub fn new(
        dir: &Path,
        open: impl Fn(&Path, Mode) -> Result<D> + Send + Sync + 'static,
    ) -> Result<Self> {
        let (db, is_read_only) = Default::default();
        let this = Self { dir: dir.into(), open: Box::new(open), db, is_read_only };
        *this.db.write() = Some(this.open_with_room()?);
        Ok(this)
    }

    fn open_with_room(&self) -> Result<D> {
        let open = || (self.open)(&self.dir, Mode::Write);
        match RESERVE.write((&self.dir, OPENING_BYTES), Need::Patient, open) {
            Err(error) if is_no_space(&error) && RESERVE.is_kept() => {
                tracing::warn!(%error, "the engine cannot write until the disk has room");
                self.is_read_only.store(true, Relaxed);
                (self.open)(&self.dir, Mode::Read)
            }
            opened => opened,
        }
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only.load(Relaxed)
    }

    pub fn read<T>(&self, read: impl FnOnce(&D) -> Result<T>) -> Result<T> {
        read(self.db.read().as_ref().ok_or_else(|| Error::Io("the engine has failed".into()))?)
    }

    /// Runs a `write` of about so many `bytes`, perhaps more than once.
    pub fn write(&self, bytes: usize, write: impl Fn(&D) -> Result<()>) -> Result<()> {
        loop {
            match self.write_now(bytes, &write) {
                Err(error) if is_no_space(&error) && may_wait() => thread::sleep(WAIT_INTERVAL),
                written => return written,
            }
        }
    }

    /// The same, but it fails rather than wait for room.
    pub fn write_now(&self, bytes: usize, write: impl Fn(&D) -> Result<()>) -> Result<()> {
        let bytes = bytes as u64 + OVERHEAD_BYTES;
        RESERVE.write((&self.dir, bytes), NEED.get(), || self.try_write(bytes, &write))
    }

    fn try_write(&self, bytes: u64, write: &impl Fn(&D) -> Result<()>) -> Result<()> {
        if self.is_read_only() {
            probe(&self.dir, bytes + OPENING_BYTES).map_err(io_error)?;
            self.reopen()?;
        }
        probe(&self.dir, bytes).map_err(io_error)?;
        self.read(|db| {
            if self.is_read_only() {
                return Err(io_error(Errno::NOSPC.into()));
            }
            let written = write(db);
            self.is_read_only.fetch_or(written.as_ref().is_err_and(is_no_space), Relaxed);
            written
        })
    }

    fn reopen(&self) -> Result<()> {
        let mut db = self.db.write();
        if self.is_read_only.swap(false, Relaxed) {
            let began = Instant::now();
            *db = None;
            *db = Some(self.open_with_room()?);
            tracing::warn!(took = ?began.elapsed(), "opened the engine again, since a write found the disk full");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{io, sync::atomic::AtomicUsize};

    use super::*;

    #[test]
    fn a_database_that_found_no_space_still_reads_and_is_opened_again_for_the_next_write() {
        let (dir, openings) = (tempfile::tempdir().unwrap(), AtomicUsize::new(0));
        let db =
            Reopening::new(dir.path(), move |_, _| Ok(openings.fetch_add(1, Relaxed))).unwrap();
        let fail = |number| db.write(0, |_| Err(io_error(io::Error::from_raw_os_error(number))));
        let opening = || db.read(|opening| Ok(*opening)).unwrap();

        assert!(fail(libc::EIO).is_err());
        assert!(fail(libc::ENOSPC).is_err());
        assert_eq!(opening(), 0);
        (0..2).for_each(|_| db.write(0, |_| Ok(())).unwrap());
        assert_eq!(opening(), 1);
    }
}
