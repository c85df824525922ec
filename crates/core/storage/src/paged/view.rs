//! The engine as of one moment, and the reads of single keys.

use std::{cmp::Reverse, ops::Range, sync::Arc};

use smallvec::SmallVec;
use tally_types::{Head, Key, Position, Record, Span, Timestamp, Version, testhooks::reached};

use super::{
    Options,
    buffer::Buffer,
    cursor::{Cursor, Merge, Wanted},
    layout::{Layout, Partition},
    measure::Weighed,
    run::Run,
    table::Access,
};
use crate::{
    Archive, Change, Result,
    summary::{PAGE_BYTES, first_page},
};

/// All data as of the end of some write. Nothing that it can see ever changes.
#[derive(Clone)]
pub struct View {
    pub options: Options,
    pub layout: Arc<Layout>,
    /// The buffer that takes new batches comes last. Any before it is being flushed.
    pub buffers: Vec<Arc<Buffer>>,
    /// The number of the first batch that it cannot see.
    pub next_batch: u64,
    pub weighed: Arc<Weighed>,
    /// Set only for a query that may wait for it.
    pub archive: Option<Arc<dyn Archive>>,
}

impl View {
    /// A partition's buffered batches, newest first: all of them, or those with the key whose hash
    /// is given.
    pub fn batches(&self, partition: &Partition, hash: Option<u64>) -> Vec<Arc<Run>> {
        let (numbers, mut batches) = (partition.first_batch..self.next_batch, Vec::new());
        self.buffers.iter().rev().for_each(|buffer| buffer.batches(&numbers, hash, &mut batches));
        batches
    }

    /// The runs that have a partition's history, newest first.
    pub fn history_runs(&self, partition: &Partition, hash: Option<u64>) -> Vec<Arc<Run>> {
        self.history_through(partition, hash, Timestamp::MAX)
    }

    /// The same, though it may leave out what happened after `at`.
    fn history_through(
        &self,
        partition: &Partition,
        hash: Option<u64>,
        at: Timestamp,
    ) -> Vec<Arc<Run>> {
        let is_before_buffers = self.buffers.iter().all(|buffer| buffer.is_after(at));
        let mut runs = if is_before_buffers { Vec::new() } else { self.batches(partition, hash) };
        runs.extend(partition.runs.iter().rev().filter(|run| !run.is_checkpoint()).cloned());
        runs
    }

    /// The runs that say how a partition's rows stood at `at`, newest first.
    pub fn runs_as_of(&self, part: &Partition, hash: Option<u64>, at: Timestamp) -> Vec<Arc<Run>> {
        let mut runs = self.batches(part, hash);
        runs.extend(part.runs_as_of(at).cloned());
        runs
    }

    /// A row as of `at`.
    pub fn head_at(&self, key: &Key, at: Timestamp) -> Result<Head> {
        let hash = self.options.hash(key);
        for (partition, part) in self.layout.within(&row_from(key, at)) {
            let head =
                if partition.is_collected() || at < partition.catalog.progress.evicted_through {
                    self.merged_head(partition, &part, hash, at)?
                } else {
                    self.newest_head(partition, &part, hash, at)?
                };
            if let Some(head) = head {
                return Ok(head);
            }
        }
        Ok(Head::default())
    }

    /// Prefetches what loads of these rows will read. Each load misses the cache several times in a row, so this takes
    /// one step for all of them before the next.
    pub fn prefetch_heads(&self, keys: &[&Key]) {
        let hashes = SmallVec::<[_; 64]>::from_iter(keys.iter().map(|key| self.options.hash(key)));
        let mut places = Vec::with_capacity(8 * keys.len());
        for (index, (key, hash)) in keys.iter().zip(&hashes).enumerate() {
            for run in self.layout.find(key, Timestamp::MAX).runs_as_of(Timestamp::MAX) {
                places.push((index, run, run.prefetch_row(key, Timestamp::MAX, *hash)));
            }
        }
        self.buffers.iter().for_each(|buffer| buffer.prefetch_heads(&hashes));
        let newest = places.chunk_by(|a, b| a.0 == b.0).filter_map(|places| {
            let index = places[0].0;
            let heads =
                places.iter().find_map(|(_, run, next)| run.likely_heads(*next, hashes[index]))?;
            heads.prefetch_starts(keys[index]);
            Some((heads, keys[index]))
        });
        SmallVec::<[_; 64]>::from_iter(newest)
            .iter()
            .for_each(|(heads, key)| heads.prefetch_page(key));
    }

    /// The stored runs in which to look for the row of `part` as of `at`, newest first.
    ///
    /// A checkpoint has only the newest version of a row. If the partition starts within the row's
    /// history, that version may lie outside it.
    fn runs_for_row<'a>(
        partition: &'a Partition,
        part: &Span,
        at: Timestamp,
    ) -> SmallVec<[&'a Arc<Run>; 16]> {
        let Position { key: first, at: cut } = &partition.span.start;
        match *first == part.start.key && *cut != Timestamp::MAX {
            true => partition.runs.iter().rev().filter(|run| !run.is_checkpoint()).collect(),
            false => partition.runs_as_of(at).collect(),
        }
    }

    /// The first version in `part`, which lies within one row, where tombstones or the archive have a say.
    fn merged_head(
        &self,
        partition: &Partition,
        part: &Span,
        hash: u64,
        at: Timestamp,
    ) -> Result<Option<Head>> {
        let (mut runs, mut found) = (self.batches(partition, Some(hash)), Vec::new());
        runs.extend(Self::runs_for_row(partition, part, at).into_iter().cloned());
        versions_in(&runs, part, hash, Timestamp::ZERO, 1, &mut found)?;
        if at < partition.catalog.progress.evicted_through {
            self.add_archived_versions((partition, part), (0, 1), &mut found)?;
        }
        Ok(found.pop().map(|version| version.head))
    }

    /// The same, where the newest of what each run has is the answer. A run is read only if it may
    /// have a newer version than those found so far.
    fn newest_head(
        &self,
        partition: &Partition,
        part: &Span,
        hash: u64,
        at: Timestamp,
    ) -> Result<Option<Head>> {
        let (numbers, mut newest) = (partition.first_batch..self.next_batch, None);
        // All the filters are fetched before any is read, so that the cache misses overlap.
        let runs = Self::runs_for_row(partition, part, at);
        let places = runs.iter().map(|run| run.prefetch_row(&part.start.key, part.start.at, hash));
        let places = SmallVec::<[_; 16]>::from_iter(places);
        self.buffers.iter().rev().for_each(|it| it.find_head(&numbers, hash, part, &mut newest));
        for (run, place) in runs.into_iter().zip(places) {
            let written = newest.as_ref().map(|it| it.written);
            if written < Some(run.summary.newest) {
                let head =
                    self.head_in(run, run.sections_for_row(place, &part.start, hash)?, part)?;
                newest = head.filter(|it| written < Some(it.written)).or(newest);
            }
        }
        Ok(newest)
    }

    /// The first version that a stored run with no tombstones has in `part`, given the sections in which that may be.
    #[inline]
    fn head_in(&self, run: &Run, sections: Range<usize>, part: &Span) -> Result<Option<Head>> {
        let Position { key, at } = &part.start;
        for section in sections {
            if *at == Timestamp::MAX {
                run.count_load(section, &self.options)?;
            }
            match run.heads(section).map(|heads| heads.get(key)).transpose()? {
                Some(None) => {}
                Some(Some(head)) if head.written <= *at => {
                    reached("head found in memory");
                    return Ok(Some(head).filter(|it| part.end.cmp_to(key, it.written).is_gt()));
                }
                _ => {
                    let wanted = Wanted { access: Access::Point, ..Wanted::versions_through(*at) };
                    return Ok(Cursor::open(run, part, wanted)?.map(|it| it.entry().head()));
                }
            }
        }
        Ok(None)
    }

    /// Up to `limit` of a row's versions, newest first, from `at` down to but not including
    /// `above`.
    pub fn history(
        &self,
        key: &Key,
        at: Timestamp,
        above: Timestamp,
        limit: usize,
    ) -> Result<Vec<Version>> {
        if above >= at {
            return Ok(Vec::new());
        }
        let (hash, mut found, mut bytes) = (self.options.hash(key), Vec::new(), 0);
        let span = Span { end: Position { key: key.clone(), at: above }, ..row_from(key, at) };
        for (partition, part) in self.layout.within(&span) {
            let (runs, first) = (self.history_through(partition, Some(hash), at), found.len());
            let (evicted, mut is_full) = (partition.catalog.progress.evicted_through, false);
            visit_versions(&runs, &part, hash, above, |version| {
                bytes += version.bytes();
                // Below the evicted moment, the archive may have versions that come in between.
                is_full = bytes >= PAGE_BYTES && version.head.written > evicted;
                found.push(version);
                !is_full && found.len() < limit
            })?;
            if !is_full {
                self.add_archived_versions((partition, &part), (first, limit), &mut found)?;
            }
            if is_full || found.len() >= limit {
                break;
            }
        }
        found.truncate(limit);
        Ok(first_page(found))
    }
}

/// The first position after all of `key`'s.
pub fn after(key: &[u8]) -> Position {
    Position::of(Key::concat(&[key, &[0]]))
}

/// A row's history from `at` down.
pub fn row_from(key: &Key, at: Timestamp) -> Span {
    Span { start: Position { key: key.clone(), at }, end: after(key) }
}

pub fn record_in(run: &Run, key: &Key) -> Result<Option<Record>> {
    let end = Position { key: key.clone(), at: Timestamp::MAX.previous() };
    let span = Span { start: Position::of(key.clone()), end };
    let cursor = Cursor::open(run, &span, Wanted { access: Access::Point, ..Wanted::ALL })?;
    Ok(match cursor.map(|cursor| cursor.entry().entry(&mut Vec::new()).to_change(key)) {
        Some(Change::Record(_, record)) => Some(record),
        _ => None,
    })
}

/// Adds the versions in `span`, which lies within one row and has none below `from`, until there
/// are `limit`.
pub fn versions_in(
    runs: &[Arc<Run>],
    span: &Span,
    hash: u64,
    from: Timestamp,
    limit: usize,
    found: &mut Vec<Version>,
) -> Result<()> {
    if found.len() >= limit {
        return Ok(());
    }
    visit_versions(runs, span, hash, from, |version| {
        found.push(version);
        found.len() < limit
    })
}

/// Gives those versions to `visit`, newest first, for as long as it wants more. A run is read only
/// once the search has come down to its span of time.
fn visit_versions(
    runs: &[Arc<Run>],
    span: &Span,
    hash: u64,
    from: Timestamp,
    mut visit: impl FnMut(Version) -> bool,
) -> Result<()> {
    let wanted = Wanted { from, access: Access::Point, ..Wanted::versions_through(span.start.at) };
    let mut unread: Vec<_> = runs.iter().enumerate().filter(|it| wanted.may_be_in(it.1)).collect();
    unread.sort_unstable_by_key(|(age, run)| (run.summary.newest, Reverse(*age)));
    let mut merge = Merge::default();
    loop {
        while let Some((age, run)) = unread
            .pop_if(|(_, run)| merge.peek().is_none_or(|first| first.time() <= run.summary.newest))
        {
            if run.may_have_row(&span.start, hash)? {
                merge.add(age, Cursor::open(run, span, wanted)?);
            }
        }
        let Some((key, entry)) = merge.decode() else { break };
        if let Change::Version(_, version) = entry.to_change(key)
            && !visit(version)
        {
            break;
        }
        merge.advance()?;
    }
    Ok(())
}
