//! What a new backup is a layer on.

use tally_client::History;

use super::Kind;
use crate::{Error, Repository, Result, catalog::Catalog, chain::Chain, manifest::Manifest};

/// The chain that a backup of this kind goes on, or `None` if it is to be a full one. Fails unless the backup would
/// contain all others in the catalog.
pub fn choose(
    repository: &Repository,
    catalog: &Catalog,
    books: &History,
    kind: Kind,
) -> Result<Option<Chain>> {
    let mut next = Manifest::of_next(books);
    let line = catalog.line_to(&next);
    let top = line.top_on_newest_full().filter(|_| kind != Kind::Full);
    // The checksums will show whether the cluster has all of its base, which a salvage does not claim.
    next.base = top.map(|top| top.timestamp).filter(|_| !next.is_salvage());
    catalog.admit(&next)?;
    if kind == Kind::Full {
        return Ok(None);
    }
    let below = top.map(|top| catalog.chain_under(top)).transpose()?;
    catalog.refuse_unreadable(below.as_ref().map_or(books.began, |it| it.0[0].timestamp))?;
    let Some(below) = below else {
        return if kind.is_one_of_many() { Ok(None) } else { Err(Error::NoBackup) };
    };
    if repository.archive.is_none() && below.parts().any(|part| part.archived.is_some()) {
        return Err(Error::BaseNeedsArchive(below.top().timestamp));
    }
    Ok(Some(below))
}
