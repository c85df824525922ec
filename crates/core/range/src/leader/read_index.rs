//! The strong reads that wait for a quorum to confirm their leader. See `leader_checks.rs`.
//!
//! They are kept in lists, one for each turn's arrivals, and a list goes on to the tenure as a whole.

use std::{collections::VecDeque, time::Duration};

use tally_txn::{Caller, TenureInput};
use tally_types::{
    DataRequest, Request, Uptime, prefetch_spare,
    testhooks::{Bug, planted},
};

/// How many emptied lists are kept for later reads, and the most that each may hold.
const SPARE_LISTS: usize = 8;
const MAX_SPARE_CAPACITY: usize = 512;

/// Reads that arrived together.
#[derive(Debug)]
pub(crate) struct HeldReads {
    /// The reads of rows, as the tenure takes them.
    pub rows: Vec<TenureInput>,
    /// The reads of the clock.
    pub clocks: Vec<(Caller, Request)>,
    since: Uptime,
    /// The first round of leader checks that began after they arrived.
    round: u64,
}

impl HeldReads {
    pub fn into_calls(self) -> impl Iterator<Item = (Caller, Request)> {
        let into_call = |input| match input {
            TenureInput::Data(caller, read) => (caller, read.into()),
            _ => unreachable!("only reads are held"),
        };
        self.rows.into_iter().map(into_call).chain(self.clocks)
    }
}

/// Held reads, oldest first.
#[derive(Debug, Default)]
pub(crate) struct ReadIndex {
    lists: VecDeque<HeldReads>,
    /// How many reads those lists have.
    held: usize,
    spare: Vec<Vec<TenureInput>>,
}

impl ReadIndex {
    pub fn held(&self) -> usize {
        self.held
    }

    /// Holds a read of a row until `round` is confirmed.
    #[inline(always)]
    pub fn hold_row(&mut self, caller: Caller, read: DataRequest, round: u64, now: Uptime) {
        let rows = &mut self.make_room(round, now).rows;
        rows.push(TenureInput::Data(caller, read));
        prefetch_spare(rows);
    }

    /// The same for a read of the clock.
    pub fn hold_clock(&mut self, caller: Caller, request: Request, round: u64, now: Uptime) {
        self.make_room(round, now).clocks.push((caller, request));
    }

    /// Counts one more read, and returns the list for it.
    #[inline]
    fn make_room(&mut self, round: u64, since: Uptime) -> &mut HeldReads {
        self.held += 1;
        if self.lists.back().is_none_or(|last| (last.round, last.since) != (round, since)) {
            let (rows, clocks) = (self.spare.pop().unwrap_or_default(), Vec::new());
            self.lists.push_back(HeldReads { rows, clocks, since, round });
        }
        self.lists.back_mut().expect("there is one by now")
    }

    /// The round that would release every read.
    pub fn last_awaited(&self) -> Option<u64> {
        self.lists.back().map(|list| list.round)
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
        self.held -= list.rows.len() + list.clocks.len();
        Some(list)
    }

    /// Keeps an emptied list's memory, unless a flood has made it large.
    pub fn recycle(&mut self, rows: Vec<TenureInput>) {
        assert!(rows.is_empty());
        if self.spare.len() < SPARE_LISTS && rows.capacity() <= MAX_SPARE_CAPACITY {
            self.spare.push(rows);
        }
    }

    /// Takes every read, to be dispatched afresh.
    pub fn withdraw(&mut self) -> impl Iterator<Item = (Caller, Request)> {
        self.held = 0;
        self.lists.drain(..).flat_map(HeldReads::into_calls)
    }
}
