//! A reorder buffer for the appends that catch a follower up.
//!
//! Raft rejects an append that has overtaken an earlier one, and its leader then sends the whole
//! window again. So such an append waits briefly for the gap to close. To Raft that is only a delay
//! in the network.

use std::collections::BTreeMap;

use raft::eraftpb::Message;
use tally_types::Uptime;

use super::progress::{FAR_BEHIND, MAX_IN_FLIGHT_CATCHING_UP};
use crate::timing::TICK;

/// Appends and when they came, by the index that they follow.
#[derive(Default)]
pub(super) struct ReorderBuffer(BTreeMap<u64, (Message, Uptime)>);

impl ReorderBuffer {
    /// Returns `append` if Raft should see it now, and otherwise holds it. An append near the end of
    /// the leader's log is never held, since a commit may be waiting for it.
    pub fn pass(&mut self, append: Message, last_index: u64, now: Uptime) -> Option<Message> {
        let is_early = last_index < append.index && append.index + FAR_BEHIND < append.commit;
        if !is_early || self.0.len() >= MAX_IN_FLIGHT_CATCHING_UP {
            return Some(append);
        }
        self.0.entry(append.index).or_insert((append, now));
        None
    }

    /// The first append, if the log has reached it or it has waited long enough.
    pub fn pop_due(&mut self, last_index: u64, now: Uptime) -> Option<Message> {
        let first = self.0.first_entry()?;
        (*first.key() <= last_index || now - first.get().1 >= TICK).then(|| first.remove().0)
    }
}
