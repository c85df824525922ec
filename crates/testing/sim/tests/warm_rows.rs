//! A split keeps the rows that were in use in memory, and a busy tenure preloads others. Neither keeps one that another node has since written.

use std::time::Duration;

use tally_client::{AccountId, NewAccount};
use tally_sim::{BANK, Layout, Scene, ms};
use tally_types::{
    NodeId,
    testhooks::{self, Limit},
};

const ALICE: u64 = 10;
const BOB: u64 = 15;
const LEADER: NodeId = NodeId(2);

/// Has both accounts paid, and then orders a split between them.
fn splitting() -> Scene {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, LEADER.0)]);
    scene.ask(async move |client| client.open(NewAccount::new(AccountId(BOB))).await);
    scene.pay(ALICE, BOB, 5).result.unwrap();
    let client = scene.client.raw.clone();
    scene.client.runtime().detach(async move { client.split(AccountId(BOB)).await });
    scene
}

fn await_split(scene: &mut Scene) {
    while scene.range_of(ALICE) == scene.range_of(BOB) {
        scene.run_for(Duration::from_micros(100));
    }
}

#[test]
fn neither_half_loads_its_rows_again() {
    let mut scene = splitting();
    await_split(&mut scene);
    let healthy = std::mem::replace(&mut scene.machine(LEADER).disk_latency.query, ms(200));
    let began = scene.client.runtime().time();
    assert_eq!([scene.balance(ALICE), scene.balance(BOB)], [Scene::FUNDS - 5, 5]);
    assert!(scene.client.runtime().time() - began < ms(200));
    scene.machine(LEADER).disk_latency.query = healthy;
    scene.verify();
}

#[test]
fn a_node_that_loses_both_halves_at_the_split_and_gets_them_back_has_no_stale_row() {
    let mut scene = splitting();
    await_split(&mut scene);
    scene.pause(LEADER);
    for account in [ALICE, BOB] {
        scene.pay(BANK.0, account, 7).result.unwrap();
    }
    scene.resume(LEADER);
    scene.run_for(ms(5000));
    for account in [ALICE, BOB] {
        scene.hand_lease(account, LEADER);
    }
    assert_eq!([scene.balance(ALICE), scene.balance(BOB)], [Scene::FUNDS + 2, 12]);
    scene.verify();
}

#[test]
fn a_new_leaseholder_preloads_rows_as_its_predecessor_left_them() {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, LEADER.0)]);
    testhooks::set_limits(&[(Limit::PreloadedRows, 1)]);
    scene.ask(async move |client| client.open(NewAccount::new(AccountId(BOB))).await);
    for (paid, next) in [(5, NodeId(3)), (10, LEADER)] {
        scene.pay(ALICE, BOB, 5).result.unwrap();
        scene.hand_lease(ALICE, next);
        assert_eq!(scene.balance(ALICE), Scene::FUNDS - paid);
        scene.run_for(ms(500));
        let (_, tenure) = scene.serving(BOB).unwrap().1.tenure().unwrap();
        assert_eq!(tenure.cached_rows(), 2, "Bob's row came with no look-up");
        assert_eq!(scene.balance(BOB), paid);
    }
    scene.verify();
}
