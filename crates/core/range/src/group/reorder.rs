//! A reorder buffer for the appends that catch a follower up, or that come from far away.
//!
//! Raft rejects an append that has overtaken an earlier one, and its leader then sends the whole
//! window again. So such an append waits briefly for the gap to close. To Raft that is only a delay
//! in the network.

use std::collections::BTreeMap;

use raft::eraftpb::Message;
use tally_types::Uptime;

use super::progress::MAX_IN_FLIGHT;
use crate::{Host, timing::TICK};

/// Appends and when they came, by the index that they follow.
#[derive(Default)]
pub(super) struct ReorderBuffer(BTreeMap<u64, (Message, Uptime)>);

impl ReorderBuffer {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `append` if Raft should see it now, and otherwise holds it. An append with no committed
    /// entry is held only if a rejection's round trip could take longer than the hold. Otherwise an
    /// ordinary commit would wait longer for one that was lost.
    pub fn pass(&mut self, append: Message, last_index: u64, host: &Host) -> Option<Message> {
        let is_worth_holding = append.index < append.commit || host.farthest_peer > 2 * TICK;
        let is_early = last_index < append.index && is_worth_holding;
        if !is_early || self.0.len() >= MAX_IN_FLIGHT {
            return Some(append);
        }
        self.0.entry(append.index).or_insert((append, host.uptime));
        None
    }

    /// The first append, if the log has reached it or it has waited long enough.
    pub fn pop_due(&mut self, last_index: u64, now: Uptime) -> Option<Message> {
        let first = self.0.first_entry()?;
        (*first.key() <= last_index || now - first.get().1 >= TICK).then(|| first.remove().0)
    }
}
