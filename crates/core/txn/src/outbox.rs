//! What a tenure wants done outside itself.

use std::collections::VecDeque;

use slab::Slab;
use tally_types::{
    Attempt, Call, CallId, Failure, Intake, Key, NodeId, Position, ProtocolRequest, Record,
    Rejection, Request, Response, ScanKind, SlabHandle, Span, Timestamp, Uptime, Vote, shrink_slab,
    testhooks::{Limit, limit},
};

use crate::{coordinator::Recheck, redo::RedoBuilder};

/// Where a call came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Origin {
    /// A client's connection.
    Client(u64),
    /// A node's own router, maybe this node's.
    Node(NodeId),
}

/// Whom to answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Caller {
    /// Who called.
    pub origin: Origin,
    /// The caller's number for the call.
    pub id: CallId,
    /// See [`Call::waited_millis`].
    pub waited_millis: u16,
    /// The number of the permit that the node's admission control has given the call, if any.
    pub permit: Option<std::num::NonZeroU32>,
}

impl Caller {
    /// The caller of a call that has not waited anywhere else.
    pub const fn new(origin: Origin, id: CallId) -> Self {
        Self { origin, id, waited_millis: 0, permit: None }
    }

    /// The caller of a `call` that came from `origin`.
    pub fn of(origin: Origin, call: &Call) -> Self {
        Self { waited_millis: call.waited_millis, ..Self::new(origin, call.id) }
    }

    /// Whether the caller is a session or a relay, neither of which reads the replies that it gets.
    pub fn passes_replies_on(self) -> bool {
        matches!(self.origin, Origin::Client(_)) || self.id.in_parcel().is_some()
    }

    /// The node whose own call it is, if it is any node's. A call that a node only relays has a tag.
    pub fn own_node(self) -> Option<NodeId> {
        let Origin::Node(node) = self.origin else { return None };
        (self.id.tag() == 0).then_some(node)
    }

    /// Whether the call is the own of one of these nodes.
    pub fn is_one_of(self, nodes: &[NodeId]) -> bool {
        let mut nodes = nodes.iter().take(limit(Limit::CellVoters, usize::MAX));
        self.own_node().is_some_and(|own| nodes.any(|node| *node == own))
    }
}

/// The newest commit timestamp that a reply tells of. Commit wait keeps the reply until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reveals(Timestamp);

impl Reveals {
    /// The reply tells of no commit, so it can leave at once, even while the clock is uncertain.
    pub const NOTHING: Self = Self(Timestamp::ZERO);

    /// The reply tells of commits at or below `newest`. No commit has the timestamp zero.
    pub fn up_to(newest: Timestamp) -> Self {
        Self(newest)
    }

    /// The timestamp that must have passed before the reply leaves, if there is one.
    pub fn newest(self) -> Option<Timestamp> {
        (self != Self::NOTHING).then_some(self.0)
    }
}

/// Names a request that a tenure sent. The tag comes back with the answer.
#[derive(Debug)]
pub struct RequestTag(usize);

impl RequestTag {
    /// The tag, as the id of a [`Step`](tally_types::Step).
    pub fn to_id(&self) -> CallId {
        CallId(self.0 as u64)
    }

    /// The reverse of [`Self::to_id`].
    pub fn from_id(id: CallId) -> Self {
        Self(id.0 as usize)
    }
}

/// Why a tenure sent a request.
#[derive(Debug)]
pub(crate) enum Asked {
    Vote(VoteId),
    Decision {
        key: Key,
        attempt: Attempt,
    },
    /// Why the attempt was refused that has claimed this id.
    Refusal {
        key: Key,
        attempt: Attempt,
    },
    LastChange(Box<Recheck>),
    /// A page of this row's history, for the index of its reservations.
    Reservations(Key),
}

/// Names the vote on one operation of one attempt.
#[derive(Clone, Debug)]
pub(crate) struct VoteId {
    /// Where the coordinator had the attempt's id. If the attempt has ended, another id may be
    /// there by now, with other attempts.
    pub open: SlabHandle,
    pub attempt: Attempt,
    pub op: u32,
    pub row: Key,
}

/// An answer that carries routes. A range knows only its own route, so its node fills them in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Referral {
    /// Becomes [`Rejection::Redirect`].
    Redirect,
    /// Becomes [`Rejection::Interrupted`].
    Interrupted,
    /// The range has the shape that was asked for. Becomes [`Response::Routes`].
    Reshaped,
}

/// A read of what can no longer change, which is a job for the engine.
#[derive(Clone, Debug)]
pub enum HistoricalRead {
    /// A read of one row.
    Row(HistoricalRow),
    /// A read of a span.
    Scan(Box<HistoricalScan>),
}

/// A row, or its history, as of one moment.
#[derive(Clone, Debug)]
pub struct HistoricalRow {
    /// The row.
    pub key: Key,
    /// The moment.
    pub at: Timestamp,
    /// How many versions to list; `None` for just the row.
    pub limit: Option<u32>,
    /// A list leaves out the versions at and below this.
    pub after: Timestamp,
    /// The log index up to which the engine must have the range.
    pub needs: u64,
}

/// The rows of a span, as of one moment.
#[derive(Clone, Debug)]
pub struct HistoricalScan {
    /// What the caller asked for.
    pub span: Span,
    /// Where to stop at the latest: the end of the range, as it was when the scan was let through.
    pub until: Position,
    /// The moment.
    pub at: Timestamp,
    /// What to compute.
    pub kind: ScanKind,
}

/// When a commit passed each point on its way to an outcome.
#[derive(Clone, Debug)]
pub struct CommitTimes {
    /// The transaction's id.
    pub id: Key,
    /// Whether it is one of the evenly spaced commits that histograms count.
    pub is_sample: bool,
    /// The coordinator took the request.
    pub arrived: Uptime,
    /// Its id was found to have no record.
    pub looked_up: Uptime,
    /// The coordinator's own rows were prepared.
    pub locked: Uptime,
    /// The commit timestamp, which must pass before the reply can leave.
    pub timestamp: Timestamp,
}

/// Something to do once the log has committed up to the index that comes with it.
#[derive(Debug)]
pub enum Effect {
    /// Answer a call after commit wait: once the timestamp has passed.
    Reply(Caller, Result<Response, Rejection>, Reveals),
    /// Answer a call with the routes around the range.
    Refer(Caller, Referral),
    /// Answer a call from the engine, once the engine has caught up with that index.
    ReadHistorical(Caller, HistoricalRead),

    /// Send a request, and bring the result to [`Tenure::hear`](crate::Tenure::hear).
    Ask(RequestTag, Request),
    /// Send a request once, expecting no answer.
    Tell(ProtocolRequest),
    /// Bring a row's head to [`Tenure::loaded`](crate::Tenure::loaded).
    LoadRow(Key),
    /// Bring the heads of up to so many of a span's first rows to [`Tenure::loaded`](crate::Tenure::loaded), or else
    /// queue [`TenureInput::PreloadFailed`](crate::TenureInput::PreloadFailed).
    LoadRows(Box<Span>, u32),
    /// Bring an id's record to [`Tenure::loaded`](crate::Tenure::loaded).
    LoadRecord(Key),
    /// Bring to [`Tenure::loaded`](crate::Tenure::loaded) some of the versions in a span that no
    /// read at or above the timestamp needs.
    FindGarbage(Box<Span>, Timestamp),
    /// Count a commit that was sampled for the metrics. It comes with the reply.
    Timed(CommitTimes),
}

// Each request makes several effects, and they are moved often. Up to this size a move is inlined.
const _: () = assert!(size_of::<Effect>() <= 128);

/// Everything that the rows and the coordinator produce.
#[derive(Debug)]
pub(crate) struct Outbox {
    pub redo: RedoBuilder,
    pub effects: Vec<(u64, Effect)>,
    /// Votes of this range's rows for this range's coordinator. They need not wait for the log,
    /// since whatever the coordinator does with them comes later in the same log.
    pub votes: VecDeque<(VoteId, Result<Vote, Failure>)>,
    /// The records that claims have left, for this range's coordinator.
    pub claimed: Vec<(Key, Record)>,
    /// Which new writes the range's disks have room for.
    pub intake: Intake,
    /// The requests that are still to be answered, by tag.
    asked: Slab<Asked>,
}

impl Outbox {
    pub fn new(redo: RedoBuilder) -> Self {
        Self {
            redo,
            effects: Vec::new(),
            votes: VecDeque::new(),
            claimed: Vec::new(),
            intake: Intake::All,
            asked: Slab::new(),
        }
    }

    /// Sends a request, and remembers why.
    pub fn ask(&mut self, why: Asked, request: impl Into<Request>) {
        self.ask_after(0, why, request);
    }

    /// The same, once the log has committed up to `index`.
    #[inline]
    pub fn ask_after(&mut self, index: u64, why: Asked, request: impl Into<Request>) {
        let tag = RequestTag(self.asked.insert(why));
        self.effects.push((index, Effect::Ask(tag, request.into())));
    }

    /// Why a request was sent.
    pub fn asked(&self, tag: &RequestTag) -> &Asked {
        &self.asked[tag.0]
    }

    /// Why the request was sent that has now been answered.
    pub fn answered(&mut self, tag: RequestTag) -> Asked {
        self.asked.remove(tag.0)
    }

    /// Gives back the room of a pile of requests that has gone.
    pub fn shrink(&mut self) {
        shrink_slab(&mut self.asked);
    }

    /// Shows `sink` the effects from the place `first` on, and drops those that it accepts.
    #[inline]
    pub fn offer_effects(&mut self, first: usize, sink: &mut impl FnMut(u64, &Effect) -> bool) {
        let mut kept = first;
        for place in first..self.effects.len() {
            let (index, effect) = &self.effects[place];
            if !sink(*index, effect) {
                self.effects.swap(kept, place);
                kept += 1;
            }
        }
        self.effects.truncate(kept);
    }

    #[inline]
    pub fn at_once(&mut self, effect: Effect) {
        self.effects.push((0, effect));
    }

    /// Delays `effect` until everything done so far is durable.
    #[inline]
    pub fn once_durable(&mut self, effect: Effect) {
        self.effects.push((self.redo.index_so_far(), effect));
    }

    pub fn refer(&mut self, caller: Caller, referral: Referral) {
        self.at_once(Effect::Refer(caller, referral));
    }

    pub fn reject(&mut self, caller: Caller, rejection: Rejection) {
        self.at_once(Effect::Reply(caller, Err(rejection), Reveals::NOTHING));
    }
}
