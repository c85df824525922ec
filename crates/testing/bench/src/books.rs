//! Keeps the benchmark off real books, since it makes money up and a ledger forgets nothing.
//!
//! A lab may always be used. Any other cluster must be blank, or have the *marker*: a named account
//! that the benchmark opens only on blank books, before it writes anything else. The marker has no
//! money, so it changes no total, and it goes wherever a backup or an export takes the books.
//!
//! The marker's metadata says how many accounts are the benchmark's. A run that needs more takes
//! them only if none exists, in case the cluster has been put to real use since.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tally_client::{
    AccountId, AccountName, AccountSpec, Change, Client, Error, Invalid, Status, TransferId, When,
    with_retries,
};
use tally_lab::Manifest;
use tally_server::ClusterArgs;
use tally_types::Contents;

use crate::{baseline::present, workload::Scope};

/// Just below the mints.
const MARKER: AccountId = AccountId(crate::setup::FIRST_MINT - 1);
/// A tenant's names lie apart, so no tenant can open an account that passes for the marker.
const MARKER_NAME: &str = "tallydb-bench/made-up-money";
/// The marker's metadata is this, and a number.
const CLAIM: &str = "These books are for `tallydb bench`, which owns accounts 1 to ";
const MARKER_TIMEOUT: Duration = Duration::from_secs(15);

/// A cluster that the benchmark may write to.
#[derive(Clone, Serialize, Deserialize)]
pub struct Books {
    cluster: String,
}

impl Books {
    /// Fails, with nothing written, unless the accounts of `scope` are the benchmark's to use.
    pub async fn claim(args: &ClusterArgs, client: &Client, scope: &Scope) -> anyhow::Result<Self> {
        let cluster = with_retries(|| client.cluster_name()).await?;
        if !is_lab(args, &cluster) {
            mark(client, scope).await?;
            widen_claim(client, scope).await?;
        }
        Ok(Self { cluster })
    }

    /// Fails unless `client` is of this cluster. A client keeps to the first cluster that it reaches,
    /// but a list of addresses can span several, and each machine has a list of its own.
    pub async fn admit(&self, client: &Client) -> anyhow::Result<()> {
        let (reached, claimed) = (with_retries(|| client.cluster_name()).await?, &self.cluster);
        let mixed = format!("the addresses lead to two clusters, {claimed} and {reached}");
        ensure!(reached == *claimed, Invalid::new("cluster", mixed));
        Ok(())
    }
}

/// Another cluster may have taken the ports of a lab that is down. The folder of `tallydb dev` has no
/// manifest, and is refused unless its node runs.
fn is_lab(args: &ClusterArgs, cluster: &str) -> bool {
    let is_its_own = |dir| Manifest::read(dir).map_or(true, |lab| lab.cluster == cluster);
    args.dir.as_deref().is_some_and(is_its_own)
}

fn refusal(why: impl std::fmt::Display) -> Invalid {
    let advice = "`bench` makes money up, for good. Use a lab (--dir) or a newly founded cluster";
    Invalid::new("cluster", format!("{why}. {advice}"))
}

/// Opens the marker if the books are blank, and fails if they neither are nor have it.
async fn mark(client: &Client, scope: &Scope) -> anyhow::Result<()> {
    let name: AccountName = MARKER_NAME.parse()?;
    let is_marked = async || {
        with_retries(|| client.account_named(&name)).await.map(|found| found == Some(MARKER))
    };
    if is_marked().await? {
        return Ok(());
    }
    let contents = with_retries(|| client.range_contents()).await;
    let contents = contents.context("cannot see whether the books are blank, as an admin can")?;
    if contents.iter().any(|range| *range != Contents::Blank) {
        // Another run's marker may be on its way: a range counts as written before the commit shows.
        // No account comes before the marker, so only books that have none are waited for.
        let deadline = Instant::now() + MARKER_TIMEOUT;
        loop {
            let at = present(client).await?;
            let is_empty = with_retries(|| client.accounts(AccountId(0), at, 1)).await?.is_empty();
            if is_marked().await? {
                return Ok(());
            }
            let is_pending = is_empty && Instant::now() < deadline;
            ensure!(is_pending, refusal("its books are in use, and `bench` did not begin them"));
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    let marker = AccountSpec {
        id: Some(MARKER),
        metadata: format!("{CLAIM}{}", scope.funded),
        ..AccountSpec::named(name)
    };
    with_retries(|| client.open(&marker)).await.context("cannot mark the books")?;
    Ok(())
}

/// Takes the accounts of `scope` that lie beyond the marker's claim, unless one of them exists.
async fn widen_claim(client: &Client, scope: &Scope) -> anyhow::Result<()> {
    let metadata = with_retries(|| client.metadata(MARKER, When::Now)).await?;
    let claimed = metadata.value.and_then(|text| text.strip_prefix(CLAIM)?.parse::<u64>().ok());
    let claimed = claimed.ok_or_else(|| refusal(format!("account {MARKER} has been changed")))?;
    let at = metadata.timestamp;
    let stranger = with_retries(|| async {
        let others = scope.others.iter().filter(|id| !(1..=claimed).contains(id));
        let others: Vec<_> = others.copied().map(AccountId).collect();
        let mut found = Vec::new();
        if claimed < scope.funded {
            let ids = AccountId(claimed + 1)..=AccountId(scope.funded);
            found = client.accounts_among(ids, at, 1).await?;
        }
        if !others.is_empty() {
            found.extend(client.balances(&others, When::At(at)).await?.value.into_iter().flatten());
        }
        Ok::<_, Error>(found.first().map(|account| account.id))
    });
    if let Some(id) = stranger.await? {
        let why = format!("account {id} exists, and only 1 to {claimed} belong to `bench`");
        return Err(refusal(why).into());
    }
    if claimed < scope.funded {
        let id = TransferId::new(&format!("claim-{claimed}-{}", scope.funded))?;
        let claim = Change::Metadata(format!("{CLAIM}{}", scope.funded));
        let receipt = with_retries(|| client.change_account(MARKER, &id, claim.clone())).await?;
        let is_made = receipt.is_some_and(|it| it.status == Status::Committed);
        ensure!(is_made, refusal(format!("account {MARKER} has been closed")));
    }
    Ok(())
}
