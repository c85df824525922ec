//! Fencing through the log: what a tenure must do so that a wrong clock cannot break atomicity.

use std::time::Duration;

use tally_storage::{Answer, Change};
use tally_txn::{
    Caller, Effect, LeaseGuard, Locks, Origin, RequestTag, Tenure, TimestampAllocator,
};
use tally_types::*;

const CALLER: Caller = Caller::new(Origin::Client(1), CallId(1));
const BEGAN: Timestamp = Timestamp(100_000);
const NEXT_ENTRY: u64 = 5;

/// A tenure with one row, which starts at 10. None of its entries is ever taken.
struct Leaseholder {
    tenure: Tenure,
    timestamps: TimestampAllocator,
}

fn key() -> Key {
    Key::new(&[1])
}

fn guard(timestamps: &mut TimestampAllocator) -> LeaseGuard<'_> {
    let clock = Interval { earliest: Timestamp(1), latest: Timestamp(2) };
    LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps }
}

impl Leaseholder {
    fn above(floor: Timestamp) -> Self {
        let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, Timestamp::ZERO);
        let (guard, locks) = (&mut guard(&mut timestamps), &Locks::default());
        let mut tenure =
            Tenure::new(guard, Span::of_prefix(1), floor, locks, Timestamp::ZERO, NEXT_ENTRY);
        tenure.serve_data(guard, CALLER, DataRequest::Read { key: key(), when: When::Now });
        let row = Some(Row::new(Value::default(), 10, 0));
        tenure.loaded(guard, &key(), Answer::Head(Head { written: Timestamp(1), row }));
        tenure.take_effects().for_each(drop);
        Self { tenure, timestamps }
    }

    /// The response, if there is one, and the log entry that it waits for.
    fn response(&mut self) -> Option<(u64, Response)> {
        self.tenure.take_effects().find_map(|(index, effect)| match effect {
            Effect::Reply(_, Ok(response), _) => Some((index, response)),
            _ => None,
        })
    }

    fn ask(&mut self, request: ProtocolRequest) -> Option<(u64, Response)> {
        self.tenure.serve_protocol(&mut guard(&mut self.timestamps), CALLER, request);
        self.response()
    }

    fn prepare(&mut self, attempt: Attempt, delta: i64) -> Vote {
        self.prepare_action(attempt, Action::Add(delta))
    }

    fn commit(&mut self, attempt: Attempt) {
        let decision = Decision::Commit(attempt.began);
        self.ask(ProtocolRequest::Resolve { key: key(), attempt, decision });
    }

    fn prepare_action(&mut self, attempt: Attempt, action: Action) -> Vote {
        let op = Op { key: key(), expect: Expect::Anything, action }.into();
        match self.ask(ProtocolRequest::Prepare { id: key(), attempt, ranked: op }) {
            Some((_, Response::Vote(vote))) => vote,
            other => panic!("a prepare got {other:?}"),
        }
    }

    fn total(&mut self) -> i64 {
        let read = DataRequest::Read { key: key(), when: When::Now };
        self.tenure.serve_data(&mut guard(&mut self.timestamps), CALLER, read);
        match self.response() {
            Some((_, Response::Row { head, .. })) => head.row.unwrap().total,
            other => panic!("a read got {other:?}"),
        }
    }
}

#[test]
fn query_intent_waits_for_a_new_entry_and_bars_its_attempt_here_and_in_later_tenures() {
    let attempt = Attempt { began: BEGAN, incarnation: 1 };
    let mut participant = Leaseholder::above(Timestamp::ZERO);
    let answer = participant.ask(ProtocolRequest::QueryIntent { key: key(), attempt });
    assert!(matches!(answer, Some((NEXT_ENTRY, Response::Vote(Vote::Unprepared)))), "{answer:?}");
    assert_eq!(participant.prepare(attempt, 1), Vote::Barred(BEGAN));

    let logged = participant.tenure.take_redo(NEXT_ENTRY).unwrap().high;
    let mut successor = Leaseholder::above(logged);
    assert_eq!(successor.prepare(attempt, 1), Vote::Barred(BEGAN));
    let retry = Attempt { began: BEGAN.next(), ..attempt };
    assert_eq!(successor.prepare(retry, 1), Vote::Prepared(BEGAN.next()));
}

/// A deposed tenure can take a late copy of a prepare, while its successor revokes the vote that counts.
#[test]
fn a_confirmation_waits_for_the_entry_of_its_intent_or_else_for_a_new_one() {
    let attempt = Attempt { began: BEGAN, incarnation: 1 };
    let confirm = || ProtocolRequest::Confirm { key: key(), attempt, at: BEGAN };
    let mut participant = Leaseholder::above(Timestamp::ZERO);
    participant.prepare(attempt, 1);
    assert_eq!(
        participant.ask(confirm()),
        Some((NEXT_ENTRY, Response::Vote(Vote::Prepared(BEGAN))))
    );

    let mut participant = Leaseholder::above(Timestamp::ZERO);
    assert_eq!(participant.ask(confirm()), Some((NEXT_ENTRY, Response::Vote(Vote::Unprepared))));
    assert_eq!(participant.prepare(attempt, 1), Vote::Barred(BEGAN));
}

#[test]
fn two_attempts_that_a_restarted_node_gave_one_timestamp_stay_apart() {
    let [first, second] = [1, 2].map(|incarnation| Attempt { began: BEGAN, incarnation });
    let commit = Decision::Commit(BEGAN);
    for (decisions, total) in [([commit, commit], 17), ([Decision::Abort, commit], 14)] {
        let mut participant = Leaseholder::above(Timestamp::ZERO);
        assert_eq!(participant.prepare(first, 3), Vote::Prepared(BEGAN));
        assert_eq!(participant.prepare(second, 4), Vote::Prepared(BEGAN));
        for (attempt, decision) in [first, second].into_iter().zip(decisions) {
            participant.ask(ProtocolRequest::Resolve { key: key(), attempt, decision });
        }
        assert_eq!(participant.total(), total);
    }
}

#[test]
fn a_read_at_a_timestamp_that_two_commits_share_sees_both() {
    let tied = [1, 2].map(|incarnation| Attempt { began: BEGAN, incarnation });
    for order in [[0, 1], [1, 0]] {
        let mut participant = Leaseholder::above(Timestamp::ZERO);
        participant.prepare(tied[0], 3);
        participant.prepare(tied[1], 4);
        order.into_iter().for_each(|which| participant.commit(tied[which]));

        let redo = participant.tenure.take_redo(NEXT_ENTRY).unwrap();
        let changes = redo.changes(&mut Locks::default()).unwrap();
        let [Change::Version(_, version)] = &changes[..] else { panic!("{changes:?}") };
        assert_eq!((version.head.written, version.head.row.as_ref().unwrap().total), (BEGAN, 17));
        assert_eq!(version.writes().map(|(delta, _)| delta).sum::<i64>(), 7);
    }
}

#[test]
fn two_equal_reservations_of_one_timestamp_are_released_one_at_a_time() {
    let (mut participant, lasts) = (Leaseholder::above(Timestamp::ZERO), Duration::from_secs(60));
    let tied = [1, 2].map(|incarnation| Attempt { began: BEGAN, incarnation });
    for attempt in tied {
        participant.prepare_action(attempt, Action::Reserve { owner: 1, amount: 5, lasts });
    }
    tied.into_iter().for_each(|attempt| participant.commit(attempt));

    let reservation = Reservation { owner: 1, since: BEGAN, until: BEGAN + lasts, amount: 5 };
    for began in [200_000, 300_000].map(Timestamp) {
        let capture = Attempt { began, incarnation: 2 };
        let vote = participant
            .prepare_action(capture, Action::Release { reservation, taking: 5, is_rest: false });
        assert_eq!(vote, Vote::Prepared(began));
        participant.commit(capture);
    }
    assert_eq!(participant.total(), 0);
}

/// Has the tenure coordinate a transaction that read a row of another range at `snapshot`. Returns
/// the tag of the prepare that it sends to that row, and the attempt.
fn coordinate(coordinator: &mut Leaseholder, snapshot: Timestamp) -> (RequestTag, Attempt) {
    let op =
        Op { key: Key::new(&[2]), expect: Expect::Unchanged(snapshot), action: Action::Delete };
    // With a scan, the coordinator logs nothing before the outcome.
    let scanned = Some(Box::new(ScannedSpans { at: snapshot, spans: vec![Span::of_prefix(2)] }));
    let transaction = Transaction { id: key(), memo: Value::default(), ops: vec![op], scanned };
    let (tenure, guard) = (&mut coordinator.tenure, &mut guard(&mut coordinator.timestamps));
    tenure.serve_data(guard, CALLER, DataRequest::Commit(transaction.into()));
    tenure.loaded(guard, &key(), Answer::Record(None));
    let asked = tenure.take_effects().find_map(|(_, effect)| match effect {
        Effect::Ask(tag, Request::Protocol(ProtocolRequest::Prepare { attempt, .. })) => {
            Some((tag, attempt))
        }
        _ => None,
    });
    asked.expect("it prepares the row")
}

#[test]
fn a_transaction_is_dated_after_what_it_read_however_slow_its_coordinator() {
    let (_, attempt) = coordinate(&mut Leaseholder::above(Timestamp::ZERO), BEGAN);
    assert!(attempt.began > BEGAN);
}

/// The row may have been changed by a successor's commit of this very transaction.
#[test]
fn a_conflict_waits_for_a_new_entry() {
    let mut coordinator = Leaseholder::above(Timestamp::ZERO);
    let (tag, _) = coordinate(&mut coordinator, Timestamp(1));
    let changed = Response::Vote(Vote::Refused(BEGAN, Refusal::Changed));
    coordinator.tenure.hear(&mut guard(&mut coordinator.timestamps), tag, Ok(changed));
    let answer = coordinator.response();
    assert!(matches!(answer, Some((NEXT_ENTRY, Response::Conflict))), "{answer:?}");
}

/// The other rows were asked for amounts that nobody has confirmed, so their reasons may be false.
#[test]
fn a_capture_of_the_rest_is_declined_for_its_payers_reason_whoever_answers_first() {
    let reservation = Reservation { owner: 1, since: Timestamp(1), until: BEGAN, amount: 5 };
    let op = |key, action| Op { key: Key::new(&[key]), expect: Expect::Anything, action };
    let ops = vec![
        op(2, Action::Release { reservation, taking: 5, is_rest: true }),
        op(3, Action::Spend { amount: 5, allowance: 5, deadline: BEGAN }),
    ];
    let transaction = Transaction { id: key(), memo: Value::default(), ops, scanned: None };
    let mut coordinator = Leaseholder::above(Timestamp::ZERO);
    let (tenure, guard) = (&mut coordinator.tenure, &mut guard(&mut coordinator.timestamps));
    tenure.serve_data(guard, CALLER, DataRequest::Commit(transaction.into()));
    tenure.loaded(guard, &key(), Answer::Record(None));
    let asked = tenure.take_effects().filter_map(|(_, effect)| match effect {
        Effect::Ask(tag, _) => Some(tag),
        _ => None,
    });
    let asked: Vec<_> = asked.collect();
    for (tag, why) in asked.into_iter().rev().zip([Refusal::BelowMinimum, Refusal::NotReserved]) {
        tenure.hear(guard, tag, Ok(Response::Vote(Vote::Refused(Timestamp(9), why))));
    }
    let answer = coordinator.response();
    let Some((_, Response::Record(Some(record)))) = answer else { panic!("{answer:?}") };
    assert_eq!(record.outcome, Outcome::Refused { op: 0, why: Refusal::NotReserved });
}

#[test]
fn a_look_up_that_finds_nothing_waits_for_a_new_entry() {
    let mut coordinator = Leaseholder::above(Timestamp::ZERO);
    let guard = &mut guard(&mut coordinator.timestamps);
    coordinator.tenure.serve_data(guard, CALLER, DataRequest::Find(key()));
    coordinator.tenure.loaded(guard, &key(), Answer::Record(None));
    let answer = coordinator.response();
    assert!(matches!(answer, Some((NEXT_ENTRY, Response::Record(None)))), "{answer:?}");
}

/// Takes the tenure's effects, and returns the last request that it has sent.
fn last_request(tenure: &mut Tenure) -> RequestTag {
    let asks = tenure.take_effects().filter_map(|(_, effect)| match effect {
        Effect::Ask(tag, _) => Some(tag),
        _ => None,
    });
    asks.last().expect("it has sent a request")
}

/// A tenure with a claim's intent at `prepared`, and the id that is claimed.
fn with_claim(attempt: Attempt, prepared: Timestamp) -> (Leaseholder, Key) {
    let (mut participant, claimed) = (Leaseholder::above(Timestamp::ZERO), Key::new(&[1, 1]));
    let action = Action::ClaimId(Value::default());
    let ranked = Op { key: claimed.clone(), expect: Expect::Anything, action }.into();
    participant.ask(ProtocolRequest::Prepare { id: key(), attempt, ranked });
    let Leaseholder { tenure, timestamps } = &mut participant;
    let guard = &mut guard(timestamps);
    tenure.loaded(guard, &claimed, Answer::Record(None));
    tenure.loaded(guard, &claimed, Answer::Head(Head { written: prepared.previous(), row: None }));
    let vote = participant.response().map(|(_, vote)| vote);
    assert!(matches!(vote, Some(Response::Vote(Vote::Prepared(at))) if at >= prepared), "{vote:?}");
    (participant, claimed)
}

fn assert_claim_was_dropped(mut participant: Leaseholder, claimed: Key, attempt: Attempt) {
    let answer = participant.ask(ProtocolRequest::QueryIntent { key: claimed, attempt });
    assert!(matches!(answer, Some((_, Response::Vote(Vote::Unprepared)))), "{answer:?}");
    let redo = participant.tenure.take_redo(NEXT_ENTRY).unwrap();
    assert_eq!(redo.stored_bytes(), 0, "it wrote a record");
}

/// Its successor prepared another copy of the claim, at a lower timestamp, and that vote counted.
#[test]
fn a_deposed_tenure_drops_a_claim_that_lies_above_its_commit() {
    let attempt = Attempt { began: BEGAN, incarnation: 1 };
    let (mut deposed, key) = with_claim(attempt, Timestamp(200_000));
    let decision = Decision::Commit(BEGAN);
    deposed.ask(ProtocolRequest::Resolve { key: key.clone(), attempt, decision });
    assert_claim_was_dropped(deposed, key, attempt);
}

/// The refusal was its own, and never became durable. Its successor ran the transaction again.
#[test]
fn a_deposed_tenure_drops_a_refused_claim_if_another_attempt_has_the_record() {
    let attempt = Attempt { began: BEGAN, incarnation: 1 };
    let (mut deposed, key) = with_claim(attempt, BEGAN);
    let Leaseholder { tenure, timestamps } = &mut deposed;
    let (guard, decision) = (&mut guard(timestamps), Decision::Refuse(BEGAN));
    let resolve = ProtocolRequest::Resolve { key: key.clone(), attempt, decision };
    tenure.serve_protocol(guard, CALLER, resolve);

    let (timestamp, memo) = (Timestamp(200_000), Value::default());
    let retry = Attempt { began: timestamp, incarnation: 2 };
    let record = Record { timestamp, attempt: retry, outcome: Outcome::Committed, memo };
    let tag = last_request(tenure);
    tenure.hear(guard, tag, Ok(Response::Record(Some(record))));
    assert_claim_was_dropped(deposed, key, attempt);
}
