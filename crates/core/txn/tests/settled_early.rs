//! A busy row settles past a stalled coordinator's intents, which stay until their decisions come.

use std::time::Duration;

use tally_storage::{Answer, Change};
use tally_txn::{Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TimestampAllocator};
use tally_types::*;

const CALLER: Caller = Caller::new(Origin::Client(1), CallId(1));

/// One row's range, whose log commits at once.
struct Range {
    tenure: Tenure,
    timestamps: TimestampAllocator,
    uptime: Uptime,
    now: Timestamp,
    locks: Locks,
    index: u64,
    versions: Vec<Version>,
}

fn key() -> Key {
    Key::new(&[1])
}

fn attempt(number: u64) -> Attempt {
    Attempt { began: Timestamp(number * 100_000), incarnation: 1 }
}

fn guard(timestamps: &mut TimestampAllocator, uptime: Uptime, now: Timestamp) -> LeaseGuard<'_> {
    let clock = Interval { earliest: now, latest: now };
    LeaseGuard { uptime, clock, lease_end: Timestamp::MAX, timestamps }
}

impl Range {
    /// The row is empty, and reads have waited at it.
    fn watched() -> Self {
        let head = Head { written: Timestamp(1), row: Some(Row::new(Value::default(), 0, 0)) };
        let mut range = Self::inheriting(Locks::default(), vec![Version::new(head, 0, None)]);
        range.read(1);
        range.load();
        [2, 3].into_iter().for_each(|number| _ = range.prepare(number, Action::Add(1)));
        assert_eq!(range.read(4), None);
        [2, 3].into_iter().for_each(|number| range.resolve(number, Decision::Abort));
        range
    }

    fn inheriting(locks: Locks, versions: Vec<Version>) -> Self {
        let (zero, uptime) = (Timestamp::ZERO, Uptime::ZERO);
        let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, zero);
        let guard = &mut guard(&mut timestamps, uptime, zero);
        let tenure = Tenure::new(guard, Span::of_prefix(1), zero, &locks, zero, 1);
        Self { tenure, timestamps, uptime, now: zero, locks, index: 1, versions }
    }

    /// Has the tenure act, logs what it did, and returns its last answer.
    fn act(&mut self, act: impl FnOnce(&mut Tenure, &mut LeaseGuard)) -> Option<Response> {
        act(&mut self.tenure, &mut guard(&mut self.timestamps, self.uptime, self.now));
        if let Some(redo) = self.tenure.take_redo(self.index) {
            self.index += 1;
            for change in redo.changes(&mut self.locks).unwrap() {
                let Change::Version(_, version) = change else { panic!("{change:?}") };
                self.versions.push(version);
            }
            self.versions.sort_by_key(|version| version.head.written);
        }
        let answers = self.tenure.take_effects().filter_map(|(_, effect)| match effect {
            Effect::Reply(_, result, _) => Some(result.unwrap()),
            _ => None,
        });
        answers.last()
    }

    fn ask(&mut self, request: ProtocolRequest) -> Option<Vote> {
        match self.act(|tenure, guard| tenure.serve_protocol(guard, CALLER, request)) {
            Some(Response::Vote(vote)) => Some(vote),
            _ => None,
        }
    }

    fn load(&mut self) {
        let head = Answer::Head(self.versions.last().unwrap().head.clone());
        self.act(|tenure, guard| tenure.loaded(guard, &key(), head));
    }

    fn prepare(&mut self, number: u64, action: Action) -> Option<Vote> {
        let op = Op { key: key(), expect: Expect::Anything, action };
        let priority = Priority { patience: Patience::Nobody, backdated_millis: 0 };
        let ranked = RankedOp { op, priority, above: Timestamp::ZERO, is_distant: true }.into();
        self.ask(ProtocolRequest::Prepare { id: Key::new(&[2]), attempt: attempt(number), ranked })
    }

    fn resolve(&mut self, number: u64, decision: Decision) {
        self.ask(ProtocolRequest::Resolve { key: key(), attempt: attempt(number), decision });
    }

    fn commit(&mut self, number: u64) {
        self.resolve(number, Decision::Commit(attempt(number).began));
    }

    /// Prepares and confirms a credit, whose coordinator then stalls.
    fn confirm_credit(&mut self, number: u64, amount: i64) {
        let (attempt, at) = (attempt(number), attempt(number).began);
        assert_eq!(self.prepare(number, Action::Add(amount)), Some(Vote::Revocable(at)));
        self.ask(ProtocolRequest::Confirm { key: key(), attempt, at });
    }

    fn wait(&mut self) {
        self.uptime = self.uptime + Duration::from_millis(100);
        self.act(Tenure::tick);
    }

    /// The total as of an attempt's timestamp, unless the read must wait.
    fn read(&mut self, number: u64) -> Option<i64> {
        self.now = attempt(number).began;
        let read = DataRequest::Read { key: key(), when: When::Now };
        match self.act(|tenure, guard| tenure.serve_data(guard, CALLER, read))? {
            Response::Row { head, .. } => Some(head.row?.total),
            other => panic!("{other:?}"),
        }
    }

    fn totals(&self) -> Vec<i64> {
        self.versions.iter().map(|version| version.head.row.as_ref().unwrap().total).collect()
    }
}

#[test]
fn a_confirmed_credit_settles_and_still_answers_a_recovery_and_a_late_prepare() {
    let mut range = Range::watched();
    range.confirm_credit(10, 5);
    range.prepare(11, Action::Add(2));
    range.commit(11);
    assert_eq!(range.totals(), [0]);
    range.wait();
    assert_eq!((range.totals(), range.locks.count()), (vec![0, 5, 7], 1));

    let prepared = Some(Vote::Prepared(attempt(10).began));
    assert_eq!(range.prepare(10, Action::Add(5)), prepared);
    let query = ProtocolRequest::QueryIntent { key: key(), attempt: attempt(10) };
    assert_eq!(range.ask(query), prepared);
    range.commit(10);
    assert_eq!((range.read(20), range.totals().len(), range.locks.count()), (Some(7), 3, 0));
}

#[test]
fn a_successor_neither_pays_such_a_credit_again_nor_lets_it_be_spent_twice() {
    let implicit = Decision::ImplicitCommit(attempt(10).began);
    for (is_loaded_first, is_implicit) in [(true, false), (false, false), (true, true)] {
        let mut first = Range::watched();
        // This moves behind the credit, and so is inherited as undecided in front of it.
        first.confirm_credit(9, 1);
        first.confirm_credit(10, 5);
        first.prepare(14, Action::Add(2));
        first.ask(ProtocolRequest::Pin { key: key(), attempt: attempt(14) });
        first.resolve(9, Decision::Commit(attempt(15).began));
        first.wait();
        assert_eq!(first.totals(), [0, 5]);

        let mut next = Range::inheriting(first.locks, first.versions);
        if is_loaded_first {
            next.load();
        }
        if is_implicit {
            next.resolve(10, implicit)
        } else {
            next.commit(10)
        }
        if !is_loaded_first {
            next.load();
        }
        assert_eq!(next.prepare(20, Action::Add(-6)), Some(Vote::Unprepared), "it has only 5");
        next.resolve(9, Decision::Commit(attempt(15).began));
        [10, 14].into_iter().for_each(|number| next.commit(number));
        assert_eq!((next.totals(), next.locks.count()), (vec![0, 5, 7, 8], 0));
    }
}

#[test]
fn an_exclusive_intent_keeps_its_row_when_an_inherited_credit_turns_out_to_have_settled() {
    let mut first = Range::watched();
    let (attempt, at) = (attempt(10), attempt(10).began);
    first.prepare(10, Action::AddEach([(5, Key::new(&[2]))].into()));
    first.ask(ProtocolRequest::Confirm { key: key(), attempt, at });
    first.wait();
    let put = first.prepare(11, Action::Put { value: Value::new(b"frozen"), minimum: 0 });
    assert!(matches!(put, Some(Vote::Prepared(_))), "{put:?}");

    let mut next = Range::inheriting(first.locks, first.versions);
    next.load();
    next.commit(10);
    assert_eq!(next.prepare(20, Action::Add(1)), Some(Vote::Excluded));
}

#[test]
fn credits_settle_past_a_stalled_check_which_still_keeps_the_rows_value() {
    let mut range = Range::watched();
    range.prepare(10, Action::Check);
    range.prepare(11, Action::Add(2));
    range.commit(11);
    range.wait();
    assert_eq!(range.read(12), Some(2));
    let put = Action::Put { value: Value::new(b"frozen"), minimum: 0 };
    assert_eq!(range.prepare(13, put.clone()), Some(Vote::Unprepared));

    range.resolve(10, Decision::Commit(attempt(30).began));
    let Some(Vote::Prepared(at)) = range.prepare(14, put) else { panic!("the row is free") };
    assert!(at > attempt(30).began);
}

#[test]
fn an_implicit_commit_settles_a_debit_at_once_and_a_successor_does_not_take_it_again() {
    let mut first = Range::watched();
    first.prepare(9, Action::Add(5));
    first.commit(9);
    first.prepare(10, Action::Add(-3));
    first.resolve(10, Decision::ImplicitCommit(attempt(10).began));
    assert_eq!((first.read(11), first.locks.count()), (Some(2), 1));

    let mut next = Range::inheriting(first.locks, first.versions);
    next.load();
    assert_eq!(next.prepare(20, Action::Add(-2)), Some(Vote::Unprepared), "it cannot tell yet");
    next.commit(10);
    assert!(matches!(next.prepare(21, Action::Add(-2)), Some(Vote::Prepared(_))));
    assert_eq!((next.totals(), next.locks.count()), (vec![0, 5, 2], 1));
}
