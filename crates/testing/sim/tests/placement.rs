//! Placement and routing on whole simulated clusters.

use tally_ledger::{AccountId, keys};
use tally_sim::{Layout, Scale, Scene, Second, World, ms};
use tally_types::{NodeId, RangeId};

#[test]
fn a_hot_account_is_cut_out_and_its_history_splits_off_behind_it() {
    let (payer, merchant) = (10, 20);
    let mut layout = Layout::plain(5);
    (layout.policy.automatic, layout.policy.split_bytes) = (true, 40_000);
    layout.policy.hold = ms(100);
    let mut scene = Scene::new(&layout, &[(payer, 1), (merchant, 2)]);
    assert!(scene.keep_paying(payer, merchant, 4000, ms(3)).iter().all(|it| it.result.is_ok()));

    let row = keys::account(AccountId(merchant));
    let span = scene.serving(merchant).unwrap().1.descriptor().span.clone();
    assert_eq!((&span.start.key, &span.end.key), (&row, &row), "it holds the newest versions only");
    scene.verify();
}

#[test]
fn nodes_that_start_together_share_the_leases_without_help() {
    let accounts: Vec<_> = (10..40).map(|account| (account, 1)).collect();
    let mut scene = Scene::new(&Layout::plain(5), &accounts);
    let nodes = scene.nodes();
    nodes.iter().for_each(|&node| scene.kill(node));
    nodes.iter().for_each(|&node| scene.start(node));
    scene.settle();
    let leases: Vec<_> = nodes.iter().map(|&node| scene.status(node).unwrap().leases).collect();
    assert!(leases.iter().all(|count| (4..=9).contains(count)), "{leases:?}");
}

#[test]
fn cold_clients_and_lost_zones_cause_no_storm() {
    let scale = Scale {
        nodes: 15,
        ranges: 20,
        clients: 1.0,
        rate: 40.0,
        repair: false,
        stalls: None,
        seed: 1,
    };
    let seconds = scale.run();
    let offered = 15 * 40 * 17 / 3;
    for Second { label, served, meter } in &seconds {
        assert_eq!(served.failed, 0, "{label}");
        // Those that wait for everything to start are all sent in the second that it does.
        assert!(meter.probes <= 3 * offered, "{label}: {meter:?}");
    }
    // The nodes fetched their routes as they started, and the clients get theirs from the nodes.
    let cold = seconds.iter().filter(|second| second.label == "cold clients");
    assert!(cold.map(|second| second.meter.directory_routes).sum::<u64>() < 300);
}

#[test]
fn seeds_that_restart_find_a_directory_that_has_left_them() {
    let mut scene = Scene::new(&Layout { spares: 3, ..Layout::plain(3) }, &[(10, 1), (20, 2)]);
    let seeds = [1, 2, 3].map(NodeId);
    for from in seeds {
        let (range, to) = (RangeId::DIRECTORY, NodeId(from.0 + 3));
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.run_for(ms(10_000));
    let nodes = scene.nodes();
    for &node in &nodes {
        scene.kill(node);
        scene.machine(node).config.seeds = seeds.to_vec();
    }
    // The directory's nodes find each other first, and then have nothing to ask the seeds.
    nodes[3..].iter().for_each(|&node| scene.start(node));
    scene.run_for(ms(10_000));
    seeds.into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    assert!(seeds.iter().all(|&node| scene.status(node).unwrap().ready), "the seeds are stranded");
    scene.verify();
}

/// Nodes 1, 4 and 7 are in one zone. Whichever spare is chosen first, one run has its disk hang.
#[test]
fn a_repair_does_not_wait_for_a_disk_that_hangs() {
    for (hung, sound) in [(4, 7), (7, 4)].map(|(a, b)| (NodeId(a), NodeId(b))) {
        let mut layout = Layout { spares: 4, ..Layout::plain(3) };
        (layout.policy.automatic, layout.policy.repair_after) = (true, ms(5000));
        let mut scene = Scene::without(&layout, &[(10, 2), (20, 3)], &[4, 5, 6, 7].map(NodeId));
        [hung, sound].into_iter().for_each(|node| scene.start(node));
        scene.settle();
        scene.hang_disk(hung);
        scene.kill(NodeId(1));
        scene.run_for(ms(28_000));
        for range in scene.ask(async |client| client.raw.ranges().await) {
            assert_eq!(range.replicas, [NodeId(2), NodeId(3), sound], "node {hung} hangs");
        }
        scene.free_disk(hung);
        scene.start(NodeId(1));
        scene.verify();
    }
}

/// Nodes 4 and 5 join zones 1 and 2. Zone 1 is lost once the ranges have changed `changes` times.
#[test]
fn three_zones_survive_the_loss_of_one_while_they_grow_to_five_nodes() {
    for changes in 1..=16 {
        let mut layout = Layout { spares: 2, ..Layout::plain(3) };
        layout.policy.automatic = true;
        let joiners = [4, 5].map(NodeId);
        let mut scene = Scene::without(&layout, &[(10, 1), (20, 2)], &joiners);
        let ranges =
            [RangeId::DIRECTORY, RangeId::FIRST_DATA, scene.range_of(10), scene.range_of(20)];
        let generations = |world: &World| {
            let replicas = ranges.iter().filter_map(|range| world.replica(NodeId(3), *range));
            replicas.map(|replica| replica.descriptor().generation).sum::<u64>()
        };
        let goal = generations(&scene) + changes;
        joiners.into_iter().for_each(|node| scene.start(node));
        scene.run_until(ms(1), ms(60_000), |world| generations(world) >= goal);
        assert!(generations(&scene) >= goal, "the ranges did not grow");

        let zone = [1, 4].map(NodeId);
        zone.into_iter().for_each(|node| scene.kill(node));
        scene.run_for(ms(5000));
        assert!(scene.pay(10, 20, 5).result.is_ok(), "after {changes}: {}", scene.unsettled());
        scene.ask(async |client| client.raw.ranges().await);
        zone.into_iter().for_each(|node| scene.start(node));
        scene.run_for(ms(60_000));
        for range in ranges {
            assert_eq!(scene.replica(NodeId(3), range).unwrap().descriptor().voters.len(), 5);
        }
        scene.verify();
    }
}

#[test]
fn the_directory_leaders_zone_is_waited_for_and_rebuilt_only_if_it_stays_away() {
    let mut layout = Layout { spares: 5, ..Layout::plain(5) };
    layout.policy.automatic = true;
    (layout.policy.repair_after, layout.policy.zone_repair_after) = (ms(5000), ms(30_000));
    let mut scene = Scene::new(&layout, &[(10, 2), (20, 3)]);
    scene.run_for(layout.policy.hold + ms(30_000));
    let replicas = |scene: &mut Scene| {
        let ranges = scene.ask(async |client| client.raw.ranges().await);
        Vec::from_iter(ranges.into_iter().flat_map(|range| range.replicas))
    };
    let before = replicas(&mut scene);
    let leader = scene.ask(async |client| client.raw.ranges().await)[0].leader.unwrap();
    let first = (leader.0 - 1) % 5 + 1;
    let zone = [first, first + 5].map(NodeId);

    zone.into_iter().for_each(|node| scene.cut_power(node));
    assert!(scene.keep_paying(10, 20, 20, ms(1000)).iter().all(|it| it.result.is_ok()));
    assert_eq!(replicas(&mut scene), before);
    zone.into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(15_000));
    assert_eq!(replicas(&mut scene), before);

    zone.into_iter().for_each(|node| scene.cut_power(node));
    scene.run_for(ms(50_000));
    let after = replicas(&mut scene);
    assert!(
        after.len() == before.len() && !after.iter().any(|node| zone.contains(node)),
        "{after:?}"
    );
    zone.into_iter().for_each(|node| scene.start(node));
    scene.verify();
}
