//! Resolving intents. An intent learns its attempt's decision, by being told or by asking. If the
//! attempt committed, the intent *settles* into a version, once no intent before it is undecided.

use std::{mem, time::Duration};

use tally_storage::Change;
use tally_types::{
    Action, Attempt, Decision, Head, Key, ProtocolRequest, Rejection, Set, SlabHandle, SlabMap,
    Timestamp, Uptime, Value, Version, Vote, is_collected, testhooks::reached,
};

use super::{
    INTENT_WAIT_TIMEOUT, Rows,
    cache::Cached,
    contention::Closing,
    recent::Link,
    stragglers::Firmness,
    work::{Waiter, Work},
};
use crate::{
    LeaseGuard,
    escrow::Escrow,
    locks::{Intent, LockNumber},
    outbox::{Asked, Outbox},
    row::{Judgement, judge},
    timeline::{ALWAYS, Slot, Timeline},
};

/// An intent that has had no decision for this long asks its coordinator.
const QUERY_DECISION_AFTER: Duration = Duration::from_millis(250);
const SPARE_TIMELINES: usize = 256;
/// A larger value of a user's key is dropped, once the reads that waited for its load are answered.
const MAX_KEPT_VALUE_BYTES: usize = 1024;

/// An intent, and what is known of its decision.
#[derive(Debug)]
pub(crate) struct IntentState {
    pub intent: Intent,
    pub lock: LockNumber,
    status: Status,
    /// Whether the row's escrow counts on it, which an implicit commit allows before `status` does.
    is_certain: bool,
    /// Whether its timeline counts it as the undecided intent of a promoted attempt.
    pub is_promoted: bool,
    pub firmness: Firmness,
    /// The log entry that makes it durable.
    pub logged_in: u64,
    pub since: Uptime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Undecided,
    /// Undecided, and a `QueryDecision` is under way.
    Queried,
    /// Known only in memory, until the intent settles. A later tenure would just ask again.
    Committed,
}

impl IntentState {
    pub fn new(intent: Intent, lock: LockNumber, since: Uptime, logged_in: u64) -> Self {
        let (status, firmness) = (Status::Undecided, Firmness::Firm);
        Self {
            intent,
            lock,
            status,
            is_certain: false,
            is_promoted: false,
            firmness,
            logged_in,
            since,
        }
    }

    pub fn query_decision(&mut self, key: &Key, attempt: Attempt, out: &mut Outbox) {
        self.status = Status::Queried;
        let (key, id) = (key.clone(), self.intent.id.clone());
        out.ask(Asked::Decision { key, attempt }, ProtocolRequest::QueryDecision { id, attempt });
    }

    /// Asks for the record of an attempt that was refused, since a decision does not say why.
    pub fn query_refusal(&mut self, key: &Key, attempt: Attempt, out: &mut Outbox) {
        self.status = Status::Queried;
        let request = ProtocolRequest::QueryRefusal { id: self.intent.id.clone(), attempt };
        out.ask(Asked::Refusal { key: key.clone(), attempt }, request);
    }
}

impl Rows {
    /// Acts on a decision that no failure can change, or that comes earlier in this range's own log.
    pub fn resolve(
        &mut self,
        guard: &mut LeaseGuard,
        key: &Key,
        attempt: Attempt,
        decision: Decision,
        out: &mut Outbox,
    ) {
        let found = self.intents.find(&(attempt, key.clone()));
        let Some(handle) = found.filter(|it| self.intents[*it].status != Status::Committed) else {
            // If the attempt's write is still queued, admitting it would only block others.
            if let Some(write) = self.queues.leave(key, attempt) {
                reached("waiting write cancelled");
                write.writer.abort_attempt(Vote::Unprepared, out);
                self.serve_closed_queue(guard, key, out);
            }
            return;
        };
        let row = self.cache.get(key).expect("a row with an intent stays cached");
        let state = &mut self.intents[handle];
        if mem::take(&mut state.is_promoted) {
            row.timeline().remove_promoted();
        }
        if state.intent.action.is_claim() {
            return self.resolve_claim(guard, key, attempt, decision, out);
        }
        let Intent { prepared, action, .. } = &state.intent;
        match decision {
            // An intent above its own commit timestamp is a late copy of a prepare that has already
            // settled. It is dropped below, as if it had aborted.
            Decision::Commit(at) | Decision::ImplicitCommit(at)
                if action.begins(at) >= *prepared =>
            {
                if !mem::replace(&mut state.is_certain, true) {
                    row.timeline().escrow.commit(action);
                }
                row.floor = row.floor.max(at);
                if let Decision::ImplicitCommit(_) = decision {
                    reached("implicit commit heard");
                    state.firmness = Firmness::Committed(at);
                    return self.serve_closed_queue(guard, key, out);
                }
                row.timeline().commit(*prepared, handle, action.begins(at));
                (state.status, state.firmness) = (Status::Committed, Firmness::Committed(at));
            }
            _ => {
                assert!(!state.is_certain, "an attempt that had committed ended as {decision:?}");
                match decision {
                    Decision::Commit(_) | Decision::ImplicitCommit(_) => {
                        reached("late copy of a prepare dropped")
                    }
                    Decision::Refuse(at) => {
                        row.floor = row.floor.max(at);
                        out.redo.log_timestamp(at);
                    }
                    Decision::Abort => {}
                }
                row.timeline().abort(*prepared, handle, action);
                out.redo.locks.remove(state.lock);
                self.intents.remove(handle);
                // An abort by this range's own coordinator is not final until it is durable.
                row.changed_in = out.redo.index_so_far();
            }
        }
        self.advance(guard, key, out);
    }

    /// Notes that a `QueryDecision` got no answer, so that it is sent again.
    pub fn unanswered(&mut self, key: Key, attempt: Attempt) {
        let state = self.intents.find(&(attempt, key)).map(|it| &mut self.intents[it]);
        if let Some(state) = state.filter(|state| state.status == Status::Queried) {
            state.status = Status::Undecided;
        }
    }

    pub fn loaded(&mut self, guard: &mut LeaseGuard, key: &Key, head: Head, out: &mut Outbox) {
        let row = self.cache.get(key).expect("a loading row stays cached");
        let written = head.written;
        assert!(row.head.replace(head).is_none(), "a row was loaded twice");
        let bytes = row.bytes();
        self.cache.weigh(key, bytes);
        self.advance(guard, key, out);
        // A transaction's limits do not count the old values of its keys, and it has no use for them.
        if is_collected(key)
            && bytes > MAX_KEPT_VALUE_BYTES
            && let Some(Cached { head: Some(head), before, .. }) = self.cache.get(key)
            && let Some(row) = head.row.as_mut().filter(|_| head.written == written)
        {
            reached("large value dropped");
            (row.value, *before) = (Value::default(), Link::LACKS_VALUE);
        }
    }

    /// Settles the intents that an earlier redo had no room for.
    pub fn resume(&mut self, guard: &mut LeaseGuard, out: &mut Outbox) {
        for key in mem::take(&mut self.deferred) {
            if self.cache.get(&key).is_some() {
                self.advance(guard, &key, out);
            }
        }
    }

    /// Moves a row on as far as it can go, and wakes what was waiting for that.
    pub(super) fn advance(&mut self, guard: &mut LeaseGuard, key: &Key, out: &mut Outbox) {
        let mut queued = Vec::new();
        for Waiter { since, work } in self.settle(key, out) {
            match work {
                Work::Read(_) => unreachable!("a read is answered on the way"),
                Work::Scan(caller, scan) => self.scan(guard, caller, scan, since, out),
                Work::Load(write) => self.retry(guard, *write, Closing::IfBusy, out),
                Work::Queued(age) => queued.push(age),
            }
        }
        // The oldest goes first, wherever its last try left it.
        queued.sort_unstable();
        for age in queued {
            if let Some(write) = self.queues.leave(key, age) {
                self.retry(guard, write, Closing::Always, out);
            }
        }
        self.serve_closed_queue(guard, key, out);
    }

    /// Works through a row's timeline, up to its first undecided intent. Returns the waiters that
    /// were not answered on the way, to be tried against all that has settled by then.
    fn settle(&mut self, key: &Key, out: &mut Outbox) -> Vec<Waiter> {
        let mut woken = Vec::new();
        let row = self.cache.get(key).expect("a busy row stays cached");
        let (Some(head), Some(timeline)) = (&mut row.head, &mut row.timeline) else { return woken };
        while let Some((at, slot)) = timeline.pop(!out.redo.is_full()) {
            let waiter = match slot {
                Slot::Waiting(waiter) => waiter,
                Slot::Pending(_) => unreachable!("an undecided intent is never popped"),
                Slot::Committed(first) => {
                    let (before, mut version) = (head.clone(), None::<Version>);
                    let mut next = Some(first);
                    while let Some(handle) = next {
                        let is_turn = !self.intents[handle].intent.action.turns().is_empty();
                        let (action, id) = take_due(&mut self.intents, handle, at, timeline, out);
                        // An earlier tenure may have settled the first turns of a sequence.
                        let later = if is_turn && at <= before.written {
                            reached("turn settled before");
                            None
                        } else {
                            self.indexes.perform(key, head, action, at, Some(id))
                        };
                        version = match (version, later) {
                            (Some(earlier), Some(later)) => Some(earlier.tied_with(later)),
                            (earlier, later) => earlier.or(later),
                        };
                        next = timeline.pop_tied(at);
                    }
                    if let Some(version) = version {
                        assert!(before.written < at, "a row has one version for each timestamp");
                        self.recent.keep(before, at, &mut row.before);
                        out.redo.write(&Change::Version(key.clone(), version));
                    }
                    out.redo.log_timestamp(at.max(head.written));
                    row.changed_in = out.redo.index_so_far();
                    continue;
                }
            };
            self.waiters -= 1;
            match waiter.work {
                Work::Read(reader) => {
                    let index = self.indexes.get(key, head);
                    let head = Some(&*head).filter(|_| row.before != Link::LACKS_VALUE);
                    out.effects.push(reader.answer(
                        key,
                        at,
                        (head, index),
                        row.changed_in,
                        self.horizon,
                    ))
                }
                Work::Queued(age) => {
                    let Some(write) = self.queues.find(key, age) else { continue };
                    let known = self.indexes.known(key, head);
                    match judge(&write.op, at, head, self.horizon, known, &Escrow::NONE) {
                        Judgement::Refuse(why) => {
                            let write = self.queues.leave(key, age).expect("it was just found");
                            write.writer.answer(at, Some(why), out);
                        }
                        _ => woken.push(waiter),
                    }
                }
                Work::Scan(..) | Work::Load(_) => woken.push(waiter),
            }
        }
        if out.redo.is_full() && !timeline.is_empty() {
            self.deferred.insert(key.clone());
        }
        if let Some(mut done) = row.timeline.take_if(|timeline| timeline.is_empty())
            && done.is_small()
            && self.spare.len() < SPARE_TIMELINES
        {
            done.youngest = Attempt::OLDEST;
            self.spare.push(done);
        }
        let bytes = row.bytes();
        self.cache.weigh(key, bytes);
        woken
    }

    /// Asks for overdue decisions, and rejects the requests that have waited too long for them.
    pub fn check_timeouts(&mut self, guard: &mut LeaseGuard, out: &mut Outbox) {
        let now = guard.uptime;
        self.intents.shrink();
        self.contended.forget(now);
        self.indexes.sweep(now);
        let mut in_doubt = Set::default();
        self.intents.for_each_mut(|(attempt, key), state| {
            if state.status == Status::Undecided && now - state.since >= QUERY_DECISION_AFTER {
                state.query_decision(key, *attempt, out);
            }
            if state.status != Status::Committed && now - state.since >= INTENT_WAIT_TIMEOUT {
                in_doubt.insert(key.clone());
            }
        });
        let is_overdue = |waiter: &Waiter| now - waiter.since >= INTENT_WAIT_TIMEOUT;
        for key in &in_doubt {
            let row = self.cache.get(key).expect("a row with an intent stays cached");
            for waiter in row.timeline().withdraw(ALWAYS, is_overdue) {
                reached("request held up by an intent in doubt");
                self.waiters -= 1;
                waiter.work.reject(Rejection::Unavailable, out);
            }
        }
        self.in_doubt = in_doubt;
        for write in self.queues.take_overdue(now, INTENT_WAIT_TIMEOUT) {
            let key = write.op.key.clone();
            self.time_out(write, out);
            self.serve_closed_queue(guard, &key, out);
        }
    }
}

/// What a committed intent does at `at`, and the id that causes it. The intent ends with that, unless it is part of a
/// sequence and has a later turn.
#[inline]
fn take_due(
    intents: &mut SlabMap<(Attempt, Key), IntentState>,
    handle: SlabHandle,
    at: Timestamp,
    timeline: &mut Timeline<Waiter>,
    out: &mut Outbox,
) -> (Action, Key) {
    let (state, mut turn) = (&intents[handle], None);
    if let (Action::InTurn(turns), Firmness::Committed(commit)) =
        (&state.intent.action, state.firmness)
    {
        let due = turns.partition_point(|turn| turn.lead.before(commit) < at);
        let taken = (turns[due].own_action(), turns[due].cause.clone());
        if let Some(next) = turns.get(due + 1) {
            timeline.resume_at(next.lead.before(commit), handle);
            return taken;
        }
        turn = Some(taken);
    }
    let (_, IntentState { intent, lock, .. }) = intents.remove(handle);
    timeline.settled(&intent.action);
    out.redo.locks.remove(lock);
    turn.unwrap_or((intent.action, intent.id))
}
