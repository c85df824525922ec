//! What a node shares with its replicas, and what they ask the node to do.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, rngs::SmallRng};
use tally_storage::{Log, LogWrite, Write};
use tally_txn::{Caller, Effect, Referral, TimestampAllocator};
use tally_types::{
    Descriptor, Fullness, Interval, NodeId, RangeId, Rejection, Request, Response, Span, Steps,
    Suitability, Timestamp, TimestampLane, Uptime, limits::Sizes,
};

use crate::{
    Answers, Child, Fetch, Geography, LeaderChecks, Meetings, NodeCeiling, PresumedLost,
    RaftMessage, StoreId, Writes, group::Acknowledgement, timing,
};

/// The node, as a replica sees it: the time, the progress of its stores, the state that its ranges
/// share, and the outbox in which replicas leave work for the node.
pub struct Host {
    /// The node's id.
    pub id: NodeId,
    /// What holds for as long as the process runs.
    pub incarnation: Incarnation,

    /// The cluster's limit on ε.
    epsilon_limit: Duration,

    /// Where the nodes are. After a change, each replica must [review its regions](crate::Replica::review_regions).
    pub geography: Geography,

    /// For timers.
    pub uptime: Uptime,
    /// The clock, as read after the present input arrived; `None` if it is not to be acted on.
    pub clock: Option<Interval>,
    /// Whether the node should lead.
    pub fitness: Fitness,
    /// The same, whatever the node may still need from the directory: a lane, or the list of its ranges.
    pub own_fitness: Fitness,
    /// How good a place for leases the directory last judged the node to be.
    pub suitability: Suitability,
    /// The round trip, without queues, to the farthest node that shares a range and answers.
    pub farthest_peer: Duration,
    /// The duration of the leases that the node asks for at present.
    pub lease_duration: Duration,
    /// When the node was last found to be far behind, on any range or in its engine.
    pub behind: Uptime,
    /// How far the node's log and engine have got.
    pub stores: Stores,

    /// The furthest lease end that the node may ever have promised, for any range.
    pub promised: Timestamp,
    /// What a restart would know of those promises, whatever the clock said.
    pub ceiling: NodeCeiling,
    /// The node's source of timestamps.
    pub timestamps: TimestampAllocator,
    /// Why the node takes no writes, if it has no lane, or no timestamps in it to give out at present.
    pub stamp_refusal: Option<Rejection>,
    /// The directory's own source, which must work before any node has a lane. Its
    /// lane is its own. Each tenure stamps above all that the range has logged.
    pub directory_timestamps: TimestampAllocator,
    /// For jitter.
    pub rng: SmallRng,
    /// The generations of replicas here that are in a joint configuration which, the directory says, has ended.
    pub ended_joints: BTreeMap<RangeId, u64>,
    /// Who has met whom, for the quorums that count on doubted replicas.
    pub meetings: Meetings,
    /// The nodes that those quorums need not wait for, by an operator's order.
    pub presumed_lost: PresumedLost,
    /// The leader checks, for which strong reads wait.
    pub checks: LeaderChecks,

    /// Followers' acknowledgements, in the order of the log batches that they wait for.
    acknowledgements: VecDeque<Acknowledgement>,

    /// What replicas want done.
    pub out: Actions,
}

impl Host {
    /// The host of a node that has just started. `epsilon_limit` is the cluster's.
    pub fn new(
        id: NodeId,
        incarnation: Incarnation,
        epsilon_limit: Duration,
        log: Arc<dyn Log>,
        mut rng: SmallRng,
    ) -> Self {
        let stamped = incarnation.started + timing::max_stamp_ahead(epsilon_limit);
        let run: u32 = rng.random();
        Self {
            id,
            incarnation,
            epsilon_limit,
            geography: Geography::default(),
            uptime: Uptime::ZERO,
            clock: None,
            fitness: Fitness::Unable,
            own_fitness: Fitness::Unable,
            suitability: Suitability::default(),
            farthest_peer: Duration::ZERO,
            lease_duration: timing::MIN_LEASE_DURATION,
            behind: Uptime::ZERO,
            stores: Stores {
                log,
                log_pressure: LogPressure::Low,
                fullness: Fullness::Roomy,
                fullness_changed: Uptime::ZERO,
                sync_time: Duration::ZERO,
                logged: 0,
                written: 0,
                flushed: 0,
            },
            // Promises are not written to disk, so assume the furthest that an earlier incarnation
            // could have made.
            promised: incarnation.started + timing::max_lease_ahead(epsilon_limit),
            ceiling: NodeCeiling::default(),
            timestamps: TimestampAllocator::new(None, run, stamped),
            stamp_refusal: None,
            directory_timestamps: TimestampAllocator::new(
                Some(TimestampLane::DIRECTORY),
                run,
                stamped,
            ),
            rng,
            ended_joints: BTreeMap::new(),
            meetings: Meetings::default(),
            presumed_lost: PresumedLost::new(id),
            checks: LeaderChecks::default(),
            acknowledgements: VecDeque::new(),
            out: Actions::default(),
        }
    }

    /// Acts as if the node had started at `started`, because it really started on a clock that was
    /// wrong or very uncertain. The node must have given out no timestamp. As after a restart, it
    /// assumes that it has promised the longest lease that an honest leader could have asked for.
    pub fn correct_start(&mut self, started: Timestamp, epsilon_limit: Duration) {
        let stamped = started + timing::max_stamp_ahead(epsilon_limit);
        self.incarnation.started = started;
        self.promised = started + timing::max_lease_ahead(epsilon_limit);
        self.ceiling.forget_promises();
        self.timestamps.correct_start(stamped);
        self.directory_timestamps.correct_start(stamped);
    }

    /// Whether this incarnation has given out a timestamp.
    pub fn has_stamped(&self) -> bool {
        !(self.timestamps.is_unused() && self.directory_timestamps.is_unused())
    }

    /// Whether `logged` is further ahead of `clock` than it could be if all clocks were honest.
    pub fn is_far_ahead(&self, logged: Timestamp, clock: Interval) -> bool {
        logged - clock.latest > timing::max_lease_ahead(self.epsilon_limit)
    }

    /// Whether the node wants more leases. A node that is catching up on some ranges would be slow
    /// to serve another, even if its replica of that range is current.
    pub fn wants_leases(&self) -> bool {
        self.has_room() && self.wants_lease_of(RangeId::FIRST_DATA)
    }

    /// Whether the node's disk has room besides its reserve.
    #[inline]
    pub fn has_room(&self) -> bool {
        self.stores.fullness == Fullness::Roomy
    }

    /// Whether the node wants the lease of one range, apart from its room.
    pub(crate) fn wants_lease_of(&self, range: RangeId) -> bool {
        self.fitness_for(range) == Fitness::Fit
            && self.uptime - self.behind > timing::CATCH_UP_PERIOD
    }

    /// Whether the node should lead `range`. The directory's lease waits for nothing that the directory gives.
    pub(crate) fn fitness_for(&self, range: RangeId) -> Fitness {
        if range == RangeId::DIRECTORY { self.own_fitness } else { self.fitness }
    }

    /// Sends an acknowledgement once its log batch is synced.
    pub(crate) fn acknowledge(&mut self, acknowledgement: Acknowledgement) {
        if acknowledgement.batch <= self.stores.logged {
            return self.out.messages.push(acknowledgement.message());
        }
        self.acknowledgements.push_back(acknowledgement);
    }

    /// Whether some acknowledgement waits for the log batch being filled.
    pub fn has_acknowledged(&self) -> bool {
        self.acknowledgements.back().is_some_and(|last| last.batch == self.out.log.number)
    }

    /// Drops the acknowledgements of a replica that closes, since its entries may be dropped before they are synced.
    pub(crate) fn withdraw_acknowledgements(&mut self, range: RangeId) {
        self.acknowledgements.retain(|it| it.range != range);
    }

    /// Notes that the log has done all batches up to this one.
    pub fn logged(&mut self, batch: u64) {
        self.stores.logged = self.stores.logged.max(batch);
        while let Some(done) = self.acknowledgements.pop_front_if(|next| next.batch <= batch) {
            self.out.messages.push(done.message());
        }
    }

    /// Has the engine drop a span whose data nothing replaces.
    pub fn give_up(&mut self, span: Span) {
        self.retain(span.clone());
        self.out.engine.push(Write::Clear(span));
    }

    /// Has the engine keep a span's history, which is about to be cleared, for as long as it may be
    /// the last copy of a file in the archive.
    pub fn retain(&mut self, span: Span) {
        if self.incarnation.has_archive {
            self.out.engine.push(Write::Retain { id: self.rng.random(), span });
        }
    }
}

/// One incarnation of a node: its process, from one start until it stops.
#[derive(Clone, Copy, Debug)]
pub struct Incarnation {
    /// The clock's `latest` when the process started.
    pub started: Timestamp,
    /// The store that it runs on.
    pub store: StoreId,
    /// Whether the node has ever been ready on that store.
    pub was_ready: bool,
    /// The cluster will never have another node, so there is no leader to wait for.
    pub is_alone: bool,
    /// How long garbage collection keeps old MVCC versions, in the rows that it collects.
    pub retention: Duration,
    /// How large log entries may be.
    pub sizes: Sizes,
    /// A range takes no new writes while its locks are larger than this.
    pub lock_bytes: usize,
    /// Whether the node is configured with an archive.
    pub has_archive: bool,
}

/// Whether a node should lead ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// The node's clock or disk has failed, so it neither campaigns nor renews leases.
    Unable,
    /// The node leads only if no fit node can.
    Unfit,
    /// The node's disk is slow, but so are its peers'. It takes no more leases, and keeps those it has.
    Slow,
    /// The node is healthy, and should lead.
    Fit,
}

/// The log and the engine that all of a node's ranges share.
pub struct Stores {
    /// For entries that have left memory.
    pub log: Arc<dyn Log>,
    /// How badly the node needs to truncate its log.
    pub log_pressure: LogPressure,
    /// How short of room the node's disk is.
    pub fullness: Fullness,
    /// When that last changed.
    pub fullness_changed: Uptime,
    /// About the longest that a sync of the log has lately taken.
    pub sync_time: Duration,
    /// The last log batch that is done.
    pub logged: u64,
    /// The last engine batch that queries can see.
    pub written: u64,
    /// The last engine batch that would survive a crash.
    pub flushed: u64,
}

/// How short of log space the node is, which decides whose entries it keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogPressure {
    /// Keep the entries that any member needs.
    Low,
    /// Keep the entries needed by members that answer heartbeats.
    High,
    /// Keep only the entries that this node needs.
    Critical,
}

/// Names a tenure, so that answers meant for one tenure never reach the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TenureId {
    /// Its range.
    pub range: RangeId,
    /// The log index of the tenure's `Open`.
    pub opened: u64,
}

/// One thing for the node to do on behalf of a range.
#[derive(Debug)]
pub enum RangeEffect {
    /// An effect of the transaction layer. Its result, if it has one, goes back to this tenure.
    Tenure(TenureId, Effect),
    /// Many of a tenure's replies at once.
    Answers(RangeId, Answers),
    /// Many of a tenure's prepares, votes and decisions at once.
    Steps(TenureId, Steps),
    /// The replica's own reply to a call. It reveals no write, so it needs no commit wait.
    Reply(RangeId, Caller, Result<Response, Rejection>),
    /// The replica's own referral: a reply to which the node adds the routes that it knows.
    Refer(RangeId, Caller, Referral),
}

/// Changes to the log. Batches are written in order; several may share one sync.
#[derive(Debug)]
pub struct LogBatch {
    /// Counts up from 1.
    pub number: u64,
    /// The changes.
    pub writes: Vec<(RangeId, LogWrite)>,
    /// Whether they must be synced before the batch counts as done.
    pub sync: bool,
}

impl Default for LogBatch {
    fn default() -> Self {
        Self { number: 1, writes: Vec::new(), sync: false }
    }
}

impl LogBatch {
    /// Takes the batch, and begins the next.
    pub fn cut(&mut self) -> Self {
        let next = Self { number: self.number + 1, ..Self::default() };
        std::mem::replace(self, next)
    }
}

/// What replicas want done. The node drains it.
///
/// Nothing here waits for anything else here. Whatever needs an entry to be synced or committed is
/// held back inside its replica until then, so the lists can be drained in any order. The order
/// within each list matters.
#[derive(Debug, Default)]
pub struct Actions {
    /// Raft messages to send.
    pub messages: Vec<(NodeId, RaftMessage)>,
    /// The log batch being filled.
    pub log: LogBatch,
    /// Reads of the log.
    pub fetches: Vec<Fetch>,
    /// Writes for the storage engine.
    pub engine: Writes,
    /// Effects whose log entries have committed.
    pub effects: Vec<RangeEffect>,
    /// Calls that waited at a replica, to be dispatched afresh.
    pub retries: Vec<(Caller, Request)>,
    /// The ranges whose tenures have inputs to run. A range may be listed more than once.
    pub runnable: Vec<RangeId>,
}

impl Actions {
    pub(crate) fn reply(
        &mut self,
        range: RangeId,
        caller: Caller,
        result: Result<Response, Rejection>,
    ) {
        self.effects.push(RangeEffect::Reply(range, caller, result));
    }

    pub(crate) fn refer(&mut self, range: RangeId, caller: Caller, referral: Referral) {
        self.effects.push(RangeEffect::Refer(range, caller, referral));
    }
}

/// Something about a replica that concerns its node. See
/// [`Replica::take_events`](crate::Replica::take_events).
#[derive(Debug)]
pub enum Event {
    /// The replica won an election, and should send heartbeats now to get a lease.
    Elected,
    /// A tenure began.
    Opened,
    /// A tenure ended because the replica stopped leading, or could not renew its lease.
    LeaseLost,
    /// The range's descriptor changed.
    Reshaped,
    /// The range admitted this node's store. The replica is confirmed once that is flushed.
    Admitted,
    /// A restore waits for the room of some history, which the engine can evict once it is flushed.
    Evictable,
    /// The range split, and this is the right half.
    Split(Box<Child>),
    /// The range absorbed this neighbour. Any replica of the neighbour on this node is obsolete.
    Absorbed(Arc<Descriptor>),
    /// The replica was removed from its group, and should be destroyed.
    Obsolete,
    /// The replica cannot apply a merge, because this node has newer data for the merged keys. A
    /// snapshot must replace the replica.
    Overtaken,
    /// This member cannot be caught up from the log, or is damaged.
    NeedsSnapshot(NodeId),
    /// The range has admitted another store in place of this one, which may be this node's own.
    Replaced(NodeId, StoreId),
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use tally_storage::MemoryLog;
    use tally_types::LaneRequest;

    use super::*;
    use crate::{LaneChange, LaneTable};

    /// The action log lists the directory's commits among those of the other ranges.
    #[test]
    fn the_directory_and_the_other_ranges_never_stamp_alike() {
        let incarnation = Incarnation {
            started: Timestamp::ZERO,
            store: StoreId::FOUNDING,
            was_ready: true,
            is_alone: false,
            retention: Duration::ZERO,
            sizes: Sizes::USUAL,
            lock_bytes: 0,
            has_archive: false,
        };
        let (log, rng) = (Arc::new(MemoryLog::default()), SmallRng::seed_from_u64(0));
        let mut host = Host::new(NodeId(1), incarnation, Duration::ZERO, log, rng);
        let (mut lanes, above) = (LaneTable::default(), Timestamp::ZERO);
        let request = LaneRequest { ticket: 0, generation: 0, earlier_stores_reached: None };
        lanes.apply(LaneChange::Open { lanes: 1, above });
        lanes.apply(LaneChange::Request(host.id, request));
        host.timestamps.enter(lanes.respond(host.id, Some(&request)).grant.unwrap());
        let now = Timestamp::ZERO + Duration::from_secs(60);
        assert_ne!(host.timestamps.stamp(now, now), host.directory_timestamps.stamp(now, now));
    }
}
