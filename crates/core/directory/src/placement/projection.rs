//! The projection: the cluster as it will be when every change proposed so far is done.

use std::collections::BTreeSet;

use smallvec::SmallVec;
use tally_types::{Descriptor, NodeId, RangeId, RegionId, Suitability};

use super::{
    Cause, ChangeKind, Freedom, NodeState, PlannedChange, RangeView, View, room::Disk, voters_for,
};
use crate::{Policy, RegionLimits};

/// The most voters that a range has, and so the most zones that matter to it.
pub const VOTERS: usize = 5;

/// Operations a second, for each node, that are shared out among all ranges on top of their real
/// load. On an idle cluster they are all there is, so leases balance by count.
const IDLE_RATE: f64 = 50.0;
/// The tolerance is at least this many standard deviations of one second's count at a node.
const NOISE: f64 = 3.0;
/// The tolerance for load widens by this many times the fraction of nodes that are slow or on probation. Each
/// of them will want leases back, and others will take its place, so a finer balance would not last.
const UNREST_WEIGHT: f64 = 2.0;
/// [`Projection::byte_allowance`], as a fraction of the smallest disk.
const DISK_ALLOWANCE: f64 = 0.1;

/// An index into [`Projection::nodes`].
pub type NodeIndex = usize;
/// An index into [`Projection::ranges`].
pub type RangeIndex = usize;

#[derive(Debug)]
pub struct Node {
    pub id: NodeId,
    /// The place of its zone among those with a node that is staying, folded to below [`VOTERS`].
    /// It means nothing if the zone has no such node.
    pub zone: usize,
    /// The zone's own number.
    pub zone_number: Option<u16>,
    pub cores: f64,
    pub state: NodeState,
    pub suitability: Suitability,
    /// The total size of the node's replicas.
    pub bytes: f64,
    pub disk: Disk,
    /// Its disk is filling, and another in its zone has more room. It gets only replicas that need a place.
    pub is_tight: bool,
    /// The total load on the ranges that the node leads.
    pub load: f64,
    sending: u32,
    receiving: u32,
    /// How many lease transfers the node is a party to.
    pub lease_transfers: u32,
    /// A hot key is being split out of one of the node's ranges. What else should move depends on
    /// where the key goes, so nothing is taken from the node yet.
    pub is_isolating: bool,
}

impl Node {
    /// Whether the node's replicas are to stay on it.
    pub fn is_staying(&self) -> bool {
        self.state <= NodeState::Away
    }

    /// Whether the node can be given a replica, now or when it is less busy.
    pub fn is_serving(&self) -> bool {
        self.state <= NodeState::Unfit
    }

    fn add_bytes(&mut self, bytes: f64) {
        (self.bytes, self.disk) = (self.bytes + bytes, self.disk.with(bytes));
    }
}

#[derive(Debug)]
pub struct Range<'a> {
    pub view: &'a RangeView<'a>,
    pub voters: SmallVec<[NodeIndex; VOTERS + 1]>,
    pub leader: Option<NodeIndex>,
    /// The range's size and a little more, so that tiny ranges balance by count.
    pub bytes: f64,
    /// The range's load and a little more, so that idle ranges balance by count.
    pub load: f64,
    /// Whether the range already has a change to make.
    pub taken: bool,
    /// It is about to merge, so its replicas are not moved for balance, nor to its cell.
    pub is_gathered: bool,
}

impl<'a> Range<'a> {
    pub fn descriptor(&self) -> &'a Descriptor {
        &self.view.status.route.descriptor
    }

    pub fn is_directory(&self) -> bool {
        self.descriptor().id == RangeId::DIRECTORY
    }

    /// Whether the range can take a change that needs this much freedom.
    pub fn allows(&self, freedom: Freedom) -> bool {
        self.allows_beside_learners(freedom) && self.descriptor().learners.is_empty()
    }

    pub fn allows_beside_learners(&self, freedom: Freedom) -> bool {
        !self.taken && self.view.freedom >= freedom && !self.descriptor().is_joint()
    }
}

#[derive(Debug)]
pub struct Projection<'a> {
    pub policy: &'a Policy,
    pub regions: &'a RegionLimits,
    pub nodes: Vec<Node>,
    pub ranges: Vec<Range<'a>>,
    /// The serving nodes of each zone, emptiest first, and those that are tight last.
    pub zones: [Vec<NodeIndex>; VOTERS],
    /// The disk in each zone that had most room, before this plan.
    roomiest: [Disk; VOTERS],
    /// The cluster's load, as measured or as averaged, whichever is more.
    pub total_rate: f64,
    /// The load that each core of the most suitable nodes would have,
    /// apart from that of keys too hot for any one node.
    pub fair_per_core: f64,
    /// The policy's tolerance, widened while the cluster's load is light or changing, or nodes are slow.
    pub load_tolerance: f64,
    /// Bytes that each cell is counted as having besides its own, so that a gap which is small beside the
    /// disks is within the tolerance.
    pub byte_allowance: f64,
    /// The mean of the ranges' measured loads, if the cluster's load is light.
    light_mean: Option<f64>,
    /// How many replicas a node may be planned to send, and how many to receive.
    pub moves_per_node: u32,
    /// By node id.
    indices: Vec<Option<NodeIndex>>,
    changes: Vec<(PlannedChange, Cause)>,
}

impl<'a> Projection<'a> {
    pub fn new(policy: &'a Policy, view: &'a View<'a>) -> Self {
        let idle = IDLE_RATE * view.nodes.len() as f64;
        let latest: f64 = view.ranges.iter().map(|range| range.usage.latest).sum();
        let smooth: f64 = view.ranges.iter().map(|range| range.usage.smooth).sum();
        // A count of random arrivals is uncertain by its square root, which matters if it is small.
        let noise = NOISE * (smooth * view.nodes.len() as f64).sqrt() / (smooth + idle);
        let shunned = view.nodes.iter().filter(|node| is_shunned(node.suitability)).count();
        let unrest = UNREST_WEIGHT * shunned as f64 / view.nodes.len().max(1) as f64;
        let disks = view.nodes.iter().filter_map(|node| Some(node.room?.capacity));
        let smallest_disk = disks.min().filter(|_| !view.is_redealing).unwrap_or(0);
        let mut cluster = Self {
            policy,
            regions: &view.regions,
            nodes: nodes(view),
            ranges: Vec::with_capacity(view.ranges.len()),
            zones: Default::default(),
            roomiest: [Disk::new(None); VOTERS],
            total_rate: latest.max(smooth),
            fair_per_core: 0.0,
            load_tolerance: policy.tolerance.max(noise)
                + unrest
                + (latest - smooth).abs() / (smooth + idle),
            byte_allowance: smallest_disk as f64 * DISK_ALLOWANCE,
            light_mean: (noise > policy.tolerance).then(|| smooth / view.ranges.len() as f64),
            moves_per_node: policy.moves_per_node,
            indices: vec![None; view.nodes.last().map_or(0, |node| usize::from(node.id.0) + 1)],
            changes: Vec::new(),
        };
        for (index, node) in cluster.nodes.iter().enumerate() {
            cluster.indices[usize::from(node.id.0)] = Some(index);
            if node.is_serving() {
                cluster.zones[node.zone].push(index);
            }
        }
        for range in &view.ranges {
            cluster.add(range, idle / view.ranges.len() as f64);
        }
        for zone in 0..VOTERS {
            cluster.find_tight_nodes(zone);
            cluster.sort(zone);
        }
        cluster.fair_per_core = cluster.fair_load_per_core();
        cluster
    }

    pub fn into_changes(self) -> Vec<(PlannedChange, Cause)> {
        self.changes
    }

    pub fn index(&self, id: NodeId) -> Option<NodeIndex> {
        *self.indices.get(usize::from(id.0))?
    }

    /// How far a node's load is above its fair share, as a fraction of that.
    pub fn excess(&self, node: NodeIndex) -> f64 {
        self.nodes[node].load / self.nodes[node].cores / self.fair_per_core - 1.0
    }

    /// Whether a range has a key that is about a whole node's work. All its callers wait when it moves, and
    /// its new leaseholder inherits their intents.
    pub fn is_heavy(&self, range: RangeIndex) -> bool {
        let range = &self.ranges[range];
        let cores = range.leader.map_or(f64::INFINITY, |leader| self.nodes[leader].cores);
        range.view.hot_key.is_some() && range.load > self.fair_per_core * cores
    }

    /// A range's load, as far as that is known well enough to copy data for it. Under light load, a range
    /// counts as average unless chance cannot explain the difference.
    pub fn known_load(&self, range: RangeIndex) -> f64 {
        let range = &self.ranges[range];
        let Some(mean) = self.light_mean else { return range.load };
        let excess = range.view.usage.smooth - mean;
        if excess.abs() < NOISE * (mean + 1.0).sqrt() { range.load - excess } else { range.load }
    }

    /// Whether every voter of a range is reporting. Only then is the range moved merely for
    /// balance.
    pub fn is_healthy(&self, range: RangeIndex) -> bool {
        let is_down = |node: &Node| {
            matches!(node.state, NodeState::Silent | NodeState::Away | NodeState::Lost)
        };
        !self.ranges[range].voters.iter().any(|&voter| is_down(&self.nodes[voter]))
    }

    /// Whether a range's replica on `voter` is to be rebuilt elsewhere. A range waits for a zone that is
    /// out only while it could lose one more voter.
    pub fn must_go(&self, range: RangeIndex, voter: NodeIndex) -> bool {
        let voters = &self.ranges[range].voters;
        let present = voters.iter().filter(|&&it| self.nodes[it].state != NodeState::Away);
        match self.nodes[voter].state {
            NodeState::Away => present.count() <= voters.len() / 2 + 1,
            _ => !self.nodes[voter].is_staying(),
        }
    }

    /// Whether any replica is being copied, or is planned to be.
    pub fn has_moves(&self) -> bool {
        self.nodes.iter().any(|node| node.receiving > 0)
    }

    /// The learners of the range that could become voters.
    pub fn useful_learners(&self, range: RangeIndex) -> impl Iterator<Item = NodeIndex> {
        let learners = self.ranges[range].descriptor().learners.iter();
        learners.filter_map(|&id| self.index(id)).filter(|&node| self.nodes[node].is_serving())
    }

    /// Whether a range's leaseholder has room to send one more replica.
    pub fn can_send(&self, range: RangeIndex) -> bool {
        let leader = self.ranges[range].leader;
        leader.is_some_and(|leader| self.nodes[leader].sending < self.moves_per_node)
    }

    pub fn can_receive(&self, node: NodeIndex) -> bool {
        self.nodes[node].is_serving() && self.nodes[node].receiving < self.moves_per_node
    }

    /// How many of a range's voters each zone has, not counting `without`, nor voters on nodes that
    /// are leaving or lost.
    pub fn voters_by_zone(&self, range: RangeIndex, without: Option<NodeIndex>) -> [usize; VOTERS] {
        let mut counts = [0; VOTERS];
        for &voter in &self.ranges[range].voters {
            if Some(voter) != without && self.nodes[voter].is_staying() {
                counts[self.nodes[voter].zone] += 1;
            }
        }
        counts
    }

    /// How many voters each range should have.
    pub fn voters_wanted(&self) -> usize {
        voters_for(self.zones.iter().map(Vec::len))
    }

    /// The zone of each of a range's voters.
    pub fn zones_of(&self, range: RangeIndex) -> impl ExactSizeIterator<Item = Option<u16>> {
        self.ranges[range].voters.iter().map(|&voter| self.nodes[voter].zone_number)
    }

    /// See [`RegionLimits::dominant`].
    pub fn dominant_region(&self, range: RangeIndex) -> Option<RegionId> {
        self.regions.dominant(self.zones_of(range)).map(|(region, _)| region)
    }

    /// Whether the region of `to` may have the vote of `from`, or a new one.
    pub fn region_has_room(
        &self,
        range: RangeIndex,
        from: Option<NodeIndex>,
        to: NodeIndex,
    ) -> bool {
        let (from, to) = (from.map(|it| self.nodes[it].zone_number), self.nodes[to].zone_number);
        (from == Some(to) || self.regions.objection_to(to).is_none())
            && self.regions.overfilled_by(self.zones_of(range), from, to).is_none()
    }

    /// Whether the disk of `to` can take a replica of the range, or has one.
    pub fn fits(&self, range: RangeIndex, to: NodeIndex) -> bool {
        let range = &self.ranges[range];
        self.nodes[to].disk.fits(range.bytes) || range.voters.contains(&to)
    }

    /// Whether it would also leave `to` no [tighter](Node::is_tight) than it need be.
    pub fn fits_well(&self, range: RangeIndex, to: NodeIndex) -> bool {
        let (bytes, node) = (self.ranges[range].bytes, &self.nodes[to]);
        self.fits(range, to)
            && !node.disk.with(bytes).is_tight_beside(self.roomiest[node.zone].with(bytes))
    }

    /// Whether the range [fits](Self::fits) on `to`, and that node's zone may have one more of its votes:
    /// that of `from`, or a new one.
    ///
    /// A leaving node can wait, so its vote goes to no zone that would then have more than its own
    /// had. A lost node's may. But of three zones or more, none gets half of the votes, since
    /// commits would then rest on that zone alone. Regions have limits too.
    pub fn has_room(&self, range: RangeIndex, from: Option<NodeIndex>, to: NodeIndex) -> bool {
        if !self.fits(range, to) || !self.region_has_room(range, from, to) {
            return false;
        }
        let voters = &self.ranges[range].voters;
        let zones = || self.zones_of(range);
        let votes = |zone| zones().filter(|other| *other == zone).count();
        let (from, to) = (from.map(|from| &self.nodes[from]), &self.nodes[to]);
        let gained = votes(to.zone_number) + 1;
        if gained == 1 || from.is_some_and(|from| from.zone_number == to.zone_number) {
            return true;
        }
        if from.is_some_and(|it| it.state == NodeState::Leaving && gained > votes(it.zone_number)) {
            return false;
        }
        let serving = self.zones.iter().filter(|zone| !zone.is_empty());
        let own_zones = BTreeSet::from_iter(zones().flatten());
        // A zone with no serving node still has its voter, so it limits how far the range can grow.
        let is_away = |zone: &&u16| {
            !self.nodes.iter().any(|node| node.is_serving() && node.zone_number == Some(**zone))
        };
        let away = own_zones.iter().filter(is_away).map(|_| 1);
        let wanted = voters_for(serving.clone().map(Vec::len).chain(away));
        serving.count().max(own_zones.len()) < 3 || 2 * gained < voters.len().max(wanted)
    }

    pub fn propose(&mut self, range: RangeIndex, kind: ChangeKind, cause: Cause) {
        assert!(!self.ranges[range].taken, "a range takes one change at a time");
        self.apply(range, &kind);
        self.changes
            .push((PlannedChange { range: self.ranges[range].descriptor().id, kind }, cause));
    }

    pub fn propose_move(
        &mut self,
        range: RangeIndex,
        from: Option<NodeIndex>,
        to: Option<NodeIndex>,
        cause: Cause,
    ) {
        let id = |node: NodeIndex| self.nodes[node].id;
        self.propose(range, ChangeKind::Move { from: from.map(id), to: to.map(id) }, cause);
        from.into_iter().chain(to).for_each(|node| self.sort(self.nodes[node].zone));
    }

    /// Whether a fourth voter on `to` would share a zone or a region with one of three that are all apart.
    /// The two would have half of the votes until the fifth came.
    pub fn needs_fifth_at_once(&self, range: RangeIndex, to: NodeIndex) -> bool {
        let voters = &self.ranges[range].voters;
        let zone = self.nodes[to].zone_number;
        let zones = BTreeSet::from_iter(self.zones_of(range));
        let regions = BTreeSet::from_iter(zones.iter().filter_map(|it| self.regions.of(*it)));
        let shares_region = self.regions.of(zone).is_some_and(|it| regions.contains(&it));
        voters.len() == 3
            && ((zones.len() == 3 && zones.contains(&zone))
                || (regions.len() == 3 && shares_region))
    }

    pub fn propose_growth(&mut self, range: RangeIndex, to: [NodeIndex; 2], cause: Cause) {
        self.propose(range, ChangeKind::Grow(to.map(|node| self.nodes[node].id)), cause);
        to.into_iter().for_each(|node| self.sort(self.nodes[node].zone));
    }

    fn add(&mut self, view: &'a RangeView<'a>, idle: f64) {
        let route = &view.status.route;
        let voters = route.descriptor.voters.iter().filter_map(|&id| self.index(id));
        let voters: SmallVec<_> = voters.collect();
        // A new directory leader may write a burst of rows, which is no reason to take its node's
        // leases.
        let is_directory = route.descriptor.id == RangeId::DIRECTORY;
        let load = if is_directory { view.usage.steady() } else { view.usage.smooth };
        let range = Range {
            view,
            // A range with a voter that is not in the view would look short of one.
            taken: voters.len() < route.descriptor.voters.len(),
            is_gathered: false,
            voters,
            leader: route.leader.and_then(|id| self.index(id)),
            bytes: (view.usage.bytes + self.policy.split_bytes / 16_384 + 1) as f64,
            load: load + idle,
        };
        range.voters.iter().for_each(|&voter| self.nodes[voter].bytes += range.bytes);
        if let Some(leader) = range.leader {
            self.nodes[leader].load += range.load;
        }
        self.ranges.push(range);
        if let Some(kind) = view.pending {
            self.apply(self.ranges.len() - 1, kind);
        }
    }

    /// Counts a change as done. The range's report may show it done already.
    fn apply(&mut self, index: RangeIndex, kind: &ChangeKind) {
        self.ranges[index].taken = true;
        match *kind {
            ChangeKind::Split { .. } => {}
            ChangeKind::Merge => self.ranges[index.saturating_sub(1)].taken = true,
            ChangeKind::Move { from, to } => {
                let [from, to] = [from, to].map(|id| self.index(id?));
                let range = &mut self.ranges[index];
                if let Some(at) = range.voters.iter().position(|&voter| Some(voter) == from) {
                    self.nodes[range.voters.remove(at)].add_bytes(-range.bytes);
                }
                let Some(to) = to else { return };
                self.nodes[to].receiving += 1;
                if let Some(leader) = range.leader {
                    self.nodes[leader].sending += 1;
                }
                if !range.voters.contains(&to) {
                    range.voters.push(to);
                    self.nodes[to].add_bytes(range.bytes);
                }
            }
            ChangeKind::Grow(to) => {
                for to in to {
                    self.apply(index, &ChangeKind::Move { from: None, to: Some(to) });
                }
            }
            ChangeKind::Lease(to) => {
                let to = self.index(to);
                for node in self.ranges[index].leader.into_iter().chain(to) {
                    self.nodes[node].lease_transfers += 1;
                }
                self.expect_lease(index, to);
            }
        }
    }

    /// Counts a range's load for `to`, and keeps other changes from the range.
    pub fn expect_lease(&mut self, index: RangeIndex, to: Option<NodeIndex>) {
        let range = &mut self.ranges[index];
        range.taken = true;
        let from = std::mem::replace(&mut range.leader, to);
        for (node, load) in [(from, -range.load), (to, range.load)] {
            let Some(node) = node else { continue };
            self.nodes[node].load += load;
        }
    }

    fn fair_load_per_core(&self) -> f64 {
        let serving = || self.nodes.iter().filter(|node| node.is_serving());
        let best = serving().map(|node| node.suitability).min();
        let serving = || serving().filter(|it| Some(it.suitability) == best).map(|it| it.cores);
        let (cores, largest) = (serving().sum::<f64>().max(1.0), serving().fold(1.0, f64::max));
        // Each round leaves out more of the load that is too much for any one node.
        (0..3).fold(f64::INFINITY, |fair, _| {
            self.ranges.iter().map(|range| range.load.min(fair * largest)).sum::<f64>() / cores
        })
    }

    fn sort(&mut self, zone: usize) {
        self.zones[zone].sort_by(|&a, &b| {
            let (a, b) = (&self.nodes[a], &self.nodes[b]);
            a.is_tight.cmp(&b.is_tight).then(a.bytes.total_cmp(&b.bytes))
        });
    }

    fn find_tight_nodes(&mut self, zone: usize) {
        let disks = self.zones[zone].iter().map(|&node| self.nodes[node].disk);
        self.roomiest[zone] = disks.reduce(Disk::roomier).unwrap_or(Disk::new(None));
        for &node in &self.zones[zone] {
            self.nodes[node].is_tight = self.nodes[node].disk.is_tight_beside(self.roomiest[zone]);
        }
    }
}

/// Whether a node is kept from leases for the time being.
fn is_shunned(suitability: Suitability) -> bool {
    matches!(suitability, Suitability::Slow | Suitability::Probation)
}

fn nodes(view: &View) -> Vec<Node> {
    let staying = view.nodes.iter().filter(|node| node.state <= NodeState::Away);
    let zones: BTreeSet<u16> = staying.filter_map(|node| node.zone).collect();
    let nodes = view.nodes.iter().map(|node| Node {
        id: node.id,
        zone: node.zone.map_or(0, |zone| zones.range(..zone).count() % VOTERS),
        zone_number: node.zone,
        cores: node.cores.max(1).into(),
        state: node.state,
        suitability: node.suitability,
        bytes: 0.0,
        disk: Disk::new(node.room),
        is_tight: false,
        load: 0.0,
        sending: 0,
        receiving: 0,
        lease_transfers: 0,
        is_isolating: false,
    });
    nodes.collect()
}

/// How many bytes or how much load a node or a cell has, and its capacity relative to the others.
#[derive(Clone, Copy, Debug, Default)]
pub struct Share {
    pub amount: f64,
    pub capacity: f64,
}

impl Share {
    pub fn level(self) -> f64 {
        self.amount / self.capacity
    }

    /// Whether `self` is fuller than `other` by more than this fraction of their mean.
    pub fn exceeds(self, other: Self, tolerance: f64) -> bool {
        self.level() - other.level() > tolerance * (self.level() + other.level()) / 2.0
    }

    /// The gain from giving `amount` to `other`: the fall in the sum of squares, less a margin that
    /// keeps noise from making the way back look good as well.
    pub fn gain(self, other: Self, amount: f64, tolerance: f64) -> f64 {
        let from = (self.amount - amount / 2.0) / self.capacity;
        let to = (other.amount + amount / 2.0) / other.capacity;
        amount * (from - to - tolerance * (from + to) / 4.0)
    }
}
