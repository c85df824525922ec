//! The storage engine: rows, their MVCC versions, records, and each range's applied state.

use std::sync::Arc;

use bytes::Bytes;
use tally_types::{
    ArchiveFault, DIRECTORY_PREFIX, Head, Key, Position, RangeId, Record, ScanKind, Scanned, Size,
    Span, Timestamp, Version,
};

use crate::{Archive, ArchiveFile, Garbage, Inquiry, ListedFile, Result, Slice};

/// Names a pinned view, from which a snapshot is sent, or a staging area, in which a snapshot is
/// received. Neither survives a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub u64);

/// One step of a batch.
#[derive(Clone, Debug, PartialEq)]
pub enum Write {
    /// Encoded [`Changes`](crate::Changes), just as they lay in a log entry.
    Changes(Bytes),
    /// Changes that log entries imply.
    Implied(crate::Implied),
    /// Saves a range's applied state, or with `None` forgets the range.
    State(RangeId, Option<Bytes>),
    /// Removes every version and record in a span.
    Clear(Span),
    /// Adds a chunk from [`Query::Export`], into a span that was cleared.
    Import(Bytes),
    /// Says that all of a span's history through a timestamp is in published files, and names the
    /// newest, unless that slice was empty. The engine may then evict that history, and nothing may
    /// be written into it.
    Archived(Box<Slice>, Option<Arc<ArchiveFile>>),
    /// Keeps a view of the data as of the end of this batch, for [`Query::Export`].
    Pin(Handle),
    /// Drops a pinned view or a staging area, if it exists.
    Release(Handle),
    /// Installs a snapshot: replaces a span's data with the chunks staged under `staged`, and saves
    /// the range's state. Always alone in its batch. A crash may leave the range unchanged,
    /// installed or forgotten, but never with a state that does not match its data.
    Install {
        /// The range.
        range: RangeId,
        /// Its state.
        state: Bytes,
        /// What to clear first. It covers the chunks, and all that the range held before.
        clear: Span,
        /// The staging area, which is used up. It may be empty.
        staged: Handle,
    },
    /// Keeps a span's history on the disk although it is about to be cleared, since the archive may
    /// have files of it that the engine has not heard of. The engine then makes an [`Inquiry`].
    Retain {
        /// A random number.
        id: u64,
        /// The span.
        span: Span,
    },
    /// Answers an inquiry, as far as this one's span reaches, with the files that a range has named.
    FilesNamed(Box<Inquiry>, Vec<Arc<ArchiveFile>>),
}

/// Work for the engine that can be done on any thread, in any order.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Query {
    /// A row's newest version. Answered with `Head`.
    Head(Key),
    /// A transaction's record. Answered with `Record`.
    Record(Key),
    /// A row as of `at`. Answered with `Head`.
    HeadAt { key: Key, at: Timestamp },
    /// Up to `limit` of a row's versions, newest first, from `at` down to but not including
    /// `above`, or fewer if they [fill a page](crate::summary::filling_page). Answered with `History`.
    History { key: Key, at: Timestamp, above: Timestamp, limit: u32 },
    /// Goes over the rows for which `span.contains_at(key, at)`, as they were at `at`. That can
    /// include the row whose history the span starts in. Answered with `Scanned`.
    ///
    /// A checksum covers instead every version and record that lies in the span and is no newer
    /// than `at`. Replicas may stop at different places, so add the pieces up, wrapping, and
    /// compare only the totals. A list of versions or of records is also of those in the span.
    Scan { span: Span, at: Timestamp, kind: ScanKind },
    /// Estimates a span's size, cheaply. Answered with `Size`.
    Measure(Span),
    /// Divides a span of a pinned view into parts that can be exported at once. Answered with `Parts`.
    Divide { view: Handle, span: Span },
    /// Reads about `max_bytes` of a span from a pinned view: from its start, from a part's, or from where
    /// the last chunk ended. Answered with `Chunk`, or with `Failed` if the view is gone.
    Export { view: Handle, span: Span, resume: Option<Bytes>, max_bytes: usize },
    /// As `Export`, for a chunk that goes among another engine's chunks of the same span.
    Supplement { view: Handle, span: Span, part: Supplement, max_bytes: usize },
    /// Reads from the archive which of their owners' ids really lie in a span, so that an `Export` of
    /// it has no others. Answered with `IdsRebuilt`, or with `Failed` if one of the engine's indexes
    /// alone has more than `max_ids` there.
    RebuildIds { view: Handle, span: Span, max_ids: u64 },
    /// Sets an exported chunk aside for [`Write::Install`]. A part's chunks come one at a time, in order.
    /// Answered with `Staged`, or with `Failed` if the chunk's checksum is wrong.
    Stage { area: Handle, part: SnapshotPart, chunk: Bytes },
    /// Lists about `max_bytes` of the versions in a span that no read at or above `horizon` needs.
    /// The span starts at a key, or where the last list ended. Answered with `Garbage`.
    Garbage { span: Span, horizon: Timestamp, max_bytes: usize },
    /// Copies a slice that can no longer change, or the start of its span, to a staged file with
    /// this id, and reads that back. Answered with `Uploaded`.
    Upload { id: u64, slice: Box<Slice> },
    /// Publishes a staged file. Answered with `Published`, or with `Repaired`.
    Publish(Arc<ArchiveFile>),
    /// Verifies the files whose history is due to be evicted, which lets the next compaction do
    /// that. A `scrub` verifies every file whose history is still on the disk. A bad file is
    /// uploaded again, if the engine can make it. Answered with `FilesVerified`.
    VerifyFiles { scrub: bool },
    /// Lists the published files that have history of these spans after their timestamps. Answered with
    /// `Listed`.
    ListFiles(Vec<(Span, Timestamp)>),
}

/// One of the parts that [`Query::Divide`] has made of a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SnapshotPart {
    /// Its place among them, from zero.
    pub number: u8,
    /// How many there are.
    pub count: u8,
}

impl SnapshotPart {
    /// A span that is not divided.
    pub const WHOLE: Self = Self { number: 0, count: 1 };
}

/// What an engine adds to the export of another that is damaged. Each has where to resume.
///
/// Both have the same history, but each has evicted it in its own time. So a record is in the chunk
/// of whichever engine gave that part of the span, or else that engine's catalog has its id. The
/// result needs all of both catalogs.
#[derive(Clone, Debug, PartialEq)]
pub enum Supplement {
    /// The chunk that the other cannot read. It is `Failed` if that is one of the other's catalog.
    Gap(Option<Bytes>),
    /// A chunk of this engine's catalog, which is never the last of the export.
    Catalog(Option<Bytes>),
}

/// How soon a [`Query`] is needed, most urgent first. Less urgent queries must not delay more
/// urgent ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A commit may be waiting for it. It takes microseconds.
    LookUp,
    /// A historical read of one row, which may have to search many files.
    Past,
    /// A query that goes over a span, for the cluster's own work: a snapshot, the directory, or a
    /// transaction's check of what it scanned.
    Bulk,
    /// A scan that a client asked for.
    Scan,
    /// A query that sums a span. An audit asks for every range at once, so these have a queue of
    /// their own.
    Audit,
}

impl Query {
    /// How soon it is needed.
    pub fn urgency(&self) -> Urgency {
        match self {
            Self::Head(_) | Self::Record(_) => Urgency::LookUp,
            Self::HeadAt { .. } | Self::History { .. } => Urgency::Past,
            Self::Scan {
                kind: ScanKind::Sum | ScanKind::Subtotals(_) | ScanKind::Digest(_),
                ..
            } => Urgency::Audit,
            Self::Scan { kind: ScanKind::LastChange(_), .. } => Urgency::Bulk,
            Self::Scan { kind: ScanKind::Rows(_), span, .. }
                if span.start.key.first() == Some(&DIRECTORY_PREFIX) =>
            {
                Urgency::Bulk
            }
            Self::Scan { .. } => Urgency::Scan,
            _ => Urgency::Bulk,
        }
    }

    /// Whether it is work on the archive's files, and no read of history.
    pub fn maintains_archive(&self) -> bool {
        use Query::{ListFiles, Publish, RebuildIds, Upload, VerifyFiles};
        matches!(
            self,
            Upload { .. } | Publish(_) | VerifyFiles { .. } | ListFiles(_) | RebuildIds { .. }
        )
    }

    /// Where it begins to read, if it reads any range's data.
    pub fn start(&self) -> Option<Position> {
        Some(match self {
            Self::Head(key) | Self::Record(key) => Position::of(key.clone()),
            Self::HeadAt { key, at } | Self::History { key, at, .. } => {
                Position { key: key.clone(), at: *at }
            }
            Self::Scan { span, .. }
            | Self::Measure(span)
            | Self::Divide { span, .. }
            | Self::Export { span, .. }
            | Self::Supplement { span, .. }
            | Self::Garbage { span, .. } => span.start.clone(),
            Self::Upload { slice, .. } => slice.span.start.clone(),
            _ => return None,
        })
    }
}

/// The answer to a [`Query`].
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Answer {
    /// The default head if there is none.
    Head(Head),
    /// The record, if there is one.
    Record(Option<Record>),
    /// Newest first.
    History(Vec<Version>),
    /// `next` is where to go on from, if the scan stopped before the span's end.
    Scanned { result: Scanned, next: Option<Position> },
    /// The estimate.
    Size(Size),
    /// For each part in order, the `resume` with which its export starts.
    Parts(Vec<Bytes>),
    /// A checksummed chunk in the engine's own format, and where to resume unless it is the last.
    Chunk { chunk: Bytes, resume: Option<Bytes> },
    /// An export of the span now has only its own ids.
    IdsRebuilt,
    /// The chunk is set aside.
    Staged,
    /// The query could not be done, through no fault of the disk.
    Failed,
    /// The versions that can be removed, and where to go on from if the search stopped before the
    /// span's end.
    Garbage { found: Vec<Garbage>, next: Option<Position> },
    /// How much of the slice was copied and verified. There is no file if that much is empty.
    Uploaded { slice: Box<Slice>, file: Option<Arc<ArchiveFile>> },
    /// Whether the file is published. If not, it is lost, and never will be.
    Published(bool),
    /// The file was published and damaged. It has been uploaded again, and is now whole.
    Repaired,
    /// How many files were uploaded again, and what was wrong if any is still not known to be whole.
    /// The inquiries are those that still await [`Write::FilesNamed`].
    FilesVerified { repaired: u64, fault: Option<ArchiveFault>, inquiries: Vec<Inquiry> },
    /// In no particular order.
    Listed(Vec<ListedFile>),
    /// The query must go to [`Engine::query_archive`].
    NeedsArchive,
    /// The query needs the archive, which has failed.
    ArchiveFailed(ArchiveFault),
    /// Stands for the error of a query that met [damage](crate::Error::is_damage).
    Damaged,
}

impl Answer {
    /// About how many bytes of rows and records it has.
    pub fn bytes_read(&self) -> usize {
        match self {
            Self::Head(head) => head.row.as_ref().map_or(0, |row| row.bytes()),
            Self::Record(Some(record)) => record.memo.len(),
            Self::History(versions) => Version::bytes_of_page(versions),
            Self::Scanned { result, .. } => result.bytes(),
            _ => 0,
        }
    }
}

/// Spares most commits a [`Query::Record`]. It waits for neither a disk nor a lock, so a tenure
/// can ask in the middle of its work.
pub trait RecordFilter: Send + Sync {
    /// True only if the batches written so far have no record at `key`. False says nothing.
    fn is_absent(&self, key: &Key) -> bool;

    /// [`Self::is_absent`] for each key. It can be quicker, by overlapping their cache misses.
    fn are_absent(&self, keys: &[Key]) -> Vec<bool> {
        keys.iter().map(|key| self.is_absent(key)).collect()
    }
}

/// The engine. One thread writes and another flushes, while many may query.
pub trait Engine: Send + Sync {
    /// Makes a batch visible to queries. After a crash the engine holds a prefix of the batches,
    /// each one whole. Batches are written in order, and so are the steps of each.
    fn write(&self, batch: &[Write]) -> Result<()>;

    /// Makes every batch that was written before this call survive a crash.
    fn flush(&self) -> Result<()>;

    /// Answers a query from the batches written so far. It never waits for the archive.
    fn query(&self, query: &Query) -> Result<Answer>;

    /// A hint that this thread is about to ask for the [heads](Query::Head) of these rows, a few dozen at most.
    /// Together they cost less.
    fn prefetch_heads(&self, _keys: &[&Key]) {}

    /// Answers any query, with the help of the archive.
    fn query_archive(&self, query: &Query, archive: &Arc<dyn Archive>) -> Result<Answer>;

    /// A filter that stays up to date with the batches written.
    fn record_filter(&self) -> Arc<dyn RecordFilter>;

    /// Every range's saved state.
    fn recover(&self) -> Result<Vec<(RangeId, Bytes)>>;

    /// Where queries and compactions have met [damage](crate::Error::is_damage), in spans that have
    /// not been cleared since. The engine goes on with all that it can still read.
    fn damage(&self) -> Vec<Position>;
}
