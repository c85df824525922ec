//! Transfers and balances.

use std::{borrow::Cow, slice};

use futures::{StreamExt, stream};
use tally_ledger::{
    Account, AccountId, AsOf, AtomicBatch, Error, HoldEnding, HoldState, Invalid, Placed, Receipt,
    Reference, Status, Transfer, TransferId, TransferKey, keys, pointer,
};
use tally_types::{Denial, Fenced, Head, Position, Response, Timestamp, When};

use crate::{
    Client, Cluster, calendar,
    calendar::calendar_for,
    cluster::{WINDOW, if_shown},
    doubt::begin_call,
    holds::find_capture,
    moments::{CheckedWhen, Moment, present_at, seen},
    reservations::account_in,
    statements::row_of,
};

impl<C: Cluster> Client<C> {
    /// Commits or declines a transfer, and returns its outcome. Idempotent: a transfer that already
    /// has an outcome keeps it.
    pub async fn transfer(&self, transfer: &Transfer) -> Result<Receipt, Error> {
        let calendar = calendar_for(self, slice::from_ref(transfer)).await?;
        let request = calendar::placed(transfer, calendar.as_ref())?.request();
        transfer.receipt(self.call(request).await?)
    }

    /// What [`Self::transfer`] would answer, if the transfer's id has been used already. It changes nothing.
    pub async fn outcome_of(&self, transfer: &Transfer) -> Result<Option<Receipt>, Error> {
        match self.call(Transfer::find_request(transfer.payer(), transfer.id())).await? {
            Response::Record(None) => Ok(None),
            found => transfer.receipt(found).map(Some),
        }
    }

    /// Sends many transfers, each independently and in no set order. The results are in order.
    pub async fn transfers(&self, transfers: &[Transfer]) -> Vec<Result<Receipt, Error>> {
        let commits = stream::iter(0..transfers.len()).map(|i| self.transfer(&transfers[i]));
        commits.buffered(WINDOW).collect().await
    }

    /// Commits all of a batch at one timestamp, or declines all of it. The receipts are in order.
    pub async fn transfer_atomically(&self, batch: &AtomicBatch) -> Result<Vec<Receipt>, Error> {
        let batch = match calendar_for(self, batch.transfers()).await? {
            Some(calendar) => batch.placed_in(&calendar)?,
            None => Cow::Borrowed(batch),
        };
        let call = begin_call(self);
        call.conclude(send_batch(&call, &batch).await)
    }

    /// Makes `transfer` a [reversal](Transfer::reversing) of a transfer that is not at hand. It has
    /// yet to be sent.
    pub async fn reversal(&self, transfer: Transfer, of: &TransferKey) -> Result<Transfer, Error> {
        // An excerpt lacks the outsiders' legs, so such a leg would seem not to run against it.
        if !transfer.legs().iter().all(|leg| self.reaches(leg.account)) {
            return Err(Denial::Forbidden.into());
        }
        match find_unexplained(self, of.payer, &of.id).await? {
            Some((original, receipt)) if receipt.status == Status::Committed => {
                Ok(transfer.reversing(&original)?)
            }
            found => {
                let problem = "must name a transfer that has committed, or a capture by its own id";
                let is_premature = found.is_none() && may_become_transfer(self, of).await?;
                Err(Invalid { is_premature, ..Invalid::new("reverses", problem) }.into())
            }
        }
    }

    /// Looks up the transfer that committed with this reference.
    pub async fn find_transfer_by_reference(
        &self,
        reference: &Reference,
    ) -> Result<Option<(Transfer, Receipt)>, Error> {
        Ok(self.transfer_with(reference).await?.ok())
    }

    /// As [`Self::find_transfer_by_reference`], but says in words why there is none. The reference may
    /// be that of a hold, whose named captures move money without it.
    pub async fn transfer_with(
        &self,
        reference: &Reference,
    ) -> Result<Result<(Transfer, Receipt), String>, Error> {
        let name = reference.as_str();
        let Some(TransferKey { payer, id }) = self.owner_of(reference).await?.value else {
            return Ok(Err(format!("no transfer has committed with the reference {name:?}")));
        };
        Ok(self.find_transfer(payer, &id).await?.ok_or_else(|| {
            format!(
                "the reference {name:?} is that of the hold {id:?} of account {payer}, which may have \
                 moved money in captures with ids of their own; look the hold up"
            )
        }))
    }

    /// The transfers that had committed with this reference by `at`. Each tenant may have one.
    pub async fn transfers_with(
        &self,
        reference: &Reference,
        at: Timestamp,
    ) -> Result<Vec<(Transfer, Receipt)>, Error> {
        let [common, of_tenants] =
            keys::reference_rows(reference).map(|it| self.rows(it, at, usize::MAX));
        let (mut rows, more) = futures::future::try_join(common, of_tenants).await?;
        rows.extend(more);
        let mut found = Vec::new();
        for (_, head) in rows {
            let owner = Reference::owner(Response::Row { at, head })?.value;
            let TransferKey { payer, id } = owner.ok_or(Error::Unintelligible)?;
            // If the owner is a hold, its capture may have come later.
            found.extend(self.find_transfer(payer, &id).await?.filter(|it| it.1.timestamp <= at));
        }
        Ok(found)
    }

    /// The transfer or hold that committed with this reference.
    pub async fn owner_of(
        &self,
        reference: &Reference,
    ) -> Result<AsOf<Option<TransferKey>>, Error> {
        match self.call(reference.request()).await {
            // A reference keeps its owner. But one that is free here may be taken in the cluster that took over.
            Err(fenced @ Error::Fenced(Fenced { sealed_at: Some(end) })) => {
                let owner =
                    Reference::owner(self.call(reference.request_as_of(When::At(end))).await?)?;
                if owner.value.is_some() { Ok(owner) } else { Err(fenced) }
            }
            response => Reference::owner(response?),
        }
    }

    /// Looks a transfer up under any account that it debits. `None` says that it has no outcome yet, not that it never will. A hold
    /// counts as a transfer once it has a committed capture with no id. A capture with an id is one.
    pub async fn find_transfer(
        &self,
        account: AccountId,
        id: &TransferId,
    ) -> Result<Option<(Transfer, Receipt)>, Error> {
        let Some((transfer, mut receipt)) = find_unexplained(self, account, id).await? else {
            return Ok(None);
        };
        if let Some(hold) = transfer.hold() {
            self.explain(hold, &mut receipt).await?;
        }
        Ok(Some((transfer, receipt)))
    }

    /// Reads an account: `None` if it did not exist at that moment. Here and in every other read, a
    /// moment before the books began is invalid, and one in a gap needs its history [named](crate::Expected).
    pub async fn balance(&self, id: AccountId, when: When) -> Result<AsOf<Option<Account>>, Error> {
        let read = self.read_when(row_of(id), when, |when| read_account(self, id, when));
        read.await.map(|(at, value)| AsOf { timestamp: at.timestamp(), value })
    }

    /// Reads accounts at one moment, in the order given: `None` for each that did not exist.
    pub async fn balances(
        &self,
        ids: &[AccountId],
        when: When,
    ) -> Result<AsOf<Vec<Option<Account>>>, Error> {
        let read = self.read_when(first_row(ids)?, when, |when| read_accounts(self, ids, when));
        read.await.map(|(at, value)| AsOf { timestamp: at.timestamp(), value })
    }
}

async fn send_batch<C: Cluster>(
    client: &Client<C>,
    batch: &AtomicBatch,
) -> Result<Vec<Receipt>, Error> {
    if let Some(receipts) = batch.receipts(client.call(batch.request()).await?)? {
        return Ok(receipts);
    }
    let all = batch.transfers();
    let requests = (0..all.len()).map(|i| Transfer::find_request(all[i].payer(), all[i].id()));
    let found = all.iter().zip(client.cluster.call_all(requests).await);
    found.map(|(it, found)| batch.decline(it, found.map_err(Error::after_decline)?)).collect()
}

/// Whether an id that is no transfer's may yet be. If it is in use, only a hold's capture with no id can give it to one.
async fn may_become_transfer<C: Cluster>(
    client: &Client<C>,
    key: &TransferKey,
) -> Result<bool, Error> {
    let (payer, record) = find_record(client, key.payer, &key.id).await?;
    if Placed::found(&key.id, record.clone())?.is_none() {
        // The transfer may have come since it was looked for.
        return Ok(record == Response::Record(None) || Transfer::found(&key.id, record)?.is_some());
    }
    let capture =
        HoldEnding::found(&key.id, client.call(HoldEnding::find_capture(payer, &key.id)).await?)?;
    if capture.is_some_and(|(_, receipt)| receipt.status != Status::Committed) {
        return Ok(false);
    }
    let Some(AsOf { value: hold, .. }) = client.find_hold_now(key.payer, &key.id).await? else {
        return Ok(true);
    };
    let is_just_captured = hold.captures.iter().any(|(capture, _)| *capture.id() == key.id);
    Ok(hold.state == HoldState::Held || is_just_captured)
}

/// As [`Client::find_transfer`], but a capture that came too late is not told how its hold ended.
async fn find_unexplained<C: Cluster>(
    client: &Client<C>,
    account: AccountId,
    id: &TransferId,
) -> Result<Option<(Transfer, Receipt)>, Error> {
    let (payer, response) = find_record(client, account, id).await?;
    let taken = matches!(response, Response::Record(Some(_)));
    match Transfer::found(id, response)? {
        None if taken => find_capture(client, payer, id).await,
        found => Ok(found),
    }
}

/// Looks up the record that has this id under `account`, by way of its pointer if there is one. Returns
/// the account that it lies under, too.
pub(crate) async fn find_record<C: Cluster>(
    client: &Client<C>,
    account: AccountId,
    id: &TransferId,
) -> Result<(AccountId, Response), Error> {
    let response = client.call(Transfer::find_request(account, id)).await?;
    let Some(payer) = pointer::redirection(&response) else { return Ok((account, response)) };
    let find = async { client.call(Transfer::find_request(payer, id)).await.map(Some) };
    match if_shown(client, payer, find).await? {
        Some(found @ Response::Record(Some(_))) => Ok((payer, found)),
        Some(_) => Err(Error::Unintelligible),
        // A tenant is not shown an outsider's decline.
        None => Ok((account, Response::Record(None))),
    }
}

/// As [`Client::balance`], as a step of another read.
pub(crate) async fn read_account<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    when: CheckedWhen,
) -> Result<(Moment, Option<Account>), Error> {
    let row = client.read_row(keys::account(id), when).await.map_err(|it| it.blaming("at"))?;
    Ok((row.0, account_in(client, id, row).await?))
}

/// As [`Client::balances`], as a step of another read.
pub(crate) async fn read_accounts<C: Cluster>(
    client: &Client<C>,
    ids: &[AccountId],
    when: CheckedWhen,
) -> Result<(Moment, Vec<Option<Account>>), Error> {
    // An account's range picks the moment, which is why a client needs no clock.
    let at = match (ids, when.moment()) {
        (_, Some(at)) => at,
        ([only], None) => {
            return read_account(client, *only, when).await.map(|(at, it)| (at, vec![it]));
        }
        // Reading the first row for its timestamp would wait for its intents before the others'.
        _ if when == CheckedWhen::NOW => present_at(client, first_row(ids)?).await?,
        _ => oldest_pick(client, ids, when).await?,
    };
    let mut accounts = Vec::with_capacity(ids.len());
    for ids in ids.chunks(WINDOW) {
        for (id, row) in ids.iter().zip(rows_of(client, ids, at.into()).await) {
            accounts.push(account_in(client, *id, row?).await?);
        }
    }
    Ok((at, accounts))
}

/// The oldest of the moments that these accounts' ranges pick. A range without a majority can
/// serve no moment later than its own pick.
async fn oldest_pick<C: Cluster>(
    client: &Client<C>,
    ids: &[AccountId],
    when: CheckedWhen,
) -> Result<Moment, Error> {
    let mut oldest = None::<Moment>;
    for ids in ids.chunks(WINDOW) {
        for row in rows_of(client, ids, when).await {
            let (at, _) = row?;
            oldest = Some(oldest.unwrap_or(at).or_earlier(at.timestamp()));
        }
    }
    oldest.ok_or(Error::Unintelligible)
}

async fn rows_of<C: Cluster>(
    client: &Client<C>,
    ids: &[AccountId],
    when: CheckedWhen,
) -> impl Iterator<Item = Result<(Moment, Head), Error>> + use<C> {
    let requests = (0..ids.len()).map(|i| Account::request(ids[i], when.get()));
    let results = client.cluster.call_all(requests).await.into_iter();
    results.map(|result| seen(result.map_err(|it| Error::from(it).blaming("at"))?))
}

/// Where the first of these accounts lies.
pub(crate) fn first_row(ids: &[AccountId]) -> Result<Position, Invalid> {
    ids.first().map(|id| row_of(*id)).ok_or_else(|| Invalid::new("accounts", "must not be empty"))
}
