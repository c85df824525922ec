//! Sorting the changes of one batch into a run, for the write buffer.

use std::{cmp::Reverse, sync::Arc};

use tally_types::{Attempt, Key, Outcome, Row, Timestamp, is_collected, prefetch, rank};

use super::{
    Options,
    cursor::RANK_BYTES,
    key_codec::PackedKey,
    page::{Body, Packed},
    run::{Kind, Run, RunWriter},
    table::TableWriter,
    varint,
};
use crate::Result;

/// Between batches, a sorter keeps room for so many entries, and for so many bytes of them.
const MAX_KEPT_ENTRIES: usize = 1 << 15;
const MAX_KEPT_BYTES: usize = 2 << 20;

/// A busy batch is larger than the nearest caches, so entries are fetched this far ahead.
const PREFETCH_DISTANCE: usize = 4;

const MIN_SORTED_BY_WORDS: usize = 32;

/// The entries of a batch, in the order of their arrival. Each is a few numbers, and has the rest in
/// lists that all share.
#[derive(Default)]
pub struct Sorter {
    places: Vec<Place>,
    entries: Vec<Held>,
    bytes: Vec<u8>,
    /// Neighbours whose rows differ only in their totals share one.
    rows: Vec<Row>,
    refusals: Vec<Outcome>,
    tied: Vec<(i64, Option<Key>)>,
}

/// Sorts as an entry's position does, unless two keys differ only beyond their ranks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    rank: u128,
    /// The key's length, but the same for all keys that are longer than their ranks.
    length: u8,
    at: Reverse<Timestamp>,
    index: Reverse<u32>,
}

/// Sorts as `sort_unstable` does, but mostly by single words, which are compared without a branch. A word has
/// the first bits in which the ranks differ, and then tells whose it is.
fn sort_by_words(places: &mut [Place]) {
    let differing = places.iter().fold(0, |bits, place| bits | (place.rank ^ places[0].rank));
    if places.len() < MIN_SORTED_BY_WORDS || differing == 0 {
        return places.sort_unstable();
    }
    // Numbered from the last, a row's versions come out newest first, and so need no more sorting.
    let (unsorted, low) =
        (Vec::from_iter(places.iter().rev().copied()), places.len().next_power_of_two() as u64 - 1);
    let word = |(place, number): (&Place, u64)| {
        (place.rank << differing.leading_zeros() >> 64) as u64 & !low | number
    };
    let mut words = Vec::from_iter(unsorted.iter().zip(0..).map(word));
    words.sort_unstable();
    places
        .iter_mut()
        .zip(&words)
        .for_each(|(place, word)| *place = unsorted[(word & low) as usize]);
    let mut rest = places;
    for alike in words.chunk_by(|a, b| a ^ b <= low) {
        let alike = rest.split_off_mut(..alike.len()).expect("each place has a word");
        if alike.len() > 1 {
            sort_by_words(alike);
        }
    }
}

/// A stretch of one of the sorter's lists.
#[derive(Clone, Copy)]
struct Stretch(u32, u32);

impl Stretch {
    #[inline]
    fn new(start: usize, end: usize) -> Self {
        Self(start as u32, end.try_into().expect("a batch is smaller than 4 GiB"))
    }

    #[inline]
    fn of<T>(self, list: &[T]) -> &[T] {
        &list[self.0 as usize..self.1 as usize]
    }
}

/// A [`Packed`] entry, after its key as it is spelled out.
struct Held {
    spelled: Stretch,
    key: PackedKey<Stretch>,
    time: Timestamp,
    body: HeldBody,
}

enum HeldBody {
    Record {
        attempt: Attempt,
        refusal: Option<u32>,
        memo: Stretch,
        owner_place: Option<u8>,
    },
    Version {
        row: Option<u32>,
        total: i64,
        delta: i64,
        cause: Option<PackedKey<Stretch>>,
        tied: Stretch,
    },
    Forgotten {
        bytes: u64,
    },
}

impl Sorter {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Adds an entry, which takes the place of any earlier one at its position.
    #[inline]
    pub fn add(&mut self, key: &[u8], entry: &Packed) {
        let spelled = self.hold(key);
        let body = match entry.body {
            Body::Record { attempt, outcome, memo, owner_place } => {
                let refusal = (*outcome != Outcome::Committed).then(|| {
                    self.refusals.push(outcome.clone());
                    self.refusals.len() as u32 - 1
                });
                HeldBody::Record { attempt, refusal, memo: self.hold(memo), owner_place }
            }
            Body::Version { row, total, delta, cause, tied } => {
                assert!(entry.time < Timestamp::MAX, "that is a record's");
                let row = row.map(|row| self.hold_row(row));
                let cause = cause.map(|cause| cause.map(|name| self.hold(name)));
                let first_tied = self.tied.len();
                if !tied.is_empty() {
                    self.tied.extend_from_slice(tied);
                }
                let tied = Stretch::new(first_tied, self.tied.len());
                HeldBody::Version { row, total, delta, cause, tied }
            }
            Body::Forgotten { bytes } => {
                assert!(is_collected(key), "this row's history is for good");
                HeldBody::Forgotten { bytes }
            }
        };
        self.places.push(Place {
            rank: rank(key),
            length: key.len().min(RANK_BYTES + 1) as u8,
            at: Reverse(entry.at()),
            index: Reverse(self.entries.len() as u32),
        });
        let key = entry.key.map(|name| self.hold(name));
        self.entries.push(Held { spelled, key, time: entry.time, body });
    }

    #[inline(always)]
    fn hold(&mut self, bytes: &[u8]) -> Stretch {
        let start = self.bytes.len();
        varint::put_bytes(&mut self.bytes, bytes);
        Stretch::new(start, self.bytes.len())
    }

    #[inline]
    fn hold_row(&mut self, row: &Row) -> u32 {
        let is_same = self.rows.last_mut().is_some_and(|last| {
            last.total = row.total;
            last == row
        });
        if !is_same {
            self.rows.push(row.clone());
        }
        self.rows.len() as u32 - 1
    }

    #[inline]
    fn packed(&self, held: &Held) -> Packed<'_> {
        let bytes = |stretch: Stretch| stretch.of(&self.bytes);
        let body = match held.body {
            HeldBody::Record { attempt, refusal, memo, owner_place } => {
                let outcome = refusal.map_or(&Outcome::Committed, |it| &self.refusals[it as usize]);
                Body::Record { attempt, outcome, memo: bytes(memo), owner_place }
            }
            HeldBody::Version { row, total, delta, cause, tied } => {
                let row = row.map(|row| &self.rows[row as usize]);
                let (cause, tied) = (cause.map(|cause| cause.map(bytes)), tied.of(&self.tied));
                Body::Version { row, total, delta, cause, tied }
            }
            HeldBody::Forgotten { bytes } => Body::Forgotten { bytes },
        };
        Packed { key: held.key.map(bytes), time: held.time, body }
    }

    /// Makes a run of the entries, and lists the hashes of their keys. The sorter is then empty.
    pub fn finish(&mut self, options: Options) -> Result<(Arc<Run>, Vec<u64>)> {
        self.sort();
        let (mut table, mut run) = (TableWriter::default(), RunWriter::new(Kind::Batch, options));
        let mut hashes = Vec::with_capacity(self.places.len());
        let held = |place: &Place| &self.entries[place.index.0 as usize];
        for (number, place) in self.places.iter().enumerate() {
            if let Some([soon, .., later]) =
                self.places.get(number + PREFETCH_DISTANCE..=number + 2 * PREFETCH_DISTANCE)
            {
                prefetch(held(later));
                // An entry's other bytes follow its key.
                self.bytes[held(soon).spelled.0 as usize..]
                    .first_chunk::<64>()
                    .into_iter()
                    .for_each(prefetch);
            }
            let held = held(place);
            let key = held.spelled.of(&self.bytes);
            run.add_packed(key, &self.packed(held), &mut table)?;
            hashes.push(options.hash(key));
        }
        hashes.dedup();
        self.clear();
        let root = run.finish(&mut table)?;
        Ok((Run::open(table.finish()?, root)?, hashes))
    }

    /// Puts `places` in order of position, and leaves out all but the last at each.
    fn sort(&mut self) {
        let Self { places, entries, bytes, .. } = self;
        let key = |place: &Place| entries[place.index.0 as usize].spelled.of(bytes);
        let is_long = |place: &Place| usize::from(place.length) > RANK_BYTES;
        sort_by_words(places);
        for alike in places.chunk_by_mut(|a, b| a.rank == b.rank && is_long(a) && is_long(b)) {
            alike.sort_by(|a, b| key(a).cmp(key(b)));
        }
        places.dedup_by(|a, b| (a.rank, a.at) == (b.rank, b.at) && key(a) == key(b));
    }

    fn clear(&mut self) {
        if self.entries.len().max(self.tied.len()) > MAX_KEPT_ENTRIES
            || self.bytes.len() > MAX_KEPT_BYTES
        {
            *self = Self::default();
        }
        self.places.clear();
        self.entries.clear();
        self.bytes.clear();
        self.rows.clear();
        self.refusals.clear();
        self.tied.clear();
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn sorting_by_words_gives_the_usual_order(
            parts in prop::collection::vec((0..3u128, 0..3u128, 0..40u128, 0..3u8, 0..5u64), 0..2000),
            shift in 0..126,
        ) {
            let places = parts.into_iter().zip(0..).map(|((high, middle, low, length, at), index)| {
                let rank = high << 126 | middle << shift | low;
                Place { rank, length, at: Reverse(Timestamp(at)), index: Reverse(index) }
            });
            let mut places = Vec::from_iter(places);
            let mut expected = places.clone();
            expected.sort_unstable();
            sort_by_words(&mut places);
            prop_assert!(places == expected);
        }
    }
}
