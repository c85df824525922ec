//! Hands out rounds of placement, one at a time, and starts the changes that they propose.

use std::{mem, time::Duration};

use tally_types::{Route, Uptime};

use super::DirectoryLeader;
use crate::{
    change_queue::{ChangeQueue, MovesUnderWay, Proposal},
    placement::{Freedom, NodeState, NodeView},
    round::{News, Placed, PlacementRound},
    store::Fact,
};

/// Rounds are at least this far apart for each range, which holds placement to a third of a core.
const PERIOD_PER_RANGE: Duration = Duration::from_micros(10);
/// Once nothing has happened for this many periods, placement runs only once in as many.
const IDLE_PERIODS: u32 = 10;

impl<C: Copy> DirectoryLeader<C> {
    /// A round of placement to run, on any thread. There is no other until [`Self::placed`] has its result.
    pub fn take_round(&mut self) -> Option<Box<PlacementRound>> {
        self.round.take()
    }

    /// Takes the result of a round.
    pub fn placed(&mut self, now: Uptime, placed: Placed) {
        if placed.directory_leader != self.began {
            return;
        }
        if let Some(zone) = placed.anchor_zone
            && self.anchor_zone.replace(zone) != Some(zone)
        {
            self.store.put(Fact::AnchorZone(zone));
        }
        if !placed.proposals.is_empty() {
            self.active_at = now;
        }
        (self.placed_ranges, self.spread) = (Some(placed.ranges), placed.spread);
        self.queue = ChangeQueue::new(placed.proposals);
        self.start_queued(now);
    }

    /// Takes whatever is new in a route.
    pub(super) fn learn(&mut self, now: Uptime, route: Route) {
        self.range_table.learn(now, &route);
        self.tell_placement(now, News::Route(route));
    }

    pub(super) fn tell_placement(&mut self, now: Uptime, news: News) {
        if self.policy.automatic {
            self.news.push((now, news));
        }
    }

    /// Prepares a round, if one is due.
    pub(super) fn begin_round(&mut self, now: Uptime) {
        let elapsed = now - self.planned_at;
        let idle = self.policy.period * IDLE_PERIODS;
        let period = if now - self.active_at > idle { idle } else { self.policy.period };
        let period = period.max(PERIOD_PER_RANGE * self.range_table.len() as u32);
        let is_due = self.policy.automatic && elapsed >= period;
        let Some(ranges) = self.placed_ranges.take_if(|_| is_due) else { return };
        self.planned_at = now;
        let is_warm = self.loader.is_done() && now >= self.began + self.policy.warm_up;
        let nodes = is_warm.then(|| self.review_nodes(now));
        let is_redealing = self.review_redealing(now, nodes.as_deref().unwrap_or_default());
        let manual = self.manual_until.keys().map(|range| (*range, Freedom::Manual));
        let failed = self.backoffs.keys().map(|range| (*range, Freedom::Stuck));
        self.round = Some(Box::new(PlacementRound {
            directory_leader: self.began,
            policy: self.policy.clone(),
            now,
            elapsed,
            ranges,
            news: mem::take(&mut self.news),
            nodes,
            regions: self.region_limits(now),
            anchor_zone: self.anchor_zone,
            is_redealing,
            pending: self.jobs.iter().map(|(range, job)| (*range, job.kind.clone())).collect(),
            restricted: manual.chain(failed).collect(),
        }));
    }

    fn review_nodes(&mut self, now: Uptime) -> Vec<NodeView> {
        self.absences.review(now, &self.policy, &self.node_table, &mut self.store);
        let nodes = self.node_table.iter().map(|(id, node)| NodeView {
            id,
            zone: node.member.as_ref().map(|member| member.zone),
            cores: node.member.as_ref().map_or(1, |member| member.cores),
            state: self.absences.state(now, &self.policy, id, node),
            suitability: self.verdicts.of(id).unwrap_or_default(),
            room: node.room(),
        });
        nodes.collect()
    }

    /// Whether a node has lately waited for its first replica or to lose its last, or the moves have not paused
    /// since.
    fn review_redealing(&mut self, now: Uptime, nodes: &[NodeView]) -> bool {
        let is_changing = |node: &NodeView| match self.range_table.holding(node.id).replicas {
            0 => node.state <= NodeState::Unfit,
            _ => node.state >= NodeState::Leaving,
        };
        let has_moves = || self.jobs.values().any(|job| !job.kind.targets().is_empty());
        if nodes.iter().any(is_changing) {
            self.redealing_until = now + self.policy.hold;
        } else if now < self.redealing_until && has_moves() {
            self.redealing_until = self.redealing_until.max(now + self.policy.rest);
        }
        now < self.redealing_until
    }

    /// Starts the planned changes for which their nodes have room.
    pub(super) fn start_queued(&mut self, now: Uptime) {
        if !self.queue.is_due() {
            return;
        }
        let mut under_way = MovesUnderWay::default();
        self.jobs.values().for_each(|job| under_way.add(job.sender, &job.kind));
        for proposal in self.queue.take(under_way, self.policy.moves_per_node) {
            if self.still_holds(now, &proposal) {
                self.start(now, proposal.change, proposal.cause, None);
            }
        }
    }

    /// Whether a range, and the nodes that it is to move to, are as placement knew them.
    fn still_holds(&self, now: Uptime, proposal: &Proposal) -> bool {
        let range = proposal.change.range;
        self.range_table
            .get(range)
            .is_some_and(|it| it.descriptor().generation == proposal.generation)
            && (proposal.is_manual || !self.manual_until.contains_key(&range))
            && !self.backoffs.contains_key(&range)
            && proposal
                .change
                .kind
                .targets()
                .iter()
                .all(|to| self.node_table.takes_replicas(now, *to))
    }
}
