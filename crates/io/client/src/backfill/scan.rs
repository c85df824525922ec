//! The backfill's scan of all commits.

use std::time::Duration;

use futures::future::join_all;
use tally_ledger::{
    AccountId, Error, keys,
    pointer::backfill::{self, Progress},
};
use tally_types::{Response, Scan, ScanKind, Scanned, Span, Timestamp};
use tokio::time::{Instant, sleep};

use super::Backfill;
use crate::Via;

/// How often a node looks whether there is a backfill to do.
const POLL: Duration = Duration::from_millis(250);
/// How often the node that is at work stores its progress.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Another node takes over once that has not happened for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);

impl Backfill {
    /// Returns once every commit has its pointers. Every node runs this, and one does the work. `on_error`
    /// hears of each error in that work, which then goes on.
    pub async fn run(self, on_error: impl Fn(&Error)) {
        let mut worker = Worker { backfill: &self, stored: None, may_start: Instant::now() };
        while !self.0.done.initialized() {
            match self.read_progress().await {
                Ok(progress) if progress != worker.stored => {
                    self.note_progress(progress.clone());
                    // A new cluster's first write stores this, though no node is at work yet.
                    let is_first = progress == Some(Progress::running(None, keys::span().start));
                    let patience = if is_first { Duration::ZERO } else { TAKEOVER_TIMEOUT };
                    (worker.stored, worker.may_start) = (progress, Instant::now() + patience);
                }
                // Books with no account stay unwritten, since only such books can be restored into.
                Ok(_) if Instant::now() >= worker.may_start && self.has_an_account().await => {
                    if let Err(error) = worker.run().await {
                        on_error(&error);
                    }
                }
                _ => {}
            }
            sleep(POLL).await;
        }
    }

    async fn has_an_account(&self) -> bool {
        let client = &self.0.client;
        let first = async { client.accounts(AccountId(0), client.clock().await?.latest, 1).await };
        first.await.is_ok_and(|found| !found.is_empty())
    }
}

/// One node's part in the scan. Two that work at once only waste effort.
struct Worker<'a> {
    backfill: &'a Backfill,
    /// The progress that it last read or wrote.
    stored: Option<Progress>,
    /// When it may go on from there.
    may_start: Instant,
}

impl Worker<'_> {
    /// Goes through the ranges in order, until it is done or another node has taken over.
    async fn run(&mut self) -> Result<(), Error> {
        let client = &self.backfill.0.client;
        let start = match &self.stored {
            Some(Progress::Running { next, .. }) => next.clone(),
            _ => keys::span().start,
        };
        let mut next_beat = Instant::now();
        let pieces = client.pieces(Span { start, ..keys::span() }).await;
        // Later commits bring their own pointers. With a timestamp taken on reaching each range, the scan
        // would wait for every range's safe time in turn, and then read all that had come meanwhile.
        let clocks = join_all(pieces.iter().map(|it| client.clock_at(it.start.clone()))).await;
        for (piece, clock) in pieces.into_iter().zip(clocks) {
            let at = clock?.latest;
            let (mut scan, kind) = (Scan::new(piece.clone()), ScanKind::Commits(Timestamp::ZERO));
            while let Some(page) =
                client.next_page(&mut scan, at, kind, Via::RouteWithRetries).await?
            {
                if Instant::now() >= next_beat {
                    next_beat = Instant::now() + HEARTBEAT;
                    if !self
                        .store(Progress::running(self.stored.as_ref(), piece.start.clone()))
                        .await?
                    {
                        return Ok(());
                    }
                }
                self.add_pointers(page).await?;
            }
        }
        self.store(Progress::Done).await.map(drop)
    }

    /// Returns whether the row was still as this node knew it.
    async fn store(&mut self, new: Progress) -> Result<bool, Error> {
        let swap = new.replacing(self.stored.as_ref());
        let Response::Written { refusal, .. } = self.backfill.call(swap).await? else {
            return Err(Error::Unintelligible);
        };
        if refusal.is_none() {
            self.stored = Some(new);
            self.backfill.note_progress(self.stored.clone());
        }
        Ok(refusal.is_none())
    }

    async fn add_pointers(&self, page: Scanned) -> Result<(), Error> {
        let Scanned::Commits(commits) = page else { return Err(Error::Unintelligible) };
        let mut requests = Vec::new();
        for commit in &commits {
            requests.extend(backfill::requests_of_commit(commit)?);
        }
        Ok(self.backfill.write_pointers(&requests).await?)
    }
}
