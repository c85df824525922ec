//! The change feed: everything that commits to the ledger, in order of timestamp.
//!
//! ```no_run
//! # async fn follow(client: tally_client::Client) -> Result<(), tally_client::Error> {
//! use std::time::Duration;
//!
//! let mut feed = client.feed(tally_client::feed::ALL_ACCOUNTS, None)?;
//! loop {
//!     let page = feed.next(1000, Duration::from_secs(10)).await?;
//!     // Store `page.through` together with what the events did, and resume from there.
//! }
//! # }
//! ```
//!
//! [`tally_ledger::feed`] says how it works, and has the logic. This module runs the scans.

use std::{collections::BTreeMap, ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, future::select, stream::FuturesUnordered};
pub use tally_ledger::feed::{Event, Kind, MAX_CHANGES, Page};
use tally_ledger::{
    AccountId, Error, Invalid,
    feed::{Cursor, Window},
    keys,
};
use tally_types::{History, Position, Scanned, Span, Timestamp};
use tokio::sync::Semaphore;

use crate::{
    Client, Expected, Runtime, Session, Via, moments::refuse_before, scan_limit::ScanLimit,
};

/// The whole feed.
pub const ALL_ACCOUNTS: RangeInclusive<AccountId> = AccountId(0)..=AccountId(u64::MAX);

/// How far a feed that has caught up stays behind the clock. A healthy leaseholder's safe time is
/// never quite this old, so its scans need not wait. Only speed depends on that.
const TRAIL: Duration = Duration::from_millis(160);
/// The shortest window of a feed that has caught up. Each window costs a scan of every range.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The same after a window that was empty.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The ranges' bounds are looked up again after this many windows.
const WINDOWS_PER_LOOKUP: u32 = 200;

/// What one feed may use.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Memory for the changes that it reads ahead. The more it has, the less often a feed that is
    /// catching up has the nodes decode the same history.
    pub bytes: usize,
    /// How many ranges it scans at once.
    pub scans: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes: 64 << 20, scans: 64 }
    }
}

/// One consumer's way through the change feed. The cluster knows nothing of it.
#[derive(Debug)]
pub struct Feed<C = Session> {
    /// It may be changed between pages.
    pub budget: Budget,
    /// Permits that several feeds share. With them, every scan but one at a time needs a permit.
    pub shared_scans: Option<Arc<Semaphore>>,
    client: Client<C>,
    accounts: RangeInclusive<AccountId>,
    /// The moment that the consumer named, until a scan has shown that it is not in the future.
    unproven: Option<Timestamp>,
    /// `None` until the start has been checked against the beginning of the books.
    cursor: Option<Cursor>,
    /// The history that it reads, from then on.
    history: Option<Arc<History>>,
    pieces: Vec<Span>,
    windows: u32,
    was_idle: bool,
    /// The window whose scans were under way when a call failed or was dropped.
    unfinished: Option<Box<Scanning>>,
}

/// A window, and how far its scans have got.
#[derive(Debug)]
struct Scanning {
    window: Window,
    /// What is left to scan, by where it begins.
    unscanned: BTreeMap<Position, Span>,
    has_commits: bool,
    /// The most scans at once, if the budget allows as many.
    max_scans: ScanLimit,
}

impl<C: Runtime> Client<C> {
    /// The changes above the timestamp `after`, or else since the books began, whose
    /// [account](Event::account) is among `accounts`.
    pub fn feed(
        &self,
        accounts: RangeInclusive<AccountId>,
        after: Option<Timestamp>,
    ) -> Result<Feed<C>, Invalid> {
        if accounts.is_empty() {
            return Err(Invalid::new("last_account", "must not be below `first_account`"));
        }
        Ok(Feed {
            budget: Budget::default(),
            shared_scans: None,
            client: self.clone(),
            accounts,
            unproven: after,
            cursor: None,
            history: None,
            pieces: Vec::new(),
            windows: 0,
            was_idle: false,
            unfinished: None,
        })
    }

    /// The history that a feed of these accounts would read, unless it cannot go on there from `after`.
    pub async fn history_for_feed(
        &self,
        accounts: &RangeInclusive<AccountId>,
        after: Option<Timestamp>,
    ) -> Result<Arc<History>, Error> {
        let history = self.history_from(keys::start_of(*accounts.start()), Via::Route).await?;
        if let Some(after) = after {
            // A feed from the beginning can give out the moment just before it.
            refuse_before(history.began, "after", after.next())?;
            self.refuse_cursor(&history, after)?;
        }
        Ok(history)
    }
}

impl<C: Runtime> Feed<C> {
    /// The next page, of about `limit` changes at most. It comes as soon as there is a change, or
    /// after about `wait`. If `wait` is zero, a page that is not full has everything that was
    /// acknowledged before the call. So has any page that is empty.
    ///
    /// After an error, or if the future is dropped, the next call goes on from the last page. The
    /// finished scans are kept, so that a slow window is read in the end.
    pub async fn next(&mut self, limit: u32, wait: Duration) -> Result<Page, Error> {
        if !(1..=MAX_CHANGES).contains(&limit) {
            return Err(Invalid::new("limit", format!("must be 1 to {MAX_CHANGES}")).into());
        }
        let max_bytes = self.budget.bytes;
        let is_enough = |cursor: &Cursor| {
            cursor.has_page(limit, max_bytes) || (!wait.is_zero() && cursor.has_changes())
        };
        let (mut called, mut paused) = (None, Duration::ZERO);
        let mut is_over = false;
        loop {
            let history = self.check_history().await?;
            let (mark, resolved) = (history.mark(), self.cursor().resolved());
            if is_over || is_enough(self.cursor()) {
                // A page must end at a cursor that the consumer can come back with.
                if history.doubt_of_cursor(resolved).is_none() {
                    return self.cursor().page(limit, &history);
                }
                self.scan_window(mark.round_up(resolved)).await?;
                continue;
            }
            let clock = self.client.clock().await?;
            let called = *called.get_or_insert(clock.latest);
            // The pauses are counted too, since the cluster's clock may have stopped.
            let is_late = paused.max(clock.latest - called) >= wait;
            let until = mark.round_up(if is_late { called } else { clock.earliest - TRAIL });
            let interval = if self.was_idle { IDLE_POLL_INTERVAL } else { POLL_INTERVAL };
            if self.unproven.is_some() || (is_late && resolved < until) {
                self.scan_window(until).await?;
            } else if is_late {
                is_over = true;
            } else if until - resolved >= interval / 2 {
                self.scan_window(until).await?;
            } else {
                let pause = interval - (until - resolved);
                self.client.cluster.pause(pause).await;
                paused += pause;
            }
        }
    }

    /// Makes the next page begin above `after`, if this feed has read that far already and has
    /// given out nothing beyond it.
    #[must_use]
    pub fn seek(&mut self, accounts: &RangeInclusive<AccountId>, after: Timestamp) -> bool {
        let is_alike = self.accounts == *accounts && self.unproven.is_none_or(|it| it == after);
        is_alike && self.cursor.as_mut().is_some_and(|cursor| cursor.seek(after))
    }

    /// Whether a call ended in the middle of a window, which the next call goes on with.
    pub fn is_unfinished(&self) -> bool {
        self.unfinished.is_some()
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        let window = self.unfinished.as_ref().map_or(0, |it| it.window.bytes());
        window + self.cursor.as_ref().map_or(0, Cursor::bytes)
    }

    /// Checks the start the first time, and after that that the history is the same. A restore fills
    /// the time that a feed of the blank cluster has found empty.
    async fn check_history(&mut self) -> Result<Arc<History>, Error> {
        let history = match &self.history {
            Some(known) => {
                let present = self.client.history_for_feed(&self.accounts, None).await?;
                Expected::Seen(known.id().into()).check(&present.id()).map(|()| present)?
            }
            None => self.client.history_for_feed(&self.accounts, self.unproven).await?,
        };
        let after = self.unproven.unwrap_or(history.began.previous());
        self.cursor.get_or_insert_with(|| Cursor::new(after));
        Ok(self.history.insert(history).clone())
    }

    fn cursor(&mut self) -> &mut Cursor {
        self.cursor.as_mut().expect("the feed has started")
    }

    /// Scans every range for the next window, which ends by `until`, or finishes the last one.
    async fn scan_window(&mut self, until: Timestamp) -> Result<(), Error> {
        let resolved = self.cursor().resolved();
        if self.unfinished.as_ref().is_none_or(|it| it.window.after() != resolved) {
            if self.windows.is_multiple_of(WINDOWS_PER_LOOKUP) {
                let span = keys::span_of(*self.accounts.start(), *self.accounts.end());
                self.pieces = self.client.pieces(span).await;
            }
            let bytes = self.budget.bytes;
            let window = self.cursor().window(until, bytes);
            let unscanned = self.pieces.iter().map(|it| (it.start.clone(), it.clone())).collect();
            let (has_commits, max_scans) = (false, ScanLimit(usize::MAX));
            self.unfinished =
                Some(Box::new(Scanning { window, unscanned, has_commits, max_scans }));
        }
        let scanned = self.finish_scans().await;
        let mut scanning = self.unfinished.take().expect("it was begun");
        if let Err(Error::Overloaded | Error::Unavailable | Error::Archive(_)) = scanned {
            self.cursor().shorten(&mut scanning.window);
            self.unfinished = Some(scanning);
            return scanned;
        }
        scanned?;
        let Scanning { window, has_commits, .. } = *scanning;
        self.cursor().resolve(window);
        (self.unproven, self.was_idle) = (None, !has_commits);
        self.windows = self.windows.wrapping_add(1);
        Ok(())
    }

    async fn finish_scans(&mut self) -> Result<(), Error> {
        let Scanning { window, unscanned, has_commits, max_scans } =
            self.unfinished.as_deref_mut().expect("it was begun");
        let (client, is_chosen) = (&self.client, self.unproven == Some(window.scan().0));
        let (own_scan, shared_scans) = (&Semaphore::new(1), self.shared_scans.as_deref());
        let (mut unasked, mut scans) =
            (Vec::from_iter(unscanned.values().cloned()), FuturesUnordered::new());
        loop {
            let at_once = self.budget.scans.min(unscanned.len()).clamp(1, max_scans.0);
            while scans.len() < at_once
                && let Some(span) = unasked.pop()
            {
                let (start, (at, kind)) = (span.start.clone(), window.scan());
                scans.push(async move {
                    let _permit = match shared_scans {
                        None => None,
                        Some(shared) => {
                            let (own, shared) = (pin!(own_scan.acquire()), pin!(shared.acquire()));
                            select(own, shared).await.factor_first().0.ok()
                        }
                    };
                    (start, at_once, client.scan(span, at, kind, Via::RouteWithRetries).await)
                });
            }
            let Some((start, one_of, scanned)) = scans.next().await else { return Ok(()) };
            if max_scans.backs_off(one_of, &scanned) {
                unasked.extend(unscanned.get(&start).cloned());
                continue;
            }
            let blame = |error: Error| error.at_timestamp(is_chosen).blaming("after");
            let (commits, rest) = match scanned.map_err(blame)? {
                (Scanned::Commits(commits), rest) => (commits, rest),
                (Scanned::Periods(ends), _) => {
                    window.end_by(*ends.first().ok_or(Error::Unintelligible)?);
                    unasked.extend(unscanned.get(&start).cloned());
                    continue;
                }
                _ => return Err(Error::Unintelligible),
            };
            *has_commits |= !commits.is_empty();
            window.add(commits);
            unscanned.remove(&start);
            unscanned.extend(rest.iter().map(|it| (it.start.clone(), it.clone())));
            unasked.extend(rest);
        }
    }
}
