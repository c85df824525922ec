//! A zone that is out is waited for, and what comes back costs no more than its own replicas.

use tally_directory::Policy;
use tally_types::{Duty, NodeId, Order, Reshape};

use crate::{
    placement::{assert_spread, sets},
    toy::{Toy, seconds},
};

/// The ranges in [`cluster`], with the directory's. Each zone has a replica of each.
const RANGES: usize = 101;

/// Five idle cells, so that no noise moves anything. A zone is given up after three minutes.
fn cluster() -> Toy {
    let policy = Policy { zone_repair_after: seconds(180), ..Policy::default() };
    let mut toy = Toy::laid_out(policy, 25, RANGES as u64 - 1);
    toy.traffic.heats.clear();
    toy.settle();
    toy.asked.clear();
    toy
}

fn nodes_of(zone: u16) -> impl Iterator<Item = u16> {
    (zone..=25).step_by(5)
}

fn set_zone(toy: &mut Toy, zone: u16, up: bool) {
    nodes_of(zone).for_each(|id| toy.node(id).up = up);
}

fn moves(toy: &Toy) -> usize {
    toy.asked.iter().filter(|change| matches!(change, Reshape::Move { .. })).count()
}

fn voters_in(toy: &Toy, zone: u16) -> usize {
    toy.voters_on(|node| toy.nodes[&node].member.zone == zone)
}

/// Runs for `count` spells of this many seconds, each under a new directory leader.
fn fail_over_every(toy: &mut Toy, spell: u64, count: u32) {
    for _ in 0..count {
        toy.replace_directory_leader();
        toy.run(seconds(spell));
    }
}

#[test]
fn a_zone_that_returns_node_by_node_moves_no_replica() {
    let mut toy = cluster();
    for zone in 1..=5 {
        set_zone(&mut toy, zone, false);
        toy.run(seconds(45));
        for id in nodes_of(zone) {
            toy.node(id).up = true;
            toy.run(seconds(20));
        }
        toy.settle();
        assert_eq!(moves(&toy), 0, "zone {zone}");
    }
}

#[test]
fn a_node_that_does_not_return_with_its_zone_is_rebuilt() {
    let mut toy = cluster();
    set_zone(&mut toy, 1, false);
    toy.run(seconds(45));
    nodes_of(1).skip(1).for_each(|id| toy.node(id).up = true);
    toy.run(seconds(40));
    assert_spread(&toy, &[1; 5]);
}

#[test]
fn a_zone_that_is_gone_is_rebuilt_though_no_directory_leader_lasts_as_long_as_the_wait() {
    let mut toy = cluster();
    set_zone(&mut toy, 1, false);
    fail_over_every(&mut toy, 40, 4);
    assert_eq!(moves(&toy), 0);
    fail_over_every(&mut toy, 40, 2);
    assert_spread(&toy, &[2, 1, 1, 1]);
}

#[test]
fn a_zone_that_is_decommissioned_is_not_waited_for() {
    let mut toy = cluster();
    set_zone(&mut toy, 2, false);
    toy.run(seconds(45));
    for id in nodes_of(2) {
        toy.order(Order::Assign(NodeId(id), Duty::Decommission)).unwrap();
    }
    toy.run(seconds(10));
    assert_spread(&toy, &[2, 1, 1, 1]);
}

#[test]
fn a_node_that_dies_while_another_zone_is_out_is_rebuilt_in_its_own() {
    let mut toy = cluster();
    let held = toy.voters_on(|node| node == NodeId(8));
    set_zone(&mut toy, 1, false);
    toy.node(8).up = false;
    toy.run(seconds(40));
    assert_eq!(toy.voters_on(|node| node == NodeId(8)), 0);
    assert_eq!((voters_in(&toy, 1), voters_in(&toy, 3), moves(&toy)), (RANGES, RANGES, held));
}

#[test]
fn a_range_that_is_down_to_a_bare_majority_rebuilds_one_replica_without_waiting() {
    let mut toy = cluster();
    [1, 2].into_iter().for_each(|zone| set_zone(&mut toy, zone, false));
    toy.run(seconds(45));
    for range in toy.ranges.iter() {
        assert_eq!(range.descriptor().voters.iter().filter(|id| toy.nodes[id].up).count(), 4);
    }
    [1, 2].into_iter().for_each(|zone| set_zone(&mut toy, zone, true));
    toy.settle();
    assert_spread(&toy, &[1; 5]);
    assert!(moves(&toy) <= 2 * RANGES * 11 / 10, "{} moves", moves(&toy));
}

#[test]
fn what_was_rebuilt_and_returns_gets_only_its_own_replicas_whoever_leads_the_directory() {
    for returning in [Vec::from_iter(nodes_of(1)), Vec::from_iter(nodes_of(3)), vec![6]] {
        let mut toy = cluster();
        let held = toy.voters_on(|node| returning.contains(&node.0));
        returning.iter().for_each(|id| toy.node(*id).up = false);
        toy.run(seconds(240));
        assert_eq!(toy.voters_on(|node| returning.contains(&node.0)), 0);

        toy.asked.clear();
        returning.iter().for_each(|id| toy.node(*id).up = true);
        fail_over_every(&mut toy, 3, 3);
        toy.settle();
        assert_eq!((sets(&toy), moves(&toy)), (5, held), "nodes {returning:?}");
    }
}

#[test]
fn a_zone_that_returns_empty_and_larger_than_the_rest_leaves_the_others_in_place() {
    let mut toy = cluster();
    set_zone(&mut toy, 1, false);
    toy.run(seconds(240));
    toy.asked.clear();
    set_zone(&mut toy, 1, true);
    toy.join(1);
    toy.settle();
    assert_spread(&toy, &[1; 5]);
    assert!(toy.voters_on(|node| node == NodeId(26)) > 0);
    assert!(moves(&toy) <= RANGES * 3 / 2, "{} moves", moves(&toy));
}

#[test]
fn a_new_directory_leader_goes_on_with_a_repair_at_once() {
    let mut toy = cluster();
    toy.node(8).up = false;
    while moves(&toy) == 0 {
        toy.step();
    }
    toy.run(seconds(1) / 20);
    assert!(toy.voters_on(|node| node == NodeId(8)) > moves(&toy));
    fail_over_every(&mut toy, 5, 1);
    assert_spread(&toy, &[1; 5]);
}
