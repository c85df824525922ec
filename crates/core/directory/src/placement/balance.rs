//! The rules that move replicas to balance bytes and load.

use std::time::Duration;

use super::{
    Cause, Freedom, NodeState,
    cells::{Cell, CellIndex, Cells},
    projection::{NodeIndex, Projection, RangeIndex, Share},
};

/// How many of the emptiest cells a full cell tries to move a range to.
const MAX_TARGETS: usize = 4;
/// Cells get this part of the tolerance for load, since their nodes need the rest. The first part applies
/// while ranges are moving anyway. The second is wider, or noise would push cells over the edge one by one.
const CELLS_PART: [f64; 2] = [0.6, 0.9];
/// Cells that differ by this many times the tolerance exchange many ranges in one round.
const DISTANT: f64 = 3.0;
/// An imbalance of load weighs this much more than the same imbalance of bytes.
const LOAD_WEIGHT: f64 = 4.0;
/// Bytes that are further from even than this fraction cost extra. It is a little over the tolerance, so that
/// a cell with larger nodes can take more load.
const BYTES_BEND: f64 = 0.11;
/// The weight of that extra cost.
const BENT_WEIGHT: f64 = 50.0;
/// A move must gain this part of the tolerance, so that noise cannot make the way back look good.
const MARGIN: f64 = 0.2;
/// A range that split within this time costs only this fraction to move. Its clients have to learn
/// a new route anyway, and it has no cached rows to lose.
const FRESH_SPLIT_DISCOUNT: (Duration, f64) = (Duration::from_secs(20), 0.1);

/// Moves a range that is too busy for any node of its cell to a cell with a much larger node.
pub fn seek_larger_nodes(cluster: &mut Projection, cells: &Cells) {
    let fair = cluster.fair_per_core;
    for cell in &cells.all {
        let cores = most_cores(cluster, cell);
        for &index in &cell.ranges {
            let load = cluster.ranges[index].load;
            if load <= fair * cores || !can_move(cluster, cells, index) {
                continue;
            }
            let open = cells.all.iter().filter(|to| can_enter(cluster, cell, to, index));
            let nodes = open.flat_map(|to| to.members.iter().map(move |&node| (to, node)));
            let best = nodes
                .map(|(to, node)| (to, &cluster.nodes[node]))
                .filter(|(_, node)| node.cores >= 1.5 * cores)
                .map(|(to, node)| (to, (node.load + load) / node.cores))
                .min_by(|a, b| a.1.total_cmp(&b.1));
            if let Some((to, _)) = best.filter(|(_, level)| *level < load / cores) {
                cluster.propose_move(
                    index,
                    Some(cell.anchor()),
                    Some(to.anchor()),
                    Cause::MoveForLoad,
                );
                // The node's load will not show this range until it has arrived.
                return;
            }
        }
    }
}

/// Evens out the cells' bytes and their load. A move must be good for the two taken together,
/// so that neither undoes what was done for the other.
pub fn cells(cluster: &mut Projection, cells: &Cells) {
    let mut cell_shares = CellShares::new(cluster, cells);
    let tolerance = cluster.policy.tolerance;
    let is_moving = cluster.has_moves()
        || cluster.ranges.iter().any(|range| range.view.freedom == Freedom::JustMoved);
    let part = CELLS_PART[usize::from(!is_moving)];
    let load_tolerance = cluster.load_tolerance - tolerance * (1.0 - part);
    for (measure, tolerance) in [(LOAD, load_tolerance), (BYTES, tolerance)] {
        move_one_from_each(cluster, cells, &mut cell_shares, measure, tolerance);
    }
}

/// Goes on evening out the bytes of cells that are far apart, for as long as their nodes have room. Load
/// is too unsteady to plan far ahead on.
pub fn distant_cells(cluster: &mut Projection, cells: &Cells) {
    let mut cell_shares = CellShares::new(cluster, cells);
    let tolerance = cluster.policy.tolerance * DISTANT;
    while move_one_from_each(cluster, cells, &mut cell_shares, BYTES, tolerance) {}
}

/// Moves a range from each cell that has more of `measure` than another, by `tolerance`. Returns whether
/// any moved.
fn move_one_from_each(
    cluster: &mut Projection,
    cells: &Cells,
    cell_shares: &mut CellShares,
    measure: usize,
    tolerance: f64,
) -> bool {
    let mut order: Vec<CellIndex> = (0..cells.all.len()).collect();
    let level = |cell: &CellIndex| cell_shares.shares[*cell][measure].level();
    order.sort_by(|a, b| level(a).total_cmp(&level(b)));
    let mut has_moved = false;
    for &from in order.iter().rev() {
        if cells.all[from].members.iter().any(|&node| cluster.nodes[node].is_isolating) {
            continue;
        }
        let shares = &cell_shares.shares;
        let emptier = order.iter().copied().filter(|&to| {
            shares[from][measure].exceeds(shares[to][measure], tolerance)
                && cluster.can_receive(cells.all[to].anchor())
        });
        let best = |to| Some((cell_shares.best_move(cluster, cells, from, to, measure)?, to));
        if let Some((range, to)) = emptier.take(MAX_TARGETS).find_map(best) {
            cell_shares.shift(cluster, range, from, to);
            let [from, to] = [from, to].map(|cell| Some(cells.all[cell].anchor()));
            let cause = if measure == LOAD { Cause::MoveForLoad } else { Cause::MoveForBytes };
            cluster.propose_move(range, from, to, cause);
            has_moved = true;
        }
    }
    has_moved
}

/// Evens out the nodes' bytes by moving guests, once no range is on its way to a cell.
pub fn guests(cluster: &mut Projection, cells: &mut Cells) {
    let is_on_its_way = |index: RangeIndex| {
        cluster.ranges[index].view.freedom > Freedom::Manual
            && !cluster.ranges[index].is_gathered
            && cluster.is_healthy(index)
            && cells.absent(cluster, index).next().is_some()
    };
    if (0..cluster.ranges.len()).any(is_on_its_way) {
        return;
    }
    for index in 0..cluster.ranges.len() {
        let share = |node: usize| Share { amount: cluster.nodes[node].bytes, capacity: 1.0 };
        let gain = |from| {
            let to = cells.host(cluster, index, Some(from))?;
            let (bytes, tolerance) = (cluster.ranges[index].bytes, cluster.policy.tolerance);
            let is_due = cluster.nodes[to].state == NodeState::Fit
                && cluster.fits_well(index, to)
                && share(from).exceeds(share(to), tolerance);
            is_due.then(|| (share(from).gain(share(to), bytes, tolerance), from, to))
        };
        if !can_move(cluster, cells, index) {
            continue;
        }
        let best = cells.guests(cluster, index).filter_map(gain).max_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((_, from, to)) = best.filter(|(gain, ..)| *gain > 0.0) {
            cluster.propose_move(index, Some(from), Some(to), Cause::MoveForBytes);
            cells.add_host(index, to);
        }
    }
}

const BYTES: usize = 0;
const LOAD: usize = 1;

/// Every cell's bytes and load, each as a fraction of the cluster's.
struct CellShares {
    shares: Vec<[Share; 2]>,
    totals: [f64; 2],
    /// A range has one leaseholder, so it counts for no more load than one node should have.
    load_limit: f64,
    /// With more voters than zones a range may fit either of two cells, and any move can change
    /// which. The cells' totals then prove nothing, so the anchors themselves must gain.
    is_doubled: bool,
}

impl CellShares {
    fn new(cluster: &Projection, cells: &Cells) -> Self {
        let largest = cells.all.iter().map(|cell| most_cores(cluster, cell)).fold(1.0, f64::max);
        let load_limit = cluster.fair_per_core * largest;
        let zones = cluster.zones.iter().filter(|zone| !zone.is_empty()).count();
        let is_doubled = cluster.ranges.iter().any(|range| range.voters.len() > zones);
        let mut cell_shares = Self { shares: Vec::new(), totals: [1.0; 2], load_limit, is_doubled };
        cell_shares.totals = cell_shares.sum(cluster, 0..cluster.ranges.len());
        cell_shares.totals[BYTES] += cluster.byte_allowance * cells.all.len() as f64;
        let allowance = cluster.byte_allowance / cell_shares.totals[BYTES];

        // The mean, because the ranges of a cell with holes have their guests' cores as well.
        let cores = |cell: &Cell| {
            let sum: f64 = cell.members.iter().map(|&node| cluster.nodes[node].cores).sum();
            sum / cell.members.len() as f64
        };
        let all_cores: f64 = cells.all.iter().map(cores).sum();
        for cell in &cells.all {
            let [bytes, load] = cell_shares.sum(cluster, cell.ranges.iter().copied());
            cell_shares.shares.push([
                Share { amount: bytes + allowance, capacity: 1.0 / cells.all.len() as f64 },
                Share { amount: load, capacity: cores(cell) / all_cores },
            ]);
        }
        cell_shares
    }

    fn weigh(&self, cluster: &Projection, range: RangeIndex) -> [f64; 2] {
        let load = cluster.known_load(range).min(self.load_limit);
        [cluster.ranges[range].bytes / self.totals[BYTES], load / self.totals[LOAD]]
    }

    fn sum(&self, cluster: &Projection, ranges: impl Iterator<Item = RangeIndex>) -> [f64; 2] {
        let weights = ranges.map(|range| self.weigh(cluster, range));
        weights.fold([0.0; 2], |sum, [bytes, load]| [sum[BYTES] + bytes, sum[LOAD] + load])
    }

    /// Of the ranges whose move helps with `measure`, the range that gains most for each byte
    /// copied. That is a hot key's range, if the other cell has less else to do.
    fn best_move(
        &self,
        cluster: &Projection,
        cells: &Cells,
        from: CellIndex,
        to: CellIndex,
        measure: usize,
    ) -> Option<RangeIndex> {
        let (source, target) = (&cells.all[from], &cells.all[to]);
        let cores = most_cores(cluster, target);
        let is_smaller = cores < most_cores(cluster, source);
        let [source_anchor, target_anchor] = [source, target]
            .map(|cell| Share { amount: cluster.nodes[cell.anchor()].bytes, capacity: 1.0 });
        let worth = |&index: &RangeIndex| {
            let weights = self.weigh(cluster, index);
            let gains = [BYTES, LOAD].map(|m| {
                gain(
                    m,
                    self.shares[from][m],
                    self.shares[to][m],
                    weights[m],
                    cluster.policy.tolerance,
                )
            });
            let total = gains[BYTES] + gains[LOAD];
            let would_outgrow =
                is_smaller && cluster.ranges[index].load > cluster.fair_per_core * cores;
            let backfires = self.is_doubled
                && source_anchor.gain(
                    target_anchor,
                    cluster.ranges[index].bytes,
                    cluster.policy.tolerance,
                ) <= 0.0;
            let is_good = gains[measure] > 0.0 && total > 0.0 && !would_outgrow && !backfires;
            let is_possible =
                || can_move(cluster, cells, index) && can_enter(cluster, source, target, index);
            let range = &cluster.ranges[index];
            let cost = range.bytes
                * if range.view.age < FRESH_SPLIT_DISCOUNT.0 {
                    FRESH_SPLIT_DISCOUNT.1
                } else {
                    1.0
                };
            (is_good && is_possible()).then_some((index, total / cost))
        };
        let best = source.ranges.iter().filter_map(worth).max_by(|a, b| a.1.total_cmp(&b.1));
        best.map(|(index, _)| index)
    }

    fn shift(&mut self, cluster: &Projection, range: RangeIndex, from: CellIndex, to: CellIndex) {
        for (measure, weight) in self.weigh(cluster, range).into_iter().enumerate() {
            self.shares[from][measure].amount -= weight;
            self.shares[to][measure].amount += weight;
        }
    }
}

/// The gain from giving `amount` of a measure from one cell to another, less the margin.
fn gain(measure: usize, from: Share, to: Share, amount: f64, tolerance: f64) -> f64 {
    let weight = if measure == LOAD { LOAD_WEIGHT } else { 1.0 };
    let cost = |share: Share, change: f64| {
        let distance = ((share.amount + change) / share.capacity - 1.0).abs();
        let bent = if measure == BYTES { (distance - BYTES_BEND).max(0.0) } else { 0.0 };
        share.capacity * (weight * distance * distance + BENT_WEIGHT * bent * bent) / 2.0
    };
    let fall = cost(from, 0.0) + cost(to, 0.0) - cost(from, -amount) - cost(to, amount);
    fall - weight * amount * tolerance * MARGIN
}

fn most_cores(cluster: &Projection, cell: &Cell) -> f64 {
    cell.members.iter().map(|&node| cluster.nodes[node].cores).fold(1.0, f64::max)
}

/// The directory's range stays put, since clients with stale routes need it most during moves.
pub fn can_move(cluster: &Projection, cells: &Cells, index: RangeIndex) -> bool {
    let range = &cluster.ranges[index];
    // A restore has spread its ranges for the sizes that they will have, unless one outgrows that plan.
    let is_being_filled =
        range.view.status.is_shut && range.view.usage.bytes < cluster.policy.split_bytes / 3;
    range.allows(Freedom::LeaseJustMoved)
        && !is_being_filled
        && !range.is_directory()
        && !range.is_gathered
        && cluster.can_send(index)
        && cluster.is_healthy(index)
        && cells.absent(cluster, index).next().is_none()
}

fn can_enter(cluster: &Projection, from: &Cell, cell: &Cell, range: RangeIndex) -> bool {
    let is_open = |&node: &NodeIndex| {
        cluster.nodes[node].state == NodeState::Fit && cluster.fits_well(range, node)
    };
    cluster.can_receive(cell.anchor())
        && cluster.region_has_room(range, Some(from.anchor()), cell.anchor())
        && !cluster.ranges[range].voters.contains(&cell.anchor())
        && cell.members.iter().all(is_open)
}
