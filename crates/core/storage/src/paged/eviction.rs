//! Eviction: the compaction that drops archived history from the disk.
//!
//! It merges a partition's oldest runs into one. Of all that the archive has, it keeps only each
//! row's newest version, and the versions that log its reservations, so that the present needs no archive.
//! Each record that it drops
//! goes into a new [index of ids](super::id_index), which takes effect together with the new run.
//! So there is no moment at which the engine has neither a record nor its fingerprint.
//!
//! The range's log shows that a majority found a file whole when it was published, which may be
//! days ago. So an eviction goes only as far as the files have just been [verified](super::scrub).

use std::sync::Arc;

use tally_types::{
    Span, Timestamp, rank,
    testhooks::{Bug, planted, reached},
};

use super::{
    Options,
    cursor::{Merge, Wanted},
    id_index::{IdIndex, IdIndexWriter, IdMerge, IdSorter, fingerprint, fingerprints_in},
    key_codec::name,
    layout::{Layout, Partition},
    page::Entry,
    run::{Kind, Run, RunWriter},
    scrub::Verified,
    table::{TableWriter, Tables},
};
use crate::{Frontier, Result};

/// No index that is this many times as large as the smallest epoch is merged again, since a merge
/// needs room for its inputs and its output at once.
const MAX_MERGED_EPOCHS: u64 = 16;

/// One partition's eviction, which has been done in the store and is still to take effect.
pub struct Eviction {
    /// The partition as it was, with only the runs that were merged, and archived only as far as
    /// its files had been verified.
    before: Partition,
    run: Arc<Run>,
    /// The indexes that take the place of all those of `before`.
    indexes: Vec<Arc<IdIndex>>,
    /// How far the runs that were not merged have no history either.
    gone: Frontier,
}

impl Eviction {
    /// Evicts from every partition in which that is due. The layout must be a durable one, or a
    /// crash could bring back a range that has not heard of the files.
    pub fn run(layout: &Layout, verified: &Verified, tables: &Arc<Tables>) -> Result<Vec<Self>> {
        let plan = |whole| Some((due(whole, verified.limit(whole), &tables.options)?, whole));
        let due: Vec<_> = layout.partitions().iter().filter_map(plan).collect();
        if due.is_empty() {
            return Ok(Vec::new());
        }
        reached("history evicted");
        let (mut table, mut run) = (tables.create(), RunWriter::new(Kind::History, tables.options));
        let mut results = Vec::new();
        for (partition, whole) in &due {
            let index = evict(partition, &mut run, &mut table, tables)?;
            let gone = gone(partition, &whole.runs[partition.runs.len()..])?;
            let merged = merge_indexes(partition, index, tables);
            let start = &partition.span.start;
            results.push((merged.inspect_err(|error| tables.damage.note(error, start))?, gone));
        }
        let root = run.finish(&mut table)?;
        let run = Run::open(table.finish()?, root)?;
        let eviction =
            |((before, _), (indexes, gone))| Self { before, run: Arc::clone(&run), indexes, gone };
        Ok(due.into_iter().zip(results).map(eviction).collect())
    }

    /// Takes effect wherever its runs have not been cleared meanwhile. There the catalog can only
    /// have gained files.
    pub fn apply_to(&self, layout: &mut Layout) {
        let Partition { span, runs: merged, catalog: before, .. } = &self.before;
        for Partition { span: part, runs, catalog, .. } in layout.overlapping_mut(span) {
            let is_same = runs.len() >= merged.len()
                && runs.iter().zip(merged).all(|(a, b)| Arc::ptr_eq(a, b));
            if !is_same || part.start < span.start || span.end < part.end {
                continue;
            }
            runs.splice(..merged.len(), [Arc::clone(&self.run)]);
            assert!(catalog.recent.starts_with(&before.recent));
            assert_eq!(catalog.indexes.len(), before.indexes.len());
            catalog.recent.drain(..before.recent.len());
            catalog.indexes.clone_from(&self.indexes);
            let (progress, archived) = (&mut catalog.progress, &before.progress.archived);
            progress.evicted.raise_to(archived, part);
            progress.gone.raise_to(&self.gone, part);
            progress.evicted_through = progress.evicted_through.max(archived.highest());
        }
    }
}

/// The partition with only the runs to merge, if merging any is worth it. They reach up to the last
/// run that has lost half of its use, and a quarter of them all must be of no more use. Nothing
/// after `limit` is to be dropped.
pub fn due(partition: &Partition, limit: Timestamp, options: &Options) -> Option<Partition> {
    let progress = &partition.catalog.progress;
    let evictable = progress.archived.capped_at(limit, &partition.span);
    let advances = evictable.pieces(&partition.span).into_iter().flat_map(|(span, to)| {
        let pieces = progress.evicted.pieces(&span).into_iter();
        pieces.filter(move |(_, from)| *from < to).map(move |(span, from)| (span, from, to))
    });
    let advances: Vec<_> = advances.collect();
    if advances.is_empty() {
        return None;
    }
    let (mut count, mut all, mut archived) = (None, 0.0, 0.0);
    for (place, run) in partition.runs.iter().enumerate().filter(|it| !it.1.is_checkpoint()) {
        let (bytes, share) = newly_archived(run, &partition.span, &advances);
        (all, archived) = (all + bytes, archived + bytes * share);
        if share >= 0.5 && archived >= all / 4.0 {
            count = Some(place + 1);
        }
    }
    // A restore's runs have old history beside the directory's writes of today, so their span of time says nothing.
    // The files themselves tell how much has been archived.
    let files = partition.catalog.recent.iter().filter(|file| file.slice.through <= limit);
    let full_pages: u32 = files.map(|file| file.history_pages.saturating_sub(1)).sum();
    if count.is_none() && f64::from(full_pages) * options.archive_page_bytes as f64 > all / 2.0 {
        let has_any =
            |run: &Arc<Run>| !run.is_checkpoint() && run.summary.oldest <= evictable.highest();
        count = partition.runs.iter().rposition(has_any).map(|place| place + 1);
    }
    let mut due = Partition { runs: partition.runs[..count?].to_vec(), ..partition.clone() };
    due.catalog.progress.archived = evictable;
    Some(due)
}

/// How far a partition has no history left, once `evicted` has been, given the rest of its runs.
fn gone(evicted: &Partition, rest: &[Arc<Run>]) -> Result<Frontier> {
    let (span, progress) = (&evicted.span, &evicted.catalog.progress);
    let runs: Vec<_> = rest.iter().rev().filter(|run| !run.is_checkpoint()).cloned().collect();
    let mut limit = progress.archived.highest();
    let mut merge = Merge::open(&runs, span, Wanted { through: limit, ..Wanted::ALL })?;
    while let Some(entry) = merge.peek() {
        if entry.time() > progress.gone.at(entry.key(), entry.at()) {
            limit = limit.min(entry.time().previous());
        }
        merge.advance()?;
    }
    Ok(progress.archived.capped_at(limit, span))
}

/// The size of a run within `span`, and the share of that which the advances of the frontier have
/// passed. It takes a run's entries to be spread evenly over its span of time.
fn newly_archived(run: &Run, span: &Span, advances: &[(Span, Timestamp, Timestamp)]) -> (f64, f64) {
    let mut shares = vec![0f64; run.sections.items.len()];
    for (span, from, to) in advances {
        let from = run.summary.oldest.previous().max(*from);
        let [passed, all] = [*to, run.summary.newest].map(|end| end.0.saturating_sub(from.0));
        let share = passed.min(all) as f64 / all.max(1) as f64;
        shares[run.sections.overlapping(span)].iter_mut().for_each(|it| *it = it.max(share));
    }
    let sizes = run.sections.overlapping(span).map(|it| (run.sections.items[it].bytes as f64, it));
    let (bytes, archived) = sizes.fold((0.0, 0.0), |(bytes, archived), (size, section)| {
        (bytes + size, archived + size * shares[section])
    });
    (bytes, archived / f64::max(bytes, 1.0))
}

/// Writes what stays of a partition's runs to `run`, and returns the index of the dropped records.
fn evict(
    partition: &Partition,
    run: &mut RunWriter,
    table: &mut TableWriter,
    tables: &Arc<Tables>,
) -> Result<Arc<IdIndex>> {
    let Partition { span, catalog, .. } = partition;
    let mut ends: Vec<_> = catalog.files(span).map(|file| file.slice.through).collect();
    ends.sort_unstable();
    let (mut ids, mut highest_id, mut kept_row) = (IdSorter::new(tables), 0, None::<Vec<u8>>);
    let mut kept_from = Timestamp::MAX;
    let history = partition.runs.iter().rev().filter(|run| !run.is_checkpoint());
    let runs: Vec<_> = history.cloned().collect();
    let mut merge = Merge::open(&runs, span, Wanted::ALL)?;
    while let Some((key, entry)) = merge.decode() {
        if entry.time() > catalog.progress.archived.at(key, entry.at()) {
            run.add(key, entry, table)?;
        } else if let Entry::Record { timestamp, .. } = entry {
            // The first end of any slice lies within the record's own slice too.
            let moment = ends.get(ends.partition_point(|end| *end < timestamp));
            let id = (fingerprint(key), *moment.expect("an archived record is in a file"));
            if !planted(Bug::EvictionForgetsIds) {
                ids.add(id)?;
            }
            highest_id = highest_id.max(rank(name(key)));
        } else if kept_row.as_deref() != Some(key) {
            key.clone_into(kept_row.get_or_insert_default());
            let row = if let Entry::Version(version) = entry { version.row } else { None };
            kept_from = row.and_then(|row| row.reserved.logged_from()).unwrap_or(Timestamp::MAX);
            run.add(key, entry, table)?;
        } else if entry.time() >= kept_from {
            reached("log of reservations kept");
            run.add(key, entry, table)?;
        }
        merge.advance()?;
    }
    let mut index = ids.finish()?;
    index.cover(catalog.recent.iter().cloned(), highest_id);
    index.finish()
}

/// A partition's indexes with a new one added. The newest are merged, as far back as each is at
/// most twice as large as all those after it (Bentley and Saxe's logarithmic method), or is mostly
/// of keys that have left the partition.
fn merge_indexes(
    partition: &Partition,
    new: Arc<IdIndex>,
    tables: &Arc<Tables>,
) -> Result<Vec<Arc<IdIndex>>> {
    let (span, options) = (&partition.span, &tables.options);
    let mut indexes = partition.catalog.indexes.clone();
    let (mut first, mut newer) = (indexes.len(), new.table.bytes);
    for (place, index) in indexes.iter().enumerate().rev() {
        let bytes = index.bytes_in(span);
        let fits = bytes <= 2 * newer && bytes <= MAX_MERGED_EPOCHS * options.min_epoch_bytes;
        let is_wasteful = index.table.bytes - bytes >= options.slack_bytes.max(bytes / 2);
        if is_wasteful || (first == place + 1 && (fits || bytes < options.page_bytes as u64)) {
            first = place;
        }
        newer += bytes;
    }
    indexes.push(new);
    if first + 1 == indexes.len() {
        return Ok(indexes);
    }
    reached("indexes of ids merged");
    let (inputs, mut merged) = (indexes.split_off(first), IdIndexWriter::new(tables));
    for input in &inputs {
        let files = input.files().iter().filter(|file| file.slice.span.overlaps(span));
        merged.cover(files.cloned(), input.highest_id());
    }
    merged.add_all(IdMerge::new(inputs.iter().map(|input| (&**input, fingerprints_in(span)))))?;
    indexes.push(merged.finish()?);
    Ok(indexes)
}
