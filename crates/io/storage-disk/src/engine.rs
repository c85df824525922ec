//! The engine on disk: a [`PagedEngine`] with its blocks in RocksDB ([`rocks`]), a thread that
//! compacts it, and another that flushes it when its write buffer is full. [`shredder`] frees the
//! space of deleted files, and [`spares`] keeps second copies of what a start must read.
//! [`reopening`] gets RocksDB through a full disk.

mod reopening;
mod rocks;
mod shredder;
mod spares;

use std::{
    path::Path,
    sync::{
        Arc,
        mpsc::{self, SyncSender},
    },
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_storage::{
    Answer, Archive, Engine, Error, Options, PagedEngine, Query, RecordFilter, Result, Write,
};
use tally_system::reserve::is_no_space;
use tally_types::{Key, Position, RangeId};

use self::{rocks::RocksStore, shredder::Shredder};
use crate::{format, io_error};

const FORMAT: &str = "tallydb engine 3";

/// A [`DiskEngine`]'s settings.
#[derive(Clone, Copy, Debug)]
pub struct EngineOptions {
    /// The sizes of buffers, pages and epochs.
    pub paged: Options,
    /// Memory for the cache of blocks.
    pub cache_bytes: usize,
}

impl EngineOptions {
    /// Settings that take about `memory_bytes`, whatever the size of the data.
    pub fn with_memory(memory_bytes: usize) -> Self {
        let paged = Options::with_memory(memory_bytes, rand::random());
        Self { paged, cache_bytes: memory_bytes / 8 }
    }
}

/// An [`Engine`] on disk.
pub struct DiskEngine {
    engine: Arc<PagedEngine>,
    store: Arc<RocksStore>,
    // The flusher can wake the compactor, so it has to end first.
    flusher: Background,
    compactor: Background,
    _shredder: Shredder,
}

impl DiskEngine {
    /// Opens the engine in `dir`, or starts one if that is missing or empty.
    pub fn open(dir: impl AsRef<Path>, options: EngineOptions) -> Result<Self> {
        let dir = dir.as_ref();
        format::check_or_mark(dir, FORMAT)?;
        let store = RocksStore::open(dir, options.cache_bytes, options.paged.append_bytes)?;
        let store = Arc::new(store);
        let engine = Arc::new(PagedEngine::open(store.clone(), options.paged)?);

        let compacted = Arc::clone(&engine);
        let compactor = Background::start("tally-compact", move || {
            loop {
                match reopening::optionally(|| compacted.compact()) {
                    Ok(Some(compaction)) => compacted.commit(compaction)?,
                    // It is tried again after the next flush.
                    Err(error) if is_no_space(&error) => return compacted.remove_unused(),
                    ended => return ended.map(drop),
                }
            }
        })?;
        let (flushed, wake_compactor) = (Arc::clone(&engine), compactor.waker());
        let flusher = Background::start("tally-flush", move || {
            if flushed.wants_flush() {
                flushed.flush()?;
                wake_compactor();
            }
            Ok(())
        })?;
        let _shredder = Shredder::start(dir).map_err(io_error)?;
        Ok(Self { engine, store, flusher, compactor, _shredder })
    }

    /// The ranges' states in the engine in `dir`. Unlike [`Self::open`], this changes no file, and so
    /// repairs nothing.
    pub fn peek(dir: &Path) -> Result<Vec<(RangeId, Vec<u8>)>> {
        format::refuse_another(dir, FORMAT)?;
        rocks::peek_at_manifest(dir)?.map_or(Ok(Vec::new()), |it| PagedEngine::states_in(&it))
    }

    fn check_background(&self) -> Result<()> {
        self.flusher.check().and_then(|()| self.compactor.check())
    }
}

impl Engine for DiskEngine {
    fn write(&self, batch: &[Write]) -> Result<()> {
        self.check_background()?;
        self.engine.write(batch)?;
        if self.engine.wants_flush() {
            self.flusher.waker()();
        }
        Ok(())
    }

    fn flush(&self) -> Result<()> {
        self.check_background()?;
        self.engine.flush()?;
        self.compactor.waker()();
        Ok(())
    }

    fn query(&self, query: &Query) -> Result<Answer> {
        self.engine.query(query)
    }

    fn prefetch_heads(&self, keys: &[&Key]) {
        self.engine.prefetch_heads(keys);
    }

    fn query_archive(&self, query: &Query, archive: &Arc<dyn Archive>) -> Result<Answer> {
        let answer = self.engine.query_archive(query, archive)?;
        if matches!(answer, Answer::FilesVerified { .. }) {
            self.flusher.waker()();
            self.compactor.waker()();
        }
        Ok(answer)
    }

    fn record_filter(&self) -> Arc<dyn RecordFilter> {
        self.engine.record_filter()
    }

    fn recover(&self) -> Result<Vec<(RangeId, Bytes)>> {
        self.engine.recover()
    }

    fn damage(&self) -> Vec<Position> {
        self.engine.damage()
    }
}

impl Drop for DiskEngine {
    fn drop(&mut self) {
        self.store.close();
    }
}

/// A thread that does its work each time that it is woken, until the work fails or this is dropped.
struct Background {
    wake: Option<SyncSender<()>>,
    thread: Mutex<Option<JoinHandle<Result<()>>>>,
}

impl Background {
    fn start(name: &str, work: impl Fn() -> Result<()> + Send + 'static) -> Result<Self> {
        let (wake, woken) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name(name.into());
        let thread = thread.spawn(move || woken.iter().try_for_each(|()| work()));
        Ok(Self { wake: Some(wake), thread: Mutex::new(Some(thread.map_err(io_error)?)) })
    }

    fn waker(&self) -> impl Fn() + Send + use<> {
        let wake = self.wake.clone().expect("it is there until the drop");
        // If the channel is full, the thread is about to wake anyway.
        move || _ = wake.try_send(())
    }

    /// Reports the failure that ended the thread, if it has ended.
    fn check(&self) -> Result<()> {
        let mut thread = self.thread.lock();
        if let Some(ended) = thread.take_if(|thread| thread.is_finished()) {
            ended.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        }
        thread.as_ref().map(drop).ok_or_else(|| Error::Io("the engine has failed".into()))
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        self.wake = None;
        drop(self.thread.get_mut().take().map(JoinHandle::join));
    }
}
