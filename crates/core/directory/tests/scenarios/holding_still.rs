//! Placement makes no change that gains less than it costs.

use std::{collections::BTreeMap, time::Duration};

use tally_directory::{Policy, placement::Cause};
use tally_types::{DirectoryRequest, NodeId, Order, RangeId, Reshape};

use crate::{
    placement::{MERCHANT, assert_even, busy, bytes, loads, settle, standard_mix},
    toy::{Heat, KEYS, Toy, at, seconds},
};

const DISK: Option<u64> = Some(1 << 40);

fn count(toy: &Toy, cause: Cause) -> usize {
    toy.causes.iter().filter(|it| **it == cause).count()
}

fn moves(toy: &Toy) -> usize {
    toy.asked.iter().filter(|change| matches!(change, Reshape::Move { .. })).count()
}

fn leaseholders(toy: &Toy) -> BTreeMap<RangeId, NodeId> {
    toy.ranges.iter().map(|range| (range.descriptor().id, range.leader())).collect()
}

#[test]
fn the_leases_that_a_node_lost_go_back_to_it_and_no_others_move() {
    for (node, away) in [(7, 1), (18, 2), (34, 3)] {
        let mut toy = busy(40, 5);
        let (before, asked) = (leaseholders(&toy), toy.asked.len());
        let lost = toy.ranges.led_by(NodeId(node)).count();
        toy.node(node).fit = false;
        toy.run(seconds(away));
        assert_eq!(toy.ranges.led_by(NodeId(node)).count(), 0);
        toy.node(node).fit = true;
        settle(&mut toy, "a node is fit again");
        assert!(toy.causes[asked..].iter().all(|cause| *cause == Cause::LeaseReturned));
        // A lease that is too light to matter may stay where it went.
        let strays = leaseholders(&toy).into_iter().filter(|(range, at)| before[range] != *at);
        assert!(strays.count() <= lost / 4, "of {lost}");
        assert_even(loads(&toy), 40);
    }
}

#[test]
fn history_that_grows_unevenly_on_forty_nodes_moves_next_to_nothing_while_the_disks_are_large() {
    for seed in 1..=4 {
        let mut toy = Toy::new(Policy::default(), 40, 5);
        toy.nodes.values_mut().for_each(|node| node.disk = DISK);
        (toy.traffic.bytes_per_key, toy.traffic.jitter) = (2, 0.05);
        toy.traffic.heats = standard_mix(20_000.0, seed);
        toy.run(seconds(60));
        for second in 0..360 {
            if second == 60 {
                toy.causes.clear();
            }
            toy.traffic.bytes_per_rate += 30.0;
            toy.run(seconds(1));
        }
        let ranges = toy.ranges.iter().count();
        assert!(toy.causes.len() <= ranges / 50, "of {ranges} ranges: {:?}", toy.causes);
    }
}

/// Forty nodes that time each other, with a merchant that has four nodes' share of the load.
fn with_merchant() -> Toy {
    let mut toy = busy(40, 5);
    toy.nodes.values_mut().for_each(|node| (node.disk, node.stalls) = (DISK, Some(Duration::ZERO)));
    toy.traffic.heats.push(Heat(MERCHANT..MERCHANT + 1, 80_000.0));
    toy.traffic.jitter = 0.15;
    toy.run(seconds(120));
    toy.causes.clear();
    toy
}

#[test]
fn nodes_that_are_slow_in_turn_lose_their_leases_and_few_others_move() {
    let mut toy = with_merchant();
    for turn in 0..60 {
        let slow = turn * 17 % 40 + 1;
        toy.node(slow).stalls = Some(seconds(1));
        toy.run(seconds(5));
        toy.node(slow).stalls = Some(Duration::ZERO);
    }
    let [forced, chosen] =
        [Cause::LeaseForSuitability, Cause::LeaseForLoad].map(|it| count(&toy, it));
    assert!(chosen < forced * 3 / 4, "{chosen} leases for load, and {forced} from slow nodes");
    assert_eq!(count(&toy, Cause::MoveForLoad), 0);

    toy.run(seconds(300));
    let mut loads = loads(&toy);
    loads.remove(&toy.ranges.find(&at(MERCHANT)).leader());
    assert_even(loads, 39);
}

/// Each node that takes the merchant's lease is held up by that for a while.
#[test]
fn a_merchants_lease_does_not_hop_from_node_to_node_but_leaves_one_that_stays_slow() {
    let mut toy = with_merchant();
    let holder = |toy: &Toy| toy.ranges.find(&at(MERCHANT)).leader();
    let (mut holders, mut since) = (vec![holder(&toy)], toy.now);
    for _ in 0..600 {
        let now_at = holder(&toy);
        if holders.last() != Some(&now_at) {
            holders.push(now_at);
            since = toy.now;
        }
        for (id, node) in &mut toy.nodes {
            let is_held_up = *id == now_at && toy.now - since < seconds(4);
            node.stalls = Some(seconds((is_held_up || *id == holders[0]).into()));
        }
        toy.run(seconds(1) / 10);
    }
    assert_eq!(holders.len(), 2, "{holders:?}");
    assert_eq!(toy.ranges.led_by(holders[1]).count(), 1);
}

#[test]
fn bytes_are_evened_out_once_the_gap_is_large_beside_the_disks_and_when_nodes_join() {
    let mut toy = busy(10, 5);
    toy.nodes.values_mut().for_each(|node| node.disk = DISK);
    toy.traffic.cold = Some((0..KEYS / 50, 2000));
    toy.causes.clear();
    settle(&mut toy, "2 GB of cold data");
    assert_eq!(count(&toy, Cause::MoveForBytes), 0);

    toy.traffic.cold = Some((0..KEYS / 50, 40_000));
    settle(&mut toy, "48 GB of cold data");
    let [least, most] =
        [f64::min, f64::max].map(|it| bytes(&toy).into_values().reduce(it).unwrap());
    assert!(most - least < 0.015 * DISK.unwrap() as f64, "{least} to {most}");

    (1..=5).for_each(|zone| toy.join(zone));
    settle(&mut toy, "a third cell");
    assert_even(bytes(&toy), 15);
}

#[test]
fn a_new_cluster_moves_few_of_the_ranges_that_an_operator_cuts() {
    let mut toy = Toy::new(Policy::default(), 40, 5);
    toy.run(seconds(5));
    for level in (0..7).rev() {
        let cuts = (1..120_u64).filter(|cut| cut.trailing_zeros() == level);
        let order = |cut| DirectoryRequest::Order(Order::Split(at(cut * KEYS / 120)), None);
        for caller in Vec::from_iter(cuts.map(|cut| toy.send(order(cut)))) {
            toy.wait(caller).unwrap();
        }
    }
    settle(&mut toy, "120 ranges on forty new nodes");
    assert!(
        moves(&toy) <= 120,
        "{} moves, where 525 would bring each range to its cell",
        moves(&toy)
    );
    assert!((1..=40).all(|node| (2..=4).contains(&toy.ranges.led_by(NodeId(node)).count())));
}
