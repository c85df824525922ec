//! Finding transfers and holds by their tags.

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{AsOf, Error, FoundHold, Posting, Receipt, Tag, Tagged, Transfer, TransferKey};
use tally_types::{DataRequest, Key, Position, Response, Timestamp, When};

use crate::{Client, Cluster, Via, open_holds::size_in_memory, statements::check_limit};

/// A page ends once its items take this much memory.
const MAX_PAGE_BYTES: usize = 1 << 20;
/// How many of a page's transfers are looked up at once, and how many of its holds.
const TRANSFER_WINDOW: usize = 128;
const HOLD_WINDOW: usize = 16;

/// One page of what has a tag. It goes beyond its limit rather than part items that have one timestamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TagPage<T> {
    /// Newest first.
    pub items: Vec<T>,
    /// The cursor of the next page, if there is one. It is a timestamp, so later commits do not shift
    /// it. A page can have one even if it is short, or empty.
    pub next: Option<Timestamp>,
}

impl<C: Cluster> Client<C> {
    /// Reads up to `limit` of the transfers and captures that committed with a tag, from now or from the
    /// `cursor` that an earlier page gave.
    pub async fn tagged_transfers(
        &self,
        tag: &Tag,
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<TagPage<(Transfer, Receipt)>, Error> {
        let postings = self.postings(tag, Tagged::Transfers, limit, cursor).await?;
        let find = |TransferKey { payer, id }| async move { self.find_transfer(payer, &id).await };
        let size = |(it, _): &(Transfer, _)| it.metadata().len() + size_of_val(it.legs());
        look_up(postings, TRANSFER_WINDOW, find, size).await
    }

    /// The same for the holds that were placed with a tag, each as it is now.
    pub async fn tagged_holds(
        &self,
        tag: &Tag,
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<TagPage<AsOf<FoundHold>>, Error> {
        let postings = self.postings(tag, Tagged::Holds, limit, cursor).await?;
        let find = |key| async move {
            // A hold that is listed can lie in the future only by a clock that lies.
            self.indexed_hold(key).await?.ok_or(Error::ClockUncertain).map(Some)
        };
        look_up(postings, HOLD_WINDOW, find, |found| size_in_memory(&found.value)).await
    }

    /// The same, but only their identities.
    pub async fn postings(
        &self,
        tag: &Tag,
        list: Tagged,
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<TagPage<Posting>, Error> {
        check_limit(limit)?;
        let key = tag.key(list);
        // The first version tells how many there are.
        let (mut page, mut wanted) = (TagPage { items: Vec::new(), next: cursor }, 1);
        while wanted > 0 {
            let when = page.next.map_or(When::Now, When::At);
            let read =
                self.call(DataRequest::History { key: key.clone(), when, limit: wanted }).await;
            let read = read.map_err(|it| it.at_timestamp(page.items.is_empty()).blaming("cursor"));
            let Response::History { versions, next, .. } = read? else {
                return Err(Error::Unintelligible);
            };
            for version in &versions {
                page.items.extend(Posting::from_version(version)?);
            }
            let older = versions.last().map(Posting::count_before);
            page.next = next.filter(|_| older != Some(0));
            let room = u64::from(limit).saturating_sub(page.items.len() as u64);
            wanted = page.next.and(older).map_or(0, |older| older.min(room) as u32);
            if wanted == 0 && !self.end_tenants_page(&key, cursor, &mut page).await? {
                wanted = 1;
            }
        }
        // A cursor at a posting, just before one, or with the history's mark is of these books, even if it lies in a gap.
        let newest = page.items.first().map(|posting| posting.timestamp);
        if let Some(cursor) = cursor.filter(|_| cursor != newest) {
            match self.check_moment_near(Position::of(key.clone()), "cursor", cursor).await {
                Err(Error::HistoryChanged(doubt))
                    if doubt.field == "cursor"
                        && self.is_own_cursor(key.clone(), cursor).await? => {}
                checked => checked?,
            }
        }
        Ok(page)
    }

    /// A tenant's page may end beside a posting that it cannot see, which vouches for no cursor in a gap.
    /// So there it ends a little sooner: at a marked timestamp, or after its last item. Returns false if the
    /// page would then not get beyond the `cursor` at which it began.
    async fn end_tenants_page(
        &self,
        key: &Key,
        cursor: Option<Timestamp>,
        page: &mut TagPage<Posting>,
    ) -> Result<bool, Error> {
        let Some(next) = page.next.filter(|_| self.cluster.tenant().is_some()) else {
            return Ok(true);
        };
        let history = self.history_from(Position::of(key.clone()), Via::Route).await?;
        if history.gap_at(next).is_some() {
            let after_last = page.items.last().map_or(Timestamp::MAX, |it| it.timestamp.previous());
            let sooner = history.mark().round_up(next).min(after_last);
            if cursor.is_some_and(|cursor| sooner >= cursor) {
                return Ok(false);
            }
            page.next = Some(sooner);
        }
        Ok(true)
    }

    async fn is_own_cursor(&self, key: Key, cursor: Timestamp) -> Result<bool, Error> {
        if self.history_from(Position::of(key.clone()), Via::Route).await?.mark().is_on(cursor) {
            return Ok(true);
        }
        let at = cursor.next();
        match self.call(DataRequest::History { key, when: When::At(at), limit: 1 }).await? {
            Response::History { versions, .. } => {
                Ok(versions.iter().any(|it| it.head.written == at))
            }
            _ => Err(Error::Unintelligible),
        }
    }
}

/// Finds what each posting names, until the page is full.
async fn look_up<T, F: Future<Output = Result<Option<T>, Error>>>(
    TagPage { items: postings, next }: TagPage<Posting>,
    window: usize,
    find: impl Fn(TransferKey) -> F,
    size: fn(&T) -> usize,
) -> Result<TagPage<T>, Error> {
    let lookups = (0..postings.len()).map(|i| find(postings[i].key.clone()));
    let mut lookups = stream::iter(lookups).buffered(window);
    let (mut items, mut bytes) = (Vec::new(), 0);
    while let Some(found) = lookups.try_next().await? {
        let found = found.ok_or(Error::Unintelligible)?;
        bytes += size(&found);
        items.push(found);
        if let [last, following, ..] = &postings[items.len() - 1..]
            && bytes >= MAX_PAGE_BYTES
            && last.timestamp != following.timestamp
        {
            return Ok(TagPage { items, next: Some(following.timestamp) });
        }
    }
    Ok(TagPage { items, next })
}
