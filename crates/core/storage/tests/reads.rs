//! What reads cost, counted in blocks: it must not grow with the history.

mod common;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use common::{CountingStore, key};
use tally_storage::*;
use tally_types::*;

const ROWS: u64 = 200;
/// There is one transfer at each timestamp up to this.
const END: u64 = 40_000;

struct Counted {
    engine: PagedEngine,
    store: Arc<CountingStore>,
}

/// The key of a record whose id is ordered by time.
fn id(at: u64) -> Key {
    key(at * 7 % ROWS, 0, &format!("{at:08x}"))
}

impl Counted {
    /// It keeps no filter or index in memory, so that every use of one is counted.
    fn empty() -> Self {
        let store = Arc::new(CountingStore::default());
        let (buffer_bytes, scan_step) = (1 << 20, usize::MAX);
        let options =
            Options { resident_bytes: 0, epoch_ratio: 8, buffer_bytes, scan_step, ..Options::TINY };
        Self { engine: PagedEngine::open(store.clone(), options).unwrap(), store }
    }

    fn with_history() -> Self {
        let Self { engine, store } = Self::empty();
        let transfer = |at: u64| {
            let (timestamp, outcome) = (Timestamp(at), Outcome::Committed);
            let attempt = Attempt { began: timestamp, incarnation: 1 };
            let record = Record { timestamp, attempt, outcome, memo: Value::default() };
            let row = Some(Row::new(Value::default(), at as i64, 0));
            let version = Version::new(Head { written: timestamp, row }, 1, Some(id(at)));
            [Change::Record(id(at), record), Change::Version(key(at * 7 % ROWS, 1, ""), version)]
        };
        for first in (1..=END).step_by(100) {
            let changes = Changes::encode((first..first + 100).flat_map(transfer));
            engine.write(&[Write::Changes(changes)]).and_then(|()| engine.flush()).unwrap();
            while let Some(compaction) = engine.compact().unwrap() {
                engine.commit(compaction).unwrap();
            }
        }
        Self { engine, store }
    }

    /// The answer, and how many blocks it took.
    fn ask(&self, query: Query) -> (Answer, usize) {
        self.store.reads.store(0, Relaxed);
        (self.engine.query(&query).unwrap(), self.store.reads.load(Relaxed))
    }

    fn scan(&self, at: u64, kind: ScanKind) -> (Scanned, usize) {
        match self.ask(Query::Scan { span: Span::of_prefix(1), at: Timestamp(at), kind }) {
            (Answer::Scanned { result, next: None }, blocks) => (result, blocks),
            other => panic!("{other:?}"),
        }
    }

    /// Any moment's audit, and any hundred transfers, take a small part of all that is stored.
    fn assert_reads_by_time(&self) {
        let (_, all) = self.scan(END, ScanKind::Checksum);
        for at in (ROWS..=END).step_by(997) {
            let total = (at + 1 - ROWS..=at).map(i128::from).sum();
            let (sums, blocks) = self.scan(at, ScanKind::Sum);
            assert_eq!(
                sums,
                Scanned::Sums(vec![Sum { value: Value::default(), rows: ROWS, total }])
            );
            assert!(blocks < all / 10, "an audit at {at} read {blocks} of {all} blocks");

            let (records, blocks) = self.scan(at, ScanKind::Records(Timestamp(at - 100)));
            assert!(matches!(records, Scanned::Records(records) if records.len() == 100));
            assert!(blocks < all / 10, "a span that ends at {at} read {blocks} of {all} blocks");
        }
    }
}

#[test]
fn a_read_of_the_past_goes_through_only_its_own_part_of_history() {
    Counted::with_history().assert_reads_by_time();
}

#[test]
fn so_it_does_on_a_replica_that_was_filled_by_a_snapshot() {
    let (source, target, span) = (Counted::with_history(), Counted::empty(), Span::of_prefix(1));
    let (view, staged, mut resume) = (Handle(1), Handle(2), None);
    source.engine.write(&[Write::Pin(view)]).unwrap();
    loop {
        let export = Query::Export { view, span: span.clone(), resume, max_bytes: 1 << 16 };
        let Answer::Chunk { chunk, resume: next } = source.ask(export).0 else { panic!() };
        assert_eq!(
            target.ask(Query::Stage { area: staged, part: SnapshotPart::WHOLE, chunk }).0,
            Answer::Staged
        );
        resume = next;
        if resume.is_none() {
            break;
        }
    }
    let install = Write::Install { range: RangeId(1), state: Bytes::new(), clear: span, staged };
    target.engine.write(&[install]).unwrap();
    target.assert_reads_by_time();
}

#[test]
fn a_new_id_that_is_ordered_by_time_needs_no_look_up() {
    let counted = Counted::with_history();
    let filter = counted.engine.record_filter();
    for at in END + 1..END + 500 {
        assert!(filter.is_absent(&id(at)));
        assert_eq!(counted.ask(Query::Record(id(at))), (Answer::Record(None), 0));
    }
    for at in (1..=END).step_by(97).chain([END]) {
        assert!(!filter.is_absent(&id(at)));
        assert!(matches!(counted.ask(Query::Record(id(at))).0, Answer::Record(Some(_))));
    }
}

/// A read looks in a row's last few batches first, and must not stop there.
#[test]
fn a_rows_newest_version_is_found_behind_older_ones_that_arrived_later() {
    for is_flushed in [false, true] {
        let (counted, row) = (Counted::empty(), key(1, 1, ""));
        let head = |at| Head { written: Timestamp(at), row: None };
        for at in [100, 10, 20, 30, 40, 50] {
            let change = Change::Version(row.clone(), Version::new(head(at), 0, None));
            counted.engine.write(&[Write::Changes(Changes::encode([change]))]).unwrap();
            if is_flushed && at == 100 {
                counted.engine.flush().unwrap();
            }
        }
        for (at, written) in [(200, 100), (99, 50), (15, 10)] {
            let read = Query::HeadAt { key: row.clone(), at: Timestamp(at) };
            assert_eq!(counted.ask(read).0, Answer::Head(head(written)));
        }
    }
}

/// A version can list a thousand writes, so a count alone does not bound a read of history.
#[test]
fn a_history_of_large_versions_ends_once_it_fills_a_page() {
    let key = Key::new(&[1, 7]);
    let version = |at| {
        let head = Head { written: Timestamp(at), row: Some(Row::new(Value::default(), 0, 0)) };
        let tied = vec![(1, Some(Key::new(&[b'x'; 138]))); 999];
        Version { tied, ..Version::new(head, 1, None) }
    };
    let changes = (1..=40).map(|at| Change::Version(key.clone(), version(at)));
    let write = [Write::Changes(Changes::encode(changes))];
    let query = Query::History { key, at: Timestamp(30), above: Timestamp::ZERO, limit: 1000 };
    for engine in [&MemoryEngine::default() as &dyn Engine, &ModelEngine::default()] {
        engine.write(&write).unwrap();
        let Answer::History(found) = engine.query(&query).unwrap() else { panic!() };
        assert_eq!(summary::filling_page(&found), Some(found.len()));
        assert!(found.iter().cloned().eq((1..=30).rev().take(found.len()).map(version)));
    }
}

/// A sum groups rows by their values, and accounts' metadata has a large one in each row.
#[test]
fn a_sum_of_many_large_values_comes_in_pages() {
    let counted = Counted::empty();
    let version = |number: u64| {
        let row = Some(Row::new(Value::new(&number.to_be_bytes().repeat(2048)), 1, 0));
        let head = Head { written: Timestamp(1), row };
        Change::Version(key(number, 1, ""), Version::new(head, 1, None))
    };
    counted.engine.write(&[Write::Changes(Changes::encode((0..ROWS).map(version)))]).unwrap();
    let (mut from, mut total) = (Some(Span::of_prefix(1).start), 0);
    while let Some(start) = from {
        let span = Span { start, ..Span::of_prefix(1) };
        let (answer, _) = counted.ask(Query::Scan { span, at: Timestamp(1), kind: ScanKind::Sum });
        let Answer::Scanned { result: Scanned::Sums(sums), next } = answer else { panic!() };
        let bytes: usize = sums.iter().map(|sum| sum.value.len()).sum();
        assert!(bytes <= (1 << 20) + (16 << 10), "a page has {bytes} bytes");
        total += sums.iter().map(|sum| sum.total).sum::<i128>();
        from = next;
    }
    assert_eq!(total, ROWS.into());
}
