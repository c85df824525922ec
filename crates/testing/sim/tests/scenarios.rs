//! The races that the design is about, one at a time. All times here are simulated.

use std::time::Duration;

use tally_client::{AccountId, Cluster, Error, NewAccount, Via};
use tally_ledger::Account;
use tally_sim::{Disk, DiskLatency, Layout, Paid, RecordingClient, Scene, ms};
use tally_types::{
    NodeId, RangeId, Response, Stage, When,
    testhooks::{self, Bug},
};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 30;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N3: NodeId = NodeId(3);
const N4: NodeId = NodeId(4);
const N5: NodeId = NodeId(5);
const N6: NodeId = NodeId(6);

/// Node 1 has the directory, and nodes 2, 3 and 4 serve Alice, Bob and Carol.
fn scene(layout: Layout) -> Scene {
    Scene::new(&layout, &[(ALICE, 2), (BOB, 3), (CAROL, 4)])
}

fn five_nodes() -> Scene {
    scene(Layout::plain(5))
}

/// The longest that a payment took. All must have been answered.
#[track_caller]
fn slowest(payments: &[Paid]) -> Duration {
    assert!(payments.iter().all(|paid| paid.result.is_ok()), "{payments:?}");
    payments.iter().map(|paid| paid.took).max().unwrap()
}

fn set_epsilon(scene: &mut Scene, nodes: &[NodeId], epsilon: Duration) {
    nodes.iter().for_each(|node| scene.machine(*node).clock.epsilon = Some(epsilon));
}

fn leases_lost(scene: &Scene) -> u64 {
    scene.nodes().iter().map(|node| scene.status(*node).unwrap().counters.leases_lost).sum()
}

#[test]
fn a_commit_across_ranges_takes_one_round_of_replication() {
    // Each hop takes 10 ms: two for the client, two for the prepare, and two to replicate.
    let mut scene = scene(Layout { latency: ms(10), ..Layout::plain(5) });
    let took = slowest(&[scene.pay(ALICE, BOB, 1)]);
    assert!(ms(60) <= took && took < ms(70), "{took:?}");
    scene.verify();
}

#[test]
fn the_metrics_tell_replication_from_commit_wait() {
    let mut scene = scene(Layout { latency: ms(10), ..Layout::plain(5) });
    set_epsilon(&mut scene, &[N1, N2, N3, N4, N5], ms(100));
    scene.run_for(ms(1000));
    let before = scene.status(N2).unwrap().timings;
    slowest(&scene.keep_paying(ALICE, BOB, 40, ms(5)));
    let after = scene.status(N2).unwrap().timings;

    let timed = (after.commits.count() - before.commits.count()) as u32;
    assert!((2..=3).contains(&timed), "{timed}");
    let mean = |stage| (after.stage(stage).sum - before.stage(stage).sum) / timed;
    // Two hops for the prepare and two to replicate it, and then the rest of 2ε.
    assert!((ms(40)..ms(50)).contains(&mean(Stage::Replication)), "{after:?}");
    assert!((ms(140)..ms(170)).contains(&mean(Stage::CommitWait)), "{after:?}");
    // A commit's own time starts once it has left the queue, which is timed for calls of all kinds.
    let own = Stage::ALL.into_iter().filter(|stage| *stage != Stage::Queue);
    let parts: Duration = own.map(|stage| after.stage(stage).sum).sum();
    assert_eq!(parts, after.commits.sum);
    let queue = after.stage(Stage::Queue);
    assert!(queue.count() >= 40 && queue.sum / (queue.count() as u32) < ms(1) / 10, "{queue:?}");
}

#[test]
fn a_paused_leader_serves_nothing_from_its_old_lease() {
    let mut scene = five_nodes();
    scene.pause(N2);
    assert!(slowest(&[scene.pay(ALICE, BOB, 5)]) <= ms(2500));

    // This read begins after the commit, and waits on the paused node's socket.
    let runtime = scene.client(None).runtime().clone();
    let read = Account::request(AccountId(ALICE), When::Now);
    scene.run_for(ms(2500));
    let answer = runtime.clone().spawn(async move { runtime.call(read, Via::Node(N2)).await });
    scene.run_for(ms(300));
    scene.resume(N2);
    if let Ok(Response::Row { head, .. }) = scene.finish(answer) {
        assert_eq!(head.row.unwrap().total, Scene::FUNDS - 5);
    }
    assert_ne!(scene.leaseholder(ALICE), Some(N2));
    scene.verify();
}

#[test]
fn commits_resume_soon_after_a_leader_is_killed_or_cut_off() {
    let mut scene = five_nodes();
    scene.kill(N2);
    assert!(slowest(&[scene.pay(ALICE, BOB, 1)]) <= ms(2500));

    let cut_off = scene.leaseholder(CAROL).unwrap();
    let others: Vec<_> = scene.nodes().into_iter().filter(|node| *node != cut_off).collect();
    scene.network.cut(&[cut_off], &others);
    assert!(slowest(&[scene.pay(CAROL, BOB, 1)]) <= ms(2500));

    scene.network.heal();
    scene.start(N2);
    scene.verify();
}

#[test]
fn a_split_holds_its_right_half_up_for_one_election() {
    let mut scene = five_nodes();
    let (dave, raw_client) = (AccountId(CAROL + 5), scene.client.raw.clone());
    scene.ask(async move |client| client.open(NewAccount::new(dave)).await);
    scene.client.runtime().detach(async move { raw_client.split(dave).await });
    let slowest = slowest(&scene.keep_paying(ALICE, dave.0, 300, ms(1)));
    assert_ne!(scene.range_of(CAROL), scene.range_of(dave.0));
    assert!(slowest <= ms(30), "{slowest:?}");
    scene.verify();
}

#[test]
fn slow_disks_still_elect() {
    let mut scene = five_nodes();
    for node in scene.nodes() {
        scene.machine(node).disk_latency.log = ms(450);
    }
    [N2, N3].into_iter().for_each(|node| scene.kill(node));
    scene.run_for(ms(20_000));
    assert!(scene.leaseholder(ALICE).is_some() && scene.leaseholder(BOB).is_some());
}

#[test]
fn a_stalled_time_source_delays_commits_but_neither_throttles_them_nor_costs_a_lease() {
    let mut scene = five_nodes();
    let (nodes, lost) = (scene.nodes(), leases_lost(&scene));
    set_epsilon(&mut scene, &nodes, ms(250));
    let payments = scene.keep_paying(ALICE, BOB, 2000, ms(2));
    assert!(payments.iter().all(|paid| paid.took >= ms(500)));
    assert!(slowest(&payments) <= ms(550));

    set_epsilon(&mut scene, &nodes, ms(4));
    scene.run_for(ms(300));
    assert!(slowest(&scene.keep_paying(ALICE, BOB, 100, ms(10))) <= ms(50));
    assert_eq!(leases_lost(&scene), lost);
    assert_eq!(scene.leaseholder(ALICE), Some(N2));
    scene.verify();
}

#[test]
fn a_zone_with_a_poor_clock_sheds_its_leases() {
    let mut scene = five_nodes();
    set_epsilon(&mut scene, &[N2], ms(250));
    slowest(&scene.keep_paying(ALICE, BOB, 400, ms(10)));
    assert_eq!(scene.status(N2).unwrap().leases, 0);
    assert!(slowest(&scene.keep_paying(ALICE, BOB, 100, ms(10))) <= ms(50));

    set_epsilon(&mut scene, &[N2], ms(4));
    scene.verify();
}

#[test]
fn a_node_whose_clock_its_peers_prove_wrong_stops_serving() {
    let mut scene = five_nodes();
    scene.machine(N2).clock.skew_percent = -5000;
    scene.run_for(ms(500));
    assert!(!scene.status(N2).unwrap().ready);
    assert!(slowest(&[scene.pay(ALICE, BOB, 1)]) <= ms(2500));
    assert_ne!(scene.leaseholder(ALICE), Some(N2));

    scene.machine(N2).clock.skew_percent = 0;
    scene.verify();
}

/// An hour, in hundredths of the usual ε.
const HOUR_PERCENT: i64 = 3_600_000 / 4 * 100;

#[test]
fn a_node_that_started_on_a_wrong_clock_serves_again_soon_after_it_is_corrected() {
    for skew in [HOUR_PERCENT, -HOUR_PERCENT] {
        let mut scene = five_nodes();
        scene.cut_power(N2);
        scene.machine(N2).clock.skew_percent = skew;
        scene.start(N2);
        scene.run_for(ms(5000));
        assert!(!scene.status(N2).unwrap().ready);

        scene.machine(N2).clock.skew_percent = 0;
        scene.run_for(ms(10_000));
        assert!(scene.status(N2).unwrap().ready);
        let range = scene.range_of(ALICE);
        scene.ask(async move |client| client.raw.move_lease(range, N2).await);
        slowest(&[scene.pay(ALICE, BOB, 1)]);
        assert_eq!(scene.leaseholder(ALICE), Some(N2));
        scene.verify();
    }
}

#[test]
fn a_timestamp_from_a_fast_peers_clock_is_not_the_users_mistake() {
    let mut scene = five_nodes();
    scene.machine(N5).clock.skew_percent = HOUR_PERCENT;
    scene.run_for(ms(500));
    let hour = Duration::from_secs(3600);
    for (ahead, code) in [(hour, "clock_uncertain"), (hour * 2, "invalid")] {
        let (raw_client, at) = (scene.client.raw.clone(), When::At(scene.time() + ahead));
        let read = scene.finish(async move { raw_client.balance(AccountId(ALICE), at).await });
        assert_eq!(read.unwrap_err().code(), code);
    }
}

#[test]
fn a_timestamp_from_before_every_clock_fell_back_is_not_the_users_mistake() {
    let mut scene = five_nodes();
    let at = When::At(scene.time() + ms(50));
    scene.run_for(ms(10));
    for node in scene.nodes() {
        scene.machine(node).clock.skew_percent = -HOUR_PERCENT;
    }
    scene.run_for(ms(1000));
    let raw_client = scene.client.raw.clone();
    let read = scene.finish(async move { raw_client.balance(AccountId(ALICE), at).await });
    assert_eq!(read, Err(Error::ClockUncertain));
}

#[test]
fn a_node_that_wakes_from_suspension_does_not_call_the_present_the_future() {
    let mut scene = five_nodes();
    scene.suspend(N2);
    scene.run_for(ms(3000));
    let (raw_client, at) = (scene.client.raw.clone(), When::At(scene.time()));
    let read = scene.client.runtime().spawn(async move {
        raw_client.cluster().call(Account::request(AccountId(ALICE), at), Via::Node(N2)).await
    });
    scene.run_for(ms(10));
    scene.resume(N2);
    let read = scene.finish(read).map_err(Error::from);
    assert!(!matches!(read, Err(Error::Invalid(_))), "{read:?}");
}

#[test]
fn past_the_limit_on_uncertainty_nodes_refuse_and_later_recover() {
    let mut scene = five_nodes();
    let nodes = scene.nodes();
    set_epsilon(&mut scene, &nodes, ms(600));
    assert_eq!(scene.pay(ALICE, BOB, 1).result, Err(Error::ClockUncertain));

    set_epsilon(&mut scene, &nodes, ms(4));
    slowest(&[scene.pay(ALICE, BOB, 2)]);
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 2);
    scene.verify();
}

#[test]
fn a_range_without_a_majority_gives_a_clear_error_while_others_go_on() {
    let mut scene = Scene::new(&Layout { spares: 3, ..Layout::plain(3) }, &[(ALICE, 1), (BOB, 1)]);
    let range = scene.range_of(ALICE);
    for (from, to) in [(N2, N5), (N3, N6)] {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    scene.kill(N5);
    scene.kill(N6);
    scene.run_for(ms(2000));

    assert_eq!(scene.pay(ALICE, BOB, 1).result, Err(Error::Unavailable));
    // Bob's range takes this one, and gives it up when too little time is left for another try.
    assert_eq!(scene.pay(BOB, ALICE, 3).result, Err(Error::Unavailable));
    // It is still trying when this client's time is up.
    scene.client = scene.client.with_timeout(ms(2500));
    assert_eq!(scene.pay(BOB, ALICE, 2).result, Err(Error::OutcomeUnknown));
    assert!(slowest(&[scene.pay(BOB, 1, 7)]) <= ms(50));

    scene.start(N5);
    scene.start(N6);
    scene.verify();
    assert_eq!([scene.balance(ALICE), scene.balance(BOB)], [Scene::FUNDS + 2, Scene::FUNDS - 9]);
}

#[test]
fn a_commit_survives_a_coordinator_that_dies_after_the_prepares() {
    let mut scene = scene(Layout { latency: ms(10), ..Layout::plain(5) });
    let payment = scene.begin_paying(ALICE, BOB, 5);
    // The staging record and the prepare are durable, and the vote is on its way to node 2.
    scene.run_for(ms(48));
    scene.cut_power(N2);
    let killed = scene.time();

    let receipt = scene.finish(payment).result.unwrap();
    assert!(receipt.timestamp < killed, "recovery finishes the first attempt");
    assert_eq!([scene.balance(ALICE), scene.balance(BOB)], [Scene::FUNDS - 5, Scene::FUNDS + 5]);
    scene.start(N2);
    scene.verify();
}

/// The client is told that it committed, and then the only copy of the record is lost while the
/// other row cannot be asked.
fn recover_while_a_row_is_out_of_reach() {
    let layout = Layout { spares: 3, latency: ms(10), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 1)]);
    let range = scene.range_of(BOB);
    for (from, to) in [(N2, N5), (N3, N6)] {
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
    let payment = scene.begin_paying(ALICE, BOB, 5);
    scene.run_for(ms(57));
    scene.network.cut(&[N2, N5, N6], &[N1, N3]);
    assert!(slowest(&[scene.finish(payment)]) < ms(70));

    scene.run_for(ms(8000));
    scene.network.heal();
    scene.verify();
}

#[test]
fn recovery_does_not_take_silence_for_a_no() {
    recover_while_a_row_is_out_of_reach();
}

#[test]
#[should_panic(expected = "the history is wrong")]
fn taking_silence_for_a_no_is_caught() {
    testhooks::plant(Some(Bug::SilenceAborts));
    recover_while_a_row_is_out_of_reach();
}

/// The others elect a successor while the lease of the paused leader still runs.
fn pause_a_leaseholder() {
    let mut scene = five_nodes();
    scene.pause(N2);
    scene.run_for(ms(3000));
    scene.resume(N2);
    scene.verify();
}

#[test]
fn a_successor_waits_for_the_last_lease_to_end() {
    pause_a_leaseholder();
}

#[test]
#[should_panic(expected = "overlap")]
fn a_successor_that_does_not_wait_is_caught() {
    testhooks::plant(Some(Bug::EarlyTakeover));
    pause_a_leaseholder();
}

/// A paused leader is replaced, and its successor commits. The leader wakes to a read from a client
/// that knows of no other, and before any peer can tell it.
fn read_from_a_leader_that_slept_through_its_lease(mut scene: Scene) {
    let reader = scene.client(None);
    let read = |it: RecordingClient| async move { it.read(&[AccountId(ALICE)], When::Now).await };
    scene.finish(read(reader.clone())).unwrap();
    scene.network.cut(&[N2], &[N1, N3, N4, N5]);
    scene.pause(N2);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    let reading = scene.client.runtime().spawn(read(reader));
    scene.run_for(ms(5));
    scene.resume(N2);
    scene.finish(reading).unwrap();
    scene.network.heal();
    scene.verify();
}

#[test]
fn a_leader_that_slept_through_its_lease_answers_no_read() {
    read_from_a_leader_that_slept_through_its_lease(five_nodes());
}

#[test]
#[should_panic(expected = "the history is wrong")]
fn serving_past_the_lease_is_caught() {
    let mut scene = five_nodes();
    scene.plant(Bug::ServePastLease);
    read_from_a_leader_that_slept_through_its_lease(scene);
}

/// No disk finishes a sync while Alice pays within her own range. Then every node loses power.
fn lose_power_before_any_sync(mut scene: Scene) {
    let (nodes, neighbour) = (scene.nodes(), ALICE + 1);
    scene.ask(async move |client| client.open(NewAccount::new(AccountId(neighbour))).await);
    scene.pay(ALICE, neighbour, 1).result.unwrap();
    scene.run_for(ms(500));
    let slow = DiskLatency { log: ms(1000), engine: ms(1000), ..DiskLatency::HEALTHY };
    nodes.iter().for_each(|node| scene.machine(*node).disk_latency = slow);
    // The first write may survive by chance. The later ones wait for its sync, and cannot.
    let payments = [1, 2, 3, 4].map(|amount| {
        let payment = scene.begin_paying(ALICE, neighbour, amount);
        scene.run_for(ms(50));
        payment
    });
    for node in nodes {
        scene.cut_power(node);
        scene.machine(node).disk_latency = DiskLatency::HEALTHY;
        scene.start(node);
    }
    payments.into_iter().for_each(|payment| _ = scene.finish(payment));
    scene.verify();
}

#[test]
fn a_payment_is_not_acknowledged_before_it_is_synced() {
    lose_power_before_any_sync(five_nodes());
}

#[test]
#[should_panic(expected = "the history is wrong")]
fn acknowledging_before_the_sync_is_caught() {
    let mut scene = five_nodes();
    scene.plant(Bug::AckBeforeSync);
    lose_power_before_any_sync(scene);
}

/// Nodes 2, 3 and 4 commit. Then node 4 forgets, and can reach only the two that never knew.
fn forget_a_commit(replacement: impl FnOnce(&mut Scene) -> Disk) {
    let mut scene = five_nodes();
    let disk = replacement(&mut scene);
    scene.network.cut(&[N2, N3, N4], &[N1, N5]);
    slowest(&[scene.pay(ALICE, BOB, 5)]);
    scene.swap_disk(N4, disk);
    scene.network.heal();
    scene.network.cut(&[N2, N3], &[N1, N4, N5]);
    scene.start(N4);

    scene.run_for(ms(10_000));
    assert_eq!(scene.leaseholder(ALICE), None);
    scene.network.heal();
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
    scene.verify();
}

#[test]
fn an_old_disk_does_not_elect_two_nodes_that_lag() {
    forget_a_commit(|scene| scene.copy_disk(N4));
}

#[test]
fn an_empty_disk_does_not_elect_two_nodes_that_lag() {
    forget_a_commit(|_| Disk::default());
}

#[test]
fn two_empty_disks_do_not_outvote_the_one_that_remembers() {
    let mut scene = five_nodes();
    scene.network.cut(&[N2, N3, N4], &[N1, N5]);
    slowest(&[scene.pay(ALICE, BOB, 5)]);
    [N3, N4].into_iter().for_each(|node| scene.swap_disk(node, Disk::default()));
    scene.network.heal();
    scene.network.cut(&[N2], &[N1, N3, N4, N5]);
    [N3, N4].into_iter().for_each(|node| scene.start(node));

    scene.run_for(ms(20_000));
    assert_eq!(scene.leaseholder(ALICE), None);
    scene.network.heal();
    scene.run_for(ms(10_000));
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
    scene.verify();
}

#[test]
fn traffic_goes_on_while_the_directory_has_no_majority() {
    let mut scene = Scene::new(&Layout { spares: 3, ..Layout::plain(3) }, &[(ALICE, 2), (BOB, 3)]);
    for (from, to) in [(N2, N5), (N3, N6)] {
        scene.ask(async move |client| client.raw.move_replica(RangeId::DIRECTORY, from, to).await);
    }
    scene.kill(N5);
    scene.kill(N6);
    assert!(slowest(&scene.keep_paying(ALICE, BOB, 500, ms(10))) <= ms(50));

    // Even a new leaseholder is found without it.
    scene.kill(N2);
    assert!(slowest(&[scene.pay(ALICE, BOB, 1)]) <= ms(2500));
    [N2, N5, N6].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

#[test]
fn a_move_is_finished_by_the_next_directory_leader() {
    let mut layout = Layout { spares: 1, ..Layout::plain(5) };
    (layout.limits.chunk_bytes, layout.limits.snapshot_rate) = (100, 5000);
    let mut scene = scene(layout);
    slowest(&scene.keep_paying(ALICE, BOB, 50, ms(1)));
    let (range, raw_client) = (scene.range_of(ALICE), scene.client.raw.clone());
    let order =
        scene.client.runtime().spawn(async move { raw_client.move_replica(range, N1, N6).await });

    let members = |scene: &Scene| scene.serving(ALICE).unwrap().1.descriptor().clone();
    scene.run_for(ms(200));
    assert_eq!(members(&scene).learners, [N6]);
    scene.cut_power(N1);
    scene.finish(order).unwrap();
    assert_eq!(members(&scene).voters, [N2, N3, N4, N5, N6]);

    scene.start(N1);
    scene.verify();
}

#[test]
fn a_node_that_is_gone_for_good_is_replaced() {
    let mut layout = Layout { spares: 1, ..Layout::plain(5) };
    layout.policy.automatic = true;
    // Placement would otherwise move replicas to the spare while the scene is being set.
    let mut scene = Scene::without(&layout, &[(ALICE, 2), (BOB, 3), (CAROL, 4)], &[N6]);
    scene.cut_power(N1);
    scene.start(N6);
    // Settling means that no range counts on a node that is down.
    scene.verify();
    assert_eq!(scene.serving(ALICE).unwrap().1.descriptor().voters, [N2, N3, N4, N5, N6]);
}

#[test]
fn draining_and_restarting_each_node_in_turn_fails_nothing() {
    let mut scene = five_nodes();
    for node in scene.nodes() {
        scene.drain(node);
        assert!(slowest(&scene.keep_paying(ALICE, BOB, 50, ms(10))) <= ms(200));
        assert_eq!(scene.status(node).unwrap().leases, 0);
        scene.kill(node);
        scene.start(node);
        assert!(slowest(&scene.keep_paying(ALICE, BOB, 400, ms(10))) <= ms(200));
    }
    scene.verify();
}
