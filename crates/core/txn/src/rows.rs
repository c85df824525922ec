//! The participant's side of a tenure: its rows, their floors (the timestamp cache), and MVCC
//! reads. `write` adds intents to the rows, and `settle` turns intents into versions.

mod cache;
mod claims;
mod contention;
mod indexes;
mod last_change;
mod prefetch;
mod recent;
mod room;
mod scan;
mod settle;
mod stragglers;
mod wait_queue;
mod warm;
mod work;
mod write;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use tally_types::{
    Attempt, Head, Key, Overload, Rejection, Response, Row, Set, SlabHandle, SlabMap, Timestamp,
    Uptime, Vote, is_collected, testhooks::reached,
};

pub use self::indexes::{IndexClaim, Indexes};
pub use self::warm::WarmRows;
use self::{
    cache::{Cache, RowId},
    contention::ContendedRows,
    last_change::LastChange,
    recent::Recent,
    room::Room,
    settle::IntentState,
    stragglers::{Firmness, Stragglers},
    wait_queue::WaitQueues,
    warm::Preload,
    work::{Waiter, Work},
};
pub(crate) use self::{
    prefetch::RowPrefetch,
    work::{Reader, Writer},
};
use crate::{
    LeaseGuard, Reveals,
    locks::{LockList, LockLog},
    outbox::{Caller, Effect, Outbox},
    timeline::Timeline,
};

/// A request that has waited this long for intents is rejected as unavailable.
const INTENT_WAIT_TIMEOUT: Duration = Duration::from_millis(1500);
/// Requests pile up behind an intent that is in doubt. This limit applies backpressure.
const MAX_WAITERS: usize = 200_000;
/// One stuck row cannot use that up.
const MAX_WAITERS_ON_ONE_ROW: usize = 180_000;

type Intents = SlabMap<(Attempt, RowId), IntentState>;

#[derive(Debug, Default)]
pub(crate) struct Rows {
    cache: Cache,
    preload: Preload,
    recent: Recent,
    indexes: Indexes,
    /// Empty timelines, for reuse. Most rows need a timeline for a single intent, and allocating
    /// one is costly.
    #[allow(clippy::vec_box, reason = "the boxes are what is kept")]
    spare: Vec<Box<Timeline<Waiter>>>,
    intents: Intents,
    /// The range's floor, which applies to every row, in memory or not.
    floor: Timestamp,
    /// The highest floor of any row.
    high: Timestamp,
    /// See [`Tenure::take_highest_read`](crate::Tenure::take_highest_read).
    pub highest_read: Timestamp,
    /// No attempt that began at or below this gets a new intent. See [`Self::query_intent`].
    barred: Timestamp,
    /// Below this, collected rows may have lost versions, and even their heads. Any row may
    /// have had another history.
    pub horizon: Timestamp,
    /// How many requests wait in timelines.
    waiters: usize,
    queues: WaitQueues,
    contended: ContendedRows,
    stragglers: Stragglers,
    /// How long the last closed wait queue took to drain.
    last_drain: Duration,
    /// Scans that wait for younger attempts: since when, at which row, and at which timestamp.
    scans_behind_younger: VecDeque<(Uptime, Key, Timestamp)>,
    /// Rows that may have intents to settle, for which the redo had no room.
    deferred: BTreeSet<Key>,
    /// The inherited intents that have yet to ask for their decisions, oldest first.
    inherited: VecDeque<(Attempt, RowId)>,
    /// The rows that were stuck at the last sweep: each had an intent that was long undecided.
    in_doubt: Set<Key>,
    room: Room,
}

impl Rows {
    pub fn new(floor: Timestamp, locks: &LockList, now: Uptime, out: &mut Outbox) -> Self {
        let room = Room::holding(locks.intents().len());
        let mut rows = Self { floor, high: floor, barred: floor, room, ..Self::default() };
        // Ask for the oldest decisions first, since a row can settle only from the front.
        let mut inherited =
            Vec::from_iter(locks.intents().map(|it @ (.., intent)| (intent.prepared, it)));
        inherited.sort_by_key(|(prepared, _)| *prepared);
        rows.intents.reserve(inherited.len());
        for (_, (attempt, key, lock, intent)) in inherited {
            reached("intent inherited");
            let row = rows.cache.find(key).unwrap_or_else(|| rows.cache.start_loading(key, out));
            assert!(
                rows.intents.find(&(*attempt, row)).is_none(),
                "{attempt:?} prepared a row twice"
            );
            let state = IntentState::inherited(intent.clone(), *lock, now);
            rows.inherited.push_back((*attempt, row));
            let handle = rows.intents.insert((*attempt, row), state);
            rows.cache[row].timeline().add_intent(
                intent.prepared,
                *attempt,
                handle,
                &intent.action,
            );
        }
        rows.query_inherited(out);
        rows
    }

    pub fn floor(&self) -> Timestamp {
        self.floor
    }

    pub fn intents(&self) -> usize {
        self.intents.len()
    }

    pub fn high(&self) -> Timestamp {
        self.high
    }

    /// Writes every current intent to `log`.
    pub fn checkpoint(&mut self, log: &mut LockLog) {
        self.intents.for_each_mut(|(attempt, row), state| {
            state.lock = log.add_intent(*attempt, &self.cache[*row].key, &state.intent);
        });
    }

    pub fn is_contended(&self, key: &Key) -> bool {
        self.contended.contains(key)
    }

    pub fn cached(&self) -> usize {
        self.cache.len()
    }

    #[inline]
    fn find_intent(&self, key: &Key, attempt: Attempt) -> Option<SlabHandle> {
        self.intents.find(&(attempt, self.cache.find(key)?))
    }

    /// Starts loading a row that will soon be wanted.
    pub fn load(&mut self, key: &Key, out: &mut Outbox) {
        self.cache.fetch(key, out);
    }

    /// Has the row judge its next writes above `floor`.
    pub fn raise_floor(&mut self, key: &Key, floor: Timestamp, out: &mut Outbox) {
        let row = self.cache.fetch(key, out);
        row.floor = row.floor.max(floor);
    }

    /// Whether the row has a newer version than `written`, which was the engine's newest when the
    /// engine was asked. No row may have been evicted since.
    pub fn written_since(&mut self, key: &Key, written: Timestamp) -> bool {
        let head = self.cache.get(key).and_then(|row| row.head.as_ref());
        head.is_some_and(|head| head.written > written)
    }

    /// Reads a row at `at`, which the clock's `latest` has reached, or with `None` at the present.
    /// Raises the row's floor, and waits for the undecided intents at or below the timestamp.
    pub fn read(
        &mut self,
        guard: &LeaseGuard,
        key: &Key,
        at: Option<Timestamp>,
        reader: Reader,
        out: &mut Outbox,
    ) {
        let row = self.cache.fetch(key, out);
        // A faster clock may have stamped the head. Reading just above it saves asking the engine.
        let written = row.head.as_ref().map_or(Timestamp::ZERO, |head| head.written);
        let at = at.unwrap_or(guard.clock.latest.max(written.min(guard.lease_end)));
        row.floor = row.floor.max(at);
        self.high = self.high.max(at);
        self.highest_read = self.highest_read.max(at);
        if is_collected(key) {
            // A transaction may commit on the strength of this read.
            row.last_change = LastChange::at(row.last_change.logged_in().max(out.redo.fence(at)));
        }
        match &row.head {
            Some(head) if !row.timeline.as_ref().is_some_and(|timeline| timeline.blocks(at)) => {
                let mut index = None;
                if head.needs_index(at) && head.written <= at {
                    self.indexes.want(key, head, guard.uptime, out);
                    index = self.indexes.get(key, head);
                }
                let head = self.recent.find(head, row.before, at);
                out.effects.push(reader.answer(
                    key,
                    at,
                    (head.as_deref(), index),
                    row.last_change,
                    self.horizon,
                ));
            }
            _ if row.is_full() => {
                out.reject(reader.caller, Rejection::Overloaded(Overload::CrowdedAccount))
            }
            _ if self.waiters >= max_waiting_readers(key, row.head.as_ref()) => {
                out.reject(reader.caller, Rejection::Overloaded(Overload::RangeWaiters))
            }
            _ => {
                self.waiters += 1;
                self.stragglers.note_waiting_read(key, row, guard.uptime);
                let waiter = Waiter { since: guard.uptime, work: Work::Read(reader) };
                row.timeline_from(&mut self.spare).wait(at, waiter);
            }
        }
    }

    /// Tells a recovery whether the row has the attempt's intent, and keeps that answer true.
    ///
    /// The attempt's first coordinator may still be counting votes, so no late prepare may give it
    /// a vote that the recovery did not see. This tenure therefore bars the attempt, and all older
    /// attempts. The timestamp goes into the log, and each later tenure begins by barring
    /// everything up to the log's highest timestamp.
    pub fn query_intent(&mut self, caller: Caller, key: &Key, attempt: Attempt, out: &mut Outbox) {
        self.bar(attempt, out);
        let mut vote = Vote::Unprepared;
        if let Some(handle) = self.find_intent(key, attempt) {
            let state = &mut self.intents[handle];
            if state.firmness == Firmness::Revocable {
                state.firmness = Firmness::Firm;
            }
            vote = Vote::Prepared(state.intent.prepared);
        }
        out.once_durable(Effect::Reply(caller, Ok(Response::Vote(vote)), Reveals::NOTHING));
    }

    fn bar(&mut self, attempt: Attempt, out: &mut Outbox) {
        self.barred = self.barred.max(attempt.began);
        out.redo.log_timestamp(attempt.began);
    }

    /// Raises the range's floor, and returns the timestamp up to which all rows have settled.
    pub fn close(&mut self, floor: Timestamp) -> Timestamp {
        self.floor = self.floor.max(floor);
        self.high = self.high.max(floor);
        self.recent.forget(floor);
        // An intent that needs no sweeps waits behind one that does, unless the redo had no room for it.
        let deferred = self.deferred.iter().filter_map(|key| self.cache.find(key));
        let firsts = deferred.filter_map(|row| self.cache[row].timeline.as_ref()?.first_intent());
        let mut settled = firsts.map(Timestamp::previous).fold(floor, Timestamp::min);
        self.intents.visit_marked(|_, state| {
            settled = settled.min(state.intent.prepared.previous());
            state.needs_sweeps()
        });
        settled
    }

    pub fn evict(&mut self, count: usize, written: u64) {
        if self.cache.evict(count, self.floor, written) {
            self.preload.note_eviction();
        }
    }

    /// Redirects every waiter, and returns the highest floor that is not in the log.
    pub fn end(self, out: &mut Outbox) -> Timestamp {
        for waiter in self.cache.into_waiters() {
            waiter.work.redirect(out);
        }
        for write in self.queues.into_writes().chain(self.indexes.into_writes()) {
            write.writer.redirect(out);
        }
        self.high
    }
}

/// Each read that waits will get a copy of the row, so fewer may wait if the row can be large.
fn max_waiting_readers(key: &Key, head: Option<&Head>) -> usize {
    let bytes = head.and_then(|head| head.row.as_ref()).map_or(0, Row::bytes);
    if is_collected(key) || bytes > 1024 { MAX_WAITERS / 64 } else { MAX_WAITERS }
}

#[cfg(test)]
mod tests {
    use tally_types::ProtocolRequest::QueryDecision;
    use tally_types::{Action, Request};

    use super::*;
    use crate::{Locks, locks::Intent, redo::RedoBuilder};

    #[test]
    fn intents_are_inherited_oldest_first() {
        let (mut locks, mut log) = (Locks::default(), LockLog::default());
        for prepared in (1..=100).rev().map(Timestamp) {
            let intent = Intent { id: Key::new(b"id"), prepared, action: Action::Add(1) };
            log.add_intent(Attempt { began: prepared, incarnation: 0 }, &Key::new(b"hot"), &intent);
        }
        locks.extend(0, log.segment());
        let mut out = Outbox::new(RedoBuilder::new(1, &locks.list()));
        Rows::new(Timestamp::ZERO, &locks.list(), Uptime::ZERO, &mut out);
        let asked = out.effects.iter().filter_map(|(_, effect)| match effect {
            Effect::Ask(_, Request::Protocol(QueryDecision { attempt, .. })) => {
                Some(attempt.began.0)
            }
            _ => None,
        });
        assert!(asked.eq(1..=100));
    }
}
