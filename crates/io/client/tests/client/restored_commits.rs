//! A general transaction that is sent again to a cluster restored from a backup of format 6.

use futures::executor::block_on;
use tally_client::*;
use tally_ledger::user_keys::{Ending, TransactionBuilder};
use tally_types::*;

const COMMITTED: Timestamp = Timestamp(9);

/// Answers a commit with a record that has its XXH3 digest, and a read with this.
struct Restored(Result<Head, Failure>);

impl Cluster for Restored {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        let Request::Data(DataRequest::Commit(sent)) = request else {
            return self.0.clone().map(|head| Response::Row { at: Timestamp(20), head });
        };
        let digest = xxhash_rust::xxh3::xxh3_128(&wire::encode(&(&sent.ops, &sent.scanned)));
        let memo = Value::concat(&[&[0xff], &digest.to_le_bytes()]);
        let (attempt, outcome) = (Attempt::OLDEST, Outcome::Committed);
        Ok(Response::Record(Some(Record { timestamp: COMMITTED, attempt, outcome, memo })))
    }
}

fn put_mine(key: Result<(Timestamp, &str), Failure>) -> Result<Ending, tally_client::Error> {
    let mut builder = TransactionBuilder::default();
    builder.write(b"k", Some(b"mine")).unwrap();
    let commit = builder.finish(b"id").unwrap().unwrap();
    let row = |value: &str| Some(Row::new(Value::new(value.as_bytes()), 0, 0));
    let head = key.map(|(written, value)| Head { written, row: row(value) });
    block_on(Client::over(Restored(head)).commit(&commit))
}

#[test]
fn a_commit_with_the_digest_of_a_record_of_format_6_is_compared_with_its_keys() {
    use tally_client::Error::{OutcomeUnknown, Unverifiable};

    assert_eq!(put_mine(Ok((COMMITTED, "mine"))), Ok(Ending::Committed(COMMITTED)));
    assert_eq!(put_mine(Ok((COMMITTED, "theirs"))), Ok(Ending::Duplicate(COMMITTED)));
    assert_eq!(put_mine(Ok((Timestamp(10), "mine"))), Err(Unverifiable(COMMITTED)));
    assert_eq!(put_mine(Err(Failure::Unavailable)), Err(OutcomeUnknown));
}
