//! The way of a call through the node, and of its reply out again.
//!
//! [`Node::serve`] admits a call, and `dispatch` finds the replica that answers it. The replica
//! queues the call at its *tenure*, one unbroken spell of holding the range's lease. Later in the
//! turn `effects.rs` has those queues run, and does what each tenure asks for.
//! Its reply goes through [`Node::reply`] into commit wait, and from there to the outbox.

use std::{collections::BTreeMap, time::Duration};

use tally_range::{Answers, Replica, timing};
use tally_txn::{Caller, Origin, Referral, Reveals};
use tally_types::{
    Call, DataRequest, Forward, History, Interval, Outcome, Overload, RangeId, RangeRequest,
    Rejection, Reply, Request, Response, Timestamp, Uptime, When,
    limits::MAX_READ_AHEAD,
    testhooks::{Bug, planted},
};

use super::Node;
use crate::{
    admission::limits::MAX_WEIGHT_PER_TURN,
    commit_wait::{self, CommitWait, must_wait},
    health,
};

/// How long a scan waits for the safe time to reach its timestamp.
const SCAN_WAIT_TIMEOUT: Duration = Duration::from_millis(1500);
const SCAN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Replies leave commit wait in groups at least this far apart, rather than with a wake-up each.
const COMMIT_WAIT_GRANULARITY: Duration = Duration::from_micros(200);
const MAX_POSTPONED: usize = 1 << 17;

/// A client's read or write.
#[derive(Debug)]
struct DataCall {
    caller: Caller,
    request: DataRequest,
    /// It came as a [`Request::Salvage`].
    is_salvage: bool,
    arrived: Uptime,
}

/// Calls and replies that are in the node's own hands.
#[derive(Debug)]
pub(super) struct Calls {
    commit_wait: CommitWait<(Origin, Reply)>,
    /// The lists that have answers in commit wait, each by the first that may leave, and how many those answers are.
    pub waiting_lists: CommitWait<Answers>,
    pub listed_in_commit_wait: usize,
    /// The sum of [`sheddable_bytes`] over the replies in commit wait.
    bytes_in_commit_wait: usize,
    /// The reads whose timestamps are ahead of the clock, or of the safe time that they need.
    postponed: BTreeMap<(Uptime, u64), DataCall>,
    postponements: u64,
}

impl Calls {
    pub fn new() -> Self {
        let (bytes_in_commit_wait, postponed, postponements) = Default::default();
        let commit_wait = CommitWait::new();
        Self {
            commit_wait,
            waiting_lists: CommitWait::new(),
            listed_in_commit_wait: 0,
            bytes_in_commit_wait,
            postponed,
            postponements,
        }
    }

    /// How many replies are in commit wait.
    pub fn in_commit_wait(&self) -> usize {
        self.commit_wait.len() + self.listed_in_commit_wait
    }

    pub fn next_due(&self, clock: Option<Interval>, now: Uptime) -> Option<Uptime> {
        let waits = [self.commit_wait.next_in(clock), self.waiting_lists.next_in(clock)];
        let commit_wait =
            waits.into_iter().flatten().min().map(|wait| now + wait.max(COMMIT_WAIT_GRANULARITY));
        commit_wait.into_iter().chain(self.postponed.keys().next().map(|(due, _)| *due)).min()
    }
}

/// The bytes of a reply that could be shed for its size. A record in commit wait is a commit's answer,
/// or shares its bytes with one.
fn sheddable_bytes(reply: &Reply) -> usize {
    match reply.result {
        Ok(Response::Record(_)) => 0,
        _ => Some(reply.bytes_read()).filter(|it| *it > Reply::MAX_SMALL_BYTES).unwrap_or(0),
    }
}

impl Node {
    /// Takes a call from a client or another node, to serve it or to relay it.
    #[inline]
    pub(super) fn take_call(&mut self, caller: Caller, Call { request, forward, .. }: Call) {
        match forward {
            Forward::No => self.serve(caller, request),
            Forward::Try(guess) => self.pass_on(caller, request, Some(guess)),
            Forward::Anywhere => self.pass_on(caller, request, None),
            Forward::To(node) => self.pass_to(caller, request, node),
        }
    }

    pub(super) fn serve(&mut self, caller: Caller, request: Request) {
        if let Err(reason) = self.admit(&request) {
            return self.reject(caller, Rejection::Overloaded(reason));
        }
        if let Request::Data(data) = &request {
            let is_read = matches!(
                data,
                DataRequest::Read { .. }
                    | DataRequest::History { .. }
                    | DataRequest::HistoryAfter { .. }
            );
            self.counters.reads += u64::from(is_read);
            self.counters.commits += u64::from(matches!(data, DataRequest::Commit(_)));
        }
        self.dispatch(caller, request, self.host.uptime);
    }

    /// Finds who answers a call: this node, another node, the directory leader or a replica.
    pub(super) fn dispatch(&mut self, caller: Caller, request: Request, arrived: Uptime) {
        let (key, at) = request.target();
        let found = self.replicas.layout().find(key, at);
        let found =
            if planted(Bug::NoBoundsCheck) { self.replicas.misplace(key, at) } else { found };
        match (request, found) {
            (Request::Ping, _) => self.reply(caller, Ok(Response::Done), Reveals::NOTHING),
            (Request::Name, _) => self.reply(
                caller,
                Ok(Response::Name(self.config.cluster.clone())),
                Reveals::NOTHING,
            ),
            (Request::Follow(follow), _) => self.take_follow(caller, follow),
            (Request::VerifyFile(file), _) => self.archive(|it| it.verify_file(caller, &file)),
            (Request::Range(request @ RangeRequest::Beginning(_)), range) => {
                self.tell_history(caller, request, range);
            }
            (request, None) => self.answer_without_replica(caller, request),
            (Request::Directory(request), _) => self.ask_directory_leader(caller, request),
            (Request::Report(report), _) => self.tell_directory_leader(caller, report),
            (Request::Data(request), Some(range)) => {
                self.serve_data(range, DataCall { caller, request, is_salvage: false, arrived });
            }
            (Request::Salvage(request), Some(range)) => {
                let (is_salvage, request) = (!request.is_write(), *request);
                self.serve_data(range, DataCall { caller, request, is_salvage, arrived });
            }
            (Request::Protocol(request), Some(range)) => {
                self.with(range, |replica, host| replica.serve_protocol(caller, request, host));
            }
            (Request::Range(request), Some(range)) => {
                self.with(range, |replica, host| replica.serve_range(caller, request, host));
            }
            (Request::Reshape { position, change }, Some(range)) => {
                self.with(range, |replica, host| replica.reshape(caller, position, change, host));
            }
        }
    }

    /// A history that is final is the same in every range, so any replica can tell it, even with no
    /// majority. Only a leaseholder can say that the cluster is blank still.
    fn tell_history(&mut self, caller: Caller, request: RangeRequest, range: Option<RangeId>) {
        let is_leaseholder = range.is_some_and(|range| {
            self.with(range, |replica, host| replica.holds_lease(host)) == Some(true)
        });
        let of = |replica: &Replica| replica.state().history(&self.config.cluster);
        let current = || of(self.replicas.replica(range?)?).filter(|_| is_leaseholder);
        let known = self.replicas.iter().filter_map(of).find(History::is_final).or_else(current);
        match (known, range) {
            (Some(history), _) => {
                self.reply(caller, Ok(Response::Beginning(history.into())), Reveals::NOTHING);
            }
            (None, Some(range)) => {
                self.with(range, |replica, host| replica.serve_range(caller, request, host));
            }
            (None, None) => self.answer_without_replica(caller, request.into()),
        }
    }

    /// A read at or below the replica's safe time is a follower read: it goes to the engine, and
    /// needs no lease. A read above the safe time may have to wait. Everything else needs the
    /// lease.
    ///
    /// A commit is stamped above the timestamp at which its transaction read. So it waits for that
    /// timestamp as a read would, and no client can push timestamps into the future.
    fn serve_data(&mut self, range: RangeId, call: DataCall) {
        let DataCall { caller, ref request, is_salvage, arrived } = call;
        let replica = self.replicas.replica(range).expect("the layout lists it");
        if !is_salvage && let Err(why) = replica.may_take(request, &mut self.host) {
            self.with(range, |replica, host| {
                replica.turn_away(caller, call.request.into(), why, host)
            });
            return;
        }
        let moment = request.moment();
        if moment.is_some() || request.when() != When::Now {
            if let Some((historical, needs)) = replica.safe_read(request, &self.host) {
                return self.read_historical(range, caller, historical, needs);
            }
            let is_early = request.awaits_safe_time()
                && !replica.checks_restore(request)
                && !replica.is_excused(&self.host)
                && !replica.awaits_fence(request, &self.host)
                && (replica.leads() || !request.prefers_leader());
            match self.delay(moment, is_early, arrived) {
                Ok(None) => {}
                Ok(Some(delay)) => return self.postpone(delay, call),
                Err(rejection) => return self.reject(caller, rejection),
            }
        }
        self.with(range, |replica, host| replica.serve_data(caller, call.request, host));
    }

    /// How long a read above the safe time must wait, if the leaseholder cannot take it as it is.
    /// `is_early` says that it cannot be served before the safe time has reached it.
    pub(super) fn delay(
        &self,
        moment: Option<Timestamp>,
        is_early: bool,
        arrived: Uptime,
    ) -> Result<Option<Duration>, Rejection> {
        let Some(wanted) = moment else { return Ok(None) };
        let ahead = self.host.clock.map_or(Duration::ZERO, |clock| wanted - clock.latest);
        if ahead > MAX_READ_AHEAD {
            self.judge_far_timestamp(wanted, ahead, arrived).map(Some)
        } else if !ahead.is_zero() {
            Ok(Some(ahead))
        } else if !is_early {
            Ok(None)
        } else if self.host.uptime - arrived > SCAN_WAIT_TIMEOUT {
            Err(Rejection::Unavailable)
        } else {
            Ok(Some(SCAN_RETRY_INTERVAL))
        }
    }

    /// Decides whether a timestamp far `ahead` of the clock is the caller's mistake or a clock's.
    /// `Ok` is how long to wait before asking again.
    fn judge_far_timestamp(
        &self,
        wanted: Timestamp,
        ahead: Duration,
        arrived: Uptime,
    ) -> Result<Duration, Rejection> {
        // If some clock has been that far on, the cluster itself may have given the timestamp out.
        // The logs remember clocks that this incarnation of the node never saw.
        let logged = self.replicas.highest_logged();
        let past_every_clock = wanted - logged.max(self.monitor.furthest_clock());
        let may_be_given_out = past_every_clock <= MAX_READ_AHEAD;
        // If the logs are far ahead of this node's clock, it may be slow, however many peers agree.
        let may_be_slow = logged - (wanted - ahead) > MAX_READ_AHEAD;
        if may_be_given_out || may_be_slow || !self.monitor.quarantine.has_majority() {
            return Err(Rejection::ClockUncertain);
        }
        // A machine that was suspended wakes with a slow clock, and with its peers' old agreement.
        // It cannot tell for how long it slept, so no timestamp is far enough ahead to skip this.
        let until_peers_are_heard =
            arrived + health::PEER_HEALTH_TTL + timing::HEARTBEAT_INTERVAL - self.host.uptime;
        if !until_peers_are_heard.is_zero() {
            return Ok(until_peers_are_heard);
        }
        Err(Rejection::TooFarAhead)
    }

    fn postpone(&mut self, delay: Duration, call: DataCall) {
        if self.calls.postponed.len() >= MAX_POSTPONED {
            return self.reject(call.caller, Rejection::Overloaded(Overload::EarlyReads));
        }
        self.calls.postponements += 1;
        self.calls.postponed.insert((self.host.uptime + delay, self.calls.postponements), call);
    }

    /// Lets go of the calls and replies whose time has come.
    pub(super) fn release_calls(&mut self) {
        let now = self.host.uptime;
        // Any number of calls may wait for one moment, so a turn takes only its usual weight of them.
        let mut weight = 0;
        while weight < MAX_WEIGHT_PER_TURN
            && let Some(due) = self.calls.postponed.first_entry().filter(|next| next.key().0 <= now)
        {
            let DataCall { caller, request, is_salvage, arrived } = due.remove();
            // Scans have a queue of their own ahead of them.
            let is_scan = matches!(request, DataRequest::Scan { .. });
            let request =
                if is_salvage { Request::Salvage(Box::new(request)) } else { request.into() };
            weight += if is_scan { 1 } else { request.weight() };
            self.dispatch(caller, request, arrived);
        }
        while let Some((origin, reply)) = self.calls.commit_wait.release(self.monitor.believed()) {
            self.calls.bytes_in_commit_wait -= sheddable_bytes(&reply);
            self.end_commit_wait(origin, reply);
        }
        self.release_lists();
        self.stopwatch.release(now, self.monitor.believed());
    }

    pub(super) fn reject(&mut self, caller: Caller, rejection: Rejection) {
        self.reply(caller, Err(rejection), Reveals::NOTHING);
    }

    /// Every reply goes through here.
    pub(super) fn reply(
        &mut self,
        caller: Caller,
        result: Result<Response, Rejection>,
        reveals: Reveals,
    ) {
        match result {
            Ok(Response::Record(Some(ref record))) => {
                self.counters.outcomes += 1;
                self.counters.committed += u64::from(record.outcome == Outcome::Committed);
            }
            Err(Rejection::Redirect(_)) => self.counters.redirects += 1,
            Err(Rejection::Overloaded(reason)) => self.outbox.overloads.count(reason),
            _ => {}
        }
        self.admission.queue.answered(caller.permit, result.is_ok());
        let (mut reply, clock) = (Reply { id: caller.id, result }, self.monitor.believed());
        let bytes = sheddable_bytes(&reply);
        if bytes > 0 && must_wait(reveals, clock) {
            if self.calls.bytes_in_commit_wait >= self.config.limits.commit_wait_bytes
                && reply.shed(Overload::CommitWait)
            {
                self.outbox.overloads.count(Overload::CommitWait);
            }
            self.calls.bytes_in_commit_wait += sheddable_bytes(&reply);
        }
        let reply = (caller.origin, reply);
        if let Some((origin, reply)) = self.calls.commit_wait.pass(reply, reveals, clock) {
            self.end_commit_wait(origin, reply);
        }
    }

    #[inline]
    fn end_commit_wait(&mut self, origin: Origin, reply: Reply) {
        if let Origin::Client(_) = origin {
            commit_wait::assert_is_over(&reply, self.monitor.believed());
        }
        self.deliver(origin, reply);
    }

    pub(super) fn deliver(&mut self, origin: Origin, reply: Reply) {
        if origin == Origin::Node(self.host.id) {
            self.router.receive(self.host.uptime, self.host.id, reply);
        } else {
            self.outbox.reply(origin, reply);
        }
    }

    /// Answers with the routes of `range` and its neighbours.
    pub(super) fn refer(&mut self, caller: Caller, referral: Referral, range: RangeId) {
        let mut routes = self.replicas.routes_around(range);
        if routes.is_empty() {
            routes.extend(self.router.routes().get(range).cloned());
        }
        let result = match referral {
            Referral::Redirect => Err(Rejection::Redirect(routes)),
            Referral::Interrupted => Err(Rejection::Interrupted(routes)),
            Referral::Reshaped => Ok(Response::Routes(routes)),
        };
        self.reply(caller, result, Reveals::NOTHING);
    }
}
