//! Replies that are encoded where they are made, and passed on as bytes.
//!
//! Nearly every reply is a row or the record of a commit. As a [`Reply`] it fills two lines of the
//! processor's cache, which each thread on its way must fetch from the last. Encoded, it fills about half
//! of one, and a relay can pass it on without reading it.

use serde::{Deserialize, Serialize};

use crate::{CallId, Outcome, Reply, Response, wire, wire::Malformed};

const ID_BYTES: usize = size_of::<u64>();
const HEADER_BYTES: usize = ID_BYTES + size_of::<u32>();

/// Small replies, one after another. Each is its id, the length of its result, and the [`wire`]
/// encoding of that result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackedReplies(#[serde(with = "wire::byte_string")] Vec<u8>);

/// One of [`PackedReplies`].
#[derive(Clone, Copy, Debug)]
pub struct PackedReply<'a> {
    /// The call's id.
    pub id: CallId,
    result: &'a [u8],
}

impl PackedReply<'_> {
    /// The same result, for another call.
    pub fn with_id(self, id: CallId) -> Self {
        Self { id, ..self }
    }

    /// Decodes it, and adds it to `replies`.
    #[inline]
    fn unpack_into(self, replies: &mut Vec<Reply>) -> Result<(), Malformed> {
        let mut rest = self.result;
        if wire::take_usual_success(self.id, &mut rest, replies) {
            return wire::decode(rest);
        }
        replies.push(self.unpack()?);
        Ok(())
    }

    /// Decodes it.
    pub fn unpack(self) -> Result<Reply, Malformed> {
        Ok(Reply { id: self.id, result: wire::decode(self.result)? })
    }
}

impl PackedReplies {
    /// About the room that the reply to a plain transfer, or to a read of an account, takes.
    pub const USUAL_BYTES: usize = 64;

    /// Whether such a response may be packed. Nothing on its way may need to look into it, so it must be
    /// too small to be [shed](Reply::shed), and have no routes to learn.
    #[inline]
    pub fn takes(response: &Response) -> bool {
        let is_plain = match response {
            Response::Row { .. } => true,
            Response::Record(Some(record)) => record.outcome == Outcome::Committed,
            _ => false,
        };
        is_plain && response.bytes_read() <= Reply::MAX_SMALL_BYTES
    }

    /// An empty list, with room for this many bytes.
    pub fn with_room(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Whether it has no replies.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The bytes that its replies take.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    /// Starts bringing it into the processor's cache.
    pub fn prefetch(&self) {
        crate::prefetch(&self.0[..]);
    }

    /// Adds a response that it [takes](Self::takes).
    #[inline]
    pub fn pack(&mut self, id: CallId, response: &Response) {
        self.0.extend_from_slice(&header(id, 0));
        let start = self.0.len();
        wire::append_success(response, &mut self.0);
        let length = self.0.len() - start;
        self.0[start - HEADER_BYTES..start].copy_from_slice(&header(id, length));
    }

    /// Adds a reply from another list.
    #[inline]
    pub fn push(&mut self, PackedReply { id, result }: PackedReply) {
        self.0.extend_from_slice(&header(id, result.len()));
        self.0.extend_from_slice(result);
    }

    /// Its replies, as far as they are whole.
    pub fn iter(&self) -> impl Iterator<Item = PackedReply<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take_reply(&mut rest))
    }

    /// The reply that was added when it had this many [bytes](Self::bytes).
    #[inline]
    pub fn at(&self, start: usize) -> PackedReply<'_> {
        take_reply(&mut &self.0[start..]).expect("a reply begins there")
    }

    /// Cuts it into lists of at most `max_bytes`, or of one reply.
    fn cut(self, max_bytes: usize) -> Vec<Self> {
        let mut lists: Vec<Self> = Vec::new();
        for reply in self.iter() {
            let needed = HEADER_BYTES + reply.result.len();
            if lists.last().is_none_or(|last| last.bytes() + needed > max_bytes) {
                lists.push(Self::default());
            }
            lists.last_mut().expect("there is one by now").push(reply);
        }
        lists
    }
}

#[inline]
fn take_reply<'a>(bytes: &mut &'a [u8]) -> Option<PackedReply<'a>> {
    let (id, after_id) = bytes.split_first_chunk()?;
    let (length, after_length) = after_id.split_first_chunk()?;
    let result;
    (result, *bytes) = after_length.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some(PackedReply { id: CallId(u64::from_le_bytes(*id)), result })
}

#[inline]
fn header(id: CallId, length: usize) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..ID_BYTES].copy_from_slice(&id.0.to_le_bytes());
    header[ID_BYTES..].copy_from_slice(&(length as u32).to_le_bytes());
    header
}

/// Replies for one session, in no particular order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplyBatch {
    /// Those that are packed.
    pub packed: PackedReplies,
    /// The rest.
    pub others: Vec<Reply>,
}

impl From<Vec<Reply>> for ReplyBatch {
    fn from(others: Vec<Reply>) -> Self {
        Self { packed: PackedReplies::default(), others }
    }
}

impl ReplyBatch {
    /// As [`wire::batches`]: it gives batches that take at most `max_bytes` or have one reply, each with
    /// the size of its replies.
    pub fn cut(self, max_bytes: usize) -> Vec<(usize, Self)> {
        let room = max_bytes - 2 * wire::size(&max_bytes);
        let bytes = self.packed.bytes() + self.others.iter().map(wire::size).sum::<usize>();
        if bytes <= room {
            return vec![(bytes, self)];
        }
        let packed = self.packed.cut(room).into_iter();
        let packed = packed.map(|packed| (packed.bytes(), Self { packed, others: Vec::new() }));
        let others = wire::batches(self.others, room).into_iter().filter(|(bytes, _)| *bytes > 0);
        packed.chain(others.map(|(bytes, others)| (bytes, others.into()))).collect()
    }

    /// Gives back the memory that its replies do not take.
    pub fn shrink_to_fit(&mut self) {
        self.packed.0.shrink_to_fit();
        self.others.shrink_to_fit();
    }

    /// What [`wire::encode`] would make of [`Self::unpack`].
    pub fn encode_as_list(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.packed.bytes() + 2 * HEADER_BYTES);
        wire::append(&(self.packed.iter().count() + self.others.len()), &mut bytes);
        for PackedReply { id, result } in self.packed.iter() {
            wire::append_id(id, &mut bytes);
            bytes.extend_from_slice(result);
        }
        self.others.iter().for_each(|reply| wire::append(reply, &mut bytes));
        bytes
    }

    /// Decodes the packed replies, and returns them with the rest.
    pub fn unpack(mut self) -> Result<Vec<Reply>, Malformed> {
        let mut replies = Vec::with_capacity(self.packed.iter().count() + self.others.len());
        for reply in self.packed.iter() {
            reply.unpack_into(&mut replies)?;
        }
        replies.append(&mut self.others);
        Ok(replies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Head, Rejection, Row, Timestamp, Value};

    fn row(value_bytes: usize) -> Response {
        let row = Row::new(Value::new(&vec![7; value_bytes]), -5, 0);
        Response::Row { at: Timestamp::MAX, head: Head { written: Timestamp(9), row: Some(row) } }
    }

    /// Some replies, and a batch that has them.
    fn mixed() -> (Vec<Reply>, ReplyBatch) {
        let (mut replies, mut batch) = (Vec::new(), ReplyBatch::default());
        for number in 0..64 {
            let (id, response) = (CallId(1 << number), row(4 * number));
            batch.packed.pack(id, &response);
            replies.push(Reply { id, result: Ok(response) });
        }
        batch.others = vec![Reply { id: CallId(3), result: Err(Rejection::Unavailable) }; 500];
        replies.extend(batch.others.clone());
        (replies, batch)
    }

    #[test]
    fn packing_changes_neither_a_reply_nor_what_its_client_is_sent() {
        let (replies, batch) = mixed();
        assert_eq!(batch.encode_as_list(), wire::encode(&replies));
        let sent: ReplyBatch = wire::decode(&wire::encode(&batch)).unwrap();
        assert_eq!(sent.unpack().unwrap(), replies);
    }

    /// To the specimens of frames, a list is only bytes.
    #[test]
    fn a_list_keeps_its_layout() {
        let (mut list, head) = (PackedReplies::default(), Head::default());
        list.pack(CallId(0x0102), &Response::Row { at: Timestamp(9), head });
        assert_eq!(list.0, [2, 1, 0, 0, 0, 0, 0, 0, 5, 0, 0, 0, 0, 2, 9, 0, 0]);
    }

    #[test]
    fn a_batch_is_cut_to_size_and_loses_nothing() {
        let (replies, batch) = mixed();
        let parts = Vec::from_iter(batch.cut(400).into_iter().map(|(_, part)| part));
        assert!(parts.iter().all(|it| wire::size(it).max(it.encode_as_list().len()) <= 400));
        assert!(parts.into_iter().flat_map(|part| part.unpack().unwrap()).eq(replies));
    }

    #[test]
    fn a_list_that_is_cut_short_or_garbled_gives_no_reply_that_was_not_in_it() {
        let (replies, ReplyBatch { packed: PackedReplies(bytes), .. }) = mixed();
        for end in 0..bytes.len() {
            let short = PackedReplies(bytes[..end].to_vec());
            assert!(short.iter().zip(&replies).all(|(it, reply)| it.unpack().unwrap() == *reply));
        }
        let garbled = PackedReplies([&header(CallId(1), 2)[..], &[9, 9]].concat());
        assert!(ReplyBatch { packed: garbled, others: Vec::new() }.unpack().is_err());
    }

    #[test]
    fn a_reply_that_could_be_shed_is_not_packed() {
        assert!(PackedReplies::takes(&row(Reply::MAX_SMALL_BYTES)));
        assert!(!PackedReplies::takes(&row(Reply::MAX_SMALL_BYTES + 1)));
        assert!(!PackedReplies::takes(&Response::Routes(Vec::new())));
    }
}
