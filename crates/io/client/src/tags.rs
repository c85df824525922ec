//! Finding transfers and holds by their tags.

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::{
    AsOf, Cursor, Error, FoundHold, Listing, Posting, Receipt, Tag, Tagged, Transfer, TransferKey,
};
use tally_types::{DataRequest, Key, Position, Response, When};

use crate::{
    Client, Cluster, history::cursor_of, holds::indexed_hold, open_holds::size_in_memory,
    statements::check_limit,
};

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
    /// The cursor of the next page, if there is one. Later commits do not shift it. A page can have one
    /// even if it is short, or empty.
    pub next: Option<Cursor>,
}

impl<C: Cluster> Client<C> {
    /// Reads up to `limit` of the transfers and captures that committed with a tag, from now or from the
    /// `cursor` that an earlier page gave.
    pub async fn tagged_transfers(
        &self,
        tag: &Tag,
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<TagPage<(Transfer, Receipt)>, Error> {
        let postings = self.postings(tag, Tagged::Transfers, limit, cursor).await?;
        let find = |TransferKey { payer, id }| async move { self.find_transfer(payer, &id).await };
        let size = |(it, _): &(Transfer, _)| it.detail_bytes();
        look_up(self, tag.key(Tagged::Transfers), postings, TRANSFER_WINDOW, find, size).await
    }

    /// The same for the holds that were placed with a tag, each as it is now.
    pub async fn tagged_holds(
        &self,
        tag: &Tag,
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<TagPage<AsOf<FoundHold>>, Error> {
        let postings = self.postings(tag, Tagged::Holds, limit, cursor).await?;
        let find = |key| async move {
            // A hold that is listed can lie in the future only by a clock that lies.
            indexed_hold(self, key).await?.ok_or(Error::ClockUncertain).map(Some)
        };
        look_up(self, tag.key(Tagged::Holds), postings, HOLD_WINDOW, find, |found| {
            size_in_memory(&found.value)
        })
        .await
    }

    /// The same, but only their identities.
    pub async fn postings(
        &self,
        tag: &Tag,
        list: Tagged,
        limit: u32,
        cursor: Option<Cursor>,
    ) -> Result<TagPage<Posting>, Error> {
        check_limit(limit)?;
        let key = tag.key(list);
        let position = Position::of(key.clone());
        let mut from = self.moment_of(cursor, Listing::Tagged, position.clone()).await?;
        // The first version tells how many there are.
        let (mut items, mut wanted) = (Vec::new(), 1);
        while wanted > 0 {
            let when = from.map_or(When::Now, When::At);
            let read =
                self.call(DataRequest::History { key: key.clone(), when, limit: wanted }).await;
            let read = read.map_err(|it| it.at_timestamp(items.is_empty()).blaming("cursor"));
            let Response::History { versions, next, .. } = read? else {
                return Err(Error::Unintelligible);
            };
            for version in &versions {
                items.extend(Posting::from_version(version)?);
            }
            let older = versions.last().map(Posting::count_before);
            from = next.filter(|_| older != Some(0));
            let room = u64::from(limit).saturating_sub(items.len() as u64);
            wanted = from.and(older).map_or(0, |older| older.min(room) as u32);
        }
        Ok(TagPage { items, next: cursor_of(self, from, Listing::Tagged, position).await? })
    }
}

/// Finds what each posting under `key` names, until the page is full.
async fn look_up<T, F: Future<Output = Result<Option<T>, Error>>, C: Cluster>(
    client: &Client<C>,
    key: Key,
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
            let next = Some(following.timestamp);
            let next = cursor_of(client, next, Listing::Tagged, Position::of(key)).await?;
            return Ok(TagPage { items, next });
        }
    }
    Ok(TagPage { items, next })
}
