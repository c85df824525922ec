//! The whole cluster: its nodes as they last reported, and its ranges as `/v1/ranges` lists them.
//! Times are in milliseconds.

use std::{collections::BTreeMap, fmt::Write, time::Duration};

use serde::Serialize;
use tally_client::RangeInfo;
use tally_ledger::{AccountId, Tenant, keys};
use tally_types::{
    Duty, Health, Histogram, Key, NodeId, NodeStatus, Position, RangeId, Suitability, Timestamp,
};

use crate::assessment::{self, Assessment};

#[derive(Default, Serialize)]
pub struct Overview {
    pub cluster: String,
    /// The node that answers.
    pub node: u16,
    pub lab: bool,
    /// Whether the caller may read every account.
    pub reads_all: bool,
    pub at: f64,
    /// The tops of the buckets in [`Report::latency`].
    pub bounds: Vec<f64>,
    pub nodes: Vec<Node>,
    pub ranges: Vec<Range>,
    /// What `status` would fail with, if the cluster is not at full strength.
    pub advice: Option<String>,
}

#[derive(Serialize)]
pub struct Node {
    id: NodeId,
    zone: u16,
    http: String,
    leaving: bool,
    replicas: u32,
    leases: u32,
    bytes: u64,
    load: f64,
    /// Why it counts as down although it reports, if it does.
    #[serde(skip_serializing_if = "Option::is_none")]
    down: Option<&'static str>,
    /// Absent once it has stopped reporting.
    report: Option<Report>,
}

/// The counts are running totals, so that a console that misses an answer loses nothing.
#[derive(Serialize)]
struct Report {
    at: f64,
    fit: bool,
    /// Its disk has only the reserve left.
    full: bool,
    suitability: Suitability,
    /// A range of the node's that is not committing.
    stalled: Option<RangeId>,
    /// One that has long been closed for a merge.
    stuck_merge: Option<RangeId>,
    /// The nodes that it reaches, or hears, only through others.
    broken_links: Vec<NodeId>,
    /// Absent while its clock gives no interval.
    epsilon: Option<f64>,
    offset: f64,
    outcomes: u64,
    reads: u64,
    redirects: u64,
    latency: Vec<u64>,
    /// For each stage, how many were timed and their total.
    stages: Vec<(u64, f64)>,
}

#[derive(Serialize)]
pub struct Range {
    id: RangeId,
    /// Text that sorts as the ranges' starts do.
    place: String,
    /// The first account that it can hold; absent past the last.
    start: Option<String>,
    leader: Option<NodeId>,
    voters: Vec<NodeId>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    learners: Vec<NodeId>,
    bytes: Option<u64>,
    load: Option<f64>,
    /// Its busiest account, if one has a tenth of its load.
    #[serde(skip_serializing_if = "Option::is_none")]
    hottest: Option<String>,
}

impl Overview {
    /// Leaves out the hot accounts, and numbers the places that would show somebody's text, such as a name.
    /// It was made of these `ranges`.
    pub fn hide_keys(&mut self, ranges: &[RangeInfo]) {
        let mut counts = BTreeMap::<String, u32>::new();
        for (shown, range) in self.ranges.iter_mut().zip(ranges) {
            shown.hottest = None;
            if let Some(opaque) = Tenant::NOBODY.opaque_around(&range.span().start) {
                let start = place(&opaque.start);
                let count = counts.entry(start.clone()).or_default();
                *count += 1;
                shown.place = format!("{start}.{count:08x}");
            }
        }
    }

    pub fn of(at: Timestamp, nodes: &[NodeStatus], ranges: &[RangeInfo]) -> Self {
        let assessment = Assessment::of(nodes, ranges);
        let advice = || [vec![assessment.census()], assessment.troubles()].concat().join("\n");
        Self {
            at: millis(at - Timestamp::ZERO),
            bounds: Histogram::bounds().map(millis).collect(),
            nodes: nodes.iter().map(node).collect(),
            ranges: ranges.iter().map(range).collect(),
            advice: (!assessment.is_well()).then(advice),
            ..Self::default()
        }
    }
}

fn node(node: &NodeStatus) -> Node {
    Node {
        id: node.member.id,
        zone: node.member.zone,
        http: node.member.http.clone(),
        leaving: node.duty == Duty::Decommission,
        replicas: node.replicas,
        leases: node.leases,
        bytes: node.bytes,
        load: node.load.round(),
        down: down(node),
        report: node.health.clone().map(report),
    }
}

fn down(node: &NodeStatus) -> Option<&'static str> {
    let health = node.health.as_ref()?;
    let reasons = [
        (health.clock_failed, "unusable clock"),
        (health.disk_hangs || health.engine_stuck, "hung disk"),
        (assessment::catching_up(node).is_some(), "catching up"),
        (health.clock_behind, "clock behind"),
    ];
    reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
}

fn report(
    Health {
        epsilon, fit, suitability, stalled, stuck_merge, broken_links, activity, room, ..
    }: Health,
) -> Report {
    Report {
        at: millis(activity.at - Timestamp::ZERO),
        fit,
        full: room.is_some_and(|room| room.is_full()),
        suitability,
        stalled,
        stuck_merge,
        broken_links,
        epsilon: (epsilon < Duration::MAX).then(|| millis(epsilon)),
        offset: activity.clock_offset as f64 / 1e6,
        outcomes: activity.outcomes,
        reads: activity.reads,
        redirects: activity.redirects,
        latency: activity.commits.buckets.into(),
        stages: activity.stages.iter().map(|(count, sum)| (*count, millis(*sum))).collect(),
    }
}

/// A hot key is an account's row, or the prefix that the row shares with the account's records.
fn hot_account(key: &Key) -> Option<AccountId> {
    let account = keys::first_account_from(&Position::of(key.clone()))?;
    let names_it = key.starts_with(&keys::start_of(account).key);
    (names_it && keys::account(account).starts_with(key)).then_some(account)
}

fn range(range: &RangeInfo) -> Range {
    let load = range.status.load.as_ref();
    let hottest = load.and_then(|load| load.hottest.as_ref()).filter(|(_, share)| *share >= 0.1);
    // Nodes keep looking for the first account of empty books, from account 0 on.
    let hottest = hottest.filter(|_| range.status.size.as_ref().is_some_and(|size| size.bytes > 0));
    Range {
        id: range.id,
        place: place(&range.span().start),
        start: range.start.map(|account| account.0.to_string()),
        leader: range.leader,
        voters: range.replicas.clone(),
        learners: range.status.route.descriptor.learners.clone(),
        bytes: range.status.size.as_ref().map(|size| size.bytes),
        load: load.map(|load| load.rate.round()),
        hottest: hottest.and_then(|(key, _)| Some(hot_account(key)?.0.to_string())),
    }
}

fn place(position: &Position) -> String {
    let mut text = String::new();
    position.key.iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
    if position.at != Timestamp::MAX {
        // A dot sorts before any digit, and newer comes first.
        _ = write!(text, ".{:016x}", !position.at.0);
    }
    text
}

fn millis(span: Duration) -> f64 {
    span.as_micros() as f64 / 1e3
}

#[cfg(test)]
mod tests {
    use tally_types::Key;

    use super::*;

    #[test]
    fn only_a_key_that_names_an_account_makes_it_hot() {
        let account = AccountId(0);
        for key in [keys::account(account), keys::start_of(account).key] {
            assert_eq!(hot_account(&key), Some(account));
        }
        for key in [Key::new(&[]), keys::span().start.key] {
            assert_eq!(hot_account(&key), None);
        }
    }

    #[test]
    fn places_sort_as_positions_do() {
        let keys: [&[u8]; 6] = [&[], &[0], &[1], &[1, 0], &[1, 15], &[1, 16]];
        let times = [Timestamp::MAX, Timestamp(1 << 60), Timestamp(5), Timestamp::ZERO];
        let positions = keys.map(|key| times.map(|at| Position { key: Key::new(key), at }));
        for pair in positions.as_flattened().windows(2) {
            assert!(pair[0] < pair[1] && place(&pair[0]) < place(&pair[1]), "{pair:?}");
        }
    }
}
