//! A node does not take its own engine for an older copy after a crash.

use tally_sim::{Disk, DiskPart, Layout, Scene, World, ms};
use tally_types::{NodeId, RangeId};

const EMPTIED: NodeId = NodeId(3);
const RANGES: [RangeId; 2] = [RangeId::DIRECTORY, RangeId::FIRST_DATA];

/// Has the node take two snapshots, and then a sync of its log, in one turn. About every other time,
/// that sync is of a new mark.
fn install_both_ranges_as_the_log_syncs(scene: &mut Scene) {
    scene.swap_disk(EMPTIED, Disk::default());
    scene.machine(EMPTIED).disk_latency.log = ms(40);
    scene.start(EMPTIED);
    scene.hang_part_of_disk(EMPTIED, DiskPart::Queries);
    scene.run_for(ms(1500));

    let is_syncing = |world: &mut World| !world.status(EMPTIED).unwrap().log_stalled.is_zero();
    assert!(scene.run_until(ms(1), ms(1000), |world| !is_syncing(world)));
    assert!(scene.run_until(ms(1), ms(1000), is_syncing));
    scene.pause(EMPTIED);
    scene.free_disk(EMPTIED);
    scene.run_for(ms(50));
    scene.resume(EMPTIED);
    // That is time for the flush, and for the log to note it.
    scene.run_for(ms(150));
    assert!(RANGES.iter().all(|range| scene.replica(EMPTIED, *range).is_some()));
}

/// Each snapshot's batch follows one that has the engine's record of the store.
#[test]
fn a_node_that_installs_two_snapshots_as_a_mark_is_synced_does_not_doubt_its_engine() {
    let mut scene = Scene::new(&Layout::plain(3), &[]);
    for _ in 0..12 {
        install_both_ranges_as_the_log_syncs(&mut scene);
        // Each image has lost another part of what was not flushed.
        for image in [(); 8].map(|()| scene.copy_disk(EMPTIED)) {
            scene.swap_disk(EMPTIED, image);
            scene.start(EMPTIED);
            assert_eq!(scene.machine(EMPTIED).node().unwrap().loss(), None);
        }
        scene.settle();
    }
    scene.verify();
}
