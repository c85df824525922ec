//! Keeps out a replica that has served in a copy of the cluster. `eras.rs` says how it shows.
//!
//! Replicas that have diverged exchange no votes, and a candidate gives up if a trusted majority lacks what
//! it has applied (`group/election.rs`). A leader vouches for a member only once it has compared their
//! states, and a replica takes no entries and no safe time before that. The leader counts on no member that
//! has diverged, and tells it so.
//!
//! A range that has been idle since the copy was made has not diverged from it. But a disk from the copy has
//! marks of the copy's processes. A voter that never made those elects no such disk into an era that it lacks.
//!
//! Neither side knows which is the copy, since a quorum may be on the copy's disks too. So a replica that has
//! diverged keeps its data, for an operator to judge.

use tally_types::{NodeId, testhooks::reached};

use super::Replica;
use crate::{
    Event, Heartbeat, Host, RaftMessage, ReplicaTrust, Sender,
    eras::{Era, Relation},
    message::FollowerStatus,
    safe_time::SafeTime,
};

/// What a leader has made of a member's last heartbeat response.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Comparison {
    Shared,
    /// With the member's era, and the first round of heartbeats since.
    Diverged(Era, Option<u64>),
}

impl Replica {
    /// Whether a request for a vote, or its answer, is from a replica that may have another history.
    /// A voter may lag by any number of eras, but a candidate that does could never win.
    pub(super) fn is_from_other_history(&self, from: Sender, message: &RaftMessage) -> bool {
        let applied = self.state.applied.index;
        // If the range has been idle, a copy's log only seems to go on from this one.
        let is_ahead = message.era.as_ref().is_some_and(|era| era.begins_after(applied));
        if from.knows_another_past && is_ahead && message.is_request_for_vote() {
            reached("candidate knows another past");
            return true;
        }
        let judge = |era| self.state.eras.judge(applied, era);
        match message.era.as_deref().copied().map(judge) {
            None | Some(Relation::Shared) => false,
            Some(Relation::Unknown) => message.is_request_for_vote(),
            Some(Relation::Diverged) => true,
        }
    }

    /// Compares a member's state with this leader's. Returns whether the member may count.
    pub(super) fn compare(&mut self, member: NodeId, follower: &FollowerStatus) -> bool {
        let Some(leader) = &mut self.leader else { return false };
        let relation = if self.group.may_have_committed(follower.applied) {
            self.state.eras.judge(self.state.applied.index, follower.era)
        } else {
            Relation::Diverged
        };
        match (relation, leader.comparisons.get(&member)) {
            (Relation::Shared, _) => _ = leader.comparisons.insert(member, Comparison::Shared),
            (Relation::Unknown, _) => {
                leader.comparisons.remove(&member);
                if !follower.is_vouched() {
                    reached("replica too old to compare");
                    self.events.push(Event::NeedsSnapshot(member));
                }
            }
            (_, Some(Comparison::Diverged(era, _))) if *era == follower.era => {}
            (Relation::Diverged, _) => {
                leader.lease.forget(member);
                self.group.forget_progress(member);
                leader.comparisons.insert(member, Comparison::Diverged(follower.era, None));
            }
        }
        relation != Relation::Diverged
    }

    /// Acts on what a leader's heartbeat says of their comparison.
    pub(super) fn hear_of_divergence(&mut self, heartbeat: &Heartbeat, host: &Host) {
        if heartbeat.diverged == Some(self.state.eras.current()) {
            self.note_divergence(heartbeat.term, host);
            self.group.trust = ReplicaTrust::Doubted;
            self.safe = SafeTime::new(self.state.applied.index, Default::default());
        } else if heartbeat.vouches {
            self.diverged_in = None;
        }
    }

    /// Notes that the leader of `term` has another history.
    pub fn note_divergence(&mut self, term: u64, host: &Host) {
        if self.diverged_in.replace(term).is_none() {
            reached("replica diverged");
            let (node, range) = (host.id, self.descriptor().id);
            tracing::error!(%node, %range, "a replica has another history than its leader; it is kept, but left out");
        }
    }

    /// The term of the last leader that had another history, unless one has vouched for the replica since.
    pub fn diverged_in(&self) -> Option<u64> {
        self.diverged_in
    }
}
