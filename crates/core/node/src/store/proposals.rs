//! Group commit: ranges gather their work, and all propose it to Raft at the same moment.
//!
//! Everything that costs per entry, message or sync is shared by all that arrived in between. The
//! [`Cadence`] chooses the moments.

use std::mem;

use tally_types::{RangeId, Set, Uptime};

use crate::cadence::Cadence;

#[derive(Debug, Default)]
pub(crate) struct Proposals {
    next: Uptime,
    ranges: Vec<RangeId>,
    listed: Set<RangeId>,
}

impl Proposals {
    pub fn add(&mut self, range: RangeId) {
        if self.listed.insert(range) {
            self.ranges.push(range);
        }
    }

    /// When the ranges next propose. An entry that could not be sent before the outbox's
    /// `next_round` may as well go on growing.
    pub fn due(&self, next_round: Uptime) -> Option<Uptime> {
        (!self.ranges.is_empty()).then_some(self.next.max(next_round))
    }

    /// The ranges that are to propose in this turn. A busy node lets an unused moment pass, so that
    /// it stays in step with its peers.
    pub fn take(&mut self, cadence: &Cadence, next_round: Uptime) -> Vec<RangeId> {
        let is_due = cadence.horizon() >= self.next.max(next_round);
        if !is_due || (self.ranges.is_empty() && !cadence.is_in_step()) {
            return Vec::new();
        }
        self.next = cadence.next_proposals();
        self.listed.clear();
        mem::take(&mut self.ranges)
    }
}
