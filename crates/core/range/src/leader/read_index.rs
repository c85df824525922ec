//! The strong reads that wait for a quorum to confirm their leader. See `leader_checks.rs`.

use std::{collections::VecDeque, time::Duration};

use tally_txn::Caller;
use tally_types::{
    Request, Uptime,
    testhooks::{Bug, planted},
};

/// Room is kept for this many reads.
const KEPT_ROOM: usize = 2048;

#[derive(Debug)]
pub(crate) struct HeldRead {
    pub caller: Caller,
    pub request: Request,
    pub since: Uptime,
    /// The first round of leader checks that began after it arrived.
    pub round: u64,
}

/// Held reads, oldest first.
#[derive(Debug, Default)]
pub(crate) struct ReadIndex {
    held: VecDeque<HeldRead>,
}

impl ReadIndex {
    pub fn held(&self) -> usize {
        self.held.len()
    }

    pub fn hold(&mut self, read: HeldRead) {
        self.held.push_back(read);
    }

    /// The round that would release every read.
    pub fn last_awaited(&self) -> Option<u64> {
        self.held.back().map(|read| read.round)
    }

    /// Takes the oldest read, if its round is no later than the `confirmed` one.
    pub fn pop_confirmed(&mut self, confirmed: u64) -> Option<HeldRead> {
        self.held.pop_front_if(|read| read.round <= confirmed || planted(Bug::ServePastLease))
    }

    /// Takes the oldest read, if it has waited for longer than `timeout`.
    pub fn pop_expired(&mut self, timeout: Duration, now: Uptime) -> Option<HeldRead> {
        self.held.pop_front_if(|read| now - read.since > timeout)
    }

    /// Gives back the room that a flood has left empty.
    pub fn trim(&mut self) {
        if self.held.is_empty() {
            self.held.shrink_to(KEPT_ROOM);
        }
    }

    /// Takes every read, to be dispatched afresh.
    pub fn withdraw(&mut self) -> impl Iterator<Item = (Caller, Request)> {
        self.held.drain(..).map(|read| (read.caller, read.request))
    }
}
