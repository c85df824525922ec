//! Disks that fill refuse new writes, and keep serving.

use tally_client::{AccountId, Change, Error, Leg, NewAccount, Status, Transfer, TransferId};
use tally_sim::{BANK, Layout, Scene, ms};
use tally_types::{NodeId, RangeId};
use tally_workload::recorder::AccountOp;

const ALICE: u64 = 10;
const BOB: u64 = 20;
const ALL: [u16; 5] = [1, 2, 3, 4, 5];

/// Nodes 2 and 3 serve Alice and Bob.
fn scene(layout: &Layout) -> Scene {
    Scene::new(layout, &[(ALICE, 2), (BOB, 3)])
}

/// Fills disks, and lets their leaders hear of it.
fn fill(scene: &mut Scene, nodes: &[u16]) {
    nodes.iter().for_each(|node| scene.fill_disk(NodeId(*node), 90));
    scene.run_for(ms(300));
}

fn make_room_and_verify(mut scene: Scene) {
    scene.nodes().into_iter().for_each(|node| scene.make_room(node));
    scene.run_for(ms(300));
    scene.pay(ALICE, BOB, 1).result.expect("writes resume by themselves");
    scene.verify();
}

#[track_caller]
fn assert_refused(scene: &mut Scene, from: u64, to: u64) {
    assert_eq!(scene.pay(from, to, 1).result, Err(Error::DiskFull));
}

/// Reads for longer than one ceiling lasts, and audits the books.
fn assert_reads_go_on(scene: &mut Scene) {
    for _ in 0..30 {
        assert_eq!(scene.balance(ALICE) + scene.balance(BOB), 2 * Scene::FUNDS);
        scene.run_for(ms(100));
    }
    scene.ask(async |client| client.raw.audit(None).await);
}

fn applied(scene: &Scene, node: u16, range: RangeId) -> u64 {
    scene.replica(NodeId(node), range).unwrap().state().applied.index
}

fn change(scene: &mut Scene, id: &str, change: Change) -> Result<Status, Error> {
    let change = AccountOp::Change(AccountId(BOB), TransferId::new(id).unwrap(), change);
    let client = scene.client.clone();
    Ok(scene.finish(async move { client.run_account_op(&change).await })?.unwrap().status)
}

#[test]
fn full_nodes_shed_their_leases_and_take_no_entries_while_the_others_carry_on() {
    let mut scene = scene(&Layout::plain(5));
    [2, 3].into_iter().for_each(|node| scene.fill_disk(NodeId(node), 90));
    assert!(scene.keep_paying(ALICE, BOB, 100, ms(10)).iter().all(|paid| paid.result.is_ok()));
    let range = scene.range_of(ALICE);
    let before = [2, 3].map(|node| applied(&scene, node, range));
    assert!(scene.keep_paying(ALICE, BOB, 100, ms(10)).iter().all(|paid| paid.result.is_ok()));
    assert_eq!([2, 3].map(|node| applied(&scene, node, range)), before);
    assert_eq!([2, 3].map(|node| scene.status(NodeId(node)).unwrap().leases), [0, 0]);
    // No scan waits for a replica that has stopped.
    for _ in 0..5 {
        let began = scene.time();
        scene.ask(async |client| client.raw.audit(None).await);
        assert!(scene.time() - began < ms(1000));
    }
    make_room_and_verify(scene);
}

#[test]
fn with_all_disks_full_only_new_writes_are_refused() {
    let mut scene = scene(&Layout::plain(5));
    let legs = [Leg::new(AccountId(ALICE), -5), Leg::new(AccountId(BOB), 5)];
    let made = Transfer::new(TransferId::new("made").unwrap(), legs).unwrap();
    let send = |scene: &mut Scene| {
        let made = made.clone();
        scene.ask(async move |client| client.transfer(&made).await)
    };
    let receipt = send(&mut scene);
    fill(&mut scene, &ALL);

    assert_refused(&mut scene, ALICE, BOB);
    assert_reads_go_on(&mut scene);
    assert_eq!(send(&mut scene), receipt);
    let open = |scene: &mut Scene, account| {
        let client = scene.client.raw.clone();
        scene.finish(async move { client.open_account(NewAccount::new(AccountId(account))).await })
    };
    assert!(!open(&mut scene, ALICE).unwrap().created);
    assert_eq!(open(&mut scene, 99), Err(Error::DiskFull));
    assert_eq!(change(&mut scene, "freeze", Change::Freeze), Ok(Status::Committed));
    assert_eq!(change(&mut scene, "thaw", Change::Unfreeze), Ok(Status::Committed));
    assert_eq!(change(&mut scene, "note", Change::Metadata("{}".into())), Err(Error::DiskFull));

    // Orders go on, and no new tenure lets a write through.
    scene.ask(async |client| client.raw.split(AccountId(ALICE + 1)).await);
    assert_refused(&mut scene, ALICE, BOB);
    scene.hand_lease(ALICE, NodeId(4));
    assert_refused(&mut scene, ALICE, BOB);
    make_room_and_verify(scene);
}

#[test]
fn a_refusal_logs_nothing() {
    let mut scene = scene(&Layout::plain(5));
    fill(&mut scene, &ALL);
    scene.run_for(ms(3000));
    let range = scene.range_of(ALICE);
    let before = applied(&scene, 2, range);
    let payments = scene.keep_paying(ALICE, BOB, 200, ms(1));
    assert!(payments.iter().all(|paid| paid.result == Err(Error::DiskFull)));
    assert_eq!(applied(&scene, 2, range), before);
    make_room_and_verify(scene);
}

#[test]
fn transfers_under_way_when_all_disks_fill_are_made_or_refused() {
    let mut scene = scene(&Layout { latency: ms(10), ..Layout::plain(5) });
    let mut payments = Vec::new();
    for number in 0..200 {
        payments.push(scene.begin_paying(ALICE, BOB, 1));
        scene.run_for(ms(2));
        if number == 50 {
            ALL.into_iter().for_each(|node| scene.fill_disk(NodeId(node), 90));
        }
    }
    let results = Vec::from_iter(payments.into_iter().map(|it| scene.finish(it).result));
    let made = results.iter().filter(|it| it.is_ok()).count();
    let refused = results.iter().filter(|it| **it == Err(Error::DiskFull)).count();
    assert!(made > 0 && refused > 0 && made + refused == 200, "{results:?}");
    assert_eq!(scene.balance(BOB), Scene::FUNDS + made as i64);
    make_room_and_verify(scene);
}

#[test]
fn reads_outlive_a_leaseholder_and_a_blackout_while_all_disks_are_full() {
    let mut scene = scene(&Layout::plain(5));
    fill(&mut scene, &ALL);
    scene.cut_power(NodeId(2));
    assert_reads_go_on(&mut scene);
    assert_refused(&mut scene, ALICE, BOB);

    ALL.into_iter().for_each(|node| scene.cut_power(NodeId(node)));
    ALL.into_iter().for_each(|node| scene.start(NodeId(node)));
    let is_ready = |world: &mut tally_sim::World| {
        ALL.iter().all(|node| world.status(NodeId(*node)).is_some_and(|status| status.ready))
    };
    assert!(scene.run_until(ms(100), ms(20_000), is_ready));
    assert_reads_go_on(&mut scene);
    assert_refused(&mut scene, ALICE, BOB);
    make_room_and_verify(scene);
}

#[test]
fn excused_nodes_catch_up_when_reads_need_them() {
    let mut scene = scene(&Layout::plain(5));
    fill(&mut scene, &[4, 5]);
    assert!(scene.keep_paying(ALICE, BOB, 400, ms(10)).iter().all(|paid| paid.result.is_ok()));
    scene.kill(NodeId(2));
    assert_reads_go_on(&mut scene);
    assert_refused(&mut scene, ALICE, BOB);
    scene.start(NodeId(2));
    scene.run_for(ms(3000));
    scene.pay(ALICE, BOB, 1).result.expect("three nodes have room again");
    make_room_and_verify(scene);
}

#[test]
fn the_last_of_the_reserves_is_kept_for_reads() {
    let mut scene = scene(&Layout::plain(5));
    ALL.into_iter().for_each(|node| scene.fill_disk(NodeId(node), 10));
    assert_reads_go_on(&mut scene);
    assert_eq!(change(&mut scene, "freeze", Change::Freeze), Err(Error::DiskFull));
    make_room_and_verify(scene);
}

#[test]
fn a_majority_with_room_must_span_two_regions() {
    let mut scene = scene(&Layout::plain(5).in_regions(&[&[1, 2, 3], &[4], &[5]]));
    fill(&mut scene, &[4, 5]);
    assert_refused(&mut scene, ALICE, BOB);
    assert_reads_go_on(&mut scene);
    make_room_and_verify(scene);
}

#[test]
fn a_range_that_moves_to_nodes_with_room_takes_writes_and_the_rest_do_not() {
    let mut scene = scene(&Layout { spares: 3, ..Layout::plain(3) });
    fill(&mut scene, &[1, 2, 3]);
    let range = scene.range_of(ALICE);
    // Node 2 leads, and has only full nodes to pass its lease to.
    for (from, to) in [(2, 5), (1, 4)] {
        scene.ask(async move |it| it.raw.move_replica(range, NodeId(from), NodeId(to)).await);
    }
    scene.run_for(ms(300));
    let other = AccountId(ALICE + 1);
    scene.ask(async move |client| client.open(NewAccount::new(other)).await);
    scene.pay(ALICE, other.0, 1).result.unwrap();
    for (from, to) in [(ALICE, BOB), (BOB, ALICE), (ALICE, BANK.0)] {
        assert_refused(&mut scene, from, to);
    }
    make_room_and_verify(scene);
}
