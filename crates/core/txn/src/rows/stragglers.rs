//! Settling past the credits of a stalled coordinator.
//!
//! Reads and later versions wait for undecided intents, since their clients may have been told "committed". A merchant is paid
//! from every node, so a pause of any node would hold it up. A row that is *watched*, because reads have
//! lately waited at it, therefore gives credits from other cells a *revocable* vote. Before such an attempt
//! commits, its coordinator must come back to the row:
//!
//! ```text
//!  coordinator                          merchant's leaseholder
//!   log staging record    Prepare ─▶    log the intent
//!                         ◀─ Revocable       ┊ no client knows of it, so the row may drop it
//!   all is durable        Confirm ─▶    the intent has committed at t
//!   tell the client       ◀─ Prepared        ┊ the row may settle it
//!   log the record        Resolve ─▶    settle it, and remove the intent
//! ```
//!
//! So wherever the coordinator stalls, the row knows enough. If it has been asked to confirm, it settles the credit,
//! and keeps the intent for a recovery to find. If not, it *revokes* the vote: it drops the intent and bars the attempt,
//! through its log. The coordinator or its successor then finds the row unprepared, and aborts.
//!
//! A confirmation is not logged. That is safe because a tenure revokes only votes that it gave itself.

use std::time::Duration;

use tally_types::{
    Action, Attempt, Decision, Key, Map, Op, Patience, Priority, Response, Timestamp, Uptime, Vote,
    testhooks::{Limit, limit, reached},
};

use super::{Rows, cache::Cached};
use crate::{Caller, Effect, LeaseGuard, Reveals, outbox::Outbox};

/// A read that waits among this many intents has its row watched, for this long.
const WATCHED_INTENTS: usize = 2;
const WATCHED_FOR: Duration = Duration::from_secs(10);
/// Each is looked at on every tick.
const MAX_WATCHED: usize = 256;
/// An intent is overdue after this many times the usual wait for a confirmation, within these bounds.
const TIMEOUT_FACTOR: u32 = 3;
const MIN_TIMEOUT_MILLIS: usize = 40;
const MAX_TIMEOUT_MILLIS: usize = 500;

/// Whether a row may still take back its vote for an intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Firmness {
    Revocable,
    Firm,
    /// Firm, and known to have committed at this timestamp.
    Committed(Timestamp),
}

/// The watched rows, and how long their coordinators usually take.
#[derive(Debug, Default)]
pub(super) struct Stragglers {
    /// Each with when a read last waited at it.
    watched: Map<Key, Uptime>,
    /// In a cluster of one cell, no row is ever watched.
    has_distant_payers: bool,
    /// A moving average of the time from a prepare to its confirmation.
    usual_wait: Duration,
}

impl Stragglers {
    #[inline]
    pub fn note_waiting_read(&mut self, key: &Key, row: &Cached, now: Uptime) {
        let escrow = row.escrow();
        if self.has_distant_payers
            && escrow.best > 0
            && escrow.intents as usize >= limit(Limit::WatchedIntents, WATCHED_INTENTS)
            && (self.watched.len() < MAX_WATCHED || self.watched.contains_key(key))
        {
            self.watched.insert(key.clone(), now);
        }
    }

    /// Whether an operation from another cell gets a revocable vote. A retry does not, so a coordinator that
    /// is only slow commits at its second attempt. Nor does a wide transfer, which is always slow.
    pub fn may_revoke(&mut self, op: &Op, priority: Priority) -> bool {
        self.has_distant_payers = true;
        priority == Priority { patience: Patience::Nobody, backdated_millis: 0 }
            && op.action.delta() > 0
            && self.watched.contains_key(&op.key)
    }

    fn timeout(&self) -> Duration {
        let most = limit(Limit::RevocationMillis, MAX_TIMEOUT_MILLIS);
        let [least, most] = [MIN_TIMEOUT_MILLIS, most].map(|it| Duration::from_millis(it as u64));
        (TIMEOUT_FACTOR * self.usual_wait).max(least).min(most)
    }

    fn note_wait(&mut self, wait: Duration) {
        self.usual_wait = (31 * self.usual_wait + wait.min(self.timeout())) / 32;
    }
}

impl Rows {
    /// Makes a vote firm, unless it has been revoked. With `commit`, that commits the attempt at this timestamp.
    pub fn confirm(
        &mut self,
        now: Uptime,
        caller: Caller,
        (key, attempt): (&Key, Attempt),
        commit: Option<Timestamp>,
        out: &mut Outbox,
    ) {
        let Some(handle) = self.find_intent(key, attempt) else {
            reached("revoked vote was only slow");
            self.stragglers.note_wait(Duration::MAX);
            return self.query_intent(caller, key, attempt, out);
        };
        let state = &mut self.intents[handle];
        if state.firmness == Firmness::Revocable {
            self.stragglers.note_wait(now - state.since);
            state.firmness = Firmness::Firm;
        }
        let prepared = state.intent.prepared;
        if let Some(at) = commit.filter(|at| *at >= prepared) {
            state.firmness = Firmness::Committed(at);
        }
        // A deposed tenure may have made its own copy of the intent, which will never be durable.
        let vote = Ok(Response::Vote(Vote::Prepared(prepared)));
        out.effects.push((state.logged_in, Effect::Reply(caller, vote, Reveals::NOTHING)));
    }

    /// Gets the watched rows past their overdue intents, as far as they know enough to.
    pub fn pass_stragglers(&mut self, guard: &mut LeaseGuard, out: &mut Outbox) {
        self.stragglers.watched.retain(|_, waited| guard.uptime - *waited < WATCHED_FOR);
        for key in Vec::from_iter(self.stragglers.watched.keys().cloned()) {
            while self.pass_first(guard, &key, out) {}
        }
    }

    /// Gets a row past the intent that holds it up, if that is overdue. Returns whether it did.
    fn pass_first(&mut self, guard: &mut LeaseGuard, key: &Key, out: &mut Outbox) -> bool {
        let Some(row) = self.cache.get(key).filter(|row| row.head.is_some()) else { return false };
        let may_settle = |handle| self.intents[handle].may_settle();
        let Some(handle) = row.timeline.as_ref().and_then(|it| it.blocker(may_settle)) else {
            return false;
        };
        let (&(attempt, _), state) = self.intents.get_mut(handle).expect("it is in a timeline");
        if guard.uptime - state.since < self.stragglers.timeout() {
            return false;
        }
        match (&state.intent.action, state.firmness) {
            (Action::Check, _) => {
                reached("check passed");
                state.set_aside(row, handle);
            }
            (_, Firmness::Revocable) => {
                reached("vote revoked");
                self.bar(attempt, out);
                self.decide(handle, Decision::Abort, out);
            }
            (_, Firmness::Committed(at)) if state.may_settle_early() => {
                reached("straggler settled before its record");
                state.commit(row, handle, at);
            }
            _ => return false,
        }
        self.advance(guard, key, out);
        true
    }
}
