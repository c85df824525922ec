//! Which runs hold which keys, and the manifest that stores this.
//!
//! The key space is cut into *partitions*, each with its own list of runs. A run counts only within
//! the partitions that list it, like Pebble's virtual sstables. So clearing a span, or installing a
//! snapshot over it, changes lists and rewrites nothing. Partitions are not ranges: a range that
//! splits leaves them alone.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{COLLECTED_PREFIX, Position, RangeId, Span, Timestamp, is_collected};

use super::{
    run::{Begins, Index, Run},
    table::Tables,
};
use crate::{Error, Result};

/// A span of keys whose data lies in the same runs.
#[derive(Clone)]
pub struct Partition {
    pub span: Span,
    /// Its stored runs, oldest first.
    pub runs: Vec<Arc<Run>>,
    /// The first batch in the write buffer that counts here. Earlier ones were cleared.
    pub first_batch: u64,
}

impl Begins for Partition {
    fn first(&self) -> &Position {
        &self.span.start
    }
}

impl Partition {
    /// Whether its rows are garbage-collected. Such a partition has no checkpoints, and the others
    /// have no tombstones.
    pub fn is_collected(&self) -> bool {
        is_collected(&self.span.start.key)
    }

    /// The runs of its open epoch, which are those since its last checkpoint.
    pub fn open_epoch(&self) -> &[Arc<Run>] {
        self.runs.rsplit(|run| run.is_checkpoint()).next().unwrap_or_default()
    }

    /// Its last checkpoint.
    pub fn checkpoint(&self) -> Option<&Arc<Run>> {
        self.runs.iter().rfind(|run| run.is_checkpoint())
    }
}

/// All partitions, in order. They cover the key space.
#[derive(Clone)]
pub struct Layout(Index<Partition>);

impl Default for Layout {
    fn default() -> Self {
        let span = Span { start: Position::first(), end: Position::last() };
        let mut layout = Self::of(vec![Partition { span, runs: Vec::new(), first_batch: 0 }]);
        layout.clear(&Span::of_prefix(COLLECTED_PREFIX), 0, |_| Vec::new());
        layout
    }
}

impl Layout {
    fn of(partitions: Vec<Partition>) -> Self {
        Self(Index::new(partitions))
    }

    pub fn partitions(&self) -> &[Partition] {
        &self.0.items
    }

    /// The partitions, whose runs may be changed.
    pub fn partitions_mut(&mut self) -> &mut [Partition] {
        &mut self.0.items
    }

    /// The partition that holds `key` at the moment `at`.
    #[inline]
    pub fn find(&self, key: &[u8], at: Timestamp) -> &Partition {
        &self.0.items[self.0.count_through(key, at) - 1]
    }

    /// The partitions that overlap `span`, each with its part of `span`.
    pub fn within<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = (&'a Partition, Span)> {
        let partitions = self.0.items[self.0.overlapping(span)].iter();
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
            Partition { span, runs, first_batch }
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
        *self = Self::of(partitions);
    }

    /// Puts `new` in the place of the consecutive runs `old`, wherever in `span` those still are.
    pub fn replace(&mut self, span: &Span, old: &[Arc<Run>], new: &[Arc<Run>]) {
        let overlapping = self.0.overlapping(span);
        for Partition { span: part, runs, .. } in &mut self.0.items[overlapping] {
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
    states: Vec<(RangeId, Vec<u8>)>,
    /// The size of each table's pages, by the table's id.
    pub tables: BTreeMap<u64, u64>,
    /// Each partition's span, and the ids of its runs.
    partitions: Vec<(Span, Vec<(u64, u32)>)>,
}

impl Manifest {
    pub fn new(hash_seed: u64, layout: &Layout, states: &BTreeMap<RangeId, Bytes>) -> Self {
        let runs = layout.partitions().iter().flat_map(|partition| &partition.runs);
        let list = |it: &Partition| (it.span.clone(), it.runs.iter().map(|run| run.id()).collect());
        Self {
            hash_seed,
            states: states.iter().map(|(range, state)| (*range, state.to_vec())).collect(),
            tables: runs.map(|run| (run.table.id(), run.table.bytes)).collect(),
            partitions: layout.partitions().iter().map(list).collect(),
        }
    }

    /// Opens the runs that it names.
    pub fn open(self, store: &Arc<Tables>) -> Result<(Layout, BTreeMap<RangeId, Bytes>)> {
        let tables = self.tables.into_iter().map(|(id, bytes)| (id, store.open(id, bytes)));
        let (tables, mut opened) = (BTreeMap::from_iter(tables), BTreeMap::new());
        let mut open = |id @ (table, root)| {
            if let Some(run) = opened.get(&id) {
                return Ok(Arc::clone(run));
            }
            let unknown = || Error::Corrupt("the manifest has a run with no table".into());
            let run = Run::open(Arc::clone(tables.get(&table).ok_or_else(unknown)?), root)?;
            opened.insert(id, Arc::clone(&run));
            Ok(run)
        };
        let partitions = self.partitions.into_iter().map(|(span, runs)| {
            let runs = runs.into_iter().map(&mut open).collect::<Result<_>>()?;
            Ok(Partition { span, runs, first_batch: 0 })
        });
        let layout = Layout::of(partitions.collect::<Result<_>>()?);
        Ok((layout, self.states.into_iter().map(|(range, it)| (range, it.into())).collect()))
    }
}
