//! The *stop note*: what a process leaves in its log when it is stopped cleanly.
//!
//! It says which other processes this one has heard from, and when. From all the notes, a recovery can tell
//! whether some copies of disks are from one stop of the cluster. The note is the context of the store's
//! record, so the next run writes over it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tally_range::StoreId;
use tally_types::{Interval, Map, NodeId, Timestamp, Uptime};

/// How a store's last run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StopNote {
    /// The store's id in that run.
    pub store: StoreId,
    /// The process's incarnation.
    pub incarnation: u64,
    /// When it stopped. It took no frame afterwards.
    pub stopped: Interval,
    /// The last incarnation that it heard of each node, and a time by which it last did.
    pub heard: BTreeMap<NodeId, (u64, Timestamp)>,
    /// After this, the store has had no frame from any other process than those.
    pub complete_after: Timestamp,
}

/// The processes that this one has heard from.
#[derive(Debug)]
pub(crate) struct Contacts {
    heard: Map<NodeId, (u64, Uptime)>,
    complete_after: Uptime,
}

impl Contacts {
    pub fn new(now: Uptime) -> Self {
        Self { heard: Map::default(), complete_after: now }
    }

    pub fn hear(&mut self, node: NodeId, incarnation: u64, now: Uptime) {
        if let Some((earlier, at)) = self.heard.insert(node, (incarnation, now))
            && earlier != incarnation
        {
            self.complete_after = self.complete_after.max(at);
        }
    }

    /// The note of a process that stops at `now`, when its clock reads `stopped`.
    pub fn note(
        &self,
        store: StoreId,
        incarnation: u64,
        stopped: Interval,
        now: Uptime,
    ) -> StopNote {
        let latest = |at: Uptime| stopped.latest - (now - at);
        let heard = self.heard.iter().map(|(node, (it, at))| (*node, (*it, latest(*at)))).collect();
        StopNote { store, incarnation, stopped, heard, complete_after: latest(self.complete_after) }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::StopNote>("stop-note");
    }
}
