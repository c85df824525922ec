//! Recoveries from survivors that have missed some change, and the other uses of the same steps.

use tally_client::{
    AccountId, Change, Cluster, Limits, Reason, Status, TransferId, Verification, Via, When,
};
use tally_ledger::keys;
use tally_recovery::{Applied, Orders, Refusal};
use tally_sim::{BANK, Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, Position, RangeId, Request, Reshape};

use super::cells::*;

fn losing(lost: &[u16]) -> Orders {
    Orders { lost: lost.iter().copied().map(NodeId).collect(), ..Orders::default() }
}

fn balances(scene: &mut Scene) -> [i64; 3] {
    [ALICE, BOB, CAROL].map(|account| scene.balance(account))
}

/// Bob's and Carol's part of the range splits off and leaves the cell, unknown to the survivors.
fn lose_track_of_the_right_half(scene: &mut Scene) -> RangeId {
    fall_behind(scene);
    let right = split(scene, BOB);
    move_over(scene, right, [4, 5, 1, 2, 3]);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    right
}

#[test]
fn a_range_that_missed_a_split_gives_up_the_keys_that_a_newer_range_has() {
    for is_directory_lost in [false, true] {
        let mut scene = cluster();
        if !is_directory_lost {
            move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
        }
        let right = lose_track_of_the_right_half(&mut scene);
        go_on_without(&mut scene, &[1, 2, 3]);
        assert_eq!((scene.range_of(BOB), balances(&mut scene)), (right, [Scene::FUNDS, 0, 5]));

        // The two ranges are neighbours like any others.
        scene.ask(async move |client| client.raw.merge(right).await);
        assert_ne!(split(&mut scene, CAROL), right);
        scene.verify();
    }
}

#[test]
fn a_newer_range_is_taken_even_from_a_minority_of_its_voters() {
    let mut scene = cluster();
    let right = lose_track_of_the_right_half(&mut scene);
    for (from, to) in nodes(6..=8).zip(nodes(1..=3)) {
        scene.ask(async move |client| client.raw.move_replica(right, from, to).await);
    }
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!((scene.range_of(BOB), balances(&mut scene)), (right, [Scene::FUNDS, 0, 5]));
    scene.verify();
}

#[test]
fn a_range_that_missed_a_split_whose_halves_are_both_lost_is_routed_to_again() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    let left = scene.range_of(ALICE);
    split(&mut scene, BOB);
    assert_eq!(scene.balance(BOB), 5);
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!((scene.range_of(BOB), scene.balance(BOB)), (left, 5));
    split(&mut scene, CAROL);
    scene.verify();
}

#[test]
fn a_right_half_that_never_reached_a_survivor_is_cut_from_the_older_range() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    let (left, right) = (scene.range_of(ALICE), split(&mut scene, BOB));
    move_over(&mut scene, left, [4, 5, 1, 2, 3]);
    go_on_without(&mut scene, &[1, 2, 3]);
    assert!(![left, right].contains(&scene.range_of(BOB)));
    assert_eq!(balances(&mut scene), [Scene::FUNDS, 5, 0]);
    let right = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.merge(right).await);
    scene.verify();
}

#[test]
fn a_range_that_missed_a_move_and_some_terms_is_routed_to_again() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    let range = scene.range_of(ALICE);
    move_over(&mut scene, range, [3]);
    for to in [2, 8, 1, 2, 8].map(NodeId) {
        scene.ask(async move |client| client.raw.move_lease(range, to).await);
    }
    go_on_without(&mut scene, &[8, 1, 2]);
    split(&mut scene, CAROL);
    scene.verify();
}

/// The survivors hold the range as it was between two tenures. The simulator itself compares the leases.
#[test]
fn a_recovered_range_starts_above_all_that_its_lost_tenures_served() {
    let mut scene = cluster();
    let (range, client) = (scene.range_of(BOB), scene.client.raw.clone());
    let order = async move { client.move_lease(range, NodeId(2)).await };
    let order = scene.client.runtime().spawn(order);
    let is_closed = |world: &mut World| {
        let applied = |node| world.replica(NodeId(node), range).unwrap().state().applied;
        let leader = world.replica(NodeId(2), range).unwrap();
        leader.leads() && [4, 5].map(applied) == [applied(2); 2]
    };
    assert!(scene.run_until(ms(1) / 20, ms(3000), is_closed));
    nodes(4..=5).for_each(|node| scene.kill(node));
    scene.finish(order).unwrap();
    scene.run_for(ms(1000));
    assert_eq!(scene.balance(BOB), 5);
    go_on_without(&mut scene, &[1, 2, 3]);
    scene.verify();
}

#[test]
fn a_range_that_missed_a_merge_gives_way_to_it_or_else_stands_as_it_was() {
    for has_moved in [true, false] {
        let mut scene = cluster();
        let (left, right) = (scene.range_of(ALICE), split(&mut scene, BOB));
        fall_behind(&mut scene);
        scene.ask(async move |client| client.raw.merge(right).await);
        if has_moved {
            move_over(&mut scene, left, [4, 5, 1, 2, 3]);
            scene.pay(BOB, CAROL, 5).result.unwrap();
        }
        go_on_without(&mut scene, &[1, 2, 3]);
        let expected = if has_moved { (left, 5) } else { (right, 0) };
        assert_eq!((scene.range_of(BOB), scene.balance(CAROL)), expected);
        scene.verify();
    }
}

#[test]
fn no_commit_is_lost_with_the_whole_directory_and_no_range_id_is_used_twice() {
    let mut scene = cluster();
    for range in [RangeId::FIRST_DATA, scene.range_of(ALICE)] {
        move_over(&mut scene, range, 1..=5);
    }
    let first = split(&mut scene, BOB);
    scene.ask(async move |client| client.raw.merge(first).await);
    assert_eq!(go_on_without(&mut scene, &[1, 2, 3, 4, 5]).lost_after(), None);
    assert!(split(&mut scene, CAROL) > first);
    scene.verify();
}

/// The other cell goes on for as long as the first is without its majority.
#[test]
fn no_commit_of_a_sound_cell_is_lost() {
    let mut scene = cluster();
    let range = scene.range_of(ALICE);
    move_over(&mut scene, range, 1..=5);
    scene.run_for(ms(3000));
    nodes(1..=3).for_each(|node| scene.kill(node));
    let paid = scene.keep_paying(ALICE, CAROL, 30, ms(1000));
    assert!(paid.iter().all(|paid| paid.result.is_ok()));
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!(scene.balance(CAROL), 30);
    scene.verify();
}

#[test]
fn keys_with_no_replica_are_refused_and_the_old_cluster_can_still_start() {
    let mut scene = cluster();
    let range = scene.range_of(ALICE);
    move_over(&mut scene, range, 1..=5);
    scene.run_for(ms(10_000));
    assert!(matches!(scene.recover(&[6, 7, 8, 9, 10]), Err(Refusal::NoReplica(_))));
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_store_on_which_a_node_has_run_since_its_inspection_takes_no_plan() {
    let mut scene = cluster();
    let plan = scene.plan_recovery(&losing(&[1, 2, 3])).unwrap();
    scene.start(NodeId(4));
    scene.kill(NodeId(4));
    assert_eq!(scene.apply_plan_on(NodeId(4), &plan), Applied::Changed);
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_plan_that_has_reached_the_engine_and_not_the_log_is_finished_or_replaced() {
    for is_replaced in [false, true] {
        let mut scene = cluster();
        let mut plan = scene.plan_recovery(&losing(&[1, 2, 3])).unwrap();
        for node in nodes(4..=10) {
            let before = scene.copy_disk(node);
            assert_eq!(scene.apply_plan_on(node, &plan), Applied::Done);
            let half = scene.copy_disk(node).with_log_of(before);
            scene.swap_disk(node, half);
        }
        if is_replaced {
            plan = scene.plan_recovery(&losing(&[1, 2, 3])).unwrap();
        }
        scene.apply_plan(&plan);
        nodes(1..=10).for_each(|node| scene.start(node));
        assert!(matches!(scene.verify_recovery(), Verification::Open(..)));
        scene.verify();
    }
}

/// The plan has said that nothing up to node 5's last entry is lost.
#[test]
fn a_replica_that_was_not_chosen_never_stands_in_unless_a_second_plan_says_so() {
    let mut scene = cluster();
    scene.run_for(ms(3000));
    scene.kill(NodeId(4));
    let paid =
        scene.ask(async |client| client.raw.transfer(&transfer("only-5", ALICE, CAROL)).await);
    scene.run_for(ms(3000));
    let first = scene.plan_recovery(&losing(&[1, 2, 3])).unwrap();
    assert!(first.ranges.last().unwrap().lost_after >= Some(paid.timestamp));
    scene.apply_plan(&first);
    scene.swap_disk(NodeId(5), Disk::default());
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(30_000));
    assert_eq!(scene.leaseholder(ALICE), None);

    let second = go_on_without(&mut scene, &[5]);
    assert!(second.ranges.last().unwrap().lost_after.is_some_and(|it| it < paid.timestamp));
    assert_eq!(balances(&mut scene), [Scene::FUNDS, 5, 0]);
}

/// Bug 438. Node 1 dies with a split in its log that never commits. The first plan chooses node 4's log, which is
/// longer than node 5's by one payment. That disk is lost before any other has a copy of it.
#[test]
fn a_split_that_never_committed_does_not_win_a_second_recovery() {
    let mut scene = cluster();
    let range = scene.range_of(ALICE);
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    scene.run_for(ms(3000));
    nodes(2..=5).for_each(|node| scene.kill(node));
    // The directory would repeat an order, so this goes straight to the leaseholder.
    let position = Position::of(keys::account(AccountId(BOB)));
    let change = Box::new(Reshape::Split { id: RangeId(1 << 31), pinned: true });
    let client = scene.client.runtime().with_timeout(ms(300));
    let order = async move { client.call(Request::Reshape { position, change }, Via::Route).await };
    scene.finish(order).unwrap_err();
    scene.kill(NodeId(1));
    assert_eq!(scene.inspect(NodeId(1)).replicas.iter().filter(|it| !it.is_proven()).count(), 2);

    nodes(2..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(5000));
    scene.ask(async move |client| client.raw.move_lease(range, NodeId(4)).await);
    scene.ask(async |client| client.raw.transfer(&transfer("kept", BOB, CAROL)).await);
    scene.run_for(ms(3000));
    scene.kill(NodeId(5));
    scene.ask(async |client| client.raw.transfer(&transfer("lost", BOB, CAROL)).await);
    let first = scene.plan_recovery(&losing(&[2, 3])).unwrap();
    assert_eq!(first.ranges.last().unwrap().holders, [NodeId(4)]);
    scene.apply_plan(&first);
    scene.swap_disk(NodeId(4), Disk::default());
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));

    let second = go_on_without(&mut scene, &[4]);
    assert_eq!(second.ranges.last().unwrap().holders, [NodeId(5)]);
    assert_eq!(balances(&mut scene), [Scene::FUNDS, 3, 2]);
}

#[test]
fn the_commits_of_a_majority_that_has_kept_only_its_logs_are_saved() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    scene.pay(ALICE, BOB, 1).result.unwrap();
    for node in nodes(1..=3) {
        scene.kill(node);
        let log = scene.copy_disk(node);
        scene.swap_disk(node, Disk::default().with_log_of(log));
    }
    go_on_without(&mut scene, &[]);
    assert_eq!(balances(&mut scene), [Scene::FUNDS - 1, 1, 5]);
    scene.verify();
}

/// Bug 1: the lone node's volume is then rolled back to before the cluster grew.
#[test]
fn a_cluster_of_one_grows_and_its_old_volume_is_no_part_of_it() {
    let spares = Vec::from_iter(nodes(2..=5));
    let mut scene = cluster_of(&Layout { spares: 4, ..Layout::plain(1) }, &spares);
    let old_volume = scene.copy_disk(NodeId(1));
    let orders = Orders { added: nodes(2..=5).collect(), ..Orders::default() };
    let plan = scene.plan_recovery(&orders).unwrap();
    assert_eq!(plan.lost_after(), None);
    scene.apply_plan(&plan);
    nodes(1..=5).for_each(|node| scene.start(node));
    assert!(matches!(scene.verify_recovery(), Verification::Open(..)));
    scene.settle();
    scene.kill(NodeId(1));
    scene.pay(BOB, CAROL, 5).result.unwrap();

    // A server starts on that volume only with its old file, and is then the old cluster.
    scene.swap_disk(NodeId(1), old_volume);
    scene.rename(NodeId(1), &plan.parent);
    scene.ignore_invariants();
    scene.start(NodeId(1));
    scene.run_for(ms(20_000));
    let range = scene.replica(NodeId(2), scene.range_of(BOB)).unwrap();
    assert!(range.leader().is_some_and(|leader| leader != NodeId(1)));
    let clusters = [1, 2].map(|it| scene.machine(NodeId(it)).node().unwrap().cluster());
    assert_ne!(clusters[0], clusters[1]);

    scene.swap_disk(NodeId(1), Disk::default());
    scene.rename(NodeId(1), &plan.cluster);
    scene.start(NodeId(1));
    scene.verify();
}

#[test]
fn copies_of_every_stopped_disk_serve_only_after_a_recovery_and_then_lack_nothing() {
    for layout in [Layout::plain(1), Layout::plain(5), two_cells()] {
        let mut scene = cluster_of(&layout, &[]);
        scene.pay(BOB, CAROL, 5).result.unwrap();
        scene.nodes().into_iter().for_each(|node| scene.kill(node));
        for node in scene.nodes() {
            let mut copy = scene.copy_disk(node);
            copy.is_known_copy = true;
            scene.swap_disk(node, copy);
        }
        scene.nodes().into_iter().for_each(|node| scene.start(node));
        assert!(
            !scene.run_until(ms(10), ms(30_000), |world| world.status(NodeId(1)).unwrap().ready)
        );
        assert_eq!(scene.leaseholder(BOB), None);
        go_on_without(&mut scene, &[]);
        scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
        scene.nodes().into_iter().for_each(|node| scene.start(node));
        scene.verify();
        assert_eq!(scene.balance(CAROL), 5);
    }
}

/// Bug 17. The survivors know nothing of the second cell, which has Bob's range and goes on with it, though
/// the operator has declared it lost. Its nodes must never become part of the new cluster.
#[test]
fn nodes_that_were_declared_lost_never_serve_in_the_new_cluster() {
    let second_cell = Vec::from_iter(nodes(6..=10));
    let mut scene = cluster_of(&two_cells(), &second_cell);
    fall_behind(&mut scene);
    nodes(6..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(3000));
    (4..=5).for_each(|node| scene.ask(async move |it| it.raw.decommission(NodeId(node)).await));
    let right = split(&mut scene, BOB);
    move_over(&mut scene, right, [4, 5, 1, 2, 3]);
    let kept = Vec::from_iter(nodes(6..=10).map(|node| (node, scene.copy_disk(node))));
    let plan = go_on_without(&mut scene, &[1, 2, 3, 6, 7, 8, 9, 10]);
    let (range, client) = (scene.range_of(BOB), scene.client(Some(NodeId(1))).raw);
    scene.ask(async |client| client.raw.transfer(&transfer("once", BOB, CAROL)).await);

    // Two clusters have leases on Bob's account now, as any two clusters may.
    scene.ignore_invariants();
    for (node, disk) in kept {
        scene.swap_disk(node, disk);
        scene.rename(node, &plan.parent);
        scene.start(node);
    }
    scene.run_for(ms(30_000));
    let serves = |node| scene.replica(node, right).is_some_and(|it| it.tenure().is_some());
    assert!(nodes(6..=10).any(serves), "the old cluster has not gone on");
    assert!(nodes(1..=5).all(|node| scene.replica(node, right).is_none()));
    assert!(nodes(1..=5).all(|node| scene.replica(node, range).is_some()));
    let (ranges, read) = scene.finish(async move {
        (client.reported_ranges().await, client.balance(AccountId(BOB), When::Now).await)
    });
    assert!(
        ranges.unwrap().iter().all(|it| it.id != right),
        "the directory routes to the old cluster"
    );
    assert_eq!(read.unwrap().value.unwrap().balance, 3);
    assert_eq!(scene.balance(BANK.0), -Scene::FUNDS - 5);
}

/// Bug 214: three old snapshots pass for a majority, while another range sets a later cut.
#[test]
fn old_snapshots_of_a_majority_do_not_vouch_for_their_range() {
    for have_run in [false, true] {
        let mut scene = cluster();
        let right = split(&mut scene, BOB);
        move_over(&mut scene, right, 1..=5);
        scene.run_for(ms(3000));
        let snapshots = Vec::from_iter(nodes(1..=3).map(|node| (node, scene.copy_disk(node))));
        let torn = scene.pay(ALICE, BOB, 1).result.unwrap().timestamp;
        for _ in 0..5 {
            scene.run_for(ms(1000));
            scene.pay(BOB, CAROL, 1).result.unwrap();
        }
        nodes(1..=5).for_each(|node| scene.kill(node));
        for (node, snapshot) in snapshots {
            scene.swap_disk(node, snapshot);
            if have_run {
                scene.start(node);
            }
        }
        scene.run_for(ms(3000));
        let (_, verification) = scene.recover(&[4, 5, 6, 7, 8]).unwrap();
        let Verification::Shut(gap, _) = verification else { panic!("{verification:?}") };
        assert!(gap.intact_through < torn);
    }
}

#[test]
fn a_recovery_keeps_an_accounts_limits_and_its_days_count() {
    let mut scene = cluster();
    let limits = Change::Limits(Limits { daily_debits: Some(3), ..Limits::default() });
    let id = TransferId::new("daily").unwrap();
    scene.ask(async move |client| client.raw.change_account(AccountId(BOB), &id, limits).await);
    let pay = |scene: &mut Scene, id| {
        scene.ask(async move |client| client.raw.transfer(&transfer(id, BOB, CAROL)).await).status
    };
    assert_eq!(pay(&mut scene, "first"), Status::Committed);
    go_on_without(&mut scene, &[1, 2, 3]);
    let second = pay(&mut scene, "second");
    assert!(matches!(second, Status::Declined { reason: Reason::LimitExceeded, .. }), "{second:?}");
}
