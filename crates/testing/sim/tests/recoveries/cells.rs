//! The stage of the scripted recoveries: a cluster of two cells, in which nodes 4 and 5 fall behind,
//! and then nodes 1, 2 and 3 lose their disks.

use std::ops::RangeInclusive;

use tally_client::{AccountId, Leg, NewAccount, Transfer, TransferId, Verification};
use tally_recovery::Plan;
use tally_sim::{BANK, Layout, Scene, ms};
use tally_types::{NodeId, RangeId};

pub const ALICE: u64 = 100;
pub const BOB: u64 = 200;
pub const CAROL: u64 = 300;

pub fn nodes(ids: RangeInclusive<u16>) -> impl Iterator<Item = NodeId> {
    ids.map(NodeId)
}

/// A transfer of two cents, which the checker is not told of.
pub fn transfer(id: &str, from: u64, to: u64) -> Transfer {
    let legs = [Leg::new(AccountId(from), -2), Leg::new(AccountId(to), 2)];
    Transfer::new(TransferId::new(id).unwrap(), legs).unwrap()
}

pub fn two_cells() -> Layout {
    Layout { spares: 5, ..Layout::plain(5) }
}

/// All three accounts are in one range, on the first cell. Bob has 5.
pub fn cluster() -> Scene {
    cluster_of(&two_cells(), &[])
}

pub fn cluster_of(layout: &Layout, absent: &[NodeId]) -> Scene {
    let mut scene = Scene::without(layout, &[(ALICE, 1)], absent);
    for account in [BOB, CAROL] {
        scene.ask(async move |client| client.open(NewAccount::new(AccountId(account))).await);
    }
    scene.pay(BANK.0, BOB, 5).result.unwrap();
    scene
}

/// Moves a range's replicas from these nodes to their neighbours in the second cell.
pub fn move_over(scene: &mut Scene, range: RangeId, from: impl IntoIterator<Item = u16>) {
    for from in from {
        let (from, to) = (NodeId(from), NodeId(from + 5));
        scene.ask(async move |client| client.raw.move_replica(range, from, to).await);
    }
}

pub fn split(scene: &mut Scene, account: u64) -> RangeId {
    scene.ask(async move |client| client.raw.split(AccountId(account)).await);
    scene.range_of(account)
}

pub fn fall_behind(scene: &mut Scene) {
    scene.run_for(ms(3000));
    nodes(4..=5).for_each(|node| scene.kill(node));
}

pub fn lose_three(scene: &mut Scene) -> Verification {
    scene.run_for(ms(3000));
    scene.recover(&[1, 2, 3]).unwrap().1
}

/// Recovers, and asserts that the cluster opens and settles.
pub fn go_on_without(scene: &mut Scene, lost: &[u16]) -> Plan {
    scene.run_for(ms(3000));
    let (plan, verification) = scene.recover(lost).unwrap();
    assert!(matches!(verification, Verification::Open(..)), "{verification:?}");
    scene.settle();
    plan
}
