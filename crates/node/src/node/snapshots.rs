//! Copying a range to a node that lacks it, or has fallen behind its log.
//!
//! The leader pins a view of its engine and sends it a chunk at a time. The receiver sets the
//! chunks aside, so that a replica which it already has can go on voting, and swaps them in at
//! the end. Nothing is ever resent: a copy that stalls is dropped, and the next beat that
//! finds the member behind starts another.
//!
//! A voter with no replica cannot vote, and its group may have no sound quorum without it. So a
//! replica that has long had no leader offers itself too. Whoever takes that copy is doubted, and
//! has even less of a voice if it started on an empty disk.

mod receive;
mod send;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tally_storage::{Handle, Write};
use tally_types::{Descriptor, NodeId, RangeId, Span, Uptime, probe::reached};

use self::{
    receive::{Incoming, Installing},
    send::Outgoing,
};
use super::Node;
use crate::frame::SnapshotStep;

/// How many snapshots a node receives at once. It offers no more while it sends as many.
const MOST_AT_ONCE: usize = 4;
/// A snapshot is dropped if one step takes this long.
const STALLED: Duration = Duration::from_secs(3);

#[derive(Debug)]
pub(super) struct Snapshots {
    outgoing: BTreeMap<u64, Outgoing>,
    /// The throttle: no chunk is read before this.
    send_at: Uptime,
    incoming: BTreeMap<(NodeId, u64), Incoming>,
    installing: Vec<Installing>,
    /// When a leader last asked after a voter that the node does not have.
    pub missed: Uptime,
}

impl Snapshots {
    pub fn new(now: Uptime) -> Self {
        let (outgoing, incoming, installing) = Default::default();
        Self { outgoing, send_at: now, incoming, installing, missed: now }
    }

    /// The replicas that are about to open on part of `span`.
    pub fn installing_in<'a>(
        &'a self,
        span: &'a Span,
    ) -> impl Iterator<Item = &'a Arc<Descriptor>> {
        let all = self.installing.iter().map(|installing| &installing.state.descriptor);
        all.filter(|descriptor| descriptor.span.overlaps(span))
    }

    /// Keeps a replica that is being installed from ever opening.
    pub fn cancel_install(&mut self, range: RangeId) {
        self.installing.retain(|installing| installing.state.descriptor.id != range);
    }
}

impl Node {
    pub(super) fn snapshot_step(&mut self, peer: NodeId, id: u64, step: SnapshotStep) {
        match step {
            SnapshotStep::Rescue(descriptor, _) if self.replicas.get(descriptor.id).is_some() => {
                self.post.to(peer).snapshots.push((id, SnapshotStep::End));
            }
            SnapshotStep::Offer(descriptor, applied) => self.offered(peer, id, descriptor, applied),
            SnapshotStep::Rescue(descriptor, applied) => {
                reached("rescue offered to a node with no replica");
                self.offered(peer, id, descriptor, applied);
            }
            SnapshotStep::Chunk { number, data, state } => {
                self.stage(peer, id, number, data, state)
            }
            SnapshotStep::Next(number) => self.wanted(id, number),
            SnapshotStep::End => self.stop_sending(id),
        }
    }

    pub(super) fn tick_snapshots(&mut self) {
        self.tick_outgoing();
        self.tick_incoming();
    }

    /// Keeps a view of the engine as of everything applied so far. It is in the last batch cut.
    pub(super) fn pin(&mut self) -> Handle {
        let view = self.queries.new_handle();
        self.host.out.engine.push(Write::Pin(view));
        self.cut_engine_batch(|_| true);
        view
    }
}
