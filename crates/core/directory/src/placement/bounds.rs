//! The rules that split ranges and merge them.

use std::time::Duration;

use tally_types::{Key, Position, Span};

use super::{
    Cause, ChangeKind, Freedom, NodeState,
    cells::Cells,
    projection::{NodeIndex, Projection, Range, RangeIndex},
};
use crate::Policy;

/// A node's fair share of load should come in at least this many ranges, so that it can be
/// balanced.
const RANGES_PER_NODE: f64 = 4.0;
/// A cell's share of bytes should come in at least this many ranges.
const RANGES_PER_CELL: u64 = 12;
/// Once [`Policy::rest`] has passed since a range split, its load must be this far over the limit
/// to split again. Noise would otherwise split the ranges just under the limit, one by one, for
/// many minutes.
const SPLIT_HYSTERESIS: f64 = 1.3;
/// [`refine`] splits no range that has less than this fraction of the limit on load.
const MIN_REFINE_FRACTION: f64 = 1.0 / 5.0;
/// Two ranges merge only if together they have less than this fraction of the limit on load.
const MAX_MERGE_FRACTION: f64 = 1.0 / 8.0;
/// A range with this part of the cluster's load is split without waiting to see if that lasts.
const URGENT_FRACTION: f64 = 0.1;
/// A node can relieve an unfit one if it has less than this fraction of that node's load.
const MAX_RELIEF_FRACTION: f64 = 0.5;
/// The directory hears of the two halves of a split within this time of each other.
const SPLIT_NEWS_DELAY: Duration = Duration::from_secs(1);
const MAX_SPLITS: usize = 64;
const MAX_MERGES: usize = 16;

/// The most that one range should have.
#[derive(Clone, Copy)]
struct Limits {
    bytes: u64,
    rate: f64,
}

impl Limits {
    fn new(cluster: &Projection, cells: &Cells) -> Self {
        let policy = cluster.policy;
        let nodes = cluster.nodes.iter().filter(|node| node.is_staying()).count().max(1);
        let rate = policy.split_rate.max(cluster.total_rate / nodes as f64 / RANGES_PER_NODE);
        let total: u64 = cluster.ranges.iter().map(|range| range.view.usage.bytes).sum();
        let bytes = match cells.all.len() as u64 {
            0 | 1 => policy.split_bytes,
            cells => total / cells / RANGES_PER_CELL,
        };
        Self { bytes: bytes.clamp(policy.split_bytes / 128, policy.split_bytes), rate }
    }

    fn rate_of(self, range: &Range, policy: &Policy) -> f64 {
        self.rate * if range.view.age > policy.rest { SPLIT_HYSTERESIS } else { 1.0 }
    }
}

/// Splits the ranges that are too busy or too large.
pub fn split(cluster: &mut Projection, cells: &Cells) {
    let limits = Limits::new(cluster, cells);
    let is_busy = |range: &&Range| range.view.usage.latest > limits.rate_of(range, cluster.policy);
    for range in cluster.ranges.iter().filter(is_busy) {
        let is_due = range.view.hot_key.is_some() && load_split_point(cluster, range).is_some();
        if let Some(leader) = range.leader
            && is_due
            && range.view.freedom != Freedom::Manual
        {
            cluster.nodes[leader].is_isolating = true;
        }
    }
    let splits = cluster.ranges.iter().enumerate().filter_map(|(index, range)| {
        let by_load = split_by_load(cluster, index, limits).filter(|_| can_spread(cluster, range));
        // A restore has cut its ranges to fit already.
        let max_bytes =
            if range.view.status.is_shut { cluster.policy.split_bytes } else { limits.bytes };
        let cause = if by_load.is_some() { Cause::SplitForLoad } else { Cause::SplitForSize };
        let at = by_load.or_else(|| split_by_size(range, max_bytes))?;
        (range.allows(Freedom::JustMoved) && !range.is_directory()).then_some((index, at, cause))
    });
    for (index, at, cause) in splits.take(MAX_SPLITS).collect::<Vec<_>>() {
        cluster.propose(index, ChangeKind::Split { at, pinned: false }, cause);
    }
}

/// Whether some node could take a half of the range. A split stops the range for several rounds of
/// its log, and restarts its commits. On an overloaded leaseholder that costs much and adds to the
/// overload, so it must buy a node that has far less to do.
fn can_spread(cluster: &Projection, range: &Range) -> bool {
    let Some(leader) = range.leader.map(|leader| &cluster.nodes[leader]) else { return false };
    let mut fit = cluster.nodes.iter().filter(|node| node.state == NodeState::Fit);
    leader.state == NodeState::Fit
        || fit.any(|node| node.load / node.cores < leader.load / leader.cores * MAX_RELIEF_FRACTION)
}

/// Splits the least busy of `ranges` that is worth splitting, so that load can be moved in smaller
/// pieces. Returns whether there was such a range.
pub fn refine(cluster: &mut Projection, cells: &Cells, ranges: &[RangeIndex]) -> bool {
    let least =
        cluster.policy.split_rate.max(Limits::new(cluster, cells).rate * MIN_REFINE_FRACTION);
    let splits = ranges.iter().filter_map(|&index| {
        let range = &cluster.ranges[index];
        let is_worth_it = range.view.usage.smooth > least
            && !is_burst(cluster, range)
            && !is_sequential(cluster, index);
        if !is_worth_it || !range.allows(Freedom::JustMoved) {
            return None;
        }
        Some((range.load, index, load_split_point(cluster, range)?))
    });
    let Some((_, index, at)) = splits.min_by(|a, b| a.0.total_cmp(&b.0)) else { return false };
    cluster.propose(index, ChangeKind::Split { at, pinned: false }, Cause::SplitForLoad);
    true
}

/// Moves a range that should merge to the nodes of its left neighbour, and keeps both there.
///
/// A range that is offered for a merge is closed until its neighbour decides. On the same nodes, one
/// cannot lose its majority without the other.
pub fn gather(cluster: &mut Projection, cells: &Cells) {
    let limits = Limits::new(cluster, cells);
    for index in 1..cluster.ranges.len() {
        // A range is in one pair at most, or each could move to where the next was.
        if cluster.ranges[index - 1].is_gathered || !should_merge(cluster, index, limits) {
            continue;
        }
        let step = step_towards(cluster, index, index - 1);
        if step.is_none() && !is_beside_its_neighbour(cluster, index) {
            continue;
        }
        let pair = &mut cluster.ranges[index - 1..=index];
        pair.iter_mut().for_each(|range| range.is_gathered = true);
        if let Some((from, to)) = step
            && pair.iter().all(|range| range.allows(Freedom::JustMoved))
            && cluster.can_send(index)
            && cluster.can_receive(to)
        {
            cluster.propose_move(index, Some(from), Some(to), Cause::MoveForMerge);
        }
    }
}

/// Merges a small range into its left neighbour, once they are on the same nodes.
pub fn merge(cluster: &mut Projection, cells: &Cells) {
    let limits = Limits::new(cluster, cells);
    let is_pending = |range: &&Range| range.view.pending == Some(&ChangeKind::Merge);
    let mut merges = cluster.ranges.iter().filter(is_pending).count();
    let is_still = |range: &Range| {
        let is_measured = range.view.status.size.is_some() && range.view.status.load.is_some();
        range.allows(Freedom::Free) && is_measured
    };
    for index in 1..cluster.ranges.len() {
        if merges < MAX_MERGES
            && should_merge(cluster, index, limits)
            && cluster.ranges[index - 1..=index].iter().all(is_still)
            && is_beside_its_neighbour(cluster, index)
        {
            cluster.propose(index, ChangeKind::Merge, Cause::Merge);
            merges += 1;
        }
    }
}

/// Whether a range is small, and it and its left neighbour together are far from splitting.
fn should_merge(cluster: &Projection, index: RangeIndex, limits: Limits) -> bool {
    let [left, right] = [index - 1, index].map(|index| &cluster.ranges[index]);
    let [a, b] = [left, right].map(|range| range.view.usage);
    let is_settled = |index: RangeIndex| {
        let range = &cluster.ranges[index];
        range.view.age >= cluster.policy.merge_after
            && range.view.freedom != Freedom::Manual
            && !range.is_directory()
            && !range.view.status.is_shut
            && cluster.is_healthy(index)
    };
    b.bytes <= cluster.policy.merge_bytes
        && a.bytes + b.bytes <= limits.bytes / 2
        && a.peak + b.peak <= limits.rate * MAX_MERGE_FRACTION
        && !right.descriptor().pinned
        && left.descriptor().span.end == right.descriptor().span.start
        && is_settled(index - 1)
        && is_settled(index)
}

fn is_beside_its_neighbour(cluster: &Projection, index: RangeIndex) -> bool {
    let [left, right] = [index - 1, index].map(|index| &cluster.ranges[index].voters);
    left.len() == right.len() && left.iter().all(|voter| right.contains(voter))
}

/// The next move that brings `range` to the nodes of `other`. Those within a zone come first.
fn step_towards(
    cluster: &Projection,
    range: RangeIndex,
    other: RangeIndex,
) -> Option<(NodeIndex, NodeIndex)> {
    let [own, others] = [range, other].map(|index| &cluster.ranges[index].voters);
    let is_open = |to: NodeIndex| cluster.nodes[to].is_serving() && cluster.fits_well(range, to);
    let targets = others.iter().filter(|&&to| !own.contains(&to) && is_open(to));
    let steps = targets.flat_map(|&to| {
        own.iter().filter(|from| !others.contains(from)).map(move |&from| (from, to))
    });
    let zone = |node: NodeIndex| cluster.nodes[node].zone;
    let steps = steps.filter(|&(from, to)| cluster.has_room(range, Some(from), to));
    steps.min_by_key(|&(from, to)| zone(from) != zone(to))
}

fn split_by_size(range: &Range, max_bytes: u64) -> Option<Position> {
    let size = range.view.status.size.as_ref().filter(|size| size.bytes > max_bytes)?;
    size.middle.clone().filter(|at| is_inside(at, &range.descriptor().span))
}

fn split_by_load(cluster: &Projection, index: RangeIndex, limits: Limits) -> Option<Position> {
    let range = &cluster.ranges[index];
    let usage = range.view.usage;
    if usage.latest.min(usage.smooth) <= limits.rate_of(range, cluster.policy)
        || is_burst(cluster, range)
    {
        return None;
    }
    if range.view.hot_key.is_none() && is_sequential(cluster, index) {
        return None;
    }
    load_split_point(cluster, range)
}

/// Whether a range's load has yet to show that it will last, and can wait until it has. A bulk load
/// visits one range after another for a moment, and would otherwise split them all.
fn is_burst(cluster: &Projection, range: &Range) -> bool {
    let usage = range.view.usage;
    let is_urgent =
        range.view.hot_key.is_some() || usage.latest > cluster.total_rate * URGENT_FRACTION;
    !is_urgent && usage.steady() < usage.smooth / 4.0
}

/// Where to divide a range's load.
fn load_split_point(cluster: &Projection, range: &Range) -> Option<Position> {
    // Each split would stop all of a hot payer's transfers, which is needless while its node keeps up.
    let is_one_payer = range.view.status.load.as_ref().is_some_and(|load| load.middle.is_none());
    if is_one_payer && range.leader.is_some_and(|it| cluster.nodes[it].state == NodeState::Fit) {
        return None;
    }
    // Split before a hot key and then after it, which leaves the key in a range of its own.
    let keys = match range.view.hot_key {
        Some(key) => [Some(key.clone()), successor(key)],
        None => [range.view.status.load.as_ref()?.middle.clone(), None],
    };
    keys.into_iter().flatten().map(Position::of).find(|at| is_inside(at, &range.descriptor().span))
}

/// Whether a range has all the load that it lately shared with its left neighbour. That is what
/// sequential writes look like, and the next split would do no better than the last.
fn is_sequential(cluster: &Projection, index: RangeIndex) -> bool {
    let view = cluster.ranges[index].view;
    let left = cluster.ranges[index.saturating_sub(1)].view;
    let rate = view.usage.latest;
    let has_cooled = left.status.load.is_none() || left.usage.latest < rate / 20.0;
    // A neighbour that was not the other half of the range's last split had some other load.
    let are_halves =
        view.age < cluster.policy.merge_after && left.age <= view.age + SPLIT_NEWS_DELAY;
    are_halves && left.usage.peak > rate / 8.0 && has_cooled
}

fn is_inside(at: &Position, span: &Span) -> bool {
    span.start < *at && *at < span.end
}

/// The first key after every key that begins with `key`.
fn successor(key: &[u8]) -> Option<Key> {
    let last = key.iter().rposition(|&byte| byte < u8::MAX)?;
    Some(Key::concat(&[&key[..last], &[key[last] + 1]]))
}
