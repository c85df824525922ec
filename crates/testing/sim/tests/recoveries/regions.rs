//! The recovery of a cluster that lies in three regions.

use tally_sim::{BANK, Layout, World, ms};
use tally_types::{NodeId, RangeId};

use super::cells::*;

type Regions<'a> = [&'a [u16]; 3];

/// Puts 12 ms between the first two regions, and 60 ms between those and the third.
fn spread_out(scene: &mut World, [a, b, c]: Regions) {
    for (left, right, round_trip) in [(a, b, 12), (a, c, 60), (b, c, 60)] {
        let extra = ms(round_trip) / 2 - scene.network.latency;
        for (&from, &to) in left.iter().flat_map(|from| right.iter().map(move |to| (from, to))) {
            scene.network.delay_one_way(NodeId(from), NodeId(to), extra);
            scene.network.delay_one_way(NodeId(to), NodeId(from), extra);
        }
    }
}

#[track_caller]
fn assert_no_majority(regions: Regions, voters: &[NodeId]) {
    for region in regions {
        let votes = voters.iter().filter(|node| region.contains(&node.0)).count();
        assert!(2 * votes <= voters.len(), "one region can commit alone: {region:?} of {voters:?}");
    }
}

/// Bug 252.
#[test]
fn a_learner_that_alone_survives_gives_its_region_no_majority() {
    let regions: Regions = [&[1, 2, 6, 7], &[3, 4, 8, 9], &[5, 10]];
    for (from, to) in [(2, 7), (4, 9), (5, 10)].map(|(from, to)| (NodeId(from), NodeId(to))) {
        let mut scene = cluster_of(&two_cells().in_regions(&[&[1, 2], &[3, 4], &[5]]), &[]);
        move_over(&mut scene, RangeId::FIRST_DATA, 1..=5);
        spread_out(&mut scene, regions);
        scene.run_for(ms(5000));
        let (range, client) = (scene.range_of(BOB), scene.client.raw.clone());
        let order = async move { _ = client.move_replica(range, from, to).await };
        let order = scene.client.runtime().spawn(order);
        let has_copy = |world: &mut World| world.replica(to, range).is_some();
        assert!(scene.run_until(ms(1) / 20, ms(10_000), has_copy));
        drop(order);
        nodes(1..=5).for_each(|node| scene.kill(node));

        for node in scene.nodes() {
            scene.machine(node).config.policy.automatic = true;
        }
        let plan = go_on_without(&mut scene, &[1, 2, 3, 4, 5]);
        let planned = plan.ranges.iter().find(|it| it.id == range).unwrap();
        assert_eq!(planned.holders, [to]);
        assert_no_majority(regions, &planned.voters);
        let has_five_voters = |world: &mut World| {
            let replicas = world.nodes().into_iter().filter_map(|node| world.replica(node, range));
            let newest = replicas.map(|it| it.descriptor()).max_by_key(|it| it.generation).unwrap();
            assert_no_majority(regions, &newest.voters);
            newest.voters.len() == 5
        };
        assert!(scene.run_until(ms(5), ms(30_000), has_five_voters));
        assert_eq!(scene.balance(BOB), 5);
        scene.verify();
    }
}

/// Bug 252. Region A has three of the five votes, and is cut off before it is lost.
#[test]
fn the_loss_of_a_region_with_a_majority_loses_no_commit() {
    let mut scene = cluster_of(&Layout::plain(5).in_regions(&[&[1, 2, 3], &[4], &[5]]), &[]);
    scene.network.cut(&Vec::from_iter(nodes(1..=3)), &Vec::from_iter(nodes(4..=4)));
    scene.pay(BANK.0, BOB, 2).result.unwrap();
    scene.network.cut(&Vec::from_iter(nodes(1..=3)), &Vec::from_iter(nodes(4..=5)));
    let (client, alone) = (scene.client.raw.clone(), transfer("alone", ALICE, CAROL));
    let answer = scene.finish(async move { client.transfer(&alone).await });
    assert!(answer.is_err(), "one region acknowledged {answer:?}");

    nodes(1..=3).for_each(|node| scene.kill(node));
    scene.network.heal();
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!(scene.balance(BOB), 7);
}
