//! The task that drives a pool's routers, and the queue that feeds it.

mod links;

use std::{
    collections::BTreeSet,
    fmt, mem,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard};
use rand::seq::IndexedRandom;
use tally_routing::{Counters, RELAY_ABOVE, Relays, Router};
use tally_types::{
    DataRequest, Failure, History, Map, NodeId, PackedCalls, PackedRequests, Reply, Request,
    Response, Uptime, limits, prefetch, wire,
};
use tokio::{
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep_until},
};

use self::links::Links;
use crate::{Backfill, Credentials, ImportGate, Mediator, NameCache, Settings, SharedIndexes, Via};

const TICK: Duration = Duration::from_millis(10);
/// A request has left the processor's cache by the time of its reply, so this many are fetched together.
const PREFETCH_GROUP: usize = 16;
/// What [`Inbox::deliver`] lets wait for the pool's task, in bytes of rows and records.
const MAX_DELIVERED_BYTES: usize = 4 << 20;
/// A request of this weight is far too small to meet a limit on size.
const MAX_UNMEASURED_WEIGHT: u32 = 256;

/// Carries calls to nodes. Their replies go to the [`Inbox`] that it was made with.
pub trait Transport: Send + 'static {
    /// The largest commit that the nodes take from it.
    const MAX_REQUEST_BYTES: usize = limits::MAX_REQUEST_BYTES;

    /// Sends calls, without blocking. Delivery must be at most once: the router reports a definite
    /// failure when each copy that it sent has been rejected, and a duplicate could still take
    /// effect.
    fn send(&mut self, node: NodeId, calls: PackedCalls);
}

/// Where a [`Transport`] delivers. Any thread may use it, and it never blocks for long.
#[derive(Clone)]
pub struct Inbox(Arc<Shared>);

impl Inbox {
    /// Delivers a node's replies.
    pub fn replies(&self, from: NodeId, replies: Vec<Reply>) {
        self.0.post(Event::Replies(from, replies, None));
    }

    /// The same, with flow control: it waits while the pool's task is behind. That task waits for
    /// nothing.
    pub async fn deliver(&self, from: NodeId, replies: Vec<Reply>) {
        let bytes = replies.iter().map(Reply::bytes_read).sum::<usize>().min(MAX_DELIVERED_BYTES);
        let permit = self.0.room.clone().acquire_many_owned(bytes as u32).await;
        self.0.post(Event::Replies(from, replies, permit.ok()));
    }

    /// Tells that the connection to a node broke or was refused.
    pub fn disconnected(&self, node: NodeId) {
        self.0.post(Event::Disconnected(node));
    }

    /// Tells which zone each node is in.
    pub fn set_zones(&self, zones: Vec<(NodeId, u16)>) {
        self.0.post(Event::Zones(zones));
    }

    /// Replaces the nodes that are asked for routes.
    pub fn set_seeds(&self, seeds: Vec<NodeId>) {
        self.0.post(Event::Seeds(seeds));
    }
}

/// What to do with a result.
pub(crate) enum Completion {
    /// Not tokio's channel, which charges a task's budget: once that is spent, a task that awaits
    /// thousands of results polls them all in vain.
    Wake(oneshot::Sender<(Result<Response, Failure>, Option<Untaken>)>),
    Call(Box<dyn FnOnce(Result<Response, Failure>) + Send>),
}

/// Counts the bytes of an answer until its future has taken it.
pub(crate) struct Untaken(Arc<AtomicUsize>, usize);

impl Drop for Untaken {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Completion {
    #[inline]
    fn prefetch(&self) {
        if let Self::Call(callback) = self {
            prefetch(&**callback);
        }
    }

    #[inline]
    pub fn complete(self, result: Result<Response, Failure>, untaken: Option<Untaken>) {
        match self {
            Self::Wake(sender) => drop(sender.send((result, untaken))),
            Self::Call(callback) => callback(result),
        }
    }
}

/// What goes with a request on its way to a router.
struct Queued {
    unfinished: Unfinished,
    /// Counted from when the driver takes it, which saves reading the clock for each request.
    timeout_nanos: u64,
    deadline: Uptime,
    tag: u16,
}

impl Queued {
    #[inline]
    fn deadline(&self, now: Uptime) -> Uptime {
        self.deadline.min(Uptime(now.0.saturating_add(self.timeout_nanos)))
    }
}

/// All that waits for the pool's task.
#[derive(Default)]
struct Inputs {
    events: Vec<Event>,
    /// The usual requests, which are never moved as values, and what goes with each.
    packed: PackedRequests,
    queued: Vec<Queued>,
}

enum Event {
    Open(u16),
    Close(u16),
    Submit(Request, Via, Queued),
    Count(u16, oneshot::Sender<Counters>),
    Replies(NodeId, Vec<Reply>, Option<OwnedSemaphorePermit>),
    Disconnected(NodeId),
    Seeds(Vec<NodeId>),
    Zones(Vec<(NodeId, u16)>),
}

// Up to this size a move is inlined.
const _: () = assert!(size_of::<Event>() <= 128);

#[derive(Default)]
struct Queue {
    inputs: Inputs,
    /// The weight of the unfinished requests.
    in_flight: usize,
    /// How many tags have ever been given out, and those of them that are free again.
    tags: u32,
    free_tags: Vec<u16>,
    /// The driver has gone.
    stopped: bool,
}

struct Shared {
    queue: Mutex<Queue>,
    wake: Notify,
    started: Instant,
    /// For [`Inbox::deliver`].
    room: Arc<Semaphore>,
    max_in_flight: usize,
    max_request_bytes: usize,
    on_overload: fn(),
    history: OnceLock<Arc<History>>,
    calendar: OnceLock<Arc<crate::Calendar>>,
    backfill: OnceLock<Backfill>,
    import_gate: OnceLock<ImportGate>,
    mediator: OnceLock<Mediator>,
    names: OnceLock<NameCache>,
    max_name_bytes: usize,
    indexes: SharedIndexes,
    runtime: Handle,
    credentials: Option<Credentials>,
}

impl Shared {
    fn uptime(&self, instant: Instant) -> Uptime {
        Uptime::ZERO + instant.saturating_duration_since(self.started)
    }

    fn post(&self, event: Event) {
        self.post_to(self.queue.lock(), event);
    }

    fn post_to(&self, mut queue: MutexGuard<Queue>, event: Event) {
        if queue.stopped {
            return drop(queue);
        }
        queue.inputs.events.push(event);
        self.wake_if_first(queue);
    }

    /// Call it after adding an input.
    #[inline(always)]
    fn wake_if_first(&self, queue: MutexGuard<Queue>) {
        let is_first = queue.inputs.events.len() + queue.inputs.queued.len() == 1;
        drop(queue);
        if is_first {
            self.wake.notify_one();
        }
    }
}

/// One of the pool's routers, reserved for a client and its clones.
pub(crate) struct Lane {
    shared: Arc<Shared>,
    tag: u16,
}

impl Lane {
    fn open(shared: Arc<Shared>) -> Self {
        let mut queue = shared.queue.lock();
        let tag = queue.free_tags.pop().unwrap_or_else(|| {
            queue.tags += 1;
            u16::try_from(queue.tags - 1).expect("a pool has at most 65,536 clients")
        });
        shared.post_to(queue, Event::Open(tag));
        Self { shared, tag }
    }

    pub fn credentials(&self) -> Option<&Credentials> {
        self.shared.credentials.as_ref()
    }

    pub fn names(&self) -> &NameCache {
        self.shared.names.get_or_init(|| NameCache::new(self.shared.max_name_bytes))
    }

    pub fn indexes(&self) -> &SharedIndexes {
        &self.shared.indexes
    }

    pub fn final_history(&self) -> &OnceLock<Arc<History>> {
        &self.shared.history
    }

    pub fn final_calendar(&self) -> &OnceLock<Arc<crate::Calendar>> {
        &self.shared.calendar
    }

    pub fn backfill(&self) -> &OnceLock<Backfill> {
        &self.shared.backfill
    }

    pub fn import_gate(&self) -> &OnceLock<ImportGate> {
        &self.shared.import_gate
    }

    pub fn mediator(&self) -> &OnceLock<Mediator> {
        &self.shared.mediator
    }

    /// The runtime of the pool's task. Requests may come from threads that have none.
    pub fn runtime(&self) -> &Handle {
        &self.shared.runtime
    }

    pub fn sibling(&self) -> Self {
        Self::open(self.shared.clone())
    }

    /// The request ends after `timeout`, or at `deadline` if that is sooner.
    #[inline]
    pub fn submit(
        &self,
        request: Request,
        via: Via,
        (timeout, deadline): (Duration, Option<Instant>),
        completion: Completion,
    ) {
        let weight = request.weight().try_into().unwrap_or(u32::MAX);
        if weight > MAX_UNMEASURED_WEIGHT && !self.can_send(&request) {
            let problem = "the transaction is too large to send; divide it";
            return completion.complete(Err(Failure::Invalid(problem.into())), None);
        }
        let timeout_nanos = timeout.as_nanos().try_into().unwrap_or(u64::MAX);
        let deadline = deadline.map_or(Uptime::MAX, |at| self.shared.uptime(at));
        let mut queue = self.shared.queue.lock();
        let failure = if queue.stopped {
            Failure::Unavailable
        } else if queue.in_flight >= self.shared.max_in_flight {
            Failure::Overloaded
        } else {
            queue.in_flight += weight as usize;
            let unfinished = Unfinished { completion, weight, may_write: request.may_write() };
            let queued = Queued { unfinished, timeout_nanos, deadline, tag: self.tag };
            if via == Via::Route && queue.inputs.packed.try_push(&request) {
                queue.inputs.queued.push(queued);
                return self.shared.wake_if_first(queue);
            }
            return self.shared.post_to(queue, Event::Submit(request, via, queued));
        };
        drop(queue);
        if failure == Failure::Overloaded {
            (self.shared.on_overload)();
        }
        completion.complete(Err(failure), None);
    }

    /// A node ends the session of a call that it cannot read, and every other call with it.
    #[cold]
    fn can_send(&self, request: &Request) -> bool {
        let Request::Data(DataRequest::Commit(transaction)) = request else { return true };
        transaction.ops.len() <= limits::MAX_LIST_ITEMS
            && wire::size(request) <= self.shared.max_request_bytes
    }

    pub async fn counters(&self) -> Counters {
        let (sender, receiver) = oneshot::channel();
        self.shared.post(Event::Count(self.tag, sender));
        receiver.await.unwrap_or_default()
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.shared.post(Event::Close(self.tag));
    }
}

impl fmt::Debug for Lane {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_tuple("Lane").field(&self.tag).finish()
    }
}

/// Starts a pool's task, and returns its first lane.
pub(crate) fn start<T: Transport>(settings: Settings, transport: impl FnOnce(Inbox) -> T) -> Lane {
    let (max_in_flight, credentials) = (settings.max_in_flight, settings.credentials.clone());
    let shared = Arc::new(Shared {
        queue: Mutex::default(),
        wake: Notify::new(),
        started: Instant::now(),
        room: Arc::new(Semaphore::new(MAX_DELIVERED_BYTES)),
        max_in_flight,
        max_request_bytes: T::MAX_REQUEST_BYTES,
        on_overload: settings.on_overload,
        history: OnceLock::new(),
        calendar: OnceLock::new(),
        names: OnceLock::new(),
        max_name_bytes: settings.max_name_bytes,
        indexes: SharedIndexes::new(settings.max_untaken_bytes),
        backfill: OnceLock::new(),
        import_gate: OnceLock::new(),
        mediator: OnceLock::new(),
        runtime: Handle::current(),
        credentials,
    });
    let lane = Lane::open(shared.clone());
    let driver = Driver {
        links: Links::new(transport(Inbox(shared.clone()))),
        shared,
        settings,
        relays: Relays::default(),
        slots: Map::default(),
        answered: Vec::new(),
        busy: Vec::new(),
        touched: Vec::new(),
        down: BTreeSet::new(),
        heard: Vec::new(),
        finished: Vec::new(),
        permits: Vec::new(),
        untaken: Arc::default(),
    };
    tokio::spawn(driver.run());
    lane
}

/// A request that a router has.
struct Unfinished {
    completion: Completion,
    weight: u32,
    may_write: bool,
}

struct Slot {
    router: Router<Unfinished>,
    /// Whether it is in the driver's list of that name.
    busy: bool,
    touched: bool,
    /// Its clients are gone, so it goes when its last request has finished.
    closed: bool,
}

struct Driver<T> {
    shared: Arc<Shared>,
    links: Links<T>,
    settings: Settings,
    relays: Relays,
    slots: Map<u16, Slot>,
    /// The routers that have had requests since the last tick. Only they are ticked.
    busy: Vec<u16>,
    /// The routers that may have output.
    touched: Vec<u16>,
    /// Nodes whose connection broke, and that have not been heard since.
    down: BTreeSet<NodeId>,
    /// By id, the nodes heard since the last tick. What one router hears spares the others their
    /// pings.
    heard: Vec<bool>,
    /// For each reply of the group in hand, the request that it has finished.
    answered: Vec<Option<Unfinished>>,
    finished: Vec<(Unfinished, Result<Response, Failure>)>,
    /// The room that this turn's replies have.
    permits: Vec<OwnedSemaphorePermit>,
    /// The sum of all [`Untaken`].
    untaken: Arc<AtomicUsize>,
}

impl<T: Transport> Driver<T> {
    async fn run(mut self) {
        let shared = self.shared.clone();
        let mut inputs = Inputs::default();
        let mut timer = Box::pin(sleep_until(shared.started));
        loop {
            tokio::select! {
                biased;
                () = shared.wake.notified() => {}
                () = &mut timer, if !self.busy.is_empty() => {}
            }
            mem::swap(&mut inputs, &mut shared.queue.lock().inputs);
            let instant = Instant::now();
            let now = shared.uptime(instant);
            inputs.events.drain(..).for_each(|event| self.handle(now, event));
            self.submit_packed(now, &mut inputs);
            if instant >= timer.deadline() {
                timer.as_mut().reset(instant + TICK);
                self.tick(now);
            }
            self.flush();
            self.permits.clear();
            if self.slots.is_empty() {
                return;
            }
            // A wake that is ready at once never yields, and the transport's tasks need turns too.
            tokio::task::consume_budget().await;
        }
    }

    fn handle(&mut self, now: Uptime, event: Event) {
        match event {
            Event::Open(tag) => {
                let Settings { seeds, home, .. } = &self.settings;
                let mut router = Router::new(seeds.clone(), *home, rand::random()).tagged(tag);
                router.set_relays(self.relays.clone());
                self.slots.insert(tag, Slot { router, busy: false, touched: false, closed: false });
            }
            Event::Close(tag) => {
                if let Some(slot) = self.touch(tag) {
                    slot.closed = true;
                }
            }
            Event::Submit(request, via, queued) => self.submit(now, request, via, queued),
            Event::Count(tag, sender) => {
                let _ = sender.send(self.slots[&tag].router.counters());
            }
            Event::Replies(from, replies, permit) => {
                self.permits.extend(permit);
                self.down.remove(&from);
                *self.heard(from) |= replies.iter().any(Reply::is_sign_of_life);
                self.receive(now, from, replies);
            }
            Event::Disconnected(node) => {
                *self.heard(node) = false;
                // Each try at a dead node fails anew, and the routers need hear only of the first.
                if self.down.insert(node) {
                    self.each_busy(|router| router.disconnected(now, node));
                }
            }
            Event::Seeds(seeds) => {
                self.slots.values_mut().for_each(|slot| slot.router.set_seeds(seeds.clone()));
                self.settings.seeds = seeds;
            }
            Event::Zones(zones) => {
                let Some((_, any)) = zones.choose(&mut rand::rng()) else { return };
                let zone = *self.settings.zone.get_or_insert(*any);
                self.relays = Relays::new(zone, zones, RELAY_ABOVE);
                self.slots
                    .values_mut()
                    .for_each(|slot| slot.router.set_relays(self.relays.clone()));
            }
        }
    }

    /// Readies a lane's router for a new request.
    fn rouse(&mut self, now: Uptime, tag: u16) {
        let slot = self.slots.get_mut(&tag).expect("a lane's router outlives it");
        if !mem::replace(&mut slot.busy, true) {
            self.busy.push(tag);
            self.down.iter().for_each(|node| slot.router.disconnected(now, *node));
        }
        self.touch(tag);
    }

    fn submit(&mut self, now: Uptime, request: Request, via: Via, queued: Queued) {
        let (deadline, Queued { unfinished, tag, .. }) = (queued.deadline(now), queued);
        self.rouse(now, tag);
        let router = &mut self.slots.get_mut(&tag).expect("it was just roused").router;
        match via {
            Via::RouteInDoubt => router.submit_in_doubt(now, request, deadline, unfinished),
            Via::Node(node) => router.submit_to(now, node, request, deadline, unfinished),
            _ => router.submit(now, request, deadline, unfinished),
        }
    }

    fn submit_packed(&mut self, now: Uptime, Inputs { packed, queued, .. }: &mut Inputs) {
        let (mut requests, mut rest) = (packed.iter(), queued.drain(..));
        while let Some(&Queued { tag, .. }) = rest.as_slice().first() {
            self.rouse(now, tag);
            let router = &mut self.slots.get_mut(&tag).expect("it was just roused").router;
            while rest.as_slice().first().is_some_and(|next| next.tag == tag) {
                let (queued, request) =
                    rest.next().zip(requests.next()).expect("they come in pairs");
                let deadline = queued.deadline(now);
                if let Some((node, id, forward)) =
                    router.submit_packed(now, request, deadline, queued.unfinished)
                {
                    self.links.add(node, |calls| calls.push_first(id, request, forward));
                }
            }
        }
        drop(requests);
        packed.clear();
    }

    /// Takes replies in groups, and completes the requests that they plainly answer.
    fn receive(&mut self, now: Uptime, from: NodeId, replies: Vec<Reply>) {
        let (mut replies, mut answered) = (replies.into_iter(), mem::take(&mut self.answered));
        while let Some(first) = replies.as_slice().first() {
            let tag = first.id.tag();
            let Some(Slot { router, .. }) = self.touch(tag) else {
                replies.next();
                continue;
            };
            let group = &replies.as_slice()[..replies.len().min(PREFETCH_GROUP)];
            let group =
                &group[..group.iter().position(|it| it.id.tag() != tag).unwrap_or(group.len())];
            router.prefetch(group);
            let mut weight = 0;
            for reply in group {
                let request = router.try_finish(now, from, reply);
                if let Some(request) = &request {
                    request.completion.prefetch();
                    weight += request.weight as usize;
                }
                answered.push(request);
            }
            self.shared.queue.lock().in_flight -= weight;
            for (request, reply) in answered.drain(..).zip(&mut replies) {
                match (request, reply) {
                    (Some(request), Reply { result: Ok(response), .. }) => {
                        self.complete(request, Ok(response));
                    }
                    (Some(_), _) => unreachable!("a rejection finishes nothing at once"),
                    (None, reply) => {
                        let slot = self.slots.get_mut(&tag).expect("it was just touched");
                        slot.router.receive(now, from, reply);
                    }
                }
            }
        }
        self.answered = answered;
    }

    fn heard(&mut self, node: NodeId) -> &mut bool {
        let index = usize::from(node.0);
        self.heard.resize(self.heard.len().max(index + 1), false);
        &mut self.heard[index]
    }

    fn touch(&mut self, tag: u16) -> Option<&mut Slot> {
        let slot = self.slots.get_mut(&tag)?;
        if !mem::replace(&mut slot.touched, true) {
            self.touched.push(tag);
        }
        Some(slot)
    }

    fn each_busy(&mut self, mut visit: impl FnMut(&mut Router<Unfinished>)) {
        for index in 0..self.busy.len() {
            if let Some(slot) = self.touch(self.busy[index]) {
                visit(&mut slot.router);
            }
        }
    }

    fn tick(&mut self, now: Uptime) {
        self.busy.retain(|tag| {
            self.slots.get_mut(tag).is_some_and(|slot| {
                slot.busy = slot.router.pending() > 0;
                slot.busy
            })
        });
        let heard = mem::take(&mut self.heard);
        self.each_busy(|router| {
            router.heard_any(now, |node| heard.get(usize::from(node.0)) == Some(&true));
            router.tick(now);
        });
    }

    fn flush(&mut self) {
        for tag in self.touched.drain(..) {
            let slot = self.slots.get_mut(&tag).expect("only this loop removes routers");
            slot.touched = false;
            for (node, call) in slot.router.take_calls() {
                self.links.add(node, |calls| calls.push(&call));
            }
            self.finished.extend(slot.router.take_finished());
            if slot.closed && slot.router.pending() == 0 {
                self.slots.remove(&tag);
                self.busy.retain(|busy| *busy != tag);
                self.shared.queue.lock().free_tags.push(tag);
            }
        }
        self.links.send();
        if !self.finished.is_empty() {
            let weight: usize =
                self.finished.iter().map(|(request, _)| request.weight as usize).sum();
            self.shared.queue.lock().in_flight -= weight;
            let mut finished = mem::take(&mut self.finished);
            let mut rest = finished.drain(..);
            while let Some(group) = rest.as_slice().chunks(PREFETCH_GROUP).next() {
                group.iter().for_each(|(request, _)| request.completion.prefetch());
                let group = rest.by_ref().take(PREFETCH_GROUP);
                group.for_each(|(request, result)| self.complete(request, result));
            }
            drop(rest);
            self.finished = finished;
        }
    }

    /// Hands a result over, unless it is a large read and too many of those wait to be taken.
    #[inline(always)]
    fn complete(&self, request: Unfinished, result: Result<Response, Failure>) {
        let Unfinished { completion, may_write, .. } = request;
        let bytes = match (&completion, &result) {
            (Completion::Wake(_), Ok(response)) if !may_write => response.bytes_read(),
            _ => 0,
        };
        if bytes <= Reply::MAX_SMALL_BYTES {
            return completion.complete(result, None);
        }
        if self.untaken.load(Relaxed) >= self.settings.max_untaken_bytes {
            (self.settings.on_overload)();
            return completion.complete(Err(Failure::Overloaded), None);
        }
        self.untaken.fetch_add(bytes, Relaxed);
        completion.complete(result, Some(Untaken(self.untaken.clone(), bytes)));
    }
}

impl<T> Drop for Driver<T> {
    fn drop(&mut self) {
        let mut queue = self.shared.queue.lock();
        queue.stopped = true;
        let inputs = mem::take(&mut queue.inputs);
        // A callback may hold a client, which takes the lock as it drops.
        drop(queue);
        drop(inputs);
    }
}
