//! Which nodes have had the chance to show each other up.
//!
//! Only a peer can prove that a volume was rolled back, by the mark at the head of its frames. To
//! *meet* a peer is to read such a frame, and go on. A vote or a promise passes only its receiver,
//! while the proof may lie with another member of the quorum. So a node with a doubted replica lists
//! in each frame whom it has met, and a quorum counts on that replica only if it has met all the rest.

use std::collections::BTreeSet;

use tally_types::{Map, NodeId};

/// Whom this process has met, and whom its peers' processes have.
#[derive(Debug, Default)]
pub struct Meetings {
    own: BTreeSet<NodeId>,
    /// Whether some replica here may have forgotten something.
    pub is_doubted: bool,
    /// The list on the last frame of each peer that is doubted.
    reported: Map<NodeId, Vec<NodeId>>,
}

impl Meetings {
    /// Notes that a peer which shares a range could not show that this store has forgotten.
    pub fn meet(&mut self, peer: NodeId) {
        self.own.insert(peer);
    }

    /// The list for a frame, unless leaders have confirmed every replica.
    pub fn report(&self) -> Option<Vec<NodeId>> {
        self.is_doubted.then(|| self.own.iter().copied().collect())
    }

    /// Takes a peer's [`Self::report`].
    pub fn hear(&mut self, peer: NodeId, report: Option<&[NodeId]>) {
        match report {
            Some(met) => self.reported.insert(peer, met.to_vec()),
            None => self.reported.remove(&peer),
        };
    }

    /// Whether `voter` has met `other`, or need not. This node has met all whose votes it counts.
    pub(crate) fn has_met(&self, voter: NodeId, other: NodeId) -> bool {
        voter == other || self.reported.get(&voter).is_none_or(|met| met.contains(&other))
    }
}
