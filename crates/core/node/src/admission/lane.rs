//! A first-in, first-out queue of calls that bounds their delay.
//!
//! It follows the idea of CoDel (Nichols and Jacobson, "Controlling Queue Delay", 2012). A queue
//! that drains in time is absorbing a burst or a stall, and may grow long. A *standing* queue only
//! adds delay, and is kept short. Here a queue is standing from when a call times out in it, or
//! finds it both full and slow, until the refusals stop.
//!
//! Repeated calls go first. An earlier copy of such a call may have taken effect, so a refusal
//! would not tell its client the outcome.

use std::{collections::VecDeque, num::NonZeroU32};

use tally_range::PlainCommit;
use tally_txn::{Caller, Origin};
use tally_types::{Call, DataRequest, Overload, Uptime};

use super::limits::{
    OVERLOADED_AFTER, QUEUE_TIMEOUT, STANDING_QUEUE_MEMORY, STANDING_QUEUE_TIMEOUT,
};
use crate::ReadList;

/// An empty queue keeps room for this many calls.
const KEPT_ROOM: usize = 4096;

/// A client's call that the node has not yet taken.
#[derive(Debug)]
pub(crate) struct Applicant {
    /// The client, or the relay that passed its call on.
    pub origin: Origin,
    pub call: Call,
    pub arrived: Uptime,
    pub weight: usize,
    /// It is a commit, and its accounts have few others under way.
    pub is_sparse: bool,
    /// Its permit at the bulkheads, once it has one.
    pub permit: Option<NonZeroU32>,
}

impl Applicant {
    pub fn new(origin: Origin, call: Call, arrived: Uptime) -> Self {
        Self {
            origin,
            weight: call.request.weight(),
            call,
            arrived,
            is_sparse: false,
            permit: None,
        }
    }

    /// A listed commit that has to wait by itself.
    pub fn of(commit: &PlainCommit, arrived: Uptime) -> Self {
        let Caller { origin, id, waited_millis, permit } = commit.caller;
        let request = DataRequest::Commit(commit.transaction.clone()).into();
        let call = Call { waited_millis, ..Call::new(id, request) };
        Self { permit, ..Self::new(origin, call, arrived) }
    }

    pub fn caller(&self) -> Caller {
        Caller { permit: self.permit, ..Caller::of(self.origin, &self.call) }
    }

    /// Whether a refusal would not tell its client the outcome.
    pub fn is_in_doubt(&self) -> bool {
        self.call.id.is_in_doubt()
    }
}

/// What can wait in a lane: one call, or several that are taken or refused together.
pub(super) trait Queueable {
    fn arrived(&self) -> Uptime;
    fn weight(&self) -> usize;
    fn calls(&self) -> usize;
    fn is_repeat(&self) -> bool;
    fn refuse(&self, reason: Overload, refusals: &mut Refusals);
}

impl Queueable for Applicant {
    fn arrived(&self) -> Uptime {
        self.arrived
    }

    fn weight(&self) -> usize {
        self.weight
    }

    fn calls(&self) -> usize {
        1
    }

    fn is_repeat(&self) -> bool {
        self.call.id.is_repeat()
    }

    fn refuse(&self, reason: Overload, refusals: &mut Refusals) {
        refusals.push((self.caller(), reason));
    }
}

/// What waits for the node's thread.
#[derive(Debug)]
pub(crate) enum Queued {
    Call(Applicant),
    Reads(ReadList),
}

impl Queueable for Queued {
    fn arrived(&self) -> Uptime {
        let (Self::Call(Applicant { arrived, .. }) | Self::Reads(ReadList { arrived, .. })) = self;
        *arrived
    }

    fn weight(&self) -> usize {
        if let Self::Call(applicant) = self { applicant.weight } else { self.calls() }
    }

    fn calls(&self) -> usize {
        if let Self::Reads(list) = self { list.calls.len() } else { 1 }
    }

    fn is_repeat(&self) -> bool {
        matches!(self, Self::Call(applicant) if applicant.is_repeat())
    }

    fn refuse(&self, reason: Overload, refusals: &mut Refusals) {
        match self {
            Self::Call(applicant) => applicant.refuse(reason, refusals),
            Self::Reads(list) => refusals.extend(list.calls.iter().map(|it| (it.caller(), reason))),
        }
    }
}

/// The callers that are to be told that the node is overloaded, and why.
pub(crate) type Refusals = Vec<(Caller, Overload)>;

#[derive(Debug)]
pub(super) struct Lane<T = Applicant> {
    repeated: VecDeque<T>,
    fresh: VecDeque<T>,
    weight: usize,
    calls: usize,
    max_weight: usize,
    max_calls: usize,
    /// The queue stands until the first turn after this that refuses nothing. Time alone does not end
    /// it, since an overloaded node can stall for longer.
    standing_until: Option<Uptime>,
    /// What its refusals say.
    reason: Overload,
}

impl<T: Queueable> Lane<T> {
    pub fn new(reason: Overload, max_weight: usize) -> Self {
        let (repeated, fresh) = Default::default();
        let (max_calls, standing_until) = (usize::MAX, None);
        Self { repeated, fresh, weight: 0, calls: 0, max_weight, max_calls, standing_until, reason }
    }

    /// The same lane, with a limit on the number of its calls too.
    pub fn with_max_calls(self, max_calls: usize) -> Self {
        Self { max_calls, ..self }
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn is_empty(&self) -> bool {
        self.weight == 0
    }

    pub fn is_standing(&self) -> bool {
        self.standing_until.is_some()
    }

    /// Whether its calls wait for longer than a short burst would explain.
    pub fn is_slow(&self, now: Uptime) -> bool {
        let limit = if self.is_standing() { STANDING_QUEUE_TIMEOUT } else { OVERLOADED_AFTER };
        self.fresh.front().is_some_and(|oldest| now - oldest.arrived() >= limit)
    }

    /// Queues a call, or refuses it if there is no room.
    pub fn push(&mut self, now: Uptime, applicant: T, refusals: &mut Refusals) {
        if self.weight >= self.max_weight || self.calls >= self.max_calls {
            // A lane that fills in less than its timeout would otherwise never count as standing.
            if self.is_slow(now) {
                self.standing_until = Some(now + STANDING_QUEUE_MEMORY);
            }
            return applicant.refuse(self.reason, refusals);
        }
        self.weight += applicant.weight();
        self.calls += applicant.calls();
        let calls = if applicant.is_repeat() { &mut self.repeated } else { &mut self.fresh };
        calls.push_back(applicant);
    }

    pub fn pop(&mut self) -> Option<T> {
        let applicant = self.repeated.pop_front().or_else(|| self.fresh.pop_front())?;
        self.count_out(&applicant);
        Some(applicant)
    }

    fn count_out(&mut self, leaver: &T) {
        self.weight -= leaver.weight();
        self.calls -= leaver.calls();
    }

    /// Keeps a standing queue short. Call it after the turn has taken its calls, so that a node whose
    /// turns are longer than the timeout still gets some.
    pub fn shed(&mut self, now: Uptime, refusals: &mut Refusals) {
        while self.is_standing()
            && let Some(late) =
                self.fresh.pop_front_if(|it| now - it.arrived() >= STANDING_QUEUE_TIMEOUT)
        {
            self.count_out(&late);
            self.standing_until = Some(now + STANDING_QUEUE_MEMORY);
            late.refuse(self.reason, refusals);
        }
        self.standing_until.take_if(|until| now >= *until);
    }

    /// Refuses the calls that have waited too long.
    pub fn expire(&mut self, now: Uptime, refusals: &mut Refusals) {
        let is_late = |it: &mut T| now - it.arrived() >= QUEUE_TIMEOUT;
        while let Some(late) =
            self.repeated.pop_front_if(is_late).or_else(|| self.fresh.pop_front_if(is_late))
        {
            self.count_out(&late);
            self.standing_until = Some(now + STANDING_QUEUE_MEMORY);
            late.refuse(self.reason, refusals);
        }
        for calls in [&mut self.repeated, &mut self.fresh] {
            if calls.is_empty() {
                calls.shrink_to(KEPT_ROOM);
            }
        }
    }
}
