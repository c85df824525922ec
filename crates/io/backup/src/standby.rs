//! A standby: a restore that loads each new layer of a place, and opens only when it is promoted.
//!
//! The commands keep nothing. The ranges say what they have, and the directory's range where the backups are. A
//! promotion's first change is a [`RestoreStage`](tally_types::RestoreStage) from which no follower's can follow.

use std::{sync::Arc, time::Duration};

use tally_client::{Client, Via, with_retries};
use tally_types::{Contents, FIRST_ACTIVE_FORMAT, RestorePurpose, STANDBY_CHAIN, Span, Timestamp};
use tokio::time::sleep;

use crate::{
    Error, Progress, Repository, Result, Target,
    chain::{Catalog, Chain},
    damaged,
    loader::{Goal, Loader},
    manifest::Manifest,
    nodes::Nodes,
    part::Part,
    task::{Answer, Call, Source, SourceToken},
};

/// How often a follower looks for a new layer.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After failures the pause doubles, up to this.
const MAX_PAUSE: Duration = Duration::from_secs(8);

/// A standby has been brought up to a backup.
#[derive(Clone, Copy, Debug)]
pub struct Followed {
    /// That backup's moment.
    pub timestamp: Timestamp,
    /// How long ago that was, once it had been loaded and checked.
    pub lag: Duration,
    /// The versions and records in the layers that were read.
    pub items: u64,
    /// Whether the source was fenced for it.
    pub is_final: bool,
}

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

/// Makes a standby of an empty cluster, or goes on with one, and tells `loaded` whenever it has caught up. Once it has
/// done so, it outlasts any outage of the cluster or the store, and any bad file. Returns when the standby is promoted.
pub async fn stand_by(
    client: &Client,
    repository: &Repository,
    progress: &dyn Progress,
    mut loaded: impl FnMut(Followed),
) -> Result<()> {
    repository.reach().await?;
    let loader = Loader::new(client, repository, progress).await?;
    let mut follower = Follower { loader, reported: None, is_standby: false };
    let mut pause = POLL_INTERVAL;
    loop {
        match follower.catch_up().await {
            Ok(Some(followed)) => {
                loaded(followed);
                pause = POLL_INTERVAL;
                continue;
            }
            Ok(None) => pause = POLL_INTERVAL,
            Err(Error::Promoted) if follower.is_standby => return Ok(()),
            Err(error) if follower.outlasts(&error) => {
                if !follower.is_promoted().await {
                    progress
                        .note(&format!("warning: the standby waits, and will try again: {error}"));
                }
                pause = MAX_PAUSE.min(pause * 2);
            }
            Err(error) => return Err(error),
        }
        sleep(pause).await;
    }
}

struct Follower<'a> {
    loader: Loader<'a>,
    /// The last moment that it has told of.
    reported: Option<Timestamp>,
    /// Whether it has found the cluster to be a standby, or fit to be one.
    is_standby: bool,
}

/// The backups that a follower can go on with. It takes a later way if an earlier one has a bad file.
#[derive(Clone, Copy)]
enum Way {
    /// Those that it was loading when it was interrupted.
    Begun(Timestamp),
    Newest,
    /// The newest full backup, and the layers on it.
    NewestFull,
}

impl Follower<'_> {
    /// A place that has never worked is more often a mistake than an outage.
    fn outlasts(&self, error: &Error) -> bool {
        let is_of_the_cluster = match error {
            Error::Cluster(error) => error.is_passing() || is_refused_step(error),
            other => matches!(other, Error::Overtaken | Error::CutShort(_)),
        };
        let is_of_the_place = matches!(
            error,
            Error::NoBackup
                | Error::BeyondBackups(_)
                | Error::LoadedBeyond(_)
                | Error::FormatIsNotActive(_)
        );
        (self.is_standby && is_of_the_cluster)
            || (self.reported.is_some() && (is_of_the_place || error.may_be_outage()))
    }

    async fn is_promoted(&self) -> bool {
        self.loader.client.first_contents().await.is_ok_and(is_past_following)
    }

    /// Returns what the standby then has, if that is news.
    async fn catch_up(&mut self) -> Result<Option<Followed>> {
        let Loader { client, repository, .. } = self.loader;
        let reached = reached(&mut self.loader).await?;
        if is_past_following(reached) {
            return Err(Error::Promoted);
        }
        self.is_standby = true;
        let checked = reached.stage().map_or(Timestamp::ZERO, |stage| stage.checked);
        let begun = reached.stage().filter(|stage| !stage.is_whole());
        let ways =
            [begun.map(|it| Way::Begun(it.backup)), Some(Way::Newest), Some(Way::NewestFull)];
        let mut catalog = Catalog::above(repository, floor(reached)).await?;
        let (mut failure, mut tried) = (None, Vec::new());
        for way in ways.into_iter().flatten() {
            let found = match way {
                Way::Begun(at) => catalog.covering(at).await,
                Way::Newest => catalog.last_complete().await,
                Way::NewestFull => catalog.newest_chain().await,
            };
            let chain = match found {
                Ok(chain) if tried.contains(&chain.top().timestamp) => continue,
                Ok(chain) if failure.is_some() && chain.top().timestamp == checked => continue,
                Ok(chain) => chain,
                Err(error) => {
                    failure.get_or_insert(error);
                    continue;
                }
            };
            let (timestamp, is_final) = (chain.top().timestamp, chain.top().is_final);
            if self.reported == Some(timestamp) && timestamp == checked {
                return Ok(None);
            }
            tried.push(timestamp);
            match self.load(reached, &chain).await {
                Ok(()) => {}
                // What it has loaded meanwhile, if anything, makes its next step fail.
                Err(error @ Error::Damaged { .. }) => {
                    failure.get_or_insert(error);
                    continue;
                }
                Err(error) => return Err(error),
            }
            self.reported = Some(timestamp);
            let lag = with_retries(|| client.clock()).await?.latest - timestamp;
            let items = if timestamp == checked { 0 } else { Part::totals(chain.parts()).0 };
            return Ok(Some(Followed { timestamp, lag, items, is_final }));
        }
        Err(failure.expect("the first way that is passed over has failed"))
    }

    async fn load(&mut self, reached: Contents, chain: &Chain) -> Result<()> {
        let (at, purpose) = (chain.top().timestamp, RestorePurpose::Following);
        let goal = Goal { chain, chain_id: STANDBY_CHAIN, at, purpose, allow_no_keys: false };
        // A standby's place is replaced only by one that has worked.
        if reached.stage().is_none() {
            self.note_source().await?;
        }
        self.loader.load(reached, &goal).await?;
        if self.reported.is_none() {
            self.note_source().await?;
        }
        Ok(())
    }

    async fn note_source(&mut self) -> Result<()> {
        let Loader { client, repository, ref mut nodes, .. } = self.loader;
        let source = Source { place: repository.url.clone(), archive: repository.archive.clone() };
        nodes.insist(client, &Call::Source(Some(source))).await.map(drop)
    }
}

/// Whether a range may have refused items because another command has taken a step.
fn is_refused_step(error: &tally_client::Error) -> bool {
    matches!(error, tally_client::Error::Invalid(_))
}

/// No backup up to this moment has anything that the standby needs.
fn floor(first: Contents) -> Timestamp {
    match first {
        Contents::Staged(stage) if stage.reload.is_none() => stage.checked,
        Contents::Restored { backup, .. } => backup,
        _ => Timestamp::ZERO,
    }
}

fn is_past_following(first: Contents) -> bool {
    matches!(first, Contents::Restored { .. })
        || first.stage().is_some_and(|stage| stage.purpose == RestorePurpose::Promoting)
}

/// The first range's contents. Fails unless the cluster is empty, or is or was a standby.
async fn reached(loader: &mut Loader<'_>) -> Result<Contents> {
    let client = loader.client;
    let first = with_retries(|| client.first_contents()).await?;
    match first {
        Contents::Staged(_) if first.is_standby() => return Ok(first),
        Contents::Restored { .. } if source(client, &mut loader.nodes).await?.is_some() => {
            return Ok(first);
        }
        _ => {}
    }
    let ranges = with_retries(|| client.range_contents()).await?;
    let is_fit = |range: &&Contents| **range == Contents::Blank || range.is_standby();
    match ranges.iter().filter(|range| !is_fit(range)).max() {
        Some(&other) => Err(loader.refuse(other, ranges.iter().any(|it| it.is_shut())).await),
        None => Ok(ranges[0]),
    }
}

async fn source(client: &Client, nodes: &mut Nodes) -> Result<Option<Source>> {
    match nodes.insist(client, &Call::Source(None)).await? {
        Answer::Source(source) => Ok(source),
        _ => Err(Error::UNINTELLIGIBLE),
    }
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

/// The source's row of tokens, from `top` or else the nearest layer below that has it, and that backup's moment.
async fn newest_tokens(
    repository: &Repository,
    top: &Arc<Manifest>,
) -> Result<Option<(Timestamp, Vec<u8>)>> {
    let mut next = Some(top.clone());
    while let Some(layer) = next.take().filter(|layer| layer.format >= FIRST_ACTIVE_FORMAT) {
        if let Some(row) = &layer.tokens {
            let unreadable = damaged(Manifest::name(layer.timestamp), "is unreadable");
            return Ok(Some((layer.timestamp, hex::decode(row).or(Err(unreadable))?)));
        }
        if let Some(base) = layer.base {
            next = repository.manifest(base).await?.map(Arc::new);
        }
    }
    Ok(None)
}

/// In a cluster that is open already, this only lists the tokens.
async fn take_over(loader: &mut Loader<'_>, row: Vec<u8>) -> Result<Vec<SourceToken>> {
    match loader.nodes.insist(loader.client, &Call::TakeOver(row)).await {
        Ok(Answer::TakenOver(tokens)) => Ok(tokens),
        Ok(_) => Err(Error::UNINTELLIGIBLE),
        Err(Error::Cluster(error)) => Err(Error::CutShort(error)),
        Err(error) => Err(error),
    }
}
