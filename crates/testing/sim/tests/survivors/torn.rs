//! A range goes back, and other ranges keep the rest of its transactions. The books still balance, so
//! only a cross-check of records and rows can tell.

use std::{sync::Arc, time::Duration};

use tally_client::{
    AccountId, AtomicBatch, Capture, Change, Client, Error, Findings, Hold, Leg, NewAccount,
    Portion, Reference, Status, Transfer, TransferId,
};
use tally_ledger::user_keys::Ending;
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_types::{RangeId, Timestamp};

use super::{ALICE, BOB, CAROL, cluster, cluster_of, fall_behind, go_on_without, move_over, split};

/// Her range is the last, and so also has references, allowances, metadata and users' keys.
const DORA: u64 = 1000;
const ERIK: u64 = 1001;

fn id(id: &str) -> TransferId {
    TransferId::new(id).unwrap()
}

fn transfer(name: &str, from: u64, to: u64) -> Transfer {
    Transfer::new(id(name), [Leg::new(AccountId(from), -2), Leg::new(AccountId(to), 2)]).unwrap()
}

fn invoiced(name: &str) -> Transfer {
    transfer(name, ALICE, BOB).with_reference(Reference::new(name).unwrap())
}

fn refund(name: &str) -> Transfer {
    let legs = [Leg::new(AccountId(BOB), -1), Leg::new(AccountId(ALICE), 1)];
    Transfer::new(id(name), legs).unwrap().reversing(&invoiced("paid")).unwrap()
}

#[derive(Clone, Copy, Debug)]
enum Back {
    /// The range with Alice, Bob and Carol.
    Accounts,
    /// The range with Dora and Erik.
    Last,
    /// The same, but its survivors have missed nothing.
    Neither,
}

/// Only the range that is to go back is left on the first cell.
fn two_ranges(back: Back) -> Scene {
    two_ranges_in(cluster(), back)
}

fn two_ranges_in(mut scene: Scene, back: Back) -> Scene {
    let (accounts, last) = (scene.range_of(ALICE), split(&mut scene, DORA));
    scene.ask(async |client| {
        for account in [DORA, ERIK] {
            let account =
                NewAccount { allow_negative: true, ..NewAccount::new(AccountId(account)) };
            client.raw.open_account(account).await?;
        }
        client.raw.transfer(&invoiced("paid")).await?;
        let hold = Hold::new(transfer("held", ALICE, CAROL), Duration::from_secs(3600))?;
        client.raw.hold(&hold).await
    });
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    move_over(&mut scene, if let Back::Accounts = back { last } else { accounts }, 1..=5);
    scene
}

/// Runs `work` while the survivors of one range are down, goes on from them, and cross-checks.
fn findings_after(
    back: Back,
    work: impl AsyncFnOnce(&Client<SimClient>) -> Result<(), Error> + 'static,
) -> Findings {
    let mut scene = two_ranges(back);
    let work = |scene: &mut Scene| scene.ask(async |client| work(&client.raw).await);
    if let Back::Neither = back {
        work(&mut scene);
        fall_behind(&mut scene);
    } else {
        fall_behind(&mut scene);
        work(&mut scene);
    }
    go_on_without(&mut scene, [1, 2, 3]);
    scene.ask(async |client| {
        assert!(client.raw.audit(None).await?.balanced());
        assert!(client.raw.ranges().await?.iter().any(|range| range.was_revived()));
        let findings = client.raw.cross_check(1 << 20).await?;
        assert_eq!(client.raw.cross_check(0).await?, findings, "the windows' lengths matter");
        Ok(findings)
    })
}

/// Whether each torn transaction has kept a record.
fn records(findings: Findings) -> Vec<bool> {
    findings.earliest.iter().map(|torn| torn.has_record).collect()
}

async fn one_of_each(client: &Client<SimClient>) -> Result<(), Error> {
    let alice = AccountId(ALICE);
    client.transfer(&invoiced("rent")).await?;
    client.transfer(&refund("refund")).await?;
    client
        .capture_as(alice, &id("held"), Capture::Partial(id("part")), &Portion::Amount(1))
        .await?;
    client.change_account(alice, &id("note"), Change::Metadata("note".into())).await?;
    Ok(())
}

async fn batch_over_both_ranges(client: &Client<SimClient>) -> Result<(), Error> {
    let batch = AtomicBatch::new(vec![transfer("a", ALICE, BOB), transfer("b", DORA, ERIK)])?;
    client.transfer_atomically(&batch).await.map(drop)
}

async fn transfer_with_a_key(client: &Client<SimClient>) -> Result<(), Error> {
    let transaction = client.begin();
    transaction.put("order", "paid")?;
    transaction.transfer(transfer("order", ALICE, BOB))?;
    client.commit(&transaction.finish(b"order")?.unwrap()).await.map(drop)
}

#[test]
fn records_that_lost_a_reference_an_allowance_or_metadata_are_found() {
    assert_eq!(records(findings_after(Back::Last, one_of_each)), [true; 4]);
}

#[test]
fn rows_that_lost_their_records_are_found() {
    assert_eq!(records(findings_after(Back::Accounts, one_of_each)), [false; 4]);
}

#[test]
fn a_batch_that_lost_a_whole_transfer_is_found() {
    for back in [Back::Accounts, Back::Last] {
        assert_eq!(findings_after(back, batch_over_both_ranges).torn, 1, "{back:?}");
    }
}

#[test]
fn halves_that_cancel_are_found() {
    let findings = findings_after(Back::Last, async |client| {
        client.transfer(&transfer("there", ALICE, DORA)).await?;
        client.transfer(&transfer("back", DORA, ALICE)).await.map(drop)
    });
    assert_eq!(records(findings), [true, false]);
}

#[test]
fn a_users_key_that_lost_its_transfer_is_found() {
    assert_eq!(records(findings_after(Back::Accounts, transfer_with_a_key)), [false]);
}

async fn declined_batch(client: &Client<SimClient>) -> Result<(), Error> {
    let batch = vec![transfer("a", ALICE, BOB), transfer("b", DORA, ERIK + 1)];
    let receipts = client.transfer_atomically(&AtomicBatch::new(batch)?).await?;
    assert!(receipts.iter().all(|it| it.status != Status::Committed));
    Ok(())
}

#[test]
fn a_declined_batch_that_lost_a_record_is_found() {
    for back in [Back::Accounts, Back::Last] {
        assert_eq!(records(findings_after(back, declined_batch)), [true], "{back:?}");
    }
    assert_eq!(findings_after(Back::Neither, declined_batch).torn, 0);
}

#[test]
fn a_transfer_to_an_account_whose_opening_was_lost_is_found() {
    let findings = findings_after(Back::Last, async |client| {
        client.open_account(NewAccount::new(AccountId(ERIK + 1))).await?;
        client.transfer(&transfer("there", ALICE, ERIK + 1)).await?;
        client.transfer(&transfer("back", ERIK + 1, ALICE)).await.map(drop)
    });
    assert_eq!(records(findings), [true, false]);
}

/// What `range verify` finds.
fn verdict(scene: &mut Scene) -> Findings {
    scene.ask(async |client| {
        let ranges = client.raw.ranges().await?;
        let findings = client.raw.cross_check_among(&ranges, 1 << 20).await?;
        assert_eq!(client.raw.cross_check_among(&ranges, 1024).await?, findings);
        Ok(findings)
    })
}

/// Pays Bob, and puts or deletes a key. Returns the timestamp.
fn pay_and_write(
    scene: &mut Scene,
    name: &'static str,
    key: &'static str,
    value: Option<&'static str>,
) -> Timestamp {
    scene.ask(async move |client| {
        let transaction = client.raw.begin();
        value.map_or_else(|| transaction.delete(key), |value| transaction.put(key, value))?;
        transaction.transfer(transfer(name, ALICE, BOB))?;
        match client.raw.commit(&transaction.finish(name.as_bytes())?.unwrap()).await? {
            Ending::Committed(at) => Ok(at),
            ending => panic!("{ending:?}"),
        }
    })
}

/// The last range loses a key of a transfer, and keeps an older one. Returns the transfer's timestamp.
fn lose_a_key(scene: &mut Scene, value: Option<&'static str>) -> Timestamp {
    pay_and_write(scene, "kept", "order", Some("placed"));
    fall_behind(scene);
    let lost = pay_and_write(scene, "lost", "order", value);
    go_on_without(scene, [1, 2, 3]);
    lost
}

fn assert_only_torn(scene: &mut Scene, at: Timestamp) {
    let findings = verdict(scene);
    assert_eq!((findings.torn, findings.doubt), (1, None), "{findings:?}");
    assert_eq!(findings.go_back_to(), Some(at.previous()));
}

#[test]
fn a_transfer_that_lost_its_users_keys_is_found() {
    for value in [Some("paid"), None] {
        let mut scene = two_ranges(Back::Last);
        let lost = lose_a_key(&mut scene, value);
        assert_only_torn(&mut scene, lost);
    }
}

/// Pays Bob on the strength of a key that it does not write.
fn read_and_pay(scene: &mut Scene, name: &'static str) {
    scene.ask(async move |client| {
        let transaction = client.raw.begin();
        transaction.get("price").await?;
        transaction.transfer(transfer(name, ALICE, BOB))?;
        client.raw.commit(&transaction.finish(name.as_bytes())?.unwrap()).await
    });
}

#[test]
fn a_transfer_that_read_a_lost_write_is_in_doubt_and_no_earlier_or_later_one_is() {
    for is_dependent in [false, true] {
        let mut scene = two_ranges(Back::Last);
        read_and_pay(&mut scene, "before");
        scene.run_for(Duration::from_secs(3));
        pay_and_write(&mut scene, "kept", "price", Some("10"));
        fall_behind(&mut scene);
        let lost = scene.ask(async |client| {
            let transaction = client.raw.begin();
            transaction.put("price", "500")?;
            client.raw.commit(&transaction.finish(b"raise")?.unwrap()).await
        });
        if is_dependent {
            read_and_pay(&mut scene, "meanwhile");
        }
        go_on_without(&mut scene, [1, 2, 3]);
        read_and_pay(&mut scene, "after");
        let Ending::Committed(lost) = lost else { panic!("{lost:?}") };
        let way_back = verdict(&mut scene).go_back_to();
        assert_eq!(way_back.map(|moment| moment < lost), is_dependent.then_some(true));
    }
}

#[test]
fn a_lost_key_is_found_after_later_writes_if_the_directory_went_back_too() {
    let mut scene = cluster();
    let accounts = scene.range_of(ALICE);
    split(&mut scene, DORA);
    move_over(&mut scene, accounts, 1..=5);
    let lost = lose_a_key(&mut scene, Some("paid"));
    pay_and_write(&mut scene, "later", "other", Some("paid"));
    assert_only_torn(&mut scene, lost);
}

#[test]
fn a_lost_key_is_found_after_later_writes() {
    let mut scene = two_ranges(Back::Last);
    lose_a_key(&mut scene, Some("paid"));
    pay_and_write(&mut scene, "later", "other", Some("paid"));
    assert!(verdict(&mut scene).go_back_to().is_some(), "the lost key went unnoticed");
}

#[test]
fn a_lost_key_is_found_after_its_range_has_split() {
    let mut scene = two_ranges(Back::Last);
    lose_a_key(&mut scene, Some("paid"));
    split(&mut scene, ERIK);
    assert!(verdict(&mut scene).go_back_to().is_some(), "the lost key went unnoticed");
}

#[test]
fn a_lost_key_is_found_though_another_range_has_a_later_one() {
    let mut scene = two_ranges(Back::Last);
    scene.ask(async |client| client.raw.split_at_key(b"p").await);
    let ranges = scene.ask(async |client| client.raw.ranges().await);
    move_over(&mut scene, ranges.last().unwrap().id, 1..=5);
    fall_behind(&mut scene);
    pay_and_write(&mut scene, "lost", "order", Some("paid"));
    pay_and_write(&mut scene, "kept", "receipt", Some("sent"));
    go_on_without(&mut scene, [1, 2, 3]);
    assert!(verdict(&mut scene).go_back_to().is_some(), "the lost key went unnoticed");
}

#[test]
fn a_lost_key_is_found_though_its_own_range_has_kept_a_later_timestamp() {
    let mut scene = two_ranges(Back::Last);
    fall_behind(&mut scene);
    let lost = pay_and_write(&mut scene, "lost", "order", Some("paid"));
    go_on_without(&mut scene, [1, 2, 3]);
    let findings = scene.ask(async move |client| {
        // As if the survivors' last entry had been stamped just after the one that they missed.
        let mut ranges = client.raw.ranges().await?;
        let ancestry =
            &mut Arc::make_mut(&mut ranges.last_mut().unwrap().status.route.descriptor).ancestry;
        (ancestry.high, ancestry.intact_through) = (lost.next(), Some(lost.next()));
        client.raw.cross_check_among(&ranges, 1 << 20).await
    });
    assert_eq!(findings.go_back_to(), Some(lost.previous()));
}

#[test]
fn one_lost_key_of_two_is_found() {
    let mut scene = two_ranges(Back::Last);
    scene.ask(async |client| client.raw.split_at_key(b"p").await);
    let ranges = scene.ask(async |client| client.raw.ranges().await);
    move_over(&mut scene, ranges.last().unwrap().id, 1..=5);
    fall_behind(&mut scene);
    let ending = scene.ask(async |client| {
        let transaction = client.raw.begin();
        transaction.put("order", "paid")?;
        transaction.put("receipt", "sent")?;
        client.raw.commit(&transaction.finish(b"both")?.unwrap()).await
    });
    let Ending::Committed(lost) = ending else { panic!("{ending:?}") };
    go_on_without(&mut scene, [1, 2, 3]);
    assert_only_torn(&mut scene, lost);
}

#[test]
fn a_deletion_or_an_overwritten_value_that_lost_its_transfer_is_found() {
    for value in [None, Some("paid")] {
        let mut scene = two_ranges(Back::Accounts);
        let lost = lose_a_key(&mut scene, value);
        pay_and_write(&mut scene, "later", "order", Some("sent"));
        assert_only_torn(&mut scene, lost);
    }
}

#[test]
fn a_first_change_that_has_no_row_in_the_action_log_is_found_after_a_split() {
    let mut scene = two_ranges(Back::Last);
    fall_behind(&mut scene);
    // Only a server adds the row, so here it is missing from the start.
    scene.ask(async |client| {
        client.raw.change_account(AccountId(ALICE), &id("fraud"), Change::Freeze).await
    });
    go_on_without(&mut scene, [1, 2, 3]);
    scene.ask(async |client| client.raw.transfer(&transfer("later", DORA, ERIK)).await);
    split(&mut scene, ERIK);
    assert_eq!(records(verdict(&mut scene)), [true]);
}

const RETENTION: Duration = Duration::from_secs(60);

/// The cluster is older than the versions that it keeps, and has just written to two ranges.
/// The bank's range, which goes back too, has long been idle.
fn old_cluster(back: Back) -> Scene {
    let layout = Layout { spares: 5, retention: RETENTION, ..Layout::plain(5) };
    let mut scene = two_ranges_in(cluster_of(&layout, &[]), back);
    pay_and_write(&mut scene, "first", "order", Some("new"));
    pay_and_write(&mut scene, "second", "order", None);
    scene.run_for(2 * RETENTION);
    pay_and_write(&mut scene, "third", "receipt", Some("sent"));
    scene
}

#[test]
fn an_old_cluster_whose_survivors_missed_nothing_passes_after_a_split_and_a_merge() {
    let mut scene = old_cluster(Back::Neither);
    fall_behind(&mut scene);
    go_on_without(&mut scene, [1, 2, 3]);
    pay_and_write(&mut scene, "later", "receipt", None);
    let right = split(&mut scene, ERIK);
    scene.ask(async move |client| client.raw.merge(right).await);
    assert_eq!(verdict(&mut scene).go_back_to(), None);
}

#[test]
fn transactions_are_in_doubt_once_what_was_left_of_them_may_have_been_collected() {
    for back in [Back::Accounts, Back::Last] {
        let mut scene = old_cluster(back);
        let lost = lose_a_key(&mut scene, None);
        assert_only_torn(&mut scene, lost);

        // The revived range's keys pass through a split, a move and a merge with a sound range.
        split(&mut scene, ERIK);
        let revived = if let Back::Accounts = back { ALICE } else { DORA };
        let (revived, right) = (scene.range_of(revived), scene.range_of(DORA));
        move_over(&mut scene, revived, 1..=5);
        scene.ask(async move |client| client.raw.merge(right).await);
        scene.run_for(2 * RETENTION);
        let findings = verdict(&mut scene);
        assert!(
            findings.doubt.is_some_and(|it| it < lost && lost - it < RETENTION),
            "{findings:?}"
        );
    }
}

/// The check has no old versions, and no range that says that it was revived. Nor has it in a cluster
/// that was restored from this one.
#[test]
#[should_panic(expected = "the lost key went unnoticed")]
fn known_issue_157_a_lost_key_is_found_where_no_range_tells_of_the_recovery() {
    let mut scene = old_cluster(Back::Last);
    lose_a_key(&mut scene, Some("paid"));
    scene.run_for(2 * RETENTION);
    let findings = scene.ask(async |client| client.raw.cross_check(1 << 20).await);
    assert!(findings.go_back_to().is_some(), "the lost key went unnoticed");
}

#[test]
fn books_without_users_keys_are_never_in_doubt() {
    let layout = Layout { spares: 5, retention: ms(1000), ..Layout::plain(5) };
    let mut scene = two_ranges_in(cluster_of(&layout, &[]), Back::Neither);
    fall_behind(&mut scene);
    go_on_without(&mut scene, [1, 2, 3]);
    assert_eq!(verdict(&mut scene).go_back_to(), None);
}

#[test]
fn no_key_is_in_doubt_if_the_survivors_missed_nothing() {
    let mut scene = two_ranges(Back::Neither);
    scene.ask(async |client| client.raw.split_at_key(b"p").await);
    pay_and_write(&mut scene, "first", "order", Some("placed"));
    scene.run_for(ms(3000));
    pay_and_write(&mut scene, "second", "receipt", Some("sent"));
    pay_and_write(&mut scene, "third", "receipt", None);
    fall_behind(&mut scene);
    go_on_without(&mut scene, [1, 2, 3]);
    assert_eq!(verdict(&mut scene).go_back_to(), None);

    // Nothing is left of the first two of these.
    pay_and_write(&mut scene, "fourth", "order", None);
    pay_and_write(&mut scene, "fifth", "receipt", Some("sent"));
    pay_and_write(&mut scene, "sixth", "receipt", Some("read"));
    assert_eq!(verdict(&mut scene).go_back_to(), None);
}

#[test]
fn nothing_is_torn_if_the_survivors_missed_nothing() {
    let findings = findings_after(Back::Neither, async |client| {
        let twice = vec![invoiced("first"), refund("half"), refund("rest"), invoiced("last")];
        client.transfer_atomically(&AtomicBatch::new(twice)?).await?;
        one_of_each(client).await?;
        batch_over_both_ranges(client).await?;
        transfer_with_a_key(client).await?;
        client.void(AccountId(ALICE), &id("held")).await.map(drop)
    });
    assert_eq!(findings.earliest, []);
    assert!(findings.checked >= 9, "{findings:?}");
}
