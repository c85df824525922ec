//! The task that drives a pool's routers.
//!
//! A pool usually has one. A node's gateway has another for each thread that serves streams. Each task has routers and
//! connections of its own, and all else is the [`Pool`]'s.

mod completion;
mod lane;
mod links;
mod queue;

use std::{
    collections::BTreeSet,
    mem,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::seq::IndexedRandom;
use tally_routing::{RELAY_ABOVE, Relays, Router};
use tally_types::{
    Failure, History, Map, NodeId, PackedCalls, Reply, Request, Response, Uptime, limits,
};
use tokio::{
    runtime::Handle,
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep_until},
};

pub use self::queue::Inbox;
pub(crate) use self::{completion::Completion, lane::Lane};
use self::{
    completion::{Unfinished, Untaken},
    links::Links,
    queue::{Event, Inputs, Queued, Shared},
};
use crate::{Backfill, Calendar, ImportGate, Mediator, NameCache, Settings, SharedIndexes, Via};

const TICK: Duration = Duration::from_millis(10);
/// A request has left the processor's cache by the time of its reply, so this many are fetched together.
const PREFETCH_GROUP: usize = 16;

/// Carries calls to nodes. Their replies go to the [`Inbox`] that it was made with.
pub trait Transport: Send + 'static {
    /// The largest commit that the nodes take from it.
    const MAX_REQUEST_BYTES: usize = limits::MAX_REQUEST_BYTES;

    /// Sends calls, without blocking. Delivery must be at most once: the router reports a definite
    /// failure when each copy that it sent has been rejected, and a duplicate could still take
    /// effect.
    fn send(&mut self, node: NodeId, calls: PackedCalls);
}

/// What all clients of a pool share: its limits, and what it has learnt of the books.
struct Pool {
    settings: Settings,
    /// The weight of the unfinished requests.
    in_flight: AtomicUsize,
    /// The sum of all [`Untaken`].
    untaken: Arc<AtomicUsize>,
    history: OnceLock<Arc<History>>,
    calendar: OnceLock<Arc<Calendar>>,
    backfill: OnceLock<Backfill>,
    import_gate: OnceLock<ImportGate>,
    mediator: OnceLock<Mediator>,
    names: OnceLock<NameCache>,
    indexes: SharedIndexes,
    runtime: Handle,
}

impl Pool {
    /// Counts a new request as unfinished and returns true, unless the pool is full.
    #[inline]
    fn try_begin(&self, weight: u32) -> bool {
        let add = |all| (all < self.settings.max_in_flight).then(|| all + weight as usize);
        self.in_flight.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    /// Call it before the results are handed over, so that their callers find the room.
    fn end(&self, weight: usize) {
        self.in_flight.fetch_sub(weight, Relaxed);
    }
}

/// Starts a pool on the current runtime, and returns its first lane.
pub(crate) fn start<T: Transport>(settings: Settings, transport: impl FnOnce(Inbox) -> T) -> Lane {
    let pool = Pool {
        in_flight: AtomicUsize::new(0),
        untaken: Arc::default(),
        history: OnceLock::new(),
        calendar: OnceLock::new(),
        backfill: OnceLock::new(),
        import_gate: OnceLock::new(),
        mediator: OnceLock::new(),
        names: OnceLock::new(),
        indexes: SharedIndexes::new(settings.max_untaken_bytes),
        runtime: Handle::current(),
        settings,
    };
    start_task(Arc::new(pool), transport)
}

fn start_task<T: Transport>(pool: Arc<Pool>, transport: impl FnOnce(Inbox) -> T) -> Lane {
    let (seeds, zone) = (pool.settings.seeds.clone(), pool.settings.zone);
    let shared = Arc::new(Shared::new(pool, T::MAX_REQUEST_BYTES));
    let lane = Lane::open(shared.clone());
    let driver = Driver {
        links: Links::new(transport(Inbox(shared.clone()))),
        shared,
        seeds,
        zone,
        relays: Relays::default(),
        slots: Map::default(),
        answered: Vec::new(),
        busy: Vec::new(),
        touched: Vec::new(),
        down: BTreeSet::new(),
        heard: Vec::new(),
        finished: Vec::new(),
        permits: Vec::new(),
    };
    tokio::spawn(driver.run());
    lane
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
    /// These two begin as in the [`Settings`].
    seeds: Vec<NodeId>,
    zone: Option<u16>,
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
                let home = self.shared.pool.settings.home;
                let mut router = Router::new(self.seeds.clone(), home, rand::random()).tagged(tag);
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
                self.seeds = seeds;
            }
            Event::Zones(zones) => {
                let Some((_, any)) = zones.choose(&mut rand::rng()) else { return };
                let zone = *self.zone.get_or_insert(*any);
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
            let count = rest.as_slice().iter().take_while(|next| next.tag == tag).count();
            for queued in rest.by_ref().take(count) {
                let request = requests.next().expect("they come in pairs");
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
            self.shared.pool.end(weight);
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
            self.shared.pool.end(weight);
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
        let Pool { untaken, settings, .. } = &*self.shared.pool;
        if untaken.load(Relaxed) >= settings.max_untaken_bytes {
            (settings.on_overload)();
            return completion.complete(Err(Failure::Overloaded), None);
        }
        completion.complete(result, Some(Untaken::new(untaken, bytes)));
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
