//! Making a [`Batch`] of the entries that a write brings.

use std::{mem, sync::Arc};

use tally_types::{Attempt, Outcome, Row, Timestamp, prefetch};

use super::{
    Options,
    batch::{Batch, Fields, Mark, SLACK, Shared, SharedRow},
    key_codec::PackedKey,
    order::{Keep, Order, Spot},
    page::{Body, Packed},
    run::{Run, Summary},
    sink::{Output, Sink},
};

/// Between batches, a sorter keeps room for so many entries, and for so many bytes of them.
const MAX_KEPT_ENTRIES: usize = 1 << 16;
const MAX_KEPT_BYTES: usize = 4 << 20;
/// An entry is fetched this many places before it is copied.
const PREFETCH_DISTANCE: usize = 8;
/// About what an entry's flags and numbers take on a page.
const FIXED_BYTES: usize = 10;

/// The entries of a batch, in the order of their arrival. One takes the place of any earlier one at its position.
pub struct Sorter {
    options: Options,
    order: Order<Held>,
    bytes: Output,
    shared: Shared,
    summary: Summary,
}

#[derive(Clone, Copy)]
struct Held {
    /// Where it lies in `bytes`.
    start: u32,
    length: u32,
    /// What it took where it came from.
    encoded_bytes: u32,
    /// Of its key.
    hash: u64,
}

impl Sorter {
    /// An empty one, for an engine with these options.
    pub fn new(options: Options) -> Self {
        let (order, bytes, shared, summary) = Default::default();
        Self { options, order, bytes, shared, summary }
    }

    /// How many entries have been added.
    pub(crate) fn count(&self) -> usize {
        self.order.added().len()
    }

    /// No entry happened before this.
    pub(crate) fn oldest(&self) -> Timestamp {
        self.summary.oldest
    }

    /// Names a row, apart from its total, for the [versions](Self::add_version) of this batch.
    pub fn share_row(&mut self, row: &Row) -> SharedRow {
        self.shared.row(row)
    }

    /// Adds the version that one transaction has made of a small row, by adding `delta` to its total.
    #[inline(always)]
    pub fn add_version(
        &mut self,
        (key, time): (PackedKey<&[u8]>, Timestamp),
        (row, total): (SharedRow, i64),
        delta: i64,
        cause: PackedKey<&[u8]>,
    ) {
        let fields = self.shared.version(key, (Some(row), total), delta, Some(cause), &[]);
        let bytes = FIXED_BYTES + key.name.len() + cause.name.len();
        self.hold((key, time), self.options.hash_packed(key), fields, bytes as u64);
    }

    /// Adds the record of a transaction that has committed. Its memo comes with the place from which the key's owner
    /// has been cut out, if any.
    #[inline(always)]
    pub fn add_record(
        &mut self,
        (key, time): (PackedKey<&[u8]>, Timestamp),
        attempt: Attempt,
        memo: (&[u8], Option<u8>),
    ) {
        let hash = self.options.hash_packed(key);
        let fields = self.shared.record((hash, time), attempt, &Outcome::Committed, memo);
        self.hold((key, time), hash, fields, (FIXED_BYTES + key.name.len() + memo.0.len()) as u64);
    }

    /// Adds any entry, which took so many bytes on its page.
    pub(crate) fn add(&mut self, &Packed { key, time, body }: &Packed, encoded_bytes: u64) {
        let (shared, hash) = (&mut self.shared, self.options.hash_packed(key));
        let fields = match body {
            Body::Record { attempt, outcome, memo, owner_place } => {
                shared.record((hash, time), attempt, outcome, (memo, owner_place))
            }
            Body::Version { row, total, delta, cause, tied } => {
                let row = row.map(|row| shared.row(row));
                shared.version(key, (row, total), delta, cause, tied)
            }
            Body::Forgotten { bytes } => {
                assert!(key.is_collected(), "this row's history is for good");
                Fields::forgotten(bytes)
            }
        };
        self.hold((key, time), hash, fields, encoded_bytes);
    }

    #[inline(always)]
    fn hold(
        &mut self,
        (key, time): (PackedKey<&[u8]>, Timestamp),
        hash: u64,
        fields: Fields,
        encoded_bytes: u64,
    ) {
        let start = self.bytes.len();
        if start == 0 {
            self.shared.time = time;
        }
        let spot = Spot::of(key, if fields.is_record() { Timestamp::MAX } else { time });
        self.shared.write((key, time), fields, &mut self.bytes);
        self.summary.note_time(time);
        let (start, length) = (start as u32, self.bytes.len().wrapping_sub(start) as u32);
        self.order.add(&spot, Held { start, length, encoded_bytes: encoded_bytes as u32, hash });
    }

    /// Shows `visit` the entries from the `first` that was added on.
    pub(crate) fn visit(&self, first: usize, mut visit: impl FnMut(&Packed)) {
        let mut padded = Vec::new();
        for Held { start, length, .. } in self.order.added().skip(first) {
            padded.clear();
            padded.extend_from_slice(&self.bytes.as_slice()[*start as usize..][..*length as usize]);
            padded.extend_from_slice(SLACK);
            visit(&self.shared.read(&padded, *length as usize).0);
        }
    }

    /// Makes a run of the entries, and lists the hash of each key with the first entry that has it. The sorter is
    /// then empty.
    pub(crate) fn finish(&mut self) -> (Arc<Run>, Vec<(u64, u32)>) {
        if self.summary.newest == Timestamp::MAX {
            self.visit(0, |it| {
                let is_record = matches!(it.body, Body::Record { .. });
                assert!(is_record || it.time < Timestamp::MAX, "that is a record's");
            });
        }
        let Self { order, bytes: held, shared, options, .. } = self;
        held.bytes(SLACK);
        let held = held.as_slice();
        assert!(u32::try_from(held.len()).is_ok(), "a batch is smaller than 4 GiB");
        order.sort(Keep::Last, |it| shared.read_spot(&held[it.start as usize..]).0);

        let (mut bytes, mut starts) = (vec![0; held.len()], vec![0; order.len() + 1]);
        let (mut marks, mut keys) = (Vec::<Mark>::new(), vec![(0, 0); order.len()]);
        let (mut end, mut key_count, mut last_hash) = (0usize, 0usize, None);
        for (place, next_start) in starts[1..].iter_mut().enumerate() {
            // A busy batch is larger than the nearest caches.
            order.prefetch(place + 2 * PREFETCH_DISTANCE);
            if let Some((_, soon)) = order.get(place + PREFETCH_DISTANCE) {
                held[soon.start as usize..].first_chunk::<48>().into_iter().for_each(prefetch);
            }
            let (rank, &Held { start, length, encoded_bytes, hash }) =
                order.get(place).expect("each has a start");
            match marks.last_mut() {
                Some(mark) if (mark.encoded_bytes as usize) < options.page_bytes / 4 => {
                    mark.encoded_bytes += encoded_bytes
                }
                _ => marks.push(Mark { rank, entry: place as u32, encoded_bytes }),
            }
            // A branch here would often be mispredicted.
            keys[key_count] = (hash, place as u32);
            key_count += usize::from(last_hash.replace(hash) != Some(hash));
            copy(&held[start as usize..], length as usize, &mut bytes[end..]);
            end += length as usize;
            *next_start = end as u32;
        }
        keys.truncate(key_count);
        bytes.truncate(end + SLACK.len());
        let batch = Batch { shared: mem::take(shared), bytes, starts, marks };
        let run = Run::of_batch(batch, mem::take(&mut self.summary));
        if self.count() > MAX_KEPT_ENTRIES {
            self.order = Order::default();
        }
        self.order.clear();
        self.bytes.clear(MAX_KEPT_BYTES);
        (run, keys)
    }
}

/// Copies at least the first `length` of `bytes`. Entries differ in length, so a copy of fixed size spares a branch.
#[inline(always)]
fn copy(bytes: &[u8], length: usize, to: &mut [u8]) {
    match (bytes.first_chunk::<64>(), to.first_chunk_mut()) {
        (Some(chunk), Some(to)) if length <= chunk.len() => *to = *chunk,
        _ => to[..length].copy_from_slice(&bytes[..length]),
    }
}
