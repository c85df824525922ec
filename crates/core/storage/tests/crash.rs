//! What the engine in memory loses in a crash. Its answers are tested against the real engine's in
//! `tally-storage-disk`.

use bytes::Bytes;
use tally_storage::*;
use tally_types::*;

const RANGE: RangeId = RangeId(2);

fn write_row(at: u64) -> Write {
    let head = Head { written: Timestamp(at), row: None };
    Write::Changes(Changes::encode([Change::Version(Key::new(&[1]), Version::new(head, 0, None))]))
}

/// The range's state, and when its row was written.
fn found(engine: &MemoryEngine) -> (Option<Bytes>, u64) {
    let Ok(Answer::Head(head)) = engine.query(&Query::Head(Key::new(&[1]))) else { panic!() };
    (engine.recover().unwrap().pop().map(|(_, state)| state), head.written.0)
}

#[test]
fn a_crash_leaves_an_install_undone_or_forgotten_or_done() {
    let (source, span) = (MemoryEngine::default(), Span::of_prefix(1));
    source.write(&[Write::Pin(Handle(1)), write_row(2)]).unwrap();
    let export =
        Query::Export { view: Handle(1), span: span.clone(), resume: None, max_bytes: 999 };
    let Ok(Answer::Chunk { chunk, resume: None }) = source.query(&export) else { panic!() };

    let engine = MemoryEngine::default();
    engine.write(&[write_row(1), Write::State(RANGE, Some("old".into()))]).unwrap();
    engine.flush().unwrap();
    engine.query(&Query::Stage { area: Handle(2), part: SnapshotPart::WHOLE, chunk }).unwrap();
    let install =
        Write::Install { range: RANGE, state: "new".into(), clear: span, staged: Handle(2) };
    engine.write(&[install]).unwrap();
    assert_eq!(engine.open_handles(), 0);

    let outcomes = [0, 1, 2].map(|kept| {
        let image = engine.clone();
        image.crash(|_| kept);
        found(&image)
    });
    assert_eq!(outcomes, [(Some("old".into()), 1), (None, 0), (Some("new".into()), 2)]);

    source.crash(|unflushed| unflushed);
    assert_eq!(source.query(&export).unwrap(), Answer::Failed);
}
