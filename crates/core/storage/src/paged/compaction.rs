//! Compaction: which runs to rewrite, and the rewriting.
//!
//! There are six reasons to, and each bounds something:
//!
//! | Work | When | What it bounds |
//! |---|---|---|
//! | [Evict](super::eviction) | The archive has half of an old run | The space of history |
//! | Seal an epoch | The open epoch is several times as large as a checkpoint | What a read of any moment goes through |
//! | Merge a tier | Many runs of like size have piled up | The number of runs |
//! | Purge | Tombstones hide a third of the collected rows | The space of garbage |
//! | Reclaim | A third of a table has been cleared or rewritten | The space of ranges that left |
//! | [Level](super::levels) ids | Look-ups of new ids probe many sealed epochs | The time and memory for those |
//!
//! A busy node flushes runs that are large enough as they are, so it seals an epoch by writing only the checkpoint, and
//! its history is written once. Small runs are merged, in tiers and again at the seal. A sealed epoch is never merged,
//! so the work for each byte does not grow with the history.

use std::{collections::BTreeMap, sync::Arc};

use tally_types::{Span, Timestamp, testhooks::reached};

use super::{
    Options,
    batch_merge::BatchMerge,
    cursor::{Merge, Wanted},
    eviction::Eviction,
    key_codec::PackedKey,
    layout::{Layout, Partition},
    levels::{self, Level},
    run::{Kind, Run, RunWriter},
    scrub::Verified,
    table::{TableWriter, Tables},
};
use crate::Result;

/// A tier of large runs is this many times as long as others. Only an epoch of very many rows has so many.
const LARGE_TIER_FACTOR: usize = 3;

/// Consecutive runs of one partition, oldest first, which are to be merged.
struct Input {
    span: Span,
    runs: Vec<Arc<Run>>,
    /// Whether the partition has no older run, in which a tombstone could hide something.
    is_oldest: bool,
    /// The checkpoint just before the runs, if they are to be sealed and there is one.
    checkpoint: Option<Arc<Run>>,
}

impl Input {
    fn new(partition: &Partition, runs: &[Arc<Run>]) -> Self {
        let is_oldest = Arc::ptr_eq(&runs[0], &partition.runs[0]);
        Self { span: partition.span.clone(), runs: runs.to_vec(), is_oldest, checkpoint: None }
    }

    fn newest_first(&self) -> Vec<Arc<Run>> {
        self.runs.iter().rev().cloned().collect()
    }
}

/// Inputs that are worked on together, in order of their spans.
struct Task {
    inputs: Vec<Input>,
    /// Whether one run takes the place of their runs. If not, those stay.
    merges: bool,
    /// Whether a checkpoint follows.
    seals: bool,
}

impl Task {
    fn merge(inputs: impl IntoIterator<Item = Input>) -> Self {
        Self { inputs: inputs.into_iter().collect(), merges: true, seals: false }
    }

    /// The size of the runs that it merges, each counted once and whole.
    fn merged_bytes(&self) -> u64 {
        let runs = self.inputs.iter().filter(|_| self.merges).flat_map(|input| &input.runs);
        BTreeMap::from_iter(runs.map(|run| (run.id(), run.bytes()))).values().sum()
    }
}

/// Work that has been done in the store, and is still to take effect.
#[derive(Default)]
pub struct Compaction {
    /// Each input, and the runs that take its place.
    replacements: Vec<(Input, Vec<Arc<Run>>)>,
    evictions: Vec<Eviction>,
    levels: Option<Vec<Level>>,
}

impl Compaction {
    /// Evicts archived history, if that is due.
    pub(super) fn evict(
        durable: &Layout,
        verified: &Verified,
        tables: &Arc<Tables>,
    ) -> Result<Option<Self>> {
        let evictions = Eviction::run(durable, verified, tables)?;
        Ok((!evictions.is_empty()).then_some(Self { evictions, ..Self::default() }))
    }

    /// Merges ids into a level, or drops one, if that is due.
    pub(super) fn level(
        durable: &Layout,
        current: &Layout,
        tables: &Arc<Tables>,
    ) -> Result<Option<Self>> {
        let levels = levels::next_levels(durable, current, tables)?;
        Ok(levels.is_some().then(|| Self { levels, ..Self::default() }))
    }

    /// Does the most pressing other work, if any is due.
    pub(super) fn run(layout: &Layout, tables: &Arc<Tables>) -> Result<Option<Self>> {
        let Some(tasks) = plan(layout, &tables.options, tables.store.room()) else {
            return Ok(None);
        };
        let (mut table, mut written) = (tables.create(), Vec::new());
        for task in tasks {
            let kind = task.inputs[0].runs[0].summary.kind;
            let mut roots = Vec::new();
            if task.merges {
                roots.push(merge(&task.inputs, kind, tables.options, &mut table)?);
            }
            if task.seals {
                roots.push(checkpoint(&task.inputs, tables.options, &mut table)?);
            }
            written.push((task, roots));
        }
        let (table, mut replacements) = (table.finish()?, Vec::new());
        for (task, roots) in written {
            let runs = roots.into_iter().map(|root| Run::open(Arc::clone(&table), root));
            let runs = runs.collect::<Result<Vec<_>>>()?;
            for input in task.inputs {
                let kept = if task.merges { &[][..] } else { &input.runs };
                let runs = [kept, &runs].concat();
                replacements.push((input, runs));
            }
        }
        Ok(Some(Self { replacements, ..Self::default() }))
    }

    /// Takes effect wherever its inputs have not been cleared meanwhile.
    pub(super) fn apply_to(&self, layout: &mut Layout) {
        for (input, runs) in &self.replacements {
            layout.replace(&input.span, &input.runs, runs);
        }
        self.evictions.iter().for_each(|eviction| eviction.apply_to(layout));
        if let Some(levels) = &self.levels {
            layout.levels.clone_from(levels);
        }
    }
}

/// Stores one run with what some batches, newest first, have of each span. Also returns the spans of which
/// they had anything. `note_record` is given the key of each record, in order, with its rank and its hash.
pub fn pack<'a>(
    inputs: impl IntoIterator<Item = (&'a Span, Vec<Arc<Run>>)>,
    tables: &Arc<Tables>,
    mut note_record: impl FnMut(PackedKey<&[u8]>, (u128, u64)),
) -> Result<(Arc<Run>, Vec<Span>)> {
    let (mut table, mut run) = (tables.create(), RunWriter::new(Kind::History, tables.options));
    let mut used = Vec::new();
    if tables.memory.has_room_for_new_heads(0) {
        run.make_heads();
    }
    for (span, batches) in inputs {
        let mut merge = BatchMerge::open(batches.iter().map(|it| &**it), span, Wanted::ALL);
        used.extend(merge.fill().then(|| span.clone()));
        while merge.fill() {
            while let Some((entry, id)) = merge.next_in_slice() {
                if let Some(id) = id {
                    note_record(entry.key, id);
                }
                run.add_known(&entry, id, &mut table)?;
            }
        }
    }
    let (root, heads) = run.finish_with_heads(&mut table)?;
    let run = Run::open(table.finish()?, root)?;
    run.keep_heads(heads);
    Ok((run, used))
}

/// Writes one run with all the inputs' entries, and returns its root block.
fn merge(inputs: &[Input], kind: Kind, options: Options, table: &mut TableWriter) -> Result<u32> {
    let mut run = RunWriter::new(kind, options);
    for input in inputs {
        let runs = input.newest_first();
        let mut merge = Merge::open(&runs, &input.span, Wanted::ALL)?;
        while let Some(entry) = merge.peek() {
            if !(input.is_oldest && entry.is_forgotten()) {
                run.add_packed(&entry.packed(), table)?;
            }
            merge.advance()?;
        }
    }
    run.finish(table)
}

/// Writes each row's newest version, and returns the run's root block.
fn checkpoint(inputs: &[Input], options: Options, table: &mut TableWriter) -> Result<u32> {
    let mut run = RunWriter::new(Kind::Checkpoint, options);
    for input in inputs {
        let mut runs = input.newest_first();
        runs.extend(input.checkpoint.clone());
        let mut merge = Merge::open(&runs, &input.span, Wanted::heads_at(Timestamp::MAX))?;
        while let Some(newest) = merge.peek() {
            run.add_packed(&newest.packed().head(), table)?;
            merge.skip_row()?;
        }
    }
    run.finish(table)
}

/// How much of each run some partitions use, to the nearest section.
struct Usage<'a>(BTreeMap<(u64, u32), (&'a Arc<Run>, u64)>);

impl<'a> Usage<'a> {
    fn of(
        partitions: impl IntoIterator<Item = &'a Partition>,
        runs: impl Fn(&'a Partition) -> &'a [Arc<Run>],
    ) -> Self {
        let (mut used, mut counted_through) = (BTreeMap::new(), BTreeMap::new());
        for partition in partitions {
            for run in runs(partition) {
                let sections = run.sections.overlapping(&partition.span);
                let counted = counted_through.insert(run.id(), sections.end).unwrap_or(0);
                let uncounted = &run.sections.items[sections.start.max(counted)..sections.end];
                let bytes = &mut used.entry(run.id()).or_insert((run, 0)).1;
                *bytes += uncounted.iter().map(|section| section.bytes).sum::<u64>();
            }
        }
        Self(used)
    }

    fn bytes(&self) -> u64 {
        self.0.values().map(|(_, bytes)| bytes).sum()
    }
}

/// The most pressing work that would write no more than there is `room` for.
fn plan(layout: &Layout, options: &Options, room: u64) -> Option<Vec<Task>> {
    let fits = |task: &Task| task.merged_bytes() <= room;
    let open = layout.partitions().iter().filter(|it| !it.open_epoch().is_empty());
    let (collected, lasting): (Vec<_>, Vec<_>) = open.partition(|it| it.is_collected());
    let task = (seal(&lasting, options).filter(fits))
        .or_else(|| purge(&collected, options).filter(fits))
        .or_else(|| merge_tier(&lasting, options).filter(fits))
        .or_else(|| merge_tier(&collected, options).filter(fits));
    task.map(|task| vec![task]).or_else(|| reclaim(layout, options, room))
}

fn seal(partitions: &[&Partition], options: &Options) -> Option<Task> {
    let open = Usage::of(partitions.iter().copied(), Partition::open_epoch);
    let checkpoints = Usage::of(partitions.iter().copied(), |partition| {
        partition.checkpoint().map(std::slice::from_ref).unwrap_or_default()
    });
    if open.bytes() < options.min_epoch_bytes.max(checkpoints.bytes() * options.epoch_ratio) {
        return None;
    }
    reached("epoch sealed");
    let input = |partition: &&Partition| Input {
        checkpoint: partition.checkpoint().cloned(),
        ..Input::new(partition, partition.open_epoch())
    };
    let runs = partitions.iter().map(|it| it.open_epoch().len()).max().unwrap_or_default();
    let merges = open.bytes() < runs as u64 * options.large_run_bytes;
    if !merges {
        reached("epoch sealed as it stands");
    }
    Some(Task { inputs: partitions.iter().map(input).collect(), merges, seals: true })
}

fn purge(partitions: &[&Partition], options: &Options) -> Option<Task> {
    let usage = Usage::of(partitions.iter().copied(), Partition::open_epoch);
    let forgotten: u64 = usage.0.values().map(|(run, _)| run.summary.forgotten_bytes).sum();
    if forgotten < options.slack_bytes.max(usage.bytes() / 3) {
        return None;
    }
    reached("tombstones purged");
    let inputs = partitions.iter().map(|partition| Input::new(partition, &partition.runs));
    Some(Task::merge(inputs))
}

/// Size-tiered compaction. A tier is a partition's newest runs, as far back as each is at most
/// twice as large as all those after it together.
fn merge_tier(partitions: &[&Partition], options: &Options) -> Option<Task> {
    let usage = Usage::of(partitions.iter().copied(), Partition::open_epoch);
    let tier = partitions.iter().find_map(|partition| {
        let (runs, mut newer) = (partition.open_epoch(), None::<u64>);
        let fits = |run: &&Arc<Run>| {
            let bytes = usage.0[&run.id()].1;
            let fits = newer.is_none_or(|newer| bytes <= options.slack_bytes.max(2 * newer));
            newer = Some(newer.unwrap_or(0) + bytes);
            fits
        };
        let tier = &runs[runs.len() - runs.iter().rev().take_while(fits).count()..];
        let bytes: u64 = tier.iter().map(|run| usage.0[&run.id()].1).sum();
        let is_large = bytes >= tier.len() as u64 * options.large_run_bytes;
        let factor = if is_large && !partition.is_collected() { LARGE_TIER_FACTOR } else { 1 };
        (tier.len() >= factor * options.tier_runs).then_some(tier)
    })?;
    reached("tier merged");
    // The other partitions go along, or they would keep the old tables alive.
    let inputs = partitions.iter().filter_map(|partition| {
        let runs = partition.open_epoch();
        let first = runs.iter().position(|run| tier.iter().any(|it| Arc::ptr_eq(it, run)))?;
        Some(Input::new(partition, &runs[first..]))
    });
    Some(Task::merge(inputs))
}

/// Copies what is still used of one table, run by run.
fn reclaim(layout: &Layout, options: &Options, room: u64) -> Option<Vec<Task>> {
    let usage = Usage::of(layout.partitions(), |partition| &partition.runs);
    let runs: Vec<_> = usage.0.into_values().collect();
    let wasteful = runs.chunk_by(|a, b| a.0.table.id() == b.0.table.id()).find(|runs| {
        let (all, used) = (runs[0].0.table.bytes, runs.iter().map(|it| it.1).sum::<u64>());
        all - used >= options.slack_bytes.max(all / 3) && used <= room
    })?;
    reached("table reclaimed");
    let task = |(run, _): &(&Arc<Run>, u64)| {
        let users = layout.partitions().iter();
        let users = users.filter(|partition| partition.runs.iter().any(|it| Arc::ptr_eq(it, run)));
        let inputs = users.map(|partition| Input::new(partition, std::slice::from_ref(run)));
        Task::merge(inputs)
    };
    Some(wasteful.iter().map(task).collect())
}
