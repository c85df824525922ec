//! What a tenure keeps in memory of large rows.

use tally_storage::Answer;
use tally_txn::{Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TimestampAllocator};
use tally_types::*;

const CALLER: Caller = Caller::new(Origin::Client(1), CallId(1));
const USERS_KEY: [u8; 2] = [COLLECTED_PREFIX, 1];

/// A tenure of the keys with one prefix. In the engine, each of them has the value `stored`.
struct Range {
    tenure: Tenure,
    timestamps: TimestampAllocator,
    now: Timestamp,
    stored: Value,
}

fn guard(timestamps: &mut TimestampAllocator, now: Timestamp) -> LeaseGuard<'_> {
    let clock = Interval { earliest: now, latest: now };
    LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps }
}

impl Range {
    fn new(prefix: u8, value_bytes: usize) -> Self {
        let (zero, now, locks) = (Timestamp::ZERO, Timestamp(1000), Locks::default());
        let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, zero);
        let guard = &mut guard(&mut timestamps, now);
        let tenure = Tenure::new(guard, Span::of_prefix(prefix), zero, &locks, zero, 1);
        Self { tenure, timestamps, now, stored: Value::new(&vec![7; value_bytes]) }
    }

    /// Returns the reply, or `None` if the engine is left to give one.
    fn serve(&mut self, request: impl Into<Request>) -> Option<Response> {
        let (tenure, guard) = (&mut self.tenure, &mut guard(&mut self.timestamps, self.now));
        match request.into() {
            Request::Data(request) => tenure.serve_data(guard, CALLER, request),
            Request::Protocol(request) => tenure.serve_protocol(guard, CALLER, request),
            other => panic!("{other:?}"),
        }
        while let Some((_, effect)) = Vec::from_iter(tenure.take_effects()).pop() {
            match effect {
                Effect::LoadRow(key) => {
                    let row = Some(Row::new(self.stored.clone(), 0, 0));
                    tenure.loaded(guard, &key, Answer::Head(Head { written: Timestamp(1), row }));
                }
                Effect::Reply(_, result, _) => return Some(result.unwrap()),
                Effect::ReadHistorical(..) => return None,
                other => panic!("{other:?}"),
            }
        }
        panic!("the request is waiting");
    }

    /// The size of a row's value, unless the read is left to the engine.
    fn read(&mut self, key: &[u8], when: When) -> Option<usize> {
        match self.serve(DataRequest::Read { key: Key::new(key), when })? {
            Response::Row { head, .. } => Some(head.row.unwrap().value.len()),
            other => panic!("{other:?}"),
        }
    }

    fn put(&mut self, key: &[u8], bytes: usize) {
        let action = Action::Put { value: Value::new(&vec![8; bytes]), minimum: 0 };
        self.serve(DataRequest::Write(op(key, action).into()));
    }

    /// How many rows stay in memory once all are idle, on a node that is short of none.
    fn rows_kept(&mut self) -> usize {
        self.now = self.now + std::time::Duration::from_secs(10);
        self.tenure.sweep(&mut guard(&mut self.timestamps, self.now));
        self.tenure.shrink(u64::MAX, 0);
        self.tenure.cached_rows()
    }
}

fn op(key: &[u8], action: Action) -> Op {
    Op { key: Key::new(key), expect: Expect::Anything, action }
}

#[test]
fn an_idle_row_stays_in_memory_only_if_it_is_small() {
    for (bytes, kept) in [(10, 1), (16_000, 0)] {
        let mut range = Range::new(1, bytes);
        assert_eq!(range.read(&[1, 1], When::Now), Some(bytes));
        assert_eq!(range.rows_kept(), kept, "after a read of {bytes} bytes");

        let mut range = Range::new(1, 10);
        range.put(&[1, 1], bytes);
        assert_eq!(range.rows_kept(), kept, "after a write of {bytes} bytes");
    }
}

#[test]
fn an_intent_on_a_users_key_does_not_keep_the_old_value_in_memory() {
    let mut range = Range::new(COLLECTED_PREFIX, 65_536);
    let attempt = Attempt { began: Timestamp(5000), incarnation: 1 };
    let ranked = op(&USERS_KEY, Action::Delete).into();
    let vote = range.serve(ProtocolRequest::Prepare { id: Key::new(&[2]), attempt, ranked });
    assert!(matches!(vote, Some(Response::Vote(Vote::Prepared(_)))));
    let read = range.read(&USERS_KEY, When::At(Timestamp(900)));
    assert_eq!(read, None, "the value is still in memory");
}

#[test]
fn no_read_is_answered_from_a_head_that_has_lost_its_value() {
    let (mut range, then) = (Range::new(COLLECTED_PREFIX, 65_536), When::At(Timestamp(900)));
    assert_eq!(range.read(&USERS_KEY, When::Now), Some(65_536));
    assert_eq!(range.read(&USERS_KEY, When::Now), None);
    range.put(&USERS_KEY, 3);
    range.now = Timestamp(1_000_000);
    assert_eq!(range.read(&USERS_KEY, When::Now), Some(3));
    assert_eq!(range.read(&USERS_KEY, then), None);
}
