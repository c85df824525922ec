#![allow(dead_code, reason = "each test binary uses some of this")]

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tally_storage::{
    Answer, Change, Changes, Engine, Entry, Handle, LogOptions, Options, Query, SnapshotPart,
    Write, summary::Gathered,
};
use tally_storage_disk::EngineOptions;
use tally_types::{
    Attempt, Head, Key, Outcome, Position, Record, Row, ScanKind, Scanned, Size, Span, Timestamp,
    Value, Version,
};

/// A server's pages, with buffers and epochs that a test can fill.
pub const SMALL: EngineOptions = EngineOptions {
    paged: Options { min_epoch_bytes: 1 << 20, epoch_ratio: 2, ..Options::with_memory(8 << 20, 1) },
    cache_bytes: 2 << 20,
};

/// The real size of block, in files that a few writes fill.
pub const SMALL_FILES: LogOptions =
    LogOptions { block_bytes: 4 << 10, min_file_bytes: 8 << 10, max_file_bytes: 16 << 10 };

pub fn everything() -> Span {
    Span { start: Position::first(), end: Position::last() }
}

pub fn row_key(row: u32) -> Key {
    Key::concat(&[&[1], &row.to_be_bytes(), &[1]])
}

pub fn record_key(row: u32, id: u64) -> Key {
    Key::concat(&[&[1], &row.to_be_bytes(), &[0], &id.to_be_bytes()])
}

pub fn version(row: u32, at: u64) -> Change {
    let state = Row::new(Value::new(b"cash"), at as i64, 0);
    let head = Head { written: Timestamp(at), row: Some(state) };
    Change::Version(row_key(row), Version::new(head, 1, Some(record_key(row, at))))
}

pub fn record(row: u32, at: u64) -> Change {
    let (timestamp, memo) = (Timestamp(at), Value::new(b"a memo of some length"));
    let record = Record {
        timestamp,
        attempt: Attempt { began: timestamp, incarnation: 7 },
        outcome: Outcome::Committed,
        memo,
    };
    Change::Record(record_key(row, at), record)
}

pub fn changes(changes: impl IntoIterator<Item = Change>) -> Write {
    Write::Changes(Changes::encode(changes))
}

pub fn entry(index: u64, term: u64, bytes: usize) -> Entry {
    // Bytes that do not compress, so that files fill.
    let noise = |i: usize| {
        (xxhash_rust::xxh3::xxh3_64_with_seed(&i.to_le_bytes(), index ^ term << 32)) as u8
    };
    Entry { index, term, data: (0..bytes).map(noise).collect(), ..Entry::default() }
}

/// Follows a scan to the span's end, and puts the pieces together.
pub fn scan(
    engine: &dyn Engine,
    span: &Span,
    at: Timestamp,
    kind: ScanKind,
) -> tally_storage::Result<Scanned> {
    let (mut sums, mut rows, mut checksum) = (BTreeMap::<_, (u64, i128)>::new(), Vec::new(), 0u64);
    let (mut start, mut last) = (Some(span.start.clone()), Timestamp::ZERO);
    let (mut versions, mut records, mut commits) = (Vec::new(), Vec::new(), Vec::new());
    while let Some(from) = start {
        let rest = Span { start: from, end: span.end.clone() };
        let answer = engine.query(&Query::Scan { span: rest.clone(), at, kind })?;
        let Answer::Scanned { result, next } = answer else { panic!("{answer:?}") };
        assert!(next.as_ref().is_none_or(|next| rest.start < *next && *next < rest.end));
        match result {
            Scanned::Sums(piece) => piece.into_iter().for_each(|sum| {
                let whole = sums.entry(sum.value).or_default();
                *whole = (whole.0 + sum.rows, whole.1 + sum.total);
            }),
            Scanned::Rows(piece) => {
                assert!(matches!(kind, ScanKind::Rows(limit) if piece.len() <= limit as usize));
                rows.extend(piece);
            }
            Scanned::Checksum(piece) => checksum = checksum.wrapping_add(piece),
            Scanned::LastChange(piece) => last = last.max(piece),
            Scanned::Versions(piece) => versions.extend(piece),
            Scanned::Records(piece) => records.extend(piece),
            Scanned::Commits(piece) => commits.extend(piece),
            Scanned::History(..) | Scanned::Subtotals(_) => {
                unreachable!("other tests compare those")
            }
            Scanned::Digest(_) | Scanned::Files(_) | Scanned::Periods(_) => {
                unreachable!("these engines have no archive")
            }
        }
        start = next;
    }
    Ok(match kind {
        ScanKind::History(_) | ScanKind::Subtotals(_) => unreachable!("it has no answer but that"),
        ScanKind::Files(_) => Scanned::Files(Vec::new()),
        ScanKind::Sum => Gathered::Sums(sums, 0).finish(),
        ScanKind::Rows(_) => Scanned::Rows(rows),
        ScanKind::Checksum | ScanKind::ChecksumAfter(_) => Scanned::Checksum(checksum),
        ScanKind::LastChange(_) => Scanned::LastChange(last),
        ScanKind::Versions(_) => Scanned::Versions(versions),
        ScanKind::Records(_) => Scanned::Records(records),
        ScanKind::Commits(_) | ScanKind::Digest(_) => {
            commits.sort_by_cached_key(tally_types::wire::encode);
            Scanned::Commits(commits)
        }
    })
}

/// Stands for all that an engine holds: versions, records and balances.
pub fn contents(engine: &dyn Engine) -> tally_storage::Result<[Scanned; 2]> {
    let all = |kind| scan(engine, &everything(), Timestamp::MAX, kind);
    Ok([all(ScanKind::Checksum)?, all(ScanKind::Sum)?])
}

/// `None` if the view is gone.
pub fn export(
    engine: &dyn Engine,
    view: Handle,
    span: &Span,
    max_bytes: usize,
) -> Option<Vec<Bytes>> {
    let (mut chunks, mut resume) = (Vec::new(), None);
    loop {
        let query = Query::Export { view, span: span.clone(), resume, max_bytes };
        let Answer::Chunk { chunk, resume: next } = engine.query(&query).unwrap() else {
            return None;
        };
        assert!(chunk.len() < max_bytes + 512);
        chunks.push(chunk);
        resume = next;
        if resume.is_none() {
            return Some(chunks);
        }
    }
}

pub fn stage(engine: &dyn Engine, area: Handle, chunks: Vec<Bytes>) {
    for chunk in chunks {
        assert_eq!(
            engine.query(&Query::Stage { area, part: SnapshotPart::WHOLE, chunk }).unwrap(),
            Answer::Staged
        );
    }
}

/// Measures a span, and checks that its middle is a place where it may be cut.
pub fn measure(engine: &dyn Engine, span: &Span) -> Size {
    let Ok(Answer::Size(size)) = engine.query(&Query::Measure(span.clone())) else { panic!() };
    if let Some(middle) = &size.middle {
        assert!(span.start < *middle && *middle < span.end, "{middle:?} is not inside {span:?}");
        if middle.at != Timestamp::MAX {
            let above = Query::HeadAt { key: middle.key.clone(), at: middle.at.next() };
            let Ok(Answer::Head(head)) = engine.query(&above) else { panic!() };
            assert_eq!(head.written, middle.at.next(), "{middle:?} is not just below a version");
        }
    }
    size
}

pub fn bytes_in(dir: &Path) -> u64 {
    let files = dir.read_dir().unwrap().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

/// Waits for work in the background.
pub fn eventually(mut done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !done() {
        assert!(start.elapsed() < Duration::from_secs(120), "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}
