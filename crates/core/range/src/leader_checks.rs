//! Raft's ReadIndex (Ongaro's thesis, section 6.4), with one *leader check* for each pair of nodes,
//! whatever the number of ranges. A strong read waits until a quorum of its range has answered a
//! round of checks that began after the read arrived.
//!
//! A lease is not enough. A machine can be suspended together with its clock, and wake in what it
//! takes for its lease. But a successor needs a quorum in a newer term, so if a quorum is still in
//! this term, no successor had acknowledged anything when the read arrived.
//!
//! A check names no range and no term. Instead each node counts its *defections* from each leader's
//! node: the times that a replica which had promised that node a lease has since left the term,
//! changed its trust, or closed. Every promise bears the count, and so does every answer. If the
//! count has not risen between the two, the promise's term and trust still held at the answer.
//!
//! ```text
//! A leads ranges 1 and 2                     B follows both
//!   heartbeat ─────────────────────────────▶ promises both, with 0 defections
//!   check 7 ───────────────────────────────▶ answers 0, which counts for both ranges
//!                                            votes for C in range 2
//!   check 8 ───────────────────────────────▶ answers 1, which counts for neither
//!   heartbeat, at once ────────────────────▶ promises range 1 with 1, so answer 8 counts there
//! ```
//!
//! Checks promise nothing, and touch no replica, disk or election timer.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tally_types::{
    Descriptor, Interval, Map, NodeId, RangeId, Timestamp, Uptime, testhooks::reached,
};

use crate::Sender;

/// While reads wait, another round begins this often, in case checks were lost.
const REPEAT_INTERVAL: Duration = Duration::from_millis(20);

/// A message of the leader check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LeaderCheck {
    /// The sender asks whether the receiver's replicas still follow it.
    Ask {
        /// Counts the rounds of the sender's incarnation, from 1.
        round: u64,
    },
    /// The answer, which must reach no other incarnation than the one that asked.
    Answer {
        /// That of the question.
        round: u64,
        /// The sender's defections from the receiver, in the sender's present incarnation.
        defections: u64,
        /// A timestamp that is in the past by the sender's clock.
        passed: Timestamp,
    },
}

/// A peer's newest answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Answer {
    pub sender: Sender,
    pub round: u64,
    pub defections: u64,
}

/// So many peers must have answered this round before a read can be confirmed. That is necessary, and not enough.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Need {
    round: u64,
    peers: usize,
}

impl Need {
    /// Every quorum has a majority of the voters, and the leader may be one of them.
    pub fn new(range: &Descriptor, round: u64) -> Self {
        Self { round, peers: range.voters.len() / 2 }
    }

    fn is_met(self, answers: &BTreeMap<NodeId, Answer>) -> bool {
        let answered = answers.values().filter(|answer| answer.round >= self.round);
        answered.take(self.peers).count() == self.peers
    }
}

/// One node's leader checks: those that it makes, and those that it answers.
#[derive(Debug, Default)]
pub struct LeaderChecks {
    /// The last round that has begun, and when it did.
    round: u64,
    began: Uptime,
    /// The voters that the next round must ask.
    wanted: BTreeSet<NodeId>,
    /// The ranges whose reads wait for answers, each with the least that would let any go on.
    waiting: Map<RangeId, Need>,
    answers: BTreeMap<NodeId, Answer>,
    has_news: bool,
    has_stale_promises: bool,
    /// This node's defections from each leader's node.
    defections: BTreeMap<NodeId, u64>,
}

impl LeaderChecks {
    /// The first round that has yet to begin, which a read that arrives now must wait for.
    pub(crate) fn next_round(&self) -> u64 {
        self.round + 1
    }

    pub(crate) fn has_met(&self, need: Need) -> bool {
        need.is_met(&self.answers)
    }

    /// Notes that a range's oldest unconfirmed read waits for the round `first`, and its newest for `round`.
    pub(crate) fn wait(&mut self, range: &Descriptor, [first, round]: [u64; 2], now: Uptime) {
        self.waiting.insert(range.id, Need::new(range, first));
        if round > self.round || now - self.began >= REPEAT_INTERVAL {
            self.wanted.extend(range.voters.iter().chain(&range.outgoing));
        }
    }

    /// Begins a round if a read needs one, and returns its messages. Rounds may overlap.
    pub fn begin_round(
        &mut self,
        me: NodeId,
        now: Uptime,
    ) -> impl Iterator<Item = (NodeId, LeaderCheck)> + use<> {
        if !self.wanted.is_empty() {
            (self.round, self.began) = (self.round + 1, now);
        }
        let ask = LeaderCheck::Ask { round: self.round };
        let peers = mem::take(&mut self.wanted).into_iter().filter(move |voter| *voter != me);
        peers.map(move |peer| (peer, ask))
    }

    /// Takes a peer's message, and returns the one to send back.
    pub fn receive(
        &mut self,
        sender: Sender,
        check: LeaderCheck,
        clock: Option<Interval>,
    ) -> Option<LeaderCheck> {
        match check {
            LeaderCheck::Ask { round } => {
                let passed = clock.map(|clock| clock.earliest).unwrap_or_default();
                let defections = self.defections_from(sender.node);
                return Some(LeaderCheck::Answer { round, defections, passed });
            }
            // A machine that was suspended too briefly to be deposed still has a slow clock, and
            // would read below what other nodes have stamped.
            LeaderCheck::Answer { passed, .. } if clock.is_some_and(|it| it.latest < passed) => {
                reached("leader check contradicts the clock");
            }
            LeaderCheck::Answer { round, defections, .. } => {
                self.record(Answer { sender, round, defections });
            }
        }
        None
    }

    fn record(&mut self, answer: Answer) {
        let last = self.answer_of(answer.sender.node);
        if answer.round <= self.round && last.is_none_or(|last| last.round < answer.round) {
            self.has_stale_promises |= answer.defections > last.map_or(0, |last| last.defections);
            self.has_news = true;
            self.answers.insert(answer.sender.node, answer);
        }
    }

    pub(crate) fn answer_of(&self, peer: NodeId) -> Option<Answer> {
        self.answers.get(&peer).copied()
    }

    /// Takes the ranges whose reads may have been confirmed. The node must advance their replicas.
    pub fn take_answered(&mut self) -> Vec<RangeId> {
        if !mem::take(&mut self.has_news) {
            return Vec::new();
        }
        let answered = self.waiting.extract_if(|_, need| need.is_met(&self.answers));
        answered.map(|(range, _)| range).collect()
    }

    /// Whether a peer has defected since this was last asked. Its answers then count for no range
    /// until it has promised again, so the node should send heartbeats now.
    pub fn take_stale_promises(&mut self) -> bool {
        mem::take(&mut self.has_stale_promises)
    }

    /// Stops counting on a peer that has restarted, and so counts from zero again.
    pub fn forget(&mut self, peer: NodeId) {
        self.answers.remove(&peer);
    }

    pub(crate) fn defections_from(&self, leader: NodeId) -> u64 {
        self.defections.get(&leader).copied().unwrap_or_default()
    }

    /// Counts a defection. Call it before anything that the replica says in a new term can leave.
    pub(crate) fn defect_from(&mut self, leader: NodeId) {
        *self.defections.entry(leader).or_default() += 1;
    }
}
