//! The part of an old log's newest file that had yet to be written, and how to recognise it.
//!
//! ```text
//!            │ sector │ sector │ sector │ sector │ sector │
//! before      ..batch│end│ filler        │ old    │ old    │
//! written     ..batch│ batch                  │end│ filler │
//! torn        ..batch│ batch             │ old    │ filler │
//! damaged     ..batch│ batch    │ 000000000000000000000000 │
//! ```
//!
//! Every write ends with an *end mark*, and *filler* up to the end of its page. Beyond that a file
//! has more filler, or old contents, of which each sector's hash is known. A disk writes a sector
//! whole or not at all. So a torn write leaves one of those three where its batch should be, and
//! damage does not: zeros, flipped bits and a file that ends early are none of them.

use std::{fs, path::Path};

use tally_storage::{Error, Result, SECTOR};
use xxhash_rust::xxh3::xxh3_64;

use super::batch::{BATCH_HEADER, Batch};

/// The file with the marker's sequel again, and then the hashes of the old sectors.
const OVERWRITTEN: &str = "OVERWRITTEN";
const WORD: usize = 8;

/// What one file holds wherever no batch has been written.
pub struct Space {
    /// The file's number.
    pub file: u64,
    /// Random, as the filler is, so that users' data cannot imitate it.
    end_mark: [u8; WORD],
    filler: [u8; WORD],
    /// The hash of each sector that the file had before its header was written.
    old: Vec<u32>,
}

impl Space {
    /// The space that the marker's `sequel` names. A damaged hash matches nothing, so it needs no checksum.
    pub fn load(dir: &Path, sequel: &[u8]) -> Result<Self> {
        let (&[file, end_mark, filler], []) = sequel.as_chunks() else {
            return Err(Error::UnknownFormat("the log's sync marker".into()));
        };
        let read = || fs::read(dir.join(OVERWRITTEN));
        let bytes = read().or_else(|_| read()).unwrap_or_default();
        let hashes = bytes.strip_prefix(sequel).unwrap_or_default().as_chunks().0;
        let old = hashes.iter().copied().map(u32::from_le_bytes).collect();
        Ok(Self { file: u64::from_le_bytes(file), end_mark, filler, old })
    }

    /// Whether no write of a batch at `offset` has ever ended. `bytes` is the file from there on.
    pub fn is_unwritten(&self, bytes: &[u8], offset: usize) -> bool {
        // No checksum covers the length. A bad bit there must not lead beyond the batch's end mark.
        let claimed = claimed_length(bytes);
        let within = &bytes[..bytes.len().min(claimed + WORD)];
        let marked = within.array_windows().position(|word| *word == self.end_mark);
        marked == Some(0) || self.lacks_a_sector(bytes, offset, marked.unwrap_or(claimed))
    }

    /// Whether some sector's part of the first `length` bytes is as it was before they were written.
    fn lacks_a_sector(&self, bytes: &[u8], offset: usize, length: usize) -> bool {
        let end = offset + length;
        (offset / SECTOR..end.div_ceil(SECTOR)).any(|number| {
            let sector = number * SECTOR..(number + 1) * SECTOR;
            let part = sector.start.max(offset)..sector.end.min(end);
            let is_filler = |at: usize| bytes[at - offset] == self.filler[at % WORD];
            let is_old = match sector.start.checked_sub(offset) {
                Some(start) => (bytes.get(start..start + SECTOR).zip(self.old.get(number)))
                    .is_some_and(|(found, old)| xxh3_64(found) as u32 == *old),
                None => bytes.starts_with(&self.end_mark[..WORD.min(sector.end - offset)]),
            };
            is_old || !part.is_empty() && part.rev().take(WORD).all(is_filler)
        })
    }
}

/// The length of the batch that `bytes` starts with, or of its header if that makes no sense.
fn claimed_length(bytes: &[u8]) -> usize {
    let claimed = Batch::field(bytes, 0).map(|field| field >> 8);
    let claimed = claimed.filter(|length| (BATCH_HEADER..=bytes.len()).contains(length));
    claimed.unwrap_or(BATCH_HEADER.min(bytes.len()))
}
