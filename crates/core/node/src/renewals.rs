//! How long a lease the node asks for, whom it asks, and when it asks early.
//!
//! A lease bounds the time to fail over, so it should be short. But it must outlast the delays that
//! heartbeats really meet. So the duration adapts, as the timeout of an adaptive failure detector
//! does (Chen, Toueg and Aguilera, "On the Quality of Service of Failure Detectors", 2002): it is
//! twice the longest that the node has lately had to wait for a renewal.
//!
//! On shared hosts every node stalls now and then, and a stall that outlasts the lease costs an election.
//! So if most peers have stalled briefly, the node expects the same of itself for a minute or so.
//!
//! Safety rests on none of this. A follower promises any lease up to a fixed bound, and after a
//! restart it assumes that it promised that bound.

use std::{collections::BTreeMap, time::Duration};

use tally_range::{
    Renewal,
    timing::{self, HEARTBEAT_INTERVAL, MAX_LEASE_DURATION, MIN_LEASE_DURATION},
};
use tally_types::{Interval, NodeId, Timestamp, Uptime};

/// What is left of a remembered wait after one heartbeat. That halves it in seven seconds.
const DECAY: f64 = 0.99;
/// A peer's own stall is remembered twenty times as long, up to this length. One of under 80 ms
/// changes nothing, and one of this length adds about half a second to a failover.
const BRIEF_STALL: Duration = Duration::from_millis(300);
const BRIEF_STALL_DECAY: f64 = 0.9995;
/// A node whose entries wait for its peers suspects that it is deaf after this long with no frame.
/// If it is wrong, that only delays a renewal by a round trip.
const DEAF_AFTER: Duration = Duration::from_millis(25);

#[derive(Debug)]
struct Peer {
    /// When it last answered a heartbeat.
    answered: Uptime,
    /// When the newest heartbeat that it has answered was sent.
    sent: Uptime,
    /// The longest recent time from sending it one heartbeat until it answered the next.
    wait: Duration,
    /// The longest that it has kept an answer back over a longer time, while this node did not stall.
    stall: Duration,
}

#[derive(Debug, Default)]
pub(crate) struct Renewals {
    peers: BTreeMap<NodeId, Peer>,
    /// The peers that were not asked for a promise, since they had not been answering.
    skipped: Vec<NodeId>,
    has_peer_returned: bool,
    /// When a frame last came from any peer.
    heard: Uptime,
    seems_deaf: bool,
    /// The clock's `latest` when all leases were last renewed.
    renewed_at: Timestamp,
    /// When the node's own last stall ended.
    resumed_at: Uptime,
}

impl Renewals {
    /// Returns the lease duration to ask for from now on. Call it once in each heartbeat interval.
    pub fn review(&mut self, now: Uptime) -> Duration {
        self.peers.retain(|_, peer| now - peer.answered < MAX_LEASE_DURATION);
        for Peer { wait, stall, .. } in self.peers.values_mut() {
            (*wait, *stall) = (wait.mul_f64(DECAY), stall.mul_f64(BRIEF_STALL_DECAY));
        }
        let wait = self.of_quorum(|peer| peer.wait);
        let stall = self.of_quorum(|peer| peer.stall);
        // One stall may follow another before a heartbeat has got out.
        let outlasts_stalls = timing::lease_duration(HEARTBEAT_INTERVAL + stall * 2);
        (wait * 2).max(outlasts_stalls).clamp(MIN_LEASE_DURATION, MAX_LEASE_DURATION)
    }

    /// The highest `measure` among the quicker half of the peers, which make a quorum with this node.
    fn of_quorum(&self, measure: fn(&Peer) -> Duration) -> Duration {
        let mut values = Vec::from_iter(self.peers.values().map(measure));
        values.sort_unstable();
        values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Notes that the node itself has been stalled until `now`.
    pub fn note_stall(&mut self, now: Uptime) {
        self.resumed_at = now;
    }

    /// Notes that a frame has come.
    pub fn heard(&mut self, now: Uptime) {
        (self.heard, self.seems_deaf) = (now, false);
    }

    /// Notes that `peer` has answered the heartbeat that asked for `renewal`.
    pub fn answered(&mut self, peer: NodeId, renewal: Renewal, now: Uptime) {
        self.has_peer_returned |= self.skipped.contains(&peer);
        // A peer that is back from a pause answers old heartbeats first. Those are not timed, since
        // no lease would have outlasted the pause.
        let new = Peer { answered: now, sent: now, wait: Duration::ZERO, stall: Duration::ZERO };
        let peer = self.peers.entry(peer).or_insert(new);
        peer.wait = peer.wait.max((now - peer.sent).min(MAX_LEASE_DURATION / 2));
        if peer.sent >= self.resumed_at {
            let stall = (now - peer.sent).saturating_sub(HEARTBEAT_INTERVAL);
            peer.stall = peer.stall.max(stall.min(BRIEF_STALL));
        }
        (peer.answered, peer.sent) = (now, peer.sent.max(renewal.sent));
    }

    /// Whether to ask `peer` to promise a lease of this `duration`. A node that can send but not
    /// receive would gain nothing by the promise, and its successor would have to wait it out.
    pub fn asks(&mut self, peer: NodeId, duration: Duration, now: Uptime) -> bool {
        let timeout = timing::election_timeout(duration) / 2;
        let is_answering =
            !self.seems_deaf && self.peers.get(&peer).is_some_and(|it| now - it.answered < timeout);
        if !is_answering && !self.skipped.contains(&peer) {
            self.skipped.push(peer);
        }
        is_answering
    }

    /// Whether leases should be renewed before the next heartbeat is due: because a peer that was
    /// skipped answers again, or because the clock's `latest` has jumped, as it does when ε does.
    pub fn is_urgent(&self, clock: Option<Interval>) -> bool {
        clock.is_some_and(|clock| {
            self.has_peer_returned || clock.latest > self.renewed_at + HEARTBEAT_INTERVAL * 3 / 2
        })
    }

    /// Notes that all leases are about to be renewed. `awaits_peers` says that entries are waiting to
    /// commit.
    pub fn begin(&mut self, clock: Option<Interval>, awaits_peers: bool, now: Uptime) {
        self.seems_deaf = awaits_peers && now - self.heard > DEAF_AFTER;
        self.has_peer_returned = false;
        self.skipped.clear();
        self.renewed_at = clock.map_or(Timestamp::ZERO, |clock| clock.latest);
    }
}
