//! Sorts records into buckets on disk, from many threads at once.

use std::{
    collections::{BTreeMap, HashMap},
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::block::{Block, Timed, unpack};

/// A bucket holds records of one type.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Bucket {
    /// The mentions of some transfers' ids.
    Mentions(u32),
    /// A shard's accounts in the baseline.
    Inherited(u32),
    /// A shard's steps in one window of time.
    Steps(u32, u64),
}

impl Bucket {
    /// Which of this many machines keeps it.
    fn machine(self, machines: usize) -> usize {
        let (Self::Mentions(number) | Self::Inherited(number) | Self::Steps(number, _)) = self;
        number as usize % machines
    }
}

/// One thread's records on their way to the machines' [`Spill`]s.
#[derive(Default)]
pub struct Load(HashMap<Bucket, Block, FixedState>);

/// The part of a [`Load`] that is for one machine.
#[derive(Default, Serialize, Deserialize)]
pub struct Parcel {
    /// Each block's bucket and length.
    blocks: Vec<(Bucket, usize)>,
    bytes: Vec<u8>,
}

impl Load {
    pub fn push(&mut self, bucket: Bucket, record: impl Timed) {
        self.0.entry(bucket).or_default().push(record);
    }

    /// One for each machine, in order.
    pub fn into_parcels(self, machines: usize) -> Vec<Parcel> {
        let mut parcels: Vec<_> = (0..machines).map(|_| Parcel::default()).collect();
        for (bucket, block) in self.0 {
            let parcel = &mut parcels[bucket.machine(machines)];
            parcel.blocks.push((bucket, block.bytes.len()));
            parcel.bytes.extend(block.bytes);
        }
        parcels
    }
}

pub struct Spill {
    file: File,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    end: u64,
    /// The offset and length of each bucket's blocks.
    buckets: BTreeMap<Bucket, Vec<(u64, usize)>>,
}

impl Spill {
    /// The file has no name, and goes when the process does.
    pub fn new(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile_in(directory)?, index: Mutex::default() })
    }

    pub fn add(&self, parcel: Parcel) -> io::Result<()> {
        let mut index = self.index.lock();
        let offset = index.end;
        for (bucket, length) in parcel.blocks {
            let place = (index.end, length);
            index.buckets.entry(bucket).or_default().push(place);
            index.end += length as u64;
        }
        drop(index);
        self.file.write_all_at(&parcel.bytes, offset)
    }

    /// The buckets from `first` to `last` that hold anything, in order, each with its bytes.
    pub fn buckets(&self, first: Bucket, last: Bucket) -> Vec<(Bucket, usize)> {
        let index = self.index.lock();
        let buckets = index.buckets.range(first..=last);
        buckets.map(|(bucket, places)| (*bucket, places.iter().map(|it| it.1).sum())).collect()
    }

    /// Empties a bucket.
    pub fn take<T: Timed>(&self, bucket: Bucket) -> io::Result<Vec<T>> {
        let places = self.index.lock().buckets.remove(&bucket).unwrap_or_default();
        let (mut records, mut bytes) = (Vec::new(), Vec::new());
        for (offset, length) in places {
            bytes.resize(length, 0);
            self.file.read_exact_at(&mut bytes, offset)?;
            unpack(&bytes, |record| records.push(record))?;
        }
        Ok(records)
    }

    /// Whether every bucket has been emptied.
    pub fn is_empty(&self) -> bool {
        self.index.lock().buckets.is_empty()
    }
}
