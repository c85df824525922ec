//! What may happen to a range while another thread has its tenure. See `journal/lent-tenures.md`.

use futures::future::{RemoteHandle, join_all};
use tally_client::AccountId;
use tally_sim::{Layout, Scene, ms};
use tally_types::{NodeId, When, testhooks::was_reached};

const ALICE: u64 = 10;
const BOB: u64 = 20;
/// Serves Alice at first.
const LEADER: NodeId = NodeId(2);

/// Idle books, whose log covers no read of the present. The leader's threads give no batch back, so only
/// its sweeps, ten a second, bring a tenure home. Each `phase` leaves another time until the next.
fn scene_with_slow_threads(phase: u64) -> Scene {
    let mut scene = Scene::new(&Layout::plain(5), &[(ALICE, 2), (BOB, 3)]);
    scene.run_for(ms(5000 + 25 * phase));
    scene.machine(LEADER).keep_batches(true);
    scene
}

fn begin_reading(scene: &Scene, when: When) -> RemoteHandle<i64> {
    let client = scene.client.raw.clone();
    let read = async move { client.balance(AccountId(ALICE), when).await.unwrap().value };
    scene.client.runtime().spawn(async move { read.await.unwrap().balance })
}

#[test]
fn a_leader_that_is_deposed_meanwhile_answers_no_read_that_its_log_does_not_cover() {
    for phase in 0..8 {
        let mut scene = scene_with_slow_threads(phase);
        let then = When::At(scene.time());
        let (read, payment) = (begin_reading(&scene, then), scene.begin_paying(ALICE, BOB, 5));
        scene.run_for(ms(4));
        scene.suspend(LEADER);
        scene.run_for(ms(1500));
        scene.resume(LEADER);
        scene.run_for(ms(20));
        scene.heal_clocks();
        scene.machine(LEADER).keep_batches(false);

        scene.finish(payment).result.unwrap();
        let again = begin_reading(&scene, then);
        assert_eq!(scene.finish(join_all([read, again])), [Scene::FUNDS; 2]);
        assert_eq!(scene.balance(ALICE), Scene::FUNDS - 5);
        scene.verify();
    }
    assert!(was_reached("deposed while the tenure was lent"));
}

#[test]
fn a_lease_that_is_handed_on_meanwhile_loses_no_call() {
    for phase in 0..4 {
        let mut scene = scene_with_slow_threads(phase);
        let mut payments = Vec::new();
        for _ in 0..10 {
            payments.extend([scene.begin_paying(ALICE, BOB, 3), scene.begin_paying(BOB, ALICE, 1)]);
            scene.run_for(ms(1));
        }
        scene.hand_lease(ALICE, NodeId(4));
        assert!(scene.finish(join_all(payments)).iter().all(|paid| paid.result.is_ok()));
        assert_eq!(scene.balance(ALICE), Scene::FUNDS - 20);
        scene.machine(LEADER).keep_batches(false);
        scene.verify();
    }
}

#[test]
fn inputs_do_not_pile_up_behind_it() {
    let mut scene = scene_with_slow_threads(0);
    let (mut reads, mut most_waiting) = (Vec::new(), 0);
    for _ in 0..60 {
        reads.extend((0..400).map(|_| begin_reading(&scene, When::Now)));
        scene.run_for(ms(1));
        let (_, tenure) = scene.serving(ALICE).unwrap().1.tenure().unwrap();
        most_waiting = most_waiting.max(tenure.waiting());
    }
    assert!((2000..4096).contains(&most_waiting), "{most_waiting} inputs waited");
    scene.machine(LEADER).keep_batches(false);
    assert!(scene.finish(join_all(reads)).iter().all(|balance| *balance == Scene::FUNDS));
    scene.verify();
}
