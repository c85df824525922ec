//! The races of adjustments, forced writes and sweeps. All times here are simulated.

use std::time::Duration;

use futures::future::{RemoteHandle, join_all};
use tally_client::{
    AccountId, Capture, CaptureOptions, Change, Error, Hold, Leg, Portion, Reason, Receipt, Status,
    Transfer, TransferId,
};
use tally_sim::{Layout, Scene, ms};
use tally_types::NodeId;
use tally_workload::recorder::{AccountOp, CardOp, PaymentOp};

pub const CARD: u64 = 10;
pub const SHOP: u64 = 20;
pub const OTHER: u64 = 30;
pub const HOUR: Duration = Duration::from_secs(3600);

pub fn three_nodes() -> Scene {
    Scene::new(&Layout::plain(3), &[(CARD, 1), (SHOP, 2), (OTHER, 3)])
}

pub fn id(name: &str) -> TransferId {
    TransferId::new(name).unwrap()
}

pub fn transfer(name: &str, from: u64, to: u64, amount: i64) -> Transfer {
    Transfer::new(id(name), [Leg::new(AccountId(from), -amount), Leg::new(AccountId(to), amount)])
        .unwrap()
}

pub fn begin(scene: &Scene, op: AccountOp) -> RemoteHandle<Receipt> {
    let client = scene.client.clone();
    scene.client.runtime().spawn(async move { client.run_account_op(&op).await.unwrap().unwrap() })
}

pub fn run(scene: &mut Scene, op: AccountOp) -> Receipt {
    let answer = begin(scene, op);
    scene.finish(answer)
}

pub fn sending(transfer: Transfer) -> AccountOp {
    AccountOp::Payment(PaymentOp::Send(transfer.into()))
}

pub fn sweep_of_card() -> AccountOp {
    sending(transfer("sweep", CARD, SHOP, i64::MAX).up_to().unwrap())
}

#[test]
fn a_capture_that_quotes_old_terms_is_judged_by_the_new() {
    let mut scene = three_nodes();
    let hold = Hold::new(transfer("bill", CARD, SHOP, 100), ms(300)).unwrap();
    let (late, excessive) = scene.ask(async move |client| {
        let placed = client.raw.hold(&hold).await?;
        let lower = transfer("lower", CARD, SHOP, 60);
        client
            .raw
            .adjust((AccountId(CARD), &id("bill")), lower.id(), Some(lower.legs()), Some(HOUR))
            .await?;
        client.runtime().sleep(ms(500)).await;
        let excessive =
            client.raw.end_hold(&placed.capture_as(Capture::Unnamed, &Portion::Amount(61))?).await;
        Ok((client.raw.end_hold(&placed.capture(&Portion::Whole)?).await?, excessive))
    });
    assert!(matches!(excessive, Err(Error::Invalid(_))), "{excessive:?}");
    assert_eq!((late.status, scene.balance(SHOP) - Scene::FUNDS), (Status::Committed, 60));
}

#[test]
fn nothing_is_left_after_a_capture_that_exceeded_its_hold() {
    let hold = Hold::new(transfer("bill", CARD, SHOP, 100), HOUR).unwrap();
    let rest = three_nodes().ask(async move |client| {
        let (placed, card, bill) = (client.raw.hold(&hold).await?, AccountId(CARD), &id("bill"));
        client.raw.adjust((card, bill), &id("longer"), None, Some(HOUR)).await?;
        let (tip, over) =
            (Capture::Final(id("tip")), CaptureOptions { over: true, ..Default::default() });
        client.raw.capture_with(card, bill, tip, &Portion::Amount(120), over).await?;
        client.raw.end_hold(&placed.capture(&Portion::Whole)?).await
    });
    assert!(matches!(rest.status, Status::Declined { reason: Reason::HoldCaptured, .. }));
}

/// The allowance's row does not exist until it hears that the hold has committed, which is a round of replication after the client does.
#[test]
fn a_dispute_is_voided_before_its_allowance_has_settled() {
    let mut scene = three_nodes();
    let dispute = scene.ask(async |client| {
        let sale = transfer("sale", SHOP, CARD, 100);
        client.raw.transfer(&sale).await?;
        Ok(Hold::new(transfer("dispute", CARD, SHOP, 100).reversing(&sale)?, HOUR)?)
    });
    [2, 3]
        .into_iter()
        .for_each(|node| scene.network.delay_one_way(NodeId(node), NodeId(1), ms(60)));
    let void = scene.ask(async move |client| {
        client.raw.end_hold(&client.raw.hold(&dispute).await?.void()).await
    });
    assert_eq!(void.status, Status::Committed);
}

/// The shop's row is slow to hear of the payment, and has been read meanwhile. So the payment commits well
/// above the timestamp at which the card's row admitted it.
#[test]
fn a_forced_debit_does_not_take_the_room_of_one_that_is_under_way() {
    let mut scene = three_nodes();
    scene.network.delay_one_way(NodeId(1), NodeId(2), ms(80));
    let payment = scene.begin_paying(CARD, SHOP, Scene::FUNDS);
    scene.run_for(ms(10));
    let forced = begin(&scene, sending(transfer("fee", CARD, OTHER, 7).forced().unwrap()));
    scene.run_for(ms(40));
    scene.balance(SHOP);
    let (paid, forced) = (scene.finish(payment).result.unwrap(), scene.finish(forced));
    assert_eq!([paid.status, forced.status], [Status::Committed; 2]);
    assert!(paid.timestamp < forced.timestamp);
    scene.network.heal();
    scene.verify();
}

#[test]
fn a_sweep_takes_the_money_of_a_hold_that_expires_while_it_commits() {
    let mut scene = three_nodes();
    let hold = Hold::new(transfer("bill", CARD, OTHER, 100), ms(300)).unwrap();
    let expires = run(&mut scene, AccountOp::Hold(hold)).timestamp + ms(300);
    let until_nearly_expired = expires - scene.time() - ms(30);
    scene.run_for(until_nearly_expired);
    scene.network.delay_one_way(NodeId(1), NodeId(2), ms(80));
    let sweep = begin(&scene, sweep_of_card());
    scene.run_for(ms(50));
    scene.balance(SHOP);
    let sweep = scene.finish(sweep);
    assert!(sweep.timestamp > expires);
    assert_eq!(sweep.swept, Some(Scene::FUNDS));
    scene.network.heal();
    scene.verify();
}

#[test]
fn a_sweep_has_one_amount_whenever_its_coordinator_fails() {
    for delay in 0..10 {
        let mut scene = three_nodes();
        let sweep = begin(&scene, sweep_of_card());
        scene.run_for(ms(delay));
        scene.cut_power(NodeId(1));
        let credit = scene.begin_paying(OTHER, CARD, 5);
        let (sweep, _) = (scene.finish(sweep), scene.finish(credit));
        assert_eq!(Some(scene.balance(SHOP) - Scene::FUNDS), sweep.swept);
        assert_eq!(run(&mut scene, sweep_of_card()), sweep);
        scene.start(NodeId(1));
        scene.verify();
    }
}

#[test]
fn two_accounts_that_sweep_to_each_other_both_finish() {
    let mut scene = three_nodes();
    let back = sending(transfer("back", SHOP, CARD, i64::MAX).up_to().unwrap());
    let both = join_all([begin(&scene, sweep_of_card()), begin(&scene, back)]);
    let swept: i64 = scene.finish(both).iter().map(|receipt| receipt.swept.unwrap()).sum();
    assert_eq!(swept, 3 * Scene::FUNDS);
    scene.verify();
}

#[test]
fn a_shop_with_two_thousand_credits_a_second_is_closed_at_the_first_try() {
    let mut scene = three_nodes();
    let client = scene.client.clone();
    let closing = scene.client.runtime().spawn(async move {
        client.runtime().sleep(ms(200)).await;
        client.run_account_op(&CardOp::Close(transfer("end", SHOP, OTHER, 1)).into()).await
    });
    let paid = scene.keep_paying(CARD, SHOP, 1000, Duration::from_micros(500));
    let closed = Status::Declined { account: AccountId(SHOP), reason: Reason::AccountClosed };
    let late = paid.iter().filter(|it| it.result.as_ref().unwrap().status == closed).count() as i64;
    assert!(late > 0, "it waited for the load to end");
    assert_eq!(scene.finish(closing).unwrap().unwrap().swept, Some(Scene::FUNDS + 1000 - late));
    let again = AccountOp::Change(AccountId(SHOP), id("again"), Change::Close);
    assert_eq!(run(&mut scene, again).status, Status::Committed);
    scene.verify();
}
