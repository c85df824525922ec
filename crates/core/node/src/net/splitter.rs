//! Cutting a frame of any size into frames that can be sent, and putting fragments together again.
//!
//! A frame that is too large is first split between its items, which keep their order, so that each
//! part is of use by itself. An item that is too large even alone, such as a merge's data or the
//! state in a snapshot, is encoded and cut into fragments, as IP cuts a datagram (RFC 791). Losing
//! a fragment loses that item, and the protocol sends it again as it would after any loss.
//!
//! The driver runs the [`Splitter`], since measuring a frame takes about as long as encoding it,
//! and the node's thread has no time for either.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{
    NodeId, Uptime, limits::MAX_HEADER_BYTES, prefetch, prefetch_requests, testhooks::reached, wire,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Frame;

/// An unfinished frame is dropped once none of its fragments has come for this long.
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A connection delivers one frame's fragments at a time, so only broken ones leave any behind.
const MAX_UNFINISHED: usize = 1024;

/// A piece of an encoded frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    /// Distinguishes that frame from the sender's others. It is a hash of the frame, since a frame
    /// may be cut by any of several splitters, depending on the path that it takes.
    id: u64,
    number: u32,
    count: u32,
    data: Bytes,
}

/// What a frame passes through on its way to the network.
#[derive(Debug)]
pub struct Splitter {
    frame_bytes: usize,
}

impl Splitter {
    /// See [`Sizes::frame_bytes`](tally_types::limits::Sizes::frame_bytes).
    pub fn new(frame_bytes: usize) -> Self {
        assert!(frame_bytes > MAX_HEADER_BYTES, "a frame has no room for anything");
        Self { frame_bytes }
    }

    /// Returns frames that each fit, and that together say what `frame` does. Heartbeats go first.
    pub fn split(&mut self, frame: Frame) -> Vec<Frame> {
        // Another thread made the calls.
        prefetch(&frame.calls[..]);
        prefetch_requests(frame.calls.iter().map(|call| &call.request));
        if wire::size(&frame) <= self.frame_bytes {
            return vec![frame];
        }
        reached("frame split");
        let room = self.room(&frame);
        let mut parts = Parts { filling: frame.empty(), bytes: 0, done: Vec::new(), room };
        let Frame {
            from: _,
            incarnation: _,
            to_incarnation: _,
            detour: _,
            is_busy: _,
            credentials: _,
            bytes_read: _,
            raft,
            checks,
            heartbeats,
            heartbeat_responses,
            snapshots,
            calls,
            replies,
            steps,
            parcels,
            packed_replies,
            fragment,
            greeting,
        } = frame;
        assert!(fragment.is_none(), "a fragment is not split again");
        parts.add(heartbeats, |frame| &mut frame.heartbeats);
        parts.add(heartbeat_responses, |frame| &mut frame.heartbeat_responses);
        parts.add(checks, |frame| &mut frame.checks);
        parts.add(raft, |frame| &mut frame.raft);
        parts.add(snapshots, |frame| &mut frame.snapshots);
        parts.add(calls, |frame| &mut frame.calls);
        parts.add(replies, |frame| &mut frame.replies);
        parts.add(steps, |frame| &mut frame.steps);
        parts.add(parcels, |frame| &mut frame.parcels);
        parts.add(packed_replies, |frame| &mut frame.packed_replies);
        parts.add(greeting, |frame| &mut frame.greeting);
        parts.finish_frame();
        parts.done
    }

    /// The bytes that each part of `frame` has for items, or for a fragment's data. Each repeats the
    /// lists in its sender's credentials.
    fn room(&self, frame: &Frame) -> usize {
        let lists = frame
            .credentials
            .as_ref()
            .map(|it| wire::size(&(&it.met, &it.presumed_lost, &it.newest)));
        self.frame_bytes - MAX_HEADER_BYTES - lists.unwrap_or(0)
    }
}

fn fragment(whole: &Frame, room: usize) -> Vec<Frame> {
    reached("frame fragmented");
    let encoded = Bytes::from(wire::encode(whole));
    let id = xxh3_64_with_seed(&encoded, room as u64);
    let pieces = encoded.chunks(room);
    let count = u32::try_from(pieces.len()).expect("it fitted in memory");
    let frames = pieces.zip(0..).map(|(piece, number)| {
        let data = encoded.slice_ref(piece);
        let fragment = Fragment { id, number, count, data };
        Frame { fragment: Some(Box::new(fragment)), ..whole.empty() }
    });
    frames.collect()
}

/// The frames that a large frame is being split into.
struct Parts {
    room: usize,
    done: Vec<Frame>,
    filling: Frame,
    /// The size of the items in `filling`.
    bytes: usize,
}

impl Parts {
    fn add<T: Serialize>(&mut self, items: Vec<T>, list: impl Fn(&mut Frame) -> &mut Vec<T>) {
        for item in items {
            let size = wire::size(&item);
            if self.bytes + size > self.room {
                self.finish_frame();
            }
            list(&mut self.filling).push(item);
            self.bytes += size;
        }
    }

    fn finish_frame(&mut self) {
        let empty = self.filling.empty();
        let frame = mem::replace(&mut self.filling, empty);
        match mem::take(&mut self.bytes) {
            0 => {}
            bytes if bytes <= self.room => self.done.push(frame),
            _ => self.done.extend(fragment(&frame, self.room)),
        }
    }
}

/// The fragments that have come, in any order, of frames that are not yet whole.
#[derive(Debug, Default)]
pub(crate) struct Reassembly {
    /// By sender, its incarnation, and the fragments' id.
    unfinished: BTreeMap<(NodeId, u64, u64), Unfinished>,
}

#[derive(Debug, Default)]
struct Unfinished {
    pieces: BTreeMap<u32, Bytes>,
    heard: Uptime,
}

impl Reassembly {
    /// Returns `frame` unless it is a fragment, and the whole frame if it is the last one missing.
    pub fn receive(&mut self, frame: Frame, now: Uptime) -> Option<Frame> {
        let Some(fragment) = frame.fragment else { return Some(frame) };
        let Fragment { id, number, count, data } = *fragment;
        let key = (frame.from, frame.incarnation, id);
        if self.unfinished.len() >= MAX_UNFINISHED && !self.unfinished.contains_key(&key) {
            let stalest = self.unfinished.iter().min_by_key(|(_, unfinished)| unfinished.heard);
            let stalest = *stalest?.0;
            self.unfinished.remove(&stalest);
        }
        let unfinished = self.unfinished.entry(key).or_default();
        unfinished.pieces.insert(number, data);
        unfinished.heard = now;
        if unfinished.pieces.len() < count as usize {
            return None;
        }
        let pieces = Vec::from_iter(self.unfinished.remove(&key)?.pieces.into_values());
        // Like any message that cannot be decoded, it counts as lost.
        wire::decode(&pieces.concat()).ok()
    }

    /// Drops the frames that have lost a fragment.
    pub fn tick(&mut self, now: Uptime) {
        self.unfinished.retain(|_, unfinished| now - unfinished.heard < REASSEMBLY_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use tally_range::Process;
    use tally_types::{Call, CallId, DataRequest, Key};

    use super::*;
    use crate::rejoin::witness::Credentials;

    const FRAME_BYTES: usize = 1000;

    /// A frame with the longest header, and a call with a key of each length.
    fn frame_of(lengths: &[usize]) -> Frame {
        let mut frame = Frame::new(NodeId(u16::MAX), u64::MAX, Some(u64::MAX));
        for (length, id) in lengths.iter().zip(0..) {
            let find = DataRequest::Find(Key::new(&vec![id as u8; *length]));
            frame.calls.push(Call::new(CallId(id), find.into()));
        }
        frame
    }

    fn calls_of(frames: impl IntoIterator<Item = Frame>, reassembly: &mut Reassembly) -> Vec<Call> {
        let whole = frames.into_iter().filter_map(|frame| reassembly.receive(frame, Uptime::ZERO));
        whole.flat_map(|frame| frame.calls).collect()
    }

    #[test]
    fn every_part_fits_and_the_items_arrive_in_order() {
        let mut splitter = Splitter::new(FRAME_BYTES);
        for length in (0..3 * FRAME_BYTES).step_by(7) {
            let frame = frame_of(&[1, length, 400, 400, length, length, 2]);
            let parts = splitter.split(frame.clone());
            assert!(parts.iter().all(|part| wire::encode(part).len() <= FRAME_BYTES));
            assert_eq!(calls_of(parts, &mut Reassembly::default()), frame.calls);
        }
    }

    /// A node that passes a fragment on could not split it again.
    #[test]
    fn every_part_fits_beside_a_long_list_of_meetings() {
        let mut credentials: Credentials = wire::take(&mut &[0; MAX_HEADER_BYTES][..]).unwrap();
        credentials.met = Some(vec![Process::new(NodeId(400), u64::MAX); 50]);
        let frame = Frame { credentials: Some(Box::new(credentials)), ..frame_of(&[400, 5000]) };
        let parts = Splitter::new(FRAME_BYTES).split(frame.clone());
        assert!(parts.iter().all(|part| wire::encode(part).len() <= FRAME_BYTES));
        assert_eq!(calls_of(parts, &mut Reassembly::default()), frame.calls);
    }

    #[test]
    fn fragments_may_be_reordered_repeated_and_mixed_with_those_of_another_frame() {
        let (frame, mut splitter) = (frame_of(&[5000]), Splitter::new(FRAME_BYTES));
        let (parts, mut others) =
            (splitter.split(frame.clone()), splitter.split(frame_of(&[4999])));
        others.pop();
        let arriving = others.into_iter().chain([parts[2].clone()]).chain(parts.into_iter().rev());
        let mut reassembly = Reassembly::default();
        assert_eq!(calls_of(arriving, &mut reassembly), frame.calls);

        assert_eq!(reassembly.unfinished.len(), 1);
        reassembly.tick(Uptime::ZERO + REASSEMBLY_TIMEOUT);
        assert!(reassembly.unfinished.is_empty());
    }
}
