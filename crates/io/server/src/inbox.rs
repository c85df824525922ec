//! Everything that waits for the node's thread, with backpressure on frames and calls.
//!
//! A frame needs one permit, and more if its replies are large. A call needs one for each unit of its
//! [weight](tally_types::Request::weight). When permits run out, senders wait. Each turn takes
//! everything and gives the frames' permits back. The calls' permits follow the turn's replies to the
//! sessions, so that calls cannot come faster than even their refusals are delivered.
//! Whether a call must wait longer, or be refused, is for the node's admission control to say.

use std::{
    collections::BTreeMap,
    mem,
    pin::pin,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use tally_node::{Arrival, CallSorter, ClientId, Frame, Input, Requester, SortingPlan, Status};
use tally_storage::Answer;
use tally_types::{Call, limits::weight_of};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
};

use crate::{process::NEVER_POISONED, stream_threads, transit::InTransit};

const MAX_WAITING_FRAMES: usize = 1024;
/// A frame needs another permit for each this many bytes of rows and records in its replies.
const BYTES_PER_PERMIT: usize = 16 << 10;
/// The node counts as busy once a frame has waited this long for it.
pub const BUSY_AFTER: Duration = Duration::from_millis(50);
/// The permits for calls, unless the node has little memory.
pub const MAX_WAITING_CALLS: usize = 1 << 16;

pub struct Inbox {
    waiting: Mutex<Waiting>,
    arrived: Condvar,
    frames: Semaphore,
    calls: Arc<Semaphore>,
    max_calls: usize,
    /// The calls that go in lists and parcels. They have a lock of their own, which no frame waits for.
    sorter: Mutex<CallSorter>,
    /// The sessions that have begun or ended, of which the node has yet to hear.
    session_changes: Mutex<BTreeMap<ClientId, Input>>,
}

/// The inputs for one turn.
#[derive(Default)]
pub struct Batch {
    pub inputs: Vec<Input>,
    pub status_requests: Vec<oneshot::Sender<Status>>,
    /// The charges for the engine's answers among the inputs.
    pub in_transit: Vec<InTransit>,
    /// The permits that the calls hold.
    pub call_permits: Option<OwnedSemaphorePermit>,
    /// The runtime that last brought calls, in this turn or before. Most replies are likely to be for it.
    pub callers_runtime: Option<Handle>,
    /// The permits that the frames hold.
    frames: usize,
    first_frame_at: Option<Instant>,
}

#[derive(Default)]
struct Waiting {
    next: Batch,
    calls: Vec<Arrival>,
    /// The node has something to do that is not among those.
    is_woken: bool,
    is_asleep: bool,
}

/// The locks are not `parking_lot`'s, for the reason that `driver/work_queue.rs` gives.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect(NEVER_POISONED)
}

impl Inbox {
    #[cfg(test)]
    pub fn new() -> Self {
        Self::with_room_for(MAX_WAITING_CALLS)
    }

    /// `max_calls` is the number of permits for calls.
    pub fn with_room_for(max_calls: usize) -> Self {
        Self {
            waiting: Mutex::default(),
            arrived: Condvar::new(),
            frames: Semaphore::new(MAX_WAITING_FRAMES),
            calls: Arc::new(Semaphore::new(max_calls)),
            max_calls,
            sorter: Mutex::default(),
            session_changes: Mutex::default(),
        }
    }

    /// Adds an input of a kind that cannot pile up.
    pub fn post(&self, input: Input) {
        self.add(|waiting| waiting.next.inputs.push(input));
    }

    /// Has the node take a turn, even if nothing waits here.
    pub fn wake(&self) {
        self.add(|waiting| waiting.is_woken = true);
    }

    /// Adds the engine's answers, with the charge for them.
    pub fn post_answers(&self, answers: Vec<(u64, Answer)>, charge: InTransit) {
        self.add(|Waiting { next, .. }| {
            next.inputs.push(Input::Answers(answers));
            next.in_transit.push(charge);
        });
    }

    /// Queues a frame, once there is a permit for it. Calls `on_busy` if the node is leaving frames
    /// waiting, and again every [`BUSY_AFTER`] until there is a permit.
    pub async fn post_frame(&self, frame: Frame, mut on_busy: impl FnMut()) {
        let permits = (1 + frame.count_bytes_read() / BYTES_PER_PERMIT).min(MAX_WAITING_FRAMES);
        let mut acquiring = pin!(self.frames.acquire_many(permits as u32));
        let permit = loop {
            match tokio::time::timeout(BUSY_AFTER, &mut acquiring).await {
                Ok(permit) => break permit,
                Err(_) => on_busy(),
            }
        };
        permit.expect("never closed").forget();
        let (now, mut waited) = (Instant::now(), Duration::ZERO);
        self.add(|Waiting { next, .. }| {
            next.frames += permits;
            next.inputs.push(Input::Frame(frame));
            waited = now - *next.first_frame_at.get_or_insert(now);
        });
        if waited >= BUSY_AFTER {
            on_busy();
        }
    }

    /// Queues calls, once there are permits for them.
    pub async fn post_calls(&self, client: ClientId, calls: Vec<Call>) {
        let permits = weight_of(&calls).clamp(1, self.max_calls);
        let mut arrival = Arrival { client, calls, at: tally_clock::uptime() };
        let permits = self.calls.clone().acquire_many_owned(permits as u32).await;
        let permits = permits.expect("never closed");
        lock(&self.sorter).sort(&mut arrival);
        let arrival = Some(arrival).filter(|it| !it.calls.is_empty());
        self.add(|Waiting { next, calls, is_woken, .. }| {
            let runtime = Handle::try_current().ok();
            if stream_threads::is_gathering() {
                // Other sessions' replies must not wait for it.
                next.callers_runtime.take_if(|it| Some(it.id()) == runtime.map(|own| own.id()));
            } else {
                next.callers_runtime = runtime;
            }
            calls.extend(arrival);
            *is_woken = true;
            match &mut next.call_permits {
                Some(all) => all.merge(permits),
                None => next.call_permits = Some(permits),
            }
        });
    }

    pub fn set_plan(&self, plan: Arc<SortingPlan>) {
        lock(&self.sorter).set_plan(plan);
    }

    pub fn note_opened(&self, client: ClientId, requester: Requester) {
        lock(&self.session_changes).insert(client, Input::SessionOpened(client, requester));
    }

    /// The node need not hear of a session that has come and gone, so these cannot pile up.
    pub fn note_closed(&self, client: ClientId) {
        let mut changes = lock(&self.session_changes);
        if changes.remove(&client).is_none() {
            changes.insert(client, Input::SessionClosed(client));
        }
    }

    /// Call it after [`Self::take`], and give the node these inputs before those.
    pub fn take_session_changes(&self) -> impl Iterator<Item = Input> + use<> {
        mem::take(&mut *lock(&self.session_changes)).into_values()
    }

    /// Asks for the node's status. `None` if the node has not started, or is stuck.
    pub async fn status(&self) -> Option<Status> {
        let (sender, status) = oneshot::channel();
        self.add(|Waiting { next, .. }| {
            next.status_requests.retain(|request| !request.is_closed());
            next.status_requests.push(sender);
        });
        tokio::time::timeout(Duration::from_secs(1), status).await.ok()?.ok()
    }

    fn add(&self, change: impl FnOnce(&mut Waiting)) {
        let mut waiting = lock(&self.waiting);
        change(&mut waiting);
        if mem::take(&mut waiting.is_asleep) {
            drop(waiting);
            self.arrived.notify_one();
        }
    }

    /// Fills `batch`, which must have been emptied. If nothing waits, waits up to `timeout` first.
    pub fn take(&self, batch: &mut Batch, timeout: Duration) {
        batch.call_permits = None;
        let mut waiting = lock(&self.waiting);
        let idle = waiting.next.inputs.is_empty() && waiting.next.status_requests.is_empty();
        if idle && !waiting.is_woken && !timeout.is_zero() {
            waiting.is_asleep = true;
            (waiting, _) = self.arrived.wait_timeout(waiting, timeout).expect(NEVER_POISONED);
        }
        (waiting.is_woken, waiting.is_asleep) = (false, false);
        mem::swap(&mut waiting.next, batch);
        waiting.next.callers_runtime.clone_from(&batch.callers_runtime);
        batch.inputs.extend(waiting.calls.drain(..).map(Input::Calls));
        drop(waiting);
        batch.inputs.extend(lock(&self.sorter).take());
        batch.first_frame_at = None;
        self.frames.add_permits(mem::take(&mut batch.frames));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tally_types::{CallId, Head, Reply, Request, Response, Row, Timestamp, Value};
    use tokio::task::unconstrained;

    use super::*;

    fn post(inbox: &Inbox, count: usize) -> Option<()> {
        let calls = vec![Call::new(CallId(0), Request::Ping); count];
        inbox.post_calls(ClientId(1), calls).now_or_never()
    }

    #[tokio::test]
    async fn peers_replies_wait_for_the_node_by_their_bytes() {
        let inbox = Inbox::new();
        let (row, at) = (Row::new(Value::new(&[0; 64 << 10]), 0, 0), Timestamp::MAX);
        let result = Ok(Response::Row { at, head: Head { written: at, row: Some(row) } });
        let frame = Frame::specimen(false, vec![Reply { id: CallId(0), result }; 16]);
        let post = || unconstrained(inbox.post_frame(frame.clone(), || {})).now_or_never();
        for _ in 0..2 {
            assert_eq!(std::iter::from_fn(post).count(), 15);
            inbox.take(&mut Batch::default(), Duration::ZERO);
        }
    }

    #[test]
    fn a_small_inbox_holds_up_calls_sooner_and_still_takes_the_largest_batch() {
        let inbox = Inbox::with_room_for(100);
        assert!(post(&inbox, 1000).is_some());
        assert!(post(&inbox, 1).is_none());
    }

    #[test]
    fn a_flood_of_calls_holds_up_only_calls_until_their_turns_replies_are_delivered() {
        let (inbox, room) = (Inbox::new(), MAX_WAITING_CALLS);
        assert!(post(&inbox, 2 * room).is_some());
        assert!(post(&inbox, 1).is_none());
        inbox.post(Input::Logged(1));

        let mut batch = Batch::default();
        inbox.take(&mut batch, Duration::ZERO);
        assert!(matches!(batch.inputs[..], [Input::Logged(1), Input::Calls(..)]));
        let undelivered = batch.call_permits.take();
        inbox.take(&mut Batch::default(), Duration::ZERO);
        assert!(post(&inbox, 1).is_none());
        drop(undelivered);
        assert!(post(&inbox, room).is_some());
        assert!(post(&inbox, 1).is_none());
    }
}
