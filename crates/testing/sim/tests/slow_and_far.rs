//! Leases leave a node that is slow or far, and only such a node.

use std::time::Duration;

use futures::future::join_all;
use tally_client::AccountId;
use tally_directory::Policy;
use tally_sim::{Layout, RandomStalls, Rng, Scene, ms};
use tally_types::{NodeId, Suitability, When};

const VICTIM: NodeId = NodeId(5);
const ACCOUNTS: u64 = 10;
/// One payment and one read begin in each step.
const STEP: u64 = 10;

fn nodes(ids: &[u16]) -> Vec<NodeId> {
    ids.iter().copied().map(NodeId).collect()
}

/// Five nodes with two accounts each, whose leases placement may move.
fn cluster(lease_zones: &[u16]) -> Scene {
    cluster_of(Layout::plain(5), lease_zones)
}

fn cluster_of(layout: Layout, lease_zones: &[u16]) -> Scene {
    let lease_zones = lease_zones.to_vec();
    let policy = Policy { hold: ms(1000), split_rate: 1e9, lease_zones, ..Policy::default() };
    let accounts = Vec::from_iter((1..=ACCOUNTS).map(|it| (it * 10, it as u16 % 5 + 1)));
    let mut scene = Scene::new(&Layout { policy, ..layout }, &accounts);
    load(&mut scene, 3, |_, _| {});
    scene
}

fn set_distance(scene: &mut Scene, left: &[u16], right: &[u16], round_trip: u64) {
    let extra = ms(round_trip) / 2 - scene.network.latency;
    for a in nodes(left) {
        for b in nodes(right) {
            scene.network.delay_one_way(a, b, extra);
            scene.network.delay_one_way(b, a, extra);
        }
    }
}

/// Two regions of two nodes, 12 ms apart, and one node 60 ms from both.
fn regions(lease_zones: &[u16]) -> Scene {
    let mut scene = cluster(lease_zones);
    set_distance(&mut scene, &[1, 2], &[3, 4], 12);
    set_distance(&mut scene, &[1, 2, 3, 4], &[5], 60);
    load(&mut scene, 10, |_, _| {});
    scene
}

/// Pays and reads for some seconds, in which nothing may fail. `upset` is given the millisecond of each
/// step. Returns how long the slowest payment took, and the slowest read.
fn load(scene: &mut Scene, seconds: u64, mut upset: impl FnMut(&mut Scene, u64)) -> [Duration; 2] {
    let (mut payments, mut reads, mut rng) = (Vec::new(), Vec::new(), Rng::for_scenario());
    for step in 0..seconds * 1000 / STEP {
        upset(scene, step * STEP);
        let accounts = rng.shuffled((1..=ACCOUNTS).map(|it| it * 10));
        payments.push(scene.begin_paying(accounts[0], accounts[1], 1));
        let client = scene.client.clone();
        reads.push(scene.client.runtime().spawn(async move {
            let start = client.runtime().time();
            client.read(&[AccountId(accounts[2])], When::Now).await.expect("no read fails");
            client.runtime().time() - start
        }));
        scene.run_for(ms(STEP));
    }
    let (payments, reads) = (scene.finish(join_all(payments)), scene.finish(join_all(reads)));
    assert_eq!(payments.iter().find_map(|paid| paid.result.as_ref().err()), None);
    [payments.iter().map(|paid| paid.took).max().unwrap(), reads.into_iter().max().unwrap()]
}

fn holders(scene: &Scene) -> Vec<u16> {
    let holds = |node: &u16| scene.status(NodeId(*node)).is_some_and(|it| it.leases > 0);
    (1..=5).filter(holds).collect()
}

fn verdict(scene: &Scene, node: NodeId) -> Suitability {
    scene.status(node).unwrap().suitability
}

fn leases_opened(scene: &Scene) -> u64 {
    scene.nodes().iter().map(|node| scene.status(*node).unwrap().counters.leases_opened).sum()
}

/// Freezes `node` for the first `frozen` milliseconds of each `period`.
fn freeze(node: NodeId, frozen: u64, period: u64) -> impl Fn(&mut Scene, u64) + Copy {
    move |scene, time| match time % period {
        0 => scene.pause(node),
        time if time == frozen => scene.resume(node),
        _ => {}
    }
}

/// After ten seconds of `upset`, the node must be named and hold no lease, and no request may feel it.
#[track_caller]
fn is_shunned(scene: &mut Scene, node: NodeId, upset: impl Fn(&mut Scene, u64) + Copy) {
    assert!(holders(scene).contains(&node.0));
    load(scene, 10, upset);
    let [payment, read] = load(scene, 10, |scene, time| {
        assert!(!holders(scene).contains(&node.0), "it has a lease after {time} ms");
        upset(scene, time);
    });
    assert!(payment.max(read) < ms(25), "{payment:?}, {read:?}");
    for other in scene.nodes() {
        let expected = if other == node { Suitability::Slow } else { Suitability::Preferred };
        assert_eq!(verdict(scene, other), expected, "of node {other}");
    }
}

/// Bug 197. Node 1 leads the directory too.
#[test]
fn a_node_that_is_short_of_cpu_loses_its_leases() {
    for (node, frozen, period) in [(1, 70, 100), (5, 90, 100), (5, 200, 2000)] {
        is_shunned(&mut cluster(&[]), NodeId(node), freeze(NodeId(node), frozen, period));
    }
}

/// Bug 196. TCP turns a lost packet into a pause of one link.
#[test]
fn a_node_whose_links_stall_in_turn_loses_its_leases() {
    is_shunned(&mut cluster(&[]), VICTIM, |scene, time| {
        let peer = NodeId((time / 500 % 4) as u16 + 1);
        scene.network.delay_one_way(VICTIM, peer, ms(200_u64.saturating_sub(time % 500)));
    });
}

/// Bug 198.
#[test]
fn a_node_that_keeps_being_cut_off_gets_no_leases_back() {
    is_shunned(&mut cluster(&[]), VICTIM, |scene, time| match time % 5000 {
        0 => scene.network.cut(&[VICTIM], &nodes(&[1, 2, 3, 4])),
        1000 => scene.network.heal(),
        _ => {}
    });
}

#[test]
fn a_node_whose_links_have_got_slow_loses_its_leases() {
    is_shunned(&mut cluster(&[]), VICTIM, |scene, _| set_distance(scene, &[1, 2, 3, 4], &[5], 40));
}

/// The client is in node 2's zone.
#[test]
fn a_slow_node_relays_nothing_until_it_is_on_probation() {
    let (mut scene, relay) =
        (cluster_of(Layout { relays: true, ..Layout::plain(5) }, &[]), NodeId(2));
    let relayed = [10, 5].map(|seconds| {
        load(&mut scene, seconds, freeze(relay, 70, 100));
        scene.status(relay).unwrap().counters.relayed
    });
    assert!(relayed[0] > 0 && relayed[1] == relayed[0], "{relayed:?}");

    load(&mut scene, 20, |_, _| {});
    assert_eq!(verdict(&scene, relay), Suitability::Probation);
    assert!(scene.status(relay).unwrap().counters.relayed > relayed[1]);
}

#[test]
fn a_node_that_relapses_waits_twice_as_long_for_its_leases() {
    let mut scene = cluster(&[]);
    for backoff in [60, 120] {
        load(&mut scene, 5, freeze(VICTIM, 70, 100));
        scene.run_for(Duration::from_secs(backoff - 10));
        assert_eq!(
            (verdict(&scene, VICTIM), holders(&scene)),
            (Suitability::Probation, vec![1, 2, 3, 4])
        );
        assert!(scene.run_until(ms(100), ms(15_000), |it| it.status(VICTIM).unwrap().leases > 0));
    }
}

#[test]
fn no_lease_moves_for_calm_traffic_for_one_pause_or_when_all_nodes_are_slow() {
    let mut scene = cluster(&[]);
    // Balancing goes on for as long as it has just moved something, as it has after the set-up.
    load(&mut scene, 15, |_, _| {});
    let before = leases_opened(&scene);
    load(&mut scene, 10, |_, _| {});
    load(&mut scene, 10, freeze(VICTIM, 150, 10_000));
    load(&mut scene, 10, |scene, time| {
        // Each has its own phase, and all run again in the end.
        for node in scene.nodes() {
            match time < 9900 {
                true => freeze(node, 50, 100)(scene, time + u64::from(node.0) * 20),
                false => scene.resume(node),
            }
        }
    });
    scene.network.latency = ms(15);
    load(&mut scene, 10, |_, _| {});
    assert_eq!(leases_opened(&scene), before);
}

/// It is all one load, since a node would stay frozen while the end of another was awaited.
#[test]
fn leases_stay_while_every_node_stalls_now_and_then_but_leave_one_that_is_far_worse() {
    let (mut scene, mut stalls) = (cluster(&[]), RandomStalls::new(0.1, Rng::for_scenario()));
    let mut before = 0;
    load(&mut scene, 95, |scene, time| {
        stalls.step(scene);
        match time {
            30_000 => before = leases_opened(scene),
            75_000 => {
                let moved = leases_opened(scene) - before;
                assert!(moved <= 3, "{moved} leases moved");
                assert!(holders(scene).contains(&VICTIM.0));
            }
            75_001.. if time % 500 < 300 => scene.pause(VICTIM),
            75_001.. => scene.resume(VICTIM),
            _ => {}
        }
    });
    assert_eq!((verdict(&scene, VICTIM), holders(&scene)), (Suitability::Slow, vec![1, 2, 3, 4]));
}

#[test]
fn across_regions_a_commit_and_a_read_cross_once() {
    let mut scene = regions(&[]);
    let before = leases_opened(&scene);
    let [payment, _] = load(&mut scene, 10, |_, _| {});
    assert!(payment < ms(24), "{payment:?}");
    assert!([vec![1, 2], vec![3, 4]].contains(&holders(&scene)), "{:?}", holders(&scene));
    assert_eq!((verdict(&scene, VICTIM), leases_opened(&scene)), (Suitability::Far, before));

    scene.run_for(ms(50));
    let start = scene.time();
    scene.balance(10);
    assert!(scene.time() - start < ms(24), "{:?}", scene.time() - start);
}

#[test]
fn without_its_home_region_a_cluster_commits_in_one_trip_to_the_far_one() {
    for is_cut in [false, true] {
        let mut scene = regions(&[]);
        let lost = nodes(&holders(&scene));
        let rest = Vec::from_iter(scene.nodes().into_iter().filter(|it| !lost.contains(it)));
        match is_cut {
            true => scene.network.cut(&lost, &rest),
            false => lost.iter().for_each(|node| scene.cut_power(*node)),
        }
        let [failover, _] = load(&mut scene, 10, |_, _| {});
        let [payment, _] = load(&mut scene, 5, |_, _| {});
        assert!(failover < ms(1500) && payment < ms(100), "{failover:?}, and then {payment:?}");

        scene.network.heal();
        lost.iter().for_each(|node| scene.start(*node));
        load(&mut scene, 10, |_, _| {});
        let [payment, _] = load(&mut scene, 2, |_, _| {});
        assert!(payment < ms(24), "{payment:?}");
        scene.verify();
    }
}

#[test]
fn named_zones_hold_the_leases_however_far_until_they_are_slow() {
    let mut scene = regions(&[5]);
    assert_eq!(holders(&scene), [5]);
    load(&mut scene, 15, freeze(VICTIM, 70, 100));
    assert!(!holders(&scene).contains(&5));
    scene.verify();
}

#[test]
fn an_operator_can_still_give_a_far_node_a_lease() {
    let mut scene = regions(&[]);
    let range = scene.range_of(10);
    scene.ask(async move |client| client.raw.move_lease(range, VICTIM).await);
    scene.run_for(ms(800));
    assert_eq!(scene.leaseholder(10), Some(VICTIM));
}

/// Regions A, B and C, with two nodes in each zone of A and B.
fn regions_with_spares(c: &[u16]) -> (Scene, [Vec<NodeId>; 3]) {
    let (a, b) = ([1, 2, 6, 7], [3, 4, 8, 9]);
    let mut layout = Layout { spares: 3 + c.len() as u16, ..Layout::plain(5) }.in_regions(&[
        &[1, 2],
        &[3, 4],
        &[5],
    ]);
    (layout.policy.automatic, layout.policy.hold) = (true, ms(1000));
    (layout.policy.repair_after, layout.policy.zone_repair_after) = (ms(5000), ms(15_000));
    let mut scene = Scene::new(&layout, &[(10, 1), (20, 2)]);
    scene.run_for(ms(3000));
    set_distance(&mut scene, &a, &b, 12);
    set_distance(&mut scene, &[a, b].concat(), c, 60);
    scene.run_for(ms(5000));
    (scene, [nodes(&a), nodes(&b), nodes(c)])
}

/// Bug 252.
#[test]
fn two_regions_serve_without_the_third_however_long_one_of_them_was_away() {
    for (c, away, lost) in [(&[5, 10][..], 1, 0), (&[5, 10], 0, 1), (&[5], 2, 0), (&[5], 2, 1)] {
        let (mut scene, regions) = regions_with_spares(c);
        scene.watch_regions(&regions);
        let rest = scene.nodes().into_iter().filter(|it| !regions[away].contains(it));
        scene.network.cut(&regions[away], &Vec::from_iter(rest));
        scene.run_for(ms(30_000));
        for account in [10, 20] {
            let (_, replica) = scene.serving(account).expect("two regions serve");
            assert_eq!(replica.descriptor().voters.len(), 5);
        }

        regions[lost].iter().for_each(|node| scene.kill(*node));
        scene.network.heal();
        scene.run_for(ms(10_000));
        scene.pay(10, 20, 5).result.unwrap();
        regions[lost].iter().for_each(|node| scene.start(*node));
        scene.verify();
    }
}

/// Nodes 6 to 9 each bring a zone of their own, to regions that have two votes already.
#[test]
fn a_new_zone_gives_its_region_no_third_vote() {
    let (a, b, c, new) = ([1, 2, 8, 9], [3, 4, 6, 7], [5], nodes(&[6, 7, 8, 9]));
    let mut layout =
        Layout { spares: 4, new_zones: 4, ..Layout::plain(5) }.in_regions(&[&a, &b, &c]);
    (layout.policy.automatic, layout.policy.hold) = (true, ms(1000));
    (layout.policy.repair_after, layout.policy.merge_bytes) = (ms(5000), 0);
    let accounts = Vec::from_iter((1..=ACCOUNTS).map(|it| (it * 10, 1)));
    let mut scene = Scene::without(&layout, &accounts, &new);
    set_distance(&mut scene, &a, &b, 12);
    set_distance(&mut scene, &[a, b].concat(), &c, 60);
    scene.run_for(ms(5000));
    scene.watch_regions(&[nodes(&a), nodes(&b)]);
    new.iter().for_each(|node| scene.start(*node));
    scene.run_for(ms(20_000));

    scene.kill(NodeId(2));
    scene.run_for(ms(20_000));
    for (account, _) in accounts {
        let (_, replica) = scene.serving(account).expect("four voters serve");
        assert!(!replica.descriptor().voters.contains(&NodeId(2)), "{account} is not repaired");
    }
    scene.start(NodeId(2));
    scene.verify();
}

/// Bug 252. Region B is lost, and its zone 3 comes back in region C.
#[test]
fn a_zone_that_is_rebuilt_in_another_region_gives_the_third_no_majority() {
    let (mut scene, [a, b, _]) = regions_with_spares(&[5]);
    scene.watch_regions(&[a]);
    b.iter().for_each(|node| scene.kill(*node));
    set_distance(&mut scene, &[1, 2, 4, 6, 7, 9], &[3, 8], 60);
    set_distance(&mut scene, &[5], &[3, 8], 2);
    scene.start(NodeId(3));
    scene.run_for(ms(40_000));
    scene.pay(10, 20, 5).result.unwrap();
    b[1..].iter().for_each(|node| scene.start(*node));
    scene.run_for(ms(20_000));
    scene.verify();
}
