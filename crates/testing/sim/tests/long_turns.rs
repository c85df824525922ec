//! Nodes whose threads are nearly full. See `journal/long-turns.md`.

use std::time::Duration;

use futures::future::{RemoteHandle, join_all};
use tally_sim::{Layout, Paid, Scene, ms};
use tally_types::{NodeId, testhooks};

const ACCOUNTS: [(u64, u16); 5] = [(10, 1), (20, 2), (30, 3), (40, 4), (50, 5)];
/// A little more than a time slot.
const LONG_TURN: Duration = Duration::from_micros(1600);
/// Only nodes that take long turns come this way.
const EARLY_SYNC: &str = "sync begun early";

/// Pays from each account to the next in turn, 2,000 times a second in all.
fn begin_paying(scene: &mut Scene, time: Duration) -> Vec<RemoteHandle<Paid>> {
    let payments = (0..2 * time.as_millis() as usize).map(|number| {
        let [from, to] = [number, number + 1].map(|it| ACCOUNTS[it % ACCOUNTS.len()].0);
        scene.run_for(ms(1) / 2);
        scene.begin_paying(from, to, 1)
    });
    payments.collect()
}

/// Lets the nodes get used to the load. Returns the median time that a payment then takes, and whether turns are long.
fn measure(scene: &mut Scene) -> (Duration, bool) {
    let earlier = begin_paying(scene, ms(700));
    testhooks::take_reached();
    let payments = begin_paying(scene, ms(300));
    let (earlier, mut paid) = (scene.finish(join_all(earlier)), scene.finish(join_all(payments)));
    assert!(earlier.iter().chain(&paid).all(|it| it.result.is_ok()));
    paid.sort_by_key(|it| it.took);
    (paid[paid.len() / 2].took, testhooks::was_reached(EARLY_SYNC))
}

fn set_turn_times(scene: &mut Scene, time: Duration) {
    scene.nodes().into_iter().for_each(|node| scene.machine(node).turn_time = time);
}

#[test]
fn nodes_take_long_turns_only_while_their_threads_are_nearly_full() {
    let mut scene = Scene::new(&Layout::plain(5), &ACCOUNTS);
    for (turn_time, limit) in [(ms(0), ms(14)), (LONG_TURN, ms(30)), (ms(0), ms(14))] {
        set_turn_times(&mut scene, turn_time);
        let (median, are_long) = measure(&mut scene);
        assert_eq!(are_long, turn_time == LONG_TURN);
        assert!(median < limit, "{median:?}, with turns of {turn_time:?}");
    }
    scene.verify();
}

#[test]
fn strained_nodes_lose_no_payment_when_all_lose_power_or_one_is_paused_in_mid_turn() {
    for phase in 0..12 {
        let mut scene = Scene::new(&Layout::plain(5), &ACCOUNTS);
        set_turn_times(&mut scene, LONG_TURN);
        testhooks::take_reached();
        let mut payments = begin_paying(&mut scene, ms(700));
        assert!(testhooks::was_reached(EARLY_SYNC));
        scene.run_for(ms(phase) / 2);
        if phase % 2 == 0 {
            scene.nodes().into_iter().for_each(|node| scene.cut_power(node));
            scene.nodes().into_iter().for_each(|node| scene.start(node));
        } else {
            scene.pause(NodeId(2));
            payments.extend(begin_paying(&mut scene, ms(700)));
            scene.resume(NodeId(2));
        }
        payments.extend(begin_paying(&mut scene, ms(100)));
        assert!(scene.finish(join_all(payments)).iter().all(|it| it.result.is_ok()));
        scene.verify();
    }
}
