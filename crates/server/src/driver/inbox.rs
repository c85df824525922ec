//! Everything that waits for the node's thread.
//!
//! Frames and calls each have their own allowance, and senders wait when it is used up, so a flood
//! of calls holds up no frame. The disk's reports never wait: the node bounds the work it has out.

use std::{mem, time::Duration};

use parking_lot::{Condvar, Mutex};
use tally_node::{ClientId, Frame, Input, Status};
use tally_types::Call;
use tokio::sync::{Semaphore, oneshot};

const FRAMES: usize = 1024;
/// Also bounds how long one turn of the node can take.
const CALLS: usize = 8192;

pub struct Inbox {
    waiting: Mutex<Batch>,
    arrived: Condvar,
    frames: Semaphore,
    calls: Semaphore,
}

/// The contents of the inbox at one moment.
#[derive(Default)]
pub struct Batch {
    /// In order of arrival.
    pub inputs: Vec<Input>,
    pub status_requests: Vec<oneshot::Sender<Status>>,
    frames: usize,
    calls: usize,
}

impl Inbox {
    pub fn new() -> Self {
        Self {
            waiting: Mutex::default(),
            arrived: Condvar::new(),
            frames: Semaphore::new(FRAMES),
            calls: Semaphore::new(CALLS),
        }
    }

    /// Adds an input of a kind that cannot pile up.
    pub fn post(&self, input: Input) {
        self.add(|batch| batch.inputs.push(input));
    }

    pub async fn post_frame(&self, frame: Frame) {
        self.frames.acquire().await.expect("never closed").forget();
        self.add(|batch| {
            batch.frames += 1;
            batch.inputs.push(Input::Frame(frame));
        });
    }

    pub async fn post_calls(&self, client: ClientId, calls: Vec<Call>) {
        let count = calls.len().clamp(1, CALLS);
        self.calls.acquire_many(count as u32).await.expect("never closed").forget();
        self.add(|batch| {
            batch.calls += count;
            batch.inputs.push(Input::Calls(client, calls));
        });
    }

    /// Asks the node how it is. `None` if it has not started, or is stuck.
    pub async fn status(&self) -> Option<Status> {
        let (sender, status) = oneshot::channel();
        self.add(|batch| {
            batch.status_requests.retain(|request| !request.is_closed());
            batch.status_requests.push(sender);
        });
        tokio::time::timeout(Duration::from_secs(1), status).await.ok()?.ok()
    }

    fn add(&self, change: impl FnOnce(&mut Batch)) {
        change(&mut self.waiting.lock());
        self.arrived.notify_one();
    }

    /// Swaps the contents into `batch`, which must have been emptied. If there are none, waits up
    /// to `timeout` for some.
    pub fn take(&self, batch: &mut Batch, timeout: Duration) {
        let mut waiting = self.waiting.lock();
        if waiting.inputs.is_empty() && waiting.status_requests.is_empty() && !timeout.is_zero() {
            self.arrived.wait_for(&mut waiting, timeout);
        }
        mem::swap(&mut *waiting, batch);
        drop(waiting);
        self.frames.add_permits(mem::take(&mut batch.frames));
        self.calls.add_permits(mem::take(&mut batch.calls));
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tally_types::Request;

    use super::*;

    #[test]
    fn a_flood_of_calls_holds_up_only_calls() {
        let inbox = Inbox::new();
        let pings = |count| vec![Call { id: 0, request: Request::Ping }; count];
        assert!(inbox.post_calls(ClientId(1), pings(2 * CALLS)).now_or_never().is_some());
        let mut next = Box::pin(inbox.post_calls(ClientId(2), pings(1)));
        assert!((&mut next).now_or_never().is_none());
        inbox.post(Input::Logged(1));

        let mut batch = Batch::default();
        inbox.take(&mut batch, Duration::ZERO);
        assert!(matches!(batch.inputs[..], [Input::Calls(ClientId(1), _), Input::Logged(1)]));
        assert!(next.now_or_never().is_some());
    }
}
