//! Whether an id has a record.
//!
//! A random id must pass the filter of every run or [group](super::groups) that no [level](super::levels) stands for,
//! and each probe misses the cache. A tenure asks about several ids at once, all of one range. So each run is searched once for all of them, and
//! many probes are under way together.

use std::sync::Arc;

use smallvec::SmallVec;
use tally_types::{Key, Record, Timestamp, rank, testhooks::reached};

use super::{
    filter::Filter,
    groups::Group,
    key_codec::name,
    layout::Partition,
    run::Run,
    view::{View, record_in},
};
use crate::Result;

/// A filter is read about this many probes after it was prefetched.
const PROBES_UNDER_WAY: usize = 32;

/// One of the keys that are asked about.
struct Asked<'a> {
    key: &'a Key,
    rank: u128,
    /// The rank of its id.
    id: u128,
    hash: u64,
    filters_probed: usize,
}

impl View {
    /// For each key, true only if there is no record there, by what is in memory. It gives up rather
    /// than probe very many filters.
    pub fn surely_lacks_records(&self, keys: &[Key]) -> Vec<bool> {
        let hashes: SmallVec<[_; 32]> = keys.iter().map(|key| self.options.hash(key)).collect();
        let mut lacks = vec![true; keys.len()];
        self.buffers.iter().for_each(|buffer| buffer.keep_surely_lacked(&hashes, &mut lacks));
        let mut first = 0;
        while let Some(key) = keys.get(first) {
            let partition = self.layout.find(key, Timestamp::MAX);
            let is_there =
                |key: &&Key| std::ptr::eq(partition, self.layout.find(key, Timestamp::MAX));
            let there = first..first + 1 + keys[first + 1..].iter().take_while(is_there).count();
            let asked = there.clone().map(|index| {
                let (key, hash) = (&keys[index], hashes[index]);
                Asked { key, rank: key.rank(), id: rank(name(key)), hash, filters_probed: 0 }
            });
            first = there.end;
            self.keep_lacked_in(
                partition,
                &mut SmallVec::<[_; 32]>::from_iter(asked),
                &mut lacks[there],
            );
        }
        lacks
    }

    /// Clears the place in `lacks` of each key of which a partition may have a record, in the store or the archive.
    fn keep_lacked_in(&self, partition: &Partition, asked: &mut [Asked], lacks: &mut [bool]) {
        let ranks = || asked.iter().map(|it| it.rank);
        let ranks = ranks().min().unwrap_or_default()..=ranks().max().unwrap_or_default();
        let lowest_id = asked.iter().map(|it| it.id).min().unwrap_or_default();
        let mut probes = SmallVec::<[(usize, u64, &Filter); 4 * PROBES_UNDER_WAY]>::new();
        let finish = |(index, hash, filter): (usize, u64, &Filter), lacks: &mut [bool]| {
            lacks[index] &= !filter.may_contain(hash);
        };
        for (run, is_sealed) in
            self.probed_runs(partition).filter(|it| lowest_id <= it.0.summary.highest_id)
        {
            let (near, mut probed) = (run.sections.near(&ranks), 0);
            for (index, it) in asked.iter_mut().enumerate() {
                let section = run.sections.last_through(near.clone(), it.key, it.rank);
                let Some(section) = section.filter(|section| section.may_have_id(it.id)) else {
                    continue;
                };
                (probed, it.filters_probed) = (probed + 1, it.filters_probed + 1);
                match section.resident_filter() {
                    Some(filter) if it.filters_probed <= self.options.quick_filters => {
                        filter.prefetch(it.hash);
                        probes.push((index, it.hash, filter));
                    }
                    _ => lacks[index] = false,
                }
            }
            run.count_probes(if is_sealed { probed } else { 0 }, &self.options);
            if probes.len() >= 3 * PROBES_UNDER_WAY {
                probes.drain(..probes.len() - PROBES_UNDER_WAY).for_each(|it| finish(it, lacks));
            }
        }
        probes.into_iter().for_each(|it| finish(it, lacks));
        let levels = self.layout.levels.iter().map(|level| &level.index);
        for index in levels.chain(&partition.catalog.indexes) {
            for (it, lacks) in asked.iter().zip(&mut *lacks) {
                *lacks = *lacks && index.surely_lacks(it.key);
            }
        }
    }

    /// The runs with history that no level stands for, newest first, each with whether it is sealed.
    #[inline]
    fn loose_runs<'a>(
        &self,
        partition: &'a Partition,
    ) -> impl Iterator<Item = (&'a Arc<Run>, bool)> {
        let mut is_sealed = false;
        partition.runs.iter().rev().filter_map(move |run| {
            is_sealed |= run.is_checkpoint();
            let is_covered = run.is_checkpoint() || (is_sealed && self.layout.has_level_for(run));
            (!is_covered).then_some((run, is_sealed))
        })
    }

    /// The same, but a group's filter takes the place of its runs.
    #[inline]
    fn probed_runs<'a>(
        &'a self,
        partition: &'a Partition,
    ) -> impl Iterator<Item = (&'a Arc<Run>, bool)> {
        let mut last = None::<&Arc<Run>>;
        self.loose_runs(partition).filter_map(move |(run, is_sealed)| {
            let run = self.layout.probed_for(run);
            last.replace(run).is_none_or(|last| !Arc::ptr_eq(last, run)).then_some((run, is_sealed))
        })
    }

    fn record_in_group(
        &self,
        partition: &Partition,
        group: &Group,
        key: &Key,
        hash: u64,
    ) -> Result<Option<Record>> {
        for (run, _) in self.loose_runs(partition) {
            if Arc::ptr_eq(self.layout.probed_for(run), &group.filter)
                && let Some(section) = run.section_for_record(key)
                && run.may_have_once(section, hash)?
                && let Some(record) = record_in(run, key)?
            {
                reached("record found through a group");
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Looks for a record. Nearly always there is none, and the filters say so.
    pub fn record(&self, key: &Key) -> Result<Option<Record>> {
        let (partition, hash) = (self.layout.find(key, Timestamp::MAX), self.options.hash(key));
        for batch in self.batches(partition, Some(hash)) {
            if let Some(record) = record_in(&batch, key)? {
                return Ok(Some(record));
            }
        }
        // All the sections are found before any filter is read, so that the cache misses overlap.
        let sections = self.probed_runs(partition).filter_map(|(run, is_sealed)| {
            let section = run.section_for_record(key)?;
            run.count_probes(is_sealed.into(), &self.options);
            section.resident_filter().inspect(|filter| filter.prefetch(hash));
            Some((run, section))
        });
        for (run, section) in SmallVec::<[_; 64]>::from_iter(sections) {
            let found = match self.layout.groups.iter().find(|it| Arc::ptr_eq(&it.filter, run)) {
                Some(group) if group.may_have(key, hash)? => {
                    self.record_in_group(partition, group, key, hash)?
                }
                None if run.may_have(section, hash)? => record_in(run, key)?,
                _ => None,
            };
            if found.is_some() {
                reached("record found in a stored run");
                return Ok(found);
            }
        }
        for level in &self.layout.levels {
            if let Some(record) = level.record(partition, key)? {
                reached("record found through a level");
                return Ok(Some(record));
            }
        }
        self.archived_record(partition, key)
    }
}
