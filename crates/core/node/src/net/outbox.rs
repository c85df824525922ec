//! All that the node has yet to send: a frame for each peer, and replies for each client.
//!
//! Messages leave in send rounds, as the [`Pacer`] allows. A frame names the incarnation that it is
//! from and the incarnation that it is for, so that both ends notice a restart.

use std::{collections::BTreeMap, time::Duration};

use tally_range::{RaftBlock, RaftMessage};
use tally_txn::{Caller, Origin};
use tally_types::{
    Call, Map, NodeId, Overload, OverloadCounts, PackedReplies, Reply, ReplyBatch, Step, Steps,
    Uptime, limits::Sizes, prefetch_spare,
};

use crate::{ClientId, Frame, net::pacing::Pacer};

/// A frame's list of packed replies, or of steps, ends at about this size, so that the frame can be split.
const PACKED_LIST_BYTES: usize = 32 << 10;

/// What leaves in one send round.
#[derive(Debug, Default)]
pub(crate) struct Outgoing {
    pub frames: Vec<(NodeId, Frame)>,
    pub replies: Vec<(ClientId, ReplyBatch)>,
    /// The bytes that those replies have read.
    pub bytes_read: usize,
}

/// How much room to give a new list of one kind, going by the last send round. Growing a list step
/// by step would copy it through memory that is not cached.
#[derive(Debug, Default)]
struct ListRoom(usize);

impl ListRoom {
    const MAX: usize = 256;

    #[inline]
    fn push<T>(&self, list: &mut Vec<T>, item: T) {
        if list.is_empty() {
            list.reserve(self.0);
        }
        list.push(item);
        prefetch_spare(list);
    }

    fn learn(&mut self, lengths: impl Iterator<Item = usize>) {
        let lengths = lengths.filter(|length| *length > 0);
        let (lists, items) = lengths.fold((0, 0), |(lists, items), it| (lists + 1, items + it));
        if let Some(twice_the_mean) = (2 * items).checked_div(lists) {
            self.0 = twice_the_mean.min(Self::MAX);
        }
    }
}

#[derive(Debug, Default)]
struct Rooms {
    /// The bytes that a block of Raft messages has lately had.
    block_bytes: usize,
    calls: ListRoom,
    steps: ListRoom,
    peers_replies: ListRoom,
    packed_replies: ListRoom,
}

#[derive(Debug)]
pub(crate) struct Outbox {
    from: NodeId,
    incarnation: u64,
    /// The incarnation of each peer that was last heard.
    incarnations: Map<NodeId, u64>,
    frames: BTreeMap<NodeId, Frame>,
    /// Each client's replies, and the bytes that have been read by those that are not packed.
    replies: Map<ClientId, (ReplyBatch, usize)>,
    rooms: Rooms,
    pub pacer: Pacer,
    /// Large replies beyond this, in one frame, are shed. Entries and votes would wait behind them.
    max_read_bytes: usize,
    /// A block of Raft messages is about as large as an append at most, since each of its entries keeps all of it
    /// in the receiver's memory.
    max_block_bytes: usize,
    /// The refusals since the node was last polled.
    pub overloads: OverloadCounts,
}

impl Outbox {
    pub fn new(from: NodeId, incarnation: u64, send_every: Duration, sizes: Sizes) -> Self {
        let (incarnations, frames, replies, overloads) = Default::default();
        Self {
            from,
            incarnation,
            incarnations,
            frames,
            replies,
            rooms: Rooms::default(),
            pacer: Pacer::new(send_every),
            max_read_bytes: sizes.frame_bytes,
            max_block_bytes: sizes.append_bytes(),
            overloads,
        }
    }

    /// The frame being filled for a peer.
    pub fn to(&mut self, peer: NodeId) -> &mut Frame {
        self.frame_and_rooms(peer).0
    }

    fn frame_and_rooms(&mut self, peer: NodeId) -> (&mut Frame, &Rooms) {
        let frame =
            || Frame::new(self.from, self.incarnation, self.incarnations.get(&peer).copied());
        (self.frames.entry(peer).or_insert_with(frame), &self.rooms)
    }

    pub fn raft(&mut self, to: NodeId, message: &RaftMessage) {
        let max_bytes = self.max_block_bytes;
        let (frame, rooms) = self.frame_and_rooms(to);
        let has_room = |last: &RaftBlock| last.size() + message.entry_bytes() < max_bytes;
        if !frame.raft.last().is_some_and(has_room) {
            frame.raft.push(RaftBlock::with_capacity(rooms.block_bytes));
        }
        frame.raft.last_mut().expect("there is one by now").push(message);
    }

    pub fn call(&mut self, to: NodeId, call: Call) {
        let (frame, rooms) = self.frame_and_rooms(to);
        rooms.calls.push(&mut frame.calls, call);
    }

    #[inline]
    pub fn step(&mut self, to: NodeId, step: Step) {
        let (frame, rooms) = self.frame_and_rooms(to);
        if frame.steps.last().is_none_or(|last| last.bytes() >= PACKED_LIST_BYTES) {
            frame.steps.push(Steps::with_room(rooms.steps.0 * Steps::USUAL_BYTES));
        }
        frame.steps.last_mut().expect("there is one by now").push(step);
    }

    pub fn reply(&mut self, to: Origin, mut reply: Reply) {
        if let Ok(response) = &reply.result
            && Caller::new(to, reply.id).passes_replies_on()
            && PackedReplies::takes(response)
        {
            return self.packed_replies(to).pack(reply.id, response);
        }
        let peer = match to {
            Origin::Client(client) => {
                let (replies, bytes) = self.replies.entry(ClientId(client)).or_default();
                *bytes += reply.bytes_read();
                return replies.others.push(reply);
            }
            Origin::Node(peer) => peer,
        };
        if self.to(peer).bytes_read >= self.max_read_bytes && reply.shed(Overload::RelayedReads) {
            self.overloads.count(Overload::RelayedReads);
        }
        let (frame, rooms) = self.frame_and_rooms(peer);
        frame.bytes_read += reply.bytes_read();
        rooms.peers_replies.push(&mut frame.replies, reply);
    }

    /// The list being filled for a client or a relay.
    #[inline]
    pub fn packed_replies(&mut self, to: Origin) -> &mut PackedReplies {
        let room = self.rooms.packed_replies.0 * PackedReplies::USUAL_BYTES;
        let list = match to {
            Origin::Client(client) => {
                &mut self.replies.entry(ClientId(client)).or_default().0.packed
            }
            Origin::Node(peer) => {
                let lists = &mut self.to(peer).packed_replies;
                if lists.last().is_none_or(|last| last.bytes() >= PACKED_LIST_BYTES) {
                    lists.push(PackedReplies::default());
                }
                lists.last_mut().expect("there is one by now")
            }
        };
        if list.is_empty() {
            *list = PackedReplies::with_room(room);
        }
        list
    }

    /// Notes which incarnation of its sender `frame` is from. Returns whether the previous frame
    /// was from another.
    pub fn note_incarnation(&mut self, frame: &Frame) -> bool {
        let changed = self
            .incarnations
            .insert(frame.from, frame.incarnation)
            .is_some_and(|last| last != frame.incarnation);
        if let Some(unsent) = self.frames.get_mut(&frame.from) {
            unsent.to_incarnation = Some(frame.incarnation);
            // A late frame can change the incarnation back. No heartbeat or leader check may reach
            // an incarnation that it was not meant for.
            if changed {
                unsent.heartbeats.clear();
                unsent.checks.clear();
            }
        }
        changed
    }

    pub fn incarnation(&self) -> u64 {
        self.incarnation
    }

    /// Whether the sender may be relying on what an earlier incarnation of this node told it.
    pub fn is_for_earlier_incarnation(&self, frame: &Frame) -> bool {
        frame.to_incarnation.is_some_and(|incarnation| incarnation != self.incarnation)
    }

    pub fn is_for_this_incarnation(&self, frame: &Frame) -> bool {
        frame.to_incarnation == Some(self.incarnation)
    }

    /// When the next send round is, if there is anything to send.
    pub fn due(&self) -> Option<Uptime> {
        let is_empty = self.frames.is_empty() && self.replies.is_empty();
        (!is_empty).then(|| self.pacer.next_round())
    }

    /// What may leave now, or would be allowed to by `horizon`.
    pub fn take(&mut self, now: Uptime, horizon: Uptime) -> Outgoing {
        if self.due().is_none_or(|due| horizon < due) {
            return Outgoing::default();
        }
        self.pacer.begin_round(now, horizon);
        let blocks = self.frames.values().flat_map(|frame| &frame.raft);
        let largest = blocks.map(|block| block.size() * 5 / 4).max().unwrap_or(0);
        self.rooms.block_bytes = largest.max(self.rooms.block_bytes * 15 / 16);
        self.rooms.calls.learn(self.frames.values().map(|frame| frame.calls.len()));
        let steps = self.frames.values().flat_map(|frame| &frame.steps);
        self.rooms.steps.learn(steps.map(|it| it.bytes().div_ceil(Steps::USUAL_BYTES)));
        self.rooms.peers_replies.learn(self.frames.values().map(|frame| frame.replies.len()));
        let for_relays = self.frames.values().flat_map(|frame| &frame.packed_replies);
        let packed = self.replies.values().map(|(replies, _)| &replies.packed).chain(for_relays);
        self.rooms
            .packed_replies
            .learn(packed.map(|it| it.bytes().div_ceil(PackedReplies::USUAL_BYTES)));
        let mut try_send = |link| self.pacer.try_send(link, now);
        let frames = self.frames.extract_if(.., |peer, _| try_send(Origin::Node(*peer))).collect();
        let replies = self.replies.extract_if(|client, _| try_send(Origin::Client(client.0)));
        let mut bytes_read = 0;
        let replies = Vec::from_iter(replies.map(|(client, (replies, bytes))| {
            bytes_read += bytes + replies.packed.bytes();
            (client, replies)
        }));
        Outgoing { frames, replies, bytes_read }
    }

    /// The bytes that have been read by the clients' replies that are still here.
    pub fn bytes_read(&self) -> usize {
        self.replies.values().map(|(replies, bytes)| bytes + replies.packed.bytes()).sum()
    }
}

#[cfg(test)]
mod tests {
    use tally_range::{HeartbeatResponse, LeaderCheck, Renewal};
    use tally_types::{Attempt, CallId, Outcome, Record, Rejection, Response, Timestamp, Value};

    use super::*;
    use crate::net::frame::CoalescedHeartbeat;

    const READ_BYTES: usize = 10_000;

    fn outbox_of(node: NodeId, incarnation: u64) -> Outbox {
        Outbox::new(
            node,
            incarnation,
            Duration::ZERO,
            Sizes { frame_bytes: READ_BYTES, ..Sizes::USUAL },
        )
    }

    /// The call may have been the commit itself, so "overloaded" could be a lie.
    #[test]
    fn large_records_beyond_a_frames_share_are_shed_as_in_doubt_and_small_ones_never() {
        let (peer, mut outbox) = (NodeId(2), outbox_of(NodeId(1), 1));
        for bytes in [READ_BYTES, 1000, 20] {
            let (timestamp, memo) = (Timestamp::ZERO, Value::new(&vec![0; bytes]));
            let (attempt, outcome) =
                (Attempt { began: timestamp, incarnation: Default::default() }, Outcome::Committed);
            let record = Record { timestamp, attempt, outcome, memo };
            let result = Ok(Response::Record(Some(record)));
            outbox.reply(Origin::Node(peer), Reply { id: CallId(0), result });
        }
        let rejections = outbox.to(peer).replies.iter().map(|reply| reply.result.clone().err());
        assert!(rejections.eq([None, Some(Rejection::Interrupted(Vec::new())), None]));
    }

    #[test]
    fn no_heartbeat_outlives_the_incarnation_it_was_for() {
        let (me, peer) = (NodeId(1), NodeId(2));
        let [late, current] =
            [10, 11].map(|incarnation| outbox_of(peer, incarnation).to(me).clone());
        let mut outbox = outbox_of(me, 1);
        outbox.note_incarnation(&current);
        let heartbeats =
            crate::net::delta_list::DeltaExchange::<_, HeartbeatResponse>::new(0).send(Vec::new());
        outbox.to(peer).heartbeats.push(CoalescedHeartbeat {
            renewal: Renewal::default(),
            heartbeats,
            times: Vec::new(),
            broken_links: Vec::new(),
            successors: Vec::new(),
        });
        let answer = LeaderCheck::Answer { round: 9, defections: 0, passed: Timestamp::ZERO };
        outbox.to(peer).checks.push(answer);

        assert!(outbox.note_incarnation(&late));
        assert!(outbox.to(peer).checks.is_empty());
        assert!(outbox.to(peer).heartbeats.is_empty());
        assert!(outbox_of(peer, 11).is_for_earlier_incarnation(outbox.to(peer)));
    }
}
