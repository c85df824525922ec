//! A busy row's unfinished business, in timestamp order, and the escrow sums over it.

use std::collections::VecDeque;

use tally_types::{Action, Attempt, Timestamp};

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

/// How the intents on a row could change its counter.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Escrow {
    /// The change if every undecided subtraction commits, and no undecided addition does.
    pub worst: i128,
    /// The change if it goes the other way.
    pub best: i128,
    /// How many intents there are.
    pub holders: u32,
    /// Whether one of them may change the row's value.
    pub exclusive: bool,
}

/// The intents and waiters of one row. They arrive nearly in order and leave from the front.
#[derive(Debug)]
pub(crate) struct Timeline<W> {
    slots: VecDeque<(Timestamp, Slot<W>)>,
    pub escrow: Escrow,
    /// No intent here belongs to a later attempt.
    pub youngest: Attempt,
}

impl<W> Default for Timeline<W> {
    fn default() -> Self {
        let youngest = Attempt(Timestamp::ZERO);
        Self { slots: VecDeque::new(), escrow: Escrow::default(), youngest }
    }
}

impl<W> Timeline<W> {
    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Whether the row as of `at` is still to be worked out.
    pub fn blocks(&self, at: Timestamp) -> bool {
        self.slots.front().is_some_and(|(first, _)| *first <= at)
    }

    pub fn hold(&mut self, prepared: Timestamp, attempt: Attempt, action: &Action) {
        let (down, up) = parts(action);
        self.escrow.worst += down;
        self.escrow.best += up;
        self.escrow.holders += 1;
        self.escrow.exclusive |= action.is_exclusive();
        self.youngest = self.youngest.max(attempt);
        self.insert(prepared, Slot::Pending(attempt));
    }

    pub fn commit(&mut self, prepared: Timestamp, action: &Action, committed: Timestamp) {
        assert!(committed >= prepared);
        let attempt = self.remove_pending(prepared);
        let (down, up) = parts(action);
        self.escrow.worst += up;
        self.escrow.best += down;
        self.insert(committed, Slot::Committed(attempt));
    }

    pub fn abort(&mut self, prepared: Timestamp, action: &Action) {
        self.remove_pending(prepared);
        let (down, up) = parts(action);
        self.leave(down, up);
    }

    /// Accounts for a committed intent that [`Self::pop`] gave out, and that is now in the row.
    pub fn settled(&mut self, action: &Action) {
        let (down, up) = parts(action);
        self.leave(down + up, down + up);
    }

    pub fn wait(&mut self, at: Timestamp, waiter: W) {
        let place = self.slots.partition_point(|(other, _)| *other <= at);
        self.slots.insert(place, (at, Slot::Waiting(waiter)));
    }

    /// Takes the first slot, unless it is undecided.
    pub fn pop(&mut self) -> Option<(Timestamp, Slot<W>)> {
        self.slots.pop_front_if(|(_, slot)| !matches!(slot, Slot::Pending(_)))
    }

    /// Takes out the first waiter at `at` that `chosen` accepts.
    pub fn withdraw(&mut self, at: Timestamp, chosen: impl Fn(&W) -> bool) -> Option<W> {
        let first = self.slots.partition_point(|(other, _)| *other < at);
        let mut there = self.slots.range(first..).take_while(|(other, _)| *other == at);
        let offset = there.position(|(_, slot)| matches!(slot, Slot::Waiting(w) if chosen(w)))?;
        match self.slots.remove(first + offset) {
            Some((_, Slot::Waiting(waiter))) => Some(waiter),
            _ => unreachable!("a waiter was just seen there"),
        }
    }

    /// Takes out every waiter that `chosen` accepts.
    pub fn withdraw_all(&mut self, chosen: impl Fn(&W) -> bool) -> Vec<W> {
        let mut withdrawn = Vec::new();
        for (at, slot) in std::mem::take(&mut self.slots) {
            match slot {
                Slot::Waiting(waiter) if chosen(&waiter) => withdrawn.push(waiter),
                kept => self.slots.push_back((at, kept)),
            }
        }
        withdrawn
    }

    /// An intent goes before the waiters at its own timestamp, since they must see it.
    fn insert(&mut self, at: Timestamp, slot: Slot<W>) {
        let place = self.slots.partition_point(|(other, _)| *other < at);
        self.slots.insert(place, (at, slot));
    }

    fn remove_pending(&mut self, prepared: Timestamp) -> Attempt {
        let place = self.slots.partition_point(|(other, _)| *other < prepared);
        match self.slots.remove(place) {
            Some((at, Slot::Pending(attempt))) if at == prepared => attempt,
            _ => panic!("no undecided intent at {prepared}"),
        }
    }

    fn leave(&mut self, worst: i128, best: i128) {
        self.escrow.worst -= worst;
        self.escrow.best -= best;
        self.escrow.holders -= 1;
        // An exclusive intent is the only one.
        self.escrow.exclusive = false;
    }
}

/// How far an action takes the counter down, and how far up. At least one is zero.
fn parts(action: &Action) -> (i128, i128) {
    let delta = if let Action::Add(delta) = action { i128::from(*delta) } else { 0 };
    (delta.min(0), delta.max(0))
}
