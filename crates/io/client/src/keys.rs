//! Users' own keys: reads at a timestamp, and commits. Transactions are made of these.

use futures::{StreamExt, TryStreamExt, stream};
use tally_ledger::user_keys::{Commit, Ending, KeyRange, keys};
use tally_ledger::{AsOf, Error, Invalid, MAX_PAGE};
use tally_types::{Order, Position, ScanKind, Scanned, Timestamp, When};

use crate::{
    Client, Cluster, Via,
    cluster::WINDOW,
    moments::{CheckedWhen, Moment, present_at},
};

/// A page goes on into the next range only while it is smaller than this.
const PAGE_BYTES: usize = 1 << 20;
/// The smallest node has room for this many of the largest values, on their way to one client.
const NARROW_WINDOW: usize = 32;

/// The start of a range of keys.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Page {
    /// Keys and their values, in order.
    pub items: Vec<(Vec<u8>, Vec<u8>)>,
    /// What has not been looked at, which may turn out to hold nothing.
    pub rest: Option<KeyRange>,
}

impl<C: Cluster> Client<C> {
    /// Reads a key.
    pub async fn get(&self, key: &[u8], when: When) -> Result<AsOf<Option<Vec<u8>>>, Error> {
        let near = Position::of(keys::row(key)?);
        let (at, value) = self.read_when(near, when, |when| self.read_key(key, when)).await?;
        Ok(AsOf { timestamp: at.timestamp(), value })
    }

    /// As [`Self::get`], as a step of another read.
    pub(crate) async fn read_key(
        &self,
        key: &[u8],
        when: CheckedWhen,
    ) -> Result<(Moment, Option<Vec<u8>>), Error> {
        let (at, head) = self.read_row(keys::row(key)?, when).await?;
        Ok((at, head.row.map(|row| row.value.to_vec())))
    }

    /// Reads keys at one moment, in the order given.
    pub async fn get_many(
        &self,
        keys: &[Vec<u8>],
        when: When,
    ) -> Result<AsOf<Vec<Option<Vec<u8>>>>, Error> {
        let first = keys.first().ok_or_else(|| Invalid::new("keys", "must not be empty"))?;
        let near = Position::of(self::keys::row(first)?);
        let (at, value) = self.read_when(near, when, |when| self.read_key(first, when)).await?;
        let mut values = vec![value];
        let read = match read_rest(self, keys, at, WINDOW, &mut values).await {
            Err(Error::Overloaded) => read_rest(self, keys, at, NARROW_WINDOW, &mut values).await,
            read => read,
        };
        // The first read has shown that a node accepts the timestamp, whoever supplied it.
        read.map_err(Error::at_picked_timestamp)?;
        Ok(AsOf { timestamp: at.timestamp(), value: values })
    }

    /// A timestamp above every commit acknowledged so far, from the range where `range` starts.
    pub async fn snapshot(&self, range: &KeyRange) -> Result<Timestamp, Error> {
        Ok(present_at(self, start_of(range)?).await?.timestamp())
    }

    /// Reads the first `limit` keys of a range as of `at`, or fewer if they pass about a megabyte.
    pub async fn page(&self, range: &KeyRange, at: Timestamp, limit: u32) -> Result<Page, Error> {
        let read = |at| self.read_page(range, at, limit);
        Ok(self.read_at(start_of(range)?, Some(at), read).await?.value)
    }

    /// As [`Self::page`], as a step of another read.
    pub(crate) async fn read_page(
        &self,
        range: &KeyRange,
        at: Moment,
        limit: u32,
    ) -> Result<Page, Error> {
        if !(1..=MAX_PAGE).contains(&limit) {
            return Err(Invalid::new("limit", format!("must be 1 to {MAX_PAGE}")).into());
        }
        let user_key =
            |key: &[u8]| keys::parse_row(key).map(Vec::from).ok_or(Error::Unintelligible);
        let (mut items, mut bytes, mut rest) = (Vec::new(), 0, range.span()?);
        while let Some(span) = rest.take_if(|_| bytes < PAGE_BYTES) {
            let kind = ScanKind::Rows(limit - items.len() as u32);
            let (Scanned::Rows(rows), more) =
                self.scan(span, at.timestamp(), kind, Via::Route).await?
            else {
                return Err(Error::Unintelligible);
            };
            for (key, head) in rows {
                let value = head.row.ok_or(Error::Unintelligible)?.value;
                bytes += key.len() + value.len();
                items.push((user_key(&key)?, value.to_vec()));
            }
            if let Some((last, _)) = items.get(limit as usize - 1) {
                // No further, so that a transaction does not depend on keys that it never wanted.
                let rest = range.from([last, &[0][..]].concat());
                return Ok(Page { items, rest });
            }
            rest = more;
        }
        let next = rest.map(|span| user_key(&span.start.key)).transpose()?;
        Ok(Page { items, rest: next.and_then(|next| range.from(next)) })
    }

    /// The part of a range that this client's scans read: all of it, unless it is a tenant's client.
    /// A commit that lists more as scanned is forbidden.
    pub fn visible_part(&self, range: KeyRange) -> Result<KeyRange, Invalid> {
        match self.cluster.tenant() {
            Some(tenant) => tenant.clip_keys(&range),
            None => Ok(range),
        }
    }

    /// Sends a commit. Idempotent: sending it again is how an unknown outcome is found out.
    pub async fn commit(&self, commit: &Commit) -> Result<Ending, Error> {
        let commit = match commit.transfer().and_then(|transfer| transfer.date()) {
            Some(_) => commit.placed_in(&*self.settled_calendar().await?)?,
            None => std::borrow::Cow::Borrowed(commit),
        };
        let response = self.call(commit.request()).await.map_err(Error::at_picked_timestamp)?;
        commit.ending(response)
    }

    /// Returns once a range starts at `key`. It will not merge by itself.
    pub async fn split_at_key(&self, key: &[u8]) -> Result<(), Error> {
        self.send_order(Order::Split(Position::of(keys::row(key)?)), None).await
    }
}

/// Reads the keys that have no values yet, a `window` of them at a time.
async fn read_rest<C: Cluster>(
    client: &Client<C>,
    keys: &[Vec<u8>],
    at: Moment,
    window: usize,
    values: &mut Vec<Option<Vec<u8>>>,
) -> Result<(), Error> {
    let rest = stream::iter(values.len()..keys.len()).map(|i| client.read_key(&keys[i], at.into()));
    let mut rest = rest.buffered(window);
    while let Some((_, value)) = rest.try_next().await? {
        values.push(value);
    }
    Ok(())
}

/// Where a range of keys begins.
pub(crate) fn start_of(range: &KeyRange) -> Result<Position, Invalid> {
    Ok(range.span()?.unwrap_or_else(keys::span).start)
}
