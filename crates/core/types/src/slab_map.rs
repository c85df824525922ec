//! A hash map whose entries also have handles: a slab with an index.
//!
//! An entry is large and short-lived, and is visited several times. In a slab it never moves, it
//! takes the place of one that has just gone and is still in the processor's cache, and whoever
//! kept its handle reaches it without hashing a key.

use std::{
    hash::{BuildHasher, Hash},
    ops::{Index, IndexMut},
};

use hashbrown::HashTable;
use slab::Slab;

use crate::{FixedState, prefetch};

/// The place of an entry in a [`SlabMap`]. Once the entry is removed, another may get its handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SlabHandle(u32);

/// A hash map whose entries stay in place, and can also be reached by their [handles](SlabHandle).
#[derive(Debug)]
pub struct SlabMap<K, V> {
    entries: Slab<(K, V)>,
    /// The hash of each entry's key is kept here, so that the index can grow without the entries.
    index: HashTable<(u32, SlabHandle)>,
}

impl<K, V> Default for SlabMap<K, V> {
    fn default() -> Self {
        Self { entries: Slab::new(), index: HashTable::new() }
    }
}

fn hash(key: &impl Hash) -> u32 {
    FixedState::default().hash_one(key) as u32
}

/// The index uses both ends of a 64-bit hash.
fn widen(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl<K: Hash + Eq, V> SlabMap<K, V> {
    /// How many entries there are.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Hashes a key, so that its entry can be prefetched with little more work.
    pub fn begin_lookup(&self, key: &K) -> SlabLookup<'_, K, V> {
        SlabLookup { map: self, hash: hash(key) }
    }

    /// The handle of the entry with this key.
    pub fn find(&self, key: &K) -> Option<SlabHandle> {
        let hash = hash(key);
        let is_it = |(its_hash, handle): &_| *its_hash == hash && self.key(*handle) == key;
        self.index.find(widen(hash), is_it).map(|(_, handle)| *handle)
    }

    /// Adds an entry, whose key must be new.
    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> SlabHandle {
        let hash = hash(&key);
        let handle =
            SlabHandle(self.entries.insert((key, value)).try_into().expect("it is bounded"));
        self.index.insert_unique(widen(hash), (hash, handle), |(hash, _)| widen(*hash));
        handle
    }

    /// Removes an entry, which must be there.
    #[inline]
    pub fn remove(&mut self, handle: SlabHandle) -> (K, V) {
        let indexed = self.index.find_entry(widen(hash(self.key(handle))), |it| it.1 == handle);
        indexed.expect("every entry is in the index").remove();
        self.entries.remove(handle.0 as usize)
    }

    fn key(&self, handle: SlabHandle) -> &K {
        &self.entries[handle.0 as usize].0
    }

    /// The entry that has this handle now, if any does.
    pub fn get(&self, handle: SlabHandle) -> Option<&(K, V)> {
        self.entries.get(handle.0 as usize)
    }

    /// As [`Self::get`].
    pub fn get_mut(&mut self, handle: SlabHandle) -> Option<(&K, &mut V)> {
        self.entries.get_mut(handle.0 as usize).map(|(key, value)| (&*key, value))
    }

    /// Whether to go over the entries by the slab, which reads memory in order. The index is slower,
    /// but it shrinks even when the slab cannot.
    fn is_dense(&self) -> bool {
        self.entries.capacity() <= roomy(self.len())
    }

    /// The entries, in an order that is the same in every run.
    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        let by_slab = self.is_dense().then(|| self.entries.iter().map(|(_, entry)| entry));
        let by_index = (!self.is_dense())
            .then(|| self.index.iter().map(|(_, handle)| &self.entries[handle.0 as usize]));
        by_slab.into_iter().flatten().chain(by_index.into_iter().flatten())
    }

    /// Visits the entries, in the order of [`Self::iter`].
    pub fn for_each_mut(&mut self, mut visit: impl FnMut(&K, &mut V)) {
        if self.is_dense() {
            return self.entries.iter_mut().for_each(|(_, (key, value))| visit(key, value));
        }
        for (_, handle) in &self.index {
            let (key, value) = &mut self.entries[handle.0 as usize];
            visit(key, value);
        }
    }

    /// The values, in no useful order.
    pub fn into_values(self) -> impl Iterator<Item = V> {
        self.entries.into_iter().map(|(_, (_, value))| value)
    }

    /// Gives back the room of a pile of entries that has gone.
    pub fn shrink(&mut self) {
        self.index.shrink_to(roomy(self.len()), |(hash, _)| widen(*hash));
        shrink_slab(&mut self.entries);
    }
}

/// A look-up in a [`SlabMap`] that has yet to touch the map's memory.
#[derive(Debug)]
pub struct SlabLookup<'a, K, V> {
    map: &'a SlabMap<K, V>,
    hash: u32,
}

impl<K, V> SlabLookup<'_, K, V> {
    /// Reads the index, and prefetches the entry if there seems to be one.
    #[inline]
    pub fn prefetch(&self) {
        if let Some((_, handle)) = self.map.index.find(widen(self.hash), |it| it.0 == self.hash) {
            self.map.prefetch(*handle);
        }
    }
}

impl<K, V> SlabMap<K, V> {
    /// Prefetches the entry that has this handle now, if any does.
    #[inline]
    pub fn prefetch(&self, handle: SlabHandle) {
        if let Some(entry) = self.entries.get(handle.0 as usize) {
            prefetch(entry);
        }
    }
}

/// Gives back what a slab has to spare at its end, if that is much.
pub fn shrink_slab<T>(slab: &mut Slab<T>) {
    if slab.capacity() > roomy(slab.len()) * 4 {
        slab.shrink_to_fit();
    }
}

/// A capacity that the usual ups and downs of `len` stay within.
fn roomy(len: usize) -> usize {
    len * 4 + 256
}

impl<K, V> Index<SlabHandle> for SlabMap<K, V> {
    type Output = V;

    fn index(&self, handle: SlabHandle) -> &V {
        &self.entries[handle.0 as usize].1
    }
}

impl<K, V> IndexMut<SlabHandle> for SlabMap<K, V> {
    fn index_mut(&mut self, handle: SlabHandle) -> &mut V {
        &mut self.entries[handle.0 as usize].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handle_outlasts_the_growing_and_shrinking_of_its_map() {
        let mut map = SlabMap::default();
        let handles: Vec<_> = (0..10_000).map(|key| map.insert(key, key * 2)).collect();
        for key in (0..10_000).filter(|key| *key != 77) {
            assert_eq!(map.remove(handles[key]), (key, key * 2));
        }
        map.shrink();
        assert_eq!((map.find(&77), map.find(&78)), (Some(handles[77]), None));
        assert_eq!((map[handles[77]], map.iter().count()), (154, 1));
        assert!(map.entries.capacity() < 100 && map.index.capacity() < 1000);
    }
}
