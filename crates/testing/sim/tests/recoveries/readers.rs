//! Readers that began in one history, and go on in another.

use std::{cell::RefCell, rc::Rc, time::Duration};

use tally_client::{
    AccountId, Client, Cluster, Error, Runtime, Via, When,
    feed::{ALL_ACCOUNTS, Feed, Page},
};
use tally_sim::{BANK, Layout, Rng, Scene, SimClient, World, ms};
use tally_types::{Failure, Request, Response, Timestamp};

use super::cells::*;

/// A client with a clock, as a real one has. Another cluster can take over its addresses.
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

impl Runtime for Addresses {
    async fn pause(&self, time: Duration) {
        self.client().sleep(time).await;
    }

    fn random(&self) -> u128 {
        self.client().random()
    }

    fn uptime(&self) -> Option<Duration> {
        Some(self.client().time() - Timestamp::ZERO)
    }
}

/// A feed that has given out the first of three new transfers, and has read the others ahead.
fn feed_that_is_behind(scene: &mut Scene) -> (Addresses, Feed<Addresses>) {
    let addresses = Addresses(Rc::new(RefCell::new(scene.client.runtime().clone())));
    let paid = [1, 2, 3].map(|amount| scene.pay(BANK.0, CAROL, amount).result.unwrap().timestamp);
    let feed = Client::over(addresses.clone()).feed(ALL_ACCOUNTS, Some(paid[0].previous()));
    let (feed, page) = next(scene, feed.unwrap());
    assert_eq!(page.unwrap().through, paid[0]);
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
fn a_feed_forgets_what_it_read_ahead_of_a_range_that_went_back() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    let (_, feed) = feed_that_is_behind(&mut scene);
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!(scene.balance(CAROL), 0);
    let again = scene.pay(BANK.0, CAROL, 2).result.unwrap().timestamp;
    assert_eq!(next(&mut scene, feed).1.unwrap().events[0].timestamp, again);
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
        assert!(matches!(page, Err(Error::Invalid(_))), "{page:?}");
    }
}

/// A SQL session with `tallydb.as_of` reads like this.
#[test]
#[should_panic(expected = "one timestamp had two balances")]
fn known_issue_191_two_reads_at_one_timestamp_agree_across_a_recovery() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    let at = When::At(scene.pay(BANK.0, CAROL, 1).result.unwrap().timestamp);
    let client = scene.client.raw.clone();
    let read = |scene: &mut Scene| {
        let client = client.clone();
        let read = scene.finish(async move { client.balances(&[AccountId(CAROL)], at).await });
        read.map(|read| read.value)
    };
    let before = read(&mut scene).unwrap();
    go_on_without(&mut scene, &[1, 2, 3]);
    // A refusal would be right too.
    assert!(read(&mut scene).ok().is_none_or(|it| it == before), "one timestamp had two balances");
}
