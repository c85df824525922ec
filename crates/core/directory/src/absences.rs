//! When a silent node is given up, so that its replicas are rebuilt elsewhere.
//!
//! One silent node has probably failed, and the rest of its zone has room for its replicas. A silent
//! zone has probably lost its power or its network, and will be back with its disks. Rebuilding it would
//! copy the whole ledger into the other zones, and later back again. So a node is given up after
//! [`Policy::repair_after`], but during an *outage* of its zone only after [`Policy::zone_repair_after`].
//!
//! The nodes that were given up, and the length of each outage, are stored. A new directory leader
//! therefore neither stops a repair nor begins the long wait again. No clock is involved, and safety
//! rests on none of this.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_types::{Duty, NodeId, Uptime, testhooks::reached};

use crate::{
    Policy,
    node_table::{Node, NodeTable},
    placement::NodeState,
    store::{Fact, Slot, Store},
};

/// A node whose last report is older than this counts as unfit. A node that has just died loses its
/// leases, and so looks like the best place for more. One missed report is therefore enough.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(1250);
/// An outage's length is stored this many times before the zone is given up.
const SAVES_PER_OUTAGE: u32 = 60;

/// The nodes that are lost, and the zones that are out.
#[derive(Debug)]
pub struct Absences {
    /// When this directory leader began to listen.
    began: Uptime,
    lost: BTreeSet<NodeId>,
    outages: BTreeMap<u16, Outage>,
}

#[derive(Debug, Default)]
struct Outage {
    /// How long earlier directory leaders saw it last.
    inherited: Duration,
    /// The length that its row has.
    stored: Duration,
    /// How many of the zone's nodes were silent at the last review.
    silent: usize,
    /// When the zone was last seen to be out, or one of its nodes to return. A zone's nodes do not
    /// all start at once, so the outage goes on for [`Policy::repair_after`] from then.
    renewed_at: Uptime,
}

/// A count of one zone's nodes, apart from those that are lost or leaving.
#[derive(Default)]
struct Attendance {
    nodes: usize,
    silent: usize,
    /// When the last of the silent ones fell silent, unless none has worked for this directory leader.
    silent_since: Option<Uptime>,
}

impl Attendance {
    /// Whether more than two thirds are silent. A zone of one node fails as a node does.
    fn is_out(&self) -> bool {
        self.silent > 1 && 3 * self.silent > 2 * self.nodes
    }
}

impl Absences {
    pub fn new(began: Uptime) -> Self {
        Self { began, lost: BTreeSet::new(), outages: BTreeMap::new() }
    }

    /// Takes a stored [`Fact::Lost`].
    pub fn restore_lost(&mut self, node: NodeId) {
        self.lost.insert(node);
    }

    /// Takes a stored [`Fact::Outage`].
    pub fn restore_outage(&mut self, now: Uptime, zone: u16, length: Duration) {
        let outage = Outage { inherited: length, stored: length, silent: 0, renewed_at: now };
        self.outages.insert(zone, outage);
    }

    /// Brings the outages and the lost nodes up to date, here and in `store`.
    pub fn review(&mut self, now: Uptime, policy: &Policy, nodes: &NodeTable, store: &mut Store) {
        self.review_outages(now, policy, nodes, store);
        for (id, node) in nodes.iter() {
            if node.health_if_working(now).is_some() {
                if self.lost.remove(&id) {
                    store.remove(Slot::Lost(id));
                }
            } else if self.is_overdue(now, policy, node) && self.lost.insert(id) {
                store.put(Fact::Lost(id));
            }
        }
    }

    /// What placement can use a node for, as of the last review.
    pub fn state(&self, now: Uptime, policy: &Policy, id: NodeId, node: &Node) -> NodeState {
        let silence = self.silence(now, node);
        match node.health_if_working(now) {
            None if self.lost.contains(&id) => NodeState::Lost,
            _ if node.duty == Duty::Decommission => NodeState::Leaving,
            None if silence >= policy.repair_after => NodeState::Away,
            None => NodeState::Silent,
            Some(health) if !health.broken_links.is_empty() || node.is_full() => NodeState::Unfit,
            Some(_) if silence > MAX_REPORT_DELAY => NodeState::Unfit,
            Some(health) if health.is_overloaded => NodeState::Overloaded,
            Some(health) if health.fit => NodeState::Fit,
            Some(_) => NodeState::Unfit,
        }
    }

    fn silence(&self, now: Uptime, node: &Node) -> Duration {
        now - node.worked_at.unwrap_or(self.began)
    }

    /// Whether a silent node has been waited for long enough.
    fn is_overdue(&self, now: Uptime, policy: &Policy, node: &Node) -> bool {
        let silence = self.silence(now, node);
        let outage = node.member.as_ref().and_then(|member| self.outages.get(&member.zone));
        let is_excused = outage.is_some_and(|outage| {
            let earlier = if node.worked_at.is_none() { outage.inherited } else { Duration::ZERO };
            node.duty == Duty::Serve && earlier + silence < policy.zone_repair_after
        });
        silence >= policy.repair_after && !is_excused
    }

    fn review_outages(
        &mut self,
        now: Uptime,
        policy: &Policy,
        nodes: &NodeTable,
        store: &mut Store,
    ) {
        for (zone, attendance) in self.attendance(now, nodes) {
            if attendance.is_out() && !self.outages.contains_key(&zone) {
                reached("zone out");
                tracing::warn!(zone, wait = ?policy.zone_repair_after, "a zone is out");
                self.outages.insert(zone, Outage::default());
            }
            let Some(outage) = self.outages.get_mut(&zone) else { continue };
            if attendance.is_out() || attendance.silent < outage.silent {
                outage.renewed_at = now;
            }
            outage.silent = attendance.silent;
            let length = match attendance.silent_since {
                Some(since) => now - since,
                None => outage.inherited + (now - self.began),
            };
            let is_news =
                length.abs_diff(outage.stored) > policy.zone_repair_after / SAVES_PER_OUTAGE;
            if attendance.is_out() && is_news {
                outage.stored = length;
                store.put(Fact::Outage(zone, length));
            }
        }
        let is_over = |_: &u16, outage: &mut Outage| now - outage.renewed_at > policy.repair_after;
        for (zone, _) in self.outages.extract_if(.., is_over) {
            store.remove(Slot::Outage(zone));
        }
    }

    fn attendance(&self, now: Uptime, nodes: &NodeTable) -> BTreeMap<u16, Attendance> {
        let mut zones = BTreeMap::<u16, Attendance>::new();
        for (id, node) in nodes.iter() {
            let is_expected = node.duty == Duty::Serve && !self.lost.contains(&id);
            let Some(member) = node.member.as_ref().filter(|_| is_expected) else { continue };
            let attendance = zones.entry(member.zone).or_default();
            attendance.nodes += 1;
            if node.health_if_working(now).is_none() {
                attendance.silent += 1;
                attendance.silent_since = attendance.silent_since.max(node.worked_at);
            }
        }
        zones
    }
}
