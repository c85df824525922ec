//! Sharing a fixed number of slots between tokens, so that no token can take them all.
//!
//! A token's limit is a multiple of the slots that are still free. That is the *dynamic threshold*
//! by which switches share a buffer (Choudhury and Hahne, "Dynamic Queue Length Thresholds for
//! Shared-Memory Packet Switches", 1998). A slot can be a stream, or a byte of memory.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

use crate::budget::{Budget, Permit};

/// A token gets another slot while it has fewer than this many for each that is free.
const HELD_PER_FREE: usize = 3;

/// A token's name. A node without tokens cannot tell its clients apart, and has `None`.
pub type Owner = Option<Arc<str>>;

pub struct Slots {
    budget: Arc<Budget>,
    by_token: Mutex<BTreeMap<Arc<str>, usize>>,
}

/// Some slots, which are given back when this is dropped.
pub struct Slot {
    slots: Arc<Slots>,
    owner: Owner,
    permit: Permit,
}

impl Slots {
    pub fn new(capacity: usize) -> Arc<Self> {
        Self::of(Budget::new(capacity))
    }

    pub fn of(budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self { budget, by_token: Mutex::default() })
    }

    /// How many are taken.
    pub fn taken(&self) -> usize {
        self.budget.held()
    }

    pub fn take(self: &Arc<Self>, owner: Owner) -> Option<Slot> {
        self.take_many(owner, 1)
    }

    pub fn take_many(self: &Arc<Self>, owner: Owner, count: usize) -> Option<Slot> {
        let mut by_token = self.by_token.lock();
        let held = owner.as_ref().and_then(|name| by_token.get(name)).map_or(0, |held| *held);
        let free = self.budget.room();
        if count > free || held >= free * HELD_PER_FREE {
            return None;
        }
        if let Some(name) = &owner {
            by_token.insert(name.clone(), held + count);
        }
        Some(Slot { slots: self.clone(), owner, permit: self.budget.charge(count) })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let Some(name) = &self.owner else { return };
        let mut by_token = self.slots.by_token.lock();
        if let Some(held) = by_token.get_mut(name) {
            *held -= self.permit.amount();
            if *held == 0 {
                by_token.remove(name);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    #[test]
    fn each_greedy_token_leaves_slots_for_the_next() {
        let slots = Slots::new(128);
        let take_all = |name: &str| Vec::from_iter(iter::from_fn(|| slots.take(Some(name.into()))));
        let held = ["a", "b", "c"].map(take_all);
        assert_eq!(held.each_ref().map(Vec::len), [96, 24, 6]);
        drop(held);
        assert_eq!(take_all("c").len(), 96);
    }
}
