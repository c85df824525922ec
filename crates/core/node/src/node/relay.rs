//! Passing calls on to a leaseholder, so that their senders need not each send it packets.
//!
//! A relay and the leaseholder share the range, so frames go between them anyway. The relay sends
//! calls in [parcels](crate::net::parcel), and remembers whose they were. It never tries twice: whatever
//! goes wrong, the caller is told, and goes to the leaseholder directly.
//!
//! Most parcels are filled by the sessions' threads, by a [`SortingPlan`] that says who leads each range.
//! The leaseholder sorts their strong reads and plain commits into lists, and admits their calls as it does its own clients'.
//! Rows and records come back [packed](PackedReplies), and the relay changes only their ids.
//!
//! The relay goes by what its own replica knows, so a change of leader is nothing that callers need
//! learn. If a caller has no guess at the leader, the relay keeps its call through an election. If
//! a client has no route either, it calls any node, which passes the call to the right relay.
//!
//! A caller whose link to some node is broken uses a relay too, and names that node.
//!
//! A client counts on each copy of a write arriving at most once, while frames may be repeated. So
//! the leaseholder keeps a [`ReplayWindow`] of each relay's parcels.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use tally_range::{Host, Replica};
use tally_routing::Relays;
use tally_txn::{Caller, Origin};
use tally_types::{
    Call, Forward, Map, NodeId, PackedReplies, RangeId, Rejection, Reply, Request, Suitability,
    Uptime, testhooks::reached,
};

use super::Node;
use crate::{
    CallSorter, OpenParcel, SortingPlan,
    admission::queue::Applicant,
    net::{
        outbox::Outbox,
        parcel::{Packer, Parcel, Sender},
        passed::PassedCalls,
        replay_window::ReplayWindow,
    },
    replicas::table::ReplicaTable,
    sorting::Way,
};

/// The tag of the node's own router. Calls with any other are ones that it passed on.
pub(super) const OWN_TAG: u16 = 0;
/// A peer that shares a range is heard at every heartbeat. After this long it may be gone.
const PEER_TIMEOUT: Duration = Duration::from_millis(250);
/// A dead peer's last frames can arrive this long after its connection is seen to break.
const LATE_FRAME_WINDOW: Duration = Duration::from_millis(20);
/// Calls that one leaseholder may leave unanswered. Beyond that, callers go to it directly.
const MAX_OWED: usize = 1 << 14;

/// Calls are kept for a range that has had no leader for less than this, which outlasts an
/// election.
const ELECTION_WAIT_TIMEOUT: Duration = Duration::from_millis(1600);
const MAX_KEPT: usize = 1 << 15;

#[derive(Debug, Default)]
struct Neighbour {
    /// `None` once its connection has broken, or it has fallen silent.
    heard: Option<Uptime>,
    /// Frames that come before this do not show that it is back.
    gone_until: Uptime,
}

#[derive(Debug)]
pub(super) struct Relay {
    /// The calls that the node's own thread has passed on in this turn.
    packer: Packer,
    passed: PassedCalls,
    neighbours: Map<NodeId, Neighbour>,
    /// The parcels taken from each incarnation of each relay.
    taken: Map<(NodeId, u64), ReplayWindow>,
    /// For the strong reads and plain commits in those. It has the plan that the driver was last given.
    sorter: CallSorter,
    /// Whether to see if that plan is still right.
    is_plan_due: bool,
    /// Calls that wait for their range's next leader, and how many there are.
    kept: BTreeMap<RangeId, Vec<(Caller, Request)>>,
    kept_count: usize,
    /// How many calls it has passed on.
    pub relayed: u64,
}

impl Relay {
    /// `seed` must differ between incarnations.
    pub fn new(seed: u64) -> Self {
        let (packer, neighbours, taken, sorter, is_plan_due, kept, kept_count) = Default::default();
        let passed = PassedCalls::new(seed);
        Self {
            packer,
            passed,
            neighbours,
            taken,
            sorter,
            is_plan_due,
            kept,
            kept_count,
            relayed: 0,
        }
    }

    pub fn heard(&mut self, now: Uptime, peer: NodeId) {
        let neighbour = self.neighbours.entry(peer).or_default();
        neighbour.heard = (now >= neighbour.gone_until).then_some(now);
    }

    /// Whether a peer can take a call, and has been heard since this time.
    fn reaches(&self, peer: NodeId, since: Uptime) -> bool {
        self.neighbours.get(&peer).is_some_and(|it| it.heard >= Some(since))
            && self.passed.owed_by(peer) < MAX_OWED
    }

    /// Whether most of `voters` answer this node. If not, it may never hear how their election ended.
    fn reaches_majority(&self, voters: &[NodeId], host: &Host) -> bool {
        let answers = |it: &&NodeId| **it == host.id || self.reaches(**it, Uptime::ZERO);
        voters.iter().filter(answers).count() * 2 > voters.len()
    }

    /// Where a call for the range of `replica` goes.
    fn way(&self, replica: Option<&Replica>, guess: Option<NodeId>, host: &Host) -> Way {
        let Some(replica) = replica else { return Way::Nowhere };
        let mut leaders = replica.leader().into_iter().chain(guess);
        match leaders.find(|it| *it == host.id || self.reaches(*it, Uptime::ZERO)) {
            Some(leader) if leader == host.id => Way::Here,
            _ if !is_fit_to_relay(host) => Way::Nowhere,
            Some(leader) => Way::To(leader),
            // A caller with a guess should try that, in case it is this node that is cut off.
            None if guess.is_none()
                && replica.leaderless_for(host) < ELECTION_WAIT_TIMEOUT
                && self.reaches_majority(&replica.descriptor().voters, host) =>
            {
                Way::Soon
            }
            None => Way::Nowhere,
        }
    }

    /// The plan that calls are to be sorted by, if that has changed.
    pub fn revise_plan(
        &mut self,
        replicas: &mut ReplicaTable,
        relays: &Relays,
        host: &Host,
    ) -> Option<Arc<SortingPlan>> {
        let new_layout = replicas.take_new_layout();
        if !mem::take(&mut self.is_plan_due) && new_layout.is_none() {
            return None;
        }
        let mut ways = Vec::new();
        if relays.are_used() {
            let ranges = replicas.layout().ranges();
            ways.extend(ranges.map(|range| self.way(replicas.replica(range), None, host)));
        }
        let last = self.sorter.plan();
        let layout = new_layout.or_else(|| (ways != last.ways).then(|| last.layout.clone()))?;
        let plan = Arc::new(SortingPlan { layout, ways });
        self.sorter.set_plan(plan.clone());
        Some(plan)
    }

    fn forward(&mut self, caller: Caller, request: Request, to: NodeId, forward: Forward) {
        let Caller { origin, id, waited_millis, .. } = caller;
        let sender = Sender { origin, id, guess: None };
        self.packer.add(to, sender, &Call { id, request, forward, waited_millis });
    }

    /// Sends the parcels that the node has filled itself.
    pub fn send_parcels(&mut self, now: Uptime, outbox: &mut Outbox) {
        let mut packer = mem::take(&mut self.packer);
        packer.take().for_each(|open| self.send_parcel(open, now, outbox));
        self.packer = packer;
    }

    fn send_parcel(&mut self, open: OpenParcel, now: Uptime, outbox: &mut Outbox) {
        reached("call relayed");
        self.relayed += open.senders.len() as u64;
        outbox.to(open.to).parcels.push(self.passed.add(now, open));
    }
}

/// A node that is only far is still the nearest for the callers in its zone. One on probation has been
/// quick for seconds, and can stop relaying at no cost if it relapses.
fn is_fit_to_relay(host: &Host) -> bool {
    host.wants_leases() && host.suitability != Suitability::Slow
}

impl Node {
    /// Takes a parcel in a frame from that `incarnation` of a relay. `is_for_us` says that the frame
    /// was made for this incarnation of this node, so that no earlier incarnation can have taken
    /// it.
    pub(super) fn open_parcel(
        &mut self,
        from: NodeId,
        incarnation: u64,
        is_for_us: bool,
        parcel: &Parcel,
    ) {
        let (origin, now) = (Origin::Node(from), self.host.uptime);
        let is_new = is_for_us
            && self.relay.taken.entry((from, incarnation)).or_default().take(parcel.number);
        for mut call in parcel.calls() {
            if !is_new && !call.request.is_decision() {
                reached("relayed call may be a duplicate");
                self.reject(Caller::of(origin, &call), Rejection::Interrupted(Vec::new()));
            } else if call.forward != Forward::No || !matches!(call.request, Request::Data(_)) {
                self.take_call(Caller::of(origin, &call), call);
            } else if self.relay.sorter.try_list(origin, &mut call, now) {
                reached(if call.request.may_write() {
                    "relayed commit listed"
                } else {
                    "relayed read listed"
                });
            } else {
                self.serve_or_queue(Applicant::new(origin, call, now));
            }
        }
    }

    /// Takes what was listed of this turn's parcels.
    pub(super) fn take_relayed_lists(&mut self) {
        let (commits, reads) = self.relay.sorter.take_lists();
        commits.into_iter().for_each(|list| self.take_commits(list));
        reads.into_iter().for_each(|list| self.take_reads(list));
    }

    /// Takes a reply in a frame. A relayed one has already been through commit wait, at the leaseholder.
    pub(super) fn take_reply(&mut self, from: NodeId, Reply { id, result }: Reply) {
        if id.tag() == OWN_TAG {
            return self.router.receive(self.host.uptime, from, Reply { id, result });
        }
        if let Some(Sender { origin, id, .. }) = self.relay.passed.settle(from, id) {
            if let Err(Rejection::Redirect(routes)) = &result {
                routes.iter().for_each(|route| self.router.learn(route.clone()));
            }
            self.deliver(origin, Reply { id, result });
        }
    }

    /// The same for those that are packed. One that does not decode counts as lost.
    pub(super) fn take_packed_replies(&mut self, from: NodeId, replies: &PackedReplies) {
        replies.prefetch();
        for reply in replies.iter() {
            let Some(Sender { origin, id, .. }) = self.relay.passed.settle(from, reply.id) else {
                continue;
            };
            let reply = reply.with_id(id);
            if Caller::new(origin, id).passes_replies_on() {
                self.outbox.packed_replies(origin).push(reply);
            } else if let Ok(reply) = reply.unpack() {
                self.deliver(origin, reply);
            }
        }
    }

    /// Sends a parcel that the driver has filled. If its peer will no longer do, each call goes its own way.
    pub(super) fn take_sorted_parcel(&mut self, open: OpenParcel) {
        self.timers.note_activity(self.host.uptime);
        if self.relay.reaches(open.to, Uptime::ZERO) && is_fit_to_relay(&self.host) {
            reached("sorted parcel relayed");
            return self.relay.send_parcel(open, self.host.uptime, &mut self.outbox);
        }
        reached("sorted parcel taken apart");
        self.relay.is_plan_due = true;
        for (call, sender) in open.parcel.calls().into_iter().zip(open.senders) {
            let Sender { origin, id, guess } = sender.expect("clients send no decisions");
            let caller = Caller { id, ..Caller::of(origin, &call) };
            self.pass_on(caller, call.request, guess);
        }
    }

    /// Finds the next hop for a call. `guess` is where to try, if this node knows no better.
    pub(super) fn pass_on(&mut self, caller: Caller, request: Request, guess: Option<NodeId>) {
        let (key, at) = request.target();
        // A decision has no answer, so there is no telling its sender to take it elsewhere.
        let last_resort = guess.filter(|_| request.is_decision());
        let range = self.replicas.layout().find(key, at);
        let way = self.relay.way(range.and_then(|range| self.replica(range)), guess, &self.host);
        match (range, way, last_resort) {
            (_, Way::Here, _) => self.serve_relayed(caller, request),
            (_, Way::To(to), _) | (_, _, Some(to)) => {
                self.relay.forward(caller, request, to, Forward::No)
            }
            (Some(range), Way::Soon, _) if self.relay.kept_count < MAX_KEPT => {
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
                    self.relay.forward(caller, request, relay, Forward::Anywhere);
                }
                None => self.answer_without_replica(caller, request),
            },
        }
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
        relay.filter(|_| matches!(caller.origin, Origin::Client(_)) && is_fit_to_relay(&self.host))
    }

    /// Lets go of the calls whose range has a leader again, or is not going to have one soon.
    fn release_kept(&mut self) {
        let ranges = self.relay.kept.keys().copied();
        let due: Vec<_> = ranges
            .filter(|it| self.relay.way(self.replica(*it), None, &self.host) != Way::Soon)
            .collect();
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
            self.relay.forward(caller, request, to, Forward::No);
        } else {
            self.reject(caller, Rejection::Unavailable);
        }
    }

    /// Passes no more calls to a peer, until it is heard again.
    pub(super) fn give_up_on(&mut self, peer: NodeId) {
        let Some(neighbour) = self.relay.neighbours.get_mut(&peer) else { return };
        (neighbour.heard, neighbour.gone_until) = (None, self.host.uptime + LATE_FRAME_WINDOW);
        self.relay.is_plan_due = true;
        self.interrupt_relayed_calls(peer);
    }

    /// Tells the callers whose calls a peer may never answer.
    pub(super) fn interrupt_relayed_calls(&mut self, peer: NodeId) {
        self.relay.send_parcels(self.host.uptime, &mut self.outbox);
        for Sender { origin, id, .. } in self.relay.passed.settle_all(peer) {
            reached("relayed call interrupted");
            self.reject(Caller::new(origin, id), Rejection::Interrupted(Vec::new()));
        }
    }

    pub(super) fn tick_relay(&mut self) {
        self.release_kept();
        let (now, relay) = (self.host.uptime, &mut self.relay);
        relay.is_plan_due = true;
        relay.passed.expire(now);
        let is_silent = |it: &Neighbour| it.heard.is_some_and(|heard| now - heard > PEER_TIMEOUT);
        let silent = relay.neighbours.iter().filter(|(_, neighbour)| is_silent(neighbour));
        for peer in silent.map(|(peer, _)| *peer).collect::<Vec<_>>() {
            self.give_up_on(peer);
        }
    }
}
