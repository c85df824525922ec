//! The heads of a section's rows, in memory, so that a load of a row, an audit and a checkpoint read no history.
//!
//! A row's *head* in a section is its newest version there. A flush keeps the heads of what it writes. Those of other
//! sections are made from their pages, once rows have been loaded from them a few times. They [stay](super::resident)
//! while there is memory, until a checkpoint stands in for their run. They are never stored, and a run never changes, so
//! they cannot be stale. A head takes about 15 bytes, in pages so short that a search decodes only a few.

use std::cmp::Ordering;

use bytes::Bytes;
use tally_types::{Head, prefetch, rank};

use super::{
    key_codec::{PackedKey, STEM_RANK},
    page::{Body, Packed, PageReader, PageWriter},
};
use crate::Result;

const HEADS_PER_PAGE: usize = 16;
/// About a page of accounts.
const PREFETCH_BYTES: usize = 256;
/// A search first looks among so many pages on each side of its guess.
const FIRST_REACH: usize = 8;

/// The newest version of each row, without its delta and cause.
#[derive(Debug)]
pub struct Heads {
    pages: Bytes,
    starts: Vec<Start>,
}

/// Where a page begins.
#[derive(Clone, Copy, Debug)]
struct Start {
    /// The rank of its first key, in halves, which need less alignment than the whole.
    rank: [u64; 2],
    offset: usize,
}

impl Start {
    #[inline]
    fn rank(&self) -> u128 {
        u128::from(self.rank[0]) << 64 | u128::from(self.rank[1])
    }
}

/// Heads in the making.
#[derive(Default)]
pub struct HeadsWriter {
    pages: Vec<u8>,
    starts: Vec<Start>,
    page: PageWriter,
    count: usize,
}

/// Tells the first version of each row from the others.
#[derive(Default)]
pub struct LastRow(Option<PackedKey<()>>, Vec<u8>);

impl LastRow {
    /// Takes the key of the next version, and returns whether it is that of another row.
    #[inline(always)]
    pub fn replace(&mut self, key: PackedKey<&[u8]>) -> bool {
        let stem = key.map(|_| ());
        let is_same =
            self.0.replace(stem) == Some(stem) && (key.name.is_empty() || self.1 == key.name);
        if !is_same && !key.name.is_empty() {
            key.name.clone_into(&mut self.1);
        }
        !is_same
    }
}

impl HeadsWriter {
    /// Takes the section's first entry of a row. A collected row has no head, since a tombstone elsewhere may hide it.
    #[inline(always)]
    pub fn add(&mut self, entry: &Packed) {
        let Body::Version { row, total, .. } = entry.body else { return };
        if entry.key.is_collected() {
            return;
        }
        if self.count.is_multiple_of(HEADS_PER_PAGE) {
            self.end_page();
            let rank = entry.key.rank();
            let rank = [(rank >> 64) as u64, rank as u64];
            self.starts.push(Start { rank, offset: self.pages.len() });
        }
        let body = Body::Version { row, total, delta: 0, cause: None, tied: &[] };
        self.page.add_packed(&Packed { body, ..*entry });
        self.count += 1;
    }

    fn end_page(&mut self) {
        self.pages.extend_from_slice(self.page.encoded());
        self.page.clear();
    }

    /// Takes the section's heads, and begins those of another.
    pub fn finish(&mut self) -> Heads {
        self.end_page();
        let pages = Bytes::copy_from_slice(&self.pages);
        let heads = Heads { pages, starts: self.starts.clone() };
        self.pages.clear();
        self.starts.clear();
        self.count = 0;
        heads
    }
}

impl Heads {
    /// Takes them from consecutive pages.
    pub fn of(pages: impl Iterator<Item = Result<Bytes>>) -> Result<Self> {
        let (mut entry, mut heads, mut last) = <(PageReader, HeadsWriter, LastRow)>::default();
        for page in pages {
            entry.open(page?);
            while entry.advance()? {
                if !entry.is_record() && last.replace(entry.packed_key()) {
                    heads.add(&entry.packed());
                }
            }
        }
        Ok(heads.finish())
    }

    /// The memory that they take.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.pages.len() + size_of_val(&self.starts[..])
    }

    /// The head of the row at `key`, if the section has a version of it.
    pub fn get(&self, key: &[u8]) -> Result<Option<Head>> {
        let (rank, mut entry) = (rank(key), PageReader::default());
        let Some(page) = self.pages_through(key, &mut entry)?.checked_sub(1) else {
            return Ok(None);
        };
        let page = self.page(page);
        prefetch(&page[..page.len().min(PREFETCH_BYTES)]);
        entry.open(page);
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
        let mut low = self.count_below(rank);
        if self.starts.get(low).is_none_or(|it| it.rank() != rank) {
            return Ok(low);
        }
        let mut high = self.starts.partition_point(|it| it.rank() <= rank);
        while low < high {
            let middle = low.midpoint(high);
            entry.open(self.page(middle));
            entry.advance()?;
            entry.unpack_key();
            (low, high) = if entry.key() <= key { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }

    /// The page that would have this rank, if the rows were evenly spread.
    fn guess(&self, rank: u128) -> usize {
        let (Some(first), Some(last)) = (self.starts.first(), self.starts.last()) else { return 0 };
        let (offset, width) =
            (rank.clamp(first.rank(), last.rank()) - first.rank(), last.rank() - first.rank());
        let dropped = (u128::BITS - width.leading_zeros()).saturating_sub(u32::BITS);
        let [offset, width] = [offset, width].map(|it| (it >> dropped) as u64);
        (offset * (self.starts.len() as u64 - 1) / width.max(1)) as usize
    }

    /// Prefetches what [`Self::prefetch_page`] will most likely read.
    pub fn prefetch_starts(&self, key: &[u8]) {
        let guess = self.guess(rank(key));
        prefetch(
            &self.starts
                [guess.saturating_sub(FIRST_REACH)..self.starts.len().min(guess + FIRST_REACH)],
        );
    }

    /// Prefetches the page that most likely has a key.
    pub fn prefetch_page(&self, key: &[u8]) {
        if let Some(page) = self.count_below(rank(key)).checked_sub(1) {
            let page = &self.pages[self.starts[page].offset..];
            prefetch(&page[..page.len().min(PREFETCH_BYTES)]);
        }
    }

    /// How many pages begin with a lower rank. Each step of a binary search would miss the cache, so this first
    /// looks near a [guess](Self::guess).
    fn count_below(&self, rank: u128) -> usize {
        let (starts, is_below) = (&self.starts, |it: &Start| it.rank() < rank);
        let (guess, mut reach) = (self.guess(rank), FIRST_REACH);
        loop {
            let (low, high) = (guess.saturating_sub(reach), starts.len().min(guess + reach));
            let count = low + starts[low..high].partition_point(is_below);
            if (low == 0 || low < count) && (count < high || high == starts.len()) {
                return count;
            }
            reach *= 8;
        }
    }

    /// The first page that may have a row at or after `key`.
    pub fn first_page_for(&self, key: &[u8]) -> Result<usize> {
        Ok(self.pages_through(key, &mut PageReader::default())?.saturating_sub(1))
    }

    pub fn page_count(&self) -> usize {
        self.starts.len()
    }

    #[inline]
    pub fn page(&self, page: usize) -> Bytes {
        let end = self.starts.get(page + 1).map_or(self.pages.len(), |next| next.offset);
        self.pages.slice(self.starts[page].offset..end)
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
