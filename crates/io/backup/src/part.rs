//! A backup's files of data.
//!
//! A part is a list of pages, compressed with LZ4. A page has versions and records in the engine's own
//! encoding, as a log entry does, so a node hands one over without building its items.

use std::iter;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_storage::Change;
use tally_types::{Item, limits::MAX_CALLS_BYTES, wire};

use crate::{Result, archived::Archived, damaged};

/// A part ends with the page that takes it past this, before compression.
const PART_BYTES: usize = 4 << 20;
/// Those of format 9 were twice as large, and no page comes near to doubling that.
const MAX_PART_BYTES: usize = 4 * PART_BYTES;
/// No schema's keys come near this. Keys share their beginnings on a page, so without a limit a small
/// file could have a great many large ones.
const MAX_KEY_BYTES: usize = 4096;

/// A file, as a manifest lists it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    pub items: u64,
    pub bytes: u64,
    sha256: String,
    /// False in format 9, where a part is one list of items.
    #[serde(default)]
    has_pages: bool,
    /// Set if it lies in the cluster's archive, and not among the backups.
    #[serde(default)]
    pub archived: Option<Archived>,
}

/// The items of a file. They are decoded as they are wanted, since they then take ten times the room.
/// Take nothing after an error.
pub type Items = Box<dyn Iterator<Item = Result<Item>>>;

pub fn sha256(bytes: &[u8]) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, bytes))
}

/// The item that a change stores, if it stores one.
#[inline]
pub fn item_of(change: Change) -> Option<Item> {
    match change {
        Change::Version(key, version) => Some(Item::Version(key, version)),
        Change::Record(key, record) => Some(Item::Record(key, record)),
        Change::Forget { .. } => None,
    }
}

impl Part {
    /// The part for a file that has these bytes, and in them so many items.
    pub fn of(name: String, items: u64, bytes: &[u8]) -> Self {
        let (bytes, sha256) = (bytes.len() as u64, sha256(bytes));
        Self { name, items, bytes, sha256, has_pages: true, archived: None }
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
        let plain = Bytes::from(plain.ok_or_else(&unreadable)?);
        let or_unreadable = move |item: Option<Item>| item.ok_or_else(&unreadable);
        Ok(match self.has_pages {
            true => Box::new(items_of_pages(plain).map(or_unreadable)),
            false => Box::new(items_of_list(plain).map(or_unreadable)),
        })
    }
}

/// Decodes a value from the front of `bytes`. No larger one than a call takes could be loaded.
fn take<T: serde::de::DeserializeOwned>(bytes: &mut Bytes) -> Option<T> {
    let length = bytes.len().min(MAX_CALLS_BYTES);
    let mut front = &bytes[..length];
    let value = wire::take(&mut front).ok()?;
    let taken = length - front.len();
    bytes::Buf::advance(bytes, taken);
    Some(value)
}

/// Each item, or `None` where the file makes no sense.
fn items_of_pages(mut plain: Bytes) -> impl Iterator<Item = Option<Item>> {
    let mut page = Change::decode_each(Bytes::new());
    iter::from_fn(move || {
        loop {
            if let Some(change) = page.next() {
                let item = change.ok().and_then(item_of);
                return Some(item.filter(|item| item.key().len() <= MAX_KEY_BYTES));
            }
            if plain.is_empty() {
                return None;
            }
            match take::<usize>(&mut plain).filter(|length| *length <= plain.len()) {
                Some(length) => page = Change::decode_each(plain.split_to(length)),
                None => return Some(None),
            }
        }
    })
}

/// The same for format 9.
fn items_of_list(mut plain: Bytes) -> impl Iterator<Item = Option<Item>> {
    let mut left = take::<u64>(&mut plain);
    iter::from_fn(move || match left {
        Some(0) if plain.is_empty() => None,
        Some(0) | None => Some(None),
        Some(count) => {
            left = Some(count - 1);
            Some(take(&mut plain))
        }
    })
}

/// A part in the making.
#[derive(Default)]
pub struct PartWriter {
    plain: Vec<u8>,
    items: u64,
}

impl PartWriter {
    /// Adds a page that has so many items.
    pub fn add(&mut self, page: &[u8], items: usize) {
        if items > 0 {
            wire::append(&page.len(), &mut self.plain);
            self.plain.extend_from_slice(page);
            self.items += items as u64;
        }
    }

    pub fn is_full(&self) -> bool {
        self.plain.len() >= PART_BYTES
    }

    /// The part and its file, unless it has no items.
    pub fn finish(self, name: String) -> Option<(Part, Vec<u8>)> {
        if self.items == 0 {
            return None;
        }
        let bytes = lz4_flex::compress_prepend_size(&self.plain);
        Some((Part::of(name, self.items, &bytes), bytes))
    }
}

#[cfg(test)]
mod tests {
    use tally_ledger::{AccountId, keys};
    use tally_storage::Changes;
    use tally_types::{Attempt, Head, Key, Outcome, Record, Row, Timestamp, Value, Version};

    use super::*;

    /// Three transfers' records and legs.
    fn changes() -> Vec<Change> {
        let transfer = |(at, id): (u64, &str)| {
            let (timestamp, account) = (Timestamp(at), keys::account(AccountId(at)));
            let id = Key::concat(&[&account[..9], &[1], id.as_bytes()]);
            let (attempt, memo) =
                (Attempt { began: timestamp, incarnation: 3 }, Value::new(b"memo"));
            let record = Record { timestamp, attempt, outcome: Outcome::Committed, memo };
            let head = Head { written: timestamp, row: Some(Row::new(Value::new(b"USD"), 5, 0)) };
            let leg = Version::new(head, 5, Some(id.clone()));
            [Change::Record(id, record), Change::Version(account, leg)]
        };
        let ids = ["plain", "00c0ffee00c0ffee", "0190f3a2-7b1c-7def-8123-456789abcdef"];
        (7..).zip(ids).flat_map(transfer).collect()
    }

    fn items() -> Vec<Item> {
        changes().into_iter().filter_map(item_of).collect()
    }

    fn pages() -> Vec<u8> {
        let mut writer = PartWriter::default();
        changes()
            .chunks(4)
            .for_each(|page| writer.add(&Changes::encode(page.to_vec()), page.len()));
        writer.plain
    }

    fn read(plain: &[u8], has_pages: bool) -> Result<Vec<Item>> {
        let file = lz4_flex::compress_prepend_size(plain);
        Part { has_pages, ..Part::of("it".into(), 0, &file) }.decode(file.into())?.collect()
    }

    #[test]
    fn a_part_of_either_format_reads_back_unless_it_is_short_or_long() {
        for (plain, has_pages) in [(pages(), true), (wire::encode(&items()), false)] {
            assert_eq!(read(&plain, has_pages).unwrap(), items());
            for wrong in [&plain[..plain.len() - 1], &[&plain[..], &[1]].concat()] {
                assert!(read(wrong, has_pages).is_err());
            }
        }
    }

    /// Whoever can write to the repository can give a node any file, with a checksum to match.
    #[test]
    fn no_changed_byte_makes_a_reader_panic_or_take_gigabytes() {
        let (sound, mut refused) = (pages(), 0);
        for (place, byte) in (0..sound.len()).flat_map(|it| (0..=255).map(move |byte| (it, byte))) {
            let mut plain = sound.clone();
            plain[place] = byte;
            refused += usize::from(read(&plain, true).is_err());
        }
        assert!(refused > 0);
        let huge = [[0xff; 4], [0; 4]].concat();
        assert!(Part::of("it".into(), 0, &huge).decode(huge.into()).is_err());
    }
}
