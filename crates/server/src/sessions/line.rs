//! Where a gateway's calls wait while the node is behind.
//!
//! The node has not seen a call that is here, so it can still be refused, cheaply and for certain.
//! The node's own queue stays short, and it spends no time on calls whose senders have given up.

use std::{collections::VecDeque, mem, pin::pin, time::Duration};

use futures::{Stream, StreamExt};
use tally_types::{Call, Rejection, Reply};
use tokio::time::{Instant, sleep};

use super::{Calls, is_plentiful};

/// Calls stand in line while this many wait for the node, which is a few turns' work.
const SHORT_QUEUE: usize = 4096;
/// They are refused after this long. The refusal must be back before the router sends another copy,
/// two seconds after the first, for from then on it can only say that the outcome is unknown.
const PATIENCE: Duration = Duration::from_secs(1);
/// They leave in groups of at most this many, and look this often for room.
const GROUP: usize = 1024;
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl Calls {
    /// Gives the node a gateway's calls, until they or the session end.
    pub async fn serve_gateway(&self, batches: impl Stream<Item = Vec<Call>>) {
        let (mut batches, mut line) = (pin!(batches), VecDeque::new());
        let (mut let_in, mut last_progress) = (self.inbox.calls_let_in(), Instant::now());
        loop {
            let batch = tokio::select! {
                batch = batches.next() => batch,
                () = sleep(LOOK_EVERY), if !line.is_empty() => Some(Vec::new()),
            };
            let Some(mut calls) = batch else { return };
            let now = Instant::now();
            line.extend(calls.extract_if(.., |call| is_plentiful(call)).map(|call| (now, call)));
            if mem::replace(&mut let_in, self.inbox.calls_let_in()) != let_in {
                last_progress = now;
            }

            let late = line.partition_point(|(since, _)| now - *since >= PATIENCE);
            let refusal = |(_, Call { id, .. })| Reply { id, result: Err(Rejection::Overloaded) };
            let refusals: Vec<_> = line.drain(..late).map(refusal).collect();
            // A node that is stuck must stay silent, or the gateway would never look elsewhere.
            if !refusals.is_empty() && now - last_progress < PATIENCE {
                self.refuse(refusals);
            }

            loop {
                let room = SHORT_QUEUE.saturating_sub(self.inbox.waiting_calls()).min(GROUP);
                calls.extend(line.drain(..room.min(line.len())).map(|(_, call)| call));
                if calls.is_empty() {
                    break;
                }
                if !self.submit(mem::take(&mut calls)).await {
                    return;
                }
            }
            if line.is_empty() {
                line.shrink_to(GROUP);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, sync::Arc};

    use futures::{FutureExt, stream};
    use tally_node::{Crowd, Input};
    use tally_types::{DataRequest, Key, Request};

    use super::*;
    use crate::{
        driver::{Batch, Inbox},
        sessions::{Replies, Sessions},
    };

    const QUEUE: u64 = SHORT_QUEUE as u64;

    fn finds(ids: Range<u64>) -> Vec<Call> {
        ids.map(|id| Call::new(id, Request::Data(DataRequest::Find(Key::new(b"id"))))).collect()
    }

    fn gateway(batches: Vec<Vec<Call>>) -> (Arc<Inbox>, Replies) {
        let inbox = Arc::new(Inbox::new());
        let (calls, replies) = Sessions::new(inbox.clone()).open();
        let batches = stream::iter(batches).chain(stream::pending());
        tokio::spawn(async move { calls.serve_gateway(batches).await });
        (inbox, replies)
    }

    /// Plays a node that, after a pause, lets in all that waits for it.
    async fn turn(inbox: &Inbox, pause: Duration) -> Vec<u64> {
        sleep(pause).await;
        let mut batch = Batch::default();
        inbox.take(&mut batch, Duration::ZERO);
        inbox.make_room(Crowd { waiting: 0, room: 0 });
        let calls = batch.inputs.into_iter().flat_map(|input| match input {
            Input::Calls(arrival) => arrival.calls,
            _ => Vec::new(),
        });
        calls.map(|call| call.id).collect()
    }

    fn refused(replies: &mut Replies) -> Vec<u64> {
        let batches = std::iter::from_fn(|| replies.next().now_or_never().flatten());
        let replies = batches.flat_map(|sent| sent.message);
        let replies = replies.inspect(|it| assert_eq!(it.result, Err(Rejection::Overloaded)));
        replies.map(|reply| reply.id).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_that_the_node_works_through_is_taken_whole() {
        let (inbox, mut replies) = gateway(vec![finds(0..20 * QUEUE)]);
        let mut taken = Vec::new();
        for _ in 0..50 {
            taken.extend(turn(&inbox, PATIENCE / 25).await);
        }
        assert!(taken.into_iter().eq(0..20 * QUEUE));
        assert!(refused(&mut replies).is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn what_a_slow_node_cannot_take_in_time_is_refused_and_never_reaches_it() {
        let (inbox, mut replies) = gateway(vec![finds(0..5 * QUEUE)]);
        let mut taken = Vec::new();
        for _ in 0..5 {
            taken.extend(turn(&inbox, PATIENCE * 2 / 5).await);
        }
        assert!(taken.into_iter().eq(0..3 * QUEUE));
        assert!(refused(&mut replies).into_iter().eq(3 * QUEUE..5 * QUEUE));
    }

    #[tokio::test(start_paused = true)]
    async fn a_stuck_node_says_nothing_and_a_ping_passes_the_line() {
        let ping = Call::new(u64::MAX, Request::Ping);
        let (inbox, mut replies) = gateway(vec![finds(0..2 * QUEUE), vec![ping]]);
        assert!(turn(&inbox, 2 * PATIENCE).await.into_iter().eq((0..QUEUE).chain([u64::MAX])));
        assert!(refused(&mut replies).is_empty());
    }
}
