//! Putting entries in order of position: those that a write brings, to make a [batch](super::batch), and those of many
//! batches, to [merge](super::batch_merge) them.
//!
//! It sorts single words, by a radix sort. A word has the first bits in which the positions differ, and then the entry's
//! number. Whole positions are compared only where those bits are alike.

use std::cmp::{Ordering, Reverse};

use tally_types::{Key, Position, Span, Timestamp, rank};

use super::{cursor::RANK_BYTES, key_codec::PackedKey};

const MIN_SORTED_BY_WORDS: usize = 16;
const MIN_SORTED_BY_RADIX: usize = 256;
const MAX_DIGIT_BITS: u32 = 11;
/// The radix sort takes this many more bits than it would need if the keys were evenly spread.
const SPARE_BITS: u32 = 7;
/// How much of a rank follows the key's owner.
const BELOW_OWNER_BITS: u32 = 56;
/// Stands for an entry that is left out. No word has its highest bit set.
const REPEAT: u64 = u64::MAX;

/// An entry's position, with its key still packed. It sorts as a [`Position`] does.
#[derive(Clone, Copy)]
pub struct Spot<'a> {
    pub rank: u128,
    pub key: PackedKey<&'a [u8]>,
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
        Position { key: self.key.spell(Key::new), at: self.at }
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
    high: u64,
    low: u64,
    /// The key's length, but the same for all keys that are longer than their ranks.
    length: u8,
    at: Reverse<Timestamp>,
}

impl Place {
    #[inline(always)]
    fn rank(&self) -> u128 {
        u128::from(self.high) << 64 | u128::from(self.low)
    }
}

/// Entries, each of which is known by a `T`.
pub struct Order<T> {
    /// As they were added.
    entries: Vec<(Place, T)>,
    /// Their numbers, as of the last [sort](Self::sort).
    words: Vec<u64>,
    spare: Vec<u64>,
}

impl<T> Default for Order<T> {
    fn default() -> Self {
        Self { entries: Vec::new(), words: Vec::new(), spare: Vec::new() }
    }
}

/// Which of the entries at one position stays.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keep {
    First,
    Last,
}

impl<T> Order<T> {
    #[inline(always)]
    pub fn add(&mut self, spot: &Spot, entry: T) {
        let length = spot.key.shape.key_bytes().min(RANK_BYTES + 1) as u8;
        let (high, low, at) = ((spot.rank >> 64) as u64, spot.rank as u64, Reverse(spot.at));
        self.entries.push((Place { high, low, length, at }, entry));
    }

    /// The entries, as they were added.
    #[inline]
    pub fn added(&self) -> impl ExactSizeIterator<Item = &T> {
        self.entries.iter().map(|(_, entry)| entry)
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.words.clear();
    }

    /// How many entries the last [sort](Self::sort) has kept.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.words.len()
    }

    /// One of those, with its key's rank.
    #[inline(always)]
    pub fn get(&self, place: usize) -> Option<(u128, &T)> {
        let (place, entry) = &self.entries[*self.words.get(place)? as usize];
        Some((place.rank(), entry))
    }

    /// Prefetches what [`Self::get`] will read.
    #[inline(always)]
    pub fn prefetch(&self, place: usize) {
        let entry = self.words.get(place).and_then(|number| self.entries.get(*number as usize));
        entry.into_iter().for_each(tally_types::prefetch);
    }

    /// Puts the entries in order of position. It is quickest if a row's newest versions are those that it would `keep`.
    pub fn sort<'a>(&mut self, keep: Keep, spot: impl Fn(&T) -> Spot<'a>) {
        let Self { entries, words, spare } = self;
        let count = u64::from(u32::try_from(entries.len()).expect("there are not so many"));
        let mask = count.next_power_of_two() - 1;
        let (flip, first) = if keep == Keep::Last { (mask, mask + 1 - count) } else { (0, 0) };
        words.clear();
        words.extend(first..first + count);
        let sorting = Sorting { entries, spot, mask, flip };
        if sorting.sort(words, spare) {
            words.retain(|word| *word != REPEAT);
        }
        words.iter_mut().for_each(|word| *word = *word & mask ^ flip);
    }
}

struct Sorting<'s, T, F> {
    entries: &'s [(Place, T)],
    spot: F,
    /// The bits of a word that have its entry's number, and those of them that are flipped.
    mask: u64,
    flip: u64,
}

impl<'a, T, F: Fn(&T) -> Spot<'a>> Sorting<'_, T, F> {
    #[inline(always)]
    fn entry(&self, word: u64) -> &(Place, T) {
        &self.entries[(word & self.mask ^ self.flip) as usize]
    }

    #[inline(always)]
    fn compare(&self, a: u64, b: u64) -> Ordering {
        let ((a, entry), (b, other)) = (self.entry(a), self.entry(b));
        match usize::from(a.length.min(b.length)) > RANK_BYTES && a.rank() == b.rank() {
            true => self.compare_long(entry, other),
            false => a.cmp(b),
        }
    }

    #[inline(never)]
    fn compare_long(&self, a: &T, b: &T) -> Ordering {
        (self.spot)(a).cmp(&(self.spot)(b))
    }

    /// Sorts words that are in order of their numbers. Returns whether it has marked any as a [`REPEAT`].
    fn sort(&self, words: &mut [u64], spare: &mut Vec<u64>) -> bool {
        if words.len() < MIN_SORTED_BY_WORDS
            || !(self.abbreviate(words) || self.abbreviate_names(words))
        {
            return self.sort_by_positions(words);
        }
        sort_words(words, spare);
        let (mut has_repeats, mut rest) = (false, words);
        while let Some(place) = rest
            .array_windows()
            .position(|&[a, b]| a ^ b <= self.mask && self.compare(a, b).is_ge())
        {
            has_repeats |= self.sort(take_alike(&mut rest, place, self.mask), spare);
        }
        has_repeats
    }

    /// Gives each word the first bits in which the ranks differ. Returns false if they do not.
    fn abbreviate(&self, words: &mut [u64]) -> bool {
        let owner = |it: &Place| (it.rank() >> BELOW_OWNER_BITS) as u64;
        let first = self.entry(words[0]).0;
        let (mut least, mut most, mut high_bits, mut low_bits) = (u64::MAX, 0, 0, 0);
        for (place, _) in words.iter().map(|word| self.entry(*word)) {
            (least, most) = (least.min(owner(place)), most.max(owner(place)));
            high_bits |= place.high ^ first.high;
            low_bits |= place.low ^ first.low;
        }
        let mut set = |key: &dyn Fn(&Place) -> u64| {
            words.iter_mut().for_each(|it| *it = self.word(key(&self.entry(*it).0), *it));
        };
        let skipped = (low_bits << (u64::BITS - BELOW_OWNER_BITS)).leading_zeros();
        let skipped = (skipped + u64::BITS - BELOW_OWNER_BITS).min(u64::BITS - 1);
        if high_bits >> BELOW_OWNER_BITS != 0 {
            set(&|place| place.high);
        } else if least < most {
            // The bits between the owner's and the next that differ are left out too.
            let shift = (most - least).leading_zeros();
            for word in words {
                let (place, _) = self.entry(*word);
                let below = place.low << skipped >> 1 >> (u64::BITS - 1 - shift);
                *word = self.word(owner(place).wrapping_sub(least) << shift | below, *word);
            }
        } else if low_bits != 0 {
            set(&|place| place.low << skipped);
        }
        high_bits | low_bits != 0
    }

    /// The same for keys of one rank, by their packed names. Such are a busy payer's ids, if those begin with the time.
    fn abbreviate_names(&self, words: &mut [u64]) -> bool {
        let key = |word: &u64| (self.spot)(&self.entry(*word).1).key;
        let first = key(&words[0]);
        let is_comparable = |it: &PackedKey<_>| {
            it.shape.key_bytes() > RANK_BYTES && it.shape.packs_like(first.shape)
        };
        let names = words.iter().map(key).map(|it| is_comparable(&it).then(|| rank(it.name)));
        let Some(names) = names.collect::<Option<Vec<_>>>() else { return false };
        let differing = names.iter().fold(0, |bits, name| bits | name ^ names[0]);
        for (word, name) in words.iter_mut().zip(names).filter(|_| differing != 0) {
            *word = self.word((name << differing.leading_zeros() >> 64) as u64, *word);
        }
        differing != 0
    }

    #[inline(always)]
    fn word(&self, key: u64, numbered: u64) -> u64 {
        key >> 1 & !self.mask | numbered & self.mask
    }

    fn sort_by_positions(&self, words: &mut [u64]) -> bool {
        if words.is_sorted_by(|a, b| self.compare(*a, *b).is_lt()) {
            return false;
        }
        words.sort_by(|a, b| self.compare(*a, *b));
        let mut has_repeats = false;
        for same in words.chunk_by_mut(|a, b| self.compare(*a, *b).is_eq()) {
            has_repeats |= same.len() > 1;
            same[1..].fill(REPEAT);
        }
        has_repeats
    }
}

/// Takes the words around `place` that differ from that one only in the bits of `mask`, and drops those before them.
#[inline]
fn take_alike<'a>(words: &mut &'a mut [u64], place: usize, mask: u64) -> &'a mut [u64] {
    let word = words[place];
    let is_alike = |other: &&u64| **other ^ word <= mask;
    let start = place - words[..place].iter().rev().take_while(is_alike).count();
    let end = place + words[place..].iter().take_while(is_alike).count();
    &mut words.split_off_mut(..end).expect("they are there")[start..]
}

/// Two passes of a radix sort go by the highest bits. The few groups that those leave out of order are sorted by themselves.
fn sort_words(mut words: &mut [u64], spare: &mut Vec<u64>) {
    if words.len() < MIN_SORTED_BY_RADIX {
        return words.sort_unstable();
    }
    let bits = ((words.len().ilog2() + SPARE_BITS) / 2).min(MAX_DIGIT_BITS);
    let (shift, mask) = (u64::BITS - 1 - 2 * bits, ((1 << bits) - 1) % (1 << MAX_DIGIT_BITS));
    let digits =
        [shift, shift + bits].map(|shift| move |word: u64| (word >> shift) as usize & mask);
    let mut starts = [[0u32; 1 << MAX_DIGIT_BITS]; 2];
    for word in &*words {
        for (counts, digit) in starts.iter_mut().zip(digits) {
            counts[digit(*word)] = counts[digit(*word)].wrapping_add(1);
        }
    }
    if spare.len() < words.len() {
        spare.resize(words.len(), 0);
    }
    let (mut from, mut to) = (&mut *words, &mut spare[..]);
    let length = from.len();
    for (starts, digit) in starts.iter_mut().zip(digits) {
        let mut sum = 0u32;
        starts[..=mask].iter_mut().for_each(|it| (*it, sum) = (sum, sum.wrapping_add(*it)));
        for word in &from[..length] {
            let start = &mut starts[digit(*word)];
            (to[*start as usize], *start) = (*word, start.wrapping_add(1));
        }
        (from, to) = (to, from);
    }
    while let Some(place) = words.array_windows().position(|[a, b]| a > b) {
        take_alike(&mut words, place, (1 << shift) - 1).sort_unstable();
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*, sample::select};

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

    /// A ledger's rows and records, of a few busy owners and many others.
    fn of_many_owners(shift: u32) -> impl Strategy<Value = Position> {
        let owner = prop_oneof![5..8u64, any::<u64>().prop_map(move |it| it >> shift)];
        (owner, prop_oneof!["\x01", "\x00[0-9a-f]{16}"], 0..50u64).prop_map(|(owner, rest, at)| {
            let key = Key::concat(&[&[1], &owner.to_be_bytes(), rest.as_bytes()]);
            Position { key, at: Timestamp(at) }
        })
    }

    /// Ids of one owner that begin alike.
    fn of_one_payer(pattern: &'static str) -> impl Strategy<Value = Position> {
        (pattern, 0..2u64).prop_map(|(name, at)| Position {
            key: Key::concat(&[&[1; 9], &[0], name.as_bytes()]),
            at: Timestamp(at),
        })
    }

    const NAMES: [&str; 4] = [
        "0190f7a[2-4]-[0f]000-7000-8000-00000000[0-2a]{4}",
        "0190f7[0a]{0,4}",
        "0190f7(0{30})?[0-2]{1,3}",
        "0190f7[0ag]{1,20}",
    ];

    proptest! {
        #[test]
        fn packed_keys_sort_as_they_do_when_spelled_out(
            positions in prop_oneof![
                vec(position(), 0..600),
                vec(far_apart(), 0..2000),
                select(&NAMES).prop_flat_map(|pattern| vec(of_one_payer(pattern), 0..600)),
                (0..64u32).prop_flat_map(|shift| vec(of_many_owners(shift), 0..2000)),
            ],
            is_last_kept: bool,
        ) {
            let keep = if is_last_kept { Keep::Last } else { Keep::First };
            let mut names = vec![Vec::new(); positions.len()];
            let spots = positions.iter().zip(&mut names).map(|(it, name)| Spot::new(it, name));
            let (spots, mut order) = (Vec::from_iter(spots), Order::default());
            for (number, (spot, position)) in spots.iter().zip(&positions).enumerate() {
                prop_assert_eq!((spot.rank, &spot.position()), (position.key.rank(), position));
                order.add(spot, number);
            }
            order.sort(keep, |number| spots[*number]);

            let mut expected = Vec::from_iter(0..positions.len());
            if is_last_kept {
                expected.reverse();
            }
            expected.sort_by_key(|number| &positions[*number]);
            expected.dedup_by_key(|number| &positions[*number]);
            let sorted = (0..).map_while(|it| order.get(it)).map(|(_, number)| *number);
            prop_assert_eq!(Vec::from_iter(sorted), expected);
        }
    }
}
