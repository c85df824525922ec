//! No region gets half of a range's votes (bug 252).

mod first_voters;
mod upsets;

use std::{cell::Cell, collections::BTreeMap};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tally_directory::{Policy, row_of_decommissioned};
use tally_types::{DirectoryRequest, Duty, NodeId, Order, RangeId, Rejection, Response};

use crate::toy::{Toy, fill, seconds};

/// Zones 1 and 2, zones 3 and 4, and the rest.
fn three_regions(a: u16, b: u16) -> u64 {
    match [a, b].map(|zone| (zone.min(5) - 1) / 2) {
        [a, b] if a == b => 2,
        [0, 1] => 12,
        _ => 60,
    }
}

fn unstarted(nodes: u16, zones: u16, distance: fn(u16, u16) -> u64) -> Toy {
    let policy = Policy { zone_repair_after: seconds(60), merge_bytes: 0, ..Policy::default() };
    let mut toy = Toy::new(policy, nodes, zones);
    fill(&mut toy, 12, |_| (1..=5).map(NodeId).collect());
    toy.distance = Some(distance);
    toy
}

fn cluster(nodes: u16, distance: fn(u16, u16) -> u64) -> Toy {
    let mut toy = unstarted(nodes, 5, distance);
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

#[track_caller]
fn stays_spread(toy: &mut Toy) {
    for _ in 0..1200 {
        toy.run(seconds(1) / 10);
        for region in [[1, 2], [3, 4], [5, 6]] {
            assert!(most_votes(toy, &region) <= 2, "zones {region:?} have a majority");
        }
        assert!(toy.ranges.iter().all(|range| range.descriptor().voters.len() == 5));
    }
}

fn hazard(toy: &mut Toy) -> Option<String> {
    let Ok(Response::Nodes(nodes)) = toy.ask(DirectoryRequest::Nodes) else { panic!("no list") };
    nodes.into_iter().find_map(|node| node.health?.hazard)
}

#[test]
fn no_outage_gives_a_region_a_majority_under_any_directory_leader() {
    for (nodes, out) in [(10, &[3, 4][..]), (10, &[1, 3]), (10, &[2]), (9, &[5])] {
        let mut toy = cluster(nodes, three_regions);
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
fn a_slow_zone_stays_in_its_region() {
    let mut toy = cluster(9, three_regions);
    toy.distance = Some(|a, b| three_regions(a, b) + if a == 1 { 100 } else { 0 });
    toy.replace_directory_leader();
    stays_spread(&mut toy);
    set_zones(&mut toy, &[5], false);
    stays_spread(&mut toy);
}

#[test]
fn a_silent_zone_that_was_never_measured_keeps_its_votes() {
    for out in [&[3, 4][..], &[2, 4], &[5]] {
        let mut toy = unstarted(10, 5, three_regions);
        let distance = toy.distance.take();
        toy.run(seconds(2));
        toy.distance = distance;
        set_zones(&mut toy, out, false);
        stays_spread(&mut toy);
        assert!((1..=5).all(|zone| most_votes(&toy, &[zone]) == 1), "without {out:?}");
    }
}

#[test]
fn the_last_node_of_a_region_leaves_only_once_it_has_a_successor() {
    let mut toy = cluster(9, three_regions);
    toy.order(Order::Assign(NodeId(5), Duty::Decommission)).unwrap();
    stays_spread(&mut toy);
    toy.join(6);
    stays_spread(&mut toy);
    assert_eq!(most_votes(&toy, &[5]), 0);
}

#[test]
fn an_operator_cannot_move_a_third_vote_into_a_region() {
    let mut toy = Toy::new(Policy { automatic: false, ..Policy::default() }, 6, 5);
    toy.distance = Some(three_regions);
    toy.run(seconds(5));
    let from = |id| Order::Move { range: RangeId::FIRST_DATA, from: NodeId(id), to: NodeId(6) };
    let refusal = toy.order(from(5));
    assert!(
        matches!(&refusal, Err(Rejection::Invalid(it)) if it.contains("zones 1, 2")),
        "{refusal:?}"
    );
    toy.order(from(2)).unwrap();
}

#[test]
fn a_region_with_a_majority_is_reported_until_placement_has_mended_that() {
    let mut toy = Toy::new(Policy::default(), 7, 5);
    toy.distance = Some(three_regions);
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
fn nine_zones_in_three_regions_come_to_rest_with_no_majority() {
    for nodes in [9, 18] {
        let mut toy = unstarted(nodes, 9, |a, b| if (a - 1) / 3 == (b - 1) / 3 { 2 } else { 30 });
        toy.settle();
        for region in [[1, 2, 3], [4, 5, 6], [7, 8, 9]] {
            assert!(most_votes(&toy, &region) <= 2, "{region:?} of {nodes} nodes");
        }
    }
}

#[test]
fn a_lost_zone_is_rebuilt_elsewhere_if_there_are_no_regions_to_keep_apart() {
    let two_regions = |a, b| if (a <= 3) == (b <= 3) { 2 } else { 30 };
    let uneven = |a, b| 5 + u64::from(a + b) % 3;
    for distance in [|_, _| 2, |_, _| 40, uneven, two_regions] {
        let mut toy = cluster(9, distance);
        set_zones(&mut toy, &[5], false);
        toy.replace_directory_leader();
        toy.settle();
        assert_eq!((hazard(&mut toy), most_votes(&toy, &[5])), (None, 0));
    }
}

#[test]
fn slow_zones_in_one_place_put_off_a_repair_only_until_most_zones_are_quick() {
    let mut toy = cluster(7, |_, _| 2);
    toy.distance = Some(around_a_hub);
    toy.run(seconds(30));
    set_zones(&mut toy, &[3], false);
    toy.run(seconds(60));
    assert_eq!(hazard(&mut toy), None);
    toy.distance = Some(|_, b| if b == 5 { 42 } else { 2 });
    toy.run(seconds(60));
    assert_eq!((hazard(&mut toy), most_votes(&toy, &[3])), (None, 0));
}

#[test]
fn a_zone_that_leaves_one_of_two_regions_is_a_third_until_it_is_close_again() {
    let two_regions = |a, b| if matches!(a, 3 | 4) == matches!(b, 3 | 4) { 2 } else { 12 };
    let mut toy = cluster(9, two_regions);
    toy.distance = Some(three_regions);
    toy.run(seconds(5));
    set_zones(&mut toy, &[3, 4], false);
    stays_spread(&mut toy);

    set_zones(&mut toy, &[3, 4], true);
    toy.distance = Some(two_regions);
    toy.run(seconds(30));
    set_zones(&mut toy, &[5], false);
    toy.run(seconds(120));
    assert_eq!((hazard(&mut toy), most_votes(&toy, &[5])), (None, 0));
}

#[test]
fn a_cluster_that_is_spread_out_just_before_an_outage_keeps_its_regions_apart() {
    let mut toy = cluster(7, |_, _| 2);
    toy.distance = Some(|_, b| if b == 2 { 2 } else { 30 });
    toy.run(seconds(3));
    set_zones(&mut toy, &[5], false);
    stays_spread(&mut toy);
}

#[test]
fn a_founder_that_never_reported_keeps_its_votes() {
    let mut toy = unstarted(9, 5, three_regions);
    set_zones(&mut toy, &[5], false);
    stays_spread(&mut toy);
}

#[test]
fn a_zone_that_is_rebuilt_in_another_region_lifts_no_limit_while_its_old_neighbour_is_silent() {
    let mut toy = cluster(7, three_regions);
    set_zones(&mut toy, &[4], false);
    PLACES.set([0, 0, 2, 1, 2, 0, 0]);
    toy.distance = Some(by_places);
    for _ in 0..2 {
        stays_spread(&mut toy);
        assert!(hazard(&mut toy).unwrap().contains("Give each silent zone a node"));
        toy.replace_directory_leader();
    }

    set_zones(&mut toy, &[4], true);
    toy.run(seconds(30));
    assert_eq!(hazard(&mut toy), None);
    toy.join(5);
    set_zones(&mut toy, &[4], false);
    stays_spread(&mut toy);
    assert_eq!(most_votes(&toy, &[3, 5]), 2);
}

#[test]
fn a_zone_that_is_close_to_two_regions_lifts_no_limit() {
    let mut toy = cluster(7, three_regions);
    toy.distance = Some(|a, b| if (a, b) == (3, 5) { 2 } else { three_regions(a, b) });
    toy.run(seconds(30));
    set_zones(&mut toy, &[4], false);
    stays_spread(&mut toy);
}

#[test]
fn a_zone_with_nodes_in_two_regions_lifts_no_limit() {
    let mut toy = cluster(7, three_regions);
    toy.join(3);
    toy.node(8).lies_in = 5;
    toy.run(seconds(30));
    set_zones(&mut toy, &[4], false);
    stays_spread(&mut toy);
}

#[test]
fn a_zone_that_is_slow_while_another_moves_stays_in_its_region() {
    let mut toy = cluster(7, three_regions);
    PLACES.set([0, 0, 2, 1, 2, 0, 0]);
    toy.distance = Some(|a, b| by_places(a, b) + if a == 1 { 100 } else { 0 });
    toy.run(seconds(30));
    set_zones(&mut toy, &[4], false);
    stays_spread(&mut toy);
}

#[test]
fn three_regions_stay_apart_when_one_comes_to_have_just_half_of_the_zones() {
    let mut toy = cluster(8, three_regions);
    set_zones(&mut toy, &[4], false);
    stays_spread(&mut toy);
    toy.order(Order::Assign(NodeId(4), Duty::Decommission)).unwrap();
    stays_spread(&mut toy);
    toy.replace_directory_leader();
    stays_spread(&mut toy);
    toy.settle();
    assert_eq!((hazard(&mut toy), most_votes(&toy, &[4])), (None, 0));

    PLACES.set([0, 0, 1, 1, 2, 0, 0]);
    let mut toy = cluster(5, by_places);
    toy.join(6);
    toy.run(seconds(30));
    toy.replace_directory_leader();
    toy.run(seconds(5));
    toy.order(Order::Assign(NodeId(5), Duty::Decommission)).unwrap();
    toy.run(seconds(120));
    assert_eq!(most_votes(&toy, &[1, 2, 6]), 2);
    toy.join(7);
    toy.run(seconds(120));
    assert_eq!(most_votes(&toy, &[5]), 0, "a region with most zones may have a majority");
}

thread_local! {
    /// Where each zone is, from zone 1 on.
    static PLACES: Cell<[usize; 7]> = const { Cell::new([0; 7]) };
}

fn by_places(a: u16, b: u16) -> u64 {
    let [a, b] = [a, b].map(|zone| PLACES.get()[usize::from(zone) - 1]);
    [[2, 12, 60, 30], [12, 2, 60, 30], [60, 60, 2, 60], [30, 30, 60, 2]][a][b]
}

/// How many of each range's votes each place has.
fn votes_by_place(toy: &Toy) -> BTreeMap<(RangeId, usize), usize> {
    let mut votes = BTreeMap::new();
    for range in toy.ranges.iter().map(|range| range.descriptor()) {
        for zone in range.voters.iter().map(|node| toy.nodes[node].member.zone) {
            *votes.entry((range.id, PLACES.get()[usize::from(zone) - 1])).or_default() += 1;
        }
    }
    votes
}

/// No place ever has half of the zones. A zone takes its votes along, but no change of voters may add to a majority.
#[test]
fn no_moves_and_outages_of_zones_lead_placement_to_give_a_region_a_majority() {
    for seed in (0..24).chain([187]) {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let zones = rng.random_range(5..=7);
        PLACES.set([0, 0, 1, 1, 2, 2, 3]);
        let mut toy = unstarted(zones + rng.random_range(2..=zones), zones, by_places);
        toy.settle();
        for step in 0..10 {
            let (zone, to) = (rng.random_range(1..=zones), rng.random_range(0..4));
            let is_up = |zone| toy.nodes.values().any(|it| it.member.zone == zone && it.up);
            let mut places = PLACES.get();
            let there = Vec::from_iter((1..=zones).filter(|it| places[usize::from(*it) - 1] == to));
            // No round trip can show that a zone has come to lie beside silent ones.
            let is_seen = there.is_empty() || there.iter().copied().any(is_up);
            let silent = (1..=zones).filter(|zone| !is_up(*zone)).count();
            let moves = rng.random() && is_seen && 2 * (there.len() + 1) < zones.into();
            let up = moves || silent == 2 || !is_up(zone);
            if moves {
                set_zones(&mut toy, &[zone], false);
                toy.run(seconds(5));
                places[usize::from(zone) - 1] = to;
                PLACES.set(places);
            }
            set_zones(&mut toy, &[zone], up);
            let new_leader_at = rng.random_range(1..200);
            for second in 0..90 {
                if second == new_leader_at {
                    toy.replace_directory_leader();
                }
                let before = votes_by_place(&toy);
                toy.run(seconds(1));
                for (at, votes) in votes_by_place(&toy) {
                    let is_added = before.get(&at).is_none_or(|before| votes > *before);
                    assert!(votes <= 2 || !is_added, "seed {seed}, step {step}: {at:?}");
                }
            }
        }
        set_zones(&mut toy, &Vec::from_iter(1..=zones), true);
        toy.run(seconds(120));
        let most = votes_by_place(&toy).into_values().max();
        assert_eq!((hazard(&mut toy), most), (None, Some(2)), "seed {seed}");
    }
}

/// Zones 3 to 5 are each 40 ms from a hub. Three slow zones in one place have the same round trips.
fn around_a_hub(a: u16, b: u16) -> u64 {
    2 + 40 * (u64::from(a >= 3) + u64::from(b >= 3))
}

#[test]
fn a_cluster_that_is_spread_out_around_a_hub_keeps_its_regions_apart() {
    let mut toy = cluster(7, |_, _| 2);
    toy.distance = Some(around_a_hub);
    toy.run(seconds(30));
    set_zones(&mut toy, &[3], false);
    stays_spread(&mut toy);
}

#[test]
fn a_cluster_that_is_spread_out_while_a_zone_is_silent_keeps_its_regions_apart() {
    for silent in [4, 5] {
        let mut toy = cluster(7, |_, _| 2);
        set_zones(&mut toy, &[silent], false);
        toy.distance = Some(three_regions);
        stays_spread(&mut toy);
    }
}

#[test]
fn an_order_waits_for_regions_that_have_yet_to_last() {
    let mut toy = Toy::new(Policy { automatic: false, ..Policy::default() }, 6, 5);
    toy.distance = Some(around_a_hub);
    toy.run(seconds(2));
    let order = Order::Move { range: RangeId::FIRST_DATA, from: NodeId(5), to: NodeId(6) };
    assert!(matches!(toy.order(order), Err(Rejection::Invalid(_))));
}

/// Breaks or mends every link between two zones.
fn set_link(toy: &mut Toy, zones: [u16; 2], works: bool) {
    for [own, other] in [zones, [zones[1], zones[0]]] {
        let others = toy.nodes.values().filter(|it| it.member.zone == other);
        let others = Vec::from_iter(others.map(|it| it.member.id));
        for node in toy.nodes.values_mut().filter(|it| it.member.zone == own) {
            node.broken_links.retain(|it| !others.contains(it));
            node.broken_links.extend(others.iter().filter(|_| !works));
        }
    }
}

/// Founds the directory anew, as a recovery does that has none of its replicas.
fn lose_directory(toy: &mut Toy, decommissioned: &[NodeId]) {
    toy.rows.0 = decommissioned.iter().copied().map(row_of_decommissioned).collect();
    toy.replace_directory_leader();
}

#[test]
fn a_new_directory_keeps_three_regions_apart_though_one_has_half_of_the_zones() {
    for silent in [&[][..], &[3], &[5]] {
        let mut toy = cluster(8, three_regions);
        set_zones(&mut toy, &[4], false);
        toy.order(Order::Assign(NodeId(4), Duty::Decommission)).unwrap();
        stays_spread(&mut toy);
        set_zones(&mut toy, silent, false);
        lose_directory(&mut toy, &[NodeId(4)]);
        stays_spread(&mut toy);
    }
}

#[test]
fn a_link_that_is_broken_or_slow_while_another_zone_moves_splits_no_region() {
    for is_broken in [true, false] {
        let mut toy = cluster(7, three_regions);
        PLACES.set([0, 0, 2, 1, 2, 0, 0]);
        set_link(&mut toy, [1, 2], !is_broken);
        toy.distance = Some(|a, b| if (a, b) == (1, 2) { 24 } else { by_places(a, b) });
        toy.run(seconds(30));
        set_zones(&mut toy, &[4], false);
        if is_broken {
            // Placement shuns a node that reports a broken link.
            set_zones(&mut toy, &[2], false);
            set_link(&mut toy, [1, 2], true);
            toy.join(1);
        }
        stays_spread(&mut toy);
    }
}

#[test]
fn zones_whose_link_was_always_broken_may_share_a_region() {
    let mut toy = Toy::new(Policy { automatic: false, ..Policy::default() }, 6, 5);
    toy.distance = Some(three_regions);
    set_link(&mut toy, [1, 2], false);
    toy.run(seconds(30));
    set_zones(&mut toy, &[2], false);
    set_link(&mut toy, [1, 2], true);
    toy.run(seconds(30));
    let order = Order::Move { range: RangeId::FIRST_DATA, from: NodeId(5), to: NodeId(6) };
    assert!(matches!(toy.order(order), Err(Rejection::Invalid(_))));
}

#[test]
fn a_doubt_ends_although_the_way_through_a_third_region_is_shorter() {
    for places in [[0, 0, 2, 1, 2, 0, 0], [0, 0, 0, 1, 2, 0, 0]] {
        PLACES.set([0, 0, 1, 1, 2, 0, 0]);
        let mut toy = cluster(10, |a, b| {
            let [a, b] = [a, b].map(|zone| PLACES.get()[usize::from(zone) - 1]);
            [[2, 12, 60], [12, 2, 20], [60, 20, 2]][a][b]
        });
        PLACES.set(places);
        toy.run(seconds(30));
        assert!(hazard(&mut toy).is_none_or(|it| it.contains("3 of its 5 votes")), "{places:?}");
        set_zones(&mut toy, &[3], false);
        toy.run(seconds(120));
        assert_eq!(most_votes(&toy, &[3]), 0);
    }
}

#[test]
fn one_node_in_another_region_than_its_zone_lifts_no_limit() {
    let mut toy = cluster(9, three_regions);
    toy.join(5);
    (toy.node(10).lies_in, toy.node(10).fit) = (1, false);
    toy.run(seconds(30));
    set_zones(&mut toy, &[3, 4], false);
    stays_spread(&mut toy);
    assert!(hazard(&mut toy).unwrap().contains("all its nodes in one place"));
}

#[test]
#[should_panic(expected = "zones [1, 2] have a majority")]
fn known_issue_252_a_zone_that_is_slow_ever_since_a_recovery_stays_in_its_region() {
    let mut toy = cluster(7, three_regions);
    toy.distance = Some(|a, b| three_regions(a, b) + if a == 1 { 100 } else { 0 });
    lose_directory(&mut toy, &[]);
    toy.run(seconds(30));
    set_zones(&mut toy, &[5], false);
    stays_spread(&mut toy);
}
