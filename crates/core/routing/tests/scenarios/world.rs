//! A router among scripted nodes, with one millisecond each way between them.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use tally_routing::{Router, Routes};
use tally_types::*;

pub type Answer = Result<Response, Failure>;

/// A one-byte key's position; zero stands for the start of the key space.
pub fn position(key: u8) -> Position {
    if key == 0 { Position::first() } else { Position::of(Key::new(&[key])) }
}

/// A route in term 1, led by the first voter.
pub fn route(id: u64, generation: u64, keys: std::ops::Range<u8>, voters: &[u16]) -> Route {
    let descriptor = Descriptor {
        id: RangeId(id),
        generation,
        span: Span { start: position(keys.start), end: position(keys.end) },
        voters: voters.iter().copied().map(NodeId).collect(),
        outgoing: Vec::new(),
        learners: Vec::new(),
        pinned: false,
        retired: RangeId::FIRST_DATA,
        standing: AdoptionStage::Adopted,
        gaps: Vec::new(),
        lost_after: None,
    };
    Route { descriptor: Arc::new(descriptor), term: 1, leader: Some(NodeId(voters[0])) }
}

pub fn led(route: &Route, term: u64, leader: impl Into<Option<u16>>) -> Route {
    Route { term, leader: leader.into().map(NodeId), ..route.clone() }
}

pub fn write(key: u8) -> Request {
    DataRequest::Write(Box::new(Op {
        key: Key::new(&[key]),
        expect: Expect::Anything,
        action: Action::Delete,
    }))
    .into()
}

pub fn read(key: u8, when: When) -> Request {
    DataRequest::Read { key: Key::new(&[key]), when }.into()
}

#[derive(Clone, Default)]
pub enum Mood {
    #[default]
    Serving,
    /// Takes calls and answers none.
    Frozen,
    /// Serves only the calls that other nodes pass on.
    Unreachable,
    /// Refuses connections.
    Dead,
    /// Answers pings, and gives this to everything else.
    Rejecting(Rejection),
    /// Answers pings and probes at once, and serves the rest after this many milliseconds.
    Slow(u64),
    /// Serves everything except this key.
    StuckOn(u8),
}

#[derive(Default)]
pub struct Node {
    pub routes: Routes,
    pub mood: Mood,
}

pub struct World {
    pub router: Router<usize>,
    pub nodes: BTreeMap<u16, Node>,
    /// What the directory would answer.
    pub directory: Routes,
    /// Milliseconds.
    pub now: u64,
    /// Every call that the router made.
    pub calls: Vec<(u16, Call)>,
    /// Who served each request, other than probes and look-ups.
    pub servers: Vec<u16>,
    pub results: Vec<Option<(u64, Answer)>>,
    /// Whether reads and commits are packed, as a client's are.
    pub packs: bool,
    /// Milliseconds that every reply spends in the network, beyond the usual.
    pub lag: u64,
    arriving: Vec<(u64, NodeId, Reply)>,
    /// The calls that the router has left to its caller to send.
    steps: Vec<(NodeId, Call)>,
}

impl World {
    /// Ten nodes, of which 1 and 2 are seeds. The directory is on 8, 9 and 10, as all of them know.
    pub fn new(home: Option<u16>) -> Self {
        let mut world = Self {
            router: Router::new(vec![NodeId(1), NodeId(2)], home.map(NodeId), 7),
            nodes: (1..=10).map(|id| (id, Node::default())).collect(),
            directory: Routes::new(),
            now: 0,
            calls: Vec::new(),
            servers: Vec::new(),
            results: Vec::new(),
            arriving: Vec::new(),
            steps: Vec::new(),
            packs: true,
            lag: 0,
        };
        world.tell(1..=10, &route(1, 1, 0..1, &[8, 9, 10]));
        world
    }

    /// A world whose router has the right route to one range, which 1 leads and 2 and 3 follow.
    pub fn warm(home: Option<u16>) -> (Self, Route) {
        let (mut world, route) = (Self::new(home), route(2, 1, 1..255, &[1, 2, 3]));
        world.publish(&route);
        world.router.learn(route.clone());
        (world, route)
    }

    pub fn tell(&mut self, nodes: impl IntoIterator<Item = u16>, route: &Route) {
        for node in nodes {
            self.nodes.entry(node).or_default().routes.learn(route.clone());
        }
    }

    /// Tells a range's replicas and the directory.
    pub fn publish(&mut self, route: &Route) {
        self.tell(route.descriptor.members().map(|node| node.0), route);
        self.directory.learn(route.clone());
    }

    pub fn set(&mut self, nodes: impl IntoIterator<Item = u16>, mood: Mood) {
        nodes.into_iter().for_each(|node| self.nodes.entry(node).or_default().mood = mood.clone());
    }

    pub fn uptime(&self) -> Uptime {
        Uptime::ZERO + Duration::from_millis(self.now)
    }

    /// Submits a request with five seconds to go.
    pub fn submit(&mut self, request: Request) -> usize {
        let (now, token) = (self.uptime(), self.results.len());
        self.results.push(None);
        let (deadline, mut list) = (now + Duration::from_secs(5), PackedRequests::default());
        if !(self.packs && list.try_push(&request)) {
            self.router.submit(now, request, deadline, token);
        } else if let Some((to, id, forward)) =
            self.router.submit_packed(now, list.iter().next().unwrap(), deadline, token)
        {
            self.steps.push((to, Call { forward, ..Call::new(id, request) }));
        }
        token
    }

    pub fn submit_in_doubt(&mut self, request: Request) -> usize {
        let (now, token) = (self.uptime(), self.results.len());
        self.results.push(None);
        self.router.submit_in_doubt(now, request, now + Duration::from_secs(5), token);
        token
    }

    /// As [`Self::submit`], for a prepare that is packed.
    pub fn submit_step(&mut self, prepare: &ProtocolRequest) -> usize {
        let (now, token, mut steps) = (self.uptime(), self.results.len(), Steps::default());
        self.results.push(None);
        steps.pack_request(CallId(0), prepare);
        let (step, deadline) = (steps.at(0), now + Duration::from_secs(5));
        if let Some((to, id)) = self.router.submit_step(now, step, deadline, Some(token)) {
            self.steps.push((to, step.with_id(id).to_call().unwrap()));
        }
        token
    }

    /// Votes come packed.
    fn receive(&mut self, from: NodeId, reply: Reply) {
        let (now, mut steps) = (self.uptime(), Steps::default());
        let Ok(response @ Response::Vote(vote)) = &reply.result else {
            return match self.router.try_finish(now, from, &reply) {
                Some(token) => self.note_result(token, Ok(reply.result.unwrap())),
                None => self.router.receive(now, from, reply),
            };
        };
        steps.pack_vote(NodeId(0), reply.id, vote);
        if let Some(token) = self.router.receive_vote(now, from, steps.at(0)) {
            self.note_result(token, Ok(response.clone()));
        }
    }

    fn note_result(&mut self, token: usize, outcome: Answer) {
        assert!(self.results[token].replace((self.now, outcome)).is_none(), "finished twice");
    }

    pub fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.step();
        }
    }

    /// Runs until a request has finished, and returns when it did, and how.
    pub fn finish(&mut self, token: usize) -> (u64, Answer) {
        let limit = self.now + 5020;
        while self.results[token].is_none() {
            assert!(self.now < limit, "the request outlived its deadline");
            self.step();
        }
        self.results[token].clone().unwrap()
    }

    pub fn ask(&mut self, request: Request) -> Answer {
        let token = self.submit(request);
        self.finish(token).1
    }

    /// Where the copies of writes went.
    pub fn writes(&self) -> Vec<u16> {
        self.calls.iter().filter(|(_, call)| call.request.may_write()).map(|(to, _)| *to).collect()
    }

    fn step(&mut self) {
        for (node, call) in Vec::from_iter(self.router.take_calls().chain(self.steps.drain(..))) {
            self.calls.push((node.0, call.clone()));
            self.deliver(node, call);
        }
        self.now += 1;
        for (at, from, reply) in mem::take(&mut self.arriving) {
            if at <= self.now {
                self.receive(from, reply);
            } else {
                self.arriving.push((at, from, reply));
            }
        }
        if self.now.is_multiple_of(10) {
            self.router.tick(self.uptime());
        }
        for (token, outcome) in Vec::from_iter(self.router.take_finished()) {
            self.note_result(token, outcome);
        }
    }

    fn deliver(&mut self, node: NodeId, Call { id, request, forward, .. }: Call) {
        let light = matches!(request, Request::Ping | Request::Range(RangeRequest::Describe(_)));
        let (delay, result) = match self.nodes[&node.0].mood.clone() {
            Mood::Frozen | Mood::Unreachable => return,
            Mood::Dead => return self.router.disconnected(self.uptime(), node),
            _ if matches!(forward, Forward::To(_)) => (2, self.pass_on(forward, &request)),
            _ if request == Request::Ping => (0, Ok(Response::Done)),
            Mood::Rejecting(rejection) => (0, Err(rejection)),
            Mood::StuckOn(key) if !light && request.target().0 == [key] => {
                (0, Err(Rejection::Unavailable))
            }
            Mood::Slow(delay) if !light => (delay, self.serve(node, &request)),
            _ if forward != Forward::No => {
                let (key, at) = request.target();
                let leader = self.nodes[&node.0].routes.find(key, at).and_then(|it| it.leader);
                (0, self.serve(leader.unwrap_or(node), &request))
            }
            _ => (0, self.serve(node, &request)),
        };
        self.arriving.push((self.now + 2 + self.lag + delay, node, Reply { id, result }));
    }

    fn pass_on(&mut self, forward: Forward, request: &Request) -> Result<Response, Rejection> {
        let Forward::To(to) = forward else { unreachable!("only a detour names its node") };
        match self.nodes[&to.0].mood {
            Mood::Frozen | Mood::Dead => Err(Rejection::Unavailable),
            _ if *request == Request::Ping => Ok(Response::Done),
            _ => self.serve(to, request),
        }
    }

    fn serve(&mut self, node: NodeId, request: &Request) -> Result<Response, Rejection> {
        let (routes, (key, at)) = (&self.nodes[&node.0].routes, request.target());
        let Some(route) = routes.find(key, at).cloned() else {
            return Err(Rejection::Redirect(Vec::from_iter(
                routes.get(RangeId::DIRECTORY).cloned(),
            )));
        };
        let follows = matches!(&request, Request::Data(it) if it.when() != When::Now)
            && route.descriptor.voters.contains(&node);
        if route.leader != Some(node) && !follows {
            return Err(Rejection::Redirect(vec![route]));
        }
        Ok(match request {
            Request::Range(RangeRequest::Describe(_)) => {
                let lease_expires = Timestamp::MAX;
                Response::Ranges(vec![RangeStatus {
                    route,
                    lease_expires,
                    size: None,
                    load: None,
                    is_shut: false,
                    fence: None,
                }])
            }
            Request::Protocol(ProtocolRequest::Prepare { attempt, .. }) => {
                Response::Vote(Vote::Prepared(attempt.began))
            }
            Request::Data(DataRequest::Commit(_)) => Response::Record(None),
            Request::Directory(_) => Response::Routes(self.directory.iter().cloned().collect()),
            _ => {
                self.servers.push(node.0);
                Response::Done
            }
        })
    }
}
