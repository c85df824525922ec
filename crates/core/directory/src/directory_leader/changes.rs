//! Asks ranges for the changes that operators and placement want: one change to a range at a time.

use std::time::Duration;

use tally_types::{Duty, Failure, NodeId, Order, RangeId, Request, Reshape, Response, Uptime};

use super::{DirectoryLeader, Job, Purpose};
use crate::{
    node_table::REPORT_TTL,
    placement::{self, ChangeKind, Freedom, NodeState, NodeView, PlannedChange, RangeView, View},
    range_table::RangeEntry,
    store::Slot,
};

/// Placement runs on the node's one thread, so the more ranges there are, the less often it runs.
const PERIOD_PER_RANGE: Duration = Duration::from_micros(50);
/// Once nothing has happened for this many periods, placement runs only once in as many.
const IDLE_PERIODS: u32 = 10;
/// A node whose last report is older than this counts as unfit. A node that has just died loses its
/// leases, and so looks like the best place for more. One missed report is therefore enough.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(1250);

impl<C: Copy> DirectoryLeader<C> {
    pub(super) fn run_orders(&mut self, now: Uptime) {
        if self.orders.is_empty() {
            return;
        }
        if self.is_informed(now) {
            for (order, change) in self.orders.due(now, &self.range_table, &self.node_table) {
                self.start(now, change, Some(order));
            }
            self.record_duties(now);
        }
        for done in self.orders.close(now, &self.range_table, &mut self.replies) {
            if let Order::Move { range, .. } | Order::Lease { range, .. } = done {
                self.mark_manual(now, range);
            }
        }
    }

    fn record_duties(&mut self, now: Uptime) {
        for (node, duty) in self.orders.running_duties() {
            if self.store.is_saved(Slot::Duty(node)) {
                self.orders.finished(now, &Order::Assign(node, duty), None);
            }
        }
        for (node, duty, id) in self.orders.due_duties(now, &self.node_table) {
            let order = Order::Assign(node, duty);
            if let Err(conflict) = self.node_table.take_order(node, duty, id.as_ref()) {
                self.orders.finished(now, &order, Some(conflict.into()));
                continue;
            }
            // A repeat waits for the row too, since the first copy's write may have yet to land.
            self.store.force_put(self.fact_of_duty(node));
            self.orders.started(&order);
        }
    }

    pub(super) fn judge_nodes(&mut self, now: Uptime) {
        if now - self.judged_at >= self.policy.period && self.is_informed(now) {
            self.judged_at = now;
            if self.verdicts.review(&self.policy, &self.node_table, now) {
                self.active_at = now;
            }
        }
    }

    pub(super) fn place(&mut self, now: Uptime) {
        let elapsed = now - self.planned_at;
        let idle = self.policy.period * IDLE_PERIODS;
        let period = if now - self.active_at > idle { idle } else { self.policy.period };
        if elapsed < period.max(PERIOD_PER_RANGE * self.range_table.len() as u32) {
            return;
        }
        self.planned_at = now;
        self.range_table.age(elapsed, self.policy.merge_after);
        let is_warm = self.loader.is_done() && now >= self.began + self.policy.warm_up;
        if self.policy.automatic && is_warm {
            for change in placement::plan(&self.policy, &self.view(now)) {
                self.active_at = now;
                self.start(now, change, None);
            }
        }
    }

    /// Asks a range for a change, unless it is busy with another or no range id is at hand.
    fn start(
        &mut self,
        now: Uptime,
        PlannedChange { range, kind }: PlannedChange,
        order: Option<Order>,
    ) {
        if self.jobs.contains_key(&range) {
            return;
        }
        let Some(entry) = self.range_table.get(range) else { return };
        let start = entry.descriptor().span.start.clone();
        let (position, change) = match kind.clone() {
            // Each try has its own id, since an earlier one may have used its id after all.
            ChangeKind::Split { at, pinned } => {
                match self.ids.take(self.range_table.highest_id()) {
                    Some(id) => (at, Reshape::Split { id, pinned }),
                    None => return,
                }
            }
            ChangeKind::Merge => (start, Reshape::Merge { range, ordered: order.is_some() }),
            ChangeKind::Move { from, to } => (start, Reshape::Move { range, from, to }),
            ChangeKind::Grow(to) => (start, Reshape::Grow { range, to }),
            ChangeKind::Lease(to) => (start, Reshape::Lease { range, to }),
        };
        tracing::debug!(%range, step = ?kind, ordered = order.is_some(), "reshaping");
        self.send(Purpose::Reshape(range), Request::Reshape { position, change: Box::new(change) });
        if let Some(order) = &order {
            self.orders.started(order);
            if matches!(kind, ChangeKind::Move { .. } | ChangeKind::Lease(_)) {
                self.mark_manual(now, range);
            }
        }
        self.jobs.insert(range, Job { kind, order });
    }

    pub(super) fn reshaped(&mut self, now: Uptime, id: RangeId, result: Result<Response, Failure>) {
        let Some(job) = self.jobs.remove(&id) else { return };
        if result == Err(Failure::OutcomeUnknown)
            && job.order.is_none()
            && self.is_sending_snapshot(now, id, &job.kind)
        {
            // Ask again at once. If it were left for placement to find, the move would go uncounted
            // for a round.
            return self.start(now, PlannedChange { range: id, kind: job.kind }, None);
        }
        match &result {
            Ok(Response::Routes(routes)) => {
                routes.iter().for_each(|route| self.range_table.learn(now, route));
            }
            Ok(_) => {}
            Err(failure) => {
                tracing::info!(range = %id, step = ?job.kind, %failure, "a change did not finish");
                let is_permanent = matches!(failure, Failure::Invalid(_));
                let pause = if is_permanent { self.policy.rest } else { self.policy.period };
                self.backoffs.insert(id, now + pause);
            }
        }
        match job.order {
            Some(order @ Order::Merge(_)) if job.kind != ChangeKind::Merge && result.is_ok() => {
                self.orders.stepped(now, &order);
            }
            Some(order) => self.orders.finished(now, &order, result.err()),
            None => {}
        }
    }

    /// Whether `kind` is a move whose learners have been added, and are alive.
    fn is_sending_snapshot(&self, now: Uptime, range: RangeId, kind: &ChangeKind) -> bool {
        let is_learning = |to: &NodeId| {
            self.range_table.get(range).is_some_and(|it| it.descriptor().learners.contains(to))
                && self.node_table.get(*to).is_some_and(|node| {
                    node.health_if_working(now).is_some() && node.duty == Duty::Serve
                })
        };
        !kind.targets().is_empty() && kind.targets().iter().all(is_learning)
    }

    fn view(&self, now: Uptime) -> View<'_> {
        let nodes = self.node_table.iter().map(|(id, node)| {
            let silence = now - node.worked_at.unwrap_or(self.began);
            let state = match node.health_if_working(now) {
                None if silence >= self.policy.repair_after => NodeState::Lost,
                _ if node.duty == Duty::Decommission => NodeState::Leaving,
                None => NodeState::Silent,
                Some(health) if !health.broken_links.is_empty() => NodeState::Unfit,
                Some(_) if silence > MAX_REPORT_DELAY => NodeState::Unfit,
                Some(health) if health.is_overloaded => NodeState::Overloaded,
                Some(health) if health.fit => NodeState::Fit,
                Some(_) => NodeState::Unfit,
            };
            let zone = node.member.as_ref().map(|member| member.zone);
            let cores = node.member.as_ref().map_or(1, |member| member.cores);
            let suitability = self.verdicts.of(id).unwrap_or_default();
            NodeView { id, zone, cores, state, suitability }
        });
        let ranges = self.range_table.iter().map(|entry| RangeView {
            status: &entry.status,
            usage: entry.usage,
            hot_key: entry.hot_key.as_ref().map(|(key, _)| key),
            pending: self.jobs.get(&entry.descriptor().id).map(|job| &job.kind),
            freedom: self.freedom(now, entry),
            age: now - entry.split_at,
        });
        View { nodes: nodes.collect(), ranges: ranges.collect() }
    }

    fn freedom(&self, now: Uptime, entry: &RangeEntry) -> Freedom {
        let id = &entry.descriptor().id;
        let is_recent = |at: Option<Uptime>| at.is_some_and(|at| now < at + self.policy.rest);
        if entry.reported.is_none_or(|at| now - at > REPORT_TTL) || self.backoffs.contains_key(id) {
            Freedom::Stuck
        } else if self.manual_until.contains_key(id) {
            Freedom::Manual
        } else if is_recent(entry.moved_at) {
            Freedom::JustMoved
        } else if is_recent(entry.lease_moved_at) {
            Freedom::LeaseJustMoved
        } else {
            Freedom::Free
        }
    }
}
