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
//! With no such gap there are no regions to keep apart. Either each zone is a region, which the rule for
//! zones covers, or one region has half of the zones, and the cluster was not laid out to outlive it.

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

    fn besides(&self, groups: &Groups) -> BTreeSet<Zone> {
        let known = self.known.iter().copied().filter(|zone| !groups.contains_key(zone));
        known.map(Some).chain((self.unknown > 0).then_some(None)).collect()
    }
}

/// The regions of a cluster. The default has none, and allows everything.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Regions {
    /// Empty if there are no regions to keep apart.
    groups: Groups,
    /// The zones that were never measured, unless it cannot matter where they are.
    unmeasured: BTreeSet<Zone>,
    /// There were regions, but some zone has moved, and no vote may change zones until it is clear where to.
    is_in_doubt: bool,
    /// The zones that lack fresh round trips, and so may come back somewhere else.
    unconfirmed: BTreeSet<u16>,
}

impl Regions {
    /// Of fewer zones than this, any two are half, so there are no regions to keep apart.
    pub const MIN_ZONES: usize = VOTERS;
    /// Regions that are known are kept down to this many. Below it, the rule for zones covers three.
    pub const MIN_KEPT_ZONES: usize = 4;

    /// Groups `zones`, which include all that `round_trips` names.
    pub(crate) fn find(zones: &Zones, round_trips: &RoundTrips) -> Self {
        if zones.count() < Self::MIN_ZONES || round_trips.is_empty() {
            return Self::default();
        }
        let mut at_gaps = Vec::new();
        let linked = join(round_trips, Duration::MAX, |groups| at_gaps.push(groups.clone()));
        let unmeasured = zones.besides(&linked);
        // Zones that have yet to measure each other are not thereby distant.
        let linked_sizes = sizes(&linked);
        let is_minority = |(group, size): (u16, usize)| {
            2 * size < linked_sizes[&linked[&group]] + zones.count() - linked.len()
        };
        if let Some(groups) = at_gaps.into_iter().rfind(|it| sizes(it).into_iter().all(is_minority))
        {
            return Self { groups, unmeasured, ..Self::default() };
        }
        let nearby = sizes(&join(round_trips, NEARBY, |_| {}));
        if nearby.values().any(|size| 2 * size >= zones.count()) {
            return Self::default();
        }
        Self { unmeasured, ..Self::default() }
    }

    /// The same for a cluster that has had regions. It keeps three or more though one has come to have just half of
    /// the zones, as when another loses a zone for good.
    pub(crate) fn find_again(zones: &Zones, round_trips: &RoundTrips) -> Self {
        let found = Self::find(zones, round_trips);
        if found.exist() {
            return found;
        }
        let mut last = None;
        join(round_trips, Duration::MAX, |groups| {
            let sizes = sizes(groups);
            if sizes.len() >= 3 && sizes.values().all(|size| 2 * size <= zones.count()) {
                last = Some(groups.clone());
            }
        });
        last.map_or(found, |groups| Self {
            unmeasured: zones.besides(&groups),
            groups,
            ..Self::default()
        })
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

    pub(crate) fn is_unmeasured(&self, zone: Zone) -> bool {
        self.unmeasured.contains(&zone)
    }

    /// Whether there are regions, and nothing shows yet which of them a zone is in.
    pub(crate) fn cannot_place(&self, zone: Zone) -> bool {
        let is_placed = self.of(zone.filter(|it| !self.unconfirmed.contains(it))).is_some();
        self.is_in_doubt || (self.exist() && !is_placed)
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
        let may_be_inside = |zone: &_| self.of(*zone) == Some(region) || self.is_unmeasured(*zone);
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

fn count(groups: impl Iterator<Item = u16>) -> BTreeMap<u16, usize> {
    let mut counts = BTreeMap::new();
    groups.for_each(|group| *counts.entry(group).or_default() += 1);
    counts
}
