//! Moving a span between engines, for a replica's snapshot or a merge.
//!
//! A chunk is a header, one long page, and a checksum. The entries come in order of position,
//! whatever runs the sender has them in. The first chunk's header says when the sender's epochs
//! ended, and the receiver of a large span sorts the entries into the same epochs again. So a
//! replica that was repaired reads its past as cheaply as the others do.
//!
//! What has been evicted is not fetched back. Instead, the last chunks carry the span's
//! [catalog](super::catalog).
//!
//! A large span is divided into *parts*, whose chunks several threads export and [stage](super::area) at
//! once. Each part has a first and a last chunk, and the last part has the catalog.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tally_types::{Key, Position, Span, Timestamp, wire};

use super::{
    catalog::CatalogPart,
    cursor::{Merge, Wanted},
    overlap::PartialPage,
    page::{PageReader, PageWriter},
    table::Tables,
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
    /// With the rest of one part.
    Part {
        rest: Span,
        is_first: bool,
    },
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

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_last(&self) -> bool {
        self.header.is_last
    }

    pub fn epoch_ends(&self) -> &[Timestamp] {
        &self.header.epoch_ends
    }

    pub fn for_each(&self, mut take: impl FnMut(&PageReader) -> Result<()>) -> Result<()> {
        let mut entry = PageReader::default();
        entry.open(self.page.clone());
        while entry.advance()? {
            if entry.is_forgotten() {
                return Err(Error::UnknownFormat("a chunk holds a tombstone".into()));
            }
            entry.unpack_key();
            take(&entry)?;
        }
        Ok(())
    }
}

impl View {
    /// Answers [`Query::Divide`](crate::Query::Divide), by halving the largest part again and again.
    pub fn divide(&self, span: &Span) -> Result<Answer> {
        let mut parts = vec![(span.clone(), self.measure(span)?)];
        while parts.len() < self.options.snapshot_parts {
            let largest =
                (0..parts.len()).max_by_key(|&it| parts[it].1.bytes).expect("there is one");
            let (Span { start, end }, size) = parts[largest].clone();
            let is_large = size.bytes > self.options.undivided_bytes;
            let Some(middle) = size.middle.filter(|it| is_large && start < *it && *it < end) else {
                break;
            };
            let [left, right] = [Span { start, end: middle.clone() }, Span { start: middle, end }];
            let sizes = [self.measure(&left)?, self.measure(&right)?];
            parts.splice(largest..=largest, [left, right].into_iter().zip(sizes));
        }
        let start_of = |(rest, _)| wire::encode(&Resume::Part { rest, is_first: true }).into();
        Ok(Answer::Parts(parts.into_iter().map(start_of).collect()))
    }

    pub fn export(
        &self,
        span: &Span,
        resume: Option<&[u8]>,
        max_bytes: usize,
        tables: &Arc<Tables>,
    ) -> Result<Answer> {
        let (resume, is_first) = match resume.map(wire::decode).transpose()? {
            Some(resume @ Resume::Part { is_first, .. }) => (resume, is_first),
            Some(resume) => (resume, false),
            None => (Resume::Entries(span.start.clone()), true),
        };
        let epoch_ends = if is_first { self.epoch_ends(span) } else { Vec::new() };
        let mut page = PageWriter::default();
        let after_entries = |next: Option<Position>| {
            let catalog = self.layout.has_archived(span).then_some(Resume::Catalog(0));
            next.map(Resume::Entries).or(catalog)
        };
        let (next, catalog) = match resume {
            Resume::Entries(start) => {
                let rest = Span { start, end: span.end.clone() };
                (after_entries(self.fill_page(&mut page, &rest, max_bytes)?), None)
            }
            Resume::Part { rest, .. } => match self.fill_page(&mut page, &rest, max_bytes)? {
                Some(start) => {
                    (Some(Resume::Part { rest: Span { start, ..rest }, is_first: false }), None)
                }
                None => (after_entries(None).filter(|_| rest.end == span.end), None),
            },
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

    /// Copies about `max_bytes` of a span's entries to `page`. Returns where the rest begin, if any are left.
    fn fill_page(
        &self,
        page: &mut PageWriter,
        span: &Span,
        max_bytes: usize,
    ) -> Result<Option<Position>> {
        let (mut last_key, mut last_at) = (Vec::new(), None);
        let mut copy = || -> Result<_> {
            for (partition, part) in self.layout.within(span) {
                let runs = self.history_runs(partition, None);
                let mut merge = Merge::open(&runs, &part, Wanted::ALL)?;
                while let Some(entry) = merge.skip_forgotten()?.peek() {
                    if page.bytes() >= max_bytes.max(1) {
                        return Ok(Some(Position { key: Key::new(entry.key()), at: entry.at() }));
                    }
                    last_at = Some(entry.at());
                    entry.key().clone_into(&mut last_key);
                    page.add_packed(&entry.packed());
                    merge.advance()?;
                }
            }
            Ok(None)
        };
        match (copy(), last_at) {
            // The next chunk fails, and another engine may be able to give that one.
            (Err(error), Some(at)) if error.is_damage() => Ok(Some(just_after(&last_key, at))),
            (copied, _) => copied,
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::stored::<Header>("chunk-header");
        tally_specimens::sent::<Resume>("snapshot-resume");
    }
}
