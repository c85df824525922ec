//! What no clock may do to a read: have it forgotten, or have a deposed leader answer it.

use tally_client::{AccountId, Cluster, NewAccount, Via};
use tally_ledger::{Account, keys};
use tally_sim::{Disk, Layout, Scene, ms};
use tally_types::{DataRequest, NodeId, Position, RangeRequest, Request, Response, When};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 11;

/// Serves Alice and Carol at first.
const LEADER: NodeId = NodeId(2);
const OTHERS: [NodeId; 4] = [NodeId(1), NodeId(3), NodeId(4), NodeId(5)];
/// A node stamps nothing in a time through which it has run before. This one is kept down during a
/// read, so that only the range's ceiling can keep it above that.
const ABSENT: NodeId = NodeId(5);

fn idle_books() -> Scene {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    scene.run_for(ms(5000));
    scene
}

/// As [`idle_books`], but [`ABSENT`] has been down since they were written.
fn idle_books_without_a_node() -> Scene {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    scene.kill(ABSENT);
    scene.run_for(ms(5000));
    scene
}

fn restart_all_a_minute_slow(scene: &mut Scene) {
    for node in scene.nodes() {
        scene.kill(node);
        scene.falsify_clock(node, -60_000_000_000);
        scene.start(node);
    }
    scene.run_for(ms(5000));
}

/// Reads Alice's balance, and again at the same timestamp after `restart` and a payment.
fn assert_a_read_outlives(when: When, restart: impl FnOnce(&mut Scene)) {
    let (mut scene, alice) = (idle_books_without_a_node(), AccountId(ALICE));
    let first = scene.ask(async move |client| client.raw.balance(alice, when).await);
    restart(&mut scene);
    scene.hand_lease(ALICE, ABSENT);
    let payment = scene.begin_paying(ALICE, BOB, 5);
    scene.run_for(ms(1000));
    scene.heal_clocks();
    drop(scene.finish(payment));
    scene.settle();
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
    let then = When::At(first.timestamp);
    let again = scene.ask(async move |client| client.raw.balance(alice, then).await);
    assert_eq!(again.value.unwrap().balance, first.value.unwrap().balance, "the past changed");
}

#[test]
fn nothing_is_ever_stamped_below_a_strong_read() {
    assert_a_read_outlives(When::Now, restart_all_a_minute_slow);
}

#[test]
fn nothing_is_ever_stamped_below_a_follower_read() {
    assert_a_read_outlives(When::Within(ms(1000)), restart_all_a_minute_slow);
}

#[test]
fn a_leaseholder_whose_clock_is_behind_its_own_log_does_not_deny_an_account() {
    let mut scene = idle_books();
    restart_all_a_minute_slow(&mut scene);
    let client = scene.client.raw.clone();
    let read = scene.finish(async move { client.balance(AccountId(ALICE), When::Now).await });
    assert!(!read.is_ok_and(|read| read.value.is_none()), "it denied a funded account");
}

#[test]
fn nothing_is_stamped_below_a_read_when_its_leader_has_lost_its_disk_too() {
    assert_a_read_outlives(When::Now, |scene| {
        scene.kill(LEADER);
        scene.swap_disk(LEADER, Disk::default());
        restart_all_a_minute_slow(scene);
    });
}

/// The voters catch up in the past, and are then the ones that a successor asks.
#[test]
fn nothing_is_stamped_below_a_read_when_the_voters_restart_twice() {
    assert_a_read_outlives(When::Now, |scene| {
        restart_all_a_minute_slow(scene);
        restart_all_a_minute_slow(scene);
    });
}

/// Every clock steps back, so the leader asks for less than its lease already has. The voters that
/// promised that lease restart and catch up. Only then is a read served on it.
#[test]
fn nothing_is_stamped_below_a_read_on_a_lease_that_its_voters_have_forgotten() {
    let (mut scene, alice) = (idle_books_without_a_node(), AccountId(ALICE));
    // No node serves at a time before its own start.
    scene.run_for(ms(30_000));
    let (then, range) = (scene.time(), scene.range_of(ALICE));
    let term = |scene: &Scene| scene.replica(LEADER, range).unwrap().route().term;
    let before = term(&scene);
    scene.nodes().into_iter().for_each(|node| scene.falsify_clock(node, -25_000_000_000));
    for node in OTHERS {
        scene.kill(node);
        scene.start(node);
        scene.run_for(ms(3000));
    }
    assert_eq!(term(&scene), before, "the lease was not kept");

    let elapsed = scene.time() - then;
    scene.falsify_clock(LEADER, -(elapsed.as_nanos() as i64));
    let (runtime, request) =
        (scene.client.runtime().clone(), Account::request(alice, When::At(then)));
    let first = scene.finish(async move { runtime.call(request, Via::Node(LEADER)).await });
    assert!(matches!(first, Ok(Response::Row { at, .. }) if at == then), "{first:?}");

    scene.kill(LEADER);
    let payment = scene.begin_paying(ALICE, BOB, 5);
    scene.run_for(ms(4000));
    scene.heal_clocks();
    drop(scene.finish(payment));
    scene.start(LEADER);
    scene.settle();
    assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
    let again = scene.ask(async move |client| client.raw.balance(alice, When::At(then)).await);
    assert_eq!(again.value.unwrap().balance, Scene::FUNDS, "the past changed");
}

#[test]
fn a_failover_among_voters_that_remember_does_not_wait_for_the_ceiling() {
    let mut scene = idle_books();
    scene.balance(ALICE);
    scene.kill(LEADER);
    let paid = scene.pay(ALICE, BOB, 5);
    assert!(paid.result.is_ok() && paid.took < ms(500), "{paid:?}");
    scene.start(LEADER);
    scene.verify();
}

/// Reads Alice's balance at node 4, which has just been cut off with the rest of a minority.
fn read_without_a_majority(scene: &mut Scene, when: When) -> bool {
    scene.network.cut(&[NodeId(4), NodeId(5)], &[NodeId(1), LEADER, NodeId(3)]);
    scene.run_for(ms(2000));
    let (runtime, request) =
        (scene.client.runtime().clone(), Account::request(AccountId(ALICE), when));
    let answer = scene.finish(async move { runtime.call(request, Via::Node(NodeId(4))).await });
    matches!(answer, Ok(Response::Row { .. }))
}

#[test]
fn a_replica_that_is_cut_off_answers_reads_up_to_its_last_write() {
    let mut scene = idle_books();
    let paid = scene.pay(ALICE, BOB, 5).result.unwrap().timestamp;
    scene.run_for(ms(500));
    assert!(read_without_a_majority(&mut scene, When::At(paid)));
    assert!(read_without_a_majority(&mut scene, When::Within(ms(10_000))));
}

#[test]
fn a_replica_that_is_cut_off_answers_reads_up_to_its_ceiling() {
    let mut scene = idle_books();
    scene.balance(ALICE);
    let read = scene.time();
    scene.run_for(ms(500));
    assert!(read_without_a_majority(&mut scene, When::At(read)));
    assert!(read_without_a_majority(&mut scene, When::Within(ms(6000))));
}

#[test]
fn a_replica_that_has_just_opened_picks_no_moment_before_the_books_began() {
    let mut scene = idle_books();
    let node = NodeId(4);
    scene.kill(node);
    scene.network.cut(&[node], &[NodeId(1), LEADER, NodeId(3), NodeId(5)]);
    scene.start(node);
    scene.run_for(ms(500));
    let any_age = When::Within(std::time::Duration::MAX);
    let (runtime, request) =
        (scene.client.runtime().clone(), Account::request(AccountId(ALICE), any_age));
    let answer = scene.finish(async move { runtime.call(request, Via::Node(node)).await });
    assert!(!matches!(&answer, Ok(Response::Row { head, .. }) if head.row.is_none()), "{answer:?}");
}

/// Only node 5 has a safe time, since node 4 has restarted.
#[test]
fn a_past_read_finds_the_one_replica_that_can_answer_it() {
    let mut scene = idle_books();
    let paid = When::At(scene.pay(ALICE, BOB, 5).result.unwrap().timestamp);
    scene.run_for(ms(500));
    (1..=4).for_each(|node| scene.kill(NodeId(node)));
    scene.start(NodeId(4));
    scene.run_for(ms(3000));
    let (runtime, request) =
        (scene.client.runtime().clone(), Account::request(AccountId(ALICE), paid));
    scene.finish(async move { runtime.call(request, Via::Node(NodeId(5))).await }).unwrap();
    for _ in 0..20 {
        let client = scene.client(Some(NodeId(4))).raw;
        let read = scene.finish(async move { client.balance(AccountId(ALICE), paid).await });
        assert!(read.is_ok(), "a read missed the replica that could answer");
    }
}

/// The leader's clock has lost too little for anyone to have campaigned meanwhile.
#[test]
fn a_leader_that_was_suspended_briefly_does_not_read_below_what_others_have_stamped() {
    let mut scene = idle_books();
    scene.suspend(LEADER);
    scene.run_for(ms(100));
    scene.resume(LEADER);
    let (runtime, sent) = (scene.client.runtime().clone(), scene.time());
    let request = Account::request(AccountId(ALICE), When::Now);
    let answer = scene.finish(async move { runtime.call(request, Via::Node(LEADER)).await });
    assert!(!matches!(answer, Ok(Response::Row { at, .. }) if at < sent), "{answer:?}");
}

/// Suspends the leader, clock and all, while its successor takes a payment and opens an account.
/// Then sends it `request`, which it finds on waking, before it can hear from any peer.
fn assert_a_deposed_leader_does_not_answer(request: Request) {
    let mut scene = idle_books();
    scene.suspend(LEADER);
    scene.network.cut(&[LEADER], &OTHERS);
    scene.run_for(ms(2100));
    // The writes go through a gateway, so that none of them waits at the suspended node too.
    let runtime = scene.client.runtime().clone();
    scene.client = scene.client(Some(NodeId(3)));
    scene.pay(BOB, ALICE, 5).result.unwrap();
    let carol = NewAccount::new(AccountId(CAROL));
    scene.ask(async move |client| client.open(carol).await);

    let call = async move { runtime.call(request, Via::Node(LEADER)).await };
    let reading = scene.client.runtime().spawn(call);
    scene.run_for(ms(10));
    scene.resume(LEADER);
    let answer: Result<Response, _> = scene.finish(reading);
    assert!(answer.is_err(), "a deposed leader answered: {answer:?}");
}

#[test]
fn a_suspended_leader_gives_no_balance() {
    assert_a_deposed_leader_does_not_answer(Account::request(AccountId(ALICE), When::Now));
}

#[test]
fn a_suspended_leader_denies_no_account() {
    assert_a_deposed_leader_does_not_answer(Account::request(AccountId(CAROL), When::Now));
}

#[test]
fn a_suspended_leader_gives_no_statement() {
    let key = keys::account(AccountId(ALICE));
    let history = DataRequest::History { key, when: When::Now, limit: 10 };
    assert_a_deposed_leader_does_not_answer(history.into());
}

#[test]
fn a_suspended_leader_does_not_tell_the_time() {
    let position = Position::of(keys::account(AccountId(ALICE)));
    assert_a_deposed_leader_does_not_answer(RangeRequest::Clock(position).into());
}

/// The leader wakes among peers that answer its checks, and whose clocks have lost as much as its own.
/// So only their counts of defections, or their restarts, show that it is deposed.
fn assert_a_deposed_leader_is_not_confirmed(restarted: &[NodeId]) {
    let mut scene = idle_books();
    // A read leaves a ceiling in the log, so that the next one needs no entry.
    scene.balance(ALICE);
    scene.suspend(LEADER);
    scene.network.cut(&[LEADER], &OTHERS);
    let (runtime, suspended) = (scene.client.runtime().clone(), scene.time());
    scene.run_for(ms(2100));
    scene.client = scene.client(Some(NodeId(3)));
    scene.pay(BOB, ALICE, 5).result.unwrap();
    for &node in restarted {
        scene.kill(node);
        scene.start(node);
        scene.run_for(ms(3000));
    }

    let lost = (scene.time() - suspended + ms(100)).as_nanos() as i64;
    OTHERS.into_iter().for_each(|node| scene.falsify_clock(node, -lost));
    let request = Account::request(AccountId(ALICE), When::Now);
    let call = async move { runtime.call(request, Via::Node(LEADER)).await };
    let reading = scene.client.runtime().spawn(call);
    scene.run_for(ms(2));
    scene.network.heal();
    scene.resume(LEADER);
    let answer = scene.finish(reading);
    assert!(answer.is_err(), "a deposed leader answered: {answer:?}");
}

#[test]
fn voters_that_have_moved_on_confirm_no_suspended_leader() {
    assert_a_deposed_leader_is_not_confirmed(&[]);
}

#[test]
fn voters_that_count_from_zero_again_confirm_no_suspended_leader() {
    assert_a_deposed_leader_is_not_confirmed(&OTHERS);
}

/// Every voter defects from Alice's leaseholder, though not in her range.
#[test]
fn reads_wait_for_no_periodic_heartbeat_when_another_lease_leaves_their_node() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 2)]);
    scene.run_for(ms(5000));
    let client = scene.client.clone();
    let reading = scene.client.runtime().spawn(async move {
        let (mut slowest, end) = (ms(0), client.runtime().time() + ms(2000));
        while client.runtime().time() < end {
            let sent = client.runtime().time();
            client.read(&[AccountId(ALICE)], When::Now).await.unwrap();
            slowest = slowest.max(client.runtime().time() - sent);
        }
        slowest
    });
    for node in [NodeId(3), LEADER, NodeId(4), LEADER, NodeId(5)] {
        scene.run_for(ms(230));
        scene.hand_lease(BOB, node);
    }
    let slowest = scene.finish(reading);
    assert!(slowest < ms(15), "a read took {slowest:?}");
    scene.verify();
}
