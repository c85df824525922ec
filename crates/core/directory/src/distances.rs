//! The least round trip between each two zones, from which their [`Regions`] follow.
//!
//! A fault can only lengthen a round trip. So the least that was ever reported is kept, and stored, and
//! neither an outage nor a slow node breaks up a region.
//!
//! Round trips rise in one case: the least ones show no regions, while the latest ones have shown
//! the same regions for a while, and slow zones in one place do not explain that. The cluster has then been
//! spread out since it began.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_types::{Uptime, testhooks::reached};

use crate::{
    node_table::NodeTable,
    range_table::RangeTable,
    regions::{Regions, RoundTrips, Zones, are_all_nearby},
    store::{Fact, Slot, Store},
};

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// Round trips are rounded up to a multiple of this, so that their rows soon stop changing.
const RESOLUTION: Duration = Duration::from_micros(250);
/// New regions are believed after this long if two of them have several zones. Busy nodes in one place
/// do not look like that, since each is far from all the others.
const CLEAR_AFTER: Duration = Duration::from_secs(1);
/// Other regions are believed after this long.
const LASTING_AFTER: Duration = Duration::from_secs(10);
/// The delays of two slow zones add up to within this, or to within a quarter of their sum.
const MAX_DELAY_ERROR: Duration = Duration::from_millis(3);

#[derive(Debug, Default)]
pub struct Distances {
    least: RoundTrips,
    stored: RoundTrips,
    /// As last reported, so that a zone which falls silent stays where it was.
    latest: RoundTrips,
    /// What `least` shows.
    regions: Regions,
    /// Whether those regions have lasted. The first round trips of a busy cluster may be far too long.
    have_lasted: bool,
    /// The regions that have yet to last, and since when they have shown.
    candidate: Option<(Regions, Uptime)>,
    reviewed_at: Option<Uptime>,
}

impl Distances {
    /// Takes a stored [`Fact::Distance`].
    pub fn restore(&mut self, zones: (u16, u16), round_trip: Duration) {
        self.least.insert(zones, round_trip);
        self.stored.insert(zones, round_trip);
        self.latest.insert(zones, round_trip);
    }

    /// The regions for placement, which loses only time if they turn out to be none.
    pub fn regions(&self) -> &Regions {
        &self.regions
    }

    /// The regions, if they are sure enough to refuse an order or to raise an alarm.
    pub fn lasting_regions(&self) -> Option<&Regions> {
        self.have_lasted.then_some(&self.regions)
    }

    /// Takes in the latest reports, here and in `store`. The stored rows must have been read.
    pub fn review(&mut self, now: Uptime, nodes: &NodeTable, store: &mut Store) {
        if self.reviewed_at.is_some_and(|at| now - at < REVIEW_INTERVAL) {
            return;
        }
        let is_inherited = self.reviewed_at.replace(now).is_none() && !self.stored.is_empty();
        let zones = zones_of(nodes);
        let mut reported = reported_round_trips(now, nodes);
        if self.regions.exist() || is_inherited {
            self.leave_out_half_measured(&mut reported);
        }
        self.latest.extend(reported);
        for round_trips in [&mut self.latest, &mut self.least] {
            round_trips.retain(|(a, b), _| zones.known.contains(a) && zones.known.contains(b));
        }
        self.latest
            .iter()
            .for_each(|(pair, round_trip)| lower(&mut self.least, *pair, *round_trip));
        self.regions = Regions::find(&zones, &self.least);
        self.have_lasted = self.regions.exist() && (self.have_lasted || is_inherited);
        if !self.have_lasted {
            self.look_for_regions(now, &zones);
        }
        self.save(zones.count(), store);
    }

    /// What to tell an operator if one region has a majority of some range's votes.
    pub fn advice(&self, nodes: &NodeTable, ranges: &RangeTable) -> Option<String> {
        let regions = self.lasting_regions()?;
        let mut crowded = ranges.iter().filter_map(|entry| {
            let (id, voters) = (entry.descriptor().id, &entry.descriptor().voters);
            let (region, votes) = regions.fullest(voters.iter().map(|it| nodes.zone_of(*it)))?;
            (2 * votes > voters.len()).then_some((id, region, votes, voters.len()))
        });
        let (id, region, votes, all) = crowded.next()?;
        Some(format!(
            "Range {id} has {votes} of its {all} votes in {}, which can therefore commit alone. \
             Placement moves a vote once another region has a node for it. Ranges like this: {}.",
            regions.describe(region),
            crowded.count() + 1
        ))
    }

    /// A new zone would look like a region of its own if only its longer round trips had been reported.
    fn leave_out_half_measured(&self, reported: &mut RoundTrips) {
        let (answering, measured) = (zones_in(reported), zones_in(&self.least));
        let is_half_measured = |zone: &&u16| {
            let pairs = reported.keys().filter(|(a, b)| a == *zone || b == *zone);
            pairs.count() < answering.len() - 1
        };
        let zones = Vec::from_iter(answering.difference(&measured).filter(is_half_measured));
        reported.retain(|(a, b), _| !zones.contains(&a) && !zones.contains(&b));
    }

    fn look_for_regions(&mut self, now: Uptime, zones: &Zones) {
        // A zone that moves from one of two regions to a third looks just like a slow one. To take it for
        // moved only puts off repairs, until it is quick again.
        let is_in_one_place = are_all_nearby(&self.least) && self.are_zones_only_slow();
        let may_rise = !self.regions.exist() && !is_in_one_place;
        let shown =
            if may_rise { Regions::find(zones, &self.latest) } else { self.regions.clone() };
        let same = self.candidate.take().filter(|(candidate, _)| *candidate == shown);
        if !shown.exist() {
            return;
        }
        let since = same.map_or(now, |(_, since)| since);
        let wait = if shown.with_several_zones() > 1 { CLEAR_AFTER } else { LASTING_AFTER };
        if now - since < wait {
            self.candidate = Some((shown, since));
            return;
        }
        reached("regions found");
        tracing::info!(regions = ?shown, "the zones lie in several regions");
        (self.regions, self.have_lasted) = (shown, true);
        if may_rise {
            self.least.clone_from(&self.latest);
        }
    }

    /// Whether each round trip has risen by just the delays of its two ends. A slow zone adds one delay to all
    /// of its round trips, whereas a zone that is moved stays close to those that move with it.
    fn are_zones_only_slow(&self) -> bool {
        let rises = self.latest.iter().map(|(pair, latest)| (*pair, *latest - self.least[pair]));
        let mut delays = BTreeMap::new();
        for ((a, b), rise) in rises.clone() {
            lower(&mut delays, a, rise);
            lower(&mut delays, b, rise);
        }
        rises.into_iter().all(|((a, b), rise)| {
            let sum = delays[&a] + delays[&b];
            rise.abs_diff(sum) <= MAX_DELAY_ERROR.max(sum / 4)
        })
    }

    /// A cluster in one place needs no rows, since any half of its zones show that again.
    fn save(&mut self, zones: usize, store: &mut Store) {
        let is_needed =
            self.regions.exist() || (zones >= Regions::MIN_ZONES && !are_all_nearby(&self.least));
        let is_outdated = |pair: &_, _: &mut _| !is_needed || !self.least.contains_key(pair);
        for ((a, b), _) in self.stored.extract_if(.., is_outdated) {
            store.remove(Slot::Distance(a, b));
        }
        for (&(a, b), &round_trip) in &self.least {
            if is_needed && self.stored.insert((a, b), round_trip) != Some(round_trip) {
                store.put(Fact::Distance(a, b, round_trip));
            }
        }
    }
}

fn zones_of(nodes: &NodeTable) -> Zones {
    let mut zones = Zones::default();
    for (id, _) in nodes.iter().filter(|(_, node)| !node.has_left) {
        match nodes.zone_of(id) {
            Some(zone) => _ = zones.known.insert(zone),
            None => zones.unknown += 1,
        }
    }
    zones
}

fn reported_round_trips(now: Uptime, nodes: &NodeTable) -> RoundTrips {
    let mut latest = RoundTrips::new();
    for (id, node) in nodes.iter() {
        let (Some(own), Some(health)) = (nodes.zone_of(id), node.health(now)) else { continue };
        for timing in health.peers.iter().chain(&health.other_zones) {
            if let (Some(other), Some(round_trip)) = (nodes.zone_of(timing.peer), timing.round_trip)
                && other != own
            {
                let rounded = RESOLUTION * round_trip.div_duration_f64(RESOLUTION).ceil() as u32;
                lower(&mut latest, (own.min(other), own.max(other)), rounded);
            }
        }
    }
    latest
}

fn lower<K: Ord>(times: &mut BTreeMap<K, Duration>, key: K, to: Duration) {
    times.entry(key).and_modify(|least| *least = to.min(*least)).or_insert(to);
}

fn zones_in(round_trips: &RoundTrips) -> BTreeSet<u16> {
    round_trips.keys().flat_map(|&(a, b)| [a, b]).collect()
}
