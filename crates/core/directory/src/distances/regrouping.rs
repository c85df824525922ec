//! Measuring the zones afresh, once round trips have contradicted their regions.
//!
//! A zone that has moved seems, by its least round trips, to be in both its old region and its new one. So some of
//! those must rise. But any fault lengthens a round trip too, so as few as possible do.

use std::time::Duration;

use super::readings::Readings;
use crate::regions::{
    Regions, RoundTrips, Zones, are_most_in_one_place, are_most_nearby, is_gap, pair,
};

/// The least round trips to go on with, unless some zone is silent or lies in two places, and that matters.
/// `before` are the least ones from before the doubt.
pub fn measure_afresh(
    zones: &Zones,
    readings: &Readings,
    least: &RoundTrips,
    before: &RoundTrips,
) -> Option<RoundTrips> {
    let fresh = &readings.nearest;
    let show_regions = |round_trips: &RoundTrips| Regions::find(zones, round_trips).exist();
    let is_complete = fresh.len() == zones.pairs();
    let has_moved = |zone| has_come_closer(zone, fresh, before);
    if is_complete {
        let mut cautious = fresh.clone();
        for (&(a, b), round_trip) in &mut cautious {
            let have_parted =
                (has_moved(a) || has_moved(b)) && !lie_alike(zones, fresh, (a, b), least[&(a, b)]);
            if !have_parted {
                *round_trip = least[&(a, b)];
            }
        }
        if show_regions(&cautious) {
            // If no zone is seen to have moved, one that is slow may hide its move.
            let may_hide_move = !zones.known.iter().copied().any(has_moved)
                && zones.known.iter().any(|zone| seems_slow(*zone, fresh, least));
            return (!may_hide_move).then_some(cautious);
        }
        if show_regions(fresh) {
            return Some(fresh.clone());
        }
    }
    // To find no regions lifts every limit, so each node must bear that out, and not just one of each zone.
    let is_borne_out = match are_most_nearby(zones, fresh) {
        true => are_most_in_one_place(zones, &readings.farthest),
        false => is_complete && !show_regions(&readings.farthest),
    };
    (is_borne_out && !show_regions(fresh)).then(|| fresh.clone())
}

/// Whether a zone is far closer to some other than it ever was. No fault does that, so one of the two has moved.
fn has_come_closer(zone: u16, fresh: &RoundTrips, before: &RoundTrips) -> bool {
    let mut own = fresh.iter().filter(|((a, b), _)| [*a, *b].contains(&zone));
    own.any(|(pair, now)| before.get(pair).is_some_and(|before| is_gap(*now, *before)))
}

/// Whether all of a zone's round trips are far longer than they have been.
fn seems_slow(zone: u16, fresh: &RoundTrips, least: &RoundTrips) -> bool {
    let mut own = fresh.iter().filter(|((a, b), _)| [*a, *b].contains(&zone));
    own.all(|(pair, now)| is_gap(least[pair], *now))
}

/// Whether two zones may still be only `apart`, to judge by their round trips to the others. Those then differ by
/// about the same for every other zone, even if one of the two is slow. No pair may be missing.
fn lie_alike(zones: &Zones, fresh: &RoundTrips, (a, b): (u16, u16), apart: Duration) -> bool {
    let others = || zones.known.iter().copied().filter(|zone| ![a, b].contains(zone));
    let sum = |x, y| fresh[&pair(a, x)] + fresh[&pair(b, y)];
    others().all(|x| others().all(|y| !is_gap(2 * apart, sum(x, y).abs_diff(sum(y, x)))))
}
