//! The handing over of a request's result.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use futures::channel::oneshot;
use tally_types::{Failure, Response, prefetch};

/// A request that a router has.
pub(super) struct Unfinished {
    pub completion: Completion,
    pub weight: u32,
    pub may_write: bool,
}

/// What to do with a result.
pub(crate) enum Completion {
    /// Not tokio's channel, which charges a task's budget: once that is spent, a task that awaits
    /// thousands of results polls them all in vain.
    Wake(oneshot::Sender<(Result<Response, Failure>, Option<Untaken>)>),
    Call(Box<dyn FnOnce(Result<Response, Failure>) + Send>),
}

/// Counts the bytes of an answer until its future has taken it.
pub(crate) struct Untaken(Arc<AtomicUsize>, usize);

impl Untaken {
    pub(super) fn new(total: &Arc<AtomicUsize>, bytes: usize) -> Self {
        total.fetch_add(bytes, Relaxed);
        Self(total.clone(), bytes)
    }
}

impl Drop for Untaken {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Completion {
    #[inline]
    pub(super) fn prefetch(&self) {
        if let Self::Call(callback) = self {
            prefetch(&**callback);
        }
    }

    #[inline]
    pub fn complete(self, result: Result<Response, Failure>, untaken: Option<Untaken>) {
        match self {
            Self::Wake(sender) => drop(sender.send((result, untaken))),
            Self::Call(callback) => callback(result),
        }
    }
}
