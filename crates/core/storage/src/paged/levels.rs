//! Levels of ids, which keep the look-up of a random id from growing with the history.
//!
//! A new id must be in no run, and each run or [group](super::groups) has a filter of its own. So once look-ups go
//! through many of those, the ids of sealed runs are merged into an [`IdIndex`], called a *level*. Levels merge with each other, as in
//! a leveled LSM tree, so there are few. Each id has its run's newest timestamp, which tells where its record is.
//!
//! ```text
//!  runs     ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭   ▭ ▭ ▭    ▭ ▫ ▫ ▫
//!  probed   └──────── level ───────┘  └level┘  each by itself
//! ```
//!
//! A level only repeats what its runs say. A run that no level of the layout lists is probed by itself, so a
//! level that is damaged is simply dropped. Ids that are ordered by time need no filters, and get no levels.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use serde::{Deserialize, Serialize};
use tally_types::{Key, Record, testhooks::reached};

use super::{
    cursor::{Merge, Wanted},
    id_index::{IdIndex, IdIndexWriter, IdMerge, IdSorter, fingerprint},
    layout::{Layout, Partition},
    run::Run,
    table::Tables,
    view::record_in,
};
use crate::Result;

/// A new level takes in each older one that is at most this many times its size.
const LEVEL_RATIO: u64 = 3;
/// A level stops growing at this many of the smallest epochs. No other compaction runs during its merge.
const MAX_LEVEL_EPOCHS: u64 = 128;
/// The filters that look-ups probe for want of a level may take one part in this many of the memory that levels leave.
const LOOSE_FILTER_SHARE: usize = 2;

type Runs<'a> = BTreeMap<(u64, u32), &'a Arc<Run>>;

/// An index of all the ids that some sealed runs have, in the partitions that use those runs.
#[derive(Clone)]
pub struct Level {
    pub index: Arc<IdIndex>,
    runs: Vec<(u64, u32)>,
    is_damaged: Arc<AtomicBool>,
}

/// A [`Level`] or a [group](super::groups) in the manifest. Its table is newer than its runs', so no later run gets the id of one.
#[derive(Serialize, Deserialize)]
pub struct SavedLevel {
    pub index: (u64, u32),
    pub runs: Vec<(u64, u32)>,
}

impl Level {
    pub fn new(index: Arc<IdIndex>, runs: Vec<(u64, u32)>) -> Self {
        Self { index, runs, is_damaged: Arc::default() }
    }

    pub fn save(&self) -> SavedLevel {
        SavedLevel {
            index: (self.index.table.id(), self.index.root_block),
            runs: self.runs.clone(),
        }
    }

    /// Saves look-ups from making the filters for which memory has just been freed.
    pub fn make_missing_filters(&self) -> Result<()> {
        self.unless_damaged(self.index.make_missing_filters()).map(drop)
    }

    fn unless_damaged<T>(&self, read: Result<T>) -> Result<Option<T>> {
        match read {
            Err(error) if error.is_damage() => {
                reached("level of ids damaged");
                self.is_damaged.store(true, Relaxed);
                Ok(None)
            }
            read => read.map(Some),
        }
    }

    /// Looks for a record in those of a partition's runs that it stands for.
    pub fn record(&self, partition: &Partition, key: &Key) -> Result<Option<Record>> {
        let all = || partition.runs.iter().map(|run| run.summary.newest).collect();
        let moments = self.unless_damaged(self.index.moments_of(key))?.unwrap_or_else(all);
        let is_named =
            |run: &&Arc<Run>| moments.contains(&run.summary.newest) && !run.is_checkpoint();
        partition
            .runs
            .iter()
            .filter(is_named)
            .find_map(|run| record_in(run, key).transpose())
            .transpose()
    }

    /// A lost run has no timestamp by which its ids could lead to it, so no level stands for it.
    fn runs_among<'a>(&self, runs: &Runs<'a>) -> impl Iterator<Item = &'a Arc<Run>> {
        self.runs.iter().filter_map(|id| runs.get(id).copied()).filter(|run| !run.is_lost())
    }
}

impl Layout {
    /// Whether one of its levels has the run's ids.
    #[inline]
    pub fn has_level_for(&self, run: &Run) -> bool {
        let table = run.level.load(Relaxed);
        self.levels.iter().any(|level| level.index.table.id() == table)
    }

    /// Tells each run which level has its ids. Until then the run is probed by itself.
    pub fn link_levels(&self) {
        let runs = self.runs();
        for level in &self.levels {
            level
                .runs_among(&runs)
                .for_each(|run| run.level.store(level.index.table.id(), Relaxed));
        }
    }
}

/// The levels that should replace those of `durable`, if a change is due.
///
/// A run only ever loses partitions. So a level is whole in every later layout if it is made from the durable
/// one, and from runs that `current` uses nowhere else.
pub fn next_levels(
    durable: &Layout,
    current: &Layout,
    tables: &Arc<Tables>,
) -> Result<Option<Vec<Level>>> {
    let (all, mut levels) = (durable.runs(), durable.levels.clone());
    levels.retain(|it| {
        !it.is_damaged.load(Relaxed) && 2 * it.runs_among(&all).count() >= it.runs.len()
    });
    if levels.len() < durable.levels.len() {
        reached("level of ids dropped");
        return Ok(Some(levels));
    }
    let mut runs = loose_runs(durable, tables);
    runs.retain(|run| is_durable_throughout(run, durable, current));
    let probed = runs.iter().map(|run| durable.probed_for(run));
    let probed = BTreeMap::from_iter(probed.map(|run| (run.id(), run)));
    let filter_bytes: usize = probed.values().map(|run| run.resident_filter_bytes()).sum();
    let options = &tables.options;
    if probed.len() < options.loose_runs
        && filter_bytes <= tables.memory.max_other_bytes() / LOOSE_FILTER_SHARE
    {
        return Ok(None);
    }
    let in_use = Vec::from_iter(probed.values().flat_map(|run| run.spans_in_use()));
    runs.truncate(options.loose_runs);
    let mut inputs = vec![index_of(&runs, durable, tables)?];

    let bytes = |runs: &[&Arc<Run>]| runs.iter().map(|run| run.bytes()).sum::<u64>();
    let is_due = |older: u64, newer: u64| {
        older <= LEVEL_RATIO * newer && older + newer <= MAX_LEVEL_EPOCHS * options.min_epoch_bytes
    };
    while let Some(level) =
        levels.pop_if(|it| is_due(bytes(&Vec::from_iter(it.runs_among(&all))), bytes(&runs)))
    {
        reached("levels of ids merged");
        runs.extend(level.runs_among(&all));
        inputs.push(level.index);
    }
    let index = match merge(&inputs, &runs, tables) {
        Err(error) if error.is_damage() && levels.len() < durable.levels.len() => {
            return Ok(Some(levels));
        }
        merged => merged?,
    };
    reached("level of ids made");
    index.warm_up(&in_use)?;
    levels.push(Level::new(index, runs.iter().map(|run| run.id()).collect()));
    Ok(Some(levels))
}

/// The sealed runs that look-ups often probe, and that can be read whole.
fn loose_runs<'a>(layout: &'a Layout, tables: &Tables) -> Vec<&'a Arc<Run>> {
    let (mut runs, damage) = (layout.runs(), tables.damage.positions());
    for partition in layout.partitions() {
        let is_damaged =
            partition.has_lost_run() || damage.iter().any(|it| partition.span.contains(it));
        let unfit = if is_damaged { &partition.runs } else { partition.open_epoch() };
        unfit.iter().for_each(|run| _ = runs.remove(&run.id()));
    }
    let is_loose = |run: &&Arc<Run>| {
        layout.probed_for(run).is_probed_often(&tables.options) && !layout.has_level_for(run)
    };
    runs.into_values().filter(is_loose).collect()
}

/// An epoch may have been sealed in partitions that a snapshot or a clearing has made since the last flush.
fn is_durable_throughout(run: &Run, durable: &Layout, current: &Layout) -> bool {
    let mut users = current.partitions().iter().filter(|it| it.uses(run));
    users.all(|user| durable.within(&user.span).all(|(partition, _)| partition.uses(run)))
}

/// Of a record that several of the runs have, it has only the id in the newest. That run is evicted last.
fn index_of(runs: &[&Arc<Run>], layout: &Layout, tables: &Arc<Tables>) -> Result<Arc<IdIndex>> {
    let (mut ids, wanted) = (IdSorter::new(tables), Wanted { versions: false, ..Wanted::ALL });
    let chosen = BTreeSet::from_iter(runs.iter().map(|run| run.id()));
    for partition in layout.partitions() {
        let own = partition.runs.iter().rev().filter(|run| chosen.contains(&run.id()));
        let own = Vec::from_iter(own.cloned());
        let mut records = Merge::open(&own, &partition.span, wanted)?;
        while let Some((record, age)) = records.peek().zip(records.age()) {
            ids.add((fingerprint(record.key()), own[age].summary.newest))?;
            records.advance()?;
        }
    }
    let mut index = ids.finish()?;
    runs.iter().for_each(|run| index.cover([], run.summary.highest_id));
    index.finish()
}

/// One index with the ids that `inputs` have of `runs`. They may also have those of runs that are gone.
fn merge(
    inputs: &[Arc<IdIndex>],
    runs: &[&Arc<Run>],
    tables: &Arc<Tables>,
) -> Result<Arc<IdIndex>> {
    if let [only] = inputs {
        return Ok(Arc::clone(only));
    }
    let mut index = IdIndexWriter::new(tables);
    runs.iter().for_each(|run| index.cover([], run.summary.highest_id));
    let moments = BTreeSet::from_iter(runs.iter().map(|run| run.summary.newest));
    let mut ids = IdMerge::new(inputs.iter().map(|input| (&**input, 0..u128::MAX)));
    while let Some(id) = ids.next()? {
        if moments.contains(&id.1) {
            index.add(id)?;
        }
    }
    index.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Vec<SavedLevel>>("engine-levels");
    }
}
