//! Lending a tenure out, so that another thread can run its queued inputs while the node goes on.
//!
//! ```text
//!   at home ── begin_batch ──▶ lent ── Batch::run ──▶ has run ── take_back ──▶ at home
//!                                └───────────── take_back ─────────────────────▶
//! ```
//!
//! A tenure has one batch out at a time, so it sees inputs and readings of the clock in the order
//! in which the node did. Inputs that come meanwhile wait for the next batch. A tick or a proposal
//! that finds the tenure lent is made up for when it is back. Anything rarer, such as a sweep or a
//! split, takes the tenure back at once: it waits for a batch that is running, and cancels one that
//! has not begun. That loses nothing, since an input that is still queued has had no effect.

use std::{
    mem,
    sync::{Arc, Mutex, MutexGuard},
};

use tally_storage::RecordFilter;
use tally_txn::{Effect, LeaseGuard, Tenure, TenureInput, TimestampAllocator};
use tally_types::{
    Interval, Key, RangeId, Step, Steps, Timestamp, Uptime,
    testhooks::{Bug, planted, reached},
};

use super::{Leader, LeaderContext, Phase};
use crate::{
    Answers, Host, PlainCommit, RangeState, StrongRead,
    answers::AnswerSorter,
    call_lists::CallLists,
    steps::{StepQueue, StepSorter},
};

/// Backpressure: once this many inputs wait for a lent tenure, the node waits for the tenure too.
const MAX_WAITING_INPUTS: usize = 4096;

/// A tenure with its queued inputs, and the proof that its lease covers a reading of the clock that
/// was taken after they arrived.
struct Loan {
    tenure: Box<Tenure>,
    lists: CallLists,
    queued_steps: StepQueue,
    answers: AnswerSorter,
    steps: StepSorter,
    uptime: Uptime,
    clock: Interval,
    lease_end: Timestamp,
    timestamps: TimestampAllocator,
    has_run: bool,
}

/// Empty once the leader has taken its tenure back.
#[derive(Clone, Default)]
struct SharedLoan(Arc<Mutex<Option<Loan>>>);

impl SharedLoan {
    fn lock(&self) -> MutexGuard<'_, Option<Loan>> {
        self.0.lock().expect("a panic ends the process")
    }
}

/// The right to run a tenure's queued inputs, on any thread and at any later time. The node must then
/// [give it back](crate::Replica::finish_batch).
pub struct Batch {
    range: RangeId,
    inputs: usize,
    loan: SharedLoan,
    was_run: bool,
}

impl Batch {
    /// The tenure's range.
    pub fn range(&self) -> RangeId {
        self.range
    }

    /// How many inputs there are to run.
    pub fn inputs(&self) -> usize {
        self.inputs
    }

    /// Runs them, unless the batch has been cancelled. `records` must be the filter of the node's engine.
    pub fn run(&mut self, records: &dyn RecordFilter) {
        assert!(!mem::replace(&mut self.was_run, true), "a batch runs once");
        let mut loan = self.loan.lock();
        let Some(loan) = &mut *loan else { return };
        let Loan { uptime, clock, lease_end, .. } = *loan;
        let Loan { tenure, lists, queued_steps, answers, steps, timestamps, has_run, .. } = loan;
        *has_run = true;
        assert!(clock.latest < lease_end || planted(Bug::ServePastLease), "the lease has ended");
        let guard = &mut LeaseGuard { uptime, clock, lease_end, timestamps };
        mem::take(queued_steps).unpack_into(tenure);
        let mut lists = mem::take(lists);
        lists.take_commits().for_each(|commit| tenure.enqueue(commit));
        let count = lists.count();
        let sink = &mut |index, effect: &Effect| {
            if Answers::takes(effect) {
                answers.add(index, effect, count);
            } else if StepSorter::takes(effect) {
                steps.add(index, effect);
            } else {
                return false;
            }
            true
        };
        tenure.run(guard, records, sink);
        for list in lists.reads {
            tenure.serve_reads(guard, &list, |read| (read.caller(), &read.key), sink);
        }
    }
}

/// What the node reads of a tenure.
#[derive(Clone, Copy)]
struct Gauges {
    served: (Timestamp, Timestamp),
    cached_rows: usize,
    open_commits: usize,
    lock_bytes: usize,
}

enum Whereabouts {
    Home(Box<Tenure>),
    /// With the gauges as they were when it left.
    Lent(SharedLoan, Gauges),
}

/// What was due while a tenure was lent.
#[derive(Clone, Copy, Default)]
pub(crate) struct Missed {
    pub tick: bool,
    pub proposal: bool,
}

/// A leader's tenure, which may be lent to another thread. Each figure is the [`Tenure`]'s own, as of
/// the last moment at which it was at home.
pub struct RunningTenure {
    whereabouts: Whereabouts,
    /// The inputs that have come since it was lent.
    waiting: Vec<TenureInput>,
    /// The lists of calls for its next batch.
    lists: CallLists,
    queued_steps: StepQueue,
    /// The answers and the steps from its last batch, each list with the index that must commit first.
    answers: Vec<(u64, Answers)>,
    steps: Vec<(u64, Steps)>,
    /// The uptime of the last reading of the clock at which it was let act.
    acted_at: Uptime,
    pub(crate) missed: Missed,
}

impl RunningTenure {
    pub(super) fn new(tenure: Tenure) -> Self {
        let (waiting, lists, queued_steps, answers, steps, acted_at, missed) = Default::default();
        let whereabouts = Whereabouts::Home(Box::new(tenure));
        Self { whereabouts, waiting, lists, queued_steps, answers, steps, acted_at, missed }
    }

    /// See [`Tenure::served`].
    pub fn served(&self) -> (Timestamp, Timestamp) {
        self.gauge(Tenure::served, |gauges| gauges.served)
    }

    /// See [`Tenure::cached_rows`].
    pub fn cached_rows(&self) -> usize {
        self.gauge(Tenure::cached_rows, |gauges| gauges.cached_rows)
    }

    /// See [`Tenure::open_commits`].
    pub fn open_commits(&self) -> usize {
        self.gauge(Tenure::open_commits, |gauges| gauges.open_commits)
    }

    /// See [`Tenure::lock_bytes`].
    pub fn lock_bytes(&self) -> usize {
        self.gauge(Tenure::lock_bytes, |gauges| gauges.lock_bytes)
    }

    /// How many inputs wait for it to come home.
    pub fn waiting(&self) -> usize {
        self.gauge(|_| 0, |_| self.waiting.len() + self.listed())
    }

    /// How many inputs are in its lists.
    fn listed(&self) -> usize {
        self.lists.count() + self.queued_steps.count()
    }

    /// Whether it may have done work that is not yet in the log.
    pub fn has_redo(&self) -> bool {
        self.gauge(Tenure::has_redo, |_| true)
    }

    /// See [`Tenure::is_contended`]. Only placement asks, just after a sweep has brought the tenure home.
    pub(super) fn is_contended(&self, key: &Key) -> bool {
        self.gauge(|tenure| tenure.is_contended(key), |_| false)
    }

    pub(crate) fn is_lent(&self) -> bool {
        self.gauge(|_| false, |_| true)
    }

    /// Whether it is at home, with inputs to run.
    pub(crate) fn is_runnable(&self) -> bool {
        self.gauge(|tenure| tenure.queued() + self.listed() > 0, |_| false)
    }

    #[inline]
    fn gauge<T>(&self, at_home: impl FnOnce(&Tenure) -> T, lent: impl FnOnce(&Gauges) -> T) -> T {
        match &self.whereabouts {
            Whereabouts::Home(tenure) => at_home(tenure),
            Whereabouts::Lent(_, gauges) => lent(gauges),
        }
    }

    /// The tenure, which must be at home.
    pub(super) fn get(&mut self) -> &mut Tenure {
        let Whereabouts::Home(tenure) = &mut self.whereabouts else { panic!("{IS_LENT}") };
        tenure
    }

    /// The same, to act at the reading of `guard`.
    pub(super) fn get_for(&mut self, guard: &LeaseGuard) -> &mut Tenure {
        let last = mem::replace(&mut self.acted_at, guard.uptime);
        assert!(last <= guard.uptime, "a tenure must get the clock's readings in order");
        self.get()
    }

    pub(super) fn into_inner(self) -> Box<Tenure> {
        let Whereabouts::Home(tenure) = self.whereabouts else { panic!("{IS_LENT}") };
        tenure
    }

    /// Has the node dispatch the queued calls afresh. The tenure must be at home.
    pub(super) fn withdraw_calls(&mut self, host: &mut Host) {
        mem::take(&mut self.queued_steps).unpack_into(self.get());
        host.out.retries.extend(self.get().withdraw_calls());
        host.out.retries.extend(mem::take(&mut self.lists).into_calls());
    }

    pub(super) fn take_answers(&mut self) -> impl Iterator<Item = (u64, Answers)> {
        self.answers.drain(..)
    }

    pub(super) fn take_steps(&mut self) -> impl Iterator<Item = (u64, Steps)> {
        self.steps.drain(..)
    }

    fn lend(&mut self, state: &RangeState, guard: LeaseGuard) -> Batch {
        assert!(self.waiting.is_empty(), "a batch has every input that came before it");
        assert!(self.answers.is_empty() && self.steps.is_empty(), "batches' lists leave in order");
        let (range, listed) = (state.descriptor.id, self.listed());
        let (lists, queued_steps) = (mem::take(&mut self.lists), mem::take(&mut self.queued_steps));
        let tenure = self.get_for(&guard);
        let batch = Batch {
            range,
            inputs: tenure.queued() + listed,
            loan: SharedLoan::default(),
            was_run: false,
        };
        let gauges = Gauges {
            served: tenure.served(),
            cached_rows: tenure.cached_rows(),
            open_commits: tenure.open_commits(),
            lock_bytes: tenure.lock_bytes(),
        };
        let lent = Whereabouts::Lent(batch.loan.clone(), gauges);
        let Whereabouts::Home(tenure) = mem::replace(&mut self.whereabouts, lent) else {
            unreachable!("it was just seen at home")
        };
        let LeaseGuard { uptime, clock, lease_end, timestamps } = guard;
        let timestamps = timestamps.clone();
        let answers = AnswerSorter::new(state.applied.index, state.covered(), clock.earliest);
        *batch.loan.lock() = Some(Loan {
            tenure,
            lists,
            queued_steps,
            answers,
            steps: StepSorter::new(state.applied.index),
            uptime,
            clock,
            lease_end,
            timestamps,
            has_run: false,
        });
        batch
    }

    /// Brings the tenure home, and returns the highest timestamp at which its batch began a read.
    pub(super) fn bring_home(&mut self, range: RangeId, host: &mut Host) -> Timestamp {
        let Whereabouts::Lent(loan, _) = &self.whereabouts else { return Timestamp::ZERO };
        let Loan { mut tenure, lists, queued_steps, answers, steps, has_run, .. } =
            loan.lock().take().expect("only this takes it");
        if has_run {
            // These were ahead of the clock.
            host.out.retries.extend(tenure.withdraw_calls());
        } else {
            reached("batch cancelled");
            queued_steps.unpack_into(&mut tenure);
        }
        tenure.enqueue_all(&mut self.waiting);
        self.lists.put_back(lists);
        self.answers.extend(answers.into_lists());
        self.steps.extend(steps.into_lists());
        if tenure.queued() + self.listed() > 0 {
            host.out.runnable.push(range);
        }
        let read = tenure.take_highest_read();
        self.whereabouts = Whereabouts::Home(tenure);
        read
    }
}

const IS_LENT: &str = "a tenure must be taken back before it is used";

impl Leader {
    /// Queues an input for the tenure, which must be running.
    #[inline]
    pub fn enqueue(&mut self, input: TenureInput, host: &mut Host) {
        let Phase::Serving(id, running) = &mut self.phase else { panic!("no tenure is running") };
        let needs_node = match &mut running.whereabouts {
            Whereabouts::Home(tenure) => {
                tenure.enqueue(input);
                tenure.queued() == 1
            }
            Whereabouts::Lent(..) => {
                running.waiting.push(input);
                running.waiting() == MAX_WAITING_INPUTS
            }
        };
        if needs_node {
            host.out.runnable.push(id.range);
        }
    }

    /// The same for a prepare, a vote or a decision.
    #[inline]
    pub fn enqueue_step(&mut self, step: Step, host: &mut Host) {
        let Phase::Serving(id, running) = &mut self.phase else { panic!("no tenure is running") };
        running.queued_steps.push(step);
        if running.queued_steps.count() == 1 || running.waiting() == MAX_WAITING_INPUTS {
            host.out.runnable.push(id.range);
        }
    }

    /// The same for a list of strong reads.
    pub fn enqueue_reads(&mut self, reads: Vec<StrongRead>, host: &mut Host) {
        let Phase::Serving(id, running) = &mut self.phase else { panic!("no tenure is running") };
        running.lists.add_reads(reads);
        host.out.runnable.push(id.range);
    }

    /// The same for a list of commits.
    pub fn enqueue_commits(&mut self, commits: Vec<PlainCommit>, host: &mut Host) {
        let Phase::Serving(id, running) = &mut self.phase else { panic!("no tenure is running") };
        running.lists.add_commits(commits);
        host.out.runnable.push(id.range);
    }

    /// Lends the tenure out, if it has inputs and may act. A suspended tenure keeps its answers, but
    /// its calls are sent to wait at the replica, like any other calls that find no leaseholder.
    /// The engine has the log up to `written`.
    pub fn begin_batch(&mut self, written: u64, ctx: &mut LeaderContext) -> Option<Batch> {
        if self.tenure()?.1.waiting() >= MAX_WAITING_INPUTS {
            reached("node waits for a tenure");
            self.take_back(ctx);
        }
        let Phase::Serving(_, running) = &mut self.phase else { return None };
        if !running.is_runnable() {
            return None;
        }
        let Some(guard) = Self::lease_guard(self.range, &self.lease, ctx.host) else {
            reached("inputs held for a suspended tenure");
            running.withdraw_calls(ctx.host);
            return None;
        };
        running.get().note_written(written);
        Some(running.lend(ctx.state, guard))
    }

    /// Takes the tenure back from a batch that has run, unless it has been taken back already.
    pub fn finish_batch(&mut self, batch: Batch, ctx: &mut LeaderContext) -> Missed {
        assert!(batch.was_run, "an executor runs each batch before it gives it back");
        assert_eq!(batch.range, self.range, "a batch goes back to its own range");
        let Phase::Serving(_, running) = &mut self.phase else { return Missed::default() };
        let missed = mem::take(&mut running.missed);
        if matches!(&running.whereabouts, Whereabouts::Lent(it, _) if Arc::ptr_eq(&it.0, &batch.loan.0))
        {
            self.take_back(ctx);
        }
        missed
    }

    /// Brings the tenure home if it is lent, and passes its effects on.
    pub fn take_back(&mut self, ctx: &mut LeaderContext) {
        if let Phase::Serving(_, running) = &mut self.phase
            && running.is_lent()
        {
            let read = running.bring_home(self.range, ctx.host);
            self.raise_ceiling(read, ctx);
            self.drain_effects(ctx);
        }
    }
}
