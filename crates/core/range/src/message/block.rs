//! The Raft messages for one peer, whatever their ranges, as one string of bytes.
//!
//! The node's own thread writes a block and reads it. So no other thread follows a pointer, allocates or frees for
//! each message, and the entries that arrive are slices of their block, with no copy.

use std::iter;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tally_types::{RangeId, wire};

use super::{RaftMessage, WireEntry};

/// Each message is followed by its number of entries, and each entry is an `EntryHead` and its data.
#[derive(Clone, Debug)]
pub struct RaftBlock {
    bytes: Vec<u8>,
    /// The ranges of the messages that [are votes](RaftMessage::is_vote), on the side that sends it.
    votes: Vec<RangeId>,
}

#[derive(Serialize, Deserialize)]
struct EntryHead {
    term: u64,
    context: Option<Box<Bytes>>,
    bytes: usize,
}

impl RaftBlock {
    /// An empty block, with room for this many bytes.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), votes: Vec::new() }
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    /// Adds a message at the end.
    pub fn push(&mut self, message: &RaftMessage) {
        if message.is_vote() {
            self.votes.push(message.range);
        }
        wire::append(&(message, message.entries.len()), &mut self.bytes);
        for WireEntry { term, data, context } in &message.entries {
            let head = EntryHead { term: *term, context: context.clone(), bytes: data.len() };
            wire::append(&head, &mut self.bytes);
            self.bytes.extend_from_slice(data);
        }
    }

    /// The ranges in which it answers a candidate, on the side that sends it.
    pub fn votes(&self) -> &[RangeId] {
        &self.votes
    }

    /// Its messages, in order. From the first that cannot be decoded, they count as lost.
    pub fn into_messages(self) -> impl Iterator<Item = RaftMessage> {
        let (block, mut read) = (Bytes::from(self.bytes), 0);
        iter::from_fn(move || {
            let mut rest = block.get(read..).filter(|rest| !rest.is_empty())?;
            let (mut message, count): (RaftMessage, usize) = wire::take(&mut rest).ok()?;
            for _ in 0..count {
                let EntryHead { term, context, bytes } = wire::take(&mut rest).ok()?;
                let data = block.slice_ref(wire::take_bytes(&mut rest, bytes).ok()?);
                message.entries.push(WireEntry { term, data, context });
            }
            read = block.len() - rest.len();
            Some(message)
        })
    }
}

impl Serialize for RaftBlock {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.bytes)
    }
}

impl<'de> Deserialize<'de> for RaftBlock {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Ok(Self { bytes: Bytes::deserialize(from)?.into(), votes: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::EntryType;
    use tally_storage::{Entry, LogPoint};

    use super::*;
    use crate::quorum::VoteTrust;

    fn entries() -> Vec<Entry> {
        let plain = Entry { index: 8, term: 2, data: vec![7; 300].into(), ..Entry::default() };
        let (entry_type, context) = (EntryType::EntryConfChangeV2, vec![1, 2].into());
        vec![plain, Entry { index: 9, term: 3, entry_type, context, ..Entry::default() }]
    }

    fn block() -> RaftBlock {
        let (mut block, previous) = (RaftBlock::with_capacity(0), LogPoint { index: 7, term: 2 });
        block.push(&RaftMessage::acknowledgement(RangeId(4), 5, 6, VoteTrust::Trusted));
        block.push(&RaftMessage::append(RangeId(9), 3, previous, 6, &entries()));
        wire::decode(&wire::encode(&block)).unwrap()
    }

    #[test]
    fn specimens() {
        tally_specimens::sent::<RaftMessage>("raft-message");
        tally_specimens::sent::<EntryHead>("raft-entry-head");
    }

    #[test]
    fn messages_come_out_in_order_with_their_entries() {
        let [answer, mut append] = Vec::from_iter(block().into_messages()).try_into().unwrap();
        assert!(answer.is_acknowledgement() && !answer.has_entries());
        assert_eq!((answer.range, answer.term, answer.index), (RangeId(4), 5, 6));
        assert_eq!((append.range, append.commit), (RangeId(9), 6));
        assert_eq!(Vec::from_iter(append.take_entries()), entries());
    }

    #[test]
    fn a_block_that_is_cut_short_gives_only_whole_messages() {
        for size in 0..block().size() {
            let mut cut = block();
            cut.bytes.truncate(size);
            assert!(cut.into_messages().all(|message| message.is_acknowledgement()));
        }
    }
}
