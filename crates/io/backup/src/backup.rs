//! Taking a backup.

use std::{cell::Cell, mem, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use tally_client::{Client, Error::Invalid, Expected, History, with_retries};
use tally_types::{
    COLLECTED_PREFIX, Contents, Item, Scan, ScanKind, Scanned, Span, Timestamp, Version,
};

use crate::{
    Error, Progress, Repository, Result, Summary,
    archived::Archived,
    cluster::{self, PARALLEL},
    manifest::{Manifest, Part},
    repository::Claim,
};

/// A part ends with the page that takes it past this, before compression.
const PART_BYTES: usize = 8 << 20;
/// How many folders a backup tries to claim.
const MAX_CLAIMS: usize = 8;
const PAGE_ROWS: u32 = 10_000;
/// If the nodes keep less than this of the collected rows' past, a backup takes none of it.
const MIN_REACH: Duration = Duration::from_millis(250);

/// Copies all that was acknowledged before now. An incremental backup is a layer on the newest
/// complete one that rests on the repository's newest full backup.
///
/// A recovered cluster that is shut is copied as of its [cut](Client::cut), since what follows may be torn.
pub async fn backup(
    client: &Client,
    repository: &Repository,
    incremental: bool,
    progress: &dyn Progress,
) -> Result<Summary> {
    repository.reach().await?;
    let cut = with_retries(|| client.cut()).await?;
    let client = if cut.is_some() { &client.salvaging() } else { client };
    for contents in with_retries(|| client.begin_backup()).await? {
        if let Contents::Loading { backup, .. } = contents {
            return Err(Error::Restoring(backup));
        }
    }
    let books = with_retries(|| client.history()).await?;
    refuse_other_books(repository, books.began).await?;
    let below = if incremental { newest_chain(repository).await? } else { Vec::new() };
    let base = below.last();
    let (_, archived_below, _) = Part::totals(below.iter().flat_map(|layer| &layer.history));
    if let Some(base) = base.filter(|_| archived_below > 0 && repository.archive.is_none()) {
        return Err(Error::BaseNeedsArchive(base.timestamp));
    }
    glance_at_all(repository, below.iter().flat_map(|layer| &layer.history)).await?;
    let uncovered = base.map_or(books.began, |it| it.timestamp);
    let (cut, mut reach) = (cut.map(|cut| cut.max(books.began)), Some(Duration::MAX));
    let (manifest, claim) = loop {
        let (at, claim) = claim_a_moment(client, repository, base, cut).await?;
        let rows_since = reach.map_or(Manifest::NO_ROWS, |reach| uncovered.max(at - reach).min(at));
        let (parts, checksum) = Default::default();
        let job = Job { client, repository, progress, at, parts, checksum };
        let error = match job.run(base, &books, rows_since).await {
            Ok(manifest) => break (manifest, claim),
            Err(error) => error,
        };
        // If this fails too, what is left has no manifest, and so is never restored.
        let _ = repository.discard(at, claim).await;
        // Only the nodes know how far back they keep those rows' versions.
        reach = match (error, reach.map(|_| (at - rows_since) / 2)) {
            (Error::Cluster(Invalid(_)), Some(half)) if !half.is_zero() => {
                Some(if half < MIN_REACH { Duration::ZERO } else { half })
            }
            // A range that lost nothing may have collected what they were at the cut.
            (Error::Cluster(Invalid(_)), Some(_)) if cut.is_some() => None,
            (error, _) => return Err(error),
        };
    };
    let at = manifest.timestamp;
    if let Err(error) = check_files(repository, &manifest, progress).await {
        let _ = repository.discard(at, claim).await;
        return Err(error);
    }
    repository.write(&Manifest::name(at), manifest.encode()).await?;
    repository.release(claim).await;
    repository.manifest(at).await?.ok_or(Error::Unfinished(at))?;
    let (items, archived_items, bytes) =
        Part::totals(manifest.history.iter().chain(&manifest.rows));
    Ok(Summary {
        timestamp: at,
        backup: at,
        has_keys: manifest.rows_since != Manifest::NO_ROWS,
        base: manifest.base,
        items,
        bytes,
        archived_items,
    })
}

/// A restore takes the newest backup, so one of other books would hide those that are there. Backups
/// that are empty or cannot be restored have nothing to hide.
async fn refuse_other_books(repository: &Repository, began: Timestamp) -> Result<()> {
    for timestamp in repository.list().await? {
        match repository.manifest(timestamp).await {
            Ok(Some(it)) if it.began == began && !it.is_empty() => break,
            Ok(Some(it)) if !it.is_empty() => return Err(Error::OtherBooks(timestamp)),
            Ok(_) | Err(Error::Damaged { .. } | Error::Format(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// The `cut`, or else a moment after all that has been acknowledged, whose folder no other job has.
async fn claim_a_moment(
    client: &Client,
    repository: &Repository,
    base: Option<&Manifest>,
    cut: Option<Timestamp>,
) -> Result<(Timestamp, Claim)> {
    if let Some(cut) = cut {
        if let Some(base) = base.filter(|base| base.timestamp >= cut) {
            return Err(Error::BeyondCut(base.timestamp));
        }
        return Ok((cut, repository.claim(cut).await?.ok_or(Error::CutIsTaken)?));
    }
    let mut at = with_retries(|| client.clock()).await?.latest;
    if let Some(base) = base.filter(|base| base.timestamp >= at) {
        return Err(Error::FromTheFuture(base.timestamp));
    }
    for _ in 0..MAX_CLAIMS {
        if let Some(claim) = repository.claim(at).await? {
            return Ok((at, claim));
        }
        // Both jobs may have given way, and must not meet again.
        at = at + Duration::from_nanos(rand::random_range(1..1_000_000));
    }
    Err(Error::Unclaimed)
}

/// The newest full backup, and the newest layers on it. A layer that was taken while that backup was
/// under way is newer, but rests on older backups, which the operator may now delete.
async fn newest_chain(repository: &Repository) -> Result<Vec<Manifest>> {
    let mut newer = Vec::new();
    for timestamp in repository.list().await? {
        match repository.manifest(timestamp).await? {
            Some(full) if full.base.is_none() => {
                let mut on_it = vec![timestamp];
                for (layer, base) in newer.into_iter().rev() {
                    if on_it.contains(&base) {
                        on_it.push(layer);
                    }
                }
                return repository.layers(on_it[on_it.len() - 1]).await;
            }
            Some(layer) => newer.extend(layer.base.map(|base| (timestamp, base))),
            None => {}
        }
    }
    // Layers with no full backup below them say what is missing.
    repository.layers(newer.first().ok_or(Error::NoBackup)?.0).await
}

/// Reads back what a backup has written, and looks for the other files that it needs.
async fn check_files(
    repository: &Repository,
    layer: &Manifest,
    progress: &dyn Progress,
) -> Result<()> {
    let (written, archived): (Vec<_>, Vec<_>) =
        layer.history.iter().chain(&layer.rows).partition(|part| part.archived.is_none());
    progress.begin("reading back", written.len() as u64);
    let read = |part| async move { repository.read(part).await.map(|_| progress.advance(1, 0)) };
    stream::iter(written).map(Ok).try_for_each_concurrent(PARALLEL, read).await?;
    glance_at_all(repository, archived.into_iter()).await?;
    // Older backups may have been deleted meanwhile.
    let below = repository.layers_below(layer).await?;
    glance_at_all(repository, below.iter().flat_map(|layer| &layer.history)).await
}

/// A backup that has lost a file, or is a layer on one that has, would be worth nothing.
async fn glance_at_all(repository: &Repository, parts: impl Iterator<Item = &Part>) -> Result<()> {
    let parts = stream::iter(parts).map(Ok);
    parts.try_for_each_concurrent(PARALLEL, |part| repository.glance_at(part)).await
}

struct Job<'a> {
    client: &'a Client,
    repository: &'a Repository,
    progress: &'a dyn Progress,
    at: Timestamp,
    /// How many have been begun.
    parts: Cell<u64>,
    /// Of the history written so far.
    checksum: Cell<u64>,
}

impl Job<'_> {
    async fn run(
        &self,
        base: Option<&Manifest>,
        books: &History,
        rows_since: Timestamp,
    ) -> Result<Manifest> {
        // These come first, while their old versions are still there.
        let rows = match rows_since {
            Manifest::NO_ROWS => Vec::new(),
            since => self.copy_collected_rows(since).await?,
        };

        let (after, below) = base.map_or((Timestamp::ZERO, 0), |it| (it.timestamp, it.checksum));
        self.checksum.set(below);
        let (mut history, after) = self.name_archived(&books.cluster, after).await?;
        let scans = [(self.at, ScanKind::Versions(after)), (self.at, ScanKind::Records(after))];
        let pieces = cluster::lasting(self.client).await;
        history.extend(self.copy_all("copying history", pieces, &scans).await?);

        let checksum = cluster::checksum(self.client, self.at, self.progress).await?;
        let present = with_retries(|| self.client.history()).await?;
        Expected::Seen(books.id().into()).check(&present.id())?;
        if checksum != self.checksum.get() {
            return Err(match (&self.repository.archive, base) {
                (Some(url), _) => Error::OtherArchive(url.clone()),
                (None, Some(_)) => Error::OtherHistory,
                (None, None) => Error::Mismatch,
            });
        }
        Ok(Manifest {
            timestamp: self.at,
            cluster: Some(books.cluster.clone()),
            began: books.began,
            gaps: books.gaps.clone(),
            base: base.map(|it| it.timestamp),
            checksum,
            history,
            rows,
            rows_since,
        })
    }

    async fn copy_collected_rows(&self, since: Timestamp) -> Result<Vec<Part>> {
        // One row shows whether their versions reach so far back.
        let collected = Span::of_prefix(COLLECTED_PREFIX);
        cluster::page(self.client, &mut Scan::new(collected.clone()), since, ScanKind::Rows(1))
            .await?;
        let scans = [(since, ScanKind::Rows(PAGE_ROWS)), (self.at, ScanKind::Versions(since))];
        self.copy_all("copying keys", self.client.pieces(collected).await, &scans).await
    }

    /// The parts in the archive that have history after a timestamp, and how far they have all of it.
    async fn name_archived(
        &self,
        cluster: &str,
        after: Timestamp,
    ) -> Result<(Vec<Part>, Timestamp)> {
        let Some(url) = self.repository.archive.clone() else { return Ok((Vec::new(), after)) };
        let through = with_retries(|| self.client.archived_through()).await?.clamp(after, self.at);
        let named = cluster::archived_files(self.client, after).await?;
        let (parts, checksum) =
            Archived { url, after, through }.parts(cluster, &named, self.progress).await?;
        self.checksum.update(|sum| sum.wrapping_add(checksum));
        Ok((parts, through))
    }

    async fn copy_all(
        &self,
        phase: &'static str,
        pieces: Vec<Span>,
        scans: &[(Timestamp, ScanKind)],
    ) -> Result<Vec<Part>> {
        self.progress.begin(phase, (pieces.len() * scans.len()) as u64);
        let scans = pieces.iter().flat_map(|piece| scans.iter().map(move |scan| (piece, *scan)));
        let copies =
            stream::iter(scans).map(|(piece, (at, kind))| self.copy(piece.clone(), at, kind));
        copies.buffer_unordered(PARALLEL).try_concat().await
    }

    async fn copy(&self, piece: Span, at: Timestamp, kind: ScanKind) -> Result<Vec<Part>> {
        let (mut parts, mut items, mut bytes) = (Vec::new(), Vec::new(), 0);
        let mut rest = Scan::new(piece);
        while let Some(page) = cluster::page(self.client, &mut rest, at, kind).await? {
            let page = itemize(page)?;
            bytes += page.iter().map(Item::bytes).sum::<usize>();
            items.extend(page);
            if !items.is_empty() && (bytes >= PART_BYTES || rest.is_done()) {
                parts.push(self.write(mem::take(&mut items)).await?);
                bytes = 0;
            }
        }
        self.progress.advance(1, 0);
        Ok(parts)
    }

    async fn write(&self, mut items: Vec<Item>) -> Result<Part> {
        // They may be of several periods, and a restore is quickest with them in order.
        items.sort_by_cached_key(Item::position);
        self.checksum.update(|sum| sum.wrapping_add(cluster::checksum_of(&items)));
        let number = self.parts.replace(self.parts.get() + 1);
        let (part, bytes) = Part::encode(format!("{}/{number:08}.part", self.at), &items);
        self.repository.write(&part.name, bytes).await?;
        self.progress.advance(0, part.bytes);
        Ok(part)
    }
}

fn itemize(page: Scanned) -> Result<Vec<Item>> {
    Ok(match page {
        Scanned::Versions(versions) => {
            versions.into_iter().map(|(key, version)| Item::Version(key, version)).collect()
        }
        Scanned::Records(records) => {
            records.into_iter().map(|(key, record)| Item::Record(key, record)).collect()
        }
        Scanned::Rows(rows) => (rows.into_iter())
            .map(|(key, head)| Item::Version(key, Version::new(head, 0, None)))
            .collect(),
        _ => return Err(tally_client::Error::Unintelligible.into()),
    })
}
