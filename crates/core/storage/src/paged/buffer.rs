//! The write buffer: the batches since the last flush, each a small run in memory.
//!
//! A [batch](super::batch) is sorted while it is still in the processor's cache, and never changes
//! again. So a reader needs no more than a count of the batches that it may see. A hash index tells
//! which batches have a key.

use std::{iter::successors, ops::Range, sync::Arc};

use parking_lot::RwLock;
use smallvec::SmallVec;
use tally_types::{Head, Span, Timestamp, prefetch};

use super::{Options, run::Run};

/// The index has a bucket for so many bytes of [`Options::buffer_bytes`].
const BYTES_PER_BUCKET: usize = 72;
/// It has room for a link for so many. Making more room copies all the links, while readers wait.
const BYTES_PER_LINK: usize = 32;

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
    /// The oldest timestamp in any of them.
    oldest: Timestamp,
    /// For each batch, the newest timestamp in it or in any batch before it.
    newest_so_far: Vec<Timestamp>,
    /// For each batch, how many links there are up to its last.
    links_so_far: Vec<u32>,
    bytes: u64,
    /// A hash table with chaining. Each bucket has its newest link's place in `links`, plus one.
    buckets: Vec<u32>,
    links: Vec<Link>,
}

/// Says that a batch has a key.
struct Link {
    /// The half of the key's hash that did not choose the bucket.
    tag: u32,
    /// The batch's first entry with that key.
    entry: u32,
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

    /// Prefetches the first links of each hash's chain.
    #[inline]
    fn prefetch(&self, hashes: &[u64]) {
        hashes.iter().for_each(|hash| prefetch(&self.buckets[self.bucket(*hash)]));
        let first_links = || hashes.iter().filter_map(|hash| self.first_link(*hash));
        first_links().for_each(prefetch);
        first_links().filter_map(|link| self.link(link.older)).for_each(prefetch);
    }

    /// The links of the key with this hash, newest first, each with its place plus one.
    #[inline]
    fn links_with(&self, hash: u64) -> impl Iterator<Item = (u32, &Link)> {
        let link = |place: u32| Some((place, self.link(place)?));
        let chain = successors(link(self.buckets[self.bucket(hash)]), move |it| link(it.1.older));
        chain.filter(move |(_, link)| link.tag == hash as u32)
    }

    /// The batches that have that key, newest first, each with its first entry there.
    fn batches_with(&self, hash: u64) -> impl Iterator<Item = (usize, usize)> {
        self.links_with(hash).map(|(place, link)| {
            (self.links_so_far.partition_point(|links| *links < place), link.entry as usize)
        })
    }
}

impl Buffer {
    pub fn new(options: &Options) -> Self {
        let buckets = options.buffer_bytes.div_ceil(BYTES_PER_BUCKET);
        let links = Vec::with_capacity(options.buffer_bytes / BYTES_PER_LINK);
        let buckets = vec![0; buckets];
        let (batches, newest_so_far, links_so_far) = Default::default();
        let contents = Contents {
            batches,
            oldest: Timestamp::MAX,
            newest_so_far,
            links_so_far,
            bytes: 0,
            buckets,
            links,
        };
        Self { first: 0, contents: RwLock::new(contents) }
    }

    /// How many batches it has, and their size.
    pub fn size(&self) -> (usize, u64) {
        let contents = self.contents.read();
        (contents.batches.len(), contents.bytes)
    }

    /// Whether all that it has happened after `at`. A busy row is in every batch, so a read of the past asks this first.
    pub fn is_after(&self, at: Timestamp) -> bool {
        self.contents.read().oldest > at
    }

    /// Adds a batch, given the hash of each of its keys, with the first entry that has it.
    pub fn add(&self, batch: Arc<Run>, keys: &[(u64, u32)]) {
        let contents = &mut *self.contents.write();
        for (index, &(hash, entry)) in keys.iter().enumerate() {
            if let Some((coming, _)) = keys.get(index + PREFETCH_DISTANCE) {
                prefetch(&contents.buckets[contents.bucket(*coming)]);
            }
            let bucket = contents.bucket(hash);
            let older = contents.buckets[bucket];
            contents.links.push(Link { tag: hash as u32, entry, older });
            contents.buckets[bucket] = contents.links.len() as u32;
        }
        contents.links_so_far.push(contents.links.len() as u32);
        contents.bytes += batch.table.bytes;
        contents.oldest = contents.oldest.min(batch.summary.oldest);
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
            Some(hash) => contents.batches_with(hash).map(|it| it.0).for_each(offer),
            None => (0..contents.batches.len()).rev().for_each(offer),
        }
    }

    /// Raises `newest` to the first version in `part` that the batches with these numbers have. `part` lies within
    /// one row, which has no tombstones. A busy row is in every batch, so this stops once no earlier one can do better.
    pub fn find_head(
        &self,
        numbers: &Range<u64>,
        hash: u64,
        part: &Span,
        newest: &mut Option<Head>,
    ) {
        let contents = self.contents.read();
        if contents.oldest > part.start.at {
            return;
        }
        for (number, entry) in contents.batches_with(hash) {
            let (run, written) = (&contents.batches[number], newest.as_ref().map(|it| it.written));
            if written >= Some(contents.newest_so_far[number]) {
                break;
            }
            if numbers.contains(&(self.first + number as u64))
                && run.summary.oldest <= part.start.at
            {
                let head = run.table.batch().and_then(|batch| batch.head_in(part, entry));
                *newest = head.filter(|it| written < Some(it.written)).or(newest.take());
            }
        }
    }

    /// Prefetches what [`Self::find_head`] will read of the keys with these hashes.
    pub fn prefetch_heads(&self, hashes: &[u64]) {
        let contents = self.contents.read();
        contents.prefetch(hashes);
        let found = hashes.iter().filter_map(|hash| contents.batches_with(*hash).next());
        let found = found
            .filter_map(|(number, entry)| Some((contents.batches[number].table.batch()?, entry)));
        let found = SmallVec::<[_; 64]>::from_iter(found);
        found.iter().for_each(|(batch, entry)| prefetch(&batch.starts[*entry]));
        found
            .iter()
            .filter_map(|(batch, entry)| batch.bytes_from(*entry).first_chunk::<64>())
            .for_each(prefetch);
    }

    /// Clears the place in `lacks` of each key that a batch may have, given the keys' hashes. It does
    /// not wait for a writer.
    pub fn keep_surely_lacked(&self, hashes: &[u64], lacks: &mut [bool]) {
        let Some(contents) = self.contents.try_read() else { return lacks.fill(false) };
        contents.prefetch(hashes);
        for (hash, lacks) in hashes.iter().zip(lacks) {
            *lacks &= contents.links_with(*hash).next().is_none();
        }
    }
}
