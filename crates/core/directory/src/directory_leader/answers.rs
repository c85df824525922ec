//! Nodes' reports, and the queries that are answered from them.

use std::time::Duration;

use tally_types::{
    DirectoryRequest, Duty, NodeId, NodeStatus, Overload, Rejection, Report, ReportResponse,
    Response, Timestamp, Uptime,
};

use super::DirectoryLeader;
use crate::{holdings::Holding, leaderless, node_table::REPORT_TTL, round::News};

/// How long a query waits for a report that would complete its answer.
const QUERY_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_QUERIES: usize = 16_384;

impl<C: Copy> DirectoryLeader<C> {
    pub(super) fn process_report(
        &mut self,
        now: Uptime,
        report: Report,
        report_response: ReportResponse,
    ) -> Result<ReportResponse, Rejection> {
        let Report {
            member,
            health,
            leases,
            edition,
            renewed,
            strays,
            roll_call,
            recovering,
            members_digest,
            highest_logged,
            nonce: _,
            lane: _,
        } = report;
        let node = member.id;
        if !(1..NodeId::LIMIT).contains(&member.id.0) {
            return Err(Rejection::Invalid(format!("{} is not a valid node id", member.id)));
        }
        // No range can count on a node that the directory has never stored, so none is asked.
        if self.loader.is_done() && self.node_table.get(node).is_none() {
            self.node_table.get_or_insert(node).recovery = recovering.map(|it| (it, 0));
        }
        if !health.disk_hangs {
            self.node_table.get_or_insert(node).worked_at = Some(now);
        }
        let suitability = self.verdicts.of(node).unwrap_or(health.suitability);
        let entry = self.node_table.get_or_insert(node);
        (entry.heard, entry.is_recovering) = (Some((now, health)), recovering.is_some());
        self.node_table.describe(&member);
        let known = &mut self.node_table.get_or_insert(node).leases;
        if renewed.is_none() {
            *known = Some((edition, leases));
            self.active_at = now;
        }
        let Some((_, leases)) = known.as_ref().filter(|(known, _)| *known == edition) else {
            return Err(Rejection::Invalid("the leases must be listed in full".into()));
        };
        // An answer to another directory leader's roll call may be of any age.
        let answered = roll_call
            .filter(|it| it.directory_leader == self.roll_call.directory_leader)
            .map_or(0, |it| it.number);
        for mut status in leases.clone() {
            status.lease_expires = renewed.unwrap_or(status.lease_expires);
            self.range_table.record_status(now, answered, status.clone());
            self.tell_placement(now, News::Status(status));
        }

        let awaited = recovering.map(|incarnation| self.roll_call_for(node, incarnation));
        self.highest_logged = self.highest_logged.max(highest_logged);
        let has_a_past = awaited.is_some_and(|roll_call| roll_call > 0);

        // A *stray* is a replica that has lost touch with its leader. A stray that is told of no
        // newer route offers itself to voters that may have left, so it must not be answered before
        // the stored routes are read.
        if !strays.is_empty() && !self.loader.is_done() {
            return Err(Rejection::Unavailable);
        }
        // Until the rows are read the list lacks members, and the node's own list is better.
        let digest = if self.loader.is_done() { self.node_table.digest() } else { members_digest };
        let routes = strays.iter().filter_map(|range| self.range_table.find(&range.span.start));
        let ranges = self.range_table.iter().map(|entry| entry.descriptor());
        let expected = ranges.filter(|range| range.members().any(|member| member == node));
        Ok(ReportResponse {
            expected: awaited
                .is_some_and(|roll_call| self.can_vouch(roll_call))
                .then(|| expected.map(|range| (range.id, range.span.clone())).collect()),
            roll_call: self.roll_call,
            members_digest: digest,
            members: (digest != members_digest).then(|| self.node_table.members()),
            denylist: self
                .loader
                .is_done()
                .then(|| self.node_table.denylist(self.roll_call.directory_leader)),
            routes: routes.map(|entry| entry.status.route.clone()).collect(),
            stamped: if has_a_past { self.highest_logged } else { Timestamp::ZERO },
            suitability,
            format: self.format.saved,
            ..report_response
        })
    }

    /// The number of a roll call that began after this incarnation of a node did. Begins a roll
    /// call if there is none.
    fn roll_call_for(&mut self, node: NodeId, incarnation: u64) -> u64 {
        let recovery = &mut self.node_table.get_or_insert(node).recovery;
        if let Some((_, number)) = recovery.filter(|(known, _)| *known == incarnation) {
            return number;
        }
        self.roll_call.number += 1;
        *recovery = Some((incarnation, self.roll_call.number));
        self.roll_call.number
    }

    /// The highest timestamp in any range's log, once a roll call has told it. The first call begins that.
    pub fn highest_logged(&mut self) -> Option<Timestamp> {
        self.roll_call.number = self.roll_call.number.max(1);
        self.can_vouch(1).then_some(self.highest_logged)
    }

    /// Whether a node that lost its disk before this roll call may go by the range table. The table
    /// must be saved too. Otherwise a later directory leader could name the node as a voter in a
    /// range that it has left, and strays would send it that range again.
    fn can_vouch(&self, roll_call: u64) -> bool {
        let is_saved = !self.range_table.has_changed()
            && self.store.has_saved_routes_and_members()
            && !self.node_table.has_changed();
        self.loader.is_done() && is_saved && self.range_table.is_current(roll_call)
    }

    /// Answers a query, or keeps it for the next tick.
    pub(super) fn ask(&mut self, now: Uptime, caller: C, query: DirectoryRequest, at: Uptime) {
        let is_overdue = now >= at + QUERY_TIMEOUT;
        let answer = match &query {
            DirectoryRequest::Lookup { from, limit } => {
                self.range_table.routes(from, *limit as usize).map(Response::Routes)
            }
            DirectoryRequest::Format => self.format.saved.map(Response::Format),
            _ if !self.is_informed(now) => None,
            DirectoryRequest::Nodes => Some(Response::Nodes(self.nodes(now))),
            // Between the reports of a split's two halves, the list would have a hole in it.
            DirectoryRequest::Ranges { from, limit } => {
                let page = self.range_table.iter_from(from).take(*limit as usize);
                (is_overdue || self.range_table.is_whole_from(from, *limit as usize))
                    .then(|| Response::Ranges(page.map(|entry| entry.status.clone()).collect()))
            }
            DirectoryRequest::Order(..) => unreachable!("an order is no query"),
        };
        match answer {
            Some(response) => self.replies.push((caller, Ok(response))),
            None if is_overdue => self.replies.push((caller, Err(Rejection::Unavailable))),
            None if self.queries.len() >= MAX_QUERIES => {
                self.replies.push((caller, Err(Rejection::Overloaded(Overload::DirectoryLookups))));
            }
            None => self.queries.push((caller, query, at)),
        }
    }

    fn nodes(&self, now: Uptime) -> Vec<NodeStatus> {
        let mut nodes = Vec::from_iter(self.node_table.iter().filter_map(|(id, node)| {
            let (member, duty, health) =
                (node.member.clone()?, node.duty, node.health(now).cloned());
            let holding @ Holding { mut replicas, leases, bytes, .. } =
                self.range_table.holding(id);
            // An operator removes a leaving node once it has no replicas, so that count errs high.
            if duty == Duty::Decommission && replicas == 0 {
                replicas = u32::from(!self.has_left(id));
            }
            let load = if health.is_some() { holding.load() } else { 0.0 };
            Some(NodeStatus { member, duty, health, replicas, leases, bytes, load })
        }));
        let mut reporting = nodes.iter_mut().filter_map(|node| node.health.as_mut());
        if let Some(health) = reporting.find(|health| health.hazard.is_none()) {
            health.hazard = self
                .hazard(now)
                .or_else(|| self.region_limits(now).advice(&self.node_table, &self.range_table));
        }
        nodes
    }

    /// What is wrong that no leader of a range reports.
    fn hazard(&self, now: Uptime) -> Option<String> {
        if now - self.began <= 2 * REPORT_TTL {
            return None;
        }
        leaderless::advice(now, &self.node_table, &self.range_table)
    }
}
