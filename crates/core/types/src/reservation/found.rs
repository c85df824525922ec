//! What searches have found out about some of a row's reservations.

use std::{collections::BTreeMap, time::Duration};

use super::{Note, Reservation};
use crate::Uptime;

/// A partial index. It says nothing of the reservations that nobody has searched for.
#[derive(Debug, Default)]
pub struct FoundReservations(BTreeMap<Reservation, Finding>);

#[derive(Debug)]
struct Finding {
    /// `None` if the row does not have the reservation.
    left: Option<u64>,
    found: Uptime,
}

impl FoundReservations {
    /// Whether it can tell what is left of `reservation`.
    pub fn knows(&self, reservation: &Reservation) -> bool {
        self.0.contains_key(reservation)
    }

    /// What is left of a reservation that it [knows](Self::knows), if the row has it. It may have lapsed.
    pub fn left_of(&self, reservation: &Reservation) -> Option<u64> {
        self.0[reservation].left
    }

    /// Forgets those that were found at least `age` ago.
    pub fn forget_older(&mut self, age: Duration, now: Uptime) {
        self.0.retain(|_, finding| now - finding.found < age);
    }

    pub(super) fn insert(&mut self, reservation: Reservation, left: Option<u64>, found: Uptime) {
        self.0.insert(reservation, Finding { left, found });
    }

    /// Follows a change. If that releases a reservation that it knows, returns what was left of it.
    pub(super) fn follow(&mut self, note: Note) -> Option<u64> {
        let Finding { left, .. } = self.0.get_mut(note.reservation())?;
        match note {
            Note::Stands(reservation, taken) => *left = Some(reservation.amount - taken),
            Note::Taken(_, amount) => {
                *left = left.map(|it| it.checked_sub(amount).expect("took what was not reserved"));
            }
            // Few are asked for again, and a search for those ends at this note.
            Note::Released(reservation, _) => return self.0.remove(&reservation)?.left,
        }
        None
    }
}
