//! Sharing a fixed number of slots between tokens, so that no token can take them all.
//!
//! A token's limit is a multiple of the slots that are still free. That is the *dynamic threshold*
//! by which switches share a buffer (Choudhury and Hahne, "Dynamic Queue Length Thresholds for
//! Shared-Memory Packet Switches", 1998). A slot can be a stream, or a byte of memory.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;

/// A token gets another slot while it has fewer than this many for each that is free.
const HELD_PER_FREE: usize = 3;

/// A token's name. A node without tokens cannot tell its clients apart, and has `None`.
pub type Owner = Option<Arc<str>>;

pub struct Slots {
    capacity: usize,
    taken: Mutex<Taken>,
}

#[derive(Default)]
struct Taken {
    total: usize,
    by_token: BTreeMap<Arc<str>, usize>,
}

/// Some slots, which are given back when this is dropped.
pub struct Slot {
    slots: Arc<Slots>,
    owner: Owner,
    count: usize,
}

impl Slots {
    pub fn new(capacity: usize) -> Arc<Self> {
        Arc::new(Self { capacity, taken: Mutex::default() })
    }

    /// How many are taken.
    pub fn taken(&self) -> usize {
        self.taken.lock().total
    }

    pub fn take(self: &Arc<Self>, owner: Owner) -> Option<Slot> {
        self.take_many(owner, 1)
    }

    pub fn take_many(self: &Arc<Self>, owner: Owner, count: usize) -> Option<Slot> {
        let mut taken = self.taken.lock();
        let held = owner.as_ref().and_then(|name| taken.by_token.get(name)).map_or(0, |held| *held);
        let free = self.capacity - taken.total;
        if count > free || held >= free * HELD_PER_FREE {
            return None;
        }
        taken.total += count;
        if let Some(name) = &owner {
            taken.by_token.insert(name.clone(), held + count);
        }
        Some(Slot { slots: self.clone(), owner, count })
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        let mut taken = self.slots.taken.lock();
        taken.total -= self.count;
        if let Some(name) = &self.owner
            && let Some(held) = taken.by_token.get_mut(name)
        {
            *held -= self.count;
            if *held == 0 {
                taken.by_token.remove(name);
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
