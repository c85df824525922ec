//! Coalesced heartbeats: one exchange with each peer, ten times a second, for all shared ranges.
//!
//! A node may lead many ranges, and a message for each would keep an idle cluster busy. So, as in
//! CockroachDB, one [`CoalescedHeartbeat`] carries them all. It asks the peer to promise that no
//! other leader will serve before some timestamp, and a quorum of such promises renews a range's
//! lease. It also publishes each range's safe time. The response brings a sample of the peer's
//! clock and disk, for the health monitor.
//!
//! The node's other periodic work runs on the same timer.

mod memory;

use std::{collections::BTreeMap, iter::repeat_n, time::Duration};

use tally_range::{Fitness, Heartbeat, HeartbeatResponse, LogPressure, Renewal, Sender, timing};
use tally_storage::Query;
use tally_types::{Map, NodeId, RangeId, Uptime, testhooks::reached};

use super::Node;
use crate::admission::limits::BACKLOG_STOPS_LEASES;
use crate::{
    health::shown_sample,
    net::{
        delta_list::DeltaExchange,
        frame::{CoalescedHeartbeat, CoalescedHeartbeatResponse, HealthSample},
        links::BrokenLink,
    },
    rejoin::witness::Successor,
    store::queries::Job,
};

/// A changing range's size is estimated this often. In between, its leader adds what it logs.
const MEASURE_EVERY: Duration = Duration::from_secs(3);
/// A node that leads more ranges than this takes longer to go round them, but at most so many times as long.
const MEASURED_AT_ONCE: usize = 24;
const MAX_MEASURE_ROUNDS: usize = 10;
/// Rows evicted from memory at one heartbeat, which keeps the pause short. More are evicted if that
/// does not keep up.
const EVICTIONS_PER_HEARTBEAT: usize = 20_000;
/// Rows that the node's tenures may be preloading at once.
const MAX_PRELOADING_ROWS: usize = 1 << 16;

/// Compresses the lists that the node trades with each peer: as a leader, and as a follower.
#[derive(Debug)]
pub(super) struct HeartbeatCodec {
    incarnation: u64,
    leading: Map<NodeId, DeltaExchange<Heartbeat, HeartbeatResponse>>,
    following: Map<NodeId, DeltaExchange<HeartbeatResponse, Heartbeat>>,
}

impl HeartbeatCodec {
    pub fn new(incarnation: u64) -> Self {
        Self { incarnation, leading: Map::default(), following: Map::default() }
    }

    fn leading(&mut self, peer: NodeId) -> &mut DeltaExchange<Heartbeat, HeartbeatResponse> {
        self.leading.entry(peer).or_insert_with(|| DeltaExchange::new(self.incarnation))
    }

    fn following(&mut self, peer: NodeId) -> &mut DeltaExchange<HeartbeatResponse, Heartbeat> {
        self.following.entry(peer).or_insert_with(|| DeltaExchange::new(self.incarnation))
    }

    fn pack(
        &mut self,
        peer: NodeId,
        renewal: Renewal,
        mut heartbeats: Vec<Heartbeat>,
        broken_links: Vec<BrokenLink>,
        successors: Vec<Successor>,
    ) -> CoalescedHeartbeat {
        let times: Vec<_> = heartbeats.iter_mut().map(Heartbeat::take_safe_time).collect();
        let times = times.chunk_by(|a, b| a == b).map(|run| (run.len() as u32, run[0])).collect();
        let heartbeats = self.leading(peer).send(heartbeats);
        CoalescedHeartbeat { renewal, heartbeats, times, broken_links, successors }
    }

    fn unpack(
        &mut self,
        peer: NodeId,
        CoalescedHeartbeat { heartbeats, times, .. }: CoalescedHeartbeat,
    ) -> Vec<Heartbeat> {
        let times = times.into_iter().flat_map(|(count, time)| repeat_n(time, count as usize));
        let heartbeats = self.following(peer).receive(heartbeats);
        heartbeats
            .into_iter()
            .zip(times)
            .map(|(heartbeat, time)| heartbeat.with_safe_time(time))
            .collect()
    }
}

impl Node {
    pub(super) fn heartbeat(&mut self) {
        let now = self.host.uptime;
        self.log.decay_sync_time();
        let calls = self.counters.reads + self.counters.commits;
        self.cadence.review(calls, self.links.has_detours());
        self.review_recovery();
        self.review_mark();
        self.gather_voters();
        // A node that refuses its calls reports little load, and would be given ever more leases.
        if self.engine.is_backlog_over(BACKLOG_STOPS_LEASES)
            || self.is_saturated()
            || self.guard.recovery.lacks_ranges()
        {
            self.host.behind = now;
        }
        self.review_clock();
        self.monitor.review(self.health_sample(), self.log.stalled(now), now);
        self.monitor.engine.review(&self.engine, &mut self.queries, now);
        let slowest = self.log.take_slowest();
        self.host.out.log.sync |= self.monitor.review_disk(slowest, now);
        let sync_time = &mut self.host.stores.sync_time;
        *sync_time = (*sync_time * 7 / 8).max(slowest).max(self.log.stalled(now));

        self.engine.flush_wanted |= self.room.take_flush(self.log.last_done);
        let log_limit = self.config.limits.log_bytes.min(self.room.log_limit(now));
        let log_bytes: u64 = self.replicas.iter().map(|replica| replica.log_bytes()).sum();
        self.host.stores.log_pressure = match log_bytes / log_limit.max(1) {
            0 => LogPressure::Low,
            1 => LogPressure::High,
            _ => LogPressure::Critical,
        };
        self.trim_cached_entries();
        self.limit_piled_up_locks();
        self.share_room_for_indexes();
        let cached_in = |replica: &tally_range::Replica| {
            replica.tenure().map_or(0, |(_, tenure)| tenure.cached_rows())
        };
        let cached: usize = self.replicas.leaders().map(cached_in).sum();
        let excess = cached.saturating_sub(self.config.limits.cached_rows);
        let excess = excess.min(EVICTIONS_PER_HEARTBEAT.max(excess / 8));
        for (range, member, index) in self.snapshots.sender.under_way() {
            self.with(range, |replica, host| replica.keep_log_for(member, index, host));
        }
        // The last quarter of the room is left for the rows that are really used.
        let room = (self.config.limits.cached_rows / 4 * 3).saturating_sub(cached);
        let mut room = room.min(MAX_PRELOADING_ROWS);
        self.take_by_range(self.replicas.ids(), Clone::clone, |node, range| {
            let mut sweep = |replica: &mut tally_range::Replica, host: &mut _| {
                replica.sweep((excess * cached_in(replica)).div_ceil(cached.max(1)), host);
                room = room.saturating_sub(replica.preload_rows(room, host));
                node.router.learn(replica.route());
                // A follower only truncates its log.
                replica.leads()
            };
            if node.replicas.touch_if(range, |replica| sweep(replica, &mut node.host)) {
                node.with(range, |_, _| {});
            }
        });

        self.measure();
        self.host.lease_duration = self.renewals.review(now);
        let cell = self.renew_leases();
        self.links.begin_round(&cell);
        self.monitor.peer_timer.begin_round(&cell, now);
        self.host.farthest_peer = self.monitor.peer_timer.farthest();
        self.monitor.range_peers = (self.replicas.len() > 0).then(|| cell.clone());
        self.outbox.pacer.set_cell(cell);
        self.outbox.pacer.set_detours(self.links.has_detours());
    }

    /// Has the store make a mark, if one is due.
    pub(super) fn review_mark(&mut self) {
        let is_clock_agreed = self.monitor.quarantine.has_majority();
        self.guard.review_mark(self.log.last_done, is_clock_agreed, &self.replicas, &mut self.host);
    }

    /// Sends heartbeats for all ranges, and returns the nodes that they go to.
    pub(super) fn renew_leases(&mut self) -> Vec<NodeId> {
        let awaits_peers = self.replicas.iter().any(|it| it.stalled_for(&self.host) > timing::TICK);
        self.renewals.begin(self.monitor.reading(), awaits_peers, self.host.uptime);
        self.send_heartbeats(&self.replicas.ids())
    }

    /// Notes that the node `busy`, which may be this one, has been unable to attend to heartbeats.
    pub(super) fn excuse_silence(&mut self, busy: NodeId, since: Uptime) {
        reached("silence excused");
        if busy == self.host.id {
            self.renewals.note_stall(self.host.uptime);
            self.monitor.peer_timer.note_stall(self.host.uptime);
            if self.host.uptime - since > timing::HEARTBEAT_INTERVAL {
                self.links.note_stall();
            }
        }
        for hosted in self.replicas.iter_mut() {
            hosted.replica.excuse_silence(busy, since, &self.host);
        }
    }

    /// Sends a coalesced heartbeat to every node that shares one of `ranges`, with a heartbeat for
    /// each of those ranges that this node leads. Returns those nodes.
    pub(super) fn send_heartbeats(&mut self, ranges: &[RangeId]) -> Vec<NodeId> {
        let Some(clock) = self.monitor.reading() else { return Vec::new() };
        let furthest = clock.earliest + timing::max_lease_ahead(self.config.epsilon_limit);
        let (duration, now) = (self.host.lease_duration, self.host.uptime);
        let renewal = Renewal {
            round: self.rounds.begin(),
            until: furthest.min(clock.latest + duration),
            asked: clock.earliest,
            duration,
            sent: now,
            ceiling: self.ceiling_for_feeds(),
        };
        self.raise_node_ceiling(renewal.ceiling);
        let mut heartbeats = BTreeMap::<NodeId, Vec<Heartbeat>>::new();
        let mut successors = Vec::new();
        for range in ranges {
            let Some(replica) = self.replicas.replica(*range) else { continue };
            for member in replica.descriptor().members().filter(|member| *member != self.host.id) {
                heartbeats.entry(member).or_default();
            }
            if !replica.leads() {
                continue;
            }
            let replica = self.replicas.touch(*range).expect("it was just found");
            successors.extend(self.guard.identity.successors_in(replica, self.host.id));
            if self.host.fitness != Fitness::Unable {
                let round_after_meeting = |peer| self.rounds.after_meeting(peer);
                replica.heartbeat(
                    renewal,
                    round_after_meeting,
                    &mut self.host,
                    |peer, heartbeat| heartbeats.entry(peer).or_default().push(heartbeat),
                );
            }
        }
        successors.sort_unstable();
        successors.dedup();
        self.guard.identity.note_successors(&successors, &mut self.host.out.log);
        let peers = heartbeats.keys().copied().collect();
        for (peer, mut heartbeats) in heartbeats {
            if !heartbeats.is_empty() && !self.renewals.asks(peer, duration, now) {
                heartbeats.clear();
            }
            let successors = successors.iter().copied().filter(|it| it.node != peer).collect();
            let links = self.links.news();
            let coalesced = self.heartbeat_codec.pack(peer, renewal, heartbeats, links, successors);
            self.outbox.to(peer).heartbeats.push(coalesced);
        }
        peers
    }

    pub(super) fn receive_heartbeat(&mut self, from: NodeId, coalesced: CoalescedHeartbeat) {
        self.links.hear_news(from, &coalesced.broken_links);
        let has_noted =
            self.guard.identity.note_successors(&coalesced.successors, &mut self.host.out.log);
        let (renewal, mut heartbeats) =
            (coalesced.renewal, self.heartbeat_codec.unpack(from, coalesced));
        // Only a wrong clock asks for more, and a restart assumes that no promise reached further.
        let furthest = timing::max_lease_ahead(self.config.epsilon_limit);
        let clock = self.monitor.believed();
        if clock.is_none_or(|clock| renewal.until > clock.latest + furthest)
            || !self.monitor.disk_works()
        {
            reached("promise withheld");
            heartbeats.clear();
        }
        if !heartbeats.is_empty() {
            self.raise_node_ceiling(renewal.ceiling);
        }
        let mut responses = Vec::with_capacity(heartbeats.len());
        let answer = |node: &mut Self, heartbeat: Heartbeat| {
            let response = node.with(heartbeat.range, |replica, host| {
                replica.answer_heartbeat(from, &heartbeat, renewal, host)
            });
            if response.is_none() && heartbeat.to_voter {
                node.guard.recovery.missed(heartbeat.range, node.host.uptime);
            }
            responses.push(response.unwrap_or_else(|| HeartbeatResponse::missing(&heartbeat)));
        };
        self.take_by_range(heartbeats, |heartbeat| heartbeat.range, answer);
        let coalesced = CoalescedHeartbeatResponse {
            renewal: Renewal { ceiling: self.host.ceiling.synced(), ..renewal },
            has_noted,
            responses: self.heartbeat_codec.following(from).send(responses),
            sample: shown_sample(self.health_sample(), self.host.stores.sync_time),
        };
        self.outbox.to(from).heartbeat_responses.push(coalesced);
    }

    pub(super) fn receive_heartbeat_response(
        &mut self,
        sender: Sender,
        CoalescedHeartbeatResponse { renewal, has_noted, responses, sample }: CoalescedHeartbeatResponse,
    ) {
        let from = sender.node;
        self.guard.recovery.hear(from, self.host.uptime);
        self.monitor.hear(from, renewal, sample, self.host.uptime);
        self.renewals.answered(from, renewal, self.host.uptime);
        self.monitor.peer_timer.answered(from, renewal.sent, self.host.uptime);
        let responses = self.heartbeat_codec.leading(from).receive(responses);
        if !self.monitor.may_count_on(from) {
            return;
        }
        let take = |node: &mut Self, response: HeartbeatResponse| {
            let holds_entries = node.catch_up.holds(from, response.range);
            node.with(response.range, |replica, host| {
                replica.heartbeat_answered(
                    sender,
                    (renewal, has_noted),
                    response,
                    holds_entries,
                    host,
                )
            });
        };
        self.take_by_range(responses, |response| response.range, take);
    }

    fn health_sample(&self) -> HealthSample {
        let sync_time = self.log.sync_time.max(self.log.stalled(self.host.uptime));
        let may_stamp = self.host.fitness != Fitness::Unable;
        HealthSample { clock: self.monitor.reading(), may_stamp, sync_time }
    }

    fn measure(&mut self) {
        let rounds = self.replicas.leaders().count().div_ceil(MEASURED_AT_ONCE);
        let (now, period) =
            (self.host.uptime, MEASURE_EVERY * rounds.min(MAX_MEASURE_ROUNDS) as u32);
        for hosted in self.replicas.leaders_mut() {
            let Some(status) = hosted.replica.status() else { continue };
            let (written, (at, then)) = (hosted.replica.written(&self.host), hosted.measured);
            let every = if status.size.is_none() { MEASURE_EVERY / 6 } else { period };
            if now - at >= every && (status.size.is_none() || written != then) {
                hosted.measured = (now, written);
                let span = status.route.descriptor.span.clone();
                self.queries.ask(Query::Measure(span), Job::Measure(hosted.shape()));
            }
        }
    }
}
