//! The declines of captures and voids.

use tally_client::{
    AccountId, Capture, CaptureOptions, Change, Error, Hold, Placed, Portion, Reason, Status,
};
use tally_sim::{RecordingClient, Scene, ms};
use tally_types::{
    NodeId, When,
    testhooks::{Bug, plant},
};

use super::{freeze, reason};
use crate::cards::{CARD, HOUR, SHOP, id, three_nodes, transfer};

const PAYER: AccountId = AccountId(CARD);

async fn place(client: &RecordingClient, millis: u64) -> Result<Placed, Error> {
    client.raw.hold(&Hold::new(transfer("bill", CARD, SHOP, 100), ms(millis))?).await
}

/// Bug 241. The extension is stamped before the expiry, and is still undecided when the ending arrives after it.
#[test]
fn an_ending_that_waits_for_an_extension_is_judged_by_the_new_expiry() {
    for capture in [None, Some(Capture::Unnamed), Some(Capture::Partial(id("parcel")))] {
        let mut scene = three_nodes();
        let placed = scene.ask(async |client| place(&client, 300).await);
        let until_nearly_expired = placed.expires() - scene.time() - ms(40);
        scene.run_for(until_nearly_expired);
        scene.network.delay_one_way(NodeId(1), NodeId(2), ms(80));
        let client = scene.client.clone();
        let extension = scene.client.runtime().spawn(async move {
            client.raw.adjust((PAYER, &id("bill")), &id("longer"), None, Some(HOUR)).await
        });
        scene.run_for(ms(45));
        let ending = match capture {
            None => placed.void(),
            Some(capture) => placed.capture_as(capture, &Portion::Amount(10)).unwrap(),
        };
        let ended = scene.ask(async move |client| client.raw.end_hold(&ending).await);
        assert_eq!(scene.finish(extension).unwrap().receipt.status, Status::Committed);
        assert_eq!(ended.status, Status::Committed);
        assert!(ended.timestamp > placed.expires());
    }
}

/// Bug 264. The planted bug leaves the record that bug 241 left.
#[test]
fn a_void_that_was_falsely_declined_keeps_its_answer_and_an_adjustment_frees_its_hold() {
    three_nodes().ask(async |client| {
        place(&client, 300).await?;
        let bill = &id("bill");
        client.raw.adjust((PAYER, bill), &id("longer"), None, Some(HOUR)).await?;
        client.runtime().sleep(ms(400)).await;
        plant(Some(Bug::StaleReadsPass));
        let first = client.raw.void(PAYER, bill).await?;
        plant(None);
        assert_eq!(reason(first), Some(Reason::HoldExpired));

        client.raw.change_account(PAYER, &id("freeze"), Change::Freeze).await?;
        let nothing = transfer("free", CARD, SHOP, 0);
        client.raw.adjust((PAYER, bill), nothing.id(), Some(nothing.legs()), None).await?;
        let account = client.raw.balance(PAYER, When::Now).await?.value.unwrap();
        assert_eq!(account.available, Scene::FUNDS);

        client.raw.change_account(PAYER, &id("thaw"), Change::Unfreeze).await?;
        assert_eq!(reason(client.raw.capture(PAYER, bill, &Portion::Whole).await?), None);
        assert_eq!(client.raw.void(PAYER, bill).await?, first);
        Ok(())
    });
}

/// Bug 275.
#[test]
fn a_named_capture_above_its_hold_is_declined_for_good() {
    let more = transfer("more", CARD, SHOP, 150);
    for portion in [Portion::Amount(150), Portion::Legs(more.legs().to_vec())] {
        let more = more.clone();
        three_nodes().ask(async move |client| {
            place(&client, 60_000).await?;
            let bill = &id("bill");
            let capture = || client.raw.capture_as(PAYER, bill, Capture::Final(id("c")), &portion);
            let first = capture().await?;
            assert_eq!(reason(first), Some(Reason::ExceedsHold));
            client.raw.adjust((PAYER, bill), more.id(), Some(more.legs()), None).await?;
            assert_eq!(capture().await?, first);
            let unnamed = client.raw.capture(PAYER, bill, &Portion::Amount(151)).await;
            assert_eq!(unnamed.unwrap_err().to_string(), "amount: must be 1 to 150");
            Ok(())
        });
    }
}

/// Bug 284. After a conflict, a capture of the rest names other amounts than its retry does at first.
#[test]
fn a_capture_of_the_rest_gets_one_answer_whether_or_not_it_was_worked_out_again() {
    for (rival, wait) in [(100, 400), (60, 400), (100, 0), (60, 0)] {
        three_nodes().ask(async move |client| {
            let placed = place(&client, 300).await?;
            let part = placed.capture_as(Capture::Partial(id("part")), &Portion::Amount(40))?;
            let earlier = [(part.clone(), client.raw.end_hold(&part).await?)];
            client.runtime().sleep(ms(wait)).await;
            client.raw.end_hold(&placed.capture(&Portion::Amount(rival))?).await?;
            let fresh = placed.capture(&Portion::Whole)?;
            let anew = fresh.after(placed.terms(), &earlier);
            assert_eq!(client.raw.end_hold(&anew).await, client.raw.end_hold(&fresh).await);
            Ok(())
        });
    }
}

/// Bug 285.
#[test]
fn that_a_hold_has_ended_comes_before_a_freeze() {
    for frozen in [CARD, SHOP] {
        let mut scene = three_nodes();
        scene.ask(async |client| client.raw.end_hold(&place(&client, 60_000).await?.void()).await);
        freeze(&mut scene, frozen);
        for (capture, over) in [
            (Capture::Unnamed, false),
            (Capture::Partial(id("part")), false),
            (Capture::Final(id("tip")), true),
        ] {
            let options = CaptureOptions { over, ..Default::default() };
            let late = scene.ask(async move |client| {
                let (bill, portion) = (&id("bill"), &Portion::Amount(10));
                client.raw.capture_with(PAYER, bill, capture, portion, options).await
            });
            assert_eq!(reason(late), Some(Reason::HoldVoided));
        }
    }
}

/// Bug 287.
#[test]
fn a_capture_of_nothing_passes_a_freeze_only_by_force() {
    let mut scene = three_nodes();
    let placed = scene.ask(async |client| place(&client, 60_000).await);
    let capture_rest = |scene: &mut Scene, name, force| {
        let options = CaptureOptions { force, ..Default::default() };
        let rest = placed.terms().capture(Capture::Partial(id(name)), &Portion::Whole, options);
        reason(scene.ask(async move |client| client.raw.end_hold(&rest?).await))
    };
    assert_eq!(capture_rest(&mut scene, "all", false), None);
    freeze(&mut scene, CARD);
    assert_eq!(capture_rest(&mut scene, "nothing", false), Some(Reason::AccountFrozen));
    assert_eq!(capture_rest(&mut scene, "forced", true), None);
    assert_eq!(reason(scene.ask(async |client| client.raw.void(PAYER, &id("bill")).await)), None);
}
