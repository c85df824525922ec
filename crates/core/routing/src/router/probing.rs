//! How the router opens, drives and ends its searches.

use std::time::Duration;

use rand::RngExt;
use tally_types::{
    DirectoryRequest, Failure, Key, NodeId, Position, RangeId, RangeRequest, RangeStatus,
    Rejection, Request, Route, Serial, Uptime,
};

use super::Router;
use crate::{
    LOOKUP_LIMIT,
    backoff::backoff,
    pending::{Owner, Pending, RequestState},
    search::{RouteVersion, Search, SearchTarget},
};

/// A search goes on to the next node after this long, though it still takes a late answer.
const PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// Replicas keep probes until they know more, so when many ranges are down at once it pays to
/// wait: this long for each search, up to the second. That bounds the probes of one router.
const PROBE_TIMEOUT_PER_SEARCH: (Duration, Duration) =
    (Duration::from_millis(20), Duration::from_millis(1300));
/// A write that has outlasted a silence says little of the next, which is taken to need no more than this.
const MAX_WRITE_TIME_AFTER_SILENCE: Duration = Duration::from_millis(250);
const HOME_LOOKUP_LIMIT: u32 = 32;
/// The deadline of a probe or a look-up.
const PROBE_DEADLINE: Duration = Duration::from_secs(2);
/// A search's first probe is its requests' own way to their leader. It costs nothing, unless the lag is more than this.
const MAX_LAG_FOR_FREE_PROBES: Duration = Duration::from_millis(500);

impl<T> Router<T> {
    /// The search that is due when the leader in a route of this version has turned a request away.
    fn search(&mut self, now: Uptime, version: RouteVersion) -> (SearchTarget, &mut Search) {
        let target = SearchTarget::Leader(version.range);
        let search = self.open(now, target, Some(version));
        search.awaits_suspect = false;
        (target, search)
    }

    fn open(
        &mut self,
        now: Uptime,
        target: SearchTarget,
        version: Option<RouteVersion>,
    ) -> &mut Search {
        let new = || {
            let mut search = Search::new(now, version, self.rng.random::<u32>().into());
            let leader = version.and_then(|version| version.leader);
            search.awaits_suspect = leader.is_some_and(|leader| self.peers.is_suspected(leader));
            search
        };
        self.searches.entry(target).or_insert_with(new)
    }

    /// Has a request wait in a search.
    pub(super) fn wait(
        &mut self,
        now: Uptime,
        serial: Serial,
        target: SearchTarget,
        version: Option<RouteVersion>,
    ) {
        let search = self.open(now, target, version);
        search.blocks_requests = true;
        search.waiting.push(serial);
        if let Some(pending) = self.pending.get_mut(&serial) {
            pending.state = RequestState::Waiting(target);
        }
        self.advance(now, target, serial);
    }

    /// The supposed leader has turned the request `serial` away, and knows of no other.
    pub(super) fn leader_denies(&mut self, now: Uptime, version: RouteVersion, serial: Serial) {
        let (target, search) = self.search(now, version);
        search.blocks_requests = true;
        search.asked = search.asked.or(version.leader);
        self.advance(now, target, serial);
    }

    /// The leader cannot answer the request `serial` yet. A probe will tell whether that is the
    /// whole range's trouble, or only that of a row with a prepare in doubt.
    pub(super) fn leader_stalls(&mut self, now: Uptime, version: RouteVersion, serial: Serial) {
        let (target, search) = self.search(now, version);
        // A leaseholder would have answered the probe by now.
        search.blocks_requests |= search.probe.is_some();
        self.advance(now, target, serial);
    }

    /// Notes a sign, other than a reply, that a node is up and hears the router's own machine.
    #[inline]
    pub fn heard(&mut self, now: Uptime, from: NodeId) {
        if self.peers.heard(now, from) {
            self.resume_searches(now, from);
        }
    }

    /// Goes on at once with the ranges that `node` led, since it is no longer suspected.
    pub(super) fn resume_searches(&mut self, now: Uptime, node: NodeId) {
        let is_its =
            |search: &&mut Search| search.version.is_some_and(|it| it.leader == Some(node));
        self.searches.values_mut().filter(is_its).for_each(|search| search.probe_at = now);
    }

    /// Takes a route from its own leader, and believes that whatever terms are cached, unless a newer
    /// descriptor is. A range that went back in time can have had higher terms. If that newer descriptor leads
    /// nowhere, its search tries this leader.
    pub fn learn_from_leader(&mut self, now: Uptime, route: Route) {
        let (descriptor, leader) = (route.descriptor.clone(), route.leader);
        self.learn(route);
        let cached = self.routes.get(descriptor.id);
        if let Some(leader) = leader
            && cached.is_some_and(|it| it.descriptor == descriptor && it.leader != Some(leader))
        {
            self.leader_found(now, descriptor.id, leader);
        } else if let Some(search) = self.searches.get_mut(&SearchTarget::Leader(descriptor.id)) {
            search.hint = leader;
        }
    }

    pub(super) fn leader_found(&mut self, now: Uptime, range: RangeId, leader: NodeId) {
        self.routes.confirm_leader(range, leader);
        self.end_search(now, SearchTarget::Leader(range));
    }

    /// Takes the answer to a probe that has been given up. It is too old to change a route, but can confirm one.
    pub(super) fn probe_answered_late(
        &mut self,
        now: Uptime,
        from: NodeId,
        ranges: &[RangeStatus],
    ) {
        for RangeStatus { route, .. } in ranges.iter().filter(|it| it.route.leader == Some(from)) {
            let version = RouteVersion::of(route);
            if self.routes.get(version.range).map(RouteVersion::of) == Some(version) {
                self.end_search(now, SearchTarget::Leader(version.range));
            }
        }
    }

    pub(super) fn probe_failed(
        &mut self,
        now: Uptime,
        target: Option<SearchTarget>,
        probe: Serial,
        answer: Option<(NodeId, &Rejection)>,
    ) {
        let Some(target) = target else { return };
        let Some(search) = self.searches.get_mut(&target) else { return };
        let refusal = answer.and_then(|(_, rejection)| match rejection {
            Rejection::Denied(denial) => Some(Failure::Denied(*denial)),
            Rejection::OtherCluster => Some(Failure::OtherCluster),
            Rejection::Invalid(why) if why.starts_with(crate::WRONG_RELEASE) => {
                Some(Failure::Invalid(why.clone()))
            }
            _ => None,
        });
        if let Some(refusal) = refusal {
            // A caller that may not even probe would be refused wherever the search led.
            let waiting = std::mem::take(&mut search.waiting);
            self.searches.remove(&target);
            return waiting.into_iter().for_each(|serial| self.deny(now, serial, refusal.clone()));
        }
        // An older probe of a gap was for a key that may have a route by now.
        let is_apt = search.version.is_some() || search.probe == Some(probe);
        if let Some((from, rejection)) = answer.filter(|_| is_apt) {
            search.rejected(now, from, rejection);
            // A leader that is too busy to be probed must still be able to refuse requests.
            search.blocks_requests = !matches!(rejection, Rejection::Overloaded(_));
            if !search.blocks_requests && search.version.is_some_and(|e| e.leader == Some(from)) {
                return self.end_search(now, target);
            }
        }
        if search.probe.take_if(|newest| *newest == probe).is_some() {
            // If the leader is dead, the replicas will not notice for a while.
            let is_dead = |leader| !self.peers.usable(leader);
            let is_early = search.version.and_then(|it| it.leader).is_some_and(is_dead)
                && matches!(answer, Some((_, Rejection::Redirect(_))))
                && !search.is_disowned();
            let pause = backoff(search.probes.saturating_sub(1), &mut self.rng);
            search.probe_at = now + if is_early { PROBE_TIMEOUT + pause } else { pause };
        }
    }

    fn end_search(&mut self, now: Uptime, target: SearchTarget) {
        let Some(search) = self.searches.remove(&target) else { return };
        search.waiting.into_iter().for_each(|serial| self.dispatch(now, serial));
    }

    /// Lets go of the requests for which there is now a better route.
    pub(super) fn spread_news(&mut self, now: Uptime) {
        if !std::mem::take(&mut self.news) {
            return;
        }
        self.give_up_on_deposed(now);
        let has_moved_on = |target: &SearchTarget, serial: &Serial| {
            let position = self.pending.get(serial).map(|pending| pending.request.target());
            position.is_some_and(|(key, at)| {
                self.routes.find(key, at).is_some()
                    || SearchTarget::gap(&self.routes, key, at) != *target
            })
        };
        // All end before any request moves, so that none waits again in a search about to end.
        let ended = self.searches.extract_if(.., |target, search| match search.version {
            Some(old) => self.routes.get(old.range).map(RouteVersion::of) != Some(old),
            None => search.waiting.iter().any(|serial| has_moved_on(target, serial)),
        });
        let released: Vec<_> = ended.flat_map(|(_, search)| search.waiting).collect();
        released.into_iter().for_each(|serial| self.dispatch(now, serial));
        self.advance_searches(now);
    }

    pub(super) fn advance_searches(&mut self, now: Uptime) {
        let is_due = |search: &Search| now >= search.probe_at || search.is_moot(&self.peers);
        let due = self.searches.iter().filter(|(_, search)| is_due(search));
        for target in due.map(|(target, _)| *target).collect::<Vec<_>>() {
            let Some(search) = self.searches.get_mut(&target) else { continue };
            if search.is_moot(&self.peers) {
                self.write_time = self.write_time.min(MAX_WRITE_TIME_AFTER_SILENCE);
                self.end_search(now, target);
                continue;
            }
            search.waiting.retain(|serial| self.pending.contains_key(serial));
            // Each takes a turn, so that a key which no node knows does not hold up the rest.
            let rotation = (search.probes as usize).checked_rem(search.waiting.len());
            match rotation.map(|rotation| search.waiting[rotation]) {
                Some(serial) => self.advance(now, target, serial),
                // What was found out stays for a while, for requests that are about to come.
                None if now - search.probe_at < PROBE_DEADLINE => {}
                None => self.end_search(now, target),
            }
        }
    }

    /// Sends the next probe if it is due, for the position of the request `serial`.
    fn advance(&mut self, now: Uptime, target: SearchTarget, serial: Serial) {
        let searches = u32::try_from(self.searches.len()).unwrap_or(u32::MAX);
        let timeout = (PROBE_TIMEOUT_PER_SEARCH.0 * searches)
            .clamp(PROBE_TIMEOUT, PROBE_TIMEOUT_PER_SEARCH.1);
        let timeout = self.peers.stretch(timeout);
        let (Some(search), Some(pending)) =
            (self.searches.get_mut(&target), self.pending.get(&serial))
        else {
            return;
        };
        if now < search.probe_at {
            return;
        }
        let is_first = search.probes == 0 && self.peers.lag.at(now) <= MAX_LAG_FOR_FREE_PROBES;
        let frees_rows = |it| self.pending.get(it).is_some_and(Pending::frees_rows);
        if !(is_first || self.peers.try_probe(now) || search.waiting.iter().any(frees_rows)) {
            search.probe_at = now + backoff(u32::MAX, &mut self.rng);
            return;
        }
        let (key, at) = pending.request.target();
        let position = Position { key: Key::new(key), at };

        // Where there is a gap, the range to its left has most likely split.
        let route = self.routes.floor(key, at).filter(|_| target != SearchTarget::Gap(None));
        let mut others: Vec<_> = route.iter().flat_map(|r| r.descriptor.members()).collect();
        let (favourite, enough) = match search.version {
            Some(version) => (version.leader, others.len()),
            // A node that cannot help a cold cache is as cold itself.
            None if route.is_none() && self.looked_up.is_none() => (self.home, 1),
            None => (self.home, others.len().max(1)),
        };
        // The directory cannot be looked up, so other nodes are asked for it instead.
        let asks_around =
            target == SearchTarget::Leader(RangeId::DIRECTORY) && search.is_overdue(now);
        let seeds = if asks_around { self.seeds.as_slice() } else { &[] };
        let outsider = search.choose_outsider(&others, seeds, &mut self.peers);
        let rounds = if search.version.is_some() { 2 } else { 1 };
        if search.probes as usize >= rounds * others.len() {
            // One seed each round: a search among hundreds must still come back to the replicas.
            let count = if search.version.is_none() { self.seeds.len() } else { 1 };
            let first = self.rng.random_range(0..self.seeds.len().max(1));
            others.extend(self.seeds.iter().cycle().skip(first).take(count));
        }

        let node = outsider.or_else(|| search.choose(favourite, &others, &mut self.peers));
        search.probe_at = match node {
            Some(_) => now + timeout,
            None => now + backoff(search.probes, &mut self.rng),
        };
        let for_directory = matches!(pending.request, Request::Directory(_) | Request::Report(_));
        let is_free = !self.looking_up && !for_directory;
        let look_up = is_free && search.wants_lookup(now, enough, self.looked_up);
        if look_up {
            search.looked_up(now);
        }

        if let Some(node) = node {
            self.probe(now, Some(target), node, position.clone());
        }
        if look_up {
            self.look_up(now, target, position);
        }
    }

    /// Asks `node` about a position, for the search `target` if there is one.
    pub(super) fn probe(
        &mut self,
        now: Uptime,
        target: Option<SearchTarget>,
        node: NodeId,
        position: Position,
    ) {
        self.counters.probes += 1;
        let request = RangeRequest::Describe(position).into();
        let deadline = now + self.peers.stretch(PROBE_DEADLINE);
        let probe = self.enter(request, Owner::Probe(target), deadline, Some(node));
        if let Some(search) = target.and_then(|target| self.searches.get_mut(&target)) {
            search.probe = Some(probe);
        }
        self.dispatch(now, probe);
    }

    fn look_up(&mut self, now: Uptime, target: SearchTarget, wanted: Position) {
        let (from, limit) = match target {
            // A node fetches all routes by itself, and hundreds of them may be starting at once.
            SearchTarget::Gap(_) if self.home.is_some() => (wanted, HOME_LOOKUP_LIMIT),
            // In all but the largest clusters this fetches every route there is.
            SearchTarget::Gap(None) if self.looked_up.is_none() => {
                (Position::first(), LOOKUP_LIMIT)
            }
            SearchTarget::Gap(_) => (wanted, LOOKUP_LIMIT),
            SearchTarget::Leader(_) => (wanted, 1),
        };
        self.looked_up = Some(now);
        self.counters.lookups += 1;
        self.looking_up = true;
        let request = Box::new(DirectoryRequest::Lookup { from, limit });
        let deadline = now + self.peers.stretch(PROBE_DEADLINE);
        let lookup = self.enter(Request::Directory(request), Owner::Lookup, deadline, None);
        self.dispatch(now, lookup);
    }
}
