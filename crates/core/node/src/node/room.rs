//! Acting on the room that the disk has.

use tally_types::{Fullness, RangeId, Room, testhooks::reached};

use super::Node;
use crate::net::frame::SnapshotStep;

impl Node {
    pub(super) fn take_room(&mut self, room: Room) {
        self.room.measure(room, self.host.uptime);
        self.engine.flush_bytes = self.config.limits.flush_bytes.min(self.room.flush_limit());
        let (old, new) = (self.host.stores.fullness, self.room.fullness());
        if new > old {
            reached("disk filled");
            self.snapshots.receiver.drop_all();
        }
        if new != old {
            self.host.stores.fullness = new;
            self.reporter.report_soon();
        }
    }

    /// A full node takes an offer only of the directory, which is small, or of a range that cannot do without it.
    pub(super) fn has_room_for_snapshot(&self, offer: &SnapshotStep) -> bool {
        let (SnapshotStep::Offer(new, _)
        | SnapshotStep::DamagedOffer(new, _)
        | SnapshotStep::Rescue(new, ..)) = offer
        else {
            return true;
        };
        match self.host.stores.fullness {
            Fullness::Roomy => true,
            _ if new.id == RangeId::DIRECTORY => true,
            Fullness::Full => self.replica(new.id).is_some_and(|it| !it.is_excused(&self.host)),
            Fullness::Scarce => false,
        }
    }
}
