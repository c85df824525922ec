//! The threads that share the tenures' work with the node's thread.
//!
//! Over half of a busy node's work is inside its tenures, and no two tenures share any state. So in
//! each turn the node forks: it deals the tenures' batches out to these threads, and carries out each
//! batch's effects as that batch comes back. While it has no effects to carry out, it steals a batch
//! that has not begun. So a thread that is slow to wake holds up nothing.

use std::{cmp::Reverse, sync::Arc};

use crossbeam_channel::{Receiver, Sender, unbounded};
use tally_node::{Batch, Executor, Serial};
use tally_storage::RecordFilter;

use crate::process::spawn;

/// Waking other threads costs more than it saves for fewer inputs than this. Turns grow with the load,
/// so a node uses these threads only when its own thread is short of time.
const MIN_SHARED_INPUTS: usize = 192;
/// With more threads than this, the part of a turn that cannot be shared takes all the time.
const MAX_THREADS: usize = 3;

/// The channels need no bound, since a node has at most one batch for each range.
pub struct TenureThreads {
    /// Each thread's queue.
    queues: Vec<(Sender<Batch>, Receiver<Batch>)>,
    finished: Receiver<Batch>,
    serial: Serial,
}

impl TenureThreads {
    /// Starts as many threads as suit a node with so many cores, which may be none.
    pub fn start(cores: usize, records: Arc<dyn RecordFilter>) -> Self {
        let threads = (cores / 3).min(MAX_THREADS);
        let (finish, finished) = unbounded();
        let queues = Vec::from_iter((0..threads).map(|_| unbounded::<Batch>()));
        for (_, queue) in &queues {
            let (queue, finish, records) = (queue.clone(), finish.clone(), records.clone());
            spawn("tenures", move || {
                for mut batch in queue {
                    batch.run(&*records);
                    let _ = finish.send(batch);
                }
            });
        }
        Self { queues, finished, serial: Serial(records) }
    }

    /// A batch that has been run, by another thread or else by this one.
    fn next_finished(&self) -> Batch {
        if let Ok(batch) = self.finished.try_recv() {
            return batch;
        }
        let longest = self.queues.iter().map(|(_, queue)| queue).max_by_key(|queue| queue.len());
        if let Some(mut stolen) = longest.and_then(|queue| queue.try_recv().ok()) {
            stolen.run(&*self.serial.0);
            return stolen;
        }
        self.finished.recv().expect("the threads last as long as the process")
    }
}

impl Executor for TenureThreads {
    fn run(&self, mut batches: Vec<Batch>, finished: &mut dyn FnMut(Batch)) {
        let (count, inputs) = (batches.len(), batches.iter().map(Batch::inputs).sum::<usize>());
        if self.queues.is_empty() || count == 1 || inputs < MIN_SHARED_INPUTS {
            return self.serial.run(batches, finished);
        }
        // The largest go first, so that the threads end at about the same time.
        batches.sort_unstable_by_key(|batch| Reverse(batch.inputs()));
        for batch in batches {
            // A range keeps to one thread, whose core may still have some of its state.
            let (queue, _) = &self.queues[batch.range().0 as usize % self.queues.len()];
            assert!(queue.send(batch).is_ok(), "the threads last as long as the process");
        }
        (0..count).for_each(|_| finished(self.next_finished()));
    }
}
