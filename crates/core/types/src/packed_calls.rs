//! A client's requests and calls, as bytes from where they are made to their connection.
//!
//! A strong read or a plain transfer is encoded by the thread that submits it. Its router reads only its key, and
//! its call is those bytes with an id. Any other call is encoded as it leaves its router.

use serde::{Deserialize, Serialize};

use crate::{
    Call, CallId, DataRequest, Forward, Request, When, limits::MAX_BATCH_BYTES, wire,
    wire::Malformed,
};

/// Strong reads and small commits, one after another. Each is its length in a byte, and its [`wire`] encoding.
#[derive(Debug, Default)]
pub struct PackedRequests(Vec<u8>);

/// One of [`PackedRequests`].
#[derive(Clone, Copy, Debug)]
pub struct PackedRequest<'a>(&'a [u8]);

impl PackedRequests {
    /// Adds a request and returns true, if it is of such a kind and size.
    #[inline]
    pub fn try_push(&mut self, request: &Request) -> bool {
        let key = match request {
            Request::Data(DataRequest::Read { key, when: When::Now }) => key,
            Request::Data(DataRequest::Commit(it)) if it.weight() == 1 => &it.id,
            _ => return false,
        };
        let start = self.0.len();
        self.0.push(0);
        wire::append_request(request, &mut self.0);
        // The length of a short key takes one byte.
        let length = u8::try_from(self.0.len() - start - 1).ok().filter(|_| key.len() < 0x80);
        match length {
            Some(length) => self.0[start] = length,
            None => self.0.truncate(start),
        }
        length.is_some()
    }

    /// Its requests.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = PackedRequest<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || PackedRequest::take(&mut rest))
    }

    /// Removes its requests.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

impl<'a> PackedRequest<'a> {
    /// Takes from the front of `bytes` one that was [appended](Self::append_to) there.
    #[inline]
    pub fn take(bytes: &mut &'a [u8]) -> Option<Self> {
        let length = usize::from(*bytes.first()?);
        bytes.split_off(..=length).map(Self)
    }

    /// Adds it to the end of `bytes`, with its length.
    #[inline]
    pub fn append_to(self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(self.0);
    }

    #[inline]
    fn encoding(self) -> &'a [u8] {
        &self.0[1..]
    }

    /// The row that it reads, or the id that it commits.
    #[inline]
    pub fn key(self) -> &'a [u8] {
        let after_kind = &self.encoding()[wire::COMMIT.len()..];
        &after_kind[1..=usize::from(after_kind[0])]
    }

    /// Whether it is a commit.
    #[inline]
    pub fn is_write(self) -> bool {
        self.encoding().first_chunk() == Some(&wire::COMMIT)
    }

    /// Decodes it.
    pub fn unpack(self) -> Request {
        wire::decode(self.encoding()).expect("this process packed it")
    }
}

/// Calls for one node, each in its [`wire`] encoding. They take at most [`MAX_BATCH_BYTES`], unless
/// there is only one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PackedCalls {
    count: usize,
    #[serde(with = "wire::byte_string")]
    bytes: Vec<u8>,
}

impl PackedCalls {
    /// A list that follows another begins with no more room than this.
    const MAX_ROOM: usize = 16 << 10;

    /// How many calls it has.
    pub fn count(&self) -> usize {
        self.count
    }

    /// Adds a call. If that does not fit, the earlier calls make way, and are returned.
    #[inline]
    #[must_use]
    pub fn push(&mut self, call: &Call) -> Option<Self> {
        let start = self.bytes.len();
        wire::append_call(call.id, call, &mut self.bytes);
        self.count_last(start)
    }

    /// The same for the first copy of a request.
    #[inline]
    #[must_use]
    pub fn push_first(
        &mut self,
        id: CallId,
        request: PackedRequest,
        forward: Forward,
    ) -> Option<Self> {
        let start = self.bytes.len();
        wire::append_id(id, &mut self.bytes);
        self.bytes.extend_from_slice(request.encoding());
        wire::append_end_of_call(forward, 0, &mut self.bytes);
        self.count_last(start)
    }

    /// Counts the call that has just been added at `start`.
    #[inline]
    fn count_last(&mut self, start: usize) -> Option<Self> {
        if self.bytes.len() > MAX_BATCH_BYTES && self.count > 0 {
            return Some(self.keep_only_last(start));
        }
        self.count += 1;
        None
    }

    #[cold]
    fn keep_only_last(&mut self, start: usize) -> Self {
        let last = Self { count: 1, bytes: self.bytes.split_off(start) };
        self.bytes.shrink_to_fit();
        std::mem::replace(self, last)
    }

    /// Adds the calls of `next`, or gives it back if they do not fit.
    pub fn try_append(&mut self, next: Self) -> Result<(), Self> {
        if self.bytes.len() + next.bytes.len() > MAX_BATCH_BYTES {
            return Err(next);
        }
        self.count += next.count;
        self.bytes.extend_from_slice(&next.bytes);
        Ok(())
    }

    /// Takes the calls, and leaves room for a few more than those.
    pub fn take(&mut self) -> Self {
        let room = (self.bytes.len() * 3 / 2 + 64).min(Self::MAX_ROOM);
        std::mem::replace(self, Self { count: 0, bytes: Vec::with_capacity(room) })
    }

    /// What [`wire::encode`] would make of [`Self::unpack`].
    pub fn encode_as_list(&self) -> Vec<u8> {
        let mut list = Vec::with_capacity(self.bytes.len() + size_of_val(&self.count));
        wire::append(&self.count, &mut list);
        list.extend_from_slice(&self.bytes);
        list
    }

    /// Decodes the calls.
    pub fn unpack(&self) -> Result<Vec<Call>, Malformed> {
        // A count is not believed before its calls have come.
        let (mut calls, mut rest) = (Vec::with_capacity(self.count.min(1024)), &self.bytes[..]);
        for _ in 0..self.count {
            if !wire::take_usual_call(&mut rest, &mut calls) {
                calls.push(wire::take(&mut rest)?);
            }
        }
        wire::decode::<()>(rest).map(|()| calls)
    }
}

impl From<Call> for PackedCalls {
    fn from(call: Call) -> Self {
        Self { count: 1, bytes: wire::encode(&call) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Action, Expect, Key, NodeId, Op, Timestamp, Transaction, Value};

    fn read(key_bytes: usize) -> Call {
        let request = DataRequest::Read { key: Key::new(&vec![7; key_bytes]), when: When::Now };
        Call::new(CallId(key_bytes as u64), request.into())
    }

    #[test]
    fn lists_keep_every_call_in_order_and_only_a_lone_call_is_too_large() {
        let sizes = [1, MAX_BATCH_BYTES, 2, MAX_BATCH_BYTES / 2, 3, MAX_BATCH_BYTES / 2, 4];
        let (calls, mut open) = (sizes.map(read), PackedCalls::default());
        let mut lists = Vec::from_iter(calls.iter().filter_map(|call| open.push(call)));
        lists.push(open.take());
        assert!(lists.iter().map(PackedCalls::count).eq([1, 1, 3, 2]));
        assert!(lists.iter().flat_map(|list| list.unpack().unwrap()).eq(calls));
        assert_eq!(lists[2].encode_as_list(), wire::encode(&lists[2].unpack().unwrap()));

        let [mut first, large, third, last] = lists.try_into().unwrap();
        assert_eq!(first.try_append(large.clone()), Err(large));
        assert_eq!(first.try_append(third), Ok(()));
        assert!(first.try_append(last).is_err());
        assert_eq!(first.unpack().unwrap(), [1, 2, MAX_BATCH_BYTES / 2, 3].map(read));
    }

    #[test]
    fn a_request_of_any_size_is_packed_whole_or_not_at_all() {
        let commit = |id_bytes, memo_bytes| {
            let op = Op { key: Key::default(), expect: Expect::Absent, action: Action::Add(1) };
            let (id, memo) = (Key::new(&vec![8; id_bytes]), Value::new(&vec![9; memo_bytes]));
            DataRequest::Commit(Transaction { id, memo, ops: vec![op], scanned: None }.into())
                .into()
        };
        let of_the_past = DataRequest::Read { key: Key::default(), when: When::At(Timestamp(1)) };
        let sized =
            (0..300).flat_map(|bytes| [read(bytes).request, commit(bytes, 0), commit(9, bytes)]);
        let (mut list, mut calls) = (PackedRequests::default(), PackedCalls::default());
        let mut taken = Vec::from_iter(sized.chain([of_the_past.into(), Request::Ping]));
        taken.retain(|request| list.try_push(request));
        assert_eq!((taken.len(), list.iter().count()), (128 + 128 + 236, taken.len()));

        let (id, forward) = (CallId(u64::MAX), Forward::Try(NodeId(300)));
        for (packed, request) in list.iter().zip(taken) {
            assert_eq!(
                (packed.key(), packed.is_write()),
                (request.target().0, request.may_write())
            );
            assert_eq!(packed.unpack(), request);
            assert_eq!(calls.push_first(id, packed, forward), None);
            assert_eq!(
                calls.take().unpack().unwrap(),
                [Call { forward, ..Call::new(id, request) }]
            );
        }
    }

    #[test]
    fn a_list_whose_count_is_wrong_is_refused() {
        let one = PackedCalls::from(Call::new(CallId(1), Request::Ping));
        for count in [0, 2, usize::MAX] {
            assert!(PackedCalls { count, ..one.clone() }.unpack().is_err());
        }
    }
}
