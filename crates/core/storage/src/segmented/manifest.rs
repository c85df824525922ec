//! The list of the log's files, which shows one that has gone, and says where each closed segment ends.
//!
//! It is written when a segment begins or is freed, and before that takes effect. Its two copies are
//! written one after the other, so a power cut can tear only one, and either then serves.

use serde::{Deserialize, Serialize};
use tally_types::wire;

use super::folder::{Access, File, FileKind, FileName, Folder, PAGE, Pages};
use crate::{Result, chunk};

/// A file whose two copies have been filled with blank sectors.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SegmentFile {
    pub number: u32,
    pub sectors: usize,
}

/// One use of a file.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Segment {
    /// Counts segments, and gives their sectors their stamps.
    pub sequence: u64,
    pub file: SegmentFile,
    /// The sector after its last batch. The newest segment is open, and has only its sectors to show that.
    pub end: Option<usize>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Listing {
    /// Counts the writes of the manifest.
    pub version: u64,
    /// Oldest first.
    pub segments: Vec<Segment>,
    pub free: Vec<SegmentFile>,
}

/// What the writer keeps of the manifest.
#[derive(Default)]
pub struct Manifest {
    version: u64,
    /// The sequence number of the newest segment.
    pub sequence: u64,
    pub free: Vec<SegmentFile>,
    /// A copy that was missing, damaged or behind at the start.
    stale: Option<FileName>,
}

impl Manifest {
    /// The newer copy and its segments, unless both are missing or damaged.
    pub fn read(folder: &impl Folder) -> Result<Option<(Self, Vec<Segment>)>> {
        let names = FileKind::Manifest.copies();
        let copies = names.map(|name| read(folder, name).or_else(|_| read(folder, name)));
        let (mut found, mut failure) = ([None, None], None);
        for (listing, copy) in found.iter_mut().zip(copies) {
            match copy {
                Ok(bytes) => *listing = bytes.map(|it| wire::decode::<Listing>(&it)).transpose()?,
                Err(error) => failure = Some(error),
            }
        }
        let [first, second] = found.each_ref().map(|copy| copy.as_ref().map(|it| it.version));
        let stale = (first != second).then(|| names[usize::from(first > second)]);
        let Some(listing) = found.into_iter().flatten().max_by_key(|it| it.version) else {
            // The next start may be able to read it.
            return failure.map_or(Ok(None), Err);
        };
        let Listing { version, segments, free } = listing;
        let sequence = segments.last().map_or(0, |newest| newest.sequence);
        Ok(Some((Self { version, sequence, free, stale }, segments)))
    }

    /// Makes the list durable.
    pub fn write(&mut self, folder: &impl Folder, segments: Vec<Segment>) -> Result<()> {
        self.version += 1;
        let listing = Listing { version: self.version, segments, free: self.free.clone() };
        let contents = chunk::with_checksum(wire::encode(&listing));
        let framed = [&(contents.len() as u32).to_le_bytes()[..], &contents].concat();
        let mut pages = Pages::zeroed(framed.len().next_multiple_of(PAGE));
        pages[..framed.len()].copy_from_slice(&framed);

        // The only sound copy must not be the one that a power cut tears.
        let (stale, mut names) = (self.stale.take(), FileKind::Manifest.copies());
        names.sort_by_key(|name| Some(*name) != stale);
        for name in names {
            // A stale copy gets a new file, because a bad sector may stay bad.
            let kept = if Some(name) == stale { None } else { folder.open(name, Access::Write)? };
            let file = kept.map_or_else(|| folder.create(name, pages.len() as u64), Ok)?;
            folder.write(&[file], &pages, 0)?;
        }
        Ok(())
    }
}

/// The contents of one copy, unless it is missing or damaged.
fn read(folder: &impl Folder, name: FileName) -> Result<Option<Vec<u8>>> {
    let Some(file) = folder.open(name, Access::Direct)? else { return Ok(None) };
    let mut pages = Pages::zeroed((file.bytes()? as usize).next_multiple_of(PAGE));
    file.read(&mut pages, 0)?;
    let framed = pages.split_first_chunk();
    let contents =
        framed.and_then(|(length, rest)| rest.get(..u32::from_le_bytes(*length) as usize));
    Ok(contents.and_then(chunk::verify_checksum).map(Vec::from))
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::Listing>("log-manifest");
    }
}
