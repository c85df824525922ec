//! Which of a range's replicas a call goes through, in a large cluster.

use std::{collections::BTreeMap, sync::Arc};

use tally_types::{NodeId, Overload, Rejection, Route, Uptime};

use crate::peers::Peers;

/// Calls are relayed in clusters of more nodes than this, unless a setting says otherwise.
// Relays gain fewer packets: on 40 nodes at 600,000 transfers a second, under two fifths of those of direct
// sending, and a median commit of 40 ms and not 59. Off in smaller clusters because they added about
// 8 ms to a commit. They turn on by themselves; lower this only where packets are dear, since it is
// just a size between the two that were measured, 20 and 40. See journal/forty-again.md.
pub const RELAY_ABOVE: usize = 25;
/// A zone is passed over once this many of its nodes have been found unfit.
const TRIES: u64 = 3;

/// An order of preference among nodes: the caller's own zone first, and then the zones after it.
/// The default prefers none, so that every call goes straight to its leaseholder.
#[derive(Clone, Debug, Default)]
pub struct Relays {
    /// By node id.
    ranks: Arc<[Option<u16>]>,
    /// The nodes of the two most preferred zones.
    near: Arc<[Vec<NodeId>]>,
}

impl Relays {
    /// For a caller in `zone`, given each node's zone. No more than `above` nodes get no relays.
    pub fn new(zone: u16, nodes: impl IntoIterator<Item = (NodeId, u16)>, above: usize) -> Self {
        let mut ranks = vec![None; NodeId::LIMIT.into()];
        for (node, its_zone) in nodes {
            if let Some(rank) = ranks.get_mut(usize::from(node.0)) {
                *rank = Some(its_zone.wrapping_sub(zone));
            }
        }
        let mut zones = BTreeMap::<u16, Vec<NodeId>>::new();
        for (node, rank) in (0..).map(NodeId).zip(&ranks) {
            rank.iter().for_each(|rank| zones.entry(*rank).or_default().push(node));
        }
        match zones.values().map(Vec::len).sum::<usize>() > above {
            true => Self { ranks: ranks.into(), near: zones.into_values().take(2).collect() },
            false => Self::default(),
        }
    }

    /// Whether the cluster is large enough for relays.
    #[inline]
    pub fn are_used(&self) -> bool {
        !self.ranks.is_empty()
    }

    /// Some node that is near and `fit`. Each `rotation` begins with another.
    pub(crate) fn any_near(
        &self,
        rotation: u64,
        mut fit: impl FnMut(NodeId) -> bool,
    ) -> Option<NodeId> {
        let tries = self.near.iter().flat_map(|zone| {
            (rotation..rotation + TRIES)
                .map(|rotation| zone[(rotation % zone.len() as u64) as usize])
        });
        tries.into_iter().find(|node| fit(*node))
    }

    /// The relay for a call to a range, unless that would be `home`. If the range has a `leader`, the relay
    /// comes with a guess at where else the call could go.
    #[inline]
    pub(crate) fn choose(
        &self,
        now: Uptime,
        route: &Route,
        leader: Option<NodeId>,
        home: Option<NodeId>,
        peers: &mut Peers,
    ) -> Option<(NodeId, Option<NodeId>)> {
        let voters = &route.descriptor.voters;
        // The leader itself is asked as a relay too, in case it leads no longer.
        let fit = |voter| Some(voter) == leader || peers.relays_well(now, voter);
        let relay = self.nearest(voters, fit).filter(|it| Some(*it) != home)?;
        let mut others = leader.iter().chain(voters).copied();
        Some((relay, leader.and_then(|_| others.find(|node| *node != relay))))
    }

    /// The most preferred of `voters` that is `fit`.
    #[inline]
    pub fn nearest(
        &self,
        voters: &[NodeId],
        mut fit: impl FnMut(NodeId) -> bool,
    ) -> Option<NodeId> {
        if self.ranks.is_empty() {
            return None;
        }
        let mut best = None;
        for &voter in voters {
            if let Some(&Some(rank)) = self.ranks.get(usize::from(voter.0))
                && best.is_none_or(|(best, _)| rank < best)
                && fit(voter)
            {
                best = Some((rank, voter));
            }
        }
        best.map(|(_, voter)| voter)
    }
}

/// Whether a relay only passes such a rejection on. Going round the relay would then bring the same refusal, and
/// double the load on a range that has too much already.
pub(crate) fn is_leaseholders_refusal(rejection: &Rejection) -> bool {
    use Overload::{
        CommitWait, CrowdedAccount, DiskFull, Downstream, EngineBacklog, OpenCommits, RangeIntents,
        RangeLog, RangeWaiters, WriteRate,
    };
    let Rejection::Overloaded(reason) = rejection else { return false };
    let of_range = [CrowdedAccount, RangeLog, RangeIntents, RangeWaiters, DiskFull, Downstream];
    let of_its_node = [OpenCommits, CommitWait, EngineBacklog, WriteRate];
    of_range.contains(reason) || of_its_node.contains(reason)
}
