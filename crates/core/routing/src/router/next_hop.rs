//! Where a request's next copy goes.

use std::time::Duration;

use tally_types::{Forward, Key, NodeId, Position, Serial, Timestamp, Uptime};

use super::Router;
use crate::{
    peers::Peers,
    search::{RouteVersion, SearchTarget},
};

/// Requests that get through without a good route refresh the cache at this pace, and no faster.
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);

/// What to do with a request that is with no node.
pub(super) enum NextHop {
    /// Send it to this node, as the route of this version suggests.
    Direct(NodeId, Option<RouteVersion>),
    /// Send it through `relay`. The `guess` is where else it could go, if a leader is known at all.
    Relayed { relay: NodeId, guess: Option<NodeId>, version: Option<RouteVersion> },
    /// Have it wait in a search.
    Wait(SearchTarget, Option<RouteVersion>),
    /// Try again in a while.
    Sleep,
}

impl<T> Router<T> {
    pub(super) fn next_hop(&mut self, now: Uptime, serial: Serial) -> NextHop {
        let (pending, peers) =
            (self.pending.get_mut(&serial).expect("it is pending"), &mut self.peers);
        if let Some(node) = pending.only {
            return if peers.usable(node) { NextHop::Direct(node, None) } else { NextHop::Sleep };
        }
        let (key, at) = pending.request.target();
        let Some(route) = self.routes.find(key, at) else {
            // A router with a home is that node's own, or as good as, and its cache fills at once.
            let relay = (self.home.is_none() && pending.suits_relay(true) && pending.copies == 0)
                .then(|| {
                    self.relays.any_near(serial.rotation(), |node| peers.relays_well(now, node))
                });
            return match relay.flatten() {
                Some(relay) => NextHop::Relayed { relay, guess: None, version: None },
                None => NextHop::Wait(SearchTarget::gap(&self.routes, key, at), None),
            };
        };

        let version = RouteVersion::of(route);
        let is_blocked = self
            .searches
            .get(&SearchTarget::Leader(version.range))
            .is_some_and(|it| it.blocks_requests && !it.is_moot(peers));
        let leader = route.leader.filter(|leader| !is_blocked && peers.usable(*leader));
        let relay = (!is_blocked && pending.suits_relay(leader.is_none()))
            .then(|| self.relays.choose(now, route, leader, self.home, peers));
        let (relay, guess) =
            relay.flatten().map_or((None, None), |(relay, guess)| (Some(relay), guess));
        let follower = pending.next_follower(serial, route, leader.or(relay), self.home, peers);
        match (follower, relay, leader) {
            (None, Some(relay), _) => NextHop::Relayed { relay, guess, version: Some(version) },
            (Some(node), ..) | (None, None, Some(node)) => NextHop::Direct(node, Some(version)),
            (None, None, None) => NextHop::Wait(SearchTarget::Leader(version.range), Some(version)),
        }
    }

    /// Where the first copy of a request that suits relays goes, if nothing stands in its way: no
    /// search, suspicion or detour.
    #[inline(always)]
    pub(super) fn clear_way(
        &mut self,
        now: Uptime,
        key: &[u8],
        at: Timestamp,
    ) -> Option<(NodeId, Forward, RouteVersion)> {
        let route = self.routes.find(key, at)?;
        let version = RouteVersion::of(route);
        let is_sought = self.searches.contains_key(&SearchTarget::Leader(version.range));
        let leader = route.leader.filter(|it| !is_sought && self.peers.is_direct(*it))?;
        if !self.relays.are_used() {
            return Some((leader, Forward::No, version));
        }
        Some(match self.relays.choose(now, route, Some(leader), self.home, &mut self.peers) {
            Some((relay, guess)) => (relay, Forward::Try(guess?), version),
            None => (leader, Forward::No, version),
        })
    }

    /// Asks `node` for the routes around the request `serial`, unless it is too soon to ask again, or `try_pay`
    /// refuses. Nothing waits for the answer.
    pub(super) fn refresh_routes(
        &mut self,
        now: Uptime,
        node: NodeId,
        serial: Serial,
        try_pay: impl FnOnce(&mut Peers) -> bool,
    ) {
        if now < self.refresh_at || !try_pay(&mut self.peers) {
            return;
        }
        let Some(pending) = self.pending.get(&serial) else { return };
        let (key, at) = pending.request.target();
        self.refresh_at = now + REFRESH_INTERVAL;
        self.probe(now, None, node, Position { key: Key::new(key), at });
    }
}
