//! Splits for load are made only where they would help.

use std::collections::BTreeSet;

use tally_directory::Policy;
use tally_types::{NodeId, Reshape};

use crate::{
    placement::{MERCHANT, busy, settle},
    toy::{Heat, KEYS, Toy, at, fill, number, seconds},
};

/// Bug 195. The nodes that are still fit have as much to do as the one that is not.
#[test]
fn an_overloaded_nodes_ranges_split_only_if_another_node_has_far_less_to_do() {
    for (heat, is_expected) in [(6000.0, false), (60_000.0, true)] {
        let mut toy = Toy::new(Policy::default(), 5, 5);
        fill(&mut toy, 25, |_| (1..=5).map(NodeId).collect());
        toy.traffic.heats = vec![Heat(0..KEYS, 100_000.0)];
        toy.run(seconds(15));
        let hot = toy.ranges.find(&at(MERCHANT));
        let (node, span) = (hot.leader(), hot.descriptor().span.clone());
        // Such a node is unfit, and yet keeps its leases, as an overloaded one does.
        toy.node(node.0).broken_links = vec![NodeId(node.0 % 5 + 1)];
        toy.run(seconds(2));
        toy.traffic.heats.push(Heat(number(&span.start)..number(&span.end), heat));
        toy.run(seconds(10));
        assert_eq!(toy.ranges.find(&at(MERCHANT)).descriptor().span != span, is_expected);
    }
}

#[test]
fn keys_written_in_order_are_not_chased_with_splits() {
    let mut toy = Toy::new(Policy::default(), 5, 5);
    for tenth in 0..1200 {
        toy.traffic.heats = vec![Heat(tenth * 1000..(tenth + 1) * 1000, 10_000.0)];
        toy.run(seconds(1) / 10);
    }
    let splits = toy.asked.iter().filter(|change| matches!(change, Reshape::Split { .. })).count();
    println!("two minutes of keys in order: {splits} splits");
    assert!(splits <= 5);
}

#[test]
fn a_hot_payers_range_stays_whole_while_its_node_keeps_up() {
    let mut toy = busy(5, 5);
    settle(&mut toy, "at first");
    let span = |toy: &Toy| toy.ranges.find(&at(MERCHANT)).descriptor().span.clone();
    let before = span(&toy);
    toy.traffic.has_hot_payers = true;
    toy.traffic.heats.push(Heat(MERCHANT..MERCHANT + 1, 150_000.0));
    toy.run(seconds(10));
    assert_eq!(span(&toy), before);
    let node = toy.ranges.find(&at(MERCHANT)).leader();
    toy.node(node.0).broken_links = vec![NodeId(node.0 % 5 + 1)];
    toy.run(seconds(5));
    assert_ne!(span(&toy), before);
}

#[test]
fn a_hot_payers_records_split_though_a_bulk_load_has_just_passed_next_door() {
    let mut toy = Toy::new(Policy::default(), 5, 5);
    fill(&mut toy, 20, |_| (1..=5).map(NodeId).collect());
    settle(&mut toy, "empty ranges");
    toy.traffic.heats = vec![Heat(0..KEYS, 3_000_000.0)];
    toy.run(seconds(2));
    toy.traffic.heats.clear();
    toy.run(seconds(5));

    let records = MERCHANT - 1000..MERCHANT;
    toy.traffic.heats =
        vec![Heat(MERCHANT..MERCHANT + 1, 150_000.0), Heat(records.clone(), 100_000.0)];
    toy.run(seconds(8));
    let ranges = BTreeSet::from_iter(records.map(|key| toy.ranges.find(&at(key)).descriptor().id));
    assert!(ranges.len() >= 4, "{ranges:?}");
}
