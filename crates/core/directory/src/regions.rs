//! How many of a range's votes one region may have.
//!
//! | The table has | A region may have | So that |
//! |---|---|---|
//! | Three regions or more | Under half of the votes | The range serves without any one region |
//! | The same, if this region has most of the zones | All but two of five | It serves without any other |
//! | Two regions | All but one | No range is confined to one region if a third is declared |
//!
//! These limits are for availability and speed. That a commit is in two regions is ensured by each range itself.

use std::collections::BTreeMap;

use tally_types::{RegionId, Regions, Uptime};

use crate::{node_table::NodeTable, placement::VOTERS, range_table::RangeTable};

/// A node's zone. That of a founder that has never reported is unknown.
type Zone = Option<u16>;

/// The limits that follow from the directory leader's table of regions. The default allows everything.
#[derive(Clone, Debug, Default)]
pub struct RegionLimits {
    table: Regions,
    /// Some node reports another table.
    is_disputed: bool,
}

impl RegionLimits {
    pub(crate) fn new(table: &Regions, nodes: &NodeTable, now: Uptime) -> Self {
        let mut reports = nodes.iter().filter_map(|(_, node)| node.health(now));
        Self { table: table.clone(), is_disputed: reports.any(|it| it.setup.regions != *table) }
    }

    pub(crate) fn of(&self, zone: Zone) -> Option<RegionId> {
        self.table.of(zone?)
    }

    /// Why no vote may enter a zone from another, if none may.
    pub(crate) fn objection_to(&self, zone: Zone) -> Option<&'static str> {
        if self.is_disputed {
            return Some("no vote changes zones while nodes differ in their setting `regions`");
        }
        let is_unplaced = self.table.count() > 1 && self.of(zone).is_none();
        is_unplaced.then_some("the node's region is unknown")
    }

    /// The most votes that a region may have, of `all`.
    fn max_votes(&self, region: RegionId, all: usize) -> usize {
        let zones: usize = self.table.lists().iter().map(Vec::len).sum();
        let minority = all.saturating_sub(1) / 2;
        match self.table.count() {
            1 => usize::MAX,
            2 => all.saturating_sub(1),
            _ if 2 * self.table.zones_of(region).len() > zones => {
                minority.max(all.saturating_sub(2))
            }
            _ => minority,
        }
    }

    /// The region that would have too many of a range's votes, if zone `to` got the vote of zone `from`, or
    /// a new one. `voters` are the zones of its voters. One whose zone is unknown may be in any region.
    pub(crate) fn overfilled_by(
        &self,
        voters: impl ExactSizeIterator<Item = Zone>,
        from: Option<Zone>,
        to: Zone,
    ) -> Option<RegionId> {
        let region = self.of(to).filter(|region| Some(*region) != self.of(from.flatten()))?;
        let all = if from.is_some() { voters.len() } else { VOTERS };
        let may_be_inside = |zone: &Zone| zone.is_none() || self.of(*zone) == Some(region);
        let votes = voters.filter(may_be_inside).count() + 1
            - usize::from(from.as_ref().is_some_and(may_be_inside));
        (votes > self.max_votes(region, all)).then_some(region)
    }

    /// The region that has a majority which it should not have, or would have once the range is down to five
    /// voters, and its votes.
    pub(crate) fn dominant(
        &self,
        voters: impl ExactSizeIterator<Item = Zone>,
    ) -> Option<(RegionId, usize)> {
        let all = voters.len().min(VOTERS);
        self.over_limit(voters).filter(|(_, votes)| 2 * votes > all)
    }

    /// The same, but also a region with just half. Only a fifth voter, and no move, mends that.
    fn over_limit(&self, voters: impl ExactSizeIterator<Item = Zone>) -> Option<(RegionId, usize)> {
        if self.table.count() == 1 {
            return None;
        }
        let (all, mut votes) = (voters.len().min(VOTERS), BTreeMap::<RegionId, usize>::new());
        voters.filter_map(|zone| self.of(zone)).for_each(|it| *votes.entry(it).or_default() += 1);
        let fullest = votes.into_iter().max_by_key(|(_, votes)| *votes);
        fullest.filter(|&(region, votes)| votes > self.max_votes(region, all))
    }

    /// Names a region for an operator.
    pub(crate) fn describe(&self, region: RegionId) -> String {
        let zones = Vec::from_iter(self.table.zones_of(region).iter().map(u16::to_string));
        let noun = if zones.len() == 1 { "zone" } else { "zones" };
        format!("the region of {noun} {}", zones.join(", "))
    }

    /// What to tell an operator if a region has too many votes of some range. It names the worst.
    pub(crate) fn advice(&self, nodes: &NodeTable, ranges: &RangeTable) -> Option<String> {
        let crowded = Vec::from_iter(ranges.iter().filter_map(|entry| {
            let (id, voters) = (entry.descriptor().id, &entry.descriptor().voters);
            let (region, votes) = self.over_limit(voters.iter().map(|it| nodes.zone_of(*it)))?;
            Some((id, region, votes, voters.len()))
        }));
        let &(id, region, votes, all) =
            crowded.iter().rev().min_by_key(|(.., votes, all)| all - votes)?;
        let consequence = match (self.table.commit_in_two(), votes == all) {
            (true, true) => "takes no writes",
            (true, false) if 2 * votes == all => "stops if that region is lost",
            (true, false) => "stops if that region is lost, or if its other voters are",
            (false, _) => "has no replica in the other",
        };
        Some(format!(
            "Range {id} has {votes} of its {all} votes in {}, and so {consequence}. Placement mends that \
             once another region has a node for it. Ranges with too many votes in one region: {}.",
            self.describe(region),
            crowded.len()
        ))
    }
}
