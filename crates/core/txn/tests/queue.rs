//! Rows' wait queues, and wait-die.

use tally_storage::Answer;
use tally_txn::{
    Caller, Effect, LeaseGuard, Locks, Origin, RequestTag, Tenure, TimestampAllocator,
};
use tally_types::*;

use self::Told::{Abort, No, Yes};

/// A tenure with one row, which starts at 10. Attempts and their calls go by the same numbers.
struct Participant {
    tenure: Tenure,
    timestamps: TimestampAllocator,
    /// The prepares that it has sent as a coordinator.
    asked: Vec<RequestTag>,
}

#[derive(Debug, PartialEq)]
enum Told {
    Yes(u64),
    No(u64),
    Abort(u64),
}

fn key() -> Key {
    Key::new(&[1])
}

fn guard(timestamps: &mut TimestampAllocator) -> LeaseGuard<'_> {
    let clock = Interval { earliest: Timestamp(1), latest: Timestamp(2) };
    LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps }
}

fn attempt(number: u64) -> Attempt {
    Attempt { began: Timestamp(number * 100_000), incarnation: 7 }
}

fn op(action: Action) -> Op {
    Op { key: key(), expect: Expect::Anything, action }
}

fn caller(id: u64) -> Caller {
    Caller::new(Origin::Client(1), CallId(id))
}

impl Participant {
    fn new() -> Self {
        let (mut timestamps, zero) =
            (TimestampAllocator::new(Some(TimestampLane(1)), 0, Timestamp::ZERO), Timestamp::ZERO);
        let guard = &mut guard(&mut timestamps);
        let mut tenure = Tenure::new(guard, Span::of_prefix(1), zero, &Locks::default(), zero, 1);
        tenure.serve_data(guard, caller(0), DataRequest::Read { key: key(), when: When::Now });
        let row = Some(Row::new(Value::default(), 10, 0));
        tenure.loaded(guard, &key(), Answer::Head(Head { written: Timestamp(1), row }));
        Self { tenure, timestamps, asked: Vec::new() }
    }

    fn add(&mut self, number: u64, delta: i64) -> Vec<Told> {
        self.prepare(number, delta, Priority::default())
    }

    fn prepare(&mut self, number: u64, delta: i64, priority: Priority) -> Vec<Told> {
        let ranked = RankedOp {
            op: op(Action::Add(delta)),
            priority,
            above: Timestamp::ZERO,
            is_distant: false,
        }
        .into();
        self.step(number, ProtocolRequest::Prepare { id: key(), attempt: attempt(number), ranked })
    }

    fn step(&mut self, number: u64, request: ProtocolRequest) -> Vec<Told> {
        self.tenure.serve_protocol(&mut guard(&mut self.timestamps), caller(number), request);
        self.told()
    }

    /// Is told to abort, and prepares again, as a coordinator with no other intents would.
    fn wait(&mut self, number: u64, delta: i64) {
        assert_eq!(self.add(number, delta), [Abort(number)]);
        let priority = Priority { patience: Patience::Anyone, backdated_millis: 0 };
        assert_eq!(self.prepare(number, delta, priority), []);
    }

    fn end(&mut self, number: u64, decision: Decision) -> Vec<Told> {
        self.step(
            number,
            ProtocolRequest::Resolve { key: key(), attempt: attempt(number), decision },
        )
    }

    fn commit(&mut self, number: u64, at: u64) -> Vec<Told> {
        self.end(number, Decision::Commit(attempt(at).began))
    }

    /// Coordinates a payment from the row to one in another range.
    fn pay(&mut self, number: u64, amount: i64) -> Vec<Told> {
        let (id, payee) = (Key::new(&[1, number as u8]), Key::new(&[2]));
        let ops = vec![op(Action::Add(-amount)), Op { key: payee, ..op(Action::Add(amount)) }];
        let payment = Transaction { id: id.clone(), memo: Value::default(), ops, scanned: None };
        let guard = &mut guard(&mut self.timestamps);
        guard.clock.latest = attempt(number).began;
        self.tenure.serve_data(guard, caller(number), DataRequest::Commit(payment.into()));
        self.tenure.loaded(guard, &id, Answer::Record(None));
        self.told()
    }

    /// Gives the payee's vote on the only payment that has asked for one.
    fn hear(&mut self, vote: Result<Vote, Failure>) -> Vec<Told> {
        assert_eq!(self.asked.len(), 1);
        let (tag, guard) = (self.asked.remove(0), &mut guard(&mut self.timestamps));
        self.tenure.hear(guard, tag, vote.map(Response::Vote));
        self.told()
    }

    fn told(&mut self) -> Vec<Told> {
        let replies = self.tenure.take_effects().filter_map(|(_, effect)| match effect {
            Effect::Reply(Caller { id: CallId(0), .. }, ..) => None,
            Effect::Reply(Caller { id: CallId(id), .. }, Ok(response), _) => Some(match response {
                Response::Vote(Vote::Unprepared) => Abort(id),
                Response::Vote(Vote::Refused(..)) => No(id),
                Response::Record(Some(Record { outcome: Outcome::Refused { .. }, .. })) => No(id),
                _ => Yes(id),
            }),
            Effect::Ask(tag, _) => {
                self.asked.push(tag);
                None
            }
            _ => None,
        });
        replies.collect()
    }
}

#[test]
fn additions_wait_behind_a_put_that_waits() {
    let mut participant = Participant::new();
    assert_eq!(participant.add(1, 1), [Yes(1)]);
    let put = op(Action::Put { value: Value::new(b"new"), minimum: 0 });
    participant.tenure.serve_data(
        &mut guard(&mut participant.timestamps),
        caller(2),
        DataRequest::Write(put.into()),
    );
    participant.wait(3, 1);
    assert_eq!(participant.commit(1, 2), [Yes(2), Yes(3)]);
}

#[test]
fn a_debit_that_never_fitted_is_refused_without_holding_anyone_back() {
    let mut participant = Participant::new();
    assert_eq!(participant.add(1, -10), [Yes(1)]);
    participant.wait(2, -10);
    assert_eq!(participant.add(3, 10), [Yes(3)]);
    assert_eq!(participant.commit(1, 1), [No(2)]);
}

/// Debit 3 fitted at its own timestamp, but the money has gone since, and credit 4 may bring more.
fn with_a_closed_queue() -> Participant {
    let mut participant = Participant::new();
    assert_eq!(participant.add(1, -10), [Yes(1)]);
    participant.wait(3, -10);
    assert_eq!(participant.add(4, 10), [Yes(4)]);
    assert_eq!(participant.commit(1, 5), []);
    participant
}

#[test]
fn a_debit_that_waited_in_vain_holds_later_credits_back_until_it_has_an_answer() {
    let mut participant = with_a_closed_queue();
    participant.wait(6, 10);
    assert_eq!(participant.end(4, Decision::Abort), [No(3), Yes(6)]);
}

/// Some other row's queue may be closed until the older attempt ends.
#[test]
fn an_older_attempt_passes_a_closed_queue() {
    assert_eq!(with_a_closed_queue().add(2, 1), [Yes(2)]);
}

#[test]
fn a_queue_opens_when_the_attempt_that_closed_it_aborts() {
    let mut participant = with_a_closed_queue();
    participant.wait(6, 10);
    assert_eq!(participant.end(3, Decision::Abort), [Abort(3), Yes(6)]);
}

#[test]
fn a_retry_passes_a_closed_queue_with_the_age_of_its_first_attempt() {
    let mut participant = with_a_closed_queue();
    assert_eq!(participant.add(20, 1), [Abort(20)]);
    let priority = Priority { patience: Patience::Nobody, backdated_millis: 2 };
    assert_eq!(participant.prepare(21, 1, priority), [Yes(21)]);
}

/// A row that six undecided credits would bring to 16.
fn busy() -> Participant {
    let mut participant = Participant::new();
    (1..=6).for_each(|number| assert_eq!(participant.add(number, 1), [Yes(number)]));
    participant
}

/// Payments 7 and 8 each want 15. The first has been admitted, and so has credit 9.
fn with_a_gap() -> Participant {
    let mut participant = busy();
    assert_eq!([participant.pay(7, 15), participant.pay(8, 15)], [[], []]);
    participant.wait(9, 100);
    (1..=5).for_each(|number| assert_eq!(participant.commit(number, number), []));
    assert_eq!(participant.commit(6, 6), [Yes(9)]);
    participant
}

#[test]
fn on_a_busy_row_a_debit_is_declined_below_credits_that_are_already_under_way() {
    assert_eq!(with_a_gap().hear(Ok(Vote::Prepared(attempt(10).began))), [Yes(7), No(8)]);
}

#[test]
fn a_debit_is_not_declined_in_a_gap_if_the_money_was_still_there() {
    let mut participant = with_a_gap();
    assert_eq!(participant.hear(Err(Failure::Unavailable)), []);
    assert_eq!(participant.hear(Ok(Vote::Prepared(attempt(10).began))), [Yes(8)]);

    let mut participant = with_a_gap();
    assert_eq!(participant.hear(Ok(Vote::Prepared(attempt(1000).began))), [Yes(7)]);
    assert_eq!(participant.commit(9, 900), []);
    assert_eq!(participant.hear(Ok(Vote::Prepared(attempt(10).began))), [Yes(8)]);
}

#[test]
fn no_gap_is_left_for_a_debit_whose_coordinator_is_elsewhere() {
    let mut participant = busy();
    [(7, -15), (8, -15), (9, 100)].into_iter().for_each(|(it, delta)| participant.wait(it, delta));
    (1..=5).for_each(|number| assert_eq!(participant.commit(number, number), []));
    assert_eq!(participant.commit(6, 6), [Yes(7)]);
    assert_eq!(participant.commit(7, 10), [No(8), Yes(9)]);
}

#[test]
fn a_row_drains_on_implicit_commits_but_keeps_their_intents_for_a_recovery() {
    let mut participant = busy();
    [(7, -16), (8, -16)].into_iter().for_each(|(it, delta)| participant.wait(it, delta));
    let mut announce = |it| participant.end(it, Decision::ImplicitCommit(attempt(it).began));
    (1..=5).for_each(|number| assert_eq!(announce(number), []));
    assert_eq!(announce(6), [Yes(7)]);

    let query = || ProtocolRequest::QueryIntent { key: key(), attempt: attempt(1) };
    assert_eq!(participant.step(1, query()), [Yes(1)]);
    assert_eq!(participant.commit(1, 1), []);
    assert_eq!(participant.step(1, query()), [Abort(1)]);
    assert_eq!(participant.end(7, Decision::ImplicitCommit(attempt(9).began)), [No(8)]);
}

#[test]
fn a_stream_of_debits_does_not_keep_credits_out_twice_in_a_row() {
    let mut participant = busy();
    [(7, -11), (8, -11), (9, 100)].into_iter().for_each(|(it, delta)| participant.wait(it, delta));
    (1..=5).for_each(|number| assert_eq!(participant.commit(number, number), []));
    assert_eq!(participant.commit(6, 6), [Yes(7)]);
    [(10, -5), (11, -5)].into_iter().for_each(|(it, delta)| participant.wait(it, delta));
    assert_eq!(participant.commit(7, 12), [No(8), Yes(10), Yes(9)]);
}

#[test]
fn a_put_does_not_need_a_drain_of_its_own() {
    let mut participant = busy();
    [(7, -15), (8, 1)].into_iter().for_each(|(it, delta)| participant.wait(it, delta));
    let put = op(Action::Put { value: Value::new(b"new"), minimum: 0 });
    let Participant { tenure, timestamps, .. } = &mut participant;
    let mut guard = guard(timestamps);
    guard.clock.latest = attempt(9).began;
    tenure.serve_data(&mut guard, caller(9), DataRequest::Write(put.into()));
    (1..=5).for_each(|number| assert_eq!(participant.commit(number, number), []));
    assert_eq!(participant.commit(6, 6), [Yes(9), Yes(7), Yes(8)]);
}

#[test]
fn reads_that_pile_up_on_a_stuck_row_leave_room_for_other_rows() {
    let mut participant = Participant::new();
    assert_eq!(participant.add(1, 1), [Yes(1)]);
    let Participant { tenure, timestamps, .. } = &mut participant;
    let mut guard = guard(timestamps);
    guard.clock.latest = attempt(2).began;
    let mut read = |key: Key| {
        tenure.serve_data(&mut guard, caller(0), DataRequest::Read { key, when: When::Now });
        tenure.take_effects().any(|(_, it)| matches!(it, Effect::Reply(_, Err(_), _)))
    };
    assert!((0..250_000).filter(|_| read(key())).count() > 0);
    assert!(!read(Key::new(&[1, 1])));
}

#[test]
fn only_so_many_reads_wait_for_a_row_that_may_be_large() {
    let timestamps = &mut TimestampAllocator::new(Some(TimestampLane(1)), 0, Timestamp::ZERO);
    let guard = &mut guard(timestamps);
    let (span, zero) = (Span::of_prefix(COLLECTED_PREFIX), Timestamp::ZERO);
    let mut tenure = Tenure::new(guard, span, zero, &Locks::default(), zero, 1);

    let key = Key::new(&[COLLECTED_PREFIX, 1]);
    for id in 0..10_000 {
        tenure.serve_data(
            guard,
            caller(id),
            DataRequest::Read { key: key.clone(), when: When::Now },
        );
    }
    let refused =
        |effect: &_| matches!(effect, (_, Effect::Reply(_, Err(Rejection::Overloaded(_)), _)));
    assert!((5_000..9_000).contains(&tenure.take_effects().filter(refused).count()));
}
