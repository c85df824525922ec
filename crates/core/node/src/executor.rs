//! Who runs the tenures' batches of inputs: the one part of a turn that several threads can share.

use std::sync::Arc;

pub use tally_range::Batch;
use tally_storage::RecordFilter;

/// Runs batches for a node. Batches are independent of each other, so any order is right, and so is
/// running several at once.
pub trait Executor: Send + Sync {
    /// Calls [`Batch::run`] on each batch, and then gives that batch to `finished` on the calling
    /// thread. Returns once it has given back all of them.
    fn run(&self, batches: Vec<Batch>, finished: &mut dyn FnMut(Batch));
}

/// Runs batches one after another, on the calling thread. It has the filter of the node's engine.
pub struct Serial(pub Arc<dyn RecordFilter>);

impl Executor for Serial {
    fn run(&self, batches: Vec<Batch>, finished: &mut dyn FnMut(Batch)) {
        for mut batch in batches {
            batch.run(&*self.0);
            finished(batch);
        }
    }
}
