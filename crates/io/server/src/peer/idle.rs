//! Closing connections that carry nothing. Otherwise every pair of nodes would in the end have some.

use std::{task::Poll, time::Duration};

use futures::{Stream, StreamExt, stream};
use tokio::time::{Instant, MissedTickBehavior, interval_at};

/// A connection is closed once nothing has been sent on it for between this long and twice as long.
/// Dialling again costs the next message two or three round trips, which is then too rare to show.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The messages of `queue`, until it has been idle. No message resets a timer, since that would cost a
/// busy connection far more than a flag does.
pub fn until_idle<T>(mut queue: impl Stream<Item = T> + Unpin) -> impl Stream<Item = T> + Unpin {
    let mut checks = interval_at(Instant::now() + IDLE_TIMEOUT, IDLE_TIMEOUT);
    checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut was_used = false;
    stream::poll_fn(move |context| {
        if let Poll::Ready(message) = queue.poll_next_unpin(context) {
            was_used = true;
            return Poll::Ready(message);
        }
        while checks.poll_tick(context).is_ready() {
            if !std::mem::take(&mut was_used) {
                return Poll::Ready(None);
            }
        }
        Poll::Pending
    })
}
