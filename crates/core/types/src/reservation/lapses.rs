//! What is left of an index that has had to leave memory.

use std::collections::BTreeMap;

use super::{Note, Reserved};
use crate::Timestamp;

/// It lists one lapse for this many reservations. So a rebuild reads about this many versions for each lapse.
const RESERVATIONS_PER_LAPSE: usize = 64;
const MIN_LAPSES: usize = 8;

/// The number and the sum of a row's reservations, with a schedule of their next few lapses. It names no reservation,
/// and is exact until it runs out of lapses.
#[derive(Debug)]
pub(super) struct LapseSchedule {
    /// It leaves out all that have lapsed by this moment.
    from: Timestamp,
    /// It lists every later lapse before this moment.
    exact_before: Timestamp,
    all: Share,
    lapses: BTreeMap<Timestamp, Share>,
    max_lapses: usize,
}

/// A number of reservations, and what is left of them.
#[derive(Clone, Copy, Debug, Default)]
struct Share(isize, i128);

impl Share {
    fn add(&mut self, Self(count, sum): Self) {
        *self = Self(self.0 + count, self.1 + sum);
    }

    fn less(self, Self(count, sum): Self) -> Self {
        Self(self.0 - count, self.1 - sum)
    }
}

impl LapseSchedule {
    /// Takes what is `reserved` at `from`, and the lapses after that, in order, each with what it frees.
    pub fn new(
        from: Timestamp,
        reserved: Reserved,
        lapses: impl Iterator<Item = (Timestamp, u64)>,
    ) -> Self {
        let mut schedule = Self {
            from,
            exact_before: Timestamp::MAX,
            all: Share(reserved.count as isize, reserved.sum),
            lapses: BTreeMap::new(),
            max_lapses: MIN_LAPSES.max(reserved.count / RESERVATIONS_PER_LAPSE),
        };
        for (until, left) in lapses {
            if until >= schedule.exact_before {
                break;
            }
            schedule.change_lapse(until, Share(1, left.into()));
        }
        schedule
    }

    /// What is reserved at `at`, if it can tell.
    pub fn reserved(&self, at: Timestamp) -> Option<Reserved> {
        if !(self.from..self.exact_before).contains(&at) {
            return None;
        }
        let Share(count, sum) = self.lapses.range(..=at).fold(self.all, |all, it| all.less(*it.1));
        Some(Reserved { count: count as usize, sum, is_exact: true })
    }

    /// A moment after `at` before which none lapses. It must be able to tell what is reserved at `at`.
    pub fn next_lapse(&self, at: Timestamp) -> Timestamp {
        self.lapses.range(at.next()..).next().map_or(self.exact_before, |(until, _)| *until)
    }

    /// Follows a write at `at`, and returns whether it is still of use. A release must come with what was `left`.
    pub fn follow(&mut self, change: Option<Note>, left: Option<u64>, at: Timestamp) -> bool {
        self.from = self.from.max(at);
        while let Some(first) = self.lapses.first_entry().filter(|it| *it.key() <= self.from) {
            self.all = self.all.less(first.remove());
        }
        if let Some(note) = change.filter(|note| note.reservation().until > self.from) {
            let share = match (note, left) {
                (Note::Stands(it, taken), _) => Share(1, (it.amount - taken).into()),
                (Note::Taken(_, amount), _) => Share(0, -i128::from(amount)),
                (Note::Released(..), Some(left)) => Share(-1, -i128::from(left)),
                (Note::Released(..), None) => return false,
            };
            self.all.add(share);
            self.change_lapse(note.reservation().until, share);
        }
        self.from < self.exact_before
    }

    fn change_lapse(&mut self, until: Timestamp, change: Share) {
        if until >= self.exact_before {
            return;
        }
        let share = self.lapses.entry(until).or_default();
        share.add(change);
        if share.0 == 0 {
            self.lapses.remove(&until);
        } else if self.lapses.len() > self.max_lapses {
            (self.exact_before, _) = self.lapses.pop_last().expect("it has too many");
        }
    }
}
