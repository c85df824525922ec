//! The threads that run tenures for the node's thread.
//!
//! Half of a busy node's work is inside its tenures, and no two tenures share any state. So the node
//! lends its tenures to these threads, as batches. While its turn has time to spare it waits for them,
//! so that their effects leave with that turn. Otherwise it goes on, and a later turn takes them back.

use std::{
    cmp::Reverse,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst, fence},
        mpsc::{self, Receiver},
    },
};

use tally_node::{Batch, Executor, Serial};
use tally_storage::RecordFilter;
use tally_types::Uptime;

use super::work_queue::WorkQueue;
use crate::{inbox::Inbox, process::spawn};

/// Waking another thread costs more than it saves for fewer inputs than this. Turns grow with the load,
/// so a node uses these threads only when its own thread is short of time.
const MIN_SHARED_INPUTS: usize = 192;
/// The node's thread takes no larger batch back to run it, since all its other ranges would wait for milliseconds.
const MAX_STOLEN_INPUTS: usize = 2048;
/// The node's thread cannot keep more threads than this busy.
const MAX_THREADS: usize = 4;

/// The queues need no bound, since a node has at most one batch out for each range, besides the few
/// that it has cancelled.
pub struct TenureThreads {
    /// Each thread's queue.
    queues: Vec<WorkQueue<Batch>>,
    finished: Receiver<Batch>,
    /// How many batches have gone into those queues, and not come back.
    out: usize,
    /// The node has gone on without some batch, and must be woken for it.
    is_late: Arc<AtomicBool>,
    /// The `spare_until` of the turn in which it did so.
    left_at: Uptime,
    /// For the batches that the node's thread runs itself.
    serial: Serial,
}

impl TenureThreads {
    /// Starts as many threads as suit a node with so many cores, which may be none.
    pub fn new(cores: usize, records: Arc<dyn RecordFilter>, inbox: &Arc<Inbox>) -> Self {
        let ((finish, finished), is_late) = (mpsc::channel(), Arc::<AtomicBool>::default());
        let threads = (cores.saturating_sub(1) / 2).min(MAX_THREADS);
        let queues = Vec::from_iter((0..threads).map(|_| WorkQueue::<Batch>::new()));
        for queue in &queues {
            let (queue, finish, records) = (queue.clone(), finish.clone(), records.clone());
            let (is_late, inbox) = (is_late.clone(), inbox.clone());
            spawn("tenures", move || {
                for mut batch in queue.iter() {
                    batch.run(&*records);
                    let _ = finish.send(batch);
                    // Either the node sees the batch, or this thread sees that the node has gone on.
                    fence(SeqCst);
                    if queue.len() == 0 && is_late.swap(false, SeqCst) {
                        inbox.wake();
                    }
                }
            });
        }
        let serial = Serial::new(records);
        Self { queues, finished, out: 0, is_late, left_at: Uptime::ZERO, serial }
    }

    /// Runs a batch that no thread has begun, if there is one that is small enough.
    fn steal(&mut self) -> Option<Batch> {
        let longest = self.queues.iter().max_by_key(|queue| queue.len())?;
        let smallest = longest.try_pop_newest_if(|batch| batch.inputs() <= MAX_STOLEN_INPUTS)?;
        self.serial.start(vec![smallest]);
        self.serial.next_finished(Uptime::ZERO)
    }

    fn next_from_threads(&mut self, spare_until: Uptime) -> Option<Batch> {
        if let Ok(batch) = self.finished.try_recv() {
            return Some(batch);
        }
        let spare = spare_until - tally_clock::uptime();
        // What is left from an earlier turn shows that the threads are further behind than the node.
        let is_left_over = (Uptime::ZERO < self.left_at) && self.left_at < spare_until;
        if (is_left_over || !spare.is_zero())
            && let Some(batch) = self.steal()
        {
            return Some(batch);
        }
        if !spare.is_zero()
            && let Ok(batch) = self.finished.recv_timeout(spare)
        {
            return Some(batch);
        }
        self.left_at = spare_until;
        self.is_late.store(true, SeqCst);
        fence(SeqCst);
        self.finished.try_recv().ok()
    }
}

impl Executor for TenureThreads {
    fn start(&mut self, mut batches: Vec<Batch>) {
        let inputs = batches.iter().map(Batch::inputs).sum::<usize>();
        if self.queues.is_empty() || inputs < MIN_SHARED_INPUTS {
            return self.serial.start(batches);
        }
        (self.out, self.left_at) = (self.out + batches.len(), Uptime::ZERO);
        // The largest go first, so that the threads end at about the same time.
        batches.sort_unstable_by_key(|batch| Reverse(batch.inputs()));
        for (place, queue) in self.queues.iter().enumerate() {
            // A range keeps to one thread, whose core may still have some of its state.
            let is_its = |batch: &mut Batch| batch.range().0 as usize % self.queues.len() == place;
            queue.push_all(batches.extract_if(.., is_its));
        }
    }

    fn next_finished(&mut self, spare_until: Uptime) -> Option<Batch> {
        let own = self.serial.next_finished(spare_until);
        if own.is_some() || self.out == 0 {
            return own;
        }
        let batch = self.next_from_threads(spare_until)?;
        self.out -= 1;
        Some(batch)
    }
}
