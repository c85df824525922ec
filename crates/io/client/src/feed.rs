//! The change feed: everything that commits to the ledger, in order of timestamp.
//!
//! ```no_run
//! # async fn follow(client: tally_client::Client) -> Result<(), tally_client::Error> {
//! use std::time::Duration;
//!
//! let mut feed = client.feed(tally_client::feed::ALL_ACCOUNTS, None)?;
//! loop {
//!     let page = feed.next(1000, Duration::from_secs(10)).await?;
//!     // Store `page.cursor` together with what the events did, and resume with `Start::Cursor`.
//! }
//! # }
//! ```
//!
//! [`tally_ledger::feed`] says how it works, and has the logic. This module makes the calls.

mod entries;
mod id_switch;
mod reader;

use std::{
    mem,
    ops::RangeInclusive,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::{Either, select};
pub use tally_ledger::feed::{AccountEntry, Event, Kind, MAX_CHANGES};
use tally_ledger::{
    AccountId, Cursor, Error, Invalid, Listing, Start,
    feed::{Item, Pager},
    keys,
};
use tally_types::{Failure, Fenced, History, Request, Response, Timestamp};
use tokio::sync::Semaphore;

use self::reader::{Reader, Resources, Scope};
pub use self::{entries::EntryFeed, id_switch::IdSwitch};
use crate::{Client, Expected, Runtime, Session, Via, history::place_of};

/// The whole feed.
pub const ALL_ACCOUNTS: RangeInclusive<AccountId> = AccountId(0)..=AccountId(u64::MAX);

/// About how far the resolved timestamp is behind the clock. Only the length of a wait depends on that.
const USUAL_LAG: Duration = Duration::from_millis(200);

/// A [`Runtime`] whose requests can outlive the operation that made them, as a feed's do.
pub trait Detach: Runtime {
    /// A request that is under way, and borrows nothing.
    type Call: Future<Output = Result<Response, Failure>>;

    /// As [`Cluster::call`](crate::Cluster::call).
    fn begin(&self, request: Request, via: Via) -> Self::Call;
}

/// All the changes from where the last page ended, and up to a timestamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page<T = Event> {
    /// Oldest first.
    pub events: Vec<T>,
    /// Nothing at or below this is still to come.
    pub through: Timestamp,
    /// Where the next page begins.
    pub cursor: Cursor,
}

/// What one feed may use.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// Memory for the changes that it reads ahead. The more it has, the less often a feed that is
    /// catching up has the nodes decode the same history.
    pub bytes: usize,
    /// How many ranges it scans at once, while it catches up.
    pub scans: usize,
}

impl Default for Budget {
    fn default() -> Self {
        Self { bytes: 64 << 20, scans: 64 }
    }
}

/// One consumer's way through the change feed. The cluster keeps nothing for it.
#[derive(Debug)]
pub struct Feed<C: Detach = Session> {
    /// It may be changed between pages.
    pub budget: Budget,
    /// Permits that several feeds share. With them, every scan but one at a time needs a permit.
    pub shared_scans: Option<Arc<Semaphore>>,
    client: Client<C>,
    accounts: RangeInclusive<AccountId>,
    scope: Scope,
    /// Where the next page begins.
    start: Option<Start>,
    /// `None` until the start has been checked against the history.
    reader: Option<Box<Reader<C>>>,
    /// The history that it reads, from then on.
    history: Option<Arc<History>>,
    is_unfinished: bool,
}

impl<C: Detach> Client<C> {
    /// The changes from `start`, or else since the books began, whose
    /// [account](Event::account) is among `accounts`. To a tenant, [`ALL_ACCOUNTS`] are its own.
    pub fn feed(
        &self,
        accounts: RangeInclusive<AccountId>,
        start: Option<Start>,
    ) -> Result<Feed<C>, Invalid> {
        Ok(Feed {
            budget: Budget::default(),
            shared_scans: None,
            client: self.clone(),
            accounts: self.feed_accounts(accounts)?,
            scope: Scope::Changes,
            start,
            reader: None,
            history: None,
            is_unfinished: false,
        })
    }

    /// The accounts that a feed of `accounts` has, for this client.
    pub fn feed_accounts(
        &self,
        accounts: RangeInclusive<AccountId>,
    ) -> Result<RangeInclusive<AccountId>, Invalid> {
        let tenant = self.cluster.tenant().filter(|_| accounts == ALL_ACCOUNTS);
        let accounts = tenant.map_or(accounts, |tenant| tenant.accounts());
        if accounts.is_empty() {
            return Err(Invalid::new("last_account", "must not be below `first_account`"));
        }
        Ok(accounts)
    }
}

impl<C: Detach> Feed<C> {
    /// Checks where it starts, which the first page does otherwise.
    pub async fn open(&mut self) -> Result<(), Error> {
        self.check_history().await.map(drop)
    }

    /// Where the next page begins, as a cursor of this cluster's history.
    pub async fn cursor(&mut self) -> Result<Cursor, Error> {
        let history = self.check_history().await?;
        Ok(Cursor::new(Listing::Changes, &history, self.reader().pager.after()))
    }

    /// The next page, of about `limit` changes at most. It comes as soon as there is a change, or
    /// after about `wait`. If `wait` is zero, a page that is not full has everything that was
    /// acknowledged before the call. So has any page that is empty.
    ///
    /// The feed of a fenced cluster gives every change, and then fails with [`Error::Fenced`].
    ///
    /// After an error, or if the future is dropped, the next call goes on from the last page. What has
    /// been read is kept, and so are the answers that arrive meanwhile, so that a page comes in the end.
    pub async fn next(&mut self, limit: u32, wait: Duration) -> Result<Page, Error> {
        self.next_of(limit, wait).await
    }

    async fn next_of<T: Item>(&mut self, limit: u32, wait: Duration) -> Result<Page<T>, Error> {
        if !(1..=MAX_CHANGES).contains(&limit) {
            return Err(Invalid::new("limit", format!("must be 1 to {MAX_CHANGES}")).into());
        }
        let max_bytes = self.budget.bytes;
        let is_enough = |pager: &Pager| {
            pager.has_page(limit, max_bytes) || (!wait.is_zero() && pager.has_changes())
        };
        let mut history = self.check_history().await?;
        while !self.reader().has_read(is_enough) {
            self.is_unfinished = true;
            let field = self.start.map_or("since", |start| start.field());
            match self.read(wait, is_enough).await {
                Err(Error::Fenced(Fenced { sealed_at: Some(end) }))
                    if self.reader().learn_end(end) =>
                {
                    continue;
                }
                read => read.map_err(|error| error.blaming(field))?,
            }
            let before = mem::replace(&mut history, self.check_history().await?);
            if before.began == history.began {
                break;
            }
        }
        self.is_unfinished = false;
        self.reader().refuse_past_end()?;
        let tally_ledger::feed::Page { events, through } = self.reader().page(limit)?;
        let cursor = Cursor::new(Listing::Changes, &history, through);
        self.start = Some(Start::Cursor(cursor));
        Ok(Page { events, through, cursor })
    }

    /// Reads until the pager has enough, or until it has reached the present after `wait`.
    async fn read(
        &mut self,
        wait: Duration,
        is_enough: impl Fn(&Pager) -> bool,
    ) -> Result<(), Error> {
        let (client, reader) = (&self.client, self.reader.as_mut().expect("the feed has started"));
        let shared_scans = self.shared_scans.as_deref();
        let resources = Resources { client, budget: self.budget, shared_scans };
        let (start, present) = (keys::start_of(*self.accounts.start()), OnceLock::new());
        let timer = async {
            if wait > USUAL_LAG {
                client.cluster.pause(wait - USUAL_LAG).await;
            }
            let clock = client.clock_at(start).await?;
            if !wait.is_zero() {
                client.cluster.pause(wait.min(USUAL_LAG)).await;
            }
            present.get_or_init(|| clock.latest);
            Ok::<_, Error>(())
        };
        let is_done = |pager: &Pager| {
            is_enough(pager) || present.get().is_some_and(|it| pager.resolved() >= *it)
        };
        match select(pin!(reader.read(resources, is_done)), pin!(timer)).await {
            Either::Left((result, _)) => result,
            Either::Right((timer, reading)) => {
                timer?;
                reading.await
            }
        }
    }

    /// Takes the place of a feed that has not read yet, and has just been [opened](Self::open). That
    /// works if this one has read as far as the other's start, and has given out nothing beyond it.
    #[must_use]
    pub fn stand_in_for(&mut self, other: &Self) -> bool {
        let began = |feed: &Self| feed.history.as_ref().map(|history| history.began);
        let is_alike = self.accounts == other.accounts && began(self) == began(other);
        let readers = self.reader.as_mut().zip(other.reader.as_ref()).filter(|_| is_alike);
        let fits = readers.is_some_and(|(own, other)| own.pager.seek(other.pager.after()));
        if fits {
            self.start = other.start;
        }
        fits
    }

    /// Whether a call ended before it had a page, so that the next call goes on with its work.
    pub fn is_unfinished(&self) -> bool {
        self.is_unfinished
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.reader.as_deref().map_or(0, Reader::bytes)
    }

    /// Frees up to about `bytes`, by giving up scans that a dropped call has left under way. It keeps one
    /// scan, and all that it has read.
    pub fn shrink_by(&mut self, bytes: usize) {
        if let Some(reader) = &mut self.reader {
            reader.shrink_by(bytes);
        }
    }

    /// Checks the start the first time, and after that that the history is the same. A restore fills
    /// the time that a feed of the blank cluster has found empty, so that feed starts again.
    async fn check_history(&mut self) -> Result<Arc<History>, Error> {
        let (first, last) = (*self.accounts.start(), *self.accounts.end());
        let history = self.client.history_from(keys::start_of(first), Via::Route).await?;
        if let Some(known) = self.history.as_ref().filter(|known| known.id() != history.id()) {
            if !known.is_blank || known.cluster != history.cluster {
                Expected::Seen(known.id().into()).check(&history.id())?;
            }
            self.reader = None;
        }
        if self.reader.is_none() {
            let named = place_of(&self.client, self.start, Listing::Changes, &history)?;
            let after = named.unwrap_or(history.began.previous());
            self.reader =
                Some(Box::new(Reader::new(keys::span_of(first, last), self.scope, after, named)));
        }
        Ok(self.history.insert(history).clone())
    }

    fn reader(&mut self) -> &mut Reader<C> {
        self.reader.as_mut().expect("the feed has started")
    }
}
