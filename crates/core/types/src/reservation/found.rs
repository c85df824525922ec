//! What is known of a row's reservations without their index, from searches and from an index that has gone.

use std::{collections::BTreeMap, time::Duration};

use super::{Note, Reservation, ReservationIndex, Reserved, lapses::LapseSchedule};
use crate::{Timestamp, Uptime};

/// A partial index. It names only the reservations that writes have asked for.
#[derive(Debug, Default)]
pub struct FoundReservations {
    named: BTreeMap<Reservation, Finding>,
    schedule: Option<Box<LapseSchedule>>,
}

#[derive(Debug)]
struct Finding {
    /// `None` if the row does not have the reservation.
    left: Option<u64>,
    found: Uptime,
}

impl FoundReservations {
    /// Whether it can tell what is left of `reservation`.
    pub fn knows(&self, reservation: &Reservation) -> bool {
        self.named.contains_key(reservation)
    }

    /// What is left of a reservation that it [knows](Self::knows), if the row has it. It may have lapsed.
    pub fn left_of(&self, reservation: &Reservation) -> Option<u64> {
        self.named[reservation].left
    }

    /// Exactly what is reserved at `at`, and a moment before which that cannot fall by a lapse, if it can tell.
    pub fn reserved(&self, at: Timestamp) -> Option<(Reserved, Timestamp)> {
        let schedule = self.schedule.as_ref()?;
        Some((schedule.reserved(at)?, schedule.next_lapse(at)))
    }

    /// Copies what an index says of one reservation, since the index may go before that is released.
    pub fn copy(&mut self, reservation: &Reservation, index: &ReservationIndex, now: Uptime) {
        self.insert(*reservation, index.left_of(reservation), now);
    }

    /// Keeps the sum and the next few lapses of an index that must go.
    pub fn succeed(&mut self, index: ReservationIndex) {
        self.schedule = Some(index.schedule().into());
    }

    /// Forgets those that were found at least `age` ago.
    pub fn forget_older(&mut self, age: Duration, now: Uptime) {
        self.named.retain(|_, finding| now - finding.found < age);
    }

    pub(super) fn insert(&mut self, reservation: Reservation, left: Option<u64>, found: Uptime) {
        self.named.insert(reservation, Finding { left, found });
    }

    /// Follows a write at `at`. If that releases a reservation that it knows, returns what was left of it.
    pub(super) fn follow(&mut self, change: Option<Note>, at: Timestamp) -> Option<u64> {
        let left = change.and_then(|note| self.follow_named(note));
        self.schedule.take_if(|schedule| !schedule.follow(change, left, at));
        left
    }

    fn follow_named(&mut self, note: Note) -> Option<u64> {
        let Finding { left, .. } = self.named.get_mut(note.reservation())?;
        match note {
            Note::Stands(reservation, taken) => *left = Some(reservation.amount - taken),
            Note::Taken(_, amount) => {
                *left = left.map(|it| it.checked_sub(amount).expect("took what was not reserved"));
            }
            // Few are asked for again, and a search for those ends at this note.
            Note::Released(reservation, _) => return self.named.remove(&reservation)?.left,
        }
        None
    }
}
