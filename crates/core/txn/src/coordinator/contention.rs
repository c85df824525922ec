//! The coordinator's contention policy: which row an attempt prepares first, where it may wait, and
//! when to stop retrying. The commit protocol is right whatever is chosen here, since an attempt
//! with no outcome may always abort. The rows' side of the policy is in `rows/contention.rs`.

use std::time::Duration;

use tally_types::{
    Action, Attempt, Expect, Op, Overload, Patience, Priority, Rejection, Timestamp, Transaction,
};

use crate::{bounds::Bounds, outbox::VoteId, row::uses_counter};

/// How many prepares an id may waste on attempts that abort rather than wait.
const MAX_WASTED_PREPARES: usize = 32;
/// An id may retry this often, however many rows its transaction has.
const MIN_RETRIES: usize = 2;
/// This many exclusions do not count as such retries. Each is followed by a wait, and an id that gives up loses its age.
const MAX_FREE_EXCLUSIONS: u8 = 16;
/// An id does not retry after this long. Its caller must hear something before it gives up.
const RETRY_TIMEOUT: Duration = Duration::from_millis(1200);
/// How often an id may begin again because its attempt was barred, or passed a deadline.
const MAX_RESTAMPS: u8 = 12;
/// The furthest that a sweep is stamped ahead of the clock. Its accounts' other commits wait for that timestamp too.
const MAX_AHEAD: Duration = Duration::from_secs(1);
/// A transaction with more operations than this might never find all its rows free at once. Its
/// credits wait, rather than abort the attempt.
const MAX_NARROW_OPS: usize = 8;

/// How one attempt goes about its rows.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Plan {
    /// The operation that is prepared first, and alone.
    pub first_op: Option<u32>,
    /// Whether the attempt will most likely be declined, and must have no staging record.
    pub is_doomed: bool,
    /// Whether the attempt only waits for its turn at that operation's row, with a check that changes nothing, and then
    /// aborts. A sweep cannot prepare a later row first, so this is its way to wait there with no intent.
    pub is_probe: bool,
    /// See [`Patience::Promoted`].
    is_promoted: bool,
    /// See [`Priority::backdated_millis`].
    backdated_millis: u16,
}

impl Plan {
    /// That of an id which has met no contention, for the coordinator of `span`.
    #[inline]
    pub fn usual(transaction: &Transaction, span: &Bounds) -> Self {
        let first = &transaction.ops[0];
        let leads =
            span.contains_key(&first.key) || is_precondition(first) || transaction.is_sweep();
        Self { first_op: leads.then_some(0), ..Self::default() }
    }

    /// What the row of the operation `number` is told. `is_alone` says that no other row has been
    /// asked yet.
    pub fn priority(self, ops: &[Op], number: u32, is_alone: bool) -> Priority {
        let action = &ops[number as usize].action;
        let patience = if self.is_promoted {
            if is_alone { Patience::PromotedAlone } else { Patience::Promoted }
        } else if is_alone {
            // The attempt has no intents yet, so nobody waits for it.
            Patience::Anyone
        } else if !uses_counter(action)
            || is_wide(ops) && action.delta() > 0
            || ops[0].action.is_sweep()
        {
            Patience::Older
        } else {
            // A transfer that waited here would block its other accounts, and through their
            // waiters yet more accounts: a convoy.
            Patience::Nobody
        };
        Priority { patience, backdated_millis: self.backdated_millis }
    }
}

/// What an id's aborted attempts have shown about where it meets contention.
#[derive(Debug, Default)]
pub(super) struct Contention {
    /// The operation that the next attempt prepares first, if not the usual one.
    first_op: Option<u32>,
    /// When the first attempt began that aborted rather than wait.
    since: Option<Timestamp>,
    /// The last attempt that did so.
    last_aborted: Option<Attempt>,
    /// How many attempts have done so.
    aborts: u32,
    /// How many of those were [excluded](tally_types::Vote::Excluded).
    exclusions: u8,
    /// The operation that was excluded last, until its row has been [probed](Plan::is_probe).
    excluded_op: Option<u32>,
    /// When it joined a queue that it left through no fault of its own, since the last attempt that aborted rather than wait.
    queued_since: Option<Timestamp>,
    /// How many attempts were barred, or passed a deadline.
    restamps: u8,
    /// How far ahead of the clock the attempt after such a one is stamped.
    ahead: Duration,
    /// See [`Plan::is_doomed`].
    pub is_doomed: bool,
}

impl Contention {
    /// Plans an attempt that begins at `began`, for the coordinator of `span`.
    pub fn plan(&self, transaction: &Transaction, began: Timestamp, span: &Bounds) -> Plan {
        let ops = &transaction.ops;
        // A sweep's other rows cannot be asked until its first has measured the amount.
        let contended =
            self.first_op.filter(|op| (*op as usize) < ops.len() && !transaction.is_sweep());
        // An attempt is promoted once no order of its rows can help, and a sweep has only one order.
        let is_promoted = self.exclusions > u8::from(!transaction.is_sweep());
        let probed = self.excluded_op.filter(|op| {
            transaction.is_sweep() && self.exclusions > 1 && (*op as usize) < ops.len()
        });
        let first_op = probed.or(contended).or(Plan::usual(transaction, span).first_op);
        // A transfer keeps its age, or it could be turned away for ever. An attempt that may wait
        // with intents does not, since it is the younger that may wait, unless it is promoted.
        let since = self.since.filter(|_| is_promoted || never_waits_with_intents(ops));
        let since = since.or(self.queued_since).unwrap_or(began);
        // An attempt that is stamped ahead is as old as if it were not, or it could close no queue until then.
        let since = since.min(began - self.ahead);
        let backdated_millis = u16::try_from((began - since).as_millis()).unwrap_or(u16::MAX);
        let (is_doomed, is_probe) = (self.is_doomed, probed.is_some());
        Plan { first_op, is_doomed, is_probe, is_promoted, backdated_millis }
    }

    /// Notes that an attempt on `ops` aborts rather than wait for the vote `blocked`. The next
    /// attempt usually prepares the blocked row first.
    pub fn note_abort(&mut self, blocked: &VoteId, ops: &[Op]) {
        if !self.keeps_first_op(blocked, ops) {
            self.first_op = Some(blocked.op);
        }
        let began = self.queued_since.take().unwrap_or(blocked.attempt.began);
        self.since.get_or_insert(began);
        self.last_aborted = Some(blocked.attempt);
        self.aborts += 1;
    }

    /// Notes that the abort which follows is because the operation `op` was excluded.
    pub fn note_exclusion(&mut self, op: u32) {
        (self.exclusions, self.excluded_op) = (self.exclusions.saturating_add(1), Some(op));
    }

    pub fn note_probed(&mut self) {
        self.excluded_op = None;
    }

    /// Notes that a range has barred `attempt`. The next keeps its age, and so its place in its first row's queue. At the
    /// back it would wait as long again, and could be barred each time.
    pub fn note_bar(&mut self, attempt: Attempt) {
        self.queued_since.get_or_insert(attempt.began);
    }

    /// Notes that the client first `sent` the transaction then. Earlier copies may have queued under other tenures, so it
    /// keeps its age as after a bar. It could otherwise lose its place whenever its coordinator's lease moves.
    pub fn note_earlier_copy(&mut self, sent: Timestamp) {
        self.queued_since = Some(self.queued_since.map_or(sent, |since| since.min(sent)));
    }

    /// Notes that a reservation lapsed between a sweep's measuring and its last vote, which was stamped this `late` after
    /// the attempt began. A busy row votes its own present, so where reservations keep lapsing, every attempt would end
    /// so. From the second on, the next is therefore stamped far enough ahead for all its rows to keep that timestamp.
    pub fn note_late_sweep(&mut self, late: Duration) {
        if self.restamps > 0 {
            self.ahead = MAX_AHEAD.min((self.ahead + late) * 3 / 2);
        }
    }

    pub fn ahead(&self) -> Duration {
        self.ahead
    }

    /// Notes that an attempt was barred, or passed a deadline. Returns why to stop retrying, if it is time to.
    pub fn note_restamp(&mut self) -> Option<Rejection> {
        self.restamps = self.restamps.saturating_add(1);
        (self.restamps > MAX_RESTAMPS).then_some(Rejection::Contended)
    }

    /// Two transactions that each begin with the row that the other needs could swap rows for ever,
    /// in a livelock. So half the time a transaction keeps its first row, if that has the lower
    /// key. Both then begin with the same row, and queue there. A credit is never kept first, since
    /// by now it is old enough to pass a closed queue.
    fn keeps_first_op(&self, blocked: &VoteId, ops: &[Op]) -> bool {
        let Some(first) = self.first_op.and_then(|op| ops.get(op as usize)) else { return false };
        // The parity of the timestamp's bits serves as a coin, since this crate has no randomness.
        let is_heads = blocked.attempt.began.0.count_ones().is_multiple_of(2);
        is_heads && first.key < blocked.row && first.action.delta() <= 0
    }

    /// Why to stop retrying a transaction of `row_count` rows whose caller has `waited`, if it is
    /// time to. The client's back-off then reduces the contention.
    pub fn gives_up(&self, row_count: usize, waited: Duration) -> Option<Rejection> {
        if waited >= RETRY_TIMEOUT {
            return Some(Rejection::Overloaded(Overload::CrowdedAccount));
        }
        let free = usize::from(self.exclusions.min(MAX_FREE_EXCLUSIONS));
        let max_aborts = (MAX_WASTED_PREPARES / row_count).max(MIN_RETRIES) + free;
        (self.aborts as usize > max_aborts).then_some(Rejection::Contended)
    }

    /// What to tell the caller when a row gives no vote in time. An id that has met rivals has most
    /// likely been queueing behind them. The caller tries again in either case.
    pub fn explain_missing_vote(&self) -> Rejection {
        if self.aborts > 0 { Rejection::Contended } else { Rejection::Unavailable }
    }

    /// Takes a refusal that came after its attempt had ended. That row will most likely refuse the
    /// retry too, so it should go first: the transaction need not queue at the contended row only to
    /// be refused. Returns whether to abort the retry, which `may_restart` says would cost nothing.
    pub fn take_late_refusal(&mut self, refused: &VoteId, may_restart: bool) -> bool {
        let is_news = self.last_aborted.take_if(|aborted| *aborted == refused.attempt).is_some();
        if is_news && may_restart {
            self.first_op = Some(refused.op);
        }
        is_news && may_restart
    }
}

/// A transaction's first operation goes first wherever its row is, if it takes a unique key or uses an
/// allowance. That costs a round trip. But such a refusal is for good, and so tells the client more
/// than a lack of money does, which is what a duplicate of a payment is likely to meet as well.
pub(super) fn is_precondition(op: &Op) -> bool {
    op.expect == Expect::Absent
        || matches!(
            op.action,
            Action::Spend { .. } | Action::SpendEach { .. } | Action::ReserveAllowance { .. }
        )
}

/// Claims do not count here, since they wait only where two requests race for one id.
fn never_waits_with_intents(ops: &[Op]) -> bool {
    !is_wide(ops) && ops.iter().all(|op| uses_counter(&op.action) || op.action.is_claim())
}

/// Whether it has too many rows to find them all free at once. Claims come last, and are no rows.
fn is_wide(ops: &[Op]) -> bool {
    ops.get(MAX_NARROW_OPS).is_some_and(|op| !op.action.is_claim())
}
