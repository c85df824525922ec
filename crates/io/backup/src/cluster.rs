//! What both directions need of the cluster.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tally_client::{Client, Error, Via, with_retries};
use tally_storage::{ArchiveFile, summary::Checksum};
use tally_types::{COLLECTED_PREFIX, Item, Position, Scan, ScanKind, Scanned, Span, Timestamp};
use tokio::time::sleep;

use crate::Progress;

/// How many ranges or parts are worked on at once.
pub const PARALLEL: usize = 8;
const PAUSE: Duration = Duration::from_millis(100);

/// The next page of what is left of a scan, at a timestamp that a cluster picked.
pub async fn page(
    client: &Client,
    rest: &mut Scan,
    at: Timestamp,
    kind: ScanKind,
) -> Result<Option<Scanned>, Error> {
    while let Some((span, at, kind)) = rest.step(at, kind) {
        let scan = || {
            client
                .scan(span.clone(), at, kind, Via::RouteWithRetries)
                .map_err(Error::at_picked_timestamp)
        };
        let (answer, more) = with_retries(scan).await?;
        if let Some(page) = rest.advance(answer, more.map(|more| more.start)) {
            return Ok(Some(page));
        }
    }
    Ok(None)
}

/// The keys whose whole history is kept, cut where ranges start but never within a row's history.
pub async fn lasting(client: &Client) -> Vec<Span> {
    let (all, collected) = (Span::of_schemas(), Span::of_prefix(COLLECTED_PREFIX));
    let mut pieces = client.pieces(Span { start: all.start, end: collected.start }).await;
    pieces.extend(client.pieces(Span { start: collected.end, end: all.end }).await);
    let whole_rows =
        |Span { start, end }| Span { start: Position::of(start.key), end: Position::of(end.key) };
    pieces.into_iter().map(whole_rows).filter(|piece| piece.start < piece.end).collect()
}

/// The cluster's own checksum of those keys.
pub async fn checksum(
    client: &Client,
    at: Timestamp,
    progress: &dyn Progress,
) -> Result<u64, Error> {
    sum_pieces(client, lasting(client).await, async || Ok(at), progress).await
}

/// The checksum of all that shut ranges hold, none of which should be newer than `at`.
pub async fn checksum_of_shut(
    client: &Client,
    at: Timestamp,
    progress: &dyn Progress,
) -> Result<u64, Error> {
    let mut pieces = lasting(client).await;
    pieces.extend(client.pieces(Span::of_prefix(COLLECTED_PREFIX)).await);
    // Nothing changes there, but collected rows can only be read at a recent timestamp.
    let now = async || Ok(with_retries(|| client.clock()).await?.earliest.max(at));
    sum_pieces(client, pieces, now, progress).await
}

async fn sum_pieces(
    client: &Client,
    pieces: Vec<Span>,
    at: impl AsyncFn() -> Result<Timestamp, Error>,
    progress: &dyn Progress,
) -> Result<u64, Error> {
    progress.begin("comparing with the cluster", pieces.len() as u64);
    let sums = stream::iter(pieces).map(async |piece| {
        let (mut sum, mut rest) = (0u64, Scan::new(piece));
        while !rest.is_done() {
            let page = page(client, &mut rest, at().await?, ScanKind::Checksum).await?;
            let Some(Scanned::Checksum(part)) = page else { return Err(Error::Unintelligible) };
            sum = sum.wrapping_add(part);
        }
        progress.advance(1, 0);
        Ok(sum)
    });
    sums.buffer_unordered(PARALLEL).try_fold(0, async |all, sum| Ok(sum.wrapping_add(all))).await
}

/// The ids of the archive's files that end after a timestamp, of all that the ranges have named so far.
pub async fn archived_files(client: &Client, after: Timestamp) -> Result<BTreeSet<u64>, Error> {
    let now = with_retries(|| client.clock()).await?.latest;
    let lists = stream::iter(lasting(client).await).map(async |piece| {
        let (mut ids, mut rest) = (Vec::new(), Scan::new(piece));
        while let Some(page) = page(client, &mut rest, now, ScanKind::Files(after)).await? {
            let files = ArchiveFile::all_in(&page).ok_or(Error::Unintelligible)?;
            ids.extend(files.iter().map(|file| file.id));
        }
        Ok::<_, Error>(ids)
    });
    Ok(lists.buffer_unordered(PARALLEL).try_concat().await?.into_iter().collect())
}

/// What some items add to that checksum.
pub fn checksum_of(items: &[Item]) -> u64 {
    let mut checksum = Checksum::up_to(Timestamp::MAX);
    for item in items {
        match item {
            Item::Version(key, it) => checksum.add_version(key, it),
            Item::Record(key, record) => checksum.add_record(key, record),
        }
    }
    checksum.sum()
}

/// Waits until `moment` has certainly passed.
pub async fn outlast(client: &Client, moment: Timestamp) -> Result<(), Error> {
    while with_retries(|| client.clock()).await?.earliest <= moment {
        sleep(PAUSE).await;
    }
    Ok(())
}
