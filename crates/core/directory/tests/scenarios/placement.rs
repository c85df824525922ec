//! Placement gets the cluster into shape, and then does nothing.
//!
//! Run with `--nocapture` to see what each scenario cost.

use std::collections::{BTreeMap, BTreeSet};

use tally_directory::{Policy, placement::Cause};
use tally_types::{Descriptor, Duty, NodeId, Order, Reshape};

use crate::toy::{Heat, KEYS, Range, Toy, at, fill, number, seconds};

pub const MERCHANT: u64 = 12_345_678;

/// A settled cluster with 6 GB of data, and 20,000 operations a second for each node.
pub fn busy(nodes: u16, zones: u16) -> Toy {
    let mut toy = Toy::new(Policy::default(), nodes, zones);
    toy.traffic.bytes_per_key = 100;
    toy.traffic.heats = vec![Heat(0..KEYS, 20_000.0 * f64::from(nodes))];
    settle(&mut toy, &format!("{nodes} new nodes in {zones} zones"));
    toy
}

pub fn settle(toy: &mut Toy, what: &str) {
    let before = toy.asked.len();
    let took = toy.settle();
    toy.assert_nodes_are_listed_right();
    let count = |kind: fn(&Reshape) -> bool| toy.asked[before..].iter().filter(|c| kind(c)).count();
    println!(
        "{what}: {took:.1?}, {} splits, {} merges, {} moves, {} lease transfers; \
         {} ranges on {} sets; bytes within {:.0}%, load within {:.0}%",
        count(|change| matches!(change, Reshape::Split { .. })),
        count(|change| matches!(change, Reshape::Merge { .. })),
        count(|change| matches!(change, Reshape::Move { .. })),
        count(|change| matches!(change, Reshape::Lease { .. })),
        toy.ranges.iter().count(),
        sets(toy),
        100.0 * deviation(bytes(toy).into_values()),
        100.0 * deviation(loads(toy).into_values()),
    );
}

pub fn sets(toy: &Toy) -> usize {
    toy.ranges.iter().map(|range| &range.descriptor().voters).collect::<BTreeSet<_>>().len()
}

/// The ranges that `old` has become.
fn heirs<'a>(toy: &'a Toy, old: &'a Descriptor) -> impl Iterator<Item = &'a Descriptor> {
    toy.ranges.iter().map(Range::descriptor).filter(|range| range.span.overlaps(&old.span))
}

/// Of every node that holds a replica.
pub fn bytes(toy: &Toy) -> BTreeMap<NodeId, f64> {
    let mut bytes = BTreeMap::new();
    for descriptor in toy.ranges.iter().map(Range::descriptor) {
        for &voter in &descriptor.voters {
            *bytes.entry(voter).or_default() += toy.traffic.size(&descriptor.span).bytes as f64;
        }
    }
    bytes
}

/// Per core, of every node that holds a replica and can lead.
pub fn loads(toy: &Toy) -> BTreeMap<NodeId, f64> {
    let load = |id: NodeId| {
        let rates = toy.ranges.led_by(id).map(|range| toy.traffic.rate(&range.descriptor().span));
        (id, rates.sum::<f64>() / f64::from(toy.nodes[&id].member.cores))
    };
    bytes(toy).into_keys().filter(|id| toy.nodes[id].up && toy.nodes[id].fit).map(load).collect()
}

/// How far the worst is from the mean, as a fraction of it.
fn deviation(values: impl Iterator<Item = f64>) -> f64 {
    let values: Vec<_> = values.collect();
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    values.iter().map(|value| (value / mean - 1.0).abs()).fold(0.0, f64::max)
}

#[track_caller]
pub fn assert_even(values: BTreeMap<NodeId, f64>, nodes: usize) {
    assert_eq!(values.len(), nodes);
    assert!(deviation(values.values().copied()) <= 0.15, "{values:.0?}");
}

/// Every range has this many voters in its fullest zone, this many in its next, and so on.
#[track_caller]
pub fn assert_spread(toy: &Toy, expected: &[usize]) {
    for descriptor in toy.ranges.iter().map(Range::descriptor) {
        let mut zones = BTreeMap::new();
        for voter in &descriptor.voters {
            assert!(toy.nodes[voter].up, "{descriptor:?}");
            *zones.entry(toy.nodes[voter].member.zone).or_insert(0) += 1;
        }
        let mut counts: Vec<usize> = zones.into_values().collect();
        counts.sort_by(|a, b| b.cmp(a));
        assert!(counts == expected && descriptor.learners.is_empty(), "{descriptor:?}");
    }
}

#[test]
fn a_new_cluster_spreads_its_load_in_seconds() {
    let mut toy = Toy::new(Policy::default(), 5, 5);
    toy.run(seconds(10));
    toy.traffic.heats = vec![Heat(0..KEYS, 600_000.0)];
    toy.run(seconds(6));
    assert!(loads(&toy).values().all(|&load| load > 0.0), "{:?}", loads(&toy));
    settle(&mut toy, "six seconds after the load arrives");
    assert_even(loads(&toy), 5);
}

#[test]
fn load_that_comes_and_goes_does_not_disturb_a_balanced_cluster() {
    let mut toy = Toy::new(Policy::default(), 5, 5);
    fill(&mut toy, 60, |_| (1..=5).map(NodeId).collect());
    toy.run(seconds(15));
    assert!((1..=5).all(|id| (11..=13).contains(&toy.ranges.led_by(NodeId(id)).count())));
    let before = toy.asked.len();
    for rate in [600_000.0, 0.0, 50_000.0, 900_000.0] {
        toy.traffic.heats = vec![Heat(0..KEYS, rate)];
        toy.run(seconds(20));
    }
    assert!(toy.asked.len() <= before + 2, "{:?}", &toy.asked[before..]);
}

#[test]
fn the_noise_of_light_load_moves_nothing() {
    for rate in [50.0, 250.0, 1000.0] {
        let mut toy = Toy::new(Policy { merge_after: seconds(3600), ..Policy::default() }, 5, 5);
        fill(&mut toy, 100, |_| (1..=5).map(NodeId).collect());
        toy.run(seconds(15));
        let before = toy.asked.len();
        toy.traffic.heats = vec![Heat(0..KEYS, rate)];
        toy.run(seconds(600));
        assert_eq!(toy.asked.len(), before, "at {rate} a second");
    }
}

#[test]
fn the_noise_of_light_load_does_not_keep_leases_moving() {
    for rate in [20.0, 50.0, 200.0] {
        let mut toy = Toy::new(Policy { merge_after: seconds(3600), ..Policy::default() }, 20, 5);
        fill(&mut toy, 1000, |index| (1..=5).map(|n| NodeId(n + index as u16 % 4 * 5)).collect());
        toy.traffic.heats = vec![Heat(0..KEYS, 20.0 * rate)];
        toy.run(seconds(60));
        let before = toy.asked.len();
        toy.run(seconds(200));
        assert_eq!(toy.asked.len(), before, "at {rate} a second for each node");
    }
}

#[test]
fn measurements_that_jitter_move_next_to_nothing_but_a_real_change_is_followed() {
    let mut toy = busy(40, 5);
    toy.traffic.jitter = 0.15;
    toy.run(seconds(60));
    toy.causes.clear();
    toy.run(seconds(300));
    let ranges = toy.ranges.iter().count();
    assert!(toy.causes.len() <= ranges / 20, "of {ranges} ranges: {:?}", toy.causes);

    toy.causes.clear();
    let led = toy.ranges.led_by(NodeId(7)).map(|range| &range.descriptor().span);
    let doubled = led.map(|it| Heat(number(&it.start)..number(&it.end), toy.traffic.rate(it)));
    toy.traffic.heats.extend(Vec::from_iter(doubled));
    toy.run(seconds(30));
    assert!(toy.causes.contains(&Cause::LeaseForLoad), "{:?}", toy.causes);
    assert_even(loads(&toy), 40);
}

/// The benchmark's standard mix on a million accounts, which are scattered as `seed` says.
pub fn standard_mix(transfers: f64, seed: u64) -> Vec<Heat> {
    let account = |rank: u64| {
        let key = (rank + seed * 1000).pow(3) % 59_999_999;
        key..key + 1
    };
    // Payers, most payees, and reads follow Zipf's law.
    let popular = transfers * (1.0 + 0.7 + 14.0 / 3.0 / 4.0);
    let weight = |rank: u64| popular * (rank as f64).powf(-0.9) / 30.4;
    let mut heats: Vec<_> = (1..=40).map(|rank| Heat(account(rank * 7), weight(rank))).collect();
    let rest = popular - heats.iter().map(|heat| heat.1).sum::<f64>();
    let merchants = [Heat(account(500), transfers * 0.3), Heat(account(600), transfers * 0.1)];
    heats.extend(merchants.into_iter().chain([Heat(0..KEYS, rest)]));
    heats
}

#[test]
fn skewed_load_on_a_freshly_filled_cluster_takes_few_changes() {
    let mut changes = 0;
    for seed in 1..=10 {
        let mut toy = Toy::new(Policy::default(), 5, 5);
        fill(&mut toy, 61, |_| (1..=5).map(NodeId).collect());
        toy.run(seconds(15));
        let before = toy.asked.len();
        toy.traffic.heats = standard_mix(100_000.0, seed);
        settle(&mut toy, "the standard mix arrives");
        assert_even(loads(&toy), 5);
        changes += toy.asked.len() - before;
    }
    assert!(changes <= 80, "{changes}");
}

#[test]
fn a_cluster_grows_from_5_nodes_to_15_and_shrinks_to_10() {
    let mut toy = busy(5, 5);
    for index in 0..10 {
        toy.join(index % 5 + 1);
        toy.run(seconds(1));
        assert!(toy.ranges.iter().all(|range| {
            let zones = range.descriptor().voters.iter().map(|id| toy.nodes[id].member.zone);
            zones.collect::<BTreeSet<_>>().len() == 5
        }));
    }
    settle(&mut toy, "after growing to 15");
    assert_even(bytes(&toy), 15);
    assert_even(loads(&toy), 15);
    assert_eq!(sets(&toy), 3);

    // One from each zone, but from different cells, and among them the directory's leaseholder.
    for id in [1, 7, 13, 4, 10] {
        toy.order(Order::Assign(NodeId(id), Duty::Decommission)).unwrap();
    }
    settle(&mut toy, "after shrinking to 10");
    assert_even(bytes(&toy), 10);
    assert_even(loads(&toy), 10);
    assert_eq!(sets(&toy), 2);
    assert_spread(&toy, &[1; 5]);
}

#[test]
fn clusters_of_odd_shapes_are_spread_as_well_as_they_can_be() {
    let shapes: [(u16, u16, &[usize]); 10] = [
        (1, 1, &[1]),
        (3, 3, &[1, 1, 1]),
        (5, 3, &[2, 2, 1]),
        (9, 3, &[2, 2, 1]),
        (8, 4, &[2, 1, 1, 1]),
        (8, 2, &[3, 2]),
        (8, 1, &[5]),
        (7, 5, &[1; 5]),
        (12, 5, &[1; 5]),
        (7, 7, &[1; 5]),
    ];
    for (nodes, zones, spread) in shapes {
        let toy = busy(nodes, zones);
        assert_spread(&toy, spread);
        assert_even(loads(&toy), nodes.into());
    }
}

#[test]
fn no_zone_of_three_is_given_half_the_votes() {
    let mut toy = busy(3, 3);
    toy.join(1);
    settle(&mut toy, "zones of 2, 1 and 1");
    assert_spread(&toy, &[1, 1, 1]);
    toy.join(2);
    settle(&mut toy, "zones of 2, 2 and 1");
    assert_spread(&toy, &[2, 2, 1]);
}

#[test]
fn a_zone_that_was_given_up_for_another_no_longer_counts() {
    let mut toy = busy(10, 5);
    (0..2).for_each(|_| toy.join(6));
    toy.run(seconds(2));
    for id in [3, 8] {
        toy.order(Order::Assign(NodeId(id), Duty::Decommission)).unwrap();
    }
    settle(&mut toy, "zone 6 in place of zone 3");
    assert_spread(&toy, &[1; 5]);
    assert_even(bytes(&toy), 10);
}

#[test]
fn a_leaving_node_keeps_its_replicas_rather_than_crowd_another_zone() {
    let mut toy = busy(5, 5);
    (0..2).for_each(|_| toy.join(1));
    toy.run(seconds(2));
    for id in [2, 3] {
        toy.order(Order::Assign(NodeId(id), Duty::Decommission)).unwrap();
    }
    settle(&mut toy, "two nodes leave, with spares in another zone");
    assert_spread(&toy, &[1; 5]);

    // The node that cannot leave does not hold up the one that can.
    for (zone, leaving) in [(2, NodeId(2)), (3, NodeId(3))] {
        toy.join(zone);
        settle(&mut toy, "a spare in the right zone");
        assert!(!bytes(&toy).contains_key(&leaving));
        assert_spread(&toy, &[1; 5]);
    }
}

#[test]
fn no_repair_gives_a_zone_half_the_votes() {
    let shapes: [(u16, u16, &[u16]); 3] = [(5, 5, &[2, 3]), (5, 3, &[3]), (3, 3, &[3])];
    for (nodes, zones, dead) in shapes {
        let mut toy = busy(nodes, zones);
        (0..2).for_each(|_| toy.join(1));
        settle(&mut toy, "spares in zone 1");
        dead.iter().for_each(|id| toy.node(*id).up = false);
        settle(&mut toy, "whole zones are dead");
        for Descriptor { voters, .. } in toy.ranges.iter().map(Range::descriptor) {
            let crowd = voters.iter().filter(|id| toy.nodes[id].member.zone == 1).count();
            assert!(2 * crowd < voters.len(), "{voters:?}, with {nodes} founders in {zones} zones");
        }
    }
}

#[test]
fn a_zone_that_is_away_does_not_make_room_for_a_fourth_voter_in_a_large_one() {
    let mut toy = busy(3, 3);
    (0..3).for_each(|_| toy.join(1));
    settle(&mut toy, "four nodes in zone 1");
    for up in [false, true] {
        toy.node(3).up = up;
        settle(&mut toy, "zone 3 dies, or returns");
    }
    assert_spread(&toy, &[1; 3]);
}

#[test]
fn a_node_is_given_up_after_a_while_and_only_if_there_is_another() {
    let mut toy = busy(5, 5);
    toy.node(3).up = false;
    settle(&mut toy, "a dead node, and no other");
    assert!(!toy.asked.iter().any(|change| matches!(change, Reshape::Move { .. })));
    assert_even(loads(&toy), 4);

    toy.join(1);
    settle(&mut toy, "a spare in the wrong zone");
    assert_spread(&toy, &[2, 1, 1, 1]);
    toy.join(3);
    settle(&mut toy, "a spare in the right zone");
    assert_spread(&toy, &[1; 5]);

    let before = toy.asked.len();
    toy.node(1).up = false;
    toy.run(seconds(28));
    assert!(toy.asked[before..].iter().all(|change| !matches!(change, Reshape::Move { .. })));
    settle(&mut toy, "a dead node with a neighbour");
    assert_spread(&toy, &[1; 5]);
}

#[test]
fn moves_are_finished_though_directory_leaders_keep_dying() {
    let mut toy = busy(5, 5);
    (1..=5).for_each(|zone| toy.join(zone));
    // A move that a dead directory leader began, and that nobody is asking for any more.
    let mut range = toy.ranges.find(&at(0)).clone();
    range.add_learner(toy.now, NodeId(8));
    toy.ranges.put(range);
    toy.replace_directory_leader();
    toy.run(seconds(2) + seconds(1) / 10);
    let resumed = toy.ranges.find(&at(0)).descriptor();
    assert!(resumed.voters.contains(&NodeId(8)), "{resumed:?}");

    for _ in 0..10 {
        toy.replace_directory_leader();
        toy.run(seconds(2) + seconds(1) / 4);
    }
    settle(&mut toy, "growing under ten directory leaders");
    assert_even(bytes(&toy), 10);
    assert_eq!(sets(&toy), 2);
}

#[test]
fn what_an_operator_placed_stays_for_a_minute_even_under_a_new_directory_leader() {
    let mut toy = busy(10, 5);
    let old = toy.ranges.find(&at(0)).descriptor().clone();
    let zone = |id: &NodeId| toy.nodes[id].member.zone;
    let from = old.voters[0];
    let to =
        *toy.nodes.keys().find(|id| !old.voters.contains(id) && zone(id) != zone(&from)).unwrap();
    toy.order(Order::Move { range: old.id, from, to }).unwrap();
    toy.order(Order::Lease { range: old.id, to }).unwrap();
    let placed = toy.range(old.id).route.clone();
    toy.run(seconds(1));
    toy.replace_directory_leader();
    toy.run(seconds(58));
    assert_eq!(toy.range(old.id).route, placed);
    toy.run(seconds(10));
    assert_spread(&toy, &[1; 5]);
}

#[test]
fn an_unfit_node_is_given_no_leases_until_it_recovers() {
    let mut toy = busy(5, 5);
    toy.node(2).fit = false;
    toy.run(seconds(1));
    let before = toy.asked.len();
    settle(&mut toy, "an unfit node");
    let is_to_it = |change: &Reshape| matches!(change, Reshape::Lease { to: NodeId(2), .. });
    assert!(!toy.asked[before..].iter().any(is_to_it));
    toy.node(2).fit = true;
    settle(&mut toy, "fit again");
    assert_even(loads(&toy), 5);
}

#[test]
fn nothing_is_done_about_load_while_every_node_is_unfit_or_has_a_broken_link() {
    let mut toy = busy(5, 5);
    settle(&mut toy, "at first");
    (1..=3).for_each(|id| toy.node(id).fit = false);
    (toy.node(4).broken_links, toy.node(5).broken_links) = (vec![NodeId(5)], vec![NodeId(4)]);
    toy.run(seconds(2));
    let before = toy.asked.len();
    toy.traffic.heats.push(Heat(MERCHANT..MERCHANT + 1, 90_000.0));
    toy.run(seconds(10));
    assert_eq!(toy.asked.len(), before);
    (4..=5).for_each(|id| toy.node(id).broken_links.clear());
    toy.run(seconds(10));
    assert!(toy.asked.len() > before);
}

#[test]
fn a_hot_range_splits_and_its_halves_move() {
    let mut toy = busy(15, 5);
    let hot = toy.ranges.find(&at(MERCHANT)).descriptor().clone();
    let keys = number(&hot.span.start)..number(&hot.span.end);
    toy.traffic.heats.push(Heat(keys, 90_000.0));
    toy.run(seconds(3));
    assert_ne!(toy.range(hot.id).descriptor().span, hot.span);
    settle(&mut toy, "a hot range");
    assert!(heirs(&toy, &hot).any(|part| part.voters != hot.voters));
    assert_even(bytes(&toy), 15);
    assert_even(loads(&toy), 15);
}

#[test]
fn a_hot_key_gets_a_range_and_a_leaseholder_of_its_own() {
    let mut toy = busy(15, 5);
    let before = toy.ranges.iter().count();
    toy.traffic.heats.push(Heat(MERCHANT..MERCHANT + 1, 90_000.0));
    let is_alone = |toy: &Toy| {
        let span = &toy.ranges.find(&at(MERCHANT)).descriptor().span;
        (number(&span.start), number(&span.end)) == (MERCHANT, MERCHANT + 1)
    };
    for _ in 0..500 {
        toy.run(seconds(1) / 50);
        if is_alone(&toy) {
            break;
        }
    }
    assert_eq!(toy.ranges.iter().count(), before + 2, "it takes two cuts, and they come first");
    settle(&mut toy, "a hot key");
    let hot = toy.ranges.find(&at(MERCHANT));
    let span = &hot.descriptor().span;
    assert!(is_alone(&toy), "{span:?}");
    // The rest make pieces that are small enough to share out its node's other work.
    assert!(toy.ranges.iter().count() <= before + 2 + 3);
    let mut loads = loads(&toy);
    assert_eq!(loads.remove(&hot.leader()), Some(toy.traffic.rate(span) / 4.0));
    assert_even(loads, 14);
}

#[test]
fn a_hot_key_moves_if_another_cell_has_less_to_do_and_else_its_neighbours_do() {
    for (others, key_moves) in [(0.96, true), (1.04, false)] {
        let mut toy = Toy::new(Policy::default(), 10, 5);
        fill(&mut toy, 50, |index| {
            (1..=5).map(|n| NodeId(n + 5 * u16::from(index >= 25))).collect()
        });
        toy.traffic.bytes_per_key = 10;
        let halves = [Heat(0..KEYS / 2, 100_000.0), Heat(KEYS / 2..KEYS, 100_000.0 * others)];
        toy.traffic.heats = halves.into();
        settle(&mut toy, "two cells that are nearly even");
        let cold = toy.ranges.find(&at(MERCHANT)).descriptor().clone();
        toy.traffic.heats.push(Heat(MERCHANT..MERCHANT + 1, 20_000.0));
        settle(&mut toy, "a hot key in one of them");
        assert_eq!(toy.ranges.find(&at(MERCHANT)).descriptor().voters != cold.voters, key_moves);
        assert!(heirs(&toy, &cold).any(|part| part.voters != cold.voters));
        assert_even(loads(&toy), 10);
    }
}

#[test]
fn the_load_that_leaves_a_hot_keys_cell_comes_first_from_the_range_that_was_cut() {
    for seed in 1..=20 {
        let mut toy = Toy::new(Policy::default(), 10, 5);
        toy.traffic.bytes_per_key = 1;
        toy.traffic.heats = vec![Heat(0..KEYS, 15_000.0)];
        toy.run(seconds(40) + seconds(seed) / 20);
        let key = seed.pow(9) % KEYS;
        let cold = toy.ranges.find(&at(key)).descriptor().clone();
        // The first report covers only a part of a second of the heat.
        for rate in [600.0, 900.0] {
            toy.traffic.heats.push(Heat(key..key + 1, rate));
            toy.run(seconds(2));
        }
        toy.run(seconds(20));
        assert!(heirs(&toy, &cold).any(|part| part.voters != cold.voters), "{seed}");
        assert_even(loads(&toy), 10);
    }
}

#[test]
fn the_gaps_between_cells_and_between_their_nodes_do_not_add_up() {
    for seed in 1..=12 {
        let mut toy = Toy::new(Policy::default(), 15, 5);
        toy.traffic.bytes_per_key = 1;
        toy.traffic.heats = standard_mix(5000.0, seed);
        settle(&mut toy, "skewed load on 15 nodes");
        // The merchant is too much for one node of fifteen.
        let mut others = loads(&toy);
        others.retain(|_, load| *load * 4.0 < 1500.0);
        assert_even(others, 14);
        assert_even(bytes(&toy), 15);
        (1..=5).for_each(|id| _ = toy.order(Order::Assign(NodeId(id), Duty::Decommission)));
        settle(&mut toy, "and on 10");
        assert_even(loads(&toy), 10);
        assert_even(bytes(&toy), 10);
    }
}

#[test]
fn a_key_that_is_nearly_hot_enough_to_cut_out_does_not_hold_up_its_node() {
    let mut toy = Toy::new(Policy::default(), 5, 5);
    fill(&mut toy, 100, |_| (1..=5).map(NodeId).collect());
    toy.traffic.heats = vec![Heat(0..KEYS, 100_000.0)];
    toy.run(seconds(15));
    let node = toy.ranges.find(&at(MERCHANT)).leader();
    toy.traffic.heats.push(Heat(MERCHANT..MERCHANT + 1, 5200.0));
    toy.run(seconds(10));
    assert!(toy.ranges.led_by(node).count() < 20);
    assert_even(loads(&toy), 5);
}

#[test]
fn a_bulk_load_in_batches_splits_next_to_nothing() {
    let mut toy = Toy::new(Policy::default(), 50, 5);
    fill(&mut toy, 300, |range| (1..=5).map(|zone| NodeId(range as u16 % 10 * 5 + zone)).collect());
    settle(&mut toy, "empty ranges");
    for second in 0..60 {
        let batch = |number: u64| (second * 30 + number).pow(5) % 999_983 * 60;
        toy.traffic.heats = (0..30).map(batch).map(|key| Heat(key..key + 1000, 2000.0)).collect();
        toy.run(seconds(1));
    }
    assert!(toy.ranges.iter().count() < 360, "{} ranges", toy.ranges.iter().count());
}

#[test]
fn a_node_of_twice_the_size_gets_twice_the_load() {
    let mut toy = busy(15, 5);
    toy.node(8).member.cores = 8;
    settle(&mut toy, "a node of twice the size");
    assert_even(loads(&toy), 15);
    assert_even(bytes(&toy), 15);
}

/// The aim of 15% is missed here. By how much depends on how the ranges of the node's cell happen to be cut.
#[test]
fn a_node_of_four_times_the_size_leaves_the_load_within_a_fifth_of_even() {
    let deviations = (1..=15).map(|large| {
        let mut toy = busy(15, 5);
        toy.node(large).member.cores = 16;
        settle(&mut toy, "a node of four times the size");
        assert_even(bytes(&toy), 15);
        deviation(loads(&toy).into_values())
    });
    let deviations = Vec::from_iter(deviations);
    assert!(deviations.iter().all(|it| *it <= 0.2), "{deviations:.3?}");
}

#[test]
fn a_hot_key_finds_the_one_large_node() {
    let mut toy = busy(15, 5);
    let voters = &toy.ranges.find(&at(MERCHANT)).descriptor().voters;
    let large = *toy.nodes.keys().find(|id| !voters.contains(id)).unwrap();
    toy.node(large.0).member.cores = 16;
    settle(&mut toy, "a large node");
    // Within its cell. Between cells, load that is even per core means bytes that are not even.
    let cell = toy.ranges.led_by(large).next().unwrap().descriptor().voters.clone();
    assert_even(loads(&toy).into_iter().filter(|(id, _)| cell.contains(id)).collect(), 5);
    assert_even(bytes(&toy), 15);
    assert!(deviation(loads(&toy).into_values()) <= 0.2, "the aim of 15% is missed here, at 18%");

    let voters = |key: &u64| toy.ranges.find(&at(*key)).descriptor().voters.clone();
    let key = (1..60).map(|n| n * 999_983).find(|key| !voters(key).contains(&large)).unwrap();
    toy.traffic.heats.push(Heat(key..key + 1, 90_000.0));
    settle(&mut toy, "a hot key and a large node");
    assert_eq!(toy.ranges.find(&at(key)).leader(), large);
}

#[test]
fn the_ranges_that_a_hot_spot_leaves_behind_merge_unless_pinned() {
    let mut toy = Toy::new(Policy::default(), 5, 5);
    toy.order(Order::Split(at(KEYS / 2))).unwrap();
    for spot in 0..10 {
        toy.traffic.heats = vec![Heat(spot * KEYS / 10..spot * KEYS / 10 + 100_000, 100_000.0)];
        toy.run(seconds(60));
        assert_even(loads(&toy), 5);
        assert!(toy.ranges.iter().count() < 160);
    }
    toy.traffic.heats.clear();
    toy.run(seconds(300));
    settle(&mut toy, "after a moving hot spot");
    let starts = toy.ranges.iter().skip(1).map(|range| number(&range.descriptor().span.start));
    assert_eq!(starts.collect::<Vec<_>>(), [0, KEYS / 2]);
}

#[test]
fn ranges_on_different_cells_come_together_before_they_merge() {
    let mut toy = Toy::new(Policy::default(), 10, 5);
    fill(&mut toy, 40, |index| (1..=5).map(|n| NodeId(n + 5 * (index as u16 % 2))).collect());
    let (mut seen, end) = (0, toy.now + seconds(600));
    while toy.now < end {
        toy.step();
        for change in &toy.asked[seen..] {
            let Reshape::Merge { range, .. } = change else { continue };
            let right = toy.range(*range).descriptor();
            let left = toy.ranges.iter().find(|it| it.descriptor().span.end == right.span.start);
            assert_eq!(left.unwrap().descriptor().voters, right.voters);
        }
        seen = toy.asked.len();
    }
    settle(&mut toy, "cold ranges on two cells");
    assert!(toy.ranges.iter().count() <= 4, "{} ranges", toy.ranges.iter().count());
}

#[test]
fn a_cluster_that_cools_merges_all_its_ranges_and_comes_to_rest_whatever_its_zones() {
    for (nodes, zones) in [(7, 1), (6, 2), (6, 3), (9, 3), (8, 4), (12, 6)] {
        let mut toy = Toy::new(Policy::default(), nodes, zones);
        toy.traffic.heats = vec![Heat(0..KEYS, 20_000.0 * f64::from(nodes))];
        toy.run(seconds(60));
        toy.traffic.heats.clear();
        toy.run(seconds(900));
        settle(&mut toy, "the load has gone");
        assert_eq!(toy.ranges.iter().count(), 2, "{nodes} nodes in {zones} zones");
    }
}

#[test]
fn fifty_nodes_lose_a_node_and_then_a_zone() {
    lose_a_node_and_then_a_zone(50);
}

// `--ignored` gains the full size, a gain that was not measured. Off because it takes minutes. Run
// it after a change to placement. See journal/placement.md.
#[test]
#[ignore = "takes minutes without --release"]
fn four_hundred_nodes_lose_a_node_and_then_a_zone() {
    lose_a_node_and_then_a_zone(400);
}

/// Each node has 250 replicas of 150 MB, and 1,600 operations a second.
fn lose_a_node_and_then_a_zone(nodes: u16) {
    let mut toy = Toy::new(Policy::default(), nodes, 5);
    let (count, cells) = (usize::from(nodes), u64::from(nodes / 5));
    toy.traffic.bytes_per_key = 625 * cells;
    toy.traffic.heats = vec![Heat(0..KEYS, 1600.0 * f64::from(nodes))];
    // The nodes of a cell are not simply consecutive.
    let node = |cell: u64, zone: u64| NodeId(((cell + 7 * zone) % cells * 5 + zone + 1) as u16);
    fill(&mut toy, 250 * cells, |index| (0..5).map(|zone| node(index % cells, zone)).collect());
    settle(&mut toy, &format!("{nodes} nodes, with every lease in one zone"));
    assert_eq!(sets(&toy), count / 5);
    assert_even(loads(&toy), count);

    toy.node(23).up = false;
    settle(&mut toy, &format!("{nodes} nodes, one dead"));
    assert_spread(&toy, &[1; 5]);
    assert_even(bytes(&toy), count - 1);
    assert!(sets(&toy) < 2 * count / 5);

    toy.nodes.values_mut().for_each(|node| node.up &= node.member.zone != 3);
    toy.run(Policy::default().zone_repair_after);
    settle(&mut toy, &format!("{nodes} nodes, a zone dead"));
    assert_spread(&toy, &[2, 1, 1, 1]);
    assert_even(bytes(&toy), count / 5 * 4);
    assert_even(loads(&toy), count / 5 * 4);
}

#[test]
fn nodes_that_join_while_another_is_down_fill_their_cell() {
    let mut toy = busy(5, 5);
    toy.node(5).up = false;
    (1..=5).for_each(|zone| toy.join(zone));
    toy.settle();
    let new = |range: &Range| range.descriptor().voters.iter().filter(|id| id.0 > 5).count();
    assert_eq!(toy.ranges.iter().map(new).max(), Some(5));
    assert!(toy.ranges.iter().all(|range| !range.descriptor().voters.contains(&NodeId(5))));
}
