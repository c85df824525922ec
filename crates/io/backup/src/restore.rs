//! Restoring a backup.

use futures::{StreamExt, TryStreamExt, stream};
use tally_client::{Client, refuse_before, with_retries};
use tally_types::{BLANK_FOR, Contents, CursorMark, Gap, Item, MAX_BACKUP_LEAD, Timestamp};

use crate::{
    Error, Progress, Repository, Result, Summary,
    cluster::{self, PARALLEL},
    manifest::{Manifest, Part, damaged},
    moment::Moment,
};

/// About how much goes into one log entry.
const LOAD_BYTES: usize = 512 << 10;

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
    let manifests = covering(repository, target.at).await?;
    let top = manifests.last().ok_or(Error::NoBackup)?;
    let at = target.at.unwrap_or(top.timestamp);
    refuse_before(top.began, "at", at).map_err(tally_client::Error::from)?;
    let layers = Layer::all_of(&manifests);
    let job = Job { client, repository, progress, at, chain: Manifest::chain_id(&manifests) };

    let reached = job.reached().await?;
    let name = with_retries(|| client.cluster_name()).await?;
    if manifests.iter().any(|manifest| manifest.cluster.as_ref() == Some(&name)) {
        return Err(Error::SameName(name));
    }
    if at > with_retries(|| client.clock()).await?.latest + MAX_BACKUP_LEAD {
        return Err(Error::FromTheFuture(at));
    }
    let moment = job.verify(&layers, top).await?;
    if let Some(written) = moment.unknown_write.filter(|_| !target.allow_no_keys) {
        return Err(match top.rows_since {
            Manifest::NO_ROWS => Error::NoKeys(top.timestamp),
            since => Error::KeysNotCovered { backup: top.timestamp, written, since },
        });
    }

    let checksum = moment.checksum.wrapping_add(job.checksum_of_rows(top, &moment).await?);

    // Nothing has changed so far.
    job.fill(reached, &layers, &moment, checksum, top).await.map_err(|error| match error {
        Error::Cluster(error) if error.is_passing() => Error::CutShort(error),
        other => other,
    })?;

    let (items, archived_items, bytes) = Part::totals(layers.iter().flat_map(|it| it.parts));
    let has_keys = moment.unknown_write.is_none();
    Ok(Summary {
        timestamp: at,
        backup: top.timestamp,
        has_keys,
        base: manifests.iter().rev().nth(1).map(|it| it.timestamp),
        items,
        bytes,
        archived_items,
    })
}

/// The layers of the oldest complete backup that reaches `at`, or else those of the newest backup.
async fn covering(repository: &Repository, at: Option<Timestamp>) -> Result<Vec<Manifest>> {
    let backups = repository.list().await?;
    let Some(at) = at else {
        return repository.layers(*backups.first().ok_or(Error::NoBackup)?).await;
    };
    let (later, earlier) = backups.split_at(backups.partition_point(|backup| *backup >= at));
    for &backup in later.iter().rev().chain(earlier) {
        match repository.layers(backup).await {
            Err(Error::Unfinished(_)) => {}
            _ if backup < at => return Err(Error::BeyondBackups(backup)),
            layers => return layers,
        }
    }
    Err(Error::NoBackup)
}

/// What is loaded in one step: one backup's history, or at last the collected rows.
struct Layer<'a> {
    parts: &'a [Part],
    /// The layers below have all history up to here. Some of it may be in these parts too.
    after: Option<Timestamp>,
}

impl<'a> Layer<'a> {
    fn all_of(manifests: &'a [Manifest]) -> Vec<Self> {
        let (mut layers, mut after) = (Vec::new(), None);
        for manifest in manifests {
            layers.push(Self { parts: &manifest.history, after });
            after = Some(manifest.timestamp);
        }
        layers.extend(manifests.last().map(|top| Self { parts: &top.rows, after: None }));
        layers
    }

    async fn read(&self, part: &Part, repository: &Repository) -> Result<Vec<Item>> {
        let mut items = repository.read(part).await?;
        items.retain(|item| Some(item.timestamp()) > self.after);
        Ok(items)
    }
}

struct Job<'a> {
    client: &'a Client,
    repository: &'a Repository,
    progress: &'a dyn Progress,
    at: Timestamp,
    chain: u64,
}

impl Job<'_> {
    fn loading(&self, layer: u32) -> Contents {
        Contents::Loading { layer, backup: self.at, chain: self.chain }
    }

    /// Shuts, loads, checks and opens the ranges, going on from where an earlier try has `reached`.
    async fn fill(
        &self,
        reached: Contents,
        layers: &[Layer<'_>],
        moment: &Moment,
        checksum: u64,
        top: &Manifest,
    ) -> Result<()> {
        let Self { client, progress, at, .. } = *self;
        if reached <= self.loading(0) {
            self.advance(self.loading(0)).await?;
        }
        let shut = with_retries(|| client.clock()).await?.latest;
        for (layer, number) in layers.iter().zip(1..) {
            if reached <= self.loading(number) {
                self.load(self.loading(number), layer, moment).await?;
            }
        }
        // After this no replica still says that a range is blank, and no clock is behind the backup.
        cluster::outlast(client, at.max(shut + BLANK_FOR)).await?;
        // If a range is open already, an earlier try has compared them, and clients may have written since.
        let is_checked = matches!(reached, Contents::Restored { .. });
        if !is_checked && cluster::checksum_of_shut(client, at, progress).await? != checksum {
            return Err(Error::Mismatch);
        }
        let resumed = with_retries(|| client.clock()).await?.earliest.max(at.next());
        let parent = CursorMark::of(top.cluster.as_deref().unwrap_or_default());
        let gaps = Gap { intact_through: at, resumed, parent }.after(&top.gaps);
        let restored = Contents::Restored { backup: at, began: top.began };
        match with_retries(|| client.finish_restore(restored, gaps.clone())).await? {
            None => Ok(()),
            Some(other) => Err(self.refuse(other, true).await),
        }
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

    /// Reads every part, and checks that the layers of history make up the whole of it.
    async fn verify(&self, layers: &[Layer<'_>], top: &Manifest) -> Result<Moment> {
        let parts = layers.iter().map(|layer| layer.parts.len() as u64).sum();
        self.progress.begin("checking the backup", parts);
        let mut moment = Moment::new(self.at, top);
        for (layer, number) in layers.iter().zip(1..) {
            let read = async |part| Result::Ok((part, layer.read(part, self.repository).await?));
            let mut parts = stream::iter(layer.parts).map(read).buffer_unordered(PARALLEL);
            while let Some((part, items)) = parts.try_next().await? {
                if number < layers.len() {
                    moment.survey_history(items);
                } else {
                    moment.survey_rows(items);
                }
                self.progress.advance(1, part.bytes);
            }
        }
        if moment.whole_checksum != top.checksum {
            return Err(damaged(
                Manifest::name(top.timestamp),
                "does not match the layers below it",
            ));
        }
        Ok(moment)
    }

    /// The checksum of the collected rows as they were at the moment.
    async fn checksum_of_rows(&self, top: &Manifest, moment: &Moment) -> Result<u64> {
        let sums = stream::iter(&top.rows).map(async |part| {
            let mut items = self.repository.read(part).await?;
            items.retain(|item| moment.needs(item));
            Ok(cluster::checksum_of(&items))
        });
        sums.buffer_unordered(PARALLEL)
            .try_fold(0, async |all, sum| Ok(sum.wrapping_add(all)))
            .await
    }

    async fn load(&self, step: Contents, layer: &Layer<'_>, moment: &Moment) -> Result<()> {
        self.advance(step).await?;
        let parts = layer.parts;
        if !parts.is_empty() {
            self.progress.begin("loading", parts.len() as u64);
        }
        let load = async |part| {
            let mut items = layer.read(part, self.repository).await?;
            items.retain(|item| moment.needs(item));
            for items in batches(&items) {
                with_retries(|| self.client.load_backup_items(step, items)).await?;
            }
            self.progress.advance(1, part.bytes);
            Ok(())
        };
        stream::iter(parts).map(Ok).try_for_each_concurrent(PARALLEL, load).await
    }
}

fn batches(items: &[Item]) -> impl Iterator<Item = &[Item]> {
    let mut bytes = 0;
    items.split_inclusive(move |item| {
        bytes += item.bytes();
        let full = bytes >= LOAD_BYTES;
        bytes = if full { 0 } else { bytes };
        full
    })
}
