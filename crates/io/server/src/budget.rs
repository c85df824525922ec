//! Budgets that form a tree, and the permits that count against them.
//!
//! A child has a limit of its own, and shares its parent's with its siblings. So the children's limits may
//! add up to more than there is. A part of each child's limit is *reserved* for it, so that no sibling can
//! leave it with nothing. Only what a child holds beyond that counts against the parent as it comes and goes.

use std::sync::{
    Arc,
    atomic::{AtomicIsize, Ordering::Relaxed},
};

/// One part in this many of a child's limit is reserved.
const RESERVED_ONE_IN: usize = 8;

/// A limit on bytes, or on anything else that is counted.
pub struct Budget {
    limit: usize,
    reserved: usize,
    /// It can be below zero for a moment, if a child's threads pass their changes on out of order.
    held: AtomicIsize,
    parent: Option<Arc<Self>>,
}

/// An amount that counts against a budget until this is dropped.
pub struct Permit {
    budget: Arc<Budget>,
    amount: usize,
}

impl Budget {
    pub fn new(limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, reserved: 0, held: 0.into(), parent: None })
    }

    /// Adds a child, whose reserve this budget holds for good.
    pub fn child(self: &Arc<Self>, limit: usize) -> Arc<Self> {
        let reserved = limit / RESERVED_ONE_IN;
        assert!(reserved <= self.room(), "the reserves fit in their parent");
        self.add(reserved as isize);
        Arc::new(Self { limit, reserved, held: 0.into(), parent: Some(self.clone()) })
    }

    /// Adds a child that gets only what its siblings leave.
    pub fn child_without_reserve(self: &Arc<Self>, limit: usize) -> Arc<Self> {
        Arc::new(Self { limit, reserved: 0, held: 0.into(), parent: Some(self.clone()) })
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn held(&self) -> usize {
        self.held.load(Relaxed).max(0) as usize
    }

    /// How much more it may hold now.
    pub fn room(&self) -> usize {
        let held = self.held();
        let own = self.limit.saturating_sub(held);
        let shared = |parent: &Arc<Self>| self.reserved.saturating_sub(held) + parent.room();
        self.parent.as_ref().map_or(own, |parent| own.min(shared(parent)))
    }

    /// Counts an amount, whether or not there is room.
    pub fn charge(self: &Arc<Self>, amount: usize) -> Permit {
        self.add(amount as isize);
        Permit { budget: self.clone(), amount }
    }

    fn add(&self, change: isize) {
        let before = self.held.fetch_add(change, Relaxed);
        let unreserved = |held: isize| (held - self.reserved as isize).max(0);
        let passed_on = unreserved(before + change) - unreserved(before);
        if let Some(parent) = self.parent.as_ref().filter(|_| passed_on != 0) {
            parent.add(passed_on);
        }
    }
}

impl Permit {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Takes more if there is room. Threads that ask at once may each get the same room.
    pub fn try_grow(&mut self, more: usize) -> bool {
        let fits = more <= self.budget.room();
        if fits {
            self.budget.add(more as isize);
            self.amount += more;
        }
        fits
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.budget.add(-(self.amount as isize));
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn children_share_their_parents_limit_and_each_keeps_its_reserve() {
        let root = Budget::new(1000);
        let [first, second, third] = [800, 800, 80].map(|limit| root.child(limit));
        assert_eq!(first.room(), 800);
        let held = [&first, &second, &third].map(|it| it.charge(it.room()));
        assert_eq!(held.each_ref().map(Permit::amount), [800, 190, 10]);
        let [large, mut small, _least] = held;
        assert!(!small.try_grow(1));
        drop(large);
        assert!(small.try_grow(610) && !small.try_grow(1));
        assert_eq!(first.room(), 190);
    }

    #[test]
    fn all_that_threads_take_comes_back() {
        let root = Budget::new(1000);
        let child = root.child(800);
        thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| (0..20_000).for_each(|it| drop(child.charge(it % 150))));
            }
        });
        assert_eq!((child.held(), root.held()), (0, 100));
    }
}
