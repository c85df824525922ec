//! Where a snapshot's chunks wait to be installed.
//!
//! A large snapshot is written to a table as it arrives. Each of its parts has writers of its own, so
//! that several threads can stage it. The parts follow each other in order of position, so in the end
//! their runs are joined just by listing their sections in turn.

use std::{mem, sync::Arc};

use parking_lot::Mutex;
use tally_types::{Key, Timestamp, is_collected, testhooks::reached};

use super::{
    catalog::{CatalogWriter, ImportedCatalog},
    page::Entry,
    run::{Kind, Run, RunWriter},
    snapshot::Chunk,
    table::{TableWriter, Tables},
};
use crate::{Error, Result, SnapshotPart};

/// A snapshot that waits to be installed.
pub enum Area {
    /// Its chunks, while they are few enough to go through the write buffer.
    Small(Vec<Chunk>),
    Writing {
        /// By number. A part is missing while a thread adds to it.
        parts: Vec<Option<Epochs>>,
    },
    Written(Box<Written>),
}

impl Default for Area {
    fn default() -> Self {
        Self::Small(Vec::new())
    }
}

/// A snapshot's runs, oldest first.
pub struct Written {
    pub lasting: Vec<Arc<Run>>,
    pub collected: Vec<Arc<Run>>,
    pub catalog: Option<ImportedCatalog>,
}

impl Area {
    /// Adds a chunk. Returns false if it came after its part's last, or there is no such part.
    pub fn add(
        area: &Mutex<Self>,
        part: SnapshotPart,
        chunk: Chunk,
        tables: &Arc<Tables>,
    ) -> Result<bool> {
        let (mut locked, mut chunks) = (area.lock(), vec![chunk]);
        if let Self::Small(earlier) = &mut *locked {
            earlier.append(&mut chunks);
            let bytes: usize = earlier.iter().map(Chunk::bytes).sum();
            if part == SnapshotPart::WHOLE && bytes <= tables.options.small_snapshot_bytes {
                return Ok(true);
            }
            reached("snapshot staged in the store");
            chunks = mem::take(earlier);
            let epochs = |table| Some(Epochs::new(chunks[0].epoch_ends(), table, tables));
            *locked =
                Self::Writing { parts: tables.create_shared(part.count).map(epochs).collect() };
        }
        let Some(mut epochs) = locked.part(part).and_then(|it| it.take_if(|it| !it.is_complete))
        else {
            return Ok(false);
        };
        drop(locked);
        chunks.iter().try_for_each(|chunk| epochs.add(chunk))?;

        let mut locked = area.lock();
        let Some(place) = locked.part(part) else { return Ok(false) };
        *place = Some(epochs);
        // Finishing takes a sync, which the thread that installs the snapshot should be spared.
        if locked.is_complete() {
            *locked = mem::take(&mut *locked).finish()?;
        }
        Ok(true)
    }

    /// Makes sure that it is not `Writing`.
    pub fn finish(self) -> Result<Self> {
        let Self::Writing { parts } = self else { return Ok(self) };
        let mut parts = parts.into_iter().map(|part| part.expect("no chunk is being staged"));
        let first = parts.next().expect("a snapshot has a part");
        Ok(Self::Written(parts.try_fold(first, Epochs::join)?.finish()?.into()))
    }

    fn part(&mut self, part: SnapshotPart) -> Option<&mut Option<Epochs>> {
        let Self::Writing { parts } = self else { return None };
        parts.get_mut(usize::from(part.number))
    }

    fn is_complete(&self) -> bool {
        let is_complete = |part: &Option<Epochs>| part.as_ref().is_some_and(|it| it.is_complete);
        matches!(self, Self::Writing { parts } if parts.iter().all(is_complete))
    }
}

/// Writes the runs and checkpoints of all epochs at once, for one part of a snapshot.
pub struct Epochs {
    table: TableWriter,
    ends: Vec<Timestamp>,
    /// One for each end, and one for the open epoch.
    histories: Vec<RunWriter>,
    checkpoints: Vec<RunWriter>,
    collected: RunWriter,
    catalog: CatalogWriter,
    /// The last row, and how many checkpoints, from the oldest, still lack a version of it.
    row: Option<(Key, usize)>,
    /// Whether the part's last chunk has been added.
    is_complete: bool,
}

impl Epochs {
    fn new(ends: &[Timestamp], table: TableWriter, tables: &Arc<Tables>) -> Self {
        let writer = |kind| RunWriter::new(kind, tables.options);
        Self {
            table,
            ends: ends.to_vec(),
            histories: (0..=ends.len()).map(|_| writer(Kind::History)).collect(),
            checkpoints: ends.iter().map(|_| writer(Kind::Checkpoint)).collect(),
            collected: writer(Kind::History),
            catalog: CatalogWriter::new(tables),
            row: None,
            is_complete: false,
        }
    }

    fn add(&mut self, chunk: &Chunk) -> Result<()> {
        self.catalog.add(chunk.catalog())?;
        chunk.for_each(|entry| {
            let key = entry.key();
            if is_collected(key) {
                return self.collected.add_packed(&entry.packed(), &mut self.table);
            }
            let epoch = self.ends.partition_point(|end| *end < entry.time());
            self.histories[epoch].add_packed(&entry.packed(), &mut self.table)?;
            if entry.is_record() || self.ends.is_empty() {
                return Ok(());
            }
            self.row.take_if(|(row, _)| **row != *key);
            let (_, lacking) = self.row.get_or_insert_with(|| (Key::new(key), self.ends.len()));
            // Versions come newest first, so each is the row's state from its own epoch on, until
            // the epoch of the version before.
            let head = Entry::head(entry.time(), entry.row());
            for checkpoint in self.checkpoints.iter_mut().take(*lacking).skip(epoch) {
                checkpoint.add(key, head, &mut self.table)?;
            }
            *lacking = epoch.min(*lacking);
            Ok(())
        })?;
        self.is_complete = chunk.is_last();
        Ok(())
    }

    /// Adds the next part. If the two share a row, a checkpoint may have a version of it from each,
    /// and readers take the newer.
    fn join(mut self, next: Self) -> Result<Self> {
        reached("parts of a snapshot joined");
        self.table.join(next.table)?;
        let own =
            self.histories.iter_mut().chain(&mut self.checkpoints).chain([&mut self.collected]);
        let others = next.histories.into_iter().chain(next.checkpoints).chain([next.collected]);
        for (run, rest) in own.zip(others) {
            run.join(rest, &mut self.table)?;
        }
        // The catalog comes with the last part.
        Ok(Self { catalog: next.catalog, ..self })
    }

    fn finish(self) -> Result<Written> {
        let Self { mut table, histories, checkpoints, collected, catalog, .. } = self;
        let (mut roots, mut checkpoints) = (Vec::new(), checkpoints.into_iter());
        for history in histories {
            for run in [history].into_iter().chain(checkpoints.next()) {
                roots.push(run.finish(&mut table)?);
            }
        }
        let collected = collected.finish(&mut table)?;
        let table = table.finish()?;
        let open = |roots: Vec<u32>| {
            let runs = roots.into_iter().map(|root| Run::open(Arc::clone(&table), root));
            let mut runs = runs.collect::<Result<Vec<_>>>()?;
            runs.retain(|run| run.is_checkpoint() || !run.sections.items.is_empty());
            Ok::<_, Error>(runs)
        };
        Ok(Written {
            lasting: open(roots)?,
            collected: open(vec![collected])?,
            catalog: catalog.finish()?,
        })
    }
}
