//! The real engine, on a store in memory that can lose power.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_types::{Key, Position, RangeId};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Access, Answer, Archive, BlockStore, Compaction, Engine, Error, Handle, Options, PagedEngine,
    Query, RecordFilter, Result, Write,
};

const INFALLIBLE: &str = "these batches were applied once already";

/// A [`PagedEngine`] in memory, with [tiny](Options::TINY) sizes. It needs no threads: each flush
/// commits the last compaction and starts another, so that writes come between the two.
pub struct MemoryEngine(Mutex<State>);

struct State {
    engine: PagedEngine,
    store: Arc<MemoryStore>,
    compaction: Option<Compaction>,
    /// The store as of the last call to `flush`. The engine flushes by itself too, but a crash may
    /// take it back as far as this.
    flushed: Stored,
    /// The batches since then.
    unflushed: Vec<Vec<Write>>,
    /// The chunks in each staging area.
    staged: BTreeMap<Handle, Vec<Bytes>>,
}

impl State {
    /// Starts from a flushed store, and applies `batches`.
    fn open(flushed: Stored, batches: &[Vec<Write>]) -> Self {
        let store = Arc::new(MemoryStore(Mutex::new(flushed.clone()), Mutex::default()));
        let engine = PagedEngine::open(store.clone(), Options::TINY).expect("it was flushed whole");
        let (unflushed, staged) = (batches.to_vec(), BTreeMap::new());
        batches.iter().for_each(|batch| engine.write(batch).expect(INFALLIBLE));
        Self { engine, store, compaction: None, flushed, unflushed, staged }
    }

    fn flush_and_compact(&mut self) -> Result<()> {
        self.engine.flush()?;
        self.compaction.take().map_or(Ok(()), |done| self.engine.commit(done))?;
        self.compaction = self.engine.compact()?;
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        self.flush_and_compact()?;
        self.flushed = self.store.0.lock().clone();
        self.unflushed.clear();
        Ok(())
    }
}

impl MemoryEngine {
    /// Loses power, and with it every pinned view and staging area. `keep` is told how many
    /// batches are unflushed, and says how many survive. An install counts as two: the first
    /// forgets the range, and the second brings it back.
    pub fn crash(&self, keep: impl FnOnce(usize) -> usize) {
        let mut state = self.0.lock();
        let kept = keep(state.unflushed.len()).min(state.unflushed.len());
        let mut survivor = State::open(state.flushed.clone(), &state.unflushed[..kept]);
        survivor.flush().expect(INFALLIBLE);
        *state = State::open(survivor.flushed, &[]);
    }

    /// Damages one of the stored blocks that `query` reads, or returns false if it reads none.
    /// `choose` is told how many there are, and says which. The engine has yet to notice.
    pub fn damage_block(&self, query: &Query, choose: impl FnOnce(usize) -> usize) -> bool {
        let mut state = self.0.lock();
        state.engine.evict_heads();
        // The first time, it also reads blocks that it then keeps in memory.
        drop(state.engine.query(query));
        *state.store.1.lock() = Some(Vec::new());
        drop(state.engine.query(query));
        let read = state.store.1.lock().take().unwrap_or_default();
        if read.is_empty() {
            return false;
        }
        let block = read[choose(read.len())];
        state.store.0.lock().damaged.insert(block);
        if state.flushed.tables.contains_key(&block.0) {
            state.flushed.damaged.insert(block);
        }
        true
    }

    /// Loses power and one of the flushed tables, unless there are no more than `place` of them.
    pub fn lose_table(&self, place: usize) -> bool {
        let mut state = self.0.lock();
        let mut flushed = state.flushed.clone();
        let Some(table) = flushed.tables.keys().nth(place).copied() else { return false };
        flushed.tables.remove(&table);
        *state = State::open(flushed, &[]);
        true
    }

    /// Makes every damaged block readable again.
    pub fn mend_blocks(&self) {
        let mut state = self.0.lock();
        state.store.0.lock().damaged.clear();
        state.flushed.damaged.clear();
    }

    /// The size of all blocks in the store.
    pub fn stored_bytes(&self) -> usize {
        let tables = self.0.lock().store.0.lock().tables.clone();
        tables.values().flat_map(|blocks| blocks.values()).map(Bytes::len).sum()
    }

    /// How many pinned views and staging areas there are, so that tests can find leaks.
    pub fn open_handles(&self) -> usize {
        self.0.lock().engine.open_handles()
    }
}

impl Default for MemoryEngine {
    fn default() -> Self {
        Self(Mutex::new(State::open(Stored::default(), &[])))
    }
}

/// The copy has the same data, flushed and unflushed, but no staging areas.
impl Clone for MemoryEngine {
    fn clone(&self) -> Self {
        let state = self.0.lock();
        Self(Mutex::new(State::open(state.flushed.clone(), &state.unflushed)))
    }
}

impl fmt::Debug for MemoryEngine {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("MemoryEngine").finish_non_exhaustive()
    }
}

impl Engine for MemoryEngine {
    fn write(&self, batch: &[Write]) -> Result<()> {
        let mut this = self.0.lock();
        this.engine.write(batch)?;
        if let [Write::Install { range, state, clear, staged }] = batch {
            let chunks = this.staged.remove(staged).into_iter().flatten().map(Write::Import);
            let refill = chunks.chain([Write::State(*range, Some(state.clone()))]).collect();
            let forget = vec![Write::State(*range, None), Write::Clear(clear.clone())];
            this.unflushed.extend([forget, refill]);
        } else {
            for write in batch {
                match write {
                    Write::Release(handle) => drop(this.staged.remove(handle)),
                    Write::Install { .. } => panic!("an install must be alone in its batch"),
                    _ => {}
                }
            }
            this.unflushed.push(batch.to_vec());
        }
        if this.engine.wants_flush() { this.flush_and_compact() } else { Ok(()) }
    }

    fn flush(&self) -> Result<()> {
        self.0.lock().flush()
    }

    fn query(&self, query: &Query) -> Result<Answer> {
        let mut this = self.0.lock();
        let answer = this.engine.query(query)?;
        if let (Query::Stage { area, chunk, .. }, Answer::Staged) = (query, &answer) {
            this.staged.entry(*area).or_default().push(chunk.clone());
        }
        Ok(answer)
    }

    fn query_archive(&self, query: &Query, archive: &Arc<dyn Archive>) -> Result<Answer> {
        self.0.lock().engine.query_archive(query, archive)
    }

    fn record_filter(&self) -> Arc<dyn RecordFilter> {
        Arc::new(HalfFilter(self.0.lock().engine.record_filter()))
    }

    fn recover(&self) -> Result<Vec<(RangeId, Bytes)>> {
        self.0.lock().engine.recover()
    }

    fn damage(&self) -> Vec<Position> {
        self.0.lock().engine.damage()
    }
}

/// Says nothing of half of all keys, so that simulations go on having look-ups under way.
struct HalfFilter(Arc<dyn RecordFilter>);

impl RecordFilter for HalfFilter {
    fn is_absent(&self, key: &Key) -> bool {
        xxh3_64(key).is_multiple_of(2) && self.0.is_absent(key)
    }
}

#[derive(Clone, Default)]
struct Stored {
    tables: BTreeMap<u64, Arc<BTreeMap<u32, Bytes>>>,
    manifest: Option<Bytes>,
    damaged: BTreeSet<Block>,
}

/// A table's id, and a block's number.
type Block = (u64, u32);

/// What is stored, and the blocks that have been read, while somebody wants to know.
struct MemoryStore(Mutex<Stored>, Mutex<Option<Vec<Block>>>);

impl BlockStore for MemoryStore {
    fn append(&self, table: u64, first: u32, blocks: Vec<Bytes>) -> Result<()> {
        let mut stored = self.0.lock();
        let table = Arc::make_mut(stored.tables.entry(table).or_default());
        for (number, block) in (first..).zip(blocks) {
            assert!(table.insert(number, block).is_none(), "a table's id was used twice");
        }
        Ok(())
    }

    fn read(&self, table: u64, block: u32, _: Access) -> Result<Bytes> {
        self.1.lock().iter_mut().for_each(|read| read.push((table, block)));
        let stored = self.0.lock();
        if stored.damaged.contains(&(table, block)) {
            return Err(Error::Corrupt(format!("block {block} of table {table} is damaged")));
        }
        let found = stored.tables.get(&table).and_then(|blocks| blocks.get(&block));
        found.cloned().ok_or_else(|| Error::Corrupt(format!("table {table} lacks block {block}")))
    }

    fn remove(&self, table: u64) -> Result<()> {
        let mut stored = self.0.lock();
        stored.tables.remove(&table);
        stored.damaged.retain(|block| block.0 != table);
        Ok(())
    }

    fn tables(&self) -> Result<Vec<u64>> {
        Ok(self.0.lock().tables.keys().copied().collect())
    }

    fn save_manifest(&self, manifest: &[u8]) -> Result<()> {
        self.0.lock().manifest = Some(Bytes::copy_from_slice(manifest));
        Ok(())
    }

    fn manifest(&self) -> Result<Option<Bytes>> {
        Ok(self.0.lock().manifest.clone())
    }
}
