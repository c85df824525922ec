//! What a node's threads could do with its tenures' batches, decided by the seed.

use std::sync::Arc;

use parking_lot::Mutex;
use tally_node::{Batch, Executor};
use tally_storage::RecordFilter;

use crate::rng::Rng;

/// Runs batches in a random order, and gives them back in another, some while others have yet to run.
pub(crate) struct Shuffled {
    pub rng: Mutex<Rng>,
    pub records: Arc<dyn RecordFilter>,
}

impl Executor for Shuffled {
    fn run(&self, mut waiting: Vec<Batch>, finished: &mut dyn FnMut(Batch)) {
        let (mut rng, mut done) = (self.rng.lock(), Vec::new());
        while !waiting.is_empty() || !done.is_empty() {
            let place = rng.between(0..=(waiting.len() + done.len() - 1) as u64) as usize;
            match place.checked_sub(waiting.len()) {
                Some(place) => finished(done.swap_remove(place)),
                None => {
                    let mut batch = waiting.swap_remove(place);
                    batch.run(&*self.records);
                    done.push(batch);
                }
            }
        }
    }
}
