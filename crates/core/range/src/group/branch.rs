//! Keeps apart two histories of one range, as PostgreSQL's timelines do.
//!
//! A leader that was elected thanks to `--trust-disk` may lack committed entries, and the replicas
//! that have them may still exist. Raft would take the two logs for one. So such an election begins
//! a new *branch* of the log, whose number is the high half of the term.
//!
//! ```text
//! branch 0       1 2 3 4 5 6 7     on nodes that are lost, down or cut off
//!                      ╰─ 5 6      branch 1028, begun by node 4
//! ```
//!
//! A replica is on the branch of its last entry. A vote for the candidate that begins another shows that
//! its own log is no longer. So it votes only for candidates on its own branch, or on one that it has
//! voted in, and follows a leader of another only if it voted for that leader. Any other leader takes it
//! for missing, and offers a snapshot, which it takes only from a later branch.
//!
//! Each branch is begun by one campaign. A candidate that has merely heard of a later branch
//! therefore begins one of its own. The number ends in the candidate's id, and the rest rises by a random
//! step, since the candidate may have begun a branch that its disk has forgotten.

use rand::RngExt;
pub use tally_types::branch_of;
use tally_types::{NodeId, TERMS_PER_BRANCH, testhooks::reached};

use super::Group;
use crate::Host;

/// A new branch skips at most one in this many of the numbers that are left in the lower half. So
/// skipping cannot use the numbers up.
const MAX_SKIPPED_SHARE: u64 = 32;

impl Group {
    pub fn branch(&self) -> u64 {
        branch_of(self.node.raft.raft_log.last_term())
    }

    /// The term without its branch. A route has this, since a later branch need not be the one that
    /// gets to serve.
    pub fn term_in_branch(&self) -> u64 {
        self.term() % TERMS_PER_BRANCH
    }

    /// Whether Raft can bring this log into line with that of `leader`, which leads in `term`.
    pub fn shares_history_with(&self, leader: NodeId, term: u64) -> bool {
        let raft = &self.node.raft;
        branch_of(term) == self.branch() || (raft.term, raft.vote) == (term, leader.0.into())
    }

    /// Whether to answer a candidate whose log is on `branch`. If the first leader of a branch fails
    /// before it has reached most of its voters, neither side of the fork has a quorum without the other.
    pub(super) fn may_vote_for(&self, branch: u64) -> bool {
        branch == self.branch() || (branch > self.branch() && self.voted_in.contains(&branch))
    }

    /// Call this whenever the vote may have changed.
    pub(super) fn note_vote(&mut self) {
        if !self.is_branching() {
            self.voted_in.clear();
        } else if self.node.raft.vote != raft::INVALID_ID {
            self.voted_in.insert(branch_of(self.term()));
        }
    }

    /// Whether the present term is of a branch that the log has not reached.
    pub(super) fn is_branching(&self) -> bool {
        branch_of(self.term()) != self.branch()
    }

    /// Call this just before Raft takes the next term, to ask for votes.
    pub(super) fn choose_branch(&mut self, is_overridden: bool, host: &mut Host) {
        if is_overridden || self.is_branching() {
            reached("log branched");
            let nodes = u64::from(NodeId::LIMIT);
            let last = branch_of(self.term()) / nodes;
            let left = (branch_of(u64::MAX) / nodes / 2).saturating_sub(last);
            let skipped = host.rng.random_range(0..=left / MAX_SKIPPED_SHARE);
            let branch = (last + 1 + skipped) * nodes + self.node.raft.id;
            self.node.raft.term = branch * TERMS_PER_BRANCH + self.term_in_branch();
        }
    }
}
