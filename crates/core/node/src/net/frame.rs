//! What one node sends to another.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_range::{Heartbeat, HeartbeatResponse, LeaderCheck, RaftBlock, Renewal};
use tally_storage::LogPoint;
use tally_storage::SnapshotPart;
use tally_types::{
    Call, Descriptor, Interval, NodeId, Overload, OverloadCounts, PackedReplies, Reply, Request,
    Route, StepKind, Steps, Timestamp,
};

use crate::{
    net::{
        delta_list::{DeltaExchange, DeltaList},
        links::{BrokenLink, Detour},
        parcel::Parcel,
        splitter::Fragment,
    },
    rejoin::witness::{Credentials, Successor},
};

/// Everything that one node has to say to another at one moment. It may be of any size, until it
/// has been through a [`Splitter`](crate::Splitter).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// The sender.
    pub from: NodeId,
    /// The sender's incarnation: a random number that changes when its process restarts.
    pub(crate) incarnation: u64,
    /// The incarnation of the receiver that the sender last heard from, if any.
    pub(crate) to_incarnation: Option<u64>,
    /// Set if the frame travels through other nodes, round a broken link.
    pub(crate) detour: Option<Detour>,
    /// See [`Frame::busy`].
    pub(crate) is_busy: bool,
    pub(crate) raft: Vec<RaftBlock>,
    pub(crate) checks: Vec<LeaderCheck>,
    pub(crate) heartbeats: Vec<CoalescedHeartbeat>,
    pub(crate) heartbeat_responses: Vec<CoalescedHeartbeatResponse>,
    pub(crate) snapshots: Vec<(u64, SnapshotStep)>,
    pub(crate) calls: Vec<Call>,
    pub(crate) replies: Vec<Reply>,
    /// Most of the prepares, votes and decisions that are the two nodes' own.
    pub(crate) steps: Vec<Steps>,
    /// Calls that the sender relays.
    pub(crate) parcels: Vec<Parcel>,
    /// Most of the replies to calls that the receiver relays.
    pub(crate) packed_replies: Vec<PackedReplies>,
    /// A piece of a larger frame. A frame that has one has nothing else.
    pub(crate) fragment: Option<Box<Fragment>>,
    /// Set as the frame leaves its node. A [busy](Frame::busy) frame has none.
    pub(crate) credentials: Option<Box<Credentials>>,
    /// Where the directory is, for a node that does not report to it.
    pub(crate) greeting: Vec<Route>,
    #[serde(skip)]
    pub(crate) bytes_read: usize,
}

impl Frame {
    pub(crate) fn new(from: NodeId, incarnation: u64, to_incarnation: Option<u64>) -> Self {
        let (raft, heartbeats, heartbeat_responses, snapshots, calls, replies, bytes_read) =
            Default::default();
        Self {
            from,
            incarnation,
            to_incarnation,
            detour: None,
            is_busy: false,
            raft,
            checks: Vec::new(),
            heartbeats,
            heartbeat_responses,
            snapshots,
            calls,
            replies,
            steps: Vec::new(),
            parcels: Vec::new(),
            packed_replies: Vec::new(),
            fragment: None,
            credentials: None,
            greeting: Vec::new(),
            bytes_read,
        }
    }

    /// What a driver answers frames with, on a thread of its own, while the node's thread is too busy
    /// to take them. Peers then put off their elections, though only for a bounded time.
    pub fn busy(from: NodeId) -> Self {
        Self { is_busy: true, ..Self::new(from, 0, None) }
    }

    /// Whether it is a [`Frame::busy`], which is never answered with another.
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// The node that it is for, if it travels through others.
    pub fn destination(&self) -> Option<NodeId> {
        self.detour.map(|detour| detour.to)
    }

    /// A frame with these replies, and perhaps a heartbeat for no range, for the tests of a driver.
    #[doc(hidden)]
    pub fn specimen(has_heartbeat: bool, replies: Vec<Reply>) -> Self {
        let bytes_read = replies.iter().map(Reply::bytes_read).sum();
        let mut frame = Self { replies, bytes_read, ..Self::new(NodeId(1), 0, None) };
        if has_heartbeat {
            let heartbeats = DeltaExchange::<_, HeartbeatResponse>::new(0).send(Vec::new());
            frame.heartbeats.push(CoalescedHeartbeat {
                renewal: Renewal::default(),
                heartbeats,
                times: Vec::new(),
                broken_links: Vec::new(),
                successors: Vec::new(),
            });
        }
        frame
    }

    /// The same frame with a chunk of a snapshot too, for the tests of a driver.
    #[doc(hidden)]
    pub fn with_chunk(mut self, data: Bytes) -> Self {
        let part = SnapshotPart::WHOLE;
        self.snapshots.push((0, SnapshotStep::Chunk { part, number: 0, data, state: None }));
        self
    }

    /// An empty frame between the same two incarnations, and by the same path.
    pub(crate) fn empty(&self) -> Self {
        let (detour, credentials) = (self.detour, self.credentials.clone());
        Self { detour, credentials, ..Self::new(self.from, self.incarnation, self.to_incarnation) }
    }

    /// Whether it has nothing to say, except that its sender is up.
    pub fn is_empty(&self) -> bool {
        let Self {
            raft, heartbeats, heartbeat_responses, snapshots, calls, replies, fragment, ..
        } = self;
        let items = [
            raft.len(),
            heartbeats.len(),
            heartbeat_responses.len(),
            snapshots.len(),
            calls.len(),
            replies.len(),
            self.steps.len(),
            self.parcels.len(),
            self.packed_replies.len(),
        ];
        items == [0; _] && fragment.is_none() && self.checks.is_empty() && self.greeting.is_empty()
    }

    /// About how many bytes of rows and records its replies have, on the side that sends it.
    pub fn bytes_read(&self) -> usize {
        self.bytes_read
    }

    /// The same, counted afresh, for the side that receives it.
    pub fn count_bytes_read(&self) -> usize {
        self.replies.iter().map(Reply::bytes_read).sum()
    }

    /// [Sheds](Reply::shed) its large replies, and returns their count.
    pub fn shed_replies(&mut self) -> OverloadCounts {
        let mut counts = OverloadCounts::ZERO;
        for reply in &mut self.replies {
            if reply.shed(Overload::RelayedReads) {
                counts.count(Overload::RelayedReads);
            }
        }
        self.bytes_read = self.count_bytes_read();
        counts
    }

    /// Takes out the heartbeats and their responses, so that they can overtake queued frames.
    pub fn take_heartbeats(&mut self) -> Option<Self> {
        if self.heartbeats.is_empty() && self.heartbeat_responses.is_empty() && !self.is_busy {
            return None;
        }
        let (heartbeats, heartbeat_responses) =
            (mem::take(&mut self.heartbeats), mem::take(&mut self.heartbeat_responses));
        let is_busy = mem::take(&mut self.is_busy);
        Some(Self { heartbeats, heartbeat_responses, is_busy, ..self.empty() })
    }

    /// Takes out the chunks of snapshots, so that other frames can overtake them.
    pub fn take_chunks(&mut self) -> Option<Self> {
        let is_chunk =
            |(_, step): &mut (u64, SnapshotStep)| matches!(step, SnapshotStep::Chunk { .. });
        let snapshots = Vec::from_iter(self.snapshots.extract_if(.., is_chunk));
        (!snapshots.is_empty()).then(|| Self { snapshots, ..self.empty() })
    }

    /// Its Raft messages, calls and replies, for the simulator to count.
    pub fn contents(&self) -> (&[RaftBlock], &[Call], &[Reply]) {
        (&self.raft, &self.calls, &self.replies)
    }

    /// The calls in its parcels and among its steps, likewise.
    pub fn packed_calls(&self) -> Vec<Call> {
        let steps = self.steps.iter().flat_map(Steps::iter).filter(|it| it.kind != StepKind::Vote);
        let own = steps.filter_map(|step| step.to_call().ok());
        self.parcels.iter().flat_map(Parcel::calls).chain(own).collect()
    }

    /// Whether it answers something, and so shows that the sender also hears the receiver.
    pub(crate) fn has_answers(&self) -> bool {
        !self.heartbeat_responses.is_empty()
            || !self.packed_replies.is_empty()
            || self.steps.iter().flat_map(Steps::iter).any(|step| step.kind == StepKind::Vote)
            || self.replies.iter().any(Reply::is_sign_of_life)
    }

    /// Whether it shows that the two nodes share a range.
    pub(crate) fn concerns_ranges(&self) -> bool {
        !(self.raft.is_empty() && self.heartbeats.is_empty() && self.heartbeat_responses.is_empty())
    }

    /// Whether it has more than idle nodes send.
    pub(crate) fn has_work(&self) -> bool {
        let is_report = |call: &Call| matches!(call.request, Request::Report(_));
        !(self.raft.is_empty()
            && self.snapshots.is_empty()
            && self.steps.is_empty()
            && self.parcels.is_empty()
            && self.calls.iter().all(is_report))
    }
}

/// One message with a heartbeat for each range that the sender leads and the receiver follows. It
/// is sent even if there is no such range, since the response lets the two compare clocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CoalescedHeartbeat {
    pub renewal: Renewal,
    /// The ranges' heartbeats without their safe times, which always change.
    pub heartbeats: DeltaList<Heartbeat>,
    /// Those times, run-length encoded: each with the number of heartbeats in a row that share it.
    pub times: Vec<(u32, Timestamp)>,
    /// The broken links that the sender knows of.
    pub broken_links: Vec<BrokenLink>,
    /// The new stores in the ranges that the sender leads.
    pub successors: Vec<Successor>,
}

/// The answer to a [`CoalescedHeartbeat`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CoalescedHeartbeatResponse {
    pub renewal: Renewal,
    /// The sender's log has all the successors that the heartbeat named.
    pub has_noted: bool,
    pub responses: DeltaList<HeartbeatResponse>,
    pub sample: HealthSample,
}

/// The state of a node's clock and disk, which its peers compare with their own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HealthSample {
    pub clock: Option<Interval>,
    /// Whether the node may be giving out timestamps from that clock.
    pub may_stamp: bool,
    /// How long its log syncs take.
    pub sync_time: Duration,
}

/// One step in sending a snapshot. In each of its parts, the sender waits for an answer to each step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotStep {
    /// The leader offers a snapshot of this range, as of this point in its log.
    Offer(Arc<Descriptor>, LogPoint),
    /// An offer from a replica with no leader, for a voter that has no replica at all. It also says
    /// whether the sender [is of a known lineage](tally_range::Replica::is_of_known_lineage).
    Rescue(Arc<Descriptor>, LogPoint, bool),
    /// The receiver takes the offer, and wants the first chunk. Later steps use this new id.
    Accept(u64),
    /// The last chunk of each part brings the range's state.
    Chunk { part: SnapshotPart, number: u64, data: Bytes, state: Option<Bytes> },
    /// The receiver wants this chunk.
    Next { part: u8, number: u64 },
    /// The receiver wants no more, whether or not it has it all.
    End,
    /// The next step will come, but waits for this side's disk or throttle.
    Busy,
    /// An offer from a leader that is damaged, and may leave gaps.
    DamagedOffer(Arc<Descriptor>, LogPoint),
    /// The sender cannot read this chunk, which starts at `resume`. `state` is the range's.
    Gap { part: SnapshotPart, number: u64, resume: Option<Bytes>, state: Bytes },
    /// The receiver has filled a gap, and wants this chunk, which starts at `resume`.
    NextFrom { number: u64, resume: Bytes },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::sent::<Frame>("frame");
        tally_specimens::sent::<tally_types::Call>("call");
        tally_specimens::sent::<tally_types::Reply>("reply");
    }
}
