//! Captures of what is left of a hold, and what it costs to look one up. All times here are simulated.

use std::{cell::Cell, rc::Rc, time::Duration};

use tally_client::{
    AccountId, Capture, Change, Client, Cluster, Error, FoundHold, Hold, HoldState, Leg, Portion,
    Reason, Receipt, Status, Transfer, TransferId, TransferKey, Via,
};
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_types::{Failure, Request, Response, When};

const CARD: u64 = 10;
const WALLET: u64 = 20;
const SHOP: u64 = 30;
const PAYER: AccountId = AccountId(CARD);

fn id(name: &str) -> TransferId {
    TransferId::new(name).unwrap()
}

fn legs(legs: &[(u64, i64)]) -> Vec<Leg> {
    legs.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount)).collect()
}

/// The hold "bill" has 10 of a gift card and 90 of a wallet.
fn split_bill() -> Scene {
    let mut scene = Scene::new(&Layout::plain(3), &[(CARD, 1), (WALLET, 2), (SHOP, 3)]);
    let held = Transfer::new(id("bill"), legs(&[(CARD, -10), (WALLET, -90), (SHOP, 100)]));
    let hold = Hold::new(held.unwrap(), Duration::from_secs(3600)).unwrap();
    scene.ask(async move |client| client.raw.hold(&hold).await);
    scene
}

fn capture(scene: &mut Scene, capture: Capture, portion: Portion) -> Receipt {
    scene
        .ask(async move |client| client.raw.capture_as(PAYER, &id("bill"), capture, &portion).await)
}

fn parcel(scene: &mut Scene, name: &str, from: u64, amount: i64) {
    let part = Portion::Legs(legs(&[(from, -amount), (SHOP, amount)]));
    assert_eq!(capture(scene, Capture::Partial(id(name)), part).status, Status::Committed);
}

fn bill(scene: &mut Scene) -> FoundHold {
    let read = scene.ask(async |client| client.raw.find_hold(PAYER, &id("bill"), When::Now).await);
    read.value.unwrap()
}

fn gains(scene: &mut Scene) -> [i64; 3] {
    [CARD, WALLET, SHOP].map(|account| scene.balance(account) - Scene::FUNDS)
}

/// Captures the rest, and checks that it is the payer's transfer of `moved`.
fn capture_the_rest(scene: &mut Scene, which: Capture, moved: &[(u64, i64)]) {
    let rest = capture(scene, which.clone(), Portion::Whole);
    assert_eq!((rest.payer, rest.status), (PAYER, Status::Committed));
    assert_eq!(capture(scene, which.clone(), Portion::Whole), rest);
    let name = which.id().cloned().unwrap_or(id("bill"));
    let found = scene.ask(async move |client| client.raw.find_transfer(PAYER, &name).await);
    let (made, receipt) = found.unwrap();
    assert_eq!((made.payer(), made.legs(), receipt), (PAYER, &legs(moved)[..], rest));
    let is_partial = matches!(which, Capture::Partial(_));
    let state = if is_partial { HoldState::Held } else { HoldState::Captured(rest.timestamp) };
    assert_eq!(bill(scene).state, state);
    assert_eq!(gains(scene), [-10, -90, 100]);
}

fn kinds() -> [Capture; 3] {
    [Capture::Unnamed, Capture::Final(id("rest")), Capture::Partial(id("rest"))]
}

#[test]
fn the_rest_can_be_captured_once_the_payers_leg_is_used_up() {
    for which in kinds() {
        let mut scene = split_bill();
        parcel(&mut scene, "first", CARD, 10);
        capture_the_rest(&mut scene, which, &[(WALLET, -90), (SHOP, 90)]);
    }
}

#[test]
fn a_capture_need_not_debit_the_payer_and_the_rest_allows_for_it() {
    let mut scene = split_bill();
    parcel(&mut scene, "first", WALLET, 40);
    capture_the_rest(&mut scene, Capture::Unnamed, &[(CARD, -10), (WALLET, -50), (SHOP, 60)]);
}

#[test]
fn the_rest_can_be_captured_when_nothing_is_left() {
    for which in kinds() {
        let mut scene = split_bill();
        capture_the_rest(
            &mut scene,
            Capture::Partial(id("all")),
            &[(CARD, -10), (WALLET, -90), (SHOP, 100)],
        );
        capture_the_rest(&mut scene, which, &[]);
    }
}

#[test]
fn a_frozen_account_that_has_nothing_left_in_the_hold_does_not_stop_the_rest() {
    let mut scene = split_bill();
    parcel(&mut scene, "first", CARD, 10);
    scene.ask(async |client| client.raw.change_account(PAYER, &id("lost"), Change::Freeze).await);
    capture_the_rest(&mut scene, Capture::Unnamed, &[(WALLET, -90), (SHOP, 90)]);
}

/// Counts the records that it is answered with.
struct Counting(SimClient, Rc<Cell<usize>>);

impl Cluster for Counting {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        let response = self.0.call(request, via).await;
        self.1
            .update(|count| count + usize::from(matches!(response, Ok(Response::Record(Some(_))))));
        response
    }
}

/// Each of those records repeats the hold.
#[test]
fn a_late_capture_is_explained_and_refused_as_an_original_without_loading_all_the_others() {
    let mut scene = split_bill();
    (0..8).for_each(|number| parcel(&mut scene, &number.to_string(), CARD, 1));
    capture(&mut scene, Capture::Final(id("last")), Portion::Whole);
    capture(&mut scene, Capture::Final(id("late")), Portion::Whole);

    let records = Rc::new(Cell::new(0));
    let client = Client::over(Counting(scene.client.runtime().clone(), records.clone()));
    scene.run_for(ms(100));
    scene.finish(async move {
        let refund = Transfer::new(id("refund"), legs(&[(SHOP, -1), (CARD, 1)])).unwrap();
        let reversal = client.reversal(refund, &TransferKey { payer: PAYER, id: id("late") }).await;
        assert!(matches!(reversal, Err(Error::Invalid(_))), "{reversal:?}");
        assert_eq!(records.take(), 1);

        let (_, receipt) = client.find_transfer(PAYER, &id("late")).await.unwrap().unwrap();
        assert!(matches!(receipt.status, Status::Declined { reason: Reason::HoldCaptured, .. }));
        assert_eq!(records.take(), 2);
    });
}
