//! The coordinator's side of a tenure: one outcome for each transaction id, however often the
//! transaction is sent. This is what makes a transfer idempotent.
//!
//! An id is *open* from the first request for it until it has a record or no caller is left. An
//! open id has at most one attempt under way, which `round` takes through parallel commits.
//! Duplicates wait for that attempt. When an attempt aborts, `contention` plans the next.

mod answers;
mod claims;
mod contention;
mod decline;
mod intake;
mod open_id;
mod recheck;
mod records;
mod round;

use std::{mem, sync::Arc, time::Duration};

use smallvec::SmallVec;
use tally_types::{
    ArchiveFault, Attempt, Decision, Failure, Intake, Key, Lead, Obstacle, Outcome, Overload,
    ProtocolRequest, Record, Refusal, Rejection, Response, Set, ShortHash, SlabHandle, SlabMap,
    Timestamp, Transaction, Uptime, Vote,
    testhooks::{Bug, planted, reached},
};

use self::{
    answers::{answer, decision, reply_no_record},
    decline::Refused,
    open_id::{OpenId, Waiting, first_commit},
    records::RecentRecords,
    round::{Conclusion, Round},
};
pub(crate) use self::{claims::IdClaim, recheck::Recheck};
use crate::{
    LeaseGuard, Referral, Reveals,
    bounds::Bounds,
    locks::{LockList, LockLog},
    outbox::{Caller, Effect, Outbox, VoteId},
    rows::Rows,
};

/// A caller that has waited this long for a recovery is told to ask again.
const RECOVERY_WAIT_TIMEOUT: Duration = Duration::from_millis(1500);
/// How many callers may wait on one id. A row that asks about its intent is never turned away.
const MAX_WAITING: usize = 8192;
/// One commit in this many is timed. The number is prime, so as not to fall in step with batches.
const TIMED_EVERY: u64 = 17;
/// So are this many at the start of each second, so that at a light load the log tells of any that is slow.
const ALSO_TIMED_PER_SECOND: u64 = 100;

/// The rest of the tenure, as the coordinator uses it.
pub(crate) struct CoordinatorContext<'a, 'b> {
    pub span: &'a Bounds,
    pub rows: &'a mut Rows,
    pub guard: &'a mut LeaseGuard<'b>,
    pub out: &'a mut Outbox,
}

/// What a caller wants to know about an id.
#[derive(Debug)]
pub(crate) enum Want {
    /// The id's record, made by running this transaction if need be.
    Commit(Arc<Transaction>),
    /// The id's record, if it has one.
    Find,
    /// Whether one attempt committed or aborted.
    Decision(Attempt),
    /// Why one attempt was refused.
    Refusal(Attempt),
    /// That the id get the outcome of another id's transaction. See `claims`.
    ClaimId(Box<IdClaim>),
}

/// Starts looking for an id's record unless it `is_unstored`, and loading the rows that a commit will need. Returns the
/// timestamp of a commit that must wait for the engine.
#[inline]
fn prepare_to_open(
    id: &Key,
    is_unstored: bool,
    want: &Want,
    CoordinatorContext { span, rows, guard, out }: &mut CoordinatorContext,
) -> Option<Timestamp> {
    if !is_unstored {
        out.at_once(Effect::LoadRecord(id.clone()));
    }
    let Want::Commit(transaction) = want else { return None };
    // An attempt that starts at once asks its first row by itself.
    let later = &transaction.ops[usize::from(is_unstored)..];
    later.iter().filter(|op| span.contains_key(&op.key)).for_each(|op| rows.load(&op.key, out));
    (!is_unstored).then(|| guard.timestamps.stamp(guard.clock.latest, rows.floor()))
}

#[derive(Debug, Default)]
pub(crate) struct Coordinator {
    open: SlabMap<Key, OpenId>,
    /// The sum of their extra weights.
    extra_weight: isize,
    /// The open ids that are claimed.
    claimed: Set<SlabHandle>,
    recent: RecentRecords,
    /// The engine has the log up to this index, so the records below it need not be kept.
    pub written: u64,
    recorded: u64,
    /// When the latest second with any outcome began, and how many had been recorded by then.
    second: (Uptime, u64),
}

impl Coordinator {
    /// Starts a recovery for each staging record that earlier tenures left.
    pub fn new(locks: &LockList, context: &mut CoordinatorContext) -> Self {
        let mut coordinator = Self::default();
        for (id, lock, staging) in locks.staging_records() {
            assert!(coordinator.open.find(id).is_none(), "{id:?} was staged twice");
            let handle = coordinator.open.insert(id.clone(), OpenId::default());
            let round = Round::recover(handle, *lock, staging.clone(), context);
            coordinator.open[handle].round = Some(round);
            coordinator.open[handle].weigh(&mut coordinator.extra_weight);
        }
        coordinator.inherit_claims(context);
        coordinator
    }

    /// Prefetches the places of the next open id and the next record.
    pub fn prefetch_ends(&self) {
        self.open.prefetch_vacant();
        self.recent.prefetch_ends();
    }

    /// Prefetches what a request about this id needs.
    #[inline]
    pub fn prefetch_id(&self, id: &Key) {
        self.prefetch_indexes(ShortHash::of(id));
    }

    #[inline]
    fn prefetch_indexes(&self, hash: ShortHash) {
        self.open.prefetch_index(hash);
        self.recent.prefetch(hash);
    }

    #[inline]
    pub fn prefetch_open_id(&self, open: SlabHandle) {
        self.open.prefetch(open);
    }

    /// Prefetches the transaction that runs for the open id with this handle, if one does, and what closing the id needs.
    #[inline]
    pub fn prefetch_transaction(&self, open: SlabHandle) -> Option<&Transaction> {
        let transaction = self.open.get(open)?.1.round.as_ref()?.running()?;
        tally_types::prefetch(transaction);
        self.prefetch_indexes(self.open.hash(open));
        Some(transaction)
    }

    /// The weight of the open ids.
    pub fn open_weight(&self) -> usize {
        self.open
            .len()
            .checked_add_signed(self.extra_weight)
            .expect("no id weighs less than nothing")
    }

    /// Closes an id, and returns those who waited for it.
    fn close(&mut self, handle: SlabHandle) -> SmallVec<[Waiting; 1]> {
        let waiting = mem::take(&mut self.open[handle].waiting);
        self.discard(handle);
        waiting
    }

    #[inline]
    fn discard(&mut self, handle: SlabHandle) {
        self.extra_weight -= self.open[handle].extra_weight;
        self.open.discard(handle);
    }

    /// Writes every current staging record to `log`.
    pub fn checkpoint(&mut self, log: &mut LockLog) {
        self.open.for_each_mut(|id, open| {
            if let Some(round) = &mut open.round {
                round.checkpoint(id, log);
            }
        });
    }

    /// Takes a request about an id. Opens the id, unless it is open or its record is in memory. `is_unstored` says that
    /// the engine had no record of it, at some time after it had the log up to [`Self::written`].
    #[inline]
    pub fn ask(
        &mut self,
        (id, is_unstored): (Key, bool),
        caller: Caller,
        want: Want,
        context: &mut CoordinatorContext,
    ) {
        let hash = ShortHash::of(&id);
        if let Some((record, index)) = self.recent.find(hash, &id) {
            return context.out.effects.push((index, answer(caller, &want, Some(&record))));
        }
        let found = self.open.find_hashed(hash, &id);
        let handle = found.unwrap_or_else(|| {
            let stamped = prepare_to_open(&id, is_unstored, &want, context);
            self.open.insert_with(hash, || (id, OpenId { stamped, ..OpenId::default() }))
        });
        let (open, CoordinatorContext { guard, out, .. }) = (&mut self.open[handle], &mut *context);
        match (&want, &open.round) {
            // The asker's attempt is not the one under way, so it has aborted. Say so now, because
            // the attempt under way may be waiting for the asker's intent to go.
            (Want::Decision(asked) | Want::Refusal(asked), Some(round))
                if *asked != round.attempt =>
            {
                reply_no_record(answer(caller, &want, None), guard, out);
            }
            (Want::ClaimId(_), Some(_)) => out.at_once(answer(caller, &want, None)),
            (Want::Commit(_) | Want::Find | Want::ClaimId(_), _)
                if open.waiting.len() >= MAX_WAITING =>
            {
                out.reject(caller, Rejection::Overloaded(Overload::RangeWaiters))
            }
            _ => {
                if caller.waited_millis > 0 && matches!(want, Want::Commit(_)) {
                    let waited = Duration::from_millis(caller.waited_millis.into());
                    open.contention().note_earlier_copy(guard.clock.latest - waited);
                }
                if let Want::Commit(transaction) = &want
                    && let weight = transaction.weight().cast_signed()
                    && (weight > 1 || open.is_uneven())
                {
                    let extra = weight - isize::from(found.is_none());
                    open.extra_weight += extra;
                    self.extra_weight += extra;
                }
                open.waiting.push(Waiting { caller, want, since: guard.uptime });
            }
        }
        if open.is_claimed || found.is_none() && is_unstored {
            self.proceed(handle, context);
        }
    }

    /// Takes the engine's answer to whether the id has a record.
    pub fn loaded(&mut self, id: &Key, record: Option<Record>, context: &mut CoordinatorContext) {
        let handle = self.open.find(id).expect("a loading id stays open");
        let Some(record) = record else { return self.proceed(handle, context) };
        for Waiting { caller, want, .. } in self.close(handle) {
            context.out.at_once(answer(caller, &want, Some(&record)));
        }
    }

    /// The id may have a record in the archive. Nobody can be told more, and no attempt may start.
    pub fn load_failed(&mut self, id: &Key, fault: ArchiveFault, out: &mut Outbox) {
        reached("record out of reach");
        let handle = self.open.find(id).expect("a loading id stays open");
        for waiting in self.close(handle) {
            out.reject(waiting.caller, Rejection::Archive(fault));
        }
    }

    /// Goes on with an id that has no record, and no attempt under way.
    fn proceed(&mut self, handle: SlabHandle, context: &mut CoordinatorContext) {
        let (id, open) = self.open.get_mut(handle).expect("the id is open");
        if context.out.intake != Intake::All && !open.is_claimed {
            open.refuse_new_work(context.out);
        }
        let next = first_commit(&open.waiting).map(|(_, transaction)| transaction.clone());
        let is_claim = |waiting: &Waiting| matches!(waiting.want, Want::ClaimId(_));
        if open.is_claimed || next.is_none() && open.waiting.iter().any(is_claim) {
            return self.serve_claims(handle, context);
        }
        // A look-up waits for the attempt, whose timestamp may be older than the look-up is.
        open.waiting.retain(|Waiting { caller, want, .. }| {
            let waits = next.is_some() && matches!(want, Want::Commit(_) | Want::Find);
            if !waits {
                if let Want::Find = want {
                    context.rows.note_no_record(id, context.guard.clock.latest, context.out);
                }
                reply_no_record(answer(*caller, want, None), context.guard, context.out);
            }
            waits
        });
        let Some(transaction) = next else { return self.discard(handle) };
        let (stamped, contention) = (open.stamped.take(), open.contention.as_deref());
        open.round = Some(Round::start(handle, transaction, stamped, contention, context));
        if open.extra_weight < 0 {
            open.weigh(&mut self.extra_weight);
        }
    }

    /// Counts a vote, or the failure to get one.
    pub fn vote(
        &mut self,
        vote_id: VoteId,
        vote: Result<Vote, Failure>,
        context: &mut CoordinatorContext,
    ) {
        let open = self.open.get_mut(vote_id.open);
        let round = open.and_then(|(_, open)| open.round.as_mut());
        let Some(round) = round.filter(|round| round.attempt == vote_id.attempt) else {
            return self.late_vote(vote_id, vote, context);
        };
        match vote {
            _ if round.ignores(vote_id.op) => {}
            Ok(Vote::Crowded) if round.excuses(vote_id.op) => {}
            Ok(Vote::Crowded) => self.abort(vote_id.open, Some(Rejection::Contended), context),
            Ok(_) if round.is_probe() => {
                reached("probe ended");
                self.open[vote_id.open].contention().note_probed();
                self.abort(vote_id.open, None, context);
            }
            Ok(Vote::Prepared(_) | Vote::Measured { .. }) if round.is_confirming(vote_id.op) => {
                reached("refusal no longer true");
                self.abort_and_retry(&vote_id, context);
            }
            Ok(Vote::Prepared(at)) => self.count(&vote_id, at, context),
            Ok(Vote::Contended(at)) => {
                round.contended.push(vote_id.op);
                self.vote(vote_id, Ok(Vote::Prepared(at)), context);
            }
            Ok(Vote::Revocable(at)) => {
                round.revocable.push(vote_id.op);
                self.vote(vote_id, Ok(Vote::Prepared(at)), context);
            }
            Ok(Vote::Measured { at, amount, deadline }) => {
                round.measured(amount, deadline);
                self.count(&vote_id, at, context);
            }
            Ok(Vote::Admitted) => round.go_on_unvoted(context),
            Ok(Vote::Refused(at, Refusal::Changed)) => {
                let op = round.transaction().ops.get(vote_id.op as usize);
                let is_claim = op.is_some_and(|op| op.action.is_claim());
                let response =
                    if is_claim { Response::IdTaken(vote_id.row) } else { Response::Conflict };
                self.conflict(vote_id.open, at, &response, context);
            }
            Ok(Vote::Refused(at, why)) => {
                let conclusion = round.count_refusal(Refused { op: vote_id.op, at, why }, context);
                self.conclude(vote_id.open, conclusion, context);
            }
            Ok(Vote::Barred(_) | Vote::Unprepared | Vote::Excluded) | Err(_)
                if round.excuses(vote_id.op) => {}
            Ok(Vote::Barred(bar)) => {
                self.open[vote_id.open].contention().note_bar(vote_id.attempt);
                self.retry_above(vote_id.open, bar, context);
            }
            Ok(Vote::Unprepared) if round.is_recovery() => self.abort(vote_id.open, None, context),
            Ok(Vote::Unprepared) => self.abort_and_retry(&vote_id, context),
            Ok(Vote::Excluded) => {
                self.open[vote_id.open].contention().note_exclusion(vote_id.op);
                self.abort_and_retry(&vote_id, context);
            }
            // Silence is not a "no": the client may have been told that this attempt committed.
            Err(_) if round.may_have_committed() && !planted(Bug::SilenceAborts) => {
                round.become_recovery();
                self.open[vote_id.open].weigh(&mut self.extra_weight);
                round::query_intent(vote_id, context);
            }
            Err(Failure::Overloaded) => {
                self.abort(vote_id.open, Some(Rejection::Overloaded(Overload::Downstream)), context)
            }
            Err(Failure::DiskFull) => {
                self.abort(vote_id.open, Some(Rejection::Overloaded(Overload::DiskFull)), context)
            }
            Err(Failure::Fenced(fenced)) => {
                self.abort(vote_id.open, Some(Rejection::Fenced(fenced)), context)
            }
            Err(Failure::Archive(fault)) => {
                self.abort(vote_id.open, Some(Rejection::Archive(fault)), context)
            }
            Err(_) => {
                let reason = self.open[vote_id.open].contention().explain_missing_vote();
                self.abort(vote_id.open, Some(reason), context)
            }
        }
    }

    /// Counts a vote that leaves the attempt under way, and records the outcome if it was the last.
    fn count(&mut self, vote_id: &VoteId, at: Timestamp, context: &mut CoordinatorContext) {
        let round = self.open[vote_id.open].round.as_mut().expect("a voted id has a round");
        let conclusion = round.count(vote_id.op, at, context);
        self.conclude(vote_id.open, conclusion, context);
    }

    /// Ends the attempt, if its votes have come to a conclusion.
    fn conclude(
        &mut self,
        handle: SlabHandle,
        conclusion: Option<Conclusion>,
        context: &mut CoordinatorContext,
    ) {
        let Some(conclusion) = conclusion else { return };
        let OpenId { round, contention, .. } = &mut self.open[handle];
        let round = round.as_ref().expect("a voted id has a round");
        match conclusion {
            Conclusion::TooLate(at) => {
                reached("claim passed a deadline");
                if round.transaction().is_sweep() {
                    contention.get_or_insert_default().note_late_sweep(at - round.attempt.began);
                }
                self.retry_above(handle, at, context);
            }
            Conclusion::Doomed => {
                reached("decline started over");
                contention.get_or_insert_default().is_doomed = true;
                self.retry_above(handle, Timestamp::ZERO, context);
            }
            Conclusion::Outcome(at, outcome) => match round.first_lead() {
                None => self.record(handle, at, outcome, context),
                Some(lead) => self.end_sequence(handle, lead, (at, outcome), context),
            },
        }
    }

    /// Every row of a sequence has voted. If all are prepared, its members get their timestamps, above the
    /// votes. A refusal is not recorded.
    #[cold]
    fn end_sequence(
        &mut self,
        handle: SlabHandle,
        first: Lead,
        (at, outcome): (Timestamp, Outcome),
        context: &mut CoordinatorContext,
    ) {
        let Outcome::Refused { op, why } = &outcome else {
            reached("sequence committed");
            let guard = &mut *context.guard;
            let last = guard.timestamps.stamp_sequence(guard.clock.latest, at, first);
            return self.record(handle, last, outcome, context);
        };
        let round = self.open[handle].round.as_ref().expect("a voted id has a round");
        let op = &round.transaction().ops[*op as usize];
        let lead = decline::lead_at_fault(op, why.step().0).unwrap_or(first);
        let obstacle = Obstacle { lead, row: op.key.clone(), why: why.step().1.clone() };
        let response = Response::Stopped { at: Some(obstacle.into()), has_lost_copy: false };
        self.conflict(handle, at, &response, context);
    }

    /// Takes a vote for an attempt that ended without it, and so did not commit.
    fn late_vote(
        &mut self,
        vote_id: VoteId,
        vote: Result<Vote, Failure>,
        context: &mut CoordinatorContext,
    ) {
        match (vote, self.open.get_mut(vote_id.open)) {
            // The abort may have reached the row before the prepare did. Tell the row again, or its
            // readers would wait until it asked.
            (
                Ok(
                    Vote::Prepared(_)
                    | Vote::Contended(_)
                    | Vote::Revocable(_)
                    | Vote::Admitted
                    | Vote::Measured { .. },
                ),
                _,
            ) => {
                let VoteId { attempt, row: key, .. } = vote_id;
                let resolve = ProtocolRequest::Resolve { key, attempt, decision: Decision::Abort };
                context.out.once_durable(Effect::Tell(resolve));
            }
            (Ok(Vote::Refused(..)), Some((_, open))) => {
                let may_restart = open.round.as_ref().is_some_and(Round::awaits_first_vote);
                if open.contention().take_late_refusal(&vote_id, may_restart) {
                    reached("refusing row goes first");
                    self.abort(vote_id.open, None, context);
                }
            }
            _ => {}
        }
    }

    /// Logs the id's record, answers its callers, and tells the attempt's rows.
    fn record(
        &mut self,
        handle: SlabHandle,
        timestamp: Timestamp,
        outcome: Outcome,
        context: &mut CoordinatorContext,
    ) {
        let hash = self.open.hash(handle);
        let (id, OpenId { round, waiting, .. }) =
            self.open.get_mut(handle).expect("the id is open");
        let round = round.as_mut().expect("a voted id has a round");
        if round.is_recovery() {
            reached("recovery committed");
        }
        let outcome = match outcome {
            Outcome::Committed => outcome,
            refused => round.transaction().given_refusal().unwrap_or(refused),
        };
        let (attempt, memo) = (round.attempt, round.memo().clone());
        let record = Record { timestamp, attempt, outcome, memo };
        context.out.redo.record(id, &record, round.lock.take());

        let recorded_in = context.out.redo.index_so_far();
        // A parallel commit is certain as soon as its staging record is durable. Any other outcome
        // is certain only once the record is.
        let certain_at =
            if record.outcome == Outcome::Committed { round.staged_in() } else { None };
        let now = context.guard.uptime;
        if now >= self.second.0 + Duration::from_secs(1) {
            self.second = (now, self.recorded);
        }
        let is_sample = self.recorded.is_multiple_of(TIMED_EVERY);
        if (is_sample || self.recorded - self.second.1 < ALSO_TIMED_PER_SECOND)
            && !round.is_recovery()
            && let Some(first) = waiting.first()
        {
            let times = round.times(first.since, timestamp, now, is_sample);
            context.out.effects.push((certain_at.unwrap_or(recorded_in), Effect::Timed(times)));
        }
        self.recorded += 1;
        if let Some(index) = certain_at {
            round.announce_implicit_commit(timestamp, index, context.out);
        }
        for Waiting { caller, want, .. } in waiting.iter() {
            // A row always waits for the record. If the row settled sooner, a recovery could find
            // no intent there, and abort.
            let is_row = matches!(want, Want::Decision(_) | Want::Refusal(_));
            let index = if is_row { None } else { certain_at };
            let reply = match want {
                Want::Commit(copy)
                    if round.first_lead().is_some() && **copy == *round.transaction() =>
                {
                    let sequenced = Ok(Response::Sequenced(timestamp));
                    Effect::Reply(*caller, sequenced, Reveals::up_to(timestamp))
                }
                _ => answer(*caller, want, Some(&record)),
            };
            context.out.effects.push((index.unwrap_or(recorded_in), reply));
        }
        round.end(decision(attempt, Some(&record)), context);
        self.recent.add((hash, id.clone()), record, recorded_in, self.written);
        self.discard(handle);
    }

    /// Aborts an attempt whose reads were stale at `at`, whose claim met a record, or that is a refused sequence.
    /// Every caller that sent the same transaction gets the `response`. The id's other callers get another
    /// attempt.
    fn conflict(
        &mut self,
        handle: SlabHandle,
        at: Timestamp,
        response: &Response,
        context: &mut CoordinatorContext,
    ) {
        reached("conflict");
        let waiting = &mut self.open[handle].waiting;
        let (_, stale) = first_commit(waiting).expect("an attempt's caller waits for it");
        let (stale, mut callers) = (stale.clone(), Vec::new());
        waiting.retain(|Waiting { caller, want, .. }| {
            let is_copy = matches!(want, Want::Commit(transaction) if *transaction == stale);
            if is_copy {
                callers.push(*caller);
            }
            !is_copy
        });
        self.abort(handle, None, context);
        for caller in callers {
            let reply = Effect::Reply(caller, Ok(response.clone()), Reveals::up_to(at));
            reply_no_record(reply, context.guard, context.out);
        }
    }

    /// Aborts an attempt that a range has barred, or that came too late, and starts another above the bar
    /// unless it has done so too often.
    fn retry_above(
        &mut self,
        handle: SlabHandle,
        bar: Timestamp,
        context: &mut CoordinatorContext,
    ) {
        let (floor, guard) = (bar.max(context.rows.floor()), &mut *context.guard);
        let open = &mut self.open[handle];
        let floor = floor.max(guard.clock.latest + open.contention().ahead());
        open.stamped = Some(guard.timestamps.stamp(guard.clock.latest, floor));
        let reason = open.contention().note_restamp();
        self.abort(handle, reason, context);
    }

    /// Aborts an attempt that may not wait at a row (wait-die), and retries up to a limit.
    fn abort_and_retry(&mut self, vote_id: &VoteId, context: &mut CoordinatorContext) {
        let open = &mut self.open[vote_id.open];
        let round = open.round.as_ref().expect("a voted id has a round");
        let ops = &round.transaction().ops;
        let contention = open.contention.get_or_insert_default();
        contention.note_abort(vote_id, ops);
        let (first, _) = first_commit(&open.waiting).expect("an attempt's caller waits for it");
        let waited = context.guard.uptime - open.waiting[first].since;
        let reason = contention.gives_up(ops.len(), waited);
        self.abort(vote_id.open, reason, context);
    }

    /// Ends an attempt with no outcome. With a `reason`, the callers that want a commit are
    /// rejected. Without, they get another attempt.
    fn abort(
        &mut self,
        handle: SlabHandle,
        reason: Option<Rejection>,
        context: &mut CoordinatorContext,
    ) {
        let open = &mut self.open[handle];
        let round = open.round.take().expect("a voted id has a round");
        reached(if round.is_recovery() { "recovery aborted" } else { "attempt aborted" });
        round.end(Decision::Abort, context);

        if let Some(reason) = reason {
            open.waiting.retain(|Waiting { caller, want, .. }| {
                let Want::Commit(_) = want else { return true };
                // Until the abort is durable, a successor could still find every row prepared.
                let reply = Effect::Reply(*caller, Err(reason.clone()), Reveals::NOTHING);
                context.out.once_durable(reply);
                false
            });
        }
        self.proceed(handle, context);
    }

    /// Tells the callers of slow recoveries and claims to ask again. Other attempts time out by themselves.
    pub fn check_timeouts(&mut self, now: Uptime, out: &mut Outbox) {
        self.open.shrink();
        self.open.for_each_mut(|_, open| {
            if open.awaits_others() {
                open.waiting.retain(|waiting| {
                    let overdue = now - waiting.since >= RECOVERY_WAIT_TIMEOUT;
                    if overdue {
                        out.refer(waiting.caller, Referral::Interrupted);
                    }
                    !overdue
                });
            }
            if open.is_uneven() {
                open.weigh(&mut self.extra_weight);
            }
        });
    }

    /// The timestamp up to which no record is still to come.
    pub fn recorded_through(&self) -> Timestamp {
        if planted(Bug::SafeTimePassesOpenCommits) {
            return Timestamp::MAX;
        }
        let rounds = self.open.iter().filter_map(|(_, open)| open.round.as_ref());
        rounds.map(|round| round.attempt.began.previous()).min().unwrap_or(Timestamp::MAX)
    }

    /// Forgets the records that the engine has, but for as many as new ones will soon replace.
    pub fn forget(&mut self) {
        self.recent.sweep(self.written);
    }

    /// The tenure is ending. Tells every caller that its outcome is unknown.
    pub fn end(self, span: &Bounds, out: &mut Outbox) {
        for OpenId { round, waiting, .. } in self.open.into_values() {
            if let Some(round) = round {
                round.abandon(span, out);
            }
            for waiting in waiting {
                out.refer(waiting.caller, Referral::Interrupted);
            }
        }
    }
}
