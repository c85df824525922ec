//! A founder that is away when its cluster is founded keeps its place.

use tally_sim::{Disk, Layout, Rng, World, ms};
use tally_types::NodeId;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);

/// Node 1 goes down before its first step, or at some moment of the founding. Two more disks are lost before it is back.
#[test]
fn a_founder_that_misses_the_founding_does_not_count_as_a_lost_disk() {
    for down_at in (0..1600).step_by(100) {
        let mut world = World::new(&Layout::plain(5), Rng::new(0));
        if down_at > 0 {
            world.run_for(ms(down_at));
        }
        world.cut_power(N1);
        world.run_for(ms(5000));
        [N3, N5].into_iter().for_each(|node| world.swap_disk(node, Disk::default()));
        [N1, N3, N5].into_iter().for_each(|node| world.start(node));
        world.verify();
        assert_eq!(world.halts, [], "down at {down_at} ms");
    }
}

#[test]
fn a_founder_keeps_its_place_though_every_disk_that_met_it_has_been_replaced() {
    let mut world = World::new(&Layout::plain(5), Rng::new(0));
    world.run_for(ms(500));
    world.cut_power(N1);
    for node in [N2, N3, N4, N5] {
        assert!(world.run_until(ms(100), ms(10_000), |world| {
            [N2, N3, N4, N5].iter().all(|it| world.status(*it).unwrap().ready)
        }));
        world.swap_disk(node, Disk::default());
        world.start(node);
    }
    world.start(N1);
    world.verify();
    assert_eq!(world.halts, []);
}
