//! A *salvage*: the backup of a recovered cluster that takes no writes, and so keeps its loss.

use tally_client::{Client, History, Salvage, with_retries};
use tally_types::Timestamp;

use crate::{Error, Result};

/// What the cross-check of a shut cluster may keep in memory.
const CROSS_CHECK_BYTES: usize = 256 << 20;

/// How far the books are whole, if the cluster is shut.
pub async fn find(client: &Client) -> Result<Option<Salvage>> {
    Ok(with_retries(|| client.salvage(CROSS_CHECK_BYTES)).await?)
}

/// Has the books vouch for nothing after their cut, if the cluster is `shut`, or its fence was sealed within a gap. Either
/// way nobody can send again what it has lost. Returns why only a plain backup takes such books.
pub fn mark(
    books: &mut History,
    shut: Option<Salvage>,
    sealed_at: Option<Timestamp>,
) -> Option<Error> {
    if let Some(Salvage { cut, .. }) = shut {
        for gap in &mut books.gaps {
            gap.intact_through = gap.intact_through.min(cut);
        }
        return Some(Error::Shut(cut));
    }
    let first = books.gaps.iter().position(|gap| sealed_at.is_some_and(|at| gap.contains(at)))?;
    for gap in &mut books.gaps[first..] {
        gap.resumed = Timestamp::MAX;
    }
    Some(Error::SealedWithLoss(books.gaps[first].intact_through))
}
