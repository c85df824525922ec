//! A replica: its parts, and the order in which they get to act.

mod apply;
mod archive;
mod damage;
mod divergence;
mod follower_reads;
mod heartbeats;
mod may_serve;
mod memory;
mod merge;
mod room;
mod serve;
mod strong_reads;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use tally_storage::{Entry, LogPoint, StoredLog, Write};
use tally_txn::WarmRows;
use tally_types::{
    Descriptor, NodeId, RangeStatus, Route, Size, Timestamp, Uptime, prefetch, testhooks::reached,
    wire,
};

pub(crate) use self::divergence::Comparison;
pub use self::may_serve::{Hindrance, Work};
use self::{serve::Queued, strong_reads::Allegiance};
use crate::{
    Child, Disk, Event, Farewell, Fetch, Host, RaftMessage, RangeState, RunningTenure, Sender,
    StoreId, TenureId,
    deferred::Deferred,
    fragment::Fragments,
    group::{Group, ReplicaTrust},
    leader::{Leader, LeaderContext},
    promises::Promises,
    quorum::VoteTrust,
    safe_time::SafeTime,
    saves::Saves,
    stall::StallDetector,
    state::FIRST,
    timing::{CAMPAIGN_BACKOFF, LEASE_WAIT_TIMEOUT},
};

/// One node's replica of one range.
///
/// After any method that takes `&mut self`, the node must [take the replica's
/// events](Self::take_events) before it calls another replica, and must [advance](Self::advance)
/// the replica before it next sleeps.
pub struct Replica {
    state: RangeState,
    /// Committed entries that follow the applied state, and are not yet a whole command.
    fragments: Fragments,
    group: Group,
    leader: Option<Box<Leader>>,
    /// Rows from the split that made the range, in case this replica is its first leader.
    warm_rows: WarmRows,
    promises: Promises,
    allegiance: Option<Allegiance>,
    safe: SafeTime,
    saves: Saves,
    deferred: Deferred,
    events: Vec<Event>,
    /// Calls that wait for a leaseholder, here or elsewhere.
    queue: VecDeque<Queued>,
    /// Routers' probes (`Describe`), which only ask who the leaseholder is. They start to wait
    /// after a shorter silence from the leader than other calls do, and they wait for longer.
    probes: VecDeque<Queued>,
    /// The replica stepped down for want of a quorum, and has known no leader since.
    is_cut_off: bool,
    /// The leader allows the log to be truncated up to this index.
    truncatable: u64,
    stall: StallDetector,
    /// When the replica last applied a `Subsume`, or else when it opened.
    subsumed_at: Uptime,
    /// The engine cannot read all of the range's data.
    is_damaged: bool,
    /// What a leader last said of its room. See `leader/room.rs`.
    is_excused: bool,
    /// An entry that could not be read when the replica opened, and was not then known to be committed.
    damaged_tail: Option<LogPoint>,
    /// The commit index when its node started. Damage up to there shows only as the entries are applied.
    commit_at_start: u64,
    /// When the replica last began to hold its proposals back for a repair.
    paused_at: Option<Uptime>,
    /// See [`Self::diverged_in`].
    diverged_in: Option<u64>,
}

impl Replica {
    /// Opens a replica whose state is flushed in the engine.
    pub fn open(state: RangeState, log: StoredLog, trust: ReplicaTrust, host: &mut Host) -> Self {
        let group = Group::open(&state, log, trust, false, host);
        let mut replica = Self::new(state, group, Timestamp::ZERO, host);
        replica.saves.add(0, &replica.state, host);
        replica
    }

    /// Opens the right half of a split. It has a log already if the split is being applied again.
    pub fn from_split(child: Child, log: StoredLog, host: &mut Host) -> Self {
        // A parent that is not confirmed may be applying the split for the second time.
        let trust = if child.confirmed { ReplicaTrust::Confirmed } else { ReplicaTrust::Doubted };
        let group = Group::open(&child.state, log, trust, child.leader == Some(host.id), host);
        let mut replica = Self::new(child.state, group, child.safe_time, host);
        // The range was closed to split, so its log has every timestamp that was read.
        replica.promises.forgotten = child.confirmed.then_some(Timestamp::ZERO);
        replica.warm_rows = child.warm_rows;
        replica.tick(host);
        replica
    }

    fn new(state: RangeState, group: Group, safe_time: Timestamp, host: &Host) -> Self {
        let (saves, deferred, events, queue, probes) = Default::default();
        let promises = Promises::assuming(host.promised);
        let safe = SafeTime::new(state.applied.index, safe_time);
        Self {
            state,
            fragments: Fragments::default(),
            group,
            leader: None,
            warm_rows: WarmRows::default(),
            promises,
            allegiance: None,
            safe,
            saves,
            deferred,
            events,
            queue,
            probes,
            is_cut_off: false,
            truncatable: 0,
            stall: StallDetector::default(),
            subsumed_at: host.uptime,
            is_damaged: false,
            is_excused: false,
            damaged_tail: None,
            commit_at_start: 0,
            paused_at: None,
            diverged_in: None,
        }
    }

    /// Follows [`Host::correct_start`].
    pub fn correct_start(&mut self, host: &Host) {
        self.promises = Promises::assuming(host.promised);
    }

    /// Follows a change of [`Host::geography`], of the members or of the commit rule.
    pub fn review_regions(&mut self, host: &Host) {
        self.group.review_regions(&self.state, host);
    }

    /// Shuts the replica down. Sends every caller elsewhere, and returns the log as it will be once
    /// all pending writes are done.
    pub fn close(mut self, host: &mut Host) -> StoredLog {
        self.defect(host);
        self.resign(host);
        self.deferred.abandon(&mut host.out);
        host.withdraw_acknowledgements(self.state.descriptor.id);
        self.retry_queue(true, host);
        self.group.log().stored().clone()
    }

    /// The applied state.
    pub fn state(&self) -> &RangeState {
        &self.state
    }

    /// The range's bounds and members, as applied.
    pub fn descriptor(&self) -> &Arc<Descriptor> {
        &self.state.descriptor
    }

    /// Where the replica believes that requests should go.
    pub fn route(&self) -> Route {
        let descriptor = self.descriptor().clone();
        Route { descriptor, term: self.group.term(), leader: self.group.leader() }
    }

    /// The range's status for the directory, if the replica is serving.
    pub fn status(&self) -> Option<RangeStatus> {
        let leader = self.leader.as_ref().filter(|leader| leader.tenure().is_some())?;
        let (size, load) = (leader.size.clone(), leader.traffic.load.clone());
        let (lease_expires, is_shut) = (leader.lease.end(), self.state.contents.is_shut());
        let fence = self.state.contents.fence();
        Some(RangeStatus { route: self.route(), lease_expires, size, load, is_shut, fence })
    }

    /// The running tenure, if the replica is serving.
    pub fn tenure(&self) -> Option<(TenureId, &RunningTenure)> {
        self.leader.as_ref()?.tenure()
    }

    /// The end of the lease if the replica is serving, and otherwise zero.
    pub fn lease_end(&self) -> Timestamp {
        let leader = self.leader.as_ref().filter(|leader| leader.tenure().is_some());
        leader.map_or(Timestamp::ZERO, |leader| leader.lease.end())
    }

    /// Whether the replica is the Raft leader, with or without a lease.
    pub fn leads(&self) -> bool {
        self.leader.is_some()
    }

    /// Whether the replica leads, and a quorum still followed it after this round of renewal began.
    /// This is the check of Raft's ReadIndex. Unlike a lease, it holds whatever the clocks say.
    pub fn has_led_since(&self, round: u64) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.lease.is_granted_since(round))
    }

    /// How far the replica's memory of its own past can be trusted.
    pub fn trust(&self) -> ReplicaTrust {
        self.group.trust
    }

    /// Whether a leader has caught the replica up since it opened.
    pub fn is_confirmed(&self) -> bool {
        self.group.trust.is_confirmed()
    }

    /// What this node's store is to the range.
    pub fn disk(&self) -> Disk {
        self.group.disk
    }

    /// Whether the replica counts in full: it is confirmed, and the range has admitted its store.
    pub fn is_caught_up(&self) -> bool {
        self.is_confirmed() && self.disk() == Disk::Own
    }

    /// Whether the store table names `store` as that of `node`.
    pub fn has_admitted(&self, node: NodeId, store: StoreId) -> bool {
        self.state.stores.disk_of(node, store) == Some(Disk::Own)
    }

    /// Whether the range knows this store's lineage. Any other store may be a copy.
    pub fn is_of_known_lineage(&self) -> bool {
        self.disk() != Disk::Blank
    }

    /// Whether the range has admitted this node's store, and a restart would still find it so.
    fn is_admitted_for_good(&self, host: &Host) -> bool {
        self.disk() == Disk::Own && self.saves.as_of(host.stores.flushed).is_admitted
    }

    /// Confirms the replica if it has caught up. It waits for its admission, because others act on
    /// the confirmation: a learner is promoted, or an operator takes the next disk away.
    fn review_trust(&mut self, host: &Host) {
        if !self.is_confirmed() && self.is_admitted_for_good(host) {
            self.group.trust.applied(self.state.applied.index);
        }
    }

    /// The Raft leader, as far as the replica knows.
    pub fn leader(&self) -> Option<NodeId> {
        self.group.leader()
    }

    /// How long the replica has been without a leader.
    pub fn leaderless_for(&self, host: &Host) -> Duration {
        host.uptime - self.group.heard()
    }

    /// How long the replica has had uncommitted entries without its commit index moving.
    pub fn stalled_for(&self, host: &Host) -> Duration {
        self.stall.stalled_for(host.uptime)
    }

    /// Whether the replica has no use for a snapshot taken at `point`, because it leads or its log
    /// already reaches that far.
    pub fn holds(&self, point: LogPoint) -> bool {
        self.leads() || self.group.holds(point)
    }

    /// About how much of the node's log is this range's.
    pub fn log_bytes(&self) -> u64 {
        self.group.log().bytes()
    }

    /// A log batch of whose sync the replica must [hear](Self::synced), unless it has said so before.
    pub fn take_awaited_batch(&mut self) -> Option<u64> {
        self.group.take_awaited_batch()
    }

    /// The log index up to which queries of the engine see the range's changes.
    pub fn written(&self, host: &Host) -> u64 {
        self.saves.as_of(host.stores.written).applied
    }

    /// Takes an estimate of the range's size, made with its present bounds.
    pub fn measured(&mut self, size: Size) {
        if let Some(leader) = &mut self.leader {
            leader.size = Some(size);
        }
    }

    /// Takes a message from another member, whose store is judged by this replica's store table. Returns false if
    /// that has left no events, and the replica need not be advanced.
    pub fn receive(&mut self, from: Sender, mut message: RaftMessage, host: &mut Host) -> bool {
        if self.is_from_other_history(from, &message) {
            reached("vote across two histories dropped");
            return false;
        }
        if !host.has_room() && !self.has_room_for(&message, host) {
            reached("entries dropped for a full disk");
            return false;
        }
        // An append counts for no more or less for its sender's store.
        if !message.is_append()
            && let Some(disk) = self.state.stores.objection_to(from)
        {
            // A newcomer knows that it is one. This process has been replaced as it ran.
            if message.is_acknowledgement() && message.vote_trust == VoteTrust::Trusted {
                reached("acknowledgement of a replaced store dropped");
                return false;
            }
            message.vote_trust = message.vote_trust.at_most(disk);
        }
        if self.group.receive_steady(from.node, &mut message, host) {
            self.stall.observe(self.group.committed(), self.group.last_index(), host.uptime);
            return !(self.group.can_wait() && self.is_calm());
        }
        self.group.follow_syncs(host);
        self.group.receive(from.node, message, &self.state.descriptor, host);
        self.follow_role(host);
        true
    }

    /// Whether nothing waits for a follower to apply its redo, or for a leader's last followers.
    fn is_calm(&self) -> bool {
        match &self.leader {
            Some(leader) => leader.is_only_serving(),
            None => {
                self.is_caught_up()
                    && !self.safe.is_awaited()
                    && self.deferred.is_empty()
                    && !self.has_queues()
            }
        }
    }

    /// Notes that the log has synced a batch. It leaves no events, and returns whether the replica must be advanced.
    pub fn synced(&mut self, host: &mut Host) -> bool {
        self.group.follow_syncs(host);
        self.group.has_work()
    }

    /// Takes the result of a read of the replica's log.
    pub fn fetched(&mut self, fetch: Fetch, entries: Vec<Entry>) {
        self.group.fetched(fetch, entries);
    }

    /// A time before which the replica needs no tick, unless it is called meanwhile. It must just have been advanced.
    /// Only a follower ever rests.
    pub fn rests_until(&self) -> Uptime {
        let has_timers = self.has_queues() || !self.deferred.is_empty();
        self.group.rests_until().filter(|_| !has_timers).unwrap_or(Uptime::ZERO)
    }

    /// Prefetches as much of the replica as a plain append or acknowledgement touches.
    pub fn prefetch_group(&self) {
        prefetch(&self.group);
        prefetch(&self.stall);
        prefetch(&self.safe);
        prefetch(&self.leader);
    }

    /// Prefetches what that part points to. The part itself should be in the cache by now.
    pub fn prefetch_group_parts(&self) {
        self.group.prefetch_parts();
    }

    /// The same for all of the replica.
    pub fn prefetch_parts(&self) {
        prefetch(&self.state.descriptor.generation);
        if let Some(leader) = &self.leader {
            self.group.prefetch_parts();
            prefetch(&**leader);
        }
    }

    /// Call every [`TICK`](crate::timing::TICK), unless the replica [rests](Self::rests_until).
    pub fn tick(&mut self, host: &mut Host) {
        self.group.follow_syncs(host);
        self.stall.observe(self.group.committed(), self.group.last_index(), host.uptime);
        if let Some(leader) = &self.leader
            && leader.lease.has_lost_quorum(host.lease_duration, host.uptime)
        {
            self.step_down_with_farewell(host);
            self.is_cut_off = true;
        } else {
            self.step_down_if_stalled(host);
        }
        self.group.tick(&self.state.descriptor, host);
        self.follow_role(host);
        self.lead(host, Leader::tick_tenure);
        let is_damaged = self.is_damaged;
        self.lead(host, |leader, ctx| leader.housekeep(is_damaged, ctx));
        self.lead(host, Leader::check_congestion);
        if self.is_cut_off || self.leaderless_for(host) > LEASE_WAIT_TIMEOUT {
            self.deferred.abandon(&mut host.out);
        }
        self.expire_queue(host);
    }

    /// Leads no more, since the process is about to end.
    pub fn stop(&mut self, host: &mut Host) {
        self.group.abstain_until(host.uptime + CAMPAIGN_BACKOFF);
        if self.leads() {
            self.step_down_with_farewell(host);
            self.follow_role(host);
        }
    }

    fn step_down_with_farewell(&mut self, host: &mut Host) {
        if self.group.is_leader() {
            let farewell = Farewell {
                generation: self.descriptor().generation,
                closed: self.safe_time(),
                lease_end: self.lease_end(),
            };
            self.group.append_locally(wire::encode(&farewell));
        }
        self.group.step_down(0, host);
    }

    fn step_down_if_stalled(&mut self, host: &mut Host) {
        let Some(leader) = &self.leader else { return };
        if self.stall.times_out(leader.elected, host.uptime) {
            reached("leader could not commit");
            let range = self.state.descriptor.id;
            tracing::warn!(node = %host.id, %range, "stepping down, since nothing commits");
            self.group.step_down(0, host);
            self.group.abstain_until(host.uptime + CAMPAIGN_BACKOFF);
        }
    }

    /// Whether the replica should [propose](Self::propose) at its node's next moment for that. It must just have been
    /// advanced. `may_wait` says that the node would rather save an entry.
    pub fn has_redo_due(&mut self, may_wait: bool, host: &mut Host) -> bool {
        let mut is_due = false;
        self.lead(host, |leader, ctx| is_due = leader.has_redo_due(may_wait, ctx));
        is_due
    }

    /// Proposes the tenure's redo: what the tenure has done since the last proposal.
    ///
    /// The redo waits while the leader expects an election. If the leader can send but not receive,
    /// a new entry could not commit, and would cost a candidate the votes of all who got it first.
    pub fn propose(&mut self, host: &Host) {
        if !self.is_paused(host)
            && let Some(leader) = &mut self.leader
            && !leader.lease.expects_election(host.lease_duration, host.uptime)
        {
            leader.propose_redo(&mut self.group);
        }
    }

    /// Does what is due, and returns whether there is more. `may_absorb` says whether a merged
    /// neighbour's keys are free on this node.
    pub fn advance(&mut self, host: &mut Host, may_absorb: impl Fn(&RangeState) -> bool) -> bool {
        self.group.follow_syncs(host);
        self.resume_inputs(host);
        self.lead(host, Leader::drain_effects);
        if self.group.has_work() {
            let entries = self.group.advance(host);
            if self.group.log().is_unreadable() {
                self.follow_role(host);
            }
            if let Some(end) = self.apply(entries, host, may_absorb).break_value() {
                self.events.push(end);
                return false;
            }
            self.review_allegiance(host);
        }
        let opening = self.leads() && self.tenure().is_none();
        let written = opening.then(|| self.written(host));
        self.lead(host, |leader, ctx| {
            if let Some(written) = written {
                leader.open(written, ctx);
            }
            leader.run_admin_requests(ctx);
            leader.drain_effects(ctx);
        });
        self.advance_strong_reads(host);
        self.retry_queue(false, host);
        self.group.start_fetches(host);
        self.stall.observe(self.group.committed(), self.group.last_index(), host.uptime);
        self.group.has_work()
    }

    /// The events since the last call, in order. The replica is ahead of its node until the node
    /// has handled them: after a split, for example, the right half has no replica yet.
    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.events)
    }

    /// The write that saves the applied state, unless the engine has that state already. `batch`
    /// must be the engine batch that completes the changes which the replica has applied.
    pub fn save(&mut self, batch: u64, host: &Host) -> Option<Write> {
        self.is_unsaved().then(|| {
            self.saves.add(batch, &self.state, host);
            self.state.save()
        })
    }

    /// Whether the replica has applied anything since it was last saved.
    pub fn is_unsaved(&self) -> bool {
        self.saves.last().applied != self.state.applied.index
    }

    /// Runs `step` if this replica leads.
    fn lead(&mut self, host: &mut Host, step: impl FnOnce(&mut Leader, &mut LeaderContext)) {
        let Self { leader, group, state, deferred, events, .. } = self;
        if let Some(leader) = leader {
            step(leader, &mut LeaderContext { group, state, deferred, events, host });
        }
    }

    /// Makes `leader` agree with the Raft role. Call it after every step that can change the role.
    fn follow_role(&mut self, host: &mut Host) {
        if self.group.log().is_unreadable() {
            self.mark_damaged(host);
            self.group.withdraw(host);
        }
        self.review_allegiance(host);
        self.is_cut_off &= self.group.leader().is_none();
        let term = self.group.is_leader().then(|| self.group.term());
        if self.leader.as_ref().map(|leader| leader.term) == term {
            return;
        }
        self.resign(host);
        if let Some(term) = term {
            tracing::debug!(node = %host.id, range = %self.state.descriptor.id, term, "elected");
            let mut leader = Box::new(Leader::new(self.state.descriptor.id, term, host.uptime));
            // If the log has only this term's first entry, no other leader has written the rows.
            if self.group.last_index() == FIRST.index + 1 {
                leader.warm_rows = std::mem::take(&mut self.warm_rows);
            }
            self.leader = Some(leader);
            self.events.push(Event::Elected);
            self.diverged_in = None;
        }
    }

    fn resign(&mut self, host: &mut Host) {
        let Self { leader, group, state, deferred, events, .. } = self;
        let Some(leader) = leader.take() else { return };
        let is_unanswered = leader.lease.expects_election(host.lease_duration, host.uptime);
        leader.resign(&mut LeaderContext { group, state, deferred, events, host });
        if is_unanswered {
            // A node that can receive but not send hears of its successor, and no more than that.
            deferred.abandon(&mut host.out);
        }
    }
}
