//! Keeps every range within reach of any directory that could go on from its survivors.
//!
//! Such a directory asks every node that it knows of, before a range that went back in time may serve
//! (see `revivals.rs`). It cannot ask the nodes that joined while its survivors were down. So those
//! are never given a majority of a range's votes: every quorum then has a node that is asked.
//!
//! A *holder* is a node whose disk may have a replica of the directory, however old. A node is
//! *established* once every holder has stored that it exists, which takes a second or two if they are all
//! up. A holder that is down keeps later nodes from that, until it is back or is decommissioned.
//!
//! A node that is decommissioned while it is up is still asked, until it has no replica left. One that is
//! decommissioned while it is down is taken at the operator's word, as gone.
//!
//! Left out: the disk of a holder that was decommissioned or replaced. Nothing on it need say so, and the
//! operator must not go on from it. Likewise a node that was declared gone, and is only cut off.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tally_types::{Descriptor, Duty, LogPoint, NodeId, Uptime};

use crate::{
    node_table::{Node, NodeTable},
    store::{Fact, Slot, Store},
};

/// What the directory stores of it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Joins {
    holders: BTreeSet<NodeId>,
    established: BTreeSet<NodeId>,
    /// The nodes that were established until they were decommissioned. Some holders would still ask them.
    retired: BTreeSet<NodeId>,
    /// The decommissioned nodes that need not be asked: they have no replica left, or were down
    /// when the order was given.
    pub gone: BTreeSet<NodeId>,
}

/// Brings the [`Joins`] up to date.
#[derive(Debug, Default)]
pub struct JoinTracker {
    pub stored: Joins,
    /// How far the directory leader's own replica has applied its log.
    pub applied: LogPoint,
    /// The nodes that are established once every holder has applied the log this far.
    pending: Option<(BTreeSet<NodeId>, LogPoint)>,
}

impl JoinTracker {
    /// Call this only once the rows are read. `directory` is the directory's own range.
    pub fn review(&mut self, directory: &Descriptor, nodes: &NodeTable, store: &mut Store) {
        let Joins { holders, established, retired, gone } = &mut self.stored;
        if holders.is_empty() {
            // The founders were each initialised with this list.
            established.extend(&directory.voters);
        }
        let is_serving = |id: &NodeId| nodes.get(*id).is_none_or(|node| node.duty == Duty::Serve);
        let has_none = |node: &Node| node.heard.is_some() && node.directory.is_none();
        holders.retain(|id| !nodes.get(*id).is_some_and(has_none));
        holders.extend(directory.members());
        // A holder that knows a node as decommissioned would not wait for it.
        retired.extend(established.extract_if(.., |id| !is_serving(id)));
        retired.retain(|id| !is_serving(id));
        gone.retain(|id| !is_serving(id));

        if let Some((pending, _)) = &mut self.pending {
            pending.retain(is_serving);
        } else if !nodes.has_changed() {
            let is_new = |(id, node): &(NodeId, &Node)| {
                node.member.is_some() && node.duty == Duty::Serve && !established.contains(id)
            };
            let is_saved =
                |id: &NodeId| store.is_saved(Slot::Member(*id)) && store.is_saved(Slot::Duty(*id));
            let new: BTreeSet<_> =
                nodes.iter().filter(is_new).map(|(id, _)| id).filter(is_saved).collect();
            self.pending = (!new.is_empty()).then_some((new, self.applied));
        }
        if self.awaited(nodes).next().is_none()
            && let Some((pending, _)) = self.pending.take()
        {
            self.stored.established.extend(pending);
        }
        store.put(Fact::Joins(self.stored.clone()));
    }

    /// Takes word that a decommissioned node has no part in any quorum.
    pub fn write_off(&mut self, node: NodeId, store: &mut Store) {
        self.stored.gone.insert(node);
        store.put(Fact::Joins(self.stored.clone()));
    }

    /// Whether a move leaves an established node in every quorum, or at least does no harm.
    pub fn allows(&self, range: &Descriptor, from: Option<NodeId>, to: &[NodeId]) -> bool {
        let Joins { established, retired, .. } = &self.stored;
        let is_new = |id: &NodeId| !established.contains(id) && !retired.contains(id);
        let stay = range.voters.iter().copied().filter(|voter| Some(*voter) != from);
        let voters = BTreeSet::from_iter(stay.chain(to.iter().copied()));
        let is_harmless =
            from.as_ref().is_some_and(is_new) || (!to.is_empty() && !to.iter().any(is_new));
        is_harmless || voters.iter().filter(|id| is_new(id)).count() <= voters.len() / 2
    }

    /// Whether a move had better wait a moment, for its target to be established. That may be held up
    /// by a voter that has just died, whose repair would need the place that this move takes.
    pub fn is_hasty(
        &self,
        now: Uptime,
        (from, to): (Option<NodeId>, Option<NodeId>),
        nodes: &NodeTable,
    ) -> bool {
        let is_up = |id| nodes.get(id).is_some_and(|node| node.health_if_working(now).is_some());
        from.is_some_and(is_up)
            && to.is_some_and(|to| !self.stored.established.contains(&to))
            && self.obstacle(now, nodes).is_none()
    }

    /// What to tell the operator about a move that is not allowed, unless it soon will be.
    pub fn obstacle(&self, now: Uptime, nodes: &NodeTable) -> Option<String> {
        let is_down =
            |id: &NodeId| nodes.get(*id).is_none_or(|node| node.health_if_working(now).is_none());
        let id = self.awaited(nodes).find(is_down)?;
        Some(format!(
            "Nodes that joined while node {id} was down cannot be given most of a range's votes, \
             since its disk has a directory that does not know them. Start node {id}, or \
             decommission it if its disk is gone for good."
        ))
    }

    /// The holders that have yet to store the pending nodes.
    fn awaited<'a>(&'a self, nodes: &'a NodeTable) -> impl Iterator<Item = NodeId> + 'a {
        self.stored.holders.iter().copied().filter(move |id| {
            let Some((_, point)) = &self.pending else { return false };
            let has_stored = |at: LogPoint| (at.term, at.index) >= (point.term, point.index);
            nodes.get(*id).is_none_or(|node| {
                node.duty == Duty::Serve && !node.directory.is_some_and(has_stored)
            })
        })
    }
}
