//! The coordinator's contention policy: which row a retry prepares first, and when to stop
//! retrying. Any choice here is safe, since an attempt with no outcome may always abort.

use std::time::Duration;

use tally_types::{Attempt, Key, Overload, Rejection};

use crate::outbox::VoteId;

/// How many prepares an id may waste on attempts that abort rather than wait.
const MAX_WASTED_PREPARES: usize = 32;
/// An id may retry this often, however many rows its transaction has.
const MIN_RETRIES: usize = 2;
/// An id does not retry after this long. Its caller must hear something before it gives up.
const RETRY_TIMEOUT: Duration = Duration::from_millis(1200);

/// What an id's aborted attempts have shown about where it meets contention.
#[derive(Debug, Default)]
pub(super) struct Contention {
    /// The operation that the next attempt prepares first, and alone.
    pub first_op: Option<u32>,
    /// The last attempt that aborted rather than wait.
    last_aborted: Option<Attempt>,
    /// How many attempts have done so.
    aborts: usize,
}

impl Contention {
    /// Notes that an attempt on `rows` aborts rather than wait for the vote `blocked`. The next
    /// attempt usually prepares the blocked row first.
    pub fn note_abort(&mut self, blocked: &VoteId, rows: &[Key]) {
        if !self.keeps_first_op(blocked, rows) {
            self.first_op = Some(blocked.op);
        }
        self.last_aborted = Some(blocked.attempt);
        self.aborts += 1;
    }

    /// Two transactions that each begin with the row that the other needs could swap rows for ever,
    /// in a livelock. So half the time a transaction keeps its first row, if that has the lower
    /// key. Both then begin with the same row, and queue there.
    fn keeps_first_op(&self, blocked: &VoteId, rows: &[Key]) -> bool {
        let Some(first_op) = self.first_op else { return false };
        // The parity of the timestamp's bits serves as a coin, since this crate has no randomness.
        let is_heads = blocked.attempt.began.0.count_ones().is_multiple_of(2);
        is_heads && rows.get(first_op as usize) < Some(&blocked.row)
    }

    /// Why to stop retrying a transaction of `row_count` rows whose caller has `waited`, if it is
    /// time to. The client's back-off then reduces the contention.
    pub fn gives_up(&self, row_count: usize, waited: Duration) -> Option<Rejection> {
        if waited >= RETRY_TIMEOUT {
            return Some(Rejection::Overloaded(Overload::CrowdedAccount));
        }
        let max_aborts = (MAX_WASTED_PREPARES / row_count).max(MIN_RETRIES);
        (self.aborts > max_aborts).then_some(Rejection::Unavailable)
    }

    /// Takes a refusal that came after its attempt had ended. Returns whether the refusal should
    /// steer the retry, as only the first refusal of the last aborted attempt does.
    pub fn take_late_refusal(&mut self, attempt: Attempt) -> bool {
        self.last_aborted.take_if(|aborted| *aborted == attempt).is_some()
    }
}
