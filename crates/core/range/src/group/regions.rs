//! Has Raft commit in two regions (see `geography.rs`), by the range's commit rule and by this node's table.
//!
//! raft-rs knows one region for each member. While the rule and the table differ, it is told none, so by itself
//! it commits only what every voter has. The group then commits what both allow.

use tally_types::{NodeId, RegionId};

use super::Group;
use crate::{CommitRule, Host, RangeState};

/// raft-rs's *commit groups*: the region of each member that is known to have one.
pub(super) type CommitGroups = Vec<(u64, u64)>;

impl Group {
    /// Tells Raft the members' regions. Raft keeps them from term to term, but gives a new member none. So call
    /// this when the group opens, and after any change of members, of their zones or of the commit rule.
    pub fn review_regions(&mut self, state: &RangeState, Host { geography, .. }: &Host) {
        let (descriptor, rule) = (&state.descriptor, state.commit_rule.as_deref());
        self.is_confined = !geography.are_spread(descriptor.voters.iter().copied())
            || rule.is_some_and(|rule| !rule.are_spread(&descriptor.voters));
        self.rival_groups = None;
        let raft = &mut self.node.raft;
        if rule.is_none() && !geography.commits_in_two_regions() {
            if raft.group_commit() {
                raft.enable_group_commit(false);
            }
            return;
        }
        let groups_by = |region_of: &dyn Fn(NodeId) -> Option<RegionId>| {
            let group = |member: NodeId| Some((member.0.into(), region_of(member)?.0.into()));
            CommitGroups::from_iter(descriptor.members().filter_map(group))
        };
        let groups = match rule {
            Some(rule) => groups_by(&|member| rule.region_of(member)),
            None => groups_by(&|member| geography.region_of(member)),
        };
        let wanted = rule.and_then(|_| CommitRule::next(state, geography));
        let wanted = wanted.map(|wanted| groups_by(&|member| wanted.region_of(member)));
        raft.enable_group_commit(true);
        raft.clear_commit_group();
        match wanted.filter(|wanted| *wanted != groups) {
            Some(wanted) => self.rival_groups = Some([groups, wanted]),
            None => raft.assign_commit_groups(&groups),
        }
        self.commit_by_rivals();
    }

    /// Whether a commit needs two regions, and the voters are not known to be in two.
    pub fn is_confined(&self) -> bool {
        self.is_confined
    }

    /// How much of the log a majority of the present voters is known to hold, in as many regions as a commit
    /// needs. Just after a learner's promotion that can be far less than is committed, since the old voters
    /// committed without it.
    pub fn held_by_majority(&mut self) -> u64 {
        let raft = &mut self.node.raft;
        let Some(rivals) = &self.rival_groups else {
            return raft.mut_prs().maximal_committed_index().0;
        };
        let [by_rule, by_table] = rivals.each_ref().map(|groups| {
            for &(member, group) in groups {
                if let Some(progress) = raft.mut_prs().get_mut(member) {
                    progress.commit_group_id = group;
                }
            }
            let held = raft.mut_prs().maximal_committed_index().0;
            raft.clear_commit_group();
            held
        });
        by_rule.min(by_table)
    }

    /// Commits what both the rule and the table allow, if they differ. Call it whenever a member may hold more.
    pub(super) fn commit_by_rivals(&mut self) {
        if self.rival_groups.is_some() && self.is_leader() {
            let (held, term) = (self.held_by_majority(), self.term());
            self.node.raft.raft_log.maybe_commit(held, term);
        }
    }
}
