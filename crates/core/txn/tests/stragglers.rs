//! What a read sees when it passes the credits of a stalled coordinator.

use std::time::Duration;

use tally_storage::Answer;
use tally_txn::{Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TimestampAllocator};
use tally_types::*;

const CALLER: Caller = Caller::new(Origin::Client(1), CallId(1));

fn key() -> Key {
    Key::new(&[1])
}

fn attempt(number: u64) -> Attempt {
    Attempt { began: Timestamp(number * 100_000), incarnation: 1 }
}

/// A prepare from another cell.
fn prepare(number: u64, action: Action) -> ProtocolRequest {
    let op = Op { key: key(), expect: Expect::Anything, action };
    let (priority, above) = (Priority::default(), Timestamp::ZERO);
    let ranked = RankedOp { op, priority, above, is_distant: true }.into();
    ProtocolRequest::Prepare { id: Key::new(&[2]), attempt: attempt(number), ranked }
}

fn resolve(number: u64, decision: Decision) -> ProtocolRequest {
    ProtocolRequest::Resolve { key: key(), attempt: attempt(number), decision }
}

/// What the row hears of a hold that commits.
fn hold(number: u64, amount: u64, lasts: Duration) -> [ProtocolRequest; 2] {
    let reserve = Action::Reserve { owner: number, amount, lasts };
    [prepare(number, reserve), resolve(number, Decision::Commit(attempt(number).began))]
}

#[test]
fn a_read_does_not_count_a_later_hold_that_its_revocation_lets_settle() {
    let (zero, long, short) = (Timestamp::ZERO, Duration::from_secs(60), Duration::from_millis(1));
    let timestamps = &mut TimestampAllocator::new(Some(TimestampLane(1)), 0, zero);
    let clock = Interval { earliest: Timestamp(1), latest: Timestamp(2) };
    let guard =
        &mut LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps };
    let read = || DataRequest::Read { key: key(), when: When::Now };
    let mut tenure = Tenure::new(guard, Span::of_prefix(1), zero, &Locks::default(), zero, 1);
    tenure.serve_data(guard, CALLER, read());
    let row = Some(Row::new(Value::default(), 1000, 0));
    tenure.loaded(guard, &key(), Answer::Head(Head { written: Timestamp(1), row }));

    // These are too many to list, and the last lapses before the read, which therefore needs the index.
    let holds = (1..=20).flat_map(|number| hold(number, 1, long)).chain(hold(21, 1, short));
    for request in holds.chain([40, 41].map(|number| prepare(number, Action::Add(7)))) {
        tenure.serve_protocol(guard, CALLER, request);
    }
    // Once a read has waited at the row, the next credit's vote is revocable.
    guard.clock.latest = attempt(45).began;
    tenure.serve_data(guard, CALLER, read());
    for number in [40, 41] {
        tenure.serve_protocol(guard, CALLER, resolve(number, Decision::Abort));
    }
    tenure.serve_protocol(guard, CALLER, prepare(50, Action::Add(7)));
    guard.clock.latest = attempt(60).began;
    tenure.serve_data(guard, CALLER, read());
    for request in hold(70, 500, long) {
        tenure.serve_protocol(guard, CALLER, request);
    }
    tenure.take_effects().for_each(drop);

    guard.uptime = Uptime::ZERO + Duration::from_millis(100);
    tenure.tick(guard);
    let available = tenure.take_effects().filter_map(|(_, effect)| match effect {
        Effect::Reply(_, Ok(Response::Row { at, head }), _) => head.row?.unreserved(at),
        _ => None,
    });
    assert_eq!(Vec::from_iter(available), [980]);
}
