//! The follower, which keeps a standby current.

use std::time::Duration;

use tally_client::{Client, with_retries};
use tally_types::{Contents, RestorePurpose, STANDBY_CHAIN, Timestamp};
use tokio::time::sleep;

use super::{is_past_following, reached};
use crate::{
    Error, Progress, Repository, Result,
    catalog::{Catalog, floor},
    chain::Chain,
    error::Cause,
    loader::{Goal, Loader},
    part::Part,
    task::{Call, Source},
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

impl Follower<'_> {
    /// A place that has never worked is more often a mistake than an outage.
    fn outlasts(&self, error: &Error) -> bool {
        match error.cause() {
            Cause::Cluster | Cause::Rival | Cause::Fork => self.is_standby,
            Cause::Surroundings | Cause::Files => self.reported.is_some(),
            Cause::OtherFiles | Cause::Refusal => false,
        }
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
        let catalog = Catalog::since(repository, floor(reached)).await?.for_standby(reached);
        let newest = catalog.choose(None)?;
        let mut line = catalog.line_to(newest);
        // It first finishes what it was loading when it was interrupted.
        let begun = reached.stage().filter(|stage| !stage.is_whole()).map(|stage| stage.backup);
        let mut first = begun.and_then(|at| line.0.iter().position(|it| it.timestamp >= at));
        let mut failure = catalog.refuse_unreadable(newest.timestamp).err();
        while let Some(top) = first.take().map(|it| &line.0[it]).or(line.0.last()).cloned() {
            let (timestamp, is_final) = (top.timestamp, top.is_final);
            if begun.is_none() && timestamp == checked && self.reported == Some(timestamp) {
                return failure.map_or(Ok(None), Err);
            }
            if let Some(failure) = failure.take_if(|_| timestamp < begun.unwrap_or(checked)) {
                return Err(failure);
            }
            let loaded = async {
                let chain = catalog.chain_under(&top)?;
                self.load(reached, &chain).await.map(|()| Part::totals(chain.parts()).0)
            };
            match loaded.await {
                Ok(items) => {
                    self.reported = Some(timestamp);
                    let lag = with_retries(|| client.clock()).await?.latest - timestamp;
                    let items = if timestamp == checked { 0 } else { items };
                    return Ok(Some(Followed { timestamp, lag, items, is_final }));
                }
                // What it has loaded meanwhile, if anything, makes its next step fail.
                Err(Error::Damaged { file, problem }) => {
                    line.drop_damaged(timestamp, &file);
                    failure.get_or_insert(Error::Damaged { file, problem });
                }
                Err(error) => return Err(error),
            }
        }
        Err(failure.expect("a line ends with the chosen backup, which has failed"))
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

    async fn note_source(&self) -> Result<()> {
        let Loader { repository, ref nodes, .. } = self.loader;
        let source = Source { place: repository.url.clone(), archive: repository.archive.clone() };
        nodes.insist(&Call::Source(Some(source))).await.map(drop)
    }
}
