//! Running the items of a batch side by side, a window at a time.
//!
//! The window is measured in [weight](tally_types::Request::weight), so a batch of payrolls has two
//! under way where a batch of plain transfers has thousands. The rest are not even parsed yet.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream::FuturesUnordered};
use tally_client::Error;
use tally_types::Overload;
use tokio::{task::coop, time::timeout_at};

use super::{
    Result,
    windows::{Sizes, Windows},
};
use crate::{proto::Problem, request_context};

/// The weight of a batch's items that are under way. It goes over this by at most one item.
const WINDOW: usize = 4096;
/// Several times what it takes to put one item's result in the answer.
const TIME_PER_RESULT: Duration = Duration::from_micros(4);

/// The windows of batches, for a gateway that takes this weight from everybody.
pub fn windows(gateway: usize) -> Windows {
    Windows::new(Sizes { usual: WINDOW, small: gateway / 256, total: gateway / 4 * 3 })
}

/// Runs `items`, each with its weight, and returns their results in order. A slow item holds up
/// none of the others. `run` is given each item's deadline.
///
/// The items share one deadline, which is `timeout` from now, or the client's if that is sooner. None starts in
/// the last third of the time, since an item that was cut short would have an unknown outcome. Those that are
/// left are refused while the others finish.
pub async fn each<T, R, F: Future<Output = Result<R>>>(
    items: impl Iterator<Item = Result<(T, usize)>>,
    windows: &Windows,
    timeout: Duration,
    run: impl Fn(T, Instant) -> F,
) -> Vec<Result<R>> {
    let time = TIME_PER_RESULT * items.size_hint().0 as u32;
    request_context::leaving_time_to_answer(time, in_window(items, windows, timeout, run)).await
}

async fn in_window<T, R, F: Future<Output = Result<R>>>(
    items: impl Iterator<Item = Result<(T, usize)>>,
    windows: &Windows,
    timeout: Duration,
    run: impl Fn(T, Instant) -> F,
) -> Vec<Result<R>> {
    let start = Instant::now();
    let deadline = request_context::within_clients(start + timeout);
    let last_start = start + deadline.saturating_duration_since(start) / 3 * 2;
    let refusal = || match deadline < start + timeout {
        true => Error::Unavailable.into(),
        false => Problem::overloaded(Overload::BatchTimeout),
    };
    let (mut running, mut window, mut results) =
        (FuturesUnordered::new(), windows.open(), Vec::new());
    for (index, item) in items.enumerate() {
        match item {
            Err(problem) => results.push((index, Err(problem))),
            Ok(_) if Instant::now() >= last_start => {
                results.push((index, Err(refusal())));
                // Parsing the rest of a large batch must not keep the thread from other requests.
                coop::consume_budget().await;
            }
            Ok((item, weight)) => {
                running.push(tagged(index, weight, run(item, deadline)));
                window.add(weight);
            }
        }
        while !window.has_room()
            && Instant::now() < last_start
            && let Ok(Some((index, weight, result))) =
                timeout_at(last_start.into(), running.next()).await
        {
            window.remove(weight);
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

    use axum::http::{HeaderMap, Response};
    use futures::FutureExt;
    use tokio::sync::Notify;

    use super::*;
    use crate::request_context::RequestContext;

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

    #[tokio::test]
    async fn batches_that_are_stuck_hold_little_together_and_leave_the_next_a_window() {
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

    /// The first item never ends until all the others have been answered.
    #[tokio::test]
    async fn items_that_cannot_start_by_the_clients_deadline_are_answered_meanwhile_and_never_sent()
    {
        let headers =
            HeaderMap::from_iter([("grpc-timeout".parse().unwrap(), "300m".parse().unwrap())]);
        let (windows, started, all_taken) = (windows(1 << 17), &Cell::new(0), &Notify::new());
        let batch = async {
            let far = Instant::now() + Duration::from_secs(3600);
            let before = request_context::within_clients(far);
            let last = iter::from_fn(|| {
                all_taken.notify_one();
                None
            });
            let items = iter::repeat_with(|| Ok(((), WINDOW))).take(1000).chain(last);
            let results =
                each(items, &windows, Duration::from_secs(3600), |(), deadline| async move {
                    started.set(started.get() + 1);
                    assert!(deadline < before);
                    all_taken.notified().await;
                    Ok(())
                });
            Response::new(results.await)
        };
        let answer = RequestContext::of(&headers).serve(batch);
        let results =
            tokio::time::timeout(Duration::from_secs(60), answer).await.unwrap().into_body();
        assert!(started.get() <= 1);
        assert!(
            results[1..].iter().all(|it| it.as_ref().is_err_and(|it| it.code == "unavailable"))
        );
    }

    #[tokio::test]
    async fn heavy_items_whose_turn_comes_too_late_are_refused_and_never_sent() {
        assert_eq!(run(10, WINDOW, Duration::ZERO).await, (0, 0));
    }
}
