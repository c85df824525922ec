//! Moves wait for their nodes, and not for the next round of placement.

use std::collections::{BTreeMap, BTreeSet};

use tally_directory::Policy;
use tally_types::{DirectoryRequest, Duty, NodeId, Order, Reshape};

use crate::{
    placement::{assert_spread, sets},
    toy::{Range, Toy, seconds},
};

/// A cluster at rest, whose rounds of placement take two seconds.
fn slow_to_plan(nodes: u16, ranges: u64) -> Toy {
    let mut toy = Toy::laid_out(Policy::default(), nodes, ranges);
    toy.settle();
    toy.round_takes = seconds(2);
    toy.asked.clear();
    toy
}

fn await_first_move(toy: &mut Toy) {
    while !toy.asked.iter().any(|change| matches!(change, Reshape::Move { .. })) {
        toy.step();
    }
}

#[test]
fn one_round_rebuilds_a_node_and_no_node_copies_more_than_its_limit_at_once() {
    let mut toy = slow_to_plan(25, 500);
    toy.node(8).up = false;
    await_first_move(&mut toy);
    let next_round = toy.now + toy.round_takes;
    while toy.now < next_round {
        toy.step();
        let mut copies = BTreeMap::<_, u32>::new();
        for range in toy.ranges.iter() {
            for learner in &range.descriptor().learners {
                *copies.entry(("from", range.leader())).or_default() += 1;
                *copies.entry(("to", *learner)).or_default() += 1;
            }
        }
        assert!(copies.values().all(|it| *it <= Policy::default().moves_per_node), "{copies:?}");
    }
    assert_spread(&toy, &[1; 5]);
}

#[test]
fn a_queued_move_is_dropped_if_its_target_has_been_told_to_leave() {
    let mut toy = slow_to_plan(10, 200);
    toy.node(8).up = false;
    await_first_move(&mut toy);
    toy.order(Order::Assign(NodeId(3), Duty::Decommission)).unwrap();
    toy.asked.clear();
    toy.run(seconds(10));
    assert!(!toy.asked.iter().any(|it| matches!(it, Reshape::Move { to: Some(NodeId(3)), .. })));
}

#[test]
fn a_queued_move_is_dropped_if_an_operator_has_placed_its_range() {
    let mut toy = slow_to_plan(5, 400);
    (1..=5).for_each(|zone| toy.join(zone));
    await_first_move(&mut toy);
    let stay = |range: &Range| Order::Lease { range: range.descriptor().id, to: range.leader() };
    for order in Vec::from_iter(toy.ranges.iter().map(stay)) {
        toy.send(DirectoryRequest::Order(order, None));
    }
    let moved = |toy: &Toy| {
        BTreeSet::from_iter(toy.asked.iter().filter_map(|change| match change {
            Reshape::Move { range, .. } => Some(*range),
            _ => None,
        }))
    };
    let under_way = moved(&toy);
    toy.run(seconds(30));
    assert_eq!(moved(&toy), under_way);
}

#[test]
fn a_cluster_grows_and_comes_to_rest_though_every_plan_is_seconds_old() {
    let mut toy = slow_to_plan(5, 300);
    (0..10).for_each(|index| toy.join(index % 5 + 1));
    toy.settle();
    let moved = toy.voters_on(|node| node.0 > 5);
    assert!(sets(&toy) == 3 && (900..=1100).contains(&moved), "{moved} replicas moved");
    let moves = toy.asked.iter().filter(|change| matches!(change, Reshape::Move { .. })).count();
    assert!(moves <= moved * 11 / 10, "{moves} moves for {moved} replicas");
}
