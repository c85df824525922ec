//! Whether the books have only a part of an export.
//!
//! One row gives the books [either to an export or to clients](Source). A recovery can lose that row, and keep accounts
//! that came after it. Those may be a part of an export too.

use std::sync::Arc;

use tally_ledger::{
    Error,
    imported::{Origin, Source},
    keys,
};
use tally_types::{
    DataRequest, History, Position, Request, Response, Scan, ScanKind, Scanned, Timestamp, When,
};
use tokio::sync::Mutex;

use crate::{Client, Cluster, Via};

const PAGE_ROWS: u32 = 1000;

/// Why clients are shut out of the books. Each message says what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message says what it is")]
pub enum PartialImport {
    #[error(
        "an import into the books is unfinished, so clients are shut out. Run `tallydb import` again, with the same export"
    )]
    Unfinished,
    #[error(
        "a recovery has lost the first write to these books, so they may be a part of an import, and clients are shut \
         out. Begin again with an empty cluster, or move them there with `tallydb export`"
    )]
    RowLost,
}

impl PartialImport {
    /// Finds out whether the books are such. `client` needs a [pass](crate::GatePass).
    pub async fn of(client: &Client) -> Result<Option<Self>, Error> {
        Ok(match RowReader::new(client).read(When::Now, Via::Route).await? {
            (_, ImportState::Partial(partial)) => Some(partial),
            (_, ImportState::NoRow | ImportState::OfClients | ImportState::Whole(_)) => None,
        })
    }
}

/// What the row says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ImportState {
    /// The books are empty, or of a release that wrote none.
    NoRow,
    OfClients,
    Partial(PartialImport),
    /// They have had all of an export since this moment.
    Whole(Timestamp),
}

/// Reads the row, also of a cluster that is fenced or has yet to be verified.
#[derive(Debug)]
pub(crate) struct RowReader {
    client: Client,
    /// Whether the books of this history have lost the row.
    verdict: Mutex<Option<(Arc<History>, bool)>>,
}

impl RowReader {
    pub fn new(client: &Client) -> Self {
        Self { client: client.salvaging(), verdict: Mutex::default() }
    }

    /// The moment that it has read, and what it found. Only a strong read can tell that the row is lost.
    pub async fn read(&self, when: When, via: Via) -> Result<(Timestamp, ImportState), Error> {
        let read = Request::Salvage(DataRequest::Read { key: keys::origin(), when }.into());
        let response = self.client.cluster.call(read, via).await?;
        let Response::Row { at, .. } = response else { return Err(Error::Unintelligible) };
        let state = match Source::from_response(response)? {
            Some(Source::Clients) => ImportState::OfClients,
            Some(Source::Export(stored))
                if Origin::is_whole(&stored, &*self.history(via).await?) =>
            {
                ImportState::Whole(stored.timestamp)
            }
            Some(Source::Export(_)) => ImportState::Partial(PartialImport::Unfinished),
            None if when == When::Now && self.is_lost(at, via).await? => {
                ImportState::Partial(PartialImport::RowLost)
            }
            None => ImportState::NoRow,
        };
        Ok((at, state))
    }

    /// Whether books that had no row at `at` had accounts then. `None` while they may yet be restored into.
    pub async fn is_of_earlier_release(&self, at: Timestamp) -> Result<Option<bool>, Error> {
        if !self.history(Via::Route).await?.is_final() {
            return Ok(None);
        }
        self.has_account(at, |_| true).await.map(Some)
    }

    async fn history(&self, via: Via) -> Result<Arc<History>, Error> {
        self.client.history_from(Position::of(keys::origin()), via).await
    }

    /// Books of earlier releases have no row either. So it counts as lost only if the books had no account when a gap began,
    /// and at `now` have some that were all last written in it.
    async fn is_lost(&self, now: Timestamp, via: Via) -> Result<bool, Error> {
        let history = self.history(via).await?;
        let cuts = history.gaps.iter().map(|gap| gap.intact_through);
        // An estimate of format 9 can lie before the beginning.
        let Some(cut) = cuts.filter(|cut| *cut >= history.began).min() else { return Ok(false) };
        let mut verdict = self.verdict.lock().await;
        if let Some((_, is_lost)) = verdict.as_ref().filter(|(of, _)| *of == history) {
            return Ok(*is_lost);
        }
        let is_lost = !self.has_account(now, |written| history.gap_at(written).is_none()).await?
            && self.has_account(now, |_| true).await?
            && !self.has_account(cut, |_| true).await?;
        *verdict = Some((history, is_lost));
        Ok(is_lost)
    }

    /// Whether the books had an account at `at` whose last write passes `test`.
    async fn has_account(
        &self,
        at: Timestamp,
        test: impl Fn(Timestamp) -> bool,
    ) -> Result<bool, Error> {
        let (mut scan, kind) = (Scan::new(keys::span()), ScanKind::Rows(PAGE_ROWS));
        while let Some(page) =
            self.client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await?
        {
            let Scanned::Rows(rows) = page else { return Err(Error::Unintelligible) };
            if rows.iter().any(|(_, head)| test(head.written)) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
