//! What one node sends to another.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_range::{Beat, RaftMessage, Renewal, Support, Times};
use tally_storage::LogPoint;
use tally_types::{Call, Descriptor, Interval, Map, NodeId, Rejection, Reply, Request};

use crate::listing::Listing;

/// A frame that is too large to send breaks its connection. Entries beyond this go in another.
const ENTRY_BYTES: usize = 8 << 20;
/// Relayed reads beyond this are refused, since beats would wait behind them.
const READ_BYTES: usize = 2 << 20;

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
    bytes_read: usize,
}

impl Frame {
    fn new(from: NodeId, life: u64, for_life: Option<u64>) -> Self {
        let (raft, pulses, echoes, snapshots, calls, replies, bytes_read) = Default::default();
        Self { from, life, for_life, raft, pulses, echoes, snapshots, calls, replies, bytes_read }
    }

    /// Takes out the first of its Raft messages, if all of them are too much for one frame.
    fn shed(&mut self) -> Option<Self> {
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

/// The frames being filled, and which run of each peer they are for.
#[derive(Debug)]
pub(crate) struct Post {
    from: NodeId,
    life: u64,
    lives: Map<NodeId, u64>,
    frames: BTreeMap<NodeId, Frame>,
}

impl Post {
    pub fn new(from: NodeId, life: u64) -> Self {
        Self { from, life, lives: Map::default(), frames: BTreeMap::new() }
    }

    pub fn to(&mut self, peer: NodeId) -> &mut Frame {
        let frame = || Frame::new(self.from, self.life, self.lives.get(&peer).copied());
        self.frames.entry(peer).or_insert_with(frame)
    }

    pub fn reply(&mut self, peer: NodeId, mut reply: Reply) {
        let frame = self.to(peer);
        match reply.bytes_read() {
            1.. if frame.bytes_read >= READ_BYTES => reply.result = Err(Rejection::Overloaded),
            bytes => frame.bytes_read += bytes,
        }
        frame.replies.push(reply);
    }

    /// Notes who sent `frame`, and returns whether that is another run than the one last heard.
    pub fn has_restarted(&mut self, frame: &Frame) -> bool {
        let changed =
            self.lives.insert(frame.from, frame.life).is_some_and(|last| last != frame.life);
        if let Some(unsent) = self.frames.get_mut(&frame.from).filter(|_| changed) {
            // A late frame can change it back. No beat may reach one run with what another held.
            unsent.for_life = Some(frame.life);
            unsent.pulses.clear();
        }
        changed
    }

    /// Whether the sender may be relying on what an earlier run of this node told it.
    pub fn is_for_earlier_life(&self, frame: &Frame) -> bool {
        frame.for_life.is_some_and(|life| life != self.life)
    }

    pub fn is_for_this_life(&self, frame: &Frame) -> bool {
        frame.for_life == Some(self.life)
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    /// The frames for the peers that are `due`.
    pub fn take(&mut self, mut due: impl FnMut(NodeId) -> bool) -> Vec<(NodeId, Frame)> {
        let mut frames = Vec::with_capacity(self.frames.len());
        for (peer, mut frame) in self.frames.extract_if(.., |peer, _| due(*peer)) {
            frames.extend(std::iter::from_fn(|| Some((peer, frame.shed()?))));
            frames.push((peer, frame));
        }
        frames
    }
}

#[cfg(test)]
mod tests {
    use tally_types::wire;

    use super::*;

    #[test]
    fn large_entries_travel_in_frames_of_their_own_and_in_order() {
        // An append with one entry, as it is on the wire.
        let append = |bytes: usize| {
            let entry = (1u64, Bytes::from(vec![0; bytes]), None::<Bytes>);
            wire::decode::<RaftMessage>(&wire::encode(&([0u8; 8], vec![entry], 0u8))).unwrap()
        };
        let (sizes, mut post) =
            ([1, 2, 2 * ENTRY_BYTES, ENTRY_BYTES, 3, 4], Post::new(NodeId(1), 1));
        post.to(NodeId(2)).raft.extend(sizes.map(append));
        let sizes_in =
            |(_, frame): &(_, Frame)| frame.raft.iter().map(RaftMessage::bytes).collect();
        let frames: Vec<Vec<_>> = post.take(|_| true).iter().map(sizes_in).collect();
        assert_eq!(frames, [&sizes[..2], &sizes[2..3], &sizes[3..4], &sizes[4..]]);
    }

    #[test]
    fn no_beat_outlives_the_run_it_was_for() {
        let (me, peer) = (NodeId(1), NodeId(2));
        let [late, current] = [10, 11].map(|life| Post::new(peer, life).to(me).clone());
        let mut post = Post::new(me, 1);
        post.has_restarted(&current);
        let beats = crate::listing::Exchange::<_, Support>::new(0).send(Vec::new());
        post.to(peer).pulses.push(Pulse { renewal: Renewal::default(), beats, times: Vec::new() });

        assert!(post.has_restarted(&late));
        assert!(post.to(peer).pulses.is_empty());
        assert!(Post::new(peer, 11).is_for_earlier_life(post.to(peer)));
    }
}
