//! Helps to run a scenario twice: once with processes that are killed, and once with machines that lose power.

use tally_sim::{Disk, World, ms};
use tally_types::NodeId;

/// How nodes go down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Their machines stay up, and keep their boot tokens.
    Kill,
    /// Their machines reboot.
    PowerCut,
}

impl Outage {
    pub const BOTH: [Self; 2] = [Self::Kill, Self::PowerCut];

    pub fn strike(self, world: &mut World, nodes: &[NodeId]) {
        for &node in nodes {
            match self {
                Self::Kill => world.kill(node),
                Self::PowerCut => world.cut_power(node),
            }
        }
    }

    /// After a power cut the others must refuse, until an empty node stands in for the `fifth`. After a
    /// kill they need nobody.
    #[track_caller]
    pub fn stand_in_if_needed(self, world: &mut World, fifth: NodeId) {
        if self == Self::PowerCut {
            assert_nobody_serves(world);
            world.swap_disk(fifth, Disk::default());
            world.start(fifth);
        }
    }
}

#[track_caller]
pub fn assert_nobody_serves(world: &mut World) {
    let serves = |world: &mut World| {
        let leads = |node| world.status(node).is_some_and(|status| status.leases > 0);
        world.nodes().into_iter().any(leads)
    };
    world.run_for(ms(1000));
    assert!(!world.run_until(ms(10), ms(15_000), serves), "a range has a leader");
}
