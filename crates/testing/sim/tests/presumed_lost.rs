//! The order to presume nodes lost. See `journal/presume-lost.md`.

use tally_range::Disk::Restored;
use tally_sim::{Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId};

use crate::{
    boots::{ALICE, ALL, BOB, N1, N2, N3, N4, N5, assert_paid, five_nodes, pay_unwitnessed, start},
    outages::{Outage, assert_nobody_serves},
};

/// Nodes 1, 2 and 3 commit alone, every machine reboots, and only the `survivors` start. Returns images of
/// those three from before the commit.
fn blackout(scene: &mut Scene, survivors: &[NodeId]) -> [Disk; 3] {
    let images = pay_unwitnessed(scene);
    Outage::PowerCut.strike(scene, &ALL);
    start(scene, survivors);
    images
}

#[track_caller]
fn assert_serves_soon(scene: &mut Scene) {
    let began = scene.time();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    scene.pay(BOB, ALICE, 1).result.unwrap();
    assert!(scene.time() - began < ms(3000), "it took {:?}", scene.time() - began);
    scene.pay(ALICE, BOB, 1).result.unwrap();
}

fn presumed(world: &World, node: NodeId) -> Vec<NodeId> {
    world.status(node).unwrap().presumed_lost
}

#[test]
fn the_survivors_of_a_blackout_serve_with_no_copy_once_one_or_two_nodes_are_presumed_lost() {
    for count in [1, 2] {
        let (mut scene, (lost, survivors)) = (five_nodes(), ALL.split_at(count));
        blackout(&mut scene, survivors);
        assert_nobody_serves(&mut scene);
        scene.presume_lost(survivors, lost);
        assert_serves_soon(&mut scene);
        assert_paid(scene);
    }
}

#[test]
fn orders_add_up_and_each_must_reach_every_survivor() {
    let mut scene = five_nodes();
    blackout(&mut scene, &[N3, N4, N5]);
    scene.presume_lost(&[N3, N4, N5], &[N1]);
    scene.presume_lost(&[N4, N5], &[N2]);
    assert_nobody_serves(&mut scene);
    scene.kill(N5);
    scene.start(N5);
    scene.presume_lost(&[N3], &[N2]);
    assert_nobody_serves(&mut scene);
    scene.presume_lost(&[N5], &[N1, N2]);
    assert_serves_soon(&mut scene);
}

/// Bug 632.
#[test]
fn an_order_does_not_add_to_one_about_a_node_that_has_been_back_since() {
    let (mut scene, survivors) = (five_nodes(), [N3, N4, N5]);
    blackout(&mut scene, &survivors);
    scene.presume_lost(&survivors, &[N1]);
    scene.start(N1);
    scene.run_for(ms(3000));
    scene.kill(N1);
    scene.run_for(ms(3000));
    scene.presume_lost(&survivors, &[N2]);
    assert_nobody_serves(&mut scene);
    assert_eq!(presumed(&scene, N3), [N2]);
    scene.presume_lost(&survivors, &[N1, N2]);
    assert_serves_soon(&mut scene);
}

#[test]
fn three_presumed_nodes_stop_a_range_only_until_one_of_them_is_back() {
    let mut scene = five_nodes();
    blackout(&mut scene, &[N4, N5]);
    scene.presume_lost(&[N4, N5], &[N1, N2, N3]);
    assert_nobody_serves(&mut scene);
    scene.start(N3);
    scene.presume_lost(&[N3], &[N1, N2]);
    scene.run_for(ms(3000));
    assert_serves_soon(&mut scene);
}

#[test]
fn a_presumed_node_is_as_blank_as_a_stand_in() {
    for lost in [&[N1][..], &[N1, N2]] {
        let (mut scene, survivors) = (five_nodes(), &ALL[lost.len()..]);
        blackout(&mut scene, &[]);
        scene.swap_disk(N2, Disk::default());
        if lost.len() == 2 {
            scene.swap_disk(N3, Disk::default());
            scene.ignore_invariants();
        }
        start(&mut scene, survivors);
        scene.run_for(ms(10_000));
        scene.presume_lost(survivors, lost);
        if lost.len() == 2 {
            assert_nobody_serves(&mut scene);
        } else {
            scene.run_for(ms(10_000));
            assert_serves_soon(&mut scene);
        }
    }
}

#[test]
fn a_rollback_that_nobody_can_show_loses_nothing_beside_one_presumed_node() {
    let mut scene = five_nodes();
    let [_, image, _] = blackout(&mut scene, &[]);
    scene.swap_disk(N2, image);
    start(&mut scene, &ALL[1..]);
    scene.run_for(ms(3000));
    scene.presume_lost(&ALL[1..], &[N1]);
    assert_serves_soon(&mut scene);
    assert_paid(scene);
}

#[test]
fn a_node_that_answers_is_not_presumed_lost() {
    let mut scene = five_nodes();
    blackout(&mut scene, &[N2, N3, N4, N5]);
    scene.run_for(ms(2000));
    scene.presume_lost(&ALL[1..], &[N1, N2]);
    assert_nobody_serves(&mut scene);
    assert!(ALL[1..].iter().all(|node| presumed(&scene, *node).is_empty()));
}

#[test]
fn the_order_ends_once_the_store_or_a_successor_has_caught_up() {
    for is_emptied in [false, true] {
        let mut scene = five_nodes();
        blackout(&mut scene, &ALL[1..]);
        scene.presume_lost(&ALL[1..], &[N1]);
        scene.run_for(ms(10_000));
        assert_serves_soon(&mut scene);
        assert_eq!(presumed(&scene, N2), [N1]);
        if is_emptied {
            scene.swap_disk(N1, Disk::default());
        }
        scene.start(N1);
        let disk = scene.replica(N1, RangeId::DIRECTORY).map(|it| it.disk());
        assert_eq!(disk, (!is_emptied).then_some(Restored));
        scene.settle();
        scene.run_for(ms(1000));
        assert!(ALL.iter().all(|node| presumed(&scene, *node).is_empty()));
        blackout(&mut scene, &ALL[1..]);
        assert_nobody_serves(&mut scene);
    }
}

/// Node 1 was only cut off. Nodes 4 and 5 never hear that it is back, so they keep the order. Only two disks forget.
#[test]
fn an_order_that_its_holders_could_not_end_loses_no_later_commit() {
    for reboots in [false, true] {
        let mut scene = five_nodes();
        scene.network.cut(&[N1], &ALL[1..]);
        Outage::PowerCut.strike(&mut scene, &ALL[1..]);
        start(&mut scene, &ALL[1..]);
        scene.presume_lost(&ALL[1..], &[N1]);
        scene.run_for(ms(10_000));
        scene.network.heal();
        scene.network.cut(&[N1, N2, N3], &[N4, N5]);
        let images = [N2, N3].map(|node| (node, scene.copy_disk(node)));
        scene.run_for(ms(5000));
        scene.pay(ALICE, BOB, 5).result.unwrap();
        Outage::PowerCut.strike(&mut scene, &[N1]);
        for (node, image) in images {
            if reboots {
                scene.swap_disk(node, image);
            } else {
                scene.swap_disk_without_reboot(node, image);
            }
        }
        scene.run_for(ms(100));
        scene.network.heal();
        start(&mut scene, &[N2, N3]);
        assert_nobody_serves(&mut scene);
        assert_eq!(presumed(&scene, N5), [N1]);
        assert_paid(scene);
    }
}

/// Nodes 1 and 2 have not rebooted, and node 1 holds a lease. Each side is told that some of the other are lost.
#[test]
fn only_the_majority_serves_if_both_sides_of_a_partition_get_orders() {
    let (mut scene, (near, far)) = (five_nodes(), ALL.split_at(2));
    scene.hand_lease(BOB, N1);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.network.cut(near, far);
    Outage::PowerCut.strike(&mut scene, far);
    start(&mut scene, far);
    scene.presume_lost(far, near);
    scene.run_for(ms(1500));
    scene.presume_lost(near, far);
    scene.run_for(ms(10_000));
    assert_eq!(presumed(&scene, N1), far);
    assert!(near.iter().all(|node| scene.status(*node).unwrap().leases == 0));
    assert!(scene.leaseholder(BOB).is_some_and(|node| far.contains(&node)));
    scene.pay(BOB, ALICE, 1).result.unwrap();
    scene.network.heal();
    scene.pay(ALICE, BOB, 1).result.unwrap();
    assert_paid(scene);
}

#[test]
fn each_cell_of_a_larger_cluster_is_judged_by_its_own_voters() {
    let mut scene = Scene::new(&Layout { spares: 5, ..Layout::plain(5) }, &[(ALICE, 1), (BOB, 1)]);
    let range = scene.range_of(ALICE);
    for (from, to) in (1..=5).map(|id| (NodeId(id), NodeId(id + 5))) {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.settle();
    let (nodes, lost) = (scene.nodes(), [1, 2, 8, 9].map(NodeId));
    let survivors = Vec::from_iter(nodes.iter().copied().filter(|it| !lost.contains(it)));
    Outage::PowerCut.strike(&mut scene, &nodes);
    start(&mut scene, &survivors);
    assert_nobody_serves(&mut scene);
    scene.presume_lost(&survivors, &lost);
    assert_serves_soon(&mut scene);
    assert_paid(scene);
}

#[test]
fn a_presumed_node_is_no_second_region() {
    let layout = Layout::plain(5).in_regions(&[&[1, 2, 3], &[4], &[5]]);
    let mut scene = Scene::new(&layout, &[(ALICE, 3), (BOB, 3)]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    Outage::PowerCut.strike(&mut scene, &ALL);
    start(&mut scene, &[N1, N2, N3]);
    scene.presume_lost(&[N1, N2, N3], &[N4, N5]);
    for _ in 0..1500 {
        scene.run_for(ms(10));
        assert_eq!(scene.leaseholder(BOB), None);
    }
    scene.start(N4);
    scene.run_for(ms(15_000));
    assert_serves_soon(&mut scene);
}
