//! What shows only with more data than the mirror tests write.

mod common;

use std::{
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use common::*;
use tally_storage::*;
use tally_storage_disk::DiskEngine;
use tally_types::*;
use tempfile::TempDir;

fn engine_with(all: impl IntoIterator<Item = Change>) -> (DiskEngine, TempDir) {
    let dir = TempDir::new().unwrap();
    let engine = DiskEngine::open(&dir, SMALL).unwrap();
    engine.write(&[changes(all)]).unwrap();
    (engine, dir)
}

fn rows(from: u32, to: u32) -> Span {
    let start_of = |row: u32| Position::of(Key::concat(&[&[1], &row.to_be_bytes()]));
    Span { start: start_of(from), end: start_of(to) }
}

/// Cuts the span at its middle, and checks that each side has about half.
fn halve(engine: &dyn Engine, span: &Span) -> [Span; 2] {
    let Size { bytes, middle } = measure(engine, span);
    let middle = middle.expect("a span this large has a middle");
    let halves = [
        Span { start: span.start.clone(), end: middle.clone() },
        Span { start: middle, end: span.end.clone() },
    ];
    for half in &halves {
        let share = measure(engine, half).bytes as f64 / bytes as f64;
        assert!((0.2..0.8).contains(&share), "{half:?} has {share} of {span:?}");
    }
    halves
}

#[test]
fn a_hot_rows_history_is_halved_again_and_again() {
    let hot = (2..200_000).map(|at| version(5, at));
    let (engine, _dir) = engine_with((0..10).map(|row| version(row, 1)).chain(hot));
    let [newer, older] = halve(&engine, &everything());
    assert_eq!(older.start.key, row_key(5));
    assert!((70_000..130_000).contains(&older.start.at.0), "{older:?}");
    let [_, inside] = halve(&engine, &newer);
    halve(&engine, &inside);
}

/// Nothing is sampled, so there is nothing that a client could rehearse against.
#[test]
fn every_large_record_is_measured_whatever_its_key() {
    let large = |row| {
        let Change::Record(key, record) = record(row, 1) else { panic!() };
        Change::Record(key, Record { memo: Value::new(&[0; 16_000]), ..record })
    };
    let (engine, _dir) = engine_with((0..1100).map(large));
    for end in 1..=1100 {
        let share_seen = measure(&engine, &rows(0, end)).bytes as f64 / f64::from(end * 16_000);
        assert!((1.0..1.01).contains(&share_seen), "{share_seen} of {end} records");
    }
}

#[test]
fn one_payers_records_are_halved() {
    let (engine, _dir) = engine_with((1..200_000).map(|at| record(5, at)).chain([version(5, 1)]));
    let [_, second] = halve(&engine, &everything());
    assert!((record_key(5, 70_000)..record_key(5, 130_000)).contains(&second.start.key));
}

#[test]
fn a_measure_counts_what_is_unflushed_and_not_what_is_cleared() {
    let (engine, _dir) = engine_with((0..10_000).map(|row| record(row, 1)));
    // A key of 14 bytes and a value of 36, which a page packs into 31.
    let bytes = measure(&engine, &everything()).bytes;
    assert!((230_000..920_000).contains(&bytes), "{bytes}");
    engine.flush().unwrap();
    // Until then the changes counted as the one page that they came in. Each stored page starts with a whole key.
    assert!((bytes..=bytes + bytes / 50).contains(&measure(&engine, &everything()).bytes));
    engine.write(&[Write::Clear(rows(10, 10_000))]).unwrap();
    assert_eq!(measure(&engine, &everything()).bytes, 307);
}

/// A filter comes in pieces, and a search for a moment may begin in the piece before the row's.
#[test]
fn no_filter_hides_a_rows_past() {
    let written =
        |row: u32| (1..=if row.is_multiple_of(1000) { 300 } else { 2 }).map(|nth| nth * 10);
    let all = (0..20_000).flat_map(|row| written(row).map(move |at| version(row, at)));
    let (engine, _dir) = engine_with(all);
    engine.flush().unwrap();
    for (row, at) in (0..20_000).flat_map(|row| [5, 10, 15, 2995, u64::MAX].map(|at| (row, at))) {
        let query = Query::HeadAt { key: row_key(row), at: Timestamp(at) };
        let Answer::Head(head) = engine.query(&query).unwrap() else { panic!() };
        let expected = written(row).take_while(|written| *written <= at).last().unwrap_or(0);
        assert_eq!(head.written.0, expected, "row {row} at {at}");
    }
}

#[test]
fn long_scans_come_in_pieces_that_add_up() {
    let all = || (1..=2).flat_map(|at| (0..70_000).map(move |row| version(row, at)));
    let (disk, _dir) = engine_with(all());
    let memory = ModelEngine::default();
    memory.write(&[changes(all())]).unwrap();
    for kind in [ScanKind::Sum, ScanKind::Checksum] {
        let (span, at) = (everything(), Timestamp(1));
        assert_eq!(scan(&disk, &span, at, kind).unwrap(), scan(&memory, &span, at, kind).unwrap());
        let first = disk.query(&Query::Scan { span, at, kind }).unwrap();
        assert!(matches!(first, Answer::Scanned { next: Some(_), .. }));
    }
}

#[test]
fn a_large_install_replaces_its_span_at_one_stroke() {
    let (source, _dir) =
        engine_with((10..60_000).flat_map(|row| [version(row, 2), record(row, 2)]));
    source.write(&[Write::Pin(Handle(1))]).unwrap();
    let span = rows(10, 70_000);
    let (target, dir) = engine_with([5, 20, 65_000, 80_000].map(|row| version(row, 1)));
    stage(&target, Handle(2), export(&source, Handle(1), &span, 1 << 20).unwrap());
    let staged = bytes_in(dir.path());
    assert!(staged > measure(&source, &span).bytes, "it is still in memory");

    let installed = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !installed.load(Ordering::Relaxed) {
                let query = Query::HeadAt { key: row_key(20), at: Timestamp::MAX };
                let Ok(Answer::Head(head)) = target.query(&query) else { panic!() };
                assert!(head.row.is_some(), "a query saw the span empty");
            }
        });
        let (range, state, clear) = (RangeId(7), "new".into(), span.clone());
        let result = target.write(&[Write::Install { range, state, clear, staged: Handle(2) }]);
        installed.store(true, Ordering::Relaxed);
        result.unwrap();
    });

    target.flush().unwrap();
    drop(target);
    let target = DiskEngine::open(&dir, SMALL).unwrap();
    source.write(&[changes([version(5, 1), version(80_000, 1)])]).unwrap();
    assert_eq!(contents(&target).unwrap(), contents(&source).unwrap());
    // Their pages end at other places, and each page starts with a whole key.
    let [copied, original] = [&target, &source].map(|engine| measure(engine, &span).bytes);
    assert!(copied.abs_diff(original) < original / 100, "{copied} against {original}");
    halve(&target, &span);
    assert_eq!(
        target.query(&Query::Record(record_key(99, 2))).unwrap(),
        source.query(&Query::Record(record_key(99, 2))).unwrap()
    );
    assert_eq!(target.recover().unwrap(), [(RangeId(7), "new".into())]);
}

/// Log entries, snapshots and merges are all limited by their encoded size.
#[test]
fn a_large_row_that_does_not_change_takes_its_room_in_changes_and_chunks() {
    const ROW_BYTES: usize = 2000;
    let put = |at| {
        let row = Some(Row::new(Value::new(&[7; ROW_BYTES]), 0, 0));
        Change::Version(row_key(1), Version::new(Head { written: Timestamp(at), row }, 0, None))
    };
    let (engine, _dir) = engine_with((1..=1000).map(put));
    engine.write(&[Write::Pin(Handle(1))]).unwrap();
    let (span, max_bytes) = (everything(), 10 * ROW_BYTES);
    let first = engine.query(&Query::Export { view: Handle(1), span, resume: None, max_bytes });
    assert!(matches!(first, Ok(Answer::Chunk { resume: Some(_), .. })), "one chunk has it all");
    assert!(Changes::encode((1..=1000).map(put)).len() >= 1000 * ROW_BYTES);
}

/// A flush needs space of its own, so it could not free a disk that unfinished work has filled.
#[test]
fn the_space_of_unfinished_work_comes_back_at_a_start_with_no_flush() {
    let (source, _dir) = engine_with((0..100_000).map(|row| record(row, 1)));
    source.write(&[Write::Pin(Handle(1))]).unwrap();
    let (target, dir) = engine_with([version(1, 1)]);
    target.flush().unwrap();
    let kept = contents(&target).unwrap();
    stage(&target, Handle(2), export(&source, Handle(1), &everything(), 1 << 20).unwrap());
    drop(target);
    let full = bytes_in(dir.path());

    let target = DiskEngine::open(&dir, SMALL).unwrap();
    eventually(|| bytes_in(dir.path()) < full / 4);
    assert_eq!(contents(&target).unwrap(), kept);
}

#[test]
fn a_damaged_chunk_is_neither_staged_nor_imported() {
    let (disk, _dir) = engine_with([]);
    for engine in [&disk as &dyn Engine, &MemoryEngine::default()] {
        engine.write(&[changes([version(1, 1)]), Write::Pin(Handle(1))]).unwrap();
        let mut chunk = export(engine, Handle(1), &everything(), 1 << 20).unwrap()[0].to_vec();
        chunk[9] ^= 1;
        let query = Query::Stage {
            area: Handle(2),
            part: SnapshotPart::WHOLE,
            chunk: chunk.clone().into(),
        };
        assert_eq!(engine.query(&query).unwrap(), Answer::Failed);
        assert!(matches!(engine.write(&[Write::Import(chunk.into())]), Err(Error::Corrupt(_))));
    }
}

#[test]
fn the_space_of_a_range_that_left_comes_back() {
    let (engine, dir) = engine_with((0..200_000).flat_map(|row| [version(row, 1), record(row, 1)]));
    engine.flush().unwrap();
    let full = bytes_in(dir.path());
    engine.write(&[Write::Clear(rows(10_000, 200_000))]).unwrap();
    let kept = contents(&engine).unwrap();
    eventually(|| {
        engine.flush().unwrap();
        bytes_in(dir.path()) < full / 4
    });
    assert_eq!(contents(&engine).unwrap(), kept);
}

#[test]
fn the_space_of_collected_versions_comes_back() {
    let put = |row: u8, at: u64| {
        let incompressible = entry(at, row.into(), 4000).data;
        let row_value = Some(Row::new(Value::new(&incompressible), 0, 0));
        let head = Head { written: Timestamp(at), row: row_value };
        Change::Version(Key::new(&[COLLECTED_PREFIX, row]), Version::new(head, 0, None))
    };
    let (engine, dir) = engine_with((1..=100).flat_map(|at| (0..100).map(move |row| put(row, at))));
    engine.flush().unwrap();
    let (full, span, horizon) =
        (bytes_in(dir.path()), Span::of_prefix(COLLECTED_PREFIX), Timestamp(98));
    let seen = || {
        [ScanKind::Rows(100), ScanKind::Checksum]
            .map(|kind| scan(&engine, &span, horizon, kind).unwrap())
    };
    let before = seen();

    let search = Query::Garbage { span: span.clone(), horizon, max_bytes: usize::MAX };
    let Answer::Garbage { found, next: None } = engine.query(&search).unwrap() else { panic!() };
    engine.write(&[changes(found.into_iter().map(Change::from))]).unwrap();
    eventually(|| {
        engine.flush().unwrap();
        bytes_in(dir.path()) < full / 4
    });
    assert_eq!(seen(), before);
}
