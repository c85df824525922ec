//! Flow control for batches and streams, which each keep a *window* of requests under way.
//!
//! A window is measured in [weight](tally_types::Request::weight). All the windows of one kind have a
//! limit together, and while they are at it each window is small. So a flood waits, unparsed, and a
//! client whose requests are stuck cannot stop another.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

/// All the windows of one kind. Cheap to clone.
#[derive(Clone)]
pub struct Windows {
    sizes: Sizes,
    total: Arc<AtomicUsize>,
}

/// A window goes over its size by at most one request.
#[derive(Clone, Copy)]
pub struct Sizes {
    pub usual: usize,
    /// What a window can always have.
    pub small: usize,
    /// Each is small while all together weigh this much.
    pub total: usize,
}

/// The weight in one window.
pub struct WindowWeight {
    all: Windows,
    weight: usize,
}

impl Windows {
    pub fn new(sizes: Sizes) -> Self {
        Self { sizes, total: Arc::default() }
    }

    pub fn open(&self) -> WindowWeight {
        WindowWeight { all: self.clone(), weight: 0 }
    }
}

impl WindowWeight {
    pub fn is_empty(&self) -> bool {
        self.weight == 0
    }

    pub fn has_room(&self) -> bool {
        let Windows { sizes, total } = &self.all;
        self.weight < if total.load(Relaxed) < sizes.total { sizes.usual } else { sizes.small }
    }

    pub fn add(&mut self, weight: usize) {
        self.weight += weight;
        self.all.total.fetch_add(weight, Relaxed);
    }

    pub fn remove(&mut self, weight: usize) {
        self.weight -= weight;
        self.all.total.fetch_sub(weight, Relaxed);
    }
}

impl Drop for WindowWeight {
    fn drop(&mut self) {
        self.remove(self.weight);
    }
}
