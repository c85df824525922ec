//! Measuring the zones afresh, once round trips have contradicted their regions.
//!
//! A zone that has moved seems, by its least round trips, to be in both its old region and its new one. So those
//! cannot be kept, and nothing says where a silent zone is now.

use std::time::Duration;

use crate::regions::{RoundTrips, Zones, is_gap};

/// The least round trips to go on with, unless some zone is silent or lies in two places.
pub fn measure_afresh(
    zones: &Zones,
    reported: &RoundTrips,
    least: &RoundTrips,
) -> Option<RoundTrips> {
    let is_complete = 2 * reported.len() == zones.count() * (zones.count() - 1);
    if !is_complete || has_shortcut(zones, reported) {
        return None;
    }
    let mut fresh = reported.clone();
    // What all of a zone's round trips have risen by may be only its slowness.
    for zone in &zones.known {
        let own = Vec::from_iter(fresh.iter_mut().filter(|((a, b), _)| a == zone || b == zone));
        let delay = own.iter().map(|(pair, round_trip)| **round_trip - least[pair]).min()?;
        own.into_iter().for_each(|(_, round_trip)| *round_trip -= delay);
    }
    Some(fresh)
}

/// Whether two zones are far closer by way of a third, as if that were in two places. No pair may be missing.
fn has_shortcut(zones: &Zones, round_trips: &RoundTrips) -> bool {
    let between = |a: u16, b: u16| -> Duration { round_trips[&(a.min(b), a.max(b))] };
    round_trips.iter().any(|(&(a, b), &direct)| {
        let mut others = zones.known.iter().filter(|zone| ![a, b].contains(zone));
        others.any(|&third| is_gap(between(a, third) + between(third, b), direct))
    })
}
