//! Reporting to the directory, and acting on its response.
//!
//! A *stray* is a replica that has long heard from no leader. Either its range has moved on without
//! it, and the node drops it, or its range lacks a quorum, and the node offers snapshots to the
//! voters that have lost their replicas.

use std::{sync::Arc, time::Duration};

use tally_range::Replica;
use tally_routing::Relays;
use tally_types::{
    AdoptionStage, Descriptor, Failure, Health, Interval, RangeId, RangeRequest, Report, Request,
    Response, Route, testhooks::reached,
};

use super::{Node, effects::RequestPurpose};
use crate::{
    Config,
    rejoin::directory_membership::DirectoryMembership,
    replicas::condition::{is_gathering, is_stray},
    reporter::REPORT_EVERY,
};

/// How many ranges a node with no replica asks in the directory's place.
const MAX_PROBES: usize = 8;

impl Node {
    pub(super) fn tick_report(&mut self) {
        // A new directory leader answers without the members, and the route prefetch needs those.
        let is_urgent = self.prefetch.is_none() || self.guard.should_ask_for_lane(&self.replicas);
        if !self.reporter.begin(self.host.uptime, is_urgent) {
            return;
        }
        let lane = self.guard.take_lane_request(self.host.uptime);
        let (leases, edition, renewed) =
            self.reporter.list(self.replicas.iter().filter_map(Replica::status).collect());
        let strays = self.replicas.iter().filter(|replica| is_stray(replica, &self.host));
        let roll_call = self.rounds.roll_call().filter(|(_, round)| {
            let mut serving = self.replicas.iter().filter(|replica| replica.tenure().is_some());
            serving.all(|replica| replica.has_led_since(*round))
        });
        let report = Report {
            member: self.config.member.clone(),
            health: Health {
                epsilon: self.monitor.reading().map_or(Duration::MAX, Interval::epsilon),
                fit: self.host.wants_leases(),
                is_overloaded: self.is_overloaded(),
                stalled: self.replicas.stalled_ranges(&self.host).min(),
                standby_lag: self.replicas.standby_lag(&self.host),
                stuck_merge: self.replicas.stuck_merges(&self.host).min(),
                broken_links: self.broken_links(),
                activity: self.activity(),
                damaged: self.replicas.damaged_ranges().min(),
                hazard: self
                    .divergence()
                    .map(|range| self.advice_on_divergence(range))
                    .or_else(|| self.monitor.hazard.clone()),
                disk_hangs: !self.monitor.disk_works(),
                room: self.room.to_report(),
                engine_stuck: self.monitor.engine.is_stuck,
                clock_failed: self.monitor.usable(self.monitor.reading()).is_none(),
                clock_behind: self.is_clock_behind(),
                catching_up: self
                    .reporter
                    .is_catching_up()
                    .then(|| self.replicas.iter().filter(|it| it.is_caught_up()).count() as u32),
                is_denied_lane: self.guard.is_denied_lane(&self.replicas, self.host.uptime),
                free_lanes: self.guard.lanes.free(),
                peers: self.monitor.peer_timer.timings(),
                suitability: self.host.suitability,
                setup: self.config.setup.clone(),
                format: self.config.format.status(),
            },
            leases,
            edition,
            renewed,
            strays: strays.map(|replica| replica.descriptor().clone()).collect(),
            nonce: self.reporter.nonce(),
            roll_call: roll_call.map(|(roll_call, _)| roll_call),
            recovering: (self.guard.recovery.lacks_ranges() || self.guard.lanes.wants_roll_call())
                .then(|| self.outbox.incarnation()),
            members_digest: self.reporter.members_digest,
            highest_logged: self.replicas.highest_logged(),
            lane,
        };
        let purpose = RequestPurpose::Report(report.strays.iter().map(|stray| stray.id).collect());
        self.send(Request::Report(Box::new(report)), REPORT_EVERY, purpose);
    }

    pub(super) fn report_answered(
        &mut self,
        result: Result<Response, Failure>,
        strays: Vec<RangeId>,
    ) {
        self.reporter.ended(result.is_ok());
        if matches!(result, Err(Failure::Invalid(_))) {
            return self.reporter.report_soon();
        }
        let Ok(Response::ReportResponse(response)) = result else {
            self.probe_cluster();
            // The directory cannot speak for its own range.
            return self.rescue(RangeId::DIRECTORY);
        };
        let response = *response;
        self.reporter.reached_cluster = self.host.uptime;
        self.reporter.members_digest = response.members_digest;
        self.rounds.hear_roll_call(response.roll_call);
        match response.format {
            Some(format) => self.config.format.hear(format),
            // The directory of a new cluster stores its format at the first report.
            None => self.reporter.ask_again_soon(),
        }
        if let Some(grant) = self.guard.hear_of_lanes(response.lane) {
            self.with_each(Replica::take_tenure_back);
            self.guard.enter_lane(grant, &mut self.host);
            self.reporter.report_soon();
        }
        if self.host.suitability != response.suitability {
            self.host.suitability = response.suitability;
            self.reporter.report_soon();
        }
        let lacks_list = self.guard.recovery.lacking.is_unlisted() && response.expected.is_none();
        if lacks_list || (self.guard.lacks_lane(&self.replicas) && self.guard.identity.is_vouched())
        {
            self.reporter.ask_again_soon();
        }
        if let Some(members) = response.members.filter(|_| response.denylist.is_some()) {
            self.router.set_seeds(members.iter().map(|member| member.id).collect());
            let zones = members.iter().map(|member| (member.id, member.zone));
            self.host.geography.learn(zones.clone());
            self.review_regions();
            let Config { member, relay_above, .. } = &self.config;
            self.router.set_relays(Relays::new(member.zone, zones, *relay_above));
            self.outbox.pacer.set_large(members.len() > *relay_above);
            self.start_route_prefetch(&members);
            self.reporter.members = Some(members);
        }
        self.reporter.denylist = response.denylist;
        self.note_ended_joints(&response.routes);
        for route in &response.routes {
            self.drop_strays(route);
            self.router.learn(route.clone());
        }

        // The rest acts on what the response does not say, and a deposed directory leader may just
        // not know.
        if response.led_since != Some(self.reporter.nonce()) {
            if self.guard.recovery.directory_membership == DirectoryMembership::Unknown
                || !strays.is_empty()
            {
                self.reporter.report_soon();
            }
            return;
        }
        if let Some(ranges) = response.expected {
            self.guard.recovery.lacking.expect(ranges.clone());
            self.guard.lanes.hear_roll_call(ranges, response.stamped);
        }
        let has_replica = self.replica(RangeId::DIRECTORY).is_some();
        self.guard.recovery.directory_membership.hear(
            response.outside_at,
            has_replica,
            &mut self.stopped,
            &mut self.host,
        );
        strays.into_iter().for_each(|range| self.rescue(range));
    }

    /// A node with no replica gets no heartbeats. So while the directory does not answer, it asks other
    /// ranges, to learn whether it can still serve as a gateway.
    fn probe_cluster(&mut self) {
        if self.replicas.len() > 0 || !self.guard.recovery.has_been_ready {
            return;
        }
        let routes = self.router.routes();
        let chosen = routes.iter().step_by(routes.len().div_ceil(MAX_PROBES).max(1));
        for start in Vec::from_iter(chosen.map(|route| route.descriptor.span.start.clone())) {
            self.send(RangeRequest::Describe(start).into(), REPORT_EVERY, RequestPurpose::Probe);
        }
    }

    /// Keeps [`Host::ended_joints`](tally_range::Host::ended_joints) up to date. After a blackout such a
    /// replica would otherwise wait for every old voter, and one that has left has no replica to vote with.
    fn note_ended_joints(&mut self, routes: &[Route]) {
        let own = |range| self.replicas.replica(range).map(Replica::descriptor);
        let ended = &mut self.host.ended_joints;
        ended
            .retain(|range, generation| own(*range).is_some_and(|it| it.generation == *generation));
        for Route { descriptor: newer, .. } in routes {
            if let Some(own) = own(newer.id).filter(|it| it.is_joint())
                && newer.generation > own.generation
                && (&newer.voters, &newer.outgoing) != (&own.voters, &own.outgoing)
            {
                reached("joint configuration has ended elsewhere");
                ended.insert(own.id, own.generation);
            }
        }
    }

    /// Offers a snapshot of a stray to its other voters, in case they have no replica to vote with.
    /// Only those that still vote by the range's newest route get the offer. Otherwise a replica
    /// that was left behind could raise a second Raft group.
    fn rescue(&mut self, range: RangeId) {
        let may_rescue = |replica: &&Replica| match replica.descriptor().standing {
            AdoptionStage::Outdated => false,
            AdoptionStage::Licensed => replica.is_of_known_lineage(),
            AdoptionStage::Adopted => replica.diverged_in().is_none(),
        };
        let stray = self.replica(range).filter(|it| is_stray(it, &self.host)).filter(may_rescue);
        let Some(own) = stray.map(Replica::descriptor) else { return };
        let newest = self.router.routes().get(range).map_or(own, |route| &route.descriptor);
        let mut voters: Vec<_> = own.members().filter(|node| *node != self.host.id).collect();
        voters.retain(|node| newest.voters.contains(node) || newest.outgoing.contains(node));
        // The route is newer than the incarnations that this node has heard from, and the offer is
        // for those alone.
        voters.retain(|node| self.rounds.after_meeting(*node).is_some());
        let (snapshots, context) = &mut self.snapshots_and_context();
        for voter in voters {
            snapshots.sender.confirm_rescue(range, voter, context);
            snapshots.sender.offer(range, voter, context);
        }
    }

    /// Hastens the rescues and flushes by which a new cluster's ranges are adopted. Call it at each heartbeat.
    pub(super) fn gather_voters(&mut self) {
        self.engine.is_founding = self.replicas.iter().any(|it| it.state().awaits_voters);
        if self.replica(RangeId::DIRECTORY).is_some_and(is_gathering) {
            self.rescue(RangeId::DIRECTORY);
        }
        if self.replicas.iter().any(is_gathering) {
            self.reporter.report_soon();
        }
    }

    /// Takes a leader's offer of a snapshot, and notes whether a stray in its way is no older.
    pub(super) fn note_newer_strays(&mut self, new: &Descriptor) {
        let is_newer = |here: &&Arc<Descriptor>| {
            here.generation > new.generation
                || (here.generation == new.generation && here.id != new.id)
        };
        let here = self.replicas.layout().overlapping(new).filter(is_newer);
        if let Some(stray) =
            here.filter_map(|it| self.replica(it.id)).find(|it| is_stray(it, &self.host))
        {
            let range = stray.descriptor().id;
            self.reporter.obstruction.note(range, self.host.uptime);
        }
    }

    /// A replica that a leader has shown to be of another history. It takes no part until it is emptied.
    pub(super) fn divergence(&self) -> Option<RangeId> {
        let diverged = self.replicas.iter().filter(|it| it.diverged_in().is_some());
        let range = diverged.map(|it| it.descriptor().id).min();
        range.or(self.reporter.obstruction.lasting(self.host.uptime))
    }

    fn advice_on_divergence(&self, range: RangeId) -> String {
        let node = self.host.id;
        format!(
            "Node {node} has a replica of range {range} with another history than its leader's. If node \
             {node}'s disk is from a clone of the cluster, empty it. Otherwise copy that disk first, \
             since it may have commits that the range has lost: see \"A lost majority\" in the runbook."
        )
    }

    fn drop_strays(&mut self, Route { descriptor: newer, .. }: &Route) {
        for range in Vec::from_iter(
            self.replicas.left_behind(newer, &self.host).map(|stray| stray.descriptor().id),
        ) {
            reached("stray dropped");
            self.destroy(range);
        }
    }
}
