//! One attempt at a transaction, by parallel commits: preparing its rows, logging its staging
//! record, and counting the votes. The recovery of an earlier tenure's attempt counts votes in the
//! same way.
//!
//! ```text
//! First ─▶ Local ─┬─▶ (record)                  every row is in this range
//!                 ├─▶ Remote ─▶ (record)        parallel commit
//!                 └─▶ Unstaged ─▶ Rechecking ─▶ (record)     it scanned, has a deadline to keep, is a sequence, or will be declined
//! (a row refuses) ─▶ Declining ─▶ Rechecking ─▶ (record)
//! Recovery ─▶ (record)
//! ```

use std::{mem, sync::Arc};

use smallvec::{SmallVec, smallvec};
use tally_types::{
    Action, Attempt, Decision, Expect, Key, Lead, Op, Outcome, ProtocolRequest, RankedOp,
    SlabHandle, Span, Timestamp, Transaction, Uptime, Value, testhooks::reached,
};

use super::{
    CoordinatorContext, Recheck,
    contention::{Contention, Plan},
    decline::{Decline, Next, Progress, Refused, first_steps},
};
use crate::{
    bounds::Bounds,
    locks::{LockLog, LockNumber, StagingRecord},
    outbox::{Asked, CommitTimes, Effect, Outbox, VoteId},
    rows::Writer,
};

/// Stands for an operation's number in the vote of a scanned span.
const SCAN: u32 = u32::MAX;

/// What an attempt's votes come to.
#[derive(Debug)]
pub(super) enum Conclusion {
    Outcome(Timestamp, Outcome),
    /// The outcome would have this timestamp, which is past the transaction's deadline.
    TooLate(Timestamp),
    /// It would be a decline, but choosing the reason takes another attempt, with no staging record.
    Doomed,
}

/// Each phase but `Declining` begins when every vote that the phase before needs is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// Preparing the first row, alone. The attempt has no intents yet, so it can wait there without
    /// blocking any other row.
    First,
    /// Preparing this range's other rows.
    Local,
    /// The staging record is in this log entry, and the rows of other ranges have been asked.
    Remote(u64),
    /// The rows of other ranges have been asked, with no staging record, since intents alone cannot
    /// commit a transaction that scanned, one whose rows may pass its deadline, or a sequence, which is stamped last.
    /// Nor may they commit one whose rows could be asked for only a part of their operations.
    Unstaged,
    /// The rows have voted, and the scanned spans are being read again.
    Rechecking,
    /// A row has refused, and `decline` says which others to ask.
    Declining,
    /// An earlier tenure logged the staging record, and may have told the client that the attempt
    /// committed. Or a row may have confirmed it, and does not answer.
    Recovery,
}

/// What an attempt is to commit.
#[derive(Debug)]
enum Subject {
    Transaction(Arc<Transaction>),
    /// A recovery has only the staging record.
    Recovered(Box<StagingRecord>),
}

impl Subject {
    fn transaction(&self) -> &Transaction {
        match self {
            Self::Transaction(transaction) => transaction,
            Self::Recovered(_) => unreachable!("a recovery only queries intents"),
        }
    }
}

/// The coordinator's state for one attempt.
#[derive(Debug)]
pub(super) struct Round {
    pub attempt: Attempt,
    /// The attempt's open id.
    open: SlabHandle,
    subject: Subject,
    /// The staging record, once it is in the log, and until a record takes its place.
    pub lock: Option<LockNumber>,
    phase: Phase,
    plan: Plan,
    /// The operation that the first phase got a vote on, if it did.
    voted_first: Option<u32>,
    /// The operations whose rows want to hear of an implicit commit.
    pub contended: Vec<u32>,
    /// The operations whose rows may still revoke their votes.
    pub revocable: Vec<u32>,
    /// Whether the last of those has been asked to confirm, which it may take for a commit.
    is_committing: bool,
    /// How many votes have been asked for and are still to come.
    missing: usize,
    /// The prepare timestamp of each operation, or zero if it has none yet.
    prepared: SmallVec<[Timestamp; 3]>,
    /// The highest prepare timestamp so far.
    highest: Timestamp,
    /// Counts the rows' votes from the first refusal on.
    decline: Option<Box<Decline>>,
    began: Uptime,
    /// When this range's rows were prepared, once they are.
    locked: Uptime,
}

impl Round {
    /// Starts an attempt. `stamped` is a timestamp that was taken for it, and not yet used.
    #[inline]
    pub fn start(
        open: SlabHandle,
        transaction: Arc<Transaction>,
        stamped: Option<Timestamp>,
        contention: Option<&Contention>,
        context: &mut CoordinatorContext,
    ) -> Self {
        let CoordinatorContext { span, rows, guard, .. } = context;
        // A slow clock must not date the outcome before something that the transaction read.
        let floor = rows.floor().max(transaction.snapshot().unwrap_or_default());
        let stamped = stamped.filter(|stamped| *stamped > floor);
        let began = stamped.unwrap_or_else(|| guard.timestamps.stamp(guard.clock.latest, floor));
        let attempt = guard.timestamps.attempt(began);
        let plan = match contention {
            Some(contention) => contention.plan(&transaction, began, span),
            None => Plan::usual(&transaction, span),
        };
        let mut round = Self {
            attempt,
            open,
            prepared: smallvec![Timestamp::ZERO; transaction.ops.len()],
            subject: Subject::Transaction(transaction),
            lock: None,
            phase: Phase::First,
            plan,
            voted_first: plan.first_op,
            contended: Vec::new(),
            revocable: Vec::new(),
            is_committing: false,
            missing: usize::from(plan.first_op.is_some()),
            highest: began,
            decline: None,
            began: guard.uptime,
            locked: Uptime::MAX,
        };
        match plan.first_op {
            Some(probed) if plan.is_probe => {
                let key = round.transaction().ops[probed as usize].key.clone();
                let check = Op { key, expect: Expect::Anything, action: Action::Check };
                round.ask_for(probed, &check, Timestamp::ZERO, context);
            }
            Some(first_op) => round.ask(first_op, Timestamp::ZERO, context),
            None => round.advance(context),
        }
        round
    }

    /// Takes over an earlier tenure's attempt, and asks each of its rows whether it has the intent.
    pub fn recover(
        open: SlabHandle,
        lock: LockNumber,
        staging: StagingRecord,
        context: &mut CoordinatorContext,
    ) -> Self {
        let attempt = staging.attempt;
        for (row, op) in staging.rows.iter().cloned().zip(0..) {
            query_intent(VoteId { open, attempt, op, row }, context);
        }
        let (missing, highest) = (staging.rows.len(), attempt.began);
        let now = context.guard.uptime;
        Self {
            attempt,
            open,
            subject: Subject::Recovered(Box::new(staging)),
            lock: Some(lock),
            phase: Phase::Recovery,
            plan: Plan::default(),
            voted_first: None,
            contended: Vec::new(),
            revocable: Vec::new(),
            is_committing: false,
            missing,
            prepared: SmallVec::new(),
            highest,
            decline: None,
            began: now,
            locked: now,
        }
    }

    pub fn memo(&self) -> &Value {
        match &self.subject {
            Subject::Transaction(transaction) => &transaction.memo,
            Subject::Recovered(staging) => &staging.memo,
        }
    }

    /// The row of each operation.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = &Key> {
        let count = match &self.subject {
            Subject::Transaction(transaction) => transaction.ops.len(),
            Subject::Recovered(staging) => staging.rows.len(),
        };
        (0..count).map(|op| match &self.subject {
            Subject::Transaction(transaction) => &transaction.ops[op].key,
            Subject::Recovered(staging) => &staging.rows[op],
        })
    }

    /// See [`Transaction::first_lead`]. A sequence has no staging record, and so no recovery.
    pub fn first_lead(&self) -> Option<Lead> {
        match &self.subject {
            Subject::Transaction(transaction) => transaction.first_lead(),
            Subject::Recovered(_) => None,
        }
    }

    /// See [`Plan::is_probe`].
    pub fn is_probe(&self) -> bool {
        self.plan.is_probe
    }

    pub fn is_recovery(&self) -> bool {
        self.phase == Phase::Recovery
    }

    /// Whether somebody may know that the attempt has committed, so that silence cannot abort it.
    pub fn may_have_committed(&self) -> bool {
        self.is_recovery() || self.is_committing
    }

    /// The row that was asked to confirm does not answer. Like a successor, this tenure can only keep asking.
    pub fn become_recovery(&mut self) {
        self.phase = Phase::Recovery;
    }

    /// Whether the attempt has asked only its first row, and has no vote yet.
    pub fn awaits_first_vote(&self) -> bool {
        self.phase == Phase::First
    }

    /// Whether this operation's row has refused, and is being asked again.
    pub fn is_confirming(&self, op: u32) -> bool {
        self.decline.as_ref().is_some_and(|decline| decline.is_confirming(op))
    }

    /// Counts a vote for the operation `number`, and returns the conclusion if it was the last.
    pub fn count(
        &mut self,
        number: u32,
        prepared: Timestamp,
        context: &mut CoordinatorContext,
    ) -> Option<Conclusion> {
        if let Some(decline) = &mut self.decline {
            match number {
                SCAN => self.missing -= 1,
                op => {
                    decline.note(&self.subject.transaction().ops, op, Progress::Prepared(prepared))
                }
            }
            return self.go_on_declining(context);
        }
        if let Some(own) = self.prepared.get_mut(number as usize) {
            *own = prepared;
        }
        self.highest = self.highest.max(prepared);
        self.missing -= 1;
        self.advance(context);
        if self.missing == 0 {
            self.secure_votes(context.out);
        }
        match self.missing {
            1.. => None,
            0 if self.is_too_late() => Some(Conclusion::TooLate(self.highest)),
            0 => Some(Conclusion::Outcome(self.highest, Outcome::Committed)),
        }
    }

    /// As [`Self::count`], for a vote against an operation.
    #[cold]
    pub fn count_refusal(
        &mut self,
        refused: Refused,
        context: &mut CoordinatorContext,
    ) -> Option<Conclusion> {
        let ops = &self.subject.transaction().ops;
        match &mut self.decline {
            Some(decline) => decline.note_refusal(ops, refused),
            None => {
                let decline = Decline::new(ops, refused, |op| self.progress(op, context.span));
                (self.phase, self.decline) = (Phase::Declining, Some(decline.into()));
            }
        }
        self.go_on_declining(context)
    }

    /// Takes a row's failure to vote, and returns whether the attempt can do without that row.
    pub fn excuses(&mut self, op: u32) -> bool {
        let Some(decline) = self.decline.as_mut().filter(|_| op != SCAN) else { return false };
        let ops = &self.subject.transaction().ops;
        decline.note(ops, op, Progress::Unasked);
        !decline.needs(ops, op)
    }

    /// Whether a row's vote comes after the decline was chosen. The row hears the decision as any other does.
    pub fn ignores(&self, op: u32) -> bool {
        self.decline.is_some() && self.phase == Phase::Rechecking && op != SCAN
    }

    /// How far an operation has got, while no row has refused.
    fn progress(&self, op: u32, span: &Bounds) -> Progress {
        let is_asked = match self.phase {
            Phase::First => false,
            Phase::Local => is_local(&self.transaction().ops[op as usize], span),
            _ => true,
        };
        match self.prepared[op as usize] {
            Timestamp::ZERO if is_asked || self.voted_first == Some(op) => Progress::Asked,
            Timestamp::ZERO => Progress::Unasked,
            at => Progress::Prepared(at),
        }
    }

    #[cold]
    fn go_on_declining(&mut self, context: &mut CoordinatorContext) -> Option<Conclusion> {
        let Refused { op, at, why } = loop {
            let decline = self.decline.as_mut().expect("a row has refused");
            match decline.next(self.subject.transaction(), &mut self.revocable) {
                Next::Ask(op) => self.ask(op, Timestamp::ZERO, context),
                Next::Confirm(op, above) => {
                    reached("refusal confirmed");
                    self.ask(op, above, context);
                }
                // A recovery would take such an intent for the whole operation's, and might commit it.
                Next::AskFirstSteps(_) if self.lock.is_some() => return Some(Conclusion::Doomed),
                Next::AskFirstSteps(cut) => {
                    reached("first steps asked for");
                    for (number, steps) in cut {
                        let op = first_steps(&self.transaction().ops[number as usize], steps);
                        self.ask_for(number, &op, Timestamp::ZERO, context);
                    }
                }
                Next::Pin(ops) => ops.into_iter().for_each(|op| self.pin(op, context.out)),
                Next::StartOver => return Some(Conclusion::Doomed),
                Next::Wait => return None,
                Next::Retry(at) => return Some(Conclusion::TooLate(at)),
                Next::Record(refused) => break refused,
            }
        };
        if self.phase == Phase::Declining {
            (self.phase, self.missing) = (Phase::Rechecking, self.recheck(at, context));
        }
        (self.missing == 0).then_some(Conclusion::Outcome(at, Outcome::Refused { op, why }))
    }

    /// Every row is prepared. Asks those whose votes are revocable to stand by them. Only the last to be asked
    /// can learn that the attempt commits, so that place goes to the largest credit.
    fn secure_votes(&mut self, out: &mut Outbox) {
        if self.revocable.is_empty() {
            return;
        }
        let (mut asked, staged_in) = (mem::take(&mut self.revocable), self.staged_in());
        self.is_committing = staged_in.is_some() && asked.len() == 1;
        if staged_in.is_some() && asked.len() > 1 {
            asked.sort_by_key(|op| self.transaction().ops[*op as usize].action.delta());
            self.revocable.extend(asked.pop());
        }
        self.missing = asked.len();
        let attempt = self.attempt;
        for op in asked {
            match staged_in.filter(|_| self.is_committing) {
                Some(index) => {
                    reached("vote confirmed");
                    let (why, key) = self.question(op);
                    out.ask_after(
                        index,
                        why,
                        ProtocolRequest::Confirm { key, attempt, at: self.highest },
                    );
                }
                None => self.pin(op, out),
            }
        }
    }

    fn pin(&self, op: u32, out: &mut Outbox) {
        reached("vote pinned");
        let (why, key) = self.question(op);
        out.ask(why, ProtocolRequest::Pin { key, attempt: self.attempt });
    }

    /// What makes an answer count as this operation's vote, and the row to ask.
    fn question(&self, op: u32) -> (Asked, Key) {
        let row = self.transaction().ops[op as usize].key.clone();
        (Asked::Vote(VoteId { open: self.open, attempt: self.attempt, op, row: row.clone() }), row)
    }

    /// Whether the commit would miss the transaction's deadline. Only an attempt with no staging
    /// record can find that, and it is still free to abort.
    fn is_too_late(&self) -> bool {
        self.phase == Phase::Rechecking
            && self
                .transaction()
                .coordinators_deadline()
                .is_some_and(|deadline| self.highest >= deadline)
    }

    /// The first row, in another range, has admitted its operation. The attempt goes on without
    /// waiting for that to be durable, and asks the row for its vote along with the others.
    pub fn go_on_unvoted(&mut self, context: &mut CoordinatorContext) {
        assert_eq!(self.phase, Phase::First, "only a first row answers without a vote");
        reached("first row admitted");
        (self.voted_first, self.missing) = (None, 0);
        self.advance(context);
    }

    /// The first row of a sweep has measured its amount, and no other row has been asked yet.
    #[cold]
    pub fn measured(&mut self, amount: i64, deadline: Timestamp) {
        assert_eq!(self.phase, Phase::First, "a sweep begins with the row that it empties");
        reached("sweep measured");
        self.subject = Subject::Transaction(self.transaction().measured(amount, deadline).into());
    }

    pub fn transaction(&self) -> &Transaction {
        self.subject.transaction()
    }

    /// The transaction, unless it is an earlier tenure's.
    #[inline]
    pub fn running(&self) -> Option<&Transaction> {
        if let Subject::Transaction(transaction) = &self.subject { Some(transaction) } else { None }
    }

    /// Goes through the phases, up to one that has to wait for a vote.
    fn advance(&mut self, context: &mut CoordinatorContext) {
        if (self.phase, self.missing) == (Phase::First, 0) {
            (self.phase, self.missing) = (Phase::Local, self.ask_rest(true, context));
        }
        if (self.phase, self.missing) == (Phase::Local, 0) {
            self.ask_others(context);
        }
        if (self.phase, self.missing) == (Phase::Unstaged, 0) {
            (self.phase, self.missing) = (Phase::Rechecking, self.recheck(self.highest, context));
        }
    }

    /// Asks the rows of other ranges to prepare, and logs the staging record without waiting for
    /// them. This is the "parallel" in parallel commits.
    fn ask_others(&mut self, context: &mut CoordinatorContext) {
        (self.locked, self.missing) = (context.guard.uptime, self.ask_rest(false, context));
        let transaction @ Transaction { id, scanned, .. } = self.transaction();
        if scanned.is_some()
            || transaction.coordinators_deadline().is_some()
            || transaction.first_lead().is_some()
            || self.plan.is_doomed
        {
            self.phase = Phase::Unstaged;
        } else if self.missing > 0 {
            self.lock = Some(self.stage(id, &mut context.out.redo.locks));
            // The attempt may commit before any row has logged this, and the log must bound the lane.
            context.out.redo.log_timestamp(self.attempt.began);
            self.phase = Phase::Remote(context.out.redo.index_so_far());
        }
    }

    fn stage(&self, id: &Key, log: &mut LockLog) -> LockNumber {
        log.stage(id, self.attempt, self.memo(), self.rows())
    }

    /// Logs the staging record again, if there is one.
    pub fn checkpoint(&mut self, id: &Key, log: &mut LockLog) {
        self.lock = self.lock.map(|_| self.stage(id, log));
    }

    /// Asks the rows in this range (if `local`) or those outside it, except one that has voted.
    /// Returns how many it asked.
    fn ask_rest(&self, local: bool, context: &mut CoordinatorContext) -> usize {
        let mut asked = 0;
        for (op, number) in self.transaction().ops.iter().zip(0..) {
            if Some(number) != self.voted_first && is_local(op, context.span) == local {
                self.ask(number, Timestamp::ZERO, context);
                asked += 1;
            }
        }
        asked
    }

    /// Asks a row to judge its operation, at a timestamp `above` this one.
    fn ask(&self, number: u32, above: Timestamp, context: &mut CoordinatorContext) {
        self.ask_for(number, &self.transaction().ops[number as usize], above, context);
    }

    /// As [`Self::ask`], with `op` in the place of that operation.
    fn ask_for(
        &self,
        number: u32,
        op: &Op,
        above: Timestamp,
        CoordinatorContext { span, rows, guard, out }: &mut CoordinatorContext,
    ) {
        let (Transaction { id, ops, .. }, attempt) = (self.transaction(), self.attempt);
        let vote_id = VoteId { open: self.open, attempt, op: number, row: op.key.clone() };
        let is_alone = self.phase == Phase::First && self.plan.first_op == Some(number);
        let priority = self.plan.priority(ops, number, is_alone);
        if is_local(op, span) {
            if above > Timestamp::ZERO {
                rows.raise_floor(&op.key, above, out);
            }
            rows.write(guard, Writer::Local { vote_id, id: id.clone(), priority }, op, out);
        } else {
            let (id, ranked) = (
                id.clone(),
                Arc::new(RankedOp { op: op.clone(), priority, above, is_distant: false }),
            );
            out.ask(Asked::Vote(vote_id), ProtocolRequest::Prepare { id, attempt, ranked });
        }
    }

    /// Reads the scanned spans at the timestamp of the outcome. Returns how many spans
    /// there are.
    fn recheck(&self, at: Timestamp, context: &mut CoordinatorContext) -> usize {
        let Some(scanned) = &self.transaction().scanned else { return 0 };
        for Span { start, end } in scanned.spans.iter().cloned() {
            let (open, attempt) = (self.open, self.attempt);
            let vote_id = VoteId { open, attempt, op: SCAN, row: start.key.clone() };
            Recheck { vote_id, read: scanned.at, at, end }.ask(start, context.out);
        }
        scanned.spans.len()
    }

    /// The index of the log entry with the staging record, if the attempt has one. Once that entry
    /// has committed and every row is prepared, the transaction is committed.
    pub fn staged_in(&self) -> Option<u64> {
        match self.phase {
            Phase::First
            | Phase::Local
            | Phase::Unstaged
            | Phase::Rechecking
            | Phase::Declining => None,
            Phase::Remote(index) => Some(index),
            Phase::Recovery => Some(0),
        }
    }

    /// Tells the contended rows that the attempt has committed at `at`, as soon as the client may be
    /// told: once the log entry `index` has committed.
    pub fn announce_implicit_commit(&self, at: Timestamp, index: u64, out: &mut Outbox) {
        let (attempt, decision) = (self.attempt, Decision::ImplicitCommit(at));
        for op in &self.contended {
            let key = self.transaction().ops[*op as usize].key.clone();
            let resolve = ProtocolRequest::Resolve { key, attempt, decision };
            out.effects.push((index, Effect::Tell(resolve)));
        }
    }

    /// The timings of a commit that has just got its outcome.
    pub fn times(
        &self,
        arrived: Uptime,
        timestamp: Timestamp,
        now: Uptime,
        is_sample: bool,
    ) -> CommitTimes {
        let (id, looked_up, locked) =
            (self.transaction().id.clone(), self.began, self.locked.min(now));
        CommitTimes { id, is_sample, arrived, looked_up, locked, timestamp }
    }

    /// The tenure is ending. A successor finishes an attempt that has a staging record, but knows
    /// nothing of an attempt that is still at its first row. So that row is told to abort.
    /// Otherwise it would admit the attempt later, and block its whole wait queue until it had
    /// asked for the decision.
    pub fn abandon(self, span: &Bounds, out: &mut Outbox) {
        let (Phase::First | Phase::Local, Some(first_op)) = (self.phase, self.plan.first_op) else {
            return;
        };
        let (key, attempt) = (self.transaction().ops[first_op as usize].key.clone(), self.attempt);
        if !span.contains_key(&key) {
            reached("waiting attempt abandoned");
            let decision = Decision::Abort;
            out.at_once(Effect::Tell(ProtocolRequest::Resolve { key, attempt, decision }));
        }
    }

    /// Removes the staging record if it is still there, and tells the rows the decision. The record, if there is to be
    /// one, is already in the redo.
    pub fn end(
        &self,
        decision: Decision,
        CoordinatorContext { span, rows, guard, out }: &mut CoordinatorContext,
    ) {
        let attempt = self.attempt;
        let was_asked = |op| match &self.decline {
            Some(decline) => !decline.is_unasked(&self.transaction().ops, op),
            None => !matches!(self.phase, Phase::First | Phase::Local),
        };
        if let Some(lock) = self.lock {
            out.redo.locks.remove(lock);
        }
        let staged_in = self.staged_in().filter(|_| matches!(decision, Decision::Commit(_)));
        let certain_in = staged_in.unwrap_or(out.redo.index_so_far());
        for (key, number) in self.rows().zip(0..) {
            if span.contains_key(key) {
                rows.resolve(guard, key, attempt, (decision, certain_in), out);
            } else if was_asked(number) || self.plan.first_op == Some(number) {
                let key = key.clone();
                let resolve = Effect::Tell(ProtocolRequest::Resolve { key, attempt, decision });
                if self.lock.is_none() && decision == Decision::Abort {
                    // With no staging record, no successor could commit the attempt.
                    out.at_once(resolve);
                } else {
                    // The record must be durable first. Otherwise the row could settle, and a
                    // recovery would find no intent there and abort a committed attempt.
                    out.once_durable(resolve);
                }
            }
        }
    }
}

/// Whether the operation goes straight to this range's rows. A claim must pass its id's coordinator, so
/// it is sent as a prepare even to this range.
fn is_local(op: &Op, span: &Bounds) -> bool {
    span.contains_key(&op.key) && !op.action.is_claim()
}

/// Asks a row whether it has the attempt's intent. The answer counts as the row's vote.
pub(super) fn query_intent(vote_id: VoteId, context: &mut CoordinatorContext) {
    let (key, attempt) = (vote_id.row.clone(), vote_id.attempt);
    context.out.ask(Asked::Vote(vote_id), ProtocolRequest::QueryIntent { key, attempt });
}
