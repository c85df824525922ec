//! A tenure that keeps missing rows loads its span in pages, and never takes a head that it has outdated.

use std::time::Duration;

use tally_storage::{Answer, RecordFilter};
use tally_txn::{
    Caller, Effect, LeaseGuard, Locks, Origin, Tenure, TenureInput, TimestampAllocator,
};
use tally_types::*;

const CALLER: Caller = Caller::new(Origin::Client(1), CallId(1));
const ROOM: usize = 1 << 20;

struct Range {
    tenure: Tenure,
    timestamps: TimestampAllocator,
    now: Timestamp,
}

fn key(number: u16) -> Key {
    Key::concat(&[&[1], &number.to_be_bytes()])
}

fn head(total: i64) -> Head {
    Head { written: Timestamp(1), row: Some(Row::new(Value::default(), total, 0)) }
}

fn guard(timestamps: &mut TimestampAllocator, now: Timestamp) -> LeaseGuard<'_> {
    let clock = Interval { earliest: now, latest: now };
    LeaseGuard { uptime: Uptime::ZERO, clock, lease_end: Timestamp::MAX, timestamps }
}

impl Range {
    /// A tenure of `span` that has had to look up so many rows.
    fn after_misses(span: Span, misses: u16) -> Self {
        let (zero, now) = (Timestamp::ZERO, Timestamp(1 << 40));
        let mut timestamps = TimestampAllocator::new(Some(TimestampLane(1)), 0, zero);
        let guard = &mut guard(&mut timestamps, now);
        let tenure = Tenure::new(guard, span, zero, &Locks::default(), zero, 1);
        let mut range = Self { tenure, timestamps, now };
        for number in 1000..1000 + misses {
            assert_eq!(range.read(number), None);
            range.answer(&key(number), Answer::Head(head(5)));
        }
        range
    }

    fn answer(&mut self, key: &Key, answer: Answer) {
        self.tenure.loaded(&mut guard(&mut self.timestamps, self.now), key, answer);
        self.tenure.take_effects().for_each(drop);
    }

    /// The row's total, unless the row must be looked up.
    fn read(&mut self, number: u16) -> Option<i64> {
        let read = DataRequest::Read { key: key(number), when: When::Now };
        self.tenure.serve_data(&mut guard(&mut self.timestamps, self.now), CALLER, read);
        self.tenure.take_effects().find_map(|(_, effect)| match effect {
            Effect::Reply(_, Ok(Response::Row { head, .. }), _) => Some(head.row?.total),
            _ => None,
        })
    }

    /// Where the page starts that the tenure now asks for, and its size.
    fn next_page(&mut self, room: usize) -> Option<(Position, u32)> {
        self.tenure.preload(room);
        self.tenure.take_effects().find_map(|(_, effect)| match effect {
            Effect::LoadRows(span, rows) => Some((span.start, rows)),
            _ => None,
        })
    }

    /// Gives it a page of rows that each have 5.
    fn give_page(&mut self, rows: &[u16], next: Option<u16>) {
        let result = Scanned::Rows(rows.iter().map(|number| (key(*number), head(5))).collect());
        let next = next.map(|number| Position::of(key(number)));
        self.answer(&Key::default(), Answer::Scanned { result, next });
    }

    fn credit(&mut self, number: u16) {
        let op = Op { key: key(number), expect: Expect::Anything, action: Action::Add(1) };
        let attempt = Attempt { began: self.now + Duration::from_millis(1), incarnation: 1 };
        let (decision, id) = (Decision::Commit(attempt.began), Key::new(&[2]));
        let guard = &mut guard(&mut self.timestamps, self.now);
        for request in [
            ProtocolRequest::Prepare { id, attempt, ranked: op.into() },
            ProtocolRequest::Resolve { key: key(number), attempt, decision },
        ] {
            self.tenure.serve_protocol(guard, CALLER, request);
        }
        self.tenure.take_effects().for_each(drop);
        self.now = attempt.began;
    }

    fn evict_all(&mut self) {
        self.now = self.now + Duration::from_secs(1);
        self.tenure.sweep(&mut guard(&mut self.timestamps, self.now));
        self.tenure.shrink(u64::MAX, usize::MAX);
        assert_eq!(self.tenure.cached_rows(), 0);
    }
}

#[test]
fn misses_pay_for_pages_as_far_as_there_is_room_until_the_span_ends() {
    let span = Span::of_prefix(1);
    assert_eq!(Range::after_misses(span.clone(), 10).next_page(ROOM), None);
    let mut range = Range::after_misses(span.clone(), 1000);
    assert_eq!(range.next_page(100), None);
    assert_eq!(range.next_page(2000), Some((span.start, 2000)));
    assert_eq!(range.next_page(ROOM), None, "one page is on its way");
    range.give_page(&[1, 2], Some(3));
    assert_eq!([range.read(2), range.read(3)], [Some(5), None]);
    assert_eq!(range.next_page(ROOM).unwrap().0, Position::of(key(3)));
    range.give_page(&[3, 4], None);
    assert_eq!((range.read(4), range.next_page(ROOM)), (Some(5), None));
}

#[test]
fn a_page_that_could_not_be_read_is_asked_for_again() {
    struct NoFilter;
    impl RecordFilter for NoFilter {
        fn is_absent(&self, _: &Key) -> bool {
            false
        }
    }

    let mut range = Range::after_misses(Span::of_prefix(1), 128);
    let page = range.next_page(1024).unwrap();
    for expected in [Some(page), None] {
        range.tenure.enqueue(TenureInput::PreloadFailed);
        range
            .tenure
            .run(&mut guard(&mut range.timestamps, range.now), &NoFilter, &mut |_, _| false);
        assert_eq!(range.next_page(1024), expected, "misses pay for each try");
    }
}

#[test]
fn a_page_does_not_replace_a_row_that_was_written_since() {
    let mut range = Range::after_misses(Span::of_prefix(1), 100);
    range.next_page(ROOM).unwrap();
    range.credit(1000);
    range.give_page(&[1000], None);
    assert_eq!(range.read(1000), Some(6));
}

#[test]
fn a_page_is_asked_for_again_if_a_row_was_written_and_evicted_since() {
    let mut range = Range::after_misses(Span::of_prefix(1), 200);
    let (start, _) = range.next_page(1024).unwrap();
    range.credit(1000);
    range.evict_all();
    range.give_page(&[1000], None);
    assert_eq!(range.read(1000), None);
    assert_eq!(range.next_page(ROOM).unwrap().0, start);
}

#[test]
fn a_span_that_begins_inside_a_rows_history_keeps_no_head_of_that_row() {
    let start = Position { key: key(1), at: Timestamp(9) };
    let mut range = Range::after_misses(Span { start, ..Span::of_prefix(1) }, 100);
    range.next_page(ROOM).unwrap();
    range.give_page(&[1, 2], None);
    assert_eq!(range.tenure.cached_rows(), 101);
}
