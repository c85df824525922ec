//! Send pacing: how often the node sends on each link, where packets are costly.
//!
//! A *link* leads to one peer or client. Messages leave in *send rounds*, and a link that has sent
//! must then wait for its interval. A link that has been quiet waits only for the next round.
//!
//! The node's *cell* is the peers with which it shares ranges. In a large cluster the links to the
//! cell are a few among many, yet a transfer waits on them at six of its nine hops. So those links
//! have the shortest interval.
//!
//! Detours round a broken link use up the time that pacing could otherwise spend. So a cell that has any sends more often.

use std::time::Duration;

use tally_txn::Origin;
use tally_types::{Map, NodeId, Uptime};

/// The link interval in a large cluster, unless one is configured.
const LARGE_CLUSTER_LINK_INTERVAL: Duration = Duration::from_millis(3);
/// The same while frames take detours.
const DETOURED_LINK_INTERVAL: Duration = Duration::from_millis(1);
/// Send rounds in one link interval, in a large cluster. Links to the cell may send in each.
const ROUNDS_PER_LINK_INTERVAL: u32 = 3;
/// The peers in a whole cell. If there are more, they share the packets that these would get.
const CELL_PEERS: usize = 4;

#[derive(Debug)]
pub(crate) struct Pacer {
    /// The configured link interval, or zero.
    setting: Duration,
    is_large: bool,
    has_detours: bool,
    /// The least time between two sends on one link.
    link_interval: Duration,
    /// The least time between rounds.
    round_interval: Duration,
    next_round: Uptime,
    /// The nodes that share a range with this one, in order.
    cell: Vec<NodeId>,
    /// The links that may not send, and until when.
    next_send: Map<Origin, Uptime>,
}

impl Pacer {
    pub fn new(send_every: Duration) -> Self {
        let (next_round, cell, next_send) = Default::default();
        Self {
            setting: send_every,
            is_large: false,
            has_detours: false,
            link_interval: send_every,
            round_interval: send_every,
            next_round,
            cell,
            next_send,
        }
    }

    /// Says whether the cluster is large enough for relays.
    pub fn set_large(&mut self, is_large: bool) {
        self.is_large = is_large;
        self.choose_intervals();
    }

    /// Says whether frames go round a broken link between two nodes of the cell that are up.
    pub fn set_detours(&mut self, has_detours: bool) {
        self.has_detours = has_detours;
        self.choose_intervals();
    }

    fn choose_intervals(&mut self) {
        self.link_interval = if self.is_large && self.setting.is_zero() {
            if self.has_detours { DETOURED_LINK_INTERVAL } else { LARGE_CLUSTER_LINK_INTERVAL }
        } else {
            self.setting
        };
        self.round_interval = if self.is_large {
            self.link_interval / ROUNDS_PER_LINK_INTERVAL
        } else {
            self.link_interval
        };
    }

    pub fn set_cell(&mut self, cell: Vec<NodeId>) {
        self.cell = cell;
    }

    pub fn next_round(&self) -> Uptime {
        self.next_round
    }

    /// Begins a round, in which every link may send whose interval ends by `horizon`.
    pub fn begin_round(&mut self, now: Uptime, horizon: Uptime) {
        self.next_round = now + self.round_interval;
        self.next_send.retain(|_, until| horizon < *until);
    }

    /// Whether every link may send in every round.
    fn paces_links_alike(&self) -> bool {
        self.round_interval == self.link_interval
    }

    /// Whether a link may send in this round. If so, it counts as having sent.
    pub fn try_send(&mut self, link: Origin, now: Uptime) -> bool {
        if self.paces_links_alike() {
            return true;
        }
        let link_interval = match link {
            Origin::Node(peer) if self.cell.binary_search(&peer).is_ok() => {
                self.link_interval.min(self.round_interval * (self.cell.len() / CELL_PEERS) as u32)
            }
            _ => self.link_interval,
        };
        let may_send = !self.next_send.contains_key(&link);
        self.next_send.entry(link).or_insert(now + link_interval);
        may_send
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which of nine milliseconds each link sends, if it has messages from the `first` on.
    fn departures(pacer: &mut Pacer, links: &[(Origin, u64)]) -> Vec<Vec<u64>> {
        let mut sent = vec![Vec::new(); links.len()];
        for millisecond in 0..9 {
            let now = Uptime::ZERO + Duration::from_millis(millisecond);
            assert!(now >= pacer.next_round());
            pacer.begin_round(now, now);
            for ((link, first), sent) in links.iter().zip(&mut sent) {
                sent.extend(
                    (millisecond >= *first && pacer.try_send(*link, now)).then_some(millisecond),
                );
            }
        }
        sent
    }

    fn large(cell: u16) -> Pacer {
        let mut pacer = Pacer::new(Duration::ZERO);
        pacer.set_large(true);
        pacer.set_cell((1..=cell).map(NodeId).collect());
        pacer
    }

    #[test]
    fn the_cell_sends_at_every_round_and_a_quiet_link_at_the_next() {
        let links =
            [(Origin::Node(NodeId(1)), 5), (Origin::Node(NodeId(9)), 0), (Origin::Client(1), 4)];
        assert_eq!(departures(&mut large(4), &links), [&[5, 6, 7, 8][..], &[0, 3, 6], &[4, 7]]);
    }

    #[test]
    fn a_node_that_shares_ranges_with_many_favours_none() {
        assert_eq!(departures(&mut large(40), &[(Origin::Node(NodeId(1)), 0)]), [[0, 3, 6]]);
    }
}
