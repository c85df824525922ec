//! When a node that is leaving has left.
//!
//! A node is *decommissioned* once it has been told to leave and no range has it. Every other node
//! then refuses it, since its certificate is still good and its files may name a root token that
//! has been withdrawn. The fact is stored, so that it holds while the directory knows too little to
//! work it out again.

use std::time::Duration;

use tally_types::{Duty, NodeId, Uptime};

use super::DirectoryLeader;
use crate::{
    node_table::{DutyHistory, REPORT_TTL},
    range_table::RangeEntry,
    store::{Fact, Slot},
};

/// A review reads the whole range table, if some node has just given up its last replica.
const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// How long a node that no range needs is given to drop its replicas. One that has missed its removal learns
/// of it only from the directory, and cannot ask once it is refused.
const TIDYING_TIMEOUT: Duration = Duration::from_secs(6);

impl<C: Copy> DirectoryLeader<C> {
    pub(super) fn review_leavers(&mut self, now: Uptime) {
        if now < self.review_leavers_at || !self.loader.is_done() {
            return;
        }
        self.review_leavers_at = now + REVIEW_INTERVAL;
        let leavers = self.node_table.iter().filter(|(_, node)| node.duty == Duty::Decommission);
        for (id, has_left) in Vec::from_iter(leavers.map(|(id, node)| (id, node.has_left))) {
            if !self.store.is_saved(Slot::Duty(id)) {
                continue;
            }
            // A move that an earlier directory leader ordered can still reach a node that has left.
            // The range needs its vote until it has been moved away again.
            let is_needed = self.is_needed(id);
            let is_tidying = self.is_tidying(now, id, is_needed);
            if has_left == is_needed && (has_left || !is_tidying && self.knows_every_range(now)) {
                self.node_table.set_has_left(id, !is_needed);
                self.store.force_put(self.fact_of_duty(id));
            }
        }
    }

    /// What the row of a node's duty should say.
    pub(super) fn fact_of_duty(&self, id: NodeId) -> Fact {
        match self.node_table.get(id) {
            Some(node) if node.has_left => Fact::Left(id, node.orders.clone()),
            Some(node) => Fact::Duty(id, node.duty, node.orders.clone()),
            None => Fact::Duty(id, Duty::default(), DutyHistory::default()),
        }
    }

    /// Whether an operator may be told that a node is decommissioned.
    pub(super) fn has_left(&self, id: NodeId) -> bool {
        self.node_table.get(id).is_some_and(|node| node.has_left)
            && self.store.is_saved(Slot::Duty(id))
    }

    fn is_needed(&self, id: NodeId) -> bool {
        self.range_table.holding(id).replicas > 0
            || self.jobs.values().any(|job| job.kind.targets().contains(&id))
    }

    /// Whether a node that has lately ceased to be needed still reports replicas.
    fn is_tidying(&mut self, now: Uptime, id: NodeId, is_needed: bool) -> bool {
        let node = self.node_table.get_or_insert(id);
        node.unneeded_since = (!is_needed).then(|| node.unneeded_since.unwrap_or(now));
        // It times only the nodes that it shares a range with.
        node.health(now).is_some_and(|health| !health.peers.is_empty())
            && node.unneeded_since.is_some_and(|since| now - since < TIDYING_TIMEOUT)
    }

    /// Whether every range is listed, is stored as it is listed, and has been reported lately.
    fn knows_every_range(&self, now: Uptime) -> bool {
        let is_heard = |entry: &RangeEntry| entry.heard.is_some_and(|at| now - at <= REPORT_TTL);
        self.range_table.iter().all(is_heard)
            && self.range_table.is_whole()
            && !self.range_table.has_changed()
            && self.store.has_saved_routes_and_members()
    }
}
