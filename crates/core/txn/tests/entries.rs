//! The first write to a row of format 9 notes all its reservations, so a small intent can settle into many bytes. A
//! redo is applied in one step, so a leaseholder defers the intents that would make it too large.

use tally_storage::Answer;
use tally_txn::{Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TimestampAllocator};
use tally_types::*;

const NOW: Timestamp = Timestamp(1 << 60);
const CREDITS: u64 = 4000;
const MAX_BYTES: usize = 32 << 20;

fn full_row() -> Answer {
    let mut row = Row::new(Value::default(), 1 << 20, 0);
    let placings = (0..1024).map(|number| Timestamp(NOW.0 - 1 - number));
    let list = placings
        .map(|since| (Reservation { owner: 1, since, until: Timestamp::MAX, amount: 100 }, 0));
    row.reserved = Reservations::listing(list.collect());
    Answer::Head(Head { written: NOW.previous(), row: Some(row) })
}

/// Credits `rows` full rows in turn, and commits all that they have prepared at once, over and
/// over. Returns the size of the largest entry, and the most credits that were prepared together.
fn credit(rows: u64) -> (usize, usize) {
    let timestamps = &mut TimestampAllocator::new(Some(TimestampLane(1)), 0, NOW);
    let clock = Interval { earliest: NOW, latest: NOW };
    let guard =
        &mut LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps };
    let zero = Timestamp::ZERO;
    let mut tenure = Tenure::new(guard, Span::of_prefix(1), zero, &Locks::default(), zero, 1);
    let key = |number: u64| Key::concat(&[&[1], &(number % rows).to_be_bytes()]);
    let caller = |id| Caller::new(Origin::Client(1), CallId(id));

    let prepare = |tenure: &mut Tenure, guard: &mut LeaseGuard, number| {
        let (id, attempt) = (key(number), Attempt { began: Timestamp(number + 1), incarnation: 7 });
        let op = Op { key: id.clone(), expect: Expect::Anything, action: Action::Add(1) };
        let prepare = ProtocolRequest::Prepare { id, attempt, ranked: op.into() };
        tenure.serve_protocol(guard, caller(number), prepare);
    };
    (0..CREDITS).for_each(|number| prepare(&mut tenure, guard, number));
    (0..rows).for_each(|row| tenure.loaded(guard, &key(row), full_row()));

    let (mut index, mut largest, mut most, mut committed) = (1, 0, 0, 0);
    while let Some(redo) = tenure.take_redo(index) {
        let (mut votes, effects) = (Vec::new(), Vec::from_iter(tenure.take_effects()));
        for (_, effect) in effects {
            let Effect::Reply(Caller { id: CallId(id), .. }, Ok(Response::Vote(vote)), _) = effect
            else {
                continue;
            };
            match vote {
                Vote::Prepared(at) => votes.push((id, at)),
                Vote::Unprepared => prepare(&mut tenure, guard, id),
                _ => panic!("a credit got {vote:?}"),
            }
        }
        (index, largest, most) = (index + 1, largest.max(redo.body.len()), most.max(votes.len()));
        committed += votes.len() as u64;
        tenure.tick(guard);
        for (number, at) in votes {
            let (attempt, decision) =
                (Attempt { began: Timestamp(number + 1), incarnation: 7 }, Decision::Commit(at));
            let resolve = ProtocolRequest::Resolve { key: key(number), attempt, decision };
            tenure.serve_protocol(guard, caller(number), resolve);
        }
    }

    assert_eq!(committed, CREDITS);
    tenure.serve_data(guard, caller(0), DataRequest::Read { key: key(rows - 1), when: When::Now });
    let total = tenure.take_effects().find_map(|(_, effect)| match effect {
        Effect::Reply(_, Ok(Response::Row { head, .. }), _) => Some(head.row?.total),
        _ => None,
    });
    assert_eq!(total, Some((1 << 20) + (CREDITS / rows) as i64));
    (largest, most)
}

#[test]
fn many_intents_on_a_row_with_many_reservations_make_a_small_entry() {
    let (largest, together) = credit(1);
    assert!(largest < MAX_BYTES / 64, "an entry of {largest} bytes, after {together} prepares");
}

#[test]
fn what_does_not_fit_in_one_entry_settles_in_the_next() {
    let (largest, together) = credit(CREDITS);
    assert_eq!(together as u64, CREDITS);
    assert!(largest < MAX_BYTES, "an entry of {largest} bytes");
}
