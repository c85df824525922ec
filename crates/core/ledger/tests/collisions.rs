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
