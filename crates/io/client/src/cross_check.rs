//! The scans of a cross-check, which finds torn transactions. [`tally_ledger::cross_check`] has the logic.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use tally_ledger::{
    Error,
    cross_check::{CrossCheck, Findings},
    keys, user_keys,
};
use tally_types::{Position, ScanKind, Scanned, Span, Timestamp};

use crate::{Client, RangeInfo, Runtime, Via};

const PARALLEL_SCANS: usize = 8;
const PAGE_ROWS: u32 = 1000;
/// How often a page is asked for, while the errors are transient.
const MAX_TRIES: u32 = 10;
const PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug)]
enum Source {
    Records,
    Versions,
    UsersRows,
}

impl<C: Runtime> Client<C> {
    /// Checks that every transaction acknowledged so far has both its record and its rows. It reads
    /// all history, as a full backup does, and keeps about `max_bytes` in memory.
    pub async fn cross_check(&self, max_bytes: usize) -> Result<Findings, Error> {
        self.cross_check_among(&[], max_bytes).await
    }

    /// The same, but it also looks for users' keys and rows of the action log that revived ranges have
    /// lost. `ranges` are all the cluster's.
    pub async fn cross_check_among(
        &self,
        ranges: &[RangeInfo],
        max_bytes: usize,
    ) -> Result<Findings, Error> {
        let users = user_keys::keys::span();
        let ledger = Span { start: keys::span().start, end: users.start.clone() };
        let mut scans = vec![(Source::UsersRows, users)];
        for (source, span) in [
            (Source::Records, keys::span()),
            (Source::Records, Span::of_prefix(user_keys::keys::RECORD_PREFIX)),
            (Source::Versions, ledger),
        ] {
            for Span { start, end } in self.pieces(span).await {
                let whole_rows =
                    Span { start: Position::of(start.key), end: Position::of(end.key) };
                if whole_rows.start < whole_rows.end {
                    scans.push((source, whole_rows));
                }
            }
        }
        let ranges = Vec::from_iter(ranges.iter().map(|it| &*it.status.route.descriptor));
        let mut check = CrossCheck::new(self.clock().await?.latest, max_bytes, &ranges);
        loop {
            self.fill_window(&mut check, scans.clone()).await?;
            if let Some(findings) = check.finish_window() {
                return Ok(findings);
            }
        }
    }

    async fn fill_window(
        &self,
        check: &mut CrossCheck,
        mut unasked: Vec<(Source, Span)>,
    ) -> Result<(), Error> {
        let mut scans = FuturesUnordered::new();
        loop {
            while scans.len() < PARALLEL_SCANS
                && let Some((source, span)) = unasked.pop()
            {
                let window = check.window();
                scans.push(async move {
                    let page = self.page_of(source, &span, window).await;
                    (source, span, page)
                });
            }
            let Some((source, span, page)) = scans.next().await else { return Ok(()) };
            let (page, mut rest) = page?;
            match page {
                Scanned::Records(records) => {
                    records.iter().try_for_each(|(key, record)| check.add_record(key, record))?
                }
                Scanned::Versions(versions) => {
                    versions.iter().for_each(|(key, version)| check.add_version(key, version))
                }
                Scanned::Rows(rows) => rows.iter().for_each(|(_, head)| check.add_users_row(head)),
                Scanned::Periods(ends) => {
                    let end = ends.first().filter(|end| **end > check.window().0);
                    check.end_by(*end.ok_or(Error::Unintelligible)?);
                    rest = Some(span);
                }
                _ => return Err(Error::Unintelligible),
            }
            unasked.extend(rest.map(|rest| (source, rest)));
        }
    }

    async fn page_of(
        &self,
        source: Source,
        span: &Span,
        (after, through): (Timestamp, Timestamp),
    ) -> Result<(Scanned, Option<Span>), Error> {
        let ask = async || {
            let (at, kind) = match source {
                Source::Records => (through, ScanKind::Records(after)),
                Source::Versions => (through, ScanKind::Versions(after)),
                // Users' keys can be read only at a recent timestamp.
                Source::UsersRows => (self.clock().await?.latest, ScanKind::Rows(PAGE_ROWS)),
            };
            let page = self.scan(span.clone(), at, kind, Via::RouteWithRetries).await;
            page.map_err(Error::at_picked_timestamp)
        };
        for _ in 1..MAX_TRIES {
            match ask().await {
                Err(error) if error.is_passing() => self.cluster.pause(PAUSE).await,
                // The timestamp has left the retention window meanwhile. The next try picks another.
                Err(Error::Invalid(_)) if matches!(source, Source::UsersRows) => {}
                result => return result,
            }
        }
        ask().await
    }
}
