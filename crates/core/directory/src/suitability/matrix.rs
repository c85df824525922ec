//! What the nodes measure of each other.
//!
//! ```text
//! stalls, ms     of 1   of 2   of 3   of 4   of 5
//! seen by 1        ·      0    400      0      5
//! seen by 2        0      ·    380      0      0
//! seen by 3      410    390      ·    400    420     a node on a bad link blames all its peers,
//! seen by 4        0      0    420      ·      0
//! seen by 5       90      0    390      0      ·
//!                  0      0    390      0      0     so each is judged by what most of its peers see
//! ```

use std::{collections::BTreeMap, time::Duration};

use tally_types::{Duty, NodeId, PeerTiming, Suitability, Uptime};

use crate::node_table::NodeTable;

/// One node, as it sees its peers and as they see it.
#[derive(Debug)]
pub struct Observed<'a> {
    pub zone: u16,
    pub cores: u16,
    /// Whether it reports, and is to stay in the cluster.
    pub is_serving: bool,
    pub is_overloaded: bool,
    /// It is neither overloaded nor catching up, so its round trips are those of the network.
    pub answers_at_once: bool,
    pub leases: usize,
    /// The load on those leases, for each core.
    pub load: f64,
    /// The verdict that it last heard.
    pub told: Suitability,
    /// Its peers, as it last reported them.
    pub row: &'a [PeerTiming],
    pub quorum_time: Option<Duration>,
    /// What most of its peers see, of [`PeerTiming::stalls`] and of [`PeerTiming::added_delay`].
    pub stalls: Duration,
    pub added_delay: Duration,
}

/// Every node that has reported to this directory leader.
#[derive(Debug)]
pub struct Matrix<'a>(BTreeMap<NodeId, Observed<'a>>);

impl<'a> Matrix<'a> {
    pub fn new(nodes: &'a NodeTable, now: Uptime) -> Self {
        let mut columns = BTreeMap::<NodeId, Vec<&PeerTiming>>::new();
        for timing in nodes.iter().filter_map(|(_, node)| node.health(now)).flat_map(|it| &it.peers)
        {
            columns.entry(timing.peer).or_default().push(timing);
        }
        let observed = nodes.iter().filter_map(|(id, node)| {
            let (member, (_, last)) = (node.member.as_ref()?, node.heard.as_ref()?);
            let (health, column) = (node.health(now), columns.remove(&id).unwrap_or_default());
            let leases = health.and(node.leases.as_ref()).map_or(&[][..], |(_, leases)| leases);
            let load: f64 = leases.iter().filter_map(|it| Some(it.load.as_ref()?.rate)).sum();
            let cores = member.cores.max(1);
            let observed = Observed {
                zone: member.zone,
                cores,
                is_serving: health.is_some() && node.duty == Duty::Serve,
                is_overloaded: health.is_some_and(|it| it.is_overloaded),
                answers_at_once: health.is_some_and(|it| it.fit && !it.is_overloaded),
                leases: leases.len(),
                load: load / f64::from(cores),
                told: last.suitability,
                row: &last.peers,
                quorum_time: health.and_then(|it| PeerTiming::quorum_time(&it.peers)),
                stalls: seen_by_most(column.iter().map(|it| it.stalls)),
                added_delay: seen_by_most(column.iter().map(|it| it.added_delay)),
            };
            Some((id, observed))
        });
        Self(observed.collect())
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, &Observed<'a>)> + Clone {
        self.0.iter().map(|(id, node)| (*id, node))
    }

    pub fn zone_of(&self, node: NodeId) -> Option<u16> {
        Some(self.0.get(&node)?.zone)
    }

    /// The nodes that share a range with `node`.
    pub fn peers_of(&self, node: &Observed) -> impl Iterator<Item = (NodeId, &Observed<'a>)> {
        node.row.iter().filter_map(|it| Some((it.peer, self.0.get(&it.peer)?)))
    }

    /// The measure that most of a node's peers stay within, if any of them is serving.
    pub fn usual_beside(
        &self,
        node: &Observed,
        measure: impl Fn(&Observed) -> Duration,
    ) -> Option<Duration> {
        let serving = self.peers_of(node).filter(|(_, peer)| peer.is_serving);
        let measures = sorted(serving.map(|(_, peer)| measure(peer)));
        measures.get(measures.len() / 2).copied()
    }
}

/// The highest value that more than half of the observers see, or exceed.
pub fn seen_by_most(values: impl Iterator<Item = Duration>) -> Duration {
    let values = sorted(values);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

fn sorted(values: impl Iterator<Item = Duration>) -> Vec<Duration> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values
}
