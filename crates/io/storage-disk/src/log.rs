//! The Raft log that all of a node's ranges share, on raft-engine.
//!
//! Each call to `write` is one raft-engine batch: the entries, the [`LogMetadata`] of each range
//! that changed, and a [`BatchTrailer`] that covers all ranges. raft-engine recovers whatever it
//! can read. The trailer and the [`tail`] then show whether that was everything. Before
//! that, each file is repaired from its [`mirror`]. A log that still cannot be opened is left as it
//! is, for [`salvage`] to copy.
//!
//! Old files are purged on another thread, which first copies forward the entries that idle ranges
//! still keep in those files.

mod batch;
mod file;
mod files;
mod metadata;
mod mirror;
mod salvage;
mod space;
mod spare;
mod tail;
#[cfg(test)]
mod tests;
#[cfg(test)]
pub mod torn_sectors;

use std::{
    fs::File,
    io::ErrorKind,
    panic::{self, AssertUnwindSafe, PanicHookInfo},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
};

use parking_lot::Mutex;
use raft_engine::{Command, Config, LogBatch, MessageExt, ReadableSize, RecoveryMode};
use serde::{Deserialize, Serialize};
use tally_storage::{Entry, Error, Log, LogWrite, Result, StoredLog};
use tally_types::{Map, RangeId, wire};

use self::{file::Disk, files::Files, metadata::LogMetadata, tail::Tail};
use crate::{format, io_error, sync_marker::SyncMarker};

const FORMAT: &str = "tallydb log 1";
/// The raft-engine group that holds the trailer. Every other group is a range.
const TRAILER_GROUP: u64 = u64::MAX;
/// The key under which a group keeps its metadata, or the trailer.
const KEY: &[u8] = b"o";
/// raft-engine copies 32 or more of a range's entries forward only once they have been in the way of
/// this many purges in a row. It counts those in memory, so each start begins again.
const PURGES_BEFORE_COPY: u64 = 10;
const FILES_PER_PURGE: u64 = 4;
/// Ranges may hold this many files back for a lagging replica. Then their entries are copied forward.
const MAX_FILES: u64 = (PURGES_BEFORE_COPY - 1) * FILES_PER_PURGE;
/// Transfers are packed already, and LZ4 at its usual pace saves only a tenth of them. At this one it
/// skips over them, and still shrinks large values that repeat themselves.
const LZ4_ACCELERATION: usize = 128;

/// How many logs raft-engine is recovering, which it does on threads of its own.
static RECOVERING: AtomicUsize = AtomicUsize::new(0);

/// A [`DiskLog`]'s settings.
#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// The size of one file. Old ones are reused once there are more than eight.
    pub file_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self { file_bytes: 64 << 20 }
    }
}

/// A [`Log`] on disk. It syncs every call that appends entries, so changes that are to share a sync
/// (group commit) must come in one call. That nearly always takes one round, of the file and
/// its mirror.
///
/// A thread must not read from two logs: raft-engine remembers the last block that each thread read
/// by its file number and offset alone.
pub struct DiskLog {
    store: Arc<Store>,
    writer: Mutex<Writer>,
}

type Engine = raft_engine::Engine<Files>;

struct Store {
    engine: Engine,
    files: Arc<Files>,
    file_bytes: u64,
    /// Held throughout a purge.
    purging: Mutex<()>,
}

struct Writer {
    /// Each range's metadata, and its hash.
    ranges: Map<u64, (LogMetadata, u64)>,
    trailer: BatchTrailer,
    batch: LogBatch,
    purge: Option<JoinHandle<Result<()>>>,
    purge_every: u64,
    written_since_purge: u64,
}

/// Ends every batch.
#[derive(Default, Serialize, Deserialize)]
struct BatchTrailer {
    /// Counts batches.
    number: u64,
    /// The hashes of all ranges' metadata, combined with exclusive or.
    digest: u64,
    /// Random, and the same in all of a log's batches. Users' data can hold what looks like a batch,
    /// and [`salvage`] must not take it for one.
    secret: [u8; 8],
}

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

impl DiskLog {
    /// Opens the log in `dir`, or starts one if that is missing or empty.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        // Replicas log the same bytes. A size of their own keeps them from all changing files at once.
        let file_bytes = LogOptions::default().file_bytes - (rand::random_range(0..128) << 16);
        Self::open_with(dir, LogOptions { file_bytes })
    }

    /// As [`open`](Self::open), with other settings.
    pub fn open_with(dir: impl AsRef<Path>, options: LogOptions) -> Result<Self> {
        Self::open_on(Disk::default(), dir.as_ref(), options)
    }

    fn open_on(disk: Disk, dir: &Path, options: LogOptions) -> Result<Self> {
        format::check_or_mark(dir, FORMAT)?;
        let (marker, marked) = SyncMarker::open(dir)?;
        let synced = match marked {
            Some(marked) => salvage::find_last_synced(dir, &marked)?,
            None => salvage::check_empty(dir).map(|()| Some(0))?,
        };
        let synced = synced.ok_or_else(|| Error::Corrupt("the log has lost its end".into()))?;
        salvage::check_ends(dir, synced)?;
        let tail = Tail::new(dir, options.file_bytes, marker, synced);
        let store = Store::open(disk, tail, dir, options)?;
        let trailer = store.engine.get(TRAILER_GROUP, KEY).map(|trailer| wire::decode(&trailer));
        let first = BatchTrailer { secret: rand::random(), ..BatchTrailer::default() };
        let mut writer = Writer {
            ranges: Map::default(),
            trailer: trailer.transpose()?.unwrap_or(first),
            batch: LogBatch::default(),
            purge: None,
            purge_every: FILES_PER_PURGE * options.file_bytes,
            written_since_purge: 0,
        };
        writer.load(&store.engine, synced)?;
        // A log with a batch and no marker is a damaged one, so the marker comes first.
        store.files.tail.lock().close().map_err(io_error)?;
        tail::reset_space(dir).map_err(io_error)?;
        files::delete_forgotten(dir).map_err(io_error)?;
        files::reset_mirrors(dir).map_err(io_error)?;
        // The files may be new, or the last process may have failed to sync their names.
        File::open(dir).and_then(|dir| dir.sync_all()).map_err(io_error)?;
        let log = Self { store: Arc::new(store), writer: Mutex::new(writer) };
        // A killed process leaves unsynced batches behind, which its successor takes as durable.
        log.write(&[], true)?;
        // A node that keeps restarting must purge too.
        log.store.purge()?;
        Ok(log)
    }

    /// Copies all that can be read of the log in `damaged` to a new one in the empty folder `new`.
    /// An entry that cannot be read keeps its place and its term, and every read of it fails.
    ///
    /// Returns whether the new log is known to have forgotten nothing else: no vote, and no change
    /// to any range's bounds. If it may have, or cannot read the last entry of `record`, then it
    /// leaves `record` out. So its owner finds out even after a crash.
    pub fn salvage(damaged: &Path, new: &Path, record: RangeId) -> Result<bool> {
        salvage::copy(damaged, &Self::open(new)?, record)
    }

    /// Shows `visit` each entry that passes its checksum in the `newest` files of the log in `dir`,
    /// even those that have since been dropped. Unlike [`Self::open`], this changes no file.
    pub fn peek(
        dir: &Path,
        newest: usize,
        visit: impl FnMut(RangeId, &Entry) -> Result<()>,
    ) -> Result<()> {
        format::refuse_another(dir, FORMAT)?;
        salvage::peek(dir, newest, visit)
    }

    /// Whether opening a log will report this panic as damage. A panic hook must let it unwind.
    pub fn catches(panic: &PanicHookInfo) -> bool {
        RECOVERING.load(SeqCst) > 0
            && panic.location().is_some_and(|place| place.file().contains("raft-engine"))
    }
}

impl Store {
    fn open(disk: Disk, tail: Tail, dir: &Path, options: LogOptions) -> Result<Self> {
        let name = dir.to_str().ok_or_else(|| Error::Io(format!("{dir:?} is not UTF-8")))?;
        let config = Config {
            dir: name.into(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            target_file_size: ReadableSize(options.file_bytes),
            purge_threshold: ReadableSize(8 * options.file_bytes),
            compression_level: Some(LZ4_ACCELERATION),
            ..Config::default()
        };
        let files = Arc::new(Files::new(dir, options.file_bytes, disk, tail).map_err(io_error)?);
        let open = || Engine::open_with_file_system(config, Arc::clone(&files));
        // raft-engine meets some damage, such as a gap in a range's entries, with a panic.
        RECOVERING.fetch_add(1, SeqCst);
        let opened = panic::catch_unwind(AssertUnwindSafe(open));
        RECOVERING.fetch_sub(1, SeqCst);
        // Whatever recovery made of a failed call, it is no sign of damage.
        files.disk.check().map_err(io_error)?;
        let engine = opened
            .map_err(|panic| match panic.downcast_ref::<String>() {
                Some(why) if why.contains("ThreadPoolBuildError") => Error::Io(why.clone()),
                _ => Error::Corrupt("the log's files contradict each other".into()),
            })?
            .map_err(|error| match error {
                // It tries to cut a damaged batch off an old file, which it has opened read-only.
                raft_engine::Error::Io(error) if error.kind() == ErrorKind::InvalidInput => {
                    Error::Corrupt(format!("an old log file ends in a damaged batch: {error}"))
                }
                error => log_error(error),
            })?;
        Ok(Self { engine, files, file_bytes: options.file_bytes, purging: Mutex::new(()) })
    }

    fn purge(&self) -> Result<()> {
        let _purging = self.purging.lock();
        let purge = || self.engine.purge_expired_files().map_err(log_error);
        let in_the_way = purge()?;
        let is_full = self.engine.get_used_size() as u64 > MAX_FILES * self.file_bytes;
        if !in_the_way.is_empty() && (is_full || self.are_cheap_to_copy(&in_the_way)) {
            (1..PURGES_BEFORE_COPY).try_for_each(|_| purge().map(drop))?;
        }
        Ok(())
    }

    /// Whether all these ranges' entries can be read, and fit in an eighth of a file.
    fn are_cheap_to_copy(&self, groups: &[u64]) -> bool {
        let engine = &self.engine;
        let take = |room: usize, &group: &u64| {
            let (from, to) = (engine.first_index(group)?, engine.last_index(group)? + 1);
            let mut entries = Vec::new();
            engine.fetch_entries_to::<Entries>(group, from, to, Some(room), &mut entries).ok()?;
            let bytes = entries.iter().map(|entry| entry.data.len()).sum();
            room.checked_sub(bytes).filter(|_| entries.len() as u64 == to - from)
        };
        groups.iter().try_fold(self.file_bytes as usize / 8, take).is_some()
    }
}

impl Writer {
    /// Reads each range's metadata, and checks that no metadata and no entries are missing.
    fn load(&mut self, engine: &Engine, synced: u64) -> Result<()> {
        let lost = |what: String| Err(Error::Corrupt(format!("the log has lost {what}")));
        if self.trailer.number < synced {
            return lost(format!("batches {} to {synced}", self.trailer.number + 1));
        }
        let mut digest = 0;
        for group in engine.raft_groups().into_iter().filter(|group| *group != TRAILER_GROUP) {
            let Some(metadata) = engine.get(group, KEY) else {
                return lost(format!("the outline of range {group}"));
            };
            let metadata: LogMetadata = wire::decode(&metadata)?;
            let (first, last) = (metadata.base.index + 1, metadata.last_index);
            let held = engine.first_index(group).zip(engine.last_index(group));
            if first <= last && !held.is_some_and(|held| held.0 <= first && last <= held.1) {
                return lost(format!("entries of range {group}"));
            }
            // Entries that a purge once copied come back when the order to drop them is purged.
            self.batch.add_command(group, trim(&metadata));
            let (_, hash) = metadata.encode(group);
            digest ^= hash;
            self.ranges.insert(group, (metadata, hash));
        }
        if digest == self.trailer.digest { Ok(()) } else { lost("changes to some range".into()) }
    }

    fn fill_batch(&mut self, writes: &[(RangeId, LogWrite)]) -> raft_engine::Result<()> {
        for changes in writes.chunk_by(|a, b| a.0 == b.0) {
            let RangeId(group) = changes[0].0;
            assert_ne!(group, TRAILER_GROUP);
            let (metadata, hash) = self.ranges.entry(group).or_default();
            for (_, write) in changes {
                metadata.apply(write);
                match write {
                    LogWrite::Append(entries) => {
                        self.batch.add_entries::<Entries>(group, entries)?
                    }
                    LogWrite::HardState(_) => {}
                    LogWrite::Truncate(_) | LogWrite::Reset(_) => {
                        self.batch.add_command(group, trim(metadata))
                    }
                }
            }
            let (encoded, new_hash) = metadata.encode(group);
            self.trailer.digest ^= std::mem::replace(hash, new_hash) ^ new_hash;
            self.batch.put(group, KEY.into(), encoded)?;
        }
        self.trailer.number += 1;
        self.batch.put(TRAILER_GROUP, KEY.into(), wire::encode(&self.trailer))
    }
}

impl Log for DiskLog {
    fn write(&self, writes: &[(RangeId, LogWrite)], sync: bool) -> Result<()> {
        let writer = &mut *self.writer.lock();
        // A purge that is copying a range's entries cannot cope if others take their place.
        let replaces = writes.iter().any(|(range, write)| match write {
            LogWrite::Reset(_) => true,
            LogWrite::Append(entries) => {
                let held = writer.ranges.get(&range.0).zip(entries.first());
                held.is_some_and(|((metadata, _), first)| first.index <= metadata.last_index)
            }
            _ => false,
        });
        if let Some(purge) = writer.purge.take_if(|purge| replaces || purge.is_finished()) {
            match purge.join().unwrap_or_else(|panic| panic::resume_unwind(panic)) {
                // That does not condemn the log, because the next start may repair it.
                Err(Error::Corrupt(why)) => return Err(Error::Unreadable(why)),
                purged => purged?,
            }
        }
        // A purge removes whatever later batches have made needless, so they must all be durable.
        let purge_due = writer.purge.is_none() && writer.written_since_purge >= writer.purge_every;
        let purging = purge_due || writer.purge.is_some();
        // Recovery checks the entries of the last batch only. Had a power cut torn those of an
        // earlier one, they would pass for whole until somebody read them.
        let appends = writes.iter().any(|(_, write)| matches!(write, LogWrite::Append(_)));
        let sync = sync || purging || appends;

        // The trailer also keeps the batch from being empty, which raft-engine would not sync.
        writer.fill_batch(writes).map_err(log_error)?;
        let written = self.store.engine.write(&mut writer.batch, sync).map_err(log_error)?;
        writer.written_since_purge += written as u64;
        self.store.files.spare.lock().note_logged(written as u64);
        if sync {
            self.store.files.tail.lock().commit(writer.trailer.number).map_err(io_error)?;
        }
        if purge_due {
            let store = Arc::clone(&self.store);
            let purge =
                thread::Builder::new().name("log-purge".into()).spawn(move || store.purge());
            (writer.purge, writer.written_since_purge) = (Some(purge.map_err(io_error)?), 0);
        }
        Ok(())
    }

    fn read(&self, range: RangeId, from: u64, to: u64, max_bytes: usize) -> Result<Vec<Entry>> {
        let fetch = || {
            let (engine, mut entries) = (&self.store.engine, Vec::new());
            engine.fetch_entries_to::<Entries>(range.0, from, to, Some(max_bytes), &mut entries)?;
            if entries.is_empty() && from < to {
                return Err(raft_engine::Error::EntryNotFound);
            }
            Ok(entries)
        };
        // A purge can move an entry between our finding it and reading it.
        let fetch_between_purges = |_| {
            let _no_purge = self.store.purging.lock();
            fetch()
        };
        let entries = fetch().or_else(fetch_between_purges).map_err(log_error)?;
        match entries.iter().find(|entry| salvage::is_placeholder(entry)) {
            Some(lost) => {
                Err(Error::Corrupt(format!("entry {} of range {range} is lost", lost.index)))
            }
            None => Ok(entries),
        }
    }

    fn recover(&self) -> Result<Vec<(RangeId, StoredLog)>> {
        let writer = self.writer.lock();
        let mut logs: Vec<_> = (writer.ranges.iter())
            .map(|(group, (metadata, _))| (RangeId(*group), metadata.clone().describe()))
            .collect();
        logs.sort_unstable_by_key(|(range, _)| *range);
        Ok(logs)
    }
}

impl Drop for DiskLog {
    fn drop(&mut self) {
        // The directory stays locked until the purge ends. If it fails, the next one will too.
        drop(self.writer.get_mut().purge.take().map(JoinHandle::join));
    }
}

/// Drops the entries that the metadata does not list.
fn trim(metadata: &LogMetadata) -> Command {
    // Recovery can meet overwritten entries beyond the last index, so an empty log has no limit.
    let is_empty = metadata.base.index == metadata.last_index;
    Command::Compact { index: if is_empty { u64::MAX } else { metadata.base.index + 1 } }
}

fn log_error(error: raft_engine::Error) -> Error {
    use raft_engine::Error::*;
    match error {
        Corruption(_) | Codec(_) | Protobuf(_) | EntryCompacted | EntryNotFound => {
            Error::Corrupt(format!("log: {error}"))
        }
        InvalidArgument(_) | Io(_) | TryAgain(_) | Full | Other(_) => {
            Error::Io(format!("log: {error}"))
        }
    }
}
