//! Proving, with no clock, that a node still led a range after some event.
//!
//! A node numbers its *heartbeat rounds*, in each of which it asks for its leases to be renewed.
//! When it first hears a nonce, it notes the number of its next round. If a quorum grants that
//! round or a later one, then the node still led that range after the nonce was made.
//!
//! For example, a leader has sent round 7 when it first hears from a restarted peer, whose new
//! incarnation is the nonce. A grant of round 7 may be older than the restart. A grant of round 8
//! cannot be.
//!
//! This is Raft's ReadIndex (Ongaro's thesis, section 6.4), used as Viewstamped Replication uses
//! its recovery nonce (Liskov and Cowling, "Viewstamped Replication Revisited", section 4.3). It
//! adds no message to the heartbeats.

use tally_types::{Map, NodeId, RollCall};

/// A nonce, and the first round that began after it was heard.
#[derive(Clone, Copy, Debug)]
struct Heard<T> {
    nonce: T,
    round: u64,
}

#[derive(Debug, Default)]
pub(crate) struct HeartbeatRounds {
    /// The last round that has begun.
    last: u64,
    /// The incarnation that each peer's frames are from.
    incarnations: Map<NodeId, Heard<u64>>,
    /// The nonce in each node's reports to this node, as the directory leader.
    reports: Map<NodeId, Heard<u64>>,
    /// The roll call in the last response from the directory.
    roll_call: Option<Heard<RollCall>>,
}

impl HeartbeatRounds {
    /// Begins a round, and returns its number.
    pub fn begin(&mut self) -> u64 {
        self.last += 1;
        self.last
    }

    /// The first round that has yet to begin.
    pub fn next(&self) -> u64 {
        self.last + 1
    }

    /// Takes the incarnation that a peer's frame is from. Returns whether it differs from the one
    /// last heard.
    pub fn hear_incarnation(&mut self, peer: NodeId, incarnation: u64) -> bool {
        let is_new = self.incarnations.get(&peer).is_none_or(|heard| heard.nonce != incarnation);
        if is_new {
            self.incarnations.insert(peer, Heard { nonce: incarnation, round: self.last + 1 });
        }
        is_new
    }

    /// The first round after hearing from the incarnation of `peer` that frames now go to.
    pub fn after_meeting(&self, peer: NodeId) -> Option<u64> {
        self.incarnations.get(&peer).map(|heard| heard.round)
    }

    /// Takes the nonce in a node's report, and returns the first round after it was heard.
    pub fn hear_report(&mut self, node: NodeId, nonce: u64) -> u64 {
        let new = Heard { nonce, round: self.last + 1 };
        let heard = self.reports.entry(node).or_insert(new);
        if heard.nonce != nonce {
            *heard = new;
        }
        heard.round
    }

    pub fn hear_roll_call(&mut self, roll_call: RollCall) {
        if self.roll_call.is_none_or(|heard| heard.nonce != roll_call) {
            self.roll_call = Some(Heard { nonce: roll_call, round: self.last + 1 });
        }
    }

    /// The last roll call, and the first round after it was heard.
    pub fn roll_call(&self) -> Option<(RollCall, u64)> {
        self.roll_call.map(|heard| (heard.nonce, heard.round))
    }
}
