//! What a replica does during one term as its group's Raft leader: it keeps the lease, opens and
//! closes tenures, and changes the range's shape.
//!
//! A term may have several tenures, since the range closes for each split and merge. [`Phase`]
//! says where the leader is in that cycle.
//!
//! A lease that lapses only *suspends* its tenure, whose inputs wait. If a quorum then renews the
//! lease in the same term, nobody else has led meanwhile, and the tenure goes on as it would after a
//! pause of the process.

mod admin;
mod batch;
mod ceiling;
mod lease;
mod merge;
mod planner;
mod read_index;
mod room;
mod traffic;

use std::{collections::BTreeMap, mem};

use tally_storage::LogPoint;
use tally_txn::{Effect, LeaseGuard, Referral, Tenure, WarmRows};
use tally_types::{
    Interval, NodeId, RangeId, Size, Timestamp, Uptime,
    testhooks::{Bug, planted, reached},
};

pub(crate) use self::planner::{AdminGoal, AdminRequest, MAX_CAUGHT_UP_LAG};
pub(crate) use self::read_index::HeldReads;
pub use self::{
    batch::{Batch, RunningTenure},
    merge::MergeFailure,
};
use self::{
    ceiling::Ceiling, lease::Lease, merge::UndoneMerge, read_index::ReadIndex, room::RoomVerdict,
    traffic::Traffic,
};
use crate::{
    Command, CommitRule, Event, Host, RangeEffect, RangeState, TenureId,
    deferred::Deferred,
    group::Group,
    quorum::Electorate,
    replica::Comparison,
    safe_time::SafePoint,
    timing::{
        CLOSED_TIMESTAMP_INTERVAL, LEASE_TRANSFER_TIMEOUT, MAX_LEASE_DURATION, MAX_REDO_DELAY,
    },
};

/// Backpressure: the range takes no new work while more entries than this are unapplied. Followers
/// whose engines have stalled take no entries, but go on renewing the lease. Entries are of bounded
/// size, so this bounds bytes too.
const MAX_UNCOMMITTED: u64 = 1024;

/// The rest of the replica, as its leader uses it.
pub(crate) struct LeaderContext<'a> {
    pub group: &'a mut Group,
    pub state: &'a RangeState,
    pub deferred: &'a mut Deferred,
    pub events: &'a mut Vec<Event>,
    pub host: &'a mut Host,
}

impl LeaderContext<'_> {
    /// Passes an effect on to the node, now or once `entry` is applied.
    #[inline]
    fn once_applied(&mut self, entry: LogPoint, effect: RangeEffect) {
        if entry.index <= self.state.applied.index {
            self.host.out.effects.push(effect);
        } else {
            self.deferred.push(entry, effect);
        }
    }
}

#[expect(clippy::large_enum_variant, reason = "a leader has one, and is boxed itself")]
enum Phase {
    /// No tenure is running. The next waits for a lease, and for the whole log to be applied.
    Closed,
    /// `Open` is logged at this index, and the tenure will start above this floor.
    Opening(u64, Timestamp),
    Serving(TenureId, RunningTenure),
    /// The range is closed, and another voter was told at this time to take over.
    TransferringLease(Uptime),
}

/// A member that will need the log from its snapshot on.
pub(crate) struct SnapshotReceiver {
    pub member: NodeId,
    /// The last entry that the snapshot includes.
    pub index: u64,
    /// When the snapshot was last seen to be under way.
    pub sending: Uptime,
}

pub(crate) struct Leader {
    range: RangeId,
    pub term: u64,
    pub elected: Uptime,
    pub lease: Lease,
    pub read_index: ReadIndex,
    pub traffic: Traffic,
    /// An estimate of the range's size, raised by what has been logged since it was measured.
    pub size: Option<Size>,
    /// A safe time that holds if this leader's log commits up to its index.
    pub proposed_safe: Option<SafePoint>,
    /// The last such safe time that has come to hold.
    pub safe_time: Timestamp,
    /// The range takes no new work, because too much earlier work is unfinished.
    pub congested: bool,
    /// What follows from the members' full disks.
    pub room: RoomVerdict,
    pub undone_merge: Option<UndoneMerge>,
    /// The index of the last `Archive` that this leader logged.
    pub last_archive_step: u64,
    /// The index of the last step of a restore that it logged within a tenure.
    pub last_restore_step: u64,
    /// Since when the tenure has waited for a load that met damage.
    pub load_failed: Option<Uptime>,
    /// The members that have yet to catch up from a snapshot.
    pub snapshot_receivers: Vec<SnapshotReceiver>,
    /// The members whose states have been compared with this one.
    pub comparisons: BTreeMap<NodeId, Comparison>,
    /// Rows of the tenure that ended for a split, for the next tenure.
    pub warm_rows: WarmRows,
    phase: Phase,
    ceiling: Ceiling,
    admin_requests: Vec<AdminRequest>,
    /// When an admin request last needed a learner.
    learners_wanted: Uptime,
    /// For each learner that is otherwise ready, the index that it must reach to be promoted.
    promotion_marks: BTreeMap<NodeId, u64>,
    /// The index of the last `Admit` that this leader logged.
    last_admission: u64,
    /// The index of the last `CommitRule` that this leader logged.
    last_commit_rule: u64,
    /// When this leader last logged a closed timestamp, or else was elected.
    closed_at: Uptime,
    /// Since when the tenure has had redo that nothing waits for.
    redo_since: Option<Uptime>,
}

impl Leader {
    pub fn new(range: RangeId, term: u64, now: Uptime) -> Self {
        Self {
            range,
            term,
            elected: now,
            lease: Lease::new(now),
            read_index: ReadIndex::default(),
            traffic: Traffic::new(now),
            size: None,
            proposed_safe: None,
            safe_time: Timestamp::ZERO,
            congested: false,
            room: RoomVerdict::default(),
            undone_merge: None,
            last_archive_step: 0,
            last_restore_step: 0,
            load_failed: None,
            snapshot_receivers: Vec::new(),
            comparisons: BTreeMap::new(),
            warm_rows: WarmRows::default(),
            phase: Phase::Closed,
            ceiling: Ceiling::default(),
            admin_requests: Vec::new(),
            learners_wanted: now,
            promotion_marks: BTreeMap::new(),
            last_admission: 0,
            last_commit_rule: 0,
            closed_at: now,
            redo_since: None,
        }
    }

    /// Proof that the leader may act now: the clock is usable, and its reading is inside the lease.
    #[inline]
    fn lease_guard<'a>(
        range: RangeId,
        lease: &Lease,
        host: &'a mut Host,
    ) -> Option<LeaseGuard<'a>> {
        let lease_end = lease.end();
        let clock = host.clock?;
        if clock.latest >= lease_end && !planted(Bug::ServePastLease) {
            return None;
        }
        let timestamps = match range {
            RangeId::DIRECTORY => &mut host.directory_timestamps,
            _ => &mut host.timestamps,
        };
        Some(LeaseGuard { uptime: host.uptime, clock, lease_end, timestamps })
    }

    /// The running tenure, for uses that need no lease.
    pub fn tenure(&self) -> Option<(TenureId, &RunningTenure)> {
        match &self.phase {
            Phase::Serving(id, tenure) => Some((*id, tenure)),
            _ => None,
        }
    }

    /// Whether a tenure is running, and no request waits to change the range.
    pub fn is_only_serving(&self) -> bool {
        self.tenure().is_some() && self.admin_requests.is_empty()
    }

    /// The clock's present reading, if a tenure is running and the lease covers that reading.
    #[inline]
    pub fn leased_clock(&self, host: &mut Host) -> Option<Interval> {
        self.tenure()?;
        Some(Self::lease_guard(self.range, &self.lease, host)?.clock)
    }

    /// Runs the tenure's timers, now or once it is back.
    pub fn tick_tenure(&mut self, ctx: &mut LeaderContext) {
        self.check_lease(ctx);
        if let Phase::Serving(_, running) = &mut self.phase
            && running.is_lent()
        {
            running.missed.tick = true;
        } else if let Some((tenure, mut guard)) = self.act(ctx.host) {
            tenure.tick(&mut guard);
        }
    }

    /// This and [`Self::begin_batch`] are the only ways to make the tenure act. Both check the lease.
    /// The tenure must be at home.
    pub fn act<'a>(&'a mut self, host: &'a mut Host) -> Option<(&'a mut Tenure, LeaseGuard<'a>)> {
        let Phase::Serving(_, tenure) = &mut self.phase else { return None };
        let guard = Self::lease_guard(self.range, &self.lease, host)?;
        Some((tenure.get_for(&guard), guard))
    }

    /// Ends a suspended tenure if the clock is unusable, or the lease lapsed long ago.
    pub fn check_lease(&mut self, ctx: &mut LeaderContext) {
        if self.tenure().is_none() || Self::lease_guard(self.range, &self.lease, ctx.host).is_some()
        {
            return;
        }
        reached("tenure suspended");
        if ctx.host.clock.is_none_or(|clock| clock.latest - self.lease.end() > MAX_LEASE_DURATION) {
            reached("lease lapsed");
            ctx.events.push(Event::LeaseLost);
            self.close(ctx);
        }
    }

    /// Ends the window in which the range's load is measured, if that is due.
    pub fn roll_traffic(&mut self, now: Uptime) {
        let (traffic, phase) = (&mut self.traffic, &self.phase);
        traffic.roll(now, |key| matches!(phase, Phase::Serving(_, it) if it.is_contended(key)));
    }

    pub fn check_congestion(&mut self, LeaderContext { group, state, .. }: &mut LeaderContext) {
        self.congested = group.last_index() - state.applied.index > MAX_UNCOMMITTED;
    }

    /// Takes the next step towards a serving tenure. The engine has applied the log up to
    /// `written`.
    pub fn open(&mut self, written: u64, ctx: &mut LeaderContext) {
        let applied = ctx.state.applied.index;
        let is_held = ctx.state.subsumed || !self.is_adopted(ctx);
        match self.phase {
            Phase::TransferringLease(since) if ctx.host.uptime - since > LEASE_TRANSFER_TIMEOUT => {
                reached("lease transfer timed out");
                ctx.group.cancel_lease_transfer();
                self.phase = Phase::Closed;
            }
            Phase::Closed if applied == ctx.group.last_index() && !is_held => {
                if let (Some(floor), Some(clock)) = (self.initial_floor(ctx), ctx.host.clock) {
                    let open = if ctx.group.has_served { Command::Open } else { Command::OpenEra };
                    self.phase = Phase::Opening(ctx.group.propose(&open(clock.earliest)), floor);
                    ctx.host.out.engine.hurry(ctx.state.descriptor.id);
                }
            }
            Phase::Opening(opened, floor) if applied >= opened && written + 1 >= opened => {
                let Some(mut guard) = Self::lease_guard(self.range, &self.lease, ctx.host) else {
                    return;
                };
                let RangeState { descriptor, locks, high, .. } = ctx.state;
                let floor = floor.max(*high);
                let floor = if planted(Bug::ForgottenFloor) { Timestamp::ZERO } else { floor };
                let (span, next) = (descriptor.span.clone(), ctx.group.last_index() + 1);
                let horizon = ctx.state.oldest_valid_read();
                let mut tenure = Tenure::new(&mut guard, span, floor, locks, horizon, next);
                tenure.set_intake(self.room.intake_of(ctx.state));
                tenure.warm_up(mem::take(&mut self.warm_rows));
                let id = TenureId { range: descriptor.id, opened };
                self.phase = Phase::Serving(id, RunningTenure::new(tenure));
                self.traffic = Traffic::new(ctx.host.uptime);
                self.ceiling = Ceiling::default();
                ctx.group.has_served = true;
                // The last tick may have counted entries that are applied by now, such as a merge's.
                self.check_congestion(ctx);
                ctx.events.push(Event::Opened);
            }
            _ => {}
        }
    }

    /// The floor above which a new tenure starts: the highest timestamp that an earlier tenure may
    /// have served. `None` if this leader has no lease, or an earlier tenure may still be acting.
    fn initial_floor(
        &self,
        LeaderContext { state, host, .. }: &mut LeaderContext,
    ) -> Option<Timestamp> {
        let clock = Self::lease_guard(self.range, &self.lease, host)?.clock;
        if state.opened.is_none() {
            // The last tenure logged `Close`, so there is no lease to wait out.
            return Some(state.high);
        }
        let electorate = Electorate::new(&state.descriptor, host);
        let end = self.lease.predecessors_end(electorate)?.max(state.promised);
        if clock.earliest <= end && !planted(Bug::EarlyTakeover) {
            return None;
        }
        // Commits above the ceiling would be in the future, so it is waited out like a lease. One
        // that is further ahead than any honest clock put it could take for ever.
        let mut read = self.lease.predecessors_reads(electorate, state.ceiling)?;
        // The directory has no change feed.
        if self.range != RangeId::DIRECTORY {
            read = read.max(self.lease.inherited_node_ceiling(electorate)?);
        }
        if end < read && clock.earliest <= read && !host.is_far_ahead(read, clock) {
            return None;
        }
        Some(end.max(read).max(state.high))
    }

    /// Ends the tenure, if there is one, and logs `Close`.
    fn close(&mut self, ctx: &mut LeaderContext) {
        self.close_above(Timestamp::ZERO, ctx);
    }

    /// The same, and has the next tenure start above `floor`, which must be within the lease.
    fn close_above(&mut self, floor: Timestamp, ctx: &mut LeaderContext) {
        self.take_back(ctx);
        self.propose_redo(ctx.group);
        if let Some(high) = self.end_tenure(ctx) {
            ctx.group.propose(&Command::Close(high.max(floor)));
        }
    }

    /// Ends the tenure, if there is one, and returns the highest timestamp that it served.
    fn end_tenure(&mut self, ctx: &mut LeaderContext) -> Option<Timestamp> {
        self.load_failed = None;
        ctx.host.out.retries.extend(self.read_index.withdraw());
        match mem::replace(&mut self.phase, Phase::Closed) {
            Phase::Serving(id, mut running) => {
                if running.is_lent() {
                    reached("deposed while the tenure was lent");
                    self.ceiling.forgo(running.bring_home(id.range, ctx.host));
                }
                running.withdraw_calls(ctx.host);
                release_or_defer_lists(self.term, self.ceiling, id, &mut running, ctx);
                let (effects, high) = running.into_inner().end();
                release_or_defer(self.term, self.ceiling, id, effects.into_iter(), ctx);
                Some(high)
            }
            Phase::Opening(_, floor) => Some(floor),
            Phase::Closed | Phase::TransferringLease(_) => None,
        }
    }

    fn transfer_lease(&mut self, successor: NodeId, ctx: &mut LeaderContext) {
        reached("lease transferred");
        // If the quorum has just gone, this is the last that the log says of how complete it is.
        let now = self.leased_clock(ctx.host).map_or(Timestamp::ZERO, |clock| clock.latest);
        self.close_above(now, ctx);
        let closed = self.safe_time.min(now);
        if closed > ctx.state.closed && self.range != RangeId::DIRECTORY {
            ctx.group.propose(&Command::Closed(closed));
        }
        ctx.group.transfer_lease(successor);
        self.phase = Phase::TransferringLease(ctx.host.uptime);
    }

    /// Whether the tenure has redo that should be proposed. If it `may_wait`, redo that nothing waits for is left to
    /// go with the next that something does wait for. Such redo mostly settles intents.
    pub fn has_redo_due(&mut self, may_wait: bool, ctx: &mut LeaderContext) -> bool {
        let Some((_, tenure)) = self.tenure().filter(|(_, tenure)| tenure.has_redo()) else {
            self.redo_since = None;
            return false;
        };
        let (last, now) =
            (LogPoint { index: ctx.group.last_index(), term: self.term }, ctx.host.uptime);
        !may_wait
            || tenure.is_lent()
            || ctx.deferred.awaits_more_than(last)
            || self.proposed_safe.is_some_and(|safe| safe.index > last.index)
            || now - *self.redo_since.get_or_insert(now) >= MAX_REDO_DELAY
    }

    /// Proposes the tenure's redo, which is what it has done since the last proposal. A tenure that
    /// is lent proposes once it is back.
    pub fn propose_redo(&mut self, group: &mut Group) {
        let Phase::Serving(TenureId { opened, .. }, running) = &mut self.phase else { return };
        running.missed.proposal = running.is_lent();
        if running.is_lent() {
            return;
        }
        let tenure = running.get();
        let Some(redo) = tenure.take_redo(group.last_index() + 1) else { return };
        if let Some(size) = &mut self.size {
            size.bytes += redo.stored_bytes() as u64;
        }
        let last = group.propose(&Command::Redo { opened: *opened, redo });
        tenure.skip_to(last + 1);
    }

    /// Now and then logs the closed timestamp, if it has moved. A tenure must be running.
    ///
    /// The safe time rests on leases, and so on clocks. But no later tenure stamps at or below both it
    /// and what the applied log covers.
    pub fn log_closed_timestamp(&mut self, safe_time: Timestamp, ctx: &mut LeaderContext) {
        let closed = safe_time.min(ctx.state.covered());
        let is_due = ctx.host.uptime - self.closed_at >= CLOSED_TIMESTAMP_INTERVAL;
        // A recovery keeps nothing of the directory.
        if is_due && closed > ctx.state.closed && self.range != RangeId::DIRECTORY {
            self.closed_at = ctx.host.uptime;
            self.log_within_tenure(ctx, |group| _ = group.propose(&Command::Closed(closed)));
        }
    }

    /// Logs the next step towards a commit rule that has this node's regions. A tenure must be running, so that
    /// earlier leaders' rules have been applied.
    pub fn log_commit_rule(&mut self, ctx: &mut LeaderContext) {
        // A recovery keeps nothing of the directory.
        if self.range == RangeId::DIRECTORY || ctx.state.applied.index < self.last_commit_rule {
            return;
        }
        let rule = CommitRule::next(ctx.state, &ctx.host.geography).map(Box::new);
        if rule != ctx.state.commit_rule {
            let command = Command::CommitRule(rule);
            self.last_commit_rule = self.log_within_tenure(ctx, |it| _ = it.propose(&command));
        }
    }

    /// Passes the tenure's effects on, or sets them aside until their entries commit.
    pub fn drain_effects(&mut self, ctx: &mut LeaderContext) {
        if let Phase::Serving(id, running) = &mut self.phase
            && !running.is_lent()
        {
            release_or_defer_lists(self.term, self.ceiling, *id, running, ctx);
            release_or_defer(self.term, self.ceiling, *id, running.get().take_effects(), ctx);
        }
    }

    /// Ends the tenure and interrupts the admin requests, because the replica no longer leads.
    pub fn resign(mut self, ctx: &mut LeaderContext) {
        if self.tenure().is_some() {
            ctx.events.push(Event::LeaseLost);
        }
        self.end_tenure(ctx);
        for request in self.admin_requests {
            ctx.host.out.refer(ctx.state.descriptor.id, request.caller, Referral::Interrupted);
        }
    }
}

fn release_or_defer(
    term: u64,
    ceiling: Ceiling,
    id: TenureId,
    effects: impl Iterator<Item = (u64, Effect)>,
    ctx: &mut LeaderContext,
) {
    for (index, effect) in effects {
        let index = index.max(ceiling.awaited_by(&effect, ctx.state.covered()));
        ctx.once_applied(LogPoint { index, term }, RangeEffect::Tenure(id, effect));
    }
}

fn release_or_defer_lists(
    term: u64,
    ceiling: Ceiling,
    id: TenureId,
    running: &mut RunningTenure,
    ctx: &mut LeaderContext,
) {
    for (index, steps) in running.take_steps() {
        ctx.once_applied(LogPoint { index, term }, RangeEffect::Steps(id, steps));
    }
    for (index, list) in running.take_answers() {
        let index = index.max(ceiling.awaited_by_read(list.highest_read(), ctx.state.covered()));
        ctx.once_applied(LogPoint { index, term }, RangeEffect::Answers(id.range, list));
    }
}
