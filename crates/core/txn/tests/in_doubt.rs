//! Work that is stuck behind a range that is down must not use up what healthy work needs.

use std::time::Duration;

use tally_storage::Answer;
use tally_txn::{Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TimestampAllocator};
use tally_types::*;

const CALLER: Caller = Caller::new(Origin::Client(1), CallId(1));

/// A tenure of the keys that begin with 1. No other range ever answers it.
struct Range {
    tenure: Tenure,
    timestamps: TimestampAllocator,
    uptime: Uptime,
    locks: Locks,
    next_entry: u64,
    attempts: u64,
}

fn guard(timestamps: &mut TimestampAllocator, uptime: Uptime) -> LeaseGuard<'_> {
    let clock = Interval { earliest: Timestamp(1), latest: Timestamp(2) };
    LeaseGuard { uptime, clock, lease_end: Timestamp::MAX, timestamps }
}

fn op(key: &[u8], action: Action) -> Op {
    Op { key: Key::new(key), expect: Expect::Anything, action }
}

impl Range {
    fn inheriting(locks: Locks) -> Self {
        let (zero, uptime) = (Timestamp::ZERO, Uptime::ZERO);
        let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, zero);
        let guard = &mut guard(&mut timestamps, uptime);
        let tenure = Tenure::new(guard, Span::of_prefix(1), zero, &locks, zero, 1);
        Self { tenure, timestamps, uptime, locks, next_entry: 1, attempts: 0 }
    }

    /// Returns the answer, if there is one yet. Every row exists, and no id has a record.
    fn serve(&mut self, request: Request) -> Option<Result<Response, Rejection>> {
        let (tenure, guard) = (&mut self.tenure, &mut guard(&mut self.timestamps, self.uptime));
        match request {
            Request::Data(request) => tenure.serve_data(guard, CALLER, request),
            Request::Protocol(request) => tenure.serve_protocol(guard, CALLER, request),
            other => panic!("{other:?}"),
        }
        let (mut effects, mut answer) = (Vec::from_iter(tenure.take_effects()), None);
        while let Some((_, effect)) = effects.pop() {
            match effect {
                Effect::LoadRow(key) => {
                    let row = Some(Row::new(Value::default(), 0, 0));
                    tenure.loaded(guard, &key, Answer::Head(Head { written: Timestamp(1), row }));
                }
                Effect::LoadRecord(id) => tenure.loaded(guard, &id, Answer::Record(None)),
                Effect::Reply(_, result, _) => answer = Some(result),
                _ => {}
            }
            effects.extend(tenure.take_effects());
        }
        answer
    }

    /// Whether the operation was prepared, for an attempt that stays undecided.
    fn prepare(&mut self, op: Op) -> bool {
        self.attempts += 1;
        let attempt = Attempt { began: Timestamp(1000 + self.attempts), incarnation: 1 };
        let prepare = ProtocolRequest::Prepare { id: Key::new(&[2]), attempt, ranked: op.into() };
        matches!(self.serve(prepare.into()), Some(Ok(Response::Vote(Vote::Prepared(_)))))
    }

    fn sweep_after(&mut self, delay: Duration) {
        self.uptime = self.uptime + delay;
        self.tenure.sweep(&mut guard(&mut self.timestamps, self.uptime));
        self.tenure.take_effects().for_each(drop);
    }

    /// Applies the tenure's work so far, and returns the entry's body.
    fn log(&mut self) -> bytes::Bytes {
        let redo = self.tenure.take_redo(self.next_entry).expect("it has done some work");
        self.next_entry += 1;
        let body = redo.body.clone();
        redo.changes(&mut self.locks).unwrap();
        body
    }
}

#[test]
fn recoveries_and_claims_do_not_count_as_open_commits() {
    let mut first = Range::inheriting(Locks::default());
    let payroll = |id, payees| {
        let ops = (0..payees).map(|payee| op(&[2, payee], Action::Add(1))).collect();
        let payroll =
            Transaction { id: Key::new(&[1, id]), memo: Value::default(), ops, scanned: None };
        Request::from(DataRequest::Commit(payroll.into()))
    };
    first.serve(payroll(1, 100));
    first.serve(payroll(2, 1));
    assert!(first.tenure.open_commits() > 50);
    assert!(first.prepare(op(&[1, 3], Action::ClaimId(Value::default()))));
    first.log();

    let mut successor = Range::inheriting(first.locks);
    assert_eq!(successor.tenure.open_commits(), 0);
    // A retry counts, until it is told to ask again.
    successor.serve(payroll(2, 1));
    assert_eq!(successor.tenure.open_commits(), 1);
    successor.sweep_after(Duration::from_secs(10));
    assert_eq!(successor.tenure.open_commits(), 0);
}

#[test]
fn credits_behind_intents_in_doubt_leave_room_for_other_rows() {
    for stuck_rows in [2, 10_000] {
        let mut range = Range::inheriting(Locks::default());
        let credit = |row: u16| op(&[&[1][..], &row.to_be_bytes()].concat(), Action::Add(1));
        (0..stuck_rows).for_each(|row| assert!(range.prepare(credit(row))));
        range.sweep_after(Duration::from_secs(10));
        let admitted = (0..stuck_rows).cycle().take_while(|row| range.prepare(credit(*row)));
        assert!(admitted.count() > 100_000);
        assert!(range.prepare(credit(stuck_rows)), "behind {stuck_rows} rows");
    }
}

#[test]
fn batches_of_credits_behind_an_intent_in_doubt_stay_below_the_limit_on_locks() {
    let mut range = Range::inheriting(Locks::default());
    assert!(range.prepare(op(&[1, 1], Action::Add(1))));
    range.sweep_after(Duration::from_secs(10));
    let batch = op(&[1, 1], Action::AddEach(vec![(1, Key::new(&[7; 128])); 1000].into()));
    while range.prepare(batch.clone()) {
        range.log();
        assert!(range.tenure.lock_bytes() <= limits::MAX_LOCK_BYTES, "the range takes no writes");
    }
    assert!(range.tenure.lock_bytes() > limits::MAX_LOCK_BYTES / 2);
    assert!(range.prepare(op(&[1, 2], Action::Add(1))));
}

#[test]
fn a_lock_does_not_keep_the_rest_of_its_log_entry_in_memory() {
    let mut range = Range::inheriting(Locks::default());
    assert!(range.prepare(op(&[1, 1], Action::Add(1))));
    let put = Action::Put { value: Value::new(&[7; 10_000]), minimum: 0 };
    range.serve(DataRequest::Write(op(&[1, 2], put).into()).into());
    let entry = range.log();
    assert!(entry.len() > 10_000 && range.locks.count() == 1);
    assert!(entry.is_unique(), "the locks share the entry's memory");
}

#[test]
fn credits_behind_a_stall_use_the_nodes_memory_and_still_leave_room_for_other_rows() {
    let mut range = Range::inheriting(Locks::default());
    let credit = |row: u8| op(&[1, row], Action::Add(1));
    range.tenure.set_spare_intents(250_000);
    assert_eq!((0..).take_while(|_| range.prepare(credit(1))).count(), 250_000);
    for _ in 0..2 {
        range.tenure.set_spare_intents(0);
        assert!(!range.prepare(credit(1)) && range.prepare(credit(2)));
    }
    // By now it is no stall.
    range.sweep_after(Duration::from_secs(2));
    range.tenure.set_spare_intents(250_000);
    assert!(!range.prepare(credit(1)) && range.prepare(credit(3)));
}

#[test]
fn the_weight_of_a_wide_commit_and_its_copies_goes_with_its_outcome() {
    let mut range = Range::inheriting(Locks::default());
    let ops = (0..100).map(|payee| op(&[2, payee], Action::Add(1))).collect();
    let wide = Transaction { id: Key::new(&[1, 1]), memo: Value::default(), ops, scanned: None };
    let (weight, commit) = (wide.weight(), DataRequest::Commit(wide.into()));
    let (tenure, guard) = (&mut range.tenure, &mut guard(&mut range.timestamps, range.uptime));
    for copies in 1..=3 {
        tenure.serve_data(guard, CALLER, commit.clone());
        assert_eq!(tenure.open_commits(), copies * weight);
    }
    tenure.loaded(guard, &Key::new(&[1, 1]), Answer::Record(None));
    tenure.sweep(guard);
    assert_eq!(tenure.open_commits(), 3 * weight);
    for (_, effect) in Vec::from_iter(tenure.take_effects()) {
        if let Effect::Ask(tag, _) = effect {
            tenure.hear(guard, tag, Ok(Response::Vote(Vote::Prepared(Timestamp(5000)))));
        }
    }
    assert_eq!(tenure.open_commits(), 0);
}

#[test]
fn a_row_that_still_settles_behind_a_starved_coordinator_keeps_the_nodes_memory() {
    let mut range = Range::inheriting(Locks::default());
    let credit = || op(&[1, 1], Action::Add(1));
    range.tenure.set_spare_intents(250_000);
    (0..200_000).for_each(|_| assert!(range.prepare(credit())));
    range.sweep_after(Duration::from_secs(1));
    for began in (1001..1004).map(Timestamp) {
        let (attempt, decision) = (Attempt { began, incarnation: 1 }, Decision::Commit(began));
        range.serve(ProtocolRequest::Resolve { key: credit().key, attempt, decision }.into());
        range.sweep_after(Duration::from_secs(1));
        assert!(range.prepare(credit()));
    }
    range.sweep_after(Duration::from_secs(2));
    assert!(!range.prepare(credit()), "by now it is stuck");
}

#[test]
fn a_successor_asks_about_a_pile_of_intents_in_turns() {
    let mut first = Range::inheriting(Locks::default());
    (0..10_000).for_each(|_| assert!(first.prepare(op(&[1, 1], Action::Add(1)))));
    first.log();
    let (mut next, mut asked) = (Range::inheriting(first.locks), Vec::new());
    for _ in 0..4 {
        let (tenure, before) = (&mut next.tenure, asked.len());
        asked.extend(tenure.take_effects().filter_map(|(_, effect)| match effect {
            Effect::Ask(_, Request::Protocol(ProtocolRequest::QueryDecision { attempt, .. })) => {
                Some(attempt.began.0)
            }
            _ => None,
        }));
        assert!(asked.len() - before < 5000);
        next.uptime = next.uptime + Duration::from_secs(1);
        tenure.sweep(&mut guard(&mut next.timestamps, next.uptime));
        tenure.tick(&mut guard(&mut next.timestamps, next.uptime));
    }
    assert!(asked.into_iter().eq(1001..=11_000), "each asks once, and the oldest first");
}
