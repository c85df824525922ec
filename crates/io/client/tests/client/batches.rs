//! An atomic batch that is sent again to a restored cluster, which has only part of its decline.

use futures::executor::block_on;
use tally_client::*;
use tally_ledger::Difference;
use tally_types::*;

/// Answers every commit and look-up with the record that it has, if any.
struct Records(Vec<(Key, Record)>);

impl Cluster for Records {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        let found = self.0.iter().find(|(id, _)| id[..] == request.target().0[..]);
        Ok(Response::Record(found.map(|(_, record)| record.clone())))
    }
}

fn pay(id: &str) -> Transfer {
    let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

/// The record that `request` leaves under its own id.
fn record(request: Request, outcome: Outcome) -> (Key, Record) {
    let Request::Data(DataRequest::Commit(sent)) = request else { panic!("not a commit") };
    let (timestamp, attempt, memo) = (Timestamp(9), Attempt::OLDEST, sent.memo.clone());
    (sent.id.clone(), Record { timestamp, attempt, outcome, memo })
}

#[test]
fn a_batch_whose_decline_was_restored_in_part_is_a_conflict() {
    let batch = AtomicBatch::new(vec![pay("first"), pay("second")]).unwrap();
    let declined = record(batch.request(), Outcome::Refused { op: 0, why: Refusal::BelowMinimum });
    let paid_alone = record(pay("second").request(), Outcome::Committed);
    for records in [vec![declined.clone(), paid_alone], vec![declined]] {
        let answer = block_on(Client::over(Records(records)).transfer_atomically(&batch));
        assert_eq!(answer, Err(tally_client::Error::IdConflict(Difference::Batch)));
    }
}
