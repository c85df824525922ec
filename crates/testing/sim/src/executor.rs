//! What a node's threads could do with its tenures' batches, decided by the seed.

use std::sync::Arc;

use parking_lot::Mutex;
use tally_node::{Batch, Executor};
use tally_storage::RecordFilter;
use tally_types::{Uptime, testhooks::reached};

use crate::rng::Rng;

/// The chance that the node goes on with its turn, each time that it asks for a batch.
const LATE: f64 = 0.1;

/// Runs batches in a random order and gives them back in another, some of them turns later. Clones
/// share the batches.
#[derive(Clone)]
pub(crate) struct Shuffled(Arc<Mutex<Batches>>);

struct Batches {
    rng: Rng,
    records: Arc<dyn RecordFilter>,
    waiting: Vec<Batch>,
    done: Vec<Batch>,
    /// Batches are run at once, but none is given back.
    is_keeping: bool,
}

impl Shuffled {
    pub fn new(rng: Rng, records: Arc<dyn RecordFilter>) -> Self {
        let (waiting, done, is_keeping) = Default::default();
        Self(Arc::new(Mutex::new(Batches { rng, records, waiting, done, is_keeping })))
    }

    pub fn keep_batches(&self, is_keeping: bool) {
        self.0.lock().is_keeping = is_keeping;
    }

    /// Whether the node has yet to take a batch back.
    pub fn has_batches(&self) -> bool {
        self.0.lock().len() > 0
    }

    /// May run a batch, as a thread could at any moment of the node's turn.
    pub fn interleave(&self) {
        let batches = &mut *self.0.lock();
        if !batches.waiting.is_empty() && batches.rng.chance(0.5) {
            let place = batches.place_among(batches.waiting.len());
            batches.run(place);
        }
    }
}

impl Batches {
    fn len(&self) -> usize {
        self.waiting.len() + self.done.len()
    }

    fn place_among(&mut self, count: usize) -> usize {
        self.rng.between(0..=count as u64 - 1) as usize
    }

    fn run(&mut self, place: usize) {
        let mut batch = self.waiting.swap_remove(place);
        batch.run(&*self.records);
        self.done.push(batch);
    }
}

impl Executor for Shuffled {
    fn start(&mut self, batches: Vec<Batch>) {
        self.0.lock().waiting.extend(batches);
    }

    fn next_finished(&mut self, _: Uptime) -> Option<Batch> {
        let batches = &mut *self.0.lock();
        if batches.is_keeping {
            (0..batches.waiting.len()).for_each(|_| batches.run(0));
            return None;
        }
        while batches.len() > 0 {
            if batches.rng.chance(LATE) {
                reached("node went on without a batch");
                break;
            }
            let place = batches.place_among(batches.len());
            match place.checked_sub(batches.waiting.len()) {
                Some(place) => return Some(batches.done.swap_remove(place)),
                None => batches.run(place),
            }
        }
        None
    }
}
