//! Containing the panics of a library that decodes files, and trusts them more than it should.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

thread_local!(static IS_CONTAINED: Cell<bool> = const { Cell::new(false) });

/// Runs `work`, and gives `None` if it panics. It must change nothing that outlives it.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = IS_CONTAINED.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(outer);
    result.ok()
}

/// Whether this thread is within [`contain`], so that a panic must not end the process.
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}
