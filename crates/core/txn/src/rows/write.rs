//! Preparing a write: admitting it as an intent, refusing it, or leaving it to `contention`.

use tally_storage::Change;
use tally_types::{
    Op, Overload, Rejection, ShortHash, Timestamp, Uptime, Vote,
    testhooks::{Bug, planted, reached},
};

use super::{
    INTENT_WAIT_TIMEOUT, IntentState, MAX_WAITERS, Rows,
    contention::Closing,
    last_change::LastChange,
    recent::Link,
    stragglers::Firmness,
    wait_queue::is_credit,
    work::{Waiter, Work, Write, Writer},
};
use crate::{
    LeaseGuard,
    locks::Intent,
    outbox::Outbox,
    row::{Judgement, is_blind, measure},
};

/// One try at a write.
#[derive(Clone, Copy)]
struct Try {
    /// When the write arrived.
    since: Uptime,
    was_passed_over: bool,
    queued_after: Option<Timestamp>,
    closing: Closing,
}

impl Rows {
    /// Prepares an operation, or does a lone write.
    pub fn write(&mut self, guard: &mut LeaseGuard, writer: Writer, op: &Op, out: &mut Outbox) {
        if !self.has_room_for_intent(&op.key, out.redo.locks.current_bytes()) {
            reached(if is_credit(&op.action) {
                "no room for a credit"
            } else {
                "no room for a debit"
            });
            return writer.reject(Rejection::Overloaded(Overload::RangeIntents), out);
        }
        if self.waiters + self.queues.len() >= MAX_WAITERS {
            return writer.reject(Rejection::Overloaded(Overload::RangeWaiters), out);
        }
        if out.redo.is_full() {
            return writer.reject(Rejection::Overloaded(Overload::RangeLog), out);
        }
        let (since, closing) = (guard.uptime, Closing::IfBusy);
        let first = Try { since, was_passed_over: false, queued_after: None, closing };
        self.attempt(guard, writer, op, first, out);
    }

    /// Tries a write that has waited.
    pub(super) fn retry(
        &mut self,
        guard: &mut LeaseGuard,
        write: Write,
        closing: Closing,
        out: &mut Outbox,
    ) {
        if guard.uptime - write.since >= INTENT_WAIT_TIMEOUT {
            // The write's attempt may be long over. Admitted one by one, such writes would each
            // block the row for nothing.
            self.time_out(write, out);
        } else if out.redo.is_full() {
            write.writer.reject(Rejection::Overloaded(Overload::RangeLog), out);
        } else {
            let Write { writer, op, since, was_passed_over, queued_after } = write;
            let again = Try { since, was_passed_over, queued_after, closing };
            self.attempt(guard, writer, &op, again, out);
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
        let found = self.cache.find(&op.key);
        if let Writer::Remote { attempt, .. } = writer {
            if let Some(handle) = found.and_then(|row| self.intents.find(&(attempt, row))) {
                reached("prepare repeated");
                return writer.prepared(
                    &self.intents[handle],
                    self.contended.contains(&op.key),
                    out,
                );
            }
            if attempt.began <= self.barred && !planted(Bug::UnbarredRecovery) {
                reached("prepare barred");
                return writer.vote(Vote::Barred(self.barred), out);
            }
        }
        let waiting = |writer| Write {
            writer,
            op: op.clone(),
            since: this.since,
            was_passed_over: this.was_passed_over,
            queued_after: this.queued_after,
        };
        let row_id = found.unwrap_or_else(|| self.cache.start_loading(&op.key, out));
        let row = &mut self.cache[row_id];
        // A credit to a loaded row seldom waits, so the row's waiting readers do not keep it out.
        if row.is_full() && !(row.head.is_some() && is_credit(&op.action)) {
            return writer.reject(Rejection::Overloaded(Overload::CrowdedAccount), out);
        }
        if row.before == Link::LACKS_VALUE && !is_blind(op) {
            let problem = "ops: a user's key can only be checked, put or deleted";
            return writer.reject(Rejection::Invalid(problem.into()), out);
        }
        let Some(written) = row.head.as_ref().map(|head| head.written) else {
            let work = Work::Load(Box::new(waiting(writer)));
            self.waiters += 1;
            let timeline = row.timeline_from(&mut self.spare);
            return timeline.wait(Timestamp::ZERO, Waiter { since: this.since, work });
        };

        // Keep the coordinator's timestamp if the floor allows. It is the lowest that will do, and
        // so makes the shortest commit wait.
        let floor = self.floor.max(row.floor).max(written);
        let offered = attempt.map(|attempt| attempt.began).filter(|offered| *offered > floor);
        let at = offered.unwrap_or_else(|| guard.timestamps.stamp(guard.clock.latest, floor));
        let judgement = row.judge(op, at, self.horizon, &self.indexes);
        let head = row.head.as_mut().expect("it is loaded");
        self.indexes.want_for(op, head, guard.uptime, out);
        let (priority, closure) = (writer.priority(), self.queues.closure(&op.key));
        let may_pass = |attempt| {
            // Those in a closed queue were let in to wait for its cutoff, and not for a promoted attempt.
            closure.is_none_or(|it| {
                !priority.patience.is_promoted()
                    && it.lets_pass(priority.age(attempt), priority.patience, &op.action)
            })
        };
        match (judgement, writer.transaction()) {
            (Judgement::Admit, _) if !writer.fits(out.intake) => {
                reached("write not taken in");
                writer.reject(out.intake.refusal(), out);
            }
            (Judgement::Admit, Some((id, attempt))) if may_pass(attempt) => {
                // The write may be spending a reservation that has lapsed. Raise the floor past the
                // lapse, so that nobody can release that reservation any more.
                row.floor = row.floor.max(head.changed_by(at));
                let mut action = op.action.clone();
                if action.is_sweep() {
                    measure(&mut action, at, head, self.indexes.known(&op.key, head));
                }
                let name = (attempt, row_id);
                let handle = self.intents.insert_with(ShortHash::of(&name), || {
                    let intent = Intent { id: id.clone(), prepared: at, action };
                    let lock = out.redo.locks.add_intent(attempt, &op.key, &intent);
                    (name, IntentState::new(intent, lock, guard.uptime, out.redo.index_so_far()))
                });
                let (state, timeline) =
                    (&mut self.intents[handle], row.timeline_from(&mut self.spare));
                let is_contended = self.contended.contains(&op.key);
                if let Writer::Remote { is_distant: true, .. } = writer
                    && self.stragglers.may_revoke(op, priority)
                    && !is_contended
                {
                    state.firmness = Firmness::Revocable;
                }
                if priority.patience.is_promoted() {
                    state.is_promoted = true;
                    timeline.add_promoted(priority.age(attempt));
                }
                timeline.add_intent(at, priority.age(attempt), handle, &op.action);
                writer.prepared(state, is_contended, out);
            }
            (Judgement::Admit, None) => {
                self.recent.keep(head.clone(), at, &mut row.before);
                let version = self.indexes.perform(&op.key, head, op.action.clone(), at, None);
                let version = version.expect("a lone write is a put or a delete");
                out.redo.write(&Change::Version(op.key.clone(), version));
                row.last_change = LastChange::at(out.redo.index_so_far());
                self.cache.weigh(row_id);
                writer.answer(at, None, out);
            }
            (Judgement::Refuse(why), _) => {
                row.floor = at;
                writer.answer(at, Some(why), out);
            }
            (Judgement::NeedsIndex, _) => {
                self.waiters += 1;
                self.indexes.wait(waiting(writer), head, guard.uptime, out);
            }
            (Judgement::NeedsSearch, _) => {
                self.waiters += 1;
                self.indexes.search(waiting(writer), head, out);
            }
            _ => self.wait(guard.uptime, waiting(writer), at, this.closing, out),
        }
    }
}
