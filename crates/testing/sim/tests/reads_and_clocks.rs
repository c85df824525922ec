//! What no clock may do to a read: have it forgotten, or have a deposed leader answer it.

use tally_client::{AccountId, Cluster, NewAccount, Via};
use tally_ledger::{Account, keys};
use tally_sim::{Layout, Scene, ms};
use tally_types::{DataRequest, NodeId, Position, RangeRequest, Request, Response, When};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 11;

/// Serves Alice and Carol at first.
const LEADER: NodeId = NodeId(2);
const OTHERS: [NodeId; 4] = [NodeId(1), NodeId(3), NodeId(4), NodeId(5)];

fn idle_books() -> Scene {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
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
    let (mut scene, alice) = (idle_books(), AccountId(ALICE));
    let first = scene.ask(async move |client| client.raw.balance(alice, when).await);
    restart(&mut scene);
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
#[should_panic(expected = "the past changed")]
fn known_issue_27_nothing_is_ever_stamped_below_a_strong_read() {
    assert_a_read_outlives(When::Now, restart_all_a_minute_slow);
}

#[test]
#[should_panic(expected = "the past changed")]
fn known_issue_27_nothing_is_ever_stamped_below_a_follower_read() {
    assert_a_read_outlives(When::Within(ms(1000)), restart_all_a_minute_slow);
}

#[test]
#[should_panic(expected = "denied a funded account")]
fn known_issue_27_a_leaseholder_whose_clock_is_behind_its_own_log_does_not_deny_an_account() {
    let mut scene = idle_books();
    restart_all_a_minute_slow(&mut scene);
    let client = scene.client.raw.clone();
    let read = scene.finish(async move { client.balance(AccountId(ALICE), When::Now).await });
    assert!(!read.is_ok_and(|read| read.value.is_none()), "it denied a funded account");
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
