//! Which nodes have had the chance to show each other up.
//!
//! Only a peer can prove that a volume was rolled back, by the mark at the head of its frames. To
//! *meet* a peer is to read such a frame, and go on. A vote or a promise passes only its receiver,
//! while the proof may lie with another member of the quorum. So a node with a doubted replica lists
//! in each frame whom it has met, and a quorum counts on a restored one only if it has met all the rest.
//! Meetings are between processes, since a peer's next process may have another disk, with the proof on it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tally_types::{Map, NodeId};

/// A node, and enough of its incarnation to tell that from its others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    node: NodeId,
    incarnation: u32,
}

impl Process {
    /// `incarnation` is the random number on the process's frames.
    pub fn new(node: NodeId, incarnation: u64) -> Self {
        Self { node, incarnation: incarnation as u32 }
    }
}

/// Whom this process has met, and whom its peers' processes have.
#[derive(Debug, Default)]
pub struct Meetings {
    own: BTreeMap<NodeId, Process>,
    /// Whether some replica here may have forgotten something.
    pub is_doubted: bool,
    /// The list on the last frame of each peer that is doubted.
    reported: Map<NodeId, Vec<Process>>,
}

impl Meetings {
    /// Notes that a peer which shares a range could not show that this store has forgotten.
    pub fn meet(&mut self, peer: Process) {
        self.own.insert(peer.node, peer);
    }

    /// The list for a frame, unless leaders have confirmed every replica.
    pub fn report(&self) -> Option<Vec<Process>> {
        self.is_doubted.then(|| self.own.values().copied().collect())
    }

    /// Takes a peer's [`Self::report`].
    pub fn hear(&mut self, peer: NodeId, report: Option<&[Process]>) {
        match report {
            Some(met) => self.reported.insert(peer, met.to_vec()),
            None => self.reported.remove(&peer),
        };
    }

    /// Whether `voter` has met the process of `other` that this node last did, or need not. This node
    /// has met all whose votes it counts.
    pub(crate) fn has_met(&self, voter: NodeId, other: NodeId) -> bool {
        let is_other =
            |it: &Process| it.node == other && self.own.get(&other).is_none_or(|last| last == it);
        voter == other || self.reported.get(&voter).is_none_or(|met| met.iter().any(is_other))
    }
}
