//! The format of raft-engine's files.
//!
//! ```text
//! file     header  batch  batch  ...
//! batch    two lengths   entries, perhaps compressed   CRC-32   footer   CRC-32
//! footer   a list of items, each of which lists some of the entries, or is a command or a value
//! ```
//!
//! A footer's checksum is signed with the number of its file, so what a reused file held before
//! does not pass.

use std::borrow::Cow;

use protobuf::Message;
use tally_storage::Entry;
use tally_types::wire;

const MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";
pub const BATCH_HEADER: usize = 16;
const CHECKSUM: usize = 4;
/// raft-engine compresses the entries of a batch once they are this long.
const COMPRESSED_FROM: usize = 8 << 10;

const ITEM_ENTRIES: u8 = 1;
const ITEM_COMMAND: u8 = 2;
const ITEM_VALUE: u8 = 3;
const COMMAND_COMPACT: u8 = 2;
const VALUE_PUT: u8 = 1;

/// Where a file's first batch starts, and what the checksums of its batches are signed with.
pub fn file_header(bytes: &[u8], number: u64) -> Option<(usize, u32)> {
    let rest = bytes.strip_prefix(MAGIC)?;
    let (first, second) = ((MAGIC.len() + 8, 0), (MAGIC.len() + 16, number as u32));
    let (named, other) = match u64::from_be_bytes(*rest.first_chunk()?) {
        1 => (first, second),
        2 if rest.len() >= 16 => (second, first),
        _ => return None,
    };
    // No checksum covers the version, so one that the first batch contradicts is damaged.
    let fits = |(start, signature)| Batch::at(bytes, start, signature).is_some();
    (fits(named) || !fits(other)).then_some(named)
}

/// A batch whose footer is sound.
#[derive(Clone, Copy)]
pub struct Batch<'a> {
    pub start: usize,
    pub end: usize,
    /// Whether the entries can be read too.
    pub is_sound: bool,
    is_compressed: bool,
    entries: &'a [u8],
    footer: &'a [u8],
}

/// What a footer lists, apart from commands.
#[derive(Default)]
pub struct Items<'a> {
    /// Each entry's group, and where it ends among the batch's entries.
    pub entries: Vec<(u64, usize)>,
    /// Each value, after its group and its key.
    pub values: Vec<(u64, &'a [u8], &'a [u8])>,
}

impl<'a> Batch<'a> {
    pub fn field(bytes: &[u8], at: usize) -> Option<usize> {
        Some(u64::from_be_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
    }

    /// The batch that starts at `start`, if its header leads to a sound footer.
    pub fn at(bytes: &'a [u8], start: usize, signature: u32) -> Option<Self> {
        let bytes = bytes.get(start..)?;
        let field = |at| Self::field(bytes, at);
        let (length, compression, footer) = (field(0)? >> 8, field(0)? & 0xff, field(8)?);
        let (entries, footer) = (bytes.get(BATCH_HEADER..footer)?, bytes.get(footer..length)?);
        if !has_checksum(footer, signature) {
            return None;
        }
        // No checksum covers the header's flag. Compressed entries start with their length, in
        // four bytes of which the last is zero unless it is very long. No entry starts like that.
        let is_compressed =
            entries.len() >= COMPRESSED_FROM + CHECKSUM || entries.get(3) == Some(&0);
        let is_sound = compression == usize::from(is_compressed)
            && (entries.is_empty() || has_checksum(entries, 0));
        Some(Self { start, end: start + length, is_sound, is_compressed, entries, footer })
    }

    /// The first batch that starts at or after `from`.
    pub fn find(bytes: &'a [u8], from: usize, signature: u32) -> Option<Self> {
        // A batch is shorter than 4 GiB, and its footer does not start at zero.
        let is_header = |it: &[u8; BATCH_HEADER]| {
            it[0] | it[1] | it[2] == 0 && it[12] | it[13] | it[14] | it[15] != 0
        };
        let places = (from..).zip(bytes.get(from..)?.array_windows());
        places.filter(|(_, it)| is_header(it)).find_map(|(at, _)| Self::at(bytes, at, signature))
    }

    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn items(&self) -> Option<Items<'a>> {
        let (rest, mut items) = (&mut &*self.footer, Items::default());
        let number = |rest: &mut &[u8]| wire::take::<u64>(rest).ok();
        let bytes = |rest: &mut &'a [u8]| {
            let length = number(rest)? as usize;
            rest.split_off(..length)
        };
        for _ in 0..number(rest)? {
            let group = number(rest)?;
            match *rest.split_off_first()? {
                ITEM_ENTRIES => {
                    let count = number(rest)?;
                    let _first_index = if count > 0 { number(rest)? } else { 0 };
                    for _ in 0..count {
                        items.entries.push((group, number(rest)? as usize));
                    }
                }
                ITEM_COMMAND if *rest.split_off_first()? == COMMAND_COMPACT => _ = number(rest)?,
                ITEM_VALUE if *rest.split_off_first()? == VALUE_PUT => {
                    items.values.push((group, bytes(rest)?, bytes(rest)?));
                }
                _ => return None,
            }
        }
        Some(items)
    }

    /// Its entries, each with its group, unless they are damaged.
    pub fn entries(&self) -> Option<Vec<(u64, Entry)>> {
        let (block, _) = self.entries.split_last_chunk::<CHECKSUM>()?;
        let block = match (has_checksum(self.entries, 0), self.is_compressed) {
            (false, _) => return None,
            (true, false) => Cow::Borrowed(block),
            (true, true) => Cow::Owned(lz4_flex::block::decompress_size_prepended(block).ok()?),
        };
        let mut start = 0;
        let decode = |(group, end)| {
            let bytes = block.get(std::mem::replace(&mut start, end)..end)?;
            Some((group, Entry::parse_from_bytes(bytes).ok()?))
        };
        self.items()?.entries.into_iter().map(decode).collect()
    }
}

fn has_checksum(block: &[u8], signature: u32) -> bool {
    block.split_last_chunk().is_some_and(|(body, checksum)| {
        !body.is_empty() && crc32fast::hash(body) == u32::from_le_bytes(*checksum) ^ signature
    })
}
