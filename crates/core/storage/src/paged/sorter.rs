//! Putting entries in order of position: those that a write brings, to make a [`Batch`], and those of many
//! batches, to [merge](super::batch_merge) them.

use std::{
    cmp::{Ordering, Reverse},
    mem,
    sync::Arc,
};

use tally_types::{Key, Position, Span, Timestamp, is_collected, prefetch, rank};

use super::{
    Options,
    batch::{Batch, Mark, SLACK, Shared},
    cursor::RANK_BYTES,
    key_codec::PackedKey,
    page::{Body, Packed},
    run::{Run, Summary},
};

/// Between batches, a sorter keeps room for so many entries, and for so many bytes of them.
const MAX_KEPT_ENTRIES: usize = 1 << 16;
const MAX_KEPT_BYTES: usize = 2 << 20;
const MIN_SORTED_BY_WORDS: usize = 32;
/// An entry is fetched this many places before it is copied.
const PREFETCH_DISTANCE: usize = 8;

/// An entry's position, with its key still packed. It sorts as a [`Position`] does.
#[derive(Clone, Copy)]
pub struct Spot<'a> {
    pub rank: u128,
    key: PackedKey<&'a [u8]>,
    at: Timestamp,
}

impl<'a> Spot<'a> {
    #[inline(always)]
    pub fn of(key: PackedKey<&'a [u8]>, at: Timestamp) -> Self {
        Self { rank: key.rank(), key, at }
    }

    /// Packs a position, with its key's name in `buffer`.
    fn new(position: &Position, buffer: &'a mut Vec<u8>) -> Self {
        Self::of(PackedKey::new(&position.key, buffer), position.at)
    }

    /// A span's start and its end.
    pub fn bounds(span: &Span, [start, end]: &'a mut [Vec<u8>; 2]) -> [Self; 2] {
        [Self::new(&span.start, start), Self::new(&span.end, end)]
    }

    #[inline]
    pub fn is_record(&self) -> bool {
        self.at == Timestamp::MAX
    }

    pub fn position(&self) -> Position {
        let mut key = Vec::new();
        self.key.unpack(&mut key);
        Position { key: Key::new(&key), at: self.at }
    }

    #[inline]
    pub fn has_key_of(&self, other: &Self) -> bool {
        self.rank == other.rank && self.key.cmp_same_rank(other.key).is_eq()
    }
}

impl Ord for Spot<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let by_key = self.rank.cmp(&other.rank).then_with(|| self.key.cmp_same_rank(other.key));
        by_key.then(other.at.cmp(&self.at))
    }
}

impl PartialOrd for Spot<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Spot<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Spot<'_> {}

/// All that orders an entry, unless two keys differ only beyond their ranks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    /// The halves of its rank, which need less alignment than the whole.
    rank: [u64; 2],
    /// The key's length, but the same for all keys that are longer than their ranks.
    length: u8,
    at: Reverse<Timestamp>,
}

impl Place {
    #[inline(always)]
    fn rank(&self) -> u128 {
        u128::from(self.rank[0]) << 64 | u128::from(self.rank[1])
    }
}

/// Finds the order of some positions, which are numbered as they are added.
///
/// It mostly sorts single words, which are compared without a branch. A word has the first bits in which the ranks
/// differ, and then the position's number.
#[derive(Default)]
pub struct Order {
    places: Vec<Place>,
    words: Vec<u64>,
}

impl Order {
    /// Stands for a position that is left out.
    const REPEAT: u64 = u64::MAX;

    #[inline(always)]
    pub fn add(&mut self, spot: &Spot) {
        let length = spot.key.shape.key_bytes().min(RANK_BYTES + 1) as u8;
        let rank = [(spot.rank >> 64) as u64, spot.rank as u64];
        self.places.push(Place { rank, length, at: Reverse(spot.at) });
    }

    pub fn clear(&mut self) {
        self.places.clear();
        self.words.clear();
    }

    /// The numbers as of the last [sort](Self::sort).
    #[inline(always)]
    pub fn get(&self, place: usize) -> Option<usize> {
        self.words.get(place).map(|number| *number as usize)
    }

    /// Puts the numbers in order of position. Of those at one position, it keeps only the one that comes first in
    /// `numbers`. It is quickest if a row's versions come newest first there.
    pub fn sort<'a>(
        &mut self,
        numbers: impl Iterator<Item = usize>,
        spot: impl Fn(usize) -> Spot<'a>,
    ) {
        self.words.clear();
        self.words.extend(numbers.map(|number| number as u64));
        if sort(&mut self.words, &self.places, &spot) {
            self.words.retain(|number| *number != Self::REPEAT);
        }
    }
}

/// A stable sort of numbers. Returns whether it has marked any as a [repeat](Order::REPEAT).
fn sort<'a>(numbers: &mut [u64], places: &[Place], spot: &impl Fn(usize) -> Spot<'a>) -> bool {
    let rank = |number: &u64| places[*number as usize].rank();
    if numbers.len() < MIN_SORTED_BY_WORDS {
        return sort_alike(numbers, places, spot);
    }
    let first = rank(&numbers[0]);
    let differing = numbers.iter().fold(0, |bits, number| bits | (rank(number) ^ first));
    if differing == 0 {
        return sort_alike(numbers, places, spot);
    }
    let (skipped, low) = (differing.leading_zeros(), numbers.len().next_power_of_two() as u64 - 1);
    let word = |(number, place)| (rank(number) << skipped >> 64) as u64 & !low | place;
    let mut words = Vec::from_iter(numbers.iter().zip(0..).map(word));
    words.sort_unstable();
    let unsorted = numbers.to_vec();
    numbers
        .iter_mut()
        .zip(&words)
        .for_each(|(number, word)| *number = unsorted[(word & low) as usize]);
    let (mut rest, mut has_repeats) = (numbers, false);
    for alike in words.chunk_by(|a, b| a ^ b <= low) {
        let alike = rest.split_off_mut(..alike.len()).expect("each number has a word");
        has_repeats |= alike.len() > 1 && sort(alike, places, spot);
    }
    has_repeats
}

/// The same, by comparing whole positions. They are nearly always in order already.
#[inline]
fn sort_alike<'a>(
    numbers: &mut [u64],
    places: &[Place],
    spot: &impl Fn(usize) -> Spot<'a>,
) -> bool {
    let compare = |a: &u64, b: &u64| {
        let [a, b] = [*a as usize, *b as usize];
        let is_long = |number: usize| usize::from(places[number].length) > RANK_BYTES;
        match is_long(a) && is_long(b) && places[a].rank == places[b].rank {
            true => spot(a).cmp(&spot(b)),
            false => places[a].cmp(&places[b]),
        }
    };
    if numbers.is_sorted_by(|a, b| compare(a, b).is_lt()) {
        return false;
    }
    numbers.sort_by(compare);
    let mut has_repeats = false;
    for same in numbers.chunk_by_mut(|a, b| compare(a, b).is_eq()) {
        has_repeats |= same.len() > 1;
        same[1..].fill(Order::REPEAT);
    }
    has_repeats
}

/// The entries of a batch, in the order of their arrival.
#[derive(Default)]
pub struct Sorter {
    order: Order,
    entries: Vec<Held>,
    bytes: Vec<u8>,
    shared: Shared,
    summary: Summary,
}

#[derive(Clone, Copy)]
struct Held {
    /// Where it ends in `bytes`.
    end: u32,
    /// What it took where it came from.
    encoded_bytes: u32,
    /// Of its key.
    hash: u64,
}

impl Sorter {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Adds an entry, which takes the place of any earlier one at its position.
    #[inline(always)]
    pub fn add(&mut self, key: &[u8], entry: &Packed, encoded_bytes: u64, options: &Options) {
        let is_record = matches!(entry.body, Body::Record { .. });
        assert!(is_record || entry.time < Timestamp::MAX, "that is a record's");
        let is_forgotten = matches!(entry.body, Body::Forgotten { .. });
        assert!(!is_forgotten || is_collected(key), "this row's history is for good");
        if self.entries.is_empty() {
            self.shared.time = entry.time;
        }
        self.shared.write(entry, &mut self.bytes);
        self.summary.note_time(entry.time);
        self.order.add(&Spot { rank: rank(key), key: entry.key, at: entry.at() });
        let end = self.bytes.len().try_into().expect("a batch is smaller than 4 GiB");
        let (encoded_bytes, hash) = (encoded_bytes as u32, options.hash(key));
        self.entries.push(Held { end, encoded_bytes, hash });
    }

    /// Makes a run of the entries, and lists the hash of each key with the first entry that has it. The sorter is
    /// then empty.
    pub fn finish(&mut self, options: &Options) -> (Arc<Run>, Vec<(u64, u32)>) {
        let Self { order, entries, bytes: held, shared, .. } = self;
        held.extend_from_slice(SLACK);
        let start = |number: usize| number.checked_sub(1).map_or(0, |it| entries[it].end as usize);
        order.sort((0..entries.len()).rev(), |number| shared.read_spot(&held[start(number)..]).0);

        let (mut bytes, mut starts) =
            (Vec::with_capacity(held.len()), Vec::with_capacity(entries.len() + 1));
        let (mut marks, mut keys) =
            (Vec::<Mark>::new(), Vec::<(u64, u32)>::with_capacity(entries.len()));
        while let Some(number) = order.get(starts.len()) {
            // A busy batch is larger than the nearest caches.
            if let Some(later) = order.get(starts.len() + 2 * PREFETCH_DISTANCE) {
                prefetch(&entries[later.saturating_sub(1)..=later]);
            }
            if let Some(soon) = order.get(starts.len() + PREFETCH_DISTANCE) {
                held[start(soon)..].first_chunk::<48>().into_iter().for_each(prefetch);
            }
            let (Held { end, encoded_bytes, hash }, entry) = (entries[number], starts.len() as u32);
            match marks.last_mut() {
                Some(mark) if (mark.encoded_bytes as usize) < options.page_bytes / 4 => {
                    mark.encoded_bytes += encoded_bytes
                }
                _ => marks.push(Mark { rank: order.places[number].rank(), entry, encoded_bytes }),
            }
            if keys.last().is_none_or(|last| last.0 != hash) {
                keys.push((hash, entry));
            }
            starts.push(bytes.len() as u32);
            append(&mut bytes, &held[start(number)..], end as usize - start(number));
        }
        starts.push(bytes.len() as u32);
        bytes.extend_from_slice(SLACK);
        let batch = Batch { shared: mem::take(shared), bytes, starts, marks };
        let run = Run::of_batch(batch, mem::take(&mut self.summary));
        self.clear();
        (run, keys)
    }

    fn clear(&mut self) {
        if self.entries.len() > MAX_KEPT_ENTRIES || self.bytes.len() > MAX_KEPT_BYTES {
            *self = Self::default();
        }
        self.order.clear();
        self.entries.clear();
        self.bytes.clear();
    }
}

/// Appends the first `length` of `bytes`. Entries differ in length, so a copy of fixed size spares a branch.
#[inline(always)]
fn append(out: &mut Vec<u8>, bytes: &[u8], length: usize) {
    let end = out.len() + length;
    match bytes.first_chunk::<64>().filter(|chunk| length <= chunk.len()) {
        Some(chunk) => out.extend_from_slice(chunk),
        None => out.extend_from_slice(&bytes[..length]),
    }
    out.truncate(end);
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn position() -> impl Strategy<Value = Position> {
        let uuid = "0000000[01]-[01]000-0000-0000-00000000000[0-2a]";
        let name = prop_oneof!["", "[0a]{1,9}", "000000[0g-]{0,3}", uuid];
        let ledger = (0..2u64, name).prop_map(|(owner, name)| {
            Key::concat(&[&[1], &owner.to_be_bytes(), &[0], name.as_bytes()])
        });
        let key = prop_oneof![4 => ledger, 1 => vec(0..2u8, 0..19).prop_map(|key| Key::new(&key))];
        (key, 0..3u64).prop_map(|(key, at)| Position { key, at: Timestamp(at) })
    }

    /// Keys that differ only far apart, so that a word cannot hold all their differences.
    fn far_apart() -> impl Strategy<Value = Position> {
        (0..3u128, 0..3u128, 0..126, 0..40u128, 0..5u64).prop_map(
            |(high, middle, shift, low, at)| {
                let rank: u128 = high << 126 | middle << shift | low;
                Position { key: Key::new(&rank.to_be_bytes()), at: Timestamp(at) }
            },
        )
    }

    proptest! {
        #[test]
        fn packed_keys_sort_as_they_do_when_spelled_out(
            positions in prop_oneof![vec(position(), 0..600), vec(far_apart(), 0..2000)],
        ) {
            let mut names = vec![Vec::new(); positions.len()];
            let spots = positions.iter().zip(&mut names).map(|(it, name)| Spot::new(it, name));
            let (spots, mut order) = (Vec::from_iter(spots), Order::default());
            for (spot, position) in spots.iter().zip(&positions) {
                prop_assert_eq!((spot.rank, &spot.position()), (position.key.rank(), position));
                order.add(spot);
            }
            order.sort((0..spots.len()).rev(), |number| spots[number]);

            let mut expected = Vec::from_iter((0..positions.len()).rev());
            expected.sort_by_key(|number| &positions[*number]);
            expected.dedup_by_key(|number| &positions[*number]);
            prop_assert_eq!(Vec::from_iter((0..).map_while(|it| order.get(it))), expected);
        }
    }
}
