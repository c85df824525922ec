//! Whether the node's disk is full, and what the node does to free some of it.
//!
//! The driver holds a *reserve* of space, and gives it up as writes need it. A node is *full* once it has only
//! that left. It tells its leaders, and each decides what follows for its range (`leader/room.rs` in
//! `tally_range`).

use std::time::Duration;

use tally_range::Host;
use tally_types::{Fullness, RangeId, Room, Uptime, testhooks::reached};

use crate::{
    net::frame::SnapshotStep,
    replicas::{snapshot::Snapshots, table::ReplicaTable},
    reporter::Reporter,
};

/// What the smallest batch takes in the log's two copies.
const LOG_BATCH_BYTES: u64 = 8 << 10;
/// A node that has been full for this long keeps little log for members that are behind. Until then, they may
/// only have been excused for a moment, and could not take a snapshot.
const SHORT_LOG_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct RoomWatch {
    measured: Option<Room>,
    full_since: Option<Uptime>,
    /// The last log batch when a flush was asked for, if one has been since the disk filled.
    flushed_at: Option<u64>,
}

impl RoomWatch {
    /// Takes a measurement. A full node needs a quarter more than its reserve to have room again, so that its
    /// leases do not go back and forth.
    pub fn measure(&mut self, room: Room, now: Uptime) {
        let has_little = room.spare() <= room.reserve / 4 && room.reserve > 0;
        if room.is_full() {
            self.full_since.get_or_insert(now);
        } else if !has_little {
            (self.full_since, self.flushed_at) = (None, None);
        }
        self.measured = Some(room);
    }

    /// Tells the replicas and the directory of a change. The snapshots that are arriving must not take the reserve.
    pub fn publish(&self, host: &mut Host, snapshots: &mut Snapshots, reporter: &mut Reporter) {
        let (old, new) = (host.stores.fullness, self.fullness());
        if new > old {
            reached("disk filled");
            snapshots.receiver.drop_all();
        }
        if new != old {
            (host.stores.fullness, host.stores.fullness_changed) = (new, host.uptime);
            reporter.report_soon();
        }
    }

    /// A full node takes a snapshot only of the directory, which is small, or of a range that cannot do without it.
    pub fn takes(&self, offer: &SnapshotStep, replicas: &ReplicaTable, host: &Host) -> bool {
        let (SnapshotStep::Offer(new, _)
        | SnapshotStep::DamagedOffer(new, _)
        | SnapshotStep::Rescue(new, ..)) = offer
        else {
            return true;
        };
        match self.fullness() {
            Fullness::Roomy => true,
            _ if new.id == RangeId::DIRECTORY => true,
            Fullness::Full => replicas.replica(new.id).is_some_and(|it| !it.is_excused(host)),
            Fullness::Scarce => false,
        }
    }

    pub fn measured(&self) -> Option<Room> {
        self.measured
    }

    fn while_full(&self) -> Option<Room> {
        self.measured.filter(|_| self.full_since.is_some())
    }

    pub fn fullness(&self) -> Fullness {
        match self.while_full() {
            None => Fullness::Roomy,
            Some(room) if room.free <= room.reserve / 4 => Fullness::Scarce,
            Some(_) => Fullness::Full,
        }
    }

    /// A measurement that [is full](Room::is_full) for as long as the node is.
    pub fn to_report(&self) -> Option<Room> {
        let full = self.while_full().map(|room| Room { free: room.free.min(room.reserve), ..room });
        full.or(self.measured)
    }

    /// Whether to flush the engine, so that the log can be truncated and its files used again. A full node does
    /// so at once, and then each time that its log has taken a sixteenth of the reserve.
    pub fn take_flush(&mut self, last_batch: u64) -> bool {
        let Some(room) = self.while_full() else { return false };
        let batches = room.reserve / 16 / LOG_BATCH_BYTES;
        let is_due = self.flushed_at.is_none_or(|then| last_batch - then > batches);
        if is_due {
            self.flushed_at = Some(last_batch);
        }
        is_due
    }

    /// How much log the disk allows for members that are behind. The node keeps up to twice that, in two copies.
    pub fn log_limit(&self, now: Uptime) -> u64 {
        match (self.measured, self.full_since) {
            (Some(room), Some(since)) if now - since > SHORT_LOG_AFTER => room.reserve / 8,
            (Some(room), _) => room.capacity / 16,
            (None, _) => u64::MAX,
        }
    }

    /// How much the disk allows between two flushes of the engine. The reserve of a small disk is an eighth
    /// of it, and must have room for a flush.
    pub fn flush_limit(&self) -> u64 {
        self.measured.map_or(u64::MAX, |room| room.capacity / 32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn with_free(watch: &mut RoomWatch, mib: u64) -> Fullness {
        let room = Room { capacity: 1600 * MIB, free: mib * MIB, reserve: 100 * MIB };
        watch.measure(room, Uptime::ZERO);
        assert_eq!(watch.to_report().unwrap().is_full(), watch.fullness() != Fullness::Roomy);
        watch.fullness()
    }

    #[test]
    fn a_node_is_full_from_its_reserve_on_until_it_has_a_quarter_more() {
        use Fullness::*;
        let mut watch = RoomWatch::default();
        let found = [101, 100, 26, 25, 26, 125, 126, 101].map(|mib| with_free(&mut watch, mib));
        assert_eq!(found, [Roomy, Full, Full, Scarce, Full, Full, Roomy, Roomy]);
    }

    #[test]
    fn a_node_with_no_reserve_is_never_full() {
        let mut watch = RoomWatch::default();
        watch.measure(Room { capacity: MIB, free: 0, reserve: 0 }, Uptime::ZERO);
        assert_eq!(watch.fullness(), Fullness::Roomy);
    }

    #[test]
    fn a_full_node_keeps_its_log_short() {
        let mut watch = RoomWatch::default();
        with_free(&mut watch, 500);
        assert!(!watch.take_flush(7));
        with_free(&mut watch, 90);
        assert_eq!([7, 807, 808].map(|batch| watch.take_flush(batch)), [true, false, true]);
        assert_eq!(watch.log_limit(Uptime::ZERO + SHORT_LOG_AFTER), 100 * MIB);
        assert_eq!(watch.log_limit(Uptime::ZERO + SHORT_LOG_AFTER * 2), 100 * MIB / 8);
    }
}
