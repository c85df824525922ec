//! One scenario for each bug that random runs found. See `journal/bugs/early.md`.

use futures::future::{join_all, try_join_all};
use tally_client::{AccountId, Cluster, Leg, NewAccount, Transfer, TransferId, Via};
use tally_ledger::keys;
use tally_range::Replica;
use tally_sim::{BANK, Disk, Fault, Layout, Plan, Rng, Scene, World, ms};
use tally_types::{NodeId, RangeId, Request, Reshape, testhooks};

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);

/// Three nodes that keep no log for a replica that is behind.
fn short_logs() -> Scene {
    let mut layout = Layout::plain(3);
    (layout.limits.log_bytes, layout.limits.flush_bytes) = (1, 1);
    Scene::new(&layout, &[(ALICE, 1), (BOB, 1)])
}

#[test]
fn a_replica_follows_the_log_again_after_a_snapshot() {
    let mut scene = short_logs();
    scene.pause(N3);
    scene.keep_paying(ALICE, BOB, 100, ms(10));
    scene.network.cut(&[N3], &[N1, N2]);
    scene.keep_paying(ALICE, BOB, 100, ms(10));
    scene.network.heal();
    scene.resume(N3);
    scene.run_for(ms(500));

    // It was never restarted, so it is trusted at once, and makes a majority with the leader.
    let status = scene.status(N3).unwrap();
    assert!(status.counters.snapshots > 0 && status.unconfirmed == 0, "{status:?}");
    scene.kill(N2);
    assert!(scene.pay(ALICE, BOB, 1).took < ms(200));
    scene.start(N2);
    scene.verify();
}

#[test]
fn three_nodes_come_back_from_a_blackout_that_cost_one_its_disk() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1), (BOB, 2)]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    [N1, N2, N3].into_iter().for_each(|node| scene.cut_power(node));
    scene.swap_disk(N1, Disk::default());
    [N1, N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_group_that_missed_the_end_of_a_move_does_without_the_node_that_left() {
    let mut scene =
        Scene::new(&Layout { spares: 1, latency: ms(10), ..Layout::plain(3) }, &[(ALICE, 1)]);
    let (range, raw_client) = (scene.range_of(ALICE), scene.client.raw.clone());
    scene.client.runtime().detach(async move { raw_client.move_replica(range, N3, N4).await });
    let is_joint = |scene: &Scene| scene.serving(ALICE).unwrap().1.descriptor().is_joint();
    while !is_joint(&scene) {
        scene.run_for(ms(1));
    }
    // Of the four, only the node that leaves gets to write down that the move has ended.
    scene.run_for(ms(15));
    scene.machine(N1).disk_latency.log = ms(1000);
    while is_joint(&scene) {
        scene.run_for(ms(1));
    }
    scene.hang_disk(N1);
    [N2, N4].into_iter().for_each(|node| scene.cut_power(node));
    scene.run_for(ms(20));
    scene.cut_power(N1);
    scene.machine(N1).disk_latency.log = ms(1);
    scene.run_for(ms(3000));
    [N1, N2, N4].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_node_that_slept_through_many_splits_catches_up() {
    let mut scene = short_logs();
    scene.kill(N3);
    for account in (BOB + 1..BOB + 40).rev() {
        scene.ask(async move |client| client.raw.split(AccountId(account)).await);
    }
    scene.run_for(ms(2000));
    scene.start(N3);
    scene.verify();
}

#[test]
fn placement_comes_to_rest_with_more_voters_than_zones() {
    for seed in 0..12 {
        let mut plan = Plan::new(seed);
        (plan.layout.voters, plan.layout.spares, plan.faults) = (3, 3, vec![Fault::Move]);
        (plan.layout.new_zones, plan.layout.regions) = Default::default();
        let policy = &mut plan.layout.policy;
        (policy.automatic, policy.split_bytes, policy.merge_bytes) = (true, 8000, 4000);
        plan.run().verdict.unwrap();
    }
}

#[test]
fn an_emptied_node_is_not_ready_while_a_range_of_its_has_no_leader() {
    let mut scene = Scene::new(&Layout { spares: 2, ..Layout::plain(3) }, &[(ALICE, 1)]);
    let range = scene.range_of(ALICE);
    for (from, to) in [(N2, N4), (N3, N5)] {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.run_for(ms(2000));
    [N4, N5].into_iter().for_each(|node| scene.kill(node));
    scene.swap_disk(N1, Disk::default());
    scene.start(N1);
    scene.run_for(ms(10_000));
    assert!(!scene.status(N1).unwrap().ready);

    [N4, N5].into_iter().for_each(|node| scene.start(node));
    scene.verify();
    assert_eq!(scene.replica(N1, range).unwrap().disk(), tally_range::Disk::Own);
}

#[test]
fn an_emptied_node_stays_blank_while_the_directory_may_not_know_all_its_ranges() {
    const CAROL: u64 = ALICE + 1;
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(5) }, &[(ALICE, 2), (BOB, 1)]);
    let (range, other) = (scene.range_of(ALICE), scene.range_of(BOB));
    scene.ask(async |client| client.open(NewAccount::new(AccountId(CAROL))).await);
    scene.ask(async move |client| client.raw.move_replica(other, N2, N6).await);

    // Node 6 becomes a voter of Alice's range, whose leaseholder cannot tell the directory.
    scene.network.cut(&[N2], &[N1]);
    let change = Box::new(Reshape::Move { range, from: Some(N1), to: Some(N6) });
    let request = Request::Reshape { position: keys::start_of(AccountId(ALICE)), change };
    scene.ask(async |client| Ok(client.runtime().call(request, Via::Route).await)).unwrap();

    // Nodes 2, 3 and 6 commit. Then the first goes down, and the others lose their disks.
    scene.network.cut(&[N2, N3, N6], &[N4, N5]);
    scene.pay(ALICE, CAROL, 5).result.unwrap();
    scene.kill(N2);
    [N3, N6].into_iter().for_each(|node| scene.swap_disk(node, Disk::default()));

    // Node 6 gets back all that the directory expects of it, and is restarted.
    scene.start(N6);
    scene.run_for(ms(10_000));
    assert!(scene.replica(N6, other).unwrap().is_confirmed());
    assert!(scene.replica(N6, range).is_none());
    scene.kill(N6);
    scene.network.heal();
    [N3, N6].into_iter().for_each(|node| scene.start(node));

    // If it took a stale snapshot for its own past, four nodes would go on without the commit.
    scene.run_for(ms(20_000));
    assert_eq!(scene.leaseholder(ALICE), None);
    scene.start(N2);
    scene.settle();
    assert_eq!(scene.balance(CAROL), 5);
    scene.verify();
}

#[test]
fn a_cluster_comes_back_from_a_blackout_just_after_new_nodes_took_its_votes() {
    let mut scene = Scene::new(&Layout { spares: 2, ..Layout::plain(3) }, &[(ALICE, 1)]);
    let range = scene.range_of(ALICE);
    for node in [N4, N5] {
        scene.swap_disk(node, Disk::default());
        scene.start(node);
    }
    for (from, to) in [(N2, N4), (N3, N5)] {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_second_disk_lost_before_the_first_was_admitted_stops_a_range_of_three() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1), (BOB, 1)]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    let range = scene.range_of(ALICE);
    for node in [N2, N3] {
        scene.swap_disk(node, Disk::default());
        scene.start(node);
        scene.run_until(ms(1), ms(1500), |world| world.replica(node, range).is_some());
        assert!(!scene.status(node).unwrap().ready);
        scene.kill(node);
    }
    scene.kill(N1);
    [N1, N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(20_000));
    assert_eq!(scene.leaseholder(ALICE), None);

    // Nobody can tell that the two held nothing more than node 1 does. The operator must say so.
    scene.recover(&[]).unwrap();
    scene.settle();
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    scene.verify();
}

#[test]
fn a_second_disk_lost_after_the_first_node_was_ready_stops_nothing() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1), (BOB, 1)]);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.swap_disk(N2, Disk::default());
    scene.start(N2);
    scene.settle();
    scene.kill(N2);
    scene.swap_disk(N3, Disk::default());
    scene.kill(N1);
    [N1, N2, N3].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_follower_that_was_cut_off_from_a_busy_range_catches_up_at_once() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1), (BOB, 1)]);
    scene.network.cut(&[N3], &[N1, N2]);
    scene.keep_paying(ALICE, BOB, 2000, ms(1));
    let range = scene.range_of(ALICE);
    let applied = |scene: &Scene, node| scene.replica(node, range).unwrap().state().applied.index;
    let missed = applied(&scene, N1);
    scene.network.heal();
    scene.run_for(ms(1000));
    assert!(applied(&scene, N3) >= missed);
}

#[test]
fn a_node_stays_ready_while_a_range_moves_to_it() {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(3) }, &[(ALICE, 1)]);
    scene.run_for(ms(3000));
    let (range, raw_client) = (scene.range_of(ALICE), scene.client.raw.clone());
    scene.client.runtime().detach(async move { raw_client.move_replica(range, N3, N4).await });
    for _ in 0..300 {
        scene.run_for(ms(10));
        assert!(scene.status(N4).unwrap().ready);
    }
    assert!(scene.serving(ALICE).unwrap().1.descriptor().voters.contains(&N4));
}

#[test]
fn replicas_agree_while_one_of_them_moves_away() {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(3) }, &[(ALICE, 1)]);
    let (range, raw_client) = (scene.range_of(ALICE), scene.client.raw.clone());
    scene.client.runtime().detach(async move { raw_client.move_replica(range, N3, N4).await });
    for _ in 0..30 {
        let raw_client = scene.client.raw.clone();
        let comparisons = scene.finish(async move { raw_client.compare_replicas().await }).unwrap();
        assert!(comparisons.iter().all(|range| range.agree()), "{comparisons:?}");
    }
    assert!(!scene.serving(ALICE).unwrap().1.descriptor().voters.contains(&N3));
}

#[test]
fn a_crowd_of_transfers_that_deadlock_on_funds_all_get_an_outcome() {
    let accounts = [(10, 2), (20, 3), (30, 4), (40, 5)];
    let mut scene = Scene::new(&Layout::plain(5), &accounts);
    for (account, _) in accounts {
        scene.pay(account, BANK.0, Scene::FUNDS - 20).result.unwrap();
    }
    let mut rng = Rng::new(1);
    let transfers = (0..512).map(|number| {
        let order = rng.shuffled(accounts.map(|(account, _)| AccountId(account)));
        let [a, b] = [(); 2].map(|()| rng.between(1..=10) as i64);
        let legs = [Leg::new(order[0], -a), Leg::new(order[1], -b), Leg::new(order[2], a + b)];
        Transfer::new(TransferId::new(&format!("crowd-{number}")).unwrap(), legs).unwrap()
    });
    let transfers: Vec<_> = transfers.collect();
    scene.ask(async move |client| try_join_all(transfers.iter().map(|t| client.transfer(t))).await);
    scene.verify();
}

/// Asks what only the directory would, of the range that holds Bob. It returns at once.
fn reshape(scene: &Scene, change: Reshape) {
    let (position, change) = (keys::start_of(AccountId(BOB)), Box::new(change));
    let runtime = scene.client.runtime().clone();
    let call = async move { runtime.call(Request::Reshape { position, change }, Via::Route).await };
    scene.client.runtime().detach(call);
}

#[test]
fn a_replica_that_a_merge_overtook_can_still_help_to_elect_a_leader() {
    let mut scene = Scene::new(&Layout { latency: ms(10), ..Layout::plain(3) }, &[(ALICE, 1)]);
    let (left, old, new) = (scene.range_of(ALICE), RangeId(9001), RangeId(9002));
    let await_state = |scene: &mut Scene, node, range, test: fn(Option<&Replica>) -> bool| {
        let holds = |world: &mut World| test(world.machine(node).node().unwrap().replica(range));
        assert!(scene.run_until(ms(1), ms(10_000), holds));
    };
    reshape(&scene, Reshape::Split { id: old, pinned: false });
    scene.run_for(ms(3000));
    reshape(&scene, Reshape::Merge { range: old, ordered: false });
    await_state(&mut scene, N1, old, |replica| replica.unwrap().state().subsumed);

    // Node 3 misses the merge and the next split, and then hears of the split first.
    scene.network.cut(&[N3], &[N1, N2]);
    scene.run_for(ms(2000));
    reshape(&scene, Reshape::Split { id: new, pinned: false });
    scene.run_for(ms(1000));
    scene.ask(async move |client| client.raw.move_lease(new, N2).await);
    scene.network.heal();
    scene.network.cut(&[N3], &[N1]);
    await_state(&mut scene, N3, new, |replica| replica.is_some());

    // It takes entries that the others will not know to be committed, and stops at the merge.
    scene.network.heal();
    let mut payments = Vec::new();
    while scene.machine(N3).node().unwrap().replica(left).is_some() {
        payments.push(scene.begin_paying(ALICE, BANK.0, 1));
        scene.run_for(ms(2));
    }
    [N1, N2].into_iter().for_each(|node| scene.cut_power(node));
    scene.run_for(ms(2000));
    [N1, N2].into_iter().for_each(|node| scene.start(node));
    scene.finish(join_all(payments));
    scene.verify();
}

#[test]
fn a_node_that_has_just_left_a_range_gets_no_vote_before_it_has_a_new_replica() {
    let mut scene = Scene::new(&Layout { latency: ms(10), ..Layout::plain(4) }, &[(BOB, 1)]);
    let range = scene.range_of(BOB);
    let members = |scene: &Scene| scene.serving(BOB).unwrap().1.descriptor().members().count();
    let snapshots = scene.status(N3).unwrap().counters.snapshots;
    reshape(&scene, Reshape::Move { range, from: Some(N3), to: None });
    while members(&scene) == 4 {
        scene.run_for(ms(1));
    }
    reshape(&scene, Reshape::Move { range, from: None, to: Some(N3) });
    while !scene.serving(BOB).unwrap().1.descriptor().voters.contains(&N3) {
        scene.run_for(ms(1));
    }
    assert_eq!(scene.status(N3).unwrap().counters.snapshots, snapshots + 1);
    scene.verify();
}

#[test]
fn leases_stay_put_when_every_disk_is_slow() {
    let mut scene = Scene::new(&Layout::plain(5), &[(10, 2), (20, 3)]);
    for node in scene.nodes() {
        scene.machine(node).disk_latency.log = ms(450);
    }
    scene.kill(NodeId(2));
    scene.run_for(ms(15_000));
    let holders = |scene: &Scene| [10, 20].map(|account| scene.leaseholder(account));
    let settled = holders(&scene);
    assert!(settled.iter().all(Option::is_some));
    for _ in 0..300 {
        scene.run_for(ms(100));
        assert_eq!(holders(&scene), settled);
    }
}

#[test]
fn a_follower_that_wakes_is_not_sent_its_entries_once_for_each_heartbeat_that_it_missed() {
    let mut scene = Scene::new(&Layout::plain(3), &[(ALICE, 1), (BOB, 1)]);
    scene.pause(N3);
    scene.keep_paying(ALICE, BOB, 800, ms(5));
    testhooks::take_reached();
    scene.resume(N3);
    scene.run_for(ms(500));

    let reads = testhooks::take_reached()["entries read from disk"];
    assert!(reads < 20, "{reads} reads, for 40 missed heartbeats");
    let range = scene.range_of(BOB);
    let mut applied =
        |node| scene.machine(node).node()?.replica(range).map(|it| it.state().applied);
    assert_eq!(applied(N3), applied(N1));
    scene.verify();
}

#[test]
fn a_node_that_applies_two_merges_at_once_keeps_the_data_of_both() {
    const CAROL: u64 = 30;
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(3) }, &[(ALICE, 1), (BOB, 1)]);
    scene.ask(async |client| client.open(NewAccount::new(AccountId(CAROL))).await);
    scene.run_for(ms(3000));
    // Node 3 misses the move and the split, and so keeps a replica that covers both halves.
    scene.network.cut(&[N3], &[N1, N2, N4]);
    scene.network.cut(&[N1, N2, N4], &[N3]);
    let range = scene.range_of(BOB);
    scene.ask(async move |client| client.raw.move_replica(range, N3, N4).await);
    scene.ask(async |client| client.raw.split(AccountId(CAROL)).await);
    for account in [BOB, CAROL] {
        let range = scene.range_of(account);
        scene.ask(async move |client| client.raw.merge(range).await);
    }
    // It hears of the merges before the directory can tell it to drop that replica.
    scene.ask(async |client| client.raw.move_lease(RangeId::DIRECTORY, N2).await);
    testhooks::take_reached();
    scene.network.heal();
    scene.pause(N2);
    scene.run_for(ms(500));
    scene.resume(N2);
    scene.verify();
    assert!(testhooks::take_reached().contains_key("two merges replace one replica"));
}

#[test]
fn a_disk_from_before_it_held_the_directory_still_counts_as_present() {
    let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(3) }, &[]);
    let mut image = None;
    for range in [RangeId::FIRST_DATA, RangeId::DIRECTORY] {
        scene.run_for(ms(5000));
        image = Some(scene.copy_disk(N4));
        scene.ask(async move |client| client.raw.move_replica(range, N3, N4).await);
    }
    // After a restart of all three voters, it takes all three to elect.
    scene.swap_disk(N4, image.unwrap());
    [N1, N2].into_iter().for_each(|node| scene.kill(node));
    [N1, N2, N4].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}
