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
pub(crate) struct Saves {
    all: VecDeque<Save>,
    /// A copy of the newest, which is most often the one asked for.
    last: Save,
}

impl Saves {
    pub fn add(&mut self, batch: u64, state: &RangeState, host: &Host) {
        while self.all.get(1).is_some_and(|next| next.batch <= host.stores.flushed) {
            self.all.pop_front();
        }
        let (applied, generation) = (state.applied.index, state.descriptor.generation);
        let is_admitted = state.stores.disk(host) == Disk::Own;
        self.last = Save { batch, applied, generation, is_admitted };
        self.all.push_back(self.last);
    }

    /// The last save, written or not.
    pub fn last(&self) -> Save {
        self.last
    }

    /// The last save in the batches up to `batch`.
    pub fn as_of(&self, batch: u64) -> Save {
        if self.last.batch <= batch {
            return self.last;
        }
        // The last flushed is at the front, and the last written is near the back.
        let count = match self.all.get(1) {
            Some(second) if second.batch <= batch => {
                self.all.iter().rposition(|save| save.batch <= batch).map_or(0, |last| last + 1)
            }
            _ => usize::from(self.all[0].batch <= batch),
        };
        count.checked_sub(1).map(|last| self.all[last]).unwrap_or_default()
    }
}
