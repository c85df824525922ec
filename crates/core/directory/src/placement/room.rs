//! The room on nodes' disks, and the rule that moves ranges away from a disk before it is full.
//!
//! A node is only ever compared with others. If all disks are equally short of room, as when nodes share
//! one, no move would help, and placement goes on as usual for as long as replicas fit at all.

use tally_types::Room;

use super::{
    Cause, NodeState, balance,
    cells::{Cell, Cells},
    projection::{NodeIndex, Projection, RangeIndex},
};

/// Ranges leave a disk that has less than this fraction to spare beside its reserve.
const LOW: f64 = 0.2;
/// They go only to disks that then have this fraction more.
const MARGIN: f64 = 0.05;

/// A node's disk, as it will be once the moves so far are done.
#[derive(Clone, Copy, Debug)]
pub struct Disk {
    capacity: f64,
    /// The bytes that are free beside the reserve.
    spare: f64,
}

impl Disk {
    /// A disk whose room is not known is taken to be empty, and larger than any data.
    pub fn new(room: Option<Room>) -> Self {
        let (capacity, spare) = room.map_or((u64::MAX, u64::MAX), |it| (it.capacity, it.spare()));
        Self { capacity: capacity.max(1) as f64, spare: spare as f64 }
    }

    pub fn fits(self, bytes: f64) -> bool {
        bytes < self.spare
    }

    /// The disk with this many bytes more on it.
    pub fn with(self, bytes: f64) -> Self {
        Self { spare: self.spare - bytes, ..self }
    }

    pub fn roomier(self, other: Self) -> Self {
        if self.part_free() < other.part_free() { other } else { self }
    }

    fn part_free(self) -> f64 {
        self.spare / self.capacity
    }

    /// Whether to keep ranges off the disk, if they can go to `other`. That begins sooner than they are moved
    /// off it, so that balancing does not bring them back.
    pub fn is_tight_beside(self, other: Self) -> bool {
        self.part_free() < LOW + MARGIN && self.part_free() + MARGIN / 2.0 < other.part_free()
    }

    fn is_relieved_by(self, other: Self) -> bool {
        self.part_free() < LOW && self.part_free() + MARGIN < other.part_free()
    }
}

/// Moves ranges off the disks that are low, the largest first.
pub fn make_room(cluster: &mut Projection, cells: &Cells) {
    let mut tight =
        Vec::from_iter((0..cluster.nodes.len()).filter(|&it| cluster.nodes[it].is_tight));
    if tight.is_empty() {
        return;
    }
    let mut disks = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk));
    let mut held = vec![Vec::new(); cluster.nodes.len()];
    for (index, range) in cluster.ranges.iter().enumerate() {
        // Its anchor has moved, and these replicas are yet to follow.
        cells.absent(cluster, index).for_each(|to| shift(cluster, &mut disks, index, to));
        range.voters.iter().for_each(|&voter| held[voter].push(index));
    }
    tight.sort_by(|&a, &b| disks[a].part_free().total_cmp(&disks[b].part_free()));
    for node in tight {
        held[node].sort_by(|&a, &b| cluster.ranges[b].bytes.total_cmp(&cluster.ranges[a].bytes));
        for &index in &held[node] {
            if !balance::can_move(cluster, cells, index) {
                continue;
            }
            let Some((from, targets)) = way_out(cluster, cells, &disks, index, node) else {
                continue;
            };
            targets.iter().for_each(|&to| shift(cluster, &mut disks, index, to));
            cluster.propose_move(index, Some(from), Some(targets[0]), Cause::MoveForRoom);
        }
    }
}

/// Counts a range's replica as gone to `to`, from the node of that zone which has one.
fn shift(cluster: &Projection, disks: &mut [Disk], range: RangeIndex, to: NodeIndex) {
    let (range, zone) = (&cluster.ranges[range], cluster.nodes[to].zone);
    disks[to] = disks[to].with(range.bytes);
    if let Some(&from) = range.voters.iter().find(|&&voter| cluster.nodes[voter].zone == zone) {
        disks[from] = disks[from].with(-range.bytes);
    }
}

/// The replica to move first, so that a range leaves `node`, and the nodes that then gain one, in order.
/// A guest moves alone. A member's replica leaves only along with the rest of its cell's.
fn way_out(
    cluster: &Projection,
    cells: &Cells,
    disks: &[Disk],
    index: RangeIndex,
    node: NodeIndex,
) -> Option<(NodeIndex, Vec<NodeIndex>)> {
    let (range, zone) = (&cluster.ranges[index], cluster.nodes[node].zone);
    let is_new = |to: &NodeIndex| !range.voters.contains(to);
    let relieves = |to: &NodeIndex| {
        cluster.nodes[*to].state == NodeState::Fit
            && disks[node].is_relieved_by(disks[*to].with(range.bytes))
    };
    let least_free = |targets: &[NodeIndex]| {
        targets.iter().map(|&to| disks[to].part_free()).fold(f64::INFINITY, f64::min)
    };
    let (from, mut ways) = match cells.home(index).filter(|home| home.members.contains(&node)) {
        Some(home) => {
            let others = cells.all.iter().filter(|cell| is_new(&cell.anchor()));
            let new_members = |cell: &Cell| cell.members.iter().copied().filter(is_new).collect();
            (home.anchor(), Vec::<Vec<_>>::from_iter(others.map(new_members)))
        }
        None => {
            (node, cluster.zones[zone].iter().copied().filter(is_new).map(|to| vec![to]).collect())
        }
    };
    ways.retain(|targets| {
        targets.iter().all(relieves)
            && targets.iter().any(|&to| cluster.nodes[to].zone == zone)
            && cluster.can_receive(targets[0])
            && cluster.has_room(index, Some(from), targets[0])
    });
    let best = ways.into_iter().max_by(|a, b| least_free(a).total_cmp(&least_free(b)))?;
    Some((from, best))
}
