//! Splits the key space, and opens and funds accounts. Every step can be cut short and repeated.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use foldhash::quality::FixedState;
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use tally_checker::Team;
use tally_client::{
    AccountId, Client, Error, Leg, NewAccount, Status, Transfer, TransferId, with_retries,
};

use crate::{baseline, progress, workload::Scope};

/// Money comes from accounts that start here, far from any that a person would pick.
pub const FIRST_MINT: u64 = 7_700_000_000_000_000_000;
/// One mint for everything would overflow.
pub const ACCOUNTS_PER_MINT: u64 = 1 << 16;
const ACCOUNTS_PER_BATCH: usize = 1000;
const PARALLEL_BATCHES: usize = 32;
const PARALLEL_SPLITS: usize = 16;
const LEASE_SPREAD_TIMEOUT: Duration = Duration::from_secs(10);

/// Makes `wanted` even ranges of accounts 1 to `accounts`, where there is no cut near by already.
pub async fn split(client: &Client, accounts: u64, wanted: Option<u64>) -> anyhow::Result<()> {
    if wanted == Some(0) {
        return Ok(());
    }
    let nodes = with_retries(|| client.nodes()).await?;
    let live = nodes.iter().filter(|node| node.health.is_some()).count().max(1);
    let usual = (accounts / 16_384).min(64).max(3 * live as u64);
    let wanted = wanted.unwrap_or(usual).min(accounts);
    let ranges = with_retries(|| client.ranges()).await?;
    let starts: BTreeSet<u64> = ranges.iter().filter_map(|range| Some(range.start?.0)).collect();
    let start = |cut| (u128::from(accounts) * u128::from(cut) / u128::from(wanted)) as u64 + 1;
    let is_missing = |cut: &u64| {
        let (start, slack) = (start(*cut), accounts / wanted / 4);
        starts.range(start - slack..=start + slack).next().is_none()
    };
    let cuts: Vec<_> = (1..wanted).filter(is_missing).collect();
    if cuts.is_empty() {
        return Ok(());
    }
    let bar = progress("splitting", cuts.len() as u64);
    // Halving level by level lets different ranges split at the same time.
    for level in (0..u64::BITS).rev() {
        let cuts = cuts.iter().filter(|cut| cut.trailing_zeros() == level);
        let splits = stream::iter(cuts).map(async |cut| {
            with_retries(|| client.split(AccountId(start(*cut)))).await.inspect(|()| bar.inc(1))
        });
        let splits = splits.buffer_unordered(PARALLEL_SPLITS).try_collect::<()>();
        splits.await.context("cannot split the accounts into ranges")?;
    }
    await_spread(client, live).await;
    Ok(())
}

/// Gives placement a little while to deal the new leases out.
async fn await_spread(client: &Client, nodes: usize) {
    let deadline = Instant::now() + LEASE_SPREAD_TIMEOUT;
    while Instant::now() < deadline {
        let ranges = client.ranges().await.unwrap_or_default();
        let mut leases = BTreeMap::new();
        ranges.iter().for_each(|range| *leases.entry(range.leader).or_insert(0) += 1);
        let fair = (ranges.len() * 5).div_ceil(nodes * 4) + 1;
        if !leases.contains_key(&None) && leases.values().max().is_some_and(|most| *most <= fair) {
            return;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

/// Opens and funds those of this machine's accounts that need it, through all of `clients` at once.
/// Returns how many.
pub async fn fund(clients: &[Client], team: &Team, scope: &Scope) -> anyhow::Result<usize> {
    let mut unfunded = Vec::new();
    let at = baseline::present(&clients[0]).await?;
    baseline::list(&clients[0], team, scope, at, |page| {
        let funded = page.within(scope).filter(|(id, _)| (1..=scope.funded).contains(id));
        let empty = |it: &tally_client::Account| scope.refill && it.balance == 0;
        unfunded.extend(funded.filter(|(_, found)| found.is_none_or(empty)).map(|(id, _)| id));
    })
    .await?;
    unfunded.sort_unstable();
    let by_mint = unfunded.chunk_by(|a, b| a / ACCOUNTS_PER_MINT == b / ACCOUNTS_PER_MINT);
    let mut batches: Vec<_> = by_mint.flat_map(|ids| ids.chunks(ACCOUNTS_PER_BATCH)).collect();
    // In order, they would load one range at a time.
    batches.shuffle(&mut rand::rng());

    let bar = progress("funding", unfunded.len() as u64);
    let tasks = stream::iter(batches.into_iter().zip(clients.iter().cycle()));
    let tasks = tasks.map(async |(ids, client)| {
        tokio::spawn(fund_batch(client.clone(), ids.to_vec(), scope.opening_balance)).await??;
        bar.inc(ids.len() as u64);
        anyhow::Ok(())
    });
    tasks.buffer_unordered(PARALLEL_BATCHES).try_collect::<()>().await?;
    Ok(unfunded.len())
}

async fn fund_batch(client: Client, ids: Vec<u64>, amount: i64) -> anyhow::Result<()> {
    let mint = AccountId(FIRST_MINT + ids[0] / ACCOUNTS_PER_MINT);
    let mut accounts: Vec<_> = ids.iter().map(|id| NewAccount::new(AccountId(*id))).collect();
    accounts.push(NewAccount { allow_negative: true, ..NewAccount::new(mint) });
    open(&client, accounts).await.context("cannot open the accounts")?;
    if amount == 0 {
        return Ok(());
    }
    let debit =
        amount.checked_mul(-(ids.len() as i64)).context("the opening balance is too big")?;
    let credits = ids.iter().map(|id| Leg::new(AccountId(*id), amount));
    // The id follows from the legs, so that a set-up that is repeated pays once.
    let id = format!("opening-{}-{:x}", ids[0], FixedState::default().hash_one((&ids, amount)));
    let legs = [Leg::new(mint, debit)].into_iter().chain(credits);
    let transfer = Transfer::new(TransferId::new(&id)?, legs)?;
    let receipt =
        with_retries(|| client.transfer(&transfer)).await.context("cannot fund the accounts")?;
    ensure!(receipt.status == Status::Committed, "funding {id} ended as {:?}", receipt.status);
    Ok(())
}

/// An account that exists on other terms is left as it is.
async fn open(client: &Client, accounts: Vec<NewAccount>) -> Result<(), Error> {
    let unopened = parking_lot::Mutex::new(accounts);
    with_retries(|| async {
        let accounts = std::mem::take(&mut *unopened.lock());
        let mut result = Ok(());
        for (answer, account) in client.open_accounts(&accounts).await.into_iter().zip(accounts) {
            match answer {
                Ok(_) | Err(Error::IdConflict(_)) => {}
                Err(error) if error.is_passing() => {
                    unopened.lock().push(account);
                    result = Err(error);
                }
                Err(error) => return Err(error),
            }
        }
        result
    })
    .await
}
