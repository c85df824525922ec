//! An ordered map for a timeline's slots, which mostly come at the back and go from the front.
//!
//! A sorted ring does that with far fewer cache misses than a B-tree. But a change in its middle
//! takes linear time, and a merchant has many thousands of slots. So a ring is bounded, and a full
//! one is cut in two. The later rings are the leaves of a B-tree.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
};

use tally_types::{prefetch, prefetch_for_writing};

const MAX_IN_RING: usize = if cfg!(test) { 4 } else { 128 };

type Ring<K, V> = VecDeque<(K, V)>;

#[derive(Debug)]
pub(super) struct Slots<K, V> {
    /// The lowest keys. It is empty only if there are no `later` rings.
    first: Ring<K, V>,
    /// Each under the lowest key that belongs in it. None is empty.
    later: BTreeMap<K, Ring<K, V>>,
    len: usize,
}

impl<K: Ord + Copy, V> Slots<K, V> {
    pub fn new() -> Self {
        Self { first: Ring::new(), later: BTreeMap::new(), len: 0 }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn first(&self) -> Option<&(K, V)> {
        self.first.front()
    }

    #[inline]
    pub fn second_key(&self) -> Option<&K> {
        if self.len < 2 {
            return None;
        }
        self.first.get(1).or_else(|| self.later.values().next()?.front()).map(|(key, _)| key)
    }

    /// The value at this place from the front, if that is in the first ring.
    #[inline]
    pub fn near_front(&self, place: usize) -> Option<&V> {
        self.first.get(place).map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.first.iter().chain(self.later.values().flatten()).map(|(key, value)| (key, value))
    }

    #[inline]
    pub fn prefetch_ends(&self) {
        match (self.first.front(), self.first.back()) {
            (Some(front), Some(back)) => [front, back].into_iter().for_each(prefetch),
            _ if self.first.capacity() == 0 => {}
            // This is where the next will go.
            _ => {
                prefetch_for_writing(self.first.as_slices().0.as_ptr().addr(), size_of::<(K, V)>())
            }
        }
    }

    /// Whether it keeps little memory when it is empty.
    #[inline]
    pub fn is_small(&self) -> bool {
        self.first.capacity() <= 16
    }

    #[inline]
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        self.len = self.len.saturating_sub(1);
        let first = self.first.pop_front();
        self.refill();
        first
    }

    /// Adds an entry unless its key is taken, and returns whether it did.
    #[inline]
    pub fn try_insert(&mut self, key: K, value: V) -> bool {
        let (_, ring) = self.ring_of(key);
        if ring.back().is_none_or(|(last, _)| *last < key) {
            ring.push_back((key, value));
        } else {
            let Err(place) = search(ring, key) else { return false };
            ring.insert(place, (key, value));
        }
        if ring.len() == MAX_IN_RING {
            let mut upper = Ring::with_capacity(MAX_IN_RING);
            upper.extend(ring.drain(MAX_IN_RING / 2..));
            self.later.insert(upper[0].0, upper);
        }
        self.len += 1;
        true
    }

    /// Removes the entry at `key` if `chosen` accepts it, and returns whether it did.
    pub fn remove_if(&mut self, key: K, chosen: impl Fn(&V) -> bool) -> bool {
        let (lowest, ring) = self.ring_of(key);
        let Some(place) = search(ring, key).ok().filter(|place| chosen(&ring[*place].1)) else {
            return false;
        };
        ring.remove(place);
        if let Some(lowest) = lowest.filter(|_| ring.is_empty()) {
            self.later.remove(&lowest);
        }
        self.len -= 1;
        self.refill();
        true
    }

    /// Takes out, in order, the values within `keys` that `chosen` accepts.
    pub fn extract_if(&mut self, keys: RangeInclusive<K>, chosen: impl Fn(&V) -> bool) -> Vec<V> {
        let mut taken = Vec::new();
        let mut extract = |ring: &mut Ring<K, V>| {
            let mut all = Vec::from(std::mem::take(ring));
            let some = all.extract_if(.., |(key, value)| keys.contains(key) && chosen(value));
            taken.extend(some.map(|(_, value)| value));
            *ring = all.into();
            ring.is_empty()
        };
        let (lowest, ring) = self.ring_of(*keys.start());
        if lowest.is_none() {
            extract(ring);
        }
        let later = lowest.unwrap_or(*keys.start())..=*keys.end();
        self.later.extract_if(later, |_, ring| extract(ring)).for_each(drop);
        self.len -= taken.len();
        self.refill();
        taken
    }

    /// The ring in which a key belongs, and that ring's own key unless it is the first.
    #[inline]
    fn ring_of(&mut self, key: K) -> (Option<K>, &mut Ring<K, V>) {
        let later = match self.later.last_key_value() {
            None => None,
            Some((lowest, _)) if *lowest <= key => self.later.iter_mut().next_back(),
            Some(_) => self.later.range_mut(..=key).next_back(),
        };
        later.map_or((None, &mut self.first), |(lowest, ring)| (Some(*lowest), ring))
    }

    #[inline]
    fn refill(&mut self) {
        if self.first.is_empty() && !self.later.is_empty() {
            (_, self.first) = self.later.pop_first().expect("there is one");
        }
    }
}

/// The place of `key` in a ring, or else where it would go.
#[inline]
fn search<K: Ord + Copy, V>(ring: &Ring<K, V>, key: K) -> Result<usize, usize> {
    ring.binary_search_by_key(&key, |(key, _)| *key)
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
                    _ => {
                        assert_eq!(slots.try_insert(key, value), !model.contains_key(&key));
                        model.entry(key).or_insert(value);
                    }
                }
                assert_eq!(slots.first().map(|(key, value)| (key, value)), model.first_key_value());
                assert_eq!(slots.second_key(), model.keys().nth(1));
                assert!(slots.iter().eq(&model) && slots.len() == model.len());
            }
            assert!(std::iter::from_fn(|| slots.pop_first()).eq(model));
        }
    }
}
