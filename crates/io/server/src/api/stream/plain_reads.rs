//! The encoding of a stream's commonest request and answer, written by hand: a strong read of an account, and that account.
//!
//! Generated code builds each as a message of several hundred bytes, with strings on the heap. It still defines the
//! encoding, and takes whatever is not written exactly so. The tests hold the two to the same bytes.

use bytes::{Buf, Bytes};
use prost::encoding::decode_varint;
use tally_client::{Account, Limits, Timestamp};
use tally_types::wire::append_varint;

use crate::proto::{self, stream_answer::Reply};

/// The key of a field that is a number.
const fn number(field: u8) -> u8 {
    field << 3
}

/// The key of a field that is a string or a message.
const fn delimited(field: u8) -> u8 {
    field << 3 | 2
}

/// Takes the first request of an encoded `StreamRequests`, if it has only a tag and a `get_account` that has only an id.
/// Returns those two.
#[inline]
pub fn take_plain_read(requests: &mut Bytes) -> Option<(u64, u64)> {
    let mut rest = &requests[..];
    let mut request = take_short(1, &mut rest)?;
    let tag = take_number(1, &mut request)?;
    let mut get_account = take_short(3, &mut request)?;
    let id = take_number(1, &mut get_account)?;
    if !request.is_empty() || !get_account.is_empty() {
        return None;
    }
    requests.advance(requests.len() - rest.len());
    Some((tag, id))
}

/// Takes a message whose length fits in one byte.
#[inline]
fn take_short<'a>(field: u8, bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let &[key, length @ ..0x80] = bytes.split_off(..2)? else { return None };
    bytes.split_off(..usize::from(length)).filter(|_| key == delimited(field))
}

#[inline]
fn take_number(field: u8, bytes: &mut &[u8]) -> Option<u64> {
    *bytes = bytes.strip_prefix(&[number(field)])?;
    decode_varint(bytes).ok()
}

/// Adds to an encoded `StreamAnswers` the answer that is an `account`, as it was `at` some moment.
#[inline]
pub fn append_answer(tag: u64, account: &Account, at: Timestamp, answers: &mut Vec<u8>) {
    let Account {
        id,
        currency,
        allow_negative,
        credit_limit,
        state,
        balance,
        available,
        limits,
        debited_today: _,
    } = *account;
    if limits != Limits::default() {
        let reply = Reply::Account(proto::Account::new(account, at));
        return super::append(tag, Ok(reply), answers);
    }
    let signed = |value: i64| (value << 1 ^ value >> 63) as u64;
    append_short(1, answers, |answer| {
        append_number(1, tag, answer);
        append_short(4, answer, |bytes| {
            append_number(1, id.0, bytes);
            append_number(2, signed(balance), bytes);
            append_number(3, signed(available), bytes);
            append_number(4, at.0, bytes);
            append_short(5, bytes, |text| text.extend(currency.as_str().as_bytes()));
            append_number(6, allow_negative.into(), bytes);
            append_short(7, bytes, |text| text.extend(state.as_str().as_bytes()));
            append_number(8, signed(credit_limit), bytes);
        });
    });
}

#[inline(always)]
fn append_number(field: u8, value: u64, bytes: &mut Vec<u8>) {
    if value != 0 {
        bytes.push(number(field));
        append_varint(value, bytes);
    }
}

#[inline(always)]
fn append_short(field: u8, bytes: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>)) {
    bytes.extend_from_slice(&[delimited(field), 0]);
    let start = bytes.len();
    fill(bytes);
    let length = bytes.len() - start;
    assert!(length < 0x80, "an account's answer has only numbers and two short words");
    bytes[start - 1] = length as u8;
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use tally_client::{AccountId, Currency, State};

    use super::*;
    use crate::proto::{GetAccountRequest, StreamRequest, StreamRequests, stream_request::Call};

    const NUMBERS: [u64; 7] = [0, 1, 127, 128, 1 << 40, 1 << 63, u64::MAX];

    fn read(tag: u64, id: u64) -> StreamRequest {
        StreamRequest {
            tag,
            call: Some(Call::GetAccount(GetAccountRequest { id, ..Default::default() })),
        }
    }

    #[test]
    fn an_account_has_the_generated_encoding() {
        let currencies = [Currency::USD, "ABCDEFG8".parse().unwrap()];
        for (number, other) in NUMBERS.into_iter().flat_map(|it| NUMBERS.map(|other| (it, other))) {
            let account = Account {
                id: AccountId(number),
                currency: currencies[other as usize % 2],
                allow_negative: number > 1,
                credit_limit: other as i64,
                state: [State::Open, State::Frozen, State::Closed][other as usize % 3],
                balance: number as i64,
                available: !other as i64,
                limits: Limits { block_debits: other == 127, ..Limits::default() },
                debited_today: None,
            };
            let (at, mut by_hand, mut generated) = (Timestamp(other), Vec::new(), Vec::new());
            append_answer(number, &account, at, &mut by_hand);
            let reply = Reply::Account(proto::Account::new(&account, at));
            super::super::append(number, Ok(reply), &mut generated);
            assert_eq!(by_hand, generated);
        }
    }

    #[test]
    fn whatever_is_taken_as_a_plain_read_is_what_the_generated_code_reads() {
        for number in NUMBERS.into_iter().skip(1) {
            let whole = StreamRequests { requests: vec![read(number, number)] }.encode_to_vec();
            assert_eq!(take_plain_read(&mut whole.clone().into()), Some((number, number)));
            let changes =
                (0..whole.len()).flat_map(|place| (0..=u8::MAX).map(move |it| (place, it)));
            for (place, byte) in changes {
                let changed = [&whole[..place], &[byte], &whole[place + 1..], &[0x10, 1]].concat();
                let mut rest = Bytes::from(changed.clone());
                let requests =
                    Vec::from_iter(take_plain_read(&mut rest).map(|(tag, id)| read(tag, id)));
                let taken = &changed[..changed.len() - rest.len()];
                assert_eq!(StreamRequests::decode(taken), Ok(StreamRequests { requests }));
            }
        }
    }
}
