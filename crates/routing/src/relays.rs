//! Which of a range's replicas a call goes through, in a large cluster.

use std::sync::Arc;

use tally_types::NodeId;

/// Calls are relayed in clusters of more nodes than this, unless a setting says otherwise.
pub const RELAY_ABOVE: usize = 25;

/// An order of preference among nodes: the caller's own zone first, and then the zones after it.
/// The default prefers none, so that every call goes straight to its leaseholder.
#[derive(Clone, Debug, Default)]
pub struct Relays {
    /// By node id.
    ranks: Arc<[Option<u16>]>,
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
        let is_large = ranks.iter().flatten().count() > above;
        if is_large { Self { ranks: ranks.into() } } else { Self::default() }
    }

    /// The most preferred of `voters` that is `fit`.
    pub(crate) fn nearest(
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
