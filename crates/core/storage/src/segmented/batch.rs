//! The encoding of a batch.
//!
//! ```text
//! batch    prelude   changes   entries   zeros
//! prelude  sectors: u32   bytes of changes: u32   segment's sequence number: u64   digest: u64
//! change   range   outline   count   (distance from the last index, length) for each entry
//! entry    term   type   length of context   context   data
//! ```
//!
//! The numbers of the prelude are little-endian, and the others are varints.

use std::ops::Range;

use bytes::Bytes;
use raft::eraftpb::EntryType;
use smallvec::SmallVec;
use tally_types::{RangeId, wire};

use super::{
    outline::Outline,
    sector::{self, PAYLOAD, Sectors},
};
use crate::{Entry, Error, Result};

pub const PRELUDE_BYTES: usize = 24;

/// What a batch's first sector says.
#[derive(Clone, Copy)]
pub struct Prelude {
    pub sectors: usize,
    pub change_bytes: usize,
    pub sequence: u64,
    /// The hashes of all ranges' outlines, combined with exclusive or.
    pub digest: u64,
}

impl Prelude {
    pub fn put(&self, batch: &mut [u8]) {
        let lengths = (self.change_bytes as u64) << 32 | self.sectors as u64;
        let words = [lengths, self.sequence, self.digest].map(u64::to_le_bytes);
        sector::put(batch, 0, words.as_flattened());
    }

    /// Reads a sector that starts a batch.
    pub fn at(sectors: &Sectors, number: usize) -> Self {
        let words = sectors.raw(number..number + 1).as_chunks().0;
        let [lengths, sequence, digest] = [0, 1, 2].map(|place| u64::from_le_bytes(words[place]));
        let (sectors, change_bytes) = (lengths as u32 as usize, (lengths >> 32) as usize);
        Self { sectors: sectors.max(1), change_bytes, sequence, digest }
    }

    /// The changes of the batch that starts at sector `number`, unless they are lost.
    pub fn changes(&self, sectors: &Sectors, number: usize) -> Result<Option<Vec<Change>>> {
        let start = number * PAYLOAD + PRELUDE_BYTES;
        let Some(bytes) = sectors.payload(start..start + self.change_bytes) else {
            return Ok(None);
        };
        let (mut rest, mut offset, mut changes) = (&bytes[..], start + bytes.len(), Vec::new());
        while !rest.is_empty() {
            let (range, outline, listed): (_, Outline, Vec<(u64, u32)>) = wire::take(&mut rest)?;
            let locate = |(distance, length)| {
                let index = outline.last_index.checked_sub(distance);
                let start = offset;
                offset += length as usize;
                Some((index.filter(|index| outline.has(*index))?, start..offset))
            };
            let entries = listed.into_iter().map(locate).collect::<Option<_>>();
            let entries = entries.ok_or_else(|| unknown("an index outside its range's log"))?;
            changes.push(Change { range, outline, entries });
        }
        Ok(Some(changes))
    }
}

/// What a batch says of one range.
pub struct Change {
    pub range: RangeId,
    pub outline: Outline,
    /// Each entry's index and offsets. Of two with one index, the later counts.
    pub entries: Vec<(u64, Range<usize>)>,
}

/// Appends the rest of a change, after its range and its outline.
pub fn list_entries(outline: &Outline, entries: &[(RangeId, &Entry)], out: &mut Vec<u8>) {
    wire::append_varint(entries.len() as u64, out);
    for (_, entry) in entries {
        wire::append_varint(outline.last_index - entry.index, out);
        wire::append_varint(entry_bytes(entry) as u64, out);
    }
}

const ENTRY_TYPES: [EntryType; 3] =
    [EntryType::EntryNormal, EntryType::EntryConfChange, EntryType::EntryConfChangeV2];

fn entry_header(entry: &Entry) -> SmallVec<[u8; 24]> {
    let mut header = SmallVec::new();
    for mut number in [entry.term, entry.entry_type as u64, entry.context.len() as u64] {
        while number >= 0x80 {
            header.push(number as u8 | 0x80);
            number >>= 7;
        }
        header.push(number as u8);
    }
    header
}

pub fn entry_bytes(entry: &Entry) -> usize {
    entry_header(entry).len() + entry.context.len() + entry.data.len()
}

/// Copies an entry into the sectors of a batch, at `offset`. Returns the offset after it.
pub fn put_entry(batch: &mut [u8], offset: usize, entry: &Entry) -> usize {
    let parts = [&entry_header(entry)[..], &entry.context, &entry.data];
    parts.into_iter().fold(offset, |offset, part| sector::put(batch, offset, part))
}

pub fn decode_entry(index: u64, bytes: Vec<u8>) -> Result<Entry> {
    let (bytes, foreign) = (Bytes::from(bytes), || unknown("an entry of an unknown type"));
    let mut rest = &bytes[..];
    let (term, kind, context_bytes): (u64, usize, usize) = wire::take(&mut rest)?;
    let entry_type = *ENTRY_TYPES.get(kind).ok_or_else(foreign)?;
    let context = bytes.slice_ref(wire::take_bytes(&mut rest, context_bytes)?);
    Ok(Entry { entry_type, term, index, context, data: bytes.slice_ref(rest), ..Entry::default() })
}

fn unknown(what: &str) -> Error {
    Error::UnknownFormat(format!("a batch of the log has {what}"))
}
