//! Sweeps that queue for their payers, each of which they need to themselves.

use futures::{FutureExt, future::join_all};
use tally_client::{AccountId, Cluster, Error, Status, Via};
use tally_ledger::keys;
use tally_sim::{Layout, Scene, ms};
use tally_types::{NodeId, Position, RangeId, Request, Reshape, testhooks};
use tally_workload::recorder::AccountOp;

use crate::cards::{CARD, OTHER, SHOP, begin, id, sending, transfer};

fn far_apart() -> Scene {
    Scene::new(&Layout { latency: ms(10), ..Layout::plain(3) }, &[(CARD, 1), (SHOP, 2), (OTHER, 3)])
}

fn sweep(id: &str, from: u64, to: u64) -> AccountOp {
    sending(transfer(id, from, to, 1).up_to().unwrap())
}

/// Bug 398. The lease of its payee moves while it waits for its payer.
#[test]
fn a_sweep_that_is_barred_keeps_its_place_in_its_payers_queue() {
    let mut scene = far_apart();
    testhooks::take_reached();
    let sweeps = Vec::from_iter((0..19).map(|number| {
        scene.run_for(ms(5));
        begin(&scene, sweep(&format!("s{number}"), CARD, if number == 12 { SHOP } else { OTHER }))
    }));
    scene.hand_lease(SHOP, NodeId(3));
    let receipts = scene.finish(join_all(sweeps));
    assert!(testhooks::was_reached("prepare barred"));
    let overtakers =
        receipts[13..].iter().filter(|it| it.timestamp < receipts[12].timestamp).count();
    assert!(overtakers <= 1, "{overtakers} of the six behind it went first");
    scene.verify();
}

/// Has the range at `position` change, without asking the directory.
fn reshape(scene: &mut Scene, position: &Position, change: Reshape) {
    let request = Request::Reshape { position: position.clone(), change: Box::new(change) };
    let runtime = scene.client.runtime().clone();
    scene.finish(async move { runtime.call(request, Via::RouteWithRetries).await }).unwrap();
}

/// Bug 429. Its id lies in a range of its own, whose lease moves more often than its payer's queue turns over.
#[test]
fn a_sweep_whose_coordinator_keeps_moving_gets_its_turn() {
    let mut scene = far_apart();
    let range = RangeId(1 << 31);
    let position = Position::of(keys::transfer(AccountId(CARD), &id("unlucky")));
    reshape(&mut scene, &position, Reshape::Split { id: range, pinned: true });
    let above = Position::of(keys::transfer(AccountId(CARD), &id("z")));
    scene.run_for(ms(1000));
    reshape(&mut scene, &above, Reshape::Split { id: RangeId(1 << 30), pinned: true });
    scene.run_for(ms(1000));

    let end = scene.time() + ms(7000);
    let rivals = (0..20).map(|rival| {
        let client = scene.client.clone();
        async move {
            while client.runtime().time() < end {
                let name = format!("z{rival}/{}", client.runtime().time().0);
                _ = client.run_account_op(&sweep(&name, CARD, OTHER)).await;
            }
        }
    });
    let rivals = scene.client.runtime().spawn(join_all(rivals));
    scene.run_for(ms(1000));

    let (client, mut moves) = (scene.client.clone(), 0);
    let unlucky = async move { client.run_account_op(&sweep("unlucky", CARD, SHOP)).await };
    let mut unlucky = scene.client.runtime().spawn(unlucky);
    let answer = loop {
        scene.run_for(ms(400));
        if let Some(answer) = (&mut unlucky).now_or_never() {
            break answer;
        }
        moves += 1;
        let to = NodeId(1 + moves % 3);
        reshape(&mut scene, &position, Reshape::Lease { range, to });
    };
    assert!(moves > 0, "it was never interrupted");
    assert_eq!(answer.map(|it| it.unwrap().status), Ok(Status::Committed), "it found no turn");
    scene.finish(rivals);
    scene.verify();
}

/// Bug 440. They would need over five seconds in all. Their coordinator is in the payer's range, and then in another.
#[test]
fn sweeps_that_find_no_turn_in_a_healthy_cluster_are_overloaded() {
    for is_apart in [false, true] {
        let mut scene = far_apart();
        if is_apart {
            let above = Position::of(keys::transfer(AccountId(CARD), &id("z")));
            reshape(&mut scene, &above, Reshape::Split { id: RangeId(1 << 30), pinned: true });
            scene.run_for(ms(1000));
        }
        let sweeps = (0..300).map(|number| {
            let (client, sweep) = (scene.client.clone(), sweep(&format!("s{number}"), CARD, SHOP));
            async move { client.run_account_op(&sweep).await.err() }
        });
        let sweeps = join_all(sweeps);
        let errors = Vec::from_iter(scene.finish(sweeps).into_iter().flatten());
        assert!(
            !errors.is_empty() && errors.iter().all(|it| *it == Error::Overloaded),
            "the sweeps ended as {errors:?}"
        );
        scene.verify();
    }
}

/// Bug 401.
#[test]
fn sweeps_in_opposite_directions_do_not_abort_each_other_for_ever() {
    let mut scene = far_apart();
    let ways = [[(CARD, SHOP); 4], [(SHOP, CARD); 4]].concat().into_iter().enumerate();
    let sweeps = Vec::from_iter(ways.map(|(number, (from, to))| {
        let (client, sweep) = (scene.client.clone(), sweep(&format!("s{number}"), from, to));
        scene.client.runtime().spawn(async move { client.run_account_op(&sweep).await.err() })
    }));
    assert_eq!(Vec::from_iter(scene.finish(join_all(sweeps)).into_iter().flatten()), []);
    scene.verify();
}
