//! A [`BlockStore`] on RocksDB, which provides the files, checksums, cache and atomicity.
//!
//! A block's key is its table's id and its number. Each append is flushed by itself, and so makes
//! one file that overlaps no other. RocksDB therefore has nothing to compact, and removing a table
//! is deleting its files. The default family has the engine's manifest, with the count of manifests so
//! far for its key, and those before it go in the same way. So RocksDB never reads a block of its own
//! accord, which matters because it takes no more writes once it has met a bad one.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    thread,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BottommostLevelCompaction, Cache, ColumnFamily,
    ColumnFamilyDescriptor, CompactOptions, DB, DBCompressionType, DEFAULT_COLUMN_FAMILY_NAME,
    ErrorKind, FlushOptions, LogLevel, Options, ReadOptions, WriteOptions, properties,
};
use tally_storage::{Access, BlockStore, Error, Result};
use tally_system::{
    open_files::Share,
    reserve::{RESERVE, is_no_space},
};

use super::{
    reopening::{Mode, Reopening},
    spares::{Spares, manifests},
};
use crate::{
    format, io_error,
    sync_marker::{self, SyncMarker},
};

const BLOCKS: &str = "blocks";
const MANIFESTS: &str = DEFAULT_COLUMN_FAMILY_NAME;
/// More than a block's key, checksum and index entry take in a file.
const BYTES_PER_BLOCK: usize = 96;

/// Files are written at no more than this many bytes a second.
/// Left to go as fast as they can, they starve the log for seconds.
const WRITE_RATE: i64 = 192 << 20;
/// That rate is kept over this many microseconds, so that it comes in small writes.
const RATE_PERIOD: i64 = 4_000;
/// Only this much is with the disk at once. A disk's speed varies, so no fixed rate keeps its queue
/// short, and the log's syncs wait behind whatever is in it.
const WRITE_BYTES: u64 = 128 << 10;
/// About the memory that RocksDB takes for each file that it has open. Together they get as much as the cache.
const OPEN_FILE_BYTES: usize = 12 << 10;
const MIN_OPEN_FILES: usize = 128;

pub struct RocksStore {
    db: Reopening<Database>,
    /// Held during an append, and false once the store is closing.
    is_open: Mutex<bool>,
    /// The count of manifests, which the marker has too. RocksDB takes damage to its own manifest
    /// for a torn write, and silently goes back to an earlier state.
    saved: Mutex<(u64, SyncMarker)>,
    spares: Mutex<Spares>,
    /// Tables that there was no room to remove, since even that is logged. The next removal tries again.
    unremoved: Mutex<Vec<u64>>,
}

/// RocksDB, as it was opened once.
struct Database {
    db: DB,
    /// It was opened without its checks, because a table file is lost.
    lacks_files: bool,
    /// The count of manifests then.
    saved: u64,
}

impl RocksStore {
    /// No append may be larger than about `append_bytes`.
    pub fn open(dir: &Path, cache_bytes: usize, append_bytes: usize) -> Result<Self> {
        let mut spares = Spares::repair(dir).map_err(io_error)?;
        let (marker, marked) = SyncMarker::open(dir)?;
        let db = Reopening::new(dir, move |dir, mode| {
            Database::open(dir, mode, cache_bytes, append_bytes)
        })?;
        let saved = db.read(|opened| {
            spares.update(&opened.db);
            Ok(opened.saved)
        })?;
        // The log will be truncated on the strength of what RocksDB has found, which a killed process may have left in
        // the page cache. Opening it for writing makes that durable.
        if db.is_read_only() && marked.is_none_or(|marked| marked.count < saved) {
            sync_manifests(dir).map_err(io_error)?;
        }
        let (saved, spares) = (Mutex::new((saved, marker)), Mutex::new(spares));
        Ok(Self { db, is_open: Mutex::new(true), saved, spares, unremoved: Mutex::default() })
    }

    /// Makes appends fail, so that a compaction under way ends soon.
    pub fn close(&self) {
        *self.is_open.lock() = false;
    }

    fn delete_files<K: AsRef<[u8]>>(
        &self,
        opened: &Database,
        family: &str,
        first: K,
        last: K,
    ) -> Result<()> {
        let family = opened.family(family);
        opened.move_down(family, &first, &last);
        opened.db.delete_file_in_range_cf(family, first, last).map_err(engine_error)?;
        self.spares.lock().update(&opened.db);
        Ok(())
    }
}

impl Database {
    fn open(dir: &Path, mode: Mode, cache_bytes: usize, append_bytes: usize) -> Result<Self> {
        // RocksDB would start afresh if it had lost the file that names its manifest.
        let fresh = !format::holds(dir, |name| name.ends_with(".sst"))?;
        let mut options = database_options()?;
        let open_files = Share::Tables.at_most(cache_bytes / OPEN_FILE_BYTES);
        options.set_max_open_files(open_files.max(MIN_OPEN_FILES) as i32);
        options.create_if_missing(fresh);
        options.create_missing_column_families(fresh);
        let families = || {
            [
                ColumnFamilyDescriptor::new(DEFAULT_COLUMN_FAMILY_NAME, family_options()),
                ColumnFamilyDescriptor::new(BLOCKS, block_options(cache_bytes, append_bytes)),
            ]
        };
        let open_for = |mode, options: &Options| match mode {
            Mode::Write => DB::open_cf_descriptors(options, dir, families()),
            Mode::Read => DB::open_cf_descriptors_read_only(options, dir, families(), false),
        };
        let open = |options: &Options| open_for(mode, options);
        // The log knows the engine's last flush too.
        let marked = sync_marker::read(dir)?.map_or(0, |marked| marked.count);
        // One failed read does not show that a file is lost.
        let checked = open(&options).or_else(|_| open(&options));
        let (db, lacks_files) = match checked.map_err(engine_error) {
            Err(error) if may_be_lost_table(&error) => {
                // A table file that is missing or cannot be opened then fails only the reads that
                // need it.
                options.set_paranoid_checks(false);
                // A manifest that ends early names missing files too, and opening it for writing
                // would delete all the newer ones.
                let reader = open_for(Mode::Read, &options);
                count_manifests(&reader.map_err(engine_error)?, marked)?;
                tracing::warn!(%error, "the engine has lost a table file");
                (open(&options).map_err(engine_error)?, true)
            }
            opened => (opened?, false),
        };
        Ok(Self { saved: count_manifests(&db, marked)?, db, lacks_files })
    }

    fn family(&self, name: &str) -> &ColumnFamily {
        self.db.cf_handle(name).expect("it was opened")
    }

    fn flush(&self, family: &ColumnFamily) -> Result<()> {
        // Without its checks, RocksDB tries a failed flush again for ever, and only counts it.
        if self.lacks_files {
            let mut options = FlushOptions::default();
            options.set_wait(false);
            self.db.flush_cf_opt(family, &options).map_err(engine_error)?;
            let has =
                |of, name| self.db.property_int_value_cf(of, name).is_ok_and(|it| it > Some(0));
            let has_failed = || has(self.family(MANIFESTS), properties::BACKGROUND_ERRORS);
            while has(family, properties::NUM_IMMUTABLE_MEM_TABLE) && !has_failed() {
                thread::sleep(Duration::from_millis(1));
            }
            if has_failed() {
                return Err(Error::Io("engine: a file could not be written".into()));
            }
        }
        self.db.flush_cf(family).map_err(engine_error)
    }

    /// Moves the files with these keys out of level 0, where every read would have to look at each
    /// of them, and from where they cannot be deleted. No data is copied.
    fn move_down<K: AsRef<[u8]>>(&self, family: &ColumnFamily, first: K, last: K) {
        let mut options = CompactOptions::default();
        options.set_bottommost_level_compaction(BottommostLevelCompaction::Skip);
        self.db.compact_range_cf_opt(family, Some(first), Some(last), &options);
    }
}

impl BlockStore for RocksStore {
    fn append(&self, table: u64, first: u32, blocks: Vec<Bytes>) -> Result<()> {
        let is_open = self.is_open.lock();
        if !*is_open {
            return Err(Error::Io("the engine is closing".into()));
        }
        let (options, end) = (unlogged(), first + blocks.len() as u32);
        self.db.write(blocks.iter().map(|block| block.len() + BYTES_PER_BLOCK).sum(), |opened| {
            let (db, family) = (&opened.db, opened.family(BLOCKS));
            for (number, block) in (first..end).zip(&blocks) {
                db.put_cf_opt(family, key(table, number), block, &options).map_err(engine_error)?;
            }
            opened.flush(family)?;
            opened.move_down(family, key(table, first), key(table, end - 1));
            self.spares.lock().update(db);
            Ok(())
        })
    }

    fn read(&self, table: u64, block: u32, access: Access) -> Result<Bytes> {
        let mut options = ReadOptions::default();
        options.set_verify_checksums(true);
        options.fill_cache(access == Access::Point);
        self.db.read(|opened| {
            let family = opened.family(BLOCKS);
            let get = || opened.db.get_pinned_cf_opt(family, key(table, block), &options);
            let found = get().or_else(|_| get()).map_err(|error| match engine_error(error) {
                // A bad sector, or bit rot under a file system that has checksums of its own.
                Error::Io(message) => Error::Unreadable(message),
                error => error,
            });
            let missing = || Error::Corrupt(format!("engine: table {table} lacks block {block}"));
            Ok(Bytes::copy_from_slice(&found?.ok_or_else(missing)?))
        })
    }

    fn remove(&self, table: u64) -> Result<()> {
        let _no_append = self.is_open.lock();
        let mut unremoved = self.unremoved.lock();
        unremoved.push(table);
        while let Some(&table) = unremoved.last() {
            let delete =
                |it: &_| self.delete_files(it, BLOCKS, key(table, 0), key(table, u32::MAX));
            match self.db.write_now(0, delete) {
                // A start removes tables too, and must not wait for room.
                Err(error) if is_no_space(&error) => break,
                deleted => deleted?,
            }
            unremoved.pop();
        }
        Ok(())
    }

    fn tables(&self) -> Result<Vec<u64>> {
        self.db.read(|opened| first_keys(&opened.db, BLOCKS))
    }

    fn save_manifest(&self, manifest: &[u8]) -> Result<()> {
        let (count, marker) = &mut *self.saved.lock();
        let superseded = count.to_be_bytes();
        *count += 1;
        self.db.write(2 * manifest.len(), |opened| {
            opened.db.put_opt(count.to_be_bytes(), manifest, &unlogged()).map_err(engine_error)?;
            opened.flush(opened.family(MANIFESTS))
        })?;
        self.db.write(0, |_| marker.record(*count).map_err(io_error))?;
        self.db.write(0, |opened| self.delete_files(opened, MANIFESTS, [0; 8], superseded))?;
        self.spares.lock().sync();
        Ok(())
    }

    fn manifest(&self) -> Result<Option<Bytes>> {
        let count = self.saved.lock().0;
        match self.db.read(|opened| opened.db.get(count.to_be_bytes()).map_err(engine_error))? {
            None if count > 0 => Err(Error::Corrupt("the engine's manifest is missing".into())),
            found => Ok(found.map(Bytes::from)),
        }
    }

    fn room(&self) -> u64 {
        RESERVE.room_for_optional()
    }
}

/// The engine's newest manifest, read without writing to any file.
pub fn peek_at_manifest(dir: &Path) -> Result<Option<Vec<u8>>> {
    // Even a read-only open would make the folder.
    if !dir.try_exists().map_err(io_error)? {
        return Ok(None);
    }
    let family = ColumnFamilyDescriptor::new(DEFAULT_COLUMN_FAMILY_NAME, family_options());
    let db = DB::open_cf_descriptors_read_only(&database_options()?, dir, [family], false);
    let db = db.map_err(engine_error)?;
    db.get(count_manifests(&db, 0)?.to_be_bytes()).map_err(engine_error)
}

/// Makes RocksDB's manifests durable. Each is written over with its own bytes, since a sync that has failed leaves
/// nothing for the next one to write.
fn sync_manifests(dir: &Path) -> io::Result<()> {
    for name in manifests(dir)? {
        let file = File::options().write(true).open(dir.join(&name))?;
        file.write_all_at(&fs::read(dir.join(name))?, 0)?;
        file.sync_all()?;
    }
    File::open(dir)?.sync_all()
}

fn key(table: u64, block: u32) -> [u8; 12] {
    let both = (u128::from(table) << 32 | u128::from(block)).to_be_bytes();
    *both.last_chunk().expect("it has sixteen bytes")
}

/// Other failures to open, such as a full disk, say nothing about the files.
fn may_be_lost_table(error: &Error) -> bool {
    match error {
        Error::Io(message) => message.contains(".sst") && message.contains("Input/output error"),
        error => matches!(error, Error::Corrupt(_)),
    }
}

/// How many manifests have been saved. Fails if that is fewer than the marker says.
fn count_manifests(db: &DB, marked: u64) -> Result<u64> {
    let saved = first_keys(db, DEFAULT_COLUMN_FAMILY_NAME)?.last().copied().unwrap_or(0);
    if saved < marked {
        return Err(Error::Corrupt("the engine has lost batches that it had flushed".into()));
    }
    Ok(saved)
}

/// The numbers with which the files of a family start, in order, and each once.
fn first_keys(db: &DB, family: &str) -> Result<Vec<u64>> {
    let files = db.live_files().map_err(engine_error)?;
    let files = files.into_iter().filter(|file| file.column_family_name == family);
    let number = |key: Vec<u8>| Some(u64::from_be_bytes(*key.first_chunk()?));
    let mut numbers: Vec<_> = files.filter_map(|file| number(file.start_key?)).collect();
    numbers.sort_unstable();
    numbers.dedup();
    Ok(numbers)
}

/// Every write is flushed at once, so RocksDB's write-ahead log would only double it.
fn unlogged() -> WriteOptions {
    let mut options = WriteOptions::default();
    options.disable_wal(true);
    options
}

fn database_options() -> Result<Options> {
    let mut options = Options::default();
    options.set_paranoid_checks(true);
    options.set_max_background_jobs(2);
    options.set_ratelimiter(WRITE_RATE, RATE_PERIOD, 10);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_max_file_opening_threads(4);
    // Scans read a file's blocks in order, so the kernel should read ahead of them.
    options.set_advise_random_on_open(false);
    options.set_log_level(LogLevel::Warn);
    // Its spare is written whole at each change.
    options.set_max_manifest_file_size(1 << 20);
    // A start on a full disk takes this from the reserve.
    options.set_manifest_preallocation_size(256 << 10);
    options.set_max_log_file_size(8 << 20);
    options.set_keep_log_file_num(4);
    options.set_writable_file_max_buffer_size(WRITE_BYTES);
    options.set_bytes_per_sync(WRITE_BYTES / 2);
    // Only a flush that has failed leaves anything for the shutdown.
    // A manifest past its size is replaced once it has doubled, and not at six times its compacted size.
    let others = "strict_bytes_per_sync=true;avoid_flush_during_shutdown=true;max_manifest_space_amp_pct=100";
    options.get_options_from_string(others).map_err(engine_error)
}

fn family_options() -> Options {
    let mut options = Options::default();
    options.set_compression_type(DBCompressionType::None);
    // A family would get a cache of 32 MiB, which old manifests fill.
    let mut tables = BlockBasedOptions::default();
    tables.disable_cache();
    options.set_block_based_table_factory(&tables);
    options.set_num_levels(2);
    options.set_disable_auto_compactions(true);
    options.set_level_compaction_dynamic_level_bytes(false);
    options
}

fn block_options(cache_bytes: usize, append_bytes: usize) -> Options {
    let mut tables = BlockBasedOptions::default();
    tables.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes, 0));
    // Smaller than a page, so that each page is read, checked and cached by itself.
    tables.set_block_size(1 << 10);
    // Indexes grow with the data, so they live in the cache, in small pieces.
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_pin_top_level_index_and_filter(true);
    let mut options = family_options();
    options.set_block_based_table_factory(&tables);
    options.set_write_buffer_size(2 * append_bytes + (64 << 20));
    options
}

fn engine_error(error: rocksdb::Error) -> Error {
    let message = format!("engine: {error}");
    // RocksDB looks only for files that it wrote, so one that is missing has been lost. So has a
    // family, when the manifest ends early.
    let signs = ["No such file", "does not exist", "Column family not found"];
    let lost = signs.iter().any(|words| message.contains(words));
    if lost || error.kind() == ErrorKind::Corruption {
        Error::Corrupt(message)
    } else {
        Error::Io(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_many_files_nor_old_manifests_stay_in_memory() {
        let dir = tempfile::tempdir().unwrap();
        let store = RocksStore::open(dir.path(), 1 << 20, 1 << 20).unwrap();
        (0..5).for_each(|_| store.save_manifest(&vec![0; 1 << 20]).unwrap());
        let usage = |it: &Database| Ok(it.db.property_int_value(properties::BLOCK_CACHE_USAGE));
        let cached = store.db.read(usage).unwrap().unwrap();

        let tables = 0..MIN_OPEN_FILES as u64 + 50;
        tables.clone().for_each(|table| store.append(table, 0, vec!["block".into()]).unwrap());
        tables.for_each(|table| assert_eq!(store.read(table, 0, Access::Point).unwrap(), "block"));
        let open = fs::read_dir("/proc/self/fd").unwrap().flat_map(|it| fs::read_link(it?.path()));
        let open = open.filter(|file| file.starts_with(dir.path())).count();
        assert!(
            cached < Some(1 << 20) && open < MIN_OPEN_FILES + 20,
            "{cached:?} bytes, {open} files"
        );
    }
}
