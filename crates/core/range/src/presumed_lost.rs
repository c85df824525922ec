//! An operator's word that some nodes are gone, so that their ranges need not wait for them after a blackout.
//!
//! A quorum may count such a node as present, met and blank, just as it would an empty stand-in. That is safe if
//! those nodes, and the disks that have forgotten, are a minority *when the order is given*. It stays safe
//! because the order lives only in the memory of the processes that were given it, and every voter of the quorum
//! must hold it. None of those can have forgotten anything since. `journal/presume-lost.md` has the argument.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_types::{Map, NodeId, RangeId, Uptime};

use crate::{Replica, StoreId};

/// An order that no replica needs is kept this long, so that its sender can see that it was taken.
const KEPT_AT_LEAST: Duration = Duration::from_secs(5);

/// The order about one node.
#[derive(Debug)]
struct Order {
    given: Uptime,
    /// The store that the node has been heard from since.
    returned: Option<StoreId>,
    /// The ranges that have admitted such a store.
    ended: BTreeSet<RangeId>,
}

/// The nodes that this process presumes lost, and those that its peers' processes do.
#[derive(Debug)]
pub struct PresumedLost {
    me: NodeId,
    own: BTreeMap<NodeId, Order>,
    /// The list on each peer's last frame, unless that was empty.
    reported: Map<NodeId, Vec<NodeId>>,
}

impl PresumedLost {
    pub(crate) fn new(me: NodeId) -> Self {
        Self { me, own: BTreeMap::new(), reported: Map::default() }
    }

    /// Takes the order about one other node.
    pub fn presume(&mut self, lost: NodeId, now: Uptime) {
        assert_ne!(lost, self.me, "a node that takes an order is not lost");
        self.own.insert(lost, Order { given: now, returned: None, ended: BTreeSet::new() });
    }

    /// Ends the orders about nodes that have been heard from since, or that are `answering`. Call it before a new order
    /// is taken: its giver does not count those as lost, and their disks may have the only copy of a commit.
    pub fn end_for_returned(&mut self, answering: &[NodeId]) {
        self.own.retain(|lost, order| order.returned.is_none() && !answering.contains(lost));
    }

    /// The list for a frame.
    pub fn report(&self) -> Vec<NodeId> {
        self.own.keys().copied().collect()
    }

    /// Takes the [`Self::report`] on a frame from a peer's `store`. If that is from another process than the
    /// last, the replicas must [forget](Replica::forget_member) the peer before they count any quorum.
    pub fn hear(&mut self, peer: NodeId, store: StoreId, report: &[NodeId]) {
        if let Some(order) = self.own.get_mut(&peer) {
            order.returned = Some(store);
        }
        match report {
            [] => self.reported.remove(&peer),
            lost => self.reported.insert(peer, lost.to_vec()),
        };
    }

    /// Ends each order in the ranges that have admitted the store on which its node has returned. If the node
    /// `has_all_replicas`, an order that none of them needs ends altogether.
    pub fn review<'a, R: Iterator<Item = &'a Replica>>(
        &mut self,
        replicas: impl Fn() -> R,
        has_all_replicas: bool,
        now: Uptime,
    ) {
        self.own.retain(|lost, order| {
            let mut is_needed = !has_all_replicas || now - order.given < KEPT_AT_LEAST;
            for replica in replicas().filter(|it| it.descriptor().members().any(|it| it == *lost)) {
                let range = replica.descriptor().id;
                if order.returned.is_some_and(|store| replica.has_admitted(*lost, store)) {
                    order.ended.insert(range);
                }
                is_needed |= !order.ended.contains(&range);
            }
            is_needed
        });
    }

    /// Whether this process presumes `node` lost to `range`.
    pub(crate) fn is_lost_to(&self, range: RangeId, node: NodeId) -> bool {
        self.own.get(&node).is_some_and(|order| !order.ended.contains(&range))
    }

    /// Whether the process of `voter` that this node last heard holds the order about `lost`.
    pub(crate) fn is_held_by(&self, voter: NodeId, lost: NodeId) -> bool {
        if voter == self.me {
            return self.own.contains_key(&lost);
        }
        self.reported.get(&voter).is_some_and(|report| report.contains(&lost))
    }
}

#[test]
fn only_orders_about_nodes_that_have_stayed_away_outlast_the_next() {
    let [me, heard, answering, away] = [1, 2, 3, 4].map(NodeId);
    let mut presumed = PresumedLost::new(me);
    [heard, answering, away].into_iter().for_each(|it| presumed.presume(it, Uptime::default()));
    presumed.hear(heard, StoreId::FOUNDING, &[]);
    presumed.end_for_returned(&[me, answering]);
    assert_eq!(presumed.report(), [away]);
}
