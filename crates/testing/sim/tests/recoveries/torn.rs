//! A range goes back, and other ranges keep the rest of its transactions. The books still balance, so
//! only a cross-check of records and rows can tell.

use std::time::Duration;

use futures::future::{join, join_all};
use tally_client::{
    AccountId, AtomicBatch, Capture, Change, Client, Cluster as _, Error, Findings, Hold, Leg,
    NewAccount, Portion, Reference, Salvage, Status, Transfer, TransferId, Verification, Via, When,
};
use tally_ledger::{dates::Correction, keys, user_keys::Ending};
use tally_recovery::Orders;
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_types::{
    Action, DataRequest, Expect, Key, NodeId, Op, RangeId, Timestamp, Value,
    testhooks::{self, Limit, was_reached},
    wire,
};

use super::cells::*;

/// Her range is the last, and so also has references, allowances, metadata and users' keys.
const DORA: u64 = 1000;
const ERIK: u64 = 1001;

fn id(id: &str) -> TransferId {
    TransferId::new(id).unwrap()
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
    let findings = recover(&mut scene);
    scene.ask(async move |client| {
        let client = client.raw.salvaging();
        assert!(client.audit(None).await?.balanced());
        let all = client.cross_check(1 << 20).await?;
        assert_eq!(client.cross_check(0).await?, all, "the windows' lengths matter");
        assert_eq!(all.earliest, findings.earliest, "something before the cut is torn");
        Ok(all)
    })
}

/// Loses three disks, and returns what `recover verify` finds. The cluster must open if that is nothing,
/// and otherwise serve nobody.
fn recover(scene: &mut Scene) -> Findings {
    match lose_three(scene) {
        Verification::Open(_, Some(findings)) => {
            assert_eq!(findings.go_back_to(), None);
            scene.settle();
            findings
        }
        Verification::Shut(_, findings) => {
            assert_eq!(verify_again(scene), findings);
            findings
        }
        other => panic!("{other:?}"),
    }
}

/// What `recover verify` finds in a cluster that must stay shut.
fn verify_again(scene: &mut Scene) -> Findings {
    let Verification::Shut(gap, findings) = scene.verify_recovery() else { panic!("it opened") };
    assert!(findings.go_back_to().is_some_and(|moment| gap.intact_through <= moment));
    let salvage =
        Salvage { cut: gap.intact_through, whole_through: findings.go_back_to().unwrap() };
    let (client, expected) = (scene.client(None).raw, Verification::Shut(gap, findings.clone()));
    scene.finish(async move {
        assert_eq!(
            client.verify_recovery(1024).await.unwrap(),
            expected,
            "the windows' lengths matter"
        );
        assert_eq!(client.salvage(1024).await.unwrap(), Some(salvage));
        assert!(client.transfer(&transfer("later", ALICE, BOB)).await.is_err());
        assert!(client.balances(&[AccountId(ALICE)], When::Now).await.is_err());
        assert!(client.begin().get("order").await.is_err());
    });
    findings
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

/// One range loses its part of a transfer that writes a key, and keeps an older one. Returns the
/// transfer's timestamp.
fn lose_a_key(scene: &mut Scene, value: Option<&'static str>) -> Timestamp {
    pay_and_write(scene, "kept", "order", Some("placed"));
    fall_behind(scene);
    pay_and_write(scene, "lost", "order", value)
}

#[track_caller]
fn assert_only_torn(findings: Findings, at: Timestamp) {
    assert_eq!((findings.torn, findings.doubt), (1, None), "{findings:?}");
    assert_eq!(findings.go_back_to(), Some(at.previous()));
}

#[test]
fn a_transfer_that_lost_its_users_keys_is_found() {
    for value in [Some("paid"), None] {
        let mut scene = two_ranges(Back::Last);
        let lost = lose_a_key(&mut scene, value);
        assert_only_torn(recover(&mut scene), lost);
    }
}

/// Pays Bob on the strength of a key that it does not write.
fn read_and_pay(scene: &mut Scene, name: &'static str) -> Ending {
    scene.ask(async move |client| {
        let transaction = client.raw.begin();
        transaction.get("price").await?;
        transaction.transfer(transfer(name, ALICE, BOB))?;
        client.raw.commit(&transaction.finish(name.as_bytes())?.unwrap()).await
    })
}

#[test]
fn a_transfer_that_read_a_lost_write_is_in_doubt_and_no_earlier_one_is() {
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
        let Ending::Committed(lost) = lost else { panic!("{lost:?}") };
        let doubt = recover(&mut scene).doubt;
        assert_eq!(doubt.map(|moment| moment < lost), is_dependent.then_some(true));
    }
}

#[test]
fn a_lost_key_is_found_if_the_directory_went_back_too() {
    let mut scene = cluster();
    let accounts = scene.range_of(ALICE);
    split(&mut scene, DORA);
    move_over(&mut scene, accounts, 1..=5);
    let lost = lose_a_key(&mut scene, Some("paid"));
    assert_only_torn(recover(&mut scene), lost);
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
    assert!(recover(&mut scene).go_back_to().is_some(), "the lost key went unnoticed");
}

/// A log is not in the order of its timestamps, so its highest says nothing of what it lacks.
#[test]
fn a_lost_key_is_found_though_its_own_range_has_kept_a_later_timestamp() {
    let mut scene = two_ranges(Back::Last);
    scene.run_for(ms(3000));
    let coordinator = scene.leaseholder(ALICE).unwrap();
    scene.hand_lease(DORA, NodeId(1));
    // The client and the coordinator learn where the leases are, so that the slow write takes one attempt.
    scene.ask(async |client| client.raw.transfer(&transfer("early", ALICE, DORA)).await);
    scene.run_for(ms(500));
    scene.network.delay_one_way(coordinator, NodeId(1), ms(30));
    let client = scene.client.raw.clone();
    let slow = scene.client.runtime().spawn(async move {
        let transaction = client.begin();
        transaction.put("order", "paid")?;
        transaction.transfer(transfer("lost", ALICE, BOB))?;
        client.commit(&transaction.finish(b"lost")?.unwrap()).await
    });
    scene.run_for(ms(5));
    let kept = scene.ask(async |client| client.raw.transfer(&transfer("kept", DORA, ERIK)).await);
    nodes(4..=5).for_each(|node| scene.kill(node));
    let Ok(Ending::Committed(lost)) = scene.finish(slow) else { panic!("it did not commit") };
    assert!(lost < kept.timestamp, "the race was not staged");
    assert_only_torn(recover(&mut scene), lost);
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
    assert_only_torn(recover(&mut scene), lost);
}

#[test]
fn a_deletion_or_an_overwritten_value_that_lost_its_transfer_is_found() {
    for value in [None, Some("paid")] {
        let mut scene = two_ranges(Back::Accounts);
        let lost = lose_a_key(&mut scene, value);
        let overwrite = scene.ask(async |client| {
            let transaction = client.raw.begin();
            transaction.put("order", "sent")?;
            client.raw.commit(&transaction.finish(b"later")?.unwrap()).await
        });
        assert!(matches!(overwrite, Ending::Committed(_)));
        assert_only_torn(recover(&mut scene), lost);
    }
}

#[test]
fn a_first_change_that_has_no_row_in_the_action_log_is_found() {
    let mut scene = two_ranges(Back::Last);
    fall_behind(&mut scene);
    // Only a server adds the row, so here it is missing from the start.
    scene.ask(async |client| {
        client.raw.change_account(AccountId(ALICE), &id("fraud"), Change::Freeze).await
    });
    assert_eq!(records(recover(&mut scene)), [true]);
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
fn an_old_cluster_whose_survivors_missed_nothing_opens_however_long_the_outage() {
    let mut scene = old_cluster(Back::Neither);
    fall_behind(&mut scene);
    scene.nodes().into_iter().for_each(|node| scene.kill(node));
    scene.run_for(2 * RETENTION);
    assert_eq!(recover(&mut scene).go_back_to(), None);
    pay_and_write(&mut scene, "later", "receipt", None);
    let right = split(&mut scene, ERIK);
    scene.ask(async move |client| client.raw.merge(right).await);
    scene.run_for(2 * RETENTION);
    assert!(matches!(scene.verify_recovery(), Verification::Open(_, None)));
}

#[test]
fn a_transaction_is_in_doubt_once_a_sound_range_may_have_collected_what_was_left_of_it() {
    let mut scene = old_cluster(Back::Accounts);
    let lost = lose_a_key(&mut scene, None);
    scene.run_for(2 * RETENTION);
    let findings = recover(&mut scene);
    assert!(findings.doubt.is_some_and(|it| it < lost && lost - it < RETENTION), "{findings:?}");
    assert_eq!(findings.go_back_to(), findings.doubt);
}

/// Bug 157: neither time, nor splits, moves and merges, nor a second recovery may hide a lost key.
#[test]
fn a_torn_cluster_never_opens() {
    for back in [Back::Accounts, Back::Last] {
        let mut scene = old_cluster(back);
        let lost = lose_a_key(&mut scene, None);
        assert_only_torn(recover(&mut scene), lost);

        split(&mut scene, ERIK);
        let exposed = scene.range_of(if let Back::Accounts = back { ALICE } else { DORA });
        move_over(&mut scene, exposed, 1..=5);
        let (client, right) = (scene.client.raw.clone(), scene.range_of(DORA));
        assert!(scene.finish(async move { client.merge(right).await }).is_err());
        scene.run_for(2 * RETENTION);
        assert_only_torn(verify_again(&mut scene), lost);

        scene.recover(&[]).unwrap();
        assert_only_torn(verify_again(&mut scene), lost);
    }
}

#[test]
fn books_without_users_keys_are_never_in_doubt() {
    let layout = Layout { spares: 5, retention: ms(1000), ..Layout::plain(5) };
    let mut scene = two_ranges_in(cluster_of(&layout, &[]), Back::Neither);
    fall_behind(&mut scene);
    assert_eq!(recover(&mut scene).go_back_to(), None);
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
    assert_eq!(recover(&mut scene).go_back_to(), None);

    // Nothing is left of the first two of these.
    pay_and_write(&mut scene, "fourth", "order", None);
    pay_and_write(&mut scene, "fifth", "receipt", Some("sent"));
    pay_and_write(&mut scene, "sixth", "receipt", Some("read"));
    fall_behind(&mut scene);
    assert_eq!(recover(&mut scene).go_back_to(), None);
}

/// Bug 193's caution must not refuse a cluster that was quiet before its disks were lost.
#[test]
fn a_reader_that_the_survivors_saw_pass_is_not_in_doubt() {
    let mut scene = two_ranges(Back::Neither);
    pay_and_write(&mut scene, "first", "price", Some("10"));
    read_and_pay(&mut scene, "last");
    fall_behind(&mut scene);
    assert_eq!(recover(&mut scene).go_back_to(), None);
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

#[test]
fn a_shut_cluster_is_whole_up_to_its_first_reader_that_is_in_doubt() {
    let mut scene = two_ranges(Back::Last);
    fall_behind(&mut scene);
    let kept = scene.pay(ALICE, BOB, 1).result.unwrap().timestamp;
    let first = read_and_pay(&mut scene, "first");
    read_and_pay(&mut scene, "second");
    let whole_through = recover(&mut scene).go_back_to().unwrap();
    assert!(kept <= whole_through && first == Ending::Committed(whole_through.next()));
}

/// Starts a recovered cluster whose plan had only this `estimate`, as with logs of format 9.
fn lose_three_after_about(scene: &mut Scene, estimate: Timestamp) {
    let orders = Orders { lost: nodes(1..=3).collect(), ..Orders::default() };
    let mut plan = scene.plan_recovery(&orders).unwrap();
    plan.adoption.gaps[0].intact_through = estimate;
    for range in plan.ranges.iter_mut().filter(|range| range.lost_after.is_some()) {
        (range.lost_after, range.is_estimated) = (Some(estimate), true);
    }
    scene.apply_plan(&plan);
    nodes(1..=10).for_each(|node| scene.start(node));
}

/// A log of format 9 can end well after a commit that it lacks.
#[test]
fn a_transfer_that_was_torn_before_an_estimated_moment_sets_the_cut() {
    let mut scene = two_ranges(Back::Last);
    fall_behind(&mut scene);
    let torn = scene.ask(async |client| client.raw.transfer(&transfer("rent", DORA, BOB)).await);
    scene.run_for(ms(3000));
    lose_three_after_about(&mut scene, torn.timestamp + ms(1000));
    for _ in 0..2 {
        assert_only_torn(verify_again(&mut scene), torn.timestamp);
        scene.recover(&[]).unwrap();
    }
}

#[test]
fn a_correction_of_a_date_does_not_outlive_its_transfer() {
    let mut scene = two_ranges(Back::Accounts);
    let pay_and_correct = |scene: &mut Scene, name: &'static str| {
        scene.ask(async move |client| {
            let timestamp = client.raw.transfer(&transfer(name, ALICE, BOB)).await?.timestamp;
            let (day, cause) =
                ("2020-01-01".parse().unwrap(), keys::transfer(AccountId(ALICE), &id(name)));
            let key =
                Key::concat(&[&[keys::CORRECTION_PREFIX], &BOB.to_be_bytes(), name.as_bytes()]);
            let value = Value::new(&wire::encode(&Correction { timestamp, day, amount: 2, cause }));
            let put = Op { key, expect: Expect::Absent, action: Action::Put { value, minimum: 0 } };
            Ok(client.raw.cluster().call(DataRequest::Write(put.into()).into(), Via::Route).await?)
        })
    };
    pay_and_correct(&mut scene, "kept");
    fall_behind(&mut scene);
    let estimate = scene.time();
    pay_and_correct(&mut scene, "lost");
    lose_three_after_about(&mut scene, estimate);
    let findings = verify_again(&mut scene);
    let torn = Vec::from_iter(findings.earliest.into_iter().map(|it| it.id));
    assert_eq!(torn, [Some(keys::transfer(AccountId(ALICE), &id("lost")))]);
}

/// The payer's range loses the staging records, and so tells the merchant's that those attempts aborted.
#[test]
fn a_credit_that_settled_before_its_record_and_then_lost_its_debit_is_found() {
    testhooks::set_limits(&[(Limit::CellVoters, 0)]);
    let mut scene = two_ranges(Back::Last);
    scene.hand_lease(DORA, NodeId(1));
    fall_behind(&mut scene);
    let client = scene.client.raw.clone();
    let traffic = (0..600).map(move |number| {
        let client = client.clone();
        async move {
            client.cluster().sleep(ms(number)).await;
            let sale = transfer(&format!("sale {number}"), DORA, BOB);
            _ = join(client.transfer(&sale), client.balances(&[AccountId(BOB)], When::Now)).await;
        }
    });
    let traffic = scene.client.runtime().spawn(join_all(traffic));
    scene.run_for(ms(500));
    scene.stall(NodeId(1));
    scene.run_for(ms(100));
    assert!(was_reached("straggler settled before its record"));
    drop(traffic);
    let (_, verification) = scene.recover(&[1, 2, 3]).unwrap();
    let Verification::Shut(_, findings) = verification else { panic!("{verification:?}") };
    assert_eq!(scene.serving(BOB).unwrap().1.state().locks.count(), 0);
    let audit = scene.ask(async |client| client.raw.salvaging().audit(None).await);
    let made_up: i128 = audit.totals.values().sum();
    assert_eq!(made_up, 2 * findings.torn as i128, "each credit that was kept must be found");
    assert_eq!(verify_again(&mut scene), findings);
}
