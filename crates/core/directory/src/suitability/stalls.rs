//! Tells a node that keeps stalling from one that has merely had bad luck.
//!
//! On shared hosts every node stalls now and then, so at any moment some node has lately stalled far more
//! than its few peers. Its leases would be no better off elsewhere, and each would move twice. So a node is
//! also compared with the *background*, which is what most nodes show over a longer time. And unless its
//! stalls are severe, it must go on stalling after it first stands out.

use std::{collections::BTreeMap, time::Duration};

use tally_types::{NodeId, Uptime};

use super::{
    Margin,
    matrix::{Matrix, seen_by_most},
};

/// A node stands out if its stalls are this many times the usual, and this much more.
const STANDS_OUT: Margin = Margin { factor: 4.0, slack: Duration::from_millis(80) };
/// It is slow if they have grown this long after that.
const WATCHED_FOR: Duration = Duration::from_secs(2);
/// With this much more, it is slow at once.
const SEVERE: Margin = Margin { slack: Duration::from_millis(400), ..STANDS_OUT };
/// The time over which the background is averaged.
const MEMORY: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
struct Past {
    average: Duration,
    /// How long the average has been kept, up to [`MEMORY`].
    span: Duration,
    /// Since when the node has stood out, and its stalls then.
    stood_out: Option<(Uptime, Duration)>,
}

/// What is remembered of every node's stalls.
#[derive(Debug, Default)]
pub struct Stalls {
    nodes: BTreeMap<NodeId, Past>,
    background: Duration,
    reviewed_at: Option<Uptime>,
}

impl Stalls {
    /// Takes the latest reports.
    pub fn review(&mut self, matrix: &Matrix, now: Uptime) {
        let elapsed = self.reviewed_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        let serving = matrix.iter().filter(|(_, node)| node.is_serving);
        let mut averages = Vec::from_iter(serving.map(|(id, node)| {
            let Past { average, span, .. } = self.nodes.entry(id).or_default();
            *span = (*span + elapsed).min(MEMORY);
            let weight = if elapsed < *span { elapsed.div_duration_f64(*span) } else { 1.0 };
            *average = average.mul_f64(1.0 - weight) + node.stalls.mul_f64(weight);
            *average
        }));
        // The worst node is no part of its own background.
        averages.sort_unstable();
        averages.pop();
        self.background = seen_by_most(averages.into_iter());
    }

    /// Whether a node's `own` stalls make it slow, given those of most of its `peers`.
    pub fn make_slow(
        &mut self,
        node: NodeId,
        (own, peers): (Duration, Duration),
        was_slow: bool,
        now: Uptime,
    ) -> bool {
        let usual = peers.max(self.background);
        let stood_out = &mut self.nodes.entry(node).or_default().stood_out;
        if !STANDS_OUT.separates(own, usual, was_slow) {
            *stood_out = None;
            return false;
        }
        let (since, at_first) = *stood_out.get_or_insert((now, own));
        was_slow
            || SEVERE.separates(own, usual, false)
            || (now - since >= WATCHED_FOR && own >= at_first)
    }
}
