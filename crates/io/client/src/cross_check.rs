//! The scans of a cross-check, which finds torn transactions. [`tally_ledger::cross_check`] has the logic.

use std::{sync::Arc, time::Duration};

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use tally_ledger::{
    Error,
    cross_check::{CrossCheck, Exposure, Findings, Torn},
    dates::Correction,
    keys, user_keys,
};
use tally_types::{
    Contents, Descriptor, Head, Key, Position, RangeRequest, Response, Scan, ScanKind, Scanned,
    Span, Timestamp,
};

use crate::{Client, Runtime, Via};

const PARALLEL_SCANS: usize = 8;
/// A window is cut short at this many periods of one range's archived history.
const MAX_PERIODS: usize = 32;
const PAGE_ROWS: u32 = 1000;
/// How often a page is asked for, while the errors are transient.
const MAX_TRIES: u32 = 10;
const PAUSE: Duration = Duration::from_millis(200);
/// It is not worth looking for versions of users' keys over a shorter time than this.
const MIN_REACH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Source {
    Records,
    Versions,
    UsersRows,
}

/// What is still to be read of a window: some keys, in all of its time or in one period of it.
#[derive(Clone, Debug)]
struct Unread {
    source: Source,
    span: Span,
    after: Timestamp,
    through: Timestamp,
}

impl Unread {
    fn new(source: Source, span: Span) -> Self {
        Self { source, span, after: Timestamp::ZERO, through: Timestamp::MAX }
    }

    fn within(self, (after, through): (Timestamp, Timestamp)) -> Option<Self> {
        let (after, through) = (self.after.max(after), self.through.min(through));
        (after < through).then_some(Self { after, through, ..self })
    }

    /// Cuts its time at each of the `ends`. The earliest period comes last.
    fn periods(mut self, ends: &[Timestamp]) -> Result<Vec<Self>, Error> {
        let mut periods = Vec::new();
        for &end in ends.iter().rev() {
            if end <= self.after || end >= self.through {
                return Err(Error::Unintelligible);
            }
            periods.push(Self { after: end, ..self.clone() });
            self.through = end;
        }
        periods.push(self);
        Ok(periods)
    }
}

impl<C: Runtime> Client<C> {
    /// Checks that every transaction acknowledged so far has both its record and its rows. It reads
    /// all history, as a full backup does, and keeps about `max_bytes` in memory.
    pub async fn cross_check(&self, max_bytes: usize) -> Result<Findings, Error> {
        cross_check_after(self, Timestamp::ZERO, &[], max_bytes).await
    }
}

/// The same for the transactions after `intact`, in a recovered cluster whose ranges are `ranges`. It
/// also asks for the action log's rows, and says if it cannot vouch for users' keys.
pub(crate) async fn cross_check_after<C: Runtime>(
    client: &Client<C>,
    intact: Timestamp,
    ranges: &[Arc<Descriptor>],
    max_bytes: usize,
) -> Result<Findings, Error> {
    let began = own_beginning(client).await?;
    let (exposure, until) = (Exposure::new(ranges, began), client.clock().await?.latest);

    // Recent history comes first, while it has its versions. Only the nodes know how far back that is.
    let needed = exposure.keys_after.unwrap_or(until);
    let (mut after, mut recent) = (began.max(intact).min(until), Findings::default());
    while after < until {
        let check = CrossCheck::recent(after, until, max_bytes, exposure);
        match run_check(client, check, Source::Versions).await {
            Ok(findings) => {
                recent = findings;
                break;
            }
            Err(Error::Invalid(_)) => after = later_start(after, needed, until),
            Err(error) => return Err(error),
        }
    }
    // If versions are missing, any use of users' keys, however old, casts doubt.
    let first = if needed < after { Timestamp::ZERO } else { intact };
    if after <= first {
        return Ok(recent);
    }
    let older = CrossCheck::older(first, after, max_bytes, exposure);
    Ok(run_check(client, older, Source::UsersRows).await?.followed_by(recent))
}

/// Adds the corrections whose transfers were lost from these `spans`. The upgrade's scan wrote them apart
/// from their transfers, so each counts as torn when it was written.
pub(crate) async fn check_corrections<C: Runtime>(
    client: &Client<C>,
    spans: &[Span],
    findings: &mut Findings,
) -> Result<(), Error> {
    let now = client.clock().await?.latest;
    let check = |(key, head): (Key, Head)| async move {
        let Some(row) = head.row.filter(|_| Correction::account_of(&key).is_some()) else {
            return Ok(None);
        };
        let id = Correction::from_value(&row.value)?.cause;
        let is_lost =
            spans.iter().any(|it| it.contains_key(&id)) && !has_record(client, &id, now).await?;
        let torn = Torn { timestamp: head.written, id: Some(id), has_record: false };
        Ok::<_, Error>(is_lost.then_some(torn))
    };
    let mut scan = Scan::new(Span::of_prefix(keys::CORRECTION_PREFIX));
    let (kind, via) = (ScanKind::Rows(PAGE_ROWS), Via::RouteWithRetries);
    while let Some(page) = client.next_page(&mut scan, now, kind, via).await? {
        let Scanned::Rows(rows) = page else { return Err(Error::Unintelligible) };
        let mut checks = stream::iter(rows).map(check).buffer_unordered(PARALLEL_SCANS);
        while let Some(torn) = checks.try_next().await? {
            torn.into_iter().for_each(|torn| findings.add(torn));
        }
    }
    Ok(())
}

/// Finds that out by a scan, since a cluster that is shut answers no look-up.
async fn has_record<C: Runtime>(
    client: &Client<C>,
    id: &Key,
    at: Timestamp,
) -> Result<bool, Error> {
    let [start, end] = [id.clone(), Key::concat(&[id, &[0]])].map(Position::of);
    let (mut scan, kind) = (Scan::new(Span { start, end }), ScanKind::Records(Timestamp::ZERO));
    while let Some(page) = client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await? {
        let Scanned::Records(records) = page else { return Err(Error::Unintelligible) };
        if !records.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// When the books began, or if they were restored, the moment that they were restored to.
async fn own_beginning<C: Runtime>(client: &Client<C>) -> Result<Timestamp, Error> {
    // All ranges agree on that moment, and asking the first would be logged as a backup.
    let request = RangeRequest::Backup(user_keys::keys::span().start).into();
    match client.cluster.call(request, Via::RouteWithRetries).await? {
        Response::Contents { contents, .. } => match contents.unfenced() {
            Contents::Restored { backup, .. } => Ok(backup),
            _ => client.beginning().await,
        },
        _ => Err(Error::Unintelligible),
    }
}

async fn run_check<C: Runtime>(
    client: &Client<C>,
    mut check: CrossCheck,
    of_users: Source,
) -> Result<Findings, Error> {
    let users = user_keys::keys::span();
    let ledger = Span { start: keys::span().start, end: users.start.clone() };
    let mut scans = Vec::new();
    for (source, span) in [
        (Source::Records, keys::span()),
        (Source::Records, Span::of_prefix(user_keys::keys::RECORD_PREFIX)),
        (Source::Versions, ledger),
        // The last are asked first.
        (of_users, users),
    ] {
        for Span { start, end } in client.pieces(span).await {
            let whole_rows = Span { start: Position::of(start.key), end: Position::of(end.key) };
            if whole_rows.start < whole_rows.end {
                scans.push(Unread::new(source, whole_rows));
            }
        }
    }
    loop {
        fill_window(client, &mut check, scans.clone()).await?;
        if let Some(findings) = check.finish_window() {
            return Ok(findings);
        }
    }
}

async fn fill_window<C: Runtime>(
    client: &Client<C>,
    check: &mut CrossCheck,
    mut unasked: Vec<Unread>,
) -> Result<(), Error> {
    let mut scans = FuturesUnordered::new();
    loop {
        while scans.len() < PARALLEL_SCANS
            && let Some(part) = unasked.pop()
        {
            let Some(part) = part.within(check.window()) else { continue };
            scans.push(async move { (page_of(client, &part).await, part) });
        }
        let Some((page, mut part)) = scans.next().await else { return Ok(()) };
        let (page, rest) = page?;
        if let Some(span) = rest {
            part.span.end = span.start.clone();
            unasked.push(Unread { span, ..part });
        }
        match page {
            Scanned::Records(records) => {
                records.iter().try_for_each(|(key, record)| check.add_record(key, record))?
            }
            Scanned::Versions(versions) => {
                versions.iter().for_each(|(key, version)| check.add_version(key, version))
            }
            Scanned::Rows(rows) => rows.iter().for_each(|(_, head)| check.add_users_row(head)),
            // Each period passes over all the keys again, so they are read side by side.
            Scanned::Periods(mut ends) if !ends.is_empty() => {
                ends.truncate(MAX_PERIODS);
                unasked.extend(part.periods(&ends)?);
                if let Some(&last) = ends.get(MAX_PERIODS - 1) {
                    check.end_by(last);
                }
            }
            _ => return Err(Error::Unintelligible),
        }
    }
}

async fn page_of<C: Runtime>(
    client: &Client<C>,
    &Unread { source, ref span, after, through }: &Unread,
) -> Result<(Scanned, Option<Span>), Error> {
    let ask = async || {
        let (at, kind) = match source {
            Source::Records => (through, ScanKind::Records(after)),
            Source::Versions => (through, ScanKind::Versions(after)),
            // Users' keys can be read only at a recent timestamp.
            Source::UsersRows => (client.clock().await?.latest, ScanKind::Rows(PAGE_ROWS)),
        };
        let page = client.scan(span.clone(), at, kind, Via::RouteWithRetries).await;
        page.map_err(Error::at_picked_timestamp)
    };
    for _ in 1..MAX_TRIES {
        match ask().await {
            Err(error) if error.is_passing() => client.cluster.pause(PAUSE).await,
            // The timestamp has left the retention window meanwhile. The next try picks another.
            Err(Error::Invalid(_)) if matches!(source, Source::UsersRows) => {}
            result => return result,
        }
    }
    ask().await
}

/// Where to try next, if users' keys have lost versions since `refused`: half as far back, but not
/// skipping the moment that is `needed`.
fn later_start(refused: Timestamp, needed: Timestamp, until: Timestamp) -> Timestamp {
    let half = (until - refused) / 2;
    let next = if half < MIN_REACH { until } else { until - half };
    if refused < needed { next.min(needed) } else { next }
}
