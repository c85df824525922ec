//! What a new backup is a layer on.

use tally_client::History;
use tally_types::Timestamp;

use super::Kind;
use crate::{
    Error, Repository, Result, catalog::Catalog, chain::Chain, manifest::Manifest, part::Part,
};

/// The chain that a backup of this kind goes on, or `None` if it is to be a full one. Fails unless the backup would
/// be [admitted](Catalog::admit), whatever the cluster has written if it `runs_on`.
pub async fn choose(
    repository: &Repository,
    catalog: &Catalog,
    books: &History,
    kind: Kind,
    runs_on: bool,
) -> Result<Option<Chain>> {
    let mut next = Manifest::of_next(books);
    let line = catalog.line_to(&next);
    let top = line.top_on_newest_full().filter(|_| kind != Kind::Full);
    // The checksums will show whether the cluster has all of its base, which a salvage does not claim.
    next.base = top.map(|top| top.timestamp).filter(|_| !next.is_salvage());
    catalog.admit(&next, runs_on.then_some(Timestamp::MAX))?;
    if kind == Kind::Full {
        return Ok(None);
    }
    let below = top.map(|top| catalog.chain_under(top)).transpose()?;
    catalog.refuse_unreadable(below.as_ref().map_or(books.began, |it| it.0[0].timestamp))?;
    let Some(below) = below else {
        return if kind.is_one_of_many() { Ok(None) } else { Err(Error::NoBackup) };
    };
    let url_of = |part: &Part| part.archived.as_ref().map(|it| it.url.clone());
    let elsewhere =
        below.parts().filter(|it| it.archived.is_some() && url_of(it) != repository.archive);
    let (elsewhere, top) = (Vec::from_iter(elsewhere), below.top().timestamp);
    if let Some(url) = elsewhere.first().copied().and_then(url_of) {
        if repository.archive.is_none() {
            return Err(Error::BaseNeedsArchive(top));
        }
        // The archive may have moved. Otherwise it is another cluster's, and no restore could find both once either moves.
        match repository.glance_at(elsewhere).await {
            Err(Error::Damaged { .. }) if kind.is_one_of_many() => return Ok(None),
            Err(Error::Damaged { .. }) => return Err(Error::BaseNeedsOtherArchive(top, url)),
            found => found?,
        }
    }
    Ok(Some(below))
}
