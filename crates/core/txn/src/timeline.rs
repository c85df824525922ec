//! A busy row's intents and waiting requests, in timestamp order, and the escrow sums over the
//! intents.
//!
//! The timeline is consumed from the front, up to the first undecided intent. That makes versions
//! settle in timestamp order, and lets a read see exactly the commits at or below its timestamp.

mod slots;

use std::ops::{Range, RangeInclusive};

use tally_types::{Action, Attempt, SlabHandle, Timestamp, prefetch, testhooks::reached};

use self::slots::Slots;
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
    Pending(SlabHandle),
    /// A committed intent, at its commit timestamp.
    Committed(SlabHandle),
    /// Something that needs the row exactly as of this timestamp.
    Waiting(Box<W>),
}

/// The intents and waiters of one row.
#[derive(Debug)]
pub(crate) struct Timeline<W> {
    /// By timestamp and then sequence number: see [`PENDING`].
    slots: Slots<(Timestamp, u64), Slot<W>>,
    /// The sequence number of the last waiter.
    sequence: u64,
    pub escrow: Escrow,
    /// No intent here belongs to a younger attempt than this.
    pub youngest: Attempt,
}

impl<W> Default for Timeline<W> {
    fn default() -> Self {
        let youngest = Attempt::OLDEST;
        Self { slots: Slots::new(), sequence: COMMITTED.end, escrow: Escrow::NONE, youngest }
    }
}

impl<W> Timeline<W> {
    /// How many intents and waiters there are.
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.first().is_none()
    }

    /// Whether an empty timeline is worth keeping for another row.
    pub fn is_small(&self) -> bool {
        self.slots.is_small()
    }

    pub fn prefetch_slots(&self) {
        self.slots.prefetch_ends();
    }

    /// Prefetches the waiters that are next in line.
    pub fn prefetch_waiters(&self) {
        for slot in self.slots.first_few() {
            if let Slot::Waiting(waiter) = slot {
                prefetch(&**waiter);
            }
        }
    }

    /// Its slots in order, each with its timestamp.
    pub fn iter(&self) -> impl Iterator<Item = (Timestamp, &Slot<W>)> {
        self.slots.iter().map(|((at, _), slot)| (*at, slot))
    }

    /// Whether the row as of `at` is still to be worked out.
    pub fn blocks(&self, at: Timestamp) -> bool {
        self.slots.first().is_some_and(|((first, _), _)| *first <= at)
    }

    pub fn add_intent(
        &mut self,
        prepared: Timestamp,
        attempt: Attempt,
        intent: SlabHandle,
        action: &Action,
    ) {
        self.escrow.add_intent(action);
        self.youngest = self.youngest.max(attempt);
        self.insert(prepared, PENDING, || Slot::Pending(intent));
    }

    /// Lets an intent settle, once [`Escrow::commit`] has been told of it.
    pub fn commit(&mut self, prepared: Timestamp, intent: SlabHandle, committed: Timestamp) {
        assert!(committed >= prepared);
        self.remove_pending(prepared, intent);
        self.insert(committed, COMMITTED, || Slot::Committed(intent));
    }

    pub fn abort(&mut self, prepared: Timestamp, intent: SlabHandle, action: &Action) {
        self.remove_pending(prepared, intent);
        self.escrow.remove_intent(action, false);
    }

    /// Accounts for a committed intent that [`Self::pop`] gave out, and that is now in the row.
    pub fn settled(&mut self, action: &Action) {
        self.escrow.remove_intent(action, true);
    }

    pub fn wait(&mut self, at: Timestamp, waiter: W) {
        self.sequence += 1;
        let is_new = self.slots.try_insert((at, self.sequence), Slot::Waiting(waiter.into()));
        assert!(is_new, "each waiter has a sequence number of its own");
    }

    /// Takes the first slot, unless it is undecided, or is an intent and there is no `room` for it.
    pub fn pop(&mut self, room: bool) -> Option<(Timestamp, Slot<W>)> {
        let may_go = match self.slots.first()?.1 {
            Slot::Pending(_) => false,
            Slot::Committed(_) => room,
            Slot::Waiting(_) => true,
        };
        if !may_go {
            return None;
        }
        self.slots.pop_first().map(|((at, _), slot)| (at, slot))
    }

    /// Takes the first slot if it is another commit at `at`. It belongs in the same version as the
    /// commit that [`Self::pop`] just gave out.
    pub fn pop_tied(&mut self, at: Timestamp) -> Option<SlabHandle> {
        let first = self.slots.first().filter(|((first, _), _)| *first == at)?;
        let Slot::Committed(intent) = first.1 else { return None };
        self.slots.pop_first();
        Some(intent)
    }

    /// Takes out the waiters in a span of timestamps that `chosen` accepts.
    pub fn withdraw(
        &mut self,
        span: RangeInclusive<Timestamp>,
        chosen: impl Fn(&W) -> bool,
    ) -> Vec<W> {
        let places = (*span.start(), 0)..=(*span.end(), u64::MAX);
        let is_chosen = |slot: &Slot<W>| matches!(slot, Slot::Waiting(waiter) if chosen(waiter));
        let waiters =
            self.slots.extract_if(places, is_chosen).into_iter().filter_map(|slot| match slot {
                Slot::Waiting(waiter) => Some(*waiter),
                _ => None,
            });
        waiters.collect()
    }

    /// Puts an intent at the first of these sequence numbers that is free.
    fn insert(&mut self, at: Timestamp, numbers: Range<u64>, intent: impl Fn() -> Slot<W>) {
        for tie in numbers {
            if self.slots.try_insert((at, tie), intent()) {
                return;
            }
            reached("timestamps tied");
        }
        panic!("too many intents at {at}");
    }

    fn remove_pending(&mut self, prepared: Timestamp, intent: SlabHandle) {
        let is_it = |slot: &Slot<W>| matches!(slot, Slot::Pending(pending) if *pending == intent);
        let was_there = PENDING.into_iter().any(|tie| self.slots.remove_if((prepared, tie), is_it));
        assert!(was_there, "{intent:?} is no undecided intent at {prepared}");
    }
}
