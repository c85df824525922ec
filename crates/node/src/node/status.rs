//! What the node tells its operator, and the simulator.

use std::time::Duration;

use tally_range::{Replica, timing};
use tally_types::{Now, RangeId};

use super::Node;
use crate::Status;

/// Leaders ask after their ranges at every beat, so this long without a miss means none is missing.
const NONE_MISSING_AFTER: Duration = Duration::from_millis(500);

impl Node {
    /// How the node is doing.
    pub fn status(&self, now: Now) -> Status {
        let clock = self.monitor.usable(now.interval);
        // Nothing depends on a learner, so a node stays ready while ranges move to it.
        let votes = |replica: &&Replica| !replica.descriptor().learners.contains(&self.host.id);
        let unconfirmed =
            self.replicas.iter().filter(votes).filter(|it| !it.is_confirmed()).count();
        let in_touch = self.replicas.len() == 0
            || self
                .replicas
                .iter()
                .any(|replica| replica.leaderless_for(&self.host) < timing::SILENCE);
        let complete = unconfirmed == 0
            && !self.is_recovering()
            && now.uptime - self.snapshots.missed > NONE_MISSING_AFTER;
        let oldest_safe = self.replicas.iter().map(|replica| replica.safe_time().0).min();
        Status {
            ready: self.monitor.is_able(clock)
                && self.directory.was_reached()
                && in_touch
                && complete,
            fit: self.host.fit,
            replicas: self.replicas.len(),
            unconfirmed,
            leases: self.replicas.iter().filter(|replica| replica.leads()).count(),
            gated: self.calls.gate.len(),
            safe_time_lag: now
                .interval
                .zip(oldest_safe)
                .map_or(Duration::ZERO, |(clock, safe)| clock.latest - safe),
            counters: self.counters,
        }
    }

    /// The node's replicas, for inspection.
    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter()
    }

    /// One of them.
    pub fn replica(&self, range: RangeId) -> Option<&Replica> {
        self.replicas.get(range).map(|hosted| &hosted.replica)
    }
}
