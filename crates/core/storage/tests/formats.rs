//! Bytes that have passed their checksum and do not decode are another format, and never damage.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use tally_storage::*;
use tally_types::*;

/// No type of ours is encoded like this.
const FOREIGN: Bytes = Bytes::from_static(&[0xff; 33]);
const MANIFEST: (u64, u32) = (u64::MAX, 0);

/// A store whose checksums always pass.
#[derive(Default)]
struct Blocks(Mutex<BTreeMap<(u64, u32), Bytes>>);

impl BlockStore for Blocks {
    fn append(&self, table: u64, first: u32, blocks: Vec<Bytes>) -> Result<()> {
        self.0.lock().unwrap().extend((first..).map(|block| (table, block)).zip(blocks));
        Ok(())
    }

    fn read(&self, table: u64, block: u32, _: Access) -> Result<Bytes> {
        Ok(self.0.lock().unwrap()[&(table, block)].clone())
    }

    fn remove(&self, table: u64) -> Result<()> {
        panic!("table {table} was given up");
    }

    fn tables(&self) -> Result<Vec<u64>> {
        let blocks = self.0.lock().unwrap();
        Ok(blocks.keys().filter(|it| **it != MANIFEST).map(|it| it.0).collect())
    }

    fn save_manifest(&self, manifest: &[u8]) -> Result<()> {
        self.append(MANIFEST.0, MANIFEST.1, vec![Bytes::copy_from_slice(manifest)])
    }

    fn manifest(&self) -> Result<Option<Bytes>> {
        Ok(self.0.lock().unwrap().get(&MANIFEST).cloned())
    }
}

fn open(blocks: Arc<Blocks>) -> Result<PagedEngine> {
    PagedEngine::open(blocks, Options::with_memory(8 << 20, 1))
}

fn is_another_format<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::UnknownFormat(_)))
}

#[test]
fn no_block_of_another_format_is_taken_for_damage() {
    let (key, timestamp) = (Key::new(b"\x01an id"), Timestamp(5));
    let attempt = Attempt { began: timestamp, incarnation: 1 };
    let record = Record { timestamp, attempt, outcome: Outcome::Committed, memo: Value::new(b"") };
    let written = Arc::new(Blocks::default());
    let engine = open(written.clone()).unwrap();
    engine
        .write(&[Write::Changes(Changes::encode([Change::Record(key.clone(), record)]))])
        .unwrap();
    engine.flush().unwrap();

    let written = written.0.lock().unwrap().clone();
    assert!(written.len() >= 5, "a page, its index, a filter, a root and the manifest");
    for place in written.keys() {
        let mut blocks = written.clone();
        blocks.insert(*place, FOREIGN);
        let answer = open(Arc::new(Blocks(Mutex::new(blocks)))).and_then(|engine| {
            let answer = engine.query(&Query::Record(key.clone()));
            assert_eq!(engine.damage(), [], "block {place:?}");
            answer
        });
        assert!(is_another_format(answer), "block {place:?}");
    }
}

#[test]
fn a_snapshots_chunk_of_another_format_is_neither_staged_nor_imported() {
    // The second has a sound header, with a later format's number.
    for contents in [FOREIGN.to_vec(), vec![99, 1, 0, 0]] {
        let (engine, chunk) = (open(Arc::default()).unwrap(), chunk::with_checksum(contents));
        let stage =
            Query::Stage { area: Handle(1), part: SnapshotPart::WHOLE, chunk: chunk.clone() };
        assert!(is_another_format(engine.query(&stage)));
        assert!(is_another_format(engine.write(&[Write::Import(chunk)])));
    }
}

#[test]
fn a_log_entrys_changes_of_another_format_are_not_written() {
    assert!(is_another_format(open(Arc::default()).unwrap().write(&[Write::Changes(FOREIGN)])));
}
