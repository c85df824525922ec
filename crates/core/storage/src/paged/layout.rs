//! Which runs hold which keys, and the manifest that stores this.
//!
//! The key space is cut into *partitions*, each with its own list of runs. A run counts only within
//! the partitions that list it, like Pebble's virtual sstables. So clearing a span, or installing a
//! snapshot over it, changes lists and rewrites nothing. Partitions are not ranges: a range that
//! splits leaves them alone.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{
    COLLECTED_PREFIX, Position, RangeId, Span, Timestamp, is_collected, testhooks::reached, wire,
};

use super::{
    catalog::{Catalog, Progress},
    extent::Extent,
    groups::Group,
    id_index::IdIndex,
    levels::{Level, SavedLevel},
    retained::{Awaited, Retained},
    run::{Begins, Index, MISSING_BLOCK, Run},
    table::{Table, Tables},
};
use crate::{ArchiveFile, Error, Result};

/// A span of keys whose data lies in the same runs.
#[derive(Clone)]
pub struct Partition {
    pub span: Span,
    /// Its stored runs, oldest first.
    pub runs: Vec<Arc<Run>>,
    /// The first batch in the write buffer that counts here. Earlier ones were cleared.
    pub first_batch: u64,
    pub catalog: Catalog,
}

impl Begins for Partition {
    fn first(&self) -> &Position {
        &self.span.start
    }
}

impl Partition {
    fn new(span: Span, runs: Vec<Arc<Run>>, first_batch: u64) -> Self {
        Self { span, runs, first_batch, catalog: Catalog::default() }
    }

    /// Whether its rows are garbage-collected. Such a partition has no checkpoints, and the others
    /// have no tombstones.
    pub fn is_collected(&self) -> bool {
        is_collected(&self.span.start.key)
    }

    /// The runs of its open epoch, which are those since its last checkpoint.
    pub fn open_epoch(&self) -> &[Arc<Run>] {
        self.runs.rsplit(|run| run.is_checkpoint()).next().unwrap_or_default()
    }

    /// The stored runs that say how its rows stood at `at`, newest first. They end with the last
    /// checkpoint that has nothing newer than `at`, which stands in for all runs before it.
    #[inline]
    pub fn runs_as_of(&self, at: Timestamp) -> impl Iterator<Item = &Arc<Run>> {
        let is_enough = |run: &Arc<Run>| run.is_checkpoint() && run.summary.newest <= at;
        let checkpoint = self.runs.iter().rposition(is_enough);
        let later = self.runs[checkpoint.map_or(0, |place| place + 1)..].iter().rev();
        let checkpoint = checkpoint.inspect(|_| reached("read from a checkpoint"));
        let later = later.filter(move |run| !run.is_checkpoint() && run.summary.oldest <= at);
        later.chain(checkpoint.map(|place| &self.runs[place]))
    }

    pub fn uses(&self, run: &Run) -> bool {
        self.runs.iter().any(|it| it.id() == run.id())
    }

    pub fn has_lost_run(&self) -> bool {
        self.runs.iter().any(|run| run.is_lost())
    }

    /// Its last checkpoint.
    pub fn checkpoint(&self) -> Option<&Arc<Run>> {
        self.runs.iter().rfind(|run| run.is_checkpoint())
    }
}

/// All the runs that are stored.
#[derive(Clone)]
pub struct Layout {
    /// In order. They cover the key space.
    partitions: Index<Partition>,
    pub retained: Vec<Arc<Retained>>,
    /// Oldest first.
    pub levels: Vec<Level>,
    /// Oldest first, and so in order of their tables.
    pub groups: Vec<Group>,
}

impl Default for Layout {
    fn default() -> Self {
        let span = Span { start: Position::first(), end: Position::last() };
        let mut layout = Self::of(vec![Partition::new(span, Vec::new(), 0)]);
        layout.clear(&Span::of_prefix(COLLECTED_PREFIX), 0, |_| Vec::new());
        layout
    }
}

impl Layout {
    fn of(partitions: Vec<Partition>) -> Self {
        let (retained, levels, groups) = Default::default();
        Self { partitions: Index::new(partitions), retained, levels, groups }
    }

    pub fn partitions(&self) -> &[Partition] {
        &self.partitions.items
    }

    /// The partitions' runs, by their ids.
    pub fn runs(&self) -> BTreeMap<(u64, u32), &Arc<Run>> {
        self.partitions().iter().flat_map(|it| &it.runs).map(|run| (run.id(), run)).collect()
    }

    /// The partitions, whose runs may be changed.
    pub fn partitions_mut(&mut self) -> &mut [Partition] {
        &mut self.partitions.items
    }

    /// The partitions that overlap `span`, whose runs and catalogs may be changed.
    pub fn overlapping_mut(&mut self, span: &Span) -> &mut [Partition] {
        let overlapping = self.partitions.overlapping(span);
        &mut self.partitions.items[overlapping]
    }

    /// The catalogs for `span`, each with its part of `span`. Collected rows are never archived.
    pub fn catalogs_mut(&mut self, span: &Span) -> impl Iterator<Item = (&mut Catalog, Span)> {
        let lasting = self.overlapping_mut(span).iter_mut().filter(|it| !it.is_collected());
        lasting.filter_map(|it| Some((&mut it.catalog, it.span.within(span)?)))
    }

    /// The partition that holds `key` at the moment `at`.
    #[inline]
    pub fn find(&self, key: &[u8], at: Timestamp) -> &Partition {
        &self.partitions.items[self.partitions.count_through(key, at) - 1]
    }

    /// The partitions that overlap `span`, each with its part of `span`.
    pub fn within<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = (&'a Partition, Span)> {
        let partitions = self.partitions.items[self.partitions.overlapping(span)].iter();
        partitions.filter_map(|partition| Some((partition, partition.span.within(span)?)))
    }

    /// Drops all that `span` holds, in runs and in the batches before `first_batch`. It then has
    /// the runs that `runs` gives, which is told whether they are for collected rows.
    pub fn clear(&mut self, span: &Span, first_batch: u64, runs: impl Fn(bool) -> Vec<Arc<Run>>) {
        let Span { start, end } = Span::of_prefix(COLLECTED_PREFIX);
        let bounds = [Position::first(), start, end, Position::last()];
        let kinds = bounds.array_windows().map(|[a, b]| Span { start: a.clone(), end: b.clone() });
        let cleared = kinds.filter_map(|kind| kind.within(span)).map(|span| {
            let runs = runs(is_collected(&span.start.key));
            Partition::new(span, runs, first_batch)
        });
        let outside = |outside: Span| {
            let part =
                |it: &Partition| Some(Partition { span: it.span.within(&outside)?, ..it.clone() });
            self.partitions().iter().filter_map(part).collect::<Vec<_>>()
        };
        let mut partitions = outside(Span { start: Position::first(), end: span.start.clone() });
        partitions.extend(cleared);
        let end = (&span.end).max(&span.start).clone();
        partitions.extend(outside(Span { start: end, end: Position::last() }));
        self.partitions = Index::new(partitions);
    }

    /// Puts `new` in the place of the consecutive runs `old`, wherever in `span` those still are.
    pub fn replace(&mut self, span: &Span, old: &[Arc<Run>], new: &[Arc<Run>]) {
        for Partition { span: part, runs, .. } in self.overlapping_mut(span) {
            let is_old = |runs: &[Arc<Run>]| runs.iter().zip(old).all(|(a, b)| Arc::ptr_eq(a, b));
            let is_covered = span.start <= part.start && part.end <= span.end;
            if is_covered && let Some(first) = runs.windows(old.len()).position(is_old) {
                runs.splice(first..first + old.len(), new.iter().cloned());
            }
        }
    }
}

/// All that survives a crash, apart from the tables that it names.
#[derive(Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The filters were made with this [`hash_seed`](super::Options::hash_seed).
    pub hash_seed: u64,
    pub states: Vec<(RangeId, Vec<u8>)>,
    /// The size of each table's pages, by the table's id.
    pub tables: BTreeMap<u64, u64>,
    partitions: Vec<SavedPartition>,
    retained: Vec<SavedRetained>,
    /// These follow all the rest. Format 9 ends before them, and so does format 10 if there are none.
    #[serde(skip)]
    levels: Vec<SavedLevel>,
    /// Those of the partitions' runs. They follow the levels, since format 11.
    #[serde(skip)]
    extents: Vec<((u64, u32), Extent)>,
    /// They follow the extents, since format 13.
    #[serde(skip)]
    groups: Vec<SavedLevel>,
}

#[derive(Serialize, Deserialize)]
struct SavedRetained {
    span: Span,
    runs: Vec<(u64, u32)>,
    awaited: Awaited,
}

/// A partition, with its runs and indexes named by their tables and root blocks.
#[derive(Serialize, Deserialize)]
struct SavedPartition {
    span: Span,
    runs: Vec<(u64, u32)>,
    progress: Progress,
    recent: Vec<Arc<ArchiveFile>>,
    indexes: Vec<(u64, u32)>,
}

impl Manifest {
    pub fn new(hash_seed: u64, layout: &Layout, states: &BTreeMap<RangeId, Bytes>) -> Self {
        let runs = layout.partitions().iter().flat_map(|partition| &partition.runs);
        let runs = runs.chain(layout.retained.iter().flat_map(|retained| &retained.runs));
        let runs = runs.chain(layout.groups.iter().map(|group| &group.filter));
        let indexes = layout.partitions().iter().flat_map(|partition| &partition.catalog.indexes);
        let indexes = indexes.chain(layout.levels.iter().map(|level| &level.index));
        let tables = runs.map(|run| &run.table).chain(indexes.map(|index| &index.table));
        let list = |Partition { span, runs, catalog, .. }: &Partition| SavedPartition {
            span: span.clone(),
            runs: runs.iter().map(|run| run.id()).filter(|id| id.1 != MISSING_BLOCK).collect(),
            progress: catalog.progress.clone(),
            recent: catalog.recent.clone(),
            indexes: catalog.indexes.iter().map(|it| (it.table.id(), it.root_block)).collect(),
        };
        let list_retained = |retained: &Arc<Retained>| SavedRetained {
            span: retained.span.clone(),
            runs: retained.runs.iter().map(|run| run.id()).collect(),
            awaited: retained.awaited(),
        };
        Self {
            hash_seed,
            states: states.iter().map(|(range, state)| (*range, state.to_vec())).collect(),
            tables: tables.map(|table| (table.id(), table.bytes)).collect(),
            partitions: layout.partitions().iter().map(list).collect(),
            retained: layout.retained.iter().map(list_retained).collect(),
            levels: layout.levels.iter().map(Level::save).collect(),
            groups: layout.groups.iter().map(Group::save).collect(),
            extents: layout
                .runs()
                .into_iter()
                .map(|(id, run)| (id, run.extent().clone()))
                .collect(),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        wire::encode(&(self, &self.levels, &self.extents, &self.groups))
    }

    pub fn decode(mut bytes: &[u8]) -> Result<Self> {
        let manifest: Self = wire::take(&mut bytes)?;
        let levels = if bytes.is_empty() { Vec::new() } else { wire::take(&mut bytes)? };
        let extents = if bytes.is_empty() { Vec::new() } else { wire::take(&mut bytes)? };
        let groups = if bytes.is_empty() { Vec::new() } else { wire::decode(bytes)? };
        Ok(Self { levels, extents, groups, ..manifest })
    }

    /// Opens the runs and indexes that it names.
    pub fn open(self, store: &Arc<Tables>) -> Result<(Layout, BTreeMap<RangeId, Bytes>)> {
        let tables = self.tables.into_iter().map(|(id, bytes)| (id, store.open(id, bytes)));
        let (tables, (mut runs, mut indexes)) = (BTreeMap::from_iter(tables), Default::default());
        let partitions = self.partitions.into_iter().map(|saved| {
            let SavedPartition { span, progress, recent, .. } = saved;
            let mut runs = open_each(&saved.runs, &tables, &mut runs, Run::recover)?;
            let indexes = open_each(&saved.indexes, &tables, &mut indexes, IdIndex::recover)?;
            // Every read meets the newest run, so one stands in for each lost index. It is not saved.
            let lost = indexes.iter().filter(|index| index.is_lost);
            runs.extend(lost.map(|index| Run::lost(Arc::clone(&index.table), MISSING_BLOCK)));
            Ok(Partition {
                span,
                runs,
                first_batch: 0,
                catalog: Catalog { progress, recent, indexes },
            })
        });
        let mut layout = Layout::of(partitions.collect::<Result<_>>()?);
        for (id, extent) in self.extents {
            runs.get(&id).inspect(|run| run.recall_extent(extent));
        }
        for saved in self.retained {
            let runs = open_each(&saved.runs, &tables, &mut runs, Run::recover)?;
            layout.retained.push(Arc::new(Retained::new(saved.span, runs, saved.awaited, store)));
        }
        for SavedLevel { index, runs } in self.levels {
            let index = open_each(&[index], &tables, &mut indexes, IdIndex::recover)?.pop();
            layout.levels.extend(index.filter(|it| !it.is_lost).map(|it| Level::new(it, runs)));
        }
        for SavedLevel { index, runs: own } in self.groups {
            let filter = open_each(&[index], &tables, &mut runs, Run::recover)?.pop();
            layout.groups.extend(filter.filter(|it| !it.is_lost()).map(|it| Group::new(it, own)));
        }
        layout.link_levels();
        layout.link_groups();
        Ok((layout, self.states.into_iter().map(|(range, it)| (range, it.into())).collect()))
    }
}

/// Opens runs or indexes. Partitions that list the same one share it.
fn open_each<T>(
    ids: &[(u64, u32)],
    tables: &BTreeMap<u64, Arc<Table>>,
    opened: &mut BTreeMap<(u64, u32), Arc<T>>,
    open: fn(Arc<Table>, u32) -> Result<Arc<T>>,
) -> Result<Vec<Arc<T>>> {
    let shared = |id @ &(table, root): &(u64, u32)| {
        if !opened.contains_key(id) {
            let unknown = || Error::UnknownFormat("the manifest names an unknown table".into());
            opened.insert(*id, open(Arc::clone(tables.get(&table).ok_or_else(unknown)?), root)?);
        }
        Ok(Arc::clone(&opened[id]))
    };
    ids.iter().map(shared).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Manifest>("engine-manifest");
    }
}
