//! The runbook's "Go on from the survivors", in a cluster of two cells. Nodes 4 and 5 fall behind,
//! and then nodes 1, 2 and 3 lose their disks.

mod ancestry;
mod lost_reads;
mod readers;
mod rehearsals;
mod torn;

use std::{collections::BTreeSet, ops::RangeInclusive};

use tally_client::{AccountId, NewAccount, When};
use tally_sim::{BANK, Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId};

const ALICE: u64 = 100;
const BOB: u64 = 200;
const CAROL: u64 = 300;

fn nodes(ids: RangeInclusive<u16>) -> impl Iterator<Item = NodeId> {
    ids.map(NodeId)
}

/// All three accounts are in one range, on the first cell. Bob has 5.
fn cluster() -> Scene {
    cluster_without(&[])
}

fn cluster_without(absent: &[NodeId]) -> Scene {
    cluster_of(&Layout { spares: 5, ..Layout::plain(5) }, absent)
}

fn cluster_of(layout: &Layout, absent: &[NodeId]) -> Scene {
    let mut scene = Scene::without(layout, &[(ALICE, 1)], absent);
    for account in [BOB, CAROL] {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
    }
    scene.pay(BANK.0, BOB, 5).result.unwrap();
    scene
}

/// Moves a range's replicas from these nodes to their neighbours in the second cell.
fn move_over(scene: &mut Scene, range: RangeId, from: impl IntoIterator<Item = u16>) {
    for from in from {
        let (from, to) = (NodeId(from), NodeId(from + 5));
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
}

fn split(scene: &mut Scene, account: u64) -> RangeId {
    scene.ask(async move |client| client.raw.split(AccountId(account)).await);
    scene.range_of(account)
}

fn fall_behind(scene: &mut Scene) {
    scene.run_for(ms(3000));
    nodes(4..=5).for_each(|node| scene.kill(node));
}

/// The `lost` nodes are emptied, and the last of them is restarted with `--trust-disk`.
fn go_on_without(scene: &mut Scene, lost: [u16; 3]) {
    scene.run_for(ms(3000));
    let lost = lost.map(NodeId);
    lost.into_iter().for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.run_for(ms(5000));
    scene.forget_logs();
    nodes(4..=5).chain(lost).for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    trust(scene, lost[2]);
}

fn trust(scene: &mut Scene, node: NodeId) {
    scene.kill(node);
    scene.machine(node).config.trust_disk = true;
    scene.start(node);
    scene.machine(node).config.trust_disk = false;
    scene.run_for(ms(15_000));
}

/// What `status` would print about ranges that wait.
fn reasons(scene: &mut Scene) -> String {
    let nodes = scene.ask(async |client| client.raw.nodes().await);
    format!("{:?}", Vec::from_iter(nodes.into_iter().filter_map(|node| node.health)))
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
fn a_range_that_went_back_gives_up_the_keys_that_a_newer_range_serves() {
    for is_directory_lost in [false, true] {
        let mut scene = cluster();
        if !is_directory_lost {
            move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
        }
        let right = lose_track_of_the_right_half(&mut scene);
        go_on_without(&mut scene, [1, 2, 3]);
        assert_eq!(scene.range_of(BOB), right);
        assert_eq!([ALICE, BOB, CAROL].map(|it| scene.balance(it)), [Scene::FUNDS, 0, 5]);

        // The two ranges are neighbours like any others.
        scene.ask(async move |client| client.raw.merge(right).await);
        assert_ne!(split(&mut scene, CAROL), right);
        scene.verify();
    }
}

#[test]
fn a_range_that_went_back_waits_for_every_node_that_could_have_a_newer_one() {
    let mut scene = cluster();
    lose_track_of_the_right_half(&mut scene);
    nodes(6..=10).for_each(|node| scene.kill(node));
    go_on_without(&mut scene, [1, 2, 3]);
    assert_eq!(scene.leaseholder(ALICE), None);
    assert!(reasons(&mut scene).contains("node 6 has not said which replicas it has"));

    // It stays closed under the next leader.
    scene.machine(NodeId(3)).config.trust_disk = true;
    nodes(1..=5).for_each(|node| scene.kill(node));
    nodes(1..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(15_000));
    assert_eq!(scene.leaseholder(ALICE), None);

    nodes(6..=10).for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_range_that_went_back_stays_closed_while_a_newer_replica_cannot_serve() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let right = lose_track_of_the_right_half(&mut scene);
    scene.ask(async move |client| client.raw.move_replica(right, NodeId(6), NodeId(1)).await);
    scene.ask(async move |client| client.raw.move_replica(right, NodeId(7), NodeId(2)).await);
    scene.ask(async move |client| client.raw.move_replica(right, NodeId(8), NodeId(3)).await);
    // Nodes 9 and 10 cannot hand their newer range to the empty nodes before those have the older.
    scene.network.cut(&[NodeId(9), NodeId(10)], &Vec::from_iter(nodes(1..=3)));
    go_on_without(&mut scene, [1, 2, 3]);
    scene.network.heal();
    scene.run_for(ms(15_000));
    assert_eq!(scene.leaseholder(BOB), None);
    assert!(reasons(&mut scene).contains("node 9 has a newer replica"));
}

#[test]
fn a_range_that_missed_a_split_is_routed_to_again() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    fall_behind(&mut scene);
    let left = scene.range_of(ALICE);
    split(&mut scene, BOB);
    assert_eq!(scene.balance(BOB), 5);
    go_on_without(&mut scene, [1, 2, 3]);
    assert_eq!((scene.range_of(BOB), scene.balance(BOB)), (left, 5));
    split(&mut scene, CAROL);
    scene.verify();
}

#[test]
fn a_range_that_missed_a_move_and_some_terms_is_routed_to_again() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    fall_behind(&mut scene);
    let range = scene.range_of(ALICE);
    move_over(&mut scene, range, [3]);
    for to in [2, 8, 1, 2, 8].map(NodeId) {
        scene.ask(async move |client| client.raw.move_lease(range, to).await);
    }
    go_on_without(&mut scene, [8, 1, 2]);
    split(&mut scene, CAROL);
    scene.verify();
}

#[test]
fn a_directory_that_went_back_uses_no_range_id_twice() {
    let mut scene = cluster();
    let range = scene.range_of(ALICE);
    move_over(&mut scene, range, 1..=5);
    fall_behind(&mut scene);
    scene.ask(async |client| client.raw.move_lease(RangeId::DIRECTORY, NodeId(2)).await);
    let first = split(&mut scene, BOB);
    // No report will tell of it.
    scene.ask(async move |client| client.raw.merge(first).await);
    go_on_without(&mut scene, [1, 2, 3]);
    assert!(split(&mut scene, CAROL) > first);
    scene.verify();
}

#[test]
fn a_directory_that_missed_a_move_takes_the_place_of_its_newer_replica() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    move_over(&mut scene, RangeId::DIRECTORY, [4]);
    scene.run_for(ms(3000));
    scene.kill(NodeId(9));
    go_on_without(&mut scene, [1, 2, 3]);
    scene.start(NodeId(9));
    scene.verify();
}

#[test]
fn a_range_that_went_back_does_not_wait_for_a_node_that_is_decommissioned() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    scene.kill(NodeId(10));
    go_on_without(&mut scene, [1, 2, 3]);
    assert_eq!(scene.leaseholder(ALICE), None);
    scene.ask(async |client| client.raw.decommission(NodeId(10)).await);
    assert_eq!(scene.balance(BOB), 5);
}

/// The directory and the range keep a voter on an emptied node, and have a majority in the second
/// cell, which is down while the survivors go on.
#[test]
fn ranges_that_went_back_for_nothing_give_way_to_their_true_history() {
    for moved in [[4, 5, 3].as_slice(), &[4, 5, 3, 2, 1]] {
        let mut scene = cluster();
        fall_behind(&mut scene);
        let range = scene.range_of(BOB);
        move_over(&mut scene, range, [4, 5, 3, 2]);
        move_over(&mut scene, RangeId::DIRECTORY, moved.iter().copied());
        scene.pay(BOB, CAROL, 5).result.unwrap();
        scene.run_for(ms(3000));
        cut_between_cells(&mut scene);
        scene.allow_two_directories();
        go_on_without(&mut scene, [1, 2, 3]);
        trust(&mut scene, NodeId(2));
        assert!(scene.replica(NodeId(4), range).unwrap().is_revived());
        scene.network.heal();
        scene.verify();
        assert_eq!(scene.balance(CAROL), 5);
        assert!(scene.replica(NodeId(10), RangeId::DIRECTORY).is_some());
    }
}

#[test]
fn a_replica_that_has_lost_commits_is_kept_and_does_not_mix_them_into_the_new_log() {
    let mut scene = cluster();
    fall_behind(&mut scene);
    (0..20).for_each(|_| _ = scene.pay(BANK.0, ALICE, 1).result.unwrap());
    scene.run_for(ms(3000));
    let disk = scene.copy_disk(NodeId(1));
    scene.kill(NodeId(1));
    nodes(2..=3).for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.run_for(ms(5000));
    scene.forget_logs();
    nodes(2..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    (0..2).for_each(|_| trust(&mut scene, NodeId(3)));
    scene.swap_disk(NodeId(1), disk);
    scene.start(NodeId(1));
    scene.run_for(ms(20_000));
    assert_eq!(scene.replica(NodeId(1), scene.range_of(ALICE)).unwrap().branch(), 0);
    assert_eq!(scene.balance(ALICE), Scene::FUNDS);
    assert!(reasons(&mut scene).contains("Node 1 keeps a replica"));

    scene.swap_disk(NodeId(1), Disk::default());
    scene.start(NodeId(1));
    scene.settle();
    let comparisons = scene.ask(async |client| client.raw.compare_replicas().await);
    assert!(comparisons.iter().all(|comparison| comparison.agree()), "{comparisons:?}");
}

/// A replica that has restarted takes no entry until its leader has vouched for it. So the first
/// entries of a branch reach the trusted node before they reach the survivors.
#[test]
fn a_range_goes_on_if_the_first_leader_of_a_branch_fails_at_once() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let range = scene.range_of(BOB);
    fall_behind(&mut scene);
    nodes(1..=3).for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.forget_logs();
    nodes(1..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(15_000));
    scene.kill(NodeId(3));
    scene.machine(NodeId(3)).config.trust_disk = true;
    scene.start(NodeId(3));
    let first = |world: &World| {
        nodes(1..=5).find(|node| world.replica(*node, range).is_some_and(|it| it.branch() > 0))
    };
    assert!(scene.run_until(ms(1) / 20, ms(15_000), |world| first(world).is_some()));
    let leader = first(&scene).unwrap();
    scene.run_for(ms(2));
    scene.kill(leader);
    scene.run_for(ms(3000));
    scene.start(leader);
    scene.run_for(ms(30_000));
    assert!(scene.leaseholder(BOB).is_some(), "{}", scene.unsettled());
    assert_eq!(scene.balance(BOB), 5);
}

/// The survivors hold the range as it was between two tenures.
#[test]
fn a_range_that_went_back_starts_above_all_that_its_lost_tenures_served() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let range = scene.range_of(BOB);
    let client = scene.client.raw.clone();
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
    go_on_without(&mut scene, [1, 2, 3]);
    scene.verify();
}

#[test]
fn status_says_what_a_range_without_a_leader_needs() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    fall_behind(&mut scene);
    let left = scene.range_of(ALICE);
    split(&mut scene, BOB);
    move_over(&mut scene, left, [4, 5, 1, 2, 3]);
    nodes(1..=3).for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.forget_logs();
    nodes(1..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(15_000));
    assert!(reasons(&mut scene).contains("Range 2 has no leader, and node 1 has its replica"));

    // Bob's half never reached a survivor.
    trust(&mut scene, NodeId(1));
    assert!(reasons(&mut scene).contains("too few of its replicas are left. Restore a backup"));
}

/// The second cell joins while the survivors are down.
fn add_the_second_cell_late() -> Scene {
    add_the_second_cell_after(|_| {})
}

/// The survivors see what `first` does.
fn add_the_second_cell_after(first: impl FnOnce(&mut Scene)) -> Scene {
    let mut scene = cluster_without(&Vec::from_iter(nodes(6..=10)));
    first(&mut scene);
    fall_behind(&mut scene);
    nodes(6..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(3000));
    scene
}

fn decommission(scene: &mut Scene, node: u16) {
    scene.ask(async move |client| client.raw.decommission(NodeId(node)).await);
}

fn cut_between_cells(scene: &mut Scene) {
    scene.network.cut(&Vec::from_iter(nodes(1..=5)), &Vec::from_iter(nodes(6..=10)));
}

/// The simulator itself checks that no two leases overlap.
#[test]
fn a_range_that_went_back_never_serves_beside_one_on_forgotten_nodes() {
    for is_directory_moved in [false, true] {
        let mut scene = add_the_second_cell_late();
        let right = split(&mut scene, BOB);
        let ranges = [right, RangeId::DIRECTORY].into_iter().take(1 + is_directory_moved as usize);
        let mut refusals = Vec::new();
        for (range, zone) in ranges.flat_map(|range| [4, 5, 1, 2, 3].map(|zone| (range, zone))) {
            let (client, from, to) = (scene.client.raw.clone(), NodeId(zone), NodeId(zone + 5));
            let moved = scene.finish(async move { client.move_replica(range, from, to).await });
            refusals.extend(moved.err());
        }
        scene.pay(BOB, CAROL, 5).result.unwrap();
        nodes(6..=10).for_each(|node| scene.kill(node));
        go_on_without(&mut scene, [1, 2, 3]);
        cut_between_cells(&mut scene);
        nodes(6..=10).for_each(|node| scene.start(node));
        scene.run_for(ms(15_000));
        assert!(refusals[0].to_string().contains("Start node 4, or decommission it"));
    }
}

/// The survivors know such a node no better for its being on its way out.
#[test]
fn forgotten_nodes_get_no_majority_while_some_of_them_are_leaving() {
    let mut scene = add_the_second_cell_late();
    let range = scene.range_of(BOB);
    move_over(&mut scene, range, [4, 5]);
    decommission(&mut scene, 9);
    let client = scene.client.raw.clone();
    let third = scene.finish(async move { client.move_replica(range, NodeId(1), NodeId(6)).await });
    cut_between_cells(&mut scene);
    go_on_without(&mut scene, [1, 2, 3]);
    assert!(third.unwrap_err().to_string().contains("Start node 4, or decommission it"));
}

#[test]
fn nodes_that_joined_late_take_a_whole_range_once_every_old_directory_knows_them() {
    let mut scene = add_the_second_cell_late();
    let range = scene.range_of(BOB);
    // Their replicas of the directory stay on their disks, whoever leads it.
    move_over(&mut scene, RangeId::DIRECTORY, [4, 5]);
    scene.ask(async |client| client.raw.move_lease(RangeId::DIRECTORY, NodeId(2)).await);
    move_over(&mut scene, range, [4, 5]);
    for survivor in nodes(4..=5) {
        let client = scene.client.raw.clone();
        let third = async move { client.move_replica(range, NodeId(1), NodeId(6)).await };
        let refusal = scene.finish(third).unwrap_err().to_string();
        assert!(refusal.contains(&format!("Start node {survivor},")), "{refusal}");
        scene.start(survivor);
        scene.run_for(ms(10_000));
    }
    move_over(&mut scene, range, [1, 2, 3]);
    scene.verify();
}

#[test]
fn a_range_that_went_back_waits_for_a_member_that_is_cut_off_with_forgotten_nodes() {
    go_on_with_node_3_cut_off(&mut add_the_second_cell_late());
}

#[test]
fn a_range_that_went_back_waits_for_a_member_that_was_up_and_leaving() {
    let mut scene = add_the_second_cell_after(|scene| decommission(scene, 3));
    go_on_with_node_3_cut_off(&mut scene);
    assert!(reasons(&mut scene).contains("node 3 has not said which replicas it has"));
}

#[test]
fn a_node_that_died_while_it_was_leaving_is_written_off_by_a_second_order() {
    let mut scene = cluster();
    let range = scene.range_of(BANK.0);
    move_over(&mut scene, range, 1..=5);
    decommission(&mut scene, 10);
    fall_behind(&mut scene);
    scene.kill(NodeId(10));
    go_on_without(&mut scene, [1, 2, 3]);
    assert!(reasons(&mut scene).contains("node 10 has not said which replicas it has"));
    decommission(&mut scene, 10);
    assert_eq!(scene.balance(BOB), 5);
}

#[test]
fn a_range_that_went_back_does_not_wait_for_a_node_that_has_left() {
    let mut scene = cluster();
    decommission(&mut scene, 10);
    fall_behind(&mut scene);
    scene.kill(NodeId(10));
    go_on_without(&mut scene, [1, 2, 3]);
    assert_eq!(scene.balance(BOB), 5);
}

/// Node 3 and two forgotten nodes are a majority of the true range.
fn go_on_with_node_3_cut_off(scene: &mut Scene) {
    let range = scene.range_of(BOB);
    move_over(scene, range, [4, 5]);
    let [near, far] = [[1, 2, 4, 5].as_slice(), &[3, 6, 7, 8, 9, 10]]
        .map(|ids| Vec::from_iter(ids.iter().copied().map(NodeId)));
    scene.network.cut(&near, &far);
    nodes(1..=2).for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.forget_logs();
    near.into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    // The data can be copied only once the directory serves.
    (0..2).for_each(|_| trust(scene, NodeId(1)));
    assert!(scene.replica(NodeId(4), range).unwrap().is_revived());
}

/// The second cell is down while the survivors go on, and no running node knows that it exists. It
/// has the range's right half, or all of the range. That takes an operator who declares the
/// survivors' disks gone, and then uses them after all.
fn forget_the_second_cell(has_split: bool) -> Scene {
    let mut scene = add_the_second_cell_late();
    (4..=5).for_each(|node| decommission(&mut scene, node));
    let range = if has_split { split(&mut scene, BOB) } else { scene.range_of(BOB) };
    move_over(&mut scene, range, [4, 5, 1, 2, 3]);
    scene.pay(BOB, CAROL, 5).result.unwrap();
    nodes(6..=10).for_each(|node| scene.kill(node));
    go_on_without(&mut scene, [1, 2, 3]);
    scene
}

/// The simulator itself checks that no two leases overlap.
#[test]
fn a_range_on_forgotten_nodes_stays_closed_when_they_return() {
    for has_split in [true, false] {
        let mut scene = forget_the_second_cell(has_split);
        nodes(6..=10).for_each(|node| scene.start(node));
        scene.run_for(ms(15_000));
        assert!(reasons(&mut scene).contains("has a newer replica"));

        // From then on it does so even where it cannot ask.
        nodes(6..=10).for_each(|node| scene.kill(node));
        cut_between_cells(&mut scene);
        nodes(6..=10).for_each(|node| scene.start(node));
        scene.run_for(ms(15_000));
    }
}

#[test]
#[should_panic(expected = "leases overlap")]
fn known_issue_17_a_range_that_went_back_never_serves_beside_nodes_that_were_declared_gone() {
    let mut scene = add_the_second_cell_late();
    go_on_with_node_3_cut_off(&mut scene);
    decommission(&mut scene, 3);
    scene.run_for(ms(15_000));
}

#[test]
#[should_panic(expected = "leases overlap")]
fn known_issue_17_decommissioned_disks_never_serve_beside_nodes_that_they_do_not_know() {
    let mut scene = forget_the_second_cell(true);
    cut_between_cells(&mut scene);
    nodes(6..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(15_000));
}

/// Three voters of a newer directory return after a reboot. That is too few to elect a leader.
fn leave_a_newer_directory_with_no_leader(moved: &[u16], back: &[u16]) -> Scene {
    let mut scene = cluster();
    fall_behind(&mut scene);
    move_over(&mut scene, RangeId::DIRECTORY, moved.iter().copied());
    scene.run_for(ms(3000));
    nodes(6..=10).for_each(|node| scene.cut_power(node));
    scene.allow_two_directories();
    go_on_without(&mut scene, [1, 2, 3]);
    back.iter().for_each(|node| scene.start(NodeId(*node)));
    scene.run_for(ms(15_000));
    scene
}

#[test]
fn callers_that_know_a_newer_directory_with_no_leader_reach_the_revived_one() {
    // Two voters of the newer directory are on the revived branch, or else they are down.
    let cases: [(&[u16], &[u16]); 2] =
        [(&[5, 4, 1], &[6, 7, 8, 9, 10]), (&[5, 4, 1, 2, 3], &[6, 9, 10])];
    for (moved, back) in cases {
        let mut scene = leave_a_newer_directory_with_no_leader(moved, back);
        // Bob's range went back too, and so waits for any node that is down.
        assert_eq!(scene.leaseholder(BOB).is_some(), back.len() == 5);
        let client = scene.client.raw.clone();
        let listed = scene.finish(async move { client.nodes().await });
        let listed = listed.expect("the revived directory is out of reach");
        for node in listed.iter().filter(|node| back.contains(&node.member.id.0)) {
            assert!(node.health.is_some(), "node {} does not report", node.member.id);
        }
    }
}

#[test]
fn status_says_how_to_give_a_newer_directory_its_leader() {
    let mut scene = leave_a_newer_directory_with_no_leader(&[5, 4, 1], &[6, 7, 8, 9, 10]);
    let reasons = reasons(&mut scene);
    assert!(reasons.contains("restart nodes 6, 9, 10 with `--trust-disk`"), "{reasons}");
    [6, 9, 10].into_iter().for_each(|node| trust(&mut scene, NodeId(node)));
    scene.verify();
    assert!(scene.replica(NodeId(10), RangeId::DIRECTORY).is_some());
}

/// The runbook has the operator copy the survivors' disks, so a recovery can be tried again. A replica from an
/// earlier try must not pass for one of the later. Among six tries, some node is the candidate twice.
#[test]
fn no_two_recoveries_from_the_same_survivors_begin_the_same_branch() {
    let mut scene = Scene::new(&Layout::plain(5), &[]);
    fall_behind(&mut scene);
    let mut branches = BTreeSet::new();
    for _ in 0..6 {
        let copies = [4, 5].map(|node| (NodeId(node), scene.copy_disk(NodeId(node))));
        go_on_without(&mut scene, [1, 2, 3]);
        let branch = scene.replica(NodeId(4), RangeId::DIRECTORY).unwrap().branch();
        assert!(branch > 0 && branches.insert(branch), "{branch} is among {branches:?}");
        nodes(1..=3).for_each(|node| scene.kill(node));
        copies.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    }
}

/// The first try's history lacks the second's payment. Its branch has the higher number half of the time.
#[test]
fn a_disk_from_an_earlier_try_at_a_recovery_never_replaces_the_history_that_serves() {
    let try_twice = |pause| {
        let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 1)]);
        scene.run_for(ms(pause));
        fall_behind(&mut scene);
        let copies = [4, 5].map(|node| (NodeId(node), scene.copy_disk(NodeId(node))));
        let branch = |scene: &Scene| scene.serving(BOB).unwrap().1.branch();
        go_on_without(&mut scene, [1, 2, 3]);
        let (first, leftover) = (branch(&scene), scene.copy_disk(NodeId(1)));
        nodes(1..=3).for_each(|node| scene.kill(node));
        copies.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
        go_on_without(&mut scene, [1, 2, 3]);
        (first > branch(&scene)).then_some((scene, leftover))
    };
    let (mut scene, leftover) = (0..64).find_map(try_twice).unwrap();
    scene.kill(NodeId(3));
    scene.start(NodeId(3));
    scene.run_for(ms(5000));
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.swap_disk(NodeId(1), leftover);
    scene.start(NodeId(1));
    scene.run_for(ms(20_000));
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    scene.verify();
}

/// The rehearsal's history has the later branch and the newer descriptors, and lacks the real payment.
/// Its disk remembers the other nodes as they never were, so they take themselves for rolled back.
#[test]
fn a_disk_from_a_rehearsed_recovery_never_replaces_the_real_history() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 1)]);
    scene.run_for(ms(3000));
    nodes(1..=5).for_each(|node| scene.kill(node));
    let real = Vec::from_iter(nodes(1..=5).map(|node| (node, scene.copy_disk(node))));
    go_on_without(&mut scene, [1, 2, 3]);
    let leftover = scene.copy_disk(NodeId(1));
    real.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    nodes(1..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    scene.client = scene.client(None);
    scene.pay(ALICE, BOB, 5).result.unwrap();

    scene.swap_disk(NodeId(1), leftover);
    scene.start(NodeId(1));
    scene.run_for(ms(20_000));
    let client = scene.client.raw.clone();
    let read = scene.finish(async move { client.balance(AccountId(BOB), When::Now).await });
    assert!(read.ok().is_none_or(|it| it.value.unwrap().balance == Scene::FUNDS + 5));

    // The runbook's way out.
    scene.swap_disk(NodeId(1), Disk::default());
    nodes(2..=5).for_each(|node| scene.kill(node));
    nodes(2..=5).for_each(|node| scene.machine(node).config.trust_disk = true);
    nodes(1..=5).for_each(|node| scene.start(node));
    scene.run_for(ms(30_000));
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

/// The rehearsal moved Bob's range to nodes that have no replica of the real one.
#[test]
fn a_disk_from_a_rehearsed_recovery_raises_no_group_on_other_nodes() {
    let mut scene = cluster();
    move_over(&mut scene, RangeId::DIRECTORY, 1..=5);
    let range = scene.range_of(BOB);
    scene.run_for(ms(3000));
    nodes(1..=10).for_each(|node| scene.kill(node));
    let real = Vec::from_iter(nodes(1..=10).map(|node| (node, scene.copy_disk(node))));
    nodes(6..=10).for_each(|node| scene.start(node));
    go_on_without(&mut scene, [1, 2, 3]);
    move_over(&mut scene, range, 2..=5);
    scene.run_for(ms(3000));
    let leftover = scene.copy_disk(NodeId(1));
    real.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    scene.run_for(ms(5000));
    scene.forget_logs();
    nodes(1..=10).for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    scene.client = scene.client(None);
    scene.pay(BOB, CAROL, 5).result.unwrap();

    scene.swap_disk(NodeId(1), leftover);
    scene.start(NodeId(1));
    scene.run_for(ms(40_000));
    let branch = |node| scene.replica(node, range).map(|it| it.branch());
    assert!(nodes(2..=5).all(|node| branch(node) == Some(0)), "the real history is gone");
    assert!(nodes(6..=10).all(|node| branch(node).is_none()), "a second group was raised");
}
