//! With three regions or more, nothing commits in one alone (bugs 252 and 442). Every step of these scenarios is
//! also checked for that on the disks.

use std::sync::Arc;

use tally_client::{AccountId, Cluster, NewAccount, Verification, Via};
use tally_recovery::{Orders, Plan};
use tally_sim::{BANK, Layout, Rng, Scene, World, ms};
use tally_types::{NodeId, RangeId, Request, Reshape};

const ALICE: u64 = 10;
const BOB: u64 = 20;
/// Region A has all five seeds, and the other two have a spare each.
const SEEDS_TOGETHER: &[&[u16]] = &[&[1, 2, 3, 4, 5], &[6], &[7]];

fn nodes(ids: &[u16]) -> Vec<NodeId> {
    ids.iter().copied().map(NodeId).collect()
}

fn with_two_new_zones() -> Layout {
    let mut layout = Layout { spares: 2, new_zones: 2, ..Layout::plain(5) };
    layout.policy.automatic = true;
    layout
}

fn with_a_time_zone() -> Layout {
    Layout { zone: tally_checker::Zone(vec![(0, 9 * 3600)]), ..with_two_new_zones() }
}

/// Tries for some seconds to make a cluster's first write.
fn opens_an_account(world: &mut World) -> bool {
    let (client, limit) = (world.client(None).raw, world.time() + ms(20_000));
    while world.time() < limit {
        let client = client.clone();
        if world.finish(async move { client.open_account(NewAccount::new(BANK)).await }).is_ok() {
            return true;
        }
        world.run_for(ms(100));
    }
    false
}

/// Restarts a node with another table of regions.
fn declare(world: &mut World, node: NodeId, regions: &[&[u16]]) {
    world.stop(node);
    let setup = Arc::make_mut(&mut world.machine(node).config.setup);
    setup.regions = Layout::plain(5).in_regions(regions).regions;
    world.start(node);
    world.run_for(ms(4000));
}

fn voters(scene: &Scene, account: u64) -> Vec<NodeId> {
    scene.serving(account).expect("it is served").1.descriptor().voters.to_vec()
}

#[test]
fn a_region_with_a_majority_commits_nothing_alone_even_after_a_restart() {
    let layout = Layout::plain(5).in_regions(&[&[1, 2, 3], &[4], &[5]]);
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 2)]);
    scene.kill(NodeId(4));
    scene.pay(ALICE, BOB, 1).result.unwrap();
    scene.kill(NodeId(5));
    scene.pay(ALICE, BOB, 1).result.unwrap_err();
    for node in nodes(&[1, 2, 3]) {
        scene.kill(node);
        scene.start(node);
    }
    scene.run_for(ms(5000));
    scene.pay(ALICE, BOB, 1).result.unwrap_err();

    scene.start(NodeId(4));
    scene.run_for(ms(10_000));
    scene.pay(ALICE, BOB, 1).result.unwrap();
    scene.start(NodeId(5));
    scene.verify();
}

#[test]
fn seeds_in_one_region_take_no_write_until_another_has_a_vote_though_two_of_them_die() {
    for layout in [with_two_new_zones(), with_a_time_zone()] {
        let mut world = World::new(&layout.in_regions(SEEDS_TOGETHER), Rng::for_scenario());
        assert!(!opens_an_account(&mut world));
        nodes(&[1, 2, 3, 4, 5]).into_iter().for_each(|node| world.kill(node));
        nodes(&[1, 2, 3]).into_iter().for_each(|node| world.start(node));
        assert!(!opens_an_account(&mut world));
        world.start(NodeId(6));
        assert!(opens_an_account(&mut world));
    }
}

/// The nodes are told of only one region, and so take the write.
#[test]
#[should_panic(expected = "one region has all of")]
fn the_simulator_notices_a_write_in_one_region_though_its_books_were_never_blank() {
    let mut world = World::new(&with_a_time_zone().in_regions(SEEDS_TOGETHER), Rng::for_scenario());
    nodes(&[1, 2, 3, 4, 5]).into_iter().for_each(|node| declare(&mut world, node, ONE_REGION));
    opens_an_account(&mut world);
}

/// Bug 442.
#[test]
fn a_blank_cluster_takes_a_write_with_three_nodes_of_five() {
    for regions in [&[&[1, 2, 3, 4, 5][..]][..], &[&[1, 2], &[3, 4], &[5]]] {
        let mut layout = Layout::plain(5).in_regions(regions);
        layout.policy.automatic = true;
        let mut world = World::new(&layout, Rng::for_scenario());
        world.machine(NodeId(2)).config.member.zone = 1;
        world.settle();
        world.nodes().into_iter().for_each(|node| world.kill(node));
        nodes(&[1, 2, 3]).into_iter().for_each(|node| world.start(node));
        assert!(opens_an_account(&mut world), "in {regions:?}");
    }
}

/// The directory would refuse that move, so it is asked of the range itself.
#[test]
fn a_range_keeps_its_last_vote_in_a_second_region() {
    let layout = Layout { spares: 2, ..Layout::plain(3) }.in_regions(&[&[1, 2], &[3], &[4]]);
    let mut scene = Scene::new(&layout, &[]);
    let runtime = scene.client.runtime().clone();
    let (from, to) = (Some(NodeId(3)), Some(NodeId(4)));
    let position = scene.serving(BANK.0).unwrap().1.descriptor().span.start.clone();
    let change = Box::new(Reshape::Move { range: RangeId::FIRST_DATA, from, to });
    let request = Request::Reshape { position, change };
    scene.finish(async move { runtime.call(request, Via::Route).await }).unwrap_err();
    assert_eq!(voters(&scene, BANK.0), nodes(&[1, 2, 3]));
    scene.verify();
}

#[test]
fn books_in_one_region_refuse_writes_once_three_are_declared_until_a_vote_has_moved() {
    let spares = nodes(&[6, 7]);
    let mut scene = Scene::without(&with_two_new_zones(), &[(ALICE, 1), (BOB, 2)], &spares);
    nodes(&[1, 2, 3, 4, 5]).into_iter().for_each(|node| declare(&mut scene, node, SEEDS_TOGETHER));
    scene.pay(ALICE, BOB, 1).result.unwrap_err();
    let (client, account) = (scene.client.raw.clone(), NewAccount::new(AccountId(11)));
    scene.finish(async move { client.open_account(account).await }).unwrap_err();
    assert_eq!(scene.balance(ALICE), Scene::FUNDS);

    spares.into_iter().for_each(|node| declare(&mut scene, node, SEEDS_TOGETHER));
    scene.run_for(ms(10_000));
    scene.pay(ALICE, BOB, 1).result.unwrap();
    scene.verify();
}

/// As "Gain regions" in docs/operators/regions.md has it.
#[test]
fn a_cluster_gains_regions_by_way_of_two_and_never_stops() {
    let mut scene = Scene::without(&with_two_new_zones(), &[(ALICE, 1), (BOB, 2)], &nodes(&[6, 7]));
    for regions in [&[&[1, 2, 3, 4, 5][..], &[6, 7]][..], SEEDS_TOGETHER] {
        for node in scene.nodes() {
            declare(&mut scene, node, regions);
            scene.pay(ALICE, BOB, 1).result.unwrap();
        }
        scene.run_for(ms(20_000));
    }
    for account in [ALICE, BOB] {
        let voters = voters(&scene, account);
        assert!(nodes(&[6, 7]).iter().all(|it| voters.contains(it)), "{voters:?}");
    }
    scene.verify();
}

const LARGE_REGION: &[&[u16]] = &[&[1, 2, 3], &[4], &[5]];
const SMALL_REGIONS: &[&[u16]] = &[&[1, 2], &[3, 4], &[5]];
const ONE_REGION: &[&[u16]] = &[&[1, 2, 3, 4, 5]];

/// The layout has no regions, so that no invariant minds when a table gives them up.
fn with_a_large_region() -> Scene {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 2)]);
    scene.nodes().into_iter().for_each(|node| declare(&mut scene, node, LARGE_REGION));
    scene
}

fn cut_off_the_large_region(scene: &mut Scene) {
    scene.network.cut(&nodes(&[1, 2, 3]), &nodes(&[4, 5]));
}

fn plan_without(scene: &mut Scene, lost: &[u16]) -> Plan {
    let lost = nodes(lost).into_iter().collect();
    scene.plan_recovery(&Orders { lost, ..Orders::default() }).unwrap()
}

/// Bug 493.
#[test]
fn a_recovery_knows_that_it_has_every_commit_if_only_one_region_is_lost() {
    let layout = Layout { spares: 1, ..Layout::plain(5) }.in_regions(LARGE_REGION);
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 2)]);
    let range = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.move_replica(range, NodeId(1), NodeId(6)).await);
    scene.ask(async move |client| client.raw.split(AccountId(15)).await);
    scene.run_for(ms(2000));
    scene.kill(NodeId(4));
    scene.pay(ALICE, BOB, 1).result.unwrap();

    assert!(plan_without(&mut scene, &[1, 2, 3, 5, 6]).lost_after().is_some());
    let (plan, verification) = scene.recover(&[1, 2, 3, 6]).unwrap();
    assert_eq!(plan.lost_after(), None);
    assert!(matches!(verification, Verification::Open(..)), "{verification:?}");
    scene.settle();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 1);
}

/// Bug 493. The survivors cannot know of the new table, so it must not count.
#[test]
fn a_region_that_is_cut_off_commits_nothing_alone_whatever_its_table_says() {
    let mut scene = with_a_large_region();
    cut_off_the_large_region(&mut scene);
    nodes(&[1, 2, 3]).into_iter().for_each(|node| declare(&mut scene, node, ONE_REGION));
    scene.run_for(ms(10_000));
    scene.pay(ALICE, BOB, 1).result.unwrap_err();
    assert_eq!(plan_without(&mut scene, &[1, 2, 3]).lost_after(), None);
}

/// Bug 493. The survivors' own tables still have three regions.
#[test]
fn a_recovery_expects_a_loss_once_a_leaseholder_has_given_up_the_regions() {
    let mut scene = with_a_large_region();
    nodes(&[1, 2, 3]).into_iter().for_each(|node| declare(&mut scene, node, ONE_REGION));
    for range in [BANK.0, ALICE, BOB].map(|account| scene.range_of(account)) {
        scene.ask(async move |client| client.raw.move_lease(range, NodeId(1)).await);
    }
    scene.run_for(ms(2000));
    cut_off_the_large_region(&mut scene);
    scene.pay(ALICE, BOB, 1).result.unwrap();
    let plan = plan_without(&mut scene, &[1, 2, 3]);
    assert!(plan.ranges.iter().all(|range| range.lost_after.is_some()));
}

/// Bug 498. Nodes 1 to 3 are a majority, in two regions by the true table.
#[test]
fn a_wrong_table_can_be_mended_while_two_nodes_are_down() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 2)]);
    scene.nodes().into_iter().for_each(|node| declare(&mut scene, node, SMALL_REGIONS));
    nodes(&[4, 5]).into_iter().for_each(|node| scene.kill(node));
    scene.run_for(ms(10_000));
    scene.pay(ALICE, BOB, 1).result.unwrap();
    for table in [LARGE_REGION, SMALL_REGIONS] {
        nodes(&[1, 2, 3]).into_iter().for_each(|node| declare(&mut scene, node, table));
        scene.run_for(ms(10_000));
    }
    scene.pay(ALICE, BOB, 1).result.expect("the mended table did not help");
}

/// Bug 498. The logged rule would let nodes 1 to 3 commit, but the new table may be the true one.
#[test]
fn nothing_commits_in_one_region_of_a_table_that_is_yet_to_be_logged() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 2)]);
    scene.nodes().into_iter().for_each(|node| declare(&mut scene, node, SMALL_REGIONS));
    nodes(&[4, 5]).into_iter().for_each(|node| scene.kill(node));
    nodes(&[1, 2, 3]).into_iter().for_each(|node| declare(&mut scene, node, LARGE_REGION));
    scene.run_for(ms(10_000));
    // A tenure begins with an entry.
    assert!([ALICE, BOB].iter().all(|account| scene.serving(*account).is_none()));
    scene.pay(ALICE, BOB, 1).result.unwrap_err();

    scene.start(NodeId(4));
    scene.run_for(ms(15_000));
    scene.pay(ALICE, BOB, 1).result.unwrap();
    scene.start(NodeId(5));
    scene.verify();
}
