//! RocksDB's settings. `journal/storage-engine.md` has the measurements behind them.

use std::hash::{BuildHasher, RandomState};

use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, DBCompactionStyle,
    DBCompressionType, LogLevel, Options, SliceTransform, UniversalCompactOptions,
};
use tally_storage::Result;

use super::{
    engine_error,
    layout::{self, Family},
};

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

/// Flushes and compactions write at most this many bytes a second.
/// Left to go as fast as they can, they starve the log for seconds.
const BACKGROUND_RATE: i64 = 128 << 20;
/// That rate is kept over this many microseconds, so that it comes in small writes.
const RATE_PERIOD: i64 = 4_000;

impl EngineOptions {
    /// Three families are large, so their buffers take at most 3/8 of the memory. Replicas are
    /// given the same writes, and a size of their own keeps them from all compacting together.
    fn buffer_bytes(self) -> usize {
        let percent = 70 + RandomState::new().hash_one(()) as usize % 31;
        (self.memory_bytes / 8 / BUFFERS / 100 * percent).max(64 << 10)
    }

    pub(super) fn cache(self) -> Cache {
        Cache::new_hyper_clock_cache(self.memory_bytes / 2, 0)
    }
}

pub fn database(settings: EngineOptions) -> Options {
    let mut options = Options::default();
    // With no write-ahead log, this is what makes a crash leave whole batches.
    options.set_atomic_flush(true);
    options.set_paranoid_checks(true);
    options.set_allow_concurrent_memtable_write(false);
    options.set_max_background_jobs(settings.background_threads.clamp(2, 64) as i32);
    // The log's fsync would otherwise queue behind whole table files.
    options.set_bytes_per_sync(1 << 20);
    options.set_ratelimiter(BACKGROUND_RATE, RATE_PERIOD, 10);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_max_file_opening_threads(4);
    options.set_log_level(LogLevel::Info);
    options.set_max_log_file_size(8 << 20);
    options.set_keep_log_file_num(4);
    options
}

pub fn family(family: Family, settings: EngineOptions, cache: &Cache) -> Result<Options> {
    let mut options = files(family, Some(cache));
    options.set_write_buffer_size(settings.buffer_bytes());
    options.set_max_write_buffer_number(BUFFERS as i32);
    options.set_target_file_size_base(256 << 20);

    // Keys arrive in no order and are kept for good, so levels would rewrite them many times over.
    let mut tiers = UniversalCompactOptions::default();
    let (runs, width, most_runs) = if matches!(family, Family::History | Family::Records) {
        // Little here is overwritten, so merging with older runs would save no space.
        tiers.set_size_ratio(0);
        tiers.set_max_size_amplification_percent(100_000);
        // Each commit looks for its record in every run, while history is seldom read.
        if family == Family::History { (32, 16, 48) } else { (16, 8, 32) }
    } else {
        tiers.set_size_ratio(50);
        (6, 4, 6)
    };
    tiers.set_min_merge_width(width);
    options.set_compaction_style(DBCompactionStyle::Universal);
    options.set_universal_compaction_options(&tiers);
    options.set_level_zero_file_num_compaction_trigger(runs);
    // Every look-up pays for each run, so writes must slow down before there are very many.
    options.set_level_zero_slowdown_writes_trigger(most_runs + 32);
    options.set_level_zero_stop_writes_trigger(most_runs + 80);
    options.set_soft_pending_compaction_bytes_limit(0);
    options.set_hard_pending_compaction_bytes_limit(0);
    if matches!(family, Family::Heads | Family::Records) {
        options.set_memtable_whole_key_filtering(true);
        options.set_memtable_prefix_bloom_ratio(0.02);
    }
    // One hint for all keys, so that each insertion's search starts from the one before.
    let hint = "memtable_insert_with_hint_prefix_extractor=rocksdb.CappedPrefix.0";
    let rest = format!("{hint};compaction_options_universal={{max_read_amp={most_runs}}}");
    options.get_options_from_string(rest).map_err(engine_error)
}

/// For table files that are written outside the database.
pub fn staged(family: Family) -> Options {
    files(family, None)
}

fn files(family: Family, cache: Option<&Cache>) -> Options {
    let (mut options, mut tables) = (Options::default(), tables(family));
    cache.inspect(|cache| tables.set_block_cache(cache));
    options.set_block_based_table_factory(&tables);
    options.set_compression_type(DBCompressionType::None);
    if family == Family::History {
        let has_row = |stored: &[u8]| layout::split_position(stored).is_ok();
        options.set_prefix_extractor(SliceTransform::create("row", row_of, Some(has_row)));
    }
    options
}

fn row_of(stored: &[u8]) -> &[u8] {
    layout::split_position(stored).map_or(stored, |(row, _)| row)
}

fn tables(family: Family) -> BlockBasedOptions {
    let mut tables = BlockBasedOptions::default();
    // Indexes and filters grow with the data, so they live in the cache, in small pieces.
    tables.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    tables.set_cache_index_and_filter_blocks(true);
    tables.set_pin_top_level_index_and_filter(true);
    // Most runs are single flushes, and there are only so many of those.
    tables.set_partition_pinning_tier(BlockBasedTablePinningTier::FlushAndSimilar);
    tables.set_metadata_block_size(if family == Family::Records { 32 << 10 } else { 4 << 10 });
    tables.set_block_size(if family == Family::Heads { 4 << 10 } else { 8 << 10 });
    if matches!(family, Family::Heads | Family::History | Family::Records) {
        // Nearly every search for a record is in vain, and a false hit may cost a read of the disk.
        tables.set_bloom_filter(if family == Family::Records { 14.0 } else { 10.0 }, false);
        tables.set_whole_key_filtering(family != Family::History);
        tables.set_partition_filters(true);
    }
    tables
}
