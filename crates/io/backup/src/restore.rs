//! Restoring a backup.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tally_client::{Client, refuse_before, with_retries};
use tally_types::{BLANK_FOR, Contents, Item, Timestamp};

use crate::{
    Error, Progress, Repository, Result, Summary,
    cluster::{self, PARALLEL},
    manifest::{Manifest, Part, damaged},
    moment::Moment,
};

/// About how much goes into one log entry.
const LOAD_BYTES: usize = 512 << 10;
/// A backup that is further ahead of the cluster's clocks than this is not waited for.
const MAX_CLOCK_LEAD: Duration = Duration::from_secs(10);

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
    let manifests = covering(repository, target.at).await?;
    let top = manifests.last().ok_or(Error::NoBackup)?;
    let at = target.at.unwrap_or(top.timestamp);
    refuse_before(top.began, "at", at).map_err(tally_client::Error::from)?;
    let mut layers: Vec<_> = manifests.iter().map(|it| &it.history[..]).collect();
    layers.push(&top.rows);
    let job = Job { client, repository, progress, at };

    let reached = job.reached().await?;
    let name = with_retries(|| client.cluster_name()).await?;
    if manifests.iter().any(|manifest| manifest.cluster.as_ref() == Some(&name)) {
        return Err(Error::SameName(name));
    }
    if at > with_retries(|| client.clock()).await?.latest + MAX_CLOCK_LEAD {
        return Err(Error::FromTheFuture(at));
    }
    let moment = job.verify(&layers, top).await?;
    if let Some(written) = moment.unknown_write.filter(|_| !target.allow_no_keys) {
        return Err(Error::KeysNotCovered {
            backup: top.timestamp,
            written,
            since: top.rows_since,
        });
    }

    // Nothing has changed so far.
    if reached <= job.loading(0) {
        job.advance(job.loading(0)).await?;
    }
    let shut = with_retries(|| client.clock()).await?.latest;
    for (parts, number) in layers.iter().zip(1..) {
        if reached <= job.loading(number) {
            job.load(job.loading(number), parts, &moment).await?;
        }
    }
    // After this no replica still says that a range is blank, and no clock is behind the backup.
    cluster::outlast(client, at.max(shut + BLANK_FOR)).await?;
    job.advance(Contents::Restored { backup: at, began: top.began }).await?;

    if cluster::checksum(client, at, progress).await? != moment.checksum {
        return Err(Error::Mismatch);
    }
    let (items, archived_items, bytes) = Part::totals(layers.iter().copied().flatten());
    let has_keys = moment.unknown_write.is_none();
    Ok(Summary {
        timestamp: at,
        backup: top.timestamp,
        has_keys,
        base: top.base,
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

struct Job<'a> {
    client: &'a Client,
    repository: &'a Repository,
    progress: &'a dyn Progress,
    at: Timestamp,
}

impl Job<'_> {
    fn loading(&self, layer: u32) -> Contents {
        Contents::Loading { layer, backup: self.at }
    }

    /// How far an earlier try at this restore got. Fails if the cluster holds anything else.
    async fn reached(&self) -> Result<Contents> {
        let ranges = with_retries(|| self.client.range_contents()).await?;
        let unfinished = ranges.iter().any(|range| range.is_shut());
        match ranges.into_iter().max().unwrap_or(Contents::Blank) {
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
    async fn verify(&self, layers: &[&[Part]], top: &Manifest) -> Result<Moment> {
        self.progress.begin("checking the backup", layers.iter().map(|it| it.len() as u64).sum());
        let mut moment = Moment::new(self.at, top);
        for (parts, number) in layers.iter().zip(1..) {
            let read = async |part| Result::Ok((part, self.repository.read(part).await?));
            let mut parts = stream::iter(*parts).map(read).buffer_unordered(PARALLEL);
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

    async fn load(&self, layer: Contents, parts: &[Part], moment: &Moment) -> Result<()> {
        self.advance(layer).await?;
        if !parts.is_empty() {
            self.progress.begin("loading", parts.len() as u64);
        }
        let load = async |part| {
            let mut items = self.repository.read(part).await?;
            items.retain(|item| moment.needs(item));
            for items in batches(&items) {
                with_retries(|| self.client.load_backup_items(layer, items)).await?;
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
