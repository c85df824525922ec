//! Accounts, transfers, balances and statements.

use futures::{StreamExt, stream};
use tally_ledger::{
    Account, AccountId, AsOf, Entry, Error, Invalid, MAX_ENTRIES, NewAccount, Opened, Receipt,
    Statement, Transfer, TransferId, keys,
};
use tally_types::{
    DataRequest, Failure, Position, RangeRequest, Response, Timestamp, When, limits::MAX_READ_AHEAD,
};

use crate::{Client, Cluster, Via, cluster::WINDOW};

impl<C: Cluster> Client<C> {
    /// Opens an account, unless it is open already with the same settings.
    pub async fn open_account(&self, account: NewAccount) -> Result<Opened, Error> {
        account.opened(self.call(account.request()).await?)
    }

    /// Opens many accounts, each independently. The results are in the same order.
    pub async fn open_accounts(&self, accounts: &[NewAccount]) -> Vec<Result<Opened, Error>> {
        let openings = stream::iter(0..accounts.len()).map(|i| self.open_account(accounts[i]));
        openings.buffered(WINDOW).collect().await
    }

    /// Commits or declines a transfer, and returns its outcome. Idempotent: a transfer that already
    /// has an outcome keeps it.
    pub async fn transfer(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        transfer.receipt(self.call(transfer.request()).await?)
    }

    /// Sends many transfers, each independently and in no set order. The results are in order.
    pub async fn transfers(&self, transfers: &[Transfer]) -> Vec<Result<Receipt, Error>> {
        let commits = stream::iter(0..transfers.len()).map(|i| self.transfer(&transfers[i]));
        commits.buffered(WINDOW).collect().await
    }

    /// Looks a transfer up. `None` says that it has no outcome yet, not that it never will. A hold
    /// counts as a transfer once it is captured.
    pub async fn find_transfer(
        &self,
        payer: AccountId,
        id: &TransferId,
    ) -> Result<Option<(Transfer, Receipt)>, Error> {
        let response = self.call(Transfer::find_request(payer, id)).await?;
        let taken = matches!(response, Response::Record(Some(_)));
        match Transfer::found(id, response)? {
            None if taken => self.find_capture(payer, id).await,
            found => Ok(found),
        }
    }

    /// Reads an account: `None` if it did not exist at that moment. Here and in every other read, a
    /// moment before the books began is invalid.
    pub async fn balance(&self, id: AccountId, when: When) -> Result<AsOf<Option<Account>>, Error> {
        let response = self.call(Account::request(id, when)).await;
        let read = Account::from_response(id, response.map_err(|error| error.blaming("at"))?)?;
        if let (When::At(at), None) = (when, &read.value) {
            self.check_moment("at", at).await?;
        }
        Ok(read)
    }

    /// Reads accounts at one moment, in the order given: `None` for each that did not exist.
    pub async fn balances(
        &self,
        ids: &[AccountId],
        when: When,
    ) -> Result<AsOf<Vec<Option<Account>>>, Error> {
        let first = *ids.first().ok_or_else(|| Invalid::new("accounts", "must not be empty"))?;
        // The first account's range picks the moment, which is why a client needs no clock.
        let (timestamp, mut value) = match when {
            When::At(at) => (at, Vec::new()),
            _ => self.balance(first, when).await.map(|read| (read.timestamp, vec![read.value]))?,
        };
        let blame =
            |failure| Error::from(failure).blaming("at").at_timestamp(matches!(when, When::At(_)));
        let rest = &ids[value.len()..];
        value.reserve(rest.len());
        for ids in rest.chunks(WINDOW) {
            let requests = (0..ids.len()).map(|i| Account::request(ids[i], When::At(timestamp)));
            for (id, result) in ids.iter().zip(self.cluster.call_all(requests).await) {
                value.push(Account::from_response(*id, result.map_err(blame)?)?.value);
            }
        }
        if matches!(when, When::At(_)) && value.iter().all(Option::is_none) {
            self.check_moment("at", timestamp).await?;
        }
        Ok(AsOf { timestamp, value })
    }

    /// Reads up to `limit` of an account's entries, newest first, from now or from the `cursor`
    /// that an earlier page gave. `None` if the account did not exist.
    pub async fn statement(
        &self,
        id: AccountId,
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<Option<Statement>, Error> {
        self.statement_between(id, (None, None), limit, cursor).await
    }

    /// As [`Self::statement`], but only the entries above `after` and at or below `through`, which
    /// are what tells the balances at those two moments apart. Later pages have the `cursor` too.
    pub async fn statement_between(
        &self,
        id: AccountId,
        (after, through): (Option<Timestamp>, Option<Timestamp>),
        limit: u32,
        cursor: Option<Timestamp>,
    ) -> Result<Option<Statement>, Error> {
        if let Some(after) = after {
            self.check_moment("after", after).await?;
        }
        let after = after.unwrap_or_default();
        if let Some(through) = through.filter(|through| *through < after) {
            self.check_moment("through", through).await?;
            return Err(Invalid::new("through", "must not be before `after`").into());
        }
        let newest = cursor.into_iter().chain(through).min();
        let page = match through {
            Some(through) if cursor.is_none() && self.seems_far_ahead(id, through).await => {
                Err(Failure::TooFarAhead.into())
            }
            _ => self.entries(id, limit, after, newest.map_or(When::Now, When::At)).await,
        };
        match page {
            // Nodes refuse to wait for a moment that is far ahead, such as the end of this month.
            Err(refusal) if cursor.is_none() && through.is_some() && is_far_ahead(&refusal) => {
                // An outage can outlast the gap, so the present may lie beyond it by now.
                let now = self.balance(id, When::Now).await?.timestamp;
                let newest = When::At(now.min(through.unwrap_or(now)));
                self.entries(id, limit, after, newest).await.map_err(Error::at_picked_timestamp)
            }
            Ok(None) => {
                if let Some(newest) = newest {
                    let field = if cursor == Some(newest) { "cursor" } else { "through" };
                    self.check_moment(field, newest).await?;
                }
                Ok(None)
            }
            page => page,
        }
    }

    /// Whether the account's leaseholder would refuse to read at `moment`. Its refusal is slow to
    /// come, since it first has its peers confirm its clock.
    async fn seems_far_ahead(&self, id: AccountId, moment: Timestamp) -> bool {
        let request = RangeRequest::Clock(Position::of(keys::account(id)));
        let clock = self.cluster.call(request.into(), Via::RouteBriefly).await;
        matches!(clock, Ok(Response::Clock(now)) if moment - now.latest > MAX_READ_AHEAD)
    }

    async fn entries(
        &self,
        id: AccountId,
        limit: u32,
        after: Timestamp,
        newest: When,
    ) -> Result<Option<Statement>, Error> {
        if !(1..=MAX_ENTRIES).contains(&limit) {
            return Err(Invalid::new("limit", format!("must be 1 to {MAX_ENTRIES}")).into());
        }
        let (mut entries, mut seen, mut from) = (Vec::new(), 0usize, Some(newest));
        let mut max_versions = MAX_ENTRIES as usize + 1;
        // One entry more than was asked for tells whether there is another page, and where.
        while let Some(when) = from.filter(|_| !Statement::overflows(&entries, limit as usize)) {
            // Holds make versions that are no entries. The more there have been, the more to
            // expect.
            let wanted = (limit as usize).saturating_sub(entries.len()) + 1;
            let limit = (wanted + seen.saturating_sub(entries.len())).min(max_versions) as u32;
            let response =
                self.call(DataRequest::History { key: keys::account(id), when, limit }).await;
            let Response::History { versions, next, .. } =
                response.map_err(|error| error.at_timestamp(when == newest).blaming("cursor"))?
            else {
                return Err(Error::Unintelligible);
            };
            seen += versions.len();
            // A page of large versions is cut short after it is read, so asking for far more is
            // waste.
            max_versions = (2 * versions.len()).clamp(16, MAX_ENTRIES as usize + 1);
            for version in versions.iter().filter(|version| version.head.written > after) {
                entries.extend(Entry::from_version(version)?);
            }
            from = next.filter(|next| *next > after || seen == 0).map(When::At);
        }
        Ok((seen > 0).then(|| Statement::page(entries, limit as usize)))
    }
}

/// Whether a read may have been refused for lying too far in the future. A node cannot be sure of
/// that once it has seen another clock run ahead of its own, and then blames the clocks.
fn is_far_ahead(refusal: &Error) -> bool {
    match refusal {
        Error::Invalid(invalid) => invalid.is_too_far_ahead,
        refusal => *refusal == Error::ClockUncertain,
    }
}
