//! Races of general transactions, one at a time.

use std::{cell::Cell, rc::Rc};

use futures::future::{join, join_all, try_join_all};
use tally_client::{
    AccountId, Client, Cluster, Commit, Ending, Error, KeyRange, Leg, Runtime, Transaction,
    Transfer, TransferId, Unfinished, Via,
};
use tally_node::Limits;
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_types::{DataRequest, Failure, NodeId, RangeId, ScanKind, Timestamp, When};
use tally_workload::transactions::{Environment, Workload};

type Txn = Transaction<SimClient>;

const ALICE: u64 = 2;
const BOB: u64 = 3;

/// Alice is at node 2. Bob and the keys below "m" are at node 3, and the other keys at node 1.
fn scene_with(layout: Layout) -> Scene {
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3)]);
    scene.ask(async |client| client.raw.split_at_key(b"m").await);
    let range = range_of(&mut scene, "m");
    scene.ask(async move |client| client.raw.move_lease(range, NodeId(1)).await);
    scene
}

fn scene() -> Scene {
    scene_with(Layout::plain(3))
}

fn range_of(scene: &mut Scene, key: &str) -> RangeId {
    let key = tally_ledger::user_keys::keys::row(key.as_bytes()).unwrap();
    let ranges = scene.ask(async |client| client.raw.ranges().await);
    ranges.iter().find(|range| range.span().contains_key(&key)).unwrap().id
}

/// Does a transaction's reads and writes, and stops short of committing.
fn build_commit(
    scene: &mut Scene,
    body: impl AsyncFnOnce(&Txn) -> Result<(), Error> + 'static,
) -> Commit {
    scene.ask(async |client| {
        let txn = client.raw.begin();
        body(&txn).await?;
        Ok(txn.finish(&client.runtime().random().to_be_bytes())?.unwrap())
    })
}

fn commit(scene: &mut Scene, commit: &Commit) -> Ending {
    let commit = commit.clone();
    scene.ask(async move |client| client.raw.commit(&commit).await)
}

fn write(scene: &mut Scene, key: &'static str, value: Option<&'static str>) -> Timestamp {
    let write =
        build_commit(scene, async move |txn| value.map_or(txn.delete(key), |it| txn.put(key, it)));
    let Ending::Committed(at) = commit(scene, &write) else { panic!("a blind write commits") };
    at
}

fn get(scene: &mut Scene, key: &'static str) -> Option<String> {
    let read = scene.ask(async |client| client.raw.get(key.as_bytes(), When::Now).await);
    read.value.map(|value| String::from_utf8(value).unwrap())
}

fn payment(id: &str, amount: i64) -> Transfer {
    let legs = [Leg::new(AccountId(ALICE), -amount), Leg::new(AccountId(BOB), amount)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

/// Takes a seat, having seen that all of them, in two ranges, are free.
fn take_seat(scene: &mut Scene, seat: &'static str) -> Commit {
    build_commit(scene, async move |txn| {
        assert_eq!(txn.scan(KeyRange::between("k", "p"), 10).await?, []);
        txn.put(seat, "taken")
    })
}

#[test]
fn of_two_that_read_a_key_and_write_it_one_conflicts_for_good() {
    let mut scene = scene();
    let [first, second] = ["first", "second"].map(|name| {
        build_commit(&mut scene, async move |txn| {
            txn.get("a").await.and_then(|_| txn.put("a", name))
        })
    });
    let won = commit(&mut scene, &first);
    assert!(matches!(won, Ending::Committed(_)));
    assert_eq!(commit(&mut scene, &second), Ending::Conflict);

    // The key is as the loser saw it again, but a late copy must not land after a "no".
    write(&mut scene, "a", None);
    assert_eq!(commit(&mut scene, &second), Ending::Conflict);
    assert_eq!(commit(&mut scene, &first), won);
    assert_eq!(get(&mut scene, "a"), None);
}

#[test]
fn a_phantom_is_noticed_whatever_becomes_of_the_range_meanwhile() {
    let changes: [fn(&mut Scene); 4] = [
        |scene| scene.ask(async |client| client.raw.split_at_key(b"n").await),
        |scene| {
            let range = range_of(scene, "m");
            scene.ask(async move |client| client.raw.merge(range).await);
        },
        |scene| {
            let range = range_of(scene, "m");
            scene.ask(async move |client| client.raw.move_lease(range, NodeId(2)).await);
        },
        |scene| scene.kill(NodeId(1)),
    ];
    for change in changes {
        let mut scene = scene();
        let [first, second] = ["o", "l"].map(|seat| take_seat(&mut scene, seat));
        change(&mut scene);
        assert!(matches!(commit(&mut scene, &first), Ending::Committed(_)));
        assert_eq!(commit(&mut scene, &second), Ending::Conflict);
    }
}

#[test]
fn of_two_that_wait_in_each_others_scans_exactly_one_commits() {
    let mut scene = scene();
    let [first, second] = ["o", "l"].map(|seat| take_seat(&mut scene, seat));
    let raw_client = scene.client.raw.clone();
    let (a, b) = scene
        .finish(async move { join(raw_client.commit(&first), raw_client.commit(&second)).await });
    let conflicts = [a, b].into_iter().filter(|ending| ending.clone().unwrap() == Ending::Conflict);
    assert_eq!(conflicts.count(), 1);
}

#[test]
fn a_scan_sees_its_own_writes_and_depends_only_on_what_it_reached() {
    let mut scene = scene();
    ["a", "b", "n", "x"].into_iter().for_each(|key| _ = write(&mut scene, key, Some("old")));
    let first_two = build_commit(&mut scene, async |txn| {
        txn.delete("a")?;
        txn.put("b", "new")?;
        let expected = [("b", "new"), ("n", "old")].map(|(key, value)| (key.into(), value.into()));
        assert_eq!(txn.scan(KeyRange::default(), 2).await?, expected);
        Ok(())
    });
    write(&mut scene, "o", Some("beyond the last key that it got"));
    assert!(matches!(commit(&mut scene, &first_two), Ending::Committed(_)));
}

#[test]
fn a_transfer_and_its_writes_happen_together_and_once() {
    let mut scene = scene();
    let pay = |scene: &mut Scene, id, amount, state: &'static str| {
        let order = build_commit(scene, async move |txn| {
            txn.put("order", state)?;
            txn.transfer(payment(id, amount))
        });
        commit(scene, &order)
    };
    assert!(matches!(pay(&mut scene, "dear", Scene::FUNDS + 1, "paid"), Ending::Declined(_)));
    assert_eq!(get(&mut scene, "order"), None);

    let Ending::Committed(at) = pay(&mut scene, "cheap", 5, "paid") else { panic!() };
    assert_eq!(pay(&mut scene, "cheap", 5, "paid"), Ending::Committed(at));
    assert_eq!(pay(&mut scene, "cheap", 5, "paid twice"), Ending::Duplicate(at));
    let alone = scene.ask(async |client| client.raw.transfer(&payment("cheap", 5)).await);
    assert_eq!(alone.timestamp, at);
    assert_eq!(get(&mut scene, "order").unwrap(), "paid");
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

#[test]
fn a_transfer_is_not_declined_on_the_strength_of_a_stale_read() {
    let mut scene = scene();
    let too_dear = build_commit(&mut scene, async |txn| {
        txn.get("price").await?;
        txn.transfer(payment("order", Scene::FUNDS + 1))
    });
    write(&mut scene, "price", Some("5"));
    assert_eq!(commit(&mut scene, &too_dear), Ending::Conflict);
    scene.ask(async |client| client.raw.transfer(&payment("order", 5)).await);
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

#[test]
fn what_a_declined_transfer_read_stays_unchanged_up_to_its_timestamp() {
    let mut scene = scene();
    let too_dear = build_commit(&mut scene, async |txn| {
        txn.get("price").await?;
        txn.transfer(payment("order", Scene::FUNDS + 1))
    });
    // Alice's node stamps the decline far ahead of what the price's node will stamp next.
    scene.machine(NodeId(2)).clock.epsilon = Some(ms(200));
    let raw_client = scene.client.raw.clone();
    let sent = scene.client.runtime().spawn(async move { raw_client.commit(&too_dear).await });
    scene.run_for(ms(50));
    let changed = write(&mut scene, "price", Some("5"));
    let Ok(Ending::Declined(decline)) = scene.finish(sent) else { panic!() };
    assert!(decline.timestamp < changed);
}

/// Bob is debited too, so the id is claimed under his account, later than Alice's row refuses. Her row is
/// then asked again, and the decline gets a timestamp above the one at which the reads were checked.
#[test]
fn a_decline_that_is_confirmed_above_a_claim_rests_on_no_stale_read() {
    const CAROL: u64 = 4;
    for scans in [true, false] {
        let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 2), (BOB, 3), (CAROL, 1)]);
        let mut declined = 0;
        for step in 0..120 {
            let order = build_commit(&mut scene, async move |txn| {
                match scans {
                    true => drop(txn.scan(KeyRange::prefix("price"), 10).await?),
                    false => drop(txn.get("price").await?),
                }
                let legs = [(ALICE, -Scene::FUNDS - 1), (BOB, -1), (CAROL, Scene::FUNDS + 2)];
                let legs = legs.map(|(account, amount)| Leg::new(AccountId(account), amount));
                let id = TransferId::new(&format!("order-{step}")).unwrap();
                txn.transfer(Transfer::new(id, legs).unwrap())
            });
            let change = build_commit(&mut scene, async |txn| txn.put("price", "5"));
            let send_after = |delay, commit: Commit| {
                let (client, runtime) = (scene.client.raw.clone(), scene.client.runtime().clone());
                scene.client.runtime().spawn(async move {
                    runtime.sleep(delay).await;
                    client.commit(&commit).await
                })
            };
            // A look-up that finds nothing has the claim stamped above it.
            for moment in 0..20 {
                let (client, runtime) = (scene.client.raw.clone(), scene.client.runtime().clone());
                let id = TransferId::new(&format!("order-{step}")).unwrap();
                let look_up = async move {
                    runtime.sleep(ms(moment)).await;
                    client.find_transfer(AccountId(BOB), &id).await
                };
                scene.client.runtime().spawn(look_up).forget();
            }
            let (sent, change) = (send_after(ms(10), order), send_after(ms(step) / 4, change));
            let Ok(Ending::Committed(changed)) = scene.finish(change) else { panic!() };
            match scene.finish(sent).unwrap() {
                Ending::Conflict => {}
                Ending::Declined(decline) => {
                    assert!(decline.timestamp < changed, "scans: {scans}, step {step}");
                    declined += 1;
                }
                other => panic!("{other:?}"),
            }
        }
        assert!((1..120).contains(&declined), "the write must fall on both sides: {declined}");
    }
}

/// All its rows have intents before the scan is checked, so a successor must not go by those.
#[test]
fn a_stale_scan_is_not_committed_by_the_successor_of_its_coordinator() {
    for (moment, is_stale) in (0..16).flat_map(|moment| [(ms(moment), true), (ms(moment), false)]) {
        let mut scene = scene();
        let order = build_commit(&mut scene, async |txn| {
            txn.scan(KeyRange::prefix("order/"), 10).await?;
            txn.put("order/2", "paid")?;
            txn.transfer(payment("order", 5))
        });
        if is_stale {
            write(&mut scene, "order/1", Some("paid"));
        }
        let raw_client = scene.client.raw.clone();
        let sent = scene.client.runtime().spawn(async move { raw_client.commit(&order).await });
        scene.run_for(moment);
        scene.kill(NodeId(2));
        assert_eq!(scene.finish(sent).unwrap() == Ending::Conflict, is_stale);
        assert_eq!(get(&mut scene, "order/2").is_none(), is_stale);
        assert_eq!(scene.balance(BOB) == Scene::FUNDS, is_stale);
    }
}

async fn increment(txn: Txn, runs: &Cell<u32>) -> Result<(), Error> {
    runs.set(runs.get() + 1);
    let count = txn.get("count").await?.map_or(0, |count| count.len());
    txn.put("count", "|".repeat(count + 1))
}

#[test]
fn a_closure_is_not_run_again_while_its_commit_is_in_doubt() {
    // Commit wait outlasts the client's timeout.
    let mut scene = scene_with(Layout { epsilon: ms(100), ..Layout::plain(3) });
    let (raw_client, runs) = (scene.client.with_timeout(ms(50)).raw, Rc::new(Cell::new(0)));
    get(&mut scene, "count");
    let counted = runs.clone();
    let result =
        scene.finish(async move { raw_client.transact(|txn| increment(txn, &counted)).await });
    let Err(Unfinished::InDoubt(sent)) = result else { panic!("{result:?}") };
    assert!(matches!(commit(&mut scene, &sent), Ending::Committed(_)));
    assert_eq!((runs.get(), get(&mut scene, "count").unwrap().len()), (1, 1));
}

/// Each attempt takes a commit wait, so the abandoned copies come faster than attempts end.
#[test]
fn a_conflict_is_told_to_every_copy_that_waits_and_to_no_other_transaction() {
    let mut scene = scene_with(Layout { epsilon: ms(250), ..Layout::plain(3) });
    let book = |scene: &mut Scene, seat: &'static str| {
        scene.ask(async move |client| {
            let txn = client.raw.begin();
            txn.scan(KeyRange::between("k", "p"), 10).await?;
            txn.put(seat, "taken")?;
            Ok(txn.finish(b"booking")?.unwrap())
        })
    };
    let stale = book(&mut scene, "l");
    write(&mut scene, "o", Some("taken"));
    let fresh = book(&mut scene, "n");

    let (impatient, patient) = (scene.client.with_timeout(ms(50)).raw, scene.client.raw.clone());
    let (stale, fresh) = scene.finish(async move {
        for _ in 0..60 {
            let answer = impatient.commit(&stale).await;
            assert!(matches!(answer, Ok(Ending::Conflict) | Err(Error::OutcomeUnknown)));
        }
        let last = patient.commit(&stale).await;
        assert_eq!(last, Ok(Ending::Conflict));
        join(patient.commit(&stale), async {
            patient.cluster().pause(ms(50)).await;
            patient.commit(&fresh).await
        })
        .await
    });
    assert_eq!(stale, Ok(Ending::Conflict));
    assert!(matches!(fresh, Ok(Ending::Committed(_))), "{fresh:?}");
    assert_eq!(get(&mut scene, "l"), None);
}

#[test]
fn everyone_in_a_crowd_on_one_key_gets_through() {
    let mut scene = scene();
    let clients: Vec<Client<SimClient>> = (0..64).map(|_| scene.client(None).raw).collect();
    scene.finish(join_all(clients.into_iter().map(|raw_client| async move {
        for _ in 0..10 {
            let runs = Cell::new(0);
            raw_client.transact(|txn| increment(txn, &runs)).await.unwrap();
        }
    })));
    assert_eq!(get(&mut scene, "count").unwrap().len(), 640);
}

/// Each transaction reads two keys that others want to write, so they keep having to abort and
/// retry (wait-die).
#[test]
fn a_crowd_that_would_deadlock_gets_through() {
    let mut scene = scene();
    scene.ask(async |client| client.raw.split_at_key(b"f").await);
    let keys = ["a", "g", "n"];
    let clients: Vec<Client<SimClient>> = (0..64).map(|_| scene.client(None).raw).collect();
    scene.finish(join_all(clients.into_iter().zip(keys.into_iter().cycle()).map(
        move |(raw_client, own)| async move {
            let copy = async |txn: Txn| {
                let values = try_join_all(keys.map(|key| txn.get(key))).await?;
                txn.put(own, values.len().to_string())
            };
            for _ in 0..5 {
                raw_client.transact(copy).await.unwrap();
            }
        },
    )));
}

/// None of them reads, so none ends in a conflict: each needs every key to itself in turn.
#[test]
fn a_crowd_that_writes_the_same_keys_gets_through() {
    let mut scene = scene();
    scene.ask(async |client| client.raw.split_at_key(b"f").await);
    let clients: Vec<Client<SimClient>> = (0..64).map(|_| scene.client(None).raw).collect();
    scene.finish(join_all(clients.into_iter().map(|raw_client| async move {
        let stamp = async |txn: Txn| ["a", "g", "n"].iter().try_for_each(|key| txn.put(key, ""));
        raw_client.transact(stamp).await.unwrap();
    })));
}

#[test]
fn a_crowd_that_scans_all_that_it_writes_gets_through() {
    let mut scene = scene();
    let clients: Vec<Client<SimClient>> = (0..32).map(|_| scene.client(None).raw).collect();
    let places = scene.finish(join_all(clients.into_iter().zip(b'a'..).map(
        |(raw_client, name)| async move {
            let queue_up = async |txn: Txn| {
                let ahead = txn.scan(KeyRange::default(), usize::MAX).await?.len();
                txn.put([name], "").map(|()| ahead)
            };
            raw_client.transact(queue_up).await.unwrap().value
        },
    )));
    assert!((0..32).all(|place| places.contains(&place)));
}

#[test]
fn below_the_window_every_replica_refuses_and_the_ledger_still_answers() {
    let mut scene = scene_with(Layout { retention: ms(2000), ..Layout::plain(3) });
    let old = write(&mut scene, "a", Some("old"));
    let new = write(&mut scene, "a", Some("new"));
    let ask_each = |scene: &mut Scene, at| {
        let (key, span) = (
            tally_ledger::user_keys::keys::row(b"a").unwrap(),
            Box::new(tally_ledger::user_keys::keys::span()),
        );
        let reads = [
            DataRequest::Read { key, when: When::At(at) }.into(),
            DataRequest::Scan { span, at, kind: ScanKind::Rows(9) }.into(),
        ];
        let (runtime, nodes) = (scene.client.runtime().clone(), scene.nodes());
        scene.finish(async move {
            let each = nodes
                .iter()
                .flat_map(|node| reads.clone().map(|read| runtime.call(read, Via::Node(*node))));
            join_all(each).await
        })
    };
    scene.run_for(ms(1000));
    assert!(ask_each(&mut scene, old).iter().all(Result::is_ok));
    assert!(scene.has_garbage(new));

    scene.run_for(ms(3000));
    assert!(!scene.has_garbage(new));
    for answer in ask_each(&mut scene, old) {
        assert!(matches!(&answer, Err(Failure::Invalid(why)) if why.starts_with("at: is older")));
    }
    assert_eq!(get(&mut scene, "a").unwrap(), "new");
    assert!(scene.ask(async move |client| client.audit(Some(old)).await).balanced());
}

#[test]
fn a_deletion_that_has_left_no_trace_is_still_a_conflict() {
    let mut scene = scene_with(Layout { retention: ms(1000), ..Layout::plain(3) });
    write(&mut scene, "a", Some("here"));
    let got =
        build_commit(&mut scene, async |txn| txn.get("a").await.and_then(|_| txn.put("x", "")));
    let scanned = build_commit(&mut scene, async |txn| {
        txn.scan(KeyRange::prefix("a"), 10).await.and_then(|_| txn.put("x", ""))
    });
    let deleted = write(&mut scene, "a", None);
    scene.run_for(ms(3000));
    assert!(!scene.has_garbage(deleted));
    scene.kill(NodeId(3));
    assert_eq!([&got, &scanned].map(|stale| commit(&mut scene, stale)), [Ending::Conflict; 2]);
}

#[test]
fn replicas_can_be_compared_though_that_takes_longer_than_the_window() {
    let mut scene = scene_with(Layout { retention: ms(50), ..Layout::plain(3) });
    write(&mut scene, "a", Some("here"));
    let comparisons = scene.ask(async |client| client.raw.compare_replicas().await);
    assert!(comparisons.iter().all(|range| range.agree()), "{comparisons:?}");
}

#[test]
fn a_cross_check_outlasts_a_failover_that_is_longer_than_the_window() {
    let mut scene = scene_with(Layout { retention: ms(300), ..Layout::plain(3) });
    write(&mut scene, "a", Some("here"));
    scene.kill(NodeId(3));
    let findings = scene.ask(async |client| client.raw.cross_check(128 << 10).await);
    assert!(findings.earliest.is_empty(), "{findings:?}");
}

/// Node 3 still has Bob's range as it was, when a merge brings it only the start of that span.
#[test]
fn a_replica_that_a_merge_replaces_in_part_leaves_no_data_behind() {
    let layout = Layout { spares: 1, retention: ms(10_000), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 1)]);
    let [alices, bobs] = [ALICE, BOB].map(|account| scene.range_of(account));
    scene.ask(async move |client| client.raw.move_replica(alices, NodeId(3), NodeId(4)).await);
    scene.run_for(ms(3000));
    write(&mut scene, "a", Some("here"));
    let deleted = write(&mut scene, "a", None);
    scene.ask(async move |client| {
        client.raw.merge(bobs).await?;
        client.raw.split(AccountId(BOB + 1)).await?;
        client.raw.merge(alices).await
    });
    scene.run_for(ms(15_000));
    assert!(!scene.has_garbage(deleted));
}

#[test]
fn a_flood_of_large_values_is_shed_while_the_rest_goes_on() {
    let mut scene = scene();
    let raw_client = scene.client.raw.clone();
    let flood = scene.client.runtime().spawn(join_all((0..40u8).map(move |writer| {
        let raw_client = raw_client.clone();
        let fill = move |txn: Txn| async move {
            (0..15).try_for_each(|key| txn.put([b'x', writer, key], [0; 1 << 16]))
        };
        async move { raw_client.transact(fill).await }
    })));
    scene.run_for(ms(2));
    scene.pay(1, ALICE, 5).result.unwrap();
    write(&mut scene, "x", Some("small"));
    let (taken, shed): (Vec<_>, Vec<_>) = scene.finish(flood).into_iter().partition(Result::is_ok);
    assert!((1..=8).contains(&taken.len()));
    assert!(shed.iter().all(|result| matches!(result, Err(Unfinished::Failed(Error::Overloaded)))));
}

#[test]
fn the_workload_closes_even_if_one_scan_of_its_keys_outlasts_the_window() {
    let retention = ms(1000);
    let mut scene = Scene::new(&Layout { latency: ms(10), retention, ..Layout::plain(3) }, &[]);
    for list in 0..60 {
        let key = format!("list/{}/{list:04}", list % 4);
        scene.ask(async move |client| client.raw.split_at_key(key.as_bytes()).await);
    }
    scene.settle();
    let (client, clock) = (scene.client.raw.clone(), scene.client.runtime().clone());
    let now = Box::new(move || clock.time().0);
    let workload =
        Workload::new(Environment { root: String::new(), accounts: 2, nodes: 3, retention, now });
    scene.finish(async move {
        let scan = client.begin().scan(KeyRange::default(), usize::MAX).await;
        assert!(matches!(scan, Err(Error::Invalid(_))), "{scan:?}");
        assert_eq!(workload.close(&client).await, Ok(()));
        assert_eq!(workload.report().problems(), [""; 0]);
    });
}

/// While the clocks are wide, each read of a value that was just written waits for that write.
#[test]
fn large_values_in_commit_wait_are_held_to_a_budget() {
    const VALUE_BYTES: usize = 64 << 10;
    let limits = Limits { commit_wait_bytes: 16 * VALUE_BYTES, ..Limits::default() };
    let mut scene = scene_with(Layout { limits, ..Layout::plain(3) });
    scene.nodes().into_iter().for_each(|node| scene.machine(node).clock.epsilon = Some(ms(250)));
    scene.run_for(ms(2000));
    let write = build_commit(&mut scene, async |txn| txn.put("a", vec![7; VALUE_BYTES]));
    let client = scene.client.clone();
    scene.client.runtime().detach(async move { client.raw.commit(&write).await });
    scene.run_for(ms(100));
    let mut served = || {
        let reads = scene.ask(async |client| {
            Ok(join_all((0..200).map(|_| client.raw.get(b"a", When::Now))).await)
        });
        assert!(reads.iter().all(|it| matches!(it, Ok(_) | Err(Error::Overloaded))));
        reads.into_iter().filter_map(|read| Some(read.ok()?.value?.len())).sum::<usize>()
    };
    assert_eq!(served(), limits.commit_wait_bytes);
    assert_eq!(served(), 200 * VALUE_BYTES, "reads that need not wait are not counted");
}

/// Each page of users' rows waits until its timestamp has passed, and each window of old history reads them all.
#[test]
fn a_cross_check_does_not_wait_for_each_range_of_users_keys_in_turn() {
    const RANGES: u8 = 48;
    let epsilon = ms(30);
    let mut scene = scene_with(Layout { epsilon, retention: ms(1000), ..Layout::plain(3) });
    for key in 0..RANGES {
        scene.ask(async move |client| client.raw.split_at_key(&[b'k', key]).await);
    }
    scene.run_for(ms(5000));
    let start = scene.time();
    let findings = scene.ask(async |client| client.raw.cross_check(1 << 20).await);
    let took = scene.time() - start;
    assert!(findings.earliest.is_empty() && took < epsilon * RANGES.into(), "{took:?}");
}
