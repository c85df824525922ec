//! What a follower takes while its disk is full. Its leader decides, in `leader/room.rs`.

use tally_types::{Fullness, Intake};

use super::Replica;
use crate::{Host, RaftMessage};

/// A node whose reserve is scarce catches up only if it lacks no more than this.
const MAX_SCARCE_CATCH_UP_BYTES: usize = 64 << 10;

impl Replica {
    /// Whether its disk is full and its range does without it, so that it falls behind.
    #[inline]
    pub fn is_excused(&self, host: &Host) -> bool {
        !host.has_room() && self.is_excused && !self.leads()
    }

    /// Whether it leads, and refuses new writes for want of room.
    pub fn lacks_room(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.room.intake != Intake::All)
    }

    /// Whether a full node may spend its reserve on `message`.
    #[cold]
    pub(super) fn has_room_for(&self, message: &RaftMessage, host: &Host) -> bool {
        let is_too_large = host.stores.fullness == Fullness::Scarce
            && message.catches_up()
            && message.entry_bytes() > MAX_SCARCE_CATCH_UP_BYTES;
        !(message.has_entries() && self.is_excused(host) || is_too_large)
    }
}
