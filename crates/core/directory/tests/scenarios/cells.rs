//! The cells that placement infers stay the same while ranges move.

use tally_directory::Policy;
use tally_types::{Duty, NodeId, Order};

use crate::toy::{Toy, seconds};

/// With five voters in four zones, some ranges have replicas on two anchors.
#[test]
fn ranges_on_two_anchors_do_not_move_for_ever() {
    let mut toy = Toy::new(Policy::default(), 6, 4);
    toy.traffic.bytes_per_key = 20;
    toy.run(seconds(700));
    toy.join(3);
    toy.run(seconds(500));
    toy.order(Order::Assign(NodeId(1), Duty::Decommission)).unwrap();
    toy.run(seconds(500));
    toy.join(1);
    toy.settle();
}
