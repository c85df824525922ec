//! The *node ceiling*: one timestamp on a node's disk, which stands in for the promises of leases that
//! the node forgets when it restarts.
//!
//! A safe time lies within a lease, and a successor starts above the leases that its voters remember.
//! A voter that has restarted assumes those from its clock, which may be wrong. A range can guard a
//! timestamp against that by logging it (`leader/ceiling.rs`), but the change feed would need an entry
//! from every idle range, again and again. A node's ceiling guards all its ranges at once:
//!
//! 1. While the feed is followed, a leaseholder's heartbeats ask for a ceiling about a second ahead.
//! 2. Each voter saves that with a write that it makes anyway, and answers with what it has synced.
//! 3. The safe time is *resolved* as far as a quorum has both promised and synced.
//! 4. A successor starts above the ceilings with which a quorum of its voters restarted.
//!
//! Both quorums count disks as an election does, so they share a disk that has forgotten nothing. A disk
//! that the range admits later lacks its predecessor's ceiling, so the range first logs one of its own.

use std::collections::VecDeque;

use tally_types::Timestamp;

use crate::timing::{CEILING_AHEAD, HEARTBEAT_INTERVAL};

/// One node's ceiling, on its way to the disk.
#[derive(Debug, Default)]
pub struct NodeCeiling {
    /// The ceiling when the node last forgot its promises.
    inherited: Timestamp,
    synced: Timestamp,
    /// The ceiling in each log batch that is not synced yet.
    unsynced: VecDeque<(u64, Timestamp)>,
    /// The highest that any leaseholder has asked for.
    wanted: Timestamp,
}

impl NodeCeiling {
    /// For a node that starts with this ceiling on its disk.
    pub fn inherit(saved: Timestamp) -> Self {
        Self { inherited: saved, synced: saved, unsynced: VecDeque::new(), wanted: saved }
    }

    /// Takes a leaseholder's request.
    pub fn raise(&mut self, wanted: Timestamp) {
        self.wanted = self.wanted.max(wanted);
    }

    /// The ceiling that a restart would find.
    pub fn synced(&self) -> Timestamp {
        self.synced
    }

    /// Whether safe times will soon wait for it, so that it needs a write of its own.
    pub fn is_urgent(&self) -> bool {
        self.wanted - self.synced > CEILING_AHEAD - HEARTBEAT_INTERVAL * 2
    }

    /// The ceiling to save in this log batch.
    pub fn save_in(&mut self, batch: u64) -> Timestamp {
        self.unsynced.push_back((batch, self.wanted));
        self.wanted
    }

    /// Notes that the log has synced up to this batch.
    pub fn logged(&mut self, batch: u64) {
        while let Some((_, saved)) = self.unsynced.pop_front_if(|next| next.0 <= batch) {
            self.synced = saved;
        }
    }

    pub(crate) fn inherited(&self) -> Timestamp {
        self.inherited
    }

    /// Notes that the node has forgotten its promises, as if it had restarted.
    pub(crate) fn forget_promises(&mut self) {
        self.inherited = self.synced;
    }
}
