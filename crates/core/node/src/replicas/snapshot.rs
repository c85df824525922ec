//! Carrying a range's data elsewhere: to another node as a Raft snapshot, or into its neighbour in
//! a merge.
//!
//! For a snapshot, the leader pins a view of its engine and sends it in chunks. A large range is
//! divided into *parts*, each with one chunk under way, so that both nodes' threads and the network all
//! work at once. Chunks grow to what their path carries quickly (`chunk_size.rs`), and either node slows them
//! down while its commits suffer (`throttle.rs`). The receiver sets the chunks aside, so that a replica which it
//! already has can go on voting, and swaps them in at the end. Nothing is ever resent: a snapshot that stalls is dropped, and the
//! next heartbeat that finds the member behind starts another. A chunk that is still arriving is no stall.
//!
//! A voter with no replica cannot vote, and its group may have no safe quorum without it. So a
//! replica that has long had no leader offers snapshots too, which is called a *rescue*. The
//! replica that a rescue makes is doubted, and its vote counts for even less if the range has not
//! admitted its node's store.
//!
//! Any sender may have missed the receiver's removal from the range, and the receiver may have lost
//! the disk that remembered it. Once the receiver has been ready, another disk may be rolled back, so
//! a stale replica must not turn up after that. A challenge and response sees to it, however long
//! frames are delayed and however often they are repeated:
//!
//! ```text
//! sender                                        receiver
//!    │ Offer or Rescue ───────────────────────▶ draws a new id for the snapshot
//!    │ ◀───────────────────────────── Accept(id)
//!  checks that the receiver is still a member
//!    │ chunks, under the new id ──────────────▶ installs them, unless it has dropped that id
//! ```
//!
//! The sender's [`MembershipCheck`] begins after the id was drawn, and the receiver drops all its ids
//! when it first becomes ready. So a snapshot that is installed after that moment rests on a check
//! that was made after that moment.
//!
//! If every replica is damaged, a snapshot is put together from two. The leader holds its proposals
//! back for a moment, so that the receiver can pin a view of its own as of the same entry. Where the
//! leader leaves a *gap*, the receiver reads that chunk from its own view. Such a snapshot is not
//! divided.
//!
//! Nothing here opens or closes a replica. That is left to `node/lifecycle.rs` and
//! `node/install.rs`.

mod chunk_size;
mod merge;
mod receive;
mod send;
mod throttle;

use std::time::Duration;

use tally_range::Host;
use tally_storage::{Handle, Write};
use tally_types::{NodeId, Uptime};

pub(crate) use self::merge::{MergeId, MergePurpose, MergeRequest};
pub(crate) use self::receive::Origin;
pub(crate) use self::send::MembershipCheck;
use self::{merge::Merges, receive::Receiver, send::Sender};
use crate::{
    Limits,
    net::{frame::SnapshotStep, outbox::Outbox},
    replicas::table::ReplicaTable,
    store::{batches::EngineQueue, queries::Queries},
};

/// How many snapshots a node receives at once. It offers no more while it sends as many.
const MAX_CONCURRENT_SNAPSHOTS: usize = 4;
/// A snapshot is dropped if the side whose turn it is has been silent for this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(3);
/// That side says this often that it is still busy. One chunk can take a large write to stage.
const BUSY_EVERY: Duration = Duration::from_secs(1);
/// It gives up saying so in the end, so that a hung disk does not hold up the other side for good.
const BUSY_TIMEOUT: Duration = Duration::from_secs(120);

/// The size of the largest chunk. Paying for one must not hold the other snapshots up for long.
fn chunk_bytes(limits: &Limits) -> usize {
    limits.chunk_bytes.min((limits.snapshot_rate / 8).max(1) as usize)
}

/// A step that the other side is waiting for.
#[derive(Clone, Copy, Debug, Default)]
struct KeepAlive {
    since: Uptime,
    sent: Uptime,
}

impl KeepAlive {
    fn new(now: Uptime) -> Self {
        Self { since: now, sent: now }
    }

    fn note_progress(&mut self, now: Uptime) {
        self.since = now;
    }

    /// Whether to send [`SnapshotStep::Busy`] now.
    fn take_due(&mut self, now: Uptime) -> bool {
        let is_due = now - self.sent >= BUSY_EVERY && now - self.since < BUSY_TIMEOUT;
        if is_due {
            self.sent = now;
        }
        is_due
    }
}

#[derive(Debug)]
pub(crate) struct Snapshots {
    pub sender: Sender,
    pub receiver: Receiver,
    pub merges: Merges,
}

impl Snapshots {
    pub fn new(limits: Limits) -> Self {
        let (sender, merges) = (Sender::new(limits), Merges::new(limits));
        Self { sender, receiver: Receiver::new(limits), merges }
    }

    /// `is_strained` says whether commits are being held up on this node.
    pub fn tick(&mut self, is_strained: bool, context: &mut SnapshotContext) {
        self.sender.tick(is_strained, context);
        self.receiver.tick(is_strained, context);
    }
}

/// The parts of the node that snapshots and merges borrow.
pub(crate) struct SnapshotContext<'a> {
    pub host: &'a mut Host,
    pub replicas: &'a mut ReplicaTable,
    pub engine: &'a mut EngineQueue,
    pub queries: &'a mut Queries,
    pub outbox: &'a mut Outbox,
}

impl SnapshotContext<'_> {
    /// Pins a view of the engine with everything applied so far. The view exists once the last
    /// batch that was cut has been written.
    fn pin(&mut self) -> Handle {
        let view = self.queries.new_handle();
        self.host.out.engine.push(Write::Pin(view));
        self.engine.cut_applied(|_| true, self.replicas, self.host);
        view
    }

    fn release(&mut self, handle: Handle) {
        self.host.out.engine.push(Write::Release(handle));
    }

    pub fn tell(&mut self, peer: NodeId, id: u64, step: SnapshotStep) {
        self.outbox.to(peer).snapshots.push((id, step));
    }
}
