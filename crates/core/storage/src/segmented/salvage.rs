//! Reading a log without opening it, and copying what is left of one to a new log.

use std::mem;

use parking_lot::Mutex;
use tally_types::RangeId;

use super::{
    SegmentedLog,
    batch::{self, Outgoing},
    folder::Folder,
    outline::Outline,
    read::{ENTRIES_PER_STEP, Reader},
    recovery,
    sector::SECTOR,
};
use crate::{Entry, Result};

/// A new log that is being given the contents of another. An entry that it is not given keeps its
/// index and its term, and every read of it fails.
///
/// One range, the *record*, is written last, and only if nothing else may have been forgotten. So the log's
/// owner finds out about a loss even after a crash.
pub struct Import<'a, F: Folder> {
    log: &'a SegmentedLog<F>,
    record: RangeId,
    /// The record's outline, and its last entry.
    held_back: Option<(Outline, Option<Entry>)>,
    entries: Vec<(RangeId, Entry)>,
    bytes: usize,
}

impl<'a, F: Folder> Import<'a, F> {
    /// Begins with the outlines that the empty `log` is to have.
    pub fn new(
        log: &'a SegmentedLog<F>,
        outlines: impl IntoIterator<Item = (RangeId, Outline)>,
        record: RangeId,
    ) -> Self {
        let mut held_back = None;
        for (range, outline) in outlines {
            if range == record {
                held_back = Some((outline, None));
            } else {
                log.index.lock().change(range, |empty| *empty = outline);
            }
        }
        Self { log, record, held_back, entries: Vec::new(), bytes: 0 }
    }

    /// Takes an entry, in any order, if its range is to have one with its index and term. Of two such,
    /// the later counts.
    pub fn add(&mut self, range: RangeId, entry: Entry) -> Result<()> {
        let fits = |outline: &Outline| outline.term_at(entry.index) == Some(entry.term);
        if let Some((outline, last)) = self.held_back.as_mut().filter(|_| range == self.record) {
            if fits(outline) && entry.index == outline.last_index {
                *last = Some(entry);
            }
        } else if self.log.index.lock().outline(range).is_some_and(fits) {
            self.bytes += Outgoing::new(range, &entry).bytes() + size_of::<Entry>();
            self.entries.push((range, entry));
        }
        if self.bytes >= self.log.options.max_file_bytes / 4 { self.write() } else { Ok(()) }
    }

    fn write(&mut self) -> Result<()> {
        let (mut writer, taken) = (self.log.writer.lock(), mem::take(&mut self.entries));
        let mut entries =
            Vec::from_iter(taken.iter().map(|(range, entry)| Outgoing::new(*range, entry)));
        entries.iter().for_each(|entry| self.log.index.lock().change(entry.range, |_| {}));
        self.bytes = 0;
        self.log.write_batch(&mut writer, &mut entries)
    }

    /// Makes the log durable. It has the record if the outlines are known to be the last ones (`is_whole`),
    /// and the record's last entry was given. Returns whether that is so.
    pub fn finish(mut self, mut is_whole: bool) -> Result<bool> {
        if let Some((outline, last)) = self.held_back.take() {
            is_whole &= last.is_some() || !outline.has(outline.last_index);
            if is_whole {
                self.log.index.lock().change(self.record, |empty| *empty = outline);
                self.entries.extend(last.map(|entry| (self.record, entry)));
            }
        }
        self.write().map(|()| is_whole)
    }

    /// Copies all that can be read of the log in `damaged` to the empty `log`. Returns as
    /// [`Self::finish`] does.
    pub fn salvage(
        damaged: &impl Folder,
        log: &'a SegmentedLog<F>,
        record: RangeId,
    ) -> Result<bool> {
        let found = recovery::examine(damaged)?;
        let (outlines, index) = (found.index.outlines(), Mutex::new(found.index));
        let (mut import, mut reader) =
            (Self::new(log, outlines.clone(), record), Reader::new(damaged, &index));
        for (range, outline) in outlines {
            let indexes = outline.base.index + 1..=outline.last_index;
            let located = Vec::from_iter(indexes.filter_map(|it| index.lock().locate(range, it)));
            for step in located.chunks(ENTRIES_PER_STEP) {
                reader.prefetch(step)?;
                for location in step {
                    reader.read(*location)?.map_or(Ok(()), |entry| import.add(range, entry))?;
                }
            }
        }
        import.finish(found.doubt.is_none())
    }
}

impl<F: Folder> SegmentedLog<F> {
    /// How many of its entries are lost.
    pub fn lost_entries(&self) -> usize {
        self.index.lock().lost_entries()
    }

    /// Shows `visit` each entry that can be read in at least the newest `bytes` of a log, even those that
    /// have since been dropped. It changes no file.
    pub fn peek(
        folder: &F,
        mut bytes: usize,
        mut visit: impl FnMut(RangeId, &Entry) -> Result<()>,
    ) -> Result<()> {
        for segment in recovery::list(folder)?.1.iter().rev() {
            let sectors = recovery::read_segment(folder, segment)?;
            let end = recovery::walk(segment, &sectors, |_, batch| {
                for change in batch.into_iter().flat_map(|(_, changes)| changes) {
                    for (index, offsets) in change.entries {
                        if let Some(entry) = sectors.payload(offsets) {
                            visit(change.range, &batch::decode_entry(index, entry)?)?;
                        }
                    }
                }
                Ok(())
            })?;
            let Some(left) = bytes.checked_sub(end * SECTOR) else { break };
            bytes = left;
        }
        Ok(())
    }
}
