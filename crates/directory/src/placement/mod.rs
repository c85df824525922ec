//! Placement: a pure function from a view of the cluster to the next few changes.

mod usage;
mod view;

pub use usage::Usage;
pub use view::*;

use crate::Policy;

/// The changes to start now. No rules yet: only operators reshape ranges.
pub fn plan(_: &Policy, _: &View) -> Vec<Change> {
    Vec::new()
}
