//! Who runs the tenures' batches of inputs: the part of a node's work that other threads can do.

use std::sync::Arc;

pub use tally_range::Batch;
use tally_storage::RecordFilter;
use tally_types::Uptime;

/// Runs batches for a node. Batches are independent of each other and of the node, so any order is
/// right, and so is running several at once, or while the node takes further turns.
pub trait Executor: Send {
    /// Sees to it that [`Batch::run`] is called on each batch, soon.
    fn start(&mut self, batches: Vec<Batch>);

    /// Gives back a batch that has run. The node has nothing better to do than wait for one until
    /// `spare_until`. If this returns `None` while batches are out, the node must be polled again
    /// once one of them has run.
    fn next_finished(&mut self, spare_until: Uptime) -> Option<Batch>;
}

/// Runs batches one after another, on the node's thread.
pub struct Serial {
    records: Arc<dyn RecordFilter>,
    waiting: Vec<Batch>,
}

impl Serial {
    /// `records` is the filter of the node's engine.
    pub fn new(records: Arc<dyn RecordFilter>) -> Self {
        Self { records, waiting: Vec::new() }
    }
}

impl Executor for Serial {
    fn start(&mut self, batches: Vec<Batch>) {
        self.waiting.extend(batches);
    }

    fn next_finished(&mut self, _: Uptime) -> Option<Batch> {
        let mut batch = self.waiting.pop()?;
        batch.run(&*self.records);
        Some(batch)
    }
}
