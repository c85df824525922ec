//! Taking a backup, or one after another: what each rests on, and what becomes of its folder.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use tally_client::{Client, History, Salvage, with_retries};
use tally_types::{Contents, Timestamp};
use tokio::time::sleep;

use crate::{
    Error, Progress, Repository, Result, Summary,
    chain::Catalog,
    claim::Claim,
    copying::{Plan, Purpose},
    layer::{Base, Layer, Reach},
    manifest::Manifest,
    nodes::Nodes,
    part::Part,
    scheduler::Scheduler,
    task::Direction,
};

/// How many folders a backup tries to claim.
const MAX_CLAIMS: usize = 8;
/// What the cross-check of a shut cluster may keep in memory.
const CROSS_CHECK_BYTES: usize = 256 << 20;
/// A follower looks at the whole repository this often, for a newer full backup and for lost files.
const REVIEW_INTERVAL: Duration = Duration::from_secs(3600);

/// Copies all that was acknowledged before now. An incremental backup is a layer on the newest
/// complete one that rests on the repository's newest full backup.
///
/// A recovered cluster that is shut is copied as far as it is [whole](Client::salvage).
pub async fn backup(
    client: &Client,
    repository: &Repository,
    incremental: bool,
    progress: &dyn Progress,
) -> Result<Summary> {
    repository.reach().await?;
    let kind = if incremental { Kind::Incremental } else { Kind::Full };
    Series::begin(client, repository, kind, progress).await?.take().await
}

/// Takes a layer `every` so often, for ever, and tells `saved` of each. It begins with a full backup if
/// the repository has none, and from then on outlasts any outage of the cluster or the store.
pub async fn follow(
    client: &Client,
    repository: &Repository,
    every: Duration,
    progress: &dyn Progress,
    mut saved: impl FnMut(Summary),
) -> Result<Infallible> {
    repository.reach().await?;
    let mut has_ever_saved = false;
    loop {
        let (reviewed, mut has_saved) = (Instant::now(), false);
        let layers = async {
            let mut series = Series::begin(client, repository, Kind::Following, progress).await?;
            while !has_saved || reviewed.elapsed() < REVIEW_INTERVAL {
                let began = Instant::now();
                saved(series.take().await?);
                has_saved = true;
                sleep(every.saturating_sub(began.elapsed())).await;
            }
            Result::Ok(())
        };
        let ended = layers.await;
        has_ever_saved |= has_saved;
        match ended {
            Ok(()) => {}
            // What the last layer rested on may have been deleted, in favour of a newer full backup.
            Err(error) if has_saved || (has_ever_saved && error.may_be_outage()) => {
                progress
                    .note(&format!("warning: a layer failed, and will be taken again: {error}"));
                sleep(Duration::from_secs(1)).await;
            }
            Err(error) => return Err(error),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Full,
    Incremental,
    Following,
}

/// Backups of one history, each a layer on the one before.
struct Series<'a> {
    client: Client,
    nodes: Nodes,
    repository: &'a Repository,
    progress: &'a dyn Progress,
    kind: Kind,
    books: Arc<History>,
    cut: Option<Timestamp>,
    base: Option<Base>,
    interrupted: Option<Plan>,
    /// The full backup at the bottom, once all files from there up have been seen.
    checked_from: Option<Timestamp>,
}

impl<'a> Series<'a> {
    async fn begin(
        client: &Client,
        repository: &'a Repository,
        kind: Kind,
        progress: &'a dyn Progress,
    ) -> Result<Self> {
        let salvage = with_retries(|| client.salvage(CROSS_CHECK_BYTES)).await?;
        let client = if salvage.is_some() { client.salvaging() } else { client.clone() };
        for contents in with_retries(|| client.begin_backup()).await? {
            if let Contents::Loading { backup, .. } = contents {
                return Err(Error::Restoring(backup));
            }
        }
        let mut books = with_retries(|| client.history()).await?;
        let mut catalog = Catalog::read(repository).await?;
        catalog.refuse_other_books(books.began).await?;
        let below = match kind {
            Kind::Full => None,
            Kind::Incremental | Kind::Following => match catalog.newest_chain().await {
                Err(Error::NoBackup) if kind == Kind::Following => None,
                chain => Some(chain?),
            },
        };
        if let Some(below) = below.as_ref().filter(|_| repository.archive.is_none())
            && below.parts().any(|part| part.archived.is_some())
        {
            return Err(Error::BaseNeedsArchive(below.top().timestamp));
        }
        if let Some(Salvage { cut, .. }) = salvage {
            // A later backup may have whole transactions that this cluster has lost.
            if let Some(base) = below.as_ref().map(|it| it.top().timestamp).filter(|it| *it > cut) {
                return Err(Error::BeyondCut(base));
            }
            for gap in &mut Arc::make_mut(&mut books).gaps {
                gap.intact_through = gap.intact_through.min(cut);
            }
        }
        let mut series = Self {
            client,
            nodes: Nodes::default(),
            repository,
            progress,
            kind,
            cut: salvage.map(|it| it.whole_through.max(books.began)),
            books,
            base: below.as_ref().map(Base::of),
            interrupted: None,
            checked_from: None,
        };
        series.interrupted = Plan::interrupted(repository, &mut catalog, &series.purpose()).await?;
        Ok(series)
    }

    fn purpose(&self) -> Purpose {
        let (history, archive) = (self.books.id(), self.repository.archive.clone());
        Purpose { history, base: self.base.as_ref().map(|it| it.top.timestamp), archive }
    }

    /// Takes the next backup.
    async fn take(&mut self) -> Result<Summary> {
        self.nodes.refresh(&self.client).await;
        let (repository, mut reach) = (self.repository, Reach::ALL);
        let (claim, manifest, full, tasks) = loop {
            let claim = self.claim_a_moment().await?;
            self.interrupted.take_if(|plan| plan.through >= claim.backup);
            let direction = Direction::Backup { claim, is_salvage: self.cut.is_some() };
            let (cluster, job) = ((&self.client, &self.nodes), (&*self.books.cluster, direction));
            let mut layer = Layer {
                scheduler: Scheduler::new(cluster, repository, job, self.progress),
                at: claim.backup,
                books: &self.books,
                base: self.base.as_ref(),
                is_cut: self.cut.is_some(),
                is_resumable: false,
            };
            let filled = async {
                let manifest = layer.fill(&mut reach, self.purpose(), self.interrupted.as_ref());
                let manifest = Arc::new(manifest.await?);
                // Until now, nothing of this series has kept other books out of the place.
                if !manifest.is_empty() && self.base.as_ref().is_none_or(|it| it.top.is_empty()) {
                    Catalog::read(repository).await?.refuse_other_books(manifest.began).await?;
                }
                Result::Ok((self.check_files(&manifest).await?, manifest))
            };
            let error = match filled.await {
                Ok((full, manifest)) => break (claim, manifest, full, layer.scheduler.counts),
                Err(error) => error,
            };
            // There is only one folder for a cut.
            if error.is_passing() && layer.is_resumable && self.cut.is_none() {
                repository.abandon(claim).await;
            } else {
                repository.discard(claim).await;
            }
            match error {
                Error::KeysCollected => {}
                Error::Cluster(_) => return Err(error),
                _ if self.interrupted.take().is_some() => {
                    self.progress.note(&format!("cannot resume, and so beginning afresh: {error}"));
                }
                _ => return Err(error),
            }
        };

        let (at, name) = (manifest.timestamp, Manifest::name(manifest.timestamp));
        if let Err(error) = repository.write(&name, manifest.encode()).await {
            repository.abandon(claim).await;
            return Err(error);
        }
        let needs = manifest.parts().map(|part| &*part.name).chain([&*name]);
        repository.release(claim, &BTreeSet::from_iter(needs)).await;
        repository.manifest(at).await?.ok_or(Error::Unfinished(at))?;
        self.nodes.note_saved(at).await;

        let (items, archived_items, bytes) = Part::totals(manifest.parts());
        let summary = Summary {
            timestamp: at,
            backup: at,
            has_keys: manifest.rows_since != Manifest::NO_ROWS,
            base: manifest.base,
            items,
            bytes,
            archived_items,
            resumed_items: self.interrupted.take().map_or(0, |plan| plan.adopted_items()),
            tasks,
        };
        self.base = Some(Base::with_layer(self.base.take(), manifest));
        self.checked_from = Some(full);
        Ok(summary)
    }

    /// The cut, or else a moment after all that has been acknowledged, whose folder no other job has.
    async fn claim_a_moment(&self) -> Result<Claim> {
        let base = self.base.as_ref().map(|base| base.top.timestamp);
        let claim = |at| self.repository.claim(at, self.kind == Kind::Following);
        if let Some(cut) = self.cut {
            if let Some(base) = base.filter(|base| *base >= cut) {
                return Err(Error::BeyondCut(base));
            }
            return claim(cut).await?.ok_or(Error::CutIsTaken);
        }
        let mut at = with_retries(|| self.client.clock()).await?.latest;
        if let Some(base) = base.filter(|base| *base >= at) {
            return Err(Error::FromTheFuture(base));
        }
        for _ in 0..MAX_CLAIMS {
            if let Some(claim) = claim(at).await? {
                return Ok(claim);
            }
            // Both jobs may have given way, and must not meet again.
            at = at + Duration::from_nanos(rand::random_range(1..1_000_000));
        }
        Err(Error::Unclaimed)
    }

    /// A backup that has lost a file, or is a layer on one that has, would be worth nothing. Older
    /// backups may also have been deleted meanwhile. Returns the full backup at the bottom.
    async fn check_files(&self, manifest: &Arc<Manifest>) -> Result<Timestamp> {
        let repository = self.repository;
        if let Some((full, base)) = self.checked_from.zip(manifest.base) {
            repository.expect(&Manifest::name(full)).await?;
            repository.expect(&Manifest::name(base)).await?;
            repository.glance_at(manifest.parts().collect()).await?;
            return Ok(full);
        }
        let chain = Catalog::read(repository).await?.chain_under(manifest.clone()).await?;
        repository.glance_at(chain.parts().collect()).await?;
        for below in chain.0.iter().filter(|it| it.timestamp != manifest.timestamp) {
            let own = below.parts().filter(|it| it.archived.is_none()).map(|it| it.name.clone());
            repository.sync(own.chain([Manifest::name(below.timestamp)]).collect()).await?;
        }
        Ok(chain.0[0].timestamp)
    }
}
