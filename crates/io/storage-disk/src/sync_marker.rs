//! Tells a torn write at the end of a file from the loss of synced data.
//!
//! raft-engine's newest file and RocksDB's manifest are both silently truncated at the first record
//! that cannot be read, even if that record was synced. So each store counts its syncs, and writes
//! the count to a separate file, the *sync marker*, which serves as a commit record:
//!
//! ```text
//! write the data ─▶ sync it ─▶ write the marker ─▶ sync it ─▶ acknowledge
//! ```
//!
//! The marker is never ahead of what was synced, nor behind what was acknowledged. So a store that
//! recovers to a lower count has been damaged, and whatever lies beyond the count may be dropped.
//! One round of syncs could not show that: a power cut amid it can leave any part of it unwritten.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use tally_storage::{Result, chunk};

use crate::{
    io_error,
    syncs::{sync, sync_during},
};

/// Each is enough by itself.
const FILES: [&str; 2] = ["SYNCED", "SYNCED.copy"];

/// The marker's files, in a store's folder.
pub struct SyncMarker([Arc<File>; 2]);

impl SyncMarker {
    /// Also returns the last count that reached the disk, unless both files are damaged or missing.
    pub fn open(dir: &Path) -> Result<(Self, Option<u64>)> {
        let paths = FILES.map(|name| dir.join(name));
        let counts = paths.each_ref().map(|path| read_count(path).or_else(|_| read_count(path)));
        let synced = counts.iter().flatten().flatten().copied().max();
        let open = |path: &Path, count: io::Result<Option<u64>>| {
            match count {
                Ok(Some(_)) => {}
                // The next start may be able to read it.
                Err(error) if synced.is_none() => return Err(error),
                // A new file, because a bad sector may stay bad.
                _ => drop(fs::remove_file(path)),
            }
            File::options().write(true).create(true).truncate(false).open(path)
        };
        let [first, second] = counts;
        let first = open(&paths[0], first).map_err(io_error)?;
        let second = open(&paths[1], second).map_err(io_error)?;
        Ok((Self([first, second].map(Arc::new)), synced))
    }

    /// Makes the count of a sync that has completed durable. Each file has it twice, so that one
    /// bad bit does not cost the count.
    pub fn record(&self, synced: u64) -> Result<()> {
        let bytes = chunk::with_checksum(synced.to_le_bytes().into()).repeat(2);
        self.0.iter().try_for_each(|file| file.write_all_at(&bytes, 0)).map_err(io_error)?;
        let (first, second) = sync_during(&self.0[0], || sync(&self.0[1]));
        first.and(second).map_err(io_error)
    }
}

fn read_count(path: &Path) -> io::Result<Option<u64>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes?,
    };
    let (first, second) = bytes.split_at(bytes.len() / 2);
    let count = |copy| chunk::verify_checksum(copy)?.try_into().ok().map(u64::from_le_bytes);
    Ok(count(first).or_else(|| count(second)))
}
