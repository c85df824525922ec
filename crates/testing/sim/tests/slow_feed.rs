//! A consumer of the feed whose every call is cut short, as a poll is by its timeout.

use std::{pin::pin, time::Duration};

use futures::future::{Either, select};
use tally_client::{Start, feed::ALL_ACCOUNTS};
use tally_sim::{Layout, Scene, ms};

#[test]
fn a_feed_goes_on_with_the_window_that_a_dropped_call_began() {
    let accounts = Vec::from_iter((1..=30).map(|it| (it * 1000, it as u16 % 5 + 1)));
    let mut scene = Scene::new(&Layout::plain(5), &accounts);
    let paid = scene.pay(1000, 2000, 5).result.unwrap().timestamp;
    scene.run_for(ms(1000));
    let page = scene.ask(async move |client| {
        let mut feed = client.raw.feed(ALL_ACCOUNTS, Some(Start::Since(paid.previous()))).unwrap();
        feed.budget.scans = 1;
        for dropped in 0..200 {
            // This is time for a few of the thirty ranges.
            let timeout = pin!(client.runtime().sleep(ms(20)));
            if let Either::Left((page, _)) =
                select(pin!(feed.next(1, Duration::ZERO)), timeout).await
            {
                assert!(dropped > 1, "the calls must be too short for a window");
                return page;
            }
        }
        panic!("the consumer makes no progress");
    });
    assert_eq!(page.events[0].timestamp, paid);
    scene.verify();
}
