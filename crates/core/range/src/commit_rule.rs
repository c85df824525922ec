//! The regions that a range commits in, as agreed in its log.
//!
//! Each node has its own table of regions (see `geography.rs`), and a lost node's may have been any. So tables
//! tell a recovery nothing about what committed without the survivors. A *commit rule* does. It is a table and the
//! members' zones, and once a range has one, every leader commits by it. A leaseholder with another table logs
//! another rule, or none, and that entry commits by the old one.
//!
//! Until then the leader commits only what its own table allows too (see `group/regions.rs`). So a table by which
//! the live voters can commit nothing is never logged, and can be taken back.
//!
//! A leader goes by the rule that it has applied, and a replica can have an entry without knowing that it has
//! committed. So a new rule is logged three times, each once the last has been applied:
//!
//! | [`Stage`] | A log with that entry shows that |
//! |---|---|
//! | `Proposed` | Nothing yet |
//! | `Committed` | The first entry has committed. A replica with this log applies it before it leads |
//! | `Binding` | The second has committed, so every later leader has it |
//!
//! A member that the rule lacks counts in no region. So a leader that has yet to apply its addition is only the
//! stricter for that, and an addition keeps the stage.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tally_types::{Descriptor, NodeId, RegionId, Regions};

use crate::{Geography, RangeState};

/// A table of three regions or more, and the zones of a range's members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRule {
    regions: Regions,
    zones: BTreeMap<NodeId, u16>,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Proposed,
    Committed,
    Binding,
}

impl CommitRule {
    /// The rule that a leaseholder with this `geography` wants after the one in its applied `state`.
    pub(crate) fn next(state: &RangeState, geography: &Geography) -> Option<Self> {
        if !geography.commits_in_two_regions() {
            return None;
        }
        let (last, descriptor) = (state.commit_rule.as_deref(), &state.descriptor);
        let zone_of = |node| geography.zone_of(node).or_else(|| last?.zones.get(&node).copied());
        let zones = descriptor.members().filter_map(|node| Some((node, zone_of(node)?)));
        let (regions, zones) = (geography.regions().clone(), BTreeMap::from_iter(zones));
        // A voter that the first rule lacked could be needed to commit its own addition.
        let mut voters = descriptor.voters.iter().chain(&descriptor.outgoing);
        if last.is_none() && !voters.all(|voter| zones.contains_key(voter)) {
            return None;
        }
        let is_kept = |last: &&Self| {
            last.regions == regions && last.zones.iter().all(|(id, it)| zones.get(id) == Some(it))
        };
        let stage = match last.filter(is_kept).map(|last| last.stage) {
            None => Stage::Proposed,
            Some(Stage::Proposed) => Stage::Committed,
            Some(Stage::Committed | Stage::Binding) => Stage::Binding,
        };
        Some(Self { regions, zones, stage })
    }

    pub(crate) fn has_zone_of(&self, member: NodeId) -> bool {
        self.zones.contains_key(&member)
    }

    pub(crate) fn region_of(&self, member: NodeId) -> Option<RegionId> {
        self.regions.of(*self.zones.get(&member)?)
    }

    pub(crate) fn are_spread(&self, voters: &[NodeId]) -> bool {
        BTreeSet::from_iter(voters.iter().filter_map(|voter| self.region_of(*voter))).len() >= 2
    }

    /// Drops the nodes that have left the range.
    pub(crate) fn keep_members(&mut self, descriptor: &Descriptor) {
        self.zones.retain(|node, _| descriptor.members().any(|member| member == *node));
    }

    /// Whether no leader can commit anything among these `voters` without one that `is_present`.
    /// That holds if all the others share a region, and the voters do not.
    pub fn needs_one_of(&self, voters: &[NodeId], is_present: impl Fn(NodeId) -> bool) -> bool {
        let absent = voters.iter().filter(|voter| !is_present(**voter));
        let regions = BTreeSet::from_iter(absent.map(|voter| self.region_of(*voter)));
        self.stage == Stage::Binding
            && self.are_spread(voters)
            && regions.len() <= 1
            && !regions.contains(&None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VOTERS: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

    /// Each of nodes 1 to `known` is in the zone of its number.
    fn geography(table: &[&[u16]], known: u16) -> Geography {
        let regions = Regions::new(table.iter().map(|zones| zones.to_vec()).collect()).unwrap();
        let mut geography = Geography::new(regions);
        geography.learn((1..=known).map(|node| (NodeId(node), node)));
        geography
    }

    fn range() -> RangeState {
        let [_, state] = RangeState::founding(&VOTERS);
        state
    }

    /// Logs the next rule, and says whether these survivors then have every commit.
    fn log_next(state: &mut RangeState, geography: &Geography, survivors: &[u16]) -> bool {
        state.set_commit_rule(CommitRule::next(state, geography).map(Box::new));
        *state = RangeState::decode(&state.encode()).unwrap();
        let is_present = |node: NodeId| survivors.contains(&node.0);
        state.commit_rule.as_ref().is_some_and(|rule| rule.needs_one_of(&VOTERS, is_present))
    }

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<CommitRule>("commit-rule");
    }

    #[test]
    fn each_new_rule_proves_nothing_until_its_third_entry() {
        let mut state = range();
        for table in [&[&[1, 2, 3][..], &[4], &[5]], &[&[1, 2, 3], &[4, 5], &[6]]] {
            let proofs = [(); 4].map(|()| log_next(&mut state, &geography(table, 5), &[4, 5]));
            assert_eq!(proofs, [false, false, true, true]);
        }
        assert!(log_next(&mut state, &geography(&[&[1, 2, 3], &[4, 5], &[6]], 0), &[4, 5]));
        assert!(!log_next(&mut state, &geography(&[&[1, 2, 3], &[4, 5]], 5), &[4, 5]));
    }

    #[test]
    fn the_absent_voters_must_share_a_region_that_cannot_commit_alone() {
        let is_proof = |table: &[&[u16]], known, survivors: &[u16]| {
            let mut state = range();
            (0..3).any(|_| log_next(&mut state, &geography(table, known), survivors))
        };
        assert!(is_proof(&[&[1, 2, 3, 4], &[5], &[6]], 5, &[5]));
        assert!(!is_proof(&[&[1, 2, 3, 4], &[5], &[6]], 4, &[5]));
        assert!(!is_proof(&[&[1, 2, 3], &[4], &[5]], 5, &[5]));
        assert!(!is_proof(&[&[1, 2, 3, 4, 5], &[6], &[7]], 5, &[4, 5]));
        assert!(!is_proof(&[&[4], &[5], &[6]], 5, &[4, 5]));
    }
}
