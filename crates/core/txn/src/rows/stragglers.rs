//! Reads that pass the credits of a stalled coordinator.
//!
//! A read waits for undecided intents, since their clients may have been told "committed". A merchant is paid
//! from every node, so a pause of any node would hold up its reads. A row that is *watched*, because reads have
//! lately waited at it, therefore gives credits from other cells a *revocable* vote. Before such an attempt
//! commits, its coordinator must come back to the row:
//!
//! ```text
//!  coordinator                          merchant's leaseholder
//!   log staging record    Prepare ─▶    log the intent
//!                         ◀─ Revocable       ┊ no client knows of it, so the row may drop it
//!   all is durable        Confirm ─▶    the intent has committed at t
//!   tell the client       ◀─ Prepared        ┊ reads count it, though it has not settled
//!   log the record        Resolve ─▶    settle
//! ```
//!
//! So wherever the coordinator stalls, the row knows enough. If it has been asked to confirm, it adds the credit
//! to what reads see. If not, it *revokes* the vote: it drops the intent and bars the attempt, through its log.
//! The coordinator or its successor then finds the row unprepared, and aborts.
//!
//! A confirmation is not logged. That is safe because a tenure revokes only votes that it gave itself.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use tally_types::{
    Action, Attempt, Decision, Head, Key, Map, Op, Patience, Priority, Response, Timestamp, Uptime,
    Vote,
    testhooks::{Limit, limit, reached},
};

use super::{Rows, Waiter, Work, cache::Cached};
use crate::{Caller, Effect, LeaseGuard, Reveals, outbox::Outbox, timeline::Slot};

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

/// How the reads in a row's timeline can be answered before its intents settle.
#[derive(Default)]
struct Passage {
    revoked: Vec<Attempt>,
    /// The timestamp and the answer of each read, from the front of the timeline.
    answers: Vec<(Timestamp, Head)>,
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
        let Some(handle) = self.intents.find(&(attempt, key.clone())) else {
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

    /// Answers the reads that wait behind overdue intents, at the rows that know enough to.
    pub fn pass_stragglers(&mut self, guard: &mut LeaseGuard, out: &mut Outbox) {
        self.stragglers.watched.retain(|_, waited| guard.uptime - *waited < WATCHED_FOR);
        for key in Vec::from_iter(self.stragglers.watched.keys().cloned()) {
            let Passage { revoked, answers } = self.find_passage(&key, guard.uptime);
            let Some((last, _)) = answers.last() else { continue };
            let timeline = self.cache.get(&key).expect("reads wait at it").timeline();
            let is_read =
                |waiter: &Waiter| matches!(waiter.work, Work::Read(it) if it.limit.is_none());
            let readers = timeline.withdraw(Timestamp::ZERO..=*last, is_read);
            assert_eq!(readers.len(), answers.len());
            self.waiters -= readers.len();
            // The answers come first, since a revocation lets later holds settle into the row's index.
            let mut effects = Vec::new();
            for (waiter, (at, head)) in readers.into_iter().zip(answers) {
                let Work::Read(reader) = waiter.work else { unreachable!("it was a read") };
                reached("read passed a straggler");
                let row = (Some(&head), self.indexes.get(&key, &head));
                effects.push(reader.answer(&key, at, row, out.redo.index_so_far(), self.horizon).1);
            }
            for attempt in revoked {
                reached("vote revoked");
                self.bar(attempt, out);
                self.resolve(guard, &key, attempt, Decision::Abort, out);
            }
            effects.into_iter().for_each(|effect| out.once_durable(effect));
        }
    }

    /// Goes through a stuck row's timeline, up to the first intent that reads must still wait for.
    fn find_passage(&mut self, key: &Key, now: Uptime) -> Passage {
        let mut passage = Passage::default();
        let Some(Cached { head: Some(head), timeline: Some(timeline), .. }) = self.cache.get(key)
        else {
            return passage;
        };
        let timeout = self.stragglers.timeout();
        let is_overdue = |handle| now - self.intents[handle].since >= timeout;
        let is_stuck =
            matches!(timeline.iter().next(), Some((_, Slot::Pending(it))) if is_overdue(it));
        if !is_stuck {
            return passage;
        }
        let (mut head, mut commits, mut revocable) = (head.clone(), BinaryHeap::new(), Vec::new());
        for (at, slot) in timeline.iter() {
            let (handle, firmness) = match slot {
                Slot::Pending(handle) => (handle, self.intents[handle].firmness),
                Slot::Committed(handle) => (handle, Firmness::Committed(at)),
                Slot::Waiting(waiter) => {
                    match waiter.work {
                        // Only the engine could answer it.
                        _ if at < self.horizon => break,
                        Work::Read(reader) if reader.limit.is_none() => {
                            add_commits(&mut head, &mut commits, at);
                            passage.answers.push((at, head.clone()));
                            passage.revoked.append(&mut revocable);
                        }
                        _ => {}
                    }
                    continue;
                }
            };
            let ((attempt, _), state) = self.intents.get(handle).expect("it is in a timeline");
            match (&state.intent.action, firmness) {
                (Action::Check, _) => {}
                (_, Firmness::Revocable) if is_overdue(handle) => revocable.push(*attempt),
                (
                    action @ (Action::Add(_) | Action::AddBefore { .. } | Action::AddEach(_)),
                    Firmness::Committed(at),
                ) => commits.push(Reverse((at, action.delta()))),
                _ => break,
            }
        }
        passage
    }
}

/// Moves the commits at or below `at` into `head`.
fn add_commits(
    head: &mut Head,
    commits: &mut BinaryHeap<Reverse<(Timestamp, i64)>>,
    at: Timestamp,
) {
    while let Some(&Reverse((written, delta))) = commits.peek().filter(|next| next.0.0 <= at) {
        commits.pop();
        head.written = written;
        head.row.as_mut().expect("an intent keeps its row").total += delta;
    }
}
