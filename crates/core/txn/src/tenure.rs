//! A tenure: one unbroken spell of holding a range's lease. It is this crate's entry point, and
//! hands each input to the coordinator or to the rows.

mod inputs;
mod prefetch;

use std::time::Duration;

use tally_storage::{Answer, Change};
use tally_types::{
    DataRequest, Failure, Intake, Interval, Item, Key, ProtocolRequest, Rejection, Response,
    Scanned, Span, Timestamp, Uptime, When,
};

pub use self::{inputs::TenureInput, prefetch::PREFETCH_GROUP};
use crate::{
    Caller, Effect, HistoricalScan, Locks, Redo, RequestTag, Reveals, TimestampAllocator,
    bounds::Bounds,
    collector::Collector,
    coordinator::{Coordinator, CoordinatorContext, IdClaim, Want},
    outbox::{Asked, Outbox},
    redo::RedoBuilder,
    rows::{Reader, Rows, WarmRows, Writer},
};

/// How far the range's floor trails the clock: far enough for a prepare to arrive with its
/// coordinator's timestamp and keep it.
const FLOOR_LAG: Duration = Duration::from_millis(50);
/// The lists of inputs and effects keep room for this many.
const KEPT_ROOM: usize = 1024;

/// Proof that the lease was checked: the right to act for a range at one moment.
///
/// Whoever makes a guard has read the clock *after* receiving the input, and found `latest` inside
/// the lease. The step that follows counts as done at that reading, however long it takes.
#[derive(Debug)]
pub struct LeaseGuard<'a> {
    /// For timers.
    pub uptime: Uptime,
    /// The clock reading.
    pub clock: Interval,
    /// The end of the lease.
    pub lease_end: Timestamp,
    /// The node's source of timestamps.
    pub timestamps: &'a mut TimestampAllocator,
}

/// A leaseholder's working state. See the [crate] documentation.
#[derive(Debug)]
pub struct Tenure {
    span: Bounds,
    rows: Rows,
    coordinator: Coordinator,
    collector: Option<Collector>,
    /// See [`Self::enqueue`].
    inputs: Vec<TenureInput>,
    out: Outbox,
}

impl Tenure {
    /// Begins a tenure above `floor`, with the log's next entry at `index`. The engine must have
    /// all earlier entries, and `locks` and `horizon` must be what those entries left.
    pub fn new(
        guard: &mut LeaseGuard,
        span: Span,
        floor: Timestamp,
        locks: &Locks,
        horizon: Timestamp,
        index: u64,
    ) -> Self {
        let (span, locks) = (Bounds::new(span), &locks.list());
        let mut out = Outbox::new(RedoBuilder::new(index, locks));
        let mut rows = Rows::new(floor, locks, guard.uptime, &mut out);
        rows.horizon = horizon;
        let mut context = CoordinatorContext { span: &span, rows: &mut rows, guard, out: &mut out };
        let coordinator = Coordinator::new(locks, &mut context);
        Self { collector: Collector::new(&span), span, rows, coordinator, inputs: Vec::new(), out }
    }

    /// Takes a client's read or write. A commit is coordinated here if its id is in this range.
    pub fn serve_data(&mut self, guard: &mut LeaseGuard, caller: Caller, request: DataRequest) {
        self.take_data(guard, caller, request, false);
    }

    /// `is_unstored` says that the engine has no record of the request's [id](TenureInput::id).
    #[inline]
    fn take_data(
        &mut self,
        guard: &mut LeaseGuard,
        caller: Caller,
        request: DataRequest,
        is_unstored: bool,
    ) {
        match request {
            DataRequest::Commit(transaction) if transaction.ops.is_empty() => {
                self.reject(caller, "a transaction needs an operation");
            }
            DataRequest::Commit(transaction) => {
                self.ask(
                    guard,
                    caller,
                    (transaction.id.clone(), is_unstored),
                    Want::Commit(transaction),
                );
            }
            DataRequest::Find(id) => self.ask(guard, caller, (id, is_unstored), Want::Find),
            DataRequest::Write(op) if !op.action.is_exclusive() || op.action.is_claim() => {
                self.reject(
                    caller,
                    "op: needs a transaction, since repeating it would do it twice",
                );
            }
            DataRequest::Write(op) => {
                self.rows.write(guard, Writer::Alone(caller), &op, &mut self.out);
            }
            DataRequest::Read { key, when } => {
                self.read(
                    guard,
                    &key,
                    when,
                    Reader { caller, limit: None, after: Timestamp::ZERO },
                );
            }
            DataRequest::History { key, when, limit } => {
                self.read(
                    guard,
                    &key,
                    when,
                    Reader { caller, limit: Some(limit), after: Timestamp::ZERO },
                );
            }
            DataRequest::HistoryAfter { key, at, after, limit } => {
                self.read(guard, &key, When::At(at), Reader { caller, limit: Some(limit), after });
            }
            DataRequest::Scan { span, at, kind } => {
                assert!(at <= guard.clock.latest, "a scan must wait for its timestamp");
                let scan = HistoricalScan { span: *span, until: self.span.end.clone(), at, kind };
                self.rows.scan(guard, caller, Box::new(scan), guard.uptime, &mut self.out);
            }
        }
        self.count_local_votes(guard);
    }

    /// Takes a step of the commit protocol from another range.
    pub fn serve_protocol(
        &mut self,
        guard: &mut LeaseGuard,
        caller: Caller,
        request: ProtocolRequest,
    ) {
        self.take_protocol(guard, caller, request, false);
    }

    /// See [`Self::take_data`].
    #[inline]
    fn take_protocol(
        &mut self,
        guard: &mut LeaseGuard,
        caller: Caller,
        request: ProtocolRequest,
        is_unstored: bool,
    ) {
        match request {
            ProtocolRequest::Prepare { id, attempt, ranked } if ranked.op.action.is_claim() => {
                let claimed = ranked.op.key.clone();
                self.ask(
                    guard,
                    caller,
                    (claimed, is_unstored),
                    Want::ClaimId(Box::new(IdClaim { id, attempt, ranked })),
                );
            }
            ProtocolRequest::Prepare { id, attempt, ranked } => {
                let writer = Writer::Remote {
                    caller,
                    id,
                    attempt,
                    priority: ranked.priority,
                    is_distant: ranked.is_distant,
                };
                if ranked.above > Timestamp::ZERO {
                    self.rows.raise_floor(&ranked.op.key, ranked.above, &mut self.out);
                }
                self.rows.write(guard, writer, &ranked.op, &mut self.out);
            }
            ProtocolRequest::QueryIntent { key, attempt } => {
                self.rows.query_intent(caller, &key, attempt, &mut self.out);
            }
            ProtocolRequest::Pin { key, attempt } => {
                self.rows.confirm(guard.uptime, caller, (&key, attempt), None, &mut self.out);
            }
            ProtocolRequest::Confirm { key, attempt, at } => {
                self.rows.confirm(guard.uptime, caller, (&key, attempt), Some(at), &mut self.out);
            }
            ProtocolRequest::Resolve { key, attempt, decision } => {
                self.rows.resolve(guard, &key, attempt, (decision, 0), &mut self.out);
            }
            ProtocolRequest::QueryDecision { id, attempt } => {
                self.ask(guard, caller, (id, is_unstored), Want::Decision(attempt));
            }
            ProtocolRequest::QueryRefusal { id, attempt } => {
                self.ask(guard, caller, (id, is_unstored), Want::Refusal(attempt));
            }
        }
        self.count_local_votes(guard);
    }

    fn read(&mut self, guard: &mut LeaseGuard, key: &Key, when: When, reader: Reader) {
        let at = if let When::At(at) = when { Some(at) } else { None };
        assert!(at <= Some(guard.clock.latest), "a read must wait for its timestamp");
        self.rows.read(guard, key, at, reader, &mut self.out);
    }

    fn ask(&mut self, guard: &mut LeaseGuard, caller: Caller, id: (Key, bool), want: Want) {
        let Self { span, rows, coordinator, out, .. } = self;
        coordinator.ask(id, caller, want, &mut CoordinatorContext { span, rows, guard, out });
    }

    fn reject(&mut self, caller: Caller, problem: &str) {
        self.out.reject(caller, Rejection::Invalid(problem.into()));
    }

    /// Stores a restore's items, up to the first that is not this range's. The range must have been
    /// shut since before this tenure began, so that no row in memory can be outdated by the items.
    pub fn restore(&mut self, caller: Caller, items: &[Item]) {
        let count = items.iter().take_while(|item| self.span.contains(&item.position())).count();
        for item in items[..count].iter().cloned() {
            self.out.redo.write(&match item {
                Item::Version(key, version) => Change::Version(key, version),
                Item::Record(key, record) => Change::Record(key, record),
            });
        }
        self.out.once_durable(Effect::Reply(caller, Ok(Response::Loaded(count)), Reveals::NOTHING));
    }

    /// Takes the result of an [`Effect::Ask`] of this tenure.
    pub fn hear(
        &mut self,
        guard: &mut LeaseGuard,
        tag: RequestTag,
        result: Result<Response, Failure>,
    ) {
        let Self { span, rows, coordinator, out, .. } = self;
        match (out.answered(tag), result) {
            (Asked::Vote(vote_id), result) => {
                let vote = result.and_then(|response| match response {
                    Response::Vote(vote) => Ok(vote),
                    _ => Err(Failure::OutcomeUnknown),
                });
                coordinator.vote(vote_id, vote, &mut CoordinatorContext { span, rows, guard, out });
            }
            (Asked::Decision { key, attempt }, Ok(Response::Decision(decision))) => {
                rows.resolve(guard, &key, attempt, (decision, 0), out);
            }
            (Asked::Refusal { key, attempt }, Ok(Response::Record(Some(record)))) => {
                // This range's own coordinator tells of a refusal before that is durable. If the tenure
                // has been deposed since, the record may be another attempt's.
                let ending =
                    (record.attempt == attempt).then_some((record.timestamp, record.outcome));
                rows.end_claim(guard, &key, attempt, ending, out);
            }
            (Asked::Decision { key, attempt } | Asked::Refusal { key, attempt }, _) => {
                rows.unanswered(key, attempt);
            }
            (Asked::Reservations(key), page) => rows.rebuild_index(guard, &key, page, out),
            (Asked::LastChange(recheck), result) => {
                if let Some((vote_id, vote)) = recheck.hear(result, out) {
                    coordinator.vote(
                        vote_id,
                        vote,
                        &mut CoordinatorContext { span, rows, guard, out },
                    );
                }
            }
        }
        self.count_local_votes(guard);
    }

    /// Takes the answer to something that this tenure asked of the engine.
    pub fn loaded(&mut self, guard: &mut LeaseGuard, key: &Key, answer: Answer) {
        let Self { span, rows, coordinator, collector, out, .. } = self;
        match answer {
            Answer::Head(head) => rows.loaded(guard, key, head, out),
            Answer::Record(record) => {
                coordinator.loaded(key, record, &mut CoordinatorContext { span, rows, guard, out });
            }
            Answer::Scanned { result: Scanned::Rows(page), next } => {
                rows.preloaded(span, page, next)
            }
            Answer::ArchiveFailed(fault) => coordinator.load_failed(key, fault, out),
            Answer::Garbage { found, next } => {
                collector.as_mut().expect("it asked").found(found, next, rows, out);
            }
            other => panic!("the engine answered a load with {other:?}"),
        }
        self.count_local_votes(guard);
    }

    /// Call every few milliseconds. Asks about inherited intents, settles deferred intents, gets busy rows past stalled ones, times out
    /// scans that may be in a deadlock, and frees the ids whose claims came to nothing.
    pub fn tick(&mut self, guard: &mut LeaseGuard) {
        self.rows.query_inherited(&mut self.out);
        self.rows.resume(guard, &mut self.out);
        self.rows.pass_stragglers(guard, &mut self.out);
        self.rows.break_deadlocks(guard.uptime, &mut self.out);
        let Self { span, rows, coordinator, out, .. } = self;
        coordinator.release_claims(&mut CoordinatorContext { span, rows, guard, out });
        self.count_local_votes(guard);
    }

    /// Call about ten times a second. Checks timeouts, and returns a new safe time: once the log is
    /// applied up to the returned index, nothing at or below the timestamp will ever change.
    pub fn sweep(&mut self, guard: &mut LeaseGuard) -> (u64, Timestamp) {
        self.rows.check_timeouts(guard, &mut self.out);
        self.rows.retry_with_room(guard, &mut self.out);
        self.coordinator.check_timeouts(guard.uptime, &mut self.out);
        self.count_local_votes(guard);
        let settled = self.rows.close(guard.clock.earliest - FLOOR_LAG);
        (self.out.redo.index_so_far(), settled.min(self.coordinator.recorded_through()))
    }

    /// Call as often as [`Self::sweep`]. Goes on with the garbage collection of versions that are
    /// older than `retention`.
    pub fn collect(&mut self, guard: &LeaseGuard, retention: Duration) {
        if let Some(collector) = &mut self.collector {
            collector.search(guard.clock.earliest, retention, &mut self.out);
        }
    }

    #[inline]
    fn count_local_votes(&mut self, guard: &mut LeaseGuard) {
        if !self.out.votes.is_empty() || !self.out.claimed.is_empty() {
            self.hear_own_rows(guard);
        }
    }

    fn hear_own_rows(&mut self, guard: &mut LeaseGuard) {
        let Self { span, rows, coordinator, out, .. } = self;
        while let Some((vote_id, vote)) = out.votes.pop_front() {
            coordinator.vote(vote_id, vote, &mut CoordinatorContext { span, rows, guard, out });
        }
        if !out.claimed.is_empty() {
            coordinator.take_claimed_records(&mut CoordinatorContext { span, rows, guard, out });
        }
    }

    /// Says which new writes the range takes.
    pub fn set_intake(&mut self, intake: Intake) {
        self.out.intake = intake;
    }

    /// Notes that the engine has the log up to `written`.
    pub fn note_written(&mut self, written: u64) {
        self.coordinator.written = written;
    }

    /// Frees memory, now that the engine has the log up to `written`: records that the engine
    /// has, and up to `rows` idle rows.
    pub fn shrink(&mut self, written: u64, rows: usize) {
        self.note_written(written);
        self.coordinator.forget();
        self.inputs.shrink_to(KEPT_ROOM);
        self.out.effects.shrink_to(KEPT_ROOM);
        self.out.shrink();
        if !self.collector.as_ref().is_some_and(Collector::is_searching) {
            self.rows.evict(rows, written);
        }
    }

    /// Call after [`Self::shrink`]. Goes on loading the range's rows before they are needed, if it is busy enough, and
    /// the node has `room` for so many. Returns how many are on their way.
    pub fn preload(&mut self, room: usize) -> usize {
        self.rows.preload(&self.span, room, &mut self.out)
    }

    /// The range's floor, and the highest timestamp that the tenure has served without logging it.
    pub fn served(&self) -> (Timestamp, Timestamp) {
        (self.rows.floor(), self.rows.high())
    }

    /// The highest timestamp at which a read of a row has begun since the last call, or zero. The
    /// range's log must cover it before the read's answer is seen.
    pub fn take_highest_read(&mut self) -> Timestamp {
        std::mem::take(&mut self.rows.highest_read)
    }

    /// Whether a write has lately had to wait for the row.
    pub fn is_contended(&self, key: &Key) -> bool {
        self.rows.is_contended(key)
    }

    /// Some rows that were lately in use, as they will be once all of this tenure's redo is applied.
    pub fn warm_rows(&self) -> WarmRows {
        self.rows.warm_rows()
    }

    /// Takes an earlier tenure's rows, before any input. Nothing may have written them since.
    pub fn warm_up(&mut self, rows: WarmRows) {
        self.rows.warm_up(rows);
    }

    /// How many intents its rows have.
    pub fn intents(&self) -> usize {
        self.rows.intents()
    }

    /// Says for how many more intents the node has memory, in all its ranges together.
    pub fn set_spare_intents(&mut self, spare: usize) {
        self.rows.set_spare_intents(spare);
    }

    /// The indexes of its rows' reservations.
    pub fn indexes(&mut self) -> &mut crate::Indexes {
        self.rows.indexes()
    }

    /// How many rows are in memory.
    pub fn cached_rows(&self) -> usize {
        self.rows.cached()
    }

    /// The [weight](tally_types::Request::weight) of the transactions that have no outcome yet.
    pub fn open_commits(&self) -> usize {
        self.coordinator.open_weight()
    }

    /// The encoded size of the range's intents and staging records.
    pub fn lock_bytes(&self) -> usize {
        self.out.redo.locks.current_bytes()
    }

    /// Whether the tenure has done work that is not yet in the log.
    pub fn has_redo(&self) -> bool {
        !self.out.redo.is_empty()
    }

    /// Takes that work, which must become the log's entry number `index`.
    pub fn take_redo(&mut self, index: u64) -> Option<Redo> {
        let Self { rows, coordinator, out, .. } = self;
        out.redo.take(index, |log| {
            rows.checkpoint(log);
            coordinator.checkpoint(log);
        })
    }

    /// Sets the index of the next redo. Call it straight after taking a redo, which may have filled
    /// several entries, and after which the range may have logged something else.
    pub fn skip_to(&mut self, index: u64) {
        self.out.redo.skip_to(index);
    }

    /// Takes the effects so far, each with the index that must commit first.
    pub fn take_effects(&mut self) -> impl Iterator<Item = (u64, Effect)> {
        self.out.effects.drain(..)
    }

    /// Ends the tenure and sends its callers away. Returns the last effects, and the highest
    /// timestamp that it served without logging it.
    pub fn end(mut self) -> (Vec<(u64, Effect)>, Timestamp) {
        self.coordinator.end(&self.span, &mut self.out);
        let high = self.rows.end(&mut self.out);
        (self.out.effects, high)
    }
}
