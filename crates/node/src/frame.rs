//! What one node sends to another.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_range::{Beat, RaftMessage, Renewal, Support, Times};
use tally_storage::LogPoint;
use tally_types::{Call, Descriptor, Interval, NodeId, Reply, Request};

use crate::listing::Listing;

/// A frame that is too large to send breaks its connection. Entries beyond this go in another.
pub(crate) const ENTRY_BYTES: usize = 8 << 20;

/// Everything that one node has to say to another at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    /// The sender.
    pub from: NodeId,
    /// Which run of the sender's process this is.
    pub(crate) life: u64,
    /// The run of the receiver that the sender last heard from, if any.
    pub(crate) for_life: Option<u64>,
    pub(crate) raft: Vec<RaftMessage>,
    pub(crate) pulses: Vec<Pulse>,
    pub(crate) echoes: Vec<Echo>,
    pub(crate) snapshots: Vec<(u64, SnapshotStep)>,
    pub(crate) calls: Vec<Call>,
    pub(crate) replies: Vec<Reply>,
    #[serde(skip)]
    pub(crate) bytes_read: usize,
}

impl Frame {
    pub(crate) fn new(from: NodeId, life: u64, for_life: Option<u64>) -> Self {
        let (raft, pulses, echoes, snapshots, calls, replies, bytes_read) = Default::default();
        Self { from, life, for_life, raft, pulses, echoes, snapshots, calls, replies, bytes_read }
    }

    /// Takes out the first of its Raft messages, if all of them are too much for one frame.
    pub(crate) fn shed(&mut self) -> Option<Self> {
        let mut bytes = 0;
        let too_much = self.raft.iter().position(|message| {
            bytes += message.bytes();
            bytes > ENTRY_BYTES
        });
        let raft = self.raft.drain(..too_much?.max(1)).collect();
        Some(Self { raft, ..Self::new(self.from, self.life, self.for_life) })
    }

    /// Its Raft messages, calls and replies, for the simulator to count.
    pub fn contents(&self) -> (&[RaftMessage], &[Call], &[Reply]) {
        (&self.raft, &self.calls, &self.replies)
    }

    /// Whether it has more than idle nodes send.
    pub(crate) fn has_work(&self) -> bool {
        let is_report = |call: &Call| matches!(call.request, Request::Report(_));
        !(self.raft.is_empty() && self.snapshots.is_empty() && self.calls.iter().all(is_report))
    }
}

/// A sign of life, with a beat for each range that the sender leads and the receiver follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pulse {
    pub renewal: Renewal,
    /// Without their times, which change at every beat.
    pub beats: Listing<Beat>,
    /// Those times, each with the number of beats in a row that share it.
    pub times: Vec<(u32, Times)>,
}

/// The answer to a [`Pulse`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Echo {
    pub renewal: Renewal,
    pub supports: Listing<Support>,
    pub vitals: Vitals,
}

/// What nodes compare themselves by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Vitals {
    pub clock: Option<Interval>,
    pub sync_time: Duration,
}

/// One step in sending a snapshot. The sender waits for an answer to each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotStep {
    Offer(Arc<Descriptor>, LogPoint),
    /// An offer from a replica with no leader, for a voter that has no replica at all.
    Rescue(Arc<Descriptor>, LogPoint),
    /// The last chunk brings the range's state.
    Chunk {
        number: u64,
        data: Bytes,
        state: Option<Bytes>,
    },
    /// The receiver wants this chunk.
    Next(u64),
    /// The receiver wants no more, whether or not it has it all.
    End,
}
