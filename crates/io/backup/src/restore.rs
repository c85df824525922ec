//! Restoring a backup.

use std::{cell::RefCell, collections::BTreeSet, time::Instant};

use tally_client::{Client, Via, refuse_before, with_retries};
use tally_types::{
    BLANK_FOR, Contents, FORMATS, Gap, MAX_BACKUP_LEAD, NameHash, ScanKind, Timestamp,
};

use crate::{
    Error, Progress, Repository, Result, Summary, TaskCounts,
    chain::{Catalog, Chain},
    cluster,
    copying::until_checkpoint,
    cuts::Histogram,
    manifest::Manifest,
    nodes::Nodes,
    part::Part,
    scatter::scatter,
    scheduler::{Scheduler, Work},
    task::{Direction, Task},
    verify::{Load, Verified, verify},
};

/// The layer that ranges take all items in. Layer zero only shuts them.
const DATA_LAYER: u32 = 1;

/// What to restore.
#[derive(Clone, Copy, Debug, Default)]
pub struct Target {
    /// Any moment up to the newest backup's, which is the default.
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
    let (chain, chain_id) = choose(client, repository, target.at, progress).await?;
    let top = &**chain.top();
    let at = target.at.unwrap_or(top.timestamp);
    refuse_before(top.began, "at", at).map_err(tally_client::Error::from)?;
    let name = with_retries(|| client.cluster_name()).await?;
    let job = Restore { client, repository, progress, name: &name, top, at, chain: chain_id };

    let reached = job.reached().await?;
    if chain.0.iter().any(|layer| layer.cluster.as_ref() == Some(&name)) {
        return Err(Error::SameName(name));
    }
    if at > with_retries(|| client.clock()).await?.latest + MAX_BACKUP_LEAD {
        return Err(Error::FromTheFuture(at));
    }
    let format = chain.0.iter().map(|layer| layer.format).fold(FORMATS.oldest, u8::max);
    if format > FORMATS.oldest && format > with_retries(|| client.format(Via::Route)).await?.active
    {
        return Err(Error::FormatIsNotActive(format));
    }
    let mut nodes = Nodes::default();
    nodes.refresh(client).await;
    let mut scheduler = job.scheduler(&nodes);
    let verified = verify(&mut scheduler, &chain, at).await?;
    let mut tasks = scheduler.counts;
    drop(scheduler);
    if let Some(written) = verified.unknown_write.filter(|_| !target.allow_no_keys) {
        return Err(match chain.with_rows()[0].rows_since {
            Manifest::NO_ROWS => Error::NoKeys(top.timestamp),
            since => Error::KeysNotCovered { backup: top.timestamp, written, since },
        });
    }

    // Nothing has changed so far.
    let has_keys = verified.unknown_write.is_none();
    let filled = job.fill(reached, verified, &mut nodes, &mut tasks).await;
    let resumed_items = filled.map_err(|error| match error {
        Error::Cluster(error) if error.is_passing() => Error::CutShort(error),
        other => other,
    })?;

    let (items, archived_items, bytes) = Part::totals(chain.parts());
    Ok(Summary {
        timestamp: at,
        backup: top.timestamp,
        has_keys,
        is_final: top.is_final && at == top.timestamp,
        base: chain.0.iter().rev().nth(1).map(|it| it.timestamp),
        items,
        bytes,
        archived_items,
        resumed_items,
        tasks,
    })
}

/// The backups to restore, and the id by which the ranges know them.
///
/// That id is inverted if the restore began with no moment named. So the same command can go on with it when
/// newer backups have come, and never takes up one that was begun for an older, chosen moment.
async fn choose(
    client: &Client,
    repository: &Repository,
    at: Option<Timestamp>,
    progress: &dyn Progress,
) -> Result<(Chain, u64)> {
    let mut catalog = Catalog::read(repository).await?;
    let ranges = with_retries(|| client.range_contents()).await?;
    let begun = ranges.into_iter().find(|range| matches!(range, Contents::Loading { .. }));
    if let Some(Contents::Loading { backup, chain: id, .. }) = begun
        && at.is_none_or(|at| at == backup)
        && catalog.manifest(backup).await?.is_some()
    {
        let chain = catalog.chain(backup).await?;
        if id == !chain.id() {
            progress.note(&format!("going on with backup {backup}, the newest when this began"));
            return Ok((chain, id));
        }
    }
    let chain = match at {
        Some(at) => catalog.covering(at).await?,
        None => catalog.last_saved(progress).await?,
    };
    // One that was begun for a chosen moment may be of the newest backup all the same.
    let is_begun = matches!(begun, Some(Contents::Loading { chain: id, .. }) if id == chain.id());
    let id = if at.is_some() || is_begun { chain.id() } else { !chain.id() };
    Ok((chain, id))
}

struct Restore<'a> {
    client: &'a Client,
    repository: &'a Repository,
    progress: &'a dyn Progress,
    /// The new cluster's.
    name: &'a str,
    top: &'a Manifest,
    at: Timestamp,
    chain: u64,
}

impl Restore<'_> {
    fn loading(&self, layer: u32) -> Contents {
        Contents::Loading { layer, backup: self.at, chain: self.chain }
    }

    /// What the cluster notes this restore's progress under.
    fn id(&self) -> u64 {
        self.chain ^ self.at.0
    }

    fn scheduler<'a>(&'a self, nodes: &'a Nodes) -> Scheduler<'a> {
        let job = (self.name, Direction::Restore(self.top.timestamp));
        Scheduler::new((self.client, nodes), self.repository, job, self.progress)
    }

    /// Shuts, splits, loads, checks and opens the ranges, going on from where an earlier try has
    /// `reached`. Returns how many items that try had loaded.
    async fn fill(
        &self,
        reached: Contents,
        Verified { loads, checksum, histogram, .. }: Verified<'_>,
        nodes: &mut Nodes,
        tasks: &mut TaskCounts,
    ) -> Result<u64> {
        let Self { client, at, top, .. } = *self;
        if reached <= self.loading(0) {
            self.advance(self.loading(0)).await?;
        }
        // After this no replica still says that a range is blank, and no clock is behind the backup.
        let settled = at.max(with_retries(|| client.clock()).await?.latest + BLANK_FOR);
        // If a range is open already, an earlier try has compared them, and clients may have written since.
        let mut loaded = loads.len();
        if !matches!(reached, Contents::Restored { .. }) {
            self.advance(self.loading(DATA_LAYER)).await?;
            loaded = loaded.min(nodes.note_loaded(self.id(), 0).await);
            if loaded == 0 {
                self.scatter(histogram, nodes).await;
            }
            let mut scheduler = self.scheduler(nodes);
            scheduler.counts = *tasks;
            self.load(&mut scheduler, nodes, &loads, loaded).await?;
            cluster::outlast(client, settled).await?;
            let pieces =
                [cluster::lasting(client).await, cluster::collected(client).await].concat();
            if cluster::checksum(&mut scheduler, &pieces, at, ScanKind::Checksum).await? != checksum
            {
                return Err(Error::Mismatch);
            }
            *tasks = scheduler.counts;
        }
        cluster::outlast(client, settled).await?;
        let resumed = with_retries(|| client.clock()).await?.earliest.max(at.next());
        let parent = NameHash::of(top.cluster.as_deref().unwrap_or_default());
        let gaps = Gap { intact_through: at, resumed, parent }.after(&top.gaps);
        let restored = Contents::Restored { backup: at, began: top.began };
        match with_retries(|| client.finish_restore(restored, gaps.clone())).await? {
            None => Ok(Part::totals(loads[..loaded].iter().map(|load| load.part)).0),
            Some(other) => Err(self.refuse(other, true).await),
        }
    }

    /// Splits the empty ranges, and spreads them over the nodes. Only speed rests on that.
    async fn scatter(&self, histogram: Histogram, nodes: &mut Nodes) {
        let cuts = histogram.cuts(nodes.links.len());
        let steps @ 1.. = cuts.len() as u64 else { return };
        self.progress.begin("splitting", steps);
        match scatter(self.client, cuts).await {
            Ok(()) => self.progress.advance(steps, 0),
            Err(error) => self.progress.note(&format!("the ranges will spread later: {error}")),
        }
        nodes.refresh(self.client).await;
    }

    /// Loads all but the first `loaded` parts. Now and then it has the cluster note how many more, from
    /// the first on, are in the ranges' logs.
    async fn load(
        &self,
        scheduler: &mut Scheduler<'_>,
        nodes: &Nodes,
        loads: &[Load<'_>],
        loaded: usize,
    ) -> Result<()> {
        if loaded == loads.len() {
            return Ok(());
        }
        self.progress.begin("loading", (loads.len() - loaded) as u64);
        let left = RefCell::new(BTreeSet::from_iter(loaded..loads.len()));
        let work =
            loads.iter().enumerate().skip(loaded).map(|(id, Load { part, moment, start })| {
                let task = Task::Load((*part).clone(), moment.clone(), self.loading(DATA_LAYER));
                Work { id, task, near: start.clone() }
            });
        let take = |id, _| {
            left.borrow_mut().remove(&id);
            self.progress.advance(1, loads[id].part.bytes);
            Ok(Vec::new())
        };
        let checkpoints = async {
            let (began, mut noted) = (Instant::now(), loaded);
            loop {
                until_checkpoint(began).await;
                let first_left = left.borrow().first().copied();
                if let Some(loaded) = first_left.filter(|first| *first > noted) {
                    noted = nodes.note_loaded(self.id(), loaded).await;
                }
            }
        };
        tokio::select! {
            ended = scheduler.run(work, take) => ended?,
            () = checkpoints => {}
        }
        nodes.note_loaded(self.id(), loads.len()).await;
        Ok(())
    }

    /// How far an earlier try at this restore got. Fails if the cluster holds anything else.
    async fn reached(&self) -> Result<Contents> {
        let ranges = with_retries(|| self.client.range_contents()).await?;
        let unfinished = ranges.iter().any(|range| range.is_shut());
        let is_of_other_chain = |range: &Contents| {
            matches!(*range, Contents::Loading { backup, chain, .. }
                if backup == self.at && chain != self.chain)
        };
        let furthest = ranges.iter().copied().max().unwrap_or(Contents::Blank);
        if furthest != Contents::Written && ranges.iter().any(is_of_other_chain) {
            return Err(Error::OtherChain(self.at));
        }
        match furthest {
            Contents::Blank => Ok(Contents::Blank),
            ours @ (Contents::Loading { backup, .. } | Contents::Restored { backup, .. })
                if backup == self.at && unfinished =>
            {
                Ok(ours)
            }
            other => Err(self.refuse(other, unfinished).await),
        }
    }

    async fn advance(&self, next: Contents) -> Result<()> {
        match with_retries(|| self.client.advance_restore(next)).await? {
            None => Ok(()),
            Some(other) => Err(self.refuse(other, true).await),
        }
    }

    /// A range has `found`, which is not this restore's. Some ranges may be `shut`.
    async fn refuse(&self, found: Contents, shut: bool) -> Error {
        match found {
            // Somebody wrote to one range while a restore was shutting the others.
            Contents::Written if shut => {
                let opened = with_retries(|| self.client.call_off_restore()).await;
                opened.map_or_else(Error::from, |()| Error::NotEmpty)
            }
            Contents::Loading { backup, .. } => Error::Restoring(backup),
            _ => Error::NotEmpty,
        }
    }
}
