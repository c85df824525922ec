//! The index of a hash table whose entries are kept elsewhere: open addressing, with linear probing.
//!
//! A look-up reads one line of memory, and that line can be prefetched from the hash alone. `hashbrown`
//! reads two, and offers no way to prefetch the first. See journal/cheap-tenures.md.

use std::{
    hash::{BuildHasher, Hash},
    num::NonZeroU32,
};

use crate::{FixedState, prefetch};

const MIN_SLOTS: usize = 8;

/// As much of a key's hash as a [`HashIndex`] keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortHash(NonZeroU32);

impl ShortHash {
    /// It is the same in every run.
    #[inline]
    pub fn of(key: &impl Hash) -> Self {
        Self(NonZeroU32::MIN | FixedState::default().hash_one(key) as u32)
    }

    /// One of `count` shards, by bits that an index does not use to place it.
    #[inline]
    pub fn shard(self, count: usize) -> usize {
        (self.0.get() >> 1) as usize % count
    }
}

/// Finds the numbers of entries by their keys' hashes. It is at most five eighths full.
#[derive(Debug, Default)]
pub struct HashIndex {
    /// Their count is zero or a power of two. No slot is free between a number's home and the number.
    slots: Box<[Option<(ShortHash, u32)>]>,
    len: usize,
}

impl HashIndex {
    /// How many numbers it has room for, if it were let fill up.
    pub fn capacity(&self) -> usize {
        self.slots.len()
    }

    /// The high bits choose the slot, so growing writes the new slots in order.
    #[inline]
    fn home(&self, hash: ShortHash) -> usize {
        (u64::from(hash.0.get()).wrapping_mul(self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, place: usize) -> usize {
        place.wrapping_add(1) & self.slots.len().wrapping_sub(1)
    }

    /// Starts loading the slot at which a search for `hash` begins.
    #[inline]
    pub fn prefetch(&self, hash: ShortHash) {
        if let Some(slot) = self.slots.get(self.home(hash)) {
            prefetch(slot);
        }
    }

    /// The first number with this hash that `is_it` accepts.
    #[inline]
    pub fn find(&self, hash: ShortHash, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.search(hash, is_it).map(|(_, number)| number)
    }

    #[inline]
    fn search(&self, hash: ShortHash, is_it: impl Fn(u32) -> bool) -> Option<(usize, u32)> {
        let mut place = self.home(hash);
        loop {
            let (its_hash, number) = (*self.slots.get(place)?)?;
            if its_hash == hash && is_it(number) {
                return Some((place, number));
            }
            place = self.after(place);
        }
    }

    /// Adds a number.
    #[inline]
    pub fn insert(&mut self, hash: ShortHash, number: u32) {
        self.len += 1;
        if self.len > self.slots.len() / 8 * 5 {
            self.resize((self.slots.len() * 2).max(MIN_SLOTS));
        }
        self.place(hash, number);
    }

    #[inline]
    fn place(&mut self, hash: ShortHash, number: u32) {
        let mut place = self.home(hash);
        while self.slots[place].is_some() {
            place = self.after(place);
        }
        self.slots[place] = Some((hash, number));
    }

    /// Removes a number, which must be there. Those behind it move up, so it leaves no tombstone.
    #[inline]
    pub fn remove(&mut self, hash: ShortHash, number: u32) {
        let (mut hole, _) = self.search(hash, |it| it == number).expect("every entry is indexed");
        let (mut place, mask) = (self.after(hole), self.slots.len() - 1);
        while let Some((its_hash, _)) = self.slots[place] {
            if place.wrapping_sub(self.home(its_hash)) & mask >= place.wrapping_sub(hole) & mask {
                (self.slots[hole], hole) = (self.slots[place], place);
            }
            place = self.after(place);
        }
        self.slots[hole] = None;
        self.len -= 1;
    }

    /// Its numbers, in an order that is the same in every run.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.slots.iter().flatten().map(|(_, number)| *number)
    }

    /// Gives back the room of a pile of entries that has gone.
    pub fn shrink(&mut self) {
        let ample = (self.len * 8 + 256).next_power_of_two();
        if self.slots.len() > ample {
            self.resize(ample);
        }
    }

    #[cold]
    fn resize(&mut self, slots: usize) {
        let old = std::mem::replace(&mut self.slots, vec![None; slots].into());
        old.iter().flatten().for_each(|(hash, number)| self.place(*hash, *number));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    /// Many numbers share a hash, and many hashes have their homes at the two ends.
    fn hash(number: u32) -> ShortHash {
        let hashes = [1, 2, 1 << 27, 1 << 31, u32::MAX - (1 << 27), u32::MAX - 1, u32::MAX];
        ShortHash(NonZeroU32::new(hashes[number as usize % hashes.len()]).unwrap())
    }

    proptest! {
        #[test]
        fn it_finds_exactly_the_numbers_that_it_has(
            toggled in prop::collection::vec(0..40u32, 1..300),
        ) {
            let (mut index, mut model) = (HashIndex::default(), BTreeSet::new());
            for number in toggled {
                if model.remove(&number) {
                    index.remove(hash(number), number);
                } else {
                    model.insert(number);
                    index.insert(hash(number), number);
                }
                let found = (0..40).filter_map(|number| index.find(hash(number), |it| it == number));
                prop_assert!(found.eq(model.iter().copied()));
                prop_assert_eq!(index.iter().count(), model.len());
            }
        }
    }
}
