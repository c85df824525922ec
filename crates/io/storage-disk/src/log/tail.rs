//! The end of the log, which a start must find for certain: a batch that it cannot read may be
//! dropped only if its write was torn, so that nobody was told of it.
//!
//! The log shows where it ends in one of two ways, and its [`SyncMarker`] says which:
//!
//! | The marker is | The log ends | Rounds of syncs for a write |
//! |---|---|---|
//! | *Open*: it has the newest file's [`Marks`] | Where that file's unwritten [`Space`] begins | One: the file and its mirror |
//! | *Closed* | At the marker's count, or later | Two: those, and then the marker |
//!
//! The marker is nearly always open. It is closed before anything that would leave no such space
//! after the last batch: a new file, a truncation, or a batch that is larger than what was prepared.
//! It stays closed while the mirror fails, whose end mark is then out of date.
//!
//! A file that is reused needs no filler, since each sector was hashed when it was last written.
//! Any other gets its filler a little ahead of the batches, in their own rounds of syncs.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Result,
    mem,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{
    file::WRITE_BYTES,
    space::{self, END_BYTES, Marks, SECTOR, SectorHash, Space},
};
use crate::{
    sync_marker::{Marked, SyncMarker},
    syncs,
};

/// The file with the newest log file's marks, and then the hashes of its old sectors.
const OVERWRITTEN: &str = "OVERWRITTEN";
/// A write that ends with a page needs no read of the rest of that page.
const PAGE: usize = 4 << 10;
/// Filler is kept ahead by a quarter of all that the process has logged, within these bounds.
const MIN_FILLER_BYTES: usize = 64 << 10;
const MAX_FILLER_BYTES: usize = 1 << 20;

/// The writer's side of the log's end.
pub struct Tail {
    dir: PathBuf,
    /// No filler lies beyond this, so a file's last batch leaves none behind it.
    file_bytes: usize,
    marker: SyncMarker,
    is_open: bool,
    /// The number of the last batch that was synced.
    synced: u64,
    newest: NewestFile,
    /// The hashes of the older files that this process has written, by number.
    older: BTreeMap<u64, Vec<SectorHash>>,
    logged_bytes: usize,
}

#[derive(Default)]
struct NewestFile {
    space: Space,
    is_space_saved: bool,
    /// Where its last batch ends.
    end: usize,
    /// Where its unwritten space ends, and where it did at the last sync.
    prepared: usize,
    prepared_on_disk: usize,
    has_mirror_failed: bool,
    /// The hashes of its full sectors, and the bytes after those. A file that an earlier process
    /// began has neither.
    hashes: Vec<SectorHash>,
    unhashed: Vec<u8>,
}

impl Tail {
    /// Carries on from a log whose last synced batch is `synced`.
    pub fn new(dir: &Path, file_bytes: u64, marker: SyncMarker, synced: u64) -> Self {
        Self {
            dir: dir.into(),
            file_bytes: file_bytes as usize,
            marker,
            // So that the first close writes the marker, whatever it was.
            is_open: true,
            synced,
            newest: NewestFile::default(),
            older: BTreeMap::new(),
            logged_bytes: 0,
        }
    }

    /// Moves on to the file with this number, whose sectors have the hashes `old`.
    pub fn begin_file(&mut self, number: u64, old: Vec<SectorHash>) {
        let prepared = self.file_bytes.min(old.len() * SECTOR);
        let space = Space { marks: Marks::random(number), old };
        let newest = NewestFile { space, prepared, ..NewestFile::default() };
        let mut last = mem::replace(&mut self.newest, newest);
        last.hashes.shrink_to_fit();
        self.older.insert(last.space.marks.file, last.hashes);
    }

    /// Takes what is known of the sectors of a file that is to be deleted or reused.
    pub fn forget_file(&mut self, number: u64) -> Vec<SectorHash> {
        self.older.remove(&number).unwrap_or_default()
    }

    /// Puts a batch or a header at `offset` in the newest file, and keeps unwritten space after it.
    pub fn append(
        &mut self,
        bytes: &[u8],
        offset: usize,
        mut write: impl FnMut(&[u8], usize) -> Result<()>,
    ) -> Result<()> {
        let (end, marks) = (offset + bytes.len(), self.newest.space.marks);
        let padded = (end + END_BYTES).next_multiple_of(PAGE).min(self.file_bytes).max(end);
        let mut buffer = Vec::with_capacity(padded - offset);
        buffer.extend_from_slice(bytes);
        marks.put_end(end, padded - end, &mut buffer);
        let fits = end + END_BYTES <= self.newest.prepared_on_disk;
        if !fits || self.newest.space.is_ambiguous(&buffer, offset) {
            self.close()?;
        }
        write(&buffer, offset)?;

        self.logged_bytes += bytes.len();
        let ahead = (self.logged_bytes / 4).clamp(MIN_FILLER_BYTES, MAX_FILLER_BYTES);
        let wanted = (end + ahead).next_multiple_of(MIN_FILLER_BYTES).min(self.file_bytes);
        let file = &mut self.newest;
        file.prepared = file.prepared.max(padded);
        while file.prepared < wanted {
            buffer.clear();
            marks.put_filler(file.prepared, WRITE_BYTES.min(wanted - file.prepared), &mut buffer);
            write(&buffer, file.prepared)?;
            file.prepared += buffer.len();
        }
        file.note_written(bytes, offset);
        Ok(())
    }

    /// Notes that a write to the newest file's mirror has failed, or a sync of it.
    pub fn note_mirror_failure(&mut self) {
        self.newest.has_mirror_failed = true;
    }

    /// Call this before the newest file is cut short.
    pub fn give_up_space(&mut self) -> Result<()> {
        self.newest.space.old.clear();
        (self.newest.prepared, self.newest.prepared_on_disk) = (0, 0);
        self.close()
    }

    /// Call this once the batches up to `number` are synced, and before they are acknowledged.
    pub fn commit(&mut self, number: u64) -> Result<()> {
        let file = &mut self.newest;
        (self.synced, file.prepared_on_disk) = (number, file.prepared);
        if file.has_mirror_failed || file.end + END_BYTES > file.prepared {
            self.marker.record(number)?;
            self.is_open = false;
            return Ok(());
        }
        let marked = Marked { count: number, sequel: Some(file.space.marks.encode()) };
        if mem::replace(&mut self.is_open, true) {
            // Nothing waits for this count. It shows a file and its mirror that are both put back.
            return self.marker.write_unsynced(&marked);
        }
        if !mem::replace(&mut file.is_space_saved, true) {
            save_space(&self.dir, &file.space)?;
        }
        self.marker.write(&marked)
    }

    /// Has the marker count every batch that may have been acknowledged.
    pub fn close(&mut self) -> Result<()> {
        if self.is_open {
            self.marker.record(self.synced)?;
            self.is_open = false;
        }
        Ok(())
    }
}

impl NewestFile {
    fn note_written(&mut self, mut bytes: &[u8], offset: usize) {
        self.end = offset + bytes.len();
        if self.hashes.len() * SECTOR + self.unhashed.len() != offset {
            return;
        }
        if let Some(rest_of_sector) = bytes.split_off(..SECTOR - self.unhashed.len()) {
            self.unhashed.extend_from_slice(rest_of_sector);
            self.hashes.push(space::hash(&self.unhashed));
            self.unhashed.clear();
        }
        let (sectors, rest) = bytes.as_chunks::<SECTOR>();
        self.hashes.extend(sectors.iter().map(|sector| space::hash(sector)));
        self.unhashed.extend_from_slice(rest);
    }
}

/// Makes the hashes of a file's old sectors durable.
fn save_space(dir: &Path, space: &Space) -> Result<()> {
    if space.old.is_empty() {
        return Ok(());
    }
    let mut bytes = space.marks.encode();
    bytes.extend(space.old.iter().flat_map(|hash| hash.to_le_bytes()));
    let file = File::options().write(true).open(dir.join(OVERWRITTEN))?;
    file.write_all_at(&bytes, 0)?;
    syncs::sync(&file)
}

/// Makes the file for the hashes anew. The marker must be closed, and the caller syncs `dir`.
pub fn reset_space(dir: &Path) -> Result<()> {
    drop(fs::remove_file(dir.join(OVERWRITTEN)));
    File::create(dir.join(OVERWRITTEN)).map(drop)
}

/// The space of the file with these marks. A damaged hash matches nothing, so it needs no checksum.
pub fn load_space(dir: &Path, marks: Marks) -> Space {
    let read = || fs::read(dir.join(OVERWRITTEN));
    let bytes = read().or_else(|_| read()).unwrap_or_default();
    let hashes = bytes.strip_prefix(&*marks.encode()).unwrap_or_default().as_chunks().0;
    Space { marks, old: hashes.iter().copied().map(SectorHash::from_le_bytes).collect() }
}
