//! Ranges leave a disk before it is full, and go only where there is room.

use tally_directory::placement::Cause;
use tally_types::{NodeId, Order, Rejection, Room};

use crate::{
    placement::{assert_even, assert_spread, busy, bytes, loads, settle},
    toy::{Toy, at, seconds},
};

const GB: u64 = 1_000_000_000;

fn with_disks(nodes: u16, zones: u16, size: u64) -> Toy {
    let mut toy = busy(nodes, zones);
    toy.nodes.values_mut().for_each(|node| node.disk = Some(size));
    toy
}

fn part_free(toy: &Toy, node: u16) -> f64 {
    let room = toy.room(NodeId(node)).unwrap();
    room.spare() as f64 / room.capacity as f64
}

/// Shrinks a node's disk to what it holds.
fn fill_disk(toy: &mut Toy, node: u16) {
    toy.node(node).disk = Some(bytes(toy)[&NodeId(node)] as u64);
}

#[test]
fn ranges_leave_a_full_disk_until_it_has_room_and_do_not_come_back() {
    for (nodes, zones, full) in [(15, 5, 1), (15, 5, 8), (7, 5, 2), (9, 3, 5), (8, 2, 3), (8, 1, 8)]
    {
        let mut toy = with_disks(nodes, zones, 100 * GB);
        fill_disk(&mut toy, full);
        settle(&mut toy, "a full disk");
        let free = part_free(&toy, full);
        assert!((0.2..0.45).contains(&free), "{free} of node {full}, of {nodes} in {zones} zones");
        assert!(toy.causes.contains(&Cause::MoveForRoom));
    }
}

#[test]
fn a_small_disk_never_reaches_its_reserve_while_the_data_grows() {
    let mut toy = with_disks(15, 5, 100 * GB);
    toy.node(8).disk = Some(3 * GB);
    for _ in 0..300 {
        toy.traffic.bytes_per_key += 1;
        toy.run(seconds(1));
        assert!(part_free(&toy, 8) > 0.1, "{:?}", toy.room(NodeId(8)));
    }
    settle(&mut toy, "four times the data");
    assert_spread(&toy, &[1; 5]);
}

#[test]
fn a_low_disk_that_all_share_moves_nothing_and_stops_no_balancing() {
    let mut toy = busy(10, 5);
    toy.shared_disk = Some(Room { capacity: 100 * GB, free: 5 * GB, reserve: GB });
    let before = toy.asked.len();
    toy.run(seconds(30));
    assert_eq!(toy.asked.len(), before);

    (1..=5).for_each(|zone| toy.join(zone));
    settle(&mut toy, "a third cell");
    assert_even(bytes(&toy), 15);
    assert_even(loads(&toy), 15);
}

#[test]
fn a_full_node_is_given_nothing_by_a_repair_by_balancing_or_by_an_operator() {
    let mut toy = with_disks(5, 5, 100 * GB);
    (0..2).for_each(|_| toy.join(3));
    (toy.node(6).disk, toy.node(7).up) = (Some(0), false);
    toy.node(3).up = false;
    settle(&mut toy, "a dead node, and a spare with no room");
    assert_eq!(toy.voters_on(|node| node == NodeId(6)), 0);

    toy.node(7).up = true;
    settle(&mut toy, "a spare with room");
    assert_spread(&toy, &[1; 5]);
    assert_eq!(toy.voters_on(|node| node == NodeId(6)), 0);

    let (range, to) = (toy.ranges.find(&at(0)).descriptor().id, NodeId(6));
    let refusal = Rejection::Invalid("to: the disk of node 6 is full".into());
    assert_eq!(toy.order(Order::Move { range, from: NodeId(7), to }), Err(refusal));
}
