//! What both directions need of the cluster.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tally_client::{Client, Error as ClusterError, with_retries};
use tally_storage::ArchiveFile;
use tally_types::{COLLECTED_PREFIX, ScanKind, Scanned, Span, Timestamp};
use tokio::time::sleep;

use crate::{
    Error, Result,
    repository::PARALLEL_REQUESTS,
    scheduler::{Scheduler, Work},
    task::{Answer, Task, TimedScan},
};

const PAUSE: Duration = Duration::from_millis(100);

/// All of a short scan, at a timestamp that a cluster picked.
pub async fn pages(
    client: &Client,
    span: Span,
    at: Timestamp,
    kind: ScanKind,
) -> Result<Vec<Scanned>> {
    let scan = || client.clone().pages(span.clone(), at, kind).try_collect();
    Ok(with_retries(|| scan().map_err(ClusterError::at_picked_timestamp)).await?)
}

/// The keys whose whole history is kept, cut where ranges start.
pub async fn lasting(client: &Client) -> Vec<Span> {
    let (all, collected) = (Span::of_schemas(), Span::of_prefix(COLLECTED_PREFIX));
    let mut pieces = client.pieces(Span { start: all.start, end: collected.start }).await;
    pieces.extend(client.pieces(Span { start: collected.end, end: all.end }).await);
    pieces
}

/// The other keys, whose old versions are collected.
pub async fn collected(client: &Client) -> Vec<Span> {
    client.pieces(Span::of_prefix(COLLECTED_PREFIX)).await
}

/// The cluster's own checksum of some keys.
pub async fn checksum(
    scheduler: &mut Scheduler<'_>,
    pieces: &[Span],
    at: Timestamp,
    kind: ScanKind,
) -> Result<u64> {
    let (progress, mut total) = (scheduler.progress, 0u64);
    progress.begin("comparing with the cluster", pieces.len() as u64);
    let work = |scans: Vec<_>| Work::new(scans.len(), Task::Sum(scans));
    let take = |given: usize, answer| {
        let Answer::Summed(sum, left) = answer else { return Err(Error::UNINTELLIGIBLE) };
        total = total.wrapping_add(sum);
        progress.advance((given - left.len()) as u64, 0);
        Ok(TimedScan::halves(left).map(work).collect())
    };
    scheduler.run(scheduler.group(pieces, at, kind).into_iter().map(work), take).await?;
    Ok(total)
}

/// The ids of the archive's files that end after a timestamp, of all that the ranges have named so far.
pub async fn archived_files(client: &Client, after: Timestamp) -> Result<BTreeSet<u64>> {
    let now = with_retries(|| client.clock()).await?.latest;
    let lists = stream::iter(lasting(client).await);
    let lists = lists.map(|piece| pages(client, piece, now, ScanKind::Files(after)));
    let mut ids = BTreeSet::new();
    for page in lists.buffer_unordered(PARALLEL_REQUESTS).try_concat().await? {
        let files = ArchiveFile::all_in(&page).ok_or(Error::UNINTELLIGIBLE)?;
        ids.extend(files.iter().map(|file| file.id));
    }
    Ok(ids)
}

/// Waits until `moment` has certainly passed.
pub async fn outlast(client: &Client, moment: Timestamp) -> Result<()> {
    while with_retries(|| client.clock()).await?.earliest <= moment {
        sleep(PAUSE).await;
    }
    Ok(())
}
