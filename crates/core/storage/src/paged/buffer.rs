//! The write buffer: the batches since the last flush, each a small run in memory.
//!
//! A batch is sorted and packed once, while it is still in the processor's cache, and never changes
//! again. So a reader needs no more than a count of the batches that it may see. A hash index tells
//! which batches have a key.

use std::{cmp::Reverse, ops::Range, sync::Arc};

use parking_lot::RwLock;
use tally_types::{Key, Timestamp, is_collected};

use super::{
    Options,
    cursor::cmp_same_rank,
    page::Entry,
    run::{Kind, Run, RunWriter},
    table::TableWriter,
};
use crate::Result;

/// The index has a bucket for so many bytes of [`Options::buffer_bytes`].
const BYTES_PER_BUCKET: usize = 48;

/// Batches are numbered in order, from one buffer to the next.
pub struct Buffer {
    /// The number of its first batch.
    pub first: u64,
    contents: RwLock<Contents>,
}

#[derive(Default)]
struct Contents {
    batches: Vec<Arc<Run>>,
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
}

impl Buffer {
    pub fn new(first: u64) -> Arc<Self> {
        Arc::new(Self { first, contents: RwLock::default() })
    }

    /// How many batches it has, and their size.
    pub fn size(&self) -> (usize, u64) {
        let contents = self.contents.read();
        (contents.batches.len(), contents.bytes)
    }

    /// Adds a batch. Of two entries at one position, the later counts.
    pub fn add(&self, entries: &[(Key, Entry)], options: Options) -> Result<()> {
        let (batch, hashes) = pack(entries, options)?;
        let contents = &mut *self.contents.write();
        if contents.buckets.is_empty() {
            let buckets = options.buffer_bytes.div_ceil(BYTES_PER_BUCKET);
            (contents.buckets, contents.links) = (vec![0; buckets], Vec::with_capacity(buckets));
        }
        let number = contents.batches.len() as u32;
        for hash in hashes {
            let bucket = contents.bucket(hash);
            let older = contents.buckets[bucket];
            contents.links.push(Link { tag: hash as u32, batch: number, older });
            contents.buckets[bucket] = contents.links.len() as u32;
        }
        contents.bytes += batch.table.bytes;
        contents.batches.push(batch);
        Ok(())
    }

    /// Appends its batches that have these numbers, newest first. With a key's hash, it leaves out
    /// the batches that do not have that key.
    pub fn batches(&self, numbers: &Range<u64>, hash: Option<u64>, out: &mut Vec<Arc<Run>>) {
        let contents = self.contents.read();
        let mut offer = |batch: usize| {
            if numbers.contains(&(self.first + batch as u64)) {
                out.push(Arc::clone(&contents.batches[batch]));
            }
        };
        let Some(hash) = hash else { return (0..contents.batches.len()).rev().for_each(offer) };
        let mut next = contents.buckets.get(contents.bucket(hash)).copied().unwrap_or(0);
        while let Some(index) = next.checked_sub(1) {
            let link = &contents.links[index as usize];
            if link.tag == hash as u32 {
                offer(link.batch as usize);
            }
            next = link.older;
        }
    }
}

/// Makes a run of `entries`, and lists the hashes of their keys.
fn pack(entries: &[(Key, Entry)], options: Options) -> Result<(Arc<Run>, Vec<u64>)> {
    let place = |(index, (key, entry)): (usize, &(Key, Entry))| {
        (key.rank(), Reverse(entry.at()), Reverse(index as u32))
    };
    let mut order: Vec<_> = entries.iter().enumerate().map(place).collect();
    let key_of = |place: &(u128, _, Reverse<u32>)| &entries[place.2.0 as usize].0;
    let by_key = |a: &_, b: &_| cmp_same_rank(key_of(a), key_of(b));
    order.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| by_key(a, b).then(a.cmp(b))));
    order.dedup_by(|a, b| (a.0, a.1) == (b.0, b.1) && by_key(a, b).is_eq());

    let (mut table, mut run) = (TableWriter::default(), RunWriter::new(Kind::Batch, options));
    let mut hashes = Vec::with_capacity(order.len());
    for (.., Reverse(index)) in order {
        let (key, entry) = &entries[index as usize];
        match entry {
            Entry::Version(it) => assert!(it.head.written < Timestamp::MAX, "that is a record's"),
            Entry::Forgotten { .. } => assert!(is_collected(key), "this row's history is for good"),
            Entry::Record(_) => {}
        }
        run.add(key, entry, &mut table)?;
        hashes.push(options.hash(key));
    }
    hashes.dedup();
    let root = run.finish(&mut table)?;
    Ok((Run::open(table.finish()?, root)?, hashes))
}
