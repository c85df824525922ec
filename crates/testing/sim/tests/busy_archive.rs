//! Scans of many archived ranges at a node that has few threads for the archive, and refuses the
//! reads that wait too long for one.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::LocalBoxFuture;
use tally_client::{
    Client, Cluster, Error, Runtime, Start, Via,
    feed::{ALL_ACCOUNTS, Detach},
};
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_types::{ArchiveFault, DataRequest, Failure, Request, Response, Timestamp};

const RANGES: u64 = 30;
const BUSY: Failure = Failure::Archive(ArchiveFault::Busy);
const UNREACHABLE: Failure = Failure::Archive(ArchiveFault::Unreachable);

/// Takes the number of a scan and how many others are running, and says how the scan fails.
type Refusal = fn(u32, u32) -> Option<Failure>;

/// Makes every scan slow, and refuses some.
#[derive(Clone)]
struct Busy {
    cluster: SimClient,
    refusal: Refusal,
    asked: Rc<Cell<u32>>,
    running: Rc<Cell<u32>>,
}

impl Cluster for Busy {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        if !matches!(request, Request::Data(DataRequest::Scan { .. })) {
            let mut response = self.cluster.call(request, via).await?;
            // A node leaves archived history to the consumer's scans.
            if let Response::Followed(push) = &mut response {
                push.unscanned.append(&mut push.complete);
                push.commits.clear();
            }
            return Ok(response);
        }
        self.asked.update(|it| it + 1);
        if let Some(failure) = (self.refusal)(self.asked.get(), self.running.get()) {
            self.pause(ms(2000)).await;
            return Err(failure);
        }
        self.running.update(|it| it + 1);
        self.pause(ms(400)).await;
        self.running.update(|it| it - 1);
        self.cluster.call(request, via).await
    }
}

impl Detach for Busy {
    type Call = LocalBoxFuture<'static, Result<Response, Failure>>;

    fn begin(&self, request: Request, via: Via) -> Self::Call {
        let cluster = self.clone();
        Box::pin(async move { cluster.call(request, via).await })
    }
}

impl Runtime for Busy {
    async fn pause(&self, time: Duration) {
        self.cluster.pause(time).await;
    }

    fn random(&self) -> u128 {
        self.cluster.random()
    }
}

/// Many ranges, a client of them, and the timestamps of some transfers, two seconds apart.
fn scene(refusal: Refusal) -> (Scene, Client<Busy>, Vec<Timestamp>) {
    let accounts = Vec::from_iter((1..=RANGES).map(|it| (it * 1000, it as u16 % 5 + 1)));
    let mut scene = Scene::new(&Layout::plain(5), &accounts);
    let pay = |payer| {
        let paid = scene.pay(payer, 2000, 5).result.unwrap().timestamp;
        scene.run_for(ms(2000));
        paid
    };
    let paid = Vec::from([30_000, 1000, 29_000, 15_000, 30_000, 1000].map(pay));
    let cluster = scene.client.runtime().clone();
    let busy = Busy { cluster, refusal, asked: Rc::default(), running: Rc::default() };
    (scene, Client::over(busy), paid)
}

fn beyond_eight_at_once(_: u32, running: u32) -> Option<Failure> {
    (running >= 8).then_some(BUSY)
}

/// Reads every transfer from the feed, once and in order. Returns how many calls failed.
fn read_feed(refusal: Refusal) -> u32 {
    let (mut scene, client, paid) = scene(refusal);
    scene.finish(async move {
        let mut feed = client.feed(ALL_ACCOUNTS, Some(Start::Since(paid[0].previous()))).unwrap();
        let (mut read, mut failed) = (Vec::new(), 0);
        while read.len() < paid.len() {
            match feed.next(1, Duration::ZERO).await {
                Ok(page) => read.extend(page.events.iter().map(|it| it.timestamp)),
                Err(error) => {
                    failed += 1;
                    assert!(error.is_passing() && failed < 40, "no progress: {error}");
                }
            }
        }
        assert_eq!(read, paid);
        failed
    })
}

#[test]
fn a_feed_scans_fewer_ranges_at_once_if_the_archive_cannot_keep_up() {
    assert_eq!(read_feed(beyond_eight_at_once), 0);
}

#[test]
fn a_feed_keeps_its_finished_scans_when_another_fails() {
    // Other readers take the threads, however few scans this one sends.
    assert!(read_feed(|number, _| number.is_multiple_of(10).then_some(UNREACHABLE)) > 0);
    read_feed(|number, _| number.is_multiple_of(10).then_some(Failure::Overloaded));
    // It takes a long run of refusals to bring a feed down to one scan at a time, and to fail that.
    assert!(read_feed(|number, _| (20..70).contains(&number).then_some(Failure::Overloaded)) > 0);
}

#[test]
fn an_audit_scans_fewer_ranges_at_once_if_the_archive_cannot_keep_up() {
    let (mut scene, client, paid) = scene(beyond_eight_at_once);
    let at = Some(paid[3]);
    let expected = scene.ask(async move |client| client.raw.audit(at).await);
    assert_eq!(scene.finish(async move { client.audit(at).await }), Ok(expected));
}

#[test]
fn a_feed_and_an_audit_still_report_an_archive_that_is_down() {
    let (mut scene, client, paid) = scene(|_, _| Some(UNREACHABLE));
    scene.finish(async move {
        let down = Some(Error::Archive(ArchiveFault::Unreachable));
        let mut feed = client.feed(ALL_ACCOUNTS, Some(Start::Since(paid[0]))).unwrap();
        for _ in 0..3 {
            assert_eq!(feed.next(1, Duration::ZERO).await.err(), down);
        }
        assert_eq!(client.audit(Some(paid[0])).await.err(), down);
    });
}

/// Other readers have half of the threads.
#[test]
fn an_audit_finishes_beside_other_readers_of_the_archive() {
    let (mut scene, client, paid) = scene(|_, running| (running >= 4).then_some(BUSY));
    let at = Some(paid[3]);
    let expected = scene.ask(async move |client| client.raw.audit(at).await);
    assert_eq!(scene.finish(async move { client.audit(at).await }), Ok(expected));
}

#[test]
fn an_archive_that_is_only_busy_is_not_blamed() {
    let (mut scene, client, paid) = scene(|_, _| Some(BUSY));
    let audit = scene.finish(async move { client.audit(Some(paid[3])).await });
    assert_eq!(audit, Err(Error::Overloaded));
}
