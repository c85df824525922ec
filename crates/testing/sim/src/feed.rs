//! Consumers of the change feed. The history checker compares every page with what took effect.

use std::{ops::RangeInclusive, time::Duration};

use tally_checker::{FeedPage, Op};
use tally_client::{
    AccountId, Cursor, Error, Start,
    feed::{ALL_ACCOUNTS, Budget, Event, Feed, MAX_CHANGES},
};
use tally_types::{Committed, Row, Timestamp, testhooks::reached};
use tally_workload::recorder;

use crate::{RecordingClient, Rng, SimClient, indexes, ms, recording_client::understood};

/// A page is full at this size, or at the size of its consumer's budget.
const MAX_PAGE_BYTES: usize = 2 << 20;
/// However small its consumer's budget, a page is not full for that before it has this many changes.
const MIN_EARLY_PAGE: usize = 16;

/// Whether a page whose changes have these sizes may be full, and so need not reach the present.
fn may_be_full(sizes: &[usize], limit: u32, budget: usize) -> bool {
    // A budget counts the changes as they are in memory, before they are decoded.
    let overhead = size_of::<Committed>() + size_of::<Row>();
    let in_memory = sizes.iter().map(|size| size + overhead).sum::<usize>();
    sizes.len() >= limit as usize
        || in_memory >= MAX_PAGE_BYTES
        || (in_memory >= budget && sizes.len() >= MIN_EARLY_PAGE)
}

/// One consumer, which records its pages.
struct Consumer {
    client: RecordingClient,
    feed: Feed<SimClient>,
    accounts: RangeInclusive<AccountId>,
    cursor: Option<Cursor>,
}

impl Consumer {
    fn new(
        client: RecordingClient,
        accounts: RangeInclusive<AccountId>,
        cursor: Option<Cursor>,
    ) -> Self {
        let feed = client
            .raw
            .feed(accounts.clone(), cursor.map(Start::Cursor))
            .expect("the span has an account");
        Self { client, feed, accounts, cursor }
    }

    /// Reads a page, and returns how many changes it had.
    async fn read(&mut self, limit: u32, wait: Duration) -> Result<usize, Error> {
        let start = self.client.runtime().time();
        let page = understood(self.feed.next(limit, wait).await)?;
        let count = page.events.len();
        let sizes = Vec::from_iter(page.events.iter().map(Event::bytes));
        let is_short = !may_be_full(&sizes, limit, self.feed.budget.bytes);
        let recorded = FeedPage {
            after: self.cursor.replace(page.cursor).map_or(0, |cursor| cursor.moment().0),
            through: page.through.0,
            accounts: (self.accounts.start().0, self.accounts.end().0),
            is_strong: count == 0 || (wait.is_zero() && is_short),
            changes: page.events.iter().map(recorder::change).collect(),
        };
        self.client.record(start, Op::Feed(Box::new(recorded)));
        page.events.iter().filter_map(indexes::fed).for_each(|op| self.client.record(start, op));
        Ok(count)
    }
}

/// Follows the feed until `end`. Now and then the consumer falls behind, or moves to another of
/// `clients` with nothing but its cursor, or goes back to the beginning with another span.
pub(crate) async fn keep_following(
    clients: Vec<RecordingClient>,
    accounts: u64,
    mut rng: Rng,
    end: Timestamp,
) {
    let runtime = clients[0].runtime().clone();
    let (mut span, mut cursor) = (ALL_ACCOUNTS, None);
    while runtime.time() < end {
        let client = rng.pick(&clients).with_timeout(ms(rng.pick(&[400, 2000])));
        let mut consumer = Consumer::new(client, span.clone(), cursor);
        consumer.feed.budget =
            Budget { bytes: rng.pick(&[4 << 10, 32 << 10, 1 << 20]), scans: rng.pick(&[2, 64]) };
        let until = end.min(runtime.time() + rng.up_to(Duration::from_secs(8)));
        while runtime.time() < until {
            let (limit, wait) = (rng.pick(&[1, 7, 100, MAX_CHANGES]), rng.pick(&[0, 300, 300]));
            match consumer.read(limit, ms(wait)).await {
                Ok(0) => {}
                Ok(_) => reached("a page of the feed under faults was checked"),
                Err(error) => {
                    assert!(error.is_passing(), "the feed refused its own cursor: {error}");
                    runtime.sleep(ms(50)).await;
                }
            }
            if rng.chance(0.02) {
                runtime.sleep(rng.up_to(ms(2000))).await;
            }
        }
        cursor = consumer.cursor;
        if rng.chance(0.2) {
            let first = rng.between(0..=accounts);
            (span, cursor) =
                (AccountId(first)..=AccountId(rng.between(first..=2 * accounts)), None);
        }
    }
}

/// Reads the whole feed, until it has caught up.
pub(crate) async fn read_all(client: RecordingClient) -> Result<(), Error> {
    let mut consumer = Consumer::new(client, ALL_ACCOUNTS, None);
    while consumer.read(MAX_CHANGES, Duration::ZERO).await? > 0 {}
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_limit_or_its_size_makes_a_page_full() {
        assert!(!may_be_full(&[150; 99], 100, 1 << 20));
        assert!(may_be_full(&[150; 100], 100, 1 << 20));
        assert!(may_be_full(&[150; 99], 100, 4 << 10));
        assert!(!may_be_full(&[1000; 15], 100, 4 << 10));
        assert!(may_be_full(&[150 << 10; 15], 100, 64 << 20));
    }
}
