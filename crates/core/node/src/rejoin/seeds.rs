//! The seeds that a store must hear from before it campaigns.
//!
//! # Founding
//!
//! Founders are initialised alone, so their stores all have one id, and no
//! [`ClusterId`](crate::ClusterId). A second `init` makes a store that looks the same. Only the other
//! founders can tell the two apart, so a founding needs every one of them, in two steps:
//!
//! 1. A founder *enrols*, durably, once each of the others has answered it with no cluster id.
//! 2. It campaigns in the directory once each of the others has said that it is enrolled, or empty.
//!
//! The directory's first tenure then gives the cluster its id. So every true founder has enrolled by
//! then, and keeps its place however late it hears of the id. Any other store starts again, empty.
//!
//! # A lone founder
//!
//! A lone founder's volume may be from before its cluster grew. So after a restart it waits for every
//! node that may know better: the other members of its ranges, and its seeds.

use tally_types::{Map, NodeId};

/// Which seeds have answered this process, and which it waits for.
#[derive(Debug, Default)]
pub(crate) struct Seeds {
    /// Those that have answered, and whether each then stood in the way of no founding.
    answers: Map<NodeId, bool>,
    awaited: Vec<NodeId>,
}

impl Seeds {
    /// Waits for any answer from each of `seeds`.
    pub fn awaiting(seeds: Vec<NodeId>) -> Self {
        Self { answers: Map::default(), awaited: seeds }
    }

    /// Notes a frame that was sent after its sender had heard from this process.
    pub fn hear(&mut self, peer: NodeId, is_enrolled: bool) {
        self.answers.insert(peer, is_enrolled);
    }

    /// Waits for the other founders to enrol. Returns whether all of them have answered.
    pub fn await_founders(&mut self, others: &[NodeId]) -> bool {
        let has_enrolled = |founder: &NodeId| self.answers.get(founder) == Some(&true);
        self.awaited = others.iter().copied().filter(|it| !has_enrolled(it)).collect();
        others.iter().all(|founder| self.answers.contains_key(founder))
    }

    /// Stops waiting for `peer`.
    pub fn excuse(&mut self, peer: NodeId) {
        self.awaited.retain(|seed| *seed != peer);
    }

    /// The awaited seeds that have not answered at all. Any others wait for these too.
    pub fn silent(&self) -> Vec<NodeId> {
        self.awaited.iter().copied().filter(|seed| !self.answers.contains_key(seed)).collect()
    }

    pub fn awaited(&self) -> &[NodeId] {
        &self.awaited
    }
}
