//! Tells a node that is slow to answer from one that has stopped, and both from one that
//! can be reached only through another node.

mod peer;

use std::{mem, time::Duration};

use tally_types::{NodeId, Serial, Uptime};

use self::peer::{Judgement, PING_INTERVAL, Peer};
use crate::{budget::Budget, lag::Lag};

/// A relay that owes replies gets no more calls after this much silence.
const RELAY_SILENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// A relay that has failed a call gets none for this long.
const RELAY_BACKOFF: Duration = Duration::from_secs(1);
/// A relay has failed a call if it has no answer this long after the leaseholder gave one directly.
const RELAYED_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);

/// A node that has answered none of its calls for this long is not working through a queue.
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(500);

/// When no node at all has been heard for this long after a ping, those that owe replies get no new calls.
const CUT_OFF_TIMEOUT: Duration = Duration::from_millis(450);

/// With more lag than this, pings are paid from the budget.
const MAX_LAG_FOR_FREE_PINGS: Duration = Duration::from_millis(250);

/// Whom to ping about a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ping {
    /// The node, over its own link.
    Direct,
    /// The node, through others.
    Indirect,
    /// Other nodes, to learn whether any answers.
    Others,
}

/// What a tick found.
#[derive(Debug, Default)]
pub(crate) struct Findings {
    pub pings: Vec<(NodeId, Ping)>,
    /// Nodes that have missed a ping.
    pub overdue: Vec<NodeId>,
    /// Those of them about which no other replica has been asked yet.
    pub unwitnessed: Vec<NodeId>,
    /// Nodes whose calls must go elsewhere, if they were sent by this time.
    pub given_up: Vec<(NodeId, Uptime)>,
    /// Nodes that are newly suspected, but no more than all others.
    pub unheard: Vec<NodeId>,
    /// One of those has been heard again.
    pub has_reunion: bool,
}

/// What a router, or all the routers of a pool, know of the nodes.
#[derive(Debug)]
pub(crate) struct Peers {
    /// Its answers cross no network, so they say nothing of the lag.
    home: Option<NodeId>,
    /// By id.
    all: Vec<Peer>,
    /// Those that owe replies or are in doubt, which are few however large the cluster.
    watched: Vec<NodeId>,
    given_up: Vec<(NodeId, Uptime)>,
    pub lag: Lag,
    pub budget: Budget,
}

impl Peers {
    pub fn new(home: Option<NodeId>) -> Self {
        let (all, watched, given_up, budget) = Default::default();
        Self { home, all, watched, given_up, lag: Lag::new(), budget }
    }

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
        if !mem::replace(&mut self.peer(node).is_watched, true) {
            self.watched.push(node);
        }
        self.peer(node)
    }

    /// A timeout that is meant for prompt answers, as long as it must be while all are late.
    #[inline]
    pub fn stretch(&self, timeout: Duration) -> Duration {
        timeout.max(self.lag.queueing() * 2)
    }

    pub fn try_probe(&mut self, now: Uptime) -> bool {
        self.budget.try_probe(now, self.lag.at(now))
    }

    pub fn try_resend(&mut self, now: Uptime) -> bool {
        self.budget.try_resend(now, self.lag.at(now))
    }

    /// The calls that are queued at nodes that are answering. One that a later call has overtaken
    /// is waiting for something of its own, such as a row, and says nothing about its node.
    pub fn under_way(&self, now: Uptime) -> usize {
        let peers = self.watched.iter().map(|node| &self.all[usize::from(node.0)]);
        let heard =
            peers.filter(|peer| !peer.is_silent() && now - peer.quiet_since < PING_INTERVAL);
        let answering = heard.filter(|peer| now - peer.progressed < PROGRESS_TIMEOUT);
        answering.map(|peer| u64::from(peer.owed).min(peer.sent - peer.answered) as usize).sum()
    }

    /// Returns the call's number.
    #[inline]
    pub fn sent(&mut self, now: Uptime, node: NodeId, is_probe: bool) -> u64 {
        let peer = self.watch(node);
        if (peer.owed == 0 || !is_probe && peer.owed == peer.probes) && !peer.is_silent() {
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

    /// Notes that `node` has replied to a call that left at `sent`.
    #[inline]
    pub fn timed(&mut self, now: Uptime, node: NodeId, sent: Uptime) {
        let peer = self.peer(node);
        peer.replied_through = peer.replied_through.max(sent);
        if Some(node) != self.home {
            self.lag.answered(now, node, sent);
        }
    }

    /// Whether `node` has replied to a call that was sent at this time or later. If it has not, it is pinged to find out.
    pub fn has_passed(&mut self, node: NodeId, time: Uptime) -> bool {
        let peer = self.peer(node);
        let has_passed = peer.replied_through >= time;
        peer.is_ping_wanted |= !has_passed && peer.last_ping() < time;
        has_passed
    }

    /// When `node` was last heard again, after a time when no node was.
    pub fn reunited_at(&mut self, node: NodeId) -> Option<Uptime> {
        self.peer(node).reunited_at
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
        if Some(node) != self.home {
            self.lag.heard(now);
        }
        let peer = self.peer(node);
        (peer.detour, peer.indirect_ping, peer.is_down) = (None, None, false);
        peer.heard(now)
    }

    /// Notes an answer that came through another node.
    pub fn heard_by_detour(&mut self, now: Uptime, node: NodeId) {
        self.peer(node).heard(now);
    }

    /// Suspects `node`, and those that are reached through it. Returns those of them that owe replies.
    pub fn suspect(&mut self, node: NodeId) -> Vec<NodeId> {
        let behind_it = self.detours().filter(|(_, via)| *via == node).map(|(node, _)| node);
        let mut nodes = Vec::from_iter(behind_it.chain([node]));
        nodes.retain(|node| {
            let peer = self.watch(*node);
            (peer.suspected, peer.detour) = (true, None);
            peer.owed > 0
        });
        nodes
    }

    /// As [`Self::suspect`], for a node whose connection has broken or was refused.
    pub fn disconnected(&mut self, node: NodeId) -> Vec<NodeId> {
        self.peer(node).is_down = true;
        if self.detour(node).is_some() { Vec::new() } else { self.suspect(node) }
    }

    /// Has the next tick tell a pool's other routers, if they have calls with this suspect.
    pub fn give_up_on(&mut self, now: Uptime, node: NodeId) {
        if self.peer(node).owed > 0 {
            self.given_up.push((node, now));
        }
    }

    pub fn is_suspected(&self, node: NodeId) -> bool {
        self.all.get(usize::from(node.0)).is_some_and(|peer| peer.suspected)
    }

    /// Whether the node has left a ping unanswered.
    pub fn is_silent(&mut self, node: NodeId) -> bool {
        self.peer(node).is_silent()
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

    pub fn pinged(&mut self, now: Uptime, node: NodeId, ping: Serial) {
        self.peer(node).pinged(now, ping);
    }

    /// How ill `node` would do to show whether any node answers. Each gets its turn.
    pub fn rank_as_reference(&mut self, node: NodeId) -> impl Ord + use<> {
        let (since, peer) = (self.lag.stalled_since(), self.peer(node));
        (Some(peer.last_ping()).filter(|at| Some(*at) >= since), peer.suspected)
    }

    /// The number for a ping of `node` through others, which is `fresh` unless it has one already.
    pub fn indirect_ping(&mut self, node: NodeId, fresh: Serial) -> Serial {
        *self.peer(node).indirect_ping.get_or_insert(fresh)
    }

    /// Takes an answer that no request awaits. If it is to a ping that `from` passed on, calls can go that way too. Returns the
    /// node at the end of that way, if it was suspected.
    pub fn ping_answered(&mut self, now: Uptime, from: NodeId, ping: Serial) -> Option<NodeId> {
        if let Some(sent) = self.peer(from).ping_sent_at(ping) {
            self.timed(now, from, sent);
            return None;
        }
        let is_pinged = |node: &NodeId| self.all[usize::from(node.0)].indirect_ping == Some(ping);
        let node = self.watched.iter().copied().find(is_pinged)?;
        self.peer(node).detour.get_or_insert((from, now));
        self.peer(node).heard(now).then_some(node)
    }

    /// Whether a call may go to `node`. Asking about a suspect gets it pinged.
    pub fn usable(&mut self, node: NodeId) -> bool {
        let peer = self.peer(node);
        peer.missed |= peer.suspected;
        !peer.suspected
    }

    /// Whether a call that could do without `node` should go through it.
    pub fn relays_well(&mut self, now: Uptime, node: NodeId) -> bool {
        let (timeout, is_stalled) =
            (self.stretch(RELAY_SILENCE_TIMEOUT), self.lag.stalled_since().is_some());
        let peer = self.peer(node);
        if let Some((_, due)) = peer.awaited_answer.take_if(|(_, due)| now >= *due) {
            peer.avoided_until = peer.avoided_until.max(due + RELAY_BACKOFF);
        }
        let is_prompt =
            peer.owed == 0 || is_stalled || (!peer.is_silent() && now - peer.quiet_since < timeout);
        is_prompt && now >= peer.avoided_until && peer.detour.is_none() && self.usable(node)
    }

    pub fn avoid_relay(&mut self, now: Uptime, relay: NodeId) {
        self.peer(relay).avoided_until = now + RELAY_BACKOFF;
    }

    /// Avoids `relay` unless it soon replies about this request, which its leaseholder has just answered.
    pub fn await_relay(&mut self, now: Uptime, relay: NodeId, request: Serial) {
        let due = now + self.stretch(RELAYED_ANSWER_TIMEOUT);
        self.peer(relay).awaited_answer.get_or_insert((request, due));
    }

    /// Takes any reply about a request that has ended.
    pub fn replied_late(&mut self, from: NodeId, request: Serial) {
        self.peer(from).awaited_answer.take_if(|(awaited, _)| *awaited == request);
    }

    /// The first usable node of `nodes`, going round from the one at `rotation`.
    pub fn pick(&mut self, nodes: &[NodeId], rotation: u64) -> Option<NodeId> {
        let (before, after) = nodes.split_at(rotation.checked_rem(nodes.len() as u64)? as usize);
        after.iter().chain(before).copied().find(|node| self.usable(*node))
    }

    pub fn tick(&mut self, now: Uptime) -> Findings {
        self.budget.tick(now);
        let mut findings =
            Findings { given_up: mem::take(&mut self.given_up), ..Default::default() };
        findings.pings.extend(self.lag.measure(now, PING_INTERVAL).map(|it| (it, Ping::Direct)));
        findings.pings.extend(self.lag.take_due_question(now).map(|it| (it, Ping::Others)));
        for index in 0..self.watched.len() {
            self.examine(now, self.watched[index], &mut findings);
        }
        self.watched.retain(|node| {
            let peer = &mut self.all[usize::from(node.0)];
            peer.is_watched = peer.is_relied_on() || peer.suspected || peer.is_silent();
            peer.is_watched
        });
        findings.unwitnessed.clone_from(&findings.overdue);
        findings
    }

    fn examine(&mut self, now: Uptime, node: NodeId, findings: &mut Findings) {
        let is_remote = Some(node) != self.home;
        let is_cut_off = is_remote && self.lag.cut_off_for(now) >= self.stretch(CUT_OFF_TIMEOUT);
        let peer = &mut self.all[usize::from(node.0)];
        if is_cut_off && peer.owed > 0 && !mem::replace(&mut peer.suspected, true) {
            peer.is_unheard = true;
            findings.unheard.push(node);
        }
        if !peer.suspected && mem::take(&mut peer.is_unheard) {
            (peer.reunited_at, findings.has_reunion) = (Some(now), true);
        }
        let lag = if is_remote { self.lag.at(now) } else { Duration::ZERO };
        let is_late = lag > MAX_LAG_FOR_FREE_PINGS;
        // The ping of a node that is down shows at once when a whole cluster is back.
        let is_free = !is_late || peer.is_down && self.lag.queueing() <= MAX_LAG_FOR_FREE_PINGS;
        let try_pay = || is_free || self.budget.try_probe(now, lag);
        let judgement = peer.judge(now, is_remote.then_some(&self.lag), try_pay);
        if is_remote && peer.awaits_comparison(&self.lag) {
            self.lag.ask(now, node);
        }
        let is_link_due = peer.take_direct_ping(now);
        if judgement == Judgement::Overdue && peer.owed > 0 {
            findings.overdue.push(node);
        }
        // Its last ping may have been lost while no node was heard.
        let may_be_back = peer.is_unheard
            && self.lag.stalled_since().is_none()
            && now - peer.last_ping() > PING_INTERVAL;
        let is_wanted = mem::take(&mut peer.is_ping_wanted) || may_be_back && peer.owed > 0;
        if judgement == Judgement::Stopped {
            findings.given_up.extend(self.suspect(node).into_iter().map(|node| (node, now)));
        }
        if judgement != Judgement::None || is_link_due || is_wanted && self.try_probe(now) {
            findings.pings.push((node, Ping::Direct));
        }
        if judgement != Judgement::None
            && !self.is_direct(node)
            && self.lag.stalled_since().is_none()
            && (!is_late || self.try_probe(now))
        {
            findings.pings.push((node, Ping::Indirect));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_under_way_until_a_later_one_is_answered_or_their_node_falls_silent() {
        let (mut peers, node, now) = (Peers::new(None), NodeId(2), Uptime::ZERO);
        let numbers = [(); 10].map(|()| peers.sent(now, node, false));
        assert_eq!(peers.under_way(now), 10);

        peers.settled(node, false);
        peers.answered(now, node, numbers[6]);
        assert_eq!(peers.under_way(now), 3, "the first six are stuck, not queued");
        assert_eq!(peers.under_way(now + PING_INTERVAL), 0);
    }
}
