//! Which nodes should hold leases, judged by what their peers see of them.
//!
//! A node can be up, and think itself well, while it keeps everyone waiting: a *gray failure* (Huang et al.,
//! "Gray Failure: The Achilles' Heel of Cloud-Scale Systems", 2017). And a sound node can be too far from
//! its peers to commit quickly. Neither holds up a quorum, so both cost nothing once they hold no leases.
//!
//! Each node reports how its peers answer its heartbeats. From that [`Matrix`], every node gets a
//! [`Suitability`], and placement keeps each lease on the most suitable of its range's voters.
//!
//! | A node is | If |
//! |---|---|
//! | Slow | Most of its peers see it [keep stalling](stalls) far more than other nodes do, or its links alone have got slower |
//! | Far | It takes far longer than the best of its peers to reach a quorum |
//! | On probation | It was slow not long ago |
//! | A standby | It is outside [`Policy::lease_zones`], or else outside the [home region](regions) |
//!
//! Every test compares a node with its peers, so a fault that hits most nodes moves nothing. Each verdict
//! is harder to get than to keep, so a node near a limit does not flap. Safety rests on none of this.

mod matrix;
mod regions;
mod stalls;

use std::{collections::BTreeMap, time::Duration};

use tally_types::{NodeId, Suitability, Uptime, testhooks::reached};

use self::{
    matrix::{Matrix, Observed},
    regions::HomeRegion,
    stalls::Stalls,
};
use crate::{Policy, node_table::NodeTable};

/// A node is slow if it is far because its links have gained this much delay, while those between its peers have gained under a third of it.
const ADDED_DELAY: Duration = Duration::from_millis(15);
/// A node is far if its time to a quorum exceeds the best of its peers' by this.
const QUORUM_TIME: Margin = Margin { factor: 2.0, slack: Duration::from_millis(10) };
/// Reports differ in age by up to this, so a difference in distance counts only once it has lasted as long.
const REPORT_SKEW: Duration = Duration::from_millis(1200);

/// A node is on probation for this long after it was last slow.
const MIN_PROBATION: Duration = Duration::from_secs(10);
/// A node may seem well only because it has lost its load. So one that became slow under load gets no
/// lease for this long from then. That doubles with each relapse, up to this many times.
const FIRST_BACKOFF: Duration = Duration::from_secs(60);
const MAX_DOUBLINGS: u32 = 4;
/// It is a relapse if the node is slow again this soon after its probation.
const RELAPSE_WITHIN: Duration = Duration::from_secs(120);
/// A node that fails loses its leases up to this long before its peers have reported the failure.
const DETECTION_DELAY: Duration = Duration::from_secs(4);

/// By how much one measure must exceed another to count as worse.
struct Margin {
    factor: f64,
    slack: Duration,
}

impl Margin {
    /// A measure that `was_worse` stays so until it is within half of the margin.
    fn separates(&self, own: Duration, usual: Duration, was_worse: bool) -> bool {
        let margin = usual.mul_f64(self.factor - 1.0) + self.slack;
        own > usual + if was_worse { margin / 2 } else { margin }
    }
}

/// What is remembered of one node.
#[derive(Debug, Default)]
struct Record {
    verdict: Suitability,
    is_far: bool,
    /// Since when its distance has contradicted `is_far`.
    differs_since: Option<Uptime>,
    held_leases_at: Option<Uptime>,
    probation_until: Option<Uptime>,
    relapses: u32,
}

impl Record {
    /// For a node that an earlier directory leader last judged so.
    fn inherit(verdict: Suitability, now: Uptime) -> Self {
        let was_slow = matches!(verdict, Suitability::Slow | Suitability::Probation);
        let probation_until = was_slow.then_some(now + FIRST_BACKOFF);
        Self { verdict, is_far: verdict == Suitability::Far, probation_until, ..Self::default() }
    }

    fn is_on_probation(&self, now: Uptime) -> bool {
        self.probation_until.is_some_and(|until| now < until)
    }

    fn note_slowness(&mut self, now: Uptime) {
        let had_load = self.held_leases_at.is_some_and(|at| now - at < DETECTION_DELAY);
        if had_load && !self.is_on_probation(now) {
            let is_relapse = self.probation_until.is_some_and(|ended| now - ended < RELAPSE_WITHIN);
            self.relapses = if is_relapse { (self.relapses + 1).min(MAX_DOUBLINGS) } else { 0 };
            self.probation_until = Some(now + FIRST_BACKOFF * (1 << self.relapses));
        }
        self.probation_until = self.probation_until.max(Some(now + MIN_PROBATION));
    }
}

/// Every node's suitability, and the past that it depends on.
#[derive(Debug, Default)]
pub struct Verdicts {
    records: BTreeMap<NodeId, Record>,
    stalls: Stalls,
    home: HomeRegion,
}

impl Verdicts {
    /// `None` until the node has been judged.
    pub fn of(&self, node: NodeId) -> Option<Suitability> {
        Some(self.records.get(&node)?.verdict)
    }

    /// Judges every node by the latest reports. Returns whether any verdict has changed.
    pub fn review(&mut self, policy: &Policy, nodes: &NodeTable, now: Uptime) -> bool {
        let matrix = Matrix::new(nodes, now);
        self.stalls.review(&matrix, now);
        let mut verdicts = BTreeMap::new();
        for (id, node) in matrix.iter() {
            let record = self.records.entry(id).or_insert_with(|| Record::inherit(node.told, now));
            if node.leases > 0 {
                record.held_leases_at = Some(now);
            }
            let seems_far = is_far(node, &matrix, record.is_far).unwrap_or(record.is_far);
            // When a region is lost, the next home is chosen before the far node stops being so.
            let delay = if seems_far { REPORT_SKEW } else { REPORT_SKEW * 3 };
            if has_lasted(&mut record.differs_since, seems_far != record.is_far, delay, now) {
                (record.is_far, record.differs_since) = (seems_far, None);
            }
            let was_slow = record.verdict == Suitability::Slow;
            let stalls = matrix.usual_beside(node, |peer| peer.stalls).is_some_and(|usual| {
                self.stalls.make_slow(id, (node.stalls, usual), was_slow, now)
            });
            let is_slow = stalls || (seems_far && has_slow_links(node, &matrix, was_slow));
            if is_slow && (was_slow || !is_slow_by_its_load(node, &matrix)) {
                reached("node slow");
                record.note_slowness(now);
                verdicts.insert(id, Suitability::Slow);
            }
        }
        for (id, node) in matrix.iter() {
            let is_named = policy.lease_zones.contains(&node.zone);
            if self.records[&id].is_far && !is_named {
                verdicts.entry(id).or_insert(Suitability::Far);
            } else if self.records[&id].is_on_probation(now) && self.can_spare(node, &matrix, now) {
                verdicts.entry(id).or_insert(Suitability::Probation);
            }
        }
        self.home.review(&matrix, |id| !verdicts.contains_key(&id), now);
        let zones = match policy.lease_zones.as_slice() {
            [] => self.home.zones(),
            named => named,
        };

        let mut has_changed = false;
        for (id, node) in matrix.iter() {
            let is_inside = zones.is_empty() || zones.contains(&node.zone);
            let sound = if is_inside { Suitability::Preferred } else { Suitability::Standby };
            let verdict = verdicts.get(&id).copied().unwrap_or(sound);
            let record = self.records.get_mut(&id).expect("it was made above");
            if record.verdict != verdict {
                tracing::info!(node = %id, verdict = verdict.name(), stalls = ?node.stalls, quorum_time = ?node.quorum_time, "suitability for leases changed");
                (record.verdict, has_changed) = (verdict, true);
            }
        }
        has_changed
    }

    /// Whether a node's peers can do without it: a majority is neither on probation nor overloaded.
    fn can_spare(&self, node: &Observed, matrix: &Matrix, now: Uptime) -> bool {
        let is_clear = |(id, _): &(NodeId, &Observed)| !self.records[id].is_on_probation(now);
        let clear = matrix.peers_of(node).filter(is_clear);
        clear.filter(|(_, peer)| !peer.is_overloaded).count() * 2 > node.row.len() + 1
    }
}

/// Whether the node's load would make any other node as slow. Balancing takes away what can be taken.
fn is_slow_by_its_load(node: &Observed, matrix: &Matrix) -> bool {
    node.is_overloaded && matrix.peers_of(node).all(|(_, peer)| peer.load * 1.25 < node.load)
}

fn has_slow_links(node: &Observed, matrix: &Matrix, was_slow: bool) -> bool {
    let usual_delay = matrix.usual_beside(node, |peer| peer.added_delay);
    let least_delay = if was_slow { ADDED_DELAY / 2 } else { ADDED_DELAY };
    node.added_delay > least_delay && usual_delay.is_some_and(|usual| usual < ADDED_DELAY / 3)
}

/// `None` while the node's distance cannot be told.
fn is_far(node: &Observed, matrix: &Matrix, was_far: bool) -> Option<bool> {
    let own = node.quorum_time.filter(|_| node.answers_at_once)?;
    let best = matrix.peers_of(node).filter_map(|(_, peer)| peer.quorum_time).min()?;
    Some(QUORUM_TIME.separates(own, best, was_far))
}

/// Whether `condition` has held for `time`. `since` is when it began to.
fn has_lasted(since: &mut Option<Uptime>, condition: bool, time: Duration, now: Uptime) -> bool {
    *since = condition.then(|| since.unwrap_or(now));
    since.is_some_and(|since| now - since >= time)
}

#[cfg(test)]
mod tests;
