//! The rules that keep every range on enough nodes, in enough zones, and on its cell.

use std::cmp::Reverse;

use super::{
    Cause, Freedom, NodeState,
    cells::Cells,
    projection::{NodeIndex, Projection, RangeIndex, VOTERS},
};

/// Finishes the moves that were left with a learner, by a directory leader that died or a request
/// that timed out. A learner that cannot be used is left for the leaseholder to drop.
pub fn finish_moves(cluster: &mut Projection, cells: &Cells) {
    let wanted = cluster.voters_wanted();
    for index in 0..cluster.ranges.len() {
        let range = &cluster.ranges[index];
        let Some(to) = cluster.useful_learners(index).next() else { continue };
        if range.taken || range.view.freedom <= Freedom::Manual {
            continue;
        }
        let from = if range.voters.len() >= wanted {
            least_needed(cluster, cells, index, to)
        } else {
            None
        };
        let voters_by_zone = cluster.voters_by_zone(index, from);
        let voters_beside = |node: NodeIndex| voters_by_zone[cluster.nodes[node].zone];
        let keeps_spread = from.is_none_or(|from| {
            cluster.must_go(index, from) || voters_beside(to) <= voters_beside(from)
        });
        if keeps_spread && cluster.has_room(index, from, to) {
            give_replica(cluster, cells, index, from, to, Cause::MoveResumed);
        }
    }
}

/// Replaces the replicas on lost and leaving nodes, and gives every range its number of voters.
/// With no node to go to, a replica stays: a range never has fewer voters than it had, up to five.
pub fn repair(cluster: &mut Projection, cells: &mut Cells) {
    let wanted = cluster.voters_wanted();
    let mut needs = Vec::new();
    for (index, range) in cluster.ranges.iter().enumerate() {
        let mut going = range.voters.clone();
        going.retain(|voter| cluster.must_go(index, *voter));
        // The last goes first. That is the anchor, since it decides where the others go.
        going.sort_by_key(|&voter| {
            (cluster.nodes[voter].state, cluster.nodes[voter].zone == cells.anchor_zone)
        });
        // A learner that cannot be used does not hold up a repair.
        let is_free = range.allows_beside_learners(Freedom::Manual)
            && cluster.useful_learners(index).next().is_none();
        if is_free && (!going.is_empty() || range.voters.len() != wanted) {
            let is_staying = |voter: &&NodeIndex| cluster.nodes[**voter].state <= NodeState::Silent;
            let staying = range.voters.iter().filter(is_staying).count();
            needs.push((cluster.is_healthy(index), staying, index, going));
        }
    }
    needs.sort_unstable();
    for (_, _, index, going) in needs {
        let voters = &cluster.ranges[index].voters;
        // A voter that has nowhere to go does not hold up the others, nor a new one.
        let mut sources =
            going.into_iter().rev().map(Some).chain((voters.len() < wanted).then_some(None));
        if voters.len() > VOTERS {
            let from = least_needed(cluster, cells, index, voters[0]);
            cluster.propose_move(index, from, None, Cause::MoveForRepair);
        } else if cluster.can_send(index)
            && let Some((from, to)) =
                sources.find_map(|from| Some((from, cells.host(cluster, index, from)?)))
        {
            let hosts = give_replica(cluster, cells, index, from, to, Cause::MoveForRepair);
            for host in hosts.into_iter().flatten() {
                cells.add_host(index, host);
            }
        }
    }
}

/// Gives `to` the replica of `from`, or a new one. A fourth voter that needs a fifth waits for one.
/// Returns the nodes that gain a replica.
fn give_replica(
    cluster: &mut Projection,
    cells: &Cells,
    range: RangeIndex,
    from: Option<NodeIndex>,
    to: NodeIndex,
    cause: Cause,
) -> [Option<NodeIndex>; 2] {
    if from.is_some() || !cluster.needs_fifth_at_once(range, to) {
        cluster.propose_move(range, from, Some(to), cause);
        return [Some(to), None];
    }
    cluster.ranges[range].voters.push(to);
    let fits = |node: &NodeIndex| *node != to && cluster.has_room(range, None, *node);
    let fifth = cluster.useful_learners(range).find(fits);
    let fifth = fifth.or_else(|| cells.host(cluster, range, None));
    cluster.ranges[range].voters.pop();
    let Some(fifth) = fifth else { return [None; 2] };
    cluster.propose_growth(range, [to, fifth], cause);
    [Some(to), Some(fifth)]
}

/// Brings the replicas of every range to the cell of its anchor.
pub fn follow_anchors(cluster: &mut Projection, cells: &Cells) {
    for index in 0..cluster.ranges.len() {
        let Some(to) = cells.absent(cluster, index).find(|&to| cluster.can_receive(to)) else {
            continue;
        };
        if can_move(cluster, index)
            && !cluster.ranges[index].is_gathered
            && cells.guests(cluster, index).next().is_some()
        {
            let from = least_needed(cluster, cells, index, to);
            if cluster.has_room(index, from, to) {
                cluster.propose_move(index, from, Some(to), Cause::MoveToCell);
            }
        }
    }
}

/// Moves a vote out of a region that has too many, as one may from the seeds, a recovery or an earlier table.
pub fn spread_over_regions(cluster: &mut Projection, cells: &mut Cells) {
    for index in 0..cluster.ranges.len() {
        let Some(region) = cluster.dominant_region(index) else { continue };
        let range = &cluster.ranges[index];
        if !range.allows(Freedom::Manual) || !cluster.can_send(index) {
            continue;
        }
        let voters_by_zone = cluster.voters_by_zone(index, None);
        let beside = |node: NodeIndex| voters_by_zone[cluster.nodes[node].zone];
        let is_inside =
            |node: &NodeIndex| cluster.regions.of(cluster.nodes[*node].zone_number) == Some(region);
        let is_guest = |node| cells.guests(cluster, index).any(|guest| guest == node);
        let inside = range.voters.iter().copied().filter(is_inside);
        let is_silent = |node: NodeIndex| !cluster.nodes[node].is_serving();
        let from = inside.max_by_key(|&voter| (is_silent(voter), beside(voter), is_guest(voter)));
        let hosts = cluster.zones.iter().flatten().copied().filter(|node| {
            !is_inside(node)
                && !range.voters.contains(node)
                && cluster.can_receive(*node)
                && cluster.has_room(index, from, *node)
        });
        if let Some(to) = hosts.min_by_key(|&node| beside(node)) {
            cluster.propose_move(index, from, Some(to), Cause::MoveForSpread);
            cells.add_host(index, to);
        }
    }
}

/// Moves a replica out of a zone that has two more than another.
pub fn spread(cluster: &mut Projection, cells: &mut Cells) {
    for index in 0..cluster.ranges.len() {
        let voters_by_zone = cluster.voters_by_zone(index, None);
        let voters_in_zone =
            |cluster: &Projection, node: NodeIndex| voters_by_zone[cluster.nodes[node].zone];
        let from = cells.guests(cluster, index).max_by_key(|&guest| voters_in_zone(cluster, guest));
        if let Some(from) =
            from.filter(|&from| voters_in_zone(cluster, from) > 1 && can_move(cluster, index))
            && let Some(to) = cells.host(cluster, index, Some(from))
            && voters_in_zone(cluster, to) + 2 <= voters_in_zone(cluster, from)
        {
            cluster.propose_move(index, Some(from), Some(to), Cause::MoveForSpread);
            cells.add_host(index, to);
        }
    }
}

fn can_move(cluster: &Projection, range: RangeIndex) -> bool {
    cluster.ranges[range].allows(Freedom::JustMoved)
        && cluster.is_healthy(range)
        && cluster.can_send(range)
}

/// The voter that a range would miss least once it has a replica on `to`.
fn least_needed(
    cluster: &Projection,
    cells: &Cells,
    range: RangeIndex,
    to: NodeIndex,
) -> Option<NodeIndex> {
    let voters = &cluster.ranges[range].voters;
    let mut voters_by_zone = cluster.voters_by_zone(range, None);
    voters_by_zone[cluster.nodes[to].zone] += usize::from(!voters.contains(&to));
    voters.iter().copied().max_by_key(|&voter| {
        let node = &cluster.nodes[voter];
        let is_guest = cells.guests(cluster, range).any(|guest| guest == voter);
        let is_doubled = voters_by_zone[node.zone] > 1;
        let must_go = cluster.must_go(range, voter);
        let suits_regions = if voters.contains(&to) {
            cluster.dominant_region(range) == cluster.regions.of(node.zone_number)
        } else {
            cluster.region_has_room(range, Some(voter), to)
        };
        (suits_regions, must_go, is_doubled, is_guest, voters_by_zone[node.zone], Reverse(voter))
    })
}

/// As many voters as there are nodes for, up to five. But three zones are never given a number
/// that would leave one of them with half the votes, since its loss would then stop the range.
pub fn voters_for(zone_sizes: impl Iterator<Item = usize> + Clone) -> usize {
    let sizes = zone_sizes.filter(|&size| size > 0);
    let zones = sizes.clone().count();
    let room: usize = sizes.map(|size| if zones < 3 { size } else { size.min(2) }).sum();
    if zones >= 3 && room < VOTERS { zones } else { room.min(VOTERS) }
}
