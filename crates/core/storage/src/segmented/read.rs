//! Reading entries back: from the first copy through the cache, or else from both copies on the disk.

use std::ops::Range;

use parking_lot::Mutex;
use tally_types::RangeId;

use super::{
    batch,
    folder::{Access, File, FileKind, FileName, Folder},
    index::{Index, Location},
    sector::{self, SECTOR, Sectors},
};
use crate::{Entry, Error, Result};

/// A range's entries lie among those of all the others, which are mostly wanted at the same time. So the
/// cache is filled in aligned stretches of this size.
const PREFETCH_BYTES: usize = 128 << 10;
/// So many entries are located at a time, so that the writer never waits long for the index.
pub const ENTRIES_PER_STEP: usize = 256;

/// See [`Log::read`](crate::Log::read).
pub fn entries(
    folder: &impl Folder,
    index: &Mutex<Index>,
    range: RangeId,
    mut wanted: Range<u64>,
    max_bytes: usize,
) -> Result<Vec<Entry>> {
    let lacking = |index| Error::Corrupt(format!("the log lacks entry {index} of range {range}"));
    let (mut reader, mut entries, mut bytes) = (Reader::new(folder, index), Vec::new(), 0);
    while !wanted.is_empty() {
        let mut room = max_bytes - bytes;
        let fits = |location: &Location| {
            room = room.saturating_sub(location.place.offsets().len());
            room > 0
        };
        let locked = index.lock();
        if !locked.outline(range).is_some_and(|outline| outline.has(wanted.end - 1)) {
            return Err(lacking(wanted.end - 1));
        }
        let located = wanted.clone().map_while(|index| locked.locate(range, index));
        let mut step = Vec::from_iter(located.take(ENTRIES_PER_STEP).take_while(fits));
        if step.is_empty() {
            step.push(locked.locate(range, wanted.start).ok_or_else(|| lacking(wanted.start))?);
        }
        drop(locked);
        reader.prefetch(&step)?;
        for location in step {
            let entry = match reader.read(location)? {
                Some(entry) => entry,
                // It has been copied forward, and its file may have been reused.
                None if index.lock().locate(range, location.index) != Some(location) => break,
                None => return Err(lacking(location.index)),
            };
            (bytes, wanted.start) = (bytes + entry.data.len(), wanted.start + 1);
            entries.push(entry);
            if bytes >= max_bytes {
                return Ok(entries);
            }
        }
    }
    Ok(entries)
}

/// Reads entries whose locations are known.
pub struct Reader<'a, F: Folder> {
    folder: &'a F,
    index: &'a Mutex<Index>,
    /// The first copy of the file that was last used, unless that is missing.
    open: Option<(u32, Option<F::File>)>,
}

impl<'a, F: Folder> Reader<'a, F> {
    pub fn new(folder: &'a F, index: &'a Mutex<Index>) -> Self {
        Self { folder, index, open: None }
    }

    fn file(&mut self, number: u32) -> Result<Option<&F::File>> {
        if self.open.as_ref().is_none_or(|(open, _)| *open != number) {
            let name = FileName { kind: FileKind::Segment(number), is_mirror: false };
            self.open = Some((number, self.folder.open(name, Access::Cached)?));
        }
        Ok(self.open.as_ref().and_then(|(_, file)| file.as_ref()))
    }

    /// Has the disk begin on entries that are about to be read.
    pub fn prefetch(&mut self, locations: &[Location]) -> Result<()> {
        let stretch = |it: &Location| {
            (it.place.file, sector::holding(&it.place.offsets()).start * SECTOR / PREFETCH_BYTES)
        };
        let mut stretches = Vec::from_iter(locations.iter().map(stretch));
        stretches.dedup();
        for (number, stretch) in stretches.into_iter().filter(|_| locations.len() > 1) {
            if let Some(file) = self.file(number)? {
                file.prefetch((stretch * PREFETCH_BYTES) as u64, PREFETCH_BYTES as u64);
            }
        }
        Ok(())
    }

    /// The entry, unless neither copy has it there.
    pub fn read(&mut self, location: Location) -> Result<Option<Entry>> {
        let Location { index, term, place, sequence } = location;
        let numbers = sector::holding(&place.offsets());
        let mut sectors = Sectors::read(self.file(place.file)?, numbers.clone(), Some(sequence));
        if !sectors.has(numbers.clone()) {
            sectors = Sectors::read_both(self.folder, place.file, numbers.clone(), Some(sequence))?;
            sectors.check_readable(numbers.clone())?;
            // Otherwise only the cache was out of date.
            if sectors.states(numbers).iter().any(|(_, worse)| !worse.is_written()) {
                self.note_damage(location);
            }
        }
        let Some(bytes) = sectors.payload(place.offsets()) else { return Ok(None) };
        // One of another term was replaced by a batch that is lost.
        Ok(Some(batch::decode_entry(index, bytes)?).filter(|entry| entry.term == term))
    }

    fn note_damage(&self, location: Location) {
        let index = &mut *self.index.lock();
        if let Some(usage) = index.segments.get_mut(&location.place.file)
            && usage.segment.sequence == location.sequence
        {
            (usage.is_damaged, index.may_reclaim) = (true, true);
        }
    }
}
