//! A copy of the cluster serves, and one of its disks then joins the real cluster. See
//! `journal/bugs/bug-144-earlier-try-takes-over.md`.

use tally_client::{AccountId, Cluster, Via, When};
use tally_ledger::{Account, keys};
use tally_sim::{BANK, Disk, Layout, Scene, World, ms};
use tally_types::{NodeId, Position, RangeId, Request, Reshape, Response};

use crate::outages::Outage;

const ALICE: u64 = 10;
const BOB: u64 = 20;

const N1: NodeId = NodeId(1);
const N2: NodeId = NodeId(2);
const N5: NodeId = NodeId(5);

/// How far a history gets: the term of Bob's range, and how many times he is paid.
type Progress = (u64, i64);

/// The copy has fewer entries or more, in an earlier term, the same or a later.
const COPIES: [Progress; 6] = [(8, 5), (8, 60), (12, 5), (12, 60), (16, 5), (16, 60)];
const REAL: Progress = (12, 20);

fn serve(scene: &mut Scene, (term, payments): Progress, amount: i64) {
    scene.run_for(ms(5000));
    while scene.serving(BOB).unwrap().1.state().applied.term < term {
        let next = if scene.leaseholder(BOB) == Some(N1) { N2 } else { N1 };
        scene.hand_lease(BOB, next);
    }
    (0..payments).for_each(|_| _ = scene.pay(BANK.0, BOB, amount).result.unwrap());
    scene.run_for(ms(3000));
}

/// Returns the real cluster with node 5 down, and the disk that the copy left of that node. The real machines
/// suffer `outage` while the copy runs.
fn serve_twice(copy: Progress, outage: Outage, does_node_5_run: bool) -> (Scene, Disk) {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 1)]);
    let nodes = scene.nodes();
    scene.run_for(ms(3000));
    outage.strike(&mut scene, &nodes);
    let real = Vec::from_iter(nodes.iter().map(|node| (*node, scene.copy_disk_and_token(*node))));
    nodes.iter().for_each(|node| scene.start(*node));
    serve(&mut scene, copy, 1000);
    let leftover = scene.copy_disk(N5);
    real.into_iter().for_each(|(node, disk)| scene.swap_disk(node, disk));
    scene.run_for(ms(5000));
    scene.ignore_invariants();
    nodes.iter().filter(|node| **node != N5 || does_node_5_run).for_each(|it| scene.start(*it));
    if !does_node_5_run {
        outage.stand_in_if_needed(&mut scene, N5);
    }
    scene.client = scene.client(None);
    serve(&mut scene, REAL, 1);
    scene.kill(N5);
    (scene, leftover)
}

/// Also asks beside node 5, for a balance that a follower may give.
#[track_caller]
fn assert_real_balance(scene: &mut Scene, copy: Progress) {
    let expected = Scene::FUNDS + REAL.1;
    assert_eq!(scene.balance(BOB), expected, "beside the copy {copy:?}");
    let client = scene.client(Some(N5));
    let recent = When::Within(ms(2000));
    let read = scene.finish(async move { client.raw.balance(AccountId(BOB), recent).await });
    assert_eq!(read.unwrap().value.unwrap().balance, expected, "beside the copy {copy:?}");
}

fn is_ready(world: &mut World) -> bool {
    world.status(N5).is_some_and(|status| status.ready)
}

#[test]
fn a_disk_from_a_copy_of_the_cluster_is_left_out_until_it_is_emptied() {
    for (copy, is_known_copy) in COPIES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut scene, mut leftover) = serve_twice(copy, Outage::PowerCut, true);
        leftover.is_known_copy = is_known_copy;
        scene.swap_disk(N5, leftover);
        scene.start(N5);
        assert!(!scene.run_until(ms(100), ms(10_000), is_ready), "the copy {copy:?} is trusted");
        assert!(scene.status(N5).unwrap().has_diverged, "beside the copy {copy:?}");
        assert_real_balance(&mut scene, copy);

        scene.swap_disk(N5, Disk::default());
        scene.start(N5);
        assert!(scene.run_until(ms(100), ms(20_000), is_ready), "beside the copy {copy:?}");
        scene.hand_lease(BOB, N5);
        assert_real_balance(&mut scene, copy);
    }
}

/// Its log looks later than any other, and it is campaigning when the leader fails.
#[test]
fn a_disk_from_a_copy_of_the_cluster_wins_no_election() {
    for copy in [(12, 60), (16, 5), (16, 60)] {
        let (mut scene, mut leftover) = serve_twice(copy, Outage::PowerCut, true);
        let range = scene.range_of(BOB);
        leftover.is_known_copy = true;
        scene.swap_disk(N5, leftover);
        let leader = scene.leaseholder(BOB).unwrap();
        scene.network.cut(&[N5], &[leader]);
        scene.start(N5);
        scene.run_for(ms(3000));
        scene.kill(leader);
        let leads = |world: &mut World| world.replica(N5, range).is_some_and(|it| it.leads());
        assert!(!scene.run_until(ms(1), ms(500), leads), "the copy {copy:?} leads");
        scene.run_for(ms(10_000));
        assert_real_balance(&mut scene, copy);
    }
}

/// The copy is made of running nodes, and Bob's real range logs nothing afterwards. So the copy's log only
/// seems to go on from the real one. The nodes that are `down` meanwhile start on its disks, as do the `others`.
fn assert_idle_range_is_kept(down: &[NodeId], others: &[NodeId]) {
    let mut scene = join_idle_range(down, others);
    // With two such disks, the real voters that are up are too few to serve.
    if down.len() + others.len() == 1 || scene.leaseholder(BOB).is_some() {
        assert_eq!(scene.balance(BOB), Scene::FUNDS, "the copy has taken the range over");
    }
}

/// Node 1 of the real cluster is down in the end.
fn join_idle_range(down: &[NodeId], others: &[NodeId]) -> Scene {
    // The two worlds are alike, until one restarts.
    let [mut scene, mut copy] =
        [(); 2].map(|_| Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 1)]));
    copy.nodes().into_iter().for_each(|node| copy.kill(node));
    copy.nodes().into_iter().for_each(|node| copy.start(node));
    serve(&mut copy, REAL, 1000);
    down.iter().for_each(|node| scene.kill(*node));
    scene.run_for(ms(20_000));
    scene.ignore_invariants();
    for &node in down.iter().chain(others) {
        scene.network.cut(&[node], &[N1]);
        scene.swap_disk(node, copy.copy_disk(node));
        scene.start(node);
    }
    scene.run_for(ms(3000));
    scene.kill(N1);
    scene.run_for(ms(10_000));
    scene
}

#[test]
fn a_disk_from_a_copy_of_the_cluster_takes_over_no_idle_range() {
    for node in (2..=5).map(NodeId) {
        assert_idle_range_is_kept(&[], &[node]);
        assert_idle_range_is_kept(&[node], &[]);
    }
}

/// Only their marks of the two real voters show that the others have not merely restarted.
#[test]
fn two_disks_from_a_copy_of_the_cluster_take_over_no_idle_range() {
    assert_idle_range_is_kept(&[NodeId(4), N5], &[]);
}

/// The leftovers have replaced their marks by then, and nobody is trusted.
#[test]
fn disks_from_a_copy_of_the_cluster_take_over_no_idle_range_after_a_blackout() {
    for (down, others) in [(&[NodeId(4), N5][..], &[][..]), (&[N5], &[]), (&[], &[N5])] {
        let mut scene = join_idle_range(down, others);
        (2..=5).for_each(|node| scene.kill(NodeId(node)));
        (2..=5).for_each(|node| scene.start(NodeId(node)));
        scene.run_for(ms(10_000));
        if scene.leaseholder(BOB).is_some() {
            assert_eq!(scene.balance(BOB), Scene::FUNDS, "the copy has taken the range over");
        }
    }
}

/// As with two disks from a copy, two trusted voters lack what the others have applied. But here it is real.
#[test]
fn two_restarted_voters_bring_a_transfer_to_two_that_were_cut_off() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 1)]);
    let majority = [N1, NodeId(4), N5];
    scene.network.cut(&majority, &[N2, NodeId(3)]);
    scene.run_for(ms(10_000));
    scene.pay(ALICE, BOB, 5).result.unwrap();
    scene.run_for(ms(3000));
    majority.into_iter().for_each(|node| scene.kill(node));
    scene.network.heal();
    [NodeId(4), N5].into_iter().for_each(|node| scene.start(node));
    scene.run_for(ms(10_000));
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
}

/// No peer can tell this disk from the node's own, so it may be the real one. It is kept.
#[test]
fn a_copy_of_a_node_that_has_been_down_since_is_left_out_until_it_is_emptied() {
    for (outage, copy) in Outage::BOTH.into_iter().flat_map(|it| COPIES.map(|copy| (it, copy))) {
        let (mut scene, leftover) = serve_twice(copy, outage, false);
        let range = scene.range_of(BOB);
        scene.swap_disk(N5, leftover);
        scene.start(N5);
        assert!(!scene.run_until(ms(100), ms(10_000), is_ready), "the copy {copy:?} is trusted");
        assert!(scene.replica(N5, range).is_some());
        assert_real_balance(&mut scene, copy);

        scene.swap_disk(N5, Disk::default());
        scene.start(N5);
        assert!(scene.run_until(ms(100), ms(20_000), is_ready));
        scene.hand_lease(BOB, N5);
        assert_real_balance(&mut scene, copy);
    }
}

/// The range lists too few eras to say whether node 5 is from a copy, so it sends a snapshot.
#[test]
fn a_node_that_has_missed_many_eras_counts_as_a_voter_and_catches_up() {
    Outage::BOTH.into_iter().for_each(assert_a_node_that_has_missed_many_eras_counts);
}

fn assert_a_node_that_has_missed_many_eras_counts(outage: Outage) {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 1)]);
    scene.kill(N5);
    for node in [N2, N1].repeat(20) {
        scene.kill(node);
        scene.start(node);
        scene.run_for(ms(3000));
        scene.hand_lease(BOB, node);
    }
    scene.pay(ALICE, BOB, 5).result.unwrap();
    let nodes = scene.nodes();
    outage.strike(&mut scene, &nodes);
    // No quorum can do without node 5.
    let first = if outage == Outage::Kill { 2 } else { 1 };
    nodes[first..].iter().for_each(|node| scene.start(*node));
    outage.stand_in_if_needed(&mut scene, N1);
    assert!(scene.run_until(ms(100), ms(10_000), is_ready));
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 5);
    [N1, N2].into_iter().for_each(|node| scene.start(node));
    scene.verify();
}

/// No real leader has that range, so none ever compares it.
#[test]
fn history_that_a_copy_split_off_is_not_served() {
    let [mut scene, mut copy] =
        [(); 2].map(|_| Scene::new(&Layout::plain(5), &[(ALICE, 1), (BOB, 1)]));
    let paid = copy.pay(BANK.0, BOB, 1000).result.unwrap().timestamp;
    let later = copy.pay(BANK.0, BOB, 1000).result.unwrap().timestamp;
    copy.pay(BANK.0, BOB, 1000).result.unwrap();
    let position = Position { key: keys::account(AccountId(BOB)), at: later };
    let change = Box::new(Reshape::Split { id: RangeId(1 << 30), pinned: true });
    let split = Request::Reshape { position, change };
    copy.ask(async |client| Ok(client.runtime().call(split, Via::Route).await)).unwrap();
    copy.run_for(ms(3000));

    scene.run_for(ms(5000));
    scene.ignore_invariants();
    scene.swap_disk(N5, copy.copy_disk(N5));
    scene.start(N5);
    scene.run_for(ms(500));
    let (runtime, read) =
        (scene.client.runtime().clone(), Account::request(AccountId(BOB), When::At(paid)));
    let answer = scene.finish(async move { runtime.call(read, Via::Node(N5)).await });
    if let Ok(Response::Row { head, .. }) = answer {
        assert_eq!(head.row.unwrap().total, Scene::FUNDS);
    }
}
