//! The *home region*, in which all leases are kept if every quorum spans regions.
//!
//! A transfer's coordinator asks the payee's leaseholder to prepare, and that asks a quorum. If the two are in
//! different regions, that makes two wide-area round trips, one after the other. In one region it makes one.
//!
//! Leases go by measured time, and not by the declared regions. Here a zone's region is the zones that it reaches much sooner than it reaches a quorum.
//!
//! The price is that fewer nodes do the leaseholders' work. So a region must have a fair part of the cores,
//! and if it is overloaded all the same, leases *spill* to every near node until the load has fallen.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_types::{NodeId, Suitability, Uptime, testhooks::reached};

use super::{
    Margin, REPORT_SKEW, has_lasted,
    matrix::{Matrix, Observed},
};

/// A peer is in a node's region if the node's time to a quorum exceeds their round trip by this.
const WIDE_AREA: Margin = Margin { factor: 1.5, slack: Duration::from_millis(6) };
/// A region becomes the home only if it has this share of the cores that could hold leases. It stays so while
/// it has more than a third.
const MIN_SHARE: f64 = 0.4;
/// Leases spill once the home has been overloaded for this long, which outlasts their arrival.
const SPILL_AFTER: Duration = Duration::from_secs(5);
/// They come back once the cluster's load has been below this fraction of what it was then, for this long.
const RETURN_BELOW: f64 = 0.6;
const RETURN_AFTER: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct HomeRegion {
    has_begun: bool,
    /// In order. It is empty if there is no home.
    zones: Vec<u16>,
    outdated_since: Option<Uptime>,
    overloaded_since: Option<Uptime>,
    /// The cluster's load when leases spilled, while they stay so.
    spilled_at: Option<f64>,
    light_since: Option<Uptime>,
}

impl HomeRegion {
    /// The zones that should hold all leases, or none if any may.
    pub fn zones(&self) -> &[u16] {
        if self.spilled_at.is_some() { &[] } else { &self.zones }
    }

    /// `is_eligible` says whether a node is neither slow nor far.
    pub fn review(&mut self, matrix: &Matrix, is_eligible: impl Fn(NodeId) -> bool, now: Uptime) {
        let sound = matrix.iter().filter(|(id, node)| node.is_serving && is_eligible(*id));
        let sound = Vec::from_iter(sound.map(|(_, node)| node));
        if !std::mem::replace(&mut self.has_begun, true)
            && sound.iter().any(|node| node.told == Suitability::Standby)
        {
            // Carry on from the last directory leader.
            let home = sound.iter().filter(|node| node.told == Suitability::Preferred);
            self.zones = Vec::from_iter(BTreeSet::from_iter(home.map(|node| node.zone)));
        }
        let best = self.best(&sound, matrix);
        if has_lasted(&mut self.outdated_since, best != self.zones, REPORT_SKEW, now) {
            reached("home region changed");
            (self.zones, self.outdated_since, self.overloaded_since) = (best, None, None);
        }

        let load: f64 = matrix.iter().map(|(_, node)| node.load * f64::from(node.cores)).sum();
        let is_overloaded =
            sound.iter().any(|it| it.is_overloaded && self.zones.contains(&it.zone));
        if has_lasted(&mut self.overloaded_since, is_overloaded, SPILL_AFTER, now) {
            self.spilled_at.get_or_insert(load);
        }
        let has_fallen = self.spilled_at.is_some_and(|then| load < then * RETURN_BELOW);
        if has_lasted(&mut self.light_since, has_fallen && !is_overloaded, RETURN_AFTER, now) {
            self.spilled_at = None;
        }
    }

    /// The present home if it will do, and otherwise the region with the most cores, and then the most leases.
    fn best(&self, sound: &[&Observed], matrix: &Matrix) -> Vec<u16> {
        let mut zones = BTreeMap::<u16, (u32, usize)>::new();
        for node in sound {
            let (cores, leases) = zones.entry(node.zone).or_default();
            (*cores, *leases) = (*cores + u32::from(node.cores), *leases + node.leases);
        }
        // Each node votes for its own region with its cores, so one odd cell of many decides nothing.
        let mut regions = BTreeMap::<Vec<u16>, u32>::new();
        for node in sound {
            let mut region = self.region_of(node, matrix);
            region.retain(|zone| zones.contains_key(zone));
            *regions.entry(region).or_default() += u32::from(node.cores);
        }
        let all: u32 = regions.values().sum();
        let is_large = |(region, cores): &(Vec<u16>, u32)| match *region == self.zones {
            true => cores * 3 > all,
            false => f64::from(*cores) / f64::from(all) >= MIN_SHARE,
        };
        let candidates = regions.into_iter().filter(|(region, _)| !region.is_empty());
        let best = candidates.filter(is_large).rev().max_by_key(|(region, cores)| {
            (*region == self.zones, *cores, region.iter().map(|zone| zones[zone].1).sum::<usize>())
        });
        best.map(|(region, _)| region).unwrap_or_default()
    }

    /// The zones of a node's region, in order. There are none if it has a quorum close by.
    fn region_of(&self, node: &Observed, matrix: &Matrix) -> Vec<u16> {
        let is_home = self.zones.contains(&node.zone);
        let Some(quorum_time) = node.quorum_time.filter(|_| node.answers_at_once || !is_home)
        else {
            return if is_home { self.zones.clone() } else { Vec::new() };
        };
        let is_close = |round_trip| WIDE_AREA.separates(quorum_time, round_trip, is_home);
        if !is_close(Duration::ZERO) {
            return Vec::new();
        }
        let close = node.row.iter().filter(|it| it.round_trip.is_some_and(is_close));
        let mut region = Vec::from_iter(close.filter_map(|it| matrix.zone_of(it.peer)));
        // A node's own queues can make all its peers seem distant, but not only some of them.
        if region.is_empty() && !node.answers_at_once {
            return region;
        }
        region.push(node.zone);
        region.sort_unstable();
        region.dedup();
        region
    }
}
