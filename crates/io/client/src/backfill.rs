//! One node's part in the [backfill of pointers](tally_ledger::pointer::backfill).
//!
//! The node follows the scan of all commits, or runs it (`scan.rs`). When a request needs an account that the
//! scan has yet to cover, the node *fills* that account: it writes the account's pointers from the account's
//! own history.

mod cursor;
mod progress;
mod scan;

use std::sync::Arc;

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use parking_lot::Mutex;
use tally_ledger::{
    AccountId, MAX_ENTRIES,
    dates::Correction,
    keys,
    pointer::backfill::{self, Progress},
};
use tally_types::{
    Committed, CommittedBody, DataRequest, Failure, Key, Map, Request, Response, Set, Timestamp,
    When,
};
use tokio::{
    sync::{OnceCell, Semaphore, SetOnce},
    time::{Instant, timeout_at},
};

use crate::{Client, Cluster, Via, cluster::WINDOW};

/// The most accounts that a node fills at once.
const MAX_FILLS: usize = 16_384;
/// The most pages of history that those fills hold at once. They take turns, so a long one delays no other.
const MAX_PAGES: usize = 256;
/// How many accounts with short histories a node remembers as filled. Filling one again costs one read.
const MAX_REMEMBERED: usize = 1 << 18;

/// The backfill of pointers, as one node sees it. Clones share their state.
#[derive(Clone, Debug)]
pub struct Backfill(Arc<State>);

#[derive(Debug)]
struct State {
    client: Client,
    /// Set once `accounts.progress` covers all accounts. A look at this is all that a request costs from then on.
    done: SetOnce<()>,
    accounts: Mutex<Accounts>,
    pages: Semaphore,
    /// The read of the scan's progress that comes before this node's first fill.
    first_read: OnceCell<()>,
}

type Fill = Shared<BoxFuture<'static, Result<Filled, Failure>>>;

/// Which accounts have their pointers.
#[derive(Debug, Default)]
struct Accounts {
    /// The scan's, as this node last read or wrote it.
    progress: Option<Progress>,
    under_way: Map<AccountId, Fill>,
    /// The next page of each long history whose fill is unfinished, for a fill that follows a failed one.
    next_page: Map<AccountId, Timestamp>,
    short: Set<AccountId>,
    long: Set<AccountId>,
}

/// What a fill found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Filled {
    /// The account does not exist, though a restore may yet bring it.
    Absent,
    /// Its history fits on one page.
    Short,
    Long,
}

impl Accounts {
    fn has_pointers(&self, account: AccountId) -> bool {
        self.progress.as_ref().is_some_and(|progress| progress.covers(account))
            || self.short.contains(&account)
            || self.long.contains(&account)
    }

    fn end_fill(&mut self, account: AccountId, result: &Result<Filled, Failure>) {
        self.under_way.remove(&account);
        if result.is_ok() {
            self.next_page.remove(&account);
        }
        match result {
            Ok(Filled::Short) => {
                if self.short.len() == MAX_REMEMBERED {
                    self.short.clear();
                }
                self.short.insert(account);
            }
            Ok(Filled::Long) => drop(self.long.insert(account)),
            Ok(Filled::Absent) | Err(_) => {}
        }
    }
}

impl Backfill {
    /// `client` must be a node's own, since no other may write pointers, and must not wait for a backfill.
    pub fn new(client: Client) -> Self {
        let (accounts, pages) = (Mutex::default(), Semaphore::new(MAX_PAGES));
        Self(Arc::new(State {
            client,
            done: SetOnce::new(),
            accounts,
            pages,
            first_read: OnceCell::new(),
        }))
    }

    /// Whether `request` rests on pointers or corrections that may be missing, and so must [wait](Self::wait).
    #[inline]
    pub fn holds_back(&self, request: &Request) -> bool {
        !self.0.done.initialized()
            && (Correction::is_barrier(request) || !self.unfilled(request).is_empty())
    }

    fn unfilled(&self, request: &Request) -> Vec<AccountId> {
        let mut needed = backfill::needed_by(request);
        needed.retain(|account| !self.0.accounts.lock().has_pointers(*account));
        needed
    }

    /// Returns once `request` may be sent. The work goes on if this gives up, so a retry need not start over.
    pub async fn wait(&self, request: &Request, deadline: Instant) -> Result<(), Failure> {
        let Some(find) = backfill::find_record(request) else {
            return timeout_at(deadline, self.0.done.wait())
                .await
                .map(drop)
                .or(Err(Failure::Unavailable));
        };
        // A record answers the request whatever else is missing.
        let found = self.0.client.with_deadline(deadline).cluster.call(find, Via::RouteWithRetries);
        if found.await? != Response::Record(None) {
            return Ok(());
        }
        timeout_at(deadline, self.fill_for(request)).await.unwrap_or(Err(Failure::Unavailable))
    }

    async fn fill_for(&self, request: &Request) -> Result<(), Failure> {
        let fill_all = || try_join_all(self.unfilled(request).into_iter().map(|it| self.fill(it)));
        let is_any_absent = fill_all().await?.contains(&Filled::Absent);
        if is_any_absent && request.may_write() && self.0.accounts.lock().progress.is_none() {
            // The books may be blank, and a restore could come before the request. After any write it cannot.
            self.call(Progress::first().replacing(None)).await?;
            fill_all().await?;
        }
        Ok(())
    }

    /// Joins the account's fill, or starts one.
    async fn fill(&self, account: AccountId) -> Result<Filled, Failure> {
        let start = || {
            let backfill = self.clone();
            let task = tokio::spawn(async move {
                let result = backfill.fill_from_history(account).await;
                backfill.0.accounts.lock().end_fill(account, &result);
                result
            });
            task.map(|result| result.unwrap_or(Err(Failure::Unavailable))).boxed().shared()
        };
        let fill = {
            let under_way = &mut self.0.accounts.lock().under_way;
            if under_way.len() == MAX_FILLS && !under_way.contains_key(&account) {
                return Err(Failure::Overloaded);
            }
            under_way.entry(account).or_insert_with(start).clone()
        };
        fill.await
    }

    /// Reads the account's history from its newest end, unless the scan gets there first.
    async fn fill_from_history(&self, account: AccountId) -> Result<Filled, Failure> {
        // A node that has just started may not know yet that the scan ended long ago.
        let read = || async {
            if let Ok(progress) = self.read_progress().await {
                self.note_progress(progress);
            }
        };
        self.0.first_read.get_or_init(read).await;
        loop {
            let _turn = self.0.pages.acquire().await;
            if self.0.accounts.lock().has_pointers(account) {
                return Ok(Filled::Short);
            }
            let next_page = self.0.accounts.lock().next_page.get(&account).copied();
            let when = next_page.map_or(When::Now, When::At);
            let page =
                DataRequest::History { key: keys::account(account), when, limit: MAX_ENTRIES };
            let Response::History { versions, next, .. } = self.call(page.into()).await? else {
                return Err(Failure::Unavailable);
            };
            let pointers =
                versions.iter().flat_map(|it| backfill::requests_of_version(account, it));
            self.write_pointers(&Vec::from_iter(pointers)).await?;
            let doubtful = Vec::from_iter(
                versions.iter().flat_map(|it| backfill::doubtful_records(account, it)),
            );
            for window in doubtful.chunks(WINDOW) {
                try_join_all(window.iter().map(|key| self.fill_from_record(key.clone()))).await?;
            }
            // Only an account's opening has no cause, and nothing comes before that.
            match next.filter(|_| !versions.iter().any(|it| keys::is_opening(it.cause.as_ref()))) {
                Some(next) => drop(self.0.accounts.lock().next_page.insert(account, next)),
                None if next_page.is_some() => return Ok(Filled::Long),
                None if versions.is_empty() => return Ok(Filled::Absent),
                None => return Ok(Filled::Short),
            }
        }
    }

    async fn fill_from_record(&self, key: Key) -> Result<(), Failure> {
        let Response::Record(Some(record)) =
            self.call(DataRequest::Find(key.clone()).into()).await?
        else {
            return Err(Failure::Unavailable);
        };
        let commit =
            Committed { timestamp: record.timestamp, key, body: CommittedBody::Memo(record.memo) };
        self.write_pointers(&backfill::requests_of_commit(&commit).or(Err(Failure::Unavailable))?)
            .await
    }

    async fn write_pointers(&self, requests: &[Request]) -> Result<(), Failure> {
        for window in requests.chunks(WINDOW) {
            try_join_all(window.iter().map(|request| self.call(request.clone()))).await?;
        }
        Ok(())
    }

    /// A failure here is passed on to a request that was never sent, so it leaves nothing in doubt.
    async fn call(&self, request: Request) -> Result<Response, Failure> {
        match self.0.client.cluster.call(request, Via::Route).await {
            Err(Failure::OutcomeUnknown) => Err(Failure::Unavailable),
            result => result,
        }
    }

    fn note_progress(&self, progress: Option<Progress>) {
        let mut accounts = self.0.accounts.lock();
        if accounts.progress == Some(Progress::Done) {
            return;
        }
        if progress.as_ref().is_some_and(Progress::covers_all) && !self.0.done.initialized() {
            (accounts.short, accounts.long) = Default::default();
            self.0.done.set(()).expect("it was not done before");
        }
        accounts.progress = progress;
    }
}
