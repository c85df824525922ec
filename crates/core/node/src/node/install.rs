//! Deciding whether the node has a use for a snapshot, and putting one in place.

use std::sync::Arc;

use tally_range::RangeState;
use tally_storage::{Answer, Handle, LogPoint, Write};
use tally_types::{Descriptor, NodeId, RangeId, testhooks::reached};

use super::Node;
use crate::{net::frame::SnapshotStep, replicas::stopped::Installing};

impl Node {
    /// A leader that was deposed without knowing it must not send a snapshot to a node that has
    /// since left the range and forgotten it. So a leader offers one only if it has led since it
    /// first heard from that incarnation of the node.
    pub(super) fn offer_snapshot_as_leader(&mut self, range: RangeId, to: NodeId) {
        let (Some(replica), Some(round)) = (self.replica(range), self.rounds.after_meeting(to))
        else {
            return;
        };
        if replica.has_led_since(round) {
            self.offer_snapshot(range, to);
        }
    }

    pub(super) fn offer_snapshot(&mut self, range: RangeId, to: NodeId) {
        let (snapshots, context) = &mut self.snapshots_and_context();
        snapshots.sender.offer(range, to, context);
    }

    pub(super) fn snapshot_step(&mut self, peer: NodeId, id: u64, step: SnapshotStep) {
        let is_wanted = match &step {
            SnapshotStep::Offer(new, applied) => self.can_install(new, *applied),
            SnapshotStep::Rescue(new, applied) if self.replica(new.id).is_none() => {
                reached("rescue offered to a node with no replica");
                self.can_install(new, *applied)
            }
            _ => false,
        };
        if matches!(step, SnapshotStep::Next(0))
            && self.snapshots.sender.accepted(id, self.host.uptime)
        {
            self.reporter.change_nonce();
            return self.reporter.report_soon();
        }
        let is_rescue = matches!(step, SnapshotStep::Rescue(..));
        let (snapshots, context) = &mut self.snapshots_and_context();
        match step {
            SnapshotStep::Offer(new, _) | SnapshotStep::Rescue(new, _) => {
                snapshots.receiver.offered((peer, id), new.id, is_rescue, is_wanted, context)
            }
            SnapshotStep::Chunk { number, data, state } => {
                snapshots.receiver.stage((peer, id), number, data, state, context)
            }
            SnapshotStep::Next(number) => snapshots.sender.wanted(id, number, context),
            SnapshotStep::End => snapshots.sender.stop(id, context),
        }
    }

    pub(super) fn staged(&mut self, from: NodeId, id: u64, answer: &Answer) {
        let (snapshots, context) = &mut self.snapshots_and_context();
        let Some((state, area)) = snapshots.receiver.staged((from, id), answer, context) else {
            return;
        };
        // The node may have changed while the chunks came.
        if self.can_install(&state.descriptor, state.applied) {
            self.install(state, area);
        } else {
            self.host.out.engine.push(Write::Release(area));
        }
    }

    /// Whether the node needs the snapshot, and the snapshot would replace only obsolete replicas.
    fn can_install(&self, new: &Descriptor, applied: LogPoint) -> bool {
        let needed = match self.replica(new.id) {
            Some(replica) => !replica.holds(applied),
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
    }

    fn install(&mut self, state: RangeState, staged: Handle) {
        let range = state.descriptor.id;
        let mut clear = state.descriptor.span.clone();
        let here: Vec<_> = self.replicas.layout().overlapping(&state.descriptor).cloned().collect();
        for old in here {
            if old.id == range {
                reached("snapshot replaced a replica");
                clear.end = clear.end.max(old.span.end.clone());
            } else {
                reached("snapshot replaced an absorbed range");
                self.destroy(old.id);
            }
        }
        self.engine.cut_applied(|_| true, &mut self.replicas, &mut self.host);
        let old = self.replicas.remove(range);
        let trust = old.as_ref().map(|old| old.trust());
        old.into_iter().for_each(|old| self.stopped.put(old, &mut self.host));
        self.replicas.lay_out();
        let install = Write::Install { range, state: state.encode(), clear, staged };
        self.stopped.install(Installing { state, batch: self.engine.filling(), trust });
        self.engine.cut(vec![install], true, self.host.uptime);
    }
}
