//! Runs the [backfill of pointers](tally_ledger::pointer::backfill), and has requests wait for it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tally_ledger::{
    Account, AccountId, Error, keys,
    pointer::backfill::{self, Progress},
};
use tally_types::{
    DataRequest, Failure, Request, Response, Scan, ScanKind, Scanned, Span, Timestamp, When,
};
use tokio::time::{Instant, sleep};

use super::Session;
use crate::{Client, Cluster, Via, cluster::WINDOW, driver::Completion};

/// How often a node looks whether there is a backfill to do.
const POLL: Duration = Duration::from_millis(250);
/// How often the node that is at work stores its progress.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// Another node takes over once that has not happened for this long.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// A request that waits asks after this pause, and then after twice as long each time, up to [`POLL`].
const FIRST_PAUSE: Duration = Duration::from_millis(5);

impl Client {
    /// Returns once every commit has its pointers. Every node runs this, and one does the work. `on_error`
    /// hears of each error in that work, which then goes on.
    pub async fn backfill_pointers(&self, on_error: impl Fn(&Error)) {
        let mut worker = Worker { client: self, stored: None, may_start: Instant::now() };
        loop {
            let read = self.call(Progress::request()).await;
            match read.and_then(Progress::from_response) {
                Ok(Some(Progress::Done)) => {
                    return self.cluster.lane.has_all_pointers().store(true, Relaxed);
                }
                Ok(progress) if progress != worker.stored => {
                    (worker.stored, worker.may_start) =
                        (progress, Instant::now() + TAKEOVER_TIMEOUT);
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
        let first = async { self.accounts(AccountId(0), self.clock().await?.latest, 1).await };
        first.await.is_ok_and(|found| !found.is_empty())
    }
}

/// One node's part in the backfill. Two that work at once only waste effort.
struct Worker<'a> {
    client: &'a Client,
    /// The progress that it last read or wrote.
    stored: Option<Progress>,
    /// When it may go on from there.
    may_start: Instant,
}

impl Worker<'_> {
    /// Goes through the ranges in order, until it is done or another node has taken over.
    async fn run(&mut self) -> Result<(), Error> {
        let client = self.client;
        let start = match &self.stored {
            Some(Progress::Running { next, .. }) => next.clone(),
            _ => keys::span().start,
        };
        let mut next_beat = Instant::now();
        for piece in client.pieces(Span { start, ..keys::span() }).await {
            let at = client.clock_at(piece.start.clone()).await?.latest;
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
        let Response::Written { refusal, .. } = self.client.call(swap).await? else {
            return Err(Error::Unintelligible);
        };
        if refusal.is_none() {
            self.stored = Some(new);
        }
        Ok(refusal.is_none())
    }

    async fn add_pointers(&self, page: Scanned) -> Result<(), Error> {
        let Scanned::Commits(commits) = page else { return Err(Error::Unintelligible) };
        let mut requests = Vec::new();
        for commit in &commits {
            requests.extend(backfill::requests(commit)?);
        }
        for window in requests.chunks(WINDOW) {
            for result in self.client.cluster.call_all(window.iter().cloned()).await {
                result?;
            }
        }
        Ok(())
    }
}

impl Session {
    /// Submits a request that rests on the pointers of these `accounts`, which may not all be there yet.
    #[cold]
    pub(super) fn submit_after_backfill(
        &self,
        request: Request,
        via: Via,
        accounts: Vec<AccountId>,
        completion: Completion,
    ) {
        let limit = Instant::now() + self.timeout.unwrap_or(via.timeout());
        let deadline = self.deadline.map_or(limit, |deadline| deadline.min(limit));
        let session = Self { deadline: Some(deadline), ..self.clone() };
        self.lane.runtime().spawn(async move {
            // A record that is found is true whatever else is missing.
            if matches!(request, Request::Data(DataRequest::Find(_))) {
                let found = session.call_at_once(request.clone(), via).await;
                if !matches!(found, Ok(Response::Record(None))) {
                    return completion.complete(found, None);
                }
            }
            match session.await_backfill(&accounts, deadline).await {
                Ok(()) => session.submit_at_once(request, via, completion),
                Err(failure) => completion.complete(Err(failure), None),
            }
        });
    }

    async fn await_backfill(
        &self,
        accounts: &[AccountId],
        deadline: Instant,
    ) -> Result<(), Failure> {
        let mut pause = FIRST_PAUSE;
        while !self.lane.has_all_pointers().load(Relaxed) {
            let progress = self.call_at_once(Progress::request(), Via::Route).await?;
            match Progress::from_response(progress).or(Err(Failure::Unavailable))? {
                Some(Progress::Done) => self.lane.has_all_pointers().store(true, Relaxed),
                // The books may be empty, and then no backfill begins. No commit debits a missing account.
                None if !self.any_exists(accounts).await? => break,
                _ if Instant::now() + pause >= deadline => return Err(Failure::Unavailable),
                _ => {
                    sleep(pause).await;
                    pause = POLL.min(2 * pause);
                }
            }
        }
        Ok(())
    }

    async fn any_exists(&self, accounts: &[AccountId]) -> Result<bool, Failure> {
        for account in accounts {
            let read = self.call_at_once(Account::request(*account, When::Now), Via::Route).await?;
            if !matches!(read, Response::Row { head, .. } if head.row.is_none()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For reads only, since one whose completion is dropped counts as having done nothing.
    async fn call_at_once(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let (sender, receiver) = futures::channel::oneshot::channel();
        self.submit_at_once(request, via, Completion::Wake(sender));
        receiver.await.map_or(Err(Failure::Unavailable), |(result, _untaken)| result)
    }
}
