//! What `tallydb feed --to` rests on: named cursors, and the feed of entries.

use std::time::Duration;

use tally_client::{
    AccountId, Cursor, Listing, Lost, NamedCursor, Timestamp,
    feed::{ALL_ACCOUNTS, AccountEntry},
};
use tally_ledger::named_cursor::{CursorName, SavedCursor, Subscription};
use tally_sim::{Layout, Scene, ms};
use tally_types::NodeId;

const ALICE: u64 = 10;
const BOB: u64 = 20;
/// It serves Bob's range, which is the last, and so has the names too.
const BOBS_NODE: NodeId = NodeId(3);

fn scene() -> Scene {
    Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)])
}

fn name() -> CursorName {
    CursorName::new("receipts", None).unwrap()
}

/// Takes the name as it stands, or creates it at `start`.
fn take(scene: &mut Scene, owner: u64, start: Cursor) -> NamedCursor {
    scene.ask(async move |client| {
        let old = client.raw.named_cursor(&name()).await?.map(|it| it.saved);
        let subscription = Subscription {
            sink: "sink".into(),
            sink_hash: 0,
            has_entries: false,
            accounts: ALL_ACCOUNTS,
        };
        let cursor = old.as_ref().map_or(start, |old| old.cursor);
        let new = SavedCursor { subscription, owner, cursor, extension: None };
        Ok(client.raw.take_cursor(&name(), old.as_ref(), &new).await?.unwrap())
    })
}

#[test]
fn a_save_outlives_its_node_and_no_earlier_owner_saves_again() {
    // The power goes before the save arrives, while it is replicated, and after it is answered.
    for delay in 0..8 {
        let mut scene = scene();
        let history = scene.ask(async |client| client.raw.history().await);
        let at = move |moment| Cursor::new(Listing::Changes, &history, Timestamp(moment));
        let mut first = take(&mut scene, 1, at(10));
        let (before_saving, later) = (first.clone(), at(20));

        let client = scene.client(None);
        let saving = client.runtime().clone().spawn(async move {
            client.raw.save_cursor(&mut first, later).await.map(|outcome| (outcome, first))
        });
        scene.run_for(ms(delay));
        scene.cut_power(BOBS_NODE);
        let (outcome, first) = scene.finish(saving).unwrap();
        assert_eq!((outcome, first.saved.cursor), (Ok(()), later));

        // An owner that has lost the answer to a save still has its name.
        let (mut first, latest) = (before_saving, at(30));
        let first = scene.ask(async move |client| {
            assert_eq!(client.raw.save_cursor(&mut first, latest).await?, Ok(()));
            Ok(first)
        });
        let second = take(&mut scene, 2, at(0));
        assert_eq!(second.saved.cursor, latest);
        scene.start(BOBS_NODE);
        scene.run_for(ms(2000));

        let beyond = at(40);
        scene.ask(async move |client| {
            let (client, mut first) = (&client.raw, first);
            assert_eq!(client.check_cursor(&first).await?, Err(Lost::TakenOver));
            assert_eq!(client.save_cursor(&mut first, beyond).await?, Err(Lost::TakenOver));
            assert_eq!(client.check_cursor(&second).await?, Ok(()));
            let removed = client.remove_cursor(&name()).await?;
            assert_eq!(removed.map(|it| it.saved), Some(second.saved));
            assert_eq!(client.save_cursor(&mut first, beyond).await?, Err(Lost::Removed));
            assert_eq!(client.named_cursors().await?, []);
            Ok(())
        });
        scene.verify();
    }
}

#[test]
fn a_payee_gets_each_entry_once_with_its_transfer_through_failovers() {
    const PAYMENTS: usize = 120;
    let mut scene = scene();
    let opened = scene.pay(ALICE, BOB, 1).result.unwrap().timestamp;
    let (client, bob) = (scene.client(None), AccountId(BOB));
    let reading = client.runtime().clone().spawn(async move {
        let start = Some(tally_client::Start::Since(opened));
        let (mut feed, mut entries) = (client.raw.entry_feed(bob..=bob, start).unwrap(), vec![]);
        while entries.len() < PAYMENTS {
            match feed.next(7, Duration::from_secs(1)).await {
                Ok(page) => entries.extend(page.events),
                Err(error) => assert!(error.is_passing(), "{error}"),
            }
        }
        entries
    });
    for (node, payer, payee) in [(BOBS_NODE, ALICE, BOB), (NodeId(2), BOB, ALICE)] {
        let mut paid = scene.keep_paying(payer, payee, PAYMENTS as u32 / 4, ms(10));
        scene.cut_power(node);
        paid.extend(scene.keep_paying(payer, payee, PAYMENTS as u32 / 4, ms(10)));
        assert!(paid.iter().all(|it| it.result.is_ok()));
        scene.start(node);
        scene.run_for(ms(3000));
    }

    let entries: Vec<AccountEntry> = scene.finish(reading);
    let statement = scene.ask(async move |client| {
        let bounds = (Some(opened), None);
        let page = client.raw.statement_from_oldest(bob, bounds, 1000, None).await?.unwrap();
        client.raw.with_details(bob, page).await
    });
    let wanted = statement.entries.into_iter().map(|it| tally_client::Entry { legs: None, ..it });
    assert_eq!(Vec::from_iter(entries.into_iter().map(|it| it.entry)), Vec::from_iter(wanted));
    scene.verify();
}
