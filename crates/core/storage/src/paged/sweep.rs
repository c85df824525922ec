//! Chooses what to evict from the [cache](super::resident) of filters, page indexes and heads.
//!
//! What was used longest ago goes first, and among equals what belongs to the oldest run. Every commit
//! needs the newest runs' filters, and only a statement needs an old one's.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use tally_types::testhooks::reached;

use super::{
    id_index::IdIndex,
    layout::Layout,
    resident::{Memory, Usage},
    run::Run,
};

/// Filters of ids are resized in this many steps, so that few look-ups lack one meanwhile.
pub const RESIZE_STEPS: usize = 16;

type RunCopies = BTreeMap<(u64, u32), Arc<Run>>;

/// Copies of runs and indexes that keep less in memory, by the ids of both.
pub struct Sweep {
    runs: RunCopies,
    indexes: BTreeMap<u64, Arc<IdIndex>>,
}

impl Sweep {
    /// `None` if nothing needs to be evicted.
    pub fn of(layout: &Layout, memory: &Memory) -> Option<Self> {
        let groups = layout.groups.iter().map(|group| &group.filter);
        let runs = layout.runs().into_values().chain(groups).collect::<Vec<_>>();
        let archived = layout.partitions().iter().flat_map(|it| &it.catalog.indexes);
        let indexes = archived.chain(layout.levels.iter().map(|level| &level.index));
        let indexes = BTreeMap::from_iter(indexes.map(|index| (index.table.id(), index)));
        if memory.has_flushed.swap(false, Relaxed) {
            runs.iter().for_each(|run| run.grow_older());
            indexes.values().for_each(|index| index.grow_older());
        }
        let indexes = sweep_indexes(&indexes, memory);
        let present =
            layout.partitions().iter().flat_map(|it| it.open_epoch().iter().chain(it.checkpoint()));
        let present = BTreeSet::from_iter(present.map(|run| run.id()));
        let mut copies =
            without_heads(runs.iter().copied().filter(|run| !present.contains(&run.id())));
        // The memory of those heads is free only once this sweep has taken effect.
        if copies.is_empty() {
            copies = sweep_runs(runs, memory);
        }
        Self::unless_empty(copies, indexes)
    }

    /// Evicts all heads.
    pub fn of_heads(layout: &Layout) -> Option<Self> {
        Self::unless_empty(without_heads(layout.runs().into_values()), BTreeMap::new())
    }

    fn unless_empty(runs: RunCopies, indexes: BTreeMap<u64, Arc<IdIndex>>) -> Option<Self> {
        (!runs.is_empty() || !indexes.is_empty()).then_some(Self { runs, indexes })
    }

    pub fn evicts_id_filters(&self) -> bool {
        !self.indexes.is_empty()
    }

    pub fn apply_to(&self, layout: &mut Layout) {
        let swap = |index: &mut Arc<IdIndex>| {
            if let Some(copy) = self.indexes.get(&index.table.id()) {
                *index = Arc::clone(copy);
            }
        };
        layout.levels.iter_mut().for_each(|level| swap(&mut level.index));
        let swap_run = |run: &mut Arc<Run>| {
            if let Some(copy) = self.runs.get(&run.id()) {
                *run = Arc::clone(copy);
            }
        };
        layout.groups.iter_mut().for_each(|group| swap_run(&mut group.filter));
        for partition in layout.partitions_mut() {
            partition.catalog.indexes.iter_mut().for_each(swap);
            partition.runs.iter_mut().for_each(swap_run);
        }
    }
}

fn without_heads<'a>(runs: impl Iterator<Item = &'a Arc<Run>>) -> RunCopies {
    let copy = |run: &Arc<Run>| (run.id(), Arc::new(run.copy_without(false, |_| false)));
    runs.filter(|run| run.has_heads()).map(copy).collect()
}

/// Leaves some room, for what is wanted before the next sweep.
fn low_water(max_bytes: usize) -> usize {
    max_bytes / 8 * 7
}

/// Evicts some of the filters that have the wrong size, and if memory is short, all that are not in use.
fn sweep_indexes(
    indexes: &BTreeMap<u64, &Arc<IdIndex>>,
    memory: &Memory,
) -> BTreeMap<u64, Arc<IdIndex>> {
    let in_use = indexes.values().map(|index| {
        let ids = index.filters().filter(|(filter, _)| filter.is_in_use()).map(|(_, ids)| ids);
        (index.table.bytes, ids.sum())
    });
    memory.resize_for(&Vec::from_iter(in_use));
    let is_short = memory.id_filters.bytes() > low_water(memory.max_id_filter_bytes())
        || memory.others.bytes() > low_water(memory.max_other_bytes());
    let (sizing, mut resized, mut copies) = (memory.sizing(), 0, BTreeMap::new());
    for (id, index) in indexes {
        let is_unwanted = |filter: Usage, ids: usize| {
            let bytes = sizing.filter_bytes(index.table.bytes, ids);
            let is_misfit = filter.bytes > bytes || filter.bytes < bytes / 4 * 3;
            filter.bytes > 0 && if filter.is_in_use() { is_misfit } else { is_short }
        };
        if !index.filters().any(|(filter, ids)| is_unwanted(filter, ids)) {
            continue;
        }
        reached("filters of ids evicted");
        let copy = index.copy_without(|filter, ids| {
            if !filter.is_in_use() || !is_unwanted(filter, ids) {
                return is_unwanted(filter, ids);
            }
            let has_turn = resized <= memory.max_id_filter_bytes() / RESIZE_STEPS;
            resized += filter.bytes;
            has_turn
        });
        copies.insert(*id, Arc::new(copy));
    }
    copies
}

fn sweep_runs(mut runs: Vec<&Arc<Run>>, memory: &Memory) -> RunCopies {
    let (bytes, max_bytes) = (memory.others.bytes(), memory.max_other_bytes());
    // What is not in use may fill only a quarter, or it would leave no room for heads.
    let slots = runs.iter().flat_map(|run| run.slots());
    let idle: usize = slots.filter(|slot| !slot.is_in_use()).map(|slot| slot.bytes).sum();
    let idle_excess = bytes.saturating_sub(max_bytes / 4).min(idle);
    let mut excess = bytes.saturating_sub(low_water(max_bytes)).max(idle_excess);
    if excess == 0 {
        return BTreeMap::new();
    }
    // A group has no entries, and each commit needs it.
    runs.sort_by_key(|run| (run.summary.oldest > run.summary.newest, run.summary.newest));
    let mut groups = BTreeMap::<_, usize>::new();
    for (place, run) in runs.iter().enumerate() {
        for slot in run.slots().filter(|slot| slot.bytes > 0) {
            *groups.entry((Reverse(slot.age), place)).or_default() += slot.bytes;
        }
    }
    // A run loses all that is older than some age, and so many bytes of that age.
    let mut losses = BTreeMap::new();
    for ((Reverse(age), place), bytes) in groups {
        if excess > 0 {
            losses.insert(place, (age, bytes.min(excess)));
            excess = excess.saturating_sub(bytes);
        }
    }
    let copy = |(place, (age, mut bytes)): (usize, (u8, usize))| {
        reached("filters of a run evicted");
        let copy = runs[place].copy_without(true, |slot| {
            let is_taken = slot.age == age && bytes > 0;
            if is_taken {
                bytes = bytes.saturating_sub(slot.bytes);
            }
            is_taken || slot.age > age
        });
        (copy.id(), Arc::new(copy))
    };
    losses.into_iter().map(copy).collect()
}
