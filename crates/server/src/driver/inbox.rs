//! Everything that waits for the node's thread.
//!
//! Frames and the disk's reports finish work that the cluster has already taken, so each turn takes
//! all of them. Calls start new work, so a turn takes only some, and the rest queue.
//!
//! That queue is where overload shows, and where it is cheapest to refuse. A queue that drains now
//! and then is absorbing a burst or a stall, and may grow long. One that has stood for a while
//! only adds delay, and is then kept short.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex};
use tally_node::{ClientId, Frame, Input, Status};
use tally_types::Call;
use tokio::sync::{Semaphore, oneshot};

const FRAMES: usize = 1024;
const CALLS: usize = 1 << 16;
/// A turn stops taking calls at this many, which is a millisecond or two of work.
const CALLS_PER_TURN: usize = 1024;
/// The queue is standing once the node has worked this long without emptying it.
const STANDING: Duration = Duration::from_millis(300);
/// A standing queue holds no more than this.
const STANDING_CALLS: usize = 2 * CALLS_PER_TURN;
/// A longer gap between turns is a stall, and says nothing about the load.
const LONGEST_TURN: Duration = Duration::from_millis(20);

pub struct Inbox {
    waiting: Mutex<Waiting>,
    arrived: Condvar,
    frames: Semaphore,
    calls: Semaphore,
}

/// The inputs for one turn.
#[derive(Default)]
pub struct Batch {
    pub inputs: Vec<Input>,
    pub status_requests: Vec<oneshot::Sender<Status>>,
    /// How long each group of calls waited, and how many are in it.
    pub queued: Vec<(Duration, u32)>,
    frames: usize,
}

struct Waiting {
    next: Batch,
    calls: VecDeque<(ClientId, Vec<Call>, Instant)>,
    /// How long the node has had more calls than it could take, less how long it has not.
    behind: Duration,
    last_turn: Instant,
}

impl Inbox {
    pub fn new() -> Self {
        let (next, calls, behind) = Default::default();
        Self {
            waiting: Mutex::new(Waiting { next, calls, behind, last_turn: Instant::now() }),
            arrived: Condvar::new(),
            frames: Semaphore::new(FRAMES),
            calls: Semaphore::new(CALLS),
        }
    }

    /// Adds an input of a kind that cannot pile up.
    pub fn post(&self, input: Input) {
        self.add(|waiting| waiting.next.inputs.push(input));
    }

    pub async fn post_frame(&self, frame: Frame) {
        self.frames.acquire().await.expect("never closed").forget();
        self.add(|Waiting { next, .. }| {
            next.frames += 1;
            next.inputs.push(Input::Frame(frame));
        });
    }

    /// Whether more calls would only wait behind others.
    pub fn is_overloaded(&self) -> bool {
        let queued = CALLS - self.calls.available_permits();
        queued >= CALLS - CALLS_PER_TURN
            || (queued > STANDING_CALLS && self.waiting.lock().behind > STANDING)
    }

    /// Queues calls, once there is room.
    pub async fn post_calls(&self, client: ClientId, calls: Vec<Call>) {
        let arrived = Instant::now();
        self.calls.acquire_many(weight(&calls) as u32).await.expect("never closed").forget();
        self.add(|waiting| waiting.calls.push_back((client, calls, arrived)));
    }

    /// Asks the node how it is. `None` if it has not started, or is stuck.
    pub async fn status(&self) -> Option<Status> {
        let (sender, status) = oneshot::channel();
        self.add(|Waiting { next, .. }| {
            next.status_requests.retain(|request| !request.is_closed());
            next.status_requests.push(sender);
        });
        tokio::time::timeout(Duration::from_secs(1), status).await.ok()?.ok()
    }

    fn add(&self, change: impl FnOnce(&mut Waiting)) {
        change(&mut self.waiting.lock());
        self.arrived.notify_one();
    }

    /// Fills `batch`, which must have been emptied. If nothing waits, waits up to `timeout` first.
    /// A `busy` node gets no calls.
    pub fn take(&self, batch: &mut Batch, timeout: Duration, busy: bool) {
        let mut waiting = self.waiting.lock();
        let Waiting { next, calls, .. } = &*waiting;
        let idle =
            next.inputs.is_empty() && next.status_requests.is_empty() && (busy || calls.is_empty());
        if idle && !timeout.is_zero() {
            self.arrived.wait_for(&mut waiting, timeout);
        }
        mem::swap(&mut waiting.next, batch);
        let (mut taken, now) = (0, Instant::now());
        while !busy
            && taken < CALLS_PER_TURN
            && let Some((client, calls, arrived)) = waiting.calls.pop_front()
        {
            taken += weight(&calls);
            batch.queued.push((now - arrived, calls.len() as u32));
            batch.inputs.push(Input::Calls(client, calls));
        }
        waiting.note_turn(now);
        drop(waiting);
        self.frames.add_permits(mem::take(&mut batch.frames));
        self.calls.add_permits(taken);
    }
}

impl Waiting {
    fn note_turn(&mut self, now: Instant) {
        let turn = (now - mem::replace(&mut self.last_turn, now)).min(LONGEST_TURN);
        self.behind = match self.calls.is_empty() {
            true => self.behind.saturating_sub(turn),
            false => (self.behind + turn).min(2 * STANDING),
        };
    }
}

fn weight(calls: &[Call]) -> usize {
    calls.len().clamp(1, CALLS)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tally_types::Request;

    use super::*;

    fn post(inbox: &Inbox, count: usize) -> Option<()> {
        let calls = vec![Call::new(0, Request::Ping); count];
        inbox.post_calls(ClientId(1), calls).now_or_never()
    }

    #[test]
    fn a_flood_of_calls_holds_up_only_calls() {
        let inbox = Inbox::new();
        assert!(post(&inbox, 2 * CALLS).is_some());
        assert!(post(&inbox, 1).is_none());
        inbox.post(Input::Logged(1));

        let mut batch = Batch::default();
        inbox.take(&mut batch, Duration::ZERO, false);
        assert!(matches!(batch.inputs[..], [Input::Logged(1), Input::Calls(..)]));
        assert!(post(&inbox, 1).is_some());
    }

    #[test]
    fn a_long_queue_is_an_overload_only_once_it_has_stood_through_many_turns() {
        let inbox = Inbox::new();
        post(&inbox, 2 * STANDING_CALLS);
        let turn = |length| {
            let mut waiting = inbox.waiting.lock();
            let now = waiting.last_turn + length;
            waiting.note_turn(now);
        };
        turn(10 * STANDING);
        assert!(!inbox.is_overloaded(), "one stall");
        (0..100).for_each(|_| turn(STANDING / 100));
        assert!(inbox.is_overloaded());
    }
}
