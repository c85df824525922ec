//! What the router does about a node that owes replies and says nothing: it may have failed, or
//! only the link to it may have.

use std::collections::BTreeSet;

use rand::{RngExt, seq::IndexedRandom};
use tally_types::{Call, CallId, Forward, Key, NodeId, Position, Request, Uptime};

use super::Router;
use crate::{
    peers::{Findings, Ping},
    pending::RequestState,
};

/// How many other nodes are asked about a silent node at once. One of them may be down too.
const WITNESSES: usize = 2;

impl<T> Router<T> {
    /// Does what is due for this router's own calls.
    pub(super) fn leave_silent_nodes(&mut self, now: Uptime, findings: &mut Findings) {
        let has_home = self.home.is_some();
        for &(node, since) in &findings.given_up {
            let is_old = |state| matches!(state, RequestState::Sent { at, .. } if at <= since);
            self.recall(now, node, |pending| is_old(pending.state));
        }
        for &node in findings.unheard.iter().filter(|_| has_home) {
            // The caller's home may be able to answer these. All others wait where they are.
            let routes = self.routes.iter().map(|route| &route.descriptor);
            let at_home =
                routes.filter(|it| self.home.is_some_and(|home| it.voters.contains(&home)));
            let at_home = BTreeSet::from_iter(at_home.map(|it| it.id));
            self.recall(now, node, |pending| match pending.state {
                RequestState::Sent { version: Some(version), .. } => {
                    pending.suits_followers() && at_home.contains(&version.range)
                }
                _ => false,
            });
        }
        for &node in &findings.overdue {
            if self.recall(now, node, |pending| pending.relayed) > 0 {
                self.peers.avoid_relay(now, node);
            }
        }
        findings.unwitnessed.retain(|node| !self.look_for_successor(now, *node));
    }

    /// Whether it knows the nodes that such a ping had best go to.
    pub(crate) fn can_send(&self, node: NodeId, ping: Ping) -> bool {
        ping == Ping::Direct || self.neighbours(node).is_some()
    }

    pub(crate) fn ping(&mut self, now: Uptime, node: NodeId, ping: Ping) {
        match ping {
            Ping::Direct => self.ping_directly(now, node),
            Ping::Indirect => self.ping_indirectly(node),
            Ping::Others => {
                self.references(node).into_iter().for_each(|other| self.ping_directly(now, other));
            }
        }
    }

    fn ping_directly(&mut self, now: Uptime, node: NodeId) {
        let serial = self.next_serial();
        self.peers.pinged(now, node, serial);
        self.counters.pings += 1;
        self.calls.push((node, Call::new(CallId::new(serial, 0), Request::Ping)));
    }

    fn ping_indirectly(&mut self, node: NodeId) {
        let relays = match self.peers.detour(node) {
            Some(via) => vec![via],
            None => self.possible_detours(node),
        };
        let fresh = self.next_serial();
        let id = CallId::new(self.peers.indirect_ping(node, fresh), 0);
        let ping = Call { forward: Forward::To(node), ..Call::new(id, Request::Ping) };
        self.counters.pings += relays.len() as u64;
        self.calls.extend(relays.into_iter().map(|relay| (relay, ping.clone())));
    }

    /// The voters of some range of `node`. They keep a path to it, and are in other zones.
    fn neighbours(&self, node: NodeId) -> Option<&Vec<NodeId>> {
        self.routes.iter().map(|route| &route.descriptor.voters).find(|it| it.contains(&node))
    }

    /// Some nodes through which `node` may be reached. Home comes first.
    fn possible_detours(&mut self, node: NodeId) -> Vec<NodeId> {
        let mut others = self.neighbours(node).unwrap_or(&self.seeds).clone();
        let home = self.home.filter(|home| others.contains(home) && *home != node);
        others.retain(|it| *it != node && Some(*it) != home && self.peers.is_direct(*it));
        let first = self.rng.random_range(0..others.len().max(1));
        others.rotate_left(first);
        home.into_iter().chain(others).take(WITNESSES).collect()
    }

    /// The nodes to compare the silent `node` with. It gets its own turn too, in case its ping was lost.
    fn references(&mut self, node: NodeId) -> Vec<NodeId> {
        let (before, after) = self.seeds.split_at(self.rng.random_range(0..=self.seeds.len()));
        let neighbours = self.neighbours(node).into_iter().flatten();
        let mut nodes =
            Vec::from_iter(neighbours.chain(after).chain(before).copied().chain([node]));
        let mut seen = BTreeSet::from_iter(self.home);
        nodes.retain(|it| seen.insert(*it));
        nodes.sort_by_cached_key(|it| self.peers.rank_as_reference(*it));
        nodes.truncate(WITNESSES);
        nodes
    }

    /// Asks other replicas whether the silent `node` still leads a range that a call is waiting for.
    /// They answer as soon as it has a successor, which is sooner than pings can give it up. Returns whether there is such a call.
    fn look_for_successor(&mut self, now: Uptime, node: NodeId) -> bool {
        self.decode_first_copies_with(node);
        let owed = self.pending.iter().filter_map(|(serial, pending)| match pending.state {
            RequestState::Sent { to, version: Some(version), .. }
                if to == node && version.leader == Some(node) =>
            {
                Some((*serial, version.range, &pending.request))
            }
            _ => None,
        });
        let Some((_, range, request)) = owed.min_by_key(|(serial, ..)| *serial) else {
            return false;
        };
        let Some(route) = self.routes.get(range) else { return false };
        self.silent_leaders.insert(node, range);
        if route.leader != Some(node) {
            self.give_up_on_deposed(now);
            return true;
        }
        let (key, at) = request.target();
        let position = Position { key: Key::new(key), at };
        let mut others = route.descriptor.voters.clone();
        others.retain(|other| *other != node && self.peers.is_direct(*other));
        for other in Vec::from_iter(others.sample(&mut self.rng, WITNESSES).copied()) {
            self.probe(now, None, other, position.clone());
        }
        true
    }

    /// Suspects each silent node that has turned out to have lost its lease.
    pub(super) fn give_up_on_deposed(&mut self, now: Uptime) {
        self.silent_leaders.retain(|node, _| self.peers.is_silent(*node));
        let deposed = self.silent_leaders.extract_if(.., |node, range| {
            self.routes.get(*range).is_some_and(|route| route.leader != Some(*node))
        });
        for (node, _) in Vec::from_iter(deposed) {
            for node in self.peers.suspect(node) {
                self.resend(now, node);
                self.peers.give_up_on(now, node);
            }
        }
    }
}
