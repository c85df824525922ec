//! What is kept about each commit under way, in the order of their admission.
//!
//! A call carries its permit's number, so finding the permit takes no hashing. Commits are answered in
//! about the order in which they came, so the permits that are in use together share lines of the cache.

use std::{collections::VecDeque, num::NonZeroU32};

/// An empty list keeps room for this many.
const KEPT_ROOM: usize = 4096;

#[derive(Debug)]
pub(super) struct Permits<T> {
    /// The number of the first place. Numbers wrap, long after any call that had them has ended.
    first: u32,
    places: VecDeque<Option<T>>,
}

impl<T> Permits<T> {
    pub fn new() -> Self {
        Self { first: 0, places: VecDeque::new() }
    }

    /// Returns the permit's number.
    #[inline]
    pub fn add(&mut self, permit: T) -> NonZeroU32 {
        loop {
            if let Some(number) = NonZeroU32::new(self.first.wrapping_add(self.places.len() as u32))
            {
                self.places.push_back(Some(permit));
                return number;
            }
            self.places.push_back(None);
        }
    }

    /// Takes a permit out, unless it has been taken out before.
    #[inline]
    pub fn remove(&mut self, number: NonZeroU32) -> Option<T> {
        self.places.get_mut(number.get().wrapping_sub(self.first) as usize)?.take()
    }

    /// Takes the oldest permit out, if it `is_overdue`. Only this frees places, so call it in each turn.
    pub fn pop_overdue(&mut self, is_overdue: impl Fn(&T) -> bool) -> Option<T> {
        while let Some(place) = self.places.pop_front_if(|it| it.as_ref().is_none_or(&is_overdue)) {
            self.first = self.first.wrapping_add(1);
            if place.is_some() {
                return place;
            }
        }
        if self.places.is_empty() {
            self.places.shrink_to(KEPT_ROOM);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_finds_its_own_permit_once_even_as_numbers_wrap() {
        let mut permits = Permits { first: u32::MAX - 1, ..Permits::new() };
        let [a, b, c, d] = ['a', 'b', 'c', 'd'].map(|permit| permits.add(permit));
        assert_eq!([c, c, a].map(|number| permits.remove(number)), [Some('c'), None, Some('a')]);
        assert_eq!([(); 2].map(|()| permits.pop_overdue(|it| *it == 'b')), [Some('b'), None]);
        assert_eq!([a, b, d].map(|number| permits.remove(number)), [None, None, Some('d')]);
        assert_eq!((permits.pop_overdue(|_| false), permits.places.len()), (None, 0));
    }
}
