//! A new cluster takes no write while one region may have a majority of its seeds.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use tally_directory::Policy;
use tally_types::{DirectoryRequest, NodeId, Order, RangeId};

use super::{PLACES, by_places, hazard, set_zones, three_regions, votes_by_place};
use crate::toy::{Toy, at, seconds};

fn founded(nodes: u16, zones: u16, seeds: &[u16], distance: fn(u16, u16) -> u64) -> Toy {
    let mut toy = Toy::new(Policy::default(), nodes, zones);
    for range in Vec::from_iter(toy.ranges.iter().map(|it| it.descriptor().clone())) {
        let voters = seeds.iter().copied().map(NodeId).collect();
        toy.ranges.create(range.id, range.span.start.clone(), range.span.end.clone(), voters);
    }
    toy.distance = Some(distance);
    // Every node reports in that time.
    toy.run(seconds(1));
    toy
}

fn allows_first_write(toy: &Toy) -> bool {
    toy.directory_leader.allows_first_write(toy.now)
}

#[test]
fn any_seeds_come_to_take_a_first_write_but_never_with_a_majority_in_one_region() {
    let apart: [&[usize]; 4] =
        [&[0, 1, 2], &[0, 0, 1, 2], &[0, 0, 1, 1, 2], &[0, 0, 0, 1, 1, 2, 2]];
    let others: [&[usize]; 4] = [&[0], &[0, 1], &[0; 6], &[0, 0, 0, 1, 1]];
    for seed in 0..160 {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let is_apart = seed % 2 == 0;
        let places = if is_apart { apart } else { others }[seed as usize / 2 % 4];
        PLACES.set(std::array::from_fn(|zone| places.get(zone).copied().unwrap_or(0)));
        let zones = places.len() as u16;
        let (nodes, count) = ((zones * rng.random_range(2..=3)).max(5), rng.random_range(3..=5));
        let seeds = (1..=nodes).sample(&mut rng, count);
        let mut toy = founded(nodes, zones, &seeds, by_places);
        let case = format!("seed {seed}: {nodes} nodes in {places:?}, of which {seeds:?}");
        for _ in 0..200 {
            let voters = toy.range(RangeId::FIRST_DATA).descriptor().voters.len();
            let mut votes = votes_by_place(&toy).into_iter();
            let has_majority =
                votes.any(|((id, _), it)| id == RangeId::FIRST_DATA && 2 * it > voters);
            assert!(!(is_apart && has_majority && allows_first_write(&toy)), "{case}");
            toy.run(seconds(1) / 20);
        }
        assert!(allows_first_write(&toy), "{case} never take a write");
    }
}

#[test]
fn one_seed_in_each_zone_need_not_be_measured() {
    let mut toy = Toy::new(Policy::default(), 10, 5);
    toy.run(seconds(1));
    assert!(allows_first_write(&toy));
}

#[test]
fn a_zone_that_falls_silent_before_it_is_measured_holds_up_no_write() {
    let mut toy = Toy::new(Policy::default(), 6, 6);
    toy.run(seconds(1));
    assert!(!allows_first_write(&toy));
    set_zones(&mut toy, &[6], false);
    toy.distance = Some(three_regions);
    toy.run(seconds(4));
    assert!(allows_first_write(&toy));
}

#[test]
fn the_first_write_and_the_first_split_wait_for_a_node_that_can_take_a_vote() {
    let mut toy = founded(7, 5, &[1, 2, 3, 6, 7], three_regions);
    toy.run(seconds(1) / 2);
    set_zones(&mut toy, &[4, 5], false);
    toy.send(DirectoryRequest::Order(Order::Split(at(5)), None));
    toy.run(seconds(30));
    assert!(!allows_first_write(&toy));
    assert!(hazard(&mut toy).unwrap().contains("a new cluster takes no write"));
    set_zones(&mut toy, &[4, 5], true);
    toy.run(seconds(30));
    assert!(allows_first_write(&toy));
    toy.order(Order::Split(at(5))).unwrap();
}
