//! What a new backup is a layer on.

use super::Kind;
use crate::{
    Error, Repository, Result,
    chain::{Catalog, Chain},
};

/// The chain that a backup of this kind goes on, or `None` if it is to be a full one.
pub async fn choose(
    repository: &Repository,
    catalog: &mut Catalog<'_>,
    kind: Kind,
) -> Result<Option<Chain>> {
    if kind == Kind::Full {
        return Ok(None);
    }
    let below = match catalog.newest_chain().await {
        Err(Error::NoBackup) if kind == Kind::Following => return Ok(None),
        chain => chain?,
    };
    if repository.archive.is_none() && below.parts().any(|part| part.archived.is_some()) {
        return Err(Error::BaseNeedsArchive(below.top().timestamp));
    }
    Ok(Some(below))
}
