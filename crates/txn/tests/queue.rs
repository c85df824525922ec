//! Requests that wait at a row.

use tally_storage::Answer;
use tally_txn::{Caller, Effect, Locks, Origin, Stamper, Tenure, Turn};
use tally_types::*;

#[test]
fn additions_wait_behind_a_put_that_waits() {
    let stamper = &mut Stamper::new(NodeId(1), Timestamp::ZERO);
    let clock = Interval { earliest: Timestamp(1), latest: Timestamp(2) };
    let turn = &mut Turn { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, stamper };
    let (key, zero) = (Key::new(&[1]), Timestamp::ZERO);
    let mut tenure = Tenure::new(turn, Span::of_prefix(1), zero, &Locks::default(), zero, 1);

    let op = |action| Op { key: key.clone(), expect: Expect::Anything, action };
    let attempt = |number: u64| Attempt(Timestamp(number * 100_000));
    let add = op(Action::Add(1));
    let caller = |id| Caller { origin: Origin::Client(1), id };
    let answered = |tenure: &mut Tenure| -> Vec<u64> {
        let replies = tenure.take_effects().filter_map(|(_, effect)| match effect {
            Effect::Reply(caller, Ok(_), _) => Some(caller.id),
            _ => None,
        });
        replies.collect()
    };

    tenure.prepare(turn, caller(1), key.clone(), attempt(1), &add);
    let row = Some(Row::new(Value::default(), 0, 0));
    tenure.loaded(turn, &key, Answer::Head(Head { written: Timestamp(1), row }));
    let put = Action::Put { value: Value::new(b"new"), minimum: 0 };
    tenure.write(turn, caller(2), &op(put));
    tenure.prepare(turn, caller(3), key.clone(), attempt(3), &add);
    assert_eq!(answered(&mut tenure), [1]);

    let verdict = Verdict::Commit(attempt(2).0);
    tenure.resolve(turn, &key, attempt(1), verdict);
    assert_eq!(answered(&mut tenure), [2, 3]);
}

#[test]
fn only_so_many_reads_wait_for_a_row_that_may_be_large() {
    let stamper = &mut Stamper::new(NodeId(1), Timestamp::ZERO);
    let clock = Interval { earliest: Timestamp(1), latest: Timestamp(2) };
    let turn = &mut Turn { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, stamper };
    let (span, zero) = (Span::of_prefix(COLLECTED_PREFIX), Timestamp::ZERO);
    let mut tenure = Tenure::new(turn, span, zero, &Locks::default(), zero, 1);

    let key = Key::new(&[COLLECTED_PREFIX, 1]);
    for id in 0..10_000 {
        tenure.read(turn, Caller { origin: Origin::Client(1), id }, &key, When::Now, None);
    }
    let refused =
        |effect: &_| matches!(effect, (_, Effect::Reply(_, Err(Rejection::Overloaded), _)));
    assert!((5_000..9_000).contains(&tenure.take_effects().filter(refused).count()));
}
