//! A read is shown a version once that is certain, which may be before the log has it.

use tally_storage::Answer;
use tally_txn::{Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TimestampAllocator};
use tally_types::*;

const CALLER: Caller = Caller::new(Origin::Client(1), CallId(1));
const ATTEMPT: Attempt = Attempt { began: Timestamp(100_000), incarnation: 1 };

/// A range whose one row has 10.
struct Range {
    tenure: Tenure,
    timestamps: TimestampAllocator,
    now: Timestamp,
    next_entry: u64,
}

fn row() -> Key {
    Key::new(&[1])
}

fn add(key: Key, delta: i64) -> Op {
    Op { key, expect: Expect::Anything, action: Action::Add(delta) }
}

fn guard(timestamps: &mut TimestampAllocator, now: Timestamp) -> LeaseGuard<'_> {
    let clock = Interval { earliest: now, latest: now };
    LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps }
}

impl Range {
    fn new() -> Self {
        let (zero, now) = (Timestamp::ZERO, Timestamp(10));
        let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, zero);
        let guard = &mut guard(&mut timestamps, now);
        let mut tenure = Tenure::new(guard, Span::of_prefix(1), zero, &Locks::default(), zero, 1);
        tenure.serve_data(guard, CALLER, DataRequest::Read { key: row(), when: When::Now });
        let head = Head { written: Timestamp(1), row: Some(Row::new(Value::default(), 10, 0)) };
        tenure.loaded(guard, &row(), Answer::Head(head));
        Self { tenure, timestamps, now, next_entry: 1 }
    }

    /// Has the tenure act, and proposes what it did as one entry. Returns its last effect.
    fn log(&mut self, act: impl FnOnce(&mut Tenure, &mut LeaseGuard)) -> Option<Effect> {
        act(&mut self.tenure, &mut guard(&mut self.timestamps, self.now));
        self.tenure.take_redo(self.next_entry).expect("it did something");
        self.next_entry += 1;
        self.tenure.take_effects().last().map(|(_, effect)| effect)
    }

    fn ask(&mut self, request: ProtocolRequest) {
        self.log(|tenure, guard| tenure.serve_protocol(guard, CALLER, request));
    }

    fn commit(&mut self, ops: Vec<Op>) -> Option<Effect> {
        let id = Key::new(&[1, 1]);
        let transaction =
            Transaction { id: id.clone(), memo: Value::default(), ops, scanned: None };
        self.log(|tenure, guard| {
            tenure.serve_data(guard, CALLER, DataRequest::Commit(transaction.into()));
            tenure.loaded(guard, &id, Answer::Record(None));
        })
    }

    fn serve(&mut self, request: DataRequest) -> (u64, Effect) {
        let guard = &mut guard(&mut self.timestamps, Timestamp(1_000_000));
        self.tenure.serve_data(guard, CALLER, request);
        self.tenure.take_effects().last().expect("no intent is in its way")
    }

    /// The row's total, and the entry that its answer waits for.
    fn read(&mut self) -> (i64, u64) {
        match self.serve(DataRequest::Read { key: row(), when: When::Now }) {
            (entry, Effect::Reply(_, Ok(Response::Row { head, .. }), _)) => {
                (head.row.unwrap().total, entry)
            }
            other => panic!("{other:?}"),
        }
    }
}

fn credited() -> Range {
    let (mut range, attempt) = (Range::new(), ATTEMPT);
    range.ask(ProtocolRequest::Prepare {
        id: Key::new(&[2]),
        attempt,
        ranked: add(row(), 5).into(),
    });
    let decision = Decision::Commit(attempt.began);
    range.ask(ProtocolRequest::Resolve { key: row(), attempt, decision });
    range
}

#[test]
fn a_credit_from_elsewhere_waits_only_for_its_intent_unless_the_engine_must_answer() {
    let mut range = credited();
    assert_eq!(range.read(), (15, 1));
    let (entry, _) = range.serve(DataRequest::History { key: row(), when: When::Now, limit: 5 });
    assert_eq!(entry, 2);
}

#[test]
fn its_row_stays_in_memory_until_the_engine_has_the_version() {
    let mut range = credited();
    range.tenure.sweep(&mut guard(&mut range.timestamps, Timestamp(1 << 40)));
    for (written, kept) in [(1, 1), (2, 0)] {
        range.tenure.shrink(written, usize::MAX);
        assert_eq!(range.tenure.cached_rows(), kept);
    }
}

#[test]
fn a_parallel_commit_of_this_range_waits_for_its_staging_record() {
    let mut range = Range::new();
    let prepare = range.commit(vec![add(row(), -3), add(Key::new(&[2]), 3)]);
    let Some(Effect::Ask(tag, _)) = prepare else { panic!("{prepare:?}") };
    let vote = Ok(Response::Vote(Vote::Prepared(Timestamp(5000))));
    range.log(|tenure, guard| tenure.hear(guard, tag, vote));
    assert_eq!(range.read(), (7, 1));
}

#[test]
fn a_commit_with_no_staging_record_waits_for_its_record() {
    let mut range = Range::new();
    // A deadline on one leg alone rules a parallel commit out.
    let action = Action::AddBefore { delta: 3, deadline: Timestamp(1 << 40) };
    let prepare = range.commit(vec![add(row(), -3), Op { action, ..add(Key::new(&[2]), 0) }]);
    let Some(Effect::Ask(tag, _)) = prepare else { panic!("{prepare:?}") };
    let vote = Ok(Response::Vote(Vote::Prepared(Timestamp(5000))));
    range.log(|tenure, guard| tenure.hear(guard, tag, vote));
    assert_eq!(range.read(), (7, 2));
}
