//! The admission queue, which says when the node takes each client's call.
//!
//! Frames and disk completions finish work that the cluster has already accepted, so a turn takes
//! all of them. Calls start new work, so a turn takes only some. Each [`Class`] of call has a lane,
//! and lanes that have a backlog get equal shares of the turn, so no class can starve another.

use std::{mem, num::NonZeroU32, time::Duration};

use tally_range::PlainCommit;
use tally_types::{DataRequest, Overload, Request, Uptime, prefetch};

pub(crate) use super::lane::{Applicant, Queued};
use super::{
    bulkheads::Bulkheads,
    lane::{Lane, Queueable, Refusals},
    limits::{
        MAX_QUEUED, MAX_WEIGHT_PER_TURN, MAX_WINDOW_GROWTH, OVERLOAD_MEMORY,
        ROUND_TRIPS_PER_COMMIT, TARGET_COMMIT_TIME, TARGET_TURN_TIME,
    },
    window::{Period, Window},
};
use crate::{Limits, ReadList};

/// Calls that wait for the same things.
#[derive(Clone, Copy, Debug)]
enum Class {
    /// Pings, calls that find routes, and the steps of audits. They are few, and holding them back
    /// would waste more work than it saved: a node that answers no ping is taken for dead.
    Control,
    Read,
    /// A commit on accounts that are otherwise idle. It passes a flood on many accounts, as a sparse
    /// flow does in FQ-CoDel (RFC 8290).
    SparseWrite,
    Write,
}

const CLASSES: [Class; 4] = [Class::Control, Class::Read, Class::SparseWrite, Class::Write];

impl Class {
    fn of(applicant: &Applicant) -> Self {
        match &applicant.call.request {
            _ if applicant.is_sparse => Self::SparseWrite,
            Request::Data(DataRequest::Commit(_) | DataRequest::Write(_)) => Self::Write,
            Request::Data(DataRequest::Scan { .. }) => Self::Control,
            Request::Data(_) => Self::Read,
            _ => Self::Control,
        }
    }
}

/// What is behind with the work that the node has already taken.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Backpressure {
    /// The storage engine. Reads and writes wait.
    pub engine: bool,
    /// The nodes that have this node's prepares. Writes wait.
    pub participants: bool,
}

impl Backpressure {
    fn holds_back(self, class: Class) -> bool {
        match class {
            Class::Control => false,
            Class::Read => self.engine,
            Class::SparseWrite | Class::Write => self.engine || self.participants,
        }
    }
}

#[derive(Debug)]
pub(crate) struct AdmissionQueue {
    bulkheads: Bulkheads,
    /// By class.
    lanes: [Lane<Queued>; CLASSES.len()],
    /// The weight that this turn has taken, by class.
    taken: [usize; CLASSES.len()],
    /// The class that wins a tie. It rotates, since one heavy call can fill a turn.
    first: usize,
    backpressure: Backpressure,
    refusals: Refusals,
    /// The weight that a turn may take.
    turn_window: Window,
    turn_period: Period,
    commit_period: Period,
    min_queued_prepares: usize,
    overloaded_until: Uptime,
}

impl AdmissionQueue {
    pub fn new(limits: &Limits) -> Self {
        let Limits { commits_per_account, queued_writes, queued_reads, queued_prepares, .. } =
            *limits;
        Self {
            bulkheads: Bulkheads::new(commits_per_account, queued_writes, limits.payload_bytes),
            lanes: CLASSES.map(|class| match class {
                Class::Control | Class::Read => {
                    Lane::new(Overload::NodeQueue, MAX_QUEUED).with_max_calls(queued_reads)
                }
                Class::SparseWrite | Class::Write => Lane::new(Overload::NodeQueue, queued_writes),
            }),
            taken: [0; CLASSES.len()],
            first: 0,
            backpressure: Backpressure::default(),
            refusals: Vec::new(),
            turn_window: Window::default(),
            turn_period: Period::new(TARGET_TURN_TIME),
            commit_period: Period::new(TARGET_COMMIT_TIME),
            min_queued_prepares: queued_prepares,
            overloaded_until: Uptime::ZERO,
        }
    }

    /// Takes a call that has just arrived, and gives it back if the node is to serve it at once.
    #[inline]
    pub fn offer(&mut self, now: Uptime, applicant: Applicant) -> Option<Applicant> {
        let applicant = self.bulkheads.enter(now, applicant, &mut self.refusals)?;
        let class = Class::of(&applicant);
        if self.admit(class, applicant.weight) {
            return Some(applicant);
        }
        self.lanes[class as usize].push(now, Queued::Call(applicant), &mut self.refusals);
        None
    }

    /// The same for a list of reads.
    pub fn offer_reads(&mut self, now: Uptime, list: ReadList) -> Option<ReadList> {
        if self.admit(Class::Read, list.calls.len()) {
            return Some(list);
        }
        self.lanes[Class::Read as usize].push(now, Queued::Reads(list), &mut self.refusals);
        None
    }

    /// As [`Self::offer`] for each of `commits`. It leaves those that are to be served at once, with their permits.
    pub fn offer_commits(&mut self, now: Uptime, commits: &mut Vec<PlainCommit>, arrived: Uptime) {
        if self.bulkheads.waiting() > 0 {
            // A commit that has to wait is weighed by its transaction, which another thread made. Waiting for each in
            // turn would slow the node just when it is behind.
            commits.iter().for_each(|commit| prefetch(&*commit.transaction));
            commits.iter().for_each(|commit| prefetch(&commit.transaction.ops[..]));
        }
        commits.retain_mut(|commit| {
            let Some((permit, is_sparse)) = self.bulkheads.try_enter(now, commit) else {
                let passed = self.offer(now, Applicant::of(commit, arrived));
                assert!(passed.is_none(), "a commit meets the same bulkheads in a list as alone");
                return false;
            };
            commit.caller.permit = Some(permit);
            let class = if is_sparse { Class::SparseWrite } else { Class::Write };
            let is_admitted = self.admit(class, 1);
            if !is_admitted {
                let call = Queued::Call(Applicant { is_sparse, ..Applicant::of(commit, arrived) });
                self.lanes[class as usize].push(now, call, &mut self.refusals);
            }
            is_admitted
        });
    }

    /// Takes room in this turn for a call that has just arrived, unless that call must wait.
    #[inline]
    fn admit(&mut self, class: Class, weight: usize) -> bool {
        // Arrivals leave half the turn to any other lanes' backlog.
        let share = if self.is_ready() { self.turn_limit() / 2 } else { self.turn_limit() };
        let has_room = self.lanes[class as usize].is_empty()
            && !self.backpressure.holds_back(class)
            && self.taken.iter().sum::<usize>() < share;
        if has_room {
            self.taken[class as usize] += weight;
        }
        has_room
    }

    /// Takes a call that has already had its turn at a relay, and gives it back unless it must wait
    /// at a bulkhead.
    #[inline]
    pub fn offer_relayed(&mut self, now: Uptime, applicant: Applicant) -> Option<Applicant> {
        self.bulkheads.enter(now, applicant, &mut self.refusals)
    }

    /// Notes that a call has been answered, with an outcome or else with a rejection.
    #[inline]
    pub fn answered(&mut self, permit: Option<NonZeroU32>, has_outcome: bool) {
        self.bulkheads.leave(permit, has_outcome);
    }

    /// Sets the least round trip to the farthest peer, which is delay that no queue has caused.
    pub fn set_distance(&mut self, round_trip: Duration) {
        self.commit_period.length = TARGET_COMMIT_TIME + round_trip * ROUND_TRIPS_PER_COMMIT;
    }

    /// How many prepares the node may have queued at other nodes. It is twice what one account's
    /// commits can be, so that they cannot use it up.
    pub fn prepare_limit(&self) -> usize {
        let least = self.min_queued_prepares;
        (2 * self.bulkheads.total_window()).clamp(least, least * MAX_WINDOW_GROWTH)
    }

    /// Moves the waiting calls on, and refuses those that have waited too long. Call it once a
    /// turn, before [`Self::pop`].
    pub fn advance(&mut self, now: Uptime) {
        if let Some(periods) = self.turn_period.end(now) {
            self.turn_window.roll(periods);
        }
        if let Some(periods) = self.commit_period.end(now) {
            self.bulkheads.roll_windows(periods);
        }
        for applicant in self.bulkheads.release(now, &mut self.refusals) {
            self.lanes[Class::Write as usize].push(
                now,
                Queued::Call(applicant),
                &mut self.refusals,
            );
        }
        self.lanes.iter_mut().for_each(|lane| lane.expire(now, &mut self.refusals));
    }

    /// The next waiting call, or list of reads, that this turn has time for.
    pub fn pop(&mut self) -> Option<Queued> {
        if !self.has_time() {
            return None;
        }
        let class = self.ready_classes().min_by_key(|class| self.taken[*class as usize])?;
        let queued = self.lanes[class as usize].pop()?;
        self.taken[class as usize] += queued.weight();
        Some(queued)
    }

    /// The calls that have been refused. Each must be answered. Call it after [`Self::pop`].
    pub fn take_refusals(&mut self, now: Uptime) -> Refusals {
        let others = Backpressure { engine: false, ..self.backpressure };
        for (class, lane) in CLASSES.into_iter().zip(&mut self.lanes) {
            if lane.is_slow(now) && !others.holds_back(class) {
                self.overloaded_until = now + OVERLOAD_MEMORY;
            }
            lane.shed(now, &mut self.refusals);
        }
        mem::take(&mut self.refusals)
    }

    /// Ends a turn, and says what the next must hold back.
    pub fn end_turn(&mut self, backpressure: Backpressure) {
        self.turn_window.note_finished(self.taken.iter().sum::<usize>() as u32);
        self.first = (self.first + 1) % CLASSES.len();
        (self.taken, self.backpressure) = ([0; CLASSES.len()], backpressure);
    }

    /// Whether this turn may take more calls.
    pub fn has_time(&self) -> bool {
        self.taken.iter().sum::<usize>() < self.turn_limit()
    }

    /// Notes how long the node's log takes to sync. If that alone keeps windows from growing, then
    /// whatever waits is waiting for this node.
    pub fn note_sync_time(&mut self, now: Uptime, sync_time: Duration) {
        if sync_time > TARGET_COMMIT_TIME && self.waiting() > 0 {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
    }

    /// Whether calls have lately had a long wait for this node's own thread, engine or log.
    pub fn is_overloaded(&self, now: Uptime) -> bool {
        now < self.overloaded_until
    }

    /// Whether some call waits only for the node's thread.
    pub fn is_ready(&self) -> bool {
        CLASSES.into_iter().any(|class| self.can_serve(class))
    }

    /// Whether another turn would move a call on.
    pub fn wants_turn(&self) -> bool {
        self.is_ready() || self.bulkheads.can_release()
    }

    /// The weight of the calls that wait.
    pub fn waiting(&self) -> usize {
        self.bulkheads.waiting() + self.lanes.iter().map(Lane::weight).sum::<usize>()
    }

    fn turn_limit(&self) -> usize {
        let least = MAX_WEIGHT_PER_TURN;
        self.turn_window.settled_size().clamp(least, least * MAX_WINDOW_GROWTH)
    }

    fn can_serve(&self, class: Class) -> bool {
        !self.lanes[class as usize].is_empty() && !self.backpressure.holds_back(class)
    }

    fn ready_classes(&self) -> impl Iterator<Item = Class> {
        let in_rotation = CLASSES.into_iter().cycle().skip(self.first).take(CLASSES.len());
        in_rotation.filter(|class| self.can_serve(*class))
    }
}

#[cfg(test)]
mod tests;
