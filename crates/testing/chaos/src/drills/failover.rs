//! The paused leader, and two plainer ways to lose one.
//!
//! The load alone would seldom catch a stale answer, since its clients soon give up on a silent
//! node. So the script keeps an account of its own, the *purse*, and empties it through the new
//! leaseholder while the old leaseholder is paused. Then the script queues reads and payments at
//! the paused node only. If that node served from its old lease, it would find the purse full.

use std::{ops::Range, time::Duration};

use anyhow::{Context, ensure};
use futures::future::join_all;
use tally_bench::Workload;
use tally_client::{
    Account, AccountId, Client, Cluster, Leg, NewAccount, NodeId, Status, Transfer, TransferId,
    Via, When,
};

use crate::drills::{
    report::{Figure, Report},
    rig::{Rig, SETTLE_TIMEOUT, Trial},
};

const FUNDS: i64 = 100;
/// How many reads are queued at the paused node, and how many payments.
const QUEUED: usize = 100;
const PAST_LEASE: f64 = 3.0;
/// How long a node stays dead, in seconds.
const OUTAGE: f64 = 5.0;
const TIMEOUT: Duration = Duration::from_secs(60);

/// Two accounts just beyond those of the load.
struct Purse {
    account: AccountId,
    bank: AccountId,
}

impl Purse {
    async fn fill(client: &Client, accounts: u64) -> anyhow::Result<Self> {
        let purse = Self { account: AccountId(accounts + 1), bank: AccountId(accounts + 2) };
        client.open_account(NewAccount::new(purse.account)).await?;
        client
            .open_account(NewAccount { allow_negative: true, ..NewAccount::new(purse.bank) })
            .await?;
        let legs = [Leg::new(purse.bank, -FUNDS), Leg::new(purse.account, FUNDS)];
        client.transfer(&Transfer::new(TransferId::new("fill")?, legs)?).await?;
        Ok(purse)
    }

    fn spend(&self, id: &str) -> anyhow::Result<Transfer> {
        let legs = [Leg::new(self.account, -FUNDS), Leg::new(self.bank, FUNDS)];
        Ok(Transfer::new(TransferId::new(id)?, legs)?)
    }
}

pub fn run(rig: &Rig) -> anyhow::Result<Report> {
    let client = rig.client.with_timeout(TIMEOUT);
    let purse = rig.runtime.block_on(Purse::fill(&client, rig.args.accounts))?;
    let ((outages, stale), load) = rig.under_load("--timeout 10s", |trial| {
        trial.settle(SETTLE_TIMEOUT)?;
        let (paused, stale) = pause_leaseholder(trial, &client, &purse)?;

        let merchant = Workload::Standard.hot_spot(trial.args.accounts, trial.seed);
        let leader = || {
            let range = trial.runtime.block_on(client.range_of(merchant))?;
            range.leader.context("the merchant's range has no leaseholder")
        };
        let killed = outage(trial, &[leader()?])?;
        let zone = trial.lab.manifest()?.node(leader()?)?.zone;
        let nodes = trial.nodes()?.into_iter().filter(|node| node.zone == zone);
        let lost = outage(trial, &nodes.map(|node| node.id).collect::<Vec<_>>())?;
        Ok(([("a freeze", paused), ("a kill", killed), ("the loss of a zone", lost)], stale))
    })?;
    if stale > 0 {
        rig.trouble(format!("the thawed node answered {stale} requests from its old lease"));
    }
    let transfer_log = rig.transfer_log()?;
    let mut figures = vec![Figure::count("answers from the old lease", stale).at_most(0.0)];
    for (cause, span) in outages {
        // Transfers are sent all the time, so the slowest has waited out the whole outage.
        let slowest =
            transfer_log.latency_ms(&(span.start - 1.0..span.end), 1.0).map(|ms| ms / 1e3);
        figures.push(
            Figure::new(format!("the slowest transfer, after {cause}"), slowest, "s").at_most(0.7),
        );
    }
    figures.push(Figure::failures(&load));
    rig.report(load, figures)
}

/// Returns the time that it took, with the recovery, and how many answers were stale.
fn pause_leaseholder(
    trial: &Trial,
    client: &Client,
    purse: &Purse,
) -> anyhow::Result<(Range<f64>, usize)> {
    let range = trial.runtime.block_on(client.range_of(purse.account))?;
    let victim = range.leader.context("the purse's range has no leaseholder")?;
    let lease = range.lease_expires - trial.runtime.block_on(client.clock())?.earliest;
    let began = trial.announce(format_args!("node {victim} is frozen"));
    trial.lab.pause(victim)?;
    let emptied = trial.runtime.block_on(client.transfer(&purse.spend("first")?))?;
    ensure!(emptied.status == Status::Committed, "the purse could not be emptied");

    // Each has a client of its own, which does not yet know that the node is silent.
    let queue = |request| client.sibling().cluster().call(request, Via::Node(victim));
    let payments = (0..QUEUED).map(|number| purse.spend(&format!("again-{number}")));
    let payments = payments.collect::<anyhow::Result<Vec<_>>>()?;
    let reads = join_all((0..QUEUED).map(|_| queue(Account::request(purse.account, When::Now))));
    let writes = join_all(payments.iter().map(|payment| queue(payment.request())));
    trial.sleep(0.2);
    trial.sleep_until(began + lease.as_secs_f64() + PAST_LEASE);
    trial.announce("it thaws");
    trial.lab.resume(victim)?;

    let mut stale = 0;
    for response in trial.runtime.block_on(reads).into_iter().flatten() {
        let account = Account::from_response(purse.account, response)?.value;
        stale += usize::from(account.is_none_or(|account| account.balance != 0));
    }
    for (payment, answer) in payments.iter().zip(trial.runtime.block_on(writes)) {
        let receipt = answer.ok().map(|response| payment.receipt(response)).transpose()?;
        stale += usize::from(receipt.is_some_and(|receipt| receipt.status == Status::Committed));
    }
    Ok((began..recover(trial)?, stale))
}

fn outage(trial: &Trial, victims: &[NodeId]) -> anyhow::Result<Range<f64>> {
    let began = trial.now();
    for node in victims {
        trial.announce(format_args!("node {node} is killed"));
        trial.kill(*node)?;
    }
    trial.sleep(OUTAGE);
    victims.iter().try_for_each(|node| trial.start(*node))?;
    Ok(began..recover(trial)?)
}

/// Lets leases come back to the nodes that lost them, and returns a time that is past all that.
fn recover(trial: &Trial) -> anyhow::Result<f64> {
    trial.await_ready()?;
    trial.sleep(6.0);
    let end = trial.now();
    trial.sleep(1.0);
    Ok(end)
}
