//! A cluster with no consensus and no data: ranges that do as they are asked, a little later,
//! and nodes that report noisy measurements once a second.

mod ranges;
mod rows;
mod traffic;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use tally_directory::{DirectoryLeader, Placed, Policy, Task, placement::Cause};
use tally_types::{
    DataRequest, DirectoryRequest, Failure, Health, Member, NodeId, Order, PeerTiming, Position,
    RangeId, RangeStatus, Regions, Rejection, Report, ReportResponse, Request, Reshape, Response,
    Room, Setup, Timestamp, Uptime,
};

pub use ranges::{Range, Ranges};
pub use rows::Rows;
pub use traffic::{Heat, KEYS, Traffic, at, number};

const TICK: Duration = Duration::from_millis(10);
/// How long a request takes, or one half of a move.
const LATENCY: Duration = Duration::from_millis(30);
/// The caller of reports, whose answers nobody reads.
const NOBODY: usize = usize::MAX;

pub struct Node {
    pub member: Member,
    pub up: bool,
    pub fit: bool,
    /// It reaches these nodes by way of a third.
    pub broken_links: Vec<NodeId>,
    pub setup: Arc<Setup>,
    /// It works, but its reports do not reach the directory leader.
    pub unheard: bool,
    /// The size of its disk, if it reports its room. A fiftieth is the reserve.
    pub disk: Option<u64>,
    /// How long its peers have lately waited for it, if they time it.
    pub stalls: Option<Duration>,
}

/// What becomes of the directory leader's writes.
#[derive(Clone, Copy, PartialEq)]
pub enum Writes {
    Work,
    /// Each is done twice, and the directory leader hears of the second.
    Repeat,
    /// They wait in [`Toy::delayed`].
    Delay,
}

#[derive(Clone, Copy, Default)]
pub struct Spent {
    pub in_directory_leader: Duration,
    pub in_round: Duration,
}

/// Does `work`, and adds the time that it took to `total`.
fn timed<T>(total: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    *total += began.elapsed();
    result
}

pub struct Toy {
    pub now: Uptime,
    pub nodes: BTreeMap<NodeId, Node>,
    pub ranges: Ranges,
    pub rows: Rows,
    pub traffic: Traffic,
    /// The room that every node reports, if they share one disk.
    pub shared_disk: Option<Room>,
    pub writes: Writes,
    pub delayed: Vec<Request>,
    /// Every change that the directory leader has asked for.
    pub asked: Vec<Reshape>,
    pub causes: Vec<Cause>,
    pub directory_leader: DirectoryLeader<usize>,
    /// How long a round of placement takes in the toy's time.
    pub round_takes: Duration,
    /// How long the last step really spent in the directory leader, and in a round of placement.
    pub spent: Spent,
    policy: Policy,
    regions: Regions,
    placed: Vec<(Uptime, Placed)>,
    in_flight: Vec<(Uptime, Task, Request)>,
    answers: Vec<Option<Result<Response, Rejection>>>,
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// Replaces the first data range with `count` equal ones, on voters chosen by their number.
pub fn fill(toy: &mut Toy, count: u64, voters: impl Fn(u64) -> Vec<NodeId>) {
    let mut start = toy.range(RangeId::FIRST_DATA).descriptor().span.start.clone();
    for index in 0..count {
        let end = if index + 1 < count { at((index + 1) * KEYS / count) } else { Position::last() };
        let start = std::mem::replace(&mut start, end.clone());
        toy.ranges.create(RangeId(1_000_000 + index), start, end, voters(index));
    }
}

impl Toy {
    /// Founds a cluster on the first five of the nodes, which are dealt to the zones in turn.
    pub fn new(policy: Policy, nodes: u16, zones: u16) -> Self {
        let mut toy = Self {
            now: Uptime::ZERO,
            nodes: BTreeMap::new(),
            ranges: Ranges::found((1..=nodes.min(5)).map(NodeId).collect()),
            rows: Rows::default(),
            traffic: Traffic::default(),
            shared_disk: None,
            writes: Writes::Work,
            delayed: Vec::new(),
            asked: Vec::new(),
            causes: Vec::new(),
            directory_leader: DirectoryLeader::new(
                policy.clone(),
                Regions::default(),
                0,
                Timestamp::ZERO,
                Uptime::ZERO,
            ),
            round_takes: Duration::ZERO,
            spent: Spent::default(),
            policy,
            regions: Regions::default(),
            placed: Vec::new(),
            in_flight: Vec::new(),
            answers: Vec::new(),
        };
        (0..nodes).for_each(|index| toy.join(index % zones + 1));
        toy
    }

    /// A cluster in five zones, with ranges of 300 MiB and their leases spread evenly over its cells. Each
    /// node has 1,600 operations a second.
    pub fn laid_out(policy: Policy, nodes: u16, ranges: u64) -> Self {
        let (mut toy, cells) = (Self::new(policy, nodes, 5), u64::from(nodes / 5));
        toy.traffic.bytes_per_key = (300 << 20) * ranges / KEYS;
        toy.traffic.heats = vec![Heat(0..KEYS, 1600.0 * f64::from(nodes))];
        fill(&mut toy, ranges, |index| {
            let (cell, leader) = (index % cells, index / cells);
            (0..5).map(|place| NodeId((cell * 5 + (leader + place) % 5 + 1) as u16)).collect()
        });
        toy
    }

    /// How many voters the chosen nodes have, over all ranges.
    pub fn voters_on(&self, is_chosen: impl Fn(NodeId) -> bool) -> usize {
        let voters = self.ranges.iter().flat_map(|range| &range.descriptor().voters);
        voters.filter(|voter| is_chosen(**voter)).count()
    }

    pub fn join(&mut self, zone: u16) {
        let id = NodeId(self.nodes.len() as u16 + 1);
        let [peer, grpc, http] = ["peer", "grpc", "http"].map(|port| format!("node{id}:{port}"));
        let member = Member { id, zone, cores: 4, peer, grpc, http };
        let (broken_links, setup) = (Vec::new(), self.setup());
        let node = Node {
            member,
            up: true,
            fit: true,
            broken_links,
            setup,
            unheard: false,
            disk: None,
            stalls: None,
        };
        self.nodes.insert(id, node);
    }

    /// Gives every node a table with these regions, as if all had restarted.
    pub fn declare(&mut self, regions: &[&[u16]]) {
        self.regions = Regions::new(regions.iter().map(|zones| zones.to_vec()).collect()).unwrap();
        let setup = self.setup();
        self.nodes.values_mut().for_each(|node| node.setup = setup.clone());
        self.replace_directory_leader();
    }

    fn setup(&self) -> Arc<Setup> {
        Arc::new(Setup { regions: self.regions.clone(), ..Setup::default() })
    }

    pub fn node(&mut self, id: u16) -> &mut Node {
        self.nodes.get_mut(&NodeId(id)).unwrap()
    }

    /// Starts another directory leader. The requests of the old one stay in flight.
    pub fn replace_directory_leader(&mut self) -> Vec<usize> {
        self.now = self.now + TICK;
        let directory_leader = DirectoryLeader::new(
            self.policy.clone(),
            self.regions.clone(),
            self.now.0,
            Timestamp::ZERO,
            self.now,
        );
        std::mem::replace(&mut self.directory_leader, directory_leader).take_callers()
    }

    pub fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.step();
        }
    }

    /// Runs until the directory leader has asked for nothing for a minute. Returns when it last
    /// did.
    pub fn settle(&mut self) -> Duration {
        let (start, mut last, mut count) = (self.now, self.now, self.asked.len());
        while self.now < last + seconds(60) {
            self.step();
            if self.asked.len() > count {
                (last, count) = (self.now, self.asked.len());
                assert!(last < start + seconds(900), "still at it: {:?}", &self.asked[count - 9..]);
            }
        }
        last - start
    }

    /// Sends the directory leader a request, and returns the caller under which it will be
    /// answered.
    pub fn send(&mut self, request: DirectoryRequest) -> usize {
        self.answers.push(None);
        self.directory_leader.handle(self.now, self.answers.len() - 1, request);
        self.answers.len() - 1
    }

    pub fn wait(&mut self, caller: usize) -> Result<Response, Rejection> {
        let deadline = self.now + seconds(20);
        while self.answers[caller].is_none() {
            assert!(self.now < deadline, "the directory leader never answered");
            self.step();
        }
        self.answers[caller].clone().unwrap()
    }

    pub fn ask(&mut self, request: DirectoryRequest) -> Result<Response, Rejection> {
        let caller = self.send(request);
        self.wait(caller)
    }

    pub fn tell(&mut self, report: Report) -> Result<Response, Rejection> {
        self.answers.push(None);
        self.directory_leader.take_report(
            self.now,
            self.answers.len() - 1,
            report,
            ReportResponse::default(),
        );
        self.wait(self.answers.len() - 1)
    }

    /// Checks the directory leader's totals for each node against its own list of ranges.
    pub fn assert_nodes_are_listed_right(&mut self) {
        self.send(DirectoryRequest::Nodes);
        self.send(DirectoryRequest::Ranges { from: Position::first(), limit: u32::MAX });
        let replies = self.directory_leader.take_replies();
        let [(_, Ok(Response::Nodes(nodes))), (_, Ok(Response::Ranges(ranges)))] = &replies[..]
        else {
            panic!("{replies:?}")
        };
        for node in nodes {
            let id = node.member.id;
            let held = ranges.iter().filter(|it| it.route.descriptor.members().any(|it| it == id));
            let bytes: u64 = held.clone().flat_map(|it| &it.size).map(|size| size.bytes).sum();
            let leases = ranges.iter().filter(|it| it.route.leader == Some(id)).count();
            let listed = (node.replicas as usize, node.leases as usize, node.bytes);
            assert_eq!(listed, (held.count(), leases, bytes), "node {id}");
        }
    }

    pub fn order(&mut self, order: Order) -> Result<Response, Rejection> {
        self.ask(DirectoryRequest::Order(order, None))
    }

    pub fn step(&mut self) {
        self.now = self.now + TICK;
        let now = self.now;
        self.spent = Spent::default();
        let due: Vec<_> = self.in_flight.extract_if(.., |(due, ..)| *due <= now).collect();
        for (_, task, request) in due {
            match self.execute(&request) {
                Some(result) => self.with_leader(|leader| leader.finished(now, task, result)),
                None => self.in_flight.push((now + LATENCY, task, request)),
            }
        }
        self.report();
        self.with_leader(|leader| leader.tick(now));
        self.run_placement();
        self.causes.extend(self.directory_leader.take_causes());
        for (task, request) in self.directory_leader.take_requests() {
            if let Request::Reshape { change, .. } = &request {
                self.asked.push((**change).clone());
            }
            self.in_flight.push((now + LATENCY, task, request));
        }
        for (caller, result) in self.directory_leader.take_replies() {
            if caller != NOBODY {
                assert!(self.answers[caller].replace(result).is_none(), "answered twice");
            }
        }
    }

    fn with_leader(&mut self, call: impl FnOnce(&mut DirectoryLeader<usize>)) {
        timed(&mut self.spent.in_directory_leader, || call(&mut self.directory_leader));
    }

    fn run_placement(&mut self) {
        let now = self.now;
        if let Some(round) = self.directory_leader.take_round() {
            let placed = timed(&mut self.spent.in_round, || round.run());
            self.placed.push((now + self.round_takes, placed));
        }
        for (_, placed) in Vec::from_iter(self.placed.extract_if(.., |(due, _)| *due <= now)) {
            self.with_leader(|leader| leader.placed(now, placed));
        }
    }

    /// `None` if the request needs more time.
    fn execute(&mut self, request: &Request) -> Option<Result<Response, Failure>> {
        match (request, self.writes) {
            (Request::Reshape { position, change }, _) => {
                return self.ranges.reshape(self.now, position, change, &self.nodes).transpose();
            }
            (Request::Data(DataRequest::Write(_)), Writes::Delay) => {
                self.delayed.push(request.clone());
                return Some(Err(Failure::OutcomeUnknown));
            }
            (Request::Data(DataRequest::Write(_)), Writes::Repeat) => {
                drop(self.rows.execute(request))
            }
            _ => {}
        }
        Some(Ok(self.rows.execute(request)))
    }

    /// Each node reports at its own moment of the second, and when a range of its has changed.
    fn report(&mut self) {
        let tick = self.now.0 / TICK.as_nanos() as u64;
        if tick.is_multiple_of(100) {
            self.ranges.look_after_themselves(self.now, &self.nodes);
        }
        let changed = self.ranges.take_changed_leaders();
        for (id, node) in self.nodes.iter().filter(|(_, node)| node.up && !node.unheard) {
            if !(tick + u64::from(id.0) * 37).is_multiple_of(100) && !changed.contains(id) {
                continue;
            }
            let room = self.shared_disk.or_else(|| self.room(*id));
            let peers = node.stalls.map(|_| self.timings_of_peers(*id)).unwrap_or_default();
            let status = |range: &Range| {
                let span = &range.route.descriptor.span;
                let is_watched = self.now >= range.since + seconds(1);
                RangeStatus {
                    is_shut: false,
                    fence: None,
                    route: range.route.clone(),
                    lease_expires: Timestamp(self.now.0) + seconds(1),
                    size: Some(self.traffic.size(span)),
                    load: is_watched.then(|| self.traffic.measure(span)),
                }
            };
            let report = Report {
                edition: 0,
                renewed: None,
                member: node.member.clone(),
                health: Health {
                    epsilon: Duration::from_millis(4),
                    fit: node.fit,
                    broken_links: node.broken_links.clone(),
                    setup: node.setup.clone(),
                    room,
                    peers,
                    ..Health::default()
                },
                leases: self.ranges.led_by(*id).map(status).collect(),
                strays: Vec::new(),
                nonce: 0,
                roll_call: None,
                recovering: None,
                members_digest: 0,
                highest_logged: Timestamp::ZERO,
                lane: None,
            };
            timed(&mut self.spent.in_directory_leader, || {
                self.directory_leader.take_report(self.now, NOBODY, report, Default::default())
            });
        }
    }

    fn timings_of_peers(&self, node: NodeId) -> Vec<PeerTiming> {
        let sets = self.ranges.iter().map(|range| &range.descriptor().voters);
        let peers = BTreeSet::from_iter(sets.filter(|it| it.contains(&node)).flatten());
        let timing = |&peer: &NodeId| PeerTiming {
            peer,
            round_trip: Some(Duration::from_millis(2)),
            added_delay: Duration::ZERO,
            stalls: self.nodes[&peer].stalls.unwrap_or_default(),
        };
        peers.into_iter().filter(|peer| **peer != node).map(timing).collect()
    }

    pub fn room(&self, node: NodeId) -> Option<Room> {
        let capacity = self.nodes[&node].disk?;
        let held = self.ranges.iter().map(Range::descriptor).filter(|it| it.voters.contains(&node));
        let used: u64 = held.map(|it| self.traffic.size(&it.span).bytes).sum();
        Some(Room { capacity, free: capacity.saturating_sub(used), reserve: capacity / 50 + 1 })
    }

    pub fn range(&self, id: RangeId) -> &Range {
        self.ranges.iter().find(|range| range.route.descriptor.id == id).unwrap()
    }
}
