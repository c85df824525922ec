//! A map by serial number that grows in small steps.
//!
//! In an outage a router's requests pile up for as long as their deadline. One map would double as
//! they did, and touching that much fresh memory at once makes the deadlines of that moment late.

use std::hash::Hash;

use tally_types::SlabMap;

/// With this many entries a map is left to drain, and another is begun.
const FULL: usize = 14_000;

/// Usually one map. The newest comes last.
#[derive(Debug)]
pub(crate) struct Table<K, T>(Vec<SlabMap<K, T>>);

impl<K: Eq + Hash, T> Table<K, T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    /// `serial` must be new.
    pub fn insert(&mut self, serial: K, value: T) {
        if self.0.last().is_none_or(|newest| newest.len() >= FULL) {
            self.0.push(SlabMap::default());
        }
        self.0.last_mut().expect("there is one now").insert(serial, value);
    }

    pub fn prefetch(&self, serial: &K) {
        self.0.iter().for_each(|map| map.begin_lookup(serial).prefetch());
    }

    pub fn contains_key(&self, serial: &K) -> bool {
        self.get(serial).is_some()
    }

    pub fn get(&self, serial: &K) -> Option<&T> {
        self.0.iter().rev().find_map(|map| Some(&map[map.find(serial)?]))
    }

    pub fn get_mut(&mut self, serial: &K) -> Option<&mut T> {
        self.0.iter_mut().rev().find_map(|map| map.find(serial).map(|handle| &mut map[handle]))
    }

    pub fn remove(&mut self, serial: &K) -> Option<T> {
        self.0.iter_mut().rev().find_map(|map| Some(map.remove(map.find(serial)?).1))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        self.0.iter().flat_map(SlabMap::iter).map(|(serial, value)| (serial, value))
    }

    /// Gives back the room of a pile that has gone, since going over a map takes as long as it is large.
    pub fn shrink(&mut self) {
        let older = ..self.0.len().saturating_sub(1);
        self.0.extract_if(older, |map| map.is_empty()).for_each(drop);
        self.0.iter_mut().for_each(SlabMap::shrink);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pile_is_kept_in_pieces_that_go_with_it() {
        let (mut table, pile) = (Table::new(), 0..3 * FULL as u64);
        pile.clone().for_each(|serial| table.insert(serial, serial));
        assert_eq!((table.0.len(), table.iter().count()), (3, 3 * FULL));
        assert!(pile.skip(1).all(|serial| table.remove(&serial) == Some(serial)));
        table.shrink();
        assert_eq!((table.0.len(), table.get(&0), table.get(&1)), (2, Some(&0), None));
    }
}
