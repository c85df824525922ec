//! An ordered map that keeps its first entry inline. Most timelines never have a second slot, and
//! so never touch the B-tree, whose one node would cost several cache misses.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    mem,
    ops::RangeInclusive,
};

#[derive(Debug)]
pub(super) struct Slots<K, V> {
    /// `None` only if there are no entries at all.
    first: Option<(K, V)>,
    rest: BTreeMap<K, V>,
}

impl<K: Ord + Copy, V> Slots<K, V> {
    pub fn new() -> Self {
        Self { first: None, rest: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        usize::from(self.first.is_some()) + self.rest.len()
    }

    pub fn first(&self) -> Option<&(K, V)> {
        self.first.as_ref()
    }

    #[inline]
    pub fn pop_first(&mut self) -> Option<(K, V)> {
        let second = if self.rest.is_empty() { None } else { self.rest.pop_first() };
        mem::replace(&mut self.first, second)
    }

    /// Adds an entry unless its key is taken, and returns whether it did.
    #[inline]
    pub fn try_insert(&mut self, key: K, value: V) -> bool {
        let (key, value) = match &mut self.first {
            None => {
                self.first = Some((key, value));
                return true;
            }
            Some(first) if key == first.0 => return false,
            Some(first) if key < first.0 => mem::replace(first, (key, value)),
            Some(_) => (key, value),
        };
        let Entry::Vacant(place) = self.rest.entry(key) else { return false };
        place.insert(value);
        true
    }

    /// Removes the entry at `key` if `chosen` accepts it, and returns whether it did.
    #[inline]
    pub fn remove_if(&mut self, key: K, chosen: impl Fn(&V) -> bool) -> bool {
        match &self.first {
            Some((first, value)) if *first == key => chosen(value) && self.pop_first().is_some(),
            _ => match self.rest.entry(key) {
                Entry::Occupied(place) if chosen(place.get()) => {
                    place.remove();
                    true
                }
                _ => false,
            },
        }
    }

    /// Takes out, in order, the values within `keys` that `chosen` accepts.
    pub fn extract_if(&mut self, keys: RangeInclusive<K>, chosen: impl Fn(&V) -> bool) -> Vec<V> {
        self.rest.extend(self.first.take());
        let taken = self.rest.extract_if(keys, |_, value| chosen(value));
        let taken = taken.map(|(_, value)| value).collect();
        self.first = self.rest.pop_first();
        taken
    }
}
