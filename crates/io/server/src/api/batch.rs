//! Running the items of a batch side by side, a window at a time.
//!
//! The window is measured in [weight](tally_types::Request::weight), so a batch of payrolls has two
//! under way where a batch of plain transfers has thousands. The rest are not even parsed yet.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream::FuturesUnordered};
use tally_types::Overload;

use super::{
    Result,
    windows::{Sizes, Windows},
};
use crate::proto::Problem;

/// The weight of a batch's items that are under way. It goes over this by at most one item.
const WINDOW: usize = 4096;
/// A batch gets this much more time for each unit by which an item outweighs a plain transfer. It
/// is several times what an idle cluster takes.
const TIME_PER_WEIGHT: Duration = Duration::from_micros(100);

/// The windows of batches, for a gateway that takes this weight from everybody.
pub fn windows(gateway: usize) -> Windows {
    Windows::new(Sizes { usual: WINDOW, small: gateway / 256, total: gateway / 4 * 3 })
}

/// Runs `items`, each with its weight, and returns their results in order. A slow item holds up
/// none of the others. `run` is given each item's deadline.
///
/// Plain items share one deadline, `timeout` from now, and none starts in the last third of it. A heavy item has `timeout` from its own
/// start, since an item that was cut short would have an unknown outcome. An item that has no time
/// left to start is refused as overloaded.
pub async fn each<T, R, F: Future<Output = Result<R>>>(
    items: impl Iterator<Item = Result<(T, usize)>>,
    windows: &Windows,
    timeout: Duration,
    run: impl Fn(T, Instant) -> F,
) -> Vec<Result<R>> {
    let mut deadline = Instant::now() + timeout;
    let (mut running, mut window) = (FuturesUnordered::new(), windows.open());
    let (mut results, mut has_time) = (Vec::new(), true);
    for (index, item) in items.enumerate() {
        match item {
            Err(problem) => results.push((index, Err(problem))),
            Ok((item, 1)) if has_time => {
                running.push(tagged(index, 1, run(item, deadline)));
                window.add(1);
            }
            Ok((_, weight)) if weight == 1 || Instant::now() >= deadline => {
                results.push((index, Err(Problem::overloaded(Overload::BatchTimeout))));
                // Parsing the rest of a large batch must not keep the thread from other requests.
                tokio::task::yield_now().await;
            }
            Ok((item, weight)) => {
                running.push(tagged(index, weight, run(item, Instant::now() + timeout)));
                window.add(weight);
                deadline += TIME_PER_WEIGHT * (weight as u32 - 1);
            }
        }
        while !window.has_room()
            && let Some((index, weight, result)) = running.next().await
        {
            window.remove(weight);
            has_time = Instant::now() + timeout / 3 < deadline;
            results.push((index, result));
        }
    }
    while let Some((index, weight, result)) = running.next().await {
        window.remove(weight);
        results.push((index, result));
    }
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

async fn tagged<R>(
    index: usize,
    weight: usize,
    work: impl Future<Output = R>,
) -> (usize, usize, R) {
    (index, weight, work.await)
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future, iter};

    use futures::FutureExt;

    use super::*;

    /// Runs `count` items of this weight. Returns how many ran, and the most that did at once.
    async fn run(count: usize, weight: usize, timeout: Duration) -> (usize, usize) {
        let (running, most) = (&Cell::new(0), &Cell::new(0));
        let windows = windows(1 << 17);
        let items = iter::repeat_with(|| Ok(((), weight))).take(count);
        let results = each(items, &windows, timeout, |(), _| {
            running.set(running.get() + 1);
            most.set(most.get().max(running.get()));
            async {
                running.set(running.get() - 1);
                Ok(())
            }
        });
        let results = results.await;
        assert!(
            results.iter().filter_map(|it| it.as_ref().err()).all(|it| it.code == "overloaded")
        );
        (results.iter().flatten().count(), most.get())
    }

    #[tokio::test]
    async fn the_window_is_measured_in_weight() {
        let long = Duration::from_secs(3600);
        assert_eq!(run(10_000, 1, long).await, (10_000, WINDOW));
        assert_eq!(run(130, WINDOW / 2, long).await, (130, 2));
    }

    #[test]
    fn batches_that_are_stuck_hold_little_together_and_leave_the_next_a_window() {
        const GATEWAY: usize = 1 << 14;
        let (windows, started) = (windows(GATEWAY), Cell::new(0));
        let mut batches = Vec::new();
        let mut start_batch = || {
            let items = iter::repeat_with(|| Ok(((), 1))).take(10_000);
            let mut batch = Box::pin(each(items, &windows, Duration::from_secs(3600), |(), _| {
                started.set(started.get() + 1);
                future::pending::<Result<()>>()
            }));
            assert!((&mut batch).now_or_never().is_none());
            batches.push(batch);
            started.take()
        };
        assert_eq!([(); 5].map(|()| start_batch()), [WINDOW, WINDOW, WINDOW, 64, 64]);
        drop(batches);
        let mut window = windows.open();
        window.add(WINDOW - 1);
        assert!(window.has_room());
    }

    #[tokio::test]
    async fn heavy_items_whose_turn_comes_too_late_are_refused_and_never_sent() {
        assert_eq!(run(10, WINDOW, Duration::ZERO).await, (0, 0));
    }
}
