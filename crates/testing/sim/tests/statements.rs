//! The bounds and the pages of statements. All times here are simulated.

use std::time::Duration;

use futures::future::join_all;
use tally_client::{
    AccountId, Change, Client, Cluster, Cursor, Error, Hold, Leg, NewAccount, Statement, Transfer,
    TransferId, Via,
};
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_types::{
    DataRequest, Failure, Request, Response, Timestamp,
    testhooks::{self, Limit},
};

const ALICE: u64 = 10;
const BOB: u64 = 20;

#[derive(Clone, Copy, Debug)]
enum Order {
    Newest,
    Oldest,
}

const ORDERS: [Order; 2] = [Order::Newest, Order::Oldest];

fn scene() -> Scene {
    Scene::new(&Layout::plain(3), &[(ALICE, 2), (BOB, 3)])
}

fn page(
    scene: &mut Scene,
    order: Order,
    through: Option<Timestamp>,
    cursor: Option<Cursor>,
) -> Result<Statement, Error> {
    let (client, alice, period) = (scene.client.raw.clone(), AccountId(ALICE), (None, through));
    let page = scene.finish(async move {
        match order {
            Order::Newest => client.statement_between(alice, period, 100, cursor).await,
            Order::Oldest => client.statement_from_oldest(alice, period, 100, cursor).await,
        }
    });
    page.map(|page| page.expect("the account is open"))
}

#[test]
fn a_period_that_ends_in_a_moment_gains_no_entry_once_it_is_answered() {
    for order in ORDERS {
        let mut scene = scene();
        let through = scene.time() + ms(900);
        let first = page(&mut scene, order, Some(through), None).unwrap();
        let paid = scene.pay(ALICE, BOB, 1).result.unwrap();
        assert!(paid.timestamp > through, "{order:?} first, it is in neither period");
        assert_eq!(page(&mut scene, order, Some(through), None), Ok(first));
    }
}

#[test]
fn on_slow_clocks_a_period_that_has_ended_is_not_cut_short() {
    for order in ORDERS {
        let mut scene = scene();
        scene.nodes().into_iter().for_each(|node| scene.falsify_clock(node, -5_000_000_000));
        scene.run_for(ms(10_000));
        scene.pay(ALICE, BOB, 1).result.unwrap();
        let through = scene.time();
        let answer = page(&mut scene, order, Some(through), None);
        let paid = scene.pay(ALICE, BOB, 1).result.unwrap();
        assert!(answer.is_err() || paid.timestamp > through, "{order:?} first, it gained an entry");
    }
}

/// Each version lists the holds in force, as in format 9, so one reply has few versions.
#[test]
fn a_page_does_not_read_on_through_any_number_of_holds() {
    let mut scene = Scene::new(&Layout::plain(1), &[(ALICE, 1), (BOB, 1)]);
    testhooks::set_limits(&[(Limit::ListedReservations, 1024)]);
    for (lasts, count) in [(Duration::from_secs(3600), 924), (ms(1), 3000)] {
        for first in (0..count).step_by(50) {
            let holds = (first..count.min(first + 50)).map(|number| {
                let id = TransferId::new(&format!("{lasts:?}/{number}")).unwrap();
                let legs = [Leg::new(AccountId(ALICE), -1), Leg::new(AccountId(BOB), 1)];
                let hold = Hold::new(Transfer::new(id, legs).unwrap(), lasts).unwrap();
                let client = scene.client.raw.clone();
                async move { client.hold(&hold).await.unwrap() }
            });
            let holds = join_all(holds.collect::<Vec<_>>());
            scene.finish(holds);
        }
    }
    scene.pay(ALICE, BOB, 7).result.unwrap();
    for (order, expected) in ORDERS.into_iter().zip([[-7, Scene::FUNDS], [Scene::FUNDS, -7]]) {
        let mut pages = vec![page(&mut scene, order, None, None).unwrap()];
        while let Some(next) = pages.last().unwrap().next {
            pages.push(page(&mut scene, order, None, Some(next)).unwrap());
        }
        let entries = pages.iter().flat_map(|page| &page.entries);
        assert_eq!(entries.map(|entry| entry.amount).collect::<Vec<_>>(), expected);
        assert!(pages.len() > 1, "{order:?} first, one page read all the history");
    }
}

/// Cuts each reply with history short after one version, as large versions would.
struct OneVersionAtATime(SimClient);

impl Cluster for OneVersionAtATime {
    async fn call(&self, mut request: Request, via: Via) -> Result<Response, Failure> {
        if let Request::Data(DataRequest::History { limit, .. }) = &mut request {
            *limit = 1;
        }
        self.0.call(request, via).await
    }
}

#[test]
fn a_page_that_ends_early_gives_no_cursor_from_before_the_account_was_opened() {
    let (mut scene, carol) = (scene(), AccountId(30));
    let client = Client::over(OneVersionAtATime(scene.client.runtime().clone()));
    scene.finish(async move {
        client.open_account(NewAccount::new(carol)).await.unwrap();
        let mut cursors = 0;
        for changes in 1..=40 {
            let id = TransferId::new(&changes.to_string()).unwrap();
            client.change_account(carol, &id, Change::CreditLimit(changes)).await.unwrap();
            let first = client.statement(carol, 10, None).await.unwrap().unwrap();
            if first.next.is_some() {
                cursors += 1;
                let second = client.statement(carol, 10, first.next).await.unwrap();
                assert_eq!(
                    second,
                    Some(Statement { next: None, ..first }),
                    "after {changes} changes"
                );
            }
        }
        assert!(cursors > 0, "no page ended early");
    });
}

#[test]
fn a_page_says_where_a_period_that_ends_far_ahead_was_cut() {
    for order in ORDERS {
        let mut scene = scene();
        let tomorrow = scene.time() + Duration::from_secs(86_400);
        let first = page(&mut scene, order, Some(tomorrow), None).unwrap();
        let cut = first.through.expect("it says where");
        assert!(cut < scene.pay(ALICE, BOB, 1).result.unwrap().timestamp);
        assert_eq!(
            page(&mut scene, order, Some(cut), None),
            Ok(Statement { through: None, ..first })
        );
    }
}
