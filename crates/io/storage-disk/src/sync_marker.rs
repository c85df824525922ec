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
//!
//! That takes two rounds of syncs, which the log cannot afford for each write. So its marker can have
//! a *sequel*, which says where to look for what has been acknowledged since the count.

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

impl SyncMarker {
    /// Also returns the last that reached the disk, unless both files are damaged or missing.
    pub fn open(dir: &Path) -> Result<(Self, Option<Marked>)> {
        let paths = FILES.map(|name| dir.join(name));
        let counts = paths.each_ref().map(|path| read(path).or_else(|_| read(path)));
        // A count may lose its sequel, and never gains one.
        let found = counts.iter().flatten().flatten();
        let synced = found.max_by_key(|it| (it.count, it.sequel.is_none())).cloned();
        let open = |path: &Path, count: io::Result<Option<Marked>>| {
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

    /// Makes the count of a sync that has completed durable, with no sequel.
    pub fn record(&self, count: u64) -> io::Result<()> {
        self.write(&Marked { count, sequel: None })
    }

    /// Makes `marked` durable.
    pub fn write(&self, marked: &Marked) -> io::Result<()> {
        let bytes = marked.encode();
        for file in &self.0 {
            // A power cut can keep a file's new sector with its old length, which would part a
            // count from its sequel. So the length goes first.
            if marked.sequel.is_some() && file.metadata()?.len() != bytes.len() as u64 {
                file.set_len(bytes.len() as u64)?;
                sync(file)?;
            }
            file.write_all_at(&bytes, 0)?;
        }
        let (first, second) = sync_during(&self.0[0], || sync(&self.0[1]));
        first.and(second)
    }

    /// Raises the count in one file, for the kernel to write when it likes. The sequel must be the
    /// one that is durable.
    pub fn write_unsynced(&self, marked: &Marked) -> io::Result<()> {
        self.0[0].write_all_at(&marked.encode(), 0)
    }
}

impl Marked {
    fn encode(&self) -> Vec<u8> {
        let count = self.count | if self.sequel.is_some() { HAS_SEQUEL } else { 0 };
        let parts = [count.to_le_bytes().into()].into_iter().chain(self.sequel.clone());
        parts.flat_map(|part| chunk::with_checksum(part).repeat(2)).collect()
    }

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

fn read(path: &Path) -> io::Result<Option<Marked>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => Ok(Marked::decode(&bytes?)),
    }
}
