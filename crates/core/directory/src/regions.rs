//! Which zones share a region, and the rule that no region gets half of a range's votes.
//!
//! Zones are grouped by *single-linkage clustering*: the two closest groups are joined, again and again.
//! Where the next join spans a far longer round trip than the last, the groups so far could be regions.
//!
//! ```text
//! round trip    2 ms     2 ms   |   12 ms    |   60 ms
//! joins         1 + 2    3 + 4  |  12 + 34   |  1234 + 5
//!                               ^ the last gap before which no group has half of the zones
//! ```
//!
//! Failing that, three groups or more will do if none has more than half. With no such gap either there are no regions
//! to keep apart. Either each zone is a region, which the rule for zones covers, or the cluster was not laid out to
//! outlive its largest region.
//!
//! What was never measured may be close. So a vote is counted against every region that it may be in.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::placement::VOTERS;

/// Regions are further apart than this many times the round trip within them, and this much more.
const GAP: (f64, Duration) = (1.5, Duration::from_millis(3));
/// Where no gap shows, zones that are this close are taken to share a region.
const NEARBY: Duration = Duration::from_millis(6);

/// Round trips between pairs of zones, the lower zone first.
pub type RoundTrips = BTreeMap<(u16, u16), Duration>;

/// The group of each zone, which is named after its lowest zone.
type Groups = BTreeMap<u16, u16>;

/// A node's zone. That of a founder that has never reported is unknown.
type Zone = Option<u16>;

/// The zones of a cluster.
#[derive(Debug, Default)]
pub struct Zones {
    pub known: BTreeSet<u16>,
    /// How many nodes are in unknown zones, which may all differ.
    pub unknown: usize,
}

impl Zones {
    pub fn count(&self) -> usize {
        self.known.len() + self.unknown
    }

    pub fn pairs(&self) -> usize {
        self.count() * self.count().saturating_sub(1) / 2
    }
}

/// The regions of a cluster. The default has none, and allows everything.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Regions {
    /// Empty if there are no regions to keep apart.
    groups: Groups,
    /// The groups only may be regions. Placement heeds them, but they are not stored, and raise no alarm.
    is_tentative: bool,
    /// The pairs of grouped zones that were never measured against each other.
    unmeasured_pairs: BTreeSet<(u16, u16)>,
    /// There were regions, but some zone has moved, and no vote may change zones until it is clear where to.
    is_in_doubt: bool,
    /// The zones that lack fresh round trips, and so may come back somewhere else.
    unconfirmed: BTreeSet<u16>,
}

impl Regions {
    /// With fewer zones than this, the rule for zones keeps three regions apart.
    pub const MIN_ZONES: usize = 4;

    /// Groups `zones`, which include all that `round_trips` names.
    pub(crate) fn find(zones: &Zones, round_trips: &RoundTrips) -> Self {
        if zones.count() < Self::MIN_ZONES || round_trips.is_empty() {
            return Self::default();
        }
        let mut at_gaps = Vec::new();
        let linked = join(round_trips, Duration::MAX, |groups| at_gaps.push(groups.clone()));
        let (linked_sizes, unmeasured) = (sizes(&linked), zones.count() - linked.len());
        let regions = |groups: &Groups, is_tentative| {
            let pairs = linked.keys().flat_map(|&b| linked.range(..b).map(move |(&a, _)| (a, b)));
            Self {
                groups: groups.clone(),
                is_tentative,
                unmeasured_pairs: pairs.filter(|it| !round_trips.contains_key(it)).collect(),
                ..Self::default()
            }
        };
        // Zones that have yet to measure each other are not thereby distant.
        let is_minority =
            |(group, size): (u16, usize)| 2 * size < linked_sizes[&linked[&group]] + unmeasured;
        if let Some(groups) = at_gaps.iter().rfind(|it| sizes(it).into_iter().all(is_minority)) {
            return regions(groups, false);
        }
        at_gaps.retain(|groups| 2 * largest(groups) <= zones.count());
        if let Some(groups) = at_gaps.iter().rfind(|it| sizes(it).len() >= 3) {
            return regions(groups, linked_sizes.len() > 1);
        }
        if let Some(groups) = at_gaps.iter().rfind(|it| sizes(it).len() + unmeasured >= 3) {
            return regions(groups, true);
        }
        let nearby = join(round_trips, NEARBY, |_| {});
        if 2 * largest(&nearby) >= zones.count() || round_trips.len() == zones.pairs() {
            return Self::default();
        }
        regions(&nearby, true)
    }

    pub(crate) fn into_tentative(self) -> Self {
        Self { is_tentative: true, ..self }
    }

    pub(crate) fn in_doubt() -> Self {
        Self { is_in_doubt: true, ..Self::default() }
    }

    pub(crate) fn set_unconfirmed(&mut self, zones: BTreeSet<u16>) {
        self.unconfirmed = zones;
    }

    pub(crate) fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Whether `later` has regions too, and groups the zones that both have in the same way.
    pub(crate) fn agree_with(&self, later: &Self) -> bool {
        let both = self.groups.iter().filter_map(|(zone, it)| Some((it, later.groups.get(zone)?)));
        let both = BTreeSet::from_iter(both);
        let (old, new): (BTreeSet<u16>, BTreeSet<u16>) = both.iter().copied().unzip();
        later.exist() && both.len() == old.len() && both.len() == new.len()
    }

    /// Whether there are regions to keep apart.
    pub(crate) fn exist(&self) -> bool {
        self.may_exist() && !self.is_tentative
    }

    pub(crate) fn may_exist(&self) -> bool {
        !self.groups.is_empty()
    }

    /// How many regions have more than one zone.
    pub(crate) fn with_several_zones(&self) -> usize {
        sizes(&self.groups).values().filter(|size| **size > 1).count()
    }

    /// The region of a zone, named after its lowest zone.
    pub(crate) fn of(&self, zone: Zone) -> Option<u16> {
        self.groups.get(&zone?).copied()
    }

    /// Whether a zone was never measured, and it may matter where that is.
    pub(crate) fn is_unmeasured(&self, zone: Zone) -> bool {
        self.may_exist() && self.of(zone).is_none()
    }

    /// Whether there may be regions, and nothing shows yet which of them a zone is in.
    pub(crate) fn cannot_place(&self, zone: Zone) -> bool {
        let is_placed = self.of(zone.filter(|it| !self.unconfirmed.contains(it))).is_some();
        self.is_in_doubt || (self.may_exist() && !is_placed)
    }

    /// The region that would have half of a range's votes, if zone `to` got the vote of zone `from`, or
    /// a new one. `voters` are the zones of its voters. An unmeasured voter may be in any region.
    pub(crate) fn overfilled_by(
        &self,
        voters: impl ExactSizeIterator<Item = Zone>,
        from: Option<Zone>,
        to: Zone,
    ) -> Option<u16> {
        let region = self.of(to).filter(|region| Some(*region) != self.of(from.flatten()))?;
        let all = if from.is_some() { voters.len() } else { VOTERS };
        let may_be_inside = |zone: &Zone| {
            self.of(*zone) == Some(region)
                || self.is_unmeasured(*zone)
                || zone.zip(to).is_some_and(|(a, b)| self.unmeasured_pairs.contains(&pair(a, b)))
        };
        let votes = voters.filter(may_be_inside).count() + 1
            - usize::from(from.as_ref().is_some_and(may_be_inside));
        (2 * votes >= all).then_some(region)
    }

    /// The region with most of these voters, and how many it has.
    pub(crate) fn fullest(&self, voters: impl Iterator<Item = Zone>) -> Option<(u16, usize)> {
        count(voters.filter_map(|zone| self.of(zone))).into_iter().max_by_key(|(_, votes)| *votes)
    }

    /// Names a region for an operator.
    pub(crate) fn describe(&self, region: u16) -> String {
        let zones = self.groups.iter().filter(|(_, group)| **group == region);
        let zones = Vec::from_iter(zones.map(|(zone, _)| zone.to_string()));
        let noun = if zones.len() == 1 { "zone" } else { "zones" };
        format!("the region of {noun} {}", zones.join(", "))
    }
}

/// Whether `long` could lie between regions, if `short` lies within one.
pub fn is_gap(short: Duration, long: Duration) -> bool {
    long > short.mul_f64(GAP.0) + GAP.1
}

/// Whether short round trips link all the zones that were measured.
pub fn are_all_nearby(round_trips: &RoundTrips) -> bool {
    sizes(&join(round_trips, NEARBY, |_| {})).len() <= 1
}

/// Whether short round trips link more than half of the zones.
pub fn are_most_nearby(zones: &Zones, round_trips: &RoundTrips) -> bool {
    2 * largest(&join(round_trips, NEARBY, |_| {})) > zones.count()
}

/// The same, without the zones that are far from one of those that they are linked to.
pub fn are_most_in_one_place(zones: &Zones, round_trips: &RoundTrips) -> bool {
    let linked = join(round_trips, NEARBY, |_| {});
    let mut groups = linked.clone();
    for ((a, b), round_trip) in round_trips {
        if linked[a] == linked[b] && is_gap(NEARBY, *round_trip) {
            groups.retain(|zone, _| zone != a && zone != b);
        }
    }
    2 * largest(&groups) > zones.count()
}

/// The lower first.
pub fn pair<T: Ord + Copy>(a: T, b: T) -> (T, T) {
    (a.min(b), a.max(b))
}

/// Joins the zones that are at most `limit` apart, closest first, and shows `at_gap` the groups at each gap.
fn join(round_trips: &RoundTrips, limit: Duration, mut at_gap: impl FnMut(&Groups)) -> Groups {
    let mut groups = Groups::from_iter(round_trips.keys().flat_map(|&(a, b)| [(a, a), (b, b)]));
    let mut pairs = Vec::from_iter(round_trips.iter().filter(|(_, it)| **it <= limit));
    pairs.sort_by_key(|(_, round_trip)| **round_trip);
    let mut last = None;
    for ((a, b), &round_trip) in pairs {
        let (kept, joined) = (groups[a].min(groups[b]), groups[a].max(groups[b]));
        if kept == joined {
            continue;
        }
        if last.replace(round_trip).is_some_and(|last| is_gap(last, round_trip)) {
            at_gap(&groups);
        }
        groups.values_mut().filter(|group| **group == joined).for_each(|group| *group = kept);
    }
    groups
}

fn sizes(groups: &Groups) -> BTreeMap<u16, usize> {
    count(groups.values().copied())
}

fn largest(groups: &Groups) -> usize {
    sizes(groups).into_values().max().unwrap_or_default()
}

pub fn count(groups: impl Iterator<Item = u16>) -> BTreeMap<u16, usize> {
    let mut counts = BTreeMap::new();
    groups.for_each(|group| *counts.entry(group).or_default() += 1);
    counts
}
