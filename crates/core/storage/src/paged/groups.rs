//! Groups of runs, each with one Bloom filter for all their ids.
//!
//! A busy node's runs are never merged, and a random id must pass the filter of each. So flushes also put their ids in
//! a larger filter, which is stored once it has those of about eight runs. That costs one insertion for each id, where a
//! [level](super::levels) has to read the runs again.
//!
//! ```text
//!  runs     ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭ ▭   ▭ ▭ ▭ ▭ ▭   ▭ ▭ ▭ ▭ ▭   ▭ ▭ ▭
//!  probed   └──────── level ───────┘  └─ group ┘  └─ group ┘  each by itself
//! ```
//!
//! The filter is cut by key into *shards*, so that a node needs only those of its leases in memory. They must be cut
//! before the ids are known, so they are cut by the last flush's. If the ids then fall very differently, the group is
//! given up. A group only repeats what its runs' own filters say, so it is also dropped if it is damaged.

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use tally_types::{Key, Position, testhooks::reached};

use super::{
    Options,
    filter::FilterWriter,
    key_codec::PackedKey,
    layout::Layout,
    levels::SavedLevel,
    resident::Charge,
    run::{Kind, Run, RunWriter},
    table::Tables,
};
use crate::Result;

/// More than a run's filter has, since a false positive costs a probe of each of the group's runs.
const BITS_PER_ID: usize = 24;
/// A shard has about a section's ids from each flush. A transfer takes about this much of a section.
const BYTES_PER_ID: usize = 64;

/// A filter of all the ids that some runs have.
#[derive(Clone)]
pub struct Group {
    /// A run with no pages, whose sections are the shards.
    pub filter: Arc<Run>,
    runs: Vec<(u64, u32)>,
    is_damaged: Arc<AtomicBool>,
}

impl Group {
    pub fn new(filter: Arc<Run>, runs: Vec<(u64, u32)>) -> Self {
        Self { filter, runs, is_damaged: Arc::default() }
    }

    /// Like a level's, its table is newer than its runs', so no later run gets the id of one.
    pub fn save(&self) -> SavedLevel {
        SavedLevel { index: self.filter.id(), runs: self.runs.clone() }
    }

    /// Whether any of its runs may have a record at `key`, which has this hash.
    pub fn may_have(&self, key: &[u8], hash: u64) -> Result<bool> {
        let Some(shard) = self.filter.section_for_record(key) else { return Ok(false) };
        match self.filter.may_have(shard, hash) {
            Err(error) if error.is_damage() => {
                reached("group of runs damaged");
                self.is_damaged.store(true, Relaxed);
                Ok(true)
            }
            read => read,
        }
    }
}

impl Layout {
    /// The one of its groups that has the run's ids, if any does.
    #[inline]
    pub fn group_of(&self, run: &Run) -> Option<&Group> {
        let table = Some(run.group.load(Relaxed)).filter(|table| *table != 0)?;
        let place = self.groups.binary_search_by_key(&table, |group| group.filter.table.id());
        place.ok().map(|place| &self.groups[place])
    }

    /// The run whose filter is probed for a run's ids: its group's, or else its own.
    #[inline]
    pub fn probed_for<'a>(&'a self, run: &'a Arc<Run>) -> &'a Arc<Run> {
        self.group_of(run).map_or(run, |group| &group.filter)
    }

    /// Tells each run which group has its ids, and drops the groups that no longer save a probe.
    ///
    /// No group stands for a lost run, so that a look-up of any id fails on it.
    pub fn link_groups(&mut self) {
        let mut groups = mem::take(&mut self.groups);
        if groups.is_empty() {
            return;
        }
        let runs = self.runs();
        groups.retain(|group| {
            let own = group.runs.iter().filter_map(|id| runs.get(id)).filter(|run| !run.is_lost());
            let linked = own.inspect(|run| run.group.store(group.filter.table.id(), Relaxed));
            linked.filter(|run| !self.has_level_for(run)).count() > 1
                && !group.is_damaged.load(Relaxed)
        });
        self.groups = groups;
    }

    /// Whether random ids are being looked up.
    fn is_probed_often(&self, options: &Options) -> bool {
        let runs = self.partitions().iter().flat_map(|partition| &partition.runs);
        runs.chain(self.groups.iter().map(|group| &group.filter))
            .any(|it| it.is_probed_often(options))
    }
}

/// What the flushes know of the next group.
#[derive(Default)]
pub struct Grouper {
    /// Empty unless a group is in the making.
    shards: Vec<Shard>,
    runs: Vec<(u64, u32)>,
    charge: Option<Charge>,
    /// The shard of the present flush's last id, how many ids that flush has had, and where they would cut shards.
    shard: usize,
    flushed_ids: usize,
    cuts: Vec<Key>,
}

struct Shard {
    first: Key,
    filter: FilterWriter,
    ids: usize,
    highest_id: u128,
}

/// How many ids a shard is to get from each flush.
#[inline]
fn ids_per_cut(options: &Options) -> usize {
    (options.section_pages * options.page_bytes).div_ceil(BYTES_PER_ID).next_power_of_two()
}

impl Grouper {
    pub fn begin_flush(&mut self) {
        (self.shard, self.flushed_ids) = (0, 0);
        self.cuts = vec![Key::default()];
    }

    /// Takes the key of the flush's next record, with its rank and its hash.
    #[inline(always)]
    pub fn add(&mut self, key: PackedKey<&[u8]>, (rank, hash): (u128, u64), options: &Options) {
        self.flushed_ids += 1;
        if self.flushed_ids.is_multiple_of(ids_per_cut(options)) {
            self.cuts.push(key.spell(Key::new));
        }
        let is_reached =
            |next: &Shard| next.first.rank() <= rank && key.spell(|key| *next.first <= *key);
        while self.shards.get(self.shard + 1).is_some_and(is_reached) {
            self.shard += 1;
        }
        if let Some(shard) = self.shards.get_mut(self.shard) {
            shard.filter.add(hash);
            shard.ids += 1;
            key.raise_to_name(rank, &mut shard.highest_id);
        }
    }

    /// Takes the run that the flush has made, all of whose records were added. Returns the group that it completes.
    pub fn end_flush(
        &mut self,
        run: &Run,
        layout: &Layout,
        tables: &Arc<Tables>,
    ) -> Result<Option<Group>> {
        let options = &tables.options;
        let (room, mut group) = (ids_per_cut(options) * options.group_runs, None);
        if !self.shards.is_empty() {
            self.runs.push(run.id());
            let (ids, all_room) =
                (self.shards.iter().map(|it| it.ids).sum::<usize>(), room * self.shards.len());
            let is_uneven = self.shards.iter().any(|shard| shard.ids > room / 2 * 3);
            let is_full = ids + self.flushed_ids > all_room / 8 * 9;
            if !(is_uneven || is_full || self.runs.len() >= 4 * options.group_runs) {
                return Ok(None);
            }
            let Self { shards, runs, cuts, .. } = mem::take(self);
            self.cuts = cuts;
            if is_uneven || ids < all_room / 4 {
                reached("group of runs given up");
            } else {
                group = Some(store(shards, runs, tables)?);
            }
        }
        // Small runs will be merged.
        if run.bytes() >= options.large_run_bytes
            && (group.is_some() || layout.is_probed_often(options))
        {
            let filter = || FilterWriter::new(room * BITS_PER_ID, options.filter_piece_bytes);
            let shard = |first| Shard { first, filter: filter(), ids: 0, highest_id: 0 };
            self.shards = self.cuts.drain(..).map(shard).collect();
            self.charge =
                Some(tables.memory.others.charge(self.shards.len() * room * BITS_PER_ID / 8));
        }
        Ok(group)
    }
}

fn store(shards: Vec<Shard>, runs: Vec<(u64, u32)>, tables: &Arc<Tables>) -> Result<Group> {
    reached("group of runs made");
    let (mut table, mut run) = (tables.create(), RunWriter::new(Kind::History, tables.options));
    for Shard { first, filter, highest_id, .. } in shards {
        run.add_section(Position::of(first), highest_id, filter.finish(), &mut table)?;
    }
    let root = run.finish(&mut table)?;
    Ok(Group::new(Run::open(table.finish()?, root)?, runs))
}
