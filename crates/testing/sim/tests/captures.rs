//! Captures of what is left of a hold, and what it costs to look one up. All times here are simulated.

use std::{cell::Cell, rc::Rc, time::Duration};

use tally_client::{
    AccountId, Capture, Change, Client, Cluster, Difference, Error, FoundHold, Hold, HoldEnding,
    HoldState, Leg, Portion, Reason, Receipt, Reference, Status, Transfer, TransferId, TransferKey,
    Via,
};
use tally_ledger::keys;
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_types::testhooks::{Bug, plant};
use tally_types::{Failure, NodeId, Position, RangeId, Request, Reshape, Response, When};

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

#[test]
fn a_capture_of_the_rest_is_no_retry_of_a_capture_that_asked_for_too_much() {
    for which in kinds() {
        let mut scene = split_bill();
        parcel(&mut scene, "first", WALLET, 40);
        let all = Portion::Legs(legs(&[(CARD, -10), (WALLET, -90), (SHOP, 100)]));
        let status = capture(&mut scene, which.clone(), all).status;
        assert!(matches!(status, Status::Declined { reason: Reason::ExceedsHold, .. }));

        let client = scene.client.raw.clone();
        let rest =
            async move { client.capture_as(PAYER, &id("bill"), which, &Portion::Whole).await };
        assert_eq!(scene.finish(rest), Err(Error::IdConflict(Difference::Capture)));
    }
}

#[test]
fn a_capture_of_the_rest_is_the_retry_of_a_declined_capture_only_if_that_named_the_rest() {
    for (which, has_parcel) in kinds().into_iter().zip([true, true, false]) {
        let mut scene = split_bill();
        if has_parcel {
            parcel(&mut scene, "first", CARD, 10);
        }
        scene.ask(async |it| it.raw.change_account(PAYER, &id("lost"), Change::Freeze).await);
        let all = Portion::Legs(legs(&[(CARD, -10), (WALLET, -90), (SHOP, 100)]));
        let first = capture(&mut scene, which.clone(), all);
        assert!(matches!(first.status, Status::Declined { reason: Reason::AccountFrozen, .. }));

        let client = scene.client.raw.clone();
        let rest =
            async move { client.capture_as(PAYER, &id("bill"), which, &Portion::Whole).await };
        let conflict = Err(Error::IdConflict(Difference::Capture));
        assert_eq!(scene.finish(rest), if has_parcel { conflict } else { Ok(first) });
    }
}

#[test]
fn a_capture_of_the_rest_is_no_retry_of_a_capture_that_named_amounts_once_the_hold_was_over() {
    for ends_first in [true, false] {
        let mut scene = split_bill();
        let void = |scene: &mut Scene| scene.ask(async |it| it.raw.void(PAYER, &id("bill")).await);
        if ends_first {
            void(&mut scene);
        }
        scene.ask(async |it| it.raw.change_account(PAYER, &id("lost"), Change::Freeze).await);
        let all = Portion::Legs(legs(&[(CARD, -10), (WALLET, -90), (SHOP, 100)]));
        // Only bug 285 gave this reason once a hold was over, but its records remain.
        plant(ends_first.then_some(Bug::FreezeHidesEnding));
        let first = capture(&mut scene, Capture::Unnamed, all);
        plant(None);
        assert!(matches!(first.status, Status::Declined { reason: Reason::AccountFrozen, .. }));
        void(&mut scene);

        let client = scene.client.raw.clone();
        let rest = async move { client.capture(PAYER, &id("bill"), &Portion::Whole).await };
        let conflict = Err(Error::IdConflict(Difference::Capture));
        assert_eq!(scene.finish(rest), if ends_first { conflict } else { Ok(first) });
    }
}

#[test]
fn a_capture_of_the_rest_that_one_debit_declines_records_the_rest_of_the_others() {
    let cases = [
        (CARD, WALLET, [(CARD, -10), (WALLET, -85), (SHOP, 95)]),
        (WALLET, CARD, [(CARD, -5), (WALLET, -90), (SHOP, 95)]),
    ];
    for (frozen, taken_from, left) in cases {
        for which in [Capture::Final(id("rest")), Capture::Partial(id("rest"))] {
            let (mut scene, account) = (split_bill(), AccountId(frozen));
            parcel(&mut scene, "first", taken_from, 5);
            scene.ask(async move |it| {
                it.raw.change_account(account, &id("lost"), Change::Freeze).await
            });
            let rest = capture(&mut scene, which, Portion::Whole);
            assert_eq!(rest.status, Status::Declined { account, reason: Reason::AccountFrozen });
            let found = scene.ask(async |it| it.raw.find_transfer(PAYER, &id("rest")).await);
            let (recorded, receipt) = found.unwrap();
            assert_eq!((recorded.legs(), receipt), (&legs(&left)[..], rest));
        }
    }
}

/// Once it has seen a conflict, it turns away either the writes or the reads.
struct FailingAfterConflict {
    client: SimClient,
    fails_writes: bool,
    /// Whether the conflict comes as from a router that has lost another copy.
    has_lost_copy: bool,
    has_conflicted: Cell<bool>,
}

impl Cluster for FailingAfterConflict {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        if self.has_conflicted.get() && request.may_write() == self.fails_writes {
            return Err(Failure::Unavailable);
        }
        let response = self.client.call(request, via).await;
        self.has_conflicted.update(|it| it || matches!(response, Ok(Response::Conflict)));
        match response {
            Ok(Response::Conflict) if self.has_lost_copy => {
                Ok(Response::Stopped { at: None, has_lost_copy: true })
            }
            response => response,
        }
    }
}

#[test]
fn a_conflict_alone_leaves_a_capture_of_the_rest_in_no_doubt() {
    for fails_writes in [false, true] {
        let mut scene = split_bill();
        parcel(&mut scene, "first", CARD, 5);
        let placed = bill(&mut scene).placed;
        let rest = placed.capture_as(Capture::Final(id("rest")), &Portion::Whole).unwrap();
        let client = scene.client.runtime().clone();
        let failing = FailingAfterConflict {
            client,
            fails_writes,
            has_lost_copy: false,
            has_conflicted: Cell::new(false),
        };
        let answer = scene.finish(async move { Client::over(failing).end_hold(&rest).await });
        assert_eq!(answer, Err(Error::Unavailable));
    }
}

/// The conflict answers one copy. Another, which went unanswered, is still on its way.
#[test]
fn a_capture_of_the_rest_that_fails_after_a_conflict_is_in_doubt() {
    for fails_writes in [false, true] {
        let mut scene = split_bill();
        parcel(&mut scene, "first", CARD, 5);
        let placed = bill(&mut scene).placed;
        let rest = placed.capture_as(Capture::Final(id("rest")), &Portion::Whole).unwrap();
        let (client, late_copy) = (scene.client.runtime().clone(), rest.request());
        let failing = FailingAfterConflict {
            client,
            fails_writes,
            has_lost_copy: true,
            has_conflicted: Cell::new(false),
        };
        let answer = scene.finish(async move { Client::over(failing).end_hold(&rest).await });

        let found = scene.ask(async move |client| {
            client.raw.end_hold(&placed.void()).await?;
            client.runtime().call(late_copy, Via::Route).await?;
            client.raw.find_transfer(PAYER, &id("rest")).await
        });
        assert!(found.is_some(), "the late copy gives the id an outcome");
        assert_eq!(answer, Err(Error::OutcomeUnknown));
    }
}

/// The payer's ids before "b" get a range of their own, which node 2 leads, as it does the shop's.
fn with_early_ids_apart() -> Scene {
    let mut scene = Scene::new(&Layout::plain(3), &[(CARD, 2), (SHOP, 2)]);
    let change = Box::new(Reshape::Split { id: RangeId(1 << 30), pinned: true });
    let position = Position::of(keys::transfer(PAYER, &id("b")));
    let (runtime, split) = (scene.client.runtime().clone(), Request::Reshape { position, change });
    scene.finish(async move { runtime.call(split, Via::RouteWithRetries).await }).unwrap();
    scene.settle();
    scene
}

fn small_hold(name: &str, lasts: Duration) -> Hold {
    let held = Transfer::new(id(name), legs(&[(CARD, -10), (SHOP, 10)])).unwrap();
    Hold::new(held.with_reference(Reference::new("order").unwrap()), lasts).unwrap()
}

/// The shop's fast clock refuses a capture, whose prepare has not reached the payer's row. A void
/// then comes in time by the payer's clock.
#[test]
fn a_capture_that_was_told_its_hold_had_expired_is_told_so_for_good() {
    let (mut scene, fast, payers) = (with_early_ids_apart(), NodeId(2), NodeId(3));
    scene.run_for(ms(3000));
    let payers_range = scene.range_of(CARD);
    scene.ask(async move |client| client.raw.move_lease(payers_range, payers).await);
    scene.settle();
    let hold = small_hold("bill", ms(1000));
    let placed = scene.ask(async move |client| client.raw.hold(&hold).await);
    let late = placed.capture_as(Capture::Final(id("a")), &Portion::Amount(5)).unwrap();
    let end = |scene: &mut Scene, ending: HoldEnding| {
        scene.ask(async move |client| client.raw.end_hold(&ending).await)
    };

    let until_nearly_expired = placed.expires() - scene.time() - ms(150);
    scene.run_for(until_nearly_expired);
    scene.falsify_clock(fast, 160_000_000);
    scene.network.delay_one_way(fast, payers, ms(120));
    let first = end(&mut scene, late.clone());
    assert!(matches!(first.status, Status::Declined { reason: Reason::HoldExpired, .. }));
    end(&mut scene, placed.void());

    scene.network.heal();
    scene.heal_clocks();
    scene.settle();
    assert_eq!(end(&mut scene, late), first);
}

/// These clocks are honest. A hold whose reference is taken is declined before its payer's row is asked.
#[test]
fn a_hold_is_never_declined_at_a_moment_at_which_it_was_not_found() {
    for name in ["a", "c"] {
        let mut scene = with_early_ids_apart();
        let rival = small_hold("rival", ms(1));
        scene.ask(async move |client| client.raw.hold(&rival).await);
        let set_epsilon = |scene: &mut Scene, epsilon| {
            scene
                .nodes()
                .into_iter()
                .for_each(|it| scene.machine(it).clock.epsilon = Some(epsilon));
        };
        let find = |scene: &mut Scene, when| {
            scene.ask(async move |client| client.raw.find_hold(PAYER, &id(name), when).await)
        };

        set_epsilon(&mut scene, ms(200));
        scene.run_for(ms(1000));
        let before = find(&mut scene, When::Now);
        set_epsilon(&mut scene, ms(1));
        let placed = scene.ask(async move |client| client.raw.hold(&small_hold(name, ms(1))).await);
        assert_ne!(placed.receipt.status, Status::Committed);
        assert_eq!(find(&mut scene, When::At(before.timestamp)), before);
    }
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
