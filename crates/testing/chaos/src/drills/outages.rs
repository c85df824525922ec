//! How long clients wait when a leaseholder fails, in each of the ways in which it can, and when
//! all nodes fail at once.

use anyhow::Context;
use tally_bench::Workload;
use tally_client::NodeId;
use tally_lab::links_between;

use crate::drills::{
    report::{Figure, Report},
    rig::{Rig, SETTLE_TIMEOUT, Trial},
};

/// How long each fault lasts, in seconds.
const OUTAGE: f64 = 3.0;
/// How long the cluster gets to take the node back, in seconds.
const RECOVERY: f64 = 5.0;

#[derive(Clone, Copy)]
enum Outage {
    Kill,
    Freeze,
    Deafness,
    LostZone,
}

impl Outage {
    const ALL: [Self; 4] = [Self::Kill, Self::Freeze, Self::Deafness, Self::LostZone];

    fn name(self) -> &'static str {
        match self {
            Self::Kill => "is killed",
            Self::Freeze => "freezes",
            Self::Deafness => "can send but not receive",
            Self::LostZone => "is cut off with its zone",
        }
    }

    fn begin(self, trial: &Trial, victim: NodeId) -> anyhow::Result<()> {
        let zone = trial.lab.manifest()?.node(victim)?.zone;
        let is_hit = |node: &tally_lab::Node| match self {
            Self::LostZone => node.zone == zone,
            _ => node.id == victim,
        };
        let (hit, others): (Vec<_>, Vec<_>) = trial.nodes()?.into_iter().partition(is_hit);
        let [hit, others] = [hit, others].map(|nodes| Vec::from_iter(nodes.iter().map(|it| it.id)));
        match self {
            Self::Kill => trial.kill(victim),
            Self::Freeze => trial.lab.pause(victim),
            Self::Deafness => trial.lab.break_links(links_between(&others, &hit, true)),
            Self::LostZone => trial.lab.break_links(links_between(&others, &hit, false)),
        }
    }

    fn end(self, trial: &Trial, victim: NodeId) -> anyhow::Result<()> {
        match self {
            Self::Kill => trial.start(victim),
            Self::Freeze => trial.lab.resume(victim),
            Self::Deafness | Self::LostZone => trial.lab.heal(),
        }
    }
}

pub fn run(rig: &Rig) -> anyhow::Result<Report> {
    let ((spans, lost_unasked), load) = rig.under_load("--timeout 10s", |trial| {
        trial.settle(SETTLE_TIMEOUT)?;
        let lost_unasked = trial.total("tallydb_leases_lost_total")?;
        let merchant = Workload::Standard.hot_spot(trial.args.accounts, trial.seed);
        let mut spans = Vec::new();
        for outage in Outage::ALL {
            let range = trial.runtime.block_on(trial.client.range_of(merchant))?;
            let victim = range.leader.context("the merchant's range has no leaseholder")?;
            let began = trial.announce(format_args!("node {victim} {}", outage.name()));
            outage.begin(trial, victim)?;
            trial.sleep(OUTAGE);
            let ended = trial.announce("it is back");
            outage.end(trial, victim)?;
            trial.await_ready()?;
            trial.sleep(RECOVERY);
            // Transfers that were under way when the fault came have waited too.
            spans.push((outage, began - 0.5..ended - 0.5, ended - 0.5..trial.now() - 1.0));
        }
        Ok((spans, lost_unasked))
    })?;
    let transfer_log = rig.transfer_log()?;
    let mut figures =
        vec![Figure::new("leases lost before any fault", lost_unasked, "").at_most(0.0)];
    let slowest = |span| transfer_log.latency_ms(&span, 1.0).map(|ms| ms / 1e3);
    for (outage, during, after) in spans {
        let name = format!("the slowest transfer, when a node {}", outage.name());
        figures.push(Figure::new(name, slowest(during), "s").at_most(0.7));
        figures.push(Figure::new("and when it comes back", slowest(after), "s").at_most(0.7));
    }
    figures.push(Figure::failures(&load));
    rig.report(load, figures)
}

pub fn blackout(rig: &Rig) -> anyhow::Result<Report> {
    let ((killed, started), load) = rig.under_load("--timeout 20s", |trial| {
        trial.settle(SETTLE_TIMEOUT)?;
        let nodes = Vec::from_iter(trial.nodes()?.iter().map(|node| node.id));
        trial.announce("every node is killed");
        nodes.iter().try_for_each(|node| trial.kill(*node))?;
        let killed = trial.now();
        trial.sleep(0.2);
        let started = trial.announce("all are started");
        nodes.iter().try_for_each(|node| trial.start(*node))?;
        trial.await_ready()?;
        trial.sleep(2.0 * RECOVERY);
        Ok((killed, started))
    })?;
    let transfer_log = rig.transfer_log()?;
    let waiting = transfer_log.sent(&(killed..started));
    let ends = || waiting.iter().filter(|sent| sent.failure.is_none()).map(|it| it.end - started);
    let figures = vec![
        Figure::new("time to serve again", ends().min_by(f64::total_cmp), "s").at_most(2.0),
        Figure::new("time to answer all that waited", ends().max_by(f64::total_cmp), "s"),
        Figure::count("failed transfers", load.failed as usize),
    ];
    rig.report(load, figures)
}
