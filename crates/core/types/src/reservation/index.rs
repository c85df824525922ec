//! All of one row's reservations, in memory.

use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    mem,
    ops::Bound::{Excluded, Included, Unbounded},
};

use super::{Note, Reservation, Reserved, Summary, lapses::LapseSchedule};
use crate::{
    Timestamp,
    testhooks::{Limit, limit},
};

/// One version in this many repeats this many reservations. The versions between them have equal summaries.
const REPEATED_TOGETHER: usize = 64;

/// The reservations of a row whose versions only summarize them, as of one of those versions.
#[derive(Debug, Default)]
pub struct ReservationIndex {
    all: BTreeMap<ByLapse, Standing>,
    /// What is left of them all.
    sum: i128,
    /// Each with the version that last noted it in full, oldest first. Some may have gone since.
    noted: VecDeque<(Timestamp, ByLapse)>,
    /// How many versions have passed since any were repeated.
    versions: usize,
    /// The moment that was last asked about, with the number and the sum of those that have lapsed by then.
    /// The next is usually close to it.
    lapsed: Cell<(Timestamp, isize, i128)>,
}

/// A reservation, ordered by when it lapses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ByLapse {
    until: Timestamp,
    since: Timestamp,
    owner: u64,
    amount: u64,
}

#[derive(Debug)]
struct Standing {
    left: u64,
    noted: Timestamp,
}

impl ByLapse {
    fn of(Reservation { owner, since, until, amount }: Reservation) -> Self {
        Self { until, since, owner, amount }
    }

    fn reservation(self) -> Reservation {
        Reservation { owner: self.owner, since: self.since, until: self.until, amount: self.amount }
    }

    /// Comes after all that have lapsed by `at`, and before all others.
    fn last_at(at: Timestamp) -> Self {
        Self { until: at, since: Timestamp::MAX, owner: u64::MAX, amount: u64::MAX }
    }
}

impl ReservationIndex {
    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    pub(super) fn reserved(&self, at: Timestamp) -> Reserved {
        let (last, mut count, mut sum) = self.lapsed.get();
        let [low, high] = [last.min(at), last.max(at)].map(ByLapse::last_at);
        let sign = if at > last { 1 } else { -1 };
        for (_, standing) in self.all.range((Excluded(low), Included(high))) {
            count += sign;
            sum += sign as i128 * i128::from(standing.left);
        }
        self.lapsed.set((at, count, sum));
        Reserved { count: self.len() - count as usize, sum: self.sum - sum, is_exact: true }
    }

    pub(super) fn in_force(&self, at: Timestamp) -> impl Iterator<Item = Reservation> {
        let later = self.all.range((Excluded(ByLapse::last_at(at)), Unbounded));
        later.map(|(key, _)| key.reservation())
    }

    pub(super) fn left_of(&self, reservation: &Reservation) -> Option<u64> {
        Some(self.all.get(&ByLapse::of(*reservation))?.left)
    }

    /// It begins at the moment that was last asked about, since many may have lapsed since the last write.
    pub(super) fn schedule(&self) -> LapseSchedule {
        let (from, ..) = self.lapsed.get();
        let later = self.all.range((Excluded(ByLapse::last_at(from)), Unbounded));
        LapseSchedule::new(from, self.reserved(from), later.map(|(key, it)| (key.until, it.left)))
    }

    pub(super) fn to_list(&self) -> Vec<(Reservation, u64)> {
        let all = self.all.iter().map(|(key, it)| (key.reservation(), key.amount - it.left));
        let mut list = Vec::from_iter(all);
        list.sort_by_key(|(each, _)| each.since);
        list
    }

    /// Takes a note of the version at `at`. A rebuild can meet a change to a reservation before the note
    /// that repeats it, and that note has the change in it.
    pub(super) fn apply(&mut self, note: Note, at: Timestamp) {
        self.lapsed.take();
        let gone = match note {
            Note::Stands(reservation, taken) => {
                let (key, left) = (ByLapse::of(reservation), reservation.amount - taken);
                self.sum += i128::from(left);
                self.noted.push_back((at, key));
                self.all.insert(key, Standing { left, noted: at }).map(|old| old.left)
            }
            Note::Taken(reservation, amount) => {
                self.all.get_mut(&ByLapse::of(reservation)).map(|it| {
                    it.left = it.left.checked_sub(amount).expect("took what was not reserved");
                    amount
                })
            }
            Note::Released(reservation, _) => {
                self.all.remove(&ByLapse::of(reservation)).map(|old| old.left)
            }
        };
        self.sum -= i128::from(gone.unwrap_or(0));
    }

    pub(super) fn drop_lapsed(&mut self, at: Timestamp) {
        while let Some(first) = self.all.first_entry().filter(|first| first.key().until <= at) {
            self.sum -= i128::from(first.remove().left);
            self.lapsed.take();
        }
    }

    /// Frees what only the row's writer needs.
    pub(super) fn forget_checkpoint(&mut self) {
        self.noted.clear();
    }

    /// Has the next version repeat reservations, although it is not their turn. Returns how many versions' share
    /// that makes up for.
    pub fn hurry_checkpoint(&mut self) -> usize {
        let due = REPEATED_TOGETHER - 1;
        due.saturating_sub(mem::replace(&mut self.versions, due))
    }

    /// Does the share of the rolling checkpoint that falls to the version at `at`.
    pub(super) fn repeat_oldest(&mut self, at: Timestamp, notes: &mut Vec<Note>) {
        self.versions += 1;
        if self.versions < limit(Limit::RepeatedReservations, REPEATED_TOGETHER) {
            return;
        }
        while self.versions > 0
            && let Some((noted, key)) = self.noted.pop_front_if(|(noted, _)| *noted < at)
        {
            if let Some(standing) = self.all.get_mut(&key).filter(|it| it.noted == noted) {
                standing.noted = at;
                self.noted.push_back((at, key));
                notes.push(Note::Stands(key.reservation(), key.amount - standing.left));
                self.versions -= 1;
            }
        }
        self.versions = 0;
    }

    pub(super) fn summary(&self, notes: Vec<Note>) -> Summary {
        const SOME: &str = "a row with no reservations has no index";
        Summary {
            count: self.len(),
            sum: self.sum,
            exact_before: self.all.first_key_value().expect(SOME).0.until,
            last_lapse: self.all.last_key_value().expect(SOME).0.until,
            from: self.noted.front().expect(SOME).0,
            notes,
        }
    }
}
