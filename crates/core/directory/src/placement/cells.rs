//! Infers the cells (copysets) from where the replicas are, and finds a node for a replica that
//! needs one.

use std::cmp::Reverse;

use super::projection::{NodeIndex, Projection, RangeIndex, VOTERS};

/// A node that already has guests from a cell is preferred until it is this much fuller.
const EXISTING_HOST_BIAS: f64 = 1.1;

/// A zone can have the anchors if it has a voter of this many ranges, as a fraction of those in the zone
/// that has most.
const MIN_ANCHOR_COVERAGE: f64 = 0.95;

/// An index into [`Cells::all`].
pub type CellIndex = usize;

#[derive(Debug)]
pub struct Cell {
    /// The anchor first, then at most one node from each other zone.
    pub members: Vec<NodeIndex>,
    /// The ranges whose home is this cell.
    pub ranges: Vec<RangeIndex>,
    /// The nodes outside the cell that hold guest replicas of those ranges.
    hosts: Vec<NodeIndex>,
}

impl Cell {
    pub fn anchor(&self) -> NodeIndex {
        self.members[0]
    }
}

#[derive(Debug, Default)]
pub struct Cells {
    /// Empty if there are under three zones, since a range could then be at home in two cells.
    pub all: Vec<Cell>,
    pub anchor_zone: usize,
    /// By range. A range with no voter in the anchors' zone has no home.
    homes: Vec<Option<CellIndex>>,
}

impl Cells {
    /// `incumbent` is the number of the zone that has had the anchors so far.
    pub fn find(cluster: &Projection, incumbent: Option<u16>) -> Self {
        let mut zones: [Vec<NodeIndex>; VOTERS] = Default::default();
        for (index, node) in cluster.nodes.iter().enumerate().filter(|(_, node)| node.is_staying())
        {
            zones[node.zone].push(index);
        }
        let mut cells = Self { homes: vec![None; cluster.ranges.len()], ..Self::default() };
        if zones.iter().filter(|zone| !zone.is_empty()).count() < 3 {
            return cells;
        }
        cells.anchor_zone = choose_anchor_zone(cluster, &zones, incumbent);
        let mut anchored = vec![None; cluster.nodes.len()];
        for anchor in std::mem::take(&mut zones[cells.anchor_zone]) {
            anchored[anchor] = Some(cells.all.len());
            cells.all.push(Cell { members: vec![anchor], ranges: Vec::new(), hosts: Vec::new() });
        }

        let mut shared = vec![vec![0; cluster.nodes.len()]; cells.all.len()];
        for range in &cluster.ranges {
            // A range on two anchors would count for the cell that is not its home too. By following
            // its home's members, it could then make them change cells.
            let mut anchors = range.voters.iter().filter_map(|&voter| anchored[voter]);
            if let (Some(cell), None) = (anchors.next(), anchors.next()) {
                range.voters.iter().for_each(|&voter| shared[cell][voter] += 1);
            }
        }
        zones.iter().for_each(|zone| cells.assign_zone(zone, &shared));
        (0..cluster.ranges.len()).for_each(|range| cells.find_home(cluster, range, &anchored));
        cells
    }

    pub fn home(&self, range: RangeIndex) -> Option<&Cell> {
        Some(&self.all[self.homes[range]?])
    }

    /// The voters of a range that are not members of its cell.
    pub fn guests(
        &self,
        cluster: &Projection,
        range: RangeIndex,
    ) -> impl Iterator<Item = NodeIndex> {
        let members = self.home(range).map_or(&[][..], |cell| &cell.members);
        cluster.ranges[range].voters.iter().copied().filter(|voter| !members.contains(voter))
    }

    /// The members of a range's cell that could hold it, and do not.
    pub fn absent(
        &self,
        cluster: &Projection,
        range: RangeIndex,
    ) -> impl Iterator<Item = NodeIndex> {
        let members = self.home(range).map_or(&[][..], |cell| &cell.members);
        members.iter().copied().filter(move |member| {
            // Of more than five zones, a cell may have three in one region.
            let mut sources = self.guests(cluster, range).map(Some).chain([None]);
            !cluster.ranges[range].voters.contains(member)
                && cluster.nodes[*member].is_serving()
                && cluster.fits(range, *member)
                && sources.any(|from| cluster.region_has_room(range, from, *member))
        })
    }

    /// The node that should take a range's replica from `from`, or take a new replica, if that node
    /// is free to.
    ///
    /// The zone comes first: a range waits for a busy node rather than crowd another zone.
    pub fn host(
        &self,
        cluster: &Projection,
        range: RangeIndex,
        from: Option<NodeIndex>,
    ) -> Option<NodeIndex> {
        let is_new = |node: &NodeIndex| {
            !cluster.ranges[range].voters.contains(node) && cluster.has_room(range, from, *node)
        };
        let voters_by_zone = cluster.voters_by_zone(range, from);
        // A voter that could stay is not moved to a more crowded zone.
        let could_stay = from.filter(|&from| !cluster.must_go(range, from));
        let zones = (0..VOTERS).filter(|&zone| cluster.zones[zone].iter().any(is_new));
        let least = zones
            .chain(could_stay.map(|from| cluster.nodes[from].zone))
            .map(|zone| voters_by_zone[zone])
            .min()?;
        let is_apart = |node: &NodeIndex| voters_by_zone[cluster.nodes[*node].zone] == least;
        let is_open = |node: &NodeIndex| is_new(node) && cluster.can_receive(*node);

        if let Some(member) = self.absent(cluster, range).filter(is_new).find(is_apart) {
            return Some(member).filter(is_open);
        }
        let hosts = self.home(range).map_or(&[][..], |cell| &cell.hosts);
        let existing = hosts.iter().copied().filter(|node| is_apart(node) && is_open(node));
        let emptiest = cluster.zones.iter().filter(|zone| zone.first().is_some_and(is_apart));
        let emptiest = emptiest.filter_map(|zone| zone.iter().copied().find(is_open));
        let existing = existing.map(|node| (node, cluster.nodes[node].bytes / EXISTING_HOST_BIAS));
        let candidates = existing.chain(emptiest.map(|node| (node, cluster.nodes[node].bytes)));
        let is_tight = |node: NodeIndex| cluster.nodes[node].is_tight;
        let best =
            candidates.min_by(|a, b| is_tight(a.0).cmp(&is_tight(b.0)).then(a.1.total_cmp(&b.1)));
        best.map(|(node, _)| node)
    }

    /// Notes that `node` has a replica of `range`, or is about to.
    pub fn add_host(&mut self, range: RangeIndex, node: NodeIndex) {
        let Some(cell) = self.homes[range].map(|cell| &mut self.all[cell]) else { return };
        if !cell.members.contains(&node) && !cell.hosts.contains(&node) {
            cell.hosts.push(node);
        }
    }

    /// Gives each node of one zone a cell, beginning with the pairs that share the most ranges.
    fn assign_zone(&mut self, zone: &[NodeIndex], shared: &[Vec<u32>]) {
        let mut pairs = Vec::new();
        for (cell, counts) in shared.iter().enumerate() {
            let slots = zone.iter().enumerate().filter(|(_, node)| counts[**node] > 0);
            pairs.extend(slots.map(|(slot, &node)| (Reverse(counts[node]), cell, slot)));
        }
        pairs.sort_unstable();
        let mut is_full = vec![false; self.all.len()];
        let mut waiting: Vec<_> = zone.iter().copied().map(Some).collect();
        for (_, cell, slot) in pairs {
            if !is_full[cell]
                && let Some(node) = waiting[slot].take()
            {
                self.all[cell].members.push(node);
                is_full[cell] = true;
            }
        }
        let vacant = self.all.iter_mut().zip(is_full).filter(|(_, is_full)| !is_full);
        for ((cell, _), node) in vacant.zip(waiting.into_iter().flatten()) {
            cell.members.push(node);
        }
    }

    /// Finds a range's home. A range with replicas on two anchors belongs to the cell that it fits
    /// better. A tie must not go by the cells' sizes: those change as other ranges move, and would
    /// drag this range's weight after them.
    fn find_home(
        &mut self,
        cluster: &Projection,
        range: RangeIndex,
        anchored: &[Option<CellIndex>],
    ) {
        let voters = &cluster.ranges[range].voters;
        let misfit = |&cell: &CellIndex| {
            let members = &self.all[cell].members;
            let absent = members.iter().filter(|member| !voters.contains(member)).count();
            (absent, cell)
        };
        self.homes[range] = voters.iter().filter_map(|&voter| anchored[voter]).min_by_key(misfit);
        if let Some(home) = self.homes[range] {
            self.all[home].ranges.push(range);
            voters.iter().for_each(|&voter| self.add_host(range, voter));
        }
    }
}

/// The largest of the zones that have nearly every range, and of several the incumbent.
///
/// A range that gets its first voter in the anchors' zone takes that node's cell for its home, and its
/// other replicas follow. So a zone that is being filled must not have the anchors. Nor may they change
/// zones for no reason, since each guest in the new zone would become its range's anchor.
fn choose_anchor_zone(
    cluster: &Projection,
    zones: &[Vec<NodeIndex>; VOTERS],
    incumbent: Option<u16>,
) -> usize {
    let mut coverage = [0.0; VOTERS];
    for range in 0..cluster.ranges.len() {
        for (ranges, voters) in coverage.iter_mut().zip(cluster.voters_by_zone(range, None)) {
            *ranges += f64::from(voters > 0);
        }
    }
    let enough = coverage.into_iter().fold(0.0, f64::max) * MIN_ANCHOR_COVERAGE;
    let rank = |&zone: &usize| {
        let mut numbers = zones[zone].iter().filter_map(|&node| cluster.nodes[node].zone_number);
        let is_incumbent = numbers.any(|number| Some(number) == incumbent);
        Reverse((coverage[zone] >= enough, zones[zone].len(), is_incumbent))
    };
    (0..VOTERS).min_by_key(rank).unwrap_or(0)
}
