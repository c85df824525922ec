//! The node's parts put together, and [`Node::handle`], which takes its inputs. `turn` makes its output.
//!
//! Each submodule is the `impl Node` for one subject.

mod admission;
mod archiving;
mod calls;
mod damage;
mod directory;
mod directory_leader;
mod effects;
mod engine;
mod feed;
mod heartbeat;
mod install;
mod lifecycle;
mod lists;
mod prefetch;
mod raft;
mod relay;
mod route_lookup;
mod status;
mod steps;
mod turn;

use std::{mem, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use tally_directory::DirectoryLeader;
use tally_range::{Fitness, Geography, Host, Incarnation, Replica, ReplicaTrust, TenureId, timing};
use tally_routing::Router;
use tally_storage::{Engine, Log};
use tally_txn::{Caller, Origin};
use tally_types::{Now, RangeId, Uptime, testhooks::reached};

use self::{
    admission::Admission,
    calls::Calls,
    effects::{Effects, RequestPurpose},
    feed::Feeds,
    heartbeat::HeartbeatCodec,
    relay::Relay,
    route_lookup::RoutePrefetch,
};
use crate::{
    Config, Counters, Executor, Frame, Input, Serial,
    archiver::Archiver,
    cadence::Cadence,
    health::{HealthMonitor, quarantine::Release},
    metrics::Stopwatch,
    net::{catch_up::CatchUp, links::Links, outbox::Outbox, splitter::Reassembly},
    rejoin::{
        identity::{Contents, Identity},
        rounds::HeartbeatRounds,
    },
    renewals::Renewals,
    replicas::{
        snapshot::{SnapshotContext, Snapshots},
        stopped::StoppedReplicas,
        table::ReplicaTable,
    },
    reporter::Reporter,
    room::RoomWatch,
    store::{
        batches::{EngineQueue, LogQueue},
        proposals::Proposals,
        queries::Queries,
    },
    store_guard::{self, FrameContext, StoreGuard},
    timers::Timers,
};

/// One node. See the [crate] documentation.
pub struct Node {
    config: Config,
    timers: Timers,
    cadence: Cadence,

    // The replicas. Each borrows the host when it is called, and leaves its output there.
    host: Host,
    replicas: ReplicaTable,
    stopped: StoppedReplicas,
    snapshots: Snapshots,
    executor: Box<dyn Executor>,
    /// When the present turn began, with its first input or else with its poll.
    turn_began: Option<Uptime>,

    // Whether the clock and the disk can be trusted.
    monitor: HealthMonitor,
    room: RoomWatch,
    /// The start time comes from a reading whose ε was over the limit.
    has_uncertain_start: bool,
    guard: StoreGuard,

    // Frames and calls coming in.
    reassembly: Reassembly,
    admission: Admission,
    relay: Relay,
    calls: Calls,
    effects: Effects,
    feeds: Feeds,

    // Messages going out.
    router: Router<RequestPurpose>,
    heartbeat_codec: HeartbeatCodec,
    rounds: HeartbeatRounds,
    renewals: Renewals,
    outbox: Outbox,
    catch_up: CatchUp,
    links: Links,

    // The way to the disk.
    proposals: Proposals,
    log: LogQueue,
    engine: EngineQueue,
    queries: Queries,
    archiver: Archiver,

    // Dealings with the directory.
    directory_leader: Option<(TenureId, DirectoryLeader<Caller>)>,
    reporter: Reporter,
    /// `None` until the members are known.
    prefetch: Option<RoutePrefetch>,

    // Metrics, which decide nothing.
    counters: Counters,
    stopwatch: Stopwatch,
}

impl Node {
    /// Starts from whatever the stores hold, which may be nothing. `now` must have an interval.
    pub fn start(
        config: Config,
        log: Arc<dyn Log>,
        engine: &dyn Engine,
        now: Now,
    ) -> tally_storage::Result<Self> {
        let id = config.member.id;
        let clock = now.interval.expect("a node starts once its clock has a reading");
        let latest = clock.latest;
        let mut rng = SmallRng::seed_from_u64(config.seed ^ latest.0);
        let run = rng.clone().random();
        let (identity, Contents { states, logs }) =
            Identity::open(&*log, engine, &config, (run, latest), &mut rng)?;
        let is_alone = store_guard::is_alone(id, &states);
        let sizes = config.limits.sizes;
        assert!(sizes.is_consistent(), "{sizes:?} do not fit together");
        let incarnation = Incarnation {
            started: latest,
            store: identity.mark().store,
            was_ready: identity.was_ready,
            is_alone,
            retention: config.retention,
            sizes,
            lock_bytes: config.limits.lock_bytes,
            has_archive: config.archive_after.is_some(),
        };
        let stamped = latest + timing::max_stamp_ahead(config.epsilon_limit);
        let seeds: [u64; 5] = std::array::from_fn(|_| rng.random());
        let mut host = Host::new(id, incarnation, config.epsilon_limit, log, rng);
        host.geography = Geography::new(config.setup.regions.clone());
        host.geography.hear(id, config.member.zone);
        host.geography.learn(config.known_zones.iter().copied());
        let mut node = Self {
            monitor: HealthMonitor::new(config.epsilon_limit, stamped),
            room: RoomWatch::default(),
            has_uncertain_start: clock.epsilon() > config.epsilon_limit,
            guard: StoreGuard::new(identity, &mut host, now.uptime),
            replicas: ReplicaTable::default(),
            stopped: StoppedReplicas::new(logs),
            outbox: Outbox::new(id, seeds[0], config.send_every, sizes),
            heartbeat_codec: HeartbeatCodec::new(seeds[1]),
            rounds: HeartbeatRounds::default(),
            renewals: Renewals::default(),
            catch_up: CatchUp::new(sizes.append_bytes()),
            links: Links::new(id),
            router: Router::new(config.seeds.clone(), Some(id), seeds[2]).tagged(relay::OWN_TAG),
            relay: Relay::new(seeds[3]),
            reassembly: Reassembly::default(),
            admission: Admission::new(&config.limits),
            calls: Calls::new(),
            effects: Effects::default(),
            feeds: Feeds::default(),
            log: LogQueue::default(),
            engine: EngineQueue::new(&config.limits),
            queries: Queries::default(),
            executor: Box::new(Serial::new(engine.record_filter())),
            turn_began: None,
            archiver: Archiver::new(config.archive_after),
            directory_leader: None,
            reporter: Reporter::new(seeds[4]),
            prefetch: None,
            snapshots: Snapshots::new(config.limits),
            timers: Timers::default(),
            cadence: Cadence::default(),
            proposals: Proposals::default(),
            counters: Counters::default(),
            stopwatch: Stopwatch::new(),
            host,
            config,
        };
        node.set_time(now);
        for state in states {
            let range = state.descriptor.id;
            let (log, trust) = (node.stopped.take(range), ReplicaTrust::Doubted);
            let mut replica = Replica::open(state, log, trust, &mut node.host);
            replica.check_tail(&node.host);
            node.replicas.insert(replica);
        }
        node.replicas.lay_out();
        Ok(node)
    }

    /// Has `executor` run the tenures' batches from now on, in place of [`Serial`].
    pub fn set_executor(&mut self, executor: Box<dyn Executor>) {
        self.executor = executor;
    }

    /// Takes an input. `now` must have been read after the input arrived: that is what lets a
    /// lease, checked against it, vouch for the answer.
    pub fn handle(&mut self, now: Now, input: Input) {
        if self.halt().is_some() {
            return;
        }
        self.set_time(now);
        self.turn_began.get_or_insert(now.uptime);
        match input {
            Input::Frame(frame) => self.receive(frame),
            Input::Calls(arrival) => self.take_arrival(arrival),
            Input::Commits(list) => self.take_commits(list),
            Input::Reads(list) => self.take_reads(list),
            Input::Parcel(parcel) => self.take_sorted_parcel(parcel),
            Input::SessionOpened(client, requester) => {
                self.admission.sessions.open(client, requester);
            }
            Input::SessionClosed(client) => self.admission.sessions.close(client),
            Input::Logged(batch) => {
                self.guard.logged(batch, &mut self.host);
                self.host.logged(batch);
                let mut ranges = self.log.done(batch, now.uptime, &mut self.stopwatch.timings.log);
                let prefetch =
                    |node: &Self, group: &[_]| node.replicas.prefetch_groups(group.iter().copied());
                self.take_in_groups(&mut ranges, prefetch, |node, range| {
                    node.replicas.touch_if(range, |it| it.synced(&mut node.host));
                });
                self.open_installed();
            }
            Input::Damaged(positions) => self.found_damage(positions),
            Input::Written(batch) => self.written(batch),
            Input::Flushed(batch) => self.flushed(batch),
            Input::Answers(mut answers) => {
                self.take_in_groups(
                    &mut answers,
                    |node, answers| node.queries.prefetch(answers),
                    |node, (number, answer)| {
                        node.answered(number, answer);
                    },
                );
            }
            Input::Fetched(fetch, entries) => {
                self.with(fetch.range, |replica, _| replica.fetched(fetch, entries));
            }
            Input::Placed(placed) => self.placed(*placed),
            Input::Disconnected(peer) => {
                self.router.disconnected(now.uptime, peer);
                self.give_up_on(peer);
            }
            Input::Receiving(peer) => {
                let (snapshots, context) = &mut self.snapshots_and_context();
                snapshots.receiver.note_traffic(peer, context);
            }
            Input::Drain => {
                self.timers.note_activity(self.host.uptime);
                self.monitor.draining = true;
            }
            Input::PresumeLost { lost, answering } => {
                self.guard.presume_lost(&lost, &answering, &mut self.host);
            }
            Input::Hazard(hazard) => self.monitor.hazard = hazard,
            Input::Room(room) => {
                self.room.measure(room, now.uptime);
                self.room.publish(&mut self.host, &mut self.snapshots, &mut self.reporter);
                self.engine.flush_bytes =
                    self.config.limits.flush_bytes.min(self.room.flush_limit());
            }
            Input::Stop => {
                self.with_each(Replica::stop);
                if let Some(clock) = self.monitor.believed() {
                    self.guard.leave_stop_note(self.outbox.incarnation(), clock, &mut self.host);
                }
            }
            Input::ClockStepped => {
                self.counters.clock_steps += 1;
                self.monitor.quarantine.clock_stepped();
                self.set_time(now);
            }
        }
    }

    fn send_raft_messages(&mut self) {
        let (logged, now) = (self.log.last_done, self.host.uptime);
        let mut send = |peer, message| {
            if let Some(message) = self.catch_up.pass(peer, message, now) {
                self.outbox.raft(peer, &message);
            }
        };
        while let Some((peer, message)) = self.guard.blocks.release(logged) {
            send(peer, message);
        }
        for (peer, message) in self.host.out.messages.drain(..) {
            if let Some(message) = self.guard.blocks.pass(peer, message, logged) {
                send(peer, message);
            }
        }
    }

    fn set_time(&mut self, now: Now) {
        self.monitor.read(now.interval);
        let last = mem::replace(&mut self.host.uptime, now.uptime);
        assert!(last <= now.uptime, "the node must get the clock's readings in order");
        if self.timers.has_stalled(last, now.uptime) {
            // The heartbeats that the node seems to have missed may be waiting for it.
            self.excuse_silence(self.host.id, last);
            self.log.discount_stall(now.uptime - last);
        }
        self.host.clock = self.monitor.usable(now.interval);
        self.host.stamp_refusal = self.guard.stamp_refusal(&self.host);
        // A node gets its lane after its first replica, and placement gives replicas only to the fit.
        let cannot_stamp = self.host.stamp_refusal.is_some() && self.replicas.len() > 0;
        self.host.own_fitness = self.monitor.fitness(now);
        self.host.fitness = match self.host.own_fitness {
            Fitness::Fit | Fitness::Slow if cannot_stamp || self.guard.recovery.lacks_ranges() => {
                Fitness::Unfit
            }
            fitness => fitness,
        };
    }

    /// Begins or ends the clock's quarantine, and corrects the start time if that came from a reading
    /// which was wrong or too uncertain.
    fn review_clock(&mut self) {
        let now = Now { uptime: self.host.uptime, interval: self.monitor.reading() };
        let release = self.monitor.review_clock(now.uptime);
        let has_narrowed = self.has_uncertain_start && self.monitor.usable(now.interval).is_some();
        let has_improved = has_narrowed || matches!(release, Some(Release::FirstAgreement));
        if has_improved && !self.host.has_stamped() {
            // A tenure that is lent could stamp at any moment.
            self.with_each(Replica::take_tenure_back);
        }
        if has_improved
            && let Some(clock) = now.interval
            && !self.host.has_stamped()
        {
            // Otherwise a node that started an hour fast would wait out promises for an hour, and
            // one that started slow would not wait long enough.
            reached("start time corrected");
            let limit = self.config.epsilon_limit;
            self.has_uncertain_start = clock.epsilon() > limit;
            self.monitor.quiet_until = clock.latest + timing::max_stamp_ahead(limit);
            self.host.correct_start(clock.latest, limit);
            self.with_each(|replica, host| replica.correct_start(host));
        }
        self.set_time(now);
    }

    fn receive(&mut self, frame: Frame) {
        self.renewals.heard(self.host.uptime);
        let Some(frame) = self.links.receive(frame) else { return };
        let Some(mut frame) = self.reassembly.receive(frame, self.host.uptime) else { return };
        if frame.is_busy {
            return self.excuse_silence(frame.from, self.host.uptime);
        }
        let Self { config, host, replicas, engine, outbox, guard, .. } = self;
        let context =
            FrameContext { cluster_name: &config.cluster, host, replicas, engine, outbox };
        let Some(credentials) = guard.inbound(&frame, context) else { return };
        if frame.has_answers() {
            self.router.heard(self.host.uptime, frame.from);
            self.relay.heard(self.host.uptime, frame.from);
        }
        let (from, is_for_us) = (frame.from, self.outbox.is_for_this_incarnation(&frame));
        self.note_sender(&frame);
        if self.outbox.is_for_earlier_incarnation(&frame) || credentials.cluster != self.cluster() {
            // An empty frame is enough to tell the sender of the new incarnation, or of the cluster.
            self.outbox.to(from);
        } else {
            if self.host.geography.hear(from, credentials.zone) {
                self.review_regions();
            }
            for route in frame.greeting {
                self.router.learn_from_leader(self.host.uptime, route);
            }
            let sender = self.guard.identity.sender(from, &credentials);
            frame.raft.into_iter().for_each(|block| self.take_raft(sender, block));
            frame
                .heartbeats
                .into_iter()
                .for_each(|coalesced| self.receive_heartbeat(from, coalesced));
            frame
                .heartbeat_responses
                .into_iter()
                .for_each(|coalesced| self.receive_heartbeat_response(sender, coalesced));
            for check in frame.checks {
                if let Some(answer) = self.host.checks.receive(sender, check, self.host.clock) {
                    self.outbox.to(from).checks.push(answer);
                }
            }
            frame.snapshots.into_iter().for_each(|(id, step)| self.snapshot_step(from, id, step));
        }
        self.take_in_groups(&mut frame.calls, Self::prefetch_calls, |node, call| {
            node.take_call(Caller::of(Origin::Node(from), &call), call);
        });
        frame
            .parcels
            .iter()
            .for_each(|it| self.open_parcel(from, frame.incarnation, is_for_us, it));
        for steps in &frame.steps {
            steps.prefetch();
            steps.iter().for_each(|step| self.take_step(from, step));
        }
        frame.packed_replies.iter().for_each(|it| self.take_packed_replies(from, it));
        let prefetch = |node: &Self, replies: &[_]| node.router.prefetch(replies);
        self.take_in_groups(&mut frame.replies, prefetch, |node, reply| {
            node.take_reply(from, reply);
        });
        self.take_results();
    }

    /// Notes what any frame shows: whether there is work, and whether the sender has restarted.
    fn note_sender(&mut self, frame: &Frame) {
        let (from, now) = (frame.from, self.host.uptime);
        if frame.has_work() {
            self.timers.note_activity(now);
        }
        if !self.reporter.was_answered() {
            // The sender may be the only way to the directory, or its leader.
            self.router.add_seed(from);
        }
        if self.rounds.hear_incarnation(from, frame.incarnation) {
            self.reporter.change_nonce();
        }
        if self.outbox.note_incarnation(frame) {
            self.host.checks.forget(from);
            self.with_each(|replica, _| replica.forget_member(from));
        }
    }

    /// Call it after a change of the host's geography.
    fn review_regions(&mut self) {
        if self.config.setup.regions.commit_in_two() {
            self.with_each(|replica, host| replica.review_regions(host));
        }
    }

    /// Returns whether it ticked.
    fn run_timers(&mut self) -> bool {
        let now = self.host.uptime;
        let is_tick = self.timers.take_tick(now);
        if is_tick {
            self.tick();
        }
        if self.timers.take_heartbeat(now) {
            self.heartbeat();
        } else if self.host.checks.take_stale_promises()
            || self.renewals.is_urgent(self.monitor.reading())
        {
            self.renew_leases();
        }
        if is_tick {
            self.review_feeds();
        }
        if is_tick && self.is_idle() {
            self.timers.skip_idle_ticks(now, self.monitor.reading());
        }
        is_tick
    }

    /// Whether one tick for each heartbeat will do. That can make a timer late, but never unsafe.
    fn is_idle(&self) -> bool {
        let is_led = |replica: &Replica| {
            replica.leaderless_for(&self.host) < timing::LEADER_SUSPICION_TIMEOUT
        };
        self.timers.is_quiet(self.host.uptime)
            && self.router.pending() == 0
            && self.replicas.iter().all(is_led)
    }

    fn tick(&mut self) {
        let awake = self.replicas.awake(self.host.uptime);
        self.take_by_range(awake, Clone::clone, |node, range| _ = node.with(range, Replica::tick));
        self.router.tick(self.host.uptime);
        self.reassembly.tick(self.host.uptime);
        self.tick_relay();
        self.tick_directory_leader();
        self.fetch_routes();
        self.tick_report();
        self.archive(|archiver| archiver.tick());
        self.archive(|archiver| archiver.start_task());
        self.tick_snapshots();
        self.advance_merges();
        self.count_open_commits();
    }

    /// Calls a replica, if the node has it, and handles its events at once. An engine batch that
    /// was cut in between could hold the left half of a split without the right.
    fn with<T>(
        &mut self,
        range: RangeId,
        call: impl FnOnce(&mut Replica, &mut Host) -> T,
    ) -> Option<T> {
        let replica = self.replicas.touch(range)?;
        let result = call(replica, &mut self.host);
        let events = replica.take_events();
        if !events.is_empty() {
            self.handle_events(range, events);
        }
        Some(result)
    }

    fn with_each(&mut self, mut call: impl FnMut(&mut Replica, &mut Host)) {
        let ranges = self.replicas.ids();
        self.take_by_range(ranges, Clone::clone, |node, range| _ = node.with(range, &mut call));
    }

    fn advance_replicas(&mut self) {
        for range in self.replicas.take_touched() {
            let (stopped, host) = (&self.stopped, &mut self.host);
            let Some(replica) = self.replicas.advance(range, |replica, layout| {
                replica.advance(host, |state| {
                    let right = &state.descriptor;
                    let mut here =
                        layout.overlapping(right).chain(stopped.installing_in(&right.span));
                    here.all(|here| here.generation <= right.generation)
                })
            }) else {
                continue;
            };
            if replica.has_redo_due(self.cadence.is_in_step(), host) {
                self.proposals.add(range);
            }
            if replica.trust() != ReplicaTrust::Doubted {
                self.guard.identity.note_vouching(&mut host.out.log);
            }
            if let Some(batch) = replica.take_awaited_batch() {
                self.log.wait(range, batch, replica.leads());
            }
            let events = replica.take_events();
            if !events.is_empty() {
                self.handle_events(range, events);
            }
            self.drain_effects();
        }
    }

    fn snapshots_and_context(&mut self) -> (&mut Snapshots, SnapshotContext<'_>) {
        let Self { snapshots, host, replicas, engine, queries, outbox, .. } = self;
        (snapshots, SnapshotContext { host, replicas, engine, queries, outbox })
    }
}
