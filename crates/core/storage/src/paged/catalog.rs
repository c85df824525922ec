//! What a partition knows of the archive: which files have its history, and what it has evicted.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tally_types::{Span, Timestamp, testhooks::reached};

use super::{
    id_index::{IdEncoder, IdIndex, IdIndexWriter, IdMerge, Rebuilt, decode_ids, fingerprints_in},
    layout::Layout,
    table::Tables,
};
use crate::{ArchiveFile, Error, Frontier, Result, Slice};

/// How far a span's history has got on its way off the disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// All history up to here is in published files, as the range's log has said.
    pub archived: Frontier,
    /// What `archived` was at the last eviction. Only planning uses it.
    pub evicted: Frontier,
    /// The runs have nothing up to here, except each row's last version. It can lie below
    /// `evicted`, since an eviction leaves the newest runs alone.
    pub gone: Frontier,
    /// The runs lack nothing that happened after this, and have each row as it then stood. So a
    /// read of this moment, or of a later one, needs no archive.
    pub evicted_through: Timestamp,
}

impl Progress {
    /// Takes in what `other` says of `span`.
    pub fn raise_to(&mut self, other: &Self, span: &Span) {
        self.archived.raise_to(&other.archived, span);
        self.evicted.raise_to(&other.evicted, span);
        self.gone.raise_to(&other.gone, span);
        // This is not clipped. The version that stands in for a row's evicted ones may lie outside
        // the span, and readers count on its being no newer than this.
        self.evicted_through = self.evicted_through.max(other.evicted_through);
    }
}

/// A partition's part of the archive. Like runs, files and indexes count only within the partition.
#[derive(Clone, Default)]
pub struct Catalog {
    pub progress: Progress,
    /// The files since the last eviction. The manifest lists these, and the indexes list the rest.
    pub recent: Vec<Arc<ArchiveFile>>,
    /// Oldest first.
    pub indexes: Vec<Arc<IdIndex>>,
}

impl Catalog {
    /// The files that overlap `span`, in no order, and some perhaps twice.
    pub fn files<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Arc<ArchiveFile>> {
        let indexed = self.indexes.iter().flat_map(|index| index.files());
        indexed.chain(&self.recent).filter(|file| file.slice.span.overlaps(span))
    }

    /// Those of which the runs may still have some history.
    pub fn held_files<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = &'a Arc<ArchiveFile>> {
        let pieces = self.progress.gone.pieces(span);
        self.files(span).filter(move |file| {
            let Slice { span, through, .. } = &file.slice;
            pieces.iter().any(|(piece, gone)| gone < through && piece.overlaps(span))
        })
    }
}

impl Layout {
    /// Takes a [`Write::Archived`](crate::Write::Archived).
    pub fn note_archived(&mut self, slice: &Slice, file: Option<&Arc<ArchiveFile>>) {
        for (catalog, part) in self.catalogs_mut(&slice.span) {
            catalog.progress.archived.raise(&part, slice.through);
            catalog.recent.extend(file.cloned());
        }
    }

    /// The newest moment that is archived anywhere.
    pub fn archived_through(&self) -> Timestamp {
        let all = self.partitions().iter().map(|it| it.catalog.progress.archived.highest());
        all.max().unwrap_or_default()
    }

    /// Whether there is any catalog to go with `span`.
    pub fn has_archived(&self, span: &Span) -> bool {
        self.within(span).any(|(it, _)| it.catalog.progress.archived != Frontier::default())
    }
}

/// Some of a span's catalog, on its way to another engine.
#[derive(Serialize, Deserialize)]
pub struct CatalogPart {
    span: Span,
    progress: Progress,
    highest_id: u128,
    /// Only the first part has these.
    files: Vec<Arc<ArchiveFile>>,
    ids: Vec<u8>,
    moments: Vec<Timestamp>,
}

impl CatalogPart {
    /// The part with about `max_bytes` of ids from a fingerprint on, and where the next begins.
    pub fn export(
        layout: &Layout,
        span: &Span,
        from: u128,
        max_bytes: usize,
    ) -> Result<(Self, Option<u128>)> {
        let (mut progress, mut files, mut indexes) = (Progress::default(), Vec::new(), Vec::new());
        let mut highest_id = 0;
        for (partition, part) in layout.within(span) {
            let (catalog, wanted) = (&partition.catalog, fingerprints_in(&part));
            progress.raise_to(&catalog.progress, &part);
            if from == 0 {
                files.extend(catalog.files(&part).cloned());
            }
            let rest = wanted.start.max(from)..wanted.end;
            for index in &catalog.indexes {
                if index.is_lost {
                    return Err(Error::Corrupt("an index of ids is lost".into()));
                }
                highest_id = highest_id.max(index.highest_id());
                let read = match index.rebuilt_for(&part) {
                    Some(Rebuilt::Index(rebuilt)) => rebuilt,
                    _ => Arc::clone(index),
                };
                indexes.push((read, rest.clone()));
            }
        }
        let indexes = indexes.iter().map(|(index, rest)| (&**index, rest.clone()));
        let (mut merge, mut encoder) = (IdMerge::new(indexes), IdEncoder::default());
        let next = loop {
            match merge.next()? {
                Some(id) if !encoder.is_full_before(id.0, max_bytes) => encoder.add(id),
                next => break next.map(|(fingerprint, _)| fingerprint),
            }
        };
        let (span, IdEncoder { page: ids, moments, .. }) = (span.clone(), encoder);
        Ok((Self { span, progress, highest_id, files, ids, moments }, next))
    }
}

/// Stores the parts of a catalog, which come in order. Those of a second engine may follow.
pub struct CatalogWriter {
    tables: Arc<Tables>,
    imported: Option<ImportedCatalog>,
    index: Option<IdIndexWriter>,
    last_fingerprint: u128,
}

impl CatalogWriter {
    pub fn new(tables: &Arc<Tables>) -> Self {
        Self { tables: Arc::clone(tables), imported: None, index: None, last_fingerprint: 0 }
    }

    pub fn add(&mut self, part: Option<&CatalogPart>) -> Result<()> {
        let Some(CatalogPart { span, progress, highest_id, files, ids, moments }) = part else {
            return Ok(());
        };
        let imported = self.imported.get_or_insert_with(|| ImportedCatalog {
            span: span.clone(),
            progress: Progress::default(),
            indexes: Vec::new(),
        });
        imported.progress.raise_to(progress, span);
        let ids = decode_ids(ids, moments)?;
        let begins_again = ids.first().is_some_and(|id| id.0 < self.last_fingerprint);
        if let Some(index) = self.index.take_if(|_| begins_again) {
            imported.indexes.push(index.finish()?);
        }
        self.last_fingerprint = ids.last().map_or(self.last_fingerprint, |id| id.0);
        let index = self.index.get_or_insert_with(|| IdIndexWriter::new(&self.tables));
        index.cover(files.iter().cloned(), *highest_id);
        ids.into_iter().try_for_each(|id| index.add(id))
    }

    /// `None` if there were no parts.
    pub fn finish(self) -> Result<Option<ImportedCatalog>> {
        let Some((mut imported, index)) = self.imported.zip(self.index) else { return Ok(None) };
        imported.indexes.push(index.finish()?);
        Ok(Some(imported))
    }
}

/// Another engine's catalog, or a part of it, which is in the store and is still to take effect.
pub struct ImportedCatalog {
    span: Span,
    progress: Progress,
    indexes: Vec<Arc<IdIndex>>,
}

impl ImportedCatalog {
    /// Adds it to a span that has just been cleared.
    pub fn apply_to(&self, layout: &mut Layout) {
        reached("catalog imported");
        for (catalog, part) in layout.catalogs_mut(&self.span) {
            catalog.progress.raise_to(&self.progress, &part);
            catalog.indexes.extend(self.indexes.iter().cloned());
        }
    }
}
