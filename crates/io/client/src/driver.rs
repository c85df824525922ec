//! The task that drives a pool's routers.
//!
//! A pool usually has one. A node's gateway has another for each thread that serves streams. Each task has routers and
//! connections of its own, and all else is the [`Pool`]'s.

mod completion;
mod lane;
mod links;
mod queue;

use std::{
    mem,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::seq::IndexedRandom;
use tally_routing::{RELAY_ABOVE, Relays, RouterPool};
use tally_types::{
    Failure, History, NodeId, PackedCalls, Reply, Request, Response, Uptime, limits,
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
const OUTLIVES: &str = "a lane's router outlives it";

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
        let Pool { untaken, settings, .. } = self;
        if untaken.load(Relaxed) >= settings.max_untaken_bytes {
            (settings.on_overload)();
            return completion.complete(Err(Failure::Overloaded), None);
        }
        completion.complete(result, Some(Untaken::new(untaken, bytes)));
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
    let routers = RouterPool::new(pool.settings.seeds.clone(), pool.settings.home);
    let zone = pool.settings.zone;
    let shared = Arc::new(Shared::new(pool, T::MAX_REQUEST_BYTES));
    let lane = Lane::open(shared.clone());
    let driver = Driver {
        links: Links::new(transport(Inbox(shared.clone()))),
        shared,
        zone,
        routers,
        answered: Vec::new(),
        finished: Vec::new(),
        permits: Vec::new(),
    };
    tokio::spawn(driver.run());
    lane
}

struct Driver<T> {
    shared: Arc<Shared>,
    links: Links<T>,
    /// It begins as in the [`Settings`].
    zone: Option<u16>,
    routers: RouterPool<Unfinished>,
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
                () = &mut timer, if self.routers.is_busy() => {}
            }
            mem::swap(&mut inputs, &mut shared.queue.lock().inputs);
            let instant = Instant::now();
            let now = shared.uptime(instant);
            inputs.events.drain(..).for_each(|event| self.handle(now, event));
            self.submit_packed(now, &mut inputs);
            if instant >= timer.deadline() {
                timer.as_mut().reset(instant + TICK);
                self.routers.tick(now);
            }
            self.flush();
            self.permits.clear();
            if self.routers.is_empty() {
                return;
            }
            // A wake that is ready at once never yields, and the transport's tasks need turns too.
            tokio::task::consume_budget().await;
        }
    }

    fn handle(&mut self, now: Uptime, event: Event) {
        match event {
            Event::Open(tag) => self.routers.open(tag, rand::random()),
            Event::Close(tag) => self.routers.close(tag),
            Event::Submit(request, via, queued) => self.submit(now, request, via, queued),
            Event::Count(tag, sender) => {
                let _ = sender.send(self.routers.router(tag).expect(OUTLIVES).counters());
            }
            Event::Replies(from, replies, permit) => {
                self.permits.extend(permit);
                self.receive(now, from, replies);
            }
            Event::Disconnected(node) => self.routers.disconnected(now, node),
            Event::Seeds(seeds) => self.routers.set_seeds(seeds),
            Event::Zones(zones) => {
                let Some((_, any)) = zones.choose(&mut rand::rng()) else { return };
                let zone = *self.zone.get_or_insert(*any);
                self.routers.set_relays(Relays::new(zone, zones, RELAY_ABOVE));
            }
        }
    }

    fn submit(&mut self, now: Uptime, request: Request, via: Via, queued: Queued) {
        let (deadline, Queued { unfinished, tag, .. }) = (queued.deadline(now), queued);
        let mut router = self.routers.router(tag).expect(OUTLIVES);
        match via {
            Via::RouteInDoubt => router.submit_in_doubt(now, request, deadline, unfinished),
            Via::Node(node) => router.submit_to(now, node, request, deadline, unfinished),
            _ => router.submit(now, request, deadline, unfinished),
        }
    }

    fn submit_packed(&mut self, now: Uptime, Inputs { packed, queued, .. }: &mut Inputs) {
        let (mut requests, mut rest) = (packed.iter(), queued.drain(..));
        while let Some(&Queued { tag, .. }) = rest.as_slice().first() {
            let mut router = self.routers.router(tag).expect(OUTLIVES);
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
            let Some(mut router) = self.routers.router(tag) else {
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
                        self.shared.pool.complete(request, Ok(response));
                    }
                    (Some(_), _) => unreachable!("a rejection finishes nothing at once"),
                    (None, reply) => router.receive(now, from, reply),
                }
            }
        }
        self.answered = answered;
    }

    fn flush(&mut self) {
        let send = |node, call| self.links.add(node, |calls| calls.push(&call));
        let freed = self.routers.flush(send, &mut self.finished);
        if !freed.is_empty() {
            self.shared.queue.lock().free_tags.extend(freed);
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
                group.for_each(|(request, result)| self.shared.pool.complete(request, result));
            }
            drop(rest);
            self.finished = finished;
        }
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
