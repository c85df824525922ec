//! The invariants of lanes of timestamps. They hold whatever the clocks do.

use tally_types::{
    Attempt, LaneGrant, Map, NodeId, Outcome, Response, Set, Timestamp, TimestampLane,
};

#[derive(Debug, Default)]
pub(super) struct LaneInvariants {
    /// The incarnation of each node that started last, and the lane that it was the first to hold, if any.
    holders: Map<NodeId, (u32, Option<LaneGrant>)>,
    incarnations: Set<(NodeId, u32)>,
    seen: Set<(NodeId, LaneGrant)>,
    /// The highest commit in each lane that has had a holder.
    highest: Map<TimestampLane, Timestamp>,
    commits: Map<Timestamp, Attempt>,
}

impl LaneInvariants {
    /// A lane is granted only once its last holder has been replaced, and above all its commits.
    pub fn note_holder(&mut self, (node, incarnation): (NodeId, u32), grant: Option<LaneGrant>) {
        let holder = self.holders.entry(node).or_default();
        // A process that was replaced can come back with the lane that it had, and commits nothing.
        if !self.incarnations.insert((node, incarnation)) && incarnation != holder.0 {
            return;
        }
        *holder = (incarnation, holder.1.filter(|held| Some(*held) == grant));
        let Some(grant) = grant.filter(|grant| self.seen.insert((node, *grant))) else { return };
        let has_it = |held: Option<LaneGrant>| held.is_some_and(|held| held.lane == grant.lane);
        let rival = self.holders.iter().find(|(_, (_, held))| has_it(*held));
        assert!(
            rival.is_none(),
            "a lane has two holders: node {node} with {grant:?}, and {rival:?}"
        );
        let highest = *self.highest.entry(grant.lane).or_default();
        assert!(highest <= grant.above, "a lane was granted below its commit {highest}: {grant:?}");
        self.holders.insert(node, (incarnation, Some(grant)));
    }

    /// No two attempts commit at one timestamp.
    pub fn note_response(&mut self, response: &Response) {
        let Response::Record(Some(record)) = response else { return };
        if record.outcome != Outcome::Committed {
            return;
        }
        let first = *self.commits.entry(record.timestamp).or_insert(record.attempt);
        assert!(first == record.attempt, "two commits share a timestamp: {first:?}, {record:?}");
        if let Some(highest) = self.highest.get_mut(&TimestampLane::of(record.timestamp)) {
            *highest = record.timestamp.max(*highest);
        }
    }
}
