//! Sweeps that queue for their payers, each of which they need to themselves.

use futures::future::join_all;
use tally_sim::{Layout, Scene, ms};
use tally_types::{NodeId, testhooks};
use tally_workload::recorder::AccountOp;

use crate::cards::{CARD, OTHER, SHOP, begin, sending, transfer};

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
