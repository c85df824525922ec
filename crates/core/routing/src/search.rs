//! The requests that wait for one range's leader, and whom to ask next on their behalf.

use std::{mem, time::Duration};

use tally_types::{NodeId, RangeId, Rejection, Route, Serial, Timestamp, Uptime};

use crate::{Routes, peers::Peers};

/// While probes get nowhere, the directory is asked this often. It is longer than an election,
/// which the directory would hear of only after the replicas.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(2);

/// What a search is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SearchTarget {
    /// Routes for the keys in the gap that follows this range, or that comes before all.
    Gap(Option<RangeId>),
    /// The leaseholder of a range.
    Leader(RangeId),
}

impl SearchTarget {
    /// The gap that a position with no route lies in. Each has a search of its own, so that a
    /// cache which is being filled asks for more and more routes at once.
    pub fn gap(routes: &Routes, key: &[u8], at: Timestamp) -> Self {
        let before = routes.floor(key, at).map(|route| route.descriptor.id);
        // The directory's route comes first, and is the one that every node tells of.
        Self::Gap(before.filter(|range| *range != RangeId::DIRECTORY))
    }
}

/// A route in brief, to notice when it has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RouteVersion {
    pub range: RangeId,
    generation: u64,
    term: u64,
    pub leader: Option<NodeId>,
}

impl RouteVersion {
    #[inline]
    pub fn of(route: &Route) -> Self {
        let Route { descriptor, term, leader } = route;
        Self {
            range: descriptor.id,
            generation: descriptor.generation,
            term: *term,
            leader: *leader,
        }
    }
}

#[derive(Debug)]
pub(crate) struct Search {
    /// The route that led nowhere. The search ends when that changes.
    pub version: Option<RouteVersion>,
    /// Requests, by serial number. Some may have finished since.
    pub waiting: Vec<Serial>,
    /// Whether the range's requests wait. They go on while only one key may be the trouble.
    pub blocks_requests: bool,
    /// It began because the leader was suspected, and the leader has turned no call away since.
    pub awaits_suspect: bool,
    /// The newest probe, until it is answered.
    pub probe: Option<Serial>,
    /// When to send the next one.
    pub probe_at: Uptime,
    /// How many probes there have been.
    pub probes: u32,
    /// Whether the last node to give a reason gave its clock.
    pub clock_uncertain: bool,
    /// The node that was asked last.
    pub asked: Option<NodeId>,
    /// That node said that it is the right one, only not yet.
    promising: bool,
    /// A leader that was named by a route which the cache did not take.
    pub hint: Option<NodeId>,
    /// The last probe went to a node that is no member of the range.
    asked_outsider: bool,
    /// Where the round of such nodes has got to.
    outsiders: u64,
    /// Where the round of candidates has got to.
    rotation: u64,
    /// Answers in a row from nodes that knew nothing of the range.
    disowned: usize,
    lookup_at: Uptime,
    looked_up: bool,
}

impl Search {
    pub fn new(now: Uptime, version: Option<RouteVersion>, rotation: u64) -> Self {
        Self {
            version,
            waiting: Vec::new(),
            blocks_requests: false,
            awaits_suspect: false,
            probe: None,
            probe_at: now,
            probes: 0,
            clock_uncertain: false,
            asked: None,
            promising: false,
            hint: None,
            asked_outsider: false,
            outsiders: rotation,
            rotation,
            disowned: 0,
            lookup_at: now + LOOKUP_INTERVAL,
            looked_up: false,
        }
    }

    /// Chooses whom to probe: the `favourite` at least every other time, and the `others` in turn,
    /// since a leader that has been cut off may never learn that it has a successor.
    pub fn choose(
        &mut self,
        favourite: Option<NodeId>,
        others: &[NodeId],
        peers: &mut Peers,
    ) -> Option<NodeId> {
        let favourite = favourite.filter(|node| peers.usable(*node));
        let again = self.promising && self.probes % 4 != 3;
        let choice = favourite.filter(|node| again || self.asked != Some(*node)).or_else(|| {
            let others: Vec<_> = others.iter().copied().filter(|n| Some(*n) != favourite).collect();
            self.rotation += 1;
            peers.pick(&others, self.rotation)
        });
        (self.asked, self.promising) = (choice.or(favourite), false);
        self.probes += 1;
        self.asked
    }

    /// Chooses a node that is not among the `members`, for at most every other probe: the hint, or else
    /// one of the `seeds`. A range that went back in time can be led there, while its newer descriptor
    /// has no leader.
    pub fn choose_outsider(
        &mut self,
        members: &[NodeId],
        seeds: &[NodeId],
        peers: &mut Peers,
    ) -> Option<NodeId> {
        if mem::take(&mut self.asked_outsider) {
            return None;
        }
        let is_outside = |node: &NodeId| !members.contains(node);
        let hint = self.hint.take().filter(|node| is_outside(node) && peers.usable(*node));
        let choice = hint.or_else(|| {
            let seeds: Vec<_> = seeds.iter().copied().filter(is_outside).collect();
            peers.pick(&seeds, self.outsiders)
        });
        (self.asked_outsider, self.outsiders) = (choice.is_some(), self.outsiders + 1);
        choice
    }

    /// Whether the suspect has been heard after all, so that there is nothing left to find out.
    pub fn is_moot(&self, peers: &Peers) -> bool {
        let leader = self.version.and_then(|version| version.leader);
        self.awaits_suspect && leader.is_some_and(|leader| !peers.is_suspected(leader))
    }

    /// Whether the search has outlasted an election.
    pub fn is_overdue(&self, now: Uptime) -> bool {
        self.looked_up || now >= self.lookup_at
    }

    /// Takes note of an answer to a probe that did not end the search.
    pub fn rejected(&mut self, now: Uptime, from: NodeId, rejection: &Rejection) {
        self.awaits_suspect &= self.version.is_some_and(|version| version.leader != Some(from));
        self.promising = *rejection == Rejection::Unavailable;
        if self.promising && self.version.is_none() {
            // That node is asking the directory already, or has the range.
            self.lookup_at = now + LOOKUP_INTERVAL;
        }
        match rejection {
            Rejection::Redirect(routes) | Rejection::Interrupted(routes) => {
                let range = self.version.map(|version| version.range);
                let member = routes.iter().map(|route| &route.descriptor).any(|descriptor| {
                    Some(descriptor.id) == range && descriptor.members().any(|node| node == from)
                });
                let own = routes.iter().find(|route| Some(route.descriptor.id) == range);
                self.hint = own.and_then(|route| route.leader).or(self.hint);
                self.disowned = if member { 0 } else { self.disowned + 1 };
            }
            _ => {
                self.disowned = 0;
                self.clock_uncertain = *rejection == Rejection::ClockUncertain;
            }
        }
    }

    /// Whether the last node to answer knew nothing of the range.
    pub fn is_disowned(&self) -> bool {
        self.disowned > 0
    }

    /// Whether to ask the directory now: at once when `enough` nodes have not known the range, and
    /// otherwise only now and then, counting from the `last` time that any search did.
    pub fn wants_lookup(&self, now: Uptime, enough: usize, last: Option<Uptime>) -> bool {
        let is_due = now >= self.lookup_at && last.is_none_or(|at| now >= at + LOOKUP_INTERVAL);
        is_due || (!self.looked_up && self.disowned >= enough)
    }

    pub fn looked_up(&mut self, now: Uptime) {
        (self.lookup_at, self.looked_up) = (now + LOOKUP_INTERVAL, true);
    }
}
