//! Reads the changes or the entries that a consumer has chosen, a page at a time.

use std::{ops::RangeInclusive, time::Duration};

use tally_client::{
    AccountId, Client, Cursor, Error, Invalid, Start, Timestamp,
    feed::{self, AccountEntry, EntryFeed, Feed, IdSwitch, MAX_CHANGES, Page},
    until_answered,
};

use crate::{Event, TenantIds};

/// With nothing to deliver, the cursor advances this often.
const WAIT: Duration = Duration::from_millis(200);
/// Each entry repeats its transfer's metadata, which the bound on a page's bytes does not count.
const MAX_ENTRIES: u32 = 2000;

/// What a consumer wants.
#[derive(Clone, Debug)]
pub struct Selection {
    /// Whose changes or entries.
    pub accounts: RangeInclusive<AccountId>,
    /// Whether it wants entries.
    pub has_entries: bool,
    /// Where to begin, if not at the beginning.
    pub start: Option<Start>,
    /// It wants nothing later than this.
    pub end: Timestamp,
}

/// A feed of either kind, which ends where its [`Selection`] does.
#[derive(Debug)]
pub struct Source {
    feed: EitherFeed,
    tenant: Option<AccountId>,
    id_switch: IdSwitch,
    end: Timestamp,
    has_ended: bool,
}

#[derive(Debug)]
enum EitherFeed {
    Changes(Box<Feed>),
    Entries(Box<EntryFeed>),
}

/// A page of a [`Source`], before it is encoded.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant is named for what it has")]
pub enum EventPage {
    Changes(Page<feed::Event>),
    Entries(Page<AccountEntry>),
}

impl Source {
    /// It asks the cluster nothing yet.
    pub fn new(client: &Client, selection: &Selection) -> Result<Self, Invalid> {
        let Selection { accounts, has_entries, start, end } = selection.clone();
        let feed = match has_entries {
            false => EitherFeed::Changes(client.feed(accounts, start)?.into()),
            true => EitherFeed::Entries(client.entry_feed(accounts, start)?.into()),
        };
        let (tenant, id_switch) = (client.namespace(), IdSwitch::of(client.clone()));
        Ok(Self { feed, tenant, id_switch, end, has_ended: false })
    }

    /// Where the next page begins.
    pub(crate) async fn cursor(&mut self) -> Result<Cursor, Error> {
        until_answered(async || match &mut self.feed {
            EitherFeed::Changes(feed) => feed.cursor().await,
            EitherFeed::Entries(feed) => feed.cursor().await,
        })
        .await
    }

    /// The next page, which may be empty, or `None` after the end. It waits out the cluster's outages.
    pub async fn next(&mut self) -> Result<Option<EventPage>, Error> {
        if self.has_ended {
            return Ok(None);
        }
        let page = match &mut self.feed {
            EitherFeed::Changes(feed) => {
                let page = until_answered(async || feed.next(MAX_CHANGES, WAIT).await).await?;
                EventPage::Changes(self.cut(page, |it| it.timestamp))
            }
            EitherFeed::Entries(feed) => {
                let page = until_answered(async || feed.next(MAX_ENTRIES, WAIT).await).await?;
                EventPage::Entries(self.cut(page, |it| it.entry.timestamp))
            }
        };
        Ok(Some(page))
    }

    /// What one of its pages needs to [be encoded](EventPage::encode). Only a tenant's source asks the cluster.
    pub async fn tenant_ids(&mut self, page: &EventPage) -> Result<Option<TenantIds>, Error> {
        let Some((tenant, last)) = self.tenant.zip(page.last_timestamp()) else { return Ok(None) };
        let switch = until_answered(async || self.id_switch.moment(last).await).await?;
        Ok(switch.map(|switch| TenantIds { tenant, switch }))
    }

    /// Takes off what is later than the end.
    fn cut<T>(&mut self, mut page: Page<T>, timestamp: impl Fn(&T) -> Timestamp) -> Page<T> {
        self.has_ended = page.through >= self.end;
        let wanted = page.events.partition_point(|it| timestamp(it) <= self.end);
        if let Some(unwanted) = page.events.drain(wanted..).next() {
            page.through = timestamp(&unwanted).previous();
            page.cursor = page.cursor.back_to(page.through);
        }
        page
    }
}

impl EventPage {
    /// Where the next page begins.
    pub fn cursor(&self) -> Cursor {
        match self {
            Self::Changes(page) => page.cursor,
            Self::Entries(page) => page.cursor,
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        match self {
            Self::Changes(page) => page.events.is_empty(),
            Self::Entries(page) => page.events.is_empty(),
        }
    }

    fn last_timestamp(&self) -> Option<Timestamp> {
        match self {
            Self::Changes(page) => page.events.last().map(|it| it.timestamp),
            Self::Entries(page) => page.events.last().map(|it| it.entry.timestamp),
        }
    }

    /// Gives each item its id and its JSON. The `ids` are what [`Source::tenant_ids`] says of this page.
    pub fn encode(&self, ids: Option<TenantIds>) -> Vec<Event> {
        match self {
            Self::Changes(page) => page.events.iter().map(|it| Event::of_change(it, ids)).collect(),
            Self::Entries(page) => page.events.iter().map(|it| Event::of_entry(it, ids)).collect(),
        }
    }
}
