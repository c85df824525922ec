//! The engine's sizes. `journal/history-by-time.md` has the measurements behind them.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::key_codec::PackedKey;

/// A [`PagedEngine`](super::PagedEngine)'s settings. All but the seed may differ from one start to
/// the next.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Seeds the hash of keys in a new store. Clients must not know it, or they could choose ids
    /// that collide, and so slow look-ups down.
    pub hash_seed: u64,
    /// The write buffer is full once its batches take this much.
    pub buffer_bytes: usize,
    /// It is also full with this many batches, since a scan has to seek in each.
    pub buffer_batches: usize,
    /// Memory for filters, page indexes and rows' heads.
    pub resident_bytes: usize,
    /// A section's heads are brought into memory after this many loads of rows have read its pages.
    pub loads_before_heads: u32,
    /// The most filters that the [`RecordFilter`](crate::RecordFilter) probes for one id. Each is a
    /// cache miss that commits wait for.
    pub quick_filters: usize,
    /// A stored filter is cut into pieces of this size, so that a probe need read only one.
    pub filter_piece_bytes: usize,
    /// About this many large runs share one filter of their ids.
    pub group_runs: usize,
    /// The ids of sealed runs are merged into a level once look-ups probe this many filters, at the latest.
    pub loose_runs: usize,
    /// A run counts among those after this many look-ups.
    pub loose_run_probes: u32,
    /// A page ends once it is this large. A point read decodes half a page on average.
    pub page_bytes: usize,
    /// How many pages share a filter and a page index.
    pub section_pages: usize,
    /// How much is given to the store at once.
    pub append_bytes: usize,
    /// This many runs of like size are merged.
    pub tier_runs: usize,
    /// Runs of this size on average are seldom worth merging.
    pub large_run_bytes: u64,
    /// An epoch is sealed once it is this many times as large as its checkpoint. A higher ratio
    /// saves space and filters, and a lower one makes audits quicker.
    pub epoch_ratio: u64,
    /// No smaller epoch is sealed, since each adds a run, whose filter every random id must pass.
    pub min_epoch_bytes: u64,
    /// Less garbage than this is never worth a rewrite, and smaller runs all count as one size.
    pub slack_bytes: u64,
    /// Up to this size a snapshot goes through the write buffer, and gets no table of its own.
    pub small_snapshot_bytes: usize,
    /// A snapshot is divided into at most this many parts. Each has a chunk in memory, on both nodes.
    pub snapshot_parts: usize,
    /// No part of up to this size is divided further.
    pub undivided_bytes: u64,
    /// A scan stops after this many rows or entries, so that no query takes long.
    pub scan_step: usize,
    /// A page in the archive ends once it is this large. A point read there fetches a whole page.
    pub archive_page_bytes: usize,
    /// A file in the archive has about this many pages of history at most, and as many of rows.
    pub archive_file_pages: usize,
    /// An eviction sorts at most this many ids in memory. Each takes 32 bytes.
    pub sorted_ids: usize,
}

impl Options {
    /// Sizes so small that a few dozen writes reach every path, for tests and the simulator.
    pub const TINY: Self = Self {
        hash_seed: 0,
        buffer_bytes: 4 << 10,
        buffer_batches: 16,
        resident_bytes: 8 << 10,
        loads_before_heads: 4,
        quick_filters: 4,
        filter_piece_bytes: 32,
        group_runs: 2,
        loose_runs: 2,
        loose_run_probes: 2,
        page_bytes: 128,
        section_pages: 3,
        append_bytes: 1 << 10,
        tier_runs: 3,
        large_run_bytes: 768,
        epoch_ratio: 2,
        min_epoch_bytes: 2 << 10,
        slack_bytes: 256,
        small_snapshot_bytes: 512,
        snapshot_parts: 3,
        undivided_bytes: 1 << 10,
        scan_step: 100,
        archive_page_bytes: 256,
        archive_file_pages: 4,
        sorted_ids: 16,
    };

    /// The settings for a server, which take about seven eighths of `memory_bytes`. The rest is
    /// for the store's cache.
    pub const fn with_memory(memory_bytes: usize, hash_seed: u64) -> Self {
        Self {
            hash_seed,
            // One buffer fills while another is flushed, and each has an index.
            buffer_bytes: memory_bytes / 16 * 3,
            buffer_batches: 2048,
            resident_bytes: memory_bytes / 8 * 3,
            loads_before_heads: 16,
            quick_filters: 128,
            filter_piece_bytes: 4 << 10,
            group_runs: 8,
            loose_runs: 48,
            loose_run_probes: 100_000,
            page_bytes: 4 << 10,
            section_pages: 256,
            append_bytes: memory_bytes / 48,
            tier_runs: 12,
            large_run_bytes: 48 << 20,
            epoch_ratio: 8,
            min_epoch_bytes: 512 << 20,
            slack_bytes: 2 << 20,
            small_snapshot_bytes: 512 << 10,
            snapshot_parts: if memory_bytes >= 256 << 20 { 8 } else { 2 },
            undivided_bytes: 4 << 20,
            scan_step: 1 << 16,
            archive_page_bytes: 64 << 10,
            archive_file_pages: 128,
            sorted_ids: memory_bytes / 512,
        }
    }

    #[inline(always)]
    pub(super) fn hash(&self, key: &[u8]) -> u64 {
        xxh3_64_with_seed(key, self.hash_seed)
    }

    #[inline(always)]
    pub(super) fn hash_packed(&self, key: PackedKey<&[u8]>) -> u64 {
        match key.as_stem() {
            Some(stem) => self.hash(&stem),
            None => key.spell(|key| self.hash(key)),
        }
    }
}
