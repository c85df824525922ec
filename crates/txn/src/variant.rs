//! An experiment: other ways to lock, chosen by the environment so that one binary runs them all.

use std::{env, sync::LazyLock};

/// `VARIANT_EXCLUSIVE_LOCKS`: a row takes one intent at a time, and the others queue.
pub(crate) static EXCLUSIVE: LazyLock<bool> =
    LazyLock::new(|| env::var_os("VARIANT_EXCLUSIVE_LOCKS").is_some());

/// `VARIANT_HOLD_LOCKS`: a committed intent stays until its timestamp has passed.
pub(crate) static HELD: LazyLock<bool> =
    LazyLock::new(|| env::var_os("VARIANT_HOLD_LOCKS").is_some());
