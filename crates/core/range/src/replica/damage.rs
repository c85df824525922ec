//! A replica whose data or log entries cannot all be read. It stays a full member of its group, until a
//! snapshot replaces that data.

use tally_storage::LogPoint;
use tally_types::{Descriptor, testhooks::reached};

use super::Replica;
use crate::{Disk, Host, RangeState};

impl Replica {
    /// Notes that the engine cannot read all of the range's data.
    pub fn mark_damaged(&mut self, host: &mut Host) {
        if !std::mem::replace(&mut self.is_damaged, true) {
            reached("replica damaged");
            let range = self.state.descriptor.id;
            tracing::error!(node = %host.id, %range, "a replica is damaged; a peer will replace it");
        }
    }

    /// Whether the replica waits for a snapshot to replace data that it cannot read.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Whether the replica wants a snapshot of `range` at `point`, although its log reaches that
    /// far. It would keep the log, and apply it again from there, as after a crash. Others have
    /// acted on the shape that it has flushed, so it never goes back to an earlier one.
    pub fn is_repaired_by(&self, range: &Descriptor, point: LogPoint) -> bool {
        self.is_damaged
            && !self.leads()
            && (self.is_stuck_before(point) || range.generation == self.state.descriptor.generation)
            && self.group.log().stored().term_at(point.index) == Some(point.term)
    }

    /// Whether a damaged entry keeps the replica from applying its log up to `point`. It may have
    /// the longest log, and so keep every other from being elected. So it takes a snapshot at that
    /// point from any peer.
    pub fn is_stuck_before(&self, point: LogPoint) -> bool {
        let log = self.group.log();
        log.is_unreadable()
            && point.index > self.state.applied.index
            && log.stored().term_at(point.index) == Some(point.term)
    }

    /// Whether a repair would take the replica back to before its store was admitted. Others have
    /// acted on that too.
    pub fn would_lose_admission(&self, snapshot: &RangeState, host: &Host) -> bool {
        self.holds(snapshot.applied)
            && self.disk() == Disk::Own
            && snapshot.stores.disk(host) != Disk::Own
    }
}
