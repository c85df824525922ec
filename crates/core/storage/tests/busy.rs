//! What a busy node's engine reads and writes, counted in blocks and bytes.

mod common;

use std::sync::{Arc, atomic::Ordering::Relaxed};

use common::{CountingStore, key};
use tally_storage::*;
use tally_types::*;

const ROWS: u64 = 2000;
const TRANSFERS_PER_FLUSH: u64 = 1500;
const OPTIONS: Options = Options {
    buffer_bytes: 1 << 20,
    resident_bytes: 1 << 20,
    page_bytes: 512,
    section_pages: 16,
    tier_runs: 4,
    large_run_bytes: 16 << 10,
    epoch_ratio: 8,
    min_epoch_bytes: 200 << 10,
    scan_step: usize::MAX,
    ..Options::TINY
};

struct Books {
    engine: PagedEngine,
    store: Arc<CountingStore>,
    heads: Vec<Head>,
    now: u64,
}

impl Books {
    /// Every row is written by the first flush, and fewer by each later one.
    fn after(flushes: u64, options: Options) -> Self {
        let store = Arc::new(CountingStore::default());
        let engine = PagedEngine::open(store.clone(), options).unwrap();
        let mut books = Self { engine, store, heads: vec![Head::default(); ROWS as usize], now: 0 };
        books.flush(0..ROWS);
        (1..flushes).for_each(|_| books.go_on());
        books
    }

    fn go_on(&mut self) {
        let times = self.now..self.now + TRANSFERS_PER_FLUSH;
        self.flush(times.map(|at| at * at % 1009 * (at % 3) % ROWS));
    }

    fn flush(&mut self, payers: impl Iterator<Item = u64>) {
        let changes = payers.flat_map(|payer| {
            self.now += 1;
            let (timestamp, id) =
                (Timestamp(self.now), key(payer, 0, &format!("{:08x}", self.now)));
            let attempt = Attempt { began: timestamp, incarnation: 1 };
            let (outcome, memo) = (Outcome::Committed, Value::new(&self.now.to_le_bytes()));
            let row = Some(Row::new(Value::default(), self.now as i64, 0));
            self.heads[payer as usize] = Head { written: timestamp, row };
            let version = Version::new(self.heads[payer as usize].clone(), 1, Some(id.clone()));
            let record = Record { timestamp, attempt, outcome, memo };
            [Change::Record(id, record), Change::Version(key(payer, 1, ""), version)]
        });
        self.engine.write(&[Write::Changes(Changes::encode(changes))]).unwrap();
        self.engine.flush().unwrap();
        while let Some(compaction) = self.engine.compact().unwrap() {
            self.engine.commit(compaction).unwrap();
        }
    }

    fn restart(&mut self, options: Options) {
        self.engine = PagedEngine::open(self.store.clone(), options).unwrap();
    }

    /// The answer, and how many blocks it took.
    fn ask(&self, query: Query) -> (Answer, usize) {
        self.store.reads.store(0, Relaxed);
        (self.engine.query(&query).unwrap(), self.store.reads.load(Relaxed))
    }

    /// Returns how many blocks that took.
    fn load_every_row(&self) -> usize {
        let load = |(row, head): (u64, &Head)| {
            self.engine.prefetch_heads(&[&key(row, 1, ""), &key(ROWS + row, 1, "")]);
            let (answer, blocks) = self.ask(Query::Head(key(row, 1, "")));
            assert_eq!(answer, Answer::Head(head.clone()), "row {row}");
            blocks
        };
        (0..).zip(&self.heads).map(load).sum()
    }

    /// Returns how many blocks that took.
    fn audit(&self) -> usize {
        let (span, at) = (Span::of_prefix(1), Timestamp(self.now));
        let (answer, blocks) = self.ask(Query::Scan { span, at, kind: ScanKind::Sum });
        let total = self.heads.iter().flat_map(|it| &it.row).map(|it| i128::from(it.total)).sum();
        let result = Scanned::Sums(vec![Sum { value: Value::default(), rows: ROWS, total }]);
        assert_eq!(answer, Answer::Scanned { result, next: None });
        blocks
    }

    fn measure(&self) -> (Size, usize) {
        let (Answer::Size(size), blocks) = self.ask(Query::Measure(Span::of_prefix(1))) else {
            panic!()
        };
        (size, blocks)
    }

    /// How many tables have been written, and how many are kept.
    fn tables(&self) -> (u64, u64) {
        let tables = self.store.tables.lock();
        (*tables.keys().last().unwrap(), tables.len() as u64)
    }
}

#[test]
fn large_runs_are_written_once() {
    let books = Books::after(40, OPTIONS);
    let (written, kept) = books.tables();
    assert!(written == kept && kept > 40 + 3, "{kept} of {written} tables are kept");
    books.load_every_row();
    books.audit();
}

#[test]
fn small_runs_are_merged() {
    let (_, kept) = Books::after(40, Options { large_run_bytes: 1 << 20, ..OPTIONS }).tables();
    assert!(kept < 15, "{kept} tables");
}

#[test]
fn large_runs_are_merged_if_an_epoch_has_very_many() {
    let (_, kept) = Books::after(40, Options { min_epoch_bytes: u64::MAX, ..OPTIONS }).tables();
    assert!(kept < 15, "{kept} tables");
}

#[test]
fn loads_of_rows_soon_read_no_block_however_long_the_history() {
    for flushes in [3, 12, 60] {
        let mut books = Books::after(flushes, OPTIONS);
        books.restart(OPTIONS);
        let first = books.load_every_row();
        assert!(first < ROWS as usize / 2, "the first loads read {first} blocks");
        (0..OPTIONS.loads_before_heads).for_each(|_| _ = books.load_every_row());
        assert_eq!(books.load_every_row(), 0);
    }
}

#[test]
fn heads_that_do_not_fit_in_memory_are_not_made_again_and_again() {
    let options = Options { resident_bytes: 32 << 10, ..OPTIONS };
    let [with, without] = [options.loads_before_heads, u32::MAX].map(|loads_before_heads| {
        let mut books = Books::after(12, Options { loads_before_heads, ..options });
        let round = |_| {
            books.go_on();
            books.load_every_row()
        };
        (0..10).map(round).sum::<usize>()
    });
    assert!(with <= without + without / 10, "{with} blocks against {without}");
}

#[test]
fn an_audit_of_the_present_reads_no_history_that_this_process_has_flushed() {
    let mut books = Books::after(3, OPTIONS);
    assert_eq!(books.audit(), 0);
    books.restart(OPTIONS);
    assert!(books.audit() > 100);
}

#[test]
fn a_bad_page_fails_only_the_loads_of_its_own_rows() {
    let mut books = Books::after(1, OPTIONS);
    books.restart(OPTIONS);
    *books.store.damaged.lock() = Some((1, 1));
    let is_loaded = |row: &u64| books.engine.query(&Query::Head(key(*row, 1, ""))).is_ok();
    let lost = Vec::from_iter((0..ROWS).rev().filter(|row| !is_loaded(row)));
    assert!((1..40).contains(&lost.len()), "{lost:?}");
    assert!(!lost.iter().any(is_loaded));
}

#[test]
fn sealed_runs_are_weighed_once() {
    let mut books = Books::after(40, OPTIONS);
    let (_, all) = books.measure();
    for _ in 0..20 {
        books.go_on();
        let (_, blocks) = books.measure();
        assert!(blocks < all / 3, "{blocks} of {all} blocks");
    }
    let (kept, _) = books.measure();
    books.restart(OPTIONS);
    let (afresh, _) = books.measure();
    assert!(kept.bytes.abs_diff(afresh.bytes) < afresh.bytes / 100, "{kept:?} against {afresh:?}");

    let span = Span { end: kept.middle.unwrap(), ..Span::of_prefix(1) };
    let (Answer::Size(half), _) = books.ask(Query::Measure(span)) else { panic!() };
    assert!((40..60).contains(&(half.bytes * 100 / kept.bytes)), "{half:?} of {}", kept.bytes);
}

#[test]
fn runs_are_merged_only_once_the_disk_has_room_for_that() {
    let options = Options { large_run_bytes: u64::MAX >> 8, min_epoch_bytes: u64::MAX, ..OPTIONS };
    let mut books = Books::after(1, options);
    books.store.is_full.store(true, Relaxed);
    (0..8).for_each(|_| books.go_on());
    let (written, kept) = books.tables();
    assert!(kept >= 9 && written == kept, "{written} tables, of which {kept} are kept");
    books.store.is_full.store(false, Relaxed);
    books.go_on();
    assert!(books.tables().1 < kept);
    books.audit();
}
