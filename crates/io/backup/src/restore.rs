//! Restoring a backup, as of one moment.

use tally_client::{Client, with_retries};
use tally_types::{Contents, RestorePurpose, Timestamp};

use crate::{
    Error, Offer, Progress, Repository, Result, Summary,
    catalog::{Catalog, Patience},
    chain::Chain,
    loader::{Goal, Loader},
    part::Part,
};

/// What to restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct Target {
    /// Any moment that a backup reaches. The default is that of the backup which contains all others.
    pub at: Option<Timestamp>,
    /// Whether to go on without users' keys, if the backups do not have them as of that moment.
    pub allow_no_keys: bool,
}

/// Fills an empty cluster with the database as it was at one moment. If it is cut short, the ranges
/// that are not complete serve nothing, and the same call finishes the work.
pub async fn restore(
    client: &Client,
    repository: &Repository,
    target: Target,
    progress: &dyn Progress,
) -> Result<Summary> {
    repository.reach().await?;
    let catalog = Catalog::read(repository).await?;
    let (chain, chain_id) = choose(client, (repository, &catalog), target.at, progress).await?;
    let (top, purpose) = (chain.top(), RestorePurpose::OneMoment);
    let at = target.at.unwrap_or(top.timestamp);
    let origin = catalog.confirm(repository, at, top.origin(at)).await?;
    drop(catalog);
    let goal = Goal { chain: &chain, chain_id, at, purpose, allow_no_keys: target.allow_no_keys };
    let mut loader = Loader::new(client, repository, progress).await?;
    let reached = reached(&loader, &goal).await?;
    let loaded = loader.load(reached, &goal).await?;
    loader.open(at, top.began, &origin).await?;

    let (items, archived_items, bytes) = Part::totals(chain.parts());
    Ok(Summary {
        timestamp: origin.vouches_for(at),
        loaded_through: at,
        lacks_after: origin.lacks_after(at),
        backup: top.timestamp,
        has_keys: loaded.has_keys,
        is_final: origin.is_final,
        base: chain.0.iter().rev().nth(1).map(|it| it.timestamp),
        items,
        bytes,
        archived_items,
        resumed_items: loaded.resumed_items,
        tasks: loader.tasks,
    })
}

/// The backups to restore, and the id by which the ranges know them.
///
/// That id is inverted if the restore began with no moment named. So the same command can go on with it when
/// newer backups have come, and never takes up one that was begun for an older, chosen moment.
async fn choose(
    client: &Client,
    (repository, catalog): (&Repository, &Catalog),
    at: Option<Timestamp>,
    progress: &dyn Progress,
) -> Result<(Chain, u64)> {
    let ranges = with_retries(|| client.range_contents()).await?;
    let begun = ranges.into_iter().find_map(Contents::shut_for);
    if let Some((backup, id)) = begun
        && at.is_none_or(|at| at == backup)
        && let Some(top) = catalog.manifest(backup)?
    {
        let chain = catalog.chain_under(top)?;
        if id == !chain.id() {
            progress.note(&format!("going on with backup {backup}, the newest when this began"));
            return Ok((chain, id));
        }
    }
    let top = catalog.choose(at)?;
    let chain = catalog.chain_under(top)?;
    if at.is_none() {
        let reasons = catalog.doubts(repository, top, Patience::Waits, progress).await?;
        if !reasons.is_empty() {
            let (at, asks_about_tokens) = (top.timestamp, false);
            let lacks_after =
                catalog.confirm(repository, at, top.origin(at)).await?.lacks_after(at);
            return Err(Offer { reasons, at, lacks_after, asks_about_tokens }.into());
        }
    }
    // One that was begun for a chosen moment may be of the newest backup all the same.
    let is_begun = begun.is_some_and(|(_, id)| id == chain.id());
    let id = if at.is_some() || is_begun { chain.id() } else { !chain.id() };
    Ok((chain, id))
}

/// How far an earlier try at this restore got. Fails if the cluster holds anything else.
async fn reached(loader: &Loader<'_>, goal: &Goal<'_>) -> Result<Contents> {
    let ranges = with_retries(|| loader.client.range_contents()).await?;
    let shut_for = ranges.iter().find_map(|range| range.shut_for());
    let furthest = ranges.iter().copied().max().unwrap_or(Contents::Blank);
    match (furthest, shut_for) {
        (Contents::Blank, _) => Ok(furthest),
        (Contents::Written, _) | (_, None) => {
            Err(loader.refuse(furthest, shut_for.is_some()).await)
        }
        _ if ranges.iter().any(|range| range.is_standby()) => Err(Error::Standby),
        (_, Some((backup, _))) if backup != goal.at => Err(Error::Restoring(backup)),
        (_, Some((_, chain))) if chain != goal.chain_id => Err(Error::OtherChain(goal.at)),
        _ => Ok(furthest),
    }
}
