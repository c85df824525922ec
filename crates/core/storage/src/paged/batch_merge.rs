//! Reading many batches of the write buffer at once, in order of position.
//!
//! A heap would cost several mispredicted branches for each entry, and go from one batch's memory to another's all the
//! time. So this takes a *slice* of the key space at a time: a few entries from each batch, which it sorts in the
//! processor's cache. The first slices are short, for reads that need only a few entries.

use std::ops::Range;

use tally_types::{Span, prefetch};

use super::{
    batch::{Batch, Shared},
    cursor::Wanted,
    order::{Keep, Order, Spot},
    page::Packed,
    run::Run,
};

/// A slice takes a *quota* of entries from each batch at most. The first slice has the lowest.
const MIN_QUOTA: usize = 4;
/// The quotas of all batches come to no more than this, which bounds a slice's memory.
const MAX_SLICE_ENTRIES: usize = 1 << 15;
/// The quota grows until a slice has about this many entries.
const SLICE_ENTRIES: usize = 1536;
/// An entry is fetched this many places before it is read.
const PREFETCH_DISTANCE: usize = 4;
/// About what an entry of a transfer takes.
const ENTRY_BYTES: usize = 32;

/// What is left to read of one batch.
struct Source<'a> {
    batch: &'a Batch,
    next: usize,
    end: usize,
    /// The rank of the next entry.
    rank: u128,
}

/// An entry, which takes the first `length` of `bytes`.
struct Found<'a> {
    shared: &'a Shared,
    bytes: &'a [u8],
    length: usize,
}

/// Where several batches have an entry at one position, only the newest batch's is seen.
pub struct BatchMerge<'a> {
    /// Newest first.
    sources: Vec<Source<'a>>,
    wanted: Wanted,
    quota: usize,
    /// The entries of the present slice.
    order: Order<Found<'a>>,
    /// How many of them have been read.
    read: usize,
}

impl<'a> BatchMerge<'a> {
    /// Merges `runs`, which are all batches, and are listed newest first.
    pub fn open(runs: impl IntoIterator<Item = &'a Run>, span: &Span, wanted: Wanted) -> Self {
        let names = &mut Default::default();
        let bounds = Spot::bounds(span, names);
        let source = |run: &'a Run| {
            let batch = run.table.batch().expect("only batches are merged so");
            let Range { start: next, end } = batch.between(&bounds);
            (next < end).then(|| Source { batch, next, end, rank: batch.spot(next).rank })
        };
        let sources =
            runs.into_iter().filter(|run| wanted.may_be_in(run)).filter_map(source).collect();
        Self { sources, wanted, quota: MIN_QUOTA, order: Order::default(), read: 0 }
    }

    /// The next entry of the present slice. A record comes with its key's rank and hash.
    #[inline(always)]
    pub fn next_in_slice(&mut self) -> Option<(Packed<'a>, Option<(u128, u64)>)> {
        let (rank, &Found { shared, bytes, length }) = self.order.get(self.read)?;
        // A slice is larger than the nearest cache, and a mispredicted branch exposes every load.
        if let Some((_, soon)) = self.order.get(self.read.wrapping_add(PREFETCH_DISTANCE)) {
            soon.bytes.first_chunk::<48>().into_iter().for_each(prefetch);
        }
        self.read += 1;
        let (entry, hash) = shared.read(bytes, length);
        Some((entry, hash.map(|hash| (rank, hash))))
    }

    /// Makes sure that the present slice has an entry left, unless there are no more.
    pub fn fill(&mut self) -> bool {
        while self.order.get(self.read).is_none() && !self.sources.is_empty() {
            self.take_slice();
        }
        self.order.get(self.read).is_some()
    }

    /// The lowest position that lies a quota ahead in some batch.
    fn end_of_slice(&self) -> Option<Spot<'a>> {
        let mut end = None::<Spot>;
        for source in self.sources.iter().filter(|it| it.next + self.quota < it.end) {
            if end.is_none_or(|end| source.rank <= end.rank) {
                let ahead = source.batch.spot(source.next + self.quota);
                end = Some(end.map_or(ahead, |end| end.min(ahead)));
            }
        }
        end
    }

    fn take_slice(&mut self) {
        let (end, mut passed, ahead) = (self.end_of_slice(), 0, self.quota + PREFETCH_DISTANCE);
        let Self { sources, wanted, order, .. } = self;
        order.clear();
        for source in sources.iter_mut().filter(|it| end.is_none_or(|end| it.rank <= end.rank)) {
            let (batch, first, mut head) = (source.batch, source.next, None::<Spot>);
            while source.next < source.end {
                let bytes = batch.bytes_from(source.next);
                // This is for the next slice.
                bytes.get(ahead * ENTRY_BYTES).into_iter().for_each(prefetch);
                batch.starts.get(source.next + 2 * ahead).into_iter().for_each(prefetch);
                let (spot, time) = batch.shared.read_spot(bytes);
                if end.as_ref().is_some_and(|end| end.rank <= spot.rank && *end <= spot) {
                    source.rank = spot.rank;
                    break;
                }
                if wanted.has(spot.is_record(), time)
                    && !head.is_some_and(|it| it.has_key_of(&spot))
                {
                    let length = batch.length(source.next);
                    order.add(&spot, Found { shared: &batch.shared, bytes, length });
                    // A tombstone may hide the newest version of a collected row.
                    if wanted.heads_only && !spot.key.is_collected() {
                        head = Some(spot);
                    }
                }
                source.next += 1;
            }
            passed += source.next - first;
        }
        sources.retain(|source| source.next < source.end);
        order.sort(Keep::First, |it| it.shared.read_spot(it.bytes).0);
        self.read = 0;
        if passed < SLICE_ENTRIES {
            let most = MAX_SLICE_ENTRIES / self.sources.len().max(1);
            self.quota = most.min(self.quota * 2).max(MIN_QUOTA);
        } else if passed > 4 * SLICE_ENTRIES {
            self.quota = MIN_QUOTA.max(self.quota / 2);
        }
    }
}
