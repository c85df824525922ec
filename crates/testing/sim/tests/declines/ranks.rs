//! Which of several true reasons is given, and which rows a decline waits for.

use tally_client::{AccountId, Day, Hold, PeriodClosing, Portion, Reason, Reference};
use tally_sim::{BANK, Scene, ms};
use tally_types::NodeId;

use super::{TOO_MUCH, among, blamed, reason};
use crate::cards::{CARD, HOUR, OTHER, SHOP, begin, id, run, sending, three_nodes, transfer};

/// Bug 282. The rival, which fails, turns back the payment's claim, so the next attempt does not begin with the reference.
#[test]
fn a_taken_reference_is_the_reason_whichever_row_is_asked_first() {
    let (mut scene, invoice) = (three_nodes(), Reference::new("invoice").unwrap());
    run(&mut scene, sending(transfer("first", OTHER, BANK.0, 1).with_reference(invoice.clone())));
    for half_ms in 0..24 {
        let name = format!("t{half_ms}");
        run(&mut scene, sending(transfer(&name, OTHER, BANK.0, 1)));
        let payment = among(&name, &[(CARD, -TOO_MUCH), (SHOP, -1), (BANK.0, TOO_MUCH + 1)]);
        let payment = begin(&scene, sending(payment.with_reference(invoice.clone())));
        scene.run_for(ms(half_ms) / 2);
        let rival = among(&name, &[(SHOP, -1), (OTHER, -1), (BANK.0, 2)]);
        scene.ask(async move |client| Ok(client.raw.transfer(&rival).await.unwrap_err()));
        assert_eq!(reason(scene.finish(payment)), Some(Reason::ReferenceTaken));
    }
    scene.verify();
}

/// A sweep begins with its payer. If that refuses, there is no amount for the original to object to.
#[test]
fn a_sweep_that_cannot_be_measured_minds_its_reference_but_not_its_original() {
    let (mut scene, invoice) = (three_nodes(), Reference::new("invoice").unwrap());
    let sale = transfer("sale", SHOP, CARD, 5).with_reference(invoice.clone());
    run(&mut scene, sending(sale.clone()));
    super::freeze(&mut scene, CARD);
    let refund = |name| transfer(name, CARD, SHOP, 9).up_to().unwrap().reversing(&sale).unwrap();
    let again = sending(refund("again").with_reference(invoice));
    assert_eq!(reason(run(&mut scene, again)), Some(Reason::ReferenceTaken));
    assert_eq!(reason(run(&mut scene, sending(refund("other")))), Some(Reason::AccountFrozen));
    scene.verify();
}

/// Bug 283.
#[test]
fn a_batch_with_dates_blames_its_earliest_transfer_at_fault() {
    let mut scene = three_nodes();
    let [older, closed, open] = [9, 5, 2].map(|days| scene.time() - HOUR * 24 * days);
    let closing = PeriodClosing { id: id("p"), through: Day::of(closed) };
    scene.ask(async move |client| client.raw.close_period(&closing).await);
    let dated = |name, date| transfer(name, CARD, SHOP, 1).with_effective_at(date).unwrap();
    let dear = |name| transfer(name, OTHER, SHOP, TOO_MUCH);
    for (batch, expected) in [
        (vec![dated("a0", open), dear("a1"), dated("a2", closed)], Reason::InsufficientFunds),
        (vec![dated("b0", open), dated("b1", closed), dear("b2")], Reason::PeriodClosed),
        (vec![dated("c0", open), dated("c1", closed), dated("c2", older)], Reason::PeriodClosed),
    ] {
        assert_eq!(blamed(&mut scene, batch).0, (1, expected));
    }
}

/// Bug 283.
#[test]
fn a_batch_of_refunds_blames_the_earliest_that_exceeds_its_original() {
    let mut scene = three_nodes();
    let [one, two] = ["one", "two"].map(|name| transfer(name, CARD, SHOP, 10));
    run(&mut scene, sending(one.clone()));
    run(&mut scene, sending(two.clone()));
    let refund = |name, amount, sale| transfer(name, SHOP, CARD, amount).reversing(sale).unwrap();
    let dear = transfer("dear", OTHER, SHOP, TOO_MUCH);
    let batch = vec![dear, refund("a", 6, &one), refund("b", 11, &two), refund("c", 6, &one)];
    assert_eq!(blamed(&mut scene, batch).0, (2, Reason::ExceedsOriginal));
}

/// The shop gets the money for its share only after the last transfer has been refused.
#[test]
fn a_batch_blames_a_later_transfer_only_at_a_timestamp_at_which_the_earlier_fits() {
    let mut scene = three_nodes();
    scene.network.delay_one_way(NodeId(1), NodeId(2), ms(80));
    let client = scene.client.clone();
    let gift = scene.client.runtime().spawn(async move {
        client.runtime().sleep(ms(30)).await;
        client.transfer(&transfer("gift", OTHER, SHOP, 5)).await
    });
    let share = transfer("share", SHOP, BANK.0, Scene::FUNDS + 5);
    let batch =
        vec![transfer("fee", CARD, BANK.0, 1), share, transfer("x", CARD, BANK.0, TOO_MUCH)];
    let (blamed, at) = blamed(&mut scene, batch);
    assert_eq!(blamed, (2, Reason::InsufficientFunds));
    assert!(at > scene.finish(gift).unwrap().timestamp);
}

#[test]
fn a_decline_does_not_wait_for_a_payee_that_has_no_say_in_it() {
    let mut scene = three_nodes();
    let hold = Hold::new(transfer("bill", CARD, SHOP, 100), HOUR).unwrap();
    let placed = scene.ask(async move |client| client.raw.hold(&hold).await);
    scene.ask(async |client| client.raw.void(AccountId(CARD), &id("bill")).await);
    scene.network.delay_one_way(NodeId(1), NodeId(2), ms(150));
    let (start, capture) = (scene.time(), placed.capture(&Portion::Whole).unwrap());
    let late = scene.ask(async move |client| client.raw.end_hold(&capture).await);
    assert_eq!(reason(late), Some(Reason::HoldVoided));
    assert!(scene.time() - start < ms(150));
}
