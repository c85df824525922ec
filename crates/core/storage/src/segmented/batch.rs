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
use tally_types::{RangeId, prefetch, wire};

use super::{
    outline::Outline,
    sector::{self, PAYLOAD, Sectors},
};
use crate::{Entry, Error, LogPoint, LogWrite, Result};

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
pub fn list_entries(outline: &Outline, entries: &[Outgoing], out: &mut Vec<u8>) {
    wire::append_varint(entries.len() as u64, out);
    for entry in entries {
        wire::append_varint(outline.last_index - entry.index, out);
        wire::append_varint(entry.bytes() as u64, out);
    }
}

const ENTRY_TYPES: [EntryType; 3] =
    [EntryType::EntryNormal, EntryType::EntryConfChange, EntryType::EntryConfChangeV2];

/// An entry on its way into a batch.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    pub range: RangeId,
    pub index: u64,
    term: u64,
    entry_type: EntryType,
    context: &'a [u8],
    data: &'a [u8],
}

impl<'a> Outgoing<'a> {
    pub fn new(range: RangeId, entry: &'a Entry) -> Self {
        let Entry { index, term, entry_type, ref context, ref data, .. } = *entry;
        Self { range, index, term, entry_type, context, data }
    }

    /// Adds the entries of `write` to `list`.
    #[inline]
    pub fn list(range: RangeId, write: &'a LogWrite, list: &mut Vec<Self>) {
        match *write {
            LogWrite::Append(ref entries) => {
                list.extend(entries.iter().map(|it| Self::new(range, it)))
            }
            LogWrite::Push { point: LogPoint { index, term }, ref data, .. } => {
                let entry_type = EntryType::EntryNormal;
                list.push(Self { range, index, term, entry_type, context: &[], data });
            }
            _ => {}
        }
    }

    fn header(&self) -> [u64; 3] {
        [self.term, self.entry_type as u64, self.context.len() as u64]
    }

    pub fn bytes(&self) -> usize {
        let header = self.header().map(|number| (number | 1).ilog2() as usize / 7 + 1);
        header.iter().sum::<usize>() + self.context.len() + self.data.len()
    }

    /// Another core wrote its data. The processor follows a longer read by itself.
    pub fn prefetch(&self) {
        prefetch(&self.data[..self.data.len().min(512)]);
    }

    /// Copies it into the sectors of a batch, at `offset`. Returns the offset after it.
    pub fn put(&self, batch: &mut [u8], offset: usize, scratch: &mut Vec<u8>) -> usize {
        scratch.clear();
        self.header().into_iter().for_each(|number| wire::append_varint(number, scratch));
        let parts = [&scratch[..], self.context, self.data];
        parts.into_iter().fold(offset, |offset, part| sector::put(batch, offset, part))
    }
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
