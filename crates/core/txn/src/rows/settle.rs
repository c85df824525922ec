//! Resolving intents. An intent learns its attempt's decision, by being told or by asking. If the
//! attempt committed, the intent *settles* into a version, once no intent before it is undecided.
//!
//! An intent usually goes as it settles. But one that settles before its record is durable, as `stragglers`
//! and an implicit commit allow, must stay for a recovery to find. The log does not say that it has settled. A later tenure
//! finds that out from the commit timestamp, which is then at or below the row's newest version. Until then it
//! takes the intent for undecided, which is safe, since an abort would change the row no more.

use std::{mem, time::Duration};

use tally_storage::Change;
use tally_types::{
    Action, Attempt, Decision, Head, Key, Map, ProtocolRequest, Rejection, Set, SlabHandle,
    Timestamp, Uptime, Value, Version, Vote, is_collected, testhooks::reached,
};

use super::{
    INTENT_WAIT_TIMEOUT, Indexes, Intents, Rows,
    cache::{Cached, RowId},
    contention::Closing,
    last_change::LastChange,
    recent::{Link, Recent},
    stragglers::Firmness,
    work::{Waiter, Work},
};
use crate::{
    LeaseGuard,
    escrow::Escrow,
    locks::{Intent, LockNumber},
    outbox::{Asked, Outbox},
    row::{Judgement, add_to_plain, is_plain, judge},
    timeline::{ALWAYS, Slot, Timeline},
};

/// An intent that has had no decision for this long asks its coordinator.
const QUERY_DECISION_AFTER: Duration = Duration::from_millis(250);
/// So many inherited intents ask at each tick. A merchant's whole pile at once would hold up the node's thread for
/// long enough to cost it its leases.
const INHERITED_QUERIES_PER_TICK: usize = 4096;
const SPARE_TIMELINES: usize = 256;
/// A larger value of a user's key is dropped, once the reads that waited for its load are answered.
const MAX_KEPT_VALUE_BYTES: usize = 1024;

/// An intent, and what is known of its decision.
#[derive(Debug)]
pub(crate) struct IntentState {
    pub intent: Intent,
    pub lock: LockNumber,
    status: Status,
    place: Place,
    /// Whether the row's escrow counts on it, which an implicit commit allows before `status` does.
    is_certain: bool,
    /// Whether its timeline counts it as the undecided intent of a promoted attempt.
    pub is_promoted: bool,
    pub firmness: Firmness,
    /// The log entry that makes it durable, and also its decision if this range's own coordinator has made that.
    pub logged_in: u64,
    pub since: Uptime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Status {
    Undecided,
    /// Undecided, and in line to send a `QueryDecision`.
    Inherited,
    /// Undecided, and a `QueryDecision` is under way.
    Queried,
    /// The record is durable. This is known only in memory, so a later tenure would just ask again.
    Committed,
}

/// Where an intent is, on its way into its row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    /// In the timeline at its prepare timestamp, where it holds up all behind it.
    Pending,
    /// In the timeline at its commit timestamp.
    Committed,
    /// It is a check, which only the row's escrow still counts. That keeps the row's value as it is.
    Aside,
    /// The row has its version, and has forgotten it.
    Settled,
}

impl IntentState {
    pub fn new(intent: Intent, lock: LockNumber, since: Uptime, logged_in: u64) -> Self {
        let (status, firmness) = (Status::Undecided, Firmness::Firm);
        Self {
            intent,
            lock,
            status,
            place: Place::Pending,
            is_certain: false,
            is_promoted: false,
            firmness,
            logged_in,
            since,
        }
    }

    pub fn inherited(intent: Intent, lock: LockNumber, now: Uptime) -> Self {
        Self { status: Status::Inherited, ..Self::new(intent, lock, now, 0) }
    }

    /// Whether it lies at its commit timestamp in its row's timeline.
    #[inline]
    pub(super) fn may_settle(&self) -> bool {
        self.place == Place::Committed
    }

    /// Whether sweeps must still look at it. One that has its durable decision and its place only waits its turn.
    #[inline]
    pub(super) fn needs_sweeps(&self) -> bool {
        (self.status, self.place) != (Status::Committed, Place::Committed)
    }

    /// Whether it may settle as soon as it is known to have committed. A successor counts such an intent again, and
    /// only an addition then leaves the escrow's bounds true.
    pub(super) fn may_settle_early(&self) -> bool {
        matches!(self.intent.action, Action::Add(_) | Action::AddBefore { .. } | Action::AddEach(_))
    }

    pub fn is_settled(&self) -> bool {
        self.place == Place::Settled
    }

    /// Whether an earlier tenure settled it, given that it committed `at`. A sequence's turns are judged one by one.
    #[inline]
    fn was_settled(&self, head: &Head, at: Timestamp) -> bool {
        at <= head.written && self.intent.action.turns().is_empty()
    }

    /// Has its timeline stop counting it as the undecided intent of a promoted attempt.
    #[inline]
    fn demote(&mut self, row: &mut Cached) {
        if mem::take(&mut self.is_promoted) {
            row.timeline().remove_promoted();
        }
    }

    /// Has the row's escrow count on it, since it has committed `at`.
    #[inline]
    fn make_certain(&mut self, row: &mut Cached, at: Timestamp) {
        if !mem::replace(&mut self.is_certain, true) {
            row.timeline().escrow.commit(&self.intent.action);
        }
        row.floor = row.floor.max(at);
    }

    /// Lets a pending intent settle, since it has committed `at`. The row must be loaded.
    #[inline]
    pub(super) fn commit(&mut self, row: &mut Cached, handle: SlabHandle, at: Timestamp) {
        assert_eq!(self.place, Place::Pending);
        self.demote(row);
        if self.was_settled(row.head.as_ref().expect("the row is loaded"), at) {
            reached("inherited intent had settled");
            row.timeline().abort(self.intent.prepared, handle, &self.intent.action);
            row.timeline().settled_early += 1;
            self.place = Place::Settled;
            return;
        }
        self.make_certain(row, at);
        row.timeline().commit(self.intent.prepared, handle, self.intent.action.begins(at));
        self.place = Place::Committed;
    }

    /// Lets versions and reads pass a pending check, which changes nothing however it ends.
    pub(super) fn set_aside(&mut self, row: &mut Cached, handle: SlabHandle) {
        row.timeline().remove_pending(self.intent.prepared, handle);
        self.place = Place::Aside;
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
    /// Acts on a decision that no failure can change once this range's log has committed up to `certain_in`. That is
    /// zero for a decision from elsewhere.
    pub fn resolve(
        &mut self,
        guard: &mut LeaseGuard,
        key: &Key,
        attempt: Attempt,
        (decision, certain_in): (Decision, u64),
        out: &mut Outbox,
    ) {
        let found = self.find_intent(key, attempt);
        let Some(handle) = found.filter(|it| self.intents[*it].status != Status::Committed) else {
            // If the attempt's write is still queued, admitting it would only block others.
            if let Some(write) = self.queues.leave(key, attempt) {
                reached("waiting write cancelled");
                write.writer.abort_attempt(Vote::Unprepared, out);
                self.serve_closed_queue(guard, key, out);
            }
            return;
        };
        let (&(_, row), state) = self.intents.get_mut(handle).expect("it was just found");
        state.logged_in = state.logged_in.max(certain_in);
        if state.is_promoted {
            state.demote(&mut self.cache[row]);
        }
        if state.intent.action.is_claim() {
            return self.resolve_claim(guard, key, attempt, decision, out);
        }
        if self.decide(handle, decision, out) {
            self.advance_row(guard, (key, row), out);
        }
    }

    /// Tells an intent its decision, and returns whether its row may be able to move on.
    #[inline]
    pub(super) fn decide(
        &mut self,
        handle: SlabHandle,
        decision: Decision,
        out: &mut Outbox,
    ) -> bool {
        let (&(_, row), state) = self.intents.get_mut(handle).expect("the intent is there");
        let row = &mut self.cache[row];
        // An intent above its own commit timestamp is a late copy of a prepare that has already
        // settled. It is dropped, as if it had aborted.
        let committed = match decision {
            Decision::Commit(at) | Decision::ImplicitCommit(at) => {
                Some(at).filter(|at| state.intent.action.begins(*at) >= state.intent.prepared)
            }
            Decision::Abort | Decision::Refuse(_) => None,
        };
        let Some(at) = committed else {
            let is_open = !state.is_certain && !state.is_settled();
            assert!(is_open, "an attempt that had committed ended as {decision:?}");
            let floor = match decision {
                Decision::Commit(_) | Decision::ImplicitCommit(_) => {
                    reached("late copy of a prepare dropped");
                    Timestamp::ZERO
                }
                Decision::Refuse(at) => at,
                Decision::Abort => Timestamp::ZERO,
            };
            self.drop_intent(handle, floor, out);
            return true;
        };
        let is_recorded = matches!(decision, Decision::Commit(_));
        state.firmness = Firmness::Committed(at);
        if is_recorded {
            state.status = Status::Committed;
        }
        let is_pending = state.place == Place::Pending;
        if is_pending {
            match &row.head {
                // Only the head can tell whether it has settled. See `Self::loaded`.
                None => return false,
                Some(head)
                    if is_recorded || state.may_settle_early() || state.was_settled(head, at) =>
                {
                    state.commit(row, handle, at);
                }
                Some(_) => {
                    reached("implicit commit heard");
                    state.make_certain(row, at);
                }
            }
        }
        match state.place {
            Place::Aside if is_recorded => {
                self.drop_intent(handle, at, out);
                return true;
            }
            Place::Settled if is_recorded => {
                row.timeline().settled_early -= 1;
                out.redo.locks.remove(self.intents.remove(handle).1.lock);
                return true;
            }
            _ => {}
        }
        is_pending
    }

    /// Removes an intent that leaves no version. Its row must not change at or below `floor`.
    fn drop_intent(&mut self, handle: SlabHandle, floor: Timestamp, out: &mut Outbox) {
        let ((_, row), IntentState { intent, lock, place, is_certain, .. }) =
            self.intents.remove(handle);
        let row = &mut self.cache[row];
        row.floor = row.floor.max(floor);
        out.redo.log_timestamp(floor);
        match place {
            Place::Aside => row.timeline().escrow.remove_intent(&intent.action, is_certain),
            _ => row.timeline().abort(intent.prepared, handle, &intent.action),
        }
        out.redo.locks.remove(lock);
        // An abort by this range's own coordinator is not final until it is durable.
        row.last_change = LastChange::at(out.redo.index_so_far());
    }

    /// Has the next inherited intents ask for their decisions, unless they have been told meanwhile.
    pub fn query_inherited(&mut self, out: &mut Outbox) {
        let mut asked = 0;
        while asked < INHERITED_QUERIES_PER_TICK
            && let Some((attempt, row)) = self.inherited.pop_front()
        {
            let state = self.intents.find(&(attempt, row)).map(|it| &mut self.intents[it]);
            if let Some(state) = state.filter(|state| state.status == Status::Inherited) {
                state.query_decision(&self.cache[row].key, attempt, out);
                asked += 1;
            }
        }
        if self.inherited.is_empty() {
            self.inherited.shrink_to_fit();
        }
    }

    /// Notes that a `QueryDecision` got no answer, so that it is sent again.
    pub fn unanswered(&mut self, key: Key, attempt: Attempt) {
        let state = self.find_intent(&key, attempt).map(|it| &mut self.intents[it]);
        if let Some(state) = state.filter(|state| state.status == Status::Queried) {
            state.status = Status::Undecided;
        }
    }

    pub fn loaded(&mut self, guard: &mut LeaseGuard, key: &Key, head: Head, out: &mut Outbox) {
        let id = self.cache.find(key).expect("a loading row stays cached");
        let row = &mut self.cache[id];
        let written = head.written;
        if head.row.is_some() && !is_collected(key) {
            self.preload.note_miss();
        }
        assert!(row.head.replace(head).is_none(), "a row was loaded twice");
        let bytes = row.bytes();
        let inherited = Vec::from_iter(row.timeline.iter().flat_map(|it| it.intents()));
        self.cache.weigh(id);
        for handle in inherited {
            let IntentState { status, firmness, .. } = self.intents[handle];
            if let (Status::Committed, Firmness::Committed(at)) = (status, firmness) {
                self.decide(handle, Decision::Commit(at), out);
            }
        }
        self.advance_row(guard, (key, id), out);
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
        let row = self.cache.find(key).expect("a busy row stays cached");
        self.advance_row(guard, (key, row), out);
    }

    #[inline]
    fn advance_row(&mut self, guard: &mut LeaseGuard, (key, row): (&Key, RowId), out: &mut Outbox) {
        let woken = self.settle(row, out);
        if !woken.is_empty() {
            self.wake(guard, key, woken, out);
        }
        if self.queues.len() > 0 {
            self.serve_closed_queue(guard, key, out);
        }
    }

    #[inline(never)]
    fn wake(&mut self, guard: &mut LeaseGuard, key: &Key, woken: Vec<Waiter>, out: &mut Outbox) {
        let mut queued = Vec::new();
        for Waiter { since, work } in woken {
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
    }

    /// Works through a row's timeline, up to its first undecided intent. Returns the waiters that
    /// were not answered on the way, to be tried against all that has settled by then.
    fn settle(&mut self, id: RowId, out: &mut Outbox) -> Vec<Waiter> {
        let (row, mut woken, mut may_have_grown) = (&mut self.cache[id], Vec::new(), false);
        let (key, intents) = (&row.key, &mut self.intents);
        let (Some(head), Some(timeline)) = (&mut row.head, &mut row.timeline) else { return woken };
        while let Some((at, slot)) =
            timeline.pop(!out.redo.is_full(), |it| intents[it].may_settle())
        {
            let waiter = match slot {
                Slot::Waiting(waiter) => waiter,
                Slot::Committed(first) => {
                    if let Some((soon, later)) = timeline.soon_to_settle() {
                        intents.prefetch_index(intents.hash(soon));
                        later.into_iter().for_each(|later| intents.prefetch(later));
                    }
                    let (recent, link) = (&mut self.recent, &mut row.before);
                    let mut step = Settling { key, head, timeline, intents, recent, link, at };
                    let certain_in = step.add_alone(first, out);
                    if certain_in.is_none() {
                        step.perform_all(first, &mut self.indexes, out);
                        may_have_grown = true;
                    }
                    out.redo.log_timestamp(at.max(head.written));
                    let entry = out.redo.index_so_far();
                    row.last_change = row.last_change.then(entry, certain_in.unwrap_or(entry));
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
                        row.last_change,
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
        if may_have_grown {
            self.cache.weigh(id);
        }
        woken
    }

    /// Asks for overdue decisions, and rejects the requests that have waited too long for them.
    pub fn check_timeouts(&mut self, guard: &mut LeaseGuard, out: &mut Outbox) {
        let now = guard.uptime;
        self.intents.shrink();
        self.contended.forget(now);
        self.indexes.sweep(now);
        // The longest wait at each row that is held up. A pile's intents come in long runs of one row's.
        let (mut held_up, mut last) = (Map::<RowId, Duration>::default(), None);
        self.intents.visit_marked(|&(attempt, row), state| {
            let waited = now - state.since;
            if waited >= QUERY_DECISION_AFTER {
                if state.status == Status::Undecided {
                    state.query_decision(&self.cache[row].key, attempt, out);
                }
                if matches!(state.place, Place::Pending | Place::Aside)
                    && last.is_none_or(|(it, longest)| it != row || longest < waited)
                {
                    let longest = held_up.entry(row).or_default();
                    *longest = waited.max(*longest);
                    last = Some((row, *longest));
                }
            }
            state.needs_sweeps()
        });
        self.note_progress(now, held_up.keys().copied());
        held_up.retain(|_, waited| *waited >= INTENT_WAIT_TIMEOUT);
        let in_doubt = Set::from_iter(held_up.into_keys().map(|row| self.cache[row].key.clone()));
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

/// A row whose timeline has reached a commit `at` some timestamp, and is to get its version there.
struct Settling<'a> {
    key: &'a Key,
    head: &'a mut Head,
    timeline: &'a mut Timeline<Waiter>,
    intents: &'a mut Intents,
    recent: &'a mut Recent,
    link: &'a mut Link,
    at: Timestamp,
}

const ONE_VERSION: &str = "a row has one version for each timestamp";

impl Settling<'_> {
    /// A short cut for the leg of a plain transfer, which makes its version alone. If the intent was one, returns the
    /// entry that makes that version [certain](LastChange).
    #[inline]
    fn add_alone(&mut self, handle: SlabHandle, out: &mut Outbox) -> Option<u64> {
        let (IntentState { intent, lock, status, logged_in, .. }, at) =
            (&self.intents[handle], self.at);
        let (&Action::Add(delta), Some(row)) = (&intent.action, &mut self.head.row) else {
            return None;
        };
        if *status != Status::Committed || !is_plain(row) || self.timeline.has_intent_by(at) {
            return None;
        }
        let certain_in = *logged_in;
        let written = mem::replace(&mut self.head.written, at);
        assert!(written < at, "{ONE_VERSION}");
        self.recent.keep_total((written, row.total), at, self.link);
        add_to_plain(row, delta);
        if !out.redo.locks.remove_as_version(*lock, (self.key, intent.prepared, delta), (at, row)) {
            let version = Version::new(self.head.clone(), delta, Some(intent.id.clone()));
            out.redo.write(&Change::Version(self.key.clone(), version));
        }
        self.timeline.settled(&Action::Add(delta));
        self.intents.discard(handle);
        Some(certain_in)
    }

    /// Performs the `first` intent and any that tie with it.
    #[inline(never)]
    fn perform_all(&mut self, first: SlabHandle, indexes: &mut Indexes, out: &mut Outbox) {
        let Self { key, at, .. } = *self;
        let (before, mut version) = (self.head.clone(), None::<Version>);
        let (mut next, mut sole_addition) = (Some(first), None);
        while let Some(handle) = next {
            let Intent { prepared, ref action, .. } = self.intents[handle].intent;
            let is_turn = !action.turns().is_empty();
            let is_addition = matches!(action, Action::Add(_));
            let (action, id, lock) = take_due(self.intents, handle, at, self.timeline);
            next = self.timeline.pop_tied(at);
            match lock {
                Some(lock) if is_addition && version.is_none() && next.is_none() => {
                    sole_addition = Some((lock, prepared));
                }
                Some(lock) => out.redo.locks.remove(lock),
                None => {}
            }
            // An earlier tenure may have settled the first turns of a sequence.
            let later = if is_turn && at <= before.written {
                reached("turn settled before");
                None
            } else {
                indexes.perform(key, self.head, action, at, Some(id))
            };
            version = match (version, later) {
                (Some(earlier), Some(later)) => Some(earlier.tied_with(later)),
                (earlier, later) => earlier.or(later),
            };
        }
        if let Some(version) = version {
            assert!(before.written < at, "{ONE_VERSION}");
            self.recent.keep(before, at, self.link);
            out.redo.version(key, version, sole_addition);
        }
    }
}

/// What a committed intent does at `at`, the id that causes it, and the lock to remove. The intent stays if it is
/// part of a sequence and has a later turn, or if its record may not be durable yet.
#[inline]
fn take_due(
    intents: &mut Intents,
    handle: SlabHandle,
    at: Timestamp,
    timeline: &mut Timeline<Waiter>,
) -> (Action, Key, Option<LockNumber>) {
    let (state, mut turn) = (&mut intents[handle], None);
    if state.status != Status::Committed {
        timeline.settled(&state.intent.action);
        timeline.settled_early += 1;
        state.place = Place::Settled;
        return (state.intent.action.clone(), state.intent.id.clone(), None);
    }
    if let (Action::InTurn(turns), Firmness::Committed(commit)) =
        (&state.intent.action, state.firmness)
    {
        let due = turns.partition_point(|turn| turn.lead.before(commit) < at);
        let taken = (turns[due].own_action(), turns[due].cause.clone());
        if let Some(next) = turns.get(due + 1) {
            timeline.resume_at(next.lead.before(commit), handle);
            return (taken.0, taken.1, None);
        }
        turn = Some(taken);
    }
    let (_, IntentState { intent, lock, .. }) = intents.remove(handle);
    timeline.settled(&intent.action);
    let (action, id) = turn.unwrap_or((intent.action, intent.id));
    (action, id, Some(lock))
}
