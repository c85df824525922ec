//! The promotion, which opens a standby.
//!
//! **It opens only from a final backup, or at a moment that it is given.** Otherwise it refuses before its first step. A
//! standby that has all of that moment needs no file.

use std::time::Duration;

use tally_client::{Client, Via, with_retries};
use tally_types::{Contents, RestorePurpose, RestoreStage, STANDBY_CHAIN, Span, Timestamp};
use tokio::time::timeout;

use super::{
    is_past_following,
    offer::Search,
    reached, source,
    tokens::{Intent, Row, Tokens},
};
use crate::{
    Error, Offer, Progress, Repository, Result, Target,
    catalog::{Catalog, Patience},
    chain::Chain,
    error::Cause,
    lineage::Origin,
    loader::{Goal, Loader},
    manifest::Manifest,
    nodes::Nodes,
};

/// How long the place may take over something that is only to be shown.
const GLANCE_TIMEOUT: Duration = Duration::from_secs(5);

/// What a promotion is told.
#[derive(Clone, Debug, Default)]
pub struct Promotion {
    /// Where the backups are, if not where the follower found them.
    pub place: Option<String>,
    /// The same for the source's archive.
    pub archive: Option<String>,
    /// With no moment, only a final backup will do.
    pub target: Target,
    /// Whether to take over the source's tokens. A secure standby must be told, unless its backup is final.
    pub takes_tokens: Option<bool>,
}

/// A standby has been opened.
#[derive(Clone, Debug)]
pub struct Promoted {
    /// The moment of the source's that it has.
    pub timestamp: Timestamp,
    /// The backup that this run loaded that moment from, or else the moment.
    pub backup: Timestamp,
    /// Whether the source was fenced at that moment, and has no known successor. A second run may be unable to tell.
    pub is_final: Option<bool>,
    /// The moment after which it may lack acknowledged writes, unless it is known to lack none.
    pub lacks_after: Option<Timestamp>,
    /// False if this run had to leave users' keys out.
    pub has_keys: bool,
    /// `None` if they were not wanted, or the newest layer does not have them.
    pub tokens: Option<Tokens>,
}

impl Promoted {
    fn at(at: Timestamp, origin: Option<&Origin>, tokens: Option<Tokens>) -> Self {
        Self {
            timestamp: origin.map_or(at, |it| it.vouches_for(at)),
            backup: at,
            is_final: origin.map(|it| it.is_final),
            lacks_after: origin.map_or(Some(at), |it| it.lacks_after(at)),
            has_keys: true,
            tokens,
        }
    }
}

/// Loads the layers that a standby lacks, takes over the source's tokens, and opens the books as a new history. It can
/// be run again, also once it has succeeded.
pub async fn promote(
    client: &Client,
    promotion: &Promotion,
    progress: &dyn Progress,
) -> Result<Promoted> {
    let first = with_retries(|| client.first_contents()).await?;
    if !first.is_standby() && !matches!(first, Contents::Restored { .. }) {
        return Err(if first.is_shut() { Error::in_the_way(first) } else { Error::NoStandby });
    }
    let followed = source(&Nodes::new(client)).await?.ok_or(Error::NoStandby)?;
    let mut repository = Repository::open(promotion.place.as_ref().unwrap_or(&followed.place))?;
    if let Some(archive) = promotion.archive.as_ref().or(followed.archive.as_ref()) {
        repository = repository.with_archive(archive)?;
    }
    let mut loader = Loader::new(client, &repository, progress).await?;
    loop {
        let before = reached(&mut loader).await?;
        match (Attempt { loader: &mut loader, promotion, reached: before }).run().await {
            // A follower, or another promotion, has taken a step.
            Err(Error::Overtaken) => {}
            Err(error)
                if error.cause() == Cause::Rival && reached(&mut loader).await? != before => {}
            ended => return ended,
        }
    }
}

/// Where the books of a whole standby come from, by the manifest of their moment, or else by a later one.
pub fn origin_in(catalog: &Catalog, stage: RestoreStage) -> Result<Origin> {
    let at = stage.backup;
    let top = match catalog.manifest(at) {
        Ok(Some(named)) => named,
        _ => catalog.choose(Some(at))?,
    };
    let is_other = top.timestamp == at && top.checksum != stage.checksum;
    if is_other || top.began != stage.began {
        return Err(Error::NotContinued(top.timestamp));
    }
    Ok(top.origin(at))
}

/// One try at a promotion.
struct Attempt<'a, 'l> {
    loader: &'a mut Loader<'l>,
    promotion: &'a Promotion,
    /// What the first range had when it began.
    reached: Contents,
}

impl Attempt<'_, '_> {
    async fn run(mut self) -> Result<Promoted> {
        let (reached, wanted) = (self.reached, self.promotion.target.at);
        let whole = reached.stage().filter(|stage| stage.is_whole());
        // The moment is settled once a promotion has checked it.
        let settled = match reached {
            Contents::Restored { backup, .. } => Some(backup),
            _ => whole.filter(|_| is_past_following(reached)).map(|stage| stage.backup),
        };
        if settled.zip(wanted).is_some_and(|(settled, wanted)| settled != wanted) {
            return Err(Error::Promoted);
        }
        let begun = reached.shut_for().map(|(backup, _)| backup);
        let Some(at) = settled.or(wanted) else { return self.open_final().await };
        match (whole, begun) {
            (_, Some(begun)) if at < begun => Err(Error::LoadedBeyond(begun)),
            (Some(stage), _) if at == stage.backup => self.open_whole(stage).await,
            _ if settled.is_some() => self.finish(at).await,
            _ => {
                let catalog = self.catalog().await?;
                let chain = catalog.chain_under(catalog.choose(Some(at))?)?;
                let origin = catalog.confirm(self.loader.repository, at, chain.top().origin(at));
                self.load_and_open(&catalog, &chain, at, origin.await?).await
            }
        }
    }

    async fn catalog(&self) -> Result<Catalog> {
        self.loader.repository.reach().await?;
        Ok(Catalog::read(self.loader.repository).await?.for_standby(self.reached))
    }

    /// Opens from the backup that contains all others, if that is final. Otherwise it offers a moment.
    async fn open_final(&mut self) -> Result<Promoted> {
        let (catalog, mut cause) = match self.catalog().await {
            Ok(catalog) => (catalog, None),
            Err(error) => (Catalog::default(), Some(error)),
        };
        let mut reasons = Vec::new();
        if cause.is_none() {
            match self.try_final(&catalog, &mut reasons).await {
                Ok(Some(promoted)) => return Ok(promoted),
                Ok(None) => {}
                Err(error) if error.is_of_the_place() => cause = Some(error),
                Err(error) => return Err(error),
            }
        }
        // A load may have failed half-way.
        let reached = reached(self.loader).await?;
        if matches!(reached, Contents::Restored { .. }) {
            return Err(Error::Overtaken);
        }
        let search = Search { loader: self.loader, promotion: self.promotion, reached, reasons };
        Err(search.refuse(&catalog, cause).await?)
    }

    /// Returns `None` if the choice is not final, or there are `doubts` about it.
    async fn try_final(
        &mut self,
        catalog: &Catalog,
        doubts: &mut Vec<String>,
    ) -> Result<Option<Promoted>> {
        let Loader { repository, progress, .. } = *self.loader;
        let top = catalog.choose(None)?;
        if let Some(stage) = self.reached.stage() {
            if stage.began != top.began {
                return Err(Error::NotContinued(top.timestamp));
            }
            let loaded = catalog.manifest(stage.backup).ok().flatten();
            if top.timestamp < stage.backup && loaded.is_some_and(|it| !it.is_salvage()) {
                return Err(Error::PassedBy(top.timestamp));
            }
        }
        let origin = top.origin(top.timestamp);
        if !origin.is_final {
            return Ok(None);
        }
        *doubts = catalog.doubts(repository, top, Patience::Waits, progress).await?;
        if !doubts.is_empty() {
            return Ok(None);
        }
        self.load_and_open(catalog, &catalog.chain_under(top)?, top.timestamp, origin)
            .await
            .map(Some)
    }

    async fn load_and_open(
        &mut self,
        catalog: &Catalog,
        chain: &Chain,
        at: Timestamp,
        origin: Origin,
    ) -> Result<Promoted> {
        let (top, allow_no_keys) = (chain.top(), self.promotion.target.allow_no_keys);
        let purpose = RestorePurpose::Promoting;
        let intent = self.intent(at, &origin)?;
        let row = self.newest_row(catalog, intent, at, &origin).await?;
        let goal = Goal { chain, chain_id: STANDBY_CHAIN, at, purpose, allow_no_keys };
        let has_keys = self.loader.load(self.reached, &goal).await?.has_keys;
        let promoted = self.open(at, top.began, &origin, row).await?;
        Ok(Promoted { backup: top.timestamp, has_keys, ..promoted })
    }

    /// Opens with what the standby has. It heeds the place if it can, but needs it only for tokens, or if it has noted no origin.
    async fn open_whole(&mut self, stage: RestoreStage) -> Result<Promoted> {
        let (at, repository, mut catalog) = (stage.backup, self.loader.repository, None);
        let mut origin = match self.loader.origin(at, None).await? {
            Some(noted) => noted,
            None => origin_in(catalog.insert(self.catalog().await?), stage)?,
        };
        if catalog.is_none()
            && matches!(timeout(GLANCE_TIMEOUT, repository.reach()).await, Ok(Ok(())))
        {
            catalog = self.catalog().await.ok();
        }
        if let Some(catalog) = &catalog {
            origin = catalog.confirm(repository, at, origin).await?;
        }
        let intent = self.intent(at, &origin)?;
        let row = async || {
            let catalog = if let Some(it) = catalog { it } else { self.catalog().await? };
            self.newest_row(&catalog, intent, at, &origin).await
        };
        let row = match intent {
            Intent::Take => row().await.map_err(|error| Error::TokensAreAway(error.into()))?,
            Intent::OnlyList => glance(row()).await,
            Intent::Leave | Intent::Ask => None,
        };
        self.loader.stop_following(stage).await?;
        self.open(at, stage.began, &origin, row).await
    }

    /// Fails if the operator has yet to choose.
    fn intent(&self, at: Timestamp, origin: &Origin) -> Result<Intent> {
        let intent = Intent::of(self.loader.client, self.promotion.takes_tokens, origin.is_final);
        if intent != Intent::Ask {
            return Ok(intent);
        }
        let reasons = vec!["that moment is not final, and nothing was said about tokens".into()];
        Err(Offer { reasons, at, lacks_after: origin.lacks_after(at), asks_about_tokens: true }
            .into())
    }

    /// The tokens of the source's newest layer, if they are wanted, and if that layer has them and can be read.
    async fn newest_row(
        &self,
        catalog: &Catalog,
        intent: Intent,
        at: Timestamp,
        origin: &Origin,
    ) -> Result<Option<Row>> {
        let newest = catalog.newest_of(&origin.cluster).filter(|it| it.timestamp >= at);
        let Some(newest) = newest.filter(|_| intent.wants_them()) else { return Ok(None) };
        if catalog.outdates(self.loader.repository, newest).await? {
            return Ok(None);
        }
        Row::of(newest)
    }

    async fn open(
        &mut self,
        at: Timestamp,
        began: Timestamp,
        origin: &Origin,
        row: Option<Row>,
    ) -> Result<Promoted> {
        // The place may have shown more than the manifest that was loaded, and a second run must say the same.
        self.loader.origin(at, Some(origin.clone())).await?;
        let tokens = self.take_over(row).await?;
        self.loader.open(at, began, origin).await?;
        Ok(Promoted::at(at, Some(origin), tokens))
    }

    async fn take_over(&mut self, row: Option<Row>) -> Result<Option<Tokens>> {
        let Some(row) = row else { return Ok(None) };
        row.take_over(self.loader).await.map(Some)
    }

    /// Opens the ranges that an earlier run has left shut, and tells only what is known of that very moment.
    async fn finish(&mut self, at: Timestamp) -> Result<Promoted> {
        let Loader { client, repository, .. } = *self.loader;
        let first = || client.history_from(Span::of_schemas().start, Via::RouteWithRetries);
        self.loader.finish(self.reached, with_retries(first).await?.gaps.clone()).await?;
        let manifest: Option<Manifest> = glance(repository.manifest(at)).await;
        let noted = self.loader.origin(at, None).await?;
        let origin = noted.or(manifest.as_ref().map(|it| it.origin(at)));
        if let Some(origin) = &origin {
            self.loader.skip_sending_again(at, origin).await?;
        }
        let is_final = origin.as_ref().is_some_and(|it| it.is_final);
        let intent = Intent::of(client, self.promotion.takes_tokens, is_final);
        let row = manifest.filter(|_| intent.wants_them()).map_or(Ok(None), |it| Row::of(&it))?;
        Ok(Promoted::at(at, origin.as_ref(), self.take_over(row).await?))
    }
}

/// Something from the place that nothing rests on, if it can soon be had.
async fn glance<T>(read: impl Future<Output = Result<Option<T>>>) -> Option<T> {
    timeout(GLANCE_TIMEOUT, read).await.ok()?.ok()?
}
