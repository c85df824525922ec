//! Which peers a node refuses, because they are decommissioned.
//!
//! The directory makes the list, and each node stores it. But an id can be used again, and the directory may
//! need the vote of a node that an old list refuses. So peers show each other their lists when they connect,
//! and the newer wins.
//!
//! A decommissioned node has no newer list that lacks it, unless somebody has forged one. So a refused
//! peer's list counts only while the directory is silent, and each answer of the directory replaces
//! whatever peers have said.
//!
//! A list of stored format 10 has no version, so no peer could show it to be stale. It refuses nobody, like an
//! empty node's, until a peer or the directory gives a list that has one.

use std::time::Duration;

use tally_types::{Denylist, NodeId, Uptime, testhooks::reached};

/// The directory is silent once it has not answered for this long. A restart or a failover takes less.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(10);

/// One process's [`Denylist`]. The driver keeps it, since it decides which connections there are.
#[derive(Debug, Default)]
pub struct DenylistKeeper {
    list: Denylist,
    /// When the directory last answered, or else when the process started.
    confirmed_at: Uptime,
}

impl DenylistKeeper {
    /// Goes on from the list that an earlier process stored.
    pub fn new(stored: Denylist, now: Uptime) -> Self {
        Self { list: stored, confirmed_at: now }
    }

    /// The list to store, and to show to peers.
    pub fn list(&self) -> &Denylist {
        &self.list
    }

    /// Whether nothing may pass to or from `peer`.
    pub fn refuses(&self, peer: NodeId) -> bool {
        self.refused().contains(&peer)
    }

    /// All the peers that it [refuses](Self::refuses).
    pub fn refused(&self) -> &[NodeId] {
        if self.list.version == (0, 0) { &[] } else { &self.list.nodes }
    }

    /// Takes [the directory's list](crate::Output::denylist).
    pub fn confirm(&mut self, list: Denylist, now: Uptime) {
        (self.list, self.confirmed_at) = (list, now);
    }

    /// Takes the list that a peer of this cluster shows as it connects.
    pub fn hear(&mut self, peer: NodeId, list: Denylist, now: Uptime) {
        let is_believed = !self.refuses(peer) || now - self.confirmed_at > DIRECTORY_TIMEOUT;
        if is_believed && list.version > self.list.version {
            if self.list.nodes.iter().any(|node| !list.nodes.contains(node)) {
                reached("recommission learnt from a peer");
            }
            self.list = list;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAVER: NodeId = NodeId(1);
    const MEMBER: NodeId = NodeId(2);

    fn list(tenure: u64, nodes: &[NodeId]) -> Denylist {
        Denylist { version: (tenure, 1), nodes: nodes.to_vec() }
    }

    #[test]
    fn only_a_newer_list_lets_a_node_back() {
        let mut own = DenylistKeeper::new(list(5, &[LEAVER]), Uptime::ZERO);
        for (peer, tenure) in [(LEAVER, 4), (LEAVER, 5), (MEMBER, 4), (MEMBER, 5)] {
            own.hear(peer, list(tenure, &[]), Uptime::ZERO + DIRECTORY_TIMEOUT * 100);
            assert!(own.refuses(LEAVER));
        }
        own.hear(MEMBER, list(6, &[]), Uptime::ZERO);
        assert!(!own.refuses(LEAVER));
    }

    /// Bug 296.
    #[test]
    fn a_list_with_no_version_refuses_nobody_until_it_is_replaced() {
        let stored = Denylist { version: (0, 0), nodes: vec![LEAVER] };
        let [mut told, mut confirmed] =
            [(); 2].map(|()| DenylistKeeper::new(stored.clone(), Uptime::ZERO));
        assert!(!told.refuses(LEAVER) && *told.list() == stored);
        told.hear(MEMBER, list(0, &[LEAVER]), Uptime::ZERO);
        confirmed.confirm(list(5, &[LEAVER]), Uptime::ZERO);
        assert!(told.refuses(LEAVER) && confirmed.refuses(LEAVER));
    }

    #[test]
    fn a_refused_nodes_own_word_counts_only_while_the_directory_is_silent() {
        let mut own = DenylistKeeper::new(list(5, &[LEAVER]), Uptime::ZERO);
        own.hear(LEAVER, list(9, &[]), Uptime::ZERO + DIRECTORY_TIMEOUT);
        assert!(own.refuses(LEAVER));
        let later = Uptime::ZERO + DIRECTORY_TIMEOUT * 2;
        own.hear(LEAVER, list(9, &[]), later);
        assert!(!own.refuses(LEAVER));
        own.confirm(list(6, &[LEAVER]), later);
        own.hear(LEAVER, list(9, &[]), later);
        assert!(own.refuses(LEAVER));
    }
}
