//! The region of each node, for the rule that an entry commits only once two regions have it.
//!
//! The rule is raft-rs's *group commit*, with a region as a group. It applies with three regions or more, and
//! to each half of a joint configuration. A majority of well placed voters spans two regions anyway.
//!
//! | The voters are | An entry commits once it is on |
//! |---|---|
//! | Known to be in several regions | A majority, and in two regions |
//! | In one region, but for some whose region is unknown | Every voter |
//! | All in one region | A majority |
//!
//! A voter that answers says its zone, so the second row means that nothing commits.
//! The third row cannot be avoided, since the range must commit the move of a vote to another region. Until
//! then the range is *confined*: it refuses writes, restores and merges. No move makes a range confined.
//!
//! A range that has logged its regions commits by those instead (see `commit_rule.rs`).

use std::collections::BTreeSet;

use tally_types::{Map, NodeId, RegionId, Regions, Set};

/// A node's table of regions, and the zones of the nodes that it knows.
#[derive(Debug, Default)]
pub struct Geography {
    regions: Regions,
    zones: Map<NodeId, u16>,
    /// The nodes that have said their zones themselves.
    heard: Set<NodeId>,
}

impl Geography {
    /// With no node's zone known.
    pub fn new(regions: Regions) -> Self {
        Self { regions, ..Self::default() }
    }

    /// Takes a node's own word for its zone. Returns whether that is news.
    pub fn hear(&mut self, node: NodeId, zone: u16) -> bool {
        self.heard.insert(node);
        self.zones.insert(node, zone) != Some(zone)
    }

    /// Takes a list that may be out of date, and so counts only for nodes that have not been heard.
    pub fn learn(&mut self, zones: impl IntoIterator<Item = (NodeId, u16)>) {
        self.zones.extend(zones.into_iter().filter(|(node, _)| !self.heard.contains(node)));
    }

    /// A node's zone, if that is known.
    pub fn zone_of(&self, node: NodeId) -> Option<u16> {
        self.zones.get(&node).copied()
    }

    pub(crate) fn regions(&self) -> &Regions {
        &self.regions
    }

    pub(crate) fn commits_in_two_regions(&self) -> bool {
        self.regions.commit_in_two()
    }

    pub(crate) fn region_of(&self, node: NodeId) -> Option<RegionId> {
        self.regions.of(self.zone_of(node)?)
    }

    /// Whether these nodes are known to be in as many regions as a commit needs.
    pub(crate) fn are_spread(&self, nodes: impl Iterator<Item = NodeId>) -> bool {
        !self.commits_in_two_regions()
            || BTreeSet::from_iter(nodes.filter_map(|node| self.region_of(node))).len() >= 2
    }
}
