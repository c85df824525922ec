//! A hash map whose entries also have handles: a slab with an index.
//!
//! An entry is large and short-lived, and is visited several times. In a slab it never moves, it
//! takes the place of one that has just gone and is still in the processor's cache, and whoever
//! kept its handle reaches it without hashing a key.

use std::{
    hash::Hash,
    ops::{Index, IndexMut},
};

use slab::Slab;

use crate::{HashIndex, ShortHash, prefetch};

/// The place of an entry in a [`SlabMap`]. Once the entry is removed, another may get its handle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SlabHandle(u32);

/// A hash map whose entries stay in place, and can also be reached by their [handles](SlabHandle).
#[derive(Debug)]
pub struct SlabMap<K, V> {
    /// Unlike a [`Slab`]'s, these can be made and dropped where they lie, with no copy.
    entries: Vec<Option<Entry<K, V>>>,
    vacant: Vec<SlabHandle>,
    index: HashIndex,
    /// A bit for each place. See [`Self::visit_marked`].
    marks: Vec<u64>,
}

#[derive(Debug)]
struct Entry<K, V> {
    hash: ShortHash,
    key: K,
    value: V,
}

impl<K, V> Default for SlabMap<K, V> {
    fn default() -> Self {
        let (entries, vacant, index, marks) = Default::default();
        Self { entries, vacant, index, marks }
    }
}

const IS_VACANT: &str = "the entry has been removed";

impl<K: Hash + Eq, V> SlabMap<K, V> {
    /// How many entries there are.
    #[inline]
    pub fn len(&self) -> usize {
        self.entries.len() - self.vacant.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The handle of the entry with this key.
    #[inline]
    pub fn find(&self, key: &K) -> Option<SlabHandle> {
        self.find_hashed(ShortHash::of(key), key)
    }

    /// The same, given the key's hash.
    #[inline]
    pub fn find_hashed(&self, hash: ShortHash, key: &K) -> Option<SlabHandle> {
        self.index.find(hash, |number| self.key(SlabHandle(number)) == key).map(SlabHandle)
    }

    /// Adds an entry, whose key must be new.
    #[inline]
    pub fn insert(&mut self, key: K, value: V) -> SlabHandle {
        self.insert_with(ShortHash::of(&key), || (key, value))
    }

    /// The same, given the key's hash. The entry is made in its place.
    #[inline(always)]
    pub fn insert_with(&mut self, hash: ShortHash, make: impl FnOnce() -> (K, V)) -> SlabHandle {
        let handle = self.vacant.pop().unwrap_or_else(|| self.grow());
        self.prefetch_vacant();
        self.index.insert(hash, handle.0);
        self.marks[handle.0 as usize / 64] |= 1 << (handle.0 % 64);
        let place @ None = &mut self.entries[handle.0 as usize] else { panic!("it is not vacant") };
        place.get_or_insert_with(|| {
            let (key, value) = make();
            Entry { hash, key, value }
        });
        handle
    }

    #[cold]
    fn grow(&mut self) -> SlabHandle {
        let handle = SlabHandle(self.entries.len().try_into().expect("it is bounded"));
        self.entries.push(None);
        self.marks.resize(self.entries.len().div_ceil(64), 0);
        handle
    }

    /// Makes room for so many more entries.
    pub fn reserve(&mut self, more: usize) {
        self.entries.reserve(more);
    }

    /// Removes an entry, which must be there.
    #[inline]
    pub fn remove(&mut self, handle: SlabHandle) -> (K, V) {
        let Entry { key, value, .. } = self.vacate(handle).take().expect(IS_VACANT);
        (key, value)
    }

    /// The same, and drops it.
    #[inline]
    pub fn discard(&mut self, handle: SlabHandle) {
        *self.vacate(handle) = None;
    }

    #[inline]
    fn vacate(&mut self, handle: SlabHandle) -> &mut Option<Entry<K, V>> {
        self.index.remove(self.hash(handle), handle.0);
        self.vacant.push(handle);
        &mut self.entries[handle.0 as usize]
    }

    /// The entries, in an order that is the same in every run.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        let by_slab = self.is_dense().then(|| self.entries.iter().flatten());
        let by_index =
            (!self.is_dense()).then(|| self.index.iter().map(|it| self.entry(SlabHandle(it))));
        let entries = by_slab.into_iter().flatten().chain(by_index.into_iter().flatten());
        entries.map(|entry| (&entry.key, &entry.value))
    }

    /// Visits the entries, in the order of [`Self::iter`].
    pub fn for_each_mut(&mut self, mut visit: impl FnMut(&K, &mut V)) {
        let is_dense = self.is_dense();
        let mut visit = |entry: &mut Entry<K, V>| visit(&entry.key, &mut entry.value);
        if is_dense {
            return self.entries.iter_mut().flatten().for_each(visit);
        }
        for number in self.index.iter() {
            visit(self.entries[number as usize].as_mut().expect(IS_VACANT));
        }
    }

    /// Visits the *marked* entries. Each is marked from when it is added, until `stays_marked` says otherwise. So a
    /// periodic check need not go over a pile of entries that it has done with.
    pub fn visit_marked(&mut self, mut stays_marked: impl FnMut(&K, &mut V) -> bool) {
        for (word, entries) in self.marks.iter_mut().zip(self.entries.chunks_mut(64)) {
            let mut rest = *word;
            while rest != 0 {
                let place = rest.trailing_zeros();
                rest &= rest - 1;
                let entry = entries.get_mut(place as usize).and_then(Option::as_mut);
                if !entry.is_some_and(|it| stays_marked(&it.key, &mut it.value)) {
                    *word &= !(1 << place);
                }
            }
        }
    }

    /// Whether to go over the entries by the slab, which reads memory in order. The index is slower,
    /// but it shrinks even when the slab cannot.
    fn is_dense(&self) -> bool {
        self.entries.len() <= roomy(self.len())
    }

    /// The values, in no useful order.
    pub fn into_values(self) -> impl Iterator<Item = V> {
        self.entries.into_iter().flatten().map(|entry| entry.value)
    }

    /// Gives back the room of a pile of entries that has gone.
    pub fn shrink(&mut self) {
        self.index.shrink();
        if self.entries.capacity() > roomy(self.len()) * 4 {
            let end = self.index.iter().max().map_or(0, |last| last + 1);
            self.entries.truncate(end as usize);
            self.entries.shrink_to_fit();
            self.marks.truncate(self.entries.len().div_ceil(64));
            self.vacant.retain(|handle| handle.0 < end);
            // New entries take the lowest places, so that the highest come free.
            self.vacant.sort_by(|a, b| b.cmp(a));
            self.vacant.shrink_to_fit();
        }
    }
}

impl<K, V> SlabMap<K, V> {
    #[inline]
    fn entry(&self, handle: SlabHandle) -> &Entry<K, V> {
        self.entries[handle.0 as usize].as_ref().expect(IS_VACANT)
    }

    /// The key of an entry, which must be there.
    #[inline]
    pub fn key(&self, handle: SlabHandle) -> &K {
        &self.entry(handle).key
    }

    /// That key's hash.
    #[inline]
    pub fn hash(&self, handle: SlabHandle) -> ShortHash {
        self.entry(handle).hash
    }

    /// The entry that has this handle now, if any does.
    #[inline]
    pub fn get(&self, handle: SlabHandle) -> Option<(&K, &V)> {
        self.entries.get(handle.0 as usize)?.as_ref().map(|entry| (&entry.key, &entry.value))
    }

    /// As [`Self::get`].
    #[inline]
    pub fn get_mut(&mut self, handle: SlabHandle) -> Option<(&K, &mut V)> {
        let entry = self.entries.get_mut(handle.0 as usize)?.as_mut()?;
        Some((&entry.key, &mut entry.value))
    }

    /// Prefetches the entry that has this handle now, if any does.
    #[inline]
    pub fn prefetch(&self, handle: SlabHandle) {
        if let Some(entry) = self.entries.get(handle.0 as usize) {
            prefetch(entry);
        }
    }

    /// Prefetches the place that the next entry will take.
    #[inline]
    pub fn prefetch_vacant(&self) {
        self.vacant.last().into_iter().for_each(|handle| self.prefetch(*handle));
    }

    /// Prefetches the part of the index that a key with this hash needs.
    #[inline]
    pub fn prefetch_index(&self, hash: ShortHash) {
        self.index.prefetch(hash);
    }

    /// Reads the index, and prefetches the entry if there seems to be one.
    #[inline]
    pub fn prefetch_entry(&self, hash: ShortHash) {
        if let Some(number) = self.index.find(hash, |_| true) {
            self.prefetch(SlabHandle(number));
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

    #[inline]
    fn index(&self, handle: SlabHandle) -> &V {
        &self.entry(handle).value
    }
}

impl<K, V> IndexMut<SlabHandle> for SlabMap<K, V> {
    #[inline]
    fn index_mut(&mut self, handle: SlabHandle) -> &mut V {
        &mut self.entries[handle.0 as usize].as_mut().expect(IS_VACANT).value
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
        assert_eq!((map.insert(5, 0), map.len()), (handles[0], 2));
    }

    #[test]
    fn an_entry_is_marked_from_when_it_is_added_until_a_visit_has_done_with_it() {
        let mut map = SlabMap::default();
        let handles: Vec<_> = (0..200).map(|key| map.insert(key, ())).collect();
        let marked = |map: &mut SlabMap<u32, ()>| {
            let mut seen = Vec::new();
            map.visit_marked(|key, ()| {
                seen.push(*key);
                key % 63 == 0
            });
            seen
        };
        assert!(marked(&mut map).into_iter().eq(0..200));
        [63, 64].into_iter().for_each(|key| map.discard(handles[key]));
        map.insert(500, ());
        assert_eq!(marked(&mut map), [0, 500, 126, 189]);
        assert_eq!(marked(&mut map), [0, 126, 189]);
    }
}
