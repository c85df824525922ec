//! Archived history that has been cleared, and stays on the disk until its files are verified.
//!
//! A snapshot or a merge puts another engine's data in the place of this one's, and a move drops it.
//! The other engine may have evicted history that this one still has, and the file may have been
//! damaged since. So a clear follows the rule of an [eviction](super::eviction): no history goes
//! until its file has just been found whole. The clear itself waits for nothing. Its runs leave the
//! partitions at once, and are *retained* for the [scrub](super::scrub) alone.
//!
//! # Left out
//!
//! History that a replica has when it is removed, if it has not heard of that history's file.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tally_types::{Span, Timestamp, testhooks::reached};

use super::{
    catalog::Catalog,
    compaction::{self, Input},
    cursor::{Merge, Wanted},
    layout::{Layout, Partition},
    run::{Kind, Run},
    table::Tables,
    view::View,
};
use crate::{ArchiveFile, Result, Slice};

/// What a span held just before it was cleared.
pub struct Cleared {
    span: Span,
    catalog: Catalog,
    /// Oldest first. The last may be batches of the write buffer.
    runs: Vec<Arc<Run>>,
}

impl Cleared {
    /// Takes what is about to be cleared.
    pub fn all_in(view: &View, span: &Span) -> Vec<Self> {
        let lasting = view.layout.within(span).filter(|(partition, _)| !partition.is_collected());
        let cleared = lasting.map(|(partition, span)| {
            let runs = view.history_runs(partition, None).into_iter().rev().collect();
            Self { span, catalog: partition.catalog.clone(), runs }
        });
        cleared.collect()
    }

    /// Retains what may be the last copy of some file's history, now that `layout` has replaced it.
    /// A replica that was behind hears of some of those files only from its replacement.
    pub fn retain(&self, layout: &Layout, tables: &Arc<Tables>) -> Result<Option<Retained>> {
        let mut known = self.catalog.clone();
        for (partition, part) in layout.within(&self.span) {
            known.recent.extend(partition.catalog.files(&part).cloned());
        }
        let newest = self.runs.iter().map(|run| run.summary.newest).max().unwrap_or_default();
        let is_at_stake =
            |file: &&Arc<ArchiveFile>| file.slice.after < newest && !self.is_replaced(file, layout);
        let files = known.held_files(&self.span).filter(is_at_stake);
        let files: BTreeMap<_, _> = files.map(|file| (file.id, Arc::clone(file))).collect();
        let Some(through) = files.values().map(|file| file.slice.through).max() else {
            return Ok(None);
        };
        let old_enough = self.runs.iter().filter(|run| run.summary.oldest <= through).cloned();
        let (batches, mut runs): (Vec<_>, Vec<_>) = old_enough.partition(|it| it.table.id() == 0);
        if !batches.is_empty() {
            let span = self.span.clone();
            let input = Input { span, runs: batches, is_oldest: false, checkpoint: None };
            let mut table = tables.create();
            let (root, _) = compaction::merge(&[input], Kind::History, tables.options, &mut table)?;
            runs.push(Run::open(table.finish()?, root)?);
        }
        reached("cleared history retained");
        Ok(Some(Retained::new(self.span.clone(), runs, files.into_values(), tables)))
    }

    /// Whether `layout` has all of a file's history in this span, with none of it evicted.
    fn is_replaced(&self, file: &ArchiveFile, layout: &Layout) -> bool {
        let Slice { span, after, through } = &file.slice;
        let has_all = |(partition, part): (&Partition, Span)| {
            let progress = &partition.catalog.progress;
            progress.evicted_through <= *after
                && progress.archived.pieces(&part).iter().all(|(_, archived)| archived >= through)
        };
        span.within(&self.span).is_none_or(|span| layout.within(&span).all(has_all))
    }
}

/// Runs that no query reads. A flush drops them once they wait for no file.
pub struct Retained {
    pub span: Span,
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
    /// The files that are still to be verified, by id.
    files: Mutex<BTreeMap<u64, Arc<ArchiveFile>>>,
    tables: Arc<Tables>,
}

impl Retained {
    pub fn new(
        span: Span,
        runs: Vec<Arc<Run>>,
        files: impl IntoIterator<Item = Arc<ArchiveFile>>,
        tables: &Arc<Tables>,
    ) -> Self {
        let files = Mutex::new(files.into_iter().map(|file| (file.id, file)).collect());
        Self { span, runs, files, tables: Arc::clone(tables) }
    }

    pub fn files(&self) -> Vec<Arc<ArchiveFile>> {
        self.files.lock().values().cloned().collect()
    }

    pub fn is_needed(&self) -> bool {
        !self.files.lock().is_empty()
    }

    /// Stops waiting for a file.
    pub fn release(&self, file: &ArchiveFile) {
        self.files.lock().remove(&file.id);
    }

    /// Whether the runs have any of a file's history. If not, they stop waiting for it.
    pub fn has_history_of(&self, file: &ArchiveFile) -> Result<bool> {
        self.check(file, file.slice.after.next(), |merge| Ok(merge.peek().is_some()))
    }

    /// Whether all can be read that a file is made from. If not, they stop waiting for it.
    fn is_sound_for(&self, file: &ArchiveFile) -> Result<bool> {
        let from =
            if file.checkpoint_pages > 0 { Timestamp::ZERO } else { file.slice.after.next() };
        self.check(file, from, |mut merge| {
            while merge.peek().is_some() {
                merge.advance()?;
            }
            Ok(true)
        })
    }

    fn check(
        &self,
        file: &ArchiveFile,
        from: Timestamp,
        holds: impl FnOnce(Merge) -> Result<bool>,
    ) -> Result<bool> {
        let runs: Vec<_> = self.runs.iter().rev().cloned().collect();
        let wanted = Wanted { from, through: file.slice.through, ..Wanted::ALL };
        let span = file.slice.span.within(&self.span).expect("it waits only for files of its span");
        let holds = match Merge::open(&runs, &span, wanted).and_then(holds) {
            Err(error) if error.is_damage() => {
                // The replica that has this span now is not the one that is damaged.
                self.tables.damage.forget(&self.span);
                false
            }
            result => result?,
        };
        if !holds {
            self.release(file);
        }
        Ok(holds)
    }
}

impl View {
    /// This view, in which the partitions also have the runs that are retained for a file.
    pub fn with_retained(&self, file: &ArchiveFile) -> Result<Self> {
        let mut view = self.clone();
        for retained in &self.layout.retained {
            let is_waiting = retained.files.lock().contains_key(&file.id);
            if !is_waiting || !retained.is_sound_for(file)? {
                continue;
            }
            for (partition, part) in Arc::clone(&view.layout).within(&retained.span) {
                let own = partition.runs.iter().filter(|run| !run.is_checkpoint());
                let runs: Vec<_> = retained.runs.iter().chain(own).cloned().collect();
                Arc::make_mut(&mut view.layout)
                    .clear(&part, partition.first_batch, |_| runs.clone());
            }
        }
        Ok(view)
    }
}
