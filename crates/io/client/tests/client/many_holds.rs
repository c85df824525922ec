//! Many readers at once of accounts with many holds.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures::future::join_all;
use tally_client::{AccountId, Client, Cluster, Error, SharedIndexes, Via};
use tally_types::{
    DataRequest, Failure, Head, History, Note, RangeRequest, Request, Reservation,
    ReservationIndex, Reservations, Response, Row, Timestamp, Value, Version,
};
use tokio::time::{Instant, sleep};

const HOLDS: u64 = 10_000;

/// Every account has the same row, with a hold placed at each timestamp from 1. Each read finds one more.
struct Pool {
    heads: RefCell<Vec<Head>>,
    writer: RefCell<(Reservations, Option<ReservationIndex>)>,
    versions_read: Cell<u64>,
    page_time: Duration,
    indexes: SharedIndexes,
}

impl Pool {
    fn client(page_ms: u64) -> Client<Self> {
        let (heads, writer, versions_read) = Default::default();
        let (page_time, indexes) = (Duration::from_millis(page_ms), SharedIndexes::new(1 << 20));
        let pool = Self { heads, writer, versions_read, page_time, indexes };
        (0..HOLDS).for_each(|_| _ = pool.place());
        Client::over(pool)
    }

    fn place(&self) -> Head {
        let (mut heads, (reserved, index)) =
            (self.heads.borrow_mut(), &mut *self.writer.borrow_mut());
        let written = Timestamp(heads.len() as u64 + 1);
        let hold = Reservation { owner: 0, since: written, until: Timestamp::MAX, amount: 1 };
        reserved.write(
            Some(Note::Stands(hold, 0)),
            (written, false),
            index,
            &mut Default::default(),
        );
        let row = Row { reserved: reserved.clone(), ..Row::new(Value::default(), 0, 0) };
        heads.push(Head { written, row: Some(row) });
        heads.last().unwrap().clone()
    }
}

impl Cluster for Pool {
    async fn call(&self, request: Request, _: Via) -> Result<Response, Failure> {
        let version = |head: &Head| Version::new(head.clone(), 0, None);
        Ok(match request {
            Request::Data(DataRequest::Read { .. }) => {
                let head = self.place();
                Response::Row { at: head.written, head }
            }
            Request::Data(DataRequest::HistoryAfter { at, after, limit, .. }) => {
                sleep(self.page_time).await;
                let next = after.0.max(at.0.saturating_sub(limit.into()));
                self.versions_read.set(self.versions_read.get() + at.0 - next);
                let heads = &self.heads.borrow()[next as usize..at.0 as usize];
                let versions = heads.iter().rev().map(version).collect();
                Response::History { at, versions, next: Some(Timestamp(next)) }
            }
            Request::Range(RangeRequest::Beginning(_)) => {
                let (cluster, began, gaps) = Default::default();
                Response::Beginning(History { cluster, began, gaps, is_blank: false }.into())
            }
            // The look-up of a listed hold, which finds none.
            _ => Response::History {
                at: Timestamp::ZERO,
                versions: vec![version(&Head::default())],
                next: None,
            },
        })
    }

    fn shared_indexes(&self) -> Option<(&SharedIndexes, Instant)> {
        Some((&self.indexes, Instant::now() + Duration::from_secs(4)))
    }
}

/// Lists an account's newest hold, and checks that the page is true at its timestamp, and fresh.
async fn list(client: &Client<Pool>, account: u64) -> Result<(), Error> {
    let before = client.cluster().heads.borrow().len() as u64;
    let page = client.open_holds(AccountId(account), 1, None).await?;
    assert!(page.timestamp.0 > before);
    assert_eq!(page.value.unwrap().next.map(|it| it.moment()), Some(page.timestamp.previous()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn listings_of_a_busy_pool_read_its_history_once_between_them() {
    let client = &Pool::client(20);
    let listings = (0..200).map(async |number| {
        sleep(Duration::from_millis(3 * number)).await;
        list(client, 1).await
    });
    assert_eq!(join_all(listings).await, vec![Ok(()); 200]);
    let read = client.cluster().versions_read.get();
    assert!(read < HOLDS + 500, "{read} versions were read");
}

#[tokio::test(start_paused = true)]
async fn a_listing_goes_on_from_where_one_that_ran_out_of_time_had_got() {
    let client = &Pool::client(900);
    let later = async {
        sleep(Duration::from_secs(3)).await;
        list(client, 1).await
    };
    assert_eq!(tokio::join!(list(client, 1), later), (Err(Error::Unavailable), Ok(())));
}

#[tokio::test(start_paused = true)]
async fn an_index_that_finds_no_room_is_refused_soon() {
    let client = &Pool::client(200);
    assert_eq!(tokio::join!(list(client, 1), list(client, 2)), (Ok(()), Err(Error::Overloaded)));
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_listings_leaves_another_pool_its_turn() {
    let client = &Pool::client(20);
    let listings = (0..600).map(async |number| {
        sleep(Duration::from_millis(5 * number)).await;
        list(client, if number == 100 { 2 } else { 1 }).await
    });
    assert_eq!(join_all(listings).await, vec![Ok(()); 600]);
}

#[tokio::test(start_paused = true)]
async fn one_client_that_pages_through_a_pool_reads_its_history_once() {
    let client = &Pool::client(20);
    for _ in 0..100 {
        list(client, 1).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    let read = client.cluster().versions_read.take();
    assert!(read < HOLDS + 500, "{read} versions were read");

    // An index that nobody uses is given up.
    sleep(Duration::from_secs(60)).await;
    list(client, 1).await.unwrap();
    assert!(client.cluster().versions_read.get() >= HOLDS / 3);
}

#[tokio::test(start_paused = true)]
async fn a_retry_goes_on_from_where_the_last_try_had_got() {
    let client = &Pool::client(900);
    assert_eq!(list(client, 1).await, Err(Error::Unavailable));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(list(client, 1).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn an_index_with_no_reader_makes_room_at_once() {
    let (client, began) = (&Pool::client(0), Instant::now());
    for account in [1, 2, 1] {
        assert_eq!(list(client, account).await, Ok(()));
    }
    assert_eq!(began.elapsed(), Duration::ZERO);
}
