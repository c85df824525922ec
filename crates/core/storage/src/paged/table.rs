//! Tables: immutable lists of blocks, in a [`BlockStore`] or in the archive. A batch in memory has one too.

use std::{
    borrow::Cow,
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_types::Position;

use super::{
    Options,
    archived::ArchivedBlocks,
    batch::Batch,
    damage::Damage,
    resident::{Memory, Slot},
};
use crate::{Error, Result};

/// What a [`PagedEngine`](super::PagedEngine) needs of a disk: files, checksums, a cache, and one
/// value that changes atomically. Every call that returns has survived a crash.
pub trait BlockStore: Send + Sync {
    /// Adds blocks to a table, numbered from `first` on.
    fn append(&self, table: u64, first: u32, blocks: Vec<Bytes>) -> Result<()>;

    /// Reads a block. One that is missing or damaged is [`Error::Corrupt`], and one that the disk
    /// keeps failing to read is [`Error::Unreadable`].
    fn read(&self, table: u64, block: u32, access: Access) -> Result<Bytes>;

    /// Frees a table's space. The table need not exist.
    fn remove(&self, table: u64) -> Result<()>;

    /// Every table that has a block.
    fn tables(&self) -> Result<Vec<u64>>;

    /// Replaces the manifest.
    fn save_manifest(&self, manifest: &[u8]) -> Result<()>;

    /// The manifest, unless none was ever saved.
    fn manifest(&self) -> Result<Option<Bytes>>;

    /// How many bytes the disk can spare for a compaction.
    fn room(&self) -> u64 {
        u64::MAX
    }
}

/// Why a block is read, which tells whether it is worth a place in a cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// For one key. The block may well be wanted again.
    Point,
    /// As one of many in a row.
    Scan,
}

/// An engine's store, and what its tables share.
pub struct Tables {
    pub store: Arc<dyn BlockStore>,
    pub options: Options,
    pub damage: Damage,
    /// Held while an index of ids is [rebuilt](super::rebuild).
    pub rebuilding: Mutex<()>,
    next_id: AtomicU64,
    /// Tables that nothing refers to any more.
    unused: Mutex<Vec<u64>>,
    /// For stored tables' filters and page indexes.
    pub memory: Memory,
}

impl Tables {
    pub fn new(store: Arc<dyn BlockStore>, options: Options, next_id: u64) -> Arc<Self> {
        let ((damage, rebuilding, unused), next_id) = (Default::default(), next_id.into());
        let memory = Memory::new(options.resident_bytes);
        Arc::new(Self { store, options, damage, rebuilding, next_id, unused, memory })
    }

    /// Starts a table in the store.
    pub fn create(self: &Arc<Self>) -> TableWriter {
        self.create_shared(1).next().expect("one was asked for")
    }

    /// Starts a table that `count` writers fill at once, each in its own range of block numbers. They
    /// must be [joined](TableWriter::join) in the end.
    pub fn create_shared(self: &Arc<Self>, count: u8) -> impl Iterator<Item = TableWriter> {
        let stored = Arc::new(self.stored(self.next_id.fetch_add(1, Relaxed)));
        (0..count).map(move |number| TableWriter {
            stored: Arc::clone(&stored),
            first_pending: u32::MAX / u32::from(count) * u32::from(number),
            // Each is half full on average.
            append_bytes: self.options.append_bytes / usize::from(count.div_ceil(2)),
            pending: Vec::new(),
            pending_bytes: 0,
            page_bytes: 0,
        })
    }

    /// A table that is in the store, and has `bytes` of pages.
    pub fn open(self: &Arc<Self>, id: u64, bytes: u64) -> Arc<Table> {
        Arc::new(Table { blocks: Blocks::Stored(self.stored(id)), bytes })
    }

    fn stored(self: &Arc<Self>, id: u64) -> Stored {
        Stored { id, tables: Arc::clone(self) }
    }

    /// Frees the space of the tables that no view and no manifest needs.
    pub fn remove_unused(&self) -> Result<()> {
        let unused = mem::take(&mut *self.unused.lock());
        unused.into_iter().try_for_each(|table| self.store.remove(table))
    }
}

/// Keeps a table in the store, for as long as it lives.
struct Stored {
    id: u64,
    tables: Arc<Tables>,
}

impl Drop for Stored {
    fn drop(&mut self) {
        self.tables.unused.lock().push(self.id);
    }
}

enum Blocks {
    /// It has no blocks.
    Batch(Box<Batch>),
    Stored(Stored),
    Archived(ArchivedBlocks),
}

/// The blocks of one or more runs.
pub struct Table {
    blocks: Blocks,
    /// The size of all its pages.
    pub bytes: u64,
}

impl Table {
    pub fn archived(blocks: ArchivedBlocks) -> Arc<Self> {
        Arc::new(Self { blocks: Blocks::Archived(blocks), bytes: 0 })
    }

    pub fn of_batch(batch: Batch) -> Arc<Self> {
        Arc::new(Self { bytes: batch.bytes() as u64, blocks: Blocks::Batch(batch.into()) })
    }

    #[inline]
    pub fn batch(&self) -> Option<&Batch> {
        if let Blocks::Batch(batch) = &self.blocks { Some(batch) } else { None }
    }

    /// Its id in the store; zero if it is elsewhere.
    pub fn id(&self) -> u64 {
        match &self.blocks {
            Blocks::Batch(_) | Blocks::Archived(_) => 0,
            Blocks::Stored(stored) => stored.id,
        }
    }

    pub fn read(&self, block: u32, access: Access) -> Result<Bytes> {
        match &self.blocks {
            Blocks::Batch(_) => unreachable!("a batch has no sections"),
            Blocks::Stored(stored) => stored.tables.store.read(stored.id, block, access),
            Blocks::Archived(blocks) => blocks.read(block),
        }
    }

    /// Takes the error of a read that was at `position`.
    #[cold]
    pub fn note_damage(&self, error: &Error, position: &Position) {
        if let Blocks::Stored(stored) = &self.blocks {
            stored.tables.damage.note(error, position);
        }
    }

    /// The memory that its filters and page indexes count in, if it is in the store.
    pub fn memory(&self) -> Option<&Memory> {
        let Blocks::Stored(Stored { tables, .. }) = &self.blocks else { return None };
        Some(&tables.memory)
    }

    /// Whether there is memory for one more page index, or filter of a run.
    pub fn has_room(&self) -> bool {
        self.memory().is_none_or(Memory::has_room_for_other)
    }

    /// Puts something that takes `bytes` of that memory in `slot`, unless another thread has.
    pub fn keep<'a, T: Clone>(&self, slot: &'a Slot<T>, value: T, bytes: usize) -> &'a T {
        slot.keep(value, self.memory().map(|memory| memory.others.charge(bytes)))
    }

    /// A page index. The first point read decodes it into `slot`, where it can be used with no lock.
    /// While there is no memory for that, the store's cache has to do. `decode` also says how much
    /// memory its result takes.
    #[inline]
    pub fn resident<'a, T>(
        &self,
        slot: &'a Slot<Arc<T>>,
        (block, access): (u32, Access),
        decode: impl FnOnce(&[u8]) -> Result<(T, usize)>,
    ) -> Result<Cow<'a, Arc<T>>> {
        if let Some(decoded) = slot.get() {
            return Ok(Cow::Borrowed(decoded));
        }
        if self.memory().is_some() && (access == Access::Scan || !self.has_room()) {
            return Ok(Cow::Owned(Arc::new(decode(&self.read(block, access)?)?.0)));
        }
        let (decoded, bytes) = decode(&self.read(block, Access::Scan)?)?;
        Ok(Cow::Borrowed(self.keep(slot, Arc::new(decoded), bytes)))
    }
}

/// A table in the making.
pub struct TableWriter {
    stored: Arc<Stored>,
    /// The store is given blocks once this many bytes are pending.
    append_bytes: usize,
    /// The number of the first block that the store has yet to be given.
    first_pending: u32,
    pending: Vec<Bytes>,
    pending_bytes: usize,
    /// The size of the pages so far, which those who write them add to.
    pub page_bytes: u64,
}

impl TableWriter {
    /// Adds a block, and returns its number.
    pub fn add(&mut self, block: Bytes) -> Result<u32> {
        let number = self.first_pending + self.pending.len() as u32;
        self.pending_bytes += block.len();
        self.pending.push(block);
        if self.pending_bytes >= self.append_bytes {
            self.append_pending()?;
        }
        Ok(number)
    }

    /// Takes over from another writer of the same table.
    pub fn join(&mut self, mut other: Self) -> Result<()> {
        self.page_bytes += other.page_bytes;
        other.append_pending()
    }

    pub fn finish(mut self) -> Result<Arc<Table>> {
        self.append_pending()?;
        let stored = Arc::into_inner(self.stored).expect("its writers were joined");
        Ok(Arc::new(Table { blocks: Blocks::Stored(stored), bytes: self.page_bytes }))
    }

    fn append_pending(&mut self) -> Result<()> {
        if self.pending.is_empty() {
            return Ok(());
        }
        let (first, blocks) = (self.first_pending, mem::take(&mut self.pending));
        (self.first_pending, self.pending_bytes) = (first + blocks.len() as u32, 0);
        self.stored.tables.store.append(self.stored.id, first, blocks)
    }
}
