//! One node of five is down, and others are back on old disks. When do the four serve, and when must
//! they wait for a fifth?
//! See `journal/bugs/bug-08-rolled-back-volumes.md`.

use std::time::Duration;

use tally_node::Halt;
use tally_sim::{BANK, Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId, testhooks};

use crate::outages::Outage;

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);

fn five_nodes() -> Scene {
    Scene::new(&Layout::plain(5), &[(ALICE, 3), (BOB, 3)])
}

fn copy_of_files(scene: &mut Scene, node: NodeId) -> Disk {
    let mut copy = scene.copy_disk(node);
    copy.is_known_copy = true;
    copy
}

/// Nodes 1, 2 and 3 commit, and lose power. Some of them get other disks.
fn pay_and_swap(scene: &mut Scene, disks: impl IntoIterator<Item = (NodeId, Disk)>) {
    pay_and_strike(scene, Outage::PowerCut, disks);
}

fn pay_and_strike(
    scene: &mut Scene,
    outage: Outage,
    disks: impl IntoIterator<Item = (NodeId, Disk)>,
) {
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    outage.strike(scene, &[N1, N2, N3]);
    disks.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    scene.run_for(ms(100));
    scene.network.heal();
}

/// Node 1 comes back on the disk that `stage` returns. Node 2 has the payment, and node 3 is gone.
fn assert_four_serve(stage: fn(&mut Scene) -> Disk, halts: &[(NodeId, Halt)]) {
    for (outage, do_all_restart) in
        Outage::BOTH.into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut scene = five_nodes();
        let old = stage(&mut scene);
        pay_and_strike(&mut scene, outage, [(N1, old)]);
        if do_all_restart {
            outage.strike(&mut scene, &[N4, N5]);
        }
        [N1, N4, N5].into_iter().for_each(|node| scene.start(node));
        scene.run_for(ms(5000));
        assert_eq!(scene.leaseholder(BOB), None);
        scene.start(N2);
        outage.stand_in_if_needed(&mut scene, N3);
        scene.run_for(ms(10_000));
        assert!(scene.leaseholder(BOB).is_some(), "nothing is served after {outage:?}");
        assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
        scene.start(N3);
        scene.verify();
        assert_eq!(scene.halts, halts);
    }
}

#[track_caller]
fn assert_nobody_leads(scene: &mut World, range: RangeId) {
    let leads = |world: &mut World| {
        let mut replicas = world.nodes().into_iter().filter_map(|node| world.replica(node, range));
        replicas.any(|it| it.route().leader.is_some_and(|leader| leader != N3))
    };
    assert!(!scene.run_until(ms(10), ms(15_000), leads), "the range has a leader");
}

#[test]
fn four_nodes_serve_though_one_is_on_a_copy_of_its_files_and_another_has_restarted() {
    assert_four_serve(|scene| copy_of_files(scene, N1), &[]);
}

#[test]
fn four_nodes_serve_though_one_is_on_a_disk_that_was_replaced_and_another_has_restarted() {
    let replace = |scene: &mut Scene| {
        scene.kill(N1);
        let (old, copy) = (scene.copy_disk(N1), copy_of_files(scene, N1));
        scene.swap_disk(N1, copy);
        scene.start(N1);
        scene.settle();
        old
    };
    assert_four_serve(replace, &[(N1, Halt::Superseded)]);
}

/// Bug 129. Node 2's boot token tells this from two volumes that were rolled back, of which only one shows.
#[test]
fn four_nodes_serve_though_one_was_put_back_and_another_has_restarted() {
    let snapshot = |scene: &mut Scene| {
        let image = scene.copy_disk(N1);
        scene.run_for(ms(2000));
        image
    };
    assert_four_serve(snapshot, &[(N1, Halt::Forgotten)]);
}

/// Bug 8. Only the lack of a boot token says that node 2 has done more than restart.
#[test]
fn a_copy_of_files_and_a_volume_that_no_peer_can_contradict_make_no_majority() {
    let mut scene = five_nodes();
    let (range, copy) = (scene.range_of(BOB), copy_of_files(&mut scene, N1));
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.run_for(ms(2000));
    let image = scene.copy_disk(N2);
    pay_and_swap(&mut scene, [(N1, copy), (N2, image)]);
    [N1, N2].into_iter().for_each(|node| scene.start(node));
    assert_nobody_leads(&mut scene, range);
    scene.start(N3);
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

/// Only node 5 has heard from nodes 1 and 2 since, and only node 4 reaches every voter.
#[test]
fn a_rolled_back_volume_makes_no_majority_with_a_witness_that_it_has_not_met() {
    let others: [fn(&mut Scene, NodeId) -> Disk; 3] =
        [|scene, node| scene.copy_disk(node), copy_of_files, |_, _| Disk::default()];
    for other in others {
        let mut scene = five_nodes();
        let range = scene.range_of(BOB);
        scene.ask(async move |client| client.raw.move_lease(RangeId::FIRST_DATA, N5).await);
        scene.run_for(ms(3000));
        scene.network.cut(&[N4], &[N1, N2, N3, N5]);
        scene.run_for(ms(100));
        let disks = [(N1, other(&mut scene, N1)), (N2, scene.copy_disk(N2))];
        scene.run_for(ms(3000));
        pay_and_swap(&mut scene, disks);
        scene.network.cut(&[N1, N2], &[N5]);
        [N1, N2].into_iter().for_each(|node| scene.start(node));
        assert_nobody_leads(&mut scene, range);
        scene.network.heal();
        scene.run_for(ms(2000));
        assert!(scene.halts.contains(&(N2, Halt::Forgotten)));
        scene.start(N3);
        scene.verify();
        assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    }
}

fn break_link(scene: &mut Scene, one: NodeId, other: NodeId) {
    scene.network.break_links(&[one], &[other]);
    scene.network.break_links(&[other], &[one]);
}

/// Node 1 is rolled back, and only node 5 of those that are up can prove it. Node 1 meets as many
/// nodes as a quorum has, but not that one: it loses its time source, and so asks for no way round the broken link.
fn assert_an_unmet_witness_elects_nobody(mut scene: Scene, copied: &[NodeId], others: &[NodeId]) {
    let range = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.move_lease(RangeId::FIRST_DATA, N5).await);
    let copies = Vec::from_iter(copied.iter().map(|it| (*it, copy_of_files(&mut scene, *it))));
    scene.run_for(ms(3000));
    scene.network.cut(&[N4], &[N1, N2, N3, N5]);
    scene.run_for(ms(100));
    let image = scene.copy_disk(N1);
    scene.run_for(ms(3000));
    pay_and_swap(&mut scene, copies.into_iter().chain([(N1, image)]));
    break_link(&mut scene, N1, N5);
    [&[N1], copied, others].concat().into_iter().for_each(|node| scene.start(node));
    let epsilon = scene.machine(N1).clock.epsilon.take();
    assert_nobody_leads(&mut scene, range);
    assert_eq!(scene.halts, []);

    scene.machine(N1).clock.epsilon = epsilon;
    scene.run_for(ms(3000));
    assert_eq!(scene.halts, [(N1, Halt::Forgotten)]);
}

#[test]
fn a_rolled_back_volume_does_not_meet_a_copy_in_place_of_its_witness() {
    assert_an_unmet_witness_elects_nobody(five_nodes(), &[N2, N3], &[]);
}

#[test]
fn a_rolled_back_volume_does_not_meet_a_former_member_in_place_of_its_witness() {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(5) }, &[(ALICE, 3), (BOB, 3)]);
    let (range, former) = (scene.range_of(BOB), NodeId(6));
    scene.ask(async move |client| client.raw.move_replica(range, N5, former).await);
    scene.run_for(ms(3000));
    scene.cut_power(former);
    scene.ask(async move |client| client.raw.move_replica(range, former, N5).await);
    assert_an_unmet_witness_elects_nobody(scene, &[N2], &[former]);
}

/// Every voter that is up is needed, and nodes 1 and 2 meet only by way of a third.
#[test]
fn a_range_serves_after_a_blackout_though_the_link_between_two_voters_is_broken() {
    let cases = [(3, &[N1, N2, N3][..]), (5, &[N1, N2, N3, N4])];
    for (outage, (size, up)) in Outage::BOTH.into_iter().flat_map(|it| cases.map(|case| (it, case)))
    {
        let mut scene = Scene::new(&Layout::plain(size), &[(ALICE, 3), (BOB, 3)]);
        let nodes = scene.nodes();
        outage.strike(&mut scene, &nodes);
        break_link(&mut scene, N1, N2);
        up.iter().for_each(|node| scene.start(*node));
        if size == 5 {
            outage.stand_in_if_needed(&mut scene, N5);
        }
        scene.run_for(ms(5000));
        assert!(scene.leaseholder(BOB).is_some(), "nothing is served after {outage:?}");
        scene.pay(ALICE, BOB, 5).result.unwrap();
    }
}

/// Node 1 has no time source, and so finds no way round to nodes 4 and 5. They lag, so only node 2 or 3
/// can be elected, and node 1 is always the first to answer those.
#[test]
fn a_fifth_voter_that_some_cannot_meet_does_not_keep_four_from_serving() {
    for outage in Outage::BOTH {
        let mut scene = five_nodes();
        pay_and_strike(&mut scene, outage, []);
        for far in [N4, N5] {
            outage.strike(&mut scene, &[far]);
            break_link(&mut scene, N1, far);
            [N2, N3].into_iter().for_each(|near| scene.network.delay_one_way(far, near, ms(5)));
        }
        scene.nodes().into_iter().for_each(|node| scene.start(node));
        let epsilon = scene.machine(N1).clock.epsilon.take();
        outage.stand_in_if_needed(&mut scene, N1);
        if outage == Outage::PowerCut {
            scene.machine(N1).clock.epsilon = epsilon;
            scene.start(N1);
        }
        scene.run_for(ms(10_000));
        assert!(scene.leaseholder(BOB).is_some(), "nothing is served after {outage:?}");
        assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    }
}

/// Node 1 meets node 5 while that runs on an old copy of its files. Then node 5's own disk is back.
#[test]
fn a_rolled_back_volume_does_not_meet_its_witness_on_another_disk() {
    let mut scene = five_nodes();
    let range = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.move_lease(RangeId::FIRST_DATA, N5).await);
    let [copy, stand_in] = [N2, N5].map(|node| copy_of_files(&mut scene, node));
    scene.run_for(ms(3000));
    scene.network.cut(&[N4], &[N1, N2, N3, N5]);
    scene.run_for(ms(100));
    let image = scene.copy_disk(N1);
    scene.run_for(ms(3000));
    pay_and_swap(&mut scene, [(N1, image), (N2, copy)]);
    scene.cut_power(N5);
    let own = scene.copy_disk(N5);
    scene.swap_disk(N5, stand_in);
    [N1, N2, N5].into_iter().for_each(|node| scene.start(node));
    assert_nobody_leads(&mut scene, range);

    scene.cut_power(N5);
    scene.swap_disk(N5, own);
    scene.network.cut_one_way(&[N5], &[N1]);
    scene.start(N5);
    assert_nobody_leads(&mut scene, range);
    assert_eq!(scene.halts, []);
    scene.network.heal();
    scene.run_for(ms(2000));
    assert!(scene.halts.contains(&(N1, Halt::Forgotten)));
}

/// Node 2 hears only from the leader, which needs its promise.
#[test]
fn four_nodes_go_on_if_one_restarts_and_another_is_emptied_under_a_leader_of_every_range() {
    for outage in Outage::BOTH {
        let mut scene = five_nodes();
        for range in [RangeId::DIRECTORY, RangeId::FIRST_DATA, scene.range_of(BANK.0)] {
            scene.ask(async move |client| client.raw.move_lease(range, N3).await);
        }
        outage.strike(&mut scene, &[N1, N2, N5]);
        scene.swap_disk(N1, Disk::default());
        [N1, N2].into_iter().for_each(|node| scene.start(node));
        outage.stand_in_if_needed(&mut scene, N5);
        scene.run_for(ms(10_000));
        scene.pay(ALICE, BOB, 5).result.unwrap();
        scene.start(N5);
        scene.verify();
    }
}

/// Of three nodes, 1 and 2 commit. Node 2 then cannot read the entry, and does not know that it was
/// committed. Node 1 goes back to `age` before it. So the payment is nowhere. Returns whether the range serves.
fn serves_with_damage_beside_a_rollback(age: Duration, reboots: bool) -> bool {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1)]);
    let range = scene.range_of(ALICE);
    scene.run_for(ms(3000));
    scene.cut_power(N3);
    scene.run_for(ms(2000));
    let image = scene.copy_disk(N1);
    scene.run_for(age);
    let applied = scene.serving(ALICE).unwrap().1.state().applied.index;
    let payment = scene.begin_paying(ALICE, BANK.0, 1);
    while scene.serving(ALICE).unwrap().1.state().applied.index == applied {
        scene.run_for(ms(1) / 20);
    }
    drop(payment);
    scene.kill(N1);
    scene.cut_power(N2);
    scene.damage_entry(N2, range, applied + 1);
    if reboots {
        scene.swap_disk(N1, image)
    } else {
        scene.swap_disk_without_reboot(N1, image)
    }
    scene.run_for(ms(100));
    scene.ignore_invariants();
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(30_000));
    assert!(testhooks::was_reached("vote yielded"));
    scene.leaseholder(ALICE).is_some()
}

#[test]
fn a_yielded_vote_drops_no_entry_beside_a_rollback_that_its_caster_can_prove() {
    assert!(!serves_with_damage_beside_a_rollback(ms(3000), true));
}

#[test]
fn a_yielded_vote_drops_no_entry_beside_a_rollback_that_a_boot_token_shows() {
    assert!(!serves_with_damage_beside_a_rollback(ms(0), false));
}

/// Two of three voters have forgotten. To all three it is a blackout, before the entry was committed.
#[test]
fn a_damaged_entry_beside_a_rollback_that_nobody_can_show_is_outside_the_fault_model() {
    assert!(serves_with_damage_beside_a_rollback(ms(0), true));
}
