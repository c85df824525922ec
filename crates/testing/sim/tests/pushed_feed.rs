//! The feed's pushes: what they cost, and that their resolved timestamps hold whatever is forgotten.

use std::{
    cell::Cell,
    rc::Rc,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{LocalBoxFuture, RemoteHandle},
};
use tally_client::{
    AccountId, Client, Cluster, Error, Runtime, Start, Via,
    feed::{ALL_ACCOUNTS, Detach, MAX_CHANGES},
};
use tally_sim::{Disk, Layout, Scene, SimClient, ms};
use tally_types::{Failure, Follow, History, NodeId, Request, Response, Timestamp, testhooks};
use tokio::sync::Semaphore;

const ALICE: u64 = 10;
const CAROL: u64 = 11;
const BOB: u64 = 20;
/// Serves Alice and Carol at first.
const LEADER: NodeId = NodeId(2);
/// A node stamps nothing in a time through which it has run. This one is kept down while the feed is read.
const ABSENT: NodeId = NodeId(5);
const RANGES: u64 = 60;
/// For the scans that the consumers of a node share.
const PERMITS: usize = 96;

/// Counts its requests, and remembers the history as a real client does.
#[derive(Clone)]
struct Counted(SimClient, Rc<Cell<u32>>, OnceLock<Arc<History>>);

impl Cluster for Counted {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        self.1.update(|it| it + 1);
        self.0.call(request, via).await
    }

    fn final_history(&self) -> Option<&OnceLock<Arc<History>>> {
        Some(&self.2)
    }
}

impl Detach for Counted {
    type Call = LocalBoxFuture<'static, Result<Response, Failure>>;

    fn begin(&self, request: Request, via: Via) -> Self::Call {
        self.1.update(|it| it + 1);
        self.0.begin(request, via)
    }
}

impl Runtime for Counted {
    async fn pause(&self, time: Duration) {
        self.0.pause(time).await;
    }

    fn random(&self) -> u128 {
        self.0.random()
    }
}

/// A consumer that follows the feed from the present.
struct Consumer {
    requests: Rc<Cell<u32>>,
    changes: Rc<Cell<usize>>,
    /// The longest time from a commit's timestamp to its page.
    lag: Rc<Cell<Duration>>,
    _task: RemoteHandle<()>,
}

impl Consumer {
    fn start(scene: &mut Scene) -> Self {
        let (runtime, requests) =
            (scene.client(None).runtime().clone(), Rc::<Cell<u32>>::default());
        let (changes, lag) = (Rc::<Cell<usize>>::default(), Rc::<Cell<Duration>>::default());
        let (client, seen) = (
            Client::over(Counted(runtime.clone(), requests.clone(), OnceLock::new())),
            (changes.clone(), lag.clone()),
        );
        let _task = runtime.clone().spawn(async move {
            let mut feed = client.feed(ALL_ACCOUNTS, Some(Start::Since(runtime.time()))).unwrap();
            loop {
                for event in feed.next(MAX_CHANGES, ms(1000)).await.unwrap().events {
                    seen.0.update(|it| it + 1);
                    seen.1.update(|it| it.max(runtime.time() - event.timestamp));
                }
            }
        });
        scene.run_for(ms(3000));
        Self { requests, changes, lag, _task }
    }
}

fn many_ranges() -> Scene {
    let accounts = Vec::from_iter((1..=RANGES).map(|it| (it * 1000, it as u16 % 5 + 1)));
    Scene::new(&Layout::plain(5), &accounts)
}

#[test]
fn an_idle_range_costs_a_consumer_no_call_and_no_log_entry() {
    let entries_in_four_seconds = |scene: &mut Scene| {
        let logged = |scene: &Scene| {
            (1..=RANGES)
                .map(|it| scene.serving(it * 1000).unwrap().1.state().applied.index)
                .sum::<u64>()
        };
        let before = logged(scene);
        scene.run_for(ms(4000));
        logged(scene) - before
    };
    let (mut followed, mut alone) = (many_ranges(), many_ranges());
    let consumer = Consumer::start(&mut followed);
    alone.run_for(ms(3000));
    consumer.requests.take();
    assert_eq!(entries_in_four_seconds(&mut followed), entries_in_four_seconds(&mut alone));
    let for_each_node_and_second = consumer.requests.get() / 5 / 4;
    assert!((9..=13).contains(&for_each_node_and_second), "{for_each_node_and_second}");
}

#[test]
fn commits_are_pushed_within_two_heartbeats_with_no_scan_by_the_consumer() {
    let mut scene = many_ranges();
    let consumer = Consumer::start(&mut scene);
    testhooks::take_reached();
    for payer in 2..=RANGES {
        scene.pay(payer * 1000, 1000, 1).result.unwrap();
    }
    scene.run_for(ms(200));
    assert_eq!(consumer.changes.get() as u64, RANGES - 1);
    assert!(consumer.lag.get() < ms(200), "{:?}", consumer.lag);
    assert!(!testhooks::was_reached("feed caught up by a scan"));
}

#[test]
fn a_stream_follows_its_leases_through_a_failover() {
    let mut scene = many_ranges();
    let consumer = Consumer::start(&mut scene);
    let leaseholder = scene.leaseholder(1000).unwrap();
    scene.pay(1000, 2000, 1).result.unwrap();
    scene.cut_power(leaseholder);
    scene.pay(1000, 2000, 1).result.unwrap();
    scene.run_for(ms(1000));
    assert_eq!(consumer.changes.get(), 2);
    assert!(consumer.lag.get() < ms(1000), "{:?}", consumer.lag);
}

#[test]
fn a_client_with_thousands_of_waiting_calls_shuts_no_other_consumer_out() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    let consumer = Consumer::start(&mut scene);
    let span = scene.serving(ALICE).unwrap().1.descriptor().span.clone();
    let (greedy, mut calls) = (scene.client(None).runtime().clone(), Vec::new());
    let follow = Follow {
        position: span.start.clone(),
        span,
        after: scene.time() + ms(1400),
        until: Timestamp::MAX,
        max_bytes: 0,
        is_salvage: false,
    };
    for _ in 0..300 {
        let call = || greedy.begin(Request::Follow(follow.clone().into()), Via::RouteWithRetries);
        calls.extend((0..10).map(|_| greedy.spawn(call())));
        scene.run_for(ms(1));
    }
    for _ in 0..3 {
        scene.pay(ALICE, BOB, 1).result.unwrap();
        scene.run_for(ms(250));
    }
    assert_eq!(consumer.changes.get(), 3);
    assert!(consumer.lag.get() < ms(200), "{:?}", consumer.lag);
    assert!(testhooks::was_reached("waiting feed call shed"));
}

#[test]
fn a_consumer_that_is_behind_reads_the_past_of_a_range_with_no_majority() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    let paid = [0; 2].map(|_| scene.pay(ALICE, BOB, 1).result.unwrap().timestamp);
    scene.run_for(ms(1000));
    (1..=3).for_each(|node| scene.kill(NodeId(node)));
    scene.run_for(ms(500));
    let page = scene.ask(async move |client| {
        let mut feed = client
            .raw
            .feed(AccountId(ALICE)..=AccountId(ALICE), Some(Start::Since(paid[0].previous())))?;
        feed.next(1, ms(1000)).await
    });
    assert_eq!(page.events[0].timestamp, paid[0]);
}

#[test]
fn a_consumer_that_never_waits_for_an_answer_gets_its_page_even_by_scans() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    let paid = scene.pay(ALICE, BOB, 5).result.unwrap().timestamp;
    let page = scene.ask(async move |client| {
        let client =
            Client::over(Counted(client.runtime().clone(), Rc::default(), OnceLock::new()));
        client.history().await?;
        let mut feed = client.feed(ALL_ACCOUNTS, Some(Start::Since(paid.previous())))?;
        // No push has room for the transfer.
        feed.budget.bytes = 0;
        for _ in 0..1000 {
            if let Some(page) = feed.next(1, Duration::ZERO).now_or_never() {
                return page;
            }
            client.cluster().pause(ms(5)).await;
        }
        panic!("the consumer makes no progress");
    });
    assert_eq!(page.events[0].timestamp, paid);
}

/// How many calls a consumer needs for its first page, if it never waits for an answer, and must scan every
/// range. After each call its feed is shrunk by `shrink_by` bytes, and other consumers take `taken` permits.
fn calls_for_a_page(shrink_by: usize, taken: usize) -> u64 {
    let accounts = Vec::from_iter((1..=RANGES).map(|it| (it * 1000, it as u16 % 5 + 1)));
    let mut scene = Scene::new(&Layout::plain(5), &accounts);
    let paid = scene.pay(1000, 2000, 5).result.unwrap().timestamp;
    for pair in accounts.chunks(2) {
        scene.pay(pair[0].0, pair[1].0, 1).result.unwrap();
    }
    scene.run_for(ms(1000));
    let (calls, page) = scene.ask(async move |client| {
        let client =
            Client::over(Counted(client.runtime().clone(), Rc::default(), OnceLock::new()));
        client.history().await?;
        let mut feed = client.feed(ALL_ACCOUNTS, Some(Start::Since(paid.previous())))?;
        let permits = Arc::new(Semaphore::new(PERMITS));
        // No push has room for anything.
        (feed.budget.bytes, feed.shared_scans) = (0, Some(permits.clone()));
        for calls in 1..1000 {
            let others = permits.try_acquire_many(taken as u32).unwrap();
            if let Some(page) = feed.next(1, ms(60_000)).now_or_never() {
                return Ok((calls, page?));
            }
            drop(others);
            assert_eq!(permits.available_permits(), PERMITS, "a dropped call keeps no permit");
            feed.shrink_by(shrink_by);
            assert!(shrink_by == 0 || feed.bytes() < 2 << 20, "it keeps one scan at most");
            client.cluster().pause(ms(100)).await;
        }
        panic!("the consumer makes no progress");
    });
    assert_eq!(page.events[0].timestamp, paid);
    scene.verify();
    calls
}

#[test]
fn all_the_scans_of_a_dropped_call_count_for_the_next() {
    let calls = calls_for_a_page(0, 0);
    assert!(calls < RANGES / 2, "it took {calls} calls");
}

#[test]
fn a_feed_with_no_memory_or_no_permits_to_spare_goes_on_with_one_scan() {
    for (shrink_by, taken) in [(usize::MAX, 0), (0, PERMITS)] {
        let calls = calls_for_a_page(shrink_by, taken);
        assert!(calls >= RANGES / 2, "it took only {calls} calls");
    }
}

#[test]
fn a_cursor_that_is_far_ahead_is_invalid() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    for after in [scene.time() + ms(60_000), Timestamp::MAX] {
        let mut feed = scene.client.raw.feed(ALL_ACCOUNTS, Some(Start::Since(after))).unwrap();
        let page = scene.finish(async move { feed.next(1, Duration::ZERO).await });
        assert!(matches!(&page, Err(Error::Invalid(it)) if it.field == "since"), "{page:?}");
    }
}

fn restart_a_minute_slow(scene: &mut Scene, nodes: &[u16]) {
    for &node in nodes {
        scene.kill(NodeId(node));
        scene.falsify_clock(NodeId(node), -60_000_000_000);
        scene.start(NodeId(node));
    }
    scene.run_for(ms(5000));
}

fn hand_leases_to_the_absent(scene: &mut Scene) {
    scene.hand_lease(ALICE, ABSENT);
    scene.hand_lease(CAROL, ABSENT);
}

/// Follows an idle feed for longer than the clocks will go back. After `forget`, a payment must still come after that page.
fn assert_a_page_outlives(forget: impl FnOnce(&mut Scene)) {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (CAROL, 2)]);
    scene.kill(ABSENT);
    scene.run_for(ms(5000));
    scene.kill(NodeId(4));
    let now = scene.time();
    let page = scene.ask(async move |it| {
        it.raw.feed(ALL_ACCOUNTS, Some(Start::Since(now)))?.next(1, ms(100_000)).await
    });
    forget(&mut scene);
    let payment = scene.begin_paying(ALICE, CAROL, 5);
    scene.run_for(ms(1000));
    scene.heal_clocks();
    drop(scene.finish(payment));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.settle();
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
    let next = scene.ask(async move |it| {
        it.raw.feed(ALL_ACCOUNTS, Some(Start::Cursor(page.cursor)))?.next(9, ms(0)).await
    });
    assert_eq!(next.events.len(), 1, "the feed skipped a transfer");
}

#[test]
fn nothing_is_stamped_below_a_resolved_timestamp_after_restarts_on_slow_clocks() {
    for restarts in 1..=2 {
        assert_a_page_outlives(|scene| {
            (0..restarts).for_each(|_| restart_a_minute_slow(scene, &[1, 2, 3, 4, 5]));
            hand_leases_to_the_absent(scene);
        });
    }
}

#[test]
fn nothing_is_stamped_below_a_resolved_timestamp_after_a_blackout_that_loses_two_disks() {
    assert_a_page_outlives(|scene| {
        scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
        scene.swap_disk(LEADER, Disk::default());
        scene.swap_disk(NodeId(3), Disk::default());
        restart_a_minute_slow(scene, &[1, 2, 3, 4, 5]);
        scene.run_for(ms(10_000));
    });
}

/// Only nodes 1 to 3 saved a ceiling, and each loses its disk in turn.
#[test]
fn nothing_is_stamped_below_a_resolved_timestamp_once_every_disk_that_guarded_it_is_gone() {
    assert_a_page_outlives(|scene| {
        restart_a_minute_slow(scene, &[1, 2, 3, 4, 5]);
        for node in (1..=3).map(NodeId) {
            scene.swap_disk(node, Disk::default());
            scene.start(node);
            scene.run_for(ms(8000));
        }
        restart_a_minute_slow(scene, &[1, 2, 3, 4, 5]);
        hand_leases_to_the_absent(scene);
    });
}
