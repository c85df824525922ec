//! A map by serial number, for entries that are large, and cold by the time that they are removed.
//!
//! The entries lie in pages, and a small index says where. In an outage a router's requests pile up
//! for as long as their deadline. One array would double as they did, and touching that much fresh
//! memory at once makes the deadlines of that moment late.
//!
//! The index has one line of the processor's cache for each *group* of consecutive numbers, so the requests
//! that are made together, and answered together, share one cache miss.

use std::{cmp::Reverse, mem};

use tally_types::{Map, prefetch, prefetch_for_writing};

/// The places in a full page.
const PAGE: usize = 1024;
const GROUP: u64 = 14;

type Place = u32;
const NOWHERE: Place = Place::MAX;

#[derive(Debug)]
pub(crate) struct Table<K, T> {
    /// All but the last are full.
    pages: Vec<Vec<Option<(K, T)>>>,
    len: usize,
    /// The empty places. The last is filled next.
    vacant: Vec<Place>,
    groups: Map<u64, [Place; GROUP as usize]>,
    /// A request is looked up several times in a row, as it is sent and as it is answered.
    newest: Option<(u64, Place)>,
}

/// A number's group, and its position in that.
fn split(serial: u64) -> (u64, usize) {
    (serial / GROUP, (serial % GROUP) as usize)
}

impl<K: Copy + Into<u64>, T> Table<K, T> {
    pub fn new() -> Self {
        Self { pages: Vec::new(), len: 0, vacant: Vec::new(), groups: Map::default(), newest: None }
    }

    /// `serial` must be new.
    #[inline(always)]
    pub fn insert(&mut self, serial: K, value: T) {
        let place = self.vacant.pop().unwrap_or_else(|| self.grow());
        let (group, position) = split(serial.into());
        self.groups.entry(group).or_insert([NOWHERE; _])[position] = place;
        (self.len, self.newest) = (self.len + 1, Some((serial.into(), place)));
        if let Some(next) = self.vacant.last().map(|next| self.at(*next)) {
            prefetch_for_writing(std::ptr::from_ref(next).addr(), size_of_val(next));
        }
        // It held nothing, and with no drop in the way the entry is built where it will lie.
        mem::forget(self.at_mut(place).replace((serial, value)));
    }

    pub fn prefetch(&self, serial: &K) {
        if let Some(place) = self.find(serial) {
            prefetch(self.at(place));
        }
    }

    pub fn contains_key(&self, serial: &K) -> bool {
        self.find(serial).is_some()
    }

    #[inline]
    pub fn get(&self, serial: &K) -> Option<&T> {
        self.at(self.find(serial)?).as_ref().map(|(_, value)| value)
    }

    #[inline]
    pub fn get_mut(&mut self, serial: &K) -> Option<&mut T> {
        let place = self.find(serial)?;
        self.newest = Some(((*serial).into(), place));
        self.at_mut(place).as_mut().map(|(_, value)| value)
    }

    /// Drops an entry where it lies, which spares copying it.
    #[inline]
    pub fn remove(&mut self, serial: &K) {
        let (group, position) = split((*serial).into());
        let Some(places) = self.groups.get_mut(&group).filter(|it| it[position] != NOWHERE) else {
            return;
        };
        let place = mem::replace(&mut places[position], NOWHERE);
        if places.iter().fold(NOWHERE, |all, place| all & place) == NOWHERE {
            self.groups.remove(&group);
        }
        (self.len, self.newest) = (self.len - 1, None);
        self.vacant.push(place);
        *self.at_mut(place) = None;
    }

    /// In an order that is the same in every run.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &T)> {
        let places = self.groups.values().flatten().filter(|place| **place != NOWHERE);
        places.flat_map(|place| self.at(*place)).map(|(serial, value)| (serial, value))
    }

    /// Gives back the room of a pile that has gone, since going over a map takes as long as it is large.
    pub fn shrink(&mut self) {
        let roomy = 4 * self.len + PAGE;
        if self.vacant.len() <= roomy {
            return;
        }
        while self.pages.pop_if(|page| page.iter().all(Option::is_none)).is_some() {}
        self.vacant.retain(|place| *place as usize / PAGE < self.pages.len());
        // The first pages are filled first, so that the last ones drain.
        self.vacant.sort_unstable_by_key(|&place| Reverse(place));
        self.vacant.shrink_to(roomy);
        self.groups.shrink_to(4 * self.groups.len());
    }

    #[inline]
    fn find(&self, serial: &K) -> Option<Place> {
        let (group, position) = split((*serial).into());
        match self.newest {
            Some((newest, place)) if newest == (*serial).into() => Some(place),
            _ => Some(self.groups.get(&group)?[position]).filter(|place| *place != NOWHERE),
        }
    }

    fn at(&self, place: Place) -> &Option<(K, T)> {
        &self.pages[place as usize / PAGE][place as usize % PAGE]
    }

    fn at_mut(&mut self, place: Place) -> &mut Option<(K, T)> {
        &mut self.pages[place as usize / PAGE][place as usize % PAGE]
    }

    /// Adds a place, when all are taken.
    #[cold]
    fn grow(&mut self) -> Place {
        self.pages.resize_with(self.len / PAGE + 1, Vec::new);
        self.pages[self.len / PAGE].push(None);
        self.len.try_into().expect("memory would have run out long before")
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
        for serial in pile.clone().skip(1) {
            assert_eq!(table.get_mut(&serial).copied(), Some(serial));
            table.remove(&serial);
            assert_eq!(table.get(&serial), None);
        }
        table.shrink();
        assert_eq!((table.pages.len(), table.get(&0), table.get(&1)), (1, Some(&0), None));
        pile.clone().skip(1).for_each(|serial| table.insert(serial, serial));
        assert!(pile.into_iter().all(|serial| table.get(&serial) == Some(&serial)));
    }
}
