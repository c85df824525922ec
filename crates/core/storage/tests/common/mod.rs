//! A store that counts what is read from it.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_storage::{Access, BlockStore, Error, Result};
use tally_types::Key;

pub fn key(row: u64, kind: u8, id: &str) -> Key {
    Key::concat(&[&[1], &row.to_be_bytes(), &[kind], id.as_bytes()])
}

#[derive(Default)]
pub struct CountingStore {
    manifest: Mutex<Option<Bytes>>,
    pub tables: Mutex<BTreeMap<u64, Vec<Bytes>>>,
    pub reads: AtomicUsize,
    pub is_full: AtomicBool,
    /// A table and a block that cannot be read.
    pub damaged: Mutex<Option<(u64, u32)>>,
}

impl BlockStore for CountingStore {
    fn append(&self, table: u64, _: u32, blocks: Vec<Bytes>) -> Result<()> {
        self.tables.lock().entry(table).or_default().extend(blocks);
        Ok(())
    }

    fn read(&self, table: u64, block: u32, _: Access) -> Result<Bytes> {
        self.reads.fetch_add(1, Relaxed);
        let found = self.tables.lock()[&table].get(block as usize).cloned();
        let found = found.filter(|_| *self.damaged.lock() != Some((table, block)));
        found.ok_or_else(|| Error::Corrupt("the block is missing".into()))
    }

    fn remove(&self, table: u64) -> Result<()> {
        self.tables.lock().remove(&table);
        Ok(())
    }

    fn tables(&self) -> Result<Vec<u64>> {
        Ok(self.tables.lock().keys().copied().collect())
    }

    fn save_manifest(&self, manifest: &[u8]) -> Result<()> {
        *self.manifest.lock() = Some(Bytes::copy_from_slice(manifest));
        Ok(())
    }

    fn manifest(&self) -> Result<Option<Bytes>> {
        Ok(self.manifest.lock().clone())
    }

    fn room(&self) -> u64 {
        if self.is_full.load(Relaxed) { 0 } else { u64::MAX }
    }
}
