//! Finding accounts by their names.

use std::{ops::RangeInclusive, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::{Weighter, sync::Cache};
use tally_ledger::{
    Account, AccountId, AccountName, AsOf, Currency, Error, MAX_PAGE, NameEntry, OpeningTerms,
    Tenant, keys, metadata_from_response,
};
use tally_types::{
    DataRequest, Fenced, Head, Key, Position, Response, ScanKind, Scanned, Span, Timestamp, When,
};

use crate::{Client, Cluster, Via, cluster::WINDOW, moments::Moment, statements::check_limit};

/// About what a name takes in a [`NameCache`], besides its text.
const BYTES_PER_NAME: u64 = 96;

/// The names that a pool of clients has lately seen.
///
/// No entry goes stale for one token. A name and a currency never change, and a name that was not found is not kept. A restore
/// or a recovery could take a name back, but it makes another cluster, which a pool refuses to talk to.
#[derive(Debug)]
pub struct NameCache(Cache<Key, Named, BySize>);

/// An account, and its currency if a leg has needed that.
type Named = (AccountId, Option<Currency>);

#[derive(Clone, Debug)]
struct BySize;

impl Weighter<Key, Named> for BySize {
    fn weight(&self, key: &Key, _: &Named) -> u64 {
        BYTES_PER_NAME + key.len() as u64
    }
}

impl NameCache {
    /// An empty cache, which grows to about `max_bytes`.
    pub fn new(max_bytes: usize) -> Self {
        let names = max_bytes / BYTES_PER_NAME as usize;
        Self(Cache::with_weighter(names, max_bytes as u64, BySize))
    }

    /// Forgets all. A gateway must when the tokens change: a tenant that is narrowed may give a name that it has lost.
    pub fn clear(&self) {
        self.0.clear();
    }
}

/// One page of the accounts whose names have some prefix.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountPage {
    /// In order of name.
    pub accounts: Vec<(AccountName, Account)>,
    /// The cursor of the next page, if there is one.
    pub next: Option<String>,
}

impl<C: Cluster> Client<C> {
    /// The account that has this name. Only the first call for a name asks the cluster.
    pub async fn account_named(&self, name: &AccountName) -> Result<Option<AccountId>, Error> {
        if let Some(account) = self.cached_account(name.as_str()) {
            return Ok(Some(account));
        }
        let key = keys::name(name.as_str(), self.namespace());
        let found = match head(self, key.clone(), When::Now).await {
            // A name never changes. But one that is free here may be taken in the cluster that took over.
            Err(fenced @ Error::Fenced(Fenced { sealed_at: Some(end) })) => {
                let head = head(self, key.clone(), When::At(end)).await?;
                Some(NameEntry::account_in(&head)?.ok_or(fenced)?)
            }
            head => NameEntry::account_in(&head?)?,
        };
        if let Some((cache, account)) = self.cluster.names().zip(found) {
            cache.0.insert(key, (account, None));
        }
        Ok(found)
    }

    /// The same, for a read at `when`. A restore may have lost the name, so that no account has it is an
    /// answer only at a moment of this history.
    pub async fn account_named_at(
        &self,
        name: &AccountName,
        when: When,
    ) -> Result<Option<AccountId>, Error> {
        let found = match (self.account_named(name).await, when) {
            (Err(Error::Fenced(_)), When::At(_)) => None,
            (found, _) => found?,
        };
        let (None, When::At(at)) = (found, when) else { return Ok(found) };
        // This waits for a moment that is ahead, by which the name may yet be taken.
        let key = keys::name(name.as_str(), self.namespace());
        let read = |at: Moment| head(self, key.clone(), When::At(at.timestamp()));
        let head = self.read_at(Position::of(key.clone()), Some(at), read).await;
        let head = head.map_err(|error| error.blaming("at"))?.value;
        NameEntry::account_in(&head)
    }

    /// As [`Self::account_named`], for many names, in order.
    pub async fn accounts_named(
        &self,
        names: &[AccountName],
    ) -> Result<Vec<Option<AccountId>>, Error> {
        let lookups = stream::iter(0..names.len()).map(|i| self.account_named(&names[i]));
        lookups.buffered(WINDOW).try_collect().await
    }

    /// The account that has this name, if that is known without asking.
    pub fn cached_account(&self, name: &str) -> Option<AccountId> {
        Some(cached(self, name)?.0)
    }

    /// The name of an account that is known to exist.
    pub async fn name_of(&self, account: AccountId) -> Result<Option<AccountName>, Error> {
        let terms = match opening_terms(self, account, When::Now).await {
            Err(Error::Fenced(Fenced { sealed_at: Some(end) })) => {
                opening_terms(self, account, When::At(end)).await
            }
            terms => terms,
        };
        Ok(terms?.name)
    }

    /// Lists up to `limit` of the accounts whose names start with `prefix`, from the `cursor` that an earlier
    /// page gave. The page is one snapshot: at `chosen`, or after every commit acknowledged so far.
    pub async fn accounts_by_prefix(
        &self,
        prefix: &str,
        chosen: Option<Timestamp>,
        limit: u32,
        cursor: Option<&str>,
    ) -> Result<AsOf<AccountPage>, Error> {
        check_limit(limit)?;
        let span = NameEntry::span(prefix, cursor)?;
        self.read_at(span.start.clone(), chosen, |at| async move {
            let at = at.timestamp();
            let mut entries =
                NameEntry::from_rows(&self.rows(span, at, limit as usize + 1).await?)?;
            let next = entries.get(limit as usize).map(NameEntry::cursor);
            entries.truncate(limit as usize);
            Ok(AccountPage { accounts: self.accounts_of(entries, at).await?, next })
        })
        .await
    }

    /// Reads the accounts of entries that the index had at `at`.
    pub async fn accounts_of(
        &self,
        entries: Vec<NameEntry>,
        at: Timestamp,
    ) -> Result<Vec<(AccountName, Account)>, Error> {
        if entries.is_empty() {
            return Ok(Vec::new());
        }
        let ids: Vec<_> = entries.iter().map(|entry| entry.account).collect();
        let found = entries.into_iter().zip(self.balances(&ids, When::At(at)).await?.value);
        found.map(|(entry, it)| Ok((entry.name, it.ok_or(Error::Unintelligible)?))).collect()
    }

    /// The names that these accounts had at `at`, in order of account.
    pub async fn names_among(
        &self,
        ids: RangeInclusive<AccountId>,
        at: Timestamp,
    ) -> Result<Vec<(AccountId, AccountName)>, Error> {
        let mut names = Vec::new();
        for (key, head) in self.rows(keys::rows_of(keys::terms, ids), at, usize::MAX).await? {
            let account = keys::parse_terms(&key).ok_or(Error::Unintelligible)?;
            names.extend(OpeningTerms::from_head(&head)?.name.map(|name| (account, name)));
        }
        Ok(names)
    }

    /// The same for their metadata.
    pub async fn metadata_among(
        &self,
        ids: RangeInclusive<AccountId>,
        at: Timestamp,
    ) -> Result<Vec<(AccountId, String)>, Error> {
        let rows = self.rows(keys::rows_of(keys::metadata, ids), at, usize::MAX).await?;
        let read = |(key, head): (Key, Head)| {
            let account = keys::parse_metadata(&key).ok_or(Error::Unintelligible)?;
            Ok((account, metadata_from_response(Response::Row { at, head })?.value))
        };
        rows.into_iter().map(read).collect()
    }

    /// The [namespace](Tenant::namespace) of its names, if it is a tenant's.
    pub fn namespace(&self) -> Option<AccountId> {
        self.cluster.tenant().map(Tenant::namespace)
    }

    /// The first `limit` rows that a span had at `at`.
    pub(crate) async fn rows(
        &self,
        span: Span,
        at: Timestamp,
        limit: usize,
    ) -> Result<Vec<(Key, Head)>, Error> {
        let (mut all, mut rest) = (Vec::new(), Some(span).filter(|it| it.start < it.end));
        while let Some(span) = rest.take().filter(|_| all.len() < limit) {
            let kind = ScanKind::Rows((limit - all.len()).min(MAX_PAGE as usize) as u32);
            let (Scanned::Rows(rows), more) = self.scan(span, at, kind, Via::Route).await? else {
                return Err(Error::Unintelligible);
            };
            all.extend(rows);
            rest = more;
        }
        Ok(all)
    }
}

/// As [`Client::accounts_named`], each with its currency.
pub async fn accounts_and_currencies(
    client: &Client<impl Cluster>,
    names: &[AccountName],
) -> Result<Vec<Option<(AccountId, Currency)>>, Error> {
    let lookups = stream::iter(0..names.len()).map(|i| account_and_currency(client, &names[i]));
    lookups.buffered(WINDOW).try_collect().await
}

async fn account_and_currency(
    client: &Client<impl Cluster>,
    name: &AccountName,
) -> Result<Option<(AccountId, Currency)>, Error> {
    if let known @ Some(_) = cached_account_and_currency(client, name.as_str()) {
        return Ok(known);
    }
    let Some(id) = client.account_named(name).await? else { return Ok(None) };
    let read =
        async |when| Account::from_response(id, client.call(Account::request(id, when)).await?);
    // Any moment will do at which the account was open, and a stale read waits for no intent.
    let account = match read(When::Within(Duration::MAX)).await {
        Ok(AsOf { value: None, .. }) => read(When::Now).await,
        Err(Error::Fenced(Fenced { sealed_at: Some(end) })) => read(When::At(end)).await,
        stale => stale,
    };
    let Some(Account { currency, .. }) = account?.value else { return Ok(None) };
    if let Some(cache) = client.cluster.names() {
        cache.0.insert(keys::name(name.as_str(), client.namespace()), (id, Some(currency)));
    }
    Ok(Some((id, currency)))
}

/// As [`Client::cached_account`], with its currency.
pub fn cached_account_and_currency(
    client: &Client<impl Cluster>,
    name: &str,
) -> Option<(AccountId, Currency)> {
    let (account, currency) = cached(client, name)?;
    Some((account, currency?))
}

fn cached(client: &Client<impl Cluster>, name: &str) -> Option<Named> {
    // Such text is no name, and its key could be that of a name in another namespace.
    if name.contains('\0') {
        return None;
    }
    let cached = client.cluster.names()?.0.get(&keys::name(name, client.namespace()));
    cached.filter(|(account, _)| client.reaches(*account))
}

pub(crate) async fn opening_terms<C: Cluster>(
    client: &Client<C>,
    account: AccountId,
    when: When,
) -> Result<OpeningTerms, Error> {
    let head = head(client, keys::terms(account), when).await;
    OpeningTerms::from_head(&head.map_err(Error::at_picked_timestamp)?)
}

async fn head<C: Cluster>(client: &Client<C>, key: Key, when: When) -> Result<Head, Error> {
    match client.call(DataRequest::Read { key, when }).await? {
        Response::Row { head, .. } => Ok(head),
        _ => Err(Error::Unintelligible),
    }
}
