//! Sharing a fixed number of slots between tokens, so that no token can take them all.
//!
//! A token's limit is a multiple of the slots that are still free. That is the *dynamic threshold*
//! by which switches share a buffer (Choudhury and Hahne, "Dynamic Queue Length Thresholds for
//! Shared-Memory Packet Switches", 1998).

use std::sync::Arc;

use parking_lot::Mutex;

/// A token gets another slot while it has fewer than this many for each that is free.
const HELD_PER_FREE: usize = 3;

/// A token's name. A node without tokens cannot tell its clients apart, and has `None`.
type Owner = Option<Arc<str>>;

pub struct Slots {
    capacity: usize,
    /// The owner of each slot that is taken.
    taken: Mutex<Vec<Owner>>,
}

/// One slot, which is given back when this is dropped.
pub struct Slot<'a> {
    slots: &'a Slots,
    owner: Owner,
}

impl Slots {
    pub const fn new(capacity: usize) -> Self {
        Self { capacity, taken: Mutex::new(Vec::new()) }
    }

    /// How many are taken.
    pub fn taken(&self) -> usize {
        self.taken.lock().len()
    }

    pub fn take(&self, owner: Owner) -> Option<Slot<'_>> {
        let mut taken = self.taken.lock();
        let held = taken.iter().filter(|it| it.is_some() && **it == owner).count();
        if held >= (self.capacity - taken.len()) * HELD_PER_FREE {
            return None;
        }
        taken.push(owner.clone());
        Some(Slot { slots: self, owner })
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        let mut taken = self.slots.taken.lock();
        let place = taken.iter().position(|it| *it == self.owner).expect("the slot is taken");
        taken.swap_remove(place);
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
