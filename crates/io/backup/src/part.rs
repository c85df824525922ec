//! A backup's files of data. Each is a list of items, compressed with LZ4.

use std::iter;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{Item, limits::MAX_CALLS_BYTES, wire};

use crate::{Result, archived::Archived, damaged};

/// A part ends with the page that takes it past this, before compression.
const PART_BYTES: usize = 8 << 20;
/// No page comes near to doubling that.
const MAX_PART_BYTES: usize = 2 * PART_BYTES;
/// The longest encoding of the number of items, with which the list begins.
const COUNT_BYTES: usize = 10;

/// A file, as a manifest lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    pub items: u64,
    pub bytes: u64,
    sha256: String,
    /// Set if it lies in the cluster's archive, and not among the backups.
    #[serde(default)]
    pub archived: Option<Archived>,
}

/// The items of a file, each with the size of its encoding. They are decoded as they are wanted, since
/// they then take several times the room.
pub type Items = Box<dyn Iterator<Item = Result<(Item, usize)>>>;

pub fn sha256(bytes: &[u8]) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, bytes))
}

impl Part {
    /// The part for a file that has these bytes, and in them so many items.
    pub fn of(name: String, items: u64, bytes: &[u8]) -> Self {
        Self { name, items, bytes: bytes.len() as u64, sha256: sha256(bytes), archived: None }
    }

    /// How many items some parts have, how many of those are archived, and the size of the rest.
    pub fn totals<'a>(parts: impl IntoIterator<Item = &'a Self>) -> (u64, u64, u64) {
        parts.into_iter().fold((0, 0, 0), |(items, archived, bytes), part| match part.archived {
            Some(_) => (items + part.items, archived + part.items, bytes),
            None => (items + part.items, archived, bytes + part.bytes),
        })
    }

    pub fn decode(&self, bytes: Bytes) -> Result<Items> {
        let name = self.name.clone();
        if sha256(&bytes) != self.sha256 {
            return Err(damaged(name, "fails its checksum"));
        }
        if let Some(archived) = &self.archived {
            return archived.items(name, bytes);
        }
        let unreadable = move || damaged(&name, "is unreadable");
        let block = lz4_flex::block::uncompressed_size(&bytes).ok();
        let block = block.filter(|(size, _)| *size <= MAX_PART_BYTES);
        let plain = block.and_then(|(size, block)| lz4_flex::decompress(block, size).ok());
        let plain = plain.ok_or_else(&unreadable)?;
        let mut list = &plain[..];
        let mut left: u64 = wire::take(&mut list).map_err(|_| unreadable())?;
        let mut offset = plain.len() - list.len();
        Ok(Box::new(iter::from_fn(move || {
            if left == 0 {
                return (offset < plain.len()).then(|| Err(unreadable()));
            }
            // No larger item could be loaded.
            let mut window = &plain[offset..plain.len().min(offset + MAX_CALLS_BYTES)];
            let before = window.len();
            let item = wire::take(&mut window).map_err(|_| unreadable());
            let size = before - window.len();
            (left, offset) = (left - 1, offset + size);
            Some(item.map(|item| (item, size)))
        })))
    }
}

/// A part in the making.
pub struct PartWriter {
    /// Room for the number of items, and then the items.
    plain: Vec<u8>,
    items: u64,
}

impl PartWriter {
    pub fn new() -> Self {
        let mut plain = Vec::with_capacity(PART_BYTES + PART_BYTES / 4);
        plain.resize(COUNT_BYTES, 0);
        Self { plain, items: 0 }
    }

    pub fn add(&mut self, item: &Item) {
        wire::append(item, &mut self.plain);
        self.items += 1;
    }

    pub fn is_full(&self) -> bool {
        self.plain.len() >= PART_BYTES
    }

    /// The part and its file, unless it has no items.
    pub fn finish(mut self, name: String) -> Option<(Part, Vec<u8>)> {
        if self.items == 0 {
            return None;
        }
        let count = wire::encode(&self.items);
        let list = &mut self.plain[COUNT_BYTES - count.len()..];
        list[..count.len()].copy_from_slice(&count);
        let bytes = lz4_flex::compress_prepend_size(list);
        Some((Part::of(name, self.items, &bytes), bytes))
    }
}

#[cfg(test)]
mod tests {
    use tally_types::{Head, Key, Timestamp, Version};

    use super::*;

    fn items() -> Vec<Item> {
        let version = |at| Version::new(Head { written: Timestamp(at), row: None }, 0, None);
        (0..300).map(|at| Item::Version(Key::new(b"key"), version(at))).collect()
    }

    fn read(file: Vec<u8>) -> Result<Vec<Item>> {
        Part::of("it".into(), 0, &file).decode(file.into())?.map(|it| Ok(it?.0)).collect()
    }

    #[test]
    fn a_part_is_the_compressed_encoding_of_its_list() {
        let mut writer = PartWriter::new();
        items().iter().for_each(|item| writer.add(item));
        let (part, file) = writer.finish("it".into()).unwrap();
        assert_eq!(lz4_flex::decompress_size_prepended(&file).unwrap(), wire::encode(&items()));
        assert_eq!((part.items, read(file).unwrap()), (300, items()));
    }

    #[test]
    fn a_list_that_is_short_or_long_or_claims_gigabytes_is_refused_despite_its_checksum() {
        let list = wire::encode(&items());
        for wrong in [&list[..list.len() - 1], &[&list[..], &[0]].concat()] {
            assert!(read(lz4_flex::compress_prepend_size(wrong)).is_err());
        }
        let mut huge = lz4_flex::compress_prepend_size(&list);
        huge[..4].fill(0xff);
        assert!(read(huge).is_err());
    }
}
