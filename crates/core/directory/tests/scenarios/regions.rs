//! No region gets more of a range's votes than the table of regions allows (bug 252).

use std::collections::BTreeMap;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use tally_directory::{Policy, row_of_decommissioned};
use tally_types::{DirectoryRequest, Duty, NodeId, Order, RangeId, Rejection, Response};

use crate::toy::{Toy, fill, seconds};

type Table<'a> = &'a [&'a [u16]];

/// Zone 6 has nodes only if a test adds them.
const THREE_REGIONS: Table = &[&[1, 2], &[3, 4], &[5, 6]];

fn unstarted(nodes: u16, zones: u16, regions: Table) -> Toy {
    let policy = Policy { zone_repair_after: seconds(60), merge_bytes: 0, ..Policy::default() };
    let mut toy = Toy::new(policy, nodes, zones);
    fill(&mut toy, 12, |_| (1..=5).map(NodeId).collect());
    toy.declare(regions);
    toy
}

fn cluster(nodes: u16, regions: Table) -> Toy {
    let mut toy = unstarted(nodes, 5, regions);
    toy.settle();
    toy
}

fn set_zones(toy: &mut Toy, zones: &[u16], up: bool) {
    toy.nodes.values_mut().filter(|it| zones.contains(&it.member.zone)).for_each(|it| it.up = up);
}

/// The most votes that these zones have of any range.
fn most_votes(toy: &Toy, zones: &[u16]) -> usize {
    let is_inside = |node: &&NodeId| zones.contains(&toy.nodes[node].member.zone);
    let votes = toy.ranges.iter().map(|it| it.descriptor().voters.iter().filter(is_inside).count());
    votes.max().unwrap()
}

/// Lets two minutes pass, in which each region keeps to `limit` votes of five.
#[track_caller]
fn stays_within(toy: &mut Toy, regions: Table, limit: usize) {
    for _ in 0..1200 {
        toy.run(seconds(1) / 10);
        for region in regions {
            assert!(most_votes(toy, region) <= limit, "zones {region:?} have too many votes");
        }
        assert!(toy.ranges.iter().all(|range| range.descriptor().voters.len() == 5));
    }
}

#[track_caller]
fn stays_spread(toy: &mut Toy) {
    stays_within(toy, THREE_REGIONS, 2);
}

fn hazard(toy: &mut Toy) -> Option<String> {
    let Ok(Response::Nodes(nodes)) = toy.ask(DirectoryRequest::Nodes) else { panic!("no list") };
    nodes.into_iter().find_map(|node| node.health?.hazard)
}

/// Founds the directory anew, as a recovery does that has none of its replicas.
fn lose_directory(toy: &mut Toy, decommissioned: &[NodeId]) {
    toy.rows.0 = decommissioned.iter().copied().map(row_of_decommissioned).collect();
    toy.replace_directory_leader();
}

#[track_caller]
fn assert_refused(toy: &mut Toy, order: Order, words: &str) {
    let refusal = toy.order(order);
    assert!(matches!(&refusal, Err(Rejection::Invalid(it)) if it.contains(words)), "{refusal:?}");
}

#[test]
fn no_outage_gives_a_region_a_majority_under_any_directory_leader() {
    for (nodes, out) in [(10, &[3, 4][..]), (10, &[1, 3]), (10, &[2]), (9, &[5])] {
        let mut toy = cluster(nodes, THREE_REGIONS);
        set_zones(&mut toy, out, false);
        stays_spread(&mut toy);
        toy.replace_directory_leader();
        stays_spread(&mut toy);
        set_zones(&mut toy, out, true);
        stays_spread(&mut toy);
        assert!((1..=5).all(|zone| most_votes(&toy, &[zone]) == 1), "after {out:?}");
    }
}

#[test]
fn the_last_node_of_a_region_leaves_only_once_it_has_a_successor() {
    let mut toy = cluster(9, THREE_REGIONS);
    toy.order(Order::Assign(NodeId(5), Duty::Decommission)).unwrap();
    stays_spread(&mut toy);
    toy.join(6);
    stays_spread(&mut toy);
    assert_eq!(most_votes(&toy, &[5]), 0);
}

#[test]
fn an_operator_cannot_move_a_third_vote_into_a_region() {
    let mut toy = Toy::new(Policy { automatic: false, ..Policy::default() }, 6, 5);
    toy.declare(THREE_REGIONS);
    let from = |id| Order::Move { range: RangeId::FIRST_DATA, from: NodeId(id), to: NodeId(6) };
    assert_refused(&mut toy, from(5), "zones 1, 2");
    toy.order(from(2)).unwrap();
}

#[test]
fn a_region_with_a_majority_is_reported_until_placement_has_mended_that() {
    let mut toy = Toy::new(Policy::default(), 7, 5);
    toy.declare(THREE_REGIONS);
    fill(&mut toy, 12, |_| [1, 2, 3, 4, 6].map(NodeId).into());
    toy.run(seconds(1));
    toy.order(Order::Assign(NodeId(5), Duty::Decommission)).unwrap();
    toy.settle();
    assert!(hazard(&mut toy).unwrap().contains("3 of its 5 votes in the region of zones 1, 2"));
    toy.join(5);
    toy.settle();
    assert_eq!((hazard(&mut toy), most_votes(&toy, &[1, 2])), (None, 2));
}

#[test]
fn a_region_with_half_of_the_votes_is_reported_until_a_fifth_node_has_joined() {
    let mut toy = Toy::new(Policy::default(), 4, 4);
    toy.declare(&[&[1, 2], &[3], &[4]]);
    toy.settle();
    let expected =
        "2 of its 4 votes in the region of zones 1, 2, and so stops if that region is lost.";
    assert!(hazard(&mut toy).unwrap().contains(expected));
    toy.join(3);
    toy.settle();
    assert_eq!((hazard(&mut toy), most_votes(&toy, &[1, 2])), (None, 2));
}

#[test]
fn nine_zones_in_three_regions_come_to_rest_with_no_majority() {
    let regions: Table = &[&[1, 2, 3], &[4, 5, 6], &[7, 8, 9]];
    for nodes in [9, 18] {
        let mut toy = unstarted(nodes, 9, regions);
        toy.settle();
        stays_within(&mut toy, regions, 2);
    }
}

#[test]
fn a_lost_zone_is_rebuilt_elsewhere_if_there_are_no_regions_to_keep_apart() {
    for regions in [&[&[1, 2, 3, 4, 5][..]][..], &[&[1, 2, 3], &[4, 5]]] {
        let mut toy = cluster(9, regions);
        set_zones(&mut toy, &[5], false);
        toy.replace_directory_leader();
        toy.settle();
        assert_eq!((hazard(&mut toy), most_votes(&toy, &[5])), (None, 0));
    }
}

#[test]
fn a_region_with_most_of_the_zones_has_a_majority_but_leaves_two_votes_to_the_others() {
    let regions: Table = &[&[1, 2, 3], &[4], &[5]];
    let mut toy = cluster(8, regions);
    assert_eq!(hazard(&mut toy), None);
    set_zones(&mut toy, &[5], false);
    stays_within(&mut toy, regions, 3);
}

#[test]
fn each_range_gets_a_vote_in_a_second_region_and_keeps_it() {
    let regions: Table = &[&[1, 2, 3, 4, 5], &[6]];
    let mut toy = cluster(10, regions);
    assert!(hazard(&mut toy).unwrap().contains("has no replica in the other"));
    toy.join(6);
    toy.settle();
    assert_eq!(hazard(&mut toy), None);
    set_zones(&mut toy, &[6], false);
    stays_within(&mut toy, regions, 4);
}

#[test]
fn a_founder_that_never_reported_keeps_its_votes() {
    let mut toy = unstarted(9, 5, THREE_REGIONS);
    set_zones(&mut toy, &[5], false);
    stays_spread(&mut toy);
}

#[test]
fn three_regions_stay_apart_when_one_comes_to_have_half_of_the_zones_under_any_directory() {
    for silent in [&[][..], &[3], &[5]] {
        let mut toy = cluster(8, THREE_REGIONS);
        set_zones(&mut toy, &[4], false);
        toy.order(Order::Assign(NodeId(4), Duty::Decommission)).unwrap();
        stays_spread(&mut toy);
        assert_eq!((hazard(&mut toy), most_votes(&toy, &[4])), (None, 0));
        toy.declare(&[&[1, 2], &[3], &[5]]);
        set_zones(&mut toy, silent, false);
        lose_directory(&mut toy, &[NodeId(4)]);
        stays_spread(&mut toy);
    }
}

#[test]
fn no_vote_changes_zones_while_tables_differ() {
    let mut toy = cluster(9, THREE_REGIONS);
    let agreed = std::mem::take(&mut toy.node(7).setup);
    toy.run(seconds(2));
    toy.node(4).up = false;
    toy.node(9).up = false;
    stays_spread(&mut toy);
    assert!(toy.ranges.iter().all(|range| {
        range.descriptor().voters.iter().any(|node| toy.nodes[node].member.zone == 4)
    }));
    let voters = &toy.range(RangeId::DIRECTORY).descriptor().voters;
    let from = *voters.iter().find(|node| toy.nodes[node].member.zone == 4).unwrap();
    let to = *[3, 8].map(NodeId).iter().find(|node| !voters.contains(node)).unwrap();
    assert_refused(&mut toy, Order::Move { range: RangeId::DIRECTORY, from, to }, "`regions`");

    toy.node(7).setup = agreed;
    stays_spread(&mut toy);
    assert_eq!(most_votes(&toy, &[4]), 0);
}

#[test]
fn any_seeds_come_to_have_no_majority_in_one_region() {
    let tables: [Table; 4] = [
        &[&[1], &[2], &[3]],
        &[&[1, 2], &[3], &[4]],
        &[&[1, 2], &[3, 4], &[5]],
        &[&[1, 2, 3], &[4, 5], &[6, 7]],
    ];
    for seed in 0..80 {
        let (mut rng, regions) =
            (Xoshiro256PlusPlus::seed_from_u64(seed), tables[seed as usize % 4]);
        let zones = regions.concat().len() as u16;
        let (nodes, count) = (zones * rng.random_range(2..=3), rng.random_range(3..=5));
        let seeds = (1..=nodes).map(NodeId).sample(&mut rng, count);
        let mut toy = Toy::new(Policy::default(), nodes, zones);
        for range in Vec::from_iter(toy.ranges.iter().map(|it| it.descriptor().clone())) {
            toy.ranges.create(
                range.id,
                range.span.start.clone(),
                range.span.end.clone(),
                seeds.clone(),
            );
        }
        toy.declare(regions);
        toy.run(seconds(10));
        let most = regions.iter().map(|region| most_votes(&toy, region)).max();
        assert_eq!(
            (hazard(&mut toy), most),
            (None, Some(2)),
            "{seeds:?} of {nodes} in {regions:?}"
        );
    }
}

/// The votes that each region has of each range.
fn votes_by_region(toy: &Toy, regions: &[Vec<u16>]) -> BTreeMap<(RangeId, usize), usize> {
    let mut votes = BTreeMap::new();
    for range in toy.ranges.iter().map(|range| range.descriptor()) {
        for zone in range.voters.iter().map(|node| toy.nodes[node].member.zone) {
            let region = regions.iter().position(|zones| zones.contains(&zone)).unwrap();
            *votes.entry((range.id, region)).or_default() += 1;
        }
    }
    votes
}

/// Declares those of the `regions` that have zones.
fn declare(toy: &mut Toy, regions: &[Vec<u16>]) {
    toy.declare(&Vec::from_iter(regions.iter().map(Vec::as_slice).filter(|it| !it.is_empty())));
}

/// Makes one random change. `leavers` are the nodes that the directory is decommissioning.
fn upset(
    toy: &mut Toy,
    rng: &mut impl RngExt,
    regions: &mut [Vec<u16>],
    leavers: &mut Vec<NodeId>,
) {
    let zones = regions.concat();
    let (zone, to) = (zones[rng.random_range(0..zones.len())], rng.random_range(0..regions.len()));
    let own = Vec::from_iter(toy.nodes.values().filter(|it| it.member.zone == zone));
    let (nodes, is_up) = (Vec::from_iter(own.iter().map(|it| it.member.id)), own[0].up);
    let has_room = 2 * (regions[to].len() + 1) <= zones.len();
    let silent = toy.nodes.values().filter(|it| !it.up).count();
    match rng.random_range(0..6) {
        0 if has_room && !regions.contains(&vec![zone]) => {
            regions.iter_mut().for_each(|zones| zones.retain(|it| *it != zone));
            regions[to].push(zone);
            declare(toy, regions);
        }
        1 if has_room => {
            regions[to].push(zones.len() as u16 + 1);
            declare(toy, regions);
            (0..2).for_each(|_| toy.join(zones.len() as u16 + 1));
        }
        // A new directory knows only the nodes that have reported to it.
        2 if is_up => {
            for node in nodes.into_iter().take(rng.random_range(1..=2)) {
                toy.order(Order::Assign(node, Duty::Decommission)).unwrap();
                leavers.push(node);
            }
        }
        // It knows only of the leavers that have left.
        3 => {
            leavers.retain(|leaver| toy.voters_on(|node| node == *leaver) == 0);
            lose_directory(toy, leavers);
        }
        _ => set_zones(toy, &[zone], !is_up || silent >= 4),
    }
}

/// Zones fail, return, join, leave and change regions, and the directory is replaced or lost. A zone takes its
/// votes along, but no change of voters may add to a majority.
#[test]
fn no_upsets_lead_placement_to_give_a_region_a_majority() {
    let mut departures = 0;
    for seed in 0..48 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (zones, mut leavers) = (rng.random_range(5..=7), Vec::new());
        let mut regions = [vec![1, 2], vec![3, 4], vec![5, 6], vec![7]];
        regions.iter_mut().for_each(|region| region.retain(|zone| *zone <= zones));
        let mut toy = unstarted(zones + rng.random_range(2..=zones), zones, THREE_REGIONS);
        declare(&mut toy, &regions);
        for step in 0..=12 {
            if step > 0 {
                upset(&mut toy, &mut rng, &mut regions, &mut leavers);
            }
            let new_leader_at = rng.random_range(1..200);
            for second in 0..90 {
                if second == new_leader_at {
                    toy.replace_directory_leader();
                }
                let before = votes_by_region(&toy, &regions);
                toy.run(seconds(1));
                for (at, votes) in votes_by_region(&toy, &regions) {
                    let is_added = before.get(&at).is_none_or(|before| votes > *before);
                    assert!(
                        votes <= 2 || !is_added,
                        "seed {seed}, step {step}: {at:?}, {regions:?}"
                    );
                }
            }
        }
        toy.nodes.values_mut().for_each(|node| node.up = true);
        // A region gets successors for its leavers only if it could not hold two votes without them.
        for region in &regions {
            let inside = toy.nodes.values().filter(|it| region.contains(&it.member.zone));
            let (leaving, staying): (Vec<_>, Vec<_>) =
                inside.map(|it| it.member.clone()).partition(|it| leavers.contains(&it.id));
            let wanted = 2usize.saturating_sub(staying.len());
            leaving.iter().take(wanted).for_each(|it| toy.join(it.zone));
        }
        toy.run(seconds(30));
        // A zone that leaves with no successor gives up its votes only once it is lost.
        leavers.iter().for_each(|node| toy.node(node.0).up = false);
        toy.run(seconds(120));
        let most = votes_by_region(&toy, &regions).into_values().max();
        assert_eq!((hazard(&mut toy), most), (None, Some(2)), "seed {seed}");
        assert_eq!(toy.voters_on(|node| leavers.contains(&node)), 0, "seed {seed}");
        departures += leavers.len();
    }
    assert!(departures > 0);
}
