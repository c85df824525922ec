//! The rules that transfer leases: to more suitable nodes, and among equally suitable ones for balance.
//!
//! A key that is a whole node's work is the dearest to move. So it stays where it is, unless a larger node can
//! have it, and everything else leaves that node instead.

use std::time::Duration;

use tally_types::Suitability;

use super::{
    Cause, ChangeKind, Freedom, NodeState, bounds,
    cells::Cells,
    projection::{NodeIndex, Projection, Range, RangeIndex, Share},
};

/// A node may be a party to this many lease transfers at once.
const MAX_TRANSFERS_PER_NODE: usize = 4;
/// Or to one transfer for this many of its fair share of leases, if that is more, since placement
/// runs less often the more ranges there are.
const LEASES_PER_TRANSFER: usize = 3;
/// How many times the tolerance a node must be from even, for a range to be split on that account.
/// The first factor applies while the node's leases are being moved anyway, and the second
/// otherwise.
const LAST_RESORT: [f64; 2] = [0.8, 1.3];
/// A [heavy](Projection::is_heavy) lease stays this long on a node, even if that seems slow.
const SETTLING_TIME: Duration = Duration::from_secs(15);
/// A lease goes back no sooner than this after it moved. By then a node that has died no longer looks fit.
const RETURN_DELAY: Duration = Duration::from_millis(1500);

/// Gives each lease to the most suitable of its range's voters, and of those to the least busy.
pub fn evacuate(cluster: &mut Projection) {
    let mut misplaced = Vec::from_iter(
        (0..cluster.ranges.len()).filter(|&range| better_leaseholder(cluster, range).is_some()),
    );
    // Transferring the directory's lease ends this directory leader, so that goes last.
    let is_moving = |range: &Range| matches!(range.view.pending, Some(ChangeKind::Lease(_)));
    if misplaced.len() > 1 || cluster.ranges.iter().any(is_moving) {
        misplaced.retain(|&range| !cluster.ranges[range].is_directory());
    }
    misplaced.sort_by(|&a, &b| cluster.ranges[b].load.total_cmp(&cluster.ranges[a].load));
    for range in misplaced {
        if let Some(to) = better_leaseholder(cluster, range)
            && (cluster.nodes[to].lease_transfers as usize) < max_transfers(cluster)
        {
            cluster.propose(
                range,
                ChangeKind::Lease(cluster.nodes[to].id),
                Cause::LeaseForSuitability,
            );
        }
    }
}

fn better_leaseholder(cluster: &Projection, range: RangeIndex) -> Option<NodeIndex> {
    let (is_heavy, range, nodes) =
        (cluster.is_heavy(range), &cluster.ranges[range], &cluster.nodes);
    let present = nodes[range.leader.filter(|_| range.allows(Freedom::JustMoved))?].suitability;
    // Taking such a lease may be what made the node slow, and would do the same to the next.
    let is_settling_in = present == Suitability::Slow && range.view.lease_age < SETTLING_TIME;
    if is_heavy && (is_settling_in || present == Suitability::Probation) {
        return None;
    }
    let is_better =
        |&to: &NodeIndex| nodes[to].state == NodeState::Fit && nodes[to].suitability < present;
    range.voters.iter().copied().filter(is_better).min_by(|&a, &b| {
        let by_load = || cluster.excess(a).total_cmp(&cluster.excess(b));
        nodes[a].suitability.cmp(&nodes[b].suitability).then_with(by_load)
    })
}

fn max_transfers(cluster: &Projection) -> usize {
    MAX_TRANSFERS_PER_NODE.max(cluster.ranges.len() / cluster.nodes.len() / LEASES_PER_TRANSFER)
}

/// Whether balancing may give `to` a lease that `from` has.
fn can_relieve(cluster: &Projection, from: NodeIndex, to: NodeIndex) -> bool {
    let (from, to) = (&cluster.nodes[from], &cluster.nodes[to]);
    to.state == NodeState::Fit
        && (to.suitability <= from.suitability || from.state == NodeState::Leaving)
}

/// Sends leases back to the nodes that lost them, where that evens the load. Their rows have just gone cold,
/// so they are the cheapest to move. While such a node may be about to recover, no other lease moves for them.
pub fn send_back(cluster: &mut Projection) {
    for index in 0..cluster.ranges.len() {
        let range = &cluster.ranges[index];
        let Some((former, from)) = range.view.displaced.zip(range.leader) else { continue };
        let since = range.view.lease_age;
        let Some(to) = cluster.index(former).filter(|to| range.voters.contains(to)) else {
            continue;
        };
        let [source, target] = [from, to].map(|node| &cluster.nodes[node]);
        // With no margin, since the lease was there before: only noise can have made that uneven.
        let gain = share(cluster, from).gain(share(cluster, to), range.load, 0.0);
        if range.taken
            || range.is_directory()
            || cluster.is_heavy(index)
            || range.view.freedom == Freedom::Manual
            || target.suitability > source.suitability
            || gain <= 0.0
        {
            continue;
        }
        let is_due = target.state == NodeState::Fit
            && since >= RETURN_DELAY
            && range.allows(Freedom::JustMoved)
            && source.lease_transfers.max(target.lease_transfers) < max_transfers(cluster) as u32;
        if is_due {
            cluster.propose(index, ChangeKind::Lease(former), Cause::LeaseReturned);
        } else if target.is_serving() && since < cluster.policy.rest {
            cluster.expect_lease(index, Some(to));
        }
    }
}

/// Evens out the load on each core, and takes every lease from a node that is leaving.
pub fn balance(cluster: &mut Projection, cells: &Cells) {
    let mut leases = vec![Vec::new(); cluster.nodes.len()];
    let mut is_rebalancing = vec![false; cluster.nodes.len()];
    for (index, range) in cluster.ranges.iter().enumerate() {
        let is_going_back = range.taken && range.view.displaced.is_some();
        if matches!(range.view.freedom, Freedom::JustMoved | Freedom::LeaseJustMoved)
            && !is_going_back
        {
            range.voters.iter().for_each(|&voter| is_rebalancing[voter] = true);
        }
        // Transferring the directory's lease would end this directory leader, and the next would
        // have to warm up.
        if let Some(leader) = range.leader
            && !range.is_directory()
        {
            leases[leader].push(index);
        }
    }
    let mut busiest: Vec<NodeIndex> = (0..cluster.nodes.len()).collect();
    busiest.sort_by(|&a, &b| cluster.excess(b).total_cmp(&cluster.excess(a)));
    for &from in &busiest {
        let is_leaving = cluster.nodes[from].state == NodeState::Leaving;
        let cause = if is_leaving { Cause::LeaseOfLeaver } else { Cause::LeaseForLoad };
        while let Some((range, to)) =
            best_lease_transfer(cluster, from, &leases[from], is_rebalancing[from])
        {
            cluster.propose(range, ChangeKind::Lease(cluster.nodes[to].id), cause);
        }
    }

    // As a last resort, make one more change, for a node whose ranges are all measured and have no
    // change under way.
    let mut is_still = vec![true; cluster.nodes.len()];
    for range in cluster.ranges.iter().filter(|it| it.taken || it.view.status.load.is_none()) {
        range.voters.iter().for_each(|&voter| is_still[voter] = false);
    }
    let is_stuck = |&from: &NodeIndex| {
        is_still[from] && is_stuck(cluster, from, &leases[from], is_rebalancing[from])
    };
    let stuck: Vec<_> = busiest.into_iter().filter(is_stuck).collect();
    for from in stuck {
        if separate_hot_keys(cluster, from, &leases)
            || bounds::refine(cluster, cells, &leases[from])
        {
            break;
        }
    }
}

/// Transfers one of several hot keys that together overload a node, even though the key then
/// overloads its new node. The new node can make room, since the rest of its load comes in smaller
/// pieces.
fn separate_hot_keys(
    cluster: &mut Projection,
    from: NodeIndex,
    leases: &[Vec<RangeIndex>],
) -> bool {
    let hot = |node: NodeIndex| {
        let ranges = leases[node].iter().map(|&index| (index, &cluster.ranges[index]));
        ranges.filter(|(_, range)| range.view.hot_key.is_some())
    };
    let room = |node: NodeIndex| {
        let taken: f64 = hot(node).map(|(_, range)| range.load).sum();
        cluster.fair_per_core * cluster.nodes[node].cores - taken
    };
    let is_crowded =
        room(from) < -cluster.load_tolerance * cluster.fair_per_core * cluster.nodes[from].cores;
    let offers = hot(from).filter(|(_, range)| is_crowded && range.allows(Freedom::Free));
    let offers = offers.flat_map(|(index, range)| {
        let fit = range.voters.iter().filter(|&&to| can_relieve(cluster, from, to));
        fit.map(move |&to| (room(to) - range.load, index, to))
    });
    let best = offers.filter(|(left, ..)| *left > 0.0).max_by(|a, b| a.0.total_cmp(&b.0));
    let Some((_, index, to)) = best else { return false };
    cluster.propose(index, ChangeKind::Lease(cluster.nodes[to].id), Cause::LeaseForLoad);
    true
}

/// Whether a node should give up some load, though each of its ranges is too much to give.
fn is_stuck(
    cluster: &Projection,
    from: NodeIndex,
    leases: &[RangeIndex],
    is_rebalancing: bool,
) -> bool {
    let (source, tolerance) = (share(cluster, from), cluster.load_tolerance);
    let offers = leases.iter().map(|&index| &cluster.ranges[index]).flat_map(|range| {
        range
            .voters
            .iter()
            .filter(|&&to| can_relieve(cluster, from, to))
            .map(|&to| (range.load, to))
    });
    let is_needed = |(_, to): (f64, NodeIndex)| {
        is_uneven(cluster, from, to, tolerance * LAST_RESORT[usize::from(!is_rebalancing)])
            && source.exceeds(share(cluster, to), tolerance)
    };
    let is_good =
        |(load, to): (f64, NodeIndex)| source.gain(share(cluster, to), load, tolerance) > 0.0;
    cluster.nodes[from].state == NodeState::Fit
        && offers.clone().any(is_needed)
        && !offers.clone().any(is_good)
}

/// Nodes are compared with the whole cluster. Otherwise the gaps within a cell would add to the
/// gaps between cells.
fn is_uneven(cluster: &Projection, from: NodeIndex, to: NodeIndex, tolerance: f64) -> bool {
    cluster.excess(from) > tolerance || cluster.excess(to) < -tolerance
}

fn best_lease_transfer(
    cluster: &Projection,
    from: NodeIndex,
    leases: &[RangeIndex],
    is_rebalancing: bool,
) -> Option<(RangeIndex, NodeIndex)> {
    let is_leaving = cluster.nodes[from].state == NodeState::Leaving;
    let limit = max_transfers(cluster);
    let is_ready = |node: NodeIndex| (cluster.nodes[node].lease_transfers as usize) < limit;
    // An unfit node sheds its leases by itself.
    let can_give = cluster.nodes[from].state <= NodeState::Overloaded;
    if !is_ready(from) || !(can_give && !cluster.nodes[from].is_isolating || is_leaving) {
        return None;
    }
    let source = share(cluster, from);
    let heavy = leases.iter().copied().filter(|&index| cluster.is_heavy(index));
    let heaviest = heavy.max_by(|&a, &b| cluster.ranges[a].load.total_cmp(&cluster.ranges[b].load));
    let mut best = None;
    for &index in leases.iter().filter(|&&index| cluster.ranges[index].allows(Freedom::Free)) {
        let range = &cluster.ranges[index];
        for &to in range.voters.iter().filter(|&&to| can_relieve(cluster, from, to) && is_ready(to))
        {
            let target = share(cluster, to);
            let gain = source.gain(target, range.load, cluster.load_tolerance);
            // Once begun, go on for as long as there is a gain. Nodes left at the very edge of the
            // tolerance would be pushed over it by noise, again and again.
            let is_due = is_rebalancing || is_uneven(cluster, from, to, cluster.load_tolerance);
            let stays = heaviest == Some(index) && target.capacity <= source.capacity;
            let is_good = is_leaving || gain > 0.0 && is_due && !stays;
            if is_good && best.is_none_or(|(highest, _)| gain > highest) {
                best = Some((gain, (index, to)));
            }
        }
    }
    best.map(|(_, transfer)| transfer)
}

fn share(cluster: &Projection, node: NodeIndex) -> Share {
    Share { amount: cluster.nodes[node].load, capacity: cluster.nodes[node].cores }
}
