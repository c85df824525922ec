//! The queue that feeds a pool's task, with requests from clients and with replies from its transport.

use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard};
use tally_routing::Counters;
use tally_types::{NodeId, PackedRequests, Reply, Request, Uptime};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    time::Instant,
};

use super::{Pool, completion::Unfinished};
use crate::Via;

/// What [`Inbox::deliver`] lets wait for the pool's task, in bytes of rows and records.
const MAX_DELIVERED_BYTES: usize = 4 << 20;

/// Where a [`Transport`](crate::Transport) delivers. Any thread may use it, and it never blocks for long.
#[derive(Clone)]
pub struct Inbox(pub(super) Arc<Shared>);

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

/// What goes with a request on its way to a router.
pub(super) struct Queued {
    pub unfinished: Unfinished,
    /// Counted from when the driver takes it, which saves reading the clock for each request.
    pub timeout_nanos: u64,
    pub deadline: Uptime,
    pub tag: u16,
}

impl Queued {
    #[inline]
    pub fn deadline(&self, now: Uptime) -> Uptime {
        self.deadline.min(Uptime(now.0.saturating_add(self.timeout_nanos)))
    }
}

/// All that waits for the pool's task.
#[derive(Default)]
pub(super) struct Inputs {
    pub events: Vec<Event>,
    /// The usual requests, which are never moved as values, and what goes with each.
    pub packed: PackedRequests,
    pub queued: Vec<Queued>,
}

pub(super) enum Event {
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
pub(super) struct Queue {
    pub inputs: Inputs,
    /// How many tags have ever been given out, and those of them that are free again.
    pub tags: u32,
    pub free_tags: Vec<u16>,
    /// The driver has gone.
    pub stopped: bool,
}

/// What one task of a pool shares with its clients and its transport.
pub(super) struct Shared {
    pub queue: Mutex<Queue>,
    pub wake: Notify,
    pub started: Instant,
    /// For [`Inbox::deliver`].
    room: Arc<Semaphore>,
    pub max_request_bytes: usize,
    pub pool: Arc<Pool>,
}

impl Shared {
    pub fn new(pool: Arc<Pool>, max_request_bytes: usize) -> Self {
        Self {
            queue: Mutex::default(),
            wake: Notify::new(),
            started: Instant::now(),
            room: Arc::new(Semaphore::new(MAX_DELIVERED_BYTES)),
            max_request_bytes,
            pool,
        }
    }

    pub fn uptime(&self, instant: Instant) -> Uptime {
        Uptime::ZERO + instant.saturating_duration_since(self.started)
    }

    pub fn post(&self, event: Event) {
        self.post_to(self.queue.lock(), event);
    }

    pub fn post_to(&self, mut queue: MutexGuard<Queue>, event: Event) {
        if queue.stopped {
            return drop(queue);
        }
        queue.inputs.events.push(event);
        self.wake_if_first(queue);
    }

    /// Call it after adding an input.
    #[inline(always)]
    pub fn wake_if_first(&self, queue: MutexGuard<Queue>) {
        let is_first = queue.inputs.events.len() + queue.inputs.queued.len() == 1;
        drop(queue);
        if is_first {
            self.wake.notify_one();
        }
    }
}
