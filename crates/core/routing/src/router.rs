//! The router: the life of a request, from submission to result.

mod first_copies;
mod next_hop;
mod probing;
mod resends;
mod silence;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    mem,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};
use tally_types::{
    Call, CallId, Failure, Forward, NodeId, Overload, RangeId, Rejection, Reply, Request, Response,
    Route, Serial, Uptime, prefetch_requests,
};

use self::{first_copies::FirstCopies, next_hop::NextHop};
use crate::{
    Relays, Routes,
    backoff::backoff,
    peers::{Findings, Peers},
    pending::{Owner, Pending, RESEND_AFTER, RelayFailure, RequestState},
    relays::is_leaseholders_refusal,
    search::{RouteVersion, Search, SearchTarget},
    table::Table,
};

/// A request follows this many redirects without a pause.
const EAGER_TRIES: u32 = 4;
/// With more searches than this, news reaches them at the next tick, not with each reply.
const FEW_SEARCHES: usize = 8;
/// Redirects are counted for this many stale routes at a time.
const MAX_STALE_ROUTES: usize = 32;
const RANKS: usize = 8;
/// A relay that cannot pass a call on says so at once. A later `Unavailable` is the leaseholder's.
const DECLINE_TIMEOUT: Duration = Duration::from_millis(500);

/// Running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// Requests that came back with a redirect, or interrupted.
    pub redirects: u64,
    /// How many of those were the first that one stale route earned, the second, and so on. The
    /// last counts all later ones too.
    pub redirects_by_rank: [u64; RANKS],
    /// Probes sent to find a route or a leader.
    pub probes: u64,
    /// Look-ups asked of the directory.
    pub lookups: u64,
    /// Calls that went unanswered, and were moved or sent again.
    pub resends: u64,
    /// Pings. In a pool, one router sends each for all.
    pub pings: u64,
}

impl Counters {
    /// The calls that no caller asked for, and no redirect.
    pub fn extra_calls(&self) -> u64 {
        self.probes + self.lookups + self.resends + self.pings
    }
}

impl std::ops::AddAssign for Counters {
    fn add_assign(&mut self, other: Self) {
        self.redirects += other.redirects;
        (0..RANKS).for_each(|rank| self.redirects_by_rank[rank] += other.redirects_by_rank[rank]);
        self.probes += other.probes;
        self.lookups += other.lookups;
        self.resends += other.resends;
        self.pings += other.pings;
    }
}

/// Routes requests, each of which carries a token `T` of the caller's.
///
/// After any of its methods, send what [`Self::take_calls`] gives and hand out what
/// [`Self::take_finished`] gives. Every request finishes exactly once, by the first tick after its
/// deadline. A router with nothing [pending](Self::pending) needs no ticks.
#[derive(Debug)]
pub struct Router<T> {
    seeds: Vec<NodeId>,
    home: Option<NodeId>,
    relays: Relays,
    rng: Xoshiro256PlusPlus,
    serial: Serial,
    routes: Routes,
    /// A [pool](crate::RouterPool) swaps its own in, for as long as the router is in use.
    pub(crate) peers: Box<Peers>,
    pending: Table<Serial, Pending<T>>,
    first_copies: FirstCopies<T>,
    /// How many of all those requests are callers'.
    submitted: usize,
    /// Nothing pending expires, or needs sending again, before this.
    sweep_at: Uptime,
    /// How long the last answer to a client's write took to come.
    write_time: Duration,
    sleepers: BinaryHeap<Reverse<(Uptime, Serial)>>,
    searches: BTreeMap<SearchTarget, Search>,
    /// Nodes that have gone silent, each with a range of its whose other replicas have been probed.
    silent_leaders: BTreeMap<NodeId, RangeId>,
    /// Whether the routes have changed since the searches last looked.
    news: bool,
    looking_up: bool,
    /// When the directory was last asked.
    looked_up: Option<Uptime>,
    /// When the cache may next be refreshed.
    refresh_at: Uptime,
    calls: Vec<(NodeId, Call)>,
    finished: Vec<(T, Result<Response, Failure>)>,
    counters: Counters,
    /// The routes that have lately earned redirects, newest first, and how many each has.
    stale_routes: VecDeque<(RouteVersion, usize)>,
}

impl<T> Router<T> {
    /// A router with no routes, which will ask `home` and then the `seeds` for some. `home` is
    /// the node that is cheapest to reach, if there is one. Call ids start at a value drawn from
    /// `seed`, which must differ between incarnations, so that a reply to an earlier incarnation never matches.
    pub fn new(seeds: Vec<NodeId>, home: Option<NodeId>, seed: u64) -> Self {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self {
            seeds,
            home,
            relays: Relays::default(),
            serial: Serial::from_random(rng.random()),
            rng,
            routes: Routes::new(),
            peers: Box::new(Peers::new(home)),
            pending: Table::new(),
            first_copies: FirstCopies::new(),
            submitted: 0,
            sweep_at: Uptime::MAX,
            write_time: Duration::ZERO,
            sleepers: BinaryHeap::new(),
            searches: BTreeMap::new(),
            silent_leaders: BTreeMap::new(),
            news: false,
            looking_up: false,
            looked_up: None,
            refresh_at: Uptime::ZERO,
            calls: Vec::new(),
            finished: Vec::new(),
            counters: Counters::default(),
            stale_routes: VecDeque::new(),
        }
    }

    /// Marks this router's calls, so that many routers can share a connection and [`CallId::tag`]
    /// tells whose a reply is.
    pub fn tagged(mut self, tag: u16) -> Self {
        self.serial = self.serial.with_tag(tag);
        self
    }

    /// Sends a request to whichever node can answer it. A `Resolve`, which has no answer, finishes
    /// with `Done` as soon as it has been sent.
    pub fn submit(&mut self, now: Uptime, request: Request, deadline: Uptime, token: T) {
        let serial = self.enter(request, Owner::Caller(Some(token)), deadline, None);
        self.dispatch(now, serial);
    }

    /// As [`Self::submit`], for a request of a call that an earlier request has left in doubt. To give up
    /// would end that call with an unknown outcome, so this one outlasts overloads until its deadline.
    pub fn submit_in_doubt(&mut self, now: Uptime, request: Request, deadline: Uptime, token: T) {
        let serial = self.enter(request, Owner::Caller(Some(token)), deadline, None);
        self.pending.get_mut(&serial).expect("it was just entered").follows_doubt = true;
        self.dispatch(now, serial);
    }

    /// As [`Self::submit`], for a request whose result nobody wants.
    pub fn notify(&mut self, now: Uptime, request: Request, deadline: Uptime) {
        // A decision is sent once, so it need not be kept if it can go at once.
        if request.is_decision()
            && let (key, at) = request.target()
            && let Some((node, forward, _)) = self.clear_way(now, key, at)
        {
            let id = CallId::new(self.next_serial(), 1);
            return self.calls.push((node, Call { forward, ..Call::new(id, request) }));
        }
        let serial = self.enter(request, Owner::Caller(None), deadline, None);
        self.dispatch(now, serial);
    }

    /// Sends a request to one node only. If that node redirects it, it fails.
    pub fn submit_to(
        &mut self,
        now: Uptime,
        node: NodeId,
        request: Request,
        deadline: Uptime,
        token: T,
    ) {
        let serial = self.enter(request, Owner::Caller(Some(token)), deadline, Some(node));
        self.dispatch(now, serial);
    }

    /// Prefetches what these replies will need, and does nothing else.
    pub fn prefetch(&self, replies: &[Reply]) {
        let mut has_decoded = false;
        for serial in replies.iter().map(|reply| reply.id.serial()) {
            if !self.first_copies.prefetch(serial) {
                self.pending.prefetch(&serial);
                has_decoded = true;
            }
        }
        if !has_decoded {
            return;
        }
        // A read points to nothing more, so there is no need to wait for it here.
        let others = replies.iter().filter(|it| !matches!(it.result, Ok(Response::Row { .. })));
        prefetch_requests(
            others.filter_map(|it| Some(&self.pending.get(&it.id.serial())?.request)),
        );
    }

    /// Takes a node's reply.
    pub fn receive(&mut self, now: Uptime, from: NodeId, reply: Reply) {
        if reply.is_sign_of_life() {
            self.heard(now, from);
        }
        let serial = reply.id.serial();
        self.decode_first_copy(serial);
        self.time_reply(now, from, &reply);
        match reply.result {
            // An answer is good whichever copy earned it, and however late.
            Ok(mut response) => {
                self.learn_from(&response);
                if let Some(pending) = self.pending.get_mut(&serial) {
                    pending.withdraw(&mut self.peers);
                    // Like a rejection, this answer speaks only for one copy.
                    if matches!(response, Response::Stopped { .. } | Response::Conflict) {
                        pending.doubts.note_rejected(reply.id.copy(), &Rejection::Unavailable);
                        if pending.may_have_written() {
                            response = response.with_lost_copy();
                        }
                    }
                    if let RequestState::Sent { to, at, number, .. } = pending.state {
                        if pending.is_clients_write() {
                            self.write_time = now - at;
                        }
                        self.peers.answered(now, to, number);
                        if pending.via == Some(from) {
                            self.peers.heard_by_detour(now, to);
                        }
                        match pending.relay_failure.filter(|_| to == from && !pending.relayed) {
                            Some(RelayFailure::Refused(relay)) => {
                                self.peers.avoid_relay(now, relay)
                            }
                            Some(RelayFailure::Unanswered(relay)) if relay != from => {
                                self.peers.await_relay(now, relay, serial);
                            }
                            _ => {}
                        }
                    }
                    self.deliver(now, serial, Ok(response));
                } else if let Response::Ranges(ranges) = response {
                    self.probe_answered_late(now, from, &ranges);
                } else if let Some(node) = self.peers.ping_answered(now, from, serial) {
                    self.resume_searches(now, node);
                }
            }
            Err(rejection) => {
                if let Rejection::Redirect(routes) | Rejection::Interrupted(routes) = &rejection {
                    self.news |= self.routes.learn_all(routes);
                }
                self.rejected(now, from, reply.id, rejection);
            }
        }
        // Each search looks at all its requests, which a flood of replies must not multiply.
        if self.searches.len() <= FEW_SEARCHES {
            self.spread_news(now);
        }
    }

    /// Notes how long a reply took, if it is known which call earned it.
    fn time_reply(&mut self, now: Uptime, from: NodeId, reply: &Reply) {
        let serial = reply.id.serial();
        let Some(pending) = self.pending.get(&serial) else {
            return self.peers.replied_late(from, serial);
        };
        // A detour's rejection may not have come from its end.
        if let RequestState::Sent { to, at, .. } = pending.state
            && reply.is_sign_of_life()
            && reply.id.copy() == CallId::new(serial, pending.copies).copy()
            && (to == from || reply.result.is_ok())
        {
            self.peers.timed(now, to, at);
            // An earlier copy that was only slow would have been answered first.
            if pending.was_paid_for && reply.result.is_ok() && now - at < RESEND_AFTER {
                self.peers.budget.reward_resend();
                self.sweep_at = now;
            }
        }
    }

    /// Notes that the connection to a node broke or was refused, and moves its calls elsewhere.
    pub fn disconnected(&mut self, now: Uptime, node: NodeId) {
        self.peers.disconnected(node).into_iter().for_each(|node| self.resend(now, node));
    }

    /// Sends the calls that are with a node again, because they or their replies were probably lost.
    pub fn resend(&mut self, now: Uptime, node: NodeId) {
        self.recall(now, node, |_| true);
    }

    /// The nodes that calls reach only through another node.
    pub fn detours(&self) -> impl Iterator<Item = NodeId> {
        self.peers.detours().map(|(node, _)| node)
    }

    /// Replaces the nodes that are asked when there is no route.
    pub fn set_seeds(&mut self, seeds: Vec<NodeId>) {
        self.seeds = seeds;
    }

    /// Adds one to the nodes that are asked when there is no route.
    pub fn add_seed(&mut self, node: NodeId) {
        if !self.seeds.contains(&node) {
            self.seeds.push(node);
        }
    }

    /// Replaces the order in which replicas are chosen as relays.
    pub fn set_relays(&mut self, relays: Relays) {
        self.relays = relays;
    }

    /// That order.
    pub fn relays(&self) -> &Relays {
        &self.relays
    }

    /// Takes a route from elsewhere. Requests that waited for it go on by the next tick.
    pub fn learn(&mut self, route: Route) {
        self.news |= self.routes.learn(route);
    }

    /// The routes known so far.
    pub fn routes(&self) -> &Routes {
        &self.routes
    }

    /// Runs the timers. Call it every 10 ms or so.
    pub fn tick(&mut self, now: Uptime) {
        let mut findings = self.peers.tick(now);
        self.act_on(now, &mut findings);
        findings.pings.into_iter().for_each(|(node, ping)| self.ping(now, node, ping));
    }

    /// The part of a tick that concerns its own requests.
    pub(crate) fn act_on(&mut self, now: Uptime, findings: &mut Findings) {
        self.spread_news(now);
        self.decode_old_first_copies(now);
        self.leave_silent_nodes(now, findings);
        if now >= self.sweep_at || findings.has_reunion {
            self.sweep(now);
        }
        while let Some(&Reverse((_, serial))) = self.sleepers.peek().filter(|top| top.0.0 <= now) {
            self.sleepers.pop();
            self.dispatch(now, serial);
        }
        self.advance_searches(now);
    }

    /// The calls to send.
    pub fn take_calls(&mut self) -> std::vec::Drain<'_, (NodeId, Call)> {
        self.calls.drain(..)
    }

    /// The requests that have finished.
    pub fn take_finished(&mut self) -> std::vec::Drain<'_, (T, Result<Response, Failure>)> {
        self.finished.drain(..)
    }

    /// How many submitted requests have not finished.
    pub fn pending(&self) -> usize {
        self.submitted
    }

    /// Whether not even a probe is pending.
    pub(crate) fn is_idle(&self) -> bool {
        self.submitted == 0 && self.pending.iter().next().is_none()
    }

    /// Leaves no node owing it anything. Its callers' requests must have finished.
    pub(crate) fn withdraw_probes(&mut self) {
        for serial in self.select(|_| true) {
            self.pending.get_mut(&serial).expect("it is pending").withdraw(&mut self.peers);
        }
    }

    /// How many requests are queued at other nodes. It grows when those are slow, and not when they
    /// are dead or cut off, or when one of their rows or ranges is stuck.
    pub fn under_way(&self, now: Uptime) -> usize {
        self.peers.under_way(now)
    }

    /// What it has done so far.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    fn next_serial(&mut self) -> Serial {
        self.serial = self.serial.next();
        self.serial
    }

    fn enter(
        &mut self,
        request: Request,
        owner: Owner<T>,
        deadline: Uptime,
        only: Option<NodeId>,
    ) -> Serial {
        if matches!(owner, Owner::Caller(_)) {
            self.submitted += 1;
            self.peers.budget.earn();
        }
        let serial = self.next_serial();
        self.sweep_at = self.sweep_at.min(deadline);
        self.pending.insert(serial, Pending::new(request, owner, deadline, only));
        serial
    }

    /// Sends a request that is with no node, or has it wait.
    fn dispatch(&mut self, now: Uptime, serial: Serial) {
        let Some(pending) = self.pending.get(&serial) else { return };
        // A write that has been held up can still fail for certain, while a copy that is sent too late
        // leaves it in doubt. A new write always goes, so that `write_time` stays current.
        let was_held_up = pending.copies > 0 || matches!(pending.state, RequestState::Waiting(_));
        let is_cautious = was_held_up && pending.is_clients_write() && pending.is_unwritten();
        let needed = if is_cautious { self.write_time * 2 } else { Duration::ZERO };
        if now + needed >= pending.deadline {
            return self.expire(now, serial);
        }
        match self.next_hop(now, serial) {
            NextHop::Direct(node, version) => self.send(now, serial, node, Forward::No, version),
            NextHop::Relayed { relay, guess, version } => {
                if guess.is_none() {
                    self.refresh_routes(now, relay, serial, |peers| peers.budget.try_page());
                }
                self.send(
                    now,
                    serial,
                    relay,
                    guess.map_or(Forward::Anywhere, Forward::Try),
                    version,
                );
            }
            NextHop::Wait(target, version) => self.wait(now, serial, target, version),
            NextHop::Sleep => self.sleep(now, serial),
        }
    }

    fn send(
        &mut self,
        now: Uptime,
        serial: Serial,
        node: NodeId,
        forward: Forward,
        version: Option<RouteVersion>,
    ) {
        let Some(pending) = self.pending.get_mut(&serial) else { return };
        pending.note_sent(now);
        pending.via = self.peers.detour(node);
        pending.relayed = forward != Forward::No && pending.via.is_none();
        let (first_hop, forward) =
            pending.via.map_or((node, forward), |via| (via, Forward::To(node)));
        let id = CallId::new(serial, pending.copies);
        let id = if pending.is_call_in_doubt() { id.in_doubt() } else { id };
        let waited_millis =
            u16::try_from((now - pending.first_sent).as_millis()).unwrap_or(u16::MAX);
        let request = pending.request.clone();
        self.calls.push((first_hop, Call { id, request, forward, waited_millis }));
        if pending.request.is_decision() {
            return self.finish(now, serial, Ok(Response::Done));
        }
        let number = self.peers.sent(now, node, pending.is_probe());
        pending.state = RequestState::Sent { to: node, at: now, number, version };
        self.sweep_at = self.sweep_at.min(now + RESEND_AFTER);
    }

    fn sleep(&mut self, now: Uptime, serial: Serial) {
        let Some(pending) = self.pending.get_mut(&serial) else { return };
        pending.state = RequestState::Sleeping;
        let pause = backoff(pending.copies.saturating_sub(1), &mut self.rng);
        self.sleepers.push(Reverse((now + pause, serial)));
    }

    fn rejected(&mut self, now: Uptime, from: NodeId, id: CallId, rejection: Rejection) {
        let serial = id.serial();
        let Some(pending) = self.pending.get_mut(&serial) else { return };
        pending.doubts.note_rejected(id.copy(), &rejection);
        pending.was_contended |= rejection == Rejection::Contended;
        let invites_retry = matches!(rejection, Rejection::Unavailable | Rejection::Contended);
        let RequestState::Sent { to, at, version, .. } = pending.state else {
            if let Rejection::Overloaded(reason) = rejection
                && pending.is_unwritten()
            {
                self.finish(now, serial, Err(reason.into()));
            } else if invites_retry && pending.is_too_late_to_repeat(now) {
                self.expire(now, serial);
            }
            return;
        };
        if pending.via.unwrap_or(to) != from
            || id.copy() != CallId::new(serial, pending.copies).copy()
        {
            return;
        }
        // From here on, a rejection that came by a detour is put down to the node at its end.
        let from = to;
        self.peers.settled(from, pending.is_probe());
        pending.state = RequestState::Sleeping;
        pending.relay_failure = None;
        pending.clock_uncertain |= rejection == Rejection::ClockUncertain;
        if let Owner::Probe(target) = pending.owner {
            self.pending.remove(&serial);
            return self.probe_failed(now, target, serial, Some((from, &rejection)));
        }

        // Only a leader's word casts doubt on the route, and only if nothing newer has come since.
        let suspect_route = version.filter(|version| {
            version.leader == Some(from)
                && self.routes.get(version.range).map(RouteVersion::of) == Some(*version)
        });
        let eager = pending.copies <= EAGER_TRIES;
        // Another copy would probably take as long, and the deadline would leave it in doubt.
        let is_too_late = pending.request.may_write()
            && !pending.doubts.is_lasting()
            && (now + (now - at) >= pending.deadline || pending.is_too_late_to_repeat(now));
        match rejection {
            Rejection::Invalid(reason) => self.finish(now, serial, Err(Failure::Invalid(reason))),
            Rejection::Importing => self.finish(now, serial, Err(Failure::Importing)),
            // A call that has waited at a replica is taken up again as a plain read.
            Rejection::Fenced(_) if matches!(pending.request, Request::Salvage(_)) => {
                self.sleep(now, serial);
            }
            Rejection::Fenced(fenced) => self.finish(now, serial, Err(Failure::Fenced(fenced))),
            Rejection::TooFarAhead => self.finish(now, serial, Err(Failure::TooFarAhead)),
            Rejection::Archive(fault) => self.finish(now, serial, Err(Failure::Archive(fault))),
            Rejection::Denied(denial) => self.deny(now, serial, Failure::Denied(denial)),
            Rejection::OtherCluster => self.deny(now, serial, Failure::OtherCluster),
            _ if invites_retry && is_too_late && pending.is_unwritten() => self.expire(now, serial),
            Rejection::Contended => self.sleep(now, serial),
            // An earlier copy may yet be answered.
            Rejection::Overloaded(_) if is_too_late && pending.may_have_written() => {}
            // Only a leaseholder says this. Another copy would go ahead of those that wait there.
            Rejection::Overloaded(reason @ (Overload::CrowdedAccount | Overload::DiskFull))
                if pending.is_unwritten() =>
            {
                self.finish(now, serial, Err(reason.into()));
            }
            // It may be the relay's own trouble. The leaseholder will say if it is not.
            Rejection::Overloaded(_) | Rejection::Unavailable | Rejection::ClockUncertain
                if pending.relayed && !is_leaseholders_refusal(&rejection) =>
            {
                let is_passed_on = rejection == Rejection::Unavailable
                    && now - at >= self.peers.stretch(DECLINE_TIMEOUT);
                pending.relay_failure = (!is_passed_on).then_some(RelayFailure::Refused(from));
                self.dispatch(now, serial);
            }
            Rejection::Overloaded(Overload::RelayedReads) if pending.via.is_some() => {
                self.sleep(now, serial);
            }
            Rejection::Overloaded(_) if pending.is_call_in_doubt() => self.sleep(now, serial),
            Rejection::Overloaded(reason) => self.finish(now, serial, Err(reason.into())),
            Rejection::Redirect(_) if pending.only.is_some() => {
                self.finish(now, serial, Err(Failure::Unavailable));
            }
            Rejection::Redirect(_) | Rejection::Interrupted(_) => {
                // A relay that has lost its replica may not know where the range went, until asked.
                if pending.relayed && matches!(rejection, Rejection::Redirect(_)) {
                    self.refresh_routes(now, from, serial, |peers| peers.try_probe(now));
                }
                self.count_redirect(version);
                if let Some(version) = suspect_route {
                    self.leader_denies(now, version, serial);
                }
                if eager { self.dispatch(now, serial) } else { self.sleep(now, serial) }
            }
            Rejection::Unavailable | Rejection::ClockUncertain => {
                if let Some(version) = suspect_route {
                    self.leader_stalls(now, version, serial);
                }
                self.sleep(now, serial);
            }
        }
    }

    /// Gives up on a request that no node will take from this caller. An earlier copy may have been allowed.
    fn deny(&mut self, now: Uptime, serial: Serial, refusal: Failure) {
        let Some(pending) = self.pending.get(&serial) else { return };
        let in_doubt = pending.may_have_written();
        let failure = if in_doubt { Failure::OutcomeUnknown } else { refusal };
        self.finish(now, serial, Err(failure));
    }

    /// Redirects that were earned under one route are put down to the change that outdated it.
    fn count_redirect(&mut self, stale: Option<RouteVersion>) {
        self.counters.redirects += 1;
        let Some(stale) = stale else { return };
        let known = self.stale_routes.iter().position(|(version, _)| *version == stale);
        let count =
            known.and_then(|at| self.stale_routes.remove(at)).map_or(1, |(_, count)| count + 1);
        self.stale_routes.truncate(MAX_STALE_ROUTES - 1);
        self.stale_routes.push_front((stale, count));
        self.counters.redirects_by_rank[count.min(RANKS) - 1] += 1;
    }

    /// The pending requests that pass `test`, oldest first.
    fn select(&self, mut test: impl FnMut(&Pending<T>) -> bool) -> Vec<Serial> {
        let mut serials: Vec<_> =
            self.pending.iter().filter(|(_, pending)| test(pending)).map(|(s, _)| *s).collect();
        serials.sort_unstable();
        serials
    }

    fn expire(&mut self, now: Uptime, serial: Serial) {
        let Some(pending) = self.pending.get_mut(&serial) else { return };
        pending.withdraw(&mut self.peers);
        let search = match pending.state {
            RequestState::Waiting(target) => self.searches.get(&target),
            _ => None,
        };
        let clock = pending.clock_uncertain || search.is_some_and(|search| search.clock_uncertain);
        if let Owner::Probe(target) = pending.owner {
            self.pending.remove(&serial);
            return self.probe_failed(now, target, serial, None);
        }
        let failure = if clock {
            Failure::ClockUncertain
        } else if pending.was_contended {
            Failure::Overloaded
        } else {
            Failure::Unavailable
        };
        self.deliver(now, serial, Err(failure));
    }

    fn finish(&mut self, now: Uptime, serial: Serial, result: Result<Response, Failure>) {
        if let Some(pending) = self.pending.get_mut(&serial) {
            pending.withdraw(&mut self.peers);
            self.deliver(now, serial, result);
        }
    }

    /// Ends a request that has been withdrawn. Every result passes through here, so this is the one
    /// place that keeps failures exact.
    #[inline(always)]
    fn deliver(&mut self, now: Uptime, serial: Serial, mut result: Result<Response, Failure>) {
        let pending = self.pending.get_mut(&serial).expect("it is pending");
        if result.is_err() && pending.may_have_written() {
            result = Err(Failure::OutcomeUnknown);
        }
        let (owner, only) = (mem::replace(&mut pending.owner, Owner::Caller(None)), pending.only);
        self.pending.remove(&serial);
        match owner {
            Owner::Caller(token) => {
                self.submitted -= 1;
                if let Some(token) = token {
                    self.finished.push((token, result));
                }
            }
            Owner::Lookup => self.looking_up = false,
            Owner::Probe(_) => {
                if let (Ok(Response::Ranges(ranges)), Some(node)) = (result, only) {
                    for range in ranges {
                        self.leader_found(now, range.route.descriptor.id, node);
                    }
                }
            }
        }
    }

    fn learn_from(&mut self, response: &Response) {
        match response {
            Response::Routes(routes) => self.news |= self.routes.learn_all(routes),
            Response::Ranges(ranges) => ranges.iter().for_each(|r| self.learn(r.route.clone())),
            Response::ReportResponse(report_response) => {
                report_response.routes.iter().for_each(|route| self.learn(route.clone()));
            }
            _ => {}
        }
    }
}
