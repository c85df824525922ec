//! The work that no write waits for: freeing segments, copying entries forward, and making files.

use std::{mem, sync::atomic::Ordering::Relaxed};

use tally_types::RangeId;

use super::{
    SegmentedLog,
    batch::Outgoing,
    folder::{self, FileKind, Folder},
    index::{Location, Place, Usage},
    read::{ENTRIES_PER_STEP, Reader},
    sector::SECTOR,
    writer::fill,
};
use crate::{Entry, Result};

// These count files of the largest size.
/// Free files are removed while the log takes more than this. It must exceed what a busy node logs between two
/// flushes of its engine, or files would be made again and again.
const KEPT_FILES: usize = 64;
/// Closed segments may take this much, and half as much again as their live entries.
const WASTED_FILES: usize = 8;
/// Or only this much more, if some segment is nearly empty.
const CHEAPLY_WASTED_FILES: usize = 2;
/// A busy log keeps so much free, to outlast the making of more.
const SPARE_FILES: usize = 2;

/// Entries are copied forward in batches of about this size, since a write may have to wait for one.
const COPIED_BYTES: usize = 256 << 10;

impl<F: Folder> SegmentedLog<F> {
    /// Whether there may be upkeep to do. It says so once.
    pub fn wants_upkeep(&self) -> bool {
        self.wants_upkeep.swap(false, Relaxed)
    }

    /// Reclaims space, replaces damaged files, and makes files before they are needed. If the disk
    /// fails, so does the next write.
    pub fn do_upkeep(&self) {
        let reclaimed = self.reclaim();
        if reclaimed.is_err() {
            return drop(self.writer.lock().note(reclaimed));
        }
        // The log can go on in the files that it has, even if the disk has no room for more.
        while let Ok(true) = self.add_spare_file() {}
    }

    pub(super) fn reclaim(&self) -> Result<()> {
        self.free_dead_segments()?;
        // What is copied may fill more segments, which are left for the next time.
        let newest = self.writer.lock().manifest.sequence;
        while let Some(file) = self.segment_to_empty(newest) {
            self.copy_forward(file)?;
            self.free_dead_segments()?;
        }
        Ok(())
    }

    fn free_dead_segments(&self) -> Result<()> {
        let is_dead = |usage: &Usage| usage.live_bytes == 0 && usage.segment.end.is_some();
        let mut writer = self.writer.lock();
        let index = self.index.lock();
        let (has_dead, has_changes) = (index.segments.values().any(is_dead), index.has_changes());
        drop(index);
        if !has_dead {
            return Ok(());
        }
        // The newest segment must have every outline, and whatever has dropped the dead ones' entries.
        writer.check()?;
        if has_changes {
            self.write_batch(&mut writer, &mut Vec::new())?;
        }
        let (mut index, mut removed) = (self.index.lock(), Vec::new());
        let free = &mut writer.manifest.free;
        for (_, usage) in index.segments.extract_if(.., |_, usage| is_dead(usage)) {
            if usage.is_damaged { &mut removed } else { &mut *free }.push(usage.segment.file);
        }
        let segments = index.listing();
        drop(index);
        let files = segments.iter().map(|segment| &segment.file).chain(&*free);
        let mut bytes: usize = files.map(|file| file.sectors * SECTOR).sum();
        let mut free_bytes: usize = free.iter().map(|file| file.sectors * SECTOR).sum();
        let largest = self.options.max_file_bytes;
        let kept = if self.folder.room() == 0 { 0 } else { KEPT_FILES };
        free.sort_by_key(|file| usize::MAX - file.sectors);
        while let Some(file) = free.pop_if(|smallest| {
            bytes > kept * largest
                && free_bytes - smallest.sectors * SECTOR >= SPARE_FILES * largest
        }) {
            (bytes, free_bytes) =
                (bytes - file.sectors * SECTOR, free_bytes - file.sectors * SECTOR);
            removed.push(file);
        }
        let written = writer.manifest.write(&self.folder, segments);
        writer.note(written)?;
        drop(writer);
        let remove = |number| folder::remove_both(&self.folder, FileKind::Segment(number));
        removed.into_iter().try_for_each(|file| remove(file.number))
    }

    /// The file of a segment from before `newest` that is damaged, or else of the sparsest if too much
    /// space is wasted.
    fn segment_to_empty(&self, newest: u64) -> Option<u32> {
        let index = self.index.lock();
        let closed = index.segments.values().filter(|usage| usage.segment.sequence < newest);
        if let Some(damaged) = closed.clone().find(|usage| usage.is_damaged) {
            return Some(damaged.segment.file.number);
        }
        let bytes = |usage: &Usage| usage.segment.file.sectors * SECTOR;
        let sum = |of: &dyn Fn(&Usage) -> usize| closed.clone().map(of).sum::<usize>();
        let wasted = sum(&bytes).saturating_sub(sum(&|usage| usage.live_bytes) * 3 / 2);
        let live_share = |usage: &Usage| 1024 * usage.live_bytes / bytes(usage);
        let sparsest = closed.clone().min_by_key(|usage| live_share(usage))?;
        // On a full disk the engine may be unable to flush, and the log must go on in the files that it has.
        if self.folder.room() == 0 && sparsest.live_bytes < self.options.min_file_bytes / 2 {
            return Some(sparsest.segment.file.number);
        }
        let allowed = if live_share(sparsest) < 128 { CHEAPLY_WASTED_FILES } else { WASTED_FILES };
        (wasted > allowed * self.options.max_file_bytes).then_some(sparsest.segment.file.number)
    }

    /// Writes the live entries of a closed segment again. Those that cannot be read are lost.
    fn copy_forward(&self, file: u32) -> Result<()> {
        let (mut reader, mut copied, mut bytes) =
            (Reader::new(&self.folder, &self.index), Vec::new(), 0);
        let ranges = self.index.lock().ranges();
        for range in ranges {
            let indexes = self.index.lock().entries_in(range, file);
            for step in indexes.chunks(ENTRIES_PER_STEP) {
                let index = self.index.lock();
                let located = step.iter().filter_map(|it| index.locate(range, *it));
                let step = Vec::from_iter(located.filter(|it| it.place.file == file));
                drop(index);
                reader.prefetch(&step)?;
                for location in step {
                    copied.push((range, location, reader.read(location)?));
                    bytes += location.place.offsets().len() + size_of::<Entry>();
                    if bytes >= COPIED_BYTES.min(self.options.max_file_bytes / 4) {
                        self.write_copies(mem::take(&mut copied))?;
                        bytes = 0;
                    }
                }
            }
        }
        self.write_copies(copied)
    }

    fn write_copies(&self, copied: Vec<(RangeId, Location, Option<Entry>)>) -> Result<()> {
        let (mut writer, mut entries) = (self.writer.lock(), Vec::new());
        let mut index = self.index.lock();
        for (range, location, entry) in &copied {
            // It may have been dropped or replaced since it was read.
            if index.locate(*range, location.index) == Some(*location) {
                index.change(*range, |_| {});
                match entry {
                    Some(entry) => entries.push(Outgoing::new(*range, entry)),
                    None => index.place(*range, location.index, Place::default()),
                }
            }
        }
        drop(index);
        if entries.is_empty() { Ok(()) } else { self.write_batch(&mut writer, &mut entries) }
    }

    /// Makes one more free file, unless there are enough. They grow with what the log holds, if the disk has room.
    fn add_spare_file(&self) -> Result<bool> {
        let mut writer = self.writer.lock();
        writer.check()?;
        let (smallest, largest) = (self.options.min_file_bytes, self.options.max_file_bytes);
        let ends = self.index.lock().listing().into_iter().filter_map(|segment| segment.end);
        let written = ends.sum::<usize>() * SECTOR + writer.head_bytes();
        let free: usize = writer.manifest.free.iter().map(|file| file.sectors * SECTOR).sum();
        let has_room = self.folder.room() >= 2 * written.min(largest) as u64;
        let wanted = if has_room { written } else { smallest };
        if free >= wanted.clamp(smallest, SPARE_FILES * largest) {
            return Ok(false);
        }
        let file = writer.new_file(wanted.clamp(smallest, largest));
        drop(writer);
        fill(&self.folder, file)?;
        self.writer.lock().manifest.free.push(file);
        Ok(true)
    }
}
