//! The archive: an object store that takes old history off the nodes' disks (tiered storage).
//!
//! This is the engine's side of it. What the files look like is up to the [`Archive`]: to the
//! engine a file is a list of pages, each an encoded [`Changes`](crate::Changes) in order of
//! position. `range/src/archive.rs` tells how a range agrees on its files.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{ArchiveFault, Key, Position, Scanned, Span, Timestamp, wire};

/// The versions and records of one span that happened in one interval of time. Rows that
/// [are collected](tally_types::is_collected) never count.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    /// Where they lie.
    pub span: Span,
    /// They all happened after this.
    pub after: Timestamp,
    /// And none after this.
    pub through: Timestamp,
}

impl Slice {
    /// Whether some version or record could be in both.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.after < other.through && other.after < self.through && self.span.overlaps(&other.span)
    }
}

/// A file that holds one slice, and may end with a checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveFile {
    /// A random number that tells it from other uploads of the same slice.
    pub id: u64,
    /// What it holds.
    pub slice: Slice,
    /// How many pages the slice takes.
    pub history_pages: u32,
    /// How many pages follow those. If there are any, they have every row that lies wholly within
    /// the span, as it stood at the slice's end.
    pub checkpoint_pages: u32,
    /// What the archive needs to tell that the file is whole.
    pub digest: Digest,
}

impl ArchiveFile {
    /// The files that a [`ScanKind::Files`](tally_types::ScanKind::Files) has found.
    pub fn all_in(scanned: &Scanned) -> Option<Vec<Arc<Self>>> {
        let Scanned::Files(encoded) = scanned else { return None };
        wire::decode(encoded).ok()
    }

    pub(crate) fn list(files: &[&Arc<Self>]) -> Scanned {
        Scanned::Files(wire::encode(&files))
    }
}

/// A published file, as a listing of the store shows it. No log need have named it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedFile {
    /// Its id.
    pub id: u64,
    /// What it says that it holds.
    pub slice: Slice,
}

/// Asks which files have some history that the engine has [retained](crate::Write::Retain).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The id under which the history was retained.
    pub id: u64,
    /// Where it lies.
    pub span: Span,
    /// The engine knows all the files that end no later than this.
    pub after: Timestamp,
}

/// The size and the checksums of a stored file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    /// The file's size.
    pub bytes: u64,
    /// The checksum of all of it.
    pub checksum: u64,
    /// The size of its footer, which has the checksums of its pages.
    pub footer_bytes: u64,
    /// The footer's checksum.
    pub footer_checksum: u64,
}

/// The result of touching the archive.
pub type ArchiveResult<T> = Result<T, ArchiveFault>;

/// A file in the making. It takes the pages one by one, so that nobody has to hold them all.
pub trait FileWriter {
    /// Adds the next page. A failure shows only at the end.
    fn add(&mut self, page: Bytes);

    /// Stages the file.
    fn stage(self: Box<Self>) -> ArchiveResult<Digest>;

    /// Uploads a published file again, over whatever has its name. Unless the pages make the very
    /// file that the digest describes, it fails and changes nothing.
    fn replace(self: Box<Self>) -> ArchiveResult<()>;
}

/// What the engine needs of an object store. A file is first *staged*, where no reader looks, and
/// *published* once its range's log has named it. It then never moves, so a recovered cluster reads
/// the files that it [inherits](crate::Inheritance) where they are. No call returns damaged data.
pub trait Archive: Send + Sync {
    /// Begins a file. Its digest is not set yet, unless the file is being made again.
    fn create<'a>(&'a self, file: &'a ArchiveFile) -> Box<dyn FileWriter + 'a>;

    /// Reads a staged file's pages back from the store, in order, and from no cache.
    fn read_staged(&self, file: &ArchiveFile, take: &mut dyn FnMut(Bytes)) -> ArchiveResult<()>;

    /// Publishes a staged file unless that has been done, and reads it back to check its digest.
    /// Returns false if the file is neither staged nor published.
    fn publish(&self, file: &ArchiveFile) -> ArchiveResult<bool>;

    /// Fails unless the store has something by a published file's name. It asks no cache.
    fn check_exists(&self, file: &ArchiveFile) -> ArchiveResult<()>;

    /// Reads all of a published file from the store, and from no cache, and checks its digest.
    fn verify(&self, file: &ArchiveFile) -> ArchiveResult<()>;

    /// The files that have been published under this cluster's name and end after a timestamp, unless
    /// they make no sense.
    fn list(&self, after: Timestamp) -> ArchiveResult<Vec<ListedFile>>;

    /// The position at which each page of a published file begins.
    fn page_starts(&self, file: &ArchiveFile) -> ArchiveResult<Arc<[Position]>>;

    /// One page of a published file. If `only` one key is wanted, the others may be left out.
    fn page(&self, file: &ArchiveFile, page: u32, only: Option<&Key>) -> ArchiveResult<Bytes>;

    /// Says that the first of these pages is wanted now, and the rest probably next. An archive
    /// with a cache can then fetch them all at once.
    fn read_ahead(&self, _file: &ArchiveFile, _pages: Range<u32>) -> ArchiveResult<()> {
        Ok(())
    }

    /// The same for one row's history, from a position on, in each of several files.
    fn read_row_ahead(&self, _files: &[&ArchiveFile], _from: &Position) -> ArchiveResult<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<ArchiveFile>("archive-file");
        tally_specimens::stored::<tally_types::Outcome>("outcome");
        tally_specimens::stored::<Option<Vec<(tally_types::Reservation, u64)>>>("reservations");
        tally_specimens::newly_stored::<tally_types::Reservations>("reservations-or-summary");
        tally_specimens::stored::<tally_types::Item>("backup-item");
    }
}
