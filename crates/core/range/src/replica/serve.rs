//! Deciding who answers a call: the tenure, the engine, another node, or nobody yet.

use std::{mem, sync::Arc};

use tally_storage::Answer;
use tally_txn::{Caller, LeaseGuard, Origin, Referral, RequestTag, Tenure, TenureInput};
use tally_types::{
    DataRequest, Failure, Interval, Key, NodeId, Overload, Position, ProtocolRequest, RangeRequest,
    Rejection, Request, Reshape, Response, Restore, ScanKind, Step, StepKind, Uptime,
    testhooks::reached,
};

use super::{Hindrance, Replica, Work};
use crate::{
    Batch, Command, Host, LaneChange, PlainCommit, RangeState, TenureId,
    leader::{AdminGoal, AdminRequest, Leader},
    timing::{LEADER_SUSPICION_TIMEOUT, LEASE_WAIT_TIMEOUT, PROBE_WAIT_TIMEOUT},
};

/// How many calls may wait at one replica for a leaseholder, and how many reads for a quorum.
pub(super) const MAX_QUEUED: usize = 50_000;
/// An empty queue keeps room for this many calls. Otherwise a flood would leave megabytes with each
/// replica that it had met.
const KEPT_ROOM: usize = 256;

#[derive(Debug)]
pub(super) struct Queued {
    caller: Caller,
    request: Request,
    since: Uptime,
}

impl Replica {
    /// Takes a client's read or write that needs the lease.
    pub fn serve_data(&mut self, caller: Caller, request: DataRequest, host: &mut Host) {
        let work = match request.is_write() {
            true => Work::Write,
            false if self.checks_restore(&request) => Work::Finishing,
            false => Work::Read,
        };
        let verdict = self.may_serve(work, host);
        // Placement must see the load that is refused too.
        if let Some(leader) = self.leader.as_mut().filter(|_| verdict != Err(Hindrance::NoLease)) {
            leader.traffic.note(&request, &self.state.descriptor.span, &mut host.rng);
        }
        if let Err(why) = verdict {
            return self.turn_away(caller, request.into(), why, host);
        }
        let is_read = matches!(request, DataRequest::Read { .. } | DataRequest::History { .. });
        if is_read && request.moment().is_none() {
            return self.hold_strong_read(caller, request.into(), host);
        }
        let leader = self.leader.as_mut().expect("it holds the lease");
        leader.enqueue(TenureInput::Data(caller, request), host);
    }

    /// As [`Self::serve_data`] for each of `commits`, which must all be for this range to coordinate. Takes them
    /// and returns true, unless they might have to be refused or sent elsewhere. It leaves no events.
    pub fn try_commits(&mut self, commits: &mut Vec<PlainCommit>, host: &mut Host) -> bool {
        let may_serve =
            [Work::Client, Work::Write].iter().all(|it| self.may_serve(*it, host).is_ok());
        let Some(leader) = self.leader.as_mut().filter(|_| may_serve) else { return false };
        leader.traffic.note_commits(commits, &self.state.descriptor.span, &mut host.rng);
        leader.enqueue_commits(mem::take(commits), host);
        true
    }

    /// Whether a request is for the checksum of a shut range, which a restore compares before it
    /// opens the range, or for the list of its files, which a node that has lost a replica waits for. The safe
    /// time says nothing of what is loaded, so only the leaseholder answers.
    pub fn checks_restore(&self, request: &DataRequest) -> bool {
        self.state.contents.is_shut()
            && matches!(request, DataRequest::Scan { kind, .. }
                if kind.is_checksum() || matches!(kind, ScanKind::Files(_)))
    }

    /// Takes a step of the commit protocol. Only a prepare is new work, and so can be refused. The
    /// other steps finish work that was already accepted.
    pub fn serve_protocol(
        &mut self,
        caller: Caller,
        mut request: ProtocolRequest,
        host: &mut Host,
    ) {
        let is_new = matches!(request, ProtocolRequest::Prepare { .. });
        let verdict = self.may_serve(if is_new { Work::Write } else { Work::Finishing }, host);
        if let ProtocolRequest::Prepare { ranked, .. } = &mut request
            && let Some(leader) =
                self.leader.as_mut().filter(|_| verdict != Err(Hindrance::NoLease))
        {
            leader.traffic.note_write(&ranked.op.key, &mut host.rng);
            if !caller.is_one_of(&self.state.descriptor.voters) {
                Arc::make_mut(ranked).is_distant = true;
            }
        }
        if let Err(why) = verdict {
            return self.turn_away(caller, request.into(), why, host);
        }
        let leader = self.leader.as_mut().expect("it holds the lease");
        leader.enqueue(TenureInput::Protocol(caller, request), host);
    }

    /// As [`Self::serve_protocol`], for a prepare or a decision from a node's own router. Takes it and returns true,
    /// unless it might have to be refused or sent elsewhere. It leaves no events.
    #[inline]
    pub fn try_step(&mut self, from: NodeId, step: Step, host: &mut Host) -> bool {
        let is_new = step.kind == StepKind::Prepare;
        let verdict = self.may_serve(if is_new { Work::Write } else { Work::Finishing }, host);
        let Some(leader) = self.leader.as_mut().filter(|_| verdict.is_ok()) else { return false };
        if is_new {
            leader.traffic.note_write(step.key(), &mut host.rng);
        }
        let caller = Caller::new(Origin::Node(from), step.id);
        let is_distant = is_new && !caller.is_one_of(&self.state.descriptor.voters);
        leader.enqueue_step(step.sent_by(from, is_distant), host);
        true
    }

    /// Takes a client's request about the range itself.
    pub fn serve_range(&mut self, caller: Caller, request: RangeRequest, host: &mut Host) {
        let is_confined = self.is_confined();
        let Some((leader, state)) = self.leaseholder(host) else {
            return self.serve_later(caller, Request::Range(request), host);
        };
        // Items must not follow a step that may seal them out.
        let must_wait = leader.congested || leader.last_restore_step > state.applied.index;
        let result = match request {
            RangeRequest::Describe(_) => Ok(Response::Ranges(self.status().into_iter().collect())),
            RangeRequest::Clock(_) => return self.hold_strong_read(caller, request.into(), host),
            // The node answers this, unless the range cannot tell its history.
            RangeRequest::Beginning(_) => Err(Rejection::Unavailable),
            RangeRequest::Archived(_) => {
                let through = self.unarchived_after().unwrap_or(self.safe_time());
                Ok(Response::Archived { through, end: self.descriptor().span.end.clone().into() })
            }
            RangeRequest::Backup(_) => {
                let end = Box::new(state.descriptor.span.end.clone());
                Ok(Response::Contents { contents: state.contents, end })
            }
            RangeRequest::Resume(position, at) => {
                return self.admin_request(caller, position, AdminGoal::Resumed(at), host);
            }
            RangeRequest::Fence(position, next) => {
                return self.admin_request(caller, *position, AdminGoal::Fence(next), host);
            }
            RangeRequest::Restore(_) if is_confined => {
                reached("write refused in one region");
                Err(Rejection::Unavailable)
            }
            RangeRequest::Restore(step) => match &*step {
                Restore::Advance(position, next) => {
                    return self.admin_request(
                        caller,
                        position.clone(),
                        AdminGoal::Contents(*next),
                        host,
                    );
                }
                Restore::Finish(position, next, gaps) => {
                    let goal = AdminGoal::Restored(*next, gaps.clone());
                    return self.admin_request(caller, position.clone(), goal, host);
                }
                Restore::Load(_, layer, _) if *layer != state.contents || !layer.is_shut() => {
                    Err(Rejection::Invalid("restore: the range is not taking that layer".into()))
                }
                Restore::Load(_, layer, items) if items.iter().any(|it| layer.seals_out(it)) => {
                    Err(Rejection::Invalid("restore: that history is sealed".into()))
                }
                Restore::Load(..) if must_wait => Err(Rejection::Overloaded(Overload::RangeLog)),
                Restore::Load(.., items) => {
                    let (tenure, _) = self.act(host).expect("the lease was just checked");
                    return tenure.restore(caller, items);
                }
            },
        };
        self.reply(caller, result, host);
    }

    /// Takes a node's request to change the range.
    pub fn reshape(
        &mut self,
        caller: Caller,
        position: Position,
        change: Box<Reshape>,
        host: &mut Host,
    ) {
        match self.leaseholder(host) {
            Some(_) => self.admin_request(caller, position, AdminGoal::Shape(*change), host),
            None => self.serve_later(caller, Request::Reshape { position, change }, host),
        }
    }

    /// Logs a change to the lanes of timestamps, if the replica has a tenure.
    pub fn log_lane_change(&mut self, change: LaneChange, host: &mut Host) {
        if self.tenure().is_some() {
            let command = Command::Lanes(change);
            self.lead(host, |leader, ctx| {
                leader.log_within_tenure(ctx, |group| _ = group.propose(&command));
            });
        }
    }

    /// Whether it has a tenure whose lease covers the clock's present reading.
    pub fn holds_lease(&mut self, host: &mut Host) -> bool {
        self.leaseholder(host).is_some()
    }

    /// The leader, if it has a tenure whose lease covers the clock's present reading.
    fn leaseholder(&mut self, host: &mut Host) -> Option<(&mut Leader, &RangeState)> {
        self.leased_clock(host)?;
        Some((self.leader.as_mut()?, &self.state))
    }

    fn admin_request(
        &mut self,
        caller: Caller,
        position: Position,
        goal: AdminGoal,
        host: &mut Host,
    ) {
        let request = AdminRequest { caller, position, goal, since: host.uptime };
        self.lead(host, |leader, ctx| leader.take_admin_request(request, ctx));
    }

    pub(super) fn reply(
        &self,
        caller: Caller,
        result: Result<Response, Rejection>,
        host: &mut Host,
    ) {
        host.out.reply(self.state.descriptor.id, caller, result);
    }

    /// Takes a call that the replica cannot serve now. After a short wait for an election, a split
    /// or a lease transfer, the call can be served, or be redirected straight to the right node.
    pub fn serve_later(&mut self, caller: Caller, request: Request, host: &mut Host) {
        let is_probe = request.is_describe();
        let redirects = self.redirects(is_probe, host);
        let queue = if is_probe { &mut self.probes } else { &mut self.queue };
        let rejection = if redirects {
            return host.out.refer(self.state.descriptor.id, caller, Referral::Redirect);
        } else if host.clock.is_none() {
            Rejection::ClockUncertain
        } else if queue.len() >= MAX_QUEUED {
            Rejection::Unavailable
        } else {
            return queue.push_back(Queued { caller, request, since: host.uptime });
        };
        self.reply(caller, Err(rejection), host);
    }

    /// Whether a call should go elsewhere now: because another node leads and has lately been heard,
    /// or because this one is cut off, and would be the last to learn of an election.
    fn redirects(&self, is_probe: bool, host: &Host) -> bool {
        match self.group.leader() {
            None => self.is_cut_off && host.clock.is_some(),
            Some(leader) if leader == host.id => false,
            Some(_) if is_probe => self.leaderless_for(host) < LEADER_SUSPICION_TIMEOUT,
            Some(_) => self.group.is_sticky(host.uptime),
        }
    }

    /// Releases the queued calls that can now be served or redirected, or all of them if `closing`.
    pub(super) fn retry_queue(&mut self, closing: bool, host: &mut Host) {
        if self.queue.is_empty() && self.probes.is_empty() {
            return;
        }
        let is_over = closing || self.holds_lease(host);
        let into_call = |queued: Queued| (queued.caller, queued.request);
        if is_over || self.redirects(false, host) {
            host.out.retries.extend(self.queue.drain(..).map(into_call));
        }
        if is_over || self.redirects(true, host) {
            host.out.retries.extend(self.probes.drain(..).map(into_call));
        }
    }

    /// Whether calls wait, or have left room that is still to be freed.
    pub(super) fn has_queues(&self) -> bool {
        [&self.queue, &self.probes].iter().any(|it| !it.is_empty() || it.capacity() > KEPT_ROOM)
    }

    pub(super) fn expire_queue(&mut self, host: &mut Host) {
        let (range, now) = (self.state.descriptor.id, host.uptime);
        while let Some(call) = self.queue.pop_front_if(|it| now - it.since > LEASE_WAIT_TIMEOUT) {
            reached("no leaseholder appeared");
            host.out.reply(range, call.caller, Err(Rejection::Unavailable));
        }
        // While an election may be under way, `Unavailable` keeps the router asking here. After that
        // it gets the route, which it may lack, and which is all that a read of the past needs.
        let has_no_majority = self.leaderless_for(host) > 2 * PROBE_WAIT_TIMEOUT;
        while let Some(probe) = self.probes.pop_front_if(|it| now - it.since > PROBE_WAIT_TIMEOUT) {
            reached("no leaseholder appeared");
            if has_no_majority {
                host.out.refer(range, probe.caller, Referral::Redirect);
            } else {
                host.out.reply(range, probe.caller, Err(Rejection::Unavailable));
            }
        }
        for queue in [&mut self.queue, &mut self.probes] {
            if queue.is_empty() {
                queue.shrink_to(KEPT_ROOM);
            }
        }
    }

    /// Delivers the result of a request that a tenure made, if that tenure still runs.
    pub fn hear(
        &mut self,
        id: TenureId,
        tag: RequestTag,
        result: Result<Response, Failure>,
        host: &mut Host,
    ) {
        self.deliver(id, TenureInput::Heard(tag, result), host);
    }

    /// The same for a vote that has not been decoded. It leaves no events.
    #[inline]
    pub fn hear_vote(&mut self, id: TenureId, tag: RequestTag, vote: Step, host: &mut Host) {
        if let Some(leader) = self.leader_of(id) {
            leader.enqueue_step(vote.with_id(tag.to_id()), host);
        }
    }

    /// Delivers the result of a tenure's query of the engine, if that tenure still runs.
    pub fn loaded(&mut self, id: TenureId, key: Key, answer: Answer, host: &mut Host) {
        if !matches!(answer, Answer::Damaged) {
            self.deliver(id, TenureInput::Loaded(key, answer), host);
        } else if self.tenure().is_some_and(|(running, _)| running == id) {
            // The tenure is told nothing. What waits for the load goes elsewhere when it ends.
            self.mark_damaged(host);
            self.lead(host, |leader, ctx| _ = leader.load_failed.get_or_insert(ctx.host.uptime));
        }
    }

    /// Tells a tenure that its page of rows could not be read. Nothing waits for such a page.
    pub fn preload_failed(&mut self, id: TenureId, host: &mut Host) {
        self.deliver(id, TenureInput::PreloadFailed, host);
    }

    fn deliver(&mut self, id: TenureId, input: TenureInput, host: &mut Host) {
        if let Some(leader) = self.leader_of(id) {
            leader.enqueue(input, host);
        }
    }

    /// The leader, if that tenure still runs.
    #[inline]
    fn leader_of(&mut self, id: TenureId) -> Option<&mut Leader> {
        let runs = |leader: &&mut Leader| leader.tenure().is_some_and(|(it, _)| it == id);
        self.leader.as_deref_mut().filter(runs)
    }

    /// Has the node run the answers that waited for a suspended tenure, once it may act again.
    pub(super) fn resume_inputs(&mut self, host: &mut Host) {
        if self.tenure().is_some_and(|(_, tenure)| tenure.is_runnable()) && self.holds_lease(host) {
            host.out.runnable.push(self.state.descriptor.id);
        }
    }

    /// Lends out the tenure with its queued inputs, if it has any and the lease covers the clock's
    /// present reading. Call it for each range in [`Actions::runnable`](crate::Actions::runnable).
    pub fn begin_batch(&mut self, host: &mut Host) -> Option<Batch> {
        let (mut batch, written) = (None, self.written(host));
        self.lead(host, |leader, ctx| batch = leader.begin_batch(written, ctx));
        batch
    }

    /// Takes back a batch that has been run, and makes up for what its tenure has missed. The batch
    /// may be from an earlier tenure, or an earlier replica of the range.
    pub fn finish_batch(&mut self, batch: Batch, host: &mut Host) {
        let mut missed = Default::default();
        self.lead(host, |leader, ctx| missed = leader.finish_batch(batch, ctx));
        if missed.tick {
            self.lead(host, Leader::tick_tenure);
        }
        if missed.proposal {
            self.propose(host);
        }
    }

    /// Brings the tenure home if it is lent, so that it does nothing more until its next batch.
    pub fn take_tenure_back(&mut self, host: &mut Host) {
        self.lead(host, Leader::take_back);
    }

    /// The clock's present reading, if the replica has a tenure whose lease covers it.
    #[inline]
    pub(super) fn leased_clock(&mut self, host: &mut Host) -> Option<Interval> {
        let clock = self.leader.as_ref()?.leased_clock(host);
        if clock.is_none() {
            self.lead(host, Leader::check_lease);
        }
        clock
    }

    /// The tenure, for this thread to use. That may mean waiting for its batch.
    pub(super) fn act<'a>(
        &'a mut self,
        host: &'a mut Host,
    ) -> Option<(&'a mut Tenure, LeaseGuard<'a>)> {
        self.leased_clock(host)?;
        self.take_tenure_back(host);
        self.leader.as_mut()?.act(host)
    }
}
