//! Passing calls on to a leaseholder, so that their senders need not each send it packets.
//!
//! A relay and the leaseholder share the range, so frames go between them anyway. The relay gives
//! each call an id of its own, and remembers whose it was. It never tries twice: whatever goes
//! wrong, the caller is told, and goes to the leaseholder directly.
//!
//! The relay goes by what its own replica knows, so a change of leader is nothing that callers need
//! learn. If a caller has no guess at the leader, the relay keeps its call through an election. If
//! a client has no route either, it calls any node, which passes the call to the right relay.
//!
//! A caller whose link to some node is broken uses a relay too, and names that node.
//!
//! A client counts on each copy of a write arriving at most once, while frames may be repeated. So
//! the leaseholder keeps a [`ReplayWindow`] of each relay's ids.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tally_txn::{Caller, Origin};
use tally_types::{
    Call, CallId, DataRequest, Forward, Map, NodeId, Overload, RangeId, Rejection, Reply, Request,
    Suitability, Uptime, testhooks::reached,
};

use super::Node;
use crate::net::replay_window::ReplayWindow;

/// The tag of the node's own router. Calls with any other are ones that it passed on.
pub(super) const OWN_TAG: u16 = 0;
/// A peer that shares a range is heard at every heartbeat. After this long it may be gone.
const PEER_TIMEOUT: Duration = Duration::from_millis(250);
/// A dead peer's last frames can arrive this long after its connection is seen to break.
const LATE_FRAME_WINDOW: Duration = Duration::from_millis(20);
/// By then the caller has sent the call again.
const RELAYED_CALL_TIMEOUT: Duration = Duration::from_millis(2500);
/// A scan's caller takes a late answer, and the next copy may be no quicker.
const RELAYED_SCAN_TIMEOUT: Duration = Duration::from_secs(30);
/// Calls that one leaseholder may leave unanswered. Beyond that, callers go to the leaseholder's
/// own admission queue, which can refuse them.
const MAX_OWED: u32 = 1 << 14;

/// Calls are kept for a range that has had no leader for less than this, which outlasts an
/// election.
const ELECTION_WAIT_TIMEOUT: Duration = Duration::from_millis(1600);
const MAX_KEPT: usize = 1 << 15;

#[derive(Debug)]
struct Passed {
    caller: Caller,
    to: NodeId,
    at: Uptime,
    is_scan: bool,
}

#[derive(Debug, Default)]
struct Neighbour {
    /// `None` once its connection has broken, or it has fallen silent.
    heard: Option<Uptime>,
    /// Frames that come before this do not show that it is back.
    gone_until: Uptime,
    owed: u32,
}

#[derive(Debug)]
pub(super) struct Relay {
    /// The id of the first of `passed`. The rest follow in order, and are `None` once answered.
    first: CallId,
    passed: VecDeque<Option<Passed>>,
    /// The scans that are too old for `passed`.
    slow_scans: Vec<(CallId, Passed)>,
    neighbours: Map<NodeId, Neighbour>,
    /// The ids taken from each incarnation of each relay.
    taken: Map<(NodeId, u64), ReplayWindow>,
    /// Calls that wait for their range's next leader, and how many there are.
    kept: BTreeMap<RangeId, Vec<(Caller, Request)>>,
    kept_count: usize,
}

impl Relay {
    /// Ids start at a number drawn from `seed`, so that a reply to an earlier incarnation never
    /// matches.
    pub fn new(seed: u64) -> Self {
        let (passed, slow_scans, neighbours, taken, kept, kept_count) = Default::default();
        let first = CallId::first_relayed(seed);
        Self { first, passed, slow_scans, neighbours, taken, kept, kept_count }
    }

    pub fn heard(&mut self, now: Uptime, peer: NodeId) {
        let neighbour = self.neighbours.entry(peer).or_default();
        neighbour.heard = (now >= neighbour.gone_until).then_some(now);
    }

    /// Whether a peer can take a call, and has been heard since this time.
    fn reaches(&self, peer: NodeId, since: Uptime) -> bool {
        self.neighbours.get(&peer).is_some_and(|it| it.heard >= Some(since) && it.owed < MAX_OWED)
    }

    fn settle(&mut self, index: usize) -> Option<Caller> {
        let Passed { caller, to, .. } = self.passed.get_mut(index)?.take()?;
        self.neighbours.entry(to).or_default().owed -= 1;
        Some(caller)
    }

    fn settle_slow_scans(&mut self, is_over: impl Fn(CallId, &Passed) -> bool) -> Vec<Caller> {
        let over = self.slow_scans.extract_if(.., |(id, passed)| is_over(*id, passed));
        over.map(|(_, Passed { caller, to, .. })| {
            self.neighbours.entry(to).or_default().owed -= 1;
            caller
        })
        .collect()
    }
}

/// What a relay can do about a call for one of its own ranges.
enum Hop {
    /// Its replica leads.
    Here,
    To(NodeId),
    /// Wait for the election.
    Soon,
    Nowhere,
}

impl Node {
    /// Takes a call in a frame from that `incarnation` of a peer. `is_for_us` says that the frame
    /// was made for this incarnation of this node, so that no earlier incarnation can have taken
    /// it.
    pub(super) fn take_peers_call(
        &mut self,
        from: NodeId,
        incarnation: u64,
        is_for_us: bool,
        call: Call,
    ) {
        let origin = Origin::Node(from);
        if call.id.tag() == OWN_TAG {
            return self.take_call(origin, call);
        }
        let (caller, taken) =
            (Caller::of(origin, &call), self.relay.taken.entry((from, incarnation)).or_default());
        if call.request.is_decision() {
            self.take_call(origin, call);
        } else if !is_for_us || !taken.take(call.id) {
            reached("relayed call may be a duplicate");
            self.reject(caller, Rejection::Interrupted(Vec::new()));
        } else {
            match self.is_saturated() {
                true => self.reject(caller, Rejection::Overloaded(Overload::EngineBacklog)),
                false if call.forward == Forward::No => self.serve_relayed(caller, call.request),
                false => self.take_call(origin, call),
            }
        }
    }

    /// Takes a reply in a frame.
    pub(super) fn take_reply(&mut self, from: NodeId, Reply { id, result }: Reply) {
        if id.tag() == OWN_TAG {
            return self.router.receive(self.host.uptime, from, Reply { id, result });
        }
        let caller = (id.since(self.relay.first).and_then(|index| self.relay.settle(index)))
            .or_else(|| self.relay.settle_slow_scans(|scan, _| scan == id).pop());
        if let Some(Caller { origin, id, .. }) = caller {
            if let Err(Rejection::Redirect(routes)) = &result {
                routes.iter().for_each(|route| self.router.learn(route.clone()));
            }
            // The reply has already been through commit wait, at the leaseholder.
            self.deliver(origin, Reply { id, result });
        }
    }

    /// Finds the next hop for a call. `guess` is where to try, if this node knows no better.
    pub(super) fn pass_on(&mut self, caller: Caller, request: Request, guess: Option<NodeId>) {
        let (key, at) = request.target();
        // A decision has no answer, so there is no telling its sender to take it elsewhere.
        let last_resort = guess.filter(|_| request.is_decision());
        let range = self.replicas.layout().find(key, at);
        match (range, range.map_or(Hop::Nowhere, |range| self.hop(range, guess)), last_resort) {
            (_, Hop::Here, _) => self.serve_relayed(caller, request),
            (_, Hop::To(to), _) | (_, _, Some(to)) => {
                self.forward(caller, request, to, Forward::No)
            }
            (Some(range), Hop::Soon, _) if self.relay.kept_count < MAX_KEPT => {
                reached("relayed call kept");
                self.relay.kept.entry(range).or_default().push((caller, request));
                self.relay.kept_count += 1;
            }
            (Some(_), ..) => {
                reached("relay declined");
                self.reject(caller, Rejection::Unavailable);
            }
            (None, ..) => match self.relay_for(caller, &request).filter(|_| guess.is_none()) {
                Some(relay) => {
                    reached("call guided");
                    self.forward(caller, request, relay, Forward::Anywhere);
                }
                None => self.answer_without_replica(caller, request),
            },
        }
    }

    fn hop(&self, range: RangeId, guess: Option<NodeId>) -> Hop {
        let Some(replica) = self.replica(range) else { return Hop::Nowhere };
        let mut leaders = replica.leader().into_iter().chain(guess);
        match leaders.find(|it| *it == self.host.id || self.relay.reaches(*it, Uptime::ZERO)) {
            Some(leader) if leader == self.host.id => Hop::Here,
            _ if !self.is_fit_to_relay() => Hop::Nowhere,
            Some(leader) => Hop::To(leader),
            // A caller with a guess should try that, in case it is this node that is cut off.
            None if guess.is_none()
                && replica.leaderless_for(&self.host) < ELECTION_WAIT_TIMEOUT
                && self.reaches_majority(&replica.descriptor().voters) =>
            {
                Hop::Soon
            }
            None => Hop::Nowhere,
        }
    }

    /// A node that is only far is still the nearest for the callers in its zone.
    fn is_fit_to_relay(&self) -> bool {
        let is_slow = matches!(self.host.suitability, Suitability::Slow | Suitability::Probation);
        self.host.wants_leases() && !is_slow
    }

    /// Whether most of `voters` answer this node. If not, it may never hear how their election ended.
    fn reaches_majority(&self, voters: &[NodeId]) -> bool {
        let answers = |it: &&NodeId| **it == self.host.id || self.relay.reaches(**it, Uptime::ZERO);
        voters.iter().filter(answers).count() * 2 > voters.len()
    }

    /// The relay for a client's request that the node has no replica for. Only nodes that are in
    /// steady contact will do, so under light load, when a redirect costs little, there is none.
    fn relay_for(&self, caller: Caller, request: &Request) -> Option<NodeId> {
        let ((key, at), lately) = (request.target(), self.host.uptime - PEER_TIMEOUT / 2);
        let route = self.router.routes().find(key, at)?;
        let relay = self
            .router
            .relays()
            .nearest(&route.descriptor.voters, |voter| self.relay.reaches(voter, lately));
        relay.filter(|_| matches!(caller.origin, Origin::Client(_)) && self.is_fit_to_relay())
    }

    fn forward(&mut self, caller: Caller, request: Request, to: NodeId, forward: Forward) {
        let Relay { first, passed, neighbours, .. } = &mut self.relay;
        let mut id = CallId::UNAWAITED;
        if !request.is_decision() {
            neighbours.entry(to).or_default().owed += 1;
            id = first.plus(passed.len());
            let is_scan =
                matches!(request, Request::Data(DataRequest::Scan { .. }) | Request::Follow(_));
            passed.push_back(Some(Passed { caller, to, at: self.host.uptime, is_scan }));
        }
        reached("call relayed");
        self.counters.relayed += 1;
        self.outbox.to(to).calls.push(Call {
            id,
            request,
            forward,
            waited_millis: caller.waited_millis,
        });
    }

    /// Lets go of the calls whose range has a leader again, or is not going to have one soon.
    fn release_kept(&mut self) {
        let ranges = self.relay.kept.keys().copied();
        let due: Vec<_> = ranges.filter(|it| !matches!(self.hop(*it, None), Hop::Soon)).collect();
        for range in due {
            for (caller, request) in self.relay.kept.remove(&range).unwrap_or_default() {
                self.relay.kept_count -= 1;
                self.pass_on(caller, request, None);
            }
        }
    }

    /// Passes a call on to `to`, for a caller that cannot reach that node itself.
    pub(super) fn pass_to(&mut self, caller: Caller, request: Request, to: NodeId) {
        if to == self.host.id {
            self.serve_relayed(caller, request);
        } else if self.relay.reaches(to, Uptime::ZERO) {
            reached("call took a detour");
            self.forward(caller, request, to, Forward::No);
        } else {
            self.reject(caller, Rejection::Unavailable);
        }
    }

    /// Passes no more calls to a peer, until it is heard again.
    pub(super) fn give_up_on(&mut self, peer: NodeId) {
        let Some(neighbour) = self.relay.neighbours.get_mut(&peer) else { return };
        (neighbour.heard, neighbour.gone_until) = (None, self.host.uptime + LATE_FRAME_WINDOW);
        self.interrupt_relayed_calls(peer);
    }

    /// Tells the callers whose calls a peer may never answer.
    pub(super) fn interrupt_relayed_calls(&mut self, peer: NodeId) {
        let is_owed = self.relay.neighbours.get(&peer).is_some_and(|it| it.owed > 0);
        let count = if is_owed { self.relay.passed.len() } else { 0 };
        for index in 0..count {
            if self.relay.passed[index].as_ref().is_some_and(|passed| passed.to == peer)
                && let Some(caller) = self.relay.settle(index)
            {
                reached("relayed call interrupted");
                self.reject(caller, Rejection::Interrupted(Vec::new()));
            }
        }
        for caller in self.relay.settle_slow_scans(|_, scan| scan.to == peer) {
            self.reject(caller, Rejection::Interrupted(Vec::new()));
        }
    }

    pub(super) fn tick_relay(&mut self) {
        self.release_kept();
        let (now, relay) = (self.host.uptime, &mut self.relay);
        let is_done =
            |it: &Option<Passed>| it.as_ref().is_none_or(|it| now - it.at > RELAYED_CALL_TIMEOUT);
        while relay.passed.front().is_some_and(is_done) {
            let scan = relay.passed[0].take_if(|it| it.is_scan);
            relay.slow_scans.extend(scan.map(|scan| (relay.first, scan)));
            relay.settle(0);
            relay.passed.pop_front();
            relay.first = relay.first.plus(1);
        }
        relay.settle_slow_scans(|_, scan| now - scan.at > RELAYED_SCAN_TIMEOUT);
        let is_silent = |it: &Neighbour| it.heard.is_some_and(|heard| now - heard > PEER_TIMEOUT);
        let silent = relay.neighbours.iter().filter(|(_, neighbour)| is_silent(neighbour));
        for peer in silent.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.give_up_on(peer);
        }
    }
}
