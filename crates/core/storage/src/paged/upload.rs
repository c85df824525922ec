//! Copying a slice of history to the archive.
//!
//! The runs are read twice: once to see how much of the slice fits in a file, and once to write that
//! file. So the engine holds one page at a time.

use std::sync::Arc;

use bytes::Bytes;
use tally_types::{
    ArchiveFault, Key, Position, Span, Timestamp, is_collected,
    testhooks::{Bug, planted, reached},
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    cursor::{Merge, Wanted},
    page::{Entry, PageWriter},
    scan::Flow,
    view::{View, after},
};
use crate::{Answer, ArchiveFile, Digest, Result, Slice};

/// A file's pages, in the making.
struct Pages<'a> {
    /// Takes each page that is full, unless they are only being counted.
    take: Option<&'a mut dyn FnMut(Bytes)>,
    full: usize,
    open: PageWriter,
    page_bytes: usize,
}

impl<'a> Pages<'a> {
    fn new(page_bytes: usize, take: Option<&'a mut dyn FnMut(Bytes)>) -> Self {
        Self { take, full: 0, open: PageWriter::default(), page_bytes }
    }

    fn add(&mut self, key: &[u8], entry: Entry) {
        self.open.add(key, entry);
        if self.open.bytes() >= self.page_bytes {
            self.end_page();
        }
    }

    /// Returns how many pages there now are.
    fn end_page(&mut self) -> u32 {
        if self.open.bytes() > 0 {
            let page = self.open.finish();
            if let Some(take) = &mut self.take {
                take(page);
            }
            self.full += 1;
        }
        self.full as u32
    }
}

/// Whether a slice should end with a checkpoint.
#[derive(Clone, Copy, PartialEq)]
enum Due {
    No,
    WithHistory,
    /// Even if nothing happened in it, and the checkpoint is all that its file has.
    Regardless,
}

impl View {
    /// Stages as much of a slice as fills one file, and checks the copy by reading it back.
    pub fn upload(&self, id: u64, slice: &Slice) -> Result<Answer> {
        let (archive, mut slice) = (self.archive()?, slice.clone());
        let new_pages = || Pages::new(self.options.archive_page_bytes, None);
        let (mut pages, mut checkpoint) = (new_pages(), new_pages());
        slice.span.end = self.add_history(&slice, &mut pages)?;
        let due = self.checkpoint_due(&slice.span);
        if (due == Due::Regardless || (due == Due::WithHistory && pages.end_page() > 0))
            && let Some(end) = self.add_checkpoint(&slice, &mut checkpoint)?
        {
            reached("slice cut by its checkpoint");
            (slice.span.end, pages) = (end, new_pages());
            self.add_history(&slice, &mut pages)?;
        }
        let (history_pages, checkpoint_pages) = (pages.end_page(), checkpoint.end_page());
        if history_pages == 0 && (due != Due::Regardless || checkpoint_pages == 0) {
            return Ok(Answer::Uploaded { slice: slice.into(), file: None });
        }
        self.check_archive()?;
        let digest = Digest::default();
        let mut file = ArchiveFile { id, slice, history_pages, checkpoint_pages, digest };
        let (mut writer, mut written, mut read) = (archive.create(&file), 0, 0);
        self.pages_of(&file, &mut |page| {
            written = xxh3_64_with_seed(&page, written);
            writer.add(page);
        })?;
        file.digest = writer.stage()?;
        if !planted(Bug::UnverifiedUpload) {
            archive.read_staged(&file, &mut |page| read = xxh3_64_with_seed(&page, read))?;
            if read != written {
                reached("upload read back wrong");
                return Err(ArchiveFault::Damaged.into());
            }
        }
        self.refuse_second_copy(&file.slice)?;
        Ok(Answer::Uploaded { slice: file.slice.clone().into(), file: Some(Arc::new(file)) })
    }

    /// Before a span's first file, nothing shows that its survey was of the store that has now taken the
    /// upload. It may have seen a directory that was not yet mounted, so it is made again.
    fn refuse_second_copy(&self, slice: &Slice) -> Result<()> {
        let mut own = self.layout.partitions().iter().filter(|it| it.span.overlaps(&slice.span));
        if own.any(|it| it.catalog.indexes.is_empty() && it.catalog.recent.is_empty())
            && self
                .archive()?
                .list(slice.after)?
                .iter()
                .any(|it| it.slice.span.overlaps(&slice.span))
        {
            return Err(ArchiveFault::Unreachable.into());
        }
        Ok(())
    }

    /// Gives `take` the pages of a file. They are right only if the runs have all of its slice.
    pub fn pages_of(&self, file: &ArchiveFile, take: &mut dyn FnMut(Bytes)) -> Result<()> {
        let mut history = Pages::new(self.options.archive_page_bytes, Some(take));
        self.add_history(&file.slice, &mut history)?;
        history.end_page();
        if file.checkpoint_pages > 0 {
            let mut checkpoint = Pages { full: 0, ..history };
            self.add_checkpoint(&file.slice, &mut checkpoint)?;
            checkpoint.end_page();
        }
        Ok(())
    }

    /// Publishes a staged file, or finds that it is lost.
    pub fn publish(&self, file: &ArchiveFile) -> Result<Answer> {
        self.check_archive()?;
        match self.archive()?.publish(file) {
            Err(ArchiveFault::Damaged) => self.repair(file).map(|()| Answer::Repaired),
            published => Ok(Answer::Published(published?)),
        }
    }

    /// Answers [`Query::ListFiles`](crate::Query::ListFiles).
    pub fn list_published(&self, pieces: &[(Span, Timestamp)]) -> Result<Answer> {
        let is_beyond = |slice: &Slice| {
            pieces.iter().any(|(span, after)| slice.through > *after && slice.span.overlaps(span))
        };
        // A listing of the wrong place would show nothing.
        self.check_archive()?;
        let after = pieces.iter().map(|(_, after)| *after).min().unwrap_or(Timestamp::MAX);
        let mut listed = self.archive()?.list(after)?;
        listed.retain(|file| is_beyond(&file.slice));
        Ok(Answer::Listed(listed))
    }

    /// Fails unless the store has the newest file that this engine knows of. That stops a node
    /// from archiving to a place of its own: a wrong URL, or a directory that is not mounted.
    fn check_archive(&self) -> Result<()> {
        let Some(newest) = self.newest_file() else { return Ok(()) };
        Ok(self.archive()?.check_exists(newest)?)
    }

    fn newest_file(&self) -> Option<&ArchiveFile> {
        let catalogs = self.layout.partitions().iter().map(|partition| &partition.catalog);
        let lasts = catalogs.filter_map(|catalog| {
            let indexed = catalog.indexes.iter().filter_map(|index| index.files().last());
            indexed.chain(&catalog.recent).next_back()
        });
        lasts.max_by_key(|file| file.slice.through).map(Arc::as_ref)
    }

    /// Adds the slice's entries until the file is full, and returns where it stopped. That is
    /// between two keys, unless one row's history would make the file twice too large.
    fn add_history(&self, slice: &Slice, pages: &mut Pages) -> Result<Position> {
        let wanted = Wanted { from: slice.after.next(), through: slice.through, ..Wanted::ALL };
        let (mut last_key, mut end) = (Vec::new(), None);
        self.walk(&slice.span, wanted, |key, entry, _| {
            let (filled, is_new_key) = (pages.full, last_key != key);
            if filled >= self.options.archive_file_pages * if is_new_key { 1 } else { 2 } {
                reached("slice cut into several files");
                let start = Position::of(Key::new(key));
                end = Some(if is_new_key { start } else { Position { at: entry.at(), ..start } });
                return Flow::Break(());
            }
            if !is_collected(key) {
                key.clone_into(&mut last_key);
                pages.add(key, entry);
            }
            Flow::Continue(())
        })?;
        Ok(end.unwrap_or_else(|| slice.span.end.clone()))
    }

    /// As with epochs, a checkpoint is due once the history since the last is several times as
    /// large. That bounds both what checkpoints cost, and what a read of the past goes through.
    /// It is also due after many small slices, since such a read has to open them all.
    fn checkpoint_due(&self, span: &Span) -> Due {
        let Some(start) = whole_rows(span).map(|rows| rows.start) else { return Due::No };
        let files: Vec<_> = self.layout.find(&start.key, start.at).catalog.files(span).collect();
        let has_start =
            |it: &ArchiveFile| it.checkpoint_pages > 0 && it.slice.span.contains(&start);
        let last = files.iter().filter(|it| has_start(it)).map(|it| it.slice.through).max();
        let last = last.unwrap_or_default();
        // A large checkpoint lies in several files.
        let (mut since, mut size, mut slices) = (1, 0, 0);
        for file in files {
            if file.slice.through > last {
                since += u64::from(file.history_pages);
                slices += usize::from(file.slice.span.contains(&start));
            } else if file.slice.through == last {
                size += u64::from(file.checkpoint_pages);
            }
        }
        if slices >= self.max_archived_pages() {
            Due::Regardless
        } else if since >= self.options.epoch_ratio * size {
            Due::WithHistory
        } else {
            Due::No
        }
    }

    /// Adds the rows as they stood at the slice's end. If those fill a file, returns where it stopped.
    fn add_checkpoint(&self, slice: &Slice, pages: &mut Pages) -> Result<Option<Position>> {
        let Some(rows) = whole_rows(&slice.span) else { return Ok(None) };
        let mut last_row = None::<Vec<u8>>;
        for (partition, part) in self.layout.within(&rows).filter(|it| !it.0.is_collected()) {
            let runs = self.runs_as_of(partition, None, slice.through);
            let mut merge = Merge::open(&runs, &part, Wanted::heads_at(slice.through))?;
            while let Some(newest) = merge.peek() {
                // A row that lies in several partitions has its newest version in the first.
                if last_row.as_deref() != Some(newest.key()) {
                    if pages.full >= self.options.archive_file_pages {
                        return Ok(Some(Position::of(Key::new(newest.key()))));
                    }
                    newest.key().clone_into(last_row.get_or_insert_default());
                    pages.add(newest.key(), Entry::head(newest.time(), newest.row()));
                }
                merge.skip_row()?;
            }
        }
        Ok(None)
    }
}

/// What is left of `span` without the rows whose history it cuts.
pub fn whole_rows(span: &Span) -> Option<Span> {
    let is_cut = span.start != Position::of(span.start.key.clone());
    let start = if is_cut { after(&span.start.key) } else { span.start.clone() };
    Span { start, end: Position::of(span.end.key.clone()) }.within(span)
}
