//! Taking a backup, or one after another: what each rests on, and what becomes of its folder.

mod base;
mod following;
mod place;
mod salvage;
mod sealed;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

pub use following::follow;
use futures::future::join;
use tally_client::{Client, History, with_retries};
use tally_types::{Contents, Timestamp};

use crate::{
    Error, Progress, Repository, Result, Summary,
    catalog::Catalog,
    claim::Claim,
    copying::{Plan, Purpose},
    layer::{Base, Layer, Reach},
    manifest::Manifest,
    nodes::Nodes,
    scheduler::Scheduler,
    task::Direction,
};

/// How many folders a backup tries to claim.
const MAX_CLAIMS: usize = 8;
const NO_TOKENS: &str = "warning: the directory does not answer, so this backup has no tokens for a standby to take over";

/// Copies all that was acknowledged before now. An incremental backup is a layer on the newest
/// complete one that rests on the repository's newest full backup.
///
/// It is saved only if the cluster has every write of the other backups there. A recovered cluster that is shut is
/// copied as far as it is [whole](Client::salvage).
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

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Full,
    Incremental,
    /// Incremental, or full if there is nothing to rest on.
    Following {
        /// The place must have this backup of the same command, or a later one. An older copy of it has neither.
        last_saved: Option<Timestamp>,
    },
    /// The same, for the layers of a final backup.
    Final,
}

impl Kind {
    /// Whether it is one of many that a command takes.
    fn is_one_of_many(self) -> bool {
        matches!(self, Self::Following { .. } | Self::Final)
    }
}

/// Backups of one history, each a layer on the one before.
pub struct Series<'a> {
    client: Client,
    nodes: Nodes,
    repository: &'a Repository,
    progress: &'a dyn Progress,
    kind: Kind,
    books: Arc<History>,
    cut: Option<Timestamp>,
    /// Set once every range's fence is known to be sealed. Its backups are then final, unless they are salvages.
    sealed_at: Option<Timestamp>,
    /// Whether the last gap of the books is a recovery's.
    is_recovered: bool,
    /// Whether the cluster takes writes, and is meant to go on doing so.
    runs_on: bool,
    base: Option<Base>,
    interrupted: Option<Plan>,
    /// The full backup at the bottom, once all files from there up have been seen.
    checked_from: Option<Timestamp>,
    /// The newest backup that was there when it began.
    newest_seen: Option<Timestamp>,
    is_place_noted: bool,
}

impl<'a> Series<'a> {
    pub async fn begin(
        client: &Client,
        repository: &'a Repository,
        kind: Kind,
        progress: &'a dyn Progress,
    ) -> Result<Self> {
        let salvage = salvage::find(client).await?;
        let client = if salvage.is_some() { client.salvaging() } else { client.clone() };
        let ranges = with_retries(|| client.begin_backup()).await?;
        for contents in &ranges {
            if contents.is_shut() {
                return Err(Error::in_the_way(*contents));
            }
        }
        let sealed_at = ranges.iter().find_map(|range| range.sealed_at());
        if ranges.iter().any(|range| range.sealed_at() != sealed_at) {
            return Err(Error::HalfSealed);
        }
        let mut books = with_retries(|| client.history()).await?;
        if let Some(refusal) = salvage::mark(Arc::make_mut(&mut books), salvage, sealed_at)
            && kind.is_one_of_many()
        {
            return Err(refusal);
        }
        let catalog = Catalog::read(repository).await?;
        let is_recovered = books.gaps.last().is_some_and(|gap| {
            let restored = ranges.first().map(|range| range.unfenced());
            restored != Some(Contents::Restored { backup: gap.intact_through, began: books.began })
        });
        let runs_on = kind != Kind::Final && sealed_at.is_none() && salvage.is_none();
        let mut series = Self {
            nodes: Nodes::new(&client),
            client,
            repository,
            progress,
            kind,
            cut: salvage.map(|it| it.whole_through.max(books.began)),
            sealed_at: None,
            is_recovered,
            runs_on,
            books,
            base: None,
            interrupted: None,
            checked_from: None,
            newest_seen: catalog.newest(),
            is_place_noted: false,
        };
        series.refuse_emptied(&catalog).await?;
        let below = base::choose(repository, &catalog, &series.books, kind, runs_on).await?;
        series.base = below.as_ref().map(Base::of);
        series.interrupted = Plan::interrupted(repository, &catalog, &series.purpose()).await?;
        if let Some(at) = sealed_at.filter(|_| salvage.is_none()) {
            series.note_seal(at);
        }
        Ok(series)
    }

    fn purpose(&self) -> Purpose {
        let (history, archive) = (self.books.id(), self.repository.archive.clone());
        Purpose { history, base: self.base.as_ref().map(|it| it.top.timestamp), archive }
    }

    /// Takes the next backup.
    pub async fn take(&mut self) -> Result<Summary> {
        self.take_above(Timestamp::ZERO).await
    }

    /// The same, as of a moment that is no earlier than `floor`, whatever the clocks say.
    pub async fn take_above(&mut self, floor: Timestamp) -> Result<Summary> {
        if let Some(saved) = self.saved_final().await? {
            return Ok(saved.summary());
        }
        let floor = floor.max(self.sealed_at.unwrap_or_default());
        let is_final = self.sealed_at.is_some_and(|at| self.books.gap_at(at).is_none());
        let is_salvage = self.cut.is_some() || self.sealed_at.is_some();
        self.nodes.refresh(&self.client).await;
        let (repository, mut reach) = (self.repository, Reach::ALL);
        let (claim, manifest, full, tasks) = loop {
            let claim = self.claim_a_moment(floor).await?;
            self.interrupted.take_if(|plan| plan.through >= claim.backup);
            let direction = Direction::Backup { claim, is_salvage };
            let (cluster, job) = ((&self.client, &self.nodes), (&*self.books.cluster, direction));
            let mut layer = Layer {
                scheduler: Scheduler::new(cluster, repository, job, self.progress),
                at: claim.backup,
                books: &self.books,
                base: self.base.as_ref(),
                is_cut: self.cut.is_some(),
                is_final,
                is_resumable: false,
            };
            let filled = async {
                if self.base.is_none() {
                    self.refuse_vanished().await?;
                }
                let manifest = layer.fill(&mut reach, self.purpose(), self.interrupted.as_ref());
                let tokens = self.nodes.tokens(is_final || self.kind == Kind::Final);
                let (manifest, tokens) = join(manifest, tokens).await;
                let (manifest, tokens) = (manifest?, tokens?);
                let manifest = Arc::new(Manifest { tokens, ..manifest });
                if manifest.tokens.is_none() {
                    self.progress.note(NO_TOKENS);
                }
                Result::Ok((self.check_place(&manifest).await?, manifest))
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
                Error::Cluster(_) | Error::PlaceIsAway(_) => return Err(error),
                _ if self.interrupted.take().is_some() => {
                    self.progress.note(&format!("cannot resume, and so beginning afresh: {error}"));
                }
                _ => return Err(error),
            }
        };

        // A rival may have saved its final backup meanwhile, and a successor have opened from that.
        if let Some(ended) = self.saved_final().await.transpose() {
            repository.discard(claim).await;
            return Ok(ended?.summary());
        }
        let (at, name) = (manifest.timestamp, Manifest::name(manifest.timestamp));
        let write = repository.write(&name, manifest.encode());
        if let Err(error) = repository.add_file((claim, &name), write).await {
            repository.abandon(claim).await;
            return Err(error);
        }
        let needs = manifest.parts().map(|part| &*part.name).chain([&*name]);
        repository.release(claim, &BTreeSet::from_iter(needs)).await;
        repository.manifest(at).await?.ok_or(Error::Unfinished(at))?;
        self.note_place(manifest.format).await;
        if let Err(error) = self.nodes.note_saved(at).await {
            self.progress
                .note(&format!("warning: the nodes' metrics may miss this backup: {error}"));
        }

        let resumed_items = self.interrupted.take().map_or(0, |plan| plan.adopted_items());
        let summary = Summary { resumed_items, tasks, ..manifest.summary() };
        self.base = Some(Base::with_layer(self.base.take(), manifest));
        self.checked_from = Some(full);
        Ok(summary)
    }

    /// The cut, or else a moment after all that has been acknowledged, whose folder no other job has.
    async fn claim_a_moment(&self, floor: Timestamp) -> Result<Claim> {
        let base = self.base.as_ref().map(|base| base.top.timestamp);
        let claim = |at| self.repository.claim(at, self.kind.is_one_of_many());
        if let Some(cut) = self.cut {
            if let Some(base) = base.filter(|base| *base >= cut) {
                return Err(Error::BeyondCut(base));
            }
            return claim(cut).await?.ok_or(Error::CutIsTaken);
        }
        let mut at = with_retries(|| self.client.clock()).await?.latest.max(floor.next());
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

    /// Fails if a backup that is about to be saved lacks something of another there, which may have come meanwhile. It
    /// would also be worth nothing if it had lost a file, or were a layer on one that has, and older backups may
    /// have been deleted. Returns the full backup at the bottom.
    async fn check_place(&self, manifest: &Arc<Manifest>) -> Result<Timestamp> {
        let repository = self.repository;
        let next = Manifest { base: manifest.base, ..Manifest::of_next(&self.books) };
        let admit = |catalog: &Catalog| {
            let written = self.runs_on.then(|| manifest.written_through());
            if let Some(other) = catalog.admit(&next, written)? {
                self.progress.note(&format!(
                    "warning: backup {other} there is of a cluster that came from this one, and both have gone on. \
                     A restore must be told which to take, and a standby waits, until one's backups are moved away"
                ));
            }
            Result::Ok(())
        };
        // An empty backup keeps no other books out of the place.
        let is_first = |base: &Base| base.top.is_empty() && !manifest.is_empty();
        let below = manifest.base.filter(|_| !self.base.as_ref().is_some_and(is_first));
        if let Some((full, base)) = self.checked_from.zip(below) {
            admit(&Catalog::since(repository, base).await?)?;
            repository.expect(&Manifest::name(full)).await?;
            repository.expect(&Manifest::name(base)).await?;
            repository.glance_at(manifest.parts().collect()).await?;
            return Ok(full);
        }
        let catalog = Catalog::read(repository).await?;
        let chain = catalog.chain_under(manifest)?;
        admit(&catalog)?;
        repository.glance_at(chain.parts().collect()).await?;
        for below in chain.0.iter().filter(|it| it.timestamp != manifest.timestamp) {
            let own = below.parts().filter(|it| it.archived.is_none()).map(|it| it.name.clone());
            repository.sync(own.chain([Manifest::name(below.timestamp)]).collect()).await?;
        }
        Ok(chain.0[0].timestamp)
    }
}
