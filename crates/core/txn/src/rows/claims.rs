//! The rows' side of a claim, which `coordinator/claims.rs` describes.
//!
//! To the rows, a claimed id is a row that does not exist, and a claim is an exclusive intent on it. So
//! it is logged, recovered and kept above reads as any intent is, and it holds the safe time back. It
//! differs only in how it ends: it leaves a record, and not a version.

use tally_types::{Attempt, Decision, Key, Outcome, Record, Rejection, Timestamp};

use super::{Rows, last_change::LastChange};
use crate::{LeaseGuard, outbox::Outbox, timeline::ALWAYS};

impl Rows {
    /// Whether a claim on `id` has an intent, or waits to get one.
    pub fn is_claimed(&mut self, id: &Key) -> bool {
        self.cache.get(id).is_some_and(|row| row.timeline.is_some()) || self.queues.has(id)
    }

    /// Notes that `id` was found to have no record at `at`, so that no claim dates one below that.
    pub fn note_no_record(&mut self, id: &Key, at: Timestamp, out: &mut Outbox) {
        let row = self.cache.fetch(id, out);
        row.floor = row.floor.max(at);
        self.high = self.high.max(at);
    }

    /// The ids that have claims' intents.
    pub fn claimed_ids(&self) -> impl Iterator<Item = &Key> {
        let claims = self.intents.iter().filter(|(_, state)| state.intent.action.is_claim());
        claims.map(|((_, row), _)| &self.cache[*row].key)
    }

    /// As [`Self::resolve`], for a claim that has its intent.
    #[cold]
    pub(super) fn resolve_claim(
        &mut self,
        guard: &mut LeaseGuard,
        id: &Key,
        attempt: Attempt,
        decision: Decision,
        out: &mut Outbox,
    ) {
        match decision {
            Decision::Abort => self.end_claim(guard, id, attempt, None, out),
            Decision::Commit(at) => {
                self.end_claim(guard, id, attempt, Some((at, Outcome::Committed)), out);
            }
            // A recovery may still ask for the intent.
            Decision::ImplicitCommit(_) => {}
            Decision::Refuse(_) => {
                let handle = self.find_intent(id, attempt).expect("it has its intent");
                self.intents[handle].query_refusal(id, attempt, out);
            }
        }
    }

    /// Removes a claim's intent, if that is still there. If the attempt had an outcome, that becomes
    /// the id's record.
    pub fn end_claim(
        &mut self,
        guard: &mut LeaseGuard,
        id: &Key,
        attempt: Attempt,
        ending: Option<(Timestamp, Outcome)>,
        out: &mut Outbox,
    ) {
        let Some(handle) = self.find_intent(id, attempt) else { return };
        let (_, state) = self.intents.remove(handle);
        let (prepared, row) = (state.intent.prepared, self.cache.get(id));
        let row = row.expect("a row with an intent stays cached");
        row.timeline().abort(prepared, handle, &state.intent.action);
        if state.is_promoted {
            row.timeline().remove_promoted();
        }
        out.redo.locks.remove(state.lock);

        // A claim above its own outcome is a copy whose vote was not counted, as in `Self::resolve`.
        let ending = ending.map(|(at, outcome)| (state.intent.action.begins(at), outcome));
        if let Some((at, outcome)) = ending.filter(|(at, _)| *at >= prepared) {
            let memo = state.intent.action.claimed_memo().expect("it is a claim").clone();
            let record = Record { timestamp: at, attempt, outcome, memo };
            out.redo.record(id, &record, None);
            out.claimed.push((id.clone(), record));

            // Rival claims must ask again, and will then meet the record.
            for waiter in row.timeline().withdraw(ALWAYS, |_| true) {
                self.waiters -= 1;
                waiter.work.reject(Rejection::Unavailable, out);
            }
            for write in self.queues.take(id) {
                write.writer.reject(Rejection::Unavailable, out);
            }
        }
        row.last_change = LastChange::at(out.redo.index_so_far());
        self.advance(guard, id, out);
    }
}
