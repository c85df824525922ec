//! What keeps a large cluster's packets few and small: relays, and idle ranges that say nothing.

use futures::future::try_join_all;
use tally_client::{AccountId, Error};
use tally_ledger::user_keys::MAX_VALUE_BYTES;
use tally_sim::{Layout, Network, NetworkFaults, Scene, ms};
use tally_types::{NodeId, When, testhooks};

const ALICE: u64 = 10;
const BOB: u64 = 20;
/// The client is in this node's zone.
const RELAY: NodeId = NodeId(2);

fn relayed() -> Scene {
    let mut scene =
        Scene::new(&Layout { relays: true, ..Layout::plain(5) }, &[(ALICE, 3), (BOB, 4)]);
    scene.run_for(ms(1500));
    let count = |scene: &Scene| scene.status(RELAY).unwrap().counters.relayed;
    let before = count(&scene);
    scene.pay(ALICE, BOB, 1).result.unwrap();
    assert_eq!(count(&scene), before + 1);
    scene
}

/// Pays for a second, and checks that each payment was answered within `limit` milliseconds.
#[track_caller]
fn pays_within(scene: &mut Scene, limit: u64) {
    for paid in scene.keep_paying(ALICE, BOB, 100, ms(10)) {
        assert!(paid.result.is_ok() && paid.took < ms(limit), "{paid:?}");
    }
    assert_eq!(scene.balance(BOB), Scene::FUNDS + 101);
}

#[test]
fn a_relay_that_dies_is_hardly_noticed() {
    let mut scene = relayed();
    scene.kill(RELAY);
    pays_within(&mut scene, 25);
    scene.start(RELAY);
    scene.verify();
}

#[test]
fn a_relay_that_pauses_or_loses_the_leaseholder_delays_calls_less_than_a_failover() {
    let mut scene = relayed();
    scene.pause(RELAY);
    pays_within(&mut scene, 350);
    scene.resume(RELAY);
    scene.verify();

    let mut scene = relayed();
    scene.network.cut(&[RELAY], &[NodeId(3)]);
    pays_within(&mut scene, 350);
    scene.network.heal();
    scene.verify();
}

/// Pays 20 times while `repeat` has frames arrive twice, and checks that the leaseholder took each
/// copy that the client sent just once. Returns how many copies that was.
#[track_caller]
fn copies_sent(repeat: impl FnOnce(&mut Network)) -> u64 {
    let mut scene = relayed();
    repeat(&mut scene.network);
    let taken = |scene: &Scene| scene.status(NodeId(3)).unwrap().counters.commits;
    let (taken_before, sent_before) = (taken(&scene), scene.commit_calls);
    for _ in 0..20 {
        scene.pay(ALICE, BOB, 1).result.unwrap();
    }
    scene.network.faults = NetworkFaults::default();
    scene.run_for(ms(100));
    let (taken, sent) = (taken(&scene) - taken_before, scene.commit_calls - sent_before);
    assert_eq!(taken, sent, "the client sent {sent} copies, and {taken} were taken");
    scene.verify();
    sent
}

#[test]
fn a_leaseholder_takes_a_relayed_call_once_however_often_its_frame_comes() {
    assert_eq!(copies_sent(|network| network.duplicate_one_way(RELAY, NodeId(3), ms(50))), 20);
    // A duplicate that is turned away before the first copy is answered makes the client send its
    // own second copy.
    assert_eq!(copies_sent(|network| network.duplicate_one_way(RELAY, NodeId(3), ms(2))), 40);
    let at_random =
        NetworkFaults { duplicates: 1.0, max_delay: ms(50), ..NetworkFaults::default() };
    assert!(copies_sent(|network| network.faults = at_random) <= 40);
}

#[test]
fn a_leaseholder_takes_a_relayed_call_that_a_later_one_has_overtaken() {
    let mut scene = relayed();
    let (relayed_before, sent_before) =
        (scene.status(RELAY).unwrap().counters.relayed, scene.commit_calls);
    scene.network.delay_one_way(RELAY, NodeId(3), ms(10));
    let first = scene.begin_paying(ALICE, BOB, 1);
    scene.run_for(ms(3));
    scene.network.delay_one_way(RELAY, NodeId(3), ms(0));
    scene.pay(ALICE, BOB, 1).result.unwrap();
    scene.finish(first).result.unwrap();
    assert_eq!(scene.status(RELAY).unwrap().counters.relayed, relayed_before + 2);
    assert_eq!(scene.commit_calls - sent_before, 2, "a call had to be sent again");
    scene.verify();
}

#[test]
fn a_relay_that_cannot_send_to_its_peers_keeps_no_call_for_an_election() {
    let mut scene = relayed();
    scene.network.break_links(&[RELAY], &[1, 3, 4, 5].map(NodeId));
    scene.run_for(ms(700));
    // A new client has no guess at the leader.
    scene.client = scene.client(None);
    pays_within(&mut scene, 350);
    scene.network.heal();
    scene.verify();
}

#[test]
fn idle_ranges_add_nothing_to_the_traffic() {
    let bytes_with = |ranges: u64| {
        let accounts: Vec<_> = (0..ranges).map(|n| (10 + n, n as u16 % 5 + 1)).collect();
        let mut scene = Scene::new(&Layout::plain(5), &accounts);
        scene.run_for(ms(10_000));
        scene.wiretap = Some(Vec::new());
        scene.run_for(ms(20_000));
        scene.wiretap.take().unwrap().iter().map(Vec::len).max().unwrap()
    };
    let (few, many) = (bytes_with(5), bytes_with(100));
    assert!(many < few * 2, "the largest message grew from {few} to {many} bytes");
}

#[test]
fn relayed_reads_of_large_values_do_not_swell_a_frame() {
    let mut scene = relayed();
    let value = vec![7; MAX_VALUE_BYTES];
    scene.ask(async |client| {
        let txn = client.raw.begin();
        txn.put("large", value)?;
        client.raw.commit(&txn.finish(b"id")?.unwrap()).await
    });
    let found = scene.ask(async |client| {
        try_join_all((0..1100).map(|_| client.raw.get(b"large", When::Now))).await
    });
    assert!(found.iter().all(|it| it.value.as_ref().unwrap().len() == MAX_VALUE_BYTES));
    // All of them would be more than a frame can take, so most had to be asked for again, directly.
    assert!(scene.status(NodeId(4)).unwrap().counters.reads > 2100);
}

#[test]
fn a_relay_keeps_calls_through_an_election_but_not_for_a_range_without_a_majority() {
    let mut scene = relayed();
    testhooks::take_reached();
    scene.kill(NodeId(3));
    let paid = scene.pay(ALICE, BOB, 1);
    assert!(paid.result.is_ok() && paid.took < ms(1400), "{paid:?}");
    assert!(testhooks::take_reached().contains_key("relayed call kept"));

    [NodeId(1), NodeId(4)].into_iter().for_each(|node| scene.kill(node));
    scene.run_for(ms(2000));
    assert_eq!(scene.pay(ALICE, BOB, 1).result, Err(Error::Unavailable));
    [1, 3, 4].into_iter().for_each(|node| scene.start(NodeId(node)));
    scene.verify();
}

#[test]
fn relayed_reads_travel_in_parcels_and_are_served_as_lists() {
    const READS: u64 = 600;
    let mut scene = relayed();
    testhooks::take_reached();
    let balances = scene.ask(async |client| {
        let accounts = [[AccountId(ALICE)], [AccountId(BOB)]];
        let reads = accounts.iter().cycle().take(READS as usize);
        try_join_all(reads.map(|account| client.read(account, When::Now))).await
    });
    let expected = [[Some(Scene::FUNDS - 1)], [Some(Scene::FUNDS + 1)]];
    assert!(balances.iter().zip(expected.iter().cycle()).all(|(found, it)| found[..] == it[..]));
    let reached = testhooks::take_reached();
    assert_eq!(reached["relayed read listed"], READS);
    assert!(reached["sorted parcel relayed"] <= 10, "{reached:?}");
    scene.verify();
}

#[test]
fn a_parcel_that_was_filled_for_a_dead_leaseholder_waits_for_the_next() {
    let mut scene = relayed();
    scene.machine(RELAY).keep_layout();
    scene.kill(NodeId(3));
    scene.run_for(ms(50));
    testhooks::take_reached();
    let paid = scene.pay(ALICE, BOB, 1);
    assert!(paid.result.is_ok() && paid.took < ms(1400), "{paid:?}");
    assert!(testhooks::take_reached().contains_key("sorted parcel taken apart"));
    scene.start(NodeId(3));
    scene.verify();
}

#[test]
fn a_relay_that_sorts_by_an_old_plan_gives_no_stale_answer() {
    let mut scene = relayed();
    scene.machine(RELAY).keep_layout();
    for (leaseholder, paid) in [4, 2, 5, 3].map(NodeId).into_iter().zip(2..) {
        scene.hand_lease(ALICE, leaseholder);
        scene.pay(ALICE, BOB, 1).result.unwrap();
        assert_eq!(scene.balance(ALICE), Scene::FUNDS - paid);
    }
    scene.verify();
}
