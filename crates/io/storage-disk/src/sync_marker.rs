//! Tells a torn write at the end of a file from the loss of synced data.
//!
//! raft-engine's newest file and RocksDB's manifest are both silently truncated at the first record
//! that cannot be read, even if much that follows was synced. So each store counts its syncs, and
//! after each sync writes the count to a separate file, the *sync marker*. The marker is not synced
//! and may lag, but it is never ahead of the truth. A store that recovers to a lower count than its
//! marker has lost data that it promised to keep. A marker that cannot be read is as one that lags.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
};

use tally_storage::{Result, chunk};

use crate::io_error;

/// The file `SYNCED`, in a store's folder.
pub struct SyncMarker(File);

impl SyncMarker {
    /// Also returns the last count that reached the disk, or zero.
    pub fn open(dir: &Path) -> Result<(Self, u64)> {
        let path = dir.join("SYNCED");
        let read = || fs::read(&path).or_else(|_| fs::read(&path));
        let bytes = read().unwrap_or_default();
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let count = |copy| chunk::verify_checksum(copy)?.try_into().ok().map(u64::from_le_bytes);
        let synced = count(first).or_else(|| count(second));
        if synced.is_none() {
            // A new file, because a bad sector may stay bad.
            drop(fs::remove_file(&path));
        }
        let file = File::options().write(true).create(true).truncate(false).open(&path);
        Ok((Self(file.map_err(io_error)?), synced.unwrap_or(0)))
    }

    /// Writes the count of a sync that has completed. It is written twice, so that one bad bit
    /// does not cost the count.
    pub fn record(&self, synced: u64) -> Result<()> {
        let copy = chunk::with_checksum(synced.to_le_bytes().into());
        self.0.write_all_at(&copy.repeat(2), 0).map_err(io_error)
    }
}
