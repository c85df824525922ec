//! A map by serial number, for entries that are large, and cold by the time that they are removed.
//!
//! The entries lie in pages, and a small index says where. In an outage a router's requests pile up
//! for as long as their deadline. One array would double as they did, and touching that much fresh
//! memory at once makes the deadlines of that moment late.

use std::{cmp::Reverse, hash::Hash};

use tally_types::{Map, prefetch};

/// The places in a full page.
const PAGE: usize = 1024;

#[derive(Debug)]
pub(crate) struct Table<K, T> {
    /// All but the last are full.
    pages: Vec<Vec<Option<T>>>,
    /// The empty places. The last is filled next.
    vacant: Vec<usize>,
    places: Map<K, usize>,
    /// A request is looked up several times on its way out.
    newest: Option<(K, usize)>,
}

impl<K: Copy + Eq + Hash, T> Table<K, T> {
    pub fn new() -> Self {
        Self { pages: Vec::new(), vacant: Vec::new(), places: Map::default(), newest: None }
    }

    /// `serial` must be new.
    #[inline]
    pub fn insert(&mut self, serial: K, value: T) {
        let place = self.vacant.pop().unwrap_or_else(|| self.grow());
        self.places.insert(serial, place);
        self.newest = Some((serial, place));
        if let Some(&next) = self.vacant.last() {
            prefetch(self.at(next));
        }
        *self.at_mut(place) = Some(value);
    }

    pub fn prefetch(&self, serial: &K) {
        if let Some(&place) = self.places.get(serial) {
            prefetch(self.at(place));
        }
    }

    pub fn contains_key(&self, serial: &K) -> bool {
        self.places.contains_key(serial)
    }

    #[inline]
    pub fn get(&self, serial: &K) -> Option<&T> {
        self.at(self.find(serial)?).as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, serial: &K) -> Option<&mut T> {
        self.at_mut(self.find(serial)?).as_mut()
    }

    #[inline]
    pub fn remove(&mut self, serial: &K) -> Option<T> {
        let place = self.places.remove(serial)?;
        self.newest = None;
        self.vacant.push(place);
        self.at_mut(place).take()
    }

    /// In an order that is the same in every run.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        self.places.iter().filter_map(|(serial, &place)| Some((serial, self.at(place).as_ref()?)))
    }

    /// Gives back the room of a pile that has gone, since going over a map takes as long as it is large.
    pub fn shrink(&mut self) {
        let roomy = 4 * self.places.len() + PAGE;
        if self.vacant.len() <= roomy {
            return;
        }
        while self.pages.pop_if(|page| page.iter().all(Option::is_none)).is_some() {}
        self.vacant.retain(|place| place / PAGE < self.pages.len());
        // The first pages are filled first, so that the last ones drain.
        self.vacant.sort_unstable_by_key(|&place| Reverse(place));
        self.vacant.shrink_to(roomy);
        self.places.shrink_to(roomy);
    }

    fn find(&self, serial: &K) -> Option<usize> {
        match self.newest {
            Some((newest, place)) if newest == *serial => Some(place),
            _ => self.places.get(serial).copied(),
        }
    }

    fn at(&self, place: usize) -> &Option<T> {
        &self.pages[place / PAGE][place % PAGE]
    }

    fn at_mut(&mut self, place: usize) -> &mut Option<T> {
        &mut self.pages[place / PAGE][place % PAGE]
    }

    /// Adds a place, when all are taken.
    #[cold]
    fn grow(&mut self) -> usize {
        let place = self.places.len();
        self.pages.resize_with(place / PAGE + 1, Vec::new);
        self.pages[place / PAGE].push(None);
        place
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pile_is_kept_in_pieces_that_go_with_it() {
        let (mut table, pile) = (Table::new(), 0..3 * PAGE as u64);
        pile.clone().for_each(|serial| table.insert(serial, serial));
        assert_eq!((table.pages.len(), table.iter().count()), (3, 3 * PAGE));
        assert!(pile.clone().skip(1).all(|serial| table.remove(&serial) == Some(serial)));
        table.shrink();
        assert_eq!((table.pages.len(), table.get(&0), table.get(&1)), (1, Some(&0), None));
        pile.clone().skip(1).for_each(|serial| table.insert(serial, serial));
        assert!(pile.into_iter().all(|serial| table.get(&serial) == Some(&serial)));
    }
}
