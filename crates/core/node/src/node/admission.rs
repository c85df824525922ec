//! The policy of admission control: when the node delays new work, and when it refuses it.
//!
//! While its engine or other nodes are behind, a node applies backpressure: it leaves clients'
//! calls in the [`AdmissionQueue`]. If its engine stays behind all the same, the node is
//! *saturated*, and refuses other nodes' prepares too. It never refuses a transaction's decision,
//! which frees locks.

use std::slice;

use tally_range::Replica;
use tally_txn::{Caller, Origin};
use tally_types::{
    Call, DataRequest, Overload, ProtocolRequest, RangeRequest, Rejection, Request, Stage, Uptime,
    prefetch_requests,
};

use super::{Node, engine::WaitingScan};
use crate::{
    Arrival, Limits,
    admission::{
        limits::{
            BACKLOG_STOPS_CALLS, BACKLOG_STOPS_COMMITS, MAX_IN_COMMIT_WAIT, MAX_QUERIES,
            MAX_VALUE_RATE, SATURATED_AFTER,
        },
        queue::{AdmissionQueue, Applicant, Backpressure, Queued},
        quota::Quota,
        scans::{ScanQueue, Sessions},
    },
};

#[derive(Debug)]
pub(super) struct Admission {
    pub queue: AdmissionQueue,
    /// For most scans, and for sums, which the engine runs on other threads.
    pub scans: [ScanQueue<WaitingScan>; 2],
    pub sessions: Sessions,
    /// The weight of the commits under way: counted at each tick, and raised for each commit
    /// admitted since.
    pub open_commits: usize,
    commit_quota: Quota,
    prepare_quota: Quota,
    busy_since: Option<Uptime>,
}

impl Admission {
    pub fn new(limits: &Limits) -> Self {
        Self {
            queue: AdmissionQueue::new(limits),
            scans: [ScanQueue::new(), ScanQueue::new()],
            sessions: Sessions::default(),
            open_commits: 0,
            commit_quota: Quota::new(MAX_VALUE_RATE),
            // Refusing a prepare wastes more work than refusing a commit does.
            prepare_quota: Quota::new(MAX_VALUE_RATE * 2),
            busy_since: None,
        }
    }
}

impl Node {
    /// Serves the calls that need not wait, and queues the rest.
    pub(super) fn take_arrival(&mut self, Arrival { client, mut calls, at }: Arrival) {
        let now = self.host.uptime;
        // A consumer of the feed needs only the heartbeats, and leaves an idle node idle.
        if !calls.iter().all(|call| matches!(call.request, Request::Follow(_))) {
            self.timers.note_activity(now);
        }
        let prefetch = |node: &Self, calls: &[Call]| {
            if node.admission.queue.has_time() {
                node.prefetch_calls(calls);
            }
        };
        let (origin, mut served) = (Origin::Client(client.0), 0);
        self.take_in_groups(&mut calls, prefetch, |node, call| {
            served += u32::from(node.serve_or_queue(Applicant::new(origin, call, at)));
        });
        if served > 0 {
            self.stopwatch.stage(Stage::Queue).add(now - at, served);
        }
    }

    /// Returns whether the call was served at once.
    #[inline]
    pub(super) fn serve_or_queue(&mut self, applicant: Applicant) -> bool {
        let Some(admitted) = self.admission.queue.offer(self.host.uptime, applicant) else {
            return false;
        };
        self.take_call(admitted.caller(), admitted.call);
        true
    }

    /// Serves a call that this node took as a relay, and that has turned out to be for itself.
    pub(super) fn serve_relayed(&mut self, caller: Caller, request: Request) {
        if !matches!(request, Request::Data(DataRequest::Commit(_))) {
            return self.serve(caller, request);
        }
        let now = self.host.uptime;
        let call = Call { waited_millis: caller.waited_millis, ..Call::new(caller.id, request) };
        let applicant = Applicant::new(caller.origin, call, now);
        if let Some(admitted) = self.admission.queue.offer_relayed(now, applicant) {
            self.serve(admitted.caller(), admitted.call.request);
        }
    }

    /// Serves as many waiting calls as the turn has time for, and answers those that were refused.
    pub(super) fn admit_queued_calls(&mut self) {
        let (now, queue) = (self.host.uptime, &mut self.admission.queue);
        queue.advance(now);
        let (mut admitted, mut lists) = (Vec::new(), Vec::new());
        while let Some(queued) = queue.pop() {
            match queued {
                Queued::Call(applicant) => admitted.push(applicant),
                Queued::Reads(list) => lists.push(list),
            }
        }
        if !admitted.is_empty() || !lists.is_empty() || queue.waiting() > 0 {
            self.timers.note_activity(now);
        }
        for (caller, reason) in queue.take_refusals(now) {
            self.reject(caller, Rejection::Overloaded(reason));
        }
        let prefetch = |_: &Self, group: &[Applicant]| {
            prefetch_requests(group.iter().map(|applicant| &applicant.call.request));
        };
        self.take_in_groups(&mut admitted, prefetch, |node, admitted| {
            node.stopwatch.stage(Stage::Queue).add(now - admitted.arrived, 1);
            node.take_call(admitted.caller(), admitted.call);
        });
        lists.into_iter().for_each(|list| self.serve_reads(list));
    }

    /// Takes the room that a request needs, or says which limit it met.
    pub(super) fn admit(&mut self, request: &Request) -> Result<(), Overload> {
        let now = self.host.uptime;
        match request {
            Request::Data(DataRequest::Commit(it)) => {
                self.check_room_for_writes(1)?;
                if !self.admission.commit_quota.spend(&it.ops, now) {
                    return Err(Overload::WriteRate);
                }
                self.admission.open_commits += it.weight();
            }
            Request::Data(DataRequest::Write(_)) | Request::Range(RangeRequest::Restore(_)) => {
                self.check_room_for_writes(1)?;
            }
            Request::Protocol(ProtocolRequest::Prepare { ranked, .. }) => {
                if self.is_saturated() {
                    return Err(Overload::EngineBacklog);
                }
                if !self.admission.prepare_quota.spend(slice::from_ref(&ranked.op), now) {
                    return Err(Overload::WriteRate);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Ends a turn, and tells the admission queue whether the engine or other nodes are behind.
    pub(super) fn review_load(&mut self) {
        let now = self.host.uptime;
        let busy = self.queries.len() > MAX_QUERIES || self.is_backlog_over(BACKLOG_STOPS_CALLS);
        if busy {
            self.admission.busy_since.get_or_insert(now);
        } else {
            self.admission.busy_since = None;
        }
        self.admission.queue.set_distance(self.host.farthest_peer);
        self.admission.queue.note_sync_time(now, self.log.sync_time);
        let participants = self.router.under_way(now) > self.admission.queue.prepare_limit();
        self.admission.queue.end_turn(Backpressure { engine: busy, participants });
    }

    /// Whether calls have lately had a long wait for this node's own thread, engine or log.
    pub fn is_overloaded(&self) -> bool {
        self.admission.queue.is_overloaded(self.host.uptime)
    }

    /// Whether the engine's backlog is a reason to take less. It is not on a node that leads no
    /// range, such as one that is catching up after a restart: that node only redirects writes.
    fn is_backlog_over(&self, limit: u64) -> bool {
        self.engine.is_backlog_over(limit) && self.replicas.iter().any(Replica::leads)
    }

    /// Whether other nodes' prepares alone keep the engine busy. Refusing those prepares passes the
    /// backpressure on to their clients.
    pub(super) fn is_saturated(&self) -> bool {
        self.admission.busy_since.is_some_and(|since| self.host.uptime - since > SATURATED_AFTER)
    }

    /// Whether this many more writes may begin, of which all but the last weigh one. New work is refused first.
    /// Prepares and decisions finish work that was already admitted.
    pub(super) fn check_room_for_writes(&self, count: usize) -> Result<(), Overload> {
        if self.admission.open_commits + count > self.config.limits.open_commits {
            Err(Overload::OpenCommits)
        } else if self.calls.in_commit_wait() >= MAX_IN_COMMIT_WAIT {
            Err(Overload::CommitWait)
        } else if self.is_backlog_over(BACKLOG_STOPS_COMMITS) {
            Err(Overload::EngineBacklog)
        } else {
            Ok(())
        }
    }

    pub(super) fn count_open_commits(&mut self) {
        let tenures = self.replicas.leaders().filter_map(|replica| replica.tenure());
        self.admission.open_commits = tenures.map(|(_, tenure)| tenure.open_commits()).sum();
    }
}
