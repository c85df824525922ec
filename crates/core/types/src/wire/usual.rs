//! The same encoding, written by hand for the calls and replies that nearly all are: strong reads,
//! plain transfers, and their answers.
//!
//! Derived code builds a message through a function for each of its layers, and copies it out of each.
//! This builds it in one. Anything else, and anything malformed, is left to the derived code, which
//! defines the encoding. The tests hold the two to the same bytes and the same errors.

use std::{iter, sync::Arc};

use super::{Malformed, append, take};
use crate::{
    Action, Attempt, Call, CallId, DataRequest, Expect, Forward, Head, NodeId, Op, Outcome, Record,
    Rejection, Reply, Request, Response, Row, SmallBytes, Timestamp, Transaction, When,
};

// The numbers of variants, from the outside in.
pub(crate) const COMMIT: [u8; 2] = [0, 0];
const READ: [u8; 2] = [0, 3];
const NOW: [u8; 1] = [0];
const EXPECT_VALUE: [u8; 1] = [2];
const ADD: [u8; 1] = [1];
const FORWARD_NO: [u8; 1] = [0];
const FORWARD_TRY: [u8; 1] = [1];
const OK_SOME_RECORD: [u8; 3] = [0, 0, 1];
const OK_ROW: [u8; 2] = [0, 2];
const COMMITTED: [u8; 1] = [0];
const NONE: [u8; 1] = [0];
const SOME: [u8; 1] = [1];

const MAX_OPS: usize = 8;
/// The bit of each of eight bytes that says that a number goes on.
const MORE: u64 = 0x8080_8080_8080_8080;

/// As [`append`] of `call`, but with this `id`.
#[inline]
pub fn append_call(id: CallId, call: &Call, bytes: &mut Vec<u8>) {
    append_id(id, bytes);
    append_request(&call.request, bytes);
    append_end_of_call(call.forward, call.waited_millis, bytes);
}

/// As [`append`] of a request.
#[inline]
pub(crate) fn append_request(request: &Request, bytes: &mut Vec<u8>) {
    let mut out = Writer(bytes);
    match request {
        Request::Data(DataRequest::Read { key, when: When::Now }) => {
            out.tags(READ).string(key).tags(NOW);
        }
        Request::Data(DataRequest::Commit(transaction)) if transaction.scanned.is_none() => {
            let Transaction { id, memo, ops, scanned: _ } = &**transaction;
            out.tags(COMMIT).string(id).string(memo).number(ops.len() as u64);
            for op in ops {
                let Op { key, expect: Expect::Value(value), action: Action::Add(delta) } = op
                else {
                    append(op, out.0);
                    continue;
                };
                out.string(key).tags(EXPECT_VALUE).string(value).tags(ADD).signed(*delta);
            }
            out.tags(NONE);
        }
        other => append(other, out.0),
    }
}

/// As [`append`] of the fields of a call that follow its request.
#[inline]
pub(crate) fn append_end_of_call(forward: Forward, waited_millis: u16, bytes: &mut Vec<u8>) {
    let mut out = Writer(bytes);
    match forward {
        Forward::No => _ = out.tags(FORWARD_NO),
        Forward::Try(guess) => _ = out.tags(FORWARD_TRY).number(guess.0.into()),
        other => append(&other, out.0),
    }
    out.number(waited_millis.into());
}

/// As [`append`] of a reply's result, if that is `response`.
#[inline]
pub(crate) fn append_success(response: &Response, bytes: &mut Vec<u8>) {
    let mut out = Writer(bytes);
    match response {
        Response::Row { at, head: Head { written, row: Some(row) } } if row.reserved.is_empty() => {
            let Row { value, total, minimum, reserved: _ } = row;
            out.tags(OK_ROW).number(at.0).number(written.0).tags(SOME);
            out.string(value).signed(*total).signed(*minimum);
        }
        Response::Record(Some(Record {
            timestamp,
            attempt,
            outcome: Outcome::Committed,
            memo,
        })) => {
            out.tags(OK_SOME_RECORD).number(timestamp.0).number(attempt.began.0);
            out.number(attempt.incarnation.into()).tags(COMMITTED).string(memo);
        }
        other => append(&Ok::<_, Rejection>(other), out.0),
    }
}

/// As [`append`] of an id.
#[inline]
pub(crate) fn append_id(id: CallId, bytes: &mut Vec<u8>) {
    Writer(bytes).number(id.0);
}

/// Adds the value that `make` gives to a list. The room is found first, so that the value is built where it will lie. One
/// that is built elsewhere is copied straight after it was written, which takes longer than decoding it.
#[inline(always)]
fn push_with<T>(list: &mut Vec<T>, make: impl FnOnce() -> T) {
    list.extend(iter::once_with(make));
}

/// As [`take`], if the call is a strong read or a small commit of additions. It adds that call to `calls`, and returns
/// true. Otherwise it takes nothing.
#[inline(always)]
pub fn take_usual_call(bytes: &mut &[u8], calls: &mut Vec<Call>) -> bool {
    let mut reader = Reader(bytes);
    reader.call(calls).map(|()| *bytes = reader.0).is_some()
}

/// As [`decode`](super::decode) of a list of replies.
pub fn decode_replies(mut bytes: &[u8]) -> Result<Vec<Reply>, Malformed> {
    let count: usize = take(&mut bytes)?;
    // A count is not believed before its replies have come.
    let mut replies = Vec::with_capacity(count.min(1024));
    for _ in 0..count {
        let mut reader = Reader(bytes);
        if let Some(id) = reader.number().map(CallId)
            && take_usual_success(id, &mut reader.0, &mut replies)
        {
            bytes = reader.0;
        } else {
            replies.push(take(&mut bytes)?);
        }
    }
    super::decode::<()>(bytes).map(|()| replies)
}

/// As [`take`] of a reply's result, if that is a plain row or the record of a commit. It adds the reply to `replies`, and
/// returns true. Otherwise it takes nothing.
#[inline(always)]
pub(crate) fn take_usual_success(id: CallId, bytes: &mut &[u8], replies: &mut Vec<Reply>) -> bool {
    let mut reader = Reader(bytes);
    reader.success(id, replies).map(|()| *bytes = reader.0).is_some()
}

/// A string that has been found, and not yet copied: the bytes from its first on, and its length.
#[derive(Clone, Copy)]
struct Found<'a>(&'a [u8], usize);

impl Found<'_> {
    #[inline(always)]
    fn copy<const N: usize>(self) -> SmallBytes<N> {
        SmallBytes::from_front(self.0, self.1)
    }
}

struct Writer<'a>(&'a mut Vec<u8>);

impl Writer<'_> {
    #[inline(always)]
    fn tags<const N: usize>(&mut self, tags: [u8; N]) -> &mut Self {
        self.0.extend_from_slice(&tags);
        self
    }

    /// Writes seven bits to a byte, for eight bytes at once.
    #[inline(always)]
    fn number(&mut self, number: u64) -> &mut Self {
        if number < 0x80 {
            return self.tags([number as u8]);
        }
        let length = (u64::BITS - number.leading_zeros()).div_ceil(7) as usize;
        let word = number & 0x0fff_ffff | (number & 0x00ff_ffff_f000_0000) << 4;
        let word = word & 0x0000_3fff_0000_3fff | (word & 0x0fff_c000_0fff_c000) << 2;
        let word = word & 0x007f_007f_007f_007f | (word & 0x3f80_3f80_3f80_3f80) << 1;
        let end = self.0.len() + length;
        let more = (u128::from(MORE) | 0x80 << 64) & ((1 << (8 * length - 1)) - 1);
        let ninth_and_tenth = (number >> 56) & 0x7f | (number >> 63) << 8;
        self.tags((u128::from(word) | u128::from(ninth_and_tenth) << 64 | more).to_le_bytes());
        self.0.truncate(end);
        self
    }

    #[inline(always)]
    fn signed(&mut self, number: i64) -> &mut Self {
        self.number((number << 1 ^ number >> 63) as u64)
    }

    #[inline(always)]
    fn string<const N: usize>(&mut self, string: &SmallBytes<N>) -> &mut Self {
        self.number(string.len() as u64);
        string.append_to(self.0);
        self
    }
}

/// After one of its methods has returned `None`, it is of no more use.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    /// Moves past these bytes, if they come next.
    #[inline(always)]
    fn skip<const N: usize>(&mut self, tags: [u8; N]) -> bool {
        self.expect(tags).is_some()
    }

    #[inline(always)]
    fn expect<const N: usize>(&mut self, tags: [u8; N]) -> Option<()> {
        (_, self.0) = self.0.split_first_chunk().filter(|(next, _)| **next == tags)?;
        Some(())
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u64> {
        self.0.split_off_first().map(|byte| u64::from(*byte))
    }

    /// The reverse of [`Writer::number`].
    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        if *self.0.first()? < 0x80 {
            return self.byte();
        }
        let Some(word) = self.0.first_chunk().copied().map(u64::from_le_bytes) else {
            return take(&mut self.0).ok();
        };
        let ends = !word & MORE;
        let word = word & (ends ^ ends.wrapping_sub(1));
        let word = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
        let word = word & 0x0000_3fff_0000_3fff | (word & 0x3fff_0000_3fff_0000) >> 2;
        let low = word & 0x0fff_ffff | (word & 0x0fff_ffff_0000_0000) >> 4;
        self.0 = &self.0[(ends.trailing_zeros() as usize / 8 + 1).min(8)..];
        if ends != 0 {
            return Some(low);
        }
        let ninth = self.byte()?;
        let tenth = if ninth < 0x80 { 0 } else { self.byte().filter(|tenth| *tenth <= 1)? };
        Some(low | (ninth & 0x7f) << 56 | tenth << 63)
    }

    /// A number of fewer than 64 bits, whose encoding may be no longer than its type needs.
    #[inline(always)]
    fn narrow<T: TryFrom<u64>>(&mut self) -> Option<T> {
        let before = self.0.len();
        let number = self.number()?.try_into().ok()?;
        (before - self.0.len() <= (8 * size_of::<T>()).div_ceil(7)).then_some(number)
    }

    #[inline(always)]
    fn signed(&mut self) -> Option<i64> {
        self.number().map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    #[inline(always)]
    fn timestamp(&mut self) -> Option<Timestamp> {
        self.number().map(Timestamp)
    }

    /// A string of fewer than 128 bytes.
    #[inline(always)]
    fn string(&mut self) -> Option<Found<'a>> {
        let length = self.byte().filter(|length| *length < 0x80)? as usize;
        let all = self.0;
        self.0 = all.get(length..)?;
        Some(Found(all, length))
    }

    #[inline(always)]
    fn call(&mut self, calls: &mut Vec<Call>) -> Option<()> {
        let id = CallId(self.number()?);
        if self.skip(READ) {
            let key = self.string()?;
            self.expect(NOW)?;
            let (forward, waited_millis) = self.end_of_call()?;
            push_with(calls, || {
                let request = Request::Data(DataRequest::Read { key: key.copy(), when: When::Now });
                Call { id, request, forward, waited_millis }
            });
        } else {
            self.expect(COMMIT)?;
            let request = DataRequest::Commit(self.transaction()?);
            let (forward, waited_millis) = self.end_of_call()?;
            push_with(calls, || Call {
                id,
                request: Request::Data(request),
                forward,
                waited_millis,
            });
        }
        Some(())
    }

    #[inline(always)]
    fn end_of_call(&mut self) -> Option<(Forward, u16)> {
        let forward = if self.skip(FORWARD_NO) {
            Forward::No
        } else {
            self.expect(FORWARD_TRY)?;
            Forward::Try(NodeId(self.narrow()?))
        };
        Some((forward, self.narrow()?))
    }

    fn transaction(&mut self) -> Option<Arc<Transaction>> {
        let (id, memo) = (self.string()?, self.string()?);
        let count = Some(self.byte()? as usize).filter(|count| *count <= MAX_OPS)?;
        let mut ops = Vec::with_capacity(count);
        for _ in 0..count {
            let key = self.string()?;
            self.expect(EXPECT_VALUE)?;
            let value = self.string()?;
            self.expect(ADD)?;
            let delta = self.signed()?;
            push_with(&mut ops, || Op {
                key: key.copy(),
                expect: Expect::Value(value.copy()),
                action: Action::Add(delta),
            });
        }
        self.expect(NONE)?;
        Some(Arc::new(Transaction { id: id.copy(), memo: memo.copy(), ops, scanned: None }))
    }

    #[inline(always)]
    fn success(&mut self, id: CallId, replies: &mut Vec<Reply>) -> Option<()> {
        if self.skip(OK_ROW) {
            let (at, written) = (self.timestamp()?, self.timestamp()?);
            self.expect(SOME)?;
            // The minimum of a row that has reservations is too wide to be read here.
            let (value, total, minimum) = (self.string()?, self.signed()?, self.signed()?);
            push_with(replies, || {
                let row = Some(Row::new(value.copy(), total, minimum));
                Reply { id, result: Ok(Response::Row { at, head: Head { written, row } }) }
            });
        } else {
            self.expect(OK_SOME_RECORD)?;
            let timestamp = self.timestamp()?;
            let attempt = Attempt { began: self.timestamp()?, incarnation: self.narrow()? };
            self.expect(COMMITTED)?;
            let memo = self.string()?;
            push_with(replies, || {
                let record =
                    Record { timestamp, attempt, outcome: Outcome::Committed, memo: memo.copy() };
                Reply { id, result: Ok(Response::Record(Some(record))) }
            });
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Key, Reservation, Reservations, Value,
        wire::{decode, encode},
    };

    /// Those on each side of every change of length, and some with bits all over.
    fn numbers() -> impl Iterator<Item = u64> {
        (0..64).flat_map(|bit| [1 << bit, (1 << bit) - 1, 0x9e37_79b9_7f4a_7c15 >> bit, !0 << bit])
    }

    fn string<const N: usize>(number: u64) -> SmallBytes<N> {
        SmallBytes::new(&Vec::from_iter(1..=(number % 47) as u8))
    }

    fn usual_calls(number: u64) -> [Call; 2] {
        let (key, action) = (string(number), Action::Add(number as i64));
        let ops = vec![Op { key, expect: Expect::Value(string(!number)), action }; 2];
        let commit =
            Transaction { id: string(number / 2), memo: string(number), ops, scanned: None };
        let read = DataRequest::Read { key: string(number), when: When::Now };
        let (id, guess) = (CallId(number), NodeId(number as u16));
        let commit = Call::new(id, DataRequest::Commit(commit.into()).into());
        [
            Call { forward: Forward::Try(guess), ..Call::new(id, read.into()) },
            Call { waited_millis: number as u16, ..commit },
        ]
    }

    fn usual_call(bytes: &mut &[u8]) -> Option<Call> {
        let mut calls = Vec::new();
        assert_eq!(usize::from(take_usual_call(bytes, &mut calls)), calls.len());
        calls.pop()
    }

    fn usual_responses(number: u64) -> [Response; 2] {
        let (at, written) = (Timestamp(number), Timestamp(!number));
        let row = Some(Row::new(string(number), number as i64, !number as i64));
        let attempt = Attempt { began: written, incarnation: number as u32 };
        let record =
            Record { timestamp: at, attempt, outcome: Outcome::Committed, memo: string(number) };
        [Response::Row { at, head: Head { written, row } }, Response::Record(Some(record))]
    }

    /// The bytes whole, with more after them, cut short at each place, and with each byte changed.
    fn variations(bytes: &[u8]) -> Vec<Vec<u8>> {
        let mut all = vec![bytes.to_vec(), [bytes, &[0xff; 64]].concat()];
        for place in 0..bytes.len() {
            all.push(bytes[..place].to_vec());
            for new in [&[0][..], &[1], &[2], &[0x7f], &[0x80], &[0xff], &[0x80, 0x80, 0x80, 0]] {
                all.push([&bytes[..place], new, &bytes[place + 1..]].concat());
            }
        }
        all
    }

    #[test]
    fn calls_have_the_derived_encoding() {
        let op = Op { key: Key::default(), expect: Expect::Absent, action: Action::Add(1) };
        let (id, memo, ops) = (Key::new(&[1; 200]), Value::default(), vec![op; 200]);
        let unusual = DataRequest::Commit(Transaction { id, memo, ops, scanned: None }.into());
        let others = [unusual.into(), Request::Ping]
            .map(|request| Call { forward: Forward::Anywhere, ..Call::new(CallId(1), request) });
        for call in numbers().flat_map(usual_calls).chain(others.clone()) {
            let mut bytes = Vec::new();
            append_call(call.id, &call, &mut bytes);
            assert_eq!(bytes, encode(&call));
            let expected = Some(call).filter(|call| !others.contains(call));
            assert_eq!(usual_call(&mut &bytes[..]), expected);
        }
    }

    #[test]
    fn whatever_is_read_as_a_usual_call_is_what_the_derived_code_reads() {
        for bytes in numbers().flat_map(usual_calls).flat_map(|call| variations(&encode(&call))) {
            let (mut rest, mut derived_rest) = (&bytes[..], &bytes[..]);
            if let Some(call) = usual_call(&mut rest) {
                assert_eq!(take(&mut derived_rest).ok(), Some(call), "{bytes:?}");
            }
            assert_eq!(rest, derived_rest, "{bytes:?}");
        }
    }

    #[test]
    fn replies_have_the_derived_encoding() {
        let at = Timestamp::MAX;
        let reserving = [i64::MIN, -1, 0, i64::MAX].map(|minimum| {
            let reservation = Reservation { owner: 1, since: at, until: at, amount: 1 };
            let reserved = Reservations::listing(vec![(reservation, 0)]);
            let row = Some(Row { reserved, ..Row::new(Value::default(), 0, minimum) });
            Response::Row { at, head: Head { written: at, row } }
        });
        for response in numbers().flat_map(usual_responses).chain(reserving.clone()) {
            let mut bytes = Vec::new();
            append_success(&response, &mut bytes);
            assert_eq!(bytes, encode(&Ok::<_, Rejection>(&response)));
            let expected = Some(response).filter(|response| !reserving.contains(response));
            let (id, mut replies) = (CallId(1), Vec::new());
            assert_eq!(take_usual_success(id, &mut &bytes[..], &mut replies), expected.is_some());
            assert_eq!(replies, Vec::from_iter(expected.map(|it| Reply { id, result: Ok(it) })));
        }
    }

    #[test]
    fn any_list_of_replies_is_read_or_refused_as_by_the_derived_code() {
        for number in numbers() {
            let [row, record] = usual_responses(number).map(Ok);
            let results = [row, Err(Rejection::Unavailable), record];
            let replies = Vec::from(results.map(|result| Reply { id: CallId(number), result }));
            for bytes in variations(&encode(&replies)) {
                assert_eq!(decode_replies(&bytes).ok(), decode(&bytes).ok(), "{bytes:?}");
            }
        }
    }
}
