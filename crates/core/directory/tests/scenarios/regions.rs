//! No region gets half of a range's votes (bug 252).

use tally_directory::Policy;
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
fn slow_zones_in_one_place_do_not_become_regions() {
    let mut toy = cluster(7, |_, _| 2);
    toy.distance = Some(|a, b| 2 + 40 * (u64::from(a >= 3) + u64::from(b >= 3)));
    toy.run(seconds(30));
    set_zones(&mut toy, &[3], false);
    toy.run(seconds(120));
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
