//! One gateway's part in the [`Census`] of namespaces.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tally_ledger::{Census, Namespaces, Tenant, keys};
use tally_types::{
    DataRequest, Failure, Head, Key, Position, RangeRequest, Response, ScanKind, Scanned, Span,
    Timestamp, When,
};

use super::{INDEX_PAGE, commits};
use crate::{Cluster, Via, cluster::WINDOW, history::history_of, notes};

/// How many pages are read for each write of the census's row, unless one takes many look-ups.
const PAGES_PER_STEP: usize = 8;
/// How often one request tries to begin a census.
const MAX_TRIES: usize = 4;
/// A scan that is this far behind the clock seldom waits for the safe time.
const SCAN_LAG: Duration = Duration::from_secs(1);

/// A gateway's copy of the census. An old copy only makes requests look, or be sent again, where they need not.
#[derive(Default)]
pub(super) struct CensusCopy {
    copy: Mutex<Option<Arc<Census>>>,
    /// Held while getting the first copy, or hastening the census, so that one request does so for all.
    loading: futures::lock::Mutex<()>,
}

impl CensusCopy {
    pub fn cached(&self) -> Option<Arc<Census>> {
        self.copy.lock().clone()
    }

    pub async fn get(&self, way: (&impl Cluster, Via)) -> Result<Arc<Census>, Failure> {
        if let Some(census) = self.cached() {
            return Ok(census);
        }
        let _turn = self.loading.lock().await;
        match self.cached() {
            Some(census) => Ok(census),
            None => self.read(way).await,
        }
    }

    /// Takes a step for a request that needs the census done, unless another request is at it. Returns it if it is done then.
    pub async fn hasten(&self, way: (&impl Cluster, Via)) -> Result<Option<Arc<Census>>, Failure> {
        let Some(_turn) = self.loading.try_lock() else { return Ok(None) };
        advance(&*self.read(way).await?, way).await.map_err(Failure::of_earlier_step)?;
        Ok(Some(self.read(way).await?).filter(|census| census.is_done()))
    }

    /// Reads the census anew, and settles its doubts about these `holders` of tokens, whose spans must be on the list.
    pub async fn confirm(
        &self,
        holders: &[Tenant],
        way: (&impl Cluster, Via),
    ) -> Result<Arc<Census>, Failure> {
        for _ in 0..MAX_TRIES {
            let stored = self.read(way).await?;
            let confirmed = stored.confirming(holders);
            if confirmed == *stored {
                return Ok(stored);
            }
            notes::write(confirmed.replacing(Some(&stored)), way).await?;
        }
        Err(Failure::Unavailable)
    }

    /// Begins a census, if this history has none.
    pub async fn read(&self, (cluster, via): (&impl Cluster, Via)) -> Result<Arc<Census>, Failure> {
        let position = Position::of(keys::census());
        for _ in 0..MAX_TRIES {
            let stored = Census::from_response(cluster.call(Census::request(), via).await?);
            let stored = stored.or(Err(Failure::Unavailable))?;
            // Books that have the row can no longer be restored into, so the history is read second.
            let history = history_of(cluster, position.clone(), via).await?;
            if let Some(census) = stored.clone().filter(|it| it.is_of(&history)) {
                return Ok(self.copy.lock().insert(Arc::new(census)).clone());
            }
            let opened = history.gaps.iter().map(|gap| gap.resumed).max().unwrap_or_default();
            let clock = cluster.call(RangeRequest::Clock(position.clone()).into(), via).await?;
            let mut census = match clock {
                Response::Clock(now) if opened < Timestamp::MAX => {
                    Census::new(now.latest.max(opened), stored.as_ref(), &history)
                }
                _ => return Err(Failure::Unavailable),
            };
            // Small books are done at once. What this leaves is scanned in the background.
            _ = step(&mut census, (cluster, Via::RouteBriefly)).await;
            notes::write(census.replacing(stored.as_ref()), (cluster, via)).await?;
        }
        Err(Failure::Unavailable)
    }
}

/// Goes on from the `stored` census, and returns what it has stored in its place, unless another gateway came first.
pub(crate) async fn advance(
    stored: &Census,
    way @ (cluster, _): (&impl Cluster, Via),
) -> Result<Option<Census>, Failure> {
    let mut census = stored.clone();
    let stepped = step(&mut census, way).await;
    if census == *stored {
        return stepped.map(|()| None);
    }
    let response = cluster.call(census.replacing(Some(stored)), Via::Route).await?;
    Ok(matches!(response, Response::Written { refusal: None, .. }).then_some(census))
}

async fn step(census: &mut Census, way: (&impl Cluster, Via)) -> Result<(), Failure> {
    for _ in 0..PAGES_PER_STEP {
        let Some(span) = census.unread() else { break };
        let (rows, next) = page(&span, census.at(), way).await?;
        let payments = census.payments_on(&rows);
        let is_long = payments.len() > WINDOW;
        let look_up = |(namespace, key): (_, Key)| async move {
            Ok::<_, Failure>((namespace, commits::find(&key, way).await?, key))
        };
        let mut records = stream::iter(payments).map(look_up).buffer_unordered(WINDOW);
        while let Some((namespace, record, key)) = records.try_next().await? {
            record.inspect(|record| census.count_payment(namespace, &key, record));
        }
        doubt_unlisted(census, &rows, way).await?;
        census.count(&rows, next);
        if is_long {
            break;
        }
    }
    Ok(())
}

/// Has the `census` doubt the spans of the tenants that wrote one of these `rows` before they were listed.
async fn doubt_unlisted(
    census: &mut Census,
    rows: &[(Key, Head)],
    (cluster, via): (&impl Cluster, Via),
) -> Result<(), Failure> {
    let list_at = |(first, moment)| async move {
        let response = cluster.call(Namespaces::request(When::At(moment)), via).await?;
        Ok::<_, Failure>((
            first,
            Namespaces::from_response(response).or(Err(Failure::Unavailable))?,
        ))
    };
    let mut lists = stream::iter(census.oldest_on(rows)).map(list_at).buffer_unordered(WINDOW);
    while let Some((first, list)) = lists.try_next().await? {
        census.count_list(first, &list);
    }
    Ok(())
}

/// All the rows that a short `span` of an index has, at `at` or later.
pub(super) async fn rows(
    mut span: Span,
    at: Timestamp,
    way: (&impl Cluster, Via),
) -> Result<Vec<(Key, Head)>, Failure> {
    let mut all = Vec::new();
    loop {
        let (rows, next) = page(&span, at, way).await?;
        all.extend(rows);
        let Some(next) = next else { return Ok(all) };
        span.start = next;
    }
}

/// Whether a `span` of an index has any row, at `at` or later.
pub(crate) async fn has_rows(
    mut span: Span,
    at: Timestamp,
    way: (&impl Cluster, Via),
) -> Result<bool, Failure> {
    loop {
        match page(&span, at, way).await? {
            (rows, Some(next)) if rows.is_empty() => span.start = next,
            (rows, _) => return Ok(!rows.is_empty()),
        }
    }
}

/// The first rows of a `span` of an index, at `at` or later, and where it goes on.
pub(super) async fn page(
    span: &Span,
    at: Timestamp,
    (cluster, via): (&impl Cluster, Via),
) -> Result<(Vec<(Key, Head)>, Option<Position>), Failure> {
    // No such row ever changes, and a scan of the past may need the archive.
    let clock = cluster.call(RangeRequest::Clock(span.start.clone()).into(), via).await?;
    let Response::Clock(now) = clock else { return Err(Failure::Unavailable) };
    let (at, kind) = (at.max(now.earliest - SCAN_LAG), ScanKind::Rows(INDEX_PAGE));
    match cluster.call(DataRequest::Scan { span: span.clone().into(), at, kind }.into(), via).await
    {
        Ok(Response::Scanned { result: Scanned::Rows(rows), next }) => {
            Ok((rows, next.map(|next| *next).filter(|next| *next < span.end)))
        }
        Ok(_) => Err(Failure::Unavailable),
        // A node has given out this timestamp, so only a clock can be at fault.
        Err(Failure::TooFarAhead) => Err(Failure::ClockUncertain),
        Err(failure) => Err(failure),
    }
}
