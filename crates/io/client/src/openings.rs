//! Opening accounts.

use futures::{StreamExt, stream};
use tally_ledger::{
    AccountId, AccountName, AccountSpec, Candidates, Difference, Error, Invalid, NewAccount,
    Opened, Opening, State, keys,
};
use tally_types::{When, testhooks::reached};

use crate::{
    Client, Cluster, Runtime, SendingAgain, Via, cluster::WINDOW, doubt::resume_call,
    names::opening_terms,
};

/// How many ids an opening tries, if others keep taking the ones that it picks.
const MAX_TRIES: u8 = 16;
/// How many of a tenant's ids are read at each try to find a free one. A change here would change the ids that names get.
const RUNS_OF_IDS: [u128; 9] = [1, 1, 4, 16, 64, 256, 1024, 4096, 65_536];

impl<C: Cluster> Client<C> {
    /// Opens an account, unless it is open already with the same settings, and no name.
    pub async fn open_account(&self, account: NewAccount) -> Result<Opened, Error> {
        open_plain(self, account, None).await
    }

    /// Opens many accounts, each independently. The results are in the same order.
    pub async fn open_accounts(&self, accounts: &[NewAccount]) -> Vec<Result<Opened, Error>> {
        let openings = stream::iter(0..accounts.len()).map(|i| self.open_account(accounts[i]));
        openings.buffered(WINDOW).collect().await
    }
}

async fn open_plain<C: Cluster>(
    client: &Client<C>,
    account: NewAccount,
    credit_limit: Option<i64>,
) -> Result<Opened, Error> {
    let opened = account.opened(client.call(account.request()).await?)?;
    refuse_other_terms(client, account.id, credit_limit, opened).await
}

/// An id may have been picked for somebody's name. Whoever asks for that id alone must not take the
/// account for their own. Nor does the account's row say which `credit_limit` it was opened with.
pub(crate) async fn refuse_other_terms<C: Cluster>(
    client: &Client<C>,
    id: AccountId,
    credit_limit: Option<i64>,
    opened: Opened,
) -> Result<Opened, Error> {
    if opened.created {
        return Ok(opened);
    }
    // The request's own first copy may have opened the account.
    let call = resume_call(client, true);
    let terms = call.conclude(opening_terms(&call, id, When::At(opened.timestamp)).await)?;
    if terms.name.is_some() {
        return Err(Error::IdConflict(Difference::Name));
    }
    if credit_limit.is_some_and(|it| it != terms.credit_limit) {
        return Err(Error::IdConflict(Difference::CreditLimit));
    }
    Ok(opened)
}

impl<C: Runtime> Client<C> {
    /// Opens an account with its name, credit limit and metadata, all at one timestamp, and returns its id.
    /// Idempotent: if the name or the id is that of just such an account, nothing changes.
    pub async fn open(&self, spec: &AccountSpec) -> Result<(AccountId, Opened), Error> {
        if let Some(plain) = spec.as_plain() {
            return Ok((plain.id, open_plain(self, plain, spec.credit_limit).await?));
        }
        // A retry may have any metadata.
        AccountSpec { metadata: String::new(), ..spec.clone() }.check()?;
        for lost in 0..MAX_TRIES {
            if let Some(existing) = existing(self, spec).await? {
                return Ok(existing);
            }
            spec.check()?;
            let id = match (spec.id, &spec.name) {
                (Some(id), _) => id,
                (None, Some(name)) => pick_id(self, name, lost).await?,
                (None, None) => unreachable!("the check asks for one of the two"),
            };
            let request = spec.opening(id, self.namespace()).request(self.cluster.random() as u64);
            let response = self.call(request).await?;
            // Looking again shows an unconfined caller no tenant's name, and a token no account beyond its span.
            if let Some(owner) = spec.name.as_ref().and(Opening::namesake(&response))
                && (!self.reaches(owner)
                    || self.namespace().is_none()
                        && opening_terms(self, owner, When::Now).await?.namespace.is_some())
            {
                return Err(Error::IdConflict(Difference::NameTaken(owner)));
            }
            if let Some(timestamp) = Opening::created_at(response)? {
                return Ok((id, Opened { timestamp, created: true, state: State::Open }));
            }
            reached("an opening lost a race");
        }
        Err(Error::Overloaded)
    }
}

/// The account that has the name or the id of `spec`. It is a conflict if that is not what `spec` asks for.
async fn existing<C: Runtime>(
    client: &Client<C>,
    spec: &AccountSpec,
) -> Result<Option<(AccountId, Opened)>, Error> {
    let named = match &spec.name {
        Some(name) => client.account_named(name).await?,
        None => None,
    };
    let Some(id) = named.or(spec.id) else { return Ok(None) };
    let read = client.balance(id, When::Now).await?;
    let Some(account) = read.value else { return Ok(None) };
    let terms = opening_terms(client, id, When::At(read.timestamp)).await?;
    spec.check_repeats(&account, &terms, client.namespace())?;
    Ok(Some((id, Opened { timestamp: read.timestamp, created: false, state: account.state })))
}

/// An id that is likely to be free, after `lost` others were not. Hashes spread new accounts over the ranges, and need no counter.
async fn pick_id<C: Runtime>(
    client: &Client<C>,
    name: &AccountName,
    lost: u8,
) -> Result<AccountId, Error> {
    let tenant = client.cluster.tenant();
    let candidates = Candidates::new(name, tenant);
    if tenant.is_none() {
        return Ok(candidates.id(lost));
    }
    let history = client.history_from(keys::start_of(candidates.id(0)), Via::Route).await?;
    if SendingAgain::of(client).is_under_way(&history, Via::Route).await? {
        let problem = "is required for now: a restore or a recovery may have lost accounts, whose ids must go to \
            no other name. If this opening had an answer before, give that answer's `id`. Otherwise send it again once \
            the operator has run `tallydb recover finish`";
        return Err(Invalid { is_premature: true, ..Invalid::new("id", problem) }.into());
    }
    // A tenant's span may be nearly full, so ever longer runs of it are read.
    for (round, length) in (0..).zip(RUNS_OF_IDS) {
        let ids = candidates.run(round, length);
        if let Some(free) =
            client.balances(&ids, When::Now).await?.value.iter().position(Option::is_none)
        {
            return Ok(ids[free]);
        }
    }
    Err(Invalid::new("id", "is required: no free one was found among the token's accounts").into())
}
