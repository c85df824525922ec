//! The round trips between zones, as the nodes' latest reports give them.
//!
//! A round trip by way of a third node says nothing of how far apart two nodes are, so it is no reading.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{NodeId, Uptime};

use super::lower;
use crate::{
    node_table::NodeTable,
    regions::{RoundTrips, pair},
};

/// Round trips are rounded up to a multiple of this, so that their rows soon stop changing.
const RESOLUTION: Duration = Duration::from_micros(250);
/// A node reports its quickest answer of the last second or so, which may still have taken the detour.
const DETOUR_LINGERS_FOR: Duration = Duration::from_secs(2);

/// The round trips between the zones that now answer each other directly.
#[derive(Debug, Default)]
pub struct Readings {
    /// Between the closest two of their nodes.
    pub nearest: RoundTrips,
    /// From the node of either zone that is farthest from the other zone.
    pub farthest: RoundTrips,
}

#[derive(Debug, Default)]
pub struct Reader {
    /// When each link was last said to be broken, by either end.
    broken_at: BTreeMap<(NodeId, NodeId), Uptime>,
}

impl Reader {
    pub fn read(&mut self, now: Uptime, nodes: &NodeTable) -> Readings {
        let reports = || nodes.iter().filter_map(|(id, node)| Some((id, node.health(now)?)));
        self.broken_at.retain(|_, at| now - *at < DETOUR_LINGERS_FOR);
        for (id, health) in reports() {
            self.broken_at.extend(health.broken_links.iter().map(|peer| (pair(id, *peer), now)));
        }

        let zone_of = |id| Some(nodes.get(id).filter(|it| !it.has_left)?.member.as_ref()?.zone);
        let mut by_node = BTreeMap::new();
        for (id, health) in reports() {
            let Some(own) = zone_of(id) else { continue };
            for timing in health.peers.iter().chain(&health.other_zones) {
                if let (Some(other), Some(round_trip)) = (zone_of(timing.peer), timing.round_trip)
                    && other != own
                    && !self.broken_at.contains_key(&pair(id, timing.peer))
                {
                    lower(&mut by_node, (pair(own, other), id), round_trip);
                    lower(&mut by_node, (pair(own, other), timing.peer), round_trip);
                }
            }
        }

        let mut readings = Readings::default();
        for ((zones, _), round_trip) in by_node {
            let rounded = RESOLUTION * round_trip.div_duration_f64(RESOLUTION).ceil() as u32;
            lower(&mut readings.nearest, zones, rounded);
            let farthest = readings.farthest.entry(zones).or_default();
            *farthest = rounded.max(*farthest);
        }
        readings
    }
}
