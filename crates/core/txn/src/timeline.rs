//! A busy row's intents and waiting requests, in timestamp order, and the escrow sums over the
//! intents.
//!
//! The timeline is consumed from the front, up to the first undecided intent. That makes versions
//! settle in timestamp order, and lets a read see exactly the commits at or below its timestamp.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::{Range, RangeInclusive},
};

use tally_types::{Action, Attempt, Timestamp, testhooks::reached};

use crate::escrow::Escrow;

pub(crate) const ALWAYS: RangeInclusive<Timestamp> = Timestamp::ZERO..=Timestamp::MAX;

/// How many of a row's intents can share one timestamp. Each tie takes another incarnation of some
/// node, which gave the timestamp out again after a restart.
const MAX_TIED: u64 = 64;

/// The order of the slots at one timestamp. The undecided intents come first, so that no commit
/// settles while another may still tie with it. Waiters come last, since they must see the commits.
const PENDING: Range<u64> = 0..MAX_TIED;
const COMMITTED: Range<u64> = MAX_TIED..2 * MAX_TIED;

/// One place in a [`Timeline`]. `W` is whatever waits.
#[derive(Debug)]
pub(crate) enum Slot<W> {
    /// An undecided intent, at its prepare timestamp. Nothing behind it can go ahead.
    Pending(Attempt),
    /// A committed intent, at its commit timestamp.
    Committed(Attempt),
    /// Something that needs the row exactly as of this timestamp.
    Waiting(W),
}

/// The intents and waiters of one row.
#[derive(Debug)]
pub(crate) struct Timeline<W> {
    /// By timestamp and then sequence number: see [`PENDING`].
    slots: BTreeMap<(Timestamp, u64), Slot<W>>,
    /// The sequence number of the last waiter.
    sequence: u64,
    pub escrow: Escrow,
    /// No intent here belongs to a younger attempt than this.
    pub youngest: Attempt,
}

impl<W> Default for Timeline<W> {
    fn default() -> Self {
        let youngest = Attempt::OLDEST;
        Self { slots: BTreeMap::new(), sequence: COMMITTED.end, escrow: Escrow::NONE, youngest }
    }
}

impl<W> Timeline<W> {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Whether the row as of `at` is still to be worked out.
    pub fn blocks(&self, at: Timestamp) -> bool {
        self.slots.keys().next().is_some_and(|(first, _)| *first <= at)
    }

    pub fn add_intent(&mut self, prepared: Timestamp, attempt: Attempt, action: &Action) {
        self.escrow.add_intent(action);
        self.youngest = self.youngest.max(attempt);
        self.insert(prepared, PENDING, Slot::Pending(attempt));
    }

    pub fn commit(
        &mut self,
        prepared: Timestamp,
        attempt: Attempt,
        action: &Action,
        committed: Timestamp,
    ) {
        assert!(committed >= prepared);
        self.remove_pending(prepared, attempt);
        self.escrow.commit(action);
        self.insert(committed, COMMITTED, Slot::Committed(attempt));
    }

    pub fn abort(&mut self, prepared: Timestamp, attempt: Attempt, action: &Action) {
        self.remove_pending(prepared, attempt);
        self.escrow.remove_intent(action, false);
    }

    /// Accounts for a committed intent that [`Self::pop`] gave out, and that is now in the row.
    pub fn settled(&mut self, action: &Action) {
        self.escrow.remove_intent(action, true);
    }

    pub fn wait(&mut self, at: Timestamp, waiter: W) {
        self.sequence += 1;
        self.slots.insert((at, self.sequence), Slot::Waiting(waiter));
    }

    /// Takes the first slot, unless it is undecided, or is an intent and there is no `room` for it.
    pub fn pop(&mut self, room: bool) -> Option<(Timestamp, Slot<W>)> {
        let first = self.slots.first_entry().filter(|first| match first.get() {
            Slot::Pending(_) => false,
            Slot::Committed(_) => room,
            Slot::Waiting(_) => true,
        })?;
        Some((first.key().0, first.remove()))
    }

    /// Takes the first slot if it is another commit at `at`. It belongs in the same version as the
    /// commit that [`Self::pop`] just gave out.
    pub fn pop_tied(&mut self, at: Timestamp) -> Option<Attempt> {
        let first = self.slots.first_entry().filter(|first| first.key().0 == at)?;
        let Slot::Committed(attempt) = *first.get() else { return None };
        first.remove();
        Some(attempt)
    }

    /// Takes out the waiters in a span of timestamps that `chosen` accepts.
    pub fn withdraw(
        &mut self,
        span: RangeInclusive<Timestamp>,
        chosen: impl Fn(&W) -> bool,
    ) -> Vec<W> {
        let places = (*span.start(), 0)..=(*span.end(), u64::MAX);
        let is_chosen =
            |_: &_, slot: &mut Slot<W>| matches!(slot, Slot::Waiting(waiter) if chosen(waiter));
        let waiters = self.slots.extract_if(places, is_chosen).filter_map(|(_, slot)| match slot {
            Slot::Waiting(waiter) => Some(waiter),
            _ => None,
        });
        waiters.collect()
    }

    fn insert(&mut self, at: Timestamp, numbers: Range<u64>, intent: Slot<W>) {
        for tie in numbers {
            if let Entry::Vacant(place) = self.slots.entry((at, tie)) {
                place.insert(intent);
                return;
            }
            reached("timestamps tied");
        }
        panic!("too many intents at {at}");
    }

    fn remove_pending(&mut self, prepared: Timestamp, attempt: Attempt) {
        for tie in PENDING {
            if let Entry::Occupied(place) = self.slots.entry((prepared, tie))
                && matches!(place.get(), Slot::Pending(pending) if *pending == attempt)
            {
                place.remove();
                return;
            }
        }
        panic!("{attempt:?} has no undecided intent at {prepared}");
    }
}
