//! After a blackout, nothing that the directory needs may wait for the directory.

use std::thread;

use tally_client::AccountId;
use tally_ledger::keys;
use tally_sim::{BANK, Disk, DiskPart, Layout, Plan, Scene, World, ms};
use tally_storage::Query;
use tally_types::{DIRECTORY_PREFIX, Duty, NodeId, RangeId, ScanKind, Span, testhooks};

const ALICE: u64 = 10;
const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);

/// The one spare is in the zone of node 1.
fn with_spare(voters: u16) -> Scene {
    Scene::new(&Layout { spares: 1, ..Layout::plain(voters) }, &[(ALICE, 2)])
}

fn assign(scene: &mut Scene, node: NodeId, duty: Duty) {
    let id = Some(format!("{:?}", scene.time()));
    scene.ask(async move |client| client.raw.assign(node, duty, id).await);
}

fn ranges(scene: &Scene) -> [RangeId; 3] {
    [RangeId::FIRST_DATA, scene.range_of(ALICE), RangeId::DIRECTORY]
}

fn shift(scene: &mut Scene, range: RangeId, from: NodeId, to: NodeId) {
    scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
}

/// Gives all of `old`'s replicas to `new`, and decommissions `old`.
fn replace(scene: &mut Scene, old: NodeId, new: NodeId) {
    assign(scene, new, Duty::Serve);
    scene.run_for(ms(5000));
    ranges(scene).into_iter().for_each(|range| shift(scene, range, old, new));
    assign(scene, old, Duty::Decommission);
    scene.run_for(ms(5000));
    assert!(scene.refuses(N2, old));
}

fn black_out(scene: &mut Scene, emptied: &[NodeId]) {
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    emptied.iter().for_each(|node| scene.swap_disk(*node, Disk::default()));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
}

/// Waits for a range's election, and returns the winner.
fn await_leader(scene: &mut Scene, range: RangeId) -> NodeId {
    let leader = |world: &World| {
        let leads = |node: &NodeId| world.replica(*node, range).is_some_and(|it| it.leads());
        world.nodes().into_iter().find(leads)
    };
    scene.run_until(ms(1), ms(30_000), |world| leader(world).is_some());
    leader(scene).expect("the range elects a leader")
}

#[test]
fn nodes_that_missed_a_recommission_take_its_voter_back() {
    for (absent, emptied) in [(&[N4, N5][..], &[][..]), (&[N5], &[N2]), (&[N4, N5], &[N1, N2])] {
        let mut scene = with_spare(5);
        replace(&mut scene, N1, N6);
        absent.iter().for_each(|node| scene.kill(*node));
        replace(&mut scene, N6, N1);
        scene.pay(ALICE, BANK.0, 5).result.unwrap();
        black_out(&mut scene, emptied);
        scene.verify();
        assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
        assert!([N1, N2, N3, N4, N5].iter().all(|node| scene.refuses(*node, N6)));
    }
}

#[test]
fn a_voter_is_taken_back_though_only_it_remembers_its_recommission() {
    let mut scene = with_spare(3);
    replace(&mut scene, N1, N4);
    scene.kill(N3);
    let image = scene.copy_disk(N2);
    replace(&mut scene, N4, N1);
    scene.pay(ALICE, BANK.0, 5).result.unwrap();
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    scene.swap_disk(N2, image);
    [N1, N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.verify();
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
}

#[test]
fn a_decommissioned_node_stays_refused_for_as_long_as_the_directory_is_down() {
    let mut scene = with_spare(3);
    replace(&mut scene, N1, N4);
    replace(&mut scene, N4, N1);
    // This disk knows of a recommission, and not of what followed.
    let image = scene.copy_disk(N1);
    replace(&mut scene, N1, N4);
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    scene.swap_disk(N1, image);
    scene.swap_disk(N3, Disk::default());
    [N1, N2, N3].into_iter().for_each(|node| scene.start(node));
    assert!(!scene.run_until(ms(10), ms(60_000), |world| !world.refuses(N2, N1)));
    assert!(scene.refuses(N3, N1), "an empty node learns the list from its peers");
    scene.start(N4);
    scene.verify();
    assert!([N2, N3, N4].iter().all(|node| scene.refuses(*node, N1)));
}

#[test]
fn a_decommissioned_node_stays_refused_after_a_recovery_until_it_is_recommissioned() {
    for lost in [&[1, 3, 4][..], &[3, 4]] {
        let mut scene = with_spare(3);
        replace(&mut scene, N1, N4);
        scene.recover(lost).unwrap();
        scene.settle();
        scene.run_for(ms(3000));
        assert!([N2, N3, N4].iter().all(|node| scene.refuses(*node, N1)));
        scene.client = scene.client(None);
        replace(&mut scene, N4, N1);
        scene.verify();
    }
}

/// The leaver is off for good if any node has heard that it is decommissioned.
#[test]
fn a_blackout_at_any_moment_of_a_leavers_last_move_is_outlived() {
    let moments = (0..30).step_by(2).chain([60, 150, 400, 800, 1500]);
    for (number, moment) in moments.enumerate() {
        for last in [1, 2] {
            let mut scene = with_spare(3);
            let (all, last) = (ranges(&scene), ranges(&scene)[last]);
            all.iter().filter(|it| **it != last).for_each(|it| shift(&mut scene, *it, N1, N4));
            assign(&mut scene, N1, Duty::Decommission);
            scene.machine(N3).disk_latency.log = ms(100);
            let raw = scene.client.raw.clone();
            let order = async move { raw.move_replica(last, N1, N4).await };
            let _order = scene.client.runtime().spawn(order);
            assert!(scene.run_until(ms(1) / 4, ms(10_000), |world| {
                world.replica(N2, last).unwrap().descriptor().is_joint()
            }));
            scene.run_for(ms(moment));
            let is_gone = scene.nodes().into_iter().any(|node| scene.refuses(node, N1));
            black_out(&mut scene, [&[][..], &[N2], &[N4]][number % 3]);
            if is_gone {
                scene.cut_power(N1);
            }
            scene.machine(N3).disk_latency.log = ms(1);
            scene.verify();
        }
    }
}

#[test]
fn a_directory_leader_that_cannot_read_its_rows_gives_way_to_a_node_with_no_lane() {
    for hangs in [false, true] {
        let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 3)]);
        black_out(&mut scene, &[N2]);
        let leader = await_leader(&mut scene, RangeId::DIRECTORY);
        if hangs {
            scene.hang_part_of_disk(leader, DiskPart::Queries);
        } else {
            let (span, kind) = (Span::of_prefix(DIRECTORY_PREFIX), ScanKind::Rows(1024));
            let rows = Query::Scan { span, at: scene.time(), kind };
            assert!(scene.damage_block(leader, &rows));
        }
        let serves = |world: &mut World| world.status(N2).is_some_and(|it| it.ready);
        assert!(scene.run_until(ms(100), ms(30_000), serves), "{}", scene.unsettled());
        scene.pay(ALICE, BANK.0, 5).result.unwrap();
        scene.free_disk(leader);
        // The bad page may reach into the next range.
        scene.ask(async |client| client.raw.compare_replicas().await);
        scene.verify();
    }
    assert!(testhooks::was_reached("replica damaged"));
}

/// As when all machines read their shared storage at once. No node then wants more leases.
#[test]
fn a_damaged_leader_gives_way_though_every_disk_is_slow() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 2)]);
    let range = scene.range_of(ALICE);
    scene.nodes().into_iter().for_each(|node| scene.machine(node).disk_latency.log = ms(500));
    black_out(&mut scene, &[]);
    let leader = await_leader(&mut scene, range);
    assert!(scene.damage_block(leader, &Query::Head(keys::account(AccountId(ALICE)))));
    let paid = scene.keep_paying(ALICE, BANK.0, 400, ms(100));
    assert!(testhooks::was_reached("replica damaged"));
    assert!(paid[399].result.is_ok(), "{:?}", paid[399]);
    scene.nodes().into_iter().for_each(|node| scene.machine(node).disk_latency.log = ms(1));
    scene.verify();
}

#[test]
fn seeds_with_cold_starts_pass() {
    let run = |seed| {
        let outcome = Plan::new(seed).with_cold_starts().run();
        outcome.verdict.unwrap_or_else(|problem| panic!("seed {seed}: {problem}"));
        outcome.reached.into_keys()
    };
    let reached: Vec<_> = thread::scope(|scope| {
        let share = |first| scope.spawn(move || Vec::from_iter((first..first + 8).flat_map(run)));
        [0, 8, 16, 24].map(share).into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    for path in ["recommission learnt from a peer", "replica damaged"] {
        assert!(reached.contains(&path), "no seed reached: {path}");
    }
}
