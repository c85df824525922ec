//! Reading what has been evicted.
//!
//! A file's history is read as one more run, and its checkpoint as another, so the usual cursors
//! and merges serve. Whatever is both on the disk and in a file lies at one position, and a merge
//! sees it once.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use tally_types::{Key, Position, Record, Span, Timestamp, Version, testhooks::reached, wire};

use super::{
    cursor::Wanted,
    layout::Partition,
    run::{Kind, Page, Run},
    table::Table,
    upload::whole_rows,
    view::{View, record_in, row_from, versions_in},
};
use crate::{Archive, ArchiveFile, Error, Result};

/// How many pages a scan fetches at once, from all its files together.
const READ_AHEAD_PAGES: usize = 16;
/// Fetching a page takes as long as going over many more entries than this on the disk.
const ENTRIES_PER_PAGE: usize = 512;

/// The blocks of a file's history or of its checkpoint: the file's pages, and an index of them.
pub struct ArchivedBlocks {
    archive: Arc<dyn Archive>,
    file: Arc<ArchiveFile>,
    pages: std::ops::Range<u32>,
    /// How many pages are fetched at once.
    ahead: u32,
}

impl ArchivedBlocks {
    pub const INDEX: u32 = u32::MAX;

    pub fn read(&self, block: u32) -> Result<Bytes> {
        if block != Self::INDEX {
            self.archive.read_ahead(&self.file, block..self.pages.end.min(block + self.ahead))?;
            return Ok(self.archive.page(&self.file, block)?);
        }
        let starts = self.archive.page_starts(&self.file)?;
        let page = |block: u32| {
            let first = starts[block as usize].clone();
            Page { first, block, bytes: 0, oldest_version: Timestamp::ZERO }
        };
        Ok(wire::encode(&self.pages.clone().map(page).collect::<Vec<_>>()).into())
    }
}

impl View {
    /// The archive, if this query runs on a thread that may wait for it.
    pub fn archive(&self) -> Result<&Arc<dyn Archive>> {
        self.archive.as_ref().ok_or(Error::NeedsArchive)
    }

    /// A file's history or its checkpoint. Nothing is read yet.
    fn run_of(&self, file: &Arc<ArchiveFile>, kind: Kind) -> Result<Arc<Run>> {
        self.run_reading_ahead(file, kind, 1)
    }

    fn run_reading_ahead(
        &self,
        file: &Arc<ArchiveFile>,
        kind: Kind,
        ahead: u32,
    ) -> Result<Arc<Run>> {
        let ArchiveFile { slice, history_pages, checkpoint_pages, .. } = &**file;
        let (pages, oldest) = match kind {
            Kind::Checkpoint => (*history_pages..history_pages + checkpoint_pages, Timestamp::ZERO),
            _ => (0..*history_pages, slice.after.next()),
        };
        let (archive, file) = (Arc::clone(self.archive()?), Arc::clone(file));
        let table = Table::archived(ArchivedBlocks { archive, file, pages, ahead });
        Ok(Run::archived(table, kind, slice.span.start.clone(), oldest..=slice.through))
    }

    /// Looks in the archive for a record, if the index of ids says that it may be there.
    pub fn archived_record(&self, partition: &Partition, key: &Key) -> Result<Option<Record>> {
        for index in partition.catalog.indexes.iter().rev() {
            for moment in index.moments_of(key)? {
                let files = partition.catalog.files(&partition.span).filter(|file| {
                    let slice = &file.slice;
                    slice.after < moment && moment <= slice.through && slice.span.contains_key(key)
                });
                for file in files {
                    if let Some(record) = record_in(&*self.run_of(file, Kind::History)?, key)? {
                        reached("record found in the archive");
                        return Ok(Some(record));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Completes a read of `part`, which lies within one row. The partition's own runs have given
    /// `found` its versions from `first` on, and it is to have `limit` in all.
    #[inline]
    pub fn add_archived_versions(
        &self,
        (partition, part): (&Partition, &Span),
        (first, limit): (usize, usize),
        found: &mut Vec<Version>,
    ) -> Result<()> {
        let evicted = partition.catalog.progress.evicted_through;
        let above = if part.end.key == part.start.key { part.end.at } else { Timestamp::ZERO };
        if evicted <= above {
            return Ok(());
        }
        let certain = first + found[first..].partition_point(|it| it.head.written > evicted);
        if certain >= limit {
            return Ok(());
        }
        let mut from = Position { at: part.start.at.min(evicted), ..part.start.clone() };
        if partition.span.start <= Position::of(from.key.clone()) {
            // Whatever has been evicted is older than this version.
            let Some(kept) = self.kept_version(partition, &from.key)? else { return Ok(()) };
            if kept <= above || (kept <= from.at && certain + 1 >= limit) {
                return Ok(());
            }
            from.at = from.at.min(kept);
        }
        let part = Span { start: from, end: part.end.clone() };
        let mut all = found.split_off(certain);
        all.extend(self.archived_versions(partition, part, above, limit - certain)?);
        all.sort_by_key(|version| Reverse(version.head.written));
        all.dedup_by_key(|version| version.head.written);
        found.extend(all.into_iter().take(limit - certain));
        Ok(())
    }

    /// When a row was last written, as of the moment through which the partition has evicted.
    fn kept_version(&self, partition: &Partition, key: &Key) -> Result<Option<Timestamp>> {
        let (at, hash) = (partition.catalog.progress.evicted_through, self.options.hash(key));
        let (runs, mut kept) = (self.runs_as_of(partition, Some(hash), at), Vec::new());
        if let Some(part) = row_from(key, at).within(&partition.span) {
            versions_in(&runs, &part, hash, Timestamp::ZERO, 1, &mut kept)?;
        }
        Ok(kept.pop().map(|version| version.head.written))
    }

    /// Up to `limit` of the versions in `part` that the files have, newest first. A checkpoint
    /// tells when the row was last written, and so which files to skip.
    fn archived_versions(
        &self,
        partition: &Partition,
        mut part: Span,
        above: Timestamp,
        limit: usize,
    ) -> Result<Vec<Version>> {
        let (row, mut found) = (row_from(&part.start.key, Timestamp::MAX), Vec::new());
        let mut files: Vec<_> = partition.catalog.files(&part).cloned().collect();
        // Files that cut the row's history each have only a part of their interval.
        files.sort_by_key(|file| {
            let (start, through) = (&file.slice.span.start, file.slice.through);
            Reverse(if start.key == row.start.key { start.at.min(through) } else { through })
        });
        for file in files {
            let slice = &file.slice;
            if slice.after >= part.start.at || slice.through <= above {
                continue;
            }
            let has_row = whole_rows(&slice.span).is_some_and(|it| it.contains(&row.start));
            if has_row && file.checkpoint_pages > 0 && slice.through <= part.start.at {
                let (checkpoint, mut head) = ([self.run_of(&file, Kind::Checkpoint)?], Vec::new());
                versions_in(&checkpoint, &row, 0, Timestamp::ZERO, 1, &mut head)?;
                part.start.at = head.pop().map_or(Timestamp::ZERO, |head| head.head.written);
            }
            if slice.after < part.start.at {
                reached("versions read from the archive");
                let history = [self.run_of(&file, Kind::History)?];
                versions_in(&history, &part, 0, above, limit, &mut found)?;
                let oldest = found.last().map_or(Timestamp::MAX, |it| it.head.written.previous());
                part.start.at = part.start.at.min(oldest);
            }
            if found.len() >= limit {
                break;
            }
        }
        Ok(found)
    }

    /// How far into `span` one query may go over the wanted entries that have been evicted. The
    /// bound is on pages, since each is a trip to the store, however few of its entries are wanted.
    pub fn end_of_archived_step(&self, span: &Span, wanted: Wanted) -> Result<Position> {
        let mut files = Vec::new();
        for (partition, part) in self.layout.within(span) {
            let through = wanted.through.min(partition.catalog.progress.evicted_through);
            let is_read = |it: &&Arc<ArchiveFile>| {
                it.slice.after < through && wanted.from <= through.min(it.slice.through)
            };
            files.extend(partition.catalog.files(&part).filter(is_read).cloned());
        }
        files.sort_by(|a, b| a.slice.span.start.cmp(&b.slice.span.start));
        let max_pages = (self.options.scan_step / ENTRIES_PER_PAGE).max(8);
        let (mut starts, mut end) = (BTreeSet::new(), span.end.clone());
        for file in files {
            if file.slice.span.start >= end {
                break;
            }
            let all = self.archive()?.page_starts(&file)?;
            let inside = |start: &&Position| span.start < **start && **start < end;
            starts.extend(all.iter().take(file.history_pages as usize).filter(inside).cloned());
            while starts.len() >= max_pages {
                end = starts.pop_last().expect("there are some");
            }
        }
        Ok(end)
    }

    /// Adds the runs that have what the partition has evicted of the wanted entries, at the start
    /// of `part`. Returns the position up to which they have.
    pub fn add_archived_history(
        &self,
        (partition, part): (&Partition, &Span),
        wanted: Wanted,
        runs: &mut Vec<Arc<Run>>,
    ) -> Result<Position> {
        self.add_archived(partition, part, wanted, false, runs)
    }

    /// The same for the runs that say how the rows stood at `at`. `part` begins with a whole row.
    pub fn add_archived_as_of(
        &self,
        (partition, part): (&Partition, &Span),
        at: Timestamp,
        runs: &mut Vec<Arc<Run>>,
    ) -> Result<Position> {
        if at >= partition.catalog.progress.evicted_through {
            return Ok(part.end.clone());
        }
        self.add_archived(partition, part, Wanted::versions_through(at), true, runs)
    }

    fn add_archived(
        &self,
        partition: &Partition,
        part: &Span,
        wanted: Wanted,
        ends_at_checkpoint: bool,
        runs: &mut Vec<Arc<Run>>,
    ) -> Result<Position> {
        let through = wanted.through.min(partition.catalog.progress.evicted_through);
        let mut end = &part.end;
        if wanted.from > through {
            return Ok(end.clone());
        }
        let files = partition.catalog.files(part);
        let mut files: Vec<_> = files
            .filter(|it| it.slice.after < through && wanted.from <= it.slice.through)
            .collect();
        files.sort_by_key(|file| Reverse(file.slice.through));
        let mut chosen = Vec::new();
        for file in files {
            let slice = &file.slice;
            if slice.span.start > part.start {
                end = end.min(&slice.span.start);
                continue;
            }
            end = end.min(&slice.span.end);
            if ends_at_checkpoint && file.checkpoint_pages > 0 && slice.through <= wanted.through {
                reached("scan from an archived checkpoint");
                chosen.push((file, Kind::Checkpoint));
                break;
            }
            reached("scan of archived history");
            chosen.push((file, Kind::History));
        }
        let ahead = (READ_AHEAD_PAGES / chosen.len().max(1)) as u32;
        for (file, kind) in chosen {
            runs.push(self.run_reading_ahead(file, kind, ahead)?);
        }
        Ok(end.clone())
    }
}
