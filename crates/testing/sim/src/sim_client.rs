//! Clients: their tasks, their routers, and their connections to nodes.
//!
//! A connection keeps its order and never repeats a message, but it can break at any moment, and
//! calls that were on their way may still arrive after that.

mod link;

use std::{
    cell::{RefCell, RefMut},
    collections::{BTreeMap, BTreeSet},
    mem,
    rc::Rc,
    time::Duration,
};

use futures::{
    FutureExt,
    channel::oneshot,
    executor::{LocalPool, LocalSpawner},
    future::{LocalBoxFuture, RemoteHandle},
    task::LocalSpawnExt,
};
use tally_client::{Cluster, Runtime, Via, feed::Detach};
use tally_node::ClientId;
use tally_routing::{Relays, Router};
use tally_types::{
    Call, Failure, NodeId, PackedRequests, Reply, Request, Response, Timestamp, Uptime,
};

pub use self::link::{ClientLink, LinkQueue};
use crate::{Rng, event_queue::EventQueue, world::Event};

const TICK: Duration = Duration::from_millis(10);

type Calls = BTreeMap<ClientId, Vec<Call>>;
type Done = oneshot::Sender<Result<Response, Failure>>;

/// What tasks share with the world around them.
#[derive(Default)]
struct Shared {
    time: Timestamp,
    requests: Vec<(usize, Request, Via, Duration, Done)>,
    sleeps: Vec<(Duration, oneshot::Sender<()>)>,
    /// Seeded by the first client.
    rng: Option<Rng>,
    link: Option<ClientLink>,
}

impl Shared {
    /// Has the clients run again after this long.
    fn wake_after(&mut self, time: Duration) {
        self.sleeps.push((time, oneshot::channel().0));
    }
}

/// The simulated transport and runtime under a production client: what a task uses to reach the
/// cluster and to pass the time. Clones share one router.
#[derive(Clone)]
pub struct SimClient {
    number: usize,
    timeout: Option<Duration>,
    shared: Rc<RefCell<Shared>>,
    spawner: LocalSpawner,
}

impl SimClient {
    /// True time.
    pub fn time(&self) -> Timestamp {
        self.shared.borrow().time
    }

    /// Lets simulated time pass.
    pub async fn sleep(&self, time: Duration) {
        let (wake, woken) = oneshot::channel();
        self.shared.borrow_mut().sleeps.push((time, wake));
        woken.await.expect("the world outlives its tasks");
    }

    /// Runs a task beside the caller. Dropping the handle stops it.
    pub fn spawn<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> RemoteHandle<T> {
        self.spawner.spawn_local_with_handle(task).expect("the world outlives its tasks")
    }

    /// Runs a task to its end, with nobody waiting for it.
    pub fn detach(&self, task: impl Future + 'static) {
        self.spawner.spawn_local(task.map(drop)).expect("the world outlives its tasks");
    }

    /// The link that all clients share. There is none until it is first asked for.
    pub fn link(&self) -> RefMut<'_, ClientLink> {
        RefMut::map(self.shared.borrow_mut(), |shared| shared.link.get_or_insert_default())
    }

    /// A clone that gives each request at most this long.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { timeout: Some(timeout), ..self.clone() }
    }
}

impl Cluster for SimClient {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let (done, result) = oneshot::channel();
        let timeout = via.timeout().min(self.timeout.unwrap_or(Duration::MAX));
        self.shared.borrow_mut().requests.push((self.number, request, via, timeout, done));
        result.await.expect("a router finishes every request")
    }
}

impl Detach for SimClient {
    type Call = LocalBoxFuture<'static, Result<Response, Failure>>;

    fn begin(&self, request: Request, via: Via) -> Self::Call {
        let cluster = self.clone();
        Box::pin(async move { cluster.call(request, via).await })
    }
}

impl Runtime for SimClient {
    async fn pause(&self, time: Duration) {
        self.sleep(time).await;
    }

    fn random(&self) -> u128 {
        let mut shared = self.shared.borrow_mut();
        let rng = shared.rng.as_mut().expect("this is a client");
        u128::from(rng.seed()) << 64 | u128::from(rng.seed())
    }
}

pub(crate) struct Connection {
    index: usize,
    /// The node whose place in the network the client shares, if any.
    pub beside: Option<NodeId>,
    pub node: NodeId,
    /// The incarnation of the node that accepted the connection, once it has been accepted.
    pub incarnation: Option<u32>,
    /// Something was lost, so nothing more gets through, though the client may not know yet.
    pub severed: bool,
    /// When the last message arrives at the node, and at the client.
    pub arrivals: [Timestamp; 2],
}

struct ClientState {
    router: Router<Done>,
    /// The calls that the router has left to its caller to send.
    first_copies: Vec<(NodeId, Call)>,
    beside: Option<NodeId>,
    connected: BTreeMap<NodeId, ClientId>,
}

/// Every client.
#[derive(Default)]
pub(crate) struct SimClients {
    tasks: LocalPool,
    shared: Rc<RefCell<Shared>>,
    states: Vec<ClientState>,
    connections: Vec<Connection>,
    ticking: bool,
    /// The clients that may have calls to send, or results.
    touched: BTreeSet<usize>,
    /// The clients that may have requests pending.
    busy: BTreeSet<usize>,
}

/// Clients have perfect timers. Nothing that they promise depends on it.
fn uptime(time: Timestamp) -> Uptime {
    Uptime(time.0)
}

impl SimClients {
    pub fn add(
        &mut self,
        seeds: Vec<NodeId>,
        beside: Option<NodeId>,
        relays: Relays,
        seed: u64,
    ) -> SimClient {
        self.shared.borrow_mut().rng.get_or_insert_with(|| Rng::new(!seed));
        let mut router = Router::new(seeds, beside, seed);
        router.set_relays(relays);
        self.states.push(ClientState {
            router,
            first_copies: Vec::new(),
            beside,
            connected: BTreeMap::new(),
        });
        let (shared, spawner) = (self.shared.clone(), self.tasks.spawner());
        SimClient { number: self.states.len() - 1, timeout: None, shared, spawner }
    }

    pub fn spawner(&self) -> LocalSpawner {
        self.tasks.spawner()
    }

    pub fn connection(&mut self, id: ClientId) -> &mut Connection {
        &mut self.connections[id.0 as usize]
    }

    /// The connections that clients believe they have to `node`.
    pub fn connected_to(&self, node: NodeId) -> Vec<ClientId> {
        self.states.iter().filter_map(|state| state.connected.get(&node).copied()).collect()
    }

    pub fn receive(&mut self, time: Timestamp, id: ClientId, replies: Vec<Reply>) {
        if let shared = &mut *self.shared.borrow_mut()
            && let Some(link) = &mut shared.link
        {
            let delay = link.replies.push(time, id, replies);
            return shared.wake_after(delay);
        }
        self.deliver(time, id, replies);
    }

    fn deliver(&mut self, time: Timestamp, id: ClientId, replies: Vec<Reply>) {
        let Connection { index, node, .. } = *self.connection(id);
        self.touched.insert(index);
        let ClientState { router, connected, .. } = &mut self.states[index];
        if connected.get(&node) == Some(&id) {
            for reply in replies {
                match router.try_finish(uptime(time), node, &reply) {
                    Some(done) => _ = done.send(Ok(reply.result.expect("it is an answer"))),
                    None => router.receive(uptime(time), node, reply),
                }
            }
        }
    }

    /// Tells a client that its connection has broken.
    pub fn reset(&mut self, time: Timestamp, id: ClientId) {
        let Connection { index, node, .. } = *self.connection(id);
        self.touched.insert(index);
        let ClientState { router, connected, .. } = &mut self.states[index];
        if connected.get(&node) == Some(&id) {
            connected.remove(&node);
            router.disconnected(uptime(time), node);
        }
    }

    pub fn tick(&mut self, time: Timestamp) {
        self.ticking = false;
        self.busy.retain(|&state| self.states[state].router.pending() > 0);
        self.busy.iter().for_each(|&state| self.states[state].router.tick(uptime(time)));
        self.touched.extend(&self.busy);
    }

    /// Runs the tasks until all of them wait, and returns the calls to send.
    pub fn run(&mut self, queue: &mut EventQueue<Event>) -> Calls {
        self.shared.borrow_mut().time = queue.time();
        let now = uptime(queue.time());
        while let Some((id, replies)) = self.next_replies(queue.time()) {
            self.deliver(queue.time(), id, replies);
        }
        loop {
            for &state in &self.touched {
                self.states[state]
                    .router
                    .take_finished()
                    .for_each(|(done, result)| drop(done.send(result)));
            }
            self.tasks.run_until_stalled();
            let requests = mem::take(&mut self.shared.borrow_mut().requests);
            if requests.is_empty() {
                break;
            }
            for (index, request, via, timeout, done) in requests {
                self.touched.insert(index);
                self.busy.insert(index);
                let ClientState { router, first_copies, .. } = &mut self.states[index];
                let mut packed = PackedRequests::default();
                match via {
                    Via::Node(node) => router.submit_to(now, node, request, now + timeout, done),
                    Via::RouteInDoubt => router.submit_in_doubt(now, request, now + timeout, done),
                    Via::Route if packed.try_push(&request) => {
                        let packed = packed.iter().next().expect("it was just added");
                        if let Some((node, id, forward)) =
                            router.submit_packed(now, packed, now + timeout, done)
                        {
                            first_copies
                                .push((node, Call { forward, ..Call::new(id, packed.unpack()) }));
                        }
                    }
                    _ => router.submit(now, request, now + timeout, done),
                }
            }
        }
        let calls = self.take_calls();
        let calls = self.cross_link(queue.time(), calls);
        for (time, wake) in self.shared.borrow_mut().sleeps.drain(..) {
            queue.after(time, Event::Wake(wake));
        }
        if !self.ticking && self.busy.iter().any(|&state| self.states[state].router.pending() > 0) {
            self.ticking = true;
            queue.after(TICK, Event::Tick);
        }
        calls
    }

    fn next_replies(&self, time: Timestamp) -> Option<(ClientId, Vec<Reply>)> {
        self.shared.borrow_mut().link.as_mut()?.replies.pop(time)
    }

    /// Gives new calls to the link, if there is one, and returns those that have got through.
    fn cross_link(&self, time: Timestamp, calls: Calls) -> Calls {
        let shared = &mut *self.shared.borrow_mut();
        let Some(link) = &mut shared.link else { return calls };
        let delays =
            Vec::from_iter(calls.into_iter().map(|(id, it)| link.calls.push(time, id, it)));
        let mut crossed = Calls::new();
        while let Some((id, calls)) = link.calls.pop(time) {
            crossed.entry(id).or_default().extend(calls);
        }
        delays.into_iter().for_each(|delay| shared.wake_after(delay));
        crossed
    }

    fn take_calls(&mut self) -> Calls {
        let mut calls = Calls::new();
        for index in mem::take(&mut self.touched) {
            let ClientState { router, first_copies, beside, connected } = &mut self.states[index];
            for (node, call) in router.take_calls().chain(first_copies.drain(..)) {
                let id = connected.entry(node).or_insert_with(|| {
                    self.connections.push(Connection {
                        index,
                        beside: *beside,
                        node,
                        incarnation: None,
                        severed: false,
                        arrivals: Default::default(),
                    });
                    ClientId(self.connections.len() as u64 - 1)
                });
                calls.entry(*id).or_default().push(call);
            }
        }
        calls
    }
}
