//! The changes that placement has planned, until they start.
//!
//! A node sends and receives only a few replicas at once, so a move waits here for its sender and its
//! receiver. It starts as soon as both have room, with no wait for the next round of placement. Each round
//! replaces the whole queue, so nothing in it is older than that.

use tally_types::{Map, NodeId, Route};

use crate::placement::{Cause, ChangeKind, PlannedChange};

/// At most this many changes leave the queue at once, so that a large plan does not stall the node.
const MAX_TAKEN_AT_ONCE: usize = 256;

/// A planned change, with what placement knew of its range.
#[derive(Debug)]
pub struct Proposal {
    pub change: PlannedChange,
    pub cause: Cause,
    pub generation: u64,
    /// Whether placement knew that an operator had placed the range.
    pub is_manual: bool,
    sender: Option<NodeId>,
    /// The change adds no learner, so it need not wait: any copy that it needs has begun already.
    is_exempt: bool,
}

impl Proposal {
    pub fn new(change: PlannedChange, cause: Cause, route: &Route, is_manual: bool) -> Self {
        let Route { descriptor, leader, .. } = route;
        let is_exempt = change.kind.targets().iter().all(|to| descriptor.learners.contains(to));
        Self {
            change,
            cause,
            generation: descriptor.generation,
            is_manual,
            sender: *leader,
            is_exempt,
        }
    }
}

/// How many replicas each node is sending, and how many it is receiving.
#[derive(Default)]
pub struct MovesUnderWay {
    sending: Map<NodeId, u32>,
    receiving: Map<NodeId, u32>,
}

impl MovesUnderWay {
    pub fn add(&mut self, sender: Option<NodeId>, kind: &ChangeKind) {
        for to in kind.targets() {
            *self.receiving.entry(*to).or_default() += 1;
            if let Some(sender) = sender {
                *self.sending.entry(sender).or_default() += 1;
            }
        }
    }

    fn has_room_for(&self, proposal: &Proposal, limit: u32) -> bool {
        let is_free =
            |counts: &Map<NodeId, u32>, node| counts.get(node).is_none_or(|it| *it < limit);
        proposal.sender.iter().all(|sender| is_free(&self.sending, sender))
            && proposal.change.kind.targets().iter().all(|to| is_free(&self.receiving, to))
    }
}

/// The changes that wait, the most urgent first.
#[derive(Debug, Default)]
pub struct ChangeQueue {
    waiting: Vec<Proposal>,
    /// All that wait were found to lack room, and no change has ended since.
    is_blocked: bool,
}

impl ChangeQueue {
    pub fn new(waiting: Vec<Proposal>) -> Self {
        Self { waiting, is_blocked: false }
    }

    pub fn note_change_ended(&mut self) {
        self.is_blocked = false;
    }

    /// Whether [`Self::take`] may have something.
    pub fn is_due(&self) -> bool {
        !self.is_blocked && !self.waiting.is_empty()
    }

    /// Takes changes that fit beside `under_way`, if a node may send `limit` replicas and receive as many.
    pub fn take(&mut self, mut under_way: MovesUnderWay, limit: u32) -> Vec<Proposal> {
        let fits = |proposal: &mut Proposal| {
            let fits = proposal.is_exempt || under_way.has_room_for(proposal, limit);
            if fits {
                under_way.add(proposal.sender, &proposal.change.kind);
            }
            fits
        };
        let taken = Vec::from_iter(self.waiting.extract_if(.., fits).take(MAX_TAKEN_AT_ONCE));
        // What was taken may turn out to be stale, and leave its room to others.
        self.is_blocked = taken.is_empty();
        taken
    }
}
