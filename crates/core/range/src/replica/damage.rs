//! A replica whose data or log entries cannot all be read. It stays a full member of its group, until a
//! snapshot replaces that data.

use std::time::Duration;

use tally_storage::LogPoint;
use tally_types::{Descriptor, NodeId, testhooks::reached};

use super::Replica;
use crate::{Disk, Host, RangeState, replay::read_up_to_damage, timing::HEARTBEAT_INTERVAL};

/// Long enough for a follower to hear what is committed, and then to be offered a snapshot.
const PAUSE: Duration = HEARTBEAT_INTERVAL.saturating_mul(4);
const PAUSE_EVERY: Duration = Duration::from_secs(10);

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

    /// Whether it could pass on all that it has acknowledged, for all that it has read.
    pub fn is_whole(&self) -> bool {
        let is_needed =
            |entry: LogPoint| entry.index > self.state.applied.index && self.holds(entry);
        let has_replayed = self.state.applied.index >= self.commit_at_start;
        has_replayed && !self.is_damaged && !self.damaged_tail.is_some_and(is_needed)
    }

    /// Nothing else reads the entries above the commit index until the range has a leader. Call this only
    /// at a start, when the whole log is on the disk.
    pub fn check_tail(&mut self, host: &Host) {
        self.commit_at_start = self.group.log().stored().hard_state.commit;
        self.damaged_tail = self.find_damaged_tail(host);
    }

    fn find_damaged_tail(&self, host: &Host) -> Option<LogPoint> {
        let (range, stored) = (self.state.descriptor.id, self.group.log().stored());
        let (mut index, end) = (stored.hard_state.commit + 1, stored.last_index + 1);
        while index < end {
            match read_up_to_damage(&*host.stores.log, range, index, end) {
                Ok(Some(entries)) if !entries.is_empty() => index += entries.len() as u64,
                _ => return Some(LogPoint { index, term: stored.term_at(index)? }),
            }
        }
        None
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

    /// Whether the replica is damaged, but the rest of its data may make up for another's damage.
    pub fn may_fill_gaps(&self) -> bool {
        self.is_damaged && !self.group.log().is_unreadable()
    }

    /// Now and then holds the leader's proposals back, so that a damaged `member` can come to have
    /// applied just as much.
    pub fn pause_for_repair(&mut self, member: NodeId, host: &Host) {
        let follower = self.leader.as_ref().and_then(|it| it.lease.follower(member, host.uptime));
        if follower.is_some_and(|follower| follower.is_damaged)
            && self.paused_at.is_none_or(|last| host.uptime - last > PAUSE_EVERY)
        {
            self.paused_at = Some(host.uptime);
        }
    }

    pub(super) fn is_paused(&self, host: &Host) -> bool {
        self.paused_at.is_some_and(|since| host.uptime - since < PAUSE)
    }

    /// Whether a repair would take the replica back to before its store was admitted. Others have
    /// acted on that too.
    pub fn would_lose_admission(&self, snapshot: &RangeState, host: &Host) -> bool {
        self.holds(snapshot.applied)
            && self.disk() == Disk::Own
            && snapshot.stores.disk(host) != Disk::Own
    }
}
