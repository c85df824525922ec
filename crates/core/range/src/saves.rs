//! How much of what a replica has applied is in the engine.

use std::collections::VecDeque;

use crate::{Disk, Host, RangeState};

/// A replica's state as it went into one engine batch.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Save {
    batch: u64,
    pub applied: u64,
    pub generation: u64,
    /// Whether the range had admitted this node's store.
    pub is_admitted: bool,
}

/// The last save that is flushed, and all saves since.
#[derive(Debug, Default)]
pub(crate) struct Saves(VecDeque<Save>);

impl Saves {
    pub fn add(&mut self, batch: u64, state: &RangeState, host: &Host) {
        while self.0.get(1).is_some_and(|next| next.batch <= host.stores.flushed) {
            self.0.pop_front();
        }
        let (applied, generation) = (state.applied.index, state.descriptor.generation);
        let is_admitted = state.stores.disk(host) == Disk::Own;
        self.0.push_back(Save { batch, applied, generation, is_admitted });
    }

    /// The last save, written or not.
    pub fn last(&self) -> Save {
        self.0.back().copied().unwrap_or_default()
    }

    /// The last save in the batches up to `batch`.
    pub fn as_of(&self, batch: u64) -> Save {
        let count = self.0.partition_point(|save| save.batch <= batch);
        count.checked_sub(1).map(|last| self.0[last]).unwrap_or_default()
    }
}
