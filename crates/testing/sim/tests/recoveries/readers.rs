//! Readers that began in one history, and go on in another.

use std::{cell::RefCell, rc::Rc, time::Duration};

use futures::future::LocalBoxFuture;
use tally_client::{
    AccountId, Client, Cluster, Error, Runtime, Start, Via, When,
    feed::{ALL_ACCOUNTS, Detach, Feed, Page},
};
use tally_sim::{BANK, Layout, Rng, Scene, SimClient, World, ms};
use tally_types::{Failure, Request, Response};

use super::cells::*;

/// A client whose addresses another cluster can take over.
#[derive(Clone)]
struct Addresses(Rc<RefCell<SimClient>>);

impl Addresses {
    fn client(&self) -> SimClient {
        self.0.borrow().clone()
    }
}

impl Cluster for Addresses {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        self.client().call(request, via).await
    }
}

impl Detach for Addresses {
    type Call = LocalBoxFuture<'static, Result<Response, Failure>>;

    fn begin(&self, request: Request, via: Via) -> Self::Call {
        let cluster = self.clone();
        Box::pin(async move { cluster.call(request, via).await })
    }
}

impl Runtime for Addresses {
    async fn pause(&self, time: Duration) {
        self.client().sleep(time).await;
    }

    fn random(&self) -> u128 {
        self.client().random()
    }
}

/// A feed that has given out the first of three new transfers, and has read the others ahead.
fn feed_that_is_behind(scene: &mut Scene) -> (Addresses, Feed<Addresses>) {
    let addresses = Addresses(Rc::new(RefCell::new(scene.client.runtime().clone())));
    let paid = [1, 2, 3].map(|amount| scene.pay(BANK.0, CAROL, amount).result.unwrap().timestamp);
    // One push then has all three.
    scene.run_for(ms(200));
    let feed =
        Client::over(addresses.clone()).feed(ALL_ACCOUNTS, Some(Start::Since(paid[0].previous())));
    let (feed, page) = next(scene, feed.unwrap());
    assert!((paid[0]..paid[1]).contains(&page.unwrap().through));
    assert!(feed.bytes() > 0);
    (addresses, feed)
}

fn next(world: &mut World, mut feed: Feed<Addresses>) -> (Feed<Addresses>, Result<Page, Error>) {
    world.finish(async move {
        let page = feed.next(1, Duration::ZERO).await;
        (feed, page)
    })
}

#[test]
fn a_feed_gives_out_nothing_that_it_read_ahead_before_a_recovery() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    let (_, feed) = feed_that_is_behind(&mut scene);
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!(scene.balance(CAROL), 0);
    let (_, page) = next(&mut scene, feed);
    assert!(matches!(page, Err(Error::HistoryChanged(_))), "{page:?}");
}

#[test]
fn a_feed_keeps_what_it_read_ahead_across_a_split() {
    let mut scene = cluster();
    let (_, mut feed) = feed_that_is_behind(&mut scene);
    split(&mut scene, CAROL);
    scene.run_for(ms(5000));
    // With no memory, a feed that began afresh would read no more than its page.
    feed.budget.bytes = 0;
    let (feed, page) = next(&mut scene, feed);
    assert_eq!(page.unwrap().events.len(), 1);
    assert!(feed.bytes() > 0);
}

#[test]
fn a_feed_does_not_go_on_in_a_cluster_that_was_founded_after_its_cursor() {
    let mut old = cluster();
    let (addresses, mut feed) = feed_that_is_behind(&mut old);
    let mut new = World::new(&Layout::plain(5), Rng::for_scenario());
    new.nodes().into_iter().for_each(|node| new.kill(node));
    new.run_for(old.time() - new.time() + ms(1000));
    new.nodes().into_iter().for_each(|node| new.start(node));
    new.settle();
    addresses.0.replace(new.client(None).runtime().clone());
    for _ in 0..3 {
        let page;
        (feed, page) = next(&mut new, feed);
        assert!(matches!(page, Err(Error::HistoryChanged(_))), "{page:?}");
    }
}

/// A SQL session with `tallydb.as_of` reads like this.
#[test]
fn two_reads_at_one_timestamp_never_disagree_across_a_recovery() {
    let mut scene = cluster();
    let kept = scene.pay(BANK.0, CAROL, 5).result.unwrap().timestamp;
    scene.run_for(ms(3000));
    fall_behind(&mut scene);
    let lost = scene.pay(BANK.0, CAROL, 1).result.unwrap().timestamp;
    let client = scene.client.raw.clone();
    let read = |scene: &mut Scene, at| {
        let client = client.clone();
        let read = async move { client.balances(&[AccountId(CAROL)], When::At(at)).await };
        scene.finish(read).map(|read| read.value[0].unwrap().balance)
    };
    assert_eq!([kept, lost].map(|at| read(&mut scene, at)), [Ok(5), Ok(6)]);
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!(read(&mut scene, kept), Ok(5));
    let again = read(&mut scene, lost);
    assert!(matches!(again, Err(Error::HistoryChanged(_))), "{again:?}");
}

/// The other cell went on committing, so the gap has changes and entries, and pages must end among them.
#[test]
fn readers_that_follow_their_cursors_get_through_a_gap_that_has_commits() {
    let mut scene = cluster();
    split(&mut scene, CAROL);
    let sound = scene.range_of(ALICE);
    move_over(&mut scene, sound, 1..=5);
    scene.pay(BANK.0, ALICE, 6).result.unwrap();
    fall_behind(&mut scene);
    scene.run_for(ms(1000));
    let paid = [1, 2, 3].map(|amount| scene.pay(ALICE, BOB, amount).result.unwrap().timestamp);
    go_on_without(&mut scene, &[1, 2, 3]);
    let client = scene.client.raw.clone();
    scene.finish(async move {
        let history = client.history().await.unwrap();
        assert!(paid.iter().all(|at| history.gap_at(*at).is_some()));
        let page = async |start| client.feed(ALL_ACCOUNTS, start)?.next(1, Duration::ZERO).await;
        assert!(matches!(page(Some(Start::Since(paid[0]))).await, Err(Error::HistoryChanged(_))));
        let (mut start, mut changes) = (None, Vec::new());
        while let Page { events, cursor, .. } = page(start).await.unwrap()
            && !events.is_empty()
        {
            changes.extend(events.iter().map(|event| event.timestamp));
            start = Some(Start::Cursor(cursor));
        }
        assert!(changes.ends_with(&paid) && changes.is_sorted_by(|a, b| a < b));

        for is_oldest_first in [false, true] {
            let (mut cursor, mut entries, bob) = (None, Vec::new(), AccountId(BOB));
            while cursor.is_some() || entries.is_empty() {
                let page = match is_oldest_first {
                    true => client.statement_from_oldest(bob, (None, None), 1, cursor).await,
                    false => client.statement(bob, 1, cursor).await,
                };
                let page = page.unwrap().unwrap();
                entries.extend(page.entries.iter().map(|entry| entry.timestamp));
                cursor = page.next;
            }
            entries.sort();
            assert!(entries.ends_with(&paid));
        }
    });
}
