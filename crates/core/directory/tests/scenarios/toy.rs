//! A cluster with no consensus and no data: ranges that do as they are asked, a little later,
//! and nodes that report noisy measurements once a second.

mod ranges;
mod rows;
mod traffic;

use std::{collections::BTreeMap, time::Duration};

use tally_directory::{DirectoryLeader, Policy, Task};
use tally_types::{
    DataRequest, DirectoryRequest, Failure, Health, Member, NodeId, Order, RangeId, RangeStatus,
    Rejection, Report, ReportResponse, Request, Reshape, Response, Timestamp, Uptime,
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
    pub broken_links: Vec<NodeId>,
    /// It works, but its reports do not reach the directory leader.
    pub unheard: bool,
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

pub struct Toy {
    pub now: Uptime,
    pub nodes: BTreeMap<NodeId, Node>,
    pub ranges: Ranges,
    pub rows: Rows,
    pub traffic: Traffic,
    pub writes: Writes,
    pub delayed: Vec<Request>,
    /// Every change that the directory leader has asked for.
    pub asked: Vec<Reshape>,
    pub directory_leader: DirectoryLeader<usize>,
    policy: Policy,
    in_flight: Vec<(Uptime, Task, Request)>,
    answers: Vec<Option<Result<Response, Rejection>>>,
}

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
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
            writes: Writes::Work,
            delayed: Vec::new(),
            asked: Vec::new(),
            directory_leader: DirectoryLeader::new(
                policy.clone(),
                0,
                Timestamp::ZERO,
                Uptime::ZERO,
            ),
            policy,
            in_flight: Vec::new(),
            answers: Vec::new(),
        };
        (0..nodes).for_each(|index| toy.join(index % zones + 1));
        toy
    }

    pub fn join(&mut self, zone: u16) {
        let id = NodeId(self.nodes.len() as u16 + 1);
        let [peer, grpc, http] = ["peer", "grpc", "http"].map(|port| format!("node{id}:{port}"));
        let member = Member { id, zone, cores: 4, peer, grpc, http };
        let broken_links = Vec::new();
        self.nodes.insert(id, Node { member, up: true, fit: true, broken_links, unheard: false });
    }

    pub fn node(&mut self, id: u16) -> &mut Node {
        self.nodes.get_mut(&NodeId(id)).unwrap()
    }

    /// Starts another directory leader. The requests of the old one stay in flight.
    pub fn replace_directory_leader(&mut self) -> Vec<usize> {
        self.now = self.now + TICK;
        let directory_leader =
            DirectoryLeader::new(self.policy.clone(), self.now.0, Timestamp::ZERO, self.now);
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

    pub fn order(&mut self, order: Order) -> Result<Response, Rejection> {
        self.ask(DirectoryRequest::Order(order, None))
    }

    pub fn step(&mut self) {
        self.now = self.now + TICK;
        let now = self.now;
        let due: Vec<_> = self.in_flight.extract_if(.., |(due, ..)| *due <= now).collect();
        for (_, task, request) in due {
            match self.execute(&request) {
                Some(result) => self.directory_leader.finished(now, task, result),
                None => self.in_flight.push((now + LATENCY, task, request)),
            }
        }
        self.report();
        self.directory_leader.tick(now);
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
            let status = |range: &Range| {
                let span = &range.route.descriptor.span;
                let is_watched = self.now >= range.since + seconds(1);
                RangeStatus {
                    is_shut: false,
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
            self.directory_leader.take_report(self.now, NOBODY, report, ReportResponse::default());
        }
    }

    pub fn range(&self, id: RangeId) -> &Range {
        self.ranges.iter().find(|range| range.route.descriptor.id == id).unwrap()
    }
}
