//! A replica that missed a move offers a snapshot to the node that left, whose disk has been emptied
//! since. The directory hears of the move, and the node reports ready, while that is under way. One
//! volume may then be rolled back, and the old voters must not become a second group.

use tally_client::{AccountId, Cluster, NewAccount, Via};
use tally_ledger::keys;
use tally_range::Replica;
use tally_sim::{BANK, Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId, Request, Reshape, testhooks};

const ALICE: u64 = 10;
/// Her account is in Alice's range, and starts empty.
const CAROL: u64 = 11;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
/// The voters of every range but Alice's.
const OTHERS: [NodeId; 3] = [NodeId(5), NodeId(6), NodeId(7)];

/// Alice's range has moved from node 3 to node 4, and node 3 has been emptied. Node 1 has missed the
/// move, and the directory cannot hear of it. Also returns the disk that node 2 had before the move.
fn unreported_move() -> (Scene, RangeId, Disk) {
    let mut scene = Scene::new(&Layout { spares: 4, ..Layout::plain(3) }, &[(ALICE, 2)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(CAROL))).await);
    let range = scene.range_of(ALICE);
    for other in [RangeId::DIRECTORY, RangeId::FIRST_DATA] {
        for (from, to) in [N1, N2, N3].into_iter().zip(OTHERS) {
            scene.ask(async move |client| client.raw.move_replica(other, from, to).await);
        }
    }
    scene.run_for(ms(3000));
    let old_disk = scene.copy_disk(N2);

    // Node 4 takes the place of node 3. Neither node 1 nor the directory hears of it.
    scene.network.cut(&[N1], &[N2, N3, N4]);
    scene.network.cut(&[N2, N4], &OTHERS);
    let change = Box::new(Reshape::Move { range, from: Some(N3), to: Some(N4) });
    let request = Request::Reshape { position: keys::start_of(AccountId(ALICE)), change };
    scene.ask(async |client| Ok(client.runtime().call(request, Via::Route).await)).unwrap();
    scene.pay(ALICE, CAROL, 5).result.unwrap();

    // Node 1 restarts, so that node 3 is the only voter that it has met and can make an offer to.
    scene.kill(N1);
    scene.swap_disk(N3, Disk::default());
    for node in [N1, N3] {
        scene.machine(node).config.seeds = OTHERS.to_vec();
        scene.start(node);
    }
    scene.network.heal();
    scene.network.cut(&[N2, N4], &[&[N1, N3][..], &OTHERS].concat());
    (scene, range, old_disk)
}

/// The directory can hear of the move once the rescue has reached `step`.
fn assert_old_group_stays_dead(step: &str) {
    let (mut scene, range, old_disk) = unreported_move();
    scene.network.delay_one_way(N1, N3, ms(2800));
    testhooks::take_reached();
    assert!(scene.run_until(ms(1), ms(20_000), |_| testhooks::was_reached(step)));
    assert!(!scene.status(N3).unwrap().ready);
    scene.network.heal();
    scene.network.cut(&[N1], &[N2, N4]);
    assert!(scene.run_until(ms(1), ms(20_000), |world| world.status(N3).unwrap().ready));
    assert_a_rollback_is_harmless(scene, range, old_disk);
}

/// Node 3 has been ready, so node 2 may be rolled back. The old voters are then left to themselves.
fn assert_a_rollback_is_harmless(mut scene: Scene, range: RangeId, old_disk: Disk) {
    scene.network.heal();
    scene.network.cut(&[N1, N2, N3], &[&[N4][..], &OTHERS].concat());
    scene.swap_disk(N2, old_disk);
    scene.start(N2);
    scene.run_for(ms(6000));
    scene.network.delay_one_way(N1, N3, ms(0));
    let has_leader = |world: &mut World| {
        [N1, N2, N3].iter().any(|node| world.replica(*node, range).is_some_and(Replica::leads))
    };
    assert!(!scene.run_until(ms(10), ms(10_000), has_leader), "the old voters elected a leader");
    scene.network.heal();
    scene.verify();
    assert_eq!(scene.balance(CAROL), 5);
}

#[test]
fn a_rescue_that_was_offered_before_a_node_was_ready_raises_no_old_group() {
    assert_old_group_stays_dead("rescue offered");
}

#[test]
fn a_rescue_that_was_accepted_before_a_node_was_ready_raises_no_old_group() {
    assert_old_group_stays_dead("rescue offered to a node with no replica");
}

#[test]
fn a_duplicate_of_a_whole_rescue_raises_no_old_group() {
    let (mut scene, range, old_disk) = unreported_move();
    let (start, delay) = (scene.time(), ms(30_000));
    scene.network.duplicate_one_way(N1, N3, delay);
    assert!(scene.run_until(ms(1), ms(10_000), |world| world.replica(N3, range).is_some()));
    let rescued_after = scene.time() - start;

    // The directory hears of the move, and tells node 3, which drops the replica. Node 1 is not told.
    scene.network.heal();
    scene.network.cut(&[N1], &[&[N2, N3, N4][..], &OTHERS].concat());
    assert!(scene.run_until(ms(1), ms(15_000), |world| world.status(N3).unwrap().ready));
    assert!(scene.replica(N3, range).is_none());

    // The duplicates arrive while the old voters are left to themselves.
    let until_duplicates = start + delay + rescued_after - ms(1000) - scene.time();
    scene.run_for(until_duplicates);
    assert_a_rollback_is_harmless(scene, range, old_disk);
}

/// Node 3 misses a merge and a new split, and a snapshot of the left range takes it past both. The new
/// range's first election needs node 3, so no leaseholder tells the directory of that range.
#[test]
fn a_rescue_replaces_a_replica_that_missed_a_merge() {
    let mut layout = Layout { spares: 4, ..Layout::plain(3) };
    (layout.limits.log_bytes, layout.limits.flush_bytes) = (1, 1);
    let mut scene = Scene::new(&layout, &[(ALICE, 1)]);
    let old = scene.range_of(ALICE);
    for (from, to) in [N1, N2, N3].into_iter().zip(OTHERS) {
        scene.ask(async move |client| client.raw.move_replica(RangeId::DIRECTORY, from, to).await);
    }
    scene.run_for(ms(3000));
    scene.network.cut(&[N3], &[&[N1, N2, N4][..], &OTHERS].concat());
    scene.ask(async move |client| client.raw.merge(old).await);
    scene.keep_paying(BANK.0, ALICE, 50, ms(60));

    let (position, new) = (keys::start_of(AccountId(ALICE)), RangeId(old.0 + 1_000_000));
    let change = Box::new(Reshape::Split { id: new, pinned: true });
    let runtime = scene.client.runtime().clone();
    let split = runtime.clone().spawn(async move {
        runtime.call(Request::Reshape { position, change }, Via::Route).await
    });
    split.forget();
    assert!(scene.run_until(ms(1) / 10, ms(1000), |world| world.replica(N1, new).is_some()));
    scene.kill(N2);
    assert!(scene.replica(N3, old).is_some());

    // Until the left range reports the split, the directory would tell node 3 of the merge.
    scene.network.heal();
    scene.network.cut(&[N3], &OTHERS);
    scene.run_for(ms(5000));
    scene.network.heal();
    scene.run_for(ms(15_000));
    assert!(scene.replica(N3, new).is_some(), "{}", scene.unsettled());
    scene.start(N2);
    scene.verify();
}

/// Node 3 misses a merge and a new split. So does the directory, and the new range needs node 3's vote.
#[test]
fn a_rescue_replaces_a_replica_whose_merge_the_directory_has_missed_too() {
    let mut scene = Scene::new(&Layout { spares: 4, ..Layout::plain(3) }, &[(ALICE, 1)]);
    let (left, old) = (RangeId::FIRST_DATA, scene.range_of(ALICE));
    for (from, to) in [N1, N2, N3].into_iter().zip(OTHERS) {
        scene.ask(async move |client| client.raw.move_replica(RangeId::DIRECTORY, from, to).await);
    }
    scene.ask(async move |client| client.raw.move_lease(left, N1).await);
    scene.run_for(ms(3000));

    scene.network.cut(&[N1, N2, N4], &[&[N3][..], &OTHERS].concat());
    let (start, new) = (keys::start_of(AccountId(ALICE)), RangeId(old.0 + 1_000_000));
    let changes = [
        (start.clone(), Reshape::Merge { range: old, ordered: true }),
        (start.clone(), Reshape::Split { id: new, pinned: true }),
        (start.just_before(), Reshape::Move { range: left, from: Some(N3), to: Some(N4) }),
    ];
    for (position, change) in changes {
        let request = Request::Reshape { position, change: Box::new(change) };
        scene.ask(async |client| Ok(client.runtime().call(request, Via::Route).await)).unwrap();
    }
    scene.kill(N2);
    scene.run_for(ms(5000));
    assert!(scene.replica(N3, old).is_some());
    scene.network.heal();
    scene.run_for(ms(15_000));
    assert!(scene.replica(N3, new).is_some(), "{}", scene.unsettled());
    scene.start(N2);
    scene.verify();
}

/// Nodes 1 and 2 miss the end of a merge, and go on as a majority of the absorbed range. Its leader can
/// learn of its end only from the range that now has its keys, and that needs node 2's vote.
#[test]
fn a_rescue_replaces_an_absorbed_replica_that_still_has_a_leader() {
    let mut scene = Scene::new(&Layout { spares: 4, ..Layout::plain(3) }, &[(ALICE, 1)]);
    let (left, old) = (RangeId::FIRST_DATA, scene.range_of(ALICE));
    for (from, to) in [N1, N2, N3].into_iter().zip(OTHERS) {
        scene.ask(async move |client| client.raw.move_replica(RangeId::DIRECTORY, from, to).await);
    }
    scene.ask(async move |client| client.raw.move_replica(left, N1, N4).await);
    scene.ask(async move |client| client.raw.move_lease(left, N4).await);
    scene.run_for(ms(3000));

    let rest = [&[N3, N4][..], &OTHERS].concat();
    let reshape = |scene: &Scene, position, change| {
        let (runtime, change) = (scene.client.runtime().clone(), Box::new(change));
        async move { runtime.call(Request::Reshape { position, change }, Via::Route).await }
    };
    scene.network.cut(&[N2], &rest);
    let merge = Reshape::Merge { range: old, ordered: true };
    let _merge =
        scene.client.runtime().spawn(reshape(&scene, keys::start_of(AccountId(ALICE)), merge));
    let end = scene.replica(N1, old).unwrap().descriptor().span.end.clone();
    let is_merged =
        |world: &mut World| world.replica(N4, left).unwrap().descriptor().span.end == end;
    assert!(scene.run_until(ms(1) / 100, ms(5000), is_merged));
    scene.network.cut(&[N1], &rest);
    scene.run_for(ms(3000));

    let (middle, new) = (keys::start_of(AccountId(ALICE / 2)), RangeId(old.0 + 1_000_000));
    let changes = [
        (middle.clone(), Reshape::Split { id: new, pinned: true }),
        (middle.just_before(), Reshape::Move { range: left, from: Some(N2), to: Some(OTHERS[0]) }),
    ];
    for (position, change) in changes {
        let change = reshape(&scene, position, change);
        scene.finish(change).unwrap();
    }
    scene.kill(N4);
    scene.run_for(ms(5000));
    assert!([N1, N2].iter().any(|node| scene.replica(*node, old).unwrap().leads()));
    scene.network.heal();
    scene.run_for(ms(15_000));
    assert!(scene.replica(N2, new).is_some(), "{}", scene.unsettled());
    scene.start(N4);
    scene.verify();
}
