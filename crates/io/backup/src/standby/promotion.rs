//! The promotion, which opens a standby.

use tally_client::{Client, Via, with_retries};
use tally_types::{Contents, RestorePurpose, STANDBY_CHAIN, Span, Timestamp};

use super::{
    floor, is_past_following, is_refused_step, reached, source,
    tokens::{newest_tokens, take_over},
};
use crate::{
    Error, Progress, Repository, Result, Target,
    chain::Catalog,
    loader::{Goal, Loader},
    nodes::Nodes,
    task::SourceToken,
};

/// A standby has been opened.
#[derive(Clone, Debug)]
pub struct Promoted {
    /// The moment of the source's that it has.
    pub timestamp: Timestamp,
    /// The backup that holds that moment.
    pub backup: Timestamp,
    /// Whether the source was fenced at that moment, so that nothing is lost.
    pub is_final: bool,
    /// False if this run had to leave users' keys out.
    pub has_keys: bool,
    /// The source's tokens.
    pub tokens: Vec<SourceToken>,
    /// The backup that those are of, if any has them: that one, unless it was taken while the source had no directory.
    pub tokens_as_of: Option<Timestamp>,
}

/// Loads every complete layer that a standby lacks, or only those up to the `target`, takes over the source's tokens,
/// and opens the books as a new history. It looks for the layers where the follower did, unless it is given a `place`
/// or an `archive`. It can be run again, also once it has succeeded.
pub async fn promote(
    client: &Client,
    (place, archive): (Option<String>, Option<String>),
    target: Target,
    progress: &dyn Progress,
) -> Result<Promoted> {
    let first = with_retries(|| client.first_contents()).await?;
    if !first.is_standby() && !matches!(first, Contents::Restored { .. }) {
        return Err(if first.is_shut() { Error::in_the_way(first) } else { Error::NoStandby });
    }
    let followed = source(client, &mut Nodes::default()).await?.ok_or(Error::NoStandby)?;
    let mut repository = Repository::open(&place.unwrap_or(followed.place))?;
    if let Some(archive) = archive.or(followed.archive) {
        repository = repository.with_archive(&archive)?;
    }
    let mut loader = Loader::new(client, &repository, progress).await?;
    loop {
        let before = reached(&mut loader).await?;
        match promote_from(&mut loader, before, target).await {
            // A follower, or another promotion, has taken a step.
            Err(Error::Overtaken) => {}
            Err(Error::Cluster(error))
                if is_refused_step(&error) && reached(&mut loader).await? != before => {}
            Err(cause @ (Error::Damaged { .. } | Error::NotContinued(_))) => {
                let begun = reached(&mut loader).await?.stage().map(|stage| stage.backup);
                return Err(match begun.filter(|begun| target.at != Some(*begun)) {
                    Some(begun) => Error::Stranded { cause: cause.into(), begun },
                    None => cause,
                });
            }
            ended => return ended,
        }
    }
}

async fn promote_from(
    loader: &mut Loader<'_>,
    reached: Contents,
    target: Target,
) -> Result<Promoted> {
    let Loader { client, repository, progress, .. } = *loader;
    // The moment is settled once a promotion has checked it.
    let settled = match reached {
        Contents::Restored { backup, .. } => {
            let first = || client.history_from(Span::of_schemas().start, Via::RouteWithRetries);
            loader.finish(reached, with_retries(first).await?.gaps.clone()).await?;
            Some(backup)
        }
        Contents::Staged(stage) if is_past_following(reached) && stage.is_whole() => {
            Some(stage.backup)
        }
        _ => None,
    };
    if settled.zip(target.at).is_some_and(|(settled, wanted)| settled != wanted) {
        return Err(Error::Promoted);
    }
    if let Some((backup, _)) = reached.shut_for()
        && target.at.is_some_and(|at| at < backup)
    {
        return Err(Error::LoadedBeyond(backup));
    }
    repository.reach().await?;
    let mut catalog = Catalog::above(repository, floor(reached)).await?;
    let chosen = settled.or(target.at);
    let chain = match chosen {
        Some(at) => catalog.covering(at).await?,
        None => catalog.last_complete().await?,
    };
    let (top, purpose) = (chain.top(), RestorePurpose::Promoting);
    let at = chosen.unwrap_or(top.timestamp);
    for backup in catalog.backups.iter().filter(|it| chosen.is_none() && **it > at) {
        progress.note(&format!("passing over backup {backup}, which has no manifest"));
    }

    let mut has_keys = true;
    if reached.is_shut() {
        let allow_no_keys = target.allow_no_keys;
        let goal = Goal { chain: &chain, chain_id: STANDBY_CHAIN, at, purpose, allow_no_keys };
        has_keys = loader.load(reached, &goal).await?.has_keys;
    }
    let (tokens_as_of, tokens) = match newest_tokens(repository, top).await? {
        Some((backup, row)) => (Some(backup), take_over(loader, row).await?),
        None => (None, Vec::new()),
    };
    if reached.is_shut() {
        loader.open(at, top).await?;
    }
    let is_final = top.is_final && at == top.timestamp;
    Ok(Promoted { timestamp: at, backup: top.timestamp, is_final, has_keys, tokens, tokens_as_of })
}
