//! Transfers that fight over scarce money. See `journal/convoys.md`.

use futures::future::{RemoteHandle, join_all};
use tally_client::{AccountId, Error, Leg, Receipt, Status, Transfer, TransferId};
use tally_sim::{BANK, Latencies, Layout, Scene, Shape, Traffic, ms};
use tally_types::NodeId;
use tally_workload::recorder::{AccountOp, PaymentOp};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 30;
const ALL: i64 = Scene::FUNDS;

fn scene() -> Scene {
    Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3), (CAROL, 4)])
}

fn begin(scene: &Scene, id: &str, legs: &[(u64, i64)]) -> RemoteHandle<Result<Receipt, Error>> {
    let legs = legs.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount));
    let transfer = Transfer::new(TransferId::new(id).unwrap(), legs).unwrap();
    let client = scene.client.clone();
    scene.client.runtime().spawn(async move { client.transfer(&transfer).await })
}

/// Half a second of a load, in which nothing fails, and nobody else is slowed down.
fn slowest_under(shape: Shape, rate: u32, apart: bool) -> u128 {
    let traffic = Traffic { shape, rate, millis: 500, crowd: 200, round_trip: 2, apart };
    let Latencies { hostile, bystanders, reads, declined, failed } = traffic.run();
    assert!(declined > 0 && failed == 0);
    assert!(bystanders.last() < Some(&ms(20)) && reads.last() < Some(&ms(40)));
    hostile.last().unwrap().as_millis()
}

/// At every timestamp there are credits that have committed but are not yet known, and would cover
/// a debit. Unless the row holds new ones back, it can neither pay nor decline.
#[test]
fn a_busy_account_that_hovers_at_zero_answers_every_debit() {
    assert!(slowest_under(Shape::Hovering, 8000, false) < 100);
    assert!(slowest_under(Shape::Hovering, 8000, true) < 150);
}

#[test]
fn two_accounts_that_pay_each_other_more_than_can_go_round_get_answers() {
    assert!(slowest_under(Shape::PingPong, 8000, false) < 200);
}

/// A transfer that lost its age with each retry could starve, at some rates and not at others.
#[test]
fn two_accounts_that_pay_each_other_starve_no_transfer_at_any_nearby_rate() {
    for rate in (7000..9000).step_by(100) {
        let slowest = slowest_under(Shape::PingPong, rate, false);
        assert!(slowest < 200, "{slowest} ms at {rate} a second");
    }
}

#[test]
fn a_crowd_that_depends_on_itself_for_funds_meets_its_deadline() {
    assert!(slowest_under(Shape::Knot, 4000, false) < 1000);
}

#[test]
fn a_wide_transfer_gets_past_many_closed_wait_queues() {
    assert!(slowest_under(Shape::Wide, 10_000, false) < 200);
}

#[test]
fn of_two_transfers_with_intents_on_what_the_other_needs_one_commits() {
    // Accounts 3 and 5 are the payers. One is on Alice's node and gets to her first, and one on
    // Bob's.
    let accounts = [(3, 2), (5, 3), (ALICE, 2), (BOB, 3), (CAROL, 4)];
    let mut scene = Scene::new(&Layout::plain(5), &accounts);
    let both = [
        begin(&scene, "a", &[(3, -1), (ALICE, -ALL), (BOB, -ALL), (CAROL, 2 * ALL + 1)]),
        begin(&scene, "b", &[(5, -1), (ALICE, -ALL), (BOB, -ALL), (CAROL, 2 * ALL + 1)]),
    ];
    let start = scene.time();
    let ends = scene.finish(join_all(both)).into_iter().map(|end| end.unwrap().status);
    assert_eq!(ends.filter(|status| *status == Status::Committed).count(), 1);
    assert!(scene.time() - start < ms(100));
    scene.verify();
}

/// Bob's row turns them back before Carol's has refused them. If they then queued for Bob, each
/// would tie up his money for a round trip, only to be refused again.
#[test]
fn transfers_that_are_refused_elsewhere_do_not_take_turns_at_a_scarce_account() {
    let mut scene = scene();
    let legs = [(ALICE, -1), (BOB, -ALL), (CAROL, -2 * ALL), (BANK.0, 3 * ALL + 1)];
    let doomed: Vec<_> = (0..200).map(|id| begin(&scene, &id.to_string(), &legs)).collect();
    let start = scene.time();
    let ends = scene.finish(join_all(doomed));
    assert!(ends.into_iter().all(|end| end.unwrap().status != Status::Committed));
    assert!(scene.time() - start < ms(100), "{:?}", scene.time() - start);
    scene.verify();
}

/// Bob can pay his share only with Carol's gift, which is in doubt while her node is paused.
fn wait_for_bobs_funds(scene: &mut Scene) -> RemoteHandle<Result<Receipt, Error>> {
    begin(scene, "gift", &[(CAROL, -5), (BOB, 5)]).forget();
    scene.run_for(ms(3));
    scene.pause(NodeId(4));
    let shared = begin(scene, "shared", &[(ALICE, -1), (BOB, -ALL - 5), (BANK.0, ALL + 6)]);
    scene.run_for(ms(20));
    shared
}

#[test]
fn a_transfer_that_waits_for_funds_keeps_no_intent_elsewhere() {
    let mut scene = scene();
    let shared = wait_for_bobs_funds(&mut scene);
    let start = scene.time();
    assert_eq!(scene.balance(ALICE), ALL);
    assert!(scene.time() - start < ms(5));
    scene.resume(NodeId(4));
    assert_eq!(scene.finish(shared).unwrap().status, Status::Committed);
    scene.verify();
}

/// The leading row is prepared with no staging record, so a successor must find it and let it go.
#[test]
fn a_transfer_that_aborted_and_retried_happens_once_whenever_its_coordinator_dies() {
    for delay in 0..12 {
        let mut scene = scene();
        let shared = wait_for_bobs_funds(&mut scene);
        scene.resume(NodeId(4));
        scene.run_for(ms(delay));
        scene.cut_power(NodeId(2));
        assert_eq!(scene.finish(shared).unwrap().status, Status::Committed);
        assert_eq!([scene.balance(ALICE), scene.balance(BOB)], [ALL - 1, 0]);
        scene.start(NodeId(2));
        scene.verify();
    }
}

/// Left in the wait queue of Bob's row, the attempt would be admitted in its turn. Its intent would
/// then block the row until the row had queried the decision.
#[test]
fn a_waiting_attempt_ends_with_its_coordinators_tenure() {
    let mut scene = scene();
    let alices = scene.range_of(ALICE);
    let shared = wait_for_bobs_funds(&mut scene);
    scene.ask(async move |client| client.raw.move_lease(alices, NodeId(5)).await);
    scene.run_for(ms(50));
    scene.resume(NodeId(4));
    let start = scene.time();
    assert_eq!(scene.finish(shared).unwrap().status, Status::Committed);
    assert!(scene.time() - start < ms(100), "{:?}", scene.time() - start);
    scene.verify();
}

/// Bug 223. Each batch needs most of the money of all four accounts, and has so many claims that its
/// coordinator gives up after three attempts.
#[test]
fn a_batch_that_meets_contention_until_its_deadline_is_overloaded() {
    let accounts = [(ALICE, 2), (BOB, 3), (CAROL, 4), (40, 5)];
    let mut scene = Scene::new(&Layout { latency: ms(10), ..Layout::plain(5) }, &accounts);
    let begin_ring = |batch: usize| {
        let pay = |step: usize| {
            let [from, to] = [0, 1].map(|next| AccountId(accounts[(batch + step + next) % 4].0));
            let amount = ALL / 2 + 1;
            let id = TransferId::new(&format!("{batch}/{step}")).unwrap();
            Transfer::new(id, [Leg::new(from, -amount), Leg::new(to, amount)]).unwrap().into()
        };
        let ring = AccountOp::Payment(PaymentOp::Atomic((0..4).rev().map(pay).collect(), true));
        let client = scene.client.clone();
        scene.client.runtime().spawn(async move { client.run_account_op(&ring).await })
    };
    let rings: Vec<_> = (0..100).map(begin_ring).collect();
    let ends = scene.finish(join_all(rings));
    let errors: Vec<_> = ends.into_iter().filter_map(Result::err).collect();
    let count = |code| errors.iter().filter(|error| error.code() == code).count();
    assert_eq!(count("unavailable"), 0, "no node has failed");
    assert!(count("overloaded") > 0, "the crowd is too small");
    scene.verify();
}
