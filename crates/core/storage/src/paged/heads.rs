//! The heads of a section's rows, in memory, so that loading a row reads no block.
//!
//! A row's *head* in a section is its newest version there. Heads are made from the section's pages once it has had a
//! few loads, and [stay](super::resident) while they are used. They are never stored, and a run never changes, so they
//! cannot be stale. A head takes about 15 bytes, in pages so short that a search decodes only a few.

use std::cmp::Ordering;

use bytes::Bytes;
use tally_types::{Head, rank};

use super::{
    key_codec::STEM_RANK,
    page::{PageReader, PageWriter},
};
use crate::Result;

const HEADS_PER_PAGE: usize = 16;

/// The newest version of each row, without its delta and cause.
#[derive(Debug)]
pub struct Heads {
    pages: Bytes,
    /// Where each page begins, and then where the last ends.
    starts: Vec<usize>,
    /// The rank of each page's first key.
    ranks: Vec<u128>,
}

impl Heads {
    /// Takes them from consecutive pages that have no tombstones.
    pub fn of(pages: impl Iterator<Item = Result<Bytes>>) -> Result<Self> {
        let (mut entry, mut page) = <(PageReader, PageWriter)>::default();
        let (mut all, mut starts, mut ranks) = (Vec::new(), Vec::new(), Vec::new());
        let (mut count, mut last_row) = (0, Vec::new());
        for block in pages {
            entry.open(block?);
            while entry.advance()? {
                if entry.is_record() || entry.is_forgotten() {
                    continue;
                }
                entry.unpack_key();
                if count > 0 && entry.key() == last_row {
                    continue;
                }
                entry.key().clone_into(&mut last_row);
                if count % HEADS_PER_PAGE == 0 {
                    all.extend_from_slice(page.encoded());
                    page.clear();
                    starts.push(all.len());
                    ranks.push(entry.rank());
                }
                page.add_packed(&entry.packed().head());
                count += 1;
            }
        }
        all.extend_from_slice(page.encoded());
        starts.push(all.len());
        starts.shrink_to_fit();
        ranks.shrink_to_fit();
        Ok(Self { pages: all.into_boxed_slice().into(), starts, ranks })
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + self.pages.len()
            + size_of_val(&self.starts[..])
            + size_of_val(&self.ranks[..])
    }

    /// The head of the row at `key`, if the section has a version of it.
    pub fn get(&self, key: &[u8]) -> Result<Option<Head>> {
        let (rank, mut entry) = (rank(key), PageReader::default());
        let Some(page) = self.pages_through(key, &mut entry)?.checked_sub(1) else {
            return Ok(None);
        };
        self.open(page, &mut entry);
        while entry.advance()? {
            if entry.stem_rank() < rank & STEM_RANK {
                continue;
            }
            entry.unpack_key();
            match entry.key().cmp(key) {
                Ordering::Less => {}
                Ordering::Equal => return Ok(Some(entry.head())),
                Ordering::Greater => break,
            }
        }
        Ok(None)
    }

    /// How many pages begin at or before `key`.
    fn pages_through(&self, key: &[u8], entry: &mut PageReader) -> Result<usize> {
        let rank = rank(key);
        let mut low = self.ranks.partition_point(|it| *it < rank);
        if self.ranks.get(low) != Some(&rank) {
            return Ok(low);
        }
        let mut high = self.ranks.partition_point(|it| *it <= rank);
        while low < high {
            let middle = low.midpoint(high);
            self.open(middle, entry);
            entry.advance()?;
            entry.unpack_key();
            (low, high) = if entry.key() <= key { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }

    fn open(&self, page: usize, entry: &mut PageReader) {
        entry.open(self.pages.slice(self.starts[page]..self.starts[page + 1]));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};
    use tally_types::{Key, Row, Timestamp, Value, Version};

    use super::*;
    use crate::{Change, Changes};

    /// Many share their first sixteen bytes.
    fn key() -> impl Strategy<Value = Key> {
        let name = prop_oneof!["", "[0-2]{1,8}", "a-long-name-[a-d]{0,4}"];
        (0..4u64, name).prop_map(|(owner, name)| {
            Key::concat(&[&[1], &owner.to_be_bytes(), &[1], name.as_bytes()])
        })
    }

    proptest! {
        #[test]
        fn each_row_has_its_newest_version(
            mut written in vec((key(), 1..9u64), 0..600),
            others in vec(key(), 20),
        ) {
            written.sort_by(|a, b| a.0.cmp(&b.0).then(b.1.cmp(&a.1)));
            written.dedup();
            let head = |at: u64| {
                let row = (at != 5).then(|| Row::new(Value::new(&[at as u8 % 3]), at as i64, 0));
                Head { written: Timestamp(at), row }
            };
            let version = |(key, at): &(Key, u64)| {
                Change::Version(key.clone(), Version::new(head(*at), 3, Some(key.clone())))
            };
            let pages = written.chunks(7).map(|it| Ok(Changes::encode(it.iter().map(version))));
            let heads = Heads::of(pages).unwrap();

            let newest = BTreeMap::from_iter(written.iter().rev().cloned());
            for key in newest.keys().chain(&others) {
                prop_assert_eq!(heads.get(key).unwrap(), newest.get(key).map(|at| head(*at)));
            }
        }
    }
}
