//! The part of the `Ledger` service that opens accounts, and finds them by number or by name.

use futures::future::try_join;
use tally_client::{
    self as client, AccountId, AccountName, AccountSpec, Client, Currency, Error, Invalid,
    Timestamp, When,
};
use tally_ledger::MAX_LEGS;
use tally_types::limits::transaction_weight;

use super::{
    Api, DEFAULT_PAGE, Result,
    convert::{currency, effective_through, metadata, when},
};
use crate::{
    access::{Caller, OnBehalf},
    proto::*,
};

impl Api {
    pub async fn get_account(&self, request: GetAccountRequest) -> Result<Account> {
        let read = async {
            let (client, id, at) = (self.client(), request.id, request.at);
            let read = match effective_through(request.effective_through.as_deref())? {
                None => client.balance(AccountId(id), when(at, None)?).await?,
                Some(day) => {
                    let all =
                        Box::pin(client.balances_through(&[AccountId(id)], day, when(at, None)?))
                            .await?;
                    client::AsOf { timestamp: all.timestamp, value: all.value[0] }
                }
            };
            let account = Account::found(id, read).map_err(|_| Problem::no_account_yet(id, at))?;
            // Boxed, so that the future of a plain read stays small.
            if request.details() {
                Box::pin(with_details(&client, account)).await
            } else {
                Ok(account)
            }
        };
        self.metrics.observe("get_account", read).await
    }

    pub async fn find_account(&self, request: FindAccountRequest) -> Result<Account> {
        let find = async {
            let (client, name) = (self.client(), AccountName::try_from(request.name)?);
            let missing = || Problem::not_found(format!("no account is named {:?}", name.as_str()));
            let when = when(request.at, None)?;
            let id = client.account_named_at(&name, when).await?.ok_or_else(missing)?;
            let read = client.balance(id, when).await?;
            let account = Account::found(id.0, read);
            with_details(&client, account.map_err(|_| Problem::no_account_yet(id.0, request.at))?)
                .await
        };
        self.metrics.observe("find_account", find).await
    }

    pub async fn list_accounts(
        &self,
        caller: &Caller,
        request: ListAccountsRequest,
    ) -> Result<AccountPage> {
        let list = async {
            let _slot = self.admit_scans(caller, 1)?;
            let ListAccountsRequest { prefix, limit, cursor, at } = request;
            let (at, limit) = (at.map(Timestamp), limit.unwrap_or(DEFAULT_PAGE));
            Ok(self.reader().accounts_by_prefix(&prefix, at, limit, cursor.as_deref()).await?)
        };
        let read = self.metrics.observe("list_accounts", list).await?;
        Ok(AccountPage::new(read.value, read.timestamp))
    }
}

impl NewAccount {
    pub(crate) fn weight(&self) -> usize {
        transaction_weight(2, self.metadata.as_ref().map_or(0, String::len))
    }
}

impl AccountPage {
    /// A page that was read as of `at`.
    pub fn new(page: client::AccountPage, at: Timestamp) -> Self {
        let accounts = page.accounts.iter().map(|(name, account)| Account {
            name: Some(name.to_string()),
            ..Account::new(account, at)
        });
        Self { accounts: accounts.collect(), next: page.next }
    }
}

async fn with_details(client: &Client, account: Account) -> Result<Account> {
    let (id, then) = (AccountId(account.id), When::At(Timestamp(account.timestamp)));
    let details = try_join(client.name_of(id), client.metadata(id, then)).await;
    let (name, text) = details.map_err(Error::at_picked_timestamp)?;
    let name = name.map(|name| name.to_string());
    Ok(Account { name, metadata: text.value.as_deref().and_then(metadata), ..account })
}

pub(super) async fn open(client: &Client<OnBehalf>, account: NewAccount) -> Result<OpenedAccount> {
    let NewAccount { id, currency: code, allow_negative, name, credit_limit, metadata } = account;
    let spec = AccountSpec {
        // Where `id` is not declared optional, protobuf leaves a zero out.
        id: id.or(name.is_none().then_some(0)).map(AccountId),
        name: name.as_deref().map(str::parse).transpose()?,
        currency: currency(code)?,
        allow_negative: allow_negative.unwrap_or_default(),
        credit_limit,
        metadata: metadata.unwrap_or_default(),
    };
    let (AccountId(id), opened) = client.open(&spec).await?;
    let status = if opened.created { "created" } else { "exists" }.into();
    let (timestamp, state) = (opened.timestamp.0, opened.state.as_str().into());
    Ok(OpenedAccount { id, status, timestamp, state, name })
}

/// Puts numbers in place of the names that the gateway has seen. Returns whether no name is left.
#[inline]
pub(super) fn resolve_cached(client: &Client, legs: &mut [Leg]) -> bool {
    legs.iter_mut().all(|leg| {
        let name = leg.name.as_deref().filter(|_| leg.account == 0);
        if let Some((AccountId(account), currency)) =
            name.and_then(|it| client::cached_account_and_currency(client, it))
            && is_in(leg, currency)
        {
            (leg.account, leg.name) = (account, None);
        }
        leg.name.is_none()
    })
}

#[inline]
fn is_in(leg: &Leg, currency: Currency) -> bool {
    leg.currency.as_deref().unwrap_or(Currency::USD.as_str()) == currency.as_str()
}

/// Puts numbers in place of all names. A leg in another currency than its account is refused, since a decline would use up the id.
pub(super) async fn resolve(client: &Client, legs: &mut [Leg]) -> std::result::Result<(), Error> {
    if resolve_cached(client, legs) {
        return Ok(());
    }
    // Boxed, so that the future of a plain transfer stays small.
    Box::pin(look_up(client, legs)).await
}

async fn look_up(client: &Client, legs: &mut [Leg]) -> std::result::Result<(), Error> {
    if legs.len() > MAX_LEGS {
        return Err(Invalid::new("legs", format!("there must be at most {MAX_LEGS}")).into());
    }
    let invalid = |place, problem: &str| Invalid::new(format!("legs[{place}].name"), problem);
    let (mut places, mut names) = (Vec::new(), Vec::new());
    for (place, leg) in legs.iter_mut().enumerate() {
        let Some(name) = leg.name.take() else { continue };
        if leg.account != 0 {
            return Err(invalid(place, "cannot go with `account`").into());
        }
        names.push(AccountName::try_from(name).map_err(|it| invalid(place, &it.problem))?);
        places.push(place);
    }
    let found = client::accounts_and_currencies(client, &names).await?;
    for ((place, name), account) in places.into_iter().zip(names).zip(found) {
        let missing = || Invalid {
            is_premature: true,
            ..invalid(place, &format!("no account is named {:?}", name.as_str()))
        };
        let (AccountId(account), currency) = account.ok_or_else(missing)?;
        if !is_in(&legs[place], currency) {
            let problem = format!("must be {currency}, the currency of {:?}", name.as_str());
            return Err(Invalid::new(format!("legs[{place}].currency"), problem).into());
        }
        legs[place].account = account;
    }
    Ok(())
}
