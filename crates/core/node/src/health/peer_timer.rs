//! Times each peer's answers to heartbeats.
//!
//! The result is this node's row of a matrix, from which the directory judges which nodes are slow and which
//! are far away. Two things are told apart. The quickest recent answer is the *distance* to a peer. Whatever
//! other answers take beyond that is a *stall*, whether the cause is a pause, a CPU quota, a lost packet or a cut.

use std::{collections::BTreeMap, time::Duration};

use tally_range::timing::HEARTBEAT_INTERVAL;
use tally_types::{NodeId, PeerTiming, Uptime};

/// Answers are gathered in windows of this length. A window has at most one stall, its longest, since one
/// pause delays several heartbeats.
const WINDOW: Duration = Duration::from_millis(500);
/// This much of a wait is put down to a busy node's ordinary queues.
const ORDINARY_WAIT: Duration = Duration::from_millis(20);
/// A longer stall counts as this long, since leases have failed over by then.
const MAX_STALL: Duration = Duration::from_secs(1);
/// What is left of a stall after one window. That halves it in five seconds.
const DECAY: f64 = 0.933;
/// A peer that is back from a stall this long is catching up, and its next stalls are excused for a while.
const OUTAGE: Duration = Duration::from_millis(500);
const CATCHING_UP_FOR: Duration = Duration::from_secs(2);
/// Stalls are reported until the peer has had none for this long. They count again if it has another.
const REPORTED_FOR: Duration = Duration::from_secs(6);

#[derive(Debug, Default)]
struct Peer {
    /// When the newest heartbeat that it has answered was sent.
    last_sent: Option<Uptime>,
    /// Its quickest answer in the present window, and in the two before.
    quickest: [Option<Duration>; 3],
    quickest_ever: Option<Duration>,
    /// The longest wait in the present window.
    longest: Duration,
    /// The sum of its stalls, and the longest of them, as they decay.
    stalls: Duration,
    worst_stall: Duration,
    stalled_at: Uptime,
    excused_until: Uptime,
}

impl Peer {
    fn end_window(&mut self, now: Uptime) {
        let longest = std::mem::take(&mut self.longest);
        let ordinary = self.quickest[0].unwrap_or_default() + ORDINARY_WAIT;
        let stall = longest.saturating_sub(ordinary).min(MAX_STALL);
        self.quickest = [None, self.quickest[0], self.quickest[1]];
        self.stalls = self.stalls.mul_f64(DECAY);
        self.worst_stall = self.worst_stall.mul_f64(DECAY);
        if stall.is_zero() || now < self.excused_until {
            return;
        }
        self.stalls += stall;
        self.worst_stall = self.worst_stall.max(stall);
        self.stalled_at = now;
        if stall >= OUTAGE {
            self.excused_until = now + CATCHING_UP_FOR;
        }
    }

    fn round_trip(&self) -> Option<Duration> {
        let [present, last, before] = self.quickest;
        Some(last?.min(before?).min(present.unwrap_or(Duration::MAX)))
    }
}

#[derive(Debug, Default)]
pub(crate) struct PeerTimer {
    peers: BTreeMap<NodeId, Peer>,
    window_began: Uptime,
    /// When the node's own last stall ended.
    resumed_at: Uptime,
}

impl PeerTimer {
    /// Notes that `peer` has answered the heartbeat that was `sent` then.
    pub fn answered(&mut self, peer: NodeId, sent: Uptime, now: Uptime) {
        let Some(peer) = self.peers.get_mut(&peer) else { return };
        let took = now - sent;
        for quickest in [&mut peer.quickest[0], &mut peer.quickest_ever] {
            *quickest = Some(quickest.map_or(took, |it| it.min(took)));
        }
        // Heartbeats that were lost are never answered, but the wait began with the first of them.
        let waiting_since = peer.last_sent.map_or(sent, |last| sent.min(last + HEARTBEAT_INTERVAL));
        peer.longest = peer.longest.max(now - waiting_since.max(self.resumed_at));
        peer.last_sent = peer.last_sent.max(Some(sent));
    }

    /// Notes that the node itself has been stalled until `now`, which is no fault of its peers.
    pub fn note_stall(&mut self, now: Uptime) {
        self.resumed_at = now;
    }

    /// Call it at each round of heartbeats, with the nodes that they go to, in order.
    pub fn begin_round(&mut self, peers: &[NodeId], now: Uptime) {
        self.peers.retain(|peer, _| peers.binary_search(peer).is_ok());
        for peer in peers {
            self.peers.entry(*peer).or_default();
        }
        if now - self.window_began >= WINDOW {
            self.window_began = now;
            self.peers.values_mut().for_each(|peer| peer.end_window(now));
        }
    }

    /// The round trip to the farthest peer that answers.
    pub fn farthest(&self) -> Duration {
        self.peers.values().filter_map(Peer::round_trip).max().unwrap_or_default()
    }

    pub fn timings(&self) -> Vec<PeerTiming> {
        let timings = self.peers.iter().map(|(&id, peer)| {
            let round_trip = peer.round_trip();
            let added_delay = round_trip.zip(peer.quickest_ever).map(|(now, ever)| now - ever);
            let has_stalled_lately = self.window_began - peer.stalled_at < REPORTED_FOR;
            let stalls = has_stalled_lately.then(|| peer.stalls.saturating_sub(peer.worst_stall));
            PeerTiming {
                peer: id,
                round_trip,
                added_delay: added_delay.unwrap_or_default(),
                stalls: stalls.unwrap_or_default(),
            }
        });
        timings.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    /// The timing after some rounds. `took` gives each answer's delay in milliseconds, unless it is lost.
    fn timing(rounds: u64, took: impl Fn(u64) -> Option<u64>) -> PeerTiming {
        let (mut timer, peer) = (PeerTimer::default(), NodeId(2));
        for round in 0..rounds {
            let sent = Uptime::ZERO + ms(100 * round);
            timer.begin_round(&[peer], sent);
            if let Some(took) = took(round) {
                timer.answered(peer, sent, sent + ms(took));
            }
        }
        timer.timings()[0]
    }

    #[test]
    fn a_longer_path_is_distance_and_no_stall() {
        let moved = timing(50, |round| Some(if round < 22 { 2 } else { 90 }));
        assert_eq!(
            (moved.round_trip, moved.added_delay, moved.stalls),
            (Some(ms(90)), ms(88), ms(0))
        );
    }

    #[test]
    fn one_outage_is_forgiven_and_a_second_is_reported_for_a_while() {
        let cut_twice = |round| (![1, 6].contains(&(round / 10))).then_some(2);
        assert_eq!(timing(20, cut_twice).round_trip, None);
        assert_eq!(timing(50, cut_twice).stalls, ms(0));
        assert!(timing(90, cut_twice).stalls > ms(300));
        assert_eq!(timing(90, cut_twice).round_trip, Some(ms(2)));
        assert_eq!(timing(150, cut_twice).stalls, ms(0));
    }
}
