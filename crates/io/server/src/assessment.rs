//! The one judgement of whether a cluster is at full strength. `tallydb status` and the console both show it.
//!
//! Each node works out the facts about itself once. Its `/readyz` and its metrics show them, and it reports
//! them to the directory, from which they come here.

mod setups;

use std::{collections::BTreeSet, time::Duration};

use tally_client::{Client, Error, RangeInfo};
use tally_types::{Fence, NodeId, NodeStatus, RangeId, Timestamp};

use crate::advice;

/// How many of the ranges that have no leaseholder are named.
const MAX_NAMED: usize = 20;
const CLOCK_TIMEOUT: Duration = Duration::from_secs(2);

/// All that is wrong with a cluster.
#[derive(Debug)]
pub struct Assessment {
    /// How many ranges there are.
    pub ranges: usize,
    /// Those that have no leaseholder.
    pub leaderless: Vec<RangeId>,
    /// How many have a voter that is silent.
    pub degraded: usize,
    /// How many an unfinished restore keeps shut.
    pub restoring: usize,
    /// The moment at which the books end, if a final backup has fenced every range for good.
    pub sealed_at: Option<Timestamp>,
    /// If it is a standby, the age of its books.
    pub standby_lag: Option<Duration>,
    /// Each node's first range that is not committing.
    pub stalled: BTreeSet<RangeId>,
    /// Each node's first range that is stuck in a merge.
    pub stuck_merges: BTreeSet<RangeId>,
    /// Each link that either of its ends reports as broken, with its lower end first.
    pub broken_links: BTreeSet<[NodeId; 2]>,
    /// The rest, in sentences.
    pub hazards: Vec<String>,
    /// What to do, if some ranges have lost their majority.
    pub advice: Option<String>,
    /// What is worth a look, but leaves the cluster well: a sealed fence, being a standby, mixed releases, and doubts of the table of regions.
    pub notes: Vec<String>,
}

impl Assessment {
    /// A range counts as having a leaseholder if it is [fresh](RangeInfo::fresh).
    pub fn of(nodes: &[NodeStatus], ranges: &[RangeInfo]) -> Self {
        let reports =
            || nodes.iter().filter_map(|node| Some((node.member.id, node.health.as_ref()?)));
        // A founder that has never started is a voter, but the directory does not list it.
        let heard = BTreeSet::from_iter(reports().map(|(id, _)| id));
        let is_degraded = |range: &&RangeInfo| range.replicas.iter().any(|id| !heard.contains(id));
        let links = reports().flat_map(|(id, health)| {
            health.broken_links.iter().map(move |peer| [id.min(*peer), id.max(*peer)])
        });
        let mut hazards = advice::on_hazards(nodes, ranges);
        hazards.extend(setups::disagreements(nodes));
        // Nothing depends on a learner.
        let votes = |id| ranges.iter().any(|range| range.replicas.contains(&id));
        hazards.extend(nodes.iter().filter_map(|node| lag(node).filter(|_| votes(node.member.id))));
        if ranges.iter().any(|range| range.status.route.descriptor.is_unverified()) {
            hazards.push(format!("Ranges are shut: {}.", advice::UNVERIFIED));
        }
        let (sealed_at, unfinished) = judge_fence(ranges);
        hazards.extend(unfinished.map(String::from));
        let mut notes = setups::notes(nodes);
        notes.extend(sealed_at.map(|at| {
            format!("A final backup has fenced the cluster for good. It answers reads up to {at}.")
        }));
        let standby_lag = reports().filter_map(|(_, health)| health.standby_lag).max();
        notes.extend(standby_lag.map(|lag| {
            let lag = lag.as_secs_f64();
            format!(
                "This is a standby, {lag:.1} s behind. It serves no client until it is promoted."
            )
        }));
        Self {
            standby_lag,
            sealed_at,
            ranges: ranges.len(),
            leaderless: ranges.iter().filter(|range| !range.fresh).map(|range| range.id).collect(),
            degraded: ranges.iter().filter(is_degraded).count(),
            restoring: ranges.iter().filter(|range| range.status.is_shut).count(),
            stalled: reports().filter_map(|(_, health)| health.stalled).collect(),
            stuck_merges: reports().filter_map(|(_, health)| health.stuck_merge).collect(),
            broken_links: links.collect(),
            hazards,
            advice: advice::on_lost_majority(nodes, ranges),
            notes,
        }
    }

    /// Whether nothing is wrong.
    pub fn is_well(&self) -> bool {
        self.degraded == 0 && self.troubles().is_empty()
    }

    /// A sentence that counts the ranges.
    pub fn census(&self) -> String {
        let (Self { ranges, degraded, .. }, leaderless) = (self, self.leaderless.len());
        format!("{ranges} ranges: {leaderless} without a leader, {degraded} with a silent replica.")
    }

    /// Whatever else is wrong, and what to do about it.
    pub fn troubles(&self) -> Vec<String> {
        let mut troubles = Vec::from_iter(name_leaderless(&self.leaderless));
        if self.restoring > 0 && self.standby_lag.is_none() {
            troubles.push(format!(
                "A restore is unfinished, and keeps {} of them closed. If it is no longer \
                 running, run the same `tallydb restore` again.",
                self.restoring
            ));
        }
        troubles
            .extend(self.stalled.iter().map(|range| format!("Range {range} is not committing.")));
        troubles.extend(self.stuck_merges.iter().map(|range| {
            format!("Range {range} is stuck in a merge, and waits for the range before it.")
        }));
        troubles.extend(self.broken_links.iter().map(|[a, b]| {
            format!("The link between nodes {a} and {b} is broken. Traffic goes round it.")
        }));
        troubles.extend(self.hazards.iter().chain(&self.advice).cloned());
        troubles
    }
}

/// Says so if an import keeps clients out. The nodes then refuse to tell the books' clock.
/// Whatever else keeps that from being read, an [`Assessment`] shows.
pub async fn unfinished_import(client: &Client) -> Option<&'static str> {
    let clock = client.with_timeout(CLOCK_TIMEOUT).clock().await;
    (clock == Err(Error::Importing)).then_some(
        "An import is unfinished, so clients are shut out. If it is no longer running, run `tallydb import` again, \
         with the same export. If that is refused after a recovery, `tallydb recover verify` says what to do.",
    )
}

/// The moment that all ranges are sealed at, or else what to do about a fence that is unfinished.
fn judge_fence(ranges: &[RangeInfo]) -> (Option<Timestamp>, Option<&'static str>) {
    let books = ranges.iter().filter(|range| range.id != RangeId::DIRECTORY && range.fresh);
    let fences = Vec::from_iter(books.map(|range| range.status.fence.and_then(Fence::refusal)));
    let sealed_at = fences.iter().flatten().find_map(|fence| fence.sealed_at);
    let advice = match sealed_at {
        Some(_) if fences.iter().all(|it| *it == fences[0]) => return (sealed_at, None),
        Some(_) => {
            "A final backup has sealed the fence of only some ranges. If it is no longer running, run \
             `tallydb backup --final` again."
        }
        None if fences.iter().any(Option::is_some) => {
            "A final backup has stopped writes. If it is no longer running, run `tallydb backup --final` \
             again, or `tallydb backup --call-off`."
        }
        None => return (None, None),
    };
    (None, Some(advice))
}

fn name_leaderless(ranges: &[RangeId]) -> Option<String> {
    let named = Vec::from_iter(ranges.iter().take(MAX_NAMED).map(RangeId::to_string)).join(", ");
    Some(match ranges.len() {
        0 => return None,
        1 => format!("Range {named} has no leader."),
        2..=MAX_NAMED => format!("Ranges {named} have no leader."),
        all => format!("Ranges {named} and {} more have no leader.", all - MAX_NAMED),
    })
}

/// How many replicas a node has caught up, if ranges count on it for more.
pub fn catching_up(node: &NodeStatus) -> Option<u32> {
    node.health.as_ref()?.catching_up.filter(|_| node.replicas > 0)
}

/// Says so if a node's replicas or its clock are behind, as both are for a moment after any start.
pub fn lag(node: &NodeStatus) -> Option<String> {
    let (id, all) = (node.member.id, node.replicas);
    if node.health.as_ref()?.clock_behind && all > 0 {
        return Some(format!("Node {id}'s clock {}.", advice::CLOCK_BEHIND));
    }
    let current = catching_up(node)?.min(all);
    Some(format!(
        "Node {id} is catching up, and has {current} of its {all} replicas so far. Count the node as down."
    ))
}
