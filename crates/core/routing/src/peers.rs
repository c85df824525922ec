//! Tells a node that is slow to answer from one that has stopped, and both from one that
//! can be reached only through another node.

use std::time::Duration;

use tally_types::{NodeId, Serial, Uptime};

/// A node that owes replies is pinged after this much silence, and then as often again.
const PING_INTERVAL: Duration = Duration::from_millis(150);
/// Or after this much, if it owes only probes, which it may be keeping through an election.
const PING_INTERVAL_IF_PROBED: Duration = Duration::from_millis(750);
/// It is suspected this long after the first of those pings. Counting from a ping, not from the
/// last reply, keeps a router that was itself paused from suspecting everyone when it wakes.
const PING_TIMEOUT: Duration = Duration::from_millis(450);

/// A node that is reached by a detour is pinged directly this often, in case its link has healed.
const DIRECT_PING_INTERVAL: Duration = Duration::from_millis(500);

/// A relay that owes replies gets no more calls after this much silence.
const RELAY_SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// A relay that has failed a call gets none for this long.
const RELAY_BACKOFF: Duration = Duration::from_secs(1);

/// A node that has answered none of its calls for this long is not working through a queue.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
struct Peer {
    /// Calls that it has not answered.
    owed: u32,
    /// How many of those are probes.
    probes: u32,
    /// Calls to it are numbered. These are the last that was sent, and the highest it has answered.
    sent: u64,
    answered: u64,
    /// When it last answered a call, or began to owe.
    progressed: Uptime,
    /// When it was last heard or pinged, or began to owe.
    quiet_since: Uptime,
    /// The oldest ping since it was last heard.
    pinged: Option<Uptime>,
    suspected: bool,
    /// A call went elsewhere because of the suspicion, so it is worth finding out if that holds.
    missed: bool,
    avoided_until: Uptime,
    is_watched: bool,
    /// The node through which calls go to it, and when it was last pinged directly.
    detour: Option<(NodeId, Uptime)>,
    /// The number of the pings that go to it through other nodes.
    indirect_ping: Option<Serial>,
}

/// What a tick found.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    pub to_ping: Vec<NodeId>,
    /// Those of them that have not answered the last ping.
    pub overdue: Vec<NodeId>,
    pub newly_suspected: Vec<NodeId>,
    /// Nodes with a detour, whose own link is due to be tried.
    pub to_ping_directly: Vec<NodeId>,
}

/// Every node's record, by id.
#[derive(Debug, Default)]
pub(crate) struct Peers {
    all: Vec<Peer>,
    /// Those that owe replies or are in doubt, which are few however large the cluster.
    watched: Vec<NodeId>,
}

impl Peers {
    #[inline]
    fn peer(&mut self, node: NodeId) -> &mut Peer {
        let index = usize::from(node.0);
        if index >= self.all.len() {
            self.grow(index);
        }
        &mut self.all[index]
    }

    #[cold]
    fn grow(&mut self, index: usize) {
        self.all.resize_with(index + 1, Peer::default);
    }

    #[inline]
    fn watch(&mut self, node: NodeId) -> &mut Peer {
        if !std::mem::replace(&mut self.peer(node).is_watched, true) {
            self.watched.push(node);
        }
        self.peer(node)
    }

    pub fn watched(&self) -> &[NodeId] {
        &self.watched
    }

    /// The calls that are queued at nodes that are answering. One that a later call has overtaken
    /// is waiting for something of its own, such as a row, and says nothing about its node.
    pub fn under_way(&self, now: Uptime) -> usize {
        let peers = self.watched.iter().map(|node| &self.all[usize::from(node.0)]);
        let heard =
            peers.filter(|peer| peer.pinged.is_none() && now - peer.quiet_since < PING_INTERVAL);
        let answering = heard.filter(|peer| now - peer.progressed < PROGRESS_TIMEOUT);
        answering.map(|peer| u64::from(peer.owed).min(peer.sent - peer.answered) as usize).sum()
    }

    /// Returns the call's number.
    #[inline]
    pub fn sent(&mut self, now: Uptime, node: NodeId, is_probe: bool) -> u64 {
        let peer = self.watch(node);
        if (peer.owed == 0 || !is_probe && peer.owed == peer.probes) && peer.pinged.is_none() {
            peer.quiet_since = now;
        }
        if peer.owed == 0 {
            peer.progressed = now;
        }
        peer.owed += 1;
        peer.probes += u32::from(is_probe);
        peer.sent += 1;
        peer.sent
    }

    #[inline]
    pub fn answered(&mut self, now: Uptime, node: NodeId, number: u64) {
        let peer = self.peer(node);
        peer.answered = peer.answered.max(number);
        peer.progressed = now;
    }

    /// A call is no longer waiting for this node, whether or not it was answered.
    #[inline]
    pub fn settled(&mut self, node: NodeId, is_probe: bool) {
        let peer = self.peer(node);
        peer.owed -= 1;
        peer.probes -= u32::from(is_probe);
    }

    /// Notes an answer over the node's own link. Returns whether the node was suspected.
    #[inline]
    pub fn heard(&mut self, now: Uptime, node: NodeId) -> bool {
        let peer = self.peer(node);
        (peer.detour, peer.indirect_ping) = (None, None);
        self.heard_by_detour(now, node)
    }

    /// Notes an answer that came through another node. Returns whether the node was suspected.
    #[inline]
    pub fn heard_by_detour(&mut self, now: Uptime, node: NodeId) -> bool {
        let peer = self.peer(node);
        (peer.quiet_since, peer.pinged, peer.missed) = (now, None, false);
        std::mem::take(&mut peer.suspected)
    }

    /// Returns whether the node owes replies.
    pub fn suspect(&mut self, node: NodeId) -> bool {
        let peer = self.watch(node);
        (peer.suspected, peer.detour) = (true, None);
        peer.owed > 0
    }

    pub fn is_suspected(&mut self, node: NodeId) -> bool {
        self.peer(node).suspected
    }

    /// Whether the node has left a ping unanswered.
    pub fn is_silent(&mut self, node: NodeId) -> bool {
        self.peer(node).pinged.is_some()
    }

    /// Whether the node's own link seems to work.
    #[inline]
    pub fn is_direct(&mut self, node: NodeId) -> bool {
        let peer = self.peer(node);
        !peer.suspected && peer.detour.is_none()
    }

    /// The node through which calls to `node` must go, if any.
    pub fn detour(&mut self, node: NodeId) -> Option<NodeId> {
        self.peer(node).detour.map(|(via, _)| via)
    }

    /// Each node that has a detour, and the node that the detour goes through.
    pub fn detours(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.watched
            .iter()
            .filter_map(|node| Some((*node, self.all[usize::from(node.0)].detour?.0)))
    }

    pub fn detoured_through(&self, relay: NodeId) -> Vec<NodeId> {
        self.detours().filter(|(_, via)| *via == relay).map(|(node, _)| node).collect()
    }

    /// The number for a ping of `node` through others, which is `fresh` unless it has one already.
    pub fn indirect_ping(&mut self, node: NodeId, fresh: Serial) -> Serial {
        *self.peer(node).indirect_ping.get_or_insert(fresh)
    }

    /// Takes an answer that came through `relay`. Returns the node that gave it, if the answer is to
    /// an indirect ping and that node was suspected.
    pub fn indirect_ping_answered(
        &mut self,
        now: Uptime,
        relay: NodeId,
        ping: Serial,
    ) -> Option<NodeId> {
        let is_pinged = |node: &NodeId| self.all[usize::from(node.0)].indirect_ping == Some(ping);
        let node = self.watched.iter().copied().find(is_pinged)?;
        self.peer(node).detour.get_or_insert((relay, now));
        self.heard_by_detour(now, node).then_some(node)
    }

    /// Whether a call may go to `node`. Asking about a suspect gets it pinged.
    pub fn usable(&mut self, node: NodeId) -> bool {
        let peer = self.peer(node);
        peer.missed |= peer.suspected;
        !peer.suspected
    }

    /// Whether a call that could do without `node` should go through it.
    pub fn relays_well(&mut self, now: Uptime, node: NodeId) -> bool {
        let peer = self.peer(node);
        let is_prompt = peer.owed == 0
            || (peer.pinged.is_none() && now - peer.quiet_since < RELAY_SILENCE_TIMEOUT);
        is_prompt && now >= peer.avoided_until && peer.detour.is_none() && self.usable(node)
    }

    pub fn avoid_relay(&mut self, now: Uptime, relay: NodeId) {
        self.peer(relay).avoided_until = now + RELAY_BACKOFF;
    }

    /// The first usable node of `nodes`, going round from the one at `rotation`.
    pub fn pick(&mut self, nodes: &[NodeId], rotation: u64) -> Option<NodeId> {
        let (before, after) = nodes.split_at(rotation.checked_rem(nodes.len() as u64)? as usize);
        after.iter().chain(before).copied().find(|node| self.usable(*node))
    }

    pub fn tick(&mut self, now: Uptime) -> Findings {
        let mut findings = Findings::default();
        self.watched.retain(|&node| {
            let peer = &mut self.all[usize::from(node.0)];
            let is_relied_on = peer.owed > 0 || peer.detour.is_some();
            if is_relied_on && peer.pinged.is_some_and(|pinged| now - pinged >= PING_TIMEOUT) {
                findings.newly_suspected.push(node);
            }
            let is_calm = peer.owed == peer.probes && !peer.missed && peer.pinged.is_none();
            let quiet = if is_calm { PING_INTERVAL_IF_PROBED } else { PING_INTERVAL };
            if (peer.owed > 0 || peer.missed) && now - peer.quiet_since >= quiet {
                (peer.quiet_since, peer.missed) = (now, false);
                if *peer.pinged.get_or_insert(now) < now && peer.owed > 0 {
                    findings.overdue.push(node);
                }
                findings.to_ping.push(node);
            }
            if let Some((_, pinged)) = &mut peer.detour
                && now - *pinged >= DIRECT_PING_INTERVAL
            {
                // The detour is tested too, if no reply has come by it lately.
                (*pinged, peer.missed) = (now, true);
                findings.to_ping_directly.push(node);
            }
            peer.is_watched =
                peer.owed > 0 || peer.suspected || peer.pinged.is_some() || peer.detour.is_some();
            peer.is_watched
        });
        findings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_under_way_until_a_later_one_is_answered_or_their_node_falls_silent() {
        let (mut peers, node, now) = (Peers::default(), NodeId(2), Uptime::ZERO);
        let numbers = [(); 10].map(|()| peers.sent(now, node, false));
        assert_eq!(peers.under_way(now), 10);

        peers.settled(node, false);
        peers.answered(now, node, numbers[6]);
        assert_eq!(peers.under_way(now), 3, "the first six are stuck, not queued");
        assert_eq!(peers.under_way(now + PING_INTERVAL), 0);
    }
}
