//! Making one span's part of an [index of ids](super::id_index) again, from the archive's files.
//!
//! An export needs this in two cases. The span may begin or end among the keys of an owner that has
//! too many ids for a merge, since a fingerprint does not tell on which side of a bound its key lies.
//! Or the index may be damaged, with no sound replica to take its place.
//!
//! A look-up that an index leads to ends in a file that has one of the index's moments. The rebuilt
//! index has every record of the span in every such file, so it forgets no id. Only exports use it.
//! It is kept beside the original, and not through a restart.

use std::{collections::BTreeMap, sync::Arc};

use tally_types::{Span, testhooks::reached};

use super::{
    cursor::{Merge, Wanted},
    id_index::{IdIndex, IdMerge, IdSorter, Rebuilt, fingerprint, fingerprints_in},
    layout::Partition,
    table::Tables,
    view::View,
};
use crate::{Answer, Result};

impl View {
    /// Answers [`Query::RebuildIds`](crate::Query::RebuildIds).
    pub fn rebuild_ids(&self, span: &Span, max_ids: u64, tables: &Arc<Tables>) -> Result<Answer> {
        for (partition, part) in self.layout.within(span) {
            for index in &partition.catalog.indexes {
                if !self.rebuild((partition, &part), index, max_ids, tables)? {
                    return Ok(Answer::Failed);
                }
            }
        }
        Ok(Answer::IdsRebuilt)
    }

    /// Rebuilds those of a span's indexes that cannot be read.
    pub fn rebuild_damaged_ids(&self, span: &Span, tables: &Arc<Tables>) -> Result<()> {
        self.archive()?;
        for (partition, part) in self.layout.within(span) {
            for index in &partition.catalog.indexes {
                match read_through(index, &part) {
                    Err(error) if error.is_damage() => {
                        self.rebuild((partition, &part), index, u64::MAX, tables)?;
                    }
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Returns false if there are too many ids.
    fn rebuild(
        &self,
        (partition, part): (&Partition, &Span),
        index: &IdIndex,
        max_ids: u64,
        tables: &Arc<Tables>,
    ) -> Result<bool> {
        // Sorting takes memory, and whoever waits here may find the work done.
        let _turn = self.archive.is_some().then(|| tables.rebuilding.lock());
        match index.rebuilt_for(part) {
            Some(Rebuilt::Index(_)) => return Ok(true),
            Some(Rebuilt::MoreThan(count)) if count >= max_ids => return Ok(false),
            _ => {}
        }
        self.archive()?;
        let (moments, mut ids, mut count) = (index.moments(), IdSorter::new(tables), 0);
        let files = partition.catalog.files(part).filter(|file| {
            let first = moments.get(moments.partition_point(|it| *it <= file.slice.after));
            first.is_some_and(|moment| *moment <= file.slice.through)
        });
        for file in BTreeMap::from_iter(files.map(|file| (file.id, file))).into_values() {
            let run = [self.whole_history_of(file)?];
            let mut records = Merge::open(&run, part, Wanted { versions: false, ..Wanted::ALL })?;
            while let Some(record) = records.peek() {
                count += 1;
                if count > max_ids {
                    index.keep_rebuilt(part, Rebuilt::MoreThan(max_ids));
                    return Ok(false);
                }
                ids.add_unordered((fingerprint(record.key()), file.slice.through))?;
                records.advance()?;
            }
        }
        reached("index of ids rebuilt");
        index.keep_rebuilt(part, Rebuilt::Index(ids.finish()?.finish()?));
        Ok(true)
    }
}

fn read_through(index: &IdIndex, span: &Span) -> Result<()> {
    let mut ids = IdMerge::new([(index, fingerprints_in(span))]);
    while ids.next()?.is_some() {}
    Ok(())
}
