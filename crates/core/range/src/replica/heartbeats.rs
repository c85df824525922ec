//! Heartbeats, from both sides. They renew the leader lease, and also carry the safe time and the
//! index up to which the log may be truncated.

use std::time::Duration;

use tally_types::{Fullness, NodeId, Timestamp, Uptime};

use super::{Allegiance, Comparison, Replica};
use crate::{
    Disk, Event, Fitness, FollowerReply, Heartbeat, HeartbeatResponse, Host, LogPressure, Renewal,
    Sender,
    leader::{Leader, MAX_CAUGHT_UP_LAG, SnapshotReceiver},
    message::FollowerStatus,
    quorum::{Electorate, VoteTrust},
    safe_time::SafePoint,
};

/// How long after a snapshot's end its receiver may take to answer from the new replica.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    /// Periodic upkeep: evicts up to `evict` idle rows, collects garbage, advances the safe time
    /// and truncates the log. Call it every
    /// [`HEARTBEAT_INTERVAL`](crate::timing::HEARTBEAT_INTERVAL).
    pub fn sweep(&mut self, evict: usize, host: &mut Host) {
        let (written, retention) = (self.written(host), host.incarnation.retention);
        // A recovery is verified against the old versions.
        let may_collect = !self.descriptor().is_unverified();
        let safe = self.act(host).map(|(tenure, mut guard)| {
            tenure.shrink(written, evict);
            if may_collect {
                tenure.collect(&guard, retention);
            }
            tenure.sweep(&mut guard)
        });
        if safe.is_some() {
            let safe_time = self.safe_time();
            self.lead(host, Leader::log_ceiling_if_idle);
            self.lead(host, Leader::log_commit_rule);
            self.lead(host, |leader, ctx| leader.log_closed_timestamp(safe_time, ctx));
        }
        if let Some(leader) = &mut self.leader {
            leader.roll_traffic(host.uptime);
            if leader.proposed_safe.is_none() {
                leader.proposed_safe = safe.map(|(index, time)| SafePoint { index, time });
            }
            let answers = |member: &NodeId| {
                leader.lease.follower(*member, host.uptime).is_some()
                    && !leader.room.excuses(*member)
            };
            let members = self.state.descriptor.members();
            let kept_for = members
                .filter(|member| host.stores.log_pressure == LogPressure::Low || answers(member));
            self.truncatable = kept_for.map(|member| self.group.matched(member)).min().unwrap_or(0);
        }
        self.publish_safe_time();

        let flushed = self.saves.as_of(host.stores.flushed).applied;
        let dispensable = flushed.min(
            self.dispensable(host)
                .min(self.needed_after_snapshots(host))
                .max(self.group.log().unsendable()),
        );
        self.group.log_mut().truncate(dispensable, host);
    }

    /// Notes that a snapshot which includes the log up to `index` is on its way to `member`. Call it
    /// before each [`Self::sweep`], for as long as that is so.
    pub fn keep_log_for(&mut self, member: NodeId, index: u64, host: &Host) {
        if let Some(leader) = &mut self.leader {
            leader.snapshot_receivers.retain(|it| it.member != member);
            leader.snapshot_receivers.push(SnapshotReceiver {
                member,
                index,
                sending: host.uptime,
            });
        }
    }

    /// The index above which the receivers of snapshots need the log. It is kept for them even when
    /// space is short, or each snapshot would only lead to the next. That ends once the log is
    /// longer than a new snapshot would be, with room to spare.
    fn needed_after_snapshots(&mut self, host: &Host) -> u64 {
        let Self { leader: Some(leader), group, .. } = self else { return u64::MAX };
        if leader.snapshot_receivers.is_empty() {
            return u64::MAX;
        }
        let (held, lease) = (group.held_by_majority(), &leader.lease);
        let is_short = leader.size.as_ref().is_none_or(|it| group.log().bytes() <= 2 * it.bytes);
        leader.snapshot_receivers.retain(|it| {
            let answers = lease.follower(it.member, host.uptime).is_some();
            let is_awaited = answers || host.uptime - it.sending < INSTALL_TIMEOUT;
            is_short && is_awaited && group.matched(it.member) < held
        });
        let needed = |it: &SnapshotReceiver| it.index.max(group.matched(it.member));
        leader.snapshot_receivers.iter().map(needed).min().unwrap_or(u64::MAX)
    }

    /// How much of the log can go, as far as the other members are concerned. When space is short,
    /// those that lag are left to take a snapshot, unless nothing could commit until they had.
    fn dispensable(&mut self, host: &Host) -> u64 {
        let is_full = host.stores.log_pressure == LogPressure::Critical;
        if self.is_cut_off {
            // The log has stopped growing, and this may be the only copy of its end.
            return 0;
        }
        if self.is_damaged && self.leader.is_none() && !is_full {
            // The log must still reach back to the snapshot that repairs the replica.
            return 0;
        }
        if self.leader.is_none() {
            return if is_full { u64::MAX } else { self.truncatable };
        }
        let held_by_majority = self.group.held_by_majority();
        // A learner that is being promoted does not count towards the majority yet, but soon will.
        if is_full && !self.group.is_changing_members() {
            held_by_majority
        } else {
            held_by_majority.min(self.truncatable)
        }
    }

    pub(super) fn publish_safe_time(&mut self) {
        let applied = self.state.applied.index;
        let Some(leader) = &mut self.leader else { return };
        if let Some(safe) = leader.proposed_safe.take_if(|safe| safe.index <= applied) {
            leader.safe_time = safe.time;
            self.safe.learn(safe, applied);
        }
    }

    /// If the replica leads, sends every other member a heartbeat that asks for `renewal`.
    /// `round_after_meeting` gives the first round that began after this node had heard from a
    /// member's present incarnation, if it has heard from that incarnation at all.
    pub fn heartbeat(
        &mut self,
        renewal: Renewal,
        round_after_meeting: impl Fn(NodeId) -> Option<u64>,
        host: &mut Host,
        mut send: impl FnMut(NodeId, Heartbeat),
    ) {
        if !self.leads() {
            return;
        }
        self.lead(host, Leader::review_room);
        let own = self.promise(host.id, renewal.until, host);
        let renewal = Renewal { ceiling: host.ceiling.synced(), ..renewal };
        let Self { leader: Some(leader), state, group, .. } = self else { return };
        let electorate = Electorate::new(&state.descriptor, host);
        leader.lease.record_promise(host.id, (renewal, true), own, electorate, host.uptime);
        let asked = leader.lease.asked;
        let asked_earlier = if asked > renewal.until { asked } else { Timestamp::ZERO };
        for member in state.descriptor.members().filter(|member| *member != host.id) {
            let (is_compared, diverged) = match leader.comparisons.get_mut(&member) {
                None => (false, None),
                Some(Comparison::Shared) => (true, None),
                // A leader that has been deposed may lack what the member has applied.
                Some(Comparison::Diverged(era, since)) => {
                    let since = *since.get_or_insert(renewal.round);
                    (false, leader.lease.is_granted_since(since).then_some(*era))
                }
            };
            let heartbeat = Heartbeat {
                range: state.descriptor.id,
                to_voter: !state.descriptor.learners.contains(&member),
                term: leader.term,
                commit: group.matched(member).min(group.committed()),
                last_index: group.last_index(),
                truncatable: self.truncatable,
                vouches: is_compared
                    && round_after_meeting(member)
                        .is_some_and(|round| leader.lease.is_noted_since(round)),
                diverged,
                safe: self.safe.reached(),
                asked_earlier,
                is_excused: leader
                    .lease
                    .follower(member, host.uptime)
                    .map(|_| leader.room.excuses(member)),
            };
            send(member, heartbeat);
        }
    }

    /// Answers a leader's heartbeat. The node has checked that it may promise `renewal`.
    pub fn answer_heartbeat(
        &mut self,
        from: NodeId,
        heartbeat: &Heartbeat,
        renewal: Renewal,
        host: &mut Host,
    ) -> HeartbeatResponse {
        let reply = if self.group.follow(from, heartbeat, renewal.duration, host) {
            self.follow_role(host);
            self.hear_of_divergence(heartbeat, host);
            if self.group.trust.is_vouched() {
                self.safe.learn(heartbeat.safe, self.state.applied.index);
            }
            self.truncatable = heartbeat.truncatable;
            self.is_excused = heartbeat.is_excused.unwrap_or(self.is_excused);
            if heartbeat.last_index > self.state.applied.index + MAX_CAUGHT_UP_LAG {
                host.behind = host.uptime;
            }
            self.promises.hear_of(heartbeat.asked_earlier);
            let mut follower = self.promise(from, renewal.until, host);
            // No range may count on a node before the directory has stored that the node exists.
            // If the node then lost its disk, it would pass for new, and be ready too soon.
            follower.confirmed &= heartbeat.to_voter || host.incarnation.was_ready;
            FollowerReply::Follows(follower)
        } else {
            FollowerReply::Ahead(self.group.term())
        };
        HeartbeatResponse { range: heartbeat.range, term: heartbeat.term, reply }
    }

    fn promise(&mut self, leader: NodeId, until: Timestamp, host: &mut Host) -> FollowerStatus {
        host.promised = host.promised.max(until);
        self.review_trust(host);
        let trust = self.group.trust;
        if trust.is_confirmed() {
            self.promises.caught_up(self.state.ceiling);
        }
        self.review_allegiance(host);
        let vote_trust = trust.lease_trust(self.group.disk);
        if self.allegiance.is_some_and(|it| it.leader != leader) {
            self.defect(host);
        }
        self.allegiance = Some(Allegiance { leader, term: self.group.term(), trust: vote_trust });
        let has_stalled = self.stall.stepped_down_recently(host.uptime);
        FollowerStatus {
            defections: host.checks.defections_from(leader),
            fullness: host.stores.fullness,
            forgotten: self.promises.forgotten,
            inherited_ceiling: host.ceiling.inherited(),
            disk: self.group.disk,
            promised_before: self.promises.give(self.group.term(), until),
            vote_trust,
            confirmed: trust.is_confirmed() && self.is_admitted_for_good(host),
            admission: self.state.stores.request(host).filter(|_| trust.is_vouched()),
            could_lead: !has_stalled && host.wants_lease_of(self.state.descriptor.id),
            could_take_turn: !has_stalled
                && matches!(host.own_fitness, Fitness::Fit | Fitness::Slow),
            last_index: self.group.last_index(),
            applied: self.state.applied,
            era: self.state.eras.current(),
            flushed_generation: self.saves.as_of(host.stores.flushed).generation,
            is_damaged: self.is_damaged,
        }
    }

    /// Takes a member's response to a heartbeat. `has_noted` says that its log has the new stores that the
    /// round named. `holds_entries` says that the node is holding back
    /// some of this range's entries for that member.
    pub fn heartbeat_answered(
        &mut self,
        sender: Sender,
        (renewal, has_noted): (Renewal, bool),
        response: HeartbeatResponse,
        holds_entries: bool,
        host: &mut Host,
    ) {
        let from = sender.node;
        let is_member = self.state.descriptor.members().any(|member| member == from);
        if !is_member || self.leader.as_ref().is_none_or(|leader| leader.term != response.term) {
            return;
        }
        match response.reply {
            // Nobody vouches for a leader, so it has no lease until a quorum knows of its own new store.
            FollowerReply::Follows(_) if !has_noted && self.disk() != Disk::Own => {}
            FollowerReply::Follows(mut follower) => {
                if let Some(disk) = self.state.stores.objection_to(sender)
                    && follower.admission.is_none()
                {
                    // Of two store tables, the one that has applied more is right.
                    let claims_own = follower.vote_trust == VoteTrust::Trusted;
                    if claims_own && follower.applied.index <= self.state.applied.index {
                        return self.events.push(Event::Replaced(from, sender.store));
                    }
                    if !claims_own {
                        follower.vote_trust = follower.vote_trust.at_most(disk);
                    }
                }
                if !self.compare(from, &follower) {
                    return;
                }
                let Some(leader) = &mut self.leader else { return };
                let electorate = Electorate::new(&self.state.descriptor, host);
                leader.lease.record_promise(
                    from,
                    (renewal, has_noted),
                    follower,
                    electorate,
                    host.uptime,
                );
                if follower.fullness != Fullness::Roomy || leader.room.is_in_force {
                    self.lead(host, Leader::review_room);
                }
                let Some(leader) = self.leader.as_ref().filter(|it| !it.room.excuses(from)) else {
                    return;
                };
                if follower.is_damaged {
                    self.events.push(Event::NeedsSnapshot(from));
                }
                if self.group.is_behind_log_base(from) {
                    let base = self.group.log().base();
                    if follower.applied.index < base {
                        self.events.push(Event::NeedsSnapshot(from));
                    }
                    // Snapshots bypass Raft, which would otherwise never try this member again.
                    if follower.last_index >= base {
                        self.group.forget_progress(from);
                    }
                }
                if follower.vote_trust == VoteTrust::Trusted {
                    let round_trip = leader.lease.round_trip(from).unwrap_or_default();
                    let last_index = follower.last_index;
                    self.group.heartbeat_answered(
                        from,
                        last_index,
                        round_trip,
                        holds_entries,
                        host,
                    );
                }
            }
            FollowerReply::Missing => {
                self.forget_member(from);
                self.events.push(Event::NeedsSnapshot(from));
            }
            FollowerReply::Ahead(term) => {
                self.group.step_down(term, host);
                self.follow_role(host);
            }
        }
    }

    /// Puts off an election, or a leader's stepping down, because the silence that would cause it
    /// has another explanation: the node `busy`, which may be this one, has been unable to attend to
    /// heartbeats. `since` is when that began for this node, and the present for any other.
    ///
    /// No silence is excused for longer than the longest lease, so a node must still make progress.
    pub fn excuse_silence(&mut self, busy: NodeId, since: Uptime, host: &Host) {
        match (&mut self.leader, self.group.leader()) {
            (Some(leader), _) if self.state.descriptor.members().any(|member| member == busy) => {
                leader.lease.excuse_silence(since, host.uptime);
            }
            (None, Some(leader)) if busy == leader || busy == host.id => {
                self.group.excuse_silence(since, host.uptime);
            }
            _ => {}
        }
    }

    /// Forgets what a member acknowledged, because the member has restarted or has no replica.
    pub fn forget_member(&mut self, member: NodeId) {
        self.group.forget_vote(member);
        if let Some(leader) = &mut self.leader {
            leader.lease.forget(member);
            leader.comparisons.remove(&member);
            self.group.forget_progress(member);
        }
    }
}
