//! Flow control for the entries that catch a peer up, over all ranges together.
//!
//! Raft's window is per range, and opens a little at each heartbeat response. Heartbeats overtake
//! other frames, so on a slow link Raft alone would queue entries without bound, and the calls on
//! that link would wait behind them.
//!
//! So each peer has one window for entries that are committed already, and that no commit waits for.
//! When the window is full, the node holds such entries back and sends a ping behind the others. The
//! answer shows that the link has drained, and how long that took. The window adapts to keep that
//! queueing delay short, as in LEDBAT (RFC 6817).

use std::{collections::VecDeque, time::Duration};

use tally_range::RaftMessage;
use tally_types::{Map, NodeId, RangeId, Uptime, testhooks::reached};

/// The window halves if a ping queues for longer than this, and doubles below half of it.
const TARGET_DELAY: Duration = Duration::from_millis(40);
const MAX_WINDOW_BYTES: usize = 16 << 20;
/// After this long a ping is given up, and with it the entries that are held.
pub(crate) const PING_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Window {
    bytes: usize,
    /// The bytes sent since the link was last known to have drained.
    used: usize,
    held: VecDeque<RaftMessage>,
    /// How many of the held messages each range has.
    held_by_range: Map<RangeId, usize>,
    /// When the ping that is under way was sent.
    pinged: Option<Uptime>,
    /// The quickest that a ping has been, which is taken for the round trip with no queue.
    base_delay: Duration,
}

#[derive(Debug)]
pub(crate) struct CatchUp {
    min_window_bytes: usize,
    windows: Map<NodeId, Window>,
    to_ping: Vec<NodeId>,
}

impl CatchUp {
    pub fn new(min_window_bytes: usize) -> Self {
        Self { min_window_bytes, windows: Map::default(), to_ping: Vec::new() }
    }

    /// Returns `message` if it may be sent to `peer` now, and otherwise holds it.
    pub fn pass(&mut self, peer: NodeId, message: RaftMessage, now: Uptime) -> Option<RaftMessage> {
        // A range's newer entries must not overtake its older ones.
        let must_queue = message.is_append() && self.holds(peer, message.range);
        if !must_queue && !message.catches_up() {
            return Some(message);
        }
        let window = self.windows.entry(peer).or_insert_with(|| Window {
            bytes: self.min_window_bytes,
            used: 0,
            held: VecDeque::new(),
            held_by_range: Map::default(),
            pinged: None,
            base_delay: Duration::MAX,
        });
        if window.held.is_empty() && window.used < window.bytes {
            window.used += message.entry_bytes();
            return Some(message);
        }
        reached("catch-up held back");
        *window.held_by_range.entry(message.range).or_default() += 1;
        window.held.push_back(message);
        if window.pinged.is_none() {
            window.pinged = Some(now);
            self.to_ping.push(peer);
        }
        None
    }

    /// Whether entries of `range` wait for `peer`. If so, Raft must not take them for lost.
    pub fn holds(&self, peer: NodeId, range: RangeId) -> bool {
        self.windows.get(&peer).is_some_and(|window| window.held_by_range.contains_key(&range))
    }

    /// The peers to ping, behind all that has been sent to them.
    pub fn take_pings(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.to_ping)
    }

    /// Takes the answer to a ping, and returns the messages that may now be sent.
    pub fn drained(&mut self, peer: NodeId, now: Uptime) -> Vec<RaftMessage> {
        let Some(window) = self.windows.get_mut(&peer) else { return Vec::new() };
        let took = now - window.pinged.take().expect("a window has one ping at a time");
        window.base_delay = window.base_delay.min(took);
        // Every ping follows a full window. The cap keeps a very slow link from passing for a long one.
        let queued = took - window.base_delay.min(TARGET_DELAY * 2);
        if queued > TARGET_DELAY {
            window.bytes = (window.bytes / 2).max(self.min_window_bytes);
        } else if queued < TARGET_DELAY / 2 {
            window.bytes = (window.bytes * 2).min(MAX_WINDOW_BYTES);
        }
        window.used = 0;
        window.held_by_range.clear();
        let held = std::mem::take(&mut window.held);
        held.into_iter().filter_map(|message| self.pass(peer, message, now)).collect()
    }

    /// Drops what is held for a peer that did not answer. Raft sends it again if the peer returns.
    pub fn give_up_on(&mut self, peer: NodeId) {
        self.windows.remove(&peer);
    }
}
