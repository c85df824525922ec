//! Whatever is done to them, the real stores answer as their models do.

mod common;

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use common::*;
use proptest::{collection::vec, option, prelude::*, sample::select};
use tally_storage::*;
use tally_storage_disk::{DiskEngine, DiskLog, EngineOptions};
use tally_types::*;
use tempfile::TempDir;

/// Few keys, so that they meet; of the bytes that trip encodings; and often prefixes of each other.
fn key() -> impl Strategy<Value = Key> {
    let stem = prop_oneof![5 => Just(vec![1]), 1 => Just(vec![1; 6]), 1 => Just(vec![1; 33]), 2 => Just(vec![COLLECTED_PREFIX])];
    (stem, vec(select(&[0u8, 0xff][..]), 0..3)).prop_map(|(stem, end)| Key::concat(&[&stem, &end]))
}

fn collected_key() -> impl Strategy<Value = Key> {
    vec(select(&[0u8, 0xff][..]), 0..3).prop_map(|end| Key::concat(&[&[COLLECTED_PREFIX], &end]))
}

fn time() -> impl Strategy<Value = Timestamp> {
    prop_oneof![3 => (0..400u64).prop_map(Timestamp), 1 => Just(Timestamp::MAX)]
}

fn span() -> impl Strategy<Value = Span> {
    let position = || (key(), time()).prop_map(|(key, at)| Position { key, at });
    (position(), position())
        .prop_map(|(a, b)| Span { start: a.clone().min(b.clone()), end: a.max(b) })
}

/// A change whose timestamp is still to be set.
fn change() -> impl Strategy<Value = Change> {
    let value = || select(vec![&b""[..], b"a", &[7; 200]]).prop_map(Value::new);
    let row =
        (value(), any::<i64>(), any::<i64>(), 0..3u64).prop_map(|(value, total, minimum, n)| {
            let mut row = Row::new(value, total, minimum);
            let (since, until) = (Timestamp(n), Timestamp::MAX);
            let list = (0..n).map(|amount| (Reservation { owner: 1, since, until, amount }, 0));
            row.reserved = tally_types::Reservations::listing(list.collect());
            row
        });
    let tied =
        prop_oneof![9 => Just(Vec::new()), 1 => vec((any::<i64>(), option::of(key())), 1..3)];
    let version = (option::weighted(0.9, row), any::<i64>(), option::of(key()), tied).prop_map(
        |(row, delta, cause, tied)| Version {
            tied,
            head: Head { written: Timestamp::ZERO, row },
            delta,
            cause,
        },
    );
    let refused = Outcome::Refused { op: 1, why: Refusal::BelowMinimum };
    let record = (time(), select(vec![Outcome::Committed, refused]), value()).prop_map(
        |(began, outcome, memo)| Record {
            timestamp: began,
            attempt: Attempt { began, incarnation: 7 },
            outcome,
            memo,
        },
    );
    prop_oneof![
        4 => (key(), version).prop_map(|(key, version)| Change::Version(key, version)),
        1 => (key(), record).prop_map(|(key, record)| Change::Record(key, record)),
        1 => (collected_key(), 0..300u64).prop_map(|(key, bytes)| Change::Forget { key, written: Timestamp::ZERO, bytes }),
    ]
}

#[derive(Clone, Debug)]
enum Step {
    /// With `late`, the changes are older than some that came before, as when a replica catches up.
    Changes {
        new: Vec<Change>,
        late: bool,
    },
    Plain(Write),
    /// Copies a span from a pinned view back over the present data.
    Restore {
        view: Handle,
        span: Span,
        max_bytes: usize,
        install: bool,
    },
    /// Ends the batch that the steps before have made.
    Ask(Vec<Query>),
    Flush,
    Reopen,
    /// Reopens without a flush.
    Crash,
}

fn query() -> impl Strategy<Value = Query> {
    let last_change = ScanKind::LastChange(Attempt::OLDEST);
    let kinds =
        [last_change, ScanKind::Sum, ScanKind::Rows(1), ScanKind::Rows(4), ScanKind::Checksum];
    prop_oneof![
        1 => key().prop_map(Query::Head),
        1 => key().prop_map(Query::Record),
        2 => (key(), time()).prop_map(|(key, at)| Query::HeadAt { key, at }),
        2 => (key(), time(), 0..200u64, 0..6u32).prop_map(|(key, at, above, limit)| {
            Query::History { key, at, above: Timestamp(above), limit }
        }),
        4 => (span(), time(), select(kinds.to_vec()))
            .prop_map(|(span, at, kind)| Query::Scan { span, at, kind }),
        2 => (span(), time(), (0..120u64).prop_map(Timestamp), any::<bool>()).prop_map(
            |(span, at, after, versions)| {
                let kind = if versions { ScanKind::Versions } else { ScanKind::Records };
                Query::Scan { span, at, kind: kind(after) }
            }
        ),
        1 => (span(), time(), 0..120u64).prop_map(|(span, at, after)| {
            Query::Scan { span, at, kind: ScanKind::Commits(Timestamp(after)) }
        }),
        1 => span().prop_map(Query::Measure),
        1 => (span(), time(), 0..200usize)
            .prop_map(|(span, horizon, max_bytes)| Query::Garbage { span, horizon, max_bytes }),
    ]
}

fn step() -> impl Strategy<Value = Step> {
    let handle = || (0..2u64).prop_map(Handle);
    let state = (1..4u64, option::of(vec(any::<u8>(), 0..4)))
        .prop_map(|(range, state)| Write::State(RangeId(range), state.map(Into::into)));
    let restore = (handle(), span(), 0..300usize, any::<bool>()).prop_map(
        |(view, span, max_bytes, install)| Step::Restore { view, span, max_bytes, install },
    );
    prop_oneof![
        10 => (vec(change(), 0..16), prop::bool::weighted(0.2)).prop_map(|(new, late)| Step::Changes { new, late }),
        2 => state.prop_map(Step::Plain),
        2 => span().prop_map(|span| Step::Plain(Write::Clear(span))),
        4 => handle().prop_map(|view| Step::Plain(Write::Pin(view))),
        1 => handle().prop_map(|view| Step::Plain(Write::Release(view))),
        4 => restore,
        8 => vec(query(), 10..30).prop_map(Step::Ask),
        4 => Just(Step::Flush),
        1 => Just(Step::Crash),
        1 => Just(Step::Reopen),
    ]
}

fn restore(
    engine: &dyn Engine,
    view: Handle,
    span: &Span,
    max_bytes: usize,
    install: bool,
) -> bool {
    let Some(chunks) = export(engine, view, span, max_bytes) else { return false };
    let batch = if install {
        let (range, staged) = (RangeId(3), Handle(9));
        match export_in_parts(engine, view, span, max_bytes).filter(|_| max_bytes % 2 == 1) {
            None => stage(engine, staged, chunks),
            Some(parts) => parts.into_iter().for_each(|(part, chunk)| {
                let answer = engine.query(&Query::Stage { area: staged, part, chunk });
                assert_eq!(answer.unwrap(), Answer::Staged);
            }),
        }
        vec![Write::Install { range, state: "installed".into(), clear: span.clone(), staged }]
    } else {
        [Write::Clear(span.clone())]
            .into_iter()
            .chain(chunks.into_iter().map(Write::Import))
            .collect()
    };
    engine.write(&batch).unwrap();
    true
}

fn compare(disk: &dyn Engine, memory: &dyn Engine, query: &Query) {
    match query {
        Query::Scan { span, at, kind } => {
            let [disk, memory] =
                [disk, memory].map(|engine| scan(engine, span, *at, *kind).unwrap());
            assert_eq!(disk, memory, "{query:?}");
        }
        Query::Record(key) => {
            let record = memory.query(query).unwrap();
            assert!(record == Answer::Record(None) || !disk.record_filter().is_absent(key));
            assert_eq!(disk.query(query).unwrap(), record, "{query:?}");
            // The query has brought the filters into memory.
            assert!(record == Answer::Record(None) || !disk.record_filter().is_absent(key));
        }
        Query::Measure(span) => {
            let [disk, memory] = [disk, memory].map(|engine| measure(engine, span));
            assert_eq!(disk.bytes == 0, memory.bytes == 0, "{query:?}");
            assert_eq!(disk.middle.is_some(), memory.middle.is_some(), "{query:?}");
        }
        Query::Head(key) => {
            disk.prefetch_heads(&[key, &Key::default()]);
            assert_eq!(disk.query(query).unwrap(), memory.query(query).unwrap(), "{query:?}");
        }
        _ => assert_eq!(disk.query(query).unwrap(), memory.query(query).unwrap(), "{query:?}"),
    }
}

/// A timestamp that no change has yet: the clock's, or if `late` one from long before.
fn unused(clock: Timestamp, late: bool, used: &mut Set<Timestamp>) -> Timestamp {
    let from = if late { clock.0 / 2 + 1 } else { clock.0 };
    (from..).map(Timestamp).find(|time| used.insert(*time)).unwrap()
}

/// `crash` gives the engine back as it was at its last flush.
fn mirror_engine<E: Engine>(steps: Vec<Step>, mut disk: E, crash: impl Fn(E) -> E) {
    let memory = ModelEngine::default();
    let (mut batch, mut clock, mut oldest) = (Vec::new(), Timestamp::ZERO, Map::default());
    let (mut used, mut records) = (Set::default(), Map::default());
    for step in steps.into_iter().chain([Step::Flush]) {
        if !matches!(step, Step::Changes { .. } | Step::Plain(_)) {
            disk.write(&batch).unwrap();
            memory.write(&std::mem::take(&mut batch)).unwrap();
        }
        let restarts = matches!(step, Step::Reopen | Step::Crash);
        match step {
            Step::Changes { mut new, late } => {
                for change in &mut new {
                    clock = Timestamp(clock.0 + if late { 0 } else { 2 });
                    match change {
                        Change::Version(key, version) => {
                            version.head.written = unused(clock, late, &mut used);
                            oldest.entry(key.clone()).or_insert(version.head.written);
                        }
                        // An id has one outcome, though a restore may write it twice.
                        Change::Record(key, record) => {
                            record.timestamp = unused(clock, late, &mut used);
                            *record = records.entry(key.clone()).or_insert(record.clone()).clone();
                        }
                        Change::Forget { key, written, .. } => {
                            *written = oldest.remove(key).unwrap_or_default()
                        }
                    }
                }
                batch.push(changes(new));
                continue;
            }
            Step::Plain(write) => {
                batch.push(write);
                continue;
            }
            Step::Restore { view, span, max_bytes, install } => assert_eq!(
                restore(&disk, view, &span, max_bytes, install),
                restore(&memory, view, &span, max_bytes, install),
            ),
            Step::Ask(queries) => queries.iter().for_each(|query| compare(&disk, &memory, query)),
            Step::Flush | Step::Reopen => disk.flush().and(memory.flush()).unwrap(),
            Step::Crash => {}
        }
        if restarts {
            disk = crash(disk);
            memory.crash();
        }
        assert_eq!(disk.recover().unwrap(), memory.recover().unwrap());
        assert_eq!(contents(&disk).unwrap(), contents(&memory).unwrap());
    }
}

/// A change to a log. Its numbers are fitted to the log as it then is.
#[derive(Clone, Debug)]
enum LogStep {
    Append { back: u64, count: u64, new_term: bool },
    Vote(u64),
    Truncate { keep: u64 },
    Reset(u64),
}

fn log_step() -> impl Strategy<Value = (u64, LogStep)> {
    let append = (prop_oneof![4 => Just(0), 1 => 0..6u64], 0..5u64, prop::bool::weighted(0.2));
    // Range 3 is mostly idle, so that its entries have to be copied forward.
    let range = prop_oneof![30 => 1..3u64, 1 => Just(3)];
    let step = prop_oneof![
        12 => append.prop_map(|(back, count, new_term)| LogStep::Append { back, count, new_term }),
        2 => (0..5u64).prop_map(LogStep::Vote),
        3 => (0..8u64).prop_map(|keep| LogStep::Truncate { keep }),
        1 => (0..60u64).prop_map(LogStep::Reset),
    ];
    (range, step)
}

fn fit(step: &LogStep, log: &StoredLog) -> LogWrite {
    let term = log.terms.last().map_or(log.base.term, |start| start.term);
    let back_from_end = |back| log.last_index.saturating_sub(back).max(log.base.index);
    match *step {
        LogStep::Append { back, count, new_term } => {
            let (first, term) = (back_from_end(back) + 1, term + u64::from(new_term || back > 0));
            LogWrite::Append((first..first + count).map(|index| entry(index, term, 300)).collect())
        }
        LogStep::Vote(vote) => LogWrite::HardState(HardState {
            term,
            vote,
            commit: log.last_index,
            ..Default::default()
        }),
        LogStep::Truncate { keep } => {
            LogWrite::Truncate(LogPoint { index: back_from_end(keep), term })
        }
        LogStep::Reset(index) => LogWrite::Reset(LogPoint { index, term: term + 1 }),
    }
}

fn compare_logs(disk: &DiskLog, memory: &MemoryLog) {
    let logs = memory.recover().unwrap();
    assert_eq!(disk.recover().unwrap(), logs);
    for (range, log) in logs.into_iter().filter(|(_, log)| !log.terms.is_empty()) {
        for max_bytes in [0, usize::MAX] {
            let read = |from: &dyn Log| {
                from.read(range, log.base.index + 1, log.last_index + 1, max_bytes)
            };
            assert_eq!(read(disk).unwrap(), read(memory).unwrap());
        }
    }
}

/// A batch's steps, whether to sync it, and whether to reopen the log afterwards.
type LogBatch = (Vec<(u64, LogStep)>, bool, bool);

fn mirror_logs(batches: Vec<LogBatch>) {
    let dir = TempDir::new().unwrap();
    let open = || DiskLog::open_with(&dir, SMALL_FILES).unwrap();
    let (mut disk, memory) = (open(), MemoryLog::default());
    for (steps, sync, reopen) in batches {
        let mut writes = Vec::new();
        for (range, step) in steps {
            let stored = memory.recover().unwrap().into_iter().find(|(id, _)| id.0 == range);
            let write =
                (RangeId(range), fit(&step, &stored.unwrap_or((RangeId(0), Default::default())).1));
            memory.write(std::slice::from_ref(&write), sync).unwrap();
            writes.push(write);
        }
        disk.write(&writes, sync).unwrap();
        if reopen {
            drop(disk);
            disk = open();
        }
        compare_logs(&disk, &memory);
    }
}

#[test]
fn a_log_that_was_shortened_and_then_reset_reopens() {
    let append = |back, count| LogStep::Append { back, count, new_term: false };
    mirror_logs(vec![
        (vec![(2, append(0, 3))], false, false),
        (vec![(1, append(0, 4))], false, false),
        (vec![(2, append(3, 1))], false, false),
        (vec![(2, LogStep::Reset(4)), (2, append(0, 1))], false, true),
    ]);
}

#[test]
fn logs_can_be_reset_backwards_while_they_are_copied_forward() {
    let dir = TempDir::new().unwrap();
    let disk = DiskLog::open_with(&dir, SMALL_FILES).unwrap();
    let memory = MemoryLog::default();
    for step in 0..1500 {
        let (range, base) = (RangeId(1 + step % 100), LogPoint { index: 20 - step / 100, term: 1 });
        let entries = (1..=2).map(|ahead| entry(base.index + ahead, 1, 300)).collect();
        let writes = [(range, LogWrite::Reset(base)), (range, LogWrite::Append(entries))];
        disk.write(&writes, true).unwrap();
        memory.write(&writes, true).unwrap();
    }
    compare_logs(&disk, &memory);
}

#[test]
fn entries_can_be_read_while_they_are_copied_forward_and_their_files_are_reused() {
    let dir = TempDir::new().unwrap();
    let log = DiskLog::open_with(&dir, SMALL_FILES).unwrap();
    let (kept, busy, last) = (RangeId(1), RangeId(2), AtomicU64::new(0));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while let newest @ ..1000 = last.load(SeqCst) {
                let expected = (newest.saturating_sub(40) + 1..=newest).map(|it| entry(it, 1, 50));
                for entry in expected {
                    assert_eq!(log.read(kept, entry.index, entry.index + 1, 0).unwrap(), [entry]);
                }
            }
        });
        for index in 1..=1000 {
            let writes = [
                (kept, LogWrite::Append(vec![entry(index, 1, 50)])),
                (busy, LogWrite::Append(vec![entry(index, 1, 3000)])),
                (busy, LogWrite::Truncate(LogPoint { index, term: 1 })),
            ];
            log.write(&writes, true).unwrap();
            last.store(index, SeqCst);
        }
    });
    assert_eq!(log.read(kept, 1, 1001, usize::MAX).unwrap().len(), 1000);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, max_shrink_time: 20_000, ..Default::default() })]

    #[test]
    fn engines_agree(steps in vec(step(), 1..60), tiny: bool) {
        // It must not flush by itself, or a crash would keep more than the model does.
        let (buffer_bytes, buffer_batches) = (1 << 20, 1000);
        let paged = if tiny { Options { buffer_bytes, buffer_batches, ..Options::TINY } } else { SMALL.paged };
        let dir = TempDir::new().unwrap();
        let open = || DiskEngine::open(&dir, EngineOptions { paged, ..SMALL }).unwrap();
        mirror_engine(steps, open(), |engine| {
            drop(engine);
            open()
        });
    }

    #[test]
    fn logs_agree(
        batches in vec((vec(log_step(), 0..5), prop::bool::weighted(0.1), prop::bool::weighted(0.05)), 1..120),
    ) {
        mirror_logs(batches);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 600, max_shrink_time: 60_000, ..Default::default() })]

    /// With no disk to wait for, many more and longer runs can be tried.
    #[test]
    fn the_simulators_engine_agrees(steps in vec(step(), 1..150)) {
        mirror_engine(steps, MemoryEngine::default(), |engine| {
            engine.crash(|_| 0);
            engine
        });
    }
}
