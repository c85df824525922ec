//! A busy row's intents and waiting requests, in timestamp order, and the escrow sums over the
//! intents.
//!
//! The timeline is consumed from the front, up to the first undecided intent. That makes versions
//! settle in timestamp order, and lets a read see exactly the commits at or below its timestamp.

mod slots;

use std::ops::RangeInclusive;

use tally_types::{Action, Attempt, SlabHandle, Timestamp, testhooks::reached};

use self::slots::Slots;
use crate::escrow::Escrow;

pub(crate) const ALWAYS: RangeInclusive<Timestamp> = Timestamp::ZERO..=Timestamp::MAX;

/// How many of a row's intents can share one timestamp. Each tie takes another incarnation of some
/// node, which gave the timestamp out again after a restart.
const MAX_TIED: u8 = 128;
/// A busy row settles in long runs of intents that have left the processor's cache.
const PREFETCH_DISTANCE: usize = 3;

/// What leaves the front of a [`Timeline`]. `W` is whatever waits.
#[derive(Debug)]
pub(crate) enum Slot<W> {
    /// A committed intent, at its commit timestamp.
    Committed(SlabHandle),
    /// Something that needs the row exactly as of this timestamp.
    Waiting(W),
}

/// The intents and waiters of one row.
#[derive(Debug)]
pub(crate) struct Timeline<W> {
    /// An undecided intent lies at its prepare timestamp, and a committed one at its commit timestamp. Only the intent
    /// itself says which it is, so one that commits at its own timestamp need not be looked for here. A number tells
    /// ties apart. Nothing at or behind an undecided intent's
    /// timestamp can go ahead, so no commit settles while another may still tie with it.
    intents: Slots<(Timestamp, u8), SlabHandle>,
    /// By timestamp, and then by arrival. They are large, and nearly always come in order. Intents do not, so
    /// each kind has its own list.
    waiters: Slots<(Timestamp, u64), W>,
    /// The sequence number of the last waiter.
    sequence: u64,
    pub escrow: Escrow,
    /// No intent here belongs to a younger attempt than this.
    pub youngest: Attempt,
    /// How many undecided intents belong to promoted attempts, and an age that none of those is older than.
    promoted: (u32, Attempt),
    /// How many intents have settled, and stay until their records are durable. They keep their row in memory.
    pub settled_early: u32,
}

impl<W> Default for Timeline<W> {
    fn default() -> Self {
        let (intents, waiters, youngest) = (Slots::new(), Slots::new(), Attempt::OLDEST);
        Self {
            intents,
            waiters,
            sequence: 0,
            escrow: Escrow::NONE,
            youngest,
            promoted: (0, youngest),
            settled_early: 0,
        }
    }
}

impl<W> Timeline<W> {
    #[inline]
    pub fn waiters(&self) -> usize {
        self.waiters.len()
    }

    pub fn is_empty(&self) -> bool {
        self.escrow.intents == 0 && self.settled_early == 0 && self.waiters.first().is_none()
    }

    /// Whether an empty timeline is worth keeping for another row.
    pub fn is_small(&self) -> bool {
        self.intents.is_small() && self.waiters.is_small()
    }

    pub fn prefetch_slots(&self) {
        self.intents.prefetch_ends();
        self.waiters.prefetch_ends();
    }

    pub fn intents(&self) -> impl Iterator<Item = SlabHandle> {
        self.intents.iter().map(|(_, intent)| *intent)
    }

    /// Where its first intent lies.
    pub fn first_intent(&self) -> Option<Timestamp> {
        self.intents.first().map(|((at, _), _)| *at)
    }

    /// The intents that are a few places from settling, and twice as many, if there are so many.
    #[inline]
    pub fn soon_to_settle(&self) -> Option<(SlabHandle, Option<SlabHandle>)> {
        let near_front = |place| self.intents.near_front(place).copied();
        Some((near_front(PREFETCH_DISTANCE)?, near_front(2 * PREFETCH_DISTANCE)))
    }

    /// An undecided intent that has no other before it.
    #[inline]
    pub fn blocker(&self, is_committed: impl Fn(SlabHandle) -> bool) -> Option<SlabHandle> {
        let ((first, _), intent) = self.intents.first()?;
        if !is_committed(*intent) {
            return Some(*intent);
        }
        self.intents.second_key().filter(|(second, _)| second == first)?;
        let tied = self.intents.iter().take_while(|((at, _), _)| at == first);
        tied.map(|(_, intent)| *intent).find(|intent| !is_committed(*intent))
    }

    /// Whether the row as of `at` is still to be worked out.
    pub fn blocks(&self, at: Timestamp) -> bool {
        self.has_intent_by(at) || self.waiters.first().is_some_and(|((first, _), _)| *first <= at)
    }

    #[inline]
    pub fn has_intent_by(&self, at: Timestamp) -> bool {
        self.intents.first().is_some_and(|((first, _), _)| *first <= at)
    }

    #[inline]
    pub fn add_intent(
        &mut self,
        prepared: Timestamp,
        attempt: Attempt,
        intent: SlabHandle,
        action: &Action,
    ) {
        self.escrow.add_intent(action);
        self.youngest = self.youngest.max(attempt);
        self.insert(prepared, intent);
    }

    /// Notes that the intent which was just added belongs to a promoted attempt of this age.
    pub fn add_promoted(&mut self, age: Attempt) {
        let oldest = self.oldest_promoted().map_or(age, |oldest| oldest.min(age));
        self.promoted = (self.promoted.0 + 1, oldest);
    }

    /// Notes that such an intent has been decided.
    pub fn remove_promoted(&mut self) {
        self.promoted.0 -= 1;
    }

    /// If any undecided intent belongs to a promoted attempt, an age that none of those is older than.
    pub fn oldest_promoted(&self) -> Option<Attempt> {
        (self.promoted.0 > 0).then_some(self.promoted.1)
    }

    /// Moves an intent to its commit timestamp, once [`Escrow::commit`] has been told of it.
    #[inline]
    pub fn commit(&mut self, prepared: Timestamp, intent: SlabHandle, committed: Timestamp) {
        assert!(committed >= prepared);
        if committed > prepared {
            self.remove_pending(prepared, intent);
            self.insert(committed, intent);
        }
    }

    /// Puts back a committed intent that [`Self::pop`] gave out, and that has another turn at `at`.
    pub fn resume_at(&mut self, at: Timestamp, intent: SlabHandle) {
        self.insert(at, intent);
    }

    pub fn abort(&mut self, prepared: Timestamp, intent: SlabHandle, action: &Action) {
        self.remove_pending(prepared, intent);
        self.escrow.remove_intent(action, false);
    }

    /// Accounts for a committed intent that [`Self::pop`] gave out, and that is now in the row.
    #[inline]
    pub fn settled(&mut self, action: &Action) {
        self.escrow.remove_intent(action, true);
    }

    pub fn wait(&mut self, at: Timestamp, waiter: W) {
        self.sequence += 1;
        let is_new = self.waiters.try_insert((at, self.sequence), waiter);
        assert!(is_new, "each waiter has a sequence number of its own");
    }

    /// Takes the first slot, unless it is undecided, or is an intent and there is no `room` for it.
    #[inline]
    pub fn pop(
        &mut self,
        room: bool,
        is_committed: impl Fn(SlabHandle) -> bool,
    ) -> Option<(Timestamp, Slot<W>)> {
        if self.waiters.first().is_some_and(|((at, _), _)| !self.has_intent_by(*at)) {
            return self.waiters.pop_first().map(|((at, _), waiter)| (at, Slot::Waiting(waiter)));
        }
        if !room || self.blocker(is_committed).is_some() {
            return None;
        }
        self.intents.pop_first().map(|((at, _), intent)| (at, Slot::Committed(intent)))
    }

    /// Takes the first intent if it is at `at`, where [`Self::pop`] has just given one out. So it has committed too, and
    /// belongs in the same version.
    #[inline]
    pub fn pop_tied(&mut self, at: Timestamp) -> Option<SlabHandle> {
        self.intents.first().filter(|((first, _), _)| *first == at)?;
        self.intents.pop_first().map(|(_, intent)| intent)
    }

    /// Takes out the waiters in a span of timestamps that `chosen` accepts.
    pub fn withdraw(
        &mut self,
        span: RangeInclusive<Timestamp>,
        chosen: impl Fn(&W) -> bool,
    ) -> Vec<W> {
        self.waiters.extract_if((*span.start(), 0)..=(*span.end(), u64::MAX), chosen)
    }

    /// Puts an intent at the first number for ties that is free.
    #[inline]
    fn insert(&mut self, at: Timestamp, intent: SlabHandle) {
        for tie in 0..MAX_TIED {
            if self.intents.try_insert((at, tie), intent) {
                return;
            }
            reached("timestamps tied");
        }
        panic!("too many intents at {at}");
    }

    /// Takes an undecided intent out of the order. The escrow still counts it.
    pub fn remove_pending(&mut self, prepared: Timestamp, intent: SlabHandle) {
        let is_it = |placed: &SlabHandle| *placed == intent;
        let was_there = (0..MAX_TIED).any(|tie| self.intents.remove_if((prepared, tie), is_it));
        assert!(was_there, "{intent:?} is no undecided intent at {prepared}");
    }
}
