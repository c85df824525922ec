//! What tenures ask of their node: running their batches, carrying out their [`Effect`]s, and bringing back the results
//! of the requests that they and the node's other parts send.

use std::{mem, time::Duration};

use tally_directory::Task;
use tally_range::{RangeEffect, Replica, TenureId};
use tally_storage::Query;
use tally_txn::{Caller, Effect, Origin, RequestTag, Reveals};
use tally_types::{
    Call, Failure, NodeId, Position, RangeId, Request, Response, ScanKind, Timestamp, Uptime,
};

use super::Node;
use crate::{
    archiver::ArchivePurpose, net::catch_up, replicas::snapshot::MergePurpose, store::queries::Job,
};

/// How long a tenure's request to another range may take. It outlasts a failover there.
pub(super) const TENURE_REQUEST_TIMEOUT: Duration = Duration::from_secs(3);

/// Why the node sent a request.
#[derive(Debug)]
pub(super) enum RequestPurpose {
    Tenure(TenureId, RequestTag),
    DirectoryLeader(Task),
    /// A report that listed these ranges as strays.
    Report(Vec<RangeId>),
    /// To see whether any leaseholder answers.
    Probe,
    Merge(MergePurpose),
    /// A client asked for the route to this position.
    RouteLookup(Box<(Caller, Position)>),
    /// A page of all the routes.
    RoutePrefetch,
    /// A ping behind the entries that are catching this peer up.
    CatchUp(NodeId),
    Archive(ArchivePurpose),
}

/// The lists through which effects and results pass.
#[derive(Debug, Default)]
pub(super) struct Effects {
    /// Calls from the node's router to the node itself.
    own: Vec<Call>,
    /// Empty lists, kept to reuse their memory, which is likely to be in the processor's cache.
    spare_effects: Vec<RangeEffect>,
    spare_results: Vec<(RequestPurpose, Result<Response, Failure>)>,
}

impl Node {
    /// Lends out the tenures that have inputs queued.
    fn start_batches(&mut self) {
        let mut batches = Vec::with_capacity(self.host.out.runnable.len());
        while let Some(range) = self.host.out.runnable.pop() {
            batches.extend(self.with(range, Replica::begin_batch).flatten());
        }
        self.executor.start(batches);
    }

    /// Takes back the tenures whose batches have run, and carries out their effects. Returns whether
    /// there were any.
    pub(super) fn finish_batches(&mut self, spare_until: Uptime) -> bool {
        let mut has_finished_any = false;
        while let Some(batch) = self.executor.next_finished(spare_until) {
            self.with(batch.range(), |replica, host| replica.finish_batch(batch, host));
            self.drain_effects();
            has_finished_any = true;
        }
        has_finished_any
    }

    /// Carries out replicas' effects, and those that follow at once. Returns whether there were any.
    pub(super) fn drain_effects(&mut self) -> bool {
        let had_effects = !self.host.out.effects.is_empty();
        while !self.host.out.effects.is_empty() {
            let spare = mem::take(&mut self.effects.spare_effects);
            let mut effects = mem::replace(&mut self.host.out.effects, spare);
            for effect in effects.drain(..) {
                match effect {
                    RangeEffect::Tenure(tenure, effect) => self.carry_out(tenure, effect),
                    RangeEffect::Answers(_, answers) => self.reply_with_list(answers),
                    RangeEffect::Steps(tenure, steps) => self.send_steps(tenure, &steps),
                    RangeEffect::Reply(_, caller, result) => {
                        self.reply(caller, result, Reveals::NOTHING)
                    }
                    RangeEffect::Refer(range, caller, referral) => {
                        self.refer(caller, referral, range)
                    }
                }
            }
            self.effects.spare_effects = effects;
        }
        had_effects
    }

    /// Does what replicas and the router have asked for, until they ask for no more.
    pub(super) fn carry_out_effects(&mut self, spare_until: Uptime) {
        loop {
            let retries = mem::take(&mut self.host.out.retries);
            let idle = !self.drain_effects() && retries.is_empty();
            for (caller, request) in retries {
                self.dispatch(caller, request, self.host.uptime);
            }
            self.drain_directory_leader();
            if self.drain_router() || !idle {
                continue;
            }
            // Batches go last, so that they are as large as they can be.
            if !self.host.out.runnable.is_empty() {
                self.start_batches();
            } else if !self.finish_batches(spare_until) {
                return;
            }
        }
    }

    fn carry_out(&mut self, tenure: TenureId, effect: Effect) {
        match effect {
            Effect::Reply(caller, result, reveals) => self.reply(caller, result, reveals),
            Effect::Refer(caller, referral) => self.refer(caller, referral, tenure.range),
            Effect::ReadHistorical(caller, historical) => {
                self.read_for_tenure(tenure.range, caller, historical)
            }
            Effect::Ask(tag, request) => {
                self.send(request, TENURE_REQUEST_TIMEOUT, RequestPurpose::Tenure(tenure, tag))
            }
            Effect::Tell(request) => {
                let now = self.host.uptime;
                self.router.notify(now, request.into(), now + TENURE_REQUEST_TIMEOUT);
                self.take_router_calls();
            }
            Effect::LoadRow(key) => {
                self.queries.ask(Query::Head(key.clone()), Job::Load(tenure, key))
            }
            Effect::LoadRows(span, rows) => {
                let (at, kind) = (Timestamp::MAX, ScanKind::Rows(rows));
                self.queries.ask(Query::Scan { span: *span, at, kind }, Job::Preload(tenure))
            }
            Effect::LoadRecord(id) => {
                self.queries.ask(Query::Record(id.clone()), Job::Load(tenure, id))
            }
            Effect::FindGarbage(span, horizon) => {
                let (span, max_bytes) = (*span, self.config.limits.chunk_bytes / 4);
                let job = Job::Load(tenure, span.start.key.clone());
                self.queries.ask(Query::Garbage { span, horizon, max_bytes }, job)
            }
            Effect::Timed(times) => {
                self.stopwatch.durable(times, self.host.uptime, self.monitor.believed())
            }
        }
    }

    pub(super) fn send(&mut self, request: Request, timeout: Duration, purpose: RequestPurpose) {
        self.router.submit(self.host.uptime, request, self.host.uptime + timeout, purpose);
        self.take_router_calls();
    }

    pub(super) fn take_router_calls(&mut self) {
        for (node, call) in self.router.take_calls() {
            if node == self.host.id {
                self.effects.own.push(call);
            } else {
                self.outbox.call(node, call);
            }
        }
    }

    /// Returns whether the router had anything.
    fn drain_router(&mut self) -> bool {
        let now = self.host.uptime;
        for peer in self.catch_up.take_pings() {
            let (deadline, purpose) = (now + catch_up::PING_TIMEOUT, RequestPurpose::CatchUp(peer));
            self.router.submit_to(now, peer, Request::Ping, deadline, purpose);
        }
        self.take_router_calls();
        let (origin, mut own) = (Origin::Node(self.host.id), mem::take(&mut self.effects.own));
        let had_calls = !own.is_empty();
        self.take_in_groups(&mut own, Self::prefetch_calls, |node, call| {
            node.take_call(Caller::of(origin, &call), call);
        });
        // Keep the list's memory, and the calls that were made meanwhile.
        own.append(&mut self.effects.own);
        self.effects.own = own;
        self.take_results() || had_calls
    }

    /// Hands out the results of the node's requests, and returns whether there were any.
    pub(super) fn take_results(&mut self) -> bool {
        let mut results = mem::take(&mut self.effects.spare_results);
        results.extend(self.router.take_finished());
        let had_results = !results.is_empty();
        results.drain(..).for_each(|result| self.take_result(result));
        self.effects.spare_results = results;
        had_results
    }

    fn take_result(&mut self, (purpose, result): (RequestPurpose, Result<Response, Failure>)) {
        match purpose {
            RequestPurpose::Tenure(id, tag) => {
                self.with(id.range, |replica, host| replica.hear(id, tag, result, host));
            }
            RequestPurpose::CatchUp(peer) if result.is_ok() => {
                for message in self.catch_up.drained(peer, self.host.uptime) {
                    self.outbox.raft(peer, &message);
                }
            }
            RequestPurpose::CatchUp(peer) => self.catch_up.give_up_on(peer),
            RequestPurpose::Archive(purpose) => self.archive(|it| it.hear(purpose, result)),
            RequestPurpose::RoutePrefetch => self.fetched_routes(),
            RequestPurpose::RouteLookup(asked) => self.finish_route_lookup(asked.0, &asked.1),
            RequestPurpose::DirectoryLeader(task) => self.directory_leader_heard(task, result),
            RequestPurpose::Report(strays) => self.report_answered(result, strays),
            RequestPurpose::Probe if result.is_ok() => {
                self.reporter.reached_cluster = self.host.uptime;
            }
            RequestPurpose::Probe => {}
            RequestPurpose::Merge(purpose) => self.heard_of_merge(purpose, result),
        }
    }
}
