//! Preparing a write: admitting it as an intent, refusing it, or making it wait. The rule that
//! prevents deadlocks (wait-die) is in `Rows::wait`.

use tally_storage::Change;
use tally_types::{
    Attempt, Key, Op, Overload, Rejection, Timestamp, Uptime, Vote,
    testhooks::{Bug, planted, reached},
};

use super::{
    INTENT_WAIT_TIMEOUT, IntentState, MAX_INTENTS, MAX_WAITERS, Rows,
    work::{Waiter, Work, Write, Writer},
};
use crate::{
    LeaseGuard,
    locks::Intent,
    outbox::Outbox,
    row::{Judgement, perform, uses_counter},
};

/// One try at a write.
#[derive(Clone, Copy)]
struct Try {
    /// When the write arrived.
    since: Uptime,
    /// Set if the write has waited before. If it must wait again, it closes the row's wait queue to
    /// attempts younger than this.
    closes: Option<Attempt>,
}

impl Rows {
    /// Prepares an operation, or does a lone write.
    pub fn write(&mut self, guard: &mut LeaseGuard, writer: Writer, op: &Op, out: &mut Outbox) {
        if self.intents.len() >= MAX_INTENTS {
            return writer.reject(Rejection::Overloaded(Overload::RangeIntents), out);
        }
        if self.waiters + self.queues.len() >= MAX_WAITERS {
            return writer.reject(Rejection::Overloaded(Overload::RangeWaiters), out);
        }
        if out.redo.is_full() {
            return writer.reject(Rejection::Overloaded(Overload::RangeLog), out);
        }
        self.attempt(guard, writer, op, Try { since: guard.uptime, closes: None }, out);
    }

    /// Tries a write that has waited. See [`Try`] for `closes`.
    pub(super) fn retry(
        &mut self,
        guard: &mut LeaseGuard,
        Write { writer, op, since }: Write,
        closes: Option<Attempt>,
        out: &mut Outbox,
    ) {
        if guard.uptime - since >= INTENT_WAIT_TIMEOUT {
            // The write's attempt may be long over. Admitted one by one, such writes would each
            // block the row for nothing.
            writer.reject(Rejection::Unavailable, out);
        } else if out.redo.is_full() {
            writer.reject(Rejection::Overloaded(Overload::RangeLog), out);
        } else {
            self.attempt(guard, writer, &op, Try { since, closes }, out);
        }
    }

    fn attempt(
        &mut self,
        guard: &mut LeaseGuard,
        writer: Writer,
        op: &Op,
        this: Try,
        out: &mut Outbox,
    ) {
        let attempt = writer.transaction().map(|(_, attempt)| attempt);
        if let Writer::Remote { attempt, .. } = writer {
            if let Some(at) = self.prepared(&op.key, attempt) {
                reached("prepare repeated");
                return writer.vote(Vote::Prepared(at), out);
            }
            if attempt.began <= self.barred && !planted(Bug::UnbarredRecovery) {
                reached("prepare barred");
                return writer.vote(Vote::Barred(self.barred), out);
            }
        }
        let waiting = |writer| Write { writer, op: op.clone(), since: this.since };
        let row = self.cache.fetch(&op.key, out);
        let Some(written) = row.head.as_ref().map(|head| head.written) else {
            let work = Work::Load(Box::new(waiting(writer)));
            self.waiters += 1;
            return row.timeline().wait(Timestamp::ZERO, Waiter { since: this.since, work });
        };

        // Keep the coordinator's timestamp if the floor allows. It is the lowest that will do, and
        // so makes the shortest commit wait.
        let floor = self.floor.max(row.floor).max(written);
        let offered = attempt.map(|attempt| attempt.began).filter(|offered| *offered > floor);
        let at = offered.unwrap_or_else(|| guard.timestamps.stamp(guard.clock.latest, floor));
        let judgement = row.judge(op, at, self.horizon);
        let head = row.head.as_mut().expect("it is loaded");
        let may_pass = |attempt| self.queues.cutoff(&op.key).is_none_or(|cutoff| attempt <= cutoff);
        match (judgement, writer.transaction()) {
            (Judgement::Admit, Some((id, attempt))) if may_pass(attempt) => {
                // The write may be spending a reservation that has lapsed. Raise the floor past the
                // lapse, so that nobody can release that reservation any more.
                row.floor = row.floor.max(head.changed_by(at));
                let intent = Intent { id: id.clone(), prepared: at, action: op.action.clone() };
                let lock = out.redo.locks.add_intent(attempt, &op.key, &intent);
                let state = IntentState::new(intent, lock, guard.uptime);
                let handle = self.intents.insert((attempt, op.key.clone()), state);
                let spare = || self.spare.pop().unwrap_or_default();
                row.timeline.get_or_insert_with(spare).add_intent(at, attempt, handle, &op.action);
                writer.answer(at, None, out);
            }
            (Judgement::Admit, None) => {
                self.recent.keep(head.clone(), at, &mut row.before);
                let version = perform(head, op.action.clone(), at, None);
                let version = version.expect("a lone write is a put or a delete");
                out.redo.write(&Change::Version(op.key.clone(), version));
                row.changed_in = out.redo.index_so_far();
                writer.answer(at, None, out);
            }
            (Judgement::Refuse(why), _) => {
                row.floor = at;
                writer.answer(at, Some(why), out);
            }
            _ => self.wait(guard.uptime, waiting(writer), at, this.closes, out),
        }
    }

    /// Puts a write that could not be done at `at` in its row's wait queue, or asks its attempt to
    /// abort and retry (wait-die).
    #[cold]
    fn wait(
        &mut self,
        now: Uptime,
        write: Write,
        at: Timestamp,
        closes: Option<Attempt>,
        out: &mut Outbox,
    ) {
        let Write { writer, op, since } = &write;
        let lone = Attempt { began: at, incarnation: 0 };
        let age = writer.transaction().map_or(lone, |(_, attempt)| attempt);
        let row = self.cache.get(&op.key).expect("it was just judged");
        let youngest = row.timeline.as_ref().map_or(Attempt::OLDEST, |it| it.youngest);

        // A write that needs the row to itself closes the queue at once. Others close it only after
        // they have waited in vain.
        let closes = closes.or(op.action.is_exclusive().then_some(age));
        let cutoff = match (self.queues.cutoff(&op.key), closes) {
            (Some(already_closed), _) => Some(already_closed),
            // The cutoff must cover the attempts that have intents here already.
            (None, Some(closes)) => Some(closes.max(youngest)),
            (None, None) => None,
        };

        // Behind an open queue, the write waits for the row's present intents. Behind a closed
        // queue, it may also wait for any attempt up to the cutoff.
        let youngest_blocker = cutoff.unwrap_or(youngest);
        // In every cycle of waits, some attempt waits for a younger one. Forbid that wait, and
        // there is no deadlock.
        let may_deadlock = age < youngest_blocker;
        // A transfer that waited here, even for older attempts, would block its other accounts, and
        // through their waiters yet more accounts.
        let may_form_convoy = uses_counter(&op.action);
        // Neither can happen unless the attempt has intents elsewhere. A row cannot know that of a
        // remote coordinator, so it asks for an abort once, and lets a repeated prepare wait.
        if (may_deadlock || may_form_convoy) && writer.may_have_intents() {
            let is_first_time = self.queues.note_abort(&op.key, age, now);
            if is_first_time {
                reached("attempt aborted rather than wait");
                return write.writer.abort_attempt(out);
            }
        }

        reached("write waits on escrow");
        if cutoff.is_none() {
            // Later arrivals are stamped above `at`, so the write waits only for the intents that
            // are already here.
            row.floor = at;
            row.timeline().wait(at, Waiter { since: *since, work: Work::Queued(age) });
            self.waiters += 1;
        }
        if let Some(copy) = self.queues.join(age, write, cutoff) {
            copy.writer.reject(Rejection::Unavailable, out);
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
        let Some(cutoff) = self.queues.cutoff(key) else { return };
        let row = self.cache.get(key).expect("a row with a wait queue stays cached");
        if row.escrow().intents > 0 && !self.queues.is_closed_for_nobody(key) {
            return;
        }
        reached("closed wait queue served");
        let mut writes = self.queues.take(key);
        // Refusals go first. Once a credit is admitted, it may not be possible to refuse a debit
        // until that credit is decided.
        writes.sort_by_cached_key(|(_, write)| {
            !matches!(row.judge(&write.op, guard.clock.latest, self.horizon), Judgement::Refuse(_))
        });
        for (age, write) in writes {
            self.retry(guard, write, (age <= cutoff).then_some(cutoff), out);
        }
    }
}
