//! The strong reads that wait for a quorum to confirm their leader. See `leader_checks.rs`.
//!
//! They are kept in lists, one for each turn's arrivals, and a list goes on to the tenure as a whole.

use std::{collections::VecDeque, time::Duration};

use tally_txn::Caller;
use tally_types::{
    Request, Uptime,
    testhooks::{Bug, planted},
};

use crate::StrongRead;

/// Reads that arrived together.
#[derive(Debug)]
pub(crate) struct HeldReads {
    /// The reads that came as a list.
    pub listed: Vec<StrongRead>,
    /// The others, which are of rows, of their histories, or of the clock.
    pub single: Vec<(Caller, Request)>,
    since: Uptime,
    /// The first round of leader checks that began after they arrived.
    round: u64,
}

impl HeldReads {
    pub fn into_calls(self) -> impl Iterator<Item = (Caller, Request)> {
        self.listed.into_iter().map(StrongRead::into_call).chain(self.single)
    }
}

/// Held reads, oldest first.
#[derive(Debug, Default)]
pub(crate) struct ReadIndex {
    lists: VecDeque<HeldReads>,
    /// How many reads those lists have.
    held: usize,
}

impl ReadIndex {
    pub fn held(&self) -> usize {
        self.held
    }

    /// Holds a list of reads until `round` is confirmed.
    pub fn hold_list(&mut self, listed: Vec<StrongRead>, round: u64, since: Uptime) {
        self.held += listed.len();
        self.lists.push_back(HeldReads { listed, single: Vec::new(), since, round });
    }

    /// The same for one read.
    pub fn hold(&mut self, caller: Caller, request: Request, round: u64, since: Uptime) {
        if self.lists.back().is_none_or(|last| (last.round, last.since) != (round, since)) {
            self.hold_list(Vec::new(), round, since);
        }
        self.held += 1;
        self.lists.back_mut().expect("there is one by now").single.push((caller, request));
    }

    /// The rounds that the oldest read and the newest wait for.
    pub fn awaited(&self) -> Option<[u64; 2]> {
        Some([self.lists.front()?.round, self.lists.back()?.round])
    }

    /// Takes the oldest list, if its round is no later than the `confirmed` one.
    pub fn pop_confirmed(&mut self, confirmed: u64) -> Option<HeldReads> {
        self.pop_if(|list| list.round <= confirmed || planted(Bug::ServePastLease))
    }

    /// Takes the oldest list, if it has waited for longer than `timeout`.
    pub fn pop_expired(&mut self, timeout: Duration, now: Uptime) -> Option<HeldReads> {
        self.pop_if(|list| now - list.since > timeout)
    }

    fn pop_if(&mut self, test: impl FnOnce(&mut HeldReads) -> bool) -> Option<HeldReads> {
        let list = self.lists.pop_front_if(test)?;
        self.held -= list.listed.len() + list.single.len();
        Some(list)
    }

    /// Takes every read, to be dispatched afresh.
    pub fn withdraw(&mut self) -> impl Iterator<Item = (Caller, Request)> {
        self.held = 0;
        self.lists.drain(..).flat_map(HeldReads::into_calls)
    }
}
