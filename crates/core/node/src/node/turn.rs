//! A *turn*: the order in which the node acts on the inputs that it has been handed, and what it then has its driver do.
//! [`Cadence`](crate::cadence::Cadence) says when the next turn comes.

use std::mem;

use tally_range::Actions;
use tally_types::{Now, Uptime, testhooks::reached};

use super::Node;
use crate::{LogBatch, Output, net::outbox::Outgoing};

impl Node {
    /// Returns the log batch that peers wait for, if the turn will be long, so that the batch is synced meanwhile. A driver
    /// may call this between a turn's inputs and its poll. It must treat the batch as an [`Output::log`].
    pub fn poll_log(&mut self) -> Option<LogBatch> {
        if self.halt().is_some() || !self.cadence.has_long_turns() {
            return None;
        }
        self.advance_replicas();
        if self.halt().is_some() || !self.log.is_urgent() {
            return None;
        }
        reached("sync begun early");
        self.guard.log_blocks(&mut self.host);
        let (filling, now) = (&mut self.host.out.log, self.host.uptime);
        let mut batch = self.log.cut(filling, false, &mut self.cadence, now)?;
        self.guard.identity.count_sync(&mut batch);
        Some(batch)
    }

    /// Does what the inputs and the time call for, and returns what the driver must do.
    pub fn poll(&mut self, now: Now) -> Output {
        if self.halt().is_some() {
            return Output::default();
        }
        self.set_time(now);
        self.cadence.begin_turn(now.uptime, self.host.clock);
        let spare_until = self.turn_began.take().unwrap_or(now.uptime) + self.cadence.short_turn();
        self.finish_batches(Uptime::ZERO);
        let is_tick = self.run_timers();
        for peer in self.links.take_rerouted() {
            self.router.resend(now.uptime, peer);
            self.interrupt_relayed_calls(peer);
        }
        self.take_relayed_lists();
        self.admit_queued_calls();
        self.release_calls();
        for range in self.host.checks.take_answered() {
            self.replicas.touch(range);
        }
        self.work(spare_until);
        if self.propose() {
            self.work(spare_until);
        }
        if now.uptime >= self.engine.due_at(self.host.out.engine.is_hurried()) {
            let is_due = self.engine.due_ranges(self.replicas.len(), now.uptime);
            self.engine.cut_applied(is_due, &mut self.replicas, &mut self.host);
        }
        self.end_turn(now, is_tick)
    }

    /// Gathers what the turn has made.
    fn end_turn(&mut self, now: Now, is_tick: bool) -> Output {
        // Nothing would wake the node for these.
        let Actions { effects, retries, runnable, .. } = &self.host.out;
        assert!(effects.is_empty(), "a turn carries out every effect");
        assert!(retries.is_empty(), "a turn dispatches every call that was withdrawn");
        assert!(runnable.is_empty(), "a turn starts a batch for every tenure that can have one");
        self.guard.log_blocks(&mut self.host);
        self.send_raft_messages();
        for (peer, ask) in self.host.checks.begin_round(self.host.id, now.uptime) {
            self.outbox.to(peer).checks.push(ask);
        }
        self.review_load();
        self.relay.send_parcels(now.uptime, &mut self.outbox);
        let Outgoing { mut frames, replies, bytes_read } =
            self.outbox.take(now.uptime, self.cadence.horizon());
        let mut log = self.log.cut(&mut self.host.out.log, is_tick, &mut self.cadence, now.uptime);
        let writes = (log.as_mut(), &mut self.engine.ready[..]);
        self.guard.outbound(&mut frames, writes, &self.replicas, &self.host);
        self.links.route(&mut frames);
        // Work that waits for nothing.
        let has_work = self.replicas.any_touched() || self.admission.queue.wants_turn();
        Output {
            frames,
            replies,
            reply_bytes: bytes_read,
            paced_bytes: self.outbox.bytes_read(),
            log,
            fetches: mem::take(&mut self.host.out.fetches),
            engine: mem::take(&mut self.engine.ready),
            queries: self.queries.take(),
            placement: self.directory_leader.as_mut().and_then(|(_, leader)| leader.take_round()),
            members: self.reporter.members.take(),
            denylist: self.reporter.denylist.take(),
            plan: self.relay.revise_plan(&mut self.replicas, self.router.relays(), &self.host),
            overloads: mem::take(&mut self.outbox.overloads),
            wake_at: if has_work { now.uptime } else { self.wake_at() },
            gather_until: if has_work { now.uptime } else { self.cadence.next_turn() },
        }
    }

    /// Advances the replicas, and carries out their effects. A few passes see most local exchanges
    /// through. More would keep the driver waiting.
    fn work(&mut self, spare_until: Uptime) {
        for _ in 0..4 {
            self.advance_replicas();
            self.carry_out_effects(spare_until);
            if !self.replicas.any_touched() {
                break;
            }
        }
    }

    /// Has the ranges propose their work, if that is due. Returns whether any did.
    fn propose(&mut self) -> bool {
        let ranges = self.proposals.take(&self.cadence, self.outbox.pacer.next_round());
        let is_any_due = !ranges.is_empty();
        self.take_by_range(ranges, Clone::clone, |node, range| {
            node.with(range, |replica, host| replica.propose(host));
        });
        is_any_due
    }

    /// When the next timer is due.
    fn wake_at(&self) -> Uptime {
        let now = self.host.uptime;
        let times = [
            self.proposals.due(self.outbox.pacer.next_round()),
            self.outbox.due(),
            self.log.held_until(),
            self.host.out.engine.is_hurried().then(|| self.engine.due_at(true)),
            self.calls.next_due(self.monitor.believed(), now),
        ];
        times.into_iter().flatten().fold(self.timers.next_tick(), Uptime::min)
    }
}
