//! What the router does about a node that owes replies and says nothing: it may have failed, or
//! only the link to it may have.

use rand::{RngExt, seq::IndexedRandom};
use tally_types::{
    Call, CallId, Forward, Key, NodeId, Position, RangeRequest, Request, Serial, Uptime,
};

use super::{Router, probing::PROBE_DEADLINE};
use crate::pending::{Owner, RequestState};

/// How many other replicas are asked about a silent node at once. One of them may be down too.
const WITNESSES: usize = 2;

impl<T> Router<T> {
    /// Pings `node`: directly, and also through others if it is suspected or has a detour.
    pub(super) fn ping(&mut self, node: NodeId) {
        self.ping_directly(node);
        let relays = match self.peers.detour(node) {
            Some(via) => vec![via],
            None if self.peers.is_suspected(node) => self.possible_detours(node),
            None => return,
        };
        let fresh = self.next_serial();
        let id = CallId::new(self.peers.indirect_ping(node, fresh), 0);
        let ping = Call { forward: Forward::To(node), ..Call::new(id, Request::Ping) };
        self.calls.extend(relays.into_iter().map(|relay| (relay, ping.clone())));
    }

    pub(super) fn ping_directly(&mut self, node: NodeId) {
        let id = CallId::new(self.next_serial(), 0);
        self.calls.push((node, Call::new(id, Request::Ping)));
    }

    /// Some nodes that share a range with `node`, and so keep a path to it. Home comes first.
    fn possible_detours(&mut self, node: NodeId) -> Vec<NodeId> {
        let mut voters = self.routes.iter().map(|route| &route.descriptor.voters);
        let mut others = voters.find(|it| it.contains(&node)).unwrap_or(&self.seeds).clone();
        let home = self.home.filter(|home| others.contains(home) && *home != node);
        others.retain(|it| *it != node && Some(*it) != home && self.peers.is_direct(*it));
        let first = self.rng.random_range(0..others.len().max(1));
        others.rotate_left(first);
        home.into_iter().chain(others).take(WITNESSES).collect()
    }

    /// Takes the answer to a ping. If `relay` passed the ping on, calls can go that way too.
    pub(super) fn ping_answered(&mut self, now: Uptime, relay: NodeId, ping: Serial) {
        if let Some(node) = self.peers.indirect_ping_answered(now, relay, ping) {
            self.resume_searches(now, node);
        }
    }

    /// Asks other replicas whether the silent `node` still leads a range that a call is waiting for.
    /// They answer as soon as it has a successor, which is sooner than pings can give it up.
    pub(super) fn look_for_successor(&mut self, now: Uptime, node: NodeId) {
        self.decode_first_copies_with(node);
        let owed = self.pending.iter().filter_map(|(serial, pending)| match pending.state {
            RequestState::Sent { to, version: Some(version), .. }
                if to == node && version.leader == Some(node) =>
            {
                Some((*serial, version.range, &pending.request))
            }
            _ => None,
        });
        let Some((_, range, request)) = owed.min_by_key(|(serial, ..)| *serial) else { return };
        let Some(route) = self.routes.get(range) else { return };
        self.silent_leaders.insert(node, range);
        if route.leader != Some(node) {
            return self.give_up_on_deposed(now);
        }
        let (key, at) = request.target();
        let position = Position { key: Key::new(key), at };
        let mut others = route.descriptor.voters.clone();
        others.retain(|other| *other != node && self.peers.is_direct(*other));
        for other in Vec::from_iter(others.sample(&mut self.rng, WITNESSES).copied()) {
            self.counters.probes += 1;
            let request = RangeRequest::Describe(position.clone()).into();
            let probe = self.enter(request, Owner::Probe(None), now + PROBE_DEADLINE, Some(other));
            self.dispatch(now, probe);
        }
    }

    /// Suspects each silent node that has turned out to have lost its lease.
    pub(super) fn give_up_on_deposed(&mut self, now: Uptime) {
        self.silent_leaders.retain(|node, _| self.peers.is_silent(*node));
        let deposed = self.silent_leaders.extract_if(.., |node, range| {
            self.routes.get(*range).is_some_and(|route| route.leader != Some(*node))
        });
        for (node, _) in Vec::from_iter(deposed) {
            self.suspect(now, node);
        }
    }

    /// Moves the calls that are with `node` elsewhere, and those that go through it.
    pub(super) fn suspect(&mut self, now: Uptime, node: NodeId) {
        let behind_it = self.peers.detoured_through(node);
        for node in behind_it.into_iter().chain([node]) {
            if self.peers.suspect(node) {
                self.recall(now, node, |_| true);
            }
        }
    }
}
