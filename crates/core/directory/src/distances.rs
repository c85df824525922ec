//! The least round trip between each two zones, from which their [`Regions`] follow.
//!
//! A fault can only lengthen a round trip. So the least that was ever reported is kept, and stored, and
//! neither an outage nor a slow node breaks up a region.
//!
//! Round trips rise if the least ones show no regions, while the latest ones have shown the same regions for a while.
//! The cluster may then have been spread out since it began. Several slow zones look just the same, but to take those for
//! regions only puts off repairs, until they are quick again.
//!
//! Regions that have lasted change in one way only. If the least round trips come to group the zones otherwise, or not
//! at all, the regions are *in doubt*, and no vote changes zones. That ends once all zones have been [measured afresh](regrouping).

mod readings;
mod regrouping;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_types::{Uptime, testhooks::reached};

use self::readings::{Reader, Readings};
use crate::{
    node_table::NodeTable,
    range_table::RangeTable,
    regions::{Regions, RoundTrips, Zones, are_all_nearby, are_most_nearby, is_gap, pair},
    store::{Fact, Slot, Store},
};

const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// New regions are believed after this long if two of them have several zones. Busy nodes in one place
/// do not look like that, since each is far from all the others.
const CLEAR_AFTER: Duration = Duration::from_secs(1);
/// Other regions are believed after this long.
const LASTING_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Distances {
    reader: Reader,
    least: RoundTrips,
    stored: RoundTrips,
    /// As last reported, so that a zone which falls silent stays where it was.
    latest: RoundTrips,
    /// What `least` shows, or else what `latest` may.
    regions: Regions,
    /// Whether those regions have lasted. The first round trips of a busy cluster may be far too long.
    have_lasted: bool,
    /// The regions that have yet to last, and since when they have shown.
    candidate: Option<(Regions, Uptime)>,
    /// Whether the regions are in doubt, and the zones have long been impossible to measure afresh.
    is_stuck: bool,
    reviewed_at: Option<Uptime>,
}

impl Distances {
    /// Takes a stored [`Fact::Distance`].
    pub fn restore(&mut self, zones: (u16, u16), round_trip: Duration) {
        self.least.insert(zones, round_trip);
        self.stored.insert(zones, round_trip);
        self.latest.insert(zones, round_trip);
    }

    /// Takes a stored [`Fact::Regions`].
    pub fn restore_regions(&mut self, is_in_doubt: bool) {
        self.have_lasted = true;
        if is_in_doubt {
            self.regions = Regions::in_doubt();
        }
    }

    /// The regions, which need not have lasted. Only time is lost if they turn out to be none.
    pub fn regions(&self) -> &Regions {
        &self.regions
    }

    /// Whether the regions are sure enough to refuse an order or to raise an alarm.
    pub fn have_lasted(&self) -> bool {
        self.have_lasted
    }

    pub fn is_reviewed(&self) -> bool {
        self.reviewed_at.is_some()
    }

    /// Whether the stored rows name a zone that has yet to report, as they do after a recovery. A review would forget it.
    pub fn awaits_zones(&self, nodes: &NodeTable) -> bool {
        !self.is_reviewed() && !zones_in(&self.stored).is_subset(&zones_of(nodes).known)
    }

    /// Takes in the latest reports, here and in `store`. The stored rows must have been read.
    pub fn review(&mut self, now: Uptime, nodes: &NodeTable, store: &mut Store) {
        if self.reviewed_at.is_some_and(|at| now - at < REVIEW_INTERVAL) {
            return;
        }
        let is_inherited = self.reviewed_at.replace(now).is_none() && !self.stored.is_empty();
        let zones = zones_of(nodes);
        let mut readings = self.reader.read(now, nodes);
        if self.regions.exist() || is_inherited {
            self.leave_out_half_measured(&mut readings.nearest);
        }
        self.latest.extend(&readings.nearest);
        for round_trips in [&mut self.latest, &mut self.least] {
            round_trips.retain(|(a, b), _| zones.known.contains(a) && zones.known.contains(b));
        }
        if is_inherited && !self.regions.is_in_doubt() {
            self.regions = Regions::find(&zones, &self.least);
            self.have_lasted |= self.regions.exist();
        }
        self.latest
            .iter()
            .for_each(|(pair, round_trip)| lower(&mut self.least, *pair, *round_trip));
        let found = Regions::find(&zones, &self.least);
        let may_exist = zones.count() >= Regions::MIN_ZONES;
        let was_in_doubt = self.regions.is_in_doubt();
        if may_exist && (was_in_doubt || (self.have_lasted && !self.regions.agree_with(&found))) {
            self.regroup(now, &zones, &readings);
        } else {
            self.have_lasted &= found.exist();
            self.regions = found;
        }
        if !self.have_lasted {
            self.look_for_regions(now, &zones);
        }
        if !self.have_lasted && !self.regions.may_exist() {
            let credible = self.without_disproved(&readings.nearest);
            self.regions = Regions::find(&zones, &credible).into_tentative();
        }
        self.regions.set_unconfirmed(&zones.known - &wholly_measured(&readings.nearest));
        if !self.regions.is_in_doubt() {
            self.save(zones.count(), store);
        } else if !was_in_doubt {
            tracing::warn!("round trips contradict the regions, so no vote changes zones for now");
            store.put(Fact::Regions { is_in_doubt: true });
        }
    }

    /// Whether `zones` have been measured, and no region to keep apart has most of `voters`, which lie in them.
    pub fn rule_out_majority(&self, voters: &[u16], zones: &BTreeSet<u16>) -> bool {
        let is_measured = zones.is_subset(&zones_in(&self.least));
        match self.regions.fullest(voters.iter().copied().map(Some)) {
            Some((_, votes)) => is_measured && 2 * votes <= voters.len(),
            None if self.regions.is_in_doubt() || self.regions.may_exist() => false,
            None if zones.len() < Regions::MIN_ZONES => true,
            None => {
                is_measured
                    || are_most_nearby(&Zones { known: zones.clone(), unknown: 0 }, &self.least)
            }
        }
    }

    /// What to tell an operator if one region has a majority of some range's votes.
    pub fn advice(&self, nodes: &NodeTable, ranges: &RangeTable) -> Option<String> {
        if self.is_stuck && self.regions.is_in_doubt() {
            return Some(
                "The zones' regions have changed, and one region may be able to commit alone. No vote changes \
                 zones until every zone answers every other, and has all its nodes in one place. Give each silent zone a node."
                    .into(),
            );
        }
        let regions = self.have_lasted.then_some(&self.regions)?;
        let mut crowded = ranges.iter().filter_map(|entry| {
            let (id, voters) = (entry.descriptor().id, &entry.descriptor().voters);
            let (region, votes) = regions.fullest(voters.iter().map(|it| nodes.zone_of(*it)))?;
            (2 * votes > voters.len()).then_some((id, region, votes, voters.len()))
        });
        let (id, region, votes, all) = crowded.next()?;
        Some(format!(
            "Range {id} has {votes} of its {all} votes in {}, which can therefore commit alone. \
             Placement moves a vote once another region has a node for it, and a new cluster takes \
             no write before that. Ranges like this: {}.",
            regions.describe(region),
            crowded.count() + 1
        ))
    }

    /// A new zone would look like a region of its own if only its longer round trips had been reported.
    fn leave_out_half_measured(&self, reported: &mut RoundTrips) {
        let zones = &(&zones_in(reported) - &wholly_measured(reported)) - &zones_in(&self.least);
        reported.retain(|(a, b), _| !zones.contains(a) && !zones.contains(b));
    }

    /// The latest round trips, less the old ones that fresh ones disprove. If two zones have grown far apart, a
    /// silent third cannot still be close to both.
    fn without_disproved(&self, fresh: &RoundTrips) -> RoundTrips {
        let (mut credible, zones) = (self.latest.clone(), zones_in(&self.latest));
        let has_risen = |pair, now| self.least.get(pair).is_some_and(|least| is_gap(*least, now));
        for (&(a, b), &direct) in fresh.iter().filter(|(pair, now)| has_risen(*pair, **now)) {
            for legs in zones.iter().map(|&third| [pair(a, third), pair(third, b)]) {
                if let [Some(&first), Some(&second)] = legs.map(|leg| self.latest.get(&leg))
                    && is_gap(first + second, direct)
                {
                    credible.retain(|it, _| !legs.contains(it) || fresh.contains_key(it));
                }
            }
        }
        credible
    }

    /// Keeps the regions in doubt, until fresh round trips have shown the same for a while.
    fn regroup(&mut self, now: Uptime, zones: &Zones, readings: &Readings) {
        let fresh = regrouping::measure_afresh(zones, readings, &self.least, &self.stored);
        let shown = fresh.as_ref().map_or_else(Regions::in_doubt, |it| Regions::find(zones, it));
        let same = self.candidate.take().filter(|(candidate, _)| *candidate == shown);
        let since = same.map_or(now, |(_, since)| since);
        let has_lasted = now - since >= LASTING_AFTER;
        self.is_stuck = has_lasted && fresh.is_none();
        if let Some(fresh) = fresh.filter(|_| has_lasted) {
            reached("zones regrouped");
            tracing::info!(regions = ?shown, "the zones have been measured afresh");
            (self.have_lasted, self.regions, self.least) = (shown.exist(), shown, fresh);
        } else {
            (self.regions, self.candidate) = (Regions::in_doubt(), Some((shown, since)));
        }
    }

    fn look_for_regions(&mut self, now: Uptime, zones: &Zones) {
        let may_rise = !self.regions.may_exist();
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
        // Rows are written in any order, and a mix of old and new ones could show any regions.
        if self.stored.keys().all(|&(a, b)| store.is_saved(Slot::Distance(a, b))) {
            match self.have_lasted {
                true => store.put(Fact::Regions { is_in_doubt: false }),
                false => store.remove(Slot::Regions),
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

fn lower<K: Ord>(times: &mut BTreeMap<K, Duration>, key: K, to: Duration) {
    times.entry(key).and_modify(|least| *least = to.min(*least)).or_insert(to);
}

fn zones_in(round_trips: &RoundTrips) -> BTreeSet<u16> {
    round_trips.keys().flat_map(|&(a, b)| [a, b]).collect()
}

/// The zones that have a round trip to every other that has any.
fn wholly_measured(round_trips: &RoundTrips) -> BTreeSet<u16> {
    let mut pairs = BTreeMap::<u16, usize>::new();
    for zone in round_trips.keys().flat_map(|&(a, b)| [a, b]) {
        *pairs.entry(zone).or_default() += 1;
    }
    pairs.iter().filter(|(_, count)| **count == pairs.len() - 1).map(|(zone, _)| *zone).collect()
}
