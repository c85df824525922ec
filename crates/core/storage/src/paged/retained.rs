//! Archived history that has been cleared, and stays on the disk until its files are verified.
//!
//! A snapshot or a merge puts another engine's data in the place of this one's, and a move drops it.
//! The other engine may have evicted history that this one still has, and the file may have been
//! damaged since. So a clear follows the rule of an [eviction](super::eviction): no history goes
//! until its file has just been found whole. The clear itself waits for nothing. Its runs leave the
//! partitions at once, and are *retained* for the [scrub](super::scrub) alone.
//!
//! A replica that was behind has not heard of every file. A replacement brings the list with it. If
//! there is none, the runs are retained until the node has asked whoever has the span now, which is
//! an [`Inquiry`]. History that is in no file by then is still on all of that range's replicas.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tally_types::{Span, Timestamp, testhooks::reached};

use super::{
    catalog::Catalog,
    compaction,
    cursor::{Merge, Wanted},
    layout::{Layout, Partition},
    run::Run,
    table::Tables,
    view::View,
};
use crate::{ArchiveFile, Inquiry, Result, Slice};

/// What a span held just before it was cleared.
pub struct Cleared {
    span: Span,
    catalog: Catalog,
    /// Oldest first. The last may be batches of the write buffer.
    runs: Vec<Arc<Run>>,
    /// The newest moment in all that is cleared with it. A file's checkpoint has older rows too.
    newest: Timestamp,
}

impl Cleared {
    /// Takes what is about to be cleared.
    pub fn all_in(view: &View, span: &Span) -> Vec<Self> {
        let lasting = view.layout.within(span).filter(|(partition, _)| !partition.is_collected());
        let cleared = lasting.map(|(partition, span)| {
            let runs = view.history_runs(partition, None).into_iter().rev().collect();
            Self { span, catalog: partition.catalog.clone(), runs, newest: Timestamp::ZERO }
        });
        let mut cleared: Vec<_> = cleared.collect();
        let runs = cleared.iter().flat_map(|it| &it.runs);
        let newest = runs.map(|run| run.summary.newest).max().unwrap_or_default();
        cleared.iter_mut().for_each(|it| it.newest = newest);
        cleared
    }

    /// Retains what may be the last copy of some file's history, now that `layout` has replaced it.
    /// A replica that was behind hears of some of those files only from its replacement.
    pub fn retain(&self, layout: &Layout, tables: &Arc<Tables>) -> Result<Option<Retained>> {
        let mut known = self.catalog.clone();
        for (partition, part) in layout.within(&self.span) {
            known.recent.extend(partition.catalog.files(&part).cloned());
        }
        let is_at_stake = |file: &&Arc<ArchiveFile>| {
            file.slice.after < self.newest && !self.is_replaced(file, layout)
        };
        let files = known.held_files(&self.span).filter(is_at_stake);
        let files: BTreeMap<_, _> = files.map(|file| (file.id, Arc::clone(file))).collect();
        let Some(through) = files.values().map(|file| file.slice.through).max() else {
            return Ok(None);
        };
        self.retain_through(through, Awaited { files, inquiry: None }, tables).map(Some)
    }

    /// Retains all of it until an inquiry is answered, unless the catalog says that it is all archived.
    pub fn retain_for_inquiry(&self, id: u64, tables: &Arc<Tables>) -> Result<Option<Retained>> {
        let archived = self.catalog.progress.archived.pieces(&self.span).into_iter();
        let after = archived.map(|(_, time)| time).min().unwrap_or_default();
        if self.newest <= after {
            return Ok(None);
        }
        let inquiry = Some(Inquiry { id, span: self.span.clone(), after });
        let awaited = Awaited { files: BTreeMap::new(), inquiry };
        self.retain_through(Timestamp::MAX, awaited, tables).map(Some)
    }

    fn retain_through(
        &self,
        through: Timestamp,
        awaited: Awaited,
        tables: &Arc<Tables>,
    ) -> Result<Retained> {
        let old_enough = self.runs.iter().filter(|run| run.summary.oldest <= through).cloned();
        let (mut batches, mut runs): (Vec<_>, Vec<_>) = old_enough.partition(|it| it.is_batch());
        if !batches.is_empty() {
            batches.reverse();
            runs.push(compaction::pack([(&self.span, batches)], tables, |_, _| ())?.0);
        }
        reached("cleared history retained");
        Ok(Retained::new(self.span.clone(), runs, awaited, tables))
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

/// What retained runs wait for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Awaited {
    /// The files that are still to be verified, by id.
    files: BTreeMap<u64, Arc<ArchiveFile>>,
    /// The part of the span whose files are not all known.
    inquiry: Option<Inquiry>,
}

/// Runs that no query reads. A flush drops them once they wait for nothing.
pub struct Retained {
    pub span: Span,
    /// Oldest first.
    pub runs: Vec<Arc<Run>>,
    awaited: Mutex<Awaited>,
    tables: Arc<Tables>,
}

impl Retained {
    pub fn new(span: Span, runs: Vec<Arc<Run>>, awaited: Awaited, tables: &Arc<Tables>) -> Self {
        Self { span, runs, awaited: Mutex::new(awaited), tables: Arc::clone(tables) }
    }

    pub fn awaited(&self) -> Awaited {
        self.awaited.lock().clone()
    }

    pub fn files(&self) -> Vec<Arc<ArchiveFile>> {
        self.awaited.lock().files.values().cloned().collect()
    }

    pub fn inquiry(&self) -> Option<Inquiry> {
        self.awaited.lock().inquiry.clone()
    }

    pub fn awaits(&self, file: &ArchiveFile) -> bool {
        self.awaited.lock().files.contains_key(&file.id)
    }

    pub fn is_needed(&self) -> bool {
        let awaited = self.awaited.lock();
        !awaited.files.is_empty() || awaited.inquiry.is_some()
    }

    /// Takes the files that a range has named, in answer to the start of an inquiry.
    pub fn hear(&self, answered: &Inquiry, named: &[Arc<ArchiveFile>]) {
        let Awaited { files, inquiry } = &mut *self.awaited.lock();
        let Some(open) = inquiry.as_mut().filter(|it| it.id == answered.id) else { return };
        if open.span.start == answered.span.start {
            let here = named.iter().filter(|file| file.slice.span.overlaps(&self.span));
            files.extend(here.map(|file| (file.id, Arc::clone(file))));
            open.span.start = answered.span.end.clone();
            inquiry.take_if(|rest| rest.span.start >= rest.span.end);
        }
    }

    /// Stops waiting for a file.
    pub fn release(&self, file: &ArchiveFile) {
        self.awaited.lock().files.remove(&file.id);
    }

    /// Whether the runs have any of a file's history. If they cannot be read, they stop waiting for it.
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
        match Merge::open(&runs, &span, wanted).and_then(holds) {
            Err(error) if error.is_damage() => {
                // The replica that has this span now is not the one that is damaged.
                self.tables.damage.forget(&self.span);
                self.release(file);
                Ok(false)
            }
            result => result,
        }
    }
}

impl View {
    /// This view, in which the partitions also have the runs that are retained for a file.
    pub fn with_retained(&self, file: &ArchiveFile) -> Result<Self> {
        let mut view = self.clone();
        for retained in &self.layout.retained {
            if !retained.awaits(file) || !retained.is_sound_for(file)? {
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
