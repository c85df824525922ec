//! Inputs that are queued at a tenure, and run as a batch.

use tally_storage::{Answer, RecordFilter};
use tally_txn::{
    Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TenureInput, TimestampAllocator,
};
use tally_types::*;

/// Rules out a record at every key but this one.
struct MayHave(Key);

impl RecordFilter for MayHave {
    fn is_absent(&self, key: &Key) -> bool {
        *key != self.0
    }
}

fn key(name: u8) -> Key {
    Key::new(&[1, name])
}

fn call(number: u64, request: DataRequest) -> TenureInput {
    TenureInput::Data(Caller::new(Origin::Client(1), CallId(number)), request)
}

fn read(number: u64, when: When) -> TenureInput {
    call(number, DataRequest::Read { key: key(0), when })
}

fn with_clock_at<T>(latest: u64, act: impl FnOnce(&mut LeaseGuard) -> T) -> T {
    let timestamps = &mut TimestampAllocator::new(Some(TimestampLane(1)), 0, Timestamp::ZERO);
    let clock = Interval { earliest: Timestamp(latest - 1), latest: Timestamp(latest) };
    act(&mut LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps })
}

/// Runs the tenure's queue, and returns the effects.
fn run(tenure: &mut Tenure, latest: u64) -> Vec<Effect> {
    with_clock_at(latest, |guard| tenure.run(guard, &MayHave(key(7)), &mut |_, _| false));
    tenure.take_effects().map(|(_, effect)| effect).collect()
}

fn answered(effects: &[Effect]) -> Vec<u64> {
    let replies = effects.iter().filter_map(|effect| match effect {
        Effect::Reply(caller, Ok(_), _) => Some(caller.id.0),
        _ => None,
    });
    replies.collect()
}

fn withdrawn(tenure: &mut Tenure) -> Vec<u64> {
    tenure.withdraw_calls().map(|(caller, _)| caller.id.0).collect()
}

/// A tenure in which call 1 waits for its row, and the engine's answer is queued.
fn loading() -> Tenure {
    let (span, zero) = (Span::of_prefix(1), Timestamp::ZERO);
    let mut tenure =
        with_clock_at(100, |guard| Tenure::new(guard, span, zero, &Locks::default(), zero, 1));
    tenure.enqueue(read(1, When::Now));
    assert!(matches!(run(&mut tenure, 100)[..], [Effect::LoadRow(_)]));
    tenure.enqueue(TenureInput::Loaded(key(0), Answer::Head(Head::default())));
    tenure
}

#[test]
fn calls_can_be_withdrawn_and_answers_cannot() {
    let mut tenure = loading();
    tenure.enqueue(read(2, When::Now));
    assert_eq!(withdrawn(&mut tenure), [2]);
    assert_eq!(answered(&run(&mut tenure, 100)), [1]);
}

#[test]
fn a_read_that_the_clock_has_fallen_behind_is_not_served() {
    let mut tenure = loading();
    tenure.enqueue(read(2, When::At(Timestamp(200))));
    tenure.enqueue(read(3, When::At(Timestamp(199))));
    assert_eq!(answered(&run(&mut tenure, 199)), [1, 3]);
    assert_eq!(withdrawn(&mut tenure), [2]);
}

#[test]
fn only_an_id_that_the_filter_cannot_rule_out_is_looked_up() {
    let mut tenure = loading();
    (2..100).for_each(|id| tenure.enqueue(call(id.into(), DataRequest::Find(key(id)))));
    let effects = run(&mut tenure, 100);
    assert!(answered(&effects).into_iter().eq((1..100).filter(|id| *id != 7)));
    let looked_up = effects.iter().filter_map(|effect| match effect {
        Effect::LoadRecord(id) => Some(id.clone()),
        _ => None,
    });
    assert!(looked_up.eq([key(7)]));
}
