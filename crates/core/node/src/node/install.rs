//! Deciding whether the node has a use for a snapshot, and putting one in place.

use std::{mem, sync::Arc, time::Duration};

use tally_range::{RangeState, Replica};
use tally_storage::{Answer, Handle, LogPoint, Write};
use tally_types::{Descriptor, NodeId, RangeId, Span, testhooks::reached};

use super::Node;
use crate::{
    admission::limits::BACKLOG_STOPS_CALLS,
    net::frame::SnapshotStep,
    replicas::{
        condition::is_stray,
        snapshot::{MembershipCheck, Origin},
        stopped::Installing,
    },
};

/// A write to the log that takes longer than this is no longer hidden by commit wait.
const SLOW_LOG_WRITE: Duration = Duration::from_millis(10);

impl Node {
    pub(super) fn tick_snapshots(&mut self) {
        let is_strained = self.log.stalled(self.host.uptime) > SLOW_LOG_WRITE
            || self.engine.is_backlog_over(BACKLOG_STOPS_CALLS / 2)
            || self.is_overloaded();
        let is_learner = |it: &Replica| it.descriptor().learners.contains(&self.host.id);
        self.engine.holds_up_move =
            self.engine.flush_wanted && !is_strained && self.replicas.iter().any(is_learner);
        let (snapshots, context) = &mut self.snapshots_and_context();
        snapshots.tick(is_strained, context);
    }

    /// An offer that is accepted and then fails its membership check keeps the receiver from taking
    /// another for a while. So a leader makes none until it has led since it met the receiver.
    pub(super) fn offer_snapshot_as_leader(&mut self, range: RangeId, to: NodeId) {
        let (Some(replica), Some(round)) = (self.replica(range), self.rounds.after_meeting(to))
        else {
            return;
        };
        if replica.has_led_since(round) {
            if replica.may_fill_gaps() && !self.snapshots.sender.is_sending(range) {
                self.with(range, |replica, host| replica.pause_for_repair(to, host));
            }
            let (snapshots, context) = &mut self.snapshots_and_context();
            snapshots.sender.offer(range, to, context);
        }
    }

    pub(super) fn snapshot_step(&mut self, peer: NodeId, id: u64, step: SnapshotStep) {
        if let SnapshotStep::Offer(new, _) | SnapshotStep::DamagedOffer(new, _) = &step {
            self.note_newer_strays(new);
        }
        let own = match &step {
            SnapshotStep::DamagedOffer(new, _) => self.replica(new.id),
            _ => None,
        };
        let own = own.filter(|it| it.may_fill_gaps()).map(|replica| replica.state().applied);
        let origin = match step {
            SnapshotStep::Rescue(.., is_of_known_lineage) => Origin::Rescue { is_of_known_lineage },
            _ => Origin::Leader,
        };
        let is_wanted = match &step {
            SnapshotStep::DamagedOffer(new, applied) => {
                // A replica that has the entry will soon be level with the sender.
                let has_entry = self.replica(new.id).is_some_and(|it| it.holds(*applied));
                let should_wait = has_entry && own.is_some_and(|own| own != *applied);
                !should_wait && self.can_install(new, *applied, origin)
            }
            SnapshotStep::Offer(new, applied) => self.can_install(new, *applied, origin),
            SnapshotStep::Rescue(new, applied, _) if self.replica(new.id).is_none() => {
                reached("rescue offered to a node with no replica");
                self.can_install(new, *applied, origin)
            }
            SnapshotStep::Rescue(new, applied, _) => {
                let is_stuck = |it: &Replica| it.is_stuck_before(*applied);
                self.replica(new.id).is_some_and(is_stuck)
                    && self.can_install(new, *applied, origin)
            }
            _ => false,
        };
        let is_wanted = is_wanted && self.room.takes(&step, &self.replicas, &self.host);
        // A node with no replicas syncs nothing, and would not find out that its disk hangs.
        self.host.out.log.sync |= is_wanted;
        let (snapshots, context) = &mut self.snapshots_and_context();
        match step {
            SnapshotStep::Offer(new, _)
            | SnapshotStep::DamagedOffer(new, _)
            | SnapshotStep::Rescue(new, ..) => {
                snapshots.receiver.offered((peer, id), new.id, origin, is_wanted, context);
                if let Some(applied) = own {
                    snapshots.receiver.pin_own(id, applied, context);
                }
            }
            SnapshotStep::Gap { part, number, resume, state } => {
                snapshots.receiver.fill_gap((peer, id), (part, number), (resume, state), context)
            }
            SnapshotStep::NextFrom { number, resume } => {
                snapshots.sender.wanted(id, (0, number), Some(resume), context)
            }
            SnapshotStep::Chunk { part, number, data, state } => {
                snapshots.receiver.stage((peer, id), (part, number), data, state, context)
            }
            SnapshotStep::Accept(new_id) => self.begin_membership_check(id, new_id),
            SnapshotStep::Next { part, number } => {
                snapshots.sender.wanted(id, (part, number), None, context)
            }
            SnapshotStep::Busy => {
                snapshots.sender.receiver_is_busy(id, context.host.uptime);
                snapshots.receiver.sender_is_busy((peer, id), context.host.uptime);
            }
            SnapshotStep::End => snapshots.sender.stop(id, context),
        }
    }

    fn begin_membership_check(&mut self, offer: u64, id: u64) {
        let next_round = self.rounds.next();
        let (snapshots, context) = &mut self.snapshots_and_context();
        match snapshots.sender.accepted(offer, id, next_round, context) {
            Some((range, MembershipCheck::Quorum { .. })) => _ = self.send_heartbeats(&[range]),
            Some((_, MembershipCheck::Directory)) => {
                self.reporter.change_nonce();
                self.reporter.report_soon();
            }
            None => {}
        }
    }

    pub(super) fn staged(&mut self, key: (NodeId, u64), part: u8, answer: &Answer) {
        let (snapshots, context) = &mut self.snapshots_and_context();
        let Some((state, origin, area)) = snapshots.receiver.staged(key, part, answer, context)
        else {
            return;
        };
        // The node may have changed while the chunks came.
        let old = self.replica(state.descriptor.id);
        let is_admission_lost = old.is_some_and(|old| old.would_lose_admission(&state, &self.host));
        if self.can_install(&state.descriptor, state.applied, origin) && !is_admission_lost {
            self.install(state, area);
        } else {
            self.host.out.engine.push(Write::Release(area));
        }
    }

    /// Whether the node needs the snapshot, and the snapshot would replace only obsolete replicas.
    fn can_install(&self, new: &Descriptor, applied: LogPoint, origin: Origin) -> bool {
        let needed = match self.replica(new.id) {
            Some(replica) if replica.descriptor().generation > new.generation => false,
            Some(replica) if replica.diverged_in() == Some(applied.term) => false,
            Some(replica) => !replica.holds(applied) || replica.is_repaired_by(new, applied),
            None => self.stopped.is_covered_by(new.id, applied, self.log.last_done),
        };
        // An older range that starts inside the new range was absorbed. A range that starts before
        // the new range has yet to apply the split, and may be needed by its own group.
        let obsolete = |here: &Arc<Descriptor>| {
            here.id == new.id
                || (here.generation < new.generation && new.span.contains(&here.span.start))
        };
        needed
            && new.members().any(|member| member == self.host.id)
            && self.replicas.layout().overlapping(new).all(obsolete)
            && self.stopped.installing_in(&new.span).next().is_none()
            && match origin {
                Origin::Leader => true,
                Origin::Rescue { is_of_known_lineage } => {
                    self.may_be_rescued(new, is_of_known_lineage)
                }
            }
    }

    /// A rescue replaces only replicas that missed a merge. Those are strays too, unless a majority
    /// missed it. They then have a leader, which waits for the decision.
    fn may_be_rescued(&self, new: &Descriptor, may_replace: bool) -> bool {
        let has_missed_merge =
            |here: &Replica| may_replace && (is_stray(here, &self.host) || here.may_be_absorbed());
        let mut others = self.replicas.layout().overlapping(new).filter(|it| it.id != new.id);
        others.all(|it| self.replica(it.id).is_some_and(has_missed_merge))
    }

    fn install(&mut self, state: RangeState, staged: Handle) {
        let range = state.descriptor.id;
        let mut clear = state.descriptor.span.clone();
        let here: Vec<_> = self.replicas.layout().overlapping(&state.descriptor).cloned().collect();
        for old in here {
            if old.id == range {
                reached("snapshot replaced a replica");
                if clear.end < old.span.end {
                    let start = mem::replace(&mut clear.end, old.span.end.clone());
                    self.host.retain(Span { start, end: clear.end.clone() });
                }
            } else {
                reached("snapshot replaced an absorbed range");
                self.destroy(old.id);
            }
        }
        // The snapshot's own batch can have no record of the store, so the one before it does.
        self.host.out.engine.push(self.guard.identity.save_in_engine());
        self.engine.cut_applied(|_| true, &mut self.replicas, &mut self.host);
        let old = self.replicas.remove(range);
        let trust = old.as_ref().map(|old| old.trust());
        let mut logged = 0;
        if old.as_ref().is_some_and(|old| old.holds(state.applied)) {
            reached("snapshot repaired a replica");
            // The new replica takes all entries of the log for synced, and reads them from disk.
            (logged, self.host.out.log.sync) = (self.host.out.log.number, true);
        }
        old.into_iter().for_each(|old| self.stopped.put(old, &mut self.host));
        self.replicas.lay_out();
        let install = Write::Install { range, state: state.encode(), clear, staged };
        self.stopped.install(Installing { state, batch: self.engine.filling(), logged, trust });
        self.engine.cut(vec![install], true, self.host.uptime);
    }
}
