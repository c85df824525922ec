//! Moving a span between engines, for a replica's snapshot or a merge.
//!
//! A chunk is a header, one long page, and a checksum. The entries come in order of position,
//! whatever runs the sender has them in. The first chunk's header says when the sender's epochs
//! ended, and the receiver of a large span sorts the entries into the same epochs again. So a
//! replica that was repaired reads its past as cheaply as the others do.
//!
//! What has been evicted is not fetched back. Instead, the last chunks carry the span's
//! [catalog](super::catalog).

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{Key, Position, Span, Timestamp, is_collected, testhooks::reached, wire};

use super::{
    catalog::{CatalogPart, CatalogWriter, ImportedCatalog},
    cursor::Wanted,
    overlap::PartialPage,
    page::{Entry, PageReader, PageWriter},
    run::{Kind, Run, RunWriter},
    scan::Flow,
    table::{TableWriter, Tables},
    view::View,
};
use crate::{Answer, Error, Result, Supplement, chunk};

const CHUNK_FORMAT: u8 = 2;

#[derive(Serialize, Deserialize)]
struct Header {
    format: u8,
    is_last: bool,
    /// The newest timestamp of each sealed epoch, in rising order. Only the first chunk has them.
    epoch_ends: Vec<Timestamp>,
    catalog: Option<CatalogPart>,
}

/// Where an export goes on.
#[derive(Serialize, Deserialize)]
enum Resume {
    Entries(Position),
    /// With the catalog's ids from this fingerprint on. Zero is the start of the catalog.
    Catalog(u128),
    /// With what another engine could read of a gap.
    Completing(Box<PartialPage>),
}

/// A chunk whose checksum and format are right.
pub struct Chunk {
    header: Header,
    page: Bytes,
    bytes: usize,
}

impl Chunk {
    /// `None` if its checksum is wrong.
    pub fn open(chunk: &Bytes) -> Result<Option<Self>> {
        let Some(mut contents) = chunk::verify_checksum(chunk) else { return Ok(None) };
        let header = wire::take::<Header>(&mut contents)?;
        if header.format != CHUNK_FORMAT {
            return Err(Error::UnknownFormat(format!("a chunk is of format {}", header.format)));
        }
        Ok(Some(Self { header, page: chunk.slice_ref(contents), bytes: chunk.len() }))
    }

    pub fn catalog(&self) -> Option<&CatalogPart> {
        self.header.catalog.as_ref()
    }

    pub fn for_each(&self, mut take: impl FnMut(&[u8], Entry) -> Result<()>) -> Result<()> {
        PageReader::default().read_all(self.page.clone(), |key, entry| match entry {
            Entry::Forgotten { .. } => {
                Err(Error::UnknownFormat("a chunk holds a tombstone".into()))
            }
            entry => take(key, entry),
        })
    }
}

impl View {
    pub fn export(
        &self,
        span: &Span,
        resume: Option<&[u8]>,
        max_bytes: usize,
        tables: &Arc<Tables>,
    ) -> Result<Answer> {
        let (resume, epoch_ends) = match resume {
            Some(resume) => (wire::decode(resume)?, Vec::new()),
            None => (Resume::Entries(span.start.clone()), self.epoch_ends(span)),
        };
        let mut page = PageWriter::default();
        let after_entries = |next: Option<Position>| {
            let catalog = self.layout.has_archived(span).then_some(Resume::Catalog(0));
            next.map(Resume::Entries).or(catalog)
        };
        let (next, catalog) = match resume {
            Resume::Entries(start) => {
                let rest = Span { start, end: span.end.clone() };
                let (mut last_key, mut last_at) = (Vec::new(), None);
                let walked = self.walk(&rest, Wanted::ALL, |key, entry, _| {
                    if page.bytes() >= max_bytes.max(1) {
                        return Flow::Break(());
                    }
                    last_at = Some(entry.at());
                    key.clone_into(&mut last_key);
                    page.add(key, entry);
                    Flow::Continue(())
                });
                let next = match (walked, last_at) {
                    // The next chunk fails, and another engine may be able to give that one.
                    (Err(error), Some(at)) if error.is_damage() => Some(just_after(&last_key, at)),
                    (walked, _) => walked?,
                };
                (after_entries(next), None)
            }
            Resume::Completing(partial) => {
                let end;
                (page, end) = self.complete(*partial, max_bytes)?;
                (after_entries(Some(end).filter(|end| *end < span.end)), None)
            }
            Resume::Catalog(from) => {
                let (part, next) = self.export_catalog(span, from, max_bytes, tables)?;
                (next.map(Resume::Catalog), Some(part))
            }
        };
        let header = Header { format: CHUNK_FORMAT, is_last: next.is_none(), epoch_ends, catalog };
        Ok(chunk_of(&header, page, next))
    }

    /// Answers [`Query::Supplement`](crate::Query::Supplement).
    pub fn supplement(
        &self,
        span: &Span,
        part: &Supplement,
        max_bytes: usize,
        tables: &Arc<Tables>,
    ) -> Result<Answer> {
        let (Supplement::Gap(resume) | Supplement::Catalog(resume)) = part;
        let from = match (part, resume.as_deref().map(wire::decode).transpose()?) {
            (Supplement::Gap(_), None) => return self.fill_gap(span, None, max_bytes, tables),
            (Supplement::Gap(_), Some(Resume::Entries(start))) => {
                return self.fill_gap(span, Some(start), max_bytes, tables);
            }
            (Supplement::Catalog(_), None) => 0,
            (Supplement::Catalog(_), Some(Resume::Catalog(from))) => from,
            _ => return Ok(Answer::Failed),
        };
        let (part, next) = self.export_catalog(span, from, max_bytes, tables)?;
        let (epoch_ends, catalog) = (Vec::new(), Some(part));
        let header = Header { format: CHUNK_FORMAT, is_last: false, epoch_ends, catalog };
        Ok(chunk_of(&header, PageWriter::default(), next.map(Resume::Catalog)))
    }

    /// If this engine cannot read the gap either, the chunk is empty, and the other is asked to resume
    /// by [completing](super::overlap) what it could read.
    fn fill_gap(
        &self,
        span: &Span,
        start: Option<Position>,
        max_bytes: usize,
        tables: &Arc<Tables>,
    ) -> Result<Answer> {
        let resume = start.clone().map(|start| wire::encode(&Resume::Entries(start)));
        let error = match self.export(span, resume.as_deref(), max_bytes, tables) {
            Err(error) if error.is_damage() => error,
            result => return result,
        };
        let rest = Span { start: start.unwrap_or(span.start.clone()), end: span.end.clone() };
        let partial = self.partial_page(&rest, max_bytes)?.ok_or(error)?;
        let epoch_ends = if resume.is_none() { self.epoch_ends(span) } else { Vec::new() };
        let header = Header { format: CHUNK_FORMAT, is_last: false, epoch_ends, catalog: None };
        Ok(chunk_of(&header, PageWriter::default(), Some(Resume::Completing(partial.into()))))
    }

    /// No other engine has the same ids, so damage to them is made good from the archive.
    fn export_catalog(
        &self,
        span: &Span,
        from: u128,
        max_bytes: usize,
        tables: &Arc<Tables>,
    ) -> Result<(CatalogPart, Option<u128>)> {
        let export = || CatalogPart::export(&self.layout, span, from, max_bytes);
        match export() {
            Err(error) if error.is_damage() => {
                tables.damage.note(&error, &span.start);
                self.rebuild_damaged_ids(span, tables)?;
                export()
            }
            result => result,
        }
    }

    /// When the epochs ended, in whichever of the span's partitions has the most.
    fn epoch_ends(&self, span: &Span) -> Vec<Timestamp> {
        let ends = self.layout.within(span).map(|(partition, _)| {
            let checkpoints = partition.runs.iter().filter(|run| run.is_checkpoint());
            checkpoints.map(|run| run.summary.newest).collect::<Vec<_>>()
        });
        let mut ends = ends.max_by_key(Vec::len).unwrap_or_default();
        ends.sort_unstable();
        ends.dedup();
        ends
    }
}

fn chunk_of(header: &Header, mut page: PageWriter, next: Option<Resume>) -> Answer {
    let chunk = chunk::with_checksum([&wire::encode(header), &*page.finish()].concat());
    Answer::Chunk { chunk, resume: next.map(|next| wire::encode(&next).into()) }
}

pub fn just_after(key: &[u8], at: Timestamp) -> Position {
    match at {
        Timestamp::ZERO => Position::of(Key::concat(&[key, &[0]])),
        at => Position { key: Key::new(key), at: at.previous() },
    }
}

/// A snapshot that waits to be installed.
pub enum Area {
    /// Its chunks, while they are few enough to go through the write buffer.
    Small(Vec<Chunk>),
    Writing(Box<Epochs>),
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
    /// Adds a chunk. Returns false if it came after the last.
    pub fn add(&mut self, chunk: Chunk, tables: &Arc<Tables>) -> Result<bool> {
        let is_last = chunk.header.is_last;
        match self {
            Self::Written(_) => return Ok(false),
            Self::Writing(epochs) => epochs.add(&chunk)?,
            Self::Small(chunks) => {
                chunks.push(chunk);
                let bytes: usize = chunks.iter().map(|chunk| chunk.bytes).sum();
                if bytes > tables.options.small_snapshot_bytes {
                    reached("snapshot staged in the store");
                    let mut epochs = Epochs::new(&chunks[0].header.epoch_ends, tables);
                    chunks.iter().try_for_each(|chunk| epochs.add(chunk))?;
                    *self = Self::Writing(Box::new(epochs));
                }
            }
        }
        // Finishing takes a sync, which the thread that installs the snapshot should be spared.
        if is_last {
            *self = std::mem::take(self).finish()?;
        }
        Ok(true)
    }

    /// Makes sure that it is not `Writing`.
    pub fn finish(self) -> Result<Self> {
        match self {
            Self::Writing(epochs) => Ok(Self::Written(epochs.finish()?.into())),
            done => Ok(done),
        }
    }
}

/// Writes the runs and checkpoints of all of a snapshot's epochs at once.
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
}

impl Epochs {
    fn new(ends: &[Timestamp], tables: &Arc<Tables>) -> Self {
        let writer = |kind| RunWriter::new(kind, tables.options);
        Self {
            table: tables.create(),
            ends: ends.to_vec(),
            histories: (0..=ends.len()).map(|_| writer(Kind::History)).collect(),
            checkpoints: ends.iter().map(|_| writer(Kind::Checkpoint)).collect(),
            collected: writer(Kind::History),
            catalog: CatalogWriter::new(tables),
            row: None,
        }
    }

    fn add(&mut self, chunk: &Chunk) -> Result<()> {
        self.catalog.add(chunk.catalog())?;
        chunk.for_each(|key, entry| {
            if is_collected(key) {
                return self.collected.add(key, entry, &mut self.table);
            }
            let epoch = self.ends.partition_point(|end| *end < entry.time());
            self.histories[epoch].add(key, entry, &mut self.table)?;
            let Entry::Version(version) = entry else { return Ok(()) };
            self.row.take_if(|(row, _)| **row != *key);
            let (_, lacking) = self.row.get_or_insert_with(|| (Key::new(key), self.ends.len()));
            // Versions come newest first, so each is the row's state from its own epoch on, until
            // the epoch of the version before.
            let head = Entry::head(version.written, version.row);
            for checkpoint in self.checkpoints.iter_mut().take(*lacking).skip(epoch) {
                checkpoint.add(key, head, &mut self.table)?;
            }
            *lacking = epoch.min(*lacking);
            Ok(())
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Header>("chunk-header");
        tally_specimens::sent::<Resume>("snapshot-resume");
    }
}
