//! Writing batches, and beginning segments.

use std::{mem, sync::atomic::Ordering::Relaxed};

use super::{
    PREFETCH_GROUP, SegmentedLog,
    batch::{Outgoing, PRELUDE_BYTES, Prelude},
    folder::{self, Access, File, FileKind, Folder, PAGE, Pages},
    index::Place,
    manifest::{Manifest, Segment, SegmentFile},
    sector::{self, PAYLOAD, SECTOR},
};
use crate::{Error, Result};

/// A new file is filled in writes of this size, so that the log's own never wait for much of it.
const FILL_BYTES: usize = 256 << 10;
/// An entry is fetched this many places before it is copied.
const PREFETCH_DISTANCE: usize = 6;

pub struct Writer<File> {
    pub manifest: Manifest,
    /// The newest segment, once this process has begun one.
    head: Option<Head<File>>,
    next_file: u32,
    changes: Vec<u8>,
    pages: Pages,
    /// After a write has failed, nothing is known of the sectors that it was for.
    failure: Option<String>,
}

struct Head<File> {
    copies: Vec<File>,
    file: SegmentFile,
    /// The sector at which the next batch starts.
    end: usize,
}

impl<File> Writer<File> {
    pub fn new(manifest: Manifest, next_file: u32) -> Self {
        let (changes, pages) = Default::default();
        Self { manifest, head: None, next_file, changes, pages, failure: None }
    }

    /// Fails if any write has.
    pub fn check(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), |why| Err(Error::Io(why)))
    }

    /// Refuses all writes from now on, if `result` is a failure.
    pub fn note(&mut self, result: Result<()>) -> Result<()> {
        result.inspect_err(|error| _ = self.failure.get_or_insert_with(|| error.to_string()))
    }

    /// How much of the newest segment has been written.
    pub fn head_bytes(&self) -> usize {
        self.head.as_ref().map_or(0, |head| head.end * SECTOR)
    }

    /// Names a new file of at least this size.
    pub fn new_file(&mut self, bytes: usize) -> SegmentFile {
        self.next_file += 1;
        SegmentFile { number: self.next_file - 1, sectors: bytes.next_multiple_of(PAGE) / SECTOR }
    }
}

impl<F: Folder> SegmentedLog<F> {
    /// Makes all changes so far durable, and takes `entries` along. Their ranges must be among those changed.
    pub(super) fn write_batch(
        &self,
        writer: &mut Writer<F::File>,
        entries: &mut Vec<Outgoing>,
    ) -> Result<()> {
        writer.check()?;
        let written = self.try_write_batch(writer, entries);
        entries.clear();
        writer.note(written)
    }

    fn try_write_batch(
        &self,
        writer: &mut Writer<F::File>,
        entries: &mut Vec<Outgoing>,
    ) -> Result<()> {
        let mut prelude = self.encode_changes(writer, entries);
        if writer.head.as_ref().is_none_or(|head| head.end + prelude.sectors > head.file.sectors) {
            self.index.lock().change_all();
            prelude = self.encode_changes(writer, entries);
            self.begin_segment(writer, prelude.sectors)?;
            prelude.sequence = writer.manifest.sequence;
        }
        let Writer { head: Some(head), changes, pages, .. } = writer else { unreachable!() };
        pages.reuse(prelude.sectors * SECTOR);
        prelude.put(pages);
        let start = sector::put(pages, PRELUDE_BYTES, changes);
        let mut end = start;
        entries.iter().take(PREFETCH_DISTANCE).for_each(Outgoing::prefetch);
        for (place, entry) in entries.iter().enumerate() {
            entries.get(place + PREFETCH_DISTANCE).into_iter().for_each(Outgoing::prefetch);
            end = entry.put(pages, end, changes);
        }
        sector::put(pages, end, &[0; PAGE][..prelude.sectors * PAYLOAD - end]);
        sector::seal_batch(pages, head.end, prelude.sequence);
        self.folder.write(&head.copies, pages, (head.end * SECTOR) as u64)?;

        let (mut index, mut offset) = (self.index.lock(), head.end * PAYLOAD + start);
        head.end += prelude.sectors;
        // The thread has slept, and may have woken on another core.
        for group in entries.chunks(PREFETCH_GROUP) {
            index.prefetch(group.iter().map(|entry| entry.range));
            for entry in group {
                let offsets = offset..offset + entry.bytes();
                offset = offsets.end;
                index.place(entry.range, entry.index, Place::new(head.file.number, offsets));
            }
        }
        if mem::take(&mut index.may_reclaim) {
            self.wants_upkeep.store(true, Relaxed);
        }
        Ok(())
    }

    fn encode_changes(&self, writer: &mut Writer<F::File>, entries: &mut Vec<Outgoing>) -> Prelude {
        let mut index = self.index.lock();
        writer.changes.clear();
        index.take_changes(entries, &mut writer.changes);
        let (change_bytes, block) = (writer.changes.len(), self.options.block_bytes / SECTOR);
        let entry_bytes: usize = entries.iter().map(Outgoing::bytes).sum();
        let sectors = (PRELUDE_BYTES + change_bytes + entry_bytes).div_ceil(PAYLOAD);
        let (sectors, sequence) = (sectors.next_multiple_of(block), writer.manifest.sequence);
        Prelude { sectors, change_bytes, sequence, digest: index.digest }
    }

    /// Closes the newest segment, and begins one that has room for so many sectors.
    fn begin_segment(&self, writer: &mut Writer<F::File>, sectors: usize) -> Result<()> {
        let (file, copies) = match self.take_free_file(writer, sectors)? {
            Some(free) => free,
            // The caller waits for this one, so it is small.
            None => {
                let roomy = (4 * sectors * SECTOR).min(self.options.max_file_bytes);
                let bytes = roomy.max(self.options.min_file_bytes).max(sectors * SECTOR);
                let file = writer.new_file(bytes);
                (file, fill(&self.folder, file)?)
            }
        };
        let mut index = self.index.lock();
        if let Some(old) = writer.head.replace(Head { copies, file, end: 0 }) {
            let usage = index.segments.get_mut(&old.file.number).expect("it is in use");
            usage.segment.end = Some(old.end);
        }
        writer.manifest.sequence += 1;
        index.add_segment(Segment { sequence: writer.manifest.sequence, file, end: None });
        index.may_reclaim = true;
        let segments = index.listing();
        drop(index);
        writer.manifest.write(&self.folder, segments)
    }

    /// Opens the largest free file, if that has so many sectors.
    fn take_free_file(
        &self,
        writer: &mut Writer<F::File>,
        sectors: usize,
    ) -> Result<Option<(SegmentFile, Vec<F::File>)>> {
        let free = &mut writer.manifest.free;
        free.sort_by_key(|file| file.sectors);
        while let Some(file) = free.pop_if(|largest| largest.sectors >= sectors) {
            let (kind, mut copies) = (FileKind::Segment(file.number), Vec::new());
            for name in kind.copies() {
                if let Some(copy) = self.folder.open(name, Access::Write)?
                    && copy.bytes()? >= (file.sectors * SECTOR) as u64
                {
                    copies.push(copy);
                }
            }
            if copies.len() == 2 {
                return Ok(Some((file, copies)));
            }
            folder::remove_both(&self.folder, kind)?;
        }
        Ok(None)
    }
}

/// Makes both copies of a file, and fills them with blank sectors. Zeros would not do, since damage can
/// leave those too.
pub fn fill<F: Folder>(folder: &F, file: SegmentFile) -> Result<Vec<F::File>> {
    let (kind, bytes) = (FileKind::Segment(file.number), file.sectors * SECTOR);
    let fill = || {
        let copies = kind.copies().into_iter().map(|name| folder.create(name, bytes as u64));
        let copies = copies.collect::<Result<Vec<_>>>()?;
        let mut pages = Pages::zeroed(FILL_BYTES.min(bytes));
        for offset in (0..bytes).step_by(FILL_BYTES) {
            let blanks = &mut pages[..FILL_BYTES.min(bytes - offset)];
            sector::seal_blanks(blanks, offset / SECTOR);
            folder.write(&copies, blanks, offset as u64)?;
        }
        Ok(copies)
    };
    fill().inspect_err(|_| drop(folder::remove_both(folder, kind)))
}
