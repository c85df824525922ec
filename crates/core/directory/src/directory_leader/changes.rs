//! Asks ranges for the changes that operators and placement want: one change to a range at a time.

use tally_types::{Failure, NodeId, Order, RangeId, Request, Reshape, Response, Uptime};

use super::{DirectoryLeader, Job, Purpose};
use crate::{
    placement::{Cause, ChangeKind, PlannedChange},
    store::Slot,
};

impl<C: Copy> DirectoryLeader<C> {
    pub(super) fn run_orders(&mut self, now: Uptime) {
        if self.orders.is_empty() {
            return;
        }
        if self.is_informed(now) {
            let regions = self.region_limits(now);
            for (order, change) in
                self.orders.due(now, &self.range_table, &self.node_table, &regions, self.spread)
            {
                self.start(now, change, Cause::Order, Some(order));
            }
            self.record_duties(now);
        }
        let mut results = Vec::new();
        for done in self.orders.close(now, &self.range_table, &mut results) {
            if let Order::Move { range, .. } | Order::Lease { range, .. } = done {
                self.mark_manual(now, range);
            }
        }
        results.into_iter().for_each(|(operator, result)| self.answer_order(operator, result));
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

    /// Asks a range for a change, unless it is busy with another or no range id is at hand.
    pub(super) fn start(
        &mut self,
        now: Uptime,
        PlannedChange { range, kind }: PlannedChange,
        cause: Cause,
        order: Option<Order>,
    ) {
        if self.jobs.contains_key(&range) {
            return;
        }
        let Some(entry) = self.range_table.get(range) else { return };
        let (start, sender) = (entry.descriptor().span.start.clone(), entry.status.route.leader);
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
        tracing::debug!(%range, step = ?kind, ?cause, "reshaping");
        self.causes.push(cause);
        self.send(Purpose::Reshape(range), Request::Reshape { position, change: Box::new(change) });
        if let Some(order) = &order {
            self.orders.started(order);
            if matches!(kind, ChangeKind::Move { .. } | ChangeKind::Lease(_)) {
                self.mark_manual(now, range);
            }
        }
        self.jobs.insert(range, Job { kind, sender, order });
    }

    pub(super) fn reshaped(&mut self, now: Uptime, id: RangeId, result: Result<Response, Failure>) {
        let Some(job) = self.jobs.remove(&id) else { return };
        self.queue.note_change_ended();
        if result == Err(Failure::OutcomeUnknown)
            && job.order.is_none()
            && self.is_sending_snapshot(now, id, &job.kind)
        {
            // Ask again at once. If it were left for placement to find, the move would go uncounted
            // for a round.
            let change = PlannedChange { range: id, kind: job.kind };
            return self.start(now, change, Cause::MoveResumed, None);
        }
        match &result {
            Ok(Response::Routes(routes)) => {
                routes.iter().for_each(|route| self.learn(now, route.clone()));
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
                && self.node_table.takes_replicas(now, *to)
        };
        !kind.targets().is_empty() && kind.targets().iter().all(is_learning)
    }
}
