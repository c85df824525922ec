//! What the coordinator tells each kind of caller, once an id has a record or is known to have none.

use tally_types::{
    Attempt, Decision, Outcome, Record, Refusal, Response, Value, Vote,
    testhooks::{Bug, planted},
};

use super::Want;
use crate::{
    LeaseGuard, Reveals,
    outbox::{Caller, Effect, Outbox},
};

/// An attempt's decision, given its id's record. Any attempt but the recorded one has aborted.
pub(super) fn decision(attempt: Attempt, record: Option<&Record>) -> Decision {
    match record.filter(|record| record.attempt == attempt) {
        Some(Record { outcome: Outcome::Committed, timestamp, .. }) => Decision::Commit(*timestamp),
        Some(refusal) => Decision::Refuse(refusal.timestamp),
        None => Decision::Abort,
    }
}

/// Gives an answer which says that an id has no record: an abort, a conflict or "not found".
///
/// Callers act on such answers: a row drops its intent, or a client runs its transaction again. So
/// the answer cannot rest on the lease, because if the clock lies, a successor may have committed
/// the id. It is fenced instead: it waits for a new log entry, which a deposed leader cannot
/// commit.
pub(super) fn reply_no_record(reply: Effect, guard: &LeaseGuard, out: &mut Outbox) {
    if !planted(Bug::UnfencedAbort) {
        out.redo.log_timestamp(guard.clock.latest);
    }
    out.once_durable(reply);
}

/// Every reply that shows a record goes through commit wait, whether it is for the first caller, a
/// duplicate or a look-up.
#[inline]
pub(super) fn answer(caller: Caller, want: &Want, record: Option<&Record>) -> Effect {
    let (response, revealed) = match want {
        Want::Decision(attempt) => (Response::Decision(decision(*attempt, record)), None),
        Want::Refusal(attempt) => {
            // A reply with a memo could be shed, and the claim has a memo of its own.
            let own = record.filter(|record| record.attempt == *attempt);
            let own =
                own.map(|it| Record { memo: Value::default(), outcome: it.outcome.clone(), ..*it });
            (Response::Record(own), None)
        }
        Want::ClaimId(_) => {
            let taken = |record: &Record| Vote::Refused(record.timestamp, Refusal::Changed);
            (Response::Vote(record.map_or(Vote::Unprepared, taken)), None)
        }
        Want::Commit(transaction) if transaction.first_lead().is_some() => {
            (Response::Stopped { at: None, has_lost_copy: false }, record.map(|it| it.timestamp))
        }
        _ => (Response::Record(record.cloned()), record.map(|record| record.timestamp)),
    };
    let revealed = if planted(Bug::NoCommitWait) { None } else { revealed };
    Effect::Reply(caller, Ok(response), revealed.map_or(Reveals::NOTHING, Reveals::up_to))
}
