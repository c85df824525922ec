//! Reads of accounts that have too many holds for their rows to list.

mod shared;

use tally_ledger::{Account, AccountId, AsOf, Error, MAX_ENTRIES, keys};
use tally_types::{DataRequest, Head, Key, Rebuild, ReservationIndex, Response, Timestamp};
use tokio::time::timeout_at;

pub use self::shared::SharedIndexes;
pub(crate) use self::shared::Sighting;
use crate::{
    Client, Cluster,
    moments::{CheckedWhen, Moment, seen},
};

/// An index of up to this many reservations is usually read in one page, so its readers need not take turns.
const MAX_UNSHARED: usize = MAX_ENTRIES as usize / 2;

impl<C: Cluster> Client<C> {
    /// Fixes an account's past: nothing more commits on it at or below the moment that this returns.
    pub(crate) async fn fix_past(
        &self,
        id: AccountId,
        when: impl Into<CheckedWhen>,
    ) -> Result<Moment, Error> {
        Ok(self.read_row(keys::account(id), when).await.map_err(|error| error.blaming("at"))?.0)
    }

    /// Works out what a row that [needs its index](Head::needs_index) had reserved at `at`.
    pub(crate) async fn make_exact(
        &self,
        key: &Key,
        head: &mut Head,
        at: Timestamp,
    ) -> Result<(), Error> {
        let seen = Sighting { at, head: head.clone() };
        let correct = |_: &Sighting, index: Option<&ReservationIndex>| {
            if let Some((index, row)) = index.zip(head.row.as_mut()) {
                row.reserved.make_exact(at, index);
            }
        };
        with_index(self, (key, seen, false), correct).await
    }
}

/// An account's balance, which is zero before it is opened. This does not work out what was available, which can
/// take a read of all the account's holds.
pub(crate) async fn total_at<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    at: Moment,
) -> Result<i64, Error> {
    Ok(client.read_row(keys::account(id), at).await?.1.row.map_or(0, |row| row.total))
}

/// Reads the answer to [`Account::request`].
pub(crate) async fn account_seen<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    response: Response,
) -> Result<AsOf<Option<Account>>, Error> {
    let row = seen(response)?;
    Ok(AsOf { timestamp: row.0.timestamp(), value: account_in(client, id, row).await? })
}

/// The account whose row has been read.
pub(crate) async fn account_in<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    (at, mut head): (Moment, Head),
) -> Result<Option<Account>, Error> {
    let at = at.timestamp();
    if head.needs_index(at) {
        Box::pin(client.make_exact(&keys::account(id), &mut head, at)).await?;
    }
    head.row.map(|row| Account::from_row(id, &row, at)).transpose()
}

/// Shows `look` a row that was `seen`, with its index unless the row lists its reservations. If that
/// `is_present`, it may be shown the row as a later strong read saw it.
pub(crate) async fn with_index<T, C: Cluster>(
    client: &Client<C>,
    (key, seen, is_present): (&Key, Sighting, bool),
    look: impl FnOnce(&Sighting, Option<&ReservationIndex>) -> T,
) -> Result<T, Error> {
    let Some(mut rebuild) = Rebuild::new(key, &seen.head) else { return Ok(look(&seen, None)) };
    let fetch = |request: DataRequest| async move {
        client.call(request).await.map_err(Error::at_picked_timestamp)
    };
    if seen.head.max_reservations() > MAX_UNSHARED
        && let Some((indexes, deadline)) = client.cluster.shared_indexes()
    {
        let read = indexes.read((key, seen, is_present), fetch, |it, index| look(it, Some(index)));
        return timeout_at(deadline, read).await.unwrap_or(Err(Error::Unavailable));
    }
    while !rebuild.add_page(fetch(rebuild.request(MAX_ENTRIES)).await?)? {}
    Ok(look(&seen, Some(&rebuild.finish())))
}
