//! The node's side of the change feed: it pushes its leases' commits, and one resolved timestamp.
//!
//! A consumer's [`Follow`] waits here until every lease that it follows is resolved beyond its cursor, which
//! happens at each heartbeat. A range whose log has nothing newer than that cursor costs a comparison. The
//! others' commits are in the engine's write buffer, so the node keeps no queue for a consumer, and a commit
//! does no work for one.

use std::{collections::BTreeMap, mem, time::Duration};

use tally_range::timing::{CEILING_AHEAD, LEADER_SUSPICION_TIMEOUT};
use tally_txn::{Caller, HistoricalRead, HistoricalScan, Reveals};
use tally_types::{
    Fenced, Follow, Followed, Overload, Rejection, Request, Response, ScanKind, Span, Timestamp,
    Uptime, testhooks::reached,
};

use super::Node;
use crate::{
    admission::scans::Owner,
    pushes::{Part, PartId, PartScan, Pushes},
    replicas::table::{Hosted, Shape},
    store::historical_reads::PlannedRead,
};

/// How long a call waits for the resolved timestamp. With the push's own timeout, that is less than a router
/// waits before it sends a call again.
const RESOLVE_TIMEOUT: Duration = Duration::from_millis(1200);
/// Beyond this many waiting calls, the owner that has the most loses its newest.
const MAX_WAITING: usize = 2048;
/// The node keeps its voters' ceilings ahead for this long after a consumer's last call. The next
/// call would otherwise wait for them, for about a heartbeat.
const FOLLOWED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Feeds {
    /// By their owners. A call has none once its session has ended.
    waiting: BTreeMap<Option<Owner>, Vec<Waiting>>,
    pushes: Pushes,
    followed_until: Uptime,
}

impl Feeds {
    /// Takes the call for which there is no room, if there is one.
    fn take_excess(&mut self) -> Option<Waiting> {
        if self.waiting.values().map(Vec::len).sum::<usize>() <= MAX_WAITING {
            return None;
        }
        self.waiting.values_mut().max_by_key(|calls| calls.len())?.pop()
    }
}

#[derive(Debug)]
struct Waiting {
    caller: Caller,
    follow: Box<Follow>,
    arrived: Uptime,
}

/// A range that the node can answer for.
struct Source {
    shape: Shape,
    span: Span,
    /// See [`Replica::resolved`](tally_range::Replica::resolved).
    resolved: (Timestamp, u64),
    is_unverified: bool,
    sealed_at: Option<Timestamp>,
}

impl Source {
    /// The seal that `follow` wants to read beyond, if any. The consumer then asks again, up to that.
    fn seal_against(&self, follow: &Follow) -> Option<Timestamp> {
        let is_exempt = follow.is_salvage || follow.until <= follow.after;
        self.sealed_at.filter(|at| *at < follow.until && !is_exempt)
    }

    fn resolved_for(&self, follow: &Follow) -> Timestamp {
        if self.is_unverified && !follow.is_salvage { Timestamp::ZERO } else { self.resolved.0 }
    }
}

impl Node {
    pub(super) fn take_follow(&mut self, caller: Caller, follow: Box<Follow>) {
        let now = self.host.uptime;
        if mem::replace(&mut self.feeds.followed_until, now + FOLLOWED_FOR) <= now {
            self.renew_leases();
        }
        let leases = self.leases();
        self.review_follow(Waiting { caller, follow, arrived: now }, &leases);
        if let Some(call) = self.feeds.take_excess() {
            reached("waiting feed call shed");
            self.reject(call.caller, Rejection::Overloaded(Overload::EarlyReads));
        }
    }

    /// Answers the calls that can now be answered. Call it whenever safe times may have advanced.
    pub(super) fn review_feeds(&mut self) {
        while let Some((caller, answer)) = self.feeds.pushes.take_overdue(self.host.uptime) {
            reached("feed push overdue");
            self.push(caller, answer);
        }
        if !self.feeds.waiting.is_empty() {
            let leases = self.leases();
            for call in mem::take(&mut self.feeds.waiting).into_values().flatten() {
                self.review_follow(call, &leases);
            }
        }
    }

    /// The node ceiling that heartbeats should ask for, or zero. A lease shows that a quorum's clocks are
    /// not far behind this node's, so one fast clock cannot raise any.
    pub(super) fn ceiling_for_feeds(&self) -> Timestamp {
        let is_followed = self.host.uptime < self.feeds.followed_until;
        let has_lease = |latest| self.replicas.iter().any(|it| latest < it.lease_end());
        let clock = self.host.clock.filter(|clock| is_followed && has_lease(clock.latest));
        clock.map_or(Timestamp::ZERO, |clock| clock.earliest + CEILING_AHEAD)
    }

    pub(super) fn raise_node_ceiling(&mut self, wanted: Timestamp) {
        self.host.ceiling.raise(wanted);
        if self.host.ceiling.is_urgent() {
            self.review_mark();
        }
    }

    fn leases(&self) -> Vec<Source> {
        let Some(clock) = self.host.clock else { return Vec::new() };
        let leased = self.replicas.iter().filter(|it| clock.latest < it.lease_end());
        leased
            .filter_map(|it| self.replicas.get(it.descriptor().id))
            .map(|it| self.source(it))
            .collect()
    }

    fn source(&self, hosted: &Hosted) -> Source {
        let descriptor = hosted.replica.descriptor();
        Source {
            shape: hosted.shape(),
            span: descriptor.span.clone(),
            resolved: hosted.replica.resolved(&self.host).unwrap_or_default(),
            is_unverified: descriptor.is_unverified(),
            sealed_at: hosted.replica.state().contents.sealed_at(),
        }
    }

    /// The range that `follow` is addressed to, if that has no leader, but this replica has news of its past.
    fn leaderless_source(&self, follow: &Follow) -> Option<Source> {
        let hosted = self.replicas.find(&follow.position.key, follow.position.at)?;
        let is_leaderless = hosted.replica.leaderless_for(&self.host) > LEADER_SUSPICION_TIMEOUT;
        let source = is_leaderless.then(|| self.source(hosted))?;
        (source.resolved_for(follow) > follow.after).then_some(source)
    }

    /// Answers a call, sends it elsewhere, or has it wait.
    fn review_follow(&mut self, call: Waiting, leases: &[Source]) {
        let Waiting { caller, ref follow, arrived } = call;
        let mut leaderless = None;
        if !leases.iter().any(|it| it.span.contains(&follow.position)) {
            leaderless = self.leaderless_source(follow);
            if leaderless.is_none() {
                return self.pass_follow_on(call);
            }
        }
        let sources = leases.iter().chain(&leaderless).filter(|it| it.span.overlaps(&follow.span));
        if let sealed_at @ Some(_) = sources.clone().find_map(|it| it.seal_against(follow)) {
            return self.reject(caller, Rejection::Fenced(Fenced { sealed_at }));
        }
        let through =
            sources.clone().map(|it| it.resolved_for(follow)).fold(follow.until, Ord::min);
        let is_in_past = match self.delay(Some(follow.after), false, arrived) {
            Ok(delay) => delay.is_none(),
            Err(rejection) => return self.reject(caller, rejection),
        };
        if follow.until <= follow.after && is_in_past {
            self.begin_push(&call, sources, Timestamp::ZERO);
        } else if through > follow.after {
            self.begin_push(&call, sources, through);
        } else if self.host.uptime - arrived > RESOLVE_TIMEOUT {
            self.reject(caller, Rejection::Unavailable);
        } else {
            let owner = self.admission.sessions.flow_of(caller.origin).map(|flow| flow.owner);
            self.feeds.waiting.entry(owner).or_default().push(call);
        }
    }

    /// Treats a call like any other that finds no leaseholder here.
    fn pass_follow_on(&mut self, Waiting { caller, follow, .. }: Waiting) {
        let range = self.replicas.layout().find(&follow.position.key, follow.position.at);
        let request = Request::Follow(follow);
        match range {
            Some(range) => _ = self.with(range, |it, host| it.serve_later(caller, request, host)),
            None => self.answer_without_replica(caller, request),
        }
    }

    fn begin_push<'a>(
        &mut self,
        Waiting { caller, follow, .. }: &Waiting,
        sources: impl Iterator<Item = &'a Source>,
        through: Timestamp,
    ) {
        let (complete, unscanned, commits) = Default::default();
        let mut answer = Followed { node: self.host.id, through, complete, unscanned, commits };
        let mut parts = Vec::new();
        for &Source { shape, ref span, resolved: (_, needs), .. } in sources {
            let span = span.within(&follow.span).expect("they overlap");
            let Some(state) = self.replicas.unchanged(shape).map(|it| it.state()) else { continue };
            if state.high.min(through) <= follow.after {
                answer.complete.push(span);
            } else if state.archive.frontier.pieces(&span).iter().any(|it| it.1 > follow.after) {
                answer.unscanned.push(span);
            } else {
                parts.push(Part { shape, span, needs });
            }
        }
        let push = self.feeds.pushes.begin(*caller, follow, answer, parts, self.host.uptime);
        self.advance_push(push);
    }

    fn advance_push(&mut self, push: u64) {
        while let Some(scan) = self.feeds.pushes.next_scan(push) {
            let id = scan.id;
            if !self.start_part(scan) {
                self.feeds.pushes.scanned(id, None);
            }
        }
        if let Some((caller, answer)) = self.feeds.pushes.take_finished(push) {
            self.push(caller, answer);
        }
    }

    /// Scans a part as if the consumer had asked for that, so that it waits its turn among other
    /// clients' scans. Returns false if it cannot be.
    fn start_part(&mut self, PartScan { id, caller, part, after, through }: PartScan) -> bool {
        let Part { shape, span, needs } = part;
        let Some(hosted) = self.replicas.get(shape.range).filter(|it| it.shape() == shape) else {
            return false;
        };
        let (until, kind) = (span.end.clone(), ScanKind::Commits(after));
        let scan =
            HistoricalRead::Scan(Box::new(HistoricalScan { span, until, at: through, kind }));
        let (mut read, query) = PlannedRead::plan(hosted, caller, scan);
        read.part_of_push = Some(id);
        self.start_read(read, query, needs)
    }

    pub(super) fn part_scanned(&mut self, id: PartId, response: Option<Response>) {
        self.feeds.pushes.scanned(id, response);
        self.advance_push(id.push);
    }

    fn push(&mut self, caller: Caller, answer: Followed) {
        let reveals = Reveals::up_to(answer.through);
        self.reply(caller, Ok(Response::Followed(Box::new(answer))), reveals);
    }
}
