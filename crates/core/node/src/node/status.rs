//! What the node tells its operator, and the simulator.

use std::{collections::BTreeSet, time::Duration};

use tally_range::{Disk, Fitness, Replica, timing};
use tally_types::{
    Activity, Descriptor, Interval, LaneGrant, NodeId, Now, RangeId, Rejection, Stage, Timestamp,
};

use super::Node;
use crate::{
    BootToken, ClusterId, Counters, Halt, Status,
    replicas::condition::{is_ahead_of_clock, is_stray},
};

/// A node with no replica is cut off once no leaseholder has answered it for this long, which outlasts a failover.
const CUT_OFF_AFTER: Duration = Duration::from_secs(5);

struct Readiness {
    caught_up: bool,
    /// It has a replica of every range that it votes in, and each is caught up.
    has_replicas: bool,
    unconfirmed: usize,
    leaderless: usize,
}

impl Node {
    /// How the node is doing.
    pub fn status(&self, now: Now) -> Status {
        let Readiness { caught_up, unconfirmed, leaderless, .. } = self.readiness(now);
        let is_cut_off =
            self.replicas.len() == 0 && now.uptime - self.reporter.reached_cluster > CUT_OFF_AFTER;
        let led = || self.replicas.iter().filter(|it| it.leads()).map(Replica::descriptor);
        let moves = |range: &Descriptor| !range.learners.is_empty() || range.is_joint();
        let oldest_safe = self.replicas.iter().map(|replica| replica.safe_time()).min();
        let is_unadmitted = |replica: &&Replica| {
            replica.disk() != Disk::Own
                && replica.leaderless_for(&self.host) >= timing::MAX_ELECTION_TIMEOUT
        };
        Status {
            ready: caught_up
                && self.guard.recovery.has_been_ready
                && !self.replicas.is_unverified()
                && !self.monitor.engine.is_stuck
                && !self.is_stopped_by_clock()
                && !is_cut_off,
            is_cut_off,
            clock_behind: self.is_clock_behind(),
            engine_stuck: self.monitor.engine.is_stuck,
            seeks_cluster: self.replicas.len() == 0 && self.reporter.members_digest == 0,
            awaited_voters: self.awaited_voters(),
            is_unverified: self.replicas.is_unverified(),
            fit: self.host.fitness == Fitness::Fit && self.host.has_room(),
            room: self.room.measured(),
            fullness: self.room.fullness(),
            full_ranges: self.replicas.leaders().filter(|it| it.lacks_room()).count(),
            lacks_lane: self.guard.lacks_lane(&self.replicas),
            free_lanes: self.guard.lanes.free(),
            clock_quarantined: self.is_clock_quarantined(),
            replicas: self.replicas.len(),
            known_replicas: self.replicas.of_known_lineage(),
            unconfirmed,
            unadmitted: self.replicas.iter().filter(is_unadmitted).count(),
            leaderless,
            silent_voters: self.silent_voters(),
            presumed_lost: self.host.presumed_lost.report(),
            has_diverged: self.divergence().is_some(),
            stalled: self.replicas.stalled_ranges(&self.host).count(),
            standby_lag: self.replicas.standby_lag(&self.host),
            stuck_merges: self.replicas.stuck_merges(&self.host).count(),
            damaged: self.replicas.damaged_ranges().count(),
            broken_links: self.broken_links(),
            peers: self.monitor.peer_timer.timings(),
            suitability: self.host.suitability,
            lease_duration: self.host.lease_duration,
            leases: led().count(),
            moving: led().filter(|range| moves(range)).count(),
            waiting: self.admission.queue.waiting(),
            in_commit_wait: self.calls.in_commit_wait(),
            safe_time_lag: now
                .interval
                .zip(oldest_safe)
                .map_or(Duration::ZERO, |(clock, safe)| clock.latest - safe),
            is_log_idle: self.log.is_idle(),
            log_stalled: self.log.stalled(now.uptime),
            engine_backlog: self.engine.backlog(),
            archive_lag: self.archiver.archive_lag(&self.replicas, now.interval),
            unnamed_files: self.archiver.unnamed_files(&self.replicas),
            counters: Counters {
                relayed: self.relay.relayed,
                snapshot_bytes: self.snapshots.sender.sent_bytes,
                ..self.counters
            },
            timings: self.stopwatch.timings.clone(),
        }
    }

    /// Why the node has stopped for good, if it has. It then takes no input, and has no output.
    pub fn halt(&self) -> Option<Halt> {
        self.guard.halt()
    }

    /// What showed, at the start, that the store had forgotten something.
    pub fn loss(&self) -> Option<&'static str> {
        self.guard.identity.loss
    }

    /// The node's cluster. A store that began empty learns it from the first peer that knows.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.guard.identity.cluster()
    }

    /// Whether the node is a cluster of one, and so takes no frames.
    pub fn is_alone(&self) -> bool {
        self.host.incarnation.is_alone
    }

    /// How far the log has got, for [`Config::sealed`](crate::Config::sealed).
    pub fn synced_count(&self) -> u64 {
        self.guard.identity.mark().count
    }

    /// What the driver must keep for [`Config::boot_token`](crate::Config::boot_token), in memory that
    /// no reboot or rollback of a disk can bring back.
    ///
    /// Store it after the start. And take it again with each log batch that must be synced, to store it
    /// after that sync and before [`Input::Logged`](crate::Input::Logged).
    pub fn boot_token(&self) -> BootToken {
        self.guard.identity.boot_token()
    }

    /// The store's lane of timestamps, once it has one.
    pub fn lane(&self) -> Option<LaneGrant> {
        self.guard.lane()
    }

    /// See [`Status::clock_quarantined`].
    pub fn is_clock_quarantined(&self) -> bool {
        self.monitor.quarantine.is_active()
    }

    /// See [`Status::clock_behind`].
    pub(super) fn is_clock_behind(&self) -> bool {
        self.has_run_at_this_time()
            || self.replicas.iter().any(|it| is_ahead_of_clock(it, &self.host))
    }

    /// Whether the clock is too far behind for any write, or for a read of any of the node's ranges.
    /// One range among many is no reason to take all of its nodes out of a load balancer.
    fn is_stopped_by_clock(&self) -> bool {
        let mut ranges = self.replicas.iter().filter(|it| it.descriptor().id != RangeId::DIRECTORY);
        self.has_run_at_this_time()
            || (self.is_clock_behind() && ranges.all(|it| is_ahead_of_clock(it, &self.host)))
    }

    /// Whether an earlier incarnation claimed the timestamps that the clock now shows.
    fn has_run_at_this_time(&self) -> bool {
        self.host.stamp_refusal == Some(Rejection::ClockUncertain)
    }

    /// See [`Status::awaited_voters`].
    fn awaited_voters(&self) -> Vec<NodeId> {
        let first = self.replicas.iter().filter(|it| it.state().awaits_voters);
        let voters = first.flat_map(|it| it.descriptor().voters.iter().copied());
        let is_unmet =
            |it: &NodeId| *it != self.host.id && self.rounds.after_meeting(*it).is_none();
        Vec::from_iter(BTreeSet::from_iter(voters.filter(is_unmet)))
    }

    /// See [`Status::broken_links`].
    pub(super) fn broken_links(&self) -> Vec<NodeId> {
        Vec::from_iter(BTreeSet::from_iter(self.links.detours().chain(self.router.detours())))
    }

    /// See [`Status::silent_voters`].
    fn silent_voters(&self) -> Vec<NodeId> {
        let unled =
            self.replicas.iter().filter(|it| is_stray(it, &self.host)).map(Replica::descriptor);
        let voters = BTreeSet::from_iter(unled.flat_map(|it| it.voters.iter().chain(&it.outgoing)));
        let others = voters.into_iter().copied().filter(|voter| *voter != self.host.id);
        others.filter(|voter| self.guard.recovery.is_silent(*voter, self.host.uptime)).collect()
    }

    fn readiness(&self, now: Now) -> Readiness {
        // Nothing depends on a learner, so a node stays ready while ranges move to it.
        let votes = |replica: &&Replica| !replica.descriptor().learners.contains(&self.host.id);
        let unconfirmed =
            self.replicas.iter().filter(votes).filter(|it| !it.is_caught_up()).count();
        let unled =
            |replica: &&Replica| replica.leaderless_for(&self.host) >= timing::MAX_ELECTION_TIMEOUT;
        let leaderless = self.replicas.iter().filter(unled).count();
        let has_replicas = unconfirmed == 0
            // A rescue means that a range counts on a replica which the node lacks.
            && !self.snapshots.receiver.is_being_rescued()
            && !self.stopped.is_installing_voter(self.host.id)
            && self.guard.recovery.is_complete(now.uptime);
        let caught_up = has_replicas
            && self.monitor.fitness(now) != Fitness::Unable
            && (leaderless == 0 || leaderless < self.replicas.len())
            && self.replicas.iter().all(|it| it.diverged_in().is_none());
        Readiness { caught_up, has_replicas, unconfirmed, leaderless }
    }

    pub(super) fn review_recovery(&mut self) {
        let is_caught_up = |range| self.replicas.replica(range).is_some_and(Replica::is_caught_up);
        self.guard.recovery.lacking.review(|range| self.replicas.caught_up_span(range));
        self.guard.recovery.expire(self.host.uptime);
        let has_directory = is_caught_up(RangeId::DIRECTORY);
        self.guard.review_earlier_lanes(&self.replicas);
        self.guard.recovery.directory_membership.review(has_directory, self.log.last_done);
        let now = Now { uptime: self.host.uptime, interval: self.monitor.reading() };
        let Readiness { caught_up, has_replicas, .. } = self.readiness(now);
        self.reporter.review(has_replicas, self.is_clock_behind(), now.uptime);
        self.reporter.review_format(self.config.format.pinned());
        if self.guard.recovery.has_been_ready
            || !caught_up
            || self.guard.lacks_lane(&self.replicas)
            || self.replicas.iter().any(|it| it.state().awaits_voters)
        {
            return;
        }
        self.guard.recovery.has_been_ready = true;
        // What is arriving may be of a range that the node has left since it accepted the offer.
        self.snapshots.receiver.drop_all();
        if !self.host.incarnation.was_ready {
            self.host.incarnation.was_ready = true;
            self.guard.identity.was_ready = true;
            self.host.out.engine.push(self.guard.identity.save_in_engine());
            self.engine.flush_wanted = true;
        }
    }

    pub(super) fn activity(&self) -> Activity {
        let (Counters { committed: outcomes, reads, redirects, .. }, timings) =
            (self.counters, &self.stopwatch.timings);
        let stages = Stage::ALL.map(|stage| timings.stage(stage)).map(|it| (it.count(), it.sum));
        let at = self.monitor.reading().map_or(Timestamp::ZERO, Interval::middle);
        let clock_offset = self.stopwatch.clock_offset;
        Activity { at, clock_offset, outcomes, reads, redirects, commits: timings.commits, stages }
    }

    /// Notes how long one of the driver's turns took.
    pub fn note_turn(&mut self, took: Duration) {
        self.cadence.note_turn(took);
        self.stopwatch.timings.turns.add(took, 1);
    }

    /// Notes, for the metrics, how many nanoseconds the middle of the clock's interval is ahead of
    /// the machine's own clock.
    pub fn note_clock_offset(&mut self, offset: i64) {
        self.stopwatch.clock_offset = offset;
    }

    /// The node's replicas, for inspection.
    pub fn replicas(&self) -> impl Iterator<Item = &Replica> {
        self.replicas.iter()
    }

    /// The node's replica of `range`, if it has one.
    pub fn replica(&self, range: RangeId) -> Option<&Replica> {
        self.replicas.replica(range)
    }
}
