//! The races of holds and of changes to accounts, one at a time. All times here are simulated.

use std::{ops::Range, time::Duration};

use futures::future::{RemoteHandle, join_all};
use tally_client::{
    Account, AccountId, Capture, Change, Client, Cluster, Error, Hold, Leg, NewAccount, Portion,
    Reason, Receipt, Status, Transfer, TransferId, Via,
};
use tally_ledger::keys;
use tally_sim::{Layout, Scene, SimClient, ms};
use tally_storage::ArchiveHealth;
use tally_types::{
    DataRequest, Failure, NodeId, Request, Response, Timestamp, When,
    testhooks::{self, Limit},
};
use tally_workload::recorder::AccountOp;

use crate::cards::{sending, transfer};

const ALICE: u64 = 10;
const BOB: u64 = 20;
const CAROL: u64 = 30;
const ALL: i64 = Scene::FUNDS;
const HOUR: Duration = Duration::from_secs(3600);

/// Nodes 2, 3 and 4 serve Alice, Bob and Carol. Each hop takes `latency`.
fn scene(latency: Duration) -> Scene {
    Scene::new(&Layout { latency, ..Layout::plain(5) }, &[(ALICE, 2), (BOB, 3), (CAROL, 4)])
}

fn set_epsilon(scene: &mut Scene, epsilon: Duration) {
    scene.nodes().into_iter().for_each(|node| scene.machine(node).clock.epsilon = Some(epsilon));
    scene.run_for(ms(1000));
}

fn id(name: &str) -> TransferId {
    TransferId::new(name).unwrap()
}

fn alice_pays_bob(name: &str, amount: i64) -> Transfer {
    let legs = [Leg::new(AccountId(ALICE), -amount), Leg::new(AccountId(BOB), amount)];
    Transfer::new(id(name), legs).unwrap()
}

fn hold(name: &str, amount: i64, lasts: Duration) -> AccountOp {
    AccountOp::Hold(Hold::new(alice_pays_bob(name, amount), lasts).unwrap())
}

fn capture(name: &str, amount: i64) -> AccountOp {
    AccountOp::Capture(alice_pays_bob(name, amount))
}

fn void(name: &str) -> AccountOp {
    AccountOp::Void(AccountId(ALICE), id(name))
}

fn change(account: u64, name: &str, change: Change) -> AccountOp {
    AccountOp::Change(AccountId(account), id(name), change)
}

/// Sends an account operation after `delay`, and again for as long as its outcome is unknown.
fn begin(scene: &Scene, delay: Duration, account_op: AccountOp) -> RemoteHandle<Receipt> {
    let client = scene.client.clone();
    scene.client.runtime().spawn(async move {
        client.runtime().sleep(delay).await;
        loop {
            match client.run_account_op(&account_op).await {
                Err(Error::OutcomeUnknown) => {}
                result => return result.unwrap().unwrap(),
            }
        }
    })
}

fn send(scene: &mut Scene, account_op: AccountOp) -> Receipt {
    let sent = begin(scene, ms(0), account_op);
    scene.finish(sent)
}

fn declined(receipt: Receipt) -> Option<Reason> {
    if let Status::Declined { reason, .. } = receipt.status { Some(reason) } else { None }
}

/// Sends an account operation that must take effect, and returns its timestamp.
#[track_caller]
fn must(scene: &mut Scene, account_op: AccountOp) -> Timestamp {
    let receipt = send(scene, account_op);
    assert_eq!(receipt.status, Status::Committed);
    receipt.timestamp
}

fn refusal(scene: &mut Scene, account_op: AccountOp) -> Option<Reason> {
    declined(send(scene, account_op))
}

fn pay(scene: &mut Scene, from: u64, to: u64, amount: i64) -> Option<Reason> {
    declined(scene.pay(from, to, amount).result.unwrap())
}

fn alice(scene: &mut Scene, when: When) -> Account {
    let read = scene.ask(async move |client| client.raw.balance(AccountId(ALICE), when).await);
    read.value.unwrap()
}

#[test]
fn a_partial_capture_gives_the_rest_back_and_every_step_can_be_repeated() {
    let mut scene = scene(ms(1));
    let held = must(&mut scene, hold("h", 700, HOUR));
    assert_eq!(pay(&mut scene, ALICE, CAROL, ALL - 699), Some(Reason::InsufficientFunds));
    let captured = must(&mut scene, capture("h", 300));

    assert_eq!(must(&mut scene, hold("h", 700, HOUR)), held);
    assert_eq!(must(&mut scene, capture("h", 300)), captured);
    assert_eq!(refusal(&mut scene, void("h")), Some(Reason::HoldCaptured));
    let figures = [held.previous(), held, captured.previous(), captured].map(|at| {
        let Account { balance, available, .. } = alice(&mut scene, When::At(at));
        [ALL - balance, ALL - available]
    });
    assert_eq!(figures, [[0, 0], [0, 700], [0, 700], [300, 300]]);
    scene.verify();
}

#[test]
fn of_a_capture_and_a_void_exactly_one_wins() {
    let (mut scene, mut captures) = (scene(ms(1)), 0);
    for lead in 0..20 {
        let name = &lead.to_string();
        must(&mut scene, hold(name, 10, HOUR));
        let race =
            [begin(&scene, ms(5), capture(name, 10)), begin(&scene, ms(lead) / 2, void(name))];
        match scene.finish(join_all(race)).into_iter().map(declined).collect::<Vec<_>>()[..] {
            [None, Some(Reason::HoldCaptured)] => captures += 1,
            [Some(Reason::HoldVoided), None] => {}
            ref both => panic!("{both:?}"),
        }
    }
    assert!((1..20).contains(&captures), "the race was never close");
    assert_eq!(scene.balance(BOB), ALL + 10 * captures);
    scene.verify();
}

#[test]
fn an_expired_hold_is_spendable_without_any_write_and_every_snapshot_agrees() {
    let mut scene = scene(ms(1));
    let expires = must(&mut scene, hold("h", ALL, ms(500))) + ms(500);
    // The first pair of reads waits at the leaseholder. The second is below the safe time.
    for _ in 0..2 {
        let reads = [expires.previous(), expires].map(|at| alice(&mut scene, When::At(at)));
        assert_eq!(reads.map(|read| read.available), [0, ALL]);
        scene.run_for(ms(1000));
    }
    assert_eq!(refusal(&mut scene, capture("h", ALL)), Some(Reason::HoldExpired));
    assert_eq!(pay(&mut scene, ALICE, CAROL, ALL), None);
    scene.verify();
}

#[test]
fn a_capture_that_reaches_the_payee_too_late_is_declined() {
    let mut scene = scene(ms(10));
    let expires = must(&mut scene, hold("h", 10, ms(500))) + ms(500);
    // Alice's row prepares in time. Bob's is read at the expiry before the prepare gets there.
    let delay = expires - scene.time() - ms(40);
    let sent = begin(&scene, delay, capture("h", 10));
    scene.ask(async move |client| client.read(&[AccountId(BOB)], When::At(expires)).await);
    assert_eq!(
        scene.finish(sent).status,
        Status::Declined { account: AccountId(BOB), reason: Reason::HoldExpired }
    );
    scene.verify();
}

#[test]
fn a_capture_from_a_slow_clock_cannot_take_what_was_spent_after_the_expiry() {
    // Dora's number is below Alice's, so she is the payer, and her node stamps the transfer.
    const DORA: u64 = 5;
    let layout = Layout { latency: ms(1), ..Layout::plain(5) };
    let mut scene = Scene::new(&layout, &[(DORA, 4), (ALICE, 2), (BOB, 3)]);
    // Dora's fast clock stamps her transfer beyond the expiry. The bank is slow to vote,
    // so it stays undecided while the capture, stamped below the expiry, finds the hold in force.
    let legs = [(DORA, -1), (ALICE, -ALL), (1, ALL + 1)];
    let spending = Transfer::new(id("s"), legs.map(|(id, amount)| Leg::new(AccountId(id), amount)));
    scene.machine(NodeId(2)).clock.skew_percent = -100;
    scene.machine(NodeId(4)).clock.skew_percent = 100;
    set_epsilon(&mut scene, ms(200));
    must(&mut scene, hold("h", ALL, ms(600)));
    scene.pause(NodeId(1));
    let client = scene.client.clone();
    let spent = scene.client.runtime().spawn(async move { client.transfer(&spending?).await });
    let captured = begin(&scene, ms(20), capture("h", ALL));
    scene.run_for(ms(60));
    scene.resume(NodeId(1));
    assert_eq!(declined(scene.finish(spent).unwrap()), None);
    assert_eq!(declined(scene.finish(captured)), Some(Reason::HoldExpired));
    scene.verify();
}

#[test]
fn a_read_shows_an_expiry_only_once_it_has_happened() {
    let mut scene = scene(ms(1));
    set_epsilon(&mut scene, ms(200));
    let expires = must(&mut scene, hold("h", 10, ms(1000))) + ms(1000);
    // This read is stamped beyond the expiry, which is still 100 ms away.
    let early = expires - scene.time() - ms(100);
    scene.run_for(early);
    assert_eq!(alice(&mut scene, When::Now).available, ALL);
    assert!(scene.time() > expires);
}

#[test]
fn a_hold_ends_once_whenever_its_leaseholder_dies() {
    for delay in (0..70).step_by(7) {
        let mut scene = scene(ms(10));
        must(&mut scene, hold("h", 10, HOUR));
        let race = [begin(&scene, ms(0), capture("h", 10)), begin(&scene, ms(5), void("h"))];
        scene.run_for(ms(20 + delay));
        scene.kill(NodeId(2));
        let receipts = scene.finish(join_all(race));
        assert_eq!(receipts.iter().filter(|it| it.status == Status::Committed).count(), 1);
        let Account { balance, available, .. } = alice(&mut scene, When::Now);
        assert_eq!(balance, available);
        scene.start(NodeId(2));
        scene.verify();
    }
}

#[test]
fn an_account_takes_only_so_many_holds() {
    let mut scene = scene(ms(1));
    testhooks::set_limits(&[(Limit::Reservations, 1024)]);
    let crowd = (0..1024 + 5).map(|n| hold(&n.to_string(), 1, HOUR));
    let crowd = join_all(crowd.map(|hold| begin(&scene, ms(0), hold)));
    let refusals: Vec<_> = scene.finish(crowd).into_iter().filter_map(declined).collect();
    assert_eq!(refusals, [Reason::TooManyHolds; 5]);
    // Its statement must get past them all, though they fill many pages of versions.
    let page = scene.ask(async |client| client.raw.statement(AccountId(ALICE), 1, None).await);
    assert_eq!(page.unwrap().entries[0].amount, ALL);
}

#[test]
fn a_frozen_account_moves_nothing_but_gets_its_holds_back() {
    let mut scene = scene(ms(1));
    must(&mut scene, hold("h", 10, HOUR));
    let frozen = must(&mut scene, change(ALICE, "f", Change::Freeze));
    assert_eq!(pay(&mut scene, CAROL, ALICE, 1), Some(Reason::AccountFrozen));
    assert_eq!(refusal(&mut scene, hold("i", 10, HOUR)), Some(Reason::AccountFrozen));
    assert_eq!(refusal(&mut scene, capture("h", 10)), Some(Reason::AccountFrozen));
    must(&mut scene, void("h"));

    // A late copy of the freeze changes nothing.
    must(&mut scene, change(ALICE, "u", Change::Unfreeze));
    assert_eq!(must(&mut scene, change(ALICE, "f", Change::Freeze)), frozen);
    assert_eq!(pay(&mut scene, ALICE, CAROL, ALL), None);
    scene.verify();
}

#[test]
fn an_account_closes_only_with_no_balance_and_no_holds() {
    let mut scene = scene(ms(1));
    let not_empty = Some(Reason::AccountNotEmpty);
    assert_eq!(refusal(&mut scene, change(ALICE, "1", Change::Close)), not_empty);
    scene.pay(ALICE, CAROL, ALL);
    must(&mut scene, change(ALICE, "2", Change::CreditLimit(10)));
    must(&mut scene, hold("h", 10, ms(500)));
    assert_eq!(refusal(&mut scene, change(ALICE, "3", Change::Close)), not_empty);
    scene.run_for(ms(500));
    must(&mut scene, change(ALICE, "4", Change::Close));

    let closed = Some(Reason::AccountClosed);
    assert_eq!(pay(&mut scene, CAROL, ALICE, 1), closed);
    assert_eq!(refusal(&mut scene, change(ALICE, "5", Change::Unfreeze)), closed);
    assert_eq!(refusal(&mut scene, change(ALICE, "6", Change::CreditLimit(0))), closed);
    scene.verify();
}

#[test]
fn a_lower_credit_limit_stops_new_debits_but_not_what_was_held() {
    let mut scene = scene(ms(1));
    must(&mut scene, change(ALICE, "1", Change::CreditLimit(100)));
    assert_eq!(refusal(&mut scene, hold("g", ALL + 101, HOUR)), Some(Reason::InsufficientFunds));
    must(&mut scene, hold("h", ALL + 60, HOUR));
    must(&mut scene, change(ALICE, "2", Change::CreditLimit(0)));
    assert_eq!(pay(&mut scene, ALICE, CAROL, 1), Some(Reason::InsufficientFunds));
    must(&mut scene, capture("h", ALL + 60));
    assert_eq!(scene.balance(ALICE), -60);
    scene.verify();
}

/// Bob is paid every millisecond, and each payment is undecided for 30, so his row is never idle.
/// The payer's clock is ahead of his, so a change also finds younger attempts there.
#[test]
fn a_merchant_that_is_never_idle_is_frozen_and_unfrozen_promptly() {
    let mut scene = scene(ms(5));
    scene.machine(NodeId(2)).clock.skew_percent = 100;
    scene.machine(NodeId(3)).clock.skew_percent = -100;
    set_epsilon(&mut scene, ms(20));
    let start = scene.time();
    let freeze = begin(&scene, ms(500), change(BOB, "f", Change::Freeze));
    let unfreeze = begin(&scene, ms(1000), change(BOB, "u", Change::Unfreeze));
    let limit = begin(&scene, ms(1500), change(BOB, "l", Change::CreditLimit(5)));
    let payments = scene.keep_paying(ALICE, BOB, 3000, ms(1));

    let changes = scene.finish(join_all([freeze, unfreeze, limit]));
    for (change, sent) in changes.iter().zip([500, 1000, 1500]) {
        assert!(change.timestamp < start + ms(sent + 200), "{:?}", change.timestamp - start);
    }
    for paid in payments {
        let receipt = paid.result.unwrap();
        let frozen = (changes[0].timestamp..changes[1].timestamp).contains(&receipt.timestamp);
        assert_eq!(declined(receipt), frozen.then_some(Reason::AccountFrozen));
        assert!(paid.took < ms(200), "{:?}", paid.took);
    }
    scene.verify();
}

#[test]
fn an_account_with_many_holds_takes_a_burst_through_a_failover() {
    let mut scene = scene(ms(1));
    let holds = (0..1024).map(|n| begin(&scene, ms(0), hold(&format!("h{n}"), 1, HOUR)));
    let holds = join_all(holds);
    assert!(scene.finish(holds).iter().all(|held| held.status == Status::Committed));

    let burst = join_all((0..1000).map(|_| scene.begin_paying(BOB, ALICE, 1)));
    scene.run_for(ms(10));
    scene.kill(NodeId(2));
    assert!(scene.finish(burst).iter().all(|paid| paid.result.is_ok()));
    assert_eq!(scene.balance(ALICE), ALL + 1000);
    scene.start(NodeId(2));
    scene.verify();
}

/// Places holds of one unit each, and returns when the last was placed.
fn place(scene: &mut Scene, name: &str, count: i64, lasts: Duration) -> Timestamp {
    let holds = (0..count).map(|n| begin(scene, ms(0), hold(&format!("{name}{n}"), 1, lasts)));
    let holds = join_all(holds);
    let placed = scene.finish(holds);
    assert!(placed.iter().all(|held| held.status == Status::Committed));
    placed.iter().map(|held| held.timestamp).max().unwrap()
}

#[test]
fn thousands_of_holds_expire_and_end_exactly_though_the_lease_keeps_moving() {
    let mut scene = scene(ms(1));
    must(&mut scene, change(ALICE, "limit", Change::CreditLimit(3000)));
    place(&mut scene, "long", 2500, HOUR);
    let placed = place(&mut scene, "short", 500, ms(5000));
    must(&mut scene, void("long0"));
    scene.run_for(ms(5500));

    // Nothing has been written since the expiries, and the new leaseholder has no index.
    scene.hand_lease(ALICE, NodeId(1));
    let moments = [When::Now, When::Now, When::Within(HOUR), When::At(placed + ms(5000))];
    assert_eq!(moments.map(|when| alice(&mut scene, when).available), [ALL - 2499; 4]);
    assert_eq!(alice(&mut scene, When::At(placed)).available, ALL - 3000);
    let at = placed + ms(5000);
    let scanned = scene.ask(async move |client| client.raw.accounts(AccountId(ALICE), at, 1).await);
    assert_eq!(scanned[0].available, ALL - 2499);

    scene.hand_lease(ALICE, NodeId(5));
    assert_eq!(pay(&mut scene, ALICE, BOB, ALL + 502), Some(Reason::InsufficientFunds));
    scene.hand_lease(ALICE, NodeId(2));
    assert_eq!(pay(&mut scene, ALICE, BOB, ALL + 501), None);

    // The next leaseholder inherits some of these as intents.
    let captures = (1..2490).map(|n| begin(&scene, ms(n / 50), capture(&format!("long{n}"), 1)));
    let captures = join_all(captures);
    scene.run_for(ms(30));
    scene.kill(NodeId(2));
    assert!(scene.finish(captures).iter().all(|it| it.status == Status::Committed));
    assert!(testhooks::was_reached("write waits for an index"));
    assert_eq!(refusal(&mut scene, capture("long0", 1)), Some(Reason::HoldVoided));
    let Account { balance, available, .. } = alice(&mut scene, When::Now);
    assert_eq!((balance, available), (-2990, -3000));
    scene.start(NodeId(2));
    scene.verify();
}

#[test]
fn an_account_with_many_holds_is_read_and_pays_while_the_archive_is_down() {
    let layout = Layout { archive_after: Some(ms(2000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(ALICE, 2), (BOB, 3)]);
    place(&mut scene, "long", 100, HOUR);
    place(&mut scene, "short", 100, ms(1000));
    let last = keys::transfer(AccountId(ALICE), &id("short99"));
    let is_evicted = (0..60).any(|_| {
        scene.run_for(ms(600));
        scene.flush_engines();
        scene.nodes().into_iter().all(|node| scene.has_evicted(node, &last))
    });
    assert!(is_evicted);
    scene.archive.set_health(ArchiveHealth::Down);
    scene.hand_lease(ALICE, NodeId(1));

    assert_eq!(alice(&mut scene, When::Now).available, ALL - 100);
    assert_eq!(pay(&mut scene, ALICE, BOB, ALL - 99), Some(Reason::InsufficientFunds));
    assert_eq!(pay(&mut scene, ALICE, BOB, ALL - 100), None);
    scene.archive.set_health(ArchiveHealth::Healthy);
    scene.verify();
}

#[test]
fn thousands_of_holds_are_listed_newest_first() {
    let mut scene = scene(ms(1));
    place(&mut scene, "long", 1500, HOUR);
    place(&mut scene, "short", 50, ms(1000));
    must(&mut scene, void("long7"));
    scene.run_for(ms(1100));
    let (mut listed, mut cursor) = (Vec::new(), None);
    for _ in 0..2 {
        let page = scene
            .ask(async move |client| client.raw.open_holds(AccountId(ALICE), 1000, cursor).await);
        let page = page.value.unwrap();
        listed.extend(page.holds.iter().map(|found| found.placed.receipt.timestamp));
        cursor = page.next;
    }
    assert_eq!((listed.len(), cursor), (1499, None));
    assert!(listed.is_sorted_by(|newer, older| newer > older));
}

/// A cluster whose rows are read on a node that takes this moment for the present.
struct Behind(SimClient, Timestamp);

impl Cluster for Behind {
    async fn call(&self, mut request: Request, via: Via) -> Result<Response, Failure> {
        if let Request::Data(DataRequest::Read { when: when @ When::Now, .. }) = &mut request {
            *when = When::At(self.1);
        }
        self.0.call(request, via).await
    }
}

/// The payer's node has a fast clock, so the captures lie in the other nodes' future.
#[test]
fn a_late_capture_is_told_of_the_final_one_even_by_a_node_that_is_behind() {
    let mut scene = scene(ms(1));
    let placed = send(&mut scene, hold("h", 100, HOUR)).timestamp;
    let client = Client::over(Behind(scene.client.raw.cluster().clone(), placed));
    let late = scene.finish(async move {
        let (payer, hold, five) = (AccountId(ALICE), id("h"), Portion::Amount(5));
        client.capture_as(payer, &hold, Capture::Final(id("last")), &five).await.unwrap();
        client.capture_as(payer, &hold, Capture::Partial(id("late")), &five).await.unwrap()
    });
    assert_eq!(declined(late), Some(Reason::HoldCaptured));
}

fn pool_hold(pool: u64, name: &str, amount: i64, lasts: Duration) -> AccountOp {
    let legs = [Leg::new(AccountId(pool), -amount), Leg::new(tally_sim::BANK, amount)];
    AccountOp::Hold(Hold::new(Transfer::new(id(name), legs).unwrap(), lasts).unwrap())
}

#[test]
fn each_hold_ends_once_on_pools_with_no_room_for_their_indexes() {
    let mut layout = Layout::plain(3);
    layout.limits.indexed_reservations = 0;
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 2), (CAROL, 1)]);
    for number in 0..60 {
        must(&mut scene, hold(&format!("h{number}"), 5, HOUR));
        must(&mut scene, pool_hold(CAROL, &format!("h{number}"), 1, HOUR));
    }
    let mut captured = 0;
    for number in 0..30 {
        // Carol keeps the one index that a node always has room for.
        let name = format!("h{number}");
        must(&mut scene, AccountOp::Void(AccountId(CAROL), id(&name)));
        let delays = if number % 2 == 0 { [0, number] } else { [number, 0] }.map(ms);
        let rivals =
            [begin(&scene, delays[0], capture(&name, 2)), begin(&scene, delays[1], void(&name))];
        let ends = scene.finish(join_all(rivals));
        match [ends[0], ends[1]].map(declined) {
            [None, Some(Reason::HoldCaptured)] => captured += 2,
            [Some(Reason::HoldVoided), None] => {}
            both => panic!("{name} ended as {both:?}"),
        }
        let Account { balance, available, .. } = alice(&mut scene, When::Now);
        assert_eq!((balance, balance - available), (ALL - captured, 5 * (59 - number as i64)));
    }
    assert!(testhooks::take_reached()["reservations searched for"] >= 30);
    scene.verify();
}

#[test]
fn pools_whose_indexes_do_not_fit_together_take_turns() {
    let mut layout = Layout::plain(1);
    layout.limits.indexed_reservations = 50;
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 1), (CAROL, 1)]);
    for (pool, number) in
        [ALICE, BOB, CAROL].into_iter().flat_map(|pool| (0..40).map(move |it| (pool, it)))
    {
        let legs = [Leg::new(AccountId(pool), -1), Leg::new(tally_sim::BANK, 1)];
        let transfer = Transfer::new(id(&format!("{pool}/{number}")), legs).unwrap();
        send(&mut scene, AccountOp::Hold(Hold::new(transfer, HOUR).unwrap()));
    }
    for number in 0..5 {
        // Only an index can tell what is available after more expiries than a schedule lists, as a decline must.
        for (pool, short) in
            [ALICE, BOB, CAROL].into_iter().flat_map(|pool| (0..9).map(move |it| (pool, it)))
        {
            must(&mut scene, pool_hold(pool, &format!("short{number}/{short}"), 1, ms(500)));
        }
        scene.run_for(ms(1000));
        let payments =
            [ALICE, BOB, CAROL].map(|pool| scene.begin_paying(pool, tally_sim::BANK.0, ALL));
        for paid in scene.finish(join_all(payments)) {
            assert_eq!(declined(paid.result.unwrap()), Some(Reason::InsufficientFunds));
        }
        let voids = [ALICE, BOB, CAROL]
            .map(|pool| AccountOp::Void(AccountId(pool), id(&format!("{pool}/{number}"))));
        let voids = join_all(voids.map(|void| begin(&scene, ms(0), void)));
        assert!(scene.finish(voids).iter().all(|receipt| receipt.status == Status::Committed));
    }
    assert!(testhooks::take_reached()["index of reservations rebuilt"] >= 10);
    scene.verify();
}

#[test]
fn payments_from_a_pool_with_no_room_for_its_index_do_not_make_its_rebuild_ever_longer() {
    let mut layout = Layout::plain(1);
    layout.limits.indexed_reservations = 50;
    let mut scene = Scene::new(&layout, &[(ALICE, 1), (BOB, 1)]);
    for (pool, number) in
        [ALICE, BOB].into_iter().flat_map(|pool| (0..40).map(move |it| (pool, it)))
    {
        let legs = [Leg::new(AccountId(pool), -1), Leg::new(tally_sim::BANK, 1)];
        let transfer = Transfer::new(id(&format!("{pool}/{number}")), legs).unwrap();
        send(&mut scene, AccountOp::Hold(Hold::new(transfer, HOUR).unwrap()));
    }
    let payments =
        [(ALICE, BOB), (BOB, ALICE)].map(|(from, to)| scene.keep_paying(from, to, 750, ms(10)));
    let times =
        Vec::from_iter(payments.into_iter().flatten().map(|paid| paid.result.unwrap().timestamp));
    for pool in [ALICE, BOB] {
        let client = scene.client.runtime().clone();
        let read = DataRequest::Read { key: keys::account(AccountId(pool)), when: When::Now };
        let read = scene.finish(async move { client.call(read.into(), Via::Route).await });
        let Ok(Response::Row { head, .. }) = read else { panic!("{read:?}") };
        let from = head.row.unwrap().reserved.logged_from().unwrap();
        let versions = times.iter().filter(|at| **at >= from).count();
        assert!(versions < 500, "a rebuild of {pool} reads {versions} versions");
    }
    scene.verify();
}

#[test]
fn every_void_is_answered_however_many_pools_lack_their_indexes() {
    let mut layout = Layout::plain(1);
    layout.limits.indexed_reservations = 20;
    let mut scene = Scene::new(&layout, &[(ALICE, 1)]);
    let mut voids = Vec::new();
    for pool in (100..400).map(AccountId) {
        let account = NewAccount { allow_negative: true, ..NewAccount::new(pool) };
        scene.ask(async move |client| client.open(account).await);
        let holds = (0..17).map(|number| {
            let legs = [Leg::new(pool, -1), Leg::new(AccountId(ALICE), 1)];
            let transfer = Transfer::new(id(&number.to_string()), legs).unwrap();
            begin(&scene, ms(0), AccountOp::Hold(Hold::new(transfer, HOUR).unwrap()))
        });
        let holds = join_all(holds);
        scene.finish(holds);
        let client = scene.client.clone();
        voids.push(async move { client.run_account_op(&AccountOp::Void(pool, id("0"))).await });
    }
    let failed = scene.finish(join_all(voids)).iter().filter(|void| void.is_err()).count();
    assert!(failed == 0, "{failed} voids got no answer");
}

/// Their node has room for the index of one. Each has 17 holds that last, and a cent that was held until just now.
fn pools_after_an_expiry() -> (Scene, Range<u64>) {
    let mut layout = Layout::plain(1);
    layout.limits.indexed_reservations = 20;
    let (mut scene, pools) = (Scene::new(&layout, &[(ALICE, 1)]), 100..400);
    for pool in pools.clone() {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(pool))).await);
        assert_eq!(pay(&mut scene, tally_sim::BANK.0, pool, 18), None);
        let holds = (0..17).map(|number| pool_hold(pool, &number.to_string(), 1, HOUR));
        let holds = join_all(holds.map(|hold| begin(&scene, ms(0), hold)));
        scene.finish(holds);
        must(&mut scene, pool_hold(pool, "short", 1, ms(100)));
    }
    scene.run_for(ms(1000));
    (scene, pools)
}

#[test]
fn every_decline_is_answered_however_many_pools_lack_their_indexes() {
    let (mut scene, pools) = pools_after_an_expiry();
    let payments = join_all(pools.map(|pool| scene.begin_paying(pool, ALICE, 2)));
    for paid in scene.finish(payments) {
        let receipt = paid.result.expect("a payment got no answer");
        assert_eq!(declined(receipt), Some(Reason::InsufficientFunds));
    }
}

#[test]
fn every_sweep_is_answered_however_many_pools_lack_their_indexes() {
    let (mut scene, pools) = pools_after_an_expiry();
    let sweep = |pool| sending(transfer("sweep", pool, ALICE, 100).up_to().unwrap());
    let sweeps = join_all(pools.map(|pool| begin(&scene, ms(0), sweep(pool))));
    assert!(scene.finish(sweeps).iter().all(|receipt| receipt.swept == Some(1)));
}
