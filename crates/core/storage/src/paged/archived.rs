//! Reading what has been evicted.
//!
//! A file's history is read as one more run, and its checkpoint as another, so the usual cursors
//! and merges serve. Whatever is both on the disk and in a file lies at one position, and a merge
//! sees it once.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use tally_types::{
    COLLECTED_PREFIX, Head, Key, Position, Record, Scanned, Span, Timestamp, Version, is_collected,
    testhooks::reached, wire,
};

use super::{
    cursor::{Merge, Wanted},
    layout::Partition,
    run::{Kind, Page, Run},
    table::Table,
    upload::whole_rows,
    view::{View, after, record_in, row_from, versions_in},
};
use crate::{Answer, Archive, ArchiveFile, Error, Result};

/// How many pages a scan fetches at once, from all its files together.
const READ_AHEAD_PAGES: usize = 16;
/// How many files a read of one row fetches from at once, at most.
const READ_AHEAD_FILES: usize = 16;
/// Fetching a page takes as long as going over many more entries than this on the disk.
const ENTRIES_PER_PAGE: usize = 512;
/// Opening a file takes about as long as reading this many more of its pages.
const PAGES_PER_FILE: usize = 4;

/// The blocks of a file's history or of its checkpoint: the file's pages, and an index of them.
pub struct ArchivedBlocks {
    archive: Arc<dyn Archive>,
    file: Arc<ArchiveFile>,
    pages: std::ops::Range<u32>,
    reading: Reading,
}

/// What a run's reader wants of it.
enum Reading {
    /// The entries of one key.
    Key(Key),
    /// Whole pages, of which this many are fetched at once.
    Pages(u32),
}

impl ArchivedBlocks {
    pub const INDEX: u32 = u32::MAX;

    pub fn read(&self, block: u32) -> Result<Bytes> {
        if block != Self::INDEX {
            let only = match &self.reading {
                Reading::Key(key) => Some(key),
                Reading::Pages(ahead) => {
                    self.archive
                        .read_ahead(&self.file, block..self.pages.end.min(block + ahead))?;
                    None
                }
            };
            return Ok(self.archive.page(&self.file, block, only)?);
        }
        let starts = self.archive.page_starts(&self.file)?;
        let page = |block: u32| {
            let first = starts[block as usize].clone();
            Page { first, block, bytes: 0, oldest_version: Timestamp::ZERO }
        };
        let mut pages = self.pages.clone();
        if let Reading::Key(key) = &self.reading {
            let own = &starts[pages.start as usize..pages.end as usize];
            let first = own.partition_point(|start| start.key < *key).saturating_sub(1);
            let end = own.partition_point(|start| start.key <= *key).max(1).min(own.len());
            pages = pages.start + first as u32..pages.start + end as u32;
        }
        Ok(wire::encode(&pages.map(page).collect::<Vec<_>>()).into())
    }
}

impl View {
    /// The archive, if this query runs on a thread that may wait for it.
    pub fn archive(&self) -> Result<&Arc<dyn Archive>> {
        self.archive.as_ref().ok_or(Error::NeedsArchive)
    }

    /// A file's history, for a reader that wants many of its pages.
    pub fn whole_history_of(&self, file: &Arc<ArchiveFile>) -> Result<Arc<Run>> {
        self.run_of(file, Kind::History, Reading::Pages(READ_AHEAD_PAGES as u32))
    }

    /// A file's history or its checkpoint. Nothing is read yet.
    fn run_of(&self, file: &Arc<ArchiveFile>, kind: Kind, reading: Reading) -> Result<Arc<Run>> {
        let ArchiveFile { slice, history_pages, checkpoint_pages, .. } = &**file;
        let (pages, oldest) = match kind {
            Kind::Checkpoint => (*history_pages..history_pages + checkpoint_pages, Timestamp::ZERO),
            _ => (0..*history_pages, slice.after.next()),
        };
        let (archive, file) = (Arc::clone(self.archive()?), Arc::clone(file));
        let table = Table::archived(ArchivedBlocks { archive, file, pages, reading });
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
                    let run = self.run_of(file, Kind::History, Reading::Key(key.clone()))?;
                    if let Some(record) = record_in(&run, key)? {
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
            let logged_from = kept.row.and_then(|row| row.reserved.logged_from());
            // No eviction drops the log of its reservations.
            if logged_from.is_some_and(|oldest| oldest <= above.next()) {
                return Ok(());
            }
            let kept = kept.written;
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

    /// A row as of the moment through which the partition has evicted.
    fn kept_version(&self, partition: &Partition, key: &Key) -> Result<Option<Head>> {
        let (at, hash) = (partition.catalog.progress.evicted_through, self.options.hash(key));
        let (runs, mut kept) = (self.runs_as_of(partition, Some(hash), at), Vec::new());
        if let Some(part) = row_from(key, at).within(&partition.span) {
            versions_in(&runs, &part, hash, Timestamp::ZERO, 1, &mut kept)?;
        }
        Ok(kept.pop().map(|version| version.head))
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
        files.retain(|file| file.slice.through > above);
        let run_of = |file, kind| self.run_of(file, kind, Reading::Key(row.start.key.clone()));
        // Each file that does not finish the read doubles how many are fetched at once.
        let (mut fetched, mut at_once) = (0, 1);
        for (place, file) in files.iter().enumerate() {
            let slice = &file.slice;
            if slice.after >= part.start.at {
                continue;
            }
            let has_row = whole_rows(&slice.span).is_some_and(|it| it.contains(&row.start));
            if has_row && file.checkpoint_pages > 0 && slice.through <= part.start.at {
                let (checkpoint, mut head) = ([run_of(file, Kind::Checkpoint)?], Vec::new());
                versions_in(&checkpoint, &row, 0, Timestamp::ZERO, 1, &mut head)?;
                part.start.at = head.pop().map_or(Timestamp::ZERO, |head| head.head.written);
            }
            if slice.after < part.start.at {
                reached("versions read from the archive");
                if place >= fetched {
                    fetched = files.len().min(place + at_once);
                    at_once = READ_AHEAD_FILES.min(2 * at_once);
                    let ahead = Vec::from_iter(files[place..fetched].iter().map(Arc::as_ref));
                    self.archive()?.read_row_ahead(&ahead, &part.start)?;
                }
                let history = [run_of(file, Kind::History)?];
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

    /// How many of the archive's pages one step of a scan reads, beyond the first of each file.
    pub fn max_archived_pages(&self) -> usize {
        (self.options.scan_step / ENTRIES_PER_PAGE).max(8)
    }

    /// How many slices one step of a scan merges.
    pub fn max_slices(&self) -> usize {
        (self.max_archived_pages() / PAGES_PER_FILE).max(4)
    }

    /// The files that have what has been evicted of the wanted entries.
    fn evicted_files(&self, span: &Span, wanted: Wanted) -> Vec<Arc<ArchiveFile>> {
        let mut files = Vec::new();
        for (partition, part) in self.layout.within(span) {
            let through = wanted.through.min(partition.catalog.progress.evicted_through);
            let is_read = |it: &&Arc<ArchiveFile>| {
                it.slice.after < through && wanted.from <= through.min(it.slice.through)
            };
            files.extend(partition.catalog.files(&part).filter(is_read).cloned());
        }
        files
    }

    /// The answer to a scan that has to be made one period at a time, if it has. Periods are only for
    /// keys whose whole history is kept.
    pub fn periods(&self, span: &Span, wanted: Wanted) -> Option<Answer> {
        let files = self.evicted_files(span, wanted);
        let ends = files.iter().map(|file| file.slice.through.min(wanted.through));
        let mut ends = BTreeSet::from_iter(ends);
        ends.pop_last();
        let most = self.max_slices();
        let ends: Vec<_> = ends.into_iter().skip(most - 1).step_by(most).collect();
        if ends.is_empty() || is_collected(&span.start.key) {
            return None;
        }
        reached("scan cut into periods");
        let next = Span::of_prefix(COLLECTED_PREFIX).within(span).map(|it| it.start);
        Some(Answer::Scanned { result: Scanned::Periods(ends), next })
    }

    /// How far into `span` one query may go over the wanted entries that have been evicted. The
    /// bound is on pages, since each is a trip to the store, however few of its entries are wanted.
    pub fn end_of_archived_step(&self, span: &Span, wanted: Wanted) -> Result<Position> {
        let mut files = self.evicted_files(span, wanted);
        if is_collected(&span.start.key) && !files.is_empty() {
            return Ok(Span::of_prefix(COLLECTED_PREFIX).end.min(span.end.clone()));
        }
        files.sort_by(|a, b| a.slice.span.start.cmp(&b.slice.span.start));
        let max_pages = self.max_archived_pages();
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
        let (chosen, end) = choose_files(partition, part, wanted, false);
        self.add_runs(&chosen, runs).map(|()| end)
    }

    /// The same for the runs that say how the rows stood at `at`. `part` begins with a whole row. It
    /// stops after the row at which the `pages` have been used up.
    pub fn add_archived_as_of(
        &self,
        (partition, part): (&Partition, &Span),
        at: Timestamp,
        pages: &mut usize,
        runs: &mut Vec<Arc<Run>>,
    ) -> Result<Position> {
        let evicted = partition.catalog.progress.evicted_through;
        if at >= evicted {
            return Ok(part.end.clone());
        }
        // The disk has every row. Where there are only records, no checkpoint ends the search.
        let kept = self.runs_as_of(partition, None, evicted);
        let rows = Merge::open(&kept, part, Wanted::versions_through(evicted))?;
        let first = rows.peek().map_or(part.end.clone(), |row| Position::of(Key::new(row.key())));
        if first > part.start {
            return Ok(first);
        }
        let (chosen, mut end) = choose_files(partition, part, Wanted::versions_through(at), true);
        let mut starts = Vec::new();
        for (file, kind) in &chosen {
            let all = self.archive()?.page_starts(file)?;
            let (history, checkpoint) = all.split_at(file.history_pages as usize);
            let read = if *kind == Kind::Checkpoint { checkpoint } else { history };
            starts.extend(read.iter().filter(|it| part.start < **it && **it < end).cloned());
        }
        starts.sort();
        if let Some(last) = starts.get(*pages) {
            end = end.min(after(&last.key));
        }
        *pages = pages.saturating_sub(starts.len() + chosen.len());
        self.add_runs(&chosen, runs).map(|()| end)
    }

    fn add_runs(
        &self,
        chosen: &[(Arc<ArchiveFile>, Kind)],
        runs: &mut Vec<Arc<Run>>,
    ) -> Result<()> {
        let ahead = (READ_AHEAD_PAGES / chosen.len().max(1)) as u32;
        for (file, kind) in chosen {
            runs.push(self.run_of(file, *kind, Reading::Pages(ahead))?);
        }
        Ok(())
    }
}

/// What to read of which files at the start of `part`, newest first, and how far that holds.
fn choose_files(
    partition: &Partition,
    part: &Span,
    wanted: Wanted,
    ends_at_checkpoint: bool,
) -> (Vec<(Arc<ArchiveFile>, Kind)>, Position) {
    let through = wanted.through.min(partition.catalog.progress.evicted_through);
    let (mut chosen, mut end) = (Vec::new(), &part.end);
    if wanted.from > through {
        return (chosen, end.clone());
    }
    let files = partition.catalog.files(part);
    let mut files: Vec<_> =
        files.filter(|it| it.slice.after < through && wanted.from <= it.slice.through).collect();
    files.sort_by_key(|file| Reverse(file.slice.through));
    for file in files {
        let slice = &file.slice;
        if slice.span.start > part.start {
            end = end.min(&slice.span.start);
            continue;
        }
        end = end.min(&slice.span.end);
        if ends_at_checkpoint && file.checkpoint_pages > 0 && slice.through <= wanted.through {
            reached("scan from an archived checkpoint");
            chosen.push((Arc::clone(file), Kind::Checkpoint));
            break;
        }
        reached("scan of archived history");
        chosen.push((Arc::clone(file), Kind::History));
    }
    (chosen, end.clone())
}
