//! The boot token, which proves that a store has forgotten nothing while its process was down.
//!
//! Nothing on a disk can show that the disk is the latest state of itself. Memory can, for as long
//! as the machine stays up. So the log counts its synced batches, and the driver keeps that count in
//! memory that outlives the process, but not the machine's boot:
//!
//! ```text
//! write the batch, with its count ─▶ sync it ─▶ store the token ─▶ acknowledge
//! ```
//!
//! The token is never ahead of what was synced, nor behind what was acknowledged. A start that finds
//! it can therefore tell whether the log has everything that the store ever acknowledged. A start
//! that finds none cannot, and gives the store a new id.
//!
//! Only a node that has started raises the count, and by then a store that its token did not prove
//! has another id. So no number of failed starts lets an old log catch up with its token.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};
use tally_range::StoreId;
use tally_storage::{HardState, LogWrite, StoredLog};

/// How far a store's log had got when it last acknowledged anything. See [`Node::boot_token`].
///
/// [`Node::boot_token`]: crate::Node::boot_token
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BootToken {
    pub(super) store: StoreId,
    /// The run of the process that wrote it. Two copies of a log may both reach one count, but not
    /// in one run.
    pub(super) run: u32,
    /// How many batches the log had synced, over all its runs.
    pub(super) syncs: u64,
    /// A leader has vouched for the store in this boot, so it may have acknowledged entries.
    is_vouched: bool,
    /// The last such store before this one, and how many batches its log had synced. Without it, the
    /// start that notices a rollback would erase the proof, and the same image would pass a second time.
    earlier: Option<(StoreId, u64)>,
    /// The generation of the last store that a leader vouched for: this one, or else `earlier`. A token of stored
    /// format 11 has none, and is padded with zeros where this would be.
    generation: Option<u64>,
}

/// What a boot token says of the store that a node starts on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Proof {
    /// The store has all that it acknowledged.
    Current,
    /// The store lacks something that it synced, or another has taken its place.
    Behind,
    /// There is no token, or it shows nothing of this store. The store may be current, or an old image.
    Absent,
}

impl BootToken {
    /// Whether the store may have acknowledged entries, and so has taken the place of the node's other stores.
    pub fn is_vouched(self) -> bool {
        self.is_vouched
    }

    /// The token of a run that begins, in place of the one that it `found`.
    pub(super) fn succeeding(found: Option<Self>, store: StoreId, run: u32, syncs: u64) -> Self {
        let (is_vouched, earlier) = match found {
            Some(old) if old.store == store => (old.is_vouched, old.earlier),
            Some(old) if old.is_vouched => (false, Some((old.store, old.syncs))),
            _ => (false, found.and_then(|old| old.earlier)),
        };
        let generation = found.and_then(|old| old.generation);
        Self { store, run, syncs, is_vouched, earlier, generation }
    }

    /// Notes that a leader has vouched for the store, which has this `generation`.
    pub(super) fn note_vouching(&mut self, generation: u64) {
        (self.is_vouched, self.generation) = (true, Some(generation));
    }

    /// Whether `store` ran earlier in this boot, and its log got beyond `syncs`.
    pub(super) fn recalls_more_of(self, store: StoreId, syncs: u64) -> bool {
        self.earlier.is_some_and(|(earlier, reached)| earlier == store && reached > syncs)
    }

    /// The last store that a leader vouched for in this boot.
    pub(super) fn last_vouched(self) -> Option<StoreId> {
        if self.is_vouched { Some(self.store) } else { self.earlier.map(|it| it.0) }
    }

    /// Whether the last store that a leader vouched for here has taken the place of `store`, however many came
    /// between them, so that `store` lacks whatever it acknowledged. `generation` is that of the last store of
    /// its lineage that a leader had vouched for, as far as its log knows.
    pub(super) fn knows_successor_of(self, store: StoreId, generation: Option<u64>) -> bool {
        let Some(vouched) = self.last_vouched().filter(|_| self.store != store) else {
            return false;
        };
        match self.generation.map(|own| own.cmp(&generation.unwrap_or(0))) {
            Some(Ordering::Greater) => true,
            Some(Ordering::Less) => false,
            Some(Ordering::Equal) | None => !vouched.is_of_lineage(store),
        }
    }

    /// Whether it names a store that a leader vouched for under stored format 11 or earlier, which kept no generation.
    pub fn lacks_generation(self) -> bool {
        self.last_vouched().is_some() && self.generation.is_none()
    }

    /// The same token, for a driver that knows its stores to be no later than the one on the disk.
    pub fn as_earliest(self) -> Self {
        Self { generation: Some(0), ..self }
    }

    /// The count that the log holds. The store's record is in no Raft group, so the count takes the
    /// place of a term, which costs less to write than an entry.
    pub(super) fn syncs_in(record: &StoredLog) -> u64 {
        record.hard_state.term
    }

    /// Counts one more synced batch. Returns the write to end that batch with.
    pub(super) fn count_sync(&mut self) -> LogWrite {
        self.syncs += 1;
        LogWrite::HardState(HardState { term: self.syncs, ..HardState::default() })
    }
}
