//! Reads of accounts that have too many holds for their rows to list.

use tally_ledger::{Account, AccountId, AsOf, Error, MAX_ENTRIES, keys};
use tally_types::{Head, Key, Rebuild, ReservationIndex, Response, Timestamp, When};

use crate::{Client, Cluster};

impl<C: Cluster> Client<C> {
    /// Whether an account existed. As after any read, nothing more commits on it at or below the answer's timestamp.
    /// It does not work out what was available, which can take a read of all the account's holds.
    pub(crate) async fn account_exists(
        &self,
        id: AccountId,
        when: When,
    ) -> Result<AsOf<bool>, Error> {
        match self.call(Account::request(id, when)).await.map_err(|error| error.blaming("at"))? {
            Response::Row { at, head } => Ok(AsOf { timestamp: at, value: head.row.is_some() }),
            _ => Err(Error::Unintelligible),
        }
    }

    /// Reads the answer to [`Account::request`].
    pub(crate) async fn account_in(
        &self,
        id: AccountId,
        mut response: Response,
    ) -> Result<AsOf<Option<Account>>, Error> {
        if let Response::Row { at, head } = &mut response
            && head.needs_index(*at)
        {
            Box::pin(self.make_exact(&keys::account(id), head, *at)).await?;
        }
        Account::from_response(id, response)
    }

    /// Works out what a row that [needs its index](Head::needs_index) had reserved at `at`.
    pub(crate) async fn make_exact(
        &self,
        key: &Key,
        head: &mut Head,
        at: Timestamp,
    ) -> Result<(), Error> {
        if let Some((index, row)) = self.reservation_index(key, head).await?.zip(head.row.as_mut())
        {
            row.reserved.make_exact(at, &index);
        }
        Ok(())
    }

    /// `None` if the row lists its reservations.
    pub(crate) async fn reservation_index(
        &self,
        key: &Key,
        head: &Head,
    ) -> Result<Option<ReservationIndex>, Error> {
        let Some(mut rebuild) = Rebuild::new(key, head) else { return Ok(None) };
        let mut permit = None;
        loop {
            let page = self.call(rebuild.request(MAX_ENTRIES)).await;
            if rebuild.add_page(page.map_err(Error::at_picked_timestamp)?)? {
                return Ok(Some(rebuild.finish()));
            }
            if let Some(large_reads) = self.cluster.large_reads().filter(|_| permit.is_none()) {
                permit = Some(large_reads.acquire().await);
            }
        }
    }
}
