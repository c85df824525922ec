//! The part of a log file that has yet to be written, in a form that a start can recognise.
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

use xxhash_rust::xxh3::xxh3_64;

use super::batch::{BATCH_HEADER, Batch};

/// The least that any disk writes whole.
pub const SECTOR: usize = 512;
const WORD: usize = 8;
/// The room that a batch needs after it, for its end mark and some filler.
pub const END_BYTES: usize = 2 * WORD;

pub type SectorHash = u32;

pub fn hash(sector: &[u8]) -> SectorHash {
    xxh3_64(sector) as SectorHash
}

/// One file's end mark and filler. They are random, so that users' data cannot imitate them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks {
    /// The file's number.
    pub file: u64,
    end: [u8; WORD],
    filler: [u8; WORD],
}

impl Marks {
    pub fn random(file: u64) -> Self {
        // A batch starts with zeros, which one flipped bit must not turn into part of a mark.
        let word = || rand::random::<[u8; WORD]>().map(|byte| byte | 0x81);
        Self { file, end: word(), filler: word() }
    }

    pub fn encode(&self) -> Vec<u8> {
        [self.file.to_le_bytes(), self.end, self.filler].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (&[file, end, filler], []) = bytes.as_chunks() else { return None };
        Some(Self { file: u64::from_le_bytes(file), end, filler })
    }

    /// Appends the `length` bytes that follow a batch which ends at `offset`.
    pub fn put_end(&self, offset: usize, length: usize, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.end[..WORD.min(length)]);
        self.put_filler(offset + WORD, length.saturating_sub(WORD), out);
    }

    /// Appends `length` bytes of filler, for the place `offset` in the file.
    pub fn put_filler(&self, offset: usize, length: usize, out: &mut Vec<u8>) {
        let mut word = self.filler;
        word.rotate_left(offset % WORD);
        out.extend_from_slice(&word.repeat(length.div_ceil(WORD))[..length]);
    }
}

/// What one file holds wherever no batch has been written.
#[derive(Default)]
pub struct Space {
    pub marks: Marks,
    /// The hash of each sector that the file had before its header was written.
    pub old: Vec<SectorHash>,
}

impl Space {
    /// Whether no write of a batch at `offset` has ever ended. `bytes` is the file from there on.
    pub fn is_unwritten(&self, bytes: &[u8], offset: usize) -> bool {
        // No checksum covers the length. A bad bit there must not lead beyond the batch's end mark.
        let claimed = claimed_length(bytes);
        let within = &bytes[..bytes.len().min(claimed + WORD)];
        let marked = within.array_windows().position(|word| *word == self.marks.end);
        marked == Some(0) || self.lacks_a_sector(bytes, offset, marked.unwrap_or(claimed))
    }

    /// Whether a batch could pass for a torn one, once it has been written at `offset` and then
    /// damaged. `bytes` has its end mark and filler too.
    pub fn is_ambiguous(&self, bytes: &[u8], offset: usize) -> bool {
        let blank = [0, 0xff].map(|byte| hash(&[byte; SECTOR]));
        let mut overwritten = self.old.iter().skip(offset / SECTOR).take(bytes.len() / SECTOR + 1);
        overwritten.any(|old| blank.contains(old))
            || self.lacks_a_sector(bytes, offset, claimed_length(bytes))
    }

    /// Whether some sector's part of the first `length` bytes is as it was before they were written.
    fn lacks_a_sector(&self, bytes: &[u8], offset: usize, length: usize) -> bool {
        let end = offset + length;
        (offset / SECTOR..end.div_ceil(SECTOR)).any(|number| {
            let sector = number * SECTOR..(number + 1) * SECTOR;
            let part = sector.start.max(offset)..sector.end.min(end);
            let is_filler = |at: usize| bytes[at - offset] == self.marks.filler[at % WORD];
            let is_old = match sector.start.checked_sub(offset) {
                Some(start) => (bytes.get(start..start + SECTOR).zip(self.old.get(number)))
                    .is_some_and(|(found, old)| hash(found) == *old),
                None => bytes.starts_with(&self.marks.end[..WORD.min(sector.end - offset)]),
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
