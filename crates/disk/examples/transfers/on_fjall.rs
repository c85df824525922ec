//! Just enough of an engine on fjall to time the same writes, in the same layout and order.

#[allow(dead_code)]
#[path = "../../src/engine/layout.rs"]
mod layout;

use std::path::Path;

use fjall::{CompressionType, Database, Keyspace, KeyspaceCreateOptions, PersistMode, config::*};
use tally_storage::{Answer, Change, Engine, Query, Result, Write};
use tally_types::RangeId;

pub struct OnFjall {
    db: Database,
    heads: Keyspace,
    history: Keyspace,
    records: Keyspace,
}

impl OnFjall {
    pub fn open(dir: &Path, memory: u64) -> Self {
        let db = Database::builder(dir).cache_size(memory / 2).worker_threads(4);
        let db = db.manual_journal_persist(true).open().unwrap();
        let [heads, history, records] = ["heads", "history", "records"].map(|name| {
            let options = KeyspaceCreateOptions::default()
                .max_memtable_size(memory / 24)
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::None));
            let unfiltered = FilterPolicy::disabled();
            let options =
                if name == "history" { options.filter_policy(unfiltered) } else { options };
            db.keyspace(name, || options).unwrap()
        });
        Self { db, heads, history, records }
    }
}

impl Engine for OnFjall {
    fn write(&self, writes: &[Write]) -> Result<()> {
        let (mut versions, mut records) = (Vec::new(), Vec::new());
        for write in writes {
            let Write::Changes(encoded) = write else { unimplemented!() };
            for change in Change::decode_all(encoded) {
                match change? {
                    Change::Version(key, version) => versions.push((key, version)),
                    Change::Record(key, record) => records.push((key, record)),
                }
            }
        }
        versions.sort_unstable_by(|a, b| (&*a.0, b.1.head.written).cmp(&(&*b.0, a.1.head.written)));
        records.sort_unstable_by(|a, b| (*a.0).cmp(&b.0));
        let mut batch = self.db.batch().durability(None);
        let (mut previous, mut value, mut other) = (None, Vec::new(), Vec::new());
        for (key, version) in &versions {
            value.clear();
            let row = layout::append_version(key, version, &mut value);
            other.clear();
            layout::append_position(key, version.head.written, &mut other);
            batch.insert(&self.history, &other[..], &value[..]);
            if previous.replace(key) != Some(key) {
                other.clear();
                layout::append_head(version.head.written, &value[..row], &mut other);
                batch.insert(&self.heads, &key[..], &other[..]);
            }
        }
        for (key, record) in &records {
            value.clear();
            layout::append_record(record, &mut value);
            batch.insert(&self.records, &key[..], &value[..]);
        }
        batch.commit().unwrap();
        Ok(())
    }

    /// fjall's journal cannot be turned off, so syncing it is the cheapest way to be durable.
    fn flush(&self) -> Result<()> {
        self.db.persist(PersistMode::SyncAll).unwrap();
        Ok(())
    }

    fn query(&self, _: &Query) -> Result<Answer> {
        unimplemented!("only writes are timed")
    }

    fn recover(&self) -> Result<Vec<(RangeId, bytes::Bytes)>> {
        unimplemented!("only writes are timed")
    }
}
