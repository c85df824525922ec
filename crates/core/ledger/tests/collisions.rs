//! That a request is not taken for the retry of another, though the two were crafted to have one XXH3 hash.
//!
//! XXH3 sums a product for each eight bytes of a long input. At bytes 136 and 264, the words here give both
//! products the same factor. So adding one to the first word, and taking one from the second, changes nothing.

use tally_ledger::{user_keys::*, *};
use tally_types::*;

const PLACES: [usize; 2] = [136, 264];
const WORDS: [[&str; 2]; 2] = [["b---0aaa", "c---K-t_"], ["c---0aaa", "b---K-t_"]];

/// Text that has the `words` at their places, if it lies at byte `start` of what is hashed.
fn text(start: usize, length: usize, words: [&str; 2]) -> String {
    let mut all = "-".repeat(1000);
    for (place, word) in PLACES.into_iter().zip(words) {
        all.replace_range(place..place + word.len(), word);
    }
    all[start..start + length].to_owned()
}

fn committed(request: Request) -> Response {
    let Request::Data(DataRequest::Commit(sent)) = request else { panic!("not a commit") };
    let (timestamp, attempt, outcome) = (Timestamp(9), Attempt::OLDEST, Outcome::Committed);
    Response::Record(Some(Record { timestamp, attempt, outcome, memo: sent.memo.clone() }))
}

/// Four transfers, of which the second and the third have the `words` in their ids.
fn batch(words: [&str; 2]) -> AtomicBatch {
    let transfers = (0..4).map(|place| {
        let id = format!("{place}{}", text(4 + 109 * place, 99, words));
        let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
        Transfer::new(TransferId::new(&id).unwrap(), legs).unwrap()
    });
    AtomicBatch::new(transfers.collect()).unwrap()
}

fn put(words: [&str; 2]) -> Commit {
    let mut builder = TransactionBuilder::default();
    builder.write(b"k", Some(text(8, 500, words).as_bytes())).unwrap();
    builder.finish(b"id").unwrap().unwrap()
}

#[test]
fn a_batch_with_other_ids_is_no_retry() {
    let [first, second] = WORDS.map(batch);
    assert_ne!(first.transfers(), second.transfers());
    let answer = second.receipts(committed(first.request()));
    let conflict = Err(Error::IdConflict(Difference::Batch));
    assert_eq!(answer, conflict, "transfers that were never made have receipts");
}

#[test]
fn a_transaction_with_another_value_is_no_retry() {
    let [first, second] = WORDS.map(put);
    assert_ne!(first, second);
    let answer = second.ending(committed(first.request()));
    let duplicate = Ok(Ending::Duplicate(Timestamp(9)));
    assert_eq!(answer, duplicate, "a write that was never made is acknowledged");
}

/// A transaction's record as stored format 6 had it.
fn in_old_format(commit: &Commit) -> Response {
    let Request::Data(DataRequest::Commit(sent)) = commit.request() else { panic!("no commit") };
    let digest = xxhash_rust::xxh3::xxh3_128(&wire::encode(&(&sent.ops, &sent.scanned)));
    let memo = Value::concat(&[&[0xff], &digest.to_le_bytes()]);
    committed(DataRequest::Commit(Transaction { memo, ..(*sent).clone() }.into()).into())
}

/// A key that was last written at `written`.
fn head(written: u64, value: &[u8]) -> Head {
    Head { written: Timestamp(written), row: Some(Row::new(Value::new(value), 0, 0)) }
}

/// What `sent` is told by the record of `first`, while its keys have these `heads`.
fn answer_in_old_format(first: &Commit, sent: &Commit, heads: &[Head]) -> Result<Ending, Error> {
    match sent.ending(in_old_format(first)) {
        Err(Error::Unverifiable(at)) => sent.verify(at, heads),
        ending => ending,
    }
}

#[test]
fn a_transaction_still_knows_its_record_of_format_6() {
    let (commit, key) = (put(WORDS[0]), head(9, text(8, 500, WORDS[0]).as_bytes()));
    let answer = answer_in_old_format(&commit, &commit, &[key]);
    assert_eq!(answer, Ok(Ending::Committed(Timestamp(9))));
}

#[test]
fn no_collision_matches_a_record_of_format_6() {
    let ([first, second], key) = (WORDS.map(put), head(9, text(8, 500, WORDS[0]).as_bytes()));
    let (answer, duplicate) =
        (answer_in_old_format(&first, &second, &[key]), Ending::Duplicate(Timestamp(9)));
    assert_eq!(answer, Ok(duplicate), "a write that was never made is acknowledged");
}

#[test]
fn neither_of_two_collisions_is_told_an_outcome_once_their_key_is_overwritten() {
    let [first, second] = WORDS.map(put);
    for (sent, words) in [&first, &second].into_iter().zip(WORDS) {
        for key in [head(10, text(8, 500, words).as_bytes()), Head::default()] {
            let answer = answer_in_old_format(&first, sent, &[key]);
            assert_eq!(answer, Err(Error::Unverifiable(Timestamp(9))));
        }
    }
}

#[test]
fn a_record_of_format_6_proves_no_read() {
    let (mut getter, mut scanner) = (TransactionBuilder::default(), TransactionBuilder::default());
    getter.read(b"k").unwrap();
    scanner.scanned(KeyRange::prefix("other")).unwrap();
    for mut builder in [getter, scanner] {
        builder.snapshot = Some(Timestamp(5));
        builder.write(b"k", Some(b"v")).unwrap();
        let commit = builder.finish(b"id").unwrap().unwrap();
        let error = answer_in_old_format(&commit, &commit, &[head(9, b"v")]).unwrap_err();
        assert_eq!((error.code(), error.is_passing()), ("outcome_unknown", false));
    }
}
