//! Running the [`DirectoryLeader`], while this node holds the lease of the directory's range.

use std::time::Duration;

use tally_directory::{DirectoryLeader, Placed, Task};
use tally_range::LaneChange;
use tally_txn::{Caller, Referral, Reveals};
use tally_types::{
    DirectoryRequest, Failure, LaneRequest, LaneResponse, NodeId, RangeId, Report, ReportResponse,
    Request, Response,
};

use super::{Node, effects::RequestPurpose};

const DIRECTORY_LEADER_TIMEOUT: Duration = Duration::from_secs(10);

impl Node {
    /// The directory leader, which lives exactly as long as a tenure of the directory's range.
    pub(super) fn directory_leader(&mut self) -> Option<&mut DirectoryLeader<Caller>> {
        let tenure =
            self.replicas.get(RangeId::DIRECTORY).and_then(|hosted| hosted.replica.tenure());
        let tenure = tenure.map(|(id, _)| id);
        if let Some((_, deposed)) = self.directory_leader.take_if(|(id, _)| Some(*id) != tenure) {
            for caller in deposed.take_callers() {
                self.refer(caller, Referral::Interrupted, RangeId::DIRECTORY);
            }
        }
        let id = tenure?;
        let written = self.replicas.replica(RangeId::DIRECTORY)?.state().high;
        let (policy, now) = (&self.config.policy, self.host.uptime);
        let regions = &self.config.setup.regions;
        let new =
            || (id, DirectoryLeader::new(policy.clone(), regions.clone(), id.opened, written, now));
        Some(&mut self.directory_leader.get_or_insert_with(new).1)
    }

    pub(super) fn ask_directory_leader(&mut self, caller: Caller, request: Box<DirectoryRequest>) {
        let now = self.host.uptime;
        let Some(directory_leader) = self.directory_leader() else {
            return self.await_directory_leader(caller, Request::Directory(request));
        };
        let is_lookup = matches!(*request, DirectoryRequest::Lookup { .. });
        directory_leader.handle(now, caller, *request);
        self.counters.lookups += u64::from(is_lookup);
    }

    /// Takes a node's report. The directory leader may have been deposed without knowing it,
    /// whatever its clock says of its lease. So the response tells whether a quorum has followed
    /// the leader since it first heard the report's nonce.
    pub(super) fn tell_directory_leader(&mut self, caller: Caller, mut report: Box<Report>) {
        let (now, node) = (self.host.uptime, report.member.id);
        let replica = self.replicas.replica(RangeId::DIRECTORY);
        let Some(replica) = replica.filter(|replica| replica.tenure().is_some()) else {
            return self.await_directory_leader(caller, Request::Report(report));
        };
        // That lease has ended, or is of another directory, which went back in time.
        if node != self.host.id {
            report.leases.retain(|lease| lease.route.descriptor.id != RangeId::DIRECTORY);
        }
        let round = self.rounds.hear_report(node, report.nonce);
        let is_member = replica.descriptor().members().any(|member| member == node);
        let mut response = ReportResponse {
            led_since: replica.has_led_since(round).then_some(report.nonce),
            outside_at: (!is_member).then_some(replica.state().applied),
            ..ReportResponse::default()
        };
        response.lane = self.answer_lane_request(node, report.lane);
        let directory_leader = self.directory_leader().expect("there is a tenure");
        directory_leader.take_report(now, caller, *report, response);
    }

    /// As the directory's leaseholder, logs what a node's request changes, and says how things stand.
    fn answer_lane_request(&mut self, node: NodeId, request: Option<LaneRequest>) -> LaneResponse {
        let table = &self.replica(RangeId::DIRECTORY).expect("there is a tenure").state().lanes;
        let response = table.respond(node, request.as_ref());
        let change = if table.is_open() {
            request
                .filter(|it| table.is_changed_by(node, it))
                .map(|it| LaneChange::Request(node, it))
        } else {
            // No store has a lane, so no timestamp can commit that the roll call misses.
            let lanes = self.config.limits.timestamp_lanes;
            let above = self.directory_leader().expect("there is a tenure").highest_logged();
            above.map(|above| LaneChange::Open { lanes, above })
        };
        if let Some(change) = change {
            self.with(RangeId::DIRECTORY, |replica, host| replica.log_lane_change(change, host));
        }
        response
    }

    fn await_directory_leader(&mut self, caller: Caller, request: Request) {
        self.with(RangeId::DIRECTORY, |replica, host| replica.serve_later(caller, request, host));
    }

    pub(super) fn directory_leader_heard(&mut self, task: Task, result: Result<Response, Failure>) {
        let now = self.host.uptime;
        if let Some(directory_leader) = self.directory_leader() {
            directory_leader.finished(now, task, result);
        }
    }

    pub(super) fn placed(&mut self, placed: Placed) {
        let now = self.host.uptime;
        if let Some(directory_leader) = self.directory_leader() {
            directory_leader.placed(now, placed);
        }
    }

    pub(super) fn tick_directory_leader(&mut self) {
        let now = self.host.uptime;
        let Some(directory_leader) = self.directory_leader() else { return };
        directory_leader.tick(now);
        for node in directory_leader.take_greetings(now) {
            let route = self.replica(RangeId::DIRECTORY).expect("there is a tenure").route();
            if node == self.host.id {
                self.router.learn_from_leader(now, route);
            } else {
                self.outbox.to(node).greeting = vec![route];
            }
        }
    }

    pub(super) fn drain_directory_leader(&mut self) {
        let Some((_, directory_leader)) = &mut self.directory_leader else { return };
        directory_leader.take_causes().into_iter().for_each(|it| self.counters.changes.add(it));
        let (requests, replies) =
            (directory_leader.take_requests(), directory_leader.take_replies());
        for (task, request) in requests {
            self.send(request, DIRECTORY_LEADER_TIMEOUT, RequestPurpose::DirectoryLeader(task));
        }
        replies
            .into_iter()
            .for_each(|(caller, result)| self.reply(caller, result, Reveals::NOTHING));
    }
}
