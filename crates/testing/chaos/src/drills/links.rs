//! Partial partitions, in which every node can still reach every other through some third.
//!
//! The load's clients reach all nodes, as they do from outside a broken network. So the script also
//! reads through the gateway of each node, which shares that node's broken links.

use anyhow::Context;
use tally_client::NodeId;
use tally_lab::{Node, links_between};

use crate::drills::{
    report::{Figure, Report},
    rig::{Rig, SETTLE_TIMEOUT, Trial},
};

/// How long each shape lasts, in seconds.
const DURATION: f64 = 6.0;
/// Latency is judged from this long after the cut, in seconds.
const SETTLING: f64 = 2.0;
/// How many accounts each gateway reads at once, spread over all ranges.
const ACCOUNTS_READ: u64 = 32;

/// Zones that are cut from each other, and whether only in the direction from the first.
type Cut = (&'static [u16], &'static [u16], bool);

const SHAPES: [(&str, &[Cut]); 4] = [
    ("two zones cut from each other", &[(&[2], &[3], false)]),
    ("a cut in one direction", &[(&[4], &[1], true)]),
    ("a bridge", &[(&[1, 2], &[4, 5], false)]),
    ("a chain", &[(&[1], &[3, 4, 5], false), (&[2], &[4, 5], false), (&[3], &[5], false)]),
];

pub fn run(rig: &Rig) -> anyhow::Result<Report> {
    let ((spans, gateway_failures, unnamed), load) = rig.under_load("--timeout 10s", |trial| {
        trial.settle(SETTLE_TIMEOUT)?;
        let nodes = trial.nodes()?;
        let (mut spans, mut gateway_failures, mut unnamed) = (Vec::new(), 0, 0);
        for (name, cuts) in SHAPES {
            let links = Vec::from_iter(cuts.iter().flat_map(|(from, to, one_way)| {
                links_between(&in_zones(&nodes, from), &in_zones(&nodes, to), *one_way)
            }));
            let began = trial.announce(name);
            trial.lab.break_links(links.iter().copied())?;
            while trial.now() < began + DURATION {
                gateway_failures +=
                    nodes.iter().filter(|it| read_through(trial, it).is_err()).count();
            }
            unnamed += usize::from(!is_named(trial, &links)?);
            spans.push((name, began + SETTLING..trial.now()));
            trial.lab.heal()?;
            let is_mended = || Ok(reported_links(trial)?.is_empty());
            trial.watch(SETTLE_TIMEOUT, is_mended)?.context("a mended link is still reported")?;
        }
        Ok((spans, gateway_failures, unnamed))
    })?;
    let transfer_log = rig.transfer_log()?;
    let p99 = |(name, span)| {
        Figure::new(format!("commit p99 with {name}"), transfer_log.latency_ms(&span, 0.99), "ms")
    };
    let mut figures = Vec::from_iter(spans.into_iter().map(|it| p99(it).at_most(50.0)));
    figures.extend([
        Figure::failures(&load),
        Figure::count("failed reads through gateways", gateway_failures).at_most(0.0),
        Figure::count("shapes that the nodes did not name", unnamed).at_most(0.0),
    ]);
    rig.report(load, figures)
}

fn in_zones(nodes: &[Node], zones: &[u16]) -> Vec<NodeId> {
    nodes.iter().filter(|node| zones.contains(&node.zone)).map(|node| node.id).collect()
}

/// Reads balances from all over the key space, over HTTP.
fn read_through(trial: &Trial, node: &Node) -> anyhow::Result<()> {
    let step = trial.args.accounts / ACCOUNTS_READ;
    let accounts = Vec::from_iter((0..ACCOUNTS_READ).map(|number| 1 + number * step));
    trial.sleep(0.01);
    node.read_balances(&accounts)
}

/// The broken links in the nodes' reports to the directory, each from the node that reports it.
fn reported_links(trial: &Trial) -> anyhow::Result<Vec<(NodeId, NodeId)>> {
    let nodes = trial.runtime.block_on(trial.client.nodes())?;
    let links = nodes.iter().flat_map(|node| {
        let peers = node.health.iter().flat_map(|health| &health.broken_links);
        peers.map(|peer| (node.member.id, *peer))
    });
    Ok(links.collect())
}

/// Whether some links are reported, and only ones that are broken. A link that nobody uses is not.
fn is_named(trial: &Trial, broken: &[(NodeId, NodeId)]) -> anyhow::Result<bool> {
    let is_broken =
        |&(a, b): &(NodeId, NodeId)| broken.contains(&(a, b)) || broken.contains(&(b, a));
    let reported = reported_links(trial)?;
    Ok(!reported.is_empty() && reported.iter().all(is_broken))
}
