//! The node's log and engine, with a lab's disk faults, and what happens when the disk fails.

mod formats;
mod repair;
mod replacement;

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Instant,
};

use parking_lot::{Condvar, Mutex};
use tally_node::{Fetch, Input};
use tally_storage::{Answer, Engine, Entry, Error, Log, LogWrite, Result, StoredLog};
use tally_storage_disk::{DiskEngine, DiskLog, EngineOptions};
use tally_types::RangeId;

pub use self::formats::check_formats;
use crate::{Config, DiskFaults, data_dir::DataDir, inbox::Inbox, process};

const LOG: &str = "log";
const ENGINE: &str = "engine";

pub struct Store {
    log: DiskLog,
    engine: DiskEngine,
    dir: Arc<DataDir>,
    health: Arc<DiskHealth>,
    in_service: AtomicBool,
}

impl Store {
    pub fn open(dir: Arc<DataDir>, config: &Config, health: Arc<DiskHealth>) -> Result<Self> {
        let root = dir.store();
        fs::create_dir_all(&root)
            .and_then(|()| dir.sync())
            .map_err(|error| Error::Io(error.to_string()))?;
        let options = EngineOptions::with_memory(config.engine_bytes());
        let (log, engine) =
            (repair::open_log(&dir)?, DiskEngine::open(root.join(ENGINE), options)?);
        Ok(Self { log, engine, dir, health, in_service: AtomicBool::new(false) })
    }

    pub fn dir(&self) -> &Arc<DataDir> {
        &self.dir
    }

    pub fn engine(&self) -> &DiskEngine {
        &self.engine
    }

    /// Unlike other reads, this may fail without the disk being at fault.
    pub fn fetch(&self, fetch: Fetch) -> Vec<Entry> {
        fetch.read(&self.log)
    }

    pub fn flush_engine(&self) -> Result<()> {
        self.health.before_write(true)?;
        self.engine.flush()
    }

    /// From now on a failed read of the log ends the process, unless it only met a damaged entry.
    pub fn enter_service(&self) {
        self.in_service.store(true, Ordering::Relaxed);
    }

    /// Takes the result of a query. Damage fails only that query, and the node repairs it.
    pub fn answer_or_stop(&self, result: Result<Answer>, inbox: &Inbox) -> Answer {
        match result {
            Err(error) if error.is_damage() => {
                tracing::warn!(%error, "a query has met damage");
                self.report_damage(inbox);
                Answer::Damaged
            }
            result => self.or_stop(result),
        }
    }

    /// Tells the node where its engine is damaged, if anywhere.
    pub fn report_damage(&self, inbox: &Inbox) {
        let positions = self.engine.damage();
        if !positions.is_empty() {
            inbox.post(Input::Damaged(positions));
        }
    }

    /// Ends the process if the disk failed. Only corruption makes the store suspect: a disk that is
    /// full or unplugged may come back with all its data.
    pub fn or_stop<T>(&self, result: Result<T>) -> T {
        result.unwrap_or_else(|error| {
            if let Error::Corrupt(reason) = &error
                && let Err(error) = self.dir.mark_suspect(reason)
            {
                tracing::error!(%error, "cannot mark the store as suspect");
            }
            match error {
                Error::UnknownFormat(_) => tracing::error!("stopping: {error}"),
                _ => tracing::error!(%error, "stopping, because the disk failed"),
            }
            process::exit(1)
        })
    }
}

impl Log for Store {
    fn write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()> {
        self.health.before_write(sync)?;
        self.log.write(writes, sync)
    }

    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let entries = self.log.read(range, from, to, max_bytes);
        match entries {
            _ if !self.in_service.load(Ordering::Relaxed) => entries,
            // The log knows which entries it has, so only their replica needs repair.
            Err(Error::Corrupt(reason)) => Err(Error::Unreadable(reason)),
            _ => Ok(self.or_stop(entries)),
        }
    }

    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>> {
        self.log.recover()
    }
}

/// The [`DiskFaults`] in force.
pub struct DiskHealth {
    faults: Mutex<DiskFaults>,
    changed: Condvar,
}

impl DiskHealth {
    pub fn new(faults: DiskFaults) -> Arc<Self> {
        Arc::new(Self { faults: Mutex::new(faults), changed: Condvar::new() })
    }

    pub fn faults(&self) -> DiskFaults {
        *self.faults.lock()
    }

    pub fn set(&self, faults: DiskFaults) {
        *self.faults.lock() = faults;
        self.changed.notify_all();
    }

    fn before_write(&self, sync: bool) -> Result<()> {
        let start = Instant::now();
        let mut faults = self.faults.lock();
        while sync && start.elapsed() < faults.delay {
            let left = faults.delay.saturating_sub(start.elapsed());
            self.changed.wait_for(&mut faults, left);
        }
        if faults.full { Err(Error::Io("no space left (a lab's fault)".into())) } else { Ok(()) }
    }
}
