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

/// Has the record that a commit asks for at hand, and all others in an archive file that is damaged.
struct PartlyArchived(Records);

impl Cluster for PartlyArchived {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        match request {
            Request::Data(DataRequest::Commit(_)) => self.0.call(request, via).await,
            _ => Err(Failure::Archive(ArchiveFault::Damaged)),
        }
    }
}

#[test]
fn a_retry_that_needs_a_damaged_file_says_so() {
    let batch = AtomicBatch::new(vec![pay("first"), pay("second")]).unwrap();
    let declined = record(batch.request(), Outcome::Refused { op: 0, why: Refusal::BelowMinimum });
    let client = Client::over(PartlyArchived(Records(vec![declined])));
    let error = block_on(client.transfer_atomically(&batch)).unwrap_err();
    assert!(error.to_string().contains("archive"), "the error does not name the archive");
    assert_eq!(error.code(), "outcome_unknown");
}

/// Loses a copy of every sequence, and stops another at its last transfer. Other requests are unavailable.
struct Stopping;

impl Cluster for Stopping {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        tally_ledger::admit(&request).unwrap();
        match request {
            Request::Data(DataRequest::Commit(sent)) if sent.first_lead().is_some() => {
                let mut forged = tally_types::Transaction::clone(&sent);
                forged.ops.remove(0);
                assert!(tally_ledger::admit(&DataRequest::Commit(forged.into()).into()).is_err());
                let at = Obstacle {
                    lead: Lead(0),
                    row: sent.ops[0].key.clone(),
                    why: Refusal::BelowMinimum,
                };
                Ok(Response::Stopped { at: Some(at.into()), has_lost_copy: true })
            }
            _ => Err(Failure::Unavailable),
        }
    }
}

#[test]
fn what_a_lost_copy_of_a_sequence_could_commit_is_never_called_unavailable() {
    let mut transfers: Vec<_> = (0..20).map(|id| pay(&id.to_string())).collect();
    transfers[15] = pay("0");
    let results = block_on(Client::over(Stopping).transfers_in_order(&transfers));
    let codes: Vec<_> = results.into_iter().map(|it| it.unwrap_err().code()).collect();
    assert_eq!(codes, [&["outcome_unknown"; 15][..], &["unavailable"; 5]].concat());
}

#[test]
fn a_refusal_that_is_not_recorded_is_in_doubt_behind_a_lost_copy() {
    let result = block_on(Client::over(Stopping).commit_in_order(&[pay("a")]));
    assert_eq!(result, Err((0, Error::OutcomeUnknown)));
}

/// Refuses every commit that has the transfer `refused`, and counts those that it takes.
struct Refusing {
    failure: Failure,
    taken: std::cell::Cell<usize>,
}

impl Cluster for Refusing {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        let Request::Data(DataRequest::Commit(sent)) = &request else { panic!("{request:?}") };
        let refused = record(pay("refused").request(), Outcome::Committed).0;
        if sent.id == refused || sent.ops.iter().any(|op| op.key == refused) {
            return Err(self.failure.clone());
        }
        self.taken.set(self.taken.get() + 1);
        Ok(match sent.first_lead() {
            Some(_) => Response::Sequenced(Timestamp(1000)),
            None => Response::Record(Some(record(request, Outcome::Committed).1)),
        })
    }
}

#[test]
fn an_ordered_batch_goes_on_only_after_an_answer_that_no_copy_can_change() {
    for (failure, goes_on) in [
        (Failure::Fenced(Fenced { sealed_at: None }), false),
        (Failure::Fenced(Fenced { sealed_at: Some(Timestamp(5)) }), false),
        (Failure::Denied(Denial::Unauthenticated), false),
        (Failure::OtherCluster, false),
        (Failure::Invalid(format!("{WRONG_RELEASE}it is too old")), false),
        (Failure::Importing, false),
        (Failure::Denied(Denial::Forbidden), true),
        (Failure::Invalid("legs: are wrong".into()), true),
    ] {
        for length in [2, 20] {
            let mut transfers: Vec<_> = (0..length).map(|id| pay(&id.to_string())).collect();
            transfers[0] = pay("refused");
            let client = Client::over(Refusing { failure: failure.clone(), taken: 0.into() });
            let results = block_on(client.transfers_in_order(&transfers));
            assert_eq!(results[0], Err(failure.clone().into()));
            assert_eq!(client.cluster().taken.get() > 0, goes_on, "{failure:?}");
            let rest = if goes_on { None } else { Some(&tally_client::Error::Unavailable) };
            assert!(results[1..].iter().all(|it| it.as_ref().err() == rest), "{results:?}");
        }
    }
}
