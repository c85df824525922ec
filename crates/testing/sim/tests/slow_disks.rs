//! A lease leaves a slow disk only if a quorum can do without that disk. See `journal/bugs/bug-675-most-disks-stall.md`.

use std::time::Duration;

use futures::future::join_all;
use tally_client::Error;
use tally_sim::{Layout, Scene, ms};
use tally_types::NodeId;

const ALICE: u64 = 1000;
const BOB: u64 = 2000;

fn scene(nodes: u16, sync_time: Duration) -> Scene {
    let mut scene = Scene::new(&Layout::plain(nodes), &[(ALICE, 1), (BOB, 2)]);
    set_sync_time(&mut scene, sync_time);
    scene
}

fn set_sync_time(scene: &mut Scene, time: Duration) {
    scene.nodes().into_iter().for_each(|node| scene.machine(node).disk_latency.log = time);
}

/// Alice pays for four seconds, and early on some disks `stall`. Both leases must stay put throughout.
fn assert_leases_outlast(mut scene: Scene, stalled: &[u16], stall: Duration) {
    const STEP: Duration = Duration::from_millis(10);
    let (begins, mut payments) = (ms(600), Vec::new());
    for time in (0..400).map(|step| STEP * step) {
        for node in stalled.iter().copied().map(NodeId) {
            if time == begins {
                scene.hang_disk(node);
            } else if time == begins + stall {
                scene.free_disk(node);
            }
        }
        payments.push(scene.begin_paying(ALICE, BOB, 1));
        scene.run_for(STEP);
        let holders = [ALICE, BOB].map(|account| scene.leaseholder(account));
        assert_eq!(holders, [Some(NodeId(1)), Some(NodeId(2))], "at {time:?}, with {stalled:?}");
    }
    set_sync_time(&mut scene, ms(1));
    let payments = scene.finish(join_all(payments));
    assert_eq!(payments.iter().find_map(|paid| paid.result.as_ref().err()), None);
    scene.verify();
}

#[test]
fn a_stall_of_most_disks_costs_no_lease() {
    for sync_time in [ms(1), ms(400)] {
        for stalled in [&[1, 2][..], &[2, 3], &[1, 2, 3]] {
            assert_leases_outlast(scene(3, sync_time), stalled, ms(1200));
        }
        assert_leases_outlast(scene(5, sync_time), &[1, 3, 4], ms(1200));
    }
}

#[test]
fn a_lease_leaves_a_stalled_disk_that_a_quorum_can_do_without() {
    for (nodes, stalled) in [(3, &[1][..]), (5, &[1, 3])] {
        let mut scene = scene(nodes, ms(1));
        stalled.iter().for_each(|node| scene.hang_disk(NodeId(*node)));
        let paid = scene.pay(ALICE, BOB, 1);
        assert!(paid.result.is_ok() && paid.took < ms(1500), "{paid:?}");
        assert!(!stalled.contains(&scene.leaseholder(ALICE).unwrap().0));
        stalled.iter().for_each(|node| scene.free_disk(NodeId(*node)));
        scene.verify();
    }
}

#[test]
fn a_range_whose_disks_all_hang_soon_refuses_writes_for_certain() {
    let mut scene = scene(3, ms(1));
    scene.nodes().into_iter().for_each(|node| scene.hang_disk(node));
    scene.begin_paying(ALICE, BOB, 1).forget();
    scene.run_for(ms(4500));
    assert_eq!(scene.pay(ALICE, BOB, 1).result, Err(Error::Unavailable));
    scene.nodes().into_iter().for_each(|node| scene.free_disk(node));
    scene.verify();
}
