//! Engines that hang, or take seconds over one step, while the log still syncs.

use std::time::Duration;

use tally_client::AccountId;
use tally_sim::{BANK, Disk, DiskPart, Layout, Scene, ms};
use tally_types::NodeId;

const ALICE: u64 = 10;
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);

fn assert_node_2_gives_way_and_comes_back(mut scene: Scene) {
    scene.run_for(ms(8000));
    assert!(scene.leaseholder(ALICE).is_some_and(|node| node != N2), "the lease has not moved");
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    let status = scene.status(N2).unwrap();
    assert!(status.engine_stuck && !status.ready);
    scene.free_disk(N2);
    scene.verify();
}

#[test]
fn a_leaseholder_whose_reads_hang_transfers_its_lease() {
    let mut layout = Layout::plain(5);
    layout.limits.cached_rows = 0;
    let mut scene = Scene::new(&layout, &[(ALICE, 2)]);
    scene.run_for(ms(4000));
    scene.hang_part_of_disk(N2, DiskPart::Queries);
    let _payment = scene.begin_paying(ALICE, BANK.0, 1);
    assert_node_2_gives_way_and_comes_back(scene);
}

#[test]
fn a_leaseholder_whose_writes_hang_transfers_its_lease() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2)]);
    scene.hang_part_of_disk(N2, DiskPart::Writes);
    scene.pay(ALICE, BANK.0, 1).result.unwrap();
    // The next tenure waits for the engine.
    scene.ask(async |client| client.raw.split(AccountId(1000)).await.or(Ok(())));
    assert_node_2_gives_way_and_comes_back(scene);
}

/// Node 3 is emptied, and each of `slow`'s queries then takes four seconds.
fn assert_snapshot_arrives(slow: NodeId) {
    let mut layout = Layout::plain(3);
    layout.limits.chunk_bytes = 256;
    let mut scene = Scene::new(&layout, &[(ALICE, 2)]);
    scene.keep_paying(ALICE, BANK.0, 100, ms(1));
    let range = scene.range_of(ALICE);
    scene.swap_disk(N3, Disk::default());
    scene.start(N3);
    for _ in 0..50 {
        scene.hang_part_of_disk(slow, DiskPart::Queries);
        scene.run_for(ms(4000));
        scene.free_disk(slow);
        scene.run_for(Duration::from_micros(1));
    }
    assert!(scene.replica(N3, range).is_some(), "the snapshot never arrived");
    scene.verify();
}

#[test]
fn a_snapshot_waits_for_a_receiver_that_is_slow_to_stage_each_chunk() {
    assert_snapshot_arrives(N3);
}

#[test]
fn a_snapshot_waits_for_a_sender_that_is_slow_to_read_each_chunk() {
    assert_snapshot_arrives(N2);
}
