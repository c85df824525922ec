//! Tells a torn write at the end of a file from the loss of synced data.
//!
//! raft-engine's newest file and RocksDB's manifest are both silently truncated at the first record
//! that cannot be read, even if much that follows was synced. So each store counts its syncs, and
//! after each sync writes the count to a separate file, the *sync marker*. The marker is not synced
//! and may lag, but it is never ahead of the truth. A store that recovers to a lower count than its
//! marker has lost data that it promised to keep.

use std::{fs::File, io::Read, os::unix::fs::FileExt, path::Path};

use tally_storage::{Error, Result, chunk};

use crate::io_error;

/// The file `SYNCED`, in a store's folder.
pub struct SyncMarker(File);

impl SyncMarker {
    /// Also returns the last count that reached the disk, or zero.
    pub fn open(dir: &Path) -> Result<(Self, u64)> {
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let mut file = options.open(dir.join("SYNCED")).map_err(io_error)?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).map_err(io_error)?;
        let (first, second) = bytes.split_at(bytes.len() / 2);
        let count = |copy| chunk::verify_checksum(copy)?.try_into().ok();
        let synced = match count(first).or_else(|| count(second)) {
            Some(number) => u64::from_le_bytes(number),
            // The first count can be lost after the file has grown to hold it.
            None if bytes.iter().all(|byte| *byte == 0) => 0,
            None => return Err(Error::Corrupt(format!("{}/SYNCED is damaged", dir.display()))),
        };
        Ok((Self(file), synced))
    }

    /// Writes the count of a sync that has completed. It is written twice, so that one bad bit
    /// does not cost the store.
    pub fn record(&self, synced: u64) -> Result<()> {
        let copy = chunk::with_checksum(synced.to_le_bytes().into());
        self.0.write_all_at(&copy.repeat(2), 0).map_err(io_error)
    }
}
