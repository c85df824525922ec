//! RocksDB's settings. `journal/storage-engine.md` has the measurements behind them.

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DBCompactionStyle, DBCompressionType, Env,
    LogLevel, Options, UniversalCompactOptions,
};
use tally_storage::Result;

use super::{engine_error, layout::Family};

/// A [`DiskEngine`](crate::DiskEngine)'s settings.
#[derive(Clone, Copy, Debug)]
pub struct EngineOptions {
    /// Memory for write buffers and the cache together, whatever the size of the data.
    pub memory_bytes: usize,
    /// Threads that flush and compact; at least two are used.
    pub background_threads: usize,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self { memory_bytes: 1536 << 20, background_threads: 4 }
    }
}

/// How many write buffers a family may have: one that fills, and the rest on their way to disk.
const BUFFERS: usize = 3;

impl EngineOptions {
    /// Three families are large, so their buffers take at most 3/8 of the memory.
    fn buffer_bytes(self) -> usize {
        (self.memory_bytes / 8 / BUFFERS).max(64 << 10)
    }

    pub(super) fn cache(self) -> Cache {
        Cache::new_hyper_clock_cache(self.memory_bytes / 2, 0)
    }
}

pub fn database(settings: EngineOptions) -> Result<Options> {
    let mut options = Options::default();
    // Nothing waits for a compaction, and all of a range's replicas begin theirs at the same moment.
    let mut threads = Env::new().map_err(engine_error)?;
    threads.lower_thread_pool_cpu_priority();
    options.set_env(&threads);
    // With no write-ahead log, this is what makes a crash leave whole batches.
    options.set_atomic_flush(true);
    options.set_paranoid_checks(true);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_background_jobs(settings.background_threads.clamp(2, 64) as i32);
    // The log's fsync would otherwise queue behind whole table files.
    options.set_bytes_per_sync(1 << 20);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_max_file_opening_threads(4);
    options.set_log_level(LogLevel::Info);
    options.set_max_log_file_size(8 << 20);
    options.set_keep_log_file_num(4);
    Ok(options)
}

pub fn family(family: Family, settings: EngineOptions, cache: &Cache) -> Result<Options> {
    let mut options = Options::default();
    let mut tables = tables(family);
    tables.set_block_cache(cache);
    options.set_block_based_table_factory(&tables);
    options.set_compression_type(DBCompressionType::None);
    options.set_write_buffer_size(settings.buffer_bytes());
    options.set_max_write_buffer_number(BUFFERS as i32);
    options.set_target_file_size_base(256 << 20);

    // Keys arrive in no order and are kept for good, so levels would rewrite them many times over.
    let mut tiers = UniversalCompactOptions::default();
    let (runs, width) = match family {
        Family::History | Family::Records => (12, 6),
        _ => (6, 4),
    };
    tiers.set_min_merge_width(width);
    tiers.set_size_ratio(50);
    if matches!(family, Family::History | Family::Records) {
        // Nothing here is overwritten, so merging everything would save no space.
        tiers.set_max_size_amplification_percent(100_000);
    }
    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_universal_compaction_options(&tiers);
    options.set_level_zero_file_num_compaction_trigger(runs);
    options.set_level_zero_slowdown_writes_trigger(64);
    options.set_level_zero_stop_writes_trigger(96);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
    if matches!(family, Family::Heads | Family::Records) {
        options.set_memtable_whole_key_filtering(true);
        options.set_memtable_prefix_bloom_ratio(0.02);
    }
    // One hint for all keys, so that each insertion's search starts from the one before.
    let hint = "memtable_insert_with_hint_prefix_extractor=rocksdb.CappedPrefix.0";
    options.get_options_from_string(hint).map_err(engine_error)
}

/// For table files that are written outside the database.
pub fn staged(family: Family) -> Options {
    let mut options = Options::default();
    options.set_block_based_table_factory(&tables(family));
    options.set_compression_type(DBCompressionType::None);
    options
}

fn tables(family: Family) -> BlockBasedOptions {
    let mut tables = BlockBasedOptions::default();
    // Indexes and filters grow with the data, so they live in the cache, in small pieces.
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_pin_top_level_index_and_filter(true);
    tables.set_block_size(if family == Family::Heads { 4 << 10 } else { 8 << 10 });
    if matches!(family, Family::Heads | Family::Records) {
        tables.set_bloom_filter(10.0, false);
        tables.set_partition_filters(true);
    }
    tables
}
