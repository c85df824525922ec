//! Reporting to the directory, and keeping it while this node holds its lease.

use std::time::Duration;

use tally_directory::{Keeper, Task};
use tally_range::{Replica, TenureId};
use tally_routing::Relays;
use tally_txn::{Caller, Referral};
use tally_types::{
    Briefing, DirectoryRequest, Failure, Health, Interval, Member, RangeId, RangeStatus, Rejection,
    Report, Request, Response, Route, Timestamp, Uptime, probe::reached,
};

use super::{Node, calls::Errand, guide::Stock};
use crate::Config;

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The least time between reports, when ranges are changing.
const PROMPT_REPORT_EVERY: Duration = Duration::from_millis(30);

const KEEPER_DEADLINE: Duration = Duration::from_secs(10);
/// A replica with no leader for this long asks whether its range has moved on without it.
const STRAY_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Directory {
    keeper: Option<(TenureId, Keeper<Caller>)>,
    reported: Uptime,
    reporting: bool,
    has_news: bool,
    /// The leases that were last listed in full, with their edition, and whether that was answered.
    listed: (u64, Vec<RangeStatus>),
    is_listed: bool,

    /// The digest of the last list of members, once there has been a briefing.
    members_digest: Option<u64>,
    members: Option<Vec<Member>>,
    /// `None` until the members are known.
    pub stock: Option<Stock>,
}

impl Directory {
    /// Editions count up from `life`, which differs between runs.
    pub fn new(life: u64) -> Self {
        Self { listed: (life, Vec::new()), ..Self::default() }
    }

    pub fn report_soon(&mut self) {
        self.has_news = true;
    }

    /// What a report says of `leases`. An idle node's list is left out, so its size does not matter.
    fn list(&mut self, leases: Vec<RangeStatus>) -> (Vec<RangeStatus>, u64, Option<Timestamp>) {
        let (edition, listed) = &mut self.listed;
        let alike = |(a, b): (&RangeStatus, &RangeStatus)| {
            (&a.route, &a.size, &a.load) == (&b.route, &b.size, &b.load)
        };
        if self.is_listed && leases.len() == listed.len() && leases.iter().zip(&*listed).all(alike)
        {
            return (Vec::new(), *edition, leases.iter().map(|lease| lease.lease_expires).min());
        }
        (*edition, *listed) = (edition.wrapping_add(1), leases.clone());
        (leases, *edition, None)
    }

    pub fn take_members(&mut self) -> Option<Vec<Member>> {
        self.members.take()
    }
}

impl Node {
    /// The keeper, which lives exactly as long as a tenure of the directory's range.
    fn keeper(&mut self) -> Option<&mut Keeper<Caller>> {
        let tenure =
            self.replicas.get(RangeId::DIRECTORY).and_then(|hosted| hosted.replica.tenure());
        let tenure = tenure.map(|(id, _)| id);
        if let Some((_, deposed)) = self.directory.keeper.take_if(|(id, _)| Some(*id) != tenure) {
            for caller in deposed.take_callers() {
                self.refer(caller, Referral::Interrupted, RangeId::DIRECTORY);
            }
        }
        let id = tenure?;
        let new = || (id, Keeper::new(self.config.policy.clone(), self.host.uptime));
        Some(&mut self.directory.keeper.get_or_insert_with(new).1)
    }

    pub(super) fn ask_keeper(&mut self, caller: Caller, request: Box<DirectoryRequest>) {
        let now = self.host.uptime;
        let Some(keeper) = self.keeper() else {
            return self.await_keeper(caller, Request::Directory(request));
        };
        let is_lookup = matches!(*request, DirectoryRequest::Lookup { .. });
        keeper.handle(now, caller, *request);
        self.counters.lookups += u64::from(is_lookup);
    }

    /// A node acts on its briefing, so that must not come from a keeper that has been deposed unawares.
    pub(super) fn tell_keeper(&mut self, caller: Caller, report: Box<Report>) {
        let (now, clock) = (self.host.uptime, self.host.clock);
        let replica = self.replica(RangeId::DIRECTORY);
        let Some(replica) = replica.filter(|replica| replica.tenure().is_some()) else {
            return self.await_keeper(caller, Request::Report(report));
        };
        if clock.is_none_or(|clock| clock.latest >= replica.lease_end()) {
            return self.reject(caller, Rejection::Unavailable);
        }
        let is_member = replica.descriptor().members().any(|node| node == report.member.id);
        let outside_at = (!is_member).then_some(replica.state().applied);
        self.keeper().expect("there is a tenure").take_report(now, caller, *report, outside_at);
    }

    fn await_keeper(&mut self, caller: Caller, request: Request) {
        self.with(RangeId::DIRECTORY, |replica, host| replica.serve_later(caller, request, host));
    }

    pub(super) fn keeper_heard(&mut self, task: Task, result: Result<Response, Failure>) {
        let now = self.host.uptime;
        if let Some(keeper) = self.keeper() {
            keeper.finished(now, task, result);
        }
    }

    pub(super) fn drain_keeper(&mut self) {
        let Some((_, keeper)) = &mut self.directory.keeper else { return };
        let (requests, replies) = (keeper.take_requests(), keeper.take_replies());
        for (task, request) in requests {
            self.send(request, KEEPER_DEADLINE, Errand::Keeper(task));
        }
        replies
            .into_iter()
            .for_each(|(caller, result)| self.reply(caller, result, Timestamp::ZERO));
    }

    pub(super) fn tick_directory(&mut self) {
        let now = self.host.uptime;
        if let Some(keeper) = self.keeper() {
            keeper.tick(now);
        }
        self.fetch_routes();
        let Directory { reported, reporting, has_news, members_digest, .. } = self.directory;
        // A keeper that has just begun briefs without the members, and fetching routes waits for those.
        let is_prompt = has_news || self.directory.stock.is_none();
        let every = if is_prompt { PROMPT_REPORT_EVERY } else { REPORT_EVERY };
        if reporting || now - reported < every {
            return;
        }
        (self.directory.reported, self.directory.reporting, self.directory.has_news) =
            (now, true, false);
        let (leases, edition, renewed) =
            self.directory.list(self.replicas.iter().filter_map(Replica::status).collect());
        let strays = self.replicas.iter().filter(|replica| self.is_stray(replica));
        let activity = self.activity();
        let report = Report {
            member: self.config.member.clone(),
            health: Health {
                epsilon: self.monitor.reading().map_or(Duration::MAX, Interval::epsilon),
                fit: self.host.wants_leases(),
                activity,
            },
            leases,
            edition,
            renewed,
            strays: strays.map(|replica| replica.descriptor().clone()).collect(),
            // Any sooner, and fresh news could be from before the disk was lost.
            recovering: self.recovery.lacks_ranges()
                && activity.at > self.host.run.started + Briefing::FRESH,
            members_digest: members_digest.unwrap_or(0),
        };
        let errand = Errand::Report(report.strays.iter().map(|stray| stray.id).collect());
        self.send(Request::Report(Box::new(report)), REPORT_EVERY, errand);
    }

    pub(super) fn briefed(&mut self, result: Result<Response, Failure>, strays: Vec<RangeId>) {
        self.directory.reporting = false;
        self.directory.is_listed = result.is_ok();
        if matches!(result, Err(Failure::Invalid(_))) {
            return self.directory.report_soon();
        }
        let Ok(Response::Briefing(briefing)) = result else {
            // The directory cannot speak for its own range.
            return self.rescue(RangeId::DIRECTORY);
        };
        self.directory.members_digest = Some(briefing.members_digest);
        if let Some(expected) = briefing.expected {
            let is_back = |range| self.replicas.replica(range).is_some_and(Replica::is_confirmed);
            self.recovery.expect(expected, is_back);
        }
        let has_replica = self.replica(RangeId::DIRECTORY).is_some();
        self.recovery.place.hear(briefing.outside_at, has_replica, &mut self.shelf, &mut self.host);
        if let Some(members) = briefing.members {
            self.router.set_seeds(members.iter().map(|member| member.id).collect());
            let zones = members.iter().map(|member| (member.id, member.zone));
            let Config { member, relay_above, .. } = &self.config;
            self.router.set_relays(Relays::new(member.zone, zones, *relay_above));
            self.pace.set_large(members.len() > *relay_above);
            self.stock_up(&members);
            self.directory.members = Some(members);
        }
        for route in briefing.routes {
            self.drop_strays(&route);
            self.router.learn(route);
        }
        strays.into_iter().for_each(|range| self.rescue(range));
    }

    /// Offers a stray to its other voters, in case they have no replica to vote with. Only to those
    /// that still vote by its newest route, or one that was left behind could raise a second group.
    fn rescue(&mut self, range: RangeId) {
        let stray = self.replicas.get(range).filter(|hosted| self.is_stray(&hosted.replica));
        let Some(own) = stray.map(|hosted| hosted.replica.descriptor()) else { return };
        let newest = self.router.routes().get(range).map_or(own, |route| &route.descriptor);
        let mut voters: Vec<_> = own.members().filter(|node| *node != self.host.id).collect();
        voters.retain(|node| newest.voters.contains(node) || newest.outgoing.contains(node));
        voters.into_iter().for_each(|voter| self.offer_snapshot(range, voter));
    }

    fn is_stray(&self, replica: &Replica) -> bool {
        replica.leaderless_for(&self.host) > STRAY_AFTER
    }

    /// A range keeps its start for life. If a newer one holds that start, the range has been
    /// absorbed; if it is itself newer and does not list this node, it has moved away.
    fn drop_strays(&mut self, Route { descriptor: newer, .. }: &Route) {
        let is_member = newer.members().any(|member| member == self.host.id);
        let left_behind = self.replicas.layout().overlapping(newer).filter(|here| {
            here.generation < newer.generation
                && newer.span.contains(&here.span.start)
                && !(here.id == newer.id && is_member)
                && self.replicas.get(here.id).is_some_and(|hosted| self.is_stray(&hosted.replica))
        });
        for range in left_behind.map(|here| here.id).collect::<Vec<_>>() {
            reached("stray dropped");
            self.destroy(range);
        }
    }
}
