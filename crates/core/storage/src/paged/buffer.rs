//! The write buffer: the batches since the last flush, each a small run in memory.
//!
//! A batch is sorted and packed once, while it is still in the processor's cache, and never changes
//! again. So a reader needs no more than a count of the batches that it may see. A hash index tells
//! which batches have a key.

use std::{iter::successors, ops::Range, sync::Arc};

use parking_lot::RwLock;
use tally_types::{Timestamp, prefetch};

use super::{Options, run::Run};
use crate::Result;

/// The index has a bucket for so many bytes of [`Options::buffer_bytes`].
const BYTES_PER_BUCKET: usize = 48;

/// A bucket is fetched this many keys before it is needed.
const PREFETCH_DISTANCE: usize = 16;

/// Batches are numbered in order, from one buffer to the next.
pub struct Buffer {
    /// The number of its first batch.
    pub first: u64,
    contents: RwLock<Contents>,
}

struct Contents {
    batches: Vec<Arc<Run>>,
    /// For each batch, the newest timestamp in it or in any batch before it.
    newest_so_far: Vec<Timestamp>,
    bytes: u64,
    /// A hash table with chaining. Each bucket has its newest link's place in `links`, plus one.
    buckets: Vec<u32>,
    links: Vec<Link>,
}

/// Says that a batch has a key.
struct Link {
    /// The half of the key's hash that did not choose the bucket.
    tag: u32,
    batch: u32,
    /// What the bucket held before.
    older: u32,
}

impl Contents {
    fn bucket(&self, hash: u64) -> usize {
        (((hash >> 32) * self.buckets.len() as u64) >> 32) as usize
    }

    fn link(&self, place: u32) -> Option<&Link> {
        Some(&self.links[place.checked_sub(1)? as usize])
    }

    /// The newest link in a hash's bucket.
    fn first_link(&self, hash: u64) -> Option<&Link> {
        self.link(self.buckets[self.bucket(hash)])
    }

    /// The batches that have the key with this hash, newest first.
    #[inline]
    fn batches_with(&self, hash: u64) -> impl Iterator<Item = usize> {
        let chain = successors(self.first_link(hash), |link| self.link(link.older));
        chain.filter(move |link| link.tag == hash as u32).map(|link| link.batch as usize)
    }
}

impl Buffer {
    pub fn new(options: &Options) -> Self {
        let buckets = options.buffer_bytes.div_ceil(BYTES_PER_BUCKET);
        let (buckets, links) = (vec![0; buckets], Vec::with_capacity(buckets));
        let (batches, newest_so_far) = Default::default();
        let contents = Contents { batches, newest_so_far, bytes: 0, buckets, links };
        Self { first: 0, contents: RwLock::new(contents) }
    }

    /// How many batches it has, and their size.
    pub fn size(&self) -> (usize, u64) {
        let contents = self.contents.read();
        (contents.batches.len(), contents.bytes)
    }

    /// Adds a batch, given the hashes of its keys.
    pub fn add(&self, batch: Arc<Run>, hashes: &[u64]) {
        let contents = &mut *self.contents.write();
        let number = contents.batches.len() as u32;
        for (index, &hash) in hashes.iter().enumerate() {
            if let Some(coming) = hashes.get(index + PREFETCH_DISTANCE) {
                prefetch(&contents.buckets[contents.bucket(*coming)]);
            }
            let bucket = contents.bucket(hash);
            let older = contents.buckets[bucket];
            contents.links.push(Link { tag: hash as u32, batch: number, older });
            contents.buckets[bucket] = contents.links.len() as u32;
        }
        contents.bytes += batch.table.bytes;
        let before = contents.newest_so_far.last().copied().unwrap_or_default();
        contents.newest_so_far.push(before.max(batch.summary.newest));
        contents.batches.push(batch);
    }

    /// Appends its batches that have these numbers, newest first. With a key's hash, it leaves out
    /// the batches that do not have that key.
    pub fn batches(&self, numbers: &Range<u64>, hash: Option<u64>, out: &mut Vec<Arc<Run>>) {
        let contents = self.contents.read();
        let offer = |batch: usize| {
            if numbers.contains(&(self.first + batch as u64)) {
                out.push(Arc::clone(&contents.batches[batch]));
            }
        };
        match hash {
            Some(hash) => contents.batches_with(hash).for_each(offer),
            None => (0..contents.batches.len()).rev().for_each(offer),
        }
    }

    /// Looks for a key's newest version at or below `at`, in the batches with these numbers. `look_in` is given
    /// batches, newest first, and says when the newest version so far was written. A busy row is in every
    /// batch, and listing them all would cost more than the read, so this stops once no earlier one can do better.
    pub fn search(
        &self,
        numbers: &Range<u64>,
        hash: u64,
        at: Timestamp,
        mut look_in: impl FnMut(&Run) -> Result<Option<Timestamp>>,
    ) -> Result<()> {
        let (contents, mut found) = (self.contents.read(), None);
        for number in contents.batches_with(hash) {
            if found >= Some(contents.newest_so_far[number]) {
                break;
            }
            let batch = &contents.batches[number];
            if numbers.contains(&(self.first + number as u64)) && batch.summary.oldest <= at {
                found = look_in(batch)?;
            }
        }
        Ok(())
    }

    /// Clears the place in `lacks` of each key that a batch may have, given the keys' hashes. It does
    /// not wait for a writer.
    pub fn keep_surely_lacked(&self, hashes: &[u64], lacks: &mut [bool]) {
        let Some(contents) = self.contents.try_read() else { return lacks.fill(false) };
        hashes.iter().for_each(|hash| prefetch(&contents.buckets[contents.bucket(*hash)]));
        let first_links = || hashes.iter().filter_map(|hash| contents.first_link(*hash));
        first_links().for_each(prefetch);
        first_links().filter_map(|link| contents.link(link.older)).for_each(prefetch);
        for (hash, lacks) in hashes.iter().zip(lacks) {
            *lacks &= contents.batches_with(*hash).next().is_none();
        }
    }
}
