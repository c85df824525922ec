//! A store's id lasts for one boot, and a quorum is a majority of admitted stores or else every voter.
//! See `journal/boot-tokens.md`.

use tally_node::Halt;
use tally_range::Disk::{Blank, Own, Restored};
use tally_sim::{Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId};

use crate::outages::{Outage, assert_nobody_serves};

pub const ALICE: u64 = 10;
pub const BOB: u64 = 20;

pub const N1: NodeId = NodeId(1);
pub const N2: NodeId = NodeId(2);
pub const N3: NodeId = NodeId(3);
pub const N4: NodeId = NodeId(4);
pub const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);
pub const ALL: [NodeId; 5] = [N1, N2, N3, N4, N5];

pub fn five_nodes() -> Scene {
    Scene::new(&Layout::plain(5), &[(ALICE, 3), (BOB, 3)])
}

pub fn start(world: &mut World, nodes: &[NodeId]) {
    nodes.iter().for_each(|node| world.start(*node));
}

/// What a node's store is to the directory's range.
fn disk_of(world: &World, node: NodeId) -> tally_range::Disk {
    world.replica(node, RangeId::DIRECTORY).unwrap().disk()
}

pub fn assert_paid(mut scene: Scene) {
    scene.network.heal();
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.verify();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

/// Nodes 1, 2 and 3 commit, and every node is killed. Returns images of those three from just before the
/// commit, which nodes 4 and 5 cannot contradict.
pub fn pay_unwitnessed(scene: &mut Scene) -> [Disk; 3] {
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.run_for(ms(2000));
    let images = [N1, N2, N3].map(|node| scene.copy_disk(node));
    scene.pay(ALICE, BOB, 5).result.unwrap();
    Outage::Kill.strike(scene, &ALL);
    scene.run_for(ms(100));
    scene.network.heal();
    images
}

#[test]
fn a_store_keeps_its_id_through_a_restart_but_not_through_a_reboot() {
    let mut scene = five_nodes();
    for (outage, disk) in [(Outage::Kill, Own), (Outage::PowerCut, Restored), (Outage::Kill, Own)] {
        outage.strike(&mut scene, &[N1]);
        scene.start(N1);
        assert_eq!(disk_of(&scene, N1), disk, "after {outage:?}");
        scene.settle();
    }
    scene.verify();
}

/// No leader vouches for the run that writes the token, so only the token needs the log to list it.
#[test]
fn starts_that_fail_do_not_turn_a_boot_token_against_its_own_store() {
    let mut scene = five_nodes();
    pay_unwitnessed(&mut scene);
    for node in [N1, N2, N3] {
        scene.start(node);
        scene.kill(node);
        (0..100).for_each(|_| scene.fail_to_start(node));
    }
    start(&mut scene, &[N1, N2, N3]);
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    assert_paid(scene);
}

/// An operator whose snapshots do not serve may well try them again, or try empty disks in between.
#[test]
fn a_majority_that_is_rolled_back_again_with_no_reboot_still_refuses() {
    let mut scene = five_nodes();
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.run_for(ms(2000));
    let images = |scene: &mut Scene| [N1, N2, N3].map(|node| scene.copy_disk(node));
    let (first, second) = (images(&mut scene), images(&mut scene));
    pay_unwitnessed(&mut scene);
    scene.ignore_invariants();
    for disks in [first, Default::default(), second] {
        Outage::Kill.strike(&mut scene, &ALL);
        for (node, disk) in ALL.into_iter().zip(disks) {
            scene.swap_disk_without_reboot(node, disk);
        }
        start(&mut scene, &ALL);
        assert_nobody_serves(&mut scene);
    }
}

/// After two emptyings, the tokens no longer name the images' stores.
#[test]
fn a_majority_that_is_rolled_back_to_before_its_disks_were_emptied_refuses() {
    for emptyings in [1, 2] {
        let mut scene = five_nodes();
        Outage::Kill.strike(&mut scene, &ALL);
        let images = [(); 2].map(|()| ALL.map(|node| scene.copy_disk(node)));
        start(&mut scene, &ALL);
        for node in ALL.repeat(emptyings) {
            scene.kill(node);
            scene.swap_disk_without_reboot(node, Default::default());
            scene.start(node);
            scene.run_for(ms(10_000));
        }
        scene.pay(ALICE, BOB, 5).result.unwrap();
        scene.ignore_invariants();
        for disks in images {
            Outage::Kill.strike(&mut scene, &ALL);
            for (node, disk) in ALL.into_iter().zip(disks) {
                scene.swap_disk_without_reboot(node, disk);
            }
            start(&mut scene, &ALL);
            assert_nobody_serves(&mut scene);
        }
    }
}

/// Bug 1014. The tokens name later stores of the images' own lineages.
#[test]
fn a_majority_that_is_rolled_back_to_before_a_rolling_reboot_refuses() {
    let mut scene = five_nodes();
    Outage::Kill.strike(&mut scene, &ALL);
    let images = [(); 2].map(|()| ALL.map(|node| scene.copy_disk(node)));
    start(&mut scene, &ALL);
    for node in ALL {
        scene.cut_power(node);
        scene.start(node);
        scene.run_for(ms(10_000));
    }
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.ignore_invariants();
    for disks in images {
        Outage::Kill.strike(&mut scene, &ALL);
        for (node, disk) in ALL.into_iter().zip(disks) {
            scene.swap_disk_without_reboot(node, disk);
        }
        start(&mut scene, &ALL);
        assert_nobody_serves(&mut scene);
    }
}

/// Bug 801. The image is of a store that has never run.
#[test]
fn a_founders_first_image_founds_no_second_cluster_in_the_same_boot() {
    let mut scene = five_nodes();
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.ignore_invariants();
    for _ in 0..2 {
        Outage::Kill.strike(&mut scene, &ALL);
        for node in ALL {
            let disk =
                if node == N1 { scene.founders_disk(Layout::CLUSTER) } else { Disk::default() };
            scene.swap_disk_without_reboot(node, disk);
        }
        start(&mut scene, &ALL);
        assert_eq!(disk_of(&scene, N1), Blank);
        assert_nobody_serves(&mut scene);
    }
}

/// Bug 443. Those machines have not rebooted, so their tokens name the disks' predecessors.
#[test]
fn current_disks_serve_on_the_machines_whose_stores_they_replaced() {
    let mut scene = five_nodes();
    let first_tokens = ALL.map(|node| {
        scene.kill(node);
        let token = scene.machine(node).boot_token;
        scene.swap_disk(node, Disk::default());
        scene.start(node);
        scene.run_for(ms(10_000));
        token
    });
    scene.pay(ALICE, BOB, 5).result.unwrap();
    Outage::Kill.strike(&mut scene, &ALL);
    for (node, token) in ALL.into_iter().zip(first_tokens) {
        scene.machine(node).boot_token = token;
    }
    start(&mut scene, &ALL);
    assert_eq!(disk_of(&scene, N1), Restored);
    assert_paid(scene);
}

#[test]
fn any_three_processes_serve_after_all_five_were_killed() {
    for three in [[N1, N2, N3], [N3, N4, N5], [N1, N4, N5]] {
        let mut scene = five_nodes();
        pay_unwitnessed(&mut scene);
        start(&mut scene, &three);
        assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
        scene.pay(BOB, ALICE, 1).result.unwrap();
    }
}

#[test]
fn a_process_that_restarts_while_two_nodes_are_down_needs_no_fourth() {
    for outage in Outage::BOTH {
        let mut scene = five_nodes();
        Outage::PowerCut.strike(&mut scene, &[N4, N5]);
        outage.strike(&mut scene, &[N1]);
        scene.start(N1);
        if outage == Outage::PowerCut {
            scene.start(N4);
        }
        outage.stand_in_if_needed(&mut scene, N5);
        scene.run_for(ms(5000));
        scene.pay(ALICE, BOB, 5).result.unwrap();
        assert_paid(scene);
    }
}

#[test]
fn after_a_blackout_the_nodes_name_those_that_are_gone_and_two_empty_ones_stand_in() {
    let mut scene = five_nodes();
    pay_unwitnessed(&mut scene);
    Outage::PowerCut.strike(&mut scene, &ALL);
    start(&mut scene, &[N3, N4, N5]);
    for gone in [&[N1, N2][..], &[N2]] {
        assert_nobody_serves(&mut scene);
        assert_eq!(scene.status(N4).unwrap().silent_voters, gone);
        scene.swap_disk(gone[0], Disk::default());
        scene.start(gone[0]);
    }
    assert_paid(scene);
}

#[test]
fn rolling_reboots_stop_no_payment() {
    let mut scene = five_nodes();
    for node in ALL.repeat(2) {
        scene.cut_power(node);
        scene.start(node);
        scene.pay(ALICE, BOB, 1).result.unwrap();
        assert!(scene.run_until(ms(10), ms(5000), |world| world.status(node).unwrap().ready));
    }
    scene.verify();
    assert_eq!(scene.halts, []);
}

/// Every follower must log the new store's generation, and goes on promising meanwhile.
#[test]
fn a_follower_that_reboots_costs_no_lease() {
    for sync_time in [ms(1), ms(30), ms(150)] {
        let mut scene = five_nodes();
        ALL.into_iter().for_each(|node| scene.machine(node).disk_latency.log = sync_time);
        scene.keep_paying(ALICE, BOB, 100, ms(50));
        let opened = |world: &World| {
            [N1, N2, N3].map(|node| world.status(node).unwrap().counters.leases_opened)
        };
        let before = opened(&scene);
        for node in [N4, N5].repeat(3) {
            scene.cut_power(node);
            scene.start(node);
            scene.keep_paying(ALICE, BOB, 100, ms(50));
        }
        assert_eq!(opened(&scene), before, "with syncs of {sync_time:?}");
    }
}

/// A load balancer would otherwise drop every node of the cluster for one cell's sake.
#[test]
fn a_rebooted_node_is_ready_though_another_cell_has_no_leader() {
    let mut scene = Scene::new(&Layout { spares: 5, ..Layout::plain(5) }, &[(ALICE, 1), (BOB, 1)]);
    let range = scene.range_of(ALICE);
    for (from, to) in (1..=5).map(|id| (NodeId(id), NodeId(id + 5))) {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.settle();
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    (1..=9).for_each(|node| scene.start(NodeId(node)));
    scene.run_for(ms(10_000));
    assert_eq!(scene.leaseholder(ALICE), None);
    assert!(ALL.iter().all(|node| scene.status(*node).unwrap().ready));
    assert_eq!(scene.status(N6).unwrap().silent_voters, [NodeId(10)]);
}

#[test]
fn two_volumes_that_nobody_can_contradict_lose_no_commit_even_with_every_voter_up() {
    for outage in Outage::BOTH {
        let mut scene = five_nodes();
        let [first, second, _] = pay_unwitnessed(&mut scene);
        outage.strike(&mut scene, &ALL);
        scene.swap_disk(N1, first);
        scene.swap_disk(N2, second);
        start(&mut scene, &[N1, N2, N4, N5]);
        assert_nobody_serves(&mut scene);
        assert_paid(scene);
    }
}

/// The control of the test above: it is the lack of tokens that keeps the two out.
#[test]
fn a_volume_that_is_restored_with_its_machines_memory_is_outside_the_fault_model() {
    let mut scene = five_nodes();
    scene.network.cut(&[N1, N2, N3], &[N4, N5]);
    scene.run_for(ms(2000));
    let image = scene.copy_disk_and_token(N1);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    Outage::Kill.strike(&mut scene, &[N2, N3]);
    scene.swap_disk(N1, image);
    scene.ignore_invariants();
    scene.network.heal();
    scene.start(N1);
    assert_eq!(scene.balance(BOB), Scene::FUNDS);
}

/// Each image lacks only the last few syncs, and no peer holds a later mark.
#[test]
fn a_majority_that_is_rolled_back_with_no_reboot_is_known_to_have_forgotten() {
    let mut scene = five_nodes();
    for (node, image) in [N1, N2, N3].into_iter().zip(pay_unwitnessed(&mut scene)) {
        scene.swap_disk_without_reboot(node, image);
    }
    start(&mut scene, &ALL);
    assert_eq!(ALL.map(|node| disk_of(&scene, node)), [Blank, Blank, Blank, Own, Own]);
    assert_nobody_serves(&mut scene);
}

/// Each of these starts writes to the log, and leaves the old token as it was.
#[test]
fn no_number_of_failed_starts_brings_an_old_log_level_with_its_token() {
    let mut scene = five_nodes();
    let [image, ..] = pay_unwitnessed(&mut scene);
    scene.swap_disk_without_reboot(N1, image);
    let token = scene.machine(N1).boot_token;
    for _ in 0..20 {
        scene.start(N1);
        assert_ne!(disk_of(&scene, N1), Own);
        scene.run_for(ms(2000));
        scene.kill(N1);
        scene.machine(N1).boot_token = token;
    }
    start(&mut scene, &[N1, N4, N5]);
    assert_nobody_serves(&mut scene);
    assert_paid(scene);
}

/// The process may end between a sync and its token, or between its first write and its first token.
#[test]
fn a_log_that_is_ahead_of_its_token_is_proved() {
    let mut scene = five_nodes();
    let token = scene.machine(N1).boot_token;
    scene.pay(ALICE, BOB, 5).result.unwrap();
    for _ in 0..3 {
        scene.kill(N1);
        scene.machine(N1).boot_token = token;
        scene.start(N1);
        assert_eq!(disk_of(&scene, N1), Own);
    }
    assert_paid(scene);
}

/// The log is whole, and matches the token. But it has dropped what the older engine lacks.
#[test]
fn a_token_does_not_prove_an_engine_that_has_gone_back() {
    let mut layout = Layout::plain(5);
    (layout.limits.log_bytes, layout.limits.flush_bytes) = (1, 1);
    let mut scene = Scene::new(&layout, &[(ALICE, 3), (BOB, 3)]);
    let old = scene.copy_disk(N1);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.run_for(ms(2000));
    scene.kill(N1);
    let torn = old.with_log_of(scene.copy_disk(N1));
    scene.swap_disk_without_reboot(N1, torn);
    scene.start(N1);
    assert_eq!(disk_of(&scene, N1), Blank);
    assert_paid(scene);
}

#[test]
fn a_volume_at_another_address_is_a_copy_unless_its_token_proves_it() {
    for (outage, disk) in [(Outage::Kill, Own), (Outage::PowerCut, Blank)] {
        let mut scene = five_nodes();
        outage.strike(&mut scene, &[N1]);
        scene.machine(N1).config.has_moved = true;
        scene.start(N1);
        assert_eq!(disk_of(&scene, N1), disk);
        scene.verify();
    }
}

/// With node 5 cut off, nodes 1 and 2 are replaced in turn, and a commit follows. Their old stores have
/// forgotten nothing that they acknowledged themselves, and their tables name them. Only the old node 2
/// has heard of a replacement, and it cannot tell node 1.
#[test]
fn two_replaced_machines_that_come_back_elect_nobody_who_missed_their_replacement() {
    for (is_clone, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = five_nodes();
        let range = scene.range_of(BOB);
        scene.network.cut(&[N5], &[N1, N2, N3, N4]);
        scene.run_for(ms(1000));
        for node in [N1, N2] {
            scene.pause(node);
            scene.run_for(ms(100));
            scene.network.cut(&[node], &[N1, N2, N3, N4]);
            scene.resume(node);
            // Whatever is in its inbox would tell it of its successor.
            scene.run_for(ms(100));
            let disk = if is_clone { scene.copy_disk(node) } else { Disk::default() };
            scene.replace_machine_with(node, disk);
            scene.network.heal();
            scene.network.cut(&[N5], &[N1, N2, N3, N4]);
            let is_admitted = |world: &mut World| {
                let mut replicas = world.machine(node).node().unwrap().replicas().peekable();
                replicas.peek().is_some() && replicas.all(|it| it.is_caught_up())
            };
            scene.run_for(ms(3000));
            assert!(scene.run_until(ms(10), ms(10_000), is_admitted));
        }
        scene.pay(ALICE, BOB, 5).result.unwrap();
        Outage::PowerCut.strike(&mut scene, &[N1, N2, N3, N4]);
        scene.run_for(ms(100));
        scene.network.heal();
        scene.network.cut(&[N1], &[N2]);
        for node in [N1, N2] {
            if restarts {
                scene.restart_on_old_machine(node)
            } else {
                scene.bring_back_machine(node)
            }
        }
        let is_led = |world: &mut World| {
            [N1, N2, N5].iter().any(|it| world.replica(*it, range).unwrap().leads())
        };
        assert!(!scene.run_until(ms(10), ms(15_000), is_led), "the old stores elect a leader");
        let halt = if restarts { Halt::Superseded } else { Halt::Replaced };
        assert!(scene.halts.contains(&(N1, halt)), "{:?}", scene.halts);
        assert_paid(scene);
    }
}

/// Two empty nodes stand in for those that held the commit, and the third holder was rolled back.
fn stand_in_beside_a_rollback(image: Disk, scene: &mut Scene) {
    Outage::PowerCut.strike(scene, &ALL);
    scene.swap_disk(N1, image);
    [N2, N3].into_iter().for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.ignore_invariants();
    start(scene, &ALL);
}

#[test]
fn two_empty_nodes_and_a_rollback_that_a_peer_can_show_refuse_until_an_old_disk_is_back() {
    let mut scene = five_nodes();
    let image = scene.copy_disk(N1);
    scene.run_for(ms(2000));
    pay_unwitnessed(&mut scene);
    let kept = scene.copy_disk(N3);
    stand_in_beside_a_rollback(image, &mut scene);
    assert_nobody_serves(&mut scene);
    scene.swap_disk(N3, kept);
    assert_paid(scene);
}

/// Three of five have forgotten. To all five, it is a blackout after which two machines were replaced.
#[test]
fn two_empty_nodes_and_a_rollback_that_nobody_can_show_are_outside_the_fault_model() {
    let mut scene = five_nodes();
    let [image, ..] = pay_unwitnessed(&mut scene);
    stand_in_beside_a_rollback(image, &mut scene);
    scene.run_for(ms(10_000));
    assert_eq!(scene.balance(BOB), Scene::FUNDS);
}

/// Bob's range moves from node 5 to node 6, and the directory is on other nodes. The other new voters lose
/// power as the leader, node 3, commits the end of the joint configuration. So they have that entry, but
/// still count on node 5. Then the leader loses power too, and its disk.
fn assert_a_blackout_as_a_voter_leaves_ends(does_leaver_hear: bool, is_leaver_emptied: bool) {
    let mut scene = Scene::new(&Layout { spares: 6, ..Layout::plain(5) }, &[(ALICE, 1), (BOB, 3)]);
    for (from, to) in (1..=5).map(|id| (NodeId(id), NodeId(id + 6))) {
        scene.ask(async move |client| client.raw.move_replica(RangeId::DIRECTORY, from, to).await);
    }
    scene.pay(ALICE, BOB, 5).result.unwrap();
    let (range, client) = (scene.range_of(BOB), scene.client.raw.clone());
    scene.client.runtime().spawn(async move { client.move_replica(range, N5, N6).await }).forget();
    let is_joint =
        |world: &World, node| world.replica(node, range).unwrap().descriptor().is_joint();
    assert!(scene.run_until(ms(1) / 100, ms(10_000), |world| is_joint(world, N3)));
    assert!(scene.run_until(ms(1) / 100, ms(10_000), |world| !is_joint(world, N3)));
    Outage::PowerCut.strike(&mut scene, &[N1, N2, N4, N6]);
    if !does_leaver_hear {
        scene.network.cut(&[N3], &[N5]);
    }
    scene.run_for(ms(5000));

    Outage::PowerCut.strike(&mut scene, &[N3, N5]);
    scene.swap_disk(N3, Disk::default());
    if is_leaver_emptied {
        scene.swap_disk(N5, Disk::default());
    }
    scene.network.heal();
    start(&mut scene, &[N1, N2, N4, N6]);
    scene.run_for(ms(100));
    assert!([N1, N2, N4, N6].iter().all(|node| is_joint(&scene, *node)), "it is not staged");
    start(&mut scene, &[N3, N5]);
    scene.run_for(ms(30_000));
    assert!(scene.leaseholder(BOB).is_some(), "the range waits for a voter that has left");
    assert_paid(scene);
}

#[test]
fn a_voter_that_has_applied_its_leaving_holds_no_range_up_after_a_blackout() {
    assert_a_blackout_as_a_voter_leaves_ends(true, false);
}

#[test]
fn a_voter_that_only_the_directory_could_tell_of_its_leaving_holds_no_range_up_after_a_blackout() {
    assert_a_blackout_as_a_voter_leaves_ends(false, false);
}

#[test]
fn an_empty_node_stands_in_for_a_voter_that_was_leaving_at_a_blackout() {
    assert_a_blackout_as_a_voter_leaves_ends(true, true);
}
