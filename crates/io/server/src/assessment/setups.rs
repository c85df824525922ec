//! Compares what the nodes were started with: between nodes, and with what they measure.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_types::{Health, NodeId, NodeStatus, Setup, Suitability};

use crate::advice;

/// The zones of one region are seldom further apart than this.
const MAX_WITHIN_REGION: Duration = Duration::from_millis(10);
/// Regions are seldom closer than this.
const MIN_BETWEEN_REGIONS: Duration = Duration::from_millis(5);

fn reports(nodes: &[NodeStatus]) -> impl Iterator<Item = (NodeId, &Health)> {
    nodes.iter().filter_map(|node| Some((node.member.id, node.health.as_ref()?)))
}

/// Says which nodes have which `value`, unless all have the same.
fn split_by(nodes: &[NodeStatus], value: impl Fn(&Setup) -> String) -> Option<String> {
    let mut sides = BTreeMap::<String, Vec<NodeId>>::new();
    reports(nodes).for_each(|(id, it)| sides.entry(value(&it.setup)).or_default().push(id));
    let sides = sides.iter().map(|(value, nodes)| format!("{value} on {}", advice::name(nodes)));
    Some(Vec::from_iter(sides)).filter(|it| it.len() > 1).map(|it| it.join("; "))
}

/// A sentence for each setting that must be the same on every node, and is not.
pub fn disagreements(nodes: &[NodeStatus]) -> Vec<String> {
    let say = |name: &str, sides: String| {
        format!("Nodes differ in `{name}`, which must be the same on all: {sides}.")
    };
    let regions = split_by(nodes, |setup| setup.regions.to_string())
        .map(|sides| format!("{} No vote changes zones until it is.", say("regions", sides)));
    let names = BTreeSet::from_iter(reports(nodes).flat_map(|(_, it)| it.setup.settings.keys()));
    let others = names.into_iter().filter_map(|name| {
        let value = |setup: &Setup| setup.settings.get(name).map_or("unset", String::as_str).into();
        Some(say(name, split_by(nodes, value)?))
    });
    regions.into_iter().chain(others).collect()
}

/// What is worth a look, but may well be meant.
pub fn notes(nodes: &[NodeStatus]) -> Vec<String> {
    let releases = split_by(nodes, |setup| setup.release.clone());
    let releases = releases.map(|sides| format!("Nodes run different releases: {sides}."));
    let is_pending = |(_, it): (_, &Health)| it.format.pinned < it.format.newest;
    let pending = (reports(nodes).next().is_some() && reports(nodes).all(is_pending)).then(|| {
        "The upgrade is not finalized, so you can still go back. See `tallydb upgrade status`."
            .into()
    });
    releases.into_iter().chain(pending).chain(doubts_of_regions(nodes)).collect()
}

/// The pairs of zones whose round trips fit the table of regions worst. A slow link looks like distance, and
/// regions can be close, so neither proves anything.
fn doubts_of_regions(nodes: &[NodeStatus]) -> Vec<String> {
    let Some((_, Health { setup, .. })) = reports(nodes).next() else { return Vec::new() };
    let round_trips = round_trips_between_zones(nodes);
    let pairs = |are_together: bool| {
        round_trips.iter().filter(move |((a, b), _)| {
            setup
                .regions
                .of(*a)
                .zip(setup.regions.of(*b))
                .is_some_and(|(a, b)| (a == b) == are_together)
        })
    };
    let far = pairs(true).max_by_key(|(_, it)| **it).filter(|(_, it)| **it > MAX_WITHIN_REGION);
    let near = pairs(false).min_by_key(|(_, it)| **it).filter(|(_, it)| **it < MIN_BETWEEN_REGIONS);
    let doubts = [(far, "one region"), (near, "different regions")].into_iter();
    let doubts = doubts.filter_map(|(pair, declared)| {
        let ((a, b), round_trip) = pair?;
        let ms = round_trip.as_secs_f64() * 1e3;
        Some(format!(
            "The setting `regions` may be wrong: it has zones {a} and {b} in {declared}, but the round \
             trip between them is {ms:.1} ms."
        ))
    });
    doubts.collect()
}

/// The quickest round trip between each two zones, the lower first, over working links between sound nodes.
fn round_trips_between_zones(nodes: &[NodeStatus]) -> BTreeMap<(u16, u16), Duration> {
    let sound = BTreeMap::from_iter(nodes.iter().filter_map(|node| {
        let health = node.health.as_ref()?;
        let is_sound = !health.is_overloaded && health.suitability != Suitability::Slow;
        is_sound.then_some((node.member.id, (node.member.zone, health)))
    }));
    let mut round_trips = BTreeMap::<_, Duration>::new();
    for (id, &(zone, health)) in &sound {
        for timing in health.peers.iter().filter(|it| !health.broken_links.contains(&it.peer)) {
            if let (Some(&(other, theirs)), Some(round_trip)) =
                (sound.get(&timing.peer), timing.round_trip)
                && other != zone
                && !theirs.broken_links.contains(id)
            {
                let least =
                    round_trips.entry((zone.min(other), zone.max(other))).or_insert(round_trip);
                *least = round_trip.min(*least);
            }
        }
    }
    round_trips
}

#[cfg(test)]
mod tests {
    use tally_types::{Duty, PeerTiming};

    use super::*;
    use crate::Config;

    /// A node for each file, in a zone of its own. `distance` gives the round trips in milliseconds.
    fn nodes(files: &[&str], distance: fn(u16, u16) -> u64) -> Vec<NodeStatus> {
        let node = |(id, file): (u16, &&str)| {
            let config = Config { id, zone: id, ..toml::from_str(file).unwrap() };
            let peers =
                (1..=files.len() as u16).filter(|peer| *peer != id).map(|peer| PeerTiming {
                    peer: NodeId(peer),
                    round_trip: Some(Duration::from_millis(distance(id.min(peer), id.max(peer)))),
                    added_delay: Duration::ZERO,
                    stalls: Duration::ZERO,
                });
            let mut health =
                Health { setup: config.node().setup, peers: peers.collect(), ..Health::default() };
            health.format.pinned = health.format.newest;
            let (replicas, leases, bytes, load) = Default::default();
            let (member, duty, health) = (config.member(), Duty::Serve, Some(health));
            NodeStatus { member, duty, health, replicas, leases, bytes, load }
        };
        (1..).zip(files).map(node).collect()
    }

    /// Bug 459.
    #[test]
    fn each_setting_that_must_agree_is_compared() {
        for (odd, expected) in [
            (
                "regions = [[1, 2], [3]]",
                "`regions`, which must be the same on all: [[1, 2], [3]] on node 3; one on nodes 1, 2.",
            ),
            (
                "epsilon_limit = '10s'",
                "`epsilon_limit`, which must be the same on all: \"10s\" on node 3; \"500ms\" on nodes 1, 2.",
            ),
            ("retention = '1s'", "`retention`"),
            (
                "archive = '/books'",
                "`archive`, which must be the same on all: \"/books\" on node 3; unset on nodes 1, 2.",
            ),
            ("policy.repair_after = '1s'", "`policy.repair_after`"),
            ("policy.lease_zones = [3]", "`policy.lease_zones`"),
        ] {
            let found = disagreements(&nodes(&["", "", odd], |_, _| 2));
            assert!(found.first().is_some_and(|it| it.contains(expected)), "{odd}: {found:?}");
        }
    }

    #[test]
    fn settings_may_be_written_differently_and_the_rest_may_differ() {
        let files = [
            "regions = [[1], [2]]\nretention = '60m'\nmemory_mib = 64",
            "regions = [[2], [1]]\narchive_after = '1s'",
        ];
        assert_eq!(disagreements(&nodes(&files, |_, _| 20)), [""; 0]);
    }

    #[test]
    fn round_trips_cast_doubt_on_a_table_that_they_do_not_fit() {
        let notes = |file, distance| notes(&nodes(&[file; 4], distance));
        let in_three = |_, b| if b == 2 { 2 } else { 30 };
        assert_eq!(notes("regions = [[1, 2], [3], [4]]", in_three), [""; 0]);
        assert_eq!(notes("regions = 'one'", |_, _| 2), [""; 0]);
        assert!(
            notes("regions = 'one'", in_three)[0]
                .contains("in one region, but the round trip between them is 30.0 ms")
        );
        let swapped = notes("regions = [[1, 3], [2], [4]]", in_three);
        assert!(swapped[0].contains("zones 1 and 3 in one region"), "{swapped:?}");
        assert!(swapped[1].contains("zones 1 and 2 in different regions"), "{swapped:?}");
    }
}
