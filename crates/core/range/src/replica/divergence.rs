//! Keeps out a replica that has served in a copy of the cluster. `eras.rs` says how it shows.
//!
//! Replicas that have diverged exchange no votes, and a candidate gives up if a trusted majority lacks what
//! it has applied (`group/election.rs`). A leader vouches for a member only once it has compared their
//! states, and a replica takes no entries and no safe time before that. The leader counts on no member that
//! has diverged, and tells it so.
//!
//! Neither side knows which is the copy. So a replica gives way only to a leader that has a quorum without
//! it, and only if the range has not admitted its store. Any other keeps its data, for an operator to judge.

use tally_types::{NodeId, testhooks::reached};

use super::Replica;
use crate::{
    Disk, Event, Heartbeat, Host, RaftMessage, ReplicaTrust,
    eras::{Era, Relation},
    fragment::Fragments,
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
    pub(super) fn is_from_other_history(&self, message: &RaftMessage) -> bool {
        let judge = |era| self.state.eras.judge(self.state.applied.index, era);
        match message.era.map(judge) {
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

    /// Acts on a heartbeat that says that this replica has diverged.
    pub(super) fn hear_of_divergence(&mut self, heartbeat: &Heartbeat, host: &mut Host) {
        if heartbeat.diverged != Some(self.state.eras.current()) {
            return;
        }
        let (node, range, is_kept) = (host.id, heartbeat.range, self.disk() == Disk::Own);
        if !std::mem::replace(&mut self.has_diverged, true) {
            reached("replica diverged");
            let outcome = if is_kept { "it is kept, but left out" } else { "it will be replaced" };
            tracing::error!(%node, %range, "a replica has another history than its leader; {outcome}");
        }
        self.group.trust = ReplicaTrust::Doubted;
        self.safe = SafeTime::new(self.state.applied.index, Default::default());
        if !is_kept && self.log_dropped_in.is_none() {
            // The log goes first. Left by a crash without its state, it could be joined to a snapshot.
            self.group.drop_log(&self.state, host);
            self.fragments = Fragments::default();
            self.log_dropped_in = Some(host.out.log.number);
        }
    }

    /// Gives the replica up, if this log batch has dropped its entries.
    pub(super) fn finish_giving_way(&mut self, synced: u64) {
        if self.log_dropped_in.take_if(|batch| *batch <= synced).is_some()
            && !self.group.trust.is_vouched()
        {
            self.events.push(Event::Diverged);
        }
    }
}
