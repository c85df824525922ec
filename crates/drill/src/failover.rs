//! The paused leader, and two plainer ways to lose one.
//!
//! The load alone would seldom catch a stale answer, since its clients soon give up on a silent
//! node. So the script keeps a purse, which it empties through the new leaseholder while the old
//! one is frozen. Then it queues reads and payments at the frozen node only. From its old lease
//! that node would find the purse full.

use std::{ops::Range, time::Duration};

use anyhow::{Context, ensure};
use futures::future::join_all;
use tally_bench::Workload;
use tally_client::{
    Account, AccountId, Client, Cluster, Leg, NewAccount, NodeId, Status, Transfer, TransferId,
    Via, When,
};

use crate::{
    report::{Figure, Report},
    stage::{PRELUDE, Scene, Stage},
};

const FUNDS: i64 = 100;
/// Of reads, and of payments.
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

pub fn run(stage: &Stage) -> anyhow::Result<Report> {
    let client = stage.client.with_timeout(TIMEOUT);
    let purse = stage.runtime.block_on(Purse::fill(&client, stage.args.accounts))?;
    let ((outages, stale), load) = stage.under_load("--timeout 10s", |scene| {
        scene.settle(PRELUDE)?;
        let (frozen, stale) = freeze(scene, &client, &purse)?;

        let merchant = Workload::Standard.hot_spot(scene.args.accounts, scene.seed);
        let leader = || {
            let range = scene.runtime.block_on(client.range_of(merchant))?;
            range.leader.context("the merchant's range has no leaseholder")
        };
        let killed = outage(scene, &[leader()?])?;
        let zone = scene.lab.manifest()?.node(leader()?)?.zone;
        let nodes = scene.nodes()?.into_iter().filter(|node| node.zone == zone);
        let lost = outage(scene, &nodes.map(|node| node.id).collect::<Vec<_>>())?;
        Ok(([("a freeze", frozen), ("a kill", killed), ("the loss of a zone", lost)], stale))
    })?;
    if stale > 0 {
        stage.trouble(format!("the thawed node answered {stale} requests from its old lease"));
    }
    let trail = stage.trail()?;
    let mut figures = vec![Figure::count("answers from the old lease", stale).at_most(0.0)];
    for (cause, span) in outages {
        // Transfers are sent all the time, so the slowest has waited out the whole outage.
        let slowest = trail.latency_ms(&(span.start - 1.0..span.end), 1.0).map(|ms| ms / 1e3);
        figures.push(
            Figure::new(format!("the slowest transfer, after {cause}"), slowest, "s").at_most(2.5),
        );
    }
    figures.push(Figure::failures(&load));
    stage.report(load, figures)
}

/// Returns the time that it took, with the recovery, and how many answers were stale.
fn freeze(scene: &Scene, client: &Client, purse: &Purse) -> anyhow::Result<(Range<f64>, usize)> {
    let range = scene.runtime.block_on(client.range_of(purse.account))?;
    let victim = range.leader.context("the purse's range has no leaseholder")?;
    let lease = range.lease_expires - scene.runtime.block_on(client.clock())?.earliest;
    let began = scene.announce(format_args!("node {victim} is frozen"));
    scene.lab.pause(victim)?;
    let emptied = scene.runtime.block_on(client.transfer(&purse.spend("first")?))?;
    ensure!(emptied.status == Status::Committed, "the purse could not be emptied");

    // Each has a client of its own, which does not yet know that the node is silent.
    let queue = |request| client.sibling().cluster().call(request, Via::Node(victim));
    let payments = (0..QUEUED).map(|number| purse.spend(&format!("again-{number}")));
    let payments = payments.collect::<anyhow::Result<Vec<_>>>()?;
    let reads = join_all((0..QUEUED).map(|_| queue(Account::request(purse.account, When::Now))));
    let writes = join_all(payments.iter().map(|payment| queue(payment.request())));
    scene.sleep(0.2);
    scene.sleep_until(began + lease.as_secs_f64() + PAST_LEASE);
    scene.announce("it thaws");
    scene.lab.resume(victim)?;

    let mut stale = 0;
    for response in scene.runtime.block_on(reads).into_iter().flatten() {
        let account = Account::from_response(purse.account, response)?.value;
        stale += usize::from(account.is_none_or(|account| account.balance != 0));
    }
    for (payment, answer) in payments.iter().zip(scene.runtime.block_on(writes)) {
        let receipt = answer.ok().map(|response| payment.receipt(response)).transpose()?;
        stale += usize::from(receipt.is_some_and(|receipt| receipt.status == Status::Committed));
    }
    Ok((began..recover(scene)?, stale))
}

fn outage(scene: &Scene, victims: &[NodeId]) -> anyhow::Result<Range<f64>> {
    let began = scene.now();
    for node in victims {
        scene.announce(format_args!("node {node} is killed"));
        scene.kill(*node)?;
    }
    scene.sleep(OUTAGE);
    victims.iter().try_for_each(|node| scene.start(*node))?;
    Ok(began..recover(scene)?)
}

/// Lets leases come back to the nodes that lost them, and returns a time that is past all that.
fn recover(scene: &Scene) -> anyhow::Result<f64> {
    scene.await_ready()?;
    scene.sleep(6.0);
    let end = scene.now();
    scene.sleep(1.0);
    Ok(end)
}
