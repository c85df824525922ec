//! Floods, at the real limits of admission control. They must end in certain answers, and leave
//! other accounts alone. See `journal/admission.md`.

use std::time::Duration;

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, Error, Leg, NewAccount, Receipt, Status, Transfer, TransferId};
use tally_sim::{BANK, Layout, Scene, World, ms};
use tally_types::NodeId;

const ALICE: u64 = 1000;
const BOB: u64 = 2000;
const CAROL: u64 = 3000;
/// How many accounts follow each of those three in its range. They start with 10.
const NEIGHBOURS: u64 = 20;

type Sent = Vec<RemoteHandle<Result<Receipt, Error>>>;

fn scene() -> Scene {
    scene_of(&Layout::plain(5))
}

fn scene_of(layout: &Layout) -> Scene {
    let mut scene = Scene::new(layout, &[(ALICE, 2), (BOB, 3), (CAROL, 4)]);
    for account in [ALICE, BOB, CAROL].into_iter().flat_map(|it| it + 1..=it + NEIGHBOURS) {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
        scene.pay(BANK.0, account, 10).result.unwrap();
    }
    scene
}

/// Sends `count` transfers, a hundred each millisecond.
fn flood(scene: &mut Scene, count: u64, legs: impl Fn(u64) -> Vec<(u64, i64)>) -> Sent {
    let mut sent = Vec::new();
    for number in 0..count {
        sent.push(send(scene, number, legs(number)));
        if number % 100 == 99 {
            scene.run_for(ms(1));
        }
    }
    sent
}

fn send(scene: &Scene, number: u64, legs: Vec<(u64, i64)>) -> RemoteHandle<Result<Receipt, Error>> {
    let legs = legs.into_iter().map(|(id, amount)| Leg::new(AccountId(id), amount));
    let transfer = Transfer::new(TransferId::new(&format!("f{number}")).unwrap(), legs).unwrap();
    let client = scene.client.clone();
    scene.client.runtime().spawn(async move { client.transfer(&transfer).await })
}

/// Checks that no outcome is unknown, and returns how many committed and how many were refused.
fn certain_answers(scene: &mut Scene, sent: Sent) -> (i64, usize) {
    let results = scene.finish(join_all(sent));
    let count = |error| results.iter().filter(|it| it.as_ref().err() == Some(&error)).count();
    assert_eq!(count(Error::OutcomeUnknown), 0);
    let committed = results.iter().flatten().filter(|it| it.status == Status::Committed).count();
    (committed as i64, count(Error::Overloaded))
}

fn set_sync_time(scene: &mut Scene, time: Duration) {
    scene.nodes().into_iter().for_each(|node| scene.machine(node).disk_latency.log = time);
}

#[test]
fn a_flood_on_slow_disks_is_refused_and_what_is_refused_never_takes_effect() {
    let mut scene = scene();
    set_sync_time(&mut scene, ms(300));
    let sent = flood(&mut scene, 30_000, |_| vec![(ALICE, -1), (BOB, 1)]);
    let (committed, refused) = certain_answers(&mut scene, sent);
    assert!(committed > 2000 && refused > 10_000, "{committed} committed, {refused} refused");
    set_sync_time(&mut scene, ms(1));
    assert_eq!(scene.balance(BOB), Scene::FUNDS + committed);
    scene.verify();
}

/// The client's relay is node 2, which is Alice's leaseholder and not Bob's.
#[test]
fn a_flood_that_comes_through_a_relay_waits_at_its_accounts_bulkhead() {
    for (payer, leaseholder) in [(ALICE, NodeId(2)), (BOB, NodeId(3))] {
        let mut scene = scene_of(&Layout { relays: true, ..Layout::plain(5) });
        scene.run_for(ms(1500));
        set_sync_time(&mut scene, ms(100));
        let sent = flood(&mut scene, 4000, |_| vec![(payer, -1), (CAROL, 1)]);
        scene.run_for(ms(5));
        assert_eq!(scene.status(leaseholder).unwrap().waiting, 4000 - 2048);
        assert_eq!(certain_answers(&mut scene, sent), (4000, 0));
        set_sync_time(&mut scene, ms(1));
        scene.verify();
    }
}

#[test]
fn a_flood_on_scarce_accounts_gets_certain_answers() {
    for sync_time in [ms(1), ms(200)] {
        let mut scene = scene();
        set_sync_time(&mut scene, sync_time);
        let sent = flood(&mut scene, 20_000, |number| {
            let [a, b, c] = [ALICE, BOB, CAROL].map(|it| it + 1 + number * (it / 1000) / 7 % 4);
            match number % 4 {
                0 => vec![(a, -3), (b, 3)],
                1 => vec![(b, -4), (c, 4)],
                2 => vec![(c, -5), (a, 5)],
                _ => vec![(a, -1), (c, -1), (b, 2)],
            }
        });
        assert!(certain_answers(&mut scene, sent).0 > 0);
        set_sync_time(&mut scene, ms(1));
        scene.verify();
    }
}

/// Bob can pay only with Carol's gift, which is in doubt while her node is paused.
#[test]
fn a_flood_on_a_stuck_account_does_not_hold_up_its_neighbours() {
    let mut scene = scene();
    scene.begin_paying(CAROL, BOB, 500).forget();
    scene.run_for(ms(3));
    scene.pause(NodeId(4));
    let all = Scene::FUNDS + 500;
    let sent = flood(&mut scene, 10_000, |number| match number % 2 {
        0 => vec![(BOB, -all), (ALICE, all)],
        _ => vec![(ALICE, -1), (BOB, -all), (BANK.0, all + 1)],
    });
    assert!(scene.status(NodeId(3)).unwrap().waiting > 2000);
    for (payer, payee) in [(BOB + 1, ALICE + 1), (ALICE + 2, BOB + 2)] {
        let paid = scene.pay(payer, payee, 1);
        assert!(paid.result.is_ok() && paid.took < ms(20), "{paid:?}");
    }
    scene.resume(NodeId(4));
    certain_answers(&mut scene, sent);
    scene.verify();
}

/// Each change keeps a range without a leaseholder for several syncs, and the calls that waited for
/// it then have little time left.
#[test]
fn a_flood_on_slow_disks_gets_certain_answers_while_ranges_split_and_leases_move() {
    let mut scene = scene();
    set_sync_time(&mut scene, ms(300));
    for (account, node) in [(ALICE, 5), (BOB, 1), (CAROL, 2)] {
        let (client, range) = (scene.client.clone(), scene.range_of(account));
        scene.client.runtime().detach(async move {
            client.runtime().sleep(ms(account / 10)).await;
            let _ = client.raw.split(AccountId(account + 10)).await;
            let _ = client.raw.move_lease(range, NodeId(node)).await;
            client.raw.split(AccountId(account + 5)).await
        });
    }
    let accounts = [ALICE, BOB, CAROL];
    let sent = flood(&mut scene, 50_000, |number| {
        let payee = accounts[(number as usize + 1) % 3] + 1 + number % NEIGHBOURS;
        vec![(accounts[number as usize % 3], -1), (payee, 1)]
    });
    assert!(certain_answers(&mut scene, sent).0 > 0);
    set_sync_time(&mut scene, ms(1));
    scene.verify();
}

/// Disks do not all turn slow at the same instant. The first node to notice must not hand its leases
/// to one that is about to, since each transfer interrupts the range's commits for several syncs.
#[test]
fn no_lease_moves_in_a_flood_when_all_disks_turn_slow() {
    let mut scene = scene();
    let leases = |scene: &Scene| {
        Vec::from_iter(scene.nodes().into_iter().map(|node| scene.status(node).unwrap().leases))
    };
    let before = leases(&scene);
    set_sync_time(&mut scene, ms(400));
    let accounts = [ALICE, BOB, CAROL];
    let sent = flood(&mut scene, 50_000, |number| {
        let [payer, payee] = [0, 1].map(|it| accounts[(number as usize + it) % 3]);
        vec![(payer, -1), (payee + 1 + number % NEIGHBOURS, 1)]
    });
    assert!(certain_answers(&mut scene, sent).0 > 0);
    assert_eq!(leases(&scene), before);
    set_sync_time(&mut scene, ms(1));
    scene.verify();
}

/// Bob's payments all go to a node that has just frozen, so every one is in doubt. His bulkhead would
/// let them through to its successor in seven waves, and there is not time for those.
#[test]
fn commits_that_a_failover_left_in_doubt_do_not_wait_at_the_bulkhead() {
    let mut scene = scene();
    scene.client = scene.client.with_timeout(ms(3000));
    scene.pause(NodeId(3));
    let sent =
        flood(&mut scene, 14_000, |number| vec![(BOB, -1), (ALICE + 1 + number % NEIGHBOURS, 1)]);
    scene.network.cut(&[NodeId(3)], &[NodeId(1), NodeId(2), NodeId(4), NodeId(5)]);
    let range = scene.range_of(BOB);
    let serves =
        |world: &World, node| world.replica(node, range).is_some_and(|it| it.tenure().is_some());
    assert!(scene.run_until(ms(1), ms(1000), |world| {
        [1, 2, 4, 5].map(NodeId).into_iter().any(|it| serves(world, it))
    }));
    set_sync_time(&mut scene, ms(450));
    assert_eq!(certain_answers(&mut scene, sent), (14_000, 0));
    set_sync_time(&mut scene, ms(1));
    scene.network.heal();
    scene.resume(NodeId(3));
    scene.verify();
}

/// Bug 94. About one such failover in four leaves too little of the deadline, so the flood begins at many moments.
#[test]
fn a_retry_settles_each_transfer_that_a_flood_and_a_failover_left_in_doubt() {
    let has_doubt = |round| flood_and_kill_a_leaseholder(ms(37) * round) > 0;
    assert!((0..50).any(has_doubt), "no flood left a transfer in doubt");
}

/// Returns how many transfers had to be sent again.
fn flood_and_kill_a_leaseholder(after: Duration) -> usize {
    let mut scene = scene();
    scene.run_for(after);
    set_sync_time(&mut scene, ms(500));
    let accounts = [ALICE, BOB, CAROL];
    let legs = |number: u64| {
        let [payer, payee] = [0, 1].map(|it| accounts[(number as usize + it) % 3]);
        vec![(payer, -1), (payee + 1 + number % NEIGHBOURS, 1)]
    };
    let sent = flood(&mut scene, 30_000, legs);
    scene.kill(NodeId(3));
    let mut results = scene.finish(join_all(sent));
    set_sync_time(&mut scene, ms(1));
    scene.start(NodeId(3));
    scene.settle();

    let is_in_doubt = |number: &u64| results[*number as usize] == Err(Error::OutcomeUnknown);
    let in_doubt = Vec::from_iter((0..30_000).filter(is_in_doubt));
    for numbers in in_doubt.chunks(100) {
        let sent = Vec::from_iter(numbers.iter().map(|it| send(&scene, *it, legs(*it))));
        for (number, result) in numbers.iter().zip(scene.finish(join_all(sent))) {
            results[*number as usize] = Ok(result.unwrap());
        }
    }
    for (first, payer) in accounts.into_iter().enumerate() {
        let own = results.iter().skip(first).step_by(3).flatten();
        let paid = own.filter(|it| it.status == Status::Committed).count();
        assert_eq!(scene.balance(payer), Scene::FUNDS - paid as i64);
    }
    scene.verify();
    in_doubt.len()
}
