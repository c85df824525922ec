//! The Raft log that all of a node's ranges share: a segmented write-ahead log, kept in two copies.
//!
//! ```text
//! manifest   segment 7: file 3, ends at 31,002 │ segment 8: file 1, open │ free: file 2
//! file 1     │ batch      │ batch │ batch          │ old sectors ...                   │
//! batch      │ header │ the outline of each range that changed │ entries │ padding     │
//! sector     │ 504 bytes of a batch │ the segment's stamp │ checksum │
//! ```
//!
//! A *segment* is one use of a file. A file is filled with blank sectors once, and then reused, so a
//! write changes nothing of the file system's own. Each batch goes to both copies of the file at
//! once, in one durable write that starts at a new block. Only one batch is ever under way.
//!
//! A disk writes a sector whole or not at all. So a torn write leaves *old* sectors, which pass their
//! checksums and have another stamp, and damage leaves sectors that fail their checksums. A start drops
//! the last batch only if it has an old sector (`recovery`).
//!
//! A range's [`Outline`] is all that is known of its log but the entries' contents. The first batch of
//! a segment has every outline, and each batch has a digest of them all. So a start knows whether
//! damage to both copies has cost a vote, or only some entries. This is the separation of entries from
//! their identifiers in Alagappan and others, "Protocol-Aware Recovery for Consensus-Based Storage"
//! (2018).
//!
//! As in a log-structured file system, a segment is free once none of its entries is live. The
//! entries of one that is sparse or damaged are copied forward (`upkeep`).
//!
//! Left out: compression, and scrubbing. The second copy of an older segment is read only where the
//! first is bad, or by a start that has found damage elsewhere.

mod batch;
mod folder;
mod index;
mod manifest;
mod outline;
mod read;
mod recovery;
mod salvage;
mod sector;
mod upkeep;
mod writer;

use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tally_types::RangeId;

use self::{batch::Outgoing, index::Index, writer::Writer};
pub use self::{
    folder::{Access as FileAccess, File, FileKind, FileName, Folder, PAGE},
    outline::Outline,
    salvage::Import,
    sector::SECTOR,
};
use crate::{Entry, Log, LogWrite, Result, StoredLog};

/// The ranges of so many changes are fetched together.
const PREFETCH_GROUP: usize = 32;

/// A [`SegmentedLog`]'s settings. A log can be opened with others than it was written with.
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// Batches are padded to a multiple of this, which is from a [`SECTOR`] to a [`PAGE`].
    pub block_bytes: usize,
    /// The size of the first files. New ones grow with the log.
    pub min_file_bytes: usize,
    /// Only a batch that needs one gets a larger file.
    pub max_file_bytes: usize,
}

impl LogOptions {
    /// Files so small that a few writes fill one.
    pub const TINY: Self =
        Self { block_bytes: SECTOR, min_file_bytes: 2 * PAGE, max_file_bytes: 8 * PAGE };
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { block_bytes: PAGE, min_file_bytes: 1 << 20, max_file_bytes: 16 << 20 }
    }
}

/// A [`Log`] in the files of a [`Folder`].
///
/// A call that appends entries is durable when it returns, so changes that are to share a write
/// (group commit) must come in one call. Other changes wait in memory for such a call, or for `sync`.
/// Once a write has failed, so does every later one.
///
/// Its owner calls [`Self::do_upkeep`] when [`Self::wants_upkeep`] says so, on any one thread.
pub struct SegmentedLog<F: Folder> {
    folder: F,
    options: LogOptions,
    /// Held throughout each write to the disk, and taken before `index`.
    writer: Mutex<Writer<F::File>>,
    index: Mutex<Index>,
    wants_upkeep: AtomicBool,
}

/// What a start has found wrong with a log that it could open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repairs {
    /// How many files were damaged or missing in some copy, and have been replaced.
    pub files: usize,
    /// How many entries are lost in both copies. Every read of them fails.
    pub lost_entries: usize,
}

impl<F: Folder> SegmentedLog<F> {
    /// Opens the log in `folder`, or starts one. The `seed` tells a new log's sectors from those of
    /// other logs.
    ///
    /// A log that may have forgotten anything but entries' contents is [`Corrupt`](crate::Error), and
    /// is left as it is for [`Import::salvage`].
    pub fn open(folder: F, options: LogOptions, seed: u32) -> Result<(Self, Repairs)> {
        assert!(options.block_bytes >= SECTOR && PAGE.is_multiple_of(options.block_bytes));
        let found = recovery::recover(&folder, seed)?;
        let repairs = found.repairs();
        found.secure_last_batch(&folder)?;
        let log = Self {
            writer: Mutex::new(Writer::new(found.manifest, found.next_file)),
            index: Mutex::new(found.index),
            wants_upkeep: AtomicBool::new(true),
            folder,
            options,
        };
        for number in found.unlisted {
            folder::remove_both(&log.folder, FileKind::Segment(number))?;
        }
        // The sectors of a torn batch have the last segment's stamp, so that segment cannot go on.
        log.write_batch(&mut log.writer.lock(), &mut Vec::new())?;
        // A node that keeps restarting must reclaim its space too.
        log.reclaim()?;
        Ok((log, repairs))
    }

    /// Where the log is kept.
    pub fn folder(&self) -> &F {
        &self.folder
    }
}

impl<F: Folder> Log for SegmentedLog<F> {
    fn write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()> {
        let writer = &mut *self.writer.lock();
        writer.check()?;
        let (mut index, mut entries, mut bytes) =
            (self.index.lock(), Vec::with_capacity(writes.len()), 0);
        for (place, (range, write)) in writes.iter().enumerate() {
            if place.is_multiple_of(PREFETCH_GROUP) {
                index.prefetch(writes[place..].iter().take(PREFETCH_GROUP).map(|it| it.0));
            }
            if bytes >= self.options.max_file_bytes / 4 {
                drop(index);
                self.write_batch(writer, &mut entries)?;
                (index, bytes) = (self.index.lock(), 0);
            }
            index.apply(*range, write);
            Outgoing::list(*range, write, &mut entries);
            bytes += write.appended_bytes().unwrap_or(0);
        }
        let is_due = !entries.is_empty() || sync && index.has_changes();
        drop(index);
        if is_due { self.write_batch(writer, &mut entries) } else { Ok(()) }
    }

    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        read::entries(&self.folder, &self.index, range, from..to, max_bytes)
    }

    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>> {
        let outlines = self.index.lock().outlines().into_iter();
        Ok(outlines.map(|(range, outline)| (range, outline.describe())).collect())
    }
}
