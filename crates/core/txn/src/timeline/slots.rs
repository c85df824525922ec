//! An ordered map for a timeline's slots, which mostly come at the back and go from the front.
//!
//! A sorted ring does that with far fewer cache misses than a B-tree. But a change in its middle
//! takes linear time, and very many slots can pile up behind an intent that is in doubt. So the
//! ring is bounded, and overflows into a B-tree.

use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    ops::RangeInclusive,
};

use tally_types::prefetch;

const MAX_IN_RING: usize = if cfg!(test) { 4 } else { 2048 };

#[derive(Debug)]
pub(super) struct Slots<K, V> {
    /// The lowest keys. It is empty only if `overflow` is.
    ring: VecDeque<(K, V)>,
    overflow: BTreeMap<K, V>,
}

impl<K: Ord + Copy, V> Slots<K, V> {
    pub fn new() -> Self {
        Self { ring: VecDeque::new(), overflow: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.ring.len() + self.overflow.len()
    }

    pub fn first(&self) -> Option<&(K, V)> {
        self.ring.front()
    }

    #[inline]
    pub fn second_key(&self) -> Option<&K> {
        self.ring.get(1).map(|(key, _)| key).or_else(|| self.overflow.keys().next())
    }

    /// The value at this place from the front, unless it has overflowed.
    #[inline]
    pub fn near_front(&self, place: usize) -> Option<&V> {
        self.ring.get(place).map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.ring.iter().map(|(key, value)| (key, value)).chain(&self.overflow)
    }

    pub fn prefetch_ends(&self) {
        self.ring.front().into_iter().chain(self.ring.back()).for_each(prefetch);
    }

    /// Whether it keeps little memory when it is empty.
    pub fn is_small(&self) -> bool {
        self.ring.capacity() <= 16
    }

    #[inline]
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        let first = self.ring.pop_front();
        self.refill();
        first
    }

    /// Adds an entry unless its key is taken, and returns whether it did.
    #[inline]
    pub fn try_insert(&mut self, key: K, value: V) -> bool {
        if self.is_in_overflow(key) {
            let Entry::Vacant(place) = self.overflow.entry(key) else { return false };
            place.insert(value);
            return true;
        }
        let Err(place) = self.search(key) else { return false };
        self.ring.insert(place, (key, value));
        if self.ring.len() > MAX_IN_RING {
            self.overflow.extend(self.ring.pop_back());
        }
        true
    }

    /// Removes the entry at `key` if `chosen` accepts it, and returns whether it did.
    #[inline]
    pub fn remove_if(&mut self, key: K, chosen: impl Fn(&V) -> bool) -> bool {
        if self.is_in_overflow(key) {
            return self.overflow.extract_if(key..=key, |_, value| chosen(value)).count() > 0;
        }
        let place = self.search(key).ok().filter(|place| chosen(&self.ring[*place].1));
        let removed = place.and_then(|place| self.ring.remove(place));
        self.refill();
        removed.is_some()
    }

    #[inline]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        if self.is_in_overflow(key) {
            return self.overflow.get_mut(&key);
        }
        self.search(key).ok().map(|place| &mut self.ring[place].1)
    }

    /// Takes out, in order, the values within `keys` that `chosen` accepts.
    pub fn extract_if(&mut self, keys: RangeInclusive<K>, chosen: impl Fn(&V) -> bool) -> Vec<V> {
        let mut ring = Vec::from(std::mem::take(&mut self.ring));
        let near = ring.extract_if(.., |(key, value)| keys.contains(key) && chosen(value));
        let far = self.overflow.extract_if(keys.clone(), |_, value| chosen(value));
        let taken = near.chain(far).map(|(_, value)| value).collect();
        self.ring = ring.into();
        self.refill();
        taken
    }

    fn is_in_overflow(&self, key: K) -> bool {
        !self.overflow.is_empty() && self.ring.back().is_some_and(|(last, _)| *last < key)
    }

    /// The place of `key` in the ring, or else where it would go.
    #[inline]
    fn search(&self, key: K) -> Result<usize, usize> {
        match (self.ring.front(), self.ring.back()) {
            (Some((first, _)), _) if key == *first => Ok(0),
            (Some((first, _)), _) if key < *first => Err(0),
            (_, Some((last, _))) if key <= *last => self.ring.binary_search_by_key(&key, |it| it.0),
            _ => Err(self.ring.len()),
        }
    }

    #[inline]
    fn refill(&mut self) {
        if self.ring.is_empty() && !self.overflow.is_empty() {
            self.ring.extend(self.overflow.extract_if(.., |_, _| true).take(MAX_IN_RING));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn slots_behave_as_one_ordered_map(
            steps in prop::collection::vec((0..9u8, 0..24u8, any::<u8>()), 1..200),
        ) {
            let (mut slots, mut model) = (Slots::new(), BTreeMap::new());
            let is_even = |value: &u8| value.is_multiple_of(2);
            for (step, key, value) in steps {
                let mut extract = |keys| {
                    let taken = model.extract_if(keys, |_, value| is_even(value));
                    taken.map(|(_, value)| value).collect::<Vec<_>>()
                };
                match step {
                    0 => assert_eq!(slots.extract_if(key..=key + 9, is_even), extract(key..=key + 9)),
                    1 | 2 => assert_eq!(slots.remove_if(key, is_even), !extract(key..=key).is_empty()),
                    3 => assert_eq!(slots.pop_first(), model.pop_first()),
                    8 => assert_eq!(slots.get_mut(key), model.get_mut(&key)),
                    _ => {
                        assert_eq!(slots.try_insert(key, value), !model.contains_key(&key));
                        model.entry(key).or_insert(value);
                    }
                }
                assert_eq!(slots.first().map(|(key, value)| (key, value)), model.first_key_value());
                assert_eq!(slots.second_key(), model.keys().nth(1));
            }
            assert!(std::iter::from_fn(|| slots.pop_first()).eq(model));
        }
    }
}
