//! Commit wait: no reply leaves until the timestamps that it reveals are certainly in the past.
//!
//! The clock gives an interval `[earliest, latest]` that contains true time, as Spanner's TrueTime
//! does. A commit is stamped at `latest` or above, and its client is told only once `earliest` has
//! passed that timestamp. A transaction that begins afterwards, on any node, therefore gets a
//! higher timestamp. That is external consistency (Corbett et al., "Spanner", 2012, section 4.1.2).
//!
//! Spanner keeps a transaction's locks during the wait. Here locks are released before the
//! timestamp has passed, so other transactions and reads can see the commit early. None of them may
//! *say* so early. Each reply therefore names the newest timestamp that it reveals, and waits here
//! until that timestamp is in the past by every clock. The waits overlap, and block no row.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use slab::Slab;
use tally_txn::Reveals;
use tally_types::{
    Interval, Reply, Response, Timestamp,
    testhooks::{Bug, planted},
};

/// The replies in commit wait.
#[derive(Debug)]
pub(crate) struct CommitWait<T> {
    /// Each reply's timestamp and its slot in `waiting`, lowest timestamp first.
    order: BinaryHeap<Reverse<(Timestamp, usize)>>,
    waiting: Slab<T>,
}

impl<T> CommitWait<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), waiting: Slab::new() }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// Returns the reply if it may go now, and otherwise keeps it.
    pub fn pass(&mut self, reply: T, reveals: Reveals, clock: Option<Interval>) -> Option<T> {
        if !must_wait(reveals, clock) {
            return Some(reply);
        }
        self.keep(reply, reveals);
        None
    }

    /// Keeps a reply that [must wait](must_wait).
    pub fn keep(&mut self, reply: T, reveals: Reveals) {
        let newest = reveals.newest().expect("a reply that reveals nothing never waits");
        self.order.push(Reverse((newest, self.waiting.insert(reply))));
    }

    /// Takes a kept reply that may go now.
    pub fn release(&mut self, clock: Option<Interval>) -> Option<T> {
        let Reverse((reveals, _)) = self.order.peek()?;
        if !has_passed(*reveals, clock) {
            return None;
        }
        self.order.pop().map(|Reverse((_, slot))| self.waiting.remove(slot))
    }

    /// How long until the next reply may go, if the clock's uncertainty stays as it is.
    pub fn next_in(&self, clock: Option<Interval>) -> Option<Duration> {
        let Reverse((reveals, _)) = self.order.peek()?;
        Some(reveals.next() - clock?.earliest)
    }
}

/// Whether [`CommitWait::pass`] would keep such a reply.
#[inline]
pub(crate) fn must_wait(reveals: Reveals, clock: Option<Interval>) -> bool {
    reveals.newest().is_some_and(|newest| !has_passed(newest, clock))
}

/// Checks a client's reply by what it says, and not by what its maker claimed that it reveals.
#[inline]
pub(crate) fn assert_is_over(reply: &Reply, clock: Option<Interval>) {
    let told = match &reply.result {
        Ok(Response::Record(Some(record))) => record.timestamp,
        Ok(Response::Row { head, .. }) => head.written,
        _ => return,
    };
    assert_has_passed(told, clock);
}

/// Checks that a client may be told of a write at `told`.
#[inline]
pub(crate) fn assert_has_passed(told: Timestamp, clock: Option<Interval>) {
    // The checker of histories must find these bugs by itself.
    let is_planted = || planted(Bug::NoCommitWait) || planted(Bug::ReadSkipsCommitWait);
    let is_early = must_wait(Reveals::up_to(told), clock);
    assert!(!is_early || is_planted(), "a reply tells of {told:?} too early, at {clock:?}");
}

fn has_passed(timestamp: Timestamp, clock: Option<Interval>) -> bool {
    clock.is_some_and(|clock| clock.earliest > timestamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clock(earliest: u64) -> Option<Interval> {
        Some(Interval { earliest: Timestamp(earliest), latest: Timestamp(earliest + 100) })
    }

    #[test]
    fn a_reply_waits_until_earliest_is_beyond_its_timestamp() {
        let mut commit_wait = CommitWait::new();
        assert_eq!(commit_wait.pass("late", Reveals::up_to(Timestamp(90)), clock(10)), None);
        assert_eq!(commit_wait.pass("soon", Reveals::up_to(Timestamp(20)), clock(10)), None);
        assert_eq!(commit_wait.pass("old", Reveals::up_to(Timestamp(9)), clock(10)), Some("old"));
        assert_eq!(commit_wait.release(clock(20)), None);
        assert_eq!(commit_wait.release(clock(21)), Some("soon"));
        assert_eq!(commit_wait.release(None), None);
        assert_eq!(commit_wait.release(clock(91)), Some("late"));
    }
}
