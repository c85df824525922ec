//! Passing calls on to a leaseholder, so that their senders need not each send it packets.
//!
//! A relay and the leaseholder share the range, so frames go between them anyway. The relay gives
//! each call an id of its own, and remembers whose it was. It never tries twice: whatever goes
//! wrong, the caller is told, and goes to the leaseholder directly.
//!
//! A client counts on each copy of a write arriving at most once, while frames may be repeated. So
//! the leaseholder takes each relay's ids only in rising order.

use std::{collections::VecDeque, time::Duration};

use tally_routing::tag_of;
use tally_txn::{Caller, Origin};
use tally_types::{Call, Map, NodeId, Rejection, Reply, Request, Uptime, probe::reached};

use super::Node;

/// The tag of the node's own router. Calls with any other are ones that it passed on.
pub(super) const OWN_TAG: u16 = 0;
/// The id of a verdict that is passed on. It is no other call's, since a verdict can be rejected.
const UNAWAITED: u64 = 1 << 62;
/// A peer that shares a range is heard at every beat. After this long it may be gone.
const SILENCE: Duration = Duration::from_millis(250);
/// By then the caller has sent the call again.
const FORGET_AFTER: Duration = Duration::from_millis(2500);
/// Calls that one leaseholder may owe. Beyond that, callers join its own queue, which can refuse them.
const MOST_OWED: u32 = 1 << 14;

#[derive(Debug)]
struct Passed {
    caller: Caller,
    to: NodeId,
    at: Uptime,
}

#[derive(Debug, Default)]
struct Neighbour {
    /// `None` once its connection has broken, or it has fallen silent.
    heard: Option<Uptime>,
    owed: u32,
}

#[derive(Debug)]
pub(super) struct Relay {
    /// The id of the first of `passed`. The rest follow in order, and are `None` once answered.
    first: u64,
    passed: VecDeque<Option<Passed>>,
    neighbours: Map<NodeId, Neighbour>,
    /// The highest id taken from each run of each relay.
    taken: Map<(NodeId, u64), u64>,
}

impl Relay {
    /// Ids start at a place drawn from `seed`, so that a reply to an earlier run never matches.
    pub fn new(seed: u64) -> Self {
        let (passed, neighbours, taken) = Default::default();
        Self { first: 1 << 63 | seed >> 2, passed, neighbours, taken }
    }

    pub fn heard(&mut self, now: Uptime, peer: NodeId) {
        self.neighbours.entry(peer).or_default().heard = Some(now);
    }

    fn settle(&mut self, place: usize) -> Option<Caller> {
        let Passed { caller, to, .. } = self.passed.get_mut(place)?.take()?;
        self.neighbours.entry(to).or_default().owed -= 1;
        Some(caller)
    }
}

impl Node {
    /// Takes a call from a client, or from another node's own router.
    pub(super) fn take_call(&mut self, origin: Origin, Call { id, request, onward }: Call) {
        let caller = Caller { origin, id };
        match onward.filter(|to| *to != self.host.id) {
            None => self.call(caller, request),
            Some(to) => self.pass_on(caller, request, to),
        }
    }

    /// Takes a call in a frame from the run `life` of a peer. `is_for_us` says that the frame was
    /// made for this run of this node, so that no earlier one can have taken it.
    pub(super) fn take_peers_call(&mut self, from: NodeId, life: u64, is_for_us: bool, call: Call) {
        let origin = Origin::Node(from);
        if tag_of(call.id) == OWN_TAG {
            return self.take_call(origin, call);
        }
        let (caller, taken) =
            (Caller { origin, id: call.id }, self.relay.taken.entry((from, life)).or_default());
        if matches!(call.request, Request::Resolve { .. }) {
            self.call(caller, call.request);
        } else if call.id <= *taken || !is_for_us {
            reached("relayed call out of order");
            self.reject(caller, Rejection::Interrupted(Vec::new()));
        } else {
            *taken = call.id;
            match self.is_swamped() {
                true => self.reject(caller, Rejection::Overloaded),
                false => self.call(caller, call.request),
            }
        }
    }

    /// Takes a reply in a frame.
    pub(super) fn take_reply(&mut self, from: NodeId, Reply { id, result }: Reply) {
        if tag_of(id) == OWN_TAG {
            return self.router.receive(self.host.uptime, from, Reply { id, result });
        }
        let place = usize::try_from(id.wrapping_sub(self.relay.first)).ok();
        if let Some(Caller { origin, id }) = place.and_then(|place| self.relay.settle(place)) {
            // It has been through the leaseholder's gate.
            self.deliver(origin, Reply { id, result });
        }
    }

    fn pass_on(&mut self, caller: Caller, request: Request, to: NodeId) {
        let Relay { first, passed, neighbours, .. } = &mut self.relay;
        let mut id = UNAWAITED;
        // A verdict has no answer, so there is no telling its sender to take it elsewhere.
        if !matches!(request, Request::Resolve { .. }) {
            let ready = |it: &&mut Neighbour| it.heard.is_some() && it.owed < MOST_OWED;
            let neighbour = neighbours.get_mut(&to).filter(ready);
            let Some(neighbour) = neighbour.filter(|_| self.host.wants_leases()) else {
                reached("relay declined");
                return self.reject(caller, Rejection::Unavailable);
            };
            neighbour.owed += 1;
            id = *first + passed.len() as u64;
            passed.push_back(Some(Passed { caller, to, at: self.host.uptime }));
        }
        reached("call relayed");
        self.counters.relayed += 1;
        self.post.to(to).calls.push(Call::new(id, request));
    }

    /// Tells the callers whose calls a peer may never answer.
    pub(super) fn give_up_on(&mut self, peer: NodeId) {
        let Some(neighbour) = self.relay.neighbours.get_mut(&peer) else { return };
        neighbour.heard = None;
        let places = if neighbour.owed > 0 { self.relay.passed.len() } else { 0 };
        for place in 0..places {
            if self.relay.passed[place].as_ref().is_some_and(|passed| passed.to == peer)
                && let Some(caller) = self.relay.settle(place)
            {
                reached("relayed call interrupted");
                self.reject(caller, Rejection::Interrupted(Vec::new()));
            }
        }
    }

    pub(super) fn tick_relay(&mut self) {
        let (now, relay) = (self.host.uptime, &mut self.relay);
        let is_done = |it: &Option<Passed>| it.as_ref().is_none_or(|it| now - it.at > FORGET_AFTER);
        while relay.passed.front().is_some_and(is_done) {
            relay.settle(0);
            relay.passed.pop_front();
            relay.first += 1;
        }
        let is_silent = |it: &Neighbour| it.heard.is_some_and(|heard| now - heard > SILENCE);
        let silent = relay.neighbours.iter().filter(|(_, neighbour)| is_silent(neighbour));
        for peer in silent.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.give_up_on(peer);
        }
    }
}
