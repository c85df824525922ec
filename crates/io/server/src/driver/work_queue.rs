//! The queue by which the node's thread gives work to others.
//!
//! A thread that finds it empty goes to sleep at once. Crossbeam's channels and `parking_lot`'s locks
//! first yield the processor, and Linux then puts the thread behind all others on that processor, for
//! milliseconds, even if other processors are idle. See `journal/sessions-and-lists.md`.

use std::{
    collections::VecDeque,
    iter,
    sync::{Arc, Condvar, Mutex, MutexGuard},
};

use crate::process::NEVER_POISONED;

/// An unbounded queue for any number of threads. Clones share it.
pub struct WorkQueue<T>(Arc<Shared<T>>);

struct Shared<T> {
    items: Mutex<VecDeque<T>>,
    added: Condvar,
}

impl<T> Clone for WorkQueue<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> WorkQueue<T> {
    pub fn new() -> Self {
        Self(Arc::new(Shared { items: Mutex::default(), added: Condvar::new() }))
    }

    /// A new queue, and a clone for the other end.
    pub fn pair() -> (Self, Self) {
        let queue = Self::new();
        (queue.clone(), queue)
    }

    pub fn len(&self) -> usize {
        self.lock().len()
    }

    pub fn push(&self, item: T) {
        self.push_all([item]);
    }

    /// Wakes only one thread for all the items.
    pub fn push_all(&self, items: impl IntoIterator<Item = T>) {
        let mut queued = self.lock();
        queued.extend(items);
        if !queued.is_empty() {
            drop(queued);
            self.0.added.notify_one();
        }
    }

    pub fn try_pop(&self) -> Option<T> {
        self.lock().pop_front()
    }

    pub fn try_pop_newest_if(&self, test: impl FnOnce(&mut T) -> bool) -> Option<T> {
        self.lock().pop_back_if(test)
    }

    /// Takes items for ever, and sleeps while there are none.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        iter::from_fn(|| {
            let items = self.0.added.wait_while(self.lock(), |items| items.is_empty());
            items.expect(NEVER_POISONED).pop_front()
        })
    }

    /// Takes items until there are none.
    pub fn try_iter(&self) -> impl Iterator<Item = T> {
        iter::from_fn(|| self.try_pop())
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<T>> {
        self.0.items.lock().expect(NEVER_POISONED)
    }
}
