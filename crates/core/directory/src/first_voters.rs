//! Whether a new cluster may take its first write.
//!
//! The seeds are its first voters, and `init` cannot know where they lie. So the first write waits until
//! their zones have been measured, and placement has taken any majority away from a region. Later votes are
//! placed by the rules, and a cluster that has data is never stopped.

use std::collections::BTreeSet;

use tally_types::{NodeId, Uptime};

use crate::{distances::Distances, node_table::NodeTable, regions::count};

/// Whether no region has a majority of `voters`, or else the cluster is not laid out to outlive one.
pub fn are_spread(
    now: Uptime,
    voters: &[NodeId],
    nodes: &NodeTable,
    distances: &Distances,
) -> bool {
    let Some(zones) = voters.iter().map(|it| nodes.zone_of(*it)).collect::<Option<Vec<_>>>() else {
        return false;
    };
    let votes = count(zones.iter().copied());
    let mut known =
        nodes.iter().filter(|(_, it)| !it.has_left).filter_map(|(id, _)| nodes.zone_of(id));
    if votes.len() == voters.len() && known.all(|zone| votes.contains_key(&zone)) {
        // A region with most of the votes then has most of the zones.
        return true;
    }

    // A silent zone with no vote cannot be measured, and could take none.
    let able = || nodes.iter().map(|(id, _)| id).filter(|id| nodes.takes_replicas(now, *id));
    let all = BTreeSet::from_iter(able().filter_map(|id| nodes.zone_of(id)).chain(zones.clone()));
    // However close the others are, a zone is one place.
    if let Some((_, &most)) = votes.iter().find(|(_, it)| 2 * **it > voters.len()) {
        let has_room = |zone| votes.get(&zone).unwrap_or(&0) + 2 <= most;
        let mut spares = able().filter(|id| !voters.contains(id));
        if all.len() >= 3 && spares.any(|id| nodes.zone_of(id).is_some_and(has_room)) {
            return false;
        }
    }
    distances.rule_out_majority(&zones, &all)
}
