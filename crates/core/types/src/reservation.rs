//! Parts of a row's counter that are set aside for a time. The ledger builds its holds on them.
//!
//! A reservation lapses without a write: it is simply not counted from its `until` on. So every
//! reader that has a row as of some timestamp agrees on what was reserved then.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The most reservations in force on one row. Each of the row's versions lists them all.
pub const MAX_RESERVATIONS: usize = 1024;

/// An amount that no subtraction may use, unless it releases the reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// Tells it from any other that committed at the same timestamp, as one can if a clock has lied.
    #[serde(with = "postcard::fixint::le")]
    pub owner: u64,
    /// When the reservation committed.
    pub since: Timestamp,
    /// The first timestamp at which it has lapsed.
    pub until: Timestamp,
    /// How much was set aside at first.
    pub amount: u64,
}

/// The reservations that were in force when a row last changed, oldest first, each with how much of
/// it has been taken.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservations(Option<Arc<Vec<(Reservation, u64)>>>);

impl Reservations {
    /// Whether there are none, not even lapsed ones.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    fn all(&self) -> &[(Reservation, u64)] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }

    /// About how much room they take.
    pub(crate) fn bytes(&self) -> usize {
        self.all().len() * size_of::<Reservation>()
    }

    /// The reservations that have not lapsed by `at`, each with what is left of it.
    pub fn in_force(&self, at: Timestamp) -> impl Iterator<Item = (&Reservation, u64)> {
        let in_force = self.all().iter().filter(move |(each, _)| at < each.until);
        in_force.map(|(each, taken)| (each, each.amount.saturating_sub(*taken)))
    }

    /// What is left of `reservation`, if it is in force at `at`.
    pub fn left_of(&self, reservation: &Reservation, at: Timestamp) -> Option<u64> {
        self.in_force(at).find(|(each, _)| *each == reservation).map(|(_, left)| left)
    }

    /// The last moment up to `at` at which a reservation lapsed, or zero.
    pub fn last_lapsed(&self, at: Timestamp) -> Timestamp {
        let lapses = self.all().iter().map(|(each, _)| each.until);
        lapses.filter(|until| *until <= at).max().unwrap_or_default()
    }

    /// Adds the newest.
    pub fn add(&mut self, reservation: Reservation) {
        Arc::make_mut(self.0.get_or_insert_default()).push((reservation, 0));
    }

    fn place_of(&self, reservation: &Reservation) -> usize {
        self.all().iter().position(|(each, _)| each == reservation).expect("it is reserved")
    }

    /// Takes `amount` from the first that equals `reservation`. Panics if there is none, or if less
    /// is left of it.
    pub fn take(&mut self, reservation: &Reservation, amount: u64) {
        let place = self.place_of(reservation);
        let (_, taken) = &mut Arc::make_mut(self.0.get_or_insert_default())[place];
        assert!(amount <= reservation.amount - *taken, "took what was not reserved");
        *taken += amount;
    }

    /// Removes the first that equals `reservation`. Panics if there is none.
    pub fn remove(&mut self, reservation: &Reservation) {
        let place = self.place_of(reservation);
        let kept = [&self.all()[..place], &self.all()[place + 1..]].concat();
        self.0 = (!kept.is_empty()).then(|| Arc::new(kept));
    }

    /// Keeps only those that `keep` accepts.
    pub fn retain(&mut self, keep: impl Fn(&Reservation) -> bool) {
        if !self.all().iter().all(|(each, _)| keep(each)) {
            let kept: Vec<_> = self.all().iter().copied().filter(|(each, _)| keep(each)).collect();
            self.0 = (!kept.is_empty()).then(|| Arc::new(kept));
        }
    }
}
