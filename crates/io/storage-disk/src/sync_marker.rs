//! Tells a torn write at the end of a file from the loss of synced data.
//!
//! RocksDB's manifest is silently truncated at the first record
//! that cannot be read, even if that record was synced. So the engine counts its syncs, and writes
//! the count to a separate file, the *sync marker*, which serves as a commit record:
//!
//! ```text
//! write the data ─▶ sync it ─▶ write the marker ─▶ sync it ─▶ acknowledge
//! ```
//!
//! The marker is never ahead of what was synced, nor behind what was acknowledged. So a store that
//! recovers to a lower count has been damaged, and whatever lies beyond the count may be dropped.
//!
//! The log of release 0.2.0 had a marker too. That one can have
//! a *sequel*, which says where to look for what has been acknowledged since the count.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use tally_storage::{Result, chunk};

use crate::{io_error, syncs::sync_during};

/// Each is enough by itself.
pub const FILES: [&str; 2] = ["SYNCED", "SYNCED.copy"];

/// A file has its count twice and then its sequel twice, each with a checksum, so that one bad bit
/// costs nothing. All of that lies in one sector.
const COUNT_BYTES: usize = 16;
/// Set in a stored count if the sequel goes with it.
const HAS_SEQUEL: u64 = 1 << 63;

/// What a marker says.
#[derive(Clone, Debug, Default)]
pub struct Marked {
    /// So many syncs have completed.
    pub count: u64,
    /// If more may have been acknowledged, what the store needs to find them. Its length is fixed.
    pub sequel: Option<Vec<u8>>,
}

/// The marker's files, in a store's folder.
pub struct SyncMarker([Arc<File>; 2]);

/// The last that reached the disk in `dir`, unless both files are damaged or missing. It changes no file.
pub fn read(dir: &Path) -> Result<Option<Marked>> {
    newest(read_both(dir))
}

fn read_both(dir: &Path) -> [io::Result<Option<Marked>>; 2] {
    FILES.map(|name| dir.join(name)).map(|path| read_one(&path).or_else(|_| read_one(&path)))
}

fn newest(both: [io::Result<Option<Marked>>; 2]) -> Result<Option<Marked>> {
    // A count may lose its sequel, and never gains one.
    let found = both.iter().flatten().flatten().max_by_key(|it| (it.count, it.sequel.is_none()));
    match found.cloned() {
        // The next start may be able to read it.
        None => both.into_iter().find(io::Result::is_err).unwrap_or(Ok(None)).map_err(io_error),
        found => Ok(found),
    }
}

impl SyncMarker {
    /// Also returns what [`read`] does.
    pub fn open(dir: &Path) -> Result<(Self, Option<Marked>)> {
        let both = read_both(dir);
        let are_sound = both.each_ref().map(|marked| matches!(marked, Ok(Some(_))));
        let marked = newest(both)?;
        let [first, second] = [0, 1].map(|which| {
            let path = dir.join(FILES[which]);
            if !are_sound[which] {
                // A new file, because a bad sector may stay bad.
                drop(fs::remove_file(&path));
            }
            File::options().write(true).create(true).truncate(false).open(path).map_err(io_error)
        });
        Ok((Self([first?, second?].map(Arc::new)), marked))
    }

    /// Makes the count of a sync that has completed durable.
    pub fn record(&self, count: u64) -> io::Result<()> {
        let bytes = chunk::with_checksum(count.to_le_bytes().into()).repeat(2);
        self.0.iter().try_for_each(|file| file.write_all_at(&bytes, 0))?;
        let (first, second) = sync_during(&self.0[0], || self.0[1].sync_data());
        first.and(second)
    }
}

impl Marked {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (counts, sequels) = bytes.split_at_checked(2 * COUNT_BYTES)?;
        let count = u64::from_le_bytes(either_copy(counts)?.try_into().ok()?);
        let sequel =
            if count & HAS_SEQUEL == 0 { None } else { Some(either_copy(sequels)?.into()) };
        Some(Self { count: count & !HAS_SEQUEL, sequel })
    }
}

fn either_copy(both: &[u8]) -> Option<&[u8]> {
    let (first, second) = both.split_at(both.len() / 2);
    chunk::verify_checksum(first).or_else(|| chunk::verify_checksum(second))
}

fn read_one(path: &Path) -> io::Result<Option<Marked>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(Marked::decode(&bytes?)),
    }
}
