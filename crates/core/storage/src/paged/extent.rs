//! What the manifest knows of each run, for when the run's own table is lost.
//!
//! Only a [repair](super::overlap) goes by it. To every query, a lost run may have anything.

use serde::{Deserialize, Serialize};
use tally_types::{Key, Position, Span, Timestamp};

use super::{page::PageReader, run::Run, table::Access};
use crate::Result;

/// Bounds on keys are cut to about this length, which tells accounts apart.
const BOUND_BYTES: usize = 10;

/// Bounds on the history that a run has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent {
    first: Key,
    /// Above its last key.
    end: Key,
    pub oldest: Timestamp,
    pub newest: Timestamp,
}

impl Extent {
    /// Reads the run's last page. If that fails, its keys may go on to the end.
    pub fn of(run: &Run) -> Self {
        let (oldest, newest) = (run.summary.oldest, run.summary.newest);
        // A checkpoint only repeats what other runs have.
        let Some(section) = run.sections.items.first().filter(|_| !run.is_checkpoint()) else {
            return Self { first: Key::default(), end: Key::default(), oldest, newest };
        };
        let first = &section.first.key;
        let first = Key::new(&first[..first.len().min(BOUND_BYTES)]);
        Self { first, end: end_of(run).unwrap_or(Position::last().key), oldest, newest }
    }

    pub fn span(&self) -> Span {
        Span { start: Position::of(self.first.clone()), end: Position::of(self.end.clone()) }
    }
}

fn end_of(run: &Run) -> Result<Key> {
    let pages = run.pages(run.sections.items.len() - 1, Access::Scan)?;
    let page = pages.items.last().expect("a section has a page");
    let (mut entry, mut last) = (PageReader::default(), Vec::new());
    entry.open(run.table.read(page.block, Access::Scan)?);
    while entry.advance()? {
        entry.unpack_key();
        entry.key().clone_into(&mut last);
    }
    let kept = (BOUND_BYTES..last.len()).find(|it| last[*it] < u8::MAX).unwrap_or(last.len());
    Ok(Key::concat(&[&last[..kept], &[u8::MAX]]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Vec<((u64, u32), Extent)>>("engine-extents");
    }
}
