//! The [`SegmentedLog`] in a folder of the file system, with a thread for its upkeep.

mod aio;
mod folder;
mod old;

use std::{
    path::Path,
    sync::{
        Arc,
        mpsc::{self, SyncSender},
    },
    thread::{self, JoinHandle},
};

use tally_storage::{Entry, Import, Log, LogOptions, LogWrite, Result, SegmentedLog, StoredLog};
use tally_types::RangeId;

use self::folder::DiskFolder;
use crate::{format, io_error};

const FORMAT: &str = "tallydb log 2";

/// A [`Log`] on disk. See [`SegmentedLog`] for when a write is durable.
pub struct DiskLog {
    log: Arc<SegmentedLog<DiskFolder>>,
    /// Taken when the log is dropped.
    upkeep: Option<(SyncSender<()>, JoinHandle<()>)>,
}

/// What the copy of a log has of the original.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copied {
    /// Everything.
    All,
    /// Every vote, and the bounds and terms of every range's log. Every read of an entry that is lost fails.
    Outlines,
    /// Perhaps not even those. So the copy lacks the record, and its owner finds out even after a crash.
    Part,
}

impl DiskLog {
    /// Opens the log in `dir`, or starts one if that is missing or empty. It refuses one that
    /// [is old](Self::is_old).
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        Self::open_with(dir, LogOptions::default())
    }

    /// As [`open`](Self::open), with other settings.
    pub fn open_with(dir: impl AsRef<Path>, options: LogOptions) -> Result<Self> {
        let log = Arc::new(open(dir.as_ref(), DiskFolder::new(dir.as_ref()), options)?);
        let ((wake, woken), kept) = (mpsc::sync_channel(1), Arc::clone(&log));
        let work = move || woken.iter().for_each(|()| kept.do_upkeep());
        let thread = thread::Builder::new().name("log-upkeep".into()).spawn(work);
        Ok(Self { log, upkeep: Some((wake, thread.map_err(io_error)?)) })
    }

    /// Whether `dir` has a log of release 0.2.0 or earlier, which only [`Self::copy`] and
    /// [`Self::peek`] can read.
    pub fn is_old(dir: &Path) -> Result<bool> {
        if format::holds(dir, folder::is_own)? {
            return Ok(false);
        }
        Ok(format::is_marked(dir, old::FORMAT) || format::holds(dir, old::is_own)?)
    }

    /// Copies all that can be read of a log that is old or damaged to a new one, in the empty folder `new`, whose
    /// mirror is in `new_mirror`. It changes no file of the original. `record` is the range without whose last entry the
    /// log's owner knows that it has forgotten something.
    pub fn copy(original: &Path, [new, new_mirror]: [&Path; 2], record: RangeId) -> Result<Copied> {
        let is_old = Self::is_old(original)?;
        format::refuse_another(original, if is_old { old::FORMAT } else { FORMAT })?;
        let log = open(new, DiskFolder::mirrored_in(new, new_mirror), LogOptions::default())?;
        let is_whole = match is_old {
            true => old::copy(original, &log, record)?,
            false => Import::salvage(&DiskFolder::new(original), &log, record)?,
        };
        Ok(match (is_whole, log.lost_entries()) {
            (true, 0) => Copied::All,
            (true, _) => Copied::Outlines,
            (false, _) => Copied::Part,
        })
    }

    /// Shows `visit` each entry that passes its checksum in at least the newest `bytes` of the log in
    /// `dir`, even those that have since been dropped. Unlike [`Self::open`], this changes no file.
    pub fn peek(
        dir: &Path,
        bytes: usize,
        visit: impl FnMut(RangeId, &Entry) -> Result<()>,
    ) -> Result<()> {
        if Self::is_old(dir)? {
            format::refuse_another(dir, old::FORMAT)?;
            return old::peek(dir, visit);
        }
        format::refuse_another(dir, FORMAT)?;
        SegmentedLog::peek(&DiskFolder::new(dir), bytes, visit)
    }
}

fn open(dir: &Path, folder: DiskFolder, options: LogOptions) -> Result<SegmentedLog<DiskFolder>> {
    if DiskLog::is_old(dir)? {
        return Err(format::mismatch(dir, "has an earlier release's log", FORMAT));
    }
    format::check_or_mark(dir, FORMAT)?;
    let (log, repairs) = SegmentedLog::open(folder, options, rand::random())?;
    let (dir, files, lost_entries) = (dir.display(), repairs.files, repairs.lost_entries);
    if lost_entries > 0 {
        tracing::error!(%dir, lost_entries, "the log has lost entries; it has every vote");
    } else if files > 0 {
        tracing::warn!(%dir, files, "repaired a file of the log from its other copy");
    }
    Ok(log)
}

impl Log for DiskLog {
    fn write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()> {
        self.log.write(writes, sync)?;
        if let Some((wake, _)) = self.upkeep.as_ref().filter(|_| self.log.wants_upkeep()) {
            // If it is full, the thread has yet to begin its next round.
            _ = wake.try_send(());
        }
        Ok(())
    }

    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        self.log.read(range, from, to, max_bytes)
    }

    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>> {
        self.log.recover()
    }
}

impl Drop for DiskLog {
    fn drop(&mut self) {
        // Left running, it could write to files that a successor has put to use.
        if let Some((wake, thread)) = self.upkeep.take() {
            drop(wake);
            drop(thread.join());
        }
        // Nobody waits for these changes, so they may be lost.
        drop(self.log.write(&[], true));
    }
}
