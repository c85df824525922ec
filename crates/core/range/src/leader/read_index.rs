//! Raft's ReadIndex (Ongaro's thesis, section 6.4): a strong read waits until a quorum has answered
//! a round of *leader checks* that began after the read arrived.
//!
//! A lease is not enough. A machine can be suspended together with its clock, and wake in what it
//! takes for its lease. But a successor needs a quorum in a newer term, so if a quorum is still in
//! this term, no successor had acknowledged anything when the read arrived.
//!
//! A round begins in the turn in which a read arrives, and serves every read of that turn. The
//! checks of all of a node's ranges share one frame for each peer. They promise nothing, and touch
//! neither a disk nor an election timer.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tally_txn::Caller;
use tally_types::{
    NodeId, Request, Uptime,
    testhooks::{Bug, planted},
};

use crate::quorum::{self, Electorate, VoteTrust};

/// While reads wait, another round begins this often, in case checks were lost.
const REPEAT_INTERVAL: Duration = Duration::from_millis(20);
/// Room is kept for this many reads.
const KEPT_ROOM: usize = 2048;

#[derive(Debug)]
pub(crate) struct HeldRead {
    pub caller: Caller,
    pub request: Request,
    pub since: Uptime,
    /// The first round that began after it arrived.
    round: u64,
}

/// Rounds are numbered within one term, which no node leads twice.
#[derive(Debug, Default)]
pub(crate) struct ReadIndex {
    /// The last round that has begun, and when it did.
    round: u64,
    began: Uptime,
    /// The last round that a quorum has answered.
    confirmed: u64,
    /// The last round that each member has answered. Includes the leader.
    answers: BTreeMap<NodeId, (u64, VoteTrust)>,
    held: VecDeque<HeldRead>,
}

impl ReadIndex {
    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn hold(&mut self, caller: Caller, request: Request, now: Uptime) {
        self.held.push_back(HeldRead { caller, request, since: now, round: self.round + 1 });
    }

    /// Begins a round if a read needs one, and returns its number.
    pub fn begin_round(&mut self, now: Uptime) -> Option<u64> {
        let needed = self.held.back()?.round;
        let is_overdue = needed > self.confirmed && now - self.began >= REPEAT_INTERVAL;
        if needed <= self.round && !is_overdue {
            return None;
        }
        (self.round, self.began) = (self.round + 1, now);
        Some(self.round)
    }

    /// Records that `node` was in no newer term after `round` began.
    pub fn answered(&mut self, node: NodeId, round: u64, trust: VoteTrust, electorate: Electorate) {
        if self.answers.get(&node).is_none_or(|(last, _)| *last <= round) {
            self.answers.insert(node, (round, trust));
        }
        let reached = quorum::quorum_reached(electorate, |node| self.answers.get(&node).copied());
        self.confirmed = self.confirmed.max(reached.unwrap_or_default());
    }

    /// Stops counting on a node that has restarted.
    pub fn forget(&mut self, node: NodeId) {
        self.answers.remove(&node);
    }

    /// Takes the oldest read, if a quorum has answered its round.
    pub fn pop_confirmed(&mut self) -> Option<HeldRead> {
        self.held.pop_front_if(|read| read.round <= self.confirmed || planted(Bug::ServePastLease))
    }

    /// Takes the oldest read, if it has waited for longer than `timeout`.
    pub fn pop_expired(&mut self, timeout: Duration, now: Uptime) -> Option<HeldRead> {
        self.held.pop_front_if(|read| now - read.since > timeout)
    }

    /// Gives back the room that a flood has left empty.
    pub fn trim(&mut self) {
        if self.held.is_empty() {
            self.held.shrink_to(KEPT_ROOM);
        }
    }

    /// Takes every read, to be dispatched afresh.
    pub fn withdraw(&mut self) -> impl Iterator<Item = (Caller, Request)> {
        self.held.drain(..).map(|read| (read.caller, read.request))
    }
}
