//! The node table: who the nodes are, what is wanted of them, and when they last reported.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{
    Denylist, Duty, Health, Member, NodeId, Novelty, OrderConflict, OrderHistory, OrderId,
    RangeStatus, Room, Uptime, wire,
};

/// Nodes report every second. A report older than this no longer says how things are.
pub const REPORT_TTL: Duration = Duration::from_secs(3);

/// The orders that have assigned one node a duty.
pub type DutyHistory = OrderHistory<Duty, ()>;

/// What is known of one node.
#[derive(Debug, Default)]
pub struct Node {
    /// `None` for a founder that descriptors name, but that has never reported.
    pub member: Option<Member>,
    pub duty: Duty,
    pub orders: DutyHistory,
    /// It is decommissioned: it was told to leave, and no range has it.
    pub has_left: bool,
    /// Since when no range has had it, if it is leaving.
    pub unneeded_since: Option<Uptime>,
    /// When the node last reported to this directory leader, and its health then.
    pub heard: Option<(Uptime, Health)>,
    /// When it last reported a disk that works.
    pub worked_at: Option<Uptime>,
    /// The last list of leases that the node sent in full, after that list's edition number.
    pub leases: Option<(u64, Vec<RangeStatus>)>,
    /// The node's last incarnation that said it was recovering, and the number of the roll call
    /// that was begun for that incarnation.
    pub recovery: Option<(u64, u64)>,
    /// Whether its last report said that it was recovering.
    pub is_recovering: bool,
}

impl Node {
    /// The node's health, unless it has stopped reporting.
    pub fn health(&self, now: Uptime) -> Option<&Health> {
        self.heard.as_ref().filter(|(at, _)| now - *at <= REPORT_TTL).map(|(_, health)| health)
    }

    /// The same, unless its disk hangs. To placement, that is as good as silence.
    pub fn health_if_working(&self, now: Uptime) -> Option<&Health> {
        self.health(now).filter(|health| !health.disk_hangs)
    }

    /// The room on its disk, when it last reported.
    pub fn room(&self) -> Option<Room> {
        self.heard.as_ref()?.1.room
    }

    pub fn is_full(&self) -> bool {
        self.room().is_some_and(|room| room.is_full())
    }
}

/// Every node that has ever been a member.
#[derive(Debug, Default)]
pub struct NodeTable {
    nodes: BTreeMap<NodeId, Node>,
    digest: Option<u64>,
    /// The descriptions that have changed since `take_changed` was last called.
    changed: Vec<Member>,
    /// Rises whenever the denylist may have changed.
    denylist_changes: u64,
}

impl NodeTable {
    pub fn get(&self, id: NodeId) -> Option<&Node> {
        self.nodes.get(&id)
    }

    pub fn zone_of(&self, id: NodeId) -> Option<u16> {
        Some(self.get(id)?.member.as_ref()?.zone)
    }

    /// Whether a node is working, and is neither leaving nor full.
    pub fn takes_replicas(&self, now: Uptime, id: NodeId) -> bool {
        self.get(id).is_some_and(|it| {
            it.duty == Duty::Serve && !it.is_full() && it.health_if_working(now).is_some()
        })
    }

    /// A node, which is added if it is new.
    pub fn get_or_insert(&mut self, id: NodeId) -> &mut Node {
        self.nodes.entry(id).or_default()
    }

    /// Takes a node's description.
    pub fn describe(&mut self, member: &Member) {
        let known = &mut self.get_or_insert(member.id).member;
        if known.as_ref() != Some(member) {
            *known = Some(member.clone());
            self.digest = None;
            self.changed.push(member.clone());
        }
    }

    /// Takes an operator's order to change a node's duty, unless it is a repeat.
    pub fn take_order(
        &mut self,
        id: NodeId,
        duty: Duty,
        order: Option<&OrderId>,
    ) -> Result<(), OrderConflict> {
        let node = self.get_or_insert(id);
        let (mut orders, effect) = (node.orders.clone(), (node.duty != duty).then_some(()));
        let novelty = order.map_or(Ok(Novelty::New), |order| orders.record(order, duty, effect))?;
        if novelty == Novelty::New {
            self.assign(id, duty, orders);
        }
        Ok(())
    }

    /// Sets a node's duty, and the orders that led to it.
    pub fn assign(&mut self, id: NodeId, duty: Duty, orders: DutyHistory) {
        let node = self.get_or_insert(id);
        (node.duty, node.orders, node.unneeded_since) = (duty, orders, None);
        let has_left = node.has_left && duty == Duty::Decommission;
        self.set_has_left(id, has_left);
    }

    pub fn set_has_left(&mut self, id: NodeId, has_left: bool) {
        self.get_or_insert(id).has_left = has_left;
        self.denylist_changes += 1;
        self.digest = None;
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn take_changed(&mut self) -> Vec<Member> {
        std::mem::take(&mut self.changed)
    }

    /// In order of id.
    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().map(|(id, node)| (*id, node))
    }

    pub fn members(&self) -> Vec<Member> {
        self.nodes.values().filter_map(|node| node.member.clone()).collect()
    }

    /// `tenure` is higher for each later directory leader.
    pub fn denylist(&self, tenure: u64) -> Denylist {
        if self.denylist_changes == 0 {
            return Denylist::default();
        }
        let nodes = self.iter().filter(|(_, it)| it.has_left).map(|(id, _)| id).collect();
        Denylist { version: (tenure, self.denylist_changes), nodes }
    }

    /// A digest of the members, and of which have left. It is never zero, and every directory leader
    /// computes the same digest.
    pub fn digest(&mut self) -> u64 {
        let digest = self.digest.unwrap_or_else(|| {
            let bytes = wire::encode(&(self.members(), self.denylist(0).nodes));
            (bytes.len() as u64) << 32 | u64::from(crc32fast::hash(&bytes))
        });
        *self.digest.insert(digest)
    }

    /// Whether every node that is expected to report has done so.
    pub fn has_heard_all(&self) -> bool {
        self.nodes.values().all(|node| node.heard.is_some() || node.duty == Duty::Decommission)
    }
}
