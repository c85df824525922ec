//! The rows' contention policy: who waits, who aborts instead, and how a debit on a busy account
//! near zero gets its answer. It only delays writes, aborts attempts and raises floors, all of which
//! are always safe. The coordinator's side of the policy is in `coordinator/contention.rs`.
//!
//! A credit is known to have committed only a round trip after its timestamp. So at every timestamp
//! a busy account holds money that no debit could yet spend, and no debit can truly be declined.
//! The row therefore takes credits in batches, with *gaps* between their timestamps:
//!
//! ```text
//!  timestamps ─▶   credits  │      closed       │ debits │ declines │ credits
//!                           ▲                   ▲        └── gap ───┘
//!              a debit may not fit         the row has drained
//! ```
//!
//! 1. A debit that may not fit closes the row's wait queue, which holds later writes back.
//! 2. Once the row has *drained*, which is when all its intents are decided, the balance is exact. A
//!    contended row hears of commits as soon as their clients could. The debits that fit are admitted.
//! 3. The others wait in the timeline, a little in the future, and the credits are admitted at once
//!    above that. The next batch is thus under way while this one is being decided.
//! 4. When the admitted debits have committed, those that wait are declined, inside the gap.

use std::{mem, time::Duration};

use tally_types::{
    Attempt, Key, Map, Patience, Rejection, Timestamp, Uptime, Vote, is_collected,
    testhooks::reached,
};

use super::{
    Rows,
    wait_queue::{Closure, is_credit},
    work::{Waiter, Work, Write, Writer},
};
use crate::{
    LeaseGuard,
    escrow::Escrow,
    outbox::Outbox,
    row::{Judgement, uses_counter},
};

/// A row with this many intents, some of them credits, will not fall idle by itself.
const BUSY_INTENTS: u32 = 6;
/// Bounds on a gap, whose length is estimated from a time that a stall can make far too long.
const MIN_GAP: Duration = Duration::from_millis(3);
const MAX_GAP: Duration = Duration::from_millis(40);

/// A write that needs its row to itself goes ahead of those that have waited up to this much longer. A retry
/// that has kept its age counts as having waited since then.
const EXCLUSIVE_HEAD_START: Duration = Duration::from_millis(50);
/// A row counts as contended for this long after a write had to wait for it.
const CONTENTION_MEMORY: Duration = Duration::from_millis(200);

/// The rows that ask to hear of implicit commits, each with when a write last waited for it. That
/// costs a message for each intent, and spares whoever waits a round of replication.
#[derive(Debug, Default)]
pub(super) struct ContendedRows(Map<Key, Uptime>);

impl ContendedRows {
    #[inline]
    pub fn contains(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn forget(&mut self, now: Uptime) {
        self.0.retain(|_, waited| now - *waited < CONTENTION_MEMORY);
        self.0.shrink_to(self.0.len() * 4);
    }
}

/// Whether a write that has to wait closes its row's queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Closing {
    /// Only if waiting for the present intents is unlikely to settle anything.
    IfBusy,
    /// No: the write is to wait in a gap.
    Never,
    /// Yes: the write has waited in vain.
    Always,
}

impl Closing {
    fn closes(self, write: &Write, escrow: &Escrow) -> bool {
        let action = &write.op.action;
        match self {
            // It needs the row to itself.
            _ if action.is_exclusive() => true,
            Self::IfBusy => !is_credit(action) && escrow.best > 0 && escrow.intents >= BUSY_INTENTS,
            Self::Never => false,
            Self::Always => true,
        }
    }
}

impl Rows {
    /// Puts a write that could not be done at `at` in its row's wait queue, or asks its attempt to
    /// abort and retry (wait-die).
    #[cold]
    pub(super) fn wait(
        &mut self,
        now: Uptime,
        mut write: Write,
        at: Timestamp,
        closing: Closing,
        out: &mut Outbox,
    ) {
        let lone = Attempt { began: at, incarnation: 0 };
        let attempt = write.writer.transaction().map_or(lone, |(_, attempt)| attempt);
        let priority = write.writer.priority();
        let age = priority.age(attempt);
        let row = self.cache.get(&write.op.key).expect("it was just judged");
        let youngest = row.timeline.as_ref().map_or(Attempt::OLDEST, |it| it.youngest);

        let mut closure = self.queues.closure(&write.op.key);
        if closure.is_none() && closing.closes(&write, row.escrow()) {
            // The cutoff must cover the attempts that have intents here already.
            let (cutoff, awaits_settling) = (age.max(youngest), row.escrow().undecided == 0);
            closure = Some(Closure { by: age, cutoff, since: now, awaits_settling });
        }

        // Behind an open queue, the write waits for the row's present intents. Behind a closed
        // queue, it may also wait for any attempt up to the cutoff.
        let youngest_blocker = closure.map_or(youngest, |closure| closure.cutoff);
        let promoted = row.timeline.as_ref().and_then(|it| it.oldest_promoted());
        // All waits go down one order, so they have no cycle: the promoted attempts from the oldest to the
        // youngest, and then the others from the youngest to the oldest.
        let may_wait = match priority.patience {
            Patience::Anyone | Patience::PromotedAlone => true,
            Patience::Promoted => promoted.is_none_or(|oldest| age < oldest),
            Patience::Older => promoted.is_none() && age >= youngest_blocker,
            Patience::Nobody => false,
        };
        if !may_wait {
            reached("attempt aborted rather than wait");
            // Rivals for a user's key or an id conflict with each other, so waiting would not help them.
            let is_rival = is_collected(&write.op.key) || write.op.action.is_exclusive();
            let is_excluded = !is_rival && (row.escrow().exclusive || promoted.is_some());
            let vote = if is_excluded { Vote::Excluded } else { Vote::Unprepared };
            return write.writer.abort_attempt(vote, out);
        }

        reached("write waits on escrow");
        write.queued_after = write.queued_after.or(row.head.as_ref().map(|head| head.written));
        self.contended.0.insert(write.op.key.clone(), now);
        if closure.is_none() {
            // Later arrivals are stamped above `at`, so the write waits only for the intents that
            // are already here.
            row.floor = at;
            row.timeline().wait(at, Waiter { since: write.since, work: Work::Queued(attempt) });
            self.waiters += 1;
        }
        if let Some(copy) = self.queues.join(attempt, write, closure) {
            copy.writer.reject(Rejection::Unavailable, out);
        }
    }

    /// Ends a write that has waited too long. If its row has committed others meanwhile, the row is crowded, and not stuck.
    #[cold]
    pub(super) fn time_out(&mut self, write: Write, out: &mut Outbox) {
        let Write { writer, op, queued_after, .. } = write;
        let written = self.cache.get(&op.key).and_then(|row| Some(row.head.as_ref()?.written));
        let has_served = queued_after.is_some() && written > queued_after;
        if !has_served || self.in_doubt.contains(&op.key) {
            return writer.reject(Rejection::Unavailable, out);
        }
        reached("write found no turn at a crowded row");
        match writer {
            Writer::Alone(_) => writer.reject(Rejection::Contended, out),
            _ => writer.abort_attempt(Vote::Crowded, out),
        }
    }

    /// Retries every write in the row's wait queue, if the queue is closed and has nothing left to
    /// wait for.
    pub(super) fn serve_closed_queue(
        &mut self,
        guard: &mut LeaseGuard,
        key: &Key,
        out: &mut Outbox,
    ) {
        let Some(closure) = self.queues.closure(key) else { return };
        let row = self.cache.get(key).expect("a row with a wait queue stays cached");
        let Escrow { intents, undecided, .. } = *row.escrow();
        let awaited = if closure.awaits_settling { intents } else { undecided };
        if awaited > 0 && !self.queues.is_closed_for_nobody(key) {
            return;
        }
        reached("closed wait queue served");
        let mut writes = self.queues.take(key);

        // A write that needs the row to itself can have it now, and otherwise needs another drain.
        let oldest = writes.iter().map(|write| write.since).min().expect("no queue is empty");
        let goes_first = |write: &mut Write| {
            let backdated = Duration::from_millis(write.writer.priority().backdated_millis.into());
            !uses_counter(&write.op.action)
                && write.since - oldest < EXCLUSIVE_HEAD_START + backdated
        };
        // But it passes no older credit whose attempt has intents, since that attempt would have to abort.
        // Sweeps in opposite directions could then abort each other for ever. Nor does it pass an older promoted one.
        let would_abort = |Write { writer, op, .. }: &Write| {
            let patience = writer.priority().patience;
            uses_counter(&op.action) && (patience == Patience::Older || patience.is_promoted())
        };
        let end = writes.iter().position(would_abort).unwrap_or(writes.len());
        for write in writes.extract_if(..end, goes_first) {
            self.retry(guard, write, Closing::Always, out);
        }
        let row = self.cache.get(key).expect("a row with a wait queue stays cached");
        if !row.escrow().exclusive && self.queues.closure(key).is_none() {
            let batch = writes.extract_if(.., |write| uses_counter(&write.op.action)).collect();
            self.serve_batch(guard, key, batch, closure.since, out);
        }
        for write in writes {
            self.retry(guard, write, Closing::Always, out);
        }
    }

    /// Serves the debits and credits that waited for a row, which was closed `since` and has drained.
    fn serve_batch(
        &mut self,
        guard: &mut LeaseGuard,
        key: &Key,
        batch: Vec<Write>,
        since: Uptime,
        out: &mut Outbox,
    ) {
        let (credits, debits): (Vec<_>, Vec<_>) =
            batch.into_iter().partition(|write| is_credit(&write.op.action));

        // Refusals go first. Once a debit is admitted, it may not be possible to refuse another
        // until the first is decided.
        let (refused, debits): (Vec<_>, Vec<_>) = debits
            .into_iter()
            .partition(|write| matches!(self.judge_now(guard, write), Judgement::Refuse(_)));
        let (mut unpaid, mut any_remote) = (Vec::new(), false);
        for write in refused.into_iter().chain(debits) {
            let judgement = self.judge_now(guard, &write);
            if judgement == Judgement::Wait {
                unpaid.push(write);
            } else {
                let is_remote = matches!(write.writer, Writer::Remote { .. });
                any_remote |= is_remote && judgement == Judgement::Admit;
                self.retry(guard, write, Closing::IfBusy, out);
            }
        }

        // One slow drain, as behind a wide transfer, says nothing about the distance between zones.
        let drained_in = guard.uptime - since;
        let drained_in = drained_in.min(mem::replace(&mut self.last_drain, drained_in));
        let gap = gap(drained_in, any_remote).filter(|_| !unpaid.is_empty());
        if let Some(gap) = gap {
            reached("gap left for declines");
            let row = self.cache.get(key).expect("it was just judged");
            row.floor = row.floor.max(guard.lease_end.min(guard.clock.latest + gap));
        }
        // Without a gap, or if one was too short for it before, a debit keeps the credits out until
        // it has its answer. But not twice in a row, or a stream of debits would starve them.
        let credits_are_due = credits.iter().any(|write| write.was_passed_over);
        for write in unpaid {
            let keeps_credits_out = !credits_are_due && (gap.is_none() || write.was_passed_over);
            let closing = if keeps_credits_out { Closing::Always } else { Closing::Never };
            self.retry(guard, Write { was_passed_over: true, ..write }, closing, out);
        }
        for write in credits {
            self.retry(guard, Write { was_passed_over: true, ..write }, Closing::IfBusy, out);
        }
    }

    fn judge_now(&mut self, guard: &LeaseGuard, write: &Write) -> Judgement {
        let row = self.cache.get(&write.op.key).expect("a row with a wait queue stays cached");
        row.judge(&write.op, guard.clock.latest, self.horizon, &self.indexes)
    }
}

/// How far ahead the debits that have just been admitted may commit, which is when their other rows
/// will stamp them. That is a trip between zones, or about a quarter of the time that the row took to
/// drain.
///
/// `None` if that is too far, as it is when a debit's coordinator must first hear its vote. A credit
/// that was decided before its timestamp had come would raise its payer's floor into the future, and
/// the longer commit wait would spread from account to account.
fn gap(drained_in: Duration, any_remote: bool) -> Option<Duration> {
    let gap = MIN_GAP.max(drained_in / 4);
    (gap <= MAX_GAP && !any_remote).then_some(gap)
}
